//! The order of a search's results.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use vesna_proto::FileInfo;
use vesna_proto::terms::Rank;

use super::naming::{NamedEpisode, unify_names};
use super::{SearchAlias, SearchResult, SearchRow};
use crate::series::{Episode, EpisodePath, group_series, list_episodes, strip_extension};

/// A result under one of the paths that hits gave it.
#[derive(Clone, Copy)]
pub(super) struct Listing<'a> {
    pub(super) result: &'a SearchResult,
    pub(super) file: &'a FileInfo,
    pub(super) path: &'a EpisodePath,
}

/// A row, with the path under which its series lists the result.
pub(super) struct Placement {
    pub(super) row: SearchRow,
    pub(super) directory: String,
    pub(super) name: String,
}

/// Returns the rows of `results` in order, and those of the `alternatives` that other series lack.
///
/// Known publishers come first, then better matches. A series has the position of its best episode.
pub(super) fn order_results(
    results: &[Listing<'_>],
    alternatives: &[Listing<'_>],
) -> Vec<Placement> {
    let (mut listings, others): (Vec<_>, Vec<_>) =
        results.iter().copied().partition(|listing| is_file(listing.result));
    let file_count = listings.len();
    let mut all_series = group_series(&Vec::from_iter(listings.iter().map(|listing| listing.path)));
    add_aliases(&mut listings, &mut all_series, alternatives);
    let alias_indexes = file_count..listings.len();
    listings.extend(others);
    all_series.extend((alias_indexes.end..listings.len()).map(|index| vec![(index, None)]));

    all_series.sort_by(|left, right| listings[left[0].0].path.compare(listings[right[0].0].path));
    all_series.sort_by_cached_key(|series| {
        let episodes = series.iter().map(|&(index, _)| listings[index].result);
        episodes.map(|result| (result.publisher.is_none(), result.rank, is_file(result))).min()
    });
    let mut placements: Vec<Placement> = Vec::with_capacity(listings.len());
    for series in &all_series {
        let episodes = Vec::from_iter(series.iter().map(|&(index, _)| listings[index]));
        let is_alias = |position: usize| alias_indexes.contains(&series[position].0);
        let directories = unify_directories(&episodes, is_alias);
        let named_episodes = Vec::from_iter(episodes.iter().map(|episode| NamedEpisode {
            file: episode.file,
            directory: directories[episode.file.directory.as_str()],
            numbers: episode.path.get_numbers(),
        }));
        let names = unify_names(&named_episodes);
        for (position, name) in names.iter().enumerate() {
            let result = episodes[position].result;
            let is_duplicate = position.checked_sub(1).is_some_and(|previous| {
                are_counterparts(&episodes[previous], &episodes[position])
                    || strip_extension(&names[previous]) == strip_extension(name)
            });
            let directory = named_episodes[position].directory.to_owned();
            let alias = is_alias(position)
                .then(|| SearchAlias { directory: directory.clone(), name: name.clone() });
            // Collections repeat the files beside them, and anyone can list anything in one.
            let is_in_download_all = alias.is_none()
                && (is_file(result) || (file_count == 0 && result.rank != Rank::Unconfirmed));
            let (hash, gap) = (result.file.hash, series[position].1);
            let row = SearchRow { hash, gap, is_in_download_all, is_duplicate, alias };
            placements.push(Placement { row, directory, name: name.clone() });
        }
    }
    placements
}

fn is_file(result: &SearchResult) -> bool {
    result.collection.is_none() && result.rank != Rank::Unconfirmed
}

/// Returns whether two episodes of one series have the same number in different directories.
fn are_counterparts(left: &Listing<'_>, right: &Listing<'_>) -> bool {
    left.path.get_numbers() == right.path.get_numbers()
        && left.file.directory != right.file.directory
}

/// Appends to `listings`, and adds to their series, the `alternatives` whose number a series lacks.
fn add_aliases<'a>(
    listings: &mut Vec<Listing<'a>>,
    all_series: &mut [Vec<Episode>],
    alternatives: &[Listing<'a>],
) {
    let mut series_by_key = BTreeMap::new();
    let mut members = BTreeSet::new();
    let mut numbers = BTreeSet::new();
    for (series_index, series) in all_series.iter().enumerate() {
        for Listing { file, path, .. } in series.iter().map(|&(index, _)| listings[index]) {
            if !path.get_numbers().is_empty() {
                series_by_key.insert(path.get_group_key(), series_index);
                members.insert((series_index, file.hash));
                numbers.insert((series_index, path.get_numbers()));
            }
        }
    }
    let mut changed_indexes = BTreeSet::new();
    for &listing @ Listing { result, file, path } in alternatives {
        if let Some(&series_index) = series_by_key.get(&path.get_group_key())
            && is_file(result)
            && !path.get_numbers().is_empty()
            && !numbers.contains(&(series_index, path.get_numbers()))
            && members.insert((series_index, file.hash))
        {
            all_series[series_index].push((listings.len(), None));
            listings.push(listing);
            changed_indexes.insert(series_index);
        }
    }
    let paths = Vec::from_iter(listings.iter().map(|listing| listing.path));
    for series_index in changed_indexes {
        let series = &mut all_series[series_index];
        *series = list_episodes(&paths, series.iter().map(|&(index, _)| index).collect());
    }
}

/// Maps each directory of a series to the most frequent of those that it is connected with: by a file
/// that is in both, or by an episode number that both have.
///
/// A result has the directory of whichever holder answered first, which would divide the series.
fn unify_directories<'a>(
    episodes: &[Listing<'a>],
    is_alias: impl Fn(usize) -> bool,
) -> BTreeMap<&'a str, &'a str> {
    let mut graph: BTreeMap<&str, (usize, BTreeSet<&str>)> = BTreeMap::new();
    for (position, episode @ Listing { result, file, .. }) in episodes.iter().enumerate() {
        let other_names = result.other_names.iter().filter(|_| !is_alias(position));
        let paths = other_names.map(|path| path.rsplit_once('/').unwrap_or_default().0);
        for directory in paths.chain([file.directory.as_str()]) {
            let (episode_count, neighbours) = graph.entry(directory).or_default();
            *episode_count += 1;
            neighbours.insert(&file.directory);
            graph.entry(&file.directory).or_default().1.insert(directory);
        }
        if let Some(previous) = episodes[..position].last()
            && are_counterparts(previous, episode)
        {
            graph.entry(&file.directory).or_default().1.insert(&previous.file.directory);
            graph.entry(&previous.file.directory).or_default().1.insert(&file.directory);
        }
    }
    let mut roots = Vec::from_iter(graph.keys().copied());
    let current_directories =
        BTreeSet::from_iter(episodes.iter().map(|episode| &*episode.file.directory));
    roots.sort_by_key(|directory| {
        (
            Reverse(graph[directory].0),
            directory.is_empty(),
            !current_directories.contains(directory),
        )
    });
    let mut unified = BTreeMap::new();
    for root in roots {
        let mut pending = vec![root];
        while let Some(directory) = pending.pop() {
            unified.entry(directory).or_insert_with(|| {
                pending.extend(&graph[directory].1);
                root
            });
        }
    }
    unified
}
