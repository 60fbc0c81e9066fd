//! The user's own publishing key with its serials, and the keys of the publishers that the user
//! knows.
//!
//! A serial must not show when its publisher was online, and must grow although the publisher may
//! be restored from an old backup. So it counts up from the start of the current day, in
//! milliseconds since 1970. Only the first one after the key has moved to another directory is the
//! exact time, which outranks whatever the former directory signed on that day.

mod backup;

use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::SystemTime;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;
use zeroize::{Zeroize, Zeroizing};

pub use self::backup::{PublisherBackup, confirm_backup};
use super::resolution::MAX_KEY_COUNT;
use super::{Announcement, Edition};
use crate::cipher::generate_bytes;
use crate::directory::{self, SharedDocument};
use crate::error::IoResultExt;
use crate::publisher_key::{PublisherError, PublisherKey, SigningKey};
use crate::{DataDirectory, DocumentFormat, Error, IDENTITY};

/// The document with the user's publishing key and the known publishers. Version 1 has no serial,
/// and its keys have no checksum.
pub const PUBLISHERS: DocumentFormat = DocumentFormat::new(directory::PUBLISHERS, &[Some]);

/// In characters.
const MAX_NAME_LEN: usize = 64;

const MINUTE_MS: u64 = 60 * 1000;
const DAY_MS: u64 = 24 * 60 * MINUTE_MS;

/// The name of an empty document, whose file is created anew for each serial.
const SERIAL_MARKER: &str = "serial-marker";

/// Starts the plaintext of a key file, which is sealed like a backup. The seed follows, and then
/// the redirects to its key as JSON. The last serial follows as a JSON number if it is in the future.
const KEY_FILE_HEADER: &[u8] = b"vesna publishing key 1";

/// A publisher whose collections are marked as verified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownPublisher {
    /// The name that the user gave. It never leaves the node.
    pub name: String,
    /// The key.
    pub key: PublisherKey,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Document {
    /// Drawn when the user first signs.
    own_seed: Option<[u8; 32]>,
    /// Whether `own_seed` is also in a key file.
    #[serde(default)]
    is_exported: bool,
    /// The own key at the time of the last backup.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    backup_key: Option<PublisherKey>,
    #[serde(default)]
    last_serial: u64,
    /// When the identity's file was created in the directory that signed `last_serial`. A restored
    /// or copied directory has another time.
    directory_created_at: Option<SystemTime>,
    /// When the file of [`SERIAL_MARKER`] was created for `last_serial`. It has another time if older
    /// files were restored over those of this directory.
    #[serde(default)]
    marker_created_at: Option<SystemTime>,
    /// The redirects that lead from the key of the user's links to `own_seed`, in order. They are
    /// here so that a backup has them.
    #[serde(default)]
    redirects: Vec<Announcement>,
    /// The key that replaces `own_seed` once the library has stored its redirect.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    next_key: Option<NextKey>,
    known: Vec<KnownPublisher>,
    /// The number of changes to `known`, by which a restore chooses the newer of two lists.
    #[serde(default)]
    known_revision: u64,
}

impl Document {
    fn erase_key(&mut self) {
        self.own_seed.zeroize();
        self.redirects.clear();
        self.next_key = None;
        self.backup_key = None;
        // A serial that continued the old key's would link the two.
        (self.is_exported, self.last_serial) = (false, 0);
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct NextKey {
    seed: [u8; 32],
    /// The serial with which it has signed the user's editions again.
    serial: u64,
    redirect: Announcement,
}

impl Drop for NextKey {
    fn drop(&mut self) {
        self.seed.zeroize();
    }
}

impl Drop for Document {
    fn drop(&mut self) {
        self.own_seed.zeroize();
    }
}

/// The user's key, and a serial that it has never signed.
pub(crate) struct Signer {
    pub(crate) key: SigningKey,
    pub(crate) serial: u64,
}

/// The stored keys. Every change is durable before its method returns.
pub struct Publishers {
    directory: DataDirectory,
    identity_path: PathBuf,
    document: SharedDocument<Document>,
    /// The user's public key in a version of the document, since the event loop asks for it.
    cached_key: Mutex<(Weak<Document>, Option<PublisherKey>)>,
}

/// Gives the stopped node of a test network in `directory` the publishing key of `seed`.
pub fn provision_signing_key(directory: &DataDirectory, seed: [u8; 32]) -> Result<(), Error> {
    let publishers = Publishers::load(directory)?;
    publishers.document.update(|document| {
        document.own_seed = Some(seed);
        document.directory_created_at = publishers.read_creation_time();
        Ok(())
    })
}

/// Records that `target`, an encrypted copy that is about to replace `source`, is the same
/// directory, although its identity's file is new.
pub(crate) fn keep_signing_directory(
    source: &DataDirectory,
    target: &DataDirectory,
) -> Result<(), Error> {
    if Publishers::load(source)?.has_key_moved() {
        return Ok(());
    }
    let publishers = Publishers::load(target)?;
    publishers.document.update(|document| {
        document.marker_created_at = publishers.read_marker_time();
        document.directory_created_at = publishers.read_creation_time();
        Ok(())
    })
}

impl Publishers {
    pub(crate) fn load(directory: &DataDirectory) -> Result<Self, Error> {
        let document = SharedDocument::load(directory, PUBLISHERS)?;
        Ok(Self {
            directory: directory.clone(),
            identity_path: directory.get_file_path(IDENTITY),
            document,
            cached_key: Mutex::default(),
        })
    }

    /// Returns the known publishers, in the order in which they were added.
    pub fn list_known(&self) -> Vec<KnownPublisher> {
        self.document.get_snapshot().known.clone()
    }

    /// Returns the name under which the user knows `key`.
    pub fn find_name(&self, key: &PublisherKey) -> Option<String> {
        let document = self.document.get_snapshot();
        Some(document.known.iter().find(|publisher| publisher.key == *key)?.name.clone())
    }

    /// Adds the key in `key_text` as `name`. Neither may belong to another publisher.
    pub fn add_known(&self, name: &str, key_text: &str) -> Result<KnownPublisher, Error> {
        let publisher = KnownPublisher { name: name.trim().to_owned(), key: key_text.parse()? };
        let name_len = publisher.name.chars().count();
        if !(1..=MAX_NAME_LEN).contains(&name_len) || publisher.name.contains(char::is_control) {
            return Err(PublisherError::InvalidPublisherName { max_len: MAX_NAME_LEN }.into());
        }
        self.document.update(|document| {
            let is_similar = |known: &&KnownPublisher| {
                known.name.nfc().eq(publisher.name.nfc()) || known.key == publisher.key
            };
            match document.known.iter().find(is_similar).cloned() {
                None => {
                    document.known.push(publisher.clone());
                    document.known_revision += 1;
                }
                Some(known) if known == publisher => {}
                Some(KnownPublisher { name, .. }) => {
                    return Err(PublisherError::PublisherExists { name }.into());
                }
            }
            Ok(publisher)
        })
    }

    /// Removes the publisher `name`.
    pub fn remove_known(&self, name: &str) -> Result<(), Error> {
        self.document.update(|document| {
            let index = (document.known.iter().position(|known| known.name == name.trim()))
                .or_else(|| {
                    document.known.iter().position(|known| known.name.nfc().eq(name.trim().nfc()))
                })
                .ok_or_else(|| PublisherError::UnknownPublisher { name: name.to_owned() })?;
            document.known.remove(index);
            document.known_revision += 1;
            Ok(())
        })
    }

    /// Returns the user's own key, if the user has one.
    pub fn get_own_key(&self) -> Option<PublisherKey> {
        let document = self.document.get_snapshot();
        let mut cached_key = self.cached_key.lock();
        if !Weak::ptr_eq(&cached_key.0, &Arc::downgrade(&document)) {
            let key =
                document.own_seed.as_ref().map(|seed| SigningKey::from_seed(seed).public_key());
            *cached_key = (Arc::downgrade(&document), key);
        }
        cached_key.1
    }

    /// Returns the user's key, and a file with its secret alone, encrypted under `passphrase`.
    pub fn export_key(&self, passphrase: &str) -> Result<(PublisherKey, Vec<u8>), Error> {
        let document = self.document.get_snapshot();
        let seed = document.own_seed.as_ref().ok_or(PublisherError::NoPublishingKey)?;
        let mut json = serde_json::to_vec(&document.redirects).unwrap_or_default();
        // Earlier releases read no serial, so it is left out if the importer's clock outranks it.
        if is_future_serial(document.last_serial, SystemTime::now()) {
            json.extend(document.last_serial.to_string().bytes());
        }
        let plaintext = Zeroizing::new([KEY_FILE_HEADER, seed, &json].concat());
        let content = crate::seal_archive(&plaintext, passphrase, &self.identity_path)?;
        Ok((SigningKey::from_seed(seed).public_key(), content))
    }

    /// Records that the exported file of the user's `key` is saved, so that a redirect may erase it.
    pub fn confirm_export(&self, key: PublisherKey) -> Result<(), Error> {
        self.document.update(|document| {
            if self.get_own_key() != Some(key) {
                return Err(PublisherError::PublishingKeyExists.into());
            }
            document.is_exported = true;
            Ok(())
        })
    }

    /// Makes the key in the file `content` the user's own. Another one is erased only if
    /// `replaces_key` is set.
    pub fn import_key(
        &self,
        content: &[u8],
        passphrase: &str,
        replaces_key: bool,
    ) -> Result<PublisherKey, Error> {
        let plaintext = match crate::unseal_archive(content, passphrase, Path::new("")) {
            Err(Error::Damaged { .. }) => return Err(PublisherError::InvalidKeyFile.into()),
            result => result?,
        };
        let (seed, (redirects, last_serial)) = (plaintext.strip_prefix(KEY_FILE_HEADER))
            .and_then(|rest| rest.split_first_chunk())
            .and_then(|(seed, json)| Some((seed, parse_key_metadata(json)?)))
            .ok_or(PublisherError::InvalidKeyFile)?;
        self.document.update(|document| {
            if document.own_seed.replace(*seed).is_some_and(|old| old != *seed) && !replaces_key {
                return Err(PublisherError::PublishingKeyExists.into());
            }
            (document.is_exported, document.directory_created_at) = (true, None);
            (document.redirects, document.next_key) = (redirects, None);
            document.last_serial = document.last_serial.max(last_serial);
            Ok(SigningKey::from_seed(seed).public_key())
        })
    }

    pub(crate) fn get_signing_key(&self) -> Result<SigningKey, PublisherError> {
        let document = self.document.get_snapshot();
        document.own_seed.as_ref().map(SigningKey::from_seed).ok_or(PublisherError::NoPublishingKey)
    }

    /// Returns whether another directory may have signed with the key since this one last did.
    pub(crate) fn has_key_moved(&self) -> bool {
        let document = self.document.get_snapshot();
        document.directory_created_at != self.read_creation_time()
            || document.marker_created_at.is_some_and(|time| Some(time) != self.read_marker_time())
    }

    pub(crate) fn list_redirects(&self) -> Vec<Announcement> {
        self.document.get_snapshot().redirects.clone()
    }

    /// Returns whether `key` is the user's, or was before a redirect.
    pub(crate) fn has_used_key(&self, key: PublisherKey) -> bool {
        let document = self.document.get_snapshot();
        document.redirects.iter().any(|redirect| redirect.key == key)
            || self.get_own_key() == Some(key)
    }

    /// Stores a new key beside the user's, which is that of `old_signer`. Returns the redirect to it,
    /// and its first signer. Nothing else changes before [`Self::activate_next_key`].
    pub(crate) fn prepare_next_key(
        &self,
        old_signer: &Signer,
        now: SystemTime,
    ) -> Result<(Edition, Signer), Error> {
        let seed = SigningKey::derive_seed(self.generate_seed()?);
        let (key, serial) = (SigningKey::from_seed(&seed), self.compute_clock_serial(now).max(1));
        let redirect = Edition::sign_redirect(&old_signer.key, old_signer.serial, key.public_key());
        self.document.update(|document| {
            if !document.is_exported {
                return Err(PublisherError::KeyNotExported.into());
            }
            if document.redirects.len() + 1 >= MAX_KEY_COUNT {
                return Err(PublisherError::TooManyRedirects.into());
            }
            document.next_key =
                Some(NextKey { seed, serial, redirect: redirect.announcement.clone() });
            Ok((redirect, Signer { key, serial }))
        })
    }

    /// Replaces the user's key by the prepared one if `is_stored` holds for the redirect to it, and
    /// returns that key then.
    pub(crate) fn activate_next_key(
        &self,
        is_stored: impl Fn(&Announcement) -> bool,
    ) -> Result<Option<PublisherKey>, Error> {
        let next_key = self.document.get_snapshot().next_key.clone();
        let Some(next) = next_key.filter(|next| is_stored(&next.redirect)) else { return Ok(None) };
        // The transaction with the redirect may have filled the disk.
        self.directory.write_with_reserve(|| {
            self.document.update(|document| {
                (document.own_seed, document.last_serial) = (Some(next.seed), next.serial);
                (document.is_exported, document.next_key) = (false, None);
                document.redirects.push(next.redirect.clone());
                Ok(())
            })
        })?;
        Ok(self.get_own_key())
    }

    /// Erases the user's key. The next signature draws a new one.
    pub(crate) fn erase_key(&self) -> Result<(), Error> {
        self.document.update(|document| {
            document.erase_key();
            Ok(())
        })
    }

    /// Returns the user's key, which it draws if there is none, and a new serial above `min_serial`.
    pub(crate) fn reserve_serial(&self, now: SystemTime, min_serial: u64) -> Result<Signer, Error> {
        let (new_seed, clock_serial) = (self.generate_seed()?, self.compute_clock_serial(now));
        let signer = self.document.update(|document| {
            // The clock cannot outrank what another directory has signed after a future serial.
            let increment =
                match self.has_key_moved() && is_future_serial(document.last_serial, now) {
                    true => (to_unix_ms(now) / MINUTE_MS).max(1),
                    false => 1,
                };
            document.last_serial = document.last_serial.saturating_add(increment).max(clock_serial);
            document.directory_created_at = self.read_creation_time();
            document.marker_created_at = None;
            let seed = document.own_seed.get_or_insert_with(|| SigningKey::derive_seed(new_seed));
            let key = SigningKey::from_seed(seed);
            Ok(Signer { key, serial: document.last_serial.max(min_serial.saturating_add(1)) })
        })?;
        // No time is recorded meanwhile, or a crash would make the next serial show the time of day.
        self.directory.save(SERIAL_MARKER, &())?;
        self.document.update(|document| {
            document.marker_created_at = self.read_marker_time();
            Ok(signer)
        })
    }

    /// Makes each later serial exceed `serial`, which a later state of this node has signed.
    pub(crate) fn record_signed_serial(&self, serial: u64) -> Result<(), Error> {
        self.document.update(|document| {
            document.last_serial = document.last_serial.max(serial);
            Ok(())
        })
    }

    /// Like [`Self::reserve_serial`], for a redirect after the one with `min_serial`. It ignores the
    /// future serial of an edition, which would outrank the next redirect from the exported key.
    pub(crate) fn reserve_redirect_serial(
        &self,
        now: SystemTime,
        min_serial: u64,
    ) -> Result<Signer, Error> {
        let clock_serial = self.compute_clock_serial(now);
        let mut signer = self.reserve_serial(now, min_serial)?;
        if is_future_serial(signer.serial, now) && !is_future_serial(min_serial, now) {
            signer.serial = clock_serial.max(min_serial + 1);
        }
        Ok(signer)
    }

    /// Returns the start of the day of `now`, or its time if the key has moved.
    fn compute_clock_serial(&self, now: SystemTime) -> u64 {
        let now_ms = to_unix_ms(now);
        match self.get_own_key().is_some() && self.has_key_moved() {
            true => now_ms,
            false => now_ms - now_ms % DAY_MS,
        }
    }

    fn generate_seed(&self) -> Result<[u8; 32], Error> {
        generate_bytes().add_context("create a key beside", &self.identity_path)
    }

    fn read_creation_time(&self) -> Option<SystemTime> {
        read_file_creation_time(&self.identity_path)
    }

    fn read_marker_time(&self) -> Option<SystemTime> {
        read_file_creation_time(&self.directory.get_file_path(SERIAL_MARKER))
    }
}

fn read_file_creation_time(path: &Path) -> Option<SystemTime> {
    let metadata = path.metadata().ok()?;
    metadata.created().or_else(|_| metadata.modified()).ok()
}

fn to_unix_ms(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

/// Returns whether `serial` is from a clock that was over a day ahead of the one that shows `now`.
fn is_future_serial(serial: u64, now: SystemTime) -> bool {
    serial > to_unix_ms(now) + DAY_MS
}

/// Returns the redirects and the last serial, or 0, from the end of a key file.
fn parse_key_metadata(json: &[u8]) -> Option<(Vec<Announcement>, u64)> {
    let mut values = serde_json::Deserializer::from_slice(json).into_iter();
    let redirects = values.next()?.ok()?;
    match &json[values.byte_offset()..] {
        [] => Some((redirects, 0)),
        rest => Some((redirects, serde_json::from_slice(rest).ok()?)),
    }
}
