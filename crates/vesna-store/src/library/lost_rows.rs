//! Restricts the library's rows after others were lost. No change here is a withdrawal, so no
//! custodian deletes anything, and no edition is signed again.

use std::path::Path;

use super::collections::lost_shares::detach_collections;
use super::rules::Rules;
use super::state::{ENTRIES, PUBLICATIONS, SHARES, ShareRule};
use crate::{Changeset, DataDirectory, Error};

/// Adds the end of `--auto` to `changes`, and returns whether a share had it.
pub(crate) fn end_auto(directory: &DataDirectory, changes: &mut Changeset) -> Result<bool, Error> {
    let mut shares = directory.load_rows(SHARES)?;
    shares.retain(|(_, share)| share.is_auto);
    for (id, share) in &shares {
        changes.put(SHARES, id, &ShareRule { is_auto: false, ..share.clone() });
    }
    Ok(!shares.is_empty())
}

/// Adds to `changes` that the files without a share are not accepted, and those with one only if
/// `keeps_shared_files`. Their publications then only block them, as after a restore.
pub(crate) fn forget_acceptances(
    directory: &DataDirectory,
    changes: &mut Changeset,
    keeps_shared_files: bool,
) -> Result<(), Error> {
    let rules = Rules::load(directory)?;
    let is_kept = |path: &Path| keeps_shared_files && rules.find_share(path).is_some();
    if keeps_shared_files {
        directory.visit_rows(ENTRIES, |path, _| {
            if !is_kept(&path.0) {
                changes.delete(ENTRIES, &path);
            }
        })?;
    } else {
        changes.clear(ENTRIES);
    }
    let mut publications = rules.publications.clone();
    publications.iter_mut().for_each(|own| own.is_restored |= !is_kept(&own.path));
    changes.set(PUBLICATIONS, &(), Some(&publications).filter(|all| !all.is_empty()));
    detach_collections(directory, changes, |path| rules.iter_enclosing_shares(path).count() > 0)
}
