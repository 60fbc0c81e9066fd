//! The listening socket.
//!
//! It is bound and published before the node starts. A client that connects in between waits in
//! the socket's backlog, however long the passphrase or the index takes.

use std::fs::File;
use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use axum::extract::DefaultBodyLimit;
use axum::{Router, middleware};
use tokio::sync::{Mutex, watch};
use vesna_node::{Handle, Node};

use super::admission::admit_request;
use super::connections::Connections;
use super::devices::serve_devices;
use super::endpoint::{Endpoint, EndpointFile};
use super::error::convert_rejection;
use super::gateway::Gateway;
use super::guard::{Guard, guard_request};
use super::handler::AppState;
use super::handover::{self, Target};
use super::router::build_router;
use super::startup::Startup;
use crate::run_files::lock_data_directory;
use crate::{config, login_file, process};

/// The longest request body, in bytes. The longest valid one holds a path.
const MAX_BODY_LEN: usize = 64 * 1024;

/// How long the last responses get to reach their clients after the node has stopped.
const DRAIN_TIMEOUT: Duration = Duration::from_millis(500);

/// Why [`Server::serve`] has returned.
pub(crate) enum ServeOutcome {
    Stopped,
    /// A request has started this node in place of the stopped one.
    Replaced(Node),
    /// A request has stopped the node, and could not start it again.
    RestartFailed(vesna_node::Error),
    /// A request has wiped the directory, without waiting for a node that hangs.
    Wiped,
}

/// The API of a node that is about to start.
pub(crate) struct Server {
    listener: TcpListener,
    guard: Arc<Guard>,
    data_directory: PathBuf,
    /// The connections that have arrived between two nodes, and the router that answers them.
    handover_connections: Mutex<Connections>,
    handover_target: watch::Sender<Target>,
    // Dropped in this order, so that the next run's endpoint file is never removed.
    _endpoint_file: EndpointFile,
    _registration: File,
    _lock: File,
}

impl Server {
    /// Binds a loopback port, and publishes it in `data_directory`.
    pub(crate) fn bind(data_directory: &Path) -> Result<Self> {
        let lock = lock_data_directory(data_directory)?.with_context(|| {
            format!("a node is already running in {}", data_directory.display())
        })?;
        let describe_failure = || format!("cannot write to {}", data_directory.display());
        let registration = process::register_node(data_directory).with_context(describe_failure)?;
        // The node's start reports an invalid file, in the page too.
        let listener = bind_listener(config::load_api_port(data_directory).unwrap_or(0))?;
        listener.set_nonblocking(true)?;
        let address = listener.local_addr()?;
        let guard = Arc::new(Guard::new());
        let endpoint_file = Endpoint::new(address, &guard)
            .publish(data_directory)
            .with_context(describe_failure)?;
        Ok(Self {
            listener,
            guard,
            data_directory: data_directory.to_owned(),
            handover_connections: Mutex::default(),
            handover_target: watch::Sender::default(),
            _endpoint_file: endpoint_file,
            _registration: registration,
            _lock: lock,
        })
    }

    /// Answers requests until `node` has stopped and the last response is sent.
    pub(crate) async fn serve(&self, node: Handle) -> io::Result<ServeOutcome> {
        let state = Arc::new(AppState {
            devices: Gateway::load(&node, Arc::clone(&self.guard)).await.into(),
            node,
            data_directory: Mutex::new(self.data_directory.clone()),
            wiped_directory: self.data_directory.clone(),
            wipe_stage: Default::default(),
            successor: Mutex::default(),
            restart_error: Mutex::default(),
            last_inventory: Mutex::default(),
            guard: Arc::clone(&self.guard),
        });
        let router = self.wrap_router(build_router(Arc::clone(&state)));
        self.handover_target.send_replace(Target::RunningNode(router.clone()));
        let mut connections = Connections::default();
        let end = state.wait_unless_wiped(state.node.wait_until_stopped());
        let result = tokio::select! {
            result = self.accept_until(&mut connections, &router, end) => result,
            never = serve_devices(&state) => never,
        };
        self.handover_target.send_replace(Target::StoppedNode(router));
        state.devices.close_listeners().await;
        result?;
        // The request that has stopped the node may still be working on its directory.
        let end = state.wait_unless_wiped(state.data_directory.lock());
        let mut handover_connections = self.handover_connections.lock().await;
        let router = handover::build_router(self.handover_target.subscribe());
        self.accept_until(&mut handover_connections, &router, end).await?;
        self.handover_target.send_replace(Target::None);
        let _ = tokio::time::timeout(DRAIN_TIMEOUT, connections.close_all()).await;
        drop(connections);
        // A wipe that has begun meanwhile stops the successor itself.
        if state.wait_unless_wiped(async {}).await.is_none() {
            let _ = tokio::time::timeout(DRAIN_TIMEOUT, handover_connections.close_all()).await;
            return Ok(ServeOutcome::Wiped);
        }
        if let Some(error) = state.restart_error.lock().await.take() {
            return Ok(ServeOutcome::RestartFailed(error));
        }
        let successor = state.successor.lock().await.take();
        Ok(successor.map_or(ServeOutcome::Stopped, ServeOutcome::Replaced))
    }

    /// Serves the page until a request has started the node, or has asked for a shutdown.
    pub(crate) async fn serve_startup(&self) -> io::Result<Option<Node>> {
        let startup = Startup::new(self.data_directory.clone());
        let router = self.wrap_router(Arc::clone(&startup).build_router());
        let mut connections = Connections::default();
        self.accept_until(&mut connections, &router, startup.end.notified()).await?;
        let _ = tokio::time::timeout(DRAIN_TIMEOUT, connections.close_all()).await;
        Ok(startup.node.lock().await.take())
    }

    /// Returns `router` and the page behind the guard.
    fn wrap_router(&self, router: Router) -> Router {
        router
            .merge(super::login::build_router(Arc::clone(&self.guard), self.data_directory.clone()))
            .merge(super::proof::build_router(self.guard.proof_key()))
            .merge(crate::web::build_router())
            .layer(DefaultBodyLimit::max(MAX_BODY_LEN))
            .layer(middleware::map_response(convert_rejection))
            .layer(middleware::from_fn(admit_request))
            .layer(middleware::from_fn_with_state(Arc::clone(&self.guard), guard_request))
    }

    /// Serves each new connection with `router` until `end` resolves, and adds it to `connections`.
    async fn accept_until(
        &self,
        connections: &mut Connections,
        router: &Router,
        end: impl Future,
    ) -> io::Result<()> {
        let listener = tokio::net::TcpListener::from_std(self.listener.try_clone()?)?;
        tokio::select! {
            _ = connections.accept_all(&listener, router) => {}
            _ = end => {}
        }
        Ok(())
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        login_file::delete_visible_file(&self.data_directory);
    }
}

/// Binds `api_port` on loopback, or any free port for 0.
pub(crate) fn bind_listener(api_port: u16) -> Result<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, api_port)).with_context(|| match api_port {
        0 => "cannot bind the API's port".to_owned(),
        _ => format!("cannot use api_port {api_port}; choose another one, or 0"),
    })
}
