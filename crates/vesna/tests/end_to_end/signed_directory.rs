//! The directory of a signed collection holds no other download.

use std::collections::BTreeMap;
use std::fs;

use crate::downloads::list_downloads;
use crate::harness::{TestNode, start_line};

/// The names and the contents of files.
type Files<'a> = &'a [(&'a str, &'a str)];

const FIRST_EDITION: Files = &[("01.mp3", "one"), ("02.mp3", "two"), ("03.mp3", "three")];

/// Signs `files` as the collection `Archive`, and returns its link.
fn publish_edition(publisher: &TestNode, files: Files) -> String {
    for earlier in publisher.query_json(&["collection", "list"]) {
        publisher.expect_success(&["collection", "remove", earlier["path"].as_str().unwrap()]);
    }
    // In a directory of its own, no file counts as changed.
    let directory = blake3::hash(format!("{files:?}").as_bytes()).to_string();
    for (name, content) in files {
        publisher.write_file(&format!("{directory}/{name}"), content.as_bytes());
    }
    publisher.expect_success(&["share", "add", &directory, "--all-files"]);
    let arguments = ["collection", "create", &directory, "--title", "Archive", "--sign"];
    publisher.expect_success(&arguments).trim_end().to_owned()
}

fn fetch_link(node: &TestNode, link: &str) -> String {
    node.expect_success(&["get", link]).trim_end().to_owned()
}

#[track_caller]
fn assert_directory(directory: &str, expected: Files) {
    let read_entry = |entry: fs::DirEntry| {
        (entry.file_name().into_string().unwrap(), fs::read_to_string(entry.path()).unwrap())
    };
    let files: BTreeMap<_, _> =
        fs::read_dir(directory).unwrap().flatten().map(read_entry).collect();
    let expected = expected.iter().map(|&(name, content)| (name.into(), content.into()));
    assert_eq!(files, expected.collect());
}

#[test]
fn forgery_that_is_downloaded_first_is_not_among_the_signed_files() {
    let [downloader, source] = &start_line();
    let forged_path = fetch_link(downloader, &source.share_file("Archive/02.mp3", b"forged"));
    assert!(forged_path.ends_with("02.mp3") && forged_path.contains("Archive"));
    let directory = fetch_link(downloader, &publish_edition(source, FIRST_EDITION));
    assert_directory(&directory, FIRST_EDITION);
    assert_eq!(downloader.read_file(&forged_path), b"forged");
}

#[test]
fn later_forgery_stays_out_also_after_a_restart_with_a_cleared_list() {
    let [mut downloader, source] = start_line();
    let directory = fetch_link(&downloader, &publish_edition(&source, FIRST_EDITION));
    fetch_link(&downloader, &source.share_file("Archive/04.mp3", b"forged"));
    assert_directory(&directory, FIRST_EDITION);

    downloader.expect_success(&["download", "cancel", "1"]);
    downloader.kill();
    downloader.run(&[]);
    fetch_link(&downloader, &source.share_file("Archive/05.mp3", b"forged again"));
    let hash = source.share_file("ARCHIVE/06.mp3", b"forged in capitals");
    assert!(fetch_link(&downloader, &hash).contains("(2)"));
    downloader.expect_failure(&["get", &hash, "--output", &directory], "holds a collection");
    assert_directory(&directory, FIRST_EDITION);
}

#[test]
fn next_edition_corrects_renames_and_retracts_without_losing_a_file() {
    let [downloader, source] = &start_line();
    let first_edition = [FIRST_EDITION, &[("04.mp3", "four")]].concat();
    let directory = fetch_link(downloader, &publish_edition(source, &first_edition));
    let second_edition: Files =
        &[("01.mp3", "two"), ("02.mp3", "one"), ("03.mp3", "corrected"), ("copy.mp3", "one")];
    assert_eq!(fetch_link(downloader, &publish_edition(source, second_edition)), directory);

    assert_directory(&directory, second_edition);
    assert_directory(&format!("{directory} (retracted)"), &first_edition[2..]);
    let list = downloader.expect_success(&["download", "list"]);
    assert_eq!(list.matches("retracted: ").count(), 2, "{list}");

    let collection =
        list_downloads(downloader).into_iter().find(|download| download["member_of"].is_null());
    downloader.expect_success(&["download", "delete", &collection.unwrap()["id"].to_string()]);
    assert_eq!(fs::read_dir(downloader.resolve_path("data/downloads")).unwrap().count(), 0);
}

#[test]
fn deleted_episode_does_not_return_with_the_next_edition() {
    let [downloader, source] = &start_line();
    let directory = fetch_link(downloader, &publish_edition(source, FIRST_EDITION));
    downloader.expect_success(&["download", "delete", "2"]);
    fs::remove_file(format!("{directory}/02.mp3")).unwrap();
    let second_edition = [FIRST_EDITION, &[("04.mp3", "four")]].concat();
    fetch_link(downloader, &publish_edition(source, &second_edition));
    assert_directory(&directory, &second_edition[2..]);
}

#[test]
fn publisher_fetches_its_own_collection_without_the_network() {
    let publisher = &TestNode::start();
    assert_directory(
        &fetch_link(publisher, &publish_edition(publisher, FIRST_EDITION)),
        FIRST_EDITION,
    );
}
