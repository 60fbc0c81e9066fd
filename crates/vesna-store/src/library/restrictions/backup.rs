//! The decisions that withhold files, in the form in which a backup holds them.

use serde::{Deserialize, Serialize};

use super::tombstones::StoredDownload;
use super::{Decision, Restrictions, Verdict};
use crate::library::fingerprint::{Fingerprint, FingerprintKey};
use crate::library::policy::ShareRule;

/// It has no file's name, and nothing that offers a file.
#[derive(Serialize, Deserialize)]
pub(in crate::library) struct RestrictionBackup {
    key: FingerprintKey,
    decisions: Vec<StoredDecision>,
    #[serde(default)]
    downloads: Vec<StoredDownload>,
}

impl RestrictionBackup {
    pub(in crate::library) fn has_same_key(&self, other: &Self) -> bool {
        self.key == other.key
    }

    /// Takes the downloads of `current`. Under another key, a wipe can only count them as missing.
    pub(in crate::library) fn merge_downloads(&mut self, current: Self) {
        if self.has_same_key(&current) {
            self.downloads.clear();
        }
        self.downloads.extend(current.downloads);
    }
}

#[derive(Serialize, Deserialize)]
struct StoredDecision {
    verdict: Verdict,
    /// The concatenated fingerprints.
    #[serde(with = "hex")]
    marks: Vec<u8>,
}

impl Restrictions {
    /// Of the options of `shares` and of the removed shares, it keeps only hidden directory names.
    pub(in crate::library) fn into_backup(mut self, shares: &[ShareRule]) -> RestrictionBackup {
        const HIDDEN_NAMES: Verdict =
            Verdict::FormerShare { all_files: false, directory_names: false };
        for share in shares.iter().filter(|share| !share.directory_names && !share.is_file) {
            let id = self.create_decision(HIDDEN_NAMES);
            share.iter_subjects().for_each(|subject| self.add_mark(id, subject));
        }
        let mut decisions = std::collections::BTreeMap::new();
        for &(fingerprint, id) in self.marks.iter() {
            if let Some(&Decision { verdict, .. }) = self.decisions.get(&id)
                && !matches!(
                    verdict,
                    Verdict::Accepted
                        | Verdict::Grant(_)
                        | Verdict::Edited
                        | Verdict::FormerShare { directory_names: true, .. }
                )
                && !(fingerprint.is_state()
                    || fingerprint.is_file_id()
                    || fingerprint.is_unread()
                    || fingerprint.is_name_hint())
            {
                let verdict = match verdict {
                    Verdict::FormerShare { .. } => HIDDEN_NAMES,
                    _ => verdict,
                };
                let empty = StoredDecision { verdict, marks: Vec::new() };
                decisions.entry(id).or_insert(empty).marks.extend(fingerprint.0);
            }
        }
        RestrictionBackup {
            decisions: decisions.into_values().collect(),
            ..self.to_download_backup()
        }
    }

    /// Returns a backup of the downloads alone.
    pub(in crate::library) fn to_download_backup(&self) -> RestrictionBackup {
        RestrictionBackup {
            key: self.key,
            decisions: Vec::new(),
            downloads: self.export_downloads(),
        }
    }

    pub(in crate::library) fn from_backup(backup: &RestrictionBackup, now_unix_s: u64) -> Self {
        let mut restrictions = Self::new(backup.key);
        for StoredDecision { verdict, marks } in &backup.decisions {
            let id = restrictions.create_decision(*verdict);
            for &mark in marks.as_chunks().0 {
                restrictions.marks.insert((Fingerprint(mark), id));
            }
        }
        restrictions.restore_downloads(&backup.downloads, now_unix_s);
        restrictions
    }
}
