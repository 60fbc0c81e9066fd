//! Starts the members of a collection in order, and sums them up.

use std::collections::{BTreeMap, BTreeSet};

use vesna_proto::{StallReason, Time};

use crate::request::{Activity, Request};
use crate::{Change, CollectionSummary, DownloadFailure, DownloadState, Downloads, Presence};

/// Members start in order, while fewer than this many are running or the running ones lack fewer
/// than [`WINDOW_BYTES`]. The first episodes are so the first to be playable, and the next member's
/// search overlaps the current members' transfers.
const MIN_WINDOW_FILE_COUNT: usize = 4;
const WINDOW_BYTES: u64 = 32 << 20;

/// About 5 s of the node's locators. More members would only wait for theirs, and be polled.
const MAX_WINDOW_FILE_COUNT: usize = 192;

/// What a member is doing. A collection has the state of its first member in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum MemberStage {
    Removing,
    MoveFailed,
    Moving,
    Receiving,
    /// It has all of its bytes, which are being verified or saved.
    Saving,
    /// It has a transfer that is about to receive data, or that this node holds up.
    Stalled,
    /// It is deferred, and has all of its bytes.
    AwaitingVerification,
    Deferred,
    Blocked,
    NotFound,
    Paused,
    Failed,
    Cancelled,
    /// Its file is altered, or on an absent disk.
    Missing,
    Completed,
    Retracted,
    Gone,
}

impl MemberStage {
    fn from_member(member: &Request) -> Self {
        let has_all_bytes = member.count_remaining_bytes() == Some(0);
        let Activity { stall, is_blocked, is_deferred, is_saving, .. } = member.activity;
        match member.state {
            _ if member.removal.is_some() => Self::Removing,
            DownloadState::Failed if member.needs_move => Self::MoveFailed,
            _ if member.needs_move => Self::Moving,
            DownloadState::Missing if member.presence == Presence::Gone => Self::Gone,
            _ if member.is_retracted => Self::Retracted,
            DownloadState::Running => match stall {
                _ if is_deferred && has_all_bytes => Self::AwaitingVerification,
                _ if is_deferred => Self::Deferred,
                None if has_all_bytes || is_saving => Self::Saving,
                None => Self::Receiving,
                Some(StallReason::NotFound) => Self::NotFound,
                Some(_) if is_blocked => Self::Blocked,
                Some(_) => Self::Stalled,
            },
            DownloadState::Paused => Self::Paused,
            DownloadState::Failed => Self::Failed,
            DownloadState::Cancelled => Self::Cancelled,
            DownloadState::Completed => Self::Completed,
            DownloadState::Missing => Self::Missing,
        }
    }
}

/// The members of one collection, and their sums.
#[derive(Default)]
pub(crate) struct Members {
    /// Each member's index in the collection, and its ID.
    by_stage: BTreeMap<MemberStage, BTreeSet<(usize, u64)>>,
    hidden_count: usize,
    retracted_count: usize,
    /// Of the members that are not retracted, in bytes.
    size: u64,
    verified_bytes: u64,
}

impl Members {
    pub(crate) fn insert(&mut self, member: &Request, index: usize) {
        let stage = MemberStage::from_member(member);
        self.by_stage.entry(stage).or_default().insert((index, member.id));
        self.hidden_count += usize::from(member.is_hidden);
        self.retracted_count += usize::from(member.is_retracted);
        if !member.is_retracted {
            self.size += member.label.size.unwrap_or(0);
            self.verified_bytes += member.verified_bytes;
        }
    }

    pub(crate) fn remove(&mut self, member: &Request, index: usize) {
        let stage = MemberStage::from_member(member);
        self.by_stage.entry(stage).or_default().remove(&(index, member.id));
        self.hidden_count -= usize::from(member.is_hidden);
        self.retracted_count -= usize::from(member.is_retracted);
        if !member.is_retracted {
            self.size -= member.label.size.unwrap_or(0);
            self.verified_bytes -= member.verified_bytes;
        }
    }

    pub(crate) fn count_all(&self) -> usize {
        self.by_stage.values().map(BTreeSet::len).sum()
    }

    /// Returns the number of members that the collection's edition lists.
    pub(crate) fn count_listed(&self) -> usize {
        self.count_all() - self.retracted_count
    }

    fn count_in_stage(&self, stage: MemberStage) -> usize {
        self.by_stage.get(&stage).map_or(0, BTreeSet::len)
    }

    /// Returns the IDs by stage, and then in the collection's order.
    pub(crate) fn iter_ids(&self) -> impl Iterator<Item = u64> {
        self.by_stage.values().flatten().map(|&(_, id)| id)
    }

    pub(crate) fn iter_stage(&self, stage: MemberStage) -> impl Iterator<Item = u64> {
        self.by_stage.get(&stage).into_iter().flatten().map(|&(_, id)| id)
    }
}

impl Downloads {
    /// Starts the next members of each collection that has changed, and updates its figures.
    pub(crate) fn refresh_collections(&mut self, now: Time) {
        while let Some(&id) = self.requests.stale_collections.first() {
            match self.find_first_member(id).map(MemberStage::from_member) {
                None => self.remove_empty_collection(now, id),
                // The members that are left so far must not make the collection look completed.
                Some(MemberStage::Removing) => {}
                Some(stage) => {
                    match stage {
                        _ if self.unstored_ids.contains(&id) => {}
                        // A file that has yet to be moved may have the name of a new member.
                        MemberStage::MoveFailed | MemberStage::Moving => self.start_moves(id),
                        _ => self.start_next_members(now, id),
                    }
                    self.sum_members(id);
                }
            }
            self.requests.stale_collections.remove(&id);
        }
    }

    fn start_next_members(&mut self, now: Time, id: u64) {
        let get_remaining = |member: &Request| member.count_remaining_bytes().unwrap_or(0);
        let mut file_count = self.iter_window(id).count();
        let mut byte_count: u64 = self.iter_window(id).map(get_remaining).sum();
        let Some(members) = self.requests.get_members(id) else { return };
        // The window doubles with each round of searches that finds nothing.
        let min_file_count = MIN_WINDOW_FILE_COUNT + members.count_in_stage(MemberStage::NotFound);
        let next_members = self.iter_stage(id, MemberStage::Deferred).take_while(|member| {
            let fits = file_count < MAX_WINDOW_FILE_COUNT
                && (file_count < min_file_count || byte_count < WINDOW_BYTES);
            (file_count, byte_count) = (file_count + 1, byte_count + get_remaining(member));
            fits
        });
        // A verification takes no share of the line.
        let started = self.iter_stage(id, MemberStage::AwaitingVerification).chain(next_members);
        for (member_id, hash) in started.map(|member| (member.id, member.hash)).collect::<Vec<_>>()
        {
            self.requests.update(member_id, |member| member.activity = Activity::default());
            self.advance_transfer(now, hash);
        }
    }

    /// Returns the state and the failure that its members give the collection `id`, if it is expanded.
    fn derive_state(&mut self, id: u64) -> Option<(DownloadState, Option<DownloadFailure>)> {
        self.requests.get(id).filter(|request| request.is_expanded())?;
        let first = self.find_first_member(id)?;
        Some(match (MemberStage::from_member(first), first.state) {
            (MemberStage::Moving, _) => (DownloadState::Running, None),
            (_, DownloadState::Completed) if self.unstored_ids.contains(&id) => {
                (DownloadState::Running, None)
            }
            (_, DownloadState::Completed) => self.advance_name_check(id),
            (_, state) => (state, first.failure.as_deref().cloned()),
        })
    }

    fn sum_members(&mut self, id: u64) {
        let Some((state, failure)) = self.derive_state(id) else { return };
        let (Some(request), Some(members), Some(first)) =
            (self.requests.get(id), self.requests.get_members(id), self.find_first_member(id))
        else {
            return;
        };
        let activity = Activity {
            bytes_per_s: self.iter_window(id).map(|member| member.activity.bytes_per_s).sum(),
            circuit_count: self.iter_window(id).map(|member| member.activity.circuit_count).sum(),
            stall: first.activity.stall,
            ..Activity::default()
        };
        let figures = (activity, Some(members.size), members.verified_bytes);
        let presence = first.presence;
        let change = match state {
            DownloadState::Missing if request.presence != presence => Change::State,
            _ if request.state == state => Change::Progress,
            DownloadState::Completed => Change::Completed,
            DownloadState::Failed => Change::Failed,
            _ => Change::State,
        };
        let has_changed = change != Change::Progress
            || figures != (request.activity, request.label.size, request.verified_bytes);
        self.set_hidden(id, members.hidden_count == members.count_all());
        if has_changed {
            self.requests.update(id, |request| {
                (request.activity, request.label.size, request.verified_bytes) = figures;
                (request.state, request.failure, request.presence) =
                    (state, failure.map(Box::new), presence);
            });
            self.report_change(id, change);
        }
    }

    pub(crate) fn summarize_collection(&self, request: &Request) -> Option<CollectionSummary> {
        let collection = request.collection.as_ref()?;
        let no_members = Members::default();
        let members = self.requests.get_members(request.id).unwrap_or(&no_members);
        Some(CollectionSummary {
            file_count: collection.listed_file_count,
            requested_file_count: members.count_listed(),
            completed_file_count: members.count_in_stage(MemberStage::Completed),
            retracted_file_count: members.retracted_count,
            publisher_key: collection.publisher_key.clone(),
            serial: collection.serial,
            is_superseded: collection.is_superseded,
            ..CollectionSummary::default()
        })
    }

    fn find_first_member(&self, id: u64) -> Option<&Request> {
        self.requests.iter_members(id).next()
    }

    /// Returns the members that use the line, or are about to.
    fn iter_window(&self, id: u64) -> impl Iterator<Item = &Request> {
        self.iter_stage(id, MemberStage::Receiving).chain(self.iter_stage(id, MemberStage::Stalled))
    }

    pub(crate) fn iter_stage(&self, id: u64, stage: MemberStage) -> impl Iterator<Item = &Request> {
        let members = self.requests.get_members(id).into_iter();
        members
            .flat_map(move |members| members.iter_stage(stage))
            .filter_map(|id| self.requests.get(id))
    }
}
