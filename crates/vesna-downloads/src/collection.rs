//! An opened collection, in memory and as it is stored.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Not;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vesna_proto::ContentHash;

use crate::{Choices, Listing, Pending, Request};

/// Who has chosen the files of a collection, and so might use it to test which the node holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CollectionOrigin {
    /// Anyone. Its members are fetched even if the node holds them elsewhere, and are not offered.
    #[default]
    Stranger,
    /// A publisher whom the user knows. Its members are offered like any other download.
    KnownPublisher,
    /// A friend that has deposited it here. Its members may be copied from deposits, and from nothing else.
    Depositor,
    /// Anyone whose collection the mirror stores. Its members may be copied from the mirror alone.
    Catalog,
    /// The user. Its members may also be copied from the node's files.
    Local,
}

/// A [`SavedCollection`] in memory, where its selected files are its unfinished members.
pub(crate) struct Collection {
    pub(crate) request: Request,
    pub(crate) listing: Arc<Listing>,
    pub(crate) directory: PathBuf,
    pub(crate) first_member_id: u64,
    pub(crate) origin: CollectionOrigin,
    pub(crate) declined: BTreeSet<usize>,
    pub(crate) unlisted_declined: Vec<ContentHash>,
    pub(crate) never_selected: BTreeSet<usize>,
    pub(crate) prefetched: BTreeSet<ContentHash>,
    pub(crate) is_superseded: bool,
    pub(crate) needs_lookup: bool,
    pub(crate) is_cleared: bool,
    /// See [`SavedCollection::former_paths`].
    pub(crate) former_paths: BTreeSet<String>,
    /// See [`SavedCollection::replaced_ids`].
    pub(crate) replaced_ids: Vec<u64>,
    /// The indexes of the files under whose names the storage has last found other content.
    pub(crate) conflicts: Vec<usize>,
    /// As of its last refresh.
    pub(crate) member_count: usize,
}

impl Collection {
    /// Returns the collection and its selected files.
    pub(crate) fn from_saved(
        request: Request,
        saved: SavedCollection,
        listing: Arc<Listing>,
    ) -> (Self, BTreeMap<usize, Pending>) {
        let collection = Self {
            request,
            listing,
            directory: saved.directory,
            first_member_id: saved.first_member_id,
            origin: saved.origin,
            declined: saved.choices.declined,
            unlisted_declined: saved.choices.unlisted_declined,
            never_selected: saved.choices.never_selected,
            prefetched: saved.choices.prefetched,
            is_superseded: saved.is_superseded,
            needs_lookup: saved.needs_lookup,
            is_cleared: saved.is_cleared,
            former_paths: saved.former_paths,
            replaced_ids: saved.replaced_ids,
            conflicts: Vec::new(),
            member_count: 0,
        };
        (collection, saved.choices.selected)
    }

    pub(crate) fn to_saved(&self, choices: Choices) -> SavedCollection {
        SavedCollection {
            directory: self.directory.clone(),
            first_member_id: self.first_member_id,
            origin: self.origin,
            choices,
            is_superseded: self.is_superseded,
            needs_lookup: self.needs_lookup,
            is_cleared: self.is_cleared,
            former_paths: self.former_paths.clone(),
            replaced_ids: self.replaced_ids.clone(),
        }
    }

    pub(crate) fn get_member_id(&self, index: usize) -> u64 {
        self.first_member_id + index as u64
    }
}

/// What the request for a collection stores once the collection has arrived.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct SavedCollection {
    /// Where its files are saved.
    #[serde(with = "crate::path_format")]
    pub directory: PathBuf,
    /// The ID of the first listed file. The others follow.
    pub first_member_id: u64,
    /// Who has chosen the files.
    pub origin: CollectionOrigin,
    /// The selected and the declined files.
    pub choices: Choices,
    /// Whether the node has opened an edition with a higher serial.
    #[serde(skip_serializing_if = "Not::not")]
    pub is_superseded: bool,
    /// Whether no lookup of its stable link has been completed and stored since it was opened.
    #[serde(skip_serializing_if = "Not::not")]
    pub needs_lookup: bool,
    /// Whether the user has taken it off the list. It stays while one of its files does.
    #[serde(skip_serializing_if = "Not::not")]
    pub is_cleared: bool,
    /// The relative paths of the files that a signed edition has changed, until they are renamed.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub former_paths: BTreeSet<String>,
    /// The IDs of the requests whose directory it has taken over, the latest first. A client may
    /// still wait for one of them.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub replaced_ids: Vec<u64>,
}

/// What the name of a collection's directory gains in that of its retracted files.
pub const RETRACTED_SUFFIX: &str = " (retracted)";

/// Returns where the retracted files of the collection in `directory` are kept.
pub fn get_retracted_directory(directory: &Path) -> PathBuf {
    let mut name = directory.file_name().unwrap_or_default().to_owned();
    name.push(RETRACTED_SUFFIX);
    directory.with_file_name(name)
}

impl Collection {
    /// Anyone can make an update of an unsigned collection, so that renames nothing.
    pub(crate) fn is_signed(&self) -> bool {
        self.listing.publisher_key.is_some()
    }
}
