//! A file that a stranger has made or named can cost only itself.

use std::fs;
use std::io::Write;

use flate2::Compression;
use flate2::write::ZlibEncoder;

use crate::harness::{TestNode, generate_content, start_line};

fn build_frame(id: &[u8; 4], flags: u8, body: &[u8]) -> Vec<u8> {
    [&id[..], &(body.len() as u32).to_be_bytes(), &[0, flags], body].concat()
}

fn build_chapter(frames: &[u8]) -> Vec<u8> {
    build_frame(b"CHAP", 0, &[&b"c\0"[..], &[0; 16], frames].concat())
}

fn build_mp3(frames: &[u8]) -> Vec<u8> {
    let len = [21, 14, 7, 0].map(|shift| (frames.len() >> shift) as u8 & 0x7f);
    let audio = [&[0xff, 0xfb, 0x90, 0][..], &[0; 413]].concat().repeat(50);
    [b"ID3\x03\0\0", &len[..], frames, &audio].concat()
}

/// Returns tags that exhaust a parser's stack, memory and time.
fn list_exhausting_tags() -> [Vec<u8>; 4] {
    let mut encoder = ZlibEncoder::new(100u32.to_be_bytes().to_vec(), Compression::fast());
    encoder.write_all(&[&[0][..], &vec![b'a'; 200 << 20]].concat()).unwrap();
    let repeated = (0..200_000)
        .flat_map(|index| build_frame(b"TXXX", 0, format!("\0{index:06}\0v").as_bytes()));
    let unread_chapter = build_chapter(&build_frame(b"COMM", 0, b"\0eng\0text"));
    let nest = |wrap: fn(&[u8]) -> Vec<u8>| (0..10_000).fold(Vec::new(), |inner, _| wrap(&inner));
    [
        nest(build_chapter),
        nest(|frames| build_frame(b"CTOC", 0, &[&b"t\0\x01\x01c\0"[..], frames].concat())),
        build_frame(b"TIT2", 0x80, &encoder.finish().unwrap()),
        unread_chapter.into_iter().chain(repeated).collect(),
    ]
}

#[test]
fn tag_that_exhausts_a_parser_flags_only_its_file() {
    let node = TestNode::start();
    for (index, tag) in list_exhausting_tags().iter().enumerate() {
        node.write_file(&format!("radio/{index}.mp3"), &build_mp3(tag));
    }
    node.write_file("radio/9.mp3", &build_mp3(&build_frame(b"TIT2", 0, b"\0Cloud")));
    node.expect_success(&["share", "add", "radio"]);

    let files = node.query_json(&["share", "files"]);
    assert_eq!(Vec::from_iter(files.iter().map(|file| &file["name"])), ["9.mp3"]);
    assert!(files[0].to_string().contains("Cloud"), "{files:?}");
    let omissions = node.query_json(&["share", "omitted"]);
    assert_eq!(Vec::from_iter(omissions.iter().map(|own| &own["reason"])), ["unreviewed"; 4]);
    let status = fs::read_to_string(format!("/proc/{}/status", node.get_process_id())).unwrap();
    let peak_kb = status.split("VmHWM:").nth(1).unwrap().split_whitespace().next().unwrap();
    assert!(peak_kb.parse::<u64>().unwrap() < 100_000, "{peak_kb} kB");

    node.expect_success(&["share", "add", "radio/0.mp3"]);
    assert_eq!(node.query_json(&["share", "files"]).len(), 2);
}

#[test]
fn holders_name_has_no_meaning_to_the_node() {
    let [holder, listener] = start_line();
    listener.write_file("saved/own.mp3", b"own");
    listener.expect_success(&["share", "add", "saved"]);
    for (index, name) in ["x.vesna-collection", "VESNA.lock", "vesna.lock."].into_iter().enumerate()
    {
        let (path, content) = (format!("names/{name}"), generate_content(20_000 + index));
        holder.write_file(&path, &content);
        holder.expect_success(&["share", "add", &path]);
        let hash = vesna_node::ContentHash::from_content(&content).to_string();
        listener.expect_success(&["get", &hash, "--output", "saved"]);
        let mut entries = fs::read_dir(listener.resolve_path("saved")).unwrap();
        assert!(entries.any(|entry| fs::read(entry.unwrap().path()).unwrap() == content), "{name}");
        listener.expect_success(&["share", "add", "saved"]);
        assert_eq!(listener.query_json(&["share", "files"]).len(), 1, "{name}");
    }
}
