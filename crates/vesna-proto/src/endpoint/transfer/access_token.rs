//! Tickets, with which a source recognizes its own hit without having kept it.

use std::ops::Range;
use std::time::Duration;

use rand::RngExt;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};

use crate::endpoint::Context;
use crate::route::ROUTE_LIFETIME;
use crate::wire::frame::{CircuitSecret, Ticket};
use crate::wire::{DecodeError, Reader};
use crate::{ContentHash, Time};

/// The time for which a ticket outlives [`ROUTE_LIFETIME`]. It is random, and ends before the
/// ticket's key is erased, so that the expiry shows neither the source's clock nor its rotation.
const EXTRA_LIFETIME: Range<Duration> = Duration::from_secs(30)..Duration::from_secs(60);

const NONCE_LEN: usize = 12;
const PLAINTEXT_LEN: usize = 36;

/// The right to open circuits for one file at one source.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct AccessToken {
    /// Shown to the source, and so to every relay: `nonce (12) | sealed content hash (32) and
    /// expiry (4) | tag (16)`. Its key rotates with the route keys and has no identifier, which
    /// would name the source.
    pub(crate) ticket: Ticket,
    /// Keys the circuits. The source derives it again from the ticket.
    pub(crate) secret: CircuitSecret,
}

impl AccessToken {
    pub(crate) fn issue(context: &mut Context<'_>, hash: &ContentHash) -> Self {
        let route_key = context.router.iter_keys().next().expect("a key ring is never empty");
        let expires_at = context.now + ROUTE_LIFETIME + context.rng.random_range(EXTRA_LIFETIME);
        let nonce: [u8; NONCE_LEN] = context.rng.random();
        let mut sealed = [&hash.0[..], &to_wrapped_millis(expires_at).to_be_bytes()].concat();
        derive_ticket_key(route_key)
            .seal_in_place_append_tag(
                Nonce::assume_unique_for_key(nonce),
                Aad::empty(),
                &mut sealed,
            )
            .expect("the plaintext is within the cipher's limit");
        let ticket = [&nonce[..], &sealed].concat().try_into().expect("the fields fill a ticket");
        Self { ticket, secret: derive_secret(route_key, &ticket) }
    }

    /// Returns the access token and its file, if this node issued `ticket` and it has not expired.
    pub(crate) fn redeem(context: &Context<'_>, ticket: Ticket) -> Option<(Self, ContentHash)> {
        context.router.iter_keys().find_map(|route_key| {
            let mut copy = ticket;
            let (nonce, sealed) = copy.split_first_chunk_mut()?;
            let nonce = Nonce::assume_unique_for_key(*nonce);
            derive_ticket_key(route_key).open_in_place(nonce, Aad::empty(), sealed).ok()?;
            let mut reader = Reader::new(&sealed[..PLAINTEXT_LEN]);
            let (hash, expires_at) = (reader.read_array().ok()?, reader.read_u32().ok()?);
            let is_live = expires_at.wrapping_sub(to_wrapped_millis(context.now)).cast_signed() > 0;
            let token = Self { ticket, secret: derive_secret(route_key, &ticket) };
            (is_live || !context.tuning.limits_route_age).then_some((token, ContentHash(hash)))
        })
    }

    /// Returns the subject of the routes on which this access token opens circuits.
    pub(crate) fn ticket(&self) -> &[u8] {
        &self.ticket
    }

    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        output.extend(self.ticket);
        output.extend(self.secret);
    }

    pub(crate) fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self { ticket: reader.read_array()?, secret: reader.read_array()? })
    }
}

fn to_wrapped_millis(time: Time) -> u32 {
    (time.as_micros() / 1000) as u32
}

fn derive_ticket_key(route_key: &[u8; 32]) -> LessSafeKey {
    let key = blake3::derive_key("vesna 2 ticket key", route_key);
    LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &key).expect("the key has 32 bytes"))
}

fn derive_secret(route_key: &[u8; 32], ticket: &Ticket) -> CircuitSecret {
    let mut hasher = blake3::Hasher::new_derive_key("vesna 2 ticket secret");
    let mut secret = CircuitSecret::default();
    hasher.update(route_key).update(ticket).finalize_xof().fill(&mut secret);
    secret
}
