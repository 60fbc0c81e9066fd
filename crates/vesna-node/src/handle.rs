//! The commands that a running node accepts.
#![allow(unused_variables)]

use std::path::PathBuf;
use std::time::Duration;

use vesna_proto::ContentHash;

use crate::{
    Config, Download, Event, Friend, Invite, LibraryFile, LibraryPage, Reply, SearchResult, Share,
    ShareProgress, Status, Subscription, TrafficSample,
};

/// Sends commands to a running node from any thread or task.
///
/// A command that changes stored state replies when the change would survive a power loss.
#[derive(Clone)]
pub struct Handle {}

impl Handle {
    /// Returns the state of the node.
    pub fn get_status(&self) -> Reply<Status> {
        todo!()
    }

    /// Returns the traffic of each of the last 120 seconds, oldest first.
    pub fn get_traffic(&self) -> Reply<Vec<TrafficSample>> {
        todo!()
    }

    /// Returns the events from now on. Subscribe before the command whose events are expected.
    pub fn subscribe(&self) -> Subscription<Event> {
        todo!()
    }

    /// Returns the settings in force.
    pub fn get_config(&self) -> Reply<Config> {
        todo!()
    }

    /// Applies `config`. A changed `listen` takes effect at the next start.
    pub fn set_config(&self, config: Config) -> Reply<()> {
        todo!()
    }

    /// Starts sealing routes with a new key. No route breaks.
    pub fn rotate_key(&self) -> Reply<()> {
        todo!()
    }

    /// Closes the links, saves the state and ends the loop.
    pub fn shut_down(&self) -> Reply<()> {
        todo!()
    }

    /// Resolves when the loop has ended, for any reason.
    pub fn wait_until_stopped(&self) -> Reply<()> {
        todo!()
    }

    /// Creates an invite for a friend to be listed as `name`, replacing an unredeemed one.
    pub fn create_invite(&self, name: String) -> Reply<Invite> {
        todo!()
    }

    /// Stores the inviter as the friend `name` and starts dialling, without waiting for the link.
    pub fn accept_invite(&self, name: String, code: String) -> Reply<Friend> {
        todo!()
    }

    /// Returns the friends and the open invites, sorted by name.
    pub fn list_friends(&self) -> Reply<Vec<Friend>> {
        todo!()
    }

    /// Ends a friendship, or revokes an invite.
    pub fn remove_friend(&self, name: String) -> Reply<()> {
        todo!()
    }

    /// Shares the absolute `path`, or scans it again. Indexing goes on if the stream is dropped.
    pub fn add_share(&self, path: PathBuf) -> Reply<Subscription<ShareProgress>> {
        todo!()
    }

    /// Returns the shares.
    pub fn list_shares(&self) -> Reply<Vec<Share>> {
        todo!()
    }

    /// Stops sharing the absolute `path`. The files stay on disk.
    pub fn remove_share(&self, path: PathBuf) -> Reply<()> {
        todo!()
    }

    /// Returns up to `limit` shared files from `offset` on, among those with all words of `filter`.
    pub fn list_library(&self, filter: String, offset: usize, limit: usize) -> Reply<LibraryPage> {
        todo!()
    }

    /// Returns the shared file or completed download with `hash`. Never a partial download.
    pub fn find_file(&self, hash: ContentHash) -> Reply<LibraryFile> {
        todo!()
    }

    /// Floods a search for `text`. The stream ends after `timeout`, or after 60 s at most.
    pub fn start_search(
        &self,
        text: String,
        timeout: Duration,
    ) -> Reply<Subscription<SearchResult>> {
        todo!()
    }

    /// Requests the file with `hash`, and returns the request, which may already be completed.
    ///
    /// `output_path` is absolute, and names a new file or an existing directory; the default is
    /// the download directory. Repeating a request returns the same one, resumed if it was stopped.
    pub fn start_download(
        &self,
        hash: ContentHash,
        output_path: Option<PathBuf>,
    ) -> Reply<Download> {
        todo!()
    }

    /// Returns the request `id`.
    pub fn get_download(&self, id: u64) -> Reply<Download> {
        todo!()
    }

    /// Returns all requests, completed ones included, oldest first.
    pub fn list_downloads(&self) -> Reply<Vec<Download>> {
        todo!()
    }

    /// Pauses the request `id`.
    pub fn pause_download(&self, id: u64) -> Reply<Download> {
        todo!()
    }

    /// Resumes the paused or failed request `id`.
    pub fn resume_download(&self, id: u64) -> Reply<Download> {
        todo!()
    }

    /// Forgets the request `id`, and deletes its partial data. A completed file stays on disk.
    pub fn remove_download(&self, id: u64) -> Reply<()> {
        todo!()
    }
}
