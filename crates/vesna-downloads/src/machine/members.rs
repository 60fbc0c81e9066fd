//! Starts the members of a collection in order, and sums them up.

use vesna_proto::Time;

use crate::entry::{Activity, DownloadEntry};
use crate::members::{MemberStage, Members};
use crate::{
    Change, CollectionSummary, DownloadFailure, DownloadState, Downloads, Listing, Presence,
};

/// Members start in order, while fewer than this many are running or the running ones lack fewer
/// than [`WINDOW_BYTES`]. The first episodes are so the first to be playable, and the next member's
/// search overlaps the current members' transfers.
const MIN_WINDOW_FILE_COUNT: usize = 4;
const WINDOW_BYTES: u64 = 32 << 20;

/// About 5 s of the node's locators. More members would only wait for theirs, and be polled.
const MAX_WINDOW_FILE_COUNT: usize = 192;

impl Downloads {
    /// Starts the next members of each collection that has changed, and updates its figures.
    pub(super) fn refresh_collections(&mut self, now: Time) {
        self.start_due_renames();
        while let Some(&id) = self.entries.stale_collections.first() {
            let first_stage = self.find_first_member(id).map(MemberStage::from_member);
            // The members that are left so far must not make the collection look completed.
            if first_stage != Some(MemberStage::Removing) {
                self.finish_collection_removal(now, id);
                if self.can_start_members(id) {
                    self.start_next_members(now, id);
                }
                self.sum_members(now, id);
            }
            self.entries.stale_collections.remove(&id);
        }
    }

    pub(super) fn can_start_members(&self, id: u64) -> bool {
        !self.unstored_edition_ids.contains(&id) && !self.has_unsettled_names(id)
    }

    fn start_next_members(&mut self, now: Time, id: u64) {
        let get_remaining = |member: &DownloadEntry| member.count_remaining_bytes().unwrap_or(0);
        let mut file_count = self.iter_window(id).count();
        let mut byte_count: u64 = self.iter_window(id).map(get_remaining).sum();
        let Some(members) = self.entries.get_members(id) else { return };
        // The window doubles with each round of searches that finds nothing.
        let min_file_count = MIN_WINDOW_FILE_COUNT + members.count_in_stage(MemberStage::NotFound);
        let next_members = self.iter_stage(id, MemberStage::Deferred).take_while(|member| {
            let fits = file_count < MAX_WINDOW_FILE_COUNT
                && (file_count < min_file_count || byte_count < WINDOW_BYTES);
            file_count += 1;
            byte_count += get_remaining(member);
            fits
        });
        // A verification takes no share of the line.
        let started = self.iter_stage(id, MemberStage::AwaitingVerification).chain(next_members);
        for (member_id, hash) in started.map(|member| (member.id, member.hash)).collect::<Vec<_>>()
        {
            self.entries.update(member_id, |member| member.activity = Activity::default());
            self.advance_transfer(now, hash);
        }
    }

    /// Gives the collection `id` the state of its first member, and the sums of all.
    fn sum_members(&mut self, now: Time, id: u64) {
        let Some(entry) = self.entries.get(id) else { return };
        let no_members = Members::default();
        let members = self.entries.get_members(id).unwrap_or(&no_members);
        let first = self.find_first_member(id).filter(|_| !self.has_lost_listed_files(id));
        let mut state = match first {
            _ if self.unstored_edition_ids.contains(&id) => DownloadState::Running,
            Some(first) => first.state,
            None => DownloadState::Missing,
        };
        let mut failure =
            first.filter(|first| first.state == state).and_then(|first| first.failure.clone());
        if state.is_finished() && self.has_unsettled_names(id) {
            state = DownloadState::Running;
        } else if state == DownloadState::Completed
            && let Some(collection) = entry.get_collection().filter(|own| !own.is_cleared)
            && let Some(&index) = collection.conflicts.first()
        {
            let path =
                collection.directory.join(collection.listing.files[index].get_relative_path());
            state = DownloadState::Failed;
            failure =
                Some(DownloadFailure::NameConflict { path: path.to_string_lossy().into() }.into());
        }
        let presence = first.map_or(Presence::Gone, |first| first.presence);
        let activity = Activity {
            bytes_per_s: self.iter_window(id).map(|member| member.activity.bytes_per_s).sum(),
            circuit_count: self.iter_window(id).map(|member| member.activity.circuit_count).sum(),
            stall: first.and_then(|first| first.activity.stall),
            ..Activity::default()
        };
        let size = members.size;
        let verified_bytes = members.verified_bytes;
        let member_count = members.count_all();
        let change = match state {
            DownloadState::Missing if entry.presence != presence => Some(Change::State),
            _ if entry.state == state => {
                let has_changed = activity != entry.activity
                    || Some(size) != entry.label.size
                    || verified_bytes != entry.verified_bytes
                    || entry.get_collection().is_some_and(|own| own.member_count != member_count);
                has_changed.then_some(Change::Progress)
            }
            DownloadState::Completed => Some(Change::Completed),
            DownloadState::Failed => Some(Change::Failed),
            _ => Some(Change::State),
        };
        self.update_collection(id, |collection| collection.member_count = member_count);
        self.entries.update(id, |entry| {
            entry.state = state;
            entry.failure = failure;
            entry.presence = presence;
            entry.activity = activity;
            entry.label.size = Some(size);
            entry.verified_bytes = verified_bytes;
        });
        match change {
            Some(Change::Progress) => {
                self.unreported_collection_ids.insert(id);
                self.schedule_report(now);
            }
            Some(change) => {
                self.unreported_collection_ids.remove(&id);
                self.report_change(id, change);
            }
            None => {}
        }
    }

    /// Returns whether the collection `id` has only the files in its directory of retracted ones,
    /// although it lists one that is not declined.
    fn has_lost_listed_files(&self, id: u64) -> bool {
        let Some(collection) = self.get_collection(id) else { return false };
        self.find_first_member(id).map(MemberStage::from_member) == Some(MemberStage::Retracted)
            && collection.declined.len() < collection.listing.files.len()
            && !self.entries.iter_below(&collection.directory).any(DownloadEntry::has_file)
    }

    pub(super) fn summarize_collection(&self, entry: &DownloadEntry) -> Option<CollectionSummary> {
        let collection = entry.get_collection()?;
        let no_members = Members::default();
        let members = self.entries.get_members(entry.id).unwrap_or(&no_members);
        Some(CollectionSummary {
            file_count: collection.listing.files.len() + collection.listing.unknown_file_count,
            requested_file_count: members.count_listed(),
            completed_file_count: members.count_in_stage(MemberStage::Completed),
            retracted_file_count: members.retracted_count,
            renamed_file_count: members.renamed_count,
            conflicting_paths: (collection.conflicts.iter())
                .map(|&index| collection.listing.files[index].path.clone())
                .collect(),
            is_emptied: self.is_emptied(entry.id),
            publisher_key: collection.listing.publisher_key.clone(),
            serial: collection.listing.serial,
            is_superseded: collection.is_superseded,
            ..CollectionSummary::default()
        })
    }

    /// See [`CollectionSummary::is_emptied`].
    pub(super) fn is_emptied(&self, id: u64) -> bool {
        let Some(collection) = self.get_collection(id) else { return false };
        let Listing { files, unknown_file_count, erased_files, .. } = &*collection.listing;
        self.find_first_member(id).is_none()
            && collection.declined.union(&collection.never_selected).count() == files.len()
            && erased_files.len() == *unknown_file_count
    }

    fn find_first_member(&self, id: u64) -> Option<&DownloadEntry> {
        self.entries.iter_members(id).next()
    }

    /// Returns the members that use the line, or are about to.
    fn iter_window(&self, id: u64) -> impl Iterator<Item = &DownloadEntry> {
        self.iter_stage(id, MemberStage::Receiving).chain(self.iter_stage(id, MemberStage::Stalled))
    }

    fn iter_stage(&self, id: u64, stage: MemberStage) -> impl Iterator<Item = &DownloadEntry> {
        let members = self.entries.get_members(id).into_iter();
        members
            .flat_map(move |members| members.iter_stage(stage))
            .filter_map(|id| self.entries.get(id))
    }
}
