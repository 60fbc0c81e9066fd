//! Applies and stores the user's choices.
//!
//! A choice that offers more takes effect only once it is stored. One that offers less takes effect
//! at once, and is stored as soon as the disk allows. The restrictions are always stored before the
//! shares, so that no crash leaves a share without its exclusions.

use std::fs;
use std::io::{self, Read};
use std::sync::Arc;

use parking_lot::MutexGuard;

use super::Library;
use super::draft::Draft;
use super::policy::{Policy, Rules};
use crate::error::IoResultExt;
use crate::{Error, ErrorKind, Event};

/// The name of a file that only occupies space, and is deleted if a withdrawal needs that.
const RESERVE: &str = "reserve";

/// Enough for the shares, and for the withdrawal of about 800 files.
const RESERVE_LEN: u64 = 64 << 10;

/// The exclusive right to change the shares and the restrictions by a [`Draft`].
pub(super) struct Transaction<'a> {
    library: &'a Library,
    has_unsaved_rules: MutexGuard<'a, bool>,
}

impl Library {
    pub(super) fn begin_transaction(&self) -> Transaction<'_> {
        Transaction { library: self, has_unsaved_rules: self.has_unsaved_rules.lock() }
    }

    /// Creates the reserve, if there is a share and the disk has space for it.
    pub(super) fn reserve_space(&self) {
        let directory = &self.index.directory;
        if !self.get_policy().shares().is_empty() && !directory.get_file_path(RESERVE).exists() {
            // Zeros would take no space on a file system that compresses.
            let mut content = blake3::Hasher::new().finalize_xof().take(RESERVE_LEN);
            let _ = directory
                .replace_with(RESERVE, false, |file| io::copy(&mut content, file).map(drop));
        }
    }
}

impl Transaction<'_> {
    /// Stores `draft`, and then applies it.
    pub(super) fn commit_draft(&mut self, mut draft: Draft) -> Result<(), Error> {
        let index = &self.library.index;
        let mut rules = self.library.get_policy().rules().clone();
        let changes = draft.restrictions.take_changes();
        let has_changes = !changes.is_empty();
        index.commit_changes(changes).add_context("write in", index.directory.path())?;
        let mut result = Ok(());
        if draft.rules != rules {
            result = draft.rules.save(&index.directory).map(|()| rules = draft.rules);
        }
        self.set_policy(rules, has_changes);
        result
    }

    /// Applies `draft` without waiting for the disk. [`Self::save_choices`] stores it.
    pub(super) fn apply_draft(&mut self, mut draft: Draft) {
        *self.has_unsaved_rules |= draft.rules != *self.library.get_policy().rules();
        let changes = draft.restrictions.take_changes();
        let has_changes = !changes.is_empty();
        self.library.index.apply_changes(changes);
        self.set_policy(draft.rules, has_changes);
    }

    fn set_policy(&self, rules: Rules, has_new_restrictions: bool) {
        let Library { index, schedule, events, .. } = self.library;
        let policy = Arc::new(Policy::new(rules, &index.restrictions.read()));
        if policy != self.library.get_policy() {
            schedule.restart_scan(|control| {
                index.set_policy(policy.clone());
                control.set_policy(policy);
            });
            events.push(Event::LibraryChanged);
        } else if has_new_restrictions {
            index.set_policy(policy);
        }
    }

    /// Stores all that is in memory only, and gives up the reserve if the disk is full.
    pub(super) fn save_choices(&mut self) -> Result<(), Error> {
        let reserve_path = self.library.index.directory.get_file_path(RESERVE);
        self.try_saving().or_else(|error| {
            let has_freed_space =
                error.kind() == ErrorKind::DiskFull && fs::remove_file(reserve_path).is_ok();
            if has_freed_space { self.try_saving() } else { Err(error) }
        })
    }

    /// Stores all that is in memory only, and leaves the reserve for a command of the user's.
    pub(super) fn try_saving(&mut self) -> Result<(), Error> {
        let index = &self.library.index;
        index.flush().add_context("write in", index.directory.path())?;
        if *self.has_unsaved_rules {
            self.library.get_policy().rules().save(&index.directory)?;
            *self.has_unsaved_rules = false;
        }
        Ok(())
    }
}
