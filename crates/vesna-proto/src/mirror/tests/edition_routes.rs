//! Which mirrors open shards through the routes of the catalog's edition.

use super::*;

const FILE_COUNT: u32 = 600;

/// Returns a mirror with space for `quota_count` files, which has run for an hour.
fn start_mirror(quota_count: u32) -> Testbed {
    let mut testbed = Testbed::new(quota_count.into(), FILE_COUNT.into());
    testbed.add_files(0..FILE_COUNT);
    testbed.run_for(HOUR);
    testbed
}

fn count_edition_starts(testbed: &Testbed) -> usize {
    let edition = testbed.catalog.publication.edition.as_ref().unwrap();
    testbed.route_lists.iter().filter(|&&list| list == edition.hash).count()
}

#[test]
fn partial_mirror_that_becomes_whole_shows_no_source_which_shards_it_lacked() {
    assert!(count_edition_starts(&start_mirror(4 * FILE_COUNT)) > 0);

    let mut testbed = start_mirror(FILE_COUNT / 5);
    assert!((1..FILE_COUNT as usize / 4).contains(&testbed.count_offered(0..FILE_COUNT)));
    testbed.storage.quota_bytes = u64::from(4 * FILE_COUNT) * FOOTPRINT;
    testbed.restart_mirror();
    testbed.run_for(HOUR);
    assert_eq!(testbed.count_offered(0..FILE_COUNT), FILE_COUNT as usize);
    assert_eq!(count_edition_starts(&testbed), 0);

    // The shards that a whole mirror lacks are the same for every such mirror.
    testbed.remove_files(0..FILE_COUNT / 2, false);
    testbed.add_files(FILE_COUNT..FILE_COUNT * 3 / 2);
    testbed.run_for(HOUR);
    assert!(count_edition_starts(&testbed) > 0);
}

#[test]
#[should_panic(expected = "known issue: each shard needs a flood")]
fn known_issue_partial_mirror_floods_for_each_shard() {
    let testbed = start_mirror(FILE_COUNT / 2);
    assert!(testbed.count_offered(0..FILE_COUNT) > 0);
    assert!(count_edition_starts(&testbed) > 0, "known issue: each shard needs a flood");
}
