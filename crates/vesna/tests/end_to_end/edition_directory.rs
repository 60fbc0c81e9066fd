//! A signed collection whose directory the user has deleted or renamed. The node follows none.

use std::fs;
use std::process::Command;

use crate::backup::{export_to_new_home, import_and_run};
use crate::download_identity::{read_directory, run_command, to_map};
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
fn emptied_directory_is_missing_until_all_files_are_requested() {
    for is_stopped in [false, true] {
        let [mut listener, publisher] = fetch_first_edition(FIRST_EDITION);
        if is_stopped {
            listener.stop_process();
        }
        fs::remove_dir_all(listener.resolve_path(DIRECTORY)).unwrap();
        fs::create_dir(listener.resolve_path(DIRECTORY)).unwrap();
        if is_stopped {
            listener.run(&[]);
            listener.wait_for_friends();
        }
        let link = get_stable_link(&publisher);
        listener.expect_failure(&["get", &link, "--wait"], "--all");
        assert_directory(&listener, &[]);
        listener.expect_success(&["get", &link, "--all"]);
        assert_directory(&listener, FIRST_EDITION);
    }
}

#[test]
#[cfg(target_os = "linux")]
fn deleted_directory_returns_only_after_a_confirmation_and_without_its_declined_episodes() {
    for is_stopped in [false, true] {
        let [mut listener, publisher] = fetch_first_edition(FIRST_EDITION);
        listener.expect_success(&["download", "delete", &find_id(&listener, "01.mp3")]);
        if is_stopped {
            listener.stop_process();
        }
        fs::remove_dir_all(listener.resolve_path(DIRECTORY)).unwrap();
        if is_stopped {
            listener.run(&[]);
            listener.wait_for_friends();
        }
        assert_eq!(list_downloads(&listener)[0]["state"], "missing");
        // A script cannot know that it was not renamed.
        let link = get_stable_link(&publisher);
        listener.expect_failure(&["get", &link, "--wait"], "--all");
        crate::terminal::run_in_terminal(&listener, &format!("get '{link}'"), "n\n");
        assert_directory(&listener, &[]);
        crate::terminal::run_in_terminal(&listener, &format!("get '{link}'"), "y\n");
        assert_directory(&listener, &FIRST_EDITION[1..]);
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
fn renamed_directory_is_missing_until_it_is_named_and_is_then_served_and_updated() {
    let [mut listener, relay, mut publisher] = start_line();
    let link = publish_edition(&publisher, &FIRST_EDITION[..2]);
    listener.expect_success(&["get", &link]);
    move_path(&listener, "News/01.mp3", "News/heard.mp3");
    move_path(&listener, "News", "Evening");
    assert_eq!(list_downloads(&listener)[0]["state"], "missing");

    publisher.stop_process();
    let output = "data/downloads/Evening";
    let printed = listener.expect_success(&["get", &link, "--output", output]);
    assert!(printed.trim_end().ends_with("Evening"), "{printed}");
    listener.expect_success(&["share", "add", output, "--downloads"]);
    let served = listener.query_json(&["collection", "list"]);
    assert!(served.len() == 1 && served[0]["stable_link"].is_string(), "{served:?}");
    let result = relay.search_first_line(&["news", "collection", "--json"]);
    assert!(result.contains(served[0]["publisher_key"].as_str().unwrap()), "{result}");
    listener.kill();
    listener.run(&[]);
    publisher.run(&[]);
    publish_edition(&publisher, FIRST_EDITION);
    listener.expect_success(&["get", &get_stable_link(&publisher), "--wait", "--output", output]);
    let expected = to_map(&[("heard.mp3", "take 1"), FIRST_EDITION[1], FIRST_EDITION[2]]);
    assert_eq!(read_directory(listener.resolve_path(output)), expected);
    assert!(!listener.resolve_path(DIRECTORY).exists());

    listener.expect_success(&["download", "delete", &find_id(&listener, "News")]);
    assert_eq!(read_directory(listener.resolve_path(output)), to_map(&[]));
}

#[test]
fn next_edition_finds_a_moved_directory_in_the_output_directory() {
    let [listener, publisher] = &fetch_first_edition(&FIRST_EDITION[..2]);
    listener.expect_success(&["download", "delete", &find_id(listener, "02.mp3")]);
    move_path(listener, "News", "Podcasts/News");
    assert_eq!(list_downloads(listener)[0]["state"], "missing");
    let link = publish_edition(publisher, FIRST_EDITION);
    let printed = listener.expect_success(&["get", &link, "-o", "data/downloads/Podcasts"]);
    assert!(printed.trim_end().ends_with("Podcasts/News"), "{printed}");
    assert_eq!(read_directory(printed.trim_end()), to_map(&[FIRST_EDITION[0], FIRST_EDITION[2]]));
    assert!(list_downloads(listener).iter().all(|row| row["state"] == "completed"));
}

#[test]
fn output_directory_without_the_files_of_a_missing_collection_gets_a_new_copy() {
    let [listener, publisher] = &start_line();
    let link = publish_edition(publisher, FIRST_EDITION);
    listener.expect_success(&["get", &link]);
    fs::remove_dir_all(listener.resolve_path(DIRECTORY)).unwrap();
    listener.write_file("music/01.mp3", b"mine 1");
    listener.expect_success(&["get", &link, "-o", "music"]);
    assert_eq!(read_directory(listener.resolve_path("music/News")), to_map(FIRST_EDITION));
    assert_eq!(listener.read_file("music/01.mp3"), b"mine 1");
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
    listener.expect_success(&["wipe", "--yes", "--downloads", "--unproven"]);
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
fn directory_that_was_moved_down_and_back_is_found() {
    let [listener, _publisher] = &fetch_first_edition(FIRST_EDITION);
    move_path(listener, "News", "Podcasts/News");
    assert_eq!(list_downloads(listener)[0]["state"], "missing");
    move_path(listener, "Podcasts/News", "News");
    let is_found = list_downloads(listener).iter().all(|row| row["presence"] == "present");
    assert!(is_found, "a download that was moved back is not found");
}

#[test]
fn wipe_finds_a_directory_that_was_moved_back_while_the_node_was_stopped() {
    let [mut listener, publisher] = start_line();
    listener.expect_success(&["get", &publish_edition(&publisher, FIRST_EDITION), "-o", "usb/"]);
    let [path, nested_path] =
        ["usb/News", "usb/Podcasts/News"].map(|path| listener.resolve_path(path));
    fs::create_dir(listener.resolve_path("usb/Podcasts")).unwrap();
    fs::rename(&path, &nested_path).unwrap();
    wait_until(|| list_downloads(&listener)[0]["state"] == "missing");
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
    listener.expect_success(&[
        "get",
        &publish_edition(publisher, FIRST_EDITION),
        "-o",
        "usb/",
        "--all",
    ]);
    assert_eq!(read_directory(listener.resolve_path("usb/News")), to_map(FIRST_EDITION));
    let output = listener.build_command(&["wipe", "--yes", "--downloads"]).output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && stderr.contains("Not found: 2 downloads"), "{stderr}");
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

#[test]
fn delete_names_a_renamed_directory_as_not_found() {
    let [listener, _publisher] = &fetch_first_edition(FIRST_EDITION);
    move_path(listener, "News", "Evening");
    let (status, stderr) =
        run_command(listener, &["download", "delete", &find_id(listener, "News")]);
    assert!(status == Some(0) && stderr.starts_with("Not found: "), "{status:?}: {stderr}");
    assert_eq!(
        read_directory(listener.resolve_path("data/downloads/Evening")),
        to_map(FIRST_EDITION)
    );
}

#[test]
fn stable_link_saves_no_second_copy_without_its_output_path_or_with_another_spelling() {
    let [listener, publisher] = &start_line();
    publish_edition(publisher, FIRST_EDITION);
    let link = get_stable_link(publisher);
    let directory = listener.expect_success(&["get", &link, "--output", "radio/"]);
    assert_eq!(listener.expect_success(&["get", &link, "--output", "radio/../radio/"]), directory);
    assert_eq!(listener.expect_success(&["get", &link]), directory);
    assert_eq!(read_directory(directory.trim_end()), to_map(FIRST_EDITION));
    assert_eq!(fs::read_dir(listener.resolve_path("radio")).unwrap().count(), 1);
    assert_directory(listener, &[]);
}

#[test]
fn renamed_directory_is_missing_and_found_although_a_retracted_file_remains() {
    let [listener, publisher] = &fetch_first_edition(FIRST_EDITION);
    let files = &FIRST_EDITION[1..];
    let link = publish_edition(publisher, files);
    listener.expect_success(&["get", &link]);
    move_path(listener, "News", "Evening");
    assert_eq!(list_downloads(listener)[0]["state"], "missing");
    let printed = listener.expect_success(&["get", &link, "-o", "data/downloads/Evening"]);
    assert!(printed.trim_end().ends_with("Evening"), "{printed}");
    assert_eq!(read_directory(printed.trim_end()), to_map(files));
}

#[test]
fn located_collection_deletes_no_other_download_in_its_new_directory_of_retracted_files() {
    let [listener, publisher] = &fetch_first_edition(FIRST_EDITION);
    let hash = publisher.share_file("other.mp3", b"other");
    let other_directory = "data/downloads/Evening (retracted)/";
    listener.expect_success(&["get", &hash, "-o", other_directory]);
    listener.expect_success(&["download", "cancel", &find_id(listener, "other.mp3")]);
    move_path(listener, "News", "Evening");
    let printed = listener.expect_success(&[
        "get",
        &get_stable_link(publisher),
        "-o",
        "data/downloads/Evening",
    ]);
    let downloads = list_downloads(listener);
    let collection = downloads.iter().find(|row| row["path"] == printed.trim_end()).unwrap();
    listener.expect_success(&["download", "delete", &collection["id"].to_string()]);
    let expected = to_map(&[("other.mp3", "other")]);
    assert_eq!(read_directory(listener.resolve_path(other_directory)), expected);
}

#[test]
fn delete_of_a_located_collection_names_its_former_retracted_files() {
    for has_all_copies in [false, true] {
        let [mut listener, publisher] = fetch_first_edition(FIRST_EDITION);
        let link = publish_edition(&publisher, &FIRST_EDITION[1..]);
        listener.expect_success(&["get", &link]);
        move_path(&listener, "News", "Evening");
        listener.expect_success(&["get", &link, "-o", "data/downloads/Evening"]);
        listener.stop_process();
        listener.run(&[]);
        let id = find_id(&listener, "News");
        let mut arguments = vec!["download", "delete", &id];
        arguments.extend(has_all_copies.then_some("--all-copies"));
        let (_, stderr) = run_command(&listener, &arguments);
        let path = listener.resolve_path("data/downloads/News (retracted)/01.mp3");
        assert_eq!(path.exists(), !has_all_copies, "{stderr}");
        assert_eq!(stderr.contains("01.mp3"), !has_all_copies, "{stderr}");
    }
}

/// Asserts that `get LINK --output Evening` finds the renamed directory, and saves no copy in it.
fn assert_directory_is_located(listener: &TestNode, link: &str) {
    let printed = listener.expect_success(&["get", link, "-o", "data/downloads/Evening"]);
    assert!(printed.trim_end().ends_with("Evening"), "a second copy in {printed}");
}

#[test]
fn renamed_and_cleared_collection_is_not_saved_again() {
    let [listener, publisher] = &fetch_first_edition(FIRST_EDITION);
    move_path(listener, "News", "Evening");
    listener.expect_success(&["download", "cancel", &find_id(listener, "News")]);
    assert_directory_is_located(listener, &get_stable_link(publisher));
    listener.expect_success(&["download", "delete", &find_id(listener, "News")]);
    assert!(!listener.resolve_path("data/downloads/Evening").exists());
}

#[test]
fn renamed_and_updated_collection_is_not_saved_again() {
    let [listener, publisher] = &fetch_first_edition(&FIRST_EDITION[..2]);
    move_path(listener, "News", "Evening");
    let link = publish_edition(publisher, FIRST_EDITION);
    listener.expect_success(&["get", &link]);
    assert_directory_is_located(listener, &link);
    let directory = listener.resolve_path("data/downloads/Evening");
    assert_eq!(read_directory(&directory), to_map(FIRST_EDITION));
    assert!(!listener.resolve_path(DIRECTORY).exists());
    listener.expect_success(&["download", "delete", &find_id(listener, "News")]);
    assert!(!directory.exists());
}

#[test]
fn collection_renamed_with_its_retracted_files_is_located_and_deleted_with_them() {
    let [mut listener, publisher] = fetch_first_edition(FIRST_EDITION);
    let link = publish_edition(&publisher, &FIRST_EDITION[1..]);
    listener.expect_success(&["get", &link]);
    move_path(&listener, "News", "Evening");
    move_path(&listener, "News (retracted)", "Evening (retracted)");
    listener.stop_process();
    listener.run(&[]);
    listener.wait_for_friends();
    let is_recorded =
        || listener.expect_success(&["download", "list", "--all"]).contains("Evening (retracted)");
    wait_until(is_recorded);
    assert_directory_is_located(&listener, &link);
    listener.expect_success(&["download", "delete", &find_id(&listener, "News")]);
    assert!(!listener.resolve_path("data/downloads/Evening (retracted)").exists());
}

#[test]
fn located_collection_takes_over_its_moved_retracted_file_and_no_own_copy() {
    let [listener, publisher] = &start_line();
    listener.write_file("usb/Evening (retracted)/own.mp3", b"take 1");
    listener.expect_success(&["get", &publish_edition(publisher, FIRST_EDITION), "-o", "usb/"]);
    let link = publish_edition(publisher, &FIRST_EDITION[1..]);
    listener.expect_success(&["get", &link, "-o", "usb/"]);
    let directory = listener.resolve_path("usb");
    fs::rename(directory.join("News"), directory.join("Evening")).unwrap();
    let retracted_directory = directory.join("Evening (retracted)");
    fs::rename(directory.join("News (retracted)/01.mp3"), retracted_directory.join("01.mp3"))
        .unwrap();
    let printed = listener.expect_success(&["get", &link, "-o", "usb/Evening"]);
    assert!(printed.trim_end().ends_with("Evening"), "{printed}");
    listener.expect_success(&["download", "delete", &find_id(listener, "News")]);
    assert_eq!(read_directory(retracted_directory), to_map(&[("own.mp3", "take 1")]));
}

#[test]
fn collection_is_not_saved_again_after_a_restore() {
    let [publisher, mut listener] = start_line();
    let link = publish_edition(&publisher, FIRST_EDITION);
    let output = listener.resolve_path("usb/");
    let arguments = ["get", &link, "--wait", "-o", output.to_str().unwrap()];
    let directory = listener.expect_success(&arguments);
    let mut restored = export_to_new_home(&listener);
    listener.stop_process();
    import_and_run(&mut restored);
    restored.expect_success(&["friend", "restore", "--direct", "previous"]);
    let printed = restored.expect_success(&arguments);
    assert!(printed == directory, "a second copy in {printed}");
    assert_eq!(read_directory(directory.trim_end()), to_map(FIRST_EDITION));
}

#[test]
fn next_edition_after_a_restore_takes_a_copied_directory_whose_files_stay_the_users_own() {
    let [publisher, mut listener] = start_line();
    listener.expect_success(&["get", &publish_edition(&publisher, &FIRST_EDITION[..2])]);
    let mut restored = export_to_new_home(&listener);
    listener.stop_process();
    import_and_run(&mut restored);
    restored.expect_success(&["friend", "restore", "--direct", "previous"]);
    for (name, content) in &FIRST_EDITION[..2] {
        restored.write_file(&format!("usb/News/{name}"), content.as_bytes());
    }
    let link = publish_edition(&publisher, FIRST_EDITION);
    restored.expect_success(&["get", &link, "--wait", "-o", "usb/"]);
    let directory = restored.resolve_path("usb/News");
    assert_eq!(read_directory(&directory), to_map(FIRST_EDITION));
    restored.expect_success(&["download", "delete", &find_id(&restored, "News")]);
    assert_eq!(read_directory(directory), to_map(&FIRST_EDITION[..2]));
}

#[test]
fn namesake_with_another_key_takes_no_directory_of_a_cleared_collection() {
    let [publisher, listener, stranger] = &start_line();
    listener.expect_success(&["get", &publish_edition(publisher, FIRST_EDITION)]);
    move_path(listener, "News", "Podcasts/News");
    listener.expect_success(&["download", "cancel", &find_id(listener, "News")]);
    let link = publish_edition(stranger, FIRST_EDITION);
    let printed = listener.expect_success(&["get", &link, "-o", "data/downloads/Podcasts"]);
    assert!(printed.trim_end().ends_with("News (2)"), "{printed}");
}

#[test]
fn output_directory_with_a_moved_or_copied_episode_does_not_become_the_collections() {
    let [listener, publisher] = &fetch_first_edition(&FIRST_EDITION[..2]);
    let link = publish_edition(publisher, FIRST_EDITION);
    listener.expect_success(&["get", &link]);
    move_path(listener, "News/03.mp3", "Music/03.mp3");
    listener.write_file("data/downloads/Music/01.mp3", FIRST_EDITION[0].1.as_bytes());
    let printed = listener.expect_success(&["get", &link, "-o", "data/downloads/Music"]);
    assert!(printed.trim_end().ends_with("Music/News"), "{printed}");
    assert_directory(listener, &FIRST_EDITION[..2]);
}

#[test]
fn next_edition_after_a_restore_retracts_the_episode_that_it_drops() {
    let [publisher, mut listener] = start_line();
    let output = listener.resolve_path("usb/");
    let options = ["--wait", "-o", output.to_str().unwrap()];
    let link = publish_edition(&publisher, FIRST_EDITION);
    listener.expect_success(&[&["get", &link][..], &options].concat());
    let mut restored = export_to_new_home(&listener);
    listener.stop_process();
    import_and_run(&mut restored);
    restored.expect_success(&["friend", "restore", "--direct", "previous"]);
    let link = publish_edition(&publisher, &FIRST_EDITION[1..]);
    restored.expect_success(&[&["get", &link][..], &options].concat());
    assert_eq!(read_directory(output.join("News")), to_map(&FIRST_EDITION[1..]));
    assert_eq!(read_directory(output.join("News (retracted)")), to_map(&FIRST_EDITION[..1]));
}
