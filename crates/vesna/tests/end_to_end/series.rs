//! Fetching collections, honest and hostile.

use std::fs;
use std::process::Stdio;

use serde_json::{Value, json};
use vesna_node::ContentHash;
use vesna_store::{Collection, CollectionMember};

use crate::downloads::{connect_client, has_trace, list_downloads, share_downloads};
use crate::harness::{TestNode, generate_content, start_line, wait_until};

pub(crate) fn create_member(path: &str, content: &[u8]) -> CollectionMember {
    let hash = ContentHash(blake3::hash(content).into());
    CollectionMember {
        path: path.into(),
        size: content.len() as u64,
        hash,
        tags: Default::default(),
    }
}

/// Shares the episodes `numbers`, each of which has its path as its content.
fn share_episodes(source: &TestNode, numbers: std::ops::Range<usize>) -> Vec<CollectionMember> {
    let paths = numbers.map(|number| format!("Сезон {}/Выпуск {number}.mp3", number / 10));
    let write_episode = |path: String| {
        source.write_file(&format!("radio/{path}"), path.as_bytes());
        create_member(&path, path.as_bytes())
    };
    let members = paths.map(write_episode).collect();
    source.expect_success(&["share", "add", "radio", "--all-files"]);
    members
}

/// Shares `bytes` as a collection's file, and returns its link.
fn share_collection(source: &TestNode, bytes: &[u8]) -> String {
    let hash = source.share_file(&blake3::hash(bytes).to_string(), bytes);
    format!("vesna:{hash}?name=a.vesna-collection")
}

pub(crate) fn share_listing(
    source: &TestNode,
    title: &str,
    members: &[CollectionMember],
) -> String {
    share_collection(source, &Collection::encode(title, members).unwrap())
}

#[track_caller]
pub(crate) fn assert_episodes(node: &TestNode, directory: &str, members: &[CollectionMember]) {
    for CollectionMember { path, .. } in members {
        assert_eq!(node.read_file(&format!("{directory}/{path}")), path.as_bytes());
    }
}

#[test]
fn one_link_fetches_a_series_from_several_holders_and_an_update_only_what_is_new() {
    let [first_holder, downloader, second_holder] = &start_line();
    let mut members = share_episodes(first_holder, 0..15);
    members.extend(share_episodes(second_holder, 15..30));
    let link = share_listing(first_holder, "Голоса: 1/2", &members);
    let download = downloader.query_json(&["get", &link]).remove(0);
    let directory = downloader.resolve_path("data/downloads/Голоса_ 1_2");
    assert_eq!(download["path"], directory.to_str().unwrap());
    assert_eq!(download["collection"]["completed_file_count"], 30);
    assert_episodes(downloader, directory.to_str().unwrap(), &members);

    // The old episodes have no other holder now, so fetching one again could not succeed.
    for holder in [first_holder, second_holder] {
        holder.expect_success(&["share", "remove", "radio"]);
        fs::remove_dir_all(holder.resolve_path("radio")).unwrap();
    }
    for (numbers, is_list_cleared) in [(30..32, false), (32..34, true)] {
        if is_list_cleared {
            let collection = list_downloads(downloader)
                .into_iter()
                .find(|download| download["member_of"].is_null());
            downloader.expect_success(&[
                "download",
                "cancel",
                &collection.unwrap()["id"].to_string(),
            ]);
        }
        members.extend(share_episodes(second_holder, numbers));
        let link = share_listing(second_holder, "Голоса: 1/2", &members);
        assert_eq!(
            downloader.expect_success(&["get", &link]).trim_end(),
            directory.to_str().unwrap()
        );
        assert_episodes(downloader, directory.to_str().unwrap(), &members);
        assert_eq!(list_downloads(downloader).len(), members.len() + 1);
    }

    downloader.expect_success(&["share", "add", directory.to_str().unwrap()]);
    let collection =
        list_downloads(downloader).into_iter().find(|download| download["member_of"].is_null());
    downloader.expect_success(&["download", "delete", &collection.unwrap()["id"].to_string()]);
    assert_eq!(list_downloads(downloader), [] as [Value; 0]);
    wait_until(|| {
        !["Голоса", "Выпуск"].iter().any(|word| has_trace(&downloader.resolve_path("data"), word))
    });
}

#[test]
fn collection_goes_on_after_a_crash_without_its_link() {
    let [mut downloader, source] = start_line();
    let mut members = share_episodes(&source, 0..3);
    members.push(create_member("late.mp3", b"late.mp3"));
    let link = share_listing(&source, "Series", &members);
    let mut command = downloader.build_command(&["get", "--wait", &link, "--output", "out"]);
    let mut get = command.stderr(Stdio::null()).spawn().unwrap();
    wait_until(|| downloader.resolve_path("out/Series/Сезон 0/Выпуск 2.mp3").exists());
    downloader.kill();
    get.wait().unwrap();

    source.share_file("late.mp3", b"late.mp3");
    downloader.run(&[]);
    wait_until(|| list_downloads(&downloader)[0]["state"] == "completed");
    assert_episodes(&downloader, "out/Series", &members);
}

#[test]
fn unrelated_collection_with_the_same_title_gets_its_own_directory() {
    let [downloader, source] = &start_line();
    for (numbers, directory) in [(0..2, "Series"), (2..4, "Series (2)")] {
        let members = share_episodes(source, numbers);
        downloader.expect_success(&["get", &share_listing(source, "Series", &members)]);
        assert_episodes(downloader, &format!("data/downloads/{directory}"), &members);
    }
}

#[test]
fn hostile_collection_is_refused_with_the_cause_and_leaves_nothing() {
    let [downloader, source] = &start_line();
    let content = generate_content(3_000_000);
    source.share_file("large.mp3", &content);
    let honest = Collection::encode("Series", &[create_member("xx/a.mp3", &content)]).unwrap();
    let mut escaping = honest.clone();
    let path_start = honest.len() - "xx/a.mp3".len();
    escaping[path_start..][..2].copy_from_slice(b"..");
    let mut million = honest.clone();
    million[17..21].copy_from_slice(&1_000_000_u32.to_be_bytes());
    let small = CollectionMember { size: 1000, ..create_member("a.mp3", &content) };
    for (bytes, expected) in [
        (escaping, "leaves its directory"),
        (million, "has 1000000 files"),
        ([&honest[..], &generate_content(9 << 20)].concat(), "the limit is 8388608"),
        (b"not a collection".to_vec(), "is not a collection"),
        (Collection::encode("Series", &[small]).unwrap(), "lists 1000 bytes"),
    ] {
        let link = share_collection(source, &bytes);
        let output = downloader.build_command(&["get", &link]).output().unwrap();
        let stderr = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.code() == Some(1) && stderr.contains(expected), "{stderr}");
    }
    assert!(!downloader.resolve_path("data/downloads").exists());
    wait_until(|| fs::read_dir(downloader.resolve_path("data/partial")).unwrap().count() == 0);
}

#[test]
fn collection_is_opened_only_if_the_user_may_expect_one() {
    let [downloader, source] = &start_line();
    let members = share_episodes(source, 0..1);
    let bytes = Collection::encode("Series", &members).unwrap();
    let hash = source.share_file("song.mp3", &bytes);
    let path = downloader.expect_success(&["get", &hash]);
    assert!(path.ends_with("song.mp3\n") && downloader.read_file(path.trim_end()) == bytes);

    let link = format!("vesna:{hash}?name=Series");
    downloader.expect_success(&["get", &link, "--output", "copy.vesna-collection"]);
    assert_eq!(downloader.read_file("copy.vesna-collection"), bytes);
    downloader.expect_success(&["get", &link]);
    assert_episodes(downloader, "data/downloads/Series", &members);
}

#[test]
fn strangers_collection_neither_reveals_nor_offers_the_files_that_the_node_holds() {
    let [downloader, source] = &start_line();
    share_downloads(downloader);
    let members = share_episodes(source, 0..8);
    for member in &members[..4] {
        let path = downloader.expect_success(&["get", &member.hash.to_string()]);
        downloader.expect_success(&["share", "remove", path.trim_end()]);
    }
    share_episodes(downloader, 4..6);
    // Each file is then in no group, and needs a locator of its own.
    source.expect_success(&["share", "add", "radio", "--no-directory-names"]);
    let link = share_listing(source, "Lullabies", &members);
    let count_locators =
        || downloader.query_json(&["status"])[0]["counters"]["own_locator_count"].as_u64().unwrap();
    let earlier_count = count_locators();

    downloader.expect_success(&["get", &link]);
    // A locator is repeated if its hit is late.
    assert!(count_locators() - earlier_count >= 9, "a member was not searched for");
    assert_eq!(downloader.query_json(&["share", "files"]).len(), 2);
}

#[test]
fn collection_that_is_cancelled_after_one_file_says_so_and_can_be_resumed() {
    let [downloader, source] = &start_line();
    share_episodes(source, 0..1);
    let members = share_episodes(&TestNode::start(), 0..8);
    let item = json!({ "hash": share_listing(source, "Series", &members) });
    let _: Value = connect_client(downloader).post("downloads", &item).unwrap();
    wait_until(|| list_downloads(downloader)[0]["collection"]["completed_file_count"] == 1);

    downloader.expect_success(&["download", "cancel", "1"]);
    let list = downloader.expect_success(&["download", "list"]);
    assert!(list.contains("1 of 8 files") && list.contains("download resume 1"), "{list}");
    share_episodes(source, 1..8);
    downloader.expect_success(&["download", "resume", "1"]);
    wait_until(|| list_downloads(downloader)[0]["state"] == "completed");
    assert_episodes(downloader, "data/downloads/Series", &members);
}

#[test]
fn other_files_proceed_when_the_holder_of_the_first_four_has_left() {
    let [downloader, relay, mut first_holder] = start_line();
    let share_large_file = |number: usize| {
        let (name, content) =
            (format!("concert {number}.mp3"), generate_content(9_000_000 + number));
        first_holder.share_file(&name, &content);
        create_member(&name, &content)
    };
    let mut members: Vec<_> = (0..4).map(share_large_file).collect();
    members.extend(share_episodes(&relay, 4..8));
    wait_until(|| downloader.query_json(&["search", "concert", "--timeout", "5"]).len() >= 4);
    first_holder.kill();

    let item = json!({ "hash": share_listing(&relay, "Series", &members) });
    let _: Value = connect_client(&downloader).post("downloads", &item).unwrap();
    wait_until(|| list_downloads(&downloader)[0]["collection"]["completed_file_count"] == 4);
    assert_episodes(&downloader, "data/downloads/Series", &members[4..]);
}

#[test]
fn chosen_files_and_directories_of_a_collection_are_fetched() {
    let [downloader, source] = &start_line();
    let members = share_episodes(source, 7..12);
    let link = share_listing(source, "Series", &members);
    downloader.expect_failure(&["get", &link, "--only", "Сезон 2"], "no file or directory");
    let download = downloader.query_json(&["get", &link, "--only", &members[0].path, "Сезон 1/"]);
    let summary = &download[0]["collection"];
    assert_eq!([&summary["completed_file_count"], &summary["file_count"]], [3, 5]);
    assert!(!downloader.resolve_path("data/downloads/Series").join(&members[1].path).exists());

    downloader.expect_success(&["get", &link, "--all"]);
    assert_episodes(downloader, "data/downloads/Series", &members);
}
