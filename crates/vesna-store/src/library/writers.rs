//! Tells whether a program has a file open for writing, as a paused copy does.
//!
//! Only Linux shows that, and only for the user's own processes. The scan's quiet period covers any
//! other writer, such as one that appends in steps or runs on another machine.

use std::collections::HashSet;
use std::ffi::OsString;

#[cfg(target_os = "linux")]
pub(super) fn list_paths_open_for_writing() -> HashSet<OsString> {
    use std::fs;
    use std::path::PathBuf;

    let list_directory = |path: PathBuf| fs::read_dir(path).into_iter().flatten().flatten();
    list_directory("/proc".into())
        .flat_map(|process| list_directory(process.path().join("fd")))
        // The permissions of the link itself are the mode in which the file is open.
        .filter(|link| link.metadata().is_ok_and(|data| !data.permissions().readonly()))
        .filter_map(|link| Some(fs::read_link(link.path()).ok()?.into()))
        .collect()
}

#[cfg(not(target_os = "linux"))]
pub(super) fn list_paths_open_for_writing() -> HashSet<OsString> {
    HashSet::new()
}
