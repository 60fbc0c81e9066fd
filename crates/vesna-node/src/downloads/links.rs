//! Looks up the stable link of a request again until its collection arrives. The publisher may
//! have replaced the edition that the last lookup found, and then no longer offers it.

use std::collections::HashMap;
use std::time::Duration;

use vesna_proto::Time;

use super::DownloadDriver;
use crate::context::Context;
use crate::editions::to_edition_rank;
use crate::resolver::ResolutionId;
use crate::{Link, Resolution};

/// The wait before a lookup doubles from the first to the second.
const MIN_LOOKUP_DELAY: Duration = Duration::from_secs(3);
const MAX_LOOKUP_DELAY: Duration = Duration::from_secs(300);

/// By the ID of the request. Its transfer wakes the loop every second, so they need no timer.
pub(super) type LinkLookups = HashMap<u64, LinkLookup>;

pub(super) enum LinkLookup {
    Waiting { start_time: Time, delay: Duration },
    Running { id: ResolutionId, delay: Duration },
}

impl DownloadDriver {
    pub(super) fn advance_link_lookups(&mut self, context: &mut Context) {
        let now = context.time;
        let links: HashMap<u64, String> =
            self.machine.iter_link_requests().map(|(id, link)| (id, link.to_owned())).collect();
        for &id in links.keys() {
            let first =
                LinkLookup::Waiting { start_time: now + MIN_LOOKUP_DELAY, delay: MIN_LOOKUP_DELAY };
            self.link_lookups.entry(id).or_insert(first);
        }
        for (request_id, lookup) in std::mem::take(&mut self.link_lookups) {
            let link = links.get(&request_id);
            let next = self.advance_link_lookup(context, request_id, link, lookup);
            self.link_lookups.extend(next.map(|next| (request_id, next)));
        }
    }

    /// Returns the next stage of `lookup`. `link` is absent once the request no longer waits.
    fn advance_link_lookup(
        &mut self,
        context: &mut Context,
        request_id: u64,
        link: Option<&String>,
        lookup: LinkLookup,
    ) -> Option<LinkLookup> {
        match lookup {
            LinkLookup::Waiting { start_time, delay } => {
                let link = link?;
                if context.time < start_time || context.protocol.get_active_entry().is_none() {
                    return Some(lookup);
                }
                let unknown = Resolution::new(link.parse().and_then(Link::into_stable).ok()?);
                let id = context.resolver.start(&mut context.protocol, context.time, unknown);
                Some(LinkLookup::Running { id, delay })
            }
            LinkLookup::Running { id, delay } => {
                let Some(resolved) = context.resolver.take_result(id) else { return Some(lookup) };
                if let Ok(edition) = resolved.require_checked_collection() {
                    let rank = to_edition_rank(&resolved.resolution);
                    self.machine.replace_hash(context.time, request_id, edition.hash, Some(rank));
                }
                self.fetched_collections.record_resolution(
                    context,
                    resolved.resolution,
                    None,
                    |_| {},
                );
                let delay = MAX_LOOKUP_DELAY.min(2 * delay);
                Some(LinkLookup::Waiting { start_time: context.time + delay, delay })
            }
        }
    }
}
