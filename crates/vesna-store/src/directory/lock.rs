//! The lock file, which admits one process and tells it of a wipe.
//!
//! The file is empty until a wipe extends it to one zero byte. That needs neither the lock nor free space, and the
//! holder of the lock sees it through its own descriptor even after the file is deleted.

use std::fs::{File, TryLockError};
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use positioned_io::ReadAt;

use crate::error::IoResultExt;
use crate::{Error, platform};

/// The file's name. It also marks a data directory, so that no scan enters one.
pub(crate) const LOCK_FILE: &str = "vesna.lock";

pub(super) struct LockFile {
    file: File,
    is_released: AtomicBool,
}

impl LockFile {
    pub(super) fn acquire(directory: &Path) -> Result<Self, Error> {
        let path = directory.join(LOCK_FILE);
        let file = platform::build_private_options().open(&path).add_context("open", &path)?;
        match file.try_lock() {
            Ok(()) => Ok(Self { file, is_released: AtomicBool::new(false) }),
            Err(TryLockError::WouldBlock) => Err(Error::Locked { path: directory.to_owned() }),
            Err(TryLockError::Error(cause)) => Err(cause).add_context("lock", &path),
        }
    }

    pub(super) fn has_wipe_mark(&self) -> bool {
        is_wipe_mark(&self.file)
    }

    pub(super) fn clear_wipe_mark(&self) -> io::Result<()> {
        if self.has_wipe_mark() {
            self.file.set_len(0)?;
            self.file.sync_all()?;
        }
        Ok(())
    }

    pub(super) fn release(&self) {
        self.is_released.store(true, Ordering::SeqCst);
        let _ = self.file.unlock();
    }

    /// Fails once the lock is released, since the directory may then have another owner.
    pub(super) fn check_held(&self) -> io::Result<()> {
        if self.is_released.load(Ordering::SeqCst) {
            return Err(io::Error::other("the node has stopped"));
        }
        Ok(())
    }
}

/// Unlocks explicitly, because a child process holds a copy of the descriptor until it executes.
impl Drop for LockFile {
    fn drop(&mut self) {
        self.release();
    }
}

pub(super) fn set_wipe_mark(directory: &Path) -> io::Result<()> {
    let file = platform::build_private_options().open(directory.join(LOCK_FILE))?;
    if !is_wipe_mark(&file) {
        file.set_len(0)?;
    }
    file.set_len(1)
}

pub(super) fn has_wipe_mark(directory: &Path) -> bool {
    File::open(directory.join(LOCK_FILE)).is_ok_and(|file| is_wipe_mark(&file))
}

/// Any other content is damage. On Windows, only the holder of the lock can read the byte.
fn is_wipe_mark(file: &File) -> bool {
    let mut byte = [0];
    file.metadata().is_ok_and(|metadata| metadata.len() == 1)
        && (file.read_exact_at(0, &mut byte).is_err() || byte == [0])
}
