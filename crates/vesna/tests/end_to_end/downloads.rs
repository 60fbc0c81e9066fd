//! A download from its request to its deletion, as a user of the command line sees it.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::process::Stdio;
use std::time::SystemTime;

use serde_json::{Value, json};
use vesna::api::Client;

use crate::harness::{TestNode, generate_content, start_line, wait_until};

pub(crate) fn list_downloads(node: &TestNode) -> Vec<Value> {
    node.query_json(&["download", "list"])
}

/// Returns whether the name or the content of a file below `directory` has `text`.
pub(crate) fn has_trace(directory: &Path, text: &str) -> bool {
    fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).any(|path| {
        path.to_string_lossy().contains(text)
            || (path.is_dir() && has_trace(&path, text))
            || String::from_utf8_lossy(&fs::read(&path).unwrap_or_default()).contains(text)
    })
}

pub(crate) fn connect_client(node: &TestNode) -> Client {
    Client::connect(&node.resolve_path("data")).unwrap()
}

pub(crate) fn share_downloads(node: &TestNode) {
    let change = json!({ "share_downloads": true });
    connect_client(node).call::<Value>(ureq::http::Method::PATCH, "settings", &change).unwrap();
}

#[test]
fn listener_serves_no_download() {
    let [third, listener, source] = &start_line();
    let hash = source.share_file("Интервью.mp3", &generate_content(300_000));
    assert!(listener.query_json(&["get", &hash])[0]["offered_until_unix_s"].is_null());
    source.expect_success(&["share", "remove", "radio"]);
    assert!(!third.build_command(&["get", &hash]).output().unwrap().status.success());
}

#[test]
fn completed_download_is_offered_by_hash_for_a_while_and_the_user_is_told() {
    let [third, downloader, source] = &start_line();
    share_downloads(downloader);
    let hash = source.share_file("Интервью.mp3", &generate_content(300_000));
    let output = downloader.build_command(&["get", &hash]).output().unwrap();
    let notice = String::from_utf8(output.stderr).unwrap();
    assert!(notice.contains("minutes") && notice.contains("share add"), "{notice}");
    let download = list_downloads(downloader).remove(0);
    let now_s = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let remaining_s = download["offered_until_unix_s"].as_u64().unwrap() - now_s;
    assert!((15 * 60..=60 * 60).contains(&remaining_s), "{remaining_s}");
    assert_eq!(download["is_in_library"], false);

    source.expect_success(&["share", "remove", "radio"]);
    let path = third.expect_success(&["get", &hash]);
    assert!(!path.contains("Интервью"), "{path}");
    assert!(third.read_file(path.trim_end()) == generate_content(300_000));

    downloader.expect_success(&["share", "add", download["path"].as_str().unwrap()]);
    assert_eq!(list_downloads(downloader)[0]["is_in_library"], true);
    assert!(third.search_first_line(&["интервью"]).contains(&hash));
}

#[test]
fn recording_without_a_name_gets_the_extension_of_its_format() {
    let [third, downloader, source] = &start_line();
    share_downloads(downloader);
    let hash = source.share_file("a.flac", &[b"fLaC", &generate_content(1000)[..]].concat());
    // Its malformed metadata is flagged, so only naming the file accepts it.
    source.expect_success(&["share", "add", "radio/a.flac"]);
    downloader.expect_success(&["get", &hash]);
    source.expect_success(&["share", "remove", "radio"]);
    let download = third.query_json(&["get", &hash]).remove(0);
    assert_eq!(download["name"], format!("{}.flac", &hash[..16]));
}

#[test]
fn delete_removes_the_file_its_directory_and_every_record() {
    let [downloader, source] = &start_line();
    let hash = source.share_file("forbidden series/samizdat.mp3", &generate_content(3_000_000));
    downloader.expect_success(&["get", &hash]);
    let data_directory = downloader.resolve_path("data");
    assert!(data_directory.join("downloads/forbidden series/samizdat.mp3").exists());

    downloader.expect_success(&["download", "delete", "1"]);
    assert_eq!(list_downloads(downloader), [] as [Value; 0]);
    assert_eq!(downloader.expect_success(&["share", "files"]), "");
    assert_eq!(fs::read_dir(data_directory.join("downloads")).unwrap().count(), 0);
    for text in ["samizdat", "forbidden", &hash] {
        wait_until(|| !has_trace(&data_directory, text));
    }
}

#[test]
fn delete_spares_a_file_that_the_user_has_replaced() {
    let [downloader, source] = &start_line();
    downloader.expect_success(&["get", &source.share_file("a.mp3", b"recording"), "-o", "a.mp3"]);
    downloader.write_file("a.mp3", b"the user's own work");
    downloader.expect_failure(&["download", "delete", "1"], "has changed");
    assert_eq!(downloader.read_file("a.mp3"), b"the user's own work");
}

#[test]
fn file_deleted_by_hand_is_missing_leaves_no_name_on_disk_and_is_fetched_again() {
    let [downloader, source] = &start_line();
    let content = generate_content(3_000_000);
    let hash = source.share_file("samizdat.mp3", &content);
    let path = downloader.expect_success(&["get", &hash]);
    fs::remove_file(path.trim_end()).unwrap();
    assert_eq!(list_downloads(downloader)[0]["state"], "missing");
    wait_until(|| !has_trace(&downloader.resolve_path("data"), "samizdat"));

    assert_eq!(downloader.expect_success(&["get", &hash]), path);
    assert!(downloader.read_file(path.trim_end()) == content);
}

#[test]
fn get_gives_up_without_a_holder_while_the_download_and_get_wait_go_on() {
    let [downloader, source] = &start_line();
    let hash = blake3::hash(b"late").to_string();
    let mut command = downloader.build_command(&["get", "--wait", &hash]);
    let waiting = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    downloader.expect_failure(&["get", &hash], "no reachable node shares");
    let download = list_downloads(downloader).remove(0);
    assert_eq!([&download["state"], &download["stall"]], ["running", "not_found"]);

    source.share_file("late.mp3", b"late");
    let path = downloader.expect_success(&["get", &hash]);
    let output = waiting.wait_with_output().unwrap();
    assert_eq!(String::from_utf8(output.stdout).unwrap(), path);
    assert!(String::from_utf8(output.stderr).unwrap().contains("Waiting"));
}

#[test]
fn download_reports_no_holder_if_the_only_one_has_stopped_since_the_search() {
    let [downloader, _relay, mut source] = start_line();
    let hash = source.share_file("interview.mp3", b"content");
    wait_until(|| !downloader.query_json(&["search", "interview", "--timeout", "5"]).is_empty());
    source.kill();
    let mut get = downloader.build_command(&["get", &hash]).stderr(Stdio::piped()).spawn().unwrap();
    // The route of the hit lasts for 10 minutes, which is beyond this timeout.
    wait_until(|| get.try_wait().unwrap().is_some());
    let stderr = String::from_utf8(get.wait_with_output().unwrap().stderr).unwrap();
    assert!(stderr.contains("no reachable node shares"), "{stderr}");
}

#[test]
fn new_download_completes_behind_300_that_have_no_holder() {
    let [downloader, source] = &start_line();
    let items: Vec<Value> =
        (0..300).map(|number| json!({ "hash": format!("{number:064}") })).collect();
    let batch = json!({ "items": items });
    let _: Value = connect_client(downloader).post("downloads/batch", &batch).unwrap();
    downloader.expect_success(&["get", &source.share_file("new.mp3", b"new")]);
    assert_eq!(downloader.query_json(&["status"])[0]["active_download_count"], 300);
}

#[test]
fn file_that_is_at_the_destination_after_a_restart_completes_the_download() {
    let mut node = TestNode::start();
    share_downloads(&node);
    let content = generate_content(3_000_000);
    let item = json!({ "hash": blake3::hash(&content).to_string(), "name": "a.mp3" });
    let _: Value = connect_client(&node).post("downloads", &item).unwrap();
    node.kill();
    node.write_file("data/downloads/a.mp3", &content);

    node.run(&[]);
    wait_until(|| list_downloads(&node)[0]["state"] == "completed");
    assert_eq!(list_downloads(&node)[0]["verified_bytes"], content.len());
    assert_eq!(fs::read_dir(node.resolve_path("data/downloads")).unwrap().count(), 1);
    // No record says that the node has created the file, so it may be the user's own.
    assert!(list_downloads(&node)[0]["offered_until_unix_s"].is_null());
    let hash = item["hash"].as_str().unwrap();
    let copy_path = node.expect_success(&["get", hash, "-o", "b.mp3"]);
    assert!(node.read_file(copy_path.trim_end()) == content);
}

/// The kill follows the rename at once. The assertions hold whether or not the completion was stored.
#[test]
fn crash_after_the_final_rename_leaves_a_completed_download() {
    for _ in 0..3 {
        let [mut node, mut source] = start_line();
        share_downloads(&node);
        let content = generate_content(3_000_000);
        let hash = source.share_file("a.mp3", &content);
        let item = json!({ "hash": hash, "name": "a.mp3" });
        let _: Value = connect_client(&node).post("downloads", &item).unwrap();
        let (path, start_time) =
            (node.resolve_path("data/downloads/a.mp3"), std::time::Instant::now());
        while !path.exists() {
            assert!(start_time.elapsed().as_secs() < 120, "timeout while waiting for {path:?}");
            std::thread::sleep(std::time::Duration::from_micros(100));
        }
        node.kill();
        source.kill();

        node.run(&[]);
        wait_until(|| list_downloads(&node)[0]["state"] == "completed");
        assert_eq!(list_downloads(&node)[0]["verified_bytes"], content.len());
        assert_eq!(fs::read_dir(node.resolve_path("data/downloads")).unwrap().count(), 1);
        let copy_path = node.expect_success(&["get", &hash, "-o", "b.mp3"]);
        assert!(node.read_file(copy_path.trim_end()) == content);
        wait_until(|| !list_downloads(&node)[0]["offered_until_unix_s"].is_null());
    }
}

#[test]
fn name_in_the_link_is_used_and_made_safe() {
    let [downloader, source] = &start_line();
    let hash = source.share_file("lies/false name.mp3", b"content");
    let long_name = format!("{}.mp3", "я".repeat(200));
    let numbered_name = format!("{}12.mp3", "я".repeat(200));
    for (name, expected) in [
        ("true%20name.mp3", "true name.mp3"),
        ("..%2F..%2Fidentity.vesna", "_.._identity.vesna"),
        ("CON.mp3", "_CON.mp3"),
        (&long_name, &format!("{}.mp3", "я".repeat(125))),
        (&numbered_name, &format!("{}…{}12.mp3", "я".repeat(93), "я".repeat(30))),
    ] {
        let path = downloader.expect_success(&["get", &format!("vesna:{hash}?name={name}")]);
        assert_eq!(
            Path::new(path.trim_end()),
            downloader.resolve_path("data/downloads").join(expected)
        );
        downloader.expect_success(&[
            "download",
            "delete",
            &list_downloads(downloader)[0]["id"].to_string(),
        ]);
    }
}

#[test]
fn directories_from_a_source_stay_out_of_those_of_the_home_directory() {
    let [downloader, source] = &start_line();
    let hash = source.share_file("Library/LaunchAgents/a.mp3", b"content");
    downloader.expect_success(&["get", &hash, "--output", "~"]);
    assert_eq!(downloader.read_file("Vesna/Library/LaunchAgents/a.mp3"), b"content");
}

/// Returns the path of a download whose name, in Windows-1251, fits its holder's disk, and takes
/// twice as many bytes in a hit.
#[cfg(target_os = "linux")]
fn download_long_name() -> String {
    use std::os::unix::ffi::OsStrExt;
    let [downloader, source] = &start_line();
    let word = b"\xe8\xed\xf2\xe5\xf0\xe2\xfc\xfe \xf1 \xe0\xe2\xf2\xee\xf0\xee\xec ";
    let name = [&word.repeat(12)[..], b"1.mp3"].concat();
    source.share_file("a.mp3", b"content");
    let path = source.resolve_path("radio").join(std::ffi::OsStr::from_bytes(&name));
    fs::rename(source.resolve_path("radio/a.mp3"), path).unwrap();
    source.expect_success(&["share", "add", "radio"]);
    downloader.expect_success(&["get", &blake3::hash(b"content").to_string()])
}

#[cfg(target_os = "linux")]
#[test]
fn long_name_from_a_source_keeps_its_extension() {
    let path = download_long_name();
    assert!(path.contains("интервью с автором") && path.ends_with(".mp3\n"), "{path}");
}

#[cfg(target_os = "linux")]
#[test]
fn long_name_from_a_source_keeps_its_number() {
    let path = download_long_name();
    assert!(path.ends_with(" 1.mp3\n"), "the number is cut from {path}");
}

#[test]
fn all_results_of_a_search_are_fetched_into_their_directories() {
    let [downloader, source] = &start_line();
    let paths = ["Автор - Книга/01.mp3", "Автор - Книга/02.mp3", "Автор - Повесть/01.mp3"];
    for path in paths {
        source.share_file(path, path.as_bytes());
    }
    let results = downloader.expect_success(&["search", "автор", "--timeout", "5", "--json"]);
    let mut command = downloader.build_command(&["get", "-", "--output", "piped"]);
    let mut get = command.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    get.stdin.take().unwrap().write_all(results.as_bytes()).unwrap();
    assert!(get.wait().unwrap().success());

    let hashes = paths.map(|path| blake3::hash(path.as_bytes()).to_string());
    let stdout = downloader.expect_success(&["get", &hashes[2], &hashes[0], &hashes[1]]);
    let directory = downloader.resolve_path("data/downloads");
    assert!(stdout.lines().map(Path::new).eq([2, 0, 1].map(|index| directory.join(paths[index]))));
    downloader.expect_success(&["get", "--search", "автор", "книга", "--output", "book"]);
    assert_eq!(downloader.read_file(&format!("book/{}", paths[1])), paths[1].as_bytes());
    assert!(!downloader.resolve_path("book/Автор - Повесть").exists());
    for path in paths {
        assert_eq!(downloader.read_file(&format!("piped/{path}")), path.as_bytes());
    }
}

#[test]
fn unusable_download_directory_is_refused_with_the_cause() {
    let mut node = TestNode::new();
    node.init(&[]);
    node.write_file("file", b"");
    let config = node.read_file("data/config.toml");
    let mut cases = vec![
        ("", "is empty"),
        (".", "keys"),
        ("$HOME/x", "variables are not expanded"),
        ("~/file", "not a directory"),
    ];
    // Root may write anywhere else.
    cases.extend(cfg!(target_os = "linux").then_some(("/proc", "cannot save in")));
    for (directory, expected) in cases {
        node.write_file(
            "data/config.toml",
            format!("listen = \"127.0.0.1:0\"\ndownload_directory = {directory:?}").as_bytes(),
        );
        node.expect_failure(&["run"], expected);
    }

    node.write_file("data/config.toml", &config);
    node.run(&[]);
    for directory in ["", "$HOME/x", "~/file", "~/file/below", "~/data", "~/data/partial"] {
        let settings = json!({ "download_directory": directory });
        let result =
            connect_client(&node).call::<Value>("PATCH".parse().unwrap(), "settings", &settings);
        assert!(result.is_err(), "{directory:?}");
    }
    node.write_file("data/downloads", b"");
    node.expect_failure(&["get", &"ab".repeat(32)], "not a directory");
    assert_eq!(list_downloads(&node), [] as [Value; 0]);
}

#[cfg(unix)]
#[test]
fn downloads_of_the_first_release_are_not_offered_and_can_be_deleted() {
    let mut fixture = crate::upgrade::Fixture::extract();
    fixture.run();
    for node in [&fixture.plain, &fixture.encrypted] {
        let completed = list_downloads(node).remove(0);
        assert!(completed["offered_until_unix_s"].is_null() && completed["is_in_library"] == false);
        node.expect_failure(&["download", "delete", "1"], "may be your own");
        node.expect_success(&["download", "delete", "1", "2", "--force"]);
        assert!(!Path::new(completed["path"].as_str().unwrap()).exists());
        assert_eq!(fs::read_dir(node.resolve_path("data/partial")).unwrap().count(), 0);
    }
}
