//! Tests of [`vesna_link::Links`] on emulated lines, in virtual time.
#![allow(clippy::unwrap_used)]

mod addresses;
mod connections;
mod invites;
mod limits;
mod metered;
mod nat;
mod network;
mod proxies;
mod rates;
mod serials;
mod silence;
mod tcp;
mod throttled_lines;

use network::{End, Line, Network};
use vesna_proto::Lane;

/// A line without random loss, for tests that count on particular packets.
const CLEAN_LINE: Line = Line::new([20.0, 50.0, 15.0, 1.0, 0.0, 100.0]);

/// Returns two connected friends.
fn connect_pair(seed: u64, line: Line) -> (Network, [End; 2]) {
    let mut network = Network::new(seed, &[line; 2]);
    let ends = network.add_friendship(0, 1);
    network.run_for(4.0);
    assert_connected(&mut network, ends);
    (network, ends)
}

/// Asserts that a message passes in each direction.
#[track_caller]
fn assert_connected(network: &mut Network, ends: [End; 2]) {
    let message = (Lane::Control, b"hello".to_vec());
    for end in ends {
        assert_eq!(network.get_offline_reason(end), None);
        network.get_friend(end).outbox.push_back(message.clone());
    }
    network.run_for(2.0);
    for end in ends {
        assert_eq!(network.get_friend(end).inbox.pop().as_ref(), Some(&message));
    }
}
