//! Seeds the mirror from a directory or from the library.
//!
//! A thread of its own reads the files. It asks the mirror's policy before it writes a copy, and
//! again when the mirror adopts that, so an import stores only what a fetch could.

use std::fs;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::Poll;
use std::thread;
use std::time::Duration;

use vesna_proto::ContentHash;
use vesna_proto::mirror::{ImportDecision, Policy};
use vesna_store::{
    EntryState, FileCheck, Library, MirrorImporter, SourceFile, StagedFile, is_hidden,
};
use walkdir::WalkDir;

use crate::command::Command;
use crate::context::Context;
use crate::error::catalogs::CatalogCommandError;
use crate::mirror::{Import, ImportProblem, ImportState, ImportStatus, Mirror};
use crate::{Error, Handle, Reply};

/// The interval at which an import asks again while the mirror reads its catalog.
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// The most entries of [`ImportStatus::problems`], and of [`ImportStatus::hidden_directories`].
const MAX_PATH_COUNT: usize = 1000;

impl Handle {
    /// Starts to import the files below `directory`, or without one those that the library offers.
    pub fn start_import(&self, directory: Option<PathBuf>) -> Reply<()> {
        self.run_procedure(move |handle| {
            if let Some(path) = &directory {
                fs::read_dir(path).map_err(|error| {
                    CatalogCommandError::MirrorImportUnreadable {
                        path: path.display().to_string(),
                        cause: error.to_string(),
                    }
                })?;
            }
            let import = handle.call(Command::Mirror, |mirror, context| {
                check_catalog(mirror, context)?;
                if mirror.import.as_ref().is_some_and(|it| !it.lock_status().state.is_final()) {
                    return Err(CatalogCommandError::MirrorImportRunning.into());
                }
                // The quota or the free space may have changed since the last review.
                context.protocol.storage_mut().measure_mirror_disk();
                context.protocol.request_mirror_review();
                Ok(mirror.import.insert(Arc::default()).clone())
            });
            let import = import.wait()?;
            handle.spawn_procedure(move |handle| {
                let result = handle.run_import(&import, directory.as_deref());
                let review_result = handle.run_review();
                let result = result.and_then(|state| review_result.map(|()| state));
                let mut status = import.lock_status();
                status.failure = result.as_ref().err().map(Error::to_string);
                status.state = result.unwrap_or(ImportState::Failed);
            });
            Ok(())
        })
    }

    /// Returns the state of the last import since the start.
    pub fn get_import_status(&self) -> Reply<Option<ImportStatus>> {
        self.call(Command::Mirror, |mirror, _| {
            Ok(mirror.import.as_ref().map(|import| import.lock_status().clone()))
        })
    }

    /// Ends the running import soon. Its copies stay.
    pub fn cancel_import(&self) -> Reply<()> {
        self.call(Command::Mirror, |mirror, _| {
            mirror.import.iter().for_each(|it| it.is_cancelled.store(true, Ordering::Relaxed));
            Ok(())
        })
    }

    fn run_import(&self, import: &Import, directory: Option<&Path>) -> Result<ImportState, Error> {
        let Some(run) = self.prepare_import(import)? else { return Ok(ImportState::Cancelled) };
        match directory {
            Some(directory) => run.import_directory(directory)?,
            None => run.import_library()?,
        }
        Ok(if run.importer.is_stopped() { ImportState::Cancelled } else { ImportState::Completed })
    }

    /// Returns when the mirror no longer counts the imported files as missing, or is off.
    fn run_review(&self) -> Result<(), Error> {
        let request = self.call(Command::Mirror, |_, context| {
            context.protocol.request_mirror_review();
            Ok(())
        });
        request.wait()?;
        let is_reviewed = |_: &mut Mirror, context: &mut Context| {
            Ok(context.protocol.mirror_policy().is_none_or(Policy::is_reviewed))
        };
        while !self.call(Command::Mirror, is_reviewed).wait()? {
            thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    /// Waits for the mirror's shards and reads them, unless `import` is cancelled first.
    fn prepare_import<'a>(&'a self, import: &'a Import) -> Result<Option<ImportRun<'a>>, Error> {
        while !import.is_cancelled.load(Ordering::Relaxed) {
            let parts = self.call(Command::Mirror, |mirror, context| {
                check_catalog(mirror, context)?;
                let (protocol, store) = (&context.protocol, context.protocol.storage());
                if store.get_mirror_load_failure().is_some() {
                    return Err(CatalogCommandError::MirrorNotReady.into());
                }
                let is_online = protocol.get_active_entry().is_some();
                let shards = protocol.mirror_policy().map(|policy| policy.poll_shards(is_online));
                Ok((shards.zip(store.create_mirror_importer()), store.library().clone()))
            });
            if let (Some((Poll::Ready(shards), mut importer)), library) = parts.wait()? {
                importer.is_cancelled = import.is_cancelled.clone();
                let unread_count = importer.read_shards(&shards);
                let mut status = import.lock_status();
                // An evicted shard is both missing and unread.
                status.missing_shard_count = shards.missing_count.max(unread_count);
                status.state = ImportState::Running;
                let is_partial = shards.is_partial;
                return Ok(Some(ImportRun { handle: self, import, importer, library, is_partial }));
            }
            thread::sleep(5 * POLL_INTERVAL);
        }
        Ok(None)
    }
}

fn check_catalog(mirror: &Mirror, context: &Context) -> Result<(), Error> {
    let has_catalog = context.protocol.storage().mirror_quota() > 0 && mirror.has_catalog();
    has_catalog.then_some(()).ok_or(CatalogCommandError::MirrorHasNoCatalog.into())
}

fn poll_decision(context: &Context, hash: &ContentHash, size: u64) -> Poll<ImportDecision> {
    let storage = context.protocol.storage().mirror_storage();
    (context.protocol.mirror_policy())
        .map_or(Poll::Pending, |it| it.poll_import(storage, hash, size))
}

/// What has become of one file.
enum Outcome {
    Imported { size: u64 },
    Skipped,
    Unlisted,
    Withheld,
    HiddenDirectory,
    NoSpace,
    Damaged,
    Unreadable(io::Error),
}

/// The answer of the event loop to a staged copy.
enum Adoption {
    /// The mirror is reading its catalog, and the copy is returned.
    Postponed(Box<StagedFile>),
    /// The copy is returned, so that the event loop does not wait for its deletion.
    Refused(Box<StagedFile>, Outcome),
    Ended(Outcome),
}

struct ImportRun<'a> {
    handle: &'a Handle,
    import: &'a Import,
    importer: MirrorImporter,
    library: Arc<Library>,
    /// Whether a file that this mirror does not list may be in a shard beyond its quota.
    is_partial: bool,
}

impl ImportRun<'_> {
    /// Enters no symbolic link below `root`, and no directory that a share would skip.
    fn import_directory(&self, root: &Path) -> Result<(), Error> {
        let entries = WalkDir::new(root).into_iter().filter_entry(|entry| {
            let is_skipped =
                entry.depth() > 0 && entry.file_type().is_dir() && is_hidden(entry.file_name());
            if is_skipped {
                self.record_outcome(entry.path(), Outcome::HiddenDirectory);
            }
            !is_skipped
        });
        for entry in entries.take_while(|_| !self.importer.is_stopped()) {
            match entry {
                Ok(entry) if entry.file_type().is_file() => self.import_file(root, entry.path())?,
                Ok(entry) if entry.file_type().is_dir() || entry.depth() == 0 => {}
                Ok(entry) => self.record_outcome(entry.path(), Outcome::Skipped),
                Err(error) => {
                    let path = error.path().unwrap_or(root).to_owned();
                    let cause = error.into_io_error().unwrap_or(io::ErrorKind::Other.into());
                    self.record_outcome(&path, Outcome::Unreadable(cause));
                }
            }
        }
        Ok(())
    }

    fn import_library(&self) -> Result<(), Error> {
        let mut result = Ok(());
        self.library.visit_entries(None, |entry| {
            if result.is_ok() && !self.importer.is_stopped() && entry.state == EntryState::Offered {
                result = self.import_entry(&entry.path, entry.file.hash, entry.file.size);
            }
        });
        result
    }

    /// Imports the file at `path` only if it still has the `hash` that the user has accepted.
    fn import_entry(&self, path: &Path, hash: ContentHash, size: u64) -> Result<(), Error> {
        let outcome = match self.wait_for_decision(hash, size)? {
            ImportDecision::Unlisted => Outcome::Unlisted,
            ImportDecision::NotMissing => Outcome::Skipped,
            ImportDecision::NoSpace => Outcome::NoSpace,
            ImportDecision::Accepted(shard) => match self.importer.check_file(path, path) {
                Ok(FileCheck { source: Some(source), .. }) if source.hash == hash => {
                    self.store_source(path, source, &shard)?
                }
                Ok(_) => Outcome::Damaged,
                Err(error) => Outcome::Unreadable(error),
            },
        };
        self.record_outcome(path, outcome);
        Ok(())
    }

    fn import_file(&self, root: &Path, path: &Path) -> Result<(), Error> {
        let outcome = match self.importer.check_file(root, path) {
            Err(error) => Outcome::Unreadable(error),
            Ok(FileCheck { has_listed_name: true, source: None, .. }) => Outcome::Damaged,
            Ok(FileCheck { has_stored_name: true, source: None, .. }) => Outcome::Skipped,
            Ok(FileCheck { source: None, .. }) => Outcome::Unlisted,
            Ok(FileCheck { has_listed_name, source: Some(source), .. }) => {
                match self.wait_for_decision(source.hash, source.size)? {
                    ImportDecision::Accepted(shard) => self.store_source(path, source, &shard)?,
                    ImportDecision::NoSpace => Outcome::NoSpace,
                    ImportDecision::Unlisted if has_listed_name => Outcome::Damaged,
                    ImportDecision::Unlisted => Outcome::Unlisted,
                    ImportDecision::NotMissing => Outcome::Skipped,
                }
            }
        };
        self.record_outcome(path, outcome);
        Ok(())
    }

    fn wait_for_decision(&self, hash: ContentHash, size: u64) -> Result<ImportDecision, Error> {
        while !self.importer.is_stopped() {
            let poll = move |_: &mut _, context: &mut _| Ok(poll_decision(context, &hash, size));
            match self.handle.call(Command::Mirror, poll).wait()? {
                Poll::Ready(verdict) => return Ok(verdict),
                Poll::Pending => thread::sleep(POLL_INTERVAL),
            }
        }
        Ok(ImportDecision::NotMissing)
    }

    fn store_source(
        &self,
        path: &Path,
        source: SourceFile,
        shard: &ContentHash,
    ) -> Result<Outcome, Error> {
        let (hash, size) = (source.hash, source.size);
        // The user's disk may have the only copy, which the mirror would then publish.
        if self.library.is_file_withheld(path, &hash) {
            return Ok(Outcome::Withheld);
        }
        let mut staged = match self.importer.stage_file(source, shard)? {
            Ok(staged) => staged,
            Err(error) => return Ok(Outcome::Unreadable(error)),
        };
        while !self.importer.is_stopped() {
            match self.commit_staged_copy(staged, hash, size).wait()? {
                Adoption::Ended(outcome) => return Ok(outcome),
                Adoption::Refused(staged, outcome) => {
                    drop(staged);
                    return Ok(outcome);
                }
                Adoption::Postponed(returned) => staged = *returned,
            }
            thread::sleep(POLL_INTERVAL);
        }
        Ok(Outcome::Skipped)
    }

    /// A purge, a withdrawal or an edition may have come while the copy was being written.
    fn commit_staged_copy(
        &self,
        staged: StagedFile,
        hash: ContentHash,
        size: u64,
    ) -> Reply<Adoption> {
        self.handle.request(|responder| {
            Command::Mirror(Box::new(move |_, context| {
                let is_withdrawn = context.protocol.storage().library().is_content_withdrawn(&hash);
                let outcome = match poll_decision(context, &hash, size) {
                    Poll::Pending => return responder.send(Ok(Adoption::Postponed(staged.into()))),
                    Poll::Ready(ImportDecision::Accepted(_)) if is_withdrawn => Outcome::Withheld,
                    Poll::Ready(ImportDecision::Accepted(_)) => {
                        return context.protocol.storage_mut().commit_mirror_copy(
                            staged,
                            move |result| {
                                responder.send(result.map_err(Error::from).map(|is_added| {
                                    Adoption::Ended(if is_added {
                                        Outcome::Imported { size }
                                    } else {
                                        Outcome::Skipped
                                    })
                                }));
                            },
                        );
                    }
                    Poll::Ready(ImportDecision::NoSpace) => Outcome::NoSpace,
                    Poll::Ready(_) => Outcome::Skipped,
                };
                responder.send(Ok(Adoption::Refused(staged.into(), outcome)));
            }))
        })
    }

    fn record_outcome(&self, path: &Path, outcome: Outcome) {
        let status = &mut *self.import.lock_status();
        let error = match outcome {
            Outcome::Imported { size } => {
                status.imported_bytes += size;
                return status.imported_count += 1;
            }
            _ if self.importer.is_stopped() => return,
            Outcome::Unlisted if self.is_partial && status.missing_shard_count == 0 => {
                return status.beyond_quota_count += 1;
            }
            Outcome::Skipped | Outcome::Unlisted => return status.skipped_count += 1,
            Outcome::Withheld => return status.withheld_count += 1,
            Outcome::HiddenDirectory => {
                if status.hidden_directories.len() < MAX_PATH_COUNT {
                    status.hidden_directories.push(path.display().to_string());
                }
                return status.hidden_directory_count += 1;
            }
            Outcome::NoSpace => return status.no_space_count += 1,
            Outcome::Damaged => None,
            Outcome::Unreadable(error) => Some(error.to_string()),
        };
        status.problem_count += 1;
        if status.problems.len() < MAX_PATH_COUNT {
            status.problems.push(ImportProblem { path: path.display().to_string(), error });
        }
    }
}
