//! Turns a collection into requests for its files, and takes over those of the edition before it.
//!
//! | The edition lists | The member of the earlier edition |
//! | --- | --- |
//! | its hash, with its path | stays |
//! | its hash, with another path | is renamed, if the collection is signed |
//! | anything else | is retracted if it has a file, and otherwise removed |
//!
//! Anyone can make an unsigned collection, so that moves no file.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use vesna_proto::{ContentHash, Time};

use crate::collection::Collection;
use crate::list::RequestList;
use crate::request::Request;
use crate::selection::iter_prefixes;
use crate::{
    Change, CollectionListing, DownloadState, Downloads, Label, Member, Membership, Presence,
    Removal, Selection,
};

/// With more, a selection is checked only when the collection is read again.
const MAX_DIRECTORY_FINGERPRINT_COUNT: usize = 10_000;

/// Recognizes a path or a hash that an edition has listed. It is stored for every file alike, so it
/// does not tell a deleted file from one that was never requested.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Fingerprint(u64);

impl Fingerprint {
    pub(crate) fn new(bytes: &[u8]) -> Self {
        let mut prefix = [0; size_of::<u64>()];
        blake3::Hasher::new().update(bytes).finalize_xof().fill(&mut prefix);
        Self(u64::from_le_bytes(prefix))
    }

    pub(crate) fn from_label(label: &Label) -> Self {
        Self::new(label.to_path().as_bytes())
    }

    /// Returns the fingerprints of `hash` and of `path`.
    pub(crate) fn from_file(hash: &ContentHash, path: &str) -> [Self; 2] {
        [&hash.0, path.as_bytes()].map(Self::new)
    }
}

/// What the node has of the last opened edition in a directory.
#[derive(Default)]
struct EarlierEdition {
    fingerprints: BTreeSet<Fingerprint>,
    /// Of the paths whose content the new edition lists under a new path, so that other content there
    /// is no correction.
    vacated_paths: BTreeSet<Fingerprint>,
    /// Of the files that are members, and are neither gone nor retracted.
    kept_fingerprints: BTreeSet<Fingerprint>,
    /// See [`Collection::cancelled_fingerprints`].
    cancelled_fingerprints: BTreeSet<Fingerprint>,
    /// The IDs of the members that the new edition has not taken over, by hash and path.
    member_ids: BTreeMap<(ContentHash, String), u64>,
    /// The members that it cannot take over: duplicates, altered ones, and those being removed.
    unusable_ids: Vec<u64>,
}

impl EarlierEdition {
    /// Returns whether `member` is new or cancelled, or is a correction or another copy of a file that
    /// is kept.
    ///
    /// The author of an unsigned collection must not learn from corrections which files are kept.
    fn is_addition(&self, member: &Member, is_signed: bool) -> bool {
        let [hash, path] = Fingerprint::from_file(&member.hash, &member.label.to_path());
        let is_declined = |fingerprint| {
            self.fingerprints.contains(fingerprint)
                && !self.kept_fingerprints.contains(fingerprint)
                && !self.cancelled_fingerprints.contains(fingerprint)
        };
        !(is_declined(&hash)
            || (is_signed && is_declined(&path) && !self.vacated_paths.contains(&path)))
    }

    /// Returns the fingerprints of `member` if it is a cancelled file, or the correction of one.
    fn find_cancelled_file(&self, member: &Member, is_signed: bool) -> Option<[Fingerprint; 2]> {
        let fingerprints = Fingerprint::from_file(&member.hash, &member.label.to_path());
        let is_cancelled = fingerprints.iter().any(|own| self.cancelled_fingerprints.contains(own));
        (is_cancelled && self.is_addition(member, is_signed)).then_some(fingerprints)
    }

    /// Returns whether `member` is new content for the path of a file that is kept.
    fn is_correction(&self, member: &Member) -> bool {
        let [hash, path] = Fingerprint::from_file(&member.hash, &member.label.to_path());
        self.kept_fingerprints.contains(&path)
            && !self.vacated_paths.contains(&path)
            && !self.fingerprints.contains(&hash)
    }

    /// Returns whether `member` is a new path for the content of a member that is running.
    fn is_running_rename(&self, requests: &RequestList, member: &Member) -> bool {
        let (hash, path) = (member.hash, Fingerprint::from_label(&member.label));
        if self.fingerprints.contains(&path) && !self.vacated_paths.contains(&path) {
            return false;
        }
        let candidates = self.member_ids.range((hash, String::new())..);
        (candidates.take_while(|((other_hash, _), _)| *other_hash == hash))
            .filter_map(|(_, &id)| requests.get(id))
            .any(|member| member.state == DownloadState::Running)
    }

    fn take_same_member(&mut self, member: &Member) -> Option<u64> {
        self.member_ids.remove(&(member.hash, member.label.to_path()))
    }

    /// Takes a member that has a file with `hash`. An unfinished one may be saving its file now.
    fn take_renamed_member(&mut self, requests: &RequestList, hash: ContentHash) -> Option<u64> {
        let candidates = self.member_ids.range((hash, String::new())..);
        let (key, _) = (candidates.take_while(|((other_hash, _), _)| *other_hash == hash))
            .find(|&(_, &id)| requests.get(id).is_some_and(Request::has_file))?;
        self.member_ids.remove(&key.clone())
    }
}

impl Downloads {
    /// Makes the request `id` the collection in `directory`.
    pub(crate) fn open_edition(
        &mut self,
        now: Time,
        id: u64,
        listing: CollectionListing,
        directory: &Path,
    ) {
        let mut earlier = self.find_earlier_edition(directory, &listing);
        let added_selection = self.resolve_selection(directory, Selection::Added);
        let inherited = self.replace_earlier_editions(id, directory);
        let is_directory_absent = (self.iter_collections())
            .any(|(_, old)| old.directory == directory && old.is_directory_absent);
        let selects_lost_paths = self.get_collection(id).is_some_and(|old| old.selects_lost_paths);
        let (selected_paths, lost_paths) = match selects_lost_paths {
            true => (self.list_lost_paths(id), BTreeSet::new()),
            false => (BTreeSet::new(), self.list_lost_paths(id)),
        };
        let Some((state, mut selections)) = self.requests.update(id, |request| {
            let is_reloaded = request.collection.is_some();
            let default_selection = if is_reloaded { Selection::All } else { Selection::Added };
            request.label = Label { name: listing.title.clone(), ..Label::default() };
            (request.tags, request.fallbacks) = (None, Vec::new());
            let collection = Collection {
                lost_paths,
                is_directory_absent,
                ..build_collection(&listing, directory)
            };
            request.collection = Some(collection.into());
            if let Some(inherited) = inherited {
                (request.mount_point, request.is_retained, request.is_retained_by_directory) =
                    inherited;
            }
            let selection = request.selection.take().map_or(default_selection, |own| *own);
            let other_selection = request.other_selection.take().map(|other| *other);
            (request.state, Vec::from_iter(other_selection.into_iter().chain([selection])))
        }) else {
            return;
        };
        for selection in selections.iter_mut().filter(|selection| **selection == Selection::Added) {
            *selection = added_selection.clone();
        }
        self.requests.stale_collections.insert(id);
        let is_signed = listing.publisher_key.is_some();

        let same_ids: Vec<Option<u64>> =
            listing.members.iter().map(|member| earlier.take_same_member(member)).collect();
        let (file_count, mut correction_ids) = (same_ids.len(), Vec::new());
        let mut cancelled_fingerprints = BTreeSet::new();
        for (index, (member, same_id)) in listing.members.into_iter().zip(same_ids).enumerate() {
            // The corrected file is retracted now, and no later request would replace it.
            let is_correction = is_signed && earlier.is_correction(&member);
            // A command may be waiting for a renamed file.
            let is_required =
                is_correction || (is_signed && earlier.is_running_rename(&self.requests, &member));
            let is_selected = is_required
                || selected_paths.contains(&Fingerprint::from_label(&member.label))
                || selections.iter().any(|selection| match selection {
                    Selection::Added => earlier.is_addition(&member, is_signed),
                    _ => selection.contains(&member.label),
                });
            let cancelled_file = earlier.find_cancelled_file(&member, is_signed);
            let Member { hash, label } = member;
            let old_id = same_id.or_else(|| {
                is_signed.then(|| earlier.take_renamed_member(&self.requests, hash))?
            });
            // The trailing separator marks an output path as a directory.
            let add_request = || self.requests.add(hash, Some(directory.join("")), label.clone());
            let member_id = old_id.or_else(|| is_selected.then(add_request));
            correction_ids.extend(member_id.filter(|_| is_required));
            if let Some(member_id) = member_id {
                self.assign_member(now, member_id, Membership { id, index }, label, is_signed);
            } else {
                cancelled_fingerprints.extend(cancelled_file.into_iter().flatten());
            }
        }
        self.update_collection(id, |found| found.cancelled_fingerprints = cancelled_fingerprints);
        let unlisted_ids = earlier.member_ids.into_values().chain(earlier.unusable_ids);
        for (member_id, index) in unlisted_ids.zip(file_count..) {
            self.retract_member(now, member_id, Membership { id, index }, is_signed);
        }
        self.restore_signed_names(now, id);
        if state == DownloadState::Running {
            let selected =
                selections.iter().flat_map(|selection| self.list_selected_members(id, selection));
            for member_id in BTreeSet::from_iter(selected.chain(correction_ids)) {
                self.resume_request(now, member_id);
            }
        }
    }

    /// Ends the retention of the editions in `directory` other than `id`. Returns their mount point,
    /// whether one was retained, and whether only by its directory.
    fn replace_earlier_editions(
        &mut self,
        id: u64,
        directory: &Path,
    ) -> Option<(Option<PathBuf>, bool, bool)> {
        let editions = (self.iter_collections())
            .filter(|(request, collection)| request.id != id && collection.directory == directory);
        let mut inherited = None;
        for earlier_id in Vec::from_iter(editions.map(|(request, _)| request.id)) {
            self.requests.stale_collections.insert(earlier_id);
            inherited = self.requests.update(earlier_id, |earlier| {
                (
                    earlier.mount_point.clone(),
                    std::mem::take(&mut earlier.is_retained),
                    earlier.is_retained_by_directory,
                )
            });
        }
        inherited
    }

    /// Reports each request for the collection `hash` again, as when its status has become known.
    pub fn report_collection(&mut self, hash: ContentHash) {
        let requests = self.iter_collections().filter(|(request, _)| request.hash == hash);
        for id in Vec::from_iter(requests.map(|(request, _)| request.id)) {
            self.report_change(id, Change::State);
        }
    }

    /// Adds the fingerprints of its members to the collection `id`. Format version 2 stored none,
    /// and a list of version 3 may lack [`Collection::hashes_by_path`].
    pub(crate) fn add_member_fingerprints(&mut self, id: u64) {
        let members = self.requests.iter_members(id).filter(|member| !member.is_retracted);
        let fingerprints: Vec<[Fingerprint; 2]> = members
            .map(|member| Fingerprint::from_file(&member.hash, &member.label.to_path()))
            .collect();
        self.update_collection(id, |collection| {
            collection.fingerprints.extend(fingerprints.as_flattened());
            if collection.publisher_key.is_some() && collection.hashes_by_path.is_empty() {
                collection
                    .hashes_by_path
                    .extend(fingerprints.iter().map(|&[hash, path]| (path, hash)));
            }
            if std::mem::take(&mut collection.lacks_only_lost_files) {
                collection.lost_paths.extend(collection.hashes_by_path.keys());
            }
        });
    }

    /// A list of format version 2 may have several editions in one `directory`.
    fn find_earlier_edition(
        &self,
        directory: &Path,
        listing: &CollectionListing,
    ) -> EarlierEdition {
        let listed_files = (listing.members.iter())
            .map(|member| Fingerprint::from_file(&member.hash, &member.label.to_path()));
        let mut earlier = EarlierEdition::default();
        for (request, collection) in
            self.iter_collections().filter(|(_, collection)| collection.directory == directory)
        {
            earlier.fingerprints.extend(&collection.fingerprints);
            earlier.cancelled_fingerprints.extend(&collection.cancelled_fingerprints);
            let renamed_hashes: BTreeSet<_> = (listed_files.clone())
                .filter(|[hash, path]| collection.hashes_by_path.get(path) != Some(hash))
                .map(|[hash, _]| hash)
                .collect();
            let vacated = (collection.hashes_by_path.iter())
                .filter(|(_, hash)| renamed_hashes.contains(hash));
            earlier.vacated_paths.extend(vacated.map(|(&path, _)| path));
            for member in self.requests.iter_members(request.id) {
                let is_altered = member.is_retracted && member.state == DownloadState::Missing;
                if is_altered || member.removal.is_some() {
                    earlier.unusable_ids.push(member.id);
                    continue;
                }
                let path = member.label.to_path();
                let fingerprints = Fingerprint::from_file(&member.hash, &path);
                if !member.is_retracted && member.presence != Presence::Gone {
                    earlier.kept_fingerprints.extend(fingerprints);
                }
                let duplicate_id = earlier.member_ids.insert((member.hash, path), member.id);
                earlier.unusable_ids.extend(duplicate_id);
            }
        }
        earlier
    }

    fn assign_member(
        &mut self,
        now: Time,
        id: u64,
        membership: Membership,
        label: Label,
        is_signed: bool,
    ) {
        let keeps_path = self.requests.get(id).is_some_and(|member| self.is_renamed_edit(member));
        let needs_move = self.requests.update(id, |member| {
            let has_new_path = member.is_retracted || member.label.to_path() != label.to_path();
            member.needs_move |= is_signed && has_new_path && !keeps_path && member.has_file();
            (member.is_retracted, member.is_hidden) = (false, false);
            (member.label, member.member_of) = (label, Some(membership));
            member.needs_move
        });
        match needs_move {
            // A verification that is running would save a second file under the new name.
            Some(true) => self.stop_member(now, id),
            _ => self.report_change(id, Change::State),
        }
    }

    fn retract_member(&mut self, now: Time, id: u64, membership: Membership, is_signed: bool) {
        let has_file = self.requests.update(id, |member| {
            member.needs_move |= is_signed && !member.is_retracted && member.has_file();
            (member.is_retracted, member.is_hidden) = (true, false);
            member.member_of = Some(membership);
            member.has_file()
        });
        match has_file {
            Some(true) => self.stop_member(now, id),
            _ => self.start_removals(now, &[id].into(), Removal::KeepFile),
        }
    }
}

fn build_collection(listing: &CollectionListing, directory: &Path) -> Collection {
    let fingerprints = (listing.members.iter())
        .map(|member| Fingerprint::from_file(&member.hash, &member.label.to_path()));
    let signed_fingerprints = fingerprints.clone().filter(|_| listing.publisher_key.is_some());
    let sanitized_files = (listing.sanitized_files.iter())
        .filter(|_| listing.publisher_key.is_some())
        .map(|(path, hash)| Fingerprint::from_file(hash, path));
    let file_counts = count_files_by_directory(listing.members.iter().map(|member| &member.label));
    Collection {
        directory: directory.to_owned(),
        publisher_key: listing.publisher_key.clone(),
        serial: listing.serial,
        origin: listing.origin,
        listed_file_count: listing.members.len(),
        fingerprints: fingerprints.flatten().collect(),
        hashes_by_path: signed_fingerprints.map(|[hash, path]| (path, hash)).collect(),
        sanitized_files: sanitized_files.map(|[hash, path]| (path, hash)).collect(),
        directory_fingerprints: file_counts.as_ref().map(|counts| counts.keys().copied().collect()),
        file_counts_by_directory: (file_counts.filter(|_| listing.publisher_key.is_none()))
            .unwrap_or_default(),
        ..Collection::default()
    }
}

/// Returns the number of `labels` below each directory, or `None` if there are more directories than
/// [`MAX_DIRECTORY_FINGERPRINT_COUNT`].
pub(crate) fn count_files_by_directory<'a>(
    labels: impl Iterator<Item = &'a Label>,
) -> Option<BTreeMap<Fingerprint, usize>> {
    let mut file_counts = BTreeMap::new();
    for path in labels.map(Label::to_path) {
        for prefix in iter_prefixes(&path).filter(|prefix| *prefix != path) {
            *file_counts.entry(Fingerprint::new(prefix.as_bytes())).or_default() += 1;
        }
        if file_counts.len() > MAX_DIRECTORY_FINGERPRINT_COUNT {
            return None;
        }
    }
    Some(file_counts)
}
