//! Counts the online holders of a sample of files, for a catalog's maintainer.
//!
//! A probe is an ordinary locator, and its count is that of the distinct hits. Those are claims, so
//! no decision depends on them: they are only shown.

use std::collections::VecDeque;
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;

use super::Context;
use super::search::Searcher;
use crate::mirror::Load;
use crate::wire::QueryId;
use crate::{ContentHash, LinkId, Time};

/// The mean time between two probes in an idle network. It grows with the load, as a mirror's does.
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(500);

/// The time for which the hits of a probe are counted.
const HIT_TIMEOUT: Duration = Duration::from_secs(20);

/// A probe that is checked later than this after its timeout is repeated. Its node was not running,
/// and relays may have dropped its hits.
const MAX_LATENESS: Duration = Duration::from_secs(5);

/// The longest time between two checks of the entry and of the load.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// What a [`Survey`] needs of its node.
pub(crate) trait Prober {
    type Query: Copy;

    /// Returns the entry through which a probe would go.
    fn get_entry(&self) -> Option<LinkId>;

    /// Floods a locator for `hash`.
    fn send_probe(&mut self, hash: ContentHash) -> Option<Self::Query>;

    /// Returns the holders that have answered `query`, and this node if it offers `hash`.
    fn count_holders(&mut self, query: Self::Query, hash: &ContentHash) -> Option<u32>;

    fn rng(&mut self) -> &mut StdRng;
}

pub(crate) struct EndpointProber<'a, 'b> {
    pub(crate) context: &'a mut Context<'b>,
    pub(crate) searcher: &'a mut Searcher,
}

impl Prober for EndpointProber<'_, '_> {
    type Query = QueryId;

    fn get_entry(&self) -> Option<LinkId> {
        self.context.entries.get_active()
    }

    fn send_probe(&mut self, hash: ContentHash) -> Option<QueryId> {
        self.searcher.try_send_locator(self.context, hash)
    }

    fn count_holders(&mut self, query: QueryId, hash: &ContentHash) -> Option<u32> {
        // A node's own queries never reach it.
        let has_own_copy = self.context.storage.find_by_locator(&hash.to_locator()).is_some();
        Some(self.searcher.count_hits(query, hash)? as u32 + u32::from(has_own_copy))
    }

    fn rng(&mut self) -> &mut StdRng {
        self.context.rng
    }
}

pub(crate) struct Survey<Query = QueryId> {
    hashes: Vec<ContentHash>,
    /// The count for each of `hashes`, once it is known.
    pub(crate) counts: Vec<Option<u32>>,
    /// Indexes of `hashes`.
    waiting: VecDeque<usize>,
    /// The index, the query and the start of each running probe. All went through `entry`.
    running: VecDeque<(usize, Query, Time)>,
    entry: Option<LinkId>,
    /// The start of the last probe, and the random factor of the interval after it.
    last_probe: Option<(Time, f64)>,
    check_at: Time,
}

impl<Query: Copy> Survey<Query> {
    pub(crate) fn new(hashes: Vec<ContentHash>) -> Self {
        Self {
            counts: vec![None; hashes.len()],
            waiting: (0..hashes.len()).collect(),
            hashes,
            running: VecDeque::new(),
            entry: None,
            last_probe: None,
            check_at: Time::ZERO,
        }
    }

    /// Sends no more probes, and keeps the counts.
    pub(crate) fn stop_probes(&mut self) {
        self.waiting.clear();
        self.running.clear();
    }

    pub(crate) fn is_running(&self) -> bool {
        !self.waiting.is_empty() || !self.running.is_empty()
    }

    pub(crate) fn poll_timeout(&self) -> Option<Time> {
        self.is_running().then_some(self.check_at)
    }

    pub(crate) fn handle_timeout(
        &mut self,
        now: Time,
        load: Load,
        prober: &mut impl Prober<Query = Query>,
    ) {
        // Hits come back through the entry, so a count of zero would otherwise mean nothing.
        if std::mem::replace(&mut self.entry, prober.get_entry()) != self.entry {
            self.running.drain(..).rev().for_each(|(index, ..)| self.waiting.push_front(index));
        }
        while let Some((index, query, started_at)) =
            self.running.pop_front_if(|(.., started_at)| *started_at + HIT_TIMEOUT <= now)
        {
            let count = prober.count_holders(query, &self.hashes[index]);
            self.counts[index] = count.filter(|_| now <= started_at + HIT_TIMEOUT + MAX_LATENESS);
            if self.counts[index].is_none() {
                self.waiting.push_front(index);
            }
        }
        let interval = load.get_start_interval().max(MIN_PROBE_INTERVAL);
        let probe_at =
            self.last_probe.map_or(now, |(time, factor)| time + interval.mul_f64(factor));
        self.check_at = now + CHECK_INTERVAL;
        if now < probe_at {
            self.check_at = self.check_at.min(probe_at);
        } else if let Some(&index) = self.waiting.front().filter(|_| self.entry.is_some())
            && let Some(query) = prober.send_probe(self.hashes[index])
        {
            self.waiting.pop_front();
            self.running.push_back((index, query, now));
            // The interval is random, so that no period links the floods.
            let factor = prober.rng().random_range(0.25..1.75);
            self.last_probe = Some((now, factor));
            self.check_at = self.check_at.min(now + interval.mul_f64(factor));
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    /// Each file has as many holders as the first byte of its hash says.
    struct Network {
        survey: Option<Survey<usize>>,
        now: Time,
        entry: Option<LinkId>,
        /// Whether the hits of each probe so far arrive.
        is_answered: Vec<bool>,
        rng: StdRng,
    }

    impl Prober for Network {
        type Query = usize;

        fn get_entry(&self) -> Option<LinkId> {
            self.entry
        }

        fn send_probe(&mut self, _: ContentHash) -> Option<usize> {
            self.is_answered.push(true);
            Some(self.is_answered.len() - 1)
        }

        fn count_holders(&mut self, query: usize, hash: &ContentHash) -> Option<u32> {
            Some(if self.is_answered[query] { hash.0[0].into() } else { 0 })
        }

        fn rng(&mut self) -> &mut StdRng {
            &mut self.rng
        }
    }

    impl Network {
        fn new() -> Self {
            Self {
                survey: Some(Survey::new((1..=200).map(|byte| ContentHash([byte; 32])).collect())),
                now: Time::ZERO,
                entry: Some(LinkId::generate(&mut StdRng::seed_from_u64(1))),
                is_answered: Vec::new(),
                rng: StdRng::seed_from_u64(1),
            }
        }

        fn run_for(&mut self, duration_s: u64, load: Load) -> Vec<Option<u32>> {
            let mut survey = self.survey.take().unwrap();
            let end = self.now + Duration::from_secs(duration_s);
            while let Some(time) = survey.poll_timeout().filter(|&time| time < end) {
                self.now = self.now.max(time);
                survey.handle_timeout(self.now, load, self);
            }
            self.survey.insert(survey).counts.clone()
        }
    }

    #[test]
    fn probes_are_paced_by_the_load_and_end() {
        let mut network = Network::new();
        network.run_for(3600, Load { search_rate: 400.0, ..Load::default() });
        assert!(
            network.is_answered.len() <= 10,
            "{} probes at the peak",
            network.is_answered.len()
        );
        network.run_for(50, Load::default());
        assert!((90..=125).contains(&network.is_answered.len()));
        assert_eq!(network.run_for(3600, Load::default()), Vec::from_iter((1..=200).map(Some)));
        assert_eq!(network.is_answered.len(), 200);
    }

    #[test]
    fn lost_entry_and_suspended_node_repeat_probes_instead_of_counting_zero() {
        let mut network = Network::new();
        network.run_for(30, Load::default());
        network.is_answered.fill(false);
        network.entry = None;
        let probe_count = network.is_answered.len();
        network.run_for(100, Load::default());
        assert_eq!(network.is_answered.len(), probe_count);
        network.entry = Some(LinkId::generate(&mut StdRng::seed_from_u64(1)));
        network.run_for(30, Load::default());
        network.is_answered.fill(false);
        network.now = network.now + Duration::from_secs(60);
        assert_eq!(network.run_for(3600, Load::default()), Vec::from_iter((1..=200).map(Some)));
    }
}
