//! Keeps the names in the directory of a signed collection true.
//!
//! An intact download that the opened edition no longer lists at its path is renamed: to its listed
//! path, or else into the directory of retracted files. A name that the user has chosen stays until
//! an edition changes that file. While a listed name has other content, the collection fails.
//!
//! The renames are computed from the records each time, so a kill only interrupts them.

use std::collections::{BTreeSet, HashSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use vesna_proto::{ContentHash, Time};

use super::queries::remove_name_number;
use crate::action::SignedDirectory;
use crate::collection::{Collection, RETRACTED_SUFFIX, get_retracted_directory};
use crate::entry::{DownloadEntry, Role};
use crate::{Action, Change, Downloads, Listing, Target};

/// An [`Action::RenameFiles`] that is not answered.
pub(super) struct RunningRenames {
    directory: PathBuf,
    /// Of the files that it may rename.
    hashes: HashSet<ContentHash>,
}

/// Returns the path of the file of `entry` in `directory`, with and without its number.
fn get_relative_paths(directory: &Path, entry: &DownloadEntry) -> Option<[String; 2]> {
    let path = entry.get_saved_path()?.strip_prefix(directory).ok()?;
    let mut names: Vec<&str> = path.iter().map(|name| name.to_str()).collect::<Option<_>>()?;
    let numbered_path = names.join("/");
    let name = remove_name_number(names.pop()?);
    names.push(&name);
    Some([numbered_path, names.join("/")])
}

impl Downloads {
    /// Returns the directories whose names a check of the saved files must examine.
    pub fn list_signed_directories(&self) -> Vec<SignedDirectory> {
        let collections = self.iter_collections().filter(|(_, own)| !own.is_cleared);
        collections.filter_map(|(entry, _)| self.describe_signed_directory(entry.id)).collect()
    }

    /// Returns whether the answer to an [`Action::RenameFiles`] is due, so that paths may be stale.
    pub fn is_renaming_files(&self) -> bool {
        !self.running_renames.is_empty()
    }

    /// Handles a check that has found other content under the names of the files `conflicts`.
    pub fn handle_names_checked(&mut self, now: Time, id: u64, conflicts: &[usize]) {
        if !self.has_unsettled_names(id)
            && self.get_collection(id).is_some_and(|own| own.conflicts != conflicts)
        {
            self.schedule_renames(id);
            self.refresh_collections(now);
        }
    }

    /// Handles the answer to [`Action::RenameFiles`], which follows the changes of the records.
    pub fn handle_files_renamed(&mut self, now: Time, id: u64, conflicts: Vec<usize>) {
        let Some(renames) = self.running_renames.remove(&id) else { return };
        if let Some(collection) = self.get_collection(id) {
            let members = self.entries.iter_members(id);
            let used_paths: HashSet<String> = members
                .filter_map(|member| get_relative_paths(&collection.directory, member))
                .flatten()
                .collect();
            let has_former_paths = !collection.former_paths.is_empty();
            let has_other_conflicts = collection.conflicts != conflicts;
            self.update_collection(id, |collection| {
                collection.former_paths.retain(|path| used_paths.contains(path));
                collection.conflicts = conflicts;
            });
            if has_former_paths {
                self.mark_unstored(id, Duration::ZERO);
            }
            if has_other_conflicts {
                self.notify_user(id, Change::State);
            }
            self.entries.stale_collections.insert(id);
        }
        for hash in renames.hashes {
            if self.entries.iter_by_hash(hash).any(|entry| entry.removal.is_some()) {
                self.advance_transfer(now, hash);
            }
        }
        self.refresh_collections(now);
    }

    /// Returns the former paths for `successor`, which takes over the directory of the collection
    /// `id`: where that has or would save each file that `successor` renames, corrects or drops.
    pub(super) fn list_former_paths(&self, id: u64, successor: &Listing) -> BTreeSet<String> {
        let Some(collection) = self.get_collection(id).filter(|own| own.is_signed()) else {
            return BTreeSet::new();
        };
        let kept_files: HashSet<(&str, ContentHash)> =
            successor.files.iter().map(|file| (file.get_saved_path(), file.hash)).collect();
        let mut paths = collection.former_paths.clone();
        for (index, file) in collection.listing.files.iter().enumerate() {
            if !kept_files.contains(&(file.get_saved_path(), file.hash)) {
                paths.insert(file.get_saved_path().to_owned());
                let member = self.entries.get(collection.get_member_id(index));
                let saved_paths =
                    member.and_then(|member| get_relative_paths(&collection.directory, member));
                paths.extend(saved_paths.map(|[path, _]| path));
            }
        }
        paths
    }

    /// Returns the former paths for `listing`, which takes `directory` from no collection: those
    /// of the downloads there that it does not list.
    pub(super) fn list_dropped_paths(
        &self,
        directory: &Path,
        listing: &Listing,
    ) -> BTreeSet<String> {
        let hashes: HashSet<ContentHash> = listing.files.iter().map(|file| file.hash).collect();
        let dropped = (self.entries.iter_below(directory))
            .filter(|entry| listing.publisher_key.is_some() && !hashes.contains(&entry.hash));
        dropped.filter_map(|entry| Some(get_relative_paths(directory, entry)?[0].clone())).collect()
    }

    /// Has the names of the collection `id` corrected and checked, if it is signed and listed.
    pub(super) fn schedule_renames(&mut self, id: u64) {
        if self.get_collection(id).is_some_and(|own| own.is_signed() && !own.is_cleared) {
            self.due_rename_ids.insert(id);
            self.entries.stale_collections.insert(id);
        }
    }

    /// Returns whether the collection `id` must neither start a member nor finish.
    pub(super) fn has_unsettled_names(&self, id: u64) -> bool {
        self.due_rename_ids.contains(&id) || self.running_renames.contains_key(&id)
    }

    /// Returns whether the storage may be renaming a file with `hash`, whose path is then stale.
    pub(super) fn is_being_renamed(&self, hash: ContentHash) -> bool {
        self.running_renames.values().any(|renames| renames.hashes.contains(&hash))
    }

    /// Issues the scheduled renames of each stored edition in whose directory the storage is idle.
    pub(super) fn start_due_renames(&mut self) {
        for id in self.due_rename_ids.clone() {
            let Some(directory) = self.describe_signed_directory(id) else {
                self.due_rename_ids.remove(&id);
                continue;
            };
            // A target without an entry is a member of a replaced edition.
            let is_saving = self.publishing_hashes.keys().any(|&target_id| {
                let target = self.entries.get(target_id);
                target.is_none_or(|own| own.get_membership().is_some_and(|own| own.id == id))
            });
            let is_renaming = self.running_renames.contains_key(&id)
                || self.running_renames.values().any(|other| other.directory == directory.path);
            if is_saving || is_renaming || self.unstored_edition_ids.contains(&id) {
                continue;
            }
            let targets = self.list_renames(id);
            let hashes = targets.iter().map(|target| target.hash).collect();
            self.due_rename_ids.remove(&id);
            self.running_renames
                .insert(id, RunningRenames { directory: directory.path.clone(), hashes });
            self.actions.push_back(Action::RenameFiles { directory, targets });
        }
    }

    fn describe_signed_directory(&self, id: u64) -> Option<SignedDirectory> {
        let collection = self.get_collection(id).filter(|own| own.is_signed())?;
        Some(SignedDirectory {
            id,
            path: collection.directory.clone(),
            listing: collection.listing.clone(),
        })
    }

    /// Applies the rule to the collection `id`. The retracted files come first, to free their names.
    fn list_renames(&self, id: u64) -> Vec<Target> {
        let Some(collection) = self.get_collection(id) else { return Vec::new() };
        let files = &collection.listing.files;
        let listed_files: HashSet<(&str, ContentHash)> =
            files.iter().map(|file| (file.get_saved_path(), file.hash)).collect();
        let mut chosen_paths: HashSet<&str> = listed_files.iter().map(|&(path, _)| path).collect();
        chosen_paths.extend(collection.former_paths.iter().map(String::as_str));
        let listed_hashes: HashSet<ContentHash> = files.iter().map(|file| file.hash).collect();
        let (mut retractions, mut renames) = (Vec::new(), Vec::new());
        for member in self.entries.iter_members(id) {
            if !member.is_saved() || member.removal.is_some() {
                continue;
            }
            let is_retracted = matches!(member.role, Role::Retracted(_));
            let needs_rename = match get_relative_paths(&collection.directory, member) {
                Some(paths) => {
                    // A numbered copy of listed content may be the only intact one, since a start
                    // takes each record for intact until the storage has checked it.
                    let is_spare_copy = is_retracted && listed_hashes.contains(&member.hash);
                    let paths = if is_spare_copy { &paths[..1] } else { &paths[..] };
                    !listed_files.contains(&(paths[0].as_str(), member.hash))
                        && paths.iter().any(|path| chosen_paths.contains(path.as_str()))
                }
                // An edition lists a retracted file again.
                None => {
                    let path = member.get_saved_path();
                    !is_retracted && path.is_some_and(|own| !own.starts_with(&collection.directory))
                }
            };
            if needs_rename && is_retracted {
                let output_path = Some(get_retracted_directory(&collection.directory).join(""));
                retractions.push(Target { output_path, ..self.build_target(member) });
            } else if needs_rename {
                renames.push(self.build_target(member));
            }
        }
        retractions.append(&mut renames);
        retractions
    }

    /// Returns the signed collection whose directory of retracted files has `path`.
    pub(super) fn find_retracting_collection(&self, path: &Path) -> Option<(u64, &Collection)> {
        path.ancestors().skip(1).find_map(|directory| {
            let name = directory.file_name()?.to_str()?.strip_suffix(RETRACTED_SUFFIX)?;
            let id = *self.entries.collections_by_directory.get(&directory.with_file_name(name))?;
            Some((id, self.get_collection(id).filter(|own| own.is_signed())?))
        })
    }
}
