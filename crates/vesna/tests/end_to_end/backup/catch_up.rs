//! What a publisher with a lost disk learns from its custodian's manifest.

use serde_json::Value;

use super::{export_to_new_home, import_and_run};
use crate::deposits::{get_status, search_names, start_deposit, wait_for_deposit};
use crate::harness::{TestNode, start_line, wait_until};

/// Stops `publisher`, and runs `copy` from its backup. The custodian is not contacted yet.
fn move_to_copy(publisher: &mut TestNode, copy: &mut TestNode) {
    publisher.kill();
    import_and_run(copy);
}

fn connect_custodian(copy: &TestNode) {
    copy.expect_success(&["friend", "restore", "--direct", "next"]);
    wait_until(|| get_status(copy)["own"]["state"] == "complete");
}

#[test]
fn restored_publisher_takes_a_later_release_time_from_the_manifest() {
    for is_connected_first in [true, false] {
        let [mut publisher, custodian] = start_line();
        publisher.share_file("01.mp3", b"first");
        publisher.expect_success(&["collection", "create", "radio", "--sign"]);
        start_deposit(&publisher, &custodian);
        wait_for_deposit(&publisher, "complete", [0, 0, 2, 0]);
        let mut copy = export_to_new_home(&publisher);
        publisher.write_file("radio/anniversary.mp3", b"embargoed");
        publisher.expect_success(&["publish", "radio/anniversary.mp3", "--at", "in 480h"]);
        wait_for_deposit(&publisher, "complete", [0, 2, 2, 0]);
        let get_times = |node: &TestNode| -> Vec<Value> {
            let rows = node.query_json(&["publish", "--list"]);
            rows.iter().map(|row| row["release_unix_s"].clone()).collect()
        };
        let expected_times = get_times(&publisher);

        move_to_copy(&mut publisher, &mut copy);
        copy.write_file("radio/anniversary.mp3", b"embargoed");
        if !is_connected_first {
            copy.share_file("01.mp3", b"first");
        }
        connect_custodian(&copy);
        wait_until(|| get_times(&copy) == expected_times);
        if is_connected_first {
            copy.share_file("01.mp3", b"first");
            let edition = copy.query_json(&["collection", "create", "radio", "--sign"]).remove(0);
            assert_eq!(edition["file_count"], 1, "{edition}");
        }
    }
}

#[test]
fn edit_hides_the_old_version_after_a_restore_to_another_path() {
    for is_connected_first in [true, false] {
        let [mut publisher, custodian, listener] = start_line();
        let mut copy = {
            publisher.share_file("Эфир 2.mp3", b"on another disk");
            publisher.share_file("Эфир 1.mp3", b"with the name of a source");
            start_deposit(&publisher, &custodian);
            wait_for_deposit(&publisher, "complete", [0, 0, 2, 0]);
            export_to_new_home(&publisher)
        };
        move_to_copy(&mut publisher, &mut copy);
        if is_connected_first {
            connect_custodian(&copy);
        }
        copy.share_file("Эфир 1.mp3", b"cut");
        if !is_connected_first {
            connect_custodian(&copy);
        }
        wait_until(|| search_names(&listener) == ["Эфир 2.mp3"]);
    }
}

#[test]
fn older_copy_of_the_recordings_brings_back_no_corrected_version() {
    let [mut publisher, custodian] = start_line();
    publisher.share_file("01.mp3", b"with the name of a source");
    start_deposit(&publisher, &custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 1, 0]);
    publisher.share_file("01.mp3", b"cut");
    let mut copy = export_to_new_home(&publisher);
    move_to_copy(&mut publisher, &mut copy);
    copy.write_file("radio/01.mp3", b"with the name of a source");
    let acceptance = copy.query_json(&["share", "add", "radio"]).pop().unwrap();
    assert_eq!(acceptance["accepted_file_count"], 0, "{acceptance}");
}

#[test]
fn share_with_another_path_keeps_its_withdrawn_directories_and_hidden_names() {
    let roots = ["radio", "renamed", "disk"].into_iter();
    for (root, is_shared_early) in roots.flat_map(|root| [(root, false), (root, true)]) {
        let mut publisher = TestNode::start();
        let write_recordings = |node: &TestNode, directory: &str| {
            for name in ["public", "private/later", "sources/Ivanov/anonymous"] {
                node.write_file(&format!("{directory}/{name}.mp3"), name.as_bytes());
            }
        };
        publisher.write_file("radio/private/early.mp3", b"early");
        publisher.expect_success(&["share", "add", "radio", "--exclude", "radio/private"]);
        write_recordings(&publisher, "radio");
        publisher.expect_success(&["share", "add", "radio/sources", "--no-directory-names"]);
        let mut copy = export_to_new_home(&publisher);
        move_to_copy(&mut publisher, &mut copy);

        let directory = if root == "disk" { "disk/radio" } else { root };
        if is_shared_early {
            copy.write_file(&format!("{directory}/public.mp3"), b"public");
            copy.expect_success(&["share", "add", root]);
        }
        write_recordings(&copy, directory);
        copy.expect_success(&["share", "add", root]);
        let files = copy.query_json(&["share", "files"]);
        assert_eq!(files.len(), 2, "{root}: {files:?}");
        assert!(
            files.iter().all(|file| !file["directory"].to_string().contains("Ivanov")),
            "{files:?}"
        );
        copy.expect_success(&["share", "add", &format!("{directory}/private")]);
        copy.expect_success(&["share", "add", root]);
        assert_eq!(copy.query_json(&["share", "files"]).len(), 3, "{root}");
    }
}

#[test]
fn every_acceptance_keeps_the_restrictions_of_a_directory_that_is_copied_in_later() {
    let mut publisher = TestNode::start();
    publisher.write_file("radio/private/early.mp3", b"early");
    publisher.write_file("radio/sources/Ivanov/anonymous.mp3", b"anonymous");
    publisher.expect_success(&["share", "add", "radio/sources", "--no-directory-names"]);
    publisher.expect_success(&["share", "add", "radio", "--exclude", "radio/private"]);
    let source = export_to_new_home(&publisher);
    publisher.kill();
    for command in ["auto", "accept", "publish", "add"] {
        let mut copy = TestNode::new();
        for name in ["backup", "passphrase.txt"] {
            copy.write_file(name, &source.read_file(name));
        }
        import_and_run(&mut copy);
        copy.write_file("radio/public.mp3", b"public");
        let options = if command == "auto" { &["--auto"][..] } else { &[] };
        copy.expect_success(&[&["share", "add", "radio"], options].concat());
        let [private_path, unnamed_path] =
            ["radio/private/inner/later.mp3", "radio/sources/Ivanov/anonymous.mp3"];
        copy.write_file(private_path, b"later");
        copy.write_file("radio/private/other.mp3", b"other");
        copy.write_file(unnamed_path, b"anonymous");
        let list_files = || copy.query_json(&["share", "files"]);
        let mut expected = vec!["anonymous.mp3", "public.mp3"];
        match command {
            "auto" => {
                wait_until(|| list_files().iter().any(|file| file["name"] == "anonymous.mp3"));
                copy.wait_for_indexing();
            }
            "accept" => _ = copy.expect_success(&["share", "accept", "--yes"]),
            "publish" => {
                copy.expect_failure(&["publish", private_path, "--title", "News"], "share");
                copy.expect_success(&["publish", unnamed_path, "--title", "News"]);
            }
            _ => {
                for path in [private_path, unnamed_path, "radio"] {
                    copy.expect_success(&["share", "add", path]);
                }
                expected.insert(1, "later.mp3");
            }
        }
        let files = list_files();
        let mut names = Vec::from_iter(files.iter().map(|file| file["name"].as_str().unwrap()));
        names.sort_unstable();
        assert_eq!(names, expected, "{command}");
        assert!(files.iter().all(|file| !file["directory"].to_string().contains("Ivanov")));
    }
}

#[test]
fn acceptance_keeps_a_withdrawn_directory_below_an_inner_share_with_another_path() {
    let mut publisher = TestNode::start();
    publisher.write_file("radio/news/drafts/early.mp3", b"early");
    publisher.expect_success(&["share", "add", "radio", "--exclude", "radio/news/drafts"]);
    let mut copy = export_to_new_home(&publisher);
    move_to_copy(&mut publisher, &mut copy);
    for (root, accepted_path) in [("radio", "radio"), ("archive", "archive/news")] {
        copy.write_file(&format!("{root}/news/public.mp3"), root.as_bytes());
        copy.expect_success(&["share", "add", root]);
        copy.expect_success(&["share", "add", &format!("{root}/news"), "--all-files"]);
        copy.write_file(
            &format!("{root}/news/drafts/secret.mp3"),
            accepted_path.repeat(2).as_bytes(),
        );
        copy.expect_success(&["share", "accept", accepted_path]);
        let files = copy.query_json(&["share", "files"]);
        assert!(files.iter().all(|file| file["name"] == "public.mp3"), "{root}: {files:?}");
    }
}

#[cfg(target_os = "linux")]
#[test]
fn inner_share_inherits_no_withdrawal_from_a_share_that_has_kept_its_path() {
    let mut node = TestNode::start();
    for path in ["radio/01.mp3", "inbox/02.mp3"] {
        node.write_file(path, path.as_bytes());
        node.expect_success(&["share", "add", path.split_once('/').unwrap().0, "--exclude", path]);
    }
    crate::model::replace_by_backup(&mut node, &mut &[][..]);
    node.write_file("radio/voices/03.mp3", b"first");
    for root in ["radio", "inbox", "radio/voices"] {
        node.expect_success(&["share", "add", root]);
    }
    let expected_paths = ["radio/voices/01.mp3", "radio/voices/02.mp3", "radio/voices/03.mp3"];
    expected_paths[..2].iter().for_each(|path| node.write_file(path, path.as_bytes()));
    node.expect_success(&["share", "accept", "radio"]);
    let files = node.query_json(&["share", "files"]);
    let mut paths = Vec::from_iter(
        files.iter().map(|file| std::path::PathBuf::from(file["path"].as_str().unwrap())),
    );
    paths.sort_unstable();
    assert_eq!(paths, expected_paths.map(|path| node.resolve_path(path)));
}
