//! The members of the editions and shards in stores of copies, for tickets that open them.
//!
//! A list is read from the disk when a circuit first needs it. That time depends on the list alone,
//! and not on the file that is asked for.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Poll;

use parking_lot::Mutex;
use vesna_proto::mirror::{Catalog, Shard};
use vesna_proto::{ContentHash, FileInfo, GroupId, MAX_FETCHED_SIZE};

use crate::{Collection, CopyStore, Edition, JobQueue};

/// The most lists that are kept, and their most members together: 4 MiB.
const MAX_LIST_COUNT: usize = 1024;
const MAX_MEMBER_COUNT: usize = 1 << 17;

/// The most lists that wait for the disk.
const MAX_PENDING_COUNT: usize = 16;

/// A group, and [`CopyStore::get_lost_shard_count`] before its list was read. A catalog has members
/// only while its store offers all of them.
type ListKey = (GroupId, u64);

pub(crate) struct ListMembers {
    state: Arc<Mutex<State>>,
    jobs: JobQueue<GroupId>,
}

#[derive(Default)]
struct State {
    /// The sorted members of each list, the least recently used first.
    lists: VecDeque<(ListKey, Vec<ContentHash>)>,
    pending: Vec<GroupId>,
}

impl ListMembers {
    pub(crate) fn new() -> Self {
        Self { state: Arc::default(), jobs: JobQueue::new("lists", 1) }
    }

    /// Returns whether the list of `group` in `store` names `hash`. `read_members` runs on another
    /// thread.
    pub(crate) fn poll_listed(
        &self,
        store: &CopyStore,
        group: GroupId,
        hash: &ContentHash,
        read_members: impl FnOnce() -> Option<Vec<ContentHash>> + Send + 'static,
    ) -> Poll<bool> {
        let key = (group, store.get_lost_shard_count());
        let mut state = self.state.lock();
        let index = state.lists.iter().rposition(|(other, _)| *other == key);
        if let Some(entry) = index.and_then(|index| state.lists.remove(index)) {
            let is_listed = entry.1.binary_search(hash).is_ok();
            state.lists.push_back(entry);
            return Poll::Ready(is_listed);
        }
        if state.pending.len() < MAX_PENDING_COUNT && !state.pending.contains(&group) {
            state.pending.push(group);
            drop(state);
            let state = self.state.clone();
            self.jobs.submit(group, move || {
                let mut members = read_members();
                if let Some(members) = &mut members {
                    members.truncate(MAX_MEMBER_COUNT);
                    members.sort_unstable();
                }
                state.lock().finish_read(key, members);
            });
        }
        Poll::Pending
    }
}

impl State {
    fn finish_read(&mut self, key @ (group, _): ListKey, members: Option<Vec<ContentHash>>) {
        self.pending.retain(|other| *other != group);
        self.lists.retain(|((other, _), _)| *other != group);
        self.lists.extend(members.map(|members| (key, members)));
        while self.lists.len() > MAX_LIST_COUNT
            || self.lists.iter().map(|(_, members)| members.len()).sum::<usize>() > MAX_MEMBER_COUNT
        {
            self.lists.pop_front();
        }
    }
}

/// Returns the members of the copy `list` in `store`, unless its read fails.
pub(crate) fn read_members(store: &CopyStore, list: &FileInfo) -> Option<Vec<ContentHash>> {
    if list.size > MAX_FETCHED_SIZE {
        return Some(Vec::new());
    }
    let content = store.read_content(&list.hash).ok()?;
    Some(match (Shard::decode(&content), Collection::parse(&content)) {
        (Ok(shard), _) => Vec::from_iter(shard.files().iter().map(|file| file.hash)),
        (_, Ok(collection)) => Vec::from_iter(collection.members.iter().map(|member| member.hash)),
        (Err(_), Err(_)) => {
            let body = Edition::split_catalog(&content).map(|(_, body)| body);
            list_catalog_members(store, body.unwrap_or_default())
        }
    })
}

/// Returns the shards of the catalog `body`, and then its index nodes, as far as `store` offers all
/// of that kind. The shards of a partial mirror would identify it.
pub(crate) fn list_catalog_members(store: &CopyStore, body: &[u8]) -> Vec<ContentHash> {
    let catalog = Catalog::decode(body).unwrap_or_default();
    let node_hashes = catalog.iter_index_nodes().map(|node| node.hash).collect();
    let is_offered = |hash: &ContentHash| store.find_by_locator(&hash.to_locator()).is_some();
    let kinds = [Vec::from_iter(catalog.iter_shard_hashes()), node_hashes].into_iter();
    kinds.take_while(|hashes| hashes.iter().all(is_offered)).flatten().collect()
}
