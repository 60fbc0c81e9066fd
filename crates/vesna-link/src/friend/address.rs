//! Addresses, as people type them and as invites, signals and beacons carry them.

use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use vesna_proto::wire::{DecodeError, Reader};

const HOST_TAG: u8 = 1;
const IPV4_TAG: u8 = 4;
const IPV6_TAG: u8 = 6;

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

impl Address {
    /// Returns whether this is an IP address that only its own machine, its local network or its
    /// provider's network (100.64.0.0/10, RFC 6598) can dial.
    pub fn is_private(&self) -> bool {
        let Self::Ip(address) = self else { return false };
        super::own_addresses::is_private(address)
            || matches!(address.ip(), IpAddr::V4(ip) if matches!(ip.octets(), [100, 64..=127, ..]))
    }

    /// Returns whether only Tor can reach this address. DNS must never see its name.
    pub fn is_onion(&self) -> bool {
        matches!(self, Self::Host(host, _) if host.trim_end_matches('.').ends_with(".onion"))
    }

    pub(crate) fn read(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        let ip = match reader.read_u8()? {
            IPV4_TAG => IpAddr::from(reader.read_array::<4>()?),
            IPV6_TAG => IpAddr::from(reader.read_array::<16>()?),
            HOST_TAG => {
                let text = format!("{}:{}", reader.read_text()?, reader.read_u16()?);
                return text.parse().map_err(|_| DecodeError::InvalidField("host"));
            }
            _ => return Err(DecodeError::InvalidField("address tag")),
        };
        // An IPv4-mapped address reaches an IPv4 host, so it must count as IPv4.
        Ok(Self::Ip(SocketAddr::new(ip.to_canonical(), reader.read_u16()?)))
    }

    pub(crate) fn write(&self, output: &mut Vec<u8>) {
        match self {
            Self::Ip(address) => write_socket_address(output, *address),
            Self::Host(host, port) => {
                output.extend([HOST_TAG, host.len() as u8]);
                output.extend(host.bytes().chain(port.to_be_bytes()));
            }
        }
    }
}

impl FromStr for Address {
    type Err = ParseAddressError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.trim();
        if let Ok(mut address) = text.parse::<SocketAddr>() {
            address.set_ip(address.ip().to_canonical());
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

pub(crate) fn read_socket_address(reader: &mut Reader<'_>) -> Result<SocketAddr, DecodeError> {
    match Address::read(reader)? {
        Address::Ip(address) => Ok(address),
        Address::Host(..) => Err(DecodeError::InvalidField("address tag")),
    }
}

pub(crate) fn write_socket_address(output: &mut Vec<u8>, address: SocketAddr) {
    match address.ip() {
        IpAddr::V4(ip) => output.extend([IPV4_TAG].into_iter().chain(ip.octets())),
        IpAddr::V6(ip) => output.extend([IPV6_TAG].into_iter().chain(ip.octets())),
    }
    output.extend(address.port().to_be_bytes());
}
