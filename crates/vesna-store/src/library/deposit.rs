//! The library as a deposit sees it.

use std::path::Path;

use vesna_proto::ContentHash;
use vesna_proto::deposit::{LibraryFile, Origin};

use super::{Library, LocalFile, Offer};

impl Library {
    /// Returns the files that are offered by name, in the order of their paths, and then the
    /// collections, which so are released after their files.
    pub(crate) fn list_deposit_files(&self) -> Vec<LibraryFile> {
        let files = self.list_files("", 0, usize::MAX).files.into_iter();
        let files = files.filter(|local| local.offer == Offer::ByName);
        let files = files.map(|LocalFile { file, path, .. }| LibraryFile {
            file,
            origin: Origin::Path(path.to_string_lossy().into_owned()),
        });
        let collections = (self.list_collection_files().into_iter())
            .map(|(file, _)| LibraryFile { origin: Origin::Collection(file.name.clone()), file });
        files.chain(collections).collect()
    }

    /// Returns whether the share of `path` is on its disk, and has been scanned.
    pub(crate) fn is_in_present_share(&self, path: &Path) -> bool {
        let policy = self.get_policy();
        !self.is_indexing()
            && policy.find_share(path).is_some_and(|index| policy.shares()[index].is_present())
    }

    /// Returns whether the user has withdrawn `hash` at `origin`, or has put other content there.
    pub(crate) fn is_withdrawn_from_deposit(&self, hash: &ContentHash, origin: &Origin) -> bool {
        let Origin::Path(path) = origin else { return !self.is_collection_still_shared(hash) };
        let is_replaced =
            (self.index.catalog.read().find_by_path(path.as_ref())).is_some_and(|(_, slot)| {
                slot.current_offer() == Offer::ByName && slot.entry.hash() != *hash
            });
        // A scan may yet find the old content under another name.
        (is_replaced && !self.is_indexing()) || !self.is_still_shared(Path::new(path), hash)
    }
}
