//! What `get` fetches of a signed collection and its later editions. It renames only intact
//! downloads, replaces no file, and fails while a signed name has other content.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::download_identity::{read_directory, run_command, to_map};
use crate::downloads::{connect_client, list_downloads};
use crate::harness::{TestNode, start_line, wait_until};

/// The names and the contents of files.
pub(crate) type Files<'a> = &'a [(&'a str, &'a str)];

pub(crate) const DIRECTORY: &str = "data/downloads/News";
pub(crate) const FIRST_EDITION: Files =
    &[("01.mp3", "take 1"), ("02.mp3", "take 2"), ("03.mp3", "take 3")];

/// Signs `files` as the collection `News`, and returns its hash link.
pub(crate) fn publish_edition(publisher: &TestNode, files: Files) -> String {
    for earlier in publisher.query_json(&["collection", "list"]) {
        publisher.expect_success(&["collection", "remove", earlier["path"].as_str().unwrap()]);
    }
    // In a directory of its own, no file counts as changed.
    let directory = blake3::hash(format!("{files:?}").as_bytes()).to_string();
    for (name, content) in files {
        publisher.write_file(&format!("{directory}/{name}"), content.as_bytes());
    }
    publisher.expect_success(&["share", "add", &directory, "--all-files"]);
    let arguments = ["collection", "create", &directory, "--title", "News", "--sign"];
    publisher.expect_success(&arguments).trim_end().to_owned()
}

pub(crate) fn get_stable_link(publisher: &TestNode) -> String {
    publisher.query_json(&["collection", "list"])[0]["stable_link"].as_str().unwrap().to_owned()
}

/// Returns a listener that has fetched `files`, and their publisher.
pub(crate) fn fetch_first_edition(files: Files) -> [TestNode; 2] {
    let [listener, publisher] = start_line();
    listener.expect_success(&["get", &publish_edition(&publisher, files)]);
    [listener, publisher]
}

#[track_caller]
pub(crate) fn assert_directory(node: &TestNode, expected: Files) {
    assert_eq!(read_directory(node.resolve_path(DIRECTORY)), to_map(expected));
}

#[track_caller]
fn assert_retracted(node: &TestNode, expected: Files) {
    let directory = node.resolve_path(format!("{DIRECTORY} (retracted)"));
    assert_eq!(read_directory(directory), to_map(expected));
}

/// Runs `get` with `arguments`, which must fail because `name` is not the signed file.
#[track_caller]
pub(crate) fn expect_name_conflict(node: &TestNode, arguments: &[&str], name: &str) {
    let expected = format!("{name}\" is not the file that the publisher has signed");
    let (status, stderr) = run_command(node, &[&["get"], arguments].concat());
    assert!(status == Some(1) && stderr.contains(&expected), "{status:?}: {stderr}");
}

pub(crate) fn find_id(node: &TestNode, name: &str) -> String {
    let download = list_downloads(node).into_iter().find(|download| download["name"] == name);
    download.unwrap()["id"].to_string()
}

#[test]
fn edition_renames_episodes_in_a_chain() {
    let [listener, publisher] = &fetch_first_edition(FIRST_EDITION);
    let second_edition: Files = &[("02.mp3", "take 1"), ("03.mp3", "take 2"), ("04.mp3", "take 3")];
    listener.expect_success(&["get", &publish_edition(publisher, second_edition)]);
    assert_directory(listener, second_edition);
    listener.expect_success(&["download", "delete", &find_id(listener, "02.mp3")]);
    assert_directory(listener, &second_edition[1..]);
}

#[test]
fn each_edition_that_reuses_a_name_retracts_the_earlier_file() {
    let [listener, publisher] = &fetch_first_edition(&[("latest.mp3", "day 1")]);
    for content in ["day 2", "day 3"] {
        listener.expect_success(&["get", &publish_edition(publisher, &[("latest.mp3", content)])]);
        assert_directory(listener, &[("latest.mp3", content)]);
    }
    assert_retracted(listener, &[("latest.mp3", "day 1"), ("latest (2).mp3", "day 2")]);
    // An episode that is listed again returns.
    let files = [("1.mp3", "day 1"), ("latest.mp3", "day 3")];
    listener.expect_success(&["get", &publish_edition(publisher, &files)]);
    assert_directory(listener, &files);
    assert_retracted(listener, &[("latest (2).mp3", "day 2")]);
}

#[test]
fn edited_episode_stays_in_its_directory_and_yields_its_name_to_a_correction() {
    let [listener, publisher] = &fetch_first_edition(FIRST_EDITION);
    let edits = [("01.mp3", "edit 1"), ("02.mp3", "edit 2")];
    for (name, content) in edits {
        listener.write_file(&format!("{DIRECTORY}/{name}"), content.as_bytes());
    }
    let link = publish_edition(publisher, &[("01.mp3", "corrected")]);
    listener.expect_success(&["get", &link]);
    assert_directory(
        listener,
        &[("01 (changed).mp3", "edit 1"), edits[1], ("01.mp3", "corrected")],
    );
    assert_retracted(listener, &FIRST_EDITION[2..]);
}

#[test]
fn kills_during_renames_leave_each_file_its_name_and_its_record() {
    let create_files = |prefix: &str| {
        Vec::from_iter(
            (0..100).map(|number| (format!("{prefix}{number:03}.mp3"), number.to_string())),
        )
    };
    let [old_files, new_files] = ["old", "new"].map(create_files);
    let [old_files, new_files] = [&old_files, &new_files]
        .map(|files| Vec::from_iter(files.iter().map(|(name, content)| (&**name, &**content))));
    let [mut listener, publisher] = fetch_first_edition(&old_files);
    let link = publish_edition(&publisher, &new_files);
    connect_client(&listener).post::<Value>("downloads", &json!({ "hash": link })).unwrap();
    for (name, _) in new_files.iter().step_by(15) {
        let path = listener.resolve_path(DIRECTORY).join(name);
        let deadline = Instant::now() + Duration::from_secs(60);
        while !path.exists() {
            assert!(Instant::now() < deadline, "{name} is absent");
            std::thread::sleep(Duration::from_micros(200));
        }
        listener.kill();
        listener.run(&[]);
    }
    listener.expect_success(&["get", &link]);
    assert_directory(&listener, &new_files);
    assert_eq!(listener.query_json(&["download", "list", "--all"]).len(), 1 + new_files.len());
    listener.expect_success(&["download", "delete", &find_id(&listener, "News")]);
    assert!(!listener.resolve_path(DIRECTORY).exists());
}

#[test]
fn rename_to_the_same_sanitized_name_adds_no_number() {
    let [listener, publisher] = &fetch_first_edition(&[("1\u{202e}.mp3", "take 1")]);
    assert_directory(listener, &[("1.mp3", "take 1")]);
    listener.expect_success(&["get", &publish_edition(publisher, &[("1.mp3", "take 1")])]);
    assert_directory(listener, &[("1.mp3", "take 1")]);
}

#[test]
fn deleting_retracted_entries_keeps_the_episodes_that_took_their_names() {
    let [listener, publisher] = &fetch_first_edition(FIRST_EDITION);
    let second_edition: Files = &[("01.mp3", "take 2"), ("02.mp3", "take 3")];
    let link = publish_edition(publisher, second_edition);
    fs::remove_file(listener.resolve_path(DIRECTORY).join("01.mp3")).unwrap();
    listener.expect_success(&["get", &link]);
    for download in list_downloads(listener).iter().filter(|row| row["is_retracted"] == true) {
        listener.expect_success(&["download", "delete", &download["id"].to_string(), "--force"]);
    }
    assert_directory(listener, second_edition);
}

#[test]
fn damaged_episode_is_kept_and_yields_its_name_to_the_original() {
    // The first two change the file's stamp. The last is like bit rot, which only a hash finds.
    for (content, options) in [("cut", &[][..]), ("edit 1", &[]), ("rot: 1", &["--all"])] {
        let [listener, publisher] = &fetch_first_edition(FIRST_EDITION);
        let path = listener.resolve_path(DIRECTORY).join("01.mp3");
        let modified_time = path.metadata().unwrap().modified().unwrap();
        fs::write(&path, content).unwrap();
        if !options.is_empty() {
            fs::File::options()
                .write(true)
                .open(path)
                .unwrap()
                .set_modified(modified_time)
                .unwrap();
        }
        let link = get_stable_link(publisher);
        for _ in 0..2 {
            listener.expect_success(&[&["get", &link], options].concat());
            assert_directory(listener, &[&[("01 (changed).mp3", content)], FIRST_EDITION].concat());
        }
        // It is still a download, which a wipe finds and only a forced command deletes.
        let id = find_id(listener, "01 (changed).mp3");
        listener.expect_failure(&["download", "delete", &id], "--force");
        listener.expect_success(&["download", "delete", &id, "--force"]);
        assert_directory(listener, FIRST_EDITION);
    }
}

#[test]
fn later_selection_adds_to_one_that_is_waiting() {
    for members in [json!("all"), Value::Null] {
        let [listener, mut publisher] = start_line();
        let link = publish_edition(&publisher, FIRST_EDITION);
        publisher.stop_process();
        for members in [members, json!(["02.mp3"])] {
            let item = json!({ "hash": link, "members": members });
            connect_client(&listener).post::<Value>("downloads", &item).unwrap();
        }
        publisher.run(&[]);
        wait_until(|| list_downloads(&listener)[0]["state"] == "completed");
        assert_directory(&listener, FIRST_EDITION);
    }
}

#[test]
fn new_episode_under_the_former_name_of_a_deleted_one_is_fetched() {
    let [listener, publisher] =
        &fetch_first_edition(&[("0.mp3", "day 0"), ("latest.mp3", "day 1")]);
    listener.expect_success(&["download", "delete", &find_id(listener, "latest.mp3")]);
    let files = [("0.mp3", "day 0"), ("1.mp3", "day 1"), ("latest.mp3", "day 2")];
    listener.expect_success(&["get", &publish_edition(publisher, &files)]);
    assert_directory(listener, &[files[0], files[2]]);
}

#[test]
fn episodes_that_were_all_deleted_do_not_return_until_the_collection_is_deleted() {
    let [mut listener, publisher] = fetch_first_edition(FIRST_EDITION);
    for (name, _) in FIRST_EDITION {
        listener.expect_success(&["download", "delete", &find_id(&listener, name)]);
    }
    listener.kill();
    listener.run(&[]);
    let mut files = FIRST_EDITION.to_vec();
    for added in [("04.mp3", "take 4"), ("05.mp3", "take 5")] {
        files.push(added);
        listener.expect_success(&["get", &publish_edition(&publisher, &files)]);
        assert_directory(&listener, &[added]);
        fs::remove_file(listener.resolve_path(DIRECTORY).join(added.0)).unwrap();
        wait_until(|| list_downloads(&listener)[0]["presence"] == "gone");
        listener.stop_process();
        listener.run(&[]);
    }
    listener.expect_success(&["download", "delete", &find_id(&listener, "News")]);
    assert!(list_downloads(&listener).is_empty());
}

#[test]
fn later_episodes_of_a_shared_directory_are_offered_only_by_a_command() {
    let [listener, publisher] = &fetch_first_edition(&FIRST_EDITION[..1]);
    listener.expect_success(&["share", "add", DIRECTORY]);
    listener.expect_success(&["get", &publish_edition(publisher, FIRST_EDITION)]);
    let count_offered = || listener.expect_success(&["share", "files"]).matches(".mp3").count();
    assert_eq!(count_offered(), 1);
    listener.expect_success(&["share", "add", DIRECTORY, "--downloads"]);
    assert_eq!(count_offered(), 3);
}

#[test]
fn rest_of_a_replaced_edition_is_fetched() {
    let [listener, publisher] = &start_line();
    listener.expect_success(&[
        "get",
        &publish_edition(publisher, &FIRST_EDITION[..2]),
        "--only",
        "01.mp3",
    ]);
    publish_edition(publisher, FIRST_EDITION);
    listener.expect_success(&["download", "resume", "1"]);
    wait_until(|| list_downloads(listener)[0]["collection"]["completed_file_count"] == 2);
    assert_directory(listener, &FIRST_EDITION[..2]);
}

#[test]
fn downloads_move_with_the_data_directory() {
    for is_started in [true, false] {
        let [mut listener, publisher] = fetch_first_edition(&FIRST_EDITION[..2]);
        listener.stop_process();
        let mut moved = TestNode::new();
        fs::rename(listener.resolve_path("data"), moved.resolve_path("data")).unwrap();
        if is_started {
            moved.run(&[]);
            assert!(list_downloads(&moved).iter().all(|download| download["state"] == "completed"));
            moved.expect_success(&["get", &publish_edition(&publisher, FIRST_EDITION), "--wait"]);
            assert_directory(&moved, FIRST_EDITION);
        }
        moved.expect_success(&["wipe", "--yes", "--downloads"]);
        assert!(!moved.resolve_path("data").exists() && !listener.resolve_path("data").exists());
    }
}

#[test]
fn kills_between_a_record_and_its_rename_lose_no_file() {
    let [mut listener, publisher] = start_line();
    let names = Vec::from_iter((0..300).map(|number| format!("{number:03}.mp3")));
    let files = Vec::from_iter(names.iter().map(|name| (name.as_str(), name.as_str())));
    let item = json!({ "hash": publish_edition(&publisher, &files) });
    connect_client(&listener).post::<Value>("downloads", &item).unwrap();
    let [directory, database_path] =
        [DIRECTORY, "data/state.vesna"].map(|path| listener.resolve_path(path));
    let count_files = || read_directory(&directory).len();
    wait_until(|| count_files() > 0);
    for _ in (0..15).take_while(|_| count_files() < files.len()) {
        // The node commits a record just before each rename.
        let read_time = || database_path.metadata().unwrap().modified().unwrap();
        let (old_time, deadline) = (read_time(), Instant::now() + Duration::from_secs(5));
        while read_time() == old_time && Instant::now() < deadline {
            std::thread::yield_now();
        }
        listener.kill();
        listener.run(&[]);
    }
    listener.wait_for_friends();
    wait_until(|| list_downloads(&listener)[0]["state"] == "completed");
    assert_directory(&listener, &files);
}

#[test]
fn selection_of_other_files_still_fetches_a_correction() {
    let [listener, publisher] = &fetch_first_edition(&FIRST_EDITION[..1]);
    let files = [("01.mp3", "corrected"), ("02.mp3", "take 2"), ("03.mp3", "take 3")];
    listener.expect_success(&["get", &publish_edition(publisher, &files), "--only", "02.mp3"]);
    assert_directory(listener, &files[..2]);
}

#[test]
fn share_of_a_deleted_directory_offers_no_collection_that_takes_its_name() {
    let [listener, publisher] = &start_line();
    listener.write_file(&format!("{DIRECTORY}/own.mp3"), b"own");
    listener.expect_success(&["share", "add", DIRECTORY]);
    fs::remove_dir_all(listener.resolve_path(DIRECTORY)).unwrap();
    listener.expect_success(&["get", &publish_edition(publisher, FIRST_EDITION)]);
    assert_directory(listener, FIRST_EDITION);
    listener.write_file(&format!("{DIRECTORY}/marker.mp3"), b"marker");
    listener.expect_success(&["share", "add", &format!("{DIRECTORY}/marker.mp3")]);
    let files = listener.expect_success(&["share", "files"]);
    assert!(files.contains("marker.mp3") && files.matches(".mp3").count() == 1, "{files}");
}

#[test]
fn rest_of_a_replaced_edition_is_fetched_into_a_moved_data_directory() {
    let [mut listener, publisher] = start_line();
    let link = publish_edition(&publisher, &FIRST_EDITION[..2]);
    listener.expect_success(&["get", &link, "--only", "01.mp3"]);
    publish_edition(&publisher, FIRST_EDITION);
    listener.stop_process();
    let mut moved = TestNode::new();
    fs::rename(listener.resolve_path("data"), moved.resolve_path("data")).unwrap();
    moved.run(&[]);
    moved.expect_success(&["download", "resume", "1"]);
    wait_until(|| list_downloads(&moved)[0]["collection"]["completed_file_count"] == 2);
    assert_directory(&moved, &FIRST_EDITION[..2]);
}

#[test]
fn other_file_under_the_name_of_a_new_episode_fails_the_request() {
    let [listener, publisher] = &fetch_first_edition(&FIRST_EDITION[..1]);
    listener.write_file(&format!("{DIRECTORY}/02.mp3"), b"other");
    let link = publish_edition(publisher, &FIRST_EDITION[..2]);
    let (status, stderr) = run_command(listener, &["get", &link]);
    assert!(status == Some(1) && stderr.contains("02.mp3"), "{status:?}: {stderr}");
    assert_directory(listener, &[FIRST_EDITION[0], ("02.mp3", "other"), ("02 (2).mp3", "take 2")]);
    let directory = listener.resolve_path(DIRECTORY);
    fs::rename(directory.join("02.mp3"), directory.join("own.mp3")).unwrap();
    listener.expect_success(&["get", &link]);
    assert_directory(listener, &[FIRST_EDITION[0], FIRST_EDITION[1], ("own.mp3", "other")]);
    listener.expect_success(&["download", "delete", &find_id(listener, "News")]);
    assert_directory(listener, &[("own.mp3", "other")]);
}

#[test]
fn other_file_under_the_name_of_a_deleted_episode_fails_the_request() {
    for (name, saved_name) in [("01.mp3", "01.mp3"), ("Why?.mp3", "Why_.mp3")] {
        let [mut listener, publisher] = fetch_first_edition(&[(name, "take 1"), FIRST_EDITION[1]]);
        let (path, link) = (format!("{DIRECTORY}/{saved_name}"), get_stable_link(&publisher));
        listener.expect_success(&["download", "delete", &find_id(&listener, name)]);
        listener.write_file(&path, b"other");
        let (status, stderr) = run_command(&listener, &["get", &link]);
        assert!(status == Some(1) && stderr.contains(saved_name), "{status:?}: {stderr}");
        listener.kill();
        listener.run(&[]);
        wait_until(|| list_downloads(&listener)[0]["failure"]["reason"] == "name_conflict");
        assert_eq!(listener.read_file(&path), b"other");

        listener.write_file(&path, b"take 1");
        listener.expect_success(&["download", "resume", &find_id(&listener, "News")]);
        wait_until(|| list_downloads(&listener)[0]["state"] == "completed");
    }
}

#[test]
fn episodes_that_share_a_sanitized_name_are_no_conflict() {
    let files = [("1*.mp3", "take 1"), ("1?.mp3", "take 2"), ("1_.mp3", "take 3")];
    let [listener, publisher] = &fetch_first_edition(&files);
    listener.expect_success(&["get", &get_stable_link(publisher)]);
    assert_eq!(read_directory(listener.resolve_path(DIRECTORY)).len(), files.len());
}

#[test]
fn correction_of_a_duplicated_episode_is_fetched() {
    let [listener, publisher] = &fetch_first_edition(&[("01.mp3", "take 1"), ("02.mp3", "take 1")]);
    listener.expect_success(&[
        "get",
        &publish_edition(publisher, FIRST_EDITION),
        "--only",
        "03.mp3",
    ]);
    assert_directory(listener, FIRST_EDITION);
}

#[test]
fn renamed_episode_is_verified_without_a_holder() {
    let [listener, _relay, mut publisher] = start_line();
    let link = publish_edition(&publisher, FIRST_EDITION);
    listener.expect_success(&["get", &link]);
    publisher.stop_process();
    let directory = listener.resolve_path(DIRECTORY);
    fs::rename(directory.join("01.mp3"), directory.join("heard.mp3")).unwrap();
    listener.expect_success(&["get", &link]);
    assert_directory(&listener, &[("heard.mp3", "take 1"), FIRST_EDITION[1], FIRST_EDITION[2]]);
}

#[test]
fn repeated_hash_link_fetches_no_declined_episode() {
    let [listener, publisher] = &start_line();
    let link = publish_edition(publisher, FIRST_EDITION);
    listener.expect_success(&["get", &link, "--only", "01.mp3", "02.mp3"]);
    listener.expect_success(&["download", "delete", &find_id(listener, "02.mp3")]);
    listener.expect_success(&["get", &link]);
    assert_directory(listener, &FIRST_EDITION[..1]);
    listener.expect_success(&["get", &link, "--all"]);
    assert_directory(listener, FIRST_EDITION);
}

#[test]
fn get_waits_for_the_holder_of_a_stable_link() {
    let [listener, mut publisher] = start_line();
    publish_edition(&publisher, FIRST_EDITION);
    let mut command = listener.build_command(&["get", &get_stable_link(&publisher), "--wait"]);
    publisher.stop_process();
    let mut process = command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(process.stderr.take().unwrap()).lines();
    let notice = lines.next();
    publisher.run(&[]);
    assert!(process.wait().unwrap().success(), "{notice:?}");
    assert_directory(&listener, FIRST_EDITION);
}

#[test]
fn mistyped_selection_leaves_the_collection_completed() {
    let [listener, publisher] = &start_line();
    let link = publish_edition(publisher, &[FIRST_EDITION[0], ("extra/02.mp3", "take 2")]);
    listener.expect_success(&["get", &link, "--only", "01.mp3"]);
    let (status, stderr) = run_command(listener, &["get", &link, "--only", "typo.mp3"]);
    assert!(status == Some(1) && stderr.contains("typo.mp3"), "{stderr}");
    assert_eq!(list_downloads(listener)[0]["state"], "completed");
    listener.expect_success(&["get", &link, "--only", "extra/"]);
}

#[test]
fn request_for_a_replaced_edition_is_moved_after_a_restart() {
    let [mut listener, publisher] = start_line();
    let hash = publish_edition(&publisher, &FIRST_EDITION[..2]);
    publish_edition(&publisher, FIRST_EDITION);
    let item = json!({ "hash": hash, "stable_link": get_stable_link(&publisher) });
    connect_client(&listener).post::<Value>("downloads", &item).unwrap();
    listener.kill();
    listener.run(&[]);
    let is_completed = || list_downloads(&listener).iter().any(|row| row["state"] == "completed");
    wait_until(|| is_completed() || list_downloads(&listener)[0]["stall"] == "not_found");
    assert!(is_completed(), "a restart leaves the request for a replaced edition");
}

#[test]
fn selection_succeeds_while_another_file_is_waiting_paused_or_cancelled() {
    let [listener, publisher] = start_line();
    let link = publish_edition(&publisher, FIRST_EDITION);
    // Without a holder for `03.mp3`, the collection cannot complete.
    let directory = blake3::hash(format!("{FIRST_EDITION:?}").as_bytes());
    fs::remove_file(publisher.resolve_path(format!("{directory}/03.mp3"))).unwrap();
    let (status, stderr) = run_command(&listener, &["get", &link]);
    assert!(status == Some(1) && stderr.contains("no reachable node shares 1 of"), "{stderr}");
    let id = find_id(&listener, "News");
    let arguments = ["get", &link, "--only", "02.mp3"];
    let output = listener.expect_success(&arguments);
    assert!(output.trim_end().ends_with(DIRECTORY), "{output}");
    for command in ["pause", "cancel"] {
        listener.expect_success(&["download", command, &id]);
        fs::remove_file(listener.resolve_path(DIRECTORY).join("02.mp3")).unwrap();
        assert_eq!(listener.expect_success(&arguments), output);
        assert_directory(&listener, &FIRST_EDITION[..2]);
    }

    listener.expect_success(&["download", "delete", &find_id(&listener, "02.mp3")]);
    listener.write_file(&format!("{DIRECTORY}/02.mp3"), b"own file");
    expect_name_conflict(&listener, &arguments[1..], "02.mp3");
}

#[test]
fn selected_directory_fetches_its_deleted_and_omitted_files() {
    let [listener, publisher] = &start_line();
    let link = publish_edition(
        publisher,
        &[("a/1.mp3", "1"), ("a/2.mp3", "2"), ("a/3.mp3", "3"), ("4.mp3", "4")],
    );
    listener.expect_success(&["get", &link, "--only", "a/1.mp3", "a/2.mp3"]);
    listener.expect_success(&["download", "delete", &find_id(listener, "2.mp3")]);
    assert!(listener.expect_success(&["download", "list"]).contains("1 of 1 file"));
    listener.expect_success(&["get", &link, "--only", "a"]);
    assert_eq!(read_directory(listener.resolve_path(DIRECTORY).join("a")).len(), 3);
    assert_directory(listener, &[]);
}

#[test]
fn episode_of_a_cleared_collection_is_found_and_deleted_and_does_not_return() {
    let [listener, publisher] = &fetch_first_edition(&FIRST_EDITION[..2]);
    listener.expect_success(&["download", "cancel", "1"]);
    assert!(list_downloads(listener).is_empty());
    assert_eq!(listener.query_json(&["download", "list", "--all"]).len(), 2);
    let [found] = &listener.query_json(&["download", "list", "news", "02"])[..] else {
        panic!("expected one file")
    };
    listener.expect_success(&["download", "delete", &found["id"].to_string()]);
    listener.expect_success(&["get", &publish_edition(publisher, FIRST_EDITION)]);
    assert_directory(listener, &[FIRST_EDITION[0], FIRST_EDITION[2]]);
}

#[test]
fn swapped_episodes_are_kept_and_yield_the_signed_names() {
    let files = [("1?.mp3", "take 1"), ("2?.mp3", "take 2")];
    let [listener, publisher] = &start_line();
    let link = publish_edition(publisher, &files);
    listener.expect_success(&["get", &link]);
    let directory = listener.resolve_path(DIRECTORY);
    for (old_name, name) in [("1_.mp3", "x"), ("2_.mp3", "1_.mp3"), ("x", "2_.mp3")] {
        fs::rename(directory.join(old_name), directory.join(name)).unwrap();
    }
    listener.expect_success(&["get", &link]);
    let changed = [("1_ (changed).mp3", "take 2"), ("2_ (changed).mp3", "take 1")];
    assert_directory(listener, &[changed, [("1_.mp3", "take 1"), ("2_.mp3", "take 2")]].concat());
}

#[test]
fn deleted_episode_stays_declined_through_editions_that_lack_it() {
    let [mut listener, publisher] = fetch_first_edition(FIRST_EDITION);
    listener.expect_success(&["download", "delete", &find_id(&listener, "01.mp3")]);
    let added = ("04.mp3", "take 4");
    let kept = [FIRST_EDITION[1], FIRST_EDITION[2], added];
    for files in [&kept[..2], &kept] {
        listener.expect_success(&["get", &publish_edition(&publisher, files)]);
    }
    listener.kill();
    listener.run(&[]);
    listener.wait_for_friends();
    let files = [FIRST_EDITION, &[added]].concat();
    let link = publish_edition(&publisher, &files);
    listener.expect_success(&["get", &link]);
    assert_directory(&listener, &kept);
    listener.expect_success(&["get", &link, "--only", "01.mp3"]);
    assert_directory(&listener, &files);
}

#[test]
fn list_shows_a_name_conflict_without_a_request() {
    let [listener, _publisher] = &fetch_first_edition(FIRST_EDITION);
    let path = listener.resolve_path(DIRECTORY).join("01.mp3");
    fs::rename(&path, path.with_file_name("heard.mp3")).unwrap();
    assert_eq!(list_downloads(listener)[0]["state"], "completed");
    fs::write(&path, "take 9").unwrap();
    wait_until(|| list_downloads(listener)[0]["failure"]["reason"] == "name_conflict");
    fs::remove_file(&path).unwrap();
    wait_until(|| list_downloads(listener)[0]["state"] == "completed");
    assert_directory(listener, &[("heard.mp3", "take 1"), FIRST_EDITION[1], FIRST_EDITION[2]]);
}

#[test]
fn episode_that_is_deleted_while_it_is_retracted_stays_declined() {
    let [listener, publisher] = &fetch_first_edition(FIRST_EDITION);
    listener.expect_success(&["get", &publish_edition(publisher, &FIRST_EDITION[1..])]);
    listener.expect_success(&["download", "delete", &find_id(listener, "01.mp3")]);
    let files = [FIRST_EDITION, &[("04.mp3", "take 4")]].concat();
    listener.expect_success(&["get", &publish_edition(publisher, &files)]);
    assert_directory(listener, &files[1..]);
}

#[test]
fn no_other_download_is_saved_among_the_retracted_files_or_completed_by_one() {
    let [listener, publisher] = &fetch_first_edition(FIRST_EDITION);
    listener.expect_success(&["get", &publish_edition(publisher, &FIRST_EDITION[1..])]);
    let link = format!("vesna:{}?name=kept.mp3", blake3::hash(FIRST_EDITION[0].1.as_bytes()));
    let output = format!("{DIRECTORY} (retracted)/");
    listener.expect_failure(&["get", &link, "--output", &output], "holds a collection");
    listener.expect_success(&["get", &link]);
    listener.expect_success(&["download", "delete", &find_id(listener, "News")]);
    let expected = to_map(&[("kept.mp3", FIRST_EDITION[0].1)]);
    assert_eq!(read_directory(listener.resolve_path("data/downloads")), expected);
}
