//! The readiness of a node's sockets, and the node's one blocking call.

use std::collections::HashMap;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::task::{Wake, Waker};
use std::time::Duration;

use mio::event::Source;
use mio::{Events, Interest, Poll, Token};

const WAKER_TOKEN: Token = Token(0);

/// Further events are reported by the next wait.
const MAX_EVENT_COUNT: usize = 128;

pub(super) struct Poller {
    poll: Poll,
    events: Events,
    waker: Arc<PollWaker>,
    sources: HashMap<Token, Weak<Readiness>>,
    last_token: Token,
}

/// Set by [`Poller::wait`], and cleared by the operation that would block. So an idle socket costs
/// no system call.
#[derive(Default)]
pub(super) struct Readiness {
    pub(super) readable: ReadyFlag,
    pub(super) writable: ReadyFlag,
}

#[derive(Default)]
pub(super) struct ReadyFlag(AtomicBool);

struct PollWaker(mio::Waker);

impl Poller {
    pub(super) fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        Ok(Self {
            waker: Arc::new(PollWaker(mio::Waker::new(poll.registry(), WAKER_TOKEN)?)),
            poll,
            events: Events::with_capacity(MAX_EVENT_COUNT),
            sources: HashMap::new(),
            last_token: WAKER_TOKEN,
        })
    }

    /// Makes `source` end a wait, until it is dropped or deregistered.
    pub(super) fn register(
        &mut self,
        source: &mut impl Source,
        interest: Interest,
    ) -> io::Result<Arc<Readiness>> {
        self.sources.retain(|_, readiness| readiness.strong_count() > 0);
        self.last_token = Token(self.last_token.0 + 1);
        self.poll.registry().register(source, self.last_token, interest)?;
        let readiness = Arc::default();
        self.sources.insert(self.last_token, Arc::downgrade(&readiness));
        Ok(readiness)
    }

    pub(super) fn deregister(&mut self, source: &mut impl Source) -> io::Result<()> {
        self.poll.registry().deregister(source)
    }

    pub(super) fn wait(&mut self, timeout: Option<Duration>) -> io::Result<()> {
        match self.poll.poll(&mut self.events, timeout) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return Ok(()),
            result => result?,
        }
        for event in &self.events {
            let Some(readiness) = self.sources.get(&event.token()).and_then(Weak::upgrade) else {
                continue;
            };
            if event.is_readable() || event.is_read_closed() || event.is_error() {
                readiness.readable.0.store(true, Ordering::Relaxed);
            }
            if event.is_writable() || event.is_write_closed() {
                readiness.writable.0.store(true, Ordering::Relaxed);
            }
        }
        Ok(())
    }

    pub(super) fn create_waker(&self) -> Waker {
        self.waker.clone().into()
    }
}

impl ReadyFlag {
    /// Runs `operation` unless it is known to block.
    pub(super) fn try_io<T>(&self, operation: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
        if !self.0.load(Ordering::Relaxed) {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        operation().inspect_err(|error| {
            self.0.store(error.kind() != io::ErrorKind::WouldBlock, Ordering::Relaxed);
        })
    }
}

impl Wake for PollWaker {
    fn wake(self: Arc<Self>) {
        if let Err(error) = self.0.wake() {
            tracing::error!(%error, "failed to wake the event loop");
        }
    }
}
