//! Finds what the user's catalogs still list although the library has taken it back.
//!
//! Nothing changes by itself: an unlisted recording is deleted by every mirror, and a rename uses up
//! the same budget there. The user decides, and a custodian releases no catalog until then.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vesna_proto::mirror::{Catalog, ShardSource};
use vesna_proto::{ContentHash, FileInfo, FileKind};

use super::origins::{LibraryNames, Origin, OriginKey, join_path};
use super::session::{EditingSession, convert_result};
use super::{CatalogChange, Catalogs, decode_catalog};
use crate::Error;

/// An entry of a catalog that the library has withdrawn, replaced or renamed.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OutdatedEntry {
    /// The title of the catalog.
    pub catalog: String,
    /// The hash of the recording or the collection.
    pub hash: ContentHash,
    /// The listed directory and name.
    pub path: String,
    /// The path in the library now. Without one, the entry can only be withdrawn or kept.
    pub new_path: Option<String>,
}

/// The last review, which reads every shard.
#[derive(Default)]
pub(super) struct CachedReview {
    /// The revisions of the library's rules, lists and files.
    revisions: Option<[u64; 3]>,
    entries: Vec<OutdatedEntry>,
}

impl Catalogs {
    /// Returns the outdated entries that the user has not chosen to keep, by catalog and path.
    pub fn list_outdated_entries(&self) -> Result<Vec<OutdatedEntry>, Error> {
        if self.list_editions().is_empty() {
            return Ok(Vec::new());
        }
        let (_guard, mut cached) = (self.session.lock(), self.review.lock());
        let library = &self.library;
        let revisions = Some([
            library.get_rules_revision(),
            library.get_collections_revision(),
            library.get_revision(),
        ]);
        if cached.revisions != revisions {
            *cached = CachedReview { revisions, entries: self.review_shards()? };
        }
        Ok(cached.entries.clone())
    }

    /// Records that the catalogs go on listing the outdated `entries` as they are.
    pub fn keep_entries(&self, entries: &[OutdatedEntry]) -> Result<(), Error> {
        let _guard = self.session.lock();
        self.library.keep_contents_listed(entries.iter().map(|entry| entry.hash))?;
        let (names, mut origins) = (LibraryNames::new(&self.library), self.origins.lock());
        let rows = entries.iter().filter_map(|entry| {
            let key = (entry.catalog.clone(), entry.hash);
            let origin = origins.0.get(&key)?.clone();
            Some((key, Some(names.acknowledge_changes(origin))))
        });
        let rows = rows.collect();
        origins.commit_rows(&self.directory, rows)?;
        self.library.announce_catalog_change();
        Ok(())
    }

    /// Returns whether the catalog `title` has a name from the library that the library has no longer.
    pub(crate) fn has_outdated_name(&self, title: &str) -> bool {
        let (names, origins) = (LibraryNames::new(&self.library), self.origins.lock());
        origins.0.iter().any(|((catalog, _), origin)| catalog == title && !names.is_current(origin))
    }

    /// Gives the recordings in [`CatalogChange::renamed`] their current paths, and likewise those
    /// below the replaced title of a collection that `change` removes. Returns their descriptions.
    pub(super) fn rename_files(
        &self,
        title: &str,
        session: &mut EditingSession,
        change: &CatalogChange,
    ) -> Result<Vec<FileInfo>, Error> {
        let shards = self.open_shards()?;
        let (names, origins) = (LibraryNames::new(&self.library), self.origins.lock());
        let find_origin = |hash: &ContentHash| origins.0.get(&(title.to_owned(), *hash));
        let removed_origins = change.removed.iter().filter_map(find_origin);
        let replaced_titles: BTreeSet<_> =
            removed_origins.filter(|it| names.has_replaced_title(it)).map(|it| &it.title).collect();
        let mut files = Vec::new();
        let moved = (origins.0.iter())
            .filter(|((catalog, _), it)| catalog == title && replaced_titles.contains(&it.title));
        for hash in change.renamed.iter().chain(moved.map(|((_, hash), _)| hash)) {
            let rename = |file: &FileInfo| names.rename_file(file, find_origin(hash)?);
            files
                .extend(convert_result(session.editor.replace_file(shards, hash, rename), shards)?);
        }
        Ok(files)
    }

    /// Returns the rows for the library's newly listed `files`, and for the user's collections that
    /// `session` lists and that have no row.
    pub(super) fn find_origins<'a>(
        &self,
        title: &str,
        session: &EditingSession,
        files: impl Iterator<Item = &'a FileInfo>,
    ) -> Vec<(OriginKey, Option<Origin>)> {
        let (names, origins) = (LibraryNames::new(&self.library), self.origins.lock());
        let to_key = |hash| (title.to_owned(), hash);
        let collections = names.list_collection_origins(|&hash| {
            session.editor.is_listed(&hash) && !origins.0.contains_key(&to_key(hash))
        });
        // A collection has the paths of the time at which it was created.
        let members = BTreeSet::from_iter(collections.iter().flat_map(|(_, it)| it.iter_hashes()));
        let recordings = files.map(|file| {
            let origin = names.find_new_origin(file, None, members.contains(&file.hash));
            (file.hash, origin.unwrap_or_else(|| Origin::from_chosen_path(file)))
        });
        recordings.chain(collections).map(|(hash, origin)| (to_key(hash), Some(origin))).collect()
    }

    /// Stores a row for each file of the restored `catalog` that is in the library or `deposited`.
    /// The disk that knew where its path came from may be lost.
    pub(super) fn restore_origins(
        &self,
        title: &str,
        catalog: &Catalog,
        deposited: &BTreeSet<ContentHash>,
    ) -> Result<(), Error> {
        let (shards, names) = (self.open_shards()?, LibraryNames::new(&self.library));
        let (origins, mut rows) = (self.origins.lock().0.clone(), Vec::new());
        for shard_hash in catalog.iter_file_shards() {
            for file in convert_result(shards.read_shard(&shard_hash), shards)?.files() {
                let key = (title.to_owned(), file.hash);
                if FileKind::from_name(&file.name) == FileKind::Recording {
                    let is_own = deposited.contains(&file.hash)
                        || self.library.find_entry(&file.hash).is_some();
                    let origin = names.find_new_origin(file, origins.get(&key), is_own);
                    rows.extend(origin.map(|it| (key, Some(it))));
                }
            }
        }
        self.origins.lock().commit_rows(&self.directory, rows)
    }

    /// Replaces the rows of the `renamed` files, and erases those that `session` does not list.
    pub(super) fn replace_origins(
        &self,
        title: &str,
        session: &EditingSession,
        renamed: &[FileInfo],
    ) -> Result<(), Error> {
        let (names, mut origins) = (LibraryNames::new(&self.library), self.origins.lock());
        let to_row = |file: &FileInfo| ((title.to_owned(), file.hash), names.find_origin(file));
        let unlisted = (origins.0.keys())
            .filter(|(catalog, hash)| catalog == title && !session.editor.is_listed(hash));
        let rows =
            Vec::from_iter(renamed.iter().map(to_row).chain(unlisted.map(|it| (it.clone(), None))));
        if !rows.is_empty() {
            origins.commit_rows(&self.directory, rows)?;
            self.library.announce_catalog_change();
        }
        Ok(())
    }

    /// It also makes the origins agree with the shards, as after a restore or an upgrade.
    fn review_shards(&self) -> Result<Vec<OutdatedEntry>, Error> {
        let (shards, names) = (self.open_shards()?, LibraryNames::new(&self.library));
        let collections = BTreeMap::from_iter(names.list_collection_origins(|_| true));
        // The deposit's thread must not wait for the shards. The caller excludes any writer.
        let mut unlisted = self.origins.lock().0.clone();
        let (mut entries, mut rows) = (Vec::new(), Vec::new());
        for edition in self.list_editions() {
            let (title, catalog) = (&edition.announcement.title, decode_catalog(edition.body())?);
            for shard_hash in catalog.iter_file_shards() {
                for file in convert_result(shards.read_shard(&shard_hash), shards)?.files() {
                    let key = (title.clone(), file.hash);
                    let old_origin = unlisted.remove(&key);
                    let new_origin = match (&old_origin, FileKind::from_name(&file.name)) {
                        (Some(_), FileKind::Collection) => None,
                        (None, FileKind::Collection) => collections.get(&file.hash).cloned(),
                        (old, _) => names.find_new_origin(file, old.as_ref(), false),
                    };
                    rows.extend(new_origin.clone().map(|it| (key, Some(it))));
                    let origin = new_origin.or(old_origin);
                    let outdated_origin = origin.filter(|it| !names.is_current(it));
                    if outdated_origin.is_some() || self.library.needs_unlisting(&file.hash) {
                        let renamed = outdated_origin.and_then(|it| names.rename_file(file, &it));
                        entries.push(OutdatedEntry {
                            catalog: title.clone(),
                            hash: file.hash,
                            path: join_path(&file.directory, &file.name),
                            new_path: renamed.map(|it| join_path(&it.directory, &it.name)),
                        });
                    }
                }
            }
        }
        rows.extend(unlisted.into_keys().map(|key| (key, None)));
        if !rows.is_empty() {
            self.origins.lock().commit_rows(&self.directory, rows)?;
            self.library.announce_catalog_change();
        }
        entries.sort_unstable_by(|left, right| {
            (&left.catalog, &left.path).cmp(&(&right.catalog, &right.path))
        });
        Ok(entries)
    }
}
