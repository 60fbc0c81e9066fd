//! The hook through which tests and benchmarks watch and alter one node's traffic.

use std::any::Any;
use std::time::Duration;

use vesna_proto::{Event, Lane};

use crate::{Message, NodeId};

/// What becomes of an intercepted message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The message is forwarded, with any changes.
    Pass,
    /// The message is discarded.
    Drop,
}

/// Sits between a node's protocol and its links.
///
/// It runs on the node's thread, so it must not share mutable state with other nodes if the
/// simulation is to stay deterministic. [`Node::get_interceptor`](crate::Node::get_interceptor)
/// returns it.
#[expect(unused_variables, reason = "the default methods do nothing")]
pub trait Interceptor: Any + Send {
    /// Called when the node reads `message` from `friend`, before the protocol sees it.
    fn on_receive(
        &mut self,
        context: &mut Context,
        friend: NodeId,
        message: &mut Message,
    ) -> Verdict {
        Verdict::Pass
    }

    /// Called when the protocol hands `message` to the link to `friend`.
    fn on_send(&mut self, context: &mut Context, friend: NodeId, message: &mut Message) -> Verdict {
        Verdict::Pass
    }

    /// Called for each of the protocol's events.
    fn on_event(&mut self, context: &mut Context, event: &Event) {}

    /// Called in every iteration of the node, before it sends.
    fn on_iteration(&mut self, context: &mut Context) {}

    /// Returns the time at which the node must run an iteration even if it is idle.
    fn poll_timeout(&self) -> Option<Duration> {
        None
    }
}

/// What an [`Interceptor`] can see and do.
pub struct Context<'a> {
    /// The virtual time.
    pub now: Duration,
    /// The node at which the interceptor runs.
    pub node: NodeId,
    pub(crate) injected: &'a mut Vec<(NodeId, Lane, Vec<u8>)>,
}

impl Context<'_> {
    /// Sends `bytes` to `friend` in this iteration, past the protocol's queues and `on_send`.
    ///
    /// Does nothing if the link is down.
    pub fn send(&mut self, friend: NodeId, lane: Lane, bytes: Vec<u8>) {
        self.injected.push((friend, lane, bytes));
    }
}
