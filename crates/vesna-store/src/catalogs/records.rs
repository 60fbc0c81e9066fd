//! What the review needs besides the shards and the library: the user's decisions, and the events
//! of which the library keeps no trace.
//!
//! An absent decision is an open question, so a lost or outdated row never hides an entry.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use vesna_proto::ContentHash;

use super::paths::{compute_digest, to_title_stem};
use crate::{Changeset, DataDirectory, Error, Table};

/// The title of a catalog as in its announcement, and the hash of an entry in it.
pub(super) type EntryKey = (String, ContentHash);

/// The hash of each file of a collection, and the digest of its path there.
pub(super) type Members = Vec<(ContentHash, u64)>;

/// The findings of one entry, each with the hash of the file that it is about.
pub(super) type Findings = BTreeSet<(ContentHash, Finding)>;

const DECISIONS: Table<EntryKey, Decision> = Table::new("catalog_decisions");
const RETRACTIONS: Table<EntryKey, ()> = Table::new("catalog_retractions");
const MEMBERS: Table<ContentHash, Members> = Table::new("catalog_members");
const REMOVALS: Table<Removal, u64> = Table::new("catalog_removals");

/// One reason for which an entry is outdated. Another state of the file gives another value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Finding {
    /// The library has withdrawn or replaced the file.
    Excluded,
    /// The user has deleted the download, with this number in [`Records::removals`].
    Deleted(u64),
    /// The library has the file under a path that ends with the one of this digest.
    Moved(u64),
    /// Only in a decision, where it stands for every [`Self::Moved`]: the user has chosen the path.
    AnyPath,
    /// The user has removed or hidden the title, with this number in [`Records::removals`].
    TitleRemoved(u64),
    /// The publisher's current edition lacks the file.
    Retracted,
    /// The publisher's current edition has the file under the path with this digest.
    Renamed(u64),
    /// The catalog has withdrawn the file, and a listed collection names it.
    Unlisted,
}

/// The findings that the user has accepted for one entry.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Decision {
    /// The digest of the listed path for which it holds, or `None` for any.
    pub(super) listed_digest: Option<u64>,
    /// The user's title with which that path started. Its removal is a new finding.
    pub(super) title: Option<String>,
    pub(super) findings: Findings,
}

/// What the user has removed from the library without an exclusion.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Removal {
    /// A download, for as long as a catalog lists it.
    Content(ContentHash),
    /// The title of a collection, by its digest.
    Title(u64),
}

impl Removal {
    pub(super) fn from_title(title: &str) -> Self {
        Self::Title(compute_digest(&to_title_stem(title)))
    }
}

/// The rows of the four tables.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Records {
    pub(super) decisions: Arc<BTreeMap<EntryKey, Decision>>,
    /// The listed files that an edition has named, and that its successor has left out.
    pub(super) retractions: Arc<BTreeMap<EntryKey, ()>>,
    /// The files of the user's editions that were listed before their contents were stored.
    pub(super) members: Arc<BTreeMap<ContentHash, Members>>,
    /// The number of each removal, which grows when it is repeated.
    pub(super) removals: Arc<BTreeMap<Removal, u64>>,
}

impl Records {
    /// Returns the decision on `hash` in the catalog `title`, if it holds for `listed_path`.
    pub(super) fn find_decision(
        &self,
        title: &str,
        hash: ContentHash,
        listed_path: &str,
    ) -> Option<&Decision> {
        let decision = self.decisions.get(&(title.to_owned(), hash));
        decision.filter(|it| it.listed_digest.is_none_or(|it| it == compute_digest(listed_path)))
    }

    /// Adds the rows in which `self` differs from `old` to `changes`.
    fn write_difference(&self, old: &Self, changes: &mut Changeset) {
        write_table(DECISIONS, &old.decisions, &self.decisions, changes);
        write_table(RETRACTIONS, &old.retractions, &self.retractions, changes);
        write_table(MEMBERS, &old.members, &self.members, changes);
        write_table(REMOVALS, &old.removals, &self.removals, changes);
    }
}

/// The stored [`Records`]. A reader waits for no write.
pub(super) struct RecordStore {
    directory: DataDirectory,
    current: Mutex<Records>,
    /// Held for each change. It has the rows that are in force, and that the disk has refused.
    unsaved_changes: Mutex<Changeset>,
}

impl RecordStore {
    pub(super) fn load(directory: &DataDirectory) -> Result<Self, Error> {
        let records = Records {
            decisions: Arc::new(directory.load_rows(DECISIONS)?.into_iter().collect()),
            retractions: Arc::new(directory.load_rows(RETRACTIONS)?.into_iter().collect()),
            members: Arc::new(directory.load_rows(MEMBERS)?.into_iter().collect()),
            removals: Arc::new(directory.load_rows(REMOVALS)?.into_iter().collect()),
        };
        let (current, unsaved_changes) = (Mutex::new(records), Mutex::default());
        Ok(Self { directory: directory.clone(), current, unsaved_changes })
    }

    pub(super) fn get_snapshot(&self) -> Records {
        self.current.lock().clone()
    }

    /// Stores what `change` makes of the records in one transaction, and then applies it.
    pub(super) fn update_records(&self, change: impl FnOnce(&mut Records)) -> Result<(), Error> {
        let mut unsaved_changes = self.unsaved_changes.lock();
        let old = self.get_snapshot();
        let (mut records, mut changes) = (old.clone(), unsaved_changes.clone());
        change(&mut records);
        if records != old {
            records.write_difference(&old, &mut changes);
            self.directory.commit(changes)?;
            (*self.current.lock(), *unsaved_changes) = (records, Changeset::default());
        }
        Ok(())
    }

    /// Puts the migrated `records` into force, and stores them with `changes`. If the disk refuses
    /// that, the next change or the next start repeats it.
    pub(super) fn replace_records(&self, records: Records, mut changes: Changeset) {
        records.write_difference(&self.get_snapshot(), &mut changes);
        *self.current.lock() = records;
        if self.directory.commit(changes.clone()).is_err() {
            *self.unsaved_changes.lock() = changes;
        }
    }

    /// Adds `removals` to `changes`, which are those of the library's command. They are in force at
    /// once: if the command fails, the library still has the file or the title, and they mean nothing.
    pub(super) fn add_removals(&self, removals: Vec<Removal>, changes: &mut Changeset) {
        if removals.is_empty() {
            return;
        }
        let _writer = self.unsaved_changes.lock();
        let mut current = self.current.lock();
        for removal in removals {
            let number = Arc::make_mut(&mut current.removals).entry(removal).or_default();
            *number += 1;
            changes.put(REMOVALS, &removal, number);
        }
    }
}

fn write_table<K, V>(
    table: Table<K, V>,
    old: &BTreeMap<K, V>,
    new: &BTreeMap<K, V>,
    changes: &mut Changeset,
) where
    K: Ord + Serialize + DeserializeOwned,
    V: PartialEq + Serialize + DeserializeOwned,
{
    for key in old.keys().filter(|key| !new.contains_key(key)) {
        changes.delete(table, key);
    }
    for (key, value) in new.iter().filter(|(key, value)| old.get(key) != Some(value)) {
        changes.put(table, key, value);
    }
}
