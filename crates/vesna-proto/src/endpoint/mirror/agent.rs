//! Connects the [`Policy`] to floods, hits and downloads.

use std::collections::VecDeque;
use std::time::Duration;

use super::survey::ANSWER_TIMEOUT;
use super::transfers::Transfers;
use super::{
    Action, Answer, CopyCounts, Environment, Limits, Policy, Region, Report, Space, SurveyId,
    Traffic, responder,
};
use crate::endpoint::transfer::{Downloads, Owner, Source};
use crate::endpoint::{Context, Path};
use crate::rate::TokenBucket;
use crate::route::VirtualHops;
use crate::wire::hit::{Hit, QueryKey};
use crate::wire::{Cell, Label, Query, QueryBody, QueryId, Scope, Summary, Target};
use crate::{LinkId, Locator, Stats, Time};

/// The least time between two checks of whether the mirror is on.
const QUOTA_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The most hits that are opened for one survey, which bounds what junk costs in processor time.
const MAX_HIT_COUNT: usize = 4096;

/// An endpoint's part in replication. Every node answers surveys, and a mirror also sends them.
pub(crate) struct Agent {
    pub(crate) counts: CopyCounts,
    transfers: Transfers,
    answer_budget: TokenBucket,
    /// `None` while the mirror is off.
    policy: Option<Policy<Source>>,
    /// The surveys that wait for hits, oldest first.
    queries: VecDeque<SurveyQuery>,
    /// The space at the last check.
    space: Option<Space>,
    quota_check_at: Time,
    survey_count: u64,
}

struct SurveyQuery {
    id: QueryId,
    survey: SurveyId,
    key: QueryKey,
    hops: VirtualHops,
    sent_at: Time,
    hit_count: usize,
}

impl Agent {
    pub(crate) const SCOPES: [Scope; 2] = [Scope::SURVEY, Scope::REPORT];

    pub(crate) fn new() -> Self {
        Self {
            counts: CopyCounts::default(),
            transfers: Transfers::new(),
            answer_budget: responder::create_budget(),
            policy: None,
            queries: VecDeque::new(),
            space: None,
            quota_check_at: Time::ZERO,
            survey_count: 0,
        }
    }

    /// Returns whether this node is a mirror, which needs every summary to pace itself.
    pub(crate) fn is_mirror(&self) -> bool {
        self.policy.is_some()
    }

    /// Returns whether to request the query of `summary`.
    pub(crate) fn handle_summary(&mut self, context: &mut Context<'_>, summary: &Summary) -> bool {
        let region = Region::from_target(&summary.target.0);
        if let Some(policy) = &mut self.policy {
            let traffic = match summary.scope {
                Scope::SURVEY => Traffic::Survey(region),
                Scope::REPORT => Traffic::Report,
                Scope::LOCATOR => Traffic::Locator((&Locator(summary.target.0)).into()),
                _ => Traffic::Search,
            };
            policy.handle_traffic(context.now, traffic, context.rng);
        }
        let has_running = || self.policy.iter().any(|it| it.iter_running(region).next().is_some());
        Self::SCOPES.contains(&summary.scope)
            && (has_running() || !context.storage.find_in_region(region, 1).is_empty())
    }

    /// Handles a survey or a report that was requested from the entry `link`.
    pub(crate) fn handle_query(&mut self, context: &mut Context<'_>, link: LinkId, query: &Query) {
        let (region, budget) = (Region::from_target(&query.body.target.0), &mut self.answer_budget);
        if query.body.scope == Scope::SURVEY {
            let running = self.policy.iter().flat_map(|policy| policy.iter_running(region));
            responder::answer_survey(context, budget, (link, query), region, running);
        } else {
            let report = Report::decode(region, &query.body.extension);
            responder::apply_report(context, budget, &report, &mut self.counts);
        }
    }

    /// Returns whether hits with `label` answer one of this mirror's surveys.
    pub(crate) fn has_query(&self, label: Label) -> bool {
        self.queries.iter().any(|query| query.id == label)
    }

    /// Opens a hit that arrived on `link`, and passes it to the policy.
    pub(crate) fn handle_hit(
        &mut self,
        context: &mut Context<'_>,
        link: LinkId,
        mut cell: Cell,
    ) -> Option<()> {
        let query = self.queries.iter_mut().find(|query| query.id == cell.label)?;
        query.hit_count = Some(query.hit_count + 1).filter(|&count| count <= MAX_HIT_COUNT)?;
        let Hit { file, token, flags } = Hit::open(cell.body.as_mut_slice(), &query.key)?;
        let path = Path::from_reverse(link, cell.reverse, query.hops, context.rng);
        let answer = Answer {
            source: Source::new(context.now, file.clone(), token, path, cell.marks),
            file,
            is_fast: flags.is_fast,
            is_pending: flags.is_pending,
            spare_rate: cell.marks.get_spare_rate(),
        };
        self.policy.as_mut()?.handle_answer(query.survey, answer);
        Some(())
    }

    /// Runs the timers that are due.
    pub(crate) fn handle_timeout(&mut self, context: &mut Context<'_>, downloads: &mut Downloads) {
        let now = context.now;
        while self.queries.pop_front_if(|query| now - query.sent_at >= ANSWER_TIMEOUT).is_some() {}
        if now >= self.quota_check_at {
            self.quota_check_at = now + QUOTA_CHECK_INTERVAL;
            self.space = context.storage.mirror().get_space();
            if self.space.is_some() {
                self.policy.get_or_insert_with(|| Policy::new(now, Limits::default(), context.rng));
            } else if self.policy.take().is_some() {
                self.transfers.cancel_all(context, downloads);
            }
        }
        self.transfers.handle_timeout(context, downloads, self.policy.as_mut());
        let Some(policy) = &mut self.policy else { return };
        policy.handle_timeout(&mut Environment {
            now,
            storage: context.storage,
            counts: &mut self.counts,
            uplink_rate: context.scheduler.get_uplink_rate(),
            is_online: context.entries.get_active().is_some(),
            is_user_downloading: downloads.count_circuits(Owner::User) > 0,
            rng: context.rng,
        });
        while let Some(action) = self.policy.as_mut().and_then(Policy::poll_action) {
            self.apply_action(context, downloads, action);
        }
    }

    pub(crate) fn poll_timeout(&self) -> Option<Time> {
        let policy_timeout = self.policy.as_ref().map(Policy::poll_timeout);
        policy_timeout.into_iter().chain(self.transfers.poll_timeout()).min()
    }

    pub(crate) fn add_stats(&self, stats: &mut Stats) {
        let space = self.space.unwrap_or_default();
        (stats.mirror_copy_count, stats.mirror_used_bytes) = (space.copy_count, space.used_bytes);
        stats.mirror_survey_count = self.survey_count;
        stats.mirror_running_count = self.transfers.count_running();
        stats.mirror_failed_count = self.transfers.failed_count();
        stats.mirror_is_idle = self.policy.as_ref().is_some_and(Policy::is_idle).into();
    }

    fn apply_action(
        &mut self,
        context: &mut Context<'_>,
        downloads: &mut Downloads,
        action: Action<Source>,
    ) {
        match action {
            Action::Survey(survey, region) => {
                let (key, public_key) = QueryKey::generate(context.rng);
                let body = QueryBody::new(Scope::SURVEY, public_key, Target(region.to_target()));
                if let Some((id, _, hops)) = context.flood(body) {
                    self.survey_count += 1;
                    let sent_at = context.now;
                    self.queries.push_back(SurveyQuery {
                        id,
                        survey,
                        key,
                        hops,
                        sent_at,
                        hit_count: 0,
                    });
                }
            }
            Action::Report(report) => {
                // Nothing answers a report, so it needs no key.
                let mut body =
                    QueryBody::new(Scope::REPORT, [0; 32], Target(report.region().to_target()));
                body.extension = report.encode().into();
                context.flood(body);
            }
            Action::Copy { file, sources } => {
                self.transfers.start(context, downloads, file.hash, sources)
            }
            Action::Yield(hash) => {
                if self.transfers.try_abandon(context, downloads, hash)
                    && let Some(policy) = &mut self.policy
                {
                    policy.finish_copy((&hash).into());
                }
            }
        }
    }
}
