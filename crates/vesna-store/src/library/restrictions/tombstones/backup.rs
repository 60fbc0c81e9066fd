//! Carries the downloads through a backup without their names, so that a wipe still finds them.

use std::collections::{HashMap, HashSet};

use serde::{Deserialize, Serialize};
use vesna_downloads::CompletionId;

use super::{Change, DownloadRecord, Evidence, Restrictions, Tombstone};
use crate::library::downloads::Origin;
use crate::library::entry::Stamp;
use crate::library::fingerprint::{Fingerprint, Subject};

/// A [`Tombstone`] in a form that every operating system reads.
#[derive(Serialize, Deserialize)]
pub(in crate::library) struct StoredDownload {
    key: Fingerprint,
    output_directory: String,
    directory_count: usize,
    extra_depth: usize,
    evidence: Evidence,
    size: u64,
    /// `None` if the file was not missing.
    missing_since_unix_s: Option<u64>,
    is_shared: bool,
}

impl Restrictions {
    pub(in crate::library) fn export_downloads(&self) -> Vec<StoredDownload> {
        let (mut tombstones, mut records) = (self.copy_tombstones(), HashMap::new());
        for (path, record) in &self.downloads {
            if record.is_stored() && record.has_created_file() {
                records.insert(tombstones.insert(path, record), record);
            }
        }
        let convert_tombstone = |(key, tombstone): (Fingerprint, Tombstone)| StoredDownload {
            key,
            output_directory: tombstone.output_directory.to_string_lossy().into(),
            directory_count: tombstone.directory_count,
            extra_depth: tombstone.extension.extra_depth,
            evidence: tombstone.evidence,
            size: tombstone.size,
            missing_since_unix_s: (!records.contains_key(&key))
                .then_some(tombstone.created_at_unix_s),
            is_shared: records.get(&key).is_some_and(|record| record.is_shared),
        };
        tombstones.by_path.retain(|_, tombstone| !tombstone.evidence.is_own());
        tombstones.by_path.into_iter().map(convert_tombstone).collect()
    }

    /// Gives each of `downloads` a record if its very file is on this computer, or else a tombstone.
    pub(in crate::library) fn restore_downloads(
        &mut self,
        downloads: &[StoredDownload],
        now_unix_s: u64,
    ) {
        let mut shared_keys = HashSet::new();
        for stored in downloads {
            let tombstone = Tombstone {
                output_directory: std::ffi::OsStr::new(&stored.output_directory).into(),
                directory_count: stored.directory_count,
                evidence: stored.evidence,
                size: stored.size,
                created_at_unix_s: stored.missing_since_unix_s.unwrap_or(now_unix_s),
                // A restored node numbers its requests anew.
                extension: super::TombstoneExtension {
                    extra_depth: stored.extra_depth,
                    completion_ids: [None; 2],
                },
            };
            self.make_change(Change::from_tombstone(stored.key, Some(tombstone)));
            shared_keys.extend(stored.is_shared.then_some(stored.key));
        }
        for (path, (key, found)) in self.copy_tombstones().find_files() {
            if let Some(&Tombstone { evidence, .. }) = self.tombstones.get(&key)
                && let Some((stamp, content)) = Stamp::read(&path).zip(evidence.get_content())
                && evidence.get_identity()
                    == Some(self.compute_fingerprint(Subject::Identity(stamp)))
                && let Ok(path) = path.canonicalize()
            {
                let origin = match evidence.to_origin() {
                    Origin::Versioned(None, version) => {
                        Origin::Versioned(Some(CompletionId::FOREIGN), version)
                    }
                    origin => origin,
                };
                let record = DownloadRecord {
                    origin,
                    identity: evidence.get_identity(),
                    is_shared: shared_keys.contains(&key),
                    ..DownloadRecord::new(&found.file, content, stamp.device, now_unix_s)
                };
                // Such a record would make a download in the library count as the user's own file.
                if !record.is_own() {
                    self.make_change(Change::Tombstone(key, None));
                    self.set_download(path.as_os_str(), Some(record));
                }
            }
        }
    }
}
