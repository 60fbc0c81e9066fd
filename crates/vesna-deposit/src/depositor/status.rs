//! What a depositor's user sees of the deposit.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vesna_proto::{ContentHash, FileInfo, FileKind, LinkId};

use super::file_view::{DepositedFile, FileState, FileView, WaitingEdition};
use super::replica::{Priority, Replica, Slot, Standing};
use super::{Deposit, Depositor};
use crate::description::Description;
use crate::manifest::{Cause, ManifestEntry, Phase, Timing};
use crate::{DepositorStorage, Refusal};

/// What a depositor and its custodian are doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SessionState {
    /// The custodian is no longer an entry or only a fallback, and perhaps no longer a friend.
    NotEntry,
    /// The link is down.
    Offline,
    /// The custodian speaks the protocol before 0.3.0, and gets no change until it upgrades.
    Outdated,
    /// The custodian has not answered yet.
    Unanswered,
    /// Files or changes are on their way.
    Sending,
    /// The custodian has the whole library.
    Complete,
    /// The custodian had accepted the deposit, and no longer has it.
    Deleted,
    /// The custodian has refused the deposit or a part of it.
    #[serde(untagged)]
    Refused(Refusal),
}

/// What a former custodian has done with its deposit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FormerState {
    /// It has not confirmed the deletion.
    Pending,
    /// It serves nothing, and keeps the files of which the library has no intact copy.
    HasUnknownFiles,
    /// It has confirmed the deletion.
    Ended,
}

/// The number and the total size of some files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileTotals {
    /// The number of files.
    pub file_count: u64,
    /// Their size, in bytes.
    pub size: u64,
}

impl FileTotals {
    fn add_file(&mut self, file: &Description) {
        self.file_count += 1;
        self.size += file.size;
    }
}

/// The state of a depositor's deposit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DepositProgress {
    /// What the two sides are doing.
    pub state: SessionState,
    /// The files of the library that the custodian does not have.
    pub queued: FileTotals,
    /// The bytes of the current one of those that are sent.
    pub sent_bytes: u64,
    /// The files that the custodian has verified and flushed, and does not serve yet.
    pub waiting: FileTotals,
    /// The files that it serves.
    pub released: FileTotals,
    /// The files that the library no longer has, although the user has not withdrawn them.
    pub missing: FileTotals,
    /// Those of `missing` of which the custodian has no intact copy either. It is known while the
    /// state is complete.
    pub lost: FileTotals,
    /// The files that the custodian keeps, and neither serves nor releases.
    pub withheld: FileTotals,
    /// The files that the library offers, and that an earlier withdrawal keeps out of the deposit.
    pub withdrawn: FileTotals,
    /// Whether the totals may lack files until the custodian connects with its disk.
    pub is_list_lost: bool,
    /// The number of withdrawals that the custodian has not confirmed, or a former one that still serves.
    pub withdrawal_count: usize,
    /// The number of hidings, renames and other changes that the custodian has not confirmed. An
    /// edition that a withdrawal has signed again counts until the custodian has stored it.
    pub pending_change_count: usize,
    /// The number of unreleased recordings that have a time of their own.
    #[serde(default)]
    pub timed_count: usize,
    /// Whether the waiting files are released as soon as none is queued, and not by the schedule.
    pub has_backlog: bool,
    /// Whether padding hides the end of the last transfer while the custodian is online.
    pub is_padding: bool,
    /// The deposit's quota, in bytes. It and `used_bytes` are known while the custodian is online.
    pub quota_bytes: Option<u64>,
    /// The part of the quota that is used, in bytes.
    pub used_bytes: Option<u64>,
}

impl Depositor {
    /// Returns a visible recording that the custodian is to release only after `unix_s`.
    pub fn find_embargoed_file(&self, unix_s: u64) -> Option<FileInfo> {
        self.iter_embargoed_entries(unix_s)
            .find(|entry| !entry.is_list())
            .map(|entry| entry.file.to_file_info())
    }

    /// Returns all of those recordings, and the editions that wait for their times.
    pub fn list_embargoed_hashes(&self, unix_s: u64) -> Vec<ContentHash> {
        self.iter_embargoed_entries(unix_s).map(|entry| entry.file.hash).collect()
    }

    /// Returns the files that a removal from the catalog with the file name `catalog_name` should not
    /// wait for: those with a time after `unix_s`, the unreleased recordings that are missing or
    /// beyond the count of the next release, and the unreleased collections that name one of those.
    ///
    /// It has none that the released edition lists. Without such an edition, any may be listed in
    /// public, so it has only those with a time.
    pub fn list_postponed_hashes(&self, catalog_name: &str, unix_s: u64) -> Vec<ContentHash> {
        let mut hashes = self.list_embargoed_hashes(unix_s);
        let Some(Deposit { replica, .. }) = self.find_current() else { return hashes };
        let released = Vec::from_iter(replica.iter_catalogs().filter(|(slot, catalog)| {
            slot.record.was_released && catalog.file.name() == catalog_name
        }));
        let shard_keys = released.iter().flat_map(|(_, catalog)| &catalog.members);
        let shards: Option<Vec<_>> =
            shard_keys.map(|key| replica.slots.get(key)?.entry()).collect();
        // An adopted catalog has no known members.
        let Some(shards) = shards.filter(|shards| !shards.is_empty()) else { return hashes };
        hashes.extend(self.list_delayed_hashes(replica));
        let mut hashes_by_key = BTreeMap::from_iter(
            hashes.into_iter().map(|it| (replica.keys.compute_row_key(&it), it)),
        );
        shards
            .iter()
            .flat_map(|shard| &shard.members)
            .for_each(|key| _ = hashes_by_key.remove(key));
        hashes_by_key.into_values().collect()
    }

    /// Returns the files without a time that the next release of `replica` lacks.
    fn list_delayed_hashes(&self, replica: &Replica) -> Vec<ContentHash> {
        let (mut queue, mut delayed) = (Vec::new(), Vec::new());
        for (slot, entry) in replica.iter_entries() {
            if slot.record.was_released || entry.is_list() {
                continue;
            }
            if entry.is_missing_recording() {
                delayed.push((slot, entry));
            } else if entry.is_visible()
                && (entry.timing, entry.release_unix_s) == (Timing::Scheduled, None)
                && replica.header.phase == Phase::Scheduled
            {
                queue.push((slot, entry));
            }
        }
        queue.sort_by_key(|(_, entry)| entry.order);
        delayed.extend(queue.into_iter().skip(self.schedule.max_file_count as usize));
        let keys = delayed.iter().map(|(slot, _)| slot.record.key()).collect();
        let collections =
            replica.iter_collections_naming(&keys).filter(|(slot, _)| !slot.record.was_released);
        delayed.into_iter().chain(collections).map(|(_, entry)| entry.file.hash).collect()
    }

    /// Returns the time of the visible recording `hash`, if it has one and is not released.
    pub fn find_embargo_end(&self, hash: &ContentHash) -> Option<u64> {
        let slot = self.find_current()?.replica.find_slot(hash)?;
        let entry = slot.entry().filter(|entry| entry.is_visible() && !entry.is_list())?;
        entry.release_unix_s.filter(|_| !slot.record.was_released)
    }

    fn iter_embargoed_entries(&self, unix_s: u64) -> impl Iterator<Item = &ManifestEntry> {
        let entries = self.find_current().into_iter().flat_map(|it| it.replica.iter_entries());
        let entries = entries.filter(|(slot, _)| !slot.record.was_released).map(|(_, it)| it);
        entries.filter(move |entry| entry.is_visible() && entry.release_unix_s > Some(unix_s))
    }

    /// Returns what the depositor and its custodian are doing. It takes constant time.
    pub fn get_state(&self) -> SessionState {
        let Some(Deposit { replica, session }) = self.find_current() else {
            return SessionState::NotEntry;
        };
        let link = replica.header.custodian.link();
        let connection = self.connections.get(&link);
        if connection.is_some_and(|connection| connection.is_outdated) {
            return SessionState::Outdated;
        }
        if !self.entries.contains(&link) {
            return SessionState::NotEntry;
        }
        if connection.is_none() {
            return SessionState::Offline;
        }
        match session.refusal.or(session.report.and_then(|report| report.obstacle)) {
            Some(Refusal::NotAccepted | Refusal::Declined)
                if replica.header.standing == Standing::Deleted =>
            {
                SessionState::Deleted
            }
            Some(refusal) => SessionState::Refused(refusal),
            None if session.report.is_none() => SessionState::Unanswered,
            None if session.is_complete(replica, self.schedule) && !self.is_indexing => {
                SessionState::Complete
            }
            None => SessionState::Sending,
        }
    }

    /// Returns the state of the current deposit.
    pub fn get_progress(&self) -> DepositProgress {
        let mut progress = DepositProgress {
            state: self.get_state(),
            queued: FileTotals::default(),
            sent_bytes: 0,
            waiting: FileTotals::default(),
            released: FileTotals::default(),
            missing: FileTotals::default(),
            lost: FileTotals::default(),
            withheld: FileTotals::default(),
            withdrawn: FileTotals::default(),
            is_list_lost: false,
            withdrawal_count: 0,
            pending_change_count: 0,
            timed_count: 0,
            has_backlog: false,
            is_padding: false,
            quota_bytes: None,
            used_bytes: None,
        };
        let Some(Deposit { replica, session }) = self.find_current() else { return progress };
        for view in replica.iter_views() {
            if view.is_missing {
                progress.missing.add_file(view.file);
            }
            if view.is_lost() && progress.state == SessionState::Complete {
                match self.has_former_copy(&view.file.hash) {
                    true => progress.withheld.add_file(view.file),
                    false => progress.lost.add_file(view.file),
                }
                continue;
            }
            match view.state {
                FileState::Withdrawn => progress.withdrawn.add_file(view.file),
                FileState::Queued if view.is_missing => {}
                FileState::Queued => progress.queued.add_file(view.file),
                FileState::Waiting => progress.waiting.add_file(view.file),
                FileState::Withheld => progress.withheld.add_file(view.file),
                FileState::Released => progress.released.add_file(view.file),
            }
        }
        if replica.header.standing == Standing::Accepted {
            let tombstone_count = replica.iter_unsent(Priority::Tombstone).count();
            progress.withdrawal_count = tombstone_count + session.count_pending_deletions();
            let keys = replica.iter_unsent(Priority::Hiding);
            progress.pending_change_count =
                keys.chain(replica.iter_unsent(Priority::Change)).count();
            progress.pending_change_count += replica.count_queued_replacements();
        }
        let former_replicas = self.iter_replicas().filter(|replica| replica.is_closed());
        progress.withdrawal_count +=
            former_replicas.map(Replica::count_served_withdrawals).sum::<usize>();
        let unreleased = replica.iter_entries().filter(|(slot, _)| !slot.record.was_released);
        progress.timed_count = unreleased
            .filter(|(_, it)| it.release_unix_s.is_some() && it.is_visible() && !it.is_list())
            .count();
        progress.sent_bytes = session.uploader.get_sent_bytes();
        progress.is_list_lost = replica.header.is_list_lost;
        progress.has_backlog = replica.header.phase == Phase::Backlog;
        progress.is_padding = replica.header.is_padding;
        progress.quota_bytes = session.report.map(|report| report.quota_bytes);
        progress.used_bytes = session.report.map(|report| report.used_bytes);
        progress
    }

    /// Returns the files of the current deposit, and those that only a former custodian has: first
    /// the missing ones, and then by state and name.
    pub fn iter_files(&self) -> impl ExactSizeIterator<Item = DepositedFile> {
        let mut views = Vec::new();
        let mut hashes = BTreeSet::new();
        for replica in self.iter_replicas() {
            let is_retained = replica.header.standing == Standing::Retained;
            views.extend(replica.iter_views().filter(|view| {
                (!replica.is_closed() || view.is_missing || is_retained)
                    && hashes.insert(view.file.hash)
            }));
        }
        if self.get_state() == SessionState::Complete {
            let lost_views = views.iter_mut().filter(|view| view.is_lost());
            for view in lost_views {
                let is_kept = self.has_former_copy(&view.file.hash);
                view.state = if is_kept { FileState::Withheld } else { FileState::Queued };
            }
        }
        views.sort_by_key(|view| (!view.is_missing, view.state, view.file.name()));
        views.into_iter().map(FileView::into_deposited_file)
    }

    /// Returns the entry of `hash` in the current deposit, or else in a former one.
    pub fn get_file(&self, hash: &ContentHash) -> Option<DepositedFile> {
        let entry_view = self.iter_replicas().find_map(|replica| {
            let slot = replica.find_slot(hash)?;
            Some(replica.build_view(slot, slot.entry()?))
        });
        let find_claim = || self.iter_replicas().find_map(|replica| replica.find_claim(hash));
        entry_view.or_else(|| find_claim().map(FileView::from)).map(FileView::into_deposited_file)
    }

    /// Returns whether the custodian has yet to release a redirect, and so needs the old key's editions.
    pub fn has_waiting_redirect(&self) -> bool {
        self.find_current().is_some_and(|deposit| deposit.replica.has_waiting_redirect())
    }

    /// Returns the first unreleased edition of each collection, unless a backlog releases them.
    pub fn list_waiting_editions(&self, unix_s: u64) -> Vec<WaitingEdition> {
        let replica = self.find_current().map(|deposit| &deposit.replica);
        let replica = replica.filter(|replica| replica.header.phase == Phase::Scheduled);
        replica.map_or_else(Vec::new, |it| it.list_waiting_editions(self.schedule, unix_s))
    }

    /// Returns whether a former custodian has last reported a complete copy of `hash`.
    pub(super) fn has_former_copy(&self, hash: &ContentHash) -> bool {
        self.iter_replicas().filter(|replica| replica.is_closed()).any(|replica| {
            replica.find_slot(hash).is_some_and(|it| it.entry().is_some() && replica.is_stored(it))
        })
    }

    /// Returns whether a current or former custodian may have a complete copy of `hash`.
    pub fn may_have_copy(&self, hash: &ContentHash) -> bool {
        self.iter_replicas().any(|replica| {
            let is_stored = |slot: &Slot| slot.record.was_stored || replica.is_stored(slot);
            replica.header.is_list_lost
                || replica.find_slot(hash).is_some_and(is_stored)
                || replica.find_claim(hash).is_some()
        })
    }

    /// Returns the location of the entry that [`Self::get_file`] describes.
    pub fn get_location(&self, hash: &ContentHash) -> Option<Vec<u8>> {
        self.iter_replicas().find_map(|replica| {
            Some(replica.keys.open_location(&replica.find_slot(hash)?.entry()?.sealed_location))
        })
    }

    /// Returns the files that a current or former custodian has, and the library does not.
    pub fn list_missing_hashes(&self) -> Vec<ContentHash> {
        let views = self.iter_replicas().flat_map(Replica::iter_views);
        let hashes = views.filter(|view| view.is_missing).map(|view| view.file.hash);
        BTreeSet::from_iter(hashes).into_iter().collect()
    }

    /// Returns whether the current manifest withdraws `hash`.
    pub fn has_withdrawal(&self, hash: &ContentHash) -> bool {
        self.find_current().is_some_and(|Deposit { replica, .. }| {
            replica.has_withdrawal(&replica.keys.compute_row_key(hash))
        })
    }

    /// Returns whether a command has ever ended a withdrawal of `hash` in the current manifest.
    pub fn was_readmitted(&self, hash: &ContentHash) -> bool {
        self.find_current().is_some_and(|Deposit { replica, .. }| {
            let slot = replica.slots.get(&replica.keys.compute_row_key(hash));
            slot.is_some_and(|slot| slot.record.row.epoch.readmission_count > 0)
        })
    }

    /// Returns whether `hash` has left the current manifest, which refuses the library's offer of it.
    pub fn is_stale_offer(&self, hash: &ContentHash) -> bool {
        self.find_current().is_some_and(|Deposit { replica, .. }| {
            let key = replica.keys.compute_row_key(hash);
            replica.refused_files.contains_key(&key)
                && replica.slots.get(&key).is_some_and(|slot| slot.record.is_tombstone())
        })
    }

    /// Returns the files that the library offers although the current manifest withdraws them.
    pub fn iter_withdrawn_offers(&self) -> impl Iterator<Item = ContentHash> {
        self.find_current().into_iter().flat_map(|Deposit { replica, .. }| {
            let files = replica.refused_files.iter().filter(|(key, _)| replica.has_withdrawal(key));
            files.map(|(_, file)| file.hash)
        })
    }

    /// Returns the collections, catalogs and statements of the current deposit, in their order.
    pub fn list_editions(&self) -> Vec<DepositedFile> {
        let Some(Deposit { replica, .. }) = self.find_current() else { return Vec::new() };
        let claims = (replica.iter_claims())
            .filter(|claim| !matches!(claim.kind, FileKind::Recording | FileKind::Shard));
        let editions = replica.iter_editions().map(|(slot, entry)| replica.build_view(slot, entry));
        claims.map(FileView::from).chain(editions).map(FileView::into_deposited_file).collect()
    }

    /// Returns the collections of the current deposit that name one of `hashes`, in their order.
    pub fn list_collections_naming(&self, hashes: &[ContentHash]) -> Vec<DepositedFile> {
        let Some(Deposit { replica, .. }) = self.find_current() else { return Vec::new() };
        let keys = hashes.iter().map(|hash| replica.keys.compute_row_key(hash)).collect();
        let collections = replica.iter_collections_naming(&keys);
        collections
            .map(|(slot, entry)| replica.build_view(slot, entry).into_deposited_file())
            .collect()
    }

    /// Returns the hidden or withdrawn files that keep an offered shard from being released.
    pub fn list_catalog_blocking_hashes(
        &self,
        storage: &impl DepositorStorage,
    ) -> Vec<ContentHash> {
        let replica = self.find_current().map(|deposit| &deposit.replica);
        replica.map_or_else(Vec::new, |replica| replica.list_blocking_hashes(storage, |_| true))
    }

    /// Returns the state of the former custodian at `link`, if there is one.
    pub fn get_former_state(&self, link: LinkId) -> Option<FormerState> {
        let replica =
            self.iter_replicas().find(|it| it.is_closed() && it.header.custodian.link() == link)?;
        let has_withdrawals = replica
            .iter_unsent(Priority::Tombstone)
            .any(|key| !replica.slots[&key].record.row.has_cause(Cause::Ended));
        Some(match replica.header.standing {
            Standing::Deleted => FormerState::Ended,
            Standing::Retained
                if !has_withdrawals && replica.entry_count + replica.claims.len() > 0 =>
            {
                FormerState::HasUnknownFiles
            }
            _ => FormerState::Pending,
        })
    }

    /// Returns the links of the former custodians that have not confirmed their deletions.
    pub fn iter_former_links(&self) -> impl Iterator<Item = LinkId> {
        let links = self.iter_replicas().map(|replica| replica.header.custodian.link());
        links.filter(|&link| self.get_former_state(link) == Some(FormerState::Pending))
    }

    /// Returns the custodians that may have files, and are online with the protocol before 0.3.0.
    pub fn list_outdated_links(&self) -> Vec<LinkId> {
        let replicas = self.iter_replicas().filter(|it| it.header.standing != Standing::Deleted);
        let links = replicas.map(|replica| replica.header.custodian.link());
        links.filter(|link| self.connections.get(link).is_some_and(|it| it.is_outdated)).collect()
    }
}
