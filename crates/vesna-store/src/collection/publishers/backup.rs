//! The part of a backup with the publishing key, and its merge with the key of a replaced state.

use serde::{Deserialize, Serialize};

use super::{Document, PUBLISHERS, Publishers};
use crate::directory::StateReader;
use crate::publisher_key::{PublisherKey, SigningKey};
use crate::{Announcement, DataDirectory, Error};

/// The publishing key and the known publishers.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct PublisherBackup(Option<Document>);

impl PublisherBackup {
    /// Reads it from a data directory.
    pub fn read(reader: &StateReader) -> Result<Self, Error> {
        reader.load(PUBLISHERS).map(Self)
    }

    /// Records that this backup has its own key, which a restored node therefore does not report.
    pub fn mark_key_saved(mut self) -> Self {
        let own_key = self.get_own_key();
        self.0.iter_mut().for_each(|document| document.backup_key = own_key);
        self
    }

    /// Returns the user's own key, if there is one.
    pub fn get_own_key(&self) -> Option<PublisherKey> {
        Some(SigningKey::from_seed(self.0.as_ref()?.own_seed.as_ref()?).public_key())
    }

    /// Erases the own key if `is_revoked` holds for it.
    pub fn erase_revoked_key(&mut self, is_revoked: impl Fn(PublisherKey) -> bool) {
        if self.get_own_key().is_some_and(is_revoked) {
            self.0.iter_mut().for_each(Document::erase_key);
        }
    }

    /// Merges `current`, a state of the same identity. The newer list of known publishers prevails.
    ///
    /// The key of `current` prevails if this has none, or if it is this key, a successor, or the
    /// target of a newer redirect of a common predecessor.
    pub fn merge(&mut self, current: &Self) {
        let Some(other) = &current.0 else { return };
        let own_key = self.get_own_key();
        let Some(own) = &mut self.0 else {
            self.0 = Some(other.clone());
            return;
        };
        if other.known_revision > own.known_revision {
            (own.known, own.known_revision) = (other.known.clone(), other.known_revision);
        }
        if other.own_seed.is_some()
            && own_key.is_none_or(|key| current.has_key(key) || has_newer_redirect(other, own))
        {
            let mut merged = other.clone();
            (merged.known, merged.known_revision) = (own.known.clone(), own.known_revision);
            if own.own_seed == other.own_seed {
                merged.last_serial = own.last_serial.max(other.last_serial);
                merged.backup_key = own_key;
                merged.is_exported |= own.is_exported;
            }
            *own = merged;
        }
    }

    /// Returns whether `current` has a key that was never exported, and that this neither has nor
    /// has redirected.
    pub fn lacks_only_key_of(&self, current: &Self) -> bool {
        current.0.as_ref().is_some_and(|document| !document.is_exported)
            && current.get_own_key().is_some_and(|key| !self.has_key(key))
    }

    /// Stores it durably in the newly created `directory`.
    pub fn restore(&self, directory: &DataDirectory) -> Result<(), Error> {
        self.0.as_ref().map_or(Ok(()), |document| directory.save(PUBLISHERS, document))
    }

    /// Returns whether `key` is the own key, or redirects to it.
    fn has_key(&self, key: PublisherKey) -> bool {
        let mut redirects = self.0.iter().flat_map(|document| &document.redirects);
        self.get_own_key() == Some(key) || redirects.any(|redirect| redirect.key == key)
    }
}

/// Returns whether `current` has the greater serial at the first key that `current` and `backup`
/// redirect differently. Listeners follow that redirect.
fn has_newer_redirect(current: &Document, backup: &Document) -> bool {
    let compare_serials = |redirect: &Announcement| {
        let other = backup.redirects.iter().find(|it| it.key == redirect.key && *it != redirect)?;
        Some(redirect.serial > other.serial)
    };
    current.redirects.iter().find_map(compare_serials).unwrap_or(false)
}

impl Publishers {
    /// Returns whether the user has a key that is in neither a backup nor a key file.
    pub fn has_unsaved_key(&self) -> bool {
        let document = self.document.get_snapshot();
        !document.is_exported
            && self.get_own_key().is_some_and(|key| Some(key) != document.backup_key)
    }

    /// Records that a backup with `key` is saved.
    pub fn confirm_backup(&self, key: PublisherKey) -> Result<(), Error> {
        self.document.update(|document| {
            if self.get_own_key() == Some(key) {
                document.backup_key = Some(key);
            }
            Ok(())
        })
    }
}

/// Like [`Publishers::confirm_backup`], for the stopped node in `directory`.
pub fn confirm_backup(directory: &DataDirectory, key: PublisherKey) -> Result<(), Error> {
    Publishers::load(directory)?.confirm_backup(key)
}
