//! The failures of commands about downloads.

use std::path::PathBuf;

use serde::Serialize;

use super::{Cause, ErrorKind};

/// Why a download was not started or changed.
#[derive(Debug, Serialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
pub(crate) enum DownloadCommandError {
    #[error("{max_count} downloads are unfinished; remove some")]
    TooManyDownloads { max_count: usize },
    #[error("{path:?} is the output path of another download")]
    OutputPathRequested { path: PathBuf },
    #[error("{path:?} already exists")]
    OutputPathExists { path: PathBuf },
    #[error("there is no download with ID {id}")]
    UnknownDownload { id: u64 },
    #[error("this node has no complete file with that hash")]
    FileNotHeld,
}

impl Cause for DownloadCommandError {
    fn kind(&self) -> ErrorKind {
        match self {
            Self::TooManyDownloads { .. } => ErrorKind::Busy,
            Self::OutputPathRequested { .. } | Self::OutputPathExists { .. } => ErrorKind::Conflict,
            Self::UnknownDownload { .. } | Self::FileNotHeld => ErrorKind::NotFound,
        }
    }
}
