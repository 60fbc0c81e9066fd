//! The commands of a publisher, right after a change of the library.

use std::fs::{self, File};
use std::io::Write;

use crate::deposits::{get_status, search_names, start_deposit, wait_for_deposit};
use crate::harness::{TestNode, generate_content, start_line, wait_until};

const FILE_NAME: &str = "Эфир 1.mp3";
const FILE_PATH: &str = "radio/Эфир 1.mp3";

/// Releases `FILE_PATH` and another file, and returns the hash of the first.
fn release_two_files(publisher: &TestNode, custodian: &TestNode) -> String {
    publisher.share_file("Новости.mp3", b"news");
    let hash = publisher.share_file(FILE_NAME, b"original");
    start_deposit(publisher, custodian);
    wait_for_deposit(publisher, "complete", [0, 0, 2, 0]);
    hash
}

/// Deposits `FILE_PATH` as a waiting file after a released one, and returns its hash.
fn deposit_waiting_file(publisher: &TestNode, custodian: &TestNode) -> String {
    publisher.share_file("Новости.mp3", b"news");
    start_deposit(publisher, custodian);
    wait_for_deposit(publisher, "complete", [0, 0, 1, 0]);
    let hash = publisher.share_file(FILE_NAME, b"original");
    wait_for_deposit(publisher, "complete", [0, 1, 1, 0]);
    hash
}

pub(crate) fn get_file_state(publisher: &TestNode, hash: &str) -> String {
    let files = publisher.query_json(&["deposit", "files"]);
    files.iter().find(|file| file["hash"] == hash).unwrap()["state"].as_str().unwrap().into()
}

/// Moves a new file with `content` over `FILE_PATH`, and returns it open for writing.
fn replace_file(publisher: &TestNode, content: &[u8]) -> File {
    let path = publisher.resolve_path("new.mp3");
    let mut file = File::create(&path).unwrap();
    file.write_all(content).unwrap();
    fs::rename(path, publisher.resolve_path(FILE_PATH)).unwrap();
    file
}

/// Runs `deposit release` while `file` is open. If that is refused, it closes it and tries again.
fn release_during_a_write(publisher: &TestNode, file: File) {
    let try_release = || {
        let output = publisher.build_command(&["deposit", "release"]).output().unwrap();
        let stderr = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.success() || stderr.contains("has not been read yet"), "{stderr}");
        output.status.success()
    };
    if !try_release() {
        drop(file);
        wait_until(try_release);
    }
}

/// Returns the state of `hash` when the custodian has confirmed what `deposit status` shows.
fn get_confirmed_state(publisher: &TestNode, hash: &str) -> String {
    wait_until(|| get_status(publisher)["own"]["state"] == "complete");
    get_file_state(publisher, hash)
}

#[test]
fn release_right_after_a_deletion_withholds_the_file() {
    let [publisher, custodian] = &start_line();
    let hash = deposit_waiting_file(publisher, custodian);
    fs::remove_file(publisher.resolve_path(FILE_PATH)).unwrap();
    publisher.expect_success(&["deposit", "release"]);
    assert_eq!(get_confirmed_state(publisher, &hash), "withheld");
}

#[test]
fn release_right_after_a_replacement_withholds_the_original() {
    for content in ["cut", "redacted"] {
        let [publisher, custodian] = &start_line();
        let hash = deposit_waiting_file(publisher, custodian);
        release_during_a_write(publisher, replace_file(publisher, content.as_bytes()));
        assert_eq!(get_confirmed_state(publisher, &hash), "withheld", "{content}");
    }
}

#[test]
fn moved_file_is_hidden_until_it_is_accepted_and_then_keeps_its_state() {
    let [publisher, custodian, stranger] = &start_line();
    let hash = release_two_files(publisher, custodian);
    fs::copy(publisher.resolve_path(FILE_PATH), publisher.resolve_path("radio/Эфир final.mp3"))
        .unwrap();
    fs::remove_file(publisher.resolve_path(FILE_PATH)).unwrap();
    assert_eq!(get_confirmed_state(publisher, &hash), "withheld");
    publisher.expect_success(&["share", "accept"]);
    assert_eq!(get_confirmed_state(publisher, &hash), "released");
    assert_eq!(search_names(stranger), ["Эфир final.mp3"]);
}

#[test]
fn release_right_after_an_accepted_move_releases_the_file() {
    let [publisher, custodian] = &start_line();
    let hash = deposit_waiting_file(publisher, custodian);
    publisher.write_file("radio/final.mp3", b"original");
    fs::remove_file(publisher.resolve_path(FILE_PATH)).unwrap();
    assert_eq!(get_confirmed_state(publisher, &hash), "withheld");
    publisher.expect_success(&["share", "accept"]);
    publisher.expect_success(&["deposit", "release"]);
    assert_eq!(get_confirmed_state(publisher, &hash), "released");
}

#[test]
fn deleted_file_is_hidden_and_kept_unless_it_is_pinned() {
    let [mut publisher, custodian, stranger] = start_line();
    let hash = release_two_files(&publisher, &custodian);
    fs::remove_file(publisher.resolve_path(FILE_PATH)).unwrap();
    assert_eq!(get_confirmed_state(&publisher, &hash), "withheld");
    assert_eq!(search_names(&stranger), [""; 0]);
    assert_eq!(get_status(&custodian)["stored"][0]["file_count"], 2);

    publisher.expect_failure(&["deposit", "pin", &"0".repeat(64)], "does not have this file");
    publisher.expect_success(&["deposit", "pin", &hash]);
    publisher.kill();
    publisher.run(&[]);
    assert_eq!(get_confirmed_state(&publisher, &hash), "released");
    assert!(publisher.expect_success(&["deposit", "files"]).contains("pinned"));
    assert_eq!(search_names(&stranger), [FILE_NAME]);

    publisher.expect_success(&["deposit", "unpin", &hash]);
    assert_eq!(get_confirmed_state(&publisher, &hash), "withheld");
    publisher.write_file(FILE_PATH, b"original");
    wait_until(|| get_confirmed_state(&publisher, &hash) == "released");
}

#[test]
fn file_that_is_rewritten_with_the_same_content_is_not_withheld() {
    let [publisher, custodian] = &start_line();
    let hash = deposit_waiting_file(publisher, custodian);
    release_during_a_write(publisher, replace_file(publisher, b"original"));
    assert_eq!(get_confirmed_state(publisher, &hash), "released");
}

#[test]
fn status_right_after_an_edit_shows_the_pending_withholding() {
    let [publisher, mut custodian] = start_line();
    deposit_waiting_file(&publisher, &custodian);
    custodian.stop_process();
    publisher.write_file(FILE_PATH, b"cut");
    let status = publisher.expect_success(&["deposit", "status"]);
    assert!(status.contains("1 file, which the custodian has not withheld"), "{status}");
    custodian.run(&[]);
    wait_until(|| get_status(&publisher)["own"]["pending_change_count"] == 0);
}

#[cfg(target_os = "linux")]
#[test]
fn deleted_file_is_withheld_during_long_hashing() {
    let [mut publisher, custodian] = start_line();
    let hash = deposit_waiting_file(&publisher, &custodian);
    publisher.stop_process();
    // Hashing 1 TiB of sparse files outlasts the test.
    for number in 0..16 {
        let file = File::create(publisher.resolve_path(format!("radio/{number}.wav"))).unwrap();
        file.set_len((1 << 36) - 1).unwrap();
    }
    fs::remove_file(publisher.resolve_path(FILE_PATH)).unwrap();
    publisher.run(&[]);
    let mut acceptance = publisher.build_command(&["share", "accept"]).spawn().unwrap();
    wait_until(|| {
        get_file_state(&publisher, &hash) == "withheld"
            && publisher.query_json(&["status"])[0]["is_indexing"] == true
    });
    assert!(acceptance.try_wait().unwrap().is_none(), "the hashing has ended");
    acceptance.kill().unwrap();
    acceptance.wait().unwrap();
}

#[test]
fn replacement_that_is_renamed_during_its_quiet_period_withholds_the_original() {
    let [publisher, custodian] = &start_line();
    let hash = release_two_files(publisher, custodian);
    let _open_file = replace_file(publisher, b"cut");
    wait_until(|| get_status(publisher)["own"]["missing"]["file_count"] == 1);
    fs::rename(publisher.resolve_path(FILE_PATH), publisher.resolve_path("radio/cut.mp3")).unwrap();
    assert_eq!(get_confirmed_state(publisher, &hash), "withheld");
}

#[test]
fn file_that_is_replaced_and_renamed_between_two_scans_is_withheld() {
    let [mut publisher, custodian] = start_line();
    let hash = release_two_files(&publisher, &custodian);
    publisher.stop_process();
    replace_file(&publisher, b"cut");
    fs::rename(publisher.resolve_path(FILE_PATH), publisher.resolve_path("radio/cut.mp3")).unwrap();
    publisher.run(&[]);
    publisher.wait_for_indexing();
    assert_eq!(get_confirmed_state(&publisher, &hash), "withheld");
}

#[test]
fn missing_file_that_the_custodian_loses_too_is_reported() {
    let [publisher, mut custodian] = start_line();
    let hash = release_two_files(&publisher, &custodian);
    fs::remove_file(publisher.resolve_path(FILE_PATH)).unwrap();
    wait_for_deposit(&publisher, "complete", [0, 0, 1, 1]);
    assert_eq!(get_status(&publisher)["own"]["lost"]["file_count"], 0);
    let id = get_status(&custodian)["stored"][0]["id"].as_str().unwrap().to_owned();
    custodian.stop_process();
    for entry in fs::read_dir(custodian.resolve_path("data/deposits").join(id)).unwrap() {
        fs::remove_file(entry.unwrap().path()).unwrap();
    }
    custodian.run(&[]);
    wait_until(|| get_status(&publisher)["own"]["lost"]["file_count"] == 1);
    assert!(publisher.expect_success(&["deposit", "files"]).contains(&format!("{hash}  lost")));
    publisher.expect_failure(&["deposit", "recover", &hash, "old.mp3"], "has lost its copy");
}

#[cfg(target_os = "linux")]
#[test]
fn custodian_that_cannot_store_a_withdrawal_serves_nothing_of_that_deposit() {
    let [publisher, mut custodian, stranger] = start_line();
    release_two_files(&publisher, &custodian);
    custodian.stop_process();
    custodian.run_with_faulty_disk();
    stranger.wait_for_friends();
    wait_for_deposit(&publisher, "complete", [0, 0, 2, 0]);
    assert_eq!(search_names(&stranger), [FILE_NAME]);
    custodian.set_writes_failing(true);
    publisher.expect_success(&["share", "remove", FILE_PATH]);
    wait_until(|| get_status(&custodian)["stored"][0]["is_available"] == false);
    assert_eq!(search_names(&stranger), [""; 0]);
    custodian.set_writes_failing(false);
    wait_for_deposit(&publisher, "complete", [0, 0, 1, 0]);
    assert_eq!(stranger.query_json(&["search", "новости"]).len(), 1);
}

#[test]
fn withheld_file_is_not_recovered_into_a_share() {
    let [publisher, custodian] = &start_line();
    let hash = release_two_files(publisher, custodian);
    publisher.write_file(FILE_PATH, b"cut");
    wait_until(|| get_file_state(publisher, &hash) == "withheld");
    for path in ["radio/old.mp3", "data/../radio/old.mp3"] {
        publisher.expect_failure(&["deposit", "recover", &hash, path], "is in a share");
    }
    publisher.expect_success(&["deposit", "recover", &hash, "old.mp3"]);
    assert_eq!(publisher.read_file("old.mp3"), b"original");
}

#[cfg(unix)]
#[test]
fn wipe_deletes_the_partial_file_of_a_killed_recovery() {
    use crate::harness::send_signal;

    let [publisher, custodian] = &start_line();
    let hash = publisher.share_file(FILE_NAME, &generate_content(40_000));
    start_deposit(publisher, custodian);
    wait_for_deposit(publisher, "complete", [0, 0, 1, 0]);
    let directory = publisher.resolve_path("documents");
    fs::create_dir(&directory).unwrap();
    let count_files = || fs::read_dir(&directory).unwrap().count();
    send_signal("STOP", custodian.get_process_id());
    let mut command = publisher.build_command(&["deposit", "recover", &hash, "documents/old.mp3"]);
    let mut recovery = command.spawn().unwrap();
    wait_until(|| count_files() == 1);
    recovery.kill().unwrap();
    recovery.wait().unwrap();
    send_signal("CONT", custodian.get_process_id());
    publisher.expect_success(&["wipe", "--yes"]);
    assert_eq!(count_files(), 0);
}

#[test]
fn stop_serves_no_edition_that_names_a_withdrawn_file() {
    let [publisher, custodian] = &start_line();
    deposit_waiting_file(publisher, custodian);
    let create_edition = ["collection", "create", "radio", "--sign", "--title", "Серия"];
    let link = publisher.query_json(&create_edition)[0]["stable_link"].take();
    wait_for_deposit(publisher, "complete", [0, 2, 1, 0]);
    fs::remove_file(publisher.resolve_path(FILE_PATH)).unwrap();
    wait_until(|| get_status(publisher)["own"]["missing"]["file_count"] == 1);
    publisher.expect_success(&["deposit", "withdraw", "--missing"]);
    publisher.expect_success(&["deposit", "stop"]);
    let listing = custodian.expect_success(&["collection", "show", link.as_str().unwrap()]);
    assert!(listing.contains("Новости") && !listing.contains(FILE_NAME), "{listing}");
}

#[test]
fn removal_of_a_deleted_path_withholds_its_pinned_file() {
    let [publisher, custodian, stranger] = &start_line();
    let hash = release_two_files(publisher, custodian);
    publisher.expect_success(&["deposit", "pin", &hash]);
    fs::remove_file(publisher.resolve_path(FILE_PATH)).unwrap();
    wait_for_deposit(publisher, "complete", [0, 0, 2, 1]);
    publisher.expect_failure(&["share", "remove", "radio/mistyped.mp3"], "is not shared");
    publisher.expect_success(&["share", "remove", FILE_PATH]);
    assert_eq!(get_confirmed_state(publisher, &hash), "withheld");
    assert_eq!(search_names(stranger), [""; 0]);
    assert_eq!(get_status(custodian)["stored"][0]["file_count"], 2, "the only copy is deleted");
    publisher.expect_failure(&["deposit", "pin", &hash], "cannot be pinned");
}

#[test]
fn removal_of_a_deleted_directory_withholds_its_pinned_file() {
    let [publisher, custodian] = &start_line();
    publisher.write_file("radio/Новости.mp3", b"news");
    publisher.write_file("radio/Иванов/Эфир.mp3", b"original");
    publisher.expect_success(&["share", "add", "radio"]);
    start_deposit(publisher, custodian);
    wait_for_deposit(publisher, "complete", [0, 0, 2, 0]);
    publisher.expect_success(&["deposit", "pin", &blake3::hash(b"original").to_hex()]);
    fs::remove_dir_all(publisher.resolve_path("radio/Иванов")).unwrap();
    wait_for_deposit(publisher, "complete", [0, 0, 2, 1]);
    publisher.expect_success(&["share", "remove", "radio/Иванов"]);
    assert_eq!(get_confirmed_state(publisher, &blake3::hash(b"original").to_hex()), "withheld");
}

#[test]
fn status_shows_the_pending_deletion_of_a_removed_custodian() {
    let [publisher, mut custodian] = start_line();
    release_two_files(&publisher, &custodian);
    custodian.stop_process();
    publisher.expect_success(&["deposit", "stop"]);
    publisher.expect_success(&["friend", "remove", "next"]);
    let status = publisher.expect_success(&["deposit", "status"]);
    assert!(status.contains("a removed friend keeps your earlier deposit"), "{status}");
}

#[test]
fn deletion_of_all_copies_withdraws_a_missing_deposited_file() {
    let [publisher, custodian] = &start_line();
    let hash = release_two_files(publisher, custodian);
    publisher.expect_success(&["get", &hash]);
    fs::remove_file(publisher.resolve_path(FILE_PATH)).unwrap();
    wait_for_deposit(publisher, "complete", [0, 0, 1, 1]);
    publisher.expect_success(&["download", "delete", "1", "--all-copies"]);
    wait_for_deposit(publisher, "complete", [0, 0, 1, 0]);
    assert_eq!(get_status(custodian)["stored"][0]["file_count"], 1);
}
