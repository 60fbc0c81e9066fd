//! Updates the restrictions when the content of a file becomes known.

use vesna_proto::ContentHash;

use super::{DecisionId, Grant, Restrictions, Verdict};
use crate::library::OmissionReason;
use crate::library::entry::{Entry, Stamp};
use crate::library::fingerprint::Subject;

impl Verdict {
    fn is_restriction(self) -> bool {
        matches!(self, Self::Withdrawn | Self::Downloaded | Self::Changed)
    }
}

impl Grant {
    fn overrides_decision(self, id: DecisionId, verdict: Verdict) -> bool {
        match verdict {
            Verdict::Withdrawn => self == Self::File || self == Self::Directory(id),
            Verdict::Downloaded => self.shares_download(),
            Verdict::Changed => self == Self::Change,
            Verdict::Accepted | Verdict::Grant(_) | Verdict::FormerShare { .. } => false,
        }
    }

    fn shares_download(self) -> bool {
        matches!(self, Self::Download | Self::File)
    }
}

impl Restrictions {
    /// Records that the file with `stamp`, which the decision `id` withdraws, has `hash`.
    pub(in crate::library) fn withdraw_content(
        &mut self,
        id: DecisionId,
        hash: ContentHash,
        stamp: Stamp,
    ) {
        self.take_grants(stamp);
        self.mark_content(id, hash, stamp.size);
        self.add_mark(id, Subject::State(stamp));
    }

    /// Restricts the content of `entry` if it is an edit of restricted content, or seems damaged.
    /// `previous` is the entry that it replaces. Returns whether a restriction applies.
    pub(in crate::library) fn restrict_edit(
        &mut self,
        entry: &Entry,
        previous: Option<&Entry>,
    ) -> bool {
        let (hash, size) = (entry.hash(), entry.stamp.size);
        let previous = previous.filter(|previous| previous.hash() != hash);
        let subjects = (previous.map(|previous| Subject::Content(previous.hash())).into_iter())
            .chain(entry.stamp.file_id().map(Subject::FileId));
        let mut ids = Vec::from_iter(subjects.flat_map(|subject| self.find_restrictions(subject)));
        // An ordinary edit gives a file a new modification time.
        if let Some(previous) = previous
            && previous.stamp.version() == entry.stamp.version()
            && ids.is_empty()
        {
            ids.push(self.create_decision(Verdict::Changed));
            self.add_mark(ids[0], Subject::OriginalContent(previous.hash()));
        }
        ids.retain(|&id| !self.has_mark(id, Subject::OriginalContent(hash)));
        ids.iter().for_each(|&id| self.mark_content(id, hash, size));
        !ids.is_empty()
    }

    /// Returns the decisions that mark `subject` and keep a file from being offered.
    pub(in crate::library) fn find_restrictions(&self, subject: Subject<'_>) -> Vec<DecisionId> {
        let decisions = self.find_decisions(subject).into_iter();
        decisions.filter(|(_, verdict)| verdict.is_restriction()).map(|(id, _)| id).collect()
    }

    /// Applies, once, what the user has allowed for the file of `entry` in its current state.
    pub(in crate::library) fn apply_grants(&mut self, entry: &Entry) {
        let content = Subject::Content(entry.hash());
        for grant in self.take_grants(entry.stamp) {
            for (id, verdict) in self.find_decisions(content) {
                if grant.overrides_decision(id, verdict) {
                    self.remove_mark(id, content);
                    if let Some(file_id) = entry.stamp.file_id() {
                        self.remove_mark(id, Subject::FileId(file_id));
                    }
                }
            }
            if grant.shares_download() {
                self.update_download(&entry.path, |record| record.is_shared = true);
            }
            if entry.needs_review {
                let id = self.get_or_create_acceptance();
                self.add_mark(id, content);
            }
        }
    }

    fn get_or_create_acceptance(&mut self) -> DecisionId {
        self.acceptance_id.unwrap_or_else(|| self.create_decision(Verdict::Accepted))
    }

    fn find_grants(&self, stamp: Stamp) -> Vec<(DecisionId, Grant)> {
        let select_grant = |(id, verdict)| match verdict {
            Verdict::Grant(grant) => Some((id, grant)),
            _ => None,
        };
        self.find_decisions(Subject::State(stamp)).into_iter().filter_map(select_grant).collect()
    }

    fn take_grants(&mut self, stamp: Stamp) -> Vec<Grant> {
        let grants = self.find_grants(stamp);
        grants.iter().for_each(|&(id, _)| self.remove_mark(id, Subject::State(stamp)));
        grants.into_iter().map(|(_, grant)| grant).collect()
    }

    /// Removes the grant that the file with `stamp` has only because it is in a new share.
    pub(in crate::library) fn remove_implied_grant(&mut self, stamp: Stamp) {
        for id in self.find_ids(Verdict::Grant(Grant::Metadata), [Subject::State(stamp)]) {
            self.remove_mark(id, Subject::State(stamp));
        }
    }

    pub(in crate::library) fn has_grant(&self, stamp: Stamp) -> bool {
        !self.find_grants(stamp).is_empty()
    }

    /// Returns whether `entry` is a download that the user has not asked to share.
    pub(in crate::library) fn is_unshared_download(&self, entry: &Entry) -> bool {
        self.find_reason(entry) == Some(OmissionReason::Download)
            && !self.find_grants(entry.stamp).iter().any(|(_, grant)| grant.shares_download())
    }
}
