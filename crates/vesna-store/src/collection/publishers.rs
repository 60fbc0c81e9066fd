//! The user's own publishing key, and the keys of the publishers that the user knows.

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use zeroize::Zeroize;

use super::{PublisherKey, SigningKey};
use crate::directory::generate_bytes;
use crate::error::IoResultExt;
use crate::{DataDirectory, Error, PUBLISHERS};

/// In characters.
const MAX_NAME_LEN: usize = 64;

/// A publisher whose collections are marked as verified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Publisher {
    /// The name that the user gave. It never leaves the node.
    pub name: String,
    /// The key.
    pub key: PublisherKey,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Document {
    /// Drawn when the user first signs a collection.
    own_seed: Option<[u8; 32]>,
    known: Vec<Publisher>,
}

impl Drop for Document {
    fn drop(&mut self) {
        self.own_seed.zeroize();
    }
}

/// The stored keys. Every change is durable before its method returns.
pub struct Publishers {
    directory: DataDirectory,
    document: Mutex<Document>,
}

impl Publishers {
    pub(crate) fn load(directory: DataDirectory) -> Result<Self, Error> {
        let document = Mutex::new(directory.load(PUBLISHERS)?.unwrap_or_default());
        Ok(Self { directory, document })
    }

    /// Returns the known publishers, in the order in which they were added.
    pub fn list_known(&self) -> Vec<Publisher> {
        self.document.lock().known.clone()
    }

    /// Returns the name under which the user knows `key`.
    pub fn find_name(&self, key: &PublisherKey) -> Option<String> {
        let document = self.document.lock();
        Some(document.known.iter().find(|publisher| publisher.key == *key)?.name.clone())
    }

    /// Adds the key in `key_text` as `name`. Neither may belong to another publisher.
    pub fn add_known(&self, name: &str, key_text: &str) -> Result<Publisher, Error> {
        let publisher = Publisher { name: name.trim().to_owned(), key: key_text.parse()? };
        let name_len = publisher.name.chars().count();
        if !(1..=MAX_NAME_LEN).contains(&name_len) || publisher.name.contains(char::is_control) {
            return Err(Error::InvalidPublisherName { max_len: MAX_NAME_LEN });
        }
        self.update_document(|document| {
            let is_similar =
                |known: &&Publisher| known.name == publisher.name || known.key == publisher.key;
            match document.known.iter().find(is_similar) {
                None => document.known.push(publisher.clone()),
                Some(known) if *known == publisher => {}
                Some(known) => return Err(Error::PublisherExists { name: known.name.clone() }),
            }
            Ok(publisher)
        })
    }

    /// Forgets the publisher `name`.
    pub fn remove_known(&self, name: &str) -> Result<(), Error> {
        self.update_document(|document| {
            let index = document.known.iter().position(|known| known.name == name.trim());
            document
                .known
                .remove(index.ok_or_else(|| Error::UnknownPublisher { name: name.to_owned() })?);
            Ok(())
        })
    }

    /// Returns the user's own key, if the user has ever signed a collection.
    pub fn get_own_key(&self) -> Option<PublisherKey> {
        self.document.lock().own_seed.as_ref().map(|seed| SigningKey::from_seed(seed).public_key())
    }

    /// Returns the user's secret key, and draws it if there is none yet.
    pub(crate) fn get_or_create_signing_key(&self) -> Result<SigningKey, Error> {
        let new_seed = generate_bytes().add_context("create a key in", self.directory.path())?;
        self.update_document(|document| {
            Ok(SigningKey::from_seed(document.own_seed.get_or_insert(new_seed)))
        })
    }

    fn update_document<T>(
        &self,
        change: impl FnOnce(&mut Document) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let mut current = self.document.lock();
        let mut changed = current.clone();
        let result = change(&mut changed)?;
        self.directory.save(PUBLISHERS, &changed)?;
        *current = changed;
        Ok(result)
    }
}
