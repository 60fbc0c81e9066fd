//! Detects that the file of a download is altered, moved or missing. No other module does.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::path::Path;
use std::sync::Arc;

pub use vesna_downloads::Presence;

use super::Library;
use super::entry::{Stamp, find_absent_mount_point};
use super::file_table::State;
use super::fingerprint::Subject;
use super::restrictions::{DownloadRecord, RETENTION_S, Tombstones};
use crate::Event;

/// For how long the path of a deleted download stays in memory, in seconds. Its content stays
/// restricted, and its tombstone stays.
const GONE_RETENTION_S: u64 = 2 * 60;

impl Library {
    /// Looks at the file of every download, and queues an [`Event::DownloadChanged`] for each
    /// change. An edit that keeps the size is reported later, when a scan has hashed the file.
    pub fn check_downloads(&self) {
        let moves = self.find_moved_downloads();
        self.follow_downloads(&moves);
        for (old_path, path) in &moves {
            self.move_download_entry(old_path, Path::new(path));
        }
        if !self.update_presences() {
            self.schedule.report_change();
        }
    }

    /// Returns the old and the new path of each download that has moved within its output
    /// directory since it was last present.
    pub(super) fn find_moved_downloads(&self) -> Vec<(Arc<OsStr>, Arc<OsStr>)> {
        let records = self.index.restrictions.read().list_downloads();
        let mut tombstones = Tombstones::new(self.index.restrictions.read().key());
        let mut old_paths: HashMap<_, _> = (records.iter())
            .filter(|(path, record)| record.presence != Presence::Gone && !Path::new(path).exists())
            .map(|(path, record)| (tombstones.insert(path, record), path.clone()))
            .collect();
        // The node itself may have moved a file, and its record, since `records` was read.
        (tombstones.find_files().into_iter())
            .filter(|(path, _)| self.get_download(path).is_none())
            .filter_map(|(path, (key, _))| Some((old_paths.remove(&key)?, path.as_os_str().into())))
            .collect()
    }

    /// Updates each record, and returns whether the index agrees with all of their files.
    pub(super) fn update_presences(&self) -> bool {
        let records = self.index.restrictions.read().list_downloads();
        let mut is_index_current = true;
        for (path, record) in records {
            let stamp = Stamp::read(Path::new(&path));
            is_index_current &= self.check_entry(&path, stamp);
            if self.examine_download(&path, stamp, &record).as_ref() == Some(&record) {
                continue;
            }
            // The node itself may be saving, moving or deleting the file.
            let _transaction = self.begin_transaction();
            let record = self.index.restrictions.read().get_download(&path).cloned();
            let Some(record) = record else { continue };
            let updated = self.examine_download(&path, Stamp::read(Path::new(&path)), &record);
            let presence = updated.as_ref().map(|updated| updated.presence);
            self.index.update_restrictions(&path, None, |restrictions| match updated {
                Some(_) => restrictions.set_download(&path, updated),
                None => restrictions.expire_download(&path),
            });
            if matches!(presence, None | Some(Presence::Gone)) {
                self.schedule.restart_scan(|control| control.is_purge_requested = true);
            }
            if presence != Some(record.presence) {
                self.report_download(&record.saved_path, &path);
            }
        }
        is_index_current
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
        let content = self.index.get_entry(path).map(|entry| {
            self.index.restrictions.read().compute_fingerprint(Subject::Content(entry.hash()))
        });
        let presence = match stamp {
            Some(stamp) if stamp.size != record.size => Presence::Altered,
            Some(_) if content.is_some_and(|content| content != record.content) => {
                Presence::Altered
            }
            Some(_) => Presence::Present,
            None if record.is_disk_absent(Path::new(path)) => Presence::DiskAbsent,
            None => Presence::Gone,
        };
        let now_unix_s = self.get_unix_time();
        let presence_since_unix_s =
            if presence == record.presence { record.presence_since_unix_s } else { now_unix_s };
        let is_expired = match presence {
            Presence::Present | Presence::Altered => false,
            Presence::DiskAbsent => presence_since_unix_s + RETENTION_S <= now_unix_s,
            Presence::Gone => presence_since_unix_s + GONE_RETENTION_S <= now_unix_s,
        };
        let device = stamp.map_or(record.device, |stamp| stamp.device);
        let identity = stamp.map(|stamp| {
            self.index.restrictions.read().compute_fingerprint(Subject::Identity(stamp))
        });
        (!is_expired).then(|| DownloadRecord {
            identity: identity.or(record.identity),
            presence,
            presence_since_unix_s,
            device,
            ..record.clone()
        })
    }

    /// Moves the records of the downloads that the user has renamed, each from the first path of a
    /// pair in `moves` to the second.
    pub(super) fn follow_downloads(&self, moves: &[(Arc<OsStr>, Arc<OsStr>)]) {
        if moves.is_empty() {
            return;
        }
        let _transaction = self.begin_transaction();
        // All are taken first, because two files may have swapped their names.
        let take_record = |path: &OsStr| {
            let record = self.index.restrictions.read().get_download(path).cloned()?;
            self.index.set_download(path, None);
            Some(record)
        };
        let records = Vec::from_iter(moves.iter().map(|(old_path, _)| take_record(old_path)));
        for ((old_path, path), record) in moves.iter().zip(records) {
            let Some(mut record) = record else { continue };
            let [old_directory, directory] =
                [old_path, path].map(|path| record.get_output_directory(Path::new(path)));
            if old_directory != directory {
                record.directory_count = 0;
            }
            let old_saved_path = std::mem::replace(&mut record.saved_path, path.clone());
            record.presence = Presence::Present;
            self.index.set_download(path, Some(record));
            self.report_download(&old_saved_path, path);
        }
    }

    /// Reports the state of the download that was known as `saved_path`, and is now at `path`.
    pub(super) fn report_download(&self, saved_path: &OsStr, path: &OsStr) {
        let download = self.get_download(Path::new(path));
        self.events.push(Event::DownloadChanged { path: saved_path.into(), download });
    }
}

impl DownloadRecord {
    /// Returns whether the absence of the download at `path` may be that of its disk.
    pub(super) fn is_disk_absent(&self, path: &Path) -> bool {
        path.try_exists().is_err()
            || !self.get_output_directory(path).exists()
            || find_absent_mount_point(path, self.device).is_some()
    }
}
