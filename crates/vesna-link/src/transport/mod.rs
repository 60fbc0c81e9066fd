//! Carries messages to one friend.
//!
//! A [`connection::Connection`] schedules messages onto a [`quic::session::Session`], whose
//! datagrams a [`carrier::Carrier`] takes over UDP or [`tcp`].

pub(crate) mod carrier;
pub(crate) mod connection;
pub(crate) mod quic;
pub(crate) mod signal;
pub(crate) mod tcp;

fn create_crypto_provider() -> rustls::crypto::CryptoProvider {
    #[allow(
        deprecated,
        reason = "ring has no post-quantum key exchange; see docs/internals/links.md"
    )]
    rustls::crypto::ring::default_provider()
}
