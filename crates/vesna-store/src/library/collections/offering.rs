//! One stored collection or edition, with what is derived from it to answer queries.

use std::borrow::Cow;
use std::collections::HashSet;
use std::ffi::OsStr;
use std::path::Path;
use std::sync::Arc;

use parking_lot::Mutex;
use vesna_proto::tree::Tree;
use vesna_proto::{FileInfo, Locator, Tags, Term, terms};

use super::record::{Origin, Record, StoredEdition};
use crate::collection::is_forbidden_in_path;
use crate::legacy_text::decode_names;
use crate::library::names;
use crate::{Announcement, Collection, CollectionMember, Edition};

pub(super) struct Offering {
    pub(super) record: Record,
    pub(super) announcement: Option<Announcement>,
    pub(super) collection: Option<Collection>,
    /// The members that only the record's earlier editions have, once each.
    former_members: Vec<CollectionMember>,
    /// The record's newest edition, and then its statements.
    pub(super) files: Vec<Arc<ServedFile>>,
    /// The restriction, and the revision of the rules when that was found.
    pub(super) cached_restriction: Mutex<Option<(Restriction, u64)>>,
}

pub(super) struct ServedFile {
    pub(super) file: FileInfo,
    pub(super) content: Arc<[u8]>,
    pub(super) tree: Tree,
    pub(super) locator: Locator,
    pub(super) terms: Vec<Term>,
}

impl Offering {
    pub(super) fn new(mut record: Record) -> Arc<Self> {
        if !record.earlier_editions.is_empty() {
            let mut pool = HashSet::new();
            for edition in record.earlier_editions.iter_mut().chain([&mut record.edition]) {
                edition.content.intern_segments(&mut pool);
            }
        }
        let edition = &record.edition;
        let announcement = Announcement::from_file(&edition.file);
        // A stored description of format 1 lacks the words of its stable link.
        let file = announcement.as_ref().map_or(edition.file.clone(), Announcement::to_file_info);
        let statements = (record.statements.iter())
            .filter_map(|statement| Edition::from_statement(statement.clone()).ok())
            .map(|edition| (edition.announcement.to_file_info(), edition.content));
        let content: Arc<[u8]> = edition.content.to_vec().into();
        let collection = Collection::parse(&content).ok();
        let files = [(file, content)].into_iter().chain(statements);
        Arc::new(Self {
            announcement,
            former_members: list_former_members(&record, collection.as_ref()),
            collection,
            files: files.map(|(file, content)| Arc::new(ServedFile::new(file, content))).collect(),
            cached_restriction: Mutex::new(None),
            record,
        })
    }

    pub(super) fn with_origin(&self, origin: Origin) -> Arc<Self> {
        Self::new(Record { origin, ..self.record.clone() })
    }

    pub(super) fn path(&self) -> Option<&Path> {
        self.record.path.as_deref()
    }

    pub(super) fn is_own(&self) -> bool {
        matches!(self.record.origin, Origin::Own { .. })
    }

    pub(super) fn members(&self) -> &[CollectionMember] {
        self.collection.as_ref().map_or(&[], |collection| &collection.members)
    }

    /// Returns each pair of a path and a hash that any edition has.
    pub(super) fn iter_all_members(&self) -> impl Iterator<Item = &CollectionMember> {
        self.members().iter().chain(&self.former_members)
    }

    /// Returns the list of files of each edition, in the order of [`Record::iter_editions`]. It
    /// parses the earlier ones one at a time, since together they may not fit in memory.
    pub(super) fn iter_collections(&self) -> impl Iterator<Item = Option<Cow<'_, Collection>>> {
        let earlier = self.record.earlier_editions.iter().map(StoredEdition::parse_collection);
        earlier.map(|it| it.map(Cow::Owned)).chain([self.collection.as_ref().map(Cow::Borrowed)])
    }
}

fn list_former_members(record: &Record, newest: Option<&Collection>) -> Vec<CollectionMember> {
    if record.earlier_editions.is_empty() {
        return Vec::new();
    }
    let members = newest.into_iter().flat_map(|listed| &listed.members);
    let mut known: HashSet<_> = members.map(|member| (member.hash, member.path.clone())).collect();
    (record.earlier_editions.iter().filter_map(StoredEdition::parse_collection))
        .flat_map(|listed| listed.members)
        .filter(|member| known.insert((member.hash, member.path.clone())))
        .collect()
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
        path.strip_prefix(root).ok().filter(|_| names::is_visible_below(root, path))?;
    Some(relative_path.iter().map(decode_name).collect::<Vec<_>>().join("/"))
}

pub(super) fn decode_name(name: &OsStr) -> String {
    decode_names(name.as_ref()).collect::<String>().replace(is_forbidden_in_path, "_")
}

/// What the user's withdrawals and options mean for a collection.
#[derive(Clone, Copy, Default)]
pub(super) struct Restriction {
    /// Whether its newest edition names something withdrawn or hidden.
    pub(super) is_outdated: bool,
    /// The index of its first edition that names a withdrawn file.
    pub(super) first_withdrawn_index: Option<usize>,
}
