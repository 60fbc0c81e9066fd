//! Parses the addresses that the user types.

use std::net::{IpAddr, SocketAddr};

use vesna_link::Address;

use crate::Error;
use crate::error::system::SystemError;

/// Parses an advertised address, whose port is `default_port` unless it names one.
pub(crate) fn parse_advertised_address(text: &str, default_port: u16) -> Result<Address, Error> {
    let text = text.trim();
    if let Ok(ip) = text.trim_matches(['[', ']']).parse::<IpAddr>() {
        return Ok(Address::Ip(SocketAddr::new(ip, default_port)));
    }
    text.parse()
        .or_else(|_| format!("{text}:{default_port}").parse())
        .map_err(|_| SystemError::InvalidAddress { address: text.to_owned() }.into())
}

/// Parses a SOCKS5 proxy as other programs write it. Empty text is no proxy.
pub(crate) fn parse_proxy_address(text: &str) -> Result<Option<SocketAddr>, Error> {
    let lowercase = text.trim().to_lowercase().replace("localhost:", "127.0.0.1:");
    let address = match lowercase.split_once("://") {
        None if lowercase.is_empty() => return Ok(None),
        Some(("socks" | "socks5" | "socks5h", address)) => address.trim_end_matches('/'),
        _ => &lowercase,
    };
    match address.parse() {
        Ok(Address::Ip(address)) => Ok(Some(address)),
        _ => Err(SystemError::InvalidProxy.into()),
    }
}
