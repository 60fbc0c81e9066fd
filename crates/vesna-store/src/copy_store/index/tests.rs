use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use vesna_proto::terms::extract_terms;
use vesna_proto::{ChunkSet, FileInfo, Tags};

use super::*;

fn create_hash(number: u16) -> ContentHash {
    ContentHash(blake3::hash(&number.to_le_bytes()).into())
}

fn create_copy(number: u16) -> CopyDescription {
    let file = FileInfo::new_unnamed(create_hash(number), 1);
    CopyDescription::new(FileInfo { name: "radio.mp3".into(), ..file }, CopyState::Offered)
}

fn insert_copy(index: &mut Index, copy: &CopyDescription) -> CopyId {
    let id = CopyId::generate().unwrap();
    index.insert_complete(id, copy, extract_file_terms(&copy.file));
    id
}

/// The texts repeat, contain each other, and have characters inside and outside Windows-1251.
fn generate_copy() -> impl Strategy<Value = CopyDescription> {
    let text = prop_oneof!["(эфир|radio|)", "[эфё№ \u{0}-\u{ff}]{0,6}", "[я\u{feff}ә🎙&#]{0,3}"];
    let state = prop::sample::select(&[CopyState::Offered, CopyState::Hidden, CopyState::Legacy]);
    (0..400u16, prop::array::uniform6(text), state, any::<(u64, u64, u32, u32, u32, bool)>())
        .prop_map(|(number, [name, directory, title, artist, album, date], state, values)| {
            let (owner_data, directory_tag, size, rank, duration_s, is_damaged) = values;
            let name = if is_damaged { format!("{name}{title}{date}") } else { name };
            let tags = Tags { title, artist, album, date, duration_s };
            let file =
                FileInfo { hash: create_hash(number), name, directory, size: size.into(), tags };
            CopyDescription { file, state, owner_data, rank, is_damaged, directory_tag }
        })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]
    #[test]
    fn index_equals_a_map_of_descriptions(
        steps in prop::collection::vec((0..6u8, generate_copy()), 0..1500),
        seed: u64,
    ) {
        let (mut index, mut expected) = (Index::default(), BTreeMap::new());
        for (operation, copy) in steps {
            let hash = copy.file.hash;
            match operation {
                0 | 1 => assert!(index.remove(&hash) == expected.remove(&hash).map(|(id, _)| id)),
                2 => {
                    index.hide(&hash);
                    expected.entry(hash).and_modify(|(_, old): &mut (_, CopyDescription)| {
                        if old.state == CopyState::Offered {
                            old.state = CopyState::Hidden;
                        }
                    });
                }
                _ => _ = expected.insert(hash, (insert_copy(&mut index, &copy), copy)),
            }
        }
        for hash in (0..400).map(create_hash) {
            let copy = expected.get(&hash).map(|(_, copy)| copy.clone());
            prop_assert_eq!(index.get_description(&hash), copy);
        }
        let copies = expected.values().map(|(_, copy)| copy);
        let footprints = copies.clone().map(|copy| copy.state.compute_footprint(copy.file.size));
        prop_assert_eq!(index.get_usage().used_bytes, footprints.sum::<u64>());
        for terms in ["эфир", "radio эфир"].map(extract_terms) {
            let mut found = Vec::from_iter(index.find_by_terms(&terms, seed).map(|it| it.hash()));
            found.sort();
            let matches = copies.clone().filter(|copy| {
                let file_terms = extract_file_terms(&copy.file);
                copy.state.is_offered() && terms.iter().all(|term| file_terms.contains(term))
            });
            prop_assert_eq!(found, Vec::from_iter(matches.map(|copy| copy.file.hash)));
        }
    }
}

#[test]
fn removed_copies_leave_the_terms_and_do_not_bias_the_first_match() {
    let (mut index, terms) = (Index::default(), extract_terms("radio"));
    for number in (0..1024).cycle().take(1024 * 6) {
        insert_copy(&mut index, &create_copy(number));
    }
    let posting_count = index.by_term.find_files(&terms, FileId::MAX, 0).count();
    assert!(posting_count < 1024 * 3, "{posting_count}");
    let first_hashes =
        (0..1024).map(|seed| index.find_by_terms(&terms, seed).next().unwrap().hash());
    assert_eq!(BTreeSet::from_iter(first_hashes).len(), 1024);
}

#[test]
fn copies_survive_the_last_identifier() {
    let mut index = Index::default();
    index.records.set_end_id(FileId::MAX - 2);
    let resume = Resume { size: 1, verified: ChunkSet::new(1) };
    let partial = PartialCopy { id: None, resume, is_damaged: false, owner_data: 0 };
    index.insert_partial(create_hash(9), partial);
    let ids = [0, 1, 2, 3].map(|number| insert_copy(&mut index, &create_copy(number)));
    for (number, id) in (0..).zip(ids) {
        assert!(index.find_complete_file(&create_hash(number)) == Some((id, 1)));
    }
    assert_eq!(index.find_by_terms(&extract_terms("radio"), 7).count(), 4);
    assert_eq!(index.list_partial_hashes(), [create_hash(9)]);
}

/// The target is 300 MB for 3 million copies and their list. It runs again in a child process, whose
/// memory no other test shares.
#[cfg(target_os = "linux")]
#[test]
#[should_panic(expected = "known issue: a copy takes")]
fn known_issue_copies_of_the_whole_archive_exceed_the_memory_target() {
    const VARIABLE: &str = "VESNA_TEST_IS_CHILD";
    const MAX_BYTES_PER_COPY: usize = 100;
    let read_anonymous_bytes = || {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
        1024 * line.trim_end_matches("kB").trim().parse::<usize>().unwrap()
    };
    if std::env::var_os(VARIABLE).is_none() {
        let output = std::process::Command::new(std::env::current_exe().unwrap())
            .args([std::thread::current().name().unwrap(), "--exact", "--nocapture"])
            .env(VARIABLE, "1")
            .output();
        let errors = String::from_utf8(output.unwrap().stderr).unwrap();
        return assert!(errors.is_empty(), "{errors}");
    }
    let mut index = Index::default();
    let mut insert_copies = |numbers: std::ops::Range<u16>| {
        for number in numbers {
            let mut copy = create_copy(number);
            copy.file.name = format!("Тема выпуска {number}.mp3");
            copy.file.directory = format!("Радио/Вечерняя программа {}", number % 5000);
            insert_copy(&mut index, &copy);
        }
        read_anonymous_bytes()
    };
    let initial_bytes = insert_copies(0..15_000);
    let copy_bytes = (insert_copies(15_000..65_000) - initial_bytes) / 50_000;
    assert!(copy_bytes <= MAX_BYTES_PER_COPY, "known issue: a copy takes {copy_bytes} bytes");
}
