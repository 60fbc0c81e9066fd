//! Cancels and deletes downloads, and finds the copies that deleting one would leave.
//!
//! Other copies are removed only on request. Otherwise, deleting a duplicate or a stranger's
//! collection would delete recordings that the user means to keep.

use std::collections::{BTreeSet, HashSet};
use std::path::PathBuf;
use std::sync::mpsc;

use serde::{Deserialize, Serialize};
use vesna_downloads::{Presence, Removal};
use vesna_proto::ContentHash;
use vesna_store::{Offer, SavedDownload};

use super::DownloadDriver;
use super::jobs::JobKind;
use crate::Error;
use crate::channel::Responder;
use crate::context::Context;
use crate::documents::Document;

/// The options of [`crate::Handle::delete_downloads`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct DeleteOptions {
    /// Whether to remove every [`OtherCopy`] too.
    pub all_copies: bool,
    /// Whether to delete a file that has changed, and to erase the records of one on an absent disk.
    pub force: bool,
}

/// Another place at which the node has, or is fetching, the content of a download.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OtherCopy {
    /// The content.
    pub hash: ContentHash,
    /// What the copy is.
    pub kind: CopyKind,
    /// Its file, if it is a saved download or the user's own. It is not exact unless it is Unicode.
    pub path: Option<String>,
    /// Its entry in the list of downloads, if it has one.
    pub id: Option<u64>,
    /// Whether other nodes can fetch it.
    pub is_offered: bool,
    #[serde(skip)]
    exact_path: PathBuf,
}

/// What an [`OtherCopy`] is, and so how it is removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CopyKind {
    /// Another download. It is deleted.
    Download,
    /// The user's own file in a share. It is withdrawn, and stays on disk.
    OwnFile,
    /// The mirror's copy. It is purged.
    Mirror,
    /// A file in a friend's deposit. It stays, since a deposit is deleted only as a whole.
    Deposit,
    /// The custodian's copy of a download that the user has added to the library. It remains until
    /// [`crate::Handle::withdraw_missing_files`] is called.
    Custodian,
}

impl OtherCopy {
    fn new(hash: ContentHash, kind: CopyKind, path: Option<PathBuf>, is_offered: bool) -> Self {
        let text = path.as_ref().map(|path| path.to_string_lossy().into());
        Self { hash, kind, path: text, id: None, is_offered, exact_path: path.unwrap_or_default() }
    }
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
            Ok(ids) => {
                let ids = ids.into_iter().collect();
                self.removals.push(PendingRemoval { ids, result: Ok(()), responder });
                self.reply_to_removals(context);
                self.run_actions(context);
            }
            Err(error) => responder.send(Err(error.into())),
        }
    }

    /// Deletes the files of `ids`, and replies with the copies of their content that remain.
    pub(crate) fn delete_downloads(
        &mut self,
        context: &mut Context,
        mut ids: Vec<u64>,
        options: DeleteOptions,
        responder: Responder<Vec<OtherCopy>>,
    ) {
        let removal = if options.force { Removal::ForceDelete } else { Removal::DeleteFile };
        let mut copies = match self.list_other_copies(context, &ids) {
            Ok(copies) if options.all_copies => copies,
            Ok(copies) => {
                return self.remove_downloads(context, &ids, removal, responder.map(|()| copies));
            }
            Err(error) => return responder.send(Err(error)),
        };
        let purged = purge_mirror_copies(context, &mut copies);
        let library = context.protocol.storage().library().clone();
        let withdraw_own_files = move || {
            for copy in
                copies.iter_mut().filter(|copy| copy.kind == CopyKind::OwnFile && copy.is_offered)
            {
                copy.is_offered = library.remove_share(&copy.exact_path).is_err();
            }
            let _ = purged.recv();
            copies
        };
        self.jobs.submit(
            JobKind::Withdrawal,
            withdraw_own_files,
            move |downloads, context, copies| {
                let (deleted, remaining): (Vec<_>, _) =
                    copies.into_iter().partition(|copy| copy.kind == CopyKind::Download);
                ids.extend(
                    deleted.iter().filter_map(|copy| downloads.ensure_request(context, copy)),
                );
                downloads.remove_downloads(context, &ids, removal, responder.map(|()| remaining));
            },
        );
    }

    /// Returns the ID of the request for the download `copy`, which gets one if it has left the list.
    fn ensure_request(&mut self, context: &Context, copy: &OtherCopy) -> Option<u64> {
        copy.id.or_else(|| {
            let saved = context.protocol.storage().library().get_download(&copy.exact_path)?;
            Some(self.machine.add_saved_file(copy.hash, saved.file))
        })
    }

    /// Returns the copies that deleting the requests `ids` and their members would leave.
    pub(crate) fn list_other_copies(
        &self,
        context: &Context,
        ids: &[u64],
    ) -> Result<Vec<OtherCopy>, Error> {
        let deleted = self.machine.list_deleted_requests(ids)?;
        let hashes: BTreeSet<ContentHash> = deleted.values().copied().collect();
        let store = context.protocol.storage();
        let mut recorded = store.library().find_downloads(hashes.iter().copied());
        let mut copies = Vec::new();
        for hash in hashes {
            let mut listed_paths = HashSet::new();
            for download in self.machine.list_by_hash(hash) {
                let path = self.machine.iter_saved_paths(download.id).next();
                listed_paths.extend(path);
                let saved = path.and_then(|path| store.library().get_download(path));
                if deleted.contains_key(&download.id) {
                    if store.has_custodian() && saved.is_some_and(|saved| saved.is_shared) {
                        copies.push(OtherCopy::new(hash, CopyKind::Custodian, None, true));
                    }
                } else if download.presence != Some(Presence::Gone) {
                    let is_offered = saved.is_some_and(|saved| saved.offer != Offer::None);
                    let copy =
                        OtherCopy::new(hash, CopyKind::Download, path.map(Into::into), is_offered);
                    copies.push(OtherCopy { id: Some(download.id), ..copy });
                }
            }
            for SavedDownload { file, presence, offer, .. } in
                recorded.remove(&hash).unwrap_or_default()
            {
                if presence != Presence::Gone && !listed_paths.contains(&*file.path) {
                    let is_offered = offer != Offer::None;
                    copies.push(OtherCopy::new(
                        hash,
                        CopyKind::Download,
                        Some(file.path),
                        is_offered,
                    ));
                }
            }
            for file in store.library().list_copies(&hash) {
                if store.library().get_download(&file.path).is_none() {
                    let is_offered = file.offer != Offer::None;
                    copies.push(OtherCopy::new(
                        hash,
                        CopyKind::OwnFile,
                        Some(file.path),
                        is_offered,
                    ));
                }
            }
            if store.has_mirror_copy(&hash) {
                copies.push(OtherCopy::new(hash, CopyKind::Mirror, None, true));
            }
            if store.has_deposited_copy(&hash) {
                copies.push(OtherCopy::new(hash, CopyKind::Deposit, None, store.has_deposits()));
            }
        }
        Ok(copies)
    }

    pub(super) fn handle_removed(
        &mut self,
        context: &mut Context,
        id: u64,
        result: Result<(), Error>,
    ) {
        self.machine.handle_removed(context.time, id, result.is_ok());
        for removal in &mut self.removals {
            if removal.ids.remove(&id) && removal.result.is_ok() {
                removal.result = result.clone();
            }
        }
        self.reply_to_removals(context);
    }

    fn reply_to_removals(&mut self, context: &mut Context) {
        for removal in self.removals.extract_if(.., |removal| removal.ids.is_empty()) {
            let PendingRemoval { result, responder, .. } = removal;
            context.documents.reply_after_save(context.now, Document::Downloads, responder, result);
        }
    }
}

/// Takes the mirror's copies out of `copies` and purges them, unless the mirror is still loading.
/// Returns a channel that disconnects when they are gone.
fn purge_mirror_copies(context: &mut Context, copies: &mut Vec<OtherCopy>) -> mpsc::Receiver<()> {
    let mirrored = copies.iter().filter(|copy| copy.kind == CopyKind::Mirror);
    if context.protocol.purge_copies(&Vec::from_iter(mirrored.map(|copy| copy.hash))).is_some() {
        copies.retain(|copy| copy.kind != CopyKind::Mirror);
    }
    let (sender, receiver) = mpsc::channel();
    context.protocol.storage_mut().notify_after_mirror_changes(move || drop(sender));
    receiver
}
