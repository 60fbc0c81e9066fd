//! What the user gives to set up, unlock or restore a node.
#![expect(missing_docs, reason = "docs/internals/api.md describes the fields")]

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StartupRequest {
    pub passphrase: Option<Zeroizing<String>>,
    pub backup: Option<BackupUpload>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BackupUpload {
    pub name: PathBuf,
    #[serde(with = "hex")]
    pub content: Vec<u8>,
    pub new_passphrase: Option<Zeroizing<String>>,
    #[serde(default)]
    pub replace_identity: bool,
    #[serde(default)]
    pub resume_mirror: bool,
}

impl StartupRequest {
    pub(crate) fn get_passphrase(&self) -> Option<&str> {
        self.passphrase.as_deref().map(String::as_str)
    }
}

impl BackupUpload {
    pub(crate) fn get_new_passphrase(&self) -> Option<&str> {
        self.new_passphrase.as_deref().map(String::as_str).filter(|text| !text.is_empty())
    }
}
