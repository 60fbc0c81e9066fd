//! Indexes the members of a collection by their stage.

use std::collections::{BTreeMap, BTreeSet};

use vesna_proto::StallReason;

use crate::entry::{Activity, DownloadEntry, Role};
use crate::{DownloadState, Presence};

/// What a member is doing. A collection has the state of its first member in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum MemberStage {
    Removing,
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
    pub(crate) fn from_member(member: &DownloadEntry) -> Self {
        let has_all_bytes = member.count_remaining_bytes() == Some(0);
        let Activity { stall, is_blocked, is_deferred, is_saving, .. } = member.activity;
        match member.state {
            _ if member.removal.is_some() => Self::Removing,
            DownloadState::Missing if member.presence == Presence::Gone => Self::Gone,
            _ if member.is_record_only() => Self::Retracted,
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
    pub(crate) renamed_count: usize,
    pub(crate) retracted_count: usize,
    /// Of the members that are not retracted, in bytes.
    pub(crate) size: u64,
    pub(crate) verified_bytes: u64,
}

impl Members {
    pub(crate) fn insert(&mut self, member: &DownloadEntry, index: usize) {
        let stage = MemberStage::from_member(member);
        self.by_stage.entry(stage).or_default().insert((index, member.id));
        self.renamed_count += usize::from(is_renamed(member));
        self.retracted_count += usize::from(member.is_record_only());
        if !member.is_record_only() {
            self.size += member.label.size.unwrap_or(0);
            self.verified_bytes += member.verified_bytes;
        }
    }

    pub(crate) fn remove(&mut self, member: &DownloadEntry, index: usize) {
        let stage = MemberStage::from_member(member);
        self.by_stage.entry(stage).or_default().remove(&(index, member.id));
        self.renamed_count -= usize::from(is_renamed(member));
        self.retracted_count -= usize::from(member.is_record_only());
        if !member.is_record_only() {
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

    pub(crate) fn count_in_stage(&self, stage: MemberStage) -> usize {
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

fn is_renamed(member: &DownloadEntry) -> bool {
    matches!(member.role, Role::Member { is_renamed: true, .. }) && member.is_saved()
}
