//! The owner's download limit, which friends enforce: each is told its share, and paces to it.
//!
//! Shares are max-min fair by recent use, and always sum to the limit. What the active entry's
//! searches need comes first, up to [`MAX_SEARCH_SHARE`], or other friends' traffic would hide this
//! node's files. Its bulk has no such precedence. Rates are in IP bytes per second.

use std::time::{Duration, Instant};

use vesna_proto::LinkId;

use super::Links;
use crate::congestion::path::MIN_FRIEND_LIMIT;
use crate::peer::Peer;
use crate::transport::signal::Signal;

/// The time between two divisions of the limit.
pub(crate) const DIVISION_INTERVAL: Duration = Duration::from_secs(1);

/// The share whose half carries an entry's summaries at over twice the peak: 256 kbit/s.
const MAX_SEARCH_SHARE: f64 = 32_000.0;

/// Beside bulk, searches stop at half of a share, so this multiple of their rate lets them grow.
const SEARCH_RESERVE_FACTOR: f64 = 2.5;

impl Links {
    /// Names the friend that brings this node the queries for its own files.
    pub fn set_active_entry(&mut self, link: Option<LinkId>) {
        for peer in &mut self.peers {
            peer.download_share.is_active_entry = Some(peer.link) == link;
        }
    }
}

/// Divides `limit` among the connected friends, and signals the shares that have changed.
pub(crate) fn divide_limit(now: Instant, limit: Option<f64>, peers: &mut [Peer]) {
    let mut entry_search_rate = 0.0;
    for Peer { connection, download_share: share, .. } in peers.iter_mut() {
        if let Some(connection) = connection {
            let rate = share.measure_search_rate(now, connection.received_search_bytes);
            entry_search_rate += if share.is_active_entry { rate } else { 0.0 };
        }
    }
    let mut demands: Vec<_> = peers
        .iter_mut()
        .filter(|peer| peer.connection.is_some())
        .map(|peer| {
            let received_bytes = peer.count_received_bytes();
            (peer.download_share.measure_demand(now, received_bytes), peer)
        })
        .collect();
    demands.sort_by(|left, right| left.0.total_cmp(&right.0));
    let (mut remainder, count) = (limit.unwrap_or_default(), demands.len());
    let max_reserve = MAX_SEARCH_SHARE
        .min(SEARCH_RESERVE_FACTOR * entry_search_rate)
        .min(remainder - MIN_FRIEND_LIMIT * (count as f64 - 1.0));
    let entry_index = demands.iter().position(|(_, peer)| peer.download_share.is_active_entry);
    let mut reserve = entry_index.map_or(0.0, |index| demands[index].0.min(max_reserve));
    for (index, (demand, _)) in demands.iter_mut().enumerate() {
        let open_count = (count - index) as f64;
        let fair_share = remainder / open_count;
        *demand = demand.min(if Some(index) == entry_index {
            fair_share.max(std::mem::take(&mut reserve))
        } else if reserve > 0.0 {
            // The entry is among the friends that follow.
            fair_share.min((remainder - reserve) / (open_count - 1.0))
        } else {
            fair_share
        });
        remainder -= *demand;
    }
    // Beside bulk, searches stop at half of a share, so small shares first grow to 2.5 times their use.
    let get_increase = |share: f64| (share * 2.0 / 3.0).min(MAX_SEARCH_SHARE - share).max(0.0);
    let total_increase: f64 = demands.iter().map(|&(share, _)| get_increase(share)).sum();
    let scale = if total_increase > remainder { remainder / total_increase } else { 1.0 };
    remainder -= scale * total_increase;
    for (share, peer) in demands {
        let rate = limit.map(|_| share + scale * get_increase(share) + remainder / count as f64);
        let is_changed = match (peer.download_share.rate, rate) {
            (Some(old), Some(new)) => !(0.98 * old..1.05 * old).contains(&new),
            (old, new) => old != new,
        };
        if let (true, Some(connection)) = (is_changed, &mut peer.connection) {
            peer.download_share.rate = rate;
            let signal = Signal::RateLimit(rate.map_or(u32::MAX, |rate| rate as u32));
            connection.session.push_signal(&signal);
        }
    }
}
