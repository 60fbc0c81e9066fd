//! CPU, memory and traffic per node.

use std::collections::BTreeMap;

use serde::Serialize;

use super::run::Run;
use super::{Distribution, to_mbit};
use crate::{HistoryEvent, Line, LineClass, NodeStats};

/// What the nodes used from time 0 to the end, warm-up included.
#[derive(Clone, Debug, Serialize)]
pub struct NodeReport {
    /// Every node.
    pub all: NodeUsage,
    /// The nodes of each line class.
    pub by_class: BTreeMap<LineClass, NodeUsage>,
}

/// Distributions over a set of nodes.
#[derive(Clone, Debug, Serialize)]
pub struct NodeUsage {
    /// The share of one core.
    pub cpu_percent: Distribution,
    /// The peak resident set, in units of 10^6 bytes.
    pub peak_rss_mb: Distribution,
    /// The mean upload rate, in IP bytes. In a scenario without fetches, it is the search upload.
    pub upload_mbit: Distribution,
    /// The mean upload rate, in percent of the node's uplink.
    pub uplink_percent: Distribution,
    /// The data sent for each second of CPU time.
    pub upload_gbit_per_cpu_s: Distribution,
}

impl NodeReport {
    pub(super) fn build(runs: &[Run<'_>]) -> Self {
        let mut nodes = Vec::new();
        for run in runs {
            nodes.extend(run.history.iter().filter_map(|event| match event {
                HistoryEvent::NodeStats(stats) => {
                    Some((stats, run.scenario.lines.get(stats.node as usize)?))
                }
                _ => None,
            }));
        }
        nodes.sort_by_key(|(_, line)| line.classify());
        let by_class = (nodes.chunk_by(|left, right| left.1.classify() == right.1.classify()))
            .map(|nodes| (nodes[0].1.classify(), NodeUsage::build(nodes)))
            .collect();
        Self { all: NodeUsage::build(&nodes), by_class }
    }
}

impl NodeUsage {
    fn build(nodes: &[(&NodeStats, &Line)]) -> Self {
        let summarize = |get: &dyn Fn(&NodeStats, &Line) -> f64| {
            nodes
                .iter()
                .map(|(stats, line)| get(stats, line))
                .filter(|value| value.is_finite())
                .collect()
        };
        let get_upload = |stats: &NodeStats| to_mbit(stats.sent_bytes as f64, stats.t_s);
        Self {
            cpu_percent: summarize(&|stats, _| 100.0 * stats.cpu_s / stats.t_s),
            peak_rss_mb: summarize(&|stats, _| stats.peak_rss_bytes as f64 / 1e6),
            upload_mbit: summarize(&|stats, _| get_upload(stats)),
            uplink_percent: summarize(&|stats, line| 1e5 * get_upload(stats) / line.up_kbit),
            upload_gbit_per_cpu_s: summarize(&|stats, _| {
                stats.sent_bytes as f64 * 8e-9 / stats.cpu_s
            }),
        }
    }
}
