//! The state of the mirrors at time 0.

use std::fmt::{self, Display, Formatter};

use serde::{Deserialize, Serialize};

use crate::api::MirrorStatus;
use crate::deposits::DepositCounts;

/// Sums over a set of mirrors.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Settling {
    mirror_count: u64,
    idle_count: u64,
    copy_count: u64,
    used_bytes: u64,
    #[serde(default)]
    pub(crate) deposits: DepositCounts,
    /// The time from the moment at which the nodes were ready until time 0.
    duration_s: f64,
}

impl Settling {
    /// Sums the mirrors' `statuses`. A mirror that did not answer is not idle.
    pub(crate) fn new(statuses: &[Option<MirrorStatus>], duration_s: f64) -> Self {
        let sum =
            |get_value: fn(&MirrorStatus) -> u64| statuses.iter().flatten().map(get_value).sum();
        Self {
            mirror_count: statuses.len() as u64,
            idle_count: sum(|status| status.is_idle.into()),
            copy_count: sum(|status| status.copy_count),
            used_bytes: sum(|status| status.used_bytes),
            deposits: DepositCounts::default(),
            duration_s,
        }
    }

    /// Combines the figures of two machines.
    pub(crate) fn merge(self, other: Self) -> Self {
        Self {
            mirror_count: self.mirror_count + other.mirror_count,
            idle_count: self.idle_count + other.idle_count,
            copy_count: self.copy_count + other.copy_count,
            used_bytes: self.used_bytes + other.used_bytes,
            deposits: self.deposits.merge(other.deposits),
            duration_s: self.duration_s.max(other.duration_s),
        }
    }

    pub(crate) fn is_settled(&self) -> bool {
        self.idle_count as f64 >= vesna_scenario::SETTLED_SHARE * self.mirror_count as f64
    }
}

impl Display for Settling {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { mirror_count, idle_count, copy_count, duration_s, .. } = self;
        let state = if self.is_settled() { "settled" } else { "had not settled" };
        write!(
            f,
            "replication {state} after {duration_s:.0} s: {idle_count} of {mirror_count} mirrors \
             idle, with {copy_count} copies in {:.2} GB; {} of {} deposits completed",
            self.used_bytes as f64 / 1e9,
            self.deposits.completed_count,
            self.deposits.requested_count,
        )
    }
}
