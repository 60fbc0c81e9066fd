//! The library's records of completed downloads.
//!
//! A record is durable before its file has a name, and is erased only after the file is gone. So
//! no scan takes a download for a file of the user's, and Delete and the wipe find every one.

use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use vesna_downloads::{CompletionId, SavedFile};
use vesna_proto::ContentHash;

use super::entry::{Entry, Record, Stamp};
use super::file_table::State;
use super::fingerprint::{Fingerprint, Subject};
use super::policy::DOWNLOAD_OFFER_DURATION_S;
use super::restrictions::{DownloadRecord, Verdict};
use super::{Library, LocalFile, Offer, OmissionReason, Presence};
use crate::directory::generate_bytes;
use crate::{Error, Event};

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
}

impl Library {
    /// Durably records that `file` has `hash`, and then calls `rename`, which creates the file.
    pub(crate) fn record_download(
        &self,
        file: &SavedFile,
        hash: ContentHash,
        completion_id: CompletionId,
        rename: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let _transaction = self.begin_transaction();
        let (path, device) = resolve_free_path(&file.path)?;
        self.insert_record(&path, file, hash, device, false);
        self.update_record(path.as_os_str(), |record| record.completion_id = Some(completion_id));
        self.index.flush().and_then(|()| rename()).inspect_err(|_| self.erase_record(&path))
    }

    fn insert_record(
        &self,
        path: &Path,
        file: &SavedFile,
        hash: ContentHash,
        device: u64,
        is_shared: bool,
    ) {
        // A download must not withdraw the same content from the user's own share.
        let is_own_content = !self.list_own_paths(&hash).is_empty();
        self.index.update_restrictions(path.as_os_str(), Some(hash), |restrictions| {
            let content = restrictions.compute_fingerprint(Subject::Content(hash));
            let record = DownloadRecord::new(file, content, device, self.get_unix_time());
            restrictions
                .set_download(path.as_os_str(), Some(DownloadRecord { is_shared, ..record }));
            if !is_own_content {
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

    /// Returns the paths at which the shares have `hash` other than as a download.
    fn list_own_paths(&self, hash: &ContentHash) -> Vec<PathBuf> {
        let policy = self.get_policy();
        (self.index.table.read().find_by_hash(hash))
            .filter(|slot| matches!(slot.reason, None | Some(OmissionReason::Unreviewed)))
            .filter(|slot| policy.is_shared(slot.entry.path()))
            .map(|slot| slot.entry.path().to_owned())
            .collect()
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
            if self.find_record(&path).is_some() {
                self.update_record(path.as_os_str(), |record| record.set_file(file));
                continue;
            }
            let content =
                self.index.restrictions.read().compute_fingerprint(Subject::Content(*hash));
            if !path.exists()
                && let Some(new_path) = unlisted_paths.remove(&content)
            {
                self.report_download(file.path.as_os_str(), &new_path);
            } else {
                let metadata = path.ancestors().find_map(|ancestor| ancestor.metadata().ok());
                let device = metadata.map_or(0, |metadata| Stamp::new(&metadata).device);
                let is_shared = self.list_own_paths(hash).contains(&path);
                self.insert_record(&path, file, *hash, device, is_shared);
            }
        }
    }

    /// Indexes the download `file`, which has just been verified. If `is_offered`, it is offered by
    /// hash for 20 to 60 minutes.
    ///
    /// `tree_path` is its tree, which is moved, or `None` if the file was copied or found there.
    pub(crate) fn add_download(
        &self,
        file: &SavedFile,
        hash: ContentHash,
        tree_path: Option<&Path>,
        is_offered: bool,
    ) -> io::Result<()> {
        let path = file.path.canonicalize()?;
        let stamp = Stamp::read(&path).ok_or(io::ErrorKind::NotFound)?;
        let is_indexed = (self.index.get_entry(path.as_os_str()))
            .is_some_and(|entry| entry.hash() == hash && entry.is_unchanged_on_disk());
        let restrictions = self.index.restrictions.read();
        let content = restrictions.compute_fingerprint(Subject::Content(hash));
        let has_record = restrictions
            .get_download(path.as_os_str())
            .is_some_and(|record| record.content == content);
        let identity = restrictions.compute_fingerprint(Subject::Identity(stamp));
        drop(restrictions);
        if !has_record {
            let is_shared = is_indexed && self.list_own_paths(&hash).contains(&path);
            self.insert_record(&path, file, hash, stamp.device, is_shared);
            self.index.flush()?;
        }
        // If the destination was the held copy itself, its offer neither shrinks nor restarts.
        let is_new = !is_indexed || tree_path.is_some();
        let offer_end_unix_s = (is_offered && is_new).then(|| self.draw_offer_end()).transpose()?;
        self.update_record(path.as_os_str(), |record| {
            (record.presence, record.identity) = (Presence::Present, Some(identity));
            record.offered_until_unix_s = offer_end_unix_s.or(record.offered_until_unix_s);
        });
        if is_new {
            let entry = Entry::new(path.into_os_string().into(), hash, stamp);
            self.index.commit_download(entry.clone(), tree_path)?;
            if stamp.has_stored_tree() && !self.index.get_tree_path(&hash).exists() {
                self.suspend_entry(&entry, State::Unverified);
            }
            self.events.push(Event::LibraryChanged);
        }
        Ok(())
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
        record.set_file(file);
        self.index.set_download(path.as_os_str(), Some(record));
        (self.index.flush().and_then(|()| rename()))
            .inspect_err(|_| self.index.set_download(path.as_os_str(), None))?;
        self.move_download_entry(&old_path, &path);
        self.index.set_download(&old_path, None);
        Ok(())
    }

    /// Gives the index entry of a renamed download its new `path`.
    pub(super) fn move_download_entry(&self, old_path: &OsStr, path: &Path) {
        if let Some((entry, stamp)) = self.index.get_entry(old_path).zip(Stamp::read(path)) {
            let is_same_file = stamp.identity() == entry.stamp.identity();
            let moved =
                is_same_file.then(|| Entry::new(path.as_os_str().into(), entry.hash(), stamp));
            self.index.commit(
                moved.map(Record::from_entry).into_iter().chain([Record::Remove(entry.path)]),
            );
        }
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

    /// Erases every record of the download at `path`, whose file has been deleted.
    pub(crate) fn erase_download(&self, path: &Path) -> Result<(), Error> {
        let mut transaction = self.begin_transaction();
        let Some((path, record)) = self.find_record(path) else { return Ok(()) };
        self.index.commit([Record::Remove(path.clone())]);
        self.erase_record(Path::new(&path));
        self.close_files();
        self.schedule.restart_scan(|control| control.is_purge_requested = true);
        self.events.push(Event::LibraryChanged);

        // The user may have added the file, or its collection's directory, to the library.
        let own_paths = Path::new(&path).ancestors().take(1 + record.directory_count);
        let is_deleted = |root: &Path| own_paths.clone().any(|own| own == root) && !root.exists();
        if !self.get_policy().shares().iter().any(|share| is_deleted(&share.path)) {
            return Ok(());
        }
        let mut draft = self.create_draft();
        draft.rules.shares.retain(|share| !is_deleted(&share.path));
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

    /// Returns a function from a completion and its hash to its file. Neither reads the disk.
    pub fn index_completions(
        &self,
    ) -> impl Fn(CompletionId, ContentHash) -> Option<SavedFile> + use<> {
        let restrictions = self.index.restrictions.read();
        let files: HashMap<_, _> = (restrictions.list_downloads().iter())
            .filter_map(|(_, record)| {
                Some(((record.completion_id?, record.content), record.to_saved_file()))
            })
            .collect();
        let key = restrictions.key();
        move |id, hash| files.get(&(id, key.compute_fingerprint(Subject::Content(hash)))).cloned()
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
        let offer =
            self.index.table.read().find_by_path(path).map(|(_, slot)| slot.current_offer());
        SavedDownload {
            file: record.to_saved_file(),
            presence: record.presence,
            offer: self.resolve_offer(offer.unwrap_or_default()),
            saved_at_unix_s: record.saved_at_unix_s,
            is_shared: record.is_shared,
        }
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
            completion_id: None,
            identity: None,
            size: file.size,
            directory_count: file.directory_count,
            device,
            saved_at_unix_s: now_unix_s,
            offered_until_unix_s: None,
            is_shared: false,
            presence: Presence::Present,
            presence_since_unix_s: now_unix_s,
        }
    }

    fn set_file(&mut self, file: &SavedFile) {
        self.saved_path = file.path.as_os_str().into();
        self.directory_count = file.directory_count;
    }

    pub(super) fn to_saved_file(&self) -> SavedFile {
        let Self { size, directory_count, .. } = *self;
        SavedFile { path: (&*self.saved_path).into(), size, directory_count }
    }

    /// Returns the directory that the user chose for the download at `path`.
    pub(super) fn get_output_directory<'a>(&self, path: &'a Path) -> &'a Path {
        path.ancestors().take(2 + self.directory_count).last().unwrap_or(path)
    }
}
