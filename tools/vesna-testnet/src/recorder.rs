//! The scenario's clock, and the file in which one machine records what its nodes' users saw.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, OnceLock, PoisonError};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use vesna_node::ContentHash;
use vesna_scenario::{HistoryEvent, Id};

use crate::line::LineLoad;
use crate::usage::MachineReport;

/// A line of a shard's output.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Record {
    Event(HistoryEvent),
    /// A `result` event before its hash is resolved: only the holder's machine knows the hash of a
    /// large file.
    Hit {
        op: Id,
        t_s: f64,
        hash: HashPrefix,
    },
    FileHash {
        file: Id,
        hash: ContentHash,
    },
    /// Something that casts doubt on the run, such as a node that crashed.
    Warning(String),
    Machine(MachineReport),
    LineLoad(LineLoad),
}

/// The first 64 bits of a file's hash. Whole hashes of broad searches' results would be most of a
/// shard's compressed output.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct HashPrefix(u64);

impl From<ContentHash> for HashPrefix {
    fn from(hash: ContentHash) -> Self {
        Self(u64::from_be_bytes(std::array::from_fn(|index| hash.0[index])))
    }
}

/// Appends records to a file. Only whole lines are written, so a killed shard leaves valid output.
pub(crate) struct Recorder {
    file: File,
    pending: Mutex<Vec<u8>>,
    time_zero: OnceLock<Instant>,
    max_lateness_ms: AtomicU64,
    pub(crate) duration_s: f64,
}

impl Recorder {
    pub(crate) fn open(path: &Path, duration_s: f64) -> io::Result<Self> {
        let file = File::options().create(true).append(true).open(path)?;
        let (pending, time_zero, max_lateness_ms) = Default::default();
        Ok(Self { file, pending, time_zero, max_lateness_ms, duration_s })
    }

    /// Starts the scenario's clock. It is monotonic, so steps of the wall clock do not move it.
    pub(crate) fn start_clock(&self, time_zero: Instant) {
        self.time_zero.get_or_init(|| time_zero);
    }

    /// Returns the time on the scenario's clock to a millisecond, or 0 before it starts.
    pub(crate) fn get_time_s(&self) -> f64 {
        self.time_zero.get().map_or(0.0, |zero| zero.elapsed().as_millis() as f64 / 1000.0)
    }

    /// Converts a time on the scenario's clock.
    pub(crate) fn to_instant(&self, t_s: f64) -> Instant {
        self.time_zero.get().copied().unwrap_or_else(Instant::now) + Duration::from_secs_f64(t_s)
    }

    pub(crate) fn record(&self, record: &Record) {
        let mut pending = self.pending.lock().unwrap_or_else(PoisonError::into_inner);
        serde_json::to_writer(&mut *pending, record).expect("records have only string keys");
        pending.push(b'\n');
    }

    /// Records the event that `build_event` makes from the current time.
    pub(crate) fn record_event(&self, build_event: impl FnOnce(f64) -> HistoryEvent) {
        self.record(&Record::Event(build_event(self.get_time_s())));
    }

    /// Records that the operation `op`, which was due at `at_s`, begins now.
    pub(crate) fn record_issue(&self, op: &Id, at_s: f64) {
        let t_s = self.get_time_s();
        self.max_lateness_ms.fetch_max(((t_s - at_s) * 1000.0) as u64, Relaxed);
        self.record(&Record::Event(HistoryEvent::Issued { op: op.clone(), t_s }));
    }

    /// Returns the longest time by which an operation began late.
    pub(crate) fn get_max_lateness_s(&self) -> f64 {
        self.max_lateness_ms.load(Relaxed) as f64 / 1000.0
    }

    pub(crate) fn warn(&self, message: String) {
        self.record(&Record::Warning(format!("at {:.1} s: {message}", self.get_time_s())));
    }

    pub(crate) fn flush(&self) -> io::Result<()> {
        let lines =
            std::mem::take(&mut *self.pending.lock().unwrap_or_else(PoisonError::into_inner));
        (&self.file).write_all(&lines)
    }
}
