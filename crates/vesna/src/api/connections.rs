//! Accepts and serves connections, within limits.
//!
//! Any user of the machine can connect. Without limits, idle connections would use up the
//! descriptors that uploads and route keys need. With only a cap, they would lock the owner out.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::Router;
use hyper::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, SemaphorePermit, watch};
use tokio::task::{self, AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use vesna_node::LocalNetwork;

/// The connections that have shown no token. A quarter of the usual limit of 1,024 descriptors.
const MAX_ANONYMOUS_COUNT: usize = 256;

/// A quarter of the limit on descriptors that the node asks for.
const MAX_CONNECTION_COUNT: usize = 1024;

/// The owner's connections that may carry any request. The others are for the urgent ones.
pub(super) const MAX_ADMITTED_COUNT: usize = MAX_CONNECTION_COUNT - 64;

/// A port for devices has this many times fewer connections of both kinds.
const DEVICE_LIMIT_DIVISOR: usize = 4;

/// Event streams never end, and the client of each may have an idle connection too. This many
/// leave room for other requests.
pub(super) const MAX_EVENT_STREAM_COUNT: usize = (MAX_CONNECTION_COUNT - MAX_ANONYMOUS_COUNT) / 2;

/// How long a connection may be idle or take for a request's head. It is above the 15 s after
/// which [`super::Client`] drops an idle connection, so the two never race.
const HEADER_TIMEOUT: Duration = Duration::from_secs(20);

/// How long connections get to present a token once a limit is reached.
const EVICTION_DELAY: Duration = Duration::from_millis(200);

/// The wait after `accept` has failed, usually for lack of descriptors.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Whether a connection has presented a token. It is an extension of each of its requests.
#[derive(Clone, Default)]
pub(super) struct Authentication(Arc<ConnectionState>);

#[derive(Default)]
struct ConnectionState {
    is_confirmed: AtomicBool,
    is_reset: AtomicBool,
    task: OnceLock<AbortHandle>,
    admission: OnceLock<SemaphorePermit<'static>>,
}

impl Authentication {
    pub(super) fn confirm(&self) {
        self.0.is_confirmed.store(true, Ordering::Relaxed);
    }

    /// Counts a confirmed connection toward [`MAX_ADMITTED_COUNT`], and returns false if that is reached.
    pub(super) fn try_admit(&self) -> bool {
        static PERMITS: Semaphore = Semaphore::const_new(MAX_ADMITTED_COUNT);
        !self.0.is_confirmed.load(Ordering::Relaxed)
            || self.0.admission.get().is_some()
            || PERMITS.try_acquire().is_ok_and(|permit| self.0.admission.set(permit).is_ok())
    }

    pub(super) fn is_open(&self) -> bool {
        self.0.task.get().is_some_and(|task| !task.is_finished())
    }

    pub(super) fn is_same_connection(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// Closes the connection, and discards what the system has not sent yet.
    pub(super) fn reset_connection(&self) {
        self.0.is_reset.store(true, Ordering::Relaxed);
        self.close_connection();
    }

    fn close_connection(&self) {
        self.0.task.get().inspect(|task| task.abort());
    }
}

/// The socket of a connection. Its send buffer may hold minutes of audio.
struct Socket(TcpStream, Authentication);

impl Drop for Socket {
    fn drop(&mut self) {
        let Self(stream, Authentication(state)) = self;
        if state.is_reset.load(Ordering::Relaxed) {
            let _ = stream.set_zero_linger();
        }
    }
}

/// The open connections. Dropping them closes them.
#[derive(Default)]
pub(super) struct Connections {
    tasks: JoinSet<()>,
    states: HashMap<task::Id, Authentication>,
    /// For a port of devices, the network that they must be on.
    network: Option<LocalNetwork>,
    acceptor: Option<TlsAcceptor>,
    /// A change makes each connection close after its current response.
    closing: watch::Sender<()>,
}

impl Connections {
    /// Accepts only peers in `network`, and with an `acceptor` only TLS.
    pub(super) fn for_devices(network: LocalNetwork, acceptor: Option<TlsAcceptor>) -> Self {
        Self { network: Some(network), acceptor, ..Self::default() }
    }

    /// Serves each connection to `listener` with `router`.
    pub(super) async fn accept_all(&mut self, listener: &TcpListener, router: &Router) -> ! {
        loop {
            if self.is_full() {
                if timeout(EVICTION_DELAY, self.join_next()).await.is_err() {
                    self.evict_anonymous();
                }
                continue;
            }
            tokio::select! {
                Some(()) = self.join_next() => {}
                result = listener.accept() => match result {
                    Ok((stream, peer)) if self.is_allowed(peer) => self.spawn(stream, router.clone()),
                    Ok(_) => {}
                    Err(_) => sleep(ACCEPT_RETRY_DELAY).await,
                },
            }
        }
    }

    /// Closes every connection after its current response.
    pub(super) async fn close_all(&mut self) {
        self.closing.send_replace(());
        while self.join_next().await.is_some() {}
    }

    fn is_allowed(&self, peer: SocketAddr) -> bool {
        let contains_peer = |network: &LocalNetwork| matches!(peer, SocketAddr::V4(peer) if network.contains(*peer.ip()));
        self.network.as_ref().is_none_or(contains_peer)
    }

    fn is_full(&self) -> bool {
        let divisor = if self.network.is_some() { DEVICE_LIMIT_DIVISOR } else { 1 };
        self.tasks.len() >= MAX_CONNECTION_COUNT / divisor
            || self.list_anonymous().count() >= MAX_ANONYMOUS_COUNT / divisor
    }

    fn list_anonymous(&self) -> impl Iterator<Item = &Authentication> {
        self.states.values().filter(|state| !state.0.is_confirmed.load(Ordering::Relaxed))
    }

    fn spawn(&mut self, stream: TcpStream, router: Router) {
        let authentication = Authentication::default();
        let closing = self.closing.subscribe();
        let socket = Socket(stream, authentication.clone());
        let task = self.tasks.spawn(serve_socket(socket, self.acceptor.clone(), router, closing));
        let id = authentication.0.task.get_or_init(|| task).id();
        self.states.insert(id, authentication);
    }

    async fn join_next(&mut self) -> Option<()> {
        let result = self.tasks.join_next_with_id().await?;
        self.states.remove(&result.map_or_else(|error| error.id(), |(id, ())| id));
        Some(())
    }

    fn evict_anonymous(&self) {
        self.list_anonymous().for_each(Authentication::close_connection);
    }
}

async fn serve_socket(
    mut socket: Socket,
    acceptor: Option<TlsAcceptor>,
    router: Router,
    closing: watch::Receiver<()>,
) {
    let (stream, authentication) = (&mut socket.0, socket.1.clone());
    // Without it, a short line of a stream waits for the previous line's acknowledgement.
    let _ = stream.set_nodelay(true);
    let Some(acceptor) = acceptor else {
        return serve_connection(stream, router, authentication, closing).await;
    };
    // The TLS state is large, and most connections have none.
    Box::pin(async {
        if let Ok(Ok(stream)) = timeout(HEADER_TIMEOUT, acceptor.accept(stream)).await {
            serve_connection(stream, router, authentication, closing).await;
        }
    })
    .await;
}

async fn serve_connection(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    router: Router,
    authentication: Authentication,
    mut closing: watch::Receiver<()>,
) {
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(HEADER_TIMEOUT);
    // `Router::layer` would copy every route for each connection.
    let router = TowerToHyperService::new(router);
    let service = service_fn(move |mut request: Request<Incoming>| {
        request.extensions_mut().insert(authentication.clone());
        router.call(request)
    });
    let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
    // A failed connection concerns only its client.
    tokio::select! {
        _ = &mut connection => return,
        _ = closing.changed() => connection.as_mut().graceful_shutdown(),
    }
    let _ = connection.await;
}
