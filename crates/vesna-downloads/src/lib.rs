//! The state machine of a node's download requests, without threads, clocks or I/O.
//!
//! A *request* stores what was asked: a hash or a stable link, an output path and, for a collection,
//! which files. The storage has one *record* of each saved file. All else is computed from those
//! two: the work of a collection is *listed ∩ selected − saved − declined*.
//!
//! The list has an *entry* for each request, for each selected or saved file of a collection (its
//! *members*), and for each other record. All running entries for a hash share one *transfer*.
//!
//! Commands and `handle_*` methods change [`Downloads`]. After each, the caller executes what
//! [`Downloads::poll_action`] returns. The node and the simulator are the two callers.

mod action;
mod collection;
mod download;
mod entry;
mod entry_list;
mod location;
mod machine;
mod members;
pub mod path_format;
mod plan;
mod playback;
mod prefetch;
mod progress;
mod queries;
mod records;
mod removal;
mod renames;
mod request;
mod selection;
mod stored;
mod transfer;

pub use action::{Action, Change, Deletion, Recovery, SaveError, SavedFile, Target, TargetKind};
pub use collection::{CollectionOrigin, NewEdition};
pub use download::{
    CollectionSummary, Download, DownloadFailure, DownloadState, FailureCause, Membership,
};
pub use location::{FoundDirectory, Predecessor, SeriesId};
pub use machine::{Downloads, MAX_UNFINISHED_COUNT, RequestError};
pub use plan::{Choices, ListedFile, Listing, Pending};
pub use playback::Playback;
pub use prefetch::NewPrefetch;
pub use records::{FileRecord, Presence};
pub use removal::{DeletedFile, Removal};
pub use renames::{RETRACTED_SUFFIX, SignedDirectory, get_retracted_directory};
pub use request::{EditionRank, Label, NewRequest, Request, has_file_extension};
pub use selection::Selection;
pub use stored::{RequestChanges, RequestRow, RowContent, SavedCollection, StoredRequests};
