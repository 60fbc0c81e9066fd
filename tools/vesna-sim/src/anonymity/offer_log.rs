//! When each friend offered each query, and with how much lifetime.

use std::collections::BTreeMap;
use std::time::Duration;

use vesna_scenario::generate::MAX_FRIEND_COUNT;

use super::case::{Feature, Features, Samples};
use super::fields::{self, SearchIndexes};
use super::testbed::Testbed;
use crate::message::compute_query_id;
use crate::{Message, NodeId};

/// A time in seconds for each friend, or NaN.
type Times = [f32; MAX_FRIEND_COUNT];

/// One query at one observer.
#[derive(Clone, Copy)]
pub(super) struct Sighting {
    pub(super) search_index: Option<usize>,
    offer_times: Times,
    lifetimes: Times,
    expiry_times: Times,
}

/// An observer's friends, in relation to one of them.
pub(super) struct Viewpoint {
    suspect_index: usize,
    is_mutual: Vec<bool>,
}

impl Viewpoint {
    pub(super) fn new(testbed: &Testbed, (observer, suspect): (NodeId, NodeId)) -> Self {
        let friends = testbed.graph.friends(observer);
        Self {
            suspect_index: friends.iter().take_while(|&&friend| friend != suspect).count(),
            is_mutual: friends.iter().map(|&friend| testbed.are_friends(friend, suspect)).collect(),
        }
    }

    /// Returns the times of the other friends for which `is_selected` accepts whether they are mutual.
    fn select_others(&self, times: &Times, is_selected: impl Fn(bool) -> bool) -> Samples {
        let others =
            self.is_mutual.iter().enumerate().filter(|&(index, _)| index != self.suspect_index);
        Samples::new(others.filter(|&(_, &it)| is_selected(it)).map(|(index, _)| times[index]))
    }
}

pub(super) struct OfferLog {
    friends: Vec<NodeId>,
    /// By query ID.
    sightings: BTreeMap<u64, Sighting>,
}

impl OfferLog {
    pub(super) fn new(friends: &[NodeId]) -> Self {
        Self { friends: friends.to_vec(), sightings: BTreeMap::new() }
    }

    pub(super) fn record_offers(&mut self, now: Duration, friend: NodeId, message: &Message) {
        for id in message.parse_batch().iter().flat_map(|batch| batch.iter_offered_ids()) {
            let (sighting, index) = self.add_sighting(id, friend);
            sighting.offer_times[index] = sighting.offer_times[index].min(now.as_secs_f32());
        }
    }

    pub(super) fn record_queries(
        &mut self,
        now: Duration,
        friend: NodeId,
        message: &Message,
        indexes: &SearchIndexes,
    ) {
        for query in fields::iter_queries(message) {
            let lifetime = fields::get_lifetime(query);
            let (sighting, index) = self.add_sighting(compute_query_id(query), friend);
            sighting.search_index = indexes.find(query);
            sighting.lifetimes[index] = lifetime.as_secs_f32();
            sighting.expiry_times[index] = (now + lifetime).as_secs_f32();
        }
    }

    /// Forgets the queries that have had no offer since `time`.
    pub(super) fn remove_older(&mut self, time: Duration) {
        self.sightings.retain(|_, it| it.offer_times.iter().any(|&at| at >= time.as_secs_f32()));
    }

    pub(super) fn get_sighting(&self, id: u64) -> Option<Sighting> {
        self.sightings.get(&id).copied()
    }

    pub(super) fn iter_sightings(&self) -> impl Iterator<Item = &Sighting> {
        self.sightings.values()
    }

    /// Returns the mean lead of the suspect's offers over the mean of the other friends' offers.
    pub(super) fn compute_usual_lead(&self, viewpoint: &Viewpoint) -> f32 {
        let compute_lead = |Sighting { offer_times, .. }: &Sighting| {
            let others = viewpoint.select_others(offer_times, |_| true);
            others.compute_mean() - offer_times[viewpoint.suspect_index]
        };
        Samples::new(self.iter_sightings().map(compute_lead)).compute_mean()
    }

    /// Returns the sighting of the query `id`, and the index of `friend` in it.
    fn add_sighting(&mut self, id: u64, friend: NodeId) -> (&mut Sighting, usize) {
        let [offer_times, lifetimes, expiry_times] = [[f32::NAN; _]; 3];
        let empty = Sighting { search_index: None, offer_times, lifetimes, expiry_times };
        let index = self.friends.iter().take_while(|&&it| it != friend).count();
        (self.sightings.entry(id).or_insert(empty), index)
    }
}

impl Sighting {
    pub(super) fn write_features(&self, viewpoint: &Viewpoint, features: &mut Features) {
        let suspect = viewpoint.suspect_index;
        let offer_time = self.offer_times[suspect];
        let offers = viewpoint.select_others(&self.offer_times, |_| true);
        let mutual = viewpoint.select_others(&self.offer_times, |is_mutual| is_mutual);
        let strangers = viewpoint.select_others(&self.offer_times, |is_mutual| !is_mutual);
        let rank = if offer_time.is_nan() { offers.len() } else { offers.count_below(offer_time) };
        features[Feature::OfferRank] = rank as f32;
        features[Feature::OfferCount] = offers.len() as f32;
        features[Feature::LeadOverFirst] = offers.get_min() - offer_time;
        features[Feature::LeadOverSecond] = offers.get_nth(1) - offer_time;
        features[Feature::LeadOverMean] = offers.compute_mean() - offer_time;
        features[Feature::LeadOverLast] = offers.get_max() - offer_time;
        features[Feature::LeadOverMutualFriends] = mutual.compute_mean() - offer_time;
        features[Feature::LeadOverStrangers] = strangers.get_min() - offer_time;
        features[Feature::OtherGap] = offers.get_nth(1) - offers.get_min();

        let expiry_time = self.expiry_times[suspect];
        let expiries = viewpoint.select_others(&self.expiry_times, |_| true);
        let mutual = viewpoint.select_others(&self.expiry_times, |is_mutual| is_mutual);
        features[Feature::Lifetime] = self.lifetimes[suspect];
        features[Feature::ExpiryLeadOverFirst] = expiry_time - expiries.get_max();
        features[Feature::ExpiryLeadOverMean] = expiry_time - expiries.compute_mean();
        features[Feature::ExpiryLeadOverMutualFriends] = expiry_time - mutual.compute_mean();
    }
}
