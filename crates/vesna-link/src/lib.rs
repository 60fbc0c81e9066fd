//! The connections between friends: masked, mutually authenticated QUIC on one UDP socket.
//!
//! One turn of a node's loop:
//!
//! ```text
//! links.wait(Instant::now(), &mut socket, protocol_deadline)?;
//! let now = Instant::now();
//! links.receive(now, &mut socket)?;
//! while let Some(event) = links.poll_event() { /* pass it to the protocol */ }
//! links.transmit(now, &mut socket, &mut |lane, is_ready| protocol.poll_message(time, lane, is_ready));
//! ```

mod address;
mod beacon;
mod codec;
mod connection;
mod context;
mod delay;
mod download_limit;
mod envelope;
mod event;
mod framing;
mod friend;
#[cfg(test)]
mod fuzz;
mod identity;
mod invite;
mod links;
mod loss;
mod mask;
mod migration;
mod own_addresses;
mod pacer;
mod peer;
mod quic;
mod rate;
mod session;
mod signal;
mod socket;
mod tls;
mod train;
mod udp;
mod uplink;
mod wake;

pub use address::{Address, ParseAddressError};
pub use event::{Event, LinkStatus, OfflineReason, RateLimits, Stats};
pub use friend::Friend;
pub use identity::{Fingerprint, Identity};
pub use invite::{Invite, InviteError};
pub use links::{Links, MessageSource};
pub use socket::{ReceivedBatch, SendBatch, Socket};
pub use udp::UdpSocket;
