//! The commands on deposits. Each change replies with the new status.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use crate::command::Command;
use crate::deposits::{DepositFriend, DepositWorker};
use crate::error::deposits::DepositError;
use crate::{ContentHash, DepositPage, DepositStatus, Error, Handle, ReleaseSchedule, Reply};

/// For how long a command waits for a scan.
const SCAN_TIMEOUT: Duration = Duration::from_secs(20);

/// Replaces `SCAN_TIMEOUT` while files are hashed, which may delay the scan by hours.
const INDEXING_SCAN_TIMEOUT: Duration = Duration::from_secs(5);

impl Handle {
    /// Makes the deposit follow the files that have changed on the disk since the last scan.
    pub async fn refresh_deposit(&self) -> Result<(), Error> {
        let has_custodian = self.call_deposits(|worker, _| Ok(worker.check_custodian().is_ok()));
        if has_custodian.await? {
            self.refresh_index().await?;
            self.call_deposits(|worker, _| {
                worker.read_library();
                Ok(())
            })
            .await?;
        }
        Ok(())
    }

    fn refresh_index(&self) -> Reply<bool> {
        self.query_library(|library| {
            let timeout = if library.is_indexing() { INDEXING_SCAN_TIMEOUT } else { SCAN_TIMEOUT };
            Ok(library.refresh_index(timeout))
        })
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
    pub fn request_deposit(&self, name: String) -> Reply<DepositStatus> {
        self.change_deposits(move |worker, friends| worker.request_deposit(friends, &name))
    }

    /// Has the custodian delete the deposit. The node serves its library itself again.
    pub fn stop_deposit(&self) -> Reply<DepositStatus> {
        self.change_deposits(|worker, _| worker.stop_deposit())
    }

    /// Releases the deposited files now, and the queued ones as soon as they are all deposited.
    pub async fn release_deposit(&self) -> Result<DepositStatus, Error> {
        let is_index_current = self.refresh_index().await?;
        self.change_deposits(move |worker, _| worker.release_files(is_index_current)).await
    }

    /// Ends the padding of the last transfer, which a friend that pings the node can see.
    pub fn stop_deposit_padding(&self) -> Reply<DepositStatus> {
        self.change_deposits(|worker, _| worker.stop_padding())
    }

    /// Sets when the custodian releases files.
    pub fn set_release_schedule(&self, schedule: ReleaseSchedule) -> Reply<DepositStatus> {
        self.change_deposits(move |worker, _| worker.set_schedule(schedule))
    }

    /// Withdraws the deposited file `hash`, which the library no longer has, or else all such files.
    pub fn withdraw_missing_files(&self, hash: Option<ContentHash>) -> Reply<DepositStatus> {
        self.change_deposits(move |worker, _| worker.withdraw_missing_files(hash))
    }

    /// Keeps the file `hash` out of the library when its absent disk or share returns.
    pub fn withdraw_absent_content(&self, hash: ContentHash) -> Reply<()> {
        self.change_library(move |library| match library.withdraw_content(&hash)?.is_saved {
            true => Ok(()),
            false => Err(DepositError::WithdrawalNotSaved.into()),
        })
    }

    /// Withdraws all missing files, unless one of them is not in `confirmed_hashes`.
    pub fn withdraw_confirmed_files(
        &self,
        confirmed_hashes: BTreeSet<ContentHash>,
    ) -> Reply<DepositStatus> {
        self.change_deposits(move |worker, _| worker.withdraw_confirmed_files(&confirmed_hashes))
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

    /// Fails if [`Self::remove_share`] would withdraw a share whose disk is gone, and whose only
    /// copies are the custodian's. The withdrawal of anything else never waits for the deposit.
    pub async fn check_share_removal(&self, path: PathBuf) -> Result<(), Error> {
        let paths = self.change_library(move |library| Ok(library.list_missing_shares(&path)));
        for path in paths.await? {
            self.call_deposits(move |worker, _| worker.check_share_removal(&path)).await?;
        }
        Ok(())
    }

    /// Withholds the deposited files from `path`, which is in a share and no longer exists. Returns
    /// whether the deposit has any.
    pub async fn withhold_deleted_path(&self, path: PathBuf) -> Result<bool, Error> {
        let path = self.change_library(move |library| {
            Ok((!path.exists()).then(|| library.resolve_known_path(&path)))
        });
        let Some(path) = path.await? else { return Ok(false) };
        let deleted_path = path.clone();
        let count = self.call_deposits(move |worker, _| Ok(worker.count_only_copies(&path)));
        if count.await? == 0 {
            return Ok(false);
        }
        self.change_library(move |library| {
            library.remove_unknown_path(&deleted_path);
            Ok(true)
        })
        .await
    }

    /// Returns when the deposit has durably recorded each earlier [`Self::remove_share`] and
    /// [`Self::remove_collection`].
    pub fn save_deposit_removals(&self) -> Reply<()> {
        self.call_deposits(|worker, _| worker.save_removals())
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
