//! The manifest: a head, and one row for each file. Only the depositor writes it.

use serde::{Deserialize, Serialize};
use vesna_proto::{ContentHash, FileInfo, FileKind, MAX_FILE_SIZE};

use crate::Schedule;
use crate::description::Description;
use crate::encoding::{bytes, truncate_digest};
use crate::location::SealedLocation;

/// The most rows of one manifest, tombstones included.
pub(crate) const MAX_ROW_COUNT: usize = 4_000_000;

/// The longest name, directory or tag, in bytes. A hit carries less.
const MAX_TEXT_LEN: usize = 512;

/// A keyed hash of a file's hash. Only the depositor can tell which file a tombstone is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RowKey(#[serde(with = "bytes")] pub(crate) [u8; 16]);

impl RowKey {
    /// Returns the key under which a custodian holds a copy that no manifest lists.
    pub(crate) fn from_unlisted_hash(hash: &ContentHash) -> Self {
        Self(truncate_digest(blake3::derive_key("vesna 4 unlisted copy", &hash.0)))
    }
}

/// The depositor's message authentication code of a row or a head.
#[derive(Clone, Copy, Debug, Eq, Serialize, Deserialize)]
pub(crate) struct Tag(#[serde(with = "bytes")] pub(crate) [u8; 16]);

impl PartialEq for Tag {
    /// Compares in constant time.
    fn eq(&self, other: &Self) -> bool {
        let [left, right] = [self, other].map(|tag| u128::from_le_bytes(tag.0));
        left ^ right == 0
    }
}

/// The part of a manifest that concerns all rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Head {
    /// It rises with each update.
    pub(crate) generation: u64,
    pub(crate) settings: Settings,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TaggedHead {
    pub(crate) head: Head,
    pub(crate) tag: Tag,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Settings {
    pub(crate) schedule: Schedule,
    pub(crate) phase: Phase,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Phase {
    /// The depositor releases all files when the first transfer ends.
    Backlog,
    /// Files follow the schedule.
    Scheduled,
    /// The custodian is a former one: every entry is hidden.
    Closed,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Row {
    pub(crate) key: RowKey,
    pub(crate) epoch: Epoch,
    /// One more than the last generation that the depositor knew when it changed the row.
    pub(crate) revision: u64,
    pub(crate) body: Body,
    /// For a tombstone, whether this custodian was told the hash. A restored depositor needs that.
    pub(crate) was_disclosed: bool,
}

/// Distinguishes the lives of one file in a manifest. A release lasts for one epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Epoch {
    /// How often a command has named the file after a withdrawal.
    pub(crate) readmission_count: u32,
    /// How often an entry has replaced a tombstone, or has got a new release time.
    pub(crate) revival_count: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Body {
    Entry(Box<ManifestEntry>),
    /// The custodian deletes the copy. Nothing else makes it do so.
    Tombstone(Cause),
}

/// Why a file has left the manifest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Cause {
    /// A command has withdrawn it. It stays out until a command names it again.
    Withdrawn,
    /// A command has given it up, or it is another list that is not needed. It returns if the library offers it.
    Removed,
    /// The deposit ends, and the local copy was hashed in full or the custodian never had one.
    Ended,
    /// It is a visible edition, and `successor` is a released one with its name and all its members.
    /// It returns if the library offers it.
    Superseded { successor: RowKey },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ManifestEntry {
    pub(crate) file: Description,
    pub(crate) kind: FileKind,
    /// The position in the order of release.
    pub(crate) order: u64,
    pub(crate) visibility: Visibility,
    /// Whether a command has withdrawn it, and the copy is kept since no other is known to be intact.
    /// It is [`Visibility::Excluded`] until a command names it, whatever the library offers.
    pub(crate) is_withdrawn: bool,
    pub(crate) timing: Timing,
    /// If present, the custodian releases the file at this time, in Unix seconds, whatever its `timing`.
    /// A list has the latest one of its members that were unreleased when it was added.
    #[serde(default)]
    pub(crate) release_unix_s: Option<u64>,
    /// How often the file was pinned or unpinned. It is pinned while this is odd.
    pub(crate) pin_change_count: u32,
    /// The files that a list names, sorted.
    pub(crate) members: Vec<RowKey>,
    /// For [`Timing::Replacement`], the editions of which the custodian must have released one, or
    /// else it is scheduled. It is empty once the depositor knows that, or has released this itself.
    pub(crate) replaced_keys: Vec<RowKey>,
    pub(crate) sealed_location: SealedLocation,
    pub(crate) directory_names: DirectoryNames,
    /// A keyed hash of a recording's visible directory, or 0. One ticket opens the files that share it.
    pub(crate) directory_tag: u64,
    /// For an edition, zero unless a file has left the path that it lists, which holds back its
    /// release. While the library does not know the edition, each rename toggles a digest in it.
    pub(crate) rename_digest: u64,
}

/// Whether a recording, or any member of a collection when it was listed, had directory names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum DirectoryNames {
    None,
    Published,
    /// The recording is in a subdirectory of a share that does not send them.
    Hidden,
}

/// What the library last knew of a file, from the least restrictive to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Visibility {
    Visible,
    /// It is hidden unless it is pinned.
    Missing,
    /// It is hidden.
    Excluded,
}

/// When a file is released, from the latest to the earliest. A list also waits for its members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Timing {
    /// In its order, as one of the schedule's count.
    Scheduled,
    /// At the next release time, beside that count.
    Correction,
    /// As soon as it is stored.
    Immediate,
    /// Like `Immediate`, for an edition that was signed again after a withdrawal. Like the edition
    /// that it replaces, it may name a file that has gone missing since that file's release.
    Replacement,
    /// It was released before, by an earlier state of this custodian or by another.
    Released,
}

/// What the custodian alone decides about a row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CopyStatus {
    pub(crate) is_stored: bool,
    pub(crate) is_released: bool,
}

/// The exclusive or of the terms of all rows, which detects any accidental difference.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Digest(u128);

impl Digest {
    /// Adds the term of one row, or removes it if it was added.
    pub(crate) fn toggle_row(&mut self, tag: Tag, status: CopyStatus) {
        let rotation = u32::from(status.is_stored) + 2 * u32::from(status.is_released);
        self.0 ^= u128::from_le_bytes(tag.0).rotate_left(rotation);
    }
}

impl Row {
    pub(crate) fn entry(&self) -> Option<&ManifestEntry> {
        match &self.body {
            Body::Entry(entry) => Some(entry),
            Body::Tombstone(_) => None,
        }
    }

    pub(crate) fn entry_mut(&mut self) -> Option<&mut ManifestEntry> {
        match &mut self.body {
            Body::Entry(entry) => Some(entry),
            Body::Tombstone(_) => None,
        }
    }

    pub(crate) fn has_cause(&self, cause: Cause) -> bool {
        self.body == Body::Tombstone(cause)
    }

    /// Returns whether it is the tombstone or the kept entry of a withdrawal.
    pub(crate) fn has_withdrawal(&self) -> bool {
        self.has_cause(Cause::Withdrawn) || self.entry().is_some_and(|entry| entry.is_withdrawn)
    }

    pub(crate) fn is_visible(&self) -> bool {
        self.entry().is_some_and(ManifestEntry::is_visible)
    }

    /// Returns whether a list of `list_kind` that names this file need not wait for it. A catalog
    /// goes on listing an edition after the release of its successor.
    pub(crate) fn is_exempt_member(&self, list_kind: FileKind) -> bool {
        list_kind == FileKind::Shard && self.get_successor().is_some()
    }

    /// Returns the key in [`Cause::Superseded`].
    pub(crate) fn get_successor(&self) -> Option<RowKey> {
        match self.body {
            Body::Tombstone(Cause::Superseded { successor }) => Some(successor),
            _ => None,
        }
    }
}

impl ManifestEntry {
    /// Returns a visible, scheduled entry without members or a location.
    pub(crate) fn new(mut file: FileInfo, kind: FileKind, order: u64) -> Self {
        truncate_texts(&mut file);
        Self {
            file: Description::from(&file),
            kind,
            order,
            visibility: Visibility::Visible,
            is_withdrawn: false,
            timing: Timing::Scheduled,
            release_unix_s: None,
            pin_change_count: 0,
            members: Vec::new(),
            replaced_keys: Vec::new(),
            sealed_location: Vec::new().into(),
            directory_names: DirectoryNames::None,
            directory_tag: 0,
            rename_digest: 0,
        }
    }

    pub(crate) fn is_pinned(&self) -> bool {
        self.pin_change_count % 2 == 1
    }

    pub(crate) fn is_visible(&self) -> bool {
        match self.visibility {
            Visibility::Visible => true,
            Visibility::Missing => self.is_pinned(),
            Visibility::Excluded => false,
        }
    }

    pub(crate) fn set_pinned(&mut self, is_pinned: bool) {
        if self.is_pinned() != is_pinned {
            self.pin_change_count += 1;
        }
    }

    pub(crate) fn mark_withdrawn(&mut self) {
        self.is_withdrawn = true;
        self.visibility = Visibility::Excluded;
        self.set_pinned(false);
    }

    pub(crate) fn is_releasable(&self) -> bool {
        self.is_visible() && self.rename_digest == 0
    }

    pub(crate) fn is_list(&self) -> bool {
        self.kind != FileKind::Recording
    }

    pub(crate) fn is_edition(&self) -> bool {
        matches!(self.kind, FileKind::Collection | FileKind::Catalog)
    }

    pub(crate) fn is_redirect(&self) -> bool {
        self.kind == FileKind::Statement && self.file.name().ends_with(".vesna-redirect")
    }

    /// Returns whether this is a recording that is hidden only because the library lacks it.
    pub(crate) fn is_missing_recording(&self) -> bool {
        !self.is_list()
            && !self.is_visible()
            && !self.is_withdrawn
            && self.visibility == Visibility::Missing
    }

    /// Returns whether a shard may list this entry before it is served, if a served shard lists it
    /// already. It is a recording that the user has neither taken back nor given a time.
    pub(crate) fn may_stay_listed(&self, is_released: bool) -> bool {
        !self.is_list()
            && !self.is_withdrawn
            && self.visibility != Visibility::Excluded
            && (is_released || self.release_unix_s.is_none())
    }

    /// Returns whether this is the collection `other` under another key, and so names nothing new.
    /// The title tag of an edition has the words that are hashed from its stable link.
    pub(crate) fn is_signed_again_from(&self, other: &Self) -> bool {
        [self.kind, other.kind] == [FileKind::Collection; 2]
            && self.file.name() == other.file.name()
            && self.file.title() != other.file.title()
            && self.members == other.members
    }

    /// Returns whether this list keeps a stable link online after a withdrawal.
    pub(crate) fn is_replacement(&self) -> bool {
        self.is_list() && self.timing == Timing::Replacement
    }

    /// Returns whether the description is within the limits of a hit's source.
    pub(crate) fn is_valid(&self) -> bool {
        self.file.size <= MAX_FILE_SIZE
            && Self::new(self.file.to_file_info(), self.kind, 0).file == self.file
    }
}

fn truncate_texts(FileInfo { name, directory, tags, .. }: &mut FileInfo) {
    for text in
        [name, directory, &mut tags.title, &mut tags.artist, &mut tags.album, &mut tags.date]
    {
        text.truncate(text.floor_char_boundary(MAX_TEXT_LEN));
    }
}
