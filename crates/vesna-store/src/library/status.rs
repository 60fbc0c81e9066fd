//! The sharing rule, as one pure function. Serving, the lists and the deposit all read its result.
//!
//! A file is offered while its path has the hash that a command accepted, and that hash is not
//! excluded. The scan can only take a file offline, and never adds one.

use std::time::Instant;

use serde::{Deserialize, Serialize};
use vesna_proto::ContentHash;

use super::OmissionReason;
use super::cache::ScannedFile;
use super::file_stat::FileStat;
use super::rules::Coverage;
use super::state::{AcceptedFile, Exclusion};

/// The longest offer of a download, in seconds.
const MAX_DOWNLOAD_OFFER_DURATION_S: u64 = 60 * 60;

/// How other nodes can get a file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Visibility {
    /// They cannot.
    #[default]
    None,
    /// Only a node that knows the hash can, and it gets no name, directory or tags.
    ByHash {
        /// The end of the offer, in seconds since the Unix epoch.
        until_unix_s: u64,
    },
    /// It is found by its words and by its hash.
    ByName,
}

impl Visibility {
    /// Ends an offer whose time has passed, or that a clock which was set back would prolong.
    pub(super) fn expire(self, now_unix_s: u64) -> Self {
        let valid_ends = now_unix_s + 1..=now_unix_s + MAX_DOWNLOAD_OFFER_DURATION_S;
        match self {
            Self::ByHash { until_unix_s } if !valid_ends.contains(&until_unix_s) => Self::None,
            offer => offer,
        }
    }
}

/// What has become of an accepted file. Of several copies, the first variant prevails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum EntryState {
    /// A scan has found its hash at its path.
    Offered,
    /// Its share's disk is absent, or the file is unreadable or not scanned yet.
    Unknown,
    /// Its disk is present, and the path has no file or another content.
    Missing,
    /// Its hash is excluded.
    Withdrawn,
}

/// What the scan last saw at a path.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) enum Observation {
    /// Nothing since the start. The cached hash is trusted, since serving verifies it.
    #[default]
    Unscanned,
    /// The file that the cache describes.
    Current,
    /// Nothing since serving has found the file changed.
    Outdated,
    /// A file that has to be read.
    Unread(Box<UnreadFile>),
    /// Something that is not read.
    Omitted(OmissionReason),
    /// Nothing, on a disk that is present.
    Absent,
    /// Nothing, since the share's disk is absent, or a directory above is unreadable.
    Unreachable,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct UnreadFile {
    pub(super) stat: FileStat,
    /// When the file may be read, if it has not changed by then.
    pub(super) ready_at: Instant,
    /// What the user is told meanwhile. Without it, the file counts as being indexed.
    pub(super) reason: Option<OmissionReason>,
}

/// A file that the node keeps track of without an entry: see [`super::held_files`].
#[derive(Clone, Copy)]
pub(super) struct HeldFile {
    pub(super) hash: ContentHash,
    pub(super) offered_until_unix_s: Option<u64>,
}

/// All that is known about one path.
#[derive(Clone, Default)]
pub(super) struct PathFacts {
    pub(super) entry: Option<AcceptedFile>,
    pub(super) held: Option<Box<HeldFile>>,
    pub(super) observation: Observation,
    /// The last content that was hashed here.
    pub(super) scanned: Option<ScannedFile>,
    /// Whether the file was a download when the scan saw it.
    pub(super) is_download: bool,
}

impl PathFacts {
    /// Returns the content that the path is believed to have now.
    pub(super) fn get_content(&self) -> Option<&ScannedFile> {
        let is_trusted = matches!(self.observation, Observation::Current | Observation::Unscanned);
        self.scanned.as_ref().filter(|_| is_trusted)
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Status {
    pub(super) offer: Visibility,
    /// Present if the path has an entry.
    pub(super) entry_state: Option<EntryState>,
    /// Why the path is in a share and not offered by name.
    pub(super) reason: Option<OmissionReason>,
    /// Whether the file will be read before anything is said about it.
    pub(super) is_indexing: bool,
}

/// Decides what is offered at a path with `facts` and `coverage`.
pub(super) fn compute_status<'a>(
    facts: &PathFacts,
    coverage: Coverage,
    is_scheduled: bool,
    find_exclusion: impl Fn(&ContentHash) -> Option<&'a Exclusion>,
) -> Status {
    let content = facts.get_content();
    let is_shared = coverage == Coverage::Shared;
    let entry_state = facts.entry.as_ref().map(|entry| {
        if !is_shared || find_exclusion(&entry.hash).is_some() {
            EntryState::Withdrawn
        } else {
            compute_entry_state(entry, facts)
        }
    });
    let is_accepted = entry_state != Some(EntryState::Withdrawn)
        && facts.entry.as_ref().zip(content).is_some_and(|(entry, file)| file.describes(entry));
    if is_accepted {
        return Status { offer: Visibility::ByName, entry_state, reason: None, is_indexing: false };
    }

    let exclusion = content.and_then(|file| find_exclusion(&file.hash()));
    let is_withdrawn_copy = exclusion.is_some_and(Exclusion::covers_copies);
    let mut offer = Visibility::None;
    if let Some((held, file)) = facts.held.as_ref().zip(content)
        && let Some(until_unix_s) = held.offered_until_unix_s
        && held.hash == file.hash()
        && !is_withdrawn_copy
        && matches!(coverage, Coverage::Shared | Coverage::Outside)
    {
        offer = Visibility::ByHash { until_unix_s };
    }

    let reason = match (&facts.observation, content) {
        (Observation::Unscanned, _) if coverage == Coverage::Withdrawn => None,
        (Observation::Absent, _) if coverage == Coverage::Withdrawn => None,
        _ if coverage == Coverage::Withdrawn => Some(OmissionReason::Withdrawn),
        _ if !is_shared => None,
        (_, Some(_)) if is_scheduled => Some(OmissionReason::Scheduled),
        (_, Some(_)) if is_withdrawn_copy => Some(OmissionReason::WithdrawnCopy),
        (_, Some(file)) => classify_pending_file(file, facts),
        (Observation::Unread(file), _) => file.reason,
        (Observation::Omitted(reason), _) => Some(*reason),
        (Observation::Absent, _) if facts.entry.is_some() => Some(OmissionReason::Missing),
        _ => None,
    };
    let is_indexing =
        matches!(&facts.observation, Observation::Unread(file) if file.reason.is_none());
    Status { offer, entry_state, reason, is_indexing }
}

fn compute_entry_state(entry: &AcceptedFile, facts: &PathFacts) -> EntryState {
    match (&facts.observation, &facts.scanned) {
        (Observation::Current, Some(file)) if file.describes(entry) => EntryState::Offered,
        (Observation::Current, Some(file)) if file.hash() != entry.hash => EntryState::Missing,
        (Observation::Unread(file), _) if file.stat.size != entry.size => EntryState::Missing,
        (Observation::Omitted(OmissionReason::DiskAbsent | OmissionReason::Unreadable), _) => {
            EntryState::Unknown
        }
        (Observation::Omitted(_) | Observation::Absent, _) => EntryState::Missing,
        _ => EntryState::Unknown,
    }
}

/// Returns why `file`, whose content is not withdrawn, waits for a command.
fn classify_pending_file(file: &ScannedFile, facts: &PathFacts) -> Option<OmissionReason> {
    match &facts.entry {
        Some(entry) if entry.hash == file.hash() && !file.describes(entry) => None,
        Some(entry) if entry.is_damaged_by(file.hash(), file.stat) => Some(OmissionReason::Changed),
        _ if facts.is_download => Some(OmissionReason::Download),
        _ if file.needs_review => Some(OmissionReason::Unreviewed),
        _ => Some(OmissionReason::Pending),
    }
}

impl AcceptedFile {
    /// Returns whether the content with `hash` and `stat` at this entry's path is what a failing
    /// disk or a crash leaves: other bytes with the same size and time, or none.
    pub(super) fn is_damaged_by(&self, hash: ContentHash, stat: FileStat) -> bool {
        hash != self.hash && (stat.version() == (self.size, self.modified_ns) || stat.size == 0)
    }
}
