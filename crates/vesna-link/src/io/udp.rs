//! The operating system's UDP socket, with segmentation offload and kernel receive timestamps.

use std::io::{self, IoSliceMut};
#[cfg(not(unix))]
use std::net::UdpSocket as WakeSocket;
use std::net::{IpAddr, SocketAddr};
#[cfg(unix)]
use std::os::unix::net::UnixDatagram as WakeSocket;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Wake, Waker};
use std::time::{Instant, SystemTime};

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::{Domain, Type};

use crate::io::socket::{ReceivedBatch, SendBatch, Socket};

/// The kernel buffer to request in each direction. It holds what arrives between two reads.
const KERNEL_BUFFER_LEN: usize = 4 << 20;

/// The batches that one system call reads.
const SLOT_COUNT: usize = 16;

/// The longest batch that receive offload produces. Untouched pages cost no memory.
const SLOT_LEN: usize = 1 << 16;

/// One UDP socket. Bound to `[::]`, it serves both IPv6 and IPv4.
pub struct UdpSocket {
    socket: socket2::Socket,
    state: UdpSocketState,
    local_address: SocketAddr,
    slots: Box<[u8]>,
    signal: Arc<WakeSignal>,
    /// When the socket was last seen empty. This bounds the error from a step of the wall clock,
    /// which kernel timestamps follow.
    empty_time: Instant,
}

impl UdpSocket {
    /// Binds a socket to `address`.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = socket2::Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
        if address.is_ipv6() {
            socket.set_only_v6(false)?;
        }
        socket.set_recv_buffer_size(KERNEL_BUFFER_LEN)?;
        socket.set_send_buffer_size(KERNEL_BUFFER_LEN)?;
        socket.bind(&address.into())?;
        let local_address = socket.local_addr()?.as_socket().unwrap_or(address);
        Ok(Self {
            state: UdpSocketState::new((&socket).into())?,
            socket,
            local_address,
            slots: vec![0; SLOT_COUNT * SLOT_LEN].into(),
            signal: Arc::new(WakeSignal::new()?),
            empty_time: Instant::now(),
        })
    }
}

impl Socket for UdpSocket {
    fn send(&mut self, batch: &SendBatch<'_>) -> io::Result<()> {
        let mut destination = batch.destination;
        if let (IpAddr::V4(ip), true) = (destination.ip(), self.local_address.is_ipv6()) {
            destination.set_ip(ip.to_ipv6_mapped().into());
        }
        let max_len = batch.segment_len * self.state.max_gso_segments();
        batch.contents.chunks(max_len).try_for_each(|contents| {
            let segment_size = Some(batch.segment_len);
            let transmit =
                Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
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
        let count = match self.state.recv((&self.socket).into(), &mut buffers, &mut metas) {
            Ok(count) => count,
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => 0,
            // Windows reports an ICMP error for an earlier datagram this way.
            Err(error) if error.kind() == io::ErrorKind::ConnectionReset => return Ok(true),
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
                contents: &mut buffer[..meta.len],
                segment_len: meta.stride.max(1),
                arrival_time: now - age,
            });
        }
        let is_empty = count < SLOT_COUNT.min(quinn_udp::BATCH_SIZE);
        if is_empty {
            self.empty_time = read_time;
        }
        Ok(!is_empty)
    }

    fn wait(&mut self, deadline: Option<Instant>, wake_on_arrival: bool) -> io::Result<()> {
        let timeout = deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
        let timeout = timeout.and_then(|timeout| Timespec::try_from(timeout).ok());
        let mut descriptors = [
            PollFd::new(&self.signal.receiver, PollFlags::IN),
            PollFd::new(&self.socket, PollFlags::IN),
        ];
        match poll(&mut descriptors[..1 + usize::from(wake_on_arrival)], timeout.as_ref()) {
            Ok(_) | Err(rustix::io::Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        if !descriptors[0].revents().is_empty() {
            self.signal.receiver.recv(&mut [0])?;
            self.signal.is_pending.swap(false, Ordering::AcqRel);
        }
        Ok(())
    }

    fn create_waker(&self) -> Waker {
        self.signal.clone().into()
    }

    fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }
}

/// A socket pair that holds at most one byte, so that neither end ever blocks.
struct WakeSignal {
    sender: WakeSocket,
    receiver: WakeSocket,
    is_pending: AtomicBool,
}

impl WakeSignal {
    fn new() -> io::Result<Self> {
        #[cfg(unix)]
        let (sender, receiver) = WakeSocket::pair()?;
        #[cfg(not(unix))]
        let (sender, receiver) = {
            let socket = WakeSocket::bind((std::net::Ipv4Addr::LOCALHOST, 0))?;
            socket.connect(socket.local_addr()?)?;
            (socket.try_clone()?, socket)
        };
        Ok(Self { sender, receiver, is_pending: AtomicBool::new(false) })
    }
}

impl Wake for WakeSignal {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_pending.swap(true, Ordering::AcqRel) && self.sender.send(&[0]).is_err() {
            self.is_pending.store(false, Ordering::Release);
        }
    }
}
