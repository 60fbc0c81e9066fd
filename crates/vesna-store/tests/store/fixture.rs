use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use vesna_downloads::{Recovery, SavedFile, Target, TargetKind};
use vesna_proto::tree::{self, Tree};
use vesna_proto::{ChunkSet, ContentHash, FileInfo, ReadError, Storage, Tags, WriteStatus, terms};
use vesna_store::{
    DataDirectory, DownloadEvent, Error, Event, IDENTITY, IndexProgress, Library, ShareOptions,
    Store,
};

/// Only a failing test waits this long.
const EVENT_TIMEOUT: Duration = Duration::from_secs(120);

/// Large enough to have a stored tree of several pages, and not a multiple of the chunk length.
pub(crate) const LARGE_SIZE: usize = 1_500_001;

pub(crate) struct Recording {
    pub(crate) content: Vec<u8>,
    pub(crate) info: FileInfo,
    tree: Tree,
}

impl Recording {
    pub(crate) fn new(name: &str, size: usize) -> Self {
        let mut content = vec![0; size];
        blake3::Hasher::new().update(name.as_bytes()).finalize_xof().fill(&mut content);
        Self::from_content(name, content)
    }

    pub(crate) fn from_content(name: &str, content: Vec<u8>) -> Self {
        let hash = ContentHash::from_content(&content);
        let info = FileInfo {
            hash,
            name: name.into(),
            directory: String::new(),
            size: content.len() as u64,
            tags: Tags::default(),
        };
        Self { tree: Tree::build(&content), content, info }
    }

    pub(crate) fn to_target(&self, output_path: PathBuf) -> Target {
        let FileInfo { hash, name, directory, .. } = self.info.clone();
        Target {
            id: 1,
            hash,
            output_path: Some(output_path),
            directory,
            name,
            kind: TargetKind::Unknown,
            mount_point: None,
            series_id: None,
            is_prefetched: false,
            is_network_only: false,
            sibling_path: None,
            saved_file: None,
        }
    }

    pub(crate) fn count_chunks(&self) -> u32 {
        tree::count_chunks(self.info.size)
    }

    pub(crate) fn encode_chunk(&self, index: u32) -> Vec<u8> {
        let mut encoded_chunk = Vec::new();
        self.tree.append_chunk(&self.content, index, &mut encoded_chunk);
        encoded_chunk
    }
}

/// A store in `root/data`, with an empty directory `root/share` beside it.
pub(crate) struct Fixture {
    pub(crate) store: Store,
    wake_ups: mpsc::Receiver<()>,
    pub(crate) passphrase: Option<&'static str>,
    root: tempfile::TempDir,
}

impl Fixture {
    pub(crate) fn new() -> Self {
        Self::with_passphrase(None)
    }

    pub(crate) fn with_passphrase(passphrase: Option<&'static str>) -> Self {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir(root.path().join("share")).unwrap();
        let directory = DataDirectory::create(&root.path().join("data"), passphrase).unwrap();
        directory.save_unsynced(IDENTITY, "secret identity").unwrap();
        Self::open(root, directory, passphrase)
    }

    fn open(
        root: tempfile::TempDir,
        directory: DataDirectory,
        passphrase: Option<&'static str>,
    ) -> Self {
        let (sender, wake_ups) = mpsc::channel();
        let store = Store::open(directory, true, move || _ = sender.send(())).unwrap();
        Self { store, wake_ups, passphrase, root }
    }

    /// Stops the store, calls `while_stopped` with the root directory, and opens the store again.
    pub(crate) fn restart(self, while_stopped: impl FnOnce(&Path)) -> Self {
        drop(self.store);
        while_stopped(self.root.path());
        let directory =
            DataDirectory::open(&self.root.path().join("data"), self.passphrase).unwrap();
        Self::open(self.root, directory, self.passphrase)
    }

    pub(crate) fn library(&self) -> &Arc<Library> {
        self.store.library()
    }

    pub(crate) fn get_path(&self, relative_path: impl AsRef<Path>) -> PathBuf {
        self.root.path().canonicalize().unwrap().join(relative_path)
    }

    pub(crate) fn write_recording(&self, relative_path: &str, size: usize) -> Recording {
        let path = self.get_path(relative_path);
        let recording = Recording::new(path.file_name().unwrap().to_str().unwrap(), size);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, &recording.content).unwrap();
        recording
    }

    pub(crate) fn rename(&self, source: &str, destination: &str) {
        fs::rename(self.get_path(source), self.get_path(destination)).unwrap();
    }

    pub(crate) fn wait_for_event<T>(&mut self, mut select: impl FnMut(Event) -> Option<T>) -> T {
        loop {
            match self.store.poll_event().map(&mut select) {
                Some(Some(value)) => return value,
                Some(None) => {}
                None => self.wake_ups.recv_timeout(EVENT_TIMEOUT).unwrap(),
            }
        }
    }

    pub(crate) fn wait_until(&mut self, mut condition: impl FnMut(&mut Self) -> bool) {
        while !condition(self) {
            self.wait_for_event(|_| Some(()));
        }
    }

    pub(crate) fn index_share(&mut self, relative_path: &str) -> IndexProgress {
        self.index_share_with(relative_path, ShareOptions::default())
    }

    pub(crate) fn index_share_with(
        &mut self,
        relative_path: &str,
        options: ShareOptions,
    ) -> IndexProgress {
        self.library().add_share(&self.get_path(relative_path), options).unwrap().progress
    }

    /// Returns the sorted names of the files that match `query`.
    pub(crate) fn search(&mut self, query: &str) -> Vec<String> {
        let matches = self.store.find_by_terms(&terms::extract_terms(query), 100, 7);
        let mut names: Vec<String> = matches.files.into_iter().map(|file| file.name).collect();
        names.sort();
        names
    }

    /// Reads a chunk as the event loop does.
    pub(crate) fn read_chunk(
        &mut self,
        hash: &ContentHash,
        index: u32,
        output: &mut Vec<u8>,
    ) -> Result<(), ReadError> {
        loop {
            match self.store.read_chunk(hash, index, output) {
                Err(ReadError::Pending) => self.wake_ups.recv_timeout(EVENT_TIMEOUT).unwrap(),
                result => return result,
            }
        }
    }

    /// Reads every chunk of `recording`, and asserts that whatever is served is right.
    pub(crate) fn serve(&mut self, recording: &Recording) -> Result<(), ReadError> {
        (0..recording.count_chunks()).try_for_each(|index| {
            let mut output = b"header".to_vec();
            let result = self.read_chunk(&recording.info.hash, index, &mut output);
            let expected = if result.is_ok() { recording.encode_chunk(index) } else { Vec::new() };
            assert!(output.strip_prefix(b"header") == Some(&expected), "chunk {index} is wrong");
            result
        })
    }

    pub(crate) fn write_chunks(
        &mut self,
        recording: &Recording,
        indexes: impl IntoIterator<Item = u32>,
    ) {
        let FileInfo { hash, size, .. } = recording.info;
        for index in indexes {
            self.store.write_chunk(&hash, size, index, &recording.encode_chunk(index)).unwrap();
            self.wait_for_writes(|store| store.poll_writes(&hash));
        }
    }

    pub(crate) fn wait_for_writes(&mut self, poll_writes: impl Fn(&mut Store) -> WriteStatus) {
        loop {
            let status = poll_writes(&mut self.store);
            assert_eq!(status.failures, []);
            if status.pending_count == 0 {
                return;
            }
            std::thread::yield_now();
        }
    }

    pub(crate) fn recover_target(&mut self, target: Target) -> Recovery {
        self.store.recover_download(target);
        self.wait_for_event(|event| match event {
            Event::Download(DownloadEvent::Recovered { recovery, .. }) => Some(recovery),
            _ => None,
        })
    }

    /// Returns the size and the chunks of the partial download of `recording`.
    pub(crate) fn recover(&mut self, recording: &Recording) -> Option<(u64, ChunkSet)> {
        match self.recover_target(recording.to_target(self.get_path("downloads/"))) {
            Recovery::Partial(resume) => resume.map(|resume| (resume.size, resume.verified)),
            other => panic!("expected a partial download: {other:?}"),
        }
    }

    pub(crate) fn publish_target(&mut self, target: Target, size: u64) -> Result<SavedFile, Error> {
        self.store.publish_download(target, size);
        self.wait_for_event(|event| match event {
            Event::Download(DownloadEvent::Published { result, .. }) => Some(result),
            _ => None,
        })
        .map(|(file, _)| file)
    }

    pub(crate) fn publish(
        &mut self,
        recording: &Recording,
        output_path: PathBuf,
    ) -> Result<PathBuf, Error> {
        Ok(self.publish_target(recording.to_target(output_path), recording.info.size)?.path)
    }

    /// Downloads `recording` into `root/downloads`.
    pub(crate) fn download(&mut self, recording: &Recording) -> PathBuf {
        self.write_chunks(recording, (0..recording.count_chunks()).rev());
        self.publish(recording, self.get_path("downloads/")).unwrap()
    }
}

/// Returns the files below `directory`, sorted.
pub(crate) fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = walkdir::WalkDir::new(directory).sort_by_file_name().into_iter().flatten();
    entries.filter(|entry| entry.file_type().is_file()).map(walkdir::DirEntry::into_path).collect()
}

/// Changes the content of `path` in place, and restores its modification time.
pub(crate) fn damage_file(path: &Path, change: impl FnOnce(&mut Vec<u8>)) {
    let modified = fs::metadata(path).unwrap().modified().unwrap();
    let mut content = fs::read(path).unwrap();
    change(&mut content);
    let mut file = File::options().write(true).open(path).unwrap();
    std::io::Write::write_all(&mut file, &content).unwrap();
    file.set_len(content.len() as u64).unwrap();
    file.set_modified(modified).unwrap();
}

pub(crate) fn flip_middle_byte(content: &mut Vec<u8>) {
    let middle = content.len() / 2;
    content.splice(middle..=middle, [content[middle] ^ 1]);
}
