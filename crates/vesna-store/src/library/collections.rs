//! The collections and editions that the library holds, and their offers.
//!
//! A collection belongs to a directory: the user made it there, or fetched it into it. It is offered
//! while one of its files is, unless it is the user's own and names something withdrawn or hidden.
//! A catalog or a statement has no directory, and is always offered.

mod adoption;
mod backup;
mod content;
mod correction;
mod creation;
mod deposit;
mod export;
mod fetched;
mod following;
pub(super) mod lost_shares;
mod members;
mod offering;
mod programme;
mod record;
mod removal;
mod revision;
mod signing;
mod state;
mod storage;
mod titles;

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use vesna_proto::tree;
use vesna_proto::{ContentHash, FileInfo, GroupId, Locator, ReadError, Term};

pub(crate) use self::backup::CollectionBackup;
pub(super) use self::backup::StatementBackup;
pub(crate) use self::deposit::{DepositList, ListState};
pub use self::export::ImportPlan;
use self::following::KnownEditions;
pub use self::following::{Follow, Prefetch};
use self::offering::{Offering, ServedFile};
use self::record::Origin;
pub(crate) use self::removal::compute_markers;
pub use self::state::{CollectionCause, CollectionState};
use self::storage::Ending;
use super::{Library, Omission, OmissionReason, groups, names};
use crate::{CollectionClaim, DataDirectory, Error, Publishers, Resolution};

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
    /// Why `state` is not [`CollectionState::Offered`].
    pub cause: Option<CollectionCause>,
    /// The listed path that `cause` is about, if it is about one.
    pub cause_path: Option<String>,
    /// The number of offered files in the directory that it does not list.
    pub unlisted_count: u64,
    /// Whether somebody else made it, and the user has fetched and shared it.
    pub is_fetched: bool,
    /// The first files in the directory that it cannot list until the user or the disk acts.
    pub omissions: Vec<Omission>,
}

pub(super) struct Collections {
    /// The newest last.
    offerings: RwLock<Arc<Vec<Arc<Offering>>>>,
    /// Held while `offerings` is changed and stored. Readers never take it.
    offerings_writer: Mutex<()>,
    /// Counts the changes of `offerings`.
    revision: AtomicU64,
    /// Counts the changes of the shares and the exclusions.
    rules_revision: AtomicU64,
    /// Whether a deposit needs the editions that have a successor.
    keeps_history: AtomicBool,
    /// See [`Library::set_custodian_only_hashes`].
    custodian_only_hashes: RwLock<HashSet<ContentHash>>,
    known_editions: RwLock<Arc<KnownEditions>>,
    known_editions_writer: Mutex<()>,
    /// What the disk has refused to store in `known_editions`, one element for each link.
    unsaved_resolutions: Mutex<Vec<Resolution>>,
    publishers: Publishers,
}

impl Collections {
    pub(super) fn load(directory: &DataDirectory) -> Result<Self, Error> {
        let known_editions = directory.get_row(following::KNOWN_EDITIONS, &())?.unwrap_or_default();
        Ok(Self {
            offerings: RwLock::new(Arc::new(storage::load_offerings(directory)?)),
            offerings_writer: Mutex::default(),
            revision: AtomicU64::new(0),
            rules_revision: AtomicU64::new(0),
            keeps_history: AtomicBool::new(false),
            custodian_only_hashes: RwLock::default(),
            known_editions: RwLock::new(Arc::new(known_editions)),
            known_editions_writer: Mutex::default(),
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

    /// Returns the collections of the shared directories, the newest last. It reads the disk.
    pub fn list_collections(&self) -> Vec<OwnCollection> {
        (self.get_offerings().iter())
            .filter(|offering| offering.is_own() || self.is_offered(offering))
            .filter_map(|offering| self.describe_collection(offering))
            .collect()
    }

    /// Stops offering the collection of the directory `path`, and erases it unless the list of
    /// downloads has it. Its files stay shared.
    pub fn remove_collection(&self, path: &Path) -> Result<(), Error> {
        let root = self.resolve_known_path(path);
        self.update_offerings(Ending::Withdrawn, |offerings| {
            let is_target =
                |old: &mut Arc<Offering>| old.path() == Some(&root) && !old.record.is_removed();
            let old = (offerings.extract_if(.., is_target).last())
                .ok_or_else(|| Error::NoCollection { path: path.to_owned() })?;
            if old.record.is_in_downloads() {
                let origin = Origin::Fetched { is_in_downloads: true, is_removed: true };
                offerings.push(old.with_origin(origin));
            }
            Ok(())
        })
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

    /// Returns the stored content of the edition `hash`, even if it is not offered.
    pub(crate) fn read_stored_edition(&self, hash: &ContentHash) -> Option<Vec<u8>> {
        let offerings = self.get_offerings();
        let mut editions = offerings.iter().flat_map(|offering| offering.record.iter_editions());
        editions.find(|edition| edition.file.hash == *hash).map(|edition| edition.content.to_vec())
    }

    /// Takes the withdrawn files out of the user's own collections, and erases the fetched ones
    /// that have left the shares. A second call changes nothing.
    pub(super) fn prune_collections(&self) -> Result<(), Error> {
        self.update_offerings(Ending::Withdrawn, |offerings| {
            self.finish_redirect(offerings)?;
            self.prune_fetched_collections(offerings);
            self.adopt_fetched_collections(offerings)?;
            for offering in offerings {
                if let Some(record) = self.revise_collection(offering)? {
                    *offering = Offering::new(record);
                }
            }
            Ok(())
        })
    }

    /// Returns whether one of the user's lists names a path at or below `path`, which may have been
    /// renamed since.
    pub(super) fn is_listed_path(&self, path: &Path) -> bool {
        self.get_offerings().iter().filter(|offering| offering.is_own()).any(|offering| {
            let mut members = offering.iter_all_members();
            offering
                .path()
                .is_some_and(|root| members.any(|member| root.join(&member.path).starts_with(path)))
        })
    }

    /// Returns whether a catalog or a statement is offered.
    pub(super) fn has_standalone_editions(&self) -> bool {
        self.get_offerings().iter().any(|offering| offering.path().is_none())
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

    /// Returns the group of the offered collection with the hash `list`.
    pub(super) fn find_collection_group(&self, list: &ContentHash) -> Option<GroupId> {
        self.has_offered_list(list, |_, _| true).then(|| GroupId::for_list(groups::STORE, list))
    }

    /// Returns whether `hash` is the offered collection `list`, or one of its offered files.
    ///
    /// The file must be in the collection's directory. The author of a fetched list could otherwise
    /// test the whole library.
    pub(super) fn is_collection_member(&self, list: &ContentHash, hash: &ContentHash) -> bool {
        self.has_offered_list(list, |offering, root| {
            hash == list
                || (offering.members().iter().any(|member| member.hash == *hash)
                    && self.has_named_copy(hash, |copy| copy.path().starts_with(root)))
        })
    }

    fn has_offered_list(
        &self,
        list: &ContentHash,
        is_match: impl Fn(&Offering, &Path) -> bool,
    ) -> bool {
        self.get_offerings().iter().any(|offering| {
            offering.record.edition.file.hash == *list
                && offering.path().is_some_and(|root| is_match(offering, root))
                && self.is_offered(offering)
        })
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
        (self.get_offerings().iter())
            .flat_map(|offering| offering.files.iter().map(move |served| (offering, served)))
            .filter(|(offering, served)| is_match(served) && self.is_offered(offering))
            .filter(|(offering, _)| !self.is_list_suspended(offering))
            .map(|(_, served)| convert(served))
            .collect()
    }

    /// Returns whether `offering` names a file whose withdrawal waits for another command.
    fn is_list_suspended(&self, offering: &Offering) -> bool {
        let hashes = offering.members().iter().map(|member| member.hash);
        offering.is_own()
            && offering.path().is_some_and(|root| self.has_suspended_content(root, hashes))
    }

    fn describe_collection(&self, offering: &Offering) -> Option<OwnCollection> {
        let root = offering.path()?;
        let mut file = offering.record.edition.file.clone();
        let mut claim = self.extract_claim(&mut file)?;
        claim.stable_link = claim.stable_link.map(|link| self.find_root_link(link));
        let state = self.compute_state(offering, root);
        let (cause, cause_path) = self.find_cause(offering, root, state).unzip();
        Some(OwnCollection {
            path: root.to_owned(),
            title: offering.record.title.clone(),
            name: file.name,
            hash: file.hash,
            claim,
            state,
            cause,
            cause_path: cause_path.flatten(),
            unlisted_count: self.count_unlisted_files(offering, root),
            is_fetched: !offering.is_own(),
            omissions: self.list_collection_omissions(offering, root),
        })
    }

    fn list_collection_omissions(&self, offering: &Offering, root: &Path) -> Vec<Omission> {
        let mut omissions = self.list_omissions(Some(root), 0, usize::MAX).omissions;
        omissions.retain(|Omission { reason, path }| match reason {
            OmissionReason::Download => offering.is_own(),
            OmissionReason::SymbolicLink => {
                offering.is_own() && names::is_recording(path) && !self.is_internal_link(root, path)
            }
            _ => *reason < OmissionReason::Withdrawn,
        });
        omissions.truncate(MAX_OMISSION_COUNT);
        omissions
    }

    /// Returns whether the symbolic link `path` leads to an accepted or withdrawn file below `root`,
    /// and so adds no recording.
    fn is_internal_link(&self, root: &Path, path: &Path) -> bool {
        path.canonicalize().is_ok_and(|target| {
            target.starts_with(root)
                && (self.get_entry(&target).is_some() || self.is_path_withdrawn(&target))
        })
    }
}
