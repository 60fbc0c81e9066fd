//! Queries that an observer makes, and what it reads from routes.

use rand::rngs::StdRng;
use rand::{Rng, RngExt};
use vesna_proto::terms::extract_terms;
use vesna_proto::wire::{MAX_ID, Query, QueryBody, QueryRoute, Route, Scope, Target, to_epoch};

use crate::START_UNIX_S;

/// The bytes that opening a layer reads. They identify a route, and always return intact.
pub(super) const HEAD_LEN: usize = 16;

/// Returns a search word that no other `number` shares.
pub(super) fn format_word(number: usize) -> String {
    (10_000_000 + number).to_string()
}

pub(super) fn to_target(text: &str) -> Target {
    Target::from_terms(&extract_terms(text))
}

/// Returns a sample query for `text` with the least proof of work. Nobody can open its hits.
pub fn build_query(rng: &mut StdRng, text: &str) -> Query {
    let mut body = QueryBody::new(Scope::SAMPLE, rng.random(), to_target(text));
    body.epoch = to_epoch(START_UNIX_S);
    body.add_work(MAX_ID / 2, u32::MAX);
    let mut route = QueryRoute([0; QueryRoute::LEN]);
    rng.fill_bytes(&mut route.0);
    Query { body, route }
}

pub(super) fn is_same_route(sent: &[u8], returned: &[u8]) -> bool {
    sent[..HEAD_LEN] == returned[..HEAD_LEN]
}

/// Counts the erased slots of a query's route or a circuit's.
pub(super) fn count_erased_slots(sent: &[u8], returned: &[u8]) -> f32 {
    let slot_len = if sent.len() == QueryRoute::LEN { 1 } else { Route::SLOT_LEN };
    let intact_len = sent.iter().zip(returned).take_while(|(a, b)| a == b).count();
    (sent.len() - intact_len).div_ceil(slot_len) as f32
}
