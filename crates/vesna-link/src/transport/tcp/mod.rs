//! Datagrams inside TLS on TCP, for networks that drop or throttle UDP.
//!
//! The TLS here is camouflage, and keeps the port silent to strangers. It carries the same sealed
//! and masked datagrams as UDP does, so a link has one handshake and one rate control on either
//! transport.

pub(crate) mod dial_limit;
pub(crate) mod group;
mod key_exchange;
pub(crate) mod listener;
mod socks;
pub(crate) mod stream;
pub(crate) mod tls;
pub(crate) mod token;
