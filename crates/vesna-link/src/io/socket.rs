//! The network interface that [`Links`](crate::Links) drives.

use std::io::{self, Read, Write};
use std::net::{IpAddr, SocketAddr};
use std::task::Waker;
use std::time::Instant;

/// A datagram socket and, optionally, TCP, with the only blocking call of the node's loop.
pub trait Socket {
    /// Sends `batch` without blocking. The caller treats an error as packet loss.
    fn send(&mut self, batch: &SendBatch<'_>) -> io::Result<()>;

    /// Passes the batches that have arrived to `handle`, oldest first, without blocking.
    ///
    /// Returns whether more may be waiting: one call does a bounded amount of work.
    fn receive(&mut self, handle: &mut dyn FnMut(ReceivedBatch<'_>)) -> io::Result<bool>;

    /// Blocks until `deadline`, until a waker fires, until a TCP socket becomes ready or, if
    /// `wake_on_arrival` is set, until a datagram is waiting. It may return early. A wake before
    /// the call is not lost.
    fn wait(&mut self, deadline: Option<Instant>, wake_on_arrival: bool) -> io::Result<()>;

    /// Returns a handle with which any thread can interrupt [`Socket::wait`].
    fn create_waker(&self) -> Waker;

    /// Returns the address that the socket is bound to.
    fn get_local_address(&self) -> SocketAddr;

    /// Reads the clock of [`ReceivedBatch::arrival_time`]. Packets are stamped with it as they
    /// leave, so that a slow iteration does not look like a queue.
    fn get_time(&self) -> Instant {
        Instant::now()
    }

    /// Returns whether [`ReceivedBatch::arrival_time`] is exact however late a batch is read.
    fn has_arrival_times(&self) -> bool {
        true
    }

    /// Starts a TCP connection without blocking. By default there is no TCP, so a socket that
    /// emulates a line cannot be bypassed.
    fn connect_tcp(&mut self, _address: SocketAddr) -> io::Result<Box<dyn ByteStream>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Opens or closes the TCP port as `mode` requires. It is cheap if the mode is unchanged.
    fn set_tcp_mode(&mut self, _mode: TcpMode) {}

    /// Returns whether the TCP port is closed although the mode requires it, as when it is taken.
    fn has_tcp_port_failed(&self) -> bool {
        false
    }

    /// Blocks until `deadline`, whatever arrives, so that TCP segments accumulate.
    fn defer_tcp_reads(&mut self, _deadline: Instant) {}

    /// Returns an incoming TCP connection and its source, or `WouldBlock`.
    fn accept_tcp(&mut self) -> io::Result<(Box<dyn ByteStream>, SocketAddr)> {
        Err(io::ErrorKind::WouldBlock.into())
    }
}

/// Where a node's TCP connections lead.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TcpMode {
    /// To and from the friends.
    Direct,
    /// To a proxy. The TCP port is closed.
    Proxied,
    /// To Tor's proxy, and from its onion service. The TCP port is open on `127.0.0.1` only.
    OnionService,
    /// Nowhere. The TCP port is closed.
    Closed,
}

/// A TCP connection whose calls fail with `WouldBlock` instead of blocking. Dropping it closes it.
pub trait ByteStream: Read + Write + Send {
    /// Returns this machine's address, if it is known. It is never in its IPv6-mapped form.
    fn get_local_ip(&self) -> Option<IpAddr> {
        None
    }
}

/// Datagrams for one destination, stored back to back.
#[derive(Clone, Copy, Debug)]
pub struct SendBatch<'a> {
    /// Where the datagrams go.
    pub destination: SocketAddr,
    /// The address that they leave from. By default, the system chooses.
    pub local_ip: Option<IpAddr>,
    /// At most 64 datagrams and 65,000 bytes.
    pub contents: &'a [u8],
    /// The length of each datagram; the last one may be shorter. Never zero.
    pub segment_len: usize,
}

/// Datagrams from one source, stored back to back.
#[derive(Debug)]
pub struct ReceivedBatch<'a> {
    /// Where the datagrams came from. An IPv4 address is never in its IPv6-mapped form.
    pub source: SocketAddr,
    /// The address of this machine that they were sent to, if it is known. It is not mapped either.
    pub local_ip: Option<IpAddr>,
    /// The datagrams, which the handler may overwrite.
    pub contents: &'a mut [u8],
    /// The length of each datagram; the last one may be shorter. Never zero.
    pub segment_len: usize,
    /// When the last datagram reached this machine, which may be long before it is read.
    ///
    /// Delay and rate estimates depend on this, so a line emulator must pass each datagram in a
    /// batch of its own, with the time at which that datagram left the emulated line.
    pub arrival_time: Instant,
}
