//! The members of the editions and shards in stores of copies, for tickets that open them.
//!
//! A list is read from the disk when a circuit first needs it. That time depends on the list alone,
//! and not on the file that is asked for.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Poll;

use parking_lot::Mutex;
use vesna_proto::mirror::Shard;
use vesna_proto::{ContentHash, FileInfo, MAX_FETCHED_SIZE};

use crate::{Collection, CopyStore, JobQueue};

/// The most lists that are kept, and their most members together: 4 MiB.
const MAX_LIST_COUNT: usize = 1024;
const MAX_MEMBER_COUNT: usize = 1 << 17;

/// The most lists that wait for the disk.
const MAX_PENDING_COUNT: usize = 16;

pub(crate) struct ListMembers {
    state: Arc<Mutex<State>>,
    jobs: JobQueue<ContentHash>,
}

#[derive(Default)]
struct State {
    /// The sorted members of each list, the least recently used first.
    lists: VecDeque<(ContentHash, Vec<ContentHash>)>,
    pending: Vec<ContentHash>,
}

impl ListMembers {
    pub(crate) fn new() -> Self {
        Self { state: Arc::default(), jobs: JobQueue::new("lists", 1) }
    }

    /// Returns whether `list`, of which `store` has a copy, names `hash`.
    pub(crate) fn poll_listed(
        &self,
        store: &Arc<CopyStore>,
        list: FileInfo,
        hash: &ContentHash,
    ) -> Poll<bool> {
        let mut state = self.state.lock();
        let index = state.lists.iter().rposition(|(other, _)| *other == list.hash);
        if let Some(entry) = index.and_then(|index| state.lists.remove(index)) {
            let is_listed = entry.1.binary_search(hash).is_ok();
            state.lists.push_back(entry);
            return Poll::Ready(is_listed);
        }
        if state.pending.len() < MAX_PENDING_COUNT && !state.pending.contains(&list.hash) {
            state.pending.push(list.hash);
            drop(state);
            let (state, store) = (self.state.clone(), store.clone());
            self.jobs.submit(list.hash, move || {
                let members = read_members(&store, &list);
                state.lock().finish_read(list.hash, members);
            });
        }
        Poll::Pending
    }
}

impl State {
    fn finish_read(&mut self, list: ContentHash, members: Option<Vec<ContentHash>>) {
        self.pending.retain(|other| *other != list);
        self.lists.extend(members.map(|members| (list, members)));
        while self.lists.len() > MAX_LIST_COUNT
            || self.lists.iter().map(|(_, members)| members.len()).sum::<usize>() > MAX_MEMBER_COUNT
        {
            self.lists.pop_front();
        }
    }
}

/// Returns the sorted members of `list`, which are none if it is malformed, unless its read fails.
///
/// The content alone decides, since the result is shared by stores that may describe it differently.
fn read_members(store: &CopyStore, list: &FileInfo) -> Option<Vec<ContentHash>> {
    if list.size > MAX_FETCHED_SIZE {
        return Some(Vec::new());
    }
    let content = store.read_content(&list.hash).ok()?;
    let mut members = match (Shard::decode(&content), Collection::parse(&content)) {
        (Ok(shard), _) => Vec::from_iter(shard.files().iter().map(|file| file.hash)),
        (_, Ok(collection)) => Vec::from_iter(collection.members.iter().map(|member| member.hash)),
        (Err(_), Err(_)) => Vec::new(),
    };
    members.sort_unstable();
    Some(members)
}
