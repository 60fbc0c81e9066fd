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
    resolutions: Vec<ResolutionId>,
    jobs: JobQueue,
}

impl FetchedCollections {
    pub(crate) fn new() -> Self {
        let jobs = JobQueue::new("collection", 1);
        Self { announcements: HashMap::new(), resolutions: Vec::new(), jobs }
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
        let hash = ContentHash(blake3::hash(&content).into());
        let announcement = self.announcements.remove(&hash);
        self.submit_job(context, move |library| {
            library.keep_fetched_collection(&directory, &content, announcement.as_ref())
        });
        match (context.resolver.find_recent(&hash), link) {
            (Some(resolution), _) => self.record_resolution(context, resolution.clone()),
            // Anyone can pass on the hash link of an edition that its publisher has replaced.
            (None, Some(link)) => {
                let Context { resolver, protocol, time, .. } = context;
                self.resolutions.push(resolver.start(protocol, *time, Resolution::new(link)));
            }
            (None, None) => {}
        }
    }

    /// Erases the collections that are in none of `directories`, unless their files are shared.
    pub(crate) fn retain_directories(&self, context: &Context, directories: Vec<PathBuf>) {
        self.submit_job(context, move |library| library.retain_fetched_collections(&directories));
    }

    pub(crate) fn handle_timeout(&mut self, context: &mut Context) {
        for id in std::mem::take(&mut self.resolutions) {
            match context.resolver.take_result(id) {
                Some(resolved) => self.record_resolution(context, resolved.resolution),
                None => self.resolutions.push(id),
            }
        }
    }

    fn record_resolution(&self, context: &Context, resolution: Resolution) {
        self.submit_job(context, move |library| {
            library.record_resolution(&resolution);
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
