//! The steps of the commands on collections that wait for the network.

mod browse_cache;
mod fetched;
mod listing;
mod prefetch;

use std::collections::HashMap;
use std::time::Duration;

use serde::Serialize;
use vesna_downloads::EditionRank;
use vesna_proto::{ContentHash, Resume, StallReason, Time};
use vesna_store::{Collection, JobQueue, PublisherError};

pub(crate) use self::browse_cache::BrowseCache;
pub(crate) use self::fetched::FetchedCollections;
pub use self::listing::{EditionListing, FollowStatus, ListedFile};
pub use self::prefetch::MAX_KEEP_COUNT;
pub(crate) use self::prefetch::{
    PrefetchPlan, PrefetchedFile, find_active_prefetch, record_requests,
};
use crate::channel::Responder;
use crate::context::Context;
use crate::resolver::{LookupScope, ResolutionId, Resolved};
use crate::{Announcement, Cause, Error, ErrorKind, Resolution};

/// The time in which the slowest lines fetch the largest collection.
const FETCH_TIMEOUT: Duration = Duration::from_secs(180);

/// Why a link has no edition to show or to fetch.
#[derive(Debug, Serialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
pub(crate) enum EditionError {
    #[error("no reachable node has an edition of {title:?}; check the link, or try again later")]
    EditionNotFound { title: String },
    #[error("no reachable node has this collection; try again later")]
    CollectionNotFound,
    #[error(
        "no entry friend is online or the monthly quota is used up, so the link cannot be looked up"
    )]
    EditionOffline,
    #[error("the link is that of a catalog, which `vesna browse` and `vesna mirror follow` take")]
    UnexpectedCatalog,
    #[error(
        "episodes are fetched ahead only from a known publisher whose key is not revoked; see `vesna publisher add`"
    )]
    UnverifiedPublisher,
    #[error("at most {max_count} episodes of a programme can be kept")]
    KeepCountTooLarge { max_count: usize },
}

impl Cause for EditionError {
    fn kind(&self) -> ErrorKind {
        match self {
            Self::EditionNotFound { .. } | Self::CollectionNotFound | Self::EditionOffline => {
                ErrorKind::NotFound
            }
            Self::UnexpectedCatalog
            | Self::UnverifiedPublisher
            | Self::KeepCountTooLarge { .. } => ErrorKind::InvalidInput,
        }
    }
}

impl From<PublisherError> for Error {
    fn from(error: PublisherError) -> Self {
        vesna_store::Error::from(error).into()
    }
}

pub(crate) struct Editions {
    resolutions: Vec<(ResolutionId, Responder<Resolved>)>,
    fetches: HashMap<ContentHash, Fetch>,
    /// Reads the copies of collections.
    jobs: JobQueue,
    /// Whether the user has opened the page since the polling thread last took this.
    pub(crate) is_page_opened: bool,
    /// The owner's, and that of the network-only handles.
    pub(crate) browse_caches: [BrowseCache; 2],
}

/// A file that is being fetched into memory.
struct Fetch {
    deadline: Time,
    /// Its expected size, and the chunks that it skips.
    resume: Option<Resume>,
    responders: Vec<Responder<Vec<u8>>>,
}

impl Editions {
    pub(crate) fn new() -> Self {
        Self {
            resolutions: Vec::new(),
            fetches: HashMap::new(),
            jobs: JobQueue::new("edition", 1),
            is_page_opened: false,
            browse_caches: Default::default(),
        }
    }

    pub(crate) fn resolve_link(
        &mut self,
        context: &mut Context,
        known: Resolution,
        scope: LookupScope,
        responder: Responder<Resolved>,
    ) {
        let id = context.resolver.start_task(&mut context.protocol, context.time, known, scope);
        self.resolutions.push((id, responder));
    }

    pub(crate) fn fetch_content(
        &mut self,
        context: &mut Context,
        hash: ContentHash,
        responder: Responder<Vec<u8>>,
    ) {
        if let Some(content) = context.protocol.storage().library().read_collection(&hash) {
            return responder.send(Ok(content));
        }
        if let Some(copies) = context.protocol.storage().find_copy_store(&hash)
            && copies
                .find_by_locator(&hash.to_locator())
                .is_some_and(|file| file.size <= vesna_store::MAX_COLLECTION_SIZE)
        {
            return self.jobs.submit((), move || {
                responder.send(
                    copies.read_content(&hash).map_err(|_| EditionError::CollectionNotFound.into()),
                );
            });
        }
        self.start_fetch(context, hash, None, responder);
    }

    /// Fetches `hash` from the network, even if this node has it. The result has zeros in place of
    /// the chunks of `resume`.
    pub(crate) fn start_fetch(
        &mut self,
        context: &mut Context,
        hash: ContentHash,
        resume: Option<Resume>,
        responder: Responder<Vec<u8>>,
    ) {
        if self.fetches.get(&hash).is_some_and(|running| running.resume != resume) {
            return responder.send(Err(EditionError::CollectionNotFound.into()));
        }
        context.protocol.start_fetch(context.time, hash, resume.clone());
        let fetch =
            Fetch { deadline: context.time + FETCH_TIMEOUT, resume, responders: Vec::new() };
        self.fetches.entry(hash).or_insert(fetch).responders.push(responder);
    }

    pub(crate) fn finish_fetch(&mut self, hash: ContentHash, result: &Result<Vec<u8>, Error>) {
        let responders = self.fetches.remove(&hash).into_iter().flat_map(|fetch| fetch.responders);
        responders.for_each(|responder| responder.send(result.clone()));
    }

    /// A running fetch wakes the loop four times a second, so it needs no timer here.
    pub(crate) fn handle_timeout(&mut self, context: &mut Context) {
        let failures = (self.fetches.iter())
            .filter_map(|(&hash, fetch)| Some((hash, fetch.find_failure(context, hash)?)));
        for (hash, error) in Vec::from_iter(failures) {
            context.protocol.stop_fetch(context.time, hash);
            // Only now, since a list that is not fetched would show that the node has it.
            let stored = context.protocol.storage().library().read_fetched_collection(&hash);
            self.finish_fetch(hash, &stored.ok_or(error));
        }
        self.browse_caches.iter_mut().for_each(|cache| cache.remove_expired(context.time));
        context.resolver.handle_timeout(&mut context.protocol, context.time);
        for (id, responder) in std::mem::take(&mut self.resolutions) {
            match context.resolver.take_result(id) {
                Some(resolved) => responder.send(Ok(resolved)),
                None => self.resolutions.push((id, responder)),
            }
        }
    }
}

impl Fetch {
    fn find_failure(&self, context: &Context, hash: ContentHash) -> Option<Error> {
        let status = context.protocol.get_fetch_status(hash)?;
        if let Some(Err(error)) = status.size.map(Collection::check_size) {
            return Some(vesna_store::Error::from(error).into());
        }
        match status.stall {
            Some(StallReason::Offline) => Some(EditionError::EditionOffline.into()),
            Some(StallReason::NotFound) => Some(EditionError::CollectionNotFound.into()),
            _ => (self.deadline <= context.time).then(|| EditionError::CollectionNotFound.into()),
        }
    }
}

pub(crate) fn to_edition_rank(resolution: &Resolution) -> Box<EditionRank> {
    let serial = resolution.edition.as_ref().map_or(0, |edition| edition.serial);
    Box::new(EditionRank {
        statement_serials: resolution.statements.iter().map(|statement| statement.serial).collect(),
        serial,
        is_ahead_of_clock: serial / 1000 > crate::get_unix_time(),
    })
}

impl Resolved {
    /// Returns the newest edition, or why there is none.
    pub fn require_edition(&self) -> Result<&Announcement, Error> {
        let Self { resolution, is_online, .. } = self;
        resolution.edition.as_ref().ok_or_else(|| match resolution.find_revoked_key() {
            Some(key) => PublisherError::KeyRevoked { key }.into(),
            None if !is_online => EditionError::EditionOffline.into(),
            None => EditionError::EditionNotFound { title: resolution.link.title.clone() }.into(),
        })
    }

    /// Like [`Self::require_collection`], but refuses what an interrupted lookup has found.
    pub fn require_checked_collection(&self) -> Result<&Announcement, Error> {
        let edition = self.require_collection()?;
        if self.is_offered && !self.is_online {
            Err(EditionError::EditionOffline.into())
        } else {
            Ok(edition)
        }
    }

    /// Like [`Self::require_edition`], but refuses a catalog.
    pub fn require_collection(&self) -> Result<&Announcement, Error> {
        match self.require_edition()? {
            edition if edition.kind == vesna_store::EditionKind::Files => Ok(edition),
            _ => Err(EditionError::UnexpectedCatalog.into()),
        }
    }
}
