//! Sends a hit back along the route of its query.

use std::time::Duration;

use super::replies::Reply;
use crate::LinkId;
use crate::endpoint::context::Transit;
use crate::endpoint::{Context, Path, Payload};
use crate::wire::frame::AccessToken;
use crate::wire::hit::{Hit, HitClass, HitFlags, compute_file_tag};
use crate::wire::{Kind, Query};

/// How a hit is sent.
pub(super) struct Delivery {
    pub(super) class: HitClass,
    /// Whether the hit precedes the others of its class in the endpoint's queue.
    pub(super) is_prioritized: bool,
    /// The time by which a hit is delayed beyond its virtual hops.
    pub(super) delay: Duration,
}

/// Sends one hit back along the route of a query from the entry `link`, and returns its length there.
pub(super) fn send_hit(
    context: &mut Context<'_>,
    (link, query): (LinkId, &Query),
    Reply { description, group }: Reply,
    flags: HitFlags,
    delivery: &Delivery,
) -> Option<usize> {
    let public_key = &query.body.public_key;
    let tag = compute_file_tag(public_key, &description.to_key());
    let hit = Hit { description, token: AccessToken::issue(context, group), flags };
    let payload = Payload {
        kind: Kind::Hit,
        label: query.body.compute_id(),
        counter: tag,
        marks: delivery.class.to_marks(),
        body: hit.seal(public_key, context.rng)?,
    };
    let hops = context.derive_source_hops(group);
    let path = Path::from_reverse(link, query.route.clone(), hops, context.rng);
    let delay = hops.sample_hit_delay(context.rng) + delivery.delay;
    let transit = context.create_transit(&path, hit.token.ticket(), payload);
    let transit = Transit { is_prioritized: delivery.is_prioritized, ..transit };
    let hit_len = Hit::get_packed_len(transit.cell.get_encoded_len());
    context.outbox.push(context.now + delay, transit);
    Some(hit_len)
}
