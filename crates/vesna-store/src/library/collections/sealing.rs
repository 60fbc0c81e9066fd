//! Keeps an outdated collection without keeping the names of its files.
//!
//! Its content is encrypted under a hash of its own list of files. So it can be read again only
//! when its directory offers exactly those files, as after the user has undone a withdrawal, and it
//! then returns with the same hash and signature, unless its key has been redirected.

use zeroize::Zeroizing;

use super::offering::{Offering, Record};
use crate::directory::Cipher;
use crate::error::IoResultExt;
use crate::library::Library;
use crate::{CollectionMember, Error};

const LABEL: &str = "collection";

impl Library {
    /// Returns the record that replaces that of `offering`, if it must be sealed or can be unsealed.
    pub(super) fn update_seal(&self, offering: &Offering) -> Result<Option<Record>, Error> {
        let record = &offering.record;
        let was_unshared =
            offering.path().is_some_and(|root| self.get_policy().find_share(root).is_none());
        if record.content.is_empty() {
            return Ok(match was_unshared && !record.was_unshared {
                true => Some(Record { was_unshared, ..record.clone() }),
                false => self.unseal_collection(record),
            });
        }
        if !offering.is_outdated(self) {
            return Ok(None);
        }
        let sealed_content = (derive_cipher(offering.members()).seal(LABEL, &record.content))
            .add_context("encrypt a collection in", self.index.directory.path())?;
        Ok(Some(Record { content: Vec::new(), sealed_content, was_unshared, ..record.clone() }))
    }

    fn unseal_collection(&self, record: &Record) -> Option<Record> {
        let root = record.path.as_deref().filter(|_| !record.sealed_content.is_empty())?;
        self.get_policy().find_share(root)?;
        let content =
            derive_cipher(&self.list_members(root).ok()?).open(LABEL, &record.sealed_content)?;
        let sealed = Record { was_unshared: false, ..record.clone() };
        let unsealed =
            Record { content: content.to_vec(), sealed_content: Vec::new(), ..sealed.clone() };
        let offering = Offering::from(unsealed);
        // No stable link leads to the edition of a key that was redirected in the meantime.
        let is_retired = (offering.get_own())
            .is_some_and(|own| self.get_resolution(own.to_stable_link()).is_key_retired(own.key));
        match is_retired || offering.is_outdated(self) {
            true => record.was_unshared.then_some(sealed),
            false => Some(offering.record),
        }
    }
}

fn derive_cipher(members: &[CollectionMember]) -> Cipher {
    let mut files = Vec::from_iter(members.iter().map(|member| (&member.path, member.hash)));
    files.sort_unstable();
    let mut hasher = blake3::Hasher::new_derive_key("vesna 2 sealed collection");
    for (path, hash) in files {
        hasher.update(blake3::hash(path.as_bytes()).as_bytes()).update(&hash.0);
    }
    Cipher::from_key(Zeroizing::new(hasher.finalize().into()))
}
