//! Measures the memory of a store's copies, and the time for which a query waits. Linux only.
//!
//!     COPY_COUNT=400000 COPY_DIRECTORY=/dev/shm/copies cargo bench -p vesna-store --bench copy_store
//!
//! The first run writes the copies. The second measures them, and deletes the directory.
#![expect(clippy::unwrap_used, reason = "a benchmark ends at its first error")]

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use vesna_proto::mirror::CopyState;
use vesna_proto::terms::extract_terms;
use vesna_proto::{ContentHash, FileInfo, Tags};
use vesna_store::{CopyDescription, CopyStore};

/// Returns `word_count` words of 4 to 9 letters, of 200,000 whose frequencies follow Zipf's law.
fn generate_words(rng: &mut StdRng, word_count: usize) -> String {
    let words = (0..word_count).map(|_| {
        let rng = &mut StdRng::seed_from_u64(200_000f64.powf(rng.random()) as u64);
        String::from_iter((0..rng.random_range(4..10)).map(|_| rng.random_range('а'..='я')))
    });
    Vec::from_iter(words).join(" ")
}

/// Returns an episode of one of 5,000 programmes, which have a directory for each of 12 years.
fn generate_copy(number: u64) -> CopyDescription {
    let rng = &mut StdRng::seed_from_u64(number);
    let programme_rng = &mut StdRng::seed_from_u64(rng.random_range(0..5000));
    let [artist, album] = [2, 2].map(|word_count| generate_words(programme_rng, word_count));
    let year = programme_rng.random_range(1960..2010) + rng.random_range(0..12);
    let date = format!("{year}-{:02}-{:02}", rng.random_range(1..13), rng.random_range(1..29));
    let title = generate_words(rng, 4);
    let file = FileInfo {
        hash: ContentHash(blake3::hash(&number.to_le_bytes()).into()),
        name: format!("{date} {title}.mp3"),
        directory: format!("Радио/{album}/{year}"),
        size: 8,
        tags: Tags { title, artist, album, date, duration_s: 2700 },
    };
    CopyDescription::new(file, CopyState::Offered)
}

/// Returns the field at `index` of the file at `path` in `/proc`.
fn read_proc_field(path: &str, index: usize) -> u64 {
    fs::read_to_string(path).unwrap().split(' ').nth(index).unwrap().trim().parse().unwrap()
}

/// Calls `update` with each number below `count`, and prints the CPU time of the longest call.
fn measure_updates(count: u64, update: impl Fn(u64)) {
    let read_cpu_time = || Duration::from_nanos(read_proc_field("/proc/thread-self/schedstat", 0));
    let (mut start_time, mut max_duration) = (read_cpu_time(), Duration::ZERO);
    for number in 0..count {
        update(number);
        let end_time = read_cpu_time();
        max_duration = max_duration.max(end_time - std::mem::replace(&mut start_time, end_time));
    }
    println!("  longest update: {max_duration:.1?} of CPU time");
}

/// Runs `step` beside a thread that queries `store`, and prints their times.
fn measure_step(store: &CopyStore, name: &str, step: impl FnOnce()) {
    let (is_done, started_at) = (AtomicBool::new(false), Instant::now());
    thread::scope(|scope| {
        scope.spawn(|| {
            let (rng, mut latencies) = (&mut StdRng::seed_from_u64(0), Vec::new());
            while latencies.is_empty() || !is_done.load(Ordering::Relaxed) {
                let (terms, sent_at) = (extract_terms(&generate_words(rng, 2)), Instant::now());
                store.find_by_terms(&terms, 32, rng.random());
                latencies.push(sent_at.elapsed());
                thread::sleep(Duration::from_micros(2500));
            }
            latencies.sort();
            let quantiles = [500, 990, 1000].map(|it| latencies[(latencies.len() - 1) * it / 1000]);
            println!("  query median, p99, maximum: {quantiles:.2?}");
        });
        step();
        let resident_mb = read_proc_field("/proc/self/statm", 1) * 4096 / 1_000_000;
        println!("{name}: {:.1?}, then {resident_mb} MB resident", started_at.elapsed());
        is_done.store(true, Ordering::Relaxed);
    });
}

fn main() {
    let copy_count: u64 = env::var("COPY_COUNT").map_or(100_000, |count| count.parse().unwrap());
    let Some(directory) = env::var_os("COPY_DIRECTORY") else {
        return println!("copy_store: skipped, since COPY_DIRECTORY is not set");
    };
    let store = CopyStore::new(directory.into(), &[0; 32]);
    let load_store = || store.load(&AtomicBool::new(false)).unwrap();
    if !store.path().exists() {
        load_store();
        return measure_step(&store, "write", || {
            for number in 0..copy_count {
                store.write_content(&number.to_le_bytes()).unwrap();
                store.commit_copies(&[generate_copy(number)]).unwrap();
            }
        });
    }
    measure_step(&store, "start", || ());
    measure_step(&store, "load", load_store);
    measure_step(&store, "idle", || thread::sleep(Duration::from_secs(3)));
    measure_step(&store, "list", || assert_eq!(store.list_copies().len() as u64, copy_count));
    measure_step(&store, "delete", || {
        measure_updates(copy_count, |number| {
            store.delete_copy(&ContentHash::from_content(&number.to_le_bytes())).unwrap();
        });
    });
    fs::remove_dir(store.path()).unwrap();
}
