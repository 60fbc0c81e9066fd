//! An edit of a withdrawn file or of a download is recognized by its content.

use std::fs;

use crate::backup::{export_to_new_home, import_and_run};
use crate::harness::{TestNode, generate_content, start_line};
use crate::privacy::list_public_names;
use crate::withdrawals::{append_tag, replace_file, share_and_list, start_with_withdrawal};

const WITNESS: &str = "radio/private/witness.mp3";

/// Returns `content` with a cut at its start and a tag at its end.
fn edit_content(content: &[u8]) -> Vec<u8> {
    [&content[1001..], b"TAG"].concat()
}

#[test]
fn edit_of_a_withdrawn_file_needs_a_review_if_it_overwrites_an_offered_file() {
    let mut node = start_with_withdrawal(WITNESS);
    node.stop_process();
    node.write_file("radio/public/song.mp3", &edit_content(&node.read_file(WITNESS)));
    fs::remove_file(node.resolve_path(WITNESS)).unwrap();
    node.run(&[]);
    assert_eq!(share_and_list(&node, &[]), [""; 0]);
    assert_eq!(node.query_json(&["share", "omitted"])[0]["reason"], "unreviewed");
}

#[test]
fn accepted_edit_stays_offered_until_another_withdrawn_file_overwrites_it() {
    let (node, path) = (start_with_withdrawal("radio/private"), "radio/public/redacted.mp3");
    node.write_file("radio/private/other.mp3", &generate_content(100_000));
    node.write_file(path, &edit_content(&node.read_file(WITNESS)));
    assert_eq!(share_and_list(&node, &[]), ["public/song.mp3"]);
    node.expect_success(&["share", "accept", path]);
    for edit_file in [append_tag, replace_file, append_tag] {
        edit_file(&node, path);
        assert_eq!(share_and_list(&node, &[]), ["public/redacted.mp3", "public/song.mp3"]);
    }
    node.write_file(path, &edit_content(&generate_content(100_000)));
    assert_eq!(share_and_list(&node, &[]), ["public/song.mp3"]);
}

#[test]
fn edited_copy_is_offered_once_its_original_is_shared_again() {
    for path in ["radio/private", WITNESS] {
        let node = start_with_withdrawal(path);
        node.expect_success(&["share", "add", path]);
        node.write_file("radio/public/copy.mp3", &edit_content(&node.read_file(WITNESS)));
        assert_eq!(share_and_list(&node, &[]).len(), 3, "{path}");
    }
}

#[test]
fn episode_with_the_jingle_and_the_silence_of_a_withdrawn_one_is_offered() {
    let (node, jingle) = (start_with_withdrawal("radio/private"), generate_content(30_000));
    let build_episode = |len| {
        [&jingle, &vec![0; 900_000], &generate_content(len), &jingle].map(Vec::as_slice).concat()
    };
    node.write_file("radio/private/jingle.wav", &jingle);
    node.write_file("radio/private/1.wav", &build_episode(150_001));
    share_and_list(&node, &[]);
    node.write_file("radio/public/2.wav", &build_episode(150_002));
    assert_eq!(share_and_list(&node, &[]), ["public/2.wav", "public/song.mp3"]);
}

#[test]
fn edited_copy_of_a_download_needs_a_review_although_another_copy_is_approved() {
    let ([source, mut node], content) = (start_line(), generate_content(200_000));
    node.share_file("song.mp3", b"song");
    node.expect_success(&["get", &source.share_file("talk.mp3", &content)]);
    node.kill();
    node.run(&[]);
    node.write_file("radio/first.mp3", &edit_content(&content));
    assert_eq!(share_and_list(&node, &[]), ["/song.mp3"]);

    node.write_file("radio/copy.mp3", &content);
    node.expect_success(&["share", "add", "radio/copy.mp3"]);
    append_tag(&node, "radio/copy.mp3");
    node.write_file("radio/second.mp3", &edit_content(&content[1..]));
    assert_eq!(share_and_list(&node, &[]), ["/copy.mp3", "/song.mp3"]);
}

#[test]
fn edit_of_a_withdrawn_file_share_needs_a_review_after_a_restore() {
    let (mut node, content) = (TestNode::start(), generate_content(200_000));
    node.write_file("memo.mp3", &content);
    node.expect_success(&["share", "add", "memo.mp3"]);
    node.expect_success(&["share", "remove", "memo.mp3"]);
    let mut restored = export_to_new_home(&node);
    node.stop_process();
    import_and_run(&mut restored);
    restored.write_file("radio/edited.mp3", &edit_content(&content));
    restored.share_file("song.mp3", &generate_content(200_001));
    assert_eq!(list_public_names(&restored), ["/song.mp3"]);
}

#[test]
#[should_panic(expected = "known issue: an excerpt of a withdrawn file is offered")]
fn known_issue_excerpt_of_a_withdrawn_file_is_offered() {
    let node = start_with_withdrawal("radio/private");
    node.write_file("radio/public/excerpt.mp3", &node.read_file(WITNESS)[..20_000]);
    let is_offered = share_and_list(&node, &[]).len() > 1;
    assert!(!is_offered, "known issue: an excerpt of a withdrawn file is offered");
}
