//! The memory of a node that has thousands of downloads, results or withdrawn files, or a passphrase.

use std::time::Duration;

use serde_json::{Value, json};

use crate::downloads::{connect_client, list_downloads};
use crate::harness::{TestNode, start_line, wait_until};
use crate::search::run_long_searches;
use crate::secrets::start_encrypted_node;

/// What remains of the bound of 50 MB beside the pages of a release binary.
pub(crate) const MAX_ANONYMOUS_BYTES: usize = 30_000_000;

/// Returns the peak of the node's memory, without the pages of the binary.
pub(crate) fn read_peak_bytes(node: &TestNode) -> usize {
    let status =
        std::fs::read_to_string(format!("/proc/{}/status", node.get_process_id())).unwrap();
    let [peak_kib, file_kib] = ["VmHWM:", "RssFile:"].map(|name| {
        let line = status.lines().find_map(|line| line.strip_prefix(name)).unwrap();
        line.trim_end_matches("kB").trim().parse::<usize>().unwrap()
    });
    1024 * (peak_kib - file_kib)
}

/// Requests `download_count` files that nobody holds.
fn request_absent_files(node: &TestNode, download_count: usize, batch_len: usize) {
    let client = connect_client(node);
    for start in (0..download_count).step_by(batch_len) {
        let items = (start..start + batch_len).map(|index| {
            json!({ "hash": format!("{index:064x}"), "name": format!("lecture {index}.mp3") })
        });
        let batch = json!({ "items": Vec::from_iter(items) });
        let _: Value = client.post("downloads/batch", &batch).unwrap();
    }
}

/// Returns the peak of the memory with `download_count` waiting downloads.
fn measure_waiting_downloads(download_count: usize, batch_len: usize) -> usize {
    let [node, _entry] = start_line();
    request_absent_files(&node, download_count, batch_len);
    // The last save and the last transfers start after the reply.
    std::thread::sleep(Duration::from_secs(2));
    read_peak_bytes(&node)
}

#[test]
fn ten_thousand_waiting_downloads_stay_within_the_memory_bound() {
    let peak_bytes = measure_waiting_downloads(10_000, 100);
    assert!(peak_bytes <= MAX_ANONYMOUS_BYTES, "{peak_bytes} bytes");
}

#[test]
fn twenty_thousand_waiting_downloads_stay_within_the_memory_bound() {
    let peak_bytes = measure_waiting_downloads(20_000, 500);
    assert!(
        peak_bytes <= MAX_ANONYMOUS_BYTES,
        "the largest list of downloads takes {peak_bytes} bytes"
    );
}

#[test]
fn restart_with_twenty_thousand_downloads_stays_within_the_memory_bound() {
    let [mut node, _entry] = start_line();
    request_absent_files(&node, 20_000, 500);
    node.stop_process();
    node.run(&[]);
    let path = "downloads/20000";
    wait_until(|| !connect_client(&node).get::<Value>(path).unwrap()["stall"].is_null());
    let peak_bytes = read_peak_bytes(&node);
    assert!(peak_bytes <= MAX_ANONYMOUS_BYTES, "a restart takes {peak_bytes} bytes");
}

/// `vesna get` sends all of its downloads in one request, whose reply lists them.
#[test]
fn one_request_for_thousands_of_downloads_stays_within_the_memory_bound() {
    let peak_bytes = measure_waiting_downloads(12_000, 12_000);
    assert!(peak_bytes <= MAX_ANONYMOUS_BYTES, "one large request takes {peak_bytes} bytes");
}

#[test]
fn passphrase_takes_64_mib_beyond_the_memory_bound() {
    let node = start_encrypted_node();
    // At a start, most pages of the binary are not yet loaded, so `read_peak_bytes` is too low.
    let client = connect_client(&node);
    client.post::<()>("lock", &()).unwrap();
    client.post::<()>("startup", &json!({ "passphrase": "five random words" })).unwrap();
    let peak_bytes = read_peak_bytes(&node);
    assert!(
        peak_bytes <= MAX_ANONYMOUS_BYTES + (64 << 20),
        "deriving the key takes {peak_bytes} bytes"
    );
}

#[test]
#[should_panic(expected = "known issue: pausing and resuming takes")]
fn known_issue_pausing_a_long_list_exceeds_the_memory_bound() {
    let [node, _entry] = start_line();
    request_absent_files(&node, 20_000, 500);
    let ids = Value::from_iter(list_downloads(&node).iter().map(|download| download["id"].clone()));
    for route in ["downloads/pause", "downloads/resume"] {
        let _: Value = connect_client(&node).post(route, &json!({ "ids": ids })).unwrap();
    }
    let peak_bytes = read_peak_bytes(&node);
    assert!(
        peak_bytes <= MAX_ANONYMOUS_BYTES,
        "known issue: pausing and resuming takes {peak_bytes} bytes"
    );
}

#[test]
#[should_panic(expected = "known issue: a large withdrawal takes")]
fn known_issue_large_withdrawal_exceeds_the_memory_bound() {
    const FILE_COUNT: usize = 90_000;
    const MAX_BYTES: usize = MAX_ANONYMOUS_BYTES + 750 * FILE_COUNT;
    let node = TestNode::start();
    for index in 0..FILE_COUNT {
        let directory = if index < 80_000 { "private" } else { "public" };
        let name = format!("{} {index}", "interview with somebody ".repeat(6));
        let path = format!("radio/{directory}/{}/{name}.mp3", index / 200);
        node.write_file(&path, &index.to_be_bytes().repeat(128));
    }
    node.expect_success(&["share", "add", "radio"]);
    node.expect_success(&["share", "remove", "radio/private"]);
    node.expect_success(&["share", "add", "radio"]);
    let peak_bytes = read_peak_bytes(&node);
    assert!(peak_bytes <= MAX_BYTES, "known issue: a large withdrawal takes {peak_bytes} bytes");
}

#[test]
#[should_panic(expected = "known issue: continued searches take")]
fn known_issue_continued_searches_exceed_the_memory_bound_of_a_busy_relay() {
    /// A busy relay has 42 of its 50 MB in use without a search.
    const MAX_ADDED_BYTES: usize = 8_000_000;
    let [searcher, holder] = &start_line();
    let initial_bytes = read_peak_bytes(searcher);
    run_long_searches(searcher, holder);
    let added_bytes = read_peak_bytes(searcher).saturating_sub(initial_bytes);
    assert!(
        added_bytes <= MAX_ADDED_BYTES,
        "known issue: continued searches take {added_bytes} bytes"
    );
}
