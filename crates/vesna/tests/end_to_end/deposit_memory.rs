//! The memory of a publisher that has a custodian.

use std::time::{Duration, Instant};

use serde_json::json;
use vesna::api::types::Backup;
use vesna_store::{DataDirectory, deposit_tables};

use crate::backup::PASSPHRASE;
use crate::deposits::{get_status, start_deposit};
use crate::download_memory::{MAX_ANONYMOUS_BYTES, read_peak_bytes};
use crate::downloads::connect_client;
use crate::harness::{TestNode, start_line};

const MAX_BYTES_PER_FILE: usize = 750;

/// Waits until the deposit of `publisher` has `expected_count` files in `state`.
#[track_caller]
fn wait_for_file_count(publisher: &TestNode, state: &str, expected_count: usize) {
    let deadline = Instant::now() + Duration::from_secs(600);
    while get_status(publisher)["own"][state]["file_count"] != expected_count {
        assert!(Instant::now() < deadline, "{}", get_status(publisher));
        std::thread::sleep(Duration::from_millis(200));
    }
}

fn restart_node(node: &mut TestNode) {
    node.stop_process();
    node.run(&[]);
    node.wait_for_indexing();
}

#[test]
fn scheduled_episodes_of_a_long_programme_stay_within_the_memory_bound() {
    const EPISODE_COUNT: usize = 3000;
    const SCHEDULED_COUNT: usize = 14;
    let check_memory = |publisher: &TestNode, step: &str| {
        let peak_bytes = read_peak_bytes(publisher);
        let max_bytes = MAX_ANONYMOUS_BYTES + MAX_BYTES_PER_FILE * EPISODE_COUNT;
        assert!(peak_bytes <= max_bytes, "{step} takes {peak_bytes} bytes");
    };
    let [mut publisher, custodian] = start_line();
    start_deposit(&publisher, &custodian);
    let build_path = |index: usize| format!("radio/Вечерние новости, выпуск {index}.mp3");
    for index in 0..EPISODE_COUNT {
        publisher.write_file(&build_path(index), &index.to_be_bytes());
    }
    publisher.expect_success(&["share", "add", "radio"]);
    publisher.expect_success(&["collection", "create", "radio", "--sign", "--yes"]);
    wait_for_file_count(&publisher, "queued", 0);
    publisher.expect_success(&["deposit", "release"]);
    wait_for_file_count(&publisher, "released", EPISODE_COUNT + 1);
    restart_node(&mut publisher);
    for day in 1..=SCHEDULED_COUNT {
        let path = build_path(EPISODE_COUNT + day);
        publisher.write_file(&path, path.as_bytes());
        publisher.expect_success(&["publish", &path, "--at", &format!("in {}h", 24 * day)]);
    }
    wait_for_file_count(&publisher, "waiting", 2 * SCHEDULED_COUNT);
    check_memory(&publisher, "scheduling");

    restart_node(&mut publisher);
    wait_for_file_count(&publisher, "waiting", 2 * SCHEDULED_COUNT);
    check_memory(&publisher, "a restart");

    // This signs every edition again.
    publisher.expect_success(&["share", "remove", &build_path(7)]);
    wait_for_file_count(&publisher, "released", EPISODE_COUNT);
    wait_for_file_count(&publisher, "waiting", 2 * SCHEDULED_COUNT);
    check_memory(&publisher, "a withdrawal");
}

/// Returns a restarted publisher with `file_count` files, which wait for an offline custodian.
fn start_large_publisher(file_count: usize) -> TestNode {
    let [mut publisher, mut custodian] = start_line();
    start_deposit(&publisher, &custodian);
    custodian.kill();
    for index in 0..file_count {
        let name = format!("Интервью с Андреем Сахаровым, часть {index}.mp3");
        let path = format!("radio/Радио Свобода/{}/{name}", 1960 + index / 1000);
        publisher.write_file(&path, &index.to_be_bytes());
    }
    publisher.expect_success(&["share", "add", "radio"]);
    wait_for_file_count(&publisher, "queued", file_count);
    restart_node(&mut publisher);
    wait_for_file_count(&publisher, "queued", file_count);
    publisher
}

#[test]
fn backup_of_a_large_deposit_takes_only_the_memory_of_its_passphrase() {
    const FILE_COUNT: usize = 30_000;
    const MAX_BYTES: usize = MAX_ANONYMOUS_BYTES + MAX_BYTES_PER_FILE * FILE_COUNT;
    let publisher = start_large_publisher(FILE_COUNT);
    let peak_bytes = read_peak_bytes(&publisher);
    assert!(peak_bytes <= MAX_BYTES, "a restart takes {peak_bytes} bytes");

    let client = connect_client(&publisher).without_timeout();
    let Backup { content } = client.post("backup", &json!({ "new": "five random words" })).unwrap();
    let peak_bytes = read_peak_bytes(&publisher);
    assert!(peak_bytes <= MAX_BYTES + (64 << 20), "a backup takes {peak_bytes} bytes");

    let copy = TestNode::new();
    copy.write_file("backup", &content);
    copy.write_file("passphrase.txt", b"five random words");
    let import = ["backup", "import", "backup", "--listen", "127.0.0.1"];
    copy.expect_success(&[&import[..], &PASSPHRASE].concat());
    let directory = DataDirectory::open(&copy.resolve_path("data"), Some("five random words"));
    assert_eq!(directory.unwrap().load_rows(deposit_tables::RECORDS).unwrap().len(), FILE_COUNT);
}

#[test]
#[should_panic(expected = "known issue: a large deposit takes")]
fn known_issue_large_deposit_exceeds_the_memory_bound() {
    const FILE_COUNT: usize = 90_000;
    let peak_bytes = read_peak_bytes(&start_large_publisher(FILE_COUNT));
    assert!(
        peak_bytes <= MAX_ANONYMOUS_BYTES + MAX_BYTES_PER_FILE * FILE_COUNT,
        "known issue: a large deposit takes {peak_bytes} bytes"
    );
}
