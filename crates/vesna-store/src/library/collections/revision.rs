//! Takes withdrawn files out of the user's collections, so that their links stay online.
//!
//! A custodian may serve an earlier edition while later ones wait for their release, and only the
//! custodian knows which. So every kept edition from the first affected one on is signed again, the
//! oldest first. Their serials keep their order, and each names the hashes that it replaces.

use std::path::Path;

use super::offering::Offering;
use super::record::{Record, StoredEdition};
use super::state::MemberState;
use crate::collection::{Signer, describe_unsigned};
use crate::library::Library;
use crate::{Collection, CollectionMember, Edition, EditionStatus, Error};

impl Library {
    /// Returns the record that replaces that of `offering`, if one of its editions names a
    /// withdrawn file.
    pub(super) fn revise_collection(&self, offering: &Offering) -> Result<Option<Record>, Error> {
        let (Some(root), Some(first_index)) =
            (offering.path(), self.get_restriction(offering).first_withdrawn_index)
        else {
            return Ok(None);
        };
        let mut record = offering.record.clone();
        let mut editions = Vec::from_iter(record.iter_editions().take(first_index).cloned());
        let mut newest = None;
        // An edition that cannot be signed again is replaced by the next one that can.
        let mut replaced_hashes = Vec::new();
        for (old, listed) in
            record.iter_editions().zip(offering.iter_collections()).skip(first_index)
        {
            editions.extend(newest.take());
            if let Some(listed) = listed.filter(|listed| self.can_sign_again(offering, listed)) {
                newest = self.revise_edition(root, old, listed)?;
            }
            match &mut newest {
                Some(edition) => edition.replaces.append(&mut replaced_hashes),
                None => replaced_hashes.extend(old.replaces.iter().chain([&old.file.hash])),
            }
        }
        match newest {
            Some(mut newest) => {
                // Unsigned editions with the same files are one and the same.
                for same in editions.extract_if(.., |earlier| earlier.file.hash == newest.file.hash)
                {
                    newest.replaces.extend(same.replaces);
                }
                record.edition = newest;
                record.earlier_editions = editions;
            }
            None => {
                record.edition = StoredEdition::new(record.edition.file, &[]);
                record.earlier_editions.clear();
            }
        }
        Ok(Some(record))
    }

    /// Returns whether the node has the key of `listed`, and a new signature would not undo a
    /// redirect, a revocation, or an edition that was signed elsewhere.
    fn can_sign_again(&self, offering: &Offering, listed: &Collection) -> bool {
        let Some(key) = listed.publisher_key else { return true };
        self.publishers().get_own_key() == Some(key)
            && offering.get_own().is_some_and(|own| {
                self.get_edition_status(&own.to_stable_link(), own.serial) == EditionStatus::Current
            })
    }

    /// Returns `old` without its withdrawn files, unless none remains.
    fn revise_edition(
        &self,
        root: &Path,
        old: &StoredEdition,
        listed: &Collection,
    ) -> Result<Option<StoredEdition>, Error> {
        let members = self.list_remaining_members(root, listed);
        if members.is_empty() {
            return Ok(None);
        }
        let mut edition = if listed.publisher_key.is_some() {
            let Signer { key, serial } = self.reserve_edition(&listed.title)?;
            (&Edition::sign_files(&key, serial, &listed.title, &members, Some(listed))?).into()
        } else {
            encode_unsigned(&listed.title, &members)?
        };
        edition.replaces.clone_from(&old.replaces);
        if edition.file.hash != old.file.hash {
            edition.replaces.push(old.file.hash);
        }
        Ok(Some(edition))
    }

    fn list_remaining_members(&self, root: &Path, listed: &Collection) -> Vec<CollectionMember> {
        (listed.members.iter())
            .filter(|member| self.check_member(root, member) != MemberState::Withdrawn)
            .cloned()
            .collect()
    }
}

pub(super) fn encode_unsigned(
    title: &str,
    members: &[CollectionMember],
) -> Result<StoredEdition, Error> {
    let content = Collection::encode(title, members)?;
    Ok(StoredEdition::new(describe_unsigned(&Collection::parse(&content)?, &content), &content))
}
