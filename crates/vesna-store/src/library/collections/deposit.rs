//! The collections, catalogs and statements as a deposit sees them.

use std::path::PathBuf;
use std::sync::atomic::Ordering;

use vesna_proto::mirror::Catalog;
use vesna_proto::{ContentHash, FileInfo};

use super::content::EditionContent;
use super::offering::Offering;
use super::record::StoredEdition;
use super::storage::Ending;
use crate::library::{EntryState, Library};
use crate::{Collection, Edition, Error};

/// An edition of a collection or a catalog, or a statement.
pub(crate) struct DepositList {
    pub(crate) file: FileInfo,
    pub(crate) content: EditionContent,
    /// The directory of a collection.
    pub(crate) directory: Option<PathBuf>,
    /// Whether the user has made it. Only then does it have members.
    is_own: bool,
    /// The hashes that this edition had before withdrawals took files out of it.
    pub(crate) replaces: Vec<ContentHash>,
    pub(crate) state: ListState,
}

impl DepositList {
    pub(crate) fn is_own_collection(&self) -> bool {
        self.is_own && self.directory.is_some()
    }

    pub(crate) fn parse_collection(&self) -> Option<Collection> {
        Collection::parse(&self.content.to_vec()).ok()
    }

    /// Parses the files of the user's own collection, or the shards of a catalog.
    pub(crate) fn list_members(&self) -> Vec<ContentHash> {
        let members = match self.directory {
            _ if !self.is_own => None,
            Some(_) => (self.parse_collection())
                .map(|listed| listed.members.iter().map(|member| member.hash).collect()),
            None => list_shards(&self.content.to_vec()),
        };
        members.unwrap_or_default()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ListState {
    /// Each of its files is offered.
    Complete,
    /// One of its files is absent, renamed or changed.
    Incomplete,
    /// It names a withdrawn file or a hidden directory.
    Hidden,
}

impl Library {
    /// Returns every kept edition of the user's, the oldest of each title first, and the offered
    /// statements and fetched collections.
    pub(crate) fn list_deposit_lists(&self) -> Vec<DepositList> {
        let mut lists = Vec::new();
        for offering in self.get_offerings().iter() {
            if offering.is_own() {
                self.append_own_editions(offering, &mut lists);
            } else if self.is_offered(offering) {
                lists.extend(offering.files.iter().enumerate().map(|(index, served)| {
                    DepositList {
                        file: served.file.clone(),
                        content: match index {
                            0 => offering.record.edition.content.clone(),
                            _ => served.content[..].into(),
                        },
                        directory: offering.record.path.clone().filter(|_| index == 0),
                        is_own: false,
                        replaces: Vec::new(),
                        state: ListState::Complete,
                    }
                }));
            }
        }
        lists
    }

    /// Returns whether a file of the user's own collection `list` is offered now, but not at its path.
    pub(crate) fn has_moved_member(&self, list: &DepositList) -> bool {
        let Some(root) = list.directory.as_ref().filter(|_| list.is_own) else {
            return false;
        };
        let Some(listed) = list.parse_collection() else { return false };
        listed.members.iter().any(|member| {
            !self.is_complete(root, std::slice::from_ref(member))
                && self
                    .find_entry(&member.hash)
                    .is_some_and(|entry| entry.state == EntryState::Offered)
        })
    }

    fn append_own_editions(&self, offering: &Offering, lists: &mut Vec<DepositList>) {
        for (edition, listed) in offering.record.iter_editions().zip(offering.iter_collections()) {
            let state = match offering.path().zip(listed.as_deref()) {
                Some((root, listed)) if self.is_outdated(offering, root, listed) => {
                    ListState::Hidden
                }
                Some((root, listed)) if !self.is_complete(root, &listed.members) => {
                    ListState::Incomplete
                }
                _ => ListState::Complete,
            };
            let is_newest = edition.file.hash == offering.record.edition.file.hash;
            lists.push(DepositList {
                file: if is_newest { offering.files[0].file.clone() } else { edition.file.clone() },
                content: edition.content.clone(),
                directory: offering.record.path.clone(),
                is_own: true,
                replaces: edition.replaces.clone(),
                state,
            });
        }
    }

    /// Returns a number that changes with the stored lists. Their states change with
    /// [`Self::get_revision`] too.
    pub(crate) fn get_collections_revision(&self) -> u64 {
        self.collections.revision.load(Ordering::Acquire)
    }

    /// Sets whether a new edition keeps those before it, until [`Self::discard_editions_before`].
    pub fn keep_edition_history(&self, is_kept: bool) {
        self.collections.keeps_history.store(is_kept, Ordering::Relaxed);
    }

    /// Erases the editions before the one with `released_hash`, durably.
    pub fn discard_editions_before(&self, released_hash: &ContentHash) -> Result<(), Error> {
        self.update_offerings(Ending::Replaced, |offerings| {
            for offering in offerings {
                let is_released = |edition: &StoredEdition| edition.file.hash == *released_hash;
                let index = offering.record.iter_editions().position(is_released);
                if let Some(index @ 1..) = index {
                    let mut record = offering.record.clone();
                    record.earlier_editions.drain(..index);
                    *offering = Offering::new(record);
                }
            }
            Ok(())
        })
    }
}

fn list_shards(content: &[u8]) -> Option<Vec<ContentHash>> {
    let (_, body) = Edition::split_catalog(content)?;
    Some(Catalog::decode(body).ok()?.iter_part_hashes().collect())
}
