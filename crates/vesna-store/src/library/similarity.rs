//! Recognizes an edit of a withdrawn file or of a download by its content, wherever it was made.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::sync::Arc;

use vesna_proto::ContentHash;

use super::entry::{Entry, Stamp};
use super::fingerprint::Subject;
use super::index::Index;
use super::job::Job;
use super::open::open_regular_file;
use super::restrictions::DecisionId;
use super::sketch::{MIN_SKETCHED_LEN, Sketch};
use super::{Library, Offer, OmissionReason};

impl Library {
    /// Calls [`Index::store_sketch`] until the library stops. A failure leaves the content
    /// restricted by its hash, and the indexer tries again after a scan.
    pub(super) fn try_storing_sketch(&self, entry: &Entry) {
        if let Err(error) = self.index.store_sketch(entry, || self.schedule.lock().is_stopping) {
            tracing::debug!(cause = %error.kind(), "cannot compute the sketch of a file");
        }
    }
}

impl Index {
    fn lacks_sketch(&self, entry: &Entry) -> bool {
        entry.stamp.size >= MIN_SKETCHED_LEN
            && !self.restrictions.read().list_unsketched_ids(entry.hash()).is_empty()
    }

    /// Returns the paths of the entries for which [`Self::store_sketch`] is due.
    pub(super) fn list_unsketched_paths(&self) -> Vec<Arc<OsStr>> {
        let mut paths = Vec::new();
        self.visit_slots(&[], |slot, _| {
            if matches!(slot.reason, Some(OmissionReason::Download | OmissionReason::WithdrawnCopy))
            {
                paths.push(slot.entry.path.clone());
            }
        });
        paths.retain(|path| self.get_entry(path).is_some_and(|entry| self.lacks_sketch(&entry)));
        paths.shrink_to_fit();
        paths
    }

    /// Reads the file of `entry`, if a restriction on its content lacks the sketch.
    pub(super) fn store_sketch(
        &self,
        entry: &Entry,
        is_cancelled: impl Fn() -> bool,
    ) -> io::Result<()> {
        if !self.lacks_sketch(entry) {
            return Ok(());
        }
        let file = open_regular_file(entry.path())?;
        let key = self.restrictions.read().key();
        let sketch = Sketch::from_file(&file, entry.stamp.size, key, is_cancelled)?;
        if Stamp::new(&file.metadata()?).version() != entry.stamp.version() {
            return Err(io::ErrorKind::ResourceBusy.into());
        }
        self.update_restrictions(&entry.path, None, |restrictions| {
            for id in restrictions.list_unsketched_ids(entry.hash()) {
                restrictions.add_sketch(id, entry.hash(), sketch);
            }
        });
        Ok(())
    }

    /// Returns the restriction because of which `file`, which `job` has found to have `hash`,
    /// needs a review as an edit. A new share does not accept such a file.
    pub(super) fn check_similarity(
        &self,
        job: &Job,
        file: &File,
        hash: ContentHash,
        is_cancelled: impl Fn() -> bool,
    ) -> io::Result<Option<DecisionId>> {
        let previous = self.get_entry(&job.path);
        let is_known = previous.as_ref().is_some_and(|previous| previous.hash() == hash)
            || self.table.read().find_by_hash(&hash).any(|slot| slot.offer == Offer::ByName);
        let key = {
            let restrictions = self.restrictions.read();
            if is_known
                || !restrictions.has_sketches()
                || !restrictions.find_restrictions(Subject::Content(hash)).is_empty()
                || !restrictions.find_inherited(job.stamp, previous.as_ref()).is_empty()
                || job.share_index.is_none()
            {
                return Ok(None);
            }
            restrictions.key()
        };
        let sketch = Sketch::from_file(file, job.stamp.size, key, is_cancelled);
        job.check_stamp(file)?;
        let sketch = sketch?;
        let Some(id) = self.restrictions.read().find_similar_restriction(sketch) else {
            return Ok(None);
        };
        let mut is_approved = false;
        self.update_restrictions(&job.path, None, |restrictions| {
            is_approved =
                previous.is_some_and(|entry| restrictions.is_approved_edit(sketch, &entry));
            // Once the user has accepted this content, its sketch approves the next edit.
            restrictions.add_sketch(id, hash, sketch);
            if !is_approved {
                restrictions.remove_implied_grant(job.stamp);
            }
        });
        Ok((!is_approved).then_some(id))
    }
}
