//! Links the content that a collection lists to its later edits, so that withdrawing one of those
//! makes the collection outdated.

use vesna_proto::ContentHash;

use super::{Restrictions, Verdict};
use crate::library::entry::Stamp;
use crate::library::fingerprint::Subject;

impl Restrictions {
    /// Records that the unread file with `stamp` is an edit of `hash`, if `is_listed` says that a
    /// collection lists that, or if it is itself an edit of such content.
    pub(in crate::library) fn link_edit(
        &mut self,
        hash: ContentHash,
        is_listed: bool,
        stamp: Stamp,
    ) {
        let original = Subject::OriginalContent(hash);
        if is_listed && self.find_ids(Verdict::Edited, [original]).is_empty() {
            let id = self.create_decision(Verdict::Edited);
            self.add_mark(id, original);
        }
        for id in self.find_ids(Verdict::Edited, [original, Subject::Content(hash)]) {
            Subject::from_suspected_file(stamp)
                .into_iter()
                .for_each(|file| self.add_mark(id, file));
        }
    }

    /// Completes [`Self::link_edit`] for the file with `stamp`, which has `hash`.
    pub(super) fn mark_edited_content(&mut self, hash: ContentHash, stamp: Stamp) {
        for id in self.find_ids(Verdict::Edited, Subject::from_suspected_file(stamp)) {
            self.add_mark(id, Subject::Content(hash));
        }
    }

    /// Returns whether the user has withdrawn an edit of one of the listed `hashes`.
    pub(in crate::library) fn has_withdrawn_edit(&self, hashes: Vec<ContentHash>) -> bool {
        let ids = self.find_ids(Verdict::Edited, hashes.into_iter().map(Subject::OriginalContent));
        let edits = self.marks.iter().filter(|mark| ids.contains(&mark.1) && mark.0.is_content());
        let mut decisions = edits.flat_map(|mark| self.find_by_fingerprint(mark.0));
        !ids.is_empty() && decisions.any(|(_, verdict)| verdict == Verdict::Withdrawn)
    }
}
