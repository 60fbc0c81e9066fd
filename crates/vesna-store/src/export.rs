//! A signed collection on a removable disk: a directory with its files and a [`Manifest`].
//!
//! The disk comes from a stranger, and its file system may have changed any name. So a file is found
//! by its size and its hash, and no path is read from the manifest.

mod manifest;
mod scan;
mod writer;

use std::collections::HashMap;
use std::fs;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use vesna_proto::ContentHash;

use self::manifest::MANIFEST_NAME;
pub use self::manifest::Manifest;
use self::scan::scan_directory;
pub(crate) use self::writer::FileSource;
pub use self::writer::{ExportPlan, ExportSummary};
use crate::error::{ExportError, IoResultExt};
use crate::{CollectionMember, Error, sanitize_path};

/// The most paths in a message or a summary.
const MAX_NAMED_COUNT: usize = 20;

/// How far one stage of an export or an import is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopyProgress {
    /// The stage.
    pub stage: CopyStage,
    /// The bytes that it has read.
    pub done_bytes: u64,
    /// The bytes that it reads in all.
    pub total_bytes: u64,
}

/// A stage of an export or an import.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CopyStage {
    /// The files on the removable disk are hashed.
    Verifying,
    /// Files are written.
    Copying,
}

/// Receives the progress, and returns whether to go on.
pub type ProgressListener<'a> = &'a mut dyn FnMut(CopyProgress) -> ControlFlow<()>;

/// The directory of an export whose signature is verified.
pub struct Export {
    directory: PathBuf,
    /// What the directory holds.
    pub manifest: Manifest,
}

/// The content that the downloads take from an export instead of the network.
pub struct ImportSource {
    /// The collection's own file.
    pub(crate) list: (ContentHash, Vec<u8>),
    /// The path and the size of each verified file.
    pub(crate) files: HashMap<ContentHash, (PathBuf, u64)>,
}

impl Export {
    /// Opens the export that is `directory`, or the only one directly in it. Its manifest names it too.
    pub fn open(directory: &Path) -> Result<Self, Error> {
        let has_manifest = |path: &PathBuf| path.join(MANIFEST_NAME).symlink_metadata().is_ok();
        let mut paths = vec![directory.canonicalize().add_context("read", directory)?];
        if paths[0].ends_with(MANIFEST_NAME) {
            paths[0].pop();
        }
        if !has_manifest(&paths[0]) {
            let entries = fs::read_dir(&paths[0]).add_context("read", directory)?.flatten();
            let entries = entries.filter(|entry| entry.file_type().is_ok_and(|kind| kind.is_dir()));
            paths = entries.map(|entry| entry.path()).filter(has_manifest).collect();
            paths.sort();
        }
        match &paths[..] {
            [] => Err(ExportError::ExportNotFound { path: directory.to_owned() }.into()),
            [path] => Ok(Self { manifest: Manifest::read(path)?, directory: path.clone() }),
            _ => {
                let names = paths.iter().take(MAX_NAMED_COUNT).map(|path| format!("{path:?}"));
                Err(ExportError::SeveralExports { paths: Vec::from_iter(names).join(", ") }.into())
            }
        }
    }

    /// Hashes the files, and fails unless each that the manifest promises is intact.
    ///
    /// The result provides `list`, which is the manifest's edition or a newer one.
    pub fn verify_files(
        &self,
        list: Vec<u8>,
        listener: ProgressListener,
    ) -> Result<ImportSource, Error> {
        let scan = scan_directory(&self.directory, self.manifest.iter_members(), listener)?;
        let mut files = HashMap::new();
        for member in self.manifest.iter_members() {
            let Some(path) = scan.paths.get(&member.hash).and_then(|paths| paths.first()) else {
                let (directory, name) = split_member_path(member);
                let path = self.directory.join(sanitize_path(directory, name));
                return Err(match path.symlink_metadata() {
                    Ok(_) => ExportError::ExportDamaged { path }.into(),
                    Err(_) => ExportError::ExportIncomplete { path }.into(),
                });
            };
            files.insert(member.hash, (path.clone(), member.size));
        }
        Ok(ImportSource { list: (ContentHash::from_content(&list), list), files })
    }
}

impl ImportSource {
    /// Returns whether this provides the content of `hash`.
    pub fn has_content(&self, hash: &ContentHash) -> bool {
        self.list.0 == *hash || self.files.contains_key(hash)
    }

    /// Returns the path on the removable disk of the file with `hash`.
    pub fn get_path(&self, hash: &ContentHash) -> Option<&Path> {
        self.files.get(hash).map(|(path, _)| &**path)
    }
}

/// Returns the directories and the name in the path of `member`.
fn split_member_path(member: &CollectionMember) -> (&str, &str) {
    member.path.rsplit_once('/').unwrap_or(("", &member.path))
}
