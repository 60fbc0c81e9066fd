//! The collections, catalogs and statements as a deposit sees them.

use vesna_proto::deposit::{FileOrigin, LibraryFile, Member};
use vesna_proto::mirror::Catalog;
use vesna_proto::{ContentHash, FileInfo};

use super::offering::Offering;
use crate::library::Library;
use crate::{Announcement, Edition, EditionKind};

impl Library {
    /// Returns the offered editions and statements, each with its shards if it is a catalog.
    pub(crate) fn list_deposit_editions(&self) -> Vec<(LibraryFile, Vec<ContentHash>)> {
        let mut editions = Vec::new();
        let offerings = self.collections.offerings.get_snapshot();
        for offering in offerings.iter().filter(|offering| offering.is_offered(self)) {
            for served in &offering.files {
                let (name, file) = (served.file.name.clone(), served.file.clone());
                let mut listed =
                    LibraryFile::new(file, FileOrigin::Collection { name, directory: None });
                let mut shards = Vec::new();
                if served.file.hash == offering.record.file.hash {
                    shards = list_shards(offering).unwrap_or_default();
                    // The list of a fetched collection is public already.
                    let files = offering
                        .collection
                        .iter()
                        .filter(|_| !offering.record.is_fetched)
                        .flat_map(|listed| &listed.members);
                    listed.members = (files.map(|member| Member::new(member.hash, &member.path)))
                        .chain(shards.iter().map(|&hash| Member::new(hash, "")))
                        .collect();
                    listed.origin =
                        FileOrigin::from_collection(served.file.name.clone(), offering.path());
                }
                listed.content = Some(served.content.clone());
                editions.push((listed, shards));
            }
        }
        editions
    }
}

/// Returns whether `new` replaces `old`. Each is an edition or a statement, and its origin if known.
pub(crate) fn is_successor(
    (new_file, new_origin): (&FileInfo, Option<&FileOrigin>),
    (old_file, old_origin): (&FileInfo, Option<&FileOrigin>),
) -> bool {
    let directory = old_origin.and_then(FileOrigin::get_directory);
    let has_same_directory =
        directory.is_some() && directory == new_origin.and_then(FileOrigin::get_directory);
    // This saves the verification of nearly all pairs of signatures.
    let may_be_related = has_same_directory
        || new_file.name == old_file.name
        || new_file.tags.title == old_file.tags.title
        || new_origin.and_then(FileOrigin::get_directory).is_none();
    let announcements = may_be_related
        .then(|| Announcement::from_file(new_file).zip(Announcement::from_file(old_file)));
    let Some((new, old)) = announcements.flatten() else { return has_same_directory };
    match (new.kind, old.kind) {
        (_, EditionKind::Revocation) => false,
        (EditionKind::Revocation, _) => new.key == old.key,
        (EditionKind::Redirect { .. }, EditionKind::Redirect { .. }) => {
            new.key == old.key && new.serial > old.serial
        }
        (EditionKind::Redirect { .. }, _) | (_, EditionKind::Redirect { .. }) => false,
        _ if new.to_stable_link() == old.to_stable_link() => new.serial > old.serial,
        // A new key signs the catalog again.
        (EditionKind::Catalog, EditionKind::Catalog) => {
            new.title == old.title && new.serial > old.serial
        }
        _ => has_same_directory,
    }
}

fn list_shards(offering: &Offering) -> Option<Vec<ContentHash>> {
    let announcement =
        offering.announcement.clone().filter(|found| found.kind == EditionKind::Catalog)?;
    let edition = Edition::new(announcement, &offering.record.content[..]).ok()?;
    Some(Catalog::decode(edition.body()).ok()?.iter_shard_hashes().collect())
}
