//! Tells whether a program has a file open for writing, as a paused copy does.
//!
//! Only Linux shows that, and only for the user's own processes. Waiting covers any
//! other writer, such as one that appends in steps or runs on another machine.

use std::collections::HashMap;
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

/// The device and the inode of a file.
type FileId = (u32, u32, u64);

/// The descriptors that were open for writing at one time, as links in `/proc`, by their files.
///
/// A link's target is a path in the writer's mount namespace. In a container or below a bind mount,
/// the same file has another path and another name, and the same path may be another file.
#[derive(Default)]
pub(super) struct WriteDescriptors(HashMap<FileId, Vec<PathBuf>>);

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
                if let Some(id) = read_file_id(&link) {
                    descriptors.0.entry(id).or_default().push(link);
                }
            }
        }
        descriptors
    }

    /// Returns whether one of the descriptors is still open on the file at `path`.
    pub(super) fn contains_file(&self, path: &Path) -> bool {
        let found = read_file_id(path).and_then(|id| self.0.get_key_value(&id));
        found.is_some_and(|(id, links)| links.iter().any(|link| read_file_id(link) == Some(*id)))
    }
}

#[cfg(target_os = "linux")]
fn read_file_id(path: &Path) -> Option<FileId> {
    use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

    // `path` may lead to a file system whose server does not answer, so only the cache is read.
    let stat = statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()?;
    Some((stat.stx_dev_major, stat.stx_dev_minor, stat.stx_ino))
}

#[cfg(not(target_os = "linux"))]
fn read_file_id(_path: &Path) -> Option<FileId> {
    None
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn writer_is_found_under_another_name_of_its_file() {
        let directory = tempfile::tempdir().unwrap();
        let [written_path, shared_path] =
            ["out.mp3", "talk.mp3"].map(|it| directory.path().join(it));
        let _file = std::fs::File::create(&written_path).unwrap();
        std::fs::hard_link(&written_path, &shared_path).unwrap();
        assert!(WriteDescriptors::list_all().contains_file(&shared_path));
    }
}
