//! A file that a scan has found new or changed.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use vesna_proto::ContentHash;

use super::entry::{DESCRIPTION_VERSION, Entry, Stamp};
use super::expected_content::compute_file_hash;
use super::fingerprint::Subject;
use super::index::Index;
use super::open::open_regular_file;
use super::restrictions::DecisionId;
use super::tags;

pub(super) struct Job {
    pub(super) path: Arc<OsStr>,
    pub(super) stamp: Stamp,
    /// The index of its share, or `None` for a download that no share takes.
    pub(super) share_index: Option<usize>,
    pub(super) directory_depth: u16,
    pub(super) work: Work,
    /// Whether no entry has its size and its modification time.
    pub(super) is_new_content: bool,
    /// The restriction because of which the file or its directory may be private.
    pub(super) related_withdrawal: Option<DecisionId>,
}

/// How much of a file is read. A sample that fails is followed by hashing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Work {
    /// Three chunks are verified against the file's entry, and the tags are read.
    Sample,
    /// The file is sampled, so that it is offered at once, and hashed after all other jobs.
    SampleThenHash,
    Hash,
    /// The file is hashed only for this decision to withdraw its content. It gets no entry.
    Withdraw(DecisionId),
}

impl Job {
    pub(super) fn new(
        path: &Path,
        stamp: Stamp,
        share_index: Option<usize>,
        directory_depth: u16,
    ) -> Self {
        let path = path.as_os_str().into();
        Self {
            path,
            stamp,
            share_index,
            directory_depth,
            work: Work::Hash,
            is_new_content: true,
            related_withdrawal: None,
        }
    }

    pub(super) fn path(&self) -> &Path {
        Path::new(&*self.path)
    }

    pub(super) fn count_bytes_to_hash(&self) -> u64 {
        if self.work == Work::Sample { 0 } else { self.stamp.size }
    }

    /// Fails if `file` is not in the state in which the scan found it.
    pub(super) fn check_stamp(&self, file: &File) -> io::Result<()> {
        match Stamp::new(&file.metadata()?).state() == self.stamp.state() {
            true => Ok(()),
            false => Err(io::ErrorKind::ResourceBusy.into()),
        }
    }

    /// Returns whether an entry has both the path and the exact identifier of the file.
    pub(super) fn is_in_place_edit(&self, index: &Index) -> bool {
        let previous_id = index.get_entry(&self.path).and_then(|entry| entry.stamp.file_id());
        previous_id.is_some() && previous_id == self.stamp.file_id()
    }

    /// Returns whether the file inherits a restriction, whatever its content is.
    pub(super) fn is_restricted_edit(&self, index: &Index) -> bool {
        let previous = index.get_entry(&self.path);
        !index.restrictions.read().find_inherited(self.stamp, previous.as_ref()).is_empty()
    }

    /// Returns whether the file has restricted or suspected content. It is read only if it has the
    /// size of such content.
    pub(super) fn is_withheld_copy(
        &self,
        index: &Index,
        is_cancelled: &AtomicBool,
    ) -> io::Result<bool> {
        if index.restrictions.read().find_decisions(Subject::Size(self.stamp.size)).is_empty()
            || self.stamp.size == 0
        {
            return Ok(false);
        }
        let hash = compute_file_hash(self.path(), || is_cancelled.load(Ordering::Relaxed))?;
        self.check_stamp(&open_regular_file(self.path())?)?;
        let restrictions = index.restrictions.read();
        Ok(!restrictions.find_restrictions(Subject::Content(hash)).is_empty()
            || restrictions.is_suspected(hash))
    }

    /// Returns the entry for `file`, whose content has `hash`.
    pub(super) fn describe_file(&self, file: &File, hash: ContentHash, index: &Index) -> Entry {
        let entry = Entry::new(self.path.clone(), hash, self.stamp);
        let entry = Entry { directory_depth: self.directory_depth, ..entry };
        let previous = index.get_entry(&self.path);
        // The tag parser reads a stranger's file only when the user shares it.
        if self.share_index.is_none()
            || index.restrictions.read().is_unshared_download(&entry, previous.as_ref())
        {
            return entry;
        }
        let previous = previous.filter(|previous| previous.hash() == hash);
        // The mark keeps the file withheld when it leaves its directory.
        let unreviewed = Subject::UnreviewedContent(hash);
        let is_restricted =
            !index.restrictions.read().find_restrictions(Subject::Content(hash)).is_empty();
        if let Some(id) = self.related_withdrawal.filter(|_| !is_restricted) {
            index.update_restrictions(&self.path, None, |restrictions| {
                restrictions.add_mark(id, unreviewed);
                restrictions.add_mark(id, Subject::SuspectedContent(hash));
            });
        }
        let is_marked = !index.restrictions.read().find_decisions(unreviewed).is_empty();
        let was_clean = previous.is_some_and(|previous| !previous.needs_review);
        let (tags, disclosures) = tags::read_metadata(file, self.path(), !was_clean);
        let is_flagged = disclosures.iter().any(tags::Disclosure::needs_review);
        // Content that was offered before it was flagged stays offered under any path.
        if was_clean && is_flagged && !is_marked && !is_restricted {
            index.update_restrictions(&self.path, Some(hash), |restrictions| {
                restrictions.accept_content(hash)
            });
        }
        Entry {
            tags,
            description_version: DESCRIPTION_VERSION,
            needs_review: !was_clean && (is_marked || is_flagged),
            ..entry
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::DataDirectory;
    use crate::library::entry::Record;
    use crate::library::policy::Rules;

    #[test]
    fn offered_content_that_an_upgrade_flags_is_accepted() {
        check_upgrade(include_bytes!("../../tests/samples/disclosures/full.mp3"));
    }

    #[test]
    #[should_panic(expected = "copy.mp3")]
    fn known_issue_copy_of_a_joined_mp3_needs_a_review_after_an_upgrade() {
        let frames = [&[0xff, 0xfb, 0x94, 0][..], &[0; 380]].concat().repeat(125);
        check_upgrade(&[&b"ID3\x03\0\0\0\0\0\0"[..], &frames].concat().repeat(2));
    }

    /// Asserts that a copy of the flagged `content` is withheld only if its old entry was.
    fn check_upgrade(content: &[u8]) {
        for was_withheld in [false, true] {
            let root = tempfile::tempdir().unwrap();
            let directory = DataDirectory::create(&root.path().join("data"), None).unwrap();
            let rules = Rules {
                shares: Vec::new(),
                withdrawals: Some(Vec::new()),
                has_upgrade_notice: false,
            };
            let index = Index::load(directory, rules).unwrap().0;
            let (path, hash) = (root.path().join("talk.mp3"), ContentHash([1; 32]));
            std::fs::write(&path, content).unwrap();
            let file = File::open(&path).unwrap();
            let stamp = Stamp::new(&file.metadata().unwrap());
            let old_entry = Entry::new(path.as_os_str().into(), hash, stamp);
            index.commit([Record::from_entry(Entry { needs_review: was_withheld, ..old_entry })]);

            for path in [path, root.path().join("copy.mp3")] {
                let entry = Job::new(&path, stamp, Some(0), 0).describe_file(&file, hash, &index);
                let reason = index.restrictions.read().find_reason(&entry);
                assert_eq!(reason.is_some(), was_withheld, "{path:?}");
            }
        }
    }
}
