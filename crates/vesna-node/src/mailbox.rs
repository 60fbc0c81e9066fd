//! The way into the loop for other threads.

use std::sync::mpsc;
use std::task::Waker;

use crate::state::NodeState;

/// Code that runs on the loop's thread, between two turns.
pub(crate) type Command = Box<dyn FnOnce(&mut NodeState) + Send>;

/// Queues commands and wakes the loop. Once the loop has ended, commands are dropped.
#[derive(Clone)]
pub(crate) struct Mailbox {
    sender: mpsc::Sender<Command>,
    waker: Waker,
}

impl Mailbox {
    pub(crate) fn new(waker: Waker) -> (Self, mpsc::Receiver<Command>) {
        let (sender, receiver) = mpsc::channel();
        (Self { sender, waker }, receiver)
    }

    pub(crate) fn post(&self, command: impl FnOnce(&mut NodeState) + Send + 'static) {
        if self.sender.send(Box::new(command)).is_ok() {
            self.waker.wake_by_ref();
        }
    }
}
