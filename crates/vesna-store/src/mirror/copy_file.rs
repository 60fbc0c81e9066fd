//! One copy on disk.
//!
//! ```text
//! header (8) | sealed description (4,088) | sealed encoded chunks, at a fixed stride
//! ```
//!
//! The header is written last, after the rest is flushed, so a file without one is incomplete.
//! Each part is sealed under the file's name and its own index, and so cannot be moved. The
//! modification time is the start of the copy's lease.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use positioned_io::{ReadAt, WriteAt};
use vesna_proto::{ContentHash, FileInfo, tree};

use super::catalog::Slot;
use crate::directory::{Cipher, Format, HEADER_LEN, generate_bytes};
use crate::{Error, platform};

const CHUNKS_OFFSET: usize = 4096;
const DESCRIPTION_LEN: usize = CHUNKS_OFFSET - HEADER_LEN - Cipher::OVERHEAD;

/// The most chunks that one announcement reads ahead, so that a peer cannot order gigabytes.
const MAX_PREFETCH_CHUNK_COUNT: u32 = 256;

/// The random name of a copy's file.
#[derive(Clone, Copy)]
pub(super) struct CopyId(u64);

impl CopyId {
    pub(super) fn from_path(path: &Path) -> Option<Self> {
        u64::from_str_radix(path.file_name()?.to_str()?, 16).ok().map(Self)
    }

    fn build_label(self, part: impl std::fmt::Display) -> String {
        format!("copy {} {part}", self.0)
    }
}

/// The directory of the copies, and their key.
pub(super) struct CopyDirectory {
    pub(super) path: PathBuf,
    pub(super) cipher: Cipher,
}

impl CopyDirectory {
    /// Returns a path that looks like those of the data directory's other content files.
    pub(super) fn get_path(&self, id: CopyId) -> PathBuf {
        self.path.join(format!("{:064x}", id.0))
    }

    pub(super) fn write_description(&self, id: CopyId, file: &FileInfo) -> io::Result<()> {
        let mut json = [b' '; DESCRIPTION_LEN];
        serde_json::to_writer(&mut json[..], file)?;
        let sealed = self.cipher.seal(&id.build_label("description"), &json)?;
        File::options()
            .write(true)
            .open(self.get_path(id))?
            .write_all_at(HEADER_LEN as u64, &sealed)
    }

    pub(super) fn read_description(&self, id: CopyId) -> io::Result<FileInfo> {
        let mut sealed = [0; CHUNKS_OFFSET - HEADER_LEN];
        File::open(self.get_path(id))?.read_exact_at(HEADER_LEN as u64, &mut sealed)?;
        let json = self.cipher.open(&id.build_label("description"), &sealed);
        Ok(serde_json::from_slice(&json.ok_or(io::ErrorKind::InvalidData)?)?)
    }

    /// Returns the description and the lease's start of a copy that an earlier run committed.
    pub(super) fn load(&self, id: CopyId) -> io::Result<(FileInfo, SystemTime)> {
        let path = self.get_path(id);
        let (file, mut header) = (File::open(&path)?, [0; HEADER_LEN]);
        file.read_exact_at(0, &mut header)?;
        match Format::MIRROR_COPY.split_header(&header, &path) {
            Ok(_) => Ok((self.read_description(id)?, file.metadata()?.modified()?)),
            Err(Error::UnsupportedVersion { .. }) => Err(io::ErrorKind::Unsupported.into()),
            Err(_) => Err(io::ErrorKind::InvalidData.into()),
        }
    }
}

/// Flushes the complete copy at `path`, and marks it as such.
pub(super) fn commit_file(path: &Path) -> io::Result<()> {
    let mut file = File::options().write(true).open(path)?;
    file.sync_data()?;
    file.write_all_at(0, &Format::MIRROR_COPY.build_header())
}

/// Returns whether `error` shows that a copy is lost, and not only unreadable for now.
pub(super) fn is_damage(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    matches!(error.kind(), InvalidData | NotFound | UnexpectedEof)
}

/// The chunks of an open copy.
pub(crate) struct CopyFile {
    directory: Arc<CopyDirectory>,
    id: CopyId,
    file: File,
    size: u64,
}

impl CopyFile {
    /// Creates an empty copy of a file of `size` bytes.
    pub(super) fn create(directory: &Arc<CopyDirectory>, size: u64) -> io::Result<(CopyId, Self)> {
        let id = CopyId(u64::from_le_bytes(generate_bytes()?));
        let file =
            platform::build_private_options().create_new(true).open(directory.get_path(id))?;
        Ok((id, Self { directory: directory.clone(), id, file, size }))
    }

    pub(super) fn open(directory: &Arc<CopyDirectory>, id: CopyId, size: u64) -> io::Result<Self> {
        let file = File::options().read(true).write(true).open(directory.get_path(id))?;
        Ok(Self { directory: directory.clone(), id, file, size })
    }

    /// Opens the copy in `slot`, unless it is of another hash with the same position as `hash`.
    pub(super) fn open_complete(
        directory: &Arc<CopyDirectory>,
        slot: Slot,
        hash: &ContentHash,
    ) -> io::Result<Self> {
        match directory.read_description(slot.id)?.hash == *hash {
            true => Self::open(directory, slot.id, slot.size),
            false => Err(io::ErrorKind::InvalidInput.into()),
        }
    }

    /// Returns the length of the content, in bytes.
    pub(crate) fn size(&self) -> u64 {
        self.size
    }

    pub(super) fn write_chunk(&mut self, index: u32, encoded_chunk: &[u8]) -> io::Result<()> {
        let sealed = self.directory.cipher.seal(&self.id.build_label(index), encoded_chunk)?;
        self.file.write_all_at(self.get_offset(index), &sealed)
    }

    /// Appends the encoded chunk `index` to `output`, and returns the length of its data.
    pub(crate) fn read_chunk(&self, index: u32, output: &mut Vec<u8>) -> io::Result<u64> {
        if index >= tree::count_chunks(self.size) {
            return Err(io::ErrorKind::InvalidInput.into());
        }
        let mut sealed = vec![0; self.get_sealed_len(index)];
        self.file.read_exact_at(self.get_offset(index), &mut sealed)?;
        let encoded_chunk = self.directory.cipher.open(&self.id.build_label(index), &sealed);
        output.extend_from_slice(&encoded_chunk.ok_or(io::ErrorKind::InvalidData)?);
        Ok(tree::get_chunk_len(self.size, index) as u64)
    }

    pub(super) fn prefetch_chunks(&self, chunks: Range<u32>) {
        let end = chunks.end.min(chunks.start.saturating_add(MAX_PREFETCH_CHUNK_COUNT));
        platform::prefetch_bytes(&self.file, self.get_offset(chunks.start)..self.get_offset(end));
    }

    pub(super) fn set_lease_start(&self, time: SystemTime) -> io::Result<()> {
        self.file.set_modified(time)
    }

    pub(super) fn get_free_space(&self) -> Option<u64> {
        platform::get_free_space(&self.file)
    }

    /// The first chunk has the longest proof, and so gives the stride.
    fn get_offset(&self, index: u32) -> u64 {
        CHUNKS_OFFSET as u64 + u64::from(index) * self.get_sealed_len(0) as u64
    }

    fn get_sealed_len(&self, index: u32) -> usize {
        tree::get_proof_len(self.size, index)
            + tree::get_chunk_len(self.size, index)
            + Cipher::OVERHEAD
    }
}
