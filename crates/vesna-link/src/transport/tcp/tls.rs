//! The outer TLS: rustls's defaults, as an HTTPS client and a self-signed HTTPS server use them.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use rand::{Rng, RngExt};
use rcgen::{CertificateParams, DistinguishedName, DnType, KeyPair};
use rustls::client::Resumption;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::{CryptoProvider, verify_tls12_signature, verify_tls13_signature};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{ClientConfig, DigitallySignedStruct, Error, ServerConfig, SignatureScheme};

use crate::transport::create_crypto_provider;

/// The most common name in self-signed certificates.
const COMMON_NAME: &str = "localhost";

/// The certificate's age is random, so that it does not tell when the node started.
const MAX_CERTIFICATE_AGE: Duration = Duration::from_hours(2 * 365 * 24);
const CERTIFICATE_LIFETIME: Duration = Duration::from_hours(10 * 365 * 24);

/// Both configurations, each built when it is first needed.
pub(crate) struct OuterTls {
    certificate_time: SystemTime,
    client: OnceLock<Arc<ClientConfig>>,
    server: OnceLock<Arc<ServerConfig>>,
}

impl OuterTls {
    pub(crate) fn new(wall_time: SystemTime, rng: &mut impl Rng) -> Self {
        let certificate_time = wall_time - MAX_CERTIFICATE_AGE.mul_f64(rng.random());
        Self { certificate_time, client: OnceLock::new(), server: OnceLock::new() }
    }

    pub(super) fn get_client_config(&self) -> Arc<ClientConfig> {
        let build = || build_client_config().expect("the TLS settings are constant").into();
        self.client.get_or_init(build).clone()
    }

    pub(super) fn get_server_config(&self) -> Arc<ServerConfig> {
        let build = || {
            build_server_config(self.certificate_time)
                .expect("the TLS settings are constant")
                .into()
        };
        self.server.get_or_init(build).clone()
    }
}

fn build_client_config() -> Result<ClientConfig, Error> {
    let provider = Arc::new(create_crypto_provider());
    let mut config = ClientConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(AnyCertificate(provider)))
        .with_no_client_auth();
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    // A ticket would link this node's connections from different addresses.
    config.resumption = Resumption::disabled();
    Ok(config)
}

/// The key is new at each start, and unrelated to the node's identity.
fn build_server_config(issue_time: SystemTime) -> Result<ServerConfig, Box<dyn std::error::Error>> {
    let key = KeyPair::generate()?;
    let mut parameters = CertificateParams::new([COMMON_NAME.into()])?;
    parameters.distinguished_name = DistinguishedName::new();
    parameters.distinguished_name.push(DnType::CommonName, COMMON_NAME);
    parameters.not_before = issue_time.into();
    parameters.not_after = (issue_time + CERTIFICATE_LIFETIME).into();
    let certificate = parameters.self_signed(&key)?;
    let mut config = ServerConfig::builder_with_provider(create_crypto_provider().into())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(vec![certificate.into()], key.into())?;
    config.alpn_protocols = vec![b"http/1.1".to_vec()];
    Ok(config)
}

/// Accepts every certificate, since the handshake inside authenticates the friend.
#[derive(Debug)]
struct AnyCertificate(Arc<CryptoProvider>);

impl ServerCertVerifier for AnyCertificate {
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
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls12_signature(
            message,
            certificate,
            signature,
            &self.0.signature_verification_algorithms,
        )
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        verify_tls13_signature(
            message,
            certificate,
            signature,
            &self.0.signature_verification_algorithms,
        )
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.signature_verification_algorithms.supported_schemes()
    }
}
