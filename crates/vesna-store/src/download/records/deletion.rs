//! Deletes the file of a download, for Delete and for the wipe.
//!
//! Delete unlinks each file directly after checking it, and then erases its record in memory. Its
//! rows stay until [`DownloadRecords::commit_removals`] has flushed the directories of the whole command.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use vesna_downloads::{Deletion, Presence, RETRACTED_SUFFIX};
use vesna_proto::ContentHash;

use super::record::resolve_parent;
use super::state::{Edit, TrackedRecord};
use super::trash::find_trashed_files;
use super::{DayCount, DownloadOrigin, DownloadRecord, DownloadRecords, Tombstone};
use crate::error::IoResultExt;
use crate::{Changeset, Error, platform};

/// A deletion or the end of an offer that is in effect, and is not yet stored.
#[derive(Default)]
pub(in crate::download) struct UnstoredRemoval {
    edits: Box<[Edit]>,
    /// The path whose directory is flushed first, and the entry that is restored after a failure.
    erased: Option<(PathBuf, Box<TrackedRecord>)>,
    /// The canonical paths whose entries the library must erase.
    library_paths: Vec<PathBuf>,
    /// The tombstone of a download whose path may have had another file, or none. The wipe needs it
    /// if the saved file is in a trash.
    missing: Option<Box<Tombstone>>,
}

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
        self.remove_directories(path);
        self.flush_deletion(path, flush_directory)
    }

    fn remove_directories(&self, path: &Path) {
        if self.origin != DownloadOrigin::Found {
            let mut directories = path.ancestors().skip(1).take(self.directory_count);
            let _ = directories.try_for_each(|path| fs::remove_dir(path).allow_missing().map(drop));
        }
    }

    /// Calls `flush` for the directories above `path`, until one exists. Another deletion may have
    /// removed the others, and need not have flushed that yet.
    fn flush_deletion<'a, E>(
        &self,
        path: &'a Path,
        flush: impl FnMut(&'a Path) -> Result<Option<()>, E>,
    ) -> Result<(), E> {
        if self.origin == DownloadOrigin::Found {
            return Ok(());
        }
        let directories = path.ancestors().skip(1).take(self.directory_count + 1);
        directories.map(flush).find_map(Result::transpose).unwrap_or(Ok(()))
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
    ) -> Result<UnstoredRemoval, Error> {
        let Some(entry) = self.get_entry(path).filter(|entry| entry.record.hash == *hash) else {
            return Ok(UnstoredRemoval::default());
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
        let mut library_paths = self.list_former_paths(path);
        let _writer = self.writer.read();
        if self.get_entry(path).is_none_or(|current| current.record.hash != *hash) {
            return Ok(UnstoredRemoval::default());
        }
        if has_file {
            fs::remove_file(path).allow_missing().add_context("delete", path)?;
        }
        record.remove_directories(path);
        let edits = self.list_erasures(path, &canonical_path, &entry);
        self.apply_edits(edits.clone());
        self.update_held_file(Some((path, &entry)), None);
        library_paths.retain(|former_path| is_absent(former_path));
        library_paths.extend((record.origin != DownloadOrigin::Found).then_some(canonical_path));
        library_paths.iter().for_each(|path| self.library.report_deleted_file(path));
        self.library.delete_tree_if_unused(hash);
        let missing = Tombstone::from_record(self.state.read().key, path, record)
            .filter(|_| !has_file || deletion != Deletion::Checked)
            .filter(|_| entry.presence != Presence::DiskAbsent)
            .map(Box::new);
        let erased = Some((path.to_owned(), Box::new(entry)));
        Ok(UnstoredRemoval { edits: edits.into(), erased, library_paths, missing })
    }

    /// Flushes each directory of `removals` once, stores them in one transaction, and returns the
    /// result of each. One that fails gets its record back, so that the user can repeat it.
    pub(in crate::download) fn commit_removals(
        &self,
        removals: Vec<UnstoredRemoval>,
    ) -> Vec<Result<(), Arc<Error>>> {
        let mut flush_results = HashMap::new();
        let mut results = Vec::from_iter(removals.iter().map(|removal| {
            let Some((path, entry)) = &removal.erased else { return Ok(()) };
            entry.record.flush_deletion(path, |directory| {
                let flush = || flush_directory(directory).map_err(Arc::new);
                flush_results.entry(directory).or_insert_with(flush).clone()
            })
        }));
        let missing = removals.iter().filter_map(|removal| removal.missing.as_deref());
        let trashed = find_trashed_files(missing, || self.is_stopping());
        let trashed_edits = Vec::from_iter(
            (trashed.iter().flat_map(|found| &found.tombstones))
                .map(|&tombstone| Edit::PutTombstone(tombstone.clone(), DayCount::new(0))),
        );
        let writer = self.writer.write();
        self.apply_edits(trashed_edits.clone());
        let state = self.state.read();
        let flushed = removals.iter().zip(&results).filter(|(_, result)| result.is_ok());
        let edits = flushed.flat_map(|(removal, _)| &removal.edits).chain(&trashed_edits);
        // Another download may have taken a path since its deletion, and has stored its own row.
        let mut changes = Changeset::default();
        for edit in edits.filter(|edit| !state.is_superseded(edit)) {
            edit.add_changes(&self.directory, &mut changes);
        }
        drop(state);
        let commit_result = self.directory.commit(changes).map_err(Arc::new);
        let mut library_paths = HashSet::new();
        for (removal, result) in removals.iter().zip(&mut results) {
            if result.is_ok() && !removal.edits.is_empty() {
                *result = commit_result.clone();
            }
            if result.is_ok() {
                let ended_offers =
                    removal.edits.iter().filter(|edit| matches!(edit, Edit::EndOffer(_)));
                self.apply_edits(ended_offers.cloned());
                library_paths.extend(removal.library_paths.iter().map(PathBuf::as_path));
            } else if let Some((path, entry)) = &removal.erased
                && self.get_entry(path).is_none()
            {
                self.apply_edits([Edit::Put(path.clone(), TrackedRecord::clone(entry))]);
                self.update_held_file(None, Some((path, entry)));
            }
        }
        library_paths.retain(|path| !self.state.read().has_record(path) || is_absent(path));
        drop(writer);
        if !library_paths.is_empty()
            && let Err(error) = self.library.erase_deleted_entries(&library_paths).map_err(Arc::new)
        {
            for (removal, result) in removals.iter().zip(&mut results) {
                if result.is_ok() && !removal.library_paths.is_empty() {
                    *result = Err(error.clone());
                }
            }
        }
        results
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

    /// Ends the offer of the download of `hash` at `path`. Its record stays.
    pub(in crate::download) fn end_offer(
        &self,
        path: &Path,
        hash: &ContentHash,
    ) -> UnstoredRemoval {
        let _writer = self.writer.write();
        let is_offered =
            |entry: &TrackedRecord| entry.record.hash == *hash && entry.offer_end_unix_s.is_some();
        let Some(entry) = self.get_entry(path).filter(is_offered) else {
            return UnstoredRemoval::default();
        };
        // The offer ends even if that cannot be stored.
        self.library.hold_file(entry.record.canonical_path.as_deref().unwrap_or(path), *hash, None);
        UnstoredRemoval { edits: [Edit::EndOffer(path.to_owned())].into(), ..Default::default() }
    }
}

/// Returns `None` if `directory` does not exist.
fn flush_directory(directory: &Path) -> Result<Option<()>, Error> {
    platform::sync_directory(directory).allow_missing().add_context("delete in", directory)
}

fn is_absent(path: &Path) -> bool {
    path.symlink_metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound)
}
