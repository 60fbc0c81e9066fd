//! The address that the user has typed for a friend.

use std::net::{IpAddr, Ipv4Addr};

use vesna_link::Address;

use super::Friends;
use crate::Error;
use crate::address_text::parse_advertised_address;
use crate::context::Context;
use crate::error::friends::FriendError;
use crate::friend_status::Friend;

impl Friends {
    /// Dials `name` at `text` too, in place of the address that was typed before. Empty text only
    /// erases that. The addresses of the invite stay, since they may work again.
    pub(crate) fn set_address(
        &mut self,
        context: &mut Context,
        name: &str,
        text: &str,
    ) -> Result<Friend, Error> {
        let record = &self.find_state(name)?.record;
        let (name, port) = (record.name.clone(), record.link.find_listen_port());
        let address = (!text.trim().is_empty()).then(|| parse_address(text, port)).transpose()?;
        // Mutual invites give a name two records.
        for state in self.states.iter_mut().filter(|state| state.record.name == name) {
            let record = &mut state.record;
            let addresses = &mut record.link.addresses;
            addresses.retain(|other| Some(other) != record.typed_address.as_ref());
            record.typed_address = address.clone().filter(|new| !addresses.contains(new));
            addresses.extend(record.typed_address.clone());
            if state.is_linked {
                context.links.add_friend(context.now, record.link.clone());
                context.links.set_typed_address(
                    context.now,
                    record.link.get_link(),
                    address.clone(),
                );
            }
            state.is_host_unresolved = false;
            if !state.is_online {
                state.offline_since = context.now;
            }
        }
        self.publish_change(context, &name)
    }
}

fn parse_address(text: &str, default_port: Option<u16>) -> Result<Address, FriendError> {
    let is_dialable = |address: &Address| match address {
        Address::Ip(address) => {
            let ip = address.ip();
            let is_broadcast = ip == IpAddr::V4(Ipv4Addr::BROADCAST);
            address.port() != 0 && !ip.is_unspecified() && !ip.is_multicast() && !is_broadcast
        }
        Address::Host(..) => true,
    };
    (parse_advertised_address(text, default_port.unwrap_or(0)).ok().filter(is_dialable))
        .ok_or_else(|| FriendError::InvalidFriendAddress { address: text.to_owned() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn address_needs_a_port_unless_the_friend_has_a_known_one() {
        for (text, port, expected) in [
            (" 192.168.1.7 ", Some(20_000), Some("192.168.1.7:20000")),
            ("192.168.1.7:99", None, Some("192.168.1.7:99")),
            ("Anna.local", Some(20_000), Some("anna.local:20000")),
            ("192.168.1.7", None, None),
            ("anna.local", None, None),
            ("0.0.0.0:99", None, None),
            ("[::]:99", None, None),
            ("224.0.0.1:99", None, None),
            ("255.255.255.255:99", None, None),
            ("192.168.1.700", Some(20_000), None),
        ] {
            let address = parse_address(text, port).ok().map(|address| address.to_string());
            assert_eq!(address.as_deref(), expected, "{text:?}");
        }
    }
}
