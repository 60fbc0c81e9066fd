//! How many holders have many matches, estimated from the part of their hits that arrives.
//!
//! A file's tag is uniformly random, and a relay that must drop some of a broad query's hits keeps
//! those with the lowest tags. So the density of the lowest tags shows how many hits were sent.

use crate::wire::hit::FILE_TAG_COUNT;

/// Fewer tags than this may be low by chance.
const MIN_TAG_COUNT: usize = 6;

/// Returns a likely lower bound of the hits that were sent, if those with `tags` have arrived.
pub(super) fn estimate_holder_count(tags: &mut [u32]) -> usize {
    tags.sort_unstable();
    let estimates = (1..).zip(&*tags).skip(MIN_TAG_COUNT - 1).map(|(count, &tag): (u32, _)| {
        // Two standard deviations below the count.
        let min_count = f64::from(count) - 2.0 * f64::from(count).sqrt();
        (min_count * f64::from(FILE_TAG_COUNT) / (f64::from(tag) + 1.0)) as usize
    });
    estimates.fold(tags.len(), usize::max)
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn lowest_30_tags_give_the_count_within_a_factor_of_three() {
        let mut rng = StdRng::seed_from_u64(1);
        for holder_count in [1, 9, 50, 500, 20_000].repeat(20) {
            let draw_tag = |_| rng.random_range(0..FILE_TAG_COUNT);
            let mut tags: Vec<u32> = (0..holder_count).map(draw_tag).collect();
            tags.sort_unstable();
            tags.truncate(30);
            let ratio = estimate_holder_count(&mut tags) as f64 / f64::from(holder_count);
            assert!((0.33..3.0).contains(&ratio), "{ratio} of {holder_count}");
        }
    }
}
