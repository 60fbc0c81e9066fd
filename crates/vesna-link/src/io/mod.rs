//! The operating system's sockets, and when they are read.

pub(crate) mod read_schedule;
pub(crate) mod socket;
pub(crate) mod udp;
