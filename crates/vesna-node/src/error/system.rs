//! The failures that no one feature owns: of paths, addresses, the disk and the process.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;

use serde::Serialize;

use super::{Cause, ErrorKind};

/// Why the node cannot use a value or a resource.
#[derive(Debug, Serialize, thiserror::Error)]
#[serde(tag = "reason", rename_all = "snake_case")]
pub(crate) enum SystemError {
    #[error("the {parameter_name} {path:?} is not an absolute path")]
    PathNotAbsolute { parameter_name: &'static str, path: String },
    #[error("the {parameter_name} {path:?} is not valid Unicode")]
    PathNotUnicode { parameter_name: &'static str, path: String },
    #[error(
        "the advertised address {address:?} is not a host name or an IP address, with an \
             optional port"
    )]
    InvalidAddress { address: String },
    // These three repeat no input, which may contain a password.
    #[error(
        "a SOCKS5 proxy is an IP address with a port, such as 127.0.0.1:1080; give a user name and \
         a password separately, with `vesna proxy set ADDRESS --user NAME`"
    )]
    InvalidProxy,
    #[error("a proxy's user name and password must both have 1 to {max_length} bytes")]
    InvalidProxyCredentials { max_length: usize },
    #[error("a proxy's target is an address with a port, such as 192.0.2.7:8443")]
    InvalidProxyTarget,
    #[error(
        "cannot listen on port {port}: another program uses it; close that, or change `listen` in config.toml"
    )]
    PortInUse { port: String },
    #[error("cannot listen on port {port}: the system forbids it; change `listen` in config.toml")]
    PortForbidden { port: String },
    #[error(
        "cannot listen on {ip}: this computer does not have that address; connect its network or VPN, or change `listen` in config.toml"
    )]
    AddressUnavailable { ip: IpAddr },
    #[error("cannot {action}: {detail}")]
    SystemFailure { action: String, detail: String },
    #[error("the node has stopped")]
    Stopped,
    #[error("the loop panicked")]
    Panicked,
}

impl Cause for SystemError {
    fn kind(&self) -> ErrorKind {
        match self {
            Self::PathNotAbsolute { .. }
            | Self::PathNotUnicode { .. }
            | Self::InvalidProxy
            | Self::InvalidProxyCredentials { .. }
            | Self::InvalidProxyTarget
            | Self::InvalidAddress { .. } => ErrorKind::InvalidInput,
            Self::PortInUse { .. }
            | Self::PortForbidden { .. }
            | Self::AddressUnavailable { .. }
            | Self::SystemFailure { .. } => ErrorKind::Io,
            Self::Stopped | Self::Panicked => ErrorKind::Stopped,
        }
    }
}

impl SystemError {
    pub(crate) fn from_bind_failure(address: SocketAddr, cause: io::Error) -> Self {
        match cause.kind() {
            io::ErrorKind::AddrInUse => Self::PortInUse { port: address.port().to_string() },
            io::ErrorKind::PermissionDenied => {
                Self::PortForbidden { port: address.port().to_string() }
            }
            io::ErrorKind::AddrNotAvailable => Self::AddressUnavailable { ip: address.ip() },
            _ => Self::from_failure(format!("listen on {address}"), cause),
        }
    }

    /// The operating system refused `action`, for a cause that the user cannot usually remove.
    pub(crate) fn from_failure(action: impl Into<String>, cause: impl ToString) -> Self {
        Self::SystemFailure { action: action.into(), detail: cause.to_string() }
    }
}

/// The cause of a failed operation on a file or a directory.
#[derive(Serialize)]
#[serde(tag = "reason", rename_all = "snake_case")]
pub(super) enum FileError {
    PathNotFound { path: String },
    PermissionDenied { path: String },
    DiskFull { path: String },
    DiskReadOnly { path: String },
    NotADirectory { path: String },
    FileAccessFailed { path: String, detail: String },
}

impl FileError {
    pub(super) fn new(path: &Path, cause: &io::Error) -> Self {
        let path = path.display().to_string();
        match cause.kind() {
            io::ErrorKind::NotFound => Self::PathNotFound { path },
            io::ErrorKind::PermissionDenied => Self::PermissionDenied { path },
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::DiskFull { path },
            io::ErrorKind::ReadOnlyFilesystem => Self::DiskReadOnly { path },
            io::ErrorKind::NotADirectory => Self::NotADirectory { path },
            _ => Self::FileAccessFailed { path, detail: cause.to_string() },
        }
    }
}
