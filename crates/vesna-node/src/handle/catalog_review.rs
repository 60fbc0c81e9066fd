//! The user's decision on the entries of own catalogs that the library has taken back.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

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

    /// Returns the entries that a command has last shown, and that were not decided since.
    pub fn list_shown_entries(&self) -> Reply<BTreeSet<OutdatedEntry>> {
        self.run_procedure(|handle| Ok(handle.get_catalogs()?.list_shown_entries()))
    }

    /// Records until the node stops that a command has shown `entries`.
    pub fn set_shown_entries(&self, entries: BTreeSet<OutdatedEntry>) -> Reply<()> {
        self.run_procedure(|handle| {
            handle.get_catalogs()?.set_shown_entries(entries);
            Ok(())
        })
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
            if decision == Decision::Keep {
                catalogs.keep_entries(&entries)?;
                return Ok(0);
            }
            let mut postponed_count = 0;
            for (title, change) in catalogs.plan_changes(&entries)? {
                let update = handle.update_catalog(Some(title), Vec::new(), change).wait()?;
                postponed_count += update.postponed_count;
            }
            Ok(postponed_count)
        })
    }
}
