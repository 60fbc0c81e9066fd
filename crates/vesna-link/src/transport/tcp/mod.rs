//! Datagrams inside ordinary TLS on TCP, for networks that drop UDP.
//!
//! The TLS here is camouflage and authenticates nobody. It carries the same sealed and masked
//! datagrams as UDP does, so a link has one handshake and one rate control on either transport.

pub(crate) mod group;
pub(crate) mod listener;
mod socks;
pub(crate) mod stream;
pub(crate) mod tls;
