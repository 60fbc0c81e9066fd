//! Keeps fetched collections, so that sharing their files also serves their links.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use vesna_proto::ContentHash;

use super::offering::Offering;
use super::record::{Origin, Record, StoredEdition};
use super::storage::{Ending, append_record};
use crate::collection::describe_unsigned;
use crate::library::Library;
use crate::{Announcement, Collection, Error};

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
        self.update_offerings(Ending::Replaced, |offerings| {
            if offerings.iter().any(|old| old.path() == Some(&root) && old.is_own()) {
                return Ok(());
            }
            let old = offerings.extract_if(.., |offering| offering.path() == Some(&root)).last();
            let is_removed = old.as_ref().is_some_and(|old| old.record.is_removed());
            let adds_nothing = signed.is_none();
            let edition = StoredEdition::new(signed.unwrap_or(unsigned), content);
            let mut record = Record::new(Some(&root), &collection.title, edition);
            // A list that was not fetched again has its announcement in another directory.
            let is_copy = |other: &&Arc<Offering>| {
                other.record.is_in_downloads()
                    && other.record.edition.file.hash == record.edition.file.hash
            };
            if let Some(copy) = offerings.iter().find(is_copy).filter(|_| adds_nothing) {
                record.edition = copy.record.edition.clone();
                record.statements.clone_from(&copy.record.statements);
            }
            if let Some(old) = old
                && let Some(listed) = &old.collection
                && listed.publisher_key == collection.publisher_key
            {
                // The redirects to the key are found only through the first key's link.
                record.statements.clone_from(&old.record.statements);
                let is_same = old.record.edition.file.hash == record.edition.file.hash;
                if listed.serial > collection.serial || (is_same && adds_nothing) {
                    record = old.record.clone();
                }
            }
            record.origin = Origin::Fetched { is_in_downloads: true, is_removed };
            append_record(offerings, record);
            Ok(())
        })
    }

    /// Returns the stored content of the collection with `hash`, if the list of downloads has it.
    pub fn read_fetched_collection(&self, hash: &ContentHash) -> Option<Vec<u8>> {
        let offerings = self.get_offerings();
        let mut records = offerings.iter().map(|offering| &offering.record);
        let record =
            records.find(|record| record.is_in_downloads() && record.edition.file.hash == *hash)?;
        Some(record.edition.content.to_vec())
    }

    /// Returns whether the user has made the collection with `hash`.
    pub fn is_own_collection(&self, hash: &ContentHash) -> bool {
        self.get_offerings().iter().any(|own| own.record.edition.file.hash == *hash && own.is_own())
    }

    /// Records that the list of downloads has collections in no other than `directories`. The
    /// others are erased, unless their files are shared.
    pub fn retain_fetched_collections(&self, directories: &[PathBuf]) -> Result<(), Error> {
        let roots: HashSet<_> =
            directories.iter().map(|path| self.resolve_known_path(path)).collect();
        self.update_offerings(Ending::Withdrawn, |offerings| {
            for offering in
                offerings.iter_mut().filter(|offering| offering.record.is_in_downloads())
            {
                if offering.path().is_none_or(|path| !roots.contains(path)) {
                    let is_removed = offering.record.is_removed();
                    *offering = offering
                        .with_origin(Origin::Fetched { is_in_downloads: false, is_removed });
                }
            }
            self.prune_fetched_collections(offerings);
            Ok(())
        })
    }

    /// Keeps a fetched collection while the list of downloads has it, or the library one of its files.
    pub(super) fn prune_fetched_collections(&self, offerings: &mut Vec<Arc<Offering>>) {
        offerings.retain_mut(|offering| {
            let (Origin::Fetched { is_in_downloads, is_removed }, Some(root)) =
                (offering.record.origin, offering.path())
            else {
                return true;
            };
            let is_shared = self.find_share(root).is_some();
            if !is_in_downloads {
                let mut paths =
                    offering.members().iter().flat_map(|member| self.list_own_paths(&member.hash));
                return is_shared && !is_removed && paths.any(|path| path.starts_with(root));
            }
            if is_removed && !is_shared {
                *offering =
                    offering.with_origin(Origin::Fetched { is_in_downloads, is_removed: false });
            }
            true
        });
    }
}
