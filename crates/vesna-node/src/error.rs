//! Why a command failed.

use std::path::Path;

use serde::{Deserialize, Serialize};

/// Why a command failed: a class for programs, and one line for the user that names the cause.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    /// The class of the failure.
    pub kind: ErrorKind,
    /// The cause. It may name a path or a friend, so it is for the user and not for the log.
    pub message: String,
}

/// The class of an [`Error`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorKind {
    /// An argument is malformed, expired or beyond a limit.
    InvalidInput,
    /// The friend, share, download or data directory does not exist.
    NotFound,
    /// The name, path or data directory exists or is in use.
    Conflict,
    /// The data directory is encrypted, and the passphrase is absent or wrong.
    Passphrase,
    /// Too many searches or downloads are running. Try again later.
    Busy,
    /// The disk or the socket failed.
    Io,
    /// The node has stopped.
    Stopped,
}

impl Error {
    pub(crate) fn new(kind: ErrorKind, message: impl ToString) -> Self {
        Self { kind, message: message.to_string() }
    }

    pub(crate) fn stopped() -> Self {
        Self::new(ErrorKind::Stopped, "the node has stopped")
    }
}

impl From<vesna_store::Error> for Error {
    fn from(error: vesna_store::Error) -> Self {
        use vesna_store::ErrorKind as StoreKind;
        let kind = match error.kind() {
            StoreKind::InvalidInput => ErrorKind::InvalidInput,
            StoreKind::NotFound => ErrorKind::NotFound,
            StoreKind::Conflict => ErrorKind::Conflict,
            StoreKind::Passphrase => ErrorKind::Passphrase,
            StoreKind::DiskFull | StoreKind::Corrupt | StoreKind::Io => ErrorKind::Io,
        };
        Self::new(kind, error)
    }
}

/// Refuses a `path` that cannot be stored, or that depends on the node's working directory.
pub(crate) fn check_path(path: &Path, parameter_name: &str) -> Result<(), Error> {
    let requirement = match (path.is_absolute(), path.to_str()) {
        (true, Some(_)) => return Ok(()),
        (false, _) => "an absolute path",
        (_, None) => "valid Unicode",
    };
    let message = format!("the {parameter_name} {path:?} is not {requirement}");
    Err(Error::new(ErrorKind::InvalidInput, message))
}
