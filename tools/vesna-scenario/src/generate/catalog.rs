//! The files of the reference peak: their names, popularity and holders.
//!
//! A file's index is its popularity rank.

use std::collections::HashSet;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use super::names::{MAX_GUEST_COUNT, Subject};
use super::{WeightedIndex, draw_log_normal};
use crate::{Fetch, File, NodeId};

/// 3 million files on 40,000 nodes.
const FILES_PER_NODE: u32 = 75;

/// With 60 topics, a query for a guest and a topic matches about 3.5 files at any network size.
const FILES_PER_GUEST: u32 = 150;

/// The exponent of the Zipf distribution of searches and fetches.
const ZIPF_EXPONENT: f64 = 0.9;

/// The share of fetches whose file has one holder.
const SINGLE_HOLDER_SHARE: f64 = 0.4;

/// The number of holders grows with this power of a file's inverse rank.
const REPLICATION_EXPONENT: f64 = 0.4;

/// The spread of library sizes at which 1% of all nodes hold a quarter of the copies.
const LIBRARY_SIGMA: f64 = 1.38;

/// The size of a file that nobody fetches, in bytes.
pub const UNFETCHED_SIZE: u64 = 32;

pub(super) struct Catalog {
    pub(super) files: Vec<File>,
    subjects: Vec<Subject>,
    /// File indexes, sorted by subject.
    by_subject: Vec<u32>,
    popularity: WeightedIndex,
}

impl Catalog {
    /// Spreads the files over half of the nodes, in libraries of log-normal size.
    pub(super) fn generate(rng: &mut StdRng, node_count: u32) -> Self {
        let mut sharers: Vec<NodeId> = (0..node_count).collect();
        sharers.shuffle(rng);
        sharers.truncate(node_count.div_ceil(2) as usize);
        let libraries =
            WeightedIndex::new(sharers.iter().map(|_| draw_log_normal(rng, 1.0, LIBRARY_SIGMA)));

        let file_count = node_count * FILES_PER_NODE;
        let popularity =
            WeightedIndex::new((1..=file_count).map(|rank| f64::from(rank).powf(-ZIPF_EXPONENT)));
        let replicated_count = popularity.find_quantile(1.0 - SINGLE_HOLDER_SHARE) as f64;
        let guest_count = file_count.div_ceil(FILES_PER_GUEST).min(MAX_GUEST_COUNT);
        let subjects: Vec<_> = (0..file_count).map(|_| Subject::draw(rng, guest_count)).collect();

        let files = (subjects.iter().enumerate())
            .map(|(index, subject)| {
                let inverse_rank = replicated_count / (index + 1) as f64;
                let holder_count = (2.0 * inverse_rank.powf(REPLICATION_EXPONENT)) as usize;
                let mut holders: Vec<NodeId> =
                    (0..holder_count.max(1)).map(|_| sharers[libraries.draw(rng)]).collect();
                holders.sort_unstable();
                holders.dedup();
                let name = subject.draw_file_name(rng);
                File { id: index.into(), name, size: UNFETCHED_SIZE, holders }
            })
            .collect();
        let mut by_subject: Vec<u32> = (0..file_count).collect();
        by_subject.sort_unstable_by_key(|&index| (subjects[index as usize], index));
        Self { files, subjects, by_subject, popularity }
    }

    /// Gives every file the size of a recording.
    pub(super) fn draw_sizes(&mut self, rng: &mut StdRng) {
        self.files.iter_mut().for_each(|file| file.size = draw_size(rng));
    }

    /// Gives [`UNFETCHED_SIZE`] to the files that are in none of `fetches`.
    pub(super) fn shrink_unfetched_files(&mut self, fetches: &[Fetch]) {
        let fetched: HashSet<_> = fetches.iter().map(|fetch| &fetch.file).collect();
        for file in self.files.iter_mut().filter(|file| !fetched.contains(&file.id)) {
            file.size = UNFETCHED_SIZE;
        }
    }

    /// Draws a query that matches many files, in the script of a random one.
    pub(super) fn draw_broad_query(&self, rng: &mut StdRng) -> String {
        self.subjects[rng.random_range(0..self.subjects.len())].draw_broad_query(rng)
    }

    /// Draws the index of a file by popularity.
    pub(super) fn draw_file(&self, rng: &mut StdRng) -> usize {
        self.popularity.draw(rng)
    }

    /// Draws a query for the file at `index`.
    pub(super) fn draw_query(&self, rng: &mut StdRng, index: usize) -> String {
        self.subjects[index].draw_query(rng)
    }

    /// Returns the files that a query for the file at `index` matches.
    pub(super) fn find_matches(&self, index: usize) -> impl Iterator<Item = &File> {
        let subject = self.subjects[index];
        let start =
            self.by_subject.partition_point(|&index| self.subjects[index as usize] < subject);
        (self.by_subject[start..].iter())
            .take_while(move |&&index| self.subjects[index as usize] == subject)
            .map(|&index| &self.files[index as usize])
    }
}

/// Draws the size of a recording: 5 MB to 2 GB, with a median of 23 MB and a mean of 44 MB.
pub(super) fn draw_size(rng: &mut StdRng) -> u64 {
    const MIN_SIZE: f64 = 5e6;
    // One in 50 is a collection or a lossless recording, log-uniform from 100 MB to 2 GB.
    if rng.random_bool(0.02) {
        return (100e6 * 20f64.powf(rng.random())) as u64;
    }
    loop {
        let size = draw_log_normal(rng, 22e6, 0.8);
        if (MIN_SIZE..2e9).contains(&size) {
            return size as u64;
        }
    }
}
