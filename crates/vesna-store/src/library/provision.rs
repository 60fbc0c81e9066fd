//! Sets up the library of a test node, which is not running.

use std::path::PathBuf;

use super::compute_file_hash;
use super::rules::Rules;
use super::state::{AcceptedFile, ENTRIES, EntryPath, KEY, ShareRule};
use super::walk::{Item, walk_tree};
use crate::error::IoResultExt;
use crate::{Changeset, DataDirectory, Error};

/// Stores the canonical `paths` as shares, and accepts every file that is in them now.
pub fn provision_shares(directory: &DataDirectory, paths: Vec<PathBuf>) -> Result<(), Error> {
    if paths.is_empty() {
        return Ok(());
    }
    let stored_rules = Rules::load(directory)?;
    let (mut rules, mut changes) = (stored_rules.clone(), Changeset::default());
    for path in &paths {
        rules.insert_share(ShareRule {
            id: rules.allocate_share_id(),
            path: path.clone(),
            is_file: path.is_file(),
            all_files: true,
            directory_names: true,
            is_auto: false,
            directory_id: None,
            mount_point: None,
            disk_id: None,
            was_replaced: false,
        });
    }
    for item in paths.iter().flat_map(|root| walk_tree(&rules, root, &|_| false)) {
        let Item::File(path, stat) = item else { continue };
        let entry = AcceptedFile {
            hash: compute_file_hash(&path, || false).add_context("read", &path)?,
            size: stat.size,
            modified_ns: stat.modified_ns,
            directory_depth: rules.get_directory_depth(&path),
            is_on_inner_disk: false,
            directory_id: None,
        };
        changes.put(ENTRIES, &EntryPath(path), &entry);
    }
    rules.write_difference(&stored_rules, &mut changes);
    changes.put(KEY, &(), &rules.key);
    directory.commit(changes)
}
