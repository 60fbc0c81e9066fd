//! The deposit commands report the files that are not released.

use crate::catalog_review::expect_undecided;
use crate::deposit_withdrawals::wait_until_complete;
use crate::deposits::{start_deposit, wait_for_deposit};
use crate::harness::{TestNode, start_line, wait_until};

/// Returns the hash of each `vesna catalog remove` that `deposit SUBCOMMAND` prints.
fn get_removal_hashes(publisher: &TestNode, subcommand: &str) -> Vec<String> {
    let output = publisher.expect_success(&["deposit", subcommand]);
    let hashes = output.split('`').filter_map(|text| text.strip_prefix("vesna catalog remove "));
    hashes.map(str::to_owned).collect()
}

#[test]
fn status_and_release_name_the_hashes_that_withhold_a_catalog() {
    let [publisher, custodian] = &start_line();
    publisher.expect_success(&["catalog", "create", "Архив", "--planned-gb", "0.1"]);
    publisher.expect_success(&["catalog", "add", &publisher.share_file("public.mp3", b"public")]);
    start_deposit(publisher, custodian);
    wait_for_deposit(publisher, "complete", [0, 0, 4, 0]);
    let mut hashes =
        ["first.mp3", "second.mp3"].map(|name| publisher.share_file(name, name.as_bytes()));
    hashes.sort();
    publisher.expect_success(&["catalog", "add", &hashes[0], &hashes[1]]);
    wait_for_deposit(publisher, "complete", [0, 5, 4, 0]);
    assert!(get_removal_hashes(publisher, "status").is_empty());

    for path in ["radio/first.mp3", "radio/second.mp3"] {
        expect_undecided(publisher, &["share", "add", "radio", "--exclude", path]);
    }
    publisher.wait_for_indexing();
    wait_until_complete(publisher);
    for subcommand in ["status", "release"] {
        assert_eq!(get_removal_hashes(publisher, subcommand), hashes, "{subcommand}");
    }
    publisher.expect_success(&["catalog", "remove", &hashes[0]]);
    wait_until(|| get_removal_hashes(publisher, "status").contains(&hashes[1]));
    publisher.expect_success(&["catalog", "remove", &hashes[1]]);
    wait_until(|| get_removal_hashes(publisher, "status").is_empty());
}
