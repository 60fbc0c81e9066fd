//! A BLAKE3 tree on disk, complete or with the nodes of a partial download only.
//!
//! Nothing here is flushed or checksummed. A chunk verifies only if its nodes are right, so a
//! damaged tree is detected where it is used, and is computed or fetched again.
//!
//! With a passphrase the nodes are encrypted, and from version 2 on the content's size too.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use positioned_io::{ReadAt, WriteAt};
use vesna_proto::tree::{self, NODE_LEN, Node};
use vesna_proto::{CHUNK_LEN, ContentHash, MAX_FILE_SIZE, ReadError};

use crate::cipher::{Cipher, generate_bytes};
use crate::file_format::{Format, HEADER_LEN};
use crate::platform;

const NONCE_LEN: usize = 16;

/// The length of the header, the content's size and the nonce.
const PREFIX_LEN: usize = HEADER_LEN + size_of::<u64>() + NONCE_LEN;

/// The nodes that are read at once: those of 16 consecutive chunks.
const PAGE_NODE_COUNT: u32 = 32;

pub(crate) struct TreeFile {
    file: File,
    content_size: u64,
    keystream: Option<blake3::OutputReader>,
    /// The page that was last read for each position in a proof. Successive chunks share most.
    pages: Vec<Page>,
}

struct Page {
    index: u32,
    /// The nodes as stored. Those that were never written are zero.
    nodes: Box<[Node; PAGE_NODE_COUNT as usize]>,
}

impl TreeFile {
    /// Creates an empty tree for content of `content_size` bytes, and its directory if necessary.
    pub(crate) fn create(path: &Path, content_size: u64, cipher: &Cipher) -> io::Result<Self> {
        path.parent().map_or(Ok(()), fs::create_dir_all)?;
        let mut file = platform::build_private_options().truncate(true).open(path)?;
        let nonce: [u8; NONCE_LEN] = generate_bytes()?;
        let stored_size = (content_size ^ derive_size_mask(cipher, &nonce)).to_le_bytes();
        file.write_all_at(0, &[&Format::TREE.build_header()[..], &stored_size, &nonce].concat())?;
        Ok(Self::new(file, content_size, cipher, &nonce))
    }

    pub(crate) fn open(path: &Path, cipher: &Cipher) -> io::Result<Self> {
        let file = File::options().read(true).write(true).open(path)?;
        let mut prefix = [0; PREFIX_LEN];
        file.read_exact_at(0, &mut prefix)?;
        let (content_size, nonce) = (Format::TREE.split_header(&prefix, path).ok())
            .and_then(|(version, body)| {
                let (size, nonce) = body.split_first_chunk()?;
                let mask = if version == 1 { 0 } else { derive_size_mask(cipher, nonce) };
                Some((u64::from_le_bytes(*size) ^ mask, nonce))
            })
            .filter(|&(size, _)| size <= MAX_FILE_SIZE)
            .ok_or(io::ErrorKind::InvalidData)?;
        Ok(Self::new(file, content_size, cipher, nonce))
    }

    fn new(file: File, content_size: u64, cipher: &Cipher, nonce: &[u8]) -> Self {
        let keystream = cipher.derive_keystream("vesna 1 stored tree", nonce);
        Self { file, content_size, keystream, pages: Vec::new() }
    }

    /// Writes the nodes that are present to a new tree at `path`.
    pub(crate) fn copy_to(
        &mut self,
        path: &Path,
        cipher: &Cipher,
        is_durable: bool,
    ) -> io::Result<()> {
        let mut copy = Self::create(path, self.content_size, cipher)?;
        let node_count = tree::count_nodes(self.content_size);
        for first_index in (0..node_count).step_by(PAGE_NODE_COUNT as usize) {
            let mut page = self.read_page(first_index / PAGE_NODE_COUNT)?;
            let nodes = &mut page.nodes[..(node_count - first_index).min(PAGE_NODE_COUNT) as usize];
            for (index, node) in (first_index..).zip(nodes.iter_mut()) {
                if *node != Node::default() {
                    self.apply_keystream(index, node);
                    copy.apply_keystream(index, node);
                }
            }
            copy.file.write_all_at(get_node_offset(first_index), nodes.as_flattened())?;
        }
        self.read_last_chunk().map_or(Ok(()), |data| copy.write_last_chunk(&data))?;
        if is_durable { copy.file.sync_all().and(platform::sync_parent(path)) } else { Ok(()) }
    }

    /// Returns the length of the file that holds a complete tree.
    pub(crate) fn get_complete_len(content_size: u64) -> u64 {
        get_node_offset(tree::count_nodes(content_size))
    }

    pub(crate) fn content_size(&self) -> u64 {
        self.content_size
    }

    /// Writes `nodes` from `first_index` on, and may leave them encrypted.
    pub(crate) fn write_nodes(&mut self, first_index: u32, nodes: &mut [Node]) -> io::Result<()> {
        self.pages.clear();
        for (index, node) in (first_index..).zip(nodes.iter_mut()) {
            self.apply_keystream(index, node);
        }
        self.file.write_all_at(get_node_offset(first_index), nodes.as_flattened())
    }

    /// Stores the content's last chunk, `data`, behind the nodes.
    pub(crate) fn write_last_chunk(&mut self, data: &[u8]) -> io::Result<()> {
        // The full length, since an exact size would identify the recording.
        let mut chunk = data.to_vec();
        chunk.resize(CHUNK_LEN, 0);
        self.apply_chunk_keystream(&mut chunk);
        self.file.write_all_at(Self::get_complete_len(self.content_size), &chunk)
    }

    /// Returns what [`Self::write_last_chunk`] has stored, if anything. It is not verified.
    pub(crate) fn read_last_chunk(&mut self) -> Option<Vec<u8>> {
        let mut chunk = vec![0; CHUNK_LEN];
        self.file.read_exact_at(Self::get_complete_len(self.content_size), &mut chunk).ok()?;
        self.apply_chunk_keystream(&mut chunk);
        let last_index = tree::count_chunks(self.content_size) - 1;
        chunk.truncate(tree::get_chunk_len(self.content_size, last_index));
        Some(chunk)
    }

    pub(crate) fn remove_last_chunk(&mut self) -> io::Result<()> {
        self.file.set_len(Self::get_complete_len(self.content_size))
    }

    /// The keystream of the last chunk follows that of the nodes.
    fn apply_chunk_keystream(&mut self, chunk: &mut [u8]) {
        for (index, block) in (tree::count_nodes(self.content_size)..).zip(chunk.as_chunks_mut().0)
        {
            self.apply_keystream(index, block);
        }
    }

    /// Appends the encoded chunk `index` of `content` to `output` if it verifies against `hash`.
    pub(crate) fn read_chunk(
        &mut self,
        content: &impl ReadAt,
        hash: &ContentHash,
        index: u32,
        output: &mut Vec<u8>,
    ) -> Result<(), ReadError> {
        let start = output.len();
        let result = self.append_chunk(content, index, output).map_err(|_| ReadError::Unavailable);
        result
            .and_then(|()| {
                tree::verify_chunk(hash, self.content_size, index, &output[start..])
                    .map_err(|_| ReadError::Corrupt)
            })
            .inspect_err(|_| output.truncate(start))
    }

    fn append_chunk(
        &mut self,
        content: &impl ReadAt,
        index: u32,
        output: &mut Vec<u8>,
    ) -> io::Result<()> {
        for (position, node_index) in tree::iter_proof_indexes(self.content_size, index).enumerate()
        {
            output.extend_from_slice(&self.read_node(position, node_index)?);
        }
        let data_start = output.len();
        output.resize(data_start + tree::get_chunk_len(self.content_size, index), 0);
        content.read_exact_at(tree::get_chunk_offset(index), &mut output[data_start..])
    }

    fn read_node(&mut self, position: usize, index: u32) -> io::Result<Node> {
        let (page_index, offset) = (index / PAGE_NODE_COUNT, (index % PAGE_NODE_COUNT) as usize);
        let mut node = match self.pages.iter().find(|page| page.index == page_index) {
            Some(page) => page.nodes[offset],
            None => {
                let page = self.read_page(page_index)?;
                let node = page.nodes[offset];
                match self.pages.get_mut(position) {
                    Some(cached) => *cached = page,
                    None => self.pages.push(page),
                }
                node
            }
        };
        // This spares the recovery of a download from hashing the holes in its content.
        if node == Node::default() {
            return Err(io::ErrorKind::NotFound.into());
        }
        self.apply_keystream(index, &mut node);
        Ok(node)
    }

    fn read_page(&self, index: u32) -> io::Result<Page> {
        let mut nodes = Box::new([Node::default(); PAGE_NODE_COUNT as usize]);
        // A regular file gives a short read only at its end.
        self.file.read_at(get_node_offset(index * PAGE_NODE_COUNT), nodes.as_flattened_mut())?;
        Ok(Page { index, nodes })
    }

    /// A position only ever holds one value, so writing it again does not reuse the keystream.
    fn apply_keystream(&mut self, index: u32, node: &mut Node) {
        if let Some(keystream) = &mut self.keystream {
            let mut mask = Node::default();
            keystream.set_position(u64::from(index) * NODE_LEN as u64);
            keystream.fill(&mut mask);
            node.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
        }
    }
}

fn get_node_offset(index: u32) -> u64 {
    PREFIX_LEN as u64 + u64::from(index) * NODE_LEN as u64
}

/// Returns what the stored size is XORed with. An exact size would identify a recording.
fn derive_size_mask(cipher: &Cipher, nonce: &[u8]) -> u64 {
    let mut mask = [0; size_of::<u64>()];
    if let Some(mut keystream) = cipher.derive_keystream("vesna 2 stored size", nonce) {
        keystream.fill(&mut mask);
    }
    u64::from_le_bytes(mask)
}
