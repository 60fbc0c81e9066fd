//! Finishes the withdrawals whose files took too long to hash, also after a restart.
//!
//! Until then, any file may be a copy of one of them, so `--auto` and the commands on directories wait.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::library::Library;
use crate::library::state::{EntryPath, UNREAD_WITHDRAWALS};
use crate::{DataDirectory, Error};

/// After this time, the hashing thread turns to its other work between two files.
const STEP_DURATION: Duration = Duration::from_secs(1);

pub(in crate::library) struct UnreadWithdrawals {
    /// Whether `queue` has a root, for readers that must not wait for a file to be hashed.
    is_active: AtomicBool,
    /// Locked while its files are hashed.
    queue: Mutex<Queue>,
    /// What withdrawals have added since `queue` was last locked.
    added_files: Mutex<Vec<(PathBuf, PathBuf)>>,
}

#[derive(Default)]
struct Queue {
    /// The rows of [`UNREAD_WITHDRAWALS`] from an earlier run, whose files are not listed yet.
    unlisted_roots: Vec<PathBuf>,
    /// The rows that are erased once `files` is empty.
    roots: BTreeSet<PathBuf>,
    /// Each file after its root.
    files: Vec<(PathBuf, PathBuf)>,
}

impl UnreadWithdrawals {
    pub(in crate::library) fn load(directory: &DataDirectory) -> Result<Self, Error> {
        let rows = directory.load_rows(UNREAD_WITHDRAWALS)?;
        let unlisted_roots = Vec::from_iter(rows.into_iter().map(|(path, ())| path.0));
        Ok(Self {
            is_active: AtomicBool::new(!unlisted_roots.is_empty()),
            queue: Mutex::new(Queue { unlisted_roots, ..Queue::default() }),
            added_files: Mutex::default(),
        })
    }
}

impl Library {
    /// Returns whether a withdrawal has files whose contents are not excluded yet.
    pub(in crate::library) fn has_unread_withdrawal(&self) -> bool {
        self.unread_withdrawals.is_active.load(Ordering::SeqCst)
    }

    /// Has `files` hashed later, each after its withdrawn path. Returns whether that is stored.
    pub(super) fn defer_unread_files(&self, files: Vec<(PathBuf, PathBuf)>) -> bool {
        if files.is_empty() {
            return true;
        }
        let mut transaction = self.begin_transaction();
        for root in BTreeSet::from_iter(files.iter().map(|(root, _)| root)) {
            transaction.other_changes.put(UNREAD_WITHDRAWALS, &EntryPath(root.clone()), &());
        }
        self.unread_withdrawals.added_files.lock().extend(files);
        self.unread_withdrawals.is_active.store(true, Ordering::SeqCst);
        transaction.commit_withdrawal()
    }

    /// Hashes some of the unread files of withdrawals, and excludes their contents.
    pub(in crate::library) fn read_withdrawn_files(&self) {
        let state = &self.unread_withdrawals;
        let mut queue = state.queue.lock();
        let rules = self.get_rules();
        for root in std::mem::take(&mut queue.unlisted_roots) {
            // The row of an absent disk stays for the next start.
            if rules.iter_enclosing_shares(&root).all(|share| share.read_device().is_some()) {
                let paths = Vec::from_iter(self.list_unread_files(&root, &mut BTreeSet::new()));
                queue.files.extend(paths.into_iter().map(|path| (root.clone(), path)));
                queue.roots.insert(root);
            }
        }
        for (root, path) in std::mem::take(&mut *state.added_files.lock()) {
            queue.roots.insert(root.clone());
            queue.files.push((root, path));
        }
        let deadline = Instant::now() + STEP_DURATION;
        let files = std::iter::from_fn(|| queue.files.pop_if(|_| Instant::now() < deadline));
        // A later command may have named the root again, or a path below it.
        let files = files
            .filter(|(root, path)| rules.is_withdrawn(root) && rules.find_share(path).is_none());
        self.exclude_unread_files(files, || self.schedule.is_stopping());
        self.maintain_collections();
        if !queue.files.is_empty() || self.schedule.is_stopping() {
            return;
        }
        let mut transaction = self.begin_transaction();
        if state.added_files.lock().is_empty() {
            for root in std::mem::take(&mut queue.roots) {
                transaction.other_changes.delete(UNREAD_WITHDRAWALS, &EntryPath(root));
            }
            state.is_active.store(false, Ordering::SeqCst);
            transaction.commit_withdrawal();
        }
    }
}
