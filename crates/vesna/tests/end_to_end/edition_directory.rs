//! A signed collection whose directory the user has deleted or renamed.

use std::fs;
use std::process::Command;

use crate::download_identity::{read_directory, to_map};
use crate::downloads::list_downloads;
use crate::edition_files::{
    DIRECTORY, FIRST_EDITION, assert_directory, fetch_first_edition, find_id, get_stable_link,
    publish_edition,
};
use crate::harness::{TestNode, start_line, wait_until};

/// Renames `old_path` to `new_path`, both in the download directory, and lets `node` notice it.
fn move_path(node: &TestNode, old_path: &str, new_path: &str) {
    let output_directory = node.resolve_path("data/downloads");
    let new_path = output_directory.join(new_path);
    fs::create_dir_all(new_path.parent().unwrap()).unwrap();
    fs::rename(output_directory.join(old_path), new_path).unwrap();
    list_downloads(node);
}

/// Unlinks the episode `name`, and restarts `node` once it has noticed that.
fn unlink_and_restart(node: &mut TestNode, name: &str) {
    fs::remove_file(node.resolve_path(DIRECTORY).join(name)).unwrap();
    wait_until(|| list_downloads(node).iter().any(|row| row["presence"] == "gone"));
    node.stop_process();
    node.run(&[]);
    node.wait_for_friends();
}

#[test]
fn deleted_directory_is_fetched_again() {
    for (is_stopped, file_count) in [(false, 2), (true, 3)] {
        let [mut listener, publisher] = fetch_first_edition(&FIRST_EDITION[..2]);
        if is_stopped {
            listener.stop_process();
        }
        fs::remove_dir_all(listener.resolve_path(DIRECTORY)).unwrap();
        if is_stopped {
            publish_edition(&publisher, FIRST_EDITION);
            listener.run(&[]);
            listener.wait_for_friends();
        }
        listener.expect_success(&["get", &get_stable_link(&publisher), "--wait"]);
        assert_directory(&listener, &FIRST_EDITION[..file_count]);
    }
}

#[test]
fn deleted_download_directory_blocks_no_edition() {
    let [listener, publisher] = &fetch_first_edition(FIRST_EDITION);
    fs::remove_dir_all(listener.resolve_path("data/downloads")).unwrap();
    let files = [("renamed.mp3", "take 2"), ("03.mp3", "take 3"), ("04.mp3", "take 4")];
    listener.expect_success(&["get", &publish_edition(publisher, &files), "--all"]);
    assert_directory(listener, &files);
}

#[test]
fn renamed_directory_is_printed_served_and_updated() {
    let [mut listener, publisher] = fetch_first_edition(&FIRST_EDITION[..2]);
    let directory = listener.resolve_path("data/downloads/Evening");
    fs::rename(listener.resolve_path(DIRECTORY), &directory).unwrap();
    let output = listener.expect_success(&["get", &get_stable_link(&publisher)]);
    assert!(output.trim_end().ends_with("Evening"), "{output}");
    listener.expect_success(&["share", "add", "data/downloads/Evening"]);
    wait_until(|| listener.query_json(&["collection", "list"]).len() == 1);
    listener.kill();
    listener.run(&[]);
    listener.expect_success(&["get", &publish_edition(&publisher, FIRST_EDITION), "--wait"]);
    assert_eq!(read_directory(directory), to_map(FIRST_EDITION));
    assert!(!listener.resolve_path(DIRECTORY).exists());
}

#[test]
fn own_directory_that_has_received_all_episodes_gets_no_edition() {
    let [listener, publisher] = &fetch_first_edition(&FIRST_EDITION[..1]);
    listener.write_file("data/downloads/Music/own.mp3", b"own");
    let directory = listener.resolve_path(DIRECTORY);
    fs::rename(directory.join("01.mp3"), directory.with_file_name("Music").join("01.mp3")).unwrap();
    fs::remove_dir(directory).unwrap();
    listener.expect_success(&["get", &publish_edition(publisher, FIRST_EDITION)]);
    assert_directory(listener, &FIRST_EDITION[1..]);
}

/// Fetches one episode and then an edition that drops it, and returns the printed directory.
fn retract_only_episode(listener: &TestNode, publisher: &TestNode) -> String {
    let link = publish_edition(publisher, FIRST_EDITION);
    listener.expect_success(&["get", &link, "-o", "usb/", "--only", "01.mp3"]);
    let link = publish_edition(publisher, &FIRST_EDITION[1..]);
    listener.expect_success(&["get", &link, "-o", "usb/"]).trim_end().into()
}

#[test]
fn get_prints_no_directory_that_a_retraction_has_removed() {
    let [listener, publisher] = &start_line();
    assert_eq!(retract_only_episode(listener, publisher), "");
    let arguments = ["get", &get_stable_link(publisher), "-o", "usb/"];
    assert!(listener.query_json(&arguments)[0]["path"].is_null());
    let output = listener.expect_success(&[&arguments[..], &["--all"]].concat());
    assert_eq!(
        read_directory(listener.resolve_path(output.trim_end())),
        to_map(&FIRST_EDITION[1..])
    );
}

#[test]
fn wipe_leaves_no_title_after_the_retracted_files_were_deleted_by_hand() {
    let [listener, publisher] = &start_line();
    retract_only_episode(listener, publisher);
    fs::remove_dir_all(listener.resolve_path("usb/News (retracted)")).unwrap();
    listener.build_command(&["wipe", "--yes", "--downloads"]).output().unwrap();
    assert_eq!(fs::read_dir(listener.resolve_path("usb")).unwrap().count(), 0);
}

#[test]
fn new_parent_of_a_moved_directory_gets_no_edition() {
    let [listener, publisher] = &fetch_first_edition(&FIRST_EDITION[..2]);
    move_path(listener, "News", "Podcasts/News");
    listener.expect_success(&["get", &publish_edition(publisher, FIRST_EDITION)]);
    assert!(!listener.resolve_path("data/downloads/Podcasts/03.mp3").exists());
    assert_directory(listener, &FIRST_EDITION[2..]);
}

#[test]
fn stable_link_restores_a_directory_that_was_not_followed() {
    for new_path in ["Evening", ".Trash-1000/files/News"] {
        let [listener, publisher] = &fetch_first_edition(FIRST_EDITION);
        listener.write_file(&format!("{DIRECTORY}/cover.jpg"), b"own");
        move_path(listener, "News", new_path);
        let output = listener.expect_success(&["get", &get_stable_link(publisher)]);
        assert_eq!(read_directory(listener.resolve_path(output.trim_end())), to_map(FIRST_EDITION));
    }
}

#[test]
fn repeated_hash_link_fetches_a_lost_episode_after_a_restart() {
    let [mut listener, publisher] = start_line();
    let link = publish_edition(&publisher, FIRST_EDITION);
    listener.expect_success(&["get", &link]);
    unlink_and_restart(&mut listener, "01.mp3");
    listener.expect_success(&["get", &link, "--wait"]);
    assert_directory(&listener, FIRST_EDITION);

    unlink_and_restart(&mut listener, "01.mp3");
    listener.expect_success(&["download", "delete", &find_id(&listener, "02.mp3")]);
    listener.expect_success(&["get", &link, "--wait"]);
    assert!(!listener.resolve_path(DIRECTORY).join("02.mp3").exists());
}

#[test]
#[cfg(unix)]
fn episodes_behind_a_symbolic_link_stay_downloads() {
    let [listener, publisher] = &start_line();
    let link = publish_edition(publisher, FIRST_EDITION);
    listener.expect_success(&["get", &link]);
    let directory = listener.resolve_path("data/downloads/Evening");
    fs::rename(listener.resolve_path(DIRECTORY), &directory).unwrap();
    std::os::unix::fs::symlink(&directory, listener.resolve_path(DIRECTORY)).unwrap();
    listener.expect_success(&["get", &link]);
    listener.expect_success(&["download", "delete", &find_id(listener, "News")]);
    assert_eq!(read_directory(directory), to_map(&[]));
}

#[test]
fn all_displaced_episodes_get_their_signed_names() {
    let [listener, publisher] = &fetch_first_edition(&FIRST_EDITION[..1]);
    let paths = ["02.mp3", "03.mp3"].map(|name| listener.resolve_path(DIRECTORY).join(name));
    paths.iter().for_each(|path| fs::write(path, "own").unwrap());
    let link = publish_edition(publisher, FIRST_EDITION);
    assert!(!listener.build_command(&["get", &link]).output().unwrap().status.success());
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    listener.expect_success(&["get", &link]);
    assert_directory(listener, FIRST_EDITION);
}

#[test]
fn lost_episode_beside_a_declined_one_is_fetched() {
    let [mut listener, publisher] = start_line();
    let link = publish_edition(&publisher, FIRST_EDITION);
    listener.expect_success(&["get", &link, "--only", "01.mp3", "02.mp3"]);
    unlink_and_restart(&mut listener, "01.mp3");
    listener.expect_success(&["get", &link, "--wait"]);
    let is_present = listener.resolve_path(DIRECTORY).join("01.mp3").exists();
    assert!(is_present, "a lost episode counts as declined");
    assert_directory(&listener, &FIRST_EDITION[..2]);
}

#[test]
fn episode_stays_lost_through_a_selection_and_a_deletion_of_others() {
    let [mut listener, publisher] = start_line();
    let link = publish_edition(&publisher, FIRST_EDITION);
    listener.expect_success(&["get", &link, "--only", "01.mp3", "02.mp3"]);
    unlink_and_restart(&mut listener, "01.mp3");
    listener.expect_success(&["get", &link, "--wait", "--only", "03.mp3"]);
    assert_directory(&listener, &FIRST_EDITION[1..]);
    listener.expect_success(&["download", "delete", &find_id(&listener, "03.mp3")]);
    listener.expect_success(&["get", &link, "--wait"]);
    assert_directory(&listener, &FIRST_EDITION[..2]);
}

#[test]
fn next_edition_leaves_a_single_episode_in_the_trash() {
    let [listener, publisher] = &fetch_first_edition(&FIRST_EDITION[..2]);
    move_path(listener, "News/01.mp3", ".Trash-1000/files/01.mp3");
    listener.expect_success(&["get", &publish_edition(publisher, FIRST_EDITION)]);
    assert_directory(listener, &FIRST_EDITION[1..]);
}

#[test]
fn next_edition_restores_a_directory_from_the_trash() {
    let [listener, publisher] = &fetch_first_edition(&FIRST_EDITION[..2]);
    move_path(listener, "News", ".Trash-1000/files/News");
    listener.expect_success(&["get", &publish_edition(publisher, FIRST_EDITION)]);
    let is_present = listener.resolve_path(DIRECTORY).join("01.mp3").exists();
    assert!(is_present, "episodes in the trash count as completed");
}

#[test]
fn directory_that_was_moved_down_and_back_is_found() {
    let [listener, _publisher] = &fetch_first_edition(FIRST_EDITION);
    move_path(listener, "News", "Podcasts/News");
    wait_until(|| {
        list_downloads(listener).iter().any(|row| row["path"].to_string().contains("Podcasts"))
    });
    move_path(listener, "Podcasts/News", "News");
    let is_found = list_downloads(listener).iter().all(|row| row["presence"] == "present");
    assert!(is_found, "a download that was moved back is not found");
}

#[test]
fn next_edition_fetches_the_episodes_of_a_deleted_download_directory() {
    let [listener, publisher] = &fetch_first_edition(&FIRST_EDITION[..2]);
    fs::remove_dir_all(listener.resolve_path("data/downloads")).unwrap();
    wait_until(|| list_downloads(listener).iter().all(|row| row["state"] == "missing"));
    let link = publish_edition(publisher, FIRST_EDITION);
    let status = listener.build_command(&["get", &link]).output().unwrap().status;
    assert!(
        status.success() && listener.resolve_path(DIRECTORY).join("01.mp3").exists(),
        "a deleted download directory counts as an absent disk"
    );
}

#[test]
fn wipe_finds_a_directory_that_was_moved_back_while_the_node_was_stopped() {
    let [mut listener, publisher] = start_line();
    listener.expect_success(&["get", &publish_edition(&publisher, FIRST_EDITION), "-o", "usb/"]);
    let [path, nested_path] =
        ["usb/News", "usb/Podcasts/News"].map(|path| listener.resolve_path(path));
    fs::create_dir(listener.resolve_path("usb/Podcasts")).unwrap();
    fs::rename(&path, &nested_path).unwrap();
    wait_until(|| list_downloads(&listener)[1]["path"].to_string().contains("Podcasts"));
    listener.stop_process();
    fs::rename(&nested_path, &path).unwrap();
    listener.expect_success(&["wipe", "--yes", "--downloads"]);
    assert!(!path.exists() && listener.resolve_path("usb/Podcasts").exists());
}

#[test]
fn wipe_counts_the_episodes_of_a_renamed_download_directory_that_was_refilled() {
    let [listener, publisher] = &start_line();
    let link = publish_edition(publisher, &FIRST_EDITION[..2]);
    listener.expect_success(&["get", &link, "-o", "usb/"]);
    fs::rename(listener.resolve_path("usb"), listener.resolve_path("renamed")).unwrap();
    wait_until(|| list_downloads(listener).iter().all(|row| row["state"] == "missing"));
    listener.expect_success(&["get", &publish_edition(publisher, FIRST_EDITION), "-o", "usb/"]);
    assert_eq!(read_directory(listener.resolve_path("usb/News")), to_map(FIRST_EDITION));
    let output = listener.build_command(&["wipe", "--yes", "--downloads"]).output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && stderr.contains("Not found: 2 downloads"), "{stderr}");
}

#[test]
fn trashed_episode_stays_in_the_trash_after_its_directory_has_moved() {
    for (new_path, expected_directory) in [("Evening", "Evening"), ("Podcasts/News", "News")] {
        let [listener, publisher] = &fetch_first_edition(&FIRST_EDITION[..2]);
        move_path(listener, "News/01.mp3", ".Trash-1000/files/01.mp3");
        move_path(listener, "News", new_path);
        listener.expect_success(&["get", &publish_edition(publisher, FIRST_EDITION)]);
        assert!(!listener.resolve_path(DIRECTORY).join("01.mp3").exists());
        let directory = listener.resolve_path("data/downloads").join(expected_directory);
        assert!(directory.join("03.mp3").exists() && !directory.join("01.mp3").exists());
    }
}

#[test]
fn relisted_episode_returns_to_a_renamed_directory() {
    let [listener, publisher] = &fetch_first_edition(&FIRST_EDITION[..2]);
    listener.expect_success(&["get", &publish_edition(publisher, &FIRST_EDITION[1..2])]);
    move_path(listener, "News", "Evening");
    listener.expect_success(&["get", &publish_edition(publisher, FIRST_EDITION)]);
    let directory = listener.resolve_path("data/downloads/Evening");
    assert_eq!(read_directory(directory), to_map(FIRST_EDITION));
}

#[test]
fn wipe_deletes_restored_episodes_that_an_edition_has_moved() {
    let [mut listener, publisher] = start_line();
    listener.expect_success(&["get", &publish_edition(&publisher, FIRST_EDITION), "-o", "usb/"]);
    listener.stop_process();
    let [directory, backup] = ["usb/News", "backup"].map(|path| listener.resolve_path(path));
    fs::rename(&directory, &backup).unwrap();
    assert!(Command::new("cp").arg("-Rp").args([backup, directory]).status().unwrap().success());
    listener.run(&[]);
    listener.wait_for_friends();
    let link = publish_edition(&publisher, &[("renamed.mp3", "take 2"), FIRST_EDITION[2]]);
    listener.expect_success(&["get", &link, "-o", "usb/"]);
    listener.expect_success(&["wipe", "--yes", "--downloads"]);
    assert_eq!(fs::read_dir(listener.resolve_path("usb")).unwrap().count(), 0);
}

#[test]
fn renamed_directory_with_a_thumbnail_cache_is_followed() {
    let [listener, _publisher] = &fetch_first_edition(FIRST_EDITION);
    listener.write_file(&format!("{DIRECTORY}/Thumbs.db"), b"cache");
    move_path(listener, "News", "Evening");
    wait_until(|| list_downloads(listener)[0]["path"].to_string().contains("Evening"));
}

#[test]
fn edit_keeps_the_name_that_the_user_gave_it() {
    let [listener, publisher] = &fetch_first_edition(&FIRST_EDITION[..2]);
    move_path(listener, "News/01.mp3", "News/cut.mp3");
    listener.write_file(&format!("{DIRECTORY}/cut.mp3"), b"cut");
    listener.expect_success(&["get", &publish_edition(publisher, FIRST_EDITION)]);
    assert_directory(listener, &[FIRST_EDITION, &[("cut.mp3", "cut")]].concat());
}

#[test]
fn edit_that_is_moved_back_over_its_episode_counts_as_altered() {
    let [listener, publisher] = &fetch_first_edition(FIRST_EDITION);
    let link = get_stable_link(publisher);
    listener.write_file(&format!("{DIRECTORY}/01.mp3"), b"cut");
    listener.expect_success(&["get", &link]);
    move_path(listener, "News (retracted)/01.mp3", "News/01.mp3");
    listener.expect_success(&["get", &link]);
    assert_directory(listener, FIRST_EDITION);
    assert_eq!(list_downloads(listener)[0]["collection"]["retracted_file_count"], 1);
    assert_eq!(listener.read_file(&format!("{DIRECTORY} (retracted)/01.mp3")), b"cut");
}

#[test]
fn deleting_a_renamed_collection_erases_the_share_of_its_former_directory() {
    let [listener, _publisher] = &fetch_first_edition(FIRST_EDITION);
    listener.expect_success(&["share", "add", DIRECTORY]);
    move_path(listener, "News", "Evening");
    listener.expect_success(&["download", "delete", &find_id(listener, "News")]);
    assert!(listener.query_json(&["share", "list"]).is_empty());
}

#[test]
fn edition_moves_no_episode_that_the_user_has_taken_out_of_the_directory() {
    let [listener, publisher] = &fetch_first_edition(FIRST_EDITION);
    move_path(listener, "News/01.mp3", "Library/renamed.mp3");
    move_path(listener, "News/02.mp3", "Library/dropped.mp3");
    let link = publish_edition(publisher, &[("1.mp3", "take 1"), FIRST_EDITION[2]]);
    listener.expect_success(&["get", &link]);
    let expected = to_map(&[("renamed.mp3", "take 1"), ("dropped.mp3", "take 2")]);
    assert_eq!(read_directory(listener.resolve_path("data/downloads/Library")), expected);
}

#[test]
#[should_panic(expected = "known issue: a moved collection is listed with its old path")]
fn known_issue_collection_that_has_a_new_parent_is_listed_with_its_old_path() {
    let [listener, _publisher] = &fetch_first_edition(FIRST_EDITION);
    move_path(listener, "News", "Podcasts/News");
    let is_present = fs::exists(list_downloads(listener)[0]["path"].as_str().unwrap()).unwrap();
    assert!(is_present, "known issue: a moved collection is listed with its old path");
}

#[test]
#[should_panic(expected = "known issue: the edition is saved under the old name")]
fn known_issue_rename_is_not_followed_after_a_subdirectory_was_trashed() {
    let [listener, publisher] = &fetch_first_edition(&FIRST_EDITION[..2]);
    let link = publish_edition(publisher, FIRST_EDITION);
    move_path(listener, "News/01.mp3", "News/Heard/01.mp3");
    move_path(listener, "News/Heard", ".Trash-1000/files/Heard");
    move_path(listener, "News", "Evening");
    listener.expect_success(&["get", &link]);
    let directory = listener.resolve_path("data/downloads/Evening");
    let has_old_name = listener.resolve_path(DIRECTORY).exists();
    assert!(!has_old_name, "known issue: the edition is saved under the old name");
    assert_eq!(read_directory(directory), to_map(&FIRST_EDITION[1..]));
}

#[test]
fn collection_is_not_listed_as_an_own_directory_with_its_name() {
    let [listener, _publisher] = &fetch_first_edition(&FIRST_EDITION[..1]);
    listener.write_file("data/downloads/Work/News/interview.mp3", b"private");
    move_path(listener, "News/01.mp3", "Work/News/01.mp3");
    let collection = &list_downloads(listener)[0];
    assert!(collection["path"].as_str().unwrap().ends_with(DIRECTORY), "{collection}");
}

#[test]
fn older_own_directory_gets_no_edition_after_another_was_trashed() {
    let [listener, publisher] = &start_line();
    fs::create_dir_all(listener.resolve_path("data/downloads/Favourites")).unwrap();
    listener.expect_success(&["get", &publish_edition(publisher, &FIRST_EDITION[..2])]);
    move_path(listener, "News/02.mp3", "Favourites/02.mp3");
    move_path(listener, "News/01.mp3", "Heard/01.mp3");
    move_path(listener, "Heard", ".Trash-1000/files/Heard");
    fs::remove_dir_all(listener.resolve_path(DIRECTORY)).unwrap();
    listener.expect_success(&["get", &publish_edition(publisher, FIRST_EDITION)]);
    assert!(!listener.resolve_path("data/downloads/Favourites/03.mp3").exists());
}

#[test]
fn directory_with_one_episode_of_a_renamed_and_trashed_collection_gets_no_edition() {
    let [listener, publisher] = &start_line();
    fs::create_dir_all(listener.resolve_path("data/downloads/Favourites")).unwrap();
    listener.expect_success(&["get", &publish_edition(publisher, &FIRST_EDITION[..2])]);
    move_path(listener, "News/02.mp3", "Favourites/02.mp3");
    move_path(listener, "News", ".Trash-1000/files/Heard");
    listener.expect_success(&["get", &publish_edition(publisher, FIRST_EDITION)]);
    assert!(!listener.resolve_path("data/downloads/Favourites/03.mp3").exists());
}
