//! Converts the table `catalog_origins` of release 0.3.0 into [`Records`](super::records::Records).
//!
//! A row there has both where an entry's path came from and what the user has kept since.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vesna_proto::ContentHash;

use super::collections::list_members;
use super::paths::{compute_digest, iter_title_splits, join_path, to_title_stem};
use super::records::{Decision, EntryKey, Finding, Findings, Members, RecordStore, Removal};
use crate::{Changeset, Collection, DataDirectory, Error, Library, Table};

const ORIGINS: Table<EntryKey, Origin> = Table::new("catalog_origins");

#[derive(Serialize, Deserialize)]
struct Origin {
    /// The user's title in the entry, unless its removal was kept.
    title: Option<String>,
    /// The recording, or the files of the collection, without those whose loss was kept.
    files: Vec<(ContentHash, SourcePath)>,
    /// `None` for a collection.
    listed_digest: Option<u64>,
}

#[derive(Serialize, Deserialize)]
enum SourcePath {
    Digest(u64),
    Any,
    Unverified(String),
}

pub(super) fn migrate_origins(
    directory: &DataDirectory,
    library: &Library,
    store: &RecordStore,
) -> Result<(), Error> {
    let rows = directory.load_rows(ORIGINS)?;
    if rows.is_empty() {
        return Ok(());
    }
    let (mut records, mut changes) = (store.get_snapshot(), Changeset::default());
    let own_titles = library.list_own_titles();
    let kept_members = list_kept_members(library, &rows);
    for (key, Origin { title, files, listed_digest }) in rows {
        changes.delete(ORIGINS, &key);
        let (removals, hash) = (Arc::make_mut(&mut records.removals), key.1);
        // That release recognized an open question by the absence of the title or of the file.
        if let Some(title) = title.as_ref().filter(|title| !own_titles.contains(*title)) {
            removals.entry(Removal::from_title(title)).or_default();
        }
        let mut digests = Vec::new();
        for (hash, path) in &files {
            let is_absent =
                library.find_entry(hash).is_none() && !library.is_content_excluded(hash);
            if is_absent && !matches!(path, SourcePath::Unverified(_)) {
                removals.entry(Removal::Content(*hash)).or_default();
            }
            if let SourcePath::Digest(digest) = path {
                digests.push((*hash, *digest));
            }
        }
        let mut findings = Findings::new();
        if listed_digest.is_none() {
            // The edition still names each file whose loss was kept, and that may be shared again.
            let content = library.read_stored_edition(&hash);
            let members = match content.and_then(|content| Collection::parse(&content).ok()) {
                Some(collection) => list_members(&collection),
                None => kept_members
                    .get(&(key.0.clone(), title.as_deref().map(to_title_stem)))
                    .cloned()
                    .unwrap_or_default(),
            };
            let row_hashes = HashSet::<_>::from_iter(files.iter().map(|(hash, _)| *hash));
            for (hash, digest) in members.into_iter().filter(|it| !row_hashes.contains(&it.0)) {
                digests.push((hash, digest));
                let is_excluded = library.is_content_excluded(&hash);
                findings.extend(is_excluded.then_some((hash, Finding::Excluded)));
            }
        }
        let finding = match (listed_digest, files.first()) {
            (None, _) => {
                Arc::make_mut(&mut records.members).insert(hash, digests);
                title.is_none().then_some(Finding::TitleRemoved(0))
            }
            (Some(_), None) => Some(Finding::Deleted(0)),
            (Some(_), Some((_, SourcePath::Any))) => Some(Finding::AnyPath),
            (Some(listed), Some((_, SourcePath::Digest(digest)))) => {
                (*digest != listed).then_some(Finding::Moved(*digest))
            }
            (Some(_), Some((_, SourcePath::Unverified(_)))) => None,
        };
        findings.extend(finding.map(|finding| (hash, finding)));
        if !findings.is_empty() {
            let title = title.as_deref().map(to_title_stem);
            let decision = Decision { listed_digest, title, findings };
            Arc::make_mut(&mut records.decisions).insert((to_title_stem(&key.0), hash), decision);
        }
    }
    store.replace_records(records, changes);
    Ok(())
}

/// Returns the recordings whose loss was kept, by their catalog and their collection's title stem.
/// Each listed edition of that collection may name them.
fn list_kept_members(
    library: &Library,
    rows: &[(EntryKey, Origin)],
) -> BTreeMap<(String, Option<String>), Members> {
    let mut members = BTreeMap::<_, Members>::new();
    for ((catalog, hash), origin) in rows.iter().filter(|(_, origin)| origin.files.is_empty()) {
        let Some(listed_digest) = origin.listed_digest else { continue };
        let title = origin.title.as_deref();
        let member = library.list_entries(hash).iter().find_map(|entry| {
            let path = join_path(&entry.file.directory, &entry.file.name);
            // A row has no title if that is also the name of the file's directory.
            let listed_path = (iter_title_splits(&path).map(|(_, rest)| rest).chain([&*path]))
                .map(|rest| join_path(title.unwrap_or_default(), rest))
                .find(|candidate| compute_digest(candidate) == listed_digest)?;
            let mut splits = iter_title_splits(&listed_path);
            let split = splits.find(|it| title.is_none_or(|title| it.0 == to_title_stem(title)));
            split.map(|(stem, rest)| (stem, compute_digest(rest)))
        });
        if let Some((stem, digest)) = member.or(title.map(|it| (to_title_stem(it), listed_digest)))
        {
            members.entry((catalog.clone(), Some(stem))).or_default().push((*hash, digest));
        }
    }
    members
}
