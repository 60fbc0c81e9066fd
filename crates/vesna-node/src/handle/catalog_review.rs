//! The user's decision on the entries of own catalogs that the library has taken back.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use vesna_store::{CatalogChange, CatalogError};

use crate::{Handle, OutdatedEntry, Reply};

/// What becomes of an [`OutdatedEntry`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Decision {
    /// It gets its new path, or is withdrawn if it has none.
    Apply,
    /// It stays as it is.
    Keep,
}

impl Handle {
    /// Returns the entries of the user's catalogs that need a [`Decision`].
    pub fn list_outdated_entries(&self) -> Reply<Vec<OutdatedEntry>> {
        self.run_procedure(|handle| Ok(handle.get_catalogs()?.list_outdated_entries()?))
    }

    /// Carries out `decision` for the `entries` that the user has seen, unless one has changed since.
    /// Returns the sum of [`crate::CatalogUpdate::postponed_count`].
    pub fn decide_entries(
        &self,
        decision: Decision,
        entries: BTreeSet<OutdatedEntry>,
    ) -> Reply<usize> {
        self.run_procedure(move |handle| {
            let catalogs = handle.get_catalogs()?;
            let outdated = BTreeSet::from_iter(catalogs.list_outdated_entries()?);
            if let Some(&OutdatedEntry { hash, .. }) = entries.difference(&outdated).next() {
                let error = CatalogError::CatalogEntryNotOutdated { hash };
                return Err(vesna_store::Error::from(error).into());
            }
            let entries = Vec::from_iter(entries);
            if decision == Decision::Keep {
                catalogs.keep_entries(&entries)?;
                return Ok(0);
            }
            let mut postponed_count = 0;
            for entries in entries.chunk_by(|left, right| left.catalog == right.catalog) {
                let mut change = CatalogChange::default();
                for entry in entries {
                    match entry.new_path {
                        Some(_) => change.renamed.push(entry.hash),
                        None => change.removed.push(entry.hash),
                    }
                }
                let title = Some(entries[0].catalog.clone());
                let update = handle.update_catalog(title, Vec::new(), change).wait()?;
                postponed_count += update.postponed_count;
            }
            Ok(postponed_count)
        })
    }
}
