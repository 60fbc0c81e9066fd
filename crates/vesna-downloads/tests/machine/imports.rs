//! An import that has ended. The harness's storage has no content, like one whose disk is released.

use vesna_downloads::{DownloadState, NewRequest, Recovery, Selection};

use crate::collections::{
    assert_transfers, create_edition, create_listing, open_collection, reserve_vacant_directory,
    start_selection,
};
use crate::harness::{Harness, create_hash, create_request};

const LIST_NUMBER: usize = 100;

/// Requests the import of the files 0 to 5, and runs none of its actions.
fn request_import(harness: &mut Harness) -> u64 {
    let selection = Some(Selection::Imported {
        hashes: (0..6).map(create_hash).collect(),
        includes_deleted: false,
    });
    let request = NewRequest { selection, ..create_request(LIST_NUMBER, "series") };
    harness.downloads.start_requests(harness.now, vec![request]).unwrap()[0]
}

#[test]
fn interrupted_import_is_paused_until_a_command_fetches_it() {
    for is_restarted in [false, true] {
        let mut harness = Harness::new();
        let id = request_import(&mut harness);
        while harness.downloads.poll_action().is_some() {}
        let (name, directory) = Default::default();
        let recovery = Recovery::Complete { name, directory, size: 1000 };
        harness.downloads.handle_recovered(harness.now, create_hash(LIST_NUMBER), recovery);
        let directory = reserve_vacant_directory(&mut harness);
        let edition = create_edition(create_listing(0..8, Some("key")), directory);
        harness.downloads.handle_collection(harness.now, id, edition);
        if is_restarted {
            harness.restart();
        }
        for _ in 0..3 {
            harness.advance_clock(10);
        }
        assert_transfers(&harness, []);
        assert_eq!(harness.get_state(id), DownloadState::Paused);
        assert_eq!(harness.get(id).collection.unwrap().requested_file_count, 6);

        start_selection(&mut harness, LIST_NUMBER, Selection::Added);
        harness.restart();
        assert_transfers(&harness, 0..4);
        assert_eq!(harness.get(id).collection.unwrap().requested_file_count, 8);
    }
}

#[test]
fn import_that_ends_before_its_list_is_read_leaves_no_request() {
    for is_restarted in [false, true] {
        let mut harness = Harness::new();
        let id = request_import(&mut harness);
        if is_restarted {
            harness.restart();
        }
        harness.run_actions();
        assert_transfers(&harness, []);
        assert!(harness.downloads.get_download(id).is_err());
    }
}

#[test]
fn interrupted_import_does_not_pause_a_running_download() {
    let mut harness = Harness::new();
    open_collection(&mut harness, LIST_NUMBER, create_listing(0..8, Some("key")));
    request_import(&mut harness);
    harness.restart();
    assert_transfers(&harness, 0..4);
}
