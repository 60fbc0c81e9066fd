//! Lets a client authenticate the node before it sends a passphrase.
//!
//! Any user of the machine can bind the port of a node that has stopped, while a prompt or a tab
//! still waits for the passphrase. The key is not a token, since clients send those to the port.

use axum::routing::post;
use axum::{Json, Router};
use ring::hmac;
use serde::{Deserialize, Serialize};

use super::handler::Input;

pub(super) const PATH: &str = "/proof";

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Challenge {
    challenge: String,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Proof {
    #[serde(with = "hex")]
    proof: Vec<u8>,
}

impl Challenge {
    pub(super) fn generate() -> Self {
        Self { challenge: super::guard::generate_secret() }
    }

    pub(super) fn is_answered_by(&self, response: &Proof, proof_key: &str) -> bool {
        hmac::verify(&build_key(proof_key), self.challenge.as_bytes(), &response.proof).is_ok()
    }
}

/// Returns the route that answers challenges. It needs no token.
pub(super) fn build_router(proof_key: &str) -> Router {
    let key = build_key(proof_key);
    let answer_challenge = move |Input(Challenge { challenge }): Input<Challenge>| async move {
        Json(Proof { proof: hmac::sign(&key, challenge.as_bytes()).as_ref().to_vec() })
    };
    Router::new().route(PATH, post(answer_challenge))
}

fn build_key(proof_key: &str) -> hmac::Key {
    hmac::Key::new(hmac::HMAC_SHA256, proof_key.as_bytes())
}
