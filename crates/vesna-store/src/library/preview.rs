//! Shows what a share would offer, before anything is offered.

mod copies;

use std::collections::HashMap;
use std::ffi::OsStr;
use std::fs::File;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use vesna_proto::{ContentHash, FileInfo, Tags};

use self::copies::Copies;
use super::entry::{Entry, FileState, Stamp};
use super::fingerprint::Subject;
use super::open::open_regular_file;
use super::paths::{resolve_path, serialize_path_lossily};
use super::policy::{Policy, ShareRule};
use super::private_directories::PrivateDirectories;
use super::restrictions::Restrictions;
use super::sketch::AudioSummary;
use super::walk::{Item, walk_tree};
use super::{Disclosure, Library, Omission, OmissionReason, ShareOptions, rules, tags};
use crate::Error;

/// What [`Library::add_share`] would store. It holds no lock and changes nothing.
pub struct Preview {
    policy: Policy,
    restrictions: Restrictions,
    root: PathBuf,
    share: ShareRule,
    /// The entries below `root`, without their tags.
    entries: HashMap<Arc<OsStr>, Entry>,
    shown_files: Arc<PreviewedFiles>,
}

/// The files that a preview has shown, in the states in which it read them.
#[derive(Default)]
pub(super) struct PreviewedFiles(Mutex<HashMap<FileState, (PathBuf, Stamp)>>);

impl PreviewedFiles {
    pub(super) fn contains(&self, stamp: Stamp) -> bool {
        self.0.lock().contains_key(&stamp.state())
    }

    pub(super) fn list_files(&self) -> Vec<(PathBuf, Stamp)> {
        self.0.lock().values().cloned().collect()
    }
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
    Omission {
        /// The path and the cause.
        #[serde(flatten)]
        omission: Omission,
        /// What a file would show if it were in [`ShareOptions::include`], if that would offer it.
        file: Option<PreviewFile>,
    },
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
    /// Stays the same in a later preview if the file is renamed.
    #[serde(default)]
    pub file_id: Option<String>,
    /// A number that the files of this preview share if they have the same content.
    #[serde(default)]
    pub copy_group: Option<usize>,
}

impl Library {
    /// Prepares the preview of [`Self::add_share`], and refuses the paths that it refuses.
    pub fn preview_share(&self, path: &Path, options: ShareOptions) -> Result<Preview, Error> {
        let (draft, root, share) = self.draft_share(path, options, None)?;
        let mut entries = HashMap::new();
        self.index.visit_slots(&[], |slot, _| {
            let Entry { ref path, stamp, needs_review, .. } = slot.entry;
            if slot.entry.path().starts_with(&root) {
                let entry = Entry::new(path.clone(), slot.entry.hash(), stamp);
                entries.insert(path.clone(), Entry { needs_review, ..entry });
            }
        });
        let shown_files = Arc::<PreviewedFiles>::default();
        *self.previewed_files.lock() = shown_files.clone();
        let (policy, restrictions) = (draft.build_policy(), draft.restrictions);
        Ok(Preview { policy, restrictions, root, share, entries, shown_files })
    }

    /// Opens a recording that the last preview showed, so that the user can listen to it.
    pub fn open_previewed_file(&self, path: &Path) -> Option<File> {
        let file =
            open_regular_file(&resolve_path(path)).ok().filter(|_| rules::is_recording(path))?;
        let stamp = Stamp::new(&file.metadata().ok()?);
        self.previewed_files.lock().contains(stamp).then_some(file)
    }
}

impl Preview {
    /// Reads the tags of every file, and passes the items to `visit` until that breaks.
    pub fn visit_items(
        &self,
        mut visit: impl FnMut(PreviewItem) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        let ShareRule { all_files, directory_names, .. } = self.share;
        let (path, is_directory) = (self.root.clone(), self.root.is_dir());
        visit(PreviewItem::Start { path, is_directory, all_files, directory_names })?;
        let (mut restrictions, mut withheld_files) = (self.restrictions.clone(), Vec::new());
        let directories = self.find_private_directories();
        let mut copies = Copies::find(&self.policy, &self.root);
        copies.withdraw_contents(&mut restrictions);
        let mut visit = |mut item: PreviewItem| {
            if let PreviewItem::File(file) | PreviewItem::Omission { file: Some(file), .. } =
                &mut item
            {
                file.copy_group = copies.assign_group(&file.path);
            }
            visit(item)
        };
        for item in walk_tree(&self.policy, &self.root) {
            visit(match item {
                Item::File(path, stamp) => {
                    match self.examine_file(&path, stamp, &directories, &mut restrictions) {
                        Some((file, entry)) if restrictions.find_reason(&entry).is_some() => {
                            // The grant for a later file with the same content would offer this one.
                            withheld_files.push((file, entry));
                            continue;
                        }
                        Some((file, _)) => PreviewItem::File(file),
                        None => build_omission(path, OmissionReason::Unreadable, None),
                    }
                }
                Item::Omitted(path, reason) => build_omission(path, reason, None),
                Item::Withdrawn(path, stamp) => {
                    let file = self.describe_file(&path, stamp);
                    build_omission(path, OmissionReason::Withdrawn, file)
                }
                Item::Unreadable(path, _) | Item::MovedShare(ShareRule { path, .. }) => {
                    build_omission(path, OmissionReason::Unreadable, None)
                }
            })?;
        }
        for (file, entry) in withheld_files {
            visit(match restrictions.find_reason(&entry) {
                None => PreviewItem::File(file),
                Some(reason @ OmissionReason::Changed) => build_omission(file.path, reason, None),
                Some(reason) => build_omission(file.path.clone(), reason, Some(file)),
            })?;
        }
        visit(PreviewItem::End)
    }

    fn find_private_directories(&self) -> PrivateDirectories<'_> {
        let mut directories = PrivateDirectories::new(&self.policy, &self.restrictions);
        if self.policy.has_withdrawals() {
            self.entries.values().for_each(|entry| directories.add_entry(entry));
            for item in walk_tree(&self.policy, &self.root) {
                if let Item::File(path, stamp) = item {
                    directories.add_file(&path, stamp.size);
                    if !self.entries.contains_key(path.as_os_str()) {
                        directories.add_unindexed_file(&path, stamp);
                    }
                }
            }
        }
        directories
    }

    /// Describes a file, and updates `restrictions` as a scan would.
    fn examine_file(
        &self,
        path: &Path,
        stamp: Stamp,
        directories: &PrivateDirectories<'_>,
        restrictions: &mut Restrictions,
    ) -> Option<(PreviewFile, Entry)> {
        let file = self.describe_file(path, stamp)?;
        let previous = self.entries.get(path.as_os_str());
        let entry = match previous.filter(|previous| previous.stamp.state() == stamp.state()) {
            Some(entry) => entry.clone(),
            None => {
                let may_be_private = directories.find_withdrawal(path).is_some()
                    || (previous.is_none() && directories.is_in_copy_target(path, stamp))
                    || (previous.is_none_or(|old| old.stamp.version() != stamp.version())
                        && (directories.find_by_hint(path, stamp).is_some()
                            || is_similar_to_restricted(path, stamp, previous, restrictions)?));
                if may_be_private {
                    restrictions.remove_implied_grant(stamp);
                }
                let needs_review =
                    may_be_private || file.disclosures.iter().any(Disclosure::needs_review);
                // Only these files are hashed, because nothing depends on the content of the others.
                let mut subjects = Subject::from_withdrawn_file(stamp)
                    .into_iter()
                    .chain([Subject::Size(stamp.size)]);
                let needs_hash = previous.is_some()
                    || (needs_review && !restrictions.has_grant(stamp))
                    || subjects.any(|subject| !restrictions.find_decisions(subject).is_empty());
                let hash = if needs_hash { hash_file(path)? } else { ContentHash([0; 32]) };
                let needs_review = needs_review
                    || !restrictions.find_decisions(Subject::UnreviewedContent(hash)).is_empty();
                Entry { needs_review, ..Entry::new(path.as_os_str().into(), hash, stamp) }
            }
        };
        restrictions.restrict_edit(&entry, previous);
        restrictions.apply_grants(&entry);
        Some((file, entry))
    }

    fn describe_file(&self, path: &Path, stamp: Stamp) -> Option<PreviewFile> {
        let file = open_regular_file(path).ok()?;
        let (tags, disclosures) = tags::read_metadata(&file, path, true);
        let entry = Entry {
            tags,
            directory_depth: self.policy.get_directory_depth(path),
            ..Entry::new(path.as_os_str().into(), ContentHash([0; 32]), stamp)
        };
        let FileInfo { name, directory, size, tags, .. } = entry.to_file_info();
        self.shown_files.0.lock().insert(stamp.state(), (path.to_owned(), stamp));
        let file_id = stamp.get_any_id().map(|id| format!("{id:x}"));
        let (path, copy_group) = (path.to_owned(), None);
        Some(PreviewFile { path, name, directory, size, tags, disclosures, file_id, copy_group })
    }
}

/// Returns whether the unread file at `path` needs a review as an edit, or `None` if it cannot be
/// read. The files of a new share are left to the scan, since that may be a whole library.
fn is_similar_to_restricted(
    path: &Path,
    stamp: Stamp,
    previous: Option<&Entry>,
    restrictions: &Restrictions,
) -> Option<bool> {
    if !restrictions.has_sketches() || restrictions.has_grant(stamp) {
        return Some(false);
    }
    let file = open_regular_file(path).ok()?;
    let audio = AudioSummary::from_file(&file, stamp.size, restrictions.key(), || false).ok()?;
    let is_approved = restrictions.is_approved_edit(audio, stamp, previous);
    Some(!is_approved && !restrictions.list_similar_restrictions(audio).is_empty())
}

fn build_omission(path: PathBuf, reason: OmissionReason, file: Option<PreviewFile>) -> PreviewItem {
    PreviewItem::Omission { omission: Omission { reason, path }, file }
}

fn hash_file(path: &Path) -> Option<ContentHash> {
    let file: File = open_regular_file(path).ok()?;
    Some(ContentHash(blake3::Hasher::new().update_reader(file).ok()?.finalize().into()))
}
