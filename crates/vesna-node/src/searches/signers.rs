//! Looks for a revocation before a result is shown as signed by a known publisher.
//!
//! Whoever has seized a key can sign with it, and only the network knows that it is revoked. So the
//! hits of such a key wait for a lookup of its publisher's statements, once for each search.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::time::{Duration, Instant};

use rand::RngExt;
use vesna_proto::ContentHash;
use vesna_store::{EditionStatus, PublisherKey};

use super::results::Hit;
use crate::context::Context;
use crate::resolver::{LookupScope, ResolutionId};
use crate::{Resolution, Resolved, StableLink};

/// The time from a hit to its lookup, which must not show the hit's sender its distance.
const LOOKUP_DELAY_S: Range<f64> = 1.0..3.0;

/// The most lookups of one key. A search whose every timeout is shorter than a lookup must still end.
const MAX_LOOKUP_COUNT: u8 = 2;

/// The lookups of one search, by the key that has signed the hits.
#[derive(Default)]
pub(super) struct Signers(HashMap<PublisherKey, Signer>);

struct Signer {
    lookup: Lookup,
    waiting_hits: BTreeMap<ContentHash, Hit>,
    /// The lookups that the end of a stream has cancelled.
    cancelled_count: u8,
}

enum Lookup {
    Due(Instant),
    Running(ResolutionId),
    Finished(Box<Resolved>),
}

impl Signers {
    /// Keeps `hit`, which `key` has signed, until [`Self::poll_hits`] returns it.
    pub(super) fn add_hit(&mut self, context: &mut Context, key: PublisherKey, hit: Hit) {
        let signer = self.0.entry(key).or_insert_with(|| {
            let delay = Duration::from_secs_f64(context.rng.random_range(LOOKUP_DELAY_S));
            Signer {
                lookup: Lookup::Due(context.now + delay),
                waiting_hits: BTreeMap::new(),
                cancelled_count: 0,
            }
        });
        signer.waiting_hits.insert(hit.file.hash, hit);
    }

    /// Starts the lookups that are due, and returns the hits whose lookups have finished.
    pub(super) fn poll_hits(&mut self, context: &mut Context) -> Vec<Hit> {
        let mut hits = Vec::new();
        for (&key, Signer { lookup, waiting_hits, .. }) in &mut self.0 {
            match lookup {
                Lookup::Due(at) if *at <= context.now => {
                    let statements = find_statements(context, key);
                    let Context { resolver, protocol, time, .. } = context;
                    let scope = LookupScope::Statements;
                    let id = resolver.start_task(protocol, *time, statements, scope);
                    *lookup = Lookup::Running(id);
                }
                Lookup::Running(id) if let Some(resolved) = context.resolver.take_result(*id) => {
                    *lookup = Lookup::Finished(resolved.into());
                }
                _ => {}
            }
            if let Lookup::Finished(resolved) = lookup {
                let finished_hits = std::mem::take(waiting_hits).into_values();
                hits.extend(finished_hits.map(|hit| apply_lookup(hit, key, resolved)));
            }
        }
        hits
    }

    /// Ends the lookups, and returns the hits that have waited for them, without their publishers.
    /// They go on waiting, so that a continuation of the search repeats the lookups.
    pub(super) fn cancel_lookups(&mut self, context: &mut Context) -> Vec<Hit> {
        let mut hits = Vec::new();
        for Signer { lookup, waiting_hits, cancelled_count } in self.0.values_mut() {
            if let Lookup::Running(id) = *lookup {
                context.resolver.cancel_task(&mut context.protocol, id);
                *lookup = Lookup::Due(context.now);
                *cancelled_count += 1;
            }
            hits.extend(waiting_hits.values().map(|hit| Hit { publisher: None, ..hit.clone() }));
        }
        self.0.retain(|_, signer| signer.cancelled_count < MAX_LOOKUP_COUNT);
        hits
    }

    pub(super) fn has_waiting_hits(&self) -> bool {
        self.0.values().any(|signer| !signer.waiting_hits.is_empty())
    }

    /// Returns whether a lookup has finished since [`Self::poll_hits`].
    pub(super) fn has_result(&self, context: &Context) -> bool {
        self.0.values().any(|signer| {
            matches!(signer.lookup, Lookup::Running(id) if context.resolver.has_result(id))
        })
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        let get_due_time = |signer: &Signer| match signer.lookup {
            Lookup::Due(at) => Some(at),
            Lookup::Running(_) | Lookup::Finished(_) => None,
        };
        self.0.values().filter_map(get_due_time).min()
    }
}

/// Returns the known statements that lead from a known publisher's key to `key`.
fn find_statements(context: &Context, key: PublisherKey) -> Resolution {
    let library = context.protocol.storage().library();
    let get_statements = |key| library.get_resolution(StableLink::new(key, ""));
    (library.publishers().list_known().into_iter())
        .map(|publisher| get_statements(publisher.key))
        .find(|statements| statements.get_status(key, 0) == EditionStatus::Current)
        .unwrap_or_else(|| get_statements(key))
}

/// Removes the publisher of `hit` unless the lookup has succeeded, and `key` still signs for it.
fn apply_lookup(mut hit: Hit, key: PublisherKey, resolved: &Resolved) -> Hit {
    let status = resolved.resolution.get_status(key, 0);
    hit.collection.iter_mut().for_each(|claim| claim.edition_status = status);
    hit.publisher.take_if(|_| status != EditionStatus::Current || !resolved.is_online);
    hit
}
