//! Takes back the user's editions that only a deposit has, or that the user has fetched and shared
//! again, so that a withdrawal and a redirect sign them again.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use vesna_proto::FileInfo;

use super::offering::Offering;
use super::record::{Origin, Record, StoredEdition};
use super::storage::{Ending, append_record};
use crate::library::Library;
use crate::{Announcement, Collection, EditionKind, Error, PublisherError};

impl Library {
    /// Returns the title of `file`, if that announces a collection under the user's current key.
    pub(crate) fn find_own_title(&self, file: &FileInfo) -> Option<String> {
        let Announcement { kind, key, title, .. } = Announcement::from_file(file)?;
        (kind == EditionKind::Files && self.publishers().get_own_key() == Some(key))
            .then_some(title)
    }

    /// Returns whether the user has a signed collection with the link of `title`.
    pub(crate) fn has_own_collection(&self, title: &str) -> bool {
        self.get_offerings().iter().any(|own| own.path().is_some() && own.is_edition_of(title))
    }

    /// Durably adds an earlier edition to the user's collection of `directory`, if that has a newer one.
    pub(crate) fn import_earlier_edition(
        &self,
        directory: &Path,
        file: FileInfo,
        content: &[u8],
    ) -> Result<(), Error> {
        let serial = Collection::parse(content)?.serial;
        self.update_offerings(Ending::Replaced, |offerings| {
            let is_target =
                |own: &&mut Arc<Offering>| own.is_own() && own.path() == Some(directory);
            if let Some(offering) = offerings.iter_mut().find(is_target)
                && let Some(index) = offering.find_edition_index(serial)
            {
                insert_edition(offering, Some(index), StoredEdition::new(file, content));
            }
            Ok(())
        })?;
        self.prune_collections()
    }

    /// Durably adds an edition to the user's collection with its link, or else to that of `directory`.
    /// It fails unless the user's current key has signed `content`.
    pub(crate) fn import_signed_edition(
        &self,
        directory: &Path,
        file: FileInfo,
        content: &[u8],
    ) -> Result<(), Error> {
        let Collection { title, publisher_key, serial, .. } = Collection::parse(content)?;
        if publisher_key.is_none() || publisher_key != self.publishers().get_own_key() {
            return Err(PublisherError::NoPublishingKey.into());
        }
        self.publishers().record_signed_serial(serial)?;
        let edition = StoredEdition::new(file, content);
        self.update_offerings(Ending::Replaced, |offerings| {
            let has_link = |own: &Arc<Offering>| own.path().is_some() && own.is_edition_of(&title);
            let has_path = |own: &Arc<Offering>| own.is_own() && own.path() == Some(directory);
            if let Some(offering) = offerings.iter_mut().find(|own| has_link(own)) {
                insert_edition(offering, offering.find_edition_index(serial), edition);
            } else if let Some(offering) = offerings.iter_mut().find(|own| has_path(own)) {
                // The directory has another title by now, which this edition must not replace.
                let last_index = offering.record.earlier_editions.len();
                let index = offering.find_edition_index(serial).unwrap_or(last_index);
                insert_edition(offering, Some(index), edition);
            } else {
                let mut record = Record::new(Some(directory), &title, edition);
                record.is_detached = self.list_enclosing_shares(directory).is_empty();
                append_record(offerings, record);
            }
            Ok(())
        })?;
        self.prune_collections()
    }

    /// Makes each offered, fetched collection that the user's key has signed the user's own, unless
    /// the user has another one with its link.
    pub(super) fn adopt_fetched_collections(
        &self,
        offerings: &mut [Arc<Offering>],
    ) -> Result<(), Error> {
        let own_key = self.publishers().get_own_key();
        for index in 0..offerings.len() {
            let fetched = offerings[index].clone();
            if let Some(edition) = fetched.announcement.as_ref().filter(|_| !fetched.is_own())
                && Some(edition.key) == own_key
                && self.is_shared(&fetched)
                && !offerings.iter().any(|own| own.is_edition_of(&edition.title))
            {
                self.publishers().record_signed_serial(edition.serial)?;
                // The title is public already.
                offerings[index] = fetched.with_origin(Origin::Own { is_title_approved: true });
            }
        }
        Ok(())
    }

    /// Returns whether the collection of `root` was adopted without a share, and not withdrawn since.
    pub(super) fn is_detached(&self, root: &Path) -> bool {
        self.get_offerings().iter().any(|own| own.record.is_detached && own.path() == Some(root))
    }

    /// Lets the withdrawal of `paths` cover the detached collections at and below them.
    pub(in crate::library) fn withdraw_detached_collections(
        &self,
        paths: &[PathBuf],
    ) -> Result<(), Error> {
        let is_covered = |root: &Path| paths.iter().any(|path| root.starts_with(path));
        self.update_offerings(Ending::Withdrawn, |offerings| {
            for own in offerings {
                if own.record.is_detached && own.path().is_some_and(is_covered) {
                    *own = Offering::new(Record { is_detached: false, ..own.record.clone() });
                }
            }
            Ok(())
        })
    }
}

impl Offering {
    /// Returns the index of the first edition that was made with `serial` or a later one.
    fn find_edition_index(&self, serial: u64) -> Option<usize> {
        self.record.iter_editions().zip(self.iter_collections()).position(|(edition, listed)| {
            listed.is_some_and(|listed| edition.original_serial.unwrap_or(listed.serial) >= serial)
        })
    }
}

/// Inserts `edition` at `index`, or else as the newest, unless `offering` has or has replaced it.
fn insert_edition(offering: &mut Arc<Offering>, index: Option<usize>, edition: StoredEdition) {
    let hash = edition.file.hash;
    let is_known = |kept: &StoredEdition| kept.file.hash == hash || kept.replaces.contains(&hash);
    if offering.record.iter_editions().any(is_known) {
        return;
    }
    let mut record = offering.record.clone();
    match index {
        Some(index) => record.earlier_editions.insert(index, edition),
        None => {
            record.earlier_editions = record.iter_editions().cloned().collect();
            record.edition = edition;
        }
    }
    *offering = Offering::new(record);
}
