//! Moves the files that a new edition has renamed or retracted.
//!
//! Each such member is marked in the stored list until its file has moved, so a crash leaves no
//! retracted file under a signed name.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use vesna_proto::Time;

use crate::directory::is_in_trash;
use crate::members::MemberStage;
use crate::request::Request;
use crate::{
    Action, Change, DownloadFailure, DownloadState, Downloads, FileMove, Presence, Target,
    TargetKind,
};

/// Makes the name of the directory for retracted files, which lies beside the collection's own.
pub const RETRACTED_SUFFIX: &str = " (retracted)";

/// Returns the directory for the retracted files of the collection in `directory`.
pub fn get_retracted_directory(directory: &Path) -> PathBuf {
    let name = directory.file_name().unwrap_or_default().to_string_lossy();
    directory.with_file_name(format!("{name}{RETRACTED_SUFFIX}"))
}

impl Downloads {
    /// Handles the answer to [`Action::MoveFiles`]: each move with the path where its file now is.
    pub fn handle_moved(
        &mut self,
        now: Time,
        results: Vec<(FileMove, Result<(), DownloadFailure>)>,
    ) {
        let hashes =
            Vec::from_iter(results.iter().map(|(file_move, _)| file_move.retracted_target.hash));
        // After a crash, a stored mark would take a file of a completed edition from its name again.
        let members = results
            .iter()
            .filter_map(|(file_move, _)| self.requests.get(file_move.retracted_target.id));
        let collection_ids =
            BTreeSet::from_iter(members.filter_map(|member| Some(member.member_of?.id)));
        let mut paths = Vec::new();
        for (file_move, result) in results {
            let Target { id, hash, .. } = file_move.retracted_target;
            let path = file_move.file.path.clone();
            // Otherwise the user may have moved the file, and the member has the newer path.
            if self.moving_ids.remove(&id).is_some_and(|source| source != path) {
                self.requests.update(id, |member| {
                    if member.presence == Presence::Gone {
                        member.presence = Presence::Present;
                        member.set_state(DownloadState::Completed);
                    }
                    member.file = Some(file_move.file.clone().into());
                });
                paths.push((path, hash));
            } else if self.requests.get(id).is_some_and(|member| !member.has_file()) {
                let other = self.requests.iter_by_path(&path).find(|other| other.has_file());
                paths.extend(other.map(|other| (path.clone(), other.hash)));
            }
            match result {
                Ok(()) => {
                    // Another edition may have arrived in the meantime.
                    let due_move = self.requests.get(id).and_then(|member| self.build_move(member));
                    let is_done = due_move.is_none_or(|due_move| {
                        file_move
                            == FileMove {
                                source_directory: file_move.source_directory.clone(),
                                ..due_move
                            }
                    });
                    self.requests.update(id, |member| member.needs_move = !is_done);
                    self.report_change(id, Change::State);
                }
                Err(failure) => self.fail_request(id, failure),
            }
        }
        for (path, hash) in paths {
            self.release_path(now, &path, |other| other == hash);
        }
        collection_ids.into_iter().for_each(|id| self.store_edition(id));
        // The removals that have waited need the new paths of all files.
        hashes.into_iter().for_each(|hash| self.advance_transfer(now, hash));
        self.refresh_collections(now);
    }

    /// Moves the files of the collection `id`, unless the storage is working on one of them.
    pub(crate) fn start_moves(&mut self, id: u64) {
        let is_busy = |member: &Request| {
            self.moving_ids.contains_key(&member.id) || self.is_storage_busy(member.hash)
        };
        if self.iter_stage(id, MemberStage::Moving).any(is_busy) {
            return;
        }
        let members = self.iter_stage(id, MemberStage::Moving);
        let moves: Vec<FileMove> = members.filter_map(|member| self.build_move(member)).collect();
        if !moves.is_empty() {
            let get_source =
                |file_move: &FileMove| (file_move.retracted_target.id, file_move.file.path.clone());
            self.moving_ids.extend(moves.iter().map(get_source));
            self.actions.push_back(Action::MoveFiles(moves));
        }
    }

    /// Refreshes the collections whose moves may have waited for the storage.
    pub(crate) fn retry_moves(&mut self) {
        let has_moves = |&id: &u64| self.iter_stage(id, MemberStage::Moving).next().is_some();
        let ids: Vec<u64> =
            self.iter_collections().map(|(request, _)| request.id).filter(has_moves).collect();
        self.requests.stale_collections.extend(ids);
    }

    /// Returns the directory of the collection of `member`, and that of its retracted files.
    pub(crate) fn find_directories(&self, member: &Request) -> Option<[PathBuf; 2]> {
        let directory = self.find_collection(member)?.directory.clone();
        Some([get_retracted_directory(&directory), directory])
    }

    fn build_move(&self, member: &Request) -> Option<FileMove> {
        let directory = &self.find_collection(member)?.directory;
        let name = directory.file_name()?.to_string_lossy();
        let target = Target { sibling_path: None, saved_file: None, ..self.build_target(member) };
        let retracted_target = Target {
            output_path: Some(directory.parent()?.join("")),
            directory: format!("{name}{RETRACTED_SUFFIX}/{}", target.directory),
            kind: TargetKind::Unknown,
            ..target.clone()
        };
        let target = Some(target).filter(|_| !member.is_retracted);
        let file = member.file.as_deref().cloned()?;
        let source_directory = (!is_in_trash(&file.path)).then(|| directory.clone());
        Some(FileMove { file, retracted_target, target, source_directory })
    }
}
