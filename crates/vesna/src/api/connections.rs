//! Accepts and serves connections, within limits.
//!
//! Any user of the machine can connect. Without limits, idle connections would use up the
//! descriptors that uploads and route keys need. With only a cap, they would lock the owner out.

use std::collections::HashMap;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Router;
use hyper::Request;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::{self, AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};

/// The connections that have shown no token. A quarter of the usual limit of 1,024 descriptors.
const MAX_ANONYMOUS_COUNT: usize = 256;

/// A quarter of the limit on descriptors that the node asks for.
const MAX_CONNECTION_COUNT: usize = 1024;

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
pub(super) struct Authentication(Arc<AtomicBool>);

impl Authentication {
    pub(super) fn confirm(&self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// The open connections. Dropping them closes them.
#[derive(Default)]
pub(super) struct Connections {
    tasks: JoinSet<()>,
    states: HashMap<task::Id, (AbortHandle, Authentication)>,
    /// A change makes each connection close after its current response.
    closing: watch::Sender<()>,
}

impl Connections {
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
                    Ok((stream, _)) => self.spawn(stream, router.clone()),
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

    fn is_full(&self) -> bool {
        self.tasks.len() >= MAX_CONNECTION_COUNT
            || self.list_anonymous().count() >= MAX_ANONYMOUS_COUNT
    }

    fn list_anonymous(&self) -> impl Iterator<Item = &AbortHandle> {
        let is_confirmed = |Authentication(flag): &Authentication| flag.load(Ordering::Relaxed);
        self.states.values().filter(move |(_, state)| !is_confirmed(state)).map(|(task, _)| task)
    }

    fn spawn(&mut self, stream: TcpStream, router: Router) {
        let authentication = Authentication::default();
        let closing = self.closing.subscribe();
        let task =
            self.tasks.spawn(serve_connection(stream, router, authentication.clone(), closing));
        self.states.insert(task.id(), (task, authentication));
    }

    async fn join_next(&mut self) -> Option<()> {
        let result = self.tasks.join_next_with_id().await?;
        self.states.remove(&result.map_or_else(|error| error.id(), |(id, ())| id));
        Some(())
    }

    fn evict_anonymous(&self) {
        self.list_anonymous().for_each(AbortHandle::abort);
    }
}

async fn serve_connection(
    stream: TcpStream,
    router: Router,
    authentication: Authentication,
    mut closing: watch::Receiver<()>,
) {
    // Without it, a short line of a stream waits for the previous line's acknowledgement.
    let _ = stream.set_nodelay(true);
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
