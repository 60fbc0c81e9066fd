//! The key exchange `X25519MLKEM768`, which rustls's `ring` provider lacks.
//!
//! Browsers and rustls's default provider offer it. Its key share is most of their `ClientHello`,
//! so one without it stands out by its length alone.

use ml_kem::kem::{Decapsulate, Encapsulate, Kem, KeyExport, TryKeyInit};
use ml_kem::{DecapsulationKey, EncapsulationKey, MlKem768};
use rand::SeedableRng;
use rand::rngs::StdRng;
use ring::rand::SystemRandom;
use rustls::crypto::ring::kx_group::X25519;
use rustls::crypto::{ActiveKeyExchange, CompletedKeyExchange, SharedSecret, SupportedKxGroup};
use rustls::{Error, NamedGroup, PeerMisbehaved, ProtocolVersion};

const X25519_LEN: usize = 32;
const INVALID_SHARE: Error = Error::PeerMisbehaved(PeerMisbehaved::InvalidKeyShare);

/// Each share and the secret are those of ML-KEM, followed by those of X25519.
#[derive(Debug)]
pub(super) struct X25519MlKem768;

struct ClientExchange {
    ml_kem: DecapsulationKey<MlKem768>,
    x25519: Box<dyn ActiveKeyExchange>,
    share: Vec<u8>,
}

impl SupportedKxGroup for X25519MlKem768 {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        let (ml_kem, public_key) = MlKem768::generate_keypair_from_rng(&mut create_rng()?);
        let x25519 = X25519.start()?;
        let share = [&public_key.to_bytes(), x25519.pub_key()].concat();
        Ok(Box::new(ClientExchange { ml_kem, x25519, share }))
    }

    fn start_and_complete(&self, client_share: &[u8]) -> Result<CompletedKeyExchange, Error> {
        let (key, x25519) = client_share.split_last_chunk::<X25519_LEN>().ok_or(INVALID_SHARE)?;
        let key = EncapsulationKey::<MlKem768>::new_from_slice(key).map_err(|_| INVALID_SHARE)?;
        let (ciphertext, secret) = key.encapsulate_with_rng(&mut create_rng()?);
        let x25519 = X25519.start_and_complete(x25519)?;
        Ok(CompletedKeyExchange {
            group: self.name(),
            pub_key: [&ciphertext, &x25519.pub_key[..]].concat(),
            secret: [&secret, x25519.secret.secret_bytes()].concat().into(),
        })
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::X25519MLKEM768
    }

    fn usable_for_version(&self, version: ProtocolVersion) -> bool {
        version == ProtocolVersion::TLSv1_3
    }
}

impl ActiveKeyExchange for ClientExchange {
    fn complete(self: Box<Self>, server_share: &[u8]) -> Result<SharedSecret, Error> {
        let (ciphertext, x25519) =
            server_share.split_last_chunk::<X25519_LEN>().ok_or(INVALID_SHARE)?;
        let secret = self.ml_kem.decapsulate_slice(ciphertext).map_err(|_| INVALID_SHARE)?;
        Ok([&secret, self.x25519.complete(x25519)?.secret_bytes()].concat().into())
    }

    fn hybrid_component(&self) -> Option<(NamedGroup, &[u8])> {
        Some((self.x25519.group(), self.x25519.pub_key()))
    }

    fn complete_hybrid_component(self: Box<Self>, share: &[u8]) -> Result<SharedSecret, Error> {
        self.x25519.complete(share)
    }

    fn pub_key(&self) -> &[u8] {
        &self.share
    }

    fn group(&self) -> NamedGroup {
        NamedGroup::X25519MLKEM768
    }
}

fn create_rng() -> Result<StdRng, Error> {
    let seed = ring::rand::generate(&SystemRandom::new());
    Ok(StdRng::from_seed(seed.map_err(|_| Error::FailedToGetRandomBytes)?.expose()))
}
