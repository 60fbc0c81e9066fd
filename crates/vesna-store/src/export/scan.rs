//! Finds the files of a collection in a directory, by their content.

use std::collections::{HashMap, HashSet};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use vesna_proto::ContentHash;
use walkdir::WalkDir;

use super::manifest::MANIFEST_NAME;
use super::{CopyProgress, CopyStage, ProgressListener};
use crate::error::IoResultExt;
use crate::regular_file::open_regular_file;
use crate::{CollectionMember, Error};

const BUFFER_LEN: usize = 256 << 10;

#[derive(Default)]
pub(super) struct Scan {
    /// The readable files that have the size of a member, by their hashes.
    pub(super) paths: HashMap<ContentHash, Vec<PathBuf>>,
    /// The remaining files.
    pub(super) other_paths: Vec<PathBuf>,
}

/// Reads files, and reports the progress of one stage.
pub(super) struct MeteredReader<'a> {
    progress: CopyProgress,
    listener: ProgressListener<'a>,
    buffer: Vec<u8>,
}

impl<'a> MeteredReader<'a> {
    pub(super) fn new(stage: CopyStage, total_bytes: u64, listener: ProgressListener<'a>) -> Self {
        let progress = CopyProgress { stage, done_bytes: 0, total_bytes };
        Self { progress, listener, buffer: vec![0; BUFFER_LEN] }
    }

    /// Copies at most `size` bytes of the canonical `path` to `output`, and returns their hash, or
    /// `None` if they cannot be read. It fails if `output` does, or if the listener cancels.
    pub(super) fn copy_file(
        &mut self,
        path: &Path,
        size: u64,
        mut output: impl Write,
    ) -> io::Result<Option<ContentHash>> {
        let Ok(file) = open_regular_file(path) else { return Ok(None) };
        let (mut file, mut hasher) = (file.take(size), blake3::Hasher::new());
        while (self.listener)(self.progress).is_continue() {
            let bytes = match file.read(&mut self.buffer) {
                Ok(0) => return Ok(Some(ContentHash(hasher.finalize().into()))),
                Ok(len) => &self.buffer[..len],
                Err(_) => return Ok(None),
            };
            hasher.update(bytes);
            output.write_all(bytes)?;
            self.progress.done_bytes += bytes.len() as u64;
        }
        Err(io::ErrorKind::Interrupted.into())
    }
}

/// Hashes the files below the canonical `directory` that may be among `members`. It follows no
/// symbolic link, and skips hidden names, which no export has.
pub(super) fn scan_directory<'a>(
    directory: &Path,
    members: impl Iterator<Item = &'a CollectionMember>,
    listener: ProgressListener,
) -> Result<Scan, Error> {
    let sizes: HashSet<u64> = members.map(|member| member.size).collect();
    let walk = WalkDir::new(directory).min_depth(1).sort_by_file_name().into_iter();
    let entries =
        walk.filter_entry(|entry| !entry.file_name().as_encoded_bytes().starts_with(b"."));
    let (mut scan, mut candidates) = (Scan::default(), Vec::new());
    for entry in entries.flatten().filter(|entry| entry.file_type().is_file()) {
        match entry.metadata().map(|metadata| metadata.len()) {
            _ if entry.depth() == 1 && entry.file_name() == MANIFEST_NAME => {}
            Ok(size) if sizes.contains(&size) => candidates.push((entry.into_path(), size)),
            _ => scan.other_paths.push(entry.into_path()),
        }
    }
    let total_bytes = candidates.iter().map(|(_, size)| size).sum();
    let mut reader = MeteredReader::new(CopyStage::Verifying, total_bytes, listener);
    for (path, size) in candidates {
        match reader.copy_file(&path, size, io::sink()).add_context("read", &path)? {
            Some(hash) => scan.paths.entry(hash).or_default().push(path),
            None => scan.other_paths.push(path),
        }
    }
    Ok(scan)
}
