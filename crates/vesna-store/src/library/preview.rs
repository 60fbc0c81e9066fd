//! Shows what a share would offer, before anything is offered.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vesna_proto::{ContentHash, FileInfo, Tags};

use super::entry::{Entry, Stamp};
use super::open::open_regular_file;
use super::paths::serialize_path_lossily;
use super::policy::Policy;
use super::walk::{Item, Walk};
use super::{Disclosure, Library, Omission, OmissionReason, ShareOptions, tags};
use crate::Error;

/// The rules that [`Library::add_share`] would store. It holds no lock and changes nothing.
pub struct Preview {
    policy: Policy,
    root: PathBuf,
    withheld_paths: HashSet<Arc<OsStr>>,
}

/// A line of a [`Preview`]. In JSON, the field `item` names the variant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "item", rename_all = "snake_case")]
pub enum PreviewItem {
    /// The first item.
    Start {
        /// The canonical path.
        #[serde(serialize_with = "serialize_path_lossily")]
        path: PathBuf,
        /// Whether it is a directory, and not a file.
        is_directory: bool,
        /// Whether files that are not recordings would be offered.
        all_files: bool,
        /// Whether the names of directories would be sent.
        directory_names: bool,
    },
    /// A file that would be offered.
    File(PreviewFile),
    /// A file or a directory that would not.
    Omission(Omission),
    /// The last item, without which the preview is incomplete.
    End,
}

/// What other nodes would learn from a file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PreviewFile {
    /// Where it is. This does not leave the node.
    #[serde(serialize_with = "serialize_path_lossily")]
    pub path: PathBuf,
    /// The file name.
    pub name: String,
    /// The directories that are sent with it, joined by `/`.
    pub directory: String,
    /// Its size, in bytes.
    pub size: u64,
    /// The tags that a searcher sees.
    #[serde(flatten)]
    pub tags: Tags,
    /// What a downloader finds besides.
    pub disclosures: Vec<Disclosure>,
}

impl Library {
    /// Prepares the preview of [`Self::add_share`], and refuses the paths that it refuses.
    pub fn preview_share(&self, path: &Path, options: ShareOptions) -> Result<Preview, Error> {
        let (root, options) = self.check_request(path, options)?;
        let policy = self.get_policy().preview_share(&root, options);
        let mut withheld_paths = HashSet::new();
        self.index.visit_slots(&[], |slot, _| {
            withheld_paths.extend(slot.entry.is_withheld.then(|| slot.entry.path.clone()));
        });
        Ok(Preview { policy, root, withheld_paths })
    }
}

impl Preview {
    /// Reads the tags of every file, and passes the items to `visit` until that breaks.
    pub fn visit_items(
        &self,
        mut visit: impl FnMut(PreviewItem) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        let shares = self.policy.shares();
        for share in shares.iter().filter(|share| share.path == self.root) {
            let (all_files, directory_names) = (share.all_files, share.directory_names);
            let (path, is_directory) = (share.path.clone(), share.path.is_dir());
            visit(PreviewItem::Start { path, is_directory, all_files, directory_names })?;
        }
        (0..shares.len())
            .filter(|&index| shares[index].path.starts_with(&self.root))
            .flat_map(|index| Walk::new(&self.policy, index))
            .try_for_each(|item| visit(self.convert_item(item)))?;
        visit(PreviewItem::End)
    }

    fn convert_item(&self, item: Item) -> PreviewItem {
        let (path, reason) = match item {
            Item::File(path, _) if self.withheld_paths.contains(path.as_os_str()) => {
                (path, OmissionReason::Changed)
            }
            Item::File(path, stamp) => match self.describe_file(&path, stamp) {
                Some(file) => return PreviewItem::File(file),
                None => (path, OmissionReason::Unreadable),
            },
            Item::Omitted(path, reason) => (path, reason),
            Item::Withdrawn(path, ..) => (path, OmissionReason::Withdrawn),
            Item::Unreadable(path, _) => (path, OmissionReason::Unreadable),
        };
        PreviewItem::Omission(Omission { reason, path })
    }

    fn describe_file(&self, path: &Path, stamp: Stamp) -> Option<PreviewFile> {
        let file = open_regular_file(path).ok()?;
        let entry = Entry {
            tags: tags::read_tags(&file, path),
            directory_depth: self.policy.get_directory_depth(path),
            ..Entry::new(path.as_os_str().into(), ContentHash([0; 32]), stamp)
        };
        let FileInfo { name, directory, size, tags, .. } = entry.to_file_info();
        let disclosures = tags::read_disclosures(&file, path);
        Some(PreviewFile { path: path.to_owned(), name, directory, size, tags, disclosures })
    }
}
