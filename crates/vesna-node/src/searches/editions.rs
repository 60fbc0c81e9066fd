//! Marks the editions in one search's results that another of its results supersedes.

use std::collections::HashMap;

use super::SearchResult;
use crate::{ContentHash, EditionStatus, StableLink};

/// For each link, the greatest serial among the results, and the hashes that have it.
#[derive(Default)]
pub(super) struct NewestEditions(HashMap<StableLink, (u64, Vec<ContentHash>)>);

impl NewestEditions {
    /// Marks `result` if an earlier one supersedes it. If it supersedes earlier ones instead,
    /// returns their link and their hashes.
    pub(super) fn add_result(
        &mut self,
        result: &mut SearchResult,
    ) -> Option<(StableLink, Vec<ContentHash>)> {
        let claim = result.collection.as_ref()?;
        let (link, serial) = (claim.stable_link.clone()?, claim.serial);
        let (max_serial, hashes) = self.0.entry(link.clone()).or_default();
        if serial > *max_serial {
            *max_serial = serial;
            return Some((link, std::mem::replace(hashes, vec![result.file.hash])));
        }
        if serial == *max_serial {
            hashes.push(result.file.hash)
        } else {
            mark_superseded(result, &link)
        }
        None
    }
}

/// Marks `result` if it is an edition of `link`. Any key can announce another's hash.
pub(super) fn mark_superseded(result: &mut SearchResult, link: &StableLink) {
    if let Some(claim) = &mut result.collection
        && claim.stable_link.as_ref() == Some(link)
        && claim.edition_status == EditionStatus::Current
    {
        claim.edition_status = EditionStatus::Superseded;
        result.publisher = None;
    }
}
