//! The options of a deletion, and what the user is shown before it.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use vesna_downloads::Presence;
use vesna_proto::ContentHash;
use vesna_store::SavedDownload;

/// The options of [`crate::Handle::delete_downloads`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DeleteOptions {
    /// Whether to remove every [`OtherCopy`] too.
    pub all_copies: bool,
    /// Whether to delete a file that has changed or is unproven, and to erase the record of one on
    /// an absent disk.
    pub force: bool,
    /// The [`DeletionPlan::files`] that the user has confirmed. Those that it shows as altered,
    /// absent or unproven need no `force`. Nothing is deleted if the plan has another one by now.
    pub files: Option<Vec<PlannedFile>>,
}

/// What deleting some downloads would do.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeletionPlan {
    /// The files that it deletes, listed or not, ordered by path.
    pub files: Vec<PlannedFile>,
    /// The copies that it leaves, without [`DeleteOptions::all_copies`].
    pub copies: Vec<OtherCopy>,
}

/// One of [`DeletionPlan::files`].
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PlannedFile {
    /// It is not exact unless it is Unicode.
    pub path: String,
    /// What is at `path`.
    pub presence: Presence,
    /// Whether it may be the user's own file, since nothing proves that a download created it.
    #[serde(default)]
    pub is_unproven: bool,
}

/// Another place at which the node has, or is fetching, the content of a download.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OtherCopy {
    /// The content.
    pub hash: ContentHash,
    /// What the copy is.
    pub kind: CopyKind,
    /// Its file, if it is a saved download or the user's own. It is not exact unless it is Unicode.
    pub path: Option<String>,
    /// Its entry in the list of downloads, if it has one.
    pub id: Option<u64>,
    /// Whether other nodes can fetch it.
    pub is_offered: bool,
    #[serde(skip)]
    pub(super) exact_path: PathBuf,
}

/// What an [`OtherCopy`] is, and so how it is removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CopyKind {
    /// Another download. It is deleted.
    Download,
    /// Another download, whose file has other content by now. It stays.
    AlteredDownload,
    /// A named download, or the directory of a named collection, that is not at its path. It stays
    /// wherever the user may have moved it.
    Missing,
    /// The user's own file. It is withdrawn if it is in a share, and stays on disk.
    OwnFile,
    /// The mirror's copy. It is purged.
    Mirror,
    /// A file in a friend's deposit. It stays, since a deposit is deleted only as a whole.
    Deposit,
    /// The custodian's copy of a download that the user has added to the library. It remains until
    /// [`crate::Handle::withdraw_missing_files`] is called.
    Custodian,
}

impl OtherCopy {
    pub(super) fn from_download(saved: SavedDownload) -> Self {
        let kind = match saved.presence {
            Presence::Altered => CopyKind::AlteredDownload,
            _ if saved.is_own => CopyKind::OwnFile,
            _ => CopyKind::Download,
        };
        Self::new(saved.hash, kind, Some(saved.file.path), saved.offered_until_unix_s.is_some())
    }

    pub(super) fn new(
        hash: ContentHash,
        kind: CopyKind,
        path: Option<PathBuf>,
        is_offered: bool,
    ) -> Self {
        let text = path.as_ref().map(|path| path.to_string_lossy().into());
        Self { hash, kind, path: text, id: None, is_offered, exact_path: path.unwrap_or_default() }
    }
}
