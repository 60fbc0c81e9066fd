//! Runs the deposit protocol on a thread of its own, since it waits for the disk.

mod commands;
mod custody;
mod status;

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, PoisonError};
use std::task::Waker;
use std::thread::{self, JoinHandle};

use flume::RecvTimeoutError;
use vesna_deposit::{CustodianLink, Deposits, SessionState};
use vesna_proto::deposit_channel::Output;
use vesna_proto::{LinkId, Time};
use vesna_store::DepositStore;

pub use self::status::{DepositPage, DepositStatus, OwnDeposit, StoredDeposit};
use crate::Error;
use crate::channel::Responder;
use crate::clock::ProtocolClock;
use crate::context::{Context, get_unix_time};
use crate::error::system::SystemError;
use crate::friends::DepositFriend;

/// The most inputs that wait for the thread. Further ones wait in the protocol, which bounds them
/// for each link.
const MAX_QUEUED_INPUT_COUNT: usize = 64;

type Job = Box<dyn FnOnce(&mut DepositWorker) + Send>;

/// A command, which gets the friend list of the time at which it was given.
pub(crate) type DepositCall = Box<dyn FnOnce(&mut DepositWorker, &[DepositFriend]) + Send>;

/// The loop's side of the thread. Dropping it saves the state and waits for the thread.
pub(crate) struct DepositThread {
    jobs: flume::Sender<Job>,
    outputs: flume::Receiver<Output>,
    summary: Arc<Mutex<Summary>>,
    thread: Option<JoinHandle<()>>,
}

/// What the node's status shows without waiting for the thread.
#[derive(Clone, Default)]
pub(crate) struct Summary {
    /// The link to the node's custodian and the state of that deposit, if it has one.
    own: Option<(LinkId, SessionState)>,
    /// The stored deposits that are off.
    pub(crate) unavailable_count: usize,
    /// The friends whose requests the user has not accepted.
    pub(crate) requesting_links: Vec<LinkId>,
}

impl Summary {
    /// Returns the state of the node's own deposit, if it has one.
    pub(crate) fn get_state(&self, is_outdated: impl Fn(LinkId) -> bool) -> Option<SessionState> {
        self.own.map(|(link, state)| if is_outdated(link) { SessionState::Outdated } else { state })
    }
}

/// The state of the thread.
pub(crate) struct DepositWorker {
    deposits: Deposits,
    store: DepositStore,
    clock: ProtocolClock,
    is_stopping: bool,
    /// The commands that wait for chunks from the custodian, the oldest first.
    recovery_responders: VecDeque<Responder<Vec<u8>>>,
}

impl DepositThread {
    pub(crate) fn start(
        store: DepositStore,
        deposits: Deposits,
        waker: Waker,
    ) -> Result<Self, Error> {
        let worker = DepositWorker {
            deposits,
            store,
            clock: ProtocolClock::new(Time::ZERO),
            is_stopping: false,
            recovery_responders: VecDeque::new(),
        };
        let ((jobs, job_receiver), (output_sender, outputs)) =
            (flume::unbounded(), flume::unbounded());
        let summary = Arc::new(Mutex::new(worker.summarize_state()));
        let shared_summary = summary.clone();
        let thread = thread::Builder::new()
            .name("deposits".into())
            .spawn(move || worker.run(&job_receiver, &output_sender, &shared_summary, &waker))
            .map_err(|error| SystemError::from_failure("start a thread", error))?;
        Ok(Self { jobs, outputs, summary, thread: Some(thread) })
    }

    /// Carries messages between the protocol and the thread.
    pub(crate) fn exchange_messages(&self, context: &mut Context) {
        while self.jobs.len() < MAX_QUEUED_INPUT_COUNT
            && let Some(input) = context.protocol.poll_deposit_input()
        {
            self.submit_job(|worker| {
                worker.deposits.handle_input(worker.get_time(), &mut worker.store, input)
            });
        }
        self.outputs.try_iter().for_each(|output| context.protocol.send_deposit_output(output));
    }

    /// Finds the custodian again, if the friend at `link` is one that was removed and invited again.
    pub(crate) fn handle_link_up(&self, link: LinkId, friends: &[DepositFriend]) {
        if let Some(friend) = friends.iter().find(|friend| friend.link == link) {
            let friend = CustodianLink::new(link, friend.key);
            self.submit_job(move |worker| {
                worker.deposits.depositor.update_link(&mut worker.store, friend);
            });
        }
    }

    /// Wakes the thread, which reads the library's changes after each job.
    pub(crate) fn handle_library_change(&self) {
        if self.jobs.is_empty() {
            self.submit_job(|_| {});
        }
    }

    pub(crate) fn set_mirror_quota(&self, quota_bytes: u64) {
        self.submit_job(move |worker| worker.deposits.custodian.set_mirror_quota(quota_bytes));
    }

    pub(crate) fn set_metered(&self, is_metered: bool) {
        self.submit_job(move |worker| worker.deposits.set_metered(is_metered));
    }

    pub(crate) fn run_command(&self, call: DepositCall, friends: Vec<DepositFriend>) {
        self.submit_job(move |worker| {
            worker.read_library();
            call(worker, &friends);
        });
    }

    pub(crate) fn get_summary(&self) -> Summary {
        self.summary.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    fn submit_job(&self, job: impl FnOnce(&mut DepositWorker) + Send + 'static) {
        // The panic hook has already reported a thread that is gone.
        let _ = self.jobs.send(Box::new(job));
    }
}

impl Drop for DepositThread {
    fn drop(&mut self) {
        self.submit_job(|worker| worker.is_stopping = true);
        if let Some(thread) = self.thread.take() {
            let _ = thread.join();
        }
    }
}

impl DepositWorker {
    fn run(
        mut self,
        jobs: &flume::Receiver<Job>,
        outputs: &flume::Sender<Output>,
        summary: &Mutex<Summary>,
        waker: &Waker,
    ) {
        while !self.is_stopping {
            self.read_library();
            let now = self.get_time();
            self.deposits.set_wall_clock(
                now,
                get_unix_time(),
                self.store.library().get_network_time(),
            );
            self.deposits.handle_timeout(now, &mut self.store);
            self.reply_to_recoveries();
            while let Some(output) = self.deposits.poll_output(now, &mut self.store) {
                let _ = outputs.send(output);
            }
            *summary.lock().unwrap_or_else(PoisonError::into_inner) = self.summarize_state();
            if !outputs.is_empty() || jobs.len() == MAX_QUEUED_INPUT_COUNT / 2 {
                waker.wake_by_ref();
            }
            // This comes after the outputs, which hide the files.
            if jobs.is_empty() && self.store.has_unverified_files() {
                self.store.verify_withdrawn_files(&mut self.deposits.depositor);
                continue;
            }
            let timeout = self.deposits.poll_timeout().map(|time| time - self.get_time());
            match timeout.map_or_else(|| Ok(jobs.recv()?), |timeout| jobs.recv_timeout(timeout)) {
                Ok(job) => job(&mut self),
                Err(error) => self.is_stopping = error == RecvTimeoutError::Disconnected,
            }
        }
        if let Err(error) = self.deposits.depositor.save(&mut self.store) {
            tracing::warn!(cause = %error.kind(), "cannot save the manifest of the deposit");
        }
    }

    fn read_library(&mut self) {
        self.store.update_depositor(&mut self.deposits.depositor);
    }

    fn get_time(&self) -> Time {
        self.clock.get_time()
    }

    fn summarize_state(&self) -> Summary {
        let Deposits { depositor, custodian, .. } = &self.deposits;
        let stored = custodian.list_deposits();
        Summary {
            own: depositor.custodian().map(|custodian| (custodian.link(), depositor.get_state())),
            unavailable_count: stored.iter().filter(|summary| !summary.is_available).count(),
            requesting_links: custodian.iter_requesting_links().collect(),
        }
    }
}
