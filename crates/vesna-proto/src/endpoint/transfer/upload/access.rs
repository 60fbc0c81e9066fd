//! Whether a circuit's ticket opens the file that it names.
//!
//! A file that the node lacks, has withdrawn, or serves in another group gets the same refusal. Its
//! time is fixed before the lookup, whose duration could tell those cases apart.

use std::task::Poll;
use std::time::Duration;

use crate::endpoint::Context;
use crate::{GroupClaim, Time};

/// Far above the duration of a lookup.
const REFUSAL_DELAY: Duration = Duration::from_millis(50);

/// How often the storage is asked while it reads a list, and for how long.
const LOOKUP_INTERVAL: Duration = Duration::from_millis(20);
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Access {
    /// The storage is reading the group's list.
    Pending {
        since: Time,
    },
    Granted,
    /// No input takes effect before `at`.
    Refused {
        at: Time,
    },
}

impl Access {
    /// Looks `claim` up, unless that is decided.
    pub(super) fn update(&mut self, context: &mut Context<'_>, claim: &GroupClaim) {
        let Self::Pending { since } = *self else { return };
        *self = match context.poll_membership(claim) {
            Poll::Ready(true) => Self::Granted,
            Poll::Pending if context.now - since < LOOKUP_TIMEOUT => return,
            Poll::Ready(false) | Poll::Pending => Self::Refused { at: context.now + REFUSAL_DELAY },
        };
    }

    /// Returns until when an input that is due at `now` must wait.
    pub(super) fn get_hold_end(self, now: Time) -> Option<Time> {
        match self {
            Self::Pending { .. } => Some(now + LOOKUP_INTERVAL),
            Self::Granted => None,
            Self::Refused { at } => (now < at).then_some(at),
        }
    }
}
