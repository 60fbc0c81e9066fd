//! Writes data directories for a test network, with no running node and no flush.
//!
//! Keys are derived from a network seed and node indexes, so each machine provisions its own nodes
//! without talking to the others. Anyone who knows the seed knows every key.
#![allow(unused_variables)]

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use crate::Error;

/// The contents of one node's data directory.
#[derive(Clone, Debug, Default)]
pub struct NodeSpec {
    /// The secret that all nodes of the network have in common.
    pub network_seed: [u8; 32],
    /// This node's index in the network.
    pub index: u32,
    /// The index and the address of each friend, whose name will be its index in decimal.
    pub friends: Vec<(u32, SocketAddr)>,
    /// The directories to share. The node indexes them when it starts: see `Status::is_indexing`.
    pub shares: Vec<PathBuf>,
}

/// Creates `data_directory` from `spec`.
pub fn provision_node(data_directory: &Path, spec: &NodeSpec) -> Result<(), Error> {
    todo!()
}

/// Deletes all of a stopped node's state but its identity, its friends and its list of shares.
///
/// Files that the node did not create, such as a configuration file, are left alone.
pub fn discard_volatile_state(data_directory: &Path) -> Result<(), Error> {
    todo!()
}
