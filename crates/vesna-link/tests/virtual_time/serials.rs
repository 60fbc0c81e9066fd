//! Serial numbers under wrong clocks, copies of an identity and restored backups.

use std::collections::HashSet;

use vesna_link::Friend;

use crate::network::{Datagram, End, Network};
use crate::silence::assert_no_reply;
use crate::{CLEAN_LINE, assert_connected, connect_pair};

const YEAR_HOURS: i64 = 24 * 365;

/// Restarts node 1 at a port that node 0 does not know, so that only its own dials can connect.
fn restart_at_new_port(network: &mut Network, offset_hours: i64) {
    let address = &mut network.nodes[1].socket.address;
    address.set_port(address.port() + 1);
    network.restart(1, offset_hours);
}

fn restore_backup(network: &mut Network, end: End, backup: &Friend, offset_hours: i64) {
    let mut record = backup.clone();
    record.skip_used_serials();
    network.get_friend(end).record = record;
    restart_at_new_port(network, offset_hours);
}

/// Returns two connected friends, and a stopped node 2 with the identity and the record of node 1.
fn create_copy() -> (Network, [End; 2], End) {
    let mut network = Network::new(1, &[CLEAN_LINE; 3]);
    let ends = network.add_friendship(0, 1);
    network.run_for(4.0);
    let identity = serde_json::to_value(&network.nodes[1].identity).unwrap();
    network.nodes[2].identity = serde_json::from_value(identity).unwrap();
    let record = network.get_friend(ends[1]).record.clone();
    let copy = network.add_friend(2, record);
    network.nodes[2].is_running = false;
    (network, ends, copy)
}

/// Returns whether `end` sees one process of its friend again after another, within 60 s.
fn detect_returning_instance(network: &mut Network, end: End) -> bool {
    let mut instances = Vec::new();
    for _ in 0..6000 {
        instances.extend(network.nodes[end.node].links.get_status(end.link).unwrap().instance);
        network.run_for(0.01);
    }
    instances.dedup();
    instances.iter().collect::<HashSet<_>>().len() < instances.len()
}

#[test]
fn a_copy_with_any_fast_clock_does_not_lock_the_original_out() {
    for offset_hours in [0, 3, 20 * YEAR_HOURS] {
        let (mut network, ends, _) = create_copy();
        network.restart(2, offset_hours);
        assert!(detect_returning_instance(&mut network, ends[0]), "{offset_hours} hours");
    }
}

#[test]
fn two_copies_replace_each_other_ever_more_rarely_and_the_one_that_stays_gets_the_link() {
    let (mut network, ends, copy) = create_copy();
    network.restart(2, 0);
    for _ in 0..60 {
        network.run_for(10.0);
        let down_count = network.nodes[0].links.get_stats().down_count;
        assert!(down_count <= 20, "{down_count} connections were replaced");
    }
    let (stopped, other) = match network.get_friend(copy).is_up {
        true => (copy, ends[1]),
        false => (ends[1], copy),
    };
    network.nodes[stopped.node].is_running = false;
    network.run_for(45.0);
    assert_connected(&mut network, [ends[0], other]);
}

#[test]
fn an_original_that_starts_after_the_copy_connects() {
    for original_hours in [0, -9] {
        let (mut network, ends, _) = create_copy();
        network.nodes[1].is_running = false;
        for offset_hours in [YEAR_HOURS, 2 * YEAR_HOURS, 3 * YEAR_HOURS] {
            network.restart(2, offset_hours);
            network.run_for(600.0);
        }
        network.restart(0, 0);
        network.run_for(600.0);
        restart_at_new_port(&mut network, original_hours);
        assert!(detect_returning_instance(&mut network, ends[0]), "{original_hours} hours");
    }
}

#[test]
fn a_copy_with_a_fast_clock_does_not_void_the_beacons_of_the_original() {
    let (mut network, ends, _) = create_copy();
    network.nodes[1].is_running = false;
    network.restart(2, YEAR_HOURS);
    network.run_for(5.0);
    network.nodes[2].is_running = false;
    network.run_for(30.0);
    crate::nat::carry_beacon(&mut network, ends[1], ends[0]);
}

#[test]
fn a_node_whose_dials_got_no_reply_connects_after_its_clock_went_back() {
    for (loss_s, offset_hours) in [(10.0, 3), (10.0, YEAR_HOURS), (5.0 * 3600.0, 3)] {
        let (mut network, ends) = connect_pair(2, CLEAN_LINE);
        network.restart(1, offset_hours);
        network.run_for(4.0);
        network.cuts = vec![(0, 1)];
        network.run_for(loss_s);
        network.cuts.clear();
        restart_at_new_port(&mut network, 0);
        network.run_for(5.0);
        assert_connected(&mut network, ends);
    }
}

#[test]
fn a_backup_that_is_restored_again_with_an_earlier_clock_connects() {
    let (mut network, ends) = connect_pair(3, CLEAN_LINE);
    let backup = network.get_friend(ends[1]).record.clone();
    for offset_hours in [YEAR_HOURS, 0, -YEAR_HOURS] {
        restore_backup(&mut network, ends[1], &backup, offset_hours);
        network.run_for(5.0);
        assert_connected(&mut network, ends);
    }
}

#[test]
fn a_backup_connects_after_many_starts_with_a_reset_clock() {
    for start_count in [1, 2, 40] {
        let (mut network, ends) = connect_pair(3, CLEAN_LINE);
        let backup = network.get_friend(ends[1]).record.clone();
        for index in 1..=start_count {
            network.restart(1, -YEAR_HOURS - index);
            network.run_for(5.0);
            assert_connected(&mut network, ends);
        }
        restore_backup(&mut network, ends[1], &backup, 0);
        network.run_for(5.0);
        assert!(network.get_friend(ends[1]).is_up, "no link after {start_count} starts");
    }
}

#[test]
fn second_restore_with_a_clock_inside_the_first_run_is_answered() {
    let (mut network, ends) = connect_pair(4, CLEAN_LINE);
    let backup = network.get_friend(ends[1]).record.clone();
    restore_backup(&mut network, ends[1], &backup, 0);
    network.run_for(2.0 * 3600.0);
    network.restart(1, 0);
    network.run_for(5.0);
    assert_connected(&mut network, ends);
    restore_backup(&mut network, ends[1], &backup, -1);
    network.run_for(60.0);
    assert_connected(&mut network, ends);
}

#[test]
fn copy_is_noticed_after_the_clock_of_the_original_was_corrected() {
    // With a wrong clock at the friend, only the link can report the correction.
    for (friend_hours, is_online) in [(0, true), (0, false), (5, true)] {
        let mut network = Network::new(1, &[CLEAN_LINE; 3]);
        network.restart(0, friend_hours);
        network.restart(1, -3);
        let ends = network.add_friendship(0, 1);
        network.run_for(4.0);
        network.nodes[1].is_running = is_online;
        network.correct_clock(1);
        network.run_for(15.0);

        let identity = serde_json::to_value(&network.nodes[1].identity).unwrap();
        network.nodes[2].identity = serde_json::from_value(identity).unwrap();
        network.restart(2, 0);
        let mut record = network.get_friend(ends[1]).record.clone();
        record.skip_used_serials();
        network.add_friend(2, record);
        network.run_for(if is_online { 0.0 } else { 5.0 });
        network.nodes[1].is_running = true;
        (0..2).for_each(|node| network.correct_clock(node));
        let is_noticed = detect_returning_instance(&mut network, ends[0]);
        assert!(is_noticed, "friend_hours {friend_hours}, is_online {is_online}");
    }
}

#[test]
fn old_disk_connects_after_many_starts_with_a_wrong_clock_and_its_dials_are_void() {
    for offset_hours in [-1, -YEAR_HOURS] {
        let (mut network, ends) = connect_pair(6, CLEAN_LINE);
        let image = network.get_friend(ends[1]).record.clone();
        network.capture = Some(Vec::new());
        for _ in 0..20 {
            for hours in [offset_hours, 0] {
                network.restart(1, hours);
                network.run_for(100.0);
                network.correct_clock(1);
                network.run_for(5.0);
                assert_connected(&mut network, ends);
            }
        }
        // The true time includes the real time that this test has taken.
        network.correct_clock(0);
        network.get_friend(ends[1]).record = image;
        restart_at_new_port(&mut network, 0);
        network.run_for(5.0);
        assert_connected(&mut network, ends);

        let mut packets = network.capture.replace(Vec::new()).unwrap();
        packets.retain(|packet| packet.source.ip() == network.nodes[1].socket.address.ip());
        assert_no_reply(&mut network, &packets);
    }
}

#[test]
fn recorded_dials_stay_void_when_the_clock_of_their_sender_jumps() {
    let mut network = Network::new(5, &[CLEAN_LINE; 2]);
    network.capture = Some(Vec::new());
    let ends = network.add_friendship(0, 1);
    for offset_hours in [1, 0, 2, -1, 0] {
        network.run_for(4.0);
        // These dials never arrive.
        network.cuts = vec![(0, 1), (1, 0)];
        network.run_for(10.0);
        network.cuts.clear();
        network.restart(1, offset_hours);
    }
    network.run_for(120.0);
    assert_connected(&mut network, ends);
    let mut packets: Vec<Datagram> = network.capture.replace(Vec::new()).unwrap();
    packets.retain(|packet| packet.source == network.nodes[1].socket.address);
    for _ in 0..3 {
        assert_no_reply(&mut network, &packets);
        network.run_for(3600.0);
    }
}
