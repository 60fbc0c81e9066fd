//! The extension of a page query: the share of the matches to send, and the files to leave out.
//!
//! ```text
//! share in 65,535ths (2) | Bloom filter of the files that the searcher has
//! ```
//!
//! A share of 0 marks a *check*, which asks only holders of few matches, for all of them. The others
//! answer it like a sample.
//!
//! The filter is keyed by the query's public key, so a false positive hides a file from one page
//! only.

use super::query::MAX_EXTENSION_LEN;
use crate::ContentHash;

const SHARE_SCALE: f64 = 65_535.0;

/// The filter gives a false positive for one file in 1,700, until it has its greatest length.
const BITS_PER_FILE: usize = 16;
const HASH_COUNT: usize = 8;
const MAX_FILTER_LEN: usize = MAX_EXTENSION_LEN - 2;

/// The most files that a search lists. A filter of them has a false positive for one file in 16.
pub(crate) const MAX_LISTED_COUNT: usize = 5000;

/// The unit of a filter's length. A short filter would have more false positives than planned.
const FILTER_UNIT_LEN: usize = 32;

pub(crate) struct PageRequest<'a> {
    /// The probability with which a holder sends each match.
    pub(crate) share: f64,
    pub(crate) is_check: bool,
    public_key: &'a [u8; 32],
    filter: &'a [u8],
}

impl<'a> PageRequest<'a> {
    /// Encodes a check if there is no `share`.
    pub(crate) fn encode<'h>(
        share: Option<f64>,
        public_key: &[u8; 32],
        excluded: impl ExactSizeIterator<Item = &'h ContentHash>,
    ) -> Box<[u8]> {
        let mut filter = vec![0; compute_filter_len(excluded.len())];
        for hash in excluded {
            for (index, mask) in list_bits(public_key, hash, filter.len()) {
                filter[index] |= mask;
            }
        }
        let share = share.map_or(0, |share| (share * SHARE_SCALE).round().max(1.0) as u16);
        [&share.to_be_bytes()[..], &filter].concat().into()
    }

    pub(crate) fn decode(extension: &'a [u8], public_key: &'a [u8; 32]) -> Option<Self> {
        let (share, filter) = extension.split_first_chunk()?;
        let is_check = *share == [0; 2];
        let share =
            if is_check { 1.0 } else { f64::from(u16::from_be_bytes(*share)) / SHARE_SCALE };
        (!filter.is_empty()).then_some(Self { share, is_check, public_key, filter })
    }

    pub(crate) fn excludes(&self, hash: &ContentHash) -> bool {
        let bits = list_bits(self.public_key, hash, self.filter.len());
        bits.into_iter().all(|(index, mask)| self.filter[index] & mask != 0)
    }
}

/// Returns the probability that a request which leaves out `file_count` files hides another one.
pub(crate) fn compute_false_positive_rate(file_count: usize) -> f64 {
    let load = (file_count * HASH_COUNT) as f64 / (8 * compute_filter_len(file_count)) as f64;
    (1.0 - (-load).exp()).powi(HASH_COUNT as i32)
}

fn compute_filter_len(file_count: usize) -> usize {
    (file_count * BITS_PER_FILE / 8 + 1).next_multiple_of(FILTER_UNIT_LEN).min(MAX_FILTER_LEN)
}

/// Returns the byte index and the mask of each of a file's bits.
fn list_bits(key: &[u8; 32], hash: &ContentHash, filter_len: usize) -> [(usize, u8); HASH_COUNT] {
    let digest = blake3::keyed_hash(key, &hash.0);
    std::array::from_fn(|index| {
        let word = u32::from_be_bytes(digest.as_bytes().as_chunks().0[index]) as usize;
        (word / 8 % filter_len, 1 << (word % 8))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn filter_excludes_the_known_files_and_few_others() {
        let create_hash = |index: usize| ContentHash(blake3::hash(&index.to_be_bytes()).into());
        for count in [0, 1, 300, 2700, MAX_LISTED_COUNT] {
            let known: Vec<_> = (0..count).map(create_hash).collect();
            let extension = PageRequest::encode(Some(0.2), &[1; 32], known.iter());
            assert!(extension.len() <= MAX_EXTENSION_LEN);
            let request = PageRequest::decode(&extension, &[1; 32]).unwrap();
            assert_eq!(request.share, 0.2);
            assert!(known.iter().all(|hash| request.excludes(hash)));
            let others = (count..count + 20_000).map(create_hash);
            let false_count = others.filter(|hash| request.excludes(hash)).count();
            let expected = 20_000.0 * compute_false_positive_rate(count);
            assert!(count > 2700 || false_count <= 100, "{false_count} beside {count} files");
            assert!((false_count as f64 - expected).abs() <= 1.0 + 4.0 * expected.sqrt());
        }
    }
}
