//! What a catalog lists, and what its mirrors keep, despite replays and a maintainer's old data.

use std::time::Duration;
use std::{fs, thread};

use serde_json::{Value, json};

use crate::backup::{export_to_new_home, import_and_run};
use crate::catalogs::{create_catalog, get_text, remove_node, start_mirror, wait_for_mirror};
use crate::editions::{
    capture_offers, export_key, get_stable_link, import_key, publish_episode, serve_offers,
};
use crate::harness::{TestNode, start_line, wait_until};

#[test]
fn replayed_edition_adds_no_retracted_episode() {
    let [mut member, maintainer, mut publisher] = start_line();
    publish_episode(&publisher, "mistake.mp3");
    let offers = capture_offers(&publisher);
    fs::remove_file(publisher.resolve_path("radio/Эфир/mistake.mp3")).unwrap();
    let link = get_stable_link(&publish_episode(&publisher, "1.mp3"));
    create_catalog(&maintainer);
    maintainer.expect_success(&["catalog", "add", &link]);
    let catalogs = maintainer.query_json(&["catalog", "list"]);

    remove_node(&mut publisher, &maintainer);
    serve_offers(&mut member, offers);
    member.wait_for_friends();
    maintainer.expect_failure(&["catalog", "add", &link], "no reachable node");
    assert_eq!(maintainer.query_json(&["catalog", "list"]), catalogs);
}

#[test]
fn seized_key_adds_nothing_once_the_catalog_lists_its_revocation() {
    let [seized, maintainer, mut colleague] = start_line();
    let link = get_stable_link(&publish_episode(&seized, "1.mp3"));
    seized.expect_success(&["publisher", "revoke", "--root", "--output", "revocation"]);
    colleague.write_file("revocation", &seized.read_file("revocation"));
    colleague.expect_success(&["publisher", "revoke", "--from", "revocation", "--yes"]);
    create_catalog(&maintainer);
    assert_eq!(maintainer.query_json(&["catalog", "add", &link])[0]["added_count"], 1);

    remove_node(&mut colleague, &maintainer);
    let hash_link = get_text(&publish_episode(&seized, "false.mp3"), "link");
    assert_eq!(maintainer.query_json(&["catalog", "add", &link, &hash_link])[0]["added_count"], 0);
}

#[test]
fn edition_that_its_stable_link_does_not_name_is_listed_with_its_signature() {
    let [mut holder, maintainer, publisher] = start_line();
    let old_edition = publish_episode(&publisher, "1.mp3");
    serve_offers(&mut holder, capture_offers(&publisher));
    holder.wait_for_friends();
    publish_episode(&publisher, "2.mp3");
    let link = create_catalog(&maintainer);
    maintainer.expect_success(&["catalog", "add", &get_text(&old_edition, "link")]);
    start_mirror(&maintainer, &link);
    wait_for_mirror(&maintainer, "copy_count", 2);

    remove_node(&mut holder, &maintainer);
    let results = publisher.query_json(&["search", "эфир"]);
    let result = results.iter().find(|result| result["hash"] == old_edition["hash"]).unwrap();
    assert_eq!(result["collection"]["publisher_key"], old_edition["publisher_key"]);
}

#[test]
fn claimed_sizes_do_not_take_a_catalog_past_its_planned_size() {
    let maintainer = TestNode::start();
    create_catalog(&maintainer);
    let result = json!({ "hash": "1".repeat(64), "name": "1.mp3", "size": 60_000_000_000_u64 });
    maintainer.write_file("results.jsonl", result.to_string().as_bytes());
    let arguments = ["catalog", "add", "--files", "results.jsonl"];
    maintainer.expect_failure(&arguments, "--planned-gb");
    maintainer.expect_success(&["catalog", "create", " Архив ", "--planned-gb", "60"]);
    assert_eq!(maintainer.query_json(&arguments)[0]["added_count"], 1);
}

#[test]
fn restored_maintainer_without_a_friend_online_signs_no_empty_catalog() {
    let maintainer = TestNode::start();
    create_catalog(&maintainer);
    maintainer.expect_success(&["catalog", "create", "Second", "--planned-gb", "1"]);
    let mut restored = export_to_new_home(&maintainer);
    drop(maintainer);
    import_and_run(&mut restored);
    restored.expect_failure(&["catalog", "create", "Архив", "--planned-gb", "1"], "is online");
}

#[test]
fn old_copy_of_a_data_directory_does_not_replace_the_newer_catalog() {
    let [mut copied, successor] = start_line();
    let link = create_catalog(&copied);
    import_key(&successor, &export_key(&copied));
    successor.expect_success(&["catalog", "restore", &link]);
    successor.expect_success(&["catalog", "add", &successor.share_file("1.mp3", b"first")]);

    copied.kill();
    copied.write_file("identity", &copied.read_file("data/identity.vesna"));
    fs::rename(copied.resolve_path("identity"), copied.resolve_path("data/identity.vesna"))
        .unwrap();
    copied.run(&[]);
    copied.wait_for_friends();
    let hash = copied.share_file("2.mp3", b"second");
    copied.expect_failure(&["catalog", "add", &hash], "catalog restore");
    copied.expect_success(&["catalog", "restore", &link]);
    assert_eq!(copied.query_json(&["catalog", "add", &hash])[0]["file_count"], 2);
}

#[test]
fn no_copy_is_purged_as_unlisted_before_the_new_catalog_is_found() {
    let [maintainer, mirror] = &start_line();
    let link = create_catalog(maintainer);
    maintainer.expect_success(&["catalog", "add", &maintainer.share_file("1.mp3", b"first")]);
    start_mirror(mirror, &link);
    wait_for_mirror(mirror, "copy_count", 1);
    let key = maintainer.expect_success(&["publisher", "key"]);
    mirror.expect_success(&["mirror", "follow", &format!("vesna:{}/Other", key.trim())]);
    wait_for_mirror(mirror, "unlisted_count", 1);
    mirror.expect_failure(&["mirror", "purge", "--unlisted"], "reading its catalog");
}

#[test]
fn mirrored_collection_takes_no_member_from_the_downloads_of_the_mirror() {
    let [publisher, mirror] = &start_line();
    publish_episode(publisher, "1.mp3");
    let link = get_text(&publish_episode(publisher, "2.mp3"), "link");
    mirror.expect_success(&["get", &blake3::hash(b"2.mp3").to_string(), "--output", "own.mp3"]);
    let catalog_link = create_catalog(mirror);
    mirror.expect_success(&["catalog", "add", &link]);
    fs::remove_file(publisher.resolve_path("radio/Эфир/2.mp3")).unwrap();
    publisher.expect_success(&["share", "add", "radio"]);
    start_mirror(mirror, &catalog_link);
    wait_for_mirror(mirror, "copy_count", 2);
    fs::remove_file(publisher.resolve_path("radio/Эфир/1.mp3")).unwrap();

    assert!(!mirror.build_command(&["get", &link]).output().unwrap().status.success());
    assert_eq!(mirror.read_file("data/downloads/Эфир/1.mp3"), b"1.mp3");
    let is_not_found = |row: &Value| row["name"] == "2.mp3" && row["stall"] == "not_found";
    wait_until(|| mirror.query_json(&["download", "list"]).iter().any(is_not_found));
}

#[test]
fn burst_of_searches_delays_a_poll_only_while_it_lasts() {
    let [maintainer, mirror] = &start_line();
    let link = create_catalog(maintainer);
    thread::scope(|scope| {
        let following = scope.spawn(|| start_mirror(mirror, &link));
        for number in (0..).take_while(|_| !following.is_finished()) {
            let mut command = mirror.build_command(&["search", &format!("absent{number}")]);
            scope.spawn(move || command.args(["--timeout", "1"]).output().unwrap());
            thread::sleep(Duration::from_millis(50));
        }
    });
    maintainer.expect_success(&["catalog", "add", &maintainer.share_file("1.mp3", b"first")]);
    wait_for_mirror(mirror, "copy_count", 1);
}
