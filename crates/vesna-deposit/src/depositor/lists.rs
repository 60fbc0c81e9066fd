//! How collections and catalogs depend on their members and their successors.

use std::collections::BTreeSet;
use std::path::Path;

use vesna_proto::{FileInfo, FileKind};

use super::replica::{Presence, Replica, Slot};
use crate::DepositorStorage;
use crate::encoding::{encode_value, truncate_digest};
use crate::manifest::{Cause, DirectoryNames, ManifestEntry, RowKey, Timing, Visibility};

/// The state of a member that hides the collections which name it.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Restrictions {
    is_excluded: bool,
    has_hidden_directory: bool,
}

impl Replica {
    /// Removes the editions whose successors are released, and the shards that no catalog names.
    /// It removes none that the library offers. A closed deposit does not wait for the release, nor
    /// does an unreleased collection whose successor has another title. An edition of another key
    /// replaces none until the redirect is served, since the stable link does not lead to it before.
    pub(super) fn retire_lists(&mut self, storage: &impl DepositorStorage) {
        if !self.have_lists_changed || self.header.is_list_lost {
            return;
        }
        let is_served = |slot: &Slot| slot.is_release_confirmed() && self.is_stored(slot);
        let has_waiting_redirect = self.has_waiting_redirect();
        let editions = self.iter_editions().filter(|(slot, _)| slot.presence != Presence::Offered);
        let editions = editions.filter_map(|(slot, old)| {
            let is_waiting_collection = old.kind == FileKind::Collection
                && old.timing < Timing::Replacement
                && !slot.record.was_released
                && !slot.record.get_status().is_released;
            let is_retitled = |new: &Slot| {
                is_waiting_collection
                    && new.entry().is_some_and(|it| it.file.name() != old.file.name())
            };
            // The title tag of an edition has the words that are hashed from its stable link.
            let is_reachable = |new: &Slot| {
                !has_waiting_redirect
                    || new.entry().is_some_and(|it| it.file.title() == old.file.title())
            };
            let (new_slot, new) = self.find_successor(storage, old, |new| {
                self.is_closed() || (is_served(new) && is_reachable(new)) || is_retitled(new)
            })?;
            let cause = if old.is_visible() && !self.is_closed() && is_covered_by(old, new) {
                Cause::Superseded { successor: new_slot.record.key() }
            } else {
                Cause::Removed
            };
            Some((slot.record.key(), cause))
        });
        for (key, cause) in Vec::from_iter(editions) {
            self.put_tombstone(key, cause);
        }
        self.remove_predecessors();
        let catalogs = Vec::from_iter(self.iter_catalogs().map(|(_, catalog)| &catalog.members));
        // An adopted catalog has no known members, and may name any shard.
        let is_named =
            |key| catalogs.iter().any(|it| it.is_empty() || it.binary_search(key).is_ok());
        let shard_keys = self.replaced_shards.iter().filter(|key| !is_named(key));
        for key in Vec::from_iter(shard_keys.copied()) {
            self.put_tombstone(key, Cause::Removed);
        }
        self.have_lists_changed = false;
    }

    pub(super) fn has_waiting_redirect(&self) -> bool {
        self.iter_editions().any(|(slot, entry)| {
            entry.is_redirect() && slot.presence == Presence::Offered && !slot.record.was_released
        })
    }

    /// Returns whether the edition `key` continues a stable link that has been online. A redirect
    /// waits for no other edition, which may be the first of a programme that starts much later.
    pub(super) fn continues_released_link(
        &self,
        storage: &impl DepositorStorage,
        key: &RowKey,
    ) -> bool {
        let Some((slot, new)) = self.slots.get(key).and_then(|it| Some((it, it.entry()?))) else {
            return true;
        };
        let new_location = self.keys.open_location(&new.sealed_location);
        slot.record.was_released
            || (new.is_replacement() && new.replaced_keys.is_empty())
            || self.iter_editions().filter(|(slot, _)| slot.record.was_released).any(|(_, old)| {
                let old_location = self.keys.open_location(&old.sealed_location);
                storage.is_successor(
                    (&new.file.to_file_info(), &new_location),
                    (&old.file.to_file_info(), &old_location),
                )
            })
    }

    /// Marks as removed all editions that precede a removed or excluded one, so that a shard waits
    /// for them again. They may have the title or the member that was withdrawn.
    fn remove_predecessors(&mut self) {
        let is_intact = |slot: &Slot| match slot.entry() {
            Some(entry) => entry.visibility != Visibility::Excluded,
            None => slot.record.row.get_successor().is_some(),
        };
        let successors = self.successions.iter().map(|&(successor, _)| successor);
        let mut keys =
            Vec::from_iter(successors.filter(|it| !self.slots.get(it).is_some_and(is_intact)));
        while let Some(key) = keys.pop() {
            let successions =
                self.successions.range((key, RowKey([0; 16]))..=(key, RowKey([0xff; 16])));
            for (_, predecessor) in Vec::from_iter(successions.copied()) {
                self.put_tombstone(predecessor, Cause::Removed);
                keys.push(predecessor);
            }
        }
    }

    /// Returns the first later edition that `is_eligible` and replaces `old`.
    pub(super) fn find_successor(
        &self,
        storage: &impl DepositorStorage,
        old: &ManifestEntry,
        is_eligible: impl Fn(&Slot) -> bool,
    ) -> Option<(&Slot, &ManifestEntry)> {
        let old_location = self.keys.open_location(&old.sealed_location);
        self.iter_editions().find(|(slot, new)| {
            new.order > old.order && is_eligible(slot) && {
                let new_location = self.keys.open_location(&new.sealed_location);
                storage.is_successor(
                    (&new.file.to_file_info(), &new_location),
                    (&old.file.to_file_info(), &old_location),
                )
            }
        })
    }

    pub(super) fn iter_catalogs(&self) -> impl Iterator<Item = (&Slot, &ManifestEntry)> {
        self.iter_editions().filter(|(_, entry)| entry.kind == FileKind::Catalog)
    }

    pub(super) fn iter_collections_naming(
        &self,
        keys: &BTreeSet<RowKey>,
    ) -> impl Iterator<Item = (&Slot, &ManifestEntry)> {
        self.iter_editions().filter(|(_, entry)| {
            entry.kind == FileKind::Collection
                && if keys.len() < entry.members.len() {
                    keys.iter().any(|key| entry.members.binary_search(key).is_ok())
                } else {
                    entry.members.iter().any(|key| keys.contains(key))
                }
        })
    }

    pub(super) fn get_restrictions(&self, key: &RowKey) -> Restrictions {
        self.slots.get(key).and_then(Slot::entry).map_or_else(Restrictions::default, |entry| {
            Restrictions {
                is_excluded: entry.visibility == Visibility::Excluded,
                has_hidden_directory: entry.directory_names == DirectoryNames::Hidden,
            }
        })
    }

    pub(super) fn names_withdrawn_file(&self, entry: &ManifestEntry) -> bool {
        entry.kind == FileKind::Collection && entry.members.iter().any(|key| self.is_withdrawn(key))
    }

    /// Returns whether `key` is a collection whose copy the library may read back, to sign it again
    /// without its withdrawn files. It is hidden meanwhile.
    pub(super) fn is_needed_for_revision(
        &self,
        storage: &impl DepositorStorage,
        key: &RowKey,
    ) -> bool {
        let slot = self.slots.get(key).filter(|slot| slot.record.was_stored && !self.is_closed());
        slot.and_then(Slot::entry)
            .is_some_and(|entry| storage.can_sign_again(&entry.file.to_file_info()))
    }

    /// Returns the visibility of `collection` that its members allow.
    ///
    /// If it `is_detached` from their paths, as after a restore or a move, they also decide whether it
    /// shows directory names that are hidden by now.
    pub(super) fn restrict_collection(
        &self,
        collection: &ManifestEntry,
        is_detached: bool,
    ) -> Visibility {
        let restrictions =
            Vec::from_iter(collection.members.iter().map(|key| self.get_restrictions(key)));
        if restrictions.iter().any(|member| member.is_excluded) {
            return Visibility::Excluded;
        }
        if !is_detached || collection.directory_names != DirectoryNames::Published {
            return collection.visibility;
        }
        if restrictions.iter().any(|member| member.has_hidden_directory) {
            return Visibility::Excluded;
        }
        let mut members = collection.members.iter().filter_map(|key| self.slots.get(key));
        if members.any(|slot| slot.presence == Presence::Offered && publishes_directory(slot)) {
            return Visibility::Visible;
        }
        collection.visibility
    }

    /// Returns what the new `collection` shows of its members' directories.
    pub(super) fn find_directory_names(
        &self,
        storage: &impl DepositorStorage,
        collection: &ManifestEntry,
    ) -> DirectoryNames {
        let mut members = collection.members.iter().filter_map(|key| self.slots.get(key));
        if members.any(publishes_directory) || storage.has_directory_names(&collection.file.hash) {
            DirectoryNames::Published
        } else {
            DirectoryNames::None
        }
    }

    /// Returns whether `collection` replaces a released edition, and so shows no new name.
    pub(super) fn replaces_released_edition(&self, collection: &ManifestEntry) -> bool {
        let was_released = |key| {
            self.slots.get(key).is_some_and(|slot| {
                slot.record.was_released || slot.record.get_status().is_released
            })
        };
        collection.timing == Timing::Replacement
            && collection.replaced_keys.is_empty()
            && collection.members.iter().all(was_released)
    }

    /// Holds back the unreleased editions that may name a recording and are unknown to the library, if
    /// `old` and `new` differ in its path. For a collection, which has its own root, more or fewer
    /// leading directories are no rename.
    pub(super) fn record_rename(&mut self, old: &FileInfo, new: &FileInfo) {
        if (&old.directory, &old.name) == (&new.directory, &new.name) {
            return;
        }
        let [old_directory, new_directory] = [old, new].map(|file| Path::new(&file.directory));
        let has_same_suffix = old.name == new.name
            && (old_directory.ends_with(new_directory) || new_directory.ends_with(old_directory));
        let digest = compute_path_digest(old) ^ compute_path_digest(new);
        let keys = BTreeSet::from([self.keys.compute_row_key(&old.hash)]);
        let editions = (self.iter_collections_naming(&keys).filter(|_| !has_same_suffix))
            .chain(self.iter_catalogs())
            .filter(|(slot, _)| slot.presence == Presence::Absent && !slot.record.was_released);
        for key in Vec::from_iter(editions.map(|(slot, _)| slot.record.key())) {
            self.modify_entry(key, |edition| edition.rename_digest ^= digest);
        }
    }
}

/// Returns whether `new` has the name and every member of `old`, so that a withdrawal which concerns
/// `old` also reaches `new`. An adopted edition has no known members, and may name any file.
fn is_covered_by(old: &ManifestEntry, new: &ManifestEntry) -> bool {
    old.file.name() == new.file.name()
        && !old.members.is_empty()
        && old.members.iter().all(|key| new.members.binary_search(key).is_ok())
}

fn publishes_directory(slot: &Slot) -> bool {
    slot.entry().is_some_and(|entry| entry.directory_names == DirectoryNames::Published)
}

fn compute_path_digest(file: &FileInfo) -> u64 {
    let bytes = encode_value(&(file.hash.0, &file.directory, &file.name));
    u64::from_le_bytes(truncate_digest(blake3::hash(&bytes).into()))
}
