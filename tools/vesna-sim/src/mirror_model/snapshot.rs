//! The state of the model at one time.

use std::fmt;

use vesna_proto::mirror::MirrorStorage;

use super::world::{MBIT, ModelFile, World};

/// A holder below this uplink, in bytes per second, is weak.
const WEAK_RATE: f64 = 3.0 * MBIT;

/// The share of the mirrors that leave for good, for [`Snapshot::surviving_share`].
const LOST_SHARE: f64 = 0.3;

pub(super) struct Snapshot {
    day: u16,
    quota_share: f64,
    copies_per_file: f64,
    /// The shares of the files that have a copy, that keep one when some mirrors leave, and that
    /// then have one online at a random time. First holders do not count.
    pub(super) copied_share: f64,
    surviving_share: f64,
    online_share: f64,
    /// How often a weak sole holder has uploaded each of its bytes.
    weak_upload_count: f64,
    /// The mean since time 0, scaled to the reference network.
    floods_per_s: f64,
}

impl Snapshot {
    pub(super) const HEADER: &str = "| Day | Quota used | Copies | With a copy | After 30% leave \
        | And online | Weak holder's uploads | Floods/s |\n| --- | --- | --- | --- | --- | --- | --- | --- |";

    pub(super) fn capture(world: &World, day: u16) -> Self {
        let files = || world.files.values().filter(|file| !file.first_holders.is_empty());
        let average = |measure: &dyn Fn(i32) -> f64| {
            files().map(|file| measure(file.mirrors.len() as i32)).sum::<f64>()
                / files().count() as f64
        };
        let absent_share = 1.0 - (1.0 - LOST_SHARE) * world.online_share;
        let is_weak = |file: &&ModelFile| matches!(file.first_holders[..], [node] if world.hosts[node as usize].up_rate < WEAK_RATE);
        let spaces = || world.mirrors.iter().filter_map(|mirror| mirror.storage.get_space());
        Self {
            day,
            quota_share: spaces().map(|space| space.used_bytes as f64).sum::<f64>()
                / spaces().map(|space| space.quota_bytes as f64).sum::<f64>(),
            copies_per_file: average(&f64::from),
            copied_share: average(&|count| f64::from(count > 0)),
            surviving_share: average(&|count| 1.0 - LOST_SHARE.powi(count)),
            online_share: average(&|count| 1.0 - absent_share.powi(count)),
            weak_upload_count: files().filter(is_weak).map(|file| file.uploaded_bytes).sum::<f64>()
                / files().filter(is_weak).map(|file| file.size as f64).sum::<f64>(),
            floods_per_s: world.flood_count / world.now.as_secs_f64(),
        }
    }
}

impl fmt::Display for Snapshot {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "| {} | {:.0}% | {:.2} | {:.2}% | {:.2}% | {:.1}% | {:.2} | {:.0} |",
            self.day,
            100.0 * self.quota_share,
            self.copies_per_file,
            100.0 * self.copied_share,
            100.0 * self.surviving_share,
            100.0 * self.online_share,
            self.weak_upload_count,
            self.floods_per_s,
        )
    }
}
