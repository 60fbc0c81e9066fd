//! What is offered, and what is not.

use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom, Write};
use std::path::Path;
use std::time::{Duration, SystemTime};

use vesna_downloads::SavedFile;
use vesna_proto::{FileInfo, ReadError, Storage, Tags};
use vesna_store::OmissionReason::*;
use vesna_store::{Error, Event, OmissionReason, ShareOptions, Visibility};

use crate::fixture::{Fixture, LARGE_SIZE, Recording, damage_file, flip_middle_byte};

const NO_NAMES: [&str; 0] = [];
const ALL_FILES: ShareOptions = ShareOptions {
    all_files: Some(true),
    directory_names: None,
    exclude: Vec::new(),
    include: Vec::new(),
    downloads: false,
    auto: None,
    accepts_flagged: false,
    preview_id: None,
    cancels_on_disconnect: false,
    command_id: None,
    collection: None,
};

impl Fixture {
    /// Returns the omissions, with their paths below `share`.
    pub(crate) fn list_omissions(&self) -> Vec<(OmissionReason, String)> {
        let root = self.get_path("share");
        (self.library().list_omissions(None, 0, 1000).omissions.into_iter())
            .map(|omission| {
                (omission.reason, omission.path.strip_prefix(&root).unwrap().display().to_string())
            })
            .collect()
    }

    #[track_caller]
    pub(crate) fn assert_omissions(&self, expected: &[(OmissionReason, &str)]) {
        let omissions = self.list_omissions();
        let found: Vec<_> =
            omissions.iter().map(|(reason, path)| (*reason, path.as_str())).collect();
        assert_eq!(found, expected);
    }

    pub(crate) fn wait_for_omission(&mut self, reason: OmissionReason, path: &str) {
        self.wait_until(|fixture| fixture.list_omissions().contains(&(reason, path.to_owned())));
    }

    /// Returns whether `recording` is offered, and asserts that every view agrees.
    #[track_caller]
    pub(crate) fn is_offered(&mut self, recording: &Recording) -> bool {
        let hash = recording.info.hash;
        let is_located = self.store.find_by_locator(&hash.to_locator()).is_some();
        let files = self.library().list_files("", 0, 1000).files;
        let is_listed = files.iter().any(|file| file.file.hash == hash);
        assert_eq!((is_listed, self.serve(recording).is_ok()), (is_located, is_located));
        is_located
    }

    pub(crate) fn restart_and_scan(self, while_stopped: impl FnOnce(&std::path::Path)) -> Self {
        let mut fixture = self.restart(while_stopped);
        fixture.wait_until(|fixture| !fixture.store.is_indexing());
        fixture
    }
}

/// Returns an MP3 with the ID3v2.3 artist `artist`, which has five bytes.
fn build_mp3(artist: &str) -> Vec<u8> {
    let mut frame = vec![0; 384];
    frame[..4].copy_from_slice(&[0xff, 0xfb, 0x94, 0]);
    [b"ID3\x03\0\0\0\0\0\x10TPE1\0\0\0\x06\0\0\0", artist.as_bytes(), &frame.repeat(1000)].concat()
}

#[test]
fn only_recordings_are_offered_unless_all_files_are_asked_for() {
    let mut fixture = Fixture::new();
    let paths = [
        "a.MP3",
        "scan.jpg",
        "list.xlsx",
        "id_rsa",
        "notes.txt~",
        "~$list.xlsx",
        "b.mp3.tmp",
        "#recycle/c.mp3",
        "x/$RECYCLE.BIN/d.mp3",
        "@eaDir/e.mp3",
        "...f.mp3",
    ];
    let recordings = paths.map(|path| fixture.write_recording(&format!("share/{path}"), 10));
    let list_offered = |fixture: &mut Fixture| -> Vec<&str> {
        let pairs = paths.iter().zip(&recordings);
        pairs.filter(|pair| fixture.is_offered(pair.1)).map(|pair| *pair.0).collect()
    };
    assert_eq!(fixture.index_share("share").skipped_file_count, 10);
    assert_eq!(list_offered(&mut fixture), ["a.MP3"]);
    fixture.assert_omissions(&[
        (Hidden, "...f.mp3"),
        (Hidden, "@eaDir"),
        (RecycleBin, "#recycle"),
        (RecycleBin, "x/$RECYCLE.BIN"),
        (Temporary, "b.mp3.tmp"),
        (Temporary, "notes.txt~"),
        (Temporary, "~$list.xlsx"),
        (NotRecording, "id_rsa"),
        (NotRecording, "list.xlsx"),
        (NotRecording, "scan.jpg"),
    ]);

    fixture.index_share_with("share", ALL_FILES);
    let mut fixture = fixture.restart(|_| {});
    fixture.index_share("share");
    assert_eq!(list_offered(&mut fixture), ["a.MP3", "scan.jpg", "list.xlsx", "id_rsa"]);
    let result = fixture.library().add_share(&fixture.get_path("share/#recycle"), ALL_FILES);
    assert!(matches!(result, Err(Error::ShareInRecycleBin { .. })));

    fixture.index_share_with("share", ShareOptions { all_files: Some(false), ..ALL_FILES });
    assert_eq!(list_offered(&mut fixture), ["a.MP3"]);
    fixture.index_share("share/scan.jpg");
    assert_eq!(list_offered(&mut fixture), ["a.MP3", "scan.jpg"]);
}

#[cfg(unix)]
#[test]
fn nothing_is_served_through_a_link_that_replaces_a_directory() {
    for replaced in ["share/outer", "share/outer/root", "share/outer/root/inner"] {
        let mut fixture = Fixture::new();
        let recording = fixture.write_recording("share/outer/root/inner/a.ogg", LARGE_SIZE);
        fixture.index_share_with("share/outer/root", ALL_FILES);
        fixture.rename(replaced, "moved");
        let secret = fixture.write_recording("moved/root/inner/secret.ogg", 10);
        std::os::unix::fs::symlink(fixture.get_path("moved"), fixture.get_path(replaced)).unwrap();
        assert_eq!(fixture.serve(&recording), Err(ReadError::Unavailable), "{replaced}");

        let mut fixture = fixture.restart_and_scan(|_| {});
        assert!(!fixture.is_offered(&recording) && !fixture.is_offered(&secret), "{replaced}");
        let is_missing = fixture.library().list_shares()[0].is_missing;
        assert_eq!(is_missing, !replaced.ends_with("inner"));
        fixture.library().remove_share(&fixture.get_path("share/outer/root")).unwrap();
        assert_eq!(fixture.library().list_shares(), []);
    }
}

#[test]
fn directory_that_replaces_a_shared_file_is_not_shared() {
    let mut fixture = Fixture::new();
    fixture.write_recording("share/notes", 10);
    assert_eq!(fixture.index_share("share/notes").indexed_file_count, 1);
    fs::remove_file(fixture.get_path("share/notes")).unwrap();
    let private = fixture.write_recording("share/notes/diary.txt", 10);
    let mut fixture = fixture.restart_and_scan(|_| {});
    assert!(!fixture.is_offered(&private) && fixture.library().list_shares()[0].is_missing);
    fixture.index_share("share/notes");
    assert!(!fixture.is_offered(&private));
}

#[test]
fn any_file_or_directory_can_be_withdrawn_and_offered_again() {
    let mut fixture = Fixture::new();
    let recordings = ["kept.ogg", "file.ogg", "directory/a.ogg", "nested/b.ogg"]
        .map(|path| fixture.write_recording(&format!("share/{path}"), LARGE_SIZE));
    let list_offers = |fixture: &mut Fixture| {
        recordings.each_ref().map(|recording| fixture.is_offered(recording))
    };
    fixture.index_share("share/nested");
    assert_eq!(fixture.index_share("share").indexed_file_count, 4);
    assert_eq!(list_offers(&mut fixture), [true; 4]);
    for path in ["share/file.ogg", "share/./directory/", "data/../share/nested"] {
        assert_eq!(fixture.library().remove_share(&fixture.get_path(path)).unwrap().file_count, 1);
    }
    assert_eq!(list_offers(&mut fixture), [true, false, false, false]);
    let result = fixture.library().remove_share(&fixture.get_path("share/mistyped.ogg"));
    assert!(matches!(result, Err(Error::NotShared { .. })));

    let mut fixture = fixture.restart_and_scan(|root| {
        fs::rename(root.join("share/file.ogg"), root.join("share/renamed.ogg")).unwrap();
        fs::rename(root.join("share/directory"), root.join("share/moved")).unwrap();
    });
    assert_eq!(list_offers(&mut fixture), [true, false, false, false]);
    fixture.index_share("share");
    assert_eq!(list_offers(&mut fixture), [true, false, false, false]);
    fixture.assert_omissions(&[
        (WithdrawnCopy, "moved/a.ogg"),
        (WithdrawnCopy, "renamed.ogg"),
        (Withdrawn, "nested"),
    ]);

    fixture.index_share("share/renamed.ogg");
    let include = vec![fixture.get_path("share/moved")];
    fixture.index_share_with("share", ShareOptions { include, ..ShareOptions::default() });
    assert_eq!(list_offers(&mut fixture), [true, true, true, false]);
    let shares = fixture.library().list_shares();
    assert_eq!((shares.len(), shares[0].file_count), (1, 3));
}

#[test]
fn excluded_paths_are_never_offered() {
    let mut fixture = Fixture::new();
    for path in ["kept.ogg", "a.ogg", "directory/b.ogg", "directory/c.ogg"] {
        fixture.write_recording(&format!("share/{path}"), 10);
    }
    let build_options = |fixture: &Fixture, paths: &[&str]| ShareOptions {
        exclude: paths.iter().map(|path| fixture.get_path(path)).collect(),
        ..ShareOptions::default()
    };
    for path in ["share/mistyped.ogg", "share", "data"] {
        let result = fixture
            .library()
            .add_share(&fixture.get_path("share"), build_options(&fixture, &[path]));
        assert!(matches!(result, Err(Error::ExclusionNotInShare { .. })), "{path}");
    }
    let options =
        build_options(&fixture, &["share/a.ogg", "share/directory/b.ogg", "share/directory"]);
    assert_eq!(fixture.index_share_with("share", options).indexed_file_count, 1);
    assert_eq!(fixture.search("ogg"), ["kept.ogg"]);
    fixture.index_share("share/directory");
    assert_eq!(fixture.search("ogg"), ["c.ogg", "kept.ogg"]);
}

#[cfg(target_os = "linux")]
#[test]
fn path_in_a_legacy_encoding_is_withdrawn_and_restored_under_its_decoded_name() {
    use std::os::unix::ffi::OsStrExt;

    let mut fixture = Fixture::new();
    let name = std::ffi::OsStr::from_bytes(b"\xcf\xe5\xf1\xed\xe8/\xc3\xe0\xeb\xe8\xf7.mp3");
    let path = fixture.get_path("share").join(name);
    fs::create_dir(path.parent().unwrap()).unwrap();
    fs::write(path, "content").unwrap();
    fixture.index_share("share");
    for shown_path in ["share/Песни/Галич.mp3", "share/Песни"] {
        assert_eq!(
            fixture.library().remove_share(&fixture.get_path(shown_path)).unwrap().file_count,
            1
        );
        fixture = fixture.restart_and_scan(|_| {});
        assert_eq!(fixture.search("Галич"), NO_NAMES);
        fixture.index_share(shown_path);
        assert_eq!(fixture.search("Галич"), ["Галич.mp3"]);
    }
}

#[test]
fn withdrawal_takes_the_copies_and_removal_of_a_share_reports_them() {
    let mut fixture = Fixture::new();
    let recording = fixture.write_recording("share/a.ogg", 10);
    fixture.write_recording("other/a.ogg", 10);
    fixture.index_share("share");
    fixture.index_share("other");
    let removal = fixture.library().remove_share(&fixture.get_path("share/a.ogg")).unwrap();
    assert_eq!((removal.file_count, removal.withdrawn_copy_count, removal.copy_count), (1, 1, 0));
    assert!(!fixture.is_offered(&recording));

    fixture.index_share("share/a.ogg");
    let removal = fixture.library().remove_share(&fixture.get_path("share")).unwrap();
    assert_eq!(
        (removal.copy_count, &removal.copies[0].path),
        (1, &fixture.get_path("other/a.ogg"))
    );
}

#[test]
fn damaged_file_is_withheld_until_it_is_restored_or_accepted() {
    for size in [100, LARGE_SIZE] {
        let mut fixture = Fixture::new();
        let recording = fixture.write_recording("share/a.ogg", size);
        let path = fixture.get_path("share/a.ogg");
        fixture.index_share("share");
        // No sample covers this byte of the large file.
        let flip_byte = |content: &mut Vec<u8>| content[size / 4] ^= 1;
        damage_file(&path, flip_byte);
        assert!(fixture.serve(&recording).is_err());
        fixture.wait_for_omission(Changed, "a.ogg");

        let mut fixture = fixture.restart(|_| damage_file(&path, flip_byte));
        fixture.index_share("share");
        assert!(fixture.is_offered(&recording));

        let mut fixture = fixture.restart_and_scan(|_| damage_file(&path, flip_middle_byte));
        fixture.index_share("share");
        assert_eq!(fixture.search("ogg"), NO_NAMES);
        fixture.assert_omissions(&[(Changed, "a.ogg")]);
        fixture.library().accept_files(&path, ShareOptions::default(), &|_| {}).unwrap();
        assert_eq!(fixture.search("ogg"), ["a.ogg"]);
        assert!(!fixture.is_offered(&recording));
    }
}

#[cfg(unix)]
#[test]
fn tag_that_is_removed_without_a_new_time_is_never_sent_again() {
    for is_running in [true, false] {
        let mut fixture = Fixture::new();
        let path = fixture.get_path("share/01.mp3");
        fs::write(&path, build_mp3("Boris")).unwrap();
        fixture.index_share("share");
        assert_eq!(fixture.search("Boris"), ["01.mp3"]);
        let remove_name = || damage_file(&path, |content| *content = build_mp3("     "));
        match is_running {
            true => remove_name(),
            false => fixture = fixture.restart(|_| remove_name()),
        }
        assert_eq!(fixture.search("Boris"), NO_NAMES);
        fixture.wait_for_omission(Changed, "01.mp3");
        fixture.restart(|root| {
            let index = fs::read(root.join("data/index.vesna")).unwrap();
            assert!(!index.windows(5).any(|window| window == b"Boris"));
        });
    }
}

#[cfg(target_os = "linux")]
#[test]
fn file_that_is_open_for_writing_is_not_offered() {
    let mut fixture = Fixture::new();
    let recording = Recording::new("a.ogg", LARGE_SIZE);
    let mut file = File::create(fixture.get_path("share/a.ogg")).unwrap();
    file.write_all(&recording.content[..1000]).unwrap();
    assert_eq!(fixture.index_share("share").indexed_file_count, 0);
    fixture.assert_omissions(&[(BeingWritten, "a.ogg")]);
    file.write_all(&recording.content[1000..]).unwrap();
    drop(file);
    fixture.index_share("share");
    assert!(fixture.is_offered(&recording));
}

#[test]
fn file_that_grows_in_steps_is_offered_only_after_a_quiet_period() {
    let mut fixture = Fixture::new();
    let recording = Recording::new("a.ogg", LARGE_SIZE);
    fixture.index_share_with("share", ShareOptions { auto: Some(true), ..ShareOptions::default() });
    fs::write(fixture.get_path("share/a.ogg"), &recording.content[..1000]).unwrap();
    fixture.wait_for_omission(BeingWritten, "a.ogg");
    fs::write(fixture.get_path("share/a.ogg"), &recording.content).unwrap();
    fixture.wait_until(|fixture| fixture.store.get_totals().file_count == 1);
    assert!(fixture.is_offered(&recording));
}

#[test]
fn share_that_appears_after_the_start_is_offered_without_a_command() {
    let mut fixture = Fixture::new();
    let recording = fixture.write_recording("share/a.ogg", LARGE_SIZE);
    fixture.index_share("share");
    let fixture = fixture.restart_and_scan(|root| {
        fs::rename(root.join("share"), root.join("disk")).unwrap();
        fs::create_dir(root.join("share")).unwrap();
    });
    assert!(fixture.library().list_shares()[0].is_missing);
    let mut fixture = fixture.restart_and_scan(|root| fs::remove_dir(root.join("share")).unwrap());
    fixture.rename("disk", "share");
    fixture.wait_until(|fixture| fixture.store.get_totals().file_count == 1);
    assert!(!fixture.library().list_shares()[0].is_missing);
    assert!(fixture.is_offered(&recording));
}

#[test]
fn directory_names_below_the_share_are_sent_if_the_share_allows_it() {
    let mut fixture = Fixture::new();
    let recording = fixture.write_recording("share/Автор/Книга/01.ogg", LARGE_SIZE);
    let get_directory = |fixture: &mut Fixture| {
        fixture.store.find_by_locator(&recording.info.hash.to_locator()).map(|file| file.directory)
    };
    fixture.index_share("share");
    fixture.index_share("share/Автор/Книга");
    assert_eq!(get_directory(&mut fixture).unwrap(), "Автор/Книга");

    let options = ShareOptions { directory_names: Some(false), ..ShareOptions::default() };
    assert_eq!(fixture.index_share_with("share", options).total_bytes, 0);
    assert_eq!(get_directory(&mut fixture).unwrap(), "");
    assert_eq!(fixture.search("Автор"), NO_NAMES);
}

#[test]
fn download_is_offered_by_hash_only_and_for_at_most_an_hour() {
    let mut fixture = Fixture::new();
    fixture.index_share("share");
    let mut recording = Recording::new("marked.ogg", LARGE_SIZE);
    recording.info.tags.title = "marked".into();
    let get_unix_time = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let started_at = get_unix_time();
    fixture.write_chunks(&recording, 0..recording.count_chunks());
    let path = fixture.publish(&recording, fixture.get_path("share/")).unwrap();

    let mut fixture = fixture.restart_and_scan(|_| {});
    let Visibility::ByHash { until_unix_s } =
        fixture.store.find_file(&recording.info.hash).unwrap().offer
    else {
        panic!()
    };
    assert!((started_at + 20 * 60..=get_unix_time() + 60 * 60).contains(&until_unix_s));
    let unnamed = FileInfo { name: String::new(), tags: Tags::default(), ..recording.info.clone() };
    assert_eq!(fixture.store.find_by_locator(&recording.info.hash.to_locator()), Some(unnamed));
    assert_eq!(fixture.search("marked"), NO_NAMES);
    assert!(fixture.is_offered(&recording));
    fixture.assert_omissions(&[(Download, "marked.ogg")]);

    fixture.library().set_clock(|| SystemTime::now() - Duration::from_secs(3600));
    assert!(!fixture.is_offered(&recording));
    fixture.library().set_clock(|| SystemTime::now() + Duration::from_secs(3600));
    assert!(!fixture.is_offered(&recording));
    assert_eq!(fixture.store.find_file(&recording.info.hash).unwrap().path, path);

    assert_eq!(fixture.index_share("share/marked.ogg").total_bytes, 0);
    let verified = FileInfo { tags: Tags::default(), ..recording.info.clone() };
    assert_eq!(fixture.store.find_by_locator(&recording.info.hash.to_locator()), Some(verified));
    assert_eq!(fixture.search("marked"), ["marked.ogg"]);
}

#[test]
fn download_can_be_withdrawn_and_erased() {
    let mut fixture = Fixture::new();
    let recording = Recording::new("samizdat.ogg", LARGE_SIZE);
    let path = fixture.download(&recording);
    assert!(fixture.is_offered(&recording));
    fixture.library().remove_share(&path).unwrap();
    assert!(!fixture.is_offered(&recording));
    let mut fixture = fixture.restart(|_| {});
    assert!(
        !fixture.is_offered(&recording) && fixture.store.find_file(&recording.info.hash).is_some()
    );

    let file = SavedFile { path, size: recording.info.size, directory_count: 0 };
    fixture.store.remove_download(
        1,
        recording.info.hash,
        Some(file),
        Some(vesna_downloads::Deletion::Checked),
    );
    fixture.store.commit_removals();
    fixture.wait_for_event(|event| matches!(event, Event::Download(_)).then_some(()));
    fixture.restart(|root| {
        for path in crate::fixture::list_files(&root.join("data")) {
            assert!(!fs::read(&path).unwrap().windows(8).any(|window| window == b"samizdat"));
            assert!(!path.starts_with(root.join("data/trees")));
        }
    });
}

#[test]
fn content_reader_returns_only_verified_bytes() {
    let mut fixture = Fixture::new();
    let recording = Recording::new("a.ogg", LARGE_SIZE);
    let path = fixture.download(&recording);
    let mut reader = fixture.library().open_content(&recording.info.hash).unwrap();
    let mut content = Vec::new();
    reader.seek(SeekFrom::End(-100_000)).unwrap();
    reader.read_to_end(&mut content).unwrap();
    assert!(content == recording.content[LARGE_SIZE - 100_000..]);
    damage_file(&path, flip_middle_byte);
    reader.rewind().unwrap();
    assert!(reader.read_to_end(&mut content).is_err());
    assert!(fixture.library().open_content(&recording.info.hash).is_err());
}

#[test]
fn filter_matches_a_part_of_a_word() {
    let mut fixture = Fixture::new();
    fixture.write_recording("share/Пётр Вайль/Интервью 1975.ogg", 10);
    fs::write(fixture.get_path("share/01.mp3"), build_mp3("Boris")).unwrap();
    fixture.index_share("share");
    let count_matches = |filter| fixture.library().list_files(filter, 0, 10).total_count;
    assert_eq!(["ИНТЕРВ", "тервь 197", "петр вай", "intervyu", "ori"].map(count_matches), [1; 5]);
    assert_eq!(["share", "ori интерв", "975"].map(count_matches), [0; 3]);
}

#[test]
fn lost_index_offers_no_download_and_no_withheld_file_by_name() {
    let mut fixture = Fixture::new();
    fixture.write_recording("share/shared.ogg", 100);
    let withheld = fixture.write_recording("share/withheld.ogg", LARGE_SIZE);
    fixture.index_share("share");
    damage_file(&fixture.get_path("share/withheld.ogg"), flip_middle_byte);
    assert!(fixture.serve(&withheld).is_err());
    fixture.wait_for_omission(Changed, "withheld.ogg");
    let download = Recording::new("download.ogg", 100);
    fixture.write_chunks(&download, [0]);
    fixture.publish(&download, fixture.get_path("share/")).unwrap();

    let delete_file = |name| move |root: &Path| fs::remove_file(root.join(name)).unwrap();
    fixture = fixture.restart_and_scan(delete_file("data/index.vesna"));
    assert_eq!(fixture.search("ogg"), ["shared.ogg"]);
    fixture = fixture.restart_and_scan(|root| {
        damage_file(&root.join("data/index.vesna"), |bytes| bytes[20] ^= 1)
    });
    assert_eq!(fixture.search("ogg"), ["shared.ogg"]);

    fixture.index_share("share/download.ogg");
    fixture = fixture.restart_and_scan(delete_file("data/index.vesna"));
    assert_eq!(fixture.search("ogg"), ["download.ogg", "shared.ogg"]);
}
