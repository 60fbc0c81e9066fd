//! The list of one search: hits, ranked against the query and grouped by hash.
//!
//! Anyone who sees a query can forge hits for it, so everything that a hit adds is bounded.

use std::cell::OnceCell;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use vesna_proto::terms::{Query, Rank};
use vesna_proto::{ContentHash, FileInfo, Tags};
use vesna_store::CollectionClaim;

use super::editions::{NewestEditions, mark_superseded};
use super::naming::{merge_groups, select_names};
use super::order::{Listing, Placement, order_results};
use super::{SearchResult, SearchRow};
use crate::series::EpisodePath;

/// More than the protocol opens for one query, so one query's forged hits cannot fill the list.
const MAX_RESULT_COUNT: usize = 10_000;

/// The results that show no word of the query. Forging one does not even need the words.
const MAX_UNCONFIRMED_COUNT: usize = 20;

/// The further paths that are kept for one result, and the parsed ones for the whole list.
const MAX_OTHER_NAME_COUNT: usize = 8;
const MAX_ALTERNATIVE_COUNT: usize = 3 * MAX_RESULT_COUNT;

const MAX_SOURCE_COUNT: u32 = 99;
const MAX_NEAR_MISS_COUNT: usize = 32;

#[derive(Clone)]
pub(super) struct Hit {
    pub(super) file: Arc<FileInfo>,
    pub(super) collection: Option<Box<CollectionClaim>>,
    pub(super) publisher: Option<String>,
    pub(super) is_held: bool,
    /// The distinct hits for the file that the same query has had, or 0 for this node's own file.
    pub(super) source_count: u32,
}

struct ListedFile {
    result: SearchResult,
    path: ParsedPath,
    /// The other descriptions, best rank first. Those of the same rank may replace that of `result`.
    alternatives: Vec<Alternative>,
    /// The directory and the name that the file has in its series, if it has others of its own.
    series_path: Option<Box<(String, String)>>,
    /// Whether the file is in `Results::changes`.
    is_pending: bool,
    /// The value of `Results::continuation_count` when the file was first reported.
    first_stream_index: Option<u32>,
}

struct Alternative {
    file: Arc<FileInfo>,
    path: ParsedPath,
    rank: Rank,
}

/// The path of a description, which only a list that is ordered parses.
#[derive(Default)]
struct ParsedPath(OnceCell<Box<EpisodePath>>);

impl ParsedPath {
    fn get_or_parse(&self, file: &FileInfo) -> &EpisodePath {
        self.0.get_or_init(|| EpisodePath::parse(&file.directory, &file.name).into())
    }
}

pub(super) struct Results {
    pub(super) query: Query,
    /// Files that lack one word of the query.
    pub(super) near_misses: Vec<FileInfo>,
    results: BTreeMap<ContentHash, Box<ListedFile>>,
    changes: VecDeque<ContentHash>,
    continuation_count: u32,
    /// Changes of the files that were first reported before this stream are not reported.
    min_stream_index: u32,
    unconfirmed_count: usize,
    alternative_count: usize,
    newest_editions: NewestEditions,
    has_omissions: bool,
    is_exhausted: bool,
    /// Whether [`Self::update_order`] has been called.
    is_ordered: bool,
    /// The path of the last hit. The files of one directory arrive together.
    last_path: Option<EpisodePath>,
}

impl Results {
    pub(super) fn new(query: Query) -> Self {
        Self {
            query,
            near_misses: Vec::new(),
            results: BTreeMap::new(),
            changes: VecDeque::new(),
            continuation_count: 0,
            min_stream_index: 0,
            unconfirmed_count: 0,
            alternative_count: 0,
            newest_editions: NewestEditions::default(),
            has_omissions: false,
            is_exhausted: false,
            is_ordered: false,
            last_path: None,
        }
    }

    pub(super) fn add_hit(&mut self, hit: Hit) {
        let rank = match self.query.rank_file(&hit.file) {
            Ok(rank) => rank,
            Err(mismatch) => {
                if mismatch.missing_words.len() == 1 && self.near_misses.len() < MAX_NEAR_MISS_COUNT
                {
                    self.near_misses.push(Arc::unwrap_or_clone(hit.file));
                }
                return;
            }
        };
        let Hit { file, collection, publisher, is_held, source_count } = hit;
        // A copy in this node's mirror must look like any other node's.
        let source_count = source_count.clamp((!is_held).into(), MAX_SOURCE_COUNT);
        let (hash, other_names) = (file.hash, Vec::new());
        let mut result =
            SearchResult { file, rank, other_names, source_count, is_held, collection, publisher };
        self.compare_editions(&mut result);
        if let Some(known) = self.results.get_mut(&hash) {
            let previous = known.result.clone();
            let other = merge_result(&mut known.result, result);
            let FileInfo { directory, name, .. } = &*known.result.file;
            if (directory, name) != (&previous.file.directory, &previous.file.name) {
                known.path = ParsedPath::default();
                known.series_path = None;
            }
            if self.alternative_count < MAX_ALTERNATIVE_COUNT {
                self.alternative_count += usize::from(known.add_alternative(other));
            }
            // A continuation repeats a result whose signer an earlier stream could not name yet.
            if known.result.publisher.is_some() && previous.publisher.is_none() {
                known.first_stream_index = None;
            }
            if known.result != previous {
                known.mark_pending(&mut self.changes);
            }
        } else if self.try_reserve(rank) {
            let listed = ListedFile {
                result,
                path: ParsedPath::default(),
                alternatives: Vec::new(),
                series_path: None,
                is_pending: true,
                first_stream_index: None,
            };
            self.results.insert(hash, listed.into());
            self.changes.push_back(hash);
        }
        // Parsing thousands of paths at the next ordering would stall the loop.
        if let Some(listed) = self.results.get(&hash).filter(|_| self.is_ordered) {
            let FileInfo { directory, name, .. } = &*listed.result.file;
            let parse_path = || EpisodePath::parse_after(self.last_path.as_ref(), directory, name);
            self.last_path =
                Some(EpisodePath::clone(listed.path.0.get_or_init(|| parse_path().into())));
            listed.iter_paths().for_each(drop);
        }
    }

    /// Returns all results in order. Those that get their series' name or directory become changes.
    pub(super) fn update_order(&mut self) -> Vec<SearchRow> {
        self.is_ordered = true;
        let indexes = select_names(&self.list_paths());
        for (listed, index) in self.results.values_mut().zip(indexes) {
            if let Some(index) = index.checked_sub(1) {
                listed.apply_alternative(index);
                listed.mark_pending(&mut self.changes);
            }
        }
        let all_paths = self.list_paths();
        let paths = merge_groups(&all_paths);
        let results = (self.results.values().zip(&paths)).map(|(listed, path)| Listing {
            result: &listed.result,
            file: &listed.result.file,
            path,
        });
        let alternatives = self.results.values().flat_map(|listed| {
            let result = &listed.result;
            (listed.iter_alternatives()).map(move |Alternative { file, path, .. }| Listing {
                result,
                file,
                path: path.get_or_parse(file),
            })
        });
        let placements = order_results(&Vec::from_iter(results), &Vec::from_iter(alternatives));
        let apply_placement = |Placement { row, directory, name }| {
            if let Some(listed) = self.results.get_mut(&row.hash).filter(|_| row.alias.is_none())
                && listed.get_reported_path() != (&directory, &name)
            {
                listed.series_path = Some((directory, name).into());
                listed.mark_pending(&mut self.changes);
            }
            row
        };
        placements.into_iter().map(apply_placement).collect()
    }

    /// Starts the next stream. Unless its client `has_earlier_results`, it would take a change of
    /// one for a new result, and so gets none.
    pub(super) fn start_continuation(&mut self, has_earlier_results: bool) {
        self.continuation_count += 1;
        self.min_stream_index = if has_earlier_results { 0 } else { self.continuation_count };
    }

    /// Returns the next result that is new or has changed.
    pub(super) fn poll_change(&mut self) -> Option<SearchResult> {
        loop {
            let listed = self.results.get_mut(&self.changes.pop_front()?)?;
            listed.is_pending = false;
            let stream_index = *listed.first_stream_index.get_or_insert(self.continuation_count);
            if stream_index >= self.min_stream_index {
                let mut result = listed.result.clone();
                if let Some(path) = listed.series_path.as_deref() {
                    let file = Arc::make_mut(&mut result.file);
                    (file.directory, file.name) = path.clone();
                }
                add_other_name(&mut result, &listed.result.file);
                return Some(result);
            }
        }
    }

    pub(super) fn len(&self) -> usize {
        self.results.len()
    }

    pub(super) fn has_changes(&self) -> bool {
        !self.changes.is_empty()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.results.is_empty()
    }

    /// Returns whether a hit that may match was left out.
    pub(super) fn has_omissions(&self) -> bool {
        self.has_omissions
    }

    /// Returns whether the list cannot grow by further pages.
    pub(super) fn is_exhausted(&self) -> bool {
        self.is_exhausted || self.results.len() == MAX_RESULT_COUNT
    }

    pub(super) fn mark_exhausted(&mut self) {
        self.is_exhausted = true;
    }

    /// Returns the paths of each result that have its rank, the current one first.
    fn list_paths(&self) -> Vec<Vec<&EpisodePath>> {
        let files = self.results.values().map(|listed| {
            let paths = listed.iter_paths().take_while(|&(rank, _)| rank == listed.result.rank);
            paths.map(|(_, path)| path).collect()
        });
        files.collect()
    }

    fn compare_editions(&mut self, result: &mut SearchResult) {
        let Some((link, superseded_hashes)) = self.newest_editions.add_result(result) else {
            return;
        };
        for hash in superseded_hashes {
            if let Some(known) = self.results.get_mut(&hash) {
                mark_superseded(&mut known.result, &link);
                known.mark_pending(&mut self.changes);
            }
        }
    }

    fn try_reserve(&mut self, rank: Rank) -> bool {
        let is_unconfirmed = rank == Rank::Unconfirmed;
        self.unconfirmed_count += usize::from(is_unconfirmed);
        let is_full = self.results.len() == MAX_RESULT_COUNT
            || (is_unconfirmed && self.unconfirmed_count > MAX_UNCONFIRMED_COUNT);
        self.has_omissions |= is_full;
        !is_full
    }
}

impl ListedFile {
    /// Returns the directory and the name under which the file is reported.
    fn get_reported_path(&self) -> (&String, &String) {
        match self.series_path.as_deref() {
            Some((directory, name)) => (directory, name),
            None => (&self.result.file.directory, &self.result.file.name),
        }
    }

    /// Returns the rank and the path of the result, and then those of its alternatives.
    fn iter_paths(&self) -> impl Iterator<Item = (Rank, &EpisodePath)> {
        let alternatives = (self.iter_alternatives())
            .map(|other| (other.rank, other.path.get_or_parse(&other.file)));
        let own = (self.result.rank, self.path.get_or_parse(&self.result.file));
        [own].into_iter().chain(alternatives)
    }

    /// Returns the alternatives, unless the result has become a collection's.
    fn iter_alternatives(&self) -> impl Iterator<Item = &Alternative> {
        self.alternatives.iter().filter(|_| is_plain(&self.result))
    }

    /// Keeps the description of `other`, which is no better than the current one, if its path is new.
    /// Returns whether it was kept.
    fn add_alternative(&mut self, other: SearchResult) -> bool {
        let files = self.alternatives.iter().map(|known| &known.file).chain([&self.result.file]);
        let is_new =
            files.map(|file| format_path(file)).all(|path| path != format_path(&other.file));
        let is_kept = is_new
            && is_plain(&other)
            && other.file.size == self.result.file.size
            && self.alternatives.len() < MAX_OTHER_NAME_COUNT;
        if is_kept {
            let SearchResult { file, rank, .. } = other;
            let path = ParsedPath::default();
            let index = self.alternatives.partition_point(|known| known.rank <= rank);
            self.alternatives.insert(index, Alternative { file, path, rank });
        }
        is_kept
    }

    /// Exchanges the description of the result with the alternative at `index`.
    fn apply_alternative(&mut self, index: usize) {
        let Alternative { file, path, .. } = &mut self.alternatives[index];
        std::mem::swap(file, &mut self.result.file);
        std::mem::swap(path, &mut self.path);
        merge_description(&mut self.result, file);
    }

    fn mark_pending(&mut self, changes: &mut VecDeque<ContentHash>) {
        if !std::mem::replace(&mut self.is_pending, true) {
            changes.push_back(self.result.file.hash);
        }
    }
}

/// Merges two results with the same hash into `known`, and returns the one with the worse description.
fn merge_result(known: &mut SearchResult, mut other: SearchResult) -> SearchResult {
    if get_precedence(&other) < get_precedence(known) {
        std::mem::swap(known, &mut other);
        known.other_names = std::mem::take(&mut other.other_names);
    }
    known.source_count = known.source_count.max(other.source_count);
    merge_description(known, &other.file);
    other
}

/// Adds the path of `other` to `result`, and its tags if `result` has none.
fn merge_description(result: &mut SearchResult, other: &FileInfo) {
    add_other_name(result, other);
    if is_plain(result) && result.file.tags == Tags::default() && other.tags != Tags::default() {
        Arc::make_mut(&mut result.file).tags.clone_from(&other.tags);
    }
}

fn is_plain(result: &SearchResult) -> bool {
    result.publisher.is_none() && result.collection.is_none()
}

/// The description of a hash is one of those with the least value.
fn get_precedence(result: &SearchResult) -> (bool, Rank) {
    (result.publisher.is_none(), result.rank)
}

fn add_other_name(result: &mut SearchResult, other: &FileInfo) {
    let (path, other_path) = (format_path(&result.file), format_path(other));
    if !result.other_names.contains(&other_path) {
        result.other_names.push(other_path);
    }
    // Beside a publisher's name, a stranger's text would pass as the publisher's.
    result.other_names.retain(|name| result.publisher.is_none() && *name != path);
    // A holder that sends no directory names has no other name for it.
    result.other_names.retain(|name| *name != result.file.name);
    result.other_names.truncate(MAX_OTHER_NAME_COUNT);
}

fn format_path(FileInfo { name, directory, .. }: &FileInfo) -> String {
    if directory.is_empty() { name.clone() } else { format!("{directory}/{name}") }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use super::*;

    fn create_hit(number: usize, name: &str, source_count: u32) -> Hit {
        let hash = ContentHash(blake3::hash(&number.to_le_bytes()).into());
        let (name, directory, tags) = (name.to_owned(), String::new(), Tags::default());
        let file = FileInfo { hash, name, directory, size: 1, tags }.into();
        Hit { file, collection: None, publisher: None, is_held: false, source_count }
    }

    fn list_changes(results: &mut Results) -> Vec<SearchResult> {
        iter::from_fn(|| results.poll_change()).collect()
    }

    #[test]
    fn every_name_of_a_hash_is_kept_and_the_best_is_first() {
        let mut results = Results::new(Query::parse("Сахаров"));
        for (name, count) in
            [("о Сахарове", 1), ("Сахаров", 2), ("Сахаров ложь", 3), ("Сахаров", 1)]
        {
            results.add_hit(create_hit(0, name, count));
        }
        let [result] = &list_changes(&mut results)[..] else { panic!("expected one result") };
        assert_eq!((result.file.name.as_str(), result.rank), ("Сахаров", Rank::Exact));
        assert_eq!(result.other_names, ["о Сахарове", "Сахаров ложь"]);
        assert_eq!(result.source_count, 3);

        results.add_hit(create_hit(0, "Сахаров ложь", 2));
        assert!(!results.has_changes());
        results.add_hit(Hit {
            publisher: Some("Архив".into()), ..create_hit(0, "о Сахарове", 1)
        });
        let result = results.poll_change().unwrap();
        assert_eq!((result.file.name.as_str(), result.source_count), ("о Сахарове", 3));
        assert_eq!(result.other_names, [""; 0]);
        results.add_hit(create_hit(0, "Сахаров, подделка", 1));
        assert!(!results.has_changes());
    }

    #[test]
    fn own_name_without_its_directory_is_no_other_name() {
        let mut results = Results::new(Query::parse("Сахаров"));
        for directory in ["1975", "", "Архив"] {
            let mut hit = create_hit(0, "Сахаров", 1);
            hit.file =
                FileInfo { directory: directory.into(), ..FileInfo::clone(&hit.file) }.into();
            results.add_hit(hit);
        }
        let [result] = &list_changes(&mut results)[..] else { panic!("expected one result") };
        assert_eq!(result.file.directory, "1975");
        assert_eq!(result.other_names, ["Архив/Сахаров"]);
    }

    /// Returns the paths and the gap count of a list whose hits are pairs of a file and its path.
    fn order_hits(hits: impl Iterator<Item = (usize, String)>) -> (Vec<String>, usize) {
        let mut results = Results::new(Query::parse("mp3"));
        for (number, path) in hits {
            let (directory, name) = path.rsplit_once('/').unwrap();
            let mut hit = create_hit(number, &format!("{name}.mp3"), 1);
            Arc::make_mut(&mut hit.file).directory = directory.to_owned();
            results.add_hit(hit);
        }
        let rows = results.update_order();
        let changes = list_changes(&mut results);
        let get_path = |row: &SearchRow| {
            let result = changes.iter().find(|result| result.file.hash == row.hash).unwrap();
            let path =
                row.alias.as_ref().map(|alias| format!("{}/{}", alias.directory, alias.name));
            path.unwrap_or(format_path(&result.file)) + if row.is_duplicate { " again" } else { "" }
        };
        (rows.iter().map(get_path).collect(), rows.iter().filter(|row| row.gap.is_some()).count())
    }

    type Naming = fn(usize) -> String;

    const NAMINGS: [[Naming; 2]; 4] = [
        [
            |n| format!("Радио/Кругозор/Кругозор {n:03}"),
            |n| format!("Архив/Свобода - Кругозор {n:03}"),
        ],
        [|n| format!("Радио/Беседы {n:03}"), |n| format!("Архив/Беседы - выпуск {n}")],
        [|n| format!("Радио/Панорама {n:03}"), |n| format!("Радио/Panorama_{n}")],
        [
            |n| format!("Радио/Хроника {n}"),
            |n| format!("Хроника/Сезон {}/Хроника {}", (n - 1) / 6 + 1, (n - 1) % 6 + 1),
        ],
    ];

    #[test]
    fn series_has_the_names_of_one_holder_whichever_answers_first() {
        for namings in NAMINGS {
            let list_hits = |number: usize| {
                let first = usize::from(number.is_multiple_of(3));
                [first, 1 - first].map(|holder| (number, namings[holder](number)))
            };
            let (paths, gap_count) = order_hits((1..=12).flat_map(list_hits));
            let expected =
                namings.map(|naming| Vec::from_iter((1..=12).map(|n| naming(n) + ".mp3")));
            assert!(expected.contains(&paths) && gap_count == 0, "{gap_count} gaps in {paths:?}");
        }
    }

    #[test]
    fn one_file_with_both_names_joins_a_series() {
        for namings in &NAMINGS[..3] {
            let hits = (1..=12).map(|number| (number, namings[number % 2](number)));
            let (paths, gap_count) = order_hits(hits.chain([(1, namings[0](1))]));
            let directory = paths[0].rsplit_once('/').unwrap().0;
            let is_joined = paths.iter().all(|path| path.starts_with(directory));
            assert!(is_joined && gap_count == 0, "{gap_count} gaps in {paths:?}");
        }
    }

    #[test]
    fn file_that_two_series_share_is_a_gap_in_neither() {
        for (shared_number, absent_number, expected_count) in [(7, 0, 0), (2, 0, 0), (3, 3, 1)] {
            let series = (1..=4).filter(|&number| number != absent_number);
            let series = series.map(|number| (number, format!("Беседы/Лотман беседы {number}")));
            let anthology = (1..=7).map(|number| {
                let file_number = if number == shared_number { 2 } else { 10 + number };
                (file_number, format!("Избранное/Лотман избранное {number}"))
            });
            let hits = Vec::from_iter(series.chain(anthology));
            assert_eq!(order_hits(hits.iter().cloned()).1, expected_count);
            assert_eq!(order_hits(hits.into_iter().rev()).1, expected_count);
        }
    }

    #[test]
    fn numbered_anthology_takes_no_episode_from_a_shorter_series() {
        let series = (1..=4).map(|number| (number, format!("Беседы/Беседы {number}")));
        let anthology = [11, 12, 2, 14, 15, 16]
            .into_iter()
            .zip(1..)
            .map(|(file, n)| (file, format!("Лучшее/0{n} Беседы {file}")));
        let expected = Vec::from_iter(series.clone().map(|(_, path)| path + ".mp3"));
        for (paths, gap_count) in [
            order_hits(series.clone().chain(anthology.clone())),
            order_hits(anthology.chain(series)),
        ] {
            assert_eq!((&paths[..4], gap_count), (&expected[..], 0));
        }
    }

    #[test]
    fn numbered_anthology_with_other_names_takes_no_episode() {
        let series = (1..=4).map(|number| (number, format!("Беседы/Беседы {number}")));
        let anthology = [11, 12, 2, 14, 15, 16]
            .into_iter()
            .zip(1..)
            .map(|(file, n)| (file, format!("Лучшее/0{n} Запись")));
        let expected = Vec::from_iter(series.clone().map(|(_, path)| path + ".mp3"));
        for (paths, gap_count) in [
            order_hits(series.clone().chain(anthology.clone())),
            order_hits(anthology.chain(series)),
        ] {
            assert_eq!((&paths[..4], gap_count), (&expected[..], 0));
        }
    }

    #[test]
    fn short_anthology_takes_no_episode_from_a_numbered_series() {
        let series = (1..=4).map(|number| (number, format!("Беседы/0{number} Беседа")));
        let anthology = [(11, "Дорога/Track 1".into()), (3, "Дорога/Track 2".into())];
        let expected = Vec::from_iter(series.clone().map(|(_, path)| path + ".mp3"));
        let (paths, gap_count) = order_hits(anthology.into_iter().chain(series));
        assert_eq!((&paths[..4], gap_count), (&expected[..], 0));
    }

    #[test]
    fn file_that_two_series_share_is_listed_in_both() {
        let series = (1..=4).map(|number| (number, format!("А/Кругозор {number}")));
        let anthology = (1..=7).map(|number| (3 + number, format!("Б/Избранное {number}")));
        let (paths, _) = order_hits(series.chain(anthology));
        let episode_count = paths.iter().filter(|path| path.starts_with("А/")).count();
        assert_eq!((episode_count, paths.len()), (4, 11), "{paths:?}");
    }

    #[test]
    fn name_of_a_worse_rank_keeps_its_row_in_its_series() {
        let series = (1..=3).map(|number| (number, format!("Беседы с Лотманом {number}")));
        let hits = Vec::from_iter(series.chain([(2, "Лотман".to_owned())]));
        for hits in [hits.clone(), hits.into_iter().rev().collect()] {
            let mut results = Results::new(Query::parse("Лотман"));
            hits.iter().for_each(|(number, name)| results.add_hit(create_hit(*number, name, 1)));
            let rows = results.update_order();
            let names = rows.iter().map(|row| row.alias.as_ref().map(|alias| alias.name.as_str()));
            assert!(names.eq([None, Some("Беседы с Лотманом 2"), None, None]), "{rows:?}");
            assert_eq!(rows.iter().filter(|row| row.is_in_download_all).count(), 3);
        }
    }

    #[test]
    fn overlapping_ranges_of_two_holders_get_one_directory_and_one_naming() {
        for (last, first, directory, is_same_content) in
            [(80, 41, "Б", false), (70, 51, "Б", false), (70, 51, "А", false), (80, 41, "Б", true)]
        {
            let offset = if is_same_content { 0 } else { 1000 };
            let earlier = (1..=last).map(|n| (n, format!("А/Хроника {n:03}")));
            let later = (first..=119).map(|n| (offset + n, format!("{directory}/Khronika_{n}")));
            let mut expected = Vec::new();
            for number in 1..=119 {
                expected.push(format!("А/Хроника {number:03}.mp3"));
                if !is_same_content && (first..=last).contains(&number) {
                    expected.push(format!("А/Хроника {number:03}.mp3 again"));
                }
            }
            assert_eq!(order_hits(later.chain(earlier)), (expected, 0));
        }
    }

    #[test]
    fn different_labels_of_one_directory_keep_their_names() {
        let names = ["Книга глава 1", "Книга часть 1", "Книга глава 2"];
        let (paths, _) = order_hits(names.iter().map(|name| format!("А/{name}")).enumerate());
        assert_eq!(paths, names.map(|name| format!("А/{name}.mp3")));
    }

    #[test]
    fn hit_without_tags_displaces_no_tags() {
        let tags = Tags { title: "Прага".into(), duration_s: 60, ..Tags::default() };
        for (tagged_name, plain_name) in [("Сахаров", "Сахаров"), ("о Сахарове", "Сахаров")]
        {
            for is_tagged_first in [true, false] {
                let mut hits = [tagged_name, plain_name].map(|name| create_hit(0, name, 1));
                Arc::make_mut(&mut hits[0].file).tags = tags.clone();
                hits.rotate_left(usize::from(!is_tagged_first));
                let mut results = Results::new(Query::parse("Сахаров"));
                hits.into_iter().for_each(|hit| results.add_hit(hit));
                results.update_order();
                assert_eq!(list_changes(&mut results)[0].file.tags, tags);
            }
        }
    }

    #[test]
    fn later_hit_renames_no_single_file() {
        for [first, later] in
            [["Б/Песня", "А/Песня"], ["Б/Песня 1", "А/Песня 1"], ["Б/Песня 1", "Б/Песня 1 ложь"]]
        {
            let (paths, _) = order_hits([(0, first.into()), (0, later.into())].into_iter());
            assert_eq!(paths, [format!("{first}.mp3")]);
        }
    }

    #[test]
    fn file_that_two_seasons_share_does_not_join_them() {
        let list_season = |season: usize| {
            (1..=4).map(move |n| {
                (if n == 1 { 0 } else { 10 * season + n }, format!("Сезон {season}/{n}"))
            })
        };
        let (paths, _) = order_hits(list_season(1).chain(list_season(2)));
        assert_eq!(paths.iter().filter(|path| path.starts_with("Сезон 2")).count(), 4, "{paths:?}");
    }

    #[test]
    fn forged_hits_neither_fill_the_list_nor_grow_a_result() {
        let mut results = Results::new(Query::parse("Сахаров"));
        let cut_name = "слово ".repeat(40) + "…";
        for number in 1..1000 {
            results.add_hit(create_hit(number, &cut_name, 1));
            results.add_hit(create_hit(1000 + number, "unrelated", 1));
            results.add_hit(create_hit(0, &format!("Сахаров {number}"), number as u32));
        }
        results.add_hit(create_hit(5000, "Сахаров", 1));
        let listed = list_changes(&mut results);
        assert_eq!(listed.len(), MAX_UNCONFIRMED_COUNT + 2);
        assert_eq!(listed[1].other_names.len(), MAX_OTHER_NAME_COUNT);
        assert_eq!(listed[1].source_count, MAX_SOURCE_COUNT);
        assert_eq!(listed.last().unwrap().file.name, "Сахаров");
        assert!(results.has_omissions() && !results.is_exhausted());
    }
}
