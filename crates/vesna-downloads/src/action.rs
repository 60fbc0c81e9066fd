//! What the state machine asks of its caller, and the caller's answers.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use vesna_proto::{ContentHash, Resume};

use crate::record::SavedFile;
use crate::{CollectionOrigin, Download, DownloadFailure, Listing, SeriesId};

/// Work for the caller. Actions on the storage for one hash must run in order.
#[derive(Debug, PartialEq)]
pub enum Action {
    /// Find what is stored of the target's hash, and answer with `handle_recovered`.
    Recover(Target),
    /// Start the protocol's download, and pass its first status to `handle_status`.
    StartTransfer {
        /// The content.
        hash: ContentHash,
        /// The chunks that are stored.
        resume: Option<Resume>,
    },
    /// Pass the last status of the protocol's download to `handle_status`, and stop it.
    StopTransfer(ContentHash),
    /// Verify and save the complete content, and answer with `handle_published` or, if it is a
    /// collection, with `handle_collection`.
    Publish {
        /// Where the file goes.
        target: Target,
        /// The size of the content, in bytes.
        size: u64,
        /// Whether the request must be stored first, since the source has given its name. After a
        /// crash, that name finds the saved file.
        needs_stored_request: bool,
    },
    /// Delete the partial download.
    DiscardPartial(ContentHash),
    /// Delete `file` or end its offer, and answer with `handle_removed`.
    Remove {
        /// The request.
        id: u64,
        /// The content.
        hash: ContentHash,
        /// Absent if the request has no file of its own. The answer is then only a barrier.
        file: Option<SavedFile>,
        /// How to delete `file`. Without it, only the file's offer ends.
        deletion: Option<Deletion>,
    },
    /// Rename each `saved_file` that is intact to the first free path of its target. Then find the
    /// listed names that have other content, and answer with `handle_files_renamed`.
    RenameFiles {
        /// The collection.
        directory: SignedDirectory,
        /// The files and their destinations.
        targets: Vec<Target>,
    },
    /// Save nothing in this directory but the members of its collection.
    ReserveDirectory(PathBuf),
    /// End the reservation of this directory.
    ReleaseDirectory(PathBuf),
    /// Store `take_changes` now, and answer with `handle_edition_stored` for this request.
    StoreEdition(u64),
    /// Store `take_changes` soon.
    StoreRequests {
        /// How much longer than usual this change may stay unstored.
        extra_delay: Duration,
    },
    /// Tell the user.
    Notify(Change, Box<Download>),
}

/// Where a request's file goes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Target {
    /// The request.
    pub id: u64,
    /// The content.
    pub hash: ContentHash,
    /// A file or a directory. `None` is the download directory.
    pub output_path: Option<PathBuf>,
    /// Where the disk of the destination was mounted when the request was made.
    pub mount_point: Option<PathBuf>,
    /// The directories to create in a directory, joined by `/`. Untrusted text.
    pub directory: String,
    /// The name to use in a directory, or empty if nobody has given one. Untrusted text.
    pub name: String,
    /// What is known of the content.
    pub kind: TargetKind,
    /// For a member, the series of its collection. The file's record keeps it.
    pub series_id: Option<SeriesId>,
    /// Whether no command has asked for the file. It is then never offered.
    pub is_prefetched: bool,
    /// See [`crate::NewRequest::is_network_only`].
    pub is_network_only: bool,
    /// A download that has the same content: for a member, one of its collection, or any after a
    /// transfer that it has shared, and for another target with `is_network_only`, any.
    pub sibling_path: Option<PathBuf>,
    /// The recorded file of the entry, which completes it if it is intact.
    pub saved_file: Option<SavedFile>,
}

/// Whether the content of a [`Target`] is a collection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TargetKind {
    /// Its name and its content decide.
    Unknown,
    /// It was read as a collection before.
    Collection,
    /// It is a file of a collection, and is saved whatever it is.
    Member(CollectionOrigin),
}

impl Target {
    /// Returns whether a copy that the node holds elsewhere may take the place of the transfer.
    pub fn allows_local_copy(&self) -> bool {
        !self.is_network_only
            && !matches!(self.kind, TargetKind::Member(origin) if origin != CollectionOrigin::Local)
    }
}

impl TargetKind {
    /// Returns whether the fetched file may be offered to other nodes.
    pub fn allows_offer(self) -> bool {
        !matches!(
            self,
            Self::Member(
                CollectionOrigin::Stranger
                    | CollectionOrigin::Depositor
                    | CollectionOrigin::Catalog
            )
        )
    }
}

/// Which files [`Action::Remove`] refuses to delete. It never deletes one that no download created.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deletion {
    /// One that may be the user's own, as if it has other content, and one whose disk is absent.
    Checked,
    /// The same, except one that has the content but no proof that a download has created it.
    Confirmed,
    /// None. Of a file whose disk is absent, only the records are erased.
    Forced,
}

/// What happened to a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// It was made, paused or resumed, or its file went missing or came back.
    State,
    /// Its first chunk since it was started or resumed is verified.
    Started,
    /// Its figures or its stall have changed.
    Progress,
    /// Its file is on disk.
    Completed,
    /// It failed.
    Failed,
    /// It left the list.
    Removed,
}

/// The answer to [`Action::Recover`].
#[derive(Debug, PartialEq, Eq)]
pub enum Recovery {
    /// The chunks of a partial download that verify, if there are any.
    Partial(Option<Resume>),
    /// The mirror or a deposit has a copy, but the disk has no space to import it.
    DiskFull,
    /// The node has a complete copy.
    Complete {
        /// The copy's file name.
        name: String,
        /// If the copy is a download in the output directory, its subdirectories, joined by `/`.
        directory: String,
        /// The copy's size, in bytes.
        size: u64,
    },
}

/// Why [`Action::Publish`] saved nothing.
#[derive(Debug, PartialEq, Eq)]
pub enum SaveError {
    /// The stored content has changed since it was verified. The damaged part is fetched again.
    Corrupt,
    /// The destination has no space. The action is repeated until it has.
    DiskFull,
    /// The request fails.
    Failed(DownloadFailure),
}

/// The directory of a signed collection, and the names that it should have.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedDirectory {
    /// The collection's request.
    pub id: u64,
    /// The directory.
    pub path: PathBuf,
    /// The opened edition.
    pub listing: Arc<Listing>,
}
