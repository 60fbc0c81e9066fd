//! Which of a user's downloads gets its line while that is full.
//!
//! With equal shares, two downloads each take twice as long. If the shorter one goes first, the other
//! still ends at the same time. The queue is at the entry, so the others lower their weights, and
//! still get whatever the first leaves.

use super::selection::TRIAL_TIME;
use super::{Download, Owner};
use crate::endpoint::Context;
use crate::endpoint::transfer::CELL_LEN;

/// The share of the link from the active entry at which it is the downloads' bottleneck.
const MIN_LINE_SHARE: f64 = 0.5;

/// The most times that the weight of the first download is halved for the others.
const MAX_HALVING_COUNT: f64 = 3.0;

/// The rate that each of them keeps, in chunks per second. Slower circuits lose cells in the queue.
const MIN_KEPT_RATE: f64 = 4.0;

/// Lowers the weights of the downloads that follow the one with the fewest missing chunks, unless
/// they are being played.
pub(in super::super) fn prefer_shortest_download<'a>(
    context: &Context<'_>,
    downloads: impl Iterator<Item = &'a mut Download>,
) {
    let mut running = Vec::from_iter(downloads.filter_map(|download| {
        download.min_halving_count = 0;
        let is_running = download.owner == Owner::User && download.count_proven_circuits() > 0;
        let missing_count = download.find_proved_progress()?.count_missing();
        (is_running && !download.is_background).then_some((missing_count, download))
    }));
    let rate: f64 = running.iter().map(|(_, download)| download.get_delivered_rate()).sum();
    // An exact order would tell a source, by the moment of its change, what another download lacks.
    running
        .sort_by_key(|(missing_count, download)| (missing_count.checked_ilog2(), download.serial));
    if let [(_, first), others @ ..] = &mut running[..]
        && rate * CELL_LEN >= MIN_LINE_SHARE * context.network.receive_rate
    {
        let count = (rate / MIN_KEPT_RATE / others.len() as f64).log2().min(MAX_HALVING_COUNT);
        for (_, download) in others.iter_mut().filter(|(_, it)| count >= 1.0 && !it.is_streamed()) {
            download.min_halving_count = first.count_halvings() + count as u8;
            download.preceded_until = context.now + TRIAL_TIME;
        }
    }
}
