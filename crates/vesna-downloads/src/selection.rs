//! Chooses among the files of a collection.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;
use vesna_proto::Time;

use crate::edition::{Fingerprint, count_files_by_directory};
use crate::request::Request;
use crate::{DownloadFailure, DownloadState, Downloads, Label, NewRequest, Presence, RequestError};

/// Which files of a collection to fetch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", expecting = r#"expected "all", "added" or a list of paths"#)]
pub enum Selection {
    /// Every file. Those that are completed are verified again.
    All,
    /// The files that the last opened edition did not list, the corrections of files that the node
    /// has, and the unfinished, cancelled and altered ones.
    Added,
    /// The files with these paths in the collection, or below them.
    #[serde(untagged)]
    Paths(BTreeSet<String>),
}

impl Selection {
    /// Returns whether the path of `label` allows the file to be selected.
    pub fn contains(&self, label: &Label) -> bool {
        let Self::Paths(paths) = self else { return true };
        (list_spellings(label).iter().flat_map(|path| iter_prefixes(path)))
            .any(|prefix| paths.contains(prefix))
    }

    /// Returns a selected path that none of `labels` has or lies below.
    pub fn find_unmatched_path<'a>(&self, labels: impl Iterator<Item = &'a Label>) -> Option<&str> {
        let Self::Paths(paths) = self else { return None };
        let mut unmatched: BTreeSet<&str> = paths.iter().map(String::as_str).collect();
        for path in labels.flat_map(list_spellings) {
            iter_prefixes(&path).for_each(|prefix| _ = unmatched.remove(prefix));
        }
        unmatched.first().copied()
    }
}

/// Returns the path of `label` as listed, and in Unicode NFC, as a keyboard types it.
fn list_spellings(label: &Label) -> [String; 2] {
    let path = label.to_path();
    [path.nfc().collect(), path]
}

/// Returns `path`, and each directory above it with and without its trailing `/`.
pub(crate) fn iter_prefixes(path: &str) -> impl Iterator<Item = &str> {
    let ends = path.match_indices('/').flat_map(|(index, _)| [index, index + 1]);
    ends.chain([path.len()]).map(|end| &path[..end])
}

impl Downloads {
    /// Returns the members of the collection `id` that `selection` runs again.
    pub(crate) fn list_selected_members(&self, id: u64, selection: &Selection) -> Vec<u64> {
        let is_directory_absent =
            self.get_collection(id).is_some_and(|collection| collection.is_directory_absent);
        let is_selected = |member: &&Request| match selection {
            _ if member.needs_move || member.presence == Presence::Altered => true,
            Selection::Added => {
                !member.state.is_finished() || (is_directory_absent && self.is_unavailable(member))
            }
            _ => selection.contains(&member.label),
        };
        self.requests.iter_members(id).filter(is_selected).map(|member| member.id).collect()
    }

    /// Sets whether the path of `member_id` is one of its collection's `lost_paths`.
    pub(crate) fn set_lost(&mut self, member_id: u64, is_lost: bool) -> Option<()> {
        let member = self.requests.get(member_id).filter(|member| !member.is_retracted)?;
        let (id, path) = (member.member_of?.id, Fingerprint::from_label(&member.label));
        let collection = self.get_collection(id).filter(|found| found.publisher_key.is_some())?;
        // The library may see the node's own deletion, whose command has decided already.
        let is_lost = is_lost && member.removal.is_none();
        (collection.lost_paths.contains(&path) != is_lost).then(|| {
            self.update_collection(id, |collection| match is_lost {
                true => _ = collection.lost_paths.insert(path),
                false => _ = collection.lost_paths.remove(&path),
            });
        })
    }

    /// Sets whether `member_id`, which is about to be removed, is in its collection's
    /// `cancelled_fingerprints`. Only a member in the state [`DownloadState::Cancelled`] is added.
    pub(crate) fn set_cancelled(&mut self, member_id: u64, is_cancelled: bool) -> Option<()> {
        let member = (self.requests.get(member_id))
            .filter(|member| !member.is_retracted && member.removal.is_none())?;
        let is_cancelled = is_cancelled && member.state == DownloadState::Cancelled;
        let [hash, path] = Fingerprint::from_file(&member.hash, &member.label.to_path());
        let id = member.member_of?.id;
        (self.get_collection(id)?.cancelled_fingerprints.contains(&path) != is_cancelled).then(
            || {
                self.update_collection(id, |collection| match is_cancelled {
                    true => collection.cancelled_fingerprints.extend([hash, path]),
                    false => {
                        collection.cancelled_fingerprints.retain(|own| ![hash, path].contains(own))
                    }
                });
            },
        )
    }

    pub(crate) fn list_lost_paths(&self, id: u64) -> BTreeSet<Fingerprint> {
        self.get_collection(id).map(|found| found.lost_paths.clone()).unwrap_or_default()
    }

    /// Makes the next reload of the collection `id` request its lost files, if one is no member.
    pub(crate) fn select_lost_paths(&mut self, id: u64) {
        let mut paths = self.list_lost_paths(id);
        for member in self.requests.iter_members(id).filter(|member| !member.is_retracted) {
            paths.remove(&Fingerprint::from_label(&member.label));
        }
        self.update_collection(id, |collection| collection.selects_lost_paths = !paths.is_empty());
    }

    /// Reads the collection `id` again if `selection` has files that are not among its members.
    /// The requests do not list those, since they would name the ones that the user has deleted.
    pub(crate) fn reload_collection(&mut self, now: Time, id: u64, selection: &Selection) {
        let Some(request) = self.requests.get(id) else { return };
        let Some(collection) = &request.collection else { return };
        let members = self.requests.iter_members(id).filter(|member| !member.is_retracted);
        let lacks_members = match selection {
            Selection::All => members.count() < collection.listed_file_count,
            _ => selection.find_unmatched_path(members.map(|member| &member.label)).is_some(),
        };
        let lacks_members = lacks_members || self.has_partial_directory(id, selection);
        let lacks_lost_files = *selection == Selection::Added
            && (collection.selects_lost_paths || !collection.cancelled_fingerprints.is_empty());
        if !(lacks_members || lacks_lost_files) {
            // Another command may be waiting for its own selection.
            if request.is_expanded() || request.state != DownloadState::Running {
                self.stop_reloading(now, id);
            }
            return;
        }
        self.update_collection(id, |collection| collection.is_reloading = true);
        self.requests.update(id, |request| {
            (request.label.size, request.verified_bytes) = (None, 0);
            request.add_selection(Some(selection.clone()));
        });
        self.change_state(now, id, DownloadState::Running);
    }

    /// Returns whether `selection` has a directory of the unsigned collection `id` with a file that
    /// is no member. In a signed collection, the user may have deleted that file.
    fn has_partial_directory(&self, id: u64, selection: &Selection) -> bool {
        let (Selection::Paths(paths), Some(collection)) = (selection, self.get_collection(id))
        else {
            return false;
        };
        let members = self.requests.iter_members(id).filter(|member| !member.is_retracted);
        let member_counts =
            count_files_by_directory(members.map(|member| &member.label)).unwrap_or_default();
        (paths.iter().flat_map(|path| [path.clone(), path.nfd().collect()]))
            .map(|path| Fingerprint::new(path.as_bytes()))
            .any(|key| collection.file_counts_by_directory.get(&key) > member_counts.get(&key))
    }

    /// Ends a reload of the collection `id` that has failed for a path which it does not list.
    pub(crate) fn discard_refused_selection(&mut self, now: Time, id: u64) {
        if self.requests.get(id).is_some_and(|request| {
            request.collection.is_some()
                && matches!(request.failure.as_deref(), Some(DownloadFailure::UnknownMember { .. }))
        }) {
            self.stop_reloading(now, id);
        }
    }

    /// Refuses `new` if it repeats a request for a collection, with a path which that does not list.
    pub(crate) fn check_selection(&self, new: &NewRequest) -> Result<(), RequestError> {
        let Some(Selection::Paths(paths)) = &new.selection else { return Ok(()) };
        let collection = self.find_same_request(new).and_then(|id| self.get_collection(id));
        let Some((collection, directories)) =
            collection.and_then(|found| Some((found, found.directory_fingerprints.as_ref()?)))
        else {
            return Ok(());
        };
        let is_listed = |path: &str| {
            let fingerprint = Fingerprint::new(path.as_bytes());
            collection.fingerprints.contains(&fingerprint) || directories.contains(&fingerprint)
        };
        let unknown_path = paths
            .iter()
            .find(|path| !is_listed(path) && !is_listed(&String::from_iter(path.nfd())));
        unknown_path.map_or(Ok(()), |path| Err(RequestError::UnknownMember { path: path.clone() }))
    }

    /// Makes the collection `id` stand for the members that it has.
    pub(crate) fn stop_reloading(&mut self, now: Time, id: u64) {
        self.update_collection(id, |collection| {
            (collection.is_reloading, collection.selects_lost_paths) = (false, false);
        });
        self.requests.stale_collections.insert(id);
        let hash = self.requests.update(id, |request| {
            (request.selection, request.other_selection) = (None, None);
            request.hash
        });
        hash.into_iter().for_each(|hash| self.advance_transfer(now, hash));
    }
}

impl Request {
    /// Selects `selection`, and also the files for which the request is still running.
    pub(crate) fn add_selection(&mut self, selection: Option<Selection>) {
        let is_pending = self.state == DownloadState::Running
            && (self.collection.is_none() || self.selection.is_some());
        self.is_selection_merged = is_pending
            && (self.is_selection_merged || self.selection.as_deref() != selection.as_ref());
        if !is_pending {
            return (self.selection, self.other_selection) = (selection.map(Box::new), None);
        }
        let (mut paths, mut other) = (BTreeSet::new(), self.other_selection.take());
        for selection in [self.selection.take().map(|earlier| *earlier), selection] {
            match selection.unwrap_or(Selection::Added) {
                Selection::Paths(mut added) => paths.append(&mut added),
                _ if other.as_deref() == Some(&Selection::All) => {}
                selection => other = Some(selection.into()),
            }
        }
        (self.selection, self.other_selection) = match paths.is_empty() {
            true => (other, None),
            false => (Some(Selection::Paths(paths).into()), other),
        };
    }
}
