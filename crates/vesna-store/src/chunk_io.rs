//! The chunks that pass between the event loop and the disk.
//!
//! The loop only copies chunks to and from bounded buffers. One thread reads ahead of it, and one
//! for each kind of destination writes behind it. See `journal/disk-io.md`.

mod reader;
mod writer;

pub(crate) use reader::ChunkReader;
pub(crate) use writer::{ChunkSink, ChunkWriter};
