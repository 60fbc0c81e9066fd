//! What the user left out, withdrew or downloaded stays private, whatever happens to its path.

use std::fs;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use vesna_store::OmissionReason::*;
use vesna_store::{
    DataDirectory, DetachedDownloads, Error, Event, Presence, PreviewItem, ShareOptions, Store,
};

use crate::fixture::{Fixture, Recording, damage_file};

const TAGGED_MP3: &[u8] = include_bytes!("../samples/disclosures/full.mp3");
const RESTRICTIONS: &str = "data/restrictions.vesna";
const DAY: Duration = Duration::from_secs(24 * 3600);

impl Fixture {
    /// Shares `share/public.ogg`, and leaves out `excluded_path`, which holds `share/d/memo.ogg`.
    fn with_exclusion(excluded_path: &str) -> Self {
        let mut fixture = Self::new();
        fixture.write_recording("share/public.ogg", 100);
        fixture.write_recording("share/d/memo.ogg", 200);
        let exclude = vec![fixture.get_path(excluded_path)];
        fixture.index_share_with("share", ShareOptions { exclude, ..ShareOptions::default() });
        fixture
    }

    fn remove_share(&self, path: &str) {
        self.library().remove_share(&self.get_path(path)).unwrap();
    }

    fn copy_file(&self, source: &str, destination: &str) {
        fs::create_dir_all(self.get_path(destination).parent().unwrap()).unwrap();
        fs::copy(self.get_path(source), self.get_path(destination)).unwrap();
    }

    fn download_into(&mut self, directory: &str, name: &str) -> PathBuf {
        let recording = Recording::new(name, 100);
        self.write_chunks(&recording, [0]);
        self.publish(&recording, self.get_path(directory)).unwrap()
    }

    /// Shares `path`, checks the result against the preview, and returns the offered names.
    #[track_caller]
    fn share_and_list(&mut self, path: &str) -> Vec<String> {
        let preview = self.library().preview_share(&self.get_path(path), ShareOptions::default());
        let mut previewed_paths = Vec::new();
        let _ = preview.unwrap().visit_items(|item| {
            if let PreviewItem::File(file) = item {
                previewed_paths.push(file.path);
            }
            ControlFlow::Continue(())
        });
        previewed_paths.sort();
        self.index_share(path);
        let files = self.library().list_files("", 0, 100).files;
        let paths = files.iter().map(|file| file.path.clone());
        let root = self.get_path(path);
        assert_eq!(Vec::from_iter(paths.filter(|path| path.starts_with(&root))), previewed_paths);
        self.search("ogg")
    }

    fn wait_for_download_change(&mut self) -> (PathBuf, Presence) {
        self.library().check_downloads();
        self.wait_for_event(|event| match event {
            Event::DownloadsChanged(mut changes) => {
                changes.pop()?.download.map(|saved| (saved.file.path, saved.presence))
            }
            _ => None,
        })
    }
}

#[test]
fn exclusion_survives_the_trash_a_copy_an_edit_and_a_lost_index() {
    for excluded_path in ["share/d", "share/d/memo.ogg"] {
        let mut fixture = Fixture::with_exclusion(excluded_path);
        fixture.rename("share/d", "trash");
        fixture.index_share("share");
        fixture.library().set_clock(|| SystemTime::now() + 1000 * DAY);
        fixture.index_share("share");
        fixture.copy_file("trash/memo.ogg", "share/e/copy.ogg");
        assert_eq!(fixture.share_and_list("share"), ["public.ogg"]);
        fixture.assert_omissions(&[(WithdrawnCopy, "e/copy.ogg")]);

        let mut fixture = fixture.restart_and_scan(|root| {
            fs::write(root.join("share/e/copy.ogg"), "with a new tag").unwrap();
            fs::rename(root.join("share/e/copy.ogg"), root.join("share/tagged.ogg")).unwrap();
        });
        fixture.assert_omissions(&[(Withdrawn, "tagged.ogg")]);
        fixture = fixture.restart(|root| fs::remove_file(root.join("data/index.vesna")).unwrap());
        fixture.rename("trash", "share/d");
        assert_eq!(fixture.share_and_list("share"), ["public.ogg"]);
        assert_eq!(fixture.share_and_list("share/tagged.ogg"), ["public.ogg", "tagged.ogg"]);
        assert_eq!(fixture.share_and_list(excluded_path), ["memo.ogg", "public.ogg", "tagged.ogg"]);
    }
}

#[test]
fn naming_a_directory_does_not_offer_what_has_left_it() {
    let mut fixture = Fixture::with_exclusion("share/d");
    fixture.rename("share/d/memo.ogg", "share/memo.ogg");
    fixture.write_recording("share/d/episode.ogg", 10);
    assert_eq!(fixture.share_and_list("share/d"), ["episode.ogg", "public.ogg"]);
}

#[test]
fn choices_outlast_their_share_for_good() {
    let mut fixture = Fixture::with_exclusion("share/d/memo.ogg");
    let options = ShareOptions { directory_names: Some(false), ..ShareOptions::default() };
    fixture.index_share_with("share", options);
    fixture.remove_share("share");
    fixture.write_recording("other/a.wav", 10);
    fixture.index_share("other");
    let stored = fs::read(fixture.get_path(RESTRICTIONS)).unwrap();
    assert!(!stored.windows(4).any(|window| window == b"memo" || window == b"shar"));
    fixture.library().set_clock(|| SystemTime::now() + 10_000 * DAY);
    fixture.index_share("other");

    assert_eq!(fixture.share_and_list("share"), ["public.ogg"]);
    assert!(!fixture.library().list_shares()[1].directory_names);
}

#[test]
fn exclusion_does_not_expire_in_a_share_that_has_replaced_its_own() {
    let mut fixture = Fixture::with_exclusion("share/d/memo.ogg");
    fixture.remove_share("share");
    fixture.copy_file("share/d/memo.ogg", "other/memo.ogg");
    fixture.index_share("other");
    fixture.library().set_clock(|| SystemTime::now() + 1000 * DAY);
    assert!(fixture.share_and_list("other").is_empty());
}

#[test]
fn hidden_directory_names_stay_hidden_in_a_share_above_or_below() {
    for path in ["share", "share/inner/a"] {
        let mut fixture = Fixture::new();
        fixture.write_recording("share/inner/a/b/01.ogg", 10);
        let options = ShareOptions { directory_names: Some(false), ..ShareOptions::default() };
        fixture.index_share_with("share/inner", options);
        fixture.remove_share("share/inner");
        assert_eq!(fixture.share_and_list(path), ["01.ogg"]);
        assert_eq!(fixture.library().list_files("", 0, 1).files[0].file.directory, "", "{path}");
    }
}

#[test]
fn new_recording_with_a_location_is_withheld_until_it_is_accepted() {
    let mut fixture = Fixture::new();
    let write_file = |fixture: &Fixture, name: &str| {
        fs::write(fixture.get_path("share").join(name), [TAGGED_MP3, name.as_bytes()].concat())
            .unwrap();
    };
    write_file(&fixture, "first.mp3");
    // The consent to a new share survives a restart before its files are read.
    fixture.library().add_share(&fixture.get_path("share"), ShareOptions::default()).unwrap();
    fixture = fixture.restart_and_scan(|_| {});
    write_file(&fixture, "later.mp3");
    fixture.share_and_list("share");
    fixture =
        fixture.restart_and_scan(|root| fs::remove_file(root.join("data/index.vesna")).unwrap());
    assert_eq!(fixture.search("mp3"), ["first.mp3"]);
    fixture.assert_omissions(&[(Unreviewed, "later.mp3")]);

    let share = fixture.library().accept_changes(&fixture.get_path("share/later.mp3")).unwrap();
    fixture.wait_for_share(&share);
    fixture.rename("share/later.mp3", "share/renamed.mp3");
    fixture.share_and_list("share");
    assert_eq!(fixture.search("mp3"), ["first.mp3", "renamed.mp3"]);
}

#[test]
fn download_and_its_copies_join_the_library_only_when_they_are_named() {
    let mut fixture = Fixture::new();
    fixture.store.set_share_downloads(false);
    fixture.download_into("share/", "saved.ogg");
    fixture.download_into("downloads/", "moved.ogg");
    fixture.download_into("downloads/", "copied.ogg");
    fixture.rename("downloads/moved.ogg", "share/moved.ogg");
    fixture.copy_file("downloads/copied.ogg", "share/copied.ogg");
    assert!(fixture.share_and_list("share").is_empty());
    assert!(fixture.share_and_list("share").is_empty());
    assert_eq!(fixture.share_and_list("share/moved.ogg"), ["moved.ogg"]);
    fixture.index_share_with("share", ShareOptions { downloads: true, ..ShareOptions::default() });
    fixture.download_into("share/", "later.ogg");
    assert_eq!(fixture.share_and_list("share"), ["copied.ogg", "moved.ogg", "saved.ogg"]);
}

#[test]
fn download_does_not_withdraw_the_same_content_from_a_share() {
    let mut fixture = Fixture::with_exclusion("share/d");
    fixture.download_into("share/saved/", "public.ogg");
    fixture.index_share("share");
    assert_eq!(fixture.search("ogg"), ["public.ogg"]);
    fixture.assert_omissions(&[(Withdrawn, "d"), (Download, "saved/public.ogg")]);
}

#[test]
fn record_of_a_download_follows_a_rename_and_outlasts_an_absent_disk_and_an_edit() {
    let mut fixture = Fixture::with_passphrase(Some("passphrase"));
    fixture.download_into("downloads/", "a.ogg");
    let path = fixture.get_path("downloads/b.ogg");
    fixture = fixture.restart(|root| fs::rename(root.join("downloads/a.ogg"), &path).unwrap());
    fixture.wait_until(|fixture| fixture.library().get_download(&path).is_some());

    fixture = fixture.restart(|root| {
        fs::rename(root.join("downloads"), root.join("disk")).unwrap();
        fs::remove_file(root.join("data/index.vesna")).unwrap();
    });
    assert_eq!(fixture.wait_for_download_change(), (path.clone(), Presence::DiskAbsent));
    fixture.rename("disk", "downloads");
    assert_eq!(fixture.wait_for_download_change(), (path.clone(), Presence::Present));
    damage_file(&path, |content| content[0] ^= 1);
    assert_eq!(fixture.wait_for_download_change(), (path.clone(), Presence::Altered));

    let detached = DetachedDownloads::read(&fixture.get_path("data")).unwrap();
    let files = detached.decode(fixture.passphrase, Some(&[])).unwrap().unwrap().files;
    assert_eq!(Vec::from_iter(files.into_iter().map(|recorded| recorded.file.path)), [path]);
}

#[test]
fn clock_correction_does_not_expire_a_download_on_an_absent_disk() {
    let mut fixture = Fixture::new();
    fixture.library().set_clock(|| SystemTime::now() - 400 * DAY);
    let path = fixture.download_into("downloads/", "a.ogg");
    fixture.rename("downloads", "disk");
    assert_eq!(fixture.wait_for_download_change(), (path.clone(), Presence::DiskAbsent));
    fixture.library().set_clock(SystemTime::now);
    fixture.library().check_downloads();
    fixture = fixture.restart(|_| {});
    fixture.library().check_downloads();
    assert!(fixture.library().get_download(&path).is_some());
    fixture.library().set_clock(|| SystemTime::now() + 91 * DAY);
    fixture.library().check_downloads();
    assert!(fixture.library().get_download(&path).is_none());
}

#[test]
#[should_panic(expected = "known issue: the record has expired")]
fn known_issue_clock_correction_after_a_restart_expires_a_download_on_an_absent_disk() {
    let mut fixture = Fixture::new();
    fixture.library().set_clock(|| SystemTime::now() - 400 * DAY);
    let path = fixture.download_into("downloads/", "a.ogg");
    fixture.rename("downloads", "disk");
    assert_eq!(fixture.wait_for_download_change(), (path.clone(), Presence::DiskAbsent));
    // The restarted library has the system's clock.
    fixture = fixture.restart(|_| {});
    fixture.library().check_downloads();
    assert!(fixture.library().get_download(&path).is_some(), "known issue: the record has expired");
}

#[test]
fn damaged_restrictions_stop_the_start_and_lost_ones_end_the_shares() {
    let open_store = |root: &Path| {
        Store::open(DataDirectory::open(&root.join("data"), None).unwrap(), false, || {}).map(drop)
    };
    let mut fixture = Fixture::with_exclusion("share/d").restart_and_scan(|root| {
        let path = root.join(RESTRICTIONS);
        let content = fs::read(&path).unwrap();
        for index in 12..content.len() {
            let mut flipped = content.clone();
            flipped[index] ^= 1;
            for damaged in [&flipped[..], &content[..index]] {
                fs::write(&path, damaged).unwrap();
                let result = open_store(root);
                assert!(matches!(result, Err(Error::Damaged { .. })), "{index}: {result:?}");
            }
        }
        // An append that a crash has interrupted is no damage.
        fs::write(&path, [&content[..], b"\x40\0\0\0torn"].concat()).unwrap();
    });
    assert_eq!(fixture.search("ogg"), ["public.ogg"]);

    fixture = fixture.restart(|root| {
        fs::remove_file(root.join(RESTRICTIONS)).unwrap();
        let Err(Error::Missing { marker_path, .. }) = open_store(root) else { panic!() };
        fs::remove_file(marker_path).unwrap();
    });
    assert_eq!(fixture.library().list_shares(), []);
}

#[test]
fn withdrawn_directory_stays_withdrawn_in_a_copy_of_its_share() {
    let mut fixture = Fixture::with_exclusion("share/d");
    fixture.copy_file("share/d/memo.ogg", "disk/d/memo.ogg");
    fixture.write_recording("disk/other/d/unrelated.ogg", 300);
    fixture.copy_file("share/d/memo.ogg", "disk/other/d/copy.mp3");
    fixture.remove_share("share");
    fixture.index_share("disk");
    fixture.write_recording("disk/d/new.ogg", 400);
    fixture.index_share("disk");
    // `other/d` may be a copy too, but only the files of `d` are withdrawn.
    assert_eq!(fixture.search("ogg"), [""; 0]);
    fixture.library().accept_changes(&fixture.get_path("disk")).unwrap();
    assert_eq!(fixture.share_and_list("disk"), ["unrelated.ogg"]);
    for path in ["disk/d", "disk"] {
        assert_eq!(fixture.share_and_list(path), ["memo.ogg", "new.ogg", "unrelated.ogg"]);
    }
}

#[cfg(unix)]
#[test]
fn memo_stays_withdrawn_if_it_is_saved_anew_and_its_directory_renamed_between_two_scans() {
    let mut fixture = Fixture::with_exclusion("share/d/memo.ogg").restart(|root| {
        fs::write(root.join("retagged"), b"retagged memo").unwrap();
        fs::rename(root.join("retagged"), root.join("share/d/memo.ogg")).unwrap();
        fs::rename(root.join("share/d"), root.join("share/renamed")).unwrap();
    });
    fixture.index_share("share");
    assert_eq!(fixture.search("ogg"), ["public.ogg"]);
}

#[test]
fn new_file_that_comes_with_a_copy_of_a_withdrawn_directory_needs_a_review() {
    for (share, name) in [("share", "backup"), ("disk", "d"), ("disk", "backup")] {
        let mut fixture = Fixture::with_exclusion("share/d");
        fixture.copy_file("share/d/memo.ogg", &format!("{share}/{name}/memo.ogg"));
        fixture.write_recording(&format!("{share}/{name}/inner/new.ogg"), 300);
        fixture.write_recording(&format!("{share}/series/episode.ogg"), 400);
        assert_eq!(fixture.share_and_list(share), ["episode.ogg", "public.ogg"]);
        assert_eq!(fixture.library().list_shares().last().unwrap().omitted[&Unreviewed], 1);

        fixture.library().accept_changes(&fixture.get_path(share)).unwrap();
        assert_eq!(fixture.share_and_list(share), ["episode.ogg", "new.ogg", "public.ogg"]);
    }
}

#[test]
fn new_file_in_a_directory_whose_known_files_are_all_withdrawn_needs_a_review() {
    for (excluded_path, directory) in [("share/d", "share/backup"), ("share/d/memo.ogg", "share/d")]
    {
        let mut fixture = Fixture::with_exclusion(excluded_path);
        fixture.copy_file("share/d/memo.ogg", "share/backup/renamed.ogg");
        fixture.index_share("share");
        fixture.write_recording(&format!("{directory}/new.ogg"), 300);
        assert_eq!(fixture.share_and_list("share"), ["public.ogg"]);

        let mut fixture = fixture.restart_and_scan(|root| {
            fs::rename(root.join(directory).join("new.ogg"), root.join("share/new.ogg")).unwrap();
        });
        assert_eq!(fixture.share_and_list("share"), ["public.ogg"]);
        assert_eq!(fixture.share_and_list("share/new.ogg"), ["new.ogg", "public.ogg"]);
    }
}

#[test]
fn files_beside_a_withdrawn_one_need_no_review_in_a_directory_that_offers_others() {
    let mut fixture = Fixture::with_exclusion("share/d/memo.ogg");
    fixture.rename("share/public.ogg", "share/d/public.ogg");
    fixture.index_share("share");
    fixture.write_recording("share/d/new.ogg", 300);
    assert_eq!(fixture.share_and_list("share"), ["new.ogg", "public.ogg"]);

    fixture.write_recording("share/other.wav", 400);
    fixture.rename("share/d", "trash");
    fixture.index_share("share");
    fixture.rename("trash", "share/d");
    assert_eq!(fixture.share_and_list("share"), ["new.ogg", "public.ogg"]);
}

#[test]
fn same_name_and_size_do_not_make_a_directory_a_copy() {
    let mut fixture = Fixture::with_exclusion("share/d");
    fs::create_dir(fixture.get_path("share/e")).unwrap();
    fs::write(fixture.get_path("share/e/memo.ogg"), [7; 200]).unwrap();
    assert_eq!(fixture.share_and_list("share"), ["memo.ogg", "public.ogg"]);
}

#[test]
fn new_file_needs_a_review_if_the_copied_directory_has_its_old_files_renamed() {
    for share in ["share", "disk"] {
        let mut fixture = Fixture::with_exclusion("share/d");
        fixture.copy_file("share/d/memo.ogg", &format!("{share}/new/backup/renamed.ogg"));
        fixture.write_recording(&format!("{share}/new/backup/new.ogg"), 300);
        fixture.write_recording(&format!("{share}/new/series/episode.ogg"), 400);
        assert_eq!(fixture.share_and_list(share), ["episode.ogg", "public.ogg"]);
    }
}

/// Returns a fixture that shares `share`, in which `share/d/talk.mp3` is unreviewed.
fn create_fixture_with_unreviewed_file() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.write_recording("share/d/public.ogg", 100);
    fixture.index_share("share");
    fs::write(fixture.get_path("share/d/talk.mp3"), TAGGED_MP3).unwrap();
    fixture.index_share("share");
    assert_eq!(list_offered_paths(&fixture), [fixture.get_path("share/d/public.ogg")]);
    fixture
}

fn list_offered_paths(fixture: &Fixture) -> Vec<PathBuf> {
    fixture.library().list_files("", 0, 100).files.into_iter().map(|file| file.path).collect()
}

/// Returns `TAGGED_MP3` with an ID3v1 tag that has `title`.
fn retag_sample(title: &str) -> Vec<u8> {
    [TAGGED_MP3, format!("TAG{title:\0<125}").as_bytes()].concat()
}

#[test]
fn unindexed_edit_of_an_unreviewed_file_stays_unreviewed_after_a_withdrawal() {
    let (retag, clean) = (retag_sample("Interview"), b"content without metadata".to_vec());
    for (content, is_scanned, expected_count) in
        [(&retag, false, 1), (&retag, true, 1), (&clean, true, 2)]
    {
        let mut fixture = create_fixture_with_unreviewed_file();
        let path = fixture.get_path("share/d/talk.mp3");
        fs::write(&path, content).unwrap();
        fixture.remove_share("share/d");
        if is_scanned {
            fixture.index_share("share");
            fixture.rename("share/d/talk.mp3", "share/d/renamed.mp3");
        }
        fixture.share_and_list("share/d");
        assert_eq!(list_offered_paths(&fixture).len(), expected_count, "{is_scanned}");
        // Without `is_scanned`, the reason for the omission depends on the withdrawal's scan.
        if is_scanned && expected_count == 1 {
            let share = fixture.library().accept_changes(&fixture.get_path("share")).unwrap();
            fixture.wait_for_share(&share);
            assert_eq!(list_offered_paths(&fixture).len(), 2, "{is_scanned}");
        }
    }
}

#[test]
#[should_panic(expected = "known issue: the accepted edit is withheld")]
fn known_issue_accepted_edit_is_withheld_after_a_second_withdrawal() {
    let mut fixture = create_fixture_with_unreviewed_file();
    fs::write(fixture.get_path("share/d/talk.mp3"), retag_sample("Interview")).unwrap();
    fixture.remove_share("share/d");
    fixture.index_share("share");
    fixture.share_and_list("share/d");
    let share = fixture.library().accept_changes(&fixture.get_path("share")).unwrap();
    fixture.wait_for_share(&share);
    assert_eq!(list_offered_paths(&fixture).len(), 2);
    fixture.remove_share("share/d");
    fixture.index_share("share");
    let mut fixture = fixture.restart(|_| {});
    fixture.share_and_list("share/d");
    let offered_count = list_offered_paths(&fixture).len();
    assert_eq!(offered_count, 2, "known issue: the accepted edit is withheld");
}

#[test]
#[should_panic(expected = "known issue: the retag is offered")]
fn known_issue_unreviewed_file_is_retagged_while_its_share_is_removed() {
    let mut fixture = create_fixture_with_unreviewed_file();
    fixture.remove_share("share");
    let path = fixture.get_path("share/d/talk.mp3");
    fs::write(&path, retag_sample("Interview")).unwrap();
    fixture.share_and_list("share");
    assert!(!list_offered_paths(&fixture).contains(&path), "known issue: the retag is offered");
}
