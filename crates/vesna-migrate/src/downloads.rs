//! Imports the records of downloads, from the restrictions, the index and the list of requests.
//!
//! Only 0.2.1 recorded proof that it created a file. Every other record becomes unproven, so that
//! deleting its file needs a confirmation.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use vesna_downloads::{SavedFile, SeriesId};
use vesna_proto::ContentHash;
use vesna_store::library_state::{HashKey, KeyedHash};
use vesna_store::{
    Changeset, DOWNLOAD_OFFERS, DataDirectory, DayCount, DownloadInventory, DownloadOrigin,
    DownloadRecord, DownloadStat, Error, InventoryFile, StoredPath, Tombstone, TombstoneLocation,
    find_mount_point,
};

use crate::old::index::{Index, IndexEntry};
use crate::old::restrictions::{self, CONTENT_TAG, Evidence, Origin, Restrictions, Verdict};
use crate::requests::document::{self, OldRequest, OldRequests};

/// Adds the records of the downloads of `directory` to `changes`.
pub(crate) fn import(directory: &DataDirectory, changes: &mut Changeset) -> Result<(), Error> {
    let restrictions = Restrictions::read(directory)?.unwrap_or_default();
    let (requests, index) = (document::read(directory)?, Index::read(directory));
    let sources = Sources::new(directory.path(), &restrictions, &index, &requests);
    let inventory = sources.build_inventory();
    inventory.add_changes(directory, changes);
    for InventoryFile { path, record } in &inventory.files {
        let canonical_path = record.canonical_path.as_ref().unwrap_or(path).as_os_str();
        let recorded = restrictions.downloads.get(canonical_path);
        let end_unix_s = (recorded.and_then(|old| old.offered_until_unix_s))
            .or_else(|| index.entries.get(canonical_path)?.offered_until_unix_s);
        if let Some(end_unix_s) = end_unix_s.filter(|_| record.origin != DownloadOrigin::Found) {
            changes.put(DOWNLOAD_OFFERS, &StoredPath(directory.to_stored_path(path)), &end_unix_s);
        }
    }
    Ok(())
}

/// Returns the downloads in the member `library.restrictions` of a backup of a release up to 0.2.1.
pub fn read_backup_downloads(value: &serde_json::Value) -> DownloadInventory {
    let restrictions = Restrictions::from_backup(value).unwrap_or_default();
    let (index, requests) = Default::default();
    Sources::new(Path::new(""), &restrictions, &index, &requests).build_inventory()
}

/// All that the old files say about downloads.
pub(crate) struct Sources<'a> {
    data_directory: &'a Path,
    restrictions: &'a Restrictions,
    index: &'a Index,
    requests: &'a OldRequests,
    requests_by_id: HashMap<u64, &'a OldRequest>,
    requests_by_path: BTreeMap<&'a Path, &'a OldRequest>,
}

impl<'a> Sources<'a> {
    pub(crate) fn new(
        data_directory: &'a Path,
        restrictions: &'a Restrictions,
        index: &'a Index,
        requests: &'a OldRequests,
    ) -> Self {
        let requests_by_id =
            requests.requests.iter().map(|request| (request.id, request)).collect();
        let requests_by_path = (requests.requests.iter())
            .filter_map(|request| Some((&*request.file.as_ref()?.path, request)))
            .collect();
        Self { data_directory, restrictions, index, requests, requests_by_id, requests_by_path }
    }

    pub(crate) fn build_inventory(&self) -> DownloadInventory {
        let mut inventory = DownloadInventory::default();
        let mut canonical_paths = HashSet::new();
        for (path, old) in &self.restrictions.downloads {
            canonical_paths.insert(self.relocate_path(path));
            self.import_record(path, old, &mut inventory);
        }
        // Releases before 0.2.0 had no such records.
        for (path, request) in &self.requests_by_path {
            if let Some(file) =
                request.file.as_ref().filter(|_| canonical_paths.insert(resolve_path(path)))
            {
                let entry = self.index.entries.get(resolve_path(path).as_os_str());
                // A file in their library may be the user's original.
                let is_own = self.index.version < 3
                    && entry.is_some_and(|entry| entry.offered_until_unix_s.is_none());
                let origin = if is_own { DownloadOrigin::Found } else { DownloadOrigin::Unproven };
                inventory.files.push(self.create_file(file.clone(), request.hash, origin));
            }
        }
        for (path, entry) in &self.index.entries {
            let path = self.relocate_path(path);
            if entry.offered_until_unix_s.is_some() && canonical_paths.insert(path.clone()) {
                let file = SavedFile { path, size: entry.stamp.size, directory_count: 0 };
                inventory.files.push(self.create_file(file, entry.hash, DownloadOrigin::Unproven));
            }
        }
        self.import_tombstones(&mut inventory);
        inventory
    }

    fn import_record(
        &self,
        old_path: &OsStr,
        old: &restrictions::DownloadRecord,
        inventory: &mut DownloadInventory,
    ) {
        let path = self.relocate_path(&old.saved_path);
        let origin = match old.origin {
            Origin::Intended(_) if !path.exists() => return,
            Origin::Verified(..) => DownloadOrigin::Created,
            Origin::Found => DownloadOrigin::Found,
            Origin::Imported | Origin::Versioned(None, _) | Origin::Unknown if old.is_shared => {
                DownloadOrigin::Found
            }
            _ => DownloadOrigin::Unproven,
        };
        let created_ns = match old.origin {
            Origin::Verified(_, _, version) => read_creation_time(&path, version.modified_ns),
            _ => 0,
        };
        // A record has only a keyed hash of its content.
        let entry = self.index.entries.get(old_path);
        let request = self.requests_by_path.get(&*path);
        let mut hashes =
            request.map(|request| request.hash).into_iter().chain(entry.map(|entry| entry.hash));
        let Some(hash) = hashes.find(|hash| self.hash_content(hash) == old.content) else {
            if origin != DownloadOrigin::Found {
                let location = self.locate_record(old_path, old, origin, created_ns);
                inventory.tombstones.push(self.create_tombstone(
                    old.content,
                    old.size,
                    Some(location),
                ));
            }
            return;
        };
        let saved = SavedFile { path, size: old.size, directory_count: old.directory_count };
        let InventoryFile { path, mut record } = self.create_file(saved, hash, origin);
        record.created_ns = created_ns;
        record.saved_at_unix_s = old.saved_at_unix_s;
        record.canonical_path = Some(self.relocate_path(old_path)).filter(|other| *other != path);
        record.verified_stat = entry.and_then(|entry| self.find_verified_stat(entry, old.origin));
        if !path.exists() {
            record.mount_point =
                record.mount_point.or_else(|| find_absent_mount_point(&path, old.device));
        }
        inventory.files.push(InventoryFile { path, record });
    }

    /// Returns the record of `file`, with what its request says about its directories.
    fn create_file(
        &self,
        file: SavedFile,
        hash: ContentHash,
        origin: DownloadOrigin,
    ) -> InventoryFile {
        let SavedFile { path, size, directory_count } = file;
        let request = self.requests_by_path.get(&*path).copied();
        let collection =
            request.and_then(|request| self.requests_by_id.get(&request.member_of?.id));
        let top_request = collection.copied().or(request);
        let (canonical_path, is_created) = (resolve_path(&path), origin == DownloadOrigin::Created);
        let modified_ns =
            fs::metadata(&path).and_then(|data| data.modified()).map_or(0, convert_to_nanos);
        let record = DownloadRecord {
            rename: None,
            hash,
            size,
            origin,
            directory_count,
            // A collection always got a vacant directory.
            created_directory_count: if is_created && collection.is_some() {
                directory_count
            } else {
                0
            },
            is_output_created: is_created
                && top_request.is_some_and(|top| top.output_path.is_none()),
            created_ns: 0,
            saved_at_unix_s: modified_ns / 1_000_000_000,
            verified_stat: None,
            mount_point: if path.exists() {
                find_mount_point(&canonical_path)
            } else {
                top_request.and_then(|top| top.mount_point.clone())
            },
            canonical_path: Some(canonical_path).filter(|other| *other != path),
            absence: None,
            series_id: collection.and_then(|request| {
                let key = request.collection.as_ref()?.publisher_key.as_deref();
                Some(SeriesId::new(key, &request.label.name))
            }),
        };
        InventoryFile { path, record }
    }

    fn locate_record(
        &self,
        old_path: &OsStr,
        old: &restrictions::DownloadRecord,
        origin: DownloadOrigin,
        created_ns: u64,
    ) -> TombstoneLocation {
        let path = self.relocate_path(old_path);
        let output_directory =
            path.ancestors().take(2 + old.directory_count).last().unwrap_or(&path);
        TombstoneLocation {
            output_directory: output_directory.to_owned(),
            directory_count: old.directory_count,
            path: HashKey(self.restrictions.key.0).hash_path(&path),
            created_directory: None,
            is_output_created: false,
            created_ns,
            is_unproven: origin != DownloadOrigin::Created,
            series_id: None,
        }
    }

    /// Adds the old tombstones, and one for each other content that was withheld as a download.
    fn import_tombstones(&self, inventory: &mut DownloadInventory) {
        for (key, old) in &self.restrictions.tombstones {
            let content = match old.evidence {
                Evidence::Own { .. } => continue,
                // No file has this content, so the wipe counts the download as missing.
                Evidence::None | Evidence::Identity(_) => *key,
                Evidence::Content { content, .. }
                | Evidence::Duplicate { content, .. }
                | Evidence::Unknown { content, .. } => content,
            };
            let location = TombstoneLocation {
                output_directory: old.output_directory.clone().into(),
                directory_count: old.directory_count,
                path: KeyedHash(key.to_digest()),
                created_directory: None,
                is_output_created: false,
                created_ns: 0,
                is_unproven: true,
                series_id: None,
            };
            inventory.tombstones.push(self.create_tombstone(content, old.size, Some(location)));
        }
        let recorded =
            inventory.files.iter().map(|file| self.hash_content(&file.record.hash).to_digest());
        let mut contents: HashSet<_> = recorded.collect();
        contents.extend(inventory.tombstones.iter().map(|(tombstone, _)| tombstone.content.0));
        for &(mark, id) in &self.restrictions.marks {
            if mark.0[0] == CONTENT_TAG
                && self.restrictions.decisions.get(&id) == Some(&Verdict::Downloaded)
                && contents.insert(mark.to_digest())
            {
                inventory.tombstones.push(self.create_tombstone(mark, 0, None));
            }
        }
    }

    fn create_tombstone(
        &self,
        content: restrictions::Fingerprint,
        size: u64,
        location: Option<TombstoneLocation>,
    ) -> (Tombstone, DayCount) {
        let (key, content) = (HashKey(self.restrictions.key.0), KeyedHash(content.to_digest()));
        (Tombstone { key, content, size, location }, DayCount::new(0))
    }

    /// Returns the metadata of `entry`, if `origin` says that the hash was verified with that.
    fn find_verified_stat(&self, entry: &IndexEntry, origin: Origin) -> Option<DownloadStat> {
        let Origin::Verified(_, state, _) = origin else { return None };
        let stamp = entry.stamp;
        let fields = [stamp.size, stamp.modified_ns, stamp.file_id, stamp.changed_ns];
        let bytes = fields.map(u64::to_le_bytes);
        let stat = DownloadStat {
            size: stamp.size,
            modified_ns: stamp.modified_ns,
            changed_ns: stamp.changed_ns,
        };
        (self.restrictions.key.compute_fingerprint(b's', bytes.as_flattened()) == state)
            .then_some(stat)
    }

    fn hash_content(&self, hash: &ContentHash) -> restrictions::Fingerprint {
        self.restrictions.key.compute_fingerprint(CONTENT_TAG, &hash.0)
    }

    /// Returns where `path` is, if it has moved with the data directory.
    fn relocate_path(&self, path: &OsStr) -> PathBuf {
        let mut path = PathBuf::from(path);
        if let Some(old_directory) = &self.requests.environment.data_directory {
            document::relocate_path(&mut path, old_directory, self.data_directory);
        }
        path
    }
}

fn resolve_path(path: &Path) -> PathBuf {
    path.canonicalize().unwrap_or_else(|_| path.to_owned())
}

/// Returns when the download at `path` was created, which was saved with `modified_ns`. If another
/// file is there, that time tells whether it is older.
fn read_creation_time(path: &Path, modified_ns: u64) -> u64 {
    let metadata = fs::metadata(path).ok();
    let metadata = metadata
        .filter(|data| data.modified().is_ok_and(|time| convert_to_nanos(time) == modified_ns));
    metadata.and_then(|data| data.created().ok()).map_or(modified_ns, convert_to_nanos)
}

/// Returns the nearest existing ancestor of the absent `path`, if that is not on `device`.
fn find_absent_mount_point(path: &Path, device: u64) -> Option<PathBuf> {
    let (ancestor, metadata) =
        path.ancestors().find_map(|path| Some((path, fs::metadata(path).ok()?)))?;
    let is_other_device = cfg_select! {
        unix => std::os::unix::fs::MetadataExt::dev(&metadata) != device,
        _ => {{
            let _ = (metadata, device);
            false
        }}
    };
    is_other_device.then(|| ancestor.to_owned())
}

fn convert_to_nanos(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos() as u64
}
