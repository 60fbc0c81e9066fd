//! Withholds the editions that would publish what the user took back before its release.

use std::collections::BTreeSet;

use super::{Ledger, Record};
use crate::deposit::{FileOrigin, Member, StoredFile};

impl Ledger {
    /// Withholds each collection with a serial above `max_released_serial` that has a retracted
    /// member, and ends the withholding of those whose members have all returned.
    pub(super) fn withhold_editions(&mut self, max_released_serial: u64) {
        let released_serial = self.peak_released_serial.max(self.released_serial);
        let withheld_editions = self.records.values().filter(|record| record.names_withdrawn_file);
        let withheld_members =
            BTreeSet::from_iter(withheld_editions.flat_map(Record::iter_members).copied());
        for (hash, record) in &mut self.records {
            if record.was_released(released_serial) && !withheld_members.contains(hash) {
                record.former_origins.clear();
            }
        }
        let is_retracted = |edition: &Record, member: &Member| {
            let record = self.records.get(&member.hash)?;
            // The library lists no edition with a hidden name, and `record` may describe a copy.
            let has_hidden_name = edition.rank.is_none() && record.hides_directory_of(member);
            Some(
                (record.must_be_withheld() && !record.was_released(released_serial))
                    || ((record.is_renamed_from(member) || has_hidden_name)
                        && !edition.was_released(released_serial)),
            )
        };
        let is_unreleased =
            |record: &Record| record.is_collection() && !record.was_released(max_released_serial);
        let changed_hashes = self.select_hashes(|record| {
            let mut members = record.members.iter().flatten();
            match record.names_withdrawn_file {
                true => members.all(|member| is_retracted(record, member) == Some(false)),
                false => {
                    is_unreleased(record)
                        && members.any(|member| is_retracted(record, member) == Some(true))
                }
            }
        });
        // An adopted collection may name any recording that was stored before it.
        let first_retracted_serial = (self.records.values())
            .filter(|record| record.is_recording() && !record.was_released(max_released_serial))
            .filter(|record| record.must_be_withheld() || record.has_unsent_rename())
            .filter_map(Record::get_release_serial)
            .min();
        let adopted_hashes = first_retracted_serial.map_or_else(BTreeSet::new, |serial| {
            self.select_hashes(|record| {
                record.members.is_none() && is_unreleased(record) && record.serial > Some(serial)
            })
        });
        self.hide_files(&adopted_hashes);
        for hash in changed_hashes {
            self.records.entry(hash).and_modify(|record| record.names_withdrawn_file ^= true);
            self.needs_save = true;
        }
    }
}

impl Record {
    fn was_released(&self, released_serial: u64) -> bool {
        let serial = self.get_release_serial().or(self.former_serial);
        serial.is_some_and(|serial| serial <= released_serial)
    }

    /// Returns whether the custodian has this file under another description than the library.
    fn has_unsent_rename(&self) -> bool {
        self.digest.zip(self.serial).is_some_and(|(digest, serial)| {
            digest != StoredFile { file: self.file.clone(), serial }.compute_digest()
        })
    }

    /// Returns whether the path of `member` names a directory, and this file is offered without one.
    fn hides_directory_of(&self, member: &Member) -> bool {
        self.file.directory.is_empty()
            && self.origin.iter().any(|origin| count_member_names(origin, member) > Some(1))
    }

    /// Returns whether the path of `member` is one that this file had, and no longer has.
    fn is_renamed_from(&self, member: &Member) -> bool {
        let ends_with_member_path =
            |origin: &FileOrigin| count_member_names(origin, member).is_some();
        self.former_origins.iter().any(ends_with_member_path)
            && !self.origin.iter().any(ends_with_member_path)
    }
}

/// Returns the number of names in the path of `member`, if the path of `origin` ends with it.
fn count_member_names(origin: &FileOrigin, member: &Member) -> Option<usize> {
    let names = Vec::from_iter(origin.get_path()?.iter().map(|name| name.to_string_lossy()));
    (1..=names.len())
        .find(|count| Member::new(member.hash, &names[names.len() - count..].join("/")) == *member)
}
