//! The failures of commands about deposits.

use serde::Serialize;
use vesna_proto::ContentHash;

use super::{Cause, ErrorKind};

/// Why a deposit was not changed.
#[derive(Debug, Serialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
pub(crate) enum DepositError {
    #[error(
        "{name:?} is not an entry that you have verified or chosen, and a custodian can see your \
         whole library; if you trust this friend, run `vesna entry add` first"
    )]
    CustodianNotEntry { name: String },
    #[error("this node has no custodian; ask an entry with `vesna deposit request`")]
    NoCustodian,
    #[error("the custodian is offline or takes no files now; see `vesna deposit status`")]
    CustodianUnavailable,
    #[error("a release needs a time of day from 00:00 to 23:59, and at least one file")]
    InvalidSchedule,
    #[error(
        "the custodian would delete files that are missing from your library ({count}); put them \
         back, or give them up with `vesna deposit withdraw --missing`"
    )]
    DepositHasMissingFiles { count: usize },
    #[error(
        "this node has lost the list of your deposit, so the custodian might delete the only copies \
         of files; wait until it connects and has its disk, or give them up with \
         `vesna deposit withdraw --missing`"
    )]
    DepositListLost,
    #[error(
        "nothing was removed, and the custodian may still serve {path:?}: this node has lost the \
         list of your deposit; repeat the command when `vesna deposit status` shows it again"
    )]
    RemovalNeedsManifest { path: String },
    #[error(
        "only the custodian has a released edition whose successor still waits; wait for that \
         release, or give the edition up with `vesna deposit withdraw {hash}`"
    )]
    DepositHasMissingEdition { hash: ContentHash },
    #[error(
        "your node would serve {name:?}, which names a file that you took back; run \
         `vesna collection create` for its directory, or `vesna collection remove`; if it is a \
         catalog, run `vesna catalog review`, or `vesna catalog remove` for that file{}",
        String::from_iter(.hashes.iter().map(|hash| format!(", {hash}")))
    )]
    DepositHasWithheldEdition { name: String, hashes: Vec<ContentHash> },
    #[error(
        "your node would serve {hash}, which you have withdrawn or which names such a file; run \
         `vesna share remove` for it, or `vesna share add` to publish it again"
    )]
    DepositHasWithdrawnFile { hash: ContentHash },
    #[error(
        "nothing was released, because a waiting file may have changed and has not been read yet; \
         close it in other programs, and try again when `vesna status` shows no indexing"
    )]
    ReleaseNeedsScan,
    #[error(
        "nothing was withdrawn, because the scan of your shares has not ended, and it is unknown \
         which files are missing; try again when `vesna status` shows no indexing"
    )]
    DepositNeedsScan,
    #[error(
        "{hash} is withdrawn, or has a directory name that you have hidden, so it cannot be pinned; \
         recover it and run `vesna share add` for the file"
    )]
    FileExcluded { hash: ContentHash },
    #[error(
        "the withdrawal is saved, but {name:?} runs an older version of Vesna and goes on serving \
         your deposit unchanged; ask that friend to upgrade, or to run `vesna deposit delete`"
    )]
    WithdrawalNeedsUpgrade { name: String },
    #[error(
        "{hash} is not a deposited file that is missing from your library; withdraw a file that \
         you have with `vesna share remove`"
    )]
    FileNotMissing { hash: ContentHash },
    #[error("a missing file is not in confirmed_hashes, so nothing was withdrawn")]
    MissingFilesChanged,
    #[error(
        "the withdrawal cannot be stored, because the disk of the data directory is full or fails; \
         a restart undoes it, unless the custodian or the disk confirms it first"
    )]
    WithdrawalNotSaved,
    #[error("the custodian does not have this file; `vesna deposit files` lists the deposit")]
    FileNotDeposited,
    #[error("the custodian keeps the file, and must upgrade Vesna before you can recover it")]
    CustodianOutdated,
    #[error("the custodian has lost its copy of this file, or cannot read it")]
    DepositedCopyDamaged,
    #[error("{name:?} has not asked for a deposit since this node started")]
    DepositNotRequested { name: String },
    #[error(
        "a deposit is a part of your mirror, which is off; `vesna mirror quota GB` turns it on"
    )]
    DepositNeedsMirror,
    #[error("a deposit's quota must be above 0, and at most the mirror's {max_gigabytes} GB")]
    InvalidDepositQuota { max_gigabytes: f64 },
    #[error("{id:?} is not the ID of a stored deposit; `vesna deposit status` lists them")]
    UnknownDeposit { id: String },
    #[error(
        "the mirror stores friends' deposits, which may be their only copies; delete each with \
         `vesna deposit delete` first"
    )]
    MirrorHasDeposits,
}

impl Cause for DepositError {
    fn kind(&self) -> ErrorKind {
        match self {
            Self::InvalidSchedule | Self::InvalidDepositQuota { .. } => ErrorKind::InvalidInput,
            Self::WithdrawalNotSaved | Self::DepositedCopyDamaged => ErrorKind::Io,
            Self::NoCustodian
            | Self::FileNotDeposited
            | Self::FileNotMissing { .. }
            | Self::DepositNotRequested { .. }
            | Self::UnknownDeposit { .. } => ErrorKind::NotFound,
            Self::CustodianNotEntry { .. }
            | Self::CustodianUnavailable
            | Self::CustodianOutdated
            | Self::DepositHasMissingFiles { .. }
            | Self::DepositListLost
            | Self::RemovalNeedsManifest { .. }
            | Self::DepositHasMissingEdition { .. }
            | Self::DepositHasWithheldEdition { .. }
            | Self::DepositHasWithdrawnFile { .. }
            | Self::ReleaseNeedsScan
            | Self::DepositNeedsScan
            | Self::FileExcluded { .. }
            | Self::WithdrawalNeedsUpgrade { .. }
            | Self::MissingFilesChanged
            | Self::DepositNeedsMirror
            | Self::MirrorHasDeposits => ErrorKind::Conflict,
        }
    }
}
