//! Measures the mirror store: `cargo run --release --example mirror -- DIRECTORY COPY_COUNT`.
//!
//! The first run fills the new `DIRECTORY`. Each run then loads it, and reads the peak memory from
//! `/proc`, so the second run shows what a node needs.

use std::error::Error;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use vesna_proto::mirror::{Position, Region};
use vesna_proto::tree::{self, Tree};
use vesna_proto::{FileInfo, Storage, Tags, terms};
use vesna_store::{DataDirectory, IDENTITY, Store};

const LARGE_SIZE: usize = 200_000_000;
const LOOKUP_COUNT: u32 = 10_000;

fn main() -> Result<(), Box<dyn Error>> {
    let [_, path, copy_count] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("expected DIRECTORY and COPY_COUNT".into());
    };
    let (path, copy_count): (PathBuf, u32) = (path.into(), copy_count.parse()?);
    let is_new = !path.exists();
    if is_new {
        DataDirectory::create(&path, None)?.save(IDENTITY, "none")?;
    }
    let mut store = Store::open(DataDirectory::open(&path, None)?, false, || {})?;
    let started_at = Instant::now();
    store.set_mirror_quota(u64::MAX)?;
    while store.get_mirror_space().is_none() {
        std::thread::sleep(Duration::from_millis(1));
    }
    if is_new {
        for number in 0..copy_count {
            let name = format!(
                "Вечерний эфир {number} - гость{} - тема{} 19{}.mp3",
                number % 20_000,
                number % 60,
                60 + number % 40
            );
            add_copy(&mut store, name, &number.to_be_bytes())?;
        }
        return measure_throughput(&mut store);
    }
    println!("loaded in {:.1?}", started_at.elapsed());

    let started_at = Instant::now();
    let positions = (0..LOOKUP_COUNT)
        .map(|index| Position(u64::MAX / u64::from(LOOKUP_COUNT) * u64::from(index)));
    let found_count: usize =
        positions.map(|at| store.find_in_region(Region::new(at, 16), 192).len()).sum();
    println!("{:.1?} for each file of a survey", started_at.elapsed() / found_count.max(1) as u32);
    let (terms, started_at) = (terms::extract_terms("эфир тема7"), Instant::now());
    (0..LOOKUP_COUNT).for_each(|seed| drop(store.find_by_terms(&terms, 8, seed.into())));
    println!("{:.1?} for a search with 8 results", started_at.elapsed() / LOOKUP_COUNT);
    let status = std::fs::read_to_string("/proc/self/status")?;
    status.lines().filter(|line| line.starts_with("VmHWM")).for_each(|line| println!("{line}"));
    Ok(())
}

fn measure_throughput(store: &mut Store) -> Result<(), Box<dyn Error>> {
    let file = add_copy(store, "large.flac".into(), &vec![7; LARGE_SIZE])?;
    let (started_at, mut output) = (Instant::now(), Vec::new());
    for index in 0..tree::count_chunks(file.size) {
        output.clear();
        store.read_chunk_blocking(&file.hash, index, &mut output)?;
    }
    println!("served at {:.0} MB/s", LARGE_SIZE as f64 / 1e6 / started_at.elapsed().as_secs_f64());
    Ok(())
}

fn add_copy(store: &mut Store, name: String, content: &[u8]) -> Result<FileInfo, Box<dyn Error>> {
    let (tree, mut encoded_chunk) = (Tree::build(content), Vec::new());
    let (hash, size) = (tree.hash(), tree.size());
    for index in 0..tree::count_chunks(size) {
        encoded_chunk.clear();
        tree.append_chunk(content, index, &mut encoded_chunk);
        store.mirror().write_copy_chunk(&hash, size, index, &encoded_chunk)?;
    }
    let file = FileInfo { hash, name, directory: String::new(), size, tags: Tags::default() };
    store.mirror().commit_copy(file.clone());
    Ok(file)
}
