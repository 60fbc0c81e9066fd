//! Changes of the friend list under kills and a failing disk.

use std::io::Write;
use std::process::{Command, Stdio};

use serde_json::{Value, json};

use crate::backup::{export_to_new_home, import_and_run};
use crate::downloads::connect_client;
use crate::harness::{TestNode, get_binary_path, start_line, wait_until};
use crate::operator::change_settings;

/// Returns the stored part of each friend's description.
fn list_friends(node: &TestNode) -> Vec<[Value; 4]> {
    let keys = ["name", "is_verified", "is_entry", "is_fallback_entry"];
    let friends = node.query_json(&["friend", "list"]);
    friends.iter().map(|friend| keys.map(|key| friend[key].clone())).collect()
}

#[test]
fn command_fails_on_a_failing_disk_and_otherwise_survives_a_kill() {
    let [_previous, mut node, _next] = start_line();
    let code = TestNode::start().expect_success(&["friend", "invite", "Anna"]);
    let safety_number = node.query_json(&["friend", "list"])[0]["safety_number"].clone();
    let commands: [&[&str]; 7] = [
        &["friend", "invite", "Vera"],
        &["friend", "accept", "Dina", code.trim()],
        &["friend", "verify", "next", safety_number.as_str().unwrap()],
        &["entry", "add", "previous"],
        &["entry", "remove", "next"],
        &["friend", "remove", "Vera"],
        &["friend", "remove", "previous"],
    ];
    for arguments in commands {
        let previous = list_friends(&node);
        node.stop_process();
        node.run_with_faulty_disk();
        node.set_writes_failing(true);
        // A removal that is repeated must not be confirmed by a "not found" either.
        for _ in 0..if arguments[1] == "remove" { 2 } else { 1 } {
            node.expect_failure(arguments, "keeps trying to save it");
        }
        node.kill();
        node.run(&[]);
        assert_eq!(list_friends(&node), previous, "{arguments:?}");

        node.expect_success(arguments);
        let expected = list_friends(&node);
        node.kill();
        node.run(&[]);
        assert_ne!(expected, previous, "{arguments:?}");
        assert_eq!(list_friends(&node), expected, "{arguments:?}");
    }
}

#[test]
fn inviter_has_stored_the_address_of_a_friend_that_it_reports_online() {
    let (mut inviter, acceptor) = (TestNode::start(), TestNode::start());
    let code = inviter.expect_success(&["friend", "invite", "Boris"]);
    acceptor.expect_success(&["friend", "accept", "Anna", code.trim()]);
    inviter.wait_for_friends();
    inviter.kill();
    // The copy has another port, so only its own dial can connect.
    let mut copy = export_to_new_home(&inviter);
    import_and_run(&mut copy);
    copy.expect_success(&["friend", "restore", "--direct", "Boris"]);
    wait_until(|| copy.query_json(&["friend", "list"])[0]["online"] == true);
}

#[test]
fn invite_behind_a_proxy_warns_both_friends_that_it_names_no_address() {
    let node = TestNode::start();
    change_settings(&connect_client(&node), &json!({ "proxy": "127.0.0.1:9" })).unwrap();
    let output = node.build_command(&["friend", "invite", "Boris"]).output().unwrap();
    let notices = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success() && notices.contains("names no address"), "{notices}");
    assert!(notices.contains("Warning: with a proxy"), "{notices}");
    let acceptor = TestNode::start();
    let code = String::from_utf8(output.stdout).unwrap();
    acceptor.expect_success(&["friend", "accept", "Anna", code.trim()]);
    let get_problem = || acceptor.query_json(&["friend", "list"])[0]["problem"].clone();
    wait_until(|| get_problem() != "connecting");
    assert_eq!(get_problem(), "invite_without_address");
}

#[test]
fn invite_behind_a_proxy_names_only_onion_services() {
    let node = TestNode::start();
    let addresses = ["192.0.2.7:20000", "anna.example:20000", "anna.onion:20000"];
    let changes = json!({ "advertised_addresses": addresses, "proxy": "127.0.0.1:9" });
    change_settings(&connect_client(&node), &changes).unwrap();
    for command in [&["friend", "invite", "Boris"][..], &["status"]] {
        assert_eq!(node.query_json(command)[0]["addresses"], json!(["anna.onion:20000"]));
    }
}

#[test]
fn invite_warns_unless_it_has_a_public_address() {
    let node = TestNode::start();
    let has_warning = |name| {
        let output = node.build_command(&["friend", "invite", name]).output().unwrap();
        String::from_utf8_lossy(&output.stderr).contains("outside your local network")
    };
    assert!(has_warning("Boris"));
    let changes = json!({ "advertised_addresses": ["192.0.2.7:20000"] });
    change_settings(&connect_client(&node), &changes).unwrap();
    assert!(!has_warning("Vera"));
}

#[test]
fn verify_asks_again_after_digits() {
    let [node, _next] = start_line();
    let command = r#""$VESNA" --data-dir data friend verify next --no-entry"#;
    // `script` of util-linux runs the command on a pseudoterminal.
    let mut process = Command::new("script")
        .args(["--quiet", "--command", command, "/dev/null"])
        .env("VESNA", get_binary_path())
        .env("SHELL", "/bin/sh")
        .current_dir(node.resolve_path(""))
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut input = process.stdin.take().unwrap();
    input.write_all(b"12345 67890\ny\n").unwrap();
    let screen = String::from_utf8(process.wait_with_output().unwrap().stdout).unwrap();
    assert!(screen.contains("Answer y or n.") && screen.contains("next is verified"), "{screen}");
}
