//! Looks for partial or wrong files in the download directories after a run.

use std::collections::HashSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use rayon::prelude::*;
use vesna_node::ContentHash;
use vesna_scenario::{HistoryEvent, NodeId};

use crate::recorder::Recorder;

/// Records each file in `download_directories` whose hash is not among its node's
/// `fetched_hashes`. The nodes must have ended.
pub(crate) fn record_stray_files(
    download_directories: &[(NodeId, PathBuf)],
    fetched_hashes: &HashSet<(NodeId, ContentHash)>,
    recorder: &Recorder,
) -> io::Result<()> {
    let existing = download_directories.par_iter().filter(|(_, directory)| directory.exists());
    existing.try_for_each(|&(node, ref directory)| {
        for entry in fs::read_dir(directory)? {
            let entry = entry?;
            if !fetched_hashes.contains(&(node, ContentHash(hash_file(&entry.path())?.into()))) {
                let name = entry.file_name().to_string_lossy().into_owned();
                recorder.record_event(|t_s| HistoryEvent::StrayFile { node, t_s, name });
            }
        }
        Ok(())
    })
}

pub(crate) fn hash_file(path: &Path) -> io::Result<blake3::Hash> {
    Ok(blake3::Hasher::new().update_reader(File::open(path)?)?.finalize())
}
