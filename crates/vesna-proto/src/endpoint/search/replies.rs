//! What a holder answers a query with: one reply for each match, but one for all the matches of a
//! directory that has many.
//!
//! Such a reply names their list. It links only files that their visible directory already links.

use std::collections::{BTreeMap, BTreeSet};

use rand::RngExt;

use crate::endpoint::Context;
use crate::rate::TokenBucket;
use crate::wire::hit::Description;
use crate::wire::list::{List, MAX_DECOMPRESSED_LEN, MAX_FILE_COUNT};
use crate::wire::page::MAX_LISTED_COUNT;
use crate::{ContentHash, FileInfo, GroupId, GroupKind, GroupMatches, Matches, Term};

/// The most replies that a holder sends for a sample. If it has more, it sends one.
pub(super) const MAX_SAMPLE_LEN: usize = 8;

/// The matches in a directory from which their list takes fewer bytes than their hits.
const MIN_LIST_LEN: usize = 5;

/// The most lists of one answer. Each costs a pass over its directory.
const MAX_LIST_COUNT: usize = 64;

/// The matches that are listed per second, about 5% of a core, and in a burst.
const LISTED_FILE_RATE: f64 = 15_000.0;

/// The entries of an index that take as long to examine as one match takes to list.
const VISITED_COUNT_PER_FILE: f64 = 6.0;

/// The matches as which a lookup without any is charged. Requests could otherwise repeat it for free.
const EMPTY_LOOKUP_CHARGE: usize = 50;

/// The most matches that a page is drawn from, and as many while that budget is spent.
const MAX_PAGE_MATCH_COUNT: usize = MAX_LISTED_COUNT + 600;
const MIN_PAGE_MATCH_COUNT: usize = 64;

/// The content of one hit.
#[derive(Clone)]
pub(super) struct Reply {
    pub(super) description: Description,
    /// What its ticket opens.
    pub(super) group: GroupId,
}

#[derive(Default)]
pub(super) struct Replies {
    pub(super) replies: Vec<Reply>,
    /// Whether there are matches that none of them covers.
    pub(super) is_truncated: bool,
}

/// Finds replies within a budget for the files that it lists.
pub(super) struct ReplyFinder(TokenBucket);

impl Reply {
    pub(super) fn from_file(context: &mut Context<'_>, file: FileInfo) -> Self {
        Self { group: context.find_group(&file), description: Description::Inline(file) }
    }
}

impl Replies {
    pub(super) fn from_matches(context: &mut Context<'_>, matches: Matches) -> Self {
        let replies = matches.files.into_iter().map(|file| Reply::from_file(context, file));
        Self { replies: replies.collect(), is_truncated: matches.is_truncated }
    }
}

impl ReplyFinder {
    pub(super) fn new() -> Self {
        Self(TokenBucket::new(LISTED_FILE_RATE, LISTED_FILE_RATE))
    }

    /// Returns replies for all matches, or for one if those would be more than [`MAX_SAMPLE_LEN`].
    pub(super) fn find_sample(
        &mut self,
        context: &mut Context<'_>,
        terms: &[Term],
        allows_lists: bool,
    ) -> Replies {
        let seed = context.rng.random();
        let match_count = context.storage.count_by_terms(terms, MAX_SAMPLE_LEN + 1);
        if match_count > MAX_SAMPLE_LEN
            && allows_lists
            && let Some(replies) = self.find_listed_sample(context, terms, seed)
        {
            return replies;
        }
        let limit = if match_count > MAX_SAMPLE_LEN { 1 } else { MAX_SAMPLE_LEN };
        let matches = context.storage.find_by_terms(terms, limit, seed);
        let allows_lists =
            allows_lists && matches.files.len() >= MIN_LIST_LEN && self.has_budget(context);
        let groups = if allows_lists {
            count_directory_matches(context, &matches.files)
        } else {
            Vec::new()
        };
        self.replace_by_lists(context, terms, matches, groups)
    }

    /// Returns the replies that a page is drawn from.
    pub(super) fn find_all(&mut self, context: &mut Context<'_>, terms: &[Term]) -> Replies {
        let limit =
            if self.has_budget(context) { MAX_PAGE_MATCH_COUNT } else { MIN_PAGE_MATCH_COUNT };
        let matches = self.find_matches(context, terms, limit);
        let groups = count_directory_matches(context, &matches.files);
        self.replace_by_lists(context, terms, matches, groups)
    }

    /// Returns up to `limit` matches, and charges them to the budget.
    pub(super) fn find_matches(
        &mut self,
        context: &mut Context<'_>,
        terms: &[Term],
        limit: usize,
    ) -> Matches {
        let matches = context.storage.find_by_terms(terms, limit, context.rng.random());
        self.charge_lookup(&matches, 0);
        matches
    }

    pub(super) fn list_descriptions(
        &mut self,
        context: &mut Context<'_>,
        hash: &ContentHash,
    ) -> Vec<FileInfo> {
        let files = context.storage.list_descriptions(hash, MAX_FILE_COUNT);
        self.0.take(files.len() as f64);
        files
    }

    /// Returns the matches in the directory `group`, which has the file `anchor`, and their list.
    /// There is none if it would be too long, or if the budget is spent.
    pub(super) fn build_list(
        &mut self,
        context: &mut Context<'_>,
        (group, anchor): (GroupId, ContentHash),
        terms: &[Term],
    ) -> Option<(Vec<FileInfo>, List)> {
        self.has_budget(context).then_some(())?;
        let GroupMatches { matches, visited_count } =
            context.storage.find_in_group(group, &anchor, terms, MAX_FILE_COUNT);
        self.charge_lookup(&matches, visited_count);
        let Matches { mut files, is_truncated: false } = matches else { return None };
        // The list must not depend on its holder's store, so that equal directories give equal ones.
        files.sort_unstable_by(|left, right| {
            (&left.name, left.hash).cmp(&(&right.name, right.hash))
        });
        let (list, decompressed_len) = List::encode(&files);
        (decompressed_len <= MAX_DECOMPRESSED_LEN).then_some((files, list))
    }

    pub(super) fn has_budget(&mut self, context: &Context<'_>) -> bool {
        self.0.refill(context.now) > 0.0
    }

    fn charge_lookup(&mut self, Matches { files, .. }: &Matches, visited_count: usize) {
        let file_count = if files.is_empty() { EMPTY_LOOKUP_CHARGE } else { files.len() };
        self.0.take(file_count as f64 + visited_count as f64 / VISITED_COUNT_PER_FILE);
    }

    /// Returns replies for more matches than a sample has, if lists make them few enough.
    fn find_listed_sample(
        &mut self,
        context: &mut Context<'_>,
        terms: &[Term],
        seed: u64,
    ) -> Option<Replies> {
        // Samples leave half of the budget to pages.
        if self.0.refill(context.now) < LISTED_FILE_RATE / 2.0 {
            return None;
        }
        // At most `MAX_SAMPLE_LEN - 1` of the matches may be outside the lists.
        let files = context.storage.find_by_terms(terms, MAX_SAMPLE_LEN, seed).files;
        self.0.take(files.len() as f64);
        if files.iter().all(|file| file.directory.is_empty())
            || context.storage.count_by_terms(terms, MAX_FILE_COUNT + 1) > MAX_FILE_COUNT
        {
            return None;
        }
        let matches = self.find_matches(context, terms, MAX_FILE_COUNT);
        let groups = count_directory_matches(context, &matches.files);
        let listed_count: usize = groups.iter().map(|&(count, ..)| count).sum();
        if groups.len() + matches.files.len() - listed_count > MAX_SAMPLE_LEN {
            return None;
        }
        Some(self.replace_by_lists(context, terms, matches, groups))
            .filter(|found| !found.is_truncated && found.replies.len() <= MAX_SAMPLE_LEN)
    }

    fn replace_by_lists(
        &mut self,
        context: &mut Context<'_>,
        terms: &[Term],
        mut matches: Matches,
        groups: Vec<(usize, GroupId, ContentHash)>,
    ) -> Replies {
        let (mut list_replies, mut listed_hashes) = (Vec::new(), BTreeSet::new());
        for (_, group, anchor) in groups {
            if let Some((files, list)) = self.build_list(context, (group, anchor), terms)
                && files.len() > 1
            {
                let description = Description::Listed(anchor, list.compute_id(files.len()));
                list_replies.push(Reply { description, group });
                listed_hashes.extend(files.iter().map(|file| file.hash));
            }
        }
        matches.files.retain(|file| !listed_hashes.contains(&file.hash));
        let mut found = Replies::from_matches(context, matches);
        found.replies.append(&mut list_replies);
        found
    }
}

/// Returns the directories with at least [`MIN_LIST_LEN`] of `files`, the fullest first: for each, the
/// number of those files, its group, and one of them.
fn count_directory_matches(
    context: &mut Context<'_>,
    files: &[FileInfo],
) -> Vec<(usize, GroupId, ContentHash)> {
    let mut counts = BTreeMap::new();
    for file in files.iter().filter(|file| GroupKind::from_file(file) == Some(GroupKind::Directory))
    {
        if let Some(group) = context.storage.find_group(file) {
            counts.entry(group).or_insert((0, group, file.hash)).0 += 1;
        }
    }
    let mut groups =
        Vec::from_iter(counts.into_values().filter(|&(count, ..)| count >= MIN_LIST_LEN));
    groups.sort_unstable_by(|left, right| right.cmp(left));
    groups.truncate(MAX_LIST_COUNT);
    groups
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;
    use crate::endpoint::context::Resources;
    use crate::route::{Domain, Router};
    use crate::testing::MemoryStorage;
    use crate::{KeyRing, Time, Tuning};

    #[test]
    fn lookups_without_matches_in_a_large_directory_take_a_twentieth_of_the_time() {
        let (mut rng, tuning) = (StdRng::seed_from_u64(0), Tuning::default());
        let router = Router::new(KeyRing::generate(&mut rng), Domain::Endpoint, &tuning);
        let mut resources = Resources::new(router, MemoryStorage::default(), tuning, rng);
        let (mut finder, anchor) = (ReplyFinder::new(), ContentHash([1; 32]));
        for millis in 0..60_000 {
            let context = &mut resources.borrow_context(Time::ZERO + Duration::from_millis(millis));
            finder.build_list(context, (GroupId::for_directory(b"", b"1991"), anchor), &[]);
        }
        // Each takes 10 ms.
        let lookup_count = resources.storage.group_lookup_count;
        assert!((200..=300).contains(&lookup_count), "{lookup_count} lookups in 60 s");
    }
}
