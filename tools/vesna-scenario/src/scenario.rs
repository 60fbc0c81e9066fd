//! The records of a scenario.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, de};

use crate::Content;

/// The time within which a result counts for recall, and after which a fetch searches again.
pub const SEARCH_TIMEOUT_S: f64 = 10.0;

/// The number of searches that a fetch issues before it fails: the first and two repeats.
pub const MAX_FETCH_SEARCHES: u32 = 3;

/// Replication has settled when this share of the mirrors is idle.
pub const SETTLED_SHARE: f64 = 0.99;

/// The index of a node in [`Scenario::lines`].
pub type NodeId = u32;

/// A network and everything that its users do.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Scenario {
    /// The name and the time limits.
    pub header: Header,
    /// The access line of each node.
    pub lines: Vec<Line>,
    /// The entries of the nodes that name theirs. [`Scenario::list_entries`] has every node's.
    pub entries: BTreeMap<NodeId, Vec<NodeId>>,
    /// The quota of each node that runs a mirror.
    pub mirror_bytes: BTreeMap<NodeId, u64>,
    /// The nodes that run only before time 0.
    pub offline_nodes: BTreeSet<NodeId>,
    /// The nodes that serve their completed downloads.
    pub download_sharers: BTreeSet<NodeId>,
    /// The friendships. None is listed twice.
    pub links: Vec<Link>,
    /// The shared files.
    pub files: Vec<File>,
    /// The files that the mirrors' catalog does not list.
    pub unlisted_files: BTreeSet<Id>,
    /// Searches, fetches and faults, sorted by time.
    pub actions: Vec<Action>,
}

impl Scenario {
    /// Returns whether `node` runs at all. An offline node does so only while mirrors settle.
    pub fn is_started(&self, node: NodeId) -> bool {
        self.header.settle_s.is_some() || !self.offline_nodes.contains(&node)
    }

    /// Returns the nodes that run after time 0.
    pub fn list_online_nodes(&self) -> impl Iterator<Item = NodeId> {
        (0..self.lines.len() as NodeId).filter(|node| !self.offline_nodes.contains(node))
    }

    /// Returns the bytes of `file`.
    pub fn get_content(&self, file: &File) -> Content {
        Content { id: file.id.clone(), size: file.size, sparse_stride: self.header.sparse_stride }
    }

    /// Returns the mirror that maintains the catalog of the listed files: the first that is online.
    pub fn find_maintainer(&self) -> Option<NodeId> {
        self.mirror_bytes.keys().copied().min_by_key(|node| self.offline_nodes.contains(node))
    }

    /// Returns the searches, sorted by time.
    pub fn searches(&self) -> impl Iterator<Item = &Search> {
        self.actions.iter().filter_map(|action| match action {
            Action::Search(search) => Some(search),
            _ => None,
        })
    }

    /// Returns the fetches, sorted by time.
    pub fn fetches(&self) -> impl Iterator<Item = &Fetch> {
        self.actions.iter().filter_map(|action| match action {
            Action::Fetch(fetch) => Some(fetch),
            _ => None,
        })
    }

    /// Returns the faults, sorted by time.
    pub fn faults(&self) -> impl Iterator<Item = &Fault> {
        self.actions.iter().filter_map(|action| match action {
            Action::Fault(fault) => Some(fault),
            _ => None,
        })
    }
}

/// The first record of a scenario.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Header {
    /// A label for reports.
    pub name: String,
    /// The time at which the run stops.
    pub duration_s: f64,
    /// Operations issued before this time are warm-up.
    #[serde(default)]
    pub measure_from_s: f64,
    /// Fetches issued from this time on are only load: they have too little time for a rate.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub measure_fetches_until_s: Option<f64>,
    /// The most time that mirrors get to replicate before time 0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub settle_s: Option<f64>,
    /// The mean number of holders among mirrors that the generator gave a file, in place of
    /// replication. It changes nothing in a run, and the report states it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub placed_copies: Option<f64>,
    /// Makes the files sparse: of each run of this many bytes, all but the first 4,096 are zero.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sparse_stride: Option<u64>,
    /// Makes each fetch a playback too: its file is read as a stream, and heard at this bit rate.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub listen_kbit: Option<f64>,
    /// The node whose counters the history has at `measure_from_s` and at the end.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sampled_node: Option<NodeId>,
}

impl Header {
    /// Creates a header without optional fields.
    pub fn new(name: &str, duration_s: f64, measure_from_s: f64) -> Self {
        Self { name: name.to_owned(), duration_s, measure_from_s, ..Self::default() }
    }
}

/// A node's access line, which all of its links share.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Line {
    /// The upload rate, counted in IP bytes.
    pub up_kbit: f64,
    /// The download rate, counted in IP bytes.
    pub down_kbit: f64,
    /// The one-way delay. A packet takes the sum of both nodes' delays.
    pub delay_ms: f64,
    /// The upper bound of a uniformly distributed extra delay.
    pub jitter_ms: f64,
    /// The share of the packets sent that are lost.
    pub loss_percent: f64,
    /// The length of the drop-tail queue in each direction, at line rate.
    pub buffer_ms: f64,
}

impl Line {
    /// Returns the class of the reference peak whose ranges are nearest to this line.
    pub fn classify(&self) -> LineClass {
        if self.up_kbit < 2_800.0 {
            LineClass::Adsl
        } else if self.up_kbit >= 30_000.0 {
            LineClass::Fiber
        } else if self.up_kbit < 8_000.0 || self.delay_ms > 18.0 {
            LineClass::Mobile
        } else {
            LineClass::Cable
        }
    }
}

/// A kind of access line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the variants are named after the technologies")]
pub enum LineClass {
    Fiber,
    Cable,
    Mobile,
    Adsl,
}

/// Two friends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the two ends are interchangeable")]
pub struct Link {
    pub a: NodeId,
    pub b: NodeId,
}

/// A shared file. [`Scenario::get_content`] returns its bytes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct File {
    /// Unique among the files.
    pub id: Id,
    /// The file name, without a directory.
    pub name: String,
    /// The length in bytes.
    pub size: u64,
    /// The nodes that share the file at time 0.
    pub holders: Vec<NodeId>,
}

/// Something that happens at a given time.
#[derive(Clone, Debug, PartialEq)]
#[expect(missing_docs, reason = "the payloads describe the variants")]
pub enum Action {
    Search(Search),
    Fetch(Fetch),
    Fault(Fault),
}

impl Action {
    /// Returns the time of the action.
    pub fn at_s(&self) -> f64 {
        match self {
            Self::Search(Search { at_s, .. })
            | Self::Fetch(Fetch { at_s, .. })
            | Self::Fault(Fault { at_s, .. }) => *at_s,
        }
    }

    /// Returns the time of the action for changing it.
    pub fn at_s_mut(&mut self) -> &mut f64 {
        match self {
            Self::Search(Search { at_s, .. })
            | Self::Fetch(Fetch { at_s, .. })
            | Self::Fault(Fault { at_s, .. }) => at_s,
        }
    }

    /// Returns the node that acts or fails.
    pub fn node(&self) -> NodeId {
        match self {
            Self::Search(Search { node, .. })
            | Self::Fetch(Fetch { node, .. })
            | Self::Fault(Fault { node, .. }) => *node,
        }
    }
}

/// A search by keywords.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Search {
    /// Unique among searches and fetches.
    pub id: Id,
    /// The time at which the search is issued.
    pub at_s: f64,
    /// The searcher.
    pub node: NodeId,
    /// The text as typed.
    pub query: String,
    /// The files that should be found.
    #[serde(default)]
    pub expect: Vec<Id>,
    /// The number of files that should be found, for a query that matches too many to list.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub expect_count: Option<usize>,
    /// The length of the search, in place of [`SEARCH_TIMEOUT_S`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub timeout_s: Option<f64>,
    /// A label. The report gives the recall of each label separately.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group: Option<String>,
}

impl Search {
    /// Creates a search without optional fields.
    pub fn new(id: Id, at_s: f64, node: NodeId, query: String, expect: Vec<Id>) -> Self {
        Self { id, at_s, node, query, expect, expect_count: None, timeout_s: None, group: None }
    }

    /// Returns the time within which a result counts for recall.
    pub fn timeout_s(&self) -> f64 {
        self.timeout_s.unwrap_or(SEARCH_TIMEOUT_S)
    }
}

/// A search, followed by a download of the first result that has the hash of `file`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fetch {
    /// Unique among searches and fetches.
    pub id: Id,
    /// The time at which the first search is issued.
    pub at_s: f64,
    /// The downloader.
    pub node: NodeId,
    /// The text as typed.
    pub query: String,
    /// The file to download.
    pub file: Id,
    /// The download starts no earlier than this long after `at_s`, so that it uses an old route.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub download_after_s: Option<f64>,
    /// A label. The report gives the rates of each label separately.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub group: Option<String>,
}

impl Fetch {
    /// Creates a fetch that downloads `file` as soon as a result shows it.
    pub fn new(id: Id, at_s: f64, node: NodeId, query: String, file: Id) -> Self {
        Self { id, at_s, node, query, file, download_after_s: None, group: None }
    }
}

/// A failure of one node or its line.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// The time at which the fault begins.
    pub at_s: f64,
    /// The effect.
    pub action: FaultAction,
    /// The affected node.
    pub node: NodeId,
    /// The duration. Without it, the fault lasts until the end of the run.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub for_s: Option<f64>,
    /// The other end of a `cut`. Without it, every link of `node` is cut.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub peer: Option<NodeId>,
    /// The upload rate during a `throttle`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub up_kbit: Option<f64>,
    /// The file that `corrupt_file` damages.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub file: Option<Id>,
}

impl Fault {
    /// Creates a fault without optional fields.
    pub fn new(at_s: f64, action: FaultAction, node: NodeId) -> Self {
        Self { at_s, action, node, for_s: None, peer: None, up_kbit: None, file: None }
    }
}

/// The effect of a [`Fault`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultAction {
    /// SIGTERM, and a restart after `for_s`.
    Stop,
    /// SIGKILL, and a restart after `for_s`.
    Kill,
    /// SIGSTOP, and SIGCONT after `for_s`.
    Pause,
    /// SIGKILL, and a restart after `for_s` with only the identity, friends and shared files.
    Wipe,
    /// Drops all packets between `node` and `peer`.
    Cut,
    /// Sets the node's upload rate to `up_kbit`.
    Throttle,
    /// Makes the node rotate its route key.
    RotateKey,
    /// Flips one byte in the middle of the node's copy of `file`, keeping size and mtime.
    CorruptFile,
}

impl FaultAction {
    /// Every action.
    pub const ALL: [Self; 8] = [
        Self::Stop,
        Self::Kill,
        Self::Pause,
        Self::Wipe,
        Self::Cut,
        Self::Throttle,
        Self::RotateKey,
        Self::CorruptFile,
    ];

    /// Returns whether the action has no duration.
    pub fn is_instantaneous(self) -> bool {
        matches!(self, Self::RotateKey | Self::CorruptFile)
    }
}

/// The `id` of a file or an operation, which a history repeats as the scenario wrote it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[serde(untagged)]
pub enum Id {
    /// A JSON number. The generators count from 0.
    Number(u64),
    /// A JSON string.
    Text(Arc<str>),
}

impl From<usize> for Id {
    fn from(index: usize) -> Self {
        Self::Number(index as u64)
    }
}

impl fmt::Display for Id {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Number(number) => number.fmt(formatter),
            Self::Text(text) => text.fmt(formatter),
        }
    }
}

impl<'de> Deserialize<'de> for Id {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct IdVisitor;

        impl de::Visitor<'_> for IdVisitor {
            type Value = Id;

            fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str("an id: a non-negative integer or a string")
            }

            fn visit_u64<E>(self, number: u64) -> Result<Id, E> {
                Ok(Id::Number(number))
            }

            fn visit_str<E>(self, text: &str) -> Result<Id, E> {
                Ok(Id::Text(text.into()))
            }
        }

        deserializer.deserialize_any(IdVisitor)
    }
}
