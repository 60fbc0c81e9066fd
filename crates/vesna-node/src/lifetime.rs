//! The order in which a node stops: its loop, its procedures, and then its hold on the directory.

use std::convert::Infallible;
use std::time::Duration;

use flume::RecvTimeoutError;
use vesna_store::{DataDirectory, DirectoryCloser};

use crate::{Error, Reply};

/// How long the procedures get to end after the loop. One that waits longer for a disk loses its
/// right to write instead.
const PROCEDURE_TIMEOUT: Duration = Duration::from_secs(5);

/// A handle's view of the stages. No channel carries a message: each one only disconnects.
#[derive(Clone)]
pub(crate) struct Lifetime {
    /// Disconnects when the loop has ended.
    loop_receiver: flume::Receiver<Infallible>,
    procedure_sender: flume::WeakSender<Infallible>,
    /// Disconnects when the directory is closed.
    exit_receiver: flume::Receiver<Result<(), Error>>,
    closer: DirectoryCloser,
}

/// The loop's side. Dropping it, also in a panic, runs the stages after the loop's end.
pub(crate) struct LifetimeGuard {
    loop_senders: Option<[flume::Sender<Infallible>; 2]>,
    procedure_receiver: flume::Receiver<Infallible>,
    closer: DirectoryCloser,
    _exit_sender: flume::Sender<Result<(), Error>>,
}

/// Delays the closing of the directory until it is dropped.
pub(crate) struct ProcedureGuard {
    _sender: flume::Sender<Infallible>,
}

impl Lifetime {
    pub(crate) fn new(directory: &DataDirectory) -> (Self, LifetimeGuard) {
        let (loop_sender, loop_receiver) = flume::bounded(0);
        let (procedure_sender, procedure_receiver) = flume::bounded(0);
        let (exit_sender, exit_receiver) = flume::bounded(0);
        let closer = directory.create_closer();
        let lifetime = Self {
            loop_receiver,
            procedure_sender: procedure_sender.downgrade(),
            exit_receiver,
            closer: closer.clone(),
        };
        let loop_senders = Some([loop_sender, procedure_sender]);
        (
            lifetime,
            LifetimeGuard { loop_senders, procedure_receiver, closer, _exit_sender: exit_sender },
        )
    }

    /// Returns `None` if the loop and all procedures have ended.
    pub(crate) fn register_procedure(&self) -> Option<ProcedureGuard> {
        self.procedure_sender.upgrade().map(|sender| ProcedureGuard { _sender: sender })
    }

    /// Blocks for `timeout` or until the loop has ended, and returns whether it has.
    pub(crate) fn wait_for_loop(&self, timeout: Duration) -> bool {
        self.loop_receiver.recv_timeout(timeout) == Err(RecvTimeoutError::Disconnected)
    }

    pub(crate) fn wait_until_closed(&self) -> Reply<()> {
        Reply::new(self.exit_receiver.clone(), || Ok(()))
    }

    pub(crate) fn abandon_directory(&self) {
        self.closer.abandon_directory();
    }
}

impl Drop for LifetimeGuard {
    fn drop(&mut self) {
        self.loop_senders = None;
        let result = self.procedure_receiver.recv_timeout(PROCEDURE_TIMEOUT);
        if result == Err(RecvTimeoutError::Timeout) {
            tracing::warn!("a command still waits for a disk, and will fail");
        }
        self.closer.close_directory();
    }
}
