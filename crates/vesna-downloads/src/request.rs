//! One request, as it is made and as it is stored.

use std::ops::Not;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use vesna_proto::{ContentHash, StallReason, Tags};

use crate::collection::Collection;
use crate::removal::RemovalStage;
use crate::{
    DownloadFailure, DownloadState, EditionFallback, EditionRank, Membership, Presence, SavedFile,
    Selection,
};

/// An argument of [`crate::Downloads::start_requests`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NewRequest {
    /// The content.
    pub hash: ContentHash,
    /// A file or a directory. `None` is the download directory.
    pub output_path: Option<PathBuf>,
    /// Where the disk of the destination is mounted, unless that is the root.
    pub mount_point: Option<PathBuf>,
    /// The description that the user chose. No source can change it.
    pub label: Option<Label>,
    /// The description for a request that has none, such as that of a recent search result.
    pub default_label: Option<Label>,
    /// The tags of a recent search result, by which the request can be found again.
    pub tags: Tags,
    /// The files to fetch, if the content is a collection. The default is [`Selection::Added`] for
    /// a new edition of a collection that the node has, and otherwise [`Selection::All`].
    pub selection: Option<Selection>,
    /// The stable link that has resolved to `hash`. Without it, no other edition satisfies the request.
    pub stable_link: Option<String>,
    /// The rank of that lookup. A request for `stable_link` that waits for a newer edition keeps it.
    pub edition_rank: Option<Box<EditionRank>>,
}

impl From<ContentHash> for NewRequest {
    fn from(hash: ContentHash) -> Self {
        Self {
            hash,
            output_path: None,
            mount_point: None,
            label: None,
            default_label: None,
            tags: Tags::default(),
            selection: None,
            stable_link: None,
            edition_rank: None,
        }
    }
}

/// What a link or a search result says of a file. All of it is untrusted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// The file name.
    pub name: String,
    /// The directories above the file, joined by `/`.
    pub directory: String,
    /// The size in bytes, which is displayed until the real one is proved.
    pub size: Option<u64>,
}

impl Label {
    /// Returns `directory` and `name`, joined by `/`.
    pub(crate) fn to_path(&self) -> String {
        match self.directory.as_str() {
            "" => self.name.clone(),
            directory => format!("{directory}/{}", self.name),
        }
    }
}

/// The larger fields that a waiting request lacks are boxed, since 20,000 may wait.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Request {
    pub(crate) id: u64,
    pub(crate) hash: ContentHash,
    #[serde(default, with = "crate::path_format::optional")]
    pub(crate) output_path: Option<PathBuf>,
    /// See [`NewRequest::mount_point`]. A member has that of its collection.
    #[serde(
        default,
        with = "crate::path_format::optional",
        skip_serializing_if = "Option::is_none"
    )]
    pub(crate) mount_point: Option<PathBuf>,
    /// `label.name` is empty until somebody has given one.
    pub(crate) label: Label,
    /// The tags of a hit, which may have the words by which the user found the file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) tags: Option<Box<Tags>>,
    pub(crate) state: DownloadState,
    pub(crate) verified_bytes: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) failure: Option<Box<DownloadFailure>>,
    /// Stays while a completed request is verified again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) file: Option<Box<SavedFile>>,
    #[serde(default, skip_serializing_if = "Presence::is_present")]
    pub(crate) presence: Presence,
    /// Whether the last completion created `file`, and did not find it there.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub(crate) has_new_file: bool,
    #[serde(default)]
    pub(crate) completion_count: u32,
    /// What to fetch once the content has been read as a collection.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) selection: Option<Box<Selection>>,
    /// What another command has selected, while `selection` has paths.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) other_selection: Option<Box<Selection>>,
    /// Whether `selection` and `other_selection` combine the different choices of several commands.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub(crate) is_selection_merged: bool,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub(crate) fallbacks: Vec<EditionFallback>,
    /// The rank of `hash`, until the collection arrives.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) edition_rank: Option<Box<EditionRank>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) collection: Option<Box<Collection>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) member_of: Option<Membership>,
    /// Whether the user has taken this member or collection off the list. It stays while its files
    /// do, so that the collection keeps its directory and its next edition finds them.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub(crate) is_hidden: bool,
    /// Whether this signed collection stays listed without a member, so that its next edition does
    /// not fetch the files that the user has deleted one by one.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub(crate) is_retained: bool,
    /// Whether `is_retained` ends with the collection's directory, since the files were deleted by
    /// hand. A command that deletes the last file removes the directory too.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub(crate) is_retained_by_directory: bool,
    /// Whether only an earlier edition lists this member.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub(crate) is_retracted: bool,
    /// Whether `file` is still where an earlier edition has put it, and must be moved.
    #[serde(default, skip_serializing_if = "Not::not")]
    pub(crate) needs_move: bool,
    #[serde(skip)]
    pub(crate) activity: Activity,
    /// Whether the source has given `label` since the list was last known to be stored.
    #[serde(skip)]
    pub(crate) has_unstored_label: bool,
    #[serde(skip)]
    pub(crate) removal: Option<RemovalStage>,
}

/// What describes a running request, and is cleared with every change of state.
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

impl Request {
    /// Returns a paused request.
    pub(crate) fn new(
        id: u64,
        hash: ContentHash,
        output_path: Option<PathBuf>,
        label: Label,
    ) -> Self {
        Self {
            id,
            hash,
            output_path,
            mount_point: None,
            label,
            tags: None,
            state: DownloadState::Paused,
            verified_bytes: 0,
            failure: None,
            file: None,
            presence: Presence::Present,
            has_new_file: false,
            completion_count: 0,
            selection: None,
            other_selection: None,
            is_selection_merged: false,
            fallbacks: Vec::new(),
            edition_rank: None,
            collection: None,
            member_of: None,
            is_hidden: false,
            is_retained: false,
            is_retained_by_directory: false,
            is_retracted: false,
            needs_move: false,
            activity: Activity::default(),
            has_unstored_label: false,
            removal: None,
        }
    }

    /// Returns whether the request stands for its members, and has no content of its own to fetch.
    pub(crate) fn is_expanded(&self) -> bool {
        self.collection.as_ref().is_some_and(|collection| !collection.is_reloading)
    }

    /// Returns whether the request has a use for a partial download, now or later.
    pub(crate) fn needs_content(&self) -> bool {
        matches!(self.state, DownloadState::Running | DownloadState::Paused | DownloadState::Failed)
            && !self.is_expanded()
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

    /// Returns whether the request needs a transfer now.
    pub(crate) fn is_active(&self) -> bool {
        self.state == DownloadState::Running && !self.activity.is_deferred && self.needs_content()
    }

    /// Changes the state, and clears what described the earlier one.
    pub(crate) fn set_state(&mut self, state: DownloadState) {
        (self.state, self.failure, self.activity) = (state, None, Activity::default());
    }

    /// Takes `tags`, unless the request has some.
    pub(crate) fn set_default_tags(&mut self, tags: &Tags) {
        if self.tags.is_none() && *tags != Tags::default() {
            self.tags = Some(tags.clone().into());
        }
    }

    pub(crate) fn count_remaining_bytes(&self) -> Option<u64> {
        Some(self.label.size?.saturating_sub(self.verified_bytes))
    }

    pub(crate) fn saved_path(&self) -> Option<&Path> {
        self.file.as_ref().map(|file| file.path.as_path())
    }

    /// Returns whether `file` is believed to exist, even if it is being verified again.
    pub(crate) fn has_file(&self) -> bool {
        self.file.is_some() && self.presence != Presence::Gone
    }
}
