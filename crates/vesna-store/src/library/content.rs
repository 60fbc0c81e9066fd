//! Verified reads for the user's own player.

use std::io::{self, Read, Seek, SeekFrom};
use std::sync::{Arc, Weak};

use vesna_proto::{CHUNK_LEN, ContentHash, ReadError, tree};

use super::reader::OpenFile;
use super::{Library, LocalFile};

/// Reads a complete file, and fails instead of returning a byte that does not match its hash.
pub struct ContentReader {
    file: OpenFile,
    local_file: LocalFile,
    position: u64,
    /// The index of the chunk in `encoded_chunk`.
    chunk_index: Option<u32>,
    encoded_chunk: Vec<u8>,
    /// A reader that outlives the store must not keep the data directory locked.
    library: Weak<Library>,
}

impl Library {
    /// Opens the shared file or the completed download with `hash`, whether or not it is offered.
    /// It first hashes a download that the cache has no current hash or tree of.
    pub fn open_content(self: &Arc<Self>, hash: &ContentHash) -> Result<ContentReader, ReadError> {
        match self.open_cached_content(hash) {
            Err(_) if self.rehash_download(hash) => self.open_cached_content(hash),
            result => result,
        }
    }

    fn open_cached_content(
        self: &Arc<Self>,
        hash: &ContentHash,
    ) -> Result<ContentReader, ReadError> {
        let (scanned, offer) = self.find_held_copy(hash).ok_or(ReadError::Unavailable)?;
        let local_file = LocalFile::new(&scanned, offer);
        let file = OpenFile::open(scanned, &self.cache)
            .inspect_err(|_| self.report_corruption(&local_file.path))?;
        Ok(ContentReader {
            file,
            local_file,
            position: 0,
            chunk_index: None,
            encoded_chunk: Vec::new(),
            library: Arc::downgrade(self),
        })
    }
}

impl ContentReader {
    /// Returns the file that is read.
    pub fn file(&self) -> &LocalFile {
        &self.local_file
    }

    fn load_chunk(&mut self, index: u32) -> io::Result<()> {
        self.chunk_index = None;
        self.encoded_chunk.clear();
        let mut result = self.file.read_chunk(index, &mut self.encoded_chunk);
        if result.is_err()
            && let Some(library) = self.library.upgrade()
        {
            library.report_corruption(&self.local_file.path);
            // The tree may be damaged, and the file intact.
            if let Ok(reader) = library.open_content(&self.local_file.file.hash) {
                (self.file, self.local_file) = (reader.file, reader.local_file);
                self.encoded_chunk.clear();
                result = self.file.read_chunk(index, &mut self.encoded_chunk);
            }
        }
        result.map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
        self.chunk_index = Some(index);
        Ok(())
    }
}

impl Read for ContentReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let size = self.local_file.file.size;
        if self.position >= size {
            return Ok(0);
        }
        let index = (self.position / CHUNK_LEN as u64) as u32;
        if self.chunk_index != Some(index) {
            self.load_chunk(index)?;
        }
        let data_start = self.encoded_chunk.len() - tree::get_chunk_len(size, index);
        let offset = (self.position % CHUNK_LEN as u64) as usize;
        let len = (&self.encoded_chunk[data_start + offset..]).read(buffer)?;
        self.position += len as u64;
        Ok(len)
    }
}

impl Seek for ContentReader {
    fn seek(&mut self, target: SeekFrom) -> io::Result<u64> {
        let position = match target {
            SeekFrom::Start(position) => Some(position),
            SeekFrom::End(offset) => self.local_file.file.size.checked_add_signed(offset),
            SeekFrom::Current(offset) => self.position.checked_add_signed(offset),
        };
        self.position = position.ok_or(io::ErrorKind::InvalidInput)?;
        Ok(self.position)
    }
}
