//! Cancels and deletes downloads, and finds the copies that deleting one would leave.
//!
//! Other copies are removed only on request. Otherwise, deleting a duplicate or a stranger's
//! collection would delete recordings that the user means to keep.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::path::PathBuf;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use vesna_downloads::{DeletedFile, Presence, Removal};
use vesna_proto::ContentHash;
use vesna_store::{CheckScope, Visibility};

use super::DownloadDriver;
use super::deletion_plan::{CopyKind, DeleteOptions, DeletionPlan, OtherCopy, PlannedFile};
use super::jobs::JobKind;
use crate::Error;
use crate::channel::Responder;
use crate::context::Context;
use crate::error::downloads::DownloadCommandError;

/// How long a deletion without [`DeleteOptions::all_copies`] waits for a share's disk.
const COPY_SEARCH_TIMEOUT: Duration = Duration::from_secs(3);

/// What the disk shows of the content of the downloads that a plan deletes.
struct CopySearchResult {
    /// The files in the shares that the library has not hashed yet.
    unindexed_copies: Vec<(ContentHash, PathBuf)>,
    /// The library's entries that name those downloads by a path that they no longer have.
    former_paths: HashSet<(ContentHash, PathBuf)>,
}

/// A command that waits for requests to leave the list.
pub(super) struct PendingRemoval {
    ids: HashSet<u64>,
    /// The first failure.
    result: Result<(), Error>,
    responder: Responder<()>,
}

impl DownloadDriver {
    /// Replies when the data of `ids` is erased, and the list is stored without them.
    pub(crate) fn remove_downloads(
        &mut self,
        context: &mut Context,
        ids: &[u64],
        removal: Removal,
        responder: Responder<()>,
    ) {
        match self.machine.remove_requests(context.time, ids, removal) {
            Ok(ids) => self.wait_for_removals(context, ids, responder),
            Err(error) => responder.send(Err(error.into())),
        }
    }

    fn wait_for_removals(
        &mut self,
        context: &mut Context,
        ids: Vec<u64>,
        responder: Responder<()>,
    ) {
        self.removals.push(PendingRemoval {
            ids: ids.into_iter().collect(),
            result: Ok(()),
            responder,
        });
        self.reply_to_removals(context);
        self.run_actions(context);
    }

    /// Deletes the files of `ids`, and replies with the copies of their content that remain.
    pub(crate) fn delete_downloads(
        &mut self,
        context: &mut Context,
        ids: Vec<u64>,
        options: DeleteOptions,
        responder: Responder<Vec<OtherCopy>>,
    ) {
        let timeout = (!options.all_copies).then_some(COPY_SEARCH_TIMEOUT);
        self.prepare_plan(context, ids.clone(), timeout, |downloads, context, plan| {
            downloads.execute_plan(context, ids, plan, options, responder);
        });
    }

    /// Replies with what deleting the requests `ids` and their members would do.
    pub(crate) fn plan_deletion(
        &self,
        context: &Context,
        ids: Vec<u64>,
        responder: Responder<DeletionPlan>,
    ) {
        self.prepare_plan(context, ids, Some(COPY_SEARCH_TIMEOUT), |_, _, plan| {
            responder.send(plan)
        });
    }

    /// Searches the shares for unindexed copies of `ids` until `timeout`, and the node's own
    /// directories for unrecorded ones, and then passes `continuation` the plan.
    fn prepare_plan(
        &self,
        context: &Context,
        ids: Vec<u64>,
        timeout: Option<Duration>,
        continuation: impl FnOnce(&mut Self, &mut Context, Result<DeletionPlan, Error>) + Send + 'static,
    ) {
        let files = self.machine.list_deleted_requests(&ids).unwrap_or_default();
        let sizes_by_hash: HashMap<_, _> =
            files.values().filter_map(|file| Some((file.hash, file.size?))).collect();
        let hashes = sizes_by_hash.keys().copied().collect();
        let store = context.protocol.storage();
        let (library, records) = (store.library().clone(), store.download_records().clone());
        let (sender, receiver) = mpsc::channel();
        let search_copies = move || {
            records.check_files(CheckScope::Copies(&hashes));
            library
                .find_unindexed_copies(&sizes_by_hash, |hash, path| _ = sender.send((hash, path)));
        };
        self.jobs.submit(JobKind::CopySearch, search_copies, |_, _, ()| {});
        let deadline = timeout.map(|timeout| context.now + timeout);
        let receive_copy = move || match deadline {
            Some(deadline) => {
                receiver.recv_timeout(deadline.saturating_duration_since(Instant::now())).ok()
            }
            None => receiver.recv().ok(),
        };
        let kind = if timeout.is_some() { JobKind::DeletionPlan } else { JobKind::Withdrawal };
        let records = store.download_records().clone();
        let collect_copies = move || {
            let unindexed_copies = std::iter::from_fn(receive_copy).collect();
            let mut former_paths = HashSet::new();
            for file in files.values() {
                let paths = file.path.iter().flat_map(|path| records.list_former_paths(path));
                former_paths.extend(paths.map(|path| (file.hash, path)));
            }
            CopySearchResult { unindexed_copies, former_paths }
        };
        self.jobs.submit(kind, collect_copies, move |downloads, context, search_result| {
            // The list must first learn of the records that the search has added.
            downloads.run_query(context, None, move |downloads, context| {
                let plan = downloads.build_plan(context, &ids, search_result);
                continuation(downloads, context, plan);
            });
            downloads.run_due_queries(context);
        });
    }

    /// Returns the hashes of the files of the collections among `ids` that have stayed in a former
    /// directory. They are no members, so the deletion leaves them.
    fn list_detached_hashes(&self, context: &Context, ids: &[u64]) -> Vec<ContentHash> {
        let series_ids = ids.iter().filter_map(|&id| self.machine.get_series_id(id)).collect();
        let records = context.protocol.storage().download_records();
        let downloads = records.list_series_downloads(&series_ids).into_iter();
        let detached = downloads.filter(|saved| self.machine.is_unrequested(&saved.file.path));
        detached.map(|saved| saved.hash).collect()
    }

    fn execute_plan(
        &mut self,
        context: &mut Context,
        ids: Vec<u64>,
        plan: Result<DeletionPlan, Error>,
        options: DeleteOptions,
        responder: Responder<Vec<OtherCopy>>,
    ) {
        let mut copies = match plan {
            Ok(plan) if options.files.as_ref().is_some_and(|shown| !is_confirmed(&plan, shown)) => {
                return responder.send(Err(DownloadCommandError::DeletionChanged.into()));
            }
            Ok(plan) if let Some(error) = find_refusal(&plan, &options) => {
                return responder.send(Err(error.into()));
            }
            Ok(plan) => plan.copies,
            Err(error) => return responder.send(Err(error)),
        };
        let removal = match (options.force, options.files) {
            (true, _) => Removal::ForceDelete,
            (false, Some(_)) => Removal::DeleteAsShown,
            (false, None) => Removal::DeleteFile,
        };
        if !options.all_copies {
            return self.remove_downloads(context, &ids, removal, responder.map(|()| copies));
        }
        let purged = purge_mirror_copies(context, &mut copies);
        let library = context.protocol.storage().library().clone();
        let withdraw_own_files = move || {
            // A file that is not offered now may be when its disk returns or its review ends.
            for copy in copies.iter_mut().filter(|copy| copy.kind == CopyKind::OwnFile) {
                copy.is_offered &= library.remove_share(&copy.exact_path).is_err();
            }
            purged.recv().unwrap_or(Ok(())).map(|()| copies)
        };
        self.jobs.submit(
            JobKind::Withdrawal,
            withdraw_own_files,
            move |downloads, context, result| match result {
                Ok(copies) => {
                    downloads.delete_with_copies(context, &ids, removal, copies, responder)
                }
                Err(error) => responder.send(Err(error.into())),
            },
        );
    }

    /// Deletes `ids` with `removal`, and the downloads among `copies` if they have their content.
    fn delete_with_copies(
        &mut self,
        context: &mut Context,
        ids: &[u64],
        removal: Removal,
        copies: Vec<OtherCopy>,
        responder: Responder<Vec<OtherCopy>>,
    ) {
        let mut removed_ids = match self.machine.remove_requests(context.time, ids, removal) {
            Ok(ids) => ids,
            Err(error) => return responder.send(Err(error.into())),
        };
        let (deleted, remaining): (Vec<_>, _) =
            copies.into_iter().partition(|copy| copy.kind == CopyKind::Download);
        for copy in deleted {
            let saved =
                context.protocol.storage().download_records().get_download(&copy.exact_path);
            // `force` also erases a copy on an absent disk, and confirms an unproven one.
            let is_forced = removal == Removal::ForceDelete
                && saved.is_some_and(|saved| saved.presence != Presence::Altered);
            let copy_removal = if is_forced { Removal::DeleteAsShown } else { Removal::DeleteFile };
            let copy_ids = Vec::from_iter(copy.id);
            let result = self.machine.remove_requests(context.time, &copy_ids, copy_removal);
            // The copy may have left the list since the plan was made.
            removed_ids.extend(result.unwrap_or_default());
        }
        self.wait_for_removals(context, removed_ids, responder.map(|()| remaining));
    }

    /// Returns what deleting the requests `ids` and their members would do.
    fn build_plan(
        &self,
        context: &Context,
        ids: &[u64],
        search_result: CopySearchResult,
    ) -> Result<DeletionPlan, Error> {
        let CopySearchResult { unindexed_copies, former_paths } = search_result;
        let deleted = self.machine.list_deleted_requests(ids)?;
        let store = context.protocol.storage();
        let (library, records) = (store.library(), store.download_records());
        let mut files = BTreeMap::new();
        let mut copies = self.list_missing_copies(ids, &deleted);
        for file in deleted.values().filter(|file| file.presence != Presence::Gone) {
            let saved = file.path.as_deref().and_then(|path| records.get_download(path));
            let Some(saved) = saved.filter(|saved| !saved.is_own) else { continue };
            let planned = PlannedFile {
                path: saved.file.path.to_string_lossy().into(),
                presence: file.presence,
                is_unproven: saved.is_unproven,
            };
            let is_new = files.insert(saved.file.path.clone(), planned).is_none();
            if is_new && store.has_custodian() && records.is_in_library(&saved) {
                copies.push(OtherCopy::new(file.hash, CopyKind::Custodian, None, true));
            }
        }
        let mut hashes = BTreeSet::from_iter(deleted.values().map(|file| file.hash));
        hashes.extend(self.list_detached_hashes(context, ids));
        for hash in hashes {
            for download in self.machine.list_by_hash(hash) {
                if !deleted.contains_key(&download.id) && !self.has_saved_file(download.id) {
                    let copy = OtherCopy::new(hash, CopyKind::Download, None, false);
                    copies.push(OtherCopy { id: Some(download.id), ..copy });
                }
            }
            let mut downloads = records.find_downloads(&hash);
            downloads.retain(|saved| {
                saved.presence != Presence::Gone && !files.contains_key(&saved.file.path)
            });
            for saved in downloads {
                let id = self.machine.list_ids_by_path(&saved.file.path).into_iter().next();
                let is_in_library = records.is_in_library(&saved);
                let mut copy = OtherCopy::from_download(saved);
                copy.id = id.filter(|_| copy.kind != CopyKind::OwnFile);
                copy.is_offered |= is_in_library && copy.kind != CopyKind::AlteredDownload;
                copies.push(copy);
            }
            let scanned = library.list_copies(&hash).into_iter();
            let mut own_files: BTreeMap<_, _> =
                library.list_own_paths(&hash).into_iter().map(|path| (path, false)).collect();
            own_files.extend(scanned.map(|file| (file.path, file.offer != Visibility::None)));
            let is_former_path = |path: &PathBuf| former_paths.contains(&(hash, path.clone()));
            let is_deposited = store.has_missing_deposited_file(&hash)
                || (store.has_custodian() && own_files.keys().any(is_former_path));
            own_files
                .retain(|path, _| !records.is_download_path(path, &hash) && !is_former_path(path));
            copies.extend(own_files.into_iter().map(|(path, is_offered)| {
                OtherCopy::new(hash, CopyKind::OwnFile, Some(path), is_offered)
            }));
            if is_deposited
                && !copies.iter().any(|copy| (copy.hash, copy.kind) == (hash, CopyKind::Custodian))
            {
                copies.push(OtherCopy::new(hash, CopyKind::Custodian, None, true));
            }
            if store.has_mirror_copy(&hash) {
                copies.push(OtherCopy::new(hash, CopyKind::Mirror, None, !store.has_custodian()));
            }
            if store.has_deposited_copy(&hash) {
                copies.push(OtherCopy::new(hash, CopyKind::Deposit, None, store.has_deposits()));
            }
        }
        for (hash, path) in unindexed_copies {
            if !records.is_download_path(&path, &hash)
                && copies.iter().all(|copy| copy.exact_path != path)
            {
                copies.push(OtherCopy::new(hash, CopyKind::OwnFile, Some(path), false));
            }
        }
        Ok(DeletionPlan { files: files.into_values().collect(), copies })
    }

    /// Returns the files of `deleted` that are gone, and the collections among `ids` that have none.
    fn list_missing_copies(
        &self,
        ids: &[u64],
        deleted: &BTreeMap<u64, DeletedFile>,
    ) -> Vec<OtherCopy> {
        let mut hashes_by_path = BTreeMap::new();
        for file in deleted.values().filter(|file| file.presence == Presence::Gone) {
            hashes_by_path.extend(file.path.clone().map(|path| (path, file.hash)));
        }
        for download in ids.iter().filter_map(|&id| self.machine.get_download(id).ok()) {
            if let (Some(Presence::Gone), Some(path)) = (download.presence, download.path)
                && !self.machine.iter_saved_paths(download.id).any(|own| own.starts_with(&path))
            {
                hashes_by_path.insert(path, download.hash);
            }
        }
        (hashes_by_path.into_iter())
            .map(|(path, hash)| OtherCopy::new(hash, CopyKind::Missing, Some(path), false))
            .collect()
    }

    fn has_saved_file(&self, id: u64) -> bool {
        self.machine.iter_saved_paths(id).next().is_some()
    }

    pub(super) fn handle_removed(
        &mut self,
        context: &mut Context,
        id: u64,
        result: Result<(), Error>,
    ) {
        if !self.machine.handle_removed(context.time, id, result.is_ok()) {
            return self.run_actions(context);
        }
        for removal in &mut self.removals {
            if removal.ids.remove(&id) && removal.result.is_ok() {
                removal.result = result.clone();
            }
        }
        self.reply_to_removals(context);
    }

    fn reply_to_removals(&mut self, context: &mut Context) {
        let finished = self.removals.extract_if(.., |removal| removal.ids.is_empty());
        for removal in Vec::from_iter(finished) {
            let PendingRemoval { result, responder, .. } = removal;
            let erase_and_reply = self.jobs.create_callback(|downloads, context, committed| {
                let reply = move || responder.send(result.and(committed));
                let directories = downloads.machine.list_collection_directories();
                downloads.fetched_collections.retain_directories(context, directories);
                downloads.fetched_collections.erase_deleted_files(context, reply);
            });
            self.storage.run_after_commit(context.now, erase_and_reply);
        }
    }
}

/// Returns why the storage would refuse a file of `plan`, so that the command deletes no other.
fn find_refusal(plan: &DeletionPlan, options: &DeleteOptions) -> Option<vesna_store::Error> {
    if options.force || options.files.is_some() {
        return None;
    }
    plan.files.iter().find_map(|file| {
        let path = PathBuf::from(&file.path);
        match file.presence {
            Presence::Altered => Some(vesna_store::Error::DownloadChanged { path }),
            Presence::DiskAbsent => Some(vesna_store::Error::DownloadDiskAbsent { path }),
            _ => file.is_unproven.then_some(vesna_store::Error::DownloadOriginUnknown { path }),
        }
    })
}

/// Returns whether each file of `plan` that needs a confirmation is among those `shown`. Another
/// one is only deleted if it has its downloaded content, and a running collection keeps adding them.
fn is_confirmed(plan: &DeletionPlan, shown: &[PlannedFile]) -> bool {
    let shown: HashSet<_> = shown.iter().collect();
    (plan.files.iter()).all(|file| {
        (file.presence == Presence::Present && !file.is_unproven) || shown.contains(file)
    })
}

/// Takes the mirror's copies out of `copies` and purges them, unless the mirror is still loading.
/// Returns a channel with the result of flushing the purge, which disconnects if there was none.
fn purge_mirror_copies(
    context: &mut Context,
    copies: &mut Vec<OtherCopy>,
) -> mpsc::Receiver<Result<(), vesna_store::Error>> {
    let mirrored = copies.iter().filter(|copy| copy.kind == CopyKind::Mirror);
    let hashes = Vec::from_iter(mirrored.map(|copy| copy.hash));
    let (sender, receiver) = mpsc::channel();
    if !hashes.is_empty() && context.protocol.purge_copies(&hashes).is_some() {
        copies.retain(|copy| copy.kind != CopyKind::Mirror);
        context.protocol.storage_mut().flush_mirror(move |result| _ = sender.send(result));
    }
    receiver
}
