//! A custodian releases a catalog that lists its maintainer's own programme.

use crate::browse::list_names;
use crate::catalog_review::expect_undecided;
use crate::catalogs::{create_catalog, get_text};
use crate::deposit_withdrawals::wait_until_complete;
use crate::deposits::{get_status, start_deposit, wait_for_deposit};
use crate::harness::{TestNode, start_line, wait_until};

const EPISODE_PATH: &str = "radio/News/2.mp3";

fn sign_programme(publisher: &TestNode) -> String {
    let arguments = ["collection", "create", "radio/News", "--sign", "--title", "News"];
    get_text(&publisher.query_json(&arguments)[0], "stable_link")
}

/// Releases a catalog of `News/1.mp3` and `witness.mp3`. Returns the links of the catalog and of the
/// programme, and the hash of `witness.mp3`.
pub(crate) fn release_catalog(publisher: &TestNode, custodian: &TestNode) -> [String; 3] {
    publisher.share_file("News/1.mp3", b"first");
    let hash = publisher.share_file("witness.mp3", b"witness");
    let (programme_link, catalog_link) = (sign_programme(publisher), create_catalog(publisher));
    publisher.expect_success(&["catalog", "add", &programme_link, &hash]);
    start_deposit(publisher, custodian);
    // Two recordings, the programme, and the catalog with its shard and its root.
    wait_for_deposit(publisher, "complete", [0, 0, 6, 0]);
    [catalog_link, programme_link, hash]
}

/// Runs `deposit release`, and waits until `waiting_count` files are left.
pub(crate) fn release_files(publisher: &TestNode, waiting_count: u64) {
    wait_until_complete(publisher);
    publisher.expect_success(&["deposit", "release"]);
    wait_until(|| {
        let own = &get_status(publisher)["own"];
        own["queued"]["file_count"] == 0 && own["waiting"]["file_count"] == waiting_count
    });
    wait_until_complete(publisher);
}

#[test]
fn superseded_edition_of_a_programme_does_not_withhold_a_withdrawal() {
    let [publisher, custodian, listener] = &start_line();
    let [catalog_link, _, hash] = release_catalog(publisher, custodian);
    publisher.share_file("News/2.mp3", b"second");
    sign_programme(publisher);
    publisher.expect_success(&["deposit", "release"]);
    wait_for_deposit(publisher, "complete", [0, 0, 7, 0]);

    publisher.expect_success(&["catalog", "remove", &hash]);
    release_files(publisher, 0);
    assert_eq!(get_status(publisher)["own"]["withheld"]["file_count"], 0);
    assert_eq!(list_names(listener, &[&catalog_link]), ["News"]);
}

#[test]
fn withdrawal_does_not_wait_for_the_time_of_an_episode() {
    let [publisher, custodian, listener] = &start_line();
    let [catalog_link, programme_link, hash] = release_catalog(publisher, custodian);
    publisher.write_file(EPISODE_PATH, b"second");
    publisher.expect_success(&["publish", EPISODE_PATH, "--at", "in 48h"]);
    let add_programme = || publisher.query_json(&["catalog", "add", &programme_link]).remove(0);
    assert_eq!(add_programme()["added_count"], 2);

    let update = publisher.query_json(&["catalog", "remove", &hash]).remove(0);
    // The episode and its edition wait.
    release_files(publisher, 2);
    assert_eq!(list_names(listener, &[&catalog_link]), ["News"]);
    assert_eq!(update["postponed_count"], 2);
    assert_eq!(list_names(listener, &[&catalog_link, "News"]), ["1.mp3"]);
    assert_eq!(add_programme()["added_count"], 2);
}

/// Asserts that the catalog is withheld until `catalog remove` names the edition `hash`.
fn expect_withheld_catalog(publisher: &TestNode, hash: &str) {
    wait_until_complete(publisher);
    publisher.expect_success(&["deposit", "release"]);
    wait_until(|| {
        let own = &get_status(publisher)["own"];
        own["queued"]["file_count"] == 0 && own["waiting"]["file_count"] == 0
    });
    wait_until_complete(publisher);
    let status = publisher.expect_success(&["deposit", "status"]);
    let line = status.lines().find(|line| line.contains("vesna catalog remove"));
    assert!(line.is_some_and(|line| line.contains(hash)), "{status}");
    publisher.expect_success(&["catalog", "remove", hash]);
    release_files(publisher, 0);
    assert_eq!(get_status(publisher)["own"]["withheld"]["file_count"], 0);
}

#[test]
fn catalog_does_not_release_a_title_that_was_replaced_before_its_release() {
    let [publisher, custodian] = &start_line();
    publisher.share_file("News/1.mp3", b"first");
    create_catalog(publisher);
    start_deposit(publisher, custodian);
    release_files(publisher, 0);
    let arguments = ["collection", "create", "radio/News", "--title", "Ivanov testifies"];
    let hash = get_text(&publisher.query_json(&arguments)[0], "hash");
    let is_deposited = || publisher.expect_success(&["deposit", "files"]).contains("Ivanov");
    wait_until(is_deposited);
    publisher.expect_success(&["catalog", "add", &hash]);
    sign_programme(publisher);
    // That releases the programme, while the first collection and the catalog wait.
    publisher.write_file(EPISODE_PATH, b"second");
    publisher.expect_success(&["publish", EPISODE_PATH, "--at", "now"]);
    wait_until(|| !is_deposited());
    expect_withheld_catalog(publisher, &hash);
}

#[test]
fn withdrawal_reaches_the_superseded_editions_that_a_catalog_lists() {
    let [publisher, custodian] = &start_line();
    let [.., witness_hash] = release_catalog(publisher, custodian);
    let hash = get_text(&publisher.query_json(&["collection", "list"])[0], "hash");
    for (name, released_count) in [("2", 7), ("3", 8)] {
        publisher.share_file(&format!("News/{name}.mp3"), name.as_bytes());
        sign_programme(publisher);
        publisher.expect_success(&["deposit", "release"]);
        wait_for_deposit(publisher, "complete", [0, 0, released_count, 0]);
    }
    expect_undecided(publisher, &["collection", "remove", "radio/News"]);
    publisher.expect_success(&["catalog", "remove", &witness_hash]);
    expect_withheld_catalog(publisher, &hash);
}

#[test]
fn programme_keeps_its_released_edition_when_a_withdrawal_leaves_out_two_timed_ones() {
    let [publisher, custodian] = &start_line();
    let [_, programme_link, hash] = release_catalog(publisher, custodian);
    for (path, time) in [(EPISODE_PATH, "in 48h"), ("radio/News/3.mp3", "in 72h")] {
        publisher.write_file(path, path.as_bytes());
        publisher.expect_success(&["publish", path, "--at", time]);
        wait_until_complete(publisher);
        publisher.expect_success(&["catalog", "add", &programme_link]);
    }
    let update = publisher.query_json(&["catalog", "remove", &hash]).remove(0);
    assert_eq!(update["postponed_count"], 4);
    // `News/1.mp3` and the edition that has only that.
    assert_eq!(update["file_count"], 2, "{update}");
}

/// Lists a waiting collection in a catalog, and then retitles it. Returns the link of the catalog and
/// the hash of the first collection.
fn retitle_listed_collection(publisher: &TestNode, custodian: &TestNode) -> [String; 2] {
    let [catalog_link, ..] = release_catalog(publisher, custodian);
    publisher.share_file("Trial/1.mp3", b"testimony");
    let create_collection = |title| {
        publisher.query_json(&["collection", "create", "radio/Trial", "--title", title]).remove(0)
    };
    let hash = get_text(&create_collection("Ivanov testifies"), "hash");
    let is_deposited = |title| publisher.expect_success(&["deposit", "files"]).contains(title);
    wait_until(|| is_deposited("Ivanov"));
    publisher.expect_success(&["catalog", "add", &hash]);
    wait_until_complete(publisher);
    create_collection("A witness testifies");
    wait_until(|| is_deposited("A witness"));
    [catalog_link, hash]
}

#[test]
fn retitled_collection_is_not_released_in_the_batch_of_its_successor() {
    let [publisher, custodian] = &start_line();
    let [_, hash] = retitle_listed_collection(publisher, custodian);
    expect_withheld_catalog(publisher, &hash);
}

#[test]
fn removal_of_a_retitled_collection_moves_its_files_to_the_new_title() {
    let [publisher, custodian, listener] = &start_line();
    let [catalog_link, hash] = retitle_listed_collection(publisher, custodian);
    publisher.expect_success(&["catalog", "remove", &hash]);
    release_files(publisher, 0);
    let names = list_names(listener, &[&catalog_link]);
    assert_eq!(names, ["A witness testifies", "News", "witness.mp3"]);
    let document = publisher.read_file("data/catalogs.vesna");
    assert!(!String::from_utf8_lossy(&document).contains("Ivanov"));
}

#[test]
fn withdrawal_of_a_dropped_episode_reaches_the_earlier_editions_that_a_catalog_lists() {
    let [publisher, custodian] = &start_line();
    let episode_hash = publisher.share_file("News/2.mp3", b"second");
    publisher.share_file("News/1.mp3", b"first");
    let programme_link = sign_programme(publisher);
    let hash = get_text(&publisher.query_json(&["collection", "list"])[0], "hash");
    create_catalog(publisher);
    publisher.expect_success(&["catalog", "add", &programme_link]);
    start_deposit(publisher, custodian);
    wait_for_deposit(publisher, "complete", [0, 0, 6, 0]);

    let [old_path, new_path] =
        [EPISODE_PATH, "radio/2.mp3"].map(|path| publisher.resolve_path(path));
    std::fs::rename(old_path, new_path).unwrap();
    publisher.expect_success(&["share", "add", "radio"]);
    sign_programme(publisher);
    release_files(publisher, 0);
    wait_for_deposit(publisher, "complete", [0, 0, 6, 0]);

    expect_undecided(publisher, &["share", "remove", "radio/2.mp3"]);
    publisher.expect_success(&["catalog", "remove", &episode_hash]);
    expect_withheld_catalog(publisher, &hash);
}

#[test]
fn removal_from_a_catalog_waits_for_no_missing_file() {
    for (path, postponed_count) in [("radio/later.mp3", 1), ("radio/News/1.mp3", 0)] {
        let [publisher, custodian, listener] = &start_line();
        let [catalog_link, _, hash] = release_catalog(publisher, custodian);
        if postponed_count > 0 {
            publisher.expect_success(&[
                "catalog",
                "add",
                &publisher.share_file("later.mp3", b"later"),
            ]);
            wait_until_complete(publisher);
        }
        std::fs::remove_file(publisher.resolve_path(path)).unwrap();
        wait_until(|| get_status(publisher)["own"]["missing"]["file_count"] == 1);
        let update = publisher.query_json(&["catalog", "remove", &hash]).remove(0);
        release_files(publisher, 0);
        assert_eq!(list_names(listener, &[&catalog_link]), ["News"], "{path}");
        assert_eq!(update["postponed_count"], postponed_count);
    }
}

#[test]
fn removal_from_a_catalog_keeps_and_does_not_wait_for_own_copies_of_its_released_entries() {
    let [publisher, custodian, listener] = &start_line();
    let [catalog_link, _, hash] = release_catalog(publisher, custodian);
    let lines = (0..22).map(|number| {
        let (hash, name) = (blake3::hash(&[number]).to_string(), format!("{number}.mp3"));
        serde_json::json!({ "hash": hash, "name": name, "size": 1 }).to_string()
    });
    publisher.write_file("files.jsonl", Vec::from_iter(lines).join("\n").as_bytes());
    publisher.expect_success(&["catalog", "add", "--files", "files.jsonl"]);
    release_files(publisher, 0);
    (0..22).for_each(|number| publisher.write_file(&format!("radio/{number}.mp3"), &[number]));
    publisher.expect_success(&["share", "add", "radio"]);
    wait_until(|| get_status(publisher)["own"]["waiting"]["file_count"] == 22);
    std::fs::remove_file(publisher.resolve_path("radio/0.mp3")).unwrap();
    wait_until(|| get_status(publisher)["own"]["missing"]["file_count"] == 1);

    let update = publisher.query_json(&["catalog", "remove", &hash]).remove(0);
    assert_eq!(update["postponed_count"], 0, "{update}");
    release_files(publisher, 0);
    let names = list_names(listener, &[&catalog_link]);
    assert!(names.len() == 23 && !names.contains(&"witness.mp3".to_owned()), "{names:?}");
}

#[test]
fn removal_from_a_catalog_leaves_out_the_files_beyond_the_next_release() {
    let [publisher, custodian] = &start_line();
    let [.., hash] = release_catalog(publisher, custodian);
    // The default schedule releases 20 files a week.
    (0..22)
        .for_each(|number| publisher.write_file(&format!("radio/Later/{number}.mp3"), &[number]));
    publisher.expect_success(&["share", "add", "radio"]);
    let hashes = Vec::from_iter((0..22).map(|number| blake3::hash(&[number]).to_string()));
    let arguments = ["catalog", "add"].into_iter().chain(hashes.iter().map(String::as_str));
    publisher.expect_success(&Vec::from_iter(arguments));
    wait_until_complete(publisher);
    let update = publisher.query_json(&["catalog", "remove", &hash]).remove(0);
    assert_eq!(update["postponed_count"], 2, "{update}");
}

#[test]
fn kept_withdrawn_file_does_not_hold_back_its_catalog() {
    for is_added_first in [false, true] {
        let [publisher, custodian, listener] = &start_line();
        let [catalog_link, ..] = release_catalog(publisher, custodian);
        let hash = publisher.share_file("later.mp3", b"later");
        let add_file = || _ = publisher.expect_success(&["catalog", "add", &hash]);
        if is_added_first {
            add_file();
            wait_until_complete(publisher);
        }
        expect_undecided(publisher, &["share", "remove", "radio/witness.mp3"]);
        publisher.expect_success(&["catalog", "review", "--keep"]);
        if !is_added_first {
            add_file();
        }
        release_files(publisher, 0);
        let names = list_names(listener, &[&catalog_link]);
        assert!(names.contains(&"later.mp3".to_owned()), "{names:?}");
        assert_eq!(crate::deposit_withdrawals::count_stored_files(custodian), 6);
    }
}

#[test]
#[should_panic(expected = "known issue: the released catalog")]
fn known_issue_removal_from_a_catalog_waits_for_the_time_of_a_listed_recording() {
    let [publisher, custodian, listener] = &start_line();
    let [catalog_link, _, hash] = release_catalog(publisher, custodian);
    let listed_hash = blake3::hash(b"rerun").to_string();
    let line = serde_json::json!({ "hash": listed_hash, "name": "2.mp3", "size": 5 });
    publisher.write_file("files.jsonl", line.to_string().as_bytes());
    publisher.expect_success(&["catalog", "add", "--files", "files.jsonl"]);
    release_files(publisher, 0);
    publisher.write_file(EPISODE_PATH, b"rerun");
    publisher.expect_success(&["publish", EPISODE_PATH, "--at", "in 48h"]);
    wait_until_complete(publisher);
    publisher.expect_success(&["catalog", "remove", &hash]);
    wait_until_complete(publisher);
    publisher.expect_success(&["deposit", "release"]);
    wait_until_complete(publisher);
    let names = list_names(listener, &[&catalog_link]);
    assert!(names.contains(&"News".to_owned()));
    let is_listed = names.contains(&"witness.mp3".to_owned());
    assert!(!is_listed, "known issue: the released catalog still has the name");
}
