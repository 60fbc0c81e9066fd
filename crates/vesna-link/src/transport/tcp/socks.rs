//! The client's side of a SOCKS5 `CONNECT` without authentication (RFC 1928).

use std::io;
use std::net::IpAddr;

use crate::event::OfflineReason;
use crate::friend::address::Address;
use crate::io::socket::ByteStream;

const VERSION: u8 = 5;
const NO_AUTHENTICATION: u8 = 0;
const CONNECT: u8 = 1;
const SUCCEEDED: u8 = 0;
/// The replies that concern the proxy and not the target: not allowed by its rules, command not
/// supported, and address type not supported.
const REFUSALS: [u8; 3] = [2, 7, 8];

const IPV4: u8 = 1;
const HOST: u8 = 3;
const IPV6: u8 = 4;

pub(super) struct SocksHandshake {
    output: Vec<u8>,
    /// The reply so far.
    input: Vec<u8>,
    /// Sent once the proxy has answered the greeting.
    request: Option<Vec<u8>>,
}

impl SocksHandshake {
    /// The proxy resolves a host name, so the local resolver never sees it.
    pub(super) fn new(target: &Address) -> Self {
        let (address, port) = match target {
            Address::Ip(address) => match address.ip() {
                IpAddr::V4(ip) => ([&[IPV4][..], &ip.octets()].concat(), address.port()),
                IpAddr::V6(ip) => ([&[IPV6][..], &ip.octets()].concat(), address.port()),
            },
            Address::Host(host, port) => {
                ([&[HOST, host.len() as u8], host.as_bytes()].concat(), *port)
            }
        };
        Self {
            output: vec![VERSION, 1, NO_AUTHENTICATION],
            input: Vec::new(),
            request: Some([&[VERSION, CONNECT, 0][..], &address, &port.to_be_bytes()].concat()),
        }
    }

    /// Returns whether a SOCKS5 proxy has answered.
    pub(super) fn is_greeted(&self) -> bool {
        self.request.is_none()
    }

    /// Returns why the proxy has not connected, unless it has tried to.
    pub(super) fn diagnose_failure(&self) -> Option<OfflineReason> {
        match (self.is_greeted(), &self.input[..]) {
            (false, [VERSION, _, ..]) => Some(OfflineReason::ProxyNeedsAuthentication),
            (false, _) => Some(OfflineReason::ProxyUnreachable),
            (true, [VERSION, reply, ..]) if REFUSALS.contains(reply) => {
                Some(OfflineReason::ProxyRefused)
            }
            (true, _) => None,
        }
    }

    /// Returns `Ok` once the proxy has connected, and `WouldBlock` until then.
    pub(super) fn advance(&mut self, io: &mut dyn ByteStream) -> io::Result<()> {
        loop {
            while !self.output.is_empty() {
                let len = io.write(&self.output)?;
                self.output.drain(..len);
            }
            let reply_len = match (self.is_greeted(), &self.input[..]) {
                (_, [] | [VERSION]) | (false, [VERSION, NO_AUTHENTICATION]) => 2,
                (true, [VERSION, SUCCEEDED, _, IPV4, ..]) => 10,
                (true, [VERSION, SUCCEEDED, _, IPV6, ..]) => 22,
                (true, [VERSION, SUCCEEDED, _, HOST, len, ..]) => 7 + usize::from(*len),
                (true, [VERSION, SUCCEEDED, rest @ ..]) if rest.len() < 3 => 5,
                _ => return Err(io::ErrorKind::ConnectionRefused.into()),
            };
            // Before the port has been read, a reply to the request cannot be complete.
            let reply_len = if self.is_greeted() { reply_len.max(5) } else { reply_len };
            if self.input.len() < reply_len {
                let mut buffer = vec![0; reply_len - self.input.len()];
                match io.read(&mut buffer)? {
                    0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                    len => self.input.extend(&buffer[..len]),
                }
            } else if let Some(request) = self.request.take() {
                (self.output, self.input) = (request, Vec::new());
            } else {
                return Ok(());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::io::{Read, Write};

    use super::*;

    /// A proxy that takes and gives one byte a call.
    struct Proxy {
        replies: VecDeque<u8>,
        received: Vec<u8>,
    }

    impl ByteStream for Proxy {}

    impl Read for Proxy {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            self.replies.read(&mut buffer[..1])
        }
    }

    impl Write for Proxy {
        fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
            self.received.write(&buffer[..1])
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    fn run_handshake(target: &str, replies: &[u8]) -> (bool, Proxy) {
        let mut proxy = Proxy { replies: replies.to_vec().into(), received: Vec::new() };
        (SocksHandshake::new(&target.parse().unwrap()).advance(&mut proxy).is_ok(), proxy)
    }

    #[test]
    fn every_kind_of_reply_is_read_to_its_end_and_no_further() {
        for bound_address in [&[IPV4, 0, 0, 0, 0][..], &[HOST, 2, b'a', b'b'], &[IPV6; 17]] {
            let replies = [&[5, 0, 5, 0, 0], bound_address, &[0, 0], b"TLS"].concat();
            let (is_connected, proxy) = run_handshake("a.example:258", &replies);
            assert!(is_connected);
            assert_eq!(proxy.received, b"\x05\x01\x00\x05\x01\x00\x03\x09a.example\x01\x02");
            assert_eq!(proxy.replies, b"TLS");
        }
    }

    #[test]
    fn refusals_and_other_protocols_fail() {
        let replies: [&[u8]; 5] =
            [&[5, 0xff], &[5, 0, 5, 5, 0, 1], &[5, 0, 5, 0, 0, 9, 0], &[5, 0, 5], b"HTTP/1.1 400"];
        assert!(replies.iter().all(|replies| !run_handshake("192.0.2.7:1", replies).0));
    }
}
