//! Keeps the scan's cache and the trees in step with the file table.

use std::collections::HashMap;
use std::ffi::OsString;
use std::path::Path;
use std::{fs, io};

use vesna_proto::ContentHash;

use super::Library;
use super::cache::Record;
use super::file_table::FileTable;
use super::log::MAX_BATCH_LEN;
use crate::directory::{TREE_DIRECTORY, list_content_files};
use crate::error::IoResultExt;
use crate::tree_file::TreeFile;
use crate::{Error, platform};

impl Library {
    /// Appends the file table's changes to the log. While that is being rewritten, they wait.
    pub(super) fn append_cache_records(&self) {
        let Some(mut log) = self.cache.log.try_lock() else { return };
        let records = self.table.write().take_unsaved_records();
        if let Err(error) = records.chunks(MAX_BATCH_LEN).try_for_each(|batch| log.append(batch)) {
            tracing::warn!(cause = %error.kind(), "cannot write the library index");
            log.invalidate();
        }
    }

    /// Rewrites the log if it is incomplete or has too many obsolete records. With
    /// `erases_names`, one is too many.
    pub(super) fn compact_cache(&self, erases_names: bool) -> io::Result<()> {
        self.append_cache_records();
        let mut log = self.cache.log.lock();
        if !log.is_rewrite_due(self.table.read().scanned_count(), erases_names) {
            return Ok(());
        }
        let file_terms = FileTable::collect_file_terms(&self.table);
        log.rewrite(self.iter_table(None, |table, slot| {
            let terms = table.find_file_id(&slot.path).and_then(|id| file_terms.get(id));
            Some(Record::Insert(slot.facts.scanned.clone()?, terms.unwrap_or_default().to_vec()))
        }))
    }

    /// Deletes the trees of the contents that have left the file table, unless a file is being hashed.
    pub(super) fn delete_unused_trees(&self) {
        let Some(_guard) = self.cache.tree_lock.try_write() else { return };
        let hashes = self.table.write().take_dropped_hashes();
        hashes.iter().for_each(|hash| self.delete_tree_if_unused(hash));
    }

    /// Deletes the tree of `hash` unless a scanned file has it. A file with that content which is
    /// being hashed just now is hashed again.
    pub(crate) fn delete_tree_if_unused(&self, hash: &ContentHash) {
        if !self.table.read().has_scanned_content(hash) {
            let _ = fs::remove_file(self.cache.get_tree_path(hash));
        }
    }

    /// Returns when no power loss would leave the name or the tree of a deleted download in the
    /// cache. Its time grows with the library. A cache that cannot be rewritten, as on a full disk,
    /// is deleted, and written again when there is space.
    pub fn erase_deleted_files(&self) -> Result<(), Error> {
        let path = self.directory.path();
        self.compact_cache(true)
            .or_else(|_| self.cache.log.lock().delete_file())
            .and_then(|()| platform::sync_directory(&path.join(TREE_DIRECTORY)).allow_missing())
            .map(drop)
            .add_context("write in", path)
    }

    /// Deletes the trees that a crash left without a file, and forgets the files that it left
    /// without a tree.
    pub(super) fn check_trees(&self) {
        let Some(_guard) = self.cache.tree_lock.try_write() else { return };
        let tree_directory = self.directory.path().join(TREE_DIRECTORY);
        let mut is_used_by_name: HashMap<OsString, bool> = list_content_files(&tree_directory)
            .filter_map(|path| Some((path.file_name()?.to_owned(), false)))
            .collect();
        let files = self.iter_slots(None, |slot| {
            let file = slot.facts.scanned.as_ref().filter(|file| file.stat.has_stored_tree())?;
            Some((file.path.clone(), file.hash(), file.stat.size))
        });
        for (path, hash, size) in files {
            let tree_path = self.cache.get_tree_path(&hash);
            let is_complete = fs::metadata(&tree_path)
                .is_ok_and(|metadata| metadata.len() == TreeFile::get_complete_len(size));
            match tree_path.file_name().and_then(|name| is_used_by_name.get_mut(name)) {
                Some(is_used) if is_complete => *is_used = true,
                _ => self.report_corruption(Path::new(&path)),
            }
        }
        for (name, _) in is_used_by_name.into_iter().filter(|&(_, is_used)| !is_used) {
            let _ = fs::remove_file(tree_directory.join(name));
        }
    }
}
