//! Executes the state machine's actions, and passes the store's answers back to it.

use vesna_downloads::{Action, Change, DownloadFailure, FailureCause, SaveError};
use vesna_proto::{ContentHash, ListEntry};
use vesna_store::DownloadEvent;

use super::storage::LAZY_COMMIT_DELAY;
use super::{DownloadDriver, get_durable_status};
use crate::context::Context;
use crate::{Download, Error, Event};

impl DownloadDriver {
    pub(super) fn run_actions(&mut self, context: &mut Context) {
        while let Some(action) = self.machine.poll_action() {
            self.run_action(context, action);
        }
        context.protocol.storage_mut().commit_removals();
    }

    fn run_action(&mut self, context: &mut Context, action: Action) {
        let store = context.protocol.storage_mut();
        match action {
            Action::Recover(target) => {
                match store.find_import_source(&target) {
                    Some(_) => self.imported_hashes.insert(target.hash),
                    None => self.imported_hashes.remove(&target.hash),
                };
                store.recover_download(target);
            }
            Action::StartTransfer { hash, resume } => {
                self.discard_member_hits(context, hash);
                context.protocol.start_download(context.time, hash, resume);
                self.set_initial_weight(context, hash);
                if let Some(entry) = self.find_list_entry(hash) {
                    context.protocol.set_download_collection(context.time, hash, &entry);
                } else if let Some((series, size)) = self.machine.find_series(hash) {
                    context.protocol.set_download_series(hash, series, size);
                }
                self.copy_status(context, hash);
                // The library may have gained the file since the recovery has looked there.
                self.handle_library_change(context.now);
            }
            Action::StopTransfer(hash) => {
                self.copy_status(context, hash);
                context.protocol.stop_download(context.time, &hash);
            }
            Action::Publish { target, size, needs_stored_request: false } => {
                store.publish_download(target, size);
            }
            Action::Publish { target, size, needs_stored_request: true } => {
                // If the request cannot be stored, the file is still saved.
                let publish = self.jobs.create_callback(move |_, context, _| {
                    context.protocol.storage_mut().publish_download(target, size);
                });
                self.storage.run_after_commit(context.now, publish);
            }
            Action::DiscardPartial(hash) => {
                self.imported_hashes.remove(&hash);
                store.discard_download(hash);
            }
            Action::Remove { id, hash, file, deletion } => {
                store.remove_download(id, hash, file, deletion);
            }
            Action::RenameFiles { directory, targets } => {
                store.rename_downloads(directory, targets)
            }
            Action::ReserveDirectory(path) => store.reserve_directory(path),
            Action::ReleaseDirectory(path) => self.release_directory(context, &path),
            Action::StoreEdition(id) => {
                let start_members = self.jobs.create_callback(move |downloads, context, _| {
                    downloads.machine.handle_edition_stored(context.time, id);
                });
                self.storage.run_after_commit(context.now, start_members);
            }
            Action::StoreRequests { extra_delay } => {
                self.storage.schedule_commit(context.now + LAZY_COMMIT_DELAY + extra_delay);
            }
            Action::Notify(change, download) => {
                if change == Change::Removed {
                    self.removed_hashes.insert(download.hash);
                    self.fetched_collections.remove_announcement(&download.hash);
                }
                let download = self.annotate_download(context, *download);
                context.events.publish(create_event(change, download));
            }
        }
    }

    /// Returns how the first collection that has requested `hash` lists it.
    fn find_list_entry(&self, hash: ContentHash) -> Option<ListEntry> {
        self.machine.list_by_hash(hash).iter().find_map(|download| {
            let (list, listing) = self.machine.find_listing(download.id)?;
            let file =
                listing.files.get(download.member_of?.index).filter(|file| file.hash == hash)?;
            let directory = file.path.rsplit_once('/').map_or("", |(directory, _)| directory);
            Some(ListEntry { list, size: file.size, directory: Some(directory.into()) })
        })
    }

    fn copy_status(&mut self, context: &Context, hash: ContentHash) {
        if let Some(status) = get_durable_status(context, &hash) {
            self.machine.handle_status(context.time, hash, status);
        }
    }

    pub(crate) fn handle_store_event(&mut self, context: &mut Context, event: DownloadEvent) {
        match event {
            DownloadEvent::Recovered { hash, recovery } => {
                self.machine.handle_recovered(context.time, hash, recovery);
            }
            DownloadEvent::Published { id, result } => {
                self.machine.handle_published(context.time, id, result.map_err(to_save_error));
            }
            DownloadEvent::CollectionRead { id, collection, content, vacant_directory } => {
                self.handle_collection_read(context, id, collection, content, vacant_directory);
            }
            DownloadEvent::RecordsChanged(changes) => self.handle_record_changes(context, changes),
            DownloadEvent::Checked { conflicts } => {
                for (id, conflicts) in conflicts {
                    self.machine.handle_names_checked(context.time, id, &conflicts);
                }
                self.finish_check(context);
            }
            DownloadEvent::Renamed { id, conflicts } => {
                self.machine.handle_files_renamed(context.time, id, conflicts);
            }
            DownloadEvent::Removed { id, result } => {
                self.handle_removed(context, id, result.map_err(|error| Error::from(&*error)));
            }
        }
        self.run_actions(context);
    }
}

fn create_event(change: Change, download: Download) -> Event {
    match change {
        Change::State => Event::DownloadChanged(download),
        Change::Started => Event::DownloadStarted(download),
        Change::Progress => Event::DownloadProgress(download),
        Change::Completed => Event::DownloadCompleted(download),
        Change::Failed => Event::DownloadFailed(download),
        Change::Removed => Event::DownloadRemoved(download),
    }
}

fn to_save_error(error: vesna_store::Error) -> SaveError {
    match error.kind() {
        vesna_store::ErrorKind::Corrupt => SaveError::Corrupt,
        vesna_store::ErrorKind::DiskFull => SaveError::DiskFull,
        _ if matches!(error, vesna_store::Error::Collection(_)) => {
            SaveError::Failed(DownloadFailure::InvalidCollection(to_failure_cause(error)))
        }
        _ => SaveError::Failed(DownloadFailure::SaveFailed(to_failure_cause(error))),
    }
}

pub(super) fn to_failure_cause(error: impl Into<Error>) -> FailureCause {
    let Error { reason, parameters, message, .. } = error.into();
    FailureCause { message, cause: reason, parameters }
}
