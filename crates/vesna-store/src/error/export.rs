//! Why a collection is not exported or imported.

use std::path::PathBuf;

use serde::Serialize;

use crate::ErrorKind;

/// Why a collection is not exported or imported.
#[derive(Debug, Serialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
#[expect(missing_docs, reason = "the messages describe the variants")]
pub enum ExportError {
    #[error("this node has no files of that collection; download them first")]
    NothingToExport,
    #[error("only a signed collection can be exported")]
    ExportUnsigned,
    #[error("{path:?} needs {missing_mb} MB more free space; nothing was written")]
    ExportTooLarge { path: PathBuf, missing_mb: u64 },
    #[error("{path:?} is damaged, edited or unreadable, so the export lacks it")]
    ExportSourceChanged { path: PathBuf },
    #[error(
        "{name:?} was withdrawn during the export, which has stopped; the disk may have its name or a copy, so delete the export there and repeat it"
    )]
    ExportWithdrawn { name: String },
    #[error("{path:?} has a newer edition than this node; import it first")]
    ExportIsNewer { path: PathBuf },
    #[error("neither {path:?} nor a directory in it has an exported collection")]
    ExportNotFound { path: PathBuf },
    #[error("there are several exported collections; import each by its directory: {paths}")]
    SeveralExports { paths: String },
    #[error("{path:?} is damaged or forged, so nothing was imported")]
    ExportDamaged { path: PathBuf },
    #[error("{path:?} is missing, so nothing was imported; repeat the export to complete it")]
    ExportIncomplete { path: PathBuf },
    #[error(
        "this edition of {title:?} is replaced by a newer one, and may have retracted files; \
         nothing was imported"
    )]
    ExportSuperseded { title: String },
    #[error(
        "the key that has signed {title:?} is revoked or replaced, so anyone may have signed it"
    )]
    ExportKeyRetired { title: String },
    #[error("{path:?} was not imported; check both disks, and repeat the import")]
    ImportInterrupted { path: PathBuf },
}

impl ExportError {
    pub(crate) fn kind(&self) -> ErrorKind {
        match self {
            Self::NothingToExport | Self::ExportNotFound { .. } => ErrorKind::NotFound,
            Self::ExportTooLarge { .. } => ErrorKind::DiskFull,
            Self::ExportSourceChanged { .. } | Self::ImportInterrupted { .. } => ErrorKind::Io,
            Self::ExportIsNewer { .. }
            | Self::ExportWithdrawn { .. }
            | Self::ExportSuperseded { .. }
            | Self::ExportKeyRetired { .. } => ErrorKind::Conflict,
            Self::ExportUnsigned
            | Self::SeveralExports { .. }
            | Self::ExportDamaged { .. }
            | Self::ExportIncomplete { .. } => ErrorKind::InvalidInput,
        }
    }
}
