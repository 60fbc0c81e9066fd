//! One naming for a series that its holders name differently.
//!
//! Each file has the paths that its hits gave it, the current one first. That of whichever holder
//! answered first would divide a series among the holders' namings, with false gaps in each.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use vesna_proto::FileInfo;
use vesna_proto::terms::Ordinal;

use crate::series::{EpisodePath, GroupKey, are_staggered, strip_extension};

/// Returns for each of `files` the index of its path in the group that has the most files.
///
/// Of equal groups, the spelling that most files have now wins. So a later hit renames no single file.
/// A number before an episode's whole name is an anthology's, and takes no part of that series.
pub(super) fn select_names(files: &[Vec<&EpisodePath>]) -> Vec<usize> {
    let mut group_counts: BTreeMap<GroupKey<'_>, usize> = BTreeMap::new();
    let mut prefix_counts: BTreeMap<(&str, &str), usize> = BTreeMap::new();
    let mut shared_counts: BTreeMap<[GroupKey<'_>; 2], usize> = BTreeMap::new();
    for paths in files {
        let keys = BTreeSet::from_iter(paths.iter().map(|path| path.get_group_key()));
        for &key in &keys {
            *group_counts.entry(key).or_default() += 1;
            for &other in keys.iter().filter(|&&other| other != key) {
                *shared_counts.entry([key, other]).or_default() += 1;
            }
        }
        *prefix_counts.entry(paths[0].get_prefix()).or_default() += 1;
    }
    let select_index = |paths: &Vec<&EpisodePath>| {
        let is_candidate = |&index: &usize| index == 0 || !paths[index].get_numbers().is_empty();
        let get_order = |&index: &usize| {
            let (key, prefix) = (paths[index].get_group_key(), paths[index].get_prefix());
            let is_split_series = |other: &&EpisodePath| {
                let other_key = other.get_group_key();
                let shared_count = shared_counts.get(&[key, other_key]);
                !other.get_prefix().1.is_empty()
                    && !other.get_numbers().is_empty()
                    && paths[index].ends_with_name(other)
                    && shared_count.is_some_and(|count| 2 * count <= group_counts[&other_key])
            };
            let splits_series = prefix.1.is_empty() && paths.iter().any(is_split_series);
            (splits_series, Reverse((group_counts[&key], prefix_counts.get(&prefix))), prefix)
        };
        (0..paths.len()).filter(is_candidate).min_by_key(get_order).unwrap_or(0)
    };
    files.iter().map(select_index).collect()
}

/// Returns the path by which each of `files` is grouped.
///
/// Not every holder is asked for every episode. So a file that has the same numbers in two groups
/// brings all files of the second into the group of its current path, unless their numbers mostly
/// collide: two seasons may begin with the same jingle.
pub(super) fn merge_groups<'a>(files: &[Vec<&'a EpisodePath>]) -> Vec<Cow<'a, EpisodePath>> {
    let mut targets: BTreeMap<GroupKey<'_>, &EpisodePath> = BTreeMap::new();
    let mut numbers: BTreeMap<GroupKey<'_>, BTreeSet<&[Ordinal]>> = BTreeMap::new();
    for (current, others) in files.iter().filter_map(|paths| paths.split_first()) {
        let current_numbers = current.get_numbers();
        numbers.entry(current.get_group_key()).or_default().insert(current_numbers);
        for other in others.iter().filter(|other| other.get_numbers() == current_numbers) {
            if !current_numbers.is_empty() && other.get_group_key() != current.get_group_key() {
                targets.entry(other.get_group_key()).or_insert(current);
            }
        }
    }
    targets.retain(|key, target| {
        numbers.get(key).is_some_and(|own_numbers| {
            let target_numbers = &numbers[&target.get_group_key()];
            2 * own_numbers.intersection(target_numbers).count() < own_numbers.len()
                || are_staggered(own_numbers, target_numbers)
        })
    });
    let unite_group = |paths: &Vec<&'a EpisodePath>| match targets.get(&paths[0].get_group_key()) {
        Some(target) => Cow::Owned(paths[0].move_to_group(target)),
        None => Cow::Borrowed(paths[0]),
    };
    files.iter().map(unite_group).collect()
}

/// An episode of one series.
pub(super) struct NamedEpisode<'a> {
    /// As its holder describes it.
    pub(super) file: &'a FileInfo,
    /// The directory under which it is listed.
    pub(super) directory: &'a str,
    pub(super) numbers: &'a [Ordinal],
}

/// A name around the digits of its only number.
#[derive(Clone, Copy)]
struct NumberedName<'a> {
    prefix: &'a str,
    digits: &'a str,
    suffix: &'a str,
}

/// Returns a name for each of `episodes`, so that those of one directory sort by their numbers.
///
/// An episode of another holder gets the text that most episodes have before their numbers.
pub(super) fn unify_names(episodes: &[NamedEpisode<'_>]) -> Vec<String> {
    let mut names = Vec::from_iter(episodes.iter().map(|episode| episode.file.name.clone()));
    let mut namings: BTreeMap<_, Vec<(usize, NumberedName<'_>)>> = BTreeMap::new();
    for (index, episode) in episodes.iter().enumerate() {
        if let Some(name) = NumberedName::parse(episode) {
            namings.entry((&episode.file.directory, name.prefix)).or_default().push((index, name));
        }
    }
    let Some(main) = namings.values().min_by_key(|naming| Reverse(naming.len())) else {
        return names;
    };
    let list_numbers = |naming: &[(usize, NumberedName<'_>)]| {
        BTreeSet::from_iter(naming.iter().map(|&(index, _)| episodes[index].numbers))
    };
    let (main_episode, main_prefix) = (&episodes[main[0].0], main[0].1.prefix);
    let main_numbers = list_numbers(main);
    let padded_digits = main.iter().map(|(_, name)| name.digits).find(|d| d.starts_with('0'));
    let width = padded_digits.map_or(1, str::len);
    for naming in namings.values() {
        let episode = &episodes[naming[0].0];
        // One holder's `Часть 1` and `Глава 1` are different recordings.
        let is_other_holder = episode.file.directory != main_episode.file.directory
            || are_staggered(&list_numbers(naming), &main_numbers);
        if !is_other_holder || episode.directory != main_episode.directory {
            continue;
        }
        for &(index, NumberedName { prefix, digits, suffix }) in naming {
            let number = digits.trim_start_matches('0');
            let words = prefix.trim_end_matches(|last: char| !last.is_alphanumeric());
            names[index] = if main_prefix.is_empty() && !words.is_empty() {
                format!("{number:0>width$} {words}{suffix}")
            } else {
                format!("{main_prefix}{number:0>width$}{suffix}")
            };
        }
    }
    names
}

impl<'a> NumberedName<'a> {
    fn parse(episode: &NamedEpisode<'a>) -> Option<Self> {
        let &[Ordinal::Number(number)] = episode.numbers else { return None };
        let name = &episode.file.name;
        let (prefix, rest) = name.split_at(name.find(|next: char| next.is_ascii_digit())?);
        let (digits, suffix) = rest.split_at(rest.bytes().take_while(u8::is_ascii_digit).count());
        let is_in_extension = prefix.len() > strip_extension(name).len();
        (digits.parse() == Ok(number) && !is_in_extension).then_some(Self {
            prefix,
            digits,
            suffix,
        })
    }
}
