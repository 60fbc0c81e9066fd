//! The stored requests, and their indexes.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use vesna_proto::{ContentHash, StallReason, Time};

use crate::removal::RemovalStage;
use crate::{Download, DownloadFailure, DownloadState, Membership, SavedFile, Target, TargetKind};

/// An argument of [`crate::Downloads::start_requests`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NewRequest {
    /// The content.
    pub hash: ContentHash,
    /// A file or a directory. `None` is the download directory.
    pub output_path: Option<PathBuf>,
    /// The description that the user chose. No source can change it.
    pub label: Option<Label>,
    /// The description for a request that has none, such as that of a recent search result.
    pub default_label: Option<Label>,
}

impl From<ContentHash> for NewRequest {
    fn from(hash: ContentHash) -> Self {
        Self { hash, output_path: None, label: None, default_label: None }
    }
}

/// What a link or a search result says of a file. All of it is untrusted.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// The file name.
    pub name: String,
    /// The directories above the file, joined by `/`.
    pub directory: String,
    /// The size in bytes, which is displayed until the real one is proved.
    pub size: Option<u64>,
}

/// The document from which [`crate::Downloads::new`] restores the requests.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct StoredRequests {
    last_id: u64,
    requests: Vec<Request>,
}

impl StoredRequests {
    /// Returns the files that the requests have saved.
    pub fn iter_saved_files(&self) -> impl Iterator<Item = &SavedFile> {
        self.requests.iter().filter_map(|request| request.file.as_ref())
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Request {
    pub(crate) id: u64,
    pub(crate) hash: ContentHash,
    pub(crate) output_path: Option<PathBuf>,
    /// `label.name` is empty until somebody has given one.
    pub(crate) label: Label,
    pub(crate) state: DownloadState,
    pub(crate) verified_bytes: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) failure: Option<DownloadFailure>,
    /// Stays while a completed request is verified again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) file: Option<SavedFile>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) collection: Option<Collection>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) member_of: Option<Membership>,
    #[serde(skip)]
    pub(crate) activity: Activity,
    /// Whether the source has given `label` since the list was last known to be stored.
    #[serde(skip)]
    pub(crate) has_unstored_label: bool,
    #[serde(skip)]
    pub(crate) removal: Option<RemovalStage>,
    /// When a request in the state `Missing` is forgotten.
    #[serde(skip)]
    pub(crate) expiry_time: Option<Time>,
}

/// What a request for a collection stores once the collection has been read.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Collection {
    pub(crate) directory: PathBuf,
    pub(crate) publisher_key: Option<String>,
    /// The number of files that the collection lists. The user may have removed some members.
    pub(crate) listed_file_count: usize,
    /// Whether the collection is being fetched again, to restore the members that were removed.
    pub(crate) is_reloading: bool,
}

/// What describes a running request, and is cleared with every change of state.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Activity {
    pub(crate) bytes_per_s: u64,
    pub(crate) circuit_count: usize,
    pub(crate) stall: Option<StallReason>,
    /// Whether this member waits for earlier members, and has no transfer.
    pub(crate) is_deferred: bool,
}

impl Activity {
    pub(crate) const DEFERRED: Self = Self {
        bytes_per_s: 0,
        circuit_count: 0,
        stall: Some(StallReason::Queued),
        is_deferred: true,
    };
}

impl Request {
    /// Returns whether the request stands for its members, and has no content of its own to fetch.
    pub(crate) fn is_expanded(&self) -> bool {
        self.collection.as_ref().is_some_and(|collection| !collection.is_reloading)
    }

    /// Returns whether the request has a use for a partial download, now or later.
    pub(crate) fn needs_content(&self) -> bool {
        !self.state.is_finished()
            && !self.is_expanded()
            && self.removal.is_none()
            && !matches!(
                self.failure,
                Some(
                    DownloadFailure::FalseSize { .. }
                        | DownloadFailure::RepeatedFile { .. }
                        | DownloadFailure::InvalidCollection(_)
                )
            )
    }

    /// Returns whether the request needs a transfer now.
    pub(crate) fn is_active(&self) -> bool {
        self.state == DownloadState::Running && !self.activity.is_deferred && self.needs_content()
    }

    /// Changes the state, and clears what described the earlier one.
    pub(crate) fn set_state(&mut self, state: DownloadState) {
        (self.state, self.failure, self.expiry_time) = (state, None, None);
        self.activity = Activity::default();
    }

    pub(crate) fn count_remaining_bytes(&self) -> Option<u64> {
        Some(self.label.size?.saturating_sub(self.verified_bytes))
    }

    pub(crate) fn to_target(&self) -> Target {
        Target {
            id: self.id,
            hash: self.hash,
            output_path: self.output_path.clone(),
            directory: self.label.directory.clone(),
            name: self.label.name.clone(),
            kind: match (&self.collection, self.member_of) {
                (Some(_), _) => TargetKind::Collection,
                (_, Some(_)) => TargetKind::Member,
                _ => TargetKind::Unknown,
            },
        }
    }
}

/// The requests by ID, by hash and by collection.
#[derive(Default)]
pub(crate) struct RequestList {
    last_id: u64,
    requests: BTreeMap<u64, Request>,
    by_hash: BTreeSet<(ContentHash, u64)>,
    /// The collection's ID, the member's index and the member's ID.
    by_collection: BTreeSet<(u64, usize, u64)>,
}

impl RequestList {
    pub(crate) fn restore(stored: StoredRequests) -> Self {
        let mut list = Self { last_id: stored.last_id, ..Self::default() };
        stored.requests.into_iter().for_each(|request| list.insert(request));
        list
    }

    /// The name of a file that the user has deleted is not stored again.
    pub(crate) fn to_stored(&self) -> StoredRequests {
        let requests = self.iter().filter(|request| request.state != DownloadState::Missing);
        StoredRequests { last_id: self.last_id, requests: requests.cloned().collect() }
    }

    /// Adds a paused request, and returns its ID.
    pub(crate) fn add(
        &mut self,
        hash: ContentHash,
        output_path: Option<PathBuf>,
        label: Label,
    ) -> u64 {
        self.last_id += 1;
        self.insert(Request {
            id: self.last_id,
            hash,
            output_path,
            label,
            state: DownloadState::Paused,
            verified_bytes: 0,
            failure: None,
            file: None,
            collection: None,
            member_of: None,
            activity: Activity::default(),
            has_unstored_label: false,
            removal: None,
            expiry_time: None,
        });
        self.last_id
    }

    fn insert(&mut self, request: Request) {
        let id = request.id;
        self.by_hash.insert((request.hash, id));
        self.by_collection.extend(request.member_of.map(|member| (member.id, member.index, id)));
        self.requests.insert(id, request);
    }

    /// Removes the request `id`. Its members, if it has any left, become requests of their own.
    pub(crate) fn remove(&mut self, id: u64) {
        self.list_member_ids(id).into_iter().for_each(|member| self.set_membership(member, None));
        self.set_membership(id, None);
        if let Some(request) = self.requests.remove(&id) {
            self.by_hash.remove(&(request.hash, id));
        }
    }

    pub(crate) fn set_membership(&mut self, id: u64, membership: Option<Membership>) {
        let Some(request) = self.requests.get_mut(&id) else { return };
        if let Some(old) = std::mem::replace(&mut request.member_of, membership) {
            self.by_collection.remove(&(old.id, old.index, id));
        }
        self.by_collection.extend(membership.map(|member| (member.id, member.index, id)));
    }

    pub(crate) fn get(&self, id: u64) -> Option<&Request> {
        self.requests.get(&id)
    }

    pub(crate) fn get_mut(&mut self, id: u64) -> Option<&mut Request> {
        self.requests.get_mut(&id)
    }

    /// Returns the requests, oldest first.
    pub(crate) fn iter(&self) -> impl DoubleEndedIterator<Item = &Request> {
        self.requests.values()
    }

    /// Returns the requests for `hash`, oldest first.
    pub(crate) fn iter_by_hash(&self, hash: ContentHash) -> impl Iterator<Item = &Request> {
        self.by_hash.range((hash, 0)..=(hash, u64::MAX)).map(|(_, id)| &self.requests[id])
    }

    /// Returns the members of the collection `id`, in the collection's order.
    pub(crate) fn iter_members(&self, id: u64) -> impl Iterator<Item = &Request> {
        let range = (id, 0, 0)..=(id, usize::MAX, u64::MAX);
        self.by_collection.range(range).map(|(_, _, member)| &self.requests[member])
    }

    pub(crate) fn list_member_ids(&self, id: u64) -> Vec<u64> {
        self.iter_members(id).map(|member| member.id).collect()
    }

    /// Returns the IDs of the requests for `hash` that satisfy `predicate`.
    pub(crate) fn list_ids(&self, hash: ContentHash, predicate: fn(&Request) -> bool) -> Vec<u64> {
        self.iter_by_hash(hash).filter(|request| predicate(request)).map(|it| it.id).collect()
    }

    pub(crate) fn describe(&self, request: &Request) -> Download {
        let Activity { bytes_per_s, circuit_count, stall, .. } = request.activity;
        let saved_path = request.file.as_ref().map(|file| &file.path);
        let path = saved_path.filter(|_| request.state.is_finished());
        let directory = request.collection.as_ref().map(|collection| &collection.directory);
        Download {
            id: request.id,
            hash: request.hash,
            name: Some(request.label.name.clone()).filter(|name| !name.is_empty()),
            directory: request.label.directory.clone(),
            size: request.label.size,
            path: directory.or(path).or(request.output_path.as_ref()).cloned(),
            state: request.state,
            verified_bytes: request.verified_bytes,
            bytes_per_s,
            remaining_s: (request.count_remaining_bytes())
                .and_then(|byte_count| byte_count.checked_div(bytes_per_s)),
            circuit_count,
            stall,
            failure: request.failure.clone(),
            collection: self.summarize_collection(request),
            member_of: request.member_of,
            offered_until_unix_s: None,
            is_in_library: false,
            publisher_name: None,
        }
    }
}
