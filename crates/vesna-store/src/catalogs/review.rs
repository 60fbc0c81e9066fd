//! Finds what the user's catalogs still list although the library has taken it back.
//!
//! Nothing changes by itself: an unlisted recording is deleted by every mirror, and a rename uses up
//! the same budget there. The user decides, and a custodian releases no catalog until then.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vesna_proto::mirror::ShardSource;
use vesna_proto::{ContentHash, FileInfo, FileKind};

use super::origins::{LibraryNames, Origin, OriginKey, join_path};
use super::session::{EditingSession, convert_result};
use super::{CatalogChange, Catalogs, decode_catalog};
use crate::Error;

/// An entry of a catalog that the library has withdrawn, replaced or renamed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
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
    /// The revisions of the library's rules and of its lists, and the origins that were outdated.
    inputs: Option<([u64; 2], Vec<OriginKey>)>,
    /// The revision of the library's files.
    files_revision: u64,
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
        let revisions = [library.get_rules_revision(), library.get_collections_revision()];
        let (files_revision, keys) = (library.get_revision(), self.list_outdated_origins());
        // A second rename changes only the new path.
        let may_be_renamed = !keys.is_empty() && cached.files_revision != files_revision;
        let inputs = Some((revisions, keys));
        if cached.inputs != inputs || may_be_renamed {
            *cached = CachedReview { inputs, files_revision, entries: self.review_shards()? };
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
            Some((key, names.remove_outdated_names(&entry.hash, origin)))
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

    /// Returns the rows for those of `files` that the library names so, and for the user's
    /// collections that `session` lists and that have no row.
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
        let recordings = files.filter_map(|file| Some((file.hash, names.find_origin(file)?)));
        recordings.chain(collections).map(|(hash, origin)| (to_key(hash), Some(origin))).collect()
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

    fn list_outdated_origins(&self) -> Vec<OriginKey> {
        let (names, origins) = (LibraryNames::new(&self.library), self.origins.lock());
        let outdated = origins.0.iter().filter(|(_, origin)| !names.is_current(origin));
        outdated.map(|(key, _)| key.clone()).collect()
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
                        (None, FileKind::Collection) => {
                            collections.get(&file.hash).filter(|it| names.is_current(it)).cloned()
                        }
                        (Some(old), _) => old.find_restored(file),
                        (None, _) => names.find_origin(file),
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
