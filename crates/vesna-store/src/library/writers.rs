//! Tells whether a program has a file open for writing, as a paused copy does.
//!
//! Only Linux shows that, and only for the user's own processes. Waiting covers any
//! other writer, such as one that appends in steps or runs on another machine.

use std::collections::HashMap;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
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

/// The descriptors that were open for writing at one time, as links in `/proc`, by file name.
///
/// A link's target is a path in the writer's mount namespace. In a container or below a bind mount,
/// the same file has another path, and the same path may be another file. So the inode decides.
#[derive(Default)]
pub(super) struct WriteDescriptors(HashMap<OsString, Vec<PathBuf>>);

impl WriteDescriptors {
    pub(super) fn list_all() -> Self {
        let mut descriptors = Self::default();
        if cfg!(target_os = "linux") {
            let list_directory = |path| std::fs::read_dir(path).into_iter().flatten().flatten();
            let links = list_directory(PathBuf::from("/proc"))
                .flat_map(|process| list_directory(process.path().join("fd")))
                // The permissions of the link itself are the mode in which the file is open.
                .filter(|link| link.metadata().is_ok_and(|data| !data.permissions().readonly()));
            for link in links.map(|link| link.path()) {
                if let Some(name) = link.read_link().ok().as_deref().and_then(Path::file_name) {
                    descriptors.0.entry(name.into()).or_default().push(link);
                }
            }
        }
        descriptors
    }

    /// Returns whether one of the descriptors is still open on the file at `path`.
    pub(super) fn contains_file(&self, path: &Path) -> bool {
        let links = path.file_name().and_then(|name| self.0.get(name));
        links.into_iter().flatten().any(|link| may_be_same_file(link, path))
    }
}

/// Returns false if `link` and `path` lead to different inodes, or if one of them is gone.
#[cfg(target_os = "linux")]
fn may_be_same_file(link: &Path, path: &Path) -> bool {
    use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

    // `link` may lead to a file system whose server does not answer, so only the cache is read.
    let read_id = |path| {
        statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::INO)
            .map(|stat| (stat.stx_dev_major, stat.stx_dev_minor, stat.stx_ino))
    };
    (read_id(link).and_then(|id| Ok(id == read_id(path)?)))
        .unwrap_or_else(|error| error != rustix::io::Errno::NOENT)
}

#[cfg(not(target_os = "linux"))]
fn may_be_same_file(_link: &Path, _path: &Path) -> bool {
    false
}
