//! The harness's connection to one node, which follows the node across restarts.

use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use tokio::sync::{mpsc, watch};
use vesna::api::Endpoint;
use vesna_node::ContentHash;
use vesna_scenario::{HistoryEvent, NodeId};

use crate::api::{Event, Role};
use crate::client::{ApiError, Client};
use crate::recorder::Recorder;

/// How often a node that is down, or a request that it did not answer, is tried again.
pub(crate) const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// One node as its user sees it.
pub(crate) struct Session {
    pub(crate) node: NodeId,
    pub(crate) recorder: Arc<Recorder>,
    /// Present while the event stream is open, so a request made through it misses no event.
    pub(crate) client: watch::Sender<Option<Arc<Client>>>,
    subscribers: Mutex<Vec<(ContentHash, mpsc::UnboundedSender<Event>)>>,
}

impl Session {
    /// Creates the session, and a task that connects whenever a node runs in `data_directory`.
    pub(crate) fn start(
        node: NodeId,
        data_directory: PathBuf,
        recorder: Arc<Recorder>,
    ) -> Arc<Self> {
        let (client, subscribers) = Default::default();
        let session = Arc::new(Self { node, recorder, client, subscribers });
        tokio::spawn(session.clone().follow_node(data_directory));
        session
    }

    /// Waits until the node is running.
    pub(crate) async fn wait_for_client(&self) -> Arc<Client> {
        let mut receiver = self.client.subscribe();
        let client =
            receiver.wait_for(Option::is_some).await.ok().and_then(|client| client.clone());
        client.expect("`self` keeps the channel open")
    }

    /// Repeats `request` until a process of the node answers it.
    pub(crate) async fn retry_request<T, F: Future<Output = Result<T, ApiError>>>(
        &self,
        request: impl Fn(Arc<Client>) -> F,
    ) -> Result<T, ApiError> {
        loop {
            match request(self.wait_for_client().await).await {
                Err(ApiError::Unreachable(_)) => tokio::time::sleep(RETRY_INTERVAL).await,
                result => return result,
            }
        }
    }

    /// Returns the node's events about its downloads of `hash` from now on.
    pub(crate) fn subscribe(&self, hash: ContentHash) -> mpsc::UnboundedReceiver<Event> {
        let (sender, receiver) = mpsc::unbounded_channel();
        self.subscribers.lock().unwrap_or_else(PoisonError::into_inner).push((hash, sender));
        receiver
    }

    async fn follow_node(self: Arc<Self>, data_directory: PathBuf) {
        loop {
            if let Ok(endpoint) = Endpoint::read(&data_directory)
                && let Err(error @ (ApiError::Refused(_) | ApiError::Malformed(_))) =
                    self.read_events(Client::new(endpoint)).await
            {
                self.recorder.warn(format!("node {}'s event stream failed: {error}", self.node));
            }
            self.client.send_if_modified(|client| client.take().is_some());
            tokio::time::sleep(RETRY_INTERVAL).await;
        }
    }

    async fn read_events(&self, client: Client) -> Result<(), ApiError> {
        let mut stream = client.get("/api/events").await?;
        self.client.send_replace(Some(Arc::new(client)));
        while let Some(event) = stream.read_line().await? {
            self.dispatch_event(&event);
        }
        Ok(())
    }

    fn dispatch_event(&self, event: &Event) {
        let hash = match event {
            Event::CircuitBroken(report) if report.role == Role::Source => {
                let (node, reason) = (self.node, report.reason.clone());
                let t_s = self.recorder.get_time_s();
                if t_s <= self.recorder.duration_s {
                    let event = HistoryEvent::CircuitBroken { op: None, node, t_s, reason };
                    self.recorder.record_event(|_| event);
                }
                return;
            }
            Event::CircuitBroken(report) => report.hash,
            Event::DownloadChanged(download) => download.hash,
            Event::Other => return,
        };
        let mut subscribers = self.subscribers.lock().unwrap_or_else(PoisonError::into_inner);
        subscribers.retain(|(subscribed_hash, sender)| {
            *subscribed_hash != hash || sender.send(event.clone()).is_ok()
        });
    }
}
