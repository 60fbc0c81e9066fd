//! The deposit channel's queues between the links and the `vesna-deposit` crate.
//!
//! That crate waits for the disk, and so runs beside the [`Protocol`](crate::Protocol).

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::{DecodeError, Lane, LinkId};

/// The number of unacknowledged messages on one link at which chunks and padding wait.
pub const WINDOW: usize = 32;

/// The most messages of one link in each direction: the windows of two deposits, and notices.
const MAX_QUEUE_LEN: usize = 3 * WINDOW;

/// A message from a friend, or a change of its link.
pub struct Input {
    /// The friend's link.
    pub link: LinkId,
    /// The message or the change.
    pub kind: InputKind,
}

/// What has happened on a link.
pub enum InputKind {
    /// The link has connected.
    Up {
        /// The value for [`Output::connection`].
        connection: u64,
    },
    /// The connection has ended.
    Down,
    /// The friend has become an entry, or is no longer one.
    Entry {
        /// Whether it is one now.
        is_entry: bool,
    },
    /// A message has arrived.
    Message {
        /// The encoded message.
        bytes: Vec<u8>,
        /// What the node could send to that friend beside its relaying, in bytes per second.
        spare_rate: f64,
    },
}

/// A message to a friend.
pub struct Output {
    /// The friend's link.
    pub link: LinkId,
    /// The number of the connection. The message is dropped if that has ended.
    pub connection: u64,
    /// The lane on which to send it.
    pub lane: Lane,
    /// The encoded message, whose first byte names the deposit channel.
    pub bytes: Vec<u8>,
}

#[derive(Default)]
pub(crate) struct Queues {
    connections: BTreeMap<LinkId, Connection>,
    connection_count: u64,
    entries: BTreeSet<LinkId>,
    inputs: VecDeque<Input>,
    outputs: VecDeque<Output>,
}

struct Connection {
    number: u64,
    rate: f64,
}

impl Queues {
    pub(crate) fn handle_link_up(&mut self, link: LinkId) {
        self.connection_count += 1;
        let number = self.connection_count;
        self.connections.insert(link, Connection { number, rate: f64::INFINITY });
        self.inputs.push_back(Input { link, kind: InputKind::Up { connection: number } });
    }

    pub(crate) fn handle_link_down(&mut self, link: LinkId) {
        if self.connections.remove(&link).is_some() {
            self.inputs.retain(|input| {
                input.link != link || matches!(input.kind, InputKind::Entry { .. })
            });
            self.outputs.retain(|output| output.link != link);
            self.inputs.push_back(Input { link, kind: InputKind::Down });
        }
    }

    pub(crate) fn set_entries(&mut self, entries: BTreeSet<LinkId>) {
        for &link in entries.symmetric_difference(&self.entries) {
            let kind = InputKind::Entry { is_entry: entries.contains(&link) };
            self.inputs.push_back(Input { link, kind });
        }
        self.entries = entries;
    }

    pub(crate) fn set_link_rate(&mut self, link: LinkId, rate: f64) {
        self.connections.entry(link).and_modify(|connection| connection.rate = rate);
    }

    /// `spare_rate` is what the relay leaves of the uplink, in bytes per second.
    pub(crate) fn handle_message(
        &mut self,
        link: LinkId,
        bytes: Vec<u8>,
        spare_rate: f64,
    ) -> Result<(), DecodeError> {
        let Some(connection) = self.connections.get(&link) else {
            return Ok(());
        };
        if self.inputs.iter().filter(|input| input.link == link).count() >= MAX_QUEUE_LEN {
            return Err(DecodeError::InvalidField("deposit window"));
        }
        let spare_rate = connection.rate.min(spare_rate);
        self.inputs.push_back(Input { link, kind: InputKind::Message { bytes, spare_rate } });
        Ok(())
    }

    pub(crate) fn poll_input(&mut self) -> Option<Input> {
        self.inputs.pop_front()
    }

    /// Only a friend that sends requests without reading the responses fills its queue.
    pub(crate) fn push_output(&mut self, output: Output) {
        let number = self.connections.get(&output.link).map(|connection| connection.number);
        let queue_len = self.outputs.iter().filter(|other| other.link == output.link).count();
        if number == Some(output.connection) && queue_len < MAX_QUEUE_LEN {
            self.outputs.push_back(output);
        }
    }

    pub(crate) fn poll_message(
        &mut self,
        lane: Lane,
        is_ready: impl Fn(LinkId) -> bool,
    ) -> Option<(LinkId, Vec<u8>)> {
        let is_eligible = |output: &Output| output.lane == lane && is_ready(output.link);
        let output = self.outputs.remove(self.outputs.iter().position(is_eligible)?)?;
        Some((output.link, output.bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn friend_that_ignores_the_window_fills_neither_queue() {
        let [link, other_link] = [1, 2].map(|byte| LinkId::from_bytes([byte; LinkId::LEN]));
        let mut queues = Queues::default();
        queues.handle_link_up(link);
        queues.handle_link_up(other_link);
        let mut accepted_count = 0;
        for _ in 0..1000 {
            accepted_count += usize::from(queues.handle_message(link, Vec::new(), 0.0).is_ok());
            queues.push_output(Output { link, connection: 1, lane: Lane::Bulk, bytes: Vec::new() });
        }
        assert!((2 * WINDOW..=MAX_QUEUE_LEN).contains(&accepted_count));
        assert_eq!(queues.outputs.len(), MAX_QUEUE_LEN);
        assert!(queues.handle_message(other_link, Vec::new(), 0.0).is_ok());
    }
}
