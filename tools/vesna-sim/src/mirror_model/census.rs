//! The state of the honest files at one time.

use std::fmt;

use vesna_proto::mirror::{MirrorStorage, compute_footprint};
use vesna_scenario::LineClass;

use super::archive::File;
use super::world::World;

pub(super) struct Census {
    hour: f64,
    /// The share of the files with an online holder.
    pub(super) fetchable_share: f64,
    /// The share with a fast copy, among all files and among those first held on ADSL alone.
    fast_share: f64,
    adsl_fast_share: f64,
    /// The share with three fast copies.
    pub(super) replicated_share: f64,
    /// The share with a mirror's copy, among the files that attackers claim.
    claimed_copied_share: f64,
    /// The mean number of online mirrors that hold a file.
    copy_count: f64,
    /// The mean number of times that a file was uploaded from slow first holders, once it has been.
    pub(super) holder_upload_count: f64,
    floods_per_file: f64,
    /// The shares of the online mirrors' quotas that all copies take, and that junk takes.
    fill_share: f64,
    junk_share: f64,
}

impl Census {
    pub(super) const HEADER: &str = "| Hour | Fetchable | A fast copy | The same, ADSL holders | \
        Three fast copies | Claimed files with a copy | Copies | Uploads by a slow holder | \
        Floods per file | Quotas used | By junk |\n|---|---|---|---|---|---|---|---|---|---|---|";

    pub(super) fn take(world: &World, hour: f64) -> Self {
        let get_host = |node: &u32| &world.hosts[*node as usize];
        let count_online =
            |nodes: &[u32]| nodes.iter().filter(|node| get_host(node).is_online).count();
        let count_copies = |file: &File| count_online(&file.holders[file.first_holder_count..]);
        let count_fast = |file: &File| {
            file.holders.iter().map(get_host).filter(|it| it.is_online && it.is_fast()).count()
        };
        let average = |select: &dyn Fn(&File) -> bool, measure: &dyn Fn(&File) -> f64| {
            let files = world.archive.0.iter().filter(|file| !file.is_junk && select(file));
            let (sum, count) =
                files.fold((0.0, 0.0), |(sum, count), file| (sum + measure(file), count + 1.0));
            sum / f64::max(count, 1.0)
        };
        let is_on_adsl = |file: &File| {
            file.first_holders().iter().all(|node| get_host(node).class == LineClass::Adsl)
        };
        let is_uploaded_slowly = |file: &File| {
            file.uploaded_bytes > 0.0
                && !file.first_holders().iter().any(|node| get_host(node).is_fast())
        };

        let mirrors = world.mirrors.iter().filter(|mirror| get_host(&mirror.node).is_online);
        let (used_bytes, quota_bytes) = (mirrors.filter_map(|mirror| mirror.copies.get_space()))
            .fold((0, 0), |sums, space| (sums.0 + space.used_bytes, sums.1 + space.capacity_bytes));
        let (junk, honest): (Vec<_>, Vec<_>) =
            world.archive.0.iter().partition(|file| file.is_junk);
        let junk_bytes: u64 =
            junk.iter().map(|file| count_copies(file) as u64 * compute_footprint(file.size)).sum();
        Self {
            hour,
            fetchable_share: average(&|_| true, &|file| (count_online(&file.holders) > 0).into()),
            fast_share: average(&|_| true, &|file| (count_fast(file) > 0).into()),
            adsl_fast_share: average(&is_on_adsl, &|file| (count_fast(file) > 0).into()),
            replicated_share: average(&|_| true, &|file| (count_fast(file) >= 3).into()),
            claimed_copied_share: average(&|file| file.is_claimed, &|file| {
                (count_copies(file) > 0).into()
            }),
            copy_count: average(&|_| true, &|file| count_copies(file) as f64),
            holder_upload_count: average(&is_uploaded_slowly, &|file| {
                file.uploaded_bytes / file.size as f64
            }),
            floods_per_file: world.flood_count as f64 / honest.len() as f64,
            fill_share: used_bytes as f64 / quota_bytes as f64,
            junk_share: junk_bytes as f64 / quota_bytes as f64,
        }
    }
}

impl fmt::Display for Census {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "| {} |", self.hour)?;
        for share in [
            self.fetchable_share,
            self.fast_share,
            self.adsl_fast_share,
            self.replicated_share,
            self.claimed_copied_share,
        ] {
            write!(formatter, " {:.2}% |", 100.0 * share)?;
        }
        for mean in [self.copy_count, self.holder_upload_count, self.floods_per_file] {
            write!(formatter, " {mean:.2} |")?;
        }
        write!(formatter, " {:.0}% | {:.0}% |", 100.0 * self.fill_share, 100.0 * self.junk_share)
    }
}
