//! Carries a backup's withdrawn paths and hidden directory names to a share with another path.
//!
//! Both are keyed hashes of absolute paths, and a new computer has another home directory. So a
//! backup also has the paths of the shares, and a new share is compared with each of them.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use walkdir::WalkDir;

use crate::library::request::RequestKind;
use crate::library::state::{SHARES, UNNAMED_DIRECTORIES, WITHDRAWN_PATHS};
use crate::library::{Library, ShareOptions};
use crate::{Changeset, Error, Snapshot, Table};

/// The shared directories of the restored backups.
const FORMER_SHARES: Table<PathBuf, ()> = Table::new("former_shares");

/// The tables that [`build_former_shares`] reads.
pub(super) const TABLE_NAMES: [&str; 4] =
    [SHARES.name(), FORMER_SHARES.name(), WITHDRAWN_PATHS.name(), UNNAMED_DIRECTORIES.name()];

/// Returns the rows for a backup of `snapshot`. Without a restricted path, it names no share.
pub(super) fn build_former_shares(snapshot: &Snapshot) -> Result<Changeset, Error> {
    let mut changes = Changeset::default();
    if snapshot.has_rows(WITHDRAWN_PATHS) || snapshot.has_rows(UNNAMED_DIRECTORIES) {
        let shares = snapshot.load_rows(SHARES)?.into_iter().filter(|(_, share)| !share.is_file);
        let former_paths = snapshot.load_rows(FORMER_SHARES)?.into_iter().map(|(path, ())| path);
        for path in shares.map(|(_, share)| share.path).chain(former_paths) {
            changes.put(FORMER_SHARES, &path, &());
        }
    }
    Ok(changes)
}

impl Library {
    /// Restricts the paths below `path` as they were in a former share. Call it before `path` is
    /// previewed or shared. In an existing share, it skips each path with an entry at or below it,
    /// on which the user has decided since.
    ///
    /// A former share stands for `path`, and for each directory above or below it with its name.
    pub fn apply_former_restrictions(&self, path: &Path) -> Result<(), Error> {
        let (root, rules) = (self.resolve_known_path(path), self.get_rules());
        if !root.is_dir() {
            return Ok(());
        }
        let former_roots = self.directory.load_rows(FORMER_SHARES)?;
        if former_roots.is_empty() {
            return Ok(());
        }
        let share = rules.iter_enclosing_shares(&root).next();
        let share_root = share.map_or(&root, |share| &share.path);
        let is_undecided = |path: &Path| {
            let mut has_entry = false;
            if share.is_some() {
                self.visit_entries(Some(path), |_| has_entry = true);
            }
            !has_entry && rules.get_share(path).is_none()
        };
        // A share that has kept its path is not another one that has moved.
        let may_have_moved = former_roots.iter().all(|(former_root, ())| former_root != share_root);
        let (mut withdrawn_paths, mut unnamed_paths) =
            (BTreeSet::new(), BTreeSet::<PathBuf>::new());
        let entries = WalkDir::new(&root).into_iter();
        for entry in entries
            .filter_entry(|it| it.depth() == 0 || rules.get_share(it.path()).is_none())
            .flatten()
        {
            let path = entry.path();
            for (former_root, ()) in &former_roots {
                let is_anchor = |anchor: &&Path| {
                    anchor != former_root
                        && ((anchor == share_root && may_have_moved)
                            || anchor.file_name() == former_root.file_name())
                };
                for anchor in path.ancestors().filter(is_anchor) {
                    let relative_path = path.strip_prefix(anchor).unwrap_or(path);
                    let former_path = PathBuf::from_iter(former_root.iter().chain(relative_path));
                    if path != root
                        && rules.is_withdrawn(&former_path)
                        && !rules.is_withdrawn(path)
                        && is_undecided(path)
                    {
                        withdrawn_paths.insert(path.to_owned());
                    }
                    if entry.file_type().is_dir()
                        && (path != anchor || path.file_name() == former_root.file_name())
                        && !rules.inherits_directory_names(&former_path)
                        && !path.ancestors().any(|outer| unnamed_paths.contains(outer))
                        // The directory above may have been given its names back.
                        && (share.is_none() || former_path.parent().is_some_and(|outer| rules.inherits_directory_names(outer)))
                        && is_undecided(path)
                    {
                        unnamed_paths.insert(path.to_owned());
                    }
                }
            }
        }
        if share.is_some() && withdrawn_paths.is_empty() && unnamed_paths.is_empty() {
            return Ok(());
        }
        let options = ShareOptions { directory_names: Some(false), ..ShareOptions::default() };
        let requests = Vec::from_iter(unnamed_paths.iter().filter_map(|path| {
            self.resolve_request(RequestKind::Share, path, options.clone()).ok()
        }));
        let mut transaction = self.begin_transaction();
        for request in requests {
            // The mark of a share without directory names outlasts it.
            if transaction.rules.get_share(&request.root).is_none()
                && request.update_rules(&mut transaction.rules).is_ok()
            {
                transaction.rules.remove_shares(|share| share.path == request.root);
            }
        }
        withdrawn_paths.iter().for_each(|path| transaction.rules.set_withdrawn(path, true));
        transaction.changed_roots.push(root);
        transaction.commit()
    }
}
