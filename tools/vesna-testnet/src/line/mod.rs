//! The emulated access line, below the code that ships.
//!
//! It needs no thread and no timer of its own. The sender computes when a packet would leave its
//! uplink, and sends it at once with the remaining delay in a header. The receiver adds that to the
//! kernel's receive time, passes the packet through its own delay and downlink, and holds it until
//! then. The delay is relative, so machines need no common clock. Time that the real network
//! takes above its usual transit time is deducted from the remaining delay.

mod control;
mod load;
mod socket;
mod transit;

pub(crate) use control::{Counter, LineControl};
pub(crate) use load::{LineLoad, SampledLine, record_line_loads};
pub(crate) use socket::EmulatedSocket;
