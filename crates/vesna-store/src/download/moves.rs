//! Moves the files that a new edition of a collection has renamed or retracted.
//!
//! Only a file that the library has recorded with the member's content is moved, so a batch can be
//! repeated after a crash, whatever has taken the old paths since.

use std::io;

use vesna_downloads::{FileMove, RETRACTED_SUFFIX, SavedFile, Target};

use super::destination::Destination;
use super::operations::Operations;
use super::saved::remove_empty_directories;
use crate::Error;
use crate::error::IoResultExt;

impl Operations {
    /// Returns each of `moves` with the path where its file now is, and why it got no further.
    pub(super) fn move_files(&self, moves: Vec<FileMove>) -> Vec<(FileMove, Result<(), Error>)> {
        let (skipped, mut results): (Vec<_>, Vec<_>) =
            (moves.into_iter().map(|file_move| (file_move, Ok(()))))
                .partition(|(file_move, _)| self.has_left_collection(file_move));
        for (FileMove { file, retracted_target, .. }, result) in &mut results {
            *result = self.move_file(file, retracted_target);
        }
        for (FileMove { file, target, .. }, result) in &mut results {
            if let (Some(target), Ok(())) = (target, &result) {
                *result = self.move_file(file, target);
            }
        }
        results.extend(skipped);
        results
    }

    fn has_left_collection(&self, file_move: &FileMove) -> bool {
        let FileMove { file, retracted_target, source_directory, .. } = file_move;
        let (Some(directory), Ok(path)) = (source_directory, file.path.canonicalize()) else {
            return false;
        };
        // The directory for retracted files keeps its name when the user renames `directory`.
        let is_retracted = file.path.ancestors().skip(1).any(|ancestor| {
            ancestor.parent() == directory.parent()
                && ancestor.to_string_lossy().ends_with(RETRACTED_SUFFIX)
        });
        if is_retracted || file.path.starts_with(directory) {
            return false;
        }
        let retracted = Destination::resolve(&self.directories, retracted_target);
        let root = retracted.directory.ancestors().take(retracted.directory_count).last();
        !(root.into_iter().chain([&**directory]))
            .any(|directory| directory.canonicalize().is_ok_and(|found| path.starts_with(found)))
    }

    /// Moves `file` even if the user has changed it. One that is gone is left to be reported missing.
    fn move_file(&self, file: &mut SavedFile, target: &Target) -> Result<(), Error> {
        let recorded = self.library.find_recorded_file(&file.path).filter(|recorded| {
            recorded.content.is_some_and(|content| content.matches_hash(target.hash))
        });
        let Some(recorded) = recorded else { return Ok(()) };
        if recorded.is_disk_absent && !self.library.has_download_disk(&file.path) {
            return Err(io::ErrorKind::NotFound.into()).add_context("move", &file.path);
        }
        let destination = Destination::resolve(&self.directories, target);
        if !file.path.is_file() || destination.iter_existing_paths().any(|path| path == file.path) {
            return Ok(());
        }
        let attempt = self.create_attempt(target, Some(file.size), &destination);
        let path = attempt.move_saved_file(&file.path)?;
        let mut old_file = std::mem::replace(file, destination.to_saved_file(path, file.size));
        // A new directory at the path of a share would not count as the shared collection.
        if self.library.is_in_shared_directory(&old_file) {
            old_file.directory_count = old_file.directory_count.saturating_sub(1);
        }
        remove_empty_directories(&old_file)
    }
}
