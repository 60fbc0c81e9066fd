//! Keeps a withdrawal on its file through renames, and forgets it when the file is deleted.

use std::collections::HashMap;
use std::ffi::OsString;
use std::path::Path;
use std::time::{Duration, Instant};

use super::Library;
use super::policy::{Policy, Withdrawal};

/// For how long a withdrawn path must be absent before its name is forgotten. An editor may delete
/// or rename a file and then write it again.
const RETENTION: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct WithdrawalTracker {
    /// When each withdrawn path was first found absent.
    absent_since: HashMap<OsString, Instant>,
}

impl WithdrawalTracker {
    pub(super) fn has_absent_paths(&self) -> bool {
        !self.absent_since.is_empty()
    }

    /// Stores what a scan under `policy` has `found`: each withdrawn path as it is now, with the
    /// index of the withdrawal that it matched.
    pub(super) fn update_rules(
        &mut self,
        library: &Library,
        policy: &Policy,
        found: &[(usize, Withdrawal)],
        now: Instant,
    ) {
        let previous = std::mem::take(&mut self.absent_since);
        let mut successors: Vec<Vec<Withdrawal>> =
            vec![Vec::new(); policy.rules().withdrawals.len()];
        for (index, withdrawal) in found {
            successors[*index].push(withdrawal.clone());
        }
        let mut replacements = Vec::new();
        for (old, mut current) in policy.rules().withdrawals.iter().zip(successors) {
            if current.iter().all(|withdrawal| withdrawal.path != old.path) {
                let is_expired = is_deleted(policy, old) && {
                    let absent_at = previous.get(&old.path).copied().unwrap_or(now);
                    self.absent_since.insert(old.path.clone(), absent_at);
                    now - absent_at >= RETENTION
                };
                let file_id = old.file_id.filter(|_| current.is_empty());
                current
                    .extend((!is_expired).then(|| Withdrawal { path: old.path.clone(), file_id }));
            }
            if current != std::slice::from_ref(old) {
                replacements.push((old, current));
            }
        }
        if replacements.is_empty() {
            return;
        }
        // The user may have changed the rules since the scan began.
        let result = library.update_rules(|_, rules| {
            for (old, current) in replacements {
                if let Some(index) = rules.withdrawals.iter().position(|rule| rule == old) {
                    rules.withdrawals.splice(index..=index, current);
                }
            }
        });
        if result.is_err() {
            tracing::warn!("cannot save the new name of a withdrawn file");
        }
    }
}

/// Returns whether the path of `withdrawal` is absent for another reason than an absent disk, which
/// leaves its share absent or its mount point empty.
fn is_deleted(policy: &Policy, withdrawal: &Withdrawal) -> bool {
    let path = Path::new(&withdrawal.path);
    let mut ancestors = path.ancestors().skip(1);
    let siblings = ancestors.find_map(|ancestor| Some((ancestor, ancestor.read_dir().ok()?)));
    path.try_exists().is_ok_and(|exists| !exists)
        && siblings.is_some_and(|(directory, mut siblings)| {
            policy.iter_shares(directory).next().is_some() && siblings.next().is_some()
        })
}
