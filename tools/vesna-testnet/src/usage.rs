//! CPU and memory use of processes and of the machine, from `/proc`.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::time::Instant;

use serde::{Deserialize, Serialize};
use vesna_scenario::NodeId;

use crate::dilation::Dilation;
use crate::line::{Counter, SampledLine};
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
    pub(crate) time_percents: TimePercents,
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

/// How a machine spent its time.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct TimePercents {
    /// The share of all cores in programs.
    pub(crate) user: f64,
    /// The same in the kernel, which mostly sends and receives.
    pub(crate) kernel: f64,
    /// The same while the hypervisor ran something else.
    pub(crate) stolen: f64,
    /// The share of the time in which a thread waited for a core.
    pub(crate) cpu_wait: f64,
    /// The share of the time in which a thread waited for a disk.
    pub(crate) disk_wait: f64,
}

impl MachineReport {
    /// Fills in the transit times from the `lines` of the machine's nodes.
    pub(crate) fn with_transit_times(self, lines: &[SampledLine]) -> Self {
        let sum = |counter| lines.iter().map(|line| line.control.get(counter)).sum::<u64>() as f64;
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
    time: Instant,
    user_ticks: u64,
    kernel_ticks: u64,
    stolen_ticks: u64,
    total_ticks: u64,
    cpu_wait_us: u64,
    disk_wait_us: u64,
    pub(crate) kernel_drop_count: u64,
    pub(crate) harness_cpu_s: f64,
}

impl MachineSample {
    pub(crate) fn read() -> Self {
        let read_row =
            |path, label| parse_row(&fs::read_to_string(path).unwrap_or_default(), label);
        // The columns are user, nice, system, idle, iowait, irq, softirq and steal.
        let ticks = read_row("/proc/stat", "cpu ");
        let sum_ticks = |columns: &[usize]| columns.iter().filter_map(|&id| ticks.get(id)).sum();
        // `total`, in microseconds, is the row's only integer.
        let read_wait_us = |path| read_row(path, "some ").iter().sum();
        Self {
            time: Instant::now(),
            user_ticks: sum_ticks(&[0, 1]),
            kernel_ticks: sum_ticks(&[2, 5, 6]),
            stolen_ticks: sum_ticks(&[7]),
            total_ticks: ticks.iter().take(8).sum(),
            cpu_wait_us: read_wait_us("/proc/pressure/cpu"),
            disk_wait_us: read_wait_us("/proc/pressure/io"),
            // The fifth column is `RcvbufErrors`.
            kernel_drop_count: read_row("/proc/net/snmp", "Udp:").get(4).copied().unwrap_or(0),
            harness_cpu_s: ProcessUsage::read(std::process::id()).unwrap_or_default().cpu_s,
        }
    }

    /// Returns the share of all cores that was not idle since `earlier`.
    pub(crate) fn compute_cpu_percent(&self, earlier: &Self) -> f64 {
        let percents = self.compute_time_percents(earlier);
        percents.user + percents.kernel + percents.stolen
    }

    /// Returns how the time since `earlier` was spent.
    pub(crate) fn compute_time_percents(&self, earlier: &Self) -> TimePercents {
        let get_change = |get: fn(&Self) -> u64| get(self).saturating_sub(get(earlier)) as f64;
        let total_ticks = get_change(|sample| sample.total_ticks).max(1.0);
        let elapsed = (self.time - earlier.time) * Dilation::get().factor.into();
        let elapsed_us = (elapsed.as_micros() as f64).max(1.0);
        TimePercents {
            user: 100.0 * get_change(|sample| sample.user_ticks) / total_ticks,
            kernel: 100.0 * get_change(|sample| sample.kernel_ticks) / total_ticks,
            stolen: 100.0 * get_change(|sample| sample.stolen_ticks) / total_ticks,
            cpu_wait: 100.0 * get_change(|sample| sample.cpu_wait_us) / elapsed_us,
            disk_wait: 100.0 * get_change(|sample| sample.disk_wait_us) / elapsed_us,
        }
    }
}

/// Returns the numbers on the lines of `text` that start with `label`.
fn parse_row(text: &str, label: &str) -> Vec<u64> {
    (text.lines().filter_map(|line| line.strip_prefix(label)))
        .flat_map(|row| row.split([' ', '\t', '=']).filter_map(|field| field.parse().ok()))
        .collect()
}
