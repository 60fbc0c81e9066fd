//! Invites, the friend list, and finding a friend again.

use std::fs;

use rand::SeedableRng;
use rand::rngs::StdRng;
use serde_json::json;
use vesna_node::{ConnectionProblem, ErrorKind, FriendName};
use vesna_store::{DataDirectory, FRIENDS, IDENTITY_FORMAT};

use crate::harness::{TestNode, connect, start_pair, wait_until};

#[test]
fn names_are_validated_and_unique() {
    let (anna, _boris) = start_pair();
    let get_error_kind = |name: &str| anna.create_invite(name.into()).wait().unwrap_err().kind;
    for name in ["", "  ", "a\nb", &"я".repeat(65)] {
        assert_eq!(get_error_kind(name), ErrorKind::InvalidInput, "{name:?}");
    }
    assert_eq!(get_error_kind(" boris "), ErrorKind::Conflict);
    assert_eq!(anna.remove_friend("Vera".into()).wait().unwrap_err().kind, ErrorKind::NotFound);
    anna.remove_friend("BORIS".into()).wait().unwrap();
    assert_eq!(anna.list_friends().wait().unwrap(), []);
}

#[test]
fn accepting_a_code_twice_keeps_the_friendship() {
    let (anna, boris) = (TestNode::start(), TestNode::start());
    let code = anna.create_invite("Boris".into()).wait().unwrap().code;
    assert_eq!(anna.get_friend("Boris").problem, Some(ConnectionProblem::InvitePending));
    boris.accept_invite("Anna".into(), code.clone()).wait().unwrap();
    wait_until(|| {
        let friend = boris.get_friend("Anna");
        friend.online && friend.invite_expires_at_unix_s.is_none()
    });
    for name in ["Anna", "Anya"] {
        let error = boris.accept_invite(name.into(), code.clone()).wait().unwrap_err();
        assert_eq!(error.kind, ErrorKind::Conflict);
    }
    assert!(boris.get_friend("Anna").online);
}

#[test]
fn name_of_an_open_invite_is_refused_until_that_is_revoked() {
    let [anna, boris, other] = [(); 3].map(|()| TestNode::start());
    let revoked = anna.create_invite("Boris".into()).wait().unwrap();
    let other_code = other.create_invite("Anna".into()).wait().unwrap().code;
    assert_eq!(anna.create_invite("boris".into()).wait().unwrap_err().reason, "invite_open");
    let error = anna.accept_invite("Boris".into(), other_code).wait().unwrap_err();
    assert_eq!(error.reason, "opposite_invite_open");
    assert_eq!(anna.get_friend("Boris").problem, Some(ConnectionProblem::InvitePending));

    anna.remove_friend("Boris".into()).wait().unwrap();
    connect((&anna, "Anna"), (&boris, "Boris"));
    other.accept_invite("Anya".into(), revoked.code).wait().unwrap();
    wait_until(|| other.get_friend("Anya").problem == Some(ConnectionProblem::InviterUnreachable));
    assert_eq!(anna.get_friend("Boris").safety_number, boris.get_friend("Anna").safety_number);

    // The name of an accepted code is taken too.
    assert_eq!(
        other.create_invite("Anya".into()).wait().unwrap_err().reason,
        "opposite_invite_open"
    );
    let boris_code = boris.create_invite("Other".into()).wait().unwrap().code;
    assert_eq!(
        other.accept_invite("Anya".into(), boris_code).wait().unwrap_err().reason,
        "invite_open"
    );
}

#[test]
fn friendship_that_cannot_be_saved_is_not_confirmed() {
    for failing_index in 0..2 {
        let mut nodes = [TestNode::start(), TestNode::start()];
        let code = nodes[0].create_invite("Friend".into()).wait().unwrap().code;
        nodes[0].stop();
        nodes[1].accept_invite("Friend".into(), code).wait().unwrap();
        // A directory at the path of the temporary file fails every save, as a full disk does.
        let blocked_path = nodes[failing_index].resolve_path("data/friends.new.vesna");
        wait_until(|| fs::create_dir(&blocked_path).is_ok());
        nodes[0].run();
        wait_until(|| {
            nodes[failing_index].get_friend("Friend").problem == Some(ConnectionProblem::NotSaved)
        });
        for node in &nodes {
            let friend = node.get_friend("Friend");
            assert!(
                !friend.online && !friend.is_entry && friend.invite_expires_at_unix_s.is_some()
            );
        }

        nodes[failing_index].stop();
        fs::remove_dir(blocked_path).unwrap();
        nodes[failing_index].run();
        nodes.iter().for_each(TestNode::wait_for_friends);
    }
}

#[test]
fn friend_is_verified_by_the_right_safety_number_only() {
    let (mut anna, boris) = start_pair();
    let number = boris.get_friend("Anna").safety_number.unwrap();
    let verify = |text: &str| anna.verify_friend("boris".into(), text.into(), None).wait();
    assert_eq!(verify(&number[6..]).unwrap_err().reason, "safety_number_length");
    assert_eq!(verify(&"0".repeat(40)).unwrap_err().reason, "safety_number_mismatch");
    assert!(!anna.get_friend("Boris").is_verified);
    verify(&number.replace(' ', "-\n")).unwrap();
    anna.stop();
    anna.run();
    assert!(anna.get_friend("Boris").is_verified && !boris.get_friend("Anna").is_verified);
}

#[test]
fn expired_invite_is_reported_and_can_be_replaced() {
    let (mut anna, boris) = (TestNode::start(), TestNode::start());
    anna.stop();
    let directory = DataDirectory::open(&anna.resolve_path("data"), None).unwrap();
    let identity = directory.load(IDENTITY_FORMAT).unwrap().unwrap();
    let mut rng = StdRng::seed_from_u64(1);
    let (link, invite) = vesna_link::Friend::create_invite(&identity, Vec::new(), 60, &mut rng);
    directory
        .save(FRIENDS, &json!([{ "name": "Boris", "is_inviter": true, "link": link }]))
        .unwrap();
    drop(directory);
    anna.run();

    assert_eq!(anna.get_friend("Boris").problem, Some(ConnectionProblem::InviteExpired));
    let error = boris.accept_invite("Anna".into(), invite.to_string()).wait().unwrap_err();
    assert!(error.message.contains("expired"), "{error}");
    connect((&anna, "Anna"), (&boris, "Boris"));
}

#[test]
fn mutual_invites_become_one_friendship() {
    let (mut anna, mut boris) = (TestNode::start(), TestNode::start());
    let anna_code = anna.create_invite("Boris".into()).wait().unwrap().code;
    let boris_code = boris.create_invite("Anna".into()).wait().unwrap().code;
    let name_same_person = |name: &str| FriendName { is_same_person: true, ..name.into() };
    // Each accepts while the other is stopped, as if NATs had held both dials back.
    boris.stop();
    anna.accept_invite(name_same_person("Boris"), boris_code).wait().unwrap();
    anna.stop();
    boris.run();
    boris.accept_invite(name_same_person("Anna"), anna_code).wait().unwrap();
    anna.run();

    let (hash, _) = anna.share_file("interview.mp3", 1000);
    let id = boris.start_download(hash, None).wait().unwrap().id;
    assert_eq!(boris.wait_for_download(id).failure, None);
    for node in [&anna, &boris] {
        let status = node.get_status().wait().unwrap();
        assert_eq!((status.friend_count, status.online_friend_count), (1, 1));
        assert_eq!((status.friends.entry_count, status.friends.entry_vacancy_count), (1, 1));
    }
}

#[test]
fn third_party_cannot_redeem_the_own_code_of_mutual_invites() {
    let [mut anna, boris, stranger] = [(); 3].map(|()| TestNode::start());
    let anna_code = anna.create_invite("Boris".into()).wait().unwrap().code;
    let boris_code = boris.create_invite("Anna".into()).wait().unwrap().code;
    // Boris then keeps his own invite, whichever fingerprint is the smaller.
    anna.stop();
    let name = FriendName { is_same_person: true, .."Anna".into() };
    boris.accept_invite(name, anna_code).wait().unwrap();
    stranger.accept_invite("Boris".into(), boris_code).wait().unwrap();
    let count_vacancies = || boris.get_status().wait().unwrap().friends.entry_vacancy_count;
    wait_until(|| {
        assert_eq!(count_vacancies(), 2);
        stranger.get_friend("Boris").problem == Some(ConnectionProblem::WrongIdentity)
    });
    anna.run();
    boris.wait_for_friends();
    assert_eq!(count_vacancies(), 1);
}

#[test]
fn invite_names_the_advertised_address_first() {
    let anna =
        TestNode::start_with(|config| config.advertised_addresses = vec!["localhost".into()]);
    let invite = anna.create_invite("Boris".into()).wait().unwrap();
    let port = anna.config.listen.port();
    assert_eq!(invite.addresses, [format!("localhost:{port}"), format!("127.0.0.1:{port}")]);
}

#[test]
fn restart_reconnects_without_a_beacon() {
    let (mut anna, boris) = start_pair();
    anna.stop();
    wait_until(|| boris.get_friend("Anna").problem == Some(ConnectionProblem::Stopped));
    anna.config.listen.set_port(0);
    anna.run();
    boris.wait_for_friends();
    assert_eq!(anna.get_counter("sent_beacon_count") + boris.get_counter("sent_beacon_count"), 0);
}

#[test]
fn friends_that_both_moved_find_each_other_through_the_mesh() {
    let (mut anna, mut boris) = start_pair();
    let vera = TestNode::start();
    connect((&vera, "Vera"), (&anna, "Anna"));
    connect((&vera, "Vera"), (&boris, "Boris"));
    anna.stop();
    boris.stop();
    for node in [&mut anna, &mut boris] {
        node.config.listen.set_port(0);
        node.run();
    }
    anna.wait_for_friends();
    assert!(anna.get_counter("sent_beacon_count") + boris.get_counter("sent_beacon_count") >= 1);
    assert_eq!(vera.get_counter("sent_beacon_count"), 0);
}
