//! Tells whether a file may still be written, so that no part of a file is offered as all of it.
//!
//! A paused copy keeps its file open, which Linux shows for the user's own processes. Any other
//! writer, such as one that appends in steps or runs on another machine, is covered by a quiet
//! period.

use std::collections::{HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::job::Job;

/// For how long a file that appears in a share must stay unchanged before it is hashed.
const QUIET_PERIOD: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Writers {
    /// The size and the time of each file that waits, and when they were first seen.
    waiting: HashMap<Arc<OsStr>, ((u64, u64), Instant)>,
}

impl Writers {
    /// Removes the jobs whose files may still be written from `jobs`, and returns them.
    ///
    /// A job for which `is_requested` holds has no quiet period, because the user waits for it.
    pub(super) fn take_unfinished(
        &mut self,
        jobs: &mut Vec<Job>,
        is_requested: impl Fn(&Job) -> bool,
        now: Instant,
    ) -> Vec<Job> {
        let previous = std::mem::take(&mut self.waiting);
        let mut open_paths = None;
        let is_unfinished = |job: &mut Job| {
            if !job.is_new_content {
                return false;
            }
            let version = job.stamp.version();
            let seen = previous.get(&job.path).filter(|seen| seen.0 == version);
            let seen_at = seen.map_or(now, |seen| seen.1);
            let is_unfinished = (!is_requested(job) && now - seen_at < QUIET_PERIOD)
                || open_paths.get_or_insert_with(list_paths_open_for_writing).contains(&*job.path);
            if is_unfinished {
                self.waiting.insert(job.path.clone(), (version, seen_at));
            }
            is_unfinished
        };
        jobs.extract_if(.., is_unfinished).collect()
    }
}

#[cfg(target_os = "linux")]
fn list_paths_open_for_writing() -> HashSet<OsString> {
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
fn list_paths_open_for_writing() -> HashSet<OsString> {
    HashSet::new()
}
