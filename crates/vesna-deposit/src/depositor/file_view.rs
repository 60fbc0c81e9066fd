//! The state of one deposited file, as the user sees it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vesna_proto::{ContentHash, FileInfo, FileKind};

use super::replica::{Claim, Presence, Replica, Slot, Standing};
use crate::description::Description;
use crate::manifest::{ManifestEntry, Phase, Timing, Visibility};
use crate::{DepositorStorage, LibraryState, Schedule};

/// How far a file has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FileState {
    /// The library offers it, but the manifest has a withdrawal of it or of a file that it names.
    Withdrawn,
    /// The custodian does not have all of it.
    Queued,
    /// The custodian has verified and flushed it, and does not serve it yet.
    Waiting,
    /// The custodian keeps it, and neither serves nor releases it.
    Withheld,
    /// The custodian serves it.
    Released,
}

/// A file of a depositor's deposit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DepositedFile {
    /// Its description.
    #[serde(flatten)]
    pub file: FileInfo,
    /// Its state, once the custodian has the pending changes.
    pub state: FileState,
    /// Whether the library no longer has it, although the user has not withdrawn it.
    pub is_missing: bool,
    /// Whether it is served even while it is missing.
    pub is_pinned: bool,
}

/// The next edition of a collection that the custodian is to release.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WaitingEdition {
    /// The collection's title, with `-` for `/`.
    pub title: String,
    /// When the last of its files is released, if all arrive in time, in seconds since 1970.
    pub release_unix_s: u64,
    /// Whether no edition of the title is released, so that its link opens nothing until then.
    pub is_first: bool,
}

/// A [`DepositedFile`] that borrows its description.
pub(super) struct FileView<'a> {
    pub(super) file: &'a Description,
    pub(super) state: FileState,
    pub(super) is_missing: bool,
    is_pinned: bool,
    /// Whether the current custodian's last report lacks a complete copy.
    lacks_copy: bool,
}

impl<'a> From<&'a Claim> for FileView<'a> {
    fn from(claim: &'a Claim) -> Self {
        let state = FileState::Withheld;
        Self { file: &claim.file, state, is_missing: true, is_pinned: false, lacks_copy: false }
    }
}

impl FileView<'_> {
    pub(super) fn is_lost(&self) -> bool {
        self.is_missing && self.lacks_copy
    }

    pub(super) fn into_deposited_file(self) -> DepositedFile {
        let Self { file, state, is_missing, is_pinned, .. } = self;
        DepositedFile { file: file.to_file_info(), state, is_missing, is_pinned }
    }
}

impl Replica {
    /// Returns the members of offered, unreleased shards that are not visible and `is_selected`.
    pub(super) fn list_blocking_hashes(
        &self,
        storage: &impl DepositorStorage,
        is_selected: impl Fn(&Slot) -> bool,
    ) -> Vec<ContentHash> {
        let is_blocking = |slot: &Slot| {
            let row = &slot.record.row;
            !row.is_visible()
                && !row.is_exempt_member(FileKind::Shard)
                && is_selected(slot)
                && !self.is_missing_and_listed(slot)
        };
        let catalogs = self.iter_editions().filter(|(slot, entry)| {
            entry.kind == FileKind::Catalog && slot.presence == Presence::Offered
        });
        let shard_keys = catalogs.flat_map(|(_, catalog)| &catalog.members);
        let mut hashes = BTreeSet::new();
        for slot in shard_keys.filter_map(|key| self.slots.get(key)) {
            if let Some(shard) = slot.entry().filter(|_| !slot.record.was_released)
                && shard.members.iter().filter_map(|key| self.slots.get(key)).any(is_blocking)
                && let LibraryState::Offered(file) = storage.look_up_file(&shard.file.hash, &[])
            {
                let members = file.members.into_iter();
                hashes.extend(members.filter(|hash| self.find_slot(hash).is_some_and(is_blocking)));
            }
        }
        hashes.into_iter().collect()
    }

    /// Counts the replacement editions whose rows the custodian has, and whose content it lacks.
    pub(super) fn count_queued_replacements(&self) -> usize {
        let replacements = self.iter_editions().filter(|(slot, entry)| {
            entry.is_replacement()
                && slot.presence != Presence::Absent
                && self.uploads.contains(&(0, slot.record.key()))
        });
        replacements.count()
    }

    /// Counts the withdrawn files that this former custodian serves, until it learns of the end.
    pub(super) fn count_served_withdrawals(&self) -> usize {
        let has_ended = self.header.confirmed_settings.is_none_or(|it| it.phase == Phase::Closed);
        if has_ended || self.header.standing == Standing::Deleted {
            return 0;
        }
        let records = self.unsent.iter().map(|(.., key)| &self.slots[key].record);
        records
            .filter(|record| record.row.has_withdrawal() && record.get_status().is_stored)
            .count()
    }

    pub(super) fn list_waiting_editions(
        &self,
        schedule: Schedule,
        unix_s: u64,
    ) -> Vec<WaitingEdition> {
        let is_waiting = |slot: &Slot| !slot.record.was_released && slot.record.row.is_visible();
        let (mut editions, mut released_names) = (BTreeMap::new(), BTreeSet::new());
        for (slot, entry) in self.iter_editions().filter(|it| it.1.kind == FileKind::Collection) {
            if slot.record.was_released {
                released_names.insert(entry.file.name());
            } else if is_waiting(slot) && !self.is_blocked(slot) {
                editions.entry(entry.file.name()).or_insert(entry);
            }
        }
        if editions.is_empty() {
            return Vec::new();
        }
        let is_counted = |entry: &ManifestEntry| {
            !entry.is_list() && entry.timing == Timing::Scheduled && entry.release_unix_s.is_none()
        };
        let queue =
            self.iter_entries().filter(|(slot, entry)| is_waiting(slot) && is_counted(entry));
        let mut orders = Vec::from_iter(queue.map(|(_, entry)| entry.order));
        orders.sort_unstable();
        let get_release_time = |entry: &ManifestEntry| match entry.release_unix_s {
            Some(time) => time,
            None if is_counted(entry) => {
                schedule.get_release_time(unix_s, orders.partition_point(|&it| it < entry.order))
            }
            None if entry.timing >= Timing::Immediate && entry.replaced_keys.is_empty() => unix_s,
            None => schedule.get_next_time(unix_s),
        };
        let describe_edition = |(name, edition): (&str, &ManifestEntry)| {
            let members = edition.members.iter().filter_map(|key| self.slots.get(key));
            // An edition with a time takes its corrections with it.
            let members = (members.filter(|slot| is_waiting(slot)).filter_map(Slot::entry))
                .filter(|it| it.timing != Timing::Correction || edition.release_unix_s.is_none());
            WaitingEdition {
                title: name.trim_end_matches(".vesna-collection").to_owned(),
                release_unix_s: members
                    .chain([edition])
                    .map(get_release_time)
                    .fold(unix_s, u64::max),
                is_first: !released_names.contains(name),
            }
        };
        editions.into_iter().map(describe_edition).collect()
    }

    /// Returns whether the library lacks the file of `slot`, and the custodian may have it. A pinned
    /// file that has never arrived counts too, so that its loss is reported.
    pub(super) fn is_only_copy(&self, slot: &Slot) -> bool {
        let is_lost_pin = |entry: &ManifestEntry| {
            entry.is_pinned() && entry.visibility == Visibility::Missing && !self.is_closed()
        };
        slot.presence == Presence::Absent
            && (slot.record.was_stored
                || self.is_stored(slot)
                || slot.entry().is_some_and(is_lost_pin))
    }

    /// Returns the files that either side has. A shard is as missing as its catalog.
    pub(super) fn iter_views(&self) -> impl Iterator<Item = FileView<'_>> {
        let entries = self.iter_entries().filter(|(slot, entry)| {
            let delays_backlog = self.header.phase == Phase::Backlog && entry.is_visible();
            slot.presence != Presence::Absent || self.is_only_copy(slot) || delays_backlog
        });
        let refused_views = self.refused_files.values().map(|file| FileView {
            file,
            state: FileState::Withdrawn,
            lacks_copy: true,
            is_missing: false,
            is_pinned: false,
        });
        let views = entries.map(|(slot, entry)| self.build_view(slot, entry));
        views.chain(self.iter_claims().map(FileView::from)).chain(refused_views)
    }

    /// Returns whether `slot` is an unreleased list that only a change of the library can release.
    fn is_blocked(&self, slot: &Slot) -> bool {
        let Some(list) = slot.entry().filter(|_| !slot.record.was_released) else { return false };
        let is_blocking = |member: &Slot| {
            let was_released = member.record.was_released || member.record.get_status().is_released;
            if member.record.row.is_exempt_member(list.kind)
                || (list.kind == FileKind::Shard && self.is_missing_and_listed(member))
                || (was_released
                    && !member.record.row.is_visible()
                    && self.stands_for_served_list(list))
                || (was_released && list.timing == Timing::Replacement)
            {
                return false;
            }
            !member.record.row.is_visible()
                || (list.kind == FileKind::Catalog && self.is_blocked(member))
        };
        list.rename_digest != 0
            || list
                .members
                .iter()
                .any(|key| self.slots.get(key).map_or(list.kind != FileKind::Shard, is_blocking))
    }

    /// Returns whether `member` is a missing recording that a served shard lists. No other shard
    /// waits for it.
    fn is_missing_and_listed(&self, member: &Slot) -> bool {
        let catalogs = self.iter_catalogs().filter(|(slot, _)| slot.record.was_released);
        let shards = catalogs.flat_map(|(_, catalog)| &catalog.members);
        let mut shards = shards.filter_map(|key| self.slots.get(key)?.entry());
        member.entry().is_some_and(|it| {
            it.is_missing_recording() && it.may_stay_listed(member.record.was_released)
        }) && shards.any(|shard| shard.members.binary_search(&member.record.key()).is_ok())
    }

    /// Returns whether `list` is a served collection under the new key of a waiting redirect.
    fn stands_for_served_list(&self, list: &ManifestEntry) -> bool {
        self.has_waiting_redirect()
            && self.iter_editions().any(|(slot, old)| {
                slot.record.was_released && old.is_visible() && list.is_signed_again_from(old)
            })
    }

    pub(super) fn build_view<'a>(&self, slot: &Slot, entry: &'a ManifestEntry) -> FileView<'a> {
        // Before its first manifest, a custodian from before an upgrade has what it had.
        let is_imported = self.header.generation == 0 && slot.record.was_stored;
        let state = if !entry.is_visible() || self.is_closed() || self.is_blocked(slot) {
            FileState::Withheld
        } else if !self.is_stored(slot) && !is_imported {
            FileState::Queued
        } else if slot.record.was_released {
            FileState::Released
        } else {
            FileState::Waiting
        };
        let is_missing = self.is_only_copy(slot) && entry.kind != FileKind::Shard;
        FileView {
            file: &entry.file,
            state,
            is_missing,
            is_pinned: entry.is_pinned(),
            lacks_copy: !self.is_closed() && !self.is_stored(slot),
        }
    }
}
