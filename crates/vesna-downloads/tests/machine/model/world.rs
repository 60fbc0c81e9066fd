//! A publisher, a disk and a database around the state machine.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use vesna_downloads::{
    Action, Download, DownloadFailure, DownloadState, FailureCause, FileRecord, ListedFile,
    Listing, NewRequest, Presence, Recovery, SaveError, SavedFile, Selection, SignedDirectory,
    StoredRequests, Target, get_retracted_directory,
};
use vesna_proto::{ContentHash, FileInfo, Tags};

use super::expectation::{Expectation, Work};
use super::{find_work, has_file};
use crate::collections::{DIRECTORY, create_edition, create_listing};
use crate::harness::{Harness, create_hash, create_request};

pub(super) const EDITION_COUNT: usize = 4;

/// The hash of edition `index` is that of this number plus `index`.
const FIRST_EDITION_NUMBER: usize = 10_000;
const EDITED_HASH: ContentHash = ContentHash([0xff; 32]);
const FILE_SIZE: u64 = 100;

/// The files of an edition, by the numbers of their episodes.
type Episodes = BTreeMap<usize, ListedFile>;

/// An earlier state of the database, with what the user had asked by then.
#[derive(Clone, Default)]
struct Snapshot {
    requests: StoredRequests,
    records: BTreeMap<PathBuf, FileRecord>,
    expected: Expectation,
}

pub(super) struct World {
    pub(super) harness: Harness,
    pub(super) rng: StdRng,
    pub(super) editions: Vec<Episodes>,
    pub(super) expected: Expectation,
    /// The files that the running command has named.
    pub(super) deletable_paths: BTreeSet<PathBuf>,
    pub(super) fetched_count: u64,
    pub(super) renamed_count: u64,
    /// As of the last commit.
    committed: Expectation,
    old_database: Snapshot,
    disk: BTreeMap<PathBuf, ContentHash>,
    is_disk_absent: bool,
    is_disk_full: bool,
    has_lost_edition: bool,
    /// Of the files that an old database lacked. Like the user's own, they keep their names.
    found_hashes: BTreeSet<ContentHash>,
    transfers: BTreeSet<ContentHash>,
    /// The actions on the storage that are not answered.
    jobs: Vec<Action>,
    history: Vec<String>,
}

impl Drop for World {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!(
                "{}\n{:#?}\n{:#?}",
                self.history.join("\n"),
                self.expected,
                self.harness.records.keys()
            );
        }
    }
}

/// Each edition adds, drops, corrects and renames episodes. Even ones are corrected, odd ones renamed.
fn generate_editions(rng: &mut StdRng) -> Vec<Episodes> {
    let mut editions: Vec<Episodes> = Vec::new();
    for index in 0..EDITION_COUNT {
        let mut episodes = editions.last().cloned().unwrap_or_default();
        episodes.retain(|_, _| rng.random_bool(0.85));
        for (&number, file) in episodes.iter_mut().filter(|_| rng.random_bool(0.3)) {
            if number % 2 == 0 {
                file.hash = create_hash(100 * index + number);
            } else {
                file.path = format!("s{}/{number}-{index}.mp3", index % 2);
            }
        }
        for number in 3 * index..3 * index + 3 {
            let path = format!("s{}/{number}.mp3", rng.random_range(0..2));
            let file = ListedFile {
                hash: create_hash(number),
                path,
                size: FILE_SIZE,
                sanitized_path: None,
            };
            episodes.insert(number, file);
        }
        editions.push(episodes);
    }
    editions
}

/// Returns the paths that the storage tries for `target`, in order.
fn iter_paths(target: &Target) -> impl Iterator<Item = PathBuf> {
    let directory = target.output_path.as_ref().unwrap().join(&target.directory);
    let names =
        (2..u32::MAX).map(|number| target.name.replace(".mp3", &format!(" ({number}).mp3")));
    [target.name.clone()].into_iter().chain(names).map(move |name| directory.join(name))
}

impl World {
    pub(super) fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        Self {
            harness: Harness::new(),
            editions: generate_editions(&mut rng),
            rng,
            expected: Expectation::default(),
            deletable_paths: BTreeSet::new(),
            fetched_count: 0,
            renamed_count: 0,
            committed: Expectation::default(),
            old_database: Snapshot::default(),
            disk: BTreeMap::new(),
            is_disk_absent: false,
            is_disk_full: false,
            has_lost_edition: false,
            found_hashes: BTreeSet::new(),
            transfers: BTreeSet::new(),
            jobs: Vec::new(),
            history: vec![format!("seed {seed}")],
        }
    }

    pub(super) fn log(&mut self, step: String) {
        self.history.push(step);
    }

    pub(super) fn list_episodes(&self) -> Vec<usize> {
        self.expected
            .edition
            .iter()
            .flat_map(|&index| self.editions[index].keys().copied())
            .collect()
    }

    fn get_hash(&self, number: usize) -> ContentHash {
        self.editions[self.expected.edition.unwrap()][&number].hash
    }

    fn find_number(&self, hash: ContentHash) -> Option<usize> {
        self.list_episodes().into_iter().find(|&number| self.get_hash(number) == hash)
    }

    /// Returns the episode that `download` stands for in the opened edition.
    pub(super) fn find_episode(&self, download: &Download) -> Option<usize> {
        let is_inside = self.is_collection_path(download.path.as_ref()?);
        self.find_number(download.hash).filter(|_| is_inside && !download.is_retracted)
    }

    fn is_collection_path(&self, path: &Path) -> bool {
        self.expected.directory.as_deref().is_some_and(|directory| {
            path.starts_with(directory) || path.starts_with(get_retracted_directory(directory))
        })
    }

    fn iter_records(&self) -> impl Iterator<Item = &FileRecord> {
        self.harness.records.values().filter(|record| self.is_collection_path(&record.file.path))
    }

    fn iter_presences(&self, number: usize) -> impl Iterator<Item = Presence> {
        let hash = self.get_hash(number);
        self.iter_records().filter(move |record| record.hash == hash).map(|record| record.presence)
    }

    pub(super) fn is_saved(&self, number: usize) -> bool {
        self.iter_presences(number).any(|presence| presence == Presence::Present)
    }

    /// Returns whether the file that the list shows for the episode `number` is an edited one.
    pub(super) fn is_altered(&self, number: usize) -> bool {
        !self.is_saved(number)
            && self.iter_presences(number).any(|presence| presence == Presence::Altered)
    }

    pub(super) fn has_record(&self, number: usize) -> bool {
        self.iter_presences(number).next().is_some()
    }

    pub(super) fn has_file(&self, number: usize) -> bool {
        self.iter_presences(number).any(has_file)
    }

    pub(super) fn has_any_file(&self) -> bool {
        self.iter_records().any(|record| has_file(record.presence))
    }

    pub(super) fn list_recorded_paths(&self) -> BTreeSet<PathBuf> {
        self.iter_records().map(|record| record.file.path.clone()).collect()
    }

    pub(super) fn find_collection(&self) -> Option<Download> {
        self.harness
            .downloads
            .list_downloads()
            .into_iter()
            .find(|download| download.collection.is_some())
    }

    /// Requests the edition `index`, whose list arrives at once.
    pub(super) fn request_edition(&mut self, index: usize, selection: Option<Selection>) {
        let (now, number) = (self.harness.now, FIRST_EDITION_NUMBER + index);
        let output_path = Some("/downloads/".into());
        let request = NewRequest { selection, output_path, ..create_request(number, "series") };
        let id = self.harness.downloads.start_requests(now, vec![request]).unwrap()[0];
        if self.harness.get(id).collection.is_none() {
            self.run_actions();
            self.jobs.retain(|job| !matches!(job, Action::Recover(target) if target.id == id));
            let recovery =
                Recovery::Complete { name: String::new(), directory: String::new(), size: 1 };
            self.harness.downloads.handle_recovered(now, create_hash(number), recovery);
            self.run_actions();
            self.jobs
                .retain(|job| !matches!(job, Action::Publish { target, .. } if target.id == id));
            let files = self.editions[index].values().cloned().collect();
            let listing =
                Listing { files, serial: index as u64, ..create_listing(0..0, Some("key")) };
            let vacant_directory = self.reserve_vacant_directory();
            self.expected.directory.get_or_insert(vacant_directory.clone());
            self.harness.downloads.handle_collection(
                now,
                id,
                create_edition(listing, vacant_directory),
            );
        }
        assert_eq!(self.harness.get(id).path, self.expected.directory);
    }

    fn reserve_vacant_directory(&mut self) -> PathBuf {
        let mut candidates =
            (1..u32::MAX).map(|number| PathBuf::from(format!("{DIRECTORY} ({number})")));
        let is_vacant = |directory: &PathBuf| {
            !self.harness.reserved_directories.contains(directory)
                && !self.disk.keys().chain(self.harness.records.keys()).any(|path| {
                    path.starts_with(directory)
                        || path.starts_with(get_retracted_directory(directory))
                })
        };
        let directory = candidates.find(is_vacant).unwrap();
        self.harness.reserved_directories.insert(directory.clone());
        directory
    }

    fn run_actions(&mut self) {
        let now = self.harness.now;
        self.harness.downloads.handle_timeout(now, |_| None);
        while let Some(action) = self.harness.downloads.poll_action() {
            match action {
                Action::StartTransfer { hash, .. } => assert!(self.transfers.insert(hash)),
                Action::StopTransfer(hash) => _ = self.transfers.remove(&hash),
                Action::StoreEdition(id) => self.harness.downloads.handle_edition_stored(now, id),
                Action::ReserveDirectory(path) => {
                    _ = self.harness.reserved_directories.insert(path)
                }
                Action::ReleaseDirectory(path) => {
                    _ = self.harness.reserved_directories.remove(&path)
                }
                Action::Notify(..) | Action::StoreRequests { .. } | Action::DiscardPartial(_) => {}
                job => self.jobs.push(job),
            }
        }
    }

    /// Answers the storage's jobs in a random order, until none is left.
    pub(super) fn answer_storage(&mut self) {
        self.run_actions();
        while !self.jobs.is_empty() {
            let now = self.harness.now;
            match self.jobs.swap_remove(self.rng.random_range(0..self.jobs.len())) {
                Action::Recover(target) => {
                    let recovery = match self.find_copy(&target) {
                        Some(_) => Recovery::Complete {
                            name: String::new(),
                            directory: String::new(),
                            size: FILE_SIZE,
                        },
                        None => Recovery::Partial(None),
                    };
                    self.harness.downloads.handle_recovered(now, target.hash, recovery);
                }
                Action::Publish { target, .. } => {
                    let result = self.save_file(&target);
                    self.harness.downloads.handle_published(now, target.id, result);
                }
                Action::Remove { id, file, deletion, .. } => {
                    if let Some((file, _)) = file.zip(deletion) {
                        assert!(self.deletable_paths.remove(&file.path), "{file:?} was not named");
                        self.harness.records.remove(&file.path);
                        self.disk.remove(&file.path);
                    }
                    self.harness.downloads.handle_removed(now, id, true);
                }
                Action::RenameFiles { directory, targets } => {
                    self.rename_files(&targets, usize::MAX);
                    let conflicts = self.find_conflicts(&directory);
                    self.harness.downloads.handle_files_renamed(now, directory.id, conflicts);
                }
                job => panic!("unexpected {job:?}"),
            }
            self.run_actions();
        }
        if !self.expected.is_listed && self.iter_records().next().is_none() {
            self.expected = Expectation::default();
        }
    }

    /// Renames the files of `targets` as the storage does, but stops after `max_count` renames.
    fn rename_files(&mut self, targets: &[Target], max_count: usize) {
        if self.is_disk_absent || self.is_disk_full {
            return;
        }
        let get_path = |target: &Target| target.saved_file.clone().unwrap().path;
        let (mut paths, mut count) = (Vec::from_iter(targets.iter().map(get_path)), 0);
        for index in (0..targets.len()).cycle().take(3 * targets.len()) {
            let (target, old_path) = (&targets[index], paths[index].clone());
            let is_usable = |path: &PathBuf| *path == old_path || !self.disk.contains_key(path);
            let path = iter_paths(target).find(is_usable).unwrap();
            if path == old_path
                || self.disk.get(&old_path) != Some(&target.hash)
                || count == max_count
            {
                continue;
            }
            self.log(format!("rename {old_path:?} to {path:?}"));
            if self.harness.records.contains_key(&path) {
                self.harness.change_record(&path, None);
            }
            self.disk.remove(&old_path);
            self.disk.insert(path.clone(), target.hash);
            let mut record = self.harness.records.remove(&old_path).unwrap();
            record.file.path = path.clone();
            self.harness.records.insert(path.clone(), record.clone());
            let changes = vec![(old_path, Some(record))];
            self.harness.downloads.handle_record_changes(self.harness.now, changes);
            paths[index] = path;
            count += 1;
            self.renamed_count += 1;
        }
    }

    fn find_conflicts(&self, directory: &SignedDirectory) -> Vec<usize> {
        let files = &directory.listing.files;
        let has_conflict = |&index: &usize| {
            let content = self.disk.get(&directory.path.join(&files[index].path));
            !self.is_disk_absent && content.is_some_and(|&hash| hash != files[index].hash)
        };
        (0..files.len()).filter(has_conflict).collect()
    }

    /// Returns the paths of the opened edition that have other content.
    fn list_false_paths(&self) -> Vec<PathBuf> {
        let Some((directory, index)) = self.expected.directory.as_ref().zip(self.expected.edition)
        else {
            return Vec::new();
        };
        let files =
            self.editions[index].values().map(|file| (directory.join(&file.path), file.hash));
        let files = files.filter(|(path, hash)| self.disk.get(path).is_some_and(|own| own != hash));
        files.map(|(path, _)| path).collect()
    }

    /// Checks that each intact download has its listed path unless that is taken, or is retracted.
    fn check_names(&self) {
        let Some(directory) = self.expected.directory.as_ref().filter(|_| self.expected.is_listed)
        else {
            return;
        };
        for record in self.iter_records().filter(|record| record.presence == Presence::Present) {
            let path = &record.file.path;
            // A kill or an old database may have taken the node back from a later edition.
            let later_editions = self.editions.iter().skip(self.expected.edition.unwrap() + 1);
            let mut later_files = later_editions.flat_map(BTreeMap::values);
            let opened_files = &self.editions[self.expected.edition.unwrap()];
            if later_files.any(|file| {
                file.hash == record.hash && !opened_files.values().any(|opened| opened == file)
            }) && self.has_lost_edition
            {
                continue;
            }
            if self.found_hashes.contains(&record.hash) {
                continue;
            }
            match self.find_number(record.hash) {
                Some(number) => {
                    let file = &self.editions[self.expected.edition.unwrap()][&number];
                    assert!(
                        self.disk.contains_key(&directory.join(&file.path)),
                        "{path:?} is misnamed"
                    );
                }
                None => assert!(!path.starts_with(directory), "{path:?} is not moved"),
            }
        }
    }

    pub(super) fn assert_deleted(&self) {
        assert_eq!(self.deletable_paths, BTreeSet::new(), "named files remain");
    }

    /// Returns a file with the content of `target` in its collection's directory.
    fn find_copy(&self, target: &Target) -> Option<PathBuf> {
        let directory = target.output_path.as_deref().filter(|_| !self.is_disk_absent)?;
        let mut files = self.disk.iter().filter(|(path, _)| path.starts_with(directory));
        files.find(|&(_, &hash)| hash == target.hash).map(|(path, _)| path.clone())
    }

    fn save_file(&mut self, target: &Target) -> Result<(SavedFile, bool), SaveError> {
        let number = self.find_number(target.hash);
        if self.is_disk_absent {
            let is_current = self.harness.downloads.get_download(target.id).is_ok();
            if let Some(work) = number
                .filter(|_| is_current)
                .and_then(|number| self.expected.selected.get_mut(&number))
            {
                *work = Work::Stopped;
            }
            return Err(SaveError::Failed(DownloadFailure::SaveFailed(FailureCause::default())));
        }
        let existing = self.find_copy(target);
        if self.is_disk_full && existing.is_none() {
            return Err(SaveError::DiskFull);
        }
        let path = existing
            .clone()
            .or_else(|| iter_paths(target).find(|path| !self.disk.contains_key(path)))
            .unwrap();
        self.disk.insert(path.clone(), target.hash);
        let file = SavedFile { path: path.clone(), size: FILE_SIZE, directory_count: 2 };
        let record =
            FileRecord { file: file.clone(), hash: target.hash, presence: Presence::Present };
        if self.harness.records.insert(path, record).is_none() && existing.is_some() {
            self.found_hashes.insert(target.hash);
        }
        if let Some(number) = number {
            self.expected.selected.remove(&number);
        }
        Ok((file, existing.is_none()))
    }

    /// Completes one of the running transfers.
    pub(super) fn deliver_file(&mut self) {
        self.answer_storage();
        let Some(hash) = self.transfers.iter().copied().choose(&mut self.rng) else { return };
        self.log(format!("deliver {:?}", self.find_number(hash)));
        let (name, directory) = (String::new(), String::new());
        let file = FileInfo { hash, name, directory, size: FILE_SIZE, tags: Tags::default() };
        self.transfers.remove(&hash);
        self.harness.downloads.handle_started(self.harness.now, &file, None);
        self.harness.downloads.handle_verified(self.harness.now, hash);
        self.fetched_count += 1;
    }

    /// Reports each record whose file has changed, and erases some of those that are gone.
    fn check_records(&mut self) {
        for (path, record) in self.harness.records.clone() {
            let presence = match self.disk.get(&path) {
                _ if self.is_disk_absent => Presence::DiskAbsent,
                Some(&hash) if hash == record.hash => Presence::Present,
                Some(_) => Presence::Altered,
                None => Presence::Gone,
            };
            if presence == Presence::Gone && self.rng.random() {
                self.harness.change_record(&path, None);
            } else if presence != record.presence {
                self.harness.change_record(&path, Some(presence));
            }
        }
        for directory in self.harness.downloads.list_signed_directories() {
            let conflicts = self.find_conflicts(&directory);
            self.harness.downloads.handle_names_checked(self.harness.now, directory.id, &conflicts);
        }
    }

    pub(super) fn change_file_by_hand(&mut self) {
        self.answer_storage();
        let Some(path) = self.disk.keys().cloned().choose(&mut self.rng) else { return };
        let is_edit = self.rng.random();
        self.log(format!("change {path:?} by hand, is_edit: {is_edit}"));
        if is_edit {
            self.disk.insert(path, EDITED_HASH);
        } else {
            self.disk.remove(&path);
        }
        self.check_records();
    }

    pub(super) fn toggle_disk_presence(&mut self) {
        self.answer_storage();
        self.is_disk_absent = !self.is_disk_absent && self.rng.random();
        self.log(format!("is_disk_absent: {}", self.is_disk_absent));
        self.check_records();
    }

    pub(super) fn toggle_disk_space(&mut self) {
        self.is_disk_full = !self.is_disk_full && self.rng.random();
        self.log(format!("is_disk_full: {}", self.is_disk_full));
        self.harness.now = self.harness.now + Duration::from_secs(10);
    }

    /// Renames the collection's directory, and names the new one in a request for it.
    pub(super) fn rename_directory(&mut self) {
        self.answer_storage();
        let Some(collection) =
            self.find_collection().filter(|_| !self.is_disk_absent && !self.is_disk_full)
        else {
            return;
        };
        let old_directory = collection.path.unwrap();
        let directory = PathBuf::from(format!("/downloads/Renamed {}", self.history.len()));
        self.log(format!("rename the directory to {directory:?}"));
        let convert_path = |path: &Path| {
            path.strip_prefix(&old_directory).map_or(path.into(), |rest| directory.join(rest))
        };
        self.disk = self.disk.iter().map(|(path, &hash)| (convert_path(path), hash)).collect();
        let records = self.iter_records().filter(|own| own.file.path.starts_with(&old_directory));
        let mut saved = Vec::from_iter(records.cloned());
        for record in &saved {
            self.harness.change_record(&record.file.path, None);
        }
        saved.retain(|record| record.presence == Presence::Present);
        self.check_list();
        for mut record in saved {
            record.file.path = convert_path(&record.file.path);
            self.harness.records.insert(record.file.path.clone(), record.clone());
            let changes = vec![(record.file.path.clone(), Some(record))];
            self.harness.downloads.handle_record_changes(self.harness.now, changes);
        }
        assert!(self.harness.downloads.find_collection_in(&directory).is_none());
        self.harness.downloads.move_collection(
            self.harness.now,
            collection.id,
            directory.clone(),
            None,
        );
        self.expected.directory = Some(directory);
        self.deselect_saved_episodes();
        self.commit();
    }

    /// Stores the requests, unless the disk is full.
    pub(super) fn commit(&mut self) {
        if self.is_disk_full {
            let changes = self.harness.downloads.take_changes();
            let ids = Vec::from_iter(changes.rows.iter().map(|&(id, _)| id));
            return self.harness.downloads.handle_store_failure(&ids);
        }
        self.harness.commit_changes();
        self.committed = self.expected.clone();
        if self.rng.random_bool(0.1) {
            let (requests, records) = (self.harness.database.clone(), self.harness.records.clone());
            self.old_database = Snapshot { requests, records, expected: self.expected.clone() };
        }
    }

    /// Kills the node, which loses what it has not committed.
    pub(super) fn restart(&mut self) {
        self.log("restart".into());
        self.run_actions();
        for job in std::mem::take(&mut self.jobs) {
            if let Action::RenameFiles { targets, .. } = job {
                let max_count = self.rng.random_range(0..=targets.len());
                self.rename_files(&targets, max_count);
            }
        }
        self.transfers.clear();
        self.harness.restart_after_kill();
        self.has_lost_edition |= self.committed.edition < self.expected.edition;
        self.expected = self.committed.clone();
        self.deselect_saved_episodes();
        self.check_records();
        self.answer_storage();
    }

    pub(super) fn deselect_saved_episodes(&mut self) {
        for number in self.list_episodes() {
            if self.is_saved(number) {
                self.expected.selected.remove(&number);
            }
        }
    }

    /// Restarts the node with an old database, or with none.
    pub(super) fn replace_database(&mut self) {
        let is_lost = self.rng.random_bool(0.3);
        self.log(format!("replace the database, is_lost: {is_lost}"));
        let snapshot = if is_lost { Snapshot::default() } else { self.old_database.clone() };
        self.run_actions();
        self.jobs.clear();
        self.harness.database = snapshot.requests;
        self.harness.records = snapshot.records;
        self.committed = snapshot.expected;
        self.restart();
    }

    pub(super) fn check_list(&self) {
        let downloads = &self.harness.downloads;
        let (listed, cleared) = (downloads.list_downloads(), downloads.list_cleared_downloads());
        let files =
            Vec::from_iter(listed.iter().chain(&cleared).filter(|file| file.collection.is_none()));

        let get_work =
            |file: &&Download| find_work(file).map(|work| (self.find_episode(file).unwrap(), work));
        let mut expected_work = self.expected.selected.clone();
        expected_work.retain(|_, _| self.expected.is_listed);
        assert_eq!(BTreeMap::from_iter(files.iter().filter_map(get_work)), expected_work);
        for &hash in &self.transfers {
            let work =
                self.find_number(hash).and_then(|number| self.expected.selected.get(&number));
            assert_eq!(work, Some(&Work::Running), "a transfer is not part of the work");
        }
        for file in &files {
            if file.state == DownloadState::Completed {
                assert_eq!(self.disk.get(file.path.as_ref().unwrap()), Some(&file.hash));
            }
            if let Some(number) = self.find_episode(file) {
                assert_eq!(
                    file.is_cleared,
                    self.expected.declined.contains(&number) || !self.expected.is_listed
                );
            }
        }
        for record in self.harness.records.values().filter(|record| has_file(record.presence)) {
            let has_record =
                |file: &&&Download| downloads.iter_saved_paths(file.id).eq([&record.file.path]);
            assert_eq!(files.iter().filter(has_record).count(), 1, "{record:?} needs one entry");
        }
        let collection = self.find_collection();
        assert_eq!(collection.is_some(), self.expected.is_listed);
        if let Some(collection) = collection {
            let has_conflict =
                matches!(collection.failure.as_deref(), Some(DownloadFailure::NameConflict { .. }));
            let has_ended = collection.state.is_finished() || has_conflict;
            assert_eq!(has_ended, self.expected.selected.is_empty());
            if collection.state == DownloadState::Completed {
                assert_eq!(self.list_false_paths(), [] as [PathBuf; 0]);
            }
        }
        assert!(self.harness.reserved_directories.iter().eq(&self.expected.directory));
    }

    /// Ends the faults, and checks that all running work is saved.
    pub(super) fn finish_work(&mut self) {
        self.answer_storage();
        self.is_disk_absent = false;
        self.is_disk_full = false;
        self.check_records();
        self.harness.now = self.harness.now + Duration::from_secs(10);
        for _ in 0..=self.expected.selected.len() {
            self.deliver_file();
        }
        self.answer_storage();
        self.check_list();
        assert!(!self.expected.selected.values().any(|&work| work == Work::Running));
        self.commit();
        self.restart();
        self.check_list();
        self.check_names();
    }
}
