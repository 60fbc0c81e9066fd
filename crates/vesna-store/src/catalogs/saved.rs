//! The catalogs that the user has saved for browsing, and those that invites have suggested.
//!
//! A row has no time and no edition, so it does not show whether or when its catalog was browsed.

use serde::{Deserialize, Serialize};

use super::Catalogs;
use crate::error::CatalogError;
use crate::{Announcement, Changeset, Error, Resolution, StableLink, Table};

const SAVED_CATALOGS: Table<StableLink, Row> = Table::new("saved_catalogs");

/// The most rows.
const MAX_COUNT: usize = 20;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Row {
    is_confirmed: bool,
    /// The redirects and the revocation, so that nobody can undo one by withholding it.
    statements: Vec<Announcement>,
}

/// A catalog that the page offers to browse.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedCatalog {
    /// The link.
    pub link: StableLink,
    /// Its title. Untrusted text.
    pub title: String,
    /// Whether the user has saved it. Otherwise an invite has only suggested it.
    pub is_confirmed: bool,
}

impl Catalogs {
    /// Returns the saved catalogs by title, and then the suggested ones.
    pub fn list_saved_catalogs(&self) -> Result<Vec<SavedCatalog>, Error> {
        let describe_row = |(link, row): (StableLink, Row)| SavedCatalog {
            title: link.title.clone(),
            link,
            is_confirmed: row.is_confirmed,
        };
        let rows = self.directory.load_rows(SAVED_CATALOGS)?;
        let mut catalogs = Vec::from_iter(rows.into_iter().map(describe_row));
        catalogs.sort_by_key(|it| (!it.is_confirmed, it.title.clone(), it.link.to_string()));
        Ok(catalogs)
    }

    /// Saves `link`, or records it as a suggestion unless it `is_confirmed` or saved.
    pub fn save_catalog(&self, link: &StableLink, is_confirmed: bool) -> Result<(), Error> {
        self.update_row(link, |row| {
            if row.is_none() && self.directory.load_rows(SAVED_CATALOGS)?.len() >= MAX_COUNT {
                return Err(CatalogError::TooManySavedCatalogs { max_count: MAX_COUNT }.into());
            }
            row.get_or_insert_default().is_confirmed |= is_confirmed;
            Ok(())
        })
    }

    /// Erases the saved or suggested `link`.
    pub fn remove_saved_catalog(&self, link: &StableLink) -> Result<(), Error> {
        self.update_row(link, |row| {
            Ok(row.take().map(drop).ok_or(CatalogError::CatalogNotSaved)?)
        })
    }

    /// Merges the stored statements of its link into `resolution`, and stores the result if that
    /// link is saved.
    pub fn merge_saved_statements(&self, resolution: &mut Resolution) -> Result<(), Error> {
        self.update_row(&resolution.link.clone(), |row| {
            if let Some(Row { statements, .. }) = row {
                resolution.merge(&*statements);
                statements.clone_from(&resolution.statements);
            }
            Ok(())
        })
    }

    fn update_row(
        &self,
        link: &StableLink,
        change: impl FnOnce(&mut Option<Row>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let _guard = self.saved_lock.lock();
        let old_row = self.directory.get_row(SAVED_CATALOGS, link)?;
        let (mut row, mut changes) = (old_row.clone(), Changeset::default());
        change(&mut row)?;
        if row != old_row {
            changes.set(SAVED_CATALOGS, link, row.as_ref());
        }
        self.directory.commit(changes)
    }
}
