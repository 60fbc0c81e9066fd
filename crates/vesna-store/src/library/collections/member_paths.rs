//! Decides whether the user still publishes the path under which a collection names a file.

use std::path::{Path, PathBuf};

use vesna_proto::ContentHash;
use vesna_proto::deposit::MemberPathState;

use super::offering::{decode_name, name_member};
use crate::library::{Library, Offer};
use crate::{Collection, CollectionMember};

impl Library {
    /// Implements [`vesna_proto::deposit::PublisherStorage::examine_members`].
    pub(crate) fn examine_members<'a>(
        &self,
        root: Option<&Path>,
        content: &[u8],
        get_last_path: impl Fn(&ContentHash) -> Option<&'a Path>,
    ) -> Option<Vec<(ContentHash, MemberPathState)>> {
        let examine_member = |member: &CollectionMember| {
            (member.hash, self.examine_member(root, member, get_last_path(&member.hash)))
        };
        Some(Collection::parse(content).ok()?.members.iter().map(examine_member).collect())
    }

    /// Returns the path of `member` below `root`. Only the index has the bytes of a decoded name.
    pub(super) fn locate_member(&self, root: &Path, member: &CollectionMember) -> PathBuf {
        let table = self.index.table.read();
        (table.find_by_hash(&member.hash).map(|slot| slot.entry.path()))
            .find(|path| name_member(root, path).is_some_and(|name| name == member.path))
            .map_or_else(|| root.join(&member.path), Path::to_owned)
    }

    /// Returns whether a share covers `path`, and sends fewer directory names than `member` has.
    pub(super) fn hides_directory_of(&self, path: &Path, member: &CollectionMember) -> bool {
        self.find_directory_depth(path)
            .is_some_and(|depth| depth < member.path.matches('/').count())
    }

    fn examine_member(
        &self,
        root: Option<&Path>,
        member: &CollectionMember,
        last_path: Option<&Path>,
    ) -> MemberPathState {
        let has_member_names = |path: &Path| {
            let mut names = path.iter().rev().map(decode_name);
            member.path.rsplit('/').all(|name| names.next().as_deref() == Some(name))
        };
        let is_published = |path: &Path| {
            has_member_names(path)
                && self.find_directory_depth(path).is_some()
                && !self.hides_directory_of(path, member)
        };
        let own_path = root.map(|root| self.locate_member(root, member));
        let offered_paths = self.list_offered_paths(root, &member.hash);
        if own_path.as_ref().is_some_and(|path| self.hides_directory_of(path, member)) {
            MemberPathState::Hidden
        } else if offered_paths.iter().any(|path| is_published(path))
            || (offered_paths.is_empty() && last_path.is_some_and(is_published))
        {
            MemberPathState::Published
        } else if offered_paths.is_empty()
            || own_path.is_some_and(|path| self.may_have_content(&path, &member.hash))
        {
            MemberPathState::Unknown
        } else if offered_paths.iter().any(|path| has_member_names(path)) {
            MemberPathState::MovedAndHidden
        } else {
            MemberPathState::Renamed
        }
    }

    /// Returns the paths below `root` that offer `hash` by name, or else those anywhere.
    fn list_offered_paths(&self, root: Option<&Path>, hash: &ContentHash) -> Vec<PathBuf> {
        let table = self.index.table.read();
        let (inner_paths, outer_paths): (Vec<_>, Vec<_>) = (table.find_by_hash(hash))
            .filter(|slot| slot.current_offer() == Offer::ByName)
            .map(|slot| slot.entry.path().to_owned())
            .partition(|path| root.is_some_and(|root| path.starts_with(root)));
        if inner_paths.is_empty() { outer_paths } else { inner_paths }
    }
}
