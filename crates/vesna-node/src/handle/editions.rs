//! The commands that open and follow links.
//!
//! Each takes several steps on the network and on the disk. It is written as a blocking procedure,
//! on a thread of its own, that waits for one command of the loop after another.

use vesna_store::{Collection, PublisherError};

use crate::channel::Responder;
use crate::command::Command;
use crate::context::Context;
use crate::editions::{EditionError, Editions};
use crate::resolver::LookupScope;
use crate::{
    ContentHash, EditionListing, Error, ErrorKind, FollowStatus, Handle, Link, Reply, Resolution,
    Resolved, StableLink,
};

/// The most stable links that one command looks up at once. Each lookup has a thread and a search.
pub const MAX_LOOKUP_COUNT: usize = 64;

/// The most editions of one link that one command tries to fetch.
const MAX_EDITION_COUNT: usize = 4;

/// A collection that was fetched into memory.
#[derive(Clone, Debug)]
pub struct FetchedCollection {
    /// The hash of `content`.
    pub hash: ContentHash,
    /// The bytes of the collection's own file.
    pub content: Vec<u8>,
    /// What they say.
    pub collection: Collection,
    /// If the collection is signed, the announcements of its link. Its edition may be a newer one.
    pub resolution: Option<Resolution>,
    /// Whether the lookup of its link has succeeded, if it is signed.
    pub is_checked: bool,
}

impl Handle {
    /// Searches for the newest valid edition of `link`. That takes 11 s, and as long again for each
    /// redirect that this node did not know.
    pub fn resolve_link(&self, link: StableLink) -> Reply<Resolved> {
        self.run_procedure(|handle| {
            let resolved = handle.look_up(Resolution::new(link))?;
            let found = resolved.resolution.clone();
            let resolution = handle
                .query_library(move |library| Ok(library.record_resolution(&found)))
                .wait()?;
            Ok(if handle.is_network_only { resolved } else { Resolved { resolution, ..resolved } })
        })
    }

    /// Resolves `link`, and returns what `open_edition` makes of the result.
    ///
    /// A publisher who signs during the lookup no longer offers the edition that it has found. So if
    /// an offered edition is unreachable, the link is looked up again, for as long as it changes.
    pub(super) fn open_newest_edition<T>(
        &self,
        link: &StableLink,
        open_edition: impl Fn(Resolved) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let mut resolved = self.resolve_link(link.clone()).wait()?;
        for _ in 1..MAX_EDITION_COUNT {
            let error = match open_edition(resolved.clone()) {
                Err(error)
                    if resolved.is_offered && is_unreachable(&error) && !is_offline(&error) =>
                {
                    error
                }
                result => return result,
            };
            let next = self.resolve_link(link.clone()).wait()?;
            if next.resolution.edition.is_none() || next.resolution == resolved.resolution {
                return Err(error);
            }
            resolved = next;
        }
        open_edition(resolved)
    }

    /// Blocks until the searches for what outranks `known` have ended. It stores nothing.
    pub(super) fn look_up(&self, known: Resolution) -> Result<Resolved, Error> {
        let scope = if self.is_network_only { LookupScope::NetworkOnly } else { LookupScope::Full };
        (self.call_editions(move |editions, context, responder| {
            editions.resolve_link(context, known, scope, responder);
        }))
        .wait()
    }

    /// Fetches a file of at most 8 MiB into memory. It leaves no record, and is not a download.
    pub(crate) fn fetch_content(&self, hash: ContentHash) -> Reply<Vec<u8>> {
        let is_network_only = self.is_network_only;
        self.call_editions(move |editions, context, responder| {
            if is_network_only {
                editions.start_fetch(context, hash, None, responder)
            } else {
                editions.fetch_content(context, hash, responder)
            }
        })
    }

    /// Fetches the collection that `link` names into memory, and resolves its stable link.
    pub fn fetch_collection(&self, link: Link) -> Reply<FetchedCollection> {
        self.run_procedure(|handle| {
            let (hash, content, mut resolved) = match link {
                Link::Content(link) => (link.hash, handle.fetch_content(link.hash).wait()?, None),
                Link::Stable(link) => handle.open_newest_edition(&link, |resolved| {
                    let hash = resolved.require_collection()?.hash;
                    Ok((hash, handle.fetch_content(hash).wait()?, Some(resolved)))
                })?,
            };
            let collection = parse_collection(&content)?;
            if let Some(link) = collection.to_stable_link().filter(|_| resolved.is_none()) {
                resolved = Some(handle.resolve_link(link).wait()?);
            }
            let is_checked = resolved.as_ref().is_none_or(|resolved| resolved.is_online);
            let resolution = resolved.map(|resolved| resolved.resolution);
            Ok(FetchedCollection { hash, content, collection, resolution, is_checked })
        })
    }

    /// Returns the files of the collection that `link` names, without fetching any of them.
    pub fn show_collection(&self, link: Link) -> Reply<EditionListing> {
        self.run_procedure(|handle| {
            if let Link::Stable(link) = &link
                && handle.is_followed(link)?
            {
                let result = handle.poll_follow(link);
                let is_checked = !result.as_ref().is_err_and(is_offline);
                return match (result, handle.get_followed_listing(link.clone()).wait()) {
                    (Err(error), listing) if listing.is_err() || !is_unreachable(&error) => {
                        Err(error)
                    }
                    (_, listing) => Ok(listing?.apply_check(is_checked)),
                };
            }
            let FetchedCollection { hash, collection, resolution, is_checked, .. } =
                handle.fetch_collection(link).wait()?;
            let newest = (resolution.as_ref().and_then(|resolution| resolution.edition.as_ref()))
                .filter(|edition| {
                    Some(edition.key) != collection.publisher_key
                        || edition.serial > collection.serial
                })
                .and_then(|edition| {
                    parse_collection(&handle.fetch_content(edition.hash).wait().ok()?).ok()
                });
            (handle.query_library(move |library| {
                let fetched = (hash, &collection);
                let listing =
                    EditionListing::from_collection(library, fetched, resolution, newest.as_ref());
                Ok(listing.apply_check(is_checked))
            }))
            .wait()
        })
    }

    /// Returns the files of the followed `link` as of its last poll, without a search.
    pub fn get_followed_listing(&self, link: StableLink) -> Reply<EditionListing> {
        self.query_library(|library| {
            let follow = library.find_follow(&link).ok_or(PublisherError::NotFollowed)?;
            let listing = EditionListing::from_follow(library, &follow);
            Ok(listing.ok_or(EditionError::EditionNotFound { title: link.title })?)
        })
    }

    /// Follows `link` and polls it once. It stays followed if no holder is online. `keep_count` is
    /// for [`Self::set_keep_count`].
    pub fn add_follow(&self, link: StableLink, keep_count: Option<usize>) -> Reply<FollowStatus> {
        self.run_procedure(move |handle| {
            let added = link.clone();
            let is_new =
                handle.query_library(move |library| Ok(library.add_follow(&added)?)).wait()?;
            if let Err(error) = handle.poll_follow(&link)
                && is_new
                && !is_unreachable(&error)
            {
                return handle.remove_follow(link).wait().and(Err(error));
            }
            let Some(keep_count) = keep_count else {
                return Ok(handle.select_follows(Some(&link))?.remove(0));
            };
            match handle.set_keep_count(link.clone(), keep_count).wait() {
                Err(error) if is_new => handle.remove_follow(link).wait().and(Err(error)),
                result => result,
            }
        })
    }

    /// Returns the followed links as of their last polls, in the order in which they were added.
    pub fn list_follows(&self) -> Reply<Vec<FollowStatus>> {
        self.query_library(|library| {
            let follows = library.list_follows();
            Ok(follows.iter().map(|follow| FollowStatus::new(library, follow)).collect())
        })
    }

    /// Polls the followed `link`, or else all of them, and returns their new states.
    pub fn refresh_follows(&self, link: Option<StableLink>) -> Reply<Vec<FollowStatus>> {
        self.run_procedure(move |handle| {
            let start_poll = |follow: FollowStatus| {
                handle.run_procedure(move |handle| handle.poll_follow(&follow.link))
            };
            let follows = handle.select_follows(link.as_ref())?;
            let mut results = Vec::new();
            for follows in follows.chunks(MAX_LOOKUP_COUNT) {
                let polls = Vec::from_iter(follows.iter().cloned().map(start_poll));
                results.extend(polls.into_iter().map(Reply::wait));
            }
            for result in results {
                // The states show the other failures: an old check, or a revocation.
                result.or_else(|error| {
                    if error.kind == ErrorKind::Io || is_offline(&error) {
                        Err(error)
                    } else {
                        Ok(())
                    }
                })?;
            }
            handle.query_library(|library| Ok(library.save_resolutions()?)).wait()?;
            handle.select_follows(link.as_ref())
        })
    }

    /// Has the followed links probed within minutes, since the user has opened the page.
    pub fn expedite_follows(&self) -> Reply<()> {
        self.call_editions(|editions, _, responder| {
            editions.is_page_opened = true;
            responder.send(Ok(()));
        })
    }

    /// Searches for a new edition of the followed `link` with one flood, and polls it if there is one.
    pub fn probe_follow(&self, link: StableLink) -> Reply<()> {
        self.run_procedure(|handle| {
            if !handle.is_followed(&link)? {
                return Ok(());
            }
            let Resolved { resolution, is_offered, .. } =
                (handle.call_editions(|editions, context, responder| {
                    let unknown = Resolution::new(link);
                    editions.resolve_link(context, unknown, LookupScope::Probe, responder);
                }))
                .wait()?;
            let link = resolution.link.clone();
            let follow =
                handle.query_library(move |library| Ok(library.find_follow(&link))).wait()?;
            match follow.filter(|follow| is_offered && follow.edition != resolution.edition) {
                Some(follow) => handle.poll_follow(&follow.link),
                None => Ok(()),
            }
        })
    }

    /// Records that the user has seen the new files of `link`, if that is followed.
    pub fn mark_follow_seen(&self, link: StableLink) -> Reply<()> {
        self.query_library(move |library| Ok(library.mark_follow_seen(&link)?))
    }

    /// Stops following `link`, and erases its record.
    pub fn remove_follow(&self, link: StableLink) -> Reply<()> {
        self.run_procedure(|handle| {
            handle.query_library(move |library| Ok(library.remove_follow(&link)?)).wait()?;
            handle.end_inactive_prefetches()
        })
    }

    /// Resolves the followed `link`, and stores its list of files if there is a new edition.
    pub(super) fn poll_follow(&self, link: &StableLink) -> Result<(), Error> {
        self.open_newest_edition(link, |resolved| self.update_follow(link, resolved))
    }

    /// Stores the list of files of the edition that `resolved`, a lookup of the followed `link`, has found.
    fn update_follow(&self, link: &StableLink, resolved: Resolved) -> Result<(), Error> {
        if !resolved.is_online && resolved.resolution.find_revoked_key().is_none() {
            let resolution = resolved.resolution;
            self.query_library(move |library| Ok(library.store_downloaded_edition(&resolution)?))
                .wait()?;
            return Err(EditionError::EditionOffline.into());
        }
        let (edition, link) = (resolved.require_collection()?.clone(), link.clone());
        let (follow, is_own) = (self.query_library(move |library| {
            Ok((library.find_follow(&link), library.is_own_collection(&edition.hash)))
        }))
        .wait()?;
        let collection = match follow {
            // Its custodian may not have released it. Devices and prefetches read the stored list.
            _ if is_own && !resolved.is_offered => return Ok(()),
            Some(follow) if follow.edition.as_ref() != Some(&edition) => {
                Some(parse_collection(&self.fetch_content(edition.hash).wait()?)?)
            }
            Some(_) if resolved.is_offered => None,
            _ => return Ok(()),
        };
        (self.query_library(move |library| {
            Ok(library.update_follow(&resolved.resolution.link, &edition, collection.as_ref())?)
        }))
        .wait()
    }

    fn is_followed(&self, link: &StableLink) -> Result<bool, Error> {
        let link = link.clone();
        self.query_library(move |library| Ok(library.find_follow(&link).is_some())).wait()
    }

    /// Returns the state of `link`, which must be followed, or else of all followed links.
    fn select_follows(&self, link: Option<&StableLink>) -> Result<Vec<FollowStatus>, Error> {
        let mut follows = self.list_follows().wait()?;
        follows.retain(|follow| link.is_none_or(|link| follow.link == *link));
        if link.is_some() && follows.is_empty() {
            Err(PublisherError::NotFollowed.into())
        } else {
            Ok(follows)
        }
    }

    pub(crate) fn call_editions<T: Send>(
        &self,
        method: impl FnOnce(&mut Editions, &mut Context, Responder<T>) + Send + 'static,
    ) -> Reply<T> {
        self.request(|responder| {
            Command::Editions(Box::new(|editions, context| method(editions, context, responder)))
        })
    }
}

fn parse_collection(content: &[u8]) -> Result<Collection, Error> {
    Ok(Collection::parse(content).map_err(vesna_store::Error::from)?)
}

/// Returns whether `error` says that a lookup has failed for lack of an entry.
pub(super) fn is_offline(error: &Error) -> bool {
    error.reason == Error::from(EditionError::EditionOffline).reason
}

/// Returns whether `error` says only that no holder has answered.
pub(super) fn is_unreachable(error: &Error) -> bool {
    error.kind == ErrorKind::NotFound
}
