//! Scenarios and histories: what a test network does, and what its users saw.
//!
//! Nothing here depends on the protocol, so one scenario runs against any version, on real
//! processes or in the simulator. `docs/internals/scenarios.md` defines both formats.

mod content;
mod deposits;
mod entries;
pub mod generate;
mod graph;
mod history;
mod jsonl;
mod parse;
mod queue;
mod reachability;
pub mod report;
mod scenario;

pub use content::{Content, EXTENT_LEN};
pub use graph::Graph;
pub use history::{
    FaultPhase, HistoryEvent, NodeStats, StreamCounter, read_history, write_history,
};
pub use jsonl::{FormatError, read_records, write_records};
pub use queue::{DropTailQueue, IP_OVERHEAD};
pub use reachability::Reachability;
pub use report::Report;
pub use scenario::{
    Action, Fault, FaultAction, Fetch, File, Header, Id, Line, LineClass, Link, MAX_FETCH_SEARCHES,
    NodeId, SEARCH_TIMEOUT_S, SETTLED_SHARE, Scenario, Search,
};
