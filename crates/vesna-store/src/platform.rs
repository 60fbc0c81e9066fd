//! File operations, including all those that differ between operating systems.

use std::fs::{self, File, Metadata, OpenOptions};
use std::io;
use std::ops::Range;
#[cfg(unix)]
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;

/// Returns options that open a file for reading and writing, and create it for its owner only.
pub(crate) fn build_private_options() -> OpenOptions {
    let mut options = OpenOptions::new();
    options.read(true).write(true).create(true);
    #[cfg(unix)]
    options.mode(0o600);
    options
}

/// Makes `directory` accessible to its owner only. On Windows, the user's profile already is.
pub(crate) fn restrict_to_owner(directory: &Path) -> io::Result<()> {
    #[cfg(unix)]
    if fs::metadata(directory)?.mode() & 0o077 != 0 {
        fs::set_permissions(directory, fs::Permissions::from_mode(0o700))?;
    }
    Ok(())
}

/// Makes the creation or renaming of `path` survive a power loss.
pub(crate) fn sync_parent(path: &Path) -> io::Result<()> {
    path.parent().map_or(Ok(()), sync_directory)
}

/// Makes the changes to the entries of `directory` survive a power loss.
pub(crate) fn sync_directory(directory: &Path) -> io::Result<()> {
    match cfg!(unix).then(|| File::open(directory)?.sync_all()) {
        // Some network and FUSE file systems cannot flush a directory.
        Some(Err(error)) if error.kind() == io::ErrorKind::InvalidInput => Ok(()),
        result => result.unwrap_or(Ok(())),
    }
}

/// Creates `directory` and its missing ancestors so that they survive a power loss.
pub(crate) fn create_durable_directory(directory: &Path) -> io::Result<()> {
    let missing: Vec<&Path> = directory.ancestors().take_while(|path| !path.exists()).collect();
    fs::create_dir_all(directory)?;
    missing.into_iter().try_for_each(sync_parent)
}

/// Renames `source` to `destination` atomically, or fails if `destination` exists.
pub(crate) fn rename_without_replacing(source: &Path, destination: &Path) -> io::Result<()> {
    let mut source = tempfile::TempPath::try_from_path(source)?;
    source.disable_cleanup(true);
    source.persist_noclobber(destination).map_err(|failure| failure.error)
}

/// Returns the device and the inode number of a file, or zeros where there are none.
pub(crate) fn get_device_and_inode(metadata: &Metadata) -> (u64, u64) {
    cfg_select! {
        unix => (metadata.dev(), metadata.ino()),
        _ => (0, 0),
    }
}

/// Returns the bytes that are free on the file system of `file`, if the system reports them.
pub(crate) fn get_free_space(file: &File) -> Option<u64> {
    cfg_select! {
        unix => {
            let status = rustix::fs::fstatvfs(file).ok().filter(|status| status.f_blocks > 0)?;
            Some(status.f_bavail.saturating_mul(status.f_frsize))
        }
        _ => {
            let _ = file;
            None
        }
    }
}

/// Returns whether the file system marks the file as hidden, whatever its name.
pub(crate) fn has_hidden_attribute(entry: &walkdir::DirEntry) -> bool {
    cfg_select! {
        windows => {
            use std::os::windows::fs::MetadataExt;
            const FILE_ATTRIBUTE_HIDDEN: u32 = 2;
            entry.metadata().is_ok_and(|data| data.file_attributes() & FILE_ATTRIBUTE_HIDDEN != 0)
        }
        _ => {
            let _ = entry;
            false
        }
    }
}

/// Asks the kernel to read `bytes` of `file` in the background. Elsewhere, read-ahead has to do.
pub(crate) fn prefetch_bytes(file: &File, bytes: Range<u64>) {
    cfg_select! {
        target_os = "linux" => {
            if let Some(len) = std::num::NonZeroU64::new(bytes.end.saturating_sub(bytes.start)) {
                let _ = rustix::fs::fadvise(file, bytes.start, Some(len), rustix::fs::Advice::WillNeed);
            }
        }
        _ => {
            let _ = (file, bytes);
        }
    }
}
