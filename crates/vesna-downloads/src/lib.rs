//! The state machine of a node's download requests, without threads, clocks or I/O.
//!
//! A *request* asks for one hash at one destination, and is stored. All running requests for a
//! hash share one *transfer*, which is not. A request for a collection becomes one request for each
//! of its files, its *members*.
//!
//! Commands and `handle_*` methods change [`Downloads`]. After each, the caller executes what
//! [`Downloads::poll_action`] returns. The node and the simulator are the two callers.

mod action;
mod collection;
mod directory;
mod download;
mod edition;
mod list;
mod machine;
mod members;
mod moves;
pub mod path_format;
mod presence;
mod progress;
mod recovery;
mod removal;
mod replacement;
mod request;
mod selection;
mod signed_names;
mod transfer;

pub use action::{
    Action, Change, CompletionId, Deletion, FileMove, Recovery, SaveError, SavedFile, Target,
    TargetKind,
};
pub use collection::{CollectionListing, CollectionOrigin, Member};
pub use directory::{DirectoryCheck, DirectoryRename};
pub use download::{
    CollectionSummary, Download, DownloadFailure, DownloadState, FailureCause, Membership,
};
pub use list::{Environment, StoredRequests};
pub use machine::{Downloads, MAX_UNFINISHED_COUNT, RequestError};
pub use moves::{RETRACTED_SUFFIX, get_retracted_directory};
pub use presence::{FileChange, Presence};
pub use recovery::FileRecord;
pub use removal::{DeletedFile, Removal};
pub use replacement::{EditionFallback, EditionRank, FallbackSelection};
pub use request::{Label, NewRequest};
pub use selection::Selection;
pub use signed_names::NameCheck;
