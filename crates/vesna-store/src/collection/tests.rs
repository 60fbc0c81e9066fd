use proptest::prelude::*;

use super::CollectionError::*;
use super::*;

fn build_member(path: &str, size: u64) -> CollectionMember {
    CollectionMember {
        path: path.into(),
        size,
        hash: ContentHash(blake3::hash(path.as_bytes()).into()),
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

fn encode_signed(seed: u8) -> (SigningKey, Vec<u8>) {
    let key = SigningKey::from_seed(&[seed; 32]);
    let members = [build_member("Книга/01.mp3", 5), build_member("02.mp3", 7)];
    let bytes = Collection::encode("Эфиры", &members, Some(&key)).unwrap();
    (key, bytes)
}

#[test]
fn encoding_has_the_documented_layout() {
    let members = vec![build_member("a/b: c.mp3", 5), build_member("..b.mp3", MAX_FILE_SIZE)];
    let bytes = encode_unchecked(&members);
    assert_eq!(Collection::encode("T", &members, None).unwrap(), bytes);
    let expected = Collection { title: "T".into(), publisher_key: None, members };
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
    assert_eq!(Collection::parse(b"vesna-collection\x02"), Err(CollectionTooNew { version: 2 }));
}

#[test]
fn no_change_to_a_signed_collection_is_accepted() {
    let (key, bytes) = encode_signed(1);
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
fn announcement_cannot_be_moved_to_another_hash_or_name() {
    let (key, bytes) = encode_signed(1);
    let original = build_announcement(&Collection::parse(&bytes).unwrap(), &bytes, Some(&key));
    let expected =
        CollectionClaim { file_count: 2, total_size: 12, publisher_key: Some(key.public_key()) };
    assert_eq!(CollectionClaim::extract(&mut original.clone()), Some(expected));
    let other_hash = vesna_proto::FileInfo { hash: ContentHash([0; 32]), ..original.clone() };
    let other_name = vesna_proto::FileInfo { name: format!("x{}", original.name), ..original };
    for mut forgery in [other_hash, other_name] {
        assert_eq!(CollectionClaim::extract(&mut forgery).unwrap().publisher_key, None);
    }
}

#[test]
fn key_is_found_in_a_message() {
    let [key, other] = [1, 2].map(|seed| encode_signed(seed).0.public_key());
    assert_eq!(format!("Мой ключ: «{key}».").to_uppercase().parse().ok(), Some(key));
    for text in [hex::encode(key.0), format!("{key}0"), format!("{key} {other}"), String::new()] {
        assert!(text.parse::<PublisherKey>().is_err(), "{text}");
    }
}

proptest! {
    #[test]
    fn mutated_collection_is_refused_or_encodes_to_the_same_bytes(
        changes in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..4),
    ) {
        let mut bytes = encode_unchecked(&[build_member("a/b", 1), build_member("a/c", 2)]);
        for (index, byte) in changes {
            *index.get_mut(&mut bytes) = byte;
        }
        if let Ok(collection) = Collection::parse(&bytes) {
            prop_assert_eq!(Collection::encode(&collection.title, &collection.members, None), Ok(bytes));
        }
    }
}
