//! A SOCKS5 proxy, for all friends or for one.

use std::fmt;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use zeroize::ZeroizeOnDrop;

use super::address::Address;

/// A SOCKS5 proxy through which a friend is dialed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proxy {
    /// Where the proxy listens.
    pub address: SocketAddr,
    /// What the proxy is given if it asks for a password.
    pub credentials: Option<Credentials>,
    /// The only address that is requested, in place of the friend's own: that of an obfs4 bridge.
    pub target: Option<Address>,
}

/// A user name and a password (RFC 1929). Both are secret, since a pluggable transport takes its
/// keys in them.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ZeroizeOnDrop)]
pub struct Credentials {
    pub(crate) username: String,
    pub(crate) password: String,
}

impl From<SocketAddr> for Proxy {
    fn from(address: SocketAddr) -> Self {
        Self { address, credentials: None, target: None }
    }
}

impl Credentials {
    /// The most bytes in a user name, and in a password.
    pub const MAX_FIELD_LEN: usize = 255;

    /// Returns `None` if either is empty or longer than [`Self::MAX_FIELD_LEN`].
    pub fn new(username: &str, password: &str) -> Option<Self> {
        let is_valid = |field: &str| (1..=Self::MAX_FIELD_LEN).contains(&field.len());
        (is_valid(username) && is_valid(password))
            .then(|| Self { username: username.to_owned(), password: password.to_owned() })
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Credentials(..)")
    }
}
