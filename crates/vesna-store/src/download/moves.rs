//! Moves the files that a new edition of a collection has renamed or retracted.
//!
//! Every step first looks for its own result, so a batch can be repeated after a crash.

use std::io;

use vesna_downloads::{FileMove, SavedFile, Target};

use super::destination::Destination;
use super::operations::Operations;
use super::saved::remove_empty_directories;
use crate::Error;
use crate::error::IoResultExt;

impl Operations {
    /// Returns each of `moves` with the path where its file now is, and why it got no further.
    pub(super) fn move_files(&self, moves: Vec<FileMove>) -> Vec<(FileMove, Result<(), Error>)> {
        let mut results: Vec<_> = moves.into_iter().map(|file_move| (file_move, Ok(()))).collect();
        for (FileMove { file, retracted_target, target }, result) in &mut results {
            let moved_file = target.as_ref().and_then(|target| self.find_moved_file(file, target));
            match moved_file {
                Some(moved_file) => *file = moved_file,
                None => *result = self.move_file(file, retracted_target),
            }
        }
        for (FileMove { file, target, .. }, result) in &mut results {
            if let (Some(target), Ok(())) = (target, &result) {
                *result = self.move_file(file, target);
            }
        }
        results
    }

    /// Returns `file` as it is at `target`, if its content is there.
    fn find_moved_file(&self, file: &SavedFile, target: &Target) -> Option<SavedFile> {
        let destination = Destination::resolve(&self.directories, target);
        let attempt = self.create_attempt(target, Some(file.size), &destination);
        Some(destination.to_saved_file(attempt.find_saved_copy()?.0, file.size))
    }

    /// Moves `file` even if the user has changed it. One that is gone is left to be reported missing.
    fn move_file(&self, file: &mut SavedFile, target: &Target) -> Result<(), Error> {
        if self
            .library
            .find_recorded_file(&file.path)
            .is_some_and(|recorded| recorded.is_disk_absent)
        {
            return Err(io::ErrorKind::NotFound.into()).add_context("move", &file.path);
        }
        if !file.path.is_file() {
            self.find_moved_file(file, target).into_iter().for_each(|found| *file = found);
            return Ok(());
        }
        let destination = Destination::resolve(&self.directories, target);
        let attempt = self.create_attempt(target, Some(file.size), &destination);
        let path = attempt.move_saved_file(&file.path)?;
        let old_file = std::mem::replace(file, destination.to_saved_file(path, file.size));
        remove_empty_directories(&old_file)
    }
}
