//! Decides whether the relay or the endpoint sends the next message on the uplink that they share.
//!
//! They share each lane by the weights of their circuits. A friend's downlink may be slower than
//! the uplink, so they also share the data on each link by their weights on that link.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::endpoint::Endpoint;
use crate::relay::Relay;
use crate::wire::CellHeader;
use crate::{Lane, LinkId, Storage, Time};

/// Data that has waited this long for the uplink shows that the line is full. Only then does one
/// part count the other's traffic as load, which the delay of its cells shows anyway.
const FULL_LINE_DELAY: Duration = Duration::from_millis(64);

/// A *lead* is the bytes that the relay has sent beyond its share. It stays within one message, so
/// a part whose weight rises does not pay for the time in which it was low.
#[derive(Default)]
pub(crate) struct Arbiter {
    lane_leads: [f64; 3],
    /// For the links on which both parts have data waiting.
    link_leads: BTreeMap<LinkId, f64>,
}

impl Arbiter {
    /// Returns the next message on `lane` for one of the links that `is_ready` accepts.
    pub(crate) fn poll_message<S: Storage>(
        &mut self,
        now: Time,
        lane: Lane,
        (relay, endpoint): (&mut Relay, &mut Endpoint<S>),
        is_ready: &dyn Fn(LinkId) -> bool,
    ) -> Option<(LinkId, Vec<u8>)> {
        let contested = self.list_contested_links(lane, relay, endpoint);
        let find_contest = |link| contested.iter().find(|contest| contest.link == link);
        let weights =
            [endpoint.resources.scheduler.get_weight(lane), relay.scheduler.get_weight(lane)];
        let lead = &mut self.lane_leads[lane as usize];
        let is_relay_first = *lead < 0.0;
        let (is_relay, (link, message)) =
            [is_relay_first, !is_relay_first].into_iter().find_map(|is_relay| {
                let has_turn = |link| {
                    is_ready(link)
                        && find_contest(link).is_none_or(|it| it.is_relay_next == is_relay)
                };
                let polled = match is_relay {
                    true => relay.poll_message(now, lane, &has_turn),
                    false => endpoint.poll_message(now, lane, &has_turn),
                };
                // The part that has nothing to send gains no credit.
                if polled.is_none() && is_relay == is_relay_first {
                    *lead = 0.0;
                }
                Some((is_relay, polled?))
            })?;
        let len = message.len() as f64 * if is_relay { 1.0 } else { -1.0 };
        let compute_charge =
            |weights: [f64; 2]| len * weights[usize::from(!is_relay)] / (weights[0] + weights[1]);
        *lead += compute_charge(weights);
        if let Some(contest) = find_contest(link) {
            *self.link_leads.entry(link).or_default() += compute_charge(contest.weights);
        }
        let (delay, other_scheduler) = match is_relay {
            true => {
                let scheduler = &mut endpoint.resources.scheduler;
                (scheduler.measure_bulk_delay(now, is_ready), scheduler)
            }
            false => (relay.measure_bulk_delay(now, is_ready), &mut relay.scheduler),
        };
        if delay >= FULL_LINE_DELAY {
            let header = CellHeader::decode(&message).ok().filter(|_| lane == Lane::Bulk);
            other_scheduler.record_displacement(now, message.len(), header.map(|it| it.label));
        }
        Some((link, message))
    }

    /// Returns the links on which both parts have data waiting, and erases the leads of the others.
    fn list_contested_links<S: Storage>(
        &mut self,
        lane: Lane,
        relay: &Relay,
        endpoint: &Endpoint<S>,
    ) -> Vec<Contest> {
        if lane != Lane::Bulk {
            return Vec::new();
        }
        let own_weights = endpoint.resources.scheduler.iter_bulk_weights();
        let contests = Vec::from_iter(own_weights.filter_map(|(link, own_weight)| {
            let weights = [own_weight, Some(relay.get_bulk_weight(link)).filter(|&it| it > 0.0)?];
            let is_relay_next = self.link_leads.get(&link).is_some_and(|&lead| lead < 0.0);
            Some(Contest { link, weights, is_relay_next })
        }));
        self.link_leads.retain(|&link, _| contests.iter().any(|contest| contest.link == link));
        contests
    }
}

/// A link on which both parts have data waiting.
struct Contest {
    link: LinkId,
    /// Those of the endpoint's circuits and of the relay's.
    weights: [f64; 2],
    is_relay_next: bool,
}
