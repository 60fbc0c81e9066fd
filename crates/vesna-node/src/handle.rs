//! The commands that a running node accepts.

use std::path::PathBuf;
use std::time::Duration;

use vesna_proto::ContentHash;

use crate::channel::{create_reply, create_subscription};
use crate::documents::Document;
use crate::mailbox::Mailbox;
use crate::state::NodeState;
use crate::{
    Config, Download, Error, Event, Friend, Invite, LibraryFile, LibraryPage, Reply, SearchResult,
    Share, ShareProgress, Status, Subscription, TrafficSample,
};

/// Sends commands to a running node from any thread or task.
///
/// A command that changes stored state replies when the change would survive a power loss.
#[derive(Clone)]
pub struct Handle {
    mailbox: Mailbox,
    /// Disconnects when the loop has ended and released the data directory.
    exit_receiver: flume::Receiver<Result<(), Error>>,
}

impl Handle {
    pub(crate) fn new(mailbox: Mailbox, exit_receiver: flume::Receiver<Result<(), Error>>) -> Self {
        Self { mailbox, exit_receiver }
    }

    /// Returns the state of the node.
    pub fn get_status(&self) -> Reply<Status> {
        self.call(|state| Ok(state.get_status()))
    }

    /// Returns the traffic of each of the last 120 seconds, oldest first.
    pub fn get_traffic(&self) -> Reply<Vec<TrafficSample>> {
        self.call(|state| Ok(state.traffic.get_samples()))
    }

    /// Returns the events from now on. Subscribe before the command whose events are expected.
    pub fn subscribe(&self) -> Subscription<Event> {
        let (publisher, subscription) = create_subscription();
        self.mailbox.post(|state| state.events.add(publisher));
        subscription
    }

    /// Returns the settings in force.
    pub fn get_config(&self) -> Reply<Config> {
        self.call(|state| Ok(state.config.clone()))
    }

    /// Applies `config`. A changed `listen` takes effect at the next start.
    pub fn set_config(&self, config: Config) -> Reply<()> {
        self.call(|state| state.set_config(config))
    }

    /// Starts sealing routes with a new key. No route breaks.
    pub fn rotate_key(&self) -> Reply<()> {
        self.call(NodeState::rotate_key)
    }

    /// Closes the links, saves the state and ends the loop.
    pub fn shut_down(&self) -> Reply<()> {
        self.mailbox.post(|state| state.is_stopping = true);
        self.wait_until_stopped()
    }

    /// Resolves when the loop has ended, for any reason.
    pub fn wait_until_stopped(&self) -> Reply<()> {
        Reply::new(self.exit_receiver.clone(), || Ok(()))
    }

    /// Creates an invite for a friend to be listed as `name`, replacing an unredeemed one.
    pub fn create_invite(&self, name: String) -> Reply<Invite> {
        self.call_and_save(Document::Friends, move |state| state.create_invite(&name))
    }

    /// Stores the inviter as the friend `name` and starts dialling, without waiting for the link.
    pub fn accept_invite(&self, name: String, code: String) -> Reply<Friend> {
        self.call_and_save(Document::Friends, move |state| state.accept_invite(&name, &code))
    }

    /// Returns the friends and the open invites, sorted by name.
    pub fn list_friends(&self) -> Reply<Vec<Friend>> {
        self.call(|state| Ok(state.list_friends()))
    }

    /// Ends a friendship, or revokes an invite.
    pub fn remove_friend(&self, name: String) -> Reply<()> {
        self.call_and_save(Document::Friends, move |state| state.remove_friend(&name))
    }

    /// Shares the absolute `path`, or scans it again. Indexing goes on if the stream is dropped.
    pub fn add_share(&self, path: PathBuf) -> Reply<Subscription<ShareProgress>> {
        self.call(move |state| state.add_share(&path))
    }

    /// Returns the shares.
    pub fn list_shares(&self) -> Reply<Vec<Share>> {
        self.call(|state| Ok(state.list_shares()))
    }

    /// Stops sharing the absolute `path`. The files stay on disk.
    pub fn remove_share(&self, path: PathBuf) -> Reply<()> {
        self.call(move |state| state.remove_share(&path))
    }

    /// Returns up to `limit` shared files from `offset` on, among those with all words of `filter`.
    pub fn list_library(&self, filter: String, offset: usize, limit: usize) -> Reply<LibraryPage> {
        self.call(move |state| Ok(state.list_library(&filter, offset, limit)))
    }

    /// Returns the shared file or completed download with `hash`. Never a partial download.
    pub fn find_file(&self, hash: ContentHash) -> Reply<LibraryFile> {
        self.call(move |state| state.find_file(&hash))
    }

    /// Floods a search for `text`. The stream ends after `timeout`, or after 60 s at most.
    pub fn start_search(
        &self,
        text: String,
        timeout: Duration,
    ) -> Reply<Subscription<SearchResult>> {
        self.call(move |state| state.start_search(&text, timeout))
    }

    /// Requests the file with `hash`, and returns the request. Events tell how it ends.
    ///
    /// `output_path` is absolute, and names a new file or an existing directory; the default is
    /// the download directory. Repeating a request returns the same one, resumed if it was stopped.
    pub fn start_download(
        &self,
        hash: ContentHash,
        output_path: Option<PathBuf>,
    ) -> Reply<Download> {
        self.call_and_save(Document::Downloads, move |state| {
            state.start_download(hash, output_path)
        })
    }

    /// Returns the request `id`.
    pub fn get_download(&self, id: u64) -> Reply<Download> {
        self.call_after_recovery(move |state| state.downloads.get_download(id))
    }

    /// Returns all requests, completed ones included, oldest first.
    pub fn list_downloads(&self) -> Reply<Vec<Download>> {
        self.call_after_recovery(|state| Ok(state.downloads.list_downloads()))
    }

    /// Pauses the request `id`.
    pub fn pause_download(&self, id: u64) -> Reply<Download> {
        self.call_and_save(Document::Downloads, move |state| state.pause_download(id))
    }

    /// Resumes the paused or failed request `id`.
    pub fn resume_download(&self, id: u64) -> Reply<Download> {
        self.call_and_save(Document::Downloads, move |state| state.resume_download(id))
    }

    /// Forgets the request `id`, and deletes its partial data. A completed file stays on disk.
    pub fn remove_download(&self, id: u64) -> Reply<()> {
        self.call_and_save(Document::Downloads, move |state| state.remove_download(id))
    }

    fn call<T: Send>(
        &self,
        command: impl FnOnce(&mut NodeState) -> Result<T, Error> + Send + 'static,
    ) -> Reply<T> {
        let (responder, reply) = create_reply();
        self.mailbox.post(|state| responder.send(command(state)));
        reply
    }

    fn call_after_recovery<T: Send>(
        &self,
        query: impl FnOnce(&mut NodeState) -> Result<T, Error> + Send + 'static,
    ) -> Reply<T> {
        let (responder, reply) = create_reply();
        let respond = Box::new(|state: &mut NodeState| responder.send(query(state)));
        self.mailbox.post(|state| state.run_after_recovery(respond));
        reply
    }

    fn call_and_save<T: Send>(
        &self,
        document: Document,
        command: impl FnOnce(&mut NodeState) -> Result<T, Error> + Send + 'static,
    ) -> Reply<T> {
        let (responder, reply) = create_reply();
        self.mailbox.post(move |state| match command(state) {
            Ok(value) => state.reply_after_save(document, responder, value),
            Err(error) => responder.send(Err(error)),
        });
        reply
    }
}
