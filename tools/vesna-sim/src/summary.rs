//! The figures that only a simulator sees.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;
use vesna_scenario::LineClass;
use vesna_scenario::report::Distribution;

use crate::{MessageKind, Network, Node, Traffic};

/// The traffic of a network since the last [`Network::reset_traffic`].
#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    /// All nodes together.
    pub all: UplinkUsage,
    /// The nodes of each class of line.
    pub by_class: BTreeMap<LineClass, UplinkUsage>,
    /// The share of hits that crossed each number of links, from 1 up.
    pub hit_route_lengths: Vec<f64>,
    /// The share of data cells that crossed each number of links, from 1 up.
    pub data_route_lengths: Vec<f64>,
    /// The cells of each kind that endpoints sent per second, in the whole network.
    pub cells_per_s: BTreeMap<MessageKind, f64>,
    /// The chunks that downloaders stored per second. Other data cells were dropped or duplicates.
    pub stored_chunks_per_s: f64,
    /// The sum over running nodes of each counter of [`vesna_proto::Stats`], warm-up included.
    pub counters: BTreeMap<String, u64>,
}

/// What a group of nodes sent. Rates count IP bytes.
#[derive(Clone, Debug, Serialize)]
pub struct UplinkUsage {
    /// The mean rate of each kind of message.
    pub mean_mbit: BTreeMap<MessageKind, f64>,
    /// The rate of batches and hits.
    pub search_mbit: Distribution,
    /// The rate of batches and hits, in percent of the uplink.
    pub search_percent: Distribution,
    /// The share of the line in use.
    pub uplink_percent: Distribution,
    /// The mean rate of offers.
    pub offers_per_s: f64,
    /// The mean rate of queries.
    pub queries_per_s: f64,
    /// The mean rate of wake-ups.
    pub iterations_per_s: f64,
}

impl Summary {
    /// Summarizes `network` at its current time.
    pub fn build(network: &Network) -> Self {
        let duration_s = network.get_traffic_duration().as_secs_f64();
        let nodes: Vec<&Node> = network.nodes().iter().filter(|node| !node.is_offline()).collect();
        let mut classes: BTreeMap<LineClass, Vec<&Node>> = BTreeMap::new();
        let mut counters = BTreeMap::new();
        for &node in &nodes {
            classes.entry(node.line().classify()).or_default().push(node);
            let stats = node.protocol().map(|protocol| serde_json::json!(protocol.get_stats()));
            for (name, value) in stats.iter().filter_map(|stats| stats.as_object()).flatten() {
                *counters.entry(name.clone()).or_default() += value.as_u64().unwrap_or(0);
            }
        }
        let count_at_hop = |kind: MessageKind, hop: usize| -> f64 {
            let counts = nodes.iter().map(|node| &node.traffic().counts_by_hop[kind as usize]);
            counts.filter_map(|counts| counts.get(hop)).copied().map(f64::from).sum()
        };
        // A cell that left as one hop and not as the next has arrived, or was dropped.
        let list_route_lengths = |kind| {
            let counts = (1..).map(|hop| count_at_hop(kind, hop)).take_while(|&count| count > 0.0);
            let counts: Vec<f64> = counts.chain([0.0]).collect();
            counts.windows(2).map(|pair| (pair[0] - pair[1]) / counts[0]).collect()
        };
        let stored_count: u64 = nodes.iter().map(|node| node.disk().written_count).sum();
        Self {
            all: UplinkUsage::build(&nodes, duration_s),
            by_class: (classes.into_iter())
                .map(|(class, nodes)| (class, UplinkUsage::build(&nodes, duration_s)))
                .collect(),
            hit_route_lengths: list_route_lengths(MessageKind::Hit),
            data_route_lengths: list_route_lengths(MessageKind::Data),
            cells_per_s: (MessageKind::ALL.into_iter())
                .filter(|&kind| kind < MessageKind::Batch)
                .map(|kind| (kind, count_at_hop(kind, 1) / duration_s))
                .collect(),
            stored_chunks_per_s: stored_count as f64 / duration_s,
            counters,
        }
    }
}

impl UplinkUsage {
    fn build(nodes: &[&Node], duration_s: f64) -> Self {
        let compute_mean_rate = |count: &dyn Fn(&Traffic) -> u64| {
            let sum: u64 = nodes.iter().map(|node| count(node.traffic())).sum();
            sum as f64 / nodes.len() as f64 / duration_s
        };
        let compute_mbit = |bytes: u64| bytes as f64 * 8e-6 / duration_s;
        let list_percent = |count: fn(&Traffic) -> u64| {
            let get_percent =
                |node: &Node| compute_mbit(count(node.traffic())) * 1e5 / node.line().up_kbit;
            nodes.iter().copied().map(get_percent).collect()
        };
        Self {
            mean_mbit: (MessageKind::ALL.into_iter())
                .map(|kind| {
                    (kind, compute_mean_rate(&|traffic| traffic.sent_bytes[kind as usize]) * 8e-6)
                })
                .collect(),
            search_mbit: (nodes.iter())
                .map(|node| compute_mbit(node.traffic().count_search_bytes()))
                .collect(),
            search_percent: list_percent(Traffic::count_search_bytes),
            uplink_percent: list_percent(Traffic::count_sent_bytes),
            offers_per_s: compute_mean_rate(&|traffic| traffic.offer_count),
            queries_per_s: compute_mean_rate(&|traffic| traffic.query_count),
            iterations_per_s: compute_mean_rate(&|traffic| traffic.iteration_count),
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:8}", "Mbit/s")?;
        MessageKind::ALL
            .iter()
            .try_for_each(|kind| write!(formatter, "{:>8}", format!("{kind:?}")))?;
        writeln!(formatter, " | search  max % | uplink %  p95 | offers/s queries/s iter./s")?;
        let classes = self.by_class.iter().map(|(class, usage)| (format!("{class:?}"), usage));
        for (name, usage) in classes.chain([("All".to_owned(), &self.all)]) {
            write!(formatter, "{name:8}")?;
            usage.mean_mbit.values().try_for_each(|mbit| write!(formatter, "{mbit:8.3}"))?;
            writeln!(
                formatter,
                " | {:6.3} {:6.1} | {:8.1} {:4.0} | {:8.0} {:9.0} {:7.0}",
                usage.search_mbit.mean,
                usage.search_percent.max,
                usage.uplink_percent.mean,
                usage.uplink_percent.p95,
                usage.offers_per_s,
                usage.queries_per_s,
                usage.iterations_per_s,
            )?;
        }
        for (name, shares) in [("hit", &self.hit_route_lengths), ("data", &self.data_route_lengths)]
        {
            if shares.is_empty() {
                continue;
            }
            let mean: f64 = (1..).zip(shares).map(|(hops, share)| f64::from(hops) * share).sum();
            write!(formatter, "{name} routes: mean {mean:.1} hops; % from 1 hop up:")?;
            shares.iter().try_for_each(|share| write!(formatter, " {:.1}", share * 100.0))?;
            writeln!(formatter)?;
        }
        write!(formatter, "cells/s:")?;
        self.cells_per_s
            .iter()
            .try_for_each(|(kind, rate)| write!(formatter, " {kind:?} {rate:.0}"))?;
        write!(formatter, "; stored chunks/s: {:.0}\ncounters:", self.stored_chunks_per_s)?;
        self.counters.iter().try_for_each(|(name, sum)| write!(formatter, " {name}={sum}"))
    }
}
