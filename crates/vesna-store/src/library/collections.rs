//! The collections that the user has made, and their offers.
//!
//! A collection names its files. So it is offered only while each of them is, under that name and
//! with that content. Once one is withdrawn, renamed, changed or deleted, the collection's content
//! is erased, and only the user can make it again.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use vesna_proto::tree::{self, Tree};
use vesna_proto::{ContentHash, FileInfo, Locator, ReadError, Tags, Term, terms};

use super::catalog::{Catalog, Slot};
use super::{Library, Offer, rules, tags};
use crate::collection::{self, MAX_TITLE_LEN, build_announcement};
use crate::{
    Collection, CollectionClaim, CollectionMember, DataDirectory, Error, Event, Publishers,
};

const DOCUMENT: &str = "collections";

/// A collection that the user has made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnCollection {
    /// The directory that it lists.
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
}

/// Whether an [`OwnCollection`] is offered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CollectionState {
    /// It is.
    Offered,
    /// Not while one of its files is absent, withheld or being indexed.
    Suspended,
    /// Not until it is made again, because a file was withdrawn, renamed, changed or deleted.
    Outdated,
}

#[derive(Clone, Serialize, Deserialize)]
struct Record {
    path: PathBuf,
    title: String,
    file: FileInfo,
    /// Empty once the collection is outdated.
    #[serde(with = "hex")]
    content: Vec<u8>,
}

pub(super) struct Offering {
    record: Record,
    members: Vec<CollectionMember>,
    tree: Tree,
    locator: Locator,
    terms: Vec<Term>,
    /// Whether every member is offered, and the catalog's revision when that was found.
    is_complete: Option<(bool, u64)>,
}

impl Offering {
    fn new(record: Record) -> Self {
        let members = Collection::parse(&record.content).map(|it| it.members).unwrap_or_default();
        let words = FileInfo { tags: Tags::default(), ..record.file.clone() };
        Self {
            members,
            tree: Tree::build(&record.content),
            locator: record.file.hash.to_locator(),
            terms: terms::extract_file_terms(&words),
            is_complete: None,
            record,
        }
    }

    pub(super) fn load_all(directory: &DataDirectory) -> Result<Vec<Self>, Error> {
        let records: Vec<Record> = directory.load(DOCUMENT)?.unwrap_or_default();
        Ok(records.into_iter().map(Self::new).collect())
    }

    /// Returns whether each member has an entry under its name that `is_accepted` accepts.
    fn has_members(&self, catalog: &Catalog, is_accepted: impl Fn(&Slot) -> bool) -> bool {
        let root = &self.record.path;
        let has_member = |member: &CollectionMember| {
            catalog.find_by_hash(&member.hash).any(|slot| {
                is_accepted(slot)
                    && name_member(root, slot.entry.path()).as_ref() == Some(&member.path)
            })
        };
        !self.members.is_empty() && self.members.iter().all(has_member)
    }

    fn is_offered(&mut self, catalog: &Catalog) -> bool {
        let cached = self.is_complete.filter(|&(_, revision)| revision == catalog.revision());
        let is_complete = cached.map_or_else(
            || self.has_members(catalog, |slot| slot.current_offer() == Offer::ByName),
            |(is_complete, _)| is_complete,
        );
        self.is_complete = Some((is_complete, catalog.revision()));
        is_complete
    }

    fn describe(&mut self, catalog: &Catalog) -> Option<OwnCollection> {
        let state = match self.is_offered(catalog) {
            true => CollectionState::Offered,
            false if self.members.is_empty() => CollectionState::Outdated,
            false => CollectionState::Suspended,
        };
        let (path, title, mut file) =
            (self.record.path.clone(), self.record.title.clone(), self.record.file.clone());
        let claim = CollectionClaim::extract(&mut file)?;
        Some(OwnCollection { path, title, name: file.name, hash: file.hash, claim, state })
    }
}

impl Library {
    /// Returns the user's own publishing key and the known publishers.
    pub fn publishers(&self) -> &Publishers {
        &self.publishers
    }

    /// Makes and offers the collection of the offered files below the directory `path`, durably.
    /// It replaces any earlier one of that directory.
    ///
    /// The default `title` is the earlier one, or else made of the names of `path` below its share.
    pub fn create_collection(
        &self,
        path: &Path,
        title: Option<&str>,
        is_signed: bool,
    ) -> Result<OwnCollection, Error> {
        let root = self.resolve_known_path(path);
        let members = self.list_members(&root)?;
        let _guard = self.collections_lock.lock();
        let mut records = self.list_records();
        let previous = records.extract_if(.., |record| record.path == root).last();
        let title = (title.map(|title| title.trim().to_owned()))
            .or(previous.map(|record| record.title))
            .unwrap_or_else(|| self.build_title(&root));
        let key = is_signed.then(|| self.publishers.get_or_create_signing_key()).transpose()?;
        let content = Collection::encode(&title, &members, key.as_ref())?;
        let file = build_announcement(&Collection::parse(&content)?, &content, key.as_ref());
        records.push(Record { path: root.clone(), title, file, content });
        self.save_records(records)?;
        let created = self.list_collections().pop();
        created.ok_or(Error::NotShared { path: root })
    }

    /// Returns the offered files below `root`, with the numbers in their names in order.
    fn list_members(&self, root: &Path) -> Result<Vec<CollectionMember>, Error> {
        let (policy, path) = (self.get_policy(), root.to_owned());
        let Some(share_index) = policy.find_share(root).filter(|_| root.is_dir()) else {
            return Err(Error::CollectionNotInShare { path });
        };
        if root.to_str().is_none() {
            return Err(Error::ShareNotUnicode { path });
        }
        if self.schedule.lock().shares.get(share_index).is_some_and(|share| share.is_indexing()) {
            return Err(Error::ShareIsIndexing { path });
        }
        let (mut members, mut names_private_directory) = (Vec::new(), false);
        self.index.visit_slots(&[], |slot, _| {
            if slot.current_offer() == Offer::ByName
                && let Some(path) = name_member(root, slot.entry.path())
            {
                names_private_directory |=
                    path.matches('/').count() > slot.entry.directory_depth.into();
                members.push(CollectionMember {
                    path,
                    size: slot.entry.stamp.size,
                    hash: slot.entry.hash(),
                });
            }
        });
        if names_private_directory {
            return Err(Error::CollectionNeedsDirectoryNames { path });
        }
        members.sort_by(|left, right| natord::compare_ignore_case(&left.path, &right.path));
        Ok(members)
    }

    /// Returns the directory names that the files in `root` are sent with, or else its own name.
    fn build_title(&self, root: &Path) -> String {
        let depth = self.get_policy().get_directory_depth(&root.join("file")).max(1);
        let mut names: Vec<String> =
            root.iter().rev().take(depth.into()).map(decode_name).collect();
        names.reverse();
        let title = names.join(" - ");
        title[title.ceil_char_boundary(title.len().saturating_sub(MAX_TITLE_LEN))..].to_owned()
    }

    /// Returns the user's collections, the newest last.
    pub fn list_collections(&self) -> Vec<OwnCollection> {
        let mut offerings = self.collections.lock();
        let catalog = self.index.catalog.read();
        offerings.iter_mut().filter_map(|offering| offering.describe(&catalog)).collect()
    }

    /// Stops offering the collection of the directory `path`, and erases it. Its files stay shared.
    pub fn remove_collection(&self, path: &Path) -> Result<(), Error> {
        let root = self.resolve_known_path(path);
        let _guard = self.collections_lock.lock();
        let mut records = self.list_records();
        match records.extract_if(.., |record| record.path == root).count() {
            0 => Err(Error::NoCollection { path: path.to_owned() }),
            _ => self.save_records(records),
        }
    }

    /// Erases the content of the outdated collections, and all of those that left the shares.
    pub(super) fn prune_collections(&self) -> Result<(), Error> {
        let _guard = self.collections_lock.lock();
        let policy = self.get_policy();
        let is_removed = |record: &Record| policy.find_share(&record.path).is_none();
        let is_outdated: Vec<bool> = (self.collections.lock().iter())
            .map(|offering| {
                let is_shared = |slot: &Slot| policy.is_shared(slot.entry.path());
                is_removed(&offering.record)
                    || !(offering.members.is_empty()
                        || offering.has_members(&self.index.catalog.read(), is_shared))
            })
            .collect();
        if !is_outdated.contains(&true) {
            return Ok(());
        }
        let mut records = self.list_records();
        for (record, _) in records.iter_mut().zip(is_outdated).filter(|pair| pair.1) {
            record.content.clear();
        }
        records.retain(|record| !is_removed(record));
        self.save_records(records)
    }

    fn list_records(&self) -> Vec<Record> {
        self.collections.lock().iter().map(|offering| offering.record.clone()).collect()
    }

    fn save_records(&self, records: Vec<Record>) -> Result<(), Error> {
        self.index.directory.save(DOCUMENT, &records)?;
        let offerings = records.into_iter().map(Offering::new).collect();
        *self.collections.lock() = offerings;
        self.events.push(Event::LibraryChanged);
        Ok(())
    }

    /// Returns the offered collections for whose locators and terms `is_match` holds.
    pub(super) fn find_collections(
        &self,
        is_match: impl Fn(&Locator, &[Term]) -> bool,
    ) -> Vec<FileInfo> {
        (self.collections.lock().iter_mut())
            .filter(|offering| is_match(&offering.locator, &offering.terms))
            .filter_map(|offering| {
                offering
                    .is_offered(&self.index.catalog.read())
                    .then(|| offering.record.file.clone())
            })
            .collect()
    }

    /// Returns the content of the user's own collection with `hash`, if that is offered.
    pub fn read_collection(&self, hash: &ContentHash) -> Option<Vec<u8>> {
        self.use_collection(hash, |offering| offering.record.content.clone())
    }

    pub(super) fn read_collection_chunk(
        &self,
        hash: &ContentHash,
        index: u32,
        output: &mut Vec<u8>,
    ) -> Option<Result<(), ReadError>> {
        self.use_collection(hash, |Offering { record, tree, .. }| {
            (index < tree::count_chunks(record.file.size))
                .then(|| tree.append_chunk(&record.content, index, output))
                .ok_or(ReadError::Unavailable)
        })
    }

    fn use_collection<T>(
        &self,
        hash: &ContentHash,
        operation: impl FnOnce(&Offering) -> T,
    ) -> Option<T> {
        let mut offerings = self.collections.lock();
        let offering = offerings.iter_mut().find(|offering| offering.record.file.hash == *hash)?;
        let is_offered = offering.is_offered(&self.index.catalog.read());
        is_offered.then(|| operation(offering))
    }
}

/// Returns the path of the file at `path` in the collection of `root`, if it belongs there.
fn name_member(root: &Path, path: &Path) -> Option<String> {
    let relative_path =
        path.strip_prefix(root).ok().filter(|_| rules::is_visible_below(root, path))?;
    Some(relative_path.iter().map(decode_name).collect::<Vec<_>>().join("/"))
}

fn decode_name(name: &OsStr) -> String {
    tags::decode_names(name.as_ref())
        .collect::<String>()
        .replace(collection::is_forbidden_in_path, "_")
}
