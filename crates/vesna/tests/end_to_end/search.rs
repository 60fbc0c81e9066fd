//! Searches and links on the command line.

use std::io::Write;
use std::process::Stdio;

use crate::harness::{generate_content, start_line};

#[test]
fn link_in_a_message_is_fetched_under_its_name_and_never_searched_for() {
    let [anna, boris] = start_line();
    let content = generate_content(1000);
    let hash = boris.share_file("false name.mp3", &content);
    let message =
        format!("Борис: вот?\n> vesna:{hash}?name=%D1%8D%D1%84%D0%B8%D1%80.mp3.\n-- \nБорис");

    anna.expect_success(&["get", &message, "--output", "argument/"]);
    assert_eq!(anna.read_file("argument/эфир.mp3"), content);

    let mut command = anna.build_command(&["get", "-", "--output", "stdin/"]);
    let mut process = command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    process.stdin.take().unwrap().write_all(message.as_bytes()).unwrap();
    assert!(process.wait().unwrap().success());
    assert_eq!(anna.read_file("stdin/эфир.mp3"), content);

    anna.expect_failure(&["search", &message], "has a link");
    anna.expect_failure(&["search", &hash[2..]], "incomplete");
    let invite = boris.expect_success(&["friend", "invite", "Vera"]);
    anna.expect_failure(&["search", &invite], "invite");
}
