//! The failures of the commands on the mirror and on catalogs.

use serde::Serialize;

use super::{Cause, ErrorKind};
use crate::{ContentHash, StableLink};

#[derive(Debug, Serialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
pub(crate) enum CatalogCommandError {
    #[error("the link is not that of a catalog; ask the archive for the link that mirrors follow")]
    NotACatalog,
    #[error("the mirror is still starting or reading its catalog; try again later")]
    MirrorNotReady,
    #[error(
        "the mirror is off or has no catalog; run `vesna mirror quota GB` and `vesna mirror follow LINK`, and wait until the catalog is found"
    )]
    MirrorHasNoCatalog,
    #[error("an import is running; wait for it, or end it with `vesna mirror import --cancel`")]
    MirrorImportRunning,
    #[error("cannot read the directory {path:?}: {cause}")]
    MirrorImportUnreadable { path: String, cause: String },
    #[error(
        "your key has signed a newer edition of this catalog than this node has; run `vesna catalog restore {link}`"
    )]
    CatalogExistsElsewhere { link: StableLink },
    #[error(
        "no entry is online, so a newer edition of the catalog cannot be ruled out; repeat the command when one is"
    )]
    CatalogOffline,
    #[error(
        "this data directory was restored or copied, and no mirror or custodian has confirmed that its catalog is the newest; repeat the command when one is online, or go on from this edition with `vesna catalog restore {link}`"
    )]
    CatalogUnconfirmed { link: StableLink },
    #[error(
        "this node has lost the list of your deposit, which may have a newer edition of the catalog; repeat the command when your custodian is online"
    )]
    CatalogDepositUnknown,
    #[error("no reachable node offers {hash}, so its name and size are unknown")]
    CatalogFileNotFound { hash: ContentHash },
    #[error(
        "the holders of {hash} give different names or sizes; add its search result with --files"
    )]
    CatalogFileAmbiguous { hash: ContentHash },
}

impl Cause for CatalogCommandError {
    fn kind(&self) -> ErrorKind {
        match self {
            Self::NotACatalog | Self::MirrorImportUnreadable { .. } => ErrorKind::InvalidInput,
            Self::MirrorNotReady | Self::CatalogOffline | Self::CatalogDepositUnknown => {
                ErrorKind::Busy
            }
            Self::MirrorHasNoCatalog
            | Self::MirrorImportRunning
            | Self::CatalogExistsElsewhere { .. }
            | Self::CatalogUnconfirmed { .. }
            | Self::CatalogFileAmbiguous { .. } => ErrorKind::Conflict,
            Self::CatalogFileNotFound { .. } => ErrorKind::NotFound,
        }
    }
}
