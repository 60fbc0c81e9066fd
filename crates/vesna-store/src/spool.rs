//! Bytes that wait for their reader in a nameless file, under a key that exists only in memory.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use positioned_io::{ReadAt, WriteAt};

use crate::cipher::Cipher;
use crate::platform;

/// The first bytes, which stay in memory.
const MEMORY_LEN: u64 = 1 << 20;

/// The space that a spool leaves to the node, beside that for one copy of its own content.
const MIN_FREE_BYTES: u64 = 64 << 20;

/// A sequence of blocks. Those that the disk has no space for, or refuses, stay in memory: a full
/// or failing disk is when a backup is needed most.
pub struct Spool {
    directory: PathBuf,
    cipher: Cipher,
    file: Option<File>,
    file_len: u64,
    blocks: Vec<Block>,
    len: u64,
    next_index: usize,
    unread: io::Cursor<Vec<u8>>,
}

enum Block {
    Memory(Vec<u8>),
    File { offset: u64, len: usize },
}

impl Spool {
    pub(crate) fn new(directory: &Path) -> io::Result<Self> {
        Ok(Self {
            directory: directory.to_owned(),
            cipher: Cipher::generate()?,
            file: None,
            file_len: 0,
            blocks: Vec::new(),
            len: 0,
            next_index: 0,
            unread: io::Cursor::default(),
        })
    }

    /// Returns the length of the content, in bytes.
    pub fn get_len(&self) -> u64 {
        self.len
    }

    /// Makes the next read start at the first byte.
    pub fn rewind(&mut self) {
        (self.next_index, self.unread) = Default::default();
    }

    pub(crate) fn push_block(&mut self, bytes: Vec<u8>) {
        self.len += bytes.len() as u64;
        let has_space = || {
            platform::get_free_space(&self.directory)
                .is_some_and(|free_bytes| free_bytes > MIN_FREE_BYTES + self.len)
        };
        let block = (self.len > MEMORY_LEN && has_space()).then(|| self.write_block(&bytes));
        self.blocks.push(block.and_then(Result::ok).unwrap_or(Block::Memory(bytes)));
    }

    fn write_block(&mut self, bytes: &[u8]) -> io::Result<Block> {
        let (offset, sealed) =
            (self.file_len, self.cipher.seal(&self.file_len.to_string(), bytes)?);
        let file = match &mut self.file {
            Some(file) => file,
            None => self.file.insert(tempfile::tempfile_in(&self.directory)?),
        };
        file.write_all_at(offset, &sealed)?;
        self.file_len += sealed.len() as u64;
        Ok(Block::File { offset, len: sealed.len() })
    }

    fn read_block(&self, block: &Block) -> io::Result<Vec<u8>> {
        match *block {
            Block::Memory(ref bytes) => Ok(bytes.clone()),
            Block::File { offset, len } => {
                let mut sealed = vec![0; len];
                self.file.iter().try_for_each(|file| file.read_exact_at(offset, &mut sealed))?;
                let bytes = self.cipher.open(&offset.to_string(), &sealed);
                let message = "the disk returns other content for a temporary file";
                Ok(bytes.ok_or_else(|| io::Error::other(message))?.to_vec())
            }
        }
    }
}

impl Read for Spool {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        while self.unread.position() == self.unread.get_ref().len() as u64
            && let Some(block) = self.blocks.get(self.next_index)
        {
            self.unread = io::Cursor::new(self.read_block(block)?);
            self.next_index += 1;
        }
        self.unread.read(output)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn content_is_encrypted_on_the_disk_and_stays_in_memory_without_one() {
        let directory = tempfile::tempdir().unwrap();
        let blocks = Vec::from_iter((0..40).map(|index| vec![index; 100_000]));
        for (name, has_file) in [("", true), ("absent", false)] {
            let mut spool = Spool::new(&directory.path().join(name)).unwrap();
            blocks.iter().for_each(|block| spool.push_block(block.clone()));
            assert_eq!(spool.file.is_some(), has_file);
            assert_eq!(directory.path().read_dir().unwrap().count(), 0);
            let mut stored = vec![0; spool.file_len as usize];
            spool.file.iter().for_each(|file| file.read_exact_at(0, &mut stored).unwrap());
            assert!(stored.windows(16).all(|bytes| bytes != [39; 16]));
            for _ in 0..2 {
                let mut content = Vec::new();
                spool.read_to_end(&mut content).unwrap();
                assert!(content == blocks.concat());
                spool.rewind();
            }
        }
    }
}
