//! The fields of queries and cells that any friend can read or write.

use std::ops::Range;
use std::time::Duration;

use foldhash::HashMap;
use vesna_proto::terms::extract_terms;

use crate::message::{QUESTION_LEN, compute_query_id};
use crate::{Message, QUERY_LEN};

const ROUTE_LEN: usize = 202;
const SLOT_LEN: usize = 6;

/// The bytes that opening a layer reads. They identify a route, and always return intact.
const HEAD_LEN: usize = 16;

const FIRST_TERM: Range<usize> = 33..37;
const LIFETIME: Range<usize> = QUESTION_LEN..QUESTION_LEN + 2;
const NONCE: Range<usize> = 57..QUESTION_LEN;
const FULL_SCOPE: u8 = 1;

/// The proof of work that every node accepts unless it is overloaded.
const MAX_QUERY_ID: u64 = (1 << 38) - 1;

const SEND_ANSWERS: u8 = 0b0101_0101;

pub(super) const FORWARD_ROUTE: Range<usize> = 13..13 + ROUTE_LEN;
pub(super) const REVERSE_ROUTE: Range<usize> = FORWARD_ROUTE.end..FORWARD_ROUTE.end + ROUTE_LEN;
pub(super) const SPARE_CLASS: usize = REVERSE_ROUTE.end + 1;
pub(super) const DELAY_CLASS: usize = REVERSE_ROUTE.end + 2;
pub(super) const ERROR_CODE: usize = FORWARD_ROUTE.end;
pub(super) const INVALID_ROUTE_CODE: u8 = 2;

pub(super) type Query = [u8; QUERY_LEN];

pub(super) fn iter_queries(message: &Message) -> impl Iterator<Item = &Query> {
    message.parse_batch().into_iter().flat_map(|batch| batch.queries)
}

pub(super) fn get_lifetime(query: &Query) -> Duration {
    Duration::from_millis(
        u16::from_be_bytes([query[LIFETIME.start], query[LIFETIME.start + 1]]).into(),
    )
}

pub(super) fn get_query_route(query: &Query) -> &[u8] {
    &query[LIFETIME.end..]
}

/// Turns random bytes into a query for all files that have the word `number`.
pub(super) fn build_query(mut query: Query, number: usize, lifetime: Duration) -> Query {
    query[0] = FULL_SCOPE;
    query[FIRST_TERM.start..QUESTION_LEN].fill(0);
    query[FIRST_TERM].copy_from_slice(&encode_term(number));
    query[LIFETIME].copy_from_slice(&(lifetime.as_millis() as u16).to_be_bytes());
    for nonce in 0u32.. {
        query[NONCE].copy_from_slice(&nonce.to_be_bytes()[1..]);
        if compute_query_id(&query) <= MAX_QUERY_ID {
            break;
        }
    }
    query
}

/// Encodes a batch that holds one query, without an offer of it.
pub(super) fn encode_query_batch(query: &Query) -> Vec<u8> {
    [&[0, 0, 1], &query[..]].concat()
}

/// Encodes a batch that requests the queries of `offer_count` offers.
pub(super) fn encode_request_batch(offer_count: usize) -> Vec<u8> {
    let answers = vec![SEND_ANSWERS; offer_count.div_ceil(4)];
    [&[0, offer_count as u8], &answers[..], &[0]].concat()
}

pub(super) fn is_same_route(sent: &[u8], returned: &[u8]) -> bool {
    sent[..HEAD_LEN] == returned[..HEAD_LEN]
}

pub(super) fn count_erased_slots(sent: &[u8], returned: &[u8]) -> usize {
    let intact_len = sent.iter().zip(returned).take_while(|(a, b)| a == b).count();
    (ROUTE_LEN - intact_len).div_ceil(SLOT_LEN)
}

/// Damages the layer at `depth` in a route, and none of those around it.
pub(super) fn damage_layer(route: &mut [u8], depth: usize) {
    route[depth * SLOT_LEN + HEAD_LEN - 1] ^= 1;
}

/// Returns a search word that no other `number` shares.
pub(super) fn format_word(number: usize) -> String {
    (1_000_000 + number).to_string()
}

fn encode_term(number: usize) -> [u8; 4] {
    extract_terms(&format_word(number))[0].0.get().to_be_bytes()
}

/// Finds the number of the word in a query.
pub(super) struct SearchIndexes {
    indexes: HashMap<[u8; 4], usize>,
    len: usize,
}

impl SearchIndexes {
    pub(super) fn new(len: usize) -> Self {
        Self { indexes: (0..len).map(|index| (encode_term(index), index)).collect(), len }
    }

    pub(super) fn len(&self) -> usize {
        self.len
    }

    pub(super) fn find(&self, query: &Query) -> Option<usize> {
        self.indexes.get(&query[FIRST_TERM]).copied()
    }
}
