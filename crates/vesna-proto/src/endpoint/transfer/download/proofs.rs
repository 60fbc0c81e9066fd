//! The upper parts of proofs, which the chunks of a group share.
//!
//! A whole proof is 4% of a cell. So a download fetches one chunk of each group early, and asks for
//! the others without the nodes that this one has brought.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;

use crate::CHUNK_LEN;
use crate::tree::{NODE_LEN, count_chunks, get_chunk_len, get_proof_len};
use crate::wire::frame::{GROUP_LEN, Run, SHORT_CHUNK_LEN};

pub(super) struct SharedProofs {
    size: u64,
    /// For the groups that have verified and missing chunks.
    by_group: BTreeMap<u32, Vec<u8>>,
}

impl SharedProofs {
    pub(super) fn new(size: u64) -> Self {
        Self { size, by_group: BTreeMap::new() }
    }

    /// Keeps the shared part of the proof of a verified chunk.
    pub(super) fn insert(&mut self, index: u32, encoded_chunk: &[u8]) {
        let group = index / GROUP_LEN;
        self.by_group.entry(group).or_insert_with(|| {
            // The tree above the groups has the shape of a file with one chunk for each group.
            let shared_len = get_proof_len(self.size.div_ceil(GROUP_LEN.into()), group);
            let proof = &encoded_chunk[..get_proof_len(self.size, index)];
            proof[proof.len() - shared_len..].to_vec()
        });
    }

    pub(super) fn remove_group(&mut self, group: u32) {
        self.by_group.remove(&group);
    }

    /// Splits `ranges` into runs within which the same nodes can be omitted.
    pub(super) fn split_into_runs(&self, ranges: Vec<Range<u32>>) -> Vec<Run> {
        let last_index = count_chunks(self.size) - 1;
        let mut runs: Vec<Run> = Vec::new();
        for index in ranges.into_iter().flatten() {
            let shared = self.by_group.get(&(index / GROUP_LEN)).filter(|_| index != last_index);
            let omitted_node_count = shared.map_or(0, |nodes| nodes.len() / NODE_LEN) as u8;
            match runs.last_mut() {
                Some(run)
                    if (run.chunks.end, run.omitted_node_count) == (index, omitted_node_count) =>
                {
                    run.chunks.end += 1;
                }
                _ => runs.push(Run { chunks: index..index + 1, omitted_node_count }),
            }
        }
        runs
    }

    /// Returns the encoded chunk `index` without its padding, and with its whole proof.
    pub(super) fn restore_chunk<'a>(&self, index: u32, padded_chunk: &'a [u8]) -> Cow<'a, [u8]> {
        let proof_len = get_proof_len(self.size, index);
        match self.by_group.get(&(index / GROUP_LEN)) {
            Some(shared) if padded_chunk.len() == SHORT_CHUNK_LEN => {
                let (own, rest) = padded_chunk.split_at(proof_len.saturating_sub(shared.len()));
                [own, shared, &rest[..CHUNK_LEN]].concat().into()
            }
            _ => {
                let len = proof_len + get_chunk_len(self.size, index);
                padded_chunk[..len.min(padded_chunk.len())].into()
            }
        }
    }
}
