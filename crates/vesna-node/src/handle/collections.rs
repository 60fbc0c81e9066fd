//! The commands on the user's own collections, and on publishers' keys.

use std::path::PathBuf;

use zeroize::Zeroizing;

use crate::error::check_absolute_path;
use crate::{Announcement, Handle, KnownPublisher, OwnCollection, PublisherKey, Reply};

impl Handle {
    /// Makes and offers the collection of the shared directory at the absolute `path`. With
    /// `accepts_pending`, it first accepts the pending files there.
    pub fn create_collection(
        &self,
        path: PathBuf,
        title: Option<String>,
        is_signed: bool,
        accepts_pending: bool,
    ) -> Reply<OwnCollection> {
        self.run_procedure(move |handle| {
            check_absolute_path(&path, "directory")?;
            let library = handle.get_library_for_edition()?;
            if accepts_pending {
                Ok(library.create_collection(&path, title.as_deref(), is_signed)?)
            } else {
                Ok(library.publish_collection(&path, title.as_deref(), is_signed)?)
            }
        })
    }

    /// Fails if [`Self::create_collection`] would refuse `title`. It accepts no file.
    pub fn check_collection(
        &self,
        path: PathBuf,
        title: Option<String>,
        is_signed: bool,
    ) -> Reply<()> {
        self.run_procedure(move |handle| {
            check_absolute_path(&path, "directory")?;
            Ok(handle.get_library().wait()?.check_collection(&path, title.as_deref(), is_signed)?)
        })
    }

    /// Returns the title that the collection of the directory `path` gets if none is given.
    pub fn get_default_title(&self, path: PathBuf) -> Reply<String> {
        self.query_library(move |library| Ok(library.get_default_title(&path)))
    }

    /// Returns the collections of the shared directories, the newest last.
    pub fn list_collections(&self) -> Reply<Vec<OwnCollection>> {
        self.query_library(|library| Ok(library.list_collections()))
    }

    /// Stops offering the collection of the directory `path`. Its files stay shared.
    pub fn remove_collection(&self, path: PathBuf) -> Reply<()> {
        self.change_library(move |library| Ok(library.remove_collection(&path)?))
    }

    /// Returns the known publishers, and the user's own key if the user has signed a collection.
    pub fn list_publishers(&self) -> Reply<(Vec<KnownPublisher>, Option<PublisherKey>)> {
        self.query_library(|library| {
            Ok((library.publishers().list_known(), library.publishers().get_own_key()))
        })
    }

    /// Marks what the key in `key_text` has signed as coming from the publisher `name`.
    pub fn add_publisher(&self, name: String, key_text: String) -> Reply<KnownPublisher> {
        self.query_library(move |library| Ok(library.publishers().add_known(&name, &key_text)?))
    }

    /// Removes the publisher `name`.
    pub fn remove_publisher(&self, name: String) -> Reply<()> {
        self.query_library(move |library| Ok(library.publishers().remove_known(&name)?))
    }

    /// Returns the user's publishing key, and a file with its secret, encrypted under `passphrase`.
    pub fn export_publishing_key(
        &self,
        passphrase: Zeroizing<String>,
    ) -> Reply<(PublisherKey, Vec<u8>)> {
        self.query_library(move |library| Ok(library.publishers().export_key(&passphrase)?))
    }

    /// Records that the exported file of `key` is saved, so that a redirect may erase that key.
    pub fn confirm_key_export(&self, key: PublisherKey) -> Reply<()> {
        self.query_library(move |library| Ok(library.publishers().confirm_export(key)?))
    }

    /// Makes the key in the file `content` the user's own, and returns it. Another one is erased
    /// only if `replaces_key` is set.
    pub fn import_publishing_key(
        &self,
        content: Vec<u8>,
        passphrase: Zeroizing<String>,
        replaces_key: bool,
    ) -> Reply<PublisherKey> {
        self.query_library(move |library| {
            Ok(library.publishers().import_key(&content, &passphrase, replaces_key)?)
        })
    }

    /// Passes the links of the user's key to the key in `target_text`, or else to a new key that
    /// replaces it. Returns the target.
    pub fn redirect_publishing_key(&self, target_text: Option<String>) -> Reply<PublisherKey> {
        self.run_procedure(move |handle| {
            let target = target_text.map(|text| text.parse()).transpose()?;
            // The lookup would tell a depositor's entry who has the key.
            if let Some(link) =
                handle.query_library(|library| Ok(library.find_moved_key_link())).wait()?
                && handle.get_deposit_status().wait()?.own.is_none()
            {
                handle.resolve_link(link).wait()?;
            }
            handle.get_catalogs()?.record_former_key()?;
            handle.query_library(move |library| Ok(library.redirect_key(target)?)).wait()
        })
    }

    /// Returns the revocation of the user's key, which has no effect until it is published.
    pub fn sign_revocation(&self) -> Reply<Announcement> {
        self.query_library(|library| Ok(library.sign_revocation()?))
    }

    /// Returns the first of the user's former keys that redirect to the present one. The links have it.
    pub fn find_root_key(&self) -> Reply<Option<PublisherKey>> {
        self.query_library(|library| Ok(library.find_root_key()))
    }

    /// Offers `revocation`. If it is of the user's key, that key and its editions are erased.
    pub fn publish_revocation(&self, revocation: Announcement) -> Reply<()> {
        self.query_library(|library| Ok(library.publish_revocation(revocation)?))
    }
}
