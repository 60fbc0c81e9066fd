//! Only what a command accepted is offered, and a withdrawal holds until a command names it.

use std::fs;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use vesna_store::OmissionReason::*;
use vesna_store::{
    Changeset, CommandClient, CommandEffect, CommandListener, EntryState, Error, IndexProgress,
    PreviewItem, ShareOptions,
};

use crate::fixture::{Fixture, LARGE_SIZE, Recording, list_files};

pub(crate) const TAGGED_MP3: &[u8] = include_bytes!("../samples/disclosures/full.mp3");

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

    pub(crate) fn remove_share(&self, path: &str) {
        assert!(self.library().remove_share(&self.get_path(path)).unwrap().is_saved);
    }

    pub(crate) fn copy_file(&self, source: &str, destination: &str) {
        fs::create_dir_all(self.get_path(destination).parent().unwrap()).unwrap();
        fs::copy(self.get_path(source), self.get_path(destination)).unwrap();
    }

    pub(crate) fn download_into(&mut self, directory: &str, name: &str) -> PathBuf {
        let recording = Recording::new(name, 100);
        self.write_chunks(&recording, [0]);
        self.publish(&recording, self.get_path(directory)).unwrap()
    }

    /// Returns the identifier of the preview of `path`, and the files that it would offer.
    fn preview_paths(&self, path: &str, options: ShareOptions) -> (u64, Vec<PathBuf>) {
        let (mut id, mut paths) = (0, Vec::new());
        let preview = self.library().preview_share(&self.get_path(path), options).unwrap();
        let _ = preview.visit_items(
            || false,
            |item| {
                match item {
                    PreviewItem::Start { preview_id, .. } => id = preview_id,
                    PreviewItem::File(file) => paths.push(file.path),
                    _ => {}
                }
                ControlFlow::Continue(())
            },
        );
        paths.sort();
        (id, paths)
    }

    /// Returns the sorted names of the offered files.
    pub(crate) fn list_names(&self) -> Vec<String> {
        let files = self.library().list_files("", 0, 1000).files;
        let mut names: Vec<String> = files.into_iter().map(|file| file.file.name).collect();
        names.sort();
        names
    }

    /// Shares `path`, checks the result against the preview, and returns the offered names.
    #[track_caller]
    fn share_and_list(&mut self, path: &str) -> Vec<String> {
        let (_, previewed_paths) = self.preview_paths(path, ShareOptions::default());
        self.index_share(path);
        let files = self.library().list_offered_files(&self.get_path(path));
        let mut paths: Vec<PathBuf> = files.into_iter().map(|file| file.path).collect();
        paths.sort();
        assert_eq!(paths, previewed_paths);
        self.list_names()
    }

    fn get_state(&self, path: &str) -> Option<EntryState> {
        self.library().get_entry(&self.get_path(path)).map(|entry| entry.state)
    }
}

fn delete_cache(root: &Path) {
    fs::remove_file(root.join("data/index.vesna")).unwrap();
}

#[test]
fn new_edited_and_renamed_files_are_pending_until_a_command_accepts_them() {
    let mut fixture = Fixture::new();
    for name in ["kept", "edited", "old"] {
        fixture.write_recording(&format!("share/{name}.ogg"), 100);
    }
    fixture.index_share("share");
    fixture.write_recording("share/new.ogg", 100);
    fixture.write_recording("share/edited.ogg", 101);
    fixture.rename("share/old.ogg", "share/renamed.ogg");
    for path in ["edited.ogg", "new.ogg", "renamed.ogg"] {
        fixture.wait_for_omission(Pending, path);
    }
    fixture.wait_for_omission(Missing, "old.ogg");
    assert_eq!(fixture.list_names(), ["kept.ogg"]);
    let mut fixture = fixture.restart_and_scan(delete_cache);
    assert_eq!(fixture.list_names(), ["kept.ogg"]);

    let root = fixture.get_path("share");
    let result = fixture.library().accept_files(&root, ShareOptions::default(), &|_| {}).unwrap();
    assert_eq!((result.accepted.file_count, result.offered.file_count), (3, 4));
    assert_eq!(fixture.search("ogg"), ["edited.ogg", "kept.ogg", "new.ogg", "renamed.ogg"]);
    fixture.assert_omissions(&[]);
}

#[test]
fn accepted_content_is_offered_again_when_it_returns_to_its_path() {
    let mut fixture = Fixture::new();
    let recording = fixture.write_recording("share/a.ogg", LARGE_SIZE);
    fixture.write_recording("share/b.ogg", 10);
    fixture.index_share("share");
    fixture.rename("share/a.ogg", "trash.ogg");
    fixture.wait_for_omission(Missing, "a.ogg");
    assert!(!fixture.is_offered(&recording));
    fixture.copy_file("trash.ogg", "share/a.ogg");
    fixture.wait_until(|fixture| fixture.store.get_totals().file_count == 2);
    assert!(fixture.is_offered(&recording));
}

#[test]
fn entry_is_missing_only_if_its_share_is_present_and_not_empty() {
    let mut fixture = Fixture::new();
    for name in ["a", "b", "c"] {
        fixture.write_recording(&format!("share/{name}.ogg"), 100);
    }
    fixture.index_share("share");
    let fixture = fixture.restart_and_scan(|root| {
        fs::rename(root.join("share"), root.join("disk")).unwrap();
        fs::create_dir(root.join("share")).unwrap();
    });
    assert_eq!(fixture.get_state("share/a.ogg"), Some(EntryState::Unknown));
    let mut fixture = fixture;
    fixture.rename("disk/a.ogg", "share/a.ogg");
    fixture.write_recording("share/b.ogg", 50);
    let expected = [EntryState::Offered, EntryState::Missing, EntryState::Missing].map(Some);
    fixture.wait_until(|fixture| {
        ["share/a.ogg", "share/b.ogg", "share/c.ogg"].map(|path| fixture.get_state(path))
            == expected
    });
}

struct DisconnectedClient;

impl CommandClient for DisconnectedClient {
    fn report_progress(&self, _: IndexProgress) {}

    fn is_disconnected(&self) -> bool {
        true
    }
}

#[test]
fn cancelled_command_leaves_its_files_pending_and_starts_no_automatic_acceptance() {
    let mut fixture = Fixture::new();
    fixture.write_recording("share/1.ogg", 100);
    let root = fixture.get_path("share");
    let options =
        ShareOptions { auto: Some(true), cancels_on_disconnect: true, ..ShareOptions::default() };
    fixture.library().add_share_with_progress(&root, options, &DisconnectedClient).unwrap_err();
    fixture.wait_for_omission(Pending, "1.ogg");
    assert!(!fixture.library().list_shares()[0].auto);

    let result =
        fixture.library().accept_files(&root, ShareOptions::default(), &DisconnectedClient);
    assert_eq!(result.unwrap().accepted.file_count, 1);
}

#[test]
fn deletion_is_noticed_while_a_command_hashes() {
    let mut fixture = Fixture::new();
    fixture.write_recording("share/deleted.ogg", 100);
    fixture.write_recording("share/kept.ogg", 100);
    fixture.index_share("share");
    fixture.write_recording("share/large.ogg", LARGE_SIZE);
    let (library, root) = (fixture.library().clone(), fixture.get_path("share"));
    let (entered_sender, entered) = std::sync::mpsc::channel();
    let (resume, resumed) = std::sync::mpsc::channel::<()>();
    let resumed = Mutex::new(resumed);
    let command = std::thread::spawn(move || {
        // Each report takes longer than the interval between two, so the next block reports too.
        let stall = |progress: vesna_store::IndexProgress| {
            if progress.hashed_bytes == 0 {
                std::thread::sleep(std::time::Duration::from_millis(150));
            } else if entered_sender.send(()).is_ok() {
                let _ = resumed.lock().recv();
            }
        };
        let options =
            ShareOptions { include: vec![root.join("large.ogg")], ..ShareOptions::default() };
        library.add_share_with_progress(&root, options, &stall).unwrap()
    });
    entered.recv().unwrap();
    fs::remove_file(fixture.get_path("share/deleted.ogg")).unwrap();
    fixture
        .wait_until(|fixture| fixture.get_state("share/deleted.ogg") == Some(EntryState::Missing));

    // The command names the content, but began before this withdrawal, and so must not end it.
    fixture.copy_file("share/large.ogg", "share/copy.ogg");
    fixture.remove_share("share/copy.ogg");
    drop(resume);
    assert_eq!(command.join().unwrap().accepted.file_count, 0);
    assert_eq!(fixture.list_names(), ["kept.ogg"]);
}

#[test]
fn exclusion_survives_the_trash_a_copy_and_a_lost_cache() {
    for excluded_path in ["share/d", "share/d/memo.ogg"] {
        let mut fixture = Fixture::with_exclusion(excluded_path);
        fixture.rename("share/d", "trash");
        fixture.copy_file("trash/memo.ogg", "share/e/copy.ogg");
        assert_eq!(fixture.share_and_list("share"), ["public.ogg"]);
        fixture.wait_until(|fixture| {
            fixture.list_omissions() == [(WithdrawnCopy, "e/copy.ogg".into())]
        });

        fixture = fixture.restart(delete_cache);
        fixture.rename("trash", "share/d");
        assert_eq!(fixture.share_and_list("share"), ["public.ogg"]);
        fs::remove_file(fixture.get_path("share/e/copy.ogg")).unwrap();
        assert_eq!(fixture.share_and_list(excluded_path), ["memo.ogg", "public.ogg"]);
    }
}

#[test]
fn edit_or_new_file_below_a_withdrawn_path_is_not_accepted() {
    for excluded_path in ["share/d", "share/d/memo.ogg"] {
        let mut fixture = Fixture::with_exclusion(excluded_path);
        fixture.write_recording("share/d/memo.ogg", 201);
        assert_eq!(fixture.share_and_list("share"), ["public.ogg"]);
        let path = fixture.get_path("share/d/memo.ogg");
        let result = fixture.library().accept_files(&path, ShareOptions::default(), &|_| {});
        assert!(matches!(result, Err(Error::NotShared { .. })));
    }
}

#[test]
fn naming_a_directory_does_not_offer_what_has_left_it() {
    let mut fixture = Fixture::with_exclusion("share/d");
    fixture.rename("share/d/memo.ogg", "share/memo.ogg");
    fixture.write_recording("share/d/episode.ogg", 10);
    assert_eq!(fixture.share_and_list("share/d"), ["episode.ogg", "public.ogg"]);
    assert_eq!(fixture.share_and_list("share"), ["episode.ogg", "public.ogg"]);
}

#[test]
fn withdrawal_excludes_a_file_that_no_scan_has_read() {
    let mut fixture = Fixture::new();
    fixture.write_recording("share/a.ogg", 100);
    fixture.index_share("share");
    fixture.copy_file("share/a.ogg", "share/d/copy.ogg");
    let removal = fixture.library().remove_share(&fixture.get_path("share/d")).unwrap();
    assert_eq!((removal.file_count, removal.withdrawn_copy_count, removal.unread_count), (0, 1, 0));
    assert_eq!(fixture.restart_and_scan(|_| {}).list_names(), [""; 0]);
}

#[test]
fn deleted_file_can_be_withdrawn() {
    let mut fixture = Fixture::new();
    let recording = fixture.write_recording("share/a.ogg", 100);
    fixture.write_recording("share/b.ogg", 100);
    fixture.index_share("share");
    fixture.rename("share/a.ogg", "trash.ogg");
    fixture.wait_for_omission(Missing, "a.ogg");
    fixture.remove_share("share/a.ogg");
    assert!(fixture.library().is_content_withdrawn(&recording.info.hash));
    fixture.rename("trash.ogg", "share/c.ogg");
    assert_eq!(fixture.share_and_list("share"), ["b.ogg"]);
}

#[test]
fn sharing_again_after_nested_withdrawals_restores_everything() {
    let mut fixture = Fixture::new();
    fixture.write_recording("share/a.ogg", 100);
    fixture.write_recording("share/sub/b.ogg", 100);
    fixture.write_recording("share/sub/notes.txt", 10);
    fixture.write_recording("share/sub/private.txt", 10);
    fs::write(fixture.get_path("share/sub/talk.mp3"), TAGGED_MP3).unwrap();
    for path in ["share", "share/sub/notes.txt", "share/sub/talk.mp3"] {
        fixture.index_share(path);
    }
    let all_names = ["a.ogg", "b.ogg", "notes.txt", "talk.mp3"];
    assert_eq!(fixture.list_names(), all_names);
    fixture.remove_share("share/sub");
    fixture.remove_share("share");
    let mut fixture = fixture.restart_and_scan(|_| {});
    assert_eq!(fixture.share_and_list("share"), ["a.ogg"]);
    assert_eq!(fixture.share_and_list("share/sub"), all_names);
    assert_eq!(fixture.library().list_shares().len(), 1);

    fixture.remove_share("share/sub");
    fixture.write_recording("share/sub/notes.txt", 11);
    assert_eq!(fixture.share_and_list("share/sub"), ["a.ogg", "b.ogg", "talk.mp3"]);
    fixture.assert_omissions(&[(Pending, "sub/notes.txt"), (NotRecording, "sub/private.txt")]);
}

#[test]
fn choices_outlast_their_share_and_name_no_file() {
    let mut fixture = Fixture::with_exclusion("share/d/memo.ogg");
    let options = ShareOptions { directory_names: Some(false), ..ShareOptions::default() };
    fixture.index_share_with("share", options);
    fixture.remove_share("share");
    let mut fixture = fixture.restart(|root| {
        for path in list_files(&root.join("data")) {
            let stored = fs::read(&path).unwrap();
            assert!(
                !stored.windows(6).any(|text| text == b"memo.o" || text == b"public"),
                "{path:?}"
            );
        }
    });
    fixture.copy_file("share/d/memo.ogg", "other/memo.ogg");
    assert_eq!(fixture.share_and_list("other"), [""; 0]);
    assert_eq!(fixture.share_and_list("share"), ["public.ogg"]);
    assert!(!fixture.library().list_shares()[1].directory_names);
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
fn moved_share_is_accepted_at_its_new_path_in_either_order() {
    for removes_first in [false, true] {
        let mut fixture = Fixture::new();
        fixture.write_recording("share/a.ogg", 100);
        fixture.index_share("share");
        fixture.rename("share", "moved");
        if removes_first {
            fixture.remove_share("share");
        }
        fixture.index_share("moved");
        if !removes_first {
            fixture.remove_share("share");
        }
        assert_eq!(fixture.list_names(), ["a.ogg"]);
    }
}

#[test]
fn flagged_recording_is_accepted_only_when_it_is_named() {
    let mut fixture = Fixture::new();
    fs::write(fixture.get_path("share/talk.mp3"), TAGGED_MP3).unwrap();
    assert_eq!(fixture.share_and_list("share"), [""; 0]);
    fixture.assert_omissions(&[(Unreviewed, "talk.mp3")]);
    assert_eq!(fixture.share_and_list("share/talk.mp3"), ["talk.mp3"]);
    fixture = fixture.restart_and_scan(delete_cache);
    assert_eq!(fixture.search("talk"), ["talk.mp3"]);

    // The consent is to that content, also across a removal of the share.
    fixture.remove_share("share");
    let retagged = [TAGGED_MP3, format!("TAG{:\0<125}", "Interview").as_bytes()].concat();
    fs::write(fixture.get_path("share/talk.mp3"), retagged).unwrap();
    assert_eq!(fixture.share_and_list("share"), [""; 0]);
    fixture.index_share("share/talk.mp3");
    for _ in 0..2 {
        fixture.remove_share("share");
        assert_eq!(fixture.share_and_list("share"), ["talk.mp3"]);
    }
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
fn command_after_a_preview_accepts_only_what_that_showed() {
    let mut fixture = Fixture::new();
    for path in ["kept.ogg", "edited.ogg", "d/moved.ogg", "private.ogg"] {
        fixture.write_recording(&format!("share/{path}"), 100);
    }
    let (old_id, _) = fixture.preview_paths("share", ShareOptions::default());
    let (id, _) = fixture.preview_paths("share", ShareOptions::default());
    let options = |id| ShareOptions { preview_id: Some(id), ..ShareOptions::default() };
    let result = fixture.library().add_share(&fixture.get_path("share"), options(old_id));
    assert!(matches!(result, Err(Error::PreviewExpired)));

    fixture.write_recording("share/new.ogg", 100);
    fixture.write_recording("share/edited.ogg", 101);
    fixture.rename("share/d", "share/secret name");
    let exclude = vec![fixture.get_path("share/private.ogg")];
    fixture.index_share_with("share", ShareOptions { exclude, ..options(id) });
    assert_eq!(fixture.list_names(), ["kept.ogg"]);
}

#[test]
fn preview_from_before_a_withdrawal_of_its_path_does_not_undo_it() {
    let mut fixture = Fixture::new();
    fixture.write_recording("share/memo.ogg", 100);
    fixture.index_share("share");
    let (id, _) = fixture.preview_paths("share", ShareOptions::default());
    fixture.remove_share("share");
    let options = ShareOptions { preview_id: Some(id), ..ShareOptions::default() };
    let result = fixture.library().add_share(&fixture.get_path("share"), options);
    assert!(matches!(result, Err(Error::PreviewExpired)));
    assert!(fixture.list_names().is_empty());
}

#[derive(Default)]
struct EffectLog(Mutex<Vec<CommandEffect>>);

impl CommandListener for EffectLog {
    fn prepare(&self, effect: &CommandEffect, _: &mut Changeset) {
        if *effect != CommandEffect::default() {
            self.0.lock().push(effect.clone());
        }
    }
}

#[test]
fn listener_and_list_of_changes_name_exactly_the_affected_contents() {
    let mut fixture = Fixture::new();
    let [old, deleted, intact] = ["share/a.ogg", "share/d/b.ogg", "share/d/c.ogg"]
        .map(|path| fixture.write_recording(path, 100).info.hash);
    fixture.write_recording("share/other.ogg", 100);
    fixture.index_share("share");
    let log = Arc::<EffectLog>::default();
    let listener = Arc::downgrade(&log);
    fixture.library().add_listener(listener);
    let (revision, changes) = fixture.library().list_changes(0);
    assert_eq!(changes, None);

    let new = fixture.write_recording("share/a.ogg", 101).info.hash;
    fixture.index_share("share/a.ogg");
    fs::remove_file(fixture.get_path("share/d/b.ogg")).unwrap();
    fixture.remove_share("share/d");
    let [edit, withdrawal] = <[_; 2]>::try_from(log.0.lock().clone()).unwrap();
    assert_eq!((edit.accepted, edit.named, edit.replaced), (vec![new], vec![new], vec![old]));
    let unchanged_hashes = Vec::from_iter(withdrawal.unchanged_files.iter().map(|(hash, _)| *hash));
    assert_eq!((withdrawal.withdrawn, unchanged_hashes), (vec![deleted, intact], vec![intact]));
    assert_eq!(withdrawal.intact, []);
    assert_eq!(withdrawal.withdrawn_paths, [fixture.get_path("share/d")]);
    let mut expected = vec![old, new, deleted, intact];
    expected.sort();
    assert_eq!(fixture.library().list_changes(revision).1, Some(expected));
}

#[test]
fn transaction_of_several_batches_is_stored_whole() {
    let mut fixture = Fixture::new();
    for index in 0..2500 {
        fixture.write_recording(&format!("share/{}/{index}.ogg", index / 1200), 20);
    }
    let options = ShareOptions { accepts_flagged: true, ..ShareOptions::default() };
    fixture.index_share_with("share", options);
    fixture.remove_share("share/0");
    let mut fixture = fixture.restart_and_scan(delete_cache);
    assert_eq!(fixture.store.get_totals().file_count, 1300);
    fixture.rename("share/0", "share/moved");
    fixture.index_share("share");
    assert_eq!(fixture.library().list_shares()[0].omitted[&WithdrawnCopy], 1200);
}

#[test]
fn withdrawal_goes_on_reading_its_files_after_its_timeout_and_after_a_restart() {
    for has_restart in [false, true] {
        let mut fixture = Fixture::new();
        fixture.write_recording("share/public.ogg", 100);
        fixture.index_share("share");
        for number in 0..200 {
            fixture.write_recording(&format!("share/private/{number}.ogg"), 100_000);
        }
        let targets = vec![fixture.get_path("share/private")];
        assert!(fixture.library().remove_paths(targets, Duration::ZERO).unread_count > 0);
        if has_restart {
            fixture = fixture.restart(|_| {});
        }
        for number in 0..200 {
            fixture
                .copy_file(&format!("share/private/{number}.ogg"), &format!("share/{number}.ogg"));
        }
        fixture.index_share("share");
        assert_eq!(fixture.list_names(), ["public.ogg"]);
    }
}

#[test]
fn entry_is_missing_if_its_share_is_emptied_or_deleted_on_a_disk_that_is_present() {
    for deleted_path in ["disk/share/a.ogg", "disk/share", "disk"] {
        let mut fixture = Fixture::new();
        fixture.write_recording("disk/share/a.ogg", 100);
        fixture.index_share("disk/share");
        let fixture = fixture.restart_and_scan(|root| {
            let path = root.join(deleted_path);
            fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path)).unwrap();
        });
        assert_eq!(
            fixture.get_state("disk/share/a.ogg"),
            Some(EntryState::Missing),
            "{deleted_path}"
        );
    }
}

#[test]
fn file_with_a_decomposed_name_is_withdrawn_under_its_composed_name() {
    let mut fixture = Fixture::new();
    fixture.write_recording("share/Мои\u{306}/Андреи\u{306}.ogg", 100);
    fixture.index_share("share");
    fixture.remove_share("share/Мой/Андрей.ogg");
    assert_eq!(fixture.list_names(), [""; 0]);
}

#[test]
fn command_leaves_out_a_file_that_a_copy_extends_without_keeping_it_open() {
    let mut fixture = Fixture::new();
    let (path, is_finished) = (fixture.get_path("share/partial.ogg"), AtomicBool::new(false));
    fixture.write_recording("share/partial.ogg", 4_000_000);
    let acceptance = std::thread::scope(|scope| {
        scope.spawn(|| {
            for size in (4_000_001..).take_while(|_| !is_finished.load(Ordering::Relaxed)) {
                std::thread::sleep(Duration::from_millis(700));
                fs::File::options().write(true).open(&path).unwrap().set_len(size).unwrap();
            }
        });
        let result =
            fixture.library().add_share(&fixture.get_path("share"), ShareOptions::default());
        is_finished.store(true, Ordering::Relaxed);
        result
    });
    assert_eq!(acceptance.unwrap().accepted.file_count, 0);
    assert_eq!(fixture.share_and_list("share"), ["partial.ogg"]);
}

#[test]
#[should_panic(expected = "the first part is offered")]
fn known_issue_command_accepts_the_first_part_of_a_stalled_copy() {
    let mut fixture = Fixture::new();
    let recording = crate::fixture::Recording::new("episode.ogg", 100_000);
    fs::write(fixture.get_path("share/episode.ogg"), &recording.content[..50_000]).unwrap();
    assert!(fixture.share_and_list("share").is_empty(), "the first part is offered");
}

#[test]
fn withdrawal_of_a_renamed_directory_covers_the_files_that_were_deleted_from_it() {
    for (is_accepted, target) in
        [(true, "share/new"), (false, "share/new"), (true, "share/new/d/pinned.ogg")]
    {
        let mut fixture = Fixture::new();
        let [pinned, other, _] =
            ["share/old/d/pinned.ogg", "share/other/deleted.ogg", "share/old/e/kept.ogg"]
                .map(|path| fixture.write_recording(path, 100).info.hash);
        fixture.index_share("share");
        fs::remove_dir_all(fixture.get_path("share/old/d")).unwrap();
        fs::remove_dir_all(fixture.get_path("share/other")).unwrap();
        // Change times advance in ticks of up to 10 ms.
        std::thread::sleep(Duration::from_millis(20));
        fixture.rename("share/old", "share/new");
        if is_accepted {
            fixture.index_share("share");
            fixture = fixture.restart_and_scan(|_| {});
        }
        fixture.remove_share(target);
        let actual = [pinned, other].map(|hash| fixture.library().is_content_withdrawn(&hash));
        assert_eq!(actual, [true, false], "{is_accepted} {target}");
    }
}

#[test]
fn unfinished_withdrawal_spares_a_file_that_was_named_since() {
    let mut fixture = Fixture::new();
    fixture.index_share("share");
    for name in ["named.ogg", "other.ogg"] {
        fixture.write_recording(&format!("share/private/{name}"), 100);
    }
    fixture.remove_share("share/private");
    fixture.index_share("share/private/named.ogg");
    // This row is what a stop during the hashing leaves.
    let root = vesna_store::library_state::EntryPath(fixture.get_path("share/private"));
    let mut fixture = fixture.restart_and_scan(|home| {
        let mut changes = vesna_store::Changeset::default();
        changes.put(vesna_store::library_state::UNREAD_WITHDRAWALS, &root, &());
        vesna_store::DataDirectory::open(&home.join("data"), None)
            .unwrap()
            .commit(changes)
            .unwrap();
    });
    fixture.index_share("share");
    assert_eq!(fixture.list_names(), ["named.ogg"]);
}
