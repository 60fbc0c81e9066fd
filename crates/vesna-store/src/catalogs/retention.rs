//! Keeps the shards of a superseded edition, hidden, for as long as the user's deposit has them.
//!
//! That edition is offered until its successor is released, so a new or empty custodian needs them.

use std::collections::HashSet;
use std::io;

use vesna_proto::ContentHash;
use vesna_proto::mirror::CopyState;

use super::Catalogs;
use super::collections::is_collection;
use crate::{CopyDescription, CopyStore};

impl Catalogs {
    /// Sets the `hashes` of the shards that the deposit has, and deletes the other hidden ones.
    pub(crate) fn set_deposited_shards(&self, hashes: HashSet<ContentHash>) {
        *self.deposited_shards.lock() = hashes;
        // After a failure or during a change, the next call or edition deletes them.
        if let Some((_guard, shards)) = self.session.try_lock().zip(self.shards()) {
            for copy in
                shards.list_copies().into_iter().filter(|copy| copy.state == CopyState::Hidden)
            {
                let _ = self.retire_shard(shards, copy);
            }
        }
    }

    /// Hides or deletes `copy`, which no current edition lists.
    pub(super) fn retire_shard(&self, shards: &CopyStore, copy: CopyDescription) -> io::Result<()> {
        let is_deposited = self.deposited_shards.lock().contains(&copy.file.hash);
        match copy.state {
            _ if is_collection(&copy) => Ok(()),
            CopyState::Hidden if is_deposited => Ok(()),
            CopyState::Offered if is_deposited => {
                shards.commit_copies(&[CopyDescription { state: CopyState::Hidden, ..copy }])
            }
            _ => shards.delete_copy(&copy.file.hash),
        }
    }
}
