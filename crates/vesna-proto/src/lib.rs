//! The Vesna protocol, without sockets, threads, clocks or global randomness.

mod chunk_set;
mod event;
mod file;
mod link;
mod storage;
pub mod terms;
mod time;
pub mod tree;

pub use chunk_set::ChunkSet;
pub use event::{BreakReason, DownloadError, DownloadStatus, Event, Role, SearchId, StallReason};
pub use file::{CHUNK_LEN, ContentHash, FileInfo, Locator, MAX_FILE_SIZE, ParseHashError, Tags};
pub use link::{BEACON_LEN, Beacon, Lane, LinkId, MAX_MESSAGE_LEN};
pub use storage::{Matches, ReadError, Storage, Term, WriteError};
pub use time::Time;
