//! Follows a withdrawn directory through renames where its identifier is only a hint.
//!
//! Another directory may have the same hint after a remount or a deletion. So a hint alone
//! withdraws no content: it only makes the directory's new files wait for a review.

use std::collections::BTreeSet;
use std::path::Path;

use super::entry::{Stamp, read_former_file_id};
use super::fingerprint::Subject;
use super::restrictions::{DecisionId, Restrictions, Verdict};
use super::scan::Scan;

/// Adds a hint for each [`Subject::FileId`] that release fb2d487 marked for a file or a directory
/// of `scan` that has no exact identifier. The scan then expires the former mark.
pub(super) fn migrate_identifiers(scan: &Scan<'_>, restrictions: &mut Restrictions) {
    let new_jobs = scan.jobs.iter().filter(|job| job.is_new_content);
    let files = new_jobs
        .filter_map(|job| Some((job.path(), Subject::FileIdHint(job.stamp.file_id_hint()?))));
    let directories = (scan.hinted_directories.iter())
        .map(|(path, hint)| (path.as_path(), Subject::DirectoryIdHint(*hint)));
    files.chain(directories).for_each(|(path, hint)| migrate_identifier(path, hint, restrictions));
}

fn migrate_identifier(path: &Path, hint: Subject<'_>, restrictions: &mut Restrictions) {
    let Some(file_id) = read_former_file_id(path) else { return };
    for id in restrictions.find_restrictions(Subject::FileId(file_id)) {
        restrictions.add_mark(id, hint);
    }
}

/// Marks the path of each directory of `scan` that has the hint of a withdrawn one. `found_ids` are
/// the withdrawals that the scan has found at their own paths.
pub(super) fn follow_directories(
    scan: &Scan<'_>,
    found_ids: &BTreeSet<DecisionId>,
    restrictions: &mut Restrictions,
) {
    for (path, hint) in &scan.hinted_directories {
        let (hint, suspected) =
            (Subject::DirectoryIdHint(*hint), Subject::SuspectedDirectory(path));
        for id in restrictions.find_ids(Verdict::Withdrawn, [hint]) {
            let has_name = restrictions.has_mark(id, Subject::Name(path));
            let has_vanished = !found_ids.contains(&id);
            if has_name && has_vanished {
                restrictions.add_mark(id, Subject::from_path(path));
            }
            if has_name || has_vanished {
                restrictions.add_mark(id, suspected);
            } else {
                restrictions.remove_mark(id, hint);
            }
        }
        for id in restrictions.find_ids(Verdict::Withdrawn, [suspected]) {
            restrictions.add_mark(id, hint);
        }
    }
}

/// Returns the [`Subject::DirectoryIdHint`] of `path`, if that is a directory with a hint.
pub(super) fn read_directory_hint(path: &Path) -> Option<Subject<'static>> {
    let metadata = path.symlink_metadata().ok().filter(|metadata| metadata.is_dir())?;
    Stamp::new(&metadata).file_id_hint().map(Subject::DirectoryIdHint)
}

#[cfg(all(test, unix))]
mod tests {
    use std::os::unix::fs::MetadataExt;
    use std::time::UNIX_EPOCH;

    use super::*;

    #[test]
    fn identifier_of_release_fb2d487_becomes_a_hint_of_the_same_directory_only() {
        let [withdrawn, other] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let metadata = withdrawn.path().metadata().unwrap();
        let created = metadata.created().unwrap_or(UNIX_EPOCH).duration_since(UNIX_EPOCH).unwrap();
        let former_id = metadata.ino().rotate_left(32) ^ created.as_nanos() as u64;
        let mut restrictions = Restrictions::default();
        let id = restrictions.create_decision(Verdict::Withdrawn);
        restrictions.add_mark(id, Subject::FileId(former_id));
        let hint = Subject::DirectoryIdHint(1);
        migrate_identifier(other.path(), hint, &mut restrictions);
        assert!(!restrictions.has_mark(id, hint));
        migrate_identifier(withdrawn.path(), hint, &mut restrictions);
        assert!(restrictions.has_mark(id, hint));
    }
}
