//! File operations, including all those that differ between operating systems.

use std::fs::{self, File, Metadata, OpenOptions};
use std::io;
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

/// Makes `directory` accessible to its owner only, or fails. On Windows, the user's profile already is.
pub(crate) fn restrict_to_owner(directory: &Path) -> io::Result<()> {
    #[cfg(unix)]
    if fs::metadata(directory)?.mode() & 0o077 != 0 {
        fs::set_permissions(directory, fs::Permissions::from_mode(0o700))?;
        // FAT, exFAT and NTFS can accept the call and ignore it.
        if fs::metadata(directory)?.mode() & 0o077 != 0 {
            return Err(io::Error::other(
                "its file system lets other users read it; mount the disk with umask=077, or keep \
                 the node's data on another disk",
            ));
        }
    }
    #[cfg(not(unix))]
    let _ = directory;
    Ok(())
}

/// Like [`restrict_to_owner`], but accepts a directory that no other user can reach.
pub(crate) fn ensure_private(directory: &Path) -> io::Result<()> {
    let result = restrict_to_owner(directory);
    #[cfg(unix)]
    if result.is_err() && is_closed_to_others(&directory.canonicalize()?)? {
        return Ok(());
    }
    result
}

/// Returns whether the canonical `directory`, or an ancestor, lets no other user enter.
///
/// The group bits of a directory of root's do not count: a desktop mounts a disk below one that only
/// an ACL opens to its user, and those bits are then the ACL's mask.
#[cfg(unix)]
fn is_closed_to_others(directory: &Path) -> io::Result<bool> {
    for path in directory.ancestors() {
        let metadata = fs::metadata(path)?;
        let search_bits = if metadata.gid() == 0 { 0o001 } else { 0o011 };
        if metadata.mode() & search_bits == 0 {
            return Ok(true);
        }
    }
    Ok(false)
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
    let mut path = tempfile::TempPath::try_from_path(source)?;
    path.disable_cleanup(true);
    match path.persist_noclobber(destination).map_err(|failure| failure.error) {
        // Without `RENAME_NOREPLACE` that made a hard link, which exFAT in FUSE and shared folders
        // of virtual machines refuse with one of these errors.
        Err(error)
            if matches!(
                error.kind(),
                io::ErrorKind::PermissionDenied | io::ErrorKind::Unsupported
            ) =>
        {
            rename_if_absent(source, destination)
        }
        result => result,
    }
}

/// Renames `source` unless `destination` exists. Only another process can come between the two.
fn rename_if_absent(source: &Path, destination: &Path) -> io::Result<()> {
    run_if_absent(destination, || fs::rename(source, destination))
}

fn run_if_absent(destination: &Path, rename: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    static LOCK: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
    let _guard = LOCK.lock();
    match fs::symlink_metadata(destination) {
        Ok(_) => Err(io::ErrorKind::AlreadyExists.into()),
        Err(error) if error.kind() == io::ErrorKind::NotFound => rename(),
        Err(error) => Err(error),
    }
}

/// Returns the device and the inode number of a file, or zeros where there are none.
pub(crate) fn get_device_and_inode(metadata: &Metadata) -> (u64, u64) {
    cfg_select! {
        unix => (metadata.dev(), metadata.ino()),
        _ => {
            let _ = metadata;
            (0, 0)
        }
    }
}

fn read_device(path: &Path) -> Option<u64> {
    Some(get_device_and_inode(&fs::metadata(path).ok()?).0)
}

/// Returns whether `first` and `second` are known to be on one device. Only Unix reports devices.
pub(crate) fn is_same_device(first: &Path, second: &Path) -> bool {
    cfg!(unix) && read_device(first).is_some_and(|device| Some(device) == read_device(second))
}

/// Returns whether the canonical `path` is on another device than its parent.
pub(crate) fn is_mount_point(path: &Path) -> bool {
    let devices = read_device(path).zip(path.parent().and_then(read_device));
    devices.is_some_and(|(device, parent_device)| device != parent_device)
}

/// Returns whether Linux, from 5.8 on, reports a mount at `path`. That includes a bind mount from
/// the parent's file system.
pub(crate) fn is_mount_root(path: &Path) -> bool {
    cfg_select! {
        target_os = "linux" => {
            use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
            statx(CWD, path, AtFlags::empty(), StatxFlags::empty())
                .is_ok_and(|status| status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
        }
        _ => {
            let _ = path;
            false
        }
    }
}

/// Returns the bytes that a file, which may be sparse, takes on its disk.
pub(crate) fn get_allocated_len(metadata: &Metadata) -> u64 {
    cfg_select! {
        unix => metadata.blocks() * 512,
        _ => metadata.len(),
    }
}

/// Returns the bytes that are free on the file system of `directory`, if the system reports them.
pub(crate) fn get_free_space(directory: &Path) -> Option<u64> {
    let status = fs4::statvfs(directory).ok().filter(|status| status.total_space() > 0)?;
    Some(status.available_space())
}

/// Returns the longest name that the file system of `directory` reports to take, in bytes.
pub(crate) fn get_max_name_len(directory: &Path) -> Option<usize> {
    cfg_select! {
        unix => {
            let len = rustix::fs::statvfs(directory).ok()?.f_namemax;
            usize::try_from(len).ok().filter(|&len| len > 0)
        }
        _ => {
            let _ = directory;
            None
        }
    }
}

/// Returns whether a new file in `directory` gets a group or an ACL that a rename of `file` lacks.
pub(crate) fn has_inherited_access(directory: &Path, file: &Path) -> bool {
    cfg_select! {
        target_os = "linux" => {
            let has_group = fs::metadata(directory).is_ok_and(|directory| {
                directory.mode() & 0o2000 != 0
                    && fs::metadata(file).is_ok_and(|file| file.gid() != directory.gid())
            });
            let mut no_bytes = [0; 0];
            has_group
                || rustix::fs::getxattr(directory, "system.posix_acl_default", &mut no_bytes).is_ok()
        }
        _ => {
            let _ = (directory, file);
            false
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "known issue: the other file is lost")]
    fn known_issue_plain_rename_replaces_a_file_that_appears_after_the_check() {
        let directory = tempfile::tempdir().unwrap();
        let [source, destination] = ["a", "b"].map(|name| directory.path().join(name));
        fs::write(&source, "download").unwrap();
        let _ = run_if_absent(&destination, || {
            fs::write(&destination, "another program's")?;
            fs::rename(&source, &destination)
        });
        let is_kept = fs::read_to_string(destination).unwrap() == "another program's";
        assert!(is_kept, "known issue: the other file is lost");
    }

    #[test]
    fn neither_way_of_renaming_replaces_a_file() {
        for rename in [rename_without_replacing, rename_if_absent] {
            let directory = tempfile::tempdir().unwrap();
            let [source, taken, free] = ["a", "b", "c"].map(|name| directory.path().join(name));
            fs::write(&source, "new").unwrap();
            fs::write(&taken, "old").unwrap();
            assert_eq!(rename(&source, &taken).unwrap_err().kind(), io::ErrorKind::AlreadyExists);
            rename(&source, &free).unwrap();
            let contents = [source, taken, free].map(|path| fs::read_to_string(path).ok());
            assert_eq!(contents, [None, Some("old".into()), Some("new".into())]);
        }
    }
}
