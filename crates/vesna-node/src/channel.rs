//! The channels that carry replies and events out of the loop.
//!
//! The loop never blocks on them, and each holds a bounded number of items. They work under any
//! async runtime, and from plain threads.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use flume::r#async::{RecvFut, RecvStream};
use futures_core::Stream;

use crate::Error;

/// The pending result of a command: `.await` it, or call [`Self::wait`].
///
/// The command is already sent. Dropping the reply does not cancel it.
#[must_use = "the command may fail"]
pub struct Reply<T: 'static> {
    receiver: flume::Receiver<Result<T, Error>>,
    future: RecvFut<'static, Result<T, Error>>,
}

impl<T> Reply<T> {
    /// Blocks the thread until the result arrives.
    pub fn wait(self) -> Result<T, Error> {
        self.receiver.recv().unwrap_or_else(|_| Err(Error::stopped()))
    }
}

impl<T> Unpin for Reply<T> {}

impl<T> Future for Reply<T> {
    type Output = Result<T, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let received = Pin::new(&mut self.future).poll(context);
        received.map(|result| result.unwrap_or_else(|_| Err(Error::stopped())))
    }
}

/// A stream of items from the loop. Dropping it unsubscribes.
///
/// No item is skipped: a subscriber that falls too far behind gets the buffered items, and then
/// the end of the stream.
pub struct Subscription<T: 'static> {
    receiver: flume::Receiver<T>,
    stream: RecvStream<'static, T>,
}

impl<T> Subscription<T> {
    /// Returns the next item, or `None` at the end of the stream. Cancel safe.
    pub async fn recv(&mut self) -> Option<T> {
        self.receiver.recv_async().await.ok()
    }

    /// Blocks the thread until the next item. Returns `None` at the end or after `timeout`.
    pub fn recv_timeout(&mut self, timeout: Duration) -> Option<T> {
        self.receiver.recv_timeout(timeout).ok()
    }
}

impl<T> Unpin for Subscription<T> {}

impl<T> Stream for Subscription<T> {
    type Item = T;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<T>> {
        Pin::new(&mut self.stream).poll_next(context)
    }
}
