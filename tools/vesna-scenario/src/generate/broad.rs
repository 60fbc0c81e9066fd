//! The number of results that a broad search should find.

use rayon::prelude::*;

use crate::{Action, File, Reachability, Scenario, Search};

/// The `group` of the searches that match too many files to list.
pub(super) const BROAD_GROUP: &str = "broad";

/// The number of files that a broad search should find: a page of results.
pub(super) const BROAD_RESULT_COUNT: usize = 20;

/// Makes each broad search expect a page of results, or all that it can reach if those are fewer.
pub(super) fn set_expected_counts(scenario: &mut Scenario, reachability: &Reachability) {
    let Scenario { actions, files, .. } = scenario;
    actions.par_iter_mut().for_each(|action| {
        if let Action::Search(search) = action
            && search.group.as_deref() == Some(BROAD_GROUP)
        {
            search.expect_count = Some(count_results(search, files, reachability));
        }
    });
}

fn count_results(search: &Search, files: &[File], reachability: &Reachability) -> usize {
    let words: Vec<&str> = search.query.split(' ').collect();
    (files.iter())
        .filter(|file| words.iter().all(|word| has_word(&file.name, word)))
        .filter(|file| !file.holders.contains(&search.node))
        .filter(|file| reachability.has_holder(search.node, file))
        .take(BROAD_RESULT_COUNT)
        .count()
}

/// Compares whole words in their exact spelling, which every version of the node matches.
fn has_word(name: &str, word: &str) -> bool {
    name.contains(word) && name.split(|c: char| !c.is_alphanumeric()).any(|part| part == word)
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeSet, HashSet};

    use crate::generate::Peak;
    use crate::generate::benchmark::tests::build_benchmark;

    #[test]
    fn broad_queries_have_every_breadth_and_expect_only_existing_files() {
        let peak = Peak { duration_s: 60.0, ..Peak::default() };
        let scenario = build_benchmark(peak).generate();
        let names: Vec<HashSet<&str>> = (scenario.files.iter())
            .map(|file| file.name.split([' ', '_', '-', ',', '.', '(', ')']).collect())
            .collect();
        let (mut queries, mut magnitudes) = (HashSet::new(), BTreeSet::new());
        for search in scenario.searches().filter(|search| search.group.is_some()) {
            let is_match =
                |name: &&HashSet<&str>| search.query.split(' ').all(|word| name.contains(word));
            let match_count = names.iter().filter(is_match).count();
            let expected_count = search.expect_count.unwrap();
            assert!(expected_count <= match_count.min(20), "{}", search.query);
            assert!(match_count < 100 || expected_count == 20, "{}", search.query);
            queries.insert(&search.query);
            magnitudes.insert(match_count.max(1).ilog(4));
        }
        assert!(queries.len() > 200);
        // Each power of 4 occurs, from 1 to 1,024 of the 15,000 files.
        assert!((0..=5).all(|magnitude| magnitudes.contains(&magnitude)), "{magnitudes:?}");
    }
}
