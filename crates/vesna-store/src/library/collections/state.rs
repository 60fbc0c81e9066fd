//! Derives whether a collection is offered from the library's entries and exclusions.

use std::collections::HashSet;
use std::path::Path;
use std::sync::atomic::Ordering;

use serde::{Deserialize, Serialize};

use super::offering::{Offering, Restriction, name_member};
use super::record::Origin;
use crate::library::Library;
use crate::{Collection, CollectionMember};

/// Whether an [`super::OwnCollection`] is offered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CollectionState {
    /// It is, and so is each of its files.
    Offered,
    /// It is, but one of its files is absent, renamed or changed.
    Incomplete,
    /// Not while none of its files is offered.
    Suspended,
    /// Not until it is made again, because it names something that is withdrawn or hidden.
    Outdated,
}

/// Why a collection is not in the state [`CollectionState::Offered`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CollectionCause {
    /// Its directory is renamed or deleted, or is on an absent disk.
    DirectoryMissing,
    /// No file is at a listed path.
    FileMissing,
    /// The file at a listed path has other content, or cannot be read.
    FileChanged,
    /// It names a withdrawn file, and the edition without that file could not be stored yet.
    FileWithdrawn,
    /// A withdrawal has left no list: it took every file, or the key could not sign a new edition.
    ListWithdrawn,
    /// Its title or a listed path has a directory name that its share does not send.
    HiddenNames,
}

/// What the library says about one file of a list.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum MemberState {
    /// It is offered under its listed path.
    Offered,
    /// It is not, and the user has not withdrawn it.
    Missing,
    /// Its listed path has a directory name that its share does not send.
    Hidden,
    /// Its path or its content is excluded, or no share has its path.
    Withdrawn,
}

impl Library {
    /// Reports that a command has changed the shares or the exclusions.
    pub(in crate::library) fn invalidate_collections(&self) {
        self.collections.rules_revision.fetch_add(1, Ordering::Release);
    }

    /// The event loop calls this, so it reads every member only after the rules have changed.
    pub(super) fn is_offered(&self, offering: &Offering) -> bool {
        offering.path().is_none()
            || (!self.get_restriction(offering).is_outdated && self.is_shared(offering))
    }

    /// Returns whether a share has the directory of `offering`, and offers one of its files there.
    pub(super) fn is_shared(&self, offering: &Offering) -> bool {
        let Some(root) = offering.path() else { return false };
        // Sharing one file of a fetched collection does not publish its title and its list.
        !offering.record.is_removed()
            && self.find_share(root).is_some()
            && offering.members().iter().any(|member| self.is_offered_below(root, member))
    }

    pub(super) fn compute_state(&self, offering: &Offering, root: &Path) -> CollectionState {
        if self.get_restriction(offering).is_outdated {
            CollectionState::Outdated
        } else if !self.is_offered(offering) {
            CollectionState::Suspended
        } else if self.is_complete(root, offering.members()) {
            CollectionState::Offered
        } else {
            CollectionState::Incomplete
        }
    }

    pub(super) fn is_complete(&self, root: &Path, members: &[CollectionMember]) -> bool {
        members.iter().all(|member| self.check_member(root, member) == MemberState::Offered)
    }

    pub(super) fn get_restriction(&self, offering: &Offering) -> Restriction {
        // The list of another publisher is public already, and says nothing about this user.
        let key = offering.collection.as_ref().and_then(|listed| listed.publisher_key);
        let is_users =
            offering.is_own() || key.is_some_and(|key| self.publishers().has_used_key(key));
        let Some(root) = offering.path().filter(|_| is_users) else {
            return Restriction::default();
        };
        let revision = self.collections.rules_revision.load(Ordering::Acquire);
        if let Some((restriction, cached_revision)) = *offering.cached_restriction.lock()
            && cached_revision == revision
        {
            return restriction;
        }
        let is_withdrawn =
            |member: &CollectionMember| self.check_member(root, member) == MemberState::Withdrawn;
        let find_withdrawn_index = || {
            offering.iter_all_members().find(|member| is_withdrawn(member))?;
            (offering.iter_collections())
                .position(|listed| listed.is_some_and(|it| it.members.iter().any(is_withdrawn)))
        };
        let restriction = if offering.is_own() {
            Restriction {
                is_outdated: (offering.collection.as_ref())
                    .is_none_or(|listed| self.is_outdated(offering, root, listed)),
                first_withdrawn_index: find_withdrawn_index(),
            }
        } else {
            // A fetched copy of the user's programme is not signed again beside the original.
            let is_outdated = offering.members().iter().any(|member| {
                self.is_content_withdrawn(&member.hash)
                    || self.is_path_withdrawn(&root.join(&member.path))
            });
            Restriction { is_outdated, first_withdrawn_index: None }
        };
        *offering.cached_restriction.lock() = Some((restriction, revision));
        restriction
    }

    /// Returns whether `listed`, which is any edition of the user's `offering`, names something
    /// withdrawn or hidden.
    pub(super) fn is_outdated(
        &self,
        offering: &Offering,
        root: &Path,
        listed: &Collection,
    ) -> bool {
        let mut states = listed.members.iter().map(|member| self.check_member(root, member));
        self.has_hidden_title(offering, root, &listed.title)
            || states.any(|state| matches!(state, MemberState::Withdrawn | MemberState::Hidden))
    }

    pub(super) fn check_member(&self, root: &Path, member: &CollectionMember) -> MemberState {
        let depth = member.path.matches('/').count();
        // Only the library has the bytes of a name that was decoded from a legacy encoding.
        let mut sent_depth = None;
        self.visit_offered_paths(&member.hash, |path, depth| {
            if name_member(root, path).is_some_and(|name| name == member.path) {
                sent_depth = Some(usize::from(depth));
            }
        });
        if let Some(sent_depth) = sent_depth {
            return if sent_depth < depth { MemberState::Hidden } else { MemberState::Offered };
        }
        let path = root.join(&member.path);
        if self.is_content_withdrawn(&member.hash) || self.is_path_withdrawn(&path) {
            MemberState::Withdrawn
        } else if self.list_enclosing_shares(&path).is_empty() {
            if self.is_detached(root) { MemberState::Missing } else { MemberState::Withdrawn }
        } else if usize::from(self.get_directory_depth(&path)) < depth {
            MemberState::Hidden
        } else {
            MemberState::Missing
        }
    }

    fn is_offered_below(&self, root: &Path, member: &CollectionMember) -> bool {
        let mut is_offered = false;
        self.visit_offered_paths(&member.hash, |path, _| is_offered |= path.starts_with(root));
        is_offered
    }

    pub(super) fn has_hidden_title(&self, offering: &Offering, root: &Path, title: &str) -> bool {
        let is_approved = offering.record.origin == Origin::Own { is_title_approved: true }
            && offering.record.title == title;
        !is_approved && self.has_hidden_names(root, title)
    }

    /// Returns why `offering` has `state`, and the listed path that this is about. It reads the disk.
    pub(super) fn find_cause(
        &self,
        offering: &Offering,
        root: &Path,
        state: CollectionState,
    ) -> Option<(CollectionCause, Option<String>)> {
        let find_path = |is_match: fn(MemberState) -> bool| {
            let mut members = offering.members().iter();
            let member = members.find(|member| is_match(self.check_member(root, member)))?;
            Some(member.path.clone())
        };
        match state {
            CollectionState::Offered => None,
            CollectionState::Outdated if offering.collection.is_none() => {
                Some((CollectionCause::ListWithdrawn, None))
            }
            CollectionState::Outdated => match find_path(|state| state == MemberState::Withdrawn) {
                Some(path) => Some((CollectionCause::FileWithdrawn, Some(path))),
                None => Some((CollectionCause::HiddenNames, None)),
            },
            _ if !root.is_dir() => Some((CollectionCause::DirectoryMissing, None)),
            CollectionState::Incomplete | CollectionState::Suspended => {
                let path = find_path(|state| state != MemberState::Offered)?;
                if root.join(&path).exists() {
                    Some((CollectionCause::FileChanged, Some(path)))
                } else {
                    Some((CollectionCause::FileMissing, Some(path)))
                }
            }
        }
    }

    pub(super) fn count_unlisted_files(&self, offering: &Offering, root: &Path) -> u64 {
        let hashes: HashSet<_> = offering.members().iter().map(|member| member.hash).collect();
        let files = self.list_offered_files(root).into_iter();
        let unlisted = files.filter(|local| {
            !hashes.contains(&local.file.hash) && name_member(root, &local.path).is_some()
        });
        unlisted.count() as u64
    }
}
