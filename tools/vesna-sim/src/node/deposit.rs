//! A node's deposits, which run in its iterations instead of on a thread.

use vesna_deposit::{CustodianLink, DepositKey, Deposits, SessionState};

use super::Node;
use crate::{Disk, Network, NodeId};

impl Network {
    /// Lets `publisher` ask its entry `custodian`, which accepts with all of `mirror_quota_bytes`.
    /// Panics unless both are running.
    pub fn start_deposit(&mut self, publisher: NodeId, custodian: NodeId, mirror_quota_bytes: u64) {
        let mut key = DepositKey([0; 32]);
        key.0[..size_of::<NodeId>()].copy_from_slice(&publisher.to_le_bytes());
        let (deposits, disk) = self.node_mut(custodian).borrow_deposits();
        disk.deposits.quota_bytes = mirror_quota_bytes;
        deposits.custodian.set_mirror_quota(mirror_quota_bytes);
        (deposits.custodian.accept_deposit(disk, key.to_id(), mirror_quota_bytes))
            .expect("a simulated disk saves accounts");
        let link = self.node(publisher).get_link_id(custodian).expect("an entry is a friend");
        self.node_mut(publisher).set_custodian(Some(CustodianLink::new(link, key)));
    }

    /// Lets the running node `publisher` serve its files itself again.
    pub fn stop_deposit(&mut self, publisher: NodeId) {
        self.node_mut(publisher).set_custodian(None);
    }
}

impl Node {
    /// Returns whether the node's custodian is online, and has all of its files.
    pub fn is_deposit_complete(&self) -> bool {
        self.deposits
            .as_ref()
            .is_some_and(|deposits| deposits.depositor.get_state() == SessionState::Complete)
    }

    /// Lets the running node deposit as on a metered line, without padding, until it restarts.
    pub fn disable_deposit_padding(&mut self) {
        self.borrow_deposits().0.set_metered(true);
    }

    pub(super) fn run_deposits(&mut self) {
        let Some((session, deposits)) =
            self.process.open_session(self.now).zip(self.deposits.as_mut())
        else {
            return;
        };
        let (protocol, now) = (session.protocol, session.uptime);
        let unix_s = super::START_UNIX_S + self.now.as_secs();
        deposits.set_wall_clock(now, unix_s, Some(unix_s));
        deposits.handle_timeout(now, protocol.storage_mut());
        while let Some(input) = protocol.poll_deposit_input() {
            deposits.handle_input(now, protocol.storage_mut(), input);
        }
        while let Some(output) = deposits.poll_output(now, protocol.storage_mut()) {
            protocol.send_deposit_output(output);
        }
    }

    fn set_custodian(&mut self, custodian: Option<CustodianLink>) {
        let (deposits, disk) = self.borrow_deposits();
        deposits.depositor.set_custodian(disk, custodian).expect("no simulated file is missing");
    }

    fn borrow_deposits(&mut self) -> (&mut Deposits, &mut Disk) {
        let parts = self.deposits.as_mut().zip(self.process.open_session(self.now));
        let (deposits, session) = parts.expect("the node is running");
        (deposits, session.protocol.storage_mut())
    }
}
