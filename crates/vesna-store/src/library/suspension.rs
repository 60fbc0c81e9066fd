//! Stops serving a path while its withdrawal waits for the transaction of another command.
//!
//! A suspension changes no status and no row. Serving checks it last, so the other command can
//! neither see it nor end it.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use super::Library;
use super::cache::ScannedFile;
use super::file_table::FileTable;

pub(super) struct SuspendedPath {
    root: PathBuf,
    /// Whether the withdrawal will exclude the contents below `root` in other paths too.
    covers_copies: bool,
}

/// The result of [`Library::suspend_path`], which ends when this is dropped.
#[must_use]
pub struct Suspension {
    library: Arc<Library>,
    paths: Vec<Arc<SuspendedPath>>,
}

impl Drop for Suspension {
    fn drop(&mut self) {
        let is_own = |path: &Arc<_>| self.paths.iter().any(|own| Arc::ptr_eq(own, path));
        self.library.table.write().suspended_paths.retain(|path| !is_own(path));
    }
}

impl Library {
    /// Stops serving the files that [`Self::remove_displayed_path`] would withdraw for `path`. It
    /// waits for no transaction, but reads the disk.
    pub fn suspend_path(self: &Arc<Self>, path: &Path) -> Suspension {
        let rules = self.get_rules();
        let mut paths = Vec::new();
        for root in self.resolve_displayed_path(path) {
            let covers_copies =
                rules.iter_enclosing_shares(&root).any(|share| share.is_file || share.path != root);
            paths.push(Arc::new(SuspendedPath { root, covers_copies }));
        }
        self.table.write().suspended_paths.extend(paths.iter().cloned());
        Suspension { library: self.clone(), paths }
    }
}

impl FileTable {
    pub(super) fn is_suspended(&self, file: &ScannedFile) -> bool {
        let hash = file.hash();
        self.suspended_paths.iter().any(|suspended| {
            let is_covered = |path: &Path| path.starts_with(&suspended.root);
            is_covered(file.path())
                || (suspended.covers_copies
                    && self.find_by_hash(&hash).any(|slot| is_covered(slot.path())))
        })
    }
}
