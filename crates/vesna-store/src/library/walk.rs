//! Lists what one share takes and what it leaves out. The scan and the preview both use it.

use std::io;
use std::path::{Path, PathBuf};

use vesna_proto::MAX_FILE_SIZE;
use walkdir::{DirEntry, WalkDir};

use super::entry::Stamp;
use super::fingerprint::Subject;
use super::omission::is_transient;
use super::policy::{Policy, Rule, ShareRule};
use super::{OmissionReason, rules};
use crate::platform;

pub(super) enum Item {
    File(PathBuf, Stamp),
    Omitted(PathBuf, OmissionReason),
    /// A withdrawn file or directory, under its own name or a new one.
    Withdrawn(PathBuf, Stamp),
    /// A directory that is not entered until it is this share: see [`super::moved_shares`].
    MovedShare(ShareRule),
    /// A path that cannot be read, and whether that may pass by itself.
    Unreadable(PathBuf, bool),
}

/// Walks one share. It follows no symbolic link, and leaves the shares inside it to their own walks.
pub(super) struct Walk<'a> {
    policy: &'a Policy,
    all_files: bool,
    root: &'a Path,
    /// `None` if the root is absent or leads elsewhere.
    entries: Option<walkdir::IntoIter>,
    /// The entered directories below the root that have a [`Stamp::file_id_hint`], with that hint.
    pub(super) hinted_directories: Vec<(PathBuf, u64)>,
}

/// Walks `root`, which is a share or lies in one, and then each share inside it.
pub(super) fn walk_tree<'a>(policy: &'a Policy, root: &'a Path) -> impl Iterator<Item = Item> + 'a {
    let inner_shares = (policy.shares().iter().enumerate())
        .filter(move |(_, share)| share.path != root && share.path.starts_with(root))
        .map(|(index, _)| Walk::new(policy, index));
    let walk = policy.find_share(root).map(|index| Walk::start_at(policy, index, root));
    walk.into_iter().chain(inner_shares).flatten()
}

impl<'a> Walk<'a> {
    pub(super) fn new(policy: &'a Policy, share_index: usize) -> Self {
        Self::start_at(policy, share_index, &policy.shares()[share_index].path)
    }

    fn start_at(policy: &'a Policy, share_index: usize, root: &'a Path) -> Self {
        let share = &policy.shares()[share_index];
        let entries =
            share.is_present().then(|| WalkDir::new(root).follow_root_links(false).into_iter());
        Self { policy, all_files: share.all_files, root, entries, hinted_directories: Vec::new() }
    }

    /// Returns the item for `entry`, or `None` for a directory that is entered.
    fn classify_entry(&mut self, entry: &DirEntry) -> walkdir::Result<Option<Item>> {
        let path = entry.path();
        let is_withdrawn = self.policy.get_rule(path.as_os_str()) == Some(Rule::Withdrawn);
        if !is_withdrawn && let Err(reason) = self.check_entry(entry) {
            return Ok(Some(Item::Omitted(path.into(), reason)));
        }
        let stamp = Stamp::new(&entry.metadata()?);
        let is_renamed = |file_id| {
            self.policy.is_withdrawn(Subject::FileId(file_id))
                && !self.policy.is_shared_link(path, file_id)
        };
        Ok(if is_withdrawn || (entry.depth() > 0 && stamp.file_id().is_some_and(is_renamed)) {
            Some(Item::Withdrawn(path.into(), stamp))
        } else if entry.file_type().is_dir() {
            let hint = stamp.file_id_hint().filter(|_| entry.depth() > 0);
            self.hinted_directories.extend(hint.map(|hint| (path.into(), hint)));
            (entry.depth() > 0)
                .then(|| self.policy.find_moved_share(path, stamp))
                .flatten()
                .map(Item::MovedShare)
        } else if stamp.size > MAX_FILE_SIZE {
            Some(Item::Omitted(path.into(), OmissionReason::TooLarge))
        } else {
            Some(Item::File(path.into(), stamp))
        })
    }

    fn check_entry(&self, entry: &DirEntry) -> Result<(), OmissionReason> {
        if entry.depth() > 0 {
            rules::check_name(entry.file_name().as_encoded_bytes())?;
            if platform::has_hidden_attribute(entry) {
                return Err(OmissionReason::Hidden);
            }
        }
        match entry.file_type() {
            kind if kind.is_file() => rules::check_file_name(entry.path(), self.all_files),
            kind if kind.is_symlink() => Err(OmissionReason::SymbolicLink),
            kind if !kind.is_dir() => Err(OmissionReason::SpecialFile),
            _ if rules::is_data_directory(entry.path()) => Err(OmissionReason::DataDirectory),
            _ => Ok(()),
        }
    }
}

impl Iterator for Walk<'_> {
    type Item = Item;

    fn next(&mut self) -> Option<Item> {
        loop {
            let result = self.entries.as_mut()?.next()?.and_then(|entry| {
                let is_other_share = entry.depth() > 0
                    && matches!(
                        self.policy.get_rule(entry.path().as_os_str()),
                        Some(Rule::Share(_))
                    );
                let item = if is_other_share { Ok(None) } else { self.classify_entry(&entry) };
                let is_entered = !is_other_share && matches!(item, Ok(None));
                if entry.file_type().is_dir() && !is_entered {
                    self.entries.iter_mut().for_each(walkdir::IntoIter::skip_current_dir);
                }
                item
            });
            match result {
                Ok(None) => {}
                Ok(item) => return item,
                Err(error)
                    if error.io_error().map(io::Error::kind) == Some(io::ErrorKind::NotFound) => {}
                Err(error) => {
                    let path = error.path().unwrap_or(self.root).into();
                    return Some(Item::Unreadable(
                        path,
                        error.io_error().is_some_and(is_transient),
                    ));
                }
            }
        }
    }
}
