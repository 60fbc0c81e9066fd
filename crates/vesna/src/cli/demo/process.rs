//! The processes of the demo.
//!
//! Each child creates its own temporary directory, and deletes it and exits when its stdin closes.
//! The system closes that pipe however the parent ends, so even SIGKILL leaves nothing behind.

use std::io::{self, BufRead, BufReader};
use std::net::Ipv4Addr;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};
use std::{env, thread};

use anyhow::{Context, Result};
use vesna_node::{Config, Node};

use crate::api::Client;
use crate::cli::output::print_json;
use crate::daemon::run_node;

const DATA_DIRECTORY_NAME: &str = "data";

/// The child processes. Dropping them stops them, and waits until they have cleaned up.
pub(super) struct Processes(Vec<Child>);

/// A running child, as the demo uses it.
pub(super) struct DemoNode {
    pub(super) client: Client,
    /// A directory that is deleted when the child exits.
    pub(super) directory: PathBuf,
}

impl Processes {
    /// Starts `count` children.
    pub(super) fn spawn(count: usize) -> Result<Self> {
        let mut command = Command::new(env::current_exe()?);
        command.arg("demo-node").stdin(Stdio::piped()).stdout(Stdio::piped());
        // A signal to the terminal's process group would end a child before it can clean up.
        #[cfg(unix)]
        std::os::unix::process::CommandExt::process_group(&mut command, 0);
        let mut processes = Self(Vec::new());
        for _ in 0..count {
            processes.0.push(command.spawn().context("cannot start a node")?);
        }
        Ok(processes)
    }

    /// Waits until every child has started its node.
    pub(super) fn connect(&mut self) -> Result<Vec<DemoNode>> {
        let connect = |stdout| {
            let line =
                BufReader::new(stdout).lines().next().context("a node failed to start")??;
            let directory: PathBuf = serde_json::from_str(&line)?;
            let client = Client::connect(&directory.join(DATA_DIRECTORY_NAME))?;
            Ok(DemoNode { client, directory })
        };
        self.0.iter_mut().filter_map(|child| child.stdout.take()).map(connect).collect()
    }
}

impl Drop for Processes {
    fn drop(&mut self) {
        for child in &mut self.0 {
            drop(child.stdin.take());
        }
        for child in &mut self.0 {
            let _ = child.wait();
        }
    }
}

/// The main function of a child. It prints its directory as a JSON string.
pub(crate) fn run_node_process() -> Result<()> {
    let directory = tempfile::Builder::new().prefix("vesna-demo-").tempdir()?;
    let data_directory = directory.path().join(DATA_DIRECTORY_NAME);
    vesna_node::init(&data_directory, None)?;
    let config = Config {
        listen: (Ipv4Addr::LOCALHOST, 0).into(),
        ..Config::new(directory.path().join("downloads"))
    };
    run_node(&data_directory, || {
        let node = Node::start(&data_directory, None, config)?;
        print_json(&directory.path())?;
        let handle = node.handle().clone();
        thread::spawn(move || {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            drop(handle.shut_down());
        });
        anyhow::Ok(node)
    })
}
