//! The fetches that arrived before time 0 and are still running, so that a short run is settled.
//!
//! Each is a fetch in the first half of the warm-up, of a new file that has the remaining bytes and
//! the holders of the original. It replaces a search, so the rate of queries stays the same.

use std::collections::{HashMap, HashSet};

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};

use super::catalog::{Catalog, UNFETCHED_SIZE, draw_size};
use super::{draw_arrivals, round_to_thousandths};
use crate::{Fetch, File, Header, Id, NodeId, Reachability, Scenario, Search};

/// The time before 0 during which fetches have been arriving.
const EARLIER_TIME_S: f64 = 3600.0;

/// The share of its slowest line that a download is assumed to get.
const LINE_SHARE: f64 = 0.7;

/// The number of fetches from which their mean duration is estimated.
const SAMPLE_COUNT: usize = 50_000;

/// Sizes are rounded to powers of this, so that the fetches of a popular file share a few new ones.
const SIZE_RATIO: f64 = 1.2;

/// The most holders of a new file. More would cost disk space, and hardly shorten a route.
const MAX_HOLDER_COUNT: usize = 16;

/// The arrivals before time 0.
pub(super) struct EarlierArrivals<'a> {
    /// The header, the lines and the entries.
    pub(super) scenario: &'a Scenario,
    pub(super) reachability: &'a Reachability,
    pub(super) users: &'a [NodeId],
    pub(super) fetches_per_s: f64,
    /// The assumed rate of a download that the lines of its ends and their entries do not limit.
    pub(super) rate_mbit: f64,
    /// A file is cut to the size that lasts to the end of the run at this multiple of that rate.
    pub(super) max_speedup: f64,
}

/// One fetch, and its assumed rate.
struct Arrival {
    node: NodeId,
    /// The index of the file in the catalog.
    rank: usize,
    /// The holders that `node` can reach.
    holders: Vec<NodeId>,
    size: u64,
    /// 0 if there is no such holder.
    bytes_per_s: f64,
}

impl EarlierArrivals<'_> {
    /// Returns the fetches that outlast the warm-up, and adds their files to `catalog`.
    pub(super) fn generate_fetches(&self, rng: &mut StdRng, catalog: &mut Catalog) -> Vec<Fetch> {
        let Header { measure_from_s, duration_s, .. } = self.scenario.header;
        let entry_kbit = self.list_entry_uplinks();
        let (mut fetches, mut file_indexes, mut used_pairs) =
            (Vec::new(), HashMap::new(), HashSet::new());
        for arrival_s in draw_arrivals(rng, self.fetches_per_s, -EARLIER_TIME_S, 0.0) {
            let Some(Arrival { node, rank, holders, size, bytes_per_s }) =
                self.draw_arrival(rng, catalog, &entry_kbit)
            else {
                break;
            };
            let end_s = arrival_s + size as f64 / bytes_per_s;
            if bytes_per_s == 0.0 || end_s < measure_from_s {
                continue;
            }
            let at_s = round_to_thousandths(rng.random::<f64>() * measure_from_s / 2.0);
            let remaining_s = (end_s - at_s).min(self.max_speedup * (duration_s - at_s));
            let size_step = (remaining_s * bytes_per_s).log(SIZE_RATIO).round() as i32;
            let mut holders = holders.into_iter().sample(rng, MAX_HOLDER_COUNT);
            holders.sort_unstable();
            let index = *file_indexes.entry((rank, size_step)).or_insert(catalog.files.len());
            // With a fixed length, no number is a prefix of another.
            let query = format!("запись {index:09}");
            if index == catalog.files.len() {
                let (name, size) = (format!("{query}.mp3"), SIZE_RATIO.powi(size_step) as u64);
                catalog.files.push(File { id: index.into(), name, size, holders });
            }
            if !catalog.files[index].holders.contains(&node) && used_pairs.insert((node, index)) {
                fetches.push(Fetch::new(Id::Number(0), at_s, node, query, index.into()));
            }
        }
        fetches
    }

    /// Returns the arrivals a second that keep `running_count` fetches running, by Little's law.
    pub(super) fn compute_arrival_rate(
        &self,
        rng: &mut StdRng,
        catalog: &Catalog,
        running_count: f64,
    ) -> f64 {
        let entry_kbit = self.list_entry_uplinks();
        let total_s: f64 = (0..SAMPLE_COUNT)
            .filter_map(|_| self.draw_arrival(rng, catalog, &entry_kbit))
            .filter(|arrival| arrival.bytes_per_s > 0.0)
            .map(|arrival| (arrival.size as f64 / arrival.bytes_per_s).min(EARLIER_TIME_S))
            .sum();
        if total_s == 0.0 { 0.0 } else { running_count * SAMPLE_COUNT as f64 / total_s }
    }

    fn draw_arrival(
        &self,
        rng: &mut StdRng,
        catalog: &Catalog,
        entry_kbit: &[f64],
    ) -> Option<Arrival> {
        let lines = &self.scenario.lines;
        let node = *self.users.choose(rng)?;
        let rank = catalog.draw_file(rng);
        let file = &catalog.files[rank];
        let mut holders = file.holders.clone();
        holders.retain(|&holder| holder != node && self.reachability.is_connected(node, holder));
        let get_up_kbit = |holder: usize| lines[holder].up_kbit.min(entry_kbit[holder]);
        let up_kbit: f64 = holders.iter().map(|&holder| get_up_kbit(holder as usize)).sum();
        let down_kbit = lines[node as usize].down_kbit.min(entry_kbit[node as usize]);
        let rate_kbit = (LINE_SHARE * up_kbit.min(down_kbit)).min(1000.0 * self.rate_mbit);
        let size = if file.size == UNFETCHED_SIZE { draw_size(rng) } else { file.size };
        Some(Arrival { node, rank, holders, size, bytes_per_s: 125.0 * rate_kbit })
    }

    /// Removes up to `count` random `searches`, which are sorted, from the first half of the warm-up.
    pub(super) fn remove_searches(
        &self,
        rng: &mut StdRng,
        searches: &mut Vec<Search>,
        count: usize,
    ) {
        let end_s = self.scenario.header.measure_from_s / 2.0;
        let early_count = searches.partition_point(|search| search.at_s < end_s);
        searches[..early_count].shuffle(rng);
        searches.drain(..count.min(early_count));
    }

    /// Returns the uplink of each node's fastest online entry, in kbit/s.
    fn list_entry_uplinks(&self) -> Vec<f64> {
        let get_up_kbit = |entry: NodeId| self.scenario.lines[entry as usize].up_kbit;
        let entries = self.scenario.list_fastest_entries();
        entries.into_iter().map(|entry| entry.map_or(0.0, get_up_kbit)).collect()
    }
}

#[cfg(test)]
mod tests {
    use crate::generate::{Mirrors, Peak};
    use crate::{Id, Scenario};

    fn generate(steady_rate_mbit: Option<f64>) -> Scenario {
        let mirrors = Mirrors::Placed { priority_share: 0.0 };
        Peak { node_count: 2000, fetch_load: 16.0, mirrors, steady_rate_mbit, ..Peak::default() }
            .generate()
    }

    /// Returns the fetches that are running at `t_s` if each gets 1 Mbit/s.
    fn count_running(scenario: &Scenario, t_s: f64) -> f64 {
        let running = scenario.fetches().filter(|fetch| {
            let Id::Number(index) = fetch.file else { unreachable!() };
            let duration_s = scenario.files[index as usize].size as f64 / 125_000.0;
            (fetch.at_s..fetch.at_s + duration_s).contains(&t_s)
        });
        running.count() as f64
    }

    #[test]
    fn running_count_is_level_at_the_assumed_rate() {
        let compute_growth = |rate_mbit| {
            let scenario = generate(rate_mbit);
            count_running(&scenario, 130.0) / count_running(&scenario, 30.0)
        };
        assert!(compute_growth(None) > 3.0);
        assert!((0.97..1.03).contains(&compute_growth(Some(1.0))));
    }

    #[test]
    fn query_rate_and_measured_operations_are_unchanged() {
        let (plain, steady) = (generate(None), generate(Some(10.0)));
        assert!(steady.fetches().count() > plain.fetches().count() + 500);
        assert_eq!(steady.actions.len(), plain.actions.len());
        let index = plain.actions.partition_point(|action| action.at_s() <= 15.0);
        assert!(steady.actions[index..] == plain.actions[index..]);
        assert!(steady.files.starts_with(&plain.files));
    }
}
