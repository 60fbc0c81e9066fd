//! An index against a plain list of its files.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;

use proptest::prelude::{any, prop, proptest};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::mirror::index::node::{Body, Child, IndexedFile, Key};
use crate::mirror::index_list::{Index, MAX_BODY_LEN, NodeReference};
use crate::mirror::{Catalog, CatalogEditor, MemoryCatalog};
use crate::{ContentHash, FileInfo, Tags};

fn describe_file(directory: &str, name: &str, date: &str) -> FileInfo {
    let hash = ContentHash::from_content([directory, name, date].join("|").as_bytes());
    let tags = Tags { date: date.into(), duration_s: 60, ..Tags::default() };
    FileInfo { hash, name: name.into(), directory: directory.into(), size: 1000, tags }
}

struct Maintainer {
    editor: CatalogEditor,
    store: MemoryCatalog,
}

impl Maintainer {
    fn with_files(files: Vec<FileInfo>) -> Self {
        let mut maintainer =
            Self { editor: CatalogEditor::new(1 << 30), store: MemoryCatalog::default() };
        maintainer.apply_change(files, &[]);
        maintainer
    }

    /// Returns the nodes that the change has added.
    fn apply_change(&mut self, added: Vec<FileInfo>, removed: &[ContentHash]) -> Vec<ContentHash> {
        let (previous, old_nodes) = (self.editor.catalog().clone(), self.collect_nodes());
        self.editor.add_files(&self.store, added).unwrap();
        for hash in removed {
            self.editor.remove_file(&self.store, hash, true).unwrap();
        }
        self.store.publish_edition(&mut self.editor);
        self.editor.update_index(&mut self.store, &previous).unwrap();
        let catalog = self.editor.catalog();
        assert_eq!(Catalog::decode(&catalog.encode()).as_ref(), Ok(catalog));
        self.collect_nodes().difference(&old_nodes).copied().collect()
    }

    fn collect_nodes(&self) -> BTreeSet<ContentHash> {
        self.editor.catalog().iter_index_nodes().map(|node| node.hash).collect()
    }

    /// Returns a listing, and the nodes that were read for it.
    fn open_directory(
        &self,
        path: &str,
        part_numbers: &[usize],
    ) -> (Result<IndexListing, LookupError<Infallible>>, Vec<ContentHash>) {
        let root = Catalog::decode_index_root(&self.editor.catalog().encode()[..37]).unwrap();
        let mut hashes = Vec::new();
        let result = list_directory(root.unwrap(), path, part_numbers, |node| {
            hashes.push(node.hash);
            assert_eq!(self.store.contents[&node.hash].len(), node.size as usize);
            Ok(&self.store.contents[&node.hash])
        });
        (result, hashes)
    }

    fn list_names(&self, path: &str) -> Vec<String> {
        let get_name = |entry| match entry {
            IndexEntry::Directory { name, .. } | IndexEntry::File(FileInfo { name, .. }) => name,
            IndexEntry::Part { number, .. } => number.to_string(),
        };
        self.open_directory(path, &[]).0.unwrap().entries.into_iter().map(get_name).collect()
    }

    /// Opens every row, and returns the files by hash. It checks the totals, that each step reads
    /// at most one more node, and that the catalog names exactly the nodes that are reached.
    fn walk_index(&self) -> BTreeMap<ContentHash, FileInfo> {
        let (mut files, mut reached) = (BTreeMap::new(), BTreeSet::new());
        let mut pending = vec![(String::new(), Vec::new(), None, Vec::new())];
        while let Some((path, part_numbers, expected_totals, known)) = pending.pop() {
            let (listing, hashes) = self.open_directory(&path, &part_numbers);
            let listing = listing.unwrap();
            assert!(expected_totals.is_none_or(|totals| totals == listing.totals), "{path}");
            assert!(hashes.iter().filter(|hash| !known.contains(*hash)).count() <= 1, "{path}");
            reached.extend(hashes.iter().copied());
            for entry in listing.entries {
                pending.push(match entry {
                    IndexEntry::Directory { name, totals } => {
                        (format!("{path}/{name}"), Vec::new(), Some(totals), hashes.clone())
                    }
                    IndexEntry::Part { number, totals, .. } => {
                        let part_numbers = [&part_numbers[..], &[number]].concat();
                        (path.clone(), part_numbers, Some(totals), hashes.clone())
                    }
                    IndexEntry::File(file) => {
                        assert_eq!(file.directory, path.trim_start_matches('/'));
                        assert_eq!(files.insert(file.hash, file), None);
                        continue;
                    }
                });
            }
        }
        assert_eq!(reached, self.collect_nodes());
        files
    }
}

/// Returns the episodes of 3 stations with 4 programmes each, over 3 years.
fn generate_archive() -> Vec<FileInfo> {
    let describe_episode = |number: u32| {
        let directory = format!("Station {}/Programme {}", number % 3, number % 4);
        describe_file(&directory, &format!("{number}.mp3"), &(1970 + number / 12 % 3).to_string())
    };
    (0..900).map(describe_episode).collect()
}

#[test]
fn files_are_listed_by_directory_and_year_and_then_by_date_and_number() {
    let maintainer = Maintainer::with_files(vec![
        describe_file("Маяк/Вечер", "Эфир 10.mp3", "1974"),
        describe_file("Маяк/Вечер", "эфир 9.mp3", "1974"),
        describe_file(" Маяк // Вечер/", "01.12.1974.mp3", ""),
        describe_file("Маяк/Вечер", "30.01.1974.mp3", "2005"),
        describe_file("Маяк/Вечер", "Май.mp3", "1971-05-09T10:00:00"),
        describe_file("Маяк/Вечер", "Оруэлл 1984.mp3", ""),
        describe_file("Маяк/1980", "Digitized.mp3", "2005"),
        describe_file("Маяк/Архив 1991", "Август.mp3", "1991-08"),
        describe_file("Маяк/Новыи\u{306}", "1.mp3", ""),
        describe_file("", "List.vesna-collection", ""),
    ]);
    assert_eq!(maintainer.list_names(""), ["Маяк"]);
    assert_eq!(maintainer.list_names("Маяк"), ["1980", "Архив 1991", "Вечер", "Новый"]);
    assert_eq!(maintainer.list_names("/Маяк/Вечер/"), ["1971", "1974", "Оруэлл 1984.mp3"]);
    let expected = ["эфир 9.mp3", "Эфир 10.mp3", "30.01.1974.mp3", "01.12.1974.mp3"];
    assert_eq!(maintainer.list_names("Маяк/Вечер/1974"), expected);
    assert_eq!(maintainer.list_names("Маяк/1980"), ["Digitized.mp3"]);
    assert_eq!(maintainer.list_names("Маяк/Архив 1991"), ["Август.mp3"]);
    assert_eq!(maintainer.list_names("Маяк/Новыи\u{306}"), ["1.mp3"]);
    let totals = IndexTotals { file_count: 6, total_size: 6000, duration_s: 360 };
    assert_eq!(maintainer.open_directory("Маяк/Вечер", &[]).0.unwrap().totals, totals);
    for (path, part_numbers) in [("Маяк/Веч", &[][..]), ("..", &[]), ("Маяк", &[1])] {
        assert_eq!(maintainer.open_directory(path, part_numbers).0, Err(LookupError::NotFound));
    }
}

#[test]
fn adding_or_withdrawing_a_file_rewrites_only_its_path() {
    let mut maintainer = Maintainer::with_files(generate_archive());
    assert!(maintainer.collect_nodes().len() > 40);
    let file = describe_file("Station 1/Programme 2", "Secret guest.mp3", "1971");
    for (added, removed) in [(vec![file.clone()], vec![]), (vec![], vec![file.hash])] {
        let new_nodes = BTreeSet::from_iter(maintainer.apply_change(added, &removed));
        let (_, path_nodes) = maintainer.open_directory("Station 1/Programme 2/1971", &[]);
        assert_eq!((new_nodes.len(), &new_nodes), (4, &BTreeSet::from_iter(path_nodes)));
        assert_eq!(maintainer.walk_index().contains_key(&file.hash), removed.is_empty());
    }
    assert_eq!(maintainer.apply_change(Vec::new(), &[]), []);
}

#[test]
fn index_follows_random_changes_of_uneven_directories() {
    for seed in 0..8 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (mut maintainer, mut expected) = (Maintainer::with_files(Vec::new()), BTreeSet::new());
        for _ in 0..12 {
            let generate_name = |rng: &mut StdRng| {
                let name_count = *[2, 2, 6, 3000].choose(rng).unwrap();
                let number = rng.random_range(0..name_count);
                format!("{number}{}", "я".repeat(if number % 50 == 7 { 200 } else { 0 }))
            };
            let count = *[1, 1, 20, 600].choose(rng).unwrap();
            let added = Vec::from_iter((0..count).map(|_| {
                let names = Vec::from_iter((0..rng.random_range(0..4)).map(|_| generate_name(rng)));
                let date = ["", "1974", "1975-03-08"].choose(rng).unwrap();
                describe_file(&names.join("/"), &generate_name(rng), date)
            }));
            let removed_share = *[0.0, 0.01, 0.3, 0.97].choose(rng).unwrap();
            expected.extend(added.iter().map(|file| file.hash));
            let removed =
                Vec::from_iter(expected.extract_if(.., |_| rng.random_bool(removed_share)));
            // A rebuild would hide an error in the changes, and it starts with an empty node list.
            let unused = NodeReference { hash: ContentHash([7; 32]), size: 1 };
            let mut previous = maintainer.editor.catalog().clone();
            previous.index.as_mut().unwrap().node_sizes.insert(unused.hash, unused.size);
            maintainer.apply_change(added, &removed);
            let index = Index::build(maintainer.editor.catalog(), &previous, &mut maintainer.store);
            assert!(index.unwrap().iter_nodes().any(|node| node == unused), "seed {seed}");
            assert!(maintainer.walk_index().keys().eq(&expected), "seed {seed}");
        }
    }
}

#[test]
fn directories_of_one_file_share_their_nodes_in_any_order_of_addition() {
    let mut maintainer = Maintainer::with_files(generate_archive());
    let old_count = maintainer.collect_nodes().len();
    for number in (0..200).rev() {
        maintainer.apply_change(vec![describe_file(&format!("Station 0-{number}"), "a", "")], &[]);
    }
    assert_eq!(maintainer.walk_index().len(), 1100);
    assert!(maintainer.collect_nodes().len() < old_count + 25);
}

#[test]
fn index_that_lacks_a_node_or_a_withdrawn_file_is_built_again() {
    let files = generate_archive();
    let mut maintainer = Maintainer::with_files(files.clone());
    let root = maintainer.editor.catalog().index.as_ref().unwrap().root;
    maintainer.store.contents.remove(&root.hash);
    maintainer.apply_change(Vec::new(), &[files[0].hash]);
    assert_eq!(maintainer.walk_index().len(), 899);

    // Another release has put the file under another year.
    let mut maintainer = Maintainer::with_files(vec![files[0].clone()]);
    let moved = FileInfo { directory: "1999".into(), ..files[0].clone() };
    let root = maintainer.editor.catalog().index.as_ref().unwrap().root;
    maintainer.store.contents.insert(root.hash, Body::Leaf(vec![IndexedFile::new(moved)]).encode());
    maintainer.apply_change(Vec::new(), &[files[0].hash]);
    assert!(maintainer.walk_index().is_empty());
}

#[test]
fn forged_nodes_are_refused_after_a_bounded_number_of_reads() {
    let node = NodeReference { hash: ContentHash([1; 32]), size: 1 };
    let totals = IndexTotals { file_count: u64::MAX, ..IndexTotals::default() };
    let create_branch = |name: &str, is_part: bool, size| {
        let (first_key, node) = (Key::for_directory(name), NodeReference { size, ..node });
        let last_key = is_part.then(|| first_key.clone());
        Body::Branch(vec![Child { first_key, last_key, totals, node, is_in_leaf: false }; 2])
    };
    let create_leaf =
        |name, count| Body::Leaf(vec![IndexedFile::new(describe_file("a", name, "")); count]);
    let list = |body: &Body, path| list_directory(node, path, &[], |_| Ok::<_, ()>(body.encode()));
    assert_eq!(list(&create_branch("a", false, 1), "").unwrap().totals, totals);
    assert_eq!(list(&create_leaf("a", 1), "a").unwrap().entries.len(), 1);
    for body in [
        // This part contains itself, as a long chain would.
        create_branch("a", true, 1),
        create_branch("a", false, IndexNode::MAX_SIZE + 1),
        create_branch("a/b", false, 1),
        create_branch("a\u{1b}[2J", false, 1),
        create_leaf("a.vesna-collection", 1),
        // It compresses to a few bytes.
        create_leaf("a", MAX_BODY_LEN),
    ] {
        assert_eq!(list(&body, "a"), Err(LookupError::Malformed));
    }
}

proptest! {
    #[test]
    fn decoding_any_node_gives_a_listing_or_an_error(
        kind in 0..2u8,
        items in prop::collection::vec(prop::sample::select(&[0u8, 0, 0, 1, 1, 2, 97][..]), 0..400),
        garbage in any::<Vec<u8>>(),
    ) {
        let block = lz4_flex::block::compress(&[&[kind], &items[..]].concat());
        let root = NodeReference { hash: ContentHash([1; 32]), size: 1 };
        for block in [block, garbage] {
            let content = [b"vesna-index\x01", &block[..]].concat();
            let result = list_directory(root, "", &[], |_| Ok::<_, ()>(&content));
            assert_eq!(result.is_ok(), IndexNode::decode(&content).is_ok());
        }
    }
}
