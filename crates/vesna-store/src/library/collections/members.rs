//! Decides which files the next edition of a collection lists.
//!
//! Listeners take a file that an edition lacks for retracted. So a listed file leaves only if it is
//! known to be withdrawn, replaced, moved or deleted, and never because the node cannot see it now.

use std::collections::HashSet;
use std::io::ErrorKind;
use std::path::Path;

use vesna_proto::ContentHash;

use super::offering::{Offering, name_member};
use super::state::MemberState;
use crate::library::scan::{Absence, classify_absence};
use crate::library::{EntryState, Library, LocalFile};
use crate::{CollectionMember, Error};

impl Library {
    /// Records the files that a custodian offers or will release although the library lacks them,
    /// such as the pinned ones. The next editions go on listing them.
    pub fn set_custodian_only_hashes(&self, hashes: HashSet<ContentHash>) {
        *self.collections.custodian_only_hashes.write() = hashes;
    }

    /// Returns the offered files below `root`.
    pub(super) fn list_members(&self, root: &Path) -> Result<Vec<CollectionMember>, Error> {
        let mut members = Vec::new();
        for LocalFile { file, path: full_path, .. } in self.list_offered_files(root) {
            let Some(path) = name_member(root, &full_path) else { continue };
            let member = CollectionMember::from_file(path, &file);
            if self.check_member(root, &member) == MemberState::Hidden {
                return Err(Error::CollectionNeedsDirectoryNames { path: root.to_owned() });
            }
            members.push(member);
        }
        Ok(members)
    }

    /// Returns the offered files below `root`, `new_members`, and the files of `previous` that may still
    /// exist, with the numbers in their names in order.
    pub(super) fn list_next_members(
        &self,
        root: &Path,
        previous: Option<&Offering>,
        new_members: Vec<CollectionMember>,
        is_episode: bool,
    ) -> Result<Vec<CollectionMember>, Error> {
        let mut members = self.list_members(root)?;
        let new_paths = HashSet::<_>::from_iter(new_members.iter().map(|member| &member.path));
        members.retain(|member| !new_paths.contains(&member.path));
        members.extend(new_members);
        let paths: HashSet<_> = members.iter().map(|member| member.path.clone()).collect();
        let hashes: HashSet<_> = members.iter().map(|member| member.hash).collect();
        let listed = previous.filter(|old| old.is_own()).map_or(&[][..], Offering::members);
        for member in listed.iter().filter(|member| !paths.contains(&member.path)) {
            let is_kept = match self.check_member(root, member) {
                MemberState::Hidden | MemberState::Withdrawn => false,
                // The scan has found it since `members` was listed.
                MemberState::Offered => true,
                MemberState::Missing => {
                    self.is_member_unknown(root, member)
                        || (!hashes.contains(&member.hash)
                            && self.is_held_elsewhere(&member.hash, is_episode))
                }
            };
            members.extend(is_kept.then(|| member.clone()));
        }
        members.sort_by(|left, right| natord::compare_ignore_case(&left.path, &right.path));
        Ok(members)
    }

    /// Returns whether the library has had `member`, and its path is now free on a disk that is
    /// present. It reads the disk, since no scan may have noticed that yet.
    pub(super) fn has_left_path(&self, root: &Path, member: &CollectionMember) -> bool {
        let entries = self.list_entries(&member.hash);
        let is_listed =
            |path: &Path| name_member(root, path).is_some_and(|name| name == member.path);
        // Only the library has the bytes of a name that was decoded from a legacy encoding.
        let own_entry = entries.iter().find(|entry| is_listed(&entry.path));
        let path = own_entry.map_or_else(|| root.join(&member.path), |entry| entry.path.clone());
        let entry =
            self.table.read().find_by_path(path.as_os_str()).and_then(|slot| slot.facts.entry);
        (!entries.is_empty() || self.is_content_replaced(&member.hash))
            && path.symlink_metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound)
            && self.find_share(&path).is_some_and(|share| {
                matches!(
                    classify_absence(&path, entry.as_ref(), share.read_device()),
                    Absence::Deleted
                )
            })
    }

    /// Returns whether `member` is accepted, and its disk is absent or its file is not read yet.
    fn is_member_unknown(&self, root: &Path, member: &CollectionMember) -> bool {
        self.list_entries(&member.hash).iter().any(|entry| {
            matches!(entry.state, EntryState::Unknown | EntryState::Offered)
                && name_member(root, &entry.path).is_some_and(|path| path == member.path)
        })
    }

    /// Returns whether listeners get `hash` from a custodian. Without one, an episode's edition also
    /// keeps a file that this library has never had, as in a programme that was partly recovered.
    fn is_held_elsewhere(&self, hash: &ContentHash, is_episode: bool) -> bool {
        if self.has_custodian() {
            // A pinned file that has moved is offered under its new path, and the old one is private.
            let has_moved = (self.list_entries(hash).iter())
                .any(|entry| matches!(entry.state, EntryState::Offered | EntryState::Unknown));
            return !has_moved
                && !self.is_content_replaced(hash)
                && self.collections.custodian_only_hashes.read().contains(hash);
        }
        is_episode && self.find_entry(hash).is_none() && !self.is_content_replaced(hash)
    }
}
