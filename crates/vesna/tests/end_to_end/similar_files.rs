//! An edit of a withdrawn file or of a download is recognized by its content.

use std::fs;

use crate::backup::{export_to_new_home, import_and_run};
use crate::harness::{TestNode, generate_content, start_line, wait_until};
use crate::privacy::list_public_names;
use crate::withdrawals::{
    append_tag, rename_path, replace_file, share_and_list, start_with_withdrawal,
};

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

/// Returns a node that offers `radio/song.mp3` and has downloaded `content`.
fn start_with_download(content: &[u8]) -> TestNode {
    let [source, node] = start_line();
    node.share_file("song.mp3", b"song");
    node.expect_success(&["get", &source.share_file("talk.mp3", content)]);
    node
}

#[test]
fn deletion_erases_the_marks_of_a_download_whose_copy_was_approved() {
    let content = generate_content(200_000);
    let (node, other) = (start_with_download(&content), TestNode::start());
    other.share_file("song.mp3", b"song");
    node.write_file("radio/copy.mp3", &content);
    node.expect_success(&["share", "add", "radio/copy.mp3"]);
    node.expect_success(&["download", "delete", "1"]);
    let read_size = |node: &TestNode| node.read_file("data/restrictions.vesna").len();
    wait_until(|| read_size(&node) <= read_size(&other));
}

#[test]
fn unreviewed_edit_stays_so_after_its_download_is_deleted() {
    let content = generate_content(200_000);
    let node = start_with_download(&content);
    node.write_file("radio/edit.mp3", &edit_content(&content));
    assert_eq!(share_and_list(&node, &[]), ["/song.mp3"]);
    node.expect_success(&["download", "delete", "1"]);
    assert_eq!(share_and_list(&node, &[]), ["/song.mp3"]);
    append_tag(&node, "radio/edit.mp3");
    assert_eq!(share_and_list(&node, &[]), ["/song.mp3"]);
}

#[test]
fn download_without_a_sketch_is_read_before_a_new_file_is_offered() {
    let (mut node, content) = (start_with_download(b"talk"), generate_content(200_000));
    let path = node.query_json(&["download", "list"])[0]["path"].as_str().unwrap().to_owned();
    node.stop_process();
    fs::write(&path, &content).unwrap();
    node.write_file("radio/edit.mp3", &edit_content(&content));
    // A recent file would wait for a later scan.
    let file = fs::File::options().append(true).open(node.resolve_path("radio/edit.mp3"));
    file.unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    node.run(&[]);
    node.expect_success(&["share", "add", "radio"]);
    assert_eq!(list_public_names(&node), ["/song.mp3"]);
}

#[test]
fn approved_copy_stays_offered_after_a_retag_with_a_rename() {
    let content = generate_content(200_000);
    let mut node = start_with_download(&content);
    node.write_file("radio/copy.mp3", &content);
    node.expect_success(&["share", "add", "radio/copy.mp3"]);
    node.stop_process();
    append_tag(&node, "radio/copy.mp3");
    rename_path(&node, "radio/copy.mp3", "radio/renamed.mp3");
    node.run(&[]);
    node.expect_success(&["share", "add", "radio"]);
    assert_eq!(list_public_names(&node), ["/renamed.mp3", "/song.mp3"]);
}

#[test]
fn new_share_offers_only_the_accepted_edit_after_a_restore() {
    let mut node = start_with_withdrawal(WITNESS);
    let content = node.read_file(WITNESS);
    let write_edits = |node: &TestNode| {
        node.write_file("radio/accepted.mp3", &edit_content(&content));
        node.write_file("radio/unreviewed.mp3", &edit_content(&content[1..]));
        node.expect_success(&["share", "add", "radio"]);
    };
    write_edits(&node);
    node.expect_success(&["share", "accept", "radio/accepted.mp3"]);
    let mut restored = export_to_new_home(&node);
    node.stop_process();
    import_and_run(&mut restored);
    restored.write_file("radio/song.mp3", b"song");
    write_edits(&restored);
    assert_eq!(list_public_names(&restored), ["/accepted.mp3", "/song.mp3"]);
}

#[test]
fn repeated_withdrawal_stops_an_approved_copy_or_hard_link() {
    for (path, is_link) in [(WITNESS, true), (WITNESS, false), ("radio/private", false)] {
        let (node, copy_path) = (start_with_withdrawal(path), "radio/copy.mp3");
        if is_link {
            fs::hard_link(node.resolve_path(WITNESS), node.resolve_path(copy_path)).unwrap();
        } else {
            node.write_file(copy_path, &node.read_file(WITNESS));
        }
        node.expect_success(&["share", "add", copy_path]);
        assert_eq!(node.query_json(&["share", "remove", path])[0]["withdrawn_copy_count"], 1);
        assert_eq!(share_and_list(&node, &[]), ["public/song.mp3"], "{path} {is_link}");
        node.expect_success(&["share", "add", copy_path]);
        assert_eq!(share_and_list(&node, &[]).len(), 2, "{path} {is_link}");
    }
}

#[test]
fn removal_stores_the_sketches_of_a_directory_before_it_replies() {
    let mut node = TestNode::start();
    for index in 0..20 {
        node.write_file(
            &format!("radio/private/{index}.wav"),
            &generate_content(4_000_000 + index),
        );
    }
    node.share_file("song.mp3", b"song");
    node.expect_success(&["share", "remove", "radio/private"]);
    node.kill();
    rename_path(&node, "radio/private", "private");
    node.run(&[]);
    node.expect_success(&["share", "add", "radio"]);
    for index in 0..20 {
        let content = edit_content(&node.read_file(&format!("private/{index}.wav")));
        node.write_file(&format!("radio/edit {index}.wav"), &content);
    }
    assert_eq!(share_and_list(&node, &[]), ["/song.mp3"]);
}

#[test]
fn retagged_original_needs_a_review_if_it_overwrites_its_accepted_redaction() {
    let (node, path) = (start_with_withdrawal(WITNESS), "radio/public/redacted.mp3");
    node.write_file(path, &edit_content(&node.read_file(WITNESS)));
    node.expect_success(&["share", "add", path]);
    node.write_file(path, &[&node.read_file(WITNESS)[..], b"TAG"].concat());
    assert_eq!(share_and_list(&node, &[]), ["public/song.mp3"]);
}

#[test]
fn retagged_original_needs_a_review_if_it_overwrites_a_longer_redaction() {
    let node = TestNode::start();
    // A comparison of the sketches notices only about 19 of 20.
    let originals = Vec::from_iter((0..200).map(|index| generate_content(100_000 + index)));
    for (index, original) in originals.iter().enumerate() {
        node.write_file(&format!("radio/private/{index}.mp3"), original);
    }
    node.write_file("radio/public/song.mp3", b"song");
    share_and_list(&node, &[]);
    node.expect_success(&["share", "remove", "radio/private"]);
    for (index, original) in originals.iter().enumerate() {
        let redaction = [&generate_content(6000 + index), &original[3000..]].concat();
        node.write_file(&format!("radio/public/{index}.mp3"), &redaction);
    }
    share_and_list(&node, &[]);
    node.expect_success(&["share", "accept", "radio/public"]);
    assert_eq!(share_and_list(&node, &[]).len(), 201);
    for (index, original) in originals.iter().enumerate() {
        node.write_file(&format!("radio/public/{index}.mp3"), &[original, &b"TAG"[..]].concat());
    }
    assert_eq!(share_and_list(&node, &[]), ["public/song.mp3"]);
}

/// Accepts a version of the withdrawn file that `redact` has made, overwrites it with the result of
/// `edit` on the original, and returns whether that is offered.
fn is_offered_over_redaction(redact: fn(&mut Vec<u8>), edit: fn(&mut Vec<u8>)) -> bool {
    let (node, path) = (start_with_withdrawal(WITNESS), "radio/public/redacted.mp3");
    let [mut redaction, mut replacement] = [WITNESS; 2].map(|path| node.read_file(path));
    redact(&mut redaction);
    node.write_file(path, &redaction);
    node.expect_success(&["share", "add", path]);
    assert_eq!(share_and_list(&node, &[]).len(), 2);
    edit(&mut replacement);
    node.write_file(path, &replacement);
    append_tag(&node, path);
    share_and_list(&node, &[]).len() == 2
}

#[test]
fn retagged_original_needs_a_review_if_it_overwrites_a_silenced_passage() {
    assert!(!is_offered_over_redaction(|audio| audio[90_000..90_100].fill(0), |_| {}));
    assert!(!is_offered_over_redaction(|audio| audio[199_900..].fill(0), |_| {}));
}

#[test]
fn other_cut_of_the_same_length_needs_a_review_if_it_overwrites_an_accepted_cut() {
    assert!(!is_offered_over_redaction(
        |audio| _ = audio.drain(50_000..50_100),
        |audio| _ = audio.drain(90_000..90_100)
    ));
}

#[test]
fn retag_of_a_redaction_and_cut_of_an_accepted_whole_copy_stay_offered() {
    let silence_passage = |audio: &mut Vec<u8>| audio[90_000..90_100].fill(0);
    assert!(is_offered_over_redaction(silence_passage, silence_passage));
    assert!(is_offered_over_redaction(
        |audio| audio.extend(b"TAG"),
        |audio| _ = audio.drain(90_000..90_100)
    ));
}

#[test]
#[should_panic(expected = "known issue: new audio counts as restored audio")]
fn known_issue_added_jingle_unshares_an_accepted_cut() {
    let (node, path) = (start_with_withdrawal(WITNESS), "radio/public/redacted.mp3");
    node.write_file(path, &edit_content(&node.read_file(WITNESS)));
    node.expect_success(&["share", "add", path]);
    node.write_file(path, &[generate_content(1500), node.read_file(path)].concat());
    let names = share_and_list(&node, &[]);
    assert_eq!(names.len(), 2, "known issue: new audio counts as restored audio");
}

#[test]
fn new_files_of_a_copied_withdrawn_directory_need_a_review_at_any_depth() {
    let mut node = start_with_withdrawal("radio/private");
    node.write_file("radio/private/day1/a.mp3", &generate_content(9000));
    share_and_list(&node, &[]);
    node.stop_process();
    for (index, name) in ["day1/a", "day2/b", "c", "public/news"].into_iter().enumerate() {
        node.write_file(&format!("radio/{name}.mp3"), &generate_content(9000 + index));
    }
    node.run(&[]);
    assert_eq!(share_and_list(&node, &[]), ["public/news.mp3", "public/song.mp3"]);
}

#[test]
#[should_panic(expected = "known issue: the edit of an unread withdrawn file is offered")]
fn known_issue_withdrawn_file_leaves_the_share_before_it_is_read() {
    let mut node = TestNode::start();
    node.write_file(WITNESS, &generate_content(200_000));
    node.share_file("song.mp3", b"song");
    // The absent share stands for a directory that is too large to be read before the reply.
    node.stop_process();
    rename_path(&node, "radio", "absent");
    node.run(&[]);
    node.expect_success(&["share", "remove", "radio/private"]);
    rename_path(&node, "absent/private", "private");
    rename_path(&node, "absent", "radio");
    node.expect_success(&["share", "add", "radio"]);
    node.write_file("radio/edit.mp3", &edit_content(&node.read_file("private/witness.mp3")));
    let is_offered = share_and_list(&node, &[]).len() > 1;
    assert!(!is_offered, "known issue: the edit of an unread withdrawn file is offered");
}

#[test]
#[should_panic(expected = "known issue: an excerpt of a withdrawn file is offered")]
fn known_issue_excerpt_of_a_withdrawn_file_is_offered() {
    let node = start_with_withdrawal("radio/private");
    node.write_file("radio/public/excerpt.mp3", &node.read_file(WITNESS)[..20_000]);
    let is_offered = share_and_list(&node, &[]).len() > 1;
    assert!(!is_offered, "known issue: an excerpt of a withdrawn file is offered");
}

#[test]
fn edit_of_a_withdrawn_file_needs_a_review_when_its_directory_is_shared_again() {
    for is_read_while_withdrawn in [true, false] {
        let (node, path) = (start_with_withdrawal(WITNESS), "radio/private/edit.mp3");
        let report = generate_content(100_000);
        node.write_file("radio/private/report.mp3", &report);
        node.expect_success(&["share", "remove", "radio/private"]);
        share_and_list(&node, &[]);
        node.write_file(path, &edit_content(&node.read_file(WITNESS)));
        node.write_file("radio/private/short.mp3", &edit_content(&report));
        if is_read_while_withdrawn {
            share_and_list(&node, &[]);
        }
        node.expect_success(&["share", "add", "radio/private"]);
        let expected = ["private/report.mp3", "private/short.mp3", "public/song.mp3"];
        assert_eq!(share_and_list(&node, &[]), expected);

        node.expect_success(&["share", "accept", path]);
        node.expect_success(&["share", "remove", "radio/private"]);
        share_and_list(&node, &[]);
        node.expect_success(&["share", "add", "radio/private"]);
        assert_eq!(share_and_list(&node, &[]).len(), 4);
    }
}

#[test]
fn unread_edit_needs_a_review_after_its_download_is_deleted() {
    let content = generate_content(200_000);
    let node = start_with_download(&content);
    node.write_file("radio/edit.mp3", &edit_content(&content));
    node.expect_success(&["download", "delete", "1"]);
    node.expect_success(&["share", "add", "radio"]);
    assert_eq!(list_public_names(&node), ["/song.mp3"]);
}

#[test]
fn deletion_erases_the_marks_of_a_download_after_an_unrelated_file_is_read() {
    let (node, other) = (start_with_download(&generate_content(200_000)), TestNode::start());
    other.share_file("song.mp3", b"song");
    node.write_file("radio/new.mp3", &generate_content(200_001));
    node.expect_success(&["download", "delete", "1"]);
    node.expect_success(&["share", "add", "radio"]);
    let read_size = |node: &TestNode| node.read_file("data/restrictions.vesna").len();
    wait_until(|| read_size(&node) <= read_size(&other));
}

/// Returns an Ogg file with `audio` in pages of `segment_count` segments of 40 bytes.
fn build_ogg(audio: &[u8], segment_count: u8) -> Vec<u8> {
    let header = [&b"OggS\0\0\x01"[..], &[0; 19], &[segment_count]].concat();
    let segment_lens = vec![40; segment_count.into()];
    let pages = (audio.chunks(40 * segment_lens.len()))
        .flat_map(|body| [&header, &segment_lens, body].concat());
    Vec::from_iter([&b"OggS"[..], &[0; 23]].concat().into_iter().chain(pages))
}

/// Returns an MP4 file with `audio` in fragments of `fragment_len` bytes.
fn build_mp4(audio: &[u8], fragment_len: usize) -> Vec<u8> {
    let build_box =
        |name: &[u8], body: &[u8]| [&(body.len() as u32 + 8).to_be_bytes(), name, body].concat();
    let fragments = audio.chunks(fragment_len).enumerate().flat_map(|(index, body)| {
        [build_box(b"moof", &index.to_be_bytes().repeat(12)), build_box(b"mdat", body)].concat()
    });
    Vec::from_iter(build_box(b"ftyp", b"M4A ").into_iter().chain(fragments))
}

/// Withdraws `original`, and returns whether the library offers `edit` in a new share.
fn is_offered_in_new_share(original: &[u8], edit: &[u8]) -> bool {
    let node = TestNode::start();
    node.write_file("memo.ogg", original);
    node.expect_success(&["share", "add", "memo.ogg"]);
    node.expect_success(&["share", "remove", "memo.ogg"]);
    node.write_file("radio/edit.ogg", edit);
    node.share_file("song.mp3", b"song");
    list_public_names(&node) != ["/song.mp3"]
}

#[test]
fn remux_of_a_withdrawn_file_with_short_pages_or_fragments_needs_a_review() {
    let (audio, other) = (generate_content(200_000), generate_content(240_000));
    let originals = [build_ogg(&audio, 2), build_mp4(&audio, 100)];
    let edits = [build_ogg(&audio, 250), build_mp4(&audio, audio.len())];
    let results = [0, 1].map(|index| is_offered_in_new_share(&originals[index], &edits[index]));
    assert_eq!(results, [false; 2]);
    assert!(is_offered_in_new_share(&originals[0], &build_ogg(&other, 2)));
    assert!(is_offered_in_new_share(&originals[1], &build_mp4(&other, 100)));
}

#[test]
fn original_in_a_larger_container_needs_a_review_if_it_overwrites_its_accepted_cut() {
    let (node, path) = (start_with_withdrawal(WITNESS), "radio/public/redacted.webm");
    let build_webm = |audio: &[u8]| {
        let header = b"\x1a\x45\xdf\xa3\x80\x18\x53\x80\x67\x3f\xff\xff\x1f\x43\xb6\x75\xff";
        let blocks = audio.chunks(80).flat_map(|packet| [b"\xa3\xd4\x81\0\0\x80", packet].concat());
        Vec::from_iter(header.iter().copied().chain(blocks))
    };
    node.write_file(path, &build_webm(&node.read_file(WITNESS)[800..]));
    node.expect_success(&["share", "add", path]);
    assert_eq!(share_and_list(&node, &[]).len(), 2);
    node.write_file(path, &build_webm(&node.read_file(WITNESS)));
    assert_eq!(share_and_list(&node, &[]), ["public/song.mp3"]);
}

#[test]
fn deletion_reports_an_unread_copy_of_a_download_as_not_offered() {
    let content = generate_content(200_000);
    let node = start_with_download(&content);
    node.write_file("radio/copy.mp3", &content);
    let output = node.build_command(&["download", "delete", "1"]).output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(stderr.contains("A copy remains") && !stderr.contains("can fetch it"), "{stderr}");
    assert_eq!(share_and_list(&node, &[]), ["/song.mp3"]);
}

#[test]
fn copy_is_reported_as_left_out_only_while_it_is_not_offered() {
    let node = start_with_withdrawal(WITNESS);
    node.write_file("radio/copy.mp3", &node.read_file(WITNESS));
    assert_eq!(share_and_list(&node, &[]), ["public/song.mp3"]);
    assert_eq!(node.query_json(&["share", "omitted"]).len(), 2);
    node.expect_success(&["share", "add", WITNESS]);
    assert_eq!(list_public_names(&node).len(), 3);
    assert_eq!(node.query_json(&["share", "omitted"]).len(), 0);
}

#[test]
fn copy_of_a_withdrawn_file_with_short_pages_or_fragments_and_a_gap_needs_a_review() {
    let audio = generate_content(200_000);
    let results = [build_ogg(&audio, 1), build_mp4(&audio, 50)].map(|original| {
        is_offered_in_new_share(&original, &[&original[..3000], &original[3500..]].concat())
    });
    assert_eq!(results, [false; 2]);
}

#[test]
#[should_panic(expected = "known issue: the damaged remux of a withdrawn file is offered")]
fn known_issue_damaged_remux_of_a_withdrawn_ogg_file_is_offered() {
    let audio = generate_content(200_000);
    let (original, remux) = (build_ogg(&audio, 250), build_ogg(&audio, 1));
    assert!(!is_offered_in_new_share(&original, &remux));
    assert!(
        !is_offered_in_new_share(&original, &[&remux[..3000], &remux[3500..]].concat()),
        "known issue: the damaged remux of a withdrawn file is offered"
    );
}

#[test]
fn retag_of_an_unreviewed_file_stays_unreviewed_when_its_directory_is_shared_again() {
    let add_comment = |text: &[u8; 6], audio: &[u8]| {
        [b"ID3\x03\0\0\0\0\0\x15COMM\0\0\0\x0b\0\0\0eng\0", &text[..], audio].concat()
    };
    let frames = generate_content(380 * 200);
    let audio =
        Vec::from_iter(frames.chunks(380).flat_map(|body| [&[0xff, 0xfb, 0x94, 0], body].concat()));
    for path in ["radio/week/witness.mp3", "radio/week/a.mp3", "radio/week/z.mp3"] {
        let node = TestNode::start();
        node.share_file("week/song.mp3", b"song");
        node.write_file("radio/week/witness.mp3", &add_comment(b"Petrov", &audio));
        assert_eq!(share_and_list(&node, &[]), ["week/song.mp3"]);
        node.expect_success(&["share", "remove", "radio/week"]);
        node.write_file(path, &add_comment(b"PETROV", &audio));
        node.write_file("radio/week/clean.mp3", &audio);
        share_and_list(&node, &[]);
        node.expect_success(&["share", "add", "radio/week"]);
        assert_eq!(share_and_list(&node, &[]), ["week/clean.mp3", "week/song.mp3"], "{path}");
        node.expect_success(&["share", "accept", path]);
        assert_eq!(share_and_list(&node, &[]).len(), 3, "{path}");
    }
}

#[test]
fn withheld_copy_of_a_deleted_download_is_offered_after_share_add() {
    let content = generate_content(200_000);
    let node = start_with_download(&content);
    node.write_file("radio/copy.mp3", &content);
    node.expect_success(&["download", "delete", "1"]);
    assert_eq!(share_and_list(&node, &[]), ["/song.mp3"]);
    node.expect_success(&["share", "add", "radio/copy.mp3"]);
    assert_eq!(share_and_list(&node, &[]), ["/copy.mp3", "/song.mp3"]);
}
