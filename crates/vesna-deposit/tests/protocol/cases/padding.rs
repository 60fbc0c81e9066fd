//! What ends the padding, and what a friend who measures the line can tell it from.

use vesna_proto::CHUNK_LEN;

use super::CUSTODIAN;
use crate::network::{DEPOSITOR, Network, get_key};

impl Network {
    /// Returns a network that has released its backlog, and sends padding.
    fn with_padding() -> Self {
        let mut network = Self::with_backlog();
        network.is_metered = false;
        [DEPOSITOR, CUSTODIAN].into_iter().for_each(|index| network.restart_node(index));
        network.set_connected(CUSTODIAN, true);
        let hash = network.add_recording("a", 100);
        network.run_for(20.0);
        network.assert_served(&[hash]);
        assert!(network.count_long_messages(5.0) > 0);
        network
    }

    /// Returns the number of messages with chunks or padding in the next `seconds`.
    fn count_long_messages(&mut self, seconds: f64) -> usize {
        self.sent_messages.clear();
        self.run_for(seconds);
        self.sent_messages.iter().filter(|bytes| bytes.len() > 1024).count()
    }
}

#[test]
fn chunks_take_precedence_over_padding_and_have_its_lengths_and_lanes_both_ways() {
    let mut network = Network::with_padding();
    let list_shapes = |network: &mut Network| {
        network.message_shapes.clear();
        network.run_for(5.0);
        network.message_shapes.clone()
    };
    let padding_shapes = list_shapes(&mut network);
    assert_eq!(padding_shapes.len(), 2);
    network.add_recording("b", 400 * CHUNK_LEN);
    network.run_for(2.0);
    let previous_count = network.nodes[CUSTODIAN].disk.written_chunk_count;
    let message_count = network.count_long_messages(5.0);
    let chunk_count = network.nodes[CUSTODIAN].disk.written_chunk_count - previous_count;
    assert!(chunk_count.abs_diff(message_count) <= 2, "{chunk_count} of {message_count}");
    assert_eq!(list_shapes(&mut network), padding_shapes);
}

#[test]
fn metered_line_at_either_side_ends_the_padding_and_still_carries_files() {
    for index in [DEPOSITOR, CUSTODIAN] {
        let mut network = Network::with_padding();
        network.nodes[index].deposits.set_metered(true);
        network.run_for(2.0);
        let hash = network.add_recording("b", 3 * CHUNK_LEN);
        assert_eq!(network.count_long_messages(60.0), 3, "node {index}");
        assert!(network.has_copy(&hash) && !network.depositor().get_progress().is_padding);
    }
}

#[test]
fn padding_ends_with_the_deposit() {
    let [mut stopped, mut deleted] = [(); 2].map(|()| Network::with_padding());
    stopped.set_custodian(None).unwrap();
    let node = &mut deleted.nodes[CUSTODIAN];
    node.deposits.custodian.delete_deposit(&mut node.disk, get_key(CUSTODIAN).to_id()).unwrap();
    for mut network in [stopped, deleted] {
        network.run_for(2.0);
        assert_eq!(network.count_long_messages(60.0), 0);
        assert!(!network.depositor().get_progress().is_padding);
    }
}
