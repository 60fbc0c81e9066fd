//! The BLAKE3 tree over a file's chunks, and proofs that a chunk belongs to a content hash.
//!
//! The root is the plain BLAKE3 hash of the file. An *encoded chunk* is a *proof* followed by the
//! chunk's data, and the proof lists the sibling of each node from the chunk up to the root.
//!
//! A stored tree is an array of nodes: the left and the right child of every parent, with parents
//! in post-order. It can therefore be written sequentially while a file is hashed, or in any order
//! from the proofs of a download.

use std::ops::Range;

use blake3::hazmat::{self, HasherExt, Mode};

use crate::{CHUNK_LEN, ContentHash, MAX_FILE_SIZE};

/// The length of a [`Node`], in bytes.
pub const NODE_LEN: usize = 32;

/// The length of the longest proof, in bytes.
pub const MAX_PROOF_LEN: usize = (MAX_FILE_SIZE / CHUNK_LEN as u64).ilog2() as usize * NODE_LEN;

/// The chaining value of a subtree.
pub type Node = [u8; NODE_LEN];

/// Why an encoded chunk was rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerifyError {
    /// The size is above [`MAX_FILE_SIZE`], or the file has no chunk with that index.
    #[error("the file size or the chunk index is out of range")]
    OutOfRange,
    /// The length is not that of the proof plus the chunk.
    #[error("the encoded chunk has the wrong length")]
    WrongLength,
    /// The data, the proof or the size is wrong.
    #[error("the chunk does not match the hash")]
    Mismatch,
}

/// Returns the number of chunks in a file of `size` bytes. An empty file has one empty chunk.
pub fn count_chunks(size: u64) -> u32 {
    u32::try_from(size.div_ceil(CHUNK_LEN as u64)).unwrap_or(u32::MAX).max(1)
}

/// Returns the number of nodes in the stored tree of a file of `size` bytes.
pub fn count_nodes(size: u64) -> u32 {
    (count_chunks(size) - 1).saturating_mul(2)
}

/// Returns the position of the first byte of chunk `index` in its file.
pub fn get_chunk_offset(index: u32) -> u64 {
    u64::from(index) * CHUNK_LEN as u64
}

/// Returns the length of the data of chunk `index`, or 0 if there is no such chunk.
pub fn get_chunk_len(size: u64, index: u32) -> usize {
    size.saturating_sub(get_chunk_offset(index)).min(CHUNK_LEN as u64) as usize
}

/// Returns the length of the proof of chunk `index` in bytes, or 0 if there is no such chunk.
pub fn get_proof_len(size: u64, index: u32) -> usize {
    iter_proof_indexes(size, index).count() * NODE_LEN
}

/// Returns the indexes, in the stored tree, of the nodes that form the proof of chunk `index`.
///
/// A left child has an even index, and a right child an odd one.
pub fn iter_proof_indexes(size: u64, index: u32) -> impl Iterator<Item = u32> {
    let chunk_count = count_chunks(size);
    let is_in_range = size <= MAX_FILE_SIZE && index < chunk_count;
    let height = if is_in_range { chunk_count.next_power_of_two().ilog2() } else { 0 };
    (0..height).filter_map(move |level| {
        let child_len = 1 << level;
        let start = index & !(2 * child_len - 1);
        let end = chunk_count.min(start + 2 * child_len);
        // On the right edge, a subtree without a sibling moves up unchanged.
        (start + child_len < end)
            .then(|| 2 * get_parent_index(start..end) + u32::from(index & child_len == 0))
    })
}

/// Returns the post-order index of the parent that spans `chunks`.
///
/// A subtree of `n` chunks has `n - 1` parents, and one complete subtree precedes `chunks.start`
/// for each of its set bits.
fn get_parent_index(chunks: Range<u32>) -> u32 {
    chunks.end - chunks.start.count_ones() - 2
}

/// Checks that `encoded_chunk` is chunk `index` of the file with this `hash`.
///
/// Only the last chunk proves `size`. Any other may also verify under a wrong one.
pub fn verify_chunk(
    hash: &ContentHash,
    size: u64,
    index: u32,
    encoded_chunk: &[u8],
) -> Result<(), VerifyError> {
    if size > MAX_FILE_SIZE || index >= count_chunks(size) {
        return Err(VerifyError::OutOfRange);
    }
    let proof_len = get_proof_len(size, index);
    if encoded_chunk.len() != proof_len + get_chunk_len(size, index) {
        return Err(VerifyError::WrongLength);
    }
    let (proof, data) = encoded_chunk.split_at(proof_len);
    let mut siblings = proof.as_chunks().0.iter().zip(iter_proof_indexes(size, index)).peekable();
    let mut root = (proof_len == 0).then(|| blake3::hash(data));
    let mut node = if root.is_none() { hash_leaf(index, data) } else { Node::default() };
    while let Some((sibling, node_index)) = siblings.next() {
        let (left, right) = if node_index % 2 == 0 { (sibling, &node) } else { (&node, sibling) };
        match siblings.peek() {
            Some(_) => node = hazmat::merge_subtrees_non_root(left, right, Mode::Hash),
            None => root = Some(hazmat::merge_subtrees_root(left, right, Mode::Hash)),
        }
    }
    if root.is_some_and(|root| root == hash.0) { Ok(()) } else { Err(VerifyError::Mismatch) }
}

fn hash_leaf(index: u32, data: &[u8]) -> Node {
    blake3::Hasher::new().set_input_offset(get_chunk_offset(index)).update(data).finalize_non_root()
}

/// Hashes a file of known size chunk by chunk, in constant memory.
#[derive(Clone, Debug)]
pub struct TreeBuilder {
    size: u64,
    next_index: u32,
    /// The roots of the complete subtrees that still lack a right sibling.
    stack: Vec<Node>,
}

impl TreeBuilder {
    /// Starts the tree of a file of `size` bytes.
    pub fn new(size: u64) -> Self {
        Self { size, next_index: 0, stack: Vec::new() }
    }

    /// Adds the next chunk, and appends the next nodes of the stored tree to `nodes`.
    ///
    /// Returns the content hash after the last chunk. Panics if `data` has the wrong length.
    pub fn push_chunk(&mut self, data: &[u8], nodes: &mut Vec<Node>) -> Option<ContentHash> {
        let index = self.next_index;
        assert_eq!(data.len(), get_chunk_len(self.size, index), "length of chunk {index}");
        self.next_index += 1;
        let is_last = self.next_index == count_chunks(self.size);
        if is_last && index == 0 {
            return Some(ContentHash(blake3::hash(data).into()));
        }
        let merge_count = if is_last { self.stack.len() } else { index.trailing_ones() as usize };
        let mut right = hash_leaf(index, data);
        for depth in (self.stack.len() - merge_count..self.stack.len()).rev() {
            let left = self.stack.remove(depth);
            nodes.extend([left, right]);
            if is_last && depth == 0 {
                let root = hazmat::merge_subtrees_root(&left, &right, Mode::Hash);
                return Some(ContentHash(root.into()));
            }
            right = hazmat::merge_subtrees_non_root(&left, &right, Mode::Hash);
        }
        self.stack.push(right);
        None
    }
}

/// A whole tree in memory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tree {
    hash: ContentHash,
    size: u64,
    nodes: Vec<Node>,
}

impl Tree {
    /// Hashes `content`.
    pub fn build(content: &[u8]) -> Self {
        let size = content.len() as u64;
        let mut builder = TreeBuilder::new(size);
        let mut nodes = Vec::with_capacity(count_nodes(size) as usize);
        let mut chunks = content.chunks(CHUNK_LEN);
        loop {
            if let Some(hash) = builder.push_chunk(chunks.next().unwrap_or_default(), &mut nodes) {
                return Self { hash, size, nodes };
            }
        }
    }

    /// Returns the hash of the content.
    pub fn hash(&self) -> ContentHash {
        self.hash
    }

    /// Returns the length of the content, in bytes.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// Appends the proof of chunk `index` to `output`.
    pub fn append_proof(&self, index: u32, output: &mut Vec<u8>) {
        for node_index in iter_proof_indexes(self.size, index) {
            output.extend_from_slice(&self.nodes[node_index as usize]);
        }
    }

    /// Appends the encoded chunk `index` of `content`, from which the tree was built, to `output`.
    pub fn append_chunk(&self, content: &[u8], index: u32, output: &mut Vec<u8>) {
        self.append_proof(index, output);
        output.extend_from_slice(content.chunks(CHUNK_LEN).nth(index as usize).unwrap_or_default());
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    fn generate_content(size: usize) -> Vec<u8> {
        let mut content = vec![0; size];
        blake3::Hasher::new().finalize_xof().fill(&mut content);
        content
    }

    fn encode_chunk(tree: &Tree, content: &[u8], index: u32) -> Vec<u8> {
        let mut encoded_chunk = Vec::new();
        tree.append_chunk(content, index, &mut encoded_chunk);
        encoded_chunk
    }

    fn generate_size() -> impl Strategy<Value = usize> {
        let remainder = prop_oneof![Just(0), Just(1), Just(CHUNK_LEN - 1), 0..CHUNK_LEN];
        (0usize..40, remainder).prop_map(|(count, remainder)| count * CHUNK_LEN + remainder)
    }

    #[test]
    fn empty_file_has_one_empty_chunk() {
        let hash = ContentHash(blake3::hash(b"").into());
        assert_eq!(Tree::build(b"").hash(), hash);
        assert_eq!(verify_chunk(&hash, 0, 0, b""), Ok(()));
        assert_eq!(verify_chunk(&hash, 0, 1, b""), Err(VerifyError::OutOfRange));
    }

    #[test]
    fn largest_file_has_the_longest_proof() {
        assert_eq!(get_proof_len(MAX_FILE_SIZE, 0), MAX_PROOF_LEN);
        let result = verify_chunk(&ContentHash([0; 32]), u64::MAX, 0, b"");
        assert_eq!(result, Err(VerifyError::OutOfRange));
    }

    proptest! {
        #[test]
        fn every_chunk_verifies_against_plain_blake3(size in generate_size()) {
            let content = generate_content(size);
            let tree = Tree::build(&content);
            prop_assert_eq!(blake3::hash(&content), tree.hash().0);
            let mut used_nodes = BTreeSet::new();
            for index in 0..count_chunks(tree.size()) {
                let encoded_chunk = encode_chunk(&tree, &content, index);
                prop_assert_eq!(verify_chunk(&tree.hash(), tree.size(), index, &encoded_chunk), Ok(()));
                used_nodes.extend(iter_proof_indexes(tree.size(), index));
            }
            // A download relies on this to collect the whole tree from its proofs.
            prop_assert!(used_nodes.into_iter().eq(0..count_nodes(tree.size())));
        }

        #[test]
        fn flipped_bit_is_rejected(size in generate_size(), index: u32, position: usize) {
            let content = generate_content(size + 1);
            let tree = Tree::build(&content);
            let index = index % count_chunks(tree.size());
            let encoded_chunk = encode_chunk(&tree, &content, index);
            for position in [position % encoded_chunk.len(), position % 200 % encoded_chunk.len()] {
                let mut altered = encoded_chunk.clone();
                altered[position] ^= 1;
                let result = verify_chunk(&tree.hash(), tree.size(), index, &altered);
                prop_assert_eq!(result, Err(VerifyError::Mismatch));
            }
        }

        #[test]
        fn last_chunk_proves_the_size(size in generate_size(), claimed_size in generate_size()) {
            prop_assume!(size != claimed_size);
            let content = generate_content(size);
            let tree = Tree::build(&content);
            let last_index = count_chunks(claimed_size as u64) - 1;
            for index in 0..count_chunks(tree.size()) {
                let encoded_chunk = encode_chunk(&tree, &content, index);
                let result = verify_chunk(&tree.hash(), claimed_size as u64, last_index, &encoded_chunk);
                prop_assert!(result.is_err());
            }
        }

        #[test]
        fn any_size_and_index_are_handled(size: u64, shift in 0..64, index: u32) {
            let size = size >> shift;
            prop_assert!(get_proof_len(size, index >> (shift / 2)) <= MAX_PROOF_LEN);
            prop_assert!(verify_chunk(&ContentHash([0; 32]), size, index, b"data").is_err());
        }
    }
}
