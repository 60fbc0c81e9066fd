//! Renames a download. Its record names the new path before the file has it.

use std::io;
use std::path::{Path, PathBuf};

use parking_lot::RwLockWriteGuard;
use vesna_downloads::{Deletion, Presence, SeriesId};
use vesna_proto::ContentHash;

use super::DownloadRecords;
use super::download_stat::ObservedFile;
use super::record::Rename;
use super::state::{Edit, TrackedRecord};
use crate::download::mount_point::has_visible_file;
use crate::error::IoResultExt;
use crate::event::DownloadChange;
use crate::{Error, platform};

/// The most results that [`DownloadRecords::has_content`] keeps.
const MAX_CACHED_HASH_COUNT: usize = 10_000;

impl DownloadRecords {
    /// Durably renames the download of `hash` at `old_path` to `path`, in the same output directory.
    /// Returns false for the user's own file and for a taken `path`. It fails for an edited file.
    pub(in crate::download) fn rename_file(
        &self,
        old_path: &Path,
        hash: &ContentHash,
        series_id: Option<SeriesId>,
        path: &Path,
    ) -> Result<bool, Error> {
        let _checker = self.checker.lock();
        let entry = self.get_entry(old_path);
        let Some(entry) = entry.filter(|own| own.is_saved() && own.record.hash == *hash) else {
            return Ok(false);
        };
        let old_state = ObservedFile::read(old_path).add_context("read", old_path)?;
        if !entry.record.check_deletion(old_path, Deletion::Confirmed, || self.is_stopping())? {
            return Ok(false);
        }
        self.move_recorded_file(old_path, entry, old_state, series_id, path)
    }

    /// Durably renames the file at `old_path` to `path`, if it is a download that has been changed.
    /// One in a share stays, since its path may be offered, withdrawn or known to `--auto`.
    pub(in crate::download) fn rename_changed_file(
        &self,
        old_path: &Path,
        path: &Path,
    ) -> Result<bool, Error> {
        let _checker = self.checker.lock();
        let Some(entry) = self.get_entry(old_path).filter(TrackedRecord::is_saved) else {
            return Ok(false);
        };
        let canonical_path = self.state.read().get_canonical_path(old_path).to_owned();
        let check =
            entry.record.check_deletion(old_path, Deletion::Confirmed, || self.is_stopping());
        if !matches!(check, Err(Error::DownloadChanged { .. }))
            || !old_path.symlink_metadata().is_ok_and(|metadata| metadata.is_file())
            || !self.library.list_enclosing_shares(&canonical_path).is_empty()
        {
            return Ok(false);
        }
        self.move_recorded_file(old_path, entry, None, None, path)
    }

    /// Moves the file of `entry` and its record. `old_state` is that of a verified file.
    fn move_recorded_file(
        &self,
        old_path: &Path,
        mut entry: TrackedRecord,
        old_state: Option<ObservedFile>,
        series_id: Option<SeriesId>,
        path: &Path,
    ) -> Result<bool, Error> {
        let output_directory = entry.record.get_output_directory(old_path);
        let (Ok(relative_path), Some(parent)) =
            (path.strip_prefix(output_directory), path.parent())
        else {
            return Ok(false);
        };
        let writer = self.writer.write();
        // The destination's record is pending if another thread is saving a file there.
        if self.get_entry(old_path).as_ref() != Some(&entry)
            || self.get_entry(path).is_some_and(|other| other.record.is_pending())
        {
            return Ok(false);
        }
        let unchanged = Edit::Put(old_path.to_owned(), entry.clone());
        let directories = Vec::from_iter(parent.ancestors().take(relative_path.iter().count() - 1));
        let is_created = |path: &&Path| !has_visible_file(path) || self.is_created_directory(path);
        let created_count = directories.iter().rposition(is_created).map_or(0, |index| index + 1);
        old_state.into_iter().for_each(|state| entry.record.check_origin(state));
        entry.record.series_id = series_id.or(entry.record.series_id);
        entry.record.rename = Some(Box::new(Rename {
            path: relative_path.to_owned(),
            created_directory_count: created_count,
        }));
        self.commit_edits(&writer, vec![Edit::Put(old_path.to_owned(), entry.clone())])?;
        // A wipe that has begun may already have listed the downloads.
        let result = if self.directory.has_wipe_mark() {
            Err(io::ErrorKind::Interrupted.into())
        } else {
            platform::create_durable_directory(parent)
                .and_then(|()| platform::rename_without_replacing(old_path, path))
        };
        if let Err(error) = result {
            self.store_edits(&writer, vec![unchanged]);
            return Err(error).add_context("save as", path);
        }
        // The rename changes the inode's change time, so only the size and `modified_ns` can be compared.
        let state = ObservedFile::read(path).ok().flatten().filter(|state| {
            let get_version = |state: ObservedFile| (state.stat.size, state.stat.modified_ns);
            old_state.map(get_version) == Some(get_version(*state))
        });
        self.finish_rename(&writer, old_path, entry, state);
        Ok(true)
    }

    /// Finishes or drops each rename that a kill has interrupted. One on an absent disk waits.
    pub(super) fn resolve_renames(&self) {
        let writer = self.writer.write();
        let entries = Vec::from_iter(
            (self.state.read().iter_entries())
                .filter(|(_, entry)| entry.record.rename.is_some())
                .map(|(path, entry)| (path.to_owned(), entry.clone())),
        );
        for (old_path, mut entry) in entries {
            if entry.record.find_renamed_file(&old_path).is_some() {
                self.finish_rename(&writer, &old_path, entry, None);
            } else if entry.record.read_state(&old_path).err() != Some(Presence::DiskAbsent) {
                entry.record.rename = None;
                self.store_edits(&writer, vec![Edit::Put(old_path, entry)]);
            }
        }
    }

    /// Moves the record `old` to its file's new path. `state` is that of a verified file.
    fn finish_rename(
        &self,
        writer: &RwLockWriteGuard<'_, ()>,
        old_path: &Path,
        old: TrackedRecord,
        state: Option<ObservedFile>,
    ) {
        let Some((path, mut record)) = old.record.apply_rename(old_path) else { return };
        record.verified_stat = state.map(|state| state.stat);
        let entry = TrackedRecord { record, ..old.clone() };
        let replaced = self.get_entry(&path);
        let mut edits =
            Vec::from_iter(replaced.iter().flat_map(|own| self.create_tombstone(&path, own)));
        edits.extend([Edit::Remove(old_path.to_owned()), Edit::Put(path.clone(), entry.clone())]);
        if platform::sync_parent(&path).is_ok()
            && old.record.remove_empty_directories(old_path).is_ok()
        {
            self.store_edits(writer, edits);
        } else {
            self.apply_edits(edits);
        }
        if let Some(replaced) = replaced {
            self.update_held_file(Some((&path, &replaced)), None);
            self.report_erasure(&path, replaced.record.hash);
        }
        self.update_held_file(Some((old_path, &old)), Some((&path, &entry)));
        let (hash, download) = (old.record.hash, Some(self.describe_download(&path, &entry)));
        self.report_changes(vec![DownloadChange { path: old_path.to_owned(), hash, download }]);
    }

    /// Applies `edits` even if their commit fails. The next start then resolves the stored rename.
    fn store_edits(&self, writer: &RwLockWriteGuard<'_, ()>, edits: Vec<Edit>) {
        if self.commit_edits(writer, edits.clone()).is_err() {
            self.apply_edits(edits);
        }
    }

    /// Returns whether the file at `path`, recorded or not, has `hash` and `size`. It reads the
    /// disk, and hashes a file only once for each state of its metadata.
    pub fn has_content(&self, path: &Path, hash: &ContentHash, size: u64) -> bool {
        let Ok(Some(state)) = ObservedFile::read(path) else { return false };
        let entry = self.get_entry(path);
        if let Some(entry) = entry.filter(|own| own.record.verified_stat == Some(state.stat)) {
            return entry.record.hash == *hash;
        }
        if state.stat.size != size {
            return false;
        }
        let cached = self.cached_hashes.lock().get(path).copied();
        if let Some((_, actual)) = cached.filter(|&(old_state, _)| old_state == state) {
            return actual == *hash;
        }
        let Ok(Some(actual)) = state.compute_hash(path, || self.is_stopping()) else {
            return false;
        };
        let mut cached_hashes = self.cached_hashes.lock();
        if cached_hashes.len() >= MAX_CACHED_HASH_COUNT {
            cached_hashes.clear();
        }
        cached_hashes.insert(PathBuf::from(path), (state, actual));
        actual == *hash
    }
}
