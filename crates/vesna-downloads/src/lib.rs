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
mod machine;
mod members;
pub mod path_format;
mod plan;
mod playbacks;
mod record;
mod request;
mod selection;

pub use action::{
    Action, Change, Deletion, Recovery, SaveError, SignedDirectory, Target, TargetKind,
};
pub use collection::{
    CollectionOrigin, RETRACTED_SUFFIX, SavedCollection, get_retracted_directory,
};
pub use download::{
    CollectionSummary, Download, DownloadFailure, DownloadState, FailureCause, Membership,
    Playback, Presence, Timeline,
};
pub use entry::Removal;
pub use machine::{
    DeletedFile, Downloads, FoundDirectory, MAX_UNFINISHED_COUNT, NewEdition, NewPrefetch,
    Predecessor, RequestChanges, RequestError, RequestRow, RowContent, StoredRequests,
};
pub use plan::{Choices, ErasedFile, ListedFile, Listing, Pending, SeriesId};
pub use record::{FileRecord, SavedFile};
pub use request::{COLLECTION_SUFFIX, EditionRank, Label, NewRequest, Request, has_file_extension};
pub use selection::Selection;
