//! The library as a deposit sees it.

use std::path::{Path, PathBuf};

use vesna_proto::ContentHash;
use vesna_proto::deposit::{FileOrigin, LibraryFile};

use super::{Library, LocalFile, Offer};

impl Library {
    /// Returns the files that are offered by name, in the order of their paths, and then the
    /// collections, which so are released after their files.
    pub(crate) fn list_deposit_files(&self) -> Vec<LibraryFile> {
        let files = self.list_files("", 0, usize::MAX).files.into_iter();
        let files = files.filter(|local| local.offer == Offer::ByName);
        let files = files.map(|LocalFile { file, path, .. }| LibraryFile {
            file,
            origin: FileOrigin::Path(path.to_string_lossy().into_owned()),
        });
        let directories = self.list_collection_directories();
        let collections = self.list_collection_files().into_iter().map(|(file, _)| {
            let directory = directories.get(&file.hash).map(|path| path.to_string_lossy().into());
            LibraryFile {
                origin: FileOrigin::Collection { name: file.name.clone(), directory },
                file,
            }
        });
        files.chain(collections).collect()
    }

    /// Returns the shares at and below `path` that are gone from their disks.
    pub fn list_missing_shares(&self, path: &Path) -> Vec<PathBuf> {
        let root = self.resolve_known_path(path);
        let shares = self.list_shares().into_iter().filter(|share| share.is_missing);
        shares.map(|share| share.path).filter(|path| path.starts_with(&root)).collect()
    }

    /// Returns whether the share of `path` is on its disk, and has been scanned.
    pub(crate) fn is_in_present_share(&self, path: &Path) -> bool {
        let policy = self.get_policy();
        !self.is_indexing()
            && policy.find_share(path).is_some_and(|index| policy.shares()[index].is_present())
    }

    /// Returns whether the user has withdrawn `hash` at `origin`, or has put other content there.
    /// An empty file is what a crash or a full disk leaves, and replaces nothing.
    pub(crate) fn is_withdrawn_from_deposit(
        &self,
        hash: &ContentHash,
        origin: &FileOrigin,
    ) -> bool {
        let FileOrigin::Path(path) = origin else { return !self.is_collection_still_shared(hash) };
        let is_replaced =
            (self.index.table.read().find_by_path(path.as_ref())).is_some_and(|(_, slot)| {
                slot.current_offer() == Offer::ByName
                    && slot.entry.hash() != *hash
                    && slot.entry.stamp.size > 0
            });
        // A scan may yet find the old content under another name.
        (is_replaced && !self.is_indexing()) || !self.is_still_shared(Path::new(path), hash)
    }
}
