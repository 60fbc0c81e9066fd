//! Tells whether a program has a file open for writing, as a paused copy does.
//!
//! Only Linux shows that, and only for the user's own processes. Waiting covers any
//! other writer, such as one that appends in steps or runs on another machine.

use std::collections::HashSet;
use std::ffi::OsString;
use std::time::{Duration, SystemTime};

use super::file_stat::FileStat;

/// A copy of this many bytes has run for at least a second on a home line.
const BYTES_PER_SETTLING_SECOND: f64 = 1e6;
const MAX_SETTLING_TIME: Duration = Duration::from_secs(3);

/// Returns how much longer the file with `stat` must stay unchanged before a command takes it for
/// finished. A command does not wait for the quiet period, but must notice a copy that is running.
pub(super) fn compute_settling_time(stat: FileStat) -> Duration {
    let duration = Duration::from_secs_f64(stat.size as f64 / BYTES_PER_SETTLING_SECOND);
    let modified_at = SystemTime::UNIX_EPOCH + Duration::from_nanos(stat.modified_ns);
    duration.min(MAX_SETTLING_TIME).saturating_sub(modified_at.elapsed().unwrap_or_default())
}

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
