//! A withdrawal keeps a stable link online, although the publisher's disk lacks its editions.

use crate::backup::{PASSPHRASE, export_to_new_home, import_and_run};
use crate::deposit_commands::get_file_state;
use crate::deposit_withdrawals::{
    CREATE_EDITION, count_stored_files, deposit_series, restore_backup, show_collection,
    wait_until_complete,
};
use crate::deposits::{get_status, search_names, start_deposit, wait_for_deposit};
use crate::harness::{TestNode, start_line, wait_until};

const PRIVATE_NAME: &str = "Эфир личный.mp3";
const WITHDRAW: [&str; 3] = ["share", "remove", "radio/Эфир личный.mp3"];

/// Waits until `link` opens an edition with exactly `expected_names`.
#[track_caller]
fn wait_for_listing(stranger: &TestNode, link: &str, expected_names: &[&str]) {
    wait_until(|| {
        let listing = show_collection(stranger, link);
        ["Эфир 1.mp3", "Эфир 2.mp3", "Эфир 3.mp3", PRIVATE_NAME]
            .iter()
            .all(|name| listing.contains(name) == expected_names.contains(name))
    });
}

fn share_series(publisher: &TestNode) {
    publisher.share_file("Эфир 1.mp3", b"first");
    publisher.share_file(PRIVATE_NAME, b"memo");
}

#[test]
fn withdrawal_after_a_restore_keeps_the_link_online() {
    let [mut publisher, custodian, stranger] = start_line();
    let link = deposit_series(&publisher, &custodian);
    restore_backup(&mut publisher);
    wait_for_deposit(&publisher, "complete", [0, 0, 3, 3]);
    share_series(&publisher);
    publisher.expect_success(&WITHDRAW);
    wait_for_deposit(&publisher, "complete", [0, 0, 2, 0]);
    wait_for_listing(&stranger, &link, &["Эфир 1.mp3"]);
    assert_eq!(count_stored_files(&custodian), 2);
}

#[test]
fn offline_withdrawal_after_a_restore_keeps_the_order_of_the_editions() {
    let [mut publisher, mut custodian, stranger] = start_line();
    let link = deposit_series(&publisher, &custodian);
    custodian.kill();
    restore_backup(&mut publisher);
    share_series(&publisher);
    publisher.share_file("Эфир 2.mp3", b"second");
    publisher.expect_success(&CREATE_EDITION);
    publisher.expect_success(&WITHDRAW);
    publisher.kill();
    publisher.run(&PASSPHRASE);
    custodian.run(&[]);
    wait_for_deposit(&publisher, "complete", [0, 2, 2, 0]);
    wait_for_listing(&stranger, &link, &["Эфир 1.mp3"]);
    publisher.expect_success(&["deposit", "release"]);
    wait_for_deposit(&publisher, "complete", [0, 0, 3, 0]);
    wait_for_listing(&stranger, &link, &["Эфир 1.mp3", "Эфир 2.mp3"]);
}

#[test]
fn backup_has_the_replacement_edition_of_a_pending_withdrawal() {
    let [mut publisher, mut custodian, stranger] = start_line();
    let link = deposit_series(&publisher, &custodian);
    custodian.kill();
    publisher.expect_success(&WITHDRAW);
    restore_backup(&mut publisher);
    custodian.run(&[]);
    wait_for_deposit(&publisher, "complete", [0, 0, 2, 1]);
    wait_for_listing(&stranger, &link, &["Эфир 1.mp3"]);
}

#[test]
fn withdrawals_of_former_paths_revise_a_collection_without_a_share() {
    let [mut publisher, custodian, stranger] = start_line();
    publisher.share_file("Эфир 2.mp3", b"second");
    share_series(&publisher);
    let link = publisher.query_json(&CREATE_EDITION)[0]["stable_link"].as_str().unwrap().to_owned();
    start_deposit(&publisher, &custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 4, 0]);
    let root = publisher.resolve_path("radio");
    restore_backup(&mut publisher);
    wait_for_deposit(&publisher, "complete", [0, 0, 4, 4]);
    let withdraw_path = |name: &str| {
        publisher.expect_success(&["share", "remove", root.join(name).to_str().unwrap()]);
    };
    withdraw_path(PRIVATE_NAME);
    wait_for_deposit(&publisher, "complete", [0, 0, 3, 3]);
    withdraw_path("Эфир 2.mp3");
    wait_for_deposit(&publisher, "complete", [0, 0, 2, 3]);
    wait_for_listing(&stranger, &link, &["Эфир 1.mp3"]);
    withdraw_path("");
    wait_for_deposit(&publisher, "complete", [0, 0, 0, 3]);
}

#[test]
fn withdrawal_after_a_restore_publishes_no_hidden_directory_name() {
    let [mut publisher, custodian, stranger] = start_line();
    let share_files = |publisher: &TestNode| {
        publisher.share_file("Иванов/Эфир 1.mp3", b"first");
        publisher.share_file(PRIVATE_NAME, b"memo");
    };
    share_files(&publisher);
    let link = publisher.query_json(&CREATE_EDITION)[0]["stable_link"].as_str().unwrap().to_owned();
    start_deposit(&publisher, &custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 3, 0]);
    restore_backup(&mut publisher);
    share_files(&publisher);
    publisher.expect_success(&["share", "add", "radio", "--no-directory-names"]);
    wait_until_complete(&publisher);
    publisher.expect_success(&WITHDRAW);
    wait_until(|| publisher.query_json(&["collection", "list"]).len() == 1);
    wait_until_complete(&publisher);
    assert_eq!(search_names(&stranger), ["Эфир 1.mp3"]);
    assert_eq!(show_collection(&stranger, &link), "");
}

/// Runs `change`, and then stops `publisher` and returns its data directory to the state before.
#[cfg(unix)]
fn undo_on_disk(publisher: &mut TestNode, change: impl FnOnce(&TestNode)) {
    let [data_path, image_path] = ["data", "image"].map(|name| publisher.resolve_path(name));
    publisher.stop_process();
    let mut copy_command = std::process::Command::new("cp");
    assert!(copy_command.arg("-a").args([&data_path, &image_path]).status().unwrap().success());
    publisher.run(&[]);
    change(publisher);
    publisher.stop_process();
    std::fs::remove_dir_all(&data_path).unwrap();
    std::fs::rename(&image_path, &data_path).unwrap();
}

#[cfg(unix)]
fn release_second_episode(publisher: &TestNode) {
    publisher.share_file("Эфир 2.mp3", b"second");
    publisher.expect_success(&CREATE_EDITION);
    wait_until_complete(publisher);
    publisher.expect_success(&["deposit", "release"]);
    wait_for_deposit(publisher, "complete", [0, 0, 4, 0]);
}

#[cfg(unix)]
#[test]
fn withdrawal_on_an_old_disk_image_keeps_later_episodes_listed() {
    let [mut publisher, custodian, stranger] = start_line();
    let link = deposit_series(&publisher, &custodian);
    undo_on_disk(&mut publisher, release_second_episode);
    publisher.run(&[]);
    wait_until_complete(&publisher);
    publisher.expect_success(&WITHDRAW);
    wait_for_deposit(&publisher, "complete", [0, 0, 3, 1]);
    wait_for_listing(&stranger, &link, &["Эфир 1.mp3", "Эфир 2.mp3"]);
    assert_eq!(count_stored_files(&custodian), 3);
}

/// Releases a correction of the first episode of [`deposit_series`].
fn release_correction(publisher: &TestNode) {
    publisher.share_file("Эфир 1.mp3", b"cut");
    wait_until_complete(publisher);
    publisher.expect_success(&["deposit", "release"]);
    wait_until(|| get_file_state(publisher, &blake3::hash(b"cut").to_string()) == "released");
    wait_until_complete(publisher);
}

/// Asserts that only the correction is served, until a command names the original.
fn assert_correction_holds(publisher: &TestNode, stranger: &TestNode) {
    let [original, correction] = [&b"first"[..], b"cut"].map(|it| blake3::hash(it).to_string());
    wait_until(|| publisher.expect_success(&["deposit", "files"]).contains(&correction));
    publisher.expect_success(&["share", "add", "radio"]);
    wait_until_complete(publisher);
    let results = stranger.expect_success(&["search", "эфир", "--json"]);
    assert!(results.contains(&correction), "{results}");
    assert!(!results.contains(&original), "the uncut version is served: {results}");
    publisher.expect_success(&["share", "add", "radio/Эфир 1.mp3"]);
    wait_until(|| get_file_state(publisher, &original) == "released");
}

#[cfg(unix)]
#[test]
fn old_disk_image_does_not_undo_a_correction() {
    let [mut publisher, custodian, stranger] = start_line();
    deposit_series(&publisher, &custodian);
    undo_on_disk(&mut publisher, release_correction);
    publisher.write_file("radio/Эфир 1.mp3", b"first");
    publisher.run(&[]);
    assert_correction_holds(&publisher, &stranger);
}

#[test]
fn old_copy_that_is_shared_before_the_custodian_connects_does_not_undo_a_correction() {
    let [mut publisher, custodian, stranger] = start_line();
    deposit_series(&publisher, &custodian);
    let mut restored = export_to_new_home(&publisher);
    release_correction(&publisher);
    publisher.kill();
    import_and_run(&mut restored);
    share_series(&restored);
    restored.expect_success(&["friend", "restore", "--direct", "next"]);
    assert_correction_holds(&restored, &stranger);
}

#[test]
fn backup_with_a_missing_original_does_not_undo_a_correction() {
    let [mut publisher, custodian, stranger] = start_line();
    deposit_series(&publisher, &custodian);
    let original = blake3::hash(b"first").to_string();
    std::fs::remove_file(publisher.resolve_path("radio/Эфир 1.mp3")).unwrap();
    publisher.expect_success(&["share", "add", "radio"]);
    wait_until(|| get_file_state(&publisher, &original) == "withheld");
    let mut restored = export_to_new_home(&publisher);
    release_correction(&publisher);
    publisher.kill();
    import_and_run(&mut restored);
    restored.expect_success(&["friend", "restore", "--direct", "next"]);
    restored.write_file("radio/Эфир 1.mp3", b"first");
    assert_correction_holds(&restored, &stranger);
}

#[test]
#[should_panic(expected = "the uncut version is served")]
fn known_issue_restore_undoes_a_correction_that_was_renamed() {
    let [mut publisher, custodian, stranger] = start_line();
    deposit_series(&publisher, &custodian);
    let mut restored = export_to_new_home(&publisher);
    release_correction(&publisher);
    let [old_path, new_path] =
        ["radio/Эфир 1.mp3", "radio/Эфир 01.mp3"].map(|path| publisher.resolve_path(path));
    std::fs::rename(old_path, new_path).unwrap();
    publisher.expect_success(&["share", "add", "radio"]);
    wait_until(|| publisher.expect_success(&["deposit", "files"]).contains("Эфир 01.mp3"));
    wait_until_complete(&publisher);
    publisher.expect_success(&["deposit", "release"]);
    wait_until_complete(&publisher);
    publisher.kill();
    import_and_run(&mut restored);
    restored.expect_success(&["friend", "restore", "--direct", "next"]);
    restored.write_file("radio/Эфир 1.mp3", b"first");
    assert_correction_holds(&restored, &stranger);
}

#[cfg(unix)]
#[test]
fn offline_withdrawal_on_an_old_disk_image_keeps_released_and_waiting_editions() {
    let [mut publisher, mut custodian, stranger] = start_line();
    let link = deposit_series(&publisher, &custodian);
    undo_on_disk(&mut publisher, |publisher| {
        release_second_episode(publisher);
        publisher.share_file("Эфир 3.mp3", b"third");
        publisher.expect_success(&CREATE_EDITION);
        wait_for_deposit(publisher, "complete", [0, 2, 4, 0]);
    });
    custodian.kill();
    publisher.run(&[]);
    publisher.expect_success(&WITHDRAW);
    custodian.run(&[]);
    wait_for_deposit(&publisher, "complete", [0, 2, 3, 2]);
    wait_for_listing(&stranger, &link, &["Эфир 1.mp3", "Эфир 2.mp3"]);
    publisher.expect_success(&["deposit", "release"]);
    wait_for_deposit(&publisher, "complete", [0, 0, 4, 2]);
    wait_for_listing(&stranger, &link, &["Эфир 1.mp3", "Эфир 2.mp3", "Эфир 3.mp3"]);
}

#[cfg(unix)]
#[test]
fn old_disk_image_does_not_outrank_an_edition_that_lacks_the_withdrawn_file() {
    let [mut publisher, mut custodian, stranger] = start_line();
    let link = deposit_series(&publisher, &custodian);
    undo_on_disk(&mut publisher, |publisher| {
        release_second_episode(publisher);
        publisher.expect_success(&WITHDRAW);
        wait_for_deposit(publisher, "complete", [0, 0, 3, 0]);
    });
    custodian.kill();
    publisher.run(&[]);
    // Each of these takes a serial, so the image's last one is not below the custodian's.
    for name in ["a", "b", "c"] {
        publisher.share_file(&format!("{name}/{name}.mp3"), name.as_bytes());
        publisher.expect_success(&["collection", "create", &format!("radio/{name}"), "--sign"]);
    }
    publisher.expect_success(&WITHDRAW);
    custodian.run(&[]);
    wait_for_deposit(&publisher, "complete", [0, 6, 3, 0]);
    wait_for_listing(&stranger, &link, &["Эфир 1.mp3", "Эфир 2.mp3"]);
}

#[cfg(unix)]
#[test]
fn old_disk_image_does_not_undo_a_withdrawal_whose_copy_was_kept() {
    let [mut publisher, custodian, stranger] = start_line();
    let link = deposit_series(&publisher, &custodian);
    undo_on_disk(&mut publisher, |publisher| {
        std::fs::remove_file(publisher.resolve_path(WITHDRAW[2])).unwrap();
        publisher.expect_success(&WITHDRAW);
        wait_for_deposit(publisher, "complete", [0, 0, 2, 1]);
    });
    publisher.write_file(WITHDRAW[2], b"memo");
    publisher.run(&[]);
    publisher.share_file("marker.mp3", b"marker");
    wait_until_complete(&publisher);
    assert_eq!(search_names(&stranger), ["Эфир 1.mp3"]);
    wait_for_listing(&stranger, &link, &["Эфир 1.mp3"]);

    // The repeated withdrawal has found an intact file and deleted the copy, so it needs a release.
    publisher.expect_success(&["share", "add", WITHDRAW[2]]);
    wait_for_deposit(&publisher, "complete", [0, 2, 2, 0]);
    publisher.expect_success(&["deposit", "release"]);
    wait_for_deposit(&publisher, "complete", [0, 0, 4, 0]);
}

#[cfg(unix)]
#[test]
fn offline_removal_of_a_collection_on_an_old_disk_image_deletes_its_later_edition() {
    let [mut publisher, mut custodian] = start_line();
    deposit_series(&publisher, &custodian);
    undo_on_disk(&mut publisher, release_second_episode);
    custodian.kill();
    publisher.run(&[]);
    publisher.expect_success(&["collection", "remove", "radio"]);
    publisher.kill();
    publisher.run(&[]);
    custodian.run(&[]);
    wait_for_deposit(&publisher, "complete", [0, 0, 3, 1]);
    assert_eq!(count_stored_files(&custodian), 3);

    publisher.expect_success(&CREATE_EDITION);
    wait_for_deposit(&publisher, "complete", [0, 1, 3, 0]);
}

#[cfg(unix)]
#[test]
fn old_disk_image_does_not_restore_a_removed_collection() {
    let [mut publisher, custodian] = start_line();
    deposit_series(&publisher, &custodian);
    undo_on_disk(&mut publisher, |publisher| {
        release_second_episode(publisher);
        publisher.expect_success(&["collection", "remove", "radio"]);
        publisher.expect_success(&WITHDRAW);
        wait_for_deposit(publisher, "complete", [0, 0, 2, 0]);
    });
    publisher.run(&[]);
    wait_until(|| publisher.query_json(&["collection", "list"]).is_empty());
    wait_for_deposit(&publisher, "complete", [0, 0, 2, 1]);
    assert_eq!(count_stored_files(&custodian), 2);

    publisher.expect_success(&CREATE_EDITION);
    wait_for_deposit(&publisher, "complete", [0, 1, 2, 0]);
}

#[cfg(unix)]
#[test]
fn old_disk_image_does_not_replace_a_collection_by_its_removed_title() {
    let [mut publisher, custodian, stranger] = start_line();
    deposit_series(&publisher, &custodian);
    let mut link = String::new();
    undo_on_disk(&mut publisher, |publisher| {
        release_second_episode(publisher);
        publisher.expect_success(&["collection", "remove", "radio"]);
        let command = ["collection", "create", "radio", "--sign", "--title", "Другое"];
        link = publisher.query_json(&command)[0]["stable_link"].as_str().unwrap().to_owned();
        wait_for_deposit(publisher, "complete", [0, 1, 3, 0]);
        publisher.expect_success(&["deposit", "release"]);
        wait_for_deposit(publisher, "complete", [0, 0, 4, 0]);
    });
    publisher.run(&[]);
    wait_until(|| publisher.query_json(&["collection", "list"]).is_empty());
    wait_for_deposit(&publisher, "complete", [0, 0, 4, 2]);
    wait_for_listing(&stranger, &link, &["Эфир 1.mp3", "Эфир 2.mp3", PRIVATE_NAME]);
}

#[test]
fn removal_after_a_restore_reaches_a_collection_that_only_the_custodian_has() {
    let [mut publisher, mut custodian] = start_line();
    deposit_series(&publisher, &custodian);
    let root = publisher.resolve_path("radio");
    let command = ["collection", "remove", root.to_str().unwrap()];
    custodian.kill();
    restore_backup(&mut publisher);
    publisher.expect_failure(&command, "may still serve");
    publisher.expect_failure(&["share", "remove", "later.mp3"], "may still serve");
    custodian.run(&[]);
    wait_for_deposit(&publisher, "complete", [0, 0, 3, 3]);
    publisher.expect_success(&command);
    wait_for_deposit(&publisher, "complete", [0, 0, 2, 2]);
    assert_eq!(count_stored_files(&custodian), 2);
    publisher.expect_failure(&command, "has no collection");
}

#[test]
fn withdrawal_of_a_former_path_outlasts_sharing_its_directory_again() {
    for is_moved in [false, true] {
        let [mut publisher, custodian, stranger] = start_line();
        deposit_series(&publisher, &custodian);
        let mut root = publisher.resolve_path("radio");
        let private_path = root.join(PRIVATE_NAME);
        restore_backup(&mut publisher);
        if is_moved {
            root = publisher.resolve_path("radio");
        }
        std::fs::create_dir_all(&root).unwrap();
        std::fs::write(root.join("Эфир 1.mp3"), b"first").unwrap();
        std::fs::write(root.join(PRIVATE_NAME), b"memo").unwrap();
        wait_for_deposit(&publisher, "complete", [0, 0, 3, 3]);
        publisher.expect_success(&["share", "remove", private_path.to_str().unwrap()]);
        publisher.expect_success(&["share", "add", root.to_str().unwrap()]);
        let offered_count = publisher.query_json(&["share", "files"]).len();
        wait_until_complete(&publisher);
        let names = search_names(&stranger);
        if !is_moved {
            std::fs::remove_dir_all(root.parent().unwrap()).unwrap();
        }
        assert_eq!(offered_count, 1, "is_moved: {is_moved}");
        assert!(!names.iter().any(|name| name == PRIVATE_NAME), "is_moved: {is_moved}");
    }
}

#[cfg(unix)]
#[test]
fn old_disk_image_does_not_release_a_recreated_collection_early() {
    for has_later_edition in [false, true] {
        let [mut publisher, custodian, stranger] = start_line();
        let link = deposit_series(&publisher, &custodian);
        let recording_count = 1 + u64::from(has_later_edition);
        undo_on_disk(&mut publisher, |publisher| {
            if has_later_edition {
                release_second_episode(publisher);
            }
            publisher.expect_success(&["collection", "remove", "radio"]);
            publisher.expect_success(&WITHDRAW);
            wait_for_deposit(publisher, "complete", [0, 0, recording_count, 0]);
            publisher.expect_success(&CREATE_EDITION);
            wait_for_deposit(publisher, "complete", [0, 1, recording_count, 0]);
        });
        publisher.run(&[]);
        wait_until(|| publisher.query_json(&["share", "files"]).len() == 1);
        wait_until_complete(&publisher);
        let own = get_status(&publisher)["own"].take();
        assert_eq!(own["released"]["file_count"], recording_count, "the link has returned: {own}");
        publisher.expect_success(&["deposit", "release"]);
        let names = ["Эфир 1.mp3", "Эфир 2.mp3"];
        wait_for_listing(&stranger, &link, &names[..recording_count as usize]);
    }
}
