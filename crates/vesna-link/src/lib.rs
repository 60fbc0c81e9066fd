//! The connections between friends: masked, mutually authenticated QUIC, on one UDP socket or
//! inside TLS on TCP.
//!
//! One iteration of a node's loop:
//!
//! ```text
//! links.wait(Instant::now(), &mut socket, protocol_deadline)?;
//! let now = Instant::now();
//! links.receive(now, &mut socket)?;
//! while let Some(event) = links.poll_event() { /* pass it to the protocol */ }
//! links.transmit(now, &mut socket, &mut |lane, is_ready| protocol.poll_message(time, lane, is_ready));
//! ```

mod congestion;
mod event;
mod friend;
#[cfg(test)]
mod fuzz;
mod io;
mod links;
mod peer;
pub mod timing;
mod transport;
#[cfg(test)]
mod vectors;

pub use event::{Event, LinkStatus, OfflineReason, RateLimits, Stats, Transport};
pub use friend::address::{Address, ParseAddressError};
pub use friend::identity::{Fingerprint, Identity};
pub use friend::invite::{Invite, InviteError};
pub use friend::own_addresses::InterfaceAddress;
pub use friend::proxy::{Credentials, Proxy};
pub use friend::record::Friend;
pub use io::socket::{ByteStream, ReceivedBatch, SendBatch, Socket, TcpMode};
pub use io::tcp::UdpTcpSocket;
pub use io::udp::UdpSocket;
pub use links::{Links, MessageSource};
