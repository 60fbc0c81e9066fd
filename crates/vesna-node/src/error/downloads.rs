//! The failures of commands about downloads.

use std::path::PathBuf;

use serde::Serialize;
use vesna_downloads::RequestError;

use super::{Cause, ErrorKind};

/// Why a download was not started or changed.
#[derive(Debug, Serialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
pub(crate) enum DownloadCommandError {
    #[error("{path:?} is the output path of another download")]
    OutputPathRequested { path: PathBuf },
    #[error("{path:?} already exists")]
    OutputPathExists { path: PathBuf },
    #[error("this node has no complete file with that hash")]
    FileNotHeld,
    #[error("a file has changed since the deletion was shown, so nothing was deleted")]
    DeletionChanged,
}

impl Cause for DownloadCommandError {
    fn kind(&self) -> ErrorKind {
        match self {
            Self::OutputPathRequested { .. }
            | Self::OutputPathExists { .. }
            | Self::DeletionChanged => ErrorKind::Conflict,
            Self::FileNotHeld => ErrorKind::NotFound,
        }
    }
}

impl Cause for RequestError {
    fn kind(&self) -> ErrorKind {
        match self {
            Self::TooManyDownloads { .. } => ErrorKind::Busy,
            Self::RetractedFile { .. } => ErrorKind::Conflict,
            Self::UnknownDownload { .. } | Self::UnknownMember { .. } => ErrorKind::NotFound,
        }
    }
}
