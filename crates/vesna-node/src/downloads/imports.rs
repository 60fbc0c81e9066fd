//! The steps of an import from a removable disk that need the requests.

use std::path::PathBuf;
use std::sync::Arc;

use vesna_proto::ContentHash;
use vesna_store::ImportSource;

use super::DownloadDriver;
use crate::channel::Responder;
use crate::context::Context;
use crate::{Announcement, Download, DownloadState, Error, Presence, Resolution};

impl DownloadDriver {
    /// Has the store take content from `source` until that is dropped. Returns the directory of a
    /// download of its collection `hash`, if there is one.
    pub(crate) fn prepare_import(
        &mut self,
        context: &mut Context,
        hash: ContentHash,
        source: &Arc<ImportSource>,
        edition: Option<Announcement>,
    ) -> Option<PathBuf> {
        context.protocol.storage().add_import_source(source);
        if let Some(edition) = edition.filter(|edition| edition.hash == hash) {
            self.fetched_collections.handle_started(&edition.to_file_info());
        }
        self.machine.find_collection_directory(hash).map(Into::into)
    }

    /// Lets the downloads that wait for the network take their content from `source`, and starts the
    /// member with `hash` of the collection `id` if it is queued behind any.
    pub(crate) fn restart_imported_transfers(
        &mut self,
        context: &mut Context,
        source: &ImportSource,
        id: u64,
        hash: ContentHash,
    ) {
        self.machine.start_imported_members(context.time, self.machine.resolve_id(id), hash);
        self.machine.recover_held_files(context.time, |target| source.has_content(&target.hash));
        self.run_actions(context);
    }

    /// Returns the member with `hash` of the collection `id`, a running one first, or else the
    /// collection's own request. A deleted member does not count.
    pub(crate) fn get_imported_file(
        &self,
        context: &Context,
        id: u64,
        hash: ContentHash,
    ) -> Result<Download, Error> {
        let id = self.machine.resolve_id(id);
        let mut members = self.machine.list_by_hash(hash);
        members.retain(|member| member.member_of.is_some_and(|own| own.id == id));
        members.retain(|member| {
            member.state != DownloadState::Missing || member.presence != Some(Presence::Gone)
        });
        let get_rank = |member: &Download| {
            (member.state != DownloadState::Running, member.state == DownloadState::Completed)
        };
        members.into_iter().min_by_key(get_rank).map_or_else(|| self.get_download(context, id), Ok)
    }

    /// Replies when `resolution` is stored with the imported collection.
    pub(crate) fn finish_import(
        &mut self,
        context: &Context,
        resolution: Resolution,
        responder: Responder<()>,
    ) {
        let hash = resolution.edition.as_ref().map(|edition| edition.hash);
        hash.iter().for_each(|hash| self.fetched_collections.remove_announcement(hash));
        let notify = |_| responder.send(Ok(()));
        self.fetched_collections.record_resolution(context, resolution, hash, notify);
    }
}
