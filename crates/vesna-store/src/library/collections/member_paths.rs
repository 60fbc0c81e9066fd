//! Decides whether the user still publishes the path under which a collection names a file.

use std::collections::HashSet;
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
        let Collection { title, members, .. } = Collection::parse(content).ok()?;
        // After a restore, no record says whether the user has approved the title.
        let offerings = self.collections.offerings.get_snapshot();
        let is_title_hidden = offerings.iter().any(|offering| {
            offering.path().filter(|&path| Some(path) == root).is_some_and(|path| {
                match offering.record.title == title {
                    true => offering.has_hidden_title(self),
                    false => self.has_hidden_names(path, &title),
                }
            })
        });
        let examine_member = |member: &CollectionMember| match is_title_hidden {
            true => (member.hash, MemberPathState::Hidden),
            false => (member.hash, self.examine_member(root, member, get_last_path(&member.hash))),
        };
        Some(members.iter().map(examine_member).collect())
    }

    /// Implements [`vesna_proto::deposit::PublisherStorage::verify_member_paths`].
    pub(crate) fn verify_member_paths(
        &self,
        root: Option<&Path>,
        content: &[u8],
        is_deleted: impl Fn(&ContentHash) -> bool,
    ) -> bool {
        let Ok(Collection { members, .. }) = Collection::parse(content) else { return false };
        let (deleted, others): (Vec<_>, Vec<_>) =
            members.iter().partition(|member| is_deleted(&member.hash));
        let directories: HashSet<_> =
            others.iter().flat_map(|member| Path::new(&member.path).ancestors().skip(1)).collect();
        let is_present = |member: &&CollectionMember| {
            let paths = self.list_offered_paths(root, &member.hash);
            paths.iter().any(|path| self.is_published_as(path, member) && path.is_file())
        };
        let mut parents = deleted.iter().filter_map(|member| Path::new(&member.path).parent());
        parents.all(|parent| directories.contains(parent)) && others.iter().all(is_present)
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
        let is_published = |path: &Path| self.is_published_as(path, member);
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
        } else if root.is_none()
            && offered_paths.iter().any(|path| self.has_hidden_name_of(path, member))
        {
            MemberPathState::Hidden
        } else if offered_paths.iter().any(|path| has_member_names(path, member)) {
            MemberPathState::MovedAndHidden
        } else {
            MemberPathState::Renamed
        }
    }

    /// Returns whether `path` ends with the names of `member`, and a share sends all of those.
    fn is_published_as(&self, path: &Path, member: &CollectionMember) -> bool {
        has_member_names(path, member)
            && self.find_directory_depth(path).is_some()
            && !self.hides_directory_of(path, member)
    }

    /// Returns whether `path` is in a share without directory names, and has a directory name of
    /// `member`, or as many directories below that share, which may have been renamed.
    /// A share of a mere subdirectory sends fewer names too, but the user has hidden none.
    fn has_hidden_name_of(&self, path: &Path, member: &CollectionMember) -> bool {
        let is_member_name =
            |name: String| member.path.rsplit('/').skip(1).any(|other| other == name);
        let policy = self.get_policy();
        self.hides_directory_of(path, member)
            && policy.iter_shares(path).map(|index| &policy.shares()[index]).any(|share| {
                let name_count =
                    path.strip_prefix(&share.path).map_or(0, |path| path.iter().count());
                !share.directory_names
                    && (name_count >= member.path.split('/').count()
                        || path.iter().rev().skip(1).map(decode_name).any(is_member_name))
            })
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

fn has_member_names(path: &Path, member: &CollectionMember) -> bool {
    let mut names = path.iter().rev().map(decode_name);
    member.path.rsplit('/').all(|name| names.next().as_deref() == Some(name))
}
