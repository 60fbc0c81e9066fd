//! Gives a complete download its final name.
//!
//! The content is hashed once more, flushed, and then renamed without replacing anything. Whatever
//! fails or crashes, the final name either does not exist or has the whole verified content, and
//! the partial download remains until it does.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::SystemTime;

use vesna_downloads::SeriesId;
use vesna_proto::ContentHash;

use super::destination::Destination;
use super::directories::Directories;
use super::partial;
use super::records::{DownloadRecords, NewFile};
use crate::content_file::ContentFile;
use crate::error::IoResultExt;
use crate::regular_file::open_untracked;
use crate::{DataDirectory, Error, content_file, platform};

const BUFFER_LEN: usize = 128 * 1024;

/// One attempt to save the content of `hash`.
#[derive(Clone)]
pub(super) struct SaveAttempt<'a> {
    pub(super) directory: &'a DataDirectory,
    pub(super) directories: &'a Directories,
    pub(super) records: &'a DownloadRecords,
    pub(super) hash: ContentHash,
    /// The content's size. Only [`Self::find_saved_copy`] works without it.
    pub(super) size: Option<u64>,
    /// The path of [`vesna_downloads::Target::saved_file`].
    pub(super) saved_path: Option<PathBuf>,
    pub(super) destination: &'a Destination,
    pub(super) series_id: Option<SeriesId>,
    /// Whether `share_downloads` may offer the file.
    pub(super) allows_offer: bool,
    pub(super) is_cancelled: &'a AtomicBool,
}

impl SaveAttempt<'_> {
    /// Returns `saved_path`, and then the other paths of the destination that exist.
    pub(super) fn iter_existing_paths(&self) -> impl Iterator<Item = PathBuf> {
        let paths = self.destination.iter_existing_paths();
        (self.saved_path.clone().into_iter())
            .chain(paths.filter(|path| Some(path) != self.saved_path.as_ref()))
    }

    /// Returns the path and the size of a file at the destination that has the content.
    pub(super) fn find_saved_copy(&self) -> Option<(PathBuf, u64)> {
        let path = self.iter_existing_paths().find(|path| self.has_content(path))?;
        fs::metadata(&path).ok().map(|data| (path, data.len()))
    }

    /// Makes a file that [`Self::find_saved_copy`] finds durable. That needs no free space.
    pub(super) fn sync_saved_copy(&self) -> Result<Option<PathBuf>, Error> {
        self.find_saved_copy().map(|(path, _)| flush_published(path)).transpose()
    }

    /// Renames the partial download at `source`, or copies it if it is encrypted, is on another
    /// file system, or would lack the group or the ACL of a new file at the destination.
    pub(super) fn move_from(&self, source: &Path) -> Result<PathBuf, Error> {
        partial::merge_last_chunk(self.directory, &self.hash).add_context("write", source)?;
        if content_file::is_encrypted(source) {
            let content = ContentFile::open_for_reading(source, self.directory.cipher());
            return self.copy_content(
                content.add_context("read", source)?.into_reader(self.size.unwrap_or(0)),
            );
        }
        let content =
            File::options().read(true).write(true).open(source).add_context("read", source)?;
        self.destination.create_directory(self.directories)?;
        let directory = &self.destination.directory;
        if !platform::is_same_device(source, directory)
            || platform::has_inherited_access(directory, source)
        {
            return self.copy_from(source);
        }
        if !self.copy_and_verify(&content, io::sink()).add_context("read", source)? {
            return Err(Error::ContentMismatch);
        }
        // The time of the last chunk may be days before the completion.
        let _ = content.set_modified(SystemTime::now());
        content.sync_all().add_context("flush", source)?;
        drop(content);
        match self.rename_to_destination(source) {
            // Bind mounts of one file system have the same device number.
            Err(Error::Io { cause, .. }) if cause.kind() == io::ErrorKind::CrossesDevices => {
                self.copy_from(source)
            }
            result => result,
        }
    }

    /// Copies `source` through a hidden file beside the destination.
    pub(super) fn copy_from(&self, source: &Path) -> Result<PathBuf, Error> {
        self.copy_content(open_untracked(source).add_context("read", source)?)
    }

    pub(super) fn copy_content(&self, content: impl Read) -> Result<PathBuf, Error> {
        self.destination.create_directory(self.directories)?;
        let directory = &self.destination.directory;
        let (copy, temporary) =
            self.directory.create_temporary_file(directory).add_context("write in", directory)?;
        if !self.copy_and_verify(content, &copy).add_context("write in", directory)? {
            return Err(Error::ContentMismatch);
        }
        copy.sync_all().add_context("write in", directory)?;
        drop(copy);
        self.rename_to_destination(&temporary.path)
    }

    /// Durably renames `source` to the first of the destination's paths that is free.
    fn rename_to_destination(&self, source: &Path) -> Result<PathBuf, Error> {
        let is_output_created = self.destination.get_output_directory().is_some_and(|path| {
            self.directories.is_claimed(path) || self.records.is_created_directory(path)
        });
        let created_directory_count = self.destination.count_created_directories(self.records);
        let new_file = NewFile {
            source,
            hash: self.hash,
            created_directory_count,
            is_output_created,
            series_id: self.series_id,
            allows_offer: self.allows_offer,
        };
        let mut last_path = PathBuf::new();
        for path in self.destination.iter_paths() {
            let file = self.destination.to_saved_file(path.clone(), self.size.unwrap_or(0));
            if self.records.create_file(&file, &new_file)? {
                return platform::sync_parent(&path).add_context("flush", &path).map(|()| path);
            }
            last_path = path;
        }
        Err(Error::DestinationExists { path: last_path })
    }

    pub(super) fn has_content(&self, path: &Path) -> bool {
        fs::symlink_metadata(path)
            .is_ok_and(|data| data.is_file() && self.size.is_none_or(|size| size == data.len()))
            && open_untracked(path)
                .and_then(|file| self.copy_and_verify(&file, io::sink()))
                .unwrap_or(false)
    }

    /// Writes `source` to `output`, and returns whether it has the expected hash.
    fn copy_and_verify(&self, mut source: impl Read, mut output: impl Write) -> io::Result<bool> {
        let mut hasher = blake3::Hasher::new();
        let mut buffer = vec![0; BUFFER_LEN];
        while !self.is_cancelled.load(Ordering::Relaxed) {
            let len = source.read(&mut buffer)?;
            if len == 0 {
                return Ok(hasher.finalize() == self.hash.0);
            }
            hasher.update(&buffer[..len]);
            output.write_all(&buffer[..len])?;
        }
        Err(io::ErrorKind::Interrupted.into())
    }
}

/// Makes a file that was found at `path` as durable as one that was renamed there.
fn flush_published(path: PathBuf) -> Result<PathBuf, Error> {
    // Windows flushes only a file that is open for writing.
    File::options()
        .read(true)
        .write(cfg!(windows))
        .open(&path)
        .and_then(|file| file.sync_all())
        .and_then(|()| platform::sync_parent(&path))
        .add_context("flush", &path)?;
    Ok(path)
}
