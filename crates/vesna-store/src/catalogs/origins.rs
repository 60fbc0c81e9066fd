//! The entries of a catalog that have their names from the user's library, and so can become outdated.
//!
//! A maintainer also lists files that the library never had, or has under other names. Those have
//! no [`Origin`]. A file that is only missing from its disk is not outdated either.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vesna_proto::{ContentHash, FileInfo};

use crate::collection::is_forbidden_in_path;
use crate::library::{EntryState, LibraryEntry};
use crate::{Changeset, Collection, DataDirectory, Error, Library, Table};

/// The title of a catalog, and the hash of an entry in it.
pub(super) type OriginKey = (String, ContentHash);

const ORIGINS: Table<OriginKey, Origin> = Table::new("catalog_origins");

/// What one entry, which is a recording or a collection, publishes of the library.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Origin {
    /// The title of the collection, or of the one that is the recording's first directory.
    pub(super) title: Option<String>,
    /// Each file that it names, and the digest of that path below `title`.
    files: Vec<(ContentHash, u64)>,
}

impl Origin {
    /// Returns the origin of the listed recording `file`, if a restore has undone this one's rename.
    pub(super) fn find_restored(&self, file: &FileInfo) -> Option<Self> {
        let is_listed = Self::from_file(file, self.title.as_ref()).as_ref() == Some(self);
        Self::from_file(file, None).filter(|_| !is_listed)
    }

    /// Returns the origin of the recording `file`, if that is listed below `title`.
    fn from_file(file: &FileInfo, title: Option<&String>) -> Option<Self> {
        let directory =
            title.map_or(Some(&*file.directory), |it| strip_title(&file.directory, it))?;
        let digest = compute_digest(&join_path(directory, &file.name));
        Some(Self { title: title.cloned(), files: vec![(file.hash, digest)] })
    }
}

/// The rows of [`ORIGINS`].
pub(super) struct Origins(pub(super) BTreeMap<OriginKey, Origin>);

impl Origins {
    pub(super) fn load(directory: &DataDirectory) -> Result<Self, Error> {
        Ok(Self(directory.load_rows(ORIGINS)?.into_iter().collect()))
    }

    /// Stores `rows` in one transaction, and then applies them. `None` is a removal.
    pub(super) fn commit_rows(
        &mut self,
        directory: &DataDirectory,
        rows: Vec<(OriginKey, Option<Origin>)>,
    ) -> Result<(), Error> {
        let mut changes = Changeset::default();
        rows.iter().for_each(|(key, origin)| changes.set(ORIGINS, key, origin.as_ref()));
        directory.commit(changes)?;
        for (key, origin) in rows {
            match origin {
                Some(origin) => self.0.insert(key, origin),
                None => self.0.remove(&key),
            };
        }
        Ok(())
    }
}

/// The names that the library gives its files now.
pub(super) struct LibraryNames<'a> {
    library: &'a Library,
    titles: BTreeSet<String>,
}

impl<'a> LibraryNames<'a> {
    pub(super) fn new(library: &'a Library) -> Self {
        Self { library, titles: library.list_own_titles() }
    }

    /// Returns the origin of the listed recording `file`, if the library gives it that path.
    pub(super) fn find_origin(&self, file: &FileInfo) -> Option<Origin> {
        self.library.find_entry(&file.hash)?;
        let titles = [None].into_iter().chain(self.titles.iter().map(Some));
        titles.filter_map(|title| Origin::from_file(file, title)).find(|it| self.is_current(it))
    }

    /// Returns the origin of each edition of the user's collections that `is_selected`.
    pub(super) fn list_collection_origins(
        &self,
        is_selected: impl Fn(&ContentHash) -> bool,
    ) -> Vec<(ContentHash, Origin)> {
        let mut lists = self.library.list_deposit_lists();
        lists.retain(|list| !list.members.is_empty() && is_selected(&list.file.hash));
        let origins = lists.into_iter().filter_map(|list| {
            let Collection { title, members, .. } = Collection::parse(&list.content).ok()?;
            let files = members.iter().map(|member| (member.hash, compute_digest(&member.path)));
            let files = files.filter(|file| self.is_current_file(file)).collect();
            Some((list.file.hash, Origin { title: Some(title), files }))
        });
        origins.collect()
    }

    /// Returns whether the library still has the title and each path of `origin`.
    pub(super) fn is_current(&self, origin: &Origin) -> bool {
        !self.has_replaced_title(origin) && origin.files.iter().all(|it| self.is_current_file(it))
    }

    pub(super) fn has_replaced_title(&self, origin: &Origin) -> bool {
        origin.title.as_ref().is_some_and(|title| !self.titles.contains(title))
    }

    /// Returns the other files of the outdated `origin` of the entry `hash`, if it has current ones.
    pub(super) fn remove_outdated_names(
        &self,
        hash: &ContentHash,
        mut origin: Origin,
    ) -> Option<Origin> {
        origin.title.take_if(|title| !self.titles.contains(title));
        origin.files.retain(|file| file.0 != *hash && self.is_current_file(file));
        (!origin.files.is_empty()).then_some(origin)
    }

    /// Returns the listed recording `file` under its current path, unless the library has no entry for it.
    pub(super) fn rename_file(&self, file: &FileInfo, origin: &Origin) -> Option<FileInfo> {
        let entry = self.library.find_entry(&file.hash)?;
        let mut paths = self.library.list_member_paths(&entry);
        let has_title = |title: &str| strip_title(&file.directory, title).is_some();
        paths.retain(|(title, _)| origin.title.is_some() || has_title(title));
        let path = match paths.iter().max_by_key(|(title, _)| has_title(title)) {
            Some((title, path)) => join_path(title, path),
            None => join_path(&entry.file.directory, &entry.file.name),
        };
        let (directory, name) = path.rsplit_once('/').unwrap_or(("", &path));
        Some(FileInfo { directory: directory.to_owned(), name: name.to_owned(), ..file.clone() })
    }

    fn is_current_file(&self, (hash, digest): &(ContentHash, u64)) -> bool {
        let entries = self.library.list_entries(hash);
        let is_missing = |entry: &LibraryEntry| entry.state == EntryState::Missing;
        let is_only_missing = entries.iter().all(is_missing);
        (entries.iter()).any(|it| has_path(it, *digest) && (is_only_missing || !is_missing(it)))
    }
}

/// Returns whether the path that is sent with `entry` ends with the one that has `digest`.
fn has_path(entry: &LibraryEntry, digest: u64) -> bool {
    let path = join_path(&entry.file.directory, &entry.file.name);
    let starts = path.match_indices('/').map(|(index, _)| index + 1);
    starts.chain([0]).any(|start| compute_digest(&path[start..]) == digest)
}

/// Returns the rest of `directory`, if that is `title` or below it.
fn strip_title<'a>(directory: &'a str, title: &str) -> Option<&'a str> {
    let rest = directory.strip_prefix(title)?;
    if rest.is_empty() { Some(rest) } else { rest.strip_prefix('/') }
}

pub(super) fn join_path(directory: &str, name: &str) -> String {
    if directory.is_empty() { name.to_owned() } else { format!("{directory}/{name}") }
}

/// A collection replaces the characters that a path must not have, and the library sends them.
fn compute_digest(path: &str) -> u64 {
    let is_replaced = |character| character != '/' && is_forbidden_in_path(character);
    let hash = blake3::hash(path.replace(is_replaced, "_").as_bytes());
    u64::from_le_bytes(std::array::from_fn(|index| hash.as_bytes()[index]))
}
