//! The tie between a download's source and the route of a batch.

use crate::ContentHash;

pub(super) type RouteId = u64;

/// Ties a download's source to the route of a batch.
#[derive(Clone, Copy, PartialEq)]
pub(in super::super) struct Loan {
    pub(super) batch: BatchId,
    pub(super) route: RouteId,
    /// What its circuit adds to the route's load, or 0 without a circuit.
    pub(super) load: u32,
    /// Whether the route has counted that circuit's first chunk.
    pub(super) is_counted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct BatchId([u8; 16]);

impl BatchId {
    pub(super) fn for_list(list: &ContentHash) -> Self {
        Self::derive("vesna list batch", &list.0, "")
    }

    /// `scope` is the list or the search in which the directory was named.
    pub(super) fn for_directory(scope: &[u8], directory: &str) -> Self {
        Self::derive("vesna directory batch", scope, directory)
    }

    pub(super) fn for_series(series: u64) -> Self {
        Self::derive("vesna series batch", &series.to_be_bytes(), "")
    }

    fn derive(purpose: &str, scope: &[u8], name: &str) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key(purpose);
        hasher.update(&[scope.len() as u8]).update(scope).update(name.as_bytes());
        let mut bytes = [0; 16];
        hasher.finalize_xof().fill(&mut bytes);
        Self(bytes)
    }
}
