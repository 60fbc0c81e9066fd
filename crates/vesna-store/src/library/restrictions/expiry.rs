//! Erases the decisions that no longer protect anything, since each is evidence on a seized disk.
//!
//! What the user has left out does not expire: its disk may return after any time.

use std::collections::HashSet;
use std::path::Path;

use super::{Change, Decision, Restrictions, Verdict};
use crate::library::fingerprint::{Fingerprint, Subject};

/// For how long a decision that expires outlasts all of its files, in seconds.
pub(in crate::library) const RETENTION_S: u64 = 90 * 24 * 3600;

/// The [`Decision::unused_since_unix_s`] of a deleted download, which ends even a withdrawal.
const ERASED_UNIX_S: u64 = 0;

impl Verdict {
    fn is_permanent(self) -> bool {
        matches!(self, Self::Withdrawn | Self::FormerShare { .. } | Self::Unreviewed)
    }
}

impl Restrictions {
    /// Expires what a scan has not `seen`. `is_complete` says whether every shared file is indexed.
    /// With `has_unread_file`, the decisions on deleted downloads stay, since that may be an edit.
    pub(in crate::library) fn expire_decisions(
        &mut self,
        seen: &HashSet<Fingerprint>,
        is_complete: bool,
        has_unread_file: bool,
        now_unix_s: u64,
    ) {
        self.expire_tombstones(now_unix_s);
        let used_marks = self.marks.iter().filter(|(fingerprint, _)| seen.contains(fingerprint));
        let used_ids: HashSet<_> = used_marks.map(|&(_, id)| id).collect();
        for (id, decision) in self.decisions.clone() {
            let may_expire = !decision.verdict.is_permanent()
                || decision.unused_since_unix_s == Some(ERASED_UNIX_S);
            let unused_since_unix_s = (may_expire && !used_ids.contains(&id))
                .then(|| decision.unused_since_unix_s.unwrap_or(now_unix_s));
            self.set_decision(id, Decision { unused_since_unix_s, ..decision });
        }

        let is_obsolete = |fingerprint: Fingerprint, decision: &Decision| {
            // A file system may give the identifier of a deleted file to the next one.
            let is_transient = fingerprint.is_file_id()
                || fingerprint.is_name_hint()
                || (fingerprint.is_state() && is_complete)
                || (decision.verdict == Verdict::Accepted && is_complete);
            let is_expired = |time| {
                time + RETENTION_S <= now_unix_s && !(has_unread_file && time == ERASED_UNIX_S)
            };
            (is_transient && !seen.contains(&fingerprint))
                || decision.unused_since_unix_s.is_some_and(is_expired)
        };
        let obsolete_marks =
            Vec::from_iter(self.marks.iter().copied().filter(|&(fingerprint, id)| {
                self.decisions.get(&id).is_none_or(|decision| is_obsolete(fingerprint, decision))
            }));
        for (fingerprint, id) in obsolete_marks {
            self.set_mark(id, fingerprint, false);
        }
        let mut empty_ids: HashSet<_> = self.decisions.keys().copied().collect();
        self.marks.iter().for_each(|(_, id)| _ = empty_ids.remove(id));
        empty_ids.into_iter().for_each(|id| self.make_change(Change::Decision(id, None)));
    }

    /// Returns whether a decision on a deleted download has yet to expire.
    pub(in crate::library) fn has_erased_decisions(&self) -> bool {
        self.decisions.values().any(|decision| decision.unused_since_unix_s == Some(ERASED_UNIX_S))
    }

    /// Erases the record of the deleted download at the canonical `path`. The decisions on it
    /// expire at the next scan without new files, unless that finds a withheld copy or edit.
    pub(in crate::library) fn erase_download(&mut self, path: &Path) {
        let Some(content) = self.get_download(path.as_os_str()).map(|record| record.content) else {
            return;
        };
        self.set_download(path.as_os_str(), None);
        let mut decisions = self.find_by_fingerprint(content);
        decisions.extend(self.find_by_fingerprint(content.to_original_content()));
        decisions.retain(|&(_, verdict)| verdict == Verdict::Downloaded);
        for id in self.find_ids(Verdict::Withdrawn, [Subject::from_path(path)]) {
            path.ancestors().for_each(|share| self.remove_mark(id, Subject::Share(share)));
            decisions.push((id, Verdict::Withdrawn));
        }
        for (id, verdict) in decisions {
            self.set_decision(id, Decision { verdict, unused_since_unix_s: Some(ERASED_UNIX_S) });
        }
    }
}
