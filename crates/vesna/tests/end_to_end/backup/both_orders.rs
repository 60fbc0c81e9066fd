//! A restore keeps a decision whether the backup or the replaced state has it.

use std::fs;
use std::path::Path;
use std::time::Duration;

use serde_json::{Value, json};

use super::{PASSPHRASE, export_to_new_home, find_friend, import_and_run};
use crate::catalogs::{create_catalog, start_mirror};
use crate::deposits::{get_status, search_names, start_deposit, wait_for_deposit};
use crate::downloads::connect_client;
use crate::harness::{TestNode, start_line, wait_until};
use crate::operator::restore_from_page;

/// The side of a restore that has the later state.
#[derive(Clone, Copy, Debug)]
enum LaterSide {
    Backup,
    ReplacedState,
}

const SIDES: [LaterSide; 2] = [LaterSide::Backup, LaterSide::ReplacedState];

fn copy_files(source: &Path, target: &Path) {
    fs::create_dir(target).unwrap();
    for entry in fs::read_dir(source).unwrap().flatten() {
        let target = target.join(entry.file_name());
        if entry.path().is_dir() {
            copy_files(&entry.path(), &target);
        } else if entry.path().is_file() {
            fs::copy(entry.path(), target).unwrap();
        }
    }
}

/// Merges the states of `node` before and after `change` in a restore.
fn restore_across_change(node: &mut TestNode, side: LaterSide, change: impl FnOnce(&mut TestNode)) {
    let copy = match side {
        LaterSide::ReplacedState => {
            let copy = export_to_new_home(node);
            change(node);
            copy
        }
        LaterSide::Backup => {
            let [data, earlier] = ["data", "earlier"].map(|name| node.resolve_path(name));
            node.stop_process();
            copy_files(&data, &earlier);
            node.run(&[]);
            change(node);
            let copy = export_to_new_home(node);
            node.stop_process();
            fs::remove_dir_all(&data).unwrap();
            fs::rename(&earlier, &data).unwrap();
            node.run(&[]);
            copy
        }
    };
    restore_from_page(node, &copy, json!({ "resume_mirror": true })).unwrap();
}

fn count_accepted_files(node: &TestNode, path: &str) -> Value {
    node.query_json(&["share", "add", path]).pop().unwrap()["indexed_file_count"].take()
}

/// Waits until the wall clock, by which two choices are ordered, is in another second.
fn wait_for_next_second() {
    std::thread::sleep(Duration::from_millis(1100));
}

#[test]
fn restore_keeps_the_secret_of_the_later_invite() {
    for side in SIDES {
        let [mut node, friend] = start_line();
        restore_across_change(&mut node, side, |node| {
            node.expect_success(&["friend", "remove", "next"]);
            friend.expect_success(&["friend", "remove", "previous"]);
            wait_for_next_second();
            let code = node.expect_success(&["friend", "invite", "next"]);
            friend.expect_success(&["friend", "accept", "previous", code.trim()]);
            node.wait_for_friends();
        });
        assert_eq!(node.query_json(&["friend", "list"]).len(), 1, "{side:?}");
        node.expect_success(&["friend", "restore", "--direct", "next"]);
        node.wait_for_friends();
    }
}

#[test]
fn restore_keeps_the_proxy_of_a_friend() {
    for side in SIDES {
        let [mut node, _friend] = start_line();
        restore_across_change(&mut node, side, |node| {
            node.expect_success(&["proxy", "set", "127.0.0.1:1", "--friend", "next"]);
        });
        let friend = find_friend(&node, "next");
        assert!(friend["proxy"].to_string().contains("127.0.0.1:1"), "{side:?}: {friend}");
    }
}

#[test]
fn restore_keeps_the_later_custodian_and_withdraws_there() {
    for side in SIDES {
        let [second, mut publisher, first] = start_line();
        for name in ["Эфир 1.mp3", "Эфир 2.mp3"] {
            publisher.share_file(name, name.as_bytes());
        }
        start_deposit(&publisher, &first);
        wait_for_deposit(&publisher, "complete", [0, 0, 2, 0]);
        restore_across_change(&mut publisher, side, |publisher| {
            second.expect_success(&["mirror", "quota", "1"]);
            publisher.expect_success(&["deposit", "request", "previous"]);
            wait_until(|| get_status(&second)["requests"] == json!(["next"]));
            second.expect_success(&["deposit", "accept", "next", "--quota-gb", "0.5"]);
            wait_for_deposit(publisher, "complete", [0, 0, 2, 0]);
        });
        assert_eq!(get_status(&publisher)["own"]["custodian"], "previous", "{side:?}");
        for name in ["previous", "next"] {
            publisher.expect_success(&["friend", "restore", "--direct", name]);
        }
        publisher.wait_for_friends();
        assert_eq!(count_accepted_files(&publisher, "radio"), 2);
        publisher.expect_success(&["share", "remove", "radio/Эфир 2.mp3"]);
        wait_for_deposit(&publisher, "complete", [0, 0, 1, 0]);
        wait_until(|| search_names(&first) == ["Эфир 1.mp3"]);
    }
}

#[test]
fn restore_keeps_the_end_of_a_deposit() {
    for side in SIDES {
        let [mut publisher, custodian] = start_line();
        publisher.share_file("Эфир.mp3", b"episode");
        start_deposit(&publisher, &custodian);
        wait_for_deposit(&publisher, "complete", [0, 0, 1, 0]);
        restore_across_change(&mut publisher, side, |publisher| {
            publisher.expect_success(&["deposit", "stop", "--yes"]);
            wait_until(|| get_status(&custodian)["stored"] == json!([]));
        });
        assert_eq!(get_status(&publisher)["own"], Value::Null, "{side:?}");
    }
}

#[test]
fn restore_reopens_no_cancelled_deposit_request() {
    for side in SIDES {
        let [mut publisher, custodian] = start_line();
        custodian.expect_success(&["mirror", "quota", "1"]);
        publisher.expect_success(&["deposit", "request", "next"]);
        restore_across_change(&mut publisher, side, |publisher| {
            publisher.expect_success(&["deposit", "stop", "--yes"]);
        });
        assert_eq!(get_status(&publisher)["own"], Value::Null, "{side:?}");
    }
}

#[test]
fn restore_keeps_a_postponed_release_time() {
    for side in SIDES {
        let [mut node, _friend] = start_line();
        node.share_file("a.mp3", b"a");
        node.expect_success(&["collection", "create", "radio", "--sign"]);
        node.write_file("radio/embargoed.mp3", b"embargoed");
        node.expect_success(&["publish", "radio/embargoed.mp3", "--at", "in 2h"]);
        let list_times = |node: &TestNode| {
            let rows = node.query_json(&["publish", "--list"]);
            Vec::from_iter(rows.iter().map(|row| row["release_unix_s"].as_u64().unwrap()))
        };
        let mut expected = Vec::new();
        restore_across_change(&mut node, side, |node| {
            node.wait_for_friends();
            node.expect_success(&["publish", "radio/embargoed.mp3", "--at", "in 48h"]);
            expected = list_times(node);
        });
        assert_eq!(list_times(&node), expected, "{side:?}");
    }
}

#[test]
fn restore_keeps_the_withdrawals_of_two_databases_until_a_command_names_them() {
    for side in SIDES {
        let mut node = TestNode::start();
        for path in ["public.mp3", "first.mp3", "private/second.mp3"] {
            node.write_file(&format!("radio/{path}"), path.as_bytes());
        }
        node.expect_success(&["share", "add", "radio"]);
        node.expect_success(&["share", "remove", "radio/first.mp3"]);
        restore_across_change(&mut node, side, |node| {
            node.stop_process();
            for path in ["data/state.vesna", "data/state.required.vesna"] {
                fs::remove_file(node.resolve_path(path)).unwrap();
            }
            node.run(&[]);
            node.expect_success(&["share", "add", "radio"]);
            node.expect_success(&["share", "remove", "radio/private"]);
        });
        node.write_file("radio/first copy.mp3", b"first.mp3");
        node.write_file("radio/second copy.mp3", b"private/second.mp3");
        node.write_file("radio/private/third.mp3", b"third");
        assert_eq!(count_accepted_files(&node, "radio"), 1, "{side:?}");

        // A backup of the merged state has both keys too.
        fs::remove_file(node.resolve_path("backup")).unwrap();
        let export = ["backup", "export", "backup", "--backup-passphrase-file", PASSPHRASE[1]];
        node.expect_success(&[&export[..], &PASSPHRASE].concat());
        node.stop_process();
        fs::remove_dir_all(node.resolve_path("data")).unwrap();
        import_and_run(&mut node);
        assert_eq!(count_accepted_files(&node, "radio"), 1, "{side:?}");

        assert_eq!(count_accepted_files(&node, "radio/first.mp3"), 1, "{side:?}");
        assert_eq!(count_accepted_files(&node, "radio/private"), 2, "{side:?}");
        node.stop_process();
        node.run(&PASSPHRASE);
        assert_eq!(count_accepted_files(&node, "radio"), 6, "{side:?}");
    }
}

#[test]
fn backup_of_another_identity_keeps_the_withdrawals_of_the_computer() {
    let (node, mut other) = (TestNode::start(), TestNode::start());
    for (node, name) in [(&node, "withdrawn.mp3"), (&other, "other.mp3")] {
        node.share_file("public.mp3", b"public");
        node.share_file(name, name.as_bytes());
        node.expect_success(&["share", "remove", &format!("radio/{name}")]);
    }
    other.stop_process();
    restore_from_page(&node, &export_to_new_home(&other), json!({})).unwrap();
    assert_eq!(count_accepted_files(&node, "radio"), 1);
}

#[test]
fn restore_returns_no_key_that_either_side_has_revoked() {
    for (side, has_successor) in SIDES.into_iter().flat_map(|side| [(side, false), (side, true)]) {
        let mut node = TestNode::start();
        let sign_collection = |node: &TestNode| {
            node.share_file("a.mp3", b"a");
            node.expect_success(&["collection", "create", "radio", "--sign"]);
            node.expect_success(&["publisher", "key"])
        };
        let (revoked_key, mut successor) = (sign_collection(&node), None);
        restore_across_change(&mut node, side, |node| {
            node.expect_success(&["publisher", "revoke", "--yes"]);
            successor = has_successor.then(|| sign_collection(node));
        });
        let key = sign_collection(&node);
        assert_ne!(key, revoked_key, "{side:?}");
        assert!(successor.is_none_or(|expected| key == expected), "{side:?}");
    }
}

#[test]
fn restore_keeps_the_catalog_that_the_mirror_has_followed_last() {
    for side in SIDES {
        let mut node = TestNode::start();
        start_mirror(&node, &create_catalog(&node));
        let link = node.expect_success(&["catalog", "create", "Later", "--planned-gb", "0.1"]);
        restore_across_change(&mut node, side, |node| {
            wait_for_next_second();
            node.expect_success(&["mirror", "follow", link.trim()]);
        });
        let status: Value = connect_client(&node).get("mirror").unwrap();
        assert_eq!(status["catalog"]["title"], "Later", "{side:?}");
    }
}

#[test]
#[should_panic(expected = "known issue: the catalog's link")]
fn known_issue_restore_over_an_older_state_returns_the_link_of_an_ended_mirror() {
    let mut node = TestNode::start();
    start_mirror(&node, &create_catalog(&node));
    let get_catalog =
        |node: &TestNode| connect_client(node).get::<Value>("mirror").unwrap()["catalog"].clone();
    restore_across_change(&mut node, LaterSide::Backup, |node| {
        node.expect_success(&["mirror", "quota", "0"]);
        wait_until(|| get_catalog(node).is_null());
    });
    assert!(get_catalog(&node).is_null(), "known issue: the catalog's link has returned");
}

#[test]
fn wipe_after_a_restore_deletes_the_downloads_of_either_side() {
    for side in SIDES {
        let [mut node, holder] = start_line();
        let download_file = |node: &TestNode, name: &str| {
            let hash = holder.share_file(name, name.as_bytes());
            node.expect_success(&["get", &hash, "--output", &format!("saved/{name}")]);
        };
        node.write_file("saved/own.mp3", b"own");
        download_file(&node, "earlier.mp3");
        restore_across_change(&mut node, side, |node| {
            node.wait_for_friends();
            download_file(node, "later.mp3");
        });
        node.expect_success(&["wipe", "--yes", "--downloads"]);
        assert_eq!(fs::read_dir(node.resolve_path("saved")).unwrap().count(), 1, "{side:?}");
    }
}

#[test]
fn backup_in_a_share_of_all_files_is_not_offered() {
    let node = TestNode::start();
    node.write_file("radio/notes.txt", b"notes");
    node.write_file("radio/backup.bin", &export_to_new_home(&node).read_file("backup"));
    let acceptance = node.query_json(&["share", "add", "radio", "--all-files"]).pop().unwrap();
    assert_eq!(acceptance["indexed_file_count"], 1, "{acceptance}");
}

#[test]
fn restore_keeps_a_download_of_the_backup_on_an_absent_disk() {
    let [mut node, holder] = start_line();
    let hash = holder.share_file("a.mp3", b"a");
    node.write_file("disk/saved/own.mp3", b"own");
    let [mounted, unmounted] = ["disk", "unmounted"].map(|name| node.resolve_path(name));
    restore_across_change(&mut node, LaterSide::Backup, |node| {
        node.wait_for_friends();
        node.expect_success(&["get", &hash, "--output", "disk/saved/a.mp3"]);
        fs::rename(&mounted, &unmounted).unwrap();
    });
    fs::rename(&unmounted, &mounted).unwrap();
    node.expect_success(&["wipe", "--yes", "--downloads"]);
    assert!(!mounted.join("saved/a.mp3").exists());
}

#[test]
#[cfg(target_os = "linux")]
fn restore_over_a_stopped_node_keeps_a_withdrawal_that_its_disk_has_refused() {
    let mut node = export_to_new_home(&TestNode::start());
    import_and_run(&mut node);
    node.share_file("public.mp3", b"public");
    node.share_file("private.mp3", b"private");
    node.stop_process();
    node.run_with_faulty_disk_and_options(&PASSPHRASE);
    node.set_writes_failing(true);
    node.build_command(&["share", "remove", "radio/private.mp3"]).output().unwrap();
    node.kill();
    node.run_from_page();
    restore_from_page(&node, &node, json!({})).unwrap();
    assert_eq!(count_accepted_files(&node, "radio"), 1);
}

#[test]
#[cfg(target_os = "linux")]
fn backup_has_a_withdrawal_that_the_disk_has_refused() {
    let mut node = TestNode::start();
    node.share_file("public.mp3", b"public");
    node.share_file("private.mp3", b"private");
    node.stop_process();
    node.run_with_faulty_disk();
    node.set_writes_failing(true);
    node.build_command(&["share", "remove", "radio/private.mp3"]).output().unwrap();
    node.kill();
    let mut copy = export_to_new_home(&node);
    import_and_run(&mut copy);
    assert_eq!(count_accepted_files(&copy, node.resolve_path("radio").to_str().unwrap()), 1);
}
