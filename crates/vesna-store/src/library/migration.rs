//! Reads the library as releases before the restrictions' own format stored it.
//!
//! They kept withdrawals by name in the shares, and marked downloads and withheld files in the
//! index. Version 2 of the index had a copy of those entries in the file of the restrictions.
//!
//! The upgrade notice is set only here, and is removed with the migration from 0.1.0.

use std::collections::{BTreeMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::io::Read;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use vesna_downloads::SavedFile;
use vesna_proto::{ContentHash, Tags};

use super::Library;
use super::entry::{Entry, Record, Stamp};
use super::fingerprint::Subject;
use super::index::{INDEX, open_index};
use super::log::read_batches;
use super::policy::Rules;
use super::restrictions::{DownloadRecord, Restrictions, Verdict};
use crate::directory::{Cipher, Format, RESTRICTIONS};
use crate::{DataDirectory, Error};

/// A withdrawn file or directory in version 2 of the shares.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct WithdrawalV2 {
    path: OsString,
    file_id: Option<u64>,
}

#[derive(Deserialize)]
struct EntryV1 {
    path: Arc<OsStr>,
    hash: [u8; 32],
    stamp: (u64, u64, u64, u64),
    _tags: Option<(String, String, String, String, u32)>,
    download_name: Option<String>,
}

#[derive(Deserialize)]
struct EntryV2 {
    path: Arc<OsStr>,
    hash: [u8; 32],
    stamp: Stamp,
    tags: Option<Box<Tags>>,
    description_version: u16,
    directory_depth: u16,
    /// Present for a download that the user has not added to the library.
    offered_until_unix_s: Option<u64>,
    /// Whether the content no longer has `hash`.
    is_withheld: bool,
}

#[derive(Deserialize)]
enum OldRecord<E> {
    Insert(E, Vec<NonZeroU32>),
    Remove(Arc<OsStr>),
}

/// The entries and the terms of an index of version 1 or 2.
#[derive(Default)]
pub(super) struct OldIndex {
    entries: BTreeMap<Arc<OsStr>, (EntryV2, Vec<NonZeroU32>)>,
    /// Version 1 offered its downloads for ever.
    is_version_1: bool,
}

impl Library {
    /// Returns whether the user has yet to be told that an upgrade narrowed what is offered.
    pub fn has_upgrade_notice(&self) -> bool {
        self.get_policy().rules().has_upgrade_notice
    }

    /// Records that the user has seen the notice of [`Self::has_upgrade_notice`].
    pub fn dismiss_upgrade_notice(&self) -> Result<(), Error> {
        let mut transaction = self.begin_transaction();
        let mut draft = self.create_draft();
        draft.rules.has_upgrade_notice = false;
        transaction.commit_draft(draft)
    }
}

impl OldIndex {
    /// Reads both files. One that is absent or has a later format adds nothing.
    pub(super) fn load(directory: &DataDirectory) -> Self {
        let mut index = Self::read_file(directory, INDEX);
        index.entries.extend(Self::read_file(directory, RESTRICTIONS).entries);
        index
    }

    fn read_file(directory: &DataDirectory, name: &str) -> Self {
        let decode = |(version, reader)| Self::decode(version, reader, name, directory.cipher());
        open_index(directory, name).map(decode).unwrap_or_default()
    }

    /// Decodes what follows the header with `version` in the file `name`.
    pub(super) fn decode(version: u8, reader: impl Read, name: &str, cipher: &Cipher) -> Self {
        let mut index = Self::default();
        match version {
            1 => {
                index.is_version_1 = true;
                read_batches(reader, name, cipher, |record| index.apply_record::<EntryV1>(record));
            }
            2 => {
                read_batches(reader, name, cipher, |record| index.apply_record::<EntryV2>(record));
            }
            _ => {}
        }
        index
    }

    /// Returns the indexed files that a deletion would refuse after the migration, even if the list
    /// of downloads has them.
    pub(super) fn list_possible_originals(&self) -> HashSet<PathBuf> {
        let mut restrictions = Restrictions::default();
        self.import_restrictions(&mut Rules::default(), &mut restrictions);
        let is_possible_original = |path: &&Arc<OsStr>| {
            (restrictions.get_download(path))
                .is_none_or(|record| record.is_origin_unknown(path, restrictions.key()))
        };
        self.entries.keys().filter(is_possible_original).map(PathBuf::from).collect()
    }

    fn apply_record<E: Into<EntryV2>>(&mut self, record: OldRecord<E>) {
        match record {
            OldRecord::Insert(entry, terms) => {
                let entry = entry.into();
                self.entries.insert(entry.path.clone(), (entry, terms))
            }
            OldRecord::Remove(path) => self.entries.remove(&path),
        };
    }

    /// Adds the downloads, the withheld files and the withdrawals of `rules` to `restrictions`.
    pub(super) fn import_restrictions(&self, rules: &mut Rules, restrictions: &mut Restrictions) {
        for WithdrawalV2 { path, file_id } in rules.withdrawals.iter().flatten() {
            let (id, path) = (restrictions.create_decision(Verdict::Withdrawn), Path::new(path));
            let shares = rules.shares.iter().filter(|share| path.starts_with(&share.path));
            (Subject::iter_identifiers(path, *file_id))
                .chain(shares.map(|share| Subject::Share(&share.path)))
                .for_each(|subject| restrictions.add_mark(id, subject));
        }
        let entries = self.entries.values().map(|(entry, _)| entry);
        let own_entries = entries.clone().filter(|entry| entry.offered_until_unix_s.is_none());
        let own_hashes: HashSet<_> = own_entries.map(|entry| entry.hash).collect();
        for entry in entries {
            let (hash, size) = (ContentHash(entry.hash), entry.stamp.size);
            if entry.offered_until_unix_s.is_some() {
                rules.has_upgrade_notice |= self.is_version_1;
                let file = SavedFile { path: (&*entry.path).into(), size, directory_count: 0 };
                let content = restrictions.compute_fingerprint(Subject::Content(hash));
                let (device, saved_at_unix_s) = (entry.stamp.device, entry.stamp.modified_unix_s());
                let mut record = DownloadRecord::new(&file, content, device, saved_at_unix_s);
                record.offered_until_unix_s = entry.offered_until_unix_s;
                restrictions.set_download(&entry.path, Some(record));
                if !own_hashes.contains(&entry.hash) {
                    let id = restrictions.create_decision(Verdict::Downloaded);
                    restrictions.mark_content(id, hash, size);
                    restrictions.mark_content(id, entry.derive_current_hash(), size);
                }
            } else if entry.is_withheld {
                let id = restrictions.create_decision(Verdict::Changed);
                restrictions.add_mark(id, Subject::OriginalContent(hash));
                restrictions.mark_content(id, entry.derive_current_hash(), size);
            }
        }
    }

    pub(super) fn into_records(self) -> impl Iterator<Item = Record> {
        self.entries.into_values().map(|(old, terms)| {
            let entry = Entry {
                hash: old.derive_current_hash().0,
                path: old.path,
                stamp: old.stamp,
                tags: old.tags,
                description_version: old.description_version,
                directory_depth: old.directory_depth,
                needs_review: false,
            };
            Record::Insert(entry, terms)
        })
    }
}

impl EntryV2 {
    /// The hash of a withheld file was not stored. It gets a placeholder, which passes its
    /// restriction on when the next scan hashes the file.
    fn derive_current_hash(&self) -> ContentHash {
        ContentHash(if self.is_withheld { blake3::hash(&self.hash).into() } else { self.hash })
    }
}

impl From<EntryV1> for EntryV2 {
    fn from(old: EntryV1) -> Self {
        Self {
            path: old.path,
            hash: old.hash,
            stamp: Stamp::from_version_1(old.stamp),
            tags: None,
            description_version: 0,
            directory_depth: 0,
            offered_until_unix_s: old.download_name.map(|_| 0),
            is_withheld: false,
        }
    }
}

/// Version 1 of the shares was a list of paths. Its user never agreed to send directory names, and
/// was never asked about files that are not recordings.
pub(super) fn migrate_list_of_paths(paths: Value) -> Option<Value> {
    let build_rule = |path| json!({ "path": path, "all_files": false, "directory_names": false });
    let shares: Vec<Value> = paths.as_array()?.iter().map(build_rule).collect();
    Some(json!({ "has_upgrade_notice": !shares.is_empty(), "shares": shares, "withdrawals": [] }))
}

/// Returns whether the file of the restrictions, with `content`, is still a copy of the index.
/// Once `rules` has lost its withdrawals to that file, such content is damage.
pub(super) fn is_old_index(content: &[u8], path: &Path, rules: &Rules) -> bool {
    rules.withdrawals.is_some()
        && (matches!(Format::INDEX.split_header(content, path), Ok((2, _))) || content.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Imports the entry that 12702c6 wrote for an own file which a request found `age_s` after its
    /// last write, and returns whether a deletion would refuse it, after any later offer.
    fn is_found_file_kept(age_s: u64, is_offered_again: bool) -> bool {
        let file = tempfile::NamedTempFile::new().unwrap();
        let (path, stamp) = (Arc::from(file.path().as_os_str()), Stamp::read(file.path()).unwrap());
        let old =
            EntryV1 { path, hash: [0; 32], stamp: (0, 0, 0, 0), _tags: None, download_name: None };
        let offered_until_unix_s = Some(stamp.modified_unix_s() + age_s + 20 * 60);
        let entry = EntryV2 { stamp, offered_until_unix_s, ..old.into() };
        let (mut index, mut restrictions) = (OldIndex::default(), Restrictions::default());
        index.apply_record(OldRecord::Insert(entry, Vec::new()));
        index.import_restrictions(&mut Rules::default(), &mut restrictions);
        let (path, record) = &mut restrictions.list_downloads()[0];
        if is_offered_again {
            record.start_offer(stamp.modified_unix_s() + 86_400, stamp, restrictions.key());
        }
        record.is_origin_unknown(path, restrictions.key())
    }

    #[test]
    fn own_file_that_is_older_than_its_offer_is_kept() {
        assert!(is_found_file_kept(3600, false) && is_found_file_kept(3600, true));
    }

    #[test]
    fn download_that_is_offered_again_is_deleted() {
        assert!(!is_found_file_kept(0, true));
    }

    /// A download has the same entry and the same metadata.
    #[test]
    #[should_panic(expected = "known issue: a new own file that 12702c6 found is deleted")]
    fn known_issue_own_file_that_12702c6_found_just_after_its_last_write_is_deleted() {
        assert!(
            is_found_file_kept(1, false),
            "known issue: a new own file that 12702c6 found is deleted"
        );
    }
}
