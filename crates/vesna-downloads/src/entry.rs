//! One entry of the list, as it is in memory.

use std::path::Path;
use std::sync::Arc;

use vesna_proto::{ContentHash, StallReason, Tags};

use crate::Selection;
use crate::collection::Collection;
use crate::{
    DownloadFailure, DownloadState, FileRecord, Label, Membership, Pending, Presence, Request,
    SavedFile,
};

/// The larger fields that a waiting entry lacks are boxed, since 20,000 may wait.
pub(crate) struct DownloadEntry {
    pub(crate) id: u64,
    pub(crate) hash: ContentHash,
    /// `label.name` is empty until somebody has given one.
    pub(crate) label: Label,
    pub(crate) role: Role,
    pub(crate) state: DownloadState,
    pub(crate) verified_bytes: u64,
    pub(crate) failure: Option<Box<DownloadFailure>>,
    /// The file of its record, which stays while a completed entry is verified again.
    pub(crate) file: Option<Box<SavedFile>>,
    pub(crate) presence: Presence,
    pub(crate) activity: Activity,
    /// Whether the last completion created `file`, and did not find it there.
    pub(crate) has_new_file: bool,
    /// Whether the source has given `label` since the request was last known to be stored.
    pub(crate) has_unstored_label: bool,
    /// Whether this member runs only because an import has selected it.
    pub(crate) is_import_member: bool,
    /// Whether the network has delivered the content while this entry was active. Copying it from
    /// the entry that saves it first then shows nobody which files the node held before.
    pub(crate) is_received: bool,
    pub(crate) removal: Option<RemovalStage>,
}

/// Why an entry exists.
pub(crate) enum Role {
    /// A request for a file, or for a collection that has not arrived. Equal ones share their memory.
    Request(Arc<Request>),
    /// A request whose collection has arrived. Its state and its figures are those of its members.
    Collection(Box<Collection>),
    /// A selected or saved file that a collection lists.
    Member { membership: Membership, is_renamed: bool },
    /// A record in a collection's directory, or in that of its retracted files, that is not listed.
    Retracted(Membership),
    /// Any other record.
    Unrequested,
}

/// What describes a running entry, and is cleared with every change of state.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Activity {
    pub(crate) bytes_per_s: u64,
    pub(crate) circuit_count: usize,
    pub(crate) stall: Option<StallReason>,
    /// Whether the transfer's circuits have kept breaking for longer than a new route would take.
    pub(crate) is_blocked: bool,
    /// Whether this member waits for earlier members, and has no transfer.
    pub(crate) is_deferred: bool,
    /// Whether all chunks have arrived, and are being verified, flushed and saved.
    pub(crate) is_saving: bool,
}

impl Activity {
    pub(crate) const DEFERRED: Self = Self {
        bytes_per_s: 0,
        circuit_count: 0,
        stall: Some(StallReason::Queued),
        is_blocked: false,
        is_deferred: true,
        is_saving: false,
    };
}

impl DownloadEntry {
    /// Returns a paused entry.
    pub(crate) fn new(id: u64, hash: ContentHash, label: Label, role: Role) -> Self {
        Self {
            id,
            hash,
            label,
            role,
            state: DownloadState::Paused,
            verified_bytes: 0,
            failure: None,
            file: None,
            presence: Presence::Present,
            activity: Activity::default(),
            has_new_file: false,
            has_unstored_label: false,
            is_import_member: false,
            is_received: false,
            removal: None,
        }
    }

    pub(crate) fn get_request(&self) -> Option<&Request> {
        match &self.role {
            Role::Request(request) => Some(request),
            Role::Collection(collection) => Some(&collection.request),
            _ => None,
        }
    }

    pub(crate) fn get_collection(&self) -> Option<&Collection> {
        match &self.role {
            Role::Collection(collection) => Some(collection),
            _ => None,
        }
    }

    pub(crate) fn get_membership(&self) -> Option<Membership> {
        match self.role {
            Role::Member { membership, .. } | Role::Retracted(membership) => Some(membership),
            _ => None,
        }
    }

    /// Returns the request, if its content is neither saved nor opened as a collection.
    pub(crate) fn get_waiting_request(&self) -> Option<&Request> {
        match &self.role {
            Role::Request(request) if self.file.is_none() && self.removal.is_none() => {
                Some(request)
            }
            _ => None,
        }
    }

    /// Returns whether the entry is only a record, for which nothing can be fetched.
    pub(crate) fn is_record_only(&self) -> bool {
        matches!(self.role, Role::Retracted(_) | Role::Unrequested)
    }

    /// Returns whether the entry has a use for a partial download, now or later.
    pub(crate) fn needs_content(&self) -> bool {
        matches!(self.state, DownloadState::Running | DownloadState::Paused | DownloadState::Failed)
            && matches!(self.role, Role::Request(_) | Role::Member { .. })
            && self.removal.is_none()
            && !matches!(
                self.failure.as_deref(),
                Some(
                    DownloadFailure::FalseSize { .. }
                        | DownloadFailure::RepeatedFile { .. }
                        | DownloadFailure::InvalidCollection(_)
                )
            )
    }

    /// Returns whether only an import has asked for the content, so that the network must not be.
    pub(crate) fn is_import_only(&self) -> bool {
        let selections = self.get_waiting_request().map_or(&[][..], |own| &own.selections);
        self.is_import_member
            || (!selections.is_empty() && selections.iter().all(Selection::is_import))
    }

    /// Returns whether the entry needs a transfer now.
    pub(crate) fn is_active(&self) -> bool {
        self.state == DownloadState::Running && !self.activity.is_deferred && self.needs_content()
    }

    /// Changes the state, and clears what described the earlier one. A running member is deferred.
    pub(crate) fn set_state(&mut self, state: DownloadState) {
        self.state = state;
        self.failure = None;
        self.is_import_member = false;
        self.is_received = false;
        self.activity = match (state, &self.role) {
            (DownloadState::Running, Role::Member { .. }) => Activity::DEFERRED,
            _ => Activity::default(),
        };
    }

    pub(crate) fn to_pending(&self) -> Option<Pending> {
        if self.state.is_finished() {
            return None;
        }
        let failure = self.failure.clone();
        // An import ends with the node.
        let state = if self.is_import_member { DownloadState::Paused } else { self.state };
        Some(Pending { state, verified_bytes: self.verified_bytes, failure })
    }

    pub(crate) fn set_pending(&mut self, pending: Pending) {
        self.set_state(pending.state);
        self.verified_bytes = pending.verified_bytes;
        self.failure = pending.failure;
    }

    pub(crate) fn to_record(&self) -> Option<FileRecord> {
        let file = self.file.as_deref()?.clone();
        Some(FileRecord { file, hash: self.hash, presence: self.presence })
    }

    /// Makes the entry a finished one with the file of `record`.
    pub(crate) fn set_record(&mut self, record: FileRecord) {
        self.set_state(record.presence.to_state());
        self.verified_bytes = record.file.size;
        self.presence = record.presence;
        self.file = Some(record.file.into());
    }

    /// Takes `tags`, if this is a request that has none.
    pub(crate) fn set_default_tags(&mut self, tags: &Tags) {
        if let Role::Request(request) = &mut self.role
            && request.tags.is_none()
            && *tags != Tags::default()
        {
            Arc::make_mut(request).tags = Some(tags.clone().into());
        }
    }

    pub(crate) fn count_remaining_bytes(&self) -> Option<u64> {
        Some(self.label.size?.saturating_sub(self.verified_bytes))
    }

    pub(crate) fn get_saved_path(&self) -> Option<&Path> {
        self.file.as_ref().map(|file| file.path.as_path())
    }

    /// Returns whether `file` is believed to exist, with any content.
    pub(crate) fn has_file(&self) -> bool {
        self.file.is_some() && self.presence != Presence::Gone
    }

    /// Returns whether `file` is believed to have the content.
    pub(crate) fn is_saved(&self) -> bool {
        self.file.is_some() && self.presence == Presence::Present
    }
}

/// What a removal does with the file of a completed request. Partial data is always deleted.
///
/// Unless its files are deleted, a collection that has completed some of them but not all stays
/// listed in the state [`DownloadState::Cancelled`], until it is removed again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Removal {
    /// The file stays on disk.
    KeepFile,
    /// The user has seen the request unfinished. If it has created its file since, that is deleted.
    /// The files of a collection stay.
    DeleteIfNew,
    /// The file is deleted, with [`crate::Deletion::Checked`].
    DeleteFile,
    /// The user has seen the file's [`Presence`]. It is deleted with [`crate::Deletion::Confirmed`] if it is
    /// believed to have its content or to be gone, and otherwise with [`crate::Deletion::Forced`].
    DeleteAsShown,
    /// The file is deleted, with [`crate::Deletion::Forced`].
    ForceDelete,
}

#[derive(Clone, Copy)]
pub(crate) struct RemovalStage {
    pub(crate) removal: Removal,
    /// Whether [`Action::Remove`] has been issued.
    pub(crate) is_started: bool,
}
