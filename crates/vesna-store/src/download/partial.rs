//! An unfinished download: a file with the content, and its tree.
//!
//! There is no list of stored chunks that could disagree with them. A chunk is stored if its data
//! and its proof are on disk and verify. A killed process loses only the chunks in the writer's
//! queue, and after a power loss only the chunks that reached the disk verify.
//!
//! The last chunk arrives first, to prove the size. Written at its offset, it would make a file
//! system without sparse files (exFAT, HFS+, NTFS) write zeros up to there before any other. So
//! it waits in the tree's file until the download is saved. The other chunks arrive nearly in order,
//! unless a stream seeks.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use positioned_io::ReadAt;
use vesna_proto::{ChunkSet, ContentHash, ReadError, tree};

use super::space::SpaceAllocator;
use crate::chunk_io::ChunkSink;
use crate::content_file::ContentFile;
use crate::copy_store::CopyFile;
use crate::directory::PARTIAL_DIRECTORY;
use crate::error::is_damage;
use crate::lru::Lru;
use crate::tree_file::TreeFile;
use crate::{DataDirectory, content_file, platform};

/// The longest gap, in bytes, that writing the last chunk may leave in the content.
const MAX_GAP_LEN: u64 = 2 << 20;

/// The two files of an unfinished download.
pub(super) struct PartialPaths {
    pub(super) content: PathBuf,
    pub(super) tree: PathBuf,
}

impl PartialPaths {
    pub(super) fn new(directory: &DataDirectory, hash: &ContentHash) -> Self {
        let path = directory.get_content_path(PARTIAL_DIRECTORY, hash);
        let content = content_file::select_path(&path, directory.cipher());
        Self { content, tree: path.with_extension("tree") }
    }

    pub(super) fn flush_files(&self) -> io::Result<()> {
        for path in [&self.content, &self.tree] {
            File::options().write(true).open(path)?.sync_data()?;
        }
        platform::sync_parent(&self.content)
    }

    /// Deletes the files so that no power loss brings them back.
    pub(super) fn delete_files(&self) {
        if [&self.content, &self.tree].map(fs::remove_file).iter().any(Result::is_ok) {
            let _ = platform::sync_parent(&self.content);
        }
    }
}

/// The unfinished downloads that are being written.
pub(super) struct OpenPartials {
    directory: DataDirectory,
    partials: Lru<Partial>,
    allocator: SpaceAllocator,
}

impl OpenPartials {
    pub(super) fn new(directory: DataDirectory) -> Self {
        Self { directory, partials: Lru::new(), allocator: SpaceAllocator::default() }
    }

    pub(super) fn close_partial(&mut self, hash: &ContentHash) {
        self.partials.remove(hash);
        self.allocator.remove_download(hash);
    }

    /// Keeps `size` bytes for the complete download of `hash`, if saving it needs a decrypted copy.
    pub(super) fn reserve_copy_space(&mut self, hash: ContentHash, size: u64) {
        if content_file::is_encrypted(&PartialPaths::new(&self.directory, &hash).content) {
            self.allocator.reserve_copy(Instant::now(), hash, size);
        }
    }
}

impl ChunkSink for OpenPartials {
    fn write_chunk(
        &mut self,
        hash: &ContentHash,
        size: u64,
        index: u32,
        encoded_chunk: &[u8],
    ) -> io::Result<()> {
        let open_partial = || Partial::open(&self.directory, hash, size);
        let partial = self.partials.get_or_open(hash, open_partial)?;
        let file = partial.content.file();
        let remaining_bytes = size.saturating_sub(platform::get_allocated_len(&file.metadata()?));
        let remaining_bytes = remaining_bytes + if partial.is_encrypted { size } else { 0 };
        let directory = self.directory.path().join(PARTIAL_DIRECTORY);
        let free_bytes = platform::get_free_space(&directory).unwrap_or(u64::MAX);
        if !self.allocator.request_chunk(Instant::now(), *hash, remaining_bytes, free_bytes) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        partial.write_chunk(index, encoded_chunk)
    }
}

/// An unfinished download that is open for writing.
pub(super) struct Partial {
    content: ContentFile,
    tree: TreeFile,
    /// The nodes written since the files were opened. Of a proof's nodes, two are new on average.
    written_nodes: ChunkSet,
    /// Whether saving the content needs space for a decrypted copy.
    is_encrypted: bool,
}

impl Partial {
    /// Opens or creates the download of `hash`, whose `size` is proved.
    pub(super) fn open(
        directory: &DataDirectory,
        hash: &ContentHash,
        size: u64,
    ) -> io::Result<Self> {
        let paths = PartialPaths::new(directory, hash);
        let tree = match TreeFile::open(&paths.tree, directory.cipher()) {
            Ok(tree) if tree.content_size() == size => tree,
            // A lack of descriptors, for example, must not cost the chunks that are stored.
            Err(error) if !is_damage(&error) => {
                return Err(error);
            }
            _ => TreeFile::create(&paths.tree, size, directory.cipher())?,
        };
        let content = ContentFile::open_for_writing(&paths.content, size, directory.cipher())?;
        Ok(Self {
            content,
            tree,
            written_nodes: ChunkSet::new(tree::count_nodes(size)),
            is_encrypted: content_file::is_encrypted(&paths.content),
        })
    }

    /// Stores the verified `encoded_chunk`.
    pub(super) fn write_chunk(&mut self, index: u32, encoded_chunk: &[u8]) -> io::Result<()> {
        let size = self.tree.content_size();
        let (proof, data) = (encoded_chunk.split_at_checked(tree::get_proof_len(size, index)))
            .ok_or(io::ErrorKind::InvalidInput)?;
        let offset = tree::get_chunk_offset(index);
        if index + 1 == tree::count_chunks(size)
            && offset > self.content.file().metadata()?.len() + MAX_GAP_LEN
        {
            self.tree.write_last_chunk(data)?;
        } else {
            self.content.write_chunk(offset, data)?;
        }
        for (node_index, node) in tree::iter_proof_indexes(size, index).zip(proof.as_chunks().0) {
            if !self.written_nodes.contains(node_index) {
                self.tree.write_nodes(node_index, &mut [*node])?;
                self.written_nodes.insert(node_index);
            }
        }
        Ok(())
    }
}

/// Writes the chunks of the mirror's `copy` to the download of `hash`, until one fails.
pub(super) fn import_copy(
    directory: &DataDirectory,
    hash: &ContentHash,
    copy: &CopyFile,
    is_cancelled: &AtomicBool,
) -> io::Result<()> {
    let mut partials = OpenPartials::new(directory.clone());
    let indexes = 0..tree::count_chunks(copy.size());
    indexes.take_while(|_| !is_cancelled.load(Ordering::Relaxed)).try_for_each(|index| {
        let mut encoded_chunk = Vec::new();
        copy.read_chunk(index, &mut encoded_chunk)?;
        partials.write_chunk(hash, copy.size(), index, &encoded_chunk)
    })
}

/// Returns the size and the stored chunks of the download of `hash`, if it has any.
pub(super) fn recover_chunks(
    directory: &DataDirectory,
    hash: &ContentHash,
    is_cancelled: &AtomicBool,
) -> Option<(u64, ChunkSet)> {
    let mut partial = PartialReader::open(directory, hash).ok()?;
    let chunk_count = tree::count_chunks(partial.get_size());
    let mut chunks = ChunkSet::new(chunk_count);
    let mut buffer = Vec::new();
    for index in (0..chunk_count).take_while(|_| !is_cancelled.load(Ordering::Relaxed)) {
        if partial.read_chunk(index, &mut buffer).is_ok() {
            chunks.insert(index);
        }
    }
    // After a kill, the chunks may be in the system's cache only. A read-only disk has none there.
    let _ = PartialPaths::new(directory, hash).flush_files();
    (!chunks.is_empty()).then_some((partial.get_size(), chunks))
}

/// An unfinished download that is open for reading. It may miss chunks that are written later.
pub(super) struct PartialReader {
    hash: ContentHash,
    content: ContentFile,
    tree: TreeFile,
}

impl PartialReader {
    pub(super) fn open(directory: &DataDirectory, hash: &ContentHash) -> io::Result<Self> {
        let paths = PartialPaths::new(directory, hash);
        let tree = TreeFile::open(&paths.tree, directory.cipher())?;
        let content = ContentFile::open_for_reading(&paths.content, directory.cipher())?;
        Ok(Self { hash: *hash, content, tree })
    }

    pub(super) fn get_size(&self) -> u64 {
        self.tree.content_size()
    }

    /// Replaces `output` with the encoded chunk `index`, if that is stored and verifies.
    pub(super) fn read_chunk(&mut self, index: u32, output: &mut Vec<u8>) -> Result<(), ReadError> {
        output.clear();
        if index + 1 == tree::count_chunks(self.get_size())
            && let Some(data) = self.tree.read_last_chunk()
            && self.tree.read_chunk(&LastChunk(data), &self.hash, index, output).is_ok()
        {
            return Ok(());
        }
        self.tree.read_chunk(&self.content, &self.hash, index, output)
    }
}

/// Moves the last chunk of the download of `hash` from its tree's file into its content.
pub(super) fn merge_last_chunk(directory: &DataDirectory, hash: &ContentHash) -> io::Result<()> {
    let paths = PartialPaths::new(directory, hash);
    // Without a tree the content may still be complete, which publishing finds out.
    let Ok(mut tree) = TreeFile::open(&paths.tree, directory.cipher()) else { return Ok(()) };
    let Some(data) = tree.read_last_chunk() else { return Ok(()) };
    let (size, chunk) = (tree.content_size(), LastChunk(data));
    let index = tree::count_chunks(size) - 1;
    if tree.read_chunk(&chunk, hash, index, &mut Vec::new()).is_ok() {
        ContentFile::open_for_writing(&paths.content, size, directory.cipher())?
            .write_chunk(tree::get_chunk_offset(index), &chunk.0)?;
    }
    tree.remove_last_chunk()
}

/// Content that is read only at the offset of its last chunk.
struct LastChunk(Vec<u8>);

impl ReadAt for LastChunk {
    fn read_at(&self, _position: u64, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read_at(0, buffer)
    }
}
