//! The queries with which an observer tests which holders are the clients of its friends.
//!
//! A client's hit passes its entry whenever that entry has taken the observer's copy of the query.
//! Another holder's hit does so only if no other path was faster. So the observer gives one friend at
//! a time the query as late as that friend still takes it, and finds that limit by trial.

use std::time::Duration;

use rand::RngExt;
use vesna_proto::wire::{Answer, Query};

use super::testbed::{START_TIME, Testbed};
use super::{Log, ScriptedRelay, build_query};
use crate::NodeId;

/// Shorter intervals would make the query's word a common one, whose hits relays drop.
pub(super) const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// Longer than a friend takes to offer a probe back.
const RESPONSE_TIME: Duration = Duration::from_secs(4);

/// The probes that all friends get at once.
pub(super) const REPEAT_COUNT: usize = 4;

/// Each friend's first late probe: the longest delay that a relay without second requests allows.
pub(super) const LONGEST_DELAYS: Delays =
    Delays { offer: Duration::ZERO, delivery: Duration::from_millis(650) };

/// Its second one, and the change from each to the next.
const INITIAL_DELAYS: Delays =
    Delays { offer: Duration::from_millis(200), delivery: Duration::from_millis(200) };
const DELAY_STEP: Duration = Duration::from_millis(50);

/// The delays of every late probe of [`Schedule::TwoRoutes`].
const FIXED_DELAYS: Delays = Delays { offer: Duration::ZERO, delivery: Duration::from_millis(100) };

/// How an observer chooses its late probes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Schedule {
    /// The delays follow the friend's responses.
    Adaptive,
    /// The friend gets a copy with a route of its own, after [`FIXED_DELAYS`].
    TwoRoutes,
}

/// How late one friend gets a query.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Delays {
    /// From the offers to the other friends to its own. A later offer starts its request timeout later.
    pub(super) offer: Duration,
    /// From its request to the query.
    pub(super) delivery: Duration,
}

/// What a friend did with a probe.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Response {
    NotRequested,
    /// It offered the query back, so another friend's copy arrived first.
    Overtaken,
    Taken,
}

pub(super) struct Probe {
    pub(super) query: Query,
    /// The copy for the late friend.
    pub(super) late_query: Query,
    pub(super) sent_at: Duration,
    /// The friend that gets it late.
    pub(super) late: Option<(NodeId, Delays)>,
}

/// One observer's probes.
pub(super) struct Prober {
    pub(super) probes: Vec<Probe>,
    observer: NodeId,
    text: String,
    start: Duration,
    /// The probes that each friend gets late.
    late_probe_count: usize,
    schedule: Schedule,
}

impl Prober {
    pub(super) fn new(
        testbed: &mut Testbed,
        observer: NodeId,
        text: String,
        (late_probe_count, schedule): (usize, Schedule),
    ) -> Self {
        let start = START_TIME + PROBE_INTERVAL.mul_f64(testbed.rng.random());
        Self { probes: Vec::new(), observer, text, start, late_probe_count, schedule }
    }

    /// Scripts the probe of the next [`PROBE_INTERVAL`], and returns whether there is one.
    pub(super) fn send_probe(&mut self, testbed: &mut Testbed, relay: &mut ScriptedRelay) -> bool {
        let friends = testbed.graph.friends(self.observer).to_vec();
        let index = self.probes.len();
        if index == REPEAT_COUNT + self.late_probe_count * friends.len() {
            return false;
        }
        let late = index.checked_sub(REPEAT_COUNT).map(|late_index| {
            let friend = friends[late_index % friends.len()];
            let delays = match late_index / friends.len() {
                _ if self.schedule == Schedule::TwoRoutes => FIXED_DELAYS,
                0 => LONGEST_DELAYS,
                1 => INITIAL_DELAYS,
                _ => self.probes[index - friends.len()].adapt_delays(&relay.log, friend),
            };
            (friend, delays)
        });
        let query = build_query(&mut testbed.rng, &self.text);
        let mut late_query = query.clone();
        late_query.route.0[0] ^= u8::from(self.schedule == Schedule::TwoRoutes);
        let probe =
            Probe { query, late_query, sent_at: self.start + PROBE_INTERVAL * index as u32, late };

        // Without the late friend's own friends, the flood reaches all its neighbours at about one time.
        let is_mutual = |friend| {
            late.is_some_and(|(late_friend, delays)| {
                ![LONGEST_DELAYS, FIXED_DELAYS].contains(&delays)
                    && testbed.are_friends(late_friend, friend)
            })
        };
        let mut recipients = friends.clone();
        recipients.retain(|&friend| !is_mutual(friend));
        for friend in if recipients.len() > 1 { recipients } else { friends } {
            let delays = probe.get_delays(friend).unwrap_or_default();
            let query = probe.get_delays(friend).map_or(&probe.query, |_| &probe.late_query);
            relay.offer_query(probe.sent_at + delays.offer, friend, query, delays.delivery);
        }
        self.probes.push(probe);
        true
    }
}

impl Probe {
    /// Returns the delays of `friend`, if it gets the query late.
    pub(super) fn get_delays(&self, friend: NodeId) -> Option<Delays> {
        self.late.filter(|&(late_friend, _)| late_friend == friend).map(|(_, delays)| delays)
    }

    pub(super) fn read_response(&self, log: &Log, friend: NodeId) -> Response {
        let offered_at = self.sent_at + self.get_delays(friend).unwrap_or_default().offer;
        let is_requested = (log.answers.iter()).any(|&(time, sender, answer, delay)| {
            (sender, answer, time - delay) == (friend, Answer::Send, offered_at)
        });
        let id = self.query.body.compute_id();
        let offers = &log.offers[log.offers.partition_point(|offer| offer.0 < self.sent_at)..];
        let mut offers = offers.iter().take_while(|offer| offer.0 < self.sent_at + RESPONSE_TIME);
        match (is_requested, offers.any(|offer| (offer.1, offer.2) == (friend, id))) {
            (false, _) => Response::NotRequested,
            (true, true) => Response::Overtaken,
            (true, false) => Response::Taken,
        }
    }

    /// Returns the delays of the next probe of `friend`, which got this one late.
    fn adapt_delays(&self, log: &Log, friend: NodeId) -> Delays {
        let Delays { offer, delivery } = self.get_delays(friend).unwrap_or_default();
        match self.read_response(log, friend) {
            Response::Taken => {
                Delays { offer: offer + DELAY_STEP, delivery: delivery + DELAY_STEP }
            }
            Response::Overtaken if delivery > DELAY_STEP => {
                Delays { offer, delivery: delivery - 2 * DELAY_STEP }
            }
            _ => Delays { offer: offer.saturating_sub(2 * DELAY_STEP), delivery },
        }
    }
}
