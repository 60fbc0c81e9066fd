//! The user's own collections, and publishers' keys.

use std::fs;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde_json::{Value, json};
use vesna_proto::{ReadError, Storage, terms};
use vesna_store::{
    Collection, CollectionClaim, CollectionState, Error, OwnCollection, PublisherError,
    SealedSnapshot, ShareOptions, SigningKey, Table,
};

use crate::fixture::{Fixture, list_files};

const EPISODES: [&str; 3] = ["2 samizdat.ogg", "10.ogg", "extra/1.ogg"];

fn share_series() -> Fixture {
    let mut fixture = Fixture::new();
    for path in EPISODES.iter().chain(&["scan.jpg"]) {
        fixture.write_recording(&format!("share/Автор/Книга/{path}"), 10);
    }
    fixture.index_share("share");
    fixture
}

fn create_collection(fixture: &Fixture, is_signed: bool) -> Result<OwnCollection, Error> {
    fixture.library().create_collection(&fixture.get_path("share/Автор/Книга"), None, is_signed)
}

/// Returns the collection as another node would get it, and asserts that a search agrees.
fn fetch_collection(fixture: &mut Fixture, own: &OwnCollection) -> Result<Collection, ReadError> {
    let is_found = fixture.search("автор книга").contains(&own.name);
    let mut content = Vec::new();
    let result = fixture.read_chunk(&own.hash, 0, &mut content);
    let is_located = fixture.store.find_by_locator(&own.hash.to_locator()).is_some();
    assert_eq!((is_found, is_located), (result.is_ok(), result.is_ok()));
    result.map(|()| Collection::parse(&content).unwrap())
}

#[test]
fn collection_lists_the_offered_files_in_order_and_survives_a_restart() {
    let fixture = share_series();
    let own = create_collection(&fixture, true).unwrap();
    assert_eq!(create_collection(&fixture, true).unwrap(), own);
    let mut fixture = fixture.restart(|_| {});
    let collection = fetch_collection(&mut fixture, &own).unwrap();
    assert_eq!(Vec::from_iter(collection.members.iter().map(|member| &member.path)), EPISODES);
    let publisher_key = fixture.library().publishers().get_own_key();
    assert!(publisher_key.is_some());
    assert_eq!(
        (collection.title.as_str(), collection.publisher_key),
        ("Автор - Книга", publisher_key)
    );

    let matches = fixture.store.find_by_terms(&terms::extract_terms("книга"), 1, 0);
    let claim = CollectionClaim::extract(&mut matches.files[0].clone());
    assert_eq!((own.claim.file_count, own.claim.total_size), (3, 30));
    assert_eq!((claim.as_ref(), own.claim.publisher_key), (Some(&own.claim), publisher_key));

    fixture.library().remove_collection(&own.path).unwrap();
    assert_eq!(fetch_collection(&mut fixture, &own), Err(ReadError::Unavailable));
    assert_eq!(fixture.store.get_totals().file_count, 3);
}

#[test]
fn collection_that_names_a_withdrawn_file_is_replaced() {
    let mut fixture = share_series();
    let own = create_collection(&fixture, false).unwrap();
    fixture.library().remove_share(&own.path.join(EPISODES[0])).unwrap();
    assert_eq!(fixture.store.find_by_locator(&own.hash.to_locator()), None);
    let stored = fs::read(fixture.get_path("data/state.vesna")).unwrap();
    assert!(!String::from_utf8_lossy(&stored).contains(&hex::encode("samizdat")));

    let revised = fixture.library().list_collections().remove(0);
    assert_eq!(fetch_collection(&mut fixture, &revised).unwrap().members.len(), 2);
    assert_eq!(create_collection(&fixture, false).unwrap(), revised);
}

/// Returns the serial, the number of files and the replaced hashes of each stored edition.
fn read_history(fixture: &Fixture) -> Vec<(u64, usize, Value)> {
    const COLLECTIONS: Table<Value, Value> = Table::new("collections");
    let snapshot = SealedSnapshot::read(&fixture.get_path("data"), &[COLLECTIONS.name()]);
    let (_, record) =
        snapshot.unwrap().open(None).unwrap().load_rows(COLLECTIONS).unwrap().remove(0);
    let earlier = &record["earlier_editions"];
    let editions = earlier["editions"].as_array().into_iter().flatten().chain([&record["edition"]]);
    let get_segment =
        |index: &Value| earlier["segments"][index.as_u64().unwrap() as usize].as_str().unwrap();
    let describe_edition = |edition: &Value| {
        let text = match edition["content"].as_array() {
            Some(indexes) => indexes.iter().map(get_segment).collect(),
            None => edition["content"].as_str().unwrap().to_owned(),
        };
        let content = hex::decode(text).unwrap();
        let Collection { serial, members, .. } = Collection::parse(&content).unwrap();
        (serial, members.len(), edition["replaces"].clone())
    };
    editions.map(describe_edition).collect()
}

#[test]
fn withdrawal_signs_the_kept_editions_again_in_their_order() {
    let fixture = share_series();
    fixture.library().set_clock(|| UNIX_EPOCH);
    fixture.library().keep_edition_history(true);
    let editions = ["a", "b", "c"].map(|name| {
        fixture.write_recording(&format!("share/Автор/Книга/{name}.ogg"), 10);
        create_collection(&fixture, true).unwrap()
    });
    fixture.library().remove_share(&editions[0].path.join("b.ogg")).unwrap();
    let last_serial = editions[2].claim.serial;
    let expected = [
        (editions[0].claim.serial, 4, json!([])),
        (last_serial + 1, 4, json!([editions[1].hash])),
        (last_serial + 2, 5, json!([editions[2].hash])),
    ];
    assert_eq!(read_history(&fixture), expected);

    let newest = fixture.library().list_collections().remove(0);
    fixture.library().discard_editions_before(&newest.hash).unwrap();
    assert_eq!(read_history(&fixture), expected[2..]);
}

#[test]
fn collection_stays_offered_when_one_file_is_renamed_changed_or_deleted() {
    let changes: [fn(&std::path::Path); 3] = [
        |path| fs::rename(path, path.with_file_name("2.ogg")).unwrap(),
        |path| fs::write(path, "new content").unwrap(),
        |path| fs::remove_file(path).unwrap(),
    ];
    for (index, change) in changes.into_iter().enumerate() {
        let mut fixture = share_series();
        let own = create_collection(&fixture, false).unwrap();
        change(&own.path.join(EPISODES[0]));
        fixture.index_share("share");
        assert!(fetch_collection(&mut fixture, &own).is_ok(), "change {index}");
        assert_eq!(fixture.library().list_collections()[0].state, CollectionState::Incomplete);

        let updated = create_collection(&fixture, false).unwrap();
        assert!(updated.hash != own.hash && fetch_collection(&mut fixture, &updated).is_ok());
        assert_eq!(fixture.store.find_by_locator(&own.hash.to_locator()), None);
    }
}

#[test]
fn next_edition_has_a_file_that_was_just_copied_and_stays_signed() {
    let fixture = share_series();
    let first = create_collection(&fixture, true).unwrap().claim;
    fixture.write_recording("share/Автор/Книга/11.ogg", 10);
    let second = create_collection(&fixture, false).unwrap().claim;
    assert_eq!((second.file_count, &second.stable_link), (4, &first.stable_link));
    assert!(second.stable_link.is_some() && second.serial > first.serial);
}

#[test]
fn serial_shows_the_day_but_not_the_time_and_outlasts_a_wrong_clock() {
    const DAY_MS: u64 = 86_400_000;
    let fixture = share_series();
    let clocks: [fn() -> SystemTime; 4] = [
        || UNIX_EPOCH + Duration::from_millis(7 * DAY_MS + 1234),
        || UNIX_EPOCH + Duration::from_millis(7 * DAY_MS + 5678),
        || UNIX_EPOCH,
        || UNIX_EPOCH + Duration::from_millis(8 * DAY_MS + 1234),
    ];
    let serials = clocks.into_iter().enumerate().map(|(index, clock)| {
        fixture.library().set_clock(clock);
        fixture.write_recording(&format!("share/Автор/Книга/new {index}.ogg"), 10);
        create_collection(&fixture, true).unwrap().claim.serial
    });
    assert!(serials.eq([7 * DAY_MS, 7 * DAY_MS + 1, 7 * DAY_MS + 2, 8 * DAY_MS]));
}

#[test]
fn one_link_has_one_directory_and_a_redirected_or_revoked_key_signs_nothing() {
    let mut fixture = share_series();
    let (own, library) = (create_collection(&fixture, true).unwrap(), fixture.library());
    let result = library.create_collection(&own.path.join("extra"), Some(&own.title), true);
    assert!(matches!(result, Err(Error::CollectionTitleTaken { .. })));

    library.redirect_key(Some(SigningKey::from_seed(&[1; 32]).public_key())).unwrap();
    let result = create_collection(&fixture, true);
    assert!(matches!(result, Err(Error::Publisher(PublisherError::KeyRedirected { .. }))));
    library.redirect_key(own.claim.publisher_key).unwrap();
    assert_eq!(create_collection(&fixture, true).unwrap(), own);

    library.publish_revocation(library.sign_revocation().unwrap()).unwrap();
    assert_eq!(library.publishers().get_own_key(), None);
    assert!(fetch_collection(&mut fixture, &own).is_err());
}

#[test]
fn collection_returns_with_its_disk_and_leaves_no_name_when_it_is_removed() {
    let fixture = share_series();
    let own = create_collection(&fixture, false).unwrap();
    let mut fixture =
        fixture.restart_and_scan(|root| fs::rename(root.join("share"), root.join("disk")).unwrap());
    assert_eq!(fixture.library().list_collections()[0].state, CollectionState::Suspended);
    fixture.rename("disk", "share");
    fixture.index_share("share");
    assert!(fetch_collection(&mut fixture, &own).is_ok());

    fixture.library().remove_share(&fixture.get_path("share")).unwrap();
    assert_eq!(fetch_collection(&mut fixture, &own), Err(ReadError::Unavailable));
    fixture.library().remove_collection(&own.path).unwrap();
    fixture.restart(|root| {
        for path in list_files(&root.join("data")) {
            assert!(
                !String::from_utf8_lossy(&fs::read(&path).unwrap()).contains("Книга"),
                "{path:?}"
            );
        }
    });
}

#[test]
fn collection_names_no_directory_that_its_share_keeps_private() {
    let mut fixture = share_series();
    fixture.index_share_with(
        "share",
        ShareOptions { directory_names: Some(false), ..ShareOptions::default() },
    );
    let result = create_collection(&fixture, false);
    assert!(matches!(result, Err(Error::CollectionNeedsDirectoryNames { .. })));
    let result = fixture.library().create_collection(&fixture.get_path(""), None, false);
    assert!(matches!(result, Err(Error::CollectionNotInShare { .. })));
}

#[test]
fn publisher_has_one_name_and_one_key() {
    let fixture = Fixture::new();
    let [key, other_key] = [1, 2].map(|seed| SigningKey::from_seed(&[seed; 32]).public_key());
    fixture.library().publishers().add_known(" Архив ", &key.to_string()).unwrap();
    let fixture = fixture.restart(|_| {});
    let publishers = fixture.library().publishers();
    for (name, key) in [("Архив", other_key), ("Other", key)] {
        let result = publishers.add_known(name, &key.to_string());
        assert!(matches!(result, Err(Error::Publisher(PublisherError::PublisherExists { .. }))));
    }
    assert_eq!(
        [key, other_key].map(|key| publishers.find_name(&key)),
        [Some("Архив".into()), None]
    );
    publishers.remove_known("Архив").unwrap();
    assert_eq!((publishers.find_name(&key), publishers.get_own_key()), (None, None));
}

#[test]
fn collection_spares_only_the_files_in_its_directory_the_quiet_period() {
    let fixture = share_series();
    let started_at = std::time::Instant::now();
    let copy = fixture.write_recording("share/half copied.ogg", 20);
    create_collection(&fixture, false).unwrap();
    let is_offered = fixture.library().has_file(&copy.info.hash);
    assert!(!is_offered || started_at.elapsed() >= Duration::from_secs(10));
}

/// Returns the serial of the last edition before a restore on the same day, and that of the next.
fn sign_around_restore() -> (u64, u64) {
    let sign_edition = |fixture: &Fixture, name: &str| {
        fixture.library().set_clock(|| UNIX_EPOCH + Duration::from_secs(1_800_000_000));
        fixture.write_recording(&format!("share/Автор/Книга/{name}.ogg"), 10);
        create_collection(fixture, true).unwrap().claim.serial
    };
    let fixture = share_series();
    sign_edition(&fixture, "first");
    let paths = ["data/publishers.vesna", "data/state.vesna"].map(|path| fixture.get_path(path));
    let image = paths.map(|path| (fs::read(&path).unwrap(), path));
    sign_edition(&fixture, "second");
    let lost_serial = sign_edition(&fixture, "third");
    let fixture = fixture
        .restart(|_| image.iter().for_each(|(content, path)| fs::write(path, content).unwrap()));
    (lost_serial, sign_edition(&fixture, "fourth"))
}

#[test]
fn files_are_restored_in_place_on_the_day_of_later_editions() {
    let (lost_serial, serial) = sign_around_restore();
    assert!(serial > lost_serial, "an edition from restored files loses");
}

#[test]
fn imported_key_outranks_the_editions_after_a_clock_that_was_ahead() {
    let [lost, successor] = [share_series(), share_series()];
    lost.library().set_clock(|| SystemTime::now() + Duration::from_hours(365 * 24));
    create_collection(&lost, true).unwrap();
    lost.library().set_clock(SystemTime::now);
    let (_, content) = lost.library().publishers().export_key("five random words").unwrap();
    lost.write_recording("share/Автор/Книга/new.ogg", 10);
    let lost_serial = create_collection(&lost, true).unwrap().claim.serial;
    successor.library().publishers().import_key(&content, "five random words", false).unwrap();
    assert!(create_collection(&successor, true).unwrap().claim.serial > lost_serial);
}

fn set_directory_names(fixture: &mut Fixture, directory_names: bool) {
    let options = ShareOptions { directory_names: Some(directory_names), ..Default::default() };
    fixture.index_share_with("share", options);
}

#[test]
fn collection_is_outdated_while_its_title_has_hidden_directory_names() {
    let mut fixture = Fixture::new();
    fixture.write_recording("share/Автор/Книга/1.ogg", 10);
    fixture.index_share("share");
    let own = create_collection(&fixture, true).unwrap();
    set_directory_names(&mut fixture, false);
    assert_eq!(fixture.search("автор"), [""; 0]);
    let mut fixture = fixture.restart_and_scan(|_| {});
    assert_eq!(fixture.library().list_collections()[0].state, CollectionState::Outdated);
    assert!(create_collection(&fixture, true).is_err());
    set_directory_names(&mut fixture, true);
    assert!(fetch_collection(&mut fixture, &own).is_ok());

    set_directory_names(&mut fixture, false);
    fixture.library().create_collection(&own.path, Some(&own.title), true).unwrap();
    let mut fixture = fixture.restart_and_scan(|_| {});
    fixture.write_recording("share/Автор/Книга/2.ogg", 10);
    let next = create_collection(&fixture, true).unwrap();
    assert_eq!(fetch_collection(&mut fixture, &next).unwrap().title, own.title);
}

#[test]
fn hidden_directory_name_is_no_default_title() {
    let mut fixture = Fixture::new();
    fixture.write_recording("share/Автор/Книга/1.ogg", 10);
    set_directory_names(&mut fixture, false);
    assert!(create_collection(&fixture, false).is_err());
    let path = fixture.get_path("share/Автор/Книга");
    let own = fixture.library().create_collection(&path, Some("Книга"), false).unwrap();
    assert_eq!(own.state, CollectionState::Offered);
}

#[test]
fn withdrawing_an_unlisted_episode_after_a_rotation_keeps_the_collection_offered() {
    let fixture = share_series();
    let own = create_collection(&fixture, true).unwrap();
    let new_path = own.path.join("11.ogg");
    let mut fixture = fixture.restart_and_scan(|_| {
        fs::write(&new_path, b"unrelated episode").unwrap();
        fs::remove_file(own.path.join(EPISODES[0])).unwrap();
    });
    fixture.library().remove_share(&new_path).unwrap();
    fixture.index_share("share");
    let revised = fixture.library().list_collections().remove(0);
    assert_eq!(
        (revised.state, &revised.claim.stable_link),
        (CollectionState::Offered, &own.claim.stable_link)
    );
    assert_eq!(fetch_collection(&mut fixture, &revised).unwrap().members.len(), 2);
}

#[test]
fn export_stops_at_a_file_that_is_withdrawn_meanwhile() {
    let fixture = share_series();
    let own = create_collection(&fixture, true).unwrap();
    let (library, stick) = (fixture.library(), fixture.get_path("stick"));
    fs::create_dir(&stick).unwrap();
    let plan = library.plan_export(own.claim.stable_link.unwrap(), |_| Vec::new()).unwrap();
    let result = library.write_export(plan, &stick, &mut |_| {
        library.remove_share(&own.path.join(EPISODES[1])).unwrap();
        std::ops::ControlFlow::Continue(())
    });
    assert!(result.unwrap_err().to_string().contains("withdrawn during the export"));
    assert!(!list_files(&stick).iter().any(|path| path.ends_with(EPISODES[1])));
}

/// Returns the paths in the offered list after `change`, which gets the collection's directory.
fn list_paths_after(change: impl FnOnce(&Fixture, &std::path::Path)) -> Vec<String> {
    let mut fixture = share_series();
    change(&fixture, &create_collection(&fixture, true).unwrap().path);
    assert!(fixture.library().refresh_index(Duration::from_secs(120)));
    let own = fixture.library().list_collections().remove(0);
    let members = fetch_collection(&mut fixture, &own).unwrap().members;
    members.into_iter().map(|member| member.path).collect()
}

#[test]
fn withdrawal_of_an_edited_and_renamed_file_takes_its_former_name_out_of_the_list() {
    let paths = list_paths_after(|fixture, directory| {
        fs::remove_file(directory.join(EPISODES[0])).unwrap();
        fs::write(directory.join("2.ogg"), "cut").unwrap();
        fixture.library().remove_share(&directory.join("2.ogg")).unwrap();
    });
    assert_eq!(paths, EPISODES[1..]);
}

#[test]
#[should_panic(expected = "the list has the name of the deleted file")]
fn known_issue_collection_names_a_deleted_file_until_a_command() {
    let paths =
        list_paths_after(|_, directory| fs::remove_file(directory.join(EPISODES[0])).unwrap());
    assert!(paths == EPISODES[1..], "the list has the name of the deleted file");
}
