//! Records the file that completes a request: one that the node creates, or one that it finds.

use std::io;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use vesna_downloads::{SavedFile, SeriesId};
use vesna_proto::ContentHash;

use super::download_stat::ObservedFile;
use super::record::resolve_parent;
use super::state::{Edit, TrackedRecord};
use super::{DownloadOrigin, DownloadRecord, DownloadRecords, Tombstone};
use crate::cipher::generate_bytes;
use crate::error::IoResultExt;
use crate::event::DownloadChange;
use crate::{Error, platform};

/// For how long `share_downloads` offers a download, in seconds. The time is drawn at random, so
/// that the end of the offer does not give away when the download completed.
const OFFER_DURATION_S: RangeInclusive<u64> = 20 * 60..=60 * 60;

/// A verified and flushed file that is about to get its name.
pub(in crate::download) struct NewFile<'a> {
    pub(in crate::download) source: &'a Path,
    pub(in crate::download) hash: ContentHash,
    /// See [`DownloadRecord::created_directory_count`].
    pub(in crate::download) created_directory_count: usize,
    pub(in crate::download) is_output_created: bool,
    pub(in crate::download) series_id: Option<SeriesId>,
    /// Whether `share_downloads` may offer it by hash.
    pub(in crate::download) allows_offer: bool,
}

impl DownloadRecords {
    /// Durably records `file` as pending, and then renames the source of `new` to it. Returns false
    /// if its path is taken. [`Self::complete_file`] must follow.
    pub(in crate::download) fn create_file(
        &self,
        file: &SavedFile,
        new: &NewFile<'_>,
    ) -> Result<bool, Error> {
        let path = &file.path;
        if path.symlink_metadata().allow_missing().add_context("save as", path)?.is_some() {
            return Ok(false);
        }
        let state = read_regular_file(new.source)?;
        let record = DownloadRecord {
            created_directory_count: new.created_directory_count,
            is_output_created: new.is_output_created,
            series_id: new.series_id,
            verified_stat: None,
            ..DownloadRecord::new(file, new.hash, DownloadOrigin::Pending, state)
        };
        let is_offered = new.allows_offer && self.library.shares_downloads();
        let offer_end_unix_s = is_offered.then(|| self.sample_offer_end().ok()).flatten();
        let writer = self.writer.write();
        let previous = self.get_entry(path);
        // Another thread has saved a file there in the meantime.
        if previous.is_some() && path.symlink_metadata().is_ok() {
            return Ok(false);
        }
        let tombstone = previous.as_ref().and_then(|entry| self.create_tombstone(path, entry));
        let pending = Edit::Put(path.clone(), TrackedRecord { offer_end_unix_s, ..record.into() });
        self.commit_edits(&writer, tombstone.into_iter().chain([pending]).collect())?;
        // A wipe that has begun may already have listed the downloads.
        let result = if self.directory.has_wipe_mark() {
            Err(io::ErrorKind::Interrupted.into())
        } else {
            platform::rename_without_replacing(new.source, path)
        };
        if let Some(previous) = previous.filter(|entry| !entry.record.is_pending()) {
            self.update_held_file(Some((path, &previous)), None);
            if result.is_err() || previous.record.hash != new.hash {
                self.report_erasure(path, previous.record.hash);
            }
        }
        let Err(error) = result else { return Ok(true) };
        let removal = Edit::Remove(path.clone());
        if self.commit_edits(&writer, vec![removal.clone()]).is_err() {
            // The next start erases the row.
            self.apply_edits([removal]);
        }
        if error.kind() == io::ErrorKind::AlreadyExists {
            return Ok(false);
        }
        Err(error).add_context("save as", path)
    }

    /// Durably records `file`, which has just been verified and flushed, and returns it as its
    /// record has it. `tree_path` is that of a file from the network. The same transaction
    /// completes the request `target_id`.
    pub(in crate::download) fn complete_file(
        &self,
        file: &SavedFile,
        hash: ContentHash,
        series_id: Option<SeriesId>,
        tree_path: Option<&Path>,
        target_id: Option<u64>,
    ) -> Result<SavedFile, Error> {
        let state = read_regular_file(&file.path)?;
        let canonical_path = resolve_parent(&file.path);
        let path = self.find_recorded_path(&canonical_path, &hash).unwrap_or(file.path.clone());
        let writer = self.writer.write();
        let previous = self.get_entry(&path);
        let (mut entry, mut edits) = match previous.clone() {
            Some(entry) if entry.record.hash == hash && entry.erased_at.is_none() => (
                TrackedRecord { offer_end_unix_s: entry.offer_end_unix_s, ..entry.record.into() },
                vec![],
            ),
            _ => {
                let (record, claimed) = self.identify_file(file, hash, state, &canonical_path);
                let replaced = previous.as_ref().and_then(|old| self.create_tombstone(&path, old));
                let edits = replaced.into_iter().chain(claimed.map(Edit::RemoveTombstone));
                (record.into(), edits.collect())
            }
        };
        let is_pending = entry.record.is_pending();
        if is_pending {
            entry.record.origin = DownloadOrigin::Created;
        }
        entry.record.series_id = series_id.or(entry.record.series_id);
        entry.presence = vesna_downloads::Presence::Present;
        entry.record.set_verified(&path, state);
        let is_unchanged = previous.as_ref() == Some(&entry);
        edits.extend((!is_unchanged).then(|| Edit::Put(path.clone(), entry.clone())));
        let created_ns = entry.record.created_ns;
        edits.extend(target_id.map(|id| Edit::PutCompletion {
            id,
            path: path.clone(),
            created_ns,
        }));
        match self.commit_edits(&writer, edits.clone()) {
            // The pending record and the file are durable, so the next start completes the record.
            Err(_) if is_pending || is_unchanged => self.apply_edits(edits),
            result => result?,
        }
        if let Some(old) = previous.filter(|old| old.record.hash != hash) {
            self.report_erasure(&path, old.record.hash);
        }
        let offer_end_unix_s = entry.offer_end_unix_s;
        if self
            .library
            .hold_verified_file(&canonical_path, hash, offer_end_unix_s, tree_path)
            .is_err()
        {
            self.library.hold_file(&canonical_path, hash, offer_end_unix_s);
        }
        Ok(entry.record.to_saved_file(&path))
    }

    /// Returns the record for `file`, which has none, and the tombstone that it replaces. The file
    /// is the user's own, unless it is a download by the rule, or the very file of a missing one.
    fn identify_file(
        &self,
        file: &SavedFile,
        hash: ContentHash,
        state: ObservedFile,
        canonical_path: &Path,
    ) -> (DownloadRecord, Option<Tombstone>) {
        let is_accepted = self.is_accepted(canonical_path, &hash);
        let records = self.state.read();
        let mut tombstones = records.list_tombstones(&hash);
        tombstones.extend(records.list_paths(&hash).iter().filter_map(|path| {
            let entry = records.get_entry(path).filter(|entry| entry.is_saved())?;
            Tombstone::from_record(records.key, path, &entry.record)
        }));
        drop(records);
        tombstones.sort_by_key(|tombstone| !tombstone.describes_moved_file(state));
        let tombstone = tombstones.into_iter().find(|tombstone| {
            tombstone.describes_moved_file(state)
                || tombstone.has_path(canonical_path)
                || (!is_accepted && tombstone.describes_path(canonical_path, state))
        });
        let record = match &tombstone {
            Some(tombstone) => tombstone.to_record(file, hash, state),
            None => DownloadRecord::new(file, hash, DownloadOrigin::Found, state),
        };
        (record, tombstone)
    }

    /// Returns the path of the record of `hash` whose file is at `canonical_path`. Two requests may
    /// spell that differently.
    pub(super) fn find_recorded_path(
        &self,
        canonical_path: &Path,
        hash: &ContentHash,
    ) -> Option<PathBuf> {
        let paths = self.state.read().list_paths(hash);
        paths
            .iter()
            .find(|path| resolve_parent(path) == canonical_path)
            .map(|path| path.to_path_buf())
    }

    pub(super) fn report_erasure(&self, path: &Path, hash: ContentHash) {
        self.report_changes(vec![DownloadChange { path: path.to_owned(), hash, download: None }]);
    }

    fn sample_offer_end(&self) -> io::Result<u64> {
        let (shortest_s, longest_s) = OFFER_DURATION_S.into_inner();
        let extra_s = u64::from_le_bytes(generate_bytes()?) % (longest_s - shortest_s);
        Ok(self.library.get_unix_time() + shortest_s + extra_s)
    }
}

fn read_regular_file(path: &Path) -> Result<ObservedFile, Error> {
    let state =
        ObservedFile::read(path).and_then(|state| Ok(state.ok_or(io::ErrorKind::NotFound)?));
    state.add_context("read", path)
}
