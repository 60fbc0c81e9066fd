//! A catalog follows its maintainer's library only by the maintainer's decision.

mod editions;
mod model;

use std::fs;

use crate::api::send_as_owner;
use crate::browse::list_names;
use crate::catalog_releases::{release_catalog, release_files};
use crate::catalogs::{create_catalog, get_text, start_mirror, wait_for_mirror};
use crate::deposit_withdrawals::{restore_backup, wait_until_complete};
use crate::deposits::{get_status, start_deposit, wait_for_deposit};
use crate::harness::{TestNode, start_line, wait_until};
use crate::mirror::get_mirror_status;
use crate::upgrade::{assert_same_fields, extract_archive, read_objects};

/// Runs a withdrawal, which must take effect, and fail because a catalog still lists its files.
pub(crate) fn expect_undecided(node: &TestNode, arguments: &[&str]) {
    let output = node.build_command(arguments).output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(1), "{arguments:?} asks for no decision: {stderr}");
    assert!(stderr.ends_with("run `vesna catalog review --apply` or `--keep`\n"), "{stderr}");
}

/// Returns the listed path of each outdated entry, followed by ` > ` and any new one.
fn list_outdated_paths(node: &TestNode) -> Vec<String> {
    let entries = node.query_json(&["catalog", "review"]).into_iter();
    let paths = entries.map(|entry| match entry["new_path"].as_str() {
        Some(new_path) => format!("{} > {new_path}", get_text(&entry, "path")),
        None => get_text(&entry, "path"),
    });
    paths.collect()
}

fn count_listed_files(node: &TestNode) -> u64 {
    node.query_json(&["catalog", "list"])[0]["file_count"].as_u64().unwrap()
}

fn rename_file(node: &TestNode, old_path: &str, new_path: &str) {
    fs::rename(node.resolve_path(old_path), node.resolve_path(new_path)).unwrap();
    node.expect_success(&["share", "add", "radio"]);
}

/// Returns a maintainer without friends, whose catalog lists `News/1.mp3` and `News/2.mp3` by their links.
fn list_own_files() -> (TestNode, [String; 2]) {
    let node = TestNode::start();
    let hashes = ["1", "2"].map(|it| node.share_file(&format!("News/{it}.mp3"), it.as_bytes()));
    create_catalog(&node);
    node.expect_success(&["catalog", "add", &hashes[0], &hashes[1]]);
    assert!(list_outdated_paths(&node).is_empty());
    (node, hashes)
}

#[test]
fn share_remove_fails_until_the_user_unlists_the_file_and_mirrors_keep_it_meanwhile() {
    let [publisher, mirror] = &start_line();
    let hashes = ["witness", "other"].map(|it| publisher.share_file(it, it.as_bytes()));
    let link = create_catalog(publisher);
    publisher.expect_success(&["catalog", "add", &hashes[0], &hashes[1]]);
    start_mirror(mirror, &link);
    wait_for_mirror(mirror, "copy_count", 2);

    expect_undecided(publisher, &["share", "remove", "radio/witness"]);
    assert_eq!(publisher.query_json(&["status"])[0]["shared_file_count"], 1);
    assert!(publisher.expect_success(&["status"]).contains("vesna catalog review"));
    assert_eq!(count_listed_files(publisher), 2);
    assert_eq!(get_mirror_status(mirror)["hidden_count"], 0);
    publisher.expect_failure(&["catalog", "review", "--apply", &hashes[1]], "not an outdated");

    publisher.expect_success(&["catalog", "review", "--apply"]);
    assert!(!publisher.expect_success(&["status"]).contains("vesna catalog review"));
    mirror.expect_success(&["mirror", "follow", &link]);
    wait_for_mirror(mirror, "hidden_count", 1);
    assert_eq!(list_names(mirror, &[&link]), ["other"]);
}

#[test]
fn decision_to_keep_lasts_until_the_file_is_withdrawn_again() {
    let (mut node, [hash, _]) = list_own_files();
    expect_undecided(&node, &["share", "remove", "radio"]);
    node.expect_success(&["catalog", "review", "--keep", &hash]);
    node.kill();
    node.run(&[]);
    assert_eq!(list_outdated_paths(&node), ["News/2.mp3"]);
    node.expect_success(&["share", "add", "radio"]);
    assert!(list_outdated_paths(&node).is_empty());
    expect_undecided(&node, &["share", "add", "radio", "--exclude", "radio/News/1.mp3"]);
    assert_eq!(list_outdated_paths(&node), ["News/1.mp3"]);
    assert_eq!(count_listed_files(&node), 2);
}

#[test]
fn withdrawal_of_a_corrected_file_outdates_its_kept_earlier_version() {
    let (mut node, _) = list_own_files();
    node.share_file("News/1.mp3", b"second version");
    assert_eq!(list_outdated_paths(&node), ["News/1.mp3"]);
    node.expect_success(&["catalog", "review", "--keep"]);
    node.share_file("News/1.mp3", b"third version");
    assert!(list_outdated_paths(&node).is_empty());
    rename_file(&node, "radio/News/1.mp3", "radio/News/one.mp3");
    assert_eq!(list_outdated_paths(&node), ["News/1.mp3"]);
    node.expect_success(&["catalog", "review", "--keep"]);
    assert!(list_outdated_paths(&node).is_empty());
    expect_undecided(&node, &["share", "remove", "radio/News/one.mp3"]);
    node.kill();
    node.run(&[]);
    assert_eq!(list_outdated_paths(&node), ["News/1.mp3"]);
    node.expect_success(&["catalog", "review", "--keep"]);
    assert!(list_outdated_paths(&node).is_empty());
}

#[test]
fn hidden_directory_of_a_corrected_file_outdates_its_kept_earlier_version() {
    let (mut node, _) = list_own_files();
    node.share_file("News/1.mp3", b"second version");
    assert_eq!(list_outdated_paths(&node), ["News/1.mp3"]);
    node.expect_success(&["catalog", "review", "--keep"]);
    node.kill();
    node.run(&[]);
    node.wait_for_indexing();
    assert!(list_outdated_paths(&node).is_empty());
    expect_undecided(&node, &["share", "add", "radio", "--no-directory-names"]);
    assert_eq!(list_outdated_paths(&node), ["News/1.mp3", "News/2.mp3 > 2.mp3"]);
    node.expect_success(&["catalog", "review", "--apply"]);
    assert!(list_outdated_paths(&node).is_empty());
    assert_eq!(count_listed_files(&node), 1);
}

#[test]
fn edit_rename_and_hidden_directory_are_outdated_and_a_deleted_file_is_not() {
    let (node, _) = list_own_files();
    rename_file(&node, "radio/News/1.mp3", "radio/News/one.mp3");
    fs::remove_file(node.resolve_path("radio/News/2.mp3")).unwrap();
    node.expect_success(&["share", "add", "radio"]);
    assert_eq!(list_outdated_paths(&node), ["News/1.mp3 > News/one.mp3"]);
    node.expect_success(&["catalog", "review", "--apply"]);
    assert!(list_outdated_paths(&node).is_empty());

    node.share_file("News/2.mp3", b"redacted");
    expect_undecided(&node, &["share", "add", "radio", "--no-directory-names"]);
    assert_eq!(list_outdated_paths(&node), ["News/2.mp3", "News/one.mp3 > one.mp3"]);
    node.expect_success(&["catalog", "review", "--keep"]);
    assert!(list_outdated_paths(&node).is_empty());
    assert_eq!(count_listed_files(&node), 2);
}

#[test]
fn file_that_is_removed_renamed_and_added_again_has_its_new_name() {
    let [publisher, listener] = &start_line();
    let hash = publisher.share_file("Ivanov.mp3", b"testimony");
    let link = create_catalog(publisher);
    publisher.expect_success(&["catalog", "add", &hash]);
    publisher.expect_success(&["catalog", "remove", &hash]);
    rename_file(publisher, "radio/Ivanov.mp3", "radio/Anonymous.mp3");
    publisher.expect_success(&["catalog", "add", &hash]);
    assert_eq!(list_names(listener, &[&link]), ["Anonymous.mp3"]);
}

#[test]
fn name_that_the_maintainer_has_chosen_is_outdated_only_by_a_withdrawal() {
    let node = TestNode::start();
    let hash = node.share_file("1.mp3", b"1");
    create_catalog(&node);
    let line = serde_json::json!({ "hash": hash, "name": "A.mp3", "directory": "B", "size": 1 });
    node.write_file("files.jsonl", line.to_string().as_bytes());
    node.expect_success(&["catalog", "add", "--files", "files.jsonl"]);
    rename_file(&node, "radio/1.mp3", "radio/2.mp3");
    assert!(list_outdated_paths(&node).is_empty());
    expect_undecided(&node, &["share", "remove", "radio/2.mp3"]);
    assert_eq!(list_outdated_paths(&node), ["B/A.mp3"]);
}

#[test]
fn withdrawal_outdates_the_earlier_editions_that_name_the_file() {
    let node = TestNode::start();
    create_catalog(&node);
    let arguments = ["collection", "create", "radio/News", "--sign", "--title", "Evening"];
    for name in ["1", "2", "3"] {
        node.share_file(&format!("News/{name}.mp3"), name.as_bytes());
        let link = get_text(&node.query_json(&arguments)[0], "link");
        node.expect_success(&["catalog", "add", &link]);
    }
    node.share_file("News/4.mp3", b"4");
    node.expect_success(&arguments);
    assert!(list_outdated_paths(&node).is_empty());

    expect_undecided(&node, &["share", "remove", "radio/News/3.mp3"]);
    assert_eq!(list_outdated_paths(&node), ["Evening.vesna-collection", "Evening/3.mp3"]);
    node.expect_success(&["catalog", "review", "--apply"]);
    expect_undecided(&node, &["collection", "remove", "radio/News"]);
    let expected =
        ["Evening.vesna-collection", "Evening/1.mp3 > News/1.mp3", "Evening/2.mp3 > News/2.mp3"];
    assert_eq!(list_outdated_paths(&node), expected);
    node.expect_success(&["catalog", "review", "--apply"]);
    assert!(list_outdated_paths(&node).is_empty());
    assert_eq!(count_listed_files(&node), 2);
}

#[test]
fn custodian_releases_no_name_that_was_replaced_before_its_release() {
    let [publisher, custodian, listener] = &start_line();
    let [link, ..] = release_catalog(publisher, custodian);
    let hash = publisher.share_file("Trial/Ivanov.mp3", b"testimony");
    publisher.expect_success(&["catalog", "add", &hash, "--priority"]);
    rename_file(publisher, "radio/Trial/Ivanov.mp3", "radio/Trial/Anonymous.mp3");
    release_files(publisher, 0);
    assert_eq!(list_names(listener, &[&link]), ["News", "witness.mp3"]);
    let output = publisher.build_command(&["deposit", "stop"]).output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && stderr.contains("vesna catalog review"), "{stderr}");

    publisher.expect_success(&["catalog", "review", "--apply"]);
    release_files(publisher, 0);
    assert_eq!(list_names(listener, &[&link, "Trial"]), ["Anonymous.mp3"]);
    assert_eq!(get_status(publisher)["own"]["withheld"]["file_count"], 0);
}

#[test]
fn decision_to_keep_a_name_ends_the_hold_at_the_custodian() {
    let [publisher, custodian, listener] = &start_line();
    let [link, ..] = release_catalog(publisher, custodian);
    let hash = publisher.share_file("Trial/1.mp3", b"testimony");
    publisher.expect_success(&["catalog", "add", &hash]);
    rename_file(publisher, "radio/Trial/1.mp3", "radio/Trial/2.mp3");
    let count_withheld_files = || get_status(publisher)["own"]["withheld"]["file_count"].clone();
    wait_until(|| count_withheld_files() == 1);
    publisher.expect_success(&["catalog", "review", "--keep"]);
    wait_until(|| count_withheld_files() == 0);
    release_files(publisher, 0);
    assert_eq!(list_names(listener, &[&link, "Trial"]), ["1.mp3"]);
}

#[test]
fn restored_edition_with_a_withdrawn_file_and_a_replaced_name_needs_a_decision() {
    let [publisher, mirror] = &start_line();
    let hashes = ["witness.mp3", "Ivanov.mp3"].map(|it| publisher.share_file(it, it.as_bytes()));
    let link = create_catalog(publisher);
    let update = publisher.query_json(&["catalog", "add", &hashes[0], &hashes[1]]).remove(0);
    start_mirror(mirror, &link);
    wait_for_mirror(mirror, "copy_count", 2);
    rename_file(publisher, "radio/Ivanov.mp3", "radio/Anonymous.mp3");
    expect_undecided(publisher, &["share", "remove", "radio/witness.mp3"]);
    publisher.expect_success(&["catalog", "review", "--apply"]);
    publisher.expect_success(&["catalog", "restore", &get_text(&update, "hash")]);
    assert_eq!(list_outdated_paths(publisher), ["Ivanov.mp3 > Anonymous.mp3", "witness.mp3"]);
}

fn sign_collection(node: &TestNode, title: &str) -> String {
    let arguments = ["collection", "create", "radio/News", "--sign", "--title", title];
    get_text(&node.query_json(&arguments)[0], "stable_link")
}

#[test]
fn withdrawn_file_is_unlisted_and_not_renamed_to_its_copy() {
    let (node, _) = list_own_files();
    node.share_file("Private/Ivanov.mp3", b"1");
    expect_undecided(&node, &["share", "remove", "radio/News/1.mp3"]);
    assert_eq!(list_outdated_paths(&node), ["News/1.mp3"]);
    node.expect_success(&["catalog", "review", "--apply"]);
    assert_eq!(count_listed_files(&node), 1);
}

#[test]
fn collection_that_is_added_after_a_rename_releases_no_replaced_name() {
    let [publisher, custodian, listener] = &start_line();
    let [link, programme_link, _] = release_catalog(publisher, custodian);
    publisher.share_file("News/Ivanov.mp3", b"testimony");
    sign_collection(publisher, "News");
    rename_file(publisher, "radio/News/Ivanov.mp3", "radio/News/Anonymous.mp3");
    publisher.expect_success(&["catalog", "add", &programme_link]);
    let expected = ["News.vesna-collection", "News/Ivanov.mp3 > News/Anonymous.mp3"];
    assert_eq!(list_outdated_paths(publisher), expected);
    sign_collection(publisher, "News");
    publisher.expect_success(&["catalog", "review", "--apply"]);
    release_files(publisher, 0);
    assert_eq!(list_names(listener, &[&link, "News"]), ["1.mp3", "Anonymous.mp3"]);
}

/// Returns the nodes and the link of a catalog whose maintainer has restored a backup, and has not
/// shared anything since. An edition with `Trial/Ivanov.mp3` waits at the custodian.
fn restore_with_waiting_edition() -> ([TestNode; 3], String) {
    let [mut publisher, custodian, listener] = start_line();
    let link = create_catalog(&publisher);
    publisher.expect_success(&["catalog", "add", &publisher.share_file("witness.mp3", b"witness")]);
    start_deposit(&publisher, &custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 4, 0]);
    let hash = publisher.share_file("Trial/Ivanov.mp3", b"testimony");
    publisher.expect_success(&["catalog", "add", &hash]);
    wait_until_complete(&publisher);
    restore_backup(&mut publisher);
    wait_until(|| get_status(&publisher)["own"]["state"] == "complete");
    publisher.write_file("radio/witness.mp3", b"witness");
    ([publisher, custodian, listener], link)
}

#[test]
fn restored_catalog_releases_no_name_that_the_library_replaces_later() {
    let ([publisher, _custodian, listener], link) = &restore_with_waiting_edition();
    publisher.expect_success(&["catalog", "restore", link]);
    assert!(list_outdated_paths(publisher).is_empty());
    publisher.share_file("Trial/Anonymous.mp3", b"testimony");
    assert_eq!(list_outdated_paths(publisher), ["Trial/Ivanov.mp3 > Trial/Anonymous.mp3"]);
    release_files(publisher, 0);
    assert_eq!(list_names(listener, &[link]), ["witness.mp3"]);
}

#[test]
fn edition_from_before_a_restore_releases_no_directory_name_that_is_hidden_later() {
    let ([publisher, _custodian, listener], link) = &restore_with_waiting_edition();
    publisher.write_file("radio/Trial/Ivanov.mp3", b"testimony");
    publisher.expect_success(&["share", "add", "radio", "--no-directory-names"]);
    release_files(publisher, 0);
    assert_eq!(list_names(listener, &[link]), ["witness.mp3"]);
}

#[test]
fn kept_entry_is_outdated_again_by_a_further_change() {
    let (node, _) = list_own_files();
    rename_file(&node, "radio/News", "radio/Evening");
    node.expect_success(&["catalog", "review", "--keep"]);
    assert!(list_outdated_paths(&node).is_empty());
    rename_file(&node, "radio/Evening/1.mp3", "radio/Evening/one.mp3");
    node.share_file("Evening/2.mp3", b"redacted");
    assert_eq!(list_outdated_paths(&node), ["News/1.mp3 > Evening/one.mp3", "News/2.mp3"]);
}

#[test]
fn removed_title_leaves_the_path_of_a_kept_file() {
    let node = TestNode::start();
    for name in ["1", "2"] {
        node.share_file(&format!("News/{name}.mp3"), name.as_bytes());
    }
    create_catalog(&node);
    node.expect_success(&["catalog", "add", &sign_collection(&node, "Ivanov")]);
    expect_undecided(&node, &["share", "remove", "radio/News/2.mp3"]);
    node.expect_success(&["catalog", "review", "--keep"]);
    expect_undecided(&node, &["collection", "remove", "radio/News"]);
    let expected = ["Ivanov.vesna-collection", "Ivanov/1.mp3 > News/1.mp3", "Ivanov/2.mp3 > 2.mp3"];
    assert_eq!(list_outdated_paths(&node), expected);
    node.expect_success(&["catalog", "review", "--apply"]);
    assert!(list_outdated_paths(&node).is_empty());
    assert_eq!(count_listed_files(&node), 2);
}

#[test]
fn edit_of_a_file_with_a_chosen_name_and_rename_of_one_that_was_shared_later_are_outdated() {
    let node = TestNode::start();
    node.share_file("1.mp3", b"1");
    create_catalog(&node);
    let lines = [("1", "chosen.mp3"), ("2", "2.mp3")].map(|(content, name)| {
        let hash = blake3::hash(content.as_bytes()).to_string();
        serde_json::json!({ "hash": hash, "name": name, "size": 1 }).to_string()
    });
    node.write_file("files.jsonl", lines.join("\n").as_bytes());
    node.expect_success(&["catalog", "add", "--files", "files.jsonl"]);
    assert!(list_outdated_paths(&node).is_empty());
    node.write_file("radio/2.mp3", b"2");
    node.expect_success(&["share", "accept", "radio/2.mp3"]);
    rename_file(&node, "radio/2.mp3", "radio/two.mp3");
    node.share_file("1.mp3", b"redacted");
    assert_eq!(list_outdated_paths(&node), ["2.mp3 > two.mp3", "chosen.mp3"]);
}

#[test]
fn decision_for_a_shown_rename_does_not_unlist_the_file() {
    let (node, _) = list_own_files();
    rename_file(&node, "radio/News/1.mp3", "radio/News/one.mp3");
    let entries = node.query_json(&["catalog", "review"]);
    node.share_file("News/one.mp3", b"edited");
    let body = serde_json::json!({ "decision": "apply", "entries": entries }).to_string();
    let response = send_as_owner(&node, "POST /api/catalogs/review", &[], &body);
    assert!(response.body.contains("catalog_entry_not_outdated"), "{}", response.body);
    assert_eq!(count_listed_files(&node), 2);
}

#[test]
fn question_shows_an_unlisting_before_many_renames() {
    let node = TestNode::start();
    for index in 0..21 {
        node.write_file(&format!("radio/News/{index}.mp3"), index.to_string().as_bytes());
    }
    node.share_file("witness.mp3", b"witness");
    create_catalog(&node);
    for file in node.query_json(&["share", "files"]) {
        node.expect_success(&["catalog", "add", &get_text(&file, "hash")]);
    }
    rename_file(&node, "radio/News", "radio/Evening");
    let output = node.build_command(&["share", "remove", "radio/witness.mp3"]).output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(stderr.contains("unlist witness.mp3"), "{stderr}");
}

#[test]
fn directory_that_a_shard_cuts_is_outdated_only_by_a_rename() {
    let node = TestNode::start();
    let directory = format!("{0}/{0}", "я".repeat(70));
    let hash = node.share_file(&format!("{directory}/1.mp3"), b"1");
    create_catalog(&node);
    node.expect_success(&["catalog", "add", &hash]);
    assert!(list_outdated_paths(&node).is_empty());
    rename_file(&node, &format!("radio/{directory}/1.mp3"), &format!("radio/{directory}/2.mp3"));
    assert_eq!(list_outdated_paths(&node).len(), 1);
    node.expect_success(&["catalog", "review", "--apply"]);
    assert!(list_outdated_paths(&node).is_empty());
}

#[test]
fn review_finds_a_rename_between_a_restore_and_the_first_share() {
    let [publisher, restored] = &start_line();
    let link = create_catalog(publisher);
    publisher.expect_success(&["catalog", "add", &publisher.share_file("Ivanov.mp3", b"1")]);
    restored.expect_success(&["catalog", "restore", &link]);
    restored.share_file("Anonymous.mp3", b"1");
    assert_eq!(list_outdated_paths(restored), ["Ivanov.mp3 > Anonymous.mp3"]);
}

#[test]
fn removed_file_that_is_added_again_has_its_new_name_while_it_is_missing() {
    let [publisher, listener] = &start_line();
    let hash = publisher.share_file("Ivanov.mp3", b"testimony");
    publisher.share_file("other.mp3", b"other");
    let link = create_catalog(publisher);
    publisher.expect_success(&["catalog", "add", &hash]);
    publisher.expect_success(&["catalog", "remove", &hash]);
    rename_file(publisher, "radio/Ivanov.mp3", "radio/Anonymous.mp3");
    fs::remove_file(publisher.resolve_path("radio/Anonymous.mp3")).unwrap();
    publisher.expect_success(&["share", "add", "radio"]);
    publisher.expect_success(&["catalog", "add", &hash]);
    assert_eq!(list_names(listener, &[&link]), ["Anonymous.mp3"]);
}

#[test]
fn decision_without_hashes_holds_only_for_the_entries_that_were_shown() {
    let (node, [hash, _]) = list_own_files();
    rename_file(&node, "radio/News/1.mp3", "radio/News/one.mp3");
    let body = serde_json::json!({ "path": node.resolve_path("radio/News/2.mp3") }).to_string();
    send_as_owner(&node, "POST /api/shares/remove", &[], &body);
    expect_undecided(&node, &["catalog", "review", "--apply"]);
    assert_eq!(count_listed_files(&node), 2);

    let body = serde_json::json!({ "path": node.resolve_path("radio/News/one.mp3") }).to_string();
    send_as_owner(&node, "POST /api/shares/remove", &[], &body);
    expect_undecided(&node, &["catalog", "review", "--apply", &hash]);
    node.expect_success(&["catalog", "review", "--apply"]);
    assert_eq!(count_listed_files(&node), 0);
}

#[test]
fn file_whose_name_another_has_taken_is_not_unlisted_while_its_new_name_is_pending() {
    let (node, _) = list_own_files();
    let [old_path, new_path] = ["radio/News/1.mp3", "radio/News/one.mp3"];
    fs::rename(node.resolve_path(old_path), node.resolve_path(new_path)).unwrap();
    node.write_file(old_path, b"another episode");
    node.expect_success(&["share", "accept", old_path]);
    wait_until(|| node.query_json(&["catalog", "review"])[0]["cause"] == "pending");
    node.expect_success(&["catalog", "review", "--apply"]);
    assert_eq!(count_listed_files(&node), 2);
    node.expect_success(&["share", "accept", new_path]);
    assert_eq!(list_outdated_paths(&node), ["News/1.mp3 > News/one.mp3"]);
}

#[test]
fn restored_edition_with_the_old_version_of_an_edited_file_needs_a_decision() {
    let [publisher, mirror] = &start_line();
    let hash = publisher.share_file("interview.mp3", b"uncut");
    let link = create_catalog(publisher);
    let update = publisher.query_json(&["catalog", "add", &hash]).remove(0);
    start_mirror(mirror, &link);
    wait_for_mirror(mirror, "copy_count", 1);
    mirror.expect_success(&["mirror", "follow", &link]);
    publisher.share_file("interview.mp3", b"redacted");
    publisher.expect_success(&["catalog", "review", "--apply"]);
    publisher.expect_success(&["catalog", "restore", &get_text(&update, "hash")]);
    assert_eq!(list_outdated_paths(publisher), ["interview.mp3"]);
}

#[test]
fn deleted_download_is_outdated() {
    let [holder, maintainer] = &start_line();
    let hash = holder.share_file("interview.mp3", b"interview");
    maintainer.share_file("other.mp3", b"other");
    maintainer.expect_success(&["get", &hash, "--output", "radio/interview.mp3"]);
    maintainer.expect_success(&["share", "accept", "radio/interview.mp3"]);
    create_catalog(maintainer);
    maintainer.expect_success(&["catalog", "add", &hash]);
    let id = maintainer.query_json(&["download", "list"])[0]["id"].to_string();
    expect_undecided(maintainer, &["download", "delete", &id]);
    assert_eq!(list_outdated_paths(maintainer), ["interview.mp3"]);
}

#[test]
fn upgrade_from_311cb78_keeps_each_decision_and_each_open_question() {
    const ROOT: &str = "/tmp/vesna-fixture-311cb78-catalog";
    let _lock_file = extract_archive("311cb78-catalog", ROOT);
    let mut node = TestNode::adopt(format!("{ROOT}/maintainer").into());
    let expected = read_objects(&node, "review.jsonl");
    assert_eq!(expected.len(), 7);
    // The second start reads the migrated rows.
    for _ in 0..2 {
        node.run(&[]);
        node.wait_for_indexing();
        let entries = node.query_json(&["catalog", "review"]);
        assert_same_fields(&entries, &expected, &["catalog", "hash", "path", "new_path"]);
        node.stop_process();
    }
    node.run(&[]);
    list_outdated_paths(&node);
    node.expect_success(&["catalog", "review", "--keep"]);
    assert!(list_outdated_paths(&node).is_empty());
    rename_file(&node, "radio/chosen.wav", "radio/any.wav");
    rename_file(&node, "radio/kept-anonymous.wav", "radio/witness.wav");
    assert_eq!(list_outdated_paths(&node), ["kept-renamed.wav > witness.wav"]);
}

#[test]
fn rename_after_the_upgrade_outdates_an_edition_whose_withdrawn_file_was_kept() {
    const ROOT: &str = "/tmp/vesna-fixture-311cb78-edition";
    let _lock_file = extract_archive("311cb78-edition", ROOT);
    let mut node = TestNode::adopt(format!("{ROOT}/maintainer").into());
    node.run(&[]);
    node.wait_for_indexing();
    assert!(list_outdated_paths(&node).is_empty());
    rename_file(&node, "radio/News/Ivanov.wav", "radio/News/Anonymous.wav");
    assert_eq!(
        list_outdated_paths(&node),
        ["News.vesna-collection", "News/Ivanov.wav > News/Anonymous.wav"]
    );
}
