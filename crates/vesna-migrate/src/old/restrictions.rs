//! Decodes `restrictions.vesna`, in versions 1 to 3, and the part of a backup that stood for it.
//!
//! A *decision* had a verdict, and *marked* the fingerprints of the files that it applied to.
#![expect(dead_code, reason = "some fields are only part of the layout")]

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsString;

use serde::Deserialize;
use vesna_store::Error;

use super::{OldFiles, split_header};

pub(crate) const NAME: &str = "restrictions";

pub(crate) const CONTENT_TAG: u8 = b'c';

pub(crate) type DecisionId = u32;

/// A tag for the kind of its subject, and 120 bits of the subject's keyed hash.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
pub(crate) struct Fingerprint(pub(crate) [u8; 16]);

#[derive(Clone, Copy, Default, Deserialize)]
pub(crate) struct FingerprintKey(pub(crate) [u8; 32]);

#[derive(Default)]
pub(crate) struct Restrictions {
    pub(crate) key: FingerprintKey,
    pub(crate) decisions: BTreeMap<DecisionId, Verdict>,
    pub(crate) marks: BTreeSet<(Fingerprint, DecisionId)>,
    /// By their canonical paths.
    pub(crate) downloads: BTreeMap<OsString, DownloadRecord>,
    /// By the fingerprint of the last path, or of the identity once other content had that path.
    pub(crate) tombstones: BTreeMap<Fingerprint, Tombstone>,
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub(crate) enum Verdict {
    /// The user left out or withdrew a file or a directory.
    Withdrawn,
    Downloaded,
    /// The content changed while the size and the modification time did not.
    Changed,
    /// The user accepted the metadata in this content.
    Accepted,
    /// It waited on the states of files until their content was known.
    Grant(Grant),
    /// The options that a removed share had.
    FormerShare {
        all_files: bool,
        directory_names: bool,
    },
    /// A share has withheld this content for a review.
    Unreviewed,
    /// A collection lists the content of which this one is an edit.
    Edited,
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
pub(crate) enum Grant {
    Metadata,
    Change,
    Download,
    Directory(DecisionId),
    File,
}

#[derive(Deserialize)]
pub(crate) struct DownloadRecord {
    /// The path as the list of downloads had it.
    pub(crate) saved_path: OsString,
    pub(crate) content: Fingerprint,
    pub(crate) origin: Origin,
    identity: Option<Fingerprint>,
    pub(crate) size: u64,
    pub(crate) directory_count: usize,
    pub(crate) device: u64,
    pub(crate) saved_at_unix_s: u64,
    pub(crate) offered_until_unix_s: Option<u64>,
    /// Whether the user has added the file to the library.
    pub(crate) is_shared: bool,
    presence: Presence,
    presence_since_unix_s: u64,
}

#[derive(Deserialize)]
enum Presence {
    Present,
    Altered,
    DiskAbsent,
    Gone,
}

/// How the file of a download came to its path. Version 1 has the first two variants.
#[derive(Clone, Copy, Deserialize)]
pub(crate) enum Origin {
    Imported,
    Created(CompletionId),
    /// The rename that creates the file was not known to be durable.
    Intended(CompletionId),
    /// Created by 0.2.1, with the fingerprint of the stamp with which its hash was verified.
    Verified(CompletionId, Fingerprint, SavedVersion),
    /// It existed before its request.
    Found,
    /// Created while the user had an own file with the content.
    Duplicate(Option<CompletionId>, Fingerprint),
    /// Like `Created` or `Imported`. The version was taken from the file at a later time.
    Versioned(Option<CompletionId>, SavedVersion),
    Unknown,
}

#[derive(Clone, Copy, Deserialize)]
pub(crate) struct CompletionId {
    request_id: u64,
    index: u32,
}

#[derive(Clone, Copy, Deserialize)]
pub(crate) struct SavedVersion {
    pub(crate) modified_ns: u64,
    identity: Fingerprint,
}

/// A missing download, without its name.
#[derive(Deserialize)]
pub(crate) struct Tombstone {
    pub(crate) output_directory: OsString,
    pub(crate) directory_count: usize,
    pub(crate) evidence: Evidence,
    pub(crate) size: u64,
    created_at_unix_s: u64,
}

#[derive(Clone, Copy, Deserialize)]
pub(crate) enum Evidence {
    None,
    Identity(Fingerprint),
    Content { identity: Option<Fingerprint>, content: Fingerprint, version: Option<SavedVersion> },
    Duplicate { identity: Fingerprint, content: Fingerprint },
    Own { identity: Option<Fingerprint>, content: Fingerprint },
    Unknown { identity: Option<Fingerprint>, content: Fingerprint },
}

/// A record of the log. `None` and `false` are removals.
#[derive(Deserialize)]
enum Change {
    Key(FingerprintKey),
    /// With the time since which it has marked no file.
    Decision(DecisionId, Option<(Verdict, Option<u64>)>),
    Mark(Fingerprint, DecisionId, bool),
    Download(OsString, Option<DownloadRecord>),
    Tombstone(Fingerprint, Option<Tombstone>),
    ExtendedDownload(OsString, RecordExtension, DownloadRecord),
    ExtendedTombstone(Fingerprint, (Tombstone, TombstoneExtension)),
}

type RecordExtension = (usize, Option<CompletionId>, BTreeSet<Fingerprint>, Option<Fingerprint>);
type TombstoneExtension = (usize, [Option<CompletionId>; 2]);

/// The member `library.restrictions` of a backup.
#[derive(Deserialize)]
struct Backup {
    key: FingerprintKey,
    decisions: Vec<BackupDecision>,
    #[serde(default)]
    downloads: Vec<BackupDownload>,
}

#[derive(Deserialize)]
struct BackupDecision {
    verdict: Verdict,
    /// The concatenated fingerprints.
    #[serde(with = "hex")]
    marks: Vec<u8>,
}

#[derive(Deserialize)]
struct BackupDownload {
    key: Fingerprint,
    output_directory: String,
    directory_count: usize,
    evidence: Evidence,
    size: u64,
}

impl FingerprintKey {
    /// Returns the fingerprint of the subject with `tag` and `bytes`.
    pub(crate) fn compute_fingerprint(&self, tag: u8, bytes: &[u8]) -> Fingerprint {
        let mut fingerprint = [tag; 16];
        fingerprint[1..].copy_from_slice(&blake3::keyed_hash(&self.0, bytes).as_bytes()[..15]);
        Fingerprint(fingerprint)
    }
}

impl Fingerprint {
    /// Returns it without its tag.
    pub(crate) fn to_digest(self) -> [u8; 15] {
        std::array::from_fn(|index| self.0[index + 1])
    }
}

impl Restrictions {
    /// Returns `None` if the file is absent, or is as releases before 0.2.0 left it: empty, or a
    /// copy of the index. The shares say whether that is a loss.
    pub(crate) fn read(files: &impl OldFiles) -> Result<Option<Self>, Error> {
        let content = files.read_file(NAME)?.unwrap_or_default();
        if content.is_empty() || matches!(split_header(&content, b'I'), Some((2, _))) {
            return Ok(None);
        }
        let damaged = || Error::Damaged { path: files.get_file_path(NAME) };
        let (version, body) = split_header(&content, b'R').ok_or_else(damaged)?;
        if version > 3 {
            return Err(Error::UnsupportedVersion { path: files.get_file_path(NAME), version });
        }
        let (flushed_count, batches) = body.split_first_chunk().ok_or_else(damaged)?;
        let mut restrictions = Self::default();
        let count = files.read_batches(NAME, batches, |change| restrictions.apply_change(change));
        // The first batch has the key, and was flushed before the file got its name.
        if count < u32::from_le_bytes(*flushed_count).max(1) {
            return Err(damaged());
        }
        Ok(Some(restrictions))
    }

    /// Decodes the member `library.restrictions` of a backup, or returns `None` if it is malformed.
    pub(crate) fn from_backup(value: &serde_json::Value) -> Option<Self> {
        let Backup { key, decisions, downloads } = Backup::deserialize(value).ok()?;
        let mut restrictions = Self { key, ..Self::default() };
        for (id, BackupDecision { verdict, marks }) in (0..).zip(decisions) {
            restrictions.decisions.insert(id, verdict);
            restrictions
                .marks
                .extend(marks.as_chunks().0.iter().map(|&mark| (Fingerprint(mark), id)));
        }
        for BackupDownload { key, output_directory, directory_count, evidence, size } in downloads {
            let output_directory = output_directory.into();
            let tombstone = Tombstone {
                output_directory,
                directory_count,
                evidence,
                size,
                created_at_unix_s: 0,
            };
            restrictions.tombstones.insert(key, tombstone);
        }
        Some(restrictions)
    }

    fn apply_change(&mut self, change: Change) {
        match change {
            Change::Key(key) => self.key = key,
            Change::Decision(id, Some((verdict, _))) => _ = self.decisions.insert(id, verdict),
            Change::Decision(id, None) => _ = self.decisions.remove(&id),
            Change::Mark(fingerprint, id, true) => _ = self.marks.insert((fingerprint, id)),
            Change::Mark(fingerprint, id, false) => _ = self.marks.remove(&(fingerprint, id)),
            Change::Download(path, Some(record)) | Change::ExtendedDownload(path, _, record) => {
                self.downloads.insert(path, record);
            }
            Change::Download(path, None) => _ = self.downloads.remove(&path),
            Change::Tombstone(key, Some(tombstone))
            | Change::ExtendedTombstone(key, (tombstone, _)) => {
                self.tombstones.insert(key, tombstone);
            }
            Change::Tombstone(key, None) => _ = self.tombstones.remove(&key),
        }
    }
}
