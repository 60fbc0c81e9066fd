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

/// How a command treats the withdrawal of the path that it is given.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RootWithdrawal {
    /// The command names the path, which ends its withdrawal.
    Ended,
    Kept,
}

impl Library {
    /// Restricts the paths above and below `path` as they were in a former share. Call it before
    /// `path` is previewed, shared or published.
    pub fn apply_former_restrictions(&self, path: &Path) -> Result<(), Error> {
        self.restrict_former_paths([&*self.resolve_known_path(path)], RootWithdrawal::Ended)
    }

    /// Restricts the paths above, at and below the canonical `roots` as they were in a former share.
    /// It precedes every acceptance. In an existing share, it skips each path with an entry or a
    /// publication at or below it, on which the user has decided since.
    pub(super) fn restrict_former_paths<'a>(
        &self,
        roots: impl IntoIterator<Item = &'a Path>,
        root_withdrawal: RootWithdrawal,
    ) -> Result<(), Error> {
        let former_roots = self.directory.load_rows(FORMER_SHARES)?;
        if former_roots.is_empty() {
            return Ok(());
        }
        (roots.into_iter())
            .try_for_each(|root| self.restrict_root(root, root_withdrawal, &former_roots))
    }

    /// A former share stands for each share, for a `root` that is in none, and for each directory
    /// with its name. One that is still shared at its own path stands for no other inner share.
    fn restrict_root(
        &self,
        root: &Path,
        root_withdrawal: RootWithdrawal,
        former_roots: &[(PathBuf, ())],
    ) -> Result<(), Error> {
        let rules = self.get_rules();
        let share = rules.iter_enclosing_shares(root).last();
        if share.is_none() && !root.is_dir() {
            return Ok(());
        }
        let share_root = share.map_or(root, |share| &share.path);
        let is_in_share = |path: &Path| rules.iter_enclosing_shares(path).next().is_some();
        let is_undecided = |path: &Path| {
            let mut has_entry = false;
            if is_in_share(path) {
                self.visit_entries(Some(path), |_| has_entry = true);
                has_entry |= (rules.publications.iter())
                    .any(|own| !own.is_restored && own.path.starts_with(path));
            }
            !has_entry && rules.get_share(path).is_none()
        };
        // A share that has kept its path is not another one that has moved.
        let is_still_shared = |former_root: &Path| is_in_share(former_root) && former_root.is_dir();
        let may_have_moved = |path: &Path, former_root: &Path| {
            (path == share_root
                || (rules.get_share(path).is_some()
                    && !(path.parent().is_some_and(is_in_share) && is_still_shared(former_root))))
                && former_roots.iter().all(|(former_root, ())| former_root != path)
        };
        let (mut withdrawn_paths, mut unnamed_paths) =
            (BTreeSet::new(), BTreeSet::<PathBuf>::new());
        let ancestors = root.ancestors().skip(1).take_while(|path| path.starts_with(share_root));
        let outer_paths = Vec::from_iter(ancestors.map(|path| (path.to_owned(), true)));
        let inner_paths = (WalkDir::new(root).into_iter())
            .flatten()
            .map(|entry| (entry.path().to_owned(), entry.file_type().is_dir()));
        for (path, is_directory) in outer_paths.into_iter().rev().chain(inner_paths) {
            let path = path.as_path();
            for (former_root, ()) in former_roots {
                let is_anchor = |anchor: &&Path| {
                    anchor != former_root
                        && (may_have_moved(anchor, former_root)
                            || anchor.file_name() == former_root.file_name())
                };
                for anchor in path.ancestors().filter(is_anchor) {
                    let relative_path = path.strip_prefix(anchor).unwrap_or(path);
                    let former_path = PathBuf::from_iter(former_root.iter().chain(relative_path));
                    if (path != root || root_withdrawal == RootWithdrawal::Kept)
                        && rules.is_withdrawn(&former_path)
                        && !rules.is_withdrawn(path)
                        && is_undecided(path)
                    {
                        withdrawn_paths.insert(path.to_owned());
                    }
                    if is_directory
                        && (path != anchor || path.file_name() == former_root.file_name())
                        && !rules.inherits_directory_names(&former_path)
                        && !path.ancestors().any(|outer| unnamed_paths.contains(outer))
                        // The directory above may have been given its names back.
                        && (!is_in_share(path) || former_path.parent().is_some_and(|outer| rules.inherits_directory_names(outer)))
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
        let outermost_path = withdrawn_paths
            .iter()
            .chain(&unnamed_paths)
            .filter(|path| root.starts_with(path))
            .min();
        transaction.changed_roots.push(outermost_path.map_or(root, |path| path).to_owned());
        transaction.commit()
    }
}
