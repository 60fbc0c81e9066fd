//! Decides when to flood a beacon for a friend whose link is down.
//!
//! A beacon reaches every node, so the budget is the whole network's. A beacon is sent only after
//! a change that could make it useful, or again while an accepted invite is open. Two limits apply:
//!
//! - Per link, each unanswered beacon quadruples the time before the next.
//! - Per network, all waiting nodes share a budget without talking to each other: see [`Ramp`].
//!
//! `journal/beacon-schedule.md` has the alternatives and their figures.

mod ramp;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rand::Rng;
use vesna_proto::LinkId;

pub(crate) use self::ramp::QueryTotals;
use self::ramp::Ramp;

/// A friend that crashed or lost its line is usually back sooner, and then sends its own beacon.
const LINK_LOSS_DELAY: Duration = Duration::from_secs(10 * 60);

/// How long plain dials get before the beacon of an answer or of an accepted invite.
const DIAL_DELAY: Duration = Duration::from_secs(3);

/// The wait after a link's first unanswered beacon, and its limit.
const MIN_BACKOFF: Duration = Duration::from_secs(5 * 60);
const MAX_BACKOFF: Duration = Duration::from_secs(24 * 60 * 60);

/// The wait after the first beacon of an accepted invite, and the limit up to which it doubles. The
/// inviter has no address for the acceptor, so it can send none when it starts.
const MIN_INVITE_INTERVAL: Duration = Duration::from_secs(60);
const MAX_INVITE_INTERVAL: Duration = Duration::from_secs(20 * 60);

/// The least time between two answers on one link, so that answers do not echo.
const MIN_ANSWER_INTERVAL: Duration = Duration::from_secs(60);

/// A friend's beacon within this long of a paced one is probably the answer to it. But the paced one
/// may have been lost, so it is answered if the link is still down at the end of this time.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(20);

/// Why a beacon may help.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Trigger {
    /// This node joined the network, or its address changed.
    OwnChange,
    /// The link went silent.
    LinkLoss,
    /// The friend is known to be waiting: its beacon arrived, or the user accepted its invite.
    FriendWaiting,
    /// A beacon has just been sent for an accepted invite, whose inviter may be offline.
    OpenInvite,
}

pub(crate) struct BeaconSchedule {
    links: BTreeMap<LinkId, LinkState>,
    /// Present while a beacon waits for the network's budget.
    ramp: Option<Ramp>,
    /// The earliest time at which [`Self::poll_beacon`] has work.
    deadline: Option<Instant>,
}

#[derive(Default)]
struct LinkState {
    /// When the beacon starts to wait for the ramp.
    paced_at: Option<Instant>,
    /// When the beacon is sent regardless of the ramp.
    urgent_at: Option<Instant>,
    last_sent_at: Option<Instant>,
    /// Until when a beacon of the friend's gets no answer.
    echo_end: Option<Instant>,
    /// Until when an answer waits for the link that the last paced beacon may bring up.
    answer_hold_end: Option<Instant>,
    backoff: Duration,
    /// The wait before the last repeated beacon of an accepted invite.
    invite_interval: Duration,
}

impl BeaconSchedule {
    pub(crate) fn new() -> Self {
        Self { links: BTreeMap::new(), ramp: None, deadline: None }
    }

    /// Schedules one beacon for `link`, which is down.
    pub(crate) fn schedule(&mut self, now: Instant, link: LinkId, trigger: Trigger) {
        let state = self.links.entry(link).or_default();
        let (slot, delay, interval) = match trigger {
            Trigger::OwnChange => (&mut state.paced_at, Duration::ZERO, state.backoff),
            Trigger::LinkLoss => (&mut state.paced_at, LINK_LOSS_DELAY, state.backoff),
            Trigger::FriendWaiting => (&mut state.urgent_at, DIAL_DELAY, Duration::ZERO),
            Trigger::OpenInvite => {
                state.invite_interval =
                    (state.invite_interval * 2).clamp(MIN_INVITE_INTERVAL, MAX_INVITE_INTERVAL);
                (&mut state.paced_at, state.invite_interval, Duration::ZERO)
            }
        };
        let is_echo =
            trigger == Trigger::FriendWaiting && state.echo_end.is_some_and(|end| now < end);
        if !is_echo {
            let allowed_at = state.last_sent_at.map_or(now, |sent_at| sent_at + interval);
            let hold_end = state.answer_hold_end.filter(|_| trigger == Trigger::FriendWaiting);
            let due_at = allowed_at.max(now + delay).max(hold_end.unwrap_or(now));
            *slot = Some(slot.map_or(due_at, |earlier| earlier.min(due_at)));
            self.update_deadline();
        }
    }

    /// Removes the state of `link`, which is up or removed.
    pub(crate) fn cancel(&mut self, link: LinkId) {
        self.links.remove(&link);
        self.update_deadline();
    }

    pub(crate) fn poll_timeout(&self) -> Option<Instant> {
        self.deadline
    }

    /// Returns a link whose beacon is to be flooded now.
    pub(crate) fn poll_beacon(
        &mut self,
        now: Instant,
        totals: QueryTotals,
        rng: &mut impl Rng,
    ) -> Option<LinkId> {
        if self.deadline.is_none_or(|deadline| now < deadline) {
            return None;
        }
        let urgent_link = self.find_due(now, |state| state.urgent_at);
        let link = urgent_link.or_else(|| self.run_step(now, totals, rng));
        if let Some(state) = link.and_then(|link| self.links.get_mut(&link)) {
            state.echo_end = urgent_link.map(|_| now + MIN_ANSWER_INTERVAL);
            state.answer_hold_end = urgent_link.is_none().then_some(now + ANSWER_TIMEOUT);
            let backoff = (state.backoff * 4).clamp(MIN_BACKOFF, MAX_BACKOFF);
            *state = LinkState {
                last_sent_at: Some(now),
                backoff,
                paced_at: None,
                urgent_at: None,
                ..*state
            };
        }
        self.update_deadline();
        link
    }

    fn run_step(
        &mut self,
        now: Instant,
        totals: QueryTotals,
        rng: &mut impl Rng,
    ) -> Option<LinkId> {
        let Some(link) = self.find_due(now, |state| state.paced_at) else {
            self.ramp = None;
            return None;
        };
        match &mut self.ramp {
            Some(ramp) => ramp.run_step(now, totals, rng).then_some(link),
            None => {
                self.ramp = Some(Ramp::new(now, rng));
                None
            }
        }
    }

    fn find_due(
        &self,
        now: Instant,
        get_due_time: impl Fn(&LinkState) -> Option<Instant>,
    ) -> Option<LinkId> {
        let is_due = |state| get_due_time(state).is_some_and(|due_at| due_at <= now);
        self.links.iter().find(|(_, state)| is_due(state)).map(|(&link, _)| link)
    }

    fn update_deadline(&mut self) {
        let urgent_at = self.links.values().filter_map(|state| state.urgent_at).min();
        let paced_at = self.links.values().filter_map(|state| state.paced_at).min();
        self.deadline = urgent_at
            .into_iter()
            .chain(self.ramp.as_ref().map(Ramp::get_step_end).or(paced_at))
            .min();
    }
}

#[cfg(test)]
mod tests;
