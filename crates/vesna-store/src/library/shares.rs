//! The shares, as the user and the other modules see them.

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use vesna_proto::ContentHash;

use super::paths::{resolve_path, respell_below};
use super::rules::{Coverage, identify_disk};
use super::state::ShareRule;
use super::{Library, OmissionReason};

/// A shared directory or file. The counts include the shares inside it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    /// The canonical path.
    pub path: PathBuf,
    /// Whether a command accepts files that are not recordings.
    pub all_files: bool,
    /// Whether the names of the directories below the share are sent.
    pub directory_names: bool,
    /// Whether new recordings are accepted without a command.
    pub auto: bool,
    /// The number of files that are offered by name.
    pub file_count: u64,
    /// Their size, in bytes.
    pub size: u64,
    /// The number of files and directories that are not offered, for each reason.
    pub omitted: BTreeMap<OmissionReason, u64>,
    /// Whether a command or the scan is still reading files that may be offered.
    pub is_indexing: bool,
    /// Whether the path is absent, leads elsewhere, or its disk is absent and has accepted files.
    pub is_missing: bool,
    /// Whether its disk may be absent, so that its files do not count as deleted.
    #[serde(default)]
    pub is_disk_absent: bool,
}

impl Library {
    /// Returns the shares, in the order in which they were added.
    pub fn list_shares(&self) -> Vec<Share> {
        let rules = self.get_rules();
        let is_scanned = self.schedule.has_finished_full_scan();
        let mut shares: HashMap<u32, Share> = HashMap::new();
        for rule in rules.iter_shares() {
            let has_entries = self.table.read().get_share_counts(rule.id).entry_count > 0;
            let is_disk_absent = rule.read_device().is_none();
            let overlaps =
                |root: &Path| root.starts_with(&rule.path) || rule.path.starts_with(root);
            let share = Share {
                path: rule.path.clone(),
                all_files: rule.all_files,
                directory_names: rule.directory_names,
                auto: rule.is_auto,
                file_count: 0,
                size: 0,
                omitted: BTreeMap::new(),
                is_indexing: !is_scanned || self.schedule.has_command(overlaps),
                is_missing: !rule.is_present() || (has_entries && is_disk_absent),
                is_disk_absent,
            };
            shares.insert(rule.id, share);
        }
        for inner in rules.iter_shares() {
            let counts = self.table.read().get_share_counts(inner.id);
            for outer in rules.iter_enclosing_shares(&inner.path) {
                let Some(share) = shares.get_mut(&outer.id) else { continue };
                share.file_count += counts.offered.file_count;
                share.size += counts.offered.size;
                share.is_indexing |= counts.indexing_count > 0;
                for (&reason, count) in counts.omitted.iter().filter(|(_, count)| **count > 0) {
                    *share.omitted.entry(reason).or_default() += count;
                }
            }
        }
        BTreeMap::from_iter(shares).into_values().collect()
    }

    /// Returns whether a command or the scan is still reading files that may be offered.
    pub fn is_indexing(&self) -> bool {
        let is_starting = !self.schedule.has_finished_full_scan();
        let has_command = self.schedule.has_command(|_| true);
        let table = self.table.read();
        has_command
            || table.counts().indexing_count > 0
            || (is_starting && table.rules().iter_shares().next().is_some())
    }

    /// Stores the disk of each share that is present, if it has moved or an earlier release stored none.
    pub(super) fn record_mount_points(&self) {
        let rules = self.get_rules();
        let shares = rules.iter_shares().filter(|share| {
            identify_disk(&share.path) != (share.mount_point.clone(), share.disk_id)
                && share.path.exists()
                && share.read_device().is_some()
        });
        let paths = Vec::from_iter(shares.map(|share| &share.path));
        if paths.is_empty() {
            return;
        }
        let mut transaction = self.begin_transaction();
        for path in paths {
            if let Some(share) = transaction.rules.get_share(path).cloned() {
                let (mount_point, disk_id) = identify_disk(path);
                transaction.rules.insert_share(ShareRule { mount_point, disk_id, ..share });
            }
        }
        // The next full scan tries again.
        let _ = transaction.commit();
    }

    /// Returns the paths of the shares, in no particular order.
    pub(crate) fn list_share_paths(&self) -> Vec<PathBuf> {
        self.get_rules().iter_shares().map(|share| share.path.clone()).collect()
    }

    /// Returns the share that decides on the canonical `path`, unless a withdrawal does.
    pub(crate) fn find_share(&self, path: &Path) -> Option<ShareRule> {
        self.get_rules().find_share(path).cloned()
    }

    /// Returns the shares at and above the canonical `path`, the innermost first.
    pub(crate) fn list_enclosing_shares(&self, path: &Path) -> Vec<ShareRule> {
        self.get_rules().iter_enclosing_shares(path).cloned().collect()
    }

    /// Returns how many of the directories above the file at the canonical `path` are named.
    pub fn get_directory_depth(&self, path: &Path) -> u16 {
        self.get_rules().get_directory_depth(path)
    }

    /// Returns whether the canonical `path` is withdrawn, or a directory between it and its share.
    /// Without a share, that is any directory above it.
    pub fn is_path_withdrawn(&self, path: &Path) -> bool {
        let rules = self.get_rules();
        match rules.classify_path(path).0 {
            Coverage::Outside => path.ancestors().any(|ancestor| rules.is_withdrawn(ancestor)),
            Coverage::Withdrawn | Coverage::BelowWithdrawn => true,
            Coverage::Shared => rules.is_withdrawn(path),
        }
    }

    /// Returns whether the file at `path`, which has `hash`, is withdrawn, or is unaccepted in a share
    /// or a download outside the shares. Only a withdrawal applies to the content at other paths.
    pub fn is_file_withheld(&self, path: &Path, hash: &ContentHash) -> bool {
        let path = resolve_path(path);
        !self.is_content_disclosable(hash)
            || self.is_path_withdrawn(&path)
            || match self.find_share(&path) {
                Some(_) => !self.is_accepted(&path, hash),
                None => self.is_download(&path, None),
            }
    }

    /// Returns the path that the library uses for what the user calls `path`.
    pub fn resolve_known_path(&self, path: &Path) -> PathBuf {
        // A share or an entry that was replaced by a link is still named by its own path.
        let literal: PathBuf = path.components().collect();
        let rules = self.get_rules();
        let mut entries = self.iter_slots(Some(&literal), |slot| slot.facts.entry);
        if rules.get_share(&literal).is_some()
            || rules.is_withdrawn(&literal)
            || entries.next().is_some()
        {
            drop(entries);
            return literal;
        }
        let resolved = resolve_path(path);
        self.respell_path(&resolved).unwrap_or(resolved)
    }

    /// Returns the canonical `path` as the walk of the innermost share that has it spells it.
    pub(super) fn respell_path(&self, path: &Path) -> Option<PathBuf> {
        let rules = self.get_rules();
        let spellings = (rules.iter_shares()).filter_map(|share| {
            Some((share.path.iter().count(), respell_below(&share.path, path)?))
        });
        spellings.max().map(|(_, path)| path)
    }
}
