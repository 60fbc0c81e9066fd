//! CPU and memory use of processes and of the machine, from `/proc`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use serde::{Deserialize, Serialize};
use vesna_scenario::NodeId;

use crate::line::{Counter, LineControl};
use crate::settling::Settling;

/// What one process has used since it started.
#[derive(Clone, Copy, Default)]
pub(crate) struct ProcessUsage {
    pub(crate) cpu_s: f64,
    pub(crate) peak_rss_bytes: u64,
}

impl ProcessUsage {
    /// Returns `None` if the process has ended.
    pub(crate) fn read(pid: u32) -> Option<Self> {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
        // Fields 14 and 15 are user and system time. Field 2, in parentheses, may contain spaces.
        let fields = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
        let tick_count = fields.map(|field| field.parse::<f64>().ok()).sum::<Option<f64>>()?;
        let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        Some(Self {
            cpu_s: tick_count / rustix::param::clock_ticks_per_second() as f64,
            peak_rss_bytes: 1024 * parse_row(&status, "VmHWM:").first()?,
        })
    }
}

/// The load on one machine between time 0 and the end, which tells whether it limited the run.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct MachineReport {
    pub(crate) host_index: usize,
    pub(crate) nodes: BTreeSet<NodeId>,
    pub(crate) core_count: usize,
    /// The mean share of all cores that was not idle, other programs included.
    pub(crate) cpu_percent: f64,
    /// `cpu_percent` in the busiest second.
    pub(crate) peak_cpu_percent: f64,
    /// The harness's own CPU time, as a share of one core.
    pub(crate) harness_cpu_percent: f64,
    /// The longest time by which a search or fetch began late.
    pub(crate) max_lateness_s: f64,
    /// The mean time above the usual that the real network took to deliver a packet.
    pub(crate) transit_excess_ms: f64,
    /// The mean part of that which could not be deducted from the emulated delay.
    pub(crate) transit_lateness_ms: f64,
    /// Datagrams that the kernel dropped because a socket's buffer was full, in any program.
    pub(crate) kernel_drop_count: u64,
    /// The machine's mirrors at time 0, if the scenario has `settle_s`.
    pub(crate) settling: Option<Settling>,
    /// The nodes' diagnostic counters, summed. They start with each node's last process.
    pub(crate) counters: BTreeMap<String, u64>,
    /// The queries that the nodes flooded in each second, if they were counted.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) query_counts: Vec<u64>,
}

impl MachineReport {
    /// Fills in the transit times from the `lines` of the machine's nodes.
    pub(crate) fn with_transit_times(self, lines: &[LineControl]) -> Self {
        let sum = |counter| lines.iter().map(|line| line.get(counter)).sum::<u64>() as f64;
        let get_mean_ms = |counter| sum(counter) / 1000.0 / sum(Counter::TransitCount).max(1.0);
        Self {
            transit_excess_ms: get_mean_ms(Counter::TransitExcessUs),
            transit_lateness_ms: get_mean_ms(Counter::TransitLatenessUs),
            ..self
        }
    }
}

/// Cumulative counters of the machine and of this process.
#[derive(Clone, Copy)]
pub(crate) struct MachineSample {
    total_ticks: u64,
    idle_ticks: u64,
    pub(crate) kernel_drop_count: u64,
    pub(crate) harness_cpu_s: f64,
}

impl MachineSample {
    pub(crate) fn read() -> Self {
        let read_row =
            |path, label| parse_row(&fs::read_to_string(path).unwrap_or_default(), label);
        // The columns are user, nice, system, idle, iowait, irq, softirq and steal.
        let ticks = read_row("/proc/stat", "cpu ");
        Self {
            total_ticks: ticks.iter().take(8).sum(),
            idle_ticks: ticks.iter().skip(3).take(2).sum(),
            // The fifth column is `RcvbufErrors`.
            kernel_drop_count: read_row("/proc/net/snmp", "Udp:").get(4).copied().unwrap_or(0),
            harness_cpu_s: ProcessUsage::read(std::process::id()).unwrap_or_default().cpu_s,
        }
    }

    /// Returns the share of all cores that was not idle since `earlier`.
    pub(crate) fn compute_cpu_percent(&self, earlier: &Self) -> f64 {
        let total_ticks = self.total_ticks.saturating_sub(earlier.total_ticks);
        let busy_ticks =
            total_ticks.saturating_sub(self.idle_ticks.saturating_sub(earlier.idle_ticks));
        100.0 * busy_ticks as f64 / total_ticks.max(1) as f64
    }
}

/// Returns the numbers on the lines of `text` that start with `label`.
fn parse_row(text: &str, label: &str) -> Vec<u64> {
    (text.lines().filter_map(|line| line.strip_prefix(label)))
        .flat_map(|row| row.split_whitespace().filter_map(|field| field.parse().ok()))
        .collect()
}
