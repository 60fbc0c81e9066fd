//! The operating system's TCP sockets, beside its UDP socket.

use std::io::{self, IoSlice, Read, Write};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::task::Waker;
use std::time::Instant;

use mio::Interest;
use mio::net::{TcpListener, TcpStream};
use socket2::Type;

use super::poller::Readiness;
use super::socket::{ByteStream, ReceivedBatch, SendBatch, Socket, TcpMode};
use super::udp::{UdpSocket, create_socket};

const LISTEN_BACKLOG: i32 = 128;

/// For port 0, the kernel picks a port that is free for UDP, and may be taken for TCP.
const MAX_PORT_RETRY_COUNT: u32 = 16;

/// The kernel takes no more data while this much is unsent, so a backlog stays in the node's fair
/// queues.
#[cfg(any(target_os = "linux", target_os = "android"))]
const MAX_UNSENT_LEN: u32 = 8 << 10;

/// A UDP socket, a TCP listener with the same port number, and their TCP connections.
pub struct UdpTcpSocket {
    udp: UdpSocket,
    listener: Option<(TcpListener, Arc<Readiness>)>,
    /// The bound TCP socket, which accepts nothing until the first mode is set.
    reserved_port: Option<io::Result<socket2::Socket>>,
    mode: TcpMode,
}

struct PolledStream {
    stream: TcpStream,
    readiness: Arc<Readiness>,
}

impl UdpTcpSocket {
    /// Binds both sockets to `address`. If another program has the TCP port, the node still dials
    /// over TCP, and logs a warning. The TCP port is closed until [`Socket::set_tcp_mode`] opens it.
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let mut remaining_count = if address.port() == 0 { MAX_PORT_RETRY_COUNT } else { 0 };
        let (udp, listener) = loop {
            let udp = UdpSocket::bind(address)?;
            match bind_tcp_socket(udp.get_local_address()) {
                Err(_) if remaining_count > 0 => remaining_count -= 1,
                listener => break (udp, listener),
            }
        };
        Ok(Self { udp, listener: None, reserved_port: Some(listener), mode: TcpMode::Direct })
    }

    fn start_listening(&mut self, socket: io::Result<socket2::Socket>) {
        let listener = socket.and_then(|socket| {
            socket.listen(LISTEN_BACKLOG)?;
            let mut listener = TcpListener::from_std(socket.into());
            let readiness = self.udp.poller.register(&mut listener, Interest::READABLE)?;
            Ok((listener, readiness))
        });
        if let Err(error) = &listener {
            tracing::warn!(%error, "cannot listen on TCP; friends without UDP cannot dial this node");
        }
        self.listener = listener.ok();
    }

    fn register_stream(&mut self, mut stream: TcpStream) -> io::Result<Box<dyn ByteStream>> {
        stream.set_nodelay(true)?;
        #[cfg(any(target_os = "linux", target_os = "android"))]
        socket2::SockRef::from(&stream).set_tcp_notsent_lowat(MAX_UNSENT_LEN)?;
        let interest = Interest::READABLE | Interest::WRITABLE;
        let readiness = self.udp.poller.register(&mut stream, interest)?;
        Ok(Box::new(PolledStream { stream, readiness }))
    }
}

impl Socket for UdpTcpSocket {
    fn send(&mut self, batch: &SendBatch<'_>) -> io::Result<()> {
        self.udp.send(batch)
    }

    fn receive(&mut self, handle: &mut dyn FnMut(ReceivedBatch<'_>)) -> io::Result<bool> {
        self.udp.receive(handle)
    }

    fn wait(&mut self, deadline: Option<Instant>, wake_on_arrival: bool) -> io::Result<()> {
        self.udp.wait(deadline, wake_on_arrival)
    }

    fn create_waker(&self) -> Waker {
        self.udp.create_waker()
    }

    fn get_local_address(&self) -> SocketAddr {
        self.udp.get_local_address()
    }

    fn has_arrival_times(&self) -> bool {
        self.udp.has_arrival_times()
    }

    fn connect_tcp(&mut self, address: SocketAddr) -> io::Result<Box<dyn ByteStream>> {
        let socket = create_socket(address, Type::STREAM)?;
        let own_ip = self.get_local_address().ip();
        // A connection leaves from the address of the UDP socket, which may select a VPN, and fails
        // if that is of the other family. Loopback cannot be joined to any other address.
        let crosses_loopback = match self.mode {
            TcpMode::Direct => address.ip().is_loopback() && !own_ip.is_loopback(),
            _ => address.ip().is_loopback() || own_ip.is_loopback(),
        };
        if !crosses_loopback && own_ip != Ipv6Addr::UNSPECIFIED {
            socket.bind(&SocketAddr::new(own_ip, 0).into())?;
        }
        // A connection in progress is reported by an error that has no stable `ErrorKind`. Any other
        // error shows again at the first read, or as a timeout.
        let _ = socket.connect(&address.into());
        self.register_stream(TcpStream::from_std(socket.into()))
    }

    fn set_tcp_mode(&mut self, mode: TcpMode) {
        let reserved_port = self.reserved_port.take();
        if std::mem::replace(&mut self.mode, mode) == mode {
            return reserved_port.into_iter().for_each(|socket| self.start_listening(socket));
        }
        drop(reserved_port);
        self.listener = None;
        let mut address = self.get_local_address();
        match mode {
            TcpMode::Direct => {}
            TcpMode::Proxied | TcpMode::Closed => return,
            TcpMode::OnionService => address.set_ip(Ipv4Addr::LOCALHOST.into()),
        }
        self.start_listening(bind_tcp_socket(address));
    }

    fn has_tcp_port_failed(&self) -> bool {
        !matches!(self.mode, TcpMode::Proxied | TcpMode::Closed)
            && self.listener.is_none()
            && self.reserved_port.is_none()
    }

    fn defer_tcp_reads(&mut self, deadline: Instant) {
        std::thread::sleep(deadline.saturating_duration_since(Instant::now()));
    }

    fn accept_tcp(&mut self) -> io::Result<(Box<dyn ByteStream>, SocketAddr)> {
        let (listener, readiness) = self.listener.as_ref().ok_or(io::ErrorKind::WouldBlock)?;
        let (stream, mut source) = readiness.readable.try_io(|| listener.accept())?;
        source.set_ip(source.ip().to_canonical());
        Ok((self.register_stream(stream)?, source))
    }
}

impl ByteStream for PolledStream {
    fn get_local_ip(&self) -> Option<IpAddr> {
        Some(self.stream.local_addr().ok()?.ip().to_canonical())
    }
}

impl Read for PolledStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.readiness.readable.try_io(|| self.stream.read(buffer))
    }
}

impl Write for PolledStream {
    fn write(&mut self, buffer: &[u8]) -> io::Result<usize> {
        self.readiness.writable.try_io(|| self.stream.write(buffer))
    }

    fn write_vectored(&mut self, buffers: &[IoSlice<'_>]) -> io::Result<usize> {
        self.readiness.writable.try_io(|| self.stream.write_vectored(buffers))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn bind_tcp_socket(address: SocketAddr) -> io::Result<socket2::Socket> {
    let socket = create_socket(address, Type::STREAM)?;
    // On Unix, this allows a restart while old connections linger. On Windows, it shares the port.
    socket.set_reuse_address(cfg!(unix))?;
    socket.bind(&address.into())?;
    Ok(socket)
}
