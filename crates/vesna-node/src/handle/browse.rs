//! The commands that browse a catalog's index. They store nothing about what they open.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vesna_proto::mirror::{Catalog, LookupError, list_directory};
use vesna_proto::{CHUNK_LEN, ChunkSet, Resume, tree};
use vesna_store::{CatalogError, Catalogs, Collection, Edition, EditionKind};

use super::editions::{is_offline, is_unreachable};
use crate::command::Command;
use crate::context::Context;
use crate::editions::{BrowseCache, EditionError};
use crate::{
    Announcement, Cause, ContentHash, Error, ErrorKind, Handle, IndexListing, Reply, Resolution,
    Resolved, SavedCatalog, StableLink,
};

/// Names a directory of a catalog.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct DirectoryRequest {
    /// The names from the root on, joined by `/`.
    pub path: String,
    /// The numbers of the parts to open in it, each in the one before.
    pub part: Vec<usize>,
    /// Whether to search for a newer edition even if the last search is recent.
    pub refresh: bool,
}

/// A directory of a catalog.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogDirectory {
    /// The catalog's link.
    pub link: StableLink,
    /// The catalog's title. Untrusted text.
    pub title: String,
    /// The local name of the key that has signed the edition, if it is a known publisher's.
    pub publisher: Option<String>,
    /// The rows and their totals.
    #[serde(flatten)]
    pub listing: IndexListing,
}

#[derive(Debug, Serialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
enum BrowseError {
    #[error(
        "the link is that of a programme, and not of a catalog; `vesna collection show` lists it"
    )]
    UnexpectedCollection,
    #[error(
        "an earlier version of Vesna signed this catalog, so it has no index to browse; searches still find its files, and its maintainer's next `vesna catalog add` builds the index"
    )]
    CatalogHasNoIndex,
    #[error("the catalog has no such directory or part; its parent directory lists the names")]
    CatalogLacksDirectory,
    #[error("no reachable node has this part of the catalog's index; try again later, or search")]
    IndexNotFound,
}

impl Cause for BrowseError {
    fn kind(&self) -> ErrorKind {
        match self {
            Self::UnexpectedCollection => ErrorKind::InvalidInput,
            Self::CatalogHasNoIndex => ErrorKind::Conflict,
            Self::CatalogLacksDirectory | Self::IndexNotFound => ErrorKind::NotFound,
        }
    }
}

impl Handle {
    /// Lists a directory of the newest edition of the catalog `link`. It fetches the nodes on the way
    /// from the root that are not in memory, each with one locator.
    pub fn browse_catalog(
        &self,
        link: StableLink,
        request: DirectoryRequest,
    ) -> Reply<CatalogDirectory> {
        self.run_procedure(move |handle| {
            let browser = Browser { handle, catalogs: handle.get_catalogs()?, link };
            let (mut edition, is_cached) = browser.find_edition(request.refresh)?;
            let mut result = browser.list_directory(&edition, &request);
            // A newer edition may have replaced the node, or added the directory or the index.
            if is_cached && result.is_err() {
                let (newest, _) = browser.find_edition(true)?;
                if newest != edition {
                    result = browser.list_directory(&newest, &request);
                    edition = newest;
                }
            }
            let Announcement { key, title, .. } = edition;
            let publisher =
                handle.query_library(move |library| Ok(library.find_publisher_name(key)));
            Ok(CatalogDirectory {
                link: browser.link,
                listing: result?,
                title,
                publisher: publisher.wait()?,
            })
        })
    }

    /// Returns the catalogs that the user has saved, and those that invites have suggested.
    pub fn list_saved_catalogs(&self) -> Reply<Vec<SavedCatalog>> {
        self.run_procedure(|handle| Ok(handle.get_catalogs()?.list_saved_catalogs()?))
    }

    /// Saves the catalog `link`, which confirms a suggestion. It sends nothing to the network.
    pub fn save_catalog(&self, link: StableLink) -> Reply<()> {
        self.run_procedure(move |handle| {
            let browser = Browser { handle, catalogs: handle.get_catalogs()?, link };
            browser.catalogs.save_catalog(&browser.link, true)?;
            browser.get_cached_resolution().map(drop)
        })
    }

    /// Erases the saved or suggested catalog `link`.
    pub fn remove_saved_catalog(&self, link: StableLink) -> Reply<()> {
        self.run_procedure(move |handle| Ok(handle.get_catalogs()?.remove_saved_catalog(&link)?))
    }
}

/// The steps of one command on the catalog `link`. Each blocks.
struct Browser<'a> {
    handle: &'a Handle,
    catalogs: Arc<Catalogs>,
    link: StableLink,
}

impl Browser<'_> {
    /// Returns the newest edition, and whether no search was sent for it.
    fn find_edition(&self, needs_lookup: bool) -> Result<(Announcement, bool), Error> {
        let (resolution, is_recent) = self.get_cached_resolution()?;
        let is_cached = is_recent && !needs_lookup && resolution.edition.is_some();
        let mut resolved = Resolved { resolution, is_offered: false, is_online: is_cached };
        if !is_cached {
            resolved = self.handle.look_up(resolved.resolution)?;
            let (resolution, is_online) = (resolved.resolution.clone(), resolved.is_online);
            self.use_cache(move |cache, context| {
                cache.insert_resolution(context.time, resolution, is_online);
            })?;
            let resolution = resolved.resolution.clone();
            self.handle.query_library(move |it| Ok(it.record_resolution(&resolution))).wait()?;
            resolved.resolution = self.get_cached_resolution()?.0;
        }
        match resolved.require_edition()? {
            edition if edition.kind != EditionKind::Catalog => {
                Err(BrowseError::UnexpectedCollection.into())
            }
            // An interrupted lookup may have missed a revocation.
            edition if !resolved.is_online && !self.is_own(edition) => {
                Err(EditionError::EditionOffline.into())
            }
            edition => Ok((edition.clone(), is_cached)),
        }
    }

    /// Returns all that this node knows of the link, and whether a recent lookup has succeeded.
    fn get_cached_resolution(&self) -> Result<(Resolution, bool), Error> {
        let link = self.link.clone();
        let cached =
            self.use_cache(move |cache, context| cache.find_resolution(context.time, &link))?;
        let (mut resolution, is_recent) =
            cached.unwrap_or_else(|| (Resolution::new(self.link.clone()), false));
        // A node's own queries reach neither its mirror nor its library.
        let (link, is_network_only) = (self.link.clone(), self.handle.is_network_only);
        let known = self.handle.call(Command::Mirror, move |mirror, context| {
            let library = context.protocol.storage().library();
            Ok(if is_network_only {
                [None, Some(library.get_listener_resolution(link))]
            } else {
                [mirror.find_resolution(&link).cloned(), Some(library.get_resolution(link))]
            })
        });
        resolution.merge(known.wait()?.iter().flatten().flat_map(Resolution::iter_announcements));
        // A disk that takes no write must not end listening, and the cache has the statements.
        if let Err(error) = self.catalogs.merge_saved_statements(&mut resolution) {
            tracing::warn!(cause = ?error.kind(), "cannot store the statements of a catalog");
        }
        Ok((resolution, is_recent))
    }

    fn list_directory(
        &self,
        edition: &Announcement,
        DirectoryRequest { path, part, .. }: &DirectoryRequest,
    ) -> Result<IndexListing, Error> {
        let malformed = || Error::from(vesna_store::Error::from(CatalogError::CatalogMalformed));
        Collection::check_size(edition.size).map_err(|_| malformed())?;
        // An edition has megabytes, and names the root in its first chunk.
        let start = self.read_start(edition, edition.hash, edition.size, CHUNK_LEN as u64)?;
        let (_, body) = Edition::split_catalog(&start).ok_or_else(malformed)?;
        let Some(root) = Catalog::decode_index_root(body).map_err(|_| malformed())? else {
            return match edition.totals.file_count {
                0 if path.is_empty() && part.is_empty() => Ok(IndexListing::default()),
                0 => Err(BrowseError::CatalogLacksDirectory.into()),
                _ => Err(BrowseError::CatalogHasNoIndex.into()),
            };
        };
        let listing = list_directory(root, path, part, |node| {
            self.read_start(edition, node.hash, node.size.into(), node.size.into())
        });
        listing.map_err(|error| match error {
            LookupError::NotFound => BrowseError::CatalogLacksDirectory.into(),
            LookupError::Malformed => malformed(),
            LookupError::Read(error) => error,
        })
    }

    /// Returns the first `max_len` bytes of the file `hash`, which is `edition` or one of its nodes.
    fn read_start(
        &self,
        edition: &Announcement,
        hash: ContentHash,
        size: u64,
        max_len: u64,
    ) -> Result<Arc<[u8]>, Error> {
        let key = (hash, size.min(max_len));
        if let Some(content) =
            self.use_cache(move |it, context| it.find_content(context.time, key))?
        {
            return Ok(content);
        }
        let mut content = match self.read_local_copy(edition, hash, size)? {
            Some(content) => content,
            None => self.fetch_chunks(hash, size, tree::count_chunks(max_len))?,
        };
        content.truncate(max_len as usize);
        self.use_cache(move |cache, context| {
            cache.insert_content(context.time, key, content.into())
        })
    }

    /// Reads a part of the user's own catalog, or of the one that the mirror follows.
    ///
    /// Any other signer could name a hash, and learn from the missing locator that this node has it.
    fn read_local_copy(
        &self,
        edition: &Announcement,
        hash: ContentHash,
        size: u64,
    ) -> Result<Option<Vec<u8>>, Error> {
        if self.handle.is_network_only {
            return Ok(None);
        }
        if self.is_own(edition) {
            // A locator for a node that is not released would show that its sender knew it early.
            let content = self.catalogs.read_part(&hash).ok_or(CatalogError::CatalogIncomplete);
            return Ok(Some(content.map_err(vesna_store::Error::from)?));
        }
        let link = self.link.clone();
        let copies = self.handle.call(Command::Mirror, move |mirror, context| {
            Ok(mirror.find_resolution(&link).and(context.protocol.storage().get_mirror_copies()))
        });
        Ok(copies.wait()?.and_then(|copies| {
            copies.get_description(&hash).filter(|copy| copy.file.size == size)?;
            copies.read_content(&hash).ok()
        }))
    }

    /// Fetches the first `chunk_count` chunks of `hash`, from no source that claims another `size`.
    fn fetch_chunks(
        &self,
        hash: ContentHash,
        size: u64,
        chunk_count: u32,
    ) -> Result<Vec<u8>, Error> {
        let mut verified = ChunkSet::new(tree::count_chunks(size));
        (chunk_count..tree::count_chunks(size)).for_each(|index| _ = verified.insert(index));
        let reply = self.handle.call_editions(move |editions, context, responder| {
            editions.start_fetch(context, hash, Some(Resume { size, verified }), responder);
        });
        reply.wait().map_err(|error| {
            let is_absent = is_unreachable(&error) && !is_offline(&error);
            if is_absent { BrowseError::IndexNotFound.into() } else { error }
        })
    }

    fn is_own(&self, edition: &Announcement) -> bool {
        !self.handle.is_network_only
            && (self.catalogs.find_edition(Some(&edition.title)))
                .is_ok_and(|own| own.announcement == *edition)
    }

    fn use_cache<T: Send + 'static>(
        &self,
        method: impl FnOnce(&mut BrowseCache, &Context) -> T + Send + 'static,
    ) -> Result<T, Error> {
        let index = usize::from(self.handle.is_network_only);
        let reply = self.handle.call_editions(move |editions, context, responder| {
            responder.send(Ok(method(&mut editions.browse_caches[index], context)));
        });
        reply.wait()
    }
}
