//! The results of writing a chunk.

/// The result of [`crate::Storage::poll_writes`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WriteStatus {
    /// The chunks that are still queued.
    pub pending_count: u32,
    /// Whether the disk is so far behind that no further chunk should be requested.
    pub is_congested: bool,
    /// The index and the error of each chunk that has failed since the last call.
    pub failures: Vec<(u32, WriteError)>,
}

/// Why a chunk was not stored. The download pauses and tries again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WriteError {
    /// The disk or the user's quota is full.
    #[error("the disk is full")]
    DiskFull,
    /// The queue of unwritten chunks is full. The chunk is requested again, without a pause.
    #[error("the disk is too slow")]
    Busy,
    /// Any other failure.
    #[error("the partial download cannot be written")]
    Failed,
}
