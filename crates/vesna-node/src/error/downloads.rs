//! The failures of commands about downloads.

use std::path::PathBuf;

use serde::Serialize;
use vesna_downloads::RequestError;
use vesna_proto::StallReason;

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
    #[error("this node has no intact file and no download with that hash")]
    StreamAbsent,
    #[error("download {id} is paused or has failed, and lacks this part of the file")]
    StreamStopped { id: u64 },
    #[error("this part of the file has not arrived within {timeout_s} s: {stall}")]
    StreamStalled { timeout_s: u64, stall: StallReason },
}

impl Cause for DownloadCommandError {
    fn kind(&self) -> ErrorKind {
        match self {
            Self::OutputPathRequested { .. }
            | Self::OutputPathExists { .. }
            | Self::StreamStopped { .. }
            | Self::DeletionChanged => ErrorKind::Conflict,
            Self::FileNotHeld | Self::StreamAbsent | Self::StreamStalled { .. } => {
                ErrorKind::NotFound
            }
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
