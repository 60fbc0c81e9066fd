//! Withholds the editions that would publish what the user took back before its release.

use std::collections::BTreeSet;

use super::{FileState, Ledger, Record, count_directory_names};
use crate::deposit::{FileKind, FileOrigin, MemberPathState, PublisherStorage, StoredFile};
use crate::{ContentHash, FileInfo, MAX_FETCHED_SIZE};

/// The most bytes of adopted collections that are read from the custodian and kept in memory.
const MAX_ADOPTED_CONTENT_LEN: u64 = 2 * MAX_FETCHED_SIZE;

impl Ledger {
    /// Asks the library about the paths in each collection that is unreleased or unlisted.
    pub(super) fn examine_members(&mut self, storage: &impl PublisherStorage) {
        let released_serial = self.peak_released_serial.max(self.released_serial);
        for hash in self.select_hashes(Record::is_collection) {
            let edition = &self.records[&hash];
            let directory = edition.origin.as_ref().and_then(FileOrigin::get_directory);
            let content = &edition.content;
            let states = match &edition.members {
                // The list of a fetched collection is public already.
                Some(members) if members.is_empty() => Some(Vec::new()),
                _ if edition.rank.is_some() && edition.was_released(released_serial) => {
                    Some(Vec::new())
                }
                _ => storage.examine_members(directory, content, |hash| {
                    self.records.get(hash)?.origin.as_ref()?.get_path()
                }),
            };
            let has_verified_paths = edition.rank.is_none()
                && edition.former_serial.is_some()
                && !edition.is_hidden
                && storage.verify_member_paths(directory, content, |hash| {
                    let record = self.records.get(hash);
                    record.is_some_and(|record| {
                        (record.is_deleted || record.origin.is_none()) && !record.must_be_withheld()
                    })
                });
            self.records.entry(hash).and_modify(|record| {
                (record.member_states, record.has_verified_paths) = (states, has_verified_paths);
            });
        }
    }

    /// Returns the files that the custodian has stored, and that the library no longer has.
    pub fn list_missing_stored_hashes(&self) -> BTreeSet<ContentHash> {
        self.select_hashes(|record| record.is_missing() && record.serial.is_some())
    }

    /// Counts the files that the custodian is to withhold or to rename, and has not confirmed.
    pub(in crate::deposit) fn count_pending_changes(&self) -> usize {
        let is_pending = |record: &&Record| match record.serial {
            Some(StoredFile::WITHHELD_SERIAL) => false,
            Some(_) => {
                record.digest.is_some() && (record.must_be_withheld() || record.has_unsent_rename())
            }
            // The confirmation of its commit may have been lost.
            None => record.may_be_stored && record.rank.is_none() && record.must_be_withheld(),
        };
        self.records.values().filter(is_pending).count()
    }

    /// Returns the withdrawn recordings that an unreleased shard lists.
    pub(in crate::deposit) fn list_secret_hashes(&self) -> Vec<ContentHash> {
        Vec::from_iter(self.secret_hashes.iter().copied())
    }

    /// Returns a collection or a catalog that the library offers, and that only the deposit withholds.
    pub(in crate::deposit) fn find_withheld_edition(&self) -> Option<&FileInfo> {
        let record = self.records.values().find(|record| {
            record.rank.is_some()
                && ((record.is_collection() && record.names_withdrawn_file)
                    || (record.is_catalog() && record.lists_secret_file))
        });
        record.map(|record| &record.file)
    }

    /// Sets [`Record::has_hidden_directory`].
    pub(super) fn find_hidden_directories(&mut self, storage: &impl PublisherStorage) {
        for record in self.records.values_mut() {
            let path = record.origin.as_ref().and_then(FileOrigin::get_path);
            record.has_hidden_directory = (record.digest.is_none()
                || record.has_shorter_directory())
                && path.is_some_and(|path| storage.has_hidden_directory(path));
        }
    }

    /// Exempts the deleted and renamed members of each collection, which the node has served until now.
    pub(in crate::deposit) fn exempt_public_editions(&mut self) {
        for hash in self.select_hashes(Record::is_collection) {
            let states = self.records[&hash].member_states.iter().flatten();
            let changed = states.filter(|(hash, state)| {
                *state == MemberPathState::Renamed || !self.records.contains_key(hash)
            });
            let hashes = changed.map(|&(hash, _)| hash).collect();
            self.records.entry(hash).and_modify(|record| record.exempt_hashes = hashes);
        }
        self.withhold_editions(self.released_serial);
    }

    /// Exempts each member that has no record, if an offered edition names it under the same path.
    fn exempt_released_members(&mut self, released_serial: u64) {
        let editions =
            self.select_hashes(|record| record.is_collection() && !record.must_be_withheld());
        let list_absent_members = |hash: &ContentHash| {
            let members = self.records[hash].members.iter().flatten();
            members.filter(|member| !self.records.contains_key(&member.hash)).copied()
        };
        let released =
            editions.iter().filter(|hash| self.records[hash].was_released(released_serial));
        let public_members = BTreeSet::from_iter(released.flat_map(list_absent_members));
        for hash in editions {
            let Some(edition) = self.records.get_mut(&hash) else { continue };
            for member in edition.members.iter().flatten() {
                self.needs_save |=
                    public_members.contains(member) && edition.exempt_hashes.insert(member.hash);
            }
        }
    }

    /// Returns a collection whose content is unknown, except `skipped_hashes`. The waiting ones are
    /// first, and then the superseded ones. The parts of a superseded catalog follow them.
    pub(in crate::deposit) fn find_unread_collection(
        &self,
        skipped_hashes: &BTreeSet<ContentHash>,
    ) -> Option<&FileInfo> {
        let adopted = self.records.values().filter(|record| record.members.is_none());
        let total_len: u64 = adopted.map(|record| record.content.len() as u64).sum();
        let unread = self.records.values().filter(|record| {
            record.members.is_none()
                && record.content.is_empty()
                && record.is_collection()
                && match record.get_state(self.released_serial) {
                    FileState::Waiting | FileState::Released => true,
                    FileState::Withheld => record.former_serial.is_some(),
                    FileState::Queued => false,
                }
                && !record.is_hidden
                && total_len + record.file.size <= MAX_ADOPTED_CONTENT_LEN
                && !skipped_hashes.contains(&record.file.hash)
        });
        let get_priority = |record: &&Record| {
            (
                record.get_state(self.released_serial) == FileState::Waiting,
                record.successor.is_some(),
            )
        };
        let record = unread.max_by_key(get_priority).or_else(|| {
            let free_len = MAX_ADOPTED_CONTENT_LEN.saturating_sub(total_len);
            self.find_unread_catalog_part(skipped_hashes, free_len)
        });
        record.map(|record| &record.file)
    }

    /// Returns a released and superseded shard or catalog that only the custodian has, if all of
    /// them fit in `free_len` bytes. Catalogs are last, so one that can be sent has its shards.
    fn find_unread_catalog_part(
        &self,
        skipped_hashes: &BTreeSet<ContentHash>,
        free_len: u64,
    ) -> Option<&Record> {
        let parts = self.records.values().filter(|record| {
            matches!(record.get_kind(), FileKind::Shard | FileKind::Catalog)
                && record.members.is_none()
                && record.is_superseded
                && record.get_state(self.released_serial) == FileState::Released
                && !record.must_be_withheld()
                && !record.can_be_sent()
        });
        let total_len: u64 = parts.clone().map(|record| record.file.size).sum();
        let part = parts.min_by_key(|record| record.is_catalog())?;
        (total_len <= free_len && part.file.size > 0 && !skipped_hashes.contains(&part.file.hash))
            .then_some(part)
    }

    pub(in crate::deposit) fn set_adopted_content(&mut self, hash: ContentHash, content: Vec<u8>) {
        self.records.entry(hash).and_modify(|record| record.content = content);
    }

    pub(in crate::deposit) fn parse_adopted_collections(
        &mut self,
        storage: &impl PublisherStorage,
    ) {
        for record in self.records.values_mut() {
            if !record.content.is_empty() && record.is_unread_collection() {
                record.adopted_members = storage.parse_members(&record.content);
            }
        }
    }

    /// Hides the adopted collections that could not be read, and may have a recording's former name
    /// or, even after their release, a hidden directory name.
    /// Withdraws those that wait and are superseded, since the successor may take back a member.
    pub(in crate::deposit) fn hide_unread_collections(&mut self) {
        let released_serial = self.peak_released_serial.max(self.released_serial);
        let mut hashes = self.list_adopted_after(released_serial, Record::has_unsent_rename);
        hashes.retain(|hash| self.records[hash].member_states.is_none());
        let mut records = self.records.values();
        if records.any(|record| record.has_hidden_directory && record.has_shorter_directory()) {
            hashes.append(&mut self.select_hashes(|record| {
                record.is_unread_collection() && record.content.is_empty()
            }));
        }
        self.hide_files(&hashes);
        let superseded_hashes = self.select_hashes(|record| {
            record.is_unread_collection()
                && record.successor.is_some()
                && record.get_state(released_serial) == FileState::Waiting
        });
        superseded_hashes.iter().for_each(|hash| self.withdraw_record(hash));
    }

    /// Withholds each collection with a serial above `max_released_serial` that has a retracted
    /// member, and any that has a hidden name. Ends the withholding if all members have returned.
    pub(super) fn withhold_editions(&mut self, max_released_serial: u64) {
        let released_serial = self.peak_released_serial.max(self.released_serial);
        self.exempt_released_members(released_serial);
        for edition in self.records.values_mut().filter(|record| record.member_states.is_some()) {
            if edition.has_hidden_name(released_serial) {
                edition.exempt_serial = 0;
                edition.exempt_hashes.clear();
            } else if !edition.names_withdrawn_file {
                edition.exempt_serial = released_serial;
            }
        }
        let is_withheld = |hash: &ContentHash| {
            // A file that leaves the library before it is stored loses its record.
            let record = self.records.get(hash).filter(|record| record.is_listed());
            record.is_none_or(|record| {
                record.must_be_withheld() && !record.was_released(released_serial)
            })
        };
        let has_withheld_member = |edition: &Record| {
            edition
                .iter_members()
                .any(|hash| is_withheld(hash) && !edition.exempt_hashes.contains(hash))
        };
        let has_published_paths = |edition: &Record| {
            !edition.is_collection()
                || edition.member_states.as_ref().is_some_and(|states| {
                    states.iter().all(|(hash, state)| {
                        *state == MemberPathState::Published
                            || edition.is_exempt(hash, *state)
                            || self.records.get(hash).is_some_and(|record| {
                                record.was_released(edition.exempt_serial)
                                    || (edition.has_verified_paths
                                        && record.origin.is_none()
                                        && *state == MemberPathState::Unknown)
                            })
                    })
                })
        };
        let retracted_hashes = self.select_hashes(|edition| {
            edition.has_hidden_name(max_released_serial)
                || (edition.is_unreleased_collection(max_released_serial)
                    && (has_withheld_member(edition)
                        || self.has_retracted_path(edition, released_serial)))
        });
        // An adopted edition that waits may name a withheld file, so its withholding never ends.
        let is_reversible =
            |edition: &Record| edition.members.is_some() || edition.was_released(released_serial);
        let changed_hashes = self.select_hashes(|edition| match edition.names_withdrawn_file {
            true => !has_withheld_member(edition) && has_published_paths(edition),
            false => is_reversible(edition) && retracted_hashes.contains(&edition.file.hash),
        });
        let mut adopted_hashes =
            self.list_adopted_after(max_released_serial, Record::must_be_withheld);
        adopted_hashes
            .extend(retracted_hashes.iter().filter(|hash| !is_reversible(&self.records[hash])));
        self.hide_files(&adopted_hashes);
        for hash in changed_hashes {
            self.records.entry(hash).and_modify(|record| record.names_withdrawn_file ^= true);
            self.needs_save = true;
        }
    }

    /// Returns whether `edition` has a path that a file with a serial above `released_serial` has left.
    fn has_retracted_path(&self, edition: &Record, released_serial: u64) -> bool {
        edition.member_states.iter().flatten().any(|(hash, state)| match state {
            MemberPathState::Published | MemberPathState::Unknown => false,
            _ if edition.is_exempt(hash, *state) => false,
            MemberPathState::Hidden
            | MemberPathState::MovedAndHidden
            | MemberPathState::Renamed => {
                self.records.get(hash).is_some_and(|record| !record.was_released(released_serial))
            }
        })
    }

    /// Returns the adopted collections that may name a recording which `is_retracted` and has a
    /// serial above `released_serial`: those that were stored after it.
    fn list_adopted_after(
        &self,
        released_serial: u64,
        is_retracted: fn(&Record) -> bool,
    ) -> BTreeSet<ContentHash> {
        let first_retracted_serial = (self.records.values())
            .filter(|record| record.is_recording() && !record.was_released(released_serial))
            .filter(|record| is_retracted(record))
            .filter_map(Record::get_release_serial)
            .min();
        first_retracted_serial.map_or_else(BTreeSet::new, |serial| {
            self.select_hashes(|record| {
                record.members.is_none()
                    && record.is_unreleased_collection(released_serial)
                    && record.serial > Some(serial)
            })
        })
    }
}

impl Record {
    /// Returns whether the member `hash` is exempt, which a hidden name never is.
    fn is_exempt(&self, hash: &ContentHash, state: MemberPathState) -> bool {
        matches!(state, MemberPathState::Renamed | MemberPathState::Unknown)
            && self.exempt_hashes.contains(hash)
    }

    pub(super) fn was_released(&self, released_serial: u64) -> bool {
        let serial = self.get_release_serial().or(self.former_serial);
        !self.was_blocked && serial.is_some_and(|serial| serial <= released_serial)
    }

    /// Returns whether this is an unlisted collection with a directory name that the user has hidden.
    /// A move does not count up to `released_serial`, since the moved file may be a copy.
    fn has_hidden_name(&self, released_serial: u64) -> bool {
        self.rank.is_none()
            && self.member_states.iter().flatten().any(|&(_, state)| {
                state == MemberPathState::Hidden
                    || (state == MemberPathState::MovedAndHidden
                        && !self.was_released(released_serial))
            })
    }

    fn is_unreleased_collection(&self, released_serial: u64) -> bool {
        self.is_collection() && !self.was_released(released_serial)
    }

    fn has_shorter_directory(&self) -> bool {
        count_directory_names(&self.file) < self.stored_depth
    }

    /// Returns whether the custodian has this file under another description than the library.
    fn has_unsent_rename(&self) -> bool {
        self.digest.zip(self.serial).is_some_and(|(digest, serial)| {
            digest != StoredFile { file: self.file.clone(), serial }.compute_digest()
        })
    }
}
