//! The binary forms that invites, link messages and beacons share.

use std::net::{IpAddr, SocketAddr};

use crate::friend::address::Address;

const IPV4_TAG: u8 = 4;
const IPV6_TAG: u8 = 6;
const HOST_TAG: u8 = 1;

/// A bounds-checked cursor. Every method returns `None` for short or invalid input.
pub(crate) struct Reader<'a>(pub(crate) &'a [u8]);

impl Reader<'_> {
    pub(crate) fn read_array<const N: usize>(&mut self) -> Option<[u8; N]> {
        let (head, tail) = self.0.split_first_chunk()?;
        self.0 = tail;
        Some(*head)
    }

    pub(crate) fn read_u8(&mut self) -> Option<u8> {
        self.read_array().map(u8::from_le_bytes)
    }

    pub(crate) fn read_u16(&mut self) -> Option<u16> {
        self.read_array().map(u16::from_le_bytes)
    }

    pub(crate) fn read_u32(&mut self) -> Option<u32> {
        self.read_array().map(u32::from_le_bytes)
    }

    pub(crate) fn read_u64(&mut self) -> Option<u64> {
        self.read_array().map(u64::from_le_bytes)
    }

    pub(crate) fn read_socket_address(&mut self) -> Option<SocketAddr> {
        let ip = match self.read_u8()? {
            IPV4_TAG => IpAddr::from(self.read_array::<4>()?),
            IPV6_TAG => IpAddr::from(self.read_array::<16>()?),
            _ => return None,
        };
        Some(SocketAddr::new(ip, self.read_u16()?))
    }

    pub(crate) fn read_address(&mut self) -> Option<Address> {
        let [HOST_TAG, len, tail @ ..] = self.0 else {
            return self.read_socket_address().map(Address::Ip);
        };
        let (host, tail) = tail.split_at_checked(usize::from(*len))?;
        self.0 = tail;
        format!("{}:{}", str::from_utf8(host).ok()?, self.read_u16()?).parse().ok()
    }
}

pub(crate) fn write_socket_address(output: &mut Vec<u8>, address: SocketAddr) {
    match address.ip() {
        IpAddr::V4(ip) => output.extend([IPV4_TAG].into_iter().chain(ip.octets())),
        IpAddr::V6(ip) => output.extend([IPV6_TAG].into_iter().chain(ip.octets())),
    }
    output.extend(address.port().to_le_bytes());
}

pub(crate) fn write_address(output: &mut Vec<u8>, address: &Address) {
    match address {
        Address::Ip(address) => write_socket_address(output, *address),
        Address::Host(host, port) => {
            output.extend([HOST_TAG, host.len() as u8]);
            output.extend(host.bytes().chain(port.to_le_bytes()));
        }
    }
}
