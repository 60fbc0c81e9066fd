//! Imports `collections.vesna` and `editions.vesna`.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};
use vesna_store::{Changeset, DataDirectory, DocumentFormat, Error, Table, path_format};

use crate::requests::document;

pub(crate) const FILES: &[&str] = &["collections", "editions"];

/// Version 1 has only collections that the user made.
const OLD_COLLECTIONS: DocumentFormat = DocumentFormat::new("collections", &[Some]);
const OLD_EDITIONS: DocumentFormat = DocumentFormat::new("editions", &[]);

/// The key is the directory and the hash.
const COLLECTIONS: Table<(Value, Value), Value> = Table::new("collections");
const EDITIONS: Table<(), Map<String, Value>> = Table::new("editions");

#[derive(Serialize)]
struct OptionalPath(#[serde(with = "path_format::optional")] Option<PathBuf>);

#[derive(Deserialize)]
struct OldRecord {
    #[serde(default, with = "path_format::optional")]
    path: Option<PathBuf>,
    title: String,
    /// Absent up to 0.2.0, which made titles of hidden directory names without asking.
    #[serde(default)]
    is_title_approved: Option<bool>,
    file: Value,
    /// In hexadecimal. Empty if the collection was not offered because of a withdrawal.
    content: String,
    #[serde(default)]
    is_fetched: bool,
    #[serde(default)]
    is_in_downloads: bool,
    #[serde(default)]
    is_removed: bool,
    #[serde(default)]
    statements: Vec<Value>,
}

pub(crate) fn import(directory: &DataDirectory, changes: &mut Changeset) -> Result<(), Error> {
    let records: Vec<OldRecord> = directory.load(OLD_COLLECTIONS)?.unwrap_or_default();
    let old_data_directory = document::read(directory)?.environment.data_directory;
    for (index, mut old) in records.into_iter().enumerate() {
        if let Some(path) = old.path.as_mut().filter(|_| old.is_fetched) {
            if let Some(old_data_directory) = &old_data_directory {
                document::relocate_path(path, old_data_directory, directory.path());
            }
            *path = directory.to_stored_path(path);
        }
        let path = json!(OptionalPath(old.path));
        let origin = if old.is_fetched {
            json!({ "kind": "fetched", "is_in_downloads": old.is_in_downloads, "is_removed": old.is_removed })
        } else {
            json!({ "kind": "own", "is_title_approved": old.is_title_approved == Some(true) })
        };
        let record = json!({
            "path": path,
            "title": old.title,
            "origin": origin,
            "sequence_number": index,
            "edition": { "file": old.file, "content": old.content, "replaces": [] },
            "earlier_editions": [],
            "statements": old.statements,
        });
        changes.put(COLLECTIONS, &(path, old.file["hash"].clone()), &record);
    }
    if let Some(mut editions) = directory.load::<Map<String, Value>>(OLD_EDITIONS)? {
        editions.entry("restored_keys").or_insert(json!([]));
        changes.put(EDITIONS, &(), &editions);
    }
    Ok(())
}
