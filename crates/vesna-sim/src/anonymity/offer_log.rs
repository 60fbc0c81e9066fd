//! When each friend offered each query, and with how much lifetime.

use std::collections::BTreeMap;
use std::time::Duration;

use super::case::{Feature, Features, Samples};
use super::fields::{self, SearchIndexes};
use crate::{Message, NodeId};

/// One query at one observer. Each list has an entry per friend, in seconds, or NaN.
pub(super) struct Sighting {
    pub(super) search_index: Option<usize>,
    offer_times: Vec<f32>,
    lifetimes: Vec<f32>,
    expiry_times: Vec<f32>,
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

    pub(super) fn record_batch(
        &mut self,
        now: Duration,
        friend: NodeId,
        message: &Message,
        indexes: &SearchIndexes,
    ) -> Option<()> {
        let friend_index = self.friends.iter().position(|&it| it == friend)?;
        let batch = message.parse_batch()?;
        for &id in batch.offers {
            let offer_time =
                &mut self.get_sighting(u64::from_be_bytes(id)).offer_times[friend_index];
            *offer_time = offer_time.min(now.as_secs_f32());
        }
        for query in batch.queries {
            let lifetime = fields::get_lifetime(query);
            let sighting = self.get_sighting(fields::compute_query_id(query));
            sighting.search_index = indexes.find(query);
            sighting.lifetimes[friend_index] = lifetime.as_secs_f32();
            sighting.expiry_times[friend_index] = (now + lifetime).as_secs_f32();
        }
        Some(())
    }

    pub(super) fn iter_sightings(&self) -> impl Iterator<Item = &Sighting> {
        self.sightings.values()
    }

    /// Returns the mean lead of a friend's offers over the mean of the other friends' offers.
    pub(super) fn compute_usual_lead(&self, friend_index: usize) -> f32 {
        let compute_lead = |Sighting { offer_times, .. }: &Sighting| {
            select_others(offer_times, friend_index, |_| true).compute_mean()
                - offer_times[friend_index]
        };
        Samples::new(self.iter_sightings().map(compute_lead)).compute_mean()
    }

    fn get_sighting(&mut self, id: u64) -> &mut Sighting {
        let create_list = || vec![f32::NAN; self.friends.len()];
        self.sightings.entry(id).or_insert_with(|| Sighting {
            search_index: None,
            offer_times: create_list(),
            lifetimes: create_list(),
            expiry_times: create_list(),
        })
    }
}

impl Sighting {
    /// Compares the friend `suspect` with the others, of which `is_mutual` marks its own friends.
    pub(super) fn write_features(
        &self,
        suspect: usize,
        is_mutual: &[bool],
        usual_lead: f32,
        features: &mut Features,
    ) {
        let offer_time = self.offer_times[suspect];
        let offers = select_others(&self.offer_times, suspect, |_| true);
        let mutual = select_others(&self.offer_times, suspect, |index| is_mutual[index]);
        let strangers = select_others(&self.offer_times, suspect, |index| !is_mutual[index]);
        let rank = if offer_time.is_nan() { offers.len() } else { offers.count_below(offer_time) };
        features[Feature::OfferRank] = rank as f32;
        features[Feature::OfferCount] = offers.len() as f32;
        features[Feature::LeadOverFirst] = offers.get_min() - offer_time;
        features[Feature::LeadOverSecond] = offers.get_nth(1) - offer_time;
        features[Feature::LeadOverMean] = offers.compute_mean() - offer_time;
        features[Feature::LeadOverLast] = offers.get_max() - offer_time;
        features[Feature::LeadOverMutualFriends] = mutual.compute_mean() - offer_time;
        features[Feature::LeadOverStrangers] = strangers.get_min() - offer_time;
        features[Feature::ExcessLead] = features[Feature::LeadOverMean] - usual_lead;
        features[Feature::OtherGap] = offers.get_nth(1) - offers.get_min();

        let expiry_time = self.expiry_times[suspect];
        let expiries = select_others(&self.expiry_times, suspect, |_| true);
        let mutual = select_others(&self.expiry_times, suspect, |index| is_mutual[index]);
        features[Feature::Lifetime] = self.lifetimes[suspect];
        features[Feature::ExpiryLeadOverFirst] = expiry_time - expiries.get_max();
        features[Feature::ExpiryLeadOverMean] = expiry_time - expiries.compute_mean();
        features[Feature::ExpiryLeadOverMutualFriends] = expiry_time - mutual.compute_mean();
    }
}

fn select_others(values: &[f32], suspect: usize, is_selected: impl Fn(usize) -> bool) -> Samples {
    let indexes = (0..values.len()).filter(|&index| index != suspect && is_selected(index));
    Samples::new(indexes.map(|index| values[index]))
}
