//! The `generate` command.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use clap::{Args, ValueEnum, value_parser};
use vesna_scenario::generate::{
    Benchmark, Burst, Incident, LineMix, Mirrors, Outage, Peak, build_busy_relay, build_idle_hops,
    build_line_faults, build_route_age, build_slow_hop, build_unshaped_relay,
};
use vesna_scenario::{EXTENT_LEN, Scenario};

use crate::merge::create_output;

#[derive(Clone, Copy, ValueEnum)]
enum Preset {
    /// The reference peak on mixed lines
    Peak,
    /// The peak with a random half of the nodes offline
    Evening,
    /// Slow lines, with a fifth of the fetches
    SlowLines,
    /// The peak without fetches
    SearchesOnly,
    /// The peak with a twentieth of the nodes leaving each minute
    Churn,
    /// The peak with each of the eight faults, once for every 100 nodes
    Faults,
    /// The peak with every node restarted in turn
    RollingRestart,
    /// Four times the peak's searches during the first third of the measured time
    Overload,
    /// One member's six nodes add 1,200 searches/s during the first third of the measured time
    Flooder,
    /// 30% of the nodes fetch a new recording from one 10 Mbit/s holder, during the peak's searches
    FlashCrowd,
    /// The peak, with searches for three series of 300 episodes on 1, 9 and 50 holders
    Series,
    /// The peak's searches, with one 20 Mbit/s relay between all searchers and all holders
    Bottleneck,
    /// The peak, with the active entries of running downloads killed
    EntryFailure,
    /// The peak, with the busiest entries and mirror nodes killed
    BusiestLost,
    /// 5, 20 and 200 MB across 7 idle hops
    IdleHops,
    /// Fast circuits through a relay whose slow hop carries many others
    SlowHop,
    /// Key rotation and restart of a relay with many circuits
    BusyRelay,
    /// One relay on lines that limit nothing
    UnshapedRelay,
    /// Each fault at the downloader, a relay and the source of a download with one known path
    LineFaults,
    /// Routes that are used 10 minutes after their search, and a download that outlives its keys
    RouteAge,
    /// Benchmark: 600 slow lines
    BenchSlowLines,
    /// Benchmark: a random half of 1,600 nodes
    BenchEvening,
    /// Benchmark: 250 nodes with placed copies
    BenchCopies,
    /// Benchmark: 300 nodes, with 1,600 searches/s and a crowd for one new recording
    BenchNews,
    /// Benchmark: 300 nodes, with a crowd for one new recording of which a fifth shares it
    BenchSharedNews,
    /// Benchmark: 250 nodes, with mobile lines cut and other uplinks at a quarter for 90 s
    BenchShutdown,
    /// Benchmark: bench-slow-lines for 600 s, with the fetches of the first half measured
    BenchSlowLinesLong,
    /// Benchmark: bench-evening for 600 s, with the fetches of the first half measured
    BenchEveningLong,
    /// Benchmark: bench-copies for 600 s, with the fetches of the first half measured
    BenchCopiesLong,
}

/// Long enough for a backlog to build up at a holder whose requests exceed its uplink.
const LONG_DURATION_S: u32 = 600;

/// What a preset uses unless an option replaces it.
struct Defaults {
    node_count: u32,
    duration_s: u32,
    mirrors: MirrorMode,
    priority_share: f64,
}

impl Preset {
    /// Returns the preset that this one extends to [`LONG_DURATION_S`], if any.
    fn get_short_preset(self) -> Option<Self> {
        match self {
            Self::BenchSlowLinesLong => Some(Self::BenchSlowLines),
            Self::BenchEveningLong => Some(Self::BenchEvening),
            Self::BenchCopiesLong => Some(Self::BenchCopies),
            _ => None,
        }
    }

    fn get_defaults(self) -> Defaults {
        if let Some(short_preset) = self.get_short_preset() {
            return Defaults { duration_s: LONG_DURATION_S, ..short_preset.get_defaults() };
        }
        let (node_count, duration_s) = match self {
            Self::BenchSlowLines => (600, 130),
            Self::BenchEvening => (1600, 110),
            Self::BenchCopies => (250, 130),
            Self::BenchNews => (300, 80),
            Self::BenchSharedNews => (300, 150),
            Self::BenchShutdown => (250, 190),
            _ => (200, 150),
        };
        let mirrors =
            if matches!(self, Self::BenchCopies) { MirrorMode::Placed } else { MirrorMode::Off };
        let priority_share = if self.get_assumed_rate_mbit().is_some() { 0.01 } else { 0.0 };
        Defaults { node_count, duration_s, mirrors, priority_share }
    }

    /// Returns a benchmark's `Benchmark::assumed_rate_mbit`: 80% of its network's target median.
    /// These rates define the load, so they do not follow the node's.
    fn get_assumed_rate_mbit(self) -> Option<f64> {
        match self {
            Self::BenchSlowLines | Self::BenchSlowLinesLong => Some(0.9),
            Self::BenchEvening | Self::BenchEveningLong => Some(4.0),
            Self::BenchCopies | Self::BenchCopiesLong => Some(9.6),
            Self::BenchNews | Self::BenchSharedNews | Self::BenchShutdown => Some(8.0),
            _ => None,
        }
    }
}

#[derive(Clone, Copy, ValueEnum)]
enum MirrorMode {
    /// No node runs a mirror
    Off,
    /// They have a quota, and replicate by the protocol before time 0
    Replicated,
    /// The generator moves their clients' files to them, as deposits do
    Deposited,
    /// The generator fills their quotas as a catalog would, and the report says so
    Placed,
}

#[derive(Args)]
pub(crate) struct GenerateArgs {
    preset: Preset,
    /// The file to write, instead of standard output
    #[arg(long, short)]
    output: Option<PathBuf>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The size of the network, in the presets that are based on the peak [default: 200, or the
    /// benchmark's]
    #[arg(long, value_parser = value_parser!(u32).range(2..=400_000))]
    nodes: Option<u32>,
    /// The length of the run, in those presets [default: 150, or the benchmark's]
    #[arg(long, value_parser = value_parser!(u32).range(1..=86_400))]
    duration_s: Option<u32>,
    /// The length of the warm-up, in those presets
    #[arg(long, default_value_t = 30)]
    measure_from_s: u32,
    /// Multiplies searches and fetches, in those presets; in a benchmark, only the searches
    #[arg(long, default_value_t = 1.0)]
    load: f64,
    /// Multiplies fetches only, in those presets
    #[arg(long, default_value_t = 1.0)]
    fetch_load: f64,
    /// Starts in the steady state: adds to the warm-up the fetches that would still be running
    /// after an hour of arrivals, if those on fast lines got this rate. A benchmark has its own
    #[arg(long)]
    steady_rate_mbit: Option<f64>,
    /// Takes a random half of the nodes offline, in the presets that are based on the peak
    #[arg(long)]
    evening: bool,
    /// The share of the searches that match nearly every library, in those presets
    #[arg(long, default_value_t = Peak::default().broad_share)]
    broad_share: f64,
    /// How half of the fiber nodes get copies, in those presets [default: off; placed in
    /// bench-copies]
    #[arg(long, value_enum)]
    mirrors: Option<MirrorMode>,
    /// The share of the files to which `--mirrors placed` gives priority [default: 0; 0.01 in a
    /// benchmark]
    #[arg(long)]
    priority_share: Option<f64>,
    /// Keeps the mirror nodes online in the evening
    #[arg(long)]
    mirrors_stay_online: bool,
    /// Makes the mirror nodes serve their completed downloads
    #[arg(long)]
    mirrors_share_downloads: bool,
    /// Gives each fiber node this many more fiber friends, in those presets
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u8).range(..=12))]
    extra_fiber_friends: u8,
    /// Keeps only this many of each node's entries, the fastest, in those presets
    #[arg(long, value_parser = value_parser!(u8).range(1..))]
    max_entries: Option<u8>,
    /// The most time that `--mirrors replicated` gets before time 0
    #[arg(long, default_value_t = 600)]
    settle_s: u32,
    /// Gives each node two random friends as entries, in those presets
    #[arg(long)]
    arbitrary_entries: bool,
    /// Gives the files that nobody fetches the sizes of recordings, for the simulator
    #[arg(long)]
    true_sizes: bool,
    /// Makes the files sparse: of each run of this many 4 KiB blocks, all but the first are zero
    #[arg(long, value_name = "BLOCKS", value_parser = value_parser!(u64).range(2..=65_536))]
    sparse: Option<u64>,
    /// Plays each fetched file at this bit rate while it arrives, and reports the first audio
    #[arg(long, value_parser = value_parser!(u32).range(1..=1_000_000))]
    listen_kbit: Option<u32>,
    /// The number of circuits in slow-hop and busy-relay
    #[arg(long, default_value_t = 2000, value_parser = value_parser!(u32).range(..=100_000))]
    circuits: u32,
}

impl GenerateArgs {
    pub(crate) fn write_scenario(&self) -> Result<()> {
        ensure!(
            self.measure_from_s < self.duration_s.unwrap_or(self.preset.get_defaults().duration_s),
            "--measure-from-s must be below --duration-s"
        );
        ensure!(
            [self.load, self.fetch_load].iter().all(|load| (0.0..=16.0).contains(load)),
            "--load and --fetch-load must be between 0 and 16"
        );
        ensure!((0.0..=0.6).contains(&self.broad_share), "--broad-share must be between 0 and 0.6");
        ensure!(
            self.priority_share.is_none_or(|share| (0.0..=1.0).contains(&share)),
            "--priority-share must be between 0 and 1"
        );
        ensure!(
            self.steady_rate_mbit
                .is_none_or(|rate_mbit| rate_mbit >= 0.1 && self.measure_from_s > 0),
            "--steady-rate-mbit must be at least 0.1, and needs --measure-from-s above 0"
        );
        let mut scenario = self.build_scenario();
        scenario.header.sparse_stride = self.sparse.map(|block_count| block_count * EXTENT_LEN);
        scenario.header.listen_kbit = self.listen_kbit.map(f64::from);
        match &self.output {
            Some(path) => scenario.write(create_output(path)?)?,
            None => scenario.write(std::io::BufWriter::new(std::io::stdout().lock()))?,
        }
        // The process ends now, and freeing 3 million files takes a second.
        std::mem::forget(scenario);
        Ok(())
    }

    fn build_scenario(&self) -> Scenario {
        let reference = Peak::default();
        let defaults = self.preset.get_defaults();
        let node_count = self.nodes.unwrap_or(defaults.node_count);
        let priority_share = self.priority_share.unwrap_or(defaults.priority_share);
        let is_evening = self.evening
            || matches!(
                self.preset,
                Preset::Evening | Preset::BenchEvening | Preset::BenchEveningLong
            );
        let mut peak = Peak {
            seed: self.seed,
            node_count,
            duration_s: self.duration_s.unwrap_or(defaults.duration_s).into(),
            measure_from_s: self.measure_from_s.into(),
            searches_per_s: reference.searches_per_s * self.load,
            fetch_load: self.load * self.fetch_load,
            steady_rate_mbit: self.steady_rate_mbit,
            offline_share: if is_evening { 0.5 } else { 0.0 },
            keeps_mirrors_online: self.mirrors_stay_online,
            mirrors_share_downloads: self.mirrors_share_downloads,
            extra_fiber_friend_count: self.extra_fiber_friends.into(),
            max_entry_count: self.max_entries.map_or(reference.max_entry_count, usize::from),
            broad_share: self.broad_share,
            mirrors: match self.mirrors.unwrap_or(defaults.mirrors) {
                MirrorMode::Off => Mirrors::Off,
                MirrorMode::Replicated => Mirrors::Replicated { settle_s: self.settle_s.into() },
                MirrorMode::Deposited => Mirrors::Deposited,
                MirrorMode::Placed => Mirrors::Placed { priority_share },
            },
            has_arbitrary_entries: self.arbitrary_entries,
            has_true_sizes: self.true_sizes,
            ..reference
        };
        let burst = Burst {
            from_s: peak.measure_from_s,
            until_s: peak.measure_from_s + (peak.duration_s - peak.measure_from_s) / 3.0,
            searches_per_s: 3.0 * peak.searches_per_s,
            flooder_count: 0,
            timeout_s: None,
        };
        let mut incident = None;
        match self.preset {
            Preset::Peak | Preset::Evening | Preset::BenchEvening | Preset::BenchCopies => {}
            Preset::BenchEveningLong | Preset::BenchCopiesLong => {}
            Preset::BenchSlowLines | Preset::BenchSlowLinesLong => peak.line_mix = LineMix::Slow,
            Preset::BenchNews => incident = Some(Incident::BreakingNews),
            Preset::BenchSharedNews => incident = Some(Incident::SharedBreakingNews),
            Preset::BenchShutdown => incident = Some(Incident::MobileShutdown),
            Preset::SlowLines => {
                peak.line_mix = LineMix::Slow;
                peak.fetch_load /= 5.0;
            }
            Preset::SearchesOnly => peak.fetch_load = 0.0,
            Preset::Churn => peak.churn_per_minute = 0.05,
            Preset::Faults => {
                peak.faults_per_action = node_count.div_ceil(if is_evening { 200 } else { 100 })
            }
            Preset::RollingRestart => peak.has_rolling_restart = true,
            Preset::Overload => peak.burst = Some(burst),
            // A node's proof of work pays for about 240 queries a second, and its API has 1,024 connections.
            Preset::Flooder => {
                peak.burst = Some(Burst { flooder_count: 6, timeout_s: Some(2.0), ..burst })
            }
            Preset::FlashCrowd => (peak.flash_crowd_share, peak.fetch_load) = (0.3, 0.0),
            Preset::Series => peak.has_series = true,
            Preset::Bottleneck => (peak.has_bottleneck, peak.fetch_load) = (true, 0.0),
            Preset::EntryFailure => peak.outage = Some(Outage::ActiveEntries),
            Preset::BusiestLost => peak.outage = Some(Outage::BusiestNodes),
            Preset::IdleHops => return build_idle_hops(),
            Preset::SlowHop => return build_slow_hop(self.circuits as usize),
            Preset::BusyRelay => return build_busy_relay(self.circuits as usize),
            Preset::LineFaults => return build_line_faults(),
            Preset::RouteAge => return build_route_age(),
            Preset::UnshapedRelay => return build_unshaped_relay(),
        }
        let mut scenario = match self.preset.get_assumed_rate_mbit() {
            Some(rate_mbit) => {
                let peak = Peak { fetch_load: self.fetch_load, ..peak };
                let assumed_rate_mbit = self.steady_rate_mbit.unwrap_or(rate_mbit);
                Benchmark { peak, assumed_rate_mbit, incident }.generate()
            }
            None => peak.generate(),
        };
        if self.preset.get_short_preset().is_some() {
            // A fetch that is cut off counts at its rate so far, which omits a growing backlog.
            let header = &mut scenario.header;
            header.measure_fetches_until_s =
                Some((header.duration_s / 2.0).max(header.measure_from_s));
        }
        if let Some(preset) = self.preset.to_possible_value() {
            let suffix = if self.evening { "-evening" } else { "" };
            scenario.header.name =
                format!("{}{suffix}-{node_count}-seed-{}", preset.get_name(), self.seed);
        }
        scenario
    }
}
