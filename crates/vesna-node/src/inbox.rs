//! The queue through which other threads reach the loop or one of its components.

use std::sync::mpsc;
use std::task::Waker;

/// Items from other threads, which the loop's thread polls in each iteration.
pub(crate) struct Inbox<T> {
    sender: InboxSender<T>,
    receiver: mpsc::Receiver<T>,
}

impl<T> Inbox<T> {
    pub(crate) fn new(waker: Waker) -> Self {
        let (sender, receiver) = mpsc::channel();
        Self { sender: InboxSender { sender, waker }, receiver }
    }

    pub(crate) fn create_sender(&self) -> InboxSender<T> {
        self.sender.clone()
    }

    pub(crate) fn poll_item(&self) -> Option<T> {
        self.receiver.try_recv().ok()
    }

    /// Makes the loop run another iteration without waiting.
    pub(crate) fn wake_loop(&self) {
        self.sender.waker.wake_by_ref();
    }
}

/// Queues items and wakes the loop. Once the [`Inbox`] is gone, items are dropped.
pub(crate) struct InboxSender<T> {
    sender: mpsc::Sender<T>,
    waker: Waker,
}

impl<T> InboxSender<T> {
    pub(crate) fn send(&self, item: T) {
        if self.sender.send(item).is_ok() {
            self.waker.wake_by_ref();
        }
    }
}

impl<T> Clone for InboxSender<T> {
    fn clone(&self) -> Self {
        Self { sender: self.sender.clone(), waker: self.waker.clone() }
    }
}
