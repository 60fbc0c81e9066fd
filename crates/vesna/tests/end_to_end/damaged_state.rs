//! A flipped bit in each row and in each page of the state database of a much used node.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use serde_json::Value;

use crate::backup::export_to_new_home;
use crate::deposit_withdrawals::{count_stored_files, wait_until_complete};
use crate::deposits::{get_status, search_names, start_deposit, wait_for_deposit};
use crate::harness::{TestNode, generate_content, start_line, wait_until};

const STATE_PATH: &str = "data/state.vesna";
const DAMAGED_PATH: &str = "data/state.damaged.vesna";
const PAGE_LEN: usize = 4096;

/// Returns an offset in the sealed bytes of each record of `database`, with its table, and the
/// offset of the type of each of its b-tree pages.
fn list_damage_offsets(database: &[u8]) -> Vec<(usize, String)> {
    let mut offsets = Vec::new();
    for (index, page) in database.chunks(PAGE_LEN).enumerate().skip(1) {
        let read_u16 = |offset| usize::from(u16::from_be_bytes([page[offset], page[offset + 1]]));
        let (header_len, child_len) = match page[0] {
            2 => (12, 4),
            10 => (8, 0),
            _ => continue,
        };
        offsets.push((index * PAGE_LEN, "a page".to_owned()));
        for cell in 0..read_u16(3) {
            let start = read_u16(header_len + 2 * cell) + child_len;
            let record = &page[start + if page[start] < 0x80 { 1 } else { 2 }..];
            let record =
                if page[start] >= 0x80 && page[start + 1] >= 0x80 { &record[1..] } else { record };
            let name = &record[usize::from(record[0])..][..usize::from(record[1] - 13) / 2];
            offsets.push((index * PAGE_LEN + start + 52, String::from_utf8(name.into()).unwrap()));
        }
    }
    offsets
}

/// Starts `node` after each damage of its database, and calls `check_node` with the damaged table.
/// Returns the tables. Only the database is put back, so a file that one start deletes stays so.
fn visit_damages(node: &mut TestNode, check_node: impl Fn(&TestNode, &str)) -> BTreeSet<String> {
    node.stop_process();
    let intact = node.read_file(STATE_PATH);
    let offsets = list_damage_offsets(&intact);
    for (offset, table) in &offsets {
        let mut damaged = intact.clone();
        damaged[*offset] ^= 4;
        node.write_file(STATE_PATH, &damaged);
        node.run(&[]);
        node.wait_for_indexing();
        let damage = &node.query_json(&["status"])[0]["database_damage"];
        assert!(table == "a page" || damage["tables"] == serde_json::json!([table]), "{damage}");
        assert!(node.expect_success(&["status"]).contains("the state database was damaged"));
        check_node(node, table);
        node.stop_process();
        assert!(node.read_file(DAMAGED_PATH) == damaged, "{table}");
        fs::remove_file(node.resolve_path(DAMAGED_PATH)).unwrap();
    }
    node.run(&[]);
    assert_eq!(node.query_json(&["status"])[0]["database_damage"], Value::Null);
    offsets.into_iter().map(|(_, table)| table).collect()
}

/// Returns the hash, the directory and the name of each offered file.
fn list_offers(node: &TestNode) -> BTreeSet<String> {
    let files = node.query_json(&["share", "files"]).into_iter();
    files.map(|file| format!("{} {} {}", file["hash"], file["directory"], file["name"])).collect()
}

fn list_files_below(path: &Path) -> BTreeSet<PathBuf> {
    match fs::read_dir(path) {
        Ok(entries) => entries.flat_map(|entry| list_files_below(&entry.unwrap().path())).collect(),
        Err(_) => [path.to_owned()].into(),
    }
}

/// Gives `node` a signed programme, a withdrawal that has a copy, and a share with hidden names.
fn fill_library(node: &TestNode) {
    node.write_file("radio/Эфир 1.mp3", b"first");
    node.write_file("radio/Эфир 2.mp3", b"second");
    node.write_file("radio/Эфир личный.mp3", b"memo");
    node.write_file("archive/Иванов/Эфир 3.mp3", b"third");
    node.write_file("archive/Иванов/Эфир копия.mp3", b"memo");
    node.expect_success(&["share", "add", "radio", "--auto", "--flagged"]);
    node.expect_success(&["share", "add", "archive", "--no-directory-names", "--flagged"]);
    node.expect_success(&["share", "remove", "radio/Эфир личный.mp3"]);
    node.expect_success(&["collection", "create", "radio", "--sign", "--title", "Серия"]);
}

/// Gives `node` a paused request, and a file in its directory of partial downloads for it.
fn pause_unfinished_download(node: &TestNode) {
    let hash = blake3::hash(b"unfinished").to_string();
    let mut command = node.build_command(&["get", &hash, "--wait"]).spawn().unwrap();
    let find_download =
        || node.query_json(&["download", "list"]).into_iter().find(|row| row["hash"] == hash);
    wait_until(|| find_download().is_some());
    node.expect_success(&["download", "pause", &find_download().unwrap()["id"].to_string()]);
    command.wait().unwrap();
    node.write_file(&format!("data/partial/{hash}.part"), b"chunks");
}

#[test]
fn damage_keeps_every_file_and_offers_no_more() {
    let [mut friend, mut node] = start_line();
    let paths = ["1.mp3", "2.mp3", "3.mp3"].map(|name| format!("News/{name}"));
    for (index, path) in paths.iter().enumerate() {
        friend.share_file(path, &generate_content(1000 + index));
    }
    let single_hash = friend.share_file("single.mp3", b"single");
    let collection = friend.query_json(&["collection", "create", "radio/News", "--sign"]).remove(0);
    let link = collection["stable_link"].as_str().unwrap();
    start_deposit(&friend, &node);
    wait_for_deposit(&friend, "complete", [0, 0, 5, 0]);
    node.expect_success(&["get", link, "--output", "saved/"]);
    node.expect_success(&["get", &single_hash, "--output", "saved/single.mp3"]);
    node.expect_success(&["follow", "add", link]);
    friend.kill();
    fill_library(&node);
    fs::remove_file(node.resolve_path("saved/News/3.mp3")).unwrap();
    pause_unfinished_download(&node);

    let offers = list_offers(&node);
    assert_eq!(offers.len(), 3);
    let list_kept_files = |node: &TestNode| {
        ["saved", "radio", "archive", "data/deposits", "data/partial"]
            .map(|path| list_files_below(&node.resolve_path(path)))
    };
    let kept_files = list_kept_files(&node);
    let tables = visit_damages(&mut node, |node, table| {
        let new_offers = list_offers(node);
        assert!(new_offers.is_subset(&offers), "{table}: {new_offers:?}");
        let min_count = match table {
            "entries" => 2,
            "shares" => 1,
            "exclusions" | "library_key" | "withdrawn_paths" | "unnamed_directories" | "a page" => {
                0
            }
            _ => 3,
        };
        assert!(new_offers.len() >= min_count, "{table}: {new_offers:?}");
        // The count needs the deposit's key.
        wait_until(|| count_stored_files(node) == 5);
        let is_kept = |(old, new): (&BTreeSet<_>, BTreeSet<_>)| old.is_subset(&new);
        assert!(kept_files.iter().zip(list_kept_files(node)).all(is_kept), "{table}");
        let ids = Vec::from_iter(
            node.query_json(&["download", "list"]).into_iter().map(|row| row["id"].as_u64()),
        );
        assert_eq!(BTreeSet::from_iter(&ids).len(), ids.len(), "{table}");
        if !["collections", "a page"].contains(&table) {
            let own = node.query_json(&["collection", "list"]);
            assert!(
                own.iter().any(|row| row["title"] == "Серия" && row["file_count"] == 2),
                "{table}: {own:?}"
            );
        }
    });
    assert!(tables.len() >= 18, "{tables:?}");
}

#[test]
fn damage_at_a_publisher_deletes_and_releases_nothing_at_its_custodian() {
    let [mut publisher, custodian, stranger] = start_line();
    fill_library(&publisher);
    start_deposit(&publisher, &custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 4, 0]);
    publisher.write_file("radio/Эфир 4.mp3", b"fourth");
    publisher.expect_success(&["publish", "radio/Эфир 4.mp3", "--at", "in 3 days", "--flagged"]);
    wait_for_deposit(&publisher, "complete", [0, 2, 4, 0]);
    let deposit_path = custodian.resolve_path("data/deposits");
    let copies = list_files_below(&deposit_path);
    let tables = visit_damages(&mut publisher, |publisher, table| {
        wait_until_complete(publisher);
        let own = &get_status(publisher)["own"];
        assert!(own["released"]["file_count"].as_u64() <= Some(4), "{table}: {own}");
        assert_eq!(list_files_below(&deposit_path), copies, "{table}");
    });
    assert!(tables.contains("publications") && tables.contains("depositor_records"), "{tables:?}");
    assert_eq!(search_names(&stranger), ["Эфир 1.mp3", "Эфир 2.mp3", "Эфир 3.mp3"]);
}

#[test]
fn node_starts_with_its_friends_and_its_key_after_each_document_is_damaged() {
    let [mut node, _friend] = start_line();
    fill_library(&node);
    let publishers = node.query_json(&["publisher", "list"]);
    node.kill();
    for name in ["identity", "friends", "publishers"] {
        let path = format!("data/{name}.vesna");
        let mut content = node.read_file(&path);
        content[20] ^= 1;
        node.write_file(&path, &content);
    }
    // A backup reads the directory as it is.
    export_to_new_home(&node);
    node.run(&[]);
    assert_eq!(node.query_json(&["friend", "list"]).len(), 1);
    node.wait_for_friends();
    assert_eq!(node.query_json(&["publisher", "list"]), publishers);
}
