//! The links that the user follows, and the newest announcements that this node has verified.
//!
//! An announcement is stored only while the disk shows the user's interest in it anyway: its link
//! is followed or has a collection here, or it is a statement of a known publisher or from a backup.
//! A link that was only opened leaves no record.

use std::collections::HashSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vesna_proto::{ContentHash, FileInfo};

use super::offering::Offering;
use super::record::Record;
use super::storage::Ending;
use crate::library::Library;
use crate::{
    Announcement, Changeset, Collection, CollectionClaim, CollectionMember, EditionStatus, Error,
    PublisherError, PublisherKey, Resolution, StableLink, Table,
};

pub(super) const KNOWN_EDITIONS: Table<(), KnownEditions> = Table::new("editions");

/// Each followed link costs the network two or three floods every 6 hours.
const MAX_FOLLOW_COUNT: usize = 100;

/// The retracted files that are remembered for one link. A programme may drop one every day.
const MAX_RETRACTED_COUNT: usize = 100;

/// A link that the user follows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Follow {
    /// The link.
    pub link: StableLink,
    /// The title, which unlike the link's may have `/`.
    pub title: String,
    /// The edition that `members` is from, once one was fetched.
    pub edition: Option<Announcement>,
    /// Its files, the newest first.
    pub members: Vec<CollectionMember>,
    /// The files that were added or corrected since the user last opened the link.
    pub(super) new_hashes: HashSet<ContentHash>,
    /// The files of earlier editions that this one no longer lists, the latest first.
    pub retracted: Vec<CollectionMember>,
    /// When a holder last offered `edition`, in seconds since the Unix epoch.
    pub checked_unix_s: Option<u64>,
    /// When `edition` was first seen.
    pub updated_unix_s: Option<u64>,
    /// Present if the user has chosen to keep its newest episodes downloaded.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub prefetch: Option<Prefetch>,
}

/// See [`Follow::prefetch`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prefetch {
    /// How many episodes to keep.
    pub keep_count: usize,
    /// The key that signed for the link when the user chose that. No other key's files are fetched.
    pub key: PublisherKey,
    /// Those of the newest episodes that have been requested. None is requested twice.
    pub requested_hashes: Vec<ContentHash>,
    /// When the oldest episode was last deleted, in seconds since the Unix epoch.
    pub deleted_unix_s: Option<u64>,
    /// The time and the size of each episode that was lately deleted to make space for a newer one.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub replacements: Vec<(u64, u64)>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct KnownEditions {
    pub(super) announcements: Vec<Announcement>,
    pub(super) follows: Vec<Arc<Follow>>,
    /// The keys of the statements from a backup, each until another link of interest keeps it.
    pub(super) restored_keys: Vec<PublisherKey>,
}

impl Library {
    /// Returns what this node knows about `link`, without a search.
    pub fn get_resolution(&self, link: StableLink) -> Resolution {
        // A resolution leaves this list after it was saved, so the list is read first.
        let unsaved = self.collections.unsaved_resolutions.lock().clone();
        let (known, offerings) = (self.get_known_editions(), self.get_offerings());
        let mut resolution = Resolution::new(link);
        let held = offerings
            .iter()
            .flat_map(|held| held.record.statements.iter().chain(&held.announcement));
        let unsaved = unsaved.iter().flat_map(Resolution::iter_announcements);
        resolution.merge(held.chain(&known.announcements).chain(unsaved));
        resolution
    }

    /// Like [`Self::get_resolution`], but with an edition only if the user follows `link` or has
    /// downloaded it. Any other would show what this node publishes or shares. An own edition may be
    /// unreleased, so it counts only once the followed link has it.
    pub fn get_listener_resolution(&self, link: StableLink) -> Resolution {
        let follow = self.find_follow(&link);
        let mut resolution = self.get_resolution(link);
        (resolution.edition).take_if(|edition| {
            let is_followed = follow.is_some_and(|follow| {
                follow.edition.as_ref() == Some(edition) || !self.is_own_collection(&edition.hash)
            });
            !is_followed && self.read_fetched_collection(&edition.hash).is_none()
        });
        resolution
    }

    /// Returns the status of the edition of `link` with `serial`.
    pub fn get_edition_status(&self, link: &StableLink, serial: u64) -> EditionStatus {
        self.get_resolution(link.clone()).get_status(link.key, serial)
    }

    /// Returns whether the key of `link` is revoked or redirected, or whether the redirects that
    /// led to it when the edition before `serial` was fetched now lead elsewhere.
    pub fn is_key_retired(&self, link: &StableLink, serial: u64) -> bool {
        let offerings = self.get_offerings();
        let editions = offerings.iter().filter_map(|held| Some((held, held.collection.as_ref()?)));
        let newest = editions
            .filter(|(_, listed)| listed.serial <= serial)
            .filter(|(_, listed)| listed.to_stable_link().as_ref() == Some(link))
            .max_by_key(|(_, listed)| listed.serial);
        let statements = newest.iter().flat_map(|(held, _)| &held.record.statements);
        (statements.map(|statement| statement.key).chain([link.key]))
            .any(|key| self.get_resolution(to_statement_link(key)).is_key_retired(link.key))
    }

    /// Like [`CollectionClaim::extract`], but with the edition's status.
    pub fn extract_claim(&self, file: &mut FileInfo) -> Option<CollectionClaim> {
        let mut claim = CollectionClaim::extract(file)?;
        if let Some(link) = &claim.stable_link {
            claim.edition_status = self.get_edition_status(link, claim.serial);
        }
        Some(claim)
    }

    /// Returns the name of the known publisher for whom `key` signs now: it is that publisher's key
    /// or the target of its redirects, and is neither redirected nor revoked.
    pub fn find_publisher_name(&self, key: PublisherKey) -> Option<String> {
        let publisher = self.publishers().list_known().into_iter().find(|publisher| {
            let resolution = self.get_resolution(to_statement_link(publisher.key));
            resolution.get_status(key, 0) == EditionStatus::Current
        })?;
        // Any publisher can redirect to a key, so the name that the user gave it comes first.
        Some(self.publishers().find_name(&key).unwrap_or(publisher.name))
    }

    /// Returns `resolution` with all that this node knows, and stores what is kept of it.
    ///
    /// If the disk refuses that, it applies from memory until [`Self::save_resolutions`] succeeds.
    pub fn record_resolution(&self, resolution: &Resolution) -> Resolution {
        let mut merged = self.get_resolution(resolution.link.clone());
        merged.merge(resolution.iter_announcements());
        if let Err(error) = self.save_resolution(&merged) {
            tracing::warn!(cause = ?error.kind(), "cannot save the newest editions");
            let mut unsaved = self.collections.unsaved_resolutions.lock();
            match unsaved.iter_mut().find(|earlier| earlier.link == merged.link) {
                Some(earlier) => earlier.merge(merged.iter_announcements()),
                None => unsaved.push(merged.clone()),
            }
        }
        merged
    }

    /// Stores the resolutions that [`Self::record_resolution`] could not.
    pub fn save_resolutions(&self) -> Result<(), Error> {
        let unsaved = self.collections.unsaved_resolutions.lock().clone();
        unsaved.iter().try_for_each(|resolution| {
            self.save_resolution(resolution)?;
            self.collections.unsaved_resolutions.lock().retain(|other| other != resolution);
            Ok(())
        })
    }

    fn save_resolution(&self, resolution: &Resolution) -> Result<(), Error> {
        self.update_known_editions(|known| {
            known.announcements.extend(resolution.iter_announcements().cloned());
            Ok(())
        })?;
        let keys: HashSet<_> = resolution.iter_announcements().map(|found| found.key).collect();
        self.update_offerings(Ending::Replaced, |offerings| {
            for offering in offerings.iter_mut().filter(|offering| !offering.is_own()) {
                let key = offering.collection.as_ref().and_then(|listed| listed.publisher_key);
                if key.is_some_and(|key| keys.contains(&key)) {
                    *offering = Offering::new(add_announcements(&offering.record, key, resolution));
                }
            }
            Ok(())
        })
    }

    /// Returns the followed links, in the order in which they were added.
    pub fn list_follows(&self) -> Vec<Arc<Follow>> {
        self.get_known_editions().follows.clone()
    }

    /// Returns the number of new files in all followed links.
    pub fn count_new_episodes(&self) -> usize {
        self.list_follows().iter().map(|follow| self.list_new_hashes(follow).len()).sum()
    }

    /// Returns the new files of `follow`. It has none while its edition's key is retired, since
    /// the last additions may be a thief's. Those that the next key lists are new again.
    pub fn list_new_hashes(&self, follow: &Follow) -> HashSet<ContentHash> {
        let is_retired = |edition: &Announcement| {
            self.get_resolution(follow.link.clone()).is_key_retired(edition.key)
        };
        if follow.new_hashes.is_empty() || follow.edition.as_ref().is_some_and(is_retired) {
            HashSet::new()
        } else {
            follow.new_hashes.clone()
        }
    }

    /// Returns the record of `link`, if that is followed.
    pub fn find_follow(&self, link: &StableLink) -> Option<Arc<Follow>> {
        self.list_follows().into_iter().find(|follow| follow.link == *link)
    }

    /// Follows `link`, durably. Returns `false` if it was followed already.
    pub fn add_follow(&self, link: &StableLink) -> Result<bool, Error> {
        self.update_known_editions(|known| {
            if known.find_follow(link).is_some() {
                return Ok(false);
            }
            if known.follows.len() == MAX_FOLLOW_COUNT {
                return Err(PublisherError::TooManyFollows { max_count: MAX_FOLLOW_COUNT }.into());
            }
            known.follows.push(Arc::new(Follow {
                link: link.clone(),
                title: link.title.clone(),
                edition: None,
                members: Vec::new(),
                new_hashes: HashSet::new(),
                retracted: Vec::new(),
                checked_unix_s: None,
                updated_unix_s: None,
                prefetch: None,
            }));
            Ok(true)
        })
    }

    /// Stops following `link`, and erases its record.
    pub fn remove_follow(&self, link: &StableLink) -> Result<(), Error> {
        self.update_known_editions(|known| {
            let removed = known.follows.extract_if(.., |follow| follow.link == *link).last();
            removed.map(drop).ok_or(PublisherError::NotFollowed.into())
        })
    }

    /// Records that a holder offers `edition` as the newest of `link`, if that is followed.
    /// `collection` is its content, which is needed unless the edition is the stored one.
    pub fn update_follow(
        &self,
        link: &StableLink,
        edition: &Announcement,
        collection: Option<&Collection>,
    ) -> Result<(), Error> {
        self.set_followed_edition(link, edition, collection, true)
    }

    /// Like [`Self::update_follow`], for an edition that no holder has offered.
    pub fn store_followed_edition(
        &self,
        link: &StableLink,
        edition: &Announcement,
        collection: &Collection,
    ) -> Result<(), Error> {
        self.set_followed_edition(link, edition, Some(collection), false)
    }

    /// Like [`Self::store_followed_edition`], for the edition of `resolution` if that is downloaded.
    pub fn store_downloaded_edition(&self, resolution: &Resolution) -> Result<(), Error> {
        let Some(edition) = &resolution.edition else { return Ok(()) };
        let Some(content) = self.read_fetched_collection(&edition.hash) else { return Ok(()) };
        self.store_followed_edition(&resolution.link, edition, &Collection::parse(&content)?)
    }

    /// Gives each followed link its newest edition, if that is downloaded and either is
    /// `checked_hash`, whose lookup has succeeded, or is the link's first. An own edition is left
    /// out, since its custodian may not have released it.
    pub fn complete_follows(&self, checked_hash: Option<ContentHash>) -> Result<(), Error> {
        for follow in self.list_follows() {
            let mut resolution = self.get_resolution(follow.link.clone());
            resolution.edition.take_if(|edition| {
                let is_update =
                    Some(edition.hash) == checked_hash && follow.edition.as_ref() != Some(edition);
                self.is_own_collection(&edition.hash) || !(is_update || follow.edition.is_none())
            });
            self.store_downloaded_edition(&resolution)?;
        }
        Ok(())
    }

    fn set_followed_edition(
        &self,
        link: &StableLink,
        edition: &Announcement,
        collection: Option<&Collection>,
        is_offered: bool,
    ) -> Result<(), Error> {
        let now_unix_s = Some(self.get_unix_time());
        self.update_known_editions(|known| {
            // A poll that started later may have ended earlier.
            let status = self.get_resolution(link.clone()).get_status(edition.key, edition.serial);
            let Some(follow) = known.find_follow(link).filter(|_| status == EditionStatus::Current)
            else {
                return Ok(());
            };
            if is_offered {
                follow.checked_unix_s = now_unix_s;
            }
            if let Some(collection) =
                collection.filter(|_| follow.edition.as_ref() != Some(edition))
            {
                follow.title.clone_from(&collection.title);
                follow.replace_members(collection.list_newest_first());
                follow.edition = Some(edition.clone());
                follow.updated_unix_s = now_unix_s;
            }
            Ok(())
        })
    }

    /// Durably applies `change` to the [`Follow::prefetch`] of `link`.
    pub fn update_prefetch(
        &self,
        link: &StableLink,
        change: impl FnOnce(&mut Option<Prefetch>),
    ) -> Result<(), Error> {
        self.update_known_editions(|known| {
            change(&mut known.find_follow(link).ok_or(PublisherError::NotFollowed)?.prefetch);
            Ok(())
        })
    }

    /// Records that the user has seen the new files of `link`, if that is followed.
    pub fn mark_follow_seen(&self, link: &StableLink) -> Result<(), Error> {
        self.update_known_editions(|known| {
            if let Some(follow) = known.find_follow(link) {
                follow.new_hashes = &follow.new_hashes - &self.list_new_hashes(follow);
            }
            Ok(())
        })
    }

    /// Returns the winning statement of `key`.
    pub(super) fn find_statement(&self, key: PublisherKey) -> Option<Announcement> {
        self.get_resolution(to_statement_link(key)).statements.into_iter().next()
    }

    /// Returns `key` and the targets of its redirects.
    pub(super) fn list_redirected_keys(&self, key: PublisherKey) -> Vec<PublisherKey> {
        self.get_resolution(to_statement_link(key)).list_keys()
    }

    /// Applies `change`, and then keeps only the announcements that win for a link of interest.
    pub(super) fn update_known_editions<T>(
        &self,
        change: impl FnOnce(&mut KnownEditions) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let _writer = self.collections.known_editions_writer.lock();
        let old = self.get_known_editions();
        let mut known = KnownEditions::clone(&old);
        let result = change(&mut known)?;
        let (offerings, own_key) = (self.get_offerings(), self.publishers().get_own_key());
        let own = known.announcements.iter().filter(|found| Some(found.key) == own_key);
        let publishers = self.publishers().list_known();
        let links = (known.follows.iter().map(|follow| follow.link.clone()))
            .chain(offerings.iter().filter_map(|held| held.collection.as_ref()?.to_stable_link()))
            .chain(publishers.iter().map(|publisher| to_statement_link(publisher.key)))
            .chain(own.map(Announcement::to_stable_link));
        let list_winners = |link| -> Vec<_> {
            let mut resolution = Resolution::new(link);
            resolution.merge(&known.announcements);
            resolution.iter_announcements().map(|kept| (kept.key, kept.hash)).collect()
        };
        let mut kept_hashes: HashSet<_> = links.flat_map(list_winners).collect();
        known.restored_keys.retain(|key| kept_hashes.iter().all(|(kept, _)| kept != key));
        let restored_links = known.restored_keys.iter().copied().map(to_statement_link);
        kept_hashes.extend(restored_links.flat_map(list_winners));
        known.announcements.retain(|found| kept_hashes.remove(&(found.key, found.hash)));
        if known != *old {
            let mut changes = Changeset::default();
            changes.put(KNOWN_EDITIONS, &(), &known);
            self.directory.commit(changes)?;
            *self.collections.known_editions.write() = Arc::new(known);
        }
        Ok(result)
    }

    fn get_known_editions(&self) -> Arc<KnownEditions> {
        self.collections.known_editions.read().clone()
    }
}

impl KnownEditions {
    fn find_follow(&mut self, link: &StableLink) -> Option<&mut Follow> {
        self.follows.iter_mut().find(|follow| follow.link == *link).map(Arc::make_mut)
    }
}

impl Follow {
    fn replace_members(&mut self, members: Vec<CollectionMember>) {
        let list_hashes = |members: &[CollectionMember]| -> HashSet<ContentHash> {
            members.iter().map(|member| member.hash).collect()
        };
        let (old_hashes, hashes) = (list_hashes(&self.members), list_hashes(&members));
        // Nothing in the first edition is new, since the user has just chosen it.
        if self.edition.is_some() {
            self.new_hashes.extend(hashes.difference(&old_hashes));
        }
        self.new_hashes.retain(|hash| hashes.contains(hash));
        let old_members = std::mem::replace(&mut self.members, members);
        self.retracted = (old_members.into_iter().chain(self.retracted.drain(..)))
            .filter(|member| !hashes.contains(&member.hash))
            .take(MAX_RETRACTED_COUNT)
            .collect();
    }
}

/// Returns a link that no edition has, so that it resolves to the statements of `key` alone.
pub(super) fn to_statement_link(key: PublisherKey) -> StableLink {
    StableLink::new(key, "")
}

/// Returns the fetched `record`, which `key` has signed, with the statements of `resolution`, and
/// with its announcement if that is the record's own.
fn add_announcements(
    record: &Record,
    key: Option<PublisherKey>,
    resolution: &Resolution,
) -> Record {
    let mut record = record.clone();
    for statement in &resolution.statements {
        record.statements.retain(|old| old.key != statement.key);
        record.statements.push(statement.clone());
    }
    if let Some(edition) = &resolution.edition
        && (edition.hash, Some(edition.key)) == (record.edition.file.hash, key)
    {
        record.edition.file = edition.to_file_info();
    }
    record
}
