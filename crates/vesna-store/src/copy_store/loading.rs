//! Builds the index from the files in the directory.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{fs, io};

use vesna_proto::mirror::CopyState;
use vesna_proto::{ContentHash, FileInfo, Resume};

use super::copy_file::{CopyFile, CopyId};
use super::index::PartialCopy;
use super::key_table::BUCKET_COUNT;
use super::{CopyDescription, CopyStore};
use crate::directory::list_content_files;
use crate::error::IoResultExt;
use crate::platform;

impl CopyStore {
    /// Creates the directory, or reads its copies until `is_stopping`. Call it before any write.
    ///
    /// A truncated copy becomes a partial one. It skips the copies that cannot be read for now, that
    /// are under another key, or that a newer version wrote.
    pub fn load(&self, is_stopping: &AtomicBool) -> io::Result<()> {
        platform::create_durable_directory(self.path())?;
        // `load_new_files` tries the unreadable files again.
        let _ = self.load_files(list_copy_ids(self.path())?, is_stopping);
        Ok(())
    }

    /// Returns whether the directory at `path` has the file of any copy.
    pub(crate) fn has_copy_files(path: &Path) -> io::Result<bool> {
        Ok(!list_copy_ids(path)?.is_empty())
    }

    /// Returns whether the directory has a copy that the key of this store opens.
    pub(crate) fn has_readable_file(&self) -> bool {
        let is_readable =
            |id| CopyFile::load_description(&self.directory, id).is_ok_and(|it| it.is_some());
        list_copy_ids(self.path()).unwrap_or_default().into_iter().any(is_readable)
    }

    /// Loads the files that were unreadable, or that have appeared with a disk that was absent.
    /// Returns the last I/O error, after which an unknown file remains.
    pub(crate) fn load_new_files(&self) -> io::Result<()> {
        let mut ids = list_copy_ids(self.path())?;
        self.remove_loaded_ids(&mut ids);
        ids.retain(|id| {
            !self.pending_deletions.lock().contains_key(id) && !self.foreign_ids.lock().contains(id)
        });
        if ids.is_empty() {
            return self.load_files(ids, &AtomicBool::new(false));
        }
        let result = self.load_files(ids.clone(), &AtomicBool::new(false));
        let unknown_count = ids.len();
        self.remove_loaded_ids(&mut ids);
        let has_changed = ids.len() < unknown_count;
        self.external_change_count.fetch_add(has_changed.into(), Ordering::Relaxed);
        result
    }

    /// Sorts `ids`, and removes those that are in the index, without a second list of all.
    fn remove_loaded_ids(&self, ids: &mut Vec<CopyId>) {
        ids.sort_unstable();
        ids.dedup();
        let mut is_loaded = vec![false; ids.len()];
        for id in (0..BUCKET_COUNT).flat_map(|bucket| self.index.read().list_ids(bucket)) {
            ids.binary_search(&id).into_iter().for_each(|index| is_loaded[index] = true);
        }
        let mut is_loaded = is_loaded.into_iter();
        ids.retain(|_| is_loaded.next() == Some(false));
    }

    /// Adds the files `ids` to the index, and returns the last I/O error.
    fn load_files(&self, ids: Vec<CopyId>, is_stopping: &AtomicBool) -> io::Result<()> {
        let (mut partials, mut result) = (Vec::new(), Ok(()));
        for id in ids.into_iter().take_while(|_| !is_stopping.load(Ordering::Relaxed)) {
            let is_kept = match CopyFile::load_description(&self.directory, id) {
                Ok(None) => {
                    self.foreign_ids.lock().insert(id);
                    true
                }
                Ok(Some(CopyDescription {
                    file,
                    state: CopyState::Partial,
                    is_damaged,
                    owner_data,
                    ..
                })) => {
                    partials.push((id, file, is_damaged, owner_data));
                    true
                }
                Ok(Some(CopyDescription { file, owner_data, .. }))
                    if self.has_intact_file(&file.hash) =>
                {
                    self.merge_owner_data(&file.hash, owner_data);
                    self.pending_deletions.lock().insert(id, file.hash);
                    true
                }
                Ok(Some(mut description)) => {
                    if self.ignores_stored_state
                        || self.pending_hides.lock().contains(&description.file.hash)
                    {
                        description.state = CopyState::Hidden;
                    }
                    self.remove_from_index(&description.file.hash);
                    self.insert_complete(id, description);
                    true
                }
                // The file ends before its first chunk.
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => false,
                Err(error) if error.kind() == io::ErrorKind::NotFound => true,
                Err(error) => {
                    result = Err(error);
                    true
                }
            };
            if !is_kept {
                let _ = fs::remove_file(self.directory.get_path(id));
            }
        }
        // These are read in full, so the complete copies do not wait for them.
        for (id, FileInfo { hash, size, .. }, is_damaged, owner_data) in partials {
            if self.has_whole_file(&hash) || (!is_damaged && self.get_description(&hash).is_some())
            {
                self.pending_deletions.lock().insert(id, hash);
            } else if let Ok(file) = CopyFile::open(&self.directory, id, size) {
                let resume = Resume { size, verified: file.find_chunks(is_stopping) };
                self.remove_from_index(&hash);
                let partial = PartialCopy { id: Some(id), resume, is_damaged, owner_data };
                self.index.write().insert_partial(hash, partial);
            }
        }
        let _ = self.unlink_pending(|_, _| true);
        result
    }

    /// Returns whether every chunk of the complete copy of `hash` opens, so that it needs no duplicate.
    fn has_intact_file(&self, hash: &ContentHash) -> bool {
        let found = self.index.read().find_complete_file(hash);
        let file = found.and_then(|(id, size)| self.open_whole_file(id, size).ok());
        file.is_some_and(|file| file.find_chunks(&AtomicBool::new(false)).count_absent() == 0)
    }

    /// Applies `keeps_min_owner_data` to the copy of `hash`, whose duplicate has `owner_data`.
    fn merge_owner_data(&self, hash: &ContentHash, owner_data: u64) {
        if let Some(copy) = self.get_description(hash).filter(|_| self.keeps_min_owner_data)
            && owner_data < copy.owner_data
            && self.commit_copies(&[CopyDescription { owner_data, ..copy }]).is_ok()
        {
            self.external_change_count.fetch_add(1, Ordering::Relaxed);
        }
    }
}

/// Returns the names of the copies in the directory at `path`, or none if it does not exist.
pub(super) fn list_copy_ids(path: &Path) -> io::Result<Vec<CopyId>> {
    // `list_content_files` takes an unreadable directory for an empty one.
    fs::read_dir(path).allow_missing()?;
    Ok(list_content_files(path).filter_map(|path| CopyId::from_path(&path)).collect())
}
