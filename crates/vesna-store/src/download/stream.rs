//! Verified reads of content that may still be arriving.
//!
//! Each read opens the files anew, so that no stream outlasts a deletion, or keeps a file from
//! being renamed.

use std::io::{Read, Seek, SeekFrom};
use std::sync::mpsc;

use vesna_proto::{CHUNK_LEN, ContentHash, tree};

use super::DownloadStore;
use super::operations::Operations;
use super::partial::PartialReader;

/// The bytes of a file from one offset on. All are verified against its hash.
#[derive(Debug)]
pub struct StreamBlock {
    /// The proved size of the file, in bytes.
    pub size: u64,
    /// Empty only if none were requested, or at the end of the file.
    pub bytes: Vec<u8>,
    /// The name of the file or of its request, if that is known. Untrusted text.
    pub name: Option<String>,
}

impl DownloadStore {
    pub(crate) fn read_stream_block(
        &mut self,
        hash: ContentHash,
        offset: u64,
        max_len: u64,
        is_partial_only: bool,
        send_block: impl FnOnce(Option<StreamBlock>) + Send + 'static,
    ) {
        let (sender, written) = mpsc::channel::<()>();
        self.writer.submit(move |_| drop(sender));
        let operations = self.operations.clone();
        self.reads.submit(hash, move || {
            let read_complete = || operations.read_complete_file(&hash, offset, max_len);
            send_block((!is_partial_only).then(read_complete).flatten().or_else(|| {
                let _ = written.recv();
                operations.read_partial(&hash, offset, max_len)
            }));
        });
    }
}

impl Operations {
    fn read_complete_file(
        &self,
        hash: &ContentHash,
        offset: u64,
        max_len: u64,
    ) -> Option<StreamBlock> {
        let mut reader = self.library.open_content(hash).ok()?;
        let size = reader.file().file.size;
        let name = reader.file().path.file_name().map(|name| name.to_string_lossy().into());
        let mut bytes = Vec::new();
        reader.seek(SeekFrom::Start(offset)).ok()?;
        reader.take(max_len).read_to_end(&mut bytes).ok()?;
        Some(StreamBlock { size, bytes, name })
    }

    /// Reads up to the first chunk that is absent or damaged.
    fn read_partial(&self, hash: &ContentHash, offset: u64, max_len: u64) -> Option<StreamBlock> {
        let mut partial = PartialReader::open(&self.directory, hash).ok()?;
        let size = partial.get_size();
        let end = offset.saturating_add(max_len).min(size);
        let (mut bytes, mut encoded_chunk, mut position) = (Vec::new(), Vec::new(), offset);
        // The stored size has no checksum, and only the last chunk proves it.
        partial.read_chunk(tree::count_chunks(size) - 1, &mut encoded_chunk).ok()?;
        while position < end {
            let index = (position / CHUNK_LEN as u64) as u32;
            if partial.read_chunk(index, &mut encoded_chunk).is_err() {
                break;
            }
            let data = &encoded_chunk[tree::get_proof_len(size, index)..];
            let data = &data[(position % CHUNK_LEN as u64) as usize..];
            bytes.extend_from_slice(&data[..data.len().min((end - position) as usize)]);
            position = offset + bytes.len() as u64;
        }
        (!bytes.is_empty() || offset >= end).then_some(StreamBlock { size, bytes, name: None })
    }
}
