//! The node's proxy and those of single friends. They are stored with the friends, so their
//! credentials are sealed, and no description or error has them.

use std::fmt;
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use vesna_link::{Credentials, Proxy};
use zeroize::Zeroizing;

use super::format::StoredFriends;
use super::{FriendAction, Friends};
use crate::Error;
use crate::address_text::parse_proxy_address;
use crate::context::Context;
use crate::error::system::SystemError;
use crate::friend_status::Friend;

/// A SOCKS5 proxy as the user has typed it. An empty field is absent.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ProxyRequest {
    /// `IP:port`, or empty for no proxy.
    pub address: String,
    /// Given together with `password`.
    pub username: Zeroizing<String>,
    /// Given together with `username`.
    pub password: Zeroizing<String>,
    /// The only address that the proxy is asked for, in place of the friend's own.
    pub target: String,
}

impl ProxyRequest {
    /// Returns `None` if every field is empty.
    pub fn parse(&self) -> Result<Option<Proxy>, Error> {
        if *self == Self::default() {
            return Ok(None);
        }
        let address = parse_proxy_address(&self.address)?.ok_or(SystemError::InvalidProxy)?;
        let credentials = Credentials::new(&self.username, &self.password);
        if credentials.is_none() && !(self.username.is_empty() && self.password.is_empty()) {
            let max_length = Credentials::MAX_FIELD_LEN;
            return Err(SystemError::InvalidProxyCredentials { max_length }.into());
        }
        let target = Some(self.target.trim()).filter(|text| !text.is_empty());
        let target = target.map(str::parse).transpose().or(Err(SystemError::InvalidProxyTarget))?;
        Ok(Some(Proxy { address, credentials, target }))
    }
}

impl fmt::Debug for ProxyRequest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ProxyRequest(..)")
    }
}

impl Friends {
    /// Applies the `proxy` setting. Credentials are kept only for the address that they were given for.
    pub(crate) fn set_node_proxy(&mut self, context: &mut Context, address: Option<SocketAddr>) {
        let old = self.node_proxy.take_if(|proxy| Some(proxy.address) != address);
        if old.is_some_and(|proxy| proxy.credentials.is_some()) {
            Self::save_now(context);
        }
        self.node_proxy = self.node_proxy.take().or(address.map(Proxy::from));
        context.links.set_proxy(context.now, self.node_proxy.clone());
    }

    /// Takes the credentials of `proxy`, if the `proxy` setting still has its address.
    pub(crate) fn set_node_credentials(&mut self, context: &mut Context, proxy: Proxy) {
        if let Some(own) = self.node_proxy.as_mut().filter(|own| own.address == proxy.address) {
            own.credentials = proxy.credentials;
            context.links.set_proxy(context.now, self.node_proxy.clone());
        }
    }

    /// Sets the proxy of every record that has the name or the identity of the friend `name`.
    pub(crate) fn set_friend_proxy(
        &mut self,
        context: &mut Context,
        name: &str,
        proxy: Option<Proxy>,
    ) -> Result<Friend, Error> {
        let fingerprint = self.find_state(name)?.record.link.get_fingerprint();
        for state in self.states.iter_mut().filter(|state| state.is_friend(name, fingerprint)) {
            // Without a link, only a beacon tells the friend to stop dialing, or to start again.
            if state.record.proxy.is_some() != proxy.is_some() && state.is_linked {
                let link = state.get_link();
                self.actions
                    .extend([FriendAction::CancelBeacon(link), FriendAction::SendBeacon(link)]);
            }
            state.record.proxy = proxy.clone();
            state.is_host_unresolved = false;
            context.links.set_friend_proxy(context.now, state.get_link(), proxy.clone());
        }
        self.publish_change(context, name)
    }
}

impl StoredFriends {
    /// Takes over the proxies of `current`, which may have been set after this list was backed up.
    pub(crate) fn merge_proxies(&mut self, current: Self) {
        self.node_proxy = current.node_proxy.or(self.node_proxy.take());
        for other in current.records.iter().filter(|other| other.proxy.is_some()) {
            let fingerprint = other.link.get_fingerprint();
            (self.records.iter_mut())
                .filter(|record| {
                    fingerprint.is_some() && record.link.get_fingerprint() == fingerprint
                })
                .for_each(|record| record.proxy.clone_from(&other.proxy));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn proxy_is_an_ip_address_with_a_port_and_an_optional_scheme() {
        for text in ["127.0.0.1:1080", " socks5://127.0.0.1:1080/ ", "SOCKS5h://localhost:1080"] {
            assert_eq!(parse_proxy_address(text).unwrap(), Some(([127, 0, 0, 1], 1080).into()));
        }
        assert_eq!(parse_proxy_address(" ").unwrap(), None);
        for text in ["127.0.0.1", "http://127.0.0.1:1", "a:b@127.0.0.1:1", "a.example:1", "[::1]:0"]
        {
            assert!(parse_proxy_address(text).is_err(), "{text:?}");
        }
    }
}
