//! TLS 1.3 with raw Ed25519 public keys at both ends.
//!
//! The friend's key is checked inside the handshake, so a dialer never shows its own key to anyone
//! else. Only an inviter with an open invite accepts any key.

use std::sync::Arc;

use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::ring::{cipher_suite, sign};
use rustls::crypto::{
    CryptoProvider, WebPkiSupportedAlgorithms, verify_tls13_signature_with_raw_key,
};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::AlwaysResolvesServerRawPublicKeys;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, PeerIncompatible,
    SignatureScheme,
};

use crate::friend::identity::{Fingerprint, Identity};
use crate::transport::create_crypto_provider;

/// A node's key, from which each session's configuration is built.
pub(crate) struct TlsIdentity {
    provider: Arc<CryptoProvider>,
    key: Arc<CertifiedKey>,
}

impl TlsIdentity {
    pub(crate) fn new(identity: &Identity) -> Self {
        let cipher_suites = vec![cipher_suite::TLS13_AES_128_GCM_SHA256];
        let signing_key =
            sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(&identity.encode_pkcs8()[..]))
                .expect("an identity is an Ed25519 key");
        Self {
            provider: Arc::new(CryptoProvider { cipher_suites, ..create_crypto_provider() }),
            key: Arc::new(CertifiedKey::new(vec![identity.encode_spki().into()], signing_key)),
        }
    }

    pub(crate) fn build_client_config(&self, expected: Option<Fingerprint>) -> QuicClientConfig {
        let resolver = Arc::new(AlwaysResolvesClientRawPublicKeys::new(self.key.clone()));
        let mut config = rustls::ClientConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has a TLS 1.3 suite")
            .dangerous()
            .with_custom_certificate_verifier(self.create_verifier(expected))
            .with_client_cert_resolver(resolver);
        config.resumption = Resumption::disabled();
        config.try_into().expect("the provider has QUIC's initial suite")
    }

    pub(crate) fn build_server_config(&self, expected: Option<Fingerprint>) -> QuicServerConfig {
        let mut config = rustls::ServerConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider has a TLS 1.3 suite")
            .with_client_cert_verifier(self.create_verifier(expected))
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(self.key.clone())));
        config.send_tls13_tickets = 0;
        config.try_into().expect("the provider has QUIC's initial suite")
    }

    fn create_verifier(&self, expected: Option<Fingerprint>) -> Arc<KeyVerifier> {
        let algorithms = self.provider.signature_verification_algorithms;
        Arc::new(KeyVerifier { expected, algorithms })
    }
}

/// Accepts the raw public key with the `expected` fingerprint, or any key if there is none.
#[derive(Debug)]
struct KeyVerifier {
    expected: Option<Fingerprint>,
    algorithms: WebPkiSupportedAlgorithms,
}

impl KeyVerifier {
    /// rustls reports the error to the other end as the alert `AccessDenied`.
    fn verify_key(&self, key: &[u8]) -> Result<(), Error> {
        match self.expected {
            Some(expected) if expected != Fingerprint::from_spki(key) => {
                Err(CertificateError::ApplicationVerificationFailure.into())
            }
            _ => Ok(()),
        }
    }
}

/// The methods that rustls declares separately for clients and for servers.
macro_rules! verify_possession {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _key: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls13RequiredForQuic.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let key = key.as_ref().into();
            verify_tls13_signature_with_raw_key(message, &key, signature, &self.algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for KeyVerifier {
    verify_possession!();

    fn verify_server_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.verify_key(key).map(|()| ServerCertVerified::assertion())
    }
}

impl ClientCertVerifier for KeyVerifier {
    verify_possession!();

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.verify_key(key).map(|()| ClientCertVerified::assertion())
    }
}
