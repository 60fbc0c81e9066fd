//! Why a command failed.
//!
//! Each feature lists its failures in an enum that implements [`Cause`], and `?` converts them
//! into an [`Error`]. The variant's name and fields let the page state the cause in the user's
//! language: a test of the page requires the message `error.REASON` for every variant.

pub(crate) mod catalogs;
pub(crate) mod deposits;
pub(crate) mod downloads;
pub(crate) mod friends;
pub(crate) mod search;
pub(crate) mod system;

use std::fmt::Display;
use std::path::Path;

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use self::system::{FileError, SystemError};

/// Why a command failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    /// The class of the failure.
    pub kind: ErrorKind,
    /// The cause, as a stable identifier such as `friend_name_taken`.
    pub reason: String,
    /// The values that `message` names.
    pub parameters: Map<String, Value>,
    /// The cause, as one line of English. It may name a path or a friend, so it is for the user
    /// and not for the log.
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

/// An enum of failures, with `#[serde(tag = "reason", rename_all = "snake_case")]`.
///
/// A variant's name is the [`Error::reason`], and its named fields are the [`Error::parameters`].
pub trait Cause: Serialize + Display {
    /// Returns the class of the failure.
    fn kind(&self) -> ErrorKind;
}

impl Error {
    pub(crate) fn stopped() -> Self {
        SystemError::Stopped.into()
    }

    fn new(kind: ErrorKind, cause: &impl Serialize, message: String) -> Self {
        // Serialization fails for a path that is not valid Unicode. The message still names it.
        let mut parameters = match serde_json::to_value(cause) {
            Ok(Value::Object(fields)) => fields,
            _ => Map::new(),
        };
        let reason = match parameters.remove("reason") {
            Some(Value::String(reason)) => reason,
            _ => "unknown".to_owned(),
        };
        Self { kind, reason, parameters, message }
    }
}

impl<T: Cause> From<T> for Error {
    fn from(cause: T) -> Self {
        Self::new(cause.kind(), &cause, cause.to_string())
    }
}

impl From<vesna_store::Error> for Error {
    fn from(error: vesna_store::Error) -> Self {
        Self::from(&error)
    }
}

impl From<&vesna_store::Error> for Error {
    fn from(error: &vesna_store::Error) -> Self {
        use vesna_store::ErrorKind as StoreKind;
        let kind = match error.kind() {
            StoreKind::InvalidInput => ErrorKind::InvalidInput,
            StoreKind::NotFound => ErrorKind::NotFound,
            StoreKind::Conflict => ErrorKind::Conflict,
            StoreKind::Passphrase => ErrorKind::Passphrase,
            StoreKind::DiskFull | StoreKind::Corrupt | StoreKind::Io => ErrorKind::Io,
        };
        match error {
            vesna_store::Error::Io { path, cause, .. } => {
                Self::new(kind, &FileError::new(path, cause), error.to_string())
            }
            _ => Self::new(kind, error, error.to_string()),
        }
    }
}

/// Refuses a `path` that cannot be stored, or that depends on the node's working directory.
pub(crate) fn check_path(path: &Path, parameter_name: &'static str) -> Result<(), Error> {
    check_absolute_path(path, parameter_name)?;
    let text = path.display().to_string();
    match path.to_str() {
        Some(_) => Ok(()),
        None => Err(SystemError::PathNotUnicode { parameter_name, path: text }.into()),
    }
}

/// Like [`check_path`], for a `path` that is not stored as text.
pub(crate) fn check_absolute_path(path: &Path, parameter_name: &'static str) -> Result<(), Error> {
    let text = path.display().to_string();
    if path.is_absolute() {
        Ok(())
    } else {
        Err(SystemError::PathNotAbsolute { parameter_name, path: text }.into())
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use serde_json::json;

    use super::*;

    #[test]
    fn variant_is_the_reason_and_its_fields_are_the_parameters() {
        let error = Error::from(friends::FriendError::FriendNameTaken { name: "Анна".into() });
        assert_eq!((error.kind, error.reason.as_str()), (ErrorKind::Conflict, "friend_name_taken"));
        assert_eq!(Value::from(error.parameters), json!({ "name": "Анна" }));
        assert_eq!(error.message, "there is already a friend named \"Анна\"");
    }

    #[test]
    fn store_io_error_is_reported_by_its_cause() {
        let cause = io::ErrorKind::StorageFull.into();
        let error =
            Error::from(vesna_store::Error::Io { action: "write", path: "/a".into(), cause });
        assert_eq!(error.reason, "disk_full");
        assert_eq!(Value::from(error.parameters), json!({ "path": "/a" }));
    }
}
