//! Finds the copies of a content that a share has, and that no scan has hashed yet.

use std::collections::{HashMap, HashSet};
use std::path::PathBuf;

use vesna_proto::ContentHash;

use super::walk::{Item, walk_tree};
use super::{Library, compute_file_hash};

impl Library {
    /// Passes `report_copy` each file in a share that has one of the hashes of `sizes_by_hash`, and
    /// that the cache lacks. It walks all shares, and reads only uncached files of those sizes.
    pub fn find_unindexed_copies(
        &self,
        sizes_by_hash: &HashMap<ContentHash, u64>,
        mut report_copy: impl FnMut(ContentHash, PathBuf),
    ) {
        let sizes: HashSet<u64> = sizes_by_hash.values().copied().collect();
        if sizes.is_empty() {
            return;
        }
        let rules = self.get_rules();
        let is_cancelled = || self.schedule.is_stopping();
        let roots = rules.iter_shares().map(|share| &share.path);
        for root in roots.filter(|root| rules.iter_enclosing_shares(root).count() == 1) {
            for item in walk_tree(&rules, root, &|_| false).take_while(|_| !is_cancelled()) {
                let Item::File(path, stat) = item else { continue };
                let table = self.table.read();
                let cached =
                    table.find_by_path(path.as_os_str()).and_then(|slot| slot.facts.get_content());
                let is_cached = cached.is_some_and(|file| file.stat.state() == stat.state());
                drop(table);
                if sizes.contains(&stat.size)
                    && !is_cached
                    && let Ok(hash) = compute_file_hash(&path, is_cancelled)
                    && sizes_by_hash.contains_key(&hash)
                {
                    report_copy(hash, path);
                }
            }
        }
    }
}
