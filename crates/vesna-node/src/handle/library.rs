//! The commands on shares and on the files in them.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use vesna_proto::ContentHash;
use vesna_store::Library;

use crate::command::Command;
use crate::error::check_absolute_path;
use crate::error::downloads::DownloadCommandError;
use crate::library::subscribe_to_share;
use crate::{
    Error, Handle, LibraryFile, LibraryPage, OmissionPage, Preview, Reply, Share, ShareOptions,
    ShareProgress, ShareRemoval, Subscription,
};

/// The most rows in one page of a list.
const MAX_PAGE_LEN: usize = 10_000;

impl Handle {
    /// Shares the absolute `path`, or scans it again.
    ///
    /// Indexing goes on if the stream is dropped.
    pub fn add_share(
        &self,
        path: PathBuf,
        options: ShareOptions,
    ) -> Reply<Subscription<ShareProgress>> {
        self.change_library(move |library| {
            check_absolute_path(&path, "share")?;
            Ok(subscribe_to_share(library, library.add_share(&path, options)?))
        })
    }

    /// Prepares to show what [`Self::add_share`] would offer. Reading the result blocks.
    pub fn preview_share(&self, path: PathBuf, options: ShareOptions) -> Reply<Preview> {
        self.query_library(move |library| {
            check_absolute_path(&path, "share")?;
            Ok(library.preview_share(&path, options)?)
        })
    }

    /// Opens a recording that the last preview showed.
    pub fn open_previewed_file(&self, path: PathBuf) -> Reply<std::fs::File> {
        self.query_library(move |library| {
            library
                .open_previewed_file(&path)
                .ok_or_else(|| DownloadCommandError::FileNotHeld.into())
        })
    }

    /// Returns a number that changes whenever a file starts or stops being offered.
    pub fn get_library_revision(&self) -> Reply<u64> {
        self.query_library(|library| Ok(library.get_revision()))
    }

    /// Offers the changed and the unreviewed files at and below the absolute `path`.
    pub fn accept_changes(&self, path: PathBuf) -> Reply<Subscription<ShareProgress>> {
        self.change_library(move |library| {
            check_absolute_path(&path, "share")?;
            Ok(subscribe_to_share(library, library.accept_changes(&path)?))
        })
    }

    /// Stops offering everything at and below the absolute `path`. The files stay on disk.
    pub fn remove_share(&self, path: PathBuf) -> Reply<ShareRemoval> {
        self.change_library(move |library| {
            check_absolute_path(&path, "share")?;
            Ok(library.remove_displayed_path(&path)?)
        })
    }

    /// Reads the files of `removal` so that their edits are recognized, and sets its `unread_count`.
    /// Later commands do not wait for this.
    pub fn store_sketches(&self, removal: ShareRemoval, deadline: Instant) -> Reply<ShareRemoval> {
        self.request(|responder| {
            Command::Library(Box::new(move |library, context| {
                library.store_sketches(context, responder, removal, deadline)
            }))
        })
    }

    /// Returns the argument for [`crate::OpenedBackup::merge_downloads`].
    pub fn export_downloads(&self) -> Reply<vesna_store::LibraryBackup> {
        self.query_library(|library| Ok(library.export_downloads()))
    }

    /// Returns the shares.
    pub fn list_shares(&self) -> Reply<Vec<Share>> {
        self.query_library(|library| Ok(library.list_shares()))
    }

    /// Returns up to `limit` offered files from `offset` on, among those with all words of `filter`.
    pub fn list_library(&self, filter: String, offset: usize, limit: usize) -> Reply<LibraryPage> {
        self.query_library(move |library| {
            Ok(library.list_files(&filter, offset, limit.min(MAX_PAGE_LEN)))
        })
    }

    /// Returns up to `limit` of the paths that the shares leave out, from `offset` on, among those
    /// at and below `path`.
    pub fn list_omissions(
        &self,
        path: Option<PathBuf>,
        offset: usize,
        limit: usize,
    ) -> Reply<OmissionPage> {
        self.query_library(move |library| {
            Ok(library.list_omissions(path.as_deref(), offset, limit.min(MAX_PAGE_LEN)))
        })
    }

    /// Returns whether the user has yet to be told that an upgrade narrowed what is offered.
    pub fn has_upgrade_notice(&self) -> Reply<bool> {
        self.query_library(|library| Ok(library.has_upgrade_notice()))
    }

    /// Records that the user has seen the notice of [`Self::has_upgrade_notice`].
    pub fn dismiss_upgrade_notice(&self) -> Reply<()> {
        self.query_library(|library| Ok(library.dismiss_upgrade_notice()?))
    }

    /// Runs `command` on the library, off the loop and after all earlier commands.
    pub(super) fn change_library<T: Send>(
        &self,
        command: impl FnOnce(&Library) -> Result<T, Error> + Send + 'static,
    ) -> Reply<T> {
        self.request(|responder| {
            Command::Library(Box::new(|library, context| {
                library.run_command(context, responder, command)
            }))
        })
    }

    /// Runs `query` on the library, off the loop.
    pub(crate) fn query_library<T: Send>(
        &self,
        query: impl FnOnce(&Arc<Library>) -> Result<T, Error> + Send + 'static,
    ) -> Reply<T> {
        self.request(|responder| {
            Command::Library(Box::new(|library, context| {
                library.run_query(context, responder, query)
            }))
        })
    }

    /// Returns the shared file or completed download with `hash`. Never a partial download.
    pub fn find_file(&self, hash: ContentHash) -> Reply<LibraryFile> {
        self.query_library(move |library| {
            library.find_file(&hash).ok_or_else(|| DownloadCommandError::FileNotHeld.into())
        })
    }
}
