//! Keeps fetched collections, so that sharing their files also serves their links.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use vesna_proto::ContentHash;

use super::offering::{Offering, Record};
use crate::collection::describe_unsigned;
use crate::library::Library;
use crate::{Announcement, Collection, Error, Relocation};

impl Library {
    /// Stores the collection `content`, whose files are being saved in `directory`. It is offered
    /// only once the user shares them.
    ///
    /// It does not replace the user's own collection of that directory, or a newer edition.
    pub fn keep_fetched_collection(
        &self,
        directory: &Path,
        content: &[u8],
        announcement: Option<&Announcement>,
    ) -> Result<(), Error> {
        let (root, collection) = (self.resolve_known_path(directory), Collection::parse(content)?);
        let unsigned = describe_unsigned(&collection, content);
        let signed = (announcement.cloned())
            .and_then(|found| Some(found.confirm_collection(&collection, content)?.to_file_info()));
        self.update_offerings(|offerings| {
            let old = offerings.extract_if(.., |offering| offering.path() == Some(&root)).last();
            let mut record = match old {
                Some(old)
                    if !old.record.is_fetched
                        || (old.record.file.hash == unsigned.hash && signed.is_none())
                        || old.collection.as_ref().is_some_and(|old| {
                            old.publisher_key == collection.publisher_key
                                && old.serial > collection.serial
                        }) =>
                {
                    old.record.clone()
                }
                old => {
                    // The redirects to the key are found only through the first key's link.
                    let has_same_key = |old: &Arc<Offering>| {
                        let listed = old.collection.as_ref();
                        listed.is_some_and(|old| old.publisher_key == collection.publisher_key)
                    };
                    let is_removed = old.as_ref().is_some_and(|old| old.record.is_removed);
                    let statements =
                        old.filter(has_same_key).map(|old| old.record.statements.clone());
                    let file = signed.unwrap_or(unsigned);
                    let record = Record::new(Some(&root), &collection.title, file, content);
                    Record {
                        is_fetched: true,
                        is_removed,
                        statements: statements.unwrap_or_default(),
                        ..record
                    }
                }
            };
            record.is_in_downloads = record.is_fetched;
            offerings.push(Arc::new(record.into()));
            Ok(())
        })
    }

    /// Durably moves the fetched collection of `old_directory` to `directory`.
    pub fn move_fetched_collection(
        &self,
        old_directory: &Path,
        directory: &Path,
    ) -> Result<(), Error> {
        let [old_root, root] = [old_directory, directory].map(|path| self.resolve_known_path(path));
        let relocation = Relocation::new(Some(&old_root), &root);
        relocation.map_or(Ok(()), |relocation| self.relocate_fetched_collections(&relocation))
    }

    /// Durably moves the fetched collections whose directories have moved with the data directory.
    pub(in crate::library) fn relocate_fetched_collections(
        &self,
        relocation: &Relocation,
    ) -> Result<(), Error> {
        self.update_offerings(|offerings| {
            for offering in offerings.iter_mut().filter(|offering| offering.record.is_fetched) {
                if let Some(path) = offering.path().and_then(|path| relocation.find_new_path(path))
                {
                    *offering =
                        Arc::new(Record { path: Some(path), ..offering.record.clone() }.into());
                }
            }
            Ok(())
        })
    }

    /// Returns the stored content of the collection with `hash`, if the list of downloads has it.
    pub(crate) fn read_fetched_collection(&self, hash: &ContentHash) -> Option<Vec<u8>> {
        let offerings = self.collections.offerings.get_snapshot();
        let mut records = offerings.iter().map(|offering| &offering.record);
        let record = records.find(|record| record.is_in_downloads && record.file.hash == *hash)?;
        Some(record.content.clone()).filter(|content| !content.is_empty())
    }

    /// Returns the hashes that the collection of the canonical `directory` lists.
    pub(in crate::library) fn list_edition_hashes(&self, directory: &Path) -> Vec<ContentHash> {
        let offerings = self.collections.offerings.get_snapshot();
        let editions = offerings.iter().filter(|offering| offering.path() == Some(directory));
        editions.flat_map(|offering| offering.members()).map(|member| member.hash).collect()
    }

    /// Returns whether the user has made the collection with `hash`.
    pub fn is_own_collection(&self, hash: &ContentHash) -> bool {
        let offerings = self.collections.offerings.get_snapshot();
        offerings.iter().any(|own| own.record.file.hash == *hash && !own.record.is_fetched)
    }

    /// Records that the list of downloads has collections in no other than `directories`. The
    /// others are erased, unless their files are shared.
    pub fn retain_fetched_collections(&self, directories: &[PathBuf]) -> Result<(), Error> {
        let roots: HashSet<_> =
            directories.iter().map(|path| self.resolve_known_path(path)).collect();
        let has_released = self.update_offerings(|offerings| {
            let mut has_released = false;
            for offering in offerings.iter_mut().filter(|offering| offering.record.is_in_downloads)
            {
                if offering.path().is_none_or(|path| !roots.contains(path)) {
                    let record = Record { is_in_downloads: false, ..offering.record.clone() };
                    (*offering, has_released) = (Arc::new(record.into()), true);
                }
            }
            Ok(has_released)
        })?;
        if has_released { self.prune_collections() } else { Ok(()) }
    }
}
