//! Measures the store. Usage: `cargo run --release -p vesna-store --example benchmark -- DIRECTORY`.
//!
//! It writes about 2.5 GB below `DIRECTORY` and deletes it again. Files are in the page cache, so
//! the figures show the cost in CPU time and not the speed of the disk.

use std::error::Error;
use std::fs;
use std::hint::black_box;
use std::path::Path;
use std::process::Command;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use positioned_io::WriteAt;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, RngExt, SeedableRng};
use vesna_downloads::{Target, TargetKind};
use vesna_proto::{Storage, terms, tree};
use vesna_store::{DataDirectory, DownloadEvent, Event, IDENTITY, Store};

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

const LIBRARY_FILE_COUNT: usize = 100_000;
const LARGE_FILE_COUNT: usize = 4;
const LARGE_FILE_SIZE: usize = 400_000_000;

struct Node {
    store: Store,
    wake_ups: mpsc::Receiver<()>,
}

impl Node {
    fn open(path: &Path) -> Result<Self> {
        if !path.exists() {
            DataDirectory::create(path, None)?.save_unsynced(IDENTITY, "")?;
        }
        let (sender, wake_ups) = mpsc::channel();
        let store =
            Store::open(DataDirectory::open(path, None)?, true, move || _ = sender.send(()))?;
        Ok(Self { store, wake_ups })
    }

    fn wait_for_event(&mut self, is_expected: fn(&Event) -> bool) -> Result<Event> {
        loop {
            match self.store.poll_event() {
                Some(event) if is_expected(&event) => return Ok(event),
                Some(_) => {}
                None => self.wake_ups.recv()?,
            }
        }
    }

    /// Returns the time to index `share` and the number of bytes that were hashed.
    fn index_share(&mut self, share: &Path) -> Result<(Duration, u64)> {
        let started_at = Instant::now();
        let result = self.store.library().add_share(share, Default::default())?;
        Ok((started_at.elapsed(), result.progress.hashed_bytes))
    }
}

fn main() -> Result {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["--index", root] => measure_indexing(Path::new(root)),
        ["--restart", root] => measure_restart(Path::new(root)),
        [directory] => {
            let root = tempfile::tempdir_in(directory)?;
            write_library(&root.path().join("few"), 75)?;
            let (duration, _) =
                Node::open(&root.path().join("few-data"))?.index_share(&root.path().join("few"))?;
            println!("index 75 tiny files: {duration:.1?}");
            write_library(&root.path().join("library"), LIBRARY_FILE_COUNT)?;
            // Each stage has its own process, so that it has its own peak memory.
            for stage in ["--index", "--restart"] {
                Command::new(std::env::current_exe()?).arg(stage).arg(root.path()).status()?;
            }
            measure_large_files(root.path())
        }
        _ => Err("usage: benchmark DIRECTORY".into()),
    }
}

/// Writes tiny files whose names have a date, a number, a kind and four of 50,000 Cyrillic words.
fn write_library(directory: &Path, file_count: usize) -> Result {
    let mut rng = StdRng::seed_from_u64(1);
    let consonants: Vec<char> = "бвгджзклмнпрстхчш".chars().collect();
    let vowels: Vec<char> = "аеиоу".chars().collect();
    let words: Vec<String> = (0..50_000)
        .map(|_| {
            [&consonants, &vowels]
                .into_iter()
                .cycle()
                .take(8)
                .filter_map(|set| set.choose(&mut rng))
                .collect()
        })
        .collect();
    for number in 0..file_count {
        // The rank is log-uniform, which gives a Zipf distribution.
        let title: Vec<&str> =
            (0..4).map(|_| words[50_000f64.powf(rng.random()) as usize - 1].as_str()).collect();
        let date = format!("{}-{:02}-{:02}", 1950 + number % 70, 1 + number % 12, 1 + number % 28);
        let kind = ["новости", "интервью"][usize::from(rng.random::<bool>())];
        let subdirectory = directory.join(format!("Архив {}", number / 200));
        fs::create_dir_all(&subdirectory)?;
        let name = format!("{date} {kind} {} {number}.mp3", title.join(" "));
        fs::write(subdirectory.join(name), number.to_string())?;
    }
    Ok(())
}

fn measure_indexing(root: &Path) -> Result {
    let (duration, _) = Node::open(&root.join("data"))?.index_share(&root.join("library"))?;
    let index_size = fs::metadata(root.join("data/index.vesna"))?.len() / 1_000_000;
    println!(
        "index {LIBRARY_FILE_COUNT} tiny files: {duration:.2?}, {index_size} MB on disk, {}",
        read_peak_memory()
    );
    Ok(())
}

fn measure_restart(root: &Path) -> Result {
    let started_at = Instant::now();
    let mut node = Node::open(&root.join("data"))?;
    let searchable_after = started_at.elapsed();
    let (_, hashed_bytes) = node.index_share(&root.join("library"))?;
    println!(
        "restart: searchable after {searchable_after:.2?}, scanned after {:.2?}, {hashed_bytes} bytes hashed, {}",
        started_at.elapsed(),
        read_peak_memory()
    );
    type BuildQuery = fn(u64) -> String;
    let queries: [(&str, BuildQuery); 5] = [
        ("unknown word", |number| format!("новости {}", 1_000_000 + number)),
        ("known words, no match", |number| format!("{number} {}", number + 50_000)),
        ("one match", |number| format!("mp3 {}", 10_000 + number)),
        ("50,000 matches, limit 8", |_| "новости".into()),
        ("two words of 50,000 files each, no match", |_| "новости интервью".into()),
    ];
    for (label, build_query) in queries {
        let queries: Vec<_> =
            (3000..8000).map(|number| terms::extract_terms(&build_query(number))).collect();
        let started_at = Instant::now();
        for (seed, query) in (0..).step_by(7919).zip(&queries) {
            black_box(node.store.find_by_terms(query, 8, seed));
        }
        println!("lookup, {label}: {:.2?}", started_at.elapsed() / queries.len() as u32);
    }
    let started_at = Instant::now();
    black_box(node.store.library().list_files("", 99_000, 100));
    println!("list a page: {:.1?}", started_at.elapsed());
    let started_at = Instant::now();
    black_box(node.store.library().list_files("терв", 0, 100));
    println!("filter by a part of a word: {:.1?}", started_at.elapsed());
    let started_at = Instant::now();
    black_box(node.store.find_by_terms(&terms::extract_terms("новости"), 3000, 0));
    println!("lookup, 50,000 matches, limit 3,000: {:.1?}", started_at.elapsed());
    let files = node.store.library().list_files("", 0, 5000).files;
    let started_at = Instant::now();
    let term_count: usize =
        files.iter().map(|local| terms::extract_file_terms(&local.file).len()).sum();
    println!(
        "extract {} terms from a name: {:.1?}",
        term_count / files.len(),
        started_at.elapsed() / files.len() as u32
    );
    let started_at = Instant::now();
    black_box(node.store.library().list_shares());
    println!("list the shares: {:.1?}", started_at.elapsed());

    fs::rename(root.join("library"), root.join("moved"))?;
    let (duration, hashed_bytes) = node.index_share(&root.join("moved"))?;
    println!(
        "move every file: {duration:.2?}, {hashed_bytes} bytes hashed, {}",
        read_peak_memory()
    );
    Ok(())
}

fn measure_large_files(root: &Path) -> Result {
    let mut rng = StdRng::seed_from_u64(2);
    let mut content = vec![0; LARGE_FILE_SIZE];
    fs::create_dir(root.join("large"))?;
    for number in 0..LARGE_FILE_COUNT {
        rng.fill_bytes(&mut content);
        fs::write(root.join(format!("large/{number}.mp3")), &content)?;
    }
    let compute_rate = |size: u64, duration: Duration| size as f64 / duration.as_secs_f64() / 1e9;
    let started_at = Instant::now();
    black_box(blake3::hash(&content));
    println!(
        "plain BLAKE3 in memory: {:.1} GB/s",
        compute_rate(content.len() as u64, started_at.elapsed())
    );
    for (label, share) in [("one file", "large/0.mp3"), ("four files", "large")] {
        let (duration, size) = Node::open(&root.join(label))?.index_share(&root.join(share))?;
        println!("index {label} of 400 MB: {:.1} GB/s", compute_rate(size, duration));
    }

    let mut source = Node::open(&root.join("one file"))?;
    let file = source.store.library().list_files("", 0, 1).files.remove(0).file;
    let mut downloader = Node::open(&root.join("downloader"))?;
    let target = Target {
        id: 0,
        hash: file.hash,
        output_path: Some(root.join("downloads/")),
        directory: String::new(),
        name: file.name,
        kind: TargetKind::Unknown,
        mount_point: None,
        series_id: None,
        is_prefetched: false,
        is_network_only: false,
        sibling_path: None,
        saved_file: None,
    };
    let mut indexes: Vec<u32> = (0..tree::count_chunks(file.size)).collect();
    for order in ["in order", "in random order"] {
        downloader.store.discard_download(file.hash);
        downloader.store.recover_download(target.clone());
        downloader.wait_for_event(|event| matches!(event, Event::Download(_)))?;
        let [mut read_time, mut verify_time, mut write_time, mut plain_time] = [Duration::ZERO; 4];
        let mut plain_file = tempfile::tempfile_in(root)?;
        let mut chunk = Vec::new();
        for &index in &indexes {
            chunk.clear();
            add_time(&mut read_time, || {
                source.store.read_chunk_blocking(&file.hash, index, &mut chunk)
            })?;
            add_time(&mut verify_time, || {
                tree::verify_chunk(&file.hash, file.size, index, &chunk)
            })?;
            let offset = tree::get_chunk_offset(index);
            let data = &chunk[tree::get_proof_len(file.size, index)..];
            add_time(&mut plain_time, || plain_file.write_all_at(offset, data))?;
            add_time(&mut write_time, || {
                loop {
                    match downloader.store.write_chunk(&file.hash, file.size, index, &chunk) {
                        Err(vesna_proto::WriteError::Busy) => std::thread::yield_now(),
                        result => return result,
                    }
                }
            })?;
        }
        let [read_time, verify_time, write_time, plain_time] =
            [read_time, verify_time, write_time, plain_time]
                .map(|time| time / indexes.len() as u32);
        println!(
            "chunk {order}: read and verify {read_time:.1?}, verify {verify_time:.1?}, \
             write {write_time:.1?}, plain write {plain_time:.1?}"
        );
        indexes.shuffle(&mut rng);
    }
    let started_at = Instant::now();
    downloader.store.recover_download(target.clone());
    downloader.wait_for_event(|event| matches!(event, Event::Download(_)))?;
    println!("recover 400 MB: {:.0?}", started_at.elapsed());
    let started_at = Instant::now();
    downloader.store.publish_download(target, file.size);
    if let Event::Download(DownloadEvent::Published { result, .. }) =
        downloader.wait_for_event(|event| matches!(event, Event::Download(_)))?
    {
        result?;
    }
    println!("publish 400 MB: {:.0?}", started_at.elapsed());
    Ok(())
}

fn add_time<T>(total: &mut Duration, operation: impl FnOnce() -> T) -> T {
    let started_at = Instant::now();
    let result = operation();
    *total += started_at.elapsed();
    result
}

/// Works on Linux only.
fn read_peak_memory() -> String {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:"));
    format!("peak memory {}", peak.unwrap_or("unknown").trim())
}
