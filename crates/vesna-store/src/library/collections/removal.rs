//! Keeps a removed collection from returning with an old disk.
//!
//! That disk has an edition that was superseded before the removal, or signs a new one. So a deposit
//! withdraws the collection's *markers* too: hashes that stand for all of its editions, and for no
//! content. Creating the collection again names them, which ends their withdrawal. An edition that
//! the manifest refuses may then be from before the removal, so it is erased and not signed again.

use std::path::Path;

use vesna_proto::ContentHash;

use super::offering::Offering;
use super::storage::Ending;
use crate::library::Library;
use crate::{Announcement, Error};

/// Returns the markers of the collection of `directory`. The first one identifies it: that of its
/// title if it has an `announcement`, since a stable link outlasts a rename and a redirect.
pub(crate) fn compute_markers(
    directory: &Path,
    announcement: Option<&Announcement>,
) -> Vec<ContentHash> {
    let title_marker = announcement.map(|signed| {
        blake3::derive_key("vesna 4 collection title", signed.to_stable_link().title.as_bytes())
    });
    let path_bytes = directory.as_os_str().as_encoded_bytes();
    let path_marker = blake3::derive_key("vesna 4 collection directory", path_bytes);
    title_marker.into_iter().chain([path_marker]).map(ContentHash).collect()
}

impl Offering {
    /// Returns the markers, if this is the user's own collection.
    pub(super) fn list_markers(&self) -> Vec<ContentHash> {
        let directory = self.path().filter(|_| self.is_own());
        directory.map_or_else(Vec::new, |directory| compute_markers(directory, self.get_own()))
    }
}

impl Library {
    /// Durably erases the user's collections for whose identifying marker and newest edition
    /// `was_removed` returns `true`.
    pub(crate) fn repeat_collection_removals(
        &self,
        was_removed: impl Fn(&ContentHash, &ContentHash) -> bool,
    ) -> Result<(), Error> {
        let is_removed = |own: &Offering| {
            let edition = &own.record.edition.file.hash;
            own.list_markers().first().is_some_and(|marker| was_removed(marker, edition))
        };
        if !self.get_offerings().iter().any(|own| is_removed(own)) {
            return Ok(());
        }
        self.update_offerings(Ending::RemovedEarlier, |offerings| {
            offerings.retain(|own| !is_removed(own));
            Ok(())
        })
    }
}
