//! Compares all entries of the catalogs with the library, and caches the result for each shard.
//!
//! The deposit's thread asks for it after each change of the library. So a shard is read again only
//! if one of its files has changed there, and nothing here waits for a change of a catalog.

use std::collections::{HashMap, HashSet};

use parking_lot::MutexGuard;
use vesna_proto::mirror::ShardSource;
use vesna_proto::{ContentHash, FileInfo, FileKind};

use super::comparison::{Comparison, Context, get_title};
use super::paths::truncate_hash;
use super::records::{EntryKey, Findings, Members};
use super::session::convert_result;
use super::{Catalogs, decode_catalog};
use crate::{Announcement, Edition, Error, PublisherKey};

/// An entry with the findings on which the user has not decided.
#[derive(Clone)]
pub(super) struct UndecidedEntry {
    pub(super) catalog: String,
    pub(super) file: FileInfo,
    pub(super) findings: Findings,
}

#[derive(Default)]
pub(super) struct LibraryScan {
    /// The editions and the library's revision that are compared. `None` after an error.
    inputs: Option<(Vec<ContentHash>, u64)>,
    /// The revision of the library up to which `shards` is current.
    revision: u64,
    pub(super) context: Context,
    /// By the title of the catalog and the hash of the shard.
    shards: HashMap<EntryKey, ShardScan>,
    /// The files of the listed collections that may be the user's.
    members: HashMap<ContentHash, Members>,
    undecided_collections: Vec<UndecidedEntry>,
}

struct ShardScan {
    fingerprints: Vec<u64>,
    /// Each has the key that has signed it, if one has.
    collections: Vec<(FileInfo, Option<PublisherKey>)>,
    statements: Vec<Announcement>,
    /// Whether the library knows one of the recordings. If not, no [`Context`] changes the result.
    has_known_file: bool,
    /// The excluded recordings, whether each needs unlisting, and the paths of its last version. A
    /// later version changes those, and has a hash that `fingerprints` may lack.
    exclusions: Vec<(ContentHash, bool, Vec<String>)>,
    undecided_recordings: Vec<UndecidedEntry>,
}

impl LibraryScan {
    /// Makes the next scan compare the collections again, since the content of one has arrived.
    pub(super) fn invalidate(&mut self) {
        self.inputs = None;
    }

    pub(super) fn iter_undecided(&self) -> impl Iterator<Item = &UndecidedEntry> {
        let recordings = self.shards.values().flat_map(|shard| &shard.undecided_recordings);
        recordings.chain(&self.undecided_collections)
    }

    /// Returns the title of the catalog and the description of each listed collection.
    pub(super) fn iter_collections(&self) -> impl Iterator<Item = (&str, &FileInfo)> {
        self.iter_signed_collections().map(|(title, (file, _))| (title, file))
    }

    fn iter_signed_collections(
        &self,
    ) -> impl Iterator<Item = (&str, &(FileInfo, Option<PublisherKey>))> {
        (self.shards.iter())
            .flat_map(|((title, _), shard)| shard.collections.iter().map(|it| (&**title, it)))
    }

    /// Returns the listed redirects and revocations.
    pub(super) fn list_statements(&self) -> Vec<Announcement> {
        self.shards.values().flat_map(|shard| shard.statements.clone()).collect()
    }

    /// Returns those of `hashes` that a catalog lists.
    pub(super) fn select_listed(&self, hashes: &[ContentHash]) -> Vec<ContentHash> {
        let mut unlisted = HashSet::<u64>::from_iter(hashes.iter().map(truncate_hash));
        for shard in self.shards.values().filter(|_| !hashes.is_empty()) {
            shard.fingerprints.iter().for_each(|fingerprint| _ = unlisted.remove(fingerprint));
        }
        hashes.iter().filter(|hash| !unlisted.contains(&truncate_hash(hash))).copied().collect()
    }
}

impl Catalogs {
    /// Returns the comparison of the current editions with the current library.
    pub(super) fn scan_catalogs(&self) -> Result<MutexGuard<'_, LibraryScan>, Error> {
        let mut scan = self.scan.lock();
        self.read_editions(|editions| self.update_scan(&mut scan, editions))?;
        Ok(scan)
    }

    /// Runs `read` for the current editions, and again if a change has replaced one meanwhile, since
    /// that deletes shards.
    pub(super) fn read_editions<T>(
        &self,
        mut read: impl FnMut(&[Edition]) -> Result<T, Error>,
    ) -> Result<T, Error> {
        loop {
            let editions = self.list_editions();
            match read(&editions) {
                Err(_) if self.list_editions() != editions => {}
                result => return result,
            }
        }
    }

    fn update_scan(&self, scan: &mut LibraryScan, editions: &[Edition]) -> Result<(), Error> {
        let (revision, changed_hashes) = self.library.list_changes(scan.revision);
        let inputs = Some((editions.iter().map(|it| it.announcement.hash).collect(), revision));
        let context = self.read_context(scan);
        if scan.inputs.take() == inputs && scan.context == context {
            scan.inputs = inputs;
            return Ok(());
        }
        match changed_hashes {
            Some(hashes) => {
                let changed = HashSet::<u64>::from_iter(hashes.iter().map(truncate_hash));
                scan.shards.retain(|_, shard| {
                    changed.is_empty() || !shard.fingerprints.iter().any(|it| changed.contains(it))
                });
            }
            None => scan.shards.clear(),
        }
        scan.shards.retain(|(title, _), shard| {
            let comparison = Comparison { library: &self.library, context: &context, title };
            shard.exclusions.iter().all(|(hash, needs_unlisting, paths)| {
                self.library.needs_unlisting(hash) == *needs_unlisting
                    && comparison.list_successor_paths(hash) == *paths
            })
        });
        scan.revision = revision;
        let mut keys = HashSet::new();
        for edition in editions {
            let (title, catalog) = (&edition.announcement.title, decode_catalog(edition.body())?);
            keys.extend(catalog.iter_file_shards().map(|hash| (title.clone(), hash)));
        }
        scan.shards.retain(|key, _| keys.contains(key));
        self.scan_shards(scan, &keys, context)?;
        // The context has the titles of the collections in the shards that were just read.
        self.scan_shards(scan, &keys, self.read_context(scan))?;
        self.scan_collections(scan);
        scan.inputs = inputs;
        Ok(())
    }

    fn read_context(&self, scan: &LibraryScan) -> Context {
        let collections = scan.iter_collections().map(|(_, file)| file);
        Context::read(&self.library, self.records.get_snapshot(), collections)
    }

    /// Reads those of the shards `keys` whose results are absent, or may differ in `context`.
    fn scan_shards(
        &self,
        scan: &mut LibraryScan,
        keys: &HashSet<EntryKey>,
        context: Context,
    ) -> Result<(), Error> {
        if scan.context != context {
            scan.shards.retain(|_, shard| !shard.has_known_file);
            scan.context = context;
        }
        for key @ (title, hash) in keys {
            if scan.shards.contains_key(key) {
                continue;
            }
            let store = self.open_shards()?;
            let shard = convert_result(store.read_shard(hash), store)?;
            let comparison = Comparison { library: &self.library, context: &scan.context, title };
            let (collections, mut recordings): (Vec<_>, Vec<_>) =
                shard.files().iter().partition(|file| get_title(file).is_some());
            recordings.retain(|file| comparison.is_known(&file.hash));
            let exclusions = (recordings.iter())
                .filter(|file| self.library.is_content_excluded(&file.hash))
                .map(|FileInfo { hash, .. }| {
                    (
                        *hash,
                        self.library.needs_unlisting(hash),
                        comparison.list_successor_paths(hash),
                    )
                })
                .collect();
            let undecided = recordings.iter().filter_map(|&file| {
                let findings = comparison.compare_recording(file);
                let (catalog, file) =
                    (!findings.is_empty()).then(|| (title.clone(), file.clone()))?;
                Some(UndecidedEntry { catalog, file, findings })
            });
            let result = ShardScan {
                fingerprints: shard.files().iter().map(|file| truncate_hash(&file.hash)).collect(),
                collections: (collections.into_iter())
                    .map(|file| (file.clone(), Announcement::from_file(file).map(|it| it.key)))
                    .collect(),
                statements: (shard.files().iter())
                    .filter(|file| FileKind::from_name(&file.name) == FileKind::Statement)
                    .filter_map(Announcement::from_file)
                    .collect(),
                exclusions,
                has_known_file: !recordings.is_empty(),
                undecided_recordings: undecided.collect(),
            };
            scan.shards.insert(key.clone(), result);
        }
        Ok(())
    }

    fn scan_collections(&self, scan: &mut LibraryScan) {
        let mut cached_members = std::mem::take(&mut scan.members);
        let (mut members, mut undecided) = (HashMap::new(), Vec::new());
        for (title, (file, key)) in scan.iter_signed_collections() {
            let is_own = scan.context.may_be_own(*key);
            if is_own && !members.contains_key(&file.hash) {
                let found = (cached_members.remove(&file.hash))
                    .or_else(|| self.read_members(&scan.context.records, &file.hash));
                members.extend(found.map(|found| (file.hash, found)));
            }
            let comparison = Comparison { library: &self.library, context: &scan.context, title };
            let findings = comparison.compare_collection(file, is_own, members.get(&file.hash));
            if !findings.is_empty() {
                let (catalog, file) = (title.to_owned(), file.clone());
                undecided.push(UndecidedEntry { catalog, file, findings });
            }
        }
        (scan.members, scan.undecided_collections) = (members, undecided);
    }
}
