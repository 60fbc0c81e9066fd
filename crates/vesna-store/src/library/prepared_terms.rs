//! Derives the terms of the files that a transaction is about to offer, without a lock.
//!
//! That takes 45 µs a file. Under the file table's lock, it would delay each read of the event loop.

use std::collections::HashMap;
use std::ffi::OsStr;
use std::num::NonZeroU32;
use std::sync::Arc;

use parking_lot::Mutex;

use super::cache::ScannedFile;
use super::hashing::run_workers;

/// The files whose terms take far longer than starting a thread.
const FILES_PER_THREAD: usize = 64;

/// The terms of some files, by path, each with the file from which they were derived.
#[derive(Default)]
pub(super) struct PreparedTerms(HashMap<Arc<OsStr>, (ScannedFile, Vec<NonZeroU32>)>);

impl PreparedTerms {
    pub(super) fn from_files(files: Vec<ScannedFile>) -> Self {
        let thread_count = files.len().div_ceil(FILES_PER_THREAD);
        let (files, prepared) = (Mutex::new(files.into_iter()), Mutex::new(HashMap::new()));
        run_workers("terms", thread_count, || {
            for file in std::iter::from_fn(|| files.lock().next()) {
                let terms = file.extract_terms();
                prepared.lock().insert(file.path.clone(), (file, terms));
            }
        });
        Self(prepared.into_inner())
    }

    /// Returns the terms of `file`. It derives them unless they were prepared for its description.
    pub(super) fn take_terms(&mut self, file: &ScannedFile) -> Vec<NonZeroU32> {
        match self.0.remove(&file.path) {
            Some((prepared, terms))
                if prepared.hash == file.hash
                    && prepared.directory_depth == file.directory_depth
                    && prepared.tags == file.tags =>
            {
                terms
            }
            _ => file.extract_terms(),
        }
    }
}

#[cfg(test)]
mod tests {
    use vesna_proto::{ContentHash, Tags};

    use super::*;
    use crate::library::file_stat::FileStat;

    #[test]
    fn terms_of_an_outdated_description_are_not_used() {
        let path = OsStr::new("/share/private/tape.mp3").into();
        let file = ScannedFile::new(path, ContentHash([1; 32]), FileStat::from_version(1, 1));
        let tags = Some(Box::new(Tags { artist: "Galich".into(), ..Tags::default() }));
        let outdated_files = [
            ScannedFile { directory_depth: 1, ..file.clone() },
            ScannedFile { tags, ..file.clone() },
        ];
        for outdated in outdated_files {
            assert_ne!(outdated.extract_terms(), file.extract_terms());
            let mut prepared = PreparedTerms::from_files(vec![outdated]);
            assert_eq!(prepared.take_terms(&file), file.extract_terms());
        }
    }
}
