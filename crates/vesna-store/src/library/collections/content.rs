//! The bytes of an edition, in segments that the other editions of its collection share.
//!
//! A programme has one edition for each scheduled episode, and each repeats nearly all of the last.

use std::collections::HashSet;
use std::sync::Arc;

use fastcdc::v2020::FastCDC;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// The average length of a segment. An edition costs 16 bytes for each, and about three of its own.
const SEGMENT_LEN: usize = 2048;

/// The boundaries of its segments depend only on the bytes near them, so that an inserted member
/// moves no other boundary.
#[derive(Clone)]
pub(crate) struct EditionContent(pub(super) Arc<[Arc<[u8]>]>);

impl EditionContent {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn to_vec(&self) -> Vec<u8> {
        self.0.concat()
    }

    /// Frees each segment of which one of `others` has a copy.
    pub(super) fn share_segments<'a>(&mut self, others: impl IntoIterator<Item = &'a Self>) {
        let segments = others.into_iter().flat_map(|other| other.0.iter().cloned());
        self.intern_segments(&mut segments.collect());
    }

    /// Replaces each segment by its copy in `pool`, and adds those that have none.
    pub(super) fn intern_segments(&mut self, pool: &mut HashSet<Arc<[u8]>>) {
        let intern_segment = |segment: &Arc<[u8]>| {
            pool.get(segment).cloned().unwrap_or_else(|| {
                pool.insert(segment.clone());
                segment.clone()
            })
        };
        self.0 = self.0.iter().map(intern_segment).collect();
    }
}

impl From<&[u8]> for EditionContent {
    fn from(bytes: &[u8]) -> Self {
        let chunks = FastCDC::new(bytes, SEGMENT_LEN / 4, SEGMENT_LEN, SEGMENT_LEN * 4);
        Self(chunks.map(|chunk| bytes[chunk.offset..][..chunk.length].into()).collect())
    }
}

impl PartialEq for EditionContent {
    fn eq(&self, other: &Self) -> bool {
        // Another version of `fastcdc` may have cut the stored one.
        self.0 == other.0 || self.to_vec() == other.to_vec()
    }
}

impl Serialize for EditionContent {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        hex::serialize(self.to_vec(), serializer)
    }
}

impl<'de> Deserialize<'de> for EditionContent {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        hex::deserialize(deserializer).map(|bytes: Vec<u8>| bytes[..].into())
    }
}
