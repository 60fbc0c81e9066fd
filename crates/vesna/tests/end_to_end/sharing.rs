//! What a node offers, as its user and its friends see it.

use std::fs;
use std::process::Output;

use serde_json::Value;

use crate::harness::{TestNode, get_binary_path, start_line, wait_until};
use crate::upgrade::Fixture;

const TAGGED_M4A: &[u8] = include_bytes!("../../../vesna-store/tests/samples/disclosures/full.m4a");

fn list_offered_names(node: &TestNode) -> Vec<String> {
    let files = node.query_json(&["share", "files"]);
    files.iter().map(|file| file["name"].as_str().unwrap().to_owned()).collect()
}

/// Runs a command that must succeed, and returns its stderr.
fn read_notices(node: &TestNode, arguments: &[&str]) -> String {
    let Output { status, stderr, .. } = node.build_command(arguments).output().unwrap();
    let stderr = String::from_utf8(stderr).unwrap();
    assert!(status.success(), "{arguments:?}: {stderr}");
    stderr
}

#[test]
fn script_shares_recordings_without_a_question_and_is_told_what_is_left_out() {
    let node = TestNode::start();
    for path in ["a.mp3", "scan.jpg", "...b.mp3", "#recycle/c.mp3"] {
        node.write_file(&format!("radio/{path}"), path.as_bytes());
    }
    let notices = read_notices(&node, &["share", "add", "radio"]);
    for text in ["Sharing 1 file", "not a recording", "scan.jpg", "...b.mp3", "#recycle"] {
        assert!(notices.contains(text), "{notices}");
    }
    assert_eq!(list_offered_names(&node), ["a.mp3"]);
    let omissions = node.query_json(&["share", "omitted", "radio"]);
    let reasons = Vec::from_iter(omissions.iter().map(|omission| &omission["reason"]));
    assert_eq!(reasons, ["hidden", "recycle_bin", "not_recording"]);

    node.expect_success(&["share", "add", "radio", "--all-files"]);
    node.expect_success(&["share", "remove", "radio/a.mp3"]);
    assert_eq!(list_offered_names(&node), ["scan.jpg"]);
    node.expect_failure(&["share", "remove", "radio/mistyped.mp3"], "is not shared");
}

#[cfg(unix)]
#[test]
fn home_directory_is_refused_in_any_spelling() {
    let node = TestNode::start();
    node.write_file("radio/a.mp3", b"a");
    std::os::unix::fs::symlink(node.resolve_path(""), node.resolve_path("radio/link")).unwrap();
    for path in ["~", "~/.", "radio/..", "radio/link", ".."] {
        node.expect_failure(&["share", "preview", path], "home directory");
    }
    node.expect_failure(&["share", "add", "~"], "home directory");
    node.expect_failure(&["share", "add", "radio/link", "--all-files"], "home directory");
    assert_eq!(node.query_json(&["share", "list"]), [] as [Value; 0]);
}

#[cfg(target_os = "linux")]
#[test]
fn terminal_shows_what_others_will_get_and_asks_first() {
    use std::io::Write;
    use std::process::{Command, Stdio};

    let node = TestNode::start();
    node.write_file("radio/Цикл/01.m4a", TAGGED_M4A);
    for (answer, expected_names) in [("\n", &[][..]), ("y\n", &["01.m4a"])] {
        // `script` of util-linux runs the command on a pseudoterminal.
        let mut process = Command::new("script")
            .args([
                "--quiet",
                "--command",
                r#""$VESNA" --data-dir data share add radio --flagged"#,
                "/dev/null",
            ])
            .env("VESNA", get_binary_path())
            .env("SHELL", "/bin/sh")
            .current_dir(node.resolve_path(""))
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let mut input = process.stdin.take().unwrap();
        input.write_all(answer.as_bytes()).unwrap();
        let screen = String::from_utf8(process.wait_with_output().unwrap().stdout).unwrap();
        let (preview, _) = screen.split_once("[y/N]").unwrap();
        for text in
            ["Цикл/01.m4a", "[Эфир]", "location: +55.7558+037.6173", "comment: Записал Иван"]
        {
            assert!(preview.contains(text), "{screen}");
        }
        assert_eq!(list_offered_names(&node), expected_names);
    }
}

#[test]
fn directory_names_reach_a_searcher_and_the_path_above_the_share_does_not() {
    let [searcher, holder] = &start_line();
    holder.write_file("private/radio/Автор/Книга/01.mp3", b"content");
    holder.expect_success(&["share", "add", "private/radio"]);
    let line = searcher.search_first_line(&["автор", "--json"]);
    assert_eq!(serde_json::from_str::<Value>(&line).unwrap()["directory"], "Автор/Книга");
    assert!(!line.contains("private") && !line.contains("radio"), "{line}");
}

#[test]
fn upgrade_from_0_1_offers_only_recordings_until_a_command_names_more() {
    let mut fixture = Fixture::extract();
    fixture.run();
    for (node, name) in [(&fixture.plain, "plain"), (&fixture.encrypted, "encrypted")] {
        let recordings = [format!("long {name}.wav"), format!("Интервью 1975 {name}.wav")];
        assert_eq!(list_offered_names(node), recordings);
        let get_directory = || node.query_json(&["share", "files"])[0]["directory"].clone();
        node.expect_success(&["share", "add", "radio"]);
        assert_eq!(get_directory(), "");

        let download = node.query_json(&["download", "list"]).remove(0);
        for arguments in [
            &["radio", "--directory-names"][..],
            &["radio/notes.txt"],
            &[download["path"].as_str().unwrap()],
        ] {
            let progress = node.query_json(&[&["share", "add"], arguments].concat());
            let is_recording = arguments != ["radio/notes.txt"];
            assert!(!is_recording || progress[0]["hashed_bytes"] == 0, "{arguments:?}");
        }
        let files = node.query_json(&["share", "files"]);
        assert_eq!(files.iter().filter(|file| file["offer"]["kind"] == "by_name").count(), 4);
        assert!(files.iter().any(|file| file["directory"] == "series"));
    }
}

#[test]
fn collection_is_listed_as_incomplete_after_one_of_its_files_is_renamed() {
    let node = TestNode::start();
    node.expect_failure(&["publisher", "key"], "no publishing key");
    node.share_file("Цикл/0.mp3", b"zero");
    node.share_file("Цикл/1.mp3", b"one");
    let link = node.expect_success(&["collection", "create", "radio/Цикл", "--sign"]);
    let get_collection = || node.query_json(&["collection", "list"]).remove(0);
    assert_eq!(get_collection()["link"], link.trim());
    assert_eq!(
        get_collection()["publisher_key"],
        node.expect_success(&["publisher", "key"]).trim()
    );
    fs::rename(node.resolve_path("radio/Цикл/1.mp3"), node.resolve_path("radio/Цикл/2.mp3"))
        .unwrap();
    wait_until(|| get_collection()["state"] == "incomplete");
    assert_eq!(
        [&get_collection()["cause"], &get_collection()["cause_path"]],
        ["file_missing", "1.mp3"]
    );
    node.expect_success(&["collection", "remove", "radio/Цикл"]);
    assert_eq!(node.expect_success(&["collection", "list"]), "");
}

#[test]
fn notice_of_a_share_names_directories_only_if_others_get_them() {
    let node = TestNode::start();
    node.write_file("radio/Anna/1.mp3", b"first");
    for (arguments, expected) in [
        (&["radio"][..], true),
        (&["radio", "--no-directory-names"], false),
        (&["radio"], false),
        (&["radio/Anna", "--directory-names"], true),
        (&["radio"], true),
    ] {
        let output = node.build_command(&["share", "add"]).args(arguments).output().unwrap();
        let notice = String::from_utf8(output.stderr).unwrap();
        assert!(notice.contains("Others get the files' names"), "{notice}");
        assert_eq!(notice.contains("directory names"), expected, "{arguments:?}: {notice}");
    }
}
