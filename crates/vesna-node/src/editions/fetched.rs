//! Gives the library each downloaded collection with its signed announcements, so that it can serve
//! the collection once the user shares its files, and can tell whether it is superseded.

use std::collections::HashMap;
use std::path::PathBuf;

use vesna_proto::{ContentHash, FileInfo};
use vesna_store::{JobQueue, Library};

use super::ResolutionId;
use crate::context::Context;
use crate::{Announcement, Resolution, StableLink};

pub(crate) struct FetchedCollections {
    /// What the sources of the running downloads have announced.
    announcements: HashMap<ContentHash, Announcement>,
    /// The collections whose links are being resolved. `None` while the result is being stored.
    resolutions: HashMap<ContentHash, Option<ResolutionId>>,
    jobs: JobQueue,
}

impl FetchedCollections {
    pub(crate) fn new() -> Self {
        let jobs = JobQueue::new("collection", 1);
        Self { announcements: HashMap::new(), resolutions: HashMap::new(), jobs }
    }

    pub(crate) fn handle_started(&mut self, file: &FileInfo) {
        self.announcements.extend(Announcement::from_file(file).map(|found| (found.hash, found)));
    }

    pub(crate) fn remove_announcement(&mut self, hash: &ContentHash) {
        self.announcements.remove(hash);
    }

    /// Keeps the collection `content` of `directory`, whose stable link is `link`.
    pub(crate) fn keep_collection(
        &mut self,
        context: &mut Context,
        directory: PathBuf,
        content: Vec<u8>,
        link: Option<StableLink>,
    ) {
        let hash = ContentHash::from_content(&content);
        let announcement = self.announcements.remove(&hash);
        self.submit_job(context, move |library| {
            library.keep_fetched_collection(&directory, &content, announcement.as_ref())
        });
        let Some(link) = link else { return };
        match context.resolver.find_recent(&hash, &link) {
            Some(resolution) => self.record_resolution(context, resolution.clone(), drop),
            // Anyone can pass on the hash link of an edition that its publisher has replaced.
            None => {
                let Context { resolver, protocol, time, .. } = context;
                (self.resolutions.entry(hash)).or_insert_with(|| {
                    Some(resolver.start(protocol, *time, Resolution::new(link)))
                });
            }
        }
    }

    pub(crate) fn is_resolving(&self, hash: &ContentHash) -> bool {
        self.resolutions.contains_key(hash)
    }

    pub(crate) fn finish_resolution(&mut self, hash: &ContentHash) {
        self.resolutions.remove(hash);
    }

    /// Erases the collections that are in none of `directories`, unless their files are shared.
    pub(crate) fn retain_directories(&self, context: &Context, directories: Vec<PathBuf>) {
        self.submit_job(context, move |library| library.retain_fetched_collections(&directories));
    }

    /// Returns a collection whose link has been resolved. The caller records that, and then calls
    /// [`Self::finish_resolution`].
    pub(crate) fn poll_resolution(
        &mut self,
        context: &mut Context,
    ) -> Option<(ContentHash, Resolution)> {
        self.resolutions.iter_mut().find_map(|(&hash, id)| {
            let resolved = context.resolver.take_result((*id)?)?;
            *id = None;
            Some((hash, resolved.resolution))
        })
    }

    /// Stores `resolution` off the loop, and then calls `notify`.
    pub(crate) fn record_resolution(
        &self,
        context: &Context,
        resolution: Resolution,
        notify: impl FnOnce(Resolution) + Send + 'static,
    ) {
        self.submit_job(context, move |library| {
            notify(library.record_resolution(&resolution));
            Ok(())
        });
    }

    fn submit_job(
        &self,
        context: &Context,
        job: impl FnOnce(&Library) -> Result<(), vesna_store::Error> + Send + 'static,
    ) {
        let library = context.protocol.storage().library().clone();
        self.jobs.submit((), move || {
            if let Err(error) = job(&library) {
                tracing::warn!(cause = ?error.kind(), "cannot save the fetched collections");
            }
        });
    }
}
