//! One copy on disk.
//!
//! ```text
//! header (8) | sealed description (4,088) | sealed encoded chunks | sealed description (4,088)
//! ```
//!
//! Random bytes pad each chunk to one stride, so the file shows the size only to 16 KiB. Each part
//! is sealed under the file's name and its own index, and so cannot be moved. A partial copy has
//! those chunks that open.
//!
//! A new description is flushed at the end before it replaces the first, so a power loss leaves
//! one of them intact. Version 1 has neither the padding nor the second description.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use positioned_io::{ReadAt, WriteAt};
use vesna_proto::mirror::CopyState;
use vesna_proto::{CHUNK_LEN, ChunkSet, tree};

use super::CopyDescription;
use crate::cipher::{Cipher, generate_bytes};
use crate::file_format::{Format, HEADER_LEN};
use crate::{Error, platform};

const CHUNKS_OFFSET: usize = 4096;
const SEALED_DESCRIPTION_LEN: usize = CHUNKS_OFFSET - HEADER_LEN;

/// The random name of a copy's file.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct CopyId(u64);

impl CopyId {
    pub(super) fn generate() -> io::Result<Self> {
        generate_bytes().map(u64::from_le_bytes).map(Self)
    }

    /// Accepts only a result of [`Self::to_file_name`], whose 48 leading zeros no hash has.
    pub(super) fn from_path(path: &Path) -> Option<Self> {
        let name = path.file_name()?.to_str()?;
        u64::from_str_radix(name, 16).ok().map(Self).filter(|id| id.to_file_name() == name)
    }

    pub(super) fn to_file_name(self) -> String {
        format!("{:064x}", self.0)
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
        self.path.join(id.to_file_name())
    }
}

/// An open copy.
pub(crate) struct CopyFile {
    directory: Arc<CopyDirectory>,
    id: CopyId,
    file: File,
    size: u64,
}

impl CopyFile {
    /// Creates the file `id`, or empties it, and gives it `description`.
    pub(super) fn create(
        directory: &Arc<CopyDirectory>,
        id: CopyId,
        description: &CopyDescription,
    ) -> io::Result<()> {
        let file = platform::build_private_options().truncate(true).open(directory.get_path(id))?;
        let copy = Self { directory: directory.clone(), id, file, size: description.file.size };
        let header = Format::COPY.build_header();
        copy.write_bytes(0, &[&header[..], &copy.seal_description(description)?].concat())
    }

    /// Opens the file `id`, only for reading if its disk refuses writes.
    pub(super) fn open(directory: &Arc<CopyDirectory>, id: CopyId, size: u64) -> io::Result<Self> {
        let path = directory.get_path(id);
        let file =
            File::options().read(true).write(true).open(&path).or_else(|error| {
                match error.kind() {
                    io::ErrorKind::ReadOnlyFilesystem | io::ErrorKind::PermissionDenied => {
                        File::open(&path)
                    }
                    _ => Err(error),
                }
            })?;
        Ok(Self { directory: directory.clone(), id, file, size })
    }

    /// Returns the description of a copy that an earlier run wrote, and migrates one of version 1.
    /// Returns `None` for a copy under another key or of a newer version. That of a truncated copy is
    /// partial and damaged.
    pub(super) fn load_description(
        directory: &Arc<CopyDirectory>,
        id: CopyId,
    ) -> io::Result<Option<CopyDescription>> {
        let (mut copy, mut header) = (Self::open(directory, id, 0)?, [0; HEADER_LEN]);
        copy.file.read_exact_at(0, &mut header)?;
        let version = match Format::COPY.split_header(&header, &directory.path) {
            Ok((version, _)) => Some(version),
            Err(Error::UnsupportedVersion { .. }) => return Ok(None),
            // The description is authenticated, and so shows whether this is a copy.
            Err(_) => None,
        };
        let mut description = copy.read_description(HEADER_LEN as u64)?;
        if description.is_none() {
            let len = copy.file.metadata()?.len();
            description =
                copy.read_description(len.saturating_sub(SEALED_DESCRIPTION_LEN as u64))?;
        }
        let Some(mut description) = description else { return Ok(None) };
        copy.size = description.file.size;
        if description.state != CopyState::Partial
            && copy.file.metadata()?.len() < copy.get_chunks_end()
        {
            description.state = CopyState::Partial;
            description.is_damaged = true;
        } else if version == Some(1) {
            // The copy is readable without it, as on a full disk, and the next start tries again.
            let _ = copy.migrate_from_version_1();
        }
        Ok(Some(description))
    }

    /// Fails with `UnexpectedEof` if the file ends before its last chunk does.
    pub(super) fn check_len(&self) -> io::Result<()> {
        let is_whole = self.file.metadata()?.len() >= self.get_chunks_end();
        is_whole.then_some(()).ok_or(io::ErrorKind::UnexpectedEof.into())
    }

    fn get_chunks_end(&self) -> u64 {
        let last_index = tree::count_chunks(self.size) - 1;
        self.get_offset(last_index) + self.get_sealed_len(last_index) as u64
    }

    fn migrate_from_version_1(&self) -> io::Result<()> {
        let padding = self.generate_padding(tree::count_chunks(self.size) - 1)?;
        self.write_bytes(self.get_chunks_end(), &padding)?;
        self.write_bytes(0, &Format::COPY.build_header())
    }

    pub(super) fn id(&self) -> CopyId {
        self.id
    }

    /// Returns the length of the content, in bytes.
    pub(crate) fn size(&self) -> u64 {
        self.size
    }

    /// Returns when the chunks would survive a power loss.
    pub(crate) fn flush_chunks(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    /// Flushes the chunks, and then replaces the description durably.
    pub(super) fn replace_description(&self, description: &CopyDescription) -> io::Result<()> {
        for offset in [self.get_offset(tree::count_chunks(self.size)), HEADER_LEN as u64] {
            self.write_bytes(offset, &self.seal_description(description)?)?;
            self.file.sync_data()?;
        }
        Ok(())
    }

    pub(crate) fn write_chunk(&self, index: u32, encoded_chunk: &[u8]) -> io::Result<()> {
        self.check_index(index)?;
        let mut sealed = self.directory.cipher.seal(&self.id.build_label(index), encoded_chunk)?;
        debug_assert_eq!(sealed.len(), self.get_sealed_len(index));
        sealed.extend(self.generate_padding(index)?);
        self.write_bytes(self.get_offset(index), &sealed)
    }

    /// Appends the encoded chunk `index` to `output`.
    pub(crate) fn read_chunk(&self, index: u32, output: &mut Vec<u8>) -> io::Result<()> {
        self.check_index(index)?;
        let mut sealed = vec![0; self.get_sealed_len(index)];
        self.file.read_exact_at(self.get_offset(index), &mut sealed)?;
        let encoded_chunk = self.directory.cipher.open(&self.id.build_label(index), &sealed);
        output.extend_from_slice(&encoded_chunk.ok_or(io::ErrorKind::InvalidData)?);
        Ok(())
    }

    pub(super) fn read_content(&self) -> io::Result<Vec<u8>> {
        let mut content = Vec::new();
        for index in 0..tree::count_chunks(self.size()) {
            let start = content.len();
            self.read_chunk(index, &mut content)?;
            content.drain(start..start + tree::get_proof_len(self.size, index));
        }
        Ok(content)
    }

    /// Returns the chunks that are intact, or some of them if `is_stopping`.
    pub(super) fn find_chunks(&self, is_stopping: &AtomicBool) -> ChunkSet {
        let chunk_count = tree::count_chunks(self.size);
        let mut chunks = ChunkSet::new(chunk_count);
        for index in (0..chunk_count).take_while(|_| !is_stopping.load(Ordering::Relaxed)) {
            if self.read_chunk(index, &mut Vec::new()).is_ok() {
                chunks.insert(index);
            }
        }
        chunks
    }

    fn seal_description(&self, description: &CopyDescription) -> io::Result<Vec<u8>> {
        let mut json = [b' '; SEALED_DESCRIPTION_LEN - Cipher::OVERHEAD];
        serde_json::to_writer(&mut json[..], description)?;
        self.directory.cipher.seal(&self.id.build_label("description"), &json)
    }

    /// Returns `None` if the description at `offset` does not open under the store's key.
    fn read_description(&self, offset: u64) -> io::Result<Option<CopyDescription>> {
        let mut sealed = [0; SEALED_DESCRIPTION_LEN];
        self.file.read_exact_at(offset, &mut sealed)?;
        let json = self.directory.cipher.open(&self.id.build_label("description"), &sealed);
        Ok(json.and_then(|json| serde_json::from_slice(&json).ok()))
    }

    fn write_bytes(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        // `WriteAt` needs a handle of its own.
        self.file.try_clone()?.write_all_at(offset, bytes)
    }

    /// Returns what follows the sealed chunk `index`, and cannot be told from it.
    fn generate_padding(&self, index: u32) -> io::Result<Vec<u8>> {
        let mut padding = vec![0; self.get_stride() - self.get_sealed_len(index)];
        if !padding.is_empty() {
            blake3::Hasher::new_keyed(&generate_bytes()?).finalize_xof().fill(&mut padding);
        }
        Ok(padding)
    }

    fn check_index(&self, index: u32) -> io::Result<()> {
        let is_valid = index < tree::count_chunks(self.size);
        is_valid.then_some(()).ok_or(io::ErrorKind::InvalidInput.into())
    }

    fn get_offset(&self, index: u32) -> u64 {
        CHUNKS_OFFSET as u64 + u64::from(index) * self.get_stride() as u64
    }

    /// The first chunk has the longest proof.
    fn get_stride(&self) -> usize {
        tree::get_proof_len(self.size, 0) + CHUNK_LEN + Cipher::OVERHEAD
    }

    fn get_sealed_len(&self, index: u32) -> usize {
        tree::get_proof_len(self.size, index)
            + tree::get_chunk_len(self.size, index)
            + Cipher::OVERHEAD
    }
}
