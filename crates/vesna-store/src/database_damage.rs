//! What a lost row of the state database costs: itself, and whatever it may have kept private.
//!
//! The node then offers a subset of what it did, and deletes nothing for lack of a row. See
//! `journal/damaged-rows.md`.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::database::Loss;
use crate::deposit_tables::{ACCOUNTS, DEPOSITOR, HELD_ROWS};
use crate::directory::{DAMAGED_STATE, StateReader, build_file_path};
use crate::error::IoResultExt;
use crate::library::lost_rows;
use crate::{Changeset, DOWNLOAD_OFFERS, DataDirectory, Error, Table, requests};

/// What has happened since the user last deleted [`DAMAGED_STATE`].
const DAMAGE: Table<(), (DamageEffect, BTreeSet<String>)> = Table::new("damage");

/// What the rows of a table do for the other rows.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum TableRole {
    /// Nothing, or the reader of the table copes with a missing row.
    Independent,
    /// They tell `--auto` that a path or a content is not new.
    KnownFile,
    /// Like [`Self::KnownFile`], and the wipe finds the downloads by them.
    Download,
    /// An entry or a collection without its share would count as withdrawn.
    Share,
    /// They keep accepted files private, and nothing tells which.
    Restriction,
    /// A partial download without its request would be deleted.
    Request,
    /// The custodian has them too.
    OwnManifest,
    /// They say whether, and on which schedule, the rows of a stored deposit are served.
    Account,
}

/// Every table. A damaged row of one that is not listed counts as a loss in all of them.
const TABLE_ROLES: &[(&str, TableRole)] = &[
    ("accepted_values", TableRole::Independent),
    ("catalog_decisions", TableRole::Independent),
    ("catalog_members", TableRole::Independent),
    ("catalog_origins", TableRole::Independent),
    ("catalog_removals", TableRole::Independent),
    ("catalog_retractions", TableRole::Independent),
    ("collections", TableRole::Independent),
    ("custodian_accounts", TableRole::Account),
    ("custodian_keys", TableRole::Independent),
    ("custodian_rows", TableRole::Independent),
    ("damage", TableRole::Independent),
    ("depositor", TableRole::Independent),
    ("depositor_commands", TableRole::OwnManifest),
    ("depositor_lists", TableRole::OwnManifest),
    ("depositor_records", TableRole::OwnManifest),
    ("depositor_retractions", TableRole::OwnManifest),
    ("directory_moves", TableRole::Independent),
    ("download_disk", TableRole::Independent),
    ("download_offers", TableRole::Independent),
    ("download_tombstones", TableRole::Download),
    ("downloads", TableRole::Download),
    ("editions", TableRole::Independent),
    ("entries", TableRole::KnownFile),
    ("exclusions", TableRole::Restriction),
    ("former_library_keys", TableRole::Restriction),
    ("former_shares", TableRole::Independent),
    ("imported", TableRole::Independent),
    ("imported_deposit_disks", TableRole::Independent),
    ("known_paths", TableRole::KnownFile),
    ("last_request_id", TableRole::Request),
    ("library_key", TableRole::Restriction),
    ("lost_requests", TableRole::Request),
    ("mirror-pending-hides", TableRole::Independent),
    ("playbacks", TableRole::Independent),
    ("publications", TableRole::Restriction),
    ("replaced_contents", TableRole::Restriction),
    ("request_completions", TableRole::Request),
    ("request_listings", TableRole::Request),
    ("requests", TableRole::Request),
    ("saved_catalogs", TableRole::Independent),
    ("shares", TableRole::Share),
    ("unnamed_directories", TableRole::Restriction),
    ("unread_withdrawals", TableRole::Restriction),
    ("usage", TableRole::Independent),
    ("withdrawn_paths", TableRole::Restriction),
];

/// What a damaged database has cost. Each variant may include the earlier ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DamageEffect {
    /// Every row was intact.
    NothingLost,
    /// Some rows may be lost.
    RowsLost,
    /// `--auto` has ended in all shares.
    AutoEnded,
    /// A withdrawal or a release time may be lost, so every file of the library is pending.
    LibraryPending,
}

/// The report of a damaged database that the node has replaced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseDamage {
    /// The damaged file. The report ends at the first start without it.
    pub path: String,
    /// What the damage has cost.
    pub effect: DamageEffect,
    /// The tables that may have lost rows.
    pub tables: BTreeSet<String>,
}

/// The report of a database that may have lost a withdrawal or a release time. A restore keeps it.
pub struct RestrictionLoss(BTreeSet<String>);

impl RestrictionLoss {
    /// Returns the report of `reader`, if it has one that the user has not ended.
    pub fn read(reader: &StateReader) -> Result<Option<Self>, Error> {
        if !build_file_path(reader.path(), DAMAGED_STATE).exists() {
            return Ok(None);
        }
        let row = reader.read_tables(&[DAMAGE.name()])?.load_rows(DAMAGE)?.pop();
        let row = row.filter(|((), (effect, _))| *effect == DamageEffect::LibraryPending);
        Ok(row.map(|((), (_, tables))| Self(tables)))
    }

    /// Stores it durably in `directory`, with an empty file in place of the damaged one.
    pub fn restore(self, directory: &DataDirectory) -> Result<(), Error> {
        let result = directory.replace_with(DAMAGED_STATE, true, |_| Ok(()));
        result.add_context("write in", directory.path())?;
        let mut changes = Changeset::default();
        changes.put(DAMAGE, &(), &(DamageEffect::LibraryPending, self.0));
        directory.commit(changes)
    }
}

impl DataDirectory {
    /// Returns the report of the damage, while the damaged file exists.
    pub fn load_database_damage(&self) -> Result<Option<DatabaseDamage>, Error> {
        let path = self.get_file_path(DAMAGED_STATE);
        let row = if path.exists() { self.get_row(DAMAGE, &())? } else { None };
        let path = path.to_string_lossy().into_owned();
        Ok(row.map(|(effect, tables)| DatabaseDamage { path, effect, tables }))
    }

    /// Verifies every row, and replaces a damaged database by what can safely stay of it.
    pub(crate) fn repair_database(&self) -> Result<(), Error> {
        let table_names = Vec::from_iter(TABLE_ROLES.iter().map(|(name, _)| *name));
        self.salvage_database(&table_names, |loss| {
            let mut changes = Changeset::default();
            let mut effect = self.adapt_to_loss(loss, &mut changes)?;
            let mut tables = BTreeSet::from_iter(loss.table_names.iter().map(|&name| name.into()));
            if let Some(earlier) = self.load_database_damage()? {
                effect = effect.max(earlier.effect);
                tables.extend(earlier.tables);
            }
            tracing::warn!(?effect, "the state database is damaged; see `vesna status`");
            changes.put(DAMAGE, &(), &(effect, tables));
            self.commit(changes)
        })
    }

    /// Adds to `changes` what `loss` requires of the remaining rows.
    fn adapt_to_loss(&self, loss: &Loss, changes: &mut Changeset) -> Result<DamageEffect, Error> {
        use TableRole::{Account, Download, KnownFile, OwnManifest, Request, Restriction, Share};
        let lost_tables = TABLE_ROLES.iter().filter(|(name, _)| loss.table_names.contains(name));
        let roles = BTreeSet::from_iter(lost_tables.map(|(_, role)| *role));
        let mut effect =
            if loss.has_lost_rows { DamageEffect::RowsLost } else { DamageEffect::NothingLost };
        if [KnownFile, Download, Share, Restriction].iter().any(|role| roles.contains(role))
            && lost_rows::end_auto(self, changes)?
        {
            effect = DamageEffect::AutoEnded;
        }
        if roles.contains(&Restriction) {
            lost_rows::forget_acceptances(self, changes, false)?;
            changes.clear(DOWNLOAD_OFFERS);
            effect = DamageEffect::LibraryPending;
        } else if roles.contains(&Share) {
            lost_rows::forget_acceptances(self, changes, true)?;
        }
        if roles.contains(&Download) {
            self.mark_unrecorded_downloads()?;
        }
        if roles.contains(&Request) {
            requests::adapt_to_lost_rows(self, changes)?;
        }
        if roles.contains(&OwnManifest)
            && let Some(mut header) = self.get_row(DEPOSITOR, &())?
        {
            header.prepare_restore();
            changes.put(DEPOSITOR, &(), &header);
        }
        if roles.contains(&Account) {
            // A copy without a row is hidden and kept, until its depositor sends the manifest.
            let ids = BTreeSet::from_iter(self.load_rows(ACCOUNTS)?.into_iter().map(|(id, _)| id));
            self.visit_rows(HELD_ROWS, |key, _| {
                if !ids.contains(&key.0) {
                    changes.delete(HELD_ROWS, &key);
                }
            })?;
        }
        Ok(effect)
    }
}
