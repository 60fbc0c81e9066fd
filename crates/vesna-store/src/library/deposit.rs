//! The library as the deposit's ledger sees it.

use std::path::Path;

use parking_lot::Mutex;
use vesna_proto::ContentHash;
use vesna_proto::deposit::{Absence, AbsentFile, FileOrigin, LibraryFile, Member, Removal};

use super::collections::ListState;
use super::{CommandEffect, CommandListener, EntryState, Library};
use crate::Collection;

/// The commands that the deposit has not seen.
#[derive(Default)]
pub(crate) struct Removals(pub(crate) Mutex<Vec<Removal>>);

impl CommandListener for Removals {
    fn apply(&self, effect: &CommandEffect) {
        for path in &effect.withdrawn_paths {
            let removal =
                Removal { path: path.clone(), hashes: effect.intact.clone(), has_files: true };
            self.0.lock().push(removal);
        }
    }
}

impl Library {
    /// Returns the files that are offered by name, in the order of their paths.
    pub(crate) fn list_deposit_files(&self) -> Vec<LibraryFile> {
        let mut files = Vec::new();
        self.visit_entries(None, |entry| {
            if entry.state == EntryState::Offered {
                files.push(LibraryFile::new(entry.file, FileOrigin::from_path(&entry.path)));
            }
        });
        files
    }

    /// Returns the offered editions and statements, each with its shards if it is a catalog.
    pub(crate) fn list_deposit_editions(&self) -> Vec<(LibraryFile, Vec<ContentHash>)> {
        let lists = self.list_deposit_lists().into_iter();
        let editions = lists.filter(|list| list.state == ListState::Complete).map(|list| {
            let origin =
                FileOrigin::from_collection(list.file.name.clone(), list.directory.as_deref());
            let mut file = LibraryFile::new(list.file, origin);
            let mut shards = Vec::new();
            if list.directory.is_none() {
                file.members = list.members.iter().map(|&hash| Member::new(hash, "")).collect();
                shards = list.members;
            } else if let Ok(listed) = Collection::parse(&list.content) {
                let members = listed.members.iter().take(list.members.len());
                file.members =
                    members.map(|member| Member::new(member.hash, &member.path)).collect();
            }
            file.content = Some(list.content);
            (file, shards)
        });
        editions.collect()
    }

    /// Returns why the library does not offer `file`.
    pub(crate) fn explain_absence(&self, file: &AbsentFile) -> Absence {
        if self.is_content_withdrawn(&file.hash) {
            return Absence::Withdrawn;
        }
        match self.find_entry(&file.hash) {
            Some(entry) if entry.state == EntryState::Missing && entry.path.exists() => {
                Absence::Overwritten
            }
            Some(entry) if entry.state == EntryState::Missing => Absence::Deleted,
            Some(_) => Absence::Unknown,
            None => match file.path.as_deref() {
                Some(path) if self.is_path_withdrawn(path) => Absence::Excluded,
                Some(path) if self.get_entry(path).is_some() => Absence::Overwritten,
                _ => Absence::Unknown,
            },
        }
    }

    /// Returns whether a share without directory names has the file at `path` in a subdirectory.
    pub(crate) fn has_hidden_directory(&self, path: &Path) -> bool {
        self.list_enclosing_shares(path).iter().any(|share| {
            !share.directory_names && path.parent().is_some_and(|parent| parent != share.path)
        })
    }
}
