//! Carries messages to one friend.

pub(crate) mod connection;
pub(crate) mod quic;
pub(crate) mod signal;
