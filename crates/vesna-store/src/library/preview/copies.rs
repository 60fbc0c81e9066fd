//! Finds the files of a preview that have the same content, since they are left out together.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};

use positioned_io::ReadAt;
use vesna_proto::ContentHash;

use super::hash_file;
use crate::library::entry::Stamp;
use crate::library::fingerprint::Subject;
use crate::library::open::open_regular_file;
use crate::library::policy::Policy;
use crate::library::restrictions::{Restrictions, Verdict};
use crate::library::walk::{Item, walk_tree};
use crate::library::withdrawals::Withdrawal;

const SAMPLE_LEN: u64 = 4096;

#[derive(Default)]
pub(super) struct Copies {
    /// The files that have the size, the start, the middle and the end of another.
    candidates: HashSet<PathBuf>,
    /// Those of them that are withdrawn by their paths.
    withdrawn_files: Vec<(PathBuf, Stamp)>,
    groups: HashMap<ContentHash, usize>,
}

impl Copies {
    pub(super) fn find(policy: &Policy, root: &Path) -> Self {
        let mut files = Vec::new();
        for item in walk_tree(policy, root) {
            match item {
                Item::File(path, stamp) => files.push((path, stamp, false)),
                Item::Withdrawn(path, stamp) => {
                    let withdrawn = Withdrawal::read(policy, &path, stamp, 0).files.into_iter();
                    files.extend(withdrawn.map(|(path, stamp)| (path, stamp, true)));
                }
                Item::Omitted(..) | Item::MovedShare(_) | Item::Unreadable(..) => {}
            }
        }
        files.sort_by_key(|(_, stamp, _)| stamp.size);
        let mut by_digest: HashMap<blake3::Hash, Vec<_>> = HashMap::new();
        let same_sizes = files.chunk_by(|left, right| left.1.size == right.1.size);
        for file @ (path, stamp, _) in same_sizes.filter(|files| files.len() > 1).flatten() {
            if let Some(digest) = digest_samples(path, stamp.size) {
                by_digest.entry(digest).or_default().push(file);
            }
        }
        let mut copies = Self::default();
        for files in by_digest.into_values().filter(|files| files.len() > 1) {
            for (path, stamp, is_withdrawn) in files {
                copies.candidates.insert(path.clone());
                copies.withdrawn_files.extend(is_withdrawn.then(|| (path.clone(), *stamp)));
            }
        }
        copies
    }

    /// Returns a number for the content of the file at `path`, which it hashes if it may have a copy.
    pub(super) fn assign_group(&mut self, path: &Path) -> Option<usize> {
        let (hash, group_count) = (hash_file(self.candidates.get(path)?)?, self.groups.len());
        Some(*self.groups.entry(hash).or_insert(group_count))
    }

    /// Marks the withdrawn contents that no scan has read yet, as the next one would.
    pub(super) fn withdraw_contents(&self, restrictions: &mut Restrictions) {
        for (path, stamp) in &self.withdrawn_files {
            if restrictions.find_ids(Verdict::Withdrawn, [Subject::State(*stamp)]).is_empty()
                && let Some(hash) = hash_file(path)
            {
                let id = restrictions.create_decision(Verdict::Withdrawn);
                restrictions.mark_content(id, hash, stamp.size);
            }
        }
    }
}

fn digest_samples(path: &Path, size: u64) -> Option<blake3::Hash> {
    let (file, mut hasher) = (open_regular_file(path).ok()?, blake3::Hasher::new());
    hasher.update(&size.to_le_bytes());
    let (mut sample, last_offset) =
        (vec![0; size.min(SAMPLE_LEN) as usize], size.saturating_sub(SAMPLE_LEN));
    for offset in [0, last_offset / 2, last_offset] {
        file.read_exact_at(offset, &mut sample).ok()?;
        hasher.update(&sample);
    }
    Some(hasher.finalize())
}
