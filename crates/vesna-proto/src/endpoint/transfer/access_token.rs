//! Tickets, with which a source recognizes its own hit without having kept it.

use std::ops::Range;
use std::time::Duration;

use rand::RngExt;

use crate::endpoint::Context;
use crate::route::ROUTE_LIFETIME;
use crate::wire::Reader;
use crate::wire::frame::{AccessToken, CircuitSecret, Ticket};
use crate::{GroupId, Time};

/// The time for which a ticket outlives [`ROUTE_LIFETIME`]. It is random, and ends before the
/// ticket's key is erased, so that the expiry shows neither the source's clock nor its rotation.
const EXTRA_LIFETIME: Range<Duration> = Duration::from_secs(30)..Duration::from_secs(60);

const TAG_LEN: usize = 8;
const PLAINTEXT_LEN: usize = size_of::<Ticket>() - TAG_LEN;

/// What a source reads in its own ticket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Grant {
    pub(crate) group: GroupId,
    pub(crate) expires_at: Time,
}

impl AccessToken {
    pub(crate) fn issue(context: &mut Context<'_>, group: GroupId) -> Self {
        let key = TicketKey::new(context.router.iter_keys().next().expect("a key ring has a key"));
        let expires_at = context.now + ROUTE_LIFETIME + context.rng.random_range(EXTRA_LIFETIME);
        let mut ticket: Ticket = context.rng.random();
        let (tag, plaintext) = ticket.split_at_mut(TAG_LEN);
        let (group_bytes, rest) = plaintext.split_at_mut(GroupId::LEN);
        group_bytes.copy_from_slice(group.as_bytes());
        rest[..size_of::<u32>()].copy_from_slice(&to_wrapped_millis(expires_at).to_be_bytes());
        tag.copy_from_slice(&key.compute_tag(plaintext));
        key.apply_mask(tag, plaintext);
        Self { ticket, secret: key.derive_secret(&ticket) }
    }

    /// Returns the access token and its grant, if this node issued `ticket` and it has not expired.
    pub(crate) fn redeem(context: &Context<'_>, ticket: Ticket) -> Option<(Self, Grant)> {
        context.router.iter_keys().map(TicketKey::new).find_map(|key| {
            let mut copy = ticket;
            let (tag, plaintext) = copy.split_at_mut(TAG_LEN);
            key.apply_mask(tag, plaintext);
            if u64::from_be_bytes(key.compute_tag(plaintext))
                != u64::from_be_bytes(*tag.first_chunk()?)
            {
                return None;
            }
            let mut reader = Reader::new(plaintext);
            let group = GroupId::from_bytes(reader.read_array().ok()?);
            let remaining_ms = reader.read_u32().ok()?.wrapping_sub(to_wrapped_millis(context.now));
            let remaining = Duration::from_millis(remaining_ms.cast_signed().max(0) as u64);
            let token = Self { ticket, secret: key.derive_secret(&ticket) };
            (!remaining.is_zero() || !context.tuning.limits_route_age)
                .then_some((token, Grant { group, expires_at: context.now + remaining }))
        })
    }
}

/// The key of the tickets that are issued under one route key.
struct TicketKey([u8; 32]);

impl TicketKey {
    fn new(route_key: &[u8; 32]) -> Self {
        Self(blake3::derive_key("vesna 3 ticket key", route_key))
    }

    fn compute_tag(&self, plaintext: &[u8]) -> [u8; TAG_LEN] {
        self.derive_bytes(0, plaintext)
    }

    fn apply_mask(&self, tag: &[u8], text: &mut [u8]) {
        let mask: [u8; PLAINTEXT_LEN] = self.derive_bytes(1, tag);
        text.iter_mut().zip(mask).for_each(|(byte, mask_byte)| *byte ^= mask_byte);
    }

    fn derive_secret(&self, ticket: &Ticket) -> CircuitSecret {
        self.derive_bytes(2, ticket)
    }

    fn derive_bytes<const LEN: usize>(&self, domain: u8, input: &[u8]) -> [u8; LEN] {
        let mut bytes = [0; LEN];
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(&[domain]).update(input).finalize_xof().fill(&mut bytes);
        bytes
    }
}

fn to_wrapped_millis(time: Time) -> u32 {
    (time.as_micros() / 1000) as u32
}
