//! Turns files on a disk into copies of the mirror. It only reads them.
//!
//! A file is read twice: once for its hash and its tree, and once for its chunks, each of which is
//! verified against that hash. So a file that changes meanwhile is refused.

use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Read, Seek};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use vesna_proto::mirror::{CopyState, ShardSelection, ShardSource};
use vesna_proto::tree::{self, Node, TreeBuilder};
use vesna_proto::{ContentHash, FileInfo};

use super::{Mirror, SharedMirror, describe_copy};
use crate::copy_store::StagedCopy;
use crate::error::IoResultExt;
use crate::{CopyStore, Error};

/// Reads files for a mirror. Its methods block.
pub struct MirrorImporter {
    shared: Arc<SharedMirror>,
    copies: Arc<CopyStore>,
    /// Ends the running method with an error when it is set.
    pub is_cancelled: Arc<AtomicBool>,
    /// The sorted hashes of the [`Attribute`]s of the listed files.
    attributes: Vec<u64>,
    hasher: RandomState,
}

/// What is known of a file without reading it.
#[derive(Hash)]
enum Attribute<'a> {
    Size(u64),
    NameAndSize(&'a str, u64),
    DirectoryAndName(&'a str, &'a str),
    /// Only a mirror with a part of the catalog has to tell stored files from unlisted ones.
    StoredSize(u64),
    StoredNameAndSize(&'a str, u64),
}

/// What a file on the disk may be to the mirror.
pub struct FileCheck {
    /// Whether a missing file has its name, and its size or directory.
    pub has_listed_name: bool,
    /// Whether a mirror with a part of the catalog stores a file of its name and size.
    pub has_stored_name: bool,
    /// The file, if a missing one has its size, or it may be a stored one under another name.
    pub source: Option<SourceFile>,
}

/// An open file, and its tree.
pub struct SourceFile {
    /// The hash of its content.
    pub hash: ContentHash,
    /// Its length, in bytes.
    pub size: u64,
    file: File,
    nodes: Vec<Node>,
}

/// A complete and flushed copy that the mirror has yet to adopt. Dropping it deletes the copy.
pub struct StagedFile {
    copy: StagedCopy,
    file: FileInfo,
}

impl MirrorImporter {
    pub(crate) fn new(shared: Arc<SharedMirror>) -> Option<Self> {
        let (copies, hasher) = (shared.get_copies()?, RandomState::new());
        Some(Self { shared, copies, is_cancelled: Arc::default(), attributes: Vec::new(), hasher })
    }

    /// Reads the shards of `selection` for the files that are missing.
    /// Returns the number of shards that cannot be read.
    pub fn read_shards(&mut self, selection: &ShardSelection) -> usize {
        let shards = &selection.hashes;
        let (mut attributes, mut unread_count) = (Vec::new(), shards.len());
        let shards = shards.iter().take_while(|_| !self.is_stopped());
        for shard in shards.filter_map(|hash| self.copies.read_shard(hash).ok()) {
            unread_count -= 1;
            for FileInfo { hash, name, directory, size, .. } in shard.files() {
                if !self.has_copy(hash) {
                    let listed = [
                        Attribute::Size(*size),
                        Attribute::NameAndSize(name, *size),
                        Attribute::DirectoryAndName(directory, name),
                    ];
                    attributes.extend(listed.map(|attribute| self.hasher.hash_one(attribute)));
                } else if selection.is_partial {
                    let stored =
                        [Attribute::StoredSize(*size), Attribute::StoredNameAndSize(name, *size)];
                    attributes.extend(stored.map(|attribute| self.hasher.hash_one(attribute)));
                }
            }
        }
        attributes.sort_unstable();
        self.attributes = attributes;
        unread_count
    }

    /// Returns whether the import is cancelled, the node is stopping or the mirror was turned off.
    pub fn is_stopped(&self) -> bool {
        self.is_cancelled.load(Ordering::Relaxed)
            || self.shared.is_stopping.load(Ordering::Relaxed)
            || !self.shared.get_copies().is_some_and(|copies| Arc::ptr_eq(&copies, &self.copies))
    }

    /// Returns whether the mirror has a complete copy of `hash`.
    pub fn has_copy(&self, hash: &ContentHash) -> bool {
        self.copies.get_description(hash).is_some_and(|copy| copy.state != CopyState::Partial)
    }

    /// Hashes the regular file at `path`, if it may be a listed one. `root` is above its directories.
    pub fn check_file(&self, root: &Path, path: &Path) -> io::Result<FileCheck> {
        let metadata = path.metadata()?;
        let (size, name) = (metadata.len(), path.file_name().unwrap_or_default().to_string_lossy());
        let parent = path.parent().unwrap_or(path);
        let depth = parent.strip_prefix(root).map_or(0, |relative| relative.iter().count());
        let names = Vec::from_iter(parent.iter().map(|name| name.to_string_lossy()));
        // A listed directory may begin anywhere in the path, and is empty only for a file in `root`.
        let has_listed_name = self.has_attribute(Attribute::NameAndSize(&name, size))
            || (0..names.len() + usize::from(depth == 0)).any(|start| {
                self.has_attribute(Attribute::DirectoryAndName(&names[start..].join("/"), &name))
            });
        let has_stored_name = self.has_attribute(Attribute::StoredNameAndSize(&name, size));
        let needs_hash = self.has_attribute(Attribute::Size(size))
            || (!has_stored_name && self.has_attribute(Attribute::StoredSize(size)));
        let source =
            (metadata.is_file() && needs_hash).then(|| self.hash_file(path, size)).transpose()?;
        Ok(FileCheck { has_listed_name, has_stored_name, source })
    }

    /// Writes a copy of `source` under its description in `shard`. The outer error is the mirror's
    /// disk's, and the inner one that of `source`.
    pub fn stage_file(
        &self,
        mut source: SourceFile,
        shard: &ContentHash,
    ) -> Result<io::Result<StagedFile>, Error> {
        let (hash, size, path) = (source.hash, source.size, self.copies.path());
        let shard = self.copies.read_shard(shard).add_context("read", path)?;
        let file = shard.files().iter().find(|file| file.hash == hash);
        let Some(file) = file.filter(|file| file.size == size).cloned() else {
            return Ok(Err(io::Error::other("the catalog lists its hash with another size")));
        };
        let (copy, output) =
            StagedCopy::create(&self.copies, hash, size).add_context("write in", path)?;
        let mut encoded_chunk = Vec::new();
        for index in 0..tree::count_chunks(size) {
            let result = self.check_running();
            if let Err(error) = result.and_then(|()| source.read_chunk(index, &mut encoded_chunk)) {
                return Ok(Err(error));
            }
            (self
                .shared
                .check_free_space()
                .and_then(|()| output.write_chunk(index, &encoded_chunk)))
            .add_context("write in", path)?;
        }
        // The mirror's own thread would otherwise wait for this.
        output.flush_chunks().add_context("write in", path)?;
        Ok(Ok(StagedFile { copy, file }))
    }

    fn has_attribute(&self, attribute: Attribute<'_>) -> bool {
        self.attributes.binary_search(&self.hasher.hash_one(attribute)).is_ok()
    }

    fn check_running(&self) -> io::Result<()> {
        if self.is_stopped() { Err(io::ErrorKind::Interrupted.into()) } else { Ok(()) }
    }

    fn hash_file(&self, path: &Path, size: u64) -> io::Result<SourceFile> {
        let (mut file, mut builder) = (File::open(path)?, TreeBuilder::new(size));
        let (mut nodes, mut chunk, mut index) = (Vec::new(), Vec::new(), 0);
        loop {
            self.check_running()?;
            chunk.resize(tree::get_chunk_len(size, index), 0);
            file.read_exact(&mut chunk)?;
            if let Some(hash) = builder.push_chunk(&chunk, &mut nodes) {
                file.rewind()?;
                return Ok(SourceFile { hash, size, file, nodes });
            }
            index += 1;
        }
    }
}

impl SourceFile {
    /// Replaces `output` by the encoded chunk `index`, which is the next one in the file.
    fn read_chunk(&mut self, index: u32, output: &mut Vec<u8>) -> io::Result<()> {
        output.clear();
        for node_index in tree::iter_proof_indexes(self.size, index) {
            output.extend(self.nodes[node_index as usize]);
        }
        let proof_len = output.len();
        output.resize(proof_len + tree::get_chunk_len(self.size, index), 0);
        self.file.read_exact(&mut output[proof_len..])?;
        (tree::verify_chunk(&self.hash, self.size, index, output))
            .map_err(|_| io::Error::other("its content has changed since it was hashed"))
    }
}

impl Mirror {
    pub(crate) fn commit_staged_copy(
        &mut self,
        StagedFile { copy, file }: StagedFile,
        notify: impl FnOnce(Result<bool, Error>) + Send + 'static,
    ) {
        let generation = self.generation;
        self.submit_job(move |shared| {
            let mut is_added = false;
            let result = shared.update_copies(|copies| {
                let description = describe_copy(copies, file, CopyState::Offered, generation);
                copy.commit_staged_copy(copies, description).map(|result| is_added = result)
            });
            notify(result.map(|()| is_added));
            Ok(())
        });
    }
}
