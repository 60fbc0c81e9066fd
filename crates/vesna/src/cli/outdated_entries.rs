//! Finds the entries of the user's catalogs that the library has outdated.

use anyhow::{Context, Result};
use vesna_node::OutdatedEntry;

use super::output::format_count;
use crate::api::Client;
use crate::api::types::CatalogReview;

/// Returns a line for `status`, if the user has to decide or the catalogs cannot be read.
pub(super) fn find_warning(client: &Client) -> Option<String> {
    match list_entries(client) {
        Ok(entries) if entries.is_empty() => None,
        Ok(entries) => Some(format!("{}; see `vesna catalog review`", describe_count(&entries))),
        Err(error) => Some(format!("{error:#}")),
    }
}

pub(super) fn list_entries(client: &Client) -> Result<Vec<OutdatedEntry>> {
    let review = client.get::<CatalogReview>("catalogs/review");
    Ok(review.context("cannot compare your catalog with your library")?.entries)
}

pub(super) fn describe_count(entries: &[OutdatedEntry]) -> String {
    let files = format_count(entries.len() as u64, "file");
    format!(
        "your catalog still lists {files} that you or a publisher have withdrawn, replaced or renamed"
    )
}
