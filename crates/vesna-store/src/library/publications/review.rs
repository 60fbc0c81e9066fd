//! The flagged metadata values that the user has accepted for each programme.

use std::io::ErrorKind;
use std::path::Path;

use vesna_proto::MAX_FILE_SIZE;

use crate::error::{IoResultExt, PublicationError};
use crate::library::cache::{DESCRIPTION_VERSION, ScannedFile};
use crate::library::file_stat::FileStat;
use crate::library::keyed_hash::KeyedHash;
use crate::library::state::ACCEPTED_VALUES;
use crate::library::tags::{AudioSearch, TagReader};
use crate::library::{Disclosure, Library};
use crate::{Changeset, Error};

/// A programme's values that are remembered, the most recently used ones.
const MAX_VALUE_COUNT: usize = 100;

/// What `publish` has read of a file.
pub(super) struct Review {
    pub(super) file: ScannedFile,
    /// The flagged metadata that was not accepted for the programme before.
    pub(super) disclosures: Vec<Disclosure>,
    programme: KeyedHash,
    /// The flagged metadata that can be recognized in another file.
    values: Vec<KeyedHash>,
}

impl Library {
    /// Reads the hash and the metadata of one version of `path`, an episode in `directory`.
    pub(super) fn review_file(&self, path: &Path, directory: &Path) -> Result<Review, Error> {
        let changed_error = || PublicationError::PublicationChanged { path: path.to_owned() };
        let mut file = match self.read_named_file(path) {
            Err(error) if error.kind() == ErrorKind::ResourceBusy => {
                return Err(changed_error().into());
            }
            result => result.add_context("read", path)?,
        };
        let is_stopping = || self.schedule.is_stopping();
        let metadata =
            TagReader::default().read_metadata(path, file.stat, AudioSearch::Whole, is_stopping);
        if !(1..=MAX_FILE_SIZE).contains(&file.stat.size)
            || FileStat::read(path).map(|new| new.state()) != Some(file.stat.state())
        {
            return Err(changed_error().into());
        }
        let (tags, mut disclosures) = metadata.add_context("read", path)?;
        file.tags = tags;
        file.needs_review = disclosures.iter().any(Disclosure::needs_review);
        file.description_version = DESCRIPTION_VERSION;
        let hash = file.hash();
        let key = self.get_rules().key;
        let programme = key.hash_path(directory);
        let accepted = self.directory.get_row(ACCEPTED_VALUES, &programme)?.unwrap_or_default();
        let to_value = |disclosure: &Disclosure| Some(key.hash_content(&disclosure.digest?));
        disclosures.retain(Disclosure::needs_review);
        let values = disclosures.iter().filter_map(to_value).collect();
        // The user has seen the metadata of the same content, whether or not it has a digest.
        let rules = self.get_rules();
        let is_known = rules.publications.iter().any(|own| own.hash == hash)
            || self.find_entry(&hash).is_some();
        disclosures.retain(|own| {
            !is_known && to_value(own).is_none_or(|value| !accepted.contains(&value))
        });
        Ok(Review { file, disclosures, programme, values })
    }

    pub(super) fn store_accepted_values(
        &self,
        review: Review,
        changes: &mut Changeset,
    ) -> Result<(), Error> {
        let Review { programme, mut values, .. } = review;
        let mut earlier = self.directory.get_row(ACCEPTED_VALUES, &programme)?.unwrap_or_default();
        earlier.retain(|value| !values.contains(value));
        values.extend(earlier);
        values.truncate(MAX_VALUE_COUNT);
        changes.set(ACCEPTED_VALUES, &programme, Some(&values).filter(|all| !all.is_empty()));
        Ok(())
    }
}

/// Adds the deletion of what was accepted for the programme of `directory` to `changes`.
pub(in crate::library) fn erase_accepted_values(
    library: &Library,
    directory: &Path,
    changes: &mut Changeset,
) {
    changes.delete(ACCEPTED_VALUES, &library.get_rules().key.hash_path(directory));
}
