use std::fs;
use std::path::Path;

use vesna_proto::{CHUNK_LEN, Storage};
use vesna_store::{
    DataDirectory, DocumentFormat, Error, FRIENDS, IDENTITY, Migration, SHARES, add_passphrase,
    change_passphrase, discard_volatile_state, wipe,
};

use crate::fixture::{Fixture, LARGE_SIZE, Recording, damage_file, flip_middle_byte, list_files};

#[test]
fn directory_is_created_once_and_opened_by_one_node() {
    let root = tempfile::tempdir().unwrap();
    let path = root.path().join("a/b");
    assert!(matches!(DataDirectory::open(&path, None), Err(Error::NotInitialized { .. })));
    let directory = DataDirectory::create(&path, None).unwrap();
    directory.save(IDENTITY, &7).unwrap();
    assert!(matches!(DataDirectory::create(&path, None), Err(Error::Exists { .. })));
    assert!(matches!(DataDirectory::open(&path, None), Err(Error::Locked { .. })));
    drop(directory);

    let directory = DataDirectory::open(&path, None).unwrap();
    assert_eq!(directory.load(IDENTITY).unwrap(), Some(7));
    assert_eq!(directory.load::<u32>(FRIENDS).unwrap(), None);
    #[cfg(unix)]
    assert_eq!(std::os::unix::fs::MetadataExt::mode(&path.metadata().unwrap()) & 0o777, 0o700);
}

#[test]
fn damaged_or_newer_document_is_an_error() {
    let root = tempfile::tempdir().unwrap();
    let directory = DataDirectory::create(root.path(), None).unwrap();
    directory.save(FRIENDS, &[1; 40][..]).unwrap();
    let path = root.path().join("friends.vesna");
    damage_file(&path, flip_middle_byte);
    assert!(matches!(directory.load::<Vec<u8>>(FRIENDS), Err(Error::Damaged { .. })));
    damage_file(&path, |content| content[7] = 200);
    let result = directory.load::<Vec<u8>>(FRIENDS);
    assert!(matches!(result, Err(Error::UnsupportedVersion { version: 200, .. })));
}

#[test]
fn older_document_is_migrated_through_every_later_version() {
    const VERSION_1: DocumentFormat = DocumentFormat::new("count", &[]);
    const DOUBLE: Migration = |value| Some((value.as_u64()? * 2).into());
    const VERSION_2: DocumentFormat = DocumentFormat::new("count", &[DOUBLE]);
    const VERSION_3: DocumentFormat =
        DocumentFormat::new("count", &[DOUBLE, |value| Some(vec![value].into())]);
    let root = tempfile::tempdir().unwrap();
    let directory = DataDirectory::create(root.path(), None).unwrap();
    directory.save(VERSION_1, &7).unwrap();
    assert_eq!(directory.load(VERSION_3).unwrap(), Some([14]));
    directory.save(VERSION_2, &7).unwrap();
    assert_eq!(directory.load(VERSION_3).unwrap(), Some([7]));

    // A damaged version byte must not select a migration.
    damage_file(&root.path().join("count.vesna"), |content| content[7] = 1);
    assert!(matches!(directory.load::<[u64; 1]>(VERSION_3), Err(Error::Damaged { .. })));
}

#[test]
fn passphrase_hides_names_hashes_keys_and_unfinished_content() {
    check_encryption(Fixture::with_passphrase(Some("тайный")), |_| {});
}

#[test]
fn added_passphrase_hides_the_same_and_loses_nothing() {
    check_encryption(Fixture::new(), |data| add_passphrase(data, "тайный").unwrap());
}

#[test]
fn changed_passphrase_replaces_the_old_one() {
    check_encryption(Fixture::with_passphrase(Some("other")), |data| {
        assert!(matches!(change_passphrase(data, "wrong", "new"), Err(Error::WrongPassphrase)));
        assert!(matches!(change_passphrase(data, "other", ""), Err(Error::EmptyPassphrase)));
        change_passphrase(data, "other", "тайный").unwrap();
    });
}

/// `set_passphrase` runs on the data directory of the stopped store.
fn check_encryption(mut fixture: Fixture, set_passphrase: impl FnOnce(&Path)) {
    let shared = fixture.write_recording("share/samizdat.ogg", LARGE_SIZE);
    let partial = Recording::new("partial.ogg", LARGE_SIZE);
    fixture.index_share("share");
    fixture.write_chunks(&partial, [91, 5]);
    fixture.store.save_keys(b"secret keys").unwrap();
    fixture.store.wait_for_keys();

    fixture.passphrase = Some("тайный");
    let mut fixture = fixture.restart(|root| {
        let data = root.join("data");
        set_passphrase(&data);
        let mut secrets = vec![b"secret".to_vec(), b"samizdat".to_vec(), b"/share".to_vec()];
        for recording in [&shared, &partial] {
            let hash = recording.info.hash;
            let node = recording.encode_chunk(5)[..32].to_vec();
            let data = recording.content[5 * CHUNK_LEN..][..32].to_vec();
            let size = recording.info.size.to_le_bytes().to_vec();
            secrets.extend([hash.0.to_vec(), hash.to_string().into_bytes(), node, data, size]);
        }
        for path in list_files(&data) {
            let name = path.file_name().unwrap().as_encoded_bytes();
            let stored = [name, &fs::read(&path).unwrap()].concat();
            assert_ne!(path.metadata().unwrap().len(), partial.info.size, "{path:?}");
            for secret in &secrets {
                assert!(!stored.windows(secret.len()).any(|window| window == secret), "{path:?}");
            }
        }
        assert!(matches!(DataDirectory::open(&data, None), Err(Error::PassphraseRequired)));
        assert!(matches!(DataDirectory::open(&data, Some("other")), Err(Error::WrongPassphrase)));
        let directory = DataDirectory::open(&data, Some("таи\u{306}ныи\u{306}")).unwrap();
        assert_eq!(*directory.load_keys().unwrap().unwrap(), b"secret keys");
    });
    assert_eq!(fixture.serve(&shared), Ok(()));
    assert_eq!(fixture.recover(&partial).unwrap().1.len(), 2);
    assert_eq!(fixture.index_share("share").hashed_bytes, 0);
    fixture.write_chunks(&partial, (0..91).filter(|&index| index != 5));
    let path = fixture.publish(&partial, fixture.get_path("downloads/"));
    assert!(fs::read(path.unwrap()).unwrap() == partial.content);
}

#[test]
fn passphrase_for_an_unencrypted_directory_is_an_error() {
    Fixture::new().restart(|root| {
        let result = DataDirectory::open(&root.join("data"), Some("passphrase"));
        assert!(matches!(result, Err(Error::NotEncrypted { .. })));
    });
}

#[test]
fn lost_or_damaged_irreplaceable_file_is_named() {
    let root = tempfile::tempdir().unwrap();
    let names = [IDENTITY, FRIENDS, SHARES];
    let directory = DataDirectory::create(root.path(), Some("passphrase")).unwrap();
    names.iter().for_each(|name| directory.save(*name, &7).unwrap());
    drop(directory);
    let load_all = || {
        let directory = DataDirectory::open(root.path(), Some("passphrase"))?;
        names.into_iter().try_for_each(|name| directory.load::<u32>(name).map(drop))
    };
    for name in ["passphrase", IDENTITY, FRIENDS, SHARES] {
        let file_path = root.path().canonicalize().unwrap().join(format!("{name}.vesna"));
        let content = fs::read(&file_path).unwrap();
        damage_file(&file_path, flip_middle_byte);
        if name != SHARES {
            damage_file(&file_path.with_extension("copy.vesna"), flip_middle_byte);
        }
        assert!(matches!(load_all(), Err(Error::Damaged { path }) if path == file_path), "{name}");
        fs::remove_file(&file_path).unwrap();
        assert!(matches!(load_all(), Err(Error::Missing { path, .. }) if path == file_path));
        assert!(matches!(DataDirectory::create(root.path(), None), Err(Error::Exists { .. })));
        fs::write(&file_path, content).unwrap();
    }
    load_all().unwrap();
}

#[test]
fn damaged_master_key_returns_from_its_copy_under_the_last_passphrase() {
    let root = tempfile::tempdir().unwrap();
    DataDirectory::create(root.path(), Some("first")).unwrap().save(IDENTITY, &7).unwrap();
    change_passphrase(root.path(), "first", "second").unwrap();
    // Each start repairs the damaged file, so that the other may be damaged next.
    for name in ["passphrase.vesna", "passphrase.copy.vesna", "passphrase.vesna"] {
        damage_file(&root.path().join(name), flip_middle_byte);
        let result = DataDirectory::open(root.path(), Some("first"));
        assert!(matches!(result, Err(Error::WrongPassphrase)), "{name}");
        let directory = DataDirectory::open(root.path(), Some("second")).unwrap();
        assert_eq!(directory.load(IDENTITY).unwrap(), Some(7));
    }
}

#[test]
fn damaged_document_gets_its_last_confirmed_content_from_its_copy() {
    let root = tempfile::tempdir().unwrap();
    let names = [IDENTITY, FRIENDS, "publishers", "mirror-catalog", "catalogs"];
    let directory = DataDirectory::create(root.path(), None).unwrap();
    for value in [1, 2] {
        names.iter().for_each(|name| directory.save(*name, &value).unwrap());
    }
    drop(directory);
    for name in names {
        for file_name in [format!("{name}.copy.vesna"), format!("{name}.vesna")] {
            let path = root.path().join(file_name);
            let intact = fs::read(&path).unwrap();
            for offset in 0..intact.len() {
                damage_file(&path, |content| content[offset] ^= 2);
                let directory = DataDirectory::open(root.path(), None).unwrap();
                assert_eq!(directory.load(name).unwrap(), Some(2));
                assert_eq!(fs::read(&path).unwrap(), intact);
            }
        }
    }

    // A copy that cannot be written fails no change, and does not bring back the earlier content.
    let directory = DataDirectory::open(root.path(), None).unwrap();
    fs::create_dir(root.path().join("friends.copy.new.vesna")).unwrap();
    directory.save(FRIENDS, &3).unwrap();
    drop(directory);
    damage_file(&root.path().join("friends.vesna"), flip_middle_byte);
    let directory = DataDirectory::open(root.path(), None).unwrap();
    assert!(matches!(directory.load::<u32>(FRIENDS), Err(Error::Damaged { .. })));
}

#[test]
fn damaged_replaceable_document_does_not_prevent_a_passphrase() {
    let root = tempfile::tempdir().unwrap();
    let names = ["devices", "serial-marker", "uplink", "mirror-state", "mirror-key"];
    let directory = DataDirectory::create(root.path(), None).unwrap();
    for name in names.into_iter().chain([IDENTITY, "mirror-key-copy"]) {
        directory.save(name, "a secret in plain text").unwrap();
    }
    drop(directory);
    let get_path = |name| root.path().join(format!("{name}.vesna"));
    let damage_document = |name| damage_file(&get_path(name), |content| content[8] ^= 1);
    names.into_iter().for_each(damage_document);
    // Without either key, the plaintext is all that is left of it.
    damage_document("mirror-key-copy");
    assert!(matches!(add_passphrase(root.path(), "passphrase"), Err(Error::Damaged { .. })));
    damage_document("mirror-key-copy");

    add_passphrase(root.path(), "passphrase").unwrap();
    for path in list_files(root.path()) {
        assert!(!String::from_utf8_lossy(&fs::read(&path).unwrap()).contains("secret"), "{path:?}");
    }
    let directory = DataDirectory::open(root.path(), Some("passphrase")).unwrap();
    assert_eq!(directory.load_replaceable::<String>("devices").unwrap(), None);
    assert!(directory.load::<String>("mirror-key").unwrap().is_some());
}

#[test]
fn keys_are_destroyed_under_an_open_directory_and_stay_destroyed() {
    let root = tempfile::tempdir().unwrap();
    let directory = DataDirectory::create(root.path(), Some("passphrase")).unwrap();
    directory.save(IDENTITY, "identity").unwrap();
    assert!(matches!(wipe(root.path()), Err(Error::Locked { .. })));
    directory.save(FRIENDS, "friends").unwrap();
    for path in list_files(root.path()) {
        assert!(fs::read(&path).unwrap().iter().all(|&byte| byte == 0), "{path:?}");
    }
    drop(directory);
    assert!(matches!(DataDirectory::open(root.path(), None), Err(Error::NotInitialized { .. })));
    wipe(root.path()).unwrap();
    assert!(list_files(root.path()).is_empty());
}

#[test]
fn node_with_only_its_identity_and_shares_indexes_again() {
    let mut fixture = Fixture::new();
    let recording = fixture.write_recording("share/a.ogg", LARGE_SIZE);
    fixture.index_share("share");
    fixture.store.save_keys(b"keys").unwrap();
    fixture.store.wait_for_keys();
    let mut fixture = fixture.restart(|root| {
        let data = root.join("data");
        discard_volatile_state(&data).unwrap();
        let expected = ["identity.vesna", "state.vesna", "vesna.lock"].map(|name| data.join(name));
        assert_eq!(list_files(&data), expected);
    });
    fixture.wait_until(|fixture| !fixture.store.is_indexing());
    assert_eq!(fixture.serve(&recording), Ok(()));
}

#[test]
fn wipe_overwrites_the_state_and_keeps_other_files() {
    let mut fixture = Fixture::new();
    fixture.write_recording("share/a.ogg", LARGE_SIZE);
    fixture.write_recording("data/partial/notes.txt", 1);
    fixture.index_share("share");
    fixture.write_chunks(&Recording::new("b.ogg", LARGE_SIZE), [91]);
    fixture.restart(|root| {
        let data = root.join("data");
        fs::hard_link(data.join("identity.vesna"), root.join("old blocks")).unwrap();
        wipe(&data).unwrap();
        assert_eq!(list_files(&data), [data.join("partial/notes.txt")]);
        assert!(fs::read(root.join("old blocks")).unwrap().iter().all(|&byte| byte == 0));
        assert!(root.join("share/a.ogg").exists());
        assert!(matches!(wipe(&root.join("share")), Err(Error::NotInitialized { .. })));
        DataDirectory::create(&data, None).unwrap().save(IDENTITY, "new").unwrap();
    });
}

#[test]
#[should_panic(expected = "known issue: the directory")]
fn known_issue_database_without_an_intact_row_stops_the_node() {
    let mut fixture = Fixture::new();
    fixture.write_recording("share/a.ogg", 1);
    fixture.index_share("share");
    fixture.restart(|root| {
        let data = root.join("data");
        damage_file(&data.join("state.vesna"), |content| content.fill(7));
        let result = DataDirectory::open(&data, None).and_then(|it| it.load_requests());
        assert!(result.is_ok(), "known issue: the directory does not open");
    });
}
