//! Which files a custodian releases, and when.

use std::collections::BTreeSet;

use vesna_proto::FileKind;

use super::account::Account;
use super::inventory::{Inventory, Slot};
use crate::CustodianStorage;
use crate::manifest::{ManifestEntry, RowKey, Timing};
use crate::schedule::ClockReading;

/// The most keys of [`Account::recent_releases`].
const MAX_RECENT_RELEASE_COUNT: usize = 256;

impl Inventory {
    pub(super) fn is_batch_due(&self, reading: ClockReading) -> bool {
        self.account.clock.is_batch_due(self.account.schedule, reading)
    }

    /// Returns the unreleased entries whose own times have come.
    pub(super) fn iter_due_keys(&self, unix_s: u64) -> impl Iterator<Item = RowKey> {
        self.timed.iter().take_while(move |&&(time, _)| time <= unix_s).map(|&(_, key)| key)
    }

    /// Releases the batch that is due, if `may_release`. Returns whether any file was released.
    ///
    /// A delayed batch has the files that waited when it was found due. An old state may find a
    /// batch due that was released, and which the depositor is about to repeat.
    pub(super) fn run_schedule(
        &mut self,
        storage: &mut impl CustodianStorage,
        reading: ClockReading,
        may_release: bool,
    ) -> bool {
        let waiting_count = self.waiting.len() + self.timed.len();
        let mut account = self.account.clone();
        account.clock.record_reading(account.schedule, reading);
        if !self.is_batch_due(reading) {
            self.overdue_batch = None;
            if account != self.account {
                // After a failure, the next check tries again.
                self.commit_changes(storage, account, Vec::new()).ok();
            }
        } else if self.has_disk {
            let mut batch = self.overdue_batch.take().unwrap_or_else(|| self.select_batch());
            // An update may have given a file of a delayed batch its own time.
            batch.retain(|key| {
                self.slots
                    .get(key)
                    .and_then(|slot| slot.held.row.entry())
                    .is_some_and(|entry| entry.release_unix_s.is_none())
            });
            let keys = self.filter_releasable(&batch);
            account.recent_releases.splice(..0, keys.iter().copied());
            account.recent_releases.truncate(MAX_RECENT_RELEASE_COUNT);
            // One transaction has the batch and the clock, so no failure causes a second batch.
            if !may_release || !self.release_files(storage, account, keys) {
                self.overdue_batch = Some(batch);
            }
        }
        let due_keys = self.iter_due_keys(reading.get_confirmed_time());
        let timed_keys = self.plan_release(&Vec::from_iter(due_keys));
        if may_release && !timed_keys.is_empty() {
            self.release_files(storage, self.account.clone(), timed_keys);
        }
        self.release_immediate_files(storage);
        self.waiting.len() + self.timed.len() < waiting_count
    }

    /// Releases the files that need no release time. After a failure, the next check tries again.
    pub(super) fn release_immediate_files(&mut self, storage: &mut impl CustodianStorage) {
        let mut candidates = Vec::from_iter(self.immediate.iter().map(|&(_, key)| key));
        candidates.retain(|key| {
            self.slots[key].held.row.entry().is_some_and(|it| !self.replaces_waiting_edition(it))
        });
        let keys = self.plan_release(&candidates);
        if !keys.is_empty() {
            self.release_files(storage, self.account.clone(), keys);
        }
    }

    /// Returns the schedule's count of the first waiting recordings, all corrections and all lists.
    fn select_batch(&self) -> Vec<RowKey> {
        let mut batch = Vec::new();
        let mut free_count = self.account.schedule.max_file_count;
        for &(_, key) in &self.waiting {
            let held = &self.slots[&key].held;
            let Some(entry) = held.row.entry() else { continue };
            if self.account.is_paused && held.tag.is_none() {
                continue;
            }
            if entry.is_list() || entry.timing != Timing::Scheduled {
                batch.push(key);
            } else if free_count > 0 {
                free_count -= 1;
                batch.push(key);
            }
        }
        batch
    }

    /// Returns those of the due `candidates` that can be released, with what their stable links need.
    ///
    /// An edition with a time takes its corrections and the redirects with it. A redirect takes every
    /// edition whose files are released, or else it would lead a link to an older edition or to none.
    fn plan_release(&self, candidates: &[RowKey]) -> BTreeSet<RowKey> {
        let mut keys = self.filter_releasable(candidates);
        for &key in candidates {
            self.add_with_dependencies(&mut keys, key);
        }
        let has_entry = |keys: &BTreeSet<RowKey>, is_selected: fn(&ManifestEntry) -> bool| {
            keys.iter().filter_map(|key| self.slots[key].held.row.entry()).any(is_selected)
        };
        if has_entry(&keys, |entry| entry.is_list() && entry.release_unix_s.is_some()) {
            for key in self.iter_waiting_keys(ManifestEntry::is_redirect) {
                self.add_with_dependencies(&mut keys, key);
            }
        }
        if has_entry(&keys, ManifestEntry::is_redirect) {
            keys.extend(self.iter_waiting_keys(ManifestEntry::is_edition));
            return self.filter_releasable(&Vec::from_iter(keys));
        }
        keys
    }

    /// Adds `key` and the waiting members that it may take with it to `keys`, if that releases it.
    fn add_with_dependencies(&self, keys: &mut BTreeSet<RowKey>, key: RowKey) {
        let Some(list) = self.slots[&key].held.row.entry().filter(|_| !keys.contains(&key)) else {
            return;
        };
        if !list.is_redirect() && list.release_unix_s.is_none() {
            return;
        }
        let mut dependencies = self.list_dependencies(list);
        if list.is_redirect() {
            let editions = dependencies.iter().filter_map(|key| self.slots[key].held.row.entry());
            let corrections = Vec::from_iter(editions.flat_map(|it| self.list_dependencies(it)));
            dependencies.extend(corrections);
        }
        let candidates = keys.iter().copied().chain(dependencies).chain([key]);
        let releasable = self.filter_releasable(&Vec::from_iter(candidates));
        if releasable.contains(&key) {
            *keys = releasable;
        }
    }

    /// Returns the waiting editions of the redirect `list`, or the waiting corrections of an edition.
    fn list_dependencies(&self, list: &ManifestEntry) -> Vec<RowKey> {
        let is_dependency = |key: &RowKey| {
            self.slots.get(key).and_then(|slot| slot.held.row.entry()).is_some_and(|member| {
                self.waiting.contains(&(member.order, *key))
                    && (list.is_redirect() || member.timing == Timing::Correction)
            })
        };
        list.members.iter().copied().filter(is_dependency).collect()
    }

    /// Returns the waiting rows of the manifest whose entries are `is_selected`.
    fn iter_waiting_keys(
        &self,
        is_selected: fn(&ManifestEntry) -> bool,
    ) -> impl Iterator<Item = RowKey> {
        self.waiting.iter().map(|&(_, key)| key).filter(move |key| {
            let held = &self.slots[key].held;
            held.tag.is_some() && held.row.entry().is_some_and(is_selected)
        })
    }

    /// Returns those of `candidates` that still wait, without the lists whose members would.
    fn filter_releasable(&self, candidates: &[RowKey]) -> BTreeSet<RowKey> {
        let mut keys = BTreeSet::new();
        if self.account.is_closed() {
            return keys;
        }
        loop {
            let previous_count = keys.len();
            for key in candidates {
                if let Some(slot) = self.slots.get(key).filter(|slot| !slot.held.is_released)
                    && let Some(entry) = slot.get_available_entry()
                    && entry.is_releasable()
                    && !keys.contains(key)
                    && self.are_members_released(entry, &keys)
                {
                    keys.insert(*key);
                }
            }
            // A list may precede its member, which is another list.
            if keys.len() == previous_count {
                return keys;
            }
        }
    }

    /// Returns whether `list` replaces editions of which none was released, and so takes their turn.
    fn replaces_waiting_edition(&self, list: &ManifestEntry) -> bool {
        let is_released = |key| self.slots.get(key).is_some_and(|slot| slot.held.is_released);
        !list.replaced_keys.is_empty() && !list.replaced_keys.iter().any(is_released)
    }

    /// Returns whether each member of `list` is served once `batch` is released.
    /// A list that stands for a served one may name the released files that have gone missing since.
    fn are_members_released(&self, list: &ManifestEntry, batch: &BTreeSet<RowKey>) -> bool {
        let mut served =
            self.served_editions.iter().filter_map(|key| self.slots[key].held.row.entry());
        let may_name_missing_files = (list.timing == Timing::Replacement
            && !self.replaces_waiting_edition(list))
            || (served.any(|old| list.is_signed_again_from(old))
                && self.iter_waiting_keys(ManifestEntry::is_redirect).next().is_some());
        list.members.iter().all(|key| match self.slots.get(key) {
            Some(slot) if slot.held.row.is_exempt_member(list.kind) => true,
            Some(slot)
                if list.kind == FileKind::Shard
                    && !batch.contains(key)
                    && self.is_already_listed(slot) =>
            {
                true
            }
            Some(slot) if may_name_missing_files && slot.held.is_released => true,
            Some(slot) => {
                slot.get_available_entry().is_some()
                    && (slot.held.is_released || batch.contains(key))
            }
            // A catalog also lists the files of other publishers.
            None => list.kind == FileKind::Shard,
        })
    }

    /// Returns whether `slot` is a waiting or missing recording that a served shard lists. Another
    /// shard that lists it then shows nothing new.
    fn is_already_listed(&self, slot: &Slot) -> bool {
        let mut shards =
            self.served_shards.iter().filter_map(|key| self.slots[key].held.row.entry());
        !(slot.held.is_released && slot.get_available_entry().is_some())
            && slot.held.row.entry().is_some_and(|it| it.may_stay_listed(slot.held.is_released))
            && shards.any(|shard| shard.members.binary_search(&slot.held.key()).is_ok())
    }

    /// Returns whether `account` and the release of `keys` were saved.
    fn release_files(
        &mut self,
        storage: &mut impl CustodianStorage,
        account: Account,
        keys: BTreeSet<RowKey>,
    ) -> bool {
        let mut changes = Vec::new();
        for key in keys {
            let mut slot = self.slots[&key].clone();
            slot.held.is_released = true;
            changes.push((key, Some(slot)));
        }
        self.commit_changes(storage, account, changes).is_ok()
    }
}
