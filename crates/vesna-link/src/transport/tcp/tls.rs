//! The outer TLS of one direction of a friendship.
//!
//! The dialer shows the friendship's secret by a [`Token`], and the listener by signing with a key
//! that is derived from it. TLS 1.3 encrypts the certificate, so that is only padding.

use std::io;
use std::net::IpAddr;
use std::ops::Range;
use std::sync::Arc;

use rand::Rng;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{Resumption, Tls12Resumption};
use rustls::crypto::ring::{kx_group, sign};
use rustls::crypto::{CryptoProvider, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{
    ClientConfig, ClientConnection, DigitallySignedStruct, Error, PeerIncompatible, ServerConfig,
    ServerConnection, SignatureScheme,
};

use super::key_exchange::X25519MlKem768;
use super::token::{HelloRandom, Token, TokenKey, restore_hello, with_hello_nonce};
use crate::friend::identity::{Identity, Secret, generate_bytes};
use crate::transport::create_crypto_provider;

/// From one self-signed certificate to a chain. Each friendship has its own length.
const CERTIFICATE_LENS: Range<u16> = 700..3500;

/// What rustls's default provider offers, in its order.
const OFFERED_SCHEMES: [SignatureScheme; 13] = [
    SignatureScheme::ECDSA_NISTP384_SHA384,
    SignatureScheme::ECDSA_NISTP256_SHA256,
    SignatureScheme::ECDSA_NISTP521_SHA512,
    SignatureScheme::ED25519,
    SignatureScheme::RSA_PSS_SHA512,
    SignatureScheme::RSA_PSS_SHA384,
    SignatureScheme::RSA_PSS_SHA256,
    SignatureScheme::RSA_PKCS1_SHA512,
    SignatureScheme::RSA_PKCS1_SHA384,
    SignatureScheme::RSA_PKCS1_SHA256,
    SignatureScheme::ML_DSA_44,
    SignatureScheme::ML_DSA_65,
    SignatureScheme::ML_DSA_87,
];

pub(crate) struct OuterTls {
    secret: Secret,
    is_dialed_by_inviter: bool,
}

impl OuterTls {
    pub(crate) fn new(secret: &Secret, is_dialed_by_inviter: bool) -> Self {
        Self { secret: secret.clone(), is_dialed_by_inviter }
    }

    /// Returns the token in the record `hello`, if it is the dialer's.
    pub(crate) fn open_token(&self, hello: &[u8]) -> Option<Token> {
        self.derive_token_key().open(hello)
    }

    /// Returns a connection to `ip`, and its first record, which has `token`.
    pub(super) fn create_client(
        &self,
        ip: IpAddr,
        token: Token,
        rng: &mut impl Rng,
    ) -> io::Result<(ClientConnection, Vec<u8>)> {
        // With an IP address as the name, no server name is sent, as in a browser.
        let connect = || ClientConnection::new(self.build_client_config()?.into(), ip.into());
        let mut client =
            with_hello_nonce(generate_bytes(rng), connect).map_err(io::Error::other)?;
        let mut hello = Vec::new();
        client.write_tls(&mut hello)?;
        self.derive_token_key().seal(token, &mut hello).ok_or(io::ErrorKind::Unsupported)?;
        Ok((client, hello))
    }

    /// Returns a connection that answers `hello`, which [`Self::open_token`] has accepted.
    pub(super) fn create_server(&self, hello: &[u8]) -> io::Result<ServerConnection> {
        let config = self.build_server_config().map_err(io::Error::other)?;
        let mut server = ServerConnection::new(config.into()).map_err(io::Error::other)?;
        let mut unread = &restore_hello(hello)[..];
        while !unread.is_empty() && server.read_tls(&mut unread)? > 0 {}
        server.process_new_packets().map_err(io::Error::other)?;
        Ok(server)
    }

    fn build_client_config(&self) -> Result<ClientConfig, Error> {
        let (provider, spki) = (create_provider(), self.derive_listener_key().encode_spki());
        let mut config = ClientConfig::builder_with_provider(provider.clone())
            .with_safe_default_protocol_versions()?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(ListenerVerifier { spki, provider }))
            .with_no_client_auth();
        config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
        // A ticket would link this node's connections from different addresses, so none is stored. The
        // `session_ticket` extension is sent all the same, since its absence is a fingerprint.
        config.resumption =
            Resumption::disabled().tls12_resumption(Tls12Resumption::SessionIdOrTickets);
        Ok(config)
    }

    fn build_server_config(&self) -> Result<ServerConfig, Error> {
        let pkcs8 = self.derive_listener_key().encode_pkcs8();
        let key = sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(&pkcs8[..]))?;
        let Range { start, end } = CERTIFICATE_LENS;
        let len = start + u16::from_be_bytes(self.derive_key("vesna 2 tcp length")) % (end - start);
        let key = CertifiedKey::new(vec![vec![0; len.into()].into()], key);
        let mut config = ServerConfig::builder_with_provider(create_provider())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(SingleCertAndKey::from(key)));
        config.alpn_protocols = vec![b"http/1.1".to_vec()];
        config.session_storage = Arc::new(rustls::server::NoServerSessionStorage {});
        Ok(config)
    }

    fn derive_token_key(&self) -> TokenKey {
        TokenKey::new(&self.secret, self.is_dialed_by_inviter)
    }

    fn derive_listener_key(&self) -> Identity {
        Identity::from_seed(self.derive_key("vesna 2 tcp listener"))
    }

    fn derive_key<const N: usize>(&self, context: &str) -> [u8; N] {
        self.secret.derive_key(context, self.is_dialed_by_inviter, 0)
    }
}

fn create_provider() -> Arc<CryptoProvider> {
    Arc::new(CryptoProvider {
        kx_groups: vec![
            &X25519MlKem768,
            kx_group::SECP384R1,
            kx_group::X25519,
            kx_group::SECP256R1,
        ],
        secure_random: &HelloRandom,
        ..create_crypto_provider()
    })
}

/// Ignores the certificate, and accepts only a handshake that is signed with the key `spki`.
#[derive(Debug)]
struct ListenerVerifier {
    spki: Vec<u8>,
    provider: Arc<CryptoProvider>,
}

impl ServerCertVerifier for ListenerVerifier {
    fn verify_server_cert(
        &self,
        _certificate: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _message: &[u8],
        _certificate: &CertificateDer<'_>,
        _signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        Err(PeerIncompatible::ServerTlsVersionIsDisabledByOurConfig.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        _certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        let algorithms = &self.provider.signature_verification_algorithms;
        verify_tls13_signature_with_raw_key(message, &self.spki[..].into(), signature, algorithms)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        OFFERED_SCHEMES.to_vec()
    }
}
