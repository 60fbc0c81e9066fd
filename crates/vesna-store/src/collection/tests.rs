use data_encoding::BASE64_NOPAD;
use proptest::prelude::*;
use vesna_proto::{FileInfo, terms};

use super::*;
use crate::CollectionError::*;
use crate::SigningKey;

fn build_member(path: &str, size: u64) -> CollectionMember {
    CollectionMember {
        path: path.into(),
        size,
        hash: ContentHash::from_content(path.as_bytes()),
        tags: Default::default(),
    }
}

/// Encodes `members` without any check, as a hostile publisher would.
fn encode_unchecked(members: &[CollectionMember]) -> Vec<u8> {
    let mut bytes = b"vesna-collection\x01".to_vec();
    bytes.extend((members.len() as u32).to_be_bytes());
    bytes.extend(b"\0\0\x01T");
    for member in members {
        bytes.extend(member.hash.0.into_iter().chain(member.size.to_be_bytes()));
        write_text(&member.path, &mut bytes);
    }
    bytes
}

fn create_key(seed: u8) -> SigningKey {
    SigningKey::from_seed(&[seed; 32])
}

fn create_checked_key() -> PublisherKey {
    SigningKey::from_seed(&SigningKey::derive_seed([1; 32])).public_key()
}

fn sign_edition(seed: u8, serial: u64, title: &str) -> Edition {
    let members = [build_member("Книга/01.mp3", 5), build_member("02.mp3", 7)];
    Edition::sign_files(&create_key(seed), serial, title, &members, None).unwrap()
}

fn announce_edition(seed: u8, serial: u64) -> Announcement {
    sign_edition(seed, serial, "Эфиры").announcement
}

fn announce_redirect(seed: u8, serial: u64, target_seed: u8) -> Announcement {
    let target = create_key(target_seed).public_key();
    Edition::sign_redirect(&create_key(seed), serial, target).announcement
}

fn announce_revocation(seed: u8) -> Announcement {
    Edition::sign_revocation(&create_key(seed)).announcement
}

/// Resolves the link of key 1.
fn resolve_link(announcements: &[Announcement]) -> Resolution {
    let mut resolution = Resolution::new(StableLink::new(create_key(1).public_key(), "Эфиры"));
    resolution.merge(announcements);
    resolution
}

#[test]
fn encoding_has_the_documented_layout() {
    let members = vec![build_member("a/b: c.mp3", 5), build_member("..b.mp3", MAX_FILE_SIZE)];
    let bytes = encode_unchecked(&members);
    assert_eq!(Collection::encode("T", &members).unwrap(), bytes);
    let expected = Collection {
        title: "T".into(),
        publisher_key: None,
        serial: 0,
        members,
        generations: vec![0; 2],
    };
    assert_eq!(Collection::parse(&bytes), Ok(expected));
}

#[test]
fn paths_that_escape_or_collide_are_refused() {
    let (long_path, deep_path) = ("a".repeat(3000), "a/".repeat(16) + "a");
    for path in [
        "",
        "../a",
        "a/../../b",
        "/etc/a",
        "a//b",
        "a/",
        "./a",
        "..\\a",
        "C:/a",
        "a\0b",
        "a\nb",
        &long_path,
        &deep_path,
    ] {
        let result = Collection::parse(&encode_unchecked(&[build_member(path, 1)]));
        assert!(matches!(result, Err(CollectionUnsafePath { .. })), "{path:?}");
    }
    for paths in [["a", "a"], ["a/b", "a"]] {
        let result = Collection::parse(&encode_unchecked(&paths.map(|path| build_member(path, 1))));
        assert_eq!(result, Err(CollectionRepeatedPath { path: "a".into() }));
    }
}

#[test]
fn impossible_sizes_are_refused() {
    let copy = CollectionMember { path: "b".into(), ..build_member("a", 2) };
    let empty = CollectionMember { path: "b".into(), ..build_member("", 1) };
    for member in [build_member("b", MAX_FILE_SIZE + 1), build_member("b", 0), copy, empty] {
        let expected = CollectionFalseSize { path: "b".into(), size: member.size };
        assert_eq!(
            Collection::parse(&encode_unchecked(&[build_member("a", 1), member])),
            Err(expected)
        );
    }
}

#[test]
fn limits_are_checked_before_the_members_are_read() {
    for count in [0, 1_000_000, u32::MAX] {
        let header = [&b"vesna-collection\x01"[..], &count.to_be_bytes()].concat();
        let expected = CollectionFileCount { count: count as usize, max_count: 10_000 };
        assert_eq!(Collection::parse(&header), Err(expected));
    }
    assert!(matches!(Collection::parse(&vec![0; 9 << 20]), Err(CollectionTooLarge { .. })));
    assert_eq!(Collection::parse(b"vesna-collection\x04"), Err(CollectionTooNew { version: 4 }));
}

#[test]
fn no_change_to_a_signed_collection_is_accepted() {
    let (key, bytes) = (create_key(1), sign_edition(1, 7, "Эфиры").content.to_vec());
    assert_eq!(Collection::parse(&bytes).unwrap().publisher_key, Some(key.public_key()));
    for index in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[index] ^= 1;
        assert!(Collection::parse(&changed).is_err(), "byte {index}");
        assert!(Collection::parse(&bytes[..index]).is_err(), "length {index}");
    }
    assert_eq!(Collection::parse(&[&bytes[..], b"x"].concat()), Err(CollectionMalformed));
}

#[test]
fn no_change_to_an_announcement_is_accepted() {
    for original in [announce_edition(1, 7), announce_redirect(1, 7, 2), announce_revocation(1)] {
        let file = original.to_file_info();
        assert_eq!(Announcement::from_file(&file), Some(original));
        let mut forgeries = vec![
            FileInfo { hash: ContentHash([0; 32]), ..file.clone() },
            FileInfo { name: format!("x{}", file.name), ..file.clone() },
            FileInfo { size: file.size + 1, ..file.clone() },
        ];
        let bytes = BASE64_NOPAD.decode(file.tags.album.as_bytes()).unwrap();
        for index in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[index] ^= 1;
            for album in [&changed[..], &bytes[..index]] {
                let mut forgery = file.clone();
                forgery.tags.album = BASE64_NOPAD.encode(album);
                forgeries.push(forgery);
            }
        }
        for mut forgery in forgeries {
            assert_eq!(Announcement::from_file(&forgery), None, "{forgery:?}");
            assert_eq!(
                CollectionClaim::extract(&mut forgery).and_then(|claim| claim.publisher_key),
                None
            );
        }
    }
}

#[test]
fn statement_and_edition_with_a_title_of_30_letters_fit_into_a_hit() {
    let edition = sign_edition(1, u64::MAX - 99, "Поверх барьеров с Игорем Помер").announcement;
    let redirects = (0..50).map(|seed| announce_redirect(seed, 0x0123_4567_89ab_cdef, 99 + seed));
    for announcement in redirects.chain([announce_revocation(1), edition]) {
        assert!(vesna_proto::wire::fits_into_hit(&announcement.to_file_info()), "{announcement:?}");
    }
}

#[test]
fn announcement_fits_into_a_catalog_and_has_the_terms_of_its_link() {
    let edition = sign_edition(1, u64::MAX, &"я/".repeat(MAX_TITLE_LEN / 3)).announcement;
    let texts = Resolution::new(edition.to_stable_link()).list_search_texts();
    for (announcement, text) in [(announce_redirect(1, 1, 2), &texts[0]), (edition, &texts[1])] {
        let file = announcement.to_file_info();
        let lens = [&file.name, &file.tags.title, &file.tags.album].map(String::len);
        assert!(lens.iter().sum::<usize>() < 400 && lens.iter().all(|&len| len < 250), "{lens:?}");
        let (terms, file_terms) = (terms::extract_terms(text), terms::extract_file_terms(&file));
        assert!(terms.len() == 2 && terms.iter().all(|term| file_terms.contains(term)));
    }
}

#[test]
fn catalog_has_its_body_and_statement_needs_no_fetch() {
    let totals = EditionTotals { file_count: 3_000_000, total_size: 1 << 47 };
    let catalog = Edition::sign_catalog(&create_key(1), 1, "Архив", totals, b"shards").unwrap();
    assert_eq!(catalog.body(), b"shards");
    assert_eq!(Collection::parse(&catalog.content), Err(CollectionMalformed));
    assert_eq!(Edition::new(catalog.announcement, &b"other"[..]), Err(CollectionForged));
    let redirect = Edition::sign_redirect(&create_key(1), 1, create_key(2).public_key());
    assert_eq!(Edition::from_statement(redirect.announcement.clone()), Ok(redirect));
}

#[test]
fn latest_addition_is_first_and_a_correction_or_a_rename_is_no_addition() {
    let corrected = CollectionMember { path: "c".into(), ..build_member("corrected", 1) };
    let renamed = CollectionMember { path: "e".into(), ..build_member("d", 1) };
    let [a, b, c, d] = ["a", "b", "c", "d"].map(|path| build_member(path, 1));
    let editions =
        [vec![c.clone(), d.clone()], vec![b.clone(), c, d], vec![a, b, corrected, renamed]];
    let newest = editions.iter().fold(None, |previous, members| {
        let edition = Edition::sign_files(&create_key(1), 1, "T", members, previous.as_ref());
        Collection::parse(&edition.unwrap().content).ok()
    });
    let paths = newest.unwrap().list_newest_first().into_iter().map(|member| member.path);
    assert_eq!(Vec::from_iter(paths), ["a", "b", "e", "c"]);
}

#[test]
fn seized_working_key_loses_the_link_at_the_next_redirect() {
    let mut announcements = vec![announce_redirect(1, 1, 2), announce_edition(2, u64::MAX)];
    assert_eq!(resolve_link(&announcements).edition, Some(announce_edition(2, u64::MAX)));
    announcements.extend([announce_redirect(2, u64::MAX, 9), announce_edition(9, 1)]);
    announcements.extend([announce_revocation(2), announce_redirect(1, 2, 3)]);
    // While the new key's edition is withheld, none of the seized key's takes its place.
    assert_eq!(resolve_link(&announcements).edition, None);
    announcements.push(announce_edition(3, 1));
    let resolution = resolve_link(&announcements);
    assert_eq!(resolution.edition, Some(announce_edition(3, 1)));
    let seized_key = create_key(2).public_key();
    assert_eq!(resolution.get_status(seized_key, u64::MAX), EditionStatus::Superseded);
}

#[test]
fn seized_key_cannot_undo_its_revocation() {
    let mut resolution = resolve_link(&[announce_edition(1, 1), announce_revocation(1)]);
    resolution.merge(&[
        announce_edition(1, u64::MAX),
        announce_redirect(1, u64::MAX, 1),
        announce_redirect(1, u64::MAX, 2),
        announce_edition(2, 1),
    ]);
    let key = create_key(1).public_key();
    assert_eq!(resolution.get_status(key, 1), EditionStatus::Revoked);
    assert_eq!((resolution.find_revoked_key(), resolution.edition), (Some(key), None));
}

#[test]
fn redirects_end_at_a_cycle_and_at_the_limit() {
    let editions = Vec::from_iter((1..=5).map(|seed| announce_edition(seed, 1)));
    for (targets, expected_seed) in
        [(&[1][..], Some(1)), (&[2, 1], None), (&[2, 3, 4], Some(4)), (&[2, 3, 4, 5], None)]
    {
        let redirects =
            (1..).zip(targets).map(|(seed, &target)| announce_redirect(seed, 1, target));
        let resolution = resolve_link(&Vec::from_iter(redirects.chain(editions.clone())));
        assert_eq!(resolution.edition, expected_seed.map(|seed| announce_edition(seed, 1)));
    }
}

#[test]
fn key_is_found_in_a_message_and_across_lines() {
    let [key, other] = [create_checked_key(), create_key(2).public_key()];
    let text = key.to_string();
    assert_eq!(format!("Мой ключ: «{key}».").to_uppercase().parse(), Ok(key));
    for index in PublisherKey::PREFIX.len()..text.len() {
        let message = format!("> {}\r\n> {}\n2027 Anna", &text[..index], &text[index..]);
        assert_eq!(message.parse(), Ok(key), "{message}");
    }
    assert_eq!(format!("{other}\n2027").parse(), Ok(other));
    for text in [hex::encode(key.0), format!("{key}0"), format!("{key} {other}"), String::new()] {
        assert!(text.parse::<PublisherKey>().is_err(), "{text}");
    }
}

#[test]
fn wrong_digit_is_always_noticed_with_a_checksum_and_mostly_without() {
    for (key, max_accepted_count) in [(create_checked_key(), 0), (create_key(1).public_key(), 80)] {
        let text = &key.to_string();
        let variants = (PublisherKey::PREFIX.len()..text.len()).flat_map(|index| {
            (0..16).map(move |digit| format!("{}{digit:x}{}", &text[..index], &text[index + 1..]))
        });
        let is_accepted =
            |variant: &String| variant != text && variant.parse::<PublisherKey>().is_ok();
        let accepted_count = variants.filter(is_accepted).count();
        assert!(accepted_count <= max_accepted_count, "{accepted_count} variants of {text}");
    }
}

proptest! {
    #[test]
    fn member_without_the_key_changes_no_resolution(
        indexes in prop::collection::vec(any::<prop::sample::Index>(), 1..20),
    ) {
        let expected = resolve_link(&[announce_redirect(1, 5, 3), announce_edition(3, 5)]);
        // Replays of what the publisher has signed, and whatever the member's own key 9 can sign.
        let announcements = [
            announce_edition(1, 9),
            announce_edition(2, 9),
            announce_edition(3, 4),
            sign_edition(3, 9, "Other").announcement,
            announce_redirect(1, 4, 2),
            announce_revocation(2),
            announce_edition(9, u64::MAX),
            announce_redirect(9, u64::MAX, 1),
            announce_revocation(9),
        ];
        let mut resolution = expected.clone();
        for index in indexes {
            resolution.merge([index.get(&announcements)]);
            prop_assert_eq!(&resolution, &expected);
        }
        prop_assert_eq!(resolution.edition, Some(announce_edition(3, 5)));
    }

    #[test]
    fn mutated_collection_is_refused_or_encodes_to_the_same_bytes(
        changes in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4),
    ) {
        let mut bytes = encode_unchecked(&[build_member("a/b", 1), build_member("a/c", 2)]);
        for (index, byte) in changes {
            *index.get_mut(&mut bytes) = byte;
        }
        if let Ok(collection) = Collection::parse(&bytes) {
            prop_assert_eq!(Collection::encode(&collection.title, &collection.members), Ok(bytes));
        }
    }
}

#[test]
fn announcement_that_no_node_could_serve_is_refused() {
    for (valid, content_len) in [
        (announce_revocation(1), 100),
        (announce_redirect(1, 1, 2), 100),
        (announce_edition(1, 1), MAX_COLLECTION_SIZE as usize + 1),
    ] {
        let invalid = Announcement::sign(&create_key(1), valid.to_header(), &vec![0; content_len]);
        assert_eq!(Announcement::from_file(&invalid.to_file_info()), None);
    }
}

#[test]
fn link_of_any_valid_announcement_can_be_deserialized() {
    // This key has order 4, and this title is twice as long in NFC.
    let link = StableLink::new(PublisherKey([0; 32]), &"\u{958}".repeat(50));
    let json = serde_json::to_string(&link).unwrap();
    assert_eq!(serde_json::from_str::<StableLink>(&json).unwrap(), link);
}
