//! The operating system's UDP socket, with segmentation offload and kernel receive timestamps.

use std::io::{self, IoSliceMut};
use std::net::{IpAddr, SocketAddr};
use std::task::Waker;
use std::time::{Duration, Instant, SystemTime};

use mio::Interest;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use socket2::{Domain, Type};

use super::poller::Poller;
use super::socket::{ReceivedBatch, SendBatch, Socket};

/// The kernel buffer to request in each direction. It holds what arrives between two reads.
const KERNEL_BUFFER_LEN: usize = 4 << 20;

/// The batches that one system call reads.
const SLOT_COUNT: usize = 16;

/// The longest batch that receive offload produces. Untouched pages cost no memory.
const SLOT_LEN: usize = 1 << 16;

/// How Windows reports that an earlier datagram's TTL expired. It has no [`io::ErrorKind`].
const WSAENETRESET: i32 = 10052;

/// One UDP socket, without TCP. Bound to `[::]`, it serves both IPv6 and IPv4.
pub struct UdpSocket {
    socket: mio::net::UdpSocket,
    state: UdpSocketState,
    local_address: SocketAddr,
    slots: Box<[u8]>,
    pub(super) poller: Poller,
    /// Whether an arrival ends a wait.
    is_registered: bool,
    /// The poller reports only new arrivals, so a wait must know of datagrams that were left
    /// unread.
    is_drained: bool,
    /// When the socket was last seen empty. This bounds the error from a step of the wall clock,
    /// which kernel timestamps follow.
    empty_time: Instant,
}

impl UdpSocket {
    /// Binds a socket to `address`.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = create_socket(address, Type::DGRAM)?;
        // Linux grants less without an error, and BSD refuses. The read schedule fits any default.
        let result = (socket.set_send_buffer_size(KERNEL_BUFFER_LEN))
            .and(socket.set_recv_buffer_size(KERNEL_BUFFER_LEN));
        tracing::debug!(?result, receive_len = socket.recv_buffer_size()?, "set the UDP buffers");
        socket.bind(&address.into())?;
        let socket = mio::net::UdpSocket::from_std(socket.into());
        Ok(Self {
            state: UdpSocketState::new((&socket).into())?,
            local_address: socket.local_addr()?,
            socket,
            slots: vec![0; SLOT_COUNT * SLOT_LEN].into(),
            poller: Poller::new()?,
            is_registered: false,
            is_drained: true,
            empty_time: Instant::now(),
        })
    }
}

impl Socket for UdpSocket {
    fn send(&mut self, batch: &SendBatch<'_>) -> io::Result<()> {
        let map_ip = |ip| match ip {
            IpAddr::V4(ip) if self.local_address.is_ipv6() => ip.to_ipv6_mapped().into(),
            ip => ip,
        };
        let mut destination = batch.destination;
        destination.set_ip(map_ip(destination.ip()));
        let src_ip =
            batch.local_ip.filter(|_| self.local_address.ip().is_unspecified()).map(map_ip);
        let max_len = batch.segment_len * self.state.max_gso_segments();
        batch.contents.chunks(max_len).try_for_each(|contents| {
            let segment_size = Some(batch.segment_len);
            let transmit = Transmit { destination, ecn: None, contents, segment_size, src_ip };
            self.state.try_send((&self.socket).into(), &transmit)
        })
    }

    fn receive(&mut self, handle: &mut dyn FnMut(ReceivedBatch<'_>)) -> io::Result<bool> {
        let (slots, _) = self.slots.as_chunks_mut::<SLOT_LEN>();
        let mut slots = slots.iter_mut();
        let mut buffers: [_; SLOT_COUNT] =
            std::array::from_fn(|_| IoSliceMut::new(slots.next().map_or(&mut [], |slot| slot)));
        let mut metas = [RecvMeta::default(); SLOT_COUNT];
        let read_time = Instant::now();
        let receive = || self.state.recv((&self.socket).into(), &mut buffers, &mut metas);
        let count = match self.socket.try_io(receive) {
            Ok(count) => count,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
            Err(error) if is_icmp_error(&error) => return Ok(true),
            Err(error) => return Err(error),
        };
        let now = Instant::now();
        let unix_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        for (buffer, meta) in buffers.iter_mut().zip(&metas[..count]) {
            let age = meta.timestamp.and_then(|timestamp| unix_time.checked_sub(timestamp));
            let age = age.unwrap_or_default().min(now - self.empty_time);
            let mut source = meta.addr;
            source.set_ip(source.ip().to_canonical());
            handle(ReceivedBatch {
                source,
                local_ip: meta.dst_ip.map(|ip| ip.to_canonical()),
                contents: &mut buffer[..meta.len],
                segment_len: meta.stride.max(1),
                arrival_time: now - age,
            });
        }
        self.is_drained = count < SLOT_COUNT.min(quinn_udp::BATCH_SIZE);
        if self.is_drained {
            self.empty_time = read_time;
        }
        Ok(!self.is_drained)
    }

    fn wait(&mut self, deadline: Option<Instant>, wake_on_arrival: bool) -> io::Result<()> {
        let timeout = match deadline {
            _ if wake_on_arrival && !self.is_drained => Some(Duration::ZERO),
            _ => deadline.map(|deadline| deadline.saturating_duration_since(Instant::now())),
        };
        if wake_on_arrival != self.is_registered && timeout != Some(Duration::ZERO) {
            if wake_on_arrival {
                drop(self.poller.register(&mut self.socket, Interest::READABLE)?)
            } else {
                self.poller.deregister(&mut self.socket)?
            }
            self.is_registered = wake_on_arrival;
        }
        self.poller.wait(timeout)
    }

    fn create_waker(&self) -> Waker {
        self.poller.create_waker()
    }

    fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// quinn-udp reports the kernel's timestamps only on Linux and Android.
    fn has_arrival_times(&self) -> bool {
        cfg!(any(target_os = "linux", target_os = "android"))
    }
}

/// Creates a non-blocking socket for `address`. An IPv6 socket serves IPv4 too.
pub(super) fn create_socket(address: SocketAddr, kind: Type) -> io::Result<socket2::Socket> {
    let socket = socket2::Socket::new(Domain::for_address(address), kind, None)?;
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.set_nonblocking(true)?;
    Ok(socket)
}

/// Windows reports an ICMP error for an earlier datagram as a failed read.
fn is_icmp_error(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::ConnectionReset || error.raw_os_error() == Some(WSAENETRESET)
}
