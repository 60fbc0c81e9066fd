//! Creating, starting and stopping a node.
#![allow(unused_variables, dead_code)]

use std::path::Path;

use crate::{Config, Error, Handle};

/// Creates a data directory with a new identity, encrypted if there is a `passphrase`.
pub fn init(data_directory: &Path, passphrase: Option<&str>) -> Result<(), Error> {
    todo!()
}

/// A running node. Dropping it shuts the node down and waits for that.
pub struct Node {
    handle: Handle,
}

impl Node {
    /// Opens `data_directory`, binds `config.listen` and starts the loop on a new thread.
    ///
    /// `start_with_socket` takes a `vesna_link::Socket` as a fourth argument instead of binding.
    pub fn start(
        data_directory: &Path,
        passphrase: Option<&str>,
        config: Config,
    ) -> Result<Self, Error> {
        todo!()
    }

    /// Returns a handle for commands.
    pub fn handle(&self) -> &Handle {
        &self.handle
    }

    /// Blocks until the loop ends, after [`Handle::shut_down`] or a fatal error.
    pub fn join(self) -> Result<(), Error> {
        todo!()
    }
}
