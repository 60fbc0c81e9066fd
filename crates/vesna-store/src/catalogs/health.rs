//! Draws a sample of a catalog's files, and estimates each shard's copies from their counts.
//!
//! It samples files and not shards, since a mirror offers a shard before it has any of its files.

use std::collections::{HashMap, VecDeque};

use serde::{Deserialize, Serialize};
use vesna_proto::mirror::ShardSource;
use vesna_proto::{ContentHash, FileInfo};

use super::{Catalogs, decode_catalog};
use crate::Error;
use crate::cipher::generate_bytes;
use crate::error::{CatalogError, IoResultExt};

/// A file with at most this many online copies is at risk.
const MAX_RISKY_COUNT: u32 = 1;

/// The last bar of the histogram is for this many copies or more.
const MAX_HISTOGRAM_COUNT: usize = 8;

/// The most entries of [`CatalogHealth::files_at_risk`].
const MAX_LISTED_COUNT: usize = 1000;

/// Files of one edition, in the order in which they are probed.
pub struct CatalogSample {
    title: String,
    file_count: u64,
    shard_count: usize,
    unreleased_shard_count: usize,
    /// The hash of the edition, unless the custodian has yet to release it. It is probed first.
    edition: Option<ContentHash>,
    /// Each with the number of its shard. No shard has a further file before all have as many.
    files: Vec<(usize, FileInfo)>,
}

/// What the counts so far say of a catalog.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CatalogHealth {
    /// The catalog's title.
    pub title: String,
    /// Whether more files will be counted.
    pub is_running: bool,
    /// The holders of the current edition, and this node if it offers that. `None` until they are
    /// counted. Until a mirror has it, a restore would undo its removals.
    pub edition_copy_count: Option<u32>,
    /// The listed files.
    pub file_count: u64,
    /// The files of the sample.
    pub planned_file_count: usize,
    /// Those of them that have been counted.
    pub sampled_file_count: usize,
    /// The ordinary shards that list a file.
    pub shard_count: usize,
    /// The shards with a counted file. Nothing is known of the others.
    pub sampled_shard_count: usize,
    /// The shards that are not sampled, since the custodian has not released them.
    pub unreleased_shard_count: usize,
    /// The sampled shards by the online copies of their rarest counted file: 0 to 7, and 8 or more.
    pub histogram: Vec<usize>,
    /// The counted files with at most one online copy.
    pub at_risk_count: usize,
    /// The first 1,000 of them, the rarest first.
    pub files_at_risk: Vec<FileAtRisk>,
}

/// A counted file with at most one online copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileAtRisk {
    /// Its description in the catalog.
    #[serde(flatten)]
    pub file: FileInfo,
    /// The holders that have answered, and this node if it offers the file.
    pub copy_count: u32,
}

impl Catalogs {
    /// Draws up to `max_count` random files from those shards of the catalog `title`, or of the only
    /// one, that `is_released` accepts.
    pub fn sample_files(
        &self,
        title: Option<&str>,
        max_count: usize,
        is_released: impl Fn(&ContentHash) -> bool,
    ) -> Result<CatalogSample, Error> {
        let _guard = self.session.lock();
        let (edition, store) = (self.find_edition(title)?, self.open_shards()?);
        // A holder that knew the order could keep just those files.
        let key = generate_bytes().add_context("read", store.path())?;
        let get_order = |hash: &ContentHash| *blake3::keyed_hash(&key, &hash.0).as_bytes();
        let mut shards = Vec::from_iter(decode_catalog(edition.body())?.iter_file_shards());
        let shard_count = shards.len();
        shards.retain(&is_released);
        let unreleased_shard_count = shard_count - shards.len();
        shards.sort_by_cached_key(get_order);
        shards.truncate(max_count);

        // The files that are the first of their shards, the second, and so on.
        let (mut rounds, mut count) = (VecDeque::<Vec<_>>::new(), 0);
        for (number, hash) in shards.iter().enumerate() {
            let shard = store.read_shard(hash).map_err(|_| CatalogError::CatalogIncomplete)?;
            let mut files = Vec::from_iter(shard.files());
            files.sort_by_cached_key(|file| get_order(&file.hash));
            rounds.resize_with(rounds.len().max(files.len()), Vec::new);
            count += files.len();
            rounds
                .iter_mut()
                .zip(files)
                .for_each(|(round, file)| round.push((number, file.clone())));
            while let Some(round) = rounds.pop_back_if(|round| count - round.len() >= max_count) {
                count -= round.len();
            }
        }
        Ok(CatalogSample {
            edition: Some(edition.announcement.hash).filter(is_released),
            title: edition.announcement.title,
            file_count: edition.announcement.totals.file_count.into(),
            shard_count,
            unreleased_shard_count,
            files: rounds.into_iter().flatten().take(max_count).collect(),
        })
    }
}

impl CatalogSample {
    /// Returns the hashes to count.
    pub fn list_hashes(&self) -> Vec<ContentHash> {
        self.edition.into_iter().chain(self.files.iter().map(|(_, file)| file.hash)).collect()
    }

    /// Summarizes `counts`, which are in the order of [`Self::list_hashes`].
    pub fn estimate_health(&self, counts: &[Option<u32>], is_running: bool) -> CatalogHealth {
        let (edition_counts, counts) = counts.split_at(counts.len().min(self.edition.iter().len()));
        let (mut lowest_counts, mut at_risk) = (HashMap::new(), Vec::new());
        for ((shard, file), count) in self.files.iter().zip(counts) {
            let Some(count) = *count else { continue };
            let lowest = lowest_counts.entry(shard).or_insert(count);
            *lowest = count.min(*lowest);
            at_risk.extend((count <= MAX_RISKY_COUNT).then_some((count, file)));
        }
        let mut histogram = vec![0; MAX_HISTOGRAM_COUNT + 1];
        for &count in lowest_counts.values() {
            histogram[MAX_HISTOGRAM_COUNT.min(count as usize)] += 1;
        }
        at_risk.sort_by_key(|&(count, _)| count);
        let listed = at_risk.iter().take(MAX_LISTED_COUNT);
        CatalogHealth {
            title: self.title.clone(),
            is_running,
            edition_copy_count: edition_counts.first().copied().flatten(),
            file_count: self.file_count,
            planned_file_count: self.files.len(),
            sampled_file_count: counts.iter().flatten().count(),
            shard_count: self.shard_count,
            sampled_shard_count: lowest_counts.len(),
            unreleased_shard_count: self.unreleased_shard_count,
            histogram,
            at_risk_count: at_risk.len(),
            files_at_risk: listed
                .map(|&(copy_count, file)| FileAtRisk { file: file.clone(), copy_count })
                .collect(),
        }
    }
}
