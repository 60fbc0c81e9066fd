//! The plaintext of a row: its key in JSON, a line feed, and its value in JSON.

use std::io;
use std::path::Path;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use zeroize::Zeroize;

use crate::Error;
use crate::cipher::Cipher;
use crate::directory::database_file::RowId;
use crate::error::IoResultExt;

/// Compact JSON has no line feed of its own.
const SEPARATOR: char = '\n';

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Row(String);

impl Row {
    pub(super) fn encode(key: &impl Serialize, value: &impl Serialize) -> io::Result<Self> {
        let mut bytes = serde_json::to_vec(key)?;
        bytes.push(SEPARATOR as u8);
        serde_json::to_writer(&mut bytes, value)?;
        bytes.shrink_to_fit();
        String::from_utf8(bytes).map(Self).map_err(io::Error::other)
    }

    /// Returns a row that has the ID of `key`, in the database at `path`.
    pub(super) fn encode_key(key: &impl Serialize, path: &Path) -> Result<Self, Error> {
        Self::encode(key, &()).add_context("encode a key of", path)
    }

    pub(super) fn from_text(text: &str) -> Self {
        Self(text.to_owned())
    }

    pub(super) fn as_str(&self) -> &str {
        &self.0
    }

    pub(super) fn open(
        table_name: &str,
        sealed: &[u8],
        cipher: &Cipher,
        path: &Path,
    ) -> Result<Self, Error> {
        let plaintext = cipher.open(&build_label(table_name), sealed);
        let text =
            plaintext.and_then(|mut bytes| String::from_utf8(std::mem::take(&mut bytes)).ok());
        text.map(Self).ok_or_else(|| Error::Damaged { path: path.to_owned() })
    }

    pub(super) fn seal(&self, table_name: &str, cipher: &Cipher) -> io::Result<Vec<u8>> {
        cipher.seal(&build_label(table_name), self.0.as_bytes())
    }

    pub(super) fn decode<K: DeserializeOwned, V: DeserializeOwned>(
        &self,
        path: &Path,
    ) -> Result<(K, V), Error> {
        let (key, value) = self.split_key();
        match (serde_json::from_str(key), serde_json::from_str(value)) {
            (Ok(key), Ok(value)) => Ok((key, value)),
            _ => Err(Error::Damaged { path: path.to_owned() }),
        }
    }

    pub(super) fn compute_id(&self, cipher: &Cipher) -> RowId {
        let digest = cipher.compute_keyed_hash("vesna 1 row key", self.split_key().0.as_bytes());
        std::array::from_fn(|index| digest.as_bytes()[index])
    }

    fn split_key(&self) -> (&str, &str) {
        self.0.split_once(SEPARATOR).unwrap_or_default()
    }
}

impl Drop for Row {
    fn drop(&mut self) {
        self.0.zeroize();
    }
}

pub(super) fn build_label(table_name: &str) -> String {
    format!("table {table_name}")
}
