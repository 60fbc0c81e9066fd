//! Why a catalog cannot be changed or mirrored.

use std::path::PathBuf;

use serde::Serialize;
use vesna_proto::ContentHash;

use crate::ErrorKind;

/// Why a catalog cannot be changed or mirrored.
#[derive(Debug, Serialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
#[expect(missing_docs, reason = "the messages describe the variants")]
pub enum CatalogError {
    #[error("you maintain no such catalog; `vesna catalog create` starts one")]
    CatalogUnknown,
    #[error("you maintain {count} catalogs; name one with --catalog")]
    CatalogAmbiguous { count: usize },
    #[error("you have signed a collection as {title:?}; give the catalog another title")]
    CatalogTitleTaken { title: String },
    #[error("a part of the catalog is missing here; `vesna catalog restore LINK` fetches it")]
    CatalogIncomplete,
    #[error(
        "{count} of the catalog's shards were not found; repeat the command later, or give up their files with --drop-missing"
    )]
    CatalogShardsNotFound { count: usize },
    #[error("a catalog was changed while the restore fetched its shards; repeat the restore")]
    CatalogChangedDuringRestore,
    #[error(
        "the file {hash} was withdrawn or replaced meanwhile; repeat the command, which skips it"
    )]
    CatalogFileExcluded { hash: ContentHash },
    #[error("the catalog is damaged, or needs a newer version of Vesna")]
    CatalogMalformed,
    #[error("the file {hash} has no name, or an impossible size")]
    CatalogInvalidFile { hash: ContentHash },
    #[error(
        "the catalog would list {total_size} bytes, and its planned size is {planned_bytes}; check the claimed sizes, or raise it with `vesna catalog create TITLE --planned-gb GB`"
    )]
    CatalogOverPlannedSize { total_size: u64, planned_bytes: u64 },
    #[error("the entry {hash} has changed since it was shown; repeat `vesna catalog review`")]
    CatalogEntryNotOutdated { hash: ContentHash },
    #[error("the catalog does not list the file {hash}")]
    CatalogLacksFile { hash: ContentHash },
    #[error(
        "{path:?} is missing or damaged; restore it, or give up the copies by emptying the directory `mirror` beside it"
    )]
    MirrorKeyLost { path: PathBuf },
    #[error("at most {max_count} catalogs can be saved; `vesna browse LINK --remove` removes one")]
    TooManySavedCatalogs { max_count: usize },
    #[error("this catalog is neither saved nor suggested; `vesna browse` lists those")]
    CatalogNotSaved,
}

impl CatalogError {
    pub(crate) fn kind(&self) -> ErrorKind {
        match self {
            Self::CatalogUnknown
            | Self::CatalogNotSaved
            | Self::CatalogEntryNotOutdated { .. }
            | Self::CatalogShardsNotFound { .. }
            | Self::CatalogLacksFile { .. } => ErrorKind::NotFound,
            Self::CatalogTitleTaken { .. }
            | Self::CatalogIncomplete
            | Self::CatalogFileExcluded { .. }
            | Self::CatalogChangedDuringRestore
            | Self::MirrorKeyLost { .. }
            | Self::CatalogOverPlannedSize { .. } => ErrorKind::Conflict,
            _ => ErrorKind::InvalidInput,
        }
    }
}
