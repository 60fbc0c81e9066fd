//! One stored collection or edition, with what is derived from it to answer queries.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize, Serializer};
use vesna_proto::tree::Tree;
use vesna_proto::{FileInfo, Locator, Tags, Term, terms};

use super::CollectionState;
use crate::collection::is_forbidden_in_path;
use crate::library::file_table::FileTable;
use crate::library::{Library, Offer, rules, tags};
use crate::{Announcement, Collection, CollectionMember, Edition};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Record {
    /// The directory of a collection.
    #[serde(default, with = "crate::path_format::optional")]
    pub(super) path: Option<PathBuf>,
    pub(super) title: String,
    /// Whether the user has given `title` although it has directory names that were hidden then.
    /// It is `None` in a record of an earlier version, until [`Library::migrate_title_approvals`].
    #[serde(default)]
    pub(super) is_title_approved: Option<bool>,
    pub(super) file: FileInfo,
    /// Empty while the collection is outdated.
    #[serde(with = "hex")]
    pub(super) content: Vec<u8>,
    /// The content of an outdated collection: see [`super::sealing`].
    #[serde(default, with = "hex")]
    pub(super) sealed_content: Vec<u8>,
    /// Whether `path` has left the shares, and has not offered the sealed list of files since.
    #[serde(default)]
    pub(super) was_unshared: bool,
    #[serde(default)]
    pub(super) is_fetched: bool,
    /// Whether the list of downloads has the collection, so that the user may still share it.
    #[serde(default)]
    pub(super) is_in_downloads: bool,
    /// Whether the user has removed the fetched collection. That covers its later editions, until
    /// `path` leaves the shares.
    #[serde(default)]
    pub(super) is_removed: bool,
    /// The redirects and the revocation of a fetched collection's key, which are offered with it.
    #[serde(default)]
    pub(super) statements: Vec<Announcement>,
}

#[derive(Deserialize)]
#[serde(from = "Record")]
pub(super) struct Offering {
    pub(super) record: Record,
    pub(super) announcement: Option<Announcement>,
    pub(super) collection: Option<Collection>,
    /// The record's own file, and then its statements.
    pub(super) files: Vec<Arc<ServedFile>>,
    /// The state, and the file table's revision when that was found.
    cached_state: Mutex<Option<(CollectionState, u64)>>,
}

pub(super) struct ServedFile {
    pub(super) file: FileInfo,
    pub(super) content: Arc<[u8]>,
    pub(super) tree: Tree,
    pub(super) locator: Locator,
    pub(super) terms: Vec<Term>,
}

impl Record {
    pub(super) fn new(path: Option<&Path>, title: &str, file: FileInfo, content: &[u8]) -> Self {
        Self {
            path: path.map(Path::to_owned),
            title: title.to_owned(),
            is_title_approved: Some(false),
            file,
            content: content.to_vec(),
            sealed_content: Vec::new(),
            was_unshared: false,
            is_fetched: false,
            is_in_downloads: false,
            is_removed: false,
            statements: Vec::new(),
        }
    }

    /// Returns the record of a catalog or a statement.
    pub(super) fn from_standalone(Edition { announcement, content }: &Edition) -> Self {
        Self::new(None, &announcement.title, announcement.to_file_info(), content)
    }
}

impl Offering {
    pub(super) fn path(&self) -> Option<&Path> {
        self.record.path.as_deref()
    }

    pub(super) fn is_offered(&self, library: &Library) -> bool {
        matches!(self.get_state(library), CollectionState::Offered | CollectionState::Incomplete)
    }

    /// The state is cached under the file table's revision, so a withdrawal needs no scan.
    pub(super) fn get_state(&self, library: &Library) -> CollectionState {
        let Some(root) = self.path() else { return CollectionState::Offered };
        let revision = library.index.table.read().revision();
        let cached =
            self.cached_state.lock().filter(|&(_, cached_revision)| cached_revision == revision);
        let state = match cached {
            Some((state, _)) => state,
            None if self.record.is_removed => CollectionState::Suspended,
            // Sharing one file of a fetched collection does not publish its title and its list.
            None if library.index.table.read().policy().find_share(root).is_none() => {
                CollectionState::Suspended
            }
            None if self.is_outdated(library) => CollectionState::Outdated,
            None => self.compute_state(root, &library.index.table.read()),
        };
        *self.cached_state.lock() = Some((state, revision));
        state
    }

    /// Returns whether this is the user's own collection, and names a file or a directory that is
    /// no longer shared. The list of a fetched one is public already, and says nothing about this user.
    pub(super) fn is_outdated(&self, library: &Library) -> bool {
        self.path().filter(|_| !self.record.is_fetched).is_some_and(|root| {
            let is_shared = |member: &CollectionMember| {
                let path = library.locate_member(root, member);
                library.is_still_shared(&path, &member.hash)
                    && !library.hides_directory_of(&path, member)
            };
            let mut absent_hashes = Vec::from_iter(self.members().iter().map(|member| member.hash));
            absent_hashes
                .retain(|hash| library.index.table.read().find_by_hash(hash).next().is_none());
            self.members().is_empty()
                || self.has_hidden_title(library)
                || !self.members().iter().all(is_shared)
                || library.index.restrictions.read().has_withdrawn_edit(absent_hashes)
        })
    }

    /// Returns whether this is the user's own collection, and its title has directory names that
    /// the user has hidden since.
    pub(super) fn has_hidden_title(&self, library: &Library) -> bool {
        let Record { title, is_title_approved, is_fetched, .. } = &self.record;
        !(is_title_approved.unwrap_or(true) || *is_fetched)
            && self.path().is_some_and(|root| library.has_hidden_names(root, title))
    }

    /// Returns whether the index has one of the members in the directory, even on an absent disk.
    pub(super) fn has_indexed_member(&self, library: &Library) -> bool {
        let table = library.index.table.read();
        let mut slots = self.members().iter().flat_map(|member| table.find_by_hash(&member.hash));
        slots.any(|slot| self.path().is_some_and(|root| slot.entry.path().starts_with(root)))
    }

    pub(super) fn members(&self) -> &[CollectionMember] {
        self.collection.as_ref().map_or(&[], |collection| &collection.members)
    }

    fn compute_state(&self, root: &Path, table: &FileTable) -> CollectionState {
        let iter_offered_paths = |member: &CollectionMember| {
            let slots = table.find_by_locator(member.hash.to_locator());
            (slots.filter(|slot| slot.current_offer() == Offer::ByName))
                .filter_map(|slot| name_member(root, slot.entry.path()))
        };
        let mut members = self.members().iter();
        if members.clone().all(|member| iter_offered_paths(member).any(|path| path == member.path))
        {
            CollectionState::Offered
        } else if members.any(|member| iter_offered_paths(member).next().is_some()) {
            CollectionState::Incomplete
        } else {
            CollectionState::Suspended
        }
    }
}

impl From<Record> for Offering {
    fn from(record: Record) -> Self {
        let announcement = Announcement::from_file(&record.file);
        // A stored description of format 1 lacks the words of its stable link.
        let file = announcement.as_ref().map_or(record.file.clone(), Announcement::to_file_info);
        let statements = (record.statements.iter())
            .filter_map(|statement| Edition::from_statement(statement.clone()).ok())
            .map(|edition| (edition.announcement.to_file_info(), edition.content));
        let files = [(file, record.content[..].into())].into_iter().chain(statements);
        Self {
            announcement,
            collection: Collection::parse(&record.content).ok(),
            files: files.map(|(file, content)| Arc::new(ServedFile::new(file, content))).collect(),
            cached_state: Mutex::new(None),
            record,
        }
    }
}

impl PartialEq for Offering {
    fn eq(&self, other: &Self) -> bool {
        std::ptr::eq(self, other) || self.record == other.record
    }
}

impl Serialize for Offering {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.record.serialize(serializer)
    }
}

impl ServedFile {
    fn new(file: FileInfo, content: Arc<[u8]>) -> Self {
        // Format 1 does not sign the size.
        let file = FileInfo { size: content.len() as u64, ..file };
        let tags = Tags { album: String::new(), ..file.tags.clone() };
        Self {
            tree: Tree::build(&content),
            locator: file.hash.to_locator(),
            terms: terms::extract_file_terms(&FileInfo { tags, ..file.clone() }),
            file,
            content,
        }
    }
}

/// Returns the path of the file at `path` in the collection of `root`, if it belongs there.
pub(super) fn name_member(root: &Path, path: &Path) -> Option<String> {
    let relative_path =
        path.strip_prefix(root).ok().filter(|_| rules::is_visible_below(root, path))?;
    Some(relative_path.iter().map(decode_name).collect::<Vec<_>>().join("/"))
}

pub(super) fn decode_name(name: &OsStr) -> String {
    tags::decode_names(name.as_ref()).collect::<String>().replace(is_forbidden_in_path, "_")
}
