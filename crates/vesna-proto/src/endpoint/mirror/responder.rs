//! What every node that has files does with surveys and reports.

use std::time::Duration;

use super::{CopyCounts, Environment, MAX_ANSWERED_FILE_COUNT, Region, Report};
use crate::endpoint::Context;
use crate::endpoint::search::{Delivery, HIT_LEN, send_hit};
use crate::rate::TokenBucket;
use crate::wire::Query;
use crate::wire::hit::HitFlags;
use crate::{FileInfo, LinkId};

/// The share of the uplink for answers, and the most answers per second and in a burst.
const ANSWER_SHARE: f64 = 0.15;
const MAX_ANSWER_RATE: f64 = 400.0;
const ANSWER_BURST: f64 = 4.0 * MAX_ANSWERED_FILE_COUNT as f64;

/// A query that matches more files here must leave half of the budget. In a large network an
/// honest one rarely does, so wide surveys cannot silence a node.
const MAX_NARROW_FILE_COUNT: usize = 8;

/// The files that are looked up for a report at the cost of one answer.
const FILES_PER_ANSWER: f64 = 16.0;

/// Answers yield to the hits of users' searches, and are spread so that no queue sees a burst.
const ANSWER_WEIGHT: f64 = 0.125;
const MIN_SPREAD: Duration = Duration::from_millis(1500);

/// The most of the uplink that the answers to one survey take while they are sent.
const SURVEY_SHARE: f64 = 0.5;

pub(super) fn create_budget() -> TokenBucket {
    TokenBucket::new(0.0, ANSWER_BURST)
}

/// Sends a hit for each file in `region` that this node holds, or that is among its `running` copies.
pub(super) fn answer_survey<'a>(
    context: &mut Context<'_>,
    budget: &mut TokenBucket,
    query: (LinkId, &Query),
    region: Region,
    running: impl Iterator<Item = &'a FileInfo>,
) {
    let held = find_files(context, budget, region).into_iter().map(|file| (file, false));
    let mut files: Vec<_> = held.chain(running.map(|file| (file.clone(), true))).collect();
    files.truncate(budget.refill(context.now) as usize);
    budget.take(files.len() as f64);

    let uplink_rate = context.scheduler.get_uplink_rate();
    let line_time_s = files.len() as f64 * HIT_LEN / (uplink_rate * SURVEY_SHARE);
    let delivery = Delivery {
        weight: ANSWER_WEIGHT,
        spread: MIN_SPREAD.max(Duration::from_secs_f64(line_time_s)),
    };
    let is_fast = uplink_rate >= Environment::FAST_UPLINK_RATE;
    for (file, is_pending) in files {
        send_hit(
            context,
            query,
            file,
            HitFlags { is_fast, is_pending, ..HitFlags::default() },
            &delivery,
        );
    }
}

/// Records the counts that `report` has for this node's files.
pub(super) fn apply_report(
    context: &mut Context<'_>,
    budget: &mut TokenBucket,
    report: &Report,
    counts: &mut CopyCounts,
) {
    let files = find_files(context, budget, report.region());
    budget.take(files.len() as f64 / FILES_PER_ANSWER);
    counts.apply_report(report, files.iter().map(|file| (&file.hash).into()));
}

/// Returns as many of the files in `region` as `budget` allows.
fn find_files(
    context: &mut Context<'_>,
    budget: &mut TokenBucket,
    region: Region,
) -> Vec<FileInfo> {
    let answer_rate = context.scheduler.get_uplink_rate() * ANSWER_SHARE / HIT_LEN;
    budget.set_rate(answer_rate.min(MAX_ANSWER_RATE), ANSWER_BURST);
    let available = budget.refill(context.now);
    let limit = match available >= ANSWER_BURST / 2.0 {
        true => MAX_ANSWERED_FILE_COUNT,
        false => MAX_NARROW_FILE_COUNT + 1,
    };
    let files = context.storage.find_in_region(region, limit.min(available as usize));
    if limit < MAX_ANSWERED_FILE_COUNT && files.len() == limit { Vec::new() } else { files }
}
