//! Delete and the wipe leave nothing that they do not report.

use std::fs;
use std::path::Path;
use std::time::SystemTime;

use serde_json::Value;

use crate::catalogs::{create_catalog, start_mirror, wait_for_mirror};
use crate::deposits::{start_deposit, wait_for_deposit};
use crate::download_identity::{read_directory, run_command};
use crate::downloads::{connect_client, has_trace, list_downloads, share_downloads};
use crate::harness::{TestNode, start_line, wait_until};
use crate::mirror::get_mirror_status;

/// Returns a node that has downloaded `usb/a.mp3` and `usb/b.mp3`, with the IDs 1 and 2.
fn download_two_files() -> TestNode {
    let [downloader, source] = start_line();
    for name in ["a.mp3", "b.mp3"] {
        let link = format!("vesna:{}?name={name}", source.share_file(name, name.as_bytes()));
        downloader.expect_success(&["get", &link, "--output", "usb/"]);
    }
    downloader
}

fn restart_node(node: &mut TestNode) {
    node.stop_process();
    node.run(&[]);
}

fn rename_path(node: &TestNode, old_path: &str, new_path: &str) {
    fs::rename(node.resolve_path(old_path), node.resolve_path(new_path)).unwrap();
}

#[test]
fn wipe_deletes_downloads_that_have_left_the_list() {
    for is_running in [true, false] {
        let mut node = download_two_files();
        node.expect_success(&["download", "cancel", "1", "2"]);
        if !is_running {
            node.kill();
        }
        node.expect_success(&["wipe", "--yes", "--downloads"]);
        assert_eq!(fs::read_dir(node.resolve_path("usb")).unwrap().count(), 0);
    }
}

#[test]
fn download_that_has_left_the_list_is_found_and_deleted() {
    let mut node = download_two_files();
    node.expect_success(&["download", "cancel", "1", "2"]);
    restart_node(&mut node);
    let mut found = node.query_json(&["download", "list", "--all"]);
    found.sort_by_key(|download| download["name"].to_string());
    assert_eq!(Vec::from_iter(found.iter().map(|download| &download["name"])), ["a.mp3", "b.mp3"]);
    node.expect_success(&["download", "delete", &found[0]["id"].to_string()]);
    assert!(!node.resolve_path("usb/a.mp3").exists() && node.resolve_path("usb/b.mp3").exists());
}

#[test]
fn copy_in_the_directory_of_a_collection_needs_a_confirmation_unless_it_is_older_or_accepted() {
    for is_wiped in [false, true] {
        let [node, source] = start_line();
        node.write_file("older.mp3", b"episode");
        source.share_file("01.mp3", b"episode");
        let link = source.expect_success(&["collection", "create", "radio", "--title", "Series"]);
        node.expect_success(&["get", link.trim_end(), "--output", "usb/"]);
        rename_path(&node, "older.mp3", "usb/Series/older.mp3");
        for name in ["copy.mp3", "accepted.mp3"] {
            node.write_file(&format!("usb/Series/{name}"), b"episode");
        }
        node.expect_success(&["share", "add", "usb/Series/accepted.mp3"]);
        let list_names =
            || Vec::from_iter(read_directory(node.resolve_path("usb/Series")).into_keys());
        if is_wiped {
            let (status, stderr) = run_command(&node, &["wipe", "--yes", "--downloads"]);
            let is_named = |name: &str| stderr.contains(&format!("{name}.mp3 (it may be"));
            assert!(status == Some(1) && is_named("accepted") && is_named("copy"), "{stderr}");
            assert_eq!(list_names(), ["accepted.mp3", "copy.mp3", "older.mp3"]);
        } else {
            node.expect_failure(&["download", "delete", "1", "--all-copies"], "copy.mp3");
            assert_eq!(list_names(), ["01.mp3", "accepted.mp3", "copy.mp3", "older.mp3"]);
            node.expect_success(&["download", "delete", "1", "--all-copies", "--force"]);
            assert_eq!(list_names(), ["accepted.mp3", "older.mp3"]);
        }
    }
}

#[test]
fn renamed_download_is_not_followed_in_a_directory_of_the_users() {
    let [node, source] = start_line();
    node.write_file("music/note.txt", b"note");
    node.expect_success(&["get", &source.share_file("a.mp3", b"talk"), "--output", "music/a.mp3"]);
    rename_path(&node, "music/a.mp3", "music/b.mp3");
    let (status, stderr) = run_command(&node, &["wipe", "--yes", "--downloads"]);
    assert!(status == Some(1) && stderr.contains("Not found: 1 download "), "{stderr}");
    assert_eq!(node.read_file("music/b.mp3"), b"talk");
}

#[test]
fn wipe_deletes_downloads_whose_disk_was_absent_at_a_start() {
    let mut node = download_two_files();
    rename_path(&node, "usb", "unplugged");
    restart_node(&mut node);
    wait_until(|| list_downloads(&node).iter().all(|download| download["state"] == "missing"));
    restart_node(&mut node);
    rename_path(&node, "unplugged", "usb");
    node.expect_success(&["wipe", "--yes", "--downloads"]);
    assert_eq!(fs::read_dir(node.resolve_path("usb")).unwrap().count(), 0);
}

#[test]
fn delete_and_the_wipe_name_the_files_on_an_absent_disk() {
    let node = download_two_files();
    rename_path(&node, "usb", "unplugged");
    node.expect_failure(&["download", "delete", "1"], "is absent");
    node.expect_success(&["download", "delete", "1", "--force"]);
    let (status, stderr) = run_command(&node, &["wipe", "--yes", "--downloads"]);
    assert!(status == Some(1) && stderr.contains("b.mp3 (its disk"), "{stderr}");
    assert!(!stderr.contains("a.mp3"), "{stderr}");
}

#[test]
fn wipe_names_each_changed_file_and_a_download_directory_that_is_not_empty() {
    let node = download_two_files();
    for path in ["usb/a.mp3", "usb/b.mp3", "data/downloads/renamed.mp3"] {
        node.write_file(path, b"the user's own work");
    }
    let (status, stderr) = run_command(&node, &["wipe", "--yes", "--downloads"]);
    assert_eq!(status, Some(1));
    for expected in ["a.mp3", "b.mp3", "remain in the download directory"] {
        assert!(stderr.contains(expected), "{stderr}");
    }
}

#[test]
fn retagged_download_keeps_its_entry_and_can_be_deleted() {
    let mut node = download_two_files();
    node.write_file("usb/a.mp3", b"ID3 a.mp3");
    wait_until(|| list_downloads(&node)[0]["state"] == "missing");
    restart_node(&mut node);
    let download = list_downloads(&node).remove(0);
    assert_eq!(download["path"], node.resolve_path("usb/a.mp3").to_str().unwrap());
    assert_eq!(download["presence"], "altered");

    node.expect_failure(&["download", "delete", "1"], "--force");
    node.expect_success(&["download", "delete", "1", "--force"]);
    assert!(!node.resolve_path("usb/a.mp3").exists());
}

#[test]
fn delete_names_the_other_copies_and_removes_them_on_request() {
    let [downloader, source] = &start_line();
    share_downloads(downloader);
    let hash = source.share_file("episode.mp3", b"episode");
    let link = source.expect_success(&["collection", "create", "radio", "--title", "Series"]);
    let directory = downloader.expect_success(&["get", link.trim_end()]);
    downloader.share_file("own.mp3", b"episode");
    downloader.expect_success(&["share", "add", "radio/own.mp3"]);
    for name in ["first.mp3", "second.mp3", "unlisted.mp3"] {
        downloader.expect_success(&["get", &hash, "--output", name]);
    }
    downloader.expect_success(&["download", "cancel", "5"]);

    let (status, stderr) = run_command(downloader, &["download", "delete", "3"]);
    assert_eq!((status, stderr.lines().count()), (Some(0), 4), "{stderr}");
    for expected in
        ["download delete 2", "download delete 4", "unlisted.mp3", "own.mp3, and others"]
    {
        assert!(stderr.contains(expected), "{stderr}");
    }

    downloader.expect_success(&["download", "delete", "4", "--all-copies"]);
    assert!(!Path::new(directory.trim_end()).exists());
    assert_eq!(list_downloads(downloader), [] as [Value; 0]);
    assert!(!downloader.resolve_path("unlisted.mp3").exists());
    assert_eq!(downloader.expect_success(&["share", "files"]), "");
    assert_eq!(downloader.read_file("radio/own.mp3"), b"episode");
}

#[test]
fn delete_names_the_mirrors_copy_and_purges_it_on_request() {
    let [maintainer, mirror] = &start_line();
    start_mirror(mirror, &create_catalog(maintainer));
    let hash = maintainer.share_file("episode.mp3", b"episode");
    maintainer.expect_success(&["catalog", "add", &hash]);
    wait_for_mirror(mirror, "copy_count", 1);

    mirror.expect_success(&["get", &hash]);
    let (_, stderr) = run_command(mirror, &["download", "delete", "1"]);
    assert!(stderr.contains(&format!("mirror purge {hash}")), "{stderr}");
    mirror.expect_success(&["get", &hash]);
    let result = run_command(mirror, &["download", "delete", "2", "--all-copies"]);
    assert_eq!(result, (Some(0), String::new()));
    assert_eq!(get_mirror_status(mirror)["copy_count"], 0);
}

#[test]
fn delete_names_a_copy_in_a_friends_deposit() {
    let [publisher, custodian, other_holder] = &start_line();
    let [hash, _] = [publisher, other_holder].map(|node| node.share_file("a.mp3", b"episode"));
    custodian.expect_success(&["get", &hash]);
    start_deposit(publisher, custodian);
    wait_for_deposit(publisher, "complete", [0, 0, 1, 0]);
    let (_, stderr) = run_command(custodian, &["download", "delete", "1", "--all-copies"]);
    assert!(stderr.contains("a friend's deposit, and others can fetch it"), "{stderr}");
}

#[test]
fn delete_names_the_custodians_copy_and_withdraws_it_on_request() {
    let [downloader, custodian, source] = &start_line();
    for name in ["1.mp3", "2.mp3", "3.mp3"] {
        source.share_file(name, name.as_bytes());
    }
    let link = source.expect_success(&["collection", "create", "radio", "--title", "Series"]);
    let directory = downloader.expect_success(&["get", link.trim_end()]);
    downloader.expect_success(&["share", "add", directory.trim_end()]);
    start_deposit(downloader, custodian);
    wait_for_deposit(downloader, "complete", [0, 0, 4, 0]);

    let result = run_command(downloader, &["download", "delete", "2", "--all-copies"]);
    assert_eq!(result, (Some(0), String::new()));
    let (_, stderr) = run_command(downloader, &["download", "delete", "3"]);
    assert!(stderr.contains(&format!("deposit withdraw {}", blake3::hash(b"2.mp3"))), "{stderr}");
    wait_until(|| {
        let files: Value = connect_client(downloader).get("deposits/own/files").unwrap();
        ["1.mp3", "2.mp3"].map(|name| files.to_string().contains(name)) == [false, true]
    });
}

#[test]
fn list_has_dates_and_is_filtered_by_the_words_that_found_a_download() {
    let [downloader, source] = &start_line();
    source.share_file("Интервью с Сахаровым.mp3", b"interview");
    let frame = [&b"\xff\xfb\x90\0"[..], &[0; 413]].concat();
    let tagged =
        [&b"ID3\x03\0\0\0\0\0\x12TPE1\0\0\0\x08\0\0\0Brodsky"[..], &frame.repeat(8)].concat();
    source.share_file("0412.mp3", &tagged);
    for (word, name) in [("sakharov", "Интервью с Сахаровым.mp3"), ("brodsky", "0412.mp3")]
    {
        wait_until(|| run_command(downloader, &["get", "--search", word]).0 == Some(0));
        let saved_at_unix_s = list_downloads(downloader).pop().unwrap()["saved_at_unix_s"].as_u64();
        let now_unix_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
        assert!(saved_at_unix_s.is_some_and(|time| now_unix_s.abs_diff(time) < 3600));
        let found = downloader.query_json(&["download", "list", word]);
        assert_eq!(Vec::from_iter(found.iter().map(|download| &download["name"])), [name]);
    }
}

#[test]
fn list_is_filtered_by_the_name_under_which_a_download_was_saved() {
    let [downloader, source] = &start_line();
    let hash = source.share_file("REC_0001.mp3", b"interview");
    let link = format!("vesna:{hash}?name=Interview+0001.mp3");
    downloader.expect_success(&["get", &link, "--output", "Сахаров 0001.mp3"]);
    for word in ["Сахаров", "interview", "0001"] {
        assert_eq!(downloader.query_json(&["download", "list", word]).len(), 1, "{word}");
    }
    assert!(downloader.query_json(&["download", "list", "Бродский"]).is_empty());
}

#[test]
fn filter_does_not_match_the_suffix_of_a_name_that_was_taken() {
    let [downloader, source] = &start_line();
    source.write_file("radio/Episode 1.mp3", b"first");
    source.write_file("radio/Episode 2.mp3", b"second");
    source.expect_success(&["share", "add", "radio"]);
    let link = source.expect_success(&["collection", "create", "radio", "--title", "News"]);
    downloader.write_file("saved/News/own.mp3", b"own");
    downloader.expect_success(&["get", link.trim(), "--output", "saved/"]);
    assert_eq!(downloader.read_file("saved/News (2)/Episode 1.mp3"), b"first");
    let found = downloader.query_json(&["download", "list", "News", "2"]);
    assert_eq!(Vec::from_iter(found.iter().map(|download| &download["name"])), ["Episode 2.mp3"]);
}

#[test]
fn delete_names_a_retagged_copy_that_has_left_the_list() {
    let node = download_two_files();
    node.expect_success(&["get", &blake3::hash(b"a.mp3").to_string(), "--output", "copy.mp3"]);
    node.write_file("copy.mp3", b"ID3 a.mp3");
    wait_until(|| list_downloads(&node)[2]["presence"] == "altered");
    node.expect_success(&["download", "cancel", "3"]);
    node.share_file("scan trigger.mp3", b"other");
    let (_, stderr) = run_command(&node, &["download", "delete", "1"]);
    assert!(stderr.contains("copy.mp3"), "{stderr}");
}

#[test]
fn wipe_deletes_a_download_that_is_restored_after_its_name_was_erased() {
    for is_running in [true, false] {
        let [mut node, source] = start_line();
        source.share_file("1968/trial.mp3", b"episode");
        let link = source.expect_success(&["collection", "create", "radio", "--title", "Series"]);
        node.expect_success(&["get", link.trim_end(), "--output", "usb/"]);
        node.write_file("usb/own.mp3", b"episode");
        rename_path(&node, "usb/Series", "trash");
        wait_until(|| list_downloads(&node)[1]["presence"] == "gone");
        node.expect_success(&["download", "cancel", "1"]);
        restart_node(&mut node);
        wait_until(|| !has_trace(&node.resolve_path("data"), "trial"));
        if !is_running {
            node.kill();
        }
        rename_path(&node, "trash", "usb/Series");
        node.expect_success(&["wipe", "--yes", "--downloads"]);
        assert!(!node.resolve_path("usb/Series").exists());
        assert_eq!(node.read_file("usb/own.mp3"), b"episode");
    }
}

#[test]
fn delete_and_the_wipe_find_downloads_that_have_just_been_moved() {
    for is_running in [true, false] {
        let mut node = download_two_files();
        node.write_file("usb/sorted/1968/own.mp3", b"a.mp3");
        rename_path(&node, "usb/a.mp3", "usb/sorted/1968/first.mp3");
        assert_eq!(run_command(&node, &["download", "delete", "1"]), (Some(0), String::new()));
        assert!(!node.resolve_path("usb/sorted/1968/first.mp3").exists());
        if !is_running {
            node.kill();
        }
        rename_path(&node, "usb/b.mp3", "usb/sorted/second.mp3");
        let (_, stderr) = run_command(&node, &["wipe", "--yes", "--downloads"]);
        assert!(stderr.contains("deleted 1 download."), "{stderr}");
        assert!(!node.resolve_path("usb/sorted/second.mp3").exists());
        assert_eq!(node.read_file("usb/sorted/1968/own.mp3"), b"a.mp3");
    }
}

#[test]
fn wipe_counts_the_downloads_that_it_cannot_find() {
    for is_name_erased in [false, true] {
        let mut node = download_two_files();
        rename_path(&node, "usb/a.mp3", "elsewhere.mp3");
        if is_name_erased {
            wait_until(|| list_downloads(&node)[0]["presence"] == "gone");
            node.stop_process();
        }
        rename_path(&node, "usb/b.mp3", "usb/renamed.mp3");
        let (status, stderr) = run_command(&node, &["wipe", "--yes", "--downloads"]);
        assert!(status == Some(1) && stderr.contains("Not found: 1 download "), "{stderr}");
    }
}

#[test]
fn wipe_removes_an_empty_download_directory_only_if_that_names_the_program() {
    for name in ["Vesna", "Radio"] {
        let node = TestNode::new();
        let config = format!("download_directory = '~/{name}'");
        node.init(&[]);
        node.write_file("data/config.toml", config.as_bytes());
        fs::create_dir(node.resolve_path(name)).unwrap();
        node.expect_success(&["wipe", "--yes"]);
        assert_eq!(node.resolve_path(name).exists(), name == "Radio");
    }
}

#[test]
fn delete_names_the_downloads_that_it_cannot_find() {
    let node = download_two_files();
    rename_path(&node, "usb/a.mp3", "elsewhere.mp3");
    let (status, stderr) = run_command(&node, &["download", "delete", "1", "2", "--all-copies"]);
    let notices = Vec::from_iter(stderr.lines());
    assert!(status == Some(0) && notices.len() == 1, "{status:?}: {stderr}");
    assert!(notices[0].starts_with("Not found: ") && notices[0].contains("a.mp3"), "{stderr}");
    assert_eq!(node.read_file("elsewhere.mp3"), b"a.mp3");
}

#[test]
fn file_that_is_deleted_right_after_its_completion_does_not_return_after_a_kill() {
    let [mut node, source] = start_line();
    for number in 1..=5 {
        let hash = source.share_file(&format!("{number}.mp3"), &[number]);
        node.expect_success(&["get", &hash, "--output", "a.mp3"]);
        let (client, path) = (connect_client(&node), node.resolve_path("a.mp3"));
        let deletion = std::thread::spawn(move || {
            client
                .post::<Value>("downloads/delete", &serde_json::json!({ "ids": [number] }))
                .is_ok()
        });
        while path.exists() && !deletion.is_finished() {
            std::thread::yield_now();
        }
        std::thread::sleep(std::time::Duration::from_micros(500) * number.into());
        node.kill();
        deletion.join().unwrap();
        node.run(&[]);
        let downloads = list_downloads(&node);
        assert!(downloads.iter().all(|download| download["state"] == "missing"), "{downloads:?}");
        assert!(!path.exists());
        node.wait_for_friends();
    }
}

/// Returns the file change counter of the state database, which each transaction increments.
fn count_transactions(node: &TestNode) -> u32 {
    u32::from_be_bytes(node.read_file("data/state.vesna")[24..28].try_into().unwrap())
}

#[test]
fn number_of_transactions_of_a_deletion_does_not_grow_with_its_files() {
    const FILE_COUNT: u32 = 100;
    let [downloader, source] = start_line();
    for index in 0..FILE_COUNT {
        source.write_file(&format!("series/{}/{index}.mp3", index % 3), &index.to_be_bytes());
    }
    source.expect_success(&["share", "add", "series"]);
    let link = source.expect_success(&["collection", "create", "series", "--title", "Samizdat"]);
    let directory = downloader.expect_success(&["get", link.trim(), "--output", "usb/"]);
    downloader.expect_success(&["share", "add", directory.trim(), "--downloads"]);
    assert_eq!(downloader.query_json(&["share", "files"]).len(), FILE_COUNT as usize);

    let initial_count = count_transactions(&downloader);
    downloader.expect_success(&["download", "delete", "1"]);
    let transaction_count = count_transactions(&downloader) - initial_count;
    assert!(transaction_count < FILE_COUNT / 2, "{transaction_count} transactions");
    assert_eq!(fs::read_dir(downloader.resolve_path("usb")).unwrap().count(), 0);
    assert!(!has_trace(&downloader.resolve_path("data"), "Samizdat"));
}

#[cfg(target_os = "linux")]
#[test]
fn deletion_that_cannot_be_stored_is_repeated_without_leaving_a_record() {
    let mut node = download_two_files();
    node.stop_process();
    node.run_with_faulty_disk();
    node.set_writes_failing(true);
    assert_eq!(run_command(&node, &["download", "delete", "1", "2"]).0, Some(1));
    node.set_writes_failing(false);
    node.expect_success(&["download", "delete", "1", "2"]);
    node.kill();
    assert_eq!(fs::read_dir(node.resolve_path("usb")).unwrap().count(), 0);
    assert!(!["a.mp3", "b.mp3"].iter().any(|name| has_trace(&node.resolve_path("data"), name)));
}
