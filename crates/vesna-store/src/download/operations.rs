//! The work on a download that runs off the event loop.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, Weak};

use vesna_downloads::{Presence, Recovery, SavedFile, Target, TargetKind};
use vesna_proto::{ContentHash, Resume};

use super::destination::Destination;
use super::directories::Directories;
use super::partial::{self, PartialPaths};
use super::publish::SaveAttempt;
use super::records::DownloadRecords;
use crate::event::EventQueue;
use crate::library::Library;
use crate::{DataDirectory, DownloadEvent, Error, ExportError, ImportSource, file_name};

/// What the jobs share.
pub(super) struct Operations {
    pub(super) directory: DataDirectory,
    pub(super) directories: Directories,
    pub(super) library: Arc<Library>,
    pub(super) records: Arc<DownloadRecords>,
    pub(super) events: Arc<EventQueue>,
    pub(super) is_stopping: AtomicBool,
    /// The hashes whose import has found the disk full, until their recovery is reported.
    pub(super) full_imports: parking_lot::Mutex<HashSet<ContentHash>>,
    /// The exports on removable disks that are being imported.
    pub(super) import_sources: parking_lot::Mutex<Vec<Weak<ImportSource>>>,
}

impl Operations {
    pub(super) fn report_recovery(&self, hash: ContentHash, mut recovery: Recovery) {
        if self.full_imports.lock().remove(&hash) && matches!(recovery, Recovery::Partial(_)) {
            recovery = Recovery::DiskFull;
        }
        self.report(DownloadEvent::Recovered { hash, recovery });
    }

    /// Returns what is stored of `target`, if that is known without hashing.
    pub(super) fn probe_content(&self, target: &Target, uses_library: bool) -> Option<Recovery> {
        let is_new = || {
            let PartialPaths { content, tree } = PartialPaths::new(&self.directory, &target.hash);
            let destination = Destination::resolve(&self.directories, target);
            let has_saved_file = destination.iter_existing_paths().next().is_some();
            let has_source = target.sibling_path.is_some()
                || target.saved_file.is_some()
                || (uses_library && !self.list_download_paths(&target.hash).is_empty());
            !(content.exists() || tree.exists() || has_saved_file || has_source)
        };
        self.find_held_copy(target, uses_library)
            .or_else(|| is_new().then_some(Recovery::Partial(None)))
    }

    /// Returns the paths of the downloads that had `hash` at their last check.
    fn list_download_paths(&self, hash: &ContentHash) -> Vec<PathBuf> {
        self.iter_present_files(hash).map(|file| file.path).collect()
    }

    fn iter_present_files(&self, hash: &ContentHash) -> impl Iterator<Item = SavedFile> {
        let downloads = self.records.find_downloads(hash).into_iter();
        downloads.filter(|saved| saved.presence == Presence::Present).map(|saved| saved.file)
    }

    pub(super) fn find_import_source(&self, hash: &ContentHash) -> Option<Arc<ImportSource>> {
        let sources = self.import_sources.lock();
        sources.iter().filter_map(Weak::upgrade).find(|source| source.has_content(hash))
    }

    /// Returns a complete copy in an export or in the library, which publishing verifies.
    fn find_held_copy(&self, target: &Target, uses_library: bool) -> Option<Recovery> {
        if let Some(source) = self.find_import_source(&target.hash) {
            return Some(match source.files.get(&target.hash) {
                Some((path, size)) => describe_copy(path, *size),
                None => describe_copy(Path::new(""), source.list.1.len() as u64),
            });
        }
        // Its publisher may have replaced the edition, and then no longer offers it.
        if target.kind == TargetKind::Collection
            && let Some(bytes) = self.library.read_fetched_collection(&target.hash)
        {
            return Some(describe_copy(Path::new(""), bytes.len() as u64));
        }
        if !uses_library {
            return None;
        }
        if let Some(bytes) = self.library.read_collection(&target.hash) {
            return Some(describe_copy(Path::new(""), bytes.len() as u64));
        }
        let held = self.library.find_file(&target.hash)?;
        self.find_earlier_download(target)
            .or_else(|| Some(describe_copy(&held.path, held.file.size)))
    }

    /// Returns a download of `target` in its output directory, under any name.
    fn find_earlier_file(&self, target: &Target) -> Option<SavedFile> {
        let output_directory = target.output_path.as_deref()?;
        self.iter_present_files(&target.hash).find(|file| {
            file.path.ancestors().nth(1 + file.directory_count) == Some(output_directory)
                && self.directories.check_unreserved(&file.path).is_ok()
        })
    }

    /// Describes the result of [`Self::find_earlier_file`], with its subdirectories.
    fn find_earlier_download(&self, target: &Target) -> Option<Recovery> {
        let file = self.find_earlier_file(target)?;
        let subdirectory = file.path.parent()?.strip_prefix(target.output_path.as_ref()?).ok()?;
        let names: Option<Vec<_>> = subdirectory.iter().map(|name| name.to_str()).collect();
        let (name, directory) = (file.path.file_name()?.to_str()?.into(), names?.join("/"));
        Some(Recovery::Complete { name, directory, size: file.size })
    }

    /// Looks at the destination first: a crash may have followed the rename, and an earlier
    /// version of a collection may have put the file there.
    pub(super) fn recover(&self, target: &Target, uses_library: bool) -> Recovery {
        if let Some(recovery) = self.find_held_copy(target, uses_library) {
            return recovery;
        }
        let name = find_default_name(target).unwrap_or_else(|| target.name.clone());
        let target = &Target { name, ..target.clone() };
        let destination = Destination::resolve(&self.directories, target);
        let attempt = self.create_attempt(target, None, &destination);
        // A file without a record may be the user's own.
        if (!target.is_network_only || target.saved_file.is_some())
            && let Some((path, size)) = attempt.find_saved_copy()
        {
            return describe_copy(&path, size);
        }
        attempt
            .iter_existing_paths()
            .for_each(|path| self.records.verify_file(&path, &target.hash));
        let download_paths = uses_library.then(|| self.list_download_paths(&target.hash));
        let mut source_paths = target.sibling_path.iter().chain(download_paths.iter().flatten());
        if let Some(path) = source_paths.find(|path| attempt.has_content(path))
            && let Ok(metadata) = path.metadata()
        {
            return describe_copy(path, metadata.len());
        }
        let chunks = partial::recover_chunks(&self.directory, &target.hash, &self.is_stopping);
        Recovery::Partial(chunks.map(|(size, verified)| Resume { size, verified }))
    }

    /// Saves the content of `target`, and returns its file and whether that is new.
    pub(super) fn publish(&self, target: &Target, size: u64) -> Result<(SavedFile, bool), Error> {
        if let (TargetKind::Unknown, Some(path)) = (target.kind, &target.output_path) {
            self.directories.check_unreserved(path)?;
        }
        let name = Some(target.name.clone()).filter(|name| !name.is_empty());
        // A source that has itself downloaded the file gives no name.
        let name = name.unwrap_or_else(|| {
            file_name::derive_default_name(&target.hash, &self.read_header(&target.hash))
        });
        let saved_file = target.saved_file.clone().or_else(|| self.find_earlier_file(target));
        let target = &Target { name, saved_file, ..target.clone() };
        let destination = Destination::resolve(&self.directories, target);
        let attempt = self.create_attempt(target, Some(size), &destination);
        let partial = PartialPaths::new(&self.directory, &target.hash);
        let existing_path = attempt.sync_saved_copy()?;
        let is_new = existing_path.is_none();
        let (path, tree_path) = match existing_path {
            // A crash after the rename leaves the tree without its content.
            Some(path) if partial.tree.exists() && !partial.content.exists() => {
                (path, Some(&*partial.tree))
            }
            Some(path) => (path, None),
            None => self.write_file(target, &attempt, &partial)?,
        };
        let file = (target.saved_file.clone().filter(|file| file.path == path && !is_new))
            .unwrap_or_else(|| destination.to_saved_file(path, size));
        let file = self.records.complete_file(
            &file,
            target.hash,
            target.series_id,
            tree_path,
            Some(target.id),
        )?;
        partial.delete_files();
        Ok((file, is_new))
    }

    /// Moves the partial download if that is complete, or else copies a file that the node holds.
    /// Returns the file's path and, in the first case, that of its tree.
    fn write_file<'a>(
        &self,
        target: &Target,
        attempt: &SaveAttempt,
        partial: &'a PartialPaths,
    ) -> Result<(PathBuf, Option<&'a Path>), Error> {
        // An offer of a local copy would show that the node has held the file before.
        let allows_offer = target.kind.allows_offer() && !target.is_prefetched;
        let fetched = SaveAttempt { allows_offer, ..attempt.clone() };
        match partial.content.exists().then(|| fetched.move_from(&partial.content)) {
            None | Some(Err(Error::ContentMismatch)) => {}
            Some(result) => return Ok((result?, Some(&partial.tree))),
        }
        if let Some(source) = self.find_import_source(&target.hash) {
            let Some(path) = source.get_path(&target.hash) else {
                return Ok((attempt.copy_content(&*source.list.1)?, None));
            };
            return match attempt.copy_from(path) {
                Err(Error::ContentMismatch) => {
                    Err(ExportError::ImportInterrupted { path: path.to_owned() }.into())
                }
                result => Ok((result?, None)),
            };
        }
        match target.sibling_path.as_ref().map(|path| attempt.copy_from(path)) {
            Some(Ok(path)) => return Ok((path, None)),
            _ if target.allows_local_copy() => {}
            Some(Err(error)) => return Err(error),
            None => return Err(Error::ContentMismatch),
        }
        if let Some(bytes) = self.library.read_collection(&target.hash) {
            return Ok((attempt.copy_content(&*bytes)?, None));
        }
        while let Some(held) = self.library.find_file(&target.hash) {
            match attempt.copy_from(&held.path) {
                Err(Error::ContentMismatch) => self.library.report_corruption(&held.path),
                result => return Ok((result?, None)),
            }
        }
        let paths = self.list_download_paths(&target.hash);
        let path = paths.iter().find(|path| attempt.has_content(path));
        Ok((attempt.copy_from(path.ok_or(Error::ContentMismatch)?)?, None))
    }

    pub(super) fn create_attempt<'a>(
        &'a self,
        target: &Target,
        size: Option<u64>,
        destination: &'a Destination,
    ) -> SaveAttempt<'a> {
        let (directory, is_cancelled) = (&self.directory, &self.is_stopping);
        SaveAttempt {
            directory,
            directories: &self.directories,
            records: &self.records,
            hash: target.hash,
            size,
            saved_path: target.saved_file.as_ref().map(|file| file.path.clone()),
            destination,
            series_id: target.series_id,
            allows_offer: false,
            is_cancelled,
        }
    }
}

/// Returns the name that an earlier attempt has given the file of `target`, if that has none.
fn find_default_name(target: &Target) -> Option<String> {
    let directory = target.output_path.as_ref().filter(|_| target.name.is_empty())?;
    let mut names = std::fs::read_dir(directory).ok()?.flatten().map(|entry| entry.file_name());
    let stem = file_name::derive_default_stem(&target.hash);
    names.find_map(|name| name.into_string().ok().filter(|name| name.starts_with(&stem)))
}

fn describe_copy(path: &Path, size: u64) -> Recovery {
    let name = path.file_name().unwrap_or_default().to_string_lossy().into();
    Recovery::Complete { name, directory: String::new(), size }
}
