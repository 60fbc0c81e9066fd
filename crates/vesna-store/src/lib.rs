//! A Vesna node's data directory, shared files and partial downloads.
//!
//! [`DataDirectory`] holds small documents that cannot be replaced, and writes them durably.
//! [`Store`] holds what can be computed or fetched again. It flushes little, and instead verifies
//! whatever it reads against a checksum or a content hash.

mod atomic_file;
mod backup_file;
mod catalogs;
mod chunk_io;
mod cipher;
mod collection;
mod content_file;
mod copy_backup;
mod copy_store;
mod database;
mod database_damage;
mod deposit;
mod directory;
mod download;
mod encrypt;
mod error;
mod event;
mod export;
mod file_format;
mod file_name;
mod jobs;
mod legacy_text;
mod library;
mod link_text;
mod list_members;
mod lru;
mod mirror;
mod open_deposits;
mod panic;
mod platform;
mod publisher_key;
mod regular_file;
mod requests;
mod saved_download;
mod spool;
mod store;
mod tree_file;
mod volatile_state;

pub use atomic_file::{REPLACEMENT_SUFFIX, create_file, create_file_from, replace_file};
pub use backup_file::{BackupWriter, read_backup};
pub use catalogs::{
    CatalogChange, CatalogHealth, CatalogSample, CatalogUpdate, Catalogs, FileAtRisk,
    OutdatedEntry, OwnCatalog, SavedCatalog,
};
pub use collection::{
    Announcement, COLLECTION_MAGIC, COLLECTION_SUFFIX, Collection, CollectionClaim,
    CollectionMember, Edition, EditionKind, EditionStatus, EditionTotals, KnownPublisher,
    MAX_COLLECTION_SIZE, PUBLISHERS, PublisherBackup, Publishers, Resolution, StableLink,
    confirm_backup, describe_unsigned, provision_signing_key,
};
pub use copy_backup::CopyBackup;
pub use copy_store::{CopyDescription, CopyStore, CopyUsage};
pub use database::{Changeset, SealedSnapshot, Snapshot, Table, replace_file_with_reserve};
pub use database_damage::{DamageEffect, DatabaseDamage, RestrictionLoss};
pub use deposit::{
    DepositBackup, DepositStore, Location as DepositLocation, get_deposit_path,
    tables as deposit_tables,
};
pub use directory::{
    DOWNLOAD_DIRECTORY, DataDirectory, DetachedDocument, DetachedFiles, DirectoryCloser,
    DocumentFormat, FRIENDS, IDENTITY, IDENTITY_FORMAT, MIRROR_CATALOG, Migration,
    PassphraseVerifier, REQUESTS, Replacement, SHARES, SealedFiles, StateReader, WipeMarkers,
    change_passphrase, check_passphrase, create_recorded_file, destroy_keys, finish_replacement,
    has_old_file, has_passphrase, has_unfinished_replacement, has_unrecorded_downloads, is_archive,
    is_initialized, list_covered_directories, list_unreachable_paths, may_have_only_copies,
    remove_empty_directory, seal_archive, unseal_archive, wipe,
};
pub use download::{
    CheckScope, DOWNLOAD_OFFERS, DOWNLOAD_TOMBSTONES, DOWNLOADS, DayCount, DownloadInventory,
    DownloadOrigin, DownloadRecord, DownloadRecords, DownloadStat, InventoryFile, Output,
    OutputKind, SeriesContent, StoredPath, StreamBlock, Tombstone, TombstoneLocation,
    check_download_directory, check_mount_point, expects_collection, find_mount_point,
};
pub use encrypt::{add_passphrase, renew_master_key};
pub use error::{CatalogError, CollectionError, Error, ErrorKind, ExportError, PublicationError};
pub use event::{DownloadChange, DownloadEvent, Event, EventQueue, IndexProgress};
pub use export::{
    CopyProgress, CopyStage, Export, ExportPlan, ExportSummary, ImportSource, Manifest,
    ProgressListener,
};
pub use file_name::sanitize_path;
pub use jobs::JobQueue;
pub use library::{
    Acceptance, CollectionCause, CollectionOptions, CollectionState, CommandClient, CommandEffect,
    CommandListener, ContentReader, Disclosure, DisclosureKind, DownloadLookup, EntryState, Follow,
    ImportPlan, Library, LibraryBackup, LibraryEntry, LocalFile, Omission, OmissionPage,
    OmissionReason, OwnCollection, Page, Prefetch, Preview, PreviewFile, PreviewItem,
    PublicationStage, PublicationStatus, PublishOptions, PublishOutcome, RECORDING_EXTENSIONS,
    Share, ShareOptions, ShareRemoval, ShareRule, StreamHeader, Suspension, Totals, Visibility,
    build_stream_header, is_hidden, is_recording, isolate_tag_parsers, provision_shares,
    serve_tag_requests, state as library_state, write_scan_cache,
};
pub use link_text::{decode_link_text, encode_link_text};
pub use mirror::{
    FileCheck, MIRROR_PENDING_HIDES, MIRROR_PURGES, MirrorImporter, SourceFile, StagedFile,
    has_mirror,
};
pub use panic::install_panic_hook;
pub use publisher_key::{PublisherError, PublisherKey, SigningKey};
pub use regular_file::has_been_read;
pub use saved_download::SavedDownload;
pub use spool::Spool;
pub use store::Store;
pub use vesna_downloads::path_format;
pub use volatile_state::discard_volatile_state;
