//! Probes and prefetches of a followed link. The tests start them, where a node waits for minutes.

use std::fs;

use vesna_node::{Download, DownloadState, StableLink};

use crate::harness::{TestNode, connect, wait_until};

/// Returns a listener that knows the publisher, the publisher of `names`, and the link.
fn start_programme(names: &[&str]) -> (TestNode, TestNode, StableLink) {
    let listener = TestNode::start_with(|config| config.share_downloads = true);
    let publisher = TestNode::start();
    connect((&publisher, "Boris"), (&listener, "Anna"));
    publish_episodes(&publisher, names);
    let key = publisher.list_publishers().wait().unwrap().1.unwrap();
    listener.add_publisher("Radio".into(), key.to_string()).wait().unwrap();
    (listener, publisher, StableLink::new(key, "News"))
}

fn publish_episodes(publisher: &TestNode, names: &[&str]) {
    names.iter().for_each(|name| _ = publisher.share_file(name, 5000));
    let (path, title) = (publisher.resolve_path("share"), Some("News".to_owned()));
    publisher.create_collection(path, title, true, false).wait().unwrap();
}

fn list_files(node: &TestNode) -> Vec<Download> {
    let mut downloads = node.list_downloads().wait().unwrap();
    downloads.retain(|download| download.collection.is_none());
    downloads
}

/// Probes `link` until its stored edition has `file_count` files.
fn probe_until(node: &TestNode, link: &StableLink, file_count: usize) {
    wait_until(|| {
        let is_found = node.list_follows().wait().unwrap()[0].file_count == file_count;
        if !is_found {
            let _ = node.probe_follow(link.clone()).wait();
        }
        is_found
    });
}

/// Runs steps of the prefetching of `link` until the directory has exactly `expected_names`.
fn prefetch_until(node: &TestNode, link: &StableLink, expected_names: &[&str]) {
    let has_names = || {
        let entries = fs::read_dir(node.resolve_path("downloads/News")).into_iter().flatten();
        let mut names = Vec::from_iter(entries.map(|entry| entry.unwrap().file_name()));
        names.sort();
        names == expected_names
    };
    wait_until(|| {
        has_names() || {
            // A lookup fails if the link is down.
            let _ = node.prefetch_episodes(link.clone()).wait();
            wait_until(|| list_files(node).iter().all(|own| own.state == DownloadState::Completed));
            false
        }
    });
}

#[test]
fn probe_finds_a_new_episode_and_prefetching_replaces_the_old_one() {
    let (listener, publisher, link) = start_programme(&["1.mp3", "2.mp3"]);
    listener.add_follow(link.clone(), Some(1)).wait().unwrap();
    probe_until(&listener, &link, 2);
    prefetch_until(&listener, &link, &["2.mp3"]);
    let file = list_files(&listener).remove(0);
    assert!(file.is_prefetched && file.offered_until_unix_s.is_none(), "{file:?}");

    publish_episodes(&publisher, &["3.mp3"]);
    probe_until(&listener, &link, 3);
    assert_eq!(listener.list_follows().wait().unwrap()[0].new_files[0].name, "3.mp3");
    prefetch_until(&listener, &link, &["3.mp3"]);
}

#[test]
fn start_of_a_playback_makes_a_prefetched_episode_an_ordinary_download() {
    let (listener, _publisher, link) = start_programme(&["1.mp3"]);
    listener.add_follow(link.clone(), Some(1)).wait().unwrap();
    probe_until(&listener, &link, 1);
    prefetch_until(&listener, &link, &["1.mp3"]);
    wait_until(|| list_files(&listener)[0].state == DownloadState::Completed);
    let file = list_files(&listener).remove(0);
    assert!(file.is_prefetched);
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    let download = runtime.block_on(listener.start_playback(file.hash.into())).unwrap().unwrap();
    assert!(download.id == file.id && !download.is_prefetched, "{download:?}");
}

/// Returns whether a prefetched episode outlasts its successor, after a read that advances its access
/// time by `offset_s`.
fn is_read_episode_kept(offset_s: u64) -> bool {
    let (listener, publisher, link) = start_programme(&["1.mp3"]);
    listener.add_follow(link.clone(), Some(1)).wait().unwrap();
    probe_until(&listener, &link, 1);
    prefetch_until(&listener, &link, &["1.mp3"]);
    let file = fs::File::open(listener.resolve_path("downloads/News/1.mp3")).unwrap();
    let read_time =
        file.metadata().unwrap().modified().unwrap() + std::time::Duration::from_secs(offset_s);
    file.set_times(fs::FileTimes::new().set_accessed(read_time)).unwrap();

    publish_episodes(&publisher, &["2.mp3"]);
    probe_until(&listener, &link, 2);
    wait_until(|| {
        let _ = listener.prefetch_episodes(link.clone()).wait();
        listener.resolve_path("downloads/News/2.mp3").exists()
    });
    listener.prefetch_episodes(link).wait().unwrap();
    let files = list_files(&listener);
    files.len() == 2 && !files[0].is_prefetched
}

#[cfg(target_os = "linux")]
#[test]
fn prefetched_episode_that_another_program_has_read_is_kept() {
    assert!(is_read_episode_kept(1));
}

#[test]
#[should_panic(expected = "known issue: the episode is not kept")]
fn known_issue_episode_that_was_read_without_an_access_time_is_deleted() {
    assert!(is_read_episode_kept(0), "known issue: the episode is not kept");
}

#[test]
fn redirect_stops_prefetching_until_the_user_chooses_it_again() {
    let (listener, publisher, link) = start_programme(&["1.mp3"]);
    listener.add_follow(link.clone(), Some(3)).wait().unwrap();
    probe_until(&listener, &link, 1);
    let key = publisher.list_publishers().wait().unwrap().1.unwrap();
    publisher.confirm_key_export(key).wait().unwrap();
    publisher.redirect_publishing_key(None).wait().unwrap();
    publish_episodes(&publisher, &["2.mp3"]);
    wait_until(|| {
        let follows = listener.refresh_follows(None).wait();
        follows.is_ok_and(|follows| follows[0].is_keep_stopped && follows[0].file_count == 2)
    });
    listener.prefetch_episodes(link.clone()).wait().unwrap();
    assert_eq!(listener.list_downloads().wait().unwrap(), []);
    assert!(!listener.set_keep_count(link.clone(), 3).wait().unwrap().is_keep_stopped);
    prefetch_until(&listener, &link, &["1.mp3", "2.mp3"]);
}
