//! Mutually authenticated QUIC, masked so that its datagrams look random.

pub(crate) mod endpoint;
pub(crate) mod envelope;
pub(crate) mod framing;
pub(crate) mod lengths;
pub(crate) mod mask;
pub(crate) mod migration;
pub(crate) mod packet_pool;
pub(crate) mod session;
pub(crate) mod tls;
