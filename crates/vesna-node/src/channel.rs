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

/// How far a subscriber may fall behind: several events for each of 2,000 circuits at once.
/// The buffer grows on demand, to about 2 MB.
const MAX_BACKLOG_LEN: usize = 8192;

/// The pending result of a command: `.await` it, or call [`Self::wait`].
///
/// The command is already sent. Dropping the reply does not cancel it.
#[must_use = "the command may fail"]
pub struct Reply<T: 'static> {
    receiver: flume::Receiver<Result<T, Error>>,
    future: RecvFut<'static, Result<T, Error>>,
    /// Gives the result if the loop drops its end.
    get_fallback: fn() -> Result<T, Error>,
}

impl<T> Reply<T> {
    pub(crate) fn new(
        receiver: flume::Receiver<Result<T, Error>>,
        get_fallback: fn() -> Result<T, Error>,
    ) -> Self {
        Self { future: receiver.clone().into_recv_async(), receiver, get_fallback }
    }

    /// Blocks the thread until the result arrives.
    pub fn wait(self) -> Result<T, Error> {
        self.receiver.recv().unwrap_or_else(|_| (self.get_fallback)())
    }

    /// Like [`Self::wait`], but returns `None` after `timeout`.
    pub fn wait_timeout(self, timeout: Duration) -> Option<Result<T, Error>> {
        match self.receiver.recv_timeout(timeout) {
            Ok(result) => Some(result),
            Err(flume::RecvTimeoutError::Disconnected) => Some((self.get_fallback)()),
            Err(flume::RecvTimeoutError::Timeout) => None,
        }
    }
}

impl<T> Unpin for Reply<T> {}

impl<T> Future for Reply<T> {
    type Output = Result<T, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let received = Pin::new(&mut self.future).poll(context);
        received.map(|result| result.unwrap_or_else(|_| (self.get_fallback)()))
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

/// Creates the two ends of a reply.
pub(crate) fn create_reply<T: Send>() -> (Responder<T>, Reply<T>) {
    let (sender, receiver) = flume::bounded(1);
    // The caller may have dropped the reply.
    let responder = Responder(Box::new(move |result| _ = sender.try_send(result)));
    (responder, Reply::new(receiver, || Err(Error::stopped())))
}

/// The loop's end of a [`Reply`]. Dropping it reports that the node has stopped.
pub(crate) struct Responder<T>(Box<dyn FnOnce(Result<T, Error>) + Send>);

impl<T: 'static> Responder<T> {
    pub(crate) fn send(self, result: Result<T, Error>) {
        (self.0)(result);
    }

    /// Returns a responder that sends what `convert` makes of its value.
    pub(crate) fn map<U: 'static>(
        self,
        convert: impl FnOnce(U) -> T + Send + 'static,
    ) -> Responder<U> {
        Responder(Box::new(move |result| self.send(result.map(convert))))
    }
}

/// Creates the two ends of a subscription.
pub(crate) fn create_subscription<T>() -> (SubscriptionSender<T>, Subscription<T>) {
    let (sender, receiver) = flume::bounded(MAX_BACKLOG_LEN);
    (SubscriptionSender(sender), Subscription { stream: receiver.clone().into_stream(), receiver })
}

/// The loop's end of a [`Subscription`]. Dropping it ends the stream.
pub(crate) struct SubscriptionSender<T>(flume::Sender<T>);

impl<T> SubscriptionSender<T> {
    /// Returns `false` if the subscriber has gone or fallen behind, and must be dropped.
    #[must_use]
    pub(crate) fn send(&self, item: T) -> bool {
        self.0.try_send(item).is_ok()
    }

    pub(crate) fn is_disconnected(&self) -> bool {
        self.0.is_disconnected()
    }
}

/// The subscribers to one kind of item.
pub(crate) struct Subscribers<T>(Vec<SubscriptionSender<T>>);

impl<T: Clone> Subscribers<T> {
    pub(crate) fn new() -> Self {
        Self(Vec::new())
    }

    pub(crate) fn add(&mut self, sender: SubscriptionSender<T>) {
        self.0.retain(|sender| !sender.0.is_disconnected());
        self.0.push(sender);
    }

    pub(crate) fn publish(&mut self, item: T) {
        self.0.retain(|sender| sender.send(item.clone()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ErrorKind;

    #[test]
    fn stalled_subscriber_gets_a_gapless_prefix_and_does_not_affect_others() {
        let mut subscribers = Subscribers::new();
        let [mut stalled, mut reading] = [(); 2].map(|()| {
            let (sender, subscription) = create_subscription();
            subscribers.add(sender);
            subscription
        });
        for index in 0..2 * MAX_BACKLOG_LEN {
            subscribers.publish(index);
            assert_eq!(reading.recv_timeout(Duration::ZERO), Some(index));
        }
        let received = std::iter::from_fn(|| stalled.recv_timeout(Duration::ZERO));
        assert!(received.eq(0..MAX_BACKLOG_LEN));
        assert!(stalled.receiver.is_disconnected());
    }

    #[test]
    fn dropped_responder_reports_a_stopped_node() {
        let (responder, reply) = create_reply::<()>();
        drop(responder);
        assert_eq!(reply.wait().unwrap_err().kind, ErrorKind::Stopped);
    }
}
