//! Searches, and download requests from start to end.

use std::fs;

use vesna_node::{
    ContentHash, Download, DownloadFailure, DownloadState, ErrorKind, Event, NewRequest, Removal,
    Role, SearchOptions, SearchUpdate, Selection, StableLink, StallReason,
};

use crate::harness::{TestNode, WAIT_TIMEOUT, connect, start_pair, wait_until};

/// At [`SLOW_LIMIT_KBIT`], a file of this length takes longer than any test waits.
const LARGE_LEN: usize = 8 << 20;
const SLOW_LIMIT_KBIT: u64 = 500;

fn set_upload_limit(node: &TestNode, upload_limit_kbit: Option<u64>) {
    node.set_config(vesna_node::Config { upload_limit_kbit, ..node.config.clone() })
        .wait()
        .unwrap();
}

fn read_completed(download: Download) -> Vec<u8> {
    assert_eq!((download.state, download.failure), (DownloadState::Completed, None));
    fs::read(download.path.unwrap()).unwrap()
}

/// Starts a download that cannot finish, and returns it once it has a verified chunk.
fn start_slow_download(source: &TestNode, downloader: &TestNode) -> (Download, Vec<u8>) {
    set_upload_limit(source, Some(SLOW_LIMIT_KBIT));
    let (hash, content) = source.share_file("concert.flac", LARGE_LEN);
    let id = downloader.start_download(hash, None).wait().unwrap().id;
    wait_until(|| downloader.get_download(id).wait().unwrap().verified_bytes > 0);
    (downloader.get_download(id).wait().unwrap(), content)
}

#[test]
fn search_counts_the_sources_of_a_hash_and_names_its_download() {
    let (anna, boris) = start_pair();
    let vera = TestNode::start();
    connect((&vera, "Vera"), (&anna, "Anna"));
    let [(hash, _), _] = [&boris, &vera].map(|node| node.share_file("Интервью.mp3", 5000));

    // A holder misses a query that reaches its entry before its subscription does. A hit for a
    // file that only this holder has shows that the subscription has arrived.
    for (holder, word) in [(&boris, "lecture"), (&vera, "concert")] {
        holder.share_file(&format!("{word}.mp3"), 100);
        wait_until(|| {
            let mut results = anna.start_search(word.into(), Default::default()).wait().unwrap();
            matches!(results.recv_timeout(WAIT_TIMEOUT), Some(SearchUpdate::Result(_)))
        });
    }

    let options = SearchOptions { timeout: Some(WAIT_TIMEOUT), ..SearchOptions::default() };
    let mut results = anna.start_search("intervyu".into(), options).wait().unwrap();
    for expected_count in [1, 2] {
        let Some(SearchUpdate::Result(result)) = results.recv_timeout(WAIT_TIMEOUT) else {
            panic!("expected a result with source_count {expected_count}")
        };
        assert_eq!((result.file.hash, result.source_count), (hash, expected_count));
    }
    let download = anna.start_download(hash, None).wait().unwrap();
    assert_eq!((download.name.as_deref(), download.size), (Some("Интервью.mp3"), Some(5000)));

    let error = anna.start_search("?!".into(), options).wait().map(drop).unwrap_err();
    assert_eq!(error.kind, ErrorKind::InvalidInput);
}

#[test]
fn requests_for_one_hash_share_a_transfer() {
    let (anna, mut boris) = start_pair();
    let (first, content) = start_slow_download(&boris, &anna);
    // Without a source, a further request can have chunks only from the first one's transfer.
    boris.stop();
    let ids = [Some(anna.resolve_path("copy.flac")), None]
        .map(|path| anna.start_download(first.hash, path).wait().unwrap().id);
    assert!(ids[0] != first.id && ids[1] == first.id, "{ids:?}");
    wait_until(|| anna.get_download(ids[0]).wait().unwrap().verified_bytes >= first.verified_bytes);

    let mut events = anna.subscribe();
    boris.run();
    let mut paths = Vec::new();
    while paths.len() < 2 {
        if let Event::DownloadCompleted(download) = events.recv_timeout(WAIT_TIMEOUT).unwrap() {
            paths.extend(download.path.clone());
            assert_eq!(read_completed(download), content);
        }
    }
    assert_eq!(paths, ["downloads/concert.flac", "copy.flac"].map(|path| anna.resolve_path(path)));
}

#[test]
fn held_file_completes_without_the_network() {
    let anna = TestNode::start();
    let (hash, content) = anna.share_file("interview.mp3", 100_000);
    let id = anna.start_download(hash, Some(anna.resolve_path("copy.mp3"))).wait().unwrap().id;
    assert_eq!(read_completed(anna.wait_for_download(id)), content);
}

#[test]
fn held_file_that_has_rotted_is_fetched_again() {
    let (anna, boris) = start_pair();
    let [(hash, mut content), _] = [&anna, &boris].map(|node| node.share_file("talk.mp3", 100_000));
    let path = anna.resolve_path("share/talk.mp3");
    let modification_time = fs::metadata(&path).unwrap().modified().unwrap();
    content[50_000] ^= 1;
    fs::write(&path, &content).unwrap();
    fs::File::options().write(true).open(&path).unwrap().set_modified(modification_time).unwrap();
    content[50_000] ^= 1;

    let id = anna.start_download(hash, None).wait().unwrap().id;
    assert_eq!(read_completed(anna.wait_for_download(id)), content);
}

#[test]
fn deleted_download_is_fetched_again_by_the_same_request() {
    let (anna, boris) = start_pair();
    let (hash, content) = boris.share_file("interview.mp3", 1000);
    let first = anna.wait_for_download(anna.start_download(hash, None).wait().unwrap().id);
    fs::remove_file(first.path.unwrap()).unwrap();
    assert_eq!(anna.start_download(hash, None).wait().unwrap().id, first.id);
    assert_eq!(read_completed(anna.wait_for_download(first.id)), content);
}

#[test]
fn unusable_output_path_is_refused_at_once() {
    let anna = TestNode::start();
    fs::write(anna.resolve_path("taken"), "other").unwrap();
    anna.start_download(ContentHash([1; 32]), Some(anna.resolve_path("requested"))).wait().unwrap();
    for (path, expected) in [
        ("relative".into(), ErrorKind::InvalidInput),
        (anna.resolve_path("absent/file"), ErrorKind::NotFound),
        (anna.resolve_path("taken"), ErrorKind::Conflict),
        (anna.resolve_path("requested"), ErrorKind::Conflict),
    ] {
        let error = anna.start_download(ContentHash([2; 32]), Some(path)).wait().unwrap_err();
        assert_eq!(error.kind, expected, "{error}");
    }
}

#[test]
fn failure_to_save_keeps_the_data_for_a_resume() {
    let (anna, mut boris) = start_pair();
    let (download, content) = start_slow_download(&boris, &anna);
    fs::write(&anna.config.download_directory, "not a directory").unwrap();
    set_upload_limit(&boris, None);
    let failed = anna.wait_for_download(download.id);
    assert!(
        matches!(failed.failure.as_deref(), Some(DownloadFailure::SaveFailed(_))),
        "{failed:?}"
    );

    boris.stop();
    fs::remove_file(&anna.config.download_directory).unwrap();
    anna.resume_downloads(vec![failed.id]).wait().unwrap();
    assert_eq!(read_completed(anna.wait_for_download(failed.id)), content);
}

#[test]
fn download_waits_for_a_holder_and_says_so() {
    let (anna, boris) = start_pair();
    let (hash, content) = TestNode::start().share_file("interview.mp3", 1000);
    let id = anna.start_download(hash, None).wait().unwrap().id;
    wait_until(|| anna.get_download(id).wait().unwrap().stall == Some(StallReason::NotFound));
    boris.share_file("interview.mp3", 1000);
    assert_eq!(read_completed(anna.wait_for_download(id)), content);
}

#[test]
fn paused_download_stays_paused_and_keeps_its_chunks_across_a_restart() {
    let (mut anna, boris) = start_pair();
    let (download, content) = start_slow_download(&boris, &anna);
    let paused = anna.pause_downloads(vec![download.id]).wait().unwrap().remove(0);
    anna.stop();
    anna.run();
    assert_eq!(anna.list_downloads().wait().unwrap(), std::slice::from_ref(&paused));

    set_upload_limit(&boris, None);
    let mut events = anna.subscribe();
    anna.resume_downloads(vec![download.id]).wait().unwrap();
    loop {
        match events.recv_timeout(WAIT_TIMEOUT).unwrap() {
            Event::DownloadStarted(download) | Event::DownloadProgress(download) => {
                assert!(download.verified_bytes >= paused.verified_bytes);
            }
            Event::DownloadCompleted(download) => {
                break assert_eq!(read_completed(download), content);
            }
            _ => {}
        }
    }
}

#[test]
fn removed_download_leaves_no_file() {
    let (anna, boris) = start_pair();
    let (download, _) = start_slow_download(&boris, &anna);
    let count_partial_files = || fs::read_dir(anna.resolve_path("data/partial")).unwrap().count();
    assert!(count_partial_files() > 0);
    anna.remove_downloads(vec![download.id], Removal::KeepFile).wait().unwrap();
    wait_until(|| count_partial_files() == 0);
    assert_eq!(anna.get_download(download.id).wait().unwrap_err().kind, ErrorKind::NotFound);
    assert!(!anna.config.download_directory.exists());
}

#[test]
fn break_is_shown_at_both_ends() {
    let [anna, mut relay, vera] = [(); 3].map(|()| TestNode::start());
    connect((&relay, "Relay"), (&anna, "Anna"));
    connect((&relay, "Relay"), (&vera, "Vera"));
    let (download, _) = start_slow_download(&vera, &anna);
    relay.stop();
    for (node, role) in [(&anna, Role::Downloader), (&vera, Role::Source)] {
        let list_breaks = || node.get_status().wait().unwrap().recent_breaks;
        wait_until(|| !list_breaks().is_empty());
        assert_eq!((list_breaks()[0].hash, list_breaks()[0].role), (download.hash, role));
    }
    wait_until(|| anna.get_download(download.id).wait().unwrap().stall.is_some());
}

#[test]
fn lost_database_is_an_error_and_keeps_the_partial_data() {
    let (mut anna, boris) = start_pair();
    let (download, _) = start_slow_download(&boris, &anna);
    anna.stop();
    let [path, moved_path] = ["data/state.vesna", "moved"].map(|path| anna.resolve_path(path));
    fs::rename(&path, &moved_path).unwrap();
    let result = vesna_node::Node::start(&anna.resolve_path("data"), None, anna.config.clone());
    let error = result.map(drop).unwrap_err();
    assert!(error.message.contains(r#"state.vesna" is missing"#), "{error}");

    drop(boris);
    fs::rename(&moved_path, &path).unwrap();
    anna.run();
    let get_verified_bytes = || anna.get_download(download.id).wait().unwrap().verified_bytes;
    wait_until(|| get_verified_bytes() >= download.verified_bytes);
}

#[test]
fn request_for_a_replaced_edition_completes_when_a_hash_link_opens_the_newest() {
    let (anna, boris) = start_pair();
    let [old, newest] = [&["1.mp3"][..], &["2.mp3", "3.mp3"]].map(|names| {
        names.iter().for_each(|name| _ = boris.share_file(name, 5000));
        let title = Some("News".to_owned());
        boris.create_collection(boris.resolve_path("share"), title, true, false).wait().unwrap()
    });
    let key = boris.list_publishers().wait().unwrap().1.unwrap();
    let stable_link = Some(StableLink::new(key, "News").to_string());
    let selection = Some(Selection::Paths(["2.mp3".to_owned()].into()));
    let requests = vec![
        NewRequest { stable_link, ..old.hash.into() },
        NewRequest { selection, ..newest.hash.into() },
    ];
    let id = anna.start_downloads(requests).wait().unwrap()[0].id;
    let download = anna.wait_for_download(id);
    assert_eq!((download.state, download.hash), (DownloadState::Completed, newest.hash));
    assert_eq!(fs::read_dir(download.path.unwrap()).unwrap().count(), 3);
    wait_until(|| anna.list_downloads().wait().unwrap().len() == 4);
}
