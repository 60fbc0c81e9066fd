//! The catalogs that this node's user maintains.
//!
//! The library signs and offers each one's edition. Their shards and index nodes are in a
//! [`CopyStore`], and are offered by hash. A change stores those, then publishes the edition, and then
//! deletes the ones that it replaced, so a crash leaves the old catalog or the new one.

mod collections;
mod comparison;
mod health;
mod index;
mod migration;
mod paths;
mod records;
mod retention;
mod retractions;
mod review;
mod saved;
mod scan;
mod session;
mod update;

use std::collections::{BTreeSet, HashSet};
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use vesna_proto::mirror::{Catalog, CatalogTotals, CopyState, Shard, ShardSource};
use vesna_proto::{ContentHash, FileInfo};

pub use self::health::{CatalogHealth, CatalogSample, FileAtRisk};
use self::records::RecordStore;
use self::review::CachedRetractions;
pub use self::review::OutdatedEntry;
pub use self::saved::SavedCatalog;
use self::scan::LibraryScan;
use self::session::EditingSession;
pub use self::session::{CatalogChange, CatalogUpdate};
use crate::cipher::generate_bytes;
use crate::collection::normalize_title;
use crate::directory::{CATALOG_DIRECTORY, SharedDocument};
use crate::error::{CatalogError, IoResultExt};
use crate::library::EntryState;
use crate::list_members::list_catalog_members;
use crate::{
    Announcement, CopyDescription, CopyStore, DataDirectory, Edition, EditionKind, EditionTotals,
    Error, Library, PublisherKey, StableLink,
};

/// The name of the document with the key of the shards.
pub(crate) const DOCUMENT: &str = "catalogs";

/// A catalog that the user maintains.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnCatalog {
    /// The title.
    pub title: String,
    /// The link that mirrors follow.
    pub stable_link: StableLink,
    /// The hash of the newest edition, from which the catalog can be restored.
    pub hash: ContentHash,
    /// The listed files.
    #[serde(flatten)]
    pub totals: CatalogTotals,
    /// The size to which the catalog is expected to grow, in bytes.
    pub planned_bytes: u64,
}

/// The user's catalogs. Its public methods block.
pub struct Catalogs {
    directory: DataDirectory,
    library: Arc<Library>,
    document: SharedDocument<Document>,
    shards: OnceLock<Arc<CopyStore>>,
    /// Held while `shards` is loaded. The deposit's thread takes it, so no change does.
    load_lock: Mutex<()>,
    /// The shards of the catalogs in the deposit: see [`retention`].
    deposited_shards: Mutex<HashSet<ContentHash>>,
    /// Held for each change, but never across a wait for the network. It caches the catalog
    /// that was last changed.
    session: Mutex<Option<EditingSession>>,
    records: RecordStore,
    /// The caches of the review. `retractions` is locked first, and neither waits for `session`.
    retractions: Mutex<CachedRetractions>,
    scan: Mutex<LibraryScan>,
    shown_entries: Mutex<BTreeSet<OutdatedEntry>>,
    is_stopping: AtomicBool,
    /// The title of the catalog that was last changed, and the time of that.
    last_change: Mutex<Option<(String, Instant)>>,
    /// Held while a row of [`saved`] is read and changed.
    saved_lock: Mutex<()>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Document {
    /// The key of the shards.
    key: Option<[u8; 32]>,
    /// The files that were last removed. A hidden copy answers no search, so nothing else could
    /// describe one that is added again.
    removed: Vec<FileInfo>,
    /// The key that signed for the user's links until an imported root key redirected them again.
    #[serde(default)]
    former_key: Option<PublisherKey>,
    /// The catalogs that were here when the key was found restored or copied, until another node or
    /// the user has confirmed their editions. Any signature ends [`Catalogs::has_key_moved`].
    #[serde(default)]
    restored_titles: BTreeSet<String>,
    /// The shards and index nodes that were on disk while the node had no catalog, as after the
    /// restore of a backup. They may be the only copies, so only their catalog's restore retires them.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    orphaned_hashes: BTreeSet<ContentHash>,
}

/// The most files in [`Document::removed`].
const MAX_REMOVED_COUNT: usize = 10_000;

/// The time after a change in which the next needs no search for a newer edition. Another node
/// needs longer to find the change, and to sign its successor.
const CONFIRMATION_DURATION: Duration = Duration::from_secs(5);

impl Catalogs {
    pub(crate) fn open(directory: DataDirectory, library: Arc<Library>) -> Result<Self, Error> {
        let records = RecordStore::load(&directory)?;
        migration::migrate_origins(&directory, &library, &records)?;
        let catalogs = Self {
            document: SharedDocument::load(&directory, DOCUMENT.into())?,
            records,
            retractions: Mutex::default(),
            scan: Mutex::default(),
            shown_entries: Mutex::default(),
            directory,
            library,
            shards: OnceLock::new(),
            load_lock: Mutex::default(),
            deposited_shards: Mutex::default(),
            session: Mutex::new(None),
            is_stopping: AtomicBool::new(false),
            last_change: Mutex::default(),
            saved_lock: Mutex::default(),
        };
        // After a failure, the next change of a catalog repeats it.
        let _ = catalogs.record_restored_titles();
        Ok(catalogs)
    }

    /// Returns the catalogs, the newest last.
    pub fn list_catalogs(&self) -> Vec<OwnCatalog> {
        self.list_editions()
            .iter()
            .filter_map(|edition| self.describe_catalog(edition).ok())
            .collect()
    }

    /// Starts the catalog `title`, or changes its planned size if it exists.
    pub fn create_catalog(&self, title: &str, planned_bytes: u64) -> Result<OwnCatalog, Error> {
        let (_guard, title) = (self.session.lock(), &normalize_title(title));
        let mut catalog = match self.check_title(title)? {
            Some(edition) => decode_catalog(edition.body())?,
            None => Catalog::default(),
        };
        catalog.planned_bytes = planned_bytes;
        let totals =
            self.library.find_own_edition(title).map(|edition| edition.announcement.totals);
        self.publish_catalog(title, &catalog, totals.unwrap_or_default(), &[])
    }

    /// Returns the editions and the statements that the catalog `title` lists.
    pub fn list_announcements(&self, title: &str) -> Result<Vec<Announcement>, Error> {
        let mut cached_session = self.session.lock();
        let catalog = decode_catalog(self.find_edition(Some(title))?.body())?;
        let session = EditingSession::resume(cached_session.take(), &catalog, self.open_shards()?)?;
        Ok(cached_session.insert(session).announcements.values().cloned().collect())
    }

    /// Returns the description of the file `hash` that is known without asking the network.
    pub fn find_own_description(&self, hash: &ContentHash) -> Option<FileInfo> {
        let document = self.document.get_snapshot();
        let mut removed = document.removed.iter().rfind(|file| file.hash == *hash).cloned();
        // The file may have been removed for its name. A missing one has a path, but no tags.
        let entry = self.library.find_entry(hash).filter(|it| it.state != EntryState::Withdrawn);
        if let Some((removed, entry)) = removed.as_mut().zip(entry) {
            (removed.directory, removed.name) = (entry.file.directory, entry.file.name);
        }
        let own = self.library.find_by_locator(&hash.to_locator());
        own.into_iter().chain(removed).find(Shard::can_list)
    }

    /// Returns the link of `title` under the user's key, unless this node has just changed that
    /// catalog. Otherwise a newer edition may exist: no node can tell that its disk is an old image.
    pub fn find_unconfirmed_link(&self, title: &str) -> Option<StableLink> {
        let link = StableLink::new(self.library.publishers().get_own_key()?, title);
        let is_confirmed = self.last_change.lock().as_ref().is_some_and(|(changed_title, time)| {
            changed_title == title && time.elapsed() < CONFIRMATION_DURATION
        });
        (self.has_key_moved() || !is_confirmed).then_some(link)
    }

    /// Returns whether the user's key was imported, restored or copied since it last signed here.
    pub fn has_key_moved(&self) -> bool {
        self.library.publishers().has_key_moved()
    }

    /// Returns whether the catalog `title` is from a restored or copied disk, and unconfirmed since.
    pub fn is_restored(&self, title: &str) -> Result<bool, Error> {
        self.record_restored_titles()?;
        Ok(self.document.get_snapshot().restored_titles.contains(title))
    }

    /// Records that another node offers this node's edition of `title`, or that the user accepts it.
    pub fn confirm_edition(&self, title: &str) -> Result<(), Error> {
        self.document.update(|document| {
            document.restored_titles.remove(title);
            Ok(())
        })
    }

    fn record_restored_titles(&self) -> Result<(), Error> {
        let editions = self.list_editions();
        if editions.is_empty() || !self.has_key_moved() {
            return Ok(());
        }
        self.document.update(|document| {
            document.restored_titles.extend(editions.into_iter().map(|it| it.announcement.title));
            Ok(())
        })
    }

    /// Stores the key to which the user's key redirects, if there is one, before a new redirect
    /// replaces that statement. A lost disk may have had the only copy of that key.
    pub fn record_former_key(&self) -> Result<(), Error> {
        let Some(own_key) = self.library.publishers().get_own_key() else { return Ok(()) };
        let last_key = self.library.get_resolution(StableLink::new(own_key, "")).get_last_key();
        self.document.update(|document| {
            document.former_key = (last_key != own_key).then_some(last_key).or(document.former_key);
            Ok(())
        })
    }

    /// Returns the link of the editions that the user's former key has signed for `link`.
    pub fn find_former_link(&self, link: &StableLink) -> Option<StableLink> {
        let key = self.document.get_snapshot().former_key?;
        let is_own = self.library.find_root_key() == Some(link.key);
        is_own.then(|| StableLink::new(key, &link.title))
    }

    /// Signs the catalog in `body`, which any key may have signed, as the next edition of `title`.
    ///
    /// `fetch_shards` gets the hashes of the shards that are missing here, and returns the results
    /// for the first ones. What has arrived is kept after an error, so that another call goes on.
    /// With `drops_missing`, the catalog loses the shards that do not arrive, and mirrors keep their files.
    /// With `is_rollback`, mirrors remove the files that only this node's current edition lists,
    /// unless a shard does not arrive. That edition's withdrawals stay, unless `body` lists their files.
    pub fn restore_catalog(
        &self,
        title: &str,
        body: &[u8],
        drops_missing: bool,
        is_rollback: bool,
        mut fetch_shards: impl FnMut(&[ContentHash]) -> Vec<Option<Vec<u8>>>,
    ) -> Result<OwnCatalog, Error> {
        let editions = self.list_editions();
        let replaced =
            self.check_title(title)?.and_then(|edition| decode_catalog(edition.body()).ok());
        let (mut catalog, shards) = (decode_catalog(body)?, self.open_shards()?);
        let missing: Vec<_> =
            catalog.iter_shard_hashes().filter(|hash| !self.has_part(hash)).collect();
        let mut remaining = &missing[..];
        while !remaining.is_empty() {
            let results = fetch_shards(remaining);
            remaining = &remaining[results.len()..];
            self.store_shards(shards, &Vec::from_iter(results.into_iter().flatten()))?;
        }
        let _guard = self.session.lock();
        // The restore would undo that change, which has also deleted the shards that had arrived.
        if self.list_editions() != editions {
            return Err(CatalogError::CatalogChangedDuringRestore.into());
        }
        let has_all_shards = catalog.iter_shard_hashes().all(|hash| self.has_part(&hash));
        if drops_missing {
            catalog.retain_shards(|hash| self.has_part(hash));
        }
        if let count @ 1.. = catalog.iter_shard_hashes().filter(|hash| !self.has_part(hash)).count()
        {
            return Err(CatalogError::CatalogShardsNotFound { count }.into());
        }
        let part_hashes = HashSet::<_>::from_iter(catalog.iter_part_hashes());
        let mut session = EditingSession::open(catalog, shards)?;
        let has_dropped_slot = session.editor.catalog().has_dropped_slot();
        if has_dropped_slot {
            session.editor.recover_dropped_entries(shards).add_context("read", shards.path())?;
        }
        // A dropped slot of a newer edition may have listed a withdrawn file again.
        if let Some(replaced) = replaced.filter(|_| is_rollback || !has_dropped_slot) {
            (session.editor.inherit_withdrawals(shards, &replaced, is_rollback && has_all_shards))
                .add_context("read", shards.path())?;
        }
        // Mirrors delete replaced nodes at once, and a seized key may have forged the others.
        self.finish_session(shards, &mut session, &Catalog::default())?;
        self.record_restored_titles()?;
        let restored = self.publish_session(title, &session, &[])?;
        self.prune_records(&restored.title, &session);
        self.confirm_edition(&restored.title)?;
        self.document.update(|document| {
            document.orphaned_hashes.retain(|hash| !part_hashes.contains(hash));
            Ok(())
        })?;
        Ok(restored)
    }

    /// Loads the shards, if there are any, so that they are offered.
    pub(crate) fn load_shards(&self) {
        if self.is_loading() && self.open_shards().is_err() {
            tracing::warn!("cannot load the shards of the catalogs");
        }
    }

    /// Returns whether there are shards that have not been loaded.
    pub(crate) fn is_loading(&self) -> bool {
        self.shards().is_none() && self.document.get_snapshot().key.is_some()
    }

    /// Ends a running [`Self::load_shards`].
    pub(crate) fn stop_loading(&self) {
        self.is_stopping.store(true, Ordering::Relaxed);
    }

    /// Returns the shards, once they are loaded. It does not block.
    pub(crate) fn shards(&self) -> Option<&Arc<CopyStore>> {
        self.shards.get()
    }

    /// Returns whether `hash` is that of an edition, a shard or a node of an index. It does not block.
    pub(crate) fn has_part(&self, hash: &ContentHash) -> bool {
        self.shards().is_some_and(|shards| shards.find_by_locator(&hash.to_locator()).is_some())
            || self.library.list_collection_files().iter().any(|(file, _)| file.hash == *hash)
    }

    /// Returns the content of an edition, a shard or a node of an index.
    pub fn read_part(&self, hash: &ContentHash) -> Option<Vec<u8>> {
        self.library.read_collection(hash).or_else(|| self.shards()?.read_content(hash).ok())
    }

    /// Returns the shards and the nodes of the user's own edition `hash`, or none for any other file.
    pub(crate) fn list_members(&self, hash: &ContentHash) -> Option<Vec<ContentHash>> {
        let editions = self.list_editions();
        let edition = editions.iter().find(|edition| edition.announcement.hash == *hash);
        Some(list_catalog_members(self.shards()?, edition.map_or(&[], Edition::body)))
    }

    fn open_shards(&self) -> Result<&CopyStore, Error> {
        let _guard = self.load_lock.lock();
        if let Some(shards) = self.shards() {
            return Ok(shards);
        }
        let path = self.directory.path().join(CATALOG_DIRECTORY);
        let new_key = generate_bytes().add_context("encrypt", &path)?;
        let key = self.document.update(|document| Ok(*document.key.get_or_insert(new_key)))?;
        let shards = CopyStore::new(path, &key);
        shards.load(&self.is_stopping).add_context("read", shards.path())?;
        if self.list_editions().is_empty() {
            let offered =
                shards.list_copies().into_iter().filter(|it| it.state == CopyState::Offered);
            self.document.update(|document| {
                document.orphaned_hashes.extend(offered.map(|copy| copy.file.hash));
                Ok(())
            })?;
        }
        Ok(self.shards.get_or_init(|| shards.into()))
    }

    fn store_shards(&self, shards: &CopyStore, contents: &[Vec<u8>]) -> Result<(), Error> {
        let write_shard = |content: &Vec<u8>| {
            let file = FileInfo::new_unnamed(shards.write_content(content)?, content.len() as u64);
            Ok(CopyDescription::new(file, CopyState::Offered))
        };
        (contents.iter().map(write_shard).collect::<io::Result<Vec<_>>>())
            .and_then(|descriptions| shards.commit_copies(&descriptions))
            .add_context("write in", shards.path())
    }

    /// Stores the changed shards of `session`, and its index, which it derives from that of `previous`.
    fn finish_session(
        &self,
        shards: &CopyStore,
        session: &mut EditingSession,
        previous: &Catalog,
    ) -> Result<(), Error> {
        self.store_shards(shards, &session.editor.finish())?;
        session::convert_result(index::update_index(&mut session.editor, previous, shards), shards)
    }

    fn publish_session(
        &self,
        title: &str,
        session: &EditingSession,
        disclosed_hashes: &[ContentHash],
    ) -> Result<OwnCatalog, Error> {
        let CatalogTotals { file_count, total_size } = session.editor.totals();
        let totals = EditionTotals { file_count: file_count as u32, total_size };
        self.publish_catalog(title, session.editor.catalog(), totals, disclosed_hashes)
    }

    fn publish_catalog(
        &self,
        title: &str,
        catalog: &Catalog,
        totals: EditionTotals,
        disclosed_hashes: &[ContentHash],
    ) -> Result<OwnCatalog, Error> {
        let shards = self.open_shards()?;
        let edition =
            self.library.publish_catalog(title, totals, &catalog.encode(), disclosed_hashes)?;
        let mut referenced =
            HashSet::<_>::from_iter(self.document.get_snapshot().orphaned_hashes.iter().copied());
        for edition in self.list_editions() {
            referenced.extend(decode_catalog(edition.body())?.iter_part_hashes());
        }
        for copy in shards.list_copies() {
            if !referenced.contains(&copy.file.hash) {
                // The next edition tries again.
                let _ = self.retire_shard(shards, copy);
            }
        }
        self.record_change(title);
        self.describe_catalog(&edition)
    }

    fn record_change(&self, title: &str) {
        *self.last_change.lock() = Some((title.to_owned(), Instant::now()));
    }

    fn list_editions(&self) -> Vec<Edition> {
        self.library.list_own_catalogs()
    }

    /// Returns the newest edition of the catalog `title`, or of the only one.
    pub fn find_edition(&self, title: Option<&str>) -> Result<Edition, Error> {
        let mut editions = match title {
            Some(title) => Vec::from_iter(self.check_title(title)?),
            None => self.list_editions(),
        };
        if let count @ 2.. = editions.len() {
            return Err(CatalogError::CatalogAmbiguous { count }.into());
        }
        editions.pop().ok_or(CatalogError::CatalogUnknown.into())
    }

    /// Returns the edition of the catalog `title`, and refuses the title of a collection.
    fn check_title(&self, title: &str) -> Result<Option<Edition>, Error> {
        match self.library.find_own_edition(title) {
            Some(edition) if edition.announcement.kind != EditionKind::Catalog => {
                Err(CatalogError::CatalogTitleTaken { title: title.to_owned() }.into())
            }
            edition => Ok(edition),
        }
    }

    fn describe_catalog(&self, edition: &Edition) -> Result<OwnCatalog, Error> {
        let announcement = &edition.announcement;
        let EditionTotals { file_count, total_size } = announcement.totals;
        Ok(OwnCatalog {
            title: announcement.title.clone(),
            stable_link: self.library.find_root_link(announcement.to_stable_link()),
            hash: announcement.hash,
            totals: CatalogTotals { file_count: file_count.into(), total_size },
            planned_bytes: decode_catalog(edition.body())?.planned_bytes,
        })
    }
}

fn decode_catalog(body: &[u8]) -> Result<Catalog, Error> {
    Catalog::decode(body).map_err(|_| CatalogError::CatalogMalformed.into())
}

impl ShardSource for CopyStore {
    fn read_shard(&self, hash: &ContentHash) -> io::Result<Shard> {
        let content = self.read_content(hash).map_err(|_| io::ErrorKind::NotFound)?;
        Shard::decode(&content).map_err(io::Error::other)
    }
}
