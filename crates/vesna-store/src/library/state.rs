//! The library's tables in the state database. Only `library::transaction` changes them.

use std::num::NonZeroU32;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use vesna_proto::ContentHash;

pub use super::keyed_hash::{HashKey, KeyedHash};
use crate::{PublisherKey, Table};

/// The key of all keyed hashes in the other tables.
pub const KEY: Table<(), HashKey> = Table::new("library_key");

/// The keys of the other libraries whose restrictions a restore has added to the same tables.
pub const FORMER_KEYS: Table<HashKey, ()> = Table::new("former_library_keys");

/// The shares, by [`ShareRule::id`].
pub const SHARES: Table<u32, ShareRule> = Table::new("shares");

/// The accepted files, by their canonical paths.
pub const ENTRIES: Table<EntryPath, AcceptedFile> = Table::new("entries");

/// The paths at and below which nothing is offered, except in a share with a longer path.
pub const WITHDRAWN_PATHS: Table<KeyedHash, ()> = Table::new("withdrawn_paths");

/// The contents that no share offers.
pub const EXCLUSIONS: Table<KeyedHash, Exclusion> = Table::new("exclusions");

/// The withdrawn paths with files whose contents are not excluded yet, since they are still being read.
pub const UNREAD_WITHDRAWALS: Table<EntryPath, ()> = Table::new("unread_withdrawals");

/// The directories below which no directory is named. They outlast their shares.
pub const UNNAMED_DIRECTORIES: Table<KeyedHash, ()> = Table::new("unnamed_directories");

/// The contents that edits have replaced in an inner share with hidden names, with its ID.
pub const REPLACED_CONTENTS: Table<KeyedHash, u32> = Table::new("replaced_contents");

/// The paths that have no entry, and yet are not new, and the identifiers of the withdrawn files and
/// directories, which are not new under another path either.
pub const KNOWN_PATHS: Table<KeyedHash, KnownPath> = Table::new("known_paths");

/// The renamed directories that have entries at their old paths.
pub const DIRECTORY_MOVES: Table<(), Vec<DirectoryMove>> = Table::new("directory_moves");

/// The files that `publish` has named.
pub const PUBLICATIONS: Table<(), Vec<Publication>> = Table::new("publications");

/// The flagged metadata values that `publish` has accepted, by the directory of their programme.
pub const ACCEPTED_VALUES: Table<KeyedHash, Vec<KeyedHash>> = Table::new("accepted_values");

/// The tables of a backup. They name no file and offer none, so a restore undoes no withdrawal.
pub const BACKUP_TABLES: [&str; 5] = [
    KEY.name(),
    FORMER_KEYS.name(),
    WITHDRAWN_PATHS.name(),
    EXCLUSIONS.name(),
    UNNAMED_DIRECTORIES.name(),
];

/// A shared directory or file, and its options.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShareRule {
    /// Greater than that of each share that was added before.
    pub id: u32,
    /// The canonical path, which is valid Unicode.
    pub path: PathBuf,
    /// Whether the user named one file. A directory that replaces it is not shared.
    pub is_file: bool,
    /// Whether a command on a directory accepts files that are not recordings.
    pub all_files: bool,
    /// Whether the names of the directories below the share are sent.
    pub directory_names: bool,
    /// Whether new recordings are accepted without a command.
    pub is_auto: bool,
    /// Tells `--auto` the directory that was last shared from another one at its path, such as
    /// another disk. It is absent where the file system has no lasting identifiers.
    #[serde(default)]
    pub directory_id: Option<u64>,
    /// Where its disk was mounted when it was shared. While that holds, an absent path is deleted.
    #[serde(default, with = "crate::path_format::optional")]
    pub mount_point: Option<PathBuf>,
    /// The creation time of that disk's root, in nanoseconds since 1970, which tells it from another
    /// disk at `mount_point`. It is absent where the file system has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub disk_id: Option<u64>,
    /// Whether it hides its directory names, and has accepted files in place of those that may have
    /// moved elsewhere with those names. Only its removal or `--directory-names` ends that.
    #[serde(default)]
    pub was_replaced: bool,
}

/// A directory that is gone, and the one in which files of it have appeared.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DirectoryMove {
    /// The canonical path that it had.
    #[serde(with = "crate::path_format")]
    pub old_path: PathBuf,
    /// The canonical path that it has.
    #[serde(with = "crate::path_format")]
    pub new_path: PathBuf,
}

/// The key of an [`AcceptedFile`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryPath(#[serde(with = "crate::path_format")] pub PathBuf);

/// What a command has accepted at one path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AcceptedFile {
    /// The content.
    pub hash: ContentHash,
    /// Its size, in bytes.
    pub size: u64,
    /// Another content with this modification time and size is damage, and not an edit.
    pub modified_ns: u64,
    /// How many of the directories above the file are part of its description.
    pub directory_depth: u16,
    /// Whether the file was on a disk that is mounted inside its share.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_on_inner_disk: bool,
    /// Identifies the file's directory under any later name. It is absent where the file system has
    /// no lasting identifiers, and in the entries of release 0.3.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub directory_id: Option<NonZeroU32>,
}

/// A file that is to be accepted, and listed in a signed collection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Publication {
    /// Its canonical path.
    #[serde(with = "crate::path_format")]
    pub path: PathBuf,
    /// Its content. No other one is published.
    pub hash: ContentHash,
    /// The directory of the collection.
    #[serde(with = "crate::path_format")]
    pub directory: PathBuf,
    /// The title of the collection.
    pub title: String,
    /// The key in the link that the command has confirmed. Earlier releases did not store it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub key: Option<PublisherKey>,
    /// Whether the collection is made for it. Otherwise the collection's removal cancels it.
    pub is_new: bool,
    /// When it becomes public, in seconds since the Unix epoch.
    pub unix_s: u64,
    /// Whether the user has given `unix_s`. If not, a custodian follows its schedule.
    pub has_time: bool,
    /// Whether this node's clock is past `unix_s`, and its friends' have been. Until then, no other
    /// command accepts the path or the content.
    pub is_due: bool,
    /// Whether an edition with the file is signed.
    pub is_signed: bool,
    /// Whether it is from a backup. It may have been cancelled since, so it only blocks its file.
    #[serde(default)]
    pub is_restored: bool,
}

/// Why a content is not offered.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exclusion {
    /// The withdrawals that cover it, by their paths. It ends when commands have named each of
    /// those, or a file with the content. If it is empty and `is_replaced` is not set, the content
    /// has only left with its share, and any command accepts it.
    pub paths: Vec<KeyedHash>,
    /// Whether a correction has replaced it. That ends only when a command names a file with it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_replaced: bool,
    /// The content's size, by which a preview selects the files that it hashes.
    pub size: Option<KeyedHash>,
    /// Whether the user has chosen, after the last withdrawal, that own catalogs go on listing it.
    #[serde(default)]
    pub is_kept_listed: bool,
    /// The content that has replaced it. A withdrawal of that questions `is_kept_listed` again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub successor: Option<KeyedHash>,
    /// Whether the user has last set `is_kept_listed` while a later version was withdrawn.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_kept_without_successor: bool,
    /// The number of the transaction that last added to it, or 0 if that was in an earlier run.
    #[serde(skip)]
    pub serial: u64,
}

impl Exclusion {
    /// Returns the exclusion that restricts whatever `self` or `other` does.
    pub(super) fn merge(mut self, other: &Self) -> Self {
        self.paths.extend(&other.paths);
        self.paths.sort_unstable();
        self.paths.dedup();
        Self {
            paths: self.paths,
            is_replaced: self.is_replaced || other.is_replaced,
            size: self.size.or(other.size),
            is_kept_listed: self.is_kept_listed && other.is_kept_listed,
            successor: self.successor.or(other.successor),
            is_kept_without_successor: self.is_kept_without_successor
                && other.is_kept_without_successor,
            serial: self.serial.max(other.serial),
        }
    }

    /// Returns whether a command on a directory skips the content, and its copies are not offered.
    pub(super) fn covers_copies(&self) -> bool {
        self.is_replaced || !self.paths.is_empty()
    }

    /// Returns whether more than a correction has ended the content. Otherwise it stays in the last
    /// edition until the next one retracts it, and a custodian keeps it and obeys its pin.
    pub(super) fn is_withdrawal(&self) -> bool {
        !self.is_replaced || !self.paths.is_empty()
    }
}

/// A path that `--auto` has declined, or whose entry was withdrawn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownPath {
    /// The content of the withdrawn entry, which needs no second review.
    pub accepted_content: Option<KeyedHash>,
}
