//! Gives a complete download its final name.
//!
//! The content is hashed once more, flushed, and then renamed without replacing anything. Whatever
//! fails or crashes, the final name either does not exist or has the whole verified content, and
//! the partial download remains until it does.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use vesna_proto::FileInfo;

use super::content_file::{self, ContentFile};
use super::name;
use crate::error::IoResultExt;
use crate::{DataDirectory, Error, platform};

const BUFFER_LEN: usize = 128 * 1024;

/// Where a download is saved.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Destination {
    /// In this directory, which is created if necessary, under a safe and unused form of its name.
    Directory(PathBuf),
    /// At exactly this path, which must not exist unless it already has the content.
    File(PathBuf),
}

impl Destination {
    /// Interprets a path that the user gave, and rejects one whose directory does not exist.
    pub fn resolve(path: &Path) -> Result<Self, Error> {
        let last_byte = path.as_os_str().as_encoded_bytes().last();
        if path.is_dir() || last_byte.is_some_and(|&byte| std::path::is_separator(byte.into())) {
            return Ok(Self::Directory(path.to_owned()));
        }
        let destination = Self::File(path.to_owned());
        fs::metadata(destination.directory()).add_context("save in", destination.directory())?;
        // This reports a name that is too long, and a parent that is not a directory.
        fs::symlink_metadata(path).allow_missing().add_context("save as", path)?;
        Ok(destination)
    }

    fn directory(&self) -> &Path {
        match self {
            Self::Directory(directory) => directory,
            Self::File(path) => path.parent().unwrap_or(path),
        }
    }
}

/// One attempt to save `file`, whose name is sanitized.
pub(super) struct Publication<'a> {
    pub(super) directory: &'a DataDirectory,
    pub(super) file: &'a FileInfo,
    pub(super) destination: &'a Destination,
    pub(super) is_cancelled: &'a AtomicBool,
}

impl Publication<'_> {
    /// Renames the partial download at `source`, or copies it if it is encrypted or on another
    /// file system.
    pub(super) fn move_from(&self, source: &Path) -> Result<PathBuf, Error> {
        if content_file::is_encrypted(source) {
            let content = ContentFile::open_for_reading(source, self.directory.cipher());
            return self
                .copy_content(content.add_context("read", source)?.into_reader(self.file.size));
        }
        let content =
            File::options().read(true).write(true).open(source).add_context("read", source)?;
        self.create_directory()?;
        let get_device =
            |path| fs::metadata(path).ok().map(|data| platform::get_device_and_inode(&data).0);
        if get_device(source) != get_device(self.destination.directory()) {
            return self.copy_from(source);
        }
        if !self.copy_and_verify(&content, io::sink()).add_context("read", source)? {
            return Err(Error::ContentMismatch);
        }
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
        self.copy_content(File::open(source).add_context("read", source)?)
    }

    fn copy_content(&self, content: impl Read) -> Result<PathBuf, Error> {
        self.create_directory()?;
        // A repeated request costs no copy, and needs no free space.
        if let Some(path) = self.iter_paths().next().filter(|path| self.has_content(path)) {
            return flush_published(path);
        }
        let directory = self.destination.directory();
        let (copy, temporary) =
            self.directory.create_temporary_file(directory).add_context("write in", directory)?;
        if !self.copy_and_verify(content, &copy).add_context("write in", directory)? {
            return Err(Error::ContentMismatch);
        }
        copy.sync_all().add_context("write in", directory)?;
        drop(copy);
        self.rename_to_destination(&temporary.path)
    }

    fn create_directory(&self) -> Result<(), Error> {
        let directory = self.destination.directory();
        platform::create_durable_directory(directory).add_context("create", directory)
    }

    /// Returns the paths to try, in order.
    fn iter_paths(&self) -> Box<dyn Iterator<Item = PathBuf> + '_> {
        match self.destination {
            Destination::File(path) => Box::new([path.clone()].into_iter()),
            Destination::Directory(directory) => {
                Box::new(name::iter_candidates(&self.file.name).map(|name| directory.join(name)))
            }
        }
    }

    fn rename_to_destination(&self, source: &Path) -> Result<PathBuf, Error> {
        let mut last_path = PathBuf::new();
        for path in self.iter_paths() {
            match platform::rename_without_replacing(source, &path) {
                Ok(()) => {
                    return platform::sync_parent(&path).add_context("flush", &path).map(|()| path);
                }
                Err(error) if error.kind() != io::ErrorKind::AlreadyExists => {
                    return Err(error).add_context("save as", &path);
                }
                // An earlier attempt may have crashed after its rename.
                Err(_) if self.has_content(&path) => return flush_published(path),
                Err(_) => last_path = path,
            }
        }
        Err(Error::DestinationExists { path: last_path })
    }

    fn has_content(&self, path: &Path) -> bool {
        fs::symlink_metadata(path).is_ok_and(|data| data.is_file() && data.len() == self.file.size)
            && File::open(path)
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
                return Ok(hasher.finalize() == self.file.hash.0);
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
