//! The library's commands on their way to the manifest.
//!
//! Each is stored in the command's own transaction, and erased once the manifest has it, so a kill
//! between the two loses no withdrawal.

use std::collections::{HashSet, VecDeque};
use std::path::PathBuf;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use vesna_proto::ContentHash;

use super::verification::UnverifiedFile;
use crate::event::EventQueue;
use crate::library::{CommandEffect, CommandListener};
use crate::{Changeset, DataDirectory, Error, Event, Table};

/// The library's commands that the manifest lacks, by their sequence numbers.
pub(super) const COMMANDS: Table<u64, Command> = Table::new("depositor_commands");

/// What a deposit cannot derive from the library's state after a command.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Command {
    /// The withdrawn files that were read in full. The custodian may have the only copy of any other.
    pub(super) deleted_hashes: Vec<ContentHash>,
    /// The withdrawn files that the custodian is to delete if their local copies prove intact.
    #[serde(default)]
    pub(super) unverified_files: Vec<UnverifiedFile>,
    /// The other withdrawn files, which the custodian is to hide and keep.
    #[serde(default)]
    pub(super) kept_hashes: Vec<ContentHash>,
    #[serde(with = "crate::path_format::list")]
    pub(super) withdrawn_paths: Vec<PathBuf>,
    /// The directories of the removed collections, of which the custodian may have later editions.
    #[serde(default, with = "crate::path_format::list")]
    pub(super) removed_collections: Vec<PathBuf>,
    /// The files that the user has named, whose tombstones end.
    pub(super) named_hashes: Vec<ContentHash>,
    /// The old versions of accepted edits, which have no entries any more.
    pub(super) replaced_hashes: Vec<ContentHash>,
}

impl From<&CommandEffect> for Command {
    fn from(effect: &CommandEffect) -> Self {
        let unchanged_hashes = effect.unchanged_files.iter().map(|(hash, _)| hash);
        let read_hashes: HashSet<_> = unchanged_hashes.chain(&effect.intact).collect();
        let kept_hashes = effect.withdrawn.iter().filter(|hash| !read_hashes.contains(hash));
        Self {
            kept_hashes: kept_hashes.copied().collect(),
            deleted_hashes: effect.intact.clone(),
            unverified_files: (effect.unchanged_files.iter())
                .map(|(hash, path)| UnverifiedFile { hash: *hash, path: PathBuf::from(&**path) })
                .collect(),
            withdrawn_paths: effect.withdrawn_paths.clone(),
            removed_collections: effect.removed_collections.clone(),
            named_hashes: effect.named.clone(),
            replaced_hashes: effect.replaced.clone(),
        }
    }
}

pub(super) struct CommandLog {
    state: Mutex<State>,
    events: Arc<EventQueue>,
}

struct State {
    /// Whether the node has ever had a custodian.
    is_enabled: bool,
    next_number: u64,
    queue: VecDeque<(u64, Command)>,
    /// Whether a command has begun its commit, and is not in `queue` yet.
    is_committing: bool,
    /// How many contents that command accepts.
    accepted_count: usize,
}

impl CommandLog {
    pub(super) fn load(
        directory: &DataDirectory,
        is_enabled: bool,
        events: Arc<EventQueue>,
    ) -> Result<Self, Error> {
        let mut commands = directory.load_rows(COMMANDS)?;
        commands.sort_by_key(|&(number, _)| number);
        let next_number = commands.last().map_or(0, |(number, _)| number + 1);
        let state = State {
            is_enabled,
            next_number,
            queue: commands.into(),
            is_committing: false,
            accepted_count: 0,
        };
        Ok(Self { state: Mutex::new(state), events })
    }

    pub(super) fn is_enabled(&self) -> bool {
        self.state.lock().is_enabled
    }

    pub(super) fn enable(&self) {
        self.state.lock().is_enabled = true;
    }

    /// Returns whether a command that accepts files has begun its commit, and has not taken effect.
    pub(super) fn is_accepting(&self) -> bool {
        let state = self.state.lock();
        state.is_committing && state.accepted_count > 0
    }

    pub(super) fn has_queued_command(&self) -> bool {
        !self.state.lock().queue.is_empty()
    }

    /// Returns whether every command that has changed the library was taken.
    pub(super) fn is_empty(&self) -> bool {
        let state = self.state.lock();
        state.queue.is_empty() && !state.is_committing
    }

    /// Returns the commands since the last call, the oldest first, with their sequence numbers.
    pub(super) fn take_commands(&self) -> VecDeque<(u64, Command)> {
        std::mem::take(&mut self.state.lock().queue)
    }
}

impl CommandListener for CommandLog {
    fn prepare(&self, effect: &CommandEffect, changes: &mut Changeset) {
        let mut state = self.state.lock();
        if state.is_enabled {
            state.is_committing = true;
            state.accepted_count = effect.accepted.len();
            let command = Command::from(effect);
            if command != Command::default() {
                changes.put(COMMANDS, &state.next_number, &command);
            }
        }
    }

    fn apply(&self, effect: &CommandEffect) {
        let mut state = self.state.lock();
        if state.is_enabled {
            let number = state.next_number;
            state.queue.push_back((number, effect.into()));
            state.next_number += 1;
            state.is_committing = false;
            drop(state);
            self.events.push(Event::LibraryChanged);
        }
    }
}
