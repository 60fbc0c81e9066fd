//! What the user's key signs besides collections: catalogs, redirects and its revocation.

use std::borrow::Cow;
use std::path::Path;
use std::sync::Arc;

use vesna_proto::ContentHash;

use super::following::to_statement_link;
use super::offering::Offering;
use super::record::{Record, StoredEdition};
use super::storage::Ending;
use crate::collection::Signer;
use crate::error::CatalogError;
use crate::library::Library;
use crate::{
    Announcement, Collection, Edition, EditionKind, EditionTotals, Error, PublisherError,
    PublisherKey, SigningKey, StableLink,
};

impl Library {
    /// Signs `body` as the next edition of the catalog `title`, and offers that instead of the
    /// last, durably. It fails if one of `disclosed_hashes`, which it newly names, is excluded by now.
    pub fn publish_catalog(
        &self,
        title: &str,
        totals: EditionTotals,
        body: &[u8],
        disclosed_hashes: &[ContentHash],
    ) -> Result<Edition, Error> {
        self.sign_offerings(Ending::Replaced, |_, offerings| {
            if let Some(&hash) = disclosed_hashes.iter().find(|it| self.is_content_excluded(it)) {
                return Err(CatalogError::CatalogFileExcluded { hash }.into());
            }
            let previous = offerings
                .extract_if(.., |offering| {
                    offering.path().is_none() && offering.is_edition_of(title)
                })
                .last();
            self.finish_redirect(offerings)?;
            self.release_title(offerings, title)?;
            self.restore_redirects(offerings);
            let Signer { key, serial } = self.reserve_edition(title)?;
            let edition = Edition::sign_catalog(&key, serial, title, totals, body)?;
            let mut record = Record::from_standalone(&edition);
            self.inherit_editions(&mut record, previous.as_deref());
            offerings.push(Offering::new(record));
            Ok(edition)
        })
    }

    /// Returns the edition that the user last signed under `title`.
    pub(crate) fn find_own_edition(&self, title: &str) -> Option<Edition> {
        let offerings = self.get_offerings();
        offerings.iter().find(|offering| offering.is_edition_of(title))?.to_edition()
    }

    /// Returns the link to give to others for `link`. If that has the user's key, it is the link of
    /// the first key that this one has replaced.
    pub(crate) fn find_root_link(&self, mut link: StableLink) -> StableLink {
        if self.publishers().get_own_key() == Some(link.key)
            && let Some(key) = self.find_root_key()
        {
            link.key = key;
        }
        link
    }

    /// Returns the first of the user's former keys whose links reach the present one. A revocation
    /// ends the links of its key, and of those before it.
    pub fn find_root_key(&self) -> Option<PublisherKey> {
        let is_valid = |key: &PublisherKey| {
            self.find_statement(*key).is_none_or(|known| known.kind != EditionKind::Revocation)
        };
        let redirects = self.publishers().list_redirects();
        redirects.iter().rev().map(|redirect| redirect.key).take_while(is_valid).last()
    }

    /// Returns the link whose lookup finds the statements of the user's key, if that key has moved
    /// and so may have signed one elsewhere.
    pub fn find_moved_key_link(&self) -> Option<StableLink> {
        let publishers = self.publishers();
        publishers.get_own_key().filter(|_| publishers.has_key_moved()).map(to_statement_link)
    }

    /// Offers a redirect from the user's key to `target`, durably, and returns the target.
    ///
    /// Without a `target`, that is a new key, which replaces the user's and signs the user's
    /// editions again. The old key then exists only where the user has exported it.
    ///
    /// The transaction that offers the redirect decides which key is the user's. After an error
    /// before it, nothing has changed. After one in erasing the old key, a repetition does only that.
    pub fn redirect_key(&self, target: Option<PublisherKey>) -> Result<PublisherKey, Error> {
        let finish = || self.update_offerings(Ending::Replaced, |all| self.finish_redirect(all));
        if let Some(key) = finish()?.filter(|_| target.is_none()) {
            return Ok(key);
        }
        self.prune_collections()?;
        let key = self.sign_redirect(target)?;
        finish().map(|_| key)
    }

    /// Makes the prepared key the user's if `offerings` has the redirect to it, and returns it then.
    pub(super) fn finish_redirect(
        &self,
        offerings: &[Arc<Offering>],
    ) -> Result<Option<PublisherKey>, Error> {
        self.publishers().activate_next_key(|redirect| {
            offerings.iter().any(|offering| offering.announcement.as_ref() == Some(redirect))
        })
    }

    fn sign_redirect(&self, target: Option<PublisherKey>) -> Result<PublisherKey, Error> {
        self.sign_offerings(Ending::Replaced, |_, offerings| {
            self.finish_redirect(offerings)?;
            let publishers = self.publishers();
            let statement = self.find_statement(publishers.get_signing_key()?.public_key());
            if let Some(Announcement { kind: EditionKind::Revocation, key, .. }) = statement {
                return Err(PublisherError::KeyRevoked { key }.into());
            }
            let (now, min_serial) = (self.get_time(), statement.map_or(0, |old| old.serial));
            let old_signer = publishers.reserve_redirect_serial(now, min_serial)?;
            if let Some(target) = target {
                let Signer { key, serial } = &old_signer;
                offer_statement(offerings, &Edition::sign_redirect(key, *serial, target));
                return Ok(target);
            }
            // An imported key must not take over what the user has signed under an unrelated one.
            let old_keys = self.list_redirected_keys(old_signer.key.public_key());
            let (redirect, signer) = publishers.prepare_next_key(&old_signer, now)?;
            offer_statement(offerings, &redirect);
            for offering in offerings {
                if offering.get_own().is_some_and(|own| old_keys.contains(&own.key))
                    && let Some(edition) = offering.sign_again(&signer)
                {
                    let earlier_editions = Vec::new();
                    let mut record =
                        Record { edition, earlier_editions, ..offering.record.clone() };
                    self.inherit_editions(&mut record, Some(offering));
                    if !record.earlier_editions.is_empty() {
                        record.earlier_editions.extend(offering.sign_history_again(&signer));
                    }
                    *offering = Offering::new(record);
                }
            }
            Ok(signer.key.public_key())
        })
    }

    /// Returns the revocation of the user's key, which has no effect until it is published.
    pub fn sign_revocation(&self) -> Result<Announcement, Error> {
        Ok(Edition::sign_revocation(&self.publishers().get_signing_key()?).announcement)
    }

    /// Offers `revocation` durably. If it is of the user's key, that key and its editions are erased.
    pub fn publish_revocation(&self, revocation: Announcement) -> Result<(), Error> {
        let key = revocation.key;
        let revocation = Edition::from_statement(revocation)
            .ok()
            .filter(|edition| edition.announcement.kind == EditionKind::Revocation)
            .ok_or(PublisherError::InvalidRevocation)?;
        self.update_offerings(Ending::Withdrawn, |offerings| {
            offerings.retain(|offering| offering.get_own().is_none_or(|own| own.key != key));
            offer_statement(offerings, &revocation);
            Ok(())
        })?;
        match self.publishers().get_own_key() == Some(key) {
            true => self.publishers().erase_key(),
            false => Ok(()),
        }
    }

    /// Returns the user's key, and a serial above every known edition of `title`.
    pub(super) fn reserve_edition(&self, title: &str) -> Result<Signer, Error> {
        let mut min_serial = 0;
        if let Some(key) = self.publishers().get_own_key() {
            match self.find_statement(key).map(|statement| statement.kind) {
                Some(EditionKind::Revocation) => {
                    return Err(PublisherError::KeyRevoked { key }.into());
                }
                Some(EditionKind::Redirect { target }) if target != key => {
                    return Err(PublisherError::KeyRedirected { target }.into());
                }
                _ => {}
            }
            let newest = self.get_resolution(StableLink::new(key, title)).edition;
            min_serial = newest.map_or(0, |edition| edition.serial);
        }
        self.publishers().reserve_serial(self.get_time(), min_serial)
    }

    /// Offers the redirects to the user's key that came with a backup or a key file.
    pub(super) fn restore_redirects(&self, offerings: &mut Vec<Arc<Offering>>) {
        for redirect in self.publishers().list_redirects() {
            if self.find_statement(redirect.key).is_none_or(|known| known == redirect)
                && offerings
                    .iter()
                    .all(|offering| offering.announcement.as_ref() != Some(&redirect))
                && let Ok(redirect) = Edition::from_statement(redirect)
            {
                offer_statement(offerings, &redirect);
            }
        }
    }

    /// Takes out the user's edition of `title` if it is not offered, as when its directory has moved.
    pub(super) fn release_title(
        &self,
        offerings: &mut Vec<Arc<Offering>>,
        title: &str,
    ) -> Result<Option<Arc<Offering>>, Error> {
        match offerings.extract_if(.., |offering| offering.is_edition_of(title)).last() {
            // No scan may have noticed yet that its directory has moved.
            Some(other) if self.is_offered(&other) && other.path().is_none_or(Path::exists) => {
                let path = other.path().unwrap_or(other.record.edition.file.name.as_ref());
                Err(Error::CollectionTitleTaken { path: path.to_owned() })
            }
            other => Ok(other),
        }
    }
}

impl Offering {
    /// Returns the announcement, unless this is a fetched collection.
    pub(super) fn get_own(&self) -> Option<&Announcement> {
        self.announcement.as_ref().filter(|_| self.is_own())
    }

    /// Returns whether this is the user's signed collection or catalog with the link of `title`.
    pub(super) fn is_edition_of(&self, title: &str) -> bool {
        self.get_own().is_some_and(|own| {
            !own.kind.is_statement() && own.to_stable_link() == StableLink::new(own.key, title)
        })
    }

    pub(super) fn to_edition(&self) -> Option<Edition> {
        Edition::new(self.get_own()?.clone(), self.record.edition.content.to_vec()).ok()
    }

    /// Returns the newest edition under the key of `signer`, if it is the user's own.
    fn sign_again(&self, Signer { key, serial }: &Signer) -> Option<StoredEdition> {
        self.get_own()?;
        sign_edition_again(
            &self.record.edition,
            self.collection.as_ref(),
            &self.record.title,
            key,
            *serial,
        )
    }

    /// Returns the earlier editions that the key of the newest has signed, under that of `signer`
    /// and below its serial. A custodian may serve any of them while later ones wait, and the
    /// redirect must lead to the same files.
    fn sign_history_again(&self, Signer { key, serial }: &Signer) -> Vec<StoredEdition> {
        let old_key = self.get_own().map(|own| own.key);
        let editions = self.record.earlier_editions.iter().zip(self.iter_collections());
        let first_serial = serial.saturating_sub(self.record.earlier_editions.len() as u64).max(1);
        let sign_edition = |((old, listed), serial): ((&StoredEdition, Option<Cow<'_, _>>), _)| {
            let listed = listed.as_deref();
            let own = Announcement::from_file(&old.file).filter(|own| Some(own.key) == old_key)?;
            sign_edition_again(old, listed, listed.map_or(&own.title, |it| &it.title), key, serial)
        };
        editions.zip(first_serial..*serial).filter_map(sign_edition).collect()
    }
}

/// Returns the collection `listed`, or else the catalog `old`, under `key`.
fn sign_edition_again(
    old: &StoredEdition,
    listed: Option<&Collection>,
    title: &str,
    key: &SigningKey,
    serial: u64,
) -> Option<StoredEdition> {
    let old_content = &old.content;
    let old = Edition::new(Announcement::from_file(&old.file)?, old.content.to_vec()).ok()?;
    let edition = match (listed, old.announcement.kind) {
        (Some(listed), _) => Edition::sign_files(key, serial, title, &listed.members, Some(listed)),
        (None, EditionKind::Catalog) => {
            Edition::sign_catalog(key, serial, title, old.announcement.totals, old.body())
        }
        (None, _) => return None,
    };
    let mut edition = StoredEdition::from(&edition.ok()?);
    edition.content.share_segments([old_content]);
    Some(edition)
}

/// Offers `statement` instead of any other of its key.
fn offer_statement(offerings: &mut Vec<Arc<Offering>>, statement: &Edition) {
    let is_replaced =
        |old: &Announcement| old.kind.is_statement() && old.key == statement.announcement.key;
    offerings.retain(|offering| !offering.announcement.as_ref().is_some_and(is_replaced));
    offerings.push(Offering::new(Record::from_standalone(statement)));
}
