//! The client's side of a SOCKS5 `CONNECT` (RFC 1928), with an optional password (RFC 1929).

use std::io;
use std::net::IpAddr;

use zeroize::Zeroizing;

use crate::event::OfflineReason;
use crate::friend::address::Address;
use crate::friend::proxy::Credentials;
use crate::io::socket::ByteStream;

const VERSION: u8 = 5;
const NO_AUTHENTICATION: u8 = 0;
const PASSWORD_AUTHENTICATION: u8 = 2;
const AUTHENTICATION_VERSION: u8 = 1;
const CONNECT: u8 = 1;
const SUCCEEDED: u8 = 0;
/// The replies that concern the proxy and not the target: not allowed by its rules, command not
/// supported, and address type not supported.
const REFUSALS: [u8; 3] = [2, 7, 8];

const IPV4: u8 = 1;
const HOST: u8 = 3;
const IPV6: u8 = 4;

pub(super) struct SocksHandshake {
    stage: Stage,
    output: Zeroizing<Vec<u8>>,
    /// The reply so far.
    input: Vec<u8>,
    credentials: Option<Credentials>,
    request: Vec<u8>,
}

/// The message whose reply is awaited.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Greeting,
    Authentication,
    Request,
}

impl SocksHandshake {
    /// The proxy resolves a host name, so the local resolver never sees it.
    pub(super) fn new(target: &Address, credentials: Option<Credentials>) -> Self {
        let (address, port) = match target {
            Address::Ip(address) => match address.ip() {
                IpAddr::V4(ip) => ([&[IPV4][..], &ip.octets()].concat(), address.port()),
                IpAddr::V6(ip) => ([&[IPV6][..], &ip.octets()].concat(), address.port()),
            },
            Address::Host(host, port) => {
                ([&[HOST, host.len() as u8], host.as_bytes()].concat(), *port)
            }
        };
        let greeting = match credentials {
            None => vec![VERSION, 1, NO_AUTHENTICATION],
            Some(_) => vec![VERSION, 2, NO_AUTHENTICATION, PASSWORD_AUTHENTICATION],
        };
        Self {
            stage: Stage::Greeting,
            output: greeting.into(),
            input: Vec::new(),
            credentials,
            request: [&[VERSION, CONNECT, 0][..], &address, &port.to_be_bytes()].concat(),
        }
    }

    /// Returns whether a SOCKS5 proxy has been asked to connect.
    pub(super) fn is_connecting(&self) -> bool {
        self.stage == Stage::Request
    }

    /// Returns why the proxy has not connected, unless it has tried to.
    pub(super) fn diagnose_failure(&self) -> Option<OfflineReason> {
        match (self.stage, &self.input[..]) {
            (Stage::Greeting, [VERSION, _, ..]) => Some(OfflineReason::ProxyNeedsAuthentication),
            (Stage::Greeting, [version, ..]) if *version != VERSION => {
                Some(OfflineReason::ProxyNotSocks5)
            }
            (Stage::Authentication, [_, _]) => Some(OfflineReason::ProxyRejectsCredentials),
            (Stage::Greeting | Stage::Authentication, _) => Some(OfflineReason::ProxyUnreachable),
            (Stage::Request, [VERSION, reply, ..]) if REFUSALS.contains(reply) => {
                Some(OfflineReason::ProxyRefused)
            }
            (Stage::Request, _) => None,
        }
    }

    /// Returns `Ok` once the proxy has connected, and `WouldBlock` until then.
    pub(super) fn advance(&mut self, io: &mut dyn ByteStream) -> io::Result<()> {
        loop {
            while !self.output.is_empty() {
                let len = io.write(&self.output)?;
                self.output.drain(..len);
            }
            let reply_len = self.get_reply_len().ok_or(io::ErrorKind::ConnectionRefused)?;
            if self.input.len() < reply_len {
                let mut buffer = vec![0; reply_len - self.input.len()];
                match io.read(&mut buffer)? {
                    0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                    len => self.input.extend(&buffer[..len]),
                }
                continue;
            }
            (self.stage, self.output) = match (self.stage, &self.input[..], &self.credentials) {
                (Stage::Greeting, [_, PASSWORD_AUTHENTICATION], Some(credentials)) => {
                    (Stage::Authentication, encode_credentials(credentials))
                }
                (Stage::Greeting, [_, NO_AUTHENTICATION], _)
                | (Stage::Authentication, [_, SUCCEEDED], _) => {
                    (Stage::Request, std::mem::take(&mut self.request).into())
                }
                (Stage::Request, ..) => return Ok(()),
                _ => return Err(io::ErrorKind::ConnectionRefused.into()),
            };
            self.input.clear();
        }
    }

    /// Returns the least length of the reply that starts with `input`, unless that is a failure.
    fn get_reply_len(&self) -> Option<usize> {
        Some(match (self.stage, &self.input[..]) {
            (Stage::Greeting, [] | [VERSION, ..]) | (Stage::Authentication, _) => 2,
            (Stage::Request, [VERSION, SUCCEEDED, _, IPV4, ..]) => 10,
            (Stage::Request, [VERSION, SUCCEEDED, _, IPV6, ..]) => 22,
            (Stage::Request, [VERSION, SUCCEEDED, _, HOST, len, ..]) => 7 + usize::from(*len),
            (Stage::Request, [] | [VERSION]) => 5,
            (Stage::Request, [VERSION, SUCCEEDED, rest @ ..]) if rest.len() < 3 => 5,
            _ => return None,
        })
    }
}

fn encode_credentials(Credentials { username, password }: &Credentials) -> Zeroizing<Vec<u8>> {
    let prefix = [AUTHENTICATION_VERSION, username.len() as u8];
    [&prefix, username.as_bytes(), &[password.len() as u8], password.as_bytes()].concat().into()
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
        (SocksHandshake::new(&target.parse().unwrap(), None).advance(&mut proxy).is_ok(), proxy)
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
    fn credentials_are_sent_only_on_request() {
        let request = b"\x05\x01\x00\x01\xc0\x00\x02\x07\x00\x01";
        let credentials = b"\x01\x04anna\x02pw";
        let cases: [(&[u8], &[&[u8]], _); 3] = [
            (&[5, 0], &[request], None),
            (&[5, 2, 1, 0], &[credentials, request], None),
            (&[5, 2, 1, 1], &[credentials], Some(OfflineReason::ProxyRejectsCredentials)),
        ];
        for (replies, expected, expected_reason) in cases {
            let replies = [replies, &[5, 0, 0, IPV4], &[0; 6]].concat().into();
            let mut proxy = Proxy { replies, received: Vec::new() };
            let target = "192.0.2.7:1".parse().unwrap();
            let mut handshake = SocksHandshake::new(&target, Credentials::new("anna", "pw"));
            assert_eq!(handshake.advance(&mut proxy).is_ok(), expected_reason.is_none());
            assert_eq!(handshake.diagnose_failure(), expected_reason);
            assert_eq!(proxy.received, [&[5, 2, 0, 2][..], &expected.concat()].concat());
        }
    }

    #[test]
    fn refusals_and_other_protocols_fail() {
        let replies: [&[u8]; 5] =
            [&[5, 0xff], &[5, 0, 5, 5, 0, 1], &[5, 0, 5, 0, 0, 9, 0], &[5, 0, 5], b"HTTP/1.1 400"];
        assert!(replies.iter().all(|replies| !run_handshake("192.0.2.7:1", replies).0));
    }
}
