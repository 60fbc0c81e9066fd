//! Why a file is not published.

use std::path::PathBuf;

use serde::Serialize;

use crate::ErrorKind;

/// Why a file is not published.
#[derive(Debug, Serialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
#[expect(missing_docs, reason = "the messages describe the variants")]
pub enum PublicationError {
    #[error("{path:?} is not a file in a shared directory; copy it into that of its programme")]
    PublicationNotInShare { path: PathBuf },
    #[error("{path:?} is in no signed collection; to make one of its directory, give --title")]
    PublicationWithoutProgramme { path: PathBuf },
    #[error(
        "{path:?} is empty, is being written or has changed; repeat the command when it is finished"
    )]
    PublicationChanged { path: PathBuf },
    #[error(
        "{path:?} or a copy of it is accepted already, and may be public; to give it a time, \
         withdraw it first with `vesna share remove`"
    )]
    PublicationAccepted { path: PathBuf },
    #[error(
        "{path:?} is public already, or waits for your custodian's next release, since its share has \
         --auto; withdraw it with `vesna share remove`, and give the share --no-auto"
    )]
    PublicationAutoAccepted { path: PathBuf },
    #[error(
        "this computer's clock is behind your friends' clocks, so the file could be public early; \
         correct the wrong clock, or give `now`"
    )]
    PublicationClockBehind,
    #[error(
        "a later time needs an online friend, by whose clock this computer's is checked; repeat the \
         command when one is online"
    )]
    PublicationClockUnchecked,
    #[error(
        "{path:?} is not to be public yet; wait for its time, or withdraw it with `vesna share remove`"
    )]
    PublicationNotDue { path: PathBuf },
    #[error(
        "{title:?} was signed with another key than this node has now; import that key again, or give it a new link with `vesna collection create`"
    )]
    PublicationKeyChanged { title: String },
}

impl PublicationError {
    pub(crate) fn kind(&self) -> ErrorKind {
        match self {
            Self::PublicationNotInShare { .. } | Self::PublicationWithoutProgramme { .. } => {
                ErrorKind::InvalidInput
            }
            Self::PublicationChanged { .. }
            | Self::PublicationAccepted { .. }
            | Self::PublicationAutoAccepted { .. }
            | Self::PublicationClockBehind
            | Self::PublicationClockUnchecked
            | Self::PublicationKeyChanged { .. }
            | Self::PublicationNotDue { .. } => ErrorKind::Conflict,
        }
    }
}
