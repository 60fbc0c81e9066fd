//! Matches hits with the queries that an observer sent.

use std::collections::VecDeque;
use std::time::Duration;

use super::case::{Feature, Features};
use super::fields::{self, FORWARD_ROUTE, Query, SPARE_CLASS};
use crate::{Message, NodeId};

/// Longer than any hit takes.
pub(super) const HIT_TIMEOUT: Duration = Duration::from_secs(10);

/// What an observer sees of one hit.
#[derive(Clone, Copy)]
pub(super) struct HitRecord {
    pub(super) friend: NodeId,
    pub(super) erased_slot_count: usize,
    pub(super) delay: Duration,
    pub(super) spare_class: u8,
    /// Not visible to a relay: the source, and the real hops from `friend` to it.
    pub(super) source: NodeId,
    pub(super) depth: u8,
}

impl HitRecord {
    pub(super) fn write_features(&self, features: &mut Features) {
        features[Feature::ErasedSlots] = self.erased_slot_count as f32;
        features[Feature::HitDelay] = self.delay.as_secs_f32();
        features[Feature::HitSpareClass] = self.spare_class.into();
    }
}

/// The queries that an observer has recently sent.
#[derive(Default)]
pub(super) struct HitLog {
    queries: VecDeque<(Duration, Query)>,
}

impl HitLog {
    pub(super) fn record_query(&mut self, now: Duration, query: &Query) {
        while self.queries.pop_front_if(|(sent_at, _)| now - *sent_at > HIT_TIMEOUT).is_some() {}
        self.queries.push_back((now, *query));
    }

    pub(super) fn record_batch(&mut self, now: Duration, message: &Message) {
        fields::iter_queries(message).for_each(|query| self.record_query(now, query));
    }

    /// Returns the record of a hit from `friend`, and the query that it answers.
    pub(super) fn match_hit(
        &self,
        now: Duration,
        friend: NodeId,
        hit: &Message,
    ) -> Option<(HitRecord, &Query)> {
        let route = &hit.bytes[FORWARD_ROUTE];
        let is_match = |query| fields::is_same_route(fields::get_query_route(query), route);
        let (sent_at, query) = self.queries.iter().rfind(|(_, query)| is_match(query))?;
        let record = HitRecord {
            friend,
            erased_slot_count: fields::count_erased_slots(fields::get_query_route(query), route),
            delay: now - *sent_at,
            spare_class: hit.bytes[SPARE_CLASS],
            source: hit.origin,
            depth: hit.hop_count - 1,
        };
        Some((record, query))
    }
}
