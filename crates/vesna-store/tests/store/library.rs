use std::collections::BTreeSet;
use std::fs::{self, File};

use vesna_proto::{CHUNK_LEN, MAX_FILE_SIZE, ReadError, Storage, Tags, terms};
use vesna_store::{ErrorKind, OmissionReason, ShareOptions, Totals};

use crate::fixture::{Fixture, LARGE_SIZE, damage_file, flip_middle_byte, list_files};

const NO_NAMES: [&str; 0] = [];

#[test]
fn files_of_every_size_are_found_and_served() {
    let mut fixture = Fixture::new();
    let sizes = [0, 1, CHUNK_LEN, CHUNK_LEN + 1, 16 * CHUNK_LEN, 16 * CHUNK_LEN + 1, 20_000_000];
    let recordings =
        sizes.map(|size| fixture.write_recording(&format!("share/Эфир {size}.ogg"), size));
    let progress = fixture.index_share("share");
    let size = sizes.iter().sum::<usize>() as u64;
    assert_eq!(
        (progress.indexed_file_count, progress.hashed_bytes, progress.total_bytes),
        (7, size, size)
    );
    assert_eq!(fixture.store.get_totals(), Totals { file_count: 7, size });
    assert_eq!(fixture.search("efir 16385"), ["Эфир 16385.ogg"]);
    assert_eq!(fixture.search("share"), NO_NAMES);
    for recording in &recordings {
        let hash = recording.info.hash;
        assert_eq!(
            fixture.store.find_by_locator(&hash.to_locator()).as_ref(),
            Some(&recording.info)
        );
        let result = fixture.read_chunk(&hash, recording.count_chunks(), &mut Vec::new());
        assert_eq!(result, Err(ReadError::Unavailable));
        fixture.store.prefetch_chunks(&hash, 0..u32::MAX);
        assert_eq!(fixture.serve(recording), Ok(()));
    }
}

#[test]
fn broad_query_returns_a_sample_of_distinct_files() {
    let mut fixture = Fixture::new();
    for number in 0..40 {
        fixture.write_recording(&format!("share/news {number:02}.ogg"), 100);
        fixture.write_recording(&format!("share/old/news {number:02}.ogg"), 100);
    }
    fixture.index_share("share");
    let query = terms::extract_terms("news");
    let mut names = BTreeSet::new();
    for seed in 0..80 {
        let matches = fixture.store.find_by_terms(&query, 3, seed);
        assert!(matches.is_truncated && matches.files.len() == 3);
        names.extend(matches.files.into_iter().map(|file| file.name));
    }
    assert_eq!(names.len(), 40);
    let matches = fixture.store.find_by_terms(&query, 40, 5);
    assert!(!matches.is_truncated && matches.files.len() == 40);

    let page = fixture.library().list_files("", 39, 2);
    let paths: Vec<_> = page.files.into_iter().map(|file| file.path).collect();
    assert_eq!(
        paths,
        ["share/news 39.ogg", "share/old/news 00.ogg"].map(|path| fixture.get_path(path))
    );
    assert_eq!(
        (page.total_count, fixture.library().list_files("news 7", 0, 0).total_count),
        (80, 2)
    );
}

#[cfg(target_os = "linux")]
#[test]
fn private_files_are_never_shared() {
    use std::os::unix::fs::symlink;

    let mut fixture = Fixture::new();
    for path in ["share/a.ogg", "share/.b.ogg", "share/.c/c.ogg", "share/d.ogg.part", "data/e.ogg"]
    {
        fixture.write_recording(path, 10);
    }
    let outside = tempfile::tempdir().unwrap();
    fs::write(outside.path().join("f.ogg"), "f").unwrap();
    symlink(outside.path(), fixture.get_path("share/directory")).unwrap();
    symlink(outside.path().join("f.ogg"), fixture.get_path("share/f.ogg")).unwrap();
    symlink(".", fixture.get_path("share/loop")).unwrap();
    let _socket = std::os::unix::net::UnixListener::bind(fixture.get_path("share/g.ogg")).unwrap();
    File::create(fixture.get_path("share/h.ogg")).unwrap().set_len(MAX_FILE_SIZE + 1).unwrap();

    let progress = fixture.index_share("");
    assert_eq!((progress.indexed_file_count, progress.skipped_file_count), (1, 9));
    assert_eq!(fixture.search("ogg"), ["a.ogg"]);
    for path in
        ["data", "data/e.ogg", "share/.b.ogg", "share/d.ogg.part", "share/g.ogg", "share/h.ogg"]
    {
        let error = fixture
            .library()
            .add_share(&fixture.get_path(path), ShareOptions::default())
            .unwrap_err();
        assert_eq!(error.kind(), ErrorKind::InvalidInput, "{path}");
    }
    let error = fixture
        .library()
        .add_share(&fixture.get_path("absent"), ShareOptions::default())
        .unwrap_err();
    assert_eq!(error.kind(), ErrorKind::NotFound);
}

#[cfg(target_os = "linux")]
#[test]
fn name_in_windows_1251_is_found_after_a_restart() {
    use std::os::unix::ffi::OsStrExt;

    let mut fixture = Fixture::new();
    let name = std::ffi::OsStr::from_bytes(b"\xc3\xe0\xeb\xe8\xf7.mp3");
    fs::write(fixture.get_path("share").join(name), "content").unwrap();
    fixture.index_share("share");
    assert_eq!(fixture.restart(|_| {}).search("galich"), ["Галич.mp3"]);
}

#[test]
fn tags_and_duration_are_read() {
    // An ID3v2.3 tag whose "Latin-1" artist is in Windows-1251, then 3 s of 128 kbit/s frames.
    let mut content = b"ID3\x03\0\0\0\0\0\x2f".to_vec();
    content.extend(b"TPE1\0\0\0\x06\0\0\0\xc3\xe0\xeb\xe8\xf7");
    content.extend(b"TIT2\0\0\0\x06\0\0\0Cloud");
    content.extend(b"TYER\0\0\0\x05\0\0\x001962");
    let mut frame = vec![0; 384];
    frame[..4].copy_from_slice(&[0xff, 0xfb, 0x94, 0]);
    content.extend(frame.repeat(125));
    let mut fixture = Fixture::new();
    fs::write(fixture.get_path("share/01.mp3"), content).unwrap();
    fixture.index_share("share");

    let mut fixture = fixture.restart(|_| {});
    assert_eq!(fixture.search("Галича 1962 cloud"), ["01.mp3"]);
    let (title, artist, date) = ("Cloud".into(), "Галич".into(), "1962".into());
    let expected = Tags { title, artist, date, duration_s: 3, ..Tags::default() };
    assert_eq!(fixture.library().list_files("", 0, 1).files[0].file.tags, expected);
}

#[test]
fn file_that_crashes_the_tag_parser_is_shared_without_tags() {
    let build_page =
        |packet: &[u8]| [b"OggS", &[0; 22][..], &[1, packet.len() as u8], packet].concat();
    // The parser panics on an Opus stream with no channels.
    let content = [b"OpusHead\x01\0\0\0\x80\x3e\0\0\0\0\0", &b"OpusTags\0\0\0\0\0\0\0\0"[..]];
    let mut fixture = Fixture::new();
    fs::write(fixture.get_path("share/a.opus"), content.map(build_page).concat()).unwrap();
    fixture.index_share("share/a.opus");
    assert_eq!(fixture.search("opus"), ["a.opus"]);
}

#[test]
fn restart_and_renamed_directory_hash_nothing_again() {
    let mut fixture = Fixture::new();
    let recordings =
        ["a", "b"].map(|name| fixture.write_recording(&format!("share/x/{name}.ogg"), LARGE_SIZE));
    fixture.index_share("share");
    let mut fixture = fixture.restart(|_| {});
    assert_eq!(fixture.index_share("share").total_bytes, 0);
    let mut fixture =
        fixture.restart(|root| fs::rename(root.join("share/x"), root.join("share/y")).unwrap());
    assert_eq!(fixture.index_share("share").total_bytes, 0);
    let mut fixture = fixture.restart_and_scan(|_| {});
    for recording in &recordings {
        assert_eq!(fixture.store.find_file(&recording.info.hash).unwrap().file.directory, "y");
        assert_eq!(fixture.serve(recording), Ok(()));
    }
}

#[test]
fn swapped_files_are_not_offered_under_each_others_names() {
    let mut fixture = Fixture::new();
    let recordings =
        ["a", "b"].map(|name| fixture.write_recording(&format!("share/{name}.ogg"), LARGE_SIZE));
    fixture.index_share("share");
    let mut fixture = fixture.restart_and_scan(|root| {
        for (source, destination) in [("a", "t"), ("b", "a"), ("t", "b")] {
            let build_path = |name| root.join(format!("share/{name}.ogg"));
            fs::rename(build_path(source), build_path(destination)).unwrap();
        }
    });
    assert_eq!(fixture.search("ogg"), NO_NAMES);
    fixture.index_share("share/b.ogg");
    assert_eq!(fixture.store.find_file(&recordings[0].info.hash).unwrap().file.name, "b.ogg");
}

#[test]
fn changes_are_noticed_without_a_command() {
    let mut fixture = Fixture::new();
    let old = fixture.write_recording("share/changed.ogg", LARGE_SIZE);
    fixture.write_recording("share/deleted.ogg", LARGE_SIZE);
    fixture.index_share("share");
    fs::remove_file(fixture.get_path("share/deleted.ogg")).unwrap();
    let new = fixture.write_recording("share/changed.ogg", LARGE_SIZE + 1);
    fixture.write_recording("share/new/added.ogg", 10);
    fixture.wait_for_omission(OmissionReason::Pending, "new/added.ogg");
    fixture.wait_until(|fixture| fixture.store.get_totals() == Totals::default());
    assert_eq!([&old, &new].map(|file| fixture.serve(file)), [Err(ReadError::Unavailable); 2]);
    fixture.index_share("share");
    assert_eq!(fixture.search("ogg"), ["added.ogg", "changed.ogg"]);
    assert_eq!((fixture.serve(&old), fixture.serve(&new)), (Err(ReadError::Unavailable), Ok(())));
    fixture.restart(|root| assert_eq!(list_files(&root.join("data/trees")).len(), 1));
}

#[test]
fn absent_share_is_withdrawn_and_returns_without_hashing() {
    let mut fixture = Fixture::new();
    let recording = fixture.write_recording("share/a.ogg", LARGE_SIZE);
    fixture.index_share("share");
    fixture.rename("share", "unplugged");
    assert_eq!(fixture.search("ogg"), NO_NAMES);
    assert!(fixture.library().list_shares()[0].is_missing);

    let mut fixture = fixture.restart_and_scan(|root| fs::create_dir(root.join("share")).unwrap());
    assert_eq!(fixture.store.get_totals(), Totals::default());
    fs::remove_dir(fixture.get_path("share")).unwrap();
    fixture.rename("unplugged", "share");
    assert_eq!(fixture.index_share("share").total_bytes, 0);
    assert_eq!(fixture.serve(&recording), Ok(()));
}

#[test]
fn intact_copy_replaces_a_rotten_one() {
    let mut fixture = Fixture::new();
    let recording = fixture.write_recording("share/a.ogg", LARGE_SIZE);
    fixture.index_share("share");
    fixture.write_recording("share/copy/a.ogg", LARGE_SIZE);
    fixture.index_share("share");
    let mut fixture =
        fixture.restart(|root| damage_file(&root.join("share/a.ogg"), flip_middle_byte));
    assert_eq!(fixture.serve(&recording), Ok(()));
}

#[test]
fn damaged_index_or_tree_is_rebuilt() {
    let damages: [fn(&mut Vec<u8>); 4] = [
        flip_middle_byte,
        Vec::clear,
        |content| content.truncate(content.len() - 1),
        |content| content.fill(0),
    ];
    let mut fixture = Fixture::new();
    let recording = fixture.write_recording("share/a.ogg", LARGE_SIZE);
    fixture.index_share("share");
    for (target, damage) in ["data/index.vesna", "data/trees"]
        .iter()
        .flat_map(|target| damages.map(|damage| (target, damage)))
    {
        fixture = fixture.restart(|root| damage_file(&list_files(&root.join(target))[0], damage));
        fixture.wait_until(|fixture| fixture.serve(&recording).is_ok());
        fixture = fixture.restart(|_| {});
        assert_eq!(fixture.index_share("share").total_bytes, 0);
    }
}

#[test]
fn removed_share_leaves_no_trace_and_takes_a_nested_one_with_it() {
    let mut fixture = Fixture::new();
    let removed = fixture.write_recording("share/samizdat.ogg", LARGE_SIZE);
    fixture.write_recording("share/another.ogg", 5);
    let kept = fixture.write_recording("share/kept.ogg", 10);
    fixture
        .library()
        .add_share(&fixture.get_path("share/kept.ogg"), ShareOptions::default())
        .unwrap();
    fixture.index_share("share");
    assert_eq!(fixture.serve(&removed), Ok(()));
    let file_counts: Vec<u64> =
        fixture.library().list_shares().iter().map(|share| share.file_count).collect();
    assert_eq!(file_counts, [1, 3]);

    fixture.library().remove_share(&fixture.get_path("data/../share/")).unwrap();
    assert_eq!(fixture.serve(&removed), Err(ReadError::Unavailable));
    assert_eq!(fixture.serve(&kept), Err(ReadError::Unavailable));
    assert_eq!(fixture.store.find_file(&removed.info.hash), None);
    assert!(fixture.library().remove_share(&fixture.get_path("share")).is_err());
    fixture.index_share("share/kept.ogg");
    assert_eq!(fixture.search("ogg"), ["kept.ogg"]);
    let mut fixture = fixture.restart(|root| {
        assert!(list_files(&root.join("data/trees")).is_empty());
        let index = fs::read(root.join("data/index.vesna")).unwrap();
        assert!(!index.windows(8).any(|window| window == b"samizdat"));
    });
    assert_eq!(fixture.serve(&kept), Ok(()));
}

#[test]
fn files_are_listed_in_the_order_of_their_numbers_across_pages() {
    let mut fixture = Fixture::new();
    let paths = ["2/1.ogg", "2/1a.ogg", "2/9.ogg", "2/10.ogg", "2/100.ogg", "2/a.ogg", "10/1.ogg"];
    for path in paths {
        fixture.write_recording(&format!("share/{path}"), 10);
    }
    fixture.index_share("share");
    let listed = [0, 3, 6].map(|offset| fixture.library().list_files("", offset, 3).files).concat();
    let listed = listed.iter().map(|local| format!("{}/{}", local.file.directory, local.file.name));
    assert_eq!(Vec::from_iter(listed), paths);
}
