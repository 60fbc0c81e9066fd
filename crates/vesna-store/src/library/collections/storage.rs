//! Keeps the offerings in the state database, one row each.

use std::collections::{BTreeSet, HashMap};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use serde::{Deserialize, Serialize};
use vesna_proto::ContentHash;

use super::offering::Offering;
use super::record::Record;
use crate::library::transaction::Transaction;
use crate::library::{CommandEffect, Library};
use crate::{Changeset, DataDirectory, Error, Event, Table};

pub(super) const RECORDS: Table<RecordKey, Record> = Table::new("collections");

/// The directory, if there is one, and the hash of the newest edition.
#[derive(PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct RecordKey(
    #[serde(with = "crate::path_format::optional")] Option<PathBuf>,
    ContentHash,
);

/// What a change means for the lists that it drops.
#[derive(Clone, Copy)]
pub(super) enum Ending {
    /// They have a successor.
    Replaced,
    /// Their successor is the last offering, which the user has created.
    Created,
    /// Nobody may get them any more.
    Withdrawn,
    /// The user has removed them on a later disk. Their directory may have another collection by now.
    RemovedEarlier,
}

impl Record {
    pub(super) fn to_key(&self) -> RecordKey {
        RecordKey(self.path.clone(), self.edition.file.hash)
    }
}

pub(super) fn load_offerings(directory: &DataDirectory) -> Result<Vec<Arc<Offering>>, Error> {
    let mut offerings = Vec::new();
    for (_, mut record) in directory.load_rows(RECORDS)? {
        record.path = record.path.map(|path| directory.to_actual_path(&path));
        offerings.push(Offering::new(record));
    }
    offerings.sort_by_key(|offering| offering.record.sequence_number);
    Ok(offerings)
}

/// Adds `record` to `offerings` as the newest.
pub(super) fn append_record(
    offerings: &mut Vec<Arc<Offering>>,
    mut record: Record,
) -> Arc<Offering> {
    let numbers = offerings.iter().map(|offering| offering.record.sequence_number);
    record.sequence_number = numbers.max().map_or(0, |number| number + 1);
    let offering = Offering::new(record);
    offerings.push(offering.clone());
    offering
}

/// A fetched collection moves with the data directory, as its downloads do.
fn to_stored_record(directory: &DataDirectory, offering: &Offering) -> Record {
    let mut record = offering.record.clone();
    if !offering.is_own() {
        record.path = record.path.map(|path| directory.to_stored_path(&path));
    }
    record
}

impl Library {
    pub(super) fn get_offerings(&self) -> Arc<Vec<Arc<Offering>>> {
        self.collections.offerings.read().clone()
    }

    /// Stores what `change` makes of the offerings in one transaction, and then applies it. After
    /// an error, nothing has changed.
    pub(super) fn update_offerings<T>(
        &self,
        ending: Ending,
        change: impl FnOnce(&mut Vec<Arc<Offering>>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let writer = self.collections.offerings_writer.lock();
        let mut offerings = self.get_offerings().to_vec();
        let result = change(&mut offerings)?;
        let changes = compute_changes(&self.directory, &self.get_offerings(), &offerings);
        if changes.is_empty() {
            return Ok(result);
        }
        self.commit_offerings(self.begin_transaction(), offerings, changes, ending)?;
        drop(writer);
        // What was known about the link of an erased collection goes with it.
        self.update_known_editions(|_| Ok(()))?;
        Ok(result)
    }

    /// Like [`Self::update_offerings`], for a change that signs something new. No other command runs
    /// between its first look at the library and its commit, which includes the transaction's rows.
    pub(super) fn sign_offerings<T>(
        &self,
        ending: Ending,
        change: impl FnOnce(&mut Transaction<'_>, &mut Vec<Arc<Offering>>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let writer = self.collections.offerings_writer.lock();
        let mut transaction = self.begin_transaction();
        let mut offerings = self.get_offerings().to_vec();
        let result = change(&mut transaction, &mut offerings)?;
        let changes = compute_changes(&self.directory, &self.get_offerings(), &offerings);
        let ending = if changes.is_empty() { Ending::Replaced } else { ending };
        self.commit_offerings(transaction, offerings, changes, ending)?;
        drop(writer);
        // The signature is public, so the command has succeeded. The next change tries again.
        let _ = self.update_known_editions(|_| Ok(()));
        Ok(result)
    }

    /// Commits `transaction` with `changes`, which are the rows in which `offerings` differ.
    fn commit_offerings(
        &self,
        mut transaction: Transaction<'_>,
        mut offerings: Vec<Arc<Offering>>,
        mut changes: Changeset,
        ending: Ending,
    ) -> Result<(), Error> {
        describe_effect(&self.get_offerings(), &offerings, ending, &mut transaction.effect);
        for directory in &transaction.effect.removed_collections {
            crate::library::publications::erase_accepted_values(self, directory, &mut changes);
        }
        transaction.other_changes.append(changes);
        transaction.commit_with(|| {
            offerings.sort_by_key(|offering| offering.record.sequence_number);
            *self.collections.offerings.write() = Arc::new(offerings);
            self.collections.revision.fetch_add(1, Ordering::Release);
        })?;
        self.events.push(Event::LibraryChanged);
        Ok(())
    }
}

fn compute_changes(
    directory: &DataDirectory,
    old_offerings: &[Arc<Offering>],
    offerings: &[Arc<Offering>],
) -> Changeset {
    let mut unmatched: HashMap<_, _> =
        old_offerings.iter().map(|old| (old.record.to_key(), old)).collect();
    let mut changes = Changeset::default();
    for offering in offerings {
        let old = unmatched.remove(&offering.record.to_key());
        if old.is_some_and(|old| Arc::ptr_eq(old, offering) || old.record == offering.record) {
            continue;
        }
        if let Some(old) = old {
            changes.delete(RECORDS, &to_stored_record(directory, old).to_key());
        }
        let record = to_stored_record(directory, offering);
        changes.put(RECORDS, &record.to_key(), &record);
    }
    for old in unmatched.values() {
        changes.delete(RECORDS, &to_stored_record(directory, old).to_key());
    }
    changes
}

/// Adds what the change of the offerings does to `effect`, which withdraws nothing else.
fn describe_effect(
    old_offerings: &[Arc<Offering>],
    offerings: &[Arc<Offering>],
    ending: Ending,
    effect: &mut CommandEffect,
) {
    let list_hashes = |offerings: &[Arc<Offering>]| -> BTreeSet<ContentHash> {
        let records = offerings.iter().map(|offering| &offering.record);
        let editions =
            records.filter(|record| !record.is_removed()).flat_map(Record::iter_editions);
        editions.map(|edition| edition.file.hash).collect()
    };
    let (old_hashes, hashes) = (list_hashes(old_offerings), list_hashes(offerings));
    effect.accepted.extend(hashes.difference(&old_hashes));
    effect.named.extend(hashes.difference(&old_hashes));
    let list_titles = |offerings: &[Arc<Offering>]| -> BTreeSet<String> {
        let collections = offerings.iter().filter(|own| own.is_own() && own.path().is_some());
        collections.map(|own| own.record.title.clone()).collect()
    };
    effect
        .removed_titles
        .extend(list_titles(old_offerings).difference(&list_titles(offerings)).cloned());
    let dropped = old_hashes.difference(&hashes);
    if matches!(ending, Ending::Replaced | Ending::Created) {
        effect.replaced.extend(dropped);
    } else {
        effect.withdrawn.extend(dropped);
    }
    match ending {
        Ending::Created => {
            effect.named.extend(offerings.last().into_iter().flat_map(|new| new.list_markers()));
        }
        Ending::Withdrawn => {
            let is_removed = |path: &&Path| offerings.iter().all(|kept| kept.path() != Some(path));
            for old in old_offerings.iter().filter(|old| old.is_own()) {
                if let Some(path) = old.path().filter(is_removed) {
                    effect.removed_collections.push(path.to_owned());
                    effect.withdrawn.extend(old.list_markers());
                }
            }
        }
        Ending::Replaced | Ending::RemovedEarlier => {}
    }
    effect.intact.clone_from(&effect.withdrawn);
}
