//! The commands on shares and on the files in them.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use vesna_proto::ContentHash;
use vesna_store::{Acceptance, CommandClient, Library};

use crate::channel::create_reply;
use crate::command::Command;
use crate::error::check_absolute_path;
use crate::error::downloads::DownloadCommandError;
use crate::library::run_acceptance;
use crate::{
    Error, Handle, LibraryFile, LibraryPage, OmissionPage, OmissionReason, Preview, Reply, Share,
    ShareOptions, ShareProgress, ShareRemoval, Subscription,
};

/// The most rows in one page of a list.
const MAX_PAGE_LEN: usize = 10_000;

type AcceptFunction =
    fn(&Library, &Path, ShareOptions, &dyn CommandClient) -> Result<Acceptance, vesna_store::Error>;

impl Handle {
    /// Shares the absolute `path`, and accepts the pending files at and below it.
    ///
    /// The command goes on if the stream is dropped.
    pub fn add_share(
        &self,
        path: PathBuf,
        options: ShareOptions,
    ) -> Reply<Subscription<ShareProgress>> {
        self.start_acceptance(path, options, |library, path, options, client| {
            library.apply_former_restrictions(path)?;
            library.add_share_with_progress(path, options, client)
        })
    }

    /// Like [`Self::add_share`], but only for a `path` that a share takes already.
    pub fn accept_files(
        &self,
        path: PathBuf,
        options: ShareOptions,
    ) -> Reply<Subscription<ShareProgress>> {
        self.start_acceptance(path, options, Library::accept_files)
    }

    /// Runs `accept` on a thread of its own, so that its hashing delays no other command.
    fn start_acceptance(
        &self,
        path: PathBuf,
        options: ShareOptions,
        accept: AcceptFunction,
    ) -> Reply<Subscription<ShareProgress>> {
        let (library, (responder, reply)) = (self.get_library(), create_reply());
        self.spawn_procedure(move |handle| {
            let get_library = |()| match options.collection {
                Some(_) => handle.get_library_for_edition(),
                None => library.wait(),
            };
            match check_absolute_path(&path, "share").and_then(get_library) {
                Ok(library) => run_acceptance(path.clone(), responder, |client| {
                    accept(&library, &path, options, client)
                }),
                Err(error) => responder.send(Err(error)),
            }
        });
        reply
    }

    /// Returns the library, for a call that may block for long.
    pub(crate) fn get_library(&self) -> Reply<Arc<Library>> {
        self.request(|responder| {
            Command::Library(Box::new(|_, context| {
                responder.send(Ok(context.protocol.storage().library().clone()))
            }))
        })
    }

    /// Prepares to show what [`Self::add_share`] would offer. Reading the result blocks.
    pub fn preview_share(&self, path: PathBuf, options: ShareOptions) -> Reply<Preview> {
        self.request(|responder| {
            Command::Library(Box::new(|library, context| {
                match check_absolute_path(&path, "share") {
                    Ok(()) => library.preview_share(context, responder, path, options),
                    Err(error) => responder.send(Err(error)),
                }
            }))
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

    /// Stops offering everything at and below the absolute `path`. The files stay on disk.
    pub fn remove_share(&self, path: PathBuf) -> Reply<ShareRemoval> {
        self.request(|responder| {
            Command::Library(Box::new(|library, context| {
                match check_absolute_path(&path, "share") {
                    Ok(()) => library.remove_share(context, responder, path),
                    Err(error) => responder.send(Err(error)),
                }
            }))
        })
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
    /// at and below `path` with `reason`.
    pub fn list_omissions(
        &self,
        path: Option<PathBuf>,
        reason: Option<OmissionReason>,
        offset: usize,
        limit: usize,
    ) -> Reply<OmissionPage> {
        self.query_library(move |library| {
            let limit = limit.min(MAX_PAGE_LEN);
            let Some(reason) = reason else {
                return Ok(library.list_omissions(path.as_deref(), offset, limit));
            };
            let mut omissions = library.list_omissions(path.as_deref(), 0, usize::MAX).omissions;
            omissions.retain(|omission| omission.reason == reason);
            let total_count = omissions.len() as u64;
            let omissions = omissions.into_iter().skip(offset).take(limit).collect();
            Ok(OmissionPage { total_count, omissions })
        })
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
