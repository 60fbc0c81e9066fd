//! Recognizes and reads a complete download that is a collection.
//!
//! A collection is never saved. Its members are, in a directory named after its title.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use vesna_downloads::{Target, TargetKind, has_file_extension};
use vesna_proto::ContentHash;

use super::operations::Operations;
use super::partial::{self, PartialPaths};
use crate::content_file::ContentFile;
use crate::error::IoResultExt;
use crate::{COLLECTION_MAGIC, COLLECTION_SUFFIX, Collection, Error};

/// Returns whether the user expects `target` to be a collection, or `None` if its content decides.
///
/// What is requested as `song.mp3` never starts thousands of downloads, whatever its content.
pub fn expects_collection(target: &Target) -> Option<bool> {
    let has_suffix = |name: &str| name.ends_with(COLLECTION_SUFFIX);
    match target.kind {
        TargetKind::Collection => Some(true),
        TargetKind::Member(_) => Some(false),
        // The user asks for the collection's own file.
        _ if target.output_path.as_deref().and_then(Path::to_str).is_some_and(has_suffix) => {
            Some(false)
        }
        _ if has_suffix(&target.name) => Some(true),
        _ if has_file_extension(&target.name) => Some(false),
        _ => None,
    }
}

impl Operations {
    /// Reads the complete content of `target` if it is a collection, and reserves a directory.
    pub(super) fn open_collection(
        &self,
        target: &Target,
        size: u64,
    ) -> Result<Option<(Collection, Vec<u8>, PathBuf)>, Error> {
        let Some(content) = self.read_collection(target, size)? else { return Ok(None) };
        let collection = Collection::parse(&content)?;
        let parent = target.output_path.as_deref().unwrap_or(Path::new(""));
        self.directories.check_unreserved(parent)?;
        self.directories.check_disk(target.mount_point.as_deref(), parent)?;
        let directory = self.directories.reserve_vacant_directory(parent, &collection.title);
        Ok(Some((collection, content, directory)))
    }

    fn read_collection(&self, target: &Target, size: u64) -> Result<Option<Vec<u8>>, Error> {
        let has_magic = || self.read_header(&target.hash).starts_with(COLLECTION_MAGIC);
        if !expects_collection(target).unwrap_or_else(has_magic) {
            return Ok(None);
        }
        Collection::check_size(size)?;
        let bytes =
            self.read_content(&target.hash, size).add_context("read", self.directory.path())?;
        if ContentHash::from_content(&bytes) != target.hash {
            let held = self.library.find_file(&target.hash);
            held.into_iter().for_each(|held| self.library.report_corruption(&held.path));
            return Err(Error::ContentMismatch);
        }
        Ok(Some(bytes))
    }

    /// Returns the first bytes of the complete content of `hash`, unverified, or none on an error.
    pub(super) fn read_header(&self, hash: &ContentHash) -> Vec<u8> {
        self.read_content(hash, vesna_proto::CHUNK_LEN as u64).unwrap_or_default()
    }

    /// Reads up to `max_len` bytes from the copy that `recover` has found complete.
    fn read_content(&self, hash: &ContentHash, max_len: u64) -> io::Result<Vec<u8>> {
        if let Some(source) = self.find_import_source(hash).filter(|found| found.list.0 == *hash) {
            return Ok(source.list.1.clone());
        }
        let read_fetched = || self.library.read_fetched_collection(hash);
        if let Some(bytes) = self.library.read_collection(hash).or_else(read_fetched) {
            return Ok(bytes);
        }
        let mut bytes = Vec::new();
        let partial_path = PartialPaths::new(&self.directory, hash).content;
        if let Some(held) = self.library.find_file(hash) {
            File::open(held.path)?.take(max_len).read_to_end(&mut bytes)?;
        } else if partial_path.exists() {
            partial::merge_last_chunk(&self.directory, hash)?;
            let content = ContentFile::open_for_reading(&partial_path, self.directory.cipher())?;
            content.into_reader(max_len).read_to_end(&mut bytes)?;
        }
        Ok(bytes)
    }
}
