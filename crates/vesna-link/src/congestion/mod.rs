//! Rate control. It takes delay samples and byte counts, and returns send budgets.
//!
//! The node has one [`uplink::Uplink`], and each connection one [`path::Path`]. Nothing here
//! depends on a transport.

pub(crate) mod capacity_probe;
pub(crate) mod delay;
mod epoch;
pub(crate) mod handshakes;
mod loss;
pub(crate) mod pacer;
pub(crate) mod path;
pub(crate) mod rate;
pub(crate) mod uplink;
