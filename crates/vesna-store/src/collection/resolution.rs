//! Decides which edition a stable link names, from signed announcements alone.
//!
//! For each key, a revocation outranks every redirect, and a redirect every edition. Otherwise the
//! greatest serial wins, and among equal ones that which was known first. So whoever lacks the key
//! can delay a change by withholding it, but cannot undo one.

use serde::{Deserialize, Serialize};

use super::announcement::EditionStatus;
use super::{Announcement, EditionKind, StableLink};
use crate::publisher_key::PublisherKey;

/// The most keys from a link to its editions. Each redirect costs a round of searches.
pub(super) const MAX_KEY_COUNT: usize = 4;

/// What is known about a stable link.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resolution {
    /// The link.
    pub link: StableLink,
    /// The winning statement of each key that has one, from the link's key on.
    pub statements: Vec<Announcement>,
    /// The newest edition of the last key. `None` if there is none, or if a key is revoked.
    pub edition: Option<Announcement>,
}

impl Resolution {
    /// Returns the state in which nothing is known about `link`.
    pub fn new(link: StableLink) -> Self {
        Self { link, statements: Vec::new(), edition: None }
    }

    /// Takes `announcements` into account, in any order. Those of other links are ignored.
    pub fn merge<'a>(&mut self, announcements: impl IntoIterator<Item = &'a Announcement>) {
        let mut candidates: Vec<&Announcement> = self.iter_announcements().collect();
        announcements.into_iter().for_each(|announcement| candidates.push(announcement));
        // `max_by_key` takes the last of equal ones.
        let iter_signed_by = |key| candidates.iter().rev().filter(move |found| found.key == key);
        let mut merged = Self::new(self.link.clone());
        while merged.statements.len() < merged.list_keys().len()
            && let Some(&statement) = iter_signed_by(merged.get_last_key())
                .filter(|found| found.kind.is_statement())
                .max_by_key(|found| (found.kind == EditionKind::Revocation, found.serial))
        {
            merged.statements.push(statement.clone());
        }
        let last_key = merged.get_last_key();
        let is_cancelled =
            |found: &Announcement| found.kind == EditionKind::Redirect { target: last_key };
        if merged.statements.iter().filter(|found| found.key == last_key).all(is_cancelled) {
            merged.edition = iter_signed_by(last_key)
                .filter(|found| {
                    !found.kind.is_statement() && found.to_stable_link().title == self.link.title
                })
                .max_by_key(|found| found.serial)
                .map(|&found| found.clone());
        }
        *self = merged;
    }

    /// Returns the key whose revocation has ended the link, if there is one.
    pub fn find_revoked_key(&self) -> Option<PublisherKey> {
        let statement = self.statements.last()?;
        (statement.kind == EditionKind::Revocation).then_some(statement.key)
    }

    /// Returns the status of the edition with `serial` that `key` has signed for this link.
    pub fn get_status(&self, key: PublisherKey, serial: u64) -> EditionStatus {
        let has_newer = self.edition.as_ref().is_some_and(|edition| edition.serial > serial);
        match self.find_revoked_key() {
            Some(_) => EditionStatus::Revoked,
            None if has_newer || key != self.get_last_key() => EditionStatus::Superseded,
            None => EditionStatus::Current,
        }
    }

    /// Returns whether a revocation or a redirect keeps `key` from signing for this link.
    pub fn is_key_retired(&self, key: PublisherKey) -> bool {
        self.find_revoked_key().is_some() || key != self.get_last_key()
    }

    /// Returns the texts of the searches that find all that could change this resolution.
    pub fn list_search_texts(&self) -> Vec<String> {
        let revoked_key = self.find_revoked_key();
        let editions = StableLink { key: self.get_last_key(), title: self.link.title.clone() };
        (self.list_keys().into_iter().filter(|&key| Some(key) != revoked_key))
            .map(PublisherKey::to_search_text)
            .chain(revoked_key.is_none().then(|| editions.to_search_text()))
            .collect()
    }

    /// Returns the statements, and then the edition.
    pub fn iter_announcements(&self) -> impl Iterator<Item = &Announcement> {
        self.statements.iter().chain(&self.edition)
    }

    /// Returns the link's key and the targets of its redirects, up to a cycle or the limit.
    pub(crate) fn list_keys(&self) -> Vec<PublisherKey> {
        let mut keys = vec![self.link.key];
        for statement in self.statements.iter().take(MAX_KEY_COUNT - 1) {
            if let EditionKind::Redirect { target } = statement.kind
                && !keys.contains(&target)
            {
                keys.push(target);
            }
        }
        keys
    }

    /// Returns the key that signs for the link after its redirects.
    pub fn get_last_key(&self) -> PublisherKey {
        self.list_keys().pop().unwrap_or(self.link.key)
    }
}
