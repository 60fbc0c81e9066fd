//! Detects that the file of a download is altered, moved or missing. No other module does.

use std::collections::{HashMap, HashSet};
use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

pub use vesna_downloads::Presence;

use super::downloads::{Origin, read_identity};
use super::entry::{FileState, Stamp, find_absent_mount_point};
use super::file_table::State;
use super::fingerprint::Subject;
use super::restrictions::{DownloadRecord, RETENTION_S, Tombstones};
use super::saved_version::SavedVersion;
use super::{Library, SavedDownload};
use crate::Event;

/// For how long the path of a deleted download stays in memory, in seconds. Its content stays
/// restricted, and its tombstone stays.
const GONE_RETENTION_S: u64 = 2 * 60;

/// For how long a download that is gone is still searched for, in seconds. It may have kept moving.
const GONE_SEARCH_DURATION_S: u64 = 10;

/// For how long after a disk went missing a step of the clock counts as a correction, in seconds.
/// Later steps count as time that has passed, since the monotonic clock stops during a suspend.
const CLOCK_CORRECTION_WINDOW_S: u64 = 24 * 3600;

/// The smallest step of the clock for which a record is rewritten, in seconds.
const MIN_CLOCK_CORRECTION_S: u64 = 3600;

/// The most searches for moved downloads in one check, while their files keep changing.
const MAX_SEARCH_COUNT: usize = 6;

/// One element of [`Event::DownloadsChanged`].
#[derive(Debug)]
pub struct DownloadChange {
    /// The path that the download had.
    pub path: PathBuf,
    /// What it is now, or `None` if its record has expired.
    pub download: Option<SavedDownload>,
    /// Whether the topmost directory that came with the download exists.
    pub has_directory: bool,
}

/// The old and the new canonical path of a download.
type Move = (Arc<OsStr>, Arc<OsStr>);

impl Library {
    /// Looks at the file of every download, and queues an [`Event::DownloadsChanged`] for each
    /// change. An edit that keeps the size and the modification time is reported later, when a
    /// scan has hashed the file.
    pub fn check_downloads(&self) {
        if !self.update_presences() {
            self.schedule.report_change();
        }
    }

    /// Returns each download that has moved within its output directory since it was last present.
    pub(super) fn find_moved_downloads(&self) -> Vec<Move> {
        let records = self.index.restrictions.read().list_downloads();
        let key = self.index.restrictions.read().key();
        let mut tombstones = Tombstones::new(key);
        let old_paths: HashMap<_, _> = (records.iter())
            .filter(|(_, record)| {
                record.presence != Presence::Gone
                    || self.get_unix_time() < record.presence_since_unix_s + GONE_SEARCH_DURATION_S
            })
            .filter(|(path, record)| record.identity.is_some() && record.is_displaced(path, key))
            .map(|(path, record)| (tombstones.insert(path, record), (path, record)))
            .collect();
        let moves: HashMap<_, _> = (tombstones.find_files().into_iter())
            .filter_map(|(path, (tombstone_key, _))| {
                let &(old_path, record) = old_paths.get(&tombstone_key)?;
                let may_take_path =
                    record.presence != Presence::Gone || self.find_record(&path).is_none();
                let stamp = Stamp::read(&path)?;
                let identity = key.compute_fingerprint(Subject::Identity(stamp));
                let is_moved_edit = path.as_os_str() != &**old_path
                    && record.extension.file_id.is_some()
                    && record.extension.file_id == key.hash_file_id(stamp);
                (may_take_path && (Some(identity) == record.identity || is_moved_edit))
                    .then(|| (old_path.clone(), path.into_os_string().into()))
            })
            .collect();
        moves.into_iter().collect()
    }

    /// Gives the record and the entry of each moved download its new path.
    pub(super) fn apply_download_moves(&self) {
        let moves = self.follow_downloads(&self.find_moved_downloads());
        if !moves.is_empty() {
            self.move_download_entries(&moves);
        }
    }

    /// Follows the moved downloads, and returns the state at the path of each one that two
    /// searches have not found, while that state stayed. One search may miss a moving file.
    fn search_displaced_downloads(&self) -> HashMap<Arc<OsStr>, Option<FileState>> {
        let key = self.index.restrictions.read().key();
        let mut search_counts = HashMap::new();
        for _ in 0..MAX_SEARCH_COUNT {
            let records = self.index.restrictions.read().list_downloads();
            search_counts = (records.into_iter())
                .map(|(path, record)| (Stamp::read(Path::new(&path)), path, record))
                .filter(|(stamp, _, record)| {
                    stamp.map(|stamp| key.compute_fingerprint(Subject::Identity(stamp)))
                        != record.identity
                })
                .map(|(stamp, path, _)| (path, stamp.map(|stamp| stamp.state())))
                .map(|file| (file.clone(), search_counts.get(&file).map_or(0, |count| count + 1)))
                .collect();
            if search_counts.values().all(|&count| count >= 2) {
                break;
            }
            self.apply_download_moves();
        }
        search_counts.into_iter().filter_map(|(file, count)| (count >= 2).then_some(file)).collect()
    }

    /// Updates each record, and returns whether the index agrees with all of their files.
    pub(super) fn update_presences(&self) -> bool {
        let key = self.index.restrictions.read().key();
        let searched_states = self.search_displaced_downloads();
        let records = self.index.restrictions.read().list_downloads();
        let mut is_index_current = true;
        for (path, record) in records {
            let stamp = Stamp::read(Path::new(&path));
            is_index_current &= self.check_entry(&path, stamp);
            let identity = stamp.map(|stamp| key.compute_fingerprint(Subject::Identity(stamp)));
            let state = stamp.map(|stamp| stamp.state());
            // The file may have moved after the search, and only its old identity finds it.
            if identity != record.identity && searched_states.get(&path) != Some(&state) {
                is_index_current = false;
                continue;
            }
            let updated = self.examine_download(&path, stamp, &record);
            // A cancelled hash refuses a move, and accepts another file's identity for the record.
            if self.schedule.lock().is_stopping {
                return false;
            }
            if updated.as_ref() == Some(&record) {
                continue;
            }
            // The node itself may be saving, moving or deleting the file.
            let _transaction = self.begin_transaction();
            if self.index.restrictions.read().get_download(&path) != Some(&record)
                || read_identity(&path, key) != identity
            {
                continue;
            }
            let presence = updated.as_ref().map(|updated| updated.presence);
            self.index.update_restrictions(&path, None, |restrictions| match updated {
                // A completion and a grant change the record without a transaction.
                _ if restrictions.get_download(&path) != Some(&record) => is_index_current = false,
                Some(_) => restrictions.set_download(&path, updated),
                None => restrictions.expire_download(&path),
            });
            if matches!(presence, None | Some(Presence::Gone)) {
                self.schedule.restart_scan(|control| control.is_purge_requested = true);
            }
            if presence != Some(record.presence) {
                self.report_downloads([(record.saved_path, path)]);
            }
        }
        is_index_current
    }

    /// Records that the file at `path` was hashed, and does not have the content of its download.
    pub(crate) fn report_altered_download(&self, path: &Path) {
        let _transaction = self.begin_transaction();
        let Some((path, record)) = self.find_record(path) else { return };
        if record.presence != Presence::Altered {
            self.report_corruption(Path::new(&path));
            self.update_record(&path, |record| record.presence = Presence::Altered);
            self.report_downloads([(record.saved_path, path)]);
        }
    }

    /// Returns whether the file at `path`, which has `stamp`, has other content than `record`.
    pub(super) fn is_altered(&self, path: &OsStr, stamp: Stamp, record: &DownloadRecord) -> bool {
        let key = self.index.restrictions.read().key();
        let expected = record.to_expected_content(key);
        let indexed_hash = (self.index.table.read().find_by_path(path))
            .filter(|(_, slot)| slot.state != State::Unverified)
            .filter(|(_, slot)| slot.entry.stamp.version() == stamp.version())
            .map(|(_, slot)| slot.entry.hash());
        let identity = key.compute_fingerprint(Subject::Identity(stamp));
        let is_same_file = record.identity.is_none_or(|recorded| recorded == identity);
        match (indexed_hash, record.presence) {
            _ if stamp.size != record.size => true,
            (Some(hash), _) => !expected.matches_hash(hash),
            (None, Presence::Present) if is_same_file => false,
            (None, Presence::Altered) if is_same_file => true,
            // A scan hashes a file that cannot be read now.
            (None, _) => self.has_content(Path::new(path), record).is_ok_and(|is_match| !is_match),
        }
    }

    /// Returns whether the file at `path` has the hash of `record`.
    fn has_content(&self, path: &Path, record: &DownloadRecord) -> std::io::Result<bool> {
        let expected = record.to_expected_content(self.index.restrictions.read().key());
        expected.matches_file(path, record.size, || self.schedule.lock().is_stopping)
    }

    /// Returns whether the index has `path` with `stamp`, and suspends an entry that differs.
    fn check_entry(&self, path: &OsStr, stamp: Option<Stamp>) -> bool {
        let entry = (self.index.table.read().find_by_path(path))
            .and_then(|(_, slot)| (slot.state != State::Missing).then(|| slot.entry.clone()));
        let is_current =
            entry.as_ref().map(|entry| entry.stamp.state()) == stamp.map(|stamp| stamp.state());
        if let Some(entry) = entry.filter(|_| !is_current) {
            self.index.set_state(&entry, State::Missing);
        }
        is_current
    }

    /// Returns what `record` should be for a file with `stamp`, or `None` if it has expired.
    fn examine_download(
        &self,
        path: &OsStr,
        stamp: Option<Stamp>,
        record: &DownloadRecord,
    ) -> Option<DownloadRecord> {
        let presence = match stamp {
            Some(stamp) if self.is_altered(path, stamp, record) => Presence::Altered,
            Some(_) => Presence::Present,
            None if record.is_disk_absent(Path::new(path)) => Presence::DiskAbsent,
            None => Presence::Gone,
        };
        let now_unix_s = self.get_unix_time();
        let (presence_since_unix_s, absent_since) =
            record.compute_start_times(presence, now_unix_s);
        let is_expired = match presence {
            Presence::Present | Presence::Altered => false,
            Presence::DiskAbsent => presence_since_unix_s + RETENTION_S <= now_unix_s,
            Presence::Gone => presence_since_unix_s + GONE_RETENTION_S <= now_unix_s,
        };
        let device = stamp.map_or(record.device, |stamp| stamp.device);
        let identity = stamp.map(|stamp| {
            self.index.restrictions.read().compute_fingerprint(Subject::Identity(stamp))
        });
        let origin = (stamp.filter(|_| presence == Presence::Present))
            .map_or(record.resolve_origin(), |stamp| record.resolve_file_origin(stamp));
        // Format version 1 has no version, so the unchanged file provides it.
        let origin = match (origin, stamp) {
            (Origin::Created(id), Some(stamp))
                if presence == Presence::Present && identity == record.identity =>
            {
                Origin::Versioned(
                    Some(id),
                    SavedVersion::new(stamp, self.index.restrictions.read().key()),
                )
            }
            _ => origin,
        };
        let mut extension = record.extension.clone();
        if let Some(stamp) = stamp {
            let key = self.index.restrictions.read().key();
            extension.file_id = key.hash_file_id(stamp);
        }
        (!is_expired).then(|| DownloadRecord {
            origin,
            extension,
            absent_since,
            identity: identity.or(record.identity),
            presence,
            presence_since_unix_s,
            device,
            ..record.clone()
        })
    }

    /// Moves the records of the downloads that the user has renamed, and returns those of `moves`
    /// that no other thread has made in the meantime.
    pub(super) fn follow_downloads(&self, moves: &[Move]) -> Vec<Move> {
        let states: HashMap<_, _> =
            moves.iter().map(|file_move| (file_move, self.read_move_state(file_move))).collect();
        let (mut moves, refused_moves): (Vec<_>, Vec<_>) =
            moves.iter().partition(|file_move| self.is_move_plausible(file_move));
        let is_stopping = self.schedule.lock().is_stopping;
        if is_stopping || moves.is_empty() || self.overwrites_moved_download(&moves, &refused_moves)
        {
            return Vec::new();
        }
        let _transaction = self.begin_transaction();
        let key = self.index.restrictions.read().key();
        let records: HashMap<_, _> =
            self.index.restrictions.read().list_downloads().into_iter().collect();
        let identities: HashSet<_> =
            records.values().filter_map(|record| record.identity).collect();
        moves.retain(|(old_path, _)| {
            records.get(old_path).is_some_and(|record| record.is_displaced(old_path, key))
        });
        // A rename or another thread may have outdated the checks, which then replace no record.
        let is_current = |file_move: &Move| states[file_move] == self.read_move_state(file_move);
        if !states.keys().all(|file_move| is_current(file_move)) {
            moves.retain(|file_move| {
                !records.contains_key(&file_move.1)
                    && states[file_move].0 == self.read_move_state(file_move).0
            });
        }
        let mut old_paths = HashSet::new();
        moves.retain(|(old_path, _)| old_paths.insert(old_path));
        let (mut updates, mut changes) = (Vec::new(), Vec::new());
        for (old_path, path) in &moves {
            // An editor renames the file to a backup, and writes its edit under the old name.
            let edit_stamp = Stamp::read(Path::new(old_path)).filter(|&stamp| {
                !identities.contains(&key.compute_fingerprint(Subject::Identity(stamp)))
            });
            let (record, replaced) = (&records[old_path], records.get(path));
            // The list keeps the edit, unless it must learn that another download was overwritten.
            let is_backup = edit_stamp.is_some() && replaced.is_none();
            changes
                .push((record.saved_path.clone(), if is_backup { old_path } else { path }.clone()));
            // Another request for the same content has this file now, which may be altered.
            let copy = replaced
                .filter(|other| other.content == record.content && !old_paths.contains(path));
            changes.extend(copy.map(|copy| (copy.saved_path.clone(), path.clone())));
            // A crash during `move_download` leaves a record at both paths.
            let is_duplicate = copy.is_some_and(|copy| copy.identity == record.identity);
            let moved = (!is_duplicate).then(|| self.build_moved_record(record, old_path, path));
            updates.push((old_path, edit_stamp, path, moved));
        }
        // In one update, so that no reader sees a download without a record. All old paths are
        // vacated first, because two files may have swapped their names.
        self.index.update_restrictions(OsStr::new(""), None, |restrictions| {
            for &(old_path, edit_stamp, ..) in &updates {
                match edit_stamp {
                    Some(stamp) => restrictions.record_edit(old_path, stamp),
                    None => restrictions.set_download(old_path, None),
                }
            }
            for (.., path, record) in updates.into_iter().filter(|update| update.3.is_some()) {
                restrictions.set_download(path, record);
            }
        });
        // This decides the offer of each path again.
        for path in moves.iter().flat_map(|(old_path, path)| [old_path, path]) {
            self.index.update_restrictions(path, None, |_| {});
        }
        self.report_downloads(changes);
        moves.into_iter().cloned().collect()
    }

    /// Returns the content and the identity in the records of both paths, and the new path's state.
    fn read_move_state(
        &self,
        (old_path, path): &Move,
    ) -> (impl PartialEq + use<>, Option<FileState>) {
        let records = [old_path, path].map(|path| {
            self.index
                .restrictions
                .read()
                .get_download(path)
                .map(|record| (record.content, record.identity))
        });
        (records, Stamp::read(Path::new(path)).map(|stamp| stamp.state()))
    }

    /// Returns `record` as it is after the user has moved its file from `old_path` to `path`.
    fn build_moved_record(
        &self,
        record: &DownloadRecord,
        old_path: &OsStr,
        path: &Arc<OsStr>,
    ) -> DownloadRecord {
        let (key, old_path) = (self.index.restrictions.read().key(), Path::new(old_path));
        let own_paths = old_path.ancestors().take(1 + record.directory_count);
        let mut record = DownloadRecord { saved_path: path.clone(), ..record.clone() };
        let policy = self.get_policy();
        let shares =
            policy.shares().iter().filter(|share| own_paths.clone().any(|own| own == share.path));
        record
            .extension
            .former_shares
            .extend(shares.map(|share| key.compute_fingerprint(Subject::Share(&share.path))));
        record.apply_move(old_path, Path::new(path));
        if record.presence != Presence::Altered {
            record.presence = Presence::Present;
        }
        record
    }

    /// Returns whether one of `moves` would replace the record of a download that has made a move
    /// which neither list has. The search has then seen a part of a swap.
    fn overwrites_moved_download(&self, moves: &[&Move], refused_moves: &[&Move]) -> bool {
        let old_paths: HashSet<_> = moves.iter().map(|(old_path, _)| old_path).collect();
        let replaced_paths: HashSet<_> = (moves.iter().map(|(_, path)| path))
            .filter(|path| !old_paths.contains(path) && self.find_record(Path::new(path)).is_some())
            .collect();
        // One search misses a file that is renamed while it runs.
        let mut later_moves = (0..2).flat_map(|_| self.find_moved_downloads());
        !replaced_paths.is_empty()
            && later_moves
                .any(|later| replaced_paths.contains(&later.0) && !refused_moves.contains(&&later))
    }

    /// Returns whether a download has made a move that its identity suggests. A remount can exchange
    /// the identities of files with one size and one time, so a hash decides if either path is in use.
    fn is_move_plausible(&self, (old_path, path): &Move) -> bool {
        let Some((_, record)) = self.find_record(Path::new(old_path)) else { return false };
        // A file from outside that overwrites an episode counts as an edit of it, so that it gives
        // up the signed name.
        if let Some((_, overwritten)) = self.find_record(Path::new(path))
            && overwritten.directory_count > 0
            && overwritten.content != record.content
            && (Path::new(path).ancestors().nth(overwritten.directory_count))
                .is_some_and(|directory| !Path::new(old_path).starts_with(directory))
        {
            return false;
        }
        let is_ambiguous = record.presence != Presence::Altered
            && (Path::new(old_path).exists() || self.find_record(Path::new(path)).is_some());
        !is_ambiguous || self.has_content(Path::new(path), &record).unwrap_or(false)
    }

    /// Reports each download that was known as the first path of a pair, and is now at the second.
    pub(super) fn report_downloads(&self, paths: impl IntoIterator<Item = Move>) {
        let to_change = |(saved_path, path): Move| {
            let download = self.get_download(Path::new(&path));
            let has_directory = download.as_ref().is_some_and(|SavedDownload { file, .. }| {
                file.path.ancestors().nth(file.directory_count).is_some_and(Path::is_dir)
            });
            DownloadChange { path: (&*saved_path).into(), download, has_directory }
        };
        self.events.push(Event::DownloadsChanged(paths.into_iter().map(to_change).collect()));
    }
}

impl DownloadRecord {
    /// Returns `presence_since_unix_s` and `absent_since` for a download that has `presence` now.
    /// A clock that was behind when its disk went missing does not shorten the retention.
    fn compute_start_times(&self, presence: Presence, now_unix_s: u64) -> (u64, Option<Instant>) {
        let since_unix_s = self.presence_since_unix_s;
        if presence != self.presence {
            return match presence {
                Presence::DiskAbsent => (now_unix_s.max(since_unix_s), Some(Instant::now())),
                _ => (now_unix_s, None),
            };
        }
        let corrected_unix_s = (self.absent_since.map(|instant| instant.elapsed().as_secs()))
            .filter(|&elapsed_s| elapsed_s < CLOCK_CORRECTION_WINDOW_S)
            .map(|elapsed_s| now_unix_s.saturating_sub(elapsed_s))
            .filter(|&start_unix_s| start_unix_s > since_unix_s + MIN_CLOCK_CORRECTION_S);
        (corrected_unix_s.unwrap_or(since_unix_s), self.absent_since)
    }

    /// Returns whether the absence of the download at `path` may be that of its disk.
    pub(super) fn is_disk_absent(&self, path: &Path) -> bool {
        path.try_exists().is_err()
            || !self.get_output_directory(path).exists()
            || find_absent_mount_point(path, self.device).is_some()
    }
}
