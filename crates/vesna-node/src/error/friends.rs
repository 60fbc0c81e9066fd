//! The failures of commands about friends and invites.

use serde::Serialize;
use vesna_link::InviteError;

use super::{Cause, ErrorKind};

/// Why the friend list was not changed.
#[derive(Debug, Serialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
pub(crate) enum FriendError {
    #[error("a friend's name must have 1 to {max_length} characters, and no control characters")]
    InvalidFriendName { max_length: usize },
    #[error("there is already a friend named {name:?}")]
    FriendNameTaken { name: String },
    #[error(
        "an invite under the name {name:?} is still open; use another name, or \
         revoke it with `vesna friend remove`"
    )]
    InviteOpen { name: String },
    #[error(
        "an invite under the name {name:?} is open in the other direction; use another name, or \
         give --same-person if you are inviting each other"
    )]
    OppositeInviteOpen { name: String },
    #[error("{name:?} has never connected")]
    FriendNeverConnected { name: String },
    #[error(
        "the backup has no proxy for {name:?}, but you may have set one since; give --proxy ADDRESS, \
         or --direct to connect without one"
    )]
    RestoreNeedsRoute { name: String },
    #[error("{name:?} is not an entry")]
    NotAnEntry { name: String },
    #[error("a safety number has {digit_count} digits")]
    SafetyNumberLength { digit_count: usize },
    #[error(
        "this is not the safety number of {name:?}; if it is not mistyped, somebody took \
         the invite: remove this friend"
    )]
    SafetyNumberMismatch { name: String },
    #[error("there is no friend named {name:?}")]
    UnknownFriend { name: String },
    #[error("a node can have {max_count} friends and invites at most")]
    TooManyFriends { max_count: usize },
    #[error("this invite is from the friend {name:?}; remove that friend to use it")]
    InviteFromFriend { name: String },
    #[error(
        "the default route is gone or has moved to an interface that no friend has used, so an \
         invite would have no address; reconnect the network or the VPN, or set \
         `advertised_addresses`"
    )]
    NoOwnAddress,
    #[error(
        "{address:?} is not an IP address or a host name with a port, such as 192.168.1.7:20000"
    )]
    InvalidFriendAddress { address: String },
    #[error(
        "`lan_discovery` is off; `vesna friend discover --enable` turns it on for this network"
    )]
    DiscoveryOff,
    #[error("`lan_discovery` would bypass the proxy; turn one of the two off")]
    DiscoveryWithProxy,
    #[error(
        "`listen` was on no private IPv4 network when `lan_discovery` was turned on; connect this \
         computer, and run `vesna friend discover --enable`"
    )]
    DiscoveryWithoutNetwork,
    #[error(
        "`lan_discovery` was turned on for another network; `vesna friend discover --enable` moves it here"
    )]
    DiscoveryElsewhere,
    #[error("{}", InviteError::NotACode)]
    NotAnInvite,
    #[error("{}", InviteError::Corrupt)]
    InviteCorrupt,
    #[error("{}", InviteError::SeveralCodes)]
    SeveralInvites,
    #[error("{}", InviteError::Version(*version))]
    InviteVersion { version: u8 },
    #[error("{}", InviteError::Expired)]
    InviteExpired,
    #[error("{}", InviteError::OwnInvite)]
    OwnInvite,
}

impl Cause for FriendError {
    fn kind(&self) -> ErrorKind {
        match self {
            Self::InvalidFriendName { .. }
            | Self::TooManyFriends { .. }
            | Self::NotAnInvite
            | Self::InviteCorrupt
            | Self::SeveralInvites
            | Self::InviteVersion { .. }
            | Self::InviteExpired
            | Self::OwnInvite => ErrorKind::InvalidInput,
            Self::FriendNameTaken { .. } | Self::InviteFromFriend { .. } => ErrorKind::Conflict,
            Self::SafetyNumberLength { .. } | Self::SafetyNumberMismatch { .. } => {
                ErrorKind::InvalidInput
            }
            Self::InviteOpen { .. }
            | Self::NoOwnAddress
            | Self::RestoreNeedsRoute { .. }
            | Self::OppositeInviteOpen { .. }
            | Self::FriendNeverConnected { .. } => ErrorKind::Conflict,
            Self::InvalidFriendAddress { .. } | Self::DiscoveryWithProxy => ErrorKind::InvalidInput,
            Self::DiscoveryOff | Self::DiscoveryWithoutNetwork | Self::DiscoveryElsewhere => {
                ErrorKind::Conflict
            }
            Self::UnknownFriend { .. } | Self::NotAnEntry { .. } => ErrorKind::NotFound,
        }
    }
}

impl From<InviteError> for FriendError {
    fn from(error: InviteError) -> Self {
        match error {
            InviteError::NotACode => Self::NotAnInvite,
            InviteError::Corrupt => Self::InviteCorrupt,
            InviteError::SeveralCodes => Self::SeveralInvites,
            InviteError::Version(version) => Self::InviteVersion { version },
            InviteError::Expired => Self::InviteExpired,
            InviteError::OwnInvite => Self::OwnInvite,
        }
    }
}
