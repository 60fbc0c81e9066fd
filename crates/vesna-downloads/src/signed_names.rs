//! Ensures that no path of a signed collection has other content when a request for it completes.
//!
//! A member at another member's path is moved back. Any other file may be the user's own, so it
//! stays, and fails the collection.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use vesna_proto::{ContentHash, Time};

use crate::collection::Collection;
use crate::edition::Fingerprint;
use crate::members::MemberStage;
use crate::request::Request;
use crate::{Action, DownloadFailure, DownloadState, Downloads, Presence};

/// The argument of [`Action::CheckNames`]: the signed paths at which no completed member is.
#[derive(Debug, PartialEq)]
pub struct NameCheck {
    /// The directory of the collection.
    pub directory: PathBuf,
    /// Whether `directory` does not exist. The storage sets it.
    pub is_directory_absent: bool,
    id: u64,
    sequence_number: u64,
    hashes_by_path: BTreeMap<Fingerprint, Fingerprint>,
}

impl NameCheck {
    /// Returns a predicate for the hash that the file at `path` must have, unless it may have any.
    pub fn find_hash_matcher(&self, path: &Path) -> Option<impl Fn(ContentHash) -> bool + use<>> {
        let expected = *self.hashes_by_path.get(&fingerprint_path(&self.directory, path)?)?;
        Some(move |hash: ContentHash| Fingerprint::new(&hash.0) == expected)
    }
}

/// A [`NameCheck`] that has been started and has not passed.
#[derive(Clone, PartialEq)]
pub(crate) enum NameCheckStage {
    Running { sequence_number: u64 },
    Failed { path: String },
}

impl Downloads {
    /// Makes the collection `id` await a [`NameCheck`]. Marks each member for a move, if the user
    /// has given its file a path that the collection lists with other content.
    pub(crate) fn restore_signed_names(&mut self, now: Time, id: u64) {
        let Some(collection) = self.get_collection(id) else { return };
        let hashes_by_path = collection.index_saved_paths();
        if hashes_by_path.is_empty() {
            return;
        }
        // The episode has got a numbered name while another file had its own.
        let displaced_hash = match &collection.name_check_stage {
            Some(NameCheckStage::Failed { path }) => {
                fingerprint_path(&collection.directory, path.as_ref())
                    .and_then(|path| hashes_by_path.get(&path))
            }
            _ => None,
        };
        let misnamed_members = self.requests.iter_members(id).filter(|member| {
            member.has_file()
                && !member.needs_move
                && member.removal.is_none()
                && collection.fingerprint_file(member).is_some_and(|(path, hash)| {
                    let is_displaced = || {
                        let path = member.saved_path().and_then(remove_name_number);
                        let path =
                            path.and_then(|path| fingerprint_path(&collection.directory, &path));
                        [displaced_hash, path.and_then(|path| hashes_by_path.get(&path))]
                            .contains(&Some(&hash))
                    };
                    hashes_by_path
                        .get(&path)
                        .map_or_else(is_displaced, |&expected| expected != hash)
                })
        });
        for member_id in Vec::from_iter(misnamed_members.map(|member| member.id)) {
            self.requests.update(member_id, |member| member.needs_move = true);
            self.stop_member(now, member_id);
        }
        self.update_collection(id, |collection| {
            (collection.needs_name_check, collection.name_check_stage) = (true, None);
        });
        self.requests.stale_collections.insert(id);
    }

    /// Returns the state and the failure of the collection `id`, whose members are completed.
    /// Starts its [`NameCheck`] if that is due.
    pub(crate) fn advance_name_check(
        &mut self,
        id: u64,
    ) -> (DownloadState, Option<DownloadFailure>) {
        self.start_name_check(id);
        match self.get_collection(id).and_then(|collection| collection.name_check_stage.clone()) {
            None => (DownloadState::Completed, None),
            Some(NameCheckStage::Running { .. }) => (DownloadState::Running, None),
            Some(NameCheckStage::Failed { path }) => {
                (DownloadState::Failed, Some(DownloadFailure::NameConflict { path }))
            }
        }
    }

    fn start_name_check(&mut self, id: u64) {
        let is_due = |collection: &&Collection| {
            collection.needs_name_check && collection.name_check_stage.is_none()
        };
        let Some(collection) = self.get_collection(id).filter(is_due) else { return };
        let mut hashes_by_path = collection.index_saved_paths();
        let members = self.iter_stage(id, MemberStage::Completed);
        for (path, hash) in members.filter_map(|member| collection.fingerprint_file(member)) {
            if hashes_by_path.get(&path) == Some(&hash) {
                hashes_by_path.remove(&path);
            }
        }
        if hashes_by_path.is_empty() {
            return self.update_collection(id, |collection| collection.needs_name_check = false);
        }
        let (directory, sequence_number) = (collection.directory.clone(), self.name_check_count);
        self.name_check_count += 1;
        self.update_collection(id, |collection| {
            collection.name_check_stage = Some(NameCheckStage::Running { sequence_number });
        });
        let check = NameCheck {
            directory,
            is_directory_absent: false,
            id,
            sequence_number,
            hashes_by_path,
        };
        self.actions.push_back(Action::CheckNames(check));
    }

    /// Handles the answer to [`Action::CheckNames`]: a file that has an unexpected hash, if any.
    pub fn handle_names_checked(
        &mut self,
        now: Time,
        NameCheck { directory, is_directory_absent, id, sequence_number, .. }: NameCheck,
        conflicting_path: Option<PathBuf>,
    ) {
        let stage = self.get_collection(id).and_then(|found| found.name_check_stage.as_ref());
        // A later request has its own check.
        if stage != Some(&NameCheckStage::Running { sequence_number }) {
            return;
        }
        self.update_collection(id, |collection| {
            // The stage is not stored, so a failed check is repeated after a restart.
            collection.needs_name_check = conflicting_path.is_some();
            collection.name_check_stage = conflicting_path
                .map(|path| NameCheckStage::Failed { path: path.to_string_lossy().into() });
        });
        // The request reports `directory` as its result, so the moved members are copied back.
        if is_directory_absent {
            let moved_members = self.iter_stage(id, MemberStage::Completed).filter(|member| {
                member.saved_path().is_some_and(|path| !path.starts_with(&directory))
            });
            for member_id in Vec::from_iter(moved_members.map(|member| member.id)) {
                self.resume_request(now, member_id);
            }
        }
        self.requests.stale_collections.insert(id);
        self.refresh_collections(now);
    }

    /// Returns whether the file of `member` is altered, and has a name of the user's choice in the
    /// directory of its signed collection. It occupies no signed path, so it needs no move.
    pub(crate) fn is_renamed_edit(&self, member: &Request) -> bool {
        let has_unlisted_path = |(collection, path): (&Collection, &Path)| {
            collection.publisher_key.is_some()
                && path.starts_with(&collection.directory)
                && !path.ends_with(member.label.to_path())
                && !collection.is_signed_path(path)
                && !remove_name_number(path).is_some_and(|path| collection.is_signed_path(&path))
        };
        member.presence == Presence::Altered
            && self.find_collection(member).zip(member.saved_path()).is_some_and(has_unlisted_path)
    }

    pub(crate) fn get_collection(&self, id: u64) -> Option<&Collection> {
        self.requests.get(id)?.collection.as_deref()
    }
}

impl Collection {
    /// Returns whether the collection is signed, and lists a file that is saved as `path`.
    pub(crate) fn is_signed_path(&self, path: &Path) -> bool {
        fingerprint_path(&self.directory, path).is_some_and(|path| {
            self.hashes_by_path.contains_key(&path)
                || self.sanitized_files.iter().any(|file| file.0 == path)
        })
    }

    /// Returns [`Self::hashes_by_path`] with the sanitized paths, and without the paths that files
    /// of different content share after sanitizing.
    fn index_saved_paths(&self) -> BTreeMap<Fingerprint, Fingerprint> {
        let mut hashes_by_path = BTreeMap::from_iter(self.sanitized_files.iter().copied());
        hashes_by_path.extend(&self.hashes_by_path);
        for (path, hash) in &self.sanitized_files {
            if hashes_by_path.get(path) != Some(hash) {
                hashes_by_path.remove(path);
            }
        }
        hashes_by_path
    }

    /// Returns the fingerprints of the path and of the hash of the file of `member`.
    fn fingerprint_file(&self, member: &Request) -> Option<(Fingerprint, Fingerprint)> {
        let path = fingerprint_path(&self.directory, member.saved_path()?)?;
        Some((path, Fingerprint::new(&member.hash.0)))
    }
}

/// Returns `a.mp3` for the `path` `a (2).mp3`, or `None` if its name has no such number.
pub(crate) fn remove_name_number(path: &Path) -> Option<PathBuf> {
    let (stem, suffix) = path.file_name()?.to_str()?.rsplit_once(" (")?;
    let (number, extension) = suffix.split_once(')')?;
    number.parse::<u8>().is_ok().then(|| path.with_file_name(format!("{stem}{extension}")))
}

/// Returns the fingerprint of `path` relative to `directory`.
fn fingerprint_path(directory: &Path, path: &Path) -> Option<Fingerprint> {
    let names = path.strip_prefix(directory).ok()?.iter().map(|name| name.to_str());
    Some(Fingerprint::new(names.collect::<Option<Vec<_>>>()?.join("/").as_bytes()))
}
