//! The one record of what must not be offered, and of where the downloads are.
//!
//! A *decision* has a verdict, and *marks* the fingerprints of the files that it applies to. Marks
//! on content make it hold for every copy, under any name. Only a download is stored with its
//! path, which Delete and the wipe need.
//!
//! Every method changes memory only, and lists its [`Change`]s for the log.

mod admission;
mod backup;
mod edits;
mod expiry;
mod log;
mod mark_set;
mod record_extension;
mod sketches;
mod tombstones;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ffi::OsStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Instant;

use serde::{Deserialize, Serialize};
use vesna_proto::ContentHash;

pub(super) use self::backup::RestrictionBackup;
pub(super) use self::expiry::RETENTION_S;
pub(super) use self::log::{RestrictionLog, decode_restrictions};
use self::mark_set::MarkSet;
pub(super) use self::record_extension::RecordExtension;
pub(super) use self::tombstones::Tombstones;
use self::tombstones::{Tombstone, TombstoneExtension};
use super::downloads::Origin;
use super::entry::Entry;
use super::fingerprint::{Fingerprint, FingerprintKey, Subject};
use super::{OmissionReason, Presence};

pub(super) type DecisionId = u32;

#[derive(Clone, Default)]
pub(super) struct Restrictions {
    key: FingerprintKey,
    decisions: HashMap<DecisionId, Decision>,
    /// The one decision with [`Verdict::Accepted`].
    acceptance_id: Option<DecisionId>,
    marks: MarkSet,
    /// Keyed by the canonical path.
    downloads: BTreeMap<Arc<OsStr>, DownloadRecord>,
    /// The canonical path for each [`DownloadRecord::saved_path`] that differs from it.
    canonical_paths: HashMap<Arc<OsStr>, Arc<OsStr>>,
    tombstones: HashMap<Fingerprint, Tombstone>,
    /// Clones share it, so that the changes of a clone apply to the original.
    next_id: Arc<AtomicU32>,
    changes: Vec<Change>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Decision {
    verdict: Verdict,
    /// When a scan first found nothing that the decision marks, if it expires.
    unused_since_unix_s: Option<u64>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Verdict {
    /// The user left out or withdrew a file or a directory.
    Withdrawn,
    Downloaded,
    /// The content changed while the size and the modification time did not.
    Changed,
    /// The user accepted the metadata in this content.
    Accepted,
    /// Waits on the states of files until their content is known.
    Grant(Grant),
    /// The options that a removed share had.
    FormerShare {
        all_files: bool,
        directory_names: bool,
    },
    /// A share has withheld this content for a review. Sharing a directory does not accept it.
    Unreviewed,
    /// A collection lists the [`Subject::OriginalContent`] of which this content is an edit.
    Edited,
}

/// What the user has allowed for a file.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) enum Grant {
    /// The file is in a new share.
    Metadata,
    Change,
    Download,
    /// The user named the directory that this decision withdrew.
    Directory(DecisionId),
    /// The user named the file.
    File,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct DownloadRecord {
    /// The path as the list of downloads has it.
    pub(super) saved_path: Arc<OsStr>,
    pub(super) content: Fingerprint,
    pub(super) origin: Origin,
    /// The [`Subject::Identity`] with which the file was last found.
    pub(super) identity: Option<Fingerprint>,
    pub(super) size: u64,
    /// The number of directories above the file that were named by its request.
    pub(super) directory_count: usize,
    /// The device on which the file was last found.
    pub(super) device: u64,
    pub(super) saved_at_unix_s: u64,
    pub(super) offered_until_unix_s: Option<u64>,
    /// Whether the user has added the file to the library.
    pub(super) is_shared: bool,
    pub(super) presence: Presence,
    pub(super) presence_since_unix_s: u64,
    /// When the disk went missing, if that was in this run.
    #[serde(skip)]
    pub(super) absent_since: Option<Instant>,
    /// [`Change::ExtendedDownload`] stores it.
    #[serde(skip)]
    pub(super) extension: RecordExtension,
}

impl DownloadRecord {
    fn is_stored(&self) -> bool {
        self.presence != Presence::Gone
    }
}

/// A record of the log. `None` and `false` are removals.
#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Change {
    Key(Box<FingerprintKey>),
    Decision(DecisionId, Option<Box<Decision>>),
    Mark(Fingerprint, DecisionId, bool),
    Download(Arc<OsStr>, Option<Box<DownloadRecord>>),
    Tombstone(Fingerprint, Option<Box<Tombstone>>),
    ExtendedDownload(Arc<OsStr>, Box<RecordExtension>, Box<DownloadRecord>),
    ExtendedTombstone(Fingerprint, Box<(Tombstone, TombstoneExtension)>),
}

impl Change {
    /// Returns the change as the log stores it. The name of a deleted file stays in memory only.
    fn into_stored(self) -> Self {
        match self {
            Self::Download(path, record) => {
                Self::Download(path, record.filter(|record| record.is_stored()))
            }
            Self::ExtendedDownload(path, _, record) if !record.is_stored() => {
                Self::Download(path, None)
            }
            change => change,
        }
    }

    pub(super) fn may_affect_offers(&self) -> bool {
        !matches!(self, Self::Mark(fingerprint, ..) if fingerprint.is_state())
    }
}

impl Restrictions {
    pub(super) fn new(key: FingerprintKey) -> Self {
        Self { key, ..Self::default() }
    }

    /// Applies a `change` that was loaded, or that a clone has made.
    pub(super) fn apply_change(&mut self, change: Change) {
        match change {
            Change::Key(key) => self.key = *key,
            Change::Decision(id, Some(decision)) => {
                self.next_id.fetch_max(id + 1, Ordering::Relaxed);
                if decision.verdict == Verdict::Accepted {
                    self.acceptance_id = Some(id);
                }
                self.decisions.insert(id, *decision);
            }
            Change::Decision(id, None) => {
                self.acceptance_id.take_if(|acceptance_id| *acceptance_id == id);
                self.decisions.remove(&id);
            }
            Change::Mark(fingerprint, id, true) => self.marks.insert((fingerprint, id)),
            Change::Mark(fingerprint, id, false) => self.marks.remove(&(fingerprint, id)),
            Change::Download(path, record) => {
                if let Some(previous) = self.downloads.remove(&path) {
                    self.canonical_paths.remove(&previous.saved_path);
                }
                let Some(record) = record else { return };
                if record.saved_path != path {
                    self.canonical_paths.insert(record.saved_path.clone(), path.clone());
                }
                self.downloads.insert(path, *record);
            }
            Change::Tombstone(path, Some(tombstone)) => {
                _ = self.tombstones.insert(path, *tombstone)
            }
            Change::ExtendedDownload(path, extension, mut record) => {
                record.extension = *extension;
                self.apply_change(Change::Download(path, Some(record)));
            }
            Change::ExtendedTombstone(path, fields) => {
                let (mut tombstone, extension) = *fields;
                tombstone.extension = extension;
                self.tombstones.insert(path, tombstone);
            }
            Change::Tombstone(path, None) => _ = self.tombstones.remove(&path),
        }
    }

    fn make_change(&mut self, change: Change) {
        self.changes.push(change.clone());
        self.apply_change(change);
    }

    /// Returns the changes since the last call.
    pub(super) fn take_changes(&mut self) -> Vec<Change> {
        std::mem::take(&mut self.changes)
    }

    /// Returns the [`Self::count_records`] changes that rebuild the current state.
    fn iter_snapshot(&self) -> impl Iterator<Item = Change> {
        let decisions = (self.decisions.iter())
            .map(|(&id, &decision)| Change::Decision(id, Some(Box::new(decision))));
        let marks = self.marks.iter().map(|&(fingerprint, id)| Change::Mark(fingerprint, id, true));
        let downloads = (self.downloads.iter().filter(|(_, record)| record.is_stored()))
            .map(|(path, record)| Change::from_download(path.clone(), Some(record.clone())));
        let tombstones = (self.tombstones.iter())
            .map(|(&path, tombstone)| Change::from_tombstone(path, Some(tombstone.clone())));
        let key = std::iter::once(Change::Key(Box::new(self.key)));
        key.chain(decisions).chain(marks).chain(downloads).chain(tombstones)
    }

    fn count_records(&self) -> usize {
        let download_count = self.downloads.values().filter(|record| record.is_stored()).count();
        1 + self.decisions.len() + self.marks.len() + download_count + self.tombstones.len()
    }

    pub(super) fn key(&self) -> FingerprintKey {
        self.key
    }

    pub(super) fn compute_fingerprint(&self, subject: Subject<'_>) -> Fingerprint {
        self.key.compute_fingerprint(subject)
    }

    pub(super) fn create_decision(&mut self, verdict: Verdict) -> DecisionId {
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        self.set_decision(id, Decision { verdict, unused_since_unix_s: None });
        id
    }

    fn set_decision(&mut self, id: DecisionId, decision: Decision) {
        if self.decisions.get(&id) != Some(&decision) {
            self.make_change(Change::Decision(id, Some(Box::new(decision))));
        }
    }

    pub(super) fn add_mark(&mut self, id: DecisionId, subject: Subject<'_>) {
        self.set_mark(id, self.compute_fingerprint(subject), true);
    }

    pub(super) fn remove_mark(&mut self, id: DecisionId, subject: Subject<'_>) {
        self.set_mark(id, self.compute_fingerprint(subject), false);
    }

    /// Removes the marks of the decision `id` on every [`Subject::Member`] and its sample.
    pub(super) fn remove_member_marks(&mut self, id: DecisionId) {
        let marks = self.marks.iter().filter(|mark| mark.1 == id && mark.0.is_member());
        for (fingerprint, _) in Vec::from_iter(marks.copied()) {
            self.set_mark(id, fingerprint, false);
        }
    }

    fn set_mark(&mut self, id: DecisionId, fingerprint: Fingerprint, is_marked: bool) {
        if self.marks.contains(&(fingerprint, id)) != is_marked {
            self.make_change(Change::Mark(fingerprint, id, is_marked));
        }
    }

    fn iter_marks(
        &self,
        prefix: &[u8],
    ) -> impl Iterator<Item = (Fingerprint, DecisionId)> + use<'_> {
        let [first, last] = [0, u8::MAX].map(|padding| {
            Fingerprint(std::array::from_fn(|index| prefix.get(index).copied().unwrap_or(padding)))
        });
        self.marks.range((first, 0)..=(last, DecisionId::MAX)).copied()
    }

    pub(super) fn has_mark(&self, id: DecisionId, subject: Subject<'_>) -> bool {
        self.marks.contains(&(self.compute_fingerprint(subject), id))
    }

    pub(super) fn is_marked(&self, fingerprint: Fingerprint) -> bool {
        self.iter_marks(&fingerprint.0).next().is_some()
    }

    /// Returns whether there is a decision or a tombstone, both of which expire.
    pub(super) fn has_decisions(&self) -> bool {
        !(self.decisions.is_empty() && self.tombstones.is_empty())
    }

    pub(super) fn has_former_shares(&self) -> bool {
        self.decisions
            .values()
            .any(|decision| matches!(decision.verdict, Verdict::FormerShare { .. }))
    }

    pub(super) fn mark_content(&mut self, id: DecisionId, hash: ContentHash, size: u64) {
        self.add_mark(id, Subject::Content(hash));
        self.add_mark(id, Subject::Size(size));
    }

    /// Returns the decisions that mark `subject`.
    pub(super) fn find_decisions(&self, subject: Subject<'_>) -> Vec<(DecisionId, Verdict)> {
        match self.marks.is_empty() {
            true => Vec::new(),
            false => self.find_by_fingerprint(self.compute_fingerprint(subject)),
        }
    }

    fn find_by_fingerprint(&self, fingerprint: Fingerprint) -> Vec<(DecisionId, Verdict)> {
        let marks = self.marks.range((fingerprint, 0)..=(fingerprint, DecisionId::MAX));
        marks.filter_map(|&(_, id)| Some((id, self.decisions.get(&id)?.verdict))).collect()
    }

    /// Returns the decisions with `verdict` that mark any of `subjects`.
    pub(super) fn find_ids<'a>(
        &self,
        verdict: Verdict,
        subjects: impl IntoIterator<Item = Subject<'a>>,
    ) -> BTreeSet<DecisionId> {
        let decisions = subjects.into_iter().flat_map(|subject| self.find_decisions(subject));
        decisions.filter(|&(_, found)| found == verdict).map(|(id, _)| id).collect()
    }

    /// Returns the fingerprints of the withdrawn paths and file identifiers.
    pub(super) fn list_withdrawn_identifiers(&self) -> HashSet<Fingerprint> {
        let is_withdrawal =
            |id| self.decisions.get(id).is_some_and(|found| found.verdict == Verdict::Withdrawn);
        (self.marks.iter())
            .filter(|(fingerprint, id)| fingerprint.is_identifier() && is_withdrawal(id))
            .map(|&(fingerprint, _)| fingerprint)
            .collect()
    }

    /// Returns the withdrawals of single files that the last scan has found.
    pub(super) fn list_tracked_withdrawals(&self) -> BTreeSet<DecisionId> {
        let list_ids = |is_match: fn(Fingerprint) -> bool| -> BTreeSet<DecisionId> {
            self.marks.iter().filter(|mark| is_match(mark.0)).map(|mark| mark.1).collect()
        };
        let directory_ids = list_ids(|mark| mark.is_member() || mark.is_directory_hint());
        let mut ids = &list_ids(Fingerprint::is_file_id) - &directory_ids;
        ids.retain(|id| {
            self.decisions.get(id).is_some_and(|found| found.verdict == Verdict::Withdrawn)
        });
        ids
    }

    /// Returns why the file of `entry` is not offered by name even if a share takes its path.
    pub(super) fn find_reason(&self, entry: &Entry) -> Option<OmissionReason> {
        let decisions = self.find_decisions(Subject::Content(entry.hash()));
        let has_verdict = |verdict| decisions.iter().any(|&(_, found)| found == verdict);
        if has_verdict(Verdict::Withdrawn) {
            Some(OmissionReason::WithdrawnCopy)
        } else if has_verdict(Verdict::Changed) {
            Some(OmissionReason::Changed)
        } else if self.has_unshared_record(&entry.path) || has_verdict(Verdict::Downloaded) {
            Some(OmissionReason::Download)
        } else if entry.needs_review && !has_verdict(Verdict::Accepted) {
            Some(OmissionReason::Unreviewed)
        } else {
            None
        }
    }

    fn has_unshared_record(&self, path: &OsStr) -> bool {
        self.get_download(path).is_some_and(|record| !record.is_shared)
    }

    /// Returns the download at the canonical `path`.
    pub(super) fn get_download(&self, path: &OsStr) -> Option<&DownloadRecord> {
        self.downloads.get(path)
    }

    /// Returns the canonical path and the record of the download that was saved as `path`.
    pub(super) fn find_download(&self, path: &OsStr) -> Option<(Arc<OsStr>, DownloadRecord)> {
        let path = self.canonical_paths.get(path).map_or(path, |canonical| canonical);
        self.downloads.get_key_value(path).map(|(path, record)| (path.clone(), record.clone()))
    }

    pub(super) fn list_downloads(&self) -> Vec<(Arc<OsStr>, DownloadRecord)> {
        self.downloads.iter().map(|(path, record)| (path.clone(), record.clone())).collect()
    }

    pub(super) fn set_download(&mut self, path: &OsStr, record: Option<DownloadRecord>) {
        if self.get_download(path) != record.as_ref() {
            self.update_tombstone(path.as_ref(), record.as_ref());
            record.iter().for_each(|record| self.mark_downloaded_file(record));
            self.make_change(Change::from_download(path.into(), record));
        }
    }

    /// Removes the record at the canonical `path`, but not its tombstone.
    pub(super) fn expire_download(&mut self, path: &OsStr) {
        self.make_change(Change::Download(path.into(), None));
    }

    /// Applies `change` to the download at the canonical `path`, if there is one.
    pub(super) fn update_download(
        &mut self,
        path: &OsStr,
        change: impl FnOnce(&mut DownloadRecord),
    ) {
        if let Some(mut record) = self.get_download(path).cloned() {
            change(&mut record);
            self.set_download(path, Some(record));
        }
    }
}
