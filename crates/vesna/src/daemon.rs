//! Runs a node with its API until it is told to stop.
//!
//! The node's loop has its own thread. The calling thread serves the API, and
//! sleeps until a request, an event or a signal arrives.

use std::io;
use std::path::Path;
use std::pin::pin;

use anyhow::{Context, Result};
use tokio::runtime::Runtime;
use vesna_node::Node;

use crate::api::types::StartupRequest;
use crate::api::{ServeOutcome, Server};
use crate::setup;

/// The threads that read files for the player and list directories. They exit when idle. No job of
/// theirs may wait for a client, and the wipe needs none of them.
const MAX_BLOCKING_THREAD_COUNT: usize = 4;

/// Runs a full node with its API, until SIGTERM, SIGINT, a shutdown request or a fatal error.
///
/// `start_node` starts the node in `data_directory`, with [`Node::start`] or, on a socket of the
/// caller's, with `Node::start_with_socket`. Clients that connect in the meantime wait for it.
pub fn run_node<E: Into<anyhow::Error>>(
    data_directory: &Path,
    start_node: impl FnOnce() -> Result<Node, E>,
) -> Result<()> {
    vesna_store::install_panic_hook();
    let server = Server::bind(data_directory)?;
    let node = start_node().map_err(Into::into)?;
    let runtime = build_runtime()?;
    let result = runtime.block_on(serve_until_stopped(&server, node));
    runtime.shutdown_background();
    result
}

/// Like [`run_node`], but serves the API first if the node needs set-up or a passphrase, or fails
/// to start.
pub(crate) fn run_node_from_page(data_directory: &Path) -> Result<()> {
    vesna_store::install_panic_hook();
    let server = Server::bind(data_directory)?;
    let node = vesna_store::is_initialized(data_directory)
        .then(|| setup::start_node(data_directory, &StartupRequest::default()).ok())
        .flatten();
    let runtime = build_runtime()?;
    let result = runtime.block_on(async {
        let node = match node {
            Some(node) => Some(node),
            None => server.serve_startup().await.context("cannot serve the page")?,
        };
        match node {
            Some(node) => {
                tracing::info!("the node is running");
                serve_until_stopped(&server, node).await
            }
            None => Ok(()),
        }
    });
    runtime.shutdown_background();
    result
}

async fn serve_until_stopped(server: &Server, mut node: Node) -> Result<()> {
    let mut signal = pin!(wait_for_signal());
    loop {
        let mut serving = pin!(server.serve(node.handle().clone()));
        let outcome = tokio::select! {
            biased;
            result = &mut signal => {
                result.context("cannot wait for signals")?;
                // The outcome is reported by `join`.
                node.handle().drain();
                match serving.await {
                    Ok(ServeOutcome::Replaced(_)) => Ok(ServeOutcome::Stopped),
                    result => result,
                }
            }
            result = &mut serving => result,
        };
        match outcome.context("cannot serve the API")? {
            ServeOutcome::Replaced(successor) => node = successor,
            ServeOutcome::RestartFailed(error) => return Err(error.into()),
            ServeOutcome::Stopped => return Ok(node.join()?),
            ServeOutcome::Wiped => {
                // Dropping it would wait for a thread that may hang.
                std::mem::forget(node);
                return Ok(());
            }
        }
    }
}

/// Creates a runtime that runs on the calling thread.
pub(crate) fn build_runtime() -> io::Result<Runtime> {
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
        .build()
}

/// Resolves at the first request to terminate the process.
#[cfg(unix)]
pub(crate) async fn wait_for_signal() -> io::Result<()> {
    use tokio::signal::unix::{SignalKind, signal};

    let mut terminate = signal(SignalKind::terminate())?;
    tokio::select! {
        _ = terminate.recv() => Ok(()),
        result = tokio::signal::ctrl_c() => result,
    }
}

/// Resolves at the first request to terminate the process.
#[cfg(not(unix))]
pub(crate) async fn wait_for_signal() -> io::Result<()> {
    tokio::signal::ctrl_c().await
}
