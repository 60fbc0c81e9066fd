//! The part of a backup that opens the copies in `mirror/` and `catalogs/`, if their disk survives.

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use vesna_proto::mirror::MirrorState;
use zeroize::Zeroizing;

use crate::catalogs::DOCUMENT as CATALOG_DOCUMENT;
use crate::directory::StateReader;
use crate::library::CollectionBackup;
use crate::mirror::{KEY_DOCUMENTS, MIRROR_PENDING_HIDES, MIRROR_PURGES, STATE_DOCUMENTS};
use crate::{Changeset, DataDirectory, Error, Snapshot};

type Key = Zeroizing<[u8; 32]>;

/// The keys of the mirror's copies and of the catalogs' shards. Only they are in a backup's file.
/// The other fields come from the state that a restore replaces.
#[derive(Default, Serialize, Deserialize)]
pub struct CopyBackup {
    mirror_key: Option<Key>,
    catalog_key: Option<Key>,
    #[serde(skip)]
    mirror_state: Option<Value>,
    #[serde(skip)]
    catalog_document: Option<Value>,
    #[serde(skip)]
    catalog_editions: CollectionBackup,
    #[serde(skip)]
    rows: Snapshot,
}

/// The field of the catalogs' document that a backup has.
#[derive(Deserialize)]
struct CatalogKey {
    key: Option<Key>,
}

impl CopyBackup {
    /// Reads the keys from a data directory.
    pub fn read(reader: &StateReader) -> Result<Self, Error> {
        let catalogs: Option<CatalogKey> = reader.load_first(&[CATALOG_DOCUMENT])?;
        Ok(Self {
            mirror_key: reader.load_first(&KEY_DOCUMENTS)?,
            catalog_key: catalogs.and_then(|document| document.key),
            ..Self::default()
        })
    }

    /// Reads the keyed hashes of the files that the mirror's user has purged.
    pub fn read_purges(reader: &StateReader) -> Result<Option<MirrorState>, Error> {
        // Release fb2d487 kept them in the state alone.
        let state: Option<MirrorState> = reader.load_first(&[MIRROR_PURGES, STATE_DOCUMENTS[0]])?;
        Ok(state.as_ref().and_then(MirrorState::extract_purges))
    }

    /// Leaves out the mirror's key. A node with that key and no quota deletes the copies.
    pub fn remove_mirror_key(&mut self) {
        self.mirror_key = None;
    }

    /// Takes the keys and the mirror's state from `replaced`, which has written the copies last.
    pub fn merge_keys(&mut self, replaced: &StateReader) -> Result<(), Error> {
        let current = Self::read(replaced)?;
        self.mirror_key = current.mirror_key.or(self.mirror_key.take());
        self.catalog_key = current.catalog_key.or(self.catalog_key.take());
        self.mirror_state = replaced.load_first(&STATE_DOCUMENTS)?;
        self.rows.append(replaced.read_tables(&[MIRROR_PENDING_HIDES.name()])?);
        Ok(())
    }

    /// Takes the catalogs from `replaced`, whose publishing key the restored node keeps. No mirror
    /// may have their editions yet.
    pub fn merge_catalogs(&mut self, replaced: &StateReader) -> Result<(), Error> {
        self.catalog_document = replaced.load(CATALOG_DOCUMENT)?;
        if self.catalog_document.is_some() {
            self.catalog_editions = CollectionBackup::read_catalogs(replaced)?;
        }
        Ok(())
    }

    /// Stores it durably in the newly created `directory`.
    pub fn restore(self, directory: &DataDirectory) -> Result<(), Error> {
        if let Some(key) = &self.mirror_key {
            directory.save_redundant(KEY_DOCUMENTS, key)?;
        }
        if let Some(state) = &self.mirror_state {
            directory.save_redundant(STATE_DOCUMENTS, state)?;
        }
        if let Some(key) = &self.catalog_key {
            let mut document =
                self.catalog_document.unwrap_or(json!({ "titles": [], "removed": [] }));
            document["key"] = json!(key);
            directory.save(CATALOG_DOCUMENT, &document)?;
        }
        let mut changes = Changeset::from(self.rows);
        self.catalog_editions.restore(&mut changes);
        directory.commit(changes)
    }
}
