//! Follows a collection's directory when the user renames or deletes it.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use crate::request::Request;
use crate::{Action, Change, Downloads, Presence, Selection};

/// A directory beside that of a collection, in which all of its files now are.
#[derive(Debug, PartialEq)]
pub struct DirectoryRename {
    /// The directory of the collection.
    pub old_directory: PathBuf,
    /// Where its disk is mounted.
    pub mount_point: Option<PathBuf>,
    /// The directory that has `paths`.
    pub directory: PathBuf,
    /// The files of the members that are neither retracted nor in the trash.
    pub paths: BTreeSet<PathBuf>,
    id: u64,
}

/// The directory of a signed collection, which may have been deleted or trashed with its files.
pub struct DirectoryCheck {
    /// The request for the collection.
    pub id: u64,
    /// The directory of the collection.
    pub directory: PathBuf,
    /// Where its disk is mounted.
    pub mount_point: Option<PathBuf>,
    /// The last path of one of those files.
    pub member_path: PathBuf,
}

/// Returns whether `path` is below the trash directory of Linux, macOS or Windows.
pub(crate) fn is_in_trash(path: &Path) -> bool {
    path.ancestors().skip(1).any(|directory| {
        let name = directory.file_name().unwrap_or_default().to_string_lossy();
        name.starts_with(".Trash")
            || name.eq_ignore_ascii_case("$Recycle.Bin")
            || directory.ends_with("Trash/files")
    })
}

/// Returns whether `path` is what a move to the trash makes of `directory`. The trash may append
/// a number to the name, and that of Windows replaces the name. In that of freedesktop.org, any
/// directory in `files` was trashed as a whole.
fn is_trashed_directory(path: &Path, directory: &Path) -> bool {
    let [name, old_name] =
        [path, directory].map(|path| path.file_name().unwrap_or_default().to_string_lossy());
    let is_trash_item = path.parent().is_some_and(|parent| parent.ends_with("files"));
    is_in_trash(path) && (is_trash_item || name.starts_with(&*old_name) || name.starts_with("$R"))
}

/// Returns the ancestor of the file of `member` that is at the depth of its collection's directory.
fn find_root_directory(member: &Request) -> Option<&Path> {
    member.saved_path()?.ancestors().nth(member.label.to_path().split('/').count())
}

impl Downloads {
    /// Returns whether the file of `member` is in the trash with the collection's directory, or has
    /// vanished with its output directory or its disk.
    pub(crate) fn is_unavailable(&self, member: &Request) -> bool {
        let Some((path, collection)) = member.saved_path().zip(self.find_collection(member)) else {
            return false;
        };
        match path.starts_with(&collection.directory) {
            true => member.presence == Presence::DiskAbsent,
            false => {
                member.presence.is_present()
                    && find_root_directory(member)
                        .is_some_and(|root| is_trashed_directory(root, &collection.directory))
            }
        }
    }

    /// Returns a check for each signed collection that has an unavailable member.
    pub fn list_directory_checks(&self) -> Vec<DirectoryCheck> {
        let signed = self.iter_collections().filter(|(request, _)| request.is_signed());
        let checks = signed.filter_map(|(request, collection)| {
            let mut members = self.requests.iter_members(request.id);
            Some(DirectoryCheck {
                member_path: members
                    .find(|member| self.is_unavailable(member))?
                    .saved_path()?
                    .into(),
                id: request.id,
                directory: collection.directory.clone(),
                mount_point: request.mount_point.clone(),
            })
        });
        checks.collect()
    }

    /// Handles the `ids` of the [`DirectoryCheck`]s whose directory is absent from its mounted disk.
    pub fn set_absent_directories(&mut self, ids: &BTreeSet<u64>) {
        let changed = (self.iter_collections())
            .filter(|(request, found)| found.is_directory_absent != ids.contains(&request.id));
        for id in Vec::from_iter(changed.map(|(request, _)| request.id)) {
            self.update_collection(id, |found| found.is_directory_absent = ids.contains(&id));
        }
    }

    /// Returns the renames that the paths of the members suggest. The disk must confirm them.
    pub fn list_directory_renames(&self) -> Vec<DirectoryRename> {
        self.iter_collections().filter_map(|(request, _)| self.find_rename(request)).collect()
    }

    fn find_rename(&self, request: &Request) -> Option<DirectoryRename> {
        let members = (self.requests.iter_members(request.id))
            .filter(|member| member.has_file() && !member.is_retracted)
            .filter(|member| !member.saved_path().is_some_and(is_in_trash));
        let mut members = members.peekable();
        let [retracted_directory, old_directory] = self.find_directories(request)?;
        let mut roots = self.requests.iter_members(request.id).filter_map(find_root_directory);
        if roots.any(|root| is_trashed_directory(root, &old_directory)) {
            return None;
        }
        let parent = old_directory.parent()?;
        let directory =
            parent.join(members.peek()?.saved_path()?.strip_prefix(parent).ok()?.iter().next()?);
        if [&old_directory, &retracted_directory].contains(&&directory)
            || self.iter_collections().any(|(_, other)| other.directory.starts_with(&directory))
        {
            return None;
        }
        let get_path = |member: &Request| {
            // At another depth, `directory` is a parent or a subdirectory of the moved one.
            let is_inside = find_root_directory(member) == Some(&directory);
            member.saved_path().filter(|_| is_inside && !member.needs_move).map(PathBuf::from)
        };
        let paths = members.map(get_path).collect::<Option<_>>()?;
        let (id, mount_point) = (request.id, request.mount_point.clone());
        Some(DirectoryRename { old_directory, mount_point, directory, paths, id })
    }

    /// Applies the confirmed `rename` and returns true, unless the members have changed since.
    pub fn handle_directory_rename(&mut self, rename: &DirectoryRename) -> bool {
        let DirectoryRename { old_directory, directory, id, .. } = rename;
        if self.requests.get(*id).and_then(|request| self.find_rename(request)).as_ref()
            != Some(rename)
        {
            return false;
        }
        self.update_collection(*id, |collection| collection.directory = directory.clone());
        for member_id in self.requests.list_member_ids(*id) {
            self.requests.update(member_id, |member| member.output_path = Some(directory.join("")));
        }
        self.actions.push_back(Action::ReserveDirectory(directory.clone()));
        self.actions.push_back(Action::ReleaseDirectory(old_directory.clone()));
        self.report_change(*id, Change::State);
        true
    }

    /// Returns `selection` for the collection in `directory`. Once the user has deleted that as a
    /// whole, every file counts as added.
    pub(crate) fn resolve_selection(&self, directory: &Path, selection: Selection) -> Selection {
        let is_deleted = self.iter_collections().any(|(request, collection)| {
            collection.is_directory_deleted
                && collection.directory == directory
                && (self.requests.iter_members(request.id))
                    .all(|member| member.is_retracted || !member.has_file())
        });
        if is_deleted && selection == Selection::Added { Selection::All } else { selection }
    }
}
