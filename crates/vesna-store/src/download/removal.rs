//! Gives the removals of one command one flush of each directory and one transaction.

use std::sync::Arc;

use parking_lot::Mutex;
use vesna_downloads::{Deletion, SavedFile};
use vesna_proto::ContentHash;

use super::DownloadStore;
use super::operations::Operations;
use super::records::UnstoredRemoval;
use crate::DownloadEvent;

/// The removals that have taken effect, by request ID. Each job has a reference, and the last commits.
pub(super) struct RemovalBatch {
    /// The key of the job that closes the batch.
    first_hash: ContentHash,
    removals: Mutex<Vec<(u64, UnstoredRemoval)>>,
}

impl DownloadStore {
    pub(crate) fn remove(
        &mut self,
        id: u64,
        hash: ContentHash,
        file: Option<SavedFile>,
        deletion: Option<Deletion>,
    ) {
        let create_batch = || RemovalBatch { first_hash: hash, removals: Mutex::default() }.into();
        let batch = self.open_removals.get_or_insert_with(create_batch).clone();
        let operations = self.operations.clone();
        self.jobs.submit(hash, move || {
            let result = match (file, deletion) {
                (None, _) => Ok(UnstoredRemoval::default()),
                (Some(file), None) => Ok(operations.records.end_offer(&file.path, &hash)),
                (Some(file), Some(deletion)) => {
                    operations.records.delete_file(&file.path, &hash, deletion)
                }
            };
            match result {
                Ok(removal) => batch.removals.lock().push((id, removal)),
                Err(error) => {
                    operations.report(DownloadEvent::Removed { id, result: Err(error.into()) });
                }
            }
            operations.release_batch(batch);
        });
    }

    pub(crate) fn commit_removals(&mut self) {
        let Some(batch) = self.open_removals.take() else { return };
        let operations = self.operations.clone();
        self.jobs.submit(batch.first_hash, move || operations.release_batch(batch));
    }
}

impl Operations {
    /// Commits `batch` and reports its results, if this is the last reference to it.
    fn release_batch(&self, batch: Arc<RemovalBatch>) {
        let Some(batch) = Arc::into_inner(batch) else { return };
        let (ids, removals): (Vec<_>, _) = batch.removals.into_inner().into_iter().unzip();
        for (id, result) in ids.into_iter().zip(self.records.commit_removals(removals)) {
            self.report(DownloadEvent::Removed { id, result });
        }
    }
}
