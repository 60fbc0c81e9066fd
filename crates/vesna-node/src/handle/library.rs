//! The commands on shares and on the files in them.

use std::path::PathBuf;

use vesna_proto::ContentHash;

use crate::command::Command;
use crate::{Handle, LibraryFile, LibraryPage, Reply, Share, ShareProgress, Subscription};

impl Handle {
    /// Shares the absolute `path`, or scans it again. Indexing goes on if the stream is dropped.
    pub fn add_share(&self, path: PathBuf) -> Reply<Subscription<ShareProgress>> {
        self.call(Command::Library, move |library, context| library.add_share(context, &path))
    }

    /// Returns the shares.
    pub fn list_shares(&self) -> Reply<Vec<Share>> {
        self.call(Command::Library, |library, context| Ok(library.list_shares(context)))
    }

    /// Stops sharing the absolute `path`. The files stay on disk.
    pub fn remove_share(&self, path: PathBuf) -> Reply<()> {
        self.call(Command::Library, move |library, context| library.remove_share(context, &path))
    }

    /// Returns up to `limit` shared files from `offset` on, among those with all words of `filter`.
    pub fn list_library(&self, filter: String, offset: usize, limit: usize) -> Reply<LibraryPage> {
        self.call(Command::Library, move |library, context| {
            Ok(library.list_library(context, &filter, offset, limit))
        })
    }

    /// Returns the shared file or completed download with `hash`. Never a partial download.
    pub fn find_file(&self, hash: ContentHash) -> Reply<LibraryFile> {
        self.call(Command::Library, move |library, context| library.find_file(context, &hash))
    }
}
