//! Deletes the file of a download, for Delete and for the wipe.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use vesna_downloads::{Deletion, Presence, RETRACTED_SUFFIX};
use vesna_proto::ContentHash;

use super::record::resolve_parent;
use super::state::{Edit, TrackedRecord};
use super::{DayCount, DownloadOrigin, DownloadRecord, DownloadRecords, Tombstone};
use crate::error::IoResultExt;
use crate::{Error, platform};

impl DownloadRecord {
    /// Returns whether `deletion` unlinks a file at `path`, or fails if it must leave one.
    pub(super) fn check_deletion(
        &self,
        path: &Path,
        deletion: Deletion,
        is_cancelled: impl Fn() -> bool,
    ) -> Result<bool, Error> {
        if self.origin == DownloadOrigin::Found {
            return Ok(false);
        }
        let state = match (self.read_state(path), deletion) {
            (Err(Presence::Gone), _) | (Err(Presence::DiskAbsent), Deletion::Forced) => {
                return Ok(false);
            }
            (_, Deletion::Forced) => return Ok(true),
            (Err(Presence::DiskAbsent), _) => {
                return Err(Error::DownloadDiskAbsent { path: path.to_owned() });
            }
            (Ok(state), _) if state.stat.size == self.size => state,
            _ => return Err(Error::DownloadChanged { path: path.to_owned() }),
        };
        let is_verified =
            self.verified_stat == Some(state.stat) && state.stat.detects_every_write();
        if !is_verified
            && state.compute_hash(path, is_cancelled).add_context("read", path)? != Some(self.hash)
        {
            return Err(Error::DownloadChanged { path: path.to_owned() });
        }
        if deletion == Deletion::Checked && self.is_unproven(state) {
            return Err(Error::DownloadOriginUnknown { path: path.to_owned() });
        }
        Ok(true)
    }

    /// Durably removes those directories above `path` that came with the download, and are empty.
    pub(super) fn remove_empty_directories(&self, path: &Path) -> Result<(), Error> {
        if self.origin == DownloadOrigin::Found {
            return Ok(());
        }
        let directories = path.ancestors().skip(1).take(self.directory_count);
        let is_removed = |directory: &&Path| fs::remove_dir(directory).allow_missing().is_ok();
        let topmost = directories.take_while(is_removed).last();
        // Another deletion may have removed the parent, and flushes that itself.
        let result = platform::sync_parent(topmost.unwrap_or(path));
        result.allow_missing().map(drop).add_context("delete", path)
    }
}

impl DownloadRecords {
    /// Deletes the download of `hash` at `path` and its record. Of the user's own file, it erases
    /// only the record. It reads the disk.
    pub(in crate::download) fn delete_file(
        &self,
        path: &Path,
        hash: &ContentHash,
        deletion: Deletion,
    ) -> Result<(), Error> {
        let Some(entry) = self.get_entry(path).filter(|entry| entry.record.hash == *hash) else {
            return Ok(());
        };
        let record = &entry.record;
        // Another file may have taken the path of one that is gone.
        let has_file = entry.erased_at.is_none()
            && record.check_deletion(path, deletion, || self.is_stopping()).inspect_err(
                |error| {
                    if matches!(error, Error::DownloadChanged { .. }) {
                        self.verify_file(path, hash);
                    }
                },
            )?;
        let canonical_path = record.canonical_path.clone().unwrap_or_else(|| resolve_parent(path));
        let former_paths = self.list_former_paths(path);
        let writer = self.writer.lock();
        if self.get_entry(path).is_none_or(|current| current.record.hash != *hash) {
            return Ok(());
        }
        if has_file {
            fs::remove_file(path).allow_missing().add_context("delete", path)?;
        }
        record.remove_empty_directories(path)?;
        self.commit_edits(&writer, self.list_erasures(path, &canonical_path, &entry))?;
        self.update_held_file(Some((path, &entry)), None);
        self.library.delete_tree_if_unused(hash);
        drop(writer);
        if record.origin == DownloadOrigin::Found {
            return Ok(());
        }
        for former_path in former_paths.iter().filter(|former_path| is_absent(former_path)) {
            self.library.erase_deleted_file(former_path)?;
        }
        self.library.erase_deleted_file(&canonical_path)
    }

    /// Returns the canonical paths under which the library lists the download at `path`, and that
    /// now have no file or another download, as after an edition has renamed it. Only its own top
    /// directory counts, since its file proves that this disk is present. It reads the disk.
    pub fn list_former_paths(&self, path: &Path) -> Vec<PathBuf> {
        let Some(TrackedRecord { record, .. }) = self.get_entry(path) else { return Vec::new() };
        let canonical_path = record.canonical_path.as_deref().unwrap_or(path);
        let Some(directory) =
            canonical_path.ancestors().skip(1).take(record.directory_count).last()
        else {
            return Vec::new();
        };
        let title =
            directory.file_name().and_then(|name| name.to_str()?.strip_suffix(RETRACTED_SUFFIX));
        let directory = title.map_or(directory.to_owned(), |title| directory.with_file_name(title));
        let has_other_download = |former_path: &Path| {
            self.get_download(former_path).is_some_and(|other| {
                other.hash != record.hash && other.presence == Presence::Present
            })
        };
        let mut paths = self.library.list_own_paths(&record.hash);
        paths.retain(|former_path| {
            former_path != canonical_path
                && former_path.starts_with(&directory)
                && record.origin != DownloadOrigin::Found
                && record.read_state(path).is_ok()
                && (is_absent(former_path) || has_other_download(former_path))
        });
        paths
    }

    /// Returns the edits that leave nothing of `entry`, unless a share has a copy of its content.
    fn list_erasures(
        &self,
        path: &Path,
        canonical_path: &Path,
        entry: &TrackedRecord,
    ) -> Vec<Edit> {
        let (key, record) = (self.state.read().key, &entry.record);
        let mut edits = vec![Edit::Remove(path.to_owned())];
        let Some(tombstone) = Tombstone::from_record(key, path, record) else { return edits };
        edits.push(Edit::RemoveTombstone(tombstone));
        let has_pending_copy = self.library.list_scanned_paths(&record.hash).iter().any(|copy| {
            copy != canonical_path
                && !self.state.read().has_record(copy)
                && !self.is_accepted(copy, &record.hash)
        });
        if has_pending_copy {
            edits.push(Edit::PutTombstone(Tombstone::from_content(key, record), DayCount::new(0)));
        }
        edits
    }

    /// Durably ends the offer of the download of `hash` at `path`. Its record stays.
    pub(in crate::download) fn end_offer(
        &self,
        path: &Path,
        hash: &ContentHash,
    ) -> Result<(), Error> {
        let writer = self.writer.lock();
        let is_offered =
            |entry: &TrackedRecord| entry.record.hash == *hash && entry.offer_end_unix_s.is_some();
        let Some(entry) = self.get_entry(path).filter(is_offered) else { return Ok(()) };
        // The offer ends even if that cannot be stored.
        self.library.hold_file(entry.record.canonical_path.as_deref().unwrap_or(path), *hash, None);
        self.commit_edits(&writer, vec![Edit::EndOffer(path.to_owned())])
    }
}

fn is_absent(path: &Path) -> bool {
    path.symlink_metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound)
}
