//! Takes withdrawn files out of the user's collections, so that their links stay online.
//!
//! A custodian may serve an earlier edition while later ones wait for their release, and only the
//! custodian knows which. So every kept edition from the first affected one on is signed again, the
//! oldest first. Their serials keep their order, and each names the hashes that it replaces.

use std::path::{Path, PathBuf};

use super::offering::Offering;
use super::record::{Record, StoredEdition};
use super::state::MemberState;
use super::storage::Ending;
use crate::collection::{Signer, describe_unsigned};
use crate::library::Library;
use crate::{Collection, CollectionMember, Edition, EditionStatus, Error};

impl Library {
    /// Returns the record that replaces that of `offering`, if one of its editions names a
    /// withdrawn file or is outranked by an earlier one.
    pub(super) fn revise_collection(&self, offering: &Offering) -> Result<Option<Record>, Error> {
        let withdrawn_index = self.get_restriction(offering).first_withdrawn_index;
        let first_index =
            withdrawn_index.into_iter().chain(self.find_outranked_index(offering)).min();
        let (Some(root), Some(first_index)) = (offering.path(), first_index) else {
            return Ok(None);
        };
        let serials = offering.iter_collections().flatten().map(|listed| listed.serial);
        let mut last_serial = serials.max().unwrap_or(0);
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
                let members = self.list_remaining_members(root, &listed);
                newest = self.revise_edition(old, &listed, &members, &mut last_serial)?;
            }
            if let Some(edition) = &mut newest {
                edition
                    .content
                    .share_segments(editions.last().into_iter().chain([old]).map(|it| &it.content));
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

    /// Takes the deleted and renamed files out of each collection that has one of `withdrawn_paths`
    /// in its directory, since any of them may be the former name of a withdrawn file. A custodian
    /// withholds a list with such a file by itself.
    pub(in crate::library) fn remove_former_names(
        &self,
        withdrawn_paths: &[PathBuf],
    ) -> Result<(), Error> {
        self.update_offerings(Ending::Withdrawn, |offerings| {
            for offering in offerings.iter_mut().filter(|offering| offering.is_own()) {
                if let Some((root, listed)) = offering.path().zip(offering.collection.as_ref())
                    && !self.has_custodian()
                    && withdrawn_paths.iter().any(|path| path.starts_with(root))
                    && self.can_sign_again(offering, listed)
                {
                    let mut members = self.list_remaining_members(root, listed);
                    members.retain(|member| !self.has_left_path(root, member));
                    let (old, mut serial) = (&offering.record.edition, listed.serial);
                    if members.len() < listed.members.len()
                        && let Some(edition) =
                            self.revise_edition(old, listed, &members, &mut serial)?
                    {
                        *offering = Offering::new(Record { edition, ..offering.record.clone() });
                    }
                }
            }
            Ok(())
        })
    }

    /// Returns the index of the first edition that would lose to an earlier one of its link, which
    /// an old disk has signed before it knew of this one.
    fn find_outranked_index(&self, offering: &Offering) -> Option<usize> {
        let mut earlier_editions = Vec::new();
        offering.iter_collections().position(|listed| {
            listed.is_some_and(|listed| {
                let link = listed.to_stable_link();
                let is_outranked = (earlier_editions.iter())
                    .any(|(serial, other)| *serial >= listed.serial.max(1) && *other == link);
                earlier_editions.push((listed.serial, link));
                is_outranked && self.can_sign_again(offering, &listed)
            })
        })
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

    /// Returns `old` with only `members`, unless there is none. It raises `last_serial`.
    fn revise_edition(
        &self,
        old: &StoredEdition,
        listed: &Collection,
        members: &[CollectionMember],
        last_serial: &mut u64,
    ) -> Result<Option<StoredEdition>, Error> {
        if members.is_empty() {
            return Ok(None);
        }
        let mut edition = if listed.publisher_key.is_some() {
            let Signer { key, serial } = self.reserve_edition(&listed.title)?;
            *last_serial = serial.max(last_serial.saturating_add(1));
            (&Edition::sign_files(&key, *last_serial, &listed.title, members, Some(listed))?).into()
        } else {
            encode_unsigned(&listed.title, members)?
        };
        edition.replaces.clone_from(&old.replaces);
        edition.original_serial = old.original_serial.or(Some(listed.serial));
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
