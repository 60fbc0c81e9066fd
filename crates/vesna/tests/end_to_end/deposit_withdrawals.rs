//! A custodian deletes what its publisher's commands name, and at most hides anything else.

use std::fs;
use std::path::Path;

use serde_json::json;
use vesna_store::{Changeset, DataDirectory, Table};

use crate::backup::{PASSPHRASE, export_to_new_home, import_and_run};
use crate::deposit_faults::replace_deposit_disk;
use crate::deposits::{get_status, search_names, start_deposit, wait_for_deposit};
use crate::harness::{TestNode, generate_content, start_line, wait_until};
use crate::withdrawals::{append_tag, rename_path};

pub(crate) const CREATE_EDITION: [&str; 6] =
    ["collection", "create", "radio", "--sign", "--title", "Серия"];

pub(crate) fn count_stored_files(custodian: &TestNode) -> u64 {
    get_status(custodian)["stored"][0]["file_count"].as_u64().unwrap_or(0)
}

fn count_files_below(path: &Path) -> usize {
    fs::read_dir(path)
        .map_or(1, |entries| entries.flatten().map(|entry| count_files_below(&entry.path())).sum())
}

/// Waits until the custodian has confirmed every change that the library has seen.
pub(crate) fn wait_until_complete(publisher: &TestNode) {
    publisher.wait_for_indexing();
    wait_until(|| {
        let own = &get_status(publisher)["own"];
        own["state"] == "complete" && own["withdrawal_count"] == 0
    });
}

/// Returns what `collection show` prints for `link`, which is nothing if no edition is offered.
pub(crate) fn show_collection(stranger: &TestNode, link: &str) -> String {
    let output = stranger.build_command(&["collection", "show", link]).output().unwrap();
    String::from_utf8(output.stdout).unwrap()
}

/// Releases two episodes and their signed collection, and returns its stable link.
pub(crate) fn deposit_series(publisher: &TestNode, custodian: &TestNode) -> String {
    publisher.share_file("Эфир 1.mp3", b"first");
    publisher.share_file("Эфир личный.mp3", b"memo");
    let link = publisher.query_json(&CREATE_EDITION)[0]["stable_link"].as_str().unwrap().to_owned();
    start_deposit(publisher, custodian);
    wait_for_deposit(publisher, "complete", [0, 0, 3, 0]);
    link
}

/// Gives the stopped `publisher` the state of a disk from before its manifest had any file.
pub(crate) fn delete_manifest(publisher: &TestNode) {
    let mut changes = Changeset::default();
    changes.clear(Table::<(), ()>::new("depositor_records"));
    DataDirectory::open(&publisher.resolve_path("data"), None).unwrap().commit(changes).unwrap();
}

pub(crate) fn restore_backup(publisher: &mut TestNode) {
    // A stop saves the custodian's address.
    publisher.stop_process();
    let mut restored = export_to_new_home(publisher);
    import_and_run(&mut restored);
    restored.expect_success(&["friend", "restore", "--direct", "next"]);
    *publisher = restored;
}

#[test]
fn offered_catalog_keeps_its_shards_until_its_successor_is_released() {
    let [mut maintainer, custodian] = start_line();
    maintainer.expect_success(&["catalog", "create", "Архив", "--planned-gb", "0.1"]);
    let add_file = |maintainer: &TestNode, name: &str| {
        maintainer.expect_success(&[
            "catalog",
            "add",
            &maintainer.share_file(name, name.as_bytes()),
        ]);
    };
    add_file(&maintainer, "Эфир 1.mp3");
    start_deposit(&maintainer, &custodian);
    wait_for_deposit(&maintainer, "complete", [0, 0, 4, 0]);

    // Shards that cannot be loaded are as absent as those that are not loaded yet.
    let [path, moved_path] = ["data/catalogs", "moved"].map(|path| maintainer.resolve_path(path));
    maintainer.stop_process();
    fs::rename(&path, &moved_path).unwrap();
    maintainer.run(&[]);
    wait_until_complete(&maintainer);
    assert_eq!(count_stored_files(&custodian), 4);
    maintainer.stop_process();
    let _ = fs::remove_dir(&path);
    fs::rename(&moved_path, &path).unwrap();
    maintainer.run(&[]);

    add_file(&maintainer, "Эфир 2.mp3");
    wait_for_deposit(&maintainer, "complete", [0, 4, 4, 0]);
    maintainer.expect_success(&["deposit", "release"]);
    wait_for_deposit(&maintainer, "complete", [0, 0, 5, 0]);
    assert_eq!(count_stored_files(&custodian), 5);
}

#[test]
fn each_kind_of_edit_hides_the_old_version_which_can_be_recovered_or_withdrawn() {
    let [mut publisher, custodian, stranger] = start_line();
    let mut paths = ["Эфир cut.mp3", "Эфир comment.mp3", "Эфир renamed.mp3"]
        .map(|name| publisher.resolve_path("radio").join(name))
        .to_vec();
    #[cfg(target_os = "linux")]
    paths.push(publisher.resolve_path("radio").join(
        <std::ffi::OsStr as std::os::unix::ffi::OsStrExt>::from_bytes(
            b"\xdd\xf4\xe8\xf0 \xe2\xe5\xf7\xe5\xf0\xed\xe8\xe9.mp3",
        ),
    ));
    let get_content = |index: usize| generate_content(40_000 + index);
    fs::create_dir(publisher.resolve_path("radio")).unwrap();
    (paths.iter().enumerate())
        .for_each(|(index, path)| fs::write(path, get_content(index)).unwrap());
    publisher.expect_success(&["share", "add", "radio"]);
    start_deposit(&publisher, &custodian);
    let count = paths.len() as u64;
    wait_for_deposit(&publisher, "complete", [0, 0, count, 0]);

    publisher.stop_process();
    for (index, path) in paths.iter().enumerate() {
        fs::write(path, generate_content(1000 + index)).unwrap();
    }
    let tag = b"ID3\x03\0\0\0\0\0\x15COMM\0\0\0\x0b\0\0\0eng\0Edited";
    fs::write(&paths[1], [&tag[..], &[0xff, 0xfb, 0x90, 0], &[0; 413]].concat()).unwrap();
    fs::rename(&paths[2], publisher.resolve_path("radio/other.mp3")).unwrap();
    publisher.run(&[]);
    wait_until_complete(&publisher);
    assert_eq!(search_names(&stranger), [""; 0]);
    assert_eq!(get_status(&publisher)["own"]["withheld"]["file_count"], count);

    let hashes = [0, 1].map(|index| blake3::hash(&get_content(index)).to_string());
    publisher.expect_success(&["deposit", "recover", &hashes[0], "old.mp3"]);
    assert!(publisher.read_file("old.mp3") == get_content(0));
    publisher.expect_failure(&["deposit", "recover", &hashes[1], "old.mp3"], "exists");
    assert_eq!(search_names(&stranger), [""; 0]);
    let stored_count = count_stored_files(&custodian);
    publisher.expect_success(&["deposit", "withdraw", &hashes[1]]);
    wait_until_complete(&publisher);
    assert_eq!(count_stored_files(&custodian), stored_count - 1);

    // The old version returns under another name, and needs no new release.
    publisher.share_file("Эфир old.mp3", &get_content(0));
    wait_until(|| search_names(&stranger) == ["Эфир old.mp3"]);
}

#[test]
fn removal_of_a_share_deletes_what_it_has_and_hides_its_missing_files() {
    let [mut publisher, mut custodian, stranger] = start_line();
    deposit_series(&publisher, &custodian);
    fs::remove_file(publisher.resolve_path("radio/Эфир личный.mp3")).unwrap();
    wait_for_deposit(&publisher, "complete", [0, 0, 2, 1]);
    custodian.kill();
    publisher.expect_success(&["share", "remove", "radio"]);
    publisher.kill();
    publisher.run(&[]);
    custodian.run(&[]);
    wait_until_complete(&publisher);
    stranger.wait_for_friends();
    assert_eq!((count_stored_files(&custodian), search_names(&stranger)), (1, vec![]));
}

#[test]
fn removal_before_the_next_scan_keeps_the_only_copies() {
    for path in ["radio", "radio/1991"] {
        let [publisher, custodian, stranger] = &start_line();
        for name in ["deleted", "edited", "present"] {
            publisher.share_file(&format!("1991/Эфир {name}.mp3"), name.as_bytes());
        }
        start_deposit(publisher, custodian);
        wait_for_deposit(publisher, "complete", [0, 0, 3, 0]);
        publisher.write_file("radio/1991/Эфир edited.mp3", b"new version");
        fs::remove_file(publisher.resolve_path("radio/1991/Эфир deleted.mp3")).unwrap();
        publisher.expect_success(&["share", "remove", path]);
        wait_until_complete(publisher);
        assert_eq!((count_stored_files(custodian), search_names(stranger)), (2, vec![]), "{path}");
    }
}

#[test]
fn backup_has_the_pending_removal_of_a_share() {
    let [mut publisher, mut custodian, stranger] = start_line();
    deposit_series(&publisher, &custodian);
    custodian.kill();
    publisher.expect_success(&["share", "remove", "radio"]);
    restore_backup(&mut publisher);
    custodian.run(&[]);
    wait_until_complete(&publisher);
    assert_eq!(count_stored_files(&custodian), 0);
    stranger.wait_for_friends();
    assert_eq!(search_names(&stranger), [""; 0]);
}

#[test]
fn backlog_waits_for_an_absent_share_until_that_is_removed() {
    let [publisher, custodian] = &start_line();
    publisher.expect_success(&["deposit", "request", "next"]);
    publisher.share_file("Эфир 1.mp3", b"first");
    publisher.write_file("drafts/draft.mp3", b"second");
    publisher.expect_success(&["share", "add", "drafts"]);
    wait_until(|| get_status(publisher)["own"]["queued"]["file_count"] == 2);
    publisher.unplug_disk("drafts", "unplugged");
    start_deposit(publisher, custodian);
    wait_for_deposit(publisher, "sending", [1, 1, 0, 0]);
    publisher.expect_success(&["share", "remove", "drafts"]);
    wait_for_deposit(publisher, "complete", [0, 0, 1, 0]);
}

#[test]
fn removal_of_a_collection_deletes_its_offered_and_its_waiting_edition() {
    let [publisher, custodian] = &start_line();
    deposit_series(publisher, custodian);
    publisher.share_file("Эфир 2.mp3", b"second");
    publisher.expect_success(&CREATE_EDITION);
    wait_for_deposit(publisher, "complete", [0, 2, 3, 0]);
    publisher.expect_success(&["collection", "remove", "radio"]);
    wait_for_deposit(publisher, "complete", [0, 1, 2, 0]);
    assert_eq!(count_stored_files(custodian), 3);
}

#[test]
fn offered_edition_outlasts_a_moved_directory_and_not_a_moved_and_withdrawn_file() {
    let [publisher, custodian, stranger] = &start_line();
    let link = deposit_series(publisher, custodian);
    fs::rename(publisher.resolve_path("radio"), publisher.resolve_path("moved")).unwrap();
    fs::create_dir(publisher.resolve_path("older")).unwrap();
    let [path, older_path] = ["moved/Эфир личный.mp3", "older/Эфир личный.mp3"];
    fs::rename(publisher.resolve_path(path), publisher.resolve_path(older_path)).unwrap();
    publisher.expect_success(&["share", "add", "moved", "--all-files"]);
    publisher.expect_success(&["share", "add", "older", "--all-files"]);

    wait_until_complete(publisher);
    assert!(show_collection(stranger, &link).contains("личный"));
    publisher.expect_success(&["share", "remove", older_path]);
    wait_until_complete(publisher);
    let listing = show_collection(stranger, &link);
    assert!(listing.contains("Эфир 1.mp3") && !listing.contains("личный"), "{listing}");
    assert_eq!(count_stored_files(custodian), 2);
}

#[test]
fn withdrawal_directly_after_a_rename_deletes_only_unchanged_content() {
    for (is_edited, expected_count) in [(false, 1), (true, 2)] {
        let [publisher, custodian] = &start_line();
        publisher.share_file("song.mp3", b"song");
        publisher.share_file("1.mp3", b"memo");
        start_deposit(publisher, custodian);
        wait_for_deposit(publisher, "complete", [0, 0, 2, 0]);
        if is_edited {
            append_tag(publisher, "radio/1.mp3");
        }
        rename_path(publisher, "radio/1.mp3", "radio/private.mp3");
        publisher.expect_success(&["share", "remove", "radio/private.mp3"]);
        wait_until(|| get_status(publisher)["own"]["released"]["file_count"] == 1);
        wait_until_complete(publisher);
        assert_eq!(count_stored_files(custodian), expected_count, "{is_edited}");
    }
}

#[test]
fn restored_publisher_takes_back_an_excluded_file_and_the_edition_that_names_it() {
    let [mut publisher, custodian, stranger] = start_line();
    let link = deposit_series(&publisher, &custodian);
    restore_backup(&mut publisher);
    wait_for_deposit(&publisher, "complete", [0, 0, 3, 3]);
    publisher.write_file("radio/Эфир 1.mp3", b"first");
    publisher.write_file("radio/Эфир личный.mp3", b"memo");
    publisher.expect_success(&["share", "add", "radio", "--exclude", "radio/Эфир личный.mp3"]);
    wait_for_deposit(&publisher, "complete", [0, 0, 2, 0]);
    assert_eq!(search_names(&stranger), ["Эфир 1.mp3"]);
    let listing = show_collection(&stranger, &link);
    assert!(listing.contains("Эфир 1.mp3") && !listing.contains("личный"), "{listing}");

    publisher.expect_success(&CREATE_EDITION);
    publisher.expect_success(&["deposit", "release"]);
    wait_for_deposit(&publisher, "complete", [0, 0, 2, 0]);
}

#[test]
fn hiding_directory_names_withholds_a_waiting_collection_that_has_them() {
    for has_restore in [false, true] {
        let [mut publisher, custodian] = start_line();
        start_deposit(&publisher, &custodian);
        publisher.expect_success(&["deposit", "schedule"]);
        publisher.share_file("Иванов/Эфир 1.mp3", b"first");
        publisher.expect_success(&["collection", "create", "radio", "--sign", "--title", "Серия"]);
        wait_for_deposit(&publisher, "complete", [0, 2, 0, 0]);
        if has_restore {
            restore_backup(&mut publisher);
            wait_for_deposit(&publisher, "complete", [0, 2, 0, 2]);
            publisher.write_file("radio/Иванов/Эфир 1.mp3", b"first");
        }
        publisher.expect_success(&["share", "add", "radio", "--no-directory-names"]);
        wait_until(|| {
            let files = publisher.query_json(&["deposit", "files"]);
            files.iter().any(|file| file["name"] != "Эфир 1.mp3" && file["state"] == "withheld")
        });
    }
}

#[test]
fn copy_at_the_root_of_another_share_withholds_no_collection() {
    let [publisher, custodian] = start_line();
    start_deposit(&publisher, &custodian);
    publisher.expect_success(&["deposit", "schedule"]);
    publisher.write_file("originals/Иванов/Эфир 1.mp3", b"first");
    publisher.expect_success(&["share", "add", "originals/Иванов"]);
    publisher.share_file("Иванов/Эфир 1.mp3", b"first");
    publisher.expect_success(&["collection", "create", "radio", "--sign", "--title", "Серия"]);
    wait_for_deposit(&publisher, "complete", [0, 2, 0, 0]);
    publisher.expect_success(&["deposit", "release"]);
    wait_for_deposit(&publisher, "complete", [0, 0, 2, 0]);
}

#[test]
fn hidden_name_of_an_inner_share_is_not_released() {
    let [publisher, custodian] = start_line();
    start_deposit(&publisher, &custodian);
    publisher.expect_success(&["deposit", "schedule"]);
    publisher.share_file("Иванов/2024/Эфир 1.mp3", b"first");
    publisher.expect_success(&["share", "add", "radio/Иванов"]);
    publisher.expect_success(&["collection", "create", "radio", "--sign", "--title", "Серия"]);
    wait_for_deposit(&publisher, "complete", [0, 2, 0, 0]);
    publisher.expect_success(&["share", "add", "radio", "--no-directory-names"]);
    wait_until(|| get_status(&publisher)["own"]["missing"]["file_count"] == 1);
    publisher.expect_success(&["deposit", "release"]);
    wait_until(|| get_status(&publisher)["own"]["waiting"]["file_count"] == 0);
    let released_count = get_status(&publisher)["own"]["released"]["file_count"].take();
    assert_eq!(released_count, 1, "the hidden name is released");
}

/// Deposits the file at `path` in `radio` and the collection of that share, which both wait.
fn deposit_waiting_collection(publisher: &TestNode, custodian: &TestNode, path: &Path) {
    start_deposit(publisher, custodian);
    publisher.expect_success(&["deposit", "schedule"]);
    let path = publisher.resolve_path("radio").join(path);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, b"first").unwrap();
    publisher.expect_success(&["share", "add", "radio"]);
    publisher.expect_success(&CREATE_EDITION);
    wait_for_deposit(publisher, "complete", [0, 2, 0, 0]);
}

fn wait_for_collection_state(publisher: &TestNode, expected_state: &str) {
    wait_until(|| {
        publisher.query_json(&["deposit", "files"]).iter().any(|file| {
            file["name"].as_str().unwrap().ends_with(".vesna-collection")
                && file["state"] == expected_state
        })
    });
}

#[cfg(target_os = "linux")]
#[test]
fn hidden_or_renamed_path_withholds_a_collection_despite_an_8_bit_name_or_a_copy() {
    use std::os::unix::ffi::OsStrExt;
    for (directory, has_copy) in [(&b"\xc8\xe2\xe0\xed\xee\xe2"[..], false), (b"Ivanov", true)] {
        let [mut publisher, custodian] = start_line();
        let directory = Path::new(std::ffi::OsStr::from_bytes(directory));
        deposit_waiting_collection(&publisher, &custodian, &directory.join("Эфир 1.mp3"));
        if has_copy {
            publisher.write_file("originals/Эфир 1.mp3", b"first");
            publisher.expect_success(&["share", "add", "originals"]);
        }
        let [old_path, new_path] = [directory, Path::new("Witness")]
            .map(|name| publisher.resolve_path("radio").join(name));
        fs::rename(&old_path, &new_path).unwrap();
        publisher.expect_success(&["share", "add", "radio"]);
        wait_for_collection_state(&publisher, "withheld");
        fs::rename(new_path, old_path).unwrap();
        publisher.expect_success(&["share", "add", "radio"]);
        wait_for_collection_state(&publisher, "waiting");
        publisher.expect_success(&["share", "add", "radio", "--no-directory-names"]);
        wait_for_collection_state(&publisher, "withheld");

        // A restore loses the list of shares, which hides no name and publishes none either.
        wait_until_complete(&publisher);
        restore_backup(&mut publisher);
        wait_until_complete(&publisher);
        publisher.expect_success(&["deposit", "release"]);
        wait_for_deposit(&publisher, "complete", [0, 0, 1, 2]);
    }
}

#[test]
fn copy_in_another_share_drops_no_earlier_waiting_edition() {
    let [publisher, custodian] = &start_line();
    deposit_waiting_collection(publisher, custodian, Path::new("2027/Эфир 1.mp3"));
    publisher.write_file("archive/2027/Эфир 1.mp3", b"first");
    publisher.expect_success(&["share", "add", "archive/2027"]);
    publisher.share_file("2027/Эфир 2.mp3", b"second");
    publisher.expect_success(&CREATE_EDITION);
    wait_until_complete(publisher);
    wait_for_deposit(publisher, "complete", [0, 4, 0, 0]);
}

#[test]
fn released_collection_is_withheld_while_its_directory_names_are_hidden() {
    let [publisher, custodian] = &start_line();
    deposit_waiting_collection(publisher, custodian, Path::new("Иванов/Эфир 1.mp3"));
    publisher.expect_success(&["deposit", "release"]);
    wait_for_collection_state(publisher, "released");
    publisher.expect_success(&["share", "add", "radio", "--no-directory-names"]);
    wait_for_collection_state(publisher, "withheld");
    publisher.expect_success(&["share", "add", "radio", "--directory-names"]);
    wait_for_collection_state(publisher, "released");
}

#[test]
fn superseded_collection_is_offered_again_with_its_directory_names() {
    let [publisher, custodian] = &start_line();
    deposit_released_and_waiting_editions(publisher, custodian);
    let list_files = || publisher.query_json(&["deposit", "files"]).into_iter();
    let edition = list_files()
        .find(|file| file["state"] == "released" && file["name"] != "Эфир 1.mp3")
        .unwrap();
    publisher.expect_success(&["share", "add", "radio", "--no-directory-names"]);
    wait_until(|| get_status(publisher)["own"]["released"]["file_count"] == 1);
    wait_until_complete(publisher);

    publisher.expect_success(&["share", "add", "radio", "--directory-names"]);
    publisher.share_file("marker.mp3", b"marker");
    wait_until(|| {
        list_files().any(|file| file["name"] == "marker.mp3" && file["state"] == "waiting")
    });
    wait_until_complete(publisher);
    let edition =
        list_files().find(|file| file["hash"] == edition["hash"]).expect("the edition is kept");
    assert_eq!(edition["state"], "released");
}

fn deposit_released_and_waiting_editions(publisher: &TestNode, custodian: &TestNode) {
    deposit_waiting_collection(publisher, custodian, Path::new("Иванов/Эфир 1.mp3"));
    publisher.expect_success(&["deposit", "release"]);
    wait_for_collection_state(publisher, "released");
    publisher.share_file("Эфир 2.mp3", b"second");
    publisher.expect_success(&CREATE_EDITION);
    wait_for_deposit(publisher, "complete", [0, 2, 2, 0]);
}

#[test]
fn hidden_names_withhold_a_superseded_collection_with_unknown_members() {
    let [mut publisher, custodian] = start_line();
    deposit_released_and_waiting_editions(&publisher, &custodian);
    publisher.stop_process();
    delete_manifest(&publisher);
    publisher.run(&[]);
    wait_for_deposit(&publisher, "complete", [0, 2, 2, 0]);
    publisher.expect_success(&["share", "add", "radio", "--no-directory-names"]);
    wait_until(|| get_status(&publisher)["own"]["released"]["file_count"] == 1);
}

#[test]
fn new_edition_after_a_restore_keeps_a_waiting_edition() {
    let [mut publisher, custodian] = start_line();
    deposit_waiting_collection(&publisher, &custodian, Path::new("Эфир 1.mp3"));
    restore_backup(&mut publisher);
    wait_for_deposit(&publisher, "complete", [0, 2, 0, 2]);
    publisher.share_file("Эфир 1.mp3", b"first");
    publisher.share_file("Эфир 2.mp3", b"second");
    publisher.expect_success(&CREATE_EDITION);
    wait_until(|| get_status(&publisher)["own"]["missing"]["file_count"] == 0);
    wait_until_complete(&publisher);
    let waiting_count = get_status(&publisher)["own"]["waiting"]["file_count"].take();
    assert_eq!(waiting_count, 4, "the waiting edition is deleted");
    publisher.stop_process();
    publisher.run(&PASSPHRASE);
    wait_for_deposit(&publisher, "complete", [0, 4, 0, 0]);
}

#[test]
fn restored_catalog_keeps_an_earlier_waiting_edition_unless_it_is_a_rollback() {
    for is_rollback in [false, true] {
        let [mut maintainer, custodian] = start_line();
        maintainer.expect_success(&["catalog", "create", "Архив", "--planned-gb", "0.1"]);
        start_deposit(&maintainer, &custodian);
        wait_for_deposit(&maintainer, "complete", [0, 0, 1, 0]);
        let mut editions = maintainer.query_json(&["catalog", "list"]);
        for (name, waiting_count) in [("Эфир 1.mp3", 4), ("Эфир 2.mp3", 8)] {
            let hash = maintainer.share_file(name, name.as_bytes());
            maintainer.expect_success(&["catalog", "add", &hash]);
            wait_for_deposit(&maintainer, "complete", [0, waiting_count, 1, 0]);
            editions.extend(maintainer.query_json(&["catalog", "list"]));
        }
        restore_backup(&mut maintainer);
        wait_for_deposit(&maintainer, "complete", [0, 8, 1, 5]);
        let source = &editions[0][if is_rollback { "hash" } else { "stable_link" }];
        maintainer.expect_success(&["catalog", "restore", source.as_str().unwrap()]);
        let has_edition = |edition: &serde_json::Value| {
            let files = maintainer.query_json(&["deposit", "files"]);
            files.iter().any(|file| file["hash"] == edition["hash"] && file["state"] == "waiting")
        };
        wait_until(|| has_edition(&maintainer.query_json(&["catalog", "list"])[0]));
        assert_eq!(has_edition(&editions[1]), !is_rollback, "is_rollback: {is_rollback}");
    }
}

#[test]
fn hidden_directory_names_withhold_a_released_edition_after_a_restore() {
    let [mut publisher, custodian, stranger] = start_line();
    publisher.share_file("Иванов/Эфир 1.mp3", b"first");
    let edition = publisher.query_json(&CREATE_EDITION).remove(0);
    start_deposit(&publisher, &custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 2, 0]);
    restore_backup(&mut publisher);
    wait_for_deposit(&publisher, "complete", [0, 0, 2, 2]);
    publisher.write_file("radio/Иванов/Эфир 1.mp3", b"first");
    publisher.expect_success(&["share", "add", "radio", "--no-directory-names"]);
    wait_until(|| get_status(&publisher)["own"]["missing"]["file_count"] != 2);
    wait_until_complete(&publisher);
    let listing = show_collection(&stranger, edition["stable_link"].as_str().unwrap());
    assert!(!listing.contains("Иванов"), "the edition shows the hidden name");
    publisher.stop_process();
    publisher.run(&PASSPHRASE);
    wait_for_deposit(&publisher, "complete", [0, 0, 1, 1]);
    publisher.expect_success(&["share", "add", "radio", "--directory-names"]);
    wait_for_collection_state(&publisher, "released");
}

#[test]
fn subdirectory_or_copy_that_is_shared_after_a_restore_withholds_no_released_edition() {
    let [mut publisher, custodian] = start_line();
    publisher.share_file("Иванов/2027/Эфир 1.mp3", b"first");
    publisher.share_file("Иванов/Эфир 2.mp3", b"second");
    publisher.expect_success(&CREATE_EDITION);
    start_deposit(&publisher, &custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 3, 0]);
    restore_backup(&mut publisher);
    wait_for_deposit(&publisher, "complete", [0, 0, 3, 3]);
    publisher.write_file("radio/Иванов/2027/Эфир 1.mp3", b"first");
    publisher.write_file("copies/Эфир 2.mp3", b"second");
    publisher.expect_success(&["share", "add", "radio/Иванов/2027"]);
    publisher.expect_success(&["share", "add", "copies", "--no-directory-names"]);
    wait_for_deposit(&publisher, "complete", [0, 0, 3, 1]);
}

#[test]
fn move_to_a_share_without_directory_names_withholds_a_waiting_collection() {
    let [publisher, custodian] = &start_line();
    deposit_waiting_collection(publisher, custodian, Path::new("Иванов/Эфир 1.mp3"));
    rename_path(publisher, "radio", "moved");
    publisher.expect_success(&["share", "add", "moved", "--no-directory-names"]);
    wait_for_collection_state(publisher, "withheld");
    wait_until_complete(publisher);
    publisher.expect_success(&["deposit", "release"]);
    wait_until(|| get_status(publisher)["own"]["waiting"]["file_count"] == 0);
    assert_eq!(get_status(publisher)["own"]["released"]["file_count"], 1);
}

#[test]
fn rename_withholds_a_waiting_collection_after_a_lost_manifest_or_a_restore() {
    for has_restore in [false, true] {
        let [mut publisher, custodian] = start_line();
        deposit_waiting_collection(&publisher, &custodian, Path::new("Иванов.mp3"));
        publisher.share_file("Эфир 2.mp3", b"second");
        publisher.expect_success(&["collection", "remove", "radio"]);
        publisher.expect_success(&CREATE_EDITION);
        wait_for_deposit(&publisher, "complete", [0, 3, 0, 0]);
        if has_restore {
            restore_backup(&mut publisher);
            publisher.share_file("Свидетель.mp3", b"first");
        } else {
            rename_path(&publisher, "radio/Иванов.mp3", "radio/Свидетель.mp3");
            publisher.expect_success(&["share", "add", "radio"]);
            wait_for_collection_state(&publisher, "withheld");
            wait_until_complete(&publisher);
            publisher.kill();
            delete_manifest(&publisher);
            publisher.run(&[]);
        }
        wait_until_complete(&publisher);
        publisher.expect_success(&["deposit", "release"]);
        wait_until(|| get_status(&publisher)["own"]["waiting"]["file_count"] == 0);
        assert_eq!(get_status(&publisher)["own"]["released"]["file_count"], 2, "{has_restore}");
    }
}

#[test]
fn subdirectory_that_is_shared_after_a_restore_withholds_no_waiting_collection() {
    let [mut publisher, custodian] = start_line();
    start_deposit(&publisher, &custodian);
    publisher.expect_success(&["deposit", "schedule"]);
    publisher.share_file("Show/Эфир 1.mp3", b"first");
    publisher.expect_success(&["collection", "create", "radio/Show", "--sign", "--title", "Серия"]);
    wait_for_deposit(&publisher, "complete", [0, 2, 0, 0]);
    restore_backup(&mut publisher);
    wait_for_deposit(&publisher, "complete", [0, 2, 0, 2]);
    publisher.write_file("radio/Show/Эфир 1.mp3", b"first");
    publisher.expect_success(&["share", "add", "radio/Show"]);
    wait_until(|| get_status(&publisher)["own"]["missing"]["file_count"] == 1);
    wait_until_complete(&publisher);
    for _ in 0..100 {
        let waiting_count = get_status(&publisher)["own"]["waiting"]["file_count"].take();
        assert_eq!(waiting_count, 2, "the collection is withheld");
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
}

#[test]
fn pending_withdrawal_survives_a_lost_manifest_and_a_backup_after_a_stop() {
    for has_backup in [false, true] {
        let [mut publisher, mut custodian, stranger] = start_line();
        deposit_series(&publisher, &custodian);
        custodian.kill();
        publisher.expect_success(&["share", "remove", "radio/Эфир личный.mp3"]);
        if has_backup {
            publisher.expect_success(&["deposit", "stop"]);
            restore_backup(&mut publisher);
        } else {
            publisher.kill();
            delete_manifest(&publisher);
            publisher.run(&[]);
        }
        custodian.run(&[]);
        stranger.wait_for_friends();
        if has_backup {
            let get_names =
                || get_status(&publisher)["former_custodians_with_unknown_files"].take();
            wait_until(|| get_names() == json!(["next"]));
            assert_eq!(search_names(&stranger), [""; 0]);
        } else {
            wait_until(|| search_names(&stranger) == ["Эфир 1.mp3"]);
        }
    }
}

#[test]
fn pinned_file_is_withheld_if_its_share_hides_its_directory_names() {
    let [publisher, custodian, stranger] = &start_line();
    let hash = publisher.share_file("Петров/Эфир 1.mp3", b"first");
    publisher.share_file("Эфир 2.mp3", b"second");
    start_deposit(publisher, custodian);
    wait_for_deposit(publisher, "complete", [0, 0, 2, 0]);
    publisher.expect_success(&["deposit", "pin", &hash]);
    fs::remove_file(publisher.resolve_path("radio/Петров/Эфир 1.mp3")).unwrap();
    wait_for_deposit(publisher, "complete", [0, 0, 2, 1]);
    assert_eq!(stranger.query_json(&["search", "Петров"]).len(), 1);
    publisher.expect_success(&["share", "add", "radio", "--no-directory-names"]);
    let search = || stranger.build_command(&["search", "Петров"]).output().unwrap().stdout;
    wait_until(|| search().is_empty());
    assert_eq!(search_names(stranger), ["Эфир 2.mp3"]);
}

#[test]
fn deletion_of_a_shared_download_leaves_its_deposited_copy() {
    let [publisher, custodian] = &start_line();
    deposit_series(publisher, custodian);
    fs::remove_file(publisher.resolve_path("radio/Эфир 1.mp3")).unwrap();
    wait_for_deposit(publisher, "complete", [0, 0, 2, 1]);
    let hash = blake3::hash(b"first").to_string();
    publisher.expect_success(&["deposit", "pin", &hash]);
    wait_until_complete(publisher);
    publisher.expect_success(&["get", &hash, "--output", "1.mp3"]);
    publisher.expect_success(&["deposit", "unpin", &hash]);
    publisher.expect_success(&["share", "add", "1.mp3"]);
    wait_for_deposit(publisher, "complete", [0, 0, 3, 0]);
    let id = publisher.query_json(&["download", "list"])[0]["id"].to_string();
    publisher.expect_success(&["download", "delete", &id]);
    wait_for_deposit(publisher, "complete", [0, 0, 2, 1]);
}

#[test]
fn name_of_a_missing_file_can_be_reused_after_a_restart() {
    let [mut publisher, custodian] = start_line();
    deposit_series(&publisher, &custodian);
    fs::remove_file(publisher.resolve_path("radio/Эфир 1.mp3")).unwrap();
    wait_for_deposit(&publisher, "complete", [0, 0, 2, 1]);
    publisher.stop_process();
    publisher.write_file("radio/Эфир 1.mp3", b"another");
    publisher.run(&[]);
    publisher.expect_success(&["share", "add", "radio"]);
    wait_for_deposit(&publisher, "complete", [0, 1, 2, 1]);
    assert_eq!(count_stored_files(&custodian), 4);
}

#[test]
fn stop_right_after_a_deletion_deletes_no_only_copy() {
    let [publisher, custodian] = &start_line();
    deposit_series(publisher, custodian);
    fs::remove_file(publisher.resolve_path("radio/Эфир 1.mp3")).unwrap();
    let output = publisher.build_command(&["deposit", "stop"]).output().unwrap();
    assert!(String::from_utf8(output.stderr).unwrap().contains("missing from your library"));
    assert_eq!((output.status.success(), count_stored_files(custodian)), (false, 3));
}

#[test]
fn waiting_file_that_is_a_share_is_withheld_if_it_is_deleted() {
    let [publisher, custodian] = &start_line();
    start_deposit(publisher, custodian);
    publisher.expect_success(&["deposit", "schedule"]);
    publisher.share_file("Эфир 1.mp3", b"first");
    publisher.write_file("single.mp3", b"second");
    publisher.expect_success(&["share", "add", "single.mp3"]);
    wait_for_deposit(publisher, "complete", [0, 2, 0, 0]);
    fs::remove_file(publisher.resolve_path("single.mp3")).unwrap();

    wait_for_deposit(publisher, "complete", [0, 1, 0, 1]);
}

#[test]
fn catalog_waits_for_a_recording_that_exceeds_the_quota() {
    let [maintainer, custodian] = &start_line();
    maintainer.expect_success(&["catalog", "create", "Архив", "--planned-gb", "0.1"]);
    start_deposit(maintainer, custodian);
    wait_for_deposit(maintainer, "complete", [0, 0, 1, 0]);
    let list_released_hashes = || {
        let files = maintainer.query_json(&["deposit", "files"]);
        let released_files = files.iter().filter(|file| file["state"] == "released");
        Vec::from_iter(released_files.map(|file| file["hash"].clone()))
    };
    let old_hashes = list_released_hashes();
    custodian.expect_success(&["deposit", "accept", "previous", "--quota-gb", "0.001"]);
    let hash = maintainer.share_file("Эфир 1.mp3", &generate_content(2_000_000));
    maintainer.expect_success(&["catalog", "add", &hash]);
    // This file follows the catalog in the queue, so its release shows that the request has ended.
    let marker_hash = json!(maintainer.share_file("marker.mp3", b"marker"));
    maintainer.expect_success(&["deposit", "release"]);
    wait_until(|| list_released_hashes().contains(&marker_hash));
    let mut hashes = list_released_hashes();
    assert!(!hashes.contains(&json!(hash)));
    hashes.retain(|hash| *hash != marker_hash);
    assert_eq!(hashes, old_hashes, "the catalog is released first");
    custodian.expect_success(&["deposit", "accept", "previous", "--quota-gb", "1"]);
    wait_for_deposit(maintainer, "complete", [0, 0, 5, 0]);
}

#[test]
fn new_custodian_offers_a_catalog_whose_successor_waits() {
    let [successor, maintainer, custodian] = &mut start_line();
    maintainer.expect_success(&["catalog", "create", "Архив", "--planned-gb", "0.1"]);
    start_deposit(maintainer, custodian);
    wait_for_deposit(maintainer, "complete", [0, 0, 1, 0]);
    maintainer.expect_success(&["catalog", "add", &maintainer.share_file("Эфир 1.mp3", b"first")]);
    maintainer.expect_success(&["deposit", "release"]);
    wait_for_deposit(maintainer, "complete", [0, 0, 4, 0]);
    maintainer.expect_success(&["catalog", "add", &maintainer.share_file("Эфир 2.mp3", b"second")]);
    wait_for_deposit(maintainer, "complete", [0, 4, 4, 0]);
    maintainer.stop_process();
    maintainer.run(&[]);
    maintainer.wait_for_friends();
    wait_for_deposit(maintainer, "complete", [0, 4, 4, 0]);
    successor.expect_success(&["mirror", "quota", "1"]);
    maintainer.expect_success(&["deposit", "request", "previous"]);
    wait_until(|| get_status(successor)["requests"] == json!(["next"]));
    successor.expect_success(&["deposit", "accept", "next", "--quota-gb", "1"]);
    wait_until_complete(maintainer);
    let released_count = get_status(maintainer)["own"]["released"]["file_count"].take();
    assert_eq!(released_count, 4);

    // The release of the successor deletes the old shard and root at the maintainer too.
    let count_shards = || count_files_below(&maintainer.resolve_path("data/catalogs"));
    let old_count = count_shards();
    maintainer.expect_success(&["deposit", "release"]);
    wait_for_deposit(maintainer, "complete", [0, 0, 5, 0]);
    wait_until(|| count_shards() == old_count - 2);
}

#[test]
fn emptied_custodian_gets_an_edition_from_before_a_restore() {
    let [mut publisher, mut custodian] = start_line();
    deposit_series(&publisher, &custodian);
    restore_backup(&mut publisher);
    wait_for_deposit(&publisher, "complete", [0, 0, 3, 3]);
    publisher.share_file("Эфир 1.mp3", b"first");
    publisher.share_file("Эфир личный.mp3", b"memo");
    publisher.share_file("Эфир 2.mp3", b"second");
    publisher.expect_success(&CREATE_EDITION);
    wait_for_deposit(&publisher, "complete", [0, 2, 3, 0]);
    replace_deposit_disk(&publisher, &mut custodian);
    wait_for_deposit(&publisher, "complete", [0, 2, 3, 0]);
    assert_eq!(count_stored_files(&custodian), 5);
    publisher.expect_success(&["deposit", "release"]);
    wait_for_deposit(&publisher, "complete", [0, 0, 4, 0]);
}

#[test]
fn new_custodian_gets_a_released_catalog_that_only_the_former_one_had() {
    let [successor, maintainer, custodian] = &mut start_line();
    maintainer.expect_success(&["catalog", "create", "Архив", "--planned-gb", "0.1"]);
    start_deposit(maintainer, custodian);
    wait_for_deposit(maintainer, "complete", [0, 0, 1, 0]);
    let edition = maintainer.query_json(&["catalog", "list"]).remove(0);
    maintainer.expect_success(&["catalog", "add", &maintainer.share_file("Эфир 1.mp3", b"first")]);
    wait_for_deposit(maintainer, "complete", [0, 4, 1, 0]);
    maintainer.stop_process();
    delete_manifest(maintainer);
    maintainer.run(&[]);
    maintainer.wait_for_friends();
    wait_for_deposit(maintainer, "complete", [0, 4, 1, 0]);
    successor.expect_success(&["mirror", "quota", "1"]);
    maintainer.expect_success(&["deposit", "request", "previous"]);
    wait_until(|| get_status(successor)["requests"] == json!(["next"]));
    successor.expect_success(&["deposit", "accept", "next", "--quota-gb", "1"]);
    wait_for_deposit(maintainer, "complete", [0, 4, 1, 0]);
    let files = maintainer.query_json(&["deposit", "files"]);
    let released = files.iter().find(|file| file["state"] == "released").unwrap();
    assert_eq!(released["hash"], edition["hash"]);
}

/// Releases an edition with two episodes in one directory.
fn deposit_directory(publisher: &TestNode, custodian: &TestNode) {
    publisher.share_file("Иванов/Эфир 1.mp3", b"first");
    publisher.share_file("Иванов/Эфир 2.mp3", b"second");
    publisher.expect_success(&CREATE_EDITION);
    start_deposit(publisher, custodian);
    wait_for_deposit(publisher, "complete", [0, 0, 3, 0]);
}

/// Restores the publisher of [`deposit_directory`], which shares episode 1 in the hidden `directory`.
fn restore_with_hidden_directory(directory: &str) -> [TestNode; 2] {
    let [mut publisher, custodian] = start_line();
    deposit_directory(&publisher, &custodian);
    restore_backup(&mut publisher);
    wait_for_deposit(&publisher, "complete", [0, 0, 3, 3]);
    publisher.write_file(&format!("radio/{directory}/Эфир 1.mp3"), b"first");
    publisher.expect_success(&["share", "add", "radio", "--no-directory-names"]);
    [publisher, custodian]
}

#[test]
fn renamed_and_hidden_directory_withholds_a_released_edition_after_a_restore() {
    let [publisher, _custodian] = &restore_with_hidden_directory("guest");
    wait_for_collection_state(publisher, "withheld");
}

#[test]
fn restored_edition_with_a_missing_member_returns_with_its_directory_names() {
    let [publisher, _custodian] = &restore_with_hidden_directory("Иванов");
    wait_for_collection_state(publisher, "withheld");
    publisher.expect_success(&["share", "add", "radio", "--directory-names"]);
    wait_for_collection_state(publisher, "released");
}

#[test]
fn edition_that_is_withheld_at_a_restore_returns_with_its_directory_names() {
    let [mut publisher, custodian] = start_line();
    deposit_directory(&publisher, &custodian);
    publisher.expect_success(&["share", "add", "radio", "--no-directory-names"]);
    wait_for_collection_state(&publisher, "withheld");
    restore_backup(&mut publisher);
    publisher.share_file("Иванов/Эфир 1.mp3", b"first");
    publisher.share_file("Иванов/Эфир 2.mp3", b"second");
    publisher.expect_success(&["share", "add", "radio", "--directory-names"]);
    wait_until_complete(&publisher);
    let released_count = get_status(&publisher)["own"]["released"]["file_count"].take();
    assert_eq!(released_count, 3, "the edition stays withheld");
}

#[test]
fn emptied_custodian_gets_a_superseded_catalog_from_before_a_lost_manifest() {
    let [maintainer, custodian] = &mut start_line();
    maintainer.expect_success(&["catalog", "create", "Архив", "--planned-gb", "0.1"]);
    maintainer.expect_success(&["catalog", "add", &maintainer.share_file("Эфир 1.mp3", b"first")]);
    start_deposit(maintainer, custodian);
    wait_for_deposit(maintainer, "complete", [0, 0, 4, 0]);
    maintainer.expect_success(&["catalog", "add", &maintainer.share_file("Эфир 2.mp3", b"second")]);
    wait_for_deposit(maintainer, "complete", [0, 4, 4, 0]);
    maintainer.stop_process();
    delete_manifest(maintainer);
    maintainer.run(&[]);
    maintainer.wait_for_friends();
    wait_for_deposit(maintainer, "complete", [0, 4, 4, 0]);
    replace_deposit_disk(maintainer, custodian);
    wait_until_complete(maintainer);
    assert_eq!(count_stored_files(custodian), 8, "the released catalog is lost");
    wait_for_deposit(maintainer, "complete", [0, 4, 4, 0]);
}
