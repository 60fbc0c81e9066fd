//! The commands and events of shares and of the files in them.

use std::path::{Path, PathBuf};

use vesna_proto::ContentHash;
use vesna_store::{LocalFile, Progress};

use crate::channel::{Publisher, Subscription, create_subscription};
use crate::context::Context;
use crate::error::check_path;
use crate::error::downloads::DownloadCommandError;
use crate::{Error, LibraryFile, LibraryPage, Share, ShareProgress};

/// A page is built on the loop, so its size is bounded.
const MAX_PAGE_LEN: usize = 1000;

#[derive(Default)]
pub(crate) struct Library {
    /// The subscribers to the progress of each share that is being indexed.
    share_publishers: Vec<(PathBuf, Publisher<ShareProgress>)>,
}

impl Library {
    pub(crate) fn add_share(
        &mut self,
        context: &mut Context,
        path: &Path,
    ) -> Result<Subscription<ShareProgress>, Error> {
        check_path(path, "share")?;
        let path = context.protocol.storage_mut().add_share(path)?;
        let (publisher, subscription) = create_subscription();
        self.share_publishers.push((path, publisher));
        Ok(subscription)
    }

    pub(crate) fn remove_share(&mut self, context: &mut Context, path: &Path) -> Result<(), Error> {
        context.protocol.storage_mut().remove_share(path)?;
        let shares = context.protocol.storage().list_shares();
        self.share_publishers.retain(|(path, _)| shares.iter().any(|share| share.path == *path));
        Ok(())
    }

    pub(crate) fn list_shares(&self, context: &Context) -> Vec<Share> {
        let shares = context.protocol.storage().list_shares().into_iter();
        shares
            .map(|share| Share {
                path: share.path,
                file_count: share.file_count,
                size: share.size,
                is_indexing: share.progress.is_some(),
                is_missing: share.is_missing,
            })
            .collect()
    }

    pub(crate) fn list_library(
        &self,
        context: &Context,
        filter: &str,
        offset: usize,
        limit: usize,
    ) -> LibraryPage {
        let page = context.protocol.storage().list_files(filter, offset, limit.min(MAX_PAGE_LEN));
        let files = page.files.into_iter().map(LibraryFile::from).collect();
        LibraryPage { total_count: page.total_count, files }
    }

    pub(crate) fn find_file(
        &self,
        context: &Context,
        hash: &ContentHash,
    ) -> Result<LibraryFile, Error> {
        context
            .protocol
            .storage()
            .find_file(hash)
            .map(LibraryFile::from)
            .ok_or_else(|| DownloadCommandError::FileNotHeld.into())
    }

    pub(crate) fn handle_share_progress(&mut self, path: &Path, progress: Progress, is_done: bool) {
        let report = ShareProgress {
            path: path.to_owned(),
            indexed_file_count: progress.indexed_file_count,
            total_file_count: progress.total_file_count,
            hashed_bytes: progress.hashed_bytes,
            total_bytes: progress.total_bytes,
            skipped_file_count: progress.skipped_file_count,
            is_done,
        };
        self.share_publishers.retain(|(share_path, publisher)| {
            share_path != path || (publisher.send(report.clone()) && !is_done)
        });
    }
}

impl From<LocalFile> for LibraryFile {
    fn from(LocalFile { file, path }: LocalFile) -> Self {
        Self { file, path }
    }
}
