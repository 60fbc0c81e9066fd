//! The commands on deposits. Each change replies with the new status.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use crate::command::Command;
use crate::deposits::DepositWorker;
use crate::error::deposits::DepositError;
use crate::friends::DepositFriend;
use crate::{
    ContentHash, DepositPage, DepositStatus, Error, Handle, ReleaseSchedule, Reply, ShareRemoval,
};

/// For how long a command waits for a scan.
const SCAN_TIMEOUT: Duration = Duration::from_secs(20);

impl Handle {
    /// Makes the deposit follow the files that have changed on the disk since the last scan.
    /// Returns whether the scan has ended in time.
    pub async fn refresh_deposit(&self) -> Result<bool, Error> {
        if !self.call_deposits(|worker, _| Ok(worker.has_deposit())).await? {
            return Ok(true);
        }
        self.run_procedure(|handle| Ok(handle.get_library().wait()?.refresh_index(SCAN_TIMEOUT)))
            .await
    }

    /// Fails unless a new scan has shown which files are missing.
    async fn require_scan(&self) -> Result<(), Error> {
        if !self.refresh_deposit().await? {
            return Err(DepositError::DepositNeedsScan.into());
        }
        Ok(())
    }

    /// Returns the node's own deposit, and those that it stores.
    pub fn get_deposit_status(&self) -> Reply<DepositStatus> {
        self.change_deposits(|_, _| Ok(()))
    }

    /// Returns up to `limit` files of the node's own deposit, from `offset` on.
    pub fn list_deposited_files(&self, offset: usize, limit: usize) -> Reply<DepositPage> {
        self.call_deposits(move |worker, _| Ok(worker.list_files(offset, limit)))
    }

    /// Asks the entry `name` to be the custodian. The node stops serving its library at once.
    pub async fn request_deposit(&self, name: String) -> Result<DepositStatus, Error> {
        self.refresh_deposit().await?;
        self.change_deposits(move |worker, friends| worker.request_deposit(friends, &name)).await
    }

    /// Has the custodian delete the deposit. The node serves its library itself again.
    pub async fn stop_deposit(&self) -> Result<DepositStatus, Error> {
        self.refresh_deposit().await?;
        self.change_deposits(|worker, _| worker.stop_deposit()).await
    }

    /// Releases the deposited files now, and the queued ones as soon as they are all deposited.
    pub async fn release_deposit(&self) -> Result<DepositStatus, Error> {
        if !self.refresh_deposit().await? {
            return Err(DepositError::ReleaseNeedsScan.into());
        }
        self.change_deposits(|worker, _| worker.release_files()).await
    }

    /// Ends the padding of the last transfer, which a friend that pings the node can see.
    pub fn stop_deposit_padding(&self) -> Reply<DepositStatus> {
        self.change_deposits(|worker, _| worker.stop_padding())
    }

    /// Sets when the custodian releases files.
    pub fn set_release_schedule(&self, schedule: ReleaseSchedule) -> Reply<DepositStatus> {
        self.change_deposits(move |worker, _| worker.set_schedule(schedule))
    }

    /// Sets whether the custodian serves `hash` even while it is missing from the library.
    pub fn set_deposit_pin(&self, hash: ContentHash, is_pinned: bool) -> Reply<DepositStatus> {
        self.change_deposits(move |worker, _| worker.set_pinned(hash, is_pinned))
    }

    /// Withdraws the deposited file `hash`, which the library no longer has. It stays withdrawn if
    /// it returns.
    pub async fn withdraw_missing_file(&self, hash: ContentHash) -> Result<DepositStatus, Error> {
        self.refresh_deposit().await?;
        self.call_deposits(move |worker, _| worker.check_missing_file(hash)).await?;
        let removal =
            self.change_library(move |library| Ok(library.withdraw_content(&hash)?)).await?;
        self.change_deposits(move |worker, friends| {
            worker.withdraw_file(hash)?;
            if !removal.is_saved {
                return Err(DepositError::WithdrawalNotSaved.into());
            }
            worker.check_withdrawals(friends)
        })
        .await
    }

    /// Has the custodians delete all missing files, unless one of them is not in `confirmed_hashes`.
    pub async fn withdraw_missing_files(
        &self,
        confirmed_hashes: Option<BTreeSet<ContentHash>>,
    ) -> Result<DepositStatus, Error> {
        self.require_scan().await?;
        self.change_deposits(move |worker, friends| {
            worker.remove_missing_files(confirmed_hashes.as_ref())?;
            worker.check_withdrawals(friends)
        })
        .await
    }

    /// Returns the verified content of chunk `index` of the deposited file `hash`, from the custodian.
    pub fn recover_deposited_chunk(&self, hash: ContentHash, index: u32) -> Reply<Vec<u8>> {
        self.request(|responder| {
            Command::Deposits(Box::new(move |worker, _| {
                worker.recover_chunk(hash, index, responder)
            }))
        })
    }

    /// Accepts the deposit that the friend `name` asks for, or changes its quota.
    pub fn accept_deposit(&self, name: String, quota_bytes: u64) -> Reply<DepositStatus> {
        self.change_deposits(move |worker, friends| {
            worker.accept_deposit(friends, &name, quota_bytes)
        })
    }

    /// Deletes the stored deposit with `id`, of which 8 digits suffice.
    pub fn delete_deposit(&self, id: String) -> Reply<DepositStatus> {
        self.change_deposits(move |worker, _| worker.delete_deposit(&id))
    }

    /// Hides the request of the friend `name`, until it asks again or the node restarts.
    pub fn decline_deposit(&self, name: String) -> Reply<DepositStatus> {
        self.change_deposits(move |worker, friends| worker.decline_request(friends, &name))
    }

    /// Lets the stored deposit with `id` release its files from before an upgrade without a manifest.
    pub fn resume_deposit(&self, id: String) -> Reply<DepositStatus> {
        self.change_deposits(move |worker, _| worker.resume_releases(&id))
    }

    /// Like [`Self::remove_share`], for a `path` that only the deposit has files from, as after a
    /// restore. Returns `None` if it has none.
    pub async fn remove_deposited_path(
        &self,
        path: PathBuf,
    ) -> Result<Option<ShareRemoval>, Error> {
        let path = self.query_library(move |library| Ok(library.resolve_known_path(&path))).await?;
        let deposited_path = path.clone();
        let count = self.call_deposits(|worker, _| worker.count_unlisted_files(deposited_path));
        if count.await? == 0 {
            return Ok(None);
        }
        self.change_library(move |library| Ok(Some(library.remove_unknown_path(&path)))).await
    }

    /// Like [`Self::remove_collection`], for a collection that only the deposit has, as after a
    /// restore. Returns whether it has one.
    pub async fn remove_deposited_collection(&self, path: PathBuf) -> Result<bool, Error> {
        let path = self.query_library(move |library| Ok(library.resolve_known_path(&path))).await?;
        self.call_deposits(move |worker, _| worker.remove_absent_collection(&path)).await
    }

    /// Returns when the manifest has each earlier [`Self::remove_share`] and
    /// [`Self::remove_collection`]. Fails if a custodian must upgrade before it can get them.
    pub fn save_deposit_removals(&self) -> Reply<()> {
        self.call_deposits(|worker, friends| worker.check_withdrawals(friends))
    }

    /// Takes back the unreleased editions of the catalog `title` that its newest one replaces.
    pub(super) fn remove_waiting_catalogs(&self, title: String) -> Reply<()> {
        self.call_deposits(move |worker, _| worker.remove_waiting_catalogs(&title))
    }

    /// Returns the deposited files that `deposit release` does not release, since they have a time.
    pub(super) fn list_embargoed_hashes(&self) -> Reply<Vec<ContentHash>> {
        self.call_deposits(|worker, _| Ok(worker.list_embargoed_hashes()))
    }

    /// Returns the deposited files that a removal from the catalog with the file name
    /// `catalog_name` leaves out.
    pub(super) fn list_postponed_hashes(&self, catalog_name: String) -> Reply<Vec<ContentHash>> {
        self.call_deposits(move |worker, _| Ok(worker.list_postponed_hashes(&catalog_name)))
    }

    fn change_deposits(
        &self,
        change: impl FnOnce(&mut DepositWorker, &[DepositFriend]) -> Result<(), Error> + Send + 'static,
    ) -> Reply<DepositStatus> {
        self.call_deposits(|worker, friends| {
            change(worker, friends).map(|()| worker.get_status(friends))
        })
    }

    fn call_deposits<T: Send>(
        &self,
        method: impl FnOnce(&mut DepositWorker, &[DepositFriend]) -> Result<T, Error> + Send + 'static,
    ) -> Reply<T> {
        self.request(|responder| {
            Command::Deposits(Box::new(|worker, friends| responder.send(method(worker, friends))))
        })
    }
}
