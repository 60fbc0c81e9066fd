//! What a custodian stores about a deposit: its account, and a row for each file.

use serde::{Deserialize, Serialize};
use vesna_proto::ContentHash;

use crate::Schedule;
use crate::manifest::{Body, Epoch, ManifestEntry, Phase, Row, RowKey, Tag, TaggedHead};
use crate::schedule::ReleaseClock;

/// What a custodian stores about a deposit, beside its rows and copies.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    pub(crate) quota_bytes: u64,
    /// `None` before the first update.
    pub(crate) head: Option<TaggedHead>,
    /// That of `head`, or the one from before an upgrade.
    pub(crate) schedule: Schedule,
    pub(crate) clock: ReleaseClock,
    /// Whether the schedule skips the rows from before an upgrade.
    pub(crate) is_paused: bool,
    /// The last scheduled releases. Reporting them after a restart saves the depositor a full list.
    pub(crate) recent_releases: Vec<RowKey>,
    /// Whether it is from a backup, and its copies were gone. The user may have deleted the deposit
    /// since, so it counts as not accepted.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) needs_consent: bool,
    /// Whether the user has refused that consent, so that the return of its copies does not give it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(crate) is_declined: bool,
}

impl Account {
    /// Returns the account of an empty deposit.
    pub fn new(quota_bytes: u64) -> Self {
        Self {
            quota_bytes,
            head: None,
            schedule: Schedule::WEEKLY,
            clock: ReleaseClock::default(),
            is_paused: false,
            recent_releases: Vec::new(),
            needs_consent: false,
            is_declined: false,
        }
    }

    /// Returns the account of a deposit in a backup. Only its copies show that it was not deleted.
    pub fn from_backup(quota_bytes: u64, has_copies: bool) -> Self {
        Self { needs_consent: !has_copies, ..Self::new(quota_bytes) }
    }

    /// Returns whether the deposit stores and serves nothing until the user accepts it again.
    pub fn needs_consent(&self) -> bool {
        self.needs_consent
    }

    /// Returns the most disk space that the deposit may take, in bytes.
    pub fn quota_bytes(&self) -> u64 {
        self.quota_bytes
    }

    /// Returns whether the rows from before an upgrade wait for a manifest or the user's consent.
    pub fn is_paused(&self) -> bool {
        self.is_paused
    }

    /// Returns whether the depositor has ever sent a manifest.
    pub fn has_manifest(&self) -> bool {
        self.head.is_some()
    }

    pub(super) fn get_generation(&self) -> u64 {
        self.head.map_or(0, |tagged| tagged.head.generation)
    }

    pub(super) fn is_closed(&self) -> bool {
        self.head.is_some_and(|tagged| tagged.head.settings.phase == Phase::Closed)
    }
}

/// A row of a manifest at its custodian.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldRow {
    pub(crate) row: Row,
    /// `None` if the custodian has written the row, for a copy that no manifest lists.
    pub(crate) tag: Option<Tag>,
    pub(crate) is_released: bool,
    /// The copy that this tombstone deletes, until the disk that was absent has returned.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) undeleted_hash: Option<ContentHash>,
}

impl HeldRow {
    /// Returns the key under which the row is stored.
    pub fn key(&self) -> RowKey {
        self.row.key
    }

    /// Returns the custodian's own row for the copy that `entry` describes.
    pub(crate) fn from_unlisted_entry(entry: ManifestEntry, is_released: bool) -> Self {
        let key = RowKey::from_unlisted_hash(&entry.file.hash);
        let body = Body::Entry(entry.into());
        Self {
            row: Row { key, epoch: Epoch::default(), revision: 0, body, was_disclosed: false },
            tag: None,
            is_released,
            undeleted_hash: None,
        }
    }
}
