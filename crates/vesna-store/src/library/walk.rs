//! Lists what the shares take and what they leave out. The scan and the preview both use it.

use std::io;
use std::path::{Path, PathBuf};

use vesna_proto::MAX_FILE_SIZE;
use walkdir::{DirEntry, WalkDir};

use super::file_stat::FileStat;
use super::omission::is_transient;
use super::rules::Rules;
use super::state::ShareRule;
use super::{OmissionReason, names};
use crate::platform;

pub(super) enum Item {
    File(PathBuf, FileStat),
    Omitted(PathBuf, OmissionReason),
    /// A path that cannot be read.
    Unreadable {
        path: PathBuf,
        is_transient: bool,
    },
}

/// Walks `root` in its share, if it has one, and then each share below it. It follows no symbolic
/// link. A share without `all_files` takes other files than recordings if `is_requested` holds.
///
/// `root` must be its own [`find_walk_root`].
pub(super) fn walk_tree<'a>(
    rules: &'a Rules,
    root: &'a Path,
    is_requested: &'a dyn Fn(&Path) -> bool,
) -> impl Iterator<Item = Item> + 'a {
    let outer_share = rules.iter_enclosing_shares(root).next().map(|share| (share, root));
    let inner_shares = rules.iter_inner_shares(root).map(|share| (share, share.path.as_path()));
    let walks = outer_share.into_iter().chain(inner_shares).filter(|(share, _)| share.is_present());
    walks.flat_map(move |(share, root)| {
        let entries = WalkDir::new(root).follow_root_links(false).into_iter();
        Walk { rules, share, root, is_requested, entries }
    })
}

/// Returns `path`, or the outermost directory above it that the walk of its share does not enter.
pub(super) fn find_walk_root<'a>(rules: &Rules, path: &'a Path) -> &'a Path {
    let Some(share) = rules.iter_enclosing_shares(path).next() else { return path };
    let is_entered = |directory: &Path| {
        let first =
            WalkDir::new(directory).follow_root_links(false).max_depth(0).into_iter().next();
        first.and_then(Result::ok).is_some_and(|entry| {
            entry.file_type().is_dir() && check_entry(rules, share, &entry).is_ok()
        })
    };
    let directories =
        path.ancestors().skip(1).take_while(|ancestor| ancestor.starts_with(&share.path));
    directories.filter(|directory| !is_entered(directory)).last().unwrap_or(path)
}

/// Checks all that does not depend on a file's name extension or its size.
fn check_entry(rules: &Rules, share: &ShareRule, entry: &DirEntry) -> Result<(), OmissionReason> {
    if entry.path().as_os_str() != share.path {
        if rules.is_withdrawn(entry.path()) {
            return Err(OmissionReason::Withdrawn);
        }
        names::check_name(entry.file_name().as_encoded_bytes())?;
        if platform::has_hidden_attribute(entry) {
            return Err(OmissionReason::Hidden);
        }
    }
    match entry.file_type() {
        kind if kind.is_file() => Ok(()),
        kind if kind.is_symlink() => Err(OmissionReason::SymbolicLink),
        kind if !kind.is_dir() => Err(OmissionReason::SpecialFile),
        _ if names::is_data_directory(entry.path()) => Err(OmissionReason::DataDirectory),
        _ => Ok(()),
    }
}

/// Walks a part of one share, and leaves the shares inside it to their own walks.
struct Walk<'a> {
    rules: &'a Rules,
    share: &'a ShareRule,
    root: &'a Path,
    is_requested: &'a dyn Fn(&Path) -> bool,
    entries: walkdir::IntoIter,
}

impl Walk<'_> {
    /// Returns the item for `entry`, or `None` for a directory that is entered or is another share.
    fn visit_entry(&mut self, entry: DirEntry) -> walkdir::Result<Option<Item>> {
        let is_directory = entry.file_type().is_dir();
        let is_other_share =
            self.rules.get_share(entry.path()).is_some_and(|share| share.id != self.share.id);
        let result = check_entry(self.rules, self.share, &entry);
        if is_directory && (is_other_share || result.is_err()) {
            self.entries.skip_current_dir();
        }
        if is_other_share || (is_directory && result.is_ok()) {
            return Ok(None);
        }
        match result.and_then(|()| names::check_file_name(entry.path(), self.share.all_files)) {
            Ok(()) => {}
            Err(OmissionReason::NotRecording) if (self.is_requested)(entry.path()) => {}
            Err(reason) => return Ok(Some(Item::Omitted(entry.into_path(), reason))),
        }
        let stat = FileStat::new(&entry.metadata()?);
        if stat.size > MAX_FILE_SIZE {
            return Ok(Some(Item::Omitted(entry.into_path(), OmissionReason::TooLarge)));
        }
        Ok(Some(Item::File(entry.into_path(), stat)))
    }
}

impl Iterator for Walk<'_> {
    type Item = Item;

    fn next(&mut self) -> Option<Item> {
        loop {
            let error = match self.entries.next()?.and_then(|entry| self.visit_entry(entry)) {
                Ok(None) => continue,
                Ok(item) => return item,
                Err(error) => error,
            };
            if error.io_error().map(io::Error::kind) != Some(io::ErrorKind::NotFound) {
                let path = error.path().unwrap_or(self.root).into();
                let is_transient = error.io_error().is_some_and(is_transient);
                return Some(Item::Unreadable { path, is_transient });
            }
        }
    }
}
