//! Accepted TCP connections that no friend has claimed.
//!
//! A friend's first TLS record has a [token](super::token). Any other connection gets no byte. It
//! is read for as long as it lasts and never times out, so no length and no time is characteristic
//! of Vesna.

use std::io;
use std::net::SocketAddr;

use crate::io::socket::{ByteStream, Socket};

/// Beyond this many, the IP address that has the most connections loses its oldest.
const MAX_UNCLAIMED_COUNT: usize = 128;

/// Bounds the time that one iteration spends on new connections.
const MAX_ACCEPT_COUNT: usize = 8;

/// Above the length of a friend's first record.
const MAX_HELLO_LEN: usize = 4096;
const RECORD_HEADER_LEN: usize = 5;

#[derive(Default)]
pub(crate) struct Listener {
    /// Oldest first.
    streams: Vec<UnclaimedStream>,
}

pub(crate) struct UnclaimedStream {
    pub(super) io: Box<dyn ByteStream>,
    pub(crate) source: SocketAddr,
    /// The input so far. It is a whole record when the stream is offered to the friends.
    pub(crate) hello: Vec<u8>,
    /// Whether the input is known not to be a friend's.
    is_refused: bool,
}

/// Returns the stream unless a friend sent its `hello`.
type Claim<'a> = dyn FnMut(UnclaimedStream) -> Option<UnclaimedStream> + 'a;

impl Listener {
    /// Accepts and reads connections. Returns whether more may be waiting.
    pub(crate) fn advance(&mut self, socket: &mut dyn Socket, claim: &mut Claim<'_>) -> bool {
        let mut has_more = self.accept_streams(socket);
        for mut stream in std::mem::take(&mut self.streams) {
            let mut buffer = [0; MAX_HELLO_LEN];
            match stream.io.read(&mut buffer) {
                Ok(len @ 1..) => {
                    has_more = true;
                    self.streams.extend(stream.handle_input(&buffer[..len], claim));
                }
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.streams.push(stream)
                }
                Ok(0) | Err(_) => {}
            }
        }
        has_more
    }

    fn accept_streams(&mut self, socket: &mut dyn Socket) -> bool {
        for _ in 0..MAX_ACCEPT_COUNT {
            match socket.accept_tcp() {
                Ok((io, source)) => self.add_stream(io, source),
                Err(error) => {
                    if error.kind() != io::ErrorKind::WouldBlock {
                        tracing::debug!(kind = %error.kind(), "failed to accept a TCP connection");
                    }
                    return false;
                }
            }
        }
        true
    }

    fn add_stream(&mut self, io: Box<dyn ByteStream>, source: SocketAddr) {
        self.streams.push(UnclaimedStream { io, source, hello: Vec::new(), is_refused: false });
        if self.streams.len() > MAX_UNCLAIMED_COUNT {
            let ips: Vec<_> = self.streams.iter().map(|stream| stream.source.ip()).collect();
            let count_others = |&index: &usize| ips.iter().filter(|&&ip| ip != ips[index]).count();
            self.streams.remove((0..ips.len()).min_by_key(count_others).unwrap_or(0));
        }
    }
}

impl UnclaimedStream {
    /// Returns `None` if a friend has claimed the stream.
    fn handle_input(mut self, input: &[u8], claim: &mut Claim<'_>) -> Option<Self> {
        if self.is_refused {
            return Some(self);
        }
        self.hello.extend(input);
        let [_, _, _, high, low, ..] = self.hello[..] else { return Some(self) };
        let record_len = RECORD_HEADER_LEN + usize::from(u16::from_be_bytes([high, low]));
        if self.hello.len() < record_len.min(MAX_HELLO_LEN) {
            return Some(self);
        }
        Some(Self { hello: Vec::new(), is_refused: true, ..claim(self)? })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    impl ByteStream for io::Empty {}

    #[test]
    fn one_address_cannot_displace_the_connections_of_another() {
        let mut listener = Listener::default();
        let first_source = SocketAddr::from(([192, 0, 2, 1], 1));
        listener.add_stream(Box::new(io::empty()), first_source);
        for port in 0..1000 {
            listener.add_stream(Box::new(io::empty()), ([192, 0, 2, 2], port).into());
        }
        assert_eq!(listener.streams.len(), MAX_UNCLAIMED_COUNT);
        assert_eq!(listener.streams[0].source, first_source);
    }
}
