//! A publisher, its custodian and a stranger, as users of the command line see them.

use std::time::{Duration, Instant};
use std::{fs, thread};

use serde_json::{Value, json};

use crate::backup::{export_to_new_home, import_and_run};
use crate::downloads::has_trace;
use crate::harness::{TestNode, WAIT_TIMEOUT, generate_content, start_line, wait_until};

pub(crate) fn get_status(node: &TestNode) -> Value {
    node.query_json(&["deposit", "status"]).remove(0)
}

/// Waits until the deposit of `publisher` is in `state`, with `expected_counts` of files that are
/// queued, waiting, released and missing.
#[track_caller]
pub(crate) fn wait_for_deposit(publisher: &TestNode, state: &str, expected_counts: [u64; 4]) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    loop {
        let own = &get_status(publisher)["own"];
        let counts =
            ["queued", "waiting", "released", "missing"].map(|name| &own[name]["file_count"]);
        if own["state"] == state && json!(counts) == json!(expected_counts) {
            return;
        }
        assert!(Instant::now() < deadline, "expected {state} and {expected_counts:?}: {own}");
        thread::sleep(Duration::from_millis(20));
    }
}

/// Makes `custodian`, which is the next in a line, store the library of `publisher`.
pub(crate) fn start_deposit(publisher: &TestNode, custodian: &TestNode) {
    custodian.expect_success(&["mirror", "quota", "1"]);
    publisher.expect_success(&["deposit", "request", "next"]);
    wait_until(|| get_status(custodian)["requests"] == json!(["previous"]));
    custodian.expect_success(&["deposit", "accept", "previous", "--quota-gb", "0,5"]);
}

/// Returns the sorted names that a search for `эфир` finds.
pub(crate) fn search_names(node: &TestNode) -> Vec<String> {
    let results = node.query_json(&["search", "эфир"]);
    let mut names = Vec::from_iter(results.iter().map(|row| row["name"].as_str().unwrap().into()));
    names.sort();
    names
}

#[test]
fn stranger_fetches_a_signed_series_while_its_publisher_is_offline() {
    let [mut publisher, mut custodian, _relay, stranger] = start_line();
    let episodes = [(1, 300_000), (2, 20_000), (3, 1)];
    for (number, len) in episodes {
        publisher.share_file(&format!("Эфир {number}.mp3"), &generate_content(len));
    }
    let collection = publisher
        .query_json(&["collection", "create", "radio", "--sign", "--title", "Серия"])
        .remove(0);
    publisher.expect_success(&["deposit", "request", "next"]);
    wait_for_deposit(&publisher, "no_mirror", [4, 0, 0, 0]);
    assert!(search_names(&custodian).is_empty());
    let output = publisher.build_command(&["collection", "create", "radio"]).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("once your custodian has released"));

    start_deposit(&publisher, &custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 4, 0]);
    publisher.kill();
    custodian.kill();
    assert!(!has_trace(&custodian.resolve_path("data"), "Эфир"));
    custodian.run(&[]);
    let stored = &get_status(&custodian)["stored"][0];
    assert_eq!((&stored["file_count"], &stored["friend"]), (&json!(4), &Value::Null));
    custodian.expect_success(&["friend", "remove", "previous"]);
    custodian.wait_for_friends();

    stranger.expect_success(&["get", collection["stable_link"].as_str().unwrap()]);
    for (number, len) in episodes {
        let path = format!("data/downloads/Серия/Эфир {number}.mp3");
        assert!(stranger.read_file(&path) == generate_content(len));
    }
    // The custodian's own queries reach no other holder.
    let link = collection["stable_link"].as_str().unwrap();
    assert!(custodian.expect_success(&["collection", "show", link]).contains("Эфир 3.mp3"));
    custodian.expect_success(&["get", link]);
    assert!(custodian.read_file("data/downloads/Серия/Эфир 2.mp3") == generate_content(20_000));
    custodian.expect_success(&["wipe", "--yes"]);
    custodian.expect_clean_exit();
    assert!(!custodian.resolve_path("data/deposits").exists());
}

#[test]
fn later_file_waits_for_its_release_and_only_a_withdrawal_removes_one() {
    let [publisher, custodian, stranger] = &start_line();
    start_deposit(publisher, custodian);
    publisher.share_file("Эфир 1.mp3", b"first");
    wait_for_deposit(publisher, "complete", [0, 0, 1, 0]);
    publisher.share_file("Эфир 2.mp3", b"second");
    publisher.expect_success(&["collection", "create", "radio", "--title", "Серия"]);
    publisher.share_file("Эфир личный.mp3", b"memo");
    wait_for_deposit(publisher, "complete", [0, 3, 1, 0]);
    fs::remove_file(publisher.resolve_path("radio/Эфир личный.mp3")).unwrap();
    wait_for_deposit(publisher, "complete", [0, 2, 1, 1]);
    assert_eq!(search_names(stranger), ["Эфир 1.mp3"]);
    publisher.expect_success(&["deposit", "release"]);
    wait_for_deposit(publisher, "complete", [0, 0, 3, 1]);
    publisher.expect_success(&["deposit", "withdraw", "--missing"]);
    wait_for_deposit(publisher, "complete", [0, 0, 3, 0]);

    let [path, unmounted_path] = ["radio", "unmounted"].map(|name| publisher.resolve_path(name));
    publisher.unplug_disk("radio", "unmounted");
    wait_for_deposit(publisher, "complete", [0, 0, 3, 2]);
    assert!(!publisher.build_command(&["deposit", "stop"]).output().unwrap().status.success());
    fs::rename(&unmounted_path, &path).unwrap();
    publisher.expect_success(&["share", "add", "radio"]);
    wait_for_deposit(publisher, "complete", [0, 0, 3, 0]);

    // The collection is replaced by one without the withdrawn file.
    publisher.expect_success(&["share", "remove", "radio/Эфир 1.mp3"]);
    wait_for_deposit(publisher, "complete", [0, 0, 2, 0]);
    assert_eq!(search_names(stranger), ["Эфир 2.mp3"]);

    publisher.expect_success(&["deposit", "stop"]);
    wait_until(|| get_status(custodian)["stored"] == json!([]));
    assert!(!custodian.resolve_path("data/deposits").exists());
    assert_eq!(search_names(stranger), ["Эфир 2.mp3"]);
}

#[test]
fn original_that_is_edited_after_a_stop_can_be_recovered_and_withdrawn() {
    let [publisher, mut custodian] = start_line();
    let hash = publisher.share_file("Эфир.mp3", b"original with a name");
    start_deposit(&publisher, &custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 1, 0]);
    custodian.stop_process();
    publisher.expect_success(&["deposit", "stop"]);
    publisher.share_file("Эфир.mp3", b"redacted");
    custodian.run(&[]);
    wait_until(|| {
        get_status(&publisher)["former_custodians_with_unknown_files"] == json!(["next"])
    });
    publisher.expect_success(&["deposit", "recover", &hash, "original.mp3"]);
    assert_eq!(publisher.read_file("original.mp3"), b"original with a name");
    publisher.expect_success(&["deposit", "withdraw", &hash]);
    wait_until(|| get_status(&custodian)["stored"] == json!([]));
}

#[test]
fn transfer_resumes_after_a_crash_of_either_side() {
    const LEN: u64 = 2_000_000;
    let mut nodes: [_; 3] = start_line();
    let hash = nodes[0].share_file("Эфир.mp3", &generate_content(LEN as usize));
    let config = String::from_utf8(nodes[0].read_file("data/config.toml")).unwrap();
    let config = config.replace("upload_limit_kbit = 0", "upload_limit_kbit = 4000");
    nodes[0].write_file("data/config.toml", config.as_bytes());
    nodes[0].kill();
    nodes[0].run(&[]);
    start_deposit(&nodes[0], &nodes[1]);
    let get_sent_bytes =
        |node: &TestNode| node.query_json(&["status"])[0]["sent_bytes"].as_u64().unwrap();
    for (index, min_sent_bytes) in [(1, LEN / 3), (0, LEN * 2 / 3)] {
        wait_until(|| get_sent_bytes(&nodes[0]) > min_sent_bytes);
        nodes[index].kill();
        nodes[index].run(&[]);
    }
    wait_for_deposit(&nodes[0], "complete", [0, 0, 1, 0]);
    assert!(get_sent_bytes(&nodes[0]) < LEN * 2 / 3);
    nodes[2].expect_success(&["get", &hash, "--output", "fetched.mp3"]);
    assert!(nodes[2].read_file("fetched.mp3") == generate_content(LEN as usize));
}

#[test]
fn restored_custodian_is_filled_again_and_a_restored_publisher_renames_and_withdraws() {
    let [mut publisher, mut custodian, stranger] = start_line();
    let restore_backup = |node: &mut TestNode| {
        // A stop saves the new address of a friend that was restored just before.
        node.expect_success(&["stop"]);
        let mut copy = export_to_new_home(node);
        import_and_run(&mut copy);
        for friend in copy.query_json(&["friend", "list"]) {
            copy.expect_success(&[
                "friend",
                "restore",
                "--direct",
                friend["name"].as_str().unwrap(),
            ]);
        }
        copy.wait_for_friends();
        *node = copy;
    };
    publisher.share_file("Эфир 1.mp3", b"first");
    let hash = publisher.share_file("Эфир 2.mp3", b"second");
    start_deposit(&publisher, &custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 2, 0]);
    publisher.expect_failure(&["deposit", "withdraw", &hash], "share remove");

    restore_backup(&mut custodian);
    custodian.expect_success(&["mirror", "quota", "1"]);
    wait_until(|| get_status(&custodian)["requests"] == json!(["previous"]));
    custodian.expect_success(&["deposit", "accept", "previous", "--quota-gb", "0.5"]);
    wait_until(|| get_status(&custodian)["stored"][0]["file_count"] == 2);
    wait_for_deposit(&publisher, "complete", [0, 0, 2, 0]);

    restore_backup(&mut publisher);
    wait_for_deposit(&publisher, "complete", [0, 0, 2, 2]);
    publisher.share_file("Эфир первый.mp3", b"first");
    publisher.expect_success(&["deposit", "withdraw", &hash]);
    wait_for_deposit(&publisher, "complete", [0, 0, 1, 0]);
    assert_eq!(search_names(&stranger), ["Эфир первый.mp3"]);
}

#[test]
fn publisher_never_serves_whatever_its_custodian_does() {
    let [publisher, custodian] = &start_line();
    let accept = |quota| {
        custodian
            .build_command(&["deposit", "accept", "previous", "--quota-gb", quota])
            .output()
            .unwrap()
    };
    assert!(String::from_utf8(accept("1").stderr).unwrap().contains("has not asked"));
    publisher.expect_failure(&["deposit", "request", "nobody"], "no friend named");
    start_deposit(publisher, custodian);
    assert!(String::from_utf8(accept("2").stderr).unwrap().contains("mirror's 1 GB"));
    publisher.share_file("Эфир 1.mp3", &generate_content(50_000));
    wait_for_deposit(publisher, "complete", [0, 0, 1, 0]);

    assert!(accept("0.00001").status.success());
    let hash = publisher.share_file("Эфир 2.mp3", b"second");
    wait_for_deposit(publisher, "quota_exceeded", [1, 0, 1, 0]);
    custodian.expect_failure(&["mirror", "quota", "0"], "deposit delete");
    custodian.expect_success(&[
        "deposit",
        "delete",
        get_status(custodian)["stored"][0]["id"].as_str().unwrap(),
    ]);
    wait_for_deposit(publisher, "deleted", [2, 0, 0, 0]);
    assert!(!custodian.build_command(&["get", &hash]).output().unwrap().status.success());

    publisher.expect_success(&["entry", "remove", "next"]);
    publisher.expect_failure(&["deposit", "request", "next"], "not an entry");
    wait_for_deposit(publisher, "not_entry", [2, 0, 0, 0]);
}

#[test]
fn declined_request_and_deleted_deposit_can_start_again() {
    let [publisher, custodian] = &start_line();
    publisher.share_file("Эфир.mp3", b"first");
    custodian.expect_success(&["mirror", "quota", "1"]);
    custodian.expect_failure(&["deposit", "decline", "previous"], "has not asked");
    let ask_custodian = || {
        publisher.expect_success(&["deposit", "request", "next"]);
        wait_until(|| get_status(custodian)["requests"] == json!(["previous"]));
    };
    ask_custodian();
    let status = custodian.query_json(&["deposit", "decline", "previous"]).remove(0);
    assert_eq!((&status["requests"], &status["declined"]), (&json!([]), &json!(["previous"])));
    wait_for_deposit(publisher, "declined", [1, 0, 0, 0]);

    let accept = ["deposit", "accept", "previous", "--quota-gb", "0.5"];
    ask_custodian();
    let id = custodian.query_json(&accept)[0]["stored"][0]["id"].as_str().unwrap().to_owned();
    wait_for_deposit(publisher, "complete", [0, 0, 1, 0]);
    for is_asked_again in [true, false] {
        custodian.expect_success(&["deposit", "delete", &id]);
        wait_for_deposit(publisher, "deleted", [1, 0, 0, 0]);
        assert_eq!(get_status(custodian)["requests"], json!([]));
        if is_asked_again {
            ask_custodian();
        }
        custodian.expect_success(&accept);
        wait_for_deposit(publisher, "complete", [0, 0, 1, 0]);
    }
}

#[test]
fn deposit_without_its_directory_is_off_until_that_returns_or_is_replaced() {
    let [publisher, mut custodian, stranger] = start_line();
    publisher.share_file("Эфир 1.mp3", b"first");
    publisher.share_file("Эфир 2.mp3", b"second");
    start_deposit(&publisher, &custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 2, 0]);
    let [path, disk_path] = ["data/deposits", "disk"].map(|name| custodian.resolve_path(name));
    let remove_disk = |custodian: &mut TestNode| {
        custodian.stop_process();
        fs::rename(&path, &disk_path).unwrap();
        custodian.run(&[]);
        wait_until(|| get_status(&publisher)["own"]["state"] == "disk_error");
    };
    remove_disk(&mut custodian);
    assert!(custodian.expect_success(&["deposit", "status"]).contains("its disk is absent"));
    assert_eq!(custodian.query_json(&["status"])[0]["unavailable_deposit_count"], 1);
    assert!(!path.exists());
    publisher.expect_success(&["share", "remove", "radio/Эфир 2.mp3"]);
    fs::rename(&disk_path, &path).unwrap();
    wait_for_deposit(&publisher, "complete", [0, 0, 1, 0]);
    assert_eq!(get_status(&custodian)["stored"][0]["file_count"], 1);

    remove_disk(&mut custodian);
    custodian.expect_success(&["deposit", "accept", "previous", "--quota-gb", "0.5"]);
    wait_for_deposit(&publisher, "complete", [0, 0, 1, 0]);
    stranger.wait_for_friends();
    assert_eq!(search_names(&stranger), ["Эфир 1.mp3"]);
}

#[test]
fn custodian_follows_a_catalog_that_is_deposited_with_it() {
    let [maintainer, custodian] = &start_line();
    let hash = maintainer.share_file("Эфир.mp3", &generate_content(100_000));
    let link = maintainer.expect_success(&["catalog", "create", "Архив", "--planned-gb", "0.1"]);
    maintainer.expect_success(&["catalog", "add", &hash]);
    start_deposit(maintainer, custodian);
    wait_for_deposit(maintainer, "complete", [0, 0, 4, 0]);
    custodian.expect_success(&["mirror", "follow", link.trim()]);
    wait_until(|| custodian.query_json(&["mirror", "status"])[0]["copy_count"] == 1);
}

#[test]
fn padding_follows_a_transfer_and_a_restart_until_the_custodian_is_metered() {
    let [mut publisher, mut custodian] = start_line();
    publisher.share_file("Эфир.mp3", &generate_content(20_000));
    start_deposit(&publisher, &custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 1, 0]);
    let expected_deposits = get_status(&custodian)["stored"].clone();
    publisher.kill();
    publisher.run(&[]);
    let get_month_bytes = || custodian.query_json(&["status"])[0]["month_bytes"].as_u64().unwrap();
    let initial_bytes = get_month_bytes();
    wait_until(|| get_month_bytes() > initial_bytes + 150_000);
    assert!(publisher.expect_success(&["deposit", "status"]).contains("Padding"));
    assert_eq!(get_status(&custodian)["stored"], expected_deposits);

    custodian.stop_process();
    let config = String::from_utf8(custodian.read_file("data/config.toml")).unwrap();
    custodian
        .write_file("data/config.toml", config.replace("relay = true", "relay = false").as_bytes());
    custodian.run(&[]);
    wait_until(|| get_status(&publisher)["own"]["is_padding"] == false);
}

#[test]
fn two_deposits_share_the_mirrors_quota_and_neither_changes_the_other() {
    let [first, custodian, second] = &start_line();
    let content = generate_content(600_000);
    first.share_file("Эфир 1.mp3", &content);
    first.share_file("Эфир общий.mp3", b"common");
    start_deposit(first, custodian);
    wait_for_deposit(first, "complete", [0, 0, 2, 0]);

    custodian.expect_success(&["mirror", "quota", "0.001"]);
    second.share_file("Эфир 2.mp3", &content[1..]);
    second.share_file("Эфир общий.mp3", b"common");
    second.expect_success(&["deposit", "request", "previous"]);
    wait_until(|| get_status(custodian)["requests"] == json!(["next"]));
    custodian.expect_success(&["deposit", "accept", "next", "--quota-gb", "0.001"]);
    wait_for_deposit(second, "quota_exceeded", [1, 1, 0, 0]);
    second.expect_success(&["deposit", "release"]);
    wait_for_deposit(second, "quota_exceeded", [1, 0, 1, 0]);
    assert!(!second.expect_success(&["deposit", "files"]).contains("Эфир 1"));

    second.expect_success(&["share", "remove", "radio"]);
    wait_for_deposit(second, "complete", [0, 0, 0, 0]);
    wait_until(|| get_status(second)["own"]["withdrawal_count"] == 0);
    assert_eq!(search_names(second), ["Эфир 1.mp3", "Эфир общий.mp3"]);
    second.expect_success(&["get", &blake3::hash(b"common").to_string()]);
}
