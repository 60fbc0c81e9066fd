//! The collections and editions that the library holds, and their offers.
//!
//! A collection belongs to a directory: the user made it there, or fetched it into it. It is offered
//! while one of its files is. A catalog or a statement has no directory, and is always offered.

mod backup;
mod creation;
mod deposit;
mod fetched;
mod following;
mod member_paths;
mod offering;
mod sealing;
mod signing;

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use vesna_proto::deposit::Removal;
use vesna_proto::tree;
use vesna_proto::{ContentHash, FileInfo, Locator, ReadError, Term};

pub(super) use self::backup::StatementBackup;
pub(crate) use self::deposit::is_successor;
pub use self::following::Follow;
use self::following::KnownEditions;
use self::offering::{Offering, Record, ServedFile};
use super::{Library, Omission, OmissionReason, rules};
use crate::directory::SharedDocument;
use crate::{CollectionClaim, DataDirectory, DocumentFormat, Error, Event, Publishers, Resolution};

/// Version 1 has only collections that the user made.
const FORMAT: DocumentFormat = DocumentFormat::new("collections", &[Some]);

const MAX_OMISSION_COUNT: usize = 10;

/// A collection of a shared directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnCollection {
    /// The directory that it lists.
    #[serde(serialize_with = "super::paths::serialize_path_lossily")]
    pub path: PathBuf,
    /// The title.
    pub title: String,
    /// The name under which it is offered.
    pub name: String,
    /// The hash of the collection itself, for its link.
    pub hash: ContentHash,
    /// The totals, and the key that signed it.
    #[serde(flatten)]
    pub claim: CollectionClaim,
    /// Whether it is offered.
    pub state: CollectionState,
    /// Whether somebody else made it, and the user has fetched and shared it.
    pub is_fetched: bool,
    /// The first files in the directory that it cannot list until the user or the disk acts.
    pub omissions: Vec<Omission>,
}

/// Whether an [`OwnCollection`] is offered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CollectionState {
    /// It is, and so is each of its files.
    Offered,
    /// It is, but one of its files is absent, renamed or changed.
    Incomplete,
    /// Not while none of its files is offered, or its directory is not shared.
    Suspended,
    /// Not until it is made again or that file is offered again, because it named a withdrawn file
    /// or a hidden directory.
    Outdated,
}

pub(super) struct Collections {
    /// The newest last.
    offerings: SharedDocument<Vec<Arc<Offering>>>,
    known_editions: SharedDocument<KnownEditions>,
    /// What the disk has refused to store in `known_editions`, one element for each link.
    unsaved_resolutions: Mutex<Vec<Resolution>>,
    publishers: Publishers,
}

impl Collections {
    pub(super) fn load(directory: &DataDirectory) -> Result<Self, Error> {
        Ok(Self {
            offerings: SharedDocument::load(directory, FORMAT)?,
            known_editions: SharedDocument::load(directory, following::FORMAT)?,
            unsaved_resolutions: Mutex::default(),
            publishers: Publishers::load(directory)?,
        })
    }
}

impl Library {
    /// Returns the user's own publishing key and the known publishers.
    pub fn publishers(&self) -> &Publishers {
        &self.collections.publishers
    }

    /// Returns the collections of the shared directories, the newest last.
    pub fn list_collections(&self) -> Vec<OwnCollection> {
        let offerings = self.collections.offerings.get_snapshot();
        (offerings.iter().filter_map(|offering| self.describe_collection(offering)))
            .filter(|listed| !listed.is_fetched || listed.state != CollectionState::Suspended)
            .collect()
    }

    /// Stops offering the collection of the directory `path`, and erases it unless the list of
    /// downloads has it. Its files stay shared.
    pub fn remove_collection(&self, path: &Path) -> Result<(), Error> {
        let root = self.resolve_known_path(path);
        self.update_offerings(|offerings| {
            let is_target =
                |old: &mut Arc<Offering>| old.path() == Some(&root) && !old.record.is_removed;
            let old = (offerings.extract_if(.., is_target).last())
                .ok_or_else(|| Error::NoCollection { path: path.to_owned() })?;
            if old.record.is_in_downloads {
                offerings.push(Arc::new(Record { is_removed: true, ..old.record.clone() }.into()));
            }
            Ok(())
        })?;
        self.record_removal(Removal { path: root, hashes: Vec::new(), has_files: false });
        Ok(())
    }

    /// Returns the description and the content of each offered collection, edition and statement.
    pub fn list_collection_files(&self) -> Vec<(FileInfo, Arc<[u8]>)> {
        self.map_served_files(|_| true, |served| (served.file.clone(), served.content.clone()))
    }

    /// Returns the content of the collection or the edition with `hash`, if that is offered.
    pub fn read_collection(&self, hash: &ContentHash) -> Option<Vec<u8>> {
        self.map_served_files(|served| served.file.hash == *hash, |served| served.content.to_vec())
            .pop()
    }

    /// Erases the fetched collections that left the shares, and seals or unseals the user's own.
    pub(super) fn prune_collections(&self) -> Result<(), Error> {
        self.update_offerings(|offerings| {
            let policy = self.get_policy();
            offerings.retain(|offering| {
                let is_shared =
                    offering.path().is_none_or(|path| policy.find_share(path).is_some());
                match offering.record {
                    Record { is_in_downloads: true, .. } => true,
                    Record { is_removed: true, .. } => false,
                    Record { is_fetched: true, .. } => {
                        is_shared && offering.has_indexed_member(self)
                    }
                    Record { .. } => true,
                }
            });
            for offering in offerings {
                if offering.record.is_removed
                    && offering.path().is_some_and(|path| policy.find_share(path).is_none())
                {
                    *offering =
                        Arc::new(Record { is_removed: false, ..offering.record.clone() }.into());
                }
                if let Some(record) = self.update_seal(offering)? {
                    *offering = Arc::new(record.into());
                }
            }
            Ok(())
        })
    }

    /// Returns the hashes of the files in the user's own collections.
    pub(super) fn list_member_hashes(&self) -> HashSet<ContentHash> {
        let offerings = self.collections.offerings.get_snapshot();
        let own = offerings.iter().filter(|offering| !offering.record.is_fetched);
        own.flat_map(|offering| offering.members()).map(|member| member.hash).collect()
    }

    /// Returns whether a catalog or a statement is offered.
    pub(super) fn has_standalone_editions(&self) -> bool {
        self.collections.offerings.get_snapshot().iter().any(|offering| offering.path().is_none())
    }

    /// Returns the offered collections for whose locators and terms `is_match` holds.
    pub(super) fn find_collections(
        &self,
        is_match: impl Fn(&Locator, &[Term]) -> bool,
    ) -> Vec<FileInfo> {
        let mut files = self.map_served_files(
            |served| is_match(&served.locator, &served.terms),
            |served| served.file.clone(),
        );
        // Several collections of one key carry the same statements.
        files.sort_by_key(|file| file.hash);
        files.dedup_by_key(|file| file.hash);
        files
    }

    pub(super) fn read_collection_chunk(
        &self,
        hash: &ContentHash,
        index: u32,
        output: &mut Vec<u8>,
    ) -> Option<Result<(), ReadError>> {
        let served = self.map_served_files(|served| served.file.hash == *hash, Arc::clone).pop()?;
        let has_chunk = index < tree::count_chunks(served.file.size);
        let append_chunk = || served.tree.append_chunk(&served.content, index, output);
        Some(has_chunk.then(append_chunk).ok_or(ReadError::Unavailable))
    }

    /// Applies `convert` to the offered files that `is_match` accepts.
    fn map_served_files<T>(
        &self,
        is_match: impl Fn(&ServedFile) -> bool,
        convert: impl Fn(&Arc<ServedFile>) -> T,
    ) -> Vec<T> {
        (self.collections.offerings.get_snapshot().iter())
            .flat_map(|offering| offering.files.iter().map(move |served| (offering, served)))
            .filter(|(offering, served)| is_match(served) && offering.is_offered(self))
            .map(|(_, served)| convert(served))
            .collect()
    }

    fn describe_collection(&self, offering: &Offering) -> Option<OwnCollection> {
        let (path, title) = (offering.path()?.to_owned(), offering.record.title.clone());
        let mut file = offering.record.file.clone();
        let mut claim = self.extract_claim(&mut file)?;
        claim.stable_link = claim.stable_link.map(|link| self.find_root_link(link));
        let (state, is_fetched) = (offering.get_state(self), offering.record.is_fetched);
        let mut omissions = self.list_omissions(Some(&path), 0, usize::MAX).omissions;
        let root = &path;
        for share in &self.schedule.lock().shares {
            let unlisted = share.omissions.unlisted.values();
            omissions.extend(unlisted.filter(|found| found.path.starts_with(root)).cloned());
        }
        omissions.retain(|Omission { reason, path }| match reason {
            OmissionReason::Download => !is_fetched,
            OmissionReason::SymbolicLink => {
                !is_fetched && rules::is_recording(path) && !self.is_internal_link(root, path)
            }
            _ => *reason < OmissionReason::Withdrawn,
        });
        omissions.truncate(MAX_OMISSION_COUNT);
        Some(OwnCollection {
            path,
            title,
            name: file.name,
            hash: file.hash,
            claim,
            state,
            is_fetched,
            omissions,
        })
    }

    fn update_offerings<T>(
        &self,
        change: impl FnOnce(&mut Vec<Arc<Offering>>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let before = self.collections.offerings.get_snapshot();
        let result = self.collections.offerings.update(change)?;
        if !Arc::ptr_eq(&before, &self.collections.offerings.get_snapshot()) {
            self.events.push(Event::LibraryChanged);
            // What was known about the link of an erased collection goes with it.
            self.update_known_editions(|_| Ok(()))?;
        }
        Ok(result)
    }
}
