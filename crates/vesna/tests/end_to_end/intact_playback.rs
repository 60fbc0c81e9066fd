//! An intact download plays at the first attempt, whatever the library's cache says of it.

use std::fs;
use std::io::Read;

use serde_json::{Value, json};

use crate::downloads::{connect_client, list_downloads};
use crate::harness::{TestNode, generate_content, start_line};

const PATH: &str = "usb/talk.mp3";

fn change_metadata(node: &mut TestNode) {
    let _ = fs::remove_file(node.resolve_path("link"));
    fs::hard_link(node.resolve_path(PATH), node.resolve_path("link")).unwrap();
}

fn attach_disk_after_the_start(node: &mut TestNode) {
    node.stop_process();
    fs::rename(node.resolve_path("usb"), node.resolve_path("absent")).unwrap();
    node.run(&[]);
    node.wait_for_indexing();
    fs::rename(node.resolve_path("absent"), node.resolve_path("usb")).unwrap();
}

/// A power loss leaves a tree with its length, and without its last blocks.
fn damage_tree(node: &mut TestNode) {
    node.stop_process();
    for entry in fs::read_dir(node.resolve_path("data/trees")).unwrap() {
        let path = entry.unwrap().path();
        let mut content = fs::read(&path).unwrap();
        content.iter_mut().rev().take(1024).for_each(|byte| *byte = 0);
        fs::write(path, content).unwrap();
    }
    node.run(&[]);
    node.wait_for_indexing();
}

#[test]
fn download_plays_after_its_cached_hash_or_tree_has_become_useless() {
    let content = generate_content(3_000_000);
    for disturb_cache in [change_metadata, attach_disk_after_the_start, damage_tree] {
        let [mut node, holder] = start_line();
        let hash = holder.share_file("talk.mp3", &content);
        node.expect_success(&["get", &hash, "--output", "usb/"]);
        drop(holder);
        for route in ["content", "content/stream"] {
            disturb_cache(&mut node);
            let mut played = Vec::new();
            let (mut body, _) =
                connect_client(&node).open_bytes(&format!("{route}/{hash}"), 0).unwrap();
            body.read_to_end(&mut played).unwrap();
            assert!(played == content, "{route}");
        }
        disturb_cache(&mut node);
        connect_client(&node).post::<Value>("playback", &json!({ "hash": hash })).unwrap();
        assert_eq!(list_downloads(&node).len(), 1);
    }
}

#[test]
fn file_that_has_the_content_completes_its_request_and_plays() {
    let [node, holder] = start_line();
    for (len, is_played) in [(3_000_000, true), (3_000_001, false)] {
        let (content, name) = (generate_content(len), format!("{len}.mp3"));
        let link = format!("vesna:{}?name={name}", holder.share_file(&name, &content));
        let path = format!("data/downloads/{name}");
        node.write_file(&path, &content);
        if is_played {
            let output = node.build_command(&["listen", &link]).output().unwrap();
            assert!(output.status.success() && output.stdout == content);
        } else {
            node.expect_success(&["get", &link, "--output", &path]);
        }
    }
    assert_eq!(fs::read_dir(node.resolve_path("data/downloads")).unwrap().count(), 2);
}

#[test]
fn stream_has_the_requested_header_before_the_requested_part_of_the_file() {
    let (content, [holder]) = (generate_content(600_000), start_line());
    let hash = holder.share_file("talk.mp3", &content);
    let client = connect_client(&holder);
    let expected = [&[1, 2, 3], &content[10..500_000]].concat();
    for offset in [0, 2, 3, 300_000] {
        let route = format!("content/stream/{hash}?header=010203&start=10&end=500000");
        let mut played = Vec::new();
        client.open_bytes(&route, offset).unwrap().0.read_to_end(&mut played).unwrap();
        assert!(played == expected[offset as usize..], "from {offset}");
    }
    for query in ["start=600001", "end=600001", "start=2&end=1", "header=0", "start=-1"] {
        assert!(
            client.open_bytes(&format!("content/stream/{hash}?{query}"), 0).is_err(),
            "{query}"
        );
    }
}
