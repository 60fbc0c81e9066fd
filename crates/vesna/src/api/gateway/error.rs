//! Why a device is refused, or cannot be added.

use serde::Serialize;
use vesna_node::{Cause, ErrorKind};

#[derive(Debug, Serialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
pub(crate) enum DeviceError {
    #[error(
        "{address:?} is not a private IPv4 address of this computer, or its router does not answer; `vesna device list` shows the addresses"
    )]
    DeviceAddressInvalid { address: String },
    #[error("cannot listen on {address}: {detail}")]
    DevicePortUnavailable { address: String, detail: String },
    #[error("devices cannot connect now; `vesna device list` says why")]
    DeviceAccessClosed,
    #[error("a device's name must have 1 to {max_len} characters, and no control character")]
    DeviceNameInvalid { max_len: usize },
    #[error("a device named {name:?} exists; remove it first, or choose another name")]
    DeviceNameTaken { name: String },
    #[error("there is no device named {name:?}")]
    DeviceNotFound { name: String },
    #[error("at most {max_count} devices and feeds can exist; remove one")]
    TooManyDevices { max_count: usize },
    #[error("a device cannot do this or see the cause; try it on the node's computer")]
    DeviceRefused,
}

impl Cause for DeviceError {
    fn kind(&self) -> ErrorKind {
        match self {
            Self::DeviceAddressInvalid { .. } | Self::DeviceNameInvalid { .. } => {
                ErrorKind::InvalidInput
            }
            Self::DeviceNotFound { .. } => ErrorKind::NotFound,
            _ => ErrorKind::Conflict,
        }
    }
}
