//! The library's records of completed downloads.
//!
//! A record is durable before its file has a name, and is erased only after the file is gone. So
//! no scan takes a download for a file of the user's, and Delete and the wipe find every one.

use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vesna_downloads::{CompletionId, FileRecord, SavedFile, get_retracted_directory};
use vesna_proto::ContentHash;

use super::entry::{Entry, Record, Stamp, find_absent_mount_point, is_exact_id};
use super::file_table::State;
use super::fingerprint::{Fingerprint, FingerprintKey, Subject};
use super::policy::DOWNLOAD_OFFER_DURATION_S;
use super::policy::ShareRule;
use super::restrictions::{DownloadRecord, Grant, RecordExtension, Verdict};
use super::saved_version::{SavedVersion, is_other_file, predates_first_release};
use super::{ExpectedContent, Library, LocalFile, Offer, Presence};
use crate::directory::generate_bytes;
use crate::download::find_later_sibling;
use crate::{Error, Event, Relocation};

/// The longest time from the last write of a download to its completion, in seconds.
const MAX_SAVE_DURATION_S: u64 = 10 * 60;

/// The usual bound of that time, in seconds, and the bytes for which it grows by a second.
const USUAL_SAVE_DURATION_S: u64 = 20;
const MIN_SAVE_BYTES_PER_S: u64 = 4_000_000;

/// The most by which FAT rounds a modification time up, in seconds.
const MAX_ROUNDING_ERROR_S: u64 = 2;

/// A file that a download has saved, whether or not the list of downloads still has it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SavedDownload {
    /// Where it is.
    pub file: SavedFile,
    /// What the library last found there.
    pub presence: Presence,
    /// How other nodes can get it.
    pub offer: Offer,
    /// In seconds since the Unix epoch.
    pub saved_at_unix_s: u64,
    /// Whether the user has added it to the library.
    pub is_shared: bool,
    /// Whether it is a file of the user's, which a request has found at its destination.
    pub is_own: bool,
    /// What it contained when it was saved.
    pub content: ExpectedContent,
}

/// How the file of a [`DownloadRecord`] came to its path. Format version 1 has the first two variants.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Origin {
    /// An earlier release has created or found it.
    Imported,
    Created(CompletionId),
    /// The rename that creates the file is not known to be durable.
    Intended(CompletionId),
    /// Created, with the [`Subject::State`] in which its hash was verified.
    Verified(CompletionId, Fingerprint, SavedVersion),
    /// It existed before its request. The node never deletes it.
    Found,
    /// Created with this [`Subject::Identity`], while the user had an own file with the content. A
    /// file with another identity may be that original, so its hash does not permit a deletion.
    Duplicate(Option<CompletionId>, Fingerprint),
    /// Like `Created` or, without a completion, like `Imported`, with a known version.
    Versioned(Option<CompletionId>, SavedVersion),
    /// An earlier release has found it at a destination, where a still earlier one may have saved it.
    Unknown,
}

impl Origin {
    /// Returns the completion that has durably created the file.
    pub(super) fn get_creation_id(self) -> Option<CompletionId> {
        match self {
            Self::Created(id) | Self::Verified(id, ..) => Some(id),
            Self::Duplicate(id, _) | Self::Versioned(id, _) => id,
            Self::Intended(_) | Self::Imported | Self::Found | Self::Unknown => None,
        }
    }

    pub(super) fn get_version(self) -> Option<SavedVersion> {
        match self {
            Self::Verified(.., version) | Self::Versioned(_, version) => Some(version),
            _ => None,
        }
    }

    /// Returns whether the file with `stamp` and the downloaded content may be the user's original.
    pub(super) fn is_unknown(self, stamp: Stamp, key: FingerprintKey) -> bool {
        match self {
            Self::Found => false,
            Self::Unknown => true,
            Self::Duplicate(_, identity) => {
                key.compute_fingerprint(Subject::Identity(stamp)) != identity
            }
            _ => is_other_file(stamp, self.get_version(), key),
        }
    }
}

/// What [`Library::add_download`] must know of a file besides its path and its hash.
pub(crate) struct Completion<'a> {
    pub(crate) id: CompletionId,
    /// The file's tree, which is moved, or `None` if the file was copied or found at its path.
    pub(crate) tree_path: Option<&'a Path>,
    /// Whether `share_downloads` may offer the file by hash, for 20 to 60 minutes.
    pub(crate) allows_offer: bool,
    /// The directory of the signed collection that lists the file. If the user shares that
    /// collection, the file joins the library.
    pub(crate) signed_directory: Option<&'a Path>,
}

impl Library {
    /// Durably records that `file` has `hash`, and then calls `rename`, which creates the file.
    /// The completion counts only once [`Self::add_download`] has confirmed it.
    pub(crate) fn record_download(
        &self,
        file: &SavedFile,
        hash: ContentHash,
        completion_id: CompletionId,
        rename: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let _transaction = self.begin_transaction();
        let (path, device) = resolve_free_path(&file.path)?;
        self.insert_record(&path, file, hash, device, Origin::Intended(completion_id));
        self.index.flush().and_then(|()| rename()).inspect_err(|_| self.erase_record(&path))?;
        let key = self.index.restrictions.read().key();
        let identity = read_identity(path.as_os_str(), key);
        let file_id = Stamp::read(&path).and_then(|stamp| key.hash_file_id(stamp));
        self.update_record(path.as_os_str(), |record| {
            (record.identity, record.extension.file_id) = (identity, file_id);
        });
        Ok(())
    }

    fn insert_record(
        &self,
        path: &Path,
        file: &SavedFile,
        hash: ContentHash,
        device: u64,
        origin: Origin,
    ) {
        // A download must not withdraw the same content from the user's own share.
        let own_paths = self.index.list_own_paths(&hash);
        let is_shared = !matches!(origin, Origin::Intended(_)) && own_paths.contains(&path.into());
        self.index.update_restrictions(path.as_os_str(), Some(hash), |restrictions| {
            let content = restrictions.compute_fingerprint(Subject::Content(hash));
            let record = DownloadRecord::new(file, content, device, self.get_unix_time());
            restrictions.set_download(
                path.as_os_str(),
                Some(DownloadRecord { is_shared, origin, ..record }),
            );
            if own_paths.is_empty() && origin != Origin::Found {
                let id = restrictions.create_decision(Verdict::Downloaded);
                restrictions.mark_content(id, hash, file.size);
            }
        });
    }

    fn erase_record(&self, path: &Path) {
        self.index.update_restrictions(path.as_os_str(), None, |restrictions| {
            restrictions.erase_download(path);
        });
    }

    /// Makes sure that each of `files`, which the list of downloads has, has a record.
    ///
    /// Earlier releases recorded neither its directories nor a download in the library. A crash may
    /// also have lost the report of a rename, which is then repeated.
    pub(crate) fn import_downloads(&self, files: &[(SavedFile, ContentHash)]) {
        if files.is_empty() {
            return;
        }
        let _transaction = self.begin_transaction();
        let listed_paths: HashSet<&OsStr> =
            files.iter().map(|(file, _)| file.path.as_os_str()).collect();
        let records = self.index.restrictions.read().list_downloads();
        let mut unlisted_paths: HashMap<Fingerprint, Arc<OsStr>> = (records.into_iter())
            .filter(|(_, record)| !listed_paths.contains(&*record.saved_path))
            .map(|(path, record)| (record.content, path))
            .collect();
        for (file, hash) in files {
            let path = match self.find_record(&file.path) {
                Some((path, _)) => PathBuf::from(&*path),
                None => super::paths::resolve_path(&file.path),
            };
            let content =
                self.index.restrictions.read().compute_fingerprint(Subject::Content(*hash));
            if let Some((_, record)) = self.find_record(&path) {
                if record.content == content {
                    self.update_record(path.as_os_str(), |record| record.set_file(file));
                }
            } else if !path.exists()
                && let Some(new_path) = unlisted_paths.remove(&content)
            {
                self.report_downloads([(file.path.as_os_str().into(), new_path)]);
            } else {
                let metadata = path.ancestors().find_map(|ancestor| ancestor.metadata().ok());
                let device = metadata.map_or(0, |metadata| Stamp::new(&metadata).device);
                // Every release has marked the files that it created, and the migration keeps that.
                let origin = self.take_former_origin(&path, content).unwrap_or(Origin::Unknown);
                self.insert_record(&path, file, *hash, device, origin);
            }
        }
    }

    /// Returns the origin that a tombstone has for the file at `path`, and removes that tombstone.
    fn take_former_origin(&self, path: &Path, content: Fingerprint) -> Option<Origin> {
        let key = self.index.restrictions.read().key();
        let (identity, mut origin) = (read_identity(path.as_os_str(), key), None);
        self.index.update_restrictions(path.as_os_str(), None, |restrictions| {
            origin = restrictions.take_tombstone(path, identity, content);
        });
        origin
    }

    /// Returns whether the topmost directory that was created for `file` is a share.
    pub(crate) fn is_in_shared_directory(&self, file: &SavedFile) -> bool {
        let root = file.path.ancestors().nth(file.directory_count).map(super::paths::resolve_path);
        self.get_policy().shares().iter().any(|share| Some(&share.path) == root.as_ref())
    }

    /// Returns whether `directory` is a share from which nothing was withdrawn, and whose collection
    /// still has a download that the user has added to the library, even a retracted one. The share
    /// alone may be that of a deleted directory with the same name.
    fn is_shared_collection(&self, directory: &Path) -> bool {
        let policy = self.get_policy();
        if policy.shares().iter().all(|share| share.path != directory || share.has_withdrawal) {
            return false;
        }
        let key = self.index.restrictions.read().key();
        let directories = [directory, &get_retracted_directory(directory)];
        let mut records = self.index.restrictions.read().list_downloads();
        records.retain(|(path, record)| {
            record.is_shared && directories.iter().any(|own| Path::new(path).starts_with(own))
        });
        let mut entries = records.iter().filter_map(|(path, _)| self.index.get_entry(path));
        let is_recreated = find_later_sibling(directories[1], std::fs::Metadata::created).is_some();
        records.iter().any(|(path, record)| {
            !record.is_displaced(path, key)
                && (!is_recreated || Path::new(path).starts_with(directory))
        }) && !entries.any(|entry| self.has_content_withdrawal(&entry.hash()))
    }

    /// Returns whether the new download at `path`, with `content`, may be the original of a file
    /// that the user has edited. A retracted member of `directory` may have returned with any hash.
    fn may_replace_edit(&self, directory: &Path, path: &Path, content: Fingerprint) -> bool {
        let retracted_directory = get_retracted_directory(directory);
        let mut edits = self.index.restrictions.read().list_downloads();
        edits.retain(|(other_path, record)| {
            **other_path != *path.as_os_str()
                && (record.content == content
                    || Path::new(other_path).starts_with(&retracted_directory))
                && Stamp::read(Path::new(other_path))
                    .is_some_and(|stamp| self.is_altered(other_path, stamp, record))
        });
        if edits.is_empty() {
            return false;
        }
        let key = self.index.restrictions.read().key();
        let members: HashSet<_> = (self.list_edition_hashes(directory).into_iter())
            .map(|hash| key.compute_fingerprint(Subject::Content(hash)))
            .collect();
        edits.iter().any(|(_, edit)| edit.content == content || !members.contains(&edit.content))
    }

    /// Durably confirms and indexes the download `file`, which has just been verified and flushed.
    pub(crate) fn add_download(
        &self,
        file: &SavedFile,
        hash: ContentHash,
        Completion { id: completion_id, tree_path, allows_offer, signed_directory }: Completion<'_>,
    ) -> io::Result<()> {
        let path = file.path.canonicalize()?;
        let stamp = Stamp::read(&path).ok_or(io::ErrorKind::NotFound)?;
        self.move_linked_record(&file.path, &path, stamp.device);
        let is_indexed = (self.index.get_entry(path.as_os_str()))
            .is_some_and(|entry| entry.hash() == hash && entry.is_unchanged_on_disk());
        let key = self.index.restrictions.read().key();
        let [content, identity, state] =
            [Subject::Content(hash), Subject::Identity(stamp), Subject::State(stamp)]
                .map(|subject| key.compute_fingerprint(subject));
        if self.find_record(&path).is_none_or(|(_, record)| record.content != content) {
            let default_origin = if tree_path.is_some() { Origin::Imported } else { Origin::Found };
            let origin = self.take_former_origin(&path, content).unwrap_or(default_origin);
            self.insert_record(&path, file, hash, stamp.device, origin);
        }
        // If the destination was the held copy itself, its offer neither shrinks nor restarts.
        let is_new = !is_indexed || tree_path.is_some();
        let is_offered = allows_offer && is_new && self.shares_downloads();
        let offer_end_unix_s = is_offered.then(|| self.draw_offer_end()).transpose()?;
        let has_original =
            self.index.list_own_paths(&hash).iter().any(|own_path| *own_path != path);
        let mut is_created = false;
        self.update_record(path.as_os_str(), |record| {
            if let Origin::Intended(id) = record.origin {
                is_created = true;
                record.origin = match record.identity == Some(identity) {
                    _ if has_original => Origin::Duplicate(Some(id), identity),
                    true => Origin::Verified(id, state, SavedVersion::new(stamp, key)),
                    false => Origin::Created(id),
                };
            }
            record.extension.verification_id = (!is_created).then_some(completion_id);
            (record.presence, record.identity) = (Presence::Present, Some(identity));
            record.extension.file_id = key.hash_file_id(stamp);
            if let Some(end_unix_s) = offer_end_unix_s.filter(|_| !record.is_own()) {
                record.start_offer(end_unix_s, stamp, key);
            }
        });
        let joins_library = is_created
            && (signed_directory.and_then(|directory| directory.canonicalize().ok())).is_some_and(
                |directory| {
                    self.is_shared_collection(&directory)
                        && !self.may_replace_edit(&directory, &path, content)
                },
            );
        let entry = Entry::new(path.as_os_str().into(), hash, stamp);
        if is_new {
            self.index.commit_download(entry.clone(), tree_path)?;
            if stamp.has_stored_tree() && !self.index.get_tree_path(&hash).exists() {
                self.suspend_entry(&entry, State::Unverified);
            }
            self.events.push(Event::LibraryChanged);
        }
        if joins_library {
            let _transaction = self.begin_transaction();
            self.index.update_restrictions(path.as_os_str(), None, |restrictions| {
                let id = restrictions.create_decision(Verdict::Grant(Grant::Download));
                restrictions.add_mark(id, Subject::State(stamp));
            });
            // A scan that has not seen the file would expire the grant.
            self.schedule.restart_scan(|_| {});
        }
        self.try_storing_sketch(&entry);
        self.index.flush()
    }

    /// Moves the record of `saved_path` to the canonical `path` on `device`, if a symbolic link has
    /// replaced one of its directories. Otherwise the file would count as the user's own.
    fn move_linked_record(&self, saved_path: &Path, path: &Path, device: u64) {
        if saved_path == path || self.find_record(path).is_some() {
            return;
        }
        let _transaction = self.begin_transaction();
        if let Some((old_path, record)) = self.find_record(saved_path)
            && Path::new(&old_path).canonicalize().is_ok_and(|resolved| resolved == path)
        {
            self.index.update_restrictions(path.as_os_str(), None, |restrictions| {
                restrictions.set_download(&old_path, None);
                restrictions
                    .set_download(path.as_os_str(), Some(DownloadRecord { device, ..record }));
            });
            self.move_download_entries(&[(old_path, path.as_os_str().into())]);
        }
    }

    fn draw_offer_end(&self) -> io::Result<u64> {
        let (shortest_s, longest_s) = DOWNLOAD_OFFER_DURATION_S.into_inner();
        let extra_s = u64::from_le_bytes(generate_bytes()?) % (longest_s - shortest_s);
        Ok(self.get_unix_time() + shortest_s + extra_s)
    }

    pub(super) fn update_record(&self, path: &OsStr, change: impl FnOnce(&mut DownloadRecord)) {
        (self.index).update_restrictions(path, None, |restrictions| {
            restrictions.update_download(path, change)
        });
    }

    /// Calls `rename`, which moves the download at `old_path` to `file`, and moves its record.
    pub fn move_download(
        &self,
        old_path: &Path,
        file: &SavedFile,
        rename: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let _transaction = self.begin_transaction();
        let (path, _) = resolve_free_path(&file.path)?;
        let Some((old_path, mut record)) = self.find_record(old_path) else { return rename() };
        let output_directory = record.get_output_directory(Path::new(&old_path));
        record.set_file(file);
        record.keep_output_directory(output_directory, &path);
        self.index.set_download(path.as_os_str(), Some(record));
        (self.index.flush().and_then(|()| rename()))
            .inspect_err(|_| self.index.set_download(path.as_os_str(), None))?;
        self.move_download_entries(&[(old_path.clone(), path.as_os_str().into())]);
        self.index.set_download(&old_path, None);
        Ok(())
    }

    /// Durably moves the records of the downloads that have moved with the data directory.
    pub fn relocate_downloads(&self, relocation: &Relocation) -> Result<(), Error> {
        let mut transaction = self.begin_transaction();
        let (records, mut moves) = (self.index.restrictions.read().list_downloads(), Vec::new());
        for (old_path, record) in records {
            let Some(path) = relocation.find_new_path(Path::new(&old_path)) else { continue };
            let path: Arc<OsStr> = path.into_os_string().into();
            self.index.set_download(&old_path, None);
            self.index
                .set_download(&path, Some(DownloadRecord { saved_path: path.clone(), ..record }));
            moves.push((old_path, path));
        }
        self.move_download_entries(&moves);
        transaction.save_choices()?;
        drop(transaction);
        self.relocate_fetched_collections(relocation)
    }

    /// Moves the index entry of each renamed download from the first path of its pair to the second.
    pub(super) fn move_download_entries(&self, moves: &[(Arc<OsStr>, Arc<OsStr>)]) {
        let (mut removals, mut insertions) = (Vec::new(), Vec::new());
        for (old_path, path) in moves {
            let stamp = Stamp::read(Path::new(path));
            let Some((entry, stamp)) = self.index.get_entry(old_path).zip(stamp) else { continue };
            if stamp.identity() == entry.stamp.identity() {
                insertions.push(Record::from_entry(Entry::new(path.clone(), entry.hash(), stamp)));
                removals.push(Record::Remove(entry.path));
            }
        }
        self.index.commit(removals.into_iter().chain(insertions));
        self.schedule.report_change();
        self.events.push(Event::LibraryChanged);
    }

    /// Ends the offer by hash of the download at `path`. Its record stays.
    pub(crate) fn end_download_offer(&self, path: &Path) {
        if let Some((path, _)) = self.find_record(path) {
            self.update_record(&path, |record| record.offered_until_unix_s = None);
            self.events.push(Event::LibraryChanged);
        }
    }

    /// Erases the record of the user's own file at `path`, which stays. A record that keeps a share
    /// from offering the file stays too, since only a command to share it may start an offer.
    pub(crate) fn release_own_file(&self, path: &Path) {
        let _transaction = self.begin_transaction();
        if let Some((path, record)) = self.find_record(path)
            && (record.is_shared || !self.get_policy().is_shared(Path::new(&path)))
        {
            self.index.set_download(&path, None);
            self.schedule.restart_scan(|control| control.is_purge_requested = true);
        }
    }

    /// Erases every record of the download at `path`, whose file has been deleted.
    pub(crate) fn erase_download(&self, path: &Path) -> Result<(), Error> {
        let mut transaction = self.begin_transaction();
        let Some((path, record)) = self.find_record(path) else { return Ok(()) };
        let file_id = self.index.get_entry(&path).and_then(|entry| entry.stamp.get_any_id());
        self.index.commit([Record::Remove(path.clone())]);
        self.erase_record(Path::new(&path));
        self.close_files();
        self.schedule.restart_scan(|control| control.is_purge_requested = true);
        self.events.push(Event::LibraryChanged);

        // The user may have added the file, or its collection's directory, to the library.
        let own_paths = Path::new(&path).ancestors().take(1 + record.directory_count);
        let key = self.index.restrictions.read().key();
        let is_former_share = |share: &ShareRule| {
            let fingerprint = key.compute_fingerprint(Subject::Share(&share.path));
            let has_share =
                |record: &DownloadRecord| record.extension.former_shares.contains(&fingerprint);
            // A directory that still has a file keeps its share.
            let is_directory_deleted = || {
                record.directory_count > 0
                    && own_paths.clone().all(|own| !own.exists())
                    && !(self.index.restrictions.read().list_downloads().iter())
                        .any(|(_, other)| has_share(other))
            };
            has_share(&record) && (share.is_file || is_directory_deleted())
        };
        let is_deleted = |share: &ShareRule| {
            let is_former_path = share.is_file
                && share.file_id.is_some_and(|id| {
                    Some(id) == file_id
                        && (is_exact_id(id)
                            || share.path.file_name() == Path::new(&path).file_name())
                });
            (is_former_path
                || is_former_share(share)
                || own_paths.clone().any(|own| own == share.path))
                && !share.path.exists()
        };
        if !self.get_policy().shares().iter().any(is_deleted) {
            return Ok(());
        }
        let mut draft = self.create_draft();
        draft.rules.shares.retain(|share| !is_deleted(share));
        transaction.apply_draft(draft);
        transaction.save_choices()
    }

    /// Makes the changes to the records so far survive a power loss.
    pub(crate) fn flush(&self) -> Result<(), Error> {
        self.begin_transaction().save_choices()
    }

    pub(super) fn find_record(&self, path: &Path) -> Option<(Arc<OsStr>, DownloadRecord)> {
        self.index.restrictions.read().find_download(path.as_os_str())
    }

    /// Returns the download that was saved as `path`. It does not read the disk.
    pub fn get_download(&self, path: &Path) -> Option<SavedDownload> {
        self.find_record(path).map(|(path, record)| self.describe_download(&path, &record))
    }

    /// Returns every recorded download. It does not read the disk.
    pub fn list_downloads(&self) -> Vec<SavedDownload> {
        let records = self.index.restrictions.read().list_downloads();
        records.iter().map(|(path, record)| self.describe_download(path, record)).collect()
    }

    /// Returns a function from a hash to the files that downloads have durably saved with it.
    /// Neither reads the disk.
    pub fn index_completions(&self) -> impl Fn(ContentHash) -> Vec<FileRecord> + use<> {
        let restrictions = self.index.restrictions.read();
        let mut files: HashMap<Fingerprint, Vec<_>> = HashMap::new();
        for (_, record) in restrictions.list_downloads() {
            let creation_id = match record.origin {
                Origin::Intended(_) => continue,
                // Format version 1 has this for an intent too.
                Origin::Created(_) if record.identity.is_none() => continue,
                origin => origin.get_creation_id(),
            };
            let (file, verification_id) =
                (record.to_saved_file(), record.extension.verification_id);
            files.entry(record.content).or_default().push(FileRecord {
                file,
                creation_id,
                verification_id,
            });
        }
        let key = restrictions.key();
        move |hash| {
            files.get(&key.compute_fingerprint(Subject::Content(hash))).cloned().unwrap_or_default()
        }
    }

    /// Returns the highest request ID in the completions of all records and tombstones, or 0.
    pub fn find_last_request_id(&self) -> u64 {
        let restrictions = self.index.restrictions.read();
        let recorded_ids = (restrictions.list_downloads().into_iter())
            .flat_map(|(_, record)| record.get_completion_ids());
        let gone_ids = restrictions.list_gone_completions().into_iter().map(|(_, id)| id);
        recorded_ids.flatten().chain(gone_ids).map(|id| id.request_id).max().unwrap_or(0)
    }

    /// Returns a predicate for the completions of a hash whose file has since been found gone.
    pub fn index_gone_completions(&self) -> impl Fn(ContentHash, CompletionId) -> bool + use<> {
        let restrictions = self.index.restrictions.read();
        let (key, completions) = (restrictions.key(), restrictions.list_gone_completions());
        move |hash, id| completions.contains(&(key.compute_fingerprint(Subject::Content(hash)), id))
    }

    /// Returns the recorded downloads of each of `hashes`, whatever has become of their files. It
    /// does not read the disk.
    pub fn find_downloads(
        &self,
        hashes: impl IntoIterator<Item = ContentHash>,
    ) -> HashMap<ContentHash, Vec<SavedDownload>> {
        let key = self.index.restrictions.read().key();
        let hashes: HashMap<Fingerprint, ContentHash> = (hashes.into_iter())
            .map(|hash| (key.compute_fingerprint(Subject::Content(hash)), hash))
            .collect();
        let records = self.index.restrictions.read().list_downloads();
        let mut downloads: HashMap<_, Vec<_>> = HashMap::new();
        for (path, record) in records {
            if let Some(&hash) = hashes.get(&record.content) {
                downloads.entry(hash).or_default().push(self.describe_download(&path, &record));
            }
        }
        downloads
    }

    fn describe_download(&self, path: &OsStr, record: &DownloadRecord) -> SavedDownload {
        let key = self.index.restrictions.read().key();
        let offer =
            self.index.table.read().find_by_path(path).map(|(_, slot)| slot.current_offer());
        SavedDownload {
            file: record.to_saved_file(),
            presence: record.presence,
            offer: self.resolve_offer(offer.unwrap_or_default()),
            saved_at_unix_s: record.saved_at_unix_s,
            is_shared: record.is_shared,
            is_own: record.is_own(),
            content: record.to_expected_content(key),
        }
    }

    /// Returns whether a download is absent because no disk is mounted at the canonical `directory`.
    pub(crate) fn has_unmounted_downloads(&self, directory: &Path) -> bool {
        let records = self.index.restrictions.read().list_downloads();
        records.iter().any(|(path, record)| {
            let path = Path::new(path);
            path.starts_with(directory)
                && find_absent_mount_point(path, record.device) == Some(directory)
        })
    }

    /// Returns every indexed file with `hash`, offered or not. It does not read the disk.
    pub fn list_copies(&self, hash: &ContentHash) -> Vec<LocalFile> {
        (self.index.table.read().find_by_hash(hash))
            .map(|slot| LocalFile::new(&slot.entry, self.resolve_offer(slot.current_offer())))
            .collect()
    }
}

/// Returns the canonical form of `path` and its device, or fails if the path is taken.
fn resolve_free_path(path: &Path) -> io::Result<(PathBuf, u64)> {
    let (parent, name) = path.parent().zip(path.file_name()).ok_or(io::ErrorKind::InvalidInput)?;
    match path.symlink_metadata() {
        Ok(_) => Err(io::ErrorKind::AlreadyExists.into()),
        Err(_) => Ok((parent.canonicalize()?.join(name), Stamp::new(&parent.metadata()?).device)),
    }
}

/// Returns the [`Subject::Identity`] of the regular file at `path`.
pub(super) fn read_identity(path: &OsStr, key: FingerprintKey) -> Option<Fingerprint> {
    Stamp::read(Path::new(path)).map(|stamp| key.compute_fingerprint(Subject::Identity(stamp)))
}

impl DownloadRecord {
    pub(super) fn new(
        file: &SavedFile,
        content: Fingerprint,
        device: u64,
        now_unix_s: u64,
    ) -> Self {
        Self {
            saved_path: file.path.as_os_str().into(),
            content,
            origin: Origin::Imported,
            identity: None,
            size: file.size,
            directory_count: file.directory_count,
            device,
            saved_at_unix_s: now_unix_s,
            offered_until_unix_s: None,
            is_shared: false,
            presence: Presence::Present,
            presence_since_unix_s: now_unix_s,
            absent_since: None,
            extension: RecordExtension::default(),
        }
    }

    /// An imported file in the library may be the user's original, so it counts as one.
    pub(super) fn is_own(&self) -> bool {
        self.origin == Origin::Found
            || (self.is_shared
                && matches!(
                    self.origin,
                    Origin::Imported | Origin::Versioned(None, _) | Origin::Unknown
                ))
    }

    /// Returns the completions that have created and last verified the file.
    pub(super) fn get_completion_ids(&self) -> [Option<CompletionId>; 2] {
        [self.origin.get_creation_id(), self.extension.verification_id]
    }

    pub(super) fn has_created_file(&self) -> bool {
        match self.origin {
            Origin::Intended(_) => self.identity.is_some(),
            _ => !self.is_own(),
        }
    }

    /// Returns whether the file at `path` may be the user's original, although this is a download.
    pub(super) fn is_origin_unknown(&self, path: &OsStr, key: FingerprintKey) -> bool {
        let path = Path::new(path);
        Stamp::read(path)
            .is_some_and(|stamp| self.resolve_file_origin(stamp).is_unknown(stamp, key))
    }

    /// Returns the origin of the file with `stamp` and the downloaded content. Format version 1 has no
    /// version, and its `identity` follows any replacement, so only `saved_at_unix_s` is evidence.
    pub(super) fn resolve_file_origin(&self, stamp: Stamp) -> Origin {
        match self.resolve_origin() {
            // No file has `content` as its identity, so none counts as the download.
            Origin::Created(id) if !self.has_times_of_download(stamp) => {
                Origin::Duplicate(Some(id), self.content)
            }
            Origin::Imported if self.is_requested_long_after(stamp.modified_unix_s()) => {
                Origin::Unknown
            }
            origin => origin,
        }
    }

    /// Returns whether the times in `stamp` fit a completion at `saved_at_unix_s`. A move over the
    /// download sets the change time, so only a file without a later one may have been saved slowly.
    fn has_times_of_download(&self, stamp: Stamp) -> bool {
        let build_range = |before_s: u64, after_s: u64| {
            self.saved_at_unix_s.saturating_sub(before_s)..=self.saved_at_unix_s + after_s
        };
        let is_unchanged = stamp.get_change_time_unix_s().is_none_or(|time_unix_s| {
            build_range(MAX_SAVE_DURATION_S, USUAL_SAVE_DURATION_S).contains(&time_unix_s)
        });
        let duration_s = match is_unchanged {
            true => MAX_SAVE_DURATION_S,
            false => {
                MAX_SAVE_DURATION_S.min(USUAL_SAVE_DURATION_S + self.size / MIN_SAVE_BYTES_PER_S)
            }
        };
        build_range(duration_s, MAX_ROUNDING_ERROR_S).contains(&stamp.modified_unix_s())
    }

    /// Returns `origin`, unless 12702c6 has found the file. That release stored only the end of the
    /// offer, and `saved_at_unix_s` is the file's modification time.
    pub(super) fn resolve_origin(&self) -> Origin {
        match self.origin {
            Origin::Imported if self.is_requested_long_after(self.saved_at_unix_s) => {
                Origin::Unknown
            }
            origin => origin,
        }
    }

    /// Returns whether the offer ends too late for a download with `modified_unix_s`.
    fn is_requested_long_after(&self, modified_unix_s: u64) -> bool {
        self.offered_until_unix_s
            > Some(modified_unix_s + MAX_SAVE_DURATION_S + DOWNLOAD_OFFER_DURATION_S.end())
    }

    /// Offers the file with `stamp` until `end_unix_s`, which [`Self::resolve_origin`] must not use.
    pub(super) fn start_offer(&mut self, end_unix_s: u64, stamp: Stamp, key: FingerprintKey) {
        self.origin = match self.resolve_origin() {
            Origin::Imported if !predates_first_release(stamp) => {
                Origin::Versioned(None, SavedVersion::new(stamp, key))
            }
            origin => origin,
        };
        self.offered_until_unix_s = Some(end_unix_s);
    }

    /// Returns whether `path` does not have the file that was last found there.
    pub(super) fn is_displaced(&self, path: &OsStr, key: FingerprintKey) -> bool {
        read_identity(path, key).is_none_or(|identity| Some(identity) != self.identity)
    }

    pub(super) fn to_expected_content(&self, key: FingerprintKey) -> ExpectedContent {
        let verified_state =
            if let Origin::Verified(_, state, _) = self.origin { Some(state) } else { None };
        ExpectedContent { key, content: self.content, verified_state }
    }

    fn set_file(&mut self, file: &SavedFile) {
        self.saved_path = file.path.as_os_str().into();
        self.directory_count = file.directory_count;
    }

    pub(super) fn to_saved_file(&self) -> SavedFile {
        let Self { size, directory_count, .. } = *self;
        SavedFile { path: (&*self.saved_path).into(), size, directory_count }
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, SystemTime};

    use super::super::restrictions::Restrictions;
    use super::*;

    /// Returns whether a deletion refuses a new file of `size` bytes that fb2d487 has recorded
    /// `record_age_s` before its last change, and `save_duration_s` after its last write.
    fn is_download_kept(size: u64, record_age_s: u64, save_duration_s: i64) -> bool {
        let (file, key) = (tempfile::NamedTempFile::new().unwrap(), Restrictions::default().key());
        file.as_file().set_len(size).unwrap();
        let saved_at_unix_s = Stamp::read(file.path()).unwrap().modified_unix_s() - record_age_s;
        let age = Duration::from_secs(saved_at_unix_s.saturating_add_signed(-save_duration_s));
        file.as_file().set_modified(SystemTime::UNIX_EPOCH + age).unwrap();
        let saved = SavedFile { path: file.path().into(), size, directory_count: 0 };
        let content = key.compute_fingerprint(Subject::Content(ContentHash([0; 32])));
        let record = DownloadRecord {
            origin: Origin::Created(CompletionId::FOREIGN),
            identity: read_identity(file.path().as_os_str(), key),
            ..DownloadRecord::new(&saved, content, 0, saved_at_unix_s)
        };
        record.is_origin_unknown(file.path().as_os_str(), key)
    }

    #[test]
    fn slowly_saved_download_of_0_2_0_is_deleted_if_it_is_unchanged_or_large() {
        assert!(!is_download_kept(1000, 0, 300));
        assert!(!is_download_kept(400_000_000, 3600, 100));
    }

    /// An original that was written after the download, and moved over it, has the same record.
    #[test]
    #[should_panic(expected = "known issue: a touched download of 0.2.0 is kept")]
    fn known_issue_download_of_0_2_0_that_was_touched_before_the_upgrade_is_kept() {
        assert!(
            !is_download_kept(1000, 3600, -3600),
            "known issue: a touched download of 0.2.0 is kept"
        );
    }
}
