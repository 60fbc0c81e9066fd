//! Finds the copies of a content that a share has, and that no scan has hashed yet.

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;

use vesna_proto::ContentHash;
use walkdir::{DirEntry, WalkDir};

use super::entry::Stamp;
use super::fingerprint::Subject;
use super::{Library, compute_file_hash, rules};

impl Library {
    /// Returns whether a share withholds each new file with `hash`.
    pub fn is_content_restricted(&self, hash: ContentHash) -> bool {
        !self.index.restrictions.read().find_restrictions(Subject::Content(hash)).is_empty()
    }

    /// Passes `report_copy` each shared file that has one of the hashes of `sizes_by_hash`, and that
    /// the index lacks. It walks all shares, and reads only unindexed files of those sizes.
    pub fn find_unindexed_copies(
        &self,
        sizes_by_hash: &HashMap<ContentHash, u64>,
        mut report_copy: impl FnMut(ContentHash, PathBuf),
    ) {
        let (policy, sizes) = (self.get_policy(), HashSet::<_>::from_iter(sizes_by_hash.values()));
        let is_cancelled = || self.schedule.lock().is_stopping;
        for share in policy.shares().iter().filter(|_| !sizes.is_empty()) {
            let is_included = |entry: &DirEntry| match entry.file_type().is_dir() {
                true => !rules::is_data_directory(entry.path()),
                false => entry.depth() == 0 || share.all_files || rules::is_recording(entry.path()),
            };
            let entries = WalkDir::new(&share.path).into_iter().filter_entry(is_included).flatten();
            for path in entries.map(DirEntry::into_path).take_while(|_| !is_cancelled()) {
                if Stamp::read(&path).is_some_and(|stamp| sizes.contains(&stamp.size))
                    && policy.is_shared(&path)
                    && !self
                        .index
                        .get_entry(path.as_os_str())
                        .is_some_and(|entry| entry.is_unchanged_on_disk())
                    && let Ok(hash) = compute_file_hash(&path, is_cancelled)
                    && sizes_by_hash.contains_key(&hash)
                {
                    report_copy(hash, path);
                }
            }
        }
    }
}
