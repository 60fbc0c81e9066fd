//! A maintainer counts the online copies of a sample of its catalog.

use serde_json::{Value, json};

use crate::catalogs::{create_catalog, start_mirror, wait_for_mirror};
use crate::deposits::start_deposit;
use crate::harness::{TestNode, start_line, wait_until};
use crate::mirror::get_mirror_status;
use crate::mirror_import::{generate_files, list_files};

/// Runs a check, and returns its result.
fn check_health(maintainer: &TestNode, options: &[&str]) -> Value {
    maintainer.query_json(&[&["catalog", "health"], options].concat()).remove(0)
}

#[test]
fn files_are_counted_and_not_the_shards_that_a_mirror_has_without_them() {
    let [maintainer, mirror, holder] = start_line();
    let (link, files) = (create_catalog(&maintainer), generate_files(3, 400_000));
    list_files(&maintainer, &files);
    // The files have no holder, the mirror alone, and all three nodes.
    maintainer.share_file(&files[2].0, &files[2].1);
    files[1..].iter().for_each(|(name, content)| _ = holder.share_file(name, content));
    start_mirror(&mirror, &link);
    wait_for_mirror(&mirror, "copy_count", 2);
    holder.expect_success(&["share", "remove", "radio/Эфир 1.mp3"]);

    // A hit is lost if its holder gets no CPU time for a few seconds.
    let mut health = Value::Null;
    wait_until(|| {
        health = check_health(&maintainer, &[]);
        health["histogram"] == json!([1, 1, 0, 1, 0, 0, 0, 0, 0])
    });
    let at_risk = health["files_at_risk"].as_array().unwrap();
    let at_risk =
        Vec::from_iter(at_risk.iter().map(|file| json!([file["name"], file["copy_count"]])));
    assert_eq!(json!(at_risk), json!([["Эфир 0.mp3", 0], ["Эфир 1.mp3", 1]]));
    assert_eq!(get_mirror_status(&mirror)["copy_count"], 2);
}

#[test]
fn hashes_that_exist_nowhere_are_at_risk_and_the_rest_is_unknown() {
    let [maintainer, _entry] = start_line();
    maintainer.expect_failure(&["catalog", "health"], "no such catalog");
    create_catalog(&maintainer);
    list_files(&maintainer, &generate_files(40, 400_000));
    let health = check_health(&maintainer, &["--sample", "5"]);
    assert_eq!(health["histogram"], json!([5, 0, 0, 0, 0, 0, 0, 0, 0]));
    let text = maintainer.expect_success(&["catalog", "health", "--status"]);
    for expected in ["sampled 5 of 40 files", "unknown: 35 shards", "or none: 5 of the 5"] {
        assert!(text.contains(expected), "{text}");
    }
}

#[test]
fn nothing_is_counted_without_an_entry() {
    let maintainer = TestNode::start();
    create_catalog(&maintainer);
    list_files(&maintainer, &generate_files(1, 1));
    let mut command = maintainer.build_command(&["catalog", "health"]).spawn().unwrap();
    let mut cancel = maintainer.build_command(&["catalog", "health", "--cancel"]);
    wait_until(|| cancel.output().unwrap().status.success());
    command.wait().unwrap();
    let health = check_health(&maintainer, &["--status"]);
    assert!(health["sampled_file_count"] == 0 && health["shard_count"] == 1, "{health}");
}

#[test]
fn files_that_the_custodian_has_not_released_are_not_searched_for() {
    let [maintainer, custodian] = start_line();
    start_deposit(&maintainer, &custodian);
    let hash = maintainer.share_file("Эфир 1.mp3", b"1");
    create_catalog(&maintainer);
    maintainer.expect_success(&["catalog", "add", &hash]);
    let health = check_health(&maintainer, &[]);
    assert!(health["planned_file_count"] == 0 && health["unreleased_shard_count"] == 1, "{health}");
}

#[test]
fn check_shows_whether_a_mirror_has_the_edition_with_a_removal() {
    let [maintainer, mirror] = start_line();
    let (link, hash) = (create_catalog(&maintainer), maintainer.share_file("1.mp3", b"1"));
    maintainer.expect_success(&["catalog", "add", &hash]);
    maintainer.expect_success(&["catalog", "remove", &hash]);
    assert_eq!(check_health(&maintainer, &[])["edition_copy_count"], 1);
    start_mirror(&mirror, &link);
    wait_until(|| check_health(&maintainer, &[])["edition_copy_count"] == 2);
}
