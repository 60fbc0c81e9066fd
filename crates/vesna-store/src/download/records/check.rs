//! Finds out what has become of the file of each download.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use vesna_downloads::Presence;
use vesna_proto::ContentHash;

use super::download_stat::ObservedFile;
use super::state::{Edit, TrackedRecord};
use super::tombstone::{assign_tombstones, find_files};
use super::{DayCount, DownloadOrigin, DownloadRecords, Tombstone};
use crate::event::DownloadChange;
use crate::platform;
use crate::saved_download::SavedDownload;

/// For how long a download that is gone stays in memory with its path, and is searched for.
const GONE_RETENTION: Duration = Duration::from_secs(120);

/// Which files a check looks for, besides those at the recorded paths.
#[derive(Clone, Copy)]
pub enum CheckScope<'a> {
    /// The downloads that have just gone missing.
    Recent,
    /// All downloads that are missing.
    Missing,
    /// Those that have just gone missing, and every download with one of these hashes.
    Copies(&'a HashSet<ContentHash>),
}

/// The changes of one check, by the path that each download had before it.
type Changes = BTreeMap<(PathBuf, ContentHash), DownloadChange>;

impl DownloadRecords {
    /// Looks at the file of every download, and reports the changes as one event. It reads the
    /// disk, and hashes each file whose metadata has changed.
    pub fn check_files(&self, scope: CheckScope<'_>) {
        let _checker = self.checker.lock();
        self.resolve_renames();
        let mut changes = Changes::new();
        self.update_presences(&mut changes);
        self.record_found_files(scope, &mut changes);
        self.expire_records(&mut changes);
        self.report_changes(changes.into_values().collect());
    }

    /// Records that the file at `path` is altered, if it is a download of `hash` and lacks that.
    pub(in crate::download) fn verify_file(&self, path: &Path, hash: &ContentHash) {
        let entry = self.get_entry(path).filter(|entry| entry.record.hash == *hash);
        let Some(entry) = entry.filter(|entry| entry.is_saved()) else { return };
        if let Ok(state) = entry.record.read_state(path)
            && let Some(updated) = self.hash_file(path, &entry, state)
            && updated.presence != entry.presence
        {
            self.library.report_corruption(entry.record.canonical_path.as_deref().unwrap_or(path));
            let mut changes = Changes::new();
            self.store_presences(vec![(path.to_owned(), entry, updated)], &mut changes);
            self.report_changes(changes.into_values().collect());
        }
    }

    /// Has the library hash the download at `path`, unless that is known to lack its content.
    /// Returns whether it has it.
    pub(super) fn rehash_file(&self, path: &Path) -> bool {
        let Some(entry) = self.get_entry(path).filter(|entry| entry.is_saved()) else {
            return false;
        };
        let TrackedRecord { record, altered_stat, .. } = &entry;
        let may_be_intact = |state: ObservedFile| {
            state.stat.size == record.size && Some(state.stat) != *altered_stat
        };
        if !record.read_state(path).is_ok_and(may_be_intact) {
            return false;
        }
        let canonical_path = record.canonical_path.as_deref().unwrap_or(path);
        let has_hash = self.library.rehash_held_file(canonical_path, record.hash).ok();
        if has_hash == Some(false) {
            self.verify_file(path, &record.hash);
        }
        has_hash == Some(true)
    }

    fn update_presences(&self, changes: &mut Changes) {
        let paths = Vec::from_iter(self.state.read().iter_entries().map(|(path, _)| path.into()));
        let updates = paths.into_iter().filter_map(|path: PathBuf| {
            let entry = self.get_entry(&path)?;
            let updated = self.check_file(&path, &entry).filter(|updated| *updated != entry)?;
            Some((path, entry, updated))
        });
        self.store_presences(updates.collect(), changes);
    }

    /// Returns `entry` as the disk now shows it, or `None` if that is not known.
    fn check_file(&self, path: &Path, entry: &TrackedRecord) -> Option<TrackedRecord> {
        let record = Some(&entry.record).filter(|record| !record.is_pending())?;
        let state = record.read_state(path);
        // A search finds a download that has returned. An own file has no tombstone.
        if entry.erased_at.is_some() && (record.origin != DownloadOrigin::Found || state.is_err()) {
            return None;
        }
        let mut updated = TrackedRecord { erased_at: None, ..entry.clone() };
        updated.record.absence = None;
        updated.presence = match state {
            Err(Presence::DiskAbsent) => {
                updated.record.absence = record.absence.or(Some(DayCount::new(0)));
                Presence::DiskAbsent
            }
            Err(presence) => presence,
            Ok(state) if state.stat.size != record.size => Presence::Altered,
            Ok(state) if Some(state.stat) == entry.altered_stat => Presence::Altered,
            Ok(state) if Some(state.stat) == record.verified_stat => Presence::Present,
            Ok(state) => return self.hash_file(path, &updated, state),
        };
        Some(updated)
    }

    fn hash_file(
        &self,
        path: &Path,
        entry: &TrackedRecord,
        state: ObservedFile,
    ) -> Option<TrackedRecord> {
        let hash = state.compute_hash(path, || self.is_stopping()).ok()??;
        let mut entry = entry.clone();
        if hash == entry.record.hash {
            entry.record.set_verified(path, state);
            entry.presence = Presence::Present;
            entry.altered_stat = None;
        } else {
            entry.record.check_origin(state);
            entry.record.verified_stat = None;
            entry.presence = Presence::Altered;
            entry.altered_stat = Some(state.stat);
        }
        Some(entry)
    }

    /// Replaces the old entry of each path by the new one, unless another thread has changed it.
    fn store_presences(
        &self,
        mut updates: Vec<(PathBuf, TrackedRecord, TrackedRecord)>,
        changes: &mut Changes,
    ) {
        let writer = self.writer.write();
        updates.retain(|(path, old, _)| self.get_entry(path).as_ref() == Some(old));
        let mut edits = Vec::new();
        for (path, _, new) in &updates {
            let mut new = new.clone();
            if new.presence == Presence::Gone {
                edits.extend(self.create_tombstone(path, &new));
                new.erased_at = Some(Instant::now());
                new.offer_end_unix_s = None;
            }
            edits.push(Edit::Put(path.clone(), new));
        }
        if self.commit_edits(&writer, edits).is_err() {
            // The user still sees what was found. The next check tries again to store it.
            self.apply_edits(updates.iter().map(|(path, old, new)| {
                Edit::Put(path.clone(), TrackedRecord { presence: new.presence, ..old.clone() })
            }));
        }
        for (path, old, _) in updates {
            let Some(new) = self.get_entry(&path) else { continue };
            self.update_held_file(Some((&path, &old)), Some((&path, &new)));
            let download = self.describe_download(&path, &new);
            if download != self.describe_download(&path, &old) {
                add_change(changes, path, old.record.hash, Some(download));
            }
        }
    }

    /// Returns the edit that stores the tombstone of `entry`, if it needs one.
    pub(super) fn create_tombstone(&self, path: &Path, entry: &TrackedRecord) -> Option<Edit> {
        if !entry.is_saved() {
            return None;
        }
        let tombstone = Tombstone::from_record(self.state.read().key, path, &entry.record)?;
        Some(Edit::PutTombstone(tombstone, DayCount::new(0)))
    }

    /// Tells the library that the download `old` is now `new`. Either may be absent or gone.
    pub(super) fn update_held_file(
        &self,
        old: Option<(&Path, &TrackedRecord)>,
        new: Option<(&Path, &TrackedRecord)>,
    ) {
        let get_held_path = |(path, entry): (&Path, &TrackedRecord)| {
            let path = entry.record.canonical_path.as_deref().unwrap_or(path);
            entry.is_saved().then(|| path.to_owned())
        };
        let (old_path, path) = (old.and_then(get_held_path), new.and_then(get_held_path));
        if old_path == path {
            return;
        }
        if let Some(old_path) = old_path {
            self.library.release_file(&old_path);
        }
        if let Some((path, (_, entry))) = path.zip(new) {
            self.library.hold_file(&path, entry.record.hash, entry.offer_end_unix_s);
        }
    }

    /// Gives a record to each download of `scope` that has none, such as one that was renamed.
    fn record_found_files(&self, scope: CheckScope<'_>, changes: &mut Changes) {
        let (tombstones, gone_paths) = self.select_tombstones(scope);
        let is_recorded = |path: &Path| self.state.read().has_record(path);
        let mut files = find_files(&tombstones, is_recorded, || self.is_stopping());
        files.retain(|file| {
            file.tombstones.iter().any(|tombstone| tombstone.has_path(&file.path))
                || !self.is_accepted(&file.path, &file.record.hash)
        });
        let assigned_tombstones = assign_tombstones(&files);

        let writer = self.writer.write();
        let (mut removals, mut insertions, mut moves) = (Vec::new(), Vec::new(), Vec::new());
        for (file, tombstone) in files.into_iter().zip(assigned_tombstones) {
            let tombstone = tombstone.filter(|found| self.state.read().has_tombstone(found));
            let is_selected = tombstone.is_some() || matches!(scope, CheckScope::Copies(_));
            if is_recorded(&file.path) || !is_selected {
                continue;
            }
            let (mut path, mut entry) = (file.path, TrackedRecord::from(file.record));
            let old_path = tombstone.and_then(|tombstone| gone_paths.get(tombstone));
            let old = old_path.and_then(|path| Some((path.clone(), self.get_entry(path)?)));
            let old = old.filter(|(_, old)| old.erased_at.is_some());
            if let Some((old_path, old)) = &old {
                entry.record.saved_at_unix_s = old.record.saved_at_unix_s;
                path = respell_path(path, &mut entry, old.record.get_output_directory(old_path));
                removals.push(Edit::Remove(old_path.clone()));
            }
            removals.extend(tombstone.cloned().map(Edit::RemoveTombstone));
            moves.push((old.map(|(old_path, _)| old_path), self.get_entry(&path), path.clone()));
            insertions.push(Edit::Put(path, entry));
        }
        if self.commit_edits(&writer, [removals, insertions].concat()).is_err() {
            return;
        }
        for (_, replaced, path) in &moves {
            if let Some(replaced) = replaced {
                add_change(changes, path.clone(), replaced.record.hash, None);
            }
        }
        for (old_path, _, path) in moves {
            let Some(entry) = self.get_entry(&path) else { continue };
            self.update_held_file(None, Some((&path, &entry)));
            let download = self.describe_download(&path, &entry);
            add_change(changes, old_path.unwrap_or(path), entry.record.hash, Some(download));
        }
    }

    /// Returns what to search for, and the path of each download that has just gone missing.
    fn select_tombstones(
        &self,
        scope: CheckScope<'_>,
    ) -> (HashSet<Tombstone>, HashMap<Tombstone, PathBuf>) {
        let state = self.state.read();
        let to_tombstone =
            |path, entry: &TrackedRecord| Tombstone::from_record(state.key, path, &entry.record);
        let gone_paths: HashMap<_, _> = (state.iter_entries())
            .filter(|(_, entry)| entry.erased_at.is_some())
            .filter_map(|(path, entry)| Some((to_tombstone(path, entry)?, path.to_owned())))
            .collect();
        let mut tombstones: HashSet<_> = gone_paths.keys().cloned().collect();
        match scope {
            CheckScope::Recent => {}
            CheckScope::Missing => {
                tombstones.extend(state.iter_tombstones().map(|(tombstone, _)| tombstone.clone()));
            }
            CheckScope::Copies(hashes) => {
                tombstones.extend(hashes.iter().flat_map(|hash| state.list_tombstones(hash)));
                let entries = state.iter_entries().filter(|(_, entry)| {
                    hashes.contains(&entry.record.hash) && entry.record.created_directory_count > 0
                });
                tombstones.extend(entries.filter_map(|(path, entry)| to_tombstone(path, entry)));
            }
        }
        (tombstones, gone_paths)
    }

    /// Ages the tombstones and the records on absent disks, and erases what has expired.
    fn expire_records(&self, changes: &mut Changes) {
        let writer = self.writer.write();
        let state = self.state.read();
        let (mut edits, mut expired) = (Vec::new(), Vec::new());
        for (tombstone, age) in state.iter_tombstones() {
            match age.add_today() {
                Some(next) if next == age => {}
                _ if state.is_seen(tombstone) => {
                    edits.push(Edit::PutTombstone(tombstone.clone(), DayCount::new(0)));
                }
                Some(next) => edits.push(Edit::PutTombstone(tombstone.clone(), next)),
                None => edits.push(Edit::RemoveTombstone(tombstone.clone())),
            }
        }
        for (path, entry) in state.iter_entries() {
            let absence = entry.record.absence.map(DayCount::add_today);
            if absence == Some(None)
                || entry.erased_at.is_some_and(|time| time.elapsed() >= GONE_RETENTION)
            {
                expired.push((path.to_owned(), entry.clone()));
            } else if absence.flatten() != entry.record.absence {
                let mut entry = entry.clone();
                entry.record.absence = absence.flatten();
                edits.push(Edit::Put(path.to_owned(), entry));
            } else if entry.offer_end_unix_s.is_some_and(|end| end <= self.library.get_unix_time())
            {
                edits.push(Edit::EndOffer(path.to_owned()));
            }
        }
        drop(state);
        for (path, entry) in &expired {
            edits.extend(self.create_tombstone(path, entry));
            edits.push(Edit::Remove(path.clone()));
        }
        if self.commit_edits(&writer, edits).is_ok() {
            for (path, entry) in expired {
                self.update_held_file(Some((&path, &entry)), None);
                add_change(changes, path, entry.record.hash, None);
            }
        }
    }

    /// Completes each record that a crash has left pending if its file has a name, and erases it
    /// otherwise. One on an absent disk waits for a later call. No file must be being saved.
    pub(super) fn resolve_pending_records(&self) {
        let writer = self.writer.write();
        let mut edits = Vec::new();
        let entries = Vec::from_iter(
            (self.state.read().iter_entries())
                .filter(|(_, entry)| entry.record.is_pending())
                .map(|(path, entry)| (path.to_owned(), entry.clone())),
        );
        for (path, mut entry) in entries {
            match entry.record.read_state(&path) {
                Err(Presence::DiskAbsent) => {}
                Ok(state) if state.created_ns == entry.record.created_ns => {
                    if platform::sync_parent(&path).is_ok() {
                        entry.record.origin = DownloadOrigin::Created;
                        edits.push(Edit::Put(path, entry));
                    }
                }
                _ => edits.push(Edit::Remove(path)),
            }
        }
        // After a failure, the request that is still running resolves its record.
        let _ = self.commit_edits(&writer, edits);
    }
}

/// Returns the canonical `path` of `entry` below `output_directory`, as its request spelled that.
fn respell_path(path: PathBuf, entry: &mut TrackedRecord, output_directory: &Path) -> PathBuf {
    let relative_path = path.strip_prefix(entry.record.get_output_directory(&path));
    let spelled_path = output_directory.join(relative_path.unwrap_or(&path));
    entry.record.canonical_path = Some(path).filter(|path| *path != spelled_path);
    spelled_path
}

fn add_change(
    changes: &mut Changes,
    path: PathBuf,
    hash: ContentHash,
    download: Option<SavedDownload>,
) {
    changes.insert((path.clone(), hash), DownloadChange { path, hash, download });
}
