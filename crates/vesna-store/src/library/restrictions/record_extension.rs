//! The fields that format version 3 has added to the record of a download.

use std::collections::BTreeSet;
use std::ffi::OsStr;
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vesna_downloads::CompletionId;

use super::{Change, DownloadRecord};
use crate::library::fingerprint::Fingerprint;

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(in crate::library) struct RecordExtension {
    /// The number of the user's directories between the output directory and those of the request.
    pub(in crate::library) extra_depth: usize,
    /// The last completion that has found the file, and not created it.
    pub(in crate::library) verification_id: Option<CompletionId>,
    /// Of the shares that named the file or one of its directories before it moved.
    pub(in crate::library) former_shares: BTreeSet<Fingerprint>,
    /// The fingerprint of the exact identifier with which the file was last found.
    pub(in crate::library) file_id: Option<Fingerprint>,
}

impl Change {
    pub(super) fn from_download(path: Arc<OsStr>, record: Option<DownloadRecord>) -> Self {
        match record.map(Box::new) {
            Some(record) if record.extension != RecordExtension::default() => {
                Self::ExtendedDownload(path, record.extension.clone().into(), record)
            }
            record => Self::Download(path, record),
        }
    }
}

impl DownloadRecord {
    /// Returns the directory above those that the request for the download at `path` has named.
    pub(in crate::library) fn get_parent_directory<'a>(&self, path: &'a Path) -> &'a Path {
        path.ancestors().take(2 + self.directory_count).last().unwrap_or(path)
    }

    /// Returns the directory that the user chose for the download at `path`.
    pub(in crate::library) fn get_output_directory<'a>(&self, path: &'a Path) -> &'a Path {
        let ancestors = self.get_parent_directory(path).ancestors();
        ancestors.take(1 + self.extension.extra_depth).last().unwrap_or(path)
    }

    /// Keeps `output_directory` for the download that has moved to `path`, if that is below it.
    pub(in crate::library) fn keep_output_directory(
        &mut self,
        output_directory: &Path,
        path: &Path,
    ) {
        let mut ancestors = self.get_parent_directory(path).ancestors();
        self.extension.extra_depth =
            ancestors.position(|ancestor| ancestor == output_directory).unwrap_or(0);
    }

    /// Updates the directories of the download that the user has moved from `old_path` to `path`.
    pub(in crate::library) fn apply_move(&mut self, old_path: &Path, path: &Path) {
        let output_directory = self.get_output_directory(old_path);
        let [old_parent, parent] = [old_path, path].map(|path| self.get_parent_directory(path));
        let has_directory_moved = old_path.strip_prefix(old_parent) == path.strip_prefix(parent)
            && old_path.ancestors().nth(self.directory_count).is_some_and(|old| !old.exists());
        if old_parent != parent && !has_directory_moved {
            self.directory_count = 0;
        }
        self.keep_output_directory(output_directory, path);
    }
}
