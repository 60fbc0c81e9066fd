//! The commands of a player: streams, and the positions that downloads remember.

use std::ops::Range;
use std::sync::Arc;

use vesna_proto::ContentHash;
use vesna_store::build_stream_header;

use crate::command::Command;
use crate::downloads::{StreamRead, StreamToken};
use crate::{
    Download, DownloadState, Error, Handle, NewRequest, Playback, Reply, StreamBlock, StreamHeader,
    Timeline,
};

/// Reads a file that is held or being downloaded. It starts no download.
///
/// While it exists, the download fetches first what follows the offset at which it has last waited.
pub struct ContentStream {
    handle: Handle,
    token: Arc<StreamToken>,
}

impl ContentStream {
    /// Returns from 1 to `max_len` verified bytes at `offset`, or with a `max_len` of 0 only the size.
    ///
    /// It waits for up to a minute while a download of the file is running, and otherwise fails.
    pub fn read_block(&self, offset: u64, max_len: u64) -> Reply<StreamBlock> {
        let token = Arc::downgrade(&self.token);
        self.handle.request(|responder| {
            let read = StreamRead { token, offset, max_len, responder };
            Command::Downloads(Box::new(|downloads, context| downloads.read_stream(context, read)))
        })
    }
}

impl Handle {
    /// Opens a stream of the file with `hash`.
    pub fn open_stream(&self, hash: ContentHash) -> ContentStream {
        let token = StreamToken { hash, is_network_only: self.is_network_only };
        ContentStream { handle: self.clone(), token: Arc::new(token) }
    }

    /// Makes the file of `request` available to a stream, and returns its download if it has one.
    ///
    /// A held file needs nothing. Otherwise an unfinished download of it is resumed, wherever that
    /// saves it, or else `request` is made.
    pub async fn start_playback(&self, request: NewRequest) -> Result<Option<Download>, Error> {
        let hash = request.hash;
        let is_saved = |download: Download| download.state == DownloadState::Completed;
        if (!self.is_network_only || self.find_playable_download(hash).await?.is_some_and(is_saved))
            && self.open_content(hash).await.is_ok()
        {
            return self.claim_download(hash).await;
        }
        let reply = self.call(Command::Downloads, move |downloads, context| {
            downloads.resume_for_playback(context, hash)
        });
        match reply.await? {
            Some(download) => Ok(Some(download)),
            None => Ok(self.start_downloads(vec![request]).await?.pop()),
        }
    }

    /// Returns the timeline of the recording `hash`, or `None` until all of it is on the disk.
    pub fn read_timeline(&self, hash: ContentHash) -> Reply<Option<Timeline>> {
        self.run_procedure(move |handle| {
            let is_saved = |download: Download| download.state == DownloadState::Completed;
            if handle.is_network_only
                && !handle.find_playable_download(hash).wait()?.is_some_and(is_saved)
            {
                return Ok(None);
            }
            Ok(handle.get_library().wait()?.read_timeline(&hash))
        })
    }

    /// Returns the header with which a browser can seek in the recording `hash`, if it needs one.
    /// That of an unfinished download is exact only for what has arrived without a gap.
    pub fn read_stream_header(&self, hash: ContentHash) -> Reply<Option<StreamHeader>> {
        self.run_procedure(move |handle| {
            let Some(StreamBlock { size, .. }) = handle.read_arrived_block(hash, 0, 0).wait()?
            else {
                return Ok(None);
            };
            let reader = |range: Range<u64>, max_len: usize| {
                let len = range.end.saturating_sub(range.start).min(max_len as u64);
                Some(handle.read_arrived_block(hash, range.start, len).wait().ok()??.bytes)
            };
            let read_duration = || Some(handle.read_timeline(hash).wait().ok()??.duration_s);
            Ok(build_stream_header(size, reader, read_duration))
        })
    }

    fn read_arrived_block(
        &self,
        hash: ContentHash,
        offset: u64,
        max_len: u64,
    ) -> Reply<Option<StreamBlock>> {
        let token = StreamToken { hash, is_network_only: self.is_network_only };
        self.request(|responder| {
            Command::Downloads(Box::new(move |downloads, context| {
                downloads.read_arrived_block(context, token, offset, max_len, responder);
            }))
        })
    }

    /// Protects a prefetched file with `hash` from deletion, and returns its download if it has one.
    pub fn claim_download(&self, hash: ContentHash) -> Reply<Option<Download>> {
        self.request(|responder| {
            Command::Downloads(Box::new(move |downloads, context| {
                downloads.claim_for_playback(context, hash, responder);
            }))
        })
    }

    /// Returns a download that has the file with `hash`, or is fetching it.
    pub fn find_playable_download(&self, hash: ContentHash) -> Reply<Option<Download>> {
        self.call(
            Command::Downloads,
            move |downloads, _| Ok(downloads.find_playable_download(hash)),
        )
    }

    /// Stores the position and the mark of the downloads of `hash`.
    pub fn set_playback(&self, hash: ContentHash, playback: Playback) -> Reply<()> {
        self.request(|responder| {
            Command::Downloads(Box::new(move |downloads, context| {
                let result = downloads.set_playback(context, hash, playback);
                downloads.reply_after_commit(context, responder, result);
            }))
        })
    }

    /// Returns up to `max_count` downloads that have a position, the most recently played first.
    pub fn list_begun_downloads(&self, max_count: usize) -> Reply<Vec<Download>> {
        self.call(Command::Downloads, move |downloads, context| {
            Ok(downloads.list_begun_downloads(context, max_count))
        })
    }
}
