//! Which files are one series, in what order, and which of its numbers are absent.
//!
//! The files of one directory whose names have the same words before their first number are a
//! *group*. Holders arrange their libraries differently, so groups of different directories are
//! merged if their words agree and their first numbers do not collide: two series would both have a 1.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vesna_downloads::Download;
use vesna_proto::Term;
use vesna_proto::terms::{Ordinal, Title, YEARS};

/// Groups are merged only into this many of the largest, which keeps the time linear.
const MAX_TARGET_COUNT: usize = 32;

/// The words of a group that are compared with another's. A stranger chooses how many it has.
const MAX_COMPARED_WORD_COUNT: usize = 8;

/// A series whose lowest number is above this is not assumed to start at 1.
const MAX_FIRST_NUMBER: u64 = 1000;

/// A group that lacks this many of the first numbers of another is a later part of the same series.
const MIN_STAGGER_COUNT: usize = 4;

/// The numbers that a series lacks before one of its episodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// The lowest absent number.
    pub first: u64,
    /// The highest absent number.
    pub last: u64,
}

/// The result of [`find_next_episode`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NextEpisode {
    /// The episode, which may be unfinished.
    pub download: Download,
    /// The numbers between the two episodes that have no download.
    pub gap: Option<Gap>,
}

/// The parsed path of a file.
#[derive(Clone)]
pub(crate) struct EpisodePath {
    directory: Arc<str>,
    directory_titles: Arc<[Title]>,
    name: Box<str>,
    title: Title,
}

/// A directory, and the words before the first number of a name.
pub(crate) type GroupKey<'a> = (&'a str, &'a [Term]);

/// The index of a file in the list that was grouped, and the gap before the file.
pub(crate) type Episode = (usize, Option<Gap>);

struct Group<'a> {
    indexes: Vec<usize>,
    numbers: BTreeSet<&'a [Ordinal]>,
    /// The words before the first number of each name.
    leading_words: &'a [Term],
    /// The words that all names have, and those of the innermost directory that has any.
    near_words: Vec<Term>,
    /// `near_words`, and the words of the outer directories.
    words: Vec<Term>,
    directory: &'a str,
    directory_titles: &'a [Title],
}

/// The conditions for merging two groups, the safest first.
#[derive(Clone, Copy, PartialEq, Eq)]
enum MergeRule {
    /// No number collides, and the directories have the same numbers, such as a season's.
    SameSeason,
    NoCollision,
    /// Two holders may have different encodings of some episodes.
    FewCollisions,
    /// Two holders have overlapping ranges of one season, in different encodings or with other tags.
    Staggered,
}

impl EpisodePath {
    pub(crate) fn parse(directory: &str, name: &str) -> Self {
        Self::parse_after(None, directory, name)
    }

    /// Like [`Self::parse`], but shares the memory of the directory with `previous` if that has it too.
    pub(crate) fn parse_after(previous: Option<&Self>, directory: &str, name: &str) -> Self {
        let (directory, directory_titles) = match previous {
            Some(other) if *other.directory == *directory => {
                (other.directory.clone(), other.directory_titles.clone())
            }
            _ => (directory.into(), directory.split('/').map(Title::parse).collect()),
        };
        let title = Title::parse(strip_extension(name));
        Self { directory, directory_titles, name: name.into(), title }
    }

    /// Compares the paths as text, with numbers in the order of their values.
    pub(crate) fn compare(&self, other: &Self) -> std::cmp::Ordering {
        natord::compare_ignore_case(&self.directory, &other.directory)
            .then_with(|| natord::compare_ignore_case(&self.name, &other.name))
    }

    /// Returns the value that the files of one group have in common.
    pub(crate) fn get_group_key(&self) -> GroupKey<'_> {
        (&self.directory, self.get_leading_words())
    }

    /// Returns the directory, and the text of the name before its first digit.
    pub(crate) fn get_prefix(&self) -> (&str, &str) {
        let end = self.name.find(|character: char| character.is_ascii_digit());
        (&self.directory, &self.name[..end.unwrap_or(self.name.len())])
    }

    /// Returns whether the names differ in their extensions at most.
    pub(crate) fn has_same_stem(&self, other: &Self) -> bool {
        strip_extension(&self.name) == strip_extension(&other.name)
    }

    pub(crate) fn ends_with_name(&self, other: &Self) -> bool {
        self.name.ends_with(&*other.name)
    }

    pub(crate) fn get_numbers(&self) -> &[Ordinal] {
        &self.title.numbers
    }

    /// Returns a path in the group of `other`, with the name and the numbers of this one.
    pub(crate) fn move_to_group(&self, other: &Self) -> Self {
        let mut path = Self { name: self.name.clone(), ..other.clone() };
        path.title.numbers.clone_from(&self.title.numbers);
        path
    }

    fn get_leading_words(&self) -> &[Term] {
        match &self.title.words[..self.title.leading_word_count] {
            // Nothing connects `01 Песня` and `07 Интервью` outside of a directory.
            [] if self.directory.is_empty() => &self.title.words,
            words => words,
        }
    }
}

/// Returns the download that follows `current` in its collection, its series or its directory.
pub fn find_next_episode(current: &Download, downloads: &[Download]) -> Option<NextEpisode> {
    let to_result = |download: &Download, gap| NextEpisode { download: download.clone(), gap };
    let downloads = downloads.iter().filter(|download| !download.is_retracted);
    if let Some(membership) = current.member_of {
        let later_members = downloads.filter_map(|download| {
            let other = download.member_of?;
            (other.id == membership.id && other.index > membership.index)
                .then_some((other.index, download))
        });
        let (index, next) = later_members.min_by_key(|&(index, _)| index)?;
        let gap = find_member_gap([current, next].map(parse_path), [membership.index, index]);
        return Some(to_result(next, gap));
    }
    let mut hashes = HashSet::new();
    let files = [current].into_iter().chain(downloads);
    let files = Vec::from_iter(files.filter(|file| hashes.insert(file.hash)));
    let paths = Vec::from_iter(files.iter().copied().map(parse_path));
    let all_series = group_series(&Vec::from_iter(&paths));
    let is_other_episode = |index: usize| !paths[index].has_same_stem(&paths[0]);
    let in_series = all_series.iter().find_map(|series| {
        let later_episodes = series.iter().skip_while(|&&(index, _)| index != 0);
        later_episodes.copied().find(|&(index, _)| is_other_episode(index))
    });
    let (index, gap) = in_series.or_else(|| {
        let later_siblings = paths.iter().enumerate().filter(|&(index, path)| {
            is_other_episode(index)
                && !path.directory.is_empty()
                && *path.directory == *current.directory
                && path.compare(&paths[0]).is_gt()
        });
        Some((later_siblings.min_by(|left, right| left.1.compare(right.1))?.0, None))
    })?;
    Some(to_result(files[index], gap))
}

pub(crate) fn strip_extension(name: &str) -> &str {
    name.rsplit_once('.').map_or(name, |(stem, _)| stem)
}

/// Returns whether one of two groups with these episode numbers starts well after the other.
pub(crate) fn are_staggered(left: &BTreeSet<&[Ordinal]>, right: &BTreeSet<&[Ordinal]>) -> bool {
    let starts_later = |earlier: &BTreeSet<&[Ordinal]>, later: &BTreeSet<&[Ordinal]>| {
        let boundary = earlier.iter().nth(MIN_STAGGER_COUNT - 1);
        boundary.is_some() && boundary < later.first()
    };
    starts_later(left, right) || starts_later(right, left)
}

fn parse_path(download: &Download) -> EpisodePath {
    EpisodePath::parse(&download.directory, download.name.as_deref().unwrap_or_default())
}

/// Returns the gap between the members of a collection at `indexes`: in the numbers of their names,
/// or else in their positions.
fn find_member_gap(paths: [EpisodePath; 2], indexes: [usize; 2]) -> Option<Gap> {
    let positions = indexes.map(|index| index as u64 + 1);
    let counters = find_counters(&paths.each_ref().map(|path| &path.title.numbers[..]));
    let [before, after] = counters.and_then(|numbers| numbers.try_into().ok()).unwrap_or(positions);
    let has_gap = positions[1] - positions[0] > 1 && after - before > 1;
    has_gap.then(|| Gap { first: before + 1, last: after - 1 })
}

/// Divides `paths` into series, each in the order of its numbers. A file without one is alone.
pub(crate) fn group_series(paths: &[&EpisodePath]) -> Vec<Vec<Episode>> {
    let mut all_series = Vec::new();
    let mut indexes_by_key: BTreeMap<_, Vec<usize>> = BTreeMap::new();
    for (index, path) in paths.iter().enumerate() {
        if path.title.numbers.is_empty() {
            all_series.push(vec![(index, None)]);
        } else {
            indexes_by_key.entry(path.get_group_key()).or_default().push(index);
        }
    }
    let mut groups: Vec<_> =
        indexes_by_key.into_values().map(|indexes| Group::new(paths, indexes)).collect();
    for rule in [
        MergeRule::SameSeason,
        MergeRule::NoCollision,
        MergeRule::FewCollisions,
        MergeRule::Staggered,
    ] {
        groups = merge_groups(groups, rule);
    }
    all_series.extend(groups.into_iter().map(|group| list_episodes(paths, group.indexes)));
    all_series
}

fn merge_groups(mut groups: Vec<Group<'_>>, rule: MergeRule) -> Vec<Group<'_>> {
    groups.sort_by_key(|group| Reverse(group.indexes.len()));
    let mut merged: Vec<Group<'_>> = Vec::new();
    for group in groups {
        match merged.iter_mut().take(MAX_TARGET_COUNT).find(|target| target.accepts(&group, rule)) {
            Some(target) => {
                target.indexes.extend(group.indexes);
                target.numbers.extend(group.numbers);
            }
            None => merged.push(group),
        }
    }
    merged
}

impl<'a> Group<'a> {
    fn new(paths: &[&'a EpisodePath], indexes: Vec<usize>) -> Self {
        let first = paths[indexes[0]];
        let titles = || indexes.iter().map(|&index| &paths[index].title);
        let is_in_all = |word: &&Term| titles().all(|title| title.words.contains(word));
        let directory = first.directory_titles.iter().rfind(|title| !title.words.is_empty());
        let directory_words = directory.into_iter().flat_map(|title| &title.words);
        let near_words = first.title.words.iter().filter(is_in_all).chain(directory_words);
        let near_words = Vec::from_iter(near_words.take(MAX_COMPARED_WORD_COUNT).copied());
        let outer_words = first.directory_titles.iter().rev().flat_map(|title| &title.words);
        let outer_words = outer_words.take(2 * MAX_COMPARED_WORD_COUNT);
        Self {
            numbers: titles().map(|title| &title.numbers[..]).collect(),
            leading_words: first.get_leading_words(),
            words: near_words.iter().chain(outer_words).copied().collect(),
            near_words,
            directory: &first.directory,
            directory_titles: &first.directory_titles,
            indexes,
        }
    }

    /// Returns whether `other`, which is no larger, is a part of the same series.
    fn accepts(&self, other: &Self, rule: MergeRule) -> bool {
        let has_same_words = match (self.leading_words, other.leading_words) {
            ([], []) => self.has_any_word_of(other) || other.has_any_word_of(self),
            ([], words) => words.iter().all(|word| self.words.contains(word)),
            (words, []) => words.iter().all(|word| other.words.contains(word)),
            (words, other_words) => {
                words == other_words
                    || (rule == MergeRule::NoCollision
                        && (words.ends_with(other_words) || other_words.ends_with(words))
                        && self.is_interleaved_with(other))
            }
        };
        let mut collisions = other.numbers.iter().filter(|numbers| self.numbers.contains(*numbers));
        has_same_words
            && match rule {
                MergeRule::SameSeason => {
                    self.iter_directory_numbers().eq(other.iter_directory_numbers())
                        && collisions.next().is_none()
                }
                MergeRule::NoCollision => collisions.next().is_none(),
                MergeRule::FewCollisions => 2 * collisions.count() < other.numbers.len(),
                MergeRule::Staggered => {
                    self.iter_directory_numbers().eq(other.iter_directory_numbers())
                        && are_staggered(&self.numbers, &other.numbers)
                }
            }
    }

    /// Returns whether both groups are in one directory, and each has a number above one of the other.
    fn is_interleaved_with(&self, other: &Self) -> bool {
        let starts_below = |left: &Self, right: &Self| left.numbers.first() < right.numbers.last();
        self.directory == other.directory && starts_below(self, other) && starts_below(other, self)
    }

    fn has_any_word_of(&self, other: &Self) -> bool {
        other.near_words.iter().any(|word| self.words.contains(word))
    }

    fn iter_directory_numbers(&self) -> impl Iterator<Item = &Ordinal> {
        self.directory_titles.iter().flat_map(|title| &title.numbers)
    }
}

/// Orders the files at `indexes` as one series.
pub(crate) fn list_episodes(paths: &[&EpisodePath], mut indexes: Vec<usize>) -> Vec<Episode> {
    let get_numbers = |index: usize| &paths[index].title.numbers[..];
    indexes.sort_by(|&left, &right| {
        get_numbers(left).cmp(get_numbers(right)).then_with(|| paths[left].compare(paths[right]))
    });
    let rows = Vec::from_iter(indexes.iter().map(|&index| get_numbers(index)));
    let Some(counters) = find_counters(&rows) else {
        return indexes.into_iter().map(|index| (index, None)).collect();
    };
    let mut expected = if counters[0] <= MAX_FIRST_NUMBER { 1 } else { counters[0] };
    let find_gap = |counter: u64| {
        let first = std::mem::replace(&mut expected, counter.saturating_add(1));
        (counter > first).then(|| Gap { first, last: counter - 1 })
    };
    indexes.into_iter().zip(counters.into_iter().map(find_gap)).collect()
}

/// Returns the column of the sorted `rows` that counts the episodes: the first that mostly rises,
/// unless its numbers may all be years.
fn find_counters(rows: &[&[Ordinal]]) -> Option<Vec<u64>> {
    let get_number = |ordinal: &Ordinal| match *ordinal {
        Ordinal::Number(number) => Some(number),
        Ordinal::Date(..) => None,
    };
    let step_count = rows.array_windows().filter(|[left, right]| left != right).count();
    let mut numbers = Vec::from_iter(rows.iter().map(|row| row.iter().filter_map(get_number)));
    let mut columns =
        std::iter::from_fn(|| numbers.iter_mut().map(Iterator::next).collect::<Option<Vec<_>>>());
    columns.find(|column| {
        2 * column.array_windows().filter(|[left, right]| left < right).count() > step_count
            && !column
                .iter()
                .all(|&number| u32::try_from(number).is_ok_and(|year| YEARS.contains(&year)))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Asserts that the paths in `expected`, where `[2-3]` is a gap, are grouped as they are there.
    #[track_caller]
    fn assert_series(expected: &[&str]) {
        let items = expected.iter().flat_map(|series| series.split(", "));
        let mut texts = Vec::from_iter(items.filter(|item| !item.starts_with('[')));
        texts.reverse();
        let parse_path = |text: &&str| {
            let (directory, name) = text.rsplit_once('/').unwrap_or(("", text));
            EpisodePath::parse(directory, &format!("{name}.mp3"))
        };
        let paths = Vec::from_iter(texts.iter().map(parse_path));
        let format_episode = |&(index, gap): &Episode| match gap {
            Some(Gap { first, last }) => format!("[{first}-{last}], {}", texts[index]),
            None => texts[index].to_owned(),
        };
        let actual = group_series(&Vec::from_iter(&paths));
        let actual = actual.iter().map(|series| Vec::from_iter(series.iter().map(format_episode)));
        assert_eq!(
            BTreeSet::from_iter(actual.map(|series| series.join(", "))),
            BTreeSet::from_iter(expected.iter().map(ToString::to_string))
        );
    }

    #[test]
    fn series_in_several_directories_and_notations_is_one() {
        for series in [
            "Радио/Хроника 1, Архив/Хроника 2, [3-4], Радио/Хроника 5, [6-9], Архив/Хроника 10",
            "Диск 2/Хроника - выпуск 1, Диск 1/Khronika_002, Хроника ч. III, Хроника/04",
            "Автор - Хроника/01, Хроника (1987)/02, Автор - Хроника/03, Хроника/mp3/04",
            "Б/Мастер и Маргарита 1, А/Master i Margarita 02, Б/Мастер и Маргарита 3",
            "Б/Беседы со Львом о войне 1, А/Besedy so Lvom o voine 2, В/Беседы со Львом о войне 3",
            "[1-2], Б/003 Хроника, А/004 Хроника, Б/005 Хроника",
            "Б/Хроника 1 Прага, А/Хроника 2 Москва, [3-3], Б/Хроника 4 Горький",
            "Б/Эфир 31.12.1986, А/Эфир 1987-01-09, Б/Эфир 2 февраля 1987",
        ] {
            assert_series(&[series]);
        }
    }

    #[test]
    fn different_series_stay_apart() {
        assert_series(&[
            "Архив/Хроника 1, Архив/Хроника 2",
            "[1-2], Архив/Новости 3, Архив/Новости 4",
        ]);
        assert_series(&["Иванов/Интервью 1, Иванов/Интервью 2", "Петров/Интервью 1"]);
        assert_series(&["Архив/Хроника/01, Архив/Хроника/02", "Архив/Новости/03"]);
        assert_series(&["01 Песня", "07 Интервью", "А/Песня", "А/Интервью"]);
        assert_series(&[
            "А/Хроника/Сезон 1/01, Б/Хроника/Сезон 1/02",
            "Б/Хроника/Сезон 2/01, А/Хроника/Сезон 2/02",
        ]);
    }

    #[test]
    fn interleaved_names_of_one_directory_that_differ_by_a_prefix_are_one_series() {
        assert_series(&[
            "А/Кругозор 1, А/Свобода - Кругозор 2, А/Кругозор 3, А/Свобода - Кругозор 4",
        ]);
        assert_series(&["А/Интервью 1, А/Интервью 2", "А/Сахаров - интервью 3"]);
    }

    #[test]
    fn series_of_one_name_with_disjoint_numbers_are_merged() {
        assert_series(&["Иванов/Интервью 1, Петров/Интервью 2"]);
    }

    #[test]
    fn overlapping_ranges_are_one_series_unless_their_seasons_differ() {
        let count_series =
            |directories: [&str; 2], later_numbers: std::ops::RangeInclusive<u32>| {
                let files = (1..=80).map(|number| (directories[0], number));
                let files = files.chain(later_numbers.map(|number| (directories[1], number)));
                let paths = files.map(|(directory, n)| {
                    EpisodePath::parse(directory, &format!("Хроника {n}.mp3"))
                });
                group_series(&Vec::from_iter(&Vec::from_iter(paths))).len()
            };
        assert_eq!(count_series(["А", "Б"], 41..=120), 1);
        assert_eq!(count_series(["А", "Б"], 41..=60), 1);
        assert_eq!(count_series(["А", "Б"], 2..=80), 2);
        assert_eq!(count_series(["Сезон 1", "Сезон 2"], 41..=120), 2);
    }

    #[test]
    fn skipped_members_of_a_collection_are_a_gap() {
        for (names, indexes, expected) in [
            (["Глава 11", "Глава 13"], [0, 2], Some((12, 12))),
            (["Прага", "Москва"], [0, 3], Some((2, 3))),
            (["Глава 1", "Глава 2"], [0, 2], None),
            (["Прага", "Москва"], [0, 1], None),
        ] {
            let paths = names.map(|name| EpisodePath::parse("", &format!("{name}.mp3")));
            assert_eq!(find_member_gap(paths, indexes).map(|gap| (gap.first, gap.last)), expected);
        }
    }

    #[test]
    fn only_the_number_that_counts_episodes_has_gaps() {
        for series in [
            "Концерт 1974, Концерт 1979",
            "Хроника S01E01, Хроника S01E02, [3-3], Хроника S01E04, Хроника S02E01",
            "Эфир 1987-01-09 №1, [2-2], Эфир 1987-01-23 №3",
            "Эфир 1987-01-09 18-00, Эфир 1987-01-10 21-00, Эфир 1987-01-11 18-00",
            "Запись 58213, Запись 58214",
        ] {
            assert_series(&[series]);
        }
    }
}
