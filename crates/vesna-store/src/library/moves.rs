//! Remembers where a renamed directory was, while it has left entries there.
//!
//! The entry of a deleted file cannot follow a rename, and a custodian may still offer that file if
//! it is pinned. So the withdrawal of a directory also covers its former paths. A move is inferred
//! from the files that have kept their contents and names, and only ever makes the node offer less.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use super::file_stat::FileStat;
use super::rules::Rules;
use super::state::DirectoryMove;

fn is_absent(path: &Path) -> bool {
    path.symlink_metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound)
}

/// Returns `path` with `new_prefix` in place of `old_prefix`, if it has that.
fn replace_prefix(path: &Path, old_prefix: &Path, new_prefix: &Path) -> Option<PathBuf> {
    Some(new_prefix.iter().chain(path.strip_prefix(old_prefix).ok()?).collect())
}

impl Rules {
    /// Records that the file at `old_path` is now at `new_path`, if its directory has gone with it.
    pub(super) fn record_move(&mut self, old_path: &Path, new_path: &Path) {
        let is_known = self.moves.iter().any(|known| {
            replace_prefix(old_path, &known.old_path, &known.new_path).as_deref() == Some(new_path)
        });
        if is_known {
            return;
        }
        let children = old_path.ancestors().zip(new_path.ancestors());
        let parents = (children.take_while(|(old, new)| old.file_name() == new.file_name()))
            .map_while(|(old, new)| old.parent().zip(new.parent()));
        let Some((old, new)) = parents.take_while(|(old, _)| is_absent(old)).last() else { return };
        // The rename of a directory changes that directory, and none of its files.
        let directory_stat = new.symlink_metadata().ok().as_ref().map(FileStat::new);
        let stats = FileStat::read(new_path).zip(directory_stat);
        if stats.is_some_and(|(file, directory)| file.has_changed_since(&directory)) {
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
