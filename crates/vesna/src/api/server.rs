//! The listening socket.
//!
//! It is bound and published before the node starts. A client that connects in between waits in
//! the socket's backlog, however long the passphrase or the index takes.

use std::fs::{File, TryLockError};
use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use axum::extract::DefaultBodyLimit;
use axum::middleware;
use axum::serve::ListenerExt;
use vesna_node::Handle;

use super::endpoint::{Endpoint, EndpointFile};
use super::error::convert_rejection;
use super::guard::{Guard, guard_request};
use super::routes::{AppState, build_router};

pub(crate) const LOCK_FILE_NAME: &str = "run.lock";

/// The longest request body, in bytes. The longest valid one holds a path.
const MAX_BODY_LEN: usize = 64 * 1024;

/// The API of a node that is about to start.
pub(crate) struct Server {
    listener: TcpListener,
    guard: Arc<Guard>,
    data_directory: PathBuf,
    // Dropped in this order, so that the next run's endpoint file is never removed.
    _endpoint_file: EndpointFile,
    _lock: File,
}

impl Server {
    /// Binds a loopback port, and publishes it in `data_directory`.
    pub(crate) fn bind(data_directory: &Path) -> Result<Self> {
        let lock = lock_data_directory(data_directory)?.with_context(|| {
            format!("a node is already running in {}", data_directory.display())
        })?;
        let listener =
            TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).context("cannot bind the API's port")?;
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?;
        let guard = Arc::new(Guard::new(address.port()));
        let endpoint_file = Endpoint::new(address, guard.token().to_owned())
            .publish(data_directory)
            .with_context(|| format!("cannot write to {}", data_directory.display()))?;
        Ok(Self {
            listener,
            guard,
            data_directory: data_directory.to_owned(),
            _endpoint_file: endpoint_file,
            _lock: lock,
        })
    }

    /// Answers requests until the node has stopped and the last response is sent.
    pub(crate) async fn serve(&self, node: Handle) -> io::Result<()> {
        let listener = tokio::net::TcpListener::from_std(self.listener.try_clone()?)?.tap_io(
            // Without it, a short line of a stream waits for the previous line's acknowledgement.
            |stream| drop(stream.set_nodelay(true)),
        );
        let stopped = node.wait_until_stopped();
        let router =
            build_router(AppState::new(node, Arc::clone(&self.guard), self.data_directory.clone()))
                .layer(DefaultBodyLimit::max(MAX_BODY_LEN))
                .layer(middleware::map_response(convert_rejection))
                .layer(middleware::from_fn_with_state(Arc::clone(&self.guard), guard_request));
        axum::serve(listener, router.into_make_service())
            .with_graceful_shutdown(async { drop(stopped.await) })
            .await
    }
}

/// Takes the lock that a node's process holds from start to exit. Returns `None` if it is held.
pub(crate) fn lock_data_directory(data_directory: &Path) -> Result<Option<File>> {
    let path = data_directory.join(LOCK_FILE_NAME);
    let describe_failure = || format!("cannot lock {}", path.display());
    let file = File::create(&path).with_context(describe_failure)?;
    match file.try_lock() {
        Ok(()) => Ok(Some(file)),
        Err(TryLockError::WouldBlock) => Ok(None),
        Err(TryLockError::Error(error)) => Err(error).with_context(describe_failure),
    }
}
