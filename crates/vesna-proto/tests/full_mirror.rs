//! One mirror copies a whole catalog, in virtual time and on a disk that keeps one byte for a file.
//!
//! `FILE_COUNT=3000000 cargo test --release -p vesna-proto --test full_mirror linear -- --nocapture`
//! prints the figures of docs/internals/catalogs.md. CPU time and memory are measured on Linux only.

#![expect(clippy::unwrap_used, reason = "a failure of a helper fails its test")]

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use vesna_proto::mirror::{
    Action, Catalog, CatalogEditor, CopyState, CopyTable, Environment, Load, MirrorProgress,
    MirrorState, MirrorStorage, Policy, Publication, Shard, ShardSource, Space, StoredCopy, Task,
    TaskStorage,
};
use vesna_proto::{ChunkSet, ContentHash, FileInfo, Resume, Tags, Time, WriteError};

/// That of the archive, whose shards have 46 files.
const FILE_SIZE: u64 = 43_000_000;
const FULL_COUNT: u64 = 3_000_000;

/// Marks the hash of a recording, which begins with its number.
const HASH_SUFFIX: [u8; 28] = [7; 28];

/// Returns a description that takes about 240 bytes in a shard.
fn describe_file(number: u32) -> FileInfo {
    let mut hash = [HASH_SUFFIX[0]; 32];
    hash[..4].copy_from_slice(&number.to_le_bytes());
    let programme = format!("Вечерняя программа {}", number % 5000);
    FileInfo {
        hash: ContentHash(hash),
        name: format!("Выпуск {number}.mp3"),
        directory: format!("Радио/{programme}"),
        size: FILE_SIZE,
        tags: Tags {
            title: format!("Тема выпуска {number}"),
            artist: "Редакция радио".into(),
            album: programme,
            date: "1991-08-19".into(),
            duration_s: 2700,
        },
    }
}

fn find_number(hash: &ContentHash) -> Option<u32> {
    let (number, suffix) = hash.0.split_first_chunk()?;
    (suffix == HASH_SUFFIX).then(|| u32::from_le_bytes(*number))
}

/// The encoded editions and shards, in a temporary file.
struct Contents {
    file: RefCell<File>,
    ranges: BTreeMap<ContentHash, (u64, usize)>,
}

impl Contents {
    fn add_content(&mut self, content: &[u8]) -> FileInfo {
        let (file, hash) = (self.file.get_mut(), ContentHash::from_content(content));
        self.ranges.insert(hash, (file.seek(SeekFrom::End(0)).unwrap(), content.len()));
        file.write_all(content).unwrap();
        FileInfo::new_unnamed(hash, content.len() as u64)
    }

    fn read_content(&self, hash: &ContentHash) -> Vec<u8> {
        let ((offset, len), mut file) = (self.ranges[hash], self.file.borrow_mut());
        let mut content = vec![0; len];
        file.seek(SeekFrom::Start(offset)).unwrap();
        file.read_exact(&mut content).unwrap();
        content
    }
}

impl ShardSource for Contents {
    fn read_shard(&self, hash: &ContentHash) -> io::Result<Shard> {
        Shard::decode(&self.read_content(hash)).map_err(io::Error::other)
    }
}

struct FakeDisk {
    contents: Contents,
    /// The states of the recordings' copies, by number, and the other copies.
    states: Vec<Option<CopyState>>,
    parts: BTreeMap<ContentHash, (FileInfo, CopyState)>,
    space: Space,
    file_count: usize,
    state: Option<MirrorState>,
    tasks: VecDeque<Task>,
    /// The files of all shards that were read.
    read_count: Cell<usize>,
    lookup_count: Cell<usize>,
}

impl FakeDisk {
    fn replace_copy(&mut self, hash: ContentHash, copy: Option<(FileInfo, CopyState)>) {
        if let Some(old) = self.find_copy(&hash) {
            self.space.used_bytes -= old.state.compute_footprint(old.file.size);
            self.file_count -= usize::from(old.is_file());
        }
        if let Some((file, state)) = &copy {
            self.space.used_bytes += state.compute_footprint(file.size);
            self.file_count += usize::from(!file.name.is_empty());
        }
        match (find_number(&hash), copy) {
            (Some(number), copy) => self.states[number as usize] = copy.map(|(_, state)| state),
            (None, Some(copy)) => _ = self.parts.insert(hash, copy),
            (None, None) => _ = self.parts.remove(&hash),
        }
    }
}

impl CopyTable for FakeDisk {
    fn find_copy(&self, hash: &ContentHash) -> Option<StoredCopy> {
        let (file, state) = match (find_number(hash), self.get_state(hash)?) {
            (Some(_), state @ CopyState::Partial) => {
                (FileInfo::new_unnamed(*hash, FILE_SIZE), state)
            }
            (Some(number), state) => (describe_file(number), state),
            (None, _) => self.parts[hash].clone(),
        };
        Some(StoredCopy { file, state, generation: 1, is_damaged: false })
    }

    fn commit_copy(&mut self, file: FileInfo, is_offered: bool) {
        assert!(find_number(&file.hash).is_none_or(|number| file == describe_file(number)));
        let state = if is_offered { CopyState::Offered } else { CopyState::Hidden };
        self.replace_copy(file.hash, Some((file, state)));
    }

    fn delete_copy(&mut self, hash: &ContentHash) {
        self.replace_copy(*hash, None);
    }

    fn save_state(&mut self, state: &MirrorState) {
        self.state = Some(state.clone());
    }
}

impl TaskStorage for FakeDisk {
    fn visit_copies(&self, visit: &mut dyn FnMut(StoredCopy)) {
        let numbers = (0..).zip(&self.states).filter(|(_, state)| state.is_some());
        let hashes = numbers.map(|(number, _)| describe_file(number).hash);
        hashes
            .chain(self.parts.keys().copied())
            .filter_map(|it| self.find_copy(&it))
            .for_each(visit);
    }

    fn read_catalog(&self, hash: &ContentHash) -> Option<Catalog> {
        Catalog::decode(&self.contents.read_content(hash)).ok()
    }

    fn read_shard(&self, hash: &ContentHash) -> Option<Shard> {
        let shard = self.contents.read_shard(hash).ok()?;
        self.read_count.update(|count| count + shard.files().len());
        Some(shard)
    }
}

impl MirrorStorage for FakeDisk {
    fn get_space(&self) -> Option<Space> {
        Some(self.space)
    }

    fn is_busy(&self) -> bool {
        !self.tasks.is_empty()
    }

    fn get_external_change_count(&self) -> u64 {
        0
    }

    fn set_generation(&mut self, _: u64) {}

    fn load_state(&self) -> Option<MirrorState> {
        self.state.clone()
    }

    fn count_files(&self) -> usize {
        self.file_count
    }

    fn get_state(&self, hash: &ContentHash) -> Option<CopyState> {
        self.lookup_count.update(|count| count + 1);
        match find_number(hash) {
            Some(number) => self.states[number as usize],
            None => Some(self.parts.get(hash)?.1),
        }
    }

    fn count_partial_chunks(&self, _: &ContentHash) -> u32 {
        0
    }

    fn start_copy(&mut self, hash: ContentHash, size: u64) -> Option<Resume> {
        assert_eq!(self.get_state(&hash), None, "{hash} is copied twice");
        self.replace_copy(hash, Some((FileInfo::new_unnamed(hash, size), CopyState::Partial)));
        Some(Resume { size, verified: ChunkSet::new(1) })
    }

    fn write_copy_chunk(
        &mut self,
        _: &ContentHash,
        _: u64,
        _: u32,
        _: &[u8],
    ) -> Result<(), WriteError> {
        Ok(())
    }

    fn submit_task(&mut self, task: Task) {
        self.tasks.push_back(task);
    }
}

/// Returns the CPU time of this thread.
fn measure_cpu_time() -> Duration {
    let text = fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    Duration::from_nanos(text.split(' ').next().and_then(|it| it.parse().ok()).unwrap_or(0))
}

fn read_peak_memory() -> String {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or("unknown").trim().into()
}

/// Lists `file_count` files in shards of the archive's size, and returns the edition.
fn publish_catalog(contents: &mut Contents, file_count: u32) -> FileInfo {
    let mut editor = CatalogEditor::new(FULL_COUNT.max(file_count.into()) * FILE_SIZE);
    for start in (0..file_count).step_by(30_000) {
        let files = (start..file_count.min(start + 30_000)).map(describe_file).collect();
        editor.add_files(contents, files).unwrap();
        editor.finish().iter().for_each(|shard| _ = contents.add_content(shard));
    }
    assert_eq!(editor.totals().file_count, file_count.into());
    FileInfo { name: "catalog".into(), ..contents.add_content(&editor.catalog().encode()) }
}

/// A mirror whose downloads end in the turn after their start.
struct Testbed {
    disk: FakeDisk,
    policy: Policy,
    publication: Publication,
    now: Time,
    rng: StdRng,
    actions: Vec<Action>,
}

impl Testbed {
    fn new(file_count: u32) -> Self {
        let file = tempfile::tempfile().unwrap().into();
        let mut contents = Contents { file, ranges: BTreeMap::new() };
        let edition = Some(publish_catalog(&mut contents, file_count));
        let quota_bytes = 2 * FULL_COUNT.max(file_count.into()) * FILE_SIZE;
        let mut disk = FakeDisk {
            contents,
            states: vec![None; file_count as usize],
            parts: BTreeMap::new(),
            space: Space {
                quota_bytes,
                allotted_bytes: quota_bytes,
                capacity_bytes: quota_bytes,
                used_bytes: 0,
            },
            file_count: 0,
            state: None,
            tasks: VecDeque::new(),
            read_count: Cell::new(0),
            lookup_count: Cell::new(0),
        };
        let (now, mut rng) = (Time::ZERO, StdRng::seed_from_u64(1));
        let mut policy = Policy::new(now, &mut disk, &mut rng);
        let publication = Publication { edition, ..Publication::default() };
        policy.set_publication(publication.clone());
        Self { disk, policy, publication, now, rng, actions: Vec::new() }
    }

    /// Runs one turn of the event loop, and no task.
    fn run_turn(&mut self) {
        let started = std::mem::take(&mut self.actions);
        self.now = self.policy.poll_timeout().max(self.now);
        let environment = &mut Environment {
            now: self.now,
            storage: &mut self.disk,
            is_online: true,
            load: Load::default(),
            has_route: &|_| true,
            is_queued: &|_| false,
            rng: &mut self.rng,
            actions: &mut self.actions,
        };
        for action in started {
            if let Action::StartCopy(hash, ..) = action {
                self.policy.handle_verified(environment, &hash);
            }
        }
        self.policy.handle_timeout(environment);
    }

    fn run_tasks(&mut self) {
        while let Some(task) = self.disk.tasks.pop_front() {
            task(&mut self.disk);
        }
    }

    fn run_until_idle(&mut self) -> MirrorProgress {
        while !self.policy.get_progress(&self.disk).is_idle {
            self.run_turn();
            self.run_tasks();
        }
        self.policy.get_progress(&self.disk)
    }
}

fn describe_idle_mirror(copy_count: usize) -> MirrorProgress {
    MirrorProgress { copy_count, is_idle: true, ..MirrorProgress::default() }
}

#[test]
fn mirror_copies_a_large_catalog_in_linear_time_outside_the_event_loop() {
    let file_count = std::env::var("FILE_COUNT").map_or(150_000, |text| text.parse().unwrap());
    let mut testbed = Testbed::new(file_count);
    let editor_time = measure_cpu_time();
    println!("editor: {editor_time:.1?} of CPU, peak {}", read_peak_memory());
    // This resets the peak.
    let _ = fs::write("/proc/self/clear_refs", "5");

    let mut progress = MirrorProgress::default();
    let (mut max_turn_time, mut max_task_time) = (Duration::ZERO, Duration::ZERO);
    for turn in 0.. {
        let started_at = measure_cpu_time();
        testbed.disk.lookup_count.set(0);
        testbed.run_turn();
        if turn % 64 == 0 {
            progress = testbed.policy.get_progress(&testbed.disk);
        }
        assert!(testbed.disk.lookup_count.get() < 1000, "one turn has looked up many copies");
        let ended_at = measure_cpu_time();
        max_turn_time = max_turn_time.max(ended_at - started_at);
        if testbed.disk.is_busy() {
            testbed.run_tasks();
            max_task_time = max_task_time.max(measure_cpu_time() - ended_at);
        }
        if progress.is_idle {
            break;
        }
    }
    assert_eq!(progress, describe_idle_mirror(file_count as usize));
    let read_ratio = testbed.disk.read_count.get() as f64 / f64::from(file_count);
    println!(
        "mirror: {:.1?} of CPU, peak {}, longest turn {max_turn_time:.1?}, longest task \
         {max_task_time:.1?}, each shard read {read_ratio:.1} times, {:.1} virtual hours",
        measure_cpu_time() - editor_time,
        read_peak_memory(),
        (testbed.now - Time::ZERO).as_secs_f64() / 3600.0
    );
    assert!(read_ratio < 20.0, "each shard was read {read_ratio} times");
}

#[test]
fn purge_and_verified_copy_during_a_review_are_kept() {
    let mut testbed = Testbed::new(100);
    while testbed.disk.file_count < 10 || testbed.actions.is_empty() {
        testbed.run_turn();
        testbed.run_tasks();
    }
    let started = std::mem::take(&mut testbed.actions);
    testbed.policy.request_review();
    testbed.run_turn();
    assert!(testbed.disk.is_busy());
    testbed.actions = started;
    let number = testbed.disk.states.iter().position(Option::is_none).unwrap();
    testbed.policy.purge_files(&mut testbed.disk, &[describe_file(number as u32).hash]);
    assert_eq!(testbed.run_until_idle(), describe_idle_mirror(99));

    testbed.policy = Policy::new(testbed.now, &mut testbed.disk, &mut testbed.rng);
    testbed.policy.set_publication(testbed.publication.clone());
    assert_eq!(testbed.run_until_idle(), describe_idle_mirror(99));
}
