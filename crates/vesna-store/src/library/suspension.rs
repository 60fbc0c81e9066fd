//! Stops serving a path while its withdrawal waits for the transaction of another command.
//!
//! A suspension changes no status and no row. Serving checks it last, so the other command can
//! neither see it nor end it. The path is saved in a document, since that command may hold the
//! database, so a start repeats a withdrawal that a crash has interrupted.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use vesna_proto::ContentHash;
use walkdir::{DirEntry, WalkDir};

use super::file_table::{Slot, SuspendedPath};
use super::{Library, markers};
use crate::Error;

const DOCUMENT_NAME: &str = "pending-withdrawals";

const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The canonical paths of the withdrawals that have not run yet, the oldest first.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct PendingWithdrawals(#[serde(with = "crate::path_format::list")] Vec<PathBuf>);

/// The result of [`Library::suspend_path`], which ends when this is dropped.
#[must_use]
pub struct Suspension {
    library: Arc<Library>,
    paths: Vec<Arc<SuspendedPath>>,
}

impl Suspension {
    /// Reports that the withdrawal has run. Without this call, the next start repeats it.
    pub fn finish(self) {
        self.library.update_pending_withdrawals(|pending| {
            for path in &self.paths {
                if let Some(index) = pending.iter().position(|root| *root == path.root) {
                    pending.remove(index);
                }
            }
        });
    }
}

impl Drop for Suspension {
    fn drop(&mut self) {
        let is_own = |path: &Arc<_>| self.paths.iter().any(|own| Arc::ptr_eq(own, path));
        self.library.table.write().suspended_paths.retain(|path| !is_own(path));
    }
}

impl Library {
    /// Stops serving the files that [`Self::remove_displayed_path`] would withdraw for `path`. It
    /// waits for no transaction, but reads and writes the disk.
    pub fn suspend_path(self: &Arc<Self>, path: &Path) -> Suspension {
        let rules = self.get_rules();
        let mut paths = Vec::new();
        for root in self.resolve_displayed_path(path) {
            let covers_copies =
                rules.iter_enclosing_shares(&root).any(|share| share.is_file || share.path != root);
            paths.push(Arc::new(SuspendedPath { root, covers_copies }));
        }
        self.table.write().suspended_paths.extend(paths.iter().cloned());
        self.update_pending_withdrawals(|pending| {
            pending.extend(paths.iter().map(|path| path.root.clone()));
        });
        Suspension { library: self.clone(), paths }
    }

    /// Runs the withdrawals that the last run has only suspended. Call it once all listeners are
    /// added, and before anything is served.
    pub(crate) fn resume_withdrawals(&self) -> Result<(), Error> {
        if let Some(PendingWithdrawals(roots)) = self.directory.load_replaceable(DOCUMENT_NAME)? {
            // The user may have mistyped a path, or its withdrawal was stored.
            roots.iter().for_each(|root| _ = self.remove_share(root));
            self.update_pending_withdrawals(|_| {});
        }
        self.repeat_marked_withdrawals();
        Ok(())
    }

    /// Repeats the withdrawals that the database has refused in an earlier run.
    fn repeat_marked_withdrawals(&self) {
        let marked_targets = markers::list_markers(self.directory.path());
        if marked_targets.is_empty() {
            return;
        }
        let (rules, mut targets) = (self.get_rules(), marked_targets.clone());
        let slots = self.iter_slots(None, |slot| Some((slot.path().to_owned(), slot.facts.entry)));
        let shares = rules.iter_shares().map(|share| share.path.clone());
        let episodes = rules.publications.iter().map(|own| own.path.clone());
        // No scan may have stored the path of a pending file.
        let walk = rules.iter_shares().flat_map(|share| WalkDir::new(&share.path)).flatten();
        let paths = shares.chain(episodes).chain(walk.map(DirEntry::into_path));
        let (mut withdrawn_paths, mut withdrawn_hashes) = (Vec::new(), Vec::new());
        for (path, entry) in slots.chain(paths.map(|path| (path, None))) {
            let ancestors = path.ancestors().filter(|it| targets.remove(&rules.key.hash_path(it)));
            withdrawn_paths.extend(ancestors.map(Path::to_owned));
            let hash = entry.map(|entry| entry.hash);
            withdrawn_hashes.extend(hash.filter(|it| targets.remove(&rules.key.hash_content(it))));
            if targets.is_empty() {
                break;
            }
        }
        withdrawn_hashes.iter().for_each(|hash| _ = self.withdraw_content(hash));
        if !withdrawn_paths.is_empty() {
            self.remove_paths(withdrawn_paths, Duration::ZERO);
        }
        // Otherwise each repetition has marked its target again.
        if !self.has_unsaved_withdrawal() {
            marked_targets.iter().for_each(|it| markers::delete_marker(self.directory.path(), it));
        }
    }

    /// Returns the contents that the waiting withdrawals will end the offer of, or `None` if no
    /// withdrawal is waiting or running.
    pub(crate) fn list_suspended_hashes(&self) -> Option<Vec<ContentHash>> {
        let suspended_paths = self.table.read().suspended_paths.clone();
        let is_covered =
            |slot: &Slot| suspended_paths.iter().any(|own| slot.path().starts_with(&own.root));
        let hashes = suspended_paths.iter().flat_map(|suspended| {
            self.iter_table(Some(&suspended.root), move |table, slot| {
                let hash = slot.facts.entry?.hash;
                (suspended.covers_copies || table.find_entries(&hash).all(is_covered))
                    .then_some(hash)
            })
        });
        (!suspended_paths.is_empty()).then(|| hashes.collect())
    }

    /// Returns whether a withdrawal at, above or below `root` is waiting for one of `hashes`.
    pub(super) fn has_suspended_content(
        &self,
        root: &Path,
        mut hashes: impl Iterator<Item = ContentHash>,
    ) -> bool {
        let table = self.table.read();
        let paths = table.suspended_paths.iter().map(|suspended| &suspended.root);
        let paths =
            Vec::from_iter(paths.filter(|path| path.starts_with(root) || root.starts_with(path)));
        let is_covered = |slot: &Slot| paths.iter().any(|path| slot.path().starts_with(path));
        !paths.is_empty() && hashes.any(|hash| table.find_entries(&hash).any(is_covered))
    }

    /// Has the deposit look at a new suspension, which changes no revision.
    pub fn announce_suspension(&self) {
        self.events.push(crate::Event::LibraryChanged);
    }

    /// Returns whether a withdrawal waits for its transaction, or is running.
    pub(super) fn has_suspension(&self) -> bool {
        !self.table.read().suspended_paths.is_empty()
    }

    pub(super) fn wait_for_withdrawals(&self) {
        while self.has_suspension() && !self.schedule.is_stopping() {
            thread::sleep(POLL_INTERVAL);
        }
    }

    fn update_pending_withdrawals(&self, change: impl FnOnce(&mut Vec<PathBuf>)) {
        let mut pending = self.pending_withdrawals.lock();
        change(&mut pending.0);
        let result = if pending.0.is_empty() {
            self.directory.destroy_document(DOCUMENT_NAME)
        } else {
            self.directory.save(DOCUMENT_NAME, &*pending)
        };
        // The withdrawal itself reports whether it is stored.
        if let Err(error) = result {
            tracing::warn!(cause = ?error.kind(), "cannot save the pending withdrawals");
        }
    }
}
