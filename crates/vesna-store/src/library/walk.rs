//! Lists what one share takes and what it leaves out. The scan and the preview both use it.

use std::collections::HashMap;
use std::io;
use std::path::{Path, PathBuf};

use vesna_proto::MAX_FILE_SIZE;
use walkdir::{DirEntry, WalkDir};

use super::entry::Stamp;
use super::omission::is_transient;
use super::policy::{Policy, Rule};
use super::{OmissionReason, rules};
use crate::platform;

pub(super) enum Item {
    File(PathBuf, Stamp),
    Omitted(PathBuf, OmissionReason),
    /// A path with the identity of the withdrawal at this index, under its own name or a new one.
    Withdrawn(PathBuf, Stamp, usize),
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
    withdrawals_by_id: HashMap<u64, usize>,
}

impl<'a> Walk<'a> {
    pub(super) fn new(policy: &'a Policy, share_index: usize) -> Self {
        let share = &policy.shares()[share_index];
        let entries = share
            .is_present()
            .then(|| WalkDir::new(&share.path).follow_root_links(false).into_iter());
        let withdrawals_by_id = (policy.rules().withdrawals.iter().enumerate())
            .filter_map(|(index, withdrawal)| Some((withdrawal.file_id?, index)))
            .collect();
        Self { policy, all_files: share.all_files, root: &share.path, entries, withdrawals_by_id }
    }

    /// Returns the item for `entry`, or `None` for a directory that is entered.
    fn classify_entry(&self, entry: &DirEntry) -> walkdir::Result<Option<Item>> {
        let path = entry.path();
        let is_withdrawn = self.policy.get_rule(path.as_os_str()) == Some(Rule::Withdrawn);
        if !is_withdrawn && let Err(reason) = self.check_entry(entry) {
            return Ok(Some(Item::Omitted(path.into(), reason)));
        }
        let stamp = Stamp::new(&entry.metadata()?);
        let withdrawals = &self.policy.rules().withdrawals;
        let withdrawal_index = match is_withdrawn {
            true => withdrawals.iter().position(|withdrawal| withdrawal.path == path),
            false if entry.depth() == 0 => None,
            false => stamp.file_id().and_then(|id| self.withdrawals_by_id.get(&id).copied()),
        };
        Ok(match withdrawal_index {
            Some(index) => Some(Item::Withdrawn(path.into(), stamp, index)),
            None if entry.file_type().is_dir() => None,
            None if stamp.size > MAX_FILE_SIZE => {
                Some(Item::Omitted(path.into(), OmissionReason::TooLarge))
            }
            None => Some(Item::File(path.into(), stamp)),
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
