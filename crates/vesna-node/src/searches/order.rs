//! The order of a search's results.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use vesna_proto::terms::Rank;

use super::{SearchResult, SearchRow};
use crate::series::{Episode, EpisodePath, GroupKey, group_series, narrow_gaps};

/// Returns a row for each of `results` in order, with the directory under which it is listed.
///
/// Known publishers come first, then better matches. A series has the position of its best episode.
/// `alternatives` has the paths under which other holders offer the results.
pub(super) fn order_results(
    results: &[(&SearchResult, &EpisodePath)],
    alternatives: &[(&SearchResult, &EpisodePath)],
) -> Vec<(SearchRow, String)> {
    let is_file =
        |result: &SearchResult| result.collection.is_none() && result.rank != Rank::Unconfirmed;
    let (mut results, others): (Vec<_>, Vec<_>) =
        results.iter().copied().partition(|(result, _)| is_file(result));
    let file_count = results.len();
    let paths = Vec::from_iter(results.iter().map(|&(_, path)| path));
    let mut all_series = group_series(&paths);
    let mut alternatives_by_key: BTreeMap<GroupKey<'_>, Vec<_>> = BTreeMap::new();
    for &(result, path) in alternatives {
        if is_file(result) && !path.get_numbers().is_empty() {
            alternatives_by_key.entry(path.get_group_key()).or_default().push((result, path));
        }
    }
    // A file is listed once, although it may be an episode of a series and of an anthology.
    for series in all_series.iter_mut().filter(|series| series.iter().any(|(_, gap)| gap.is_some()))
    {
        let hashes =
            BTreeSet::from_iter(series.iter().map(|&(index, _)| results[index].0.file.hash));
        let keys =
            BTreeSet::from_iter(series.iter().map(|&(index, _)| paths[index].get_group_key()));
        let others = keys.iter().filter_map(|key| alternatives_by_key.get(key)).flatten();
        let others = others.filter(|(result, _)| !hashes.contains(&result.file.hash));
        narrow_gaps(series, &paths, &Vec::from_iter(others.map(|&(_, path)| path)));
    }
    results.extend(others);
    all_series.extend((file_count..results.len()).map(|index| vec![(index, None)]));

    all_series.sort_by(|left, right| results[left[0].0].1.compare(results[right[0].0].1));
    all_series.sort_by_cached_key(|series| {
        let episodes = series.iter().map(|&(index, _)| results[index].0);
        episodes.map(|result| (result.publisher.is_none(), result.rank, is_file(result))).min()
    });
    let list_rows = |series: &Vec<Episode>| {
        let episodes = Vec::from_iter(series.iter().map(|&(index, _)| results[index].0));
        let directories = unify_directories(&episodes);
        let to_row = |(result, &(_, gap)): (&SearchResult, &Episode)| {
            // Collections repeat the files beside them, and anyone can list anything in one.
            let is_in_download_all =
                is_file(result) || (file_count == 0 && result.rank != Rank::Unconfirmed);
            let row = SearchRow { hash: result.file.hash, gap, is_in_download_all };
            (row, directories[result.file.directory.as_str()].to_owned())
        };
        Vec::from_iter(episodes.iter().copied().zip(series).map(to_row))
    };
    all_series.iter().flat_map(list_rows).collect()
}

/// Maps each directory of a series to the most frequent of those that episodes connect it with.
///
/// A result has the directory of whichever holder answered first, which would divide the series.
fn unify_directories<'a>(episodes: &[&'a SearchResult]) -> BTreeMap<&'a str, &'a str> {
    let mut graph: BTreeMap<&str, (usize, BTreeSet<&str>)> = BTreeMap::new();
    for SearchResult { file, other_names, .. } in episodes {
        let paths = other_names.iter().map(|path| path.rsplit_once('/').unwrap_or_default().0);
        for directory in paths.chain([file.directory.as_str()]) {
            let (episode_count, neighbours) = graph.entry(directory).or_default();
            *episode_count += 1;
            neighbours.insert(&file.directory);
            graph.entry(&file.directory).or_default().1.insert(directory);
        }
    }
    let mut roots = Vec::from_iter(graph.keys().copied());
    let current_directories =
        BTreeSet::from_iter(episodes.iter().map(|result| &*result.file.directory));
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
