//! Recognizes an edit of a withdrawn file or of a download by its content, wherever it was made.

use std::ffi::OsStr;
use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use vesna_proto::ContentHash;

use super::entry::{Entry, Stamp};
use super::fingerprint::Subject;
use super::index::Index;
use super::job::Job;
use super::open::open_regular_file;
use super::restrictions::DecisionId;
use super::sketch::{AudioSummary, MIN_SKETCHED_LEN};
use super::{Library, Offer, OmissionReason, tags};

/// A withdrawn file whose sketch is not stored yet.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UnsketchedFile {
    pub(super) path: Arc<OsStr>,
    pub(super) hash: ContentHash,
    /// The [`Stamp::version`] with which the file has `hash`.
    pub(super) version: (u64, u64),
}

impl Library {
    /// Stores the sketches of `files`, which no scan finds once the user has moved them out of the
    /// shares. Returns the number of files that it could not read by `deadline`.
    pub fn store_sketches(&self, files: Vec<UnsketchedFile>, deadline: Instant) -> u64 {
        let mut unread_count = 0;
        let is_cancelled = || Instant::now() >= deadline || self.schedule.lock().is_stopping;
        // The scan starts with the first file.
        for UnsketchedFile { path, hash, version } in files.into_iter().rev() {
            let stamp = Stamp::read(Path::new(&path)).filter(|stamp| stamp.version() == version);
            let Some(entry) = stamp.map(|stamp| Entry::new(path, hash, stamp)) else { continue };
            if is_cancelled() || self.index.store_sketch(&entry, is_cancelled).is_err() {
                unread_count += u64::from(self.index.lacks_sketch(&entry));
            }
        }
        // After a failure, the sketches stay queued for the end of the next scan.
        let _ = self.index.flush();
        unread_count
    }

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
        let audio = AudioSummary::from_file(&file, entry.stamp.size, key, is_cancelled)?;
        if Stamp::new(&file.metadata()?).version() != entry.stamp.version() {
            return Err(io::ErrorKind::ResourceBusy.into());
        }
        self.update_restrictions(&entry.path, None, |restrictions| {
            for id in restrictions.list_unsketched_ids(entry.hash()) {
                restrictions.add_sketch(id, entry.hash(), audio);
            }
        });
        Ok(())
    }

    /// Returns the restriction because of which `file`, which `job` has found to have `hash`,
    /// needs a review as an edit. A new share, or a withdrawn directory that is shared again,
    /// accepts it only if it was approved before.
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
        let ended_ids = self.restrictions.read().list_ended_withdrawals(job.stamp);
        let key = {
            let restrictions = self.restrictions.read();
            let mut ids = restrictions.find_restrictions(Subject::Content(hash));
            ids.extend(restrictions.find_inherited(job.stamp, previous.as_ref()));
            if is_known
                || !restrictions.has_sketches()
                || ids.iter().any(|id| !ended_ids.contains(id))
                || job.share_index.is_none()
            {
                return Ok(None);
            }
            restrictions.key()
        };
        let audio = AudioSummary::from_file(file, job.stamp.size, key, is_cancelled);
        job.check_stamp(file)?;
        let audio = audio?;
        if !ended_ids.is_empty()
            && self.restrictions.read().is_similar_to_unreviewed(audio)
            && tags::read_metadata(file, job.path(), true)
                .1
                .iter()
                .any(tags::Disclosure::needs_review)
        {
            self.update_restrictions(&job.path, None, |restrictions| {
                restrictions.require_metadata_review(hash, job.stamp.size);
            });
        }
        let ids = self.restrictions.read().list_similar_restrictions(audio);
        let Some(&id) = ids.iter().find(|id| !ended_ids.contains(id)).or(ids.first()) else {
            return Ok(None);
        };
        let mut is_approved = ended_ids.contains(&id);
        self.update_restrictions(&job.path, None, |restrictions| {
            is_approved |= restrictions.is_approved_edit(audio, job.stamp, previous.as_ref());
            // Once the user has accepted this content, its sketch approves the next edit.
            restrictions.add_sketch(id, hash, audio);
            if !is_approved
                && restrictions.find_decisions(Subject::ApprovedContent(hash)).is_empty()
            {
                restrictions.remove_implied_grant(job.stamp);
                if !ended_ids.is_empty() {
                    restrictions.require_review(id, hash, job.stamp.size);
                }
            }
        });
        Ok((!is_approved).then_some(id))
    }
}
