//! The lists that the hits of one search or locator have named, and which of them to fetch.
//!
//! The description of one file is always fetched. The lists of directories have an allowance, like
//! the rounds of a search, and those beyond it are *deferred* until the user asks for more.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use rand::Rng;

use super::budget::RESULT_BYTES;
use crate::endpoint::Path;
use crate::wire::frame::AccessToken;
use crate::wire::list::{ListId, get_text_len};
use crate::wire::page::MAX_LISTED_COUNT;
use crate::wire::{Marks, Target};
use crate::{ContentHash, FileInfo, Time};

/// The lists of directories and their distinct files that a search gets by itself, and again
/// whenever the user asks for more.
const LIST_ALLOWANCE: usize = 64;
const FILE_ALLOWANCE: usize = 1000;

/// The most files of the allowance that a list holds, and only during its first attempt. Anyone can
/// name a long list and never send it.
const MAX_RESERVED_COUNT: usize = 250;

/// The attempts that a list gets beyond one for each of its holders, and one for each page that arrives.
const EXTRA_ATTEMPT_COUNT: usize = 3;

/// The most holders that wait for one list. A download keeps no more.
const MAX_HOLDER_COUNT: usize = 16;

/// The most holders that become sources for each file of a directory.
const MAX_DIRECTORY_SOURCE_COUNT: usize = 4;

/// The most lists, and the most bytes of text that they deliver, each counted for each source.
const MAX_LIST_COUNT: usize = 8192;
const MAX_TEXT_LEN: usize = 4 << 20;

/// What a hit provides besides its descriptions.
#[derive(Clone)]
pub(super) struct Holder {
    /// The file of the hit.
    pub(super) hash: ContentHash,
    pub(super) token: AccessToken,
    pub(super) path: Path,
    pub(super) marks: Marks,
    pub(super) arrived_at: Time,
    /// The distinct hits for that file or list that the query has had.
    pub(super) source_count: u32,
}

/// Some files, and the holders for which they have not been delivered before.
pub(super) struct Delivery {
    /// The list of a directory that has the files. Otherwise each holder has only that of its hit.
    pub(super) directory_list: Option<ListId>,
    pub(super) files: Vec<FileInfo>,
    pub(super) holders: Vec<Holder>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ListStatus {
    Pending,
    Complete,
    /// Some list is deferred, or no holder has sent it, or a limit was reached.
    Incomplete,
}

/// A list that needs an attempt. Earlier attempts go first, and then the earlier lists.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct DueList {
    attempt_count: usize,
    index: usize,
    pub(super) id: ListId,
}

pub(super) struct Lists {
    /// The terms of the query. A locator has none.
    pub(super) terms: Target,
    fetches: BTreeMap<ListId, Fetch>,
    /// The lists that have become due since they were last taken.
    pub(super) due: Vec<DueList>,
    /// In a random order, since a forger's hits may arrive first.
    deferred: BTreeSet<(u64, ListId)>,
    directory_count: usize,
    pending_count: usize,
    failed: BTreeSet<ListId>,
    /// The files of the fetched directories, and the number that first attempts hold.
    listed_hashes: BTreeSet<ContentHash>,
    reserved_count: usize,
    max_file_count: usize,
    list_allowance: usize,
    text_len: usize,
    /// The bytes of text in the fetched lists, each counted once.
    fetched_len: usize,
    is_over_limit: bool,
}

struct Fetch {
    /// The number of lists that were named earlier.
    index: usize,
    /// The first one is asked next.
    holders: VecDeque<Holder>,
    attempt_count: usize,
    /// The attempts that pages have earned. They are at most as many as the list has pages.
    earned_count: usize,
    /// The files of the allowance that the first attempt holds.
    reserved_count: usize,
    files: Option<Vec<FileInfo>>,
    source_count: usize,
}

impl Lists {
    pub(super) fn new(terms: Target) -> Self {
        Self {
            terms,
            fetches: BTreeMap::new(),
            due: Vec::new(),
            deferred: BTreeSet::new(),
            directory_count: 0,
            pending_count: 0,
            failed: BTreeSet::new(),
            listed_hashes: BTreeSet::new(),
            reserved_count: 0,
            max_file_count: FILE_ALLOWANCE,
            list_allowance: LIST_ALLOWANCE,
            text_len: 0,
            fetched_len: 0,
            is_over_limit: false,
        }
    }

    /// Records that `holder` has a list. Returns its files if they are known.
    pub(super) fn add_holder(
        &mut self,
        id: ListId,
        holder: Holder,
        rng: &mut impl Rng,
    ) -> Option<Delivery> {
        let index = self.fetches.len();
        if let Some(fetch) = self.fetches.get_mut(&id) {
            if self.failed.remove(&id) {
                fetch.holders = [holder].into();
                self.start_fetch(id);
                return None;
            }
            fetch.holders.truncate(MAX_HOLDER_COUNT - 1);
            fetch.holders.push_back(holder);
            return self.take_delivery(id);
        }
        if index == MAX_LIST_COUNT {
            self.is_over_limit = true;
            return None;
        }
        let holders = [holder].into();
        let fetch = Fetch {
            index,
            holders,
            attempt_count: 0,
            earned_count: 0,
            reserved_count: 0,
            files: None,
            source_count: 0,
        };
        self.fetches.insert(id, fetch);
        if id.is_directory() {
            self.directory_count += 1;
            self.deferred.insert((rng.next_u64(), id));
        } else {
            self.start_fetch(id);
        }
        self.start_deferred();
        None
    }

    /// Defers the further lists of directories if `is_broad` accepts the number of those so far.
    pub(super) fn defer_if(&mut self, is_broad: impl FnOnce(usize) -> bool) {
        if is_broad(self.directory_count) {
            self.list_allowance = 0;
        }
    }

    /// Renews the allowance, and asks again for the lists that have failed. Returns the keys of those.
    pub(super) fn renew_allowance(&mut self) -> Vec<ContentHash> {
        self.list_allowance = LIST_ALLOWANCE;
        self.max_file_count = (self.listed_hashes.len() + FILE_ALLOWANCE).min(MAX_LISTED_COUNT);
        self.start_deferred();
        let failed = std::mem::take(&mut self.failed);
        failed.iter().for_each(|&id| self.start_fetch(id));
        let get_key = |id: &ListId| Some(id.to_key(self.fetches.get(id)?.holders.front()?.hash));
        failed.iter().filter_map(get_key).collect()
    }

    pub(super) fn get_status(&self) -> ListStatus {
        if self.pending_count > 0 {
            ListStatus::Pending
        } else if self.failed.is_empty() && self.deferred.is_empty() && !self.is_over_limit {
            ListStatus::Complete
        } else {
            ListStatus::Incomplete
        }
    }

    /// Returns what the lists take of the [budget](super::budget). The node has a copy of their text.
    pub(super) fn count_bytes(&self) -> usize {
        self.listed_hashes.len() * RESULT_BYTES + 2 * self.fetched_len
    }

    /// Returns whether no further list would be fetched before the user asks for more.
    pub(super) fn is_exhausted(&self) -> bool {
        let is_spent = self.list_allowance == 0 || self.listed_hashes.len() >= self.max_file_count;
        self.is_over_limit || (is_spent && !self.deferred.is_empty())
    }

    /// Returns the holder for the next attempt at a due list.
    pub(super) fn start_attempt(&mut self, id: ListId) -> Option<Holder> {
        let fetch = self.fetches.get_mut(&id).filter(|fetch| fetch.files.is_none())?;
        let holder = fetch.holders.front()?.clone();
        fetch.holders.rotate_left(1);
        fetch.attempt_count += 1;
        Some(holder)
    }

    /// Records that a new page of a list has arrived.
    pub(super) fn record_page(&mut self, id: ListId) {
        if let Some(fetch) = self.fetches.get_mut(&id) {
            fetch.earned_count = (fetch.earned_count + 1).min(usize::from(id.count_pages()) - 1);
        }
    }

    /// Returns whether a list that has had an attempt has neither arrived nor failed.
    pub(super) fn is_pending(&self, id: ListId) -> bool {
        self.fetches.get(&id).is_some_and(|fetch| fetch.files.is_none())
            && !self.failed.contains(&id)
    }

    /// Records the `files` that an attempt has fetched, or its failure.
    pub(super) fn end_attempt(
        &mut self,
        id: ListId,
        files: Option<Vec<FileInfo>>,
    ) -> Option<Delivery> {
        let fetch = self.fetches.get_mut(&id)?;
        let Fetch { attempt_count, index, .. } = *fetch;
        self.reserved_count -= std::mem::take(&mut fetch.reserved_count);
        let max_attempt_count = fetch.holders.len() + EXTRA_ATTEMPT_COUNT + fetch.earned_count;
        if files.is_none() && attempt_count < max_attempt_count {
            self.due.push(DueList { attempt_count, index, id });
            self.start_deferred();
            return None;
        }
        self.pending_count -= 1;
        if id.is_directory() {
            self.listed_hashes.extend(files.iter().flatten().map(|file| file.hash));
        }
        self.failed.extend(files.is_none().then_some(id));
        self.fetched_len += files.iter().flatten().map(get_text_len).sum::<usize>();
        fetch.files = files;
        fetch.files.iter_mut().for_each(Vec::shrink_to_fit);
        let delivery = self.take_delivery(id);
        self.start_deferred();
        delivery
    }

    fn start_deferred(&mut self) {
        while self.list_allowance > 0
            && !self.is_over_limit
            && self.listed_hashes.len() + self.reserved_count < self.max_file_count
            && let Some((_, id)) = self.deferred.pop_first()
        {
            self.list_allowance -= 1;
            self.start_fetch(id);
        }
    }

    fn start_fetch(&mut self, id: ListId) {
        let Some(fetch) = self.fetches.get_mut(&id) else { return };
        (fetch.attempt_count, fetch.earned_count) = (0, 0);
        fetch.reserved_count = count_reserved_files(id);
        self.pending_count += 1;
        self.reserved_count += fetch.reserved_count;
        self.due.push(DueList { attempt_count: 0, index: fetch.index, id });
    }

    /// Returns a fetched list for the holders that wait for it, within the limits.
    fn take_delivery(&mut self, id: ListId) -> Option<Delivery> {
        let fetch = self.fetches.get_mut(&id)?;
        let files = fetch.files.as_mut()?;
        let mut holders = Vec::from(std::mem::take(&mut fetch.holders));
        if id.is_directory() {
            let source_count = holders.iter().map(|holder| holder.source_count).max()?;
            holders.sort_by(|a, b| b.marks.get_spare_rate().total_cmp(&a.marks.get_spare_rate()));
            holders.truncate(MAX_DIRECTORY_SOURCE_COUNT - fetch.source_count);
            holders.first_mut()?.source_count = source_count;
        }
        let text_len: usize = files.iter().map(get_text_len).sum();
        if self.text_len + text_len * holders.len() > MAX_TEXT_LEN {
            self.is_over_limit = true;
            *files = Vec::new();
            return None;
        }
        self.text_len += text_len * holders.len();
        fetch.source_count += holders.len();
        Some(Delivery {
            directory_list: id.is_directory().then_some(id),
            files: files.clone(),
            holders,
        })
    }
}

fn count_reserved_files(id: ListId) -> usize {
    if id.is_directory() { id.file_count.min(MAX_RESERVED_COUNT) } else { 0 }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;
    use crate::route::VirtualHops;
    use crate::wire::Reader;
    use crate::wire::list::{List, MAX_FILE_COUNT};
    use crate::wire::route::Route;
    use crate::{LinkId, Tags};

    /// Names a list of `file_count` files, which differs for each `index`.
    fn add_list(lists: &mut Lists, index: u8, file_count: usize) -> ListId {
        let (link, route) = (LinkId::from_bytes([2; 6]), Route([0; Route::LEN]).into());
        let holder = Holder {
            hash: ContentHash([index; 32]),
            token: AccessToken::decode(&mut Reader::new(&[0; 64])).unwrap(),
            path: Path { link, route, hops: VirtualHops::default() },
            marks: Marks::new(1.0),
            arrived_at: Time::ZERO,
            source_count: 1,
        };
        let id = List(vec![index]).compute_id(file_count);
        lists.add_holder(id, holder, &mut StdRng::seed_from_u64(index.into()));
        id
    }

    #[test]
    fn long_lists_that_are_never_sent_delay_a_true_one_by_one_attempt() {
        let lists = &mut Lists::new(Target::from_terms(&[]));
        (0..7).for_each(|index| _ = add_list(lists, index, MAX_FILE_COUNT));
        let true_id = add_list(lists, 7, 300);
        for DueList { id, .. } in std::mem::take(&mut lists.due) {
            assert!(id != true_id && lists.start_attempt(id).is_some());
            lists.end_attempt(id, None);
        }
        assert!(lists.due.iter().any(|due| due.id == true_id));
    }

    #[test]
    fn text_beyond_the_limit_is_left_out_of_an_incomplete_list() {
        let lists = &mut Lists::new(Target::from_terms(&[]));
        let delivered = (0..40).filter(|&index| {
            let id = add_list(lists, index, 1);
            let tags = Tags { title: "x".repeat(MAX_TEXT_LEN / 32), ..Tags::default() };
            let file = FileInfo { tags, ..FileInfo::new_unnamed(ContentHash([index; 32]), 1) };
            lists.start_attempt(id);
            lists.end_attempt(id, Some(vec![file])).is_some()
        });
        assert_eq!(delivered.count(), 32);
        assert!(lists.get_status() == ListStatus::Incomplete && lists.is_exhausted());
    }
}
