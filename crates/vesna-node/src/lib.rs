//! A Vesna node: the event loop that connects the protocol, the links and the storage.
//!
//! [`init`] creates a data directory, [`Node::start`] runs the loop on a thread of its own, and a
//! [`Handle`] sends it commands from any thread or task.

mod address_text;
mod backup;
mod beacons;
mod breaks;
mod channel;
mod clock;
mod command;
mod config;
mod content_link;
mod context;
mod deposits;
mod documents;
mod downloads;
mod editions;
mod error;
mod event;
mod event_loop;
mod follow_polling;
mod friend_status;
mod friends;
pub mod gigabytes;
mod handle;
mod interfaces;
mod library;
mod lifetime;
mod local_network;
mod mirror;
mod node;
mod port_mapping;
pub mod provision;
mod quota;
mod reachability;
mod resolver;
mod route_keys;
mod searches;
mod series;
mod status;
mod traffic;

pub use backup::{OpenedBackup, RestoreLoss, check_backup, confirm_backup, export_backup};
pub use channel::{Reply, Subscription};
pub use config::{Config, DEFAULT_PORT};
pub use content_link::{ContentLink, Link, LinkError};
pub use context::get_unix_time;
pub use deposits::{DepositPage, DepositStatus, OwnDeposit, StoredDeposit};
pub use downloads::{CopyKind, DeleteOptions, DeletionPlan, OtherCopy, PlannedFile};
pub use editions::{EditionListing, FollowStatus, ListedFile, MAX_KEEP_COUNT};
pub use error::{Cause, Error, ErrorKind};
pub use event::{CircuitBreak, Event};
pub use friend_status::{ConnectionProblem, EntryList, Friend, FriendSummary, ProxyDescription};
pub use friends::{DiscoveryState, FriendName, Invite, ProxyRequest, find_named_friend};
pub use handle::{
    CatalogDirectory, ContentStream, CopyUpdate, Decision, DirectoryRequest, FetchedCollection,
    Handle, ImportSummary, MAX_LOOKUP_COUNT, PublishReport, PublishResult,
};
pub use library::ShareProgress;
pub use local_network::LocalNetwork;
pub use mirror::{FollowedCatalog, ImportProblem, ImportState, ImportStatus, MirrorStatus};
pub use node::{Node, add_passphrase, check_listen_address, create_identity, init, wipe};
pub use quota::QuotaState;
pub use resolver::Resolved;
pub use searches::{
    SearchAlias, SearchOptions, SearchProgress, SearchResult, SearchRow, SearchState, SearchUpdate,
    Suggestion,
};
pub use series::{Gap, NextEpisode, find_next_episode};
pub use status::{ListenState, PortMapping, Status, TrafficSample};
pub use vesna_deposit::{
    DepositedFile, FileState as DepositedFileState, FileTotals, Refusal as DepositRefusal,
    Schedule as ReleaseSchedule, SessionState as DepositState,
};
pub use vesna_downloads::{
    CollectionSummary, Deletion, Download, DownloadFailure, DownloadState, FailureCause, Label,
    Membership, NewRequest, Playback, Presence, Removal, Selection, Timeline,
};
pub use vesna_link::{Proxy, Transport};
pub use vesna_migrate::has_old_files;
pub use vesna_proto::mirror::{CopyState, IndexEntry, IndexListing, IndexTotals};
pub use vesna_proto::terms::Rank;
pub use vesna_proto::{BreakReason, ContentHash, DownloadError, FileInfo, Role, StallReason, Tags};
pub use vesna_store::{
    Announcement, CatalogChange, CatalogHealth, CatalogUpdate, CopyProgress, CopyStage,
    EditionStatus, ExportSummary, FileAtRisk, OutdatedEntry, OwnCatalog, Resolution, SavedCatalog,
    StableLink,
};
pub use vesna_store::{
    CollectionCause, CollectionClaim, CollectionOptions, CollectionState, ContentReader,
    Disclosure, DisclosureKind, KnownPublisher, LocalFile as LibraryFile, Omission, OmissionPage,
    OmissionReason, OwnCollection, Page as LibraryPage, Preview, PreviewFile, PreviewItem,
    PublicationStage, PublicationStatus, PublishOptions, PublisherKey, Share, ShareOptions,
    ShareRemoval, StreamBlock, StreamHeader, Visibility,
};
pub use vesna_store::{DamageEffect, DatabaseDamage};
