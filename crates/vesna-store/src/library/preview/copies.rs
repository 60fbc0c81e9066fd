//! Finds the files of a preview that have the same content, since they are left out together.

use std::collections::HashMap;
use std::hash::Hash;
use std::path::{Path, PathBuf};

use positioned_io::ReadAt;

use crate::library::compute_file_hash;
use crate::regular_file::open_regular_file;

const SAMPLE_LEN: u64 = 4096;

/// Returns each set of two or more `files` with one content. A file is read whole only if it has
/// the size, the start, the middle and the end of another.
pub(super) fn group_copies(
    files: Vec<(u64, PathBuf)>,
    is_cancelled: &impl Fn() -> bool,
) -> impl Iterator<Item = Vec<PathBuf>> {
    let sample_file = move |(size, path): &(u64, PathBuf)| {
        if is_cancelled() { None } else { digest_samples(path, *size) }
    };
    let hash_file = move |(_, path): &(u64, PathBuf)| {
        if is_cancelled() { None } else { compute_file_hash(path, is_cancelled).ok() }
    };
    split_group(files, |&(size, _)| Some(size))
        .flat_map(move |files| split_group(files, sample_file))
        .flat_map(move |files| split_group(files, hash_file))
        .map(|files| files.into_iter().map(|(_, path)| path).collect())
}

/// Returns each set of two or more `items` with one key.
fn split_group<T, K: Eq + Hash, F: Fn(&T) -> Option<K>>(
    items: Vec<T>,
    compute_key: F,
) -> impl Iterator<Item = Vec<T>> {
    let mut groups: HashMap<K, Vec<T>> = HashMap::new();
    for item in items {
        if let Some(key) = compute_key(&item) {
            groups.entry(key).or_default().push(item);
        }
    }
    groups.into_values().filter(|group| group.len() > 1)
}

fn digest_samples(path: &Path, size: u64) -> Option<blake3::Hash> {
    let (file, mut hasher) = (open_regular_file(path).ok()?, blake3::Hasher::new());
    let mut sample = vec![0; size.min(SAMPLE_LEN) as usize];
    let last_offset = size.saturating_sub(SAMPLE_LEN);
    for offset in [0, last_offset / 2, last_offset] {
        file.read_exact_at(offset, &mut sample).ok()?;
        hasher.update(&sample);
    }
    Some(hasher.finalize())
}
