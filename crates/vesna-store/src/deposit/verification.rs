//! Hashes the local copies of withdrawn files, since a disk can damage one without changing its
//! times. The custodian hides its copy at once, and deletes it only after the hash has matched.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use vesna_proto::ContentHash;

/// The most bytes that one step reads, and files that it opens.
const STEP_LEN: u64 = 8 << 20;
const STEP_FILE_COUNT: usize = 1024;

/// A withdrawn file whose size and times are those that it had when it was hashed.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct UnverifiedFile {
    pub(super) hash: ContentHash,
    #[serde(with = "crate::path_format")]
    pub(super) path: PathBuf,
}

#[derive(Default)]
pub(super) struct Verifier {
    /// Each file with the sequence number of its command, the oldest first.
    queue: VecDeque<(u64, UnverifiedFile)>,
    /// What was read of the first file.
    hasher: blake3::Hasher,
}

impl Verifier {
    pub(super) fn add_file(&mut self, command_number: u64, file: UnverifiedFile) {
        self.queue.push_back((command_number, file));
    }

    pub(super) fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub(super) fn has_command(&self, command_number: u64) -> bool {
        self.queue.binary_search_by_key(&command_number, |&(number, _)| number).is_ok()
    }

    /// Reads up to [`STEP_LEN`] bytes. Returns the hashes of the files that have proved intact.
    pub(super) fn run_step(&mut self) -> Vec<ContentHash> {
        let mut intact_hashes = Vec::new();
        let mut remaining_len = STEP_LEN;
        for _ in 0..STEP_FILE_COUNT {
            let Some((_, file)) = self.queue.front() else { break };
            if let Ok(read_len) = hash_next_range(&mut self.hasher, &file.path, remaining_len) {
                remaining_len -= read_len;
                if remaining_len == 0 {
                    break;
                }
                if self.hasher.finalize() == file.hash.0 {
                    intact_hashes.push(file.hash);
                }
            }
            self.hasher.reset();
            self.queue.pop_front();
        }
        intact_hashes
    }
}

/// Gives `hasher` up to `max_len` further bytes of `path`, and returns their number.
fn hash_next_range(hasher: &mut blake3::Hasher, path: &Path, max_len: u64) -> io::Result<u64> {
    // Opening a named pipe would block.
    if !fs::metadata(path)?.is_file() {
        return Err(io::ErrorKind::InvalidInput.into());
    }
    let offset = hasher.count();
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(offset))?;
    hasher.update_reader(file.take(max_len))?;
    Ok(hasher.count() - offset)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_file_whose_whole_content_matches_is_intact() {
        let directory = tempfile::tempdir().unwrap();
        let mut verifier = Verifier::default();
        let mut expected_hashes = Vec::new();
        for (number, len) in (0..).zip([STEP_LEN, 1, STEP_LEN + 1]) {
            let mut content = vec![1; len as usize];
            let hash = ContentHash(blake3::hash(&content).into());
            let paths = ["intact", "damaged", "absent"]
                .map(|name| directory.path().join(format!("{name} {number}")));
            fs::write(&paths[0], &content).unwrap();
            *content.last_mut().unwrap() = 2;
            fs::write(&paths[1], &content).unwrap();
            for path in paths {
                verifier.add_file(number, UnverifiedFile { hash, path });
            }
            expected_hashes.push(hash);
        }
        let mut intact_hashes = Vec::new();
        while verifier.has_command(2) {
            intact_hashes.extend(verifier.run_step());
        }
        assert!(verifier.is_empty());
        assert_eq!(intact_hashes, expected_hashes);
    }
}
