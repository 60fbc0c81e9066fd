//! A waiting download takes its file from the node's own mirror or deposit once that has it.

use serde_json::{Value, json};

use crate::catalogs::{create_catalog, get_text, start_mirror, wait_for_mirror};
use crate::deposits::{start_deposit, wait_for_deposit};
use crate::downloads::{connect_client, list_downloads};
use crate::editions::publish_episode;
use crate::harness::{start_line, wait_until};

#[test]
fn waiting_download_takes_a_file_that_its_deposit_releases() {
    let [publisher, custodian] = &start_line();
    start_deposit(publisher, custodian);
    publisher.share_file("1.mp3", b"first");
    wait_for_deposit(publisher, "complete", [0, 0, 1, 0]);
    let hash = publisher.share_file("2.mp3", b"second");
    wait_for_deposit(publisher, "complete", [0, 1, 1, 0]);
    connect_client(custodian).post::<Value>("downloads", &json!({ "hash": hash })).unwrap();
    publisher.expect_success(&["deposit", "release"]);
    wait_until(|| list_downloads(custodian)[0]["state"] == "completed");
}

#[test]
fn collection_that_was_opened_before_it_was_mirrored_takes_its_files_from_the_mirror() {
    let [mut publisher, mirror] = start_line();
    let link = get_text(&publish_episode(&publisher, "1.mp3"), "link");
    mirror.expect_success(&["get", &link]);
    let catalog_link = create_catalog(&mirror);
    mirror.expect_success(&["catalog", "add", &link]);
    start_mirror(&mirror, &catalog_link);
    wait_for_mirror(&mirror, "copy_count", 2);
    publisher.stop_process();
    std::fs::remove_file(mirror.resolve_path("data/downloads/Эфир/1.mp3")).unwrap();
    connect_client(&mirror).post::<Value>("downloads", &json!({ "hash": link })).unwrap();
    wait_until(|| list_downloads(&mirror)[0]["state"] == "completed");
    assert_eq!(mirror.read_file("data/downloads/Эфир/1.mp3"), b"1.mp3");
}
