//! Converts the table `catalog_origins` of release 0.3.0 into [`Records`](super::records::Records).
//!
//! A row there has both where an entry's path came from and what the user has kept since.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vesna_proto::ContentHash;

use super::paths::to_title_stem;
use super::records::{Decision, EntryKey, Finding, Findings, RecordStore, Removal};
use crate::{Changeset, DataDirectory, Error, Library, Table};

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
        if let Some(finding) = finding {
            let title = title.as_deref().map(to_title_stem);
            let decision =
                Decision { listed_digest, title, findings: Findings::from([(hash, finding)]) };
            Arc::make_mut(&mut records.decisions).insert((to_title_stem(&key.0), hash), decision);
        }
    }
    store.replace_records(records, changes);
    Ok(())
}
