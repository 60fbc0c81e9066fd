//! The process of one node: the code of `vesna run`, on an emulated line.

use std::fs;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, getppid, set_parent_process_death_signal};
use serde::{Deserialize, Serialize};
use tracing_subscriber::filter::LevelFilter;
use vesna_link::UdpSocket;
use vesna_node::{Config, Node};
use vesna_scenario::{Line, NodeId};

use crate::dilation::Dilation;
use crate::line::{EmulatedSocket, LineControl};

/// The files of one node.
#[derive(Clone)]
pub(crate) struct NodePaths {
    pub(crate) root: PathBuf,
    pub(crate) settings: PathBuf,
    pub(crate) line_control: PathBuf,
    pub(crate) data: PathBuf,
    pub(crate) downloads: PathBuf,
}

impl NodePaths {
    pub(crate) fn new(root: PathBuf) -> Self {
        Self {
            settings: root.join("settings.json"),
            line_control: root.join("line"),
            data: root.join("data"),
            downloads: root.join("downloads"),
            root,
        }
    }
}

/// What a node's process needs to know beyond its data directory.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct NodeSettings {
    pub(crate) listen: SocketAddr,
    pub(crate) line: Line,
    pub(crate) friends: Vec<(NodeId, SocketAddr)>,
    pub(crate) entries: Vec<NodeId>,
    /// 0 if the node runs no mirror.
    pub(crate) mirror_bytes: u64,
    pub(crate) share_downloads: bool,
    pub(crate) mtu: usize,
    pub(crate) dilation: Dilation,
}

/// Runs the node in `directory` until SIGTERM, or until the process `harness_pid` ends.
pub(crate) fn run_node_process(directory: &Path, harness_pid: i32) -> Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    ensure!(getppid() == Pid::from_raw(harness_pid), "the harness has already ended");
    let logger = tracing_subscriber::fmt().with_max_level(LevelFilter::WARN);
    logger.with_writer(std::io::stderr).init();

    let paths = NodePaths::new(directory.to_owned());
    let NodeSettings {
        listen, line, friends, mtu, mirror_bytes, share_downloads, dilation, ..
    } = serde_json::from_slice(&fs::read(&paths.settings)?)?;
    dilation.activate();
    let control = LineControl::open(&paths.line_control, friends.len())?;
    let socket = UdpSocket::bind(listen).with_context(|| format!("cannot bind {listen}"))?;
    let addresses = friends.into_iter().map(|(_, address)| address).collect();
    let socket = EmulatedSocket::new(socket, line, control, addresses, mtu);
    let config = Config {
        listen,
        mirror_quota_bytes: mirror_bytes,
        share_downloads,
        ..Config::new(&paths.downloads)
    };
    vesna::run_node(&paths.data, || Node::start_with_socket(&paths.data, None, config, socket))
}
