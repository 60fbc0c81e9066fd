//! Why an operation failed.

mod catalog;
mod collection;
mod export;
mod publication;

use std::io;
use std::path::{Path, PathBuf};

use serde::Serialize;

pub use self::catalog::CatalogError;
pub use self::collection::CollectionError;
pub use self::export::ExportError;
pub use self::publication::PublicationError;
use crate::PublisherError;

/// Why an operation failed. The message names a path, so it is for the user and not for the log.
#[derive(Debug, Serialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
#[expect(missing_docs, reason = "the messages describe the variants")]
pub enum Error {
    #[error("{path:?} has no identity; create one with `vesna init`")]
    NotInitialized { path: PathBuf },
    #[error("{path:?} already has an identity")]
    Exists { path: PathBuf },
    #[error(
        "{path:?} has a node's data but not its identity.vesna; put that file back, use another directory, or destroy the data with `vesna wipe`"
    )]
    DataWithoutIdentity { path: PathBuf },
    #[error(
        "{path:?} has both state.vesna and an earlier release's files, as after a copy over it; to import those files, move state.vesna and state.required.vesna away; to keep state.vesna, move these away: {file_names}"
    )]
    MixedReleases { path: PathBuf, file_names: String },
    #[error("{path:?} is in use by a running node")]
    Locked { path: PathBuf },
    #[error("the data is encrypted and needs its passphrase")]
    PassphraseRequired,
    #[error("the passphrase is wrong")]
    WrongPassphrase,
    #[error("{path:?} is not encrypted; give no passphrase, or add one with `vesna passphrase`")]
    NotEncrypted { path: PathBuf },
    #[error("the passphrase is empty")]
    EmptyPassphrase,
    #[error("{path:?} is missing; restore it, or delete {marker_path:?} to go on without it")]
    Missing { path: PathBuf, marker_path: PathBuf },
    #[error("{path:?} has format version {version}, which needs a newer version of Vesna")]
    UnsupportedVersion { path: PathBuf, version: u8 },
    #[error("{path:?} is damaged")]
    Damaged { path: PathBuf },
    #[error("{path:?} cannot be shared: it is part of a node's data directory")]
    ShareInDataDirectory { path: PathBuf },
    #[error(
        "{path:?} cannot be shared: it is your home directory, or contains it; share the directory with your recordings"
    )]
    ShareContainsHome { path: PathBuf },
    #[error("{path:?} cannot be shared: it is in a recycle bin")]
    ShareInRecycleBin { path: PathBuf },
    #[error("{path:?} cannot be shared: its path is not valid Unicode")]
    ShareNotUnicode { path: PathBuf },
    #[error("{path:?} cannot be shared: it is neither a directory nor a regular file")]
    ShareIsSpecialFile { path: PathBuf },
    #[error("{path:?} cannot be shared: it is a hidden file")]
    ShareIsHidden { path: PathBuf },
    #[error("{path:?} cannot be shared: it is a temporary file or an unfinished download")]
    ShareIsPartial { path: PathBuf },
    #[error("{path:?} cannot be shared: it is larger than 64 GiB")]
    ShareTooLarge { path: PathBuf },
    #[error("{path:?} cannot be left out: it is not a file or a directory inside the share")]
    ExclusionNotInShare { path: PathBuf },
    #[error("{path:?} cannot be included: it is not a file or a directory of the share")]
    InclusionNotInShare { path: PathBuf },
    #[error("the preview is no longer the last one, or its path was withdrawn; look at it again")]
    PreviewExpired,
    #[error(
        "the share {path:?} hides its directory names and has lost files, so a new directory may have those names; share that directory with --no-directory-names or --directory-names, accept it after a preview, or `vesna share remove` the old path to withdraw its files"
    )]
    UnnamedShareMissing { path: PathBuf },
    #[error("a withdrawal has interrupted the command; repeat it")]
    Preempted,
    #[error("{path:?} is not shared")]
    NotShared { path: PathBuf },
    #[error("{path:?} is not a directory in a share; share it first")]
    CollectionNotInShare { path: PathBuf },
    #[error("{path:?} is still being indexed; try again when that is done")]
    ShareIsIndexing { path: PathBuf },
    #[error(
        "a collection of {path:?} would name its subdirectories, which its share does not send; allow that with `vesna share add SHARE --directory-names`"
    )]
    CollectionNeedsDirectoryNames { path: PathBuf },
    #[error("{path:?} has no collection")]
    NoCollection { path: PathBuf },
    #[error("the signed collection of {path:?} has this title, and so this link; choose another")]
    CollectionTitleTaken { path: PathBuf },
    #[error(
        "another title would end the stable link of {title:?}; if that is intended, remove the \
         collection first"
    )]
    CollectionTitleChanged { title: String },
    #[error(
        "this directory had the collection {title:?}, until its files were withdrawn; give \
         that title with --title to continue it, or remove the collection first"
    )]
    CollectionFilesChanged { title: String },
    #[error(
        "the title {title:?} has a directory name that its share does not send; give a title with \
         --title"
    )]
    CollectionNeedsTitle { title: String },
    #[error("{path:?} already exists and has other content")]
    DestinationExists { path: PathBuf },
    #[error("{path:?} holds the node's keys and other state; choose another directory")]
    SavingAmongKeys { path: PathBuf },
    #[error("{path:?} holds a collection and no other download; choose another directory")]
    SavingInCollection { path: PathBuf },
    #[error(
        "{path:?} has changed since it was downloaded, so it was not deleted; --force deletes it"
    )]
    DownloadChanged { path: PathBuf },
    #[error(
        "{path:?} may be your own file and not the download, so it was not deleted; check it, and confirm with --force"
    )]
    DownloadOriginUnknown { path: PathBuf },
    #[error(
        "{path:?} was not deleted, because its disk or directory is absent; connect it, or erase only the records with --force"
    )]
    DownloadDiskAbsent { path: PathBuf },
    #[error("the disk at {path:?} is absent; connect it, and resume the download")]
    OutputDiskAbsent { path: PathBuf },
    #[error("the stored data does not match the hash")]
    ContentMismatch,
    #[error("cannot {action} {path:?}: {cause}")]
    #[serde(skip)] // The node reports it by the kind of `cause`.
    Io { action: &'static str, path: PathBuf, cause: io::Error },
    #[error(transparent)]
    #[serde(untagged)]
    Catalog(#[from] CatalogError),
    #[error(transparent)]
    #[serde(untagged)]
    Collection(#[from] CollectionError),
    #[error(transparent)]
    #[serde(untagged)]
    Export(#[from] ExportError),
    #[error(transparent)]
    #[serde(untagged)]
    Publication(#[from] PublicationError),
    #[error(transparent)]
    #[serde(untagged)]
    Publisher(#[from] PublisherError),
}

/// The class of an [`Error`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorKind {
    /// The path cannot be used for this purpose.
    InvalidInput,
    /// The path, the share or the identity does not exist.
    NotFound,
    /// The path exists or is in use.
    Conflict,
    /// The passphrase is absent or wrong.
    Passphrase,
    /// The disk or the user's quota is full. Nothing is lost, and the operation can be repeated.
    DiskFull,
    /// A download changed on disk after it was verified. Recover it, and fetch the rest again.
    Corrupt,
    /// Any other failure of the disk or of a stored file.
    Io,
}

impl Error {
    /// Returns the class of the failure.
    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::NotEncrypted { .. }
            | Self::EmptyPassphrase
            | Self::ShareInDataDirectory { .. }
            | Self::ShareContainsHome { .. }
            | Self::ShareInRecycleBin { .. }
            | Self::ShareNotUnicode { .. }
            | Self::ShareIsSpecialFile { .. }
            | Self::ShareIsHidden { .. }
            | Self::ShareIsPartial { .. }
            | Self::ShareTooLarge { .. }
            | Self::ExclusionNotInShare { .. }
            | Self::InclusionNotInShare { .. }
            | Self::CollectionNotInShare { .. }
            | Self::CollectionNeedsDirectoryNames { .. }
            | Self::CollectionNeedsTitle { .. }
            | Self::SavingAmongKeys { .. }
            | Self::SavingInCollection { .. }
            | Self::Collection(_) => ErrorKind::InvalidInput,
            Self::NotInitialized { .. } | Self::NotShared { .. } | Self::NoCollection { .. } => {
                ErrorKind::NotFound
            }
            Self::Exists { .. }
            | Self::DataWithoutIdentity { .. }
            | Self::MixedReleases { .. }
            | Self::Locked { .. }
            | Self::PreviewExpired
            | Self::UnnamedShareMissing { .. }
            | Self::Preempted
            | Self::ShareIsIndexing { .. }
            | Self::CollectionTitleTaken { .. }
            | Self::CollectionTitleChanged { .. }
            | Self::CollectionFilesChanged { .. }
            | Self::DestinationExists { .. }
            | Self::DownloadChanged { .. }
            | Self::DownloadOriginUnknown { .. }
            | Self::OutputDiskAbsent { .. }
            | Self::DownloadDiskAbsent { .. } => ErrorKind::Conflict,
            Self::PassphraseRequired | Self::WrongPassphrase => ErrorKind::Passphrase,
            Self::Publisher(error) => error.kind(),
            Self::Catalog(error) => error.kind(),
            Self::Export(error) => error.kind(),
            Self::Publication(error) => error.kind(),
            Self::ContentMismatch => ErrorKind::Corrupt,
            Self::Io { cause, .. } if is_disk_full(cause) => ErrorKind::DiskFull,
            Self::Io { cause, .. } if cause.kind() == io::ErrorKind::NotFound => {
                ErrorKind::NotFound
            }
            Self::Io { .. }
            | Self::Missing { .. }
            | Self::UnsupportedVersion { .. }
            | Self::Damaged { .. } => ErrorKind::Io,
        }
    }
}

impl PublisherError {
    fn kind(&self) -> ErrorKind {
        match self {
            Self::UnknownPublisher { .. } | Self::NoPublishingKey | Self::NotFollowed => {
                ErrorKind::NotFound
            }
            Self::PublisherExists { .. }
            | Self::PublishingKeyExists
            | Self::KeyNotExported
            | Self::TooManyRedirects
            | Self::KeyRevoked { .. }
            | Self::KeyRedirected { .. } => ErrorKind::Conflict,
            Self::InvalidPublisherKey
            | Self::MistypedPublisherKey
            | Self::InvalidPublisherName { .. }
            | Self::InvalidKeyFile
            | Self::InvalidRevocation
            | Self::TooManyFollows { .. } => ErrorKind::InvalidInput,
        }
    }
}

pub(crate) fn is_disk_full(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}

/// Conversions of an [`io::Result`].
pub(crate) trait IoResultExt<T> {
    /// Adds the verb and the path of the failed operation.
    fn add_context(self, action: &'static str, path: &Path) -> Result<T, Error>;

    /// Turns the absence of the file into `None`.
    fn allow_missing(self) -> io::Result<Option<T>>;
}

impl<T> IoResultExt<T> for io::Result<T> {
    fn add_context(self, action: &'static str, path: &Path) -> Result<T, Error> {
        self.map_err(|cause| Error::Io { action, path: path.to_owned(), cause })
    }

    fn allow_missing(self) -> io::Result<Option<T>> {
        match self {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.map(Some),
        }
    }
}

/// Returns whether `error` shows that a stored file is lost, and not only unreadable for now.
pub(crate) fn is_damage(error: &io::Error) -> bool {
    use io::ErrorKind::{InvalidData, NotFound, UnexpectedEof};
    matches!(error.kind(), InvalidData | NotFound | UnexpectedEof)
}
