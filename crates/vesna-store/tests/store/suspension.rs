//! A withdrawal that waits for another command's transaction stops the offer meanwhile.

use std::fs;
use std::sync::{Arc, mpsc};
use std::thread;

use parking_lot::Mutex;
use vesna_deposit::{CustodianLink, DepositKey, ManifestSecret};
use vesna_proto::{LinkId, ReadError, Storage};
use vesna_store::{Changeset, CommandEffect, CommandListener, ShareOptions};

use crate::fixture::Fixture;

/// Blocks the first transaction that accepts a file, until the sender of its receiver is dropped.
struct BlockingListener(Mutex<Option<(mpsc::Sender<()>, mpsc::Receiver<()>)>>);

impl CommandListener for BlockingListener {
    fn prepare(&self, effect: &CommandEffect, _: &mut Changeset) {
        if let Some((blocked, resumed)) = self.0.lock().take_if(|_| !effect.accepted.is_empty()) {
            blocked.send(()).unwrap();
            resumed.recv().unwrap_err();
        }
    }
}

#[test]
fn suspension_applies_during_and_after_the_transaction_of_another_command() {
    let mut fixture = Fixture::new();
    let old = fixture.write_recording("share/d/tape old.ogg", 100);
    let other = fixture.write_recording("share/tape other.ogg", 100);
    fs::copy(fixture.get_path("share/d/tape old.ogg"), fixture.get_path("share/tape copy.ogg"))
        .unwrap();
    fixture.index_share("share");
    fixture.serve(&old).unwrap();
    let new = fixture.write_recording("share/d/tape new.ogg", 100);

    let ((blocked_sender, blocked), (resume_sender, resumed)) = (mpsc::channel(), mpsc::channel());
    let listener = Arc::new(BlockingListener(Mutex::new(Some((blocked_sender, resumed)))));
    let (library, weak_listener) = (fixture.library().clone(), Arc::downgrade(&listener));
    library.add_listener(weak_listener);
    let share = fixture.get_path("share");
    let command = thread::spawn(move || library.add_share(&share, ShareOptions::default()));
    blocked.recv().unwrap();

    let assert_only_other_is_offered = |fixture: &mut Fixture| {
        assert_eq!(fixture.search("tape"), ["tape other.ogg"]);
        fixture.serve(&other).unwrap();
        for recording in [&old, &new] {
            assert_eq!(fixture.store.find_by_locator(&recording.info.hash.to_locator()), None);
            assert_eq!(fixture.serve(recording), Err(ReadError::Unavailable));
        }
    };
    let suspension = fixture.library().suspend_path(&fixture.get_path("share/d"));
    assert_only_other_is_offered(&mut fixture);
    drop(resume_sender);
    assert_eq!(command.join().unwrap().unwrap().accepted.file_count, 1);
    assert_only_other_is_offered(&mut fixture);
    let removal = fixture.library().remove_displayed_path(&fixture.get_path("share/d")).unwrap();
    assert_eq!((removal.file_count, removal.withdrawn_copy_count), (2, 1));
    drop(suspension);
    assert_only_other_is_offered(&mut fixture);
}

#[test]
fn suspension_reaches_the_deposit_and_the_collections_during_an_acceptance() {
    for has_custodian in [false, true] {
        let mut fixture = Fixture::new();
        let [old, other] =
            ["old", "other"].map(|name| fixture.write_recording(&format!("share/{name}.ogg"), 100));
        fixture.index_share("share");
        let (library, share) = (fixture.library().clone(), fixture.get_path("share"));
        let list = library.create_collection(&share, None, true).unwrap();
        let (mut store, mut deposits) =
            fixture.store.open_deposits(ManifestSecret([1; 32]), [2; 32]).unwrap();
        let depositor = &mut deposits.depositor;
        if has_custodian {
            store.follow_library();
            store.update_depositor(depositor);
            let custodian = CustodianLink::new(LinkId::from_bytes([1; 6]), DepositKey([3; 32]));
            depositor.set_custodian(&mut store, Some(custodian)).unwrap();
        }
        fixture.write_recording("share/new.ogg", 100);
        let ((blocked_sender, blocked), (resume_sender, resumed)) =
            (mpsc::channel(), mpsc::channel());
        let listener = Arc::new(BlockingListener(Mutex::new(Some((blocked_sender, resumed)))));
        let weak_listener = Arc::downgrade(&listener);
        library.add_listener(weak_listener);
        let command = thread::spawn(move || library.add_share(&share, ShareOptions::default()));
        blocked.recv().unwrap();

        let is_list_served = |fixture: &mut Fixture| {
            fixture.store.find_by_locator(&list.hash.to_locator()).is_some()
        };
        assert_eq!(is_list_served(&mut fixture), !has_custodian);
        let suspension = fixture.library().suspend_path(&fixture.get_path("share/old.ogg"));
        assert!(!is_list_served(&mut fixture));
        store.update_depositor(depositor);
        assert_eq!(store.is_excluded(depositor, &old.info.hash), has_custodian);
        assert!(store.is_offered(&other.info.hash));

        drop(resume_sender);
        command.join().unwrap().unwrap();
        store.update_depositor(depositor);
        assert_eq!(store.is_excluded(depositor, &old.info.hash), has_custodian);
        drop(suspension);
        store.update_depositor(depositor);
        assert!(store.is_offered(&old.info.hash));
    }
}

#[test]
fn suspension_of_an_outermost_share_spares_copies_and_ends_when_dropped() {
    let mut fixture = Fixture::new();
    let copied = fixture.write_recording("a/copied.ogg", 100);
    let unique = fixture.write_recording("a/unique.ogg", 100);
    fs::create_dir(fixture.get_path("b")).unwrap();
    fs::copy(fixture.get_path("a/copied.ogg"), fixture.get_path("b/copied.ogg")).unwrap();
    fixture.index_share("a");
    fixture.index_share("b");

    let suspension = fixture.library().suspend_path(&fixture.get_path("a"));
    fixture.serve(&copied).unwrap();
    assert_eq!(fixture.serve(&unique), Err(ReadError::Unavailable));
    drop(suspension);
    fixture.serve(&unique).unwrap();
}

#[test]
fn withdrawal_is_stored_before_the_large_acceptance_that_it_waits_for() {
    let mut fixture = Fixture::new();
    let old = fixture.write_recording("share/tape old.ogg", 100);
    fixture.index_share("share");
    fs::create_dir(fixture.get_path("share/new")).unwrap();
    for index in 0..1100 {
        fs::write(fixture.get_path(format!("share/new/{index}.mp3")), index.to_string()).unwrap();
    }
    let ((blocked_sender, blocked), (resume_sender, resumed)) = (mpsc::channel(), mpsc::channel());
    let listener = Arc::new(BlockingListener(Mutex::new(Some((blocked_sender, resumed)))));
    let (library, weak_listener) = (fixture.library().clone(), Arc::downgrade(&listener));
    library.add_listener(weak_listener);
    let share = fixture.get_path("share");
    let command = thread::spawn(move || library.add_share(&share, ShareOptions::default()));
    blocked.recv().unwrap();

    let suspension = fixture.library().suspend_path(&fixture.get_path("share/tape old.ogg"));
    drop(resume_sender);
    let removal = fixture.library().remove_share(&fixture.get_path("share/tape old.ogg")).unwrap();
    assert!(removal.is_saved);
    assert_eq!(fixture.library().list_shares()[0].file_count, 0);
    suspension.finish();
    assert_eq!(command.join().unwrap().unwrap().offered.file_count, 1100);
    assert_eq!(fixture.serve(&old), Err(ReadError::Unavailable));
}

#[test]
fn start_repeats_only_an_unfinished_withdrawal() {
    let mut fixture = Fixture::new();
    let [interrupted, finished] = ["share/interrupted.ogg", "share/finished.ogg"];
    let recordings = [interrupted, finished].map(|path| fixture.write_recording(path, 100));
    fixture.index_share("share");
    drop(fixture.library().suspend_path(&fixture.get_path(interrupted)));
    fixture.library().suspend_path(&fixture.get_path(finished)).finish();
    let restart_store = |fixture: Fixture| {
        let fixture = fixture.restart(|_| {});
        drop(fixture.store.open_deposits(ManifestSecret([1; 32]), [2; 32]).unwrap());
        fixture
    };
    let mut fixture = restart_store(fixture);
    assert_eq!(fixture.serve(&recordings[0]), Err(ReadError::Unavailable));
    fixture.serve(&recordings[1]).unwrap();

    fixture.library().add_share(&fixture.get_path(interrupted), ShareOptions::default()).unwrap();
    restart_store(fixture).serve(&recordings[0]).unwrap();
}
