//! Compares a part of the disk with the file table. It reads no file, and changes no entry.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ffi::OsStr;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use super::cache::ScannedFile;
use super::file_stat::{FileStat, StatKey};
use super::file_table::FileTable;
use super::log::MAX_BATCH_LEN;
use super::rules::Rules;
use super::state::{AcceptedFile, ShareRule};
use super::status::{Observation, PathFacts, UnreadFile};
use super::walk::{Item, find_walk_root, walk_tree};
use super::{Library, OmissionReason};
use crate::regular_file::is_canonical;

/// For how long a file that appears in a share must stay unchanged before it is hashed.
const QUIET_PERIOD: Duration = Duration::from_secs(10);

/// The most mount points that are polled.
const MAX_MOUNT_POINT_COUNT: usize = 32;

/// What lasts from one scan to the next. Its lock lets only one scan run.
#[derive(Default)]
pub(super) struct ScanHistory {
    scan_number: u32,
    /// The shares whose disks may be absent.
    absent_shares: HashSet<PathBuf>,
    /// The directories below which the files of an absent disk were.
    pub(super) mount_points: BTreeSet<PathBuf>,
}

/// What has become of an entry whose file a walk has not found.
pub(super) enum Absence<'a> {
    Deleted,
    ShareAbsent,
    /// Another disk is at this directory than when the entry was accepted.
    DiskAbsent(&'a Path),
}

/// Classifies the absence of the file at `path`, whose share's disk has `share_device`.
pub(super) fn classify_absence<'a>(
    path: &'a Path,
    entry: Option<&AcceptedFile>,
    share_device: Option<u64>,
) -> Absence<'a> {
    let Some(share_device) = share_device else { return Absence::ShareAbsent };
    let mut ancestors = path.ancestors().skip(1);
    let nearest =
        ancestors.find_map(|ancestor| Some((ancestor, fs::symlink_metadata(ancestor).ok()?)));
    match entry.zip(nearest) {
        Some((entry, (directory, metadata)))
            if entry.is_on_inner_disk != (FileStat::new(&metadata).device != share_device) =>
        {
            Absence::DiskAbsent(directory)
        }
        _ => Absence::Deleted,
    }
}

/// What a walk has found at a path.
enum Finding {
    File { stat: FileStat, is_download: bool },
    Other(Observation),
}

struct Scan<'a> {
    library: &'a Library,
    rules: &'a Rules,
    history: &'a mut ScanHistory,
    started_at: Instant,
    /// The result of [`ShareRule::read_device`], by the share's identifier.
    devices: HashMap<u32, Option<u64>>,
    unreadable_paths: HashSet<PathBuf>,
    /// The paths for the hashing thread, and when each is ready.
    jobs: Vec<(Instant, Arc<OsStr>)>,
    /// The large files that have left their paths, and may have moved with their directories.
    vanished_files: HashMap<StatKey, ScannedFile>,
}

impl Library {
    /// Updates the observation of each path at and below `roots`, and queues the files that have to
    /// be read. `None` is the whole library. Returns `false` if the library is stopping.
    pub(super) fn scan_paths(&self, roots: Option<&[PathBuf]>) -> bool {
        let mut history = self.scan_history.lock();
        history.scan_number += 1;
        let rules = self.get_rules();
        let mut scan = Scan {
            library: self,
            rules: &rules,
            history: &mut history,
            started_at: Instant::now(),
            devices: HashMap::new(),
            unreadable_paths: HashSet::new(),
            jobs: Vec::new(),
            vanished_files: HashMap::new(),
        };
        let is_complete = scan.run(roots);
        scan.reuse_moved_hashes();
        self.jobs.add_jobs(std::mem::take(&mut scan.jobs));
        self.append_cache_records();
        self.announce_changes();
        is_complete
    }

    /// Returns whether a scan takes the file at `path` although it is not a recording.
    pub(super) fn is_requested_file(&self, path: &Path) -> bool {
        let table = self.table.read();
        let is_accepted = table
            .find_by_path(path.as_os_str())
            .is_some_and(|slot| slot.facts.entry.is_some())
            || table.find_known_path(path).is_some_and(|known| known.accepted_content.is_some());
        drop(table);
        is_accepted || self.schedule.is_named_by_command(path)
    }
}

impl Scan<'_> {
    fn run(&mut self, roots: Option<&[PathBuf]>) -> bool {
        let (library, rules) = (self.library, self.rules);
        let mut walk_roots: Vec<&Path> = match roots {
            Some(roots) => roots.iter().map(|root| self.widen_root(root)).collect(),
            None => {
                self.history.mount_points.clear();
                rules.iter_shares().map(|share| share.path.as_path()).collect()
            }
        };
        walk_roots.sort_unstable();
        walk_roots.dedup_by(|path, earlier| path.starts_with(earlier));

        let is_requested = |path: &Path| library.is_requested_file(path);
        for root in &walk_roots {
            let mut items = walk_tree(rules, root, &is_requested).peekable();
            while items.peek().is_some() {
                if library.schedule.is_stopping() {
                    return false;
                }
                let batch = items.by_ref().take(MAX_BATCH_LEN);
                let findings = Vec::from_iter(batch.map(|item| self.convert_item(item)));
                self.apply_findings(findings);
            }
        }
        match roots {
            Some(_) => walk_roots.iter().for_each(|root| self.visit_missing_slots(Some(root))),
            None => self.visit_missing_slots(None),
        }
        !library.schedule.is_stopping()
    }

    /// Returns the path that has to be walked for a change at `path`. That is its whole share if
    /// the share's disk has come or gone.
    fn widen_root<'p>(&mut self, path: &'p Path) -> &'p Path {
        let Some(share) = self.rules.iter_enclosing_shares(path).next() else { return path };
        let was_absent = self.history.absent_shares.contains(&share.path);
        if was_absent != self.get_device(share).is_none() {
            return path.ancestors().find(|&ancestor| ancestor == share.path).unwrap_or(path);
        }
        find_walk_root(self.rules, path)
    }

    fn get_device(&mut self, share: &ShareRule) -> Option<u64> {
        *self.devices.entry(share.id).or_insert_with(|| {
            let device = share.read_device();
            match device {
                Some(_) => self.history.absent_shares.remove(&share.path),
                None => self.history.absent_shares.insert(share.path.clone()),
            };
            device
        })
    }

    fn convert_item(&mut self, item: Item) -> (Arc<OsStr>, Finding) {
        let (path, reason) = match item {
            Item::File(path, stat) => {
                return (path.as_os_str().into(), self.describe_file(&path, stat));
            }
            Item::Omitted(path, reason) => (path, reason),
            Item::Unreadable { path, is_transient } => {
                if is_transient {
                    self.library.schedule.request_retry(&path);
                }
                self.unreadable_paths.insert(path.clone());
                (path, OmissionReason::Unreadable)
            }
        };
        let table = self.library.table.read();
        let is_held =
            table.find_by_path(path.as_os_str()).is_some_and(|slot| slot.facts.held.is_some());
        drop(table);
        let held_file = if is_held { self.read_held_file(&path) } else { None };
        (path.as_os_str().into(), held_file.unwrap_or(Finding::Other(Observation::Omitted(reason))))
    }

    /// A held file is found wherever it is, and whatever its name.
    fn read_held_file(&self, path: &Path) -> Option<Finding> {
        FileStat::read(path).map(|stat| Finding::File { stat, is_download: true })
    }

    fn describe_file(&self, path: &Path, stat: FileStat) -> Finding {
        let table = self.library.table.read();
        let facts = table.find_by_path(path.as_os_str()).map(|slot| &slot.facts);
        let scanned = facts.and_then(|facts| facts.scanned.as_ref());
        let hash = scanned.filter(|file| file.stat.state() == stat.state()).map(ScannedFile::hash);
        let is_accepted = hash.is_some() && hash == facts.and_then(|facts| Some(facts.entry?.hash));
        drop(table);
        let is_download = !is_accepted && self.library.is_download(path, hash.as_ref());
        Finding::File { stat, is_download }
    }

    fn apply_findings(&mut self, findings: Vec<(Arc<OsStr>, Finding)>) {
        let library = self.library;
        library.update_table(findings, |table, (path, finding)| {
            match finding {
                Finding::File { stat, is_download } => {
                    self.observe_file(table, &path, stat, is_download);
                }
                Finding::Other(observation) => self.observe_other(table, &path, observation),
            }
            table.mark_found(&path, self.history.scan_number);
        });
    }

    fn observe_file(
        &mut self,
        table: &mut FileTable,
        path: &Arc<OsStr>,
        stat: FileStat,
        is_download: bool,
    ) {
        let no_facts = PathFacts::default();
        let slot = table.find_by_path(path);
        let facts = slot.map_or(&no_facts, |slot| &slot.facts);
        // A job shares the slot's copy of the path.
        let path = &slot.map_or(path, |slot| &slot.path).clone();
        let is_current = facts.scanned.as_ref().is_some_and(|file| {
            file.stat.state() == stat.state()
                && match &facts.entry {
                    Some(entry) if entry.hash == file.hash() => file.describes(entry),
                    _ => is_download || file.has_current_tags(),
                }
        });
        let observation = match &facts.observation {
            _ if is_current => Observation::Current,
            Observation::Unread(file) if file.stat.state() == stat.state() => {
                Observation::Unread(file.clone())
            }
            _ => Observation::Unread(Box::new(self.describe_unread_file(facts, stat))),
        };
        if let Observation::Unread(file) = &observation {
            self.jobs.push((file.ready_at, path.clone()));
        } else if facts.entry.is_none() && table.find_auto_share(Path::new(path)).is_some() {
            self.jobs.push((self.started_at, path.clone()));
        }
        if observation != facts.observation || is_download != facts.is_download {
            table.update_slot(path, |facts| {
                facts.observation = observation;
                facts.is_download = is_download;
            });
        }
    }

    /// A file that may have its accepted or cached content is read at once. Any other may still be
    /// written, and waits for the quiet period.
    fn describe_unread_file(&self, facts: &PathFacts, stat: FileStat) -> UnreadFile {
        let may_be_known = facts.held.is_some()
            || facts.entry.is_some_and(|entry| entry.size == stat.size)
            || facts.scanned.as_ref().is_some_and(|file| file.stat.version() == stat.version());
        if may_be_known {
            return UnreadFile { stat, ready_at: self.started_at, reason: None };
        }
        let modified_at = SystemTime::UNIX_EPOCH + Duration::from_nanos(stat.modified_ns);
        let reason = match modified_at.elapsed() {
            Ok(age) if age < QUIET_PERIOD => OmissionReason::BeingWritten,
            _ => OmissionReason::Pending,
        };
        UnreadFile { stat, ready_at: Instant::now() + QUIET_PERIOD, reason: Some(reason) }
    }

    fn observe_other(
        &mut self,
        table: &mut FileTable,
        path: &Arc<OsStr>,
        observation: Observation,
    ) {
        let facts = table.find_by_path(path).map(|slot| &slot.facts);
        if facts.is_some_and(|facts| facts.observation == observation) {
            return;
        }
        if let Some(file) = facts.and_then(|facts| facts.scanned.as_ref()) {
            self.library.vanished_contents.lock().insert(file.hash(), file.stat);
            if facts.is_some_and(|facts| facts.entry.is_some()) {
                self.library.vanished_stats.lock().insert(file.path.clone(), file.stat);
            }
            if file.stat.has_stored_tree() {
                self.vanished_files.insert(file.stat.state(), file.clone());
            }
        }
        table.update_slot(path, |facts| facts.observation = observation);
    }

    /// Classifies the slots at and below `root` that the walk has not found.
    fn visit_missing_slots(&mut self, root: Option<&Path>) {
        let (library, scan_number) = (self.library, self.history.scan_number);
        let mut slots = (library.iter_slots(root, |slot| {
            (slot.scan_number != scan_number).then(|| (slot.path.clone(), slot.facts.clone()))
        }))
        .peekable();
        while slots.peek().is_some() && !library.schedule.is_stopping() {
            let batch = slots.by_ref().take(MAX_BATCH_LEN);
            let findings = batch.map(|(path, facts)| {
                let finding = self.classify_missing_slot(Path::new(&path), &facts);
                (path, finding)
            });
            let findings = Vec::from_iter(findings);
            self.apply_findings(findings);
        }
    }

    fn classify_missing_slot(&mut self, path: &Path, facts: &PathFacts) -> Finding {
        if facts.held.is_some()
            && let Some(finding) = self.read_held_file(path)
        {
            return finding;
        }
        let Some(share) = self.rules.find_share(path) else {
            // The directory of a held file may be on an absent disk. A share may also be newer than
            // this scan, and then has its own.
            let is_deleted = facts.entry.is_none()
                && (facts.held.is_none() || path.parent().is_some_and(is_canonical));
            return Finding::Other(if is_deleted {
                Observation::Absent
            } else {
                Observation::Unreachable
            });
        };
        if path.ancestors().any(|ancestor| self.unreadable_paths.contains(ancestor)) {
            return Finding::Other(Observation::Unreachable);
        }
        Finding::Other(match classify_absence(path, facts.entry.as_ref(), self.get_device(share)) {
            Absence::Deleted => Observation::Absent,
            Absence::ShareAbsent if facts.observation == Observation::Absent => Observation::Absent,
            Absence::ShareAbsent => Observation::Unreachable,
            Absence::DiskAbsent(directory) => {
                if self.history.mount_points.len() < MAX_MOUNT_POINT_COUNT {
                    self.history.mount_points.insert(directory.to_owned());
                }
                Observation::Omitted(OmissionReason::DiskAbsent)
            }
        })
    }

    /// Gives each unread file that is a vanished one under a new path its hash, so that it is only
    /// sampled. That offers nothing, since the new path has no entry.
    fn reuse_moved_hashes(&mut self) {
        if self.vanished_files.is_empty() {
            return;
        }
        self.library.update_table(&self.jobs, |table, (_, path)| {
            if let Some(slot) = table.find_by_path(path)
                && let Observation::Unread(unread) = &slot.facts.observation
                && let Some(old) = self.vanished_files.remove(&unread.stat.state())
            {
                let file = ScannedFile::new(path.clone(), old.hash(), old.stat);
                table.insert_scanned_file(file, |_| {});
            }
        });
    }
}
