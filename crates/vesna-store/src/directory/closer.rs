//! Ends a node's ownership of its data directory, whichever threads still have a clone of it.

use std::io;
use std::sync::{Arc, Weak};

use super::{DataDirectory, Inner};

/// Closes a [`DataDirectory`], and does not keep it open. The remaining clones of a closed directory
/// fail to write a document or the database.
#[derive(Clone)]
pub struct DirectoryCloser(Weak<Inner>);

impl DirectoryCloser {
    /// Waits for the running writes, and releases the directory's lock.
    pub fn close_directory(&self) {
        if let Some(inner) = self.0.upgrade() {
            let mut database = inner.database.lock();
            let _write_guard = inner.write_lock.lock();
            database.close();
            inner.lock_file.release();
        }
    }

    /// Releases the lock without waiting for the running writes. Only a wipe may follow.
    pub fn abandon_directory(&self) {
        self.0.upgrade().inspect(|inner| inner.lock_file.release());
    }
}

impl DataDirectory {
    /// Returns the closer of this directory and of all its clones.
    pub fn create_closer(&self) -> DirectoryCloser {
        DirectoryCloser(Arc::downgrade(&self.0))
    }

    /// Fails if the directory is closed.
    pub(crate) fn check_open(&self) -> io::Result<()> {
        self.0.lock_file.check_held()
    }
}
