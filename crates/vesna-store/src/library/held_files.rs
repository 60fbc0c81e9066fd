//! The files that the library reads and serves by hash for another owner: the downloads.
//!
//! The library stores nothing about them but their hashes and trees in its cache. Their owner
//! tells it at each start which they are.

use std::io;
use std::path::Path;
use std::sync::Weak;

use vesna_proto::ContentHash;

use super::Library;
use super::cache::ScannedFile;
use super::file_stat::FileStat;
use super::status::{HeldFile, Observation, Visibility};

/// Tells the library which files are downloads. It may read the library, but not run a command.
pub trait DownloadLookup: Send + Sync {
    /// Returns whether a download has the canonical `path`, even if it was edited, or has `hash`.
    fn is_download(&self, path: &Path, hash: Option<&ContentHash>) -> bool;

    /// Returns whether a download may have `size`, in bytes. A preview hashes only such files.
    fn has_download_size(&self, size: u64) -> bool;

    /// Returns whether the directory `path` came with a download, so that sharing it names its files.
    fn is_download_directory(&self, _path: &Path) -> bool {
        false
    }

    /// Calls `Library::rehash_held_file` for the downloads of `hash`, and returns whether one has it.
    fn rehash_download(&self, _hash: &ContentHash) -> bool {
        false
    }
}

impl Library {
    /// Sets what tells downloads from the user's own files.
    pub(crate) fn set_download_lookup(&self, lookup: Weak<dyn DownloadLookup>) {
        *self.download_lookup.write() = Some(lookup);
    }

    fn query_download_lookup(&self, ask: impl FnOnce(&dyn DownloadLookup) -> bool) -> bool {
        let lookup = self.download_lookup.read().clone();
        // Once the owner is gone, the node is stopping, and no file is known to be the user's own.
        lookup.is_some_and(|lookup| lookup.upgrade().is_none_or(|lookup| ask(&*lookup)))
    }

    pub(super) fn is_download(&self, path: &Path, hash: Option<&ContentHash>) -> bool {
        self.query_download_lookup(|lookup| lookup.is_download(path, hash))
    }

    pub(super) fn has_download_size(&self, size: u64) -> bool {
        self.query_download_lookup(|lookup| lookup.has_download_size(size))
    }

    pub(super) fn is_download_directory(&self, path: &Path) -> bool {
        self.query_download_lookup(|lookup| lookup.is_download_directory(path))
    }

    pub(super) fn rehash_download(&self, hash: &ContentHash) -> bool {
        let lookup = self.download_lookup.read().as_ref().and_then(Weak::upgrade);
        lookup.is_some_and(|lookup| lookup.rehash_download(hash))
    }

    /// Hashes the held file at the canonical `path` on this thread, and returns whether it has `hash`.
    /// It can then be read.
    pub(crate) fn rehash_held_file(&self, path: &Path, hash: ContentHash) -> io::Result<bool> {
        let _trees = self.cache.retain_trees();
        let file = self.read_held_file(path)?;
        let has_hash = file.hash() == hash;
        let mut table = self.table.write();
        let facts = table.find_by_path(path.as_os_str()).map(|slot| &slot.facts);
        if has_hash && let Some(facts) = facts.filter(|facts| facts.held.is_some()) {
            let cached = facts.scanned.clone().filter(|old| old.hash() == hash);
            let file = ScannedFile { stat: file.stat, ..cached.unwrap_or(file) };
            table.insert_scanned_file(file, |facts| facts.observation = Observation::Current);
        }
        drop(table);
        self.append_cache_records();
        self.announce_changes();
        Ok(has_hash)
    }

    /// Lets [`Self::find_file`] find the file at the canonical `path` while it has `hash`, and
    /// serves it by hash until `offered_until_unix_s`. It is hashed if the cache lacks it.
    pub fn hold_file(&self, path: &Path, hash: ContentHash, offered_until_unix_s: Option<u64>) {
        let mut needs_scan = false;
        self.table.write().update_slot(&path.as_os_str().into(), |facts| {
            facts.held = Some(Box::new(HeldFile { hash, offered_until_unix_s }));
            facts.is_download = true;
            needs_scan = facts.get_content().is_none();
        });
        if needs_scan {
            self.schedule.report_change(path);
        }
        self.announce_changes();
    }

    /// Like [`Self::hold_file`], for a file that is known to have `hash`. Its tree is moved from
    /// `tree_path`, unless the library has it already.
    pub(crate) fn hold_verified_file(
        &self,
        path: &Path,
        hash: ContentHash,
        offered_until_unix_s: Option<u64>,
        tree_path: Option<&Path>,
    ) -> io::Result<()> {
        let stat = FileStat::read(path).ok_or(io::ErrorKind::NotFound)?;
        let _trees = self.cache.retain_trees();
        if stat.has_stored_tree() {
            if let Some(tree_path) = tree_path {
                self.cache.install_tree(tree_path, &hash)?;
            } else if !self.cache.get_tree_path(&hash).exists() {
                self.hold_file(path, hash, offered_until_unix_s);
                return Ok(());
            }
        }
        let mut table = self.table.write();
        let facts = table.find_by_path(path.as_os_str()).map(|slot| &slot.facts);
        let cached =
            facts.and_then(|facts| facts.scanned.clone()).filter(|file| file.hash() == hash);
        let file = ScannedFile {
            stat,
            ..cached.unwrap_or_else(|| ScannedFile::new(path.as_os_str().into(), hash, stat))
        };
        table.insert_scanned_file(file, |facts| {
            facts.held = Some(Box::new(HeldFile { hash, offered_until_unix_s }));
            facts.is_download = true;
            facts.observation = Observation::Current;
        });
        drop(table);
        self.append_cache_records();
        self.announce_changes();
        Ok(())
    }

    /// Ends [`Self::hold_file`]. Unless a share has `path`, it soon leaves the cache with its tree.
    pub(crate) fn release_file(&self, path: &Path) {
        self.table.write().update_slot(&path.as_os_str().into(), |facts| facts.held = None);
        self.close_files();
        self.schedule.report_change(path);
        self.request_purge();
        self.announce_changes();
    }

    /// Returns whether an offer by hash that ends at `until_unix_s` holds now.
    pub(crate) fn is_offer_running(&self, until_unix_s: u64) -> bool {
        self.resolve_offer(Visibility::ByHash { until_unix_s }) != Visibility::None
    }
}
