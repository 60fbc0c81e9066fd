//! The size limit and the classes of datagrams.

/// The longest sealed datagram. It fits the smallest MTU of IPv6.
pub(crate) const MAX_SEALED_LEN: usize = 1232;

/// Whether datagrams may wait behind bulk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Class {
    Priority,
    Bulk,
    /// As `Priority`, on a session that is not up yet.
    Handshake {
        is_dialer: bool,
    },
    /// As `Handshake`, in a trial of TCP. Only an owner's limit is charged, since the pacer has the
    /// rate of throttled UDP, which is to go on meanwhile.
    Trial,
}
