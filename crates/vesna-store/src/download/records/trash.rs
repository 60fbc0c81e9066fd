//! Finds the downloads that a file manager has moved into a trash of the FreeDesktop specification.

use std::collections::{BTreeSet, HashMap};
use std::fs;
use std::path::{Path, PathBuf};

use vesna_downloads::SavedFile;
use walkdir::WalkDir;

use super::Tombstone;
use super::download_stat::ObservedFile;
use super::tombstone::FoundFile;
use crate::download::mount_point::find_mount_point;

/// Returns the very files of `tombstones` that are in a trash. A copy there is not one of them.
pub(super) fn find_trashed_files<'a>(
    tombstones: impl IntoIterator<Item = &'a Tombstone>,
    is_cancelled: impl Fn() -> bool,
) -> Vec<FoundFile<'a>> {
    let (mut by_size, mut output_directories) = (HashMap::<_, Vec<_>>::new(), BTreeSet::new());
    for tombstone in tombstones {
        by_size.entry(tombstone.size).or_default().push(tombstone);
        output_directories.extend(tombstone.location.as_ref().map(|own| &own.output_directory));
    }
    let match_file = |entry: walkdir::DirEntry| {
        let state = ObservedFile::read(entry.path()).ok()??;
        let mut tombstones = by_size.get(&state.stat.size)?.clone();
        tombstones.retain(|tombstone| tombstone.describes_moved_file(state));
        tombstones.first()?;
        let hash = state.compute_hash(entry.path(), &is_cancelled).ok()??;
        tombstones.retain(|tombstone| tombstone.has_content(&hash));
        let directory_count = entry.depth() - 1;
        let file = SavedFile { path: entry.into_path(), size: state.stat.size, directory_count };
        let record = tombstones.first()?.to_record(&file, hash, state);
        Some(FoundFile { path: file.path, record, tombstones })
    };
    let trashes =
        BTreeSet::from_iter(output_directories.into_iter().flat_map(|own| list_trashes(own)));
    let entries =
        trashes.into_iter().flat_map(|trash| WalkDir::new(trash.join("files")).min_depth(1));
    entries.flatten().take_while(|_| !is_cancelled()).filter_map(match_file).collect()
}

/// Returns the trashes into which a file of `directory` can be renamed: the user's, and those of its disk.
fn list_trashes(directory: &Path) -> Vec<PathBuf> {
    let data_home = (std::env::var_os("XDG_DATA_HOME").map(PathBuf::from))
        .filter(|path| path.is_absolute())
        .or_else(|| Some(std::env::home_dir()?.join(".local/share")));
    let mut trashes = Vec::from_iter(data_home.map(|path| path.join("Trash")));
    if let Some(mount_point) = find_mount_point(directory) {
        let list_entries = |path: &Path| fs::read_dir(path).into_iter().flatten().flatten();
        let own_trashes = list_entries(&mount_point)
            .filter(|entry| entry.file_name().as_encoded_bytes().starts_with(b".Trash-"));
        let entries = own_trashes.chain(list_entries(&mount_point.join(".Trash")));
        trashes.extend(entries.map(|entry| entry.path()));
    }
    trashes
}

/// Deletes a trash's record of the former path of `entry`, if that was in a trash and is deleted.
pub(super) fn delete_trash_info(entry: &Path) {
    if let (Some(name), Some(parent)) = (entry.file_name(), entry.parent())
        && parent.ends_with("files")
        && entry.symlink_metadata().is_err()
    {
        let path = parent.with_file_name("info").join(name).with_added_extension("trashinfo");
        let _ = fs::remove_file(&path).and_then(|()| crate::platform::sync_parent(&path));
    }
}
