//! The records of a history. `t_s` is on the scenario's clock, and `op` is an operation's `id`.

use std::collections::BTreeMap;
use std::io::{self, BufRead, Write};

use serde::{Deserialize, Serialize};

use crate::{FaultAction, FormatError, Id, NodeId, read_records, write_records};

/// Something that a user of the network saw.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
#[expect(missing_docs, reason = "the variants' comments describe their fields")]
pub enum HistoryEvent {
    /// A search or fetch began.
    Issued { op: Id, t_s: f64 },
    /// The operation saw `file` for the first time. `None` is a hash that no file has.
    Result { op: Id, t_s: f64, file: Option<Id> },
    /// Recorded at the first verified chunk, then about once a second.
    Progress { op: Id, t_s: f64, verified_bytes: u64 },
    /// The fetch's stream has given the first `streamed_bytes` of the file. See [`StreamCounter`].
    Streamed { op: Id, t_s: f64, streamed_bytes: u64 },
    /// `node` reported a broken circuit. `op` is `None` at a source.
    CircuitBroken { op: Option<Id>, node: NodeId, t_s: f64, reason: String },
    /// The file was delivered. `blake3` is the hexadecimal hash of what is on disk.
    Completed { op: Id, t_s: f64, blake3: String },
    /// The operation gave up, or could not be issued.
    Failed { op: Id, t_s: f64, reason: String },
    /// The fetch was still running when the scenario ended.
    Unfinished { op: Id, t_s: f64, verified_bytes: u64 },
    /// A fault began or ended.
    Fault { t_s: f64, action: FaultAction, node: NodeId, phase: FaultPhase },
    /// A node's process ended without being told to, or with an error.
    Crashed { node: NodeId, t_s: f64 },
    /// At the end, a download directory holds a file whose content its node did not fetch.
    StrayFile { node: NodeId, t_s: f64, name: String },
    /// The diagnostic counters of the scenario's `sampled_node`.
    Counters { node: NodeId, t_s: f64, counters: BTreeMap<String, u64> },
    /// Recorded once for each node, at the end.
    NodeStats(NodeStats),
}

impl HistoryEvent {
    /// Returns the operation that the event belongs to.
    pub fn op(&self) -> Option<&Id> {
        match self {
            Self::Issued { op, .. }
            | Self::Result { op, .. }
            | Self::Progress { op, .. }
            | Self::Streamed { op, .. }
            | Self::Completed { op, .. }
            | Self::Failed { op, .. }
            | Self::Unfinished { op, .. } => Some(op),
            Self::CircuitBroken { op, .. } => op.as_ref(),
            Self::Fault { .. }
            | Self::Crashed { .. }
            | Self::StrayFile { .. }
            | Self::Counters { .. }
            | Self::NodeStats(_) => None,
        }
    }

    /// Returns the time of the event.
    pub fn t_s(&self) -> f64 {
        match self {
            Self::Issued { t_s, .. }
            | Self::Result { t_s, .. }
            | Self::Progress { t_s, .. }
            | Self::Streamed { t_s, .. }
            | Self::CircuitBroken { t_s, .. }
            | Self::Completed { t_s, .. }
            | Self::Failed { t_s, .. }
            | Self::Unfinished { t_s, .. }
            | Self::Fault { t_s, .. }
            | Self::Crashed { t_s, .. }
            | Self::StrayFile { t_s, .. }
            | Self::Counters { t_s, .. }
            | Self::NodeStats(NodeStats { t_s, .. }) => *t_s,
        }
    }

    /// Returns the time of the event for changing it.
    pub fn t_s_mut(&mut self) -> &mut f64 {
        match self {
            Self::Issued { t_s, .. }
            | Self::Result { t_s, .. }
            | Self::Progress { t_s, .. }
            | Self::Streamed { t_s, .. }
            | Self::CircuitBroken { t_s, .. }
            | Self::Completed { t_s, .. }
            | Self::Failed { t_s, .. }
            | Self::Unfinished { t_s, .. }
            | Self::Fault { t_s, .. }
            | Self::Crashed { t_s, .. }
            | Self::StrayFile { t_s, .. }
            | Self::Counters { t_s, .. }
            | Self::NodeStats(NodeStats { t_s, .. }) => t_s,
        }
    }
}

/// Selects the figures of a stream that become [`HistoryEvent::Streamed`].
///
/// Each exceeds the last by 1/64. So the first megabyte has every chunk, and a large file few events.
#[derive(Clone, Copy, Debug, Default)]
pub struct StreamCounter {
    recorded_bytes: u64,
}

impl StreamCounter {
    /// Returns whether `streamed_bytes` is to be recorded.
    pub fn advance_to(&mut self, streamed_bytes: u64) -> bool {
        let is_recorded = streamed_bytes > self.recorded_bytes + self.recorded_bytes / 64;
        if is_recorded {
            self.recorded_bytes = streamed_bytes;
        }
        is_recorded
    }
}

/// One end of a fault's duration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the names describe the variants")]
pub enum FaultPhase {
    Begin,
    End,
}

/// What a node used since time 0, summed over its restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeStats {
    /// The node.
    pub node: NodeId,
    /// The time of the measurement.
    pub t_s: f64,
    /// User and system time.
    pub cpu_s: f64,
    /// The largest resident set of any of the node's processes.
    pub peak_rss_bytes: u64,
    /// IP bytes handed to the line.
    pub sent_bytes: u64,
    /// IP bytes that the line delivered.
    pub received_bytes: u64,
}

/// Reads a history.
pub fn read_history(reader: impl BufRead) -> Result<Vec<HistoryEvent>, FormatError> {
    let mut events = Vec::new();
    read_records(reader, |event| {
        events.push(event);
        Ok(())
    })?;
    Ok(events)
}

/// Writes a history.
pub fn write_history(writer: impl Write, events: &[HistoryEvent]) -> io::Result<()> {
    write_records(writer, events)
}
