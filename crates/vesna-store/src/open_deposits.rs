//! The copies of all deposits, which the custodian and the mirror both serve.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::RwLock;
use vesna_deposit::DepositId;
use vesna_proto::mirror::CopyState;
use vesna_proto::{ContentHash, FileInfo};

use crate::{Announcement, CopyStore};

/// The copies of each deposit. The lock is never held across disk I/O.
#[derive(Default)]
pub(crate) struct OpenDeposits(pub(crate) RwLock<BTreeMap<DepositId, Arc<CopyStore>>>);

impl OpenDeposits {
    /// Returns the copies of a deposit that has released `hash`.
    pub(crate) fn find_released(&self, hash: &ContentHash) -> Option<Arc<CopyStore>> {
        let locator = hash.to_locator();
        self.0.read().values().find(|store| store.find_by_locator(&locator).is_some()).cloned()
    }

    /// Returns the rank of a new copy of `hash`, which is after those of the other deposits. So a
    /// later deposit renames nothing.
    pub(crate) fn compute_rank(&self, hash: &ContentHash) -> u32 {
        let stores = self.0.read();
        let copies = stores.values().filter_map(|store| store.get_description(hash));
        let ranks = copies.filter(|copy| copy.state != CopyState::Partial).map(|copy| copy.rank);
        ranks.max().map_or(0, |rank| rank.saturating_add(1))
    }

    /// Replaces a deposit's description of `file` by that of the deposit that stored it first,
    /// among those that `is_match`. A signed description stays.
    pub(crate) fn apply_precedence(
        &self,
        file: &mut FileInfo,
        is_match: impl Fn(&FileInfo) -> bool,
    ) {
        let stores = self.0.read();
        let copies = stores.values().filter_map(|store| store.get_description(&file.hash));
        let copies = Vec::from_iter(copies.filter(|copy| copy.state.is_offered()));
        if copies.len() > 1
            && copies.iter().any(|copy| copy.file == *file)
            && Announcement::from_file(file).is_none()
            && let Some(first) =
                copies.into_iter().filter(|copy| is_match(&copy.file)).min_by_key(|copy| copy.rank)
        {
            *file = first.file;
        }
    }
}
