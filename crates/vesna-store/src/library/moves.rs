//! Remembers where a renamed directory was, while it has left entries there.
//!
//! The entry of a deleted file cannot follow a rename, and a custodian may still offer that file if
//! it is pinned. So the withdrawal of a directory also covers its former paths. A move is inferred
//! from the directory's identifier, or from the files that have kept their contents and names, and only ever makes the node offer less.

use std::collections::{BTreeSet, HashMap};
use std::ffi::OsStr;
use std::io::ErrorKind;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use walkdir::WalkDir;

use super::Library;
use super::file_stat::FileStat;
use super::rules::Rules;
use super::state::DirectoryMove;
use super::status::EntryState;
use super::transaction::Transaction;

fn is_absent(path: &Path) -> bool {
    path.symlink_metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound)
}

/// Returns the value for [`super::state::AcceptedFile::directory_id`] of the directory at `path`.
pub(super) fn read_directory_id(path: &Path) -> Option<NonZeroU32> {
    FileStat::read_exact_id(path).and_then(|id| NonZeroU32::new((id ^ (id >> 32)) as u32))
}

/// Returns whether the directory at `path` looks as if it was created in its present parent: it is
/// no older than that, and its last change was not its own move.
fn is_in_original_parent(path: &Path) -> bool {
    let read_metadata = |path: &Path| path.symlink_metadata().ok();
    let metadata = read_metadata(path).zip(path.parent().and_then(read_metadata));
    metadata.is_some_and(|(own, parent)| {
        let stat = FileStat::new(&own);
        let times = own.created().ok().zip(parent.created().ok());
        stat.get_exact_id().is_some()
            && !stat.was_renamed_last()
            && times.is_some_and(|(own, parent)| parent <= own)
    })
}

/// Returns `path` with `new_prefix` in place of `old_prefix`, if it has that.
fn replace_prefix(path: &Path, old_prefix: &Path, new_prefix: &Path) -> Option<PathBuf> {
    Some(new_prefix.iter().chain(path.strip_prefix(old_prefix).ok()?).collect())
}

/// Returns the old and the new path of the outermost directory whose rename has taken the file at
/// `old_path` to `new_path`. `old_stat` is what the last scan of `old_path` has found, and `old_id`
/// identifies the directory in which it was accepted.
///
/// A move changes the file or the directory that moves, and nothing below it. So one that has not
/// changed since the file was at `old_path` still has the same parent. Where nothing better is known,
/// the last change of the parent must have been its own rename, and not one of its entries.
fn find_renamed_directory<'a>(
    old_path: &'a Path,
    old_stat: Option<FileStat>,
    old_id: Option<NonZeroU32>,
    new_path: &'a Path,
) -> Option<(&'a Path, &'a Path)> {
    let read_stat = |path: &Path| path.symlink_metadata().ok().as_ref().map(FileStat::new);
    let has_same_parent = |child: FileStat, parent: FileStat, path: &Path| {
        old_stat.is_some_and(|stat| stat.has_changed_since(&child))
            || (path != new_path && is_in_original_parent(path))
            || match old_id.filter(|_| path == new_path) {
                Some(id) => path.parent().and_then(read_directory_id) == Some(id),
                None => {
                    (old_stat.is_none() || path != new_path) && parent.was_renamed_after(&child)
                }
            }
    };
    let (mut old, mut new, mut renamed) = (old_path, new_path, None);
    while old.file_name() == new.file_name()
        && let Some((old_parent, new_parent)) = old.parent().zip(new.parent())
        && is_absent(old_parent)
        && let Some((child, parent)) = read_stat(new).zip(read_stat(new_parent))
        && has_same_parent(child, parent, new)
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
        let facts = table.find_by_path(old_path).map(|slot| &slot.facts);
        let old_stat = facts.and_then(|facts| Some(facts.scanned.as_ref()?.stat));
        let old_id = facts.and_then(|facts| facts.entry?.directory_id);
        drop(table);
        let old_stat =
            old_stat.or_else(|| self.library.vanished_stats.lock().get(old_path).copied());
        if let Some((old, new)) =
            find_renamed_directory(Path::new(old_path), old_stat, old_id, new_path)
        {
            self.rules.insert_move(old, new);
        }
    }
}

impl Library {
    /// Returns the absent paths with entries whose directories are now at or below `root`: each such
    /// directory, or its files if another one has taken its path.
    pub(super) fn find_former_directories(&self, root: &Path) -> Vec<PathBuf> {
        if !root.is_dir() {
            return Vec::new();
        }
        let mut paths_by_id = HashMap::<_, Vec<_>>::new();
        let absent_entries = self.iter_slots(None, |slot| {
            let is_offered = slot.status.entry_state == Some(EntryState::Offered);
            Some((slot.facts.entry.filter(|_| !is_offered)?.directory_id?, slot.path.clone()))
        });
        for (id, path) in absent_entries {
            paths_by_id.entry(id).or_default().push(path);
        }
        if paths_by_id.is_empty() {
            return Vec::new();
        }
        let entries = WalkDir::new(root).into_iter().filter_entry(|it| it.file_type().is_dir());
        let mut former_paths = BTreeSet::new();
        for entry in entries.flatten() {
            let paths = read_directory_id(entry.path()).and_then(|id| paths_by_id.remove(&id));
            for path in paths.iter().flatten().map(Path::new).filter(|it| !it.starts_with(root)) {
                let Some(mut old) = path.parent().filter(|parent| is_absent(parent)) else {
                    former_paths.extend(is_absent(path).then(|| path.to_owned()));
                    continue;
                };
                // A directory without files of its own has no identifier in any entry.
                let mut new = entry.path();
                while new != root
                    && old.file_name() == new.file_name()
                    && let Some(parents) = old.parent().zip(new.parent())
                    && is_absent(parents.0)
                    && is_in_original_parent(new)
                {
                    (old, new) = parents;
                }
                former_paths.insert(old.to_owned());
            }
        }
        former_paths.into_iter().collect()
    }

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
