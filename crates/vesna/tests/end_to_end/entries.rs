//! The `entry` commands, and what the other commands say without an entry.

use crate::harness::{start_line, wait_until};

#[test]
fn entries_are_listed_removed_and_added() {
    let [first, node, _last] = &start_line();
    let hash = first.share_file("interview.mp3", b"abc");
    assert_eq!(node.query_json(&["status"])[0]["online_entry_count"], 2);
    wait_until(|| node.expect_success(&["entry", "list"]).contains("active"));
    let entries = node.query_json(&["entry", "list"]);
    assert_eq!([&entries[0]["name"], &entries[1]["name"]], ["next", "previous"]);

    node.expect_success(&["entry", "remove", "next"]);
    node.expect_failure(&["entry", "remove", "next"], "not an entry");
    for arguments in
        [&["entry", "remove", "previous"][..], &["search", "interview", "--timeout", "0.1"]]
    {
        let stderr =
            String::from_utf8(node.build_command(arguments).output().unwrap().stderr).unwrap();
        assert!(
            stderr.contains("No entry friend is online") && stderr.contains("entry add"),
            "{stderr}"
        );
    }

    node.expect_success(&["entry", "add", "next"]);
    node.expect_success(&["get", &hash]);
    assert!(node.expect_success(&["entry", "list"]).starts_with("next  active   unverified"));
    let number = node.query_json(&["friend", "list"])[0]["safety_number"].clone();
    node.expect_success(&["friend", "verify", "next", number.as_str().unwrap()]);
    assert!(node.expect_success(&["entry", "list"]).starts_with("next  active   verified"));
}

#[cfg(unix)]
#[test]
fn friends_of_the_first_release_become_unverified_entries() {
    let mut fixture = crate::upgrade::Fixture::extract();
    fixture.run();
    for node in [&fixture.plain, &fixture.encrypted] {
        let entries = node.query_json(&["entry", "list"]);
        assert_eq!((entries.len(), &entries[0]["is_verified"]), (1, &false.into()));
        assert_eq!(node.query_json(&["status"])[0]["entry_vacancy_count"], 1);
    }
}
