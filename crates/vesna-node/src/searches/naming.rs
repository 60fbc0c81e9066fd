//! One naming for a series that its holders name differently.
//!
//! Each file has the paths that its hits gave it, the current one first. That of whichever holder
//! answered first would divide a series among the holders' namings, with false gaps in each.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use vesna_proto::terms::Ordinal;

use crate::series::{EpisodePath, GroupKey};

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
pub(super) fn unite_groups<'a>(files: &[Vec<&'a EpisodePath>]) -> Vec<Cow<'a, EpisodePath>> {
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
            let collisions = own_numbers.intersection(&numbers[&target.get_group_key()]);
            2 * collisions.count() < own_numbers.len()
        })
    });
    let unite_group = |paths: &Vec<&'a EpisodePath>| match targets.get(&paths[0].get_group_key()) {
        Some(target) => Cow::Owned(paths[0].move_to_group(target)),
        None => Cow::Borrowed(paths[0]),
    };
    files.iter().map(unite_group).collect()
}
