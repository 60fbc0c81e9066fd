//! Updates the restrictions when the content of a file becomes known.

use std::collections::BTreeSet;

use vesna_proto::ContentHash;

use super::{DecisionId, DownloadRecord, Grant, Restrictions, Verdict};
use crate::library::OmissionReason;
use crate::library::entry::{Entry, Stamp};
use crate::library::fingerprint::{Subject, UNREAD_TAG};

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
            Verdict::Accepted
            | Verdict::Grant(_)
            | Verdict::FormerShare { .. }
            | Verdict::Unreviewed
            | Verdict::Edited => false,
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
        self.mark_edited_content(hash, stamp);
        self.mark_content(id, hash, stamp.size);
        self.add_mark(id, Subject::State(stamp));
        self.mark_withdrawn_file(id, stamp);
    }

    /// Lets the decision `id` follow the file with `stamp` through edits and moves.
    pub(in crate::library) fn mark_withdrawn_file(&mut self, id: DecisionId, stamp: Stamp) {
        Subject::from_withdrawn_file(stamp).into_iter().for_each(|file| self.add_mark(id, file));
    }

    /// Lets the restriction on the content of `record` follow its file through edits and moves.
    pub(super) fn mark_downloaded_file(&mut self, record: &DownloadRecord) {
        let Some(file_id) = record.extension.file_id.filter(|_| !record.is_shared) else { return };
        for (id, verdict) in self.find_by_fingerprint(record.content) {
            if verdict == Verdict::Downloaded {
                self.set_mark(id, file_id, true);
            }
        }
    }

    /// Records that `entry` is withheld for a review, if it is.
    pub(in crate::library) fn remember_unreviewed(&mut self, entry: &Entry) {
        let content = Subject::UnreviewedContent(entry.hash());
        if entry.needs_review
            && entry.description_version != 0
            && self.find_reason(entry) == Some(OmissionReason::Unreviewed)
            && self.find_ids(Verdict::Unreviewed, [content]).is_empty()
        {
            self.mark_unreviewed(entry.hash(), entry.stamp.size);
        }
    }

    /// Makes the unread file with `stamp` wait for a review, and returns that decision.
    pub(in crate::library) fn suspect_file(&mut self, stamp: Stamp) -> Option<DecisionId> {
        let (subject, id) = (Subject::from_suspected_file(stamp)?, self.get_or_create_review());
        self.add_mark(id, subject);
        Some(id)
    }

    /// Replaces the marks on every [`Subject::UnreadFile`] and [`Subject::UnreadParent`].
    pub(in crate::library) fn set_unread_marks(&mut self, subjects: Vec<Subject<'_>>) {
        let fingerprints: BTreeSet<_> =
            subjects.into_iter().map(|subject| self.compute_fingerprint(subject)).collect();
        for (fingerprint, id) in Vec::from_iter(self.iter_marks(&[UNREAD_TAG])) {
            self.set_mark(id, fingerprint, fingerprints.contains(&fingerprint));
        }
        if !fingerprints.is_empty() {
            let id = self.get_or_create_review();
            fingerprints.into_iter().for_each(|fingerprint| self.set_mark(id, fingerprint, true));
        }
    }

    /// Returns whether `hash` was withheld for a reason other than its metadata.
    pub(in crate::library) fn is_suspected(&self, hash: ContentHash) -> bool {
        // Release fb2d487 marked such content only as unreviewed, on the related withdrawal.
        !self.find_decisions(Subject::SuspectedContent(hash)).is_empty()
            || !self.find_restrictions(Subject::UnreviewedContent(hash)).is_empty()
    }

    /// Restricts the content of `entry` if it is an edit of restricted content, or seems damaged.
    /// `previous` is the entry that it replaces. Returns whether a restriction applies.
    pub(in crate::library) fn restrict_edit(
        &mut self,
        entry: &Entry,
        previous: Option<&Entry>,
    ) -> bool {
        let (hash, size) = (entry.hash(), entry.stamp.size);
        self.mark_edited_content(hash, entry.stamp);
        let previous = previous.filter(|previous| previous.hash() != hash);
        let mut ids = self.find_inherited(entry.stamp, previous);
        // An approval follows the edits of the approved file, but not those of its download.
        for id in self.find_approved_downloads(previous) {
            if self.has_unshared_record(&entry.path) {
                ids.push(id);
            } else {
                self.remove_mark(id, Subject::Content(hash));
                self.add_mark(id, Subject::OriginalContent(hash));
            }
        }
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

    /// Returns the restrictions on any content of the file with `stamp`, which replaces `previous`.
    pub(in crate::library) fn find_inherited(
        &self,
        stamp: Stamp,
        previous: Option<&Entry>,
    ) -> Vec<DecisionId> {
        let subjects = (previous.map(|previous| Subject::Content(previous.hash())).into_iter())
            .chain(stamp.file_id().map(Subject::FileId))
            .chain(stamp.file_id().map(Subject::WithdrawnFileId));
        subjects.flat_map(|subject| self.find_restrictions(subject)).collect()
    }

    /// Returns the decisions that mark `subject` and keep a file from being offered.
    pub(in crate::library) fn find_restrictions(&self, subject: Subject<'_>) -> Vec<DecisionId> {
        let decisions = self.find_decisions(subject).into_iter();
        decisions.filter(|(_, verdict)| verdict.is_restriction()).map(|(id, _)| id).collect()
    }

    /// Applies, once, what the user has allowed for the file of `entry` in its current state.
    pub(in crate::library) fn apply_grants(&mut self, entry: &Entry) {
        let (hash, stamp) = (entry.hash(), entry.stamp);
        // The mark on the identifier of a shared hard link still withdraws the other links.
        let granted_id = (stamp.file_id())
            .filter(|&id| self.find_decisions(Subject::SharedLink(entry.path(), id)).is_empty());
        let subjects = ([Subject::Content(hash)].into_iter())
            .chain(granted_id.map(Subject::FileId))
            .chain(Subject::from_withdrawn_file(stamp));
        for grant in self.take_grants(stamp) {
            if self.is_accepted_by(grant, entry) {
                if entry.needs_review {
                    self.accept_content(hash);
                }
                if let Some(suspected) = Subject::from_suspected_file(stamp) {
                    for id in self.find_ids(Verdict::Unreviewed, [suspected]) {
                        self.remove_mark(id, suspected);
                    }
                }
            }
            let decisions = subjects.clone().flat_map(|subject| self.find_decisions(subject));
            for (id, verdict) in Vec::from_iter(decisions) {
                if grant.overrides_decision(id, verdict) {
                    subjects.clone().for_each(|subject| self.remove_mark(id, subject));
                    // A copy that keeps its mark must not withdraw the content again.
                    if matches!(verdict, Verdict::Withdrawn | Verdict::Downloaded) {
                        self.add_mark(id, Subject::OriginalContent(hash));
                    }
                }
            }
            if grant.shares_download() {
                self.update_download(&entry.path, |record| record.is_shared = true);
            }
        }
        self.record_approval(entry);
    }

    /// Returns whether `grant` accepts the metadata of `entry`. One for a whole directory does not
    /// if the content was withheld before.
    fn is_accepted_by(&self, grant: Grant, entry: &Entry) -> bool {
        let unreviewed = Subject::UnreviewedContent(entry.hash());
        match grant {
            Grant::File | Grant::Change => true,
            Grant::Download => {
                self.get_download(&entry.path).is_some()
                    || !self
                        .find_ids(Verdict::Downloaded, [Subject::Content(entry.hash())])
                        .is_empty()
            }
            Grant::Metadata | Grant::Directory(_) => {
                self.find_ids(Verdict::Unreviewed, [unreviewed]).is_empty()
                    && !self.is_unreviewed_edit(entry.stamp)
            }
        }
    }

    pub(in crate::library) fn accept_content(&mut self, hash: ContentHash) {
        let id = self.get_or_create_acceptance();
        self.add_mark(id, Subject::Content(hash));
        for id in self.find_ids(Verdict::Unreviewed, [Subject::UnreviewedContent(hash)]) {
            self.remove_mark(id, Subject::UnreviewedContent(hash));
        }
    }

    /// Returns the decision with [`Verdict::Unreviewed`].
    fn get_or_create_review(&mut self) -> DecisionId {
        (self.decisions.iter())
            .find_map(|(&id, decision)| (decision.verdict == Verdict::Unreviewed).then_some(id))
            .unwrap_or_else(|| self.create_decision(Verdict::Unreviewed))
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

    /// Returns the withdrawals of directories that the user has ended for the file with `stamp`,
    /// without naming that file.
    pub(in crate::library) fn list_ended_withdrawals(&self, stamp: Stamp) -> Vec<DecisionId> {
        let mut ids = Vec::new();
        for (_, grant) in self.find_grants(stamp) {
            match grant {
                Grant::Directory(id) => ids.push(id),
                Grant::File => return Vec::new(),
                Grant::Metadata | Grant::Change | Grant::Download => {}
            }
        }
        ids
    }

    /// Marks `hash`, which has `size`, as a possible edit of what the decision `id` restricts, so
    /// that no [`Grant::Directory`] accepts it.
    pub(in crate::library) fn require_review(
        &mut self,
        id: DecisionId,
        hash: ContentHash,
        size: u64,
    ) {
        self.add_mark(id, Subject::UnreviewedContent(hash));
        self.add_mark(id, Subject::SuspectedContent(hash));
        self.mark_unreviewed(hash, size);
    }

    /// Keeps a [`Grant::Directory`] from accepting the metadata of `hash`, which has `size`,
    /// unless the user has accepted that already.
    pub(in crate::library) fn require_metadata_review(&mut self, hash: ContentHash, size: u64) {
        if self.find_ids(Verdict::Accepted, [Subject::Content(hash)]).is_empty() {
            self.mark_unreviewed(hash, size);
        }
    }

    /// Records that the unread file with `stamp` has replaced an unreviewed content.
    pub(in crate::library) fn mark_unreviewed_edit(&mut self, stamp: Stamp) {
        let id = self.get_or_create_review();
        self.add_mark(id, Subject::State(stamp));
    }

    pub(in crate::library) fn is_unreviewed_edit(&self, stamp: Stamp) -> bool {
        !self.find_ids(Verdict::Unreviewed, [Subject::State(stamp)]).is_empty()
    }

    fn mark_unreviewed(&mut self, hash: ContentHash, size: u64) {
        let id = self.get_or_create_review();
        self.add_mark(id, Subject::UnreviewedContent(hash));
        self.add_mark(id, Subject::Size(size));
    }

    pub(in crate::library) fn has_grant(&self, stamp: Stamp) -> bool {
        !self.find_grants(stamp).is_empty()
    }

    /// Returns the decisions on the downloads of whose content the user has approved `entry`.
    fn find_approved_downloads(&self, entry: Option<&Entry>) -> BTreeSet<DecisionId> {
        self.find_ids(
            Verdict::Downloaded,
            entry.map(|entry| Subject::OriginalContent(entry.hash())),
        )
    }

    /// Returns whether `entry`, which replaces `previous`, is a download that the user has not
    /// asked to share.
    pub(in crate::library) fn is_unshared_download(
        &self,
        entry: &Entry,
        previous: Option<&Entry>,
    ) -> bool {
        self.find_reason(entry) == Some(OmissionReason::Download)
            && (self.has_unshared_record(&entry.path)
                || self.find_approved_downloads(previous).is_empty())
            && !self.find_grants(entry.stamp).iter().any(|(_, grant)| grant.shares_download())
    }
}

#[cfg(test)]
mod tests {
    use std::ffi::OsStr;

    use super::*;

    #[test]
    #[should_panic(expected = "known issue: the file is offered")]
    fn known_issue_unreviewed_file_was_withdrawn_before_an_upgrade() {
        let (hash, stamp) = (ContentHash([1; 32]), Stamp::from_version_1((1, 1, 1, 1)));
        let entry = Entry::new(OsStr::new("/radio/week/1.mp3").into(), hash, stamp);
        let entry = Entry { needs_review: true, ..entry };
        let mut restrictions = Restrictions::default();
        assert_eq!(restrictions.find_reason(&entry), Some(OmissionReason::Unreviewed));
        // Release fb2d487 withdrew `entry` without `remember_unreviewed`, and deleted it.
        let id = restrictions.create_decision(Verdict::Withdrawn);
        restrictions.withdraw_content(id, hash, stamp);
        let grant_id = restrictions.create_decision(Verdict::Grant(Grant::Directory(id)));
        restrictions.add_mark(grant_id, Subject::State(stamp));
        restrictions.apply_grants(&entry);
        assert!(restrictions.find_reason(&entry).is_some(), "known issue: the file is offered");
    }

    #[test]
    fn unreviewed_entry_of_an_earlier_description_version_is_remembered() {
        for (description_version, is_expected) in [(0, false), (3, true), (4, true)] {
            let (hash, stamp) = (ContentHash([1; 32]), Stamp::from_version_1((1, 1, 1, 1)));
            let entry = Entry::new(OsStr::new("/radio/1.mp3").into(), hash, stamp);
            let mut restrictions = Restrictions::default();
            restrictions.remember_unreviewed(&Entry { description_version, ..entry });
            let decisions = restrictions.find_decisions(Subject::UnreviewedContent(hash));
            assert_eq!(!decisions.is_empty(), is_expected, "version {description_version}");
        }
    }
}
