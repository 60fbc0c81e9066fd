//! The operating system's sockets, and when they are read.

mod poller;
pub(crate) mod read_schedule;
pub(crate) mod socket;
pub(crate) mod tcp;
pub(crate) mod udp;
