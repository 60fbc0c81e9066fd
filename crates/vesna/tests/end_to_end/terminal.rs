//! What is typed or pasted at the prompts, on a pseudoterminal.

use std::io::Write;
use std::process::{Command, Stdio};

use crate::harness::{TestNode, get_binary_path, start_line, wait_until};

/// Runs `vesna ARGUMENTS` with `input` as pasted text. Returns what the shell would then read.
pub(crate) fn run_in_terminal(node: &TestNode, arguments: &str, input: &str) -> String {
    let script = format!(
        r#""$VESNA" --data-dir data {arguments}; stty -icanon min 0 time 2; cat >unread-input"#
    );
    // `script` of util-linux runs the command on a pseudoterminal.
    let mut process = Command::new("script")
        .args(["--quiet", "--command", &script, "terminal-output"])
        .env("VESNA", get_binary_path())
        .env("SHELL", "/bin/sh")
        .current_dir(node.resolve_path(""))
        .stdin(Stdio::piped())
        .stdout(Stdio::null())
        .spawn()
        .unwrap();
    let mut keyboard = process.stdin.take().unwrap();
    keyboard.write_all(input.as_bytes()).unwrap();
    wait_until(|| process.try_wait().unwrap().is_some());
    String::from_utf8(node.read_file("unread-input")).unwrap()
}

#[test]
fn pasted_message_is_read_whole_and_never_reaches_the_shell() {
    let [node, holder] = start_line();
    let [first, second] =
        ["first", "second"].map(|name| holder.share_file(&format!("{name}.mp3"), name.as_bytes()));
    let message = format!("Listen:\nvesna:{first}\n\nvesna:{second}");
    assert_eq!(run_in_terminal(&node, "get --wait", &message), "");
    assert_eq!(node.query_json(&["download", "list"]).len(), 2);

    assert_eq!(run_in_terminal(&node, "search --timeout 1", "secret\nwords\n"), "");

    let inviter = TestNode::start();
    let code = inviter.expect_success(&["friend", "invite", "Anna"]);
    let message = format!("Here is the code:\n\n{code}\nSee you\n\n");
    assert_eq!(run_in_terminal(&node, "friend accept Vera", &message), "");
    assert_eq!(node.query_json(&["friend", "list"]).len(), 2);
}

#[test]
fn line_that_the_terminal_has_cut_is_refused() {
    let [node, holder] = start_line();
    let hash = holder.share_file("first.mp3", b"first");
    // One of the two cuts splits a character.
    for padding in ["", " "] {
        let message = format!("vesna:{hash} {padding}{}\nsecret\n", "я".repeat(3000));
        assert_eq!(run_in_terminal(&node, "get 2>notices", &message), "");
        let notices = String::from_utf8(node.read_file("notices")).unwrap();
        assert!(notices.contains("the terminal may have cut it"), "{notices}");
    }
    assert!(node.query_json(&["download", "list"]).is_empty());
}

#[test]
fn share_question_shows_every_file_and_the_flagged_ones_last() {
    let node = TestNode::start();
    let audio = [&b"\xff\xfb\x90\0"[..], &[0; 413]].concat().repeat(8);
    let comment = b"ID3\x03\0\0\0\0\0\x15COMM\0\0\0\x0b\0\0\0eng\0Secret";
    for index in 0..12 {
        node.write_file(&format!("radio/plain-{index}.mp3"), &audio);
        node.write_file(&format!("radio/flagged-{index}.mp3"), &[comment, &audio[..]].concat());
    }
    run_in_terminal(&node, "share add radio --flagged", "n\n");
    let output = String::from_utf8(node.read_file("terminal-output")).unwrap();
    let counts = ["plain-", "flagged-", "Secret"].map(|text| output.matches(text).count());
    assert_eq!(counts, [12; 3], "{output}");
    assert!(output.rfind("plain-") < output.find("flagged-"), "{output}");
}

#[test]
fn unknown_answer_makes_nobody_an_entry() {
    let [node, _friend] = start_line();
    run_in_terminal(&node, "friend verify next", "y\nNo.\nт\nn\n");
    let friend = &node.query_json(&["friend", "list"])[0];
    assert_eq!((&friend["is_verified"], &friend["is_entry"]), (&true.into(), &false.into()));
}

#[test]
fn restored_friend_is_an_entry_again_only_if_the_user_agrees() {
    let [_previous, mut node, _next] = start_line();
    let mut copy = crate::backup::export_to_new_home(&node);
    node.kill();
    crate::backup::import_and_run(&mut copy);
    for (index, name, answer) in [(0, "next", "n\n"), (1, "previous", "y\n")] {
        run_in_terminal(&copy, &format!("friend restore --direct {name}"), answer);
        let friend = &copy.query_json(&["friend", "list"])[index];
        assert_ne!(friend["problem"], "held");
        assert_eq!(friend["is_entry"], answer == "y\n", "{name}");
    }
}

#[test]
fn script_that_reads_the_output_restores_a_friend_without_a_question() {
    let [mut node, _next] = start_line();
    let mut copy = crate::backup::export_to_new_home(&node);
    node.kill();
    crate::backup::import_and_run(&mut copy);
    assert_eq!(run_in_terminal(&copy, "friend restore --direct next >output", "n\n"), "n\n");
    assert_ne!(copy.query_json(&["friend", "list"])[0]["problem"], "held");
}

#[test]
fn accept_and_collection_create_show_the_pending_files_and_ask() {
    for command in ["share accept", "collection create radio --title News"] {
        let node = TestNode::start();
        node.share_file("old.mp3", b"old");
        node.write_file("radio/new.mp3", b"new");
        for (answer, expected_count) in [("n\n", 1), ("y\n", 2)] {
            run_in_terminal(&node, command, answer);
            let output = String::from_utf8(node.read_file("terminal-output")).unwrap();
            assert!(output.contains("new.mp3") && output.contains("Share 1 file"), "{output}");
            assert_eq!(node.query_json(&["share", "files"]).len(), expected_count, "{command}");
        }
    }
}

#[test]
fn command_with_json_reads_no_answer() {
    let [node, _friend] = start_line();
    node.share_file("first.mp3", b"first");
    for command in [
        "collection create radio",
        "friend verify next",
        "friend accept Vera",
        "wipe",
        "search",
        "get",
        "listen",
        "backup export backup.vesna",
    ] {
        let unread_input = run_in_terminal(&node, &format!("--json {command}"), "n\nn\n");
        assert_eq!(unread_input, "n\nn\n", "{command}");
    }
    assert_eq!(node.query_json(&["collection", "list"]).len(), 1);
}
