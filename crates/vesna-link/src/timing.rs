//! The link layer's timers that the simulator's model of a link shares.

use std::time::Duration;

/// A link is down when nothing has been acknowledged for this long. That also covers a path that
/// is dead in one direction.
pub const LINK_TIMEOUT: Duration = Duration::from_secs(5);

/// A link is pinged in any iteration after the first interval, and wakes the node after the second,
/// so that the pings of all links share wake-ups.
pub const PING_INTERVALS: [Duration; 2] =
    [Duration::from_millis(1000), Duration::from_millis(1500)];

/// The ping intervals of a dormant link. With [`LINK_TIMEOUT`], they stay below the 15 s within
/// which a break must be reported.
pub const DORMANT_PING_INTERVALS: [Duration; 2] = [Duration::from_secs(8), Duration::from_secs(9)];

/// How long after its last message a link may become dormant.
pub const ACTIVE_PERIOD: Duration = Duration::from_secs(10);

/// The interval at which a node that carries bulk reads its socket. A relay adds half of this to
/// each hop, on average. It is also how late a timer may run.
pub const BULK_TICK: Duration = Duration::from_millis(20);

/// How long after the last bulk message [`BULK_TICK`] applies.
pub const BULK_LINGER: Duration = Duration::from_millis(300);

/// Control and search messages pass bulk, until the pacer's backlog lasts this long.
pub const MAX_PRIORITY_BACKLOG: Duration = Duration::from_millis(100);
