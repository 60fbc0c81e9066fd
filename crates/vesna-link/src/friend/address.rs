//! Addresses as people type them.

use std::fmt;
use std::net::SocketAddr;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// The longest host name that DNS allows, in bytes.
const MAX_HOST_LEN: usize = 253;

/// Where a friend listens.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Address {
    /// An IPv4 or IPv6 address and a port.
    Ip(SocketAddr),
    /// A host name and a port. See [`Event::ResolveHost`](crate::Event::ResolveHost).
    Host(String, u16),
}

/// The text is not an [`Address`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "expected an address with a port, such as 192.0.2.7:4710, [2001:db8::7]:4710 or host.example:4710"
)]
pub struct ParseAddressError;

impl FromStr for Address {
    type Err = ParseAddressError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.trim();
        if let Ok(address) = text.parse::<SocketAddr>() {
            return (address.port() != 0).then_some(Self::Ip(address)).ok_or(ParseAddressError);
        }
        let (host, port) = text.rsplit_once(':').ok_or(ParseAddressError)?;
        let is_valid_host = host.len() <= MAX_HOST_LEN
            && host.bytes().any(|byte| byte.is_ascii_alphabetic())
            && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte));
        match port.parse() {
            Ok(port @ 1..) if is_valid_host => Ok(Self::Host(host.to_ascii_lowercase(), port)),
            _ => Err(ParseAddressError),
        }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ip(address) => address.fmt(formatter),
            Self::Host(host, port) => write!(formatter, "{host}:{port}"),
        }
    }
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Self {
        Self::Ip(address)
    }
}

impl TryFrom<String> for Address {
    type Error = ParseAddressError;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl From<Address> for String {
    fn from(address: Address) -> Self {
        address.to_string()
    }
}
