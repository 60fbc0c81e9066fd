//! Invite codes, and the friendships made with them.

use std::collections::HashSet;

use rand::RngExt;
use vesna_link::{Address, Friend, Invite, InviteError, OfflineReason};

use crate::nat::carry_beacon;
use crate::network::{End, Network};
use crate::{CLEAN_LINE, assert_connected};

const EXPIRY_TIME: u64 = 1_800_000_000;

fn create_invite(network: &mut Network, addresses: Vec<Address>) -> (End, Invite) {
    let identity = &network.nodes[0].identity;
    let (record, invite) =
        Friend::create_invite(identity, addresses, EXPIRY_TIME, &mut network.rng);
    (network.add_friend(0, record), invite)
}

fn accept_invite(network: &mut Network, node: usize, invite: &Invite) -> End {
    let (identity, invite) = (&network.nodes[node].identity, invite.to_string().parse().unwrap());
    let record = Friend::accept_invite(identity, &invite, EXPIRY_TIME - 1, &mut network.rng);
    network.add_friend(node, record.unwrap())
}

fn start_network(seed: u64) -> (Network, End, Invite) {
    let mut network = Network::new(seed, &[CLEAN_LINE; 3]);
    let address = network.nodes[0].socket.address.into();
    let (inviter, invite) = create_invite(&mut network, vec![address]);
    (network, inviter, invite)
}

#[test]
fn an_invite_makes_one_lasting_friendship() {
    let (mut network, inviter, invite) = start_network(1);
    network.run_for(5.0);
    assert_eq!(network.get_offline_reason(inviter), Some(OfflineReason::InviteOpen));
    let ends = [inviter, accept_invite(&mut network, 1, &invite)];
    network.run_for(0.5);
    assert_connected(&mut network, ends);
    for node in 0..2 {
        assert!(network.get_uplink_mbit(node) > 0.7 * CLEAN_LINE.up_mbit, "no train was reported");
    }
    let safety_numbers = ends.map(|end| {
        let record = network.get_friend(end).record.clone();
        assert_eq!(record.get_invite_expiry_time(), None);
        let own = network.nodes[end.node].identity.get_fingerprint();
        own.format_safety_number(record.get_fingerprint().unwrap())
    });
    assert_eq!(safety_numbers[0], safety_numbers[1]);

    let latecomer = accept_invite(&mut network, 2, &invite);
    network.run_for(10.0);
    assert_eq!(network.nodes[2].links.get_status(latecomer.link).unwrap().received_bytes, 0);
    network.restart(0, 0);
    network.run_for(0.5);
    assert_connected(&mut network, ends);
}

#[test]
fn only_one_of_two_simultaneous_acceptors_becomes_the_friend() {
    for seed in 0..10 {
        let (mut network, inviter, invite) = start_network(seed);
        let acceptors = [1, 2].map(|node| accept_invite(&mut network, node, &invite));
        network.run_for(20.0);
        let winners: Vec<_> =
            acceptors.into_iter().filter(|&end| network.get_friend(end).up_count > 0).collect();
        assert_eq!(winners.len(), 1);
        assert_connected(&mut network, [inviter, winners[0]]);
    }
}

#[test]
fn a_crash_at_any_step_of_pairing_is_survived() {
    for (step, node) in (0..12).flat_map(|step| [(step, 0), (step, 1)]) {
        let (mut network, inviter, invite) = start_network(2);
        let ends = [inviter, accept_invite(&mut network, 1, &invite)];
        network.run_for(0.02 * f64::from(step));
        network.cuts = vec![(0, 1), (1, 0)];
        network.run_for(0.05);
        network.restart(node, 0);
        network.cuts.clear();
        network.run_for(10.0);
        assert_connected(&mut network, ends);
    }
}

#[test]
fn expiry_at_any_step_of_pairing_voids_the_code_and_keeps_a_confirmed_friendship() {
    let mut unconfirmed_count = 0;
    for step in 0..20 {
        let (mut network, inviter, invite) = start_network(2);
        let ends = [inviter, accept_invite(&mut network, 1, &invite)];
        network.run_for(0.01 * f64::from(step));
        let [is_inviter_up, is_acceptor_up] = ends.map(|end| network.get_friend(end).is_up);
        unconfirmed_count += usize::from(is_acceptor_up && !is_inviter_up);
        for end in ends {
            network.get_friend(end).record.expire_invite();
            network.restart(end.node, 0);
        }
        network.run_for(10.0);
        assert_eq!(network.get_friend(inviter).is_up, is_acceptor_up, "step {step}");
        let latecomer = accept_invite(&mut network, 2, &invite);
        network.run_for(10.0);
        assert_eq!(network.nodes[2].links.get_status(latecomer.link).unwrap().received_bytes, 0);
    }
    assert!(unconfirmed_count > 0);
}

#[test]
fn an_unreachable_inviter_dials_the_acceptor() {
    let (mut network, inviter, invite) = start_network(3);
    network.nodes[0].nat_mappings = Some(Vec::new());
    let acceptor = accept_invite(&mut network, 1, &invite);
    network.run_for(10.0);
    assert_eq!(network.get_offline_reason(acceptor), Some(OfflineReason::NoReply));
    let address = network.nodes[1].socket.address;
    network.nodes[1].links.set_local_addresses(vec![address]);
    let beacon = network.nodes[1].links.seal_beacon(network.now, acceptor.link).unwrap();
    assert_eq!(network.nodes[0].links.handle_beacon(network.now, &beacon), Some(inviter.link));
    network.run_for(0.5);
    assert_connected(&mut network, [inviter, acceptor]);
}

#[test]
fn a_code_survives_a_messenger() {
    let addresses = ["192.0.2.7:4710", "[2001:db8::7]:4710", " Host.Example:1 "];
    let addresses = addresses.map(|address| address.parse().unwrap()).to_vec();
    let (_, invite) = create_invite(&mut Network::new(4, &[CLEAN_LINE]), addresses);
    let code = invite.to_string();
    let lines: Vec<_> =
        code.as_bytes().chunks(7).map(|line| str::from_utf8(line).unwrap()).collect();
    for text in [
        lines.join("\r\n> "),
        lines.join("\u{ad}\u{200b}\u{a0}"),
        format!("\u{feff}«{}».\n", code.to_uppercase()),
        format!("Anna, [08.01.2027 12:05]\nHere is my code: {code} see you at 5\nAnna"),
        format!("Вот код:{}. Жду!", lines.join(" ")),
        code.replace('0', "O").replace('1', "l"),
    ] {
        assert_eq!(text.parse(), Ok(invite.clone()));
    }
}

#[test]
fn a_text_with_two_different_codes_is_refused() {
    let (mut network, _, first) = start_network(11);
    let (_, second) = create_invite(&mut network, Vec::new());
    let text = format!("{first}\nSorry, use this one:\n{second}");
    assert_eq!(text.parse::<Invite>(), Err(InviteError::SeveralCodes));
    assert_eq!(format!("{first}\n> {first}").parse(), Ok(first));
}

#[test]
fn a_damaged_code_is_refused() {
    let (mut network, _, invite) = start_network(5);
    let code = invite.to_string();
    assert!(code.len() <= 136, "{} characters", code.len());
    assert_eq!("hello".parse::<Invite>(), Err(InviteError::NotACode));
    for index in 0..code.len() {
        let expected = if index < 20 { InviteError::NotACode } else { InviteError::Corrupt };
        assert_eq!(code[..index].parse::<Invite>(), Err(expected));
        let mut altered = code.clone();
        altered
            .replace_range(index..=index, if code[index..].starts_with('x') { "y" } else { "x" });
        assert_eq!(altered.parse::<Invite>(), Err(InviteError::Corrupt));
        altered.replace_range(index..=index, &network.rng.random::<char>().to_string());
        assert!(altered.parse::<Invite>().ok().is_none_or(|parsed| parsed == invite));
    }
}

#[test]
fn codes_of_one_inviter_share_no_symbol_and_vary_in_length() {
    let (mut network, ..) = start_network(7);
    let address = network.nodes[0].socket.address;
    let codes: Vec<_> =
        (0..200).map(|_| create_invite(&mut network, vec![address.into()]).1.to_string()).collect();
    for index in 0..codes.iter().map(String::len).min().unwrap() {
        let symbols: HashSet<_> = codes.iter().map(|code| code.as_bytes()[index]).collect();
        assert!(symbols.len() >= 28, "index {index}: {} symbols", symbols.len());
    }
    assert_eq!(codes.iter().map(String::len).collect::<HashSet<_>>().len(), 4);
}

#[test]
fn an_inviter_that_has_moved_answers_the_beacon_of_the_acceptor() {
    let (mut network, inviter, invite) = start_network(8);
    network.nodes[0].socket.address.set_port(1);
    for node in &mut network.nodes {
        node.nat_mappings = Some(Vec::new());
        node.links.set_local_addresses(vec![node.socket.address]);
    }
    let acceptor = accept_invite(&mut network, 1, &invite);
    assert_eq!(network.nodes[0].links.seal_beacon(network.now, inviter.link), None);
    for (from, to) in [(acceptor, inviter), (inviter, acceptor)] {
        network.run_for(3.0);
        assert!(!network.get_friend(acceptor).is_up);
        carry_beacon(&mut network, from, to);
    }
    network.run_for(3.0);
    assert_connected(&mut network, [inviter, acceptor]);
}

/// Gives node 2 the best inviter's record that a holder of `invite` can make, for dialing
/// `address`.
fn imitate_inviter(network: &mut Network, invite: &Invite, address: Address) -> End {
    let identity = &network.nodes[2].identity;
    let record = Friend::accept_invite(identity, invite, 0, &mut network.rng).unwrap();
    let mut record = serde_json::to_value(record).unwrap();
    record["is_inviter"] = true.into();
    record["fingerprint"] = ().into();
    record["addresses"] = vec![address.to_string()].into();
    network.add_friend(2, serde_json::from_value(record).unwrap())
}

#[test]
fn a_holder_of_the_code_neither_reads_the_beacons_of_the_acceptor_nor_gets_a_reply() {
    let (mut network, _, invite) = start_network(9);
    network.nodes[0].is_running = false;
    let (acceptor, address) =
        (accept_invite(&mut network, 1, &invite), network.nodes[1].socket.address);
    let holder = imitate_inviter(&mut network, &invite, address.into());
    network.nodes[1].links.set_local_addresses(vec![address]);
    let beacon = network.nodes[1].links.seal_beacon(network.now, acceptor.link).unwrap();
    assert_eq!(network.nodes[2].links.handle_beacon(network.now, &beacon), None);
    network.run_for(20.0);
    assert!(network.nodes[2].links.get_stats().sent_bytes > 0);
    assert_eq!(network.nodes[2].links.get_status(holder.link).unwrap().received_bytes, 0);
}

#[test]
fn the_key_of_an_invite_is_erased_once_the_two_have_connected() {
    let (mut network, inviter, invite) = start_network(10);
    let ends = [inviter, accept_invite(&mut network, 1, &invite)];
    for expected in [true, false] {
        for end in ends {
            let record = serde_json::to_value(&network.get_friend(end).record).unwrap();
            assert_eq!(record["invite_key"].is_string(), expected);
        }
        network.run_for(1.0);
    }
}

#[test]
fn an_expired_or_own_invite_is_refused() {
    let (mut network, _, invite) = start_network(6);
    for (node, time, expected) in
        [(1, EXPIRY_TIME, InviteError::Expired), (0, 0, InviteError::OwnInvite)]
    {
        let identity = &network.nodes[node].identity;
        assert_eq!(Friend::accept_invite(identity, &invite, time, &mut network.rng), Err(expected));
    }
}

#[test]
fn an_address_needs_a_host_and_a_port() {
    for text in
        ["", "192.0.2.7", "192.0.2.7:0", "192.0.2.777:1", "::1:4710", "a b:1", ":1", "a:65536"]
    {
        assert!(text.parse::<Address>().is_err(), "{text:?}");
    }
}
