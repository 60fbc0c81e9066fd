//! Connects the [`Policy`] to the endpoint's downloads and locators.

use super::Context;
use super::transfer::{DownloadTable, Owner};
use crate::mirror::{Action, Environment, Load, Policy, Publication};
use crate::{ContentHash, StallReason, Time};

#[derive(Default)]
pub(crate) struct Agent {
    /// `None` while the mirror is off or its copies are being loaded.
    pub(crate) policy: Option<Box<Policy>>,
    publication: Publication,
}

impl Agent {
    pub(crate) fn set_publication(&mut self, publication: Publication) {
        if let Some(policy) = &mut self.policy {
            policy.set_publication(publication.clone());
        }
        self.publication = publication;
    }

    pub(crate) fn handle_hit(&mut self, hash: &ContentHash) {
        if let Some(policy) = &mut self.policy {
            policy.handle_hit(hash);
        }
    }

    /// Runs the timers that are due, and returns the hashes for which to flood a locator.
    pub(crate) fn handle_timeout(
        &mut self,
        context: &mut Context<'_>,
        downloads: &mut DownloadTable,
    ) -> Vec<ContentHash> {
        let (now, storage) = (context.now, context.storage.mirror());
        let verified_hashes = downloads.take_verified_copies();
        let searched_hashes = downloads.take_searched_copies();
        if storage.get_space().is_none() {
            if self.policy.take().is_some() {
                downloads.stop_all(context, Owner::Mirror);
            }
            return Vec::new();
        }
        let policy = self.policy.get_or_insert_with(|| {
            let mut policy = Box::new(Policy::new(now, storage, context.rng));
            policy.set_publication(self.publication.clone());
            policy
        });
        searched_hashes.iter().for_each(|hash| policy.handle_locator(hash, context.rng));
        if verified_hashes.is_empty() && now < policy.poll_timeout() {
            return Vec::new();
        }
        let (mut actions, load) = (Vec::new(), measure_load(context, downloads));
        let environment = &mut Environment {
            now,
            storage: context.storage.mirror(),
            is_online: context.entries.get_active().is_some(),
            load,
            has_route: &|entry| downloads.has_proven_route(now, entry),
            is_queued: &|hash| {
                let status = downloads.get_status((Owner::Mirror, hash));
                status.is_some_and(|status| status.stall == Some(StallReason::Queued))
            },
            rng: context.rng,
            actions: &mut actions,
        };
        verified_hashes.iter().for_each(|hash| policy.handle_verified(environment, hash));
        policy.handle_timeout(environment);

        let mut probes = Vec::new();
        for action in actions {
            match action {
                Action::StartCopy(hash, resume, entry) => {
                    downloads.start(context, (Owner::Mirror, hash), Some(resume));
                    if let Some(entry) = entry {
                        downloads.join_list(now, (Owner::Mirror, hash), &entry);
                    }
                }
                Action::ExpediteCopy(hash) => {
                    downloads.set_background((Owner::Mirror, hash), false)
                }
                Action::StopCopy(hash) => downloads.stop(context, (Owner::Mirror, hash)),
                Action::Probe(hash) => probes.push(hash),
            }
        }
        probes
    }

    pub(crate) fn poll_timeout(&self) -> Option<Time> {
        self.policy.as_deref().map(Policy::poll_timeout)
    }
}

pub(crate) fn measure_load(context: &Context<'_>, downloads: &DownloadTable) -> Load {
    Load {
        search_rate: (context.network.query_rate - context.network.locator_rate).max(0.0),
        locator_share: context.network.locator_rate / context.tuning.max_locators_per_s,
        is_user_downloading: downloads.count_circuits(Owner::User) > 0,
    }
}
