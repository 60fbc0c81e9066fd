//! Restores of an earlier catalog while a mirror is off.

use std::fs;

use crate::catalog_review::expect_undecided;
use crate::catalogs::{create_catalog, start_mirror, wait_for_mirror};
use crate::deposits::search_names;
use crate::harness::{TestNode, start_line};

const KEPT_NAME: &str = "Эфир 1.mp3";

/// A stopped mirror with two files, and a colleague's edition that lists only the first.
struct Rollback {
    colleague: TestNode,
    maintainer: TestNode,
    mirror: TestNode,
    link: String,
    colleague_link: String,
    edition_hash: String,
    added_hash: String,
}

fn delete_shards(node: &mut TestNode) {
    node.kill();
    fs::remove_dir_all(node.resolve_path("data/catalogs")).unwrap();
    node.run(&[]);
    node.wait_for_friends();
}

impl Rollback {
    fn new(has_dropped_slot: bool) -> Self {
        let [colleague, mut maintainer, mut mirror] = start_line();
        let link = create_catalog(&maintainer);
        let kept_hash = maintainer.share_file(KEPT_NAME, b"1");
        let added_hash = maintainer.share_file("Эфир 2.mp3", b"2");
        if has_dropped_slot {
            maintainer.expect_success(&["catalog", "add", &kept_hash]);
            delete_shards(&mut maintainer);
            maintainer.expect_success(&["catalog", "restore", &link, "--drop-missing"]);
        }
        maintainer.expect_success(&["catalog", "add", &kept_hash]);
        let edition = colleague.query_json(&["catalog", "restore", &link]).remove(0);
        let [colleague_link, edition_hash] =
            ["stable_link", "hash"].map(|key| edition[key].as_str().unwrap().to_owned());
        maintainer.expect_success(&["catalog", "add", &added_hash]);
        start_mirror(&mirror, &link);
        wait_for_mirror(&mirror, "copy_count", 2);
        mirror.stop_process();
        expect_undecided(&maintainer, &["share", "remove", "radio"]);
        Self { colleague, maintainer, mirror, link, colleague_link, edition_hash, added_hash }
    }

    fn assert_only_added_file_is_hidden(&mut self) {
        self.mirror.run(&[]);
        self.mirror.wait_for_friends();
        self.mirror.expect_success(&["mirror", "follow", &self.link]);
        wait_for_mirror(&self.mirror, "hidden_count", 1);
        assert_eq!(search_names(&self.maintainer), [KEPT_NAME]);
    }
}

#[test]
fn rollback_keeps_a_withdrawal() {
    let mut rollback = Rollback::new(false);
    rollback.maintainer.expect_success(&["catalog", "remove", &rollback.added_hash]);
    rollback.maintainer.expect_success(&["catalog", "restore", &rollback.edition_hash]);
    rollback.assert_only_added_file_is_hidden();
}

#[test]
fn restore_from_a_link_keeps_a_withdrawal() {
    let mut rollback = Rollback::new(false);
    rollback.maintainer.expect_success(&["catalog", "remove", &rollback.added_hash]);
    rollback.maintainer.expect_success(&["catalog", "restore", &rollback.colleague_link]);
    rollback.assert_only_added_file_is_hidden();
}

#[test]
fn repeated_rollback_removes_the_added_file() {
    let mut rollback = Rollback::new(false);
    for _ in 0..2 {
        rollback.maintainer.expect_success(&["catalog", "restore", &rollback.edition_hash]);
    }
    rollback.assert_only_added_file_is_hidden();
}

#[test]
fn rollback_to_an_edition_with_a_dropped_slot_removes_the_added_file() {
    let mut rollback = Rollback::new(true);
    rollback.maintainer.expect_success(&["catalog", "restore", &rollback.edition_hash]);
    rollback.assert_only_added_file_is_hidden();
}

#[test]
fn rollback_that_drops_a_shard_keeps_a_withdrawal_and_adds_none() {
    let mut rollback = Rollback::new(false);
    delete_shards(&mut rollback.colleague);
    rollback.maintainer.expect_success(&["catalog", "remove", &rollback.added_hash]);
    let command = ["catalog", "restore", &rollback.edition_hash, "--drop-missing"];
    assert_eq!(rollback.maintainer.query_json(&command)[0]["file_count"], 0);
    rollback.assert_only_added_file_is_hidden();
    // This command fails for a file that is already withdrawn.
    rollback.maintainer.expect_success(&["catalog", "remove", &blake3::hash(b"1").to_hex()]);
}

#[test]
fn omitted_file_is_withdrawn_by_adding_and_removing_it() {
    let mut rollback = Rollback::new(false);
    rollback.maintainer.expect_success(&["catalog", "restore", &rollback.colleague_link]);
    rollback.mirror.run(&[]);
    rollback.mirror.wait_for_friends();
    rollback.mirror.expect_success(&["mirror", "follow", &rollback.link]);
    wait_for_mirror(&rollback.mirror, "unlisted_count", 1);
    for action in ["add", "remove"] {
        rollback.maintainer.expect_success(&["catalog", action, &rollback.added_hash]);
    }
    rollback.mirror.stop_process();
    rollback.assert_only_added_file_is_hidden();
}
