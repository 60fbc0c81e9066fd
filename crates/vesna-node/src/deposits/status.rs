//! What the user sees of deposits.

use serde::{Deserialize, Serialize};
use vesna_deposit::{
    DepositProgress, DepositSummary, DepositedFile, Deposits, FormerState, Schedule, SessionState,
    WaitingEdition,
};
use vesna_proto::{ContentHash, LinkId};

use super::DepositWorker;
use crate::context::get_unix_time;
use crate::friends::DepositFriend;

/// A node's own deposit, and those that it stores for its friends.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DepositStatus {
    /// The deposit of this node's library. Without one, the node serves its library itself.
    pub own: Option<OwnDeposit>,
    /// The entries that are online and run a mirror, and so can be asked.
    pub candidates: Vec<String>,
    /// The earlier custodians that have not yet confirmed the deletion of their deposits.
    pub former_custodians: Vec<String>,
    /// The earlier custodians that keep files which the library lacks, as after a loss or with an old disk.
    pub former_custodians_with_unknown_files: Vec<String>,
    /// The earlier custodians that are no longer friends, and have not confirmed that deletion.
    #[serde(default)]
    pub removed_former_custodian_count: usize,
    /// The friends that ask this node to be their custodian.
    pub requests: Vec<String>,
    /// The friends whose requests or deposits the user has declined or deleted since the start.
    #[serde(default)]
    pub declined: Vec<String>,
    /// The custodians and the depositors that must upgrade before a change can cross.
    #[serde(default)]
    pub outdated_friends: Vec<String>,
    /// The deposits that this node stores.
    pub stored: Vec<StoredDeposit>,
}

/// The deposit of a node's own library.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnDeposit {
    /// The custodian's name, unless it is no longer a friend.
    pub custodian: Option<String>,
    /// When files that are no backlog are released.
    pub schedule: Schedule,
    /// The next time of `schedule`, in seconds since 1970.
    pub next_release_unix_s: u64,
    /// The files that the node's catalog must stop listing before the custodian releases it.
    #[serde(default)]
    pub catalog_blocking_hashes: Vec<ContentHash>,
    /// When each collection gets its next edition.
    #[serde(default)]
    pub waiting_editions: Vec<WaitingEdition>,
    /// What is stored and released.
    #[serde(flatten)]
    pub progress: DepositProgress,
}

/// A friend's deposit at this node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredDeposit {
    /// Its publisher, if that friend has connected since the node started. The disk does not say.
    pub friend: Option<String>,
    /// Its ID and its size.
    #[serde(flatten)]
    pub summary: DepositSummary,
}

/// A part of the list of a node's own deposited files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DepositPage {
    /// The number of files on all pages.
    pub total_count: usize,
    /// The files of this page. Missing files come first, then the others that are not released.
    pub files: Vec<DepositedFile>,
}

impl DepositWorker {
    pub(crate) fn get_status(&self, friends: &[DepositFriend]) -> DepositStatus {
        let Deposits { depositor, custodian, .. } = &self.deposits;
        let list_names = |is_listed: &dyn Fn(LinkId) -> bool| {
            let listed = friends.iter().filter(|friend| is_listed(friend.link));
            Vec::from_iter(listed.map(|friend| friend.name.clone()))
        };
        let list_former_custodians =
            |state| list_names(&|link| depositor.get_former_state(link) == Some(state));
        let summaries = custodian.list_deposits();
        let is_requesting = |link| custodian.iter_requesting_links().any(|other| other == link);
        let is_declined = |link| {
            let id = custodian.get_presented_id(link).filter(|_| !is_requesting(link));
            id.is_some_and(|id| summaries.iter().all(|summary| summary.id != id))
        };
        let stored = summaries.iter().map(|&summary| StoredDeposit {
            friend: list_names(&|link| custodian.get_presented_id(link) == Some(summary.id)).pop(),
            summary,
        });
        let mut outdated_friends = self.list_outdated_custodians(friends);
        outdated_friends.extend(list_names(&|link| custodian.is_outdated(link)));
        outdated_friends.sort();
        outdated_friends.dedup();
        DepositStatus {
            own: self.describe_own_deposit(friends),
            declined: list_names(&is_declined),
            outdated_friends,
            candidates: (friends.iter())
                .filter(|friend| friend.can_be_custodian && depositor.has_mirror(friend.link))
                .map(|friend| friend.name.clone())
                .collect(),
            former_custodians: list_former_custodians(FormerState::Pending),
            former_custodians_with_unknown_files: list_former_custodians(
                FormerState::HasUnknownFiles,
            ),
            removed_former_custodian_count: depositor
                .iter_former_links()
                .filter(|&link| friends.iter().all(|friend| friend.link != link))
                .count(),
            requests: list_names(&is_requesting),
            stored: stored.collect(),
        }
    }

    /// Returns the current or former custodians that may have files, and run an older protocol.
    pub(super) fn list_outdated_custodians(&self, friends: &[DepositFriend]) -> Vec<String> {
        let depositor = &self.deposits.depositor;
        let online_links = depositor.list_outdated_links();
        let has_deposit = |link| {
            depositor.custodian().is_some_and(|custodian| custodian.link() == link)
                || depositor.get_former_state(link).is_some_and(|state| state != FormerState::Ended)
        };
        let outdated = friends.iter().filter(|friend| {
            online_links.contains(&friend.link) || (friend.is_outdated && has_deposit(friend.link))
        });
        outdated.map(|friend| friend.name.clone()).collect()
    }

    fn describe_own_deposit(&self, friends: &[DepositFriend]) -> Option<OwnDeposit> {
        let depositor = &self.deposits.depositor;
        let link = depositor.custodian()?.link();
        let friend = friends.iter().find(|friend| friend.link == link);
        let mut progress = depositor.get_progress();
        if friend.is_some_and(|friend| friend.is_outdated) {
            progress.state = SessionState::Outdated;
        }
        Some(OwnDeposit {
            custodian: friend.map(|friend| friend.name.clone()),
            schedule: depositor.schedule(),
            next_release_unix_s: depositor.schedule().get_next_time(get_unix_time()),
            catalog_blocking_hashes: depositor.list_catalog_blocking_hashes(&self.store),
            waiting_editions: depositor.list_waiting_editions(get_unix_time()),
            progress,
        })
    }

    pub(crate) fn list_files(&self, offset: usize, limit: usize) -> DepositPage {
        let files = self.deposits.depositor.iter_files();
        DepositPage { total_count: files.len(), files: files.skip(offset).take(limit).collect() }
    }
}
