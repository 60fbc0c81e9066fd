//! Remembers where a renamed directory was, while it has left entries there.
//!
//! The entry of a deleted file cannot follow a rename, and a custodian may still offer that file if
//! it is pinned. So the withdrawal of a directory also covers its former paths. A move is inferred
//! from the files that have kept their contents and names, and only ever makes the node offer less.

use std::ffi::OsStr;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use super::Library;
use super::file_stat::FileStat;
use super::rules::Rules;
use super::state::DirectoryMove;
use super::transaction::Transaction;

fn is_absent(path: &Path) -> bool {
    path.symlink_metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound)
}

/// Returns `path` with `new_prefix` in place of `old_prefix`, if it has that.
fn replace_prefix(path: &Path, old_prefix: &Path, new_prefix: &Path) -> Option<PathBuf> {
    Some(new_prefix.iter().chain(path.strip_prefix(old_prefix).ok()?).collect())
}

/// Returns the old and the new path of the outermost directory whose rename has taken the file at
/// `old_path` to `new_path`. `old_stat` is what the last scan of `old_path` has found, if known.
///
/// A move changes the file or the directory that moves, and nothing below it. So one that has not
/// changed since the file was at `old_path` still has the same parent. Otherwise the last change of
/// the parent must have been its own rename, and not one of its entries.
fn find_renamed_directory<'a>(
    old_path: &'a Path,
    old_stat: Option<FileStat>,
    new_path: &'a Path,
) -> Option<(&'a Path, &'a Path)> {
    let read_stat = |path: &Path| path.symlink_metadata().ok().as_ref().map(FileStat::new);
    let (mut old, mut new, mut renamed) = (old_path, new_path, None);
    while old.file_name() == new.file_name()
        && let Some((old_parent, new_parent)) = old.parent().zip(new.parent())
        && is_absent(old_parent)
        && let Some((child, parent)) = read_stat(new).zip(read_stat(new_parent))
        && (old_stat.is_some_and(|stat| stat.has_changed_since(&child))
            || parent.was_renamed_after(&child))
    {
        (old, new) = (old_parent, new_parent);
        renamed = Some((old, new));
    }
    renamed
}

impl Transaction<'_> {
    /// Records that the file at `old_path` is now at `new_path`, if its directory has gone with it.
    pub(super) fn record_move(&mut self, old_path: &Arc<OsStr>, new_path: &Path) {
        let table = self.library.table.read();
        let scanned = table.find_by_path(old_path).and_then(|slot| slot.facts.scanned.as_ref());
        let old_stat = scanned.map(|file| file.stat);
        drop(table);
        let old_stat =
            old_stat.or_else(|| self.library.vanished_stats.lock().get(old_path).copied());
        if let Some((old, new)) = find_renamed_directory(Path::new(old_path), old_stat, new_path) {
            self.rules.insert_move(old, new);
        }
    }
}

impl Library {
    /// Drops each of [`Self::vanished_stats`] whose path has no entry.
    pub(super) fn prune_vanished_stats(&self) {
        let paths = Vec::from_iter(self.vanished_stats.lock().keys().cloned());
        for path in paths {
            if self.table.read().find_by_path(&path).is_none_or(|slot| slot.facts.entry.is_none()) {
                self.vanished_stats.lock().remove(&path);
            }
        }
    }
}

impl Rules {
    fn insert_move(&mut self, old: &Path, new: &Path) {
        let is_known = self.moves.iter().rev().any(|known| {
            replace_prefix(old, &known.old_path, &known.new_path).as_deref() == Some(new)
        });
        if is_known {
            return;
        }
        for earlier in &mut self.moves {
            if let Some(path) = replace_prefix(&earlier.new_path, old, new) {
                earlier.new_path = path;
            }
        }
        self.moves.push(DirectoryMove { old_path: old.to_owned(), new_path: new.to_owned() });
    }

    /// Returns the paths that `root`, or a directory below it, has had and that are free now.
    pub(super) fn list_former_paths(&self, root: &Path) -> Vec<PathBuf> {
        let paths = self.moves.iter().filter_map(|DirectoryMove { old_path, new_path }| {
            replace_prefix(root, new_path, old_path)
                .or_else(|| new_path.starts_with(root).then(|| old_path.clone()))
        });
        paths.filter(|path| is_absent(path)).collect()
    }
}
