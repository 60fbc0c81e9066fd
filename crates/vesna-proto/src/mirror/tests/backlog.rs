//! Mirrors with more missing files than the queue holds.

use super::*;
use crate::mirror::queue::WINDOW_LEN;

const FILE_COUNT: u32 = 6 * WINDOW_LEN as u32;

#[test]
fn unavailable_files_keep_no_other_out_of_the_queue_and_are_tried_again() {
    let mut testbed = Testbed::new(2 * u64::from(FILE_COUNT), 2 * u64::from(FILE_COUNT));
    testbed.unavailable = (100..FILE_COUNT).map(|number| describe_file(number).hash).collect();
    testbed.add_files(0..FILE_COUNT);
    testbed.run_for(2 * MINUTE);
    let progress = testbed.get_progress();
    assert_eq!(progress.copy_count + progress.missing_count, FILE_COUNT as usize);
    testbed.run_for(3 * HOUR + 30 * MINUTE);
    assert_eq!(testbed.count_offered(0..100), 100);
    assert_eq!(testbed.get_progress().missing_count, FILE_COUNT as usize - 100);
    testbed.unavailable.clear();
    testbed.run_for(DAY);
    assert_eq!(testbed.count_offered(0..FILE_COUNT), FILE_COUNT as usize);
}

#[test]
fn lower_quota_evicts_only_the_excess_of_settled_copies() {
    let mut testbed = Testbed::with_copies(FILE_COUNT);
    testbed.storage.quota_bytes = 2000 * FOOTPRINT;
    testbed.run_for(HOUR);
    let Space { used_bytes, capacity_bytes, .. } = testbed.storage.get_space().unwrap();
    assert!((capacity_bytes - 20 * FOOTPRINT..=capacity_bytes).contains(&used_bytes));
}
