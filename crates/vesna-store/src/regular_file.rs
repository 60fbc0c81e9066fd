//! Opens a file of the library without leaving the directory that was shared.

use std::fs::File;
use std::io;
use std::path::Path;

/// Opens the regular file at the canonical `path`, and fails if a name in it has become a link.
pub(crate) fn open_regular_file(path: &Path) -> io::Result<File> {
    let file = preserve_access_time(open_without_links(path)?);
    if file.metadata()?.is_file() { Ok(file) } else { Err(io::ErrorKind::InvalidInput.into()) }
}

/// Opens `path` like [`File::open`], but its reads do not count for [`has_been_read`].
pub(crate) fn open_untracked(path: &Path) -> io::Result<File> {
    File::open(path).map(preserve_access_time)
}

/// Only Linux has that flag, and refuses it for another user's file, which is no download.
fn preserve_access_time(file: File) -> File {
    #[cfg(target_os = "linux")]
    {
        use rustix::fs::{OFlags, fcntl_getfl, fcntl_setfl};
        let _ = fcntl_getfl(&file).and_then(|flags| fcntl_setfl(&file, flags | OFlags::NOATIME));
    }
    file
}

/// Returns whether the access time shows that another program has read the file at `path` since it
/// was written. On other systems than Linux, the node's own reads would look the same.
pub fn has_been_read(path: &Path) -> bool {
    let compare_times = || {
        let metadata = path.symlink_metadata()?;
        io::Result::Ok(metadata.accessed()? > metadata.modified()?)
    };
    cfg!(target_os = "linux") && compare_times().unwrap_or(false)
}

/// Without `openat2`, each name is opened relative to the one before it, so no rename in between
/// can redirect it.
#[cfg(unix)]
fn open_without_links(path: &Path) -> io::Result<File> {
    use rustix::fs::{CWD, Mode, OFlags, openat};

    let flags = OFlags::NOFOLLOW | OFlags::CLOEXEC;
    // Without `NONBLOCK`, opening a named pipe would wait for a writer.
    let file_flags = flags | OFlags::RDONLY | OFlags::NONBLOCK;
    #[cfg(target_os = "linux")]
    {
        use rustix::fs::{ResolveFlags, openat2};
        if let Ok(file) = openat2(CWD, path, file_flags, Mode::empty(), ResolveFlags::NO_SYMLINKS) {
            return Ok(file.into());
        }
    }
    // With `PATH`, a directory needs only the permission to search it.
    let access = cfg_select! {
        target_os = "linux" => OFlags::PATH,
        _ => OFlags::RDONLY,
    };
    let directory_flags = flags | access | OFlags::DIRECTORY;
    let mut names = path.iter();
    let file_name = names.next_back().ok_or(io::ErrorKind::InvalidInput)?;
    let mut directory = openat(CWD, "/", directory_flags, Mode::empty())?;
    for name in names.skip(1) {
        directory = openat(&directory, name, directory_flags, Mode::empty())?;
    }
    Ok(openat(&directory, file_name, file_flags, Mode::empty())?.into())
}

#[cfg(not(unix))]
fn open_without_links(path: &Path) -> io::Result<File> {
    let file = File::open(path)?;
    if is_canonical(path) { Ok(file) } else { Err(io::ErrorKind::NotFound.into()) }
}

/// Returns whether `root` exists, and no name in it has been replaced by a symbolic link.
pub(crate) fn is_canonical(root: &Path) -> bool {
    root.canonicalize().is_ok_and(|canonical| canonical == root)
}
