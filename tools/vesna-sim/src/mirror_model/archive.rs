//! The files of the model, and who has each.

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use vesna_proto::mirror::{Position, Region};
use vesna_proto::{ContentHash, FileInfo, Tags};
use vesna_scenario::{NodeId, Scenario};

/// The junk files that attackers offer for each honest one. They are more than all quotas hold.
const JUNK_FACTOR: usize = 12;

pub(super) struct File {
    pub(super) position: Position,
    pub(super) hash: ContentHash,
    pub(super) size: u64,
    pub(super) is_junk: bool,
    /// Whether attackers claim copies of it.
    pub(super) is_claimed: bool,
    /// The first holders, and then the mirrors with a complete copy.
    pub(super) holders: Vec<NodeId>,
    pub(super) first_holder_count: usize,
    /// The mirrors that are downloading it.
    pub(super) pending: Vec<NodeId>,
    /// The bytes that first holders have uploaded.
    pub(super) uploaded_bytes: f64,
}

impl File {
    fn new(size: u64, holders: Vec<NodeId>, rng: &mut StdRng) -> Self {
        let hash = ContentHash(rng.random());
        Self {
            position: (&hash).into(),
            hash,
            size,
            is_junk: false,
            is_claimed: false,
            first_holder_count: holders.len(),
            holders,
            pending: Vec::new(),
            uploaded_bytes: 0.0,
        }
    }

    pub(super) fn first_holders(&self) -> &[NodeId] {
        &self.holders[..self.first_holder_count]
    }

    pub(super) fn to_file_info(&self) -> FileInfo {
        let (name, directory) = (String::new(), String::new());
        FileInfo { hash: self.hash, name, directory, size: self.size, tags: Tags::default() }
    }
}

/// All files, sorted by position.
pub(super) struct Archive(pub(super) Vec<File>);

impl Archive {
    /// Takes the files of `scenario`, and adds junk of the same sizes for `junk_holders`.
    pub(super) fn new(
        scenario: &Scenario,
        junk_holders: &[NodeId],
        claimed_share: f64,
        rng: &mut StdRng,
    ) -> Self {
        let mut files = Vec::new();
        for file in &scenario.files {
            let is_claimed = rng.random_bool(claimed_share);
            files.push(File { is_claimed, ..File::new(file.size, file.holders.clone(), rng) });
            for _ in 0..JUNK_FACTOR {
                let Some(&holder) = junk_holders.choose(rng) else { break };
                files.push(File { is_junk: true, ..File::new(file.size, vec![holder], rng) });
            }
        }
        files.sort_unstable_by_key(|file| file.position);
        Self(files)
    }

    /// Returns the indexes of the files in `region`.
    pub(super) fn find_indexes(&self, region: Region) -> std::ops::Range<usize> {
        let (first, last) = region.to_range().into_inner();
        self.0.partition_point(|file| file.position < first)
            ..self.0.partition_point(|file| file.position <= last)
    }

    pub(super) fn find_index(&self, hash: &ContentHash) -> usize {
        self.find_indexes(Region::new(hash.into(), Region::MAX_DEPTH)).start
    }
}
