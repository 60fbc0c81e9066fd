//! `--auto` accepts only finished, unflagged recordings at new, unexcluded paths.

use std::fs;

use vesna_store::OmissionReason::*;
use vesna_store::ShareOptions;

use crate::acceptance::TAGGED_MP3;
use crate::fixture::Fixture;

fn set_auto(fixture: &mut Fixture, auto: bool) {
    let options =
        ShareOptions { auto: Some(auto), all_files: Some(true), ..ShareOptions::default() };
    fixture.index_share_with("share", options);
}

/// Returns once `--auto` has decided on every file that was written before the call.
fn wait_for_decisions(fixture: &mut Fixture, marker_name: &str) {
    assert!(fixture.library().refresh_index(std::time::Duration::from_secs(120)));
    fixture.write_recording(&format!("share/{marker_name}"), 10);
    fixture.wait_until(|fixture| fixture.list_names().iter().any(|name| name == marker_name));
}

#[test]
fn only_new_unflagged_recordings_are_accepted_and_never_an_edit() {
    let mut fixture = Fixture::new();
    fixture.store.set_share_downloads(false);
    for path in ["share/edited.ogg", "share/private/memo.ogg", "other/removed.ogg"] {
        fixture.write_recording(path, 100);
    }
    set_auto(&mut fixture, true);
    fixture.index_share("other");
    fixture.remove_share("share/private");
    fixture.remove_share("other");

    fixture.write_recording("share/edited.ogg", 101);
    fixture.write_recording("share/private/new.ogg", 100);
    fixture.write_recording("share/notes.txt", 100);
    fixture.write_recording("share/d/new.ogg", 50);
    fs::write(fixture.get_path("share/empty.ogg"), "").unwrap();
    fs::write(fixture.get_path("share/flagged.mp3"), TAGGED_MP3).unwrap();
    fixture.copy_file("share/private/memo.ogg", "share/copy.ogg");
    fixture.copy_file("other/removed.ogg", "share/removed.ogg");
    fixture.download_into("share/", "download.ogg");
    fixture.copy_file("share/download.ogg", "share/download copy.ogg");
    wait_for_decisions(&mut fixture, "1.ogg");
    assert_eq!(fixture.list_names(), ["1.ogg", "new.ogg"]);
    fixture.assert_omissions(&[
        (Unreviewed, "flagged.mp3"),
        (Pending, "edited.ogg"),
        (Pending, "empty.ogg"),
        (Pending, "notes.txt"),
        (Pending, "removed.ogg"),
        (WithdrawnCopy, "copy.ogg"),
        (Withdrawn, "private"),
        (Download, "download copy.ogg"),
        (Download, "download.ogg"),
    ]);

    // A declined path is not new, even without the cache. That of an empty file is.
    let mut fixture =
        fixture.restart(|root| fs::remove_file(root.join("data/index.vesna")).unwrap());
    for name in ["flagged.mp3", "copy.ogg", "download.ogg", "download copy.ogg", "empty.ogg"] {
        fixture.write_recording(&format!("share/{name}"), 300);
    }
    wait_for_decisions(&mut fixture, "2.ogg");
    assert_eq!(fixture.list_names(), ["1.ogg", "2.ogg", "empty.ogg", "new.ogg"]);
}

#[test]
fn choice_applies_to_one_share_until_it_is_ended() {
    let mut fixture = Fixture::new();
    fixture.write_recording("other/a.ogg", 10);
    fixture.index_share("other");
    set_auto(&mut fixture, true);
    fixture.index_share("share");
    fixture.write_recording("other/b.ogg", 10);
    wait_for_decisions(&mut fixture, "1.ogg");
    assert_eq!(fixture.list_names(), ["1.ogg", "a.ogg"]);

    set_auto(&mut fixture, false);
    let shares = fixture.restart(|_| {}).library().list_shares();
    assert!(shares.iter().all(|share| !share.auto));
}

#[cfg(target_os = "linux")]
#[test]
fn file_is_accepted_only_when_it_is_finished() {
    use std::io::Write;

    let mut fixture = Fixture::new();
    set_auto(&mut fixture, true);
    let recording = crate::fixture::Recording::new("a.ogg", 2000);
    let mut file = fs::File::create(fixture.get_path("share/a.ogg")).unwrap();
    file.write_all(&recording.content[..1000]).unwrap();
    wait_for_decisions(&mut fixture, "1.ogg");
    fixture.assert_omissions(&[(BeingWritten, "a.ogg")]);
    file.write_all(&recording.content[1000..]).unwrap();
    drop(file);
    fixture.wait_until(|fixture| fixture.store.get_totals().file_count == 2);
    assert!(fixture.is_offered(&recording));
}

#[test]
fn renamed_file_is_not_new() {
    let mut fixture = Fixture::new();
    for path in ["share/kept.ogg", "share/edited.ogg", "share/secret/accepted.ogg"] {
        fixture.write_recording(path, 100);
    }
    set_auto(&mut fixture, true);
    let options =
        ShareOptions { auto: Some(false), directory_names: Some(false), ..ShareOptions::default() };
    fixture.index_share_with("share/secret", options);
    fixture.write_recording("share/secret/pending.ogg", 100);
    fixture.write_recording("share/edited.ogg", 101);
    wait_for_decisions(&mut fixture, "1.ogg");

    fixture.rename("share/secret", "share/renamed");
    fixture.rename("share/edited.ogg", "share/renamed.ogg");
    wait_for_decisions(&mut fixture, "2.ogg");
    assert_eq!(fixture.list_names(), ["1.ogg", "2.ogg", "kept.ogg"]);
}

#[test]
fn other_directory_at_the_path_of_the_share_is_not_accepted() {
    let mut fixture = Fixture::new();
    fixture.write_recording("share/own.ogg", 100);
    fixture.write_recording("other/a.ogg", 100);
    set_auto(&mut fixture, true);
    fixture.index_share_with("other", ShareOptions { auto: Some(true), ..ShareOptions::default() });
    fixture.rename("share", "old");
    fixture.write_recording("share/foreign.ogg", 100);
    assert!(fixture.library().refresh_index(std::time::Duration::from_secs(120)));
    fixture.write_recording("other/marker.ogg", 10);
    fixture.wait_until(|fixture| fixture.list_names().iter().any(|name| name == "marker.ogg"));
    assert_eq!(fixture.list_names(), ["a.ogg", "marker.ogg"]);
}

#[test]
fn edited_and_renamed_file_and_a_renamed_withdrawn_directory_are_not_new() {
    let mut fixture = Fixture::new();
    for path in ["share/public.ogg", "share/withdrawn.ogg", "share/private/memo.ogg"] {
        fixture.write_recording(path, 100);
    }
    // A file system without exact creation times has no lasting identifier for a file.
    let created_at = fs::metadata(fixture.get_path("share/private")).unwrap().created();
    let time = created_at.map(|time| time.duration_since(std::time::UNIX_EPOCH).unwrap());
    if !time.is_ok_and(|time| !time.subsec_nanos().is_multiple_of(10_000_000)) {
        return;
    }
    set_auto(&mut fixture, true);
    fixture.remove_share("share/private");
    fixture.remove_share("share/withdrawn.ogg");
    for (source, destination, edited) in [
        ("share/public.ogg", "share/edit.ogg", "share/edit.ogg"),
        ("share/withdrawn.ogg", "share/excerpt.ogg", "share/excerpt.ogg"),
        ("share/private", "share/sources", "share/sources/new.ogg"),
    ] {
        fixture.rename(source, destination);
        fixture.write_recording(edited, 200);
    }
    wait_for_decisions(&mut fixture, "1.ogg");
    assert_eq!(fixture.list_names(), ["1.ogg"]);

    fixture.index_share("share/sources");
    wait_for_decisions(&mut fixture, "2.ogg");
    fixture.write_recording("share/sources/later.ogg", 200);
    fixture.wait_until(|fixture| fixture.list_names().iter().any(|name| name == "later.ogg"));
}

#[test]
#[should_panic(expected = "the excerpt is offered")]
fn known_issue_auto_accepts_an_excerpt_of_a_withdrawn_file() {
    let mut fixture = Fixture::new();
    let recording = fixture.write_recording("share/interview.ogg", 1000);
    set_auto(&mut fixture, true);
    fixture.remove_share("share/interview.ogg");
    fs::write(fixture.get_path("share/excerpt.ogg"), &recording.content[..500]).unwrap();
    wait_for_decisions(&mut fixture, "1.ogg");
    assert!(fixture.list_names() == ["1.ogg"], "the excerpt is offered");
}
