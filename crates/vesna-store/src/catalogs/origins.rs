//! What the entries of a catalog have from the user's library, and so can become outdated.
//!
//! A maintainer also lists files that the library never had. Those have no [`Origin`]. A file that
//! is only missing from its disk is not outdated either.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vesna_proto::terms::cut_text;
use vesna_proto::{ContentHash, FileInfo, FileKind};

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
    files: Vec<(ContentHash, SourcePath)>,
    /// The digest of a recording's listed path, which a restore can replace.
    listed_digest: Option<u64>,
}

/// The path that the library must give a file for its entry to be current.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
enum SourcePath {
    /// One that ends with the path that has this digest.
    Digest(u64),
    /// Any, since the maintainer has chosen the listed one.
    Any,
    /// This listed one, without any title of the user's. The library may have had it at an earlier
    /// time, and need not have the file yet.
    Unverified(String),
}

impl Origin {
    pub(super) fn iter_hashes(&self) -> impl Iterator<Item = ContentHash> {
        self.files.iter().map(|(hash, _)| *hash)
    }

    fn from_recording(file: &FileInfo, title: Option<&String>, path: SourcePath) -> Self {
        // A shard cuts a longer directory.
        let directory = cut_text(&file.directory, u8::MAX.into());
        let listed_digest = Some(compute_digest(&join_path(&directory, &file.name)));
        Self { title: title.cloned(), files: vec![(file.hash, path)], listed_digest }
    }

    /// Returns the origin of the recording `file`, whose path the maintainer has chosen.
    pub(super) fn from_chosen_path(file: &FileInfo) -> Self {
        Self::from_recording(file, None, SourcePath::Any)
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
        let (title, digest) =
            self.match_path(&file.hash, &join_path(&file.directory, &file.name))?;
        Some(Origin::from_recording(file, title, SourcePath::Digest(digest)))
    }

    /// Returns what replaces the origin `old` of the listed recording `file`, if that is absent,
    /// unverified or of another listed path. If the file `may_be_own`, so may any path of it.
    pub(super) fn find_new_origin(
        &self,
        file: &FileInfo,
        old: Option<&Origin>,
        may_be_own: bool,
    ) -> Option<Origin> {
        if old.is_none() && !may_be_own {
            return self.library.find_entry(&file.hash).and_then(|_| self.find_origin(file));
        }
        let path = join_path(&file.directory, &file.name);
        let unverified = Origin::from_recording(file, None, SourcePath::Unverified(path));
        match old.filter(|old| old.listed_digest == unverified.listed_digest) {
            Some(old) if *old == unverified => self.find_origin(file),
            Some(_) => None,
            None => self.find_origin(file).or(Some(unverified)),
        }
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
            let files = (members.iter())
                .filter(|member| self.library.find_entry(&member.hash).is_some())
                .map(|member| (member.hash, SourcePath::Digest(compute_digest(&member.path))))
                .collect();
            Some((list.file.hash, Origin { title: Some(title), files, listed_digest: None }))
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

    /// Returns the outdated `origin` after a decision to keep its entry, so that only a further
    /// change of the library outdates that again.
    pub(super) fn acknowledge_changes(&self, mut origin: Origin) -> Origin {
        origin.title.take_if(|title| !self.titles.contains(title));
        origin.files.retain_mut(|file| {
            let Some(LibraryEntry { file: own, .. }) = self.library.find_entry(&file.0) else {
                return false;
            };
            if !self.is_current_file(file) {
                file.1 = SourcePath::Digest(compute_digest(&join_path(&own.directory, &own.name)));
            }
            true
        });
        origin
    }

    /// Returns the listed recording `file` under its current path, unless it has to be unlisted.
    pub(super) fn rename_file(&self, file: &FileInfo, origin: &Origin) -> Option<FileInfo> {
        if FileKind::from_name(&file.name) == FileKind::Collection
            || self.library.needs_unlisting(&file.hash)
        {
            return None;
        }
        let has_title = |title: &str| strip_title(&file.directory, title).is_some();
        let path = match self.library.find_entry(&file.hash) {
            // A withdrawn copy may have a name that was never public.
            Some(entry) if entry.state != EntryState::Withdrawn => {
                let mut paths = self.library.list_member_paths(&entry);
                paths.retain(|(title, _)| origin.title.is_some() || has_title(title));
                match paths.iter().max_by_key(|(title, _)| has_title(title)) {
                    Some((title, path)) => join_path(title, path),
                    None => join_path(&entry.file.directory, &entry.file.name),
                }
            }
            // The user has kept this file, and only its title is outdated.
            _ if origin.files.iter().all(|it| self.is_current_file(it)) => {
                join_path(strip_title(&file.directory, origin.title.as_ref()?)?, &file.name)
            }
            _ => return None,
        };
        let (directory, name) = path.rsplit_once('/').unwrap_or(("", &path));
        Some(FileInfo { directory: directory.to_owned(), name: name.to_owned(), ..file.clone() })
    }

    fn is_current_file(&self, (hash, path): &(ContentHash, SourcePath)) -> bool {
        match path {
            SourcePath::Digest(digest) => self.has_current_path(hash, *digest),
            SourcePath::Any => self.library.find_entry(hash).is_some(),
            SourcePath::Unverified(path) => {
                self.library.find_entry(hash).is_none() || self.match_path(hash, path).is_some()
            }
        }
    }

    /// Returns the title with which the listed `path` starts, if it needs one, and the digest of the
    /// rest, if the library gives the file `hash` that path.
    fn match_path(&self, hash: &ContentHash, path: &str) -> Option<(Option<&String>, u64)> {
        let rests = self.titles.iter().filter_map(|it| Some((Some(it), strip_title(path, it)?)));
        ([(None, path)].into_iter().chain(rests))
            .map(|(title, rest)| (title, compute_digest(rest)))
            .find(|(_, digest)| self.has_current_path(hash, *digest))
    }

    fn has_current_path(&self, hash: &ContentHash, digest: u64) -> bool {
        let entries = self.library.list_entries(hash);
        let is_missing = |entry: &LibraryEntry| entry.state == EntryState::Missing;
        let is_only_missing = entries.iter().all(is_missing);
        (entries.iter()).any(|it| has_path(it, digest) && (is_only_missing || !is_missing(it)))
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
