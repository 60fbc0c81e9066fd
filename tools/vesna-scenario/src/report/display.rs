//! The printed summary of a report.

use std::collections::HashSet;
use std::fmt::{self, Display, Formatter};

use super::{
    AttemptReport, Distribution, FaultReport, FetchReport, FetchSample, ListeningReport, NodeUsage,
    Ratio, Report, RunningReport,
};

/// The number of rows that the tables of slowest fetches and of faults print.
const ROW_COUNT: usize = 8;

/// The number of seeds that give a 5th percentile enough different networks.
const MIN_SEED_COUNT: usize = 5;

impl Display for Report {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let names: Vec<_> =
            self.scenarios.iter().map(|name| name.escape_debug().to_string()).collect();
        writeln!(f, "{}: {} nodes", names.join(", "), self.node_count)?;
        if let Some(count) = self.placed_copies {
            writeln!(
                f,
                "copies were placed by the generator: {count:.1} for each file, on mirrors"
            )?;
        }
        if self.fetch.rate_mbit.count > 0 {
            let (entry, copy) = (self.online_entry, self.fetch.online_copy);
            writeln!(f, "users with an online entry {entry}; fetches with an online copy {copy}")?;
            writeln!(f, "{}\n{}", self.attempts, self.running)?;
            if names.iter().collect::<HashSet<_>>().len() < MIN_SEED_COUNT {
                writeln!(f, "pool {MIN_SEED_COUNT} seeds before quoting a 5th percentile")?;
            }
            self.fetch.fmt(f)?;
            writeln!(f, "breaks at downloaders {:?}", self.downloader_breaks)?;
            writeln!(f, "breaks at sources    {:?}", self.source_breaks)?;
        }
        if let Some(ListeningReport { first_audio_s, started, stalled, stalled_share }) =
            &self.listening
        {
            writeln!(f, "first audio, s       {first_audio_s}")?;
            let percent = 100.0 * stalled_share;
            writeln!(
                f,
                "playbacks started {started}, stalled {stalled}; stalled time {percent:.2}%"
            )?;
        }
        if self.entry_failover_s.count > 0 {
            let gap = self.entry_failover_s;
            writeln!(f, "entry failover, s    {gap}  max {:.2}", gap.max)?;
        }
        let search = &self.search;
        if search.recall.total > 0 {
            writeln!(f, "recall {}, reachable {}", search.recall, search.reachable_recall)?;
            write!(f, "  by hops:")?;
            search
                .recall_by_hops
                .iter()
                .try_for_each(|(hops, recall)| write!(f, " {hops}: {recall}"))?;
            writeln!(f, "\nsearch latency, s    {}", search.latency_s)?;
        }
        for (group, recall) in &search.recall_by_group {
            writeln!(f, "recall of {} {recall}", group.escape_debug())?;
        }
        let (failed, unknown) = (search.failed_count, search.unknown_result_count);
        writeln!(f, "failed searches {failed}, results with an unknown hash {unknown}")?;
        self.write_timeline(f)?;

        writeln!(f, "nodes, mean / median / max:")?;
        writeln!(f, "  all    {}", self.nodes.all)?;
        for (class, usage) in &self.nodes.by_class {
            writeln!(f, "  {:<6} {usage}", format!("{class:?}").to_lowercase())?;
        }
        let mut faults: Vec<_> = self.faults.iter().collect();
        faults.sort_by(|left, right| left.download_mbit.p5.total_cmp(&right.download_mbit.p5));
        faults.iter().take(ROW_COUNT).try_for_each(|fault| writeln!(f, "{fault}"))
    }
}

impl Report {
    fn write_timeline(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "each 10 s: recall, % ")?;
        for interval in &self.timeline {
            write!(f, " {:>4}", Optional(interval.recall.share.map(|share| 100.0 * share)))?;
        }
        write!(f, "\n      median, Mbit/s ")?;
        for rate in self.timeline.iter().map(|interval| interval.download_mbit) {
            write!(f, " {:>4}", Optional((rate.count > 0).then_some(rate.median)))?;
        }
        write!(f, "\n      running fetches")?;
        self.timeline
            .iter()
            .try_for_each(|interval| write!(f, " {:>4}", interval.running_count))?;
        writeln!(f)
    }
}

impl Display for AttemptReport {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "attempted fetches completed {}, of the decided {}; {} advancing, {} stalled, \
             {} failed, {} without an entry, {} without a copy",
            self.completed,
            self.completed_of_decided,
            self.advancing_count,
            self.stalled_count,
            self.failed_count,
            self.without_entry_count,
            self.without_copy_count,
        )
    }
}

impl Display for RunningReport {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { first_per_node, last_per_node, trend } = self;
        let trend = format!("{trend:?}").to_lowercase();
        write!(f, "running per node {first_per_node:.3}, then {last_per_node:.3}: {trend}")
    }
}

impl Display for FetchReport {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        writeln!(f, "fetch rate, Mbit/s   {}", self.rate_mbit)?;
        writeln!(f, "  with one holder    {}", self.single_holder_rate_mbit)?;
        for (group, rate) in &self.rate_by_group {
            writeln!(f, "  {:<18} {rate}", group.escape_debug().to_string())?;
        }
        writeln!(f, "  from the warm-up   {}", self.warm_up_rate_mbit)?;
        writeln!(f, "  bound              {}", self.bound_mbit)?;
        writeln!(f, "  rate / bound       {}", self.share_of_bound)?;
        writeln!(f, "  search, s          {}", self.search_s)?;
        writeln!(f, "  first byte, s      {}", self.first_byte_s)?;
        writeln!(f, "  ramp-up, s         {}", self.ramp_up_s)?;
        writeln!(f, "  steady, Mbit/s     {}", self.steady_mbit)?;
        writeln!(
            f,
            "completion {}, reachable {}; {} unfinished ({} stalled); {:.3} active per node; {:.1} arrivals/s",
            self.completion,
            self.reachable_completion,
            self.unfinished_count,
            self.stalled_count,
            self.active_per_node,
            self.arrivals_per_s,
        )?;
        self.failures.iter().try_for_each(|(why, count)| writeln!(f, "  {count} failed: {why}"))?;
        writeln!(f, "slowest fetches:")?;
        self.slowest.iter().take(ROW_COUNT).try_for_each(|sample| writeln!(f, "  {sample}"))
    }
}

impl Display for FetchSample {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (op, size_mb) = (self.op.to_string(), self.size as f64 / 1e6);
        write!(f, "op {} {size_mb:.0} MB {:?}", op.escape_debug(), self.outcome)?;
        write!(
            f,
            " {:.2} Mbit/s ({} from hit)",
            self.rate_mbit,
            Optional(self.rate_from_result_mbit)
        )?;
        let phases = [self.search_s, self.first_byte_s, self.ramp_up_s, self.steady_mbit];
        let [search, first_byte, ramp_up, steady] = phases.map(Optional);
        write!(
            f,
            " {search}+{first_byte}+{ramp_up} s then {steady}, {} breaks;",
            self.break_count
        )?;
        let (up, down) = (self.node_up_kbit / 1000.0, self.node_down_kbit / 1000.0);
        write!(
            f,
            " node {} up {up:.1} down {down:.0}; {} holders up",
            self.node, self.holder_count
        )?;
        self.fastest_holders.iter().try_for_each(|(_, kbit)| write!(f, " {:.1}", kbit / 1000.0))
    }
}

impl Display for NodeUsage {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let columns = [
            ("CPU %", self.cpu_percent),
            ("RSS MB", self.peak_rss_mb),
            ("upload Mbit/s", self.upload_mbit),
            ("% of uplink", self.uplink_percent),
        ];
        columns.iter().try_for_each(|(name, values)| {
            write!(f, " {name} {:5.2} / {:5.2} / {:<5.1}", values.mean, values.median, values.max)
        })
    }
}

impl Display for FaultReport {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (fault, rate) = (&self.fault, self.download_mbit);
        write!(f, "{:?} of node {} at {:.0} s:", fault.action, fault.node, fault.at_s)?;
        write!(
            f,
            " median {:.2}, p5 {:.2} Mbit/s, {} breaks,",
            rate.median, rate.p5, self.break_count
        )?;
        write!(f, " moving within 10 s of its end {}", self.resumed)
    }
}

impl Display for Distribution {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { count, p5, median, p95, .. } = self;
        write!(f, "p5 {p5:6.2}  median {median:6.2}  p95 {p95:6.2}  n={count}")
    }
}

impl Display for Ratio {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self.share {
            Some(share) => write!(f, "{:.2}% of {}", 100.0 * share, self.total),
            None => f.write_str("-"),
        }
    }
}

/// A number with one decimal, or none from 100 on, or a dash.
struct Optional(Option<f64>);

impl Display for Optional {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        match self.0 {
            Some(value) => f.pad(&format!("{value:.*}", usize::from(value < 99.95))),
            None => f.pad("-"),
        }
    }
}
