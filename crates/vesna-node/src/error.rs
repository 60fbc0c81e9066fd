//! Why a command failed.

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
    /// Too many searches are running. Try again later.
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
