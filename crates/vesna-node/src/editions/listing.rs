//! What the user is shown of a collection, and of a followed link.

use std::collections::HashSet;

use serde::{Deserialize, Serialize};
use vesna_store::{Collection, CollectionMember, Follow, Library};

use super::find_active_prefetch;
use crate::{ContentHash, ContentLink, EditionStatus, PublisherKey, Resolution, StableLink};

/// The files of one collection, with what this node knows about its other editions.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EditionListing {
    /// The title. Untrusted text.
    pub title: String,
    /// The hash of the collection itself.
    pub hash: ContentHash,
    /// The link of the newest edition, if the collection is signed.
    pub stable_link: Option<StableLink>,
    /// The key that has signed it.
    pub publisher_key: Option<PublisherKey>,
    /// The user's name for that publisher, unless the edition is superseded or revoked.
    pub publisher: Option<String>,
    /// Its serial, or 0.
    pub serial: u64,
    /// Whether it is the newest edition.
    pub edition_status: EditionStatus,
    /// Whether `publisher` is absent only because the lookup of `stable_link` has failed.
    #[serde(default)]
    pub is_unchecked: bool,
    /// Whether the user follows `stable_link`.
    pub is_followed: bool,
    /// The files, the newest first, and then those that a followed link has retracted.
    pub files: Vec<ListedFile>,
}

/// One file of an [`EditionListing`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedFile {
    /// Its path in the collection, its size and its hash.
    #[serde(flatten)]
    pub member: CollectionMember,
    /// The last name in its path.
    pub name: String,
    /// Its own link.
    pub link: String,
    /// Whether it was added since the user last opened the followed link.
    pub is_new: bool,
    /// Whether the newest edition no longer lists its content.
    pub is_retracted: bool,
}

/// A followed link, and what is new in it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FollowStatus {
    /// The link.
    pub link: StableLink,
    /// Its title. Untrusted text.
    pub title: String,
    /// The user's name for the publisher.
    pub publisher: Option<String>,
    /// Whether a revocation has ended the link.
    pub is_revoked: bool,
    /// The number of files, which is 0 until an edition is found.
    pub file_count: usize,
    /// The files that were added since the user last opened the link, the newest first.
    pub new_files: Vec<ListedFile>,
    /// The number of files that were retracted while the link was followed, up to 100.
    pub retracted_count: usize,
    /// When a holder last offered the newest edition, in seconds since the Unix epoch.
    pub checked_unix_s: Option<u64>,
    /// When that edition was first seen.
    pub updated_unix_s: Option<u64>,
    /// How many of its newest episodes are kept downloaded, or 0.
    pub keep_count: usize,
    /// Whether that has stopped, since the key is redirected, revoked or no known publisher's.
    pub is_keep_stopped: bool,
}

impl EditionListing {
    /// Describes `collection`, the content of `hash`. If it is signed, `resolution` is that of its
    /// link, and `newest` the content of an edition that supersedes it.
    pub(crate) fn from_collection(
        library: &Library,
        (hash, collection): (ContentHash, &Collection),
        resolution: Option<Resolution>,
        newest: Option<&Collection>,
    ) -> Self {
        let current_hashes: Option<HashSet<ContentHash>> =
            newest.map(|newest| newest.members.iter().map(|member| member.hash).collect());
        let describe_file = |member: &CollectionMember| ListedFile {
            is_retracted: current_hashes.as_ref().is_some_and(|set| !set.contains(&member.hash)),
            ..ListedFile::new(&collection.title, member)
        };
        let files = collection.list_newest_first().iter().map(describe_file).collect();
        let listing = Self::new(&collection.title, hash, files);
        match resolution.zip(collection.publisher_key) {
            Some((resolution, key)) => {
                listing.add_edition(library, resolution, key, collection.serial)
            }
            None => listing,
        }
    }

    /// Describes the stored edition of `follow`, if it has one.
    pub(crate) fn from_follow(library: &Library, follow: &Follow) -> Option<Self> {
        let edition = follow.edition.as_ref()?;
        let new_hashes = library.list_new_hashes(follow);
        let current = follow.members.iter().map(|member| ListedFile {
            is_new: new_hashes.contains(&member.hash),
            ..ListedFile::new(&follow.title, member)
        });
        let retracted = (follow.retracted.iter()).map(|member| ListedFile {
            is_retracted: true,
            ..ListedFile::new(&follow.title, member)
        });
        let listing = Self::new(&follow.title, edition.hash, current.chain(retracted).collect());
        let resolution = library.get_listener_resolution(follow.link.clone());
        Some(listing.add_edition(library, resolution, edition.key, edition.serial))
    }

    /// Removes the publisher's mark unless `is_checked`.
    pub(crate) fn apply_check(mut self, is_checked: bool) -> Self {
        self.is_unchecked = self.publisher.take_if(|_| !is_checked).is_some();
        self
    }

    fn new(title: &str, hash: ContentHash, files: Vec<ListedFile>) -> Self {
        Self {
            title: title.to_owned(),
            hash,
            stable_link: None,
            publisher_key: None,
            publisher: None,
            serial: 0,
            edition_status: EditionStatus::Current,
            is_unchecked: false,
            is_followed: false,
            files,
        }
    }

    fn add_edition(
        self,
        library: &Library,
        resolution: Resolution,
        key: PublisherKey,
        serial: u64,
    ) -> Self {
        let edition_status = resolution.get_status(key, serial);
        let is_current = edition_status == EditionStatus::Current;
        Self {
            publisher_key: Some(key),
            publisher: library.find_publisher_name(key).filter(|_| is_current),
            serial,
            edition_status,
            is_followed: library.find_follow(&resolution.link).is_some(),
            stable_link: Some(resolution.link),
            ..self
        }
    }
}

impl ListedFile {
    fn new(title: &str, member: &CollectionMember) -> Self {
        let (directory, name) = member.path.rsplit_once('/').unwrap_or(("", &member.path));
        let link = ContentLink::from_path(member.hash, &format!("{title}/{directory}"), name);
        let (name, link) = (name.to_owned(), link.to_string());
        Self { member: member.clone(), name, link, is_new: false, is_retracted: false }
    }
}

impl FollowStatus {
    pub(crate) fn new(library: &Library, follow: &Follow) -> Self {
        let is_revoked = library.get_resolution(follow.link.clone()).find_revoked_key().is_some();
        let key = follow.edition.as_ref().map_or(follow.link.key, |edition| edition.key);
        let new_hashes = library.list_new_hashes(follow);
        Self {
            link: follow.link.clone(),
            title: follow.title.clone(),
            publisher: library.find_publisher_name(key).filter(|_| !is_revoked),
            is_revoked,
            file_count: follow.members.len(),
            new_files: (follow.members.iter())
                .filter(|member| new_hashes.contains(&member.hash))
                .map(|member| ListedFile { is_new: true, ..ListedFile::new(&follow.title, member) })
                .collect(),
            retracted_count: follow.retracted.len(),
            checked_unix_s: follow.checked_unix_s,
            updated_unix_s: follow.updated_unix_s,
            keep_count: follow.prefetch.as_ref().map_or(0, |prefetch| prefetch.keep_count),
            is_keep_stopped: follow.prefetch.is_some()
                && find_active_prefetch(library, follow).is_none(),
        }
    }
}
