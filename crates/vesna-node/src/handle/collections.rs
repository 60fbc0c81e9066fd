//! The commands on the user's own collections, and on publishers' keys.

use std::path::PathBuf;

use crate::error::check_path;
use crate::{Handle, OwnCollection, Publisher, PublisherKey, Reply};

impl Handle {
    /// Makes and offers the collection of the shared directory at the absolute `path`.
    pub fn create_collection(
        &self,
        path: PathBuf,
        title: Option<String>,
        is_signed: bool,
    ) -> Reply<OwnCollection> {
        self.query_library(move |library| {
            check_path(&path, "directory")?;
            Ok(library.create_collection(&path, title.as_deref(), is_signed)?)
        })
    }

    /// Returns the user's own collections, the newest last.
    pub fn list_collections(&self) -> Reply<Vec<OwnCollection>> {
        self.query_library(|library| Ok(library.list_collections()))
    }

    /// Stops offering the collection of the directory `path`. Its files stay shared.
    pub fn remove_collection(&self, path: PathBuf) -> Reply<()> {
        self.query_library(move |library| Ok(library.remove_collection(&path)?))
    }

    /// Returns the known publishers, and the user's own key if the user has signed a collection.
    pub fn list_publishers(&self) -> Reply<(Vec<Publisher>, Option<PublisherKey>)> {
        self.query_library(|library| {
            Ok((library.publishers().list_known(), library.publishers().get_own_key()))
        })
    }

    /// Marks what the key in `key_text` has signed as coming from the publisher `name`.
    pub fn add_publisher(&self, name: String, key_text: String) -> Reply<Publisher> {
        self.query_library(move |library| Ok(library.publishers().add_known(&name, &key_text)?))
    }

    /// Forgets the publisher `name`.
    pub fn remove_publisher(&self, name: String) -> Reply<()> {
        self.query_library(move |library| Ok(library.publishers().remove_known(&name)?))
    }
}
