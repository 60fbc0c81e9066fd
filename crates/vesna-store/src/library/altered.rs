//! The completed downloads whose content was found to differ from their hash.

use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;

use super::entry::Stamp;

/// A shared list of altered files. It holds no name, and stops matching a file that changes again.
#[derive(Clone, Default)]
pub struct AlteredDownloads(Arc<Mutex<Vec<Stamp>>>);

impl AlteredDownloads {
    /// Returns whether the file at `path` is listed. It reads the disk unless the list is empty.
    pub fn contains(&self, path: &Path) -> bool {
        let is_empty = self.0.lock().is_empty();
        let is_listed = |stamp: Stamp| self.0.lock().iter().any(|it| it.state() == stamp.state());
        !is_empty && Stamp::read(path).is_some_and(is_listed)
    }

    pub(super) fn insert(&self, stamp: Stamp) {
        let mut stamps = self.0.lock();
        stamps.retain(|other| other.state() != stamp.state());
        stamps.push(stamp);
    }
}
