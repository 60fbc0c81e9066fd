//! The requests and their indexes. No change of one request costs more than a few look-ups.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vesna_proto::ContentHash;

use crate::members::Members;
use crate::request::Request;
use crate::{Label, Presence, SavedFile};

/// The document from which [`crate::Downloads::new`] restores the requests.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct StoredRequests {
    last_id: u64,
    /// Shared with the list, so that a save does not double its memory.
    requests: Vec<Arc<Request>>,
    /// What the caller stores with the requests.
    #[serde(default)]
    pub environment: Environment,
}

/// The facts about the data directory on which the stored requests depend.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Environment {
    /// The canonical path of the data directory, which may contain downloads.
    #[serde(with = "crate::path_format::optional")]
    pub data_directory: Option<PathBuf>,
    /// Whether an earlier list was lost, and partial downloads of its requests remain.
    pub has_lost_requests: bool,
}

impl StoredRequests {
    /// Returns whether no request has ever been added to this list.
    pub fn is_unused(&self) -> bool {
        self.last_id == 0
    }

    /// Gives new requests IDs above `last_id`, which a lost or newer list has used.
    pub fn reserve_ids(&mut self, last_id: u64) {
        self.last_id = self.last_id.max(last_id);
    }

    /// Replaces each path for which `find_new_path` returns another.
    pub fn replace_paths(&mut self, find_new_path: impl Fn(&Path) -> Option<PathBuf>) {
        for Request { output_path, file, collection, .. } in
            self.requests.iter_mut().map(Arc::make_mut)
        {
            let paths = (output_path.iter_mut())
                .chain(file.iter_mut().map(|file| &mut file.path))
                .chain(collection.iter_mut().map(|collection| &mut collection.directory));
            for path in paths {
                if let Some(new_path) = find_new_path(path) {
                    *path = new_path;
                }
            }
        }
    }

    /// Returns the files that the last completion of a request has found and not created, if the
    /// list has no [`Environment`]. The release that wrote such a list recorded that nowhere else.
    pub fn list_found_paths(&self) -> Vec<PathBuf> {
        let requests = self.requests.iter().filter(|request| {
            self.environment.data_directory.is_none()
                && request.member_of.is_none()
                && request.completion_count > 0
                && !request.has_new_file
        });
        requests.filter_map(|request| request.saved_path().map(Into::into)).collect()
    }

    /// Returns the files that the requests have saved, each with its hash.
    pub fn iter_saved_files(&self) -> impl Iterator<Item = (&SavedFile, ContentHash)> {
        self.requests.iter().filter_map(|request| Some((request.file.as_deref()?, request.hash)))
    }
}

#[derive(Default)]
pub(crate) struct RequestList {
    last_id: u64,
    requests: BTreeMap<u64, Arc<Request>>,
    by_hash: BTreeSet<(ContentHash, u64)>,
    by_saved_path: BTreeSet<(PathBuf, u64)>,
    /// The requests that are no members.
    top_level_ids: BTreeSet<u64>,
    /// By the ID of their collection.
    members: BTreeMap<u64, Members>,
    /// The collections of which a member has changed since they were last refreshed.
    pub(crate) stale_collections: BTreeSet<u64>,
}

impl RequestList {
    pub(crate) fn restore(stored: StoredRequests) -> Self {
        let mut list = Self { last_id: stored.last_id, ..Self::default() };
        stored.requests.into_iter().for_each(|request| list.insert(Arc::unwrap_or_clone(request)));
        list
    }

    /// The name of a file that the user has deleted is not stored again.
    pub(crate) fn to_stored(&self) -> StoredRequests {
        let is_gone =
            |request: &Request| request.state.is_finished() && request.presence == Presence::Gone;
        let requests =
            self.requests.values().filter(|request| request.is_retained || !is_gone(request));
        let requests = requests.cloned().collect();
        StoredRequests { last_id: self.last_id, requests, ..StoredRequests::default() }
    }

    /// Adds a paused request, and returns its ID.
    pub(crate) fn add(
        &mut self,
        hash: ContentHash,
        output_path: Option<PathBuf>,
        label: Label,
    ) -> u64 {
        self.last_id += 1;
        self.insert(Request::new(self.last_id, hash, output_path, label));
        self.last_id
    }

    fn insert(&mut self, request: Request) {
        let id = request.id;
        self.by_hash.insert((request.hash, id));
        self.by_saved_path.extend(request.saved_path().map(|path| (path.to_owned(), id)));
        match request.member_of {
            Some(membership) => {
                self.members.entry(membership.id).or_default().insert(&request, membership.index);
                self.stale_collections.insert(membership.id);
            }
            None => _ = self.top_level_ids.insert(id),
        }
        self.requests.insert(id, request.into());
    }

    pub(crate) fn remove(&mut self, id: u64) -> Option<Request> {
        let request = Arc::unwrap_or_clone(self.requests.remove(&id)?);
        self.by_hash.remove(&(request.hash, id));
        if let Some(path) = request.saved_path() {
            self.by_saved_path.remove(&(path.to_owned(), id));
        }
        self.top_level_ids.remove(&id);
        if let Some(membership) = request.member_of
            && let Some(members) = self.members.get_mut(&membership.id)
        {
            members.remove(&request, membership.index);
            if members.count_all() == 0 {
                self.members.remove(&membership.id);
            }
            self.stale_collections.insert(membership.id);
        }
        Some(request)
    }

    /// Applies `change` to the request `id`, if there is one. This is the only way to change a
    /// request, so the indexes are always up to date.
    pub(crate) fn update<T>(
        &mut self,
        id: u64,
        change: impl FnOnce(&mut Request) -> T,
    ) -> Option<T> {
        let mut request = self.remove(id)?;
        let result = change(&mut request);
        self.insert(request);
        Some(result)
    }

    pub(crate) fn get(&self, id: u64) -> Option<&Request> {
        self.requests.get(&id).map(Arc::as_ref)
    }

    /// Returns the members of the collection `id`, unless it has none.
    pub(crate) fn get_members(&self, id: u64) -> Option<&Members> {
        self.members.get(&id)
    }

    pub(crate) fn len(&self) -> usize {
        self.requests.len()
    }

    /// Returns the requests, oldest first.
    pub(crate) fn iter(&self) -> impl Iterator<Item = &Request> {
        self.requests.values().map(Arc::as_ref)
    }

    /// Returns the requests that are no members, oldest first.
    pub(crate) fn iter_top_level(&self) -> impl DoubleEndedIterator<Item = &Request> {
        self.top_level_ids.iter().map(|id| &*self.requests[id])
    }

    /// Returns the requests for `hash`, oldest first.
    pub(crate) fn iter_by_hash(&self, hash: ContentHash) -> impl Iterator<Item = &Request> {
        self.by_hash.range((hash, 0)..=(hash, u64::MAX)).map(|(_, id)| &*self.requests[id])
    }

    /// Returns the requests whose file is at `path`.
    pub(crate) fn iter_by_path(&self, path: &Path) -> impl Iterator<Item = &Request> + use<'_> {
        let range = (path.to_owned(), 0)..=(path.to_owned(), u64::MAX);
        self.by_saved_path.range(range).map(|(_, id)| &*self.requests[id])
    }

    /// Returns the members of the collection `id`, by stage and then in the collection's order.
    pub(crate) fn iter_members(&self, id: u64) -> impl Iterator<Item = &Request> {
        self.get_members(id).into_iter().flat_map(Members::iter_ids).map(|id| &*self.requests[&id])
    }

    pub(crate) fn list_member_ids(&self, id: u64) -> Vec<u64> {
        self.iter_members(id).map(|member| member.id).collect()
    }

    /// Returns the IDs of the requests for `hash` that satisfy `predicate`.
    pub(crate) fn list_ids(
        &self,
        hash: ContentHash,
        predicate: impl Fn(&Request) -> bool,
    ) -> Vec<u64> {
        self.iter_by_hash(hash)
            .filter(|request| predicate(request))
            .map(|request| request.id)
            .collect()
    }
}
