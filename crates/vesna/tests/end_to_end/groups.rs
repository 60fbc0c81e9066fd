//! The files of a collection, a directory or a shard share one route, from each kind of store.

use serde_json::{Value, json};

use crate::catalogs::{get_text, wait_for_mirror};
use crate::deposits::{start_deposit, wait_for_deposit};
use crate::downloads::{connect_client, list_downloads};
use crate::harness::{TestNode, start_line, wait_until};
use crate::mirror::get_mirror_status;
use crate::mirror_import::compute_hash;
use crate::series::{assert_episodes, create_member, share_listing};

const FILE_COUNT: usize = 200;

/// Shares [`FILE_COUNT`] files, each of which has its path as its content.
fn share_files(node: &TestNode, directory: &str) -> Vec<vesna_store::CollectionMember> {
    let write_file = |number| {
        let path = format!("{directory}{number}.mp3");
        node.write_file(&format!("radio/{path}"), path.as_bytes());
        create_member(&path, path.as_bytes())
    };
    let members = (0..FILE_COUNT).map(write_file).collect();
    node.expect_success(&["share", "add", "radio", "--all-files"]);
    members
}

fn create_collection(node: &TestNode) -> Value {
    node.query_json(&["collection", "create", "radio", "--sign", "--title", "List"]).remove(0)
}

/// A node that gets no CPU for some seconds lets more locators go than the usual two or three.
#[track_caller]
fn assert_few_locators(node: &TestNode) {
    let count = node.query_json(&["status"])[0]["counters"]["own_locator_count"].as_u64().unwrap();
    println!("{count} locators");
    assert!(count < FILE_COUNT as u64, "{count} locators for {FILE_COUNT} files");
}

#[test]
fn collection_from_its_publisher_and_from_a_mirror_of_its_shard_needs_few_locators() {
    let [mut publisher, mirror, first_listener, second_listener] = start_line();
    let members = share_files(&publisher, "");
    let collection = create_collection(&publisher);
    first_listener.expect_success(&["get", &get_text(&collection, "hash")]);
    assert_episodes(&first_listener, "data/downloads/List", &members);
    assert_few_locators(&first_listener);

    let catalog = publisher.expect_success(&["catalog", "create", "Archive", "--planned-gb", "4"]);
    publisher.expect_success(&["catalog", "add", &get_text(&collection, "stable_link")]);
    mirror.expect_success(&["mirror", "quota", "5"]);
    mirror.expect_success(&["mirror", "follow", catalog.trim()]);
    wait_for_mirror(&mirror, "copy_count", FILE_COUNT + 1);
    assert_few_locators(&mirror);

    publisher.kill();
    second_listener.expect_success(&["get", &get_text(&collection, "hash")]);
    assert_episodes(&second_listener, "data/downloads/List", &members);
    assert_few_locators(&second_listener);
}

#[test]
fn series_from_a_search_needs_few_locators_after_a_restart() {
    let [mut listener, mut holder] = start_line();
    let members = share_files(&holder, "talks/");
    wait_until(|| listener.query_json(&["search", "talks"]).len() == FILE_COUNT);
    holder.kill();
    let items = Vec::from_iter(members.iter().map(|member| json!({ "hash": member.hash })));
    let _: Value =
        connect_client(&listener).post("downloads/batch", &json!({ "items": items })).unwrap();

    listener.kill();
    holder.run(&[]);
    holder.wait_for_indexing();
    listener.run(&[]);
    wait_until(|| list_downloads(&listener).iter().all(|it| it["state"] == "completed"));
    assert_episodes(&listener, "data/downloads", &members);
    assert_few_locators(&listener);
}

#[test]
fn mirror_of_a_whole_catalog_needs_few_locators_for_its_shards() {
    let [maintainer, mirror] = start_line();
    let link = maintainer.expect_success(&["catalog", "create", "Archive", "--planned-gb", "0.1"]);
    // Two files fill a shard, which holds a 256th of the planned size.
    let lines = (0..2 * FILE_COUNT).map(|number| {
        let hash = compute_hash(&number.to_be_bytes());
        json!({ "hash": hash, "name": format!("{number}.mp3"), "size": 200_000 }).to_string()
    });
    maintainer.write_file("files.jsonl", Vec::from_iter(lines).join("\n").as_bytes());
    maintainer.expect_success(&["catalog", "add", "--files", "files.jsonl"]);
    mirror.expect_success(&["mirror", "quota", "1"]);
    mirror.expect_success(&["mirror", "follow", link.trim()]);
    wait_until(|| get_mirror_status(&mirror)["catalog"]["file_count"] == 2 * FILE_COUNT);
    // An import ends when the shards have arrived.
    mirror.write_file("disk/unlisted.mp3", b"unlisted");
    mirror.expect_success(&["mirror", "import", "disk"]);
    assert_few_locators(&mirror);
}

#[test]
fn collection_and_directory_from_a_custodian_need_few_locators() {
    let [publisher, custodian, first_listener, second_listener] = &start_line();
    let members = share_files(publisher, "1991/");
    let collection = create_collection(publisher);
    start_deposit(publisher, custodian);
    wait_for_deposit(publisher, "complete", [0, 0, FILE_COUNT as u64 + 1, 0]);
    first_listener.expect_success(&["get", &get_text(&collection, "hash")]);
    assert_episodes(first_listener, "data/downloads/List", &members);
    assert_few_locators(first_listener);

    // No node that has these files offers this list.
    second_listener.expect_success(&["get", &share_listing(first_listener, "Other", &members)]);
    assert_episodes(second_listener, "data/downloads/Other", &members);
    assert_few_locators(second_listener);
}
