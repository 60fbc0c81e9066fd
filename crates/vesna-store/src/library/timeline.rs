//! What a player needs to know of a recording that the node holds.

use vesna_downloads::Timeline;
use vesna_proto::ContentHash;

use super::{Library, tags};

impl Library {
    /// Returns the timeline of the shared file or completed download with `hash`. It reads the disk.
    pub fn read_timeline(&self, hash: &ContentHash) -> Option<Timeline> {
        tags::read_timeline(&self.find_file(hash)?.path)
    }
}
