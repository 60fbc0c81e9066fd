//! The stored list of entries.

use std::net::SocketAddr;

use vesna_node::provision::{NodeSpec, provision_node};

use crate::harness::{TestNode, connect, wait_until};

fn list_entry_names(node: &TestNode) -> Vec<String> {
    node.list_entries().wait().unwrap().entries.into_iter().map(|entry| entry.name).collect()
}

fn get_active_entry(node: &TestNode) -> Option<String> {
    node.get_status().wait().unwrap().friends.active_entry
}

#[test]
fn first_two_friends_are_the_entries_and_nobody_is_promoted() {
    let [mut anna, vera, mut boris, dina, galya] = [(); 5].map(|()| TestNode::start());
    anna.create_invite("Unused".into()).wait().unwrap();
    connect((&anna, "Anna"), (&vera, "Vera"));
    connect((&boris, "Boris"), (&anna, "Anna"));
    connect((&anna, "Anna"), (&dina, "Dina"));
    assert_eq!(list_entry_names(&anna), ["Boris", "Vera"]);

    anna.remove_friend("Vera".into()).wait().unwrap();
    wait_until(|| get_active_entry(&anna).as_deref() == Some("Boris"));
    boris.stop();
    anna.stop();
    anna.run();
    connect((&anna, "Anna"), (&galya, "Galya"));
    wait_until(|| anna.get_friend("Dina").uplink_kbit.is_some());
    assert_eq!((list_entry_names(&anna), get_active_entry(&anna)), (vec!["Boris".into()], None));

    assert_eq!(
        anna.add_entry("Unused".into()).wait().unwrap_err().reason,
        "friend_never_connected"
    );
    assert_eq!(anna.remove_entry("Dina".into()).wait().unwrap_err().reason, "not_an_entry");
    anna.add_entry("dina".into()).wait().unwrap();
    wait_until(|| anna.get_friend("Dina").is_active_entry);
}

#[test]
fn edited_list_gets_no_new_friend() {
    let [anna, boris, vera] = [(); 3].map(|()| TestNode::start());
    connect((&anna, "Anna"), (&boris, "Boris"));
    anna.remove_entry("Boris".into()).wait().unwrap();
    connect((&anna, "Anna"), (&vera, "Vera"));
    assert_eq!((list_entry_names(&anna), get_active_entry(&anna)), (Vec::new(), None));
}

#[test]
fn provisioned_node_has_the_given_entries_or_else_its_first_two_friends() {
    let mut node = TestNode::start();
    // The node dials only its own port.
    let address: SocketAddr = node.config.listen;
    let friends = vec![(3, address), (1, address), (2, address)];
    for (entries, expected) in [(vec![], ["1", "3"].as_slice()), (vec![2], &["2"])] {
        node.stop();
        let path = node.resolve_path("data");
        vesna_node::wipe(&path).unwrap();
        provision_node(
            &path,
            &NodeSpec { friends: friends.clone(), entries, ..NodeSpec::default() },
        )
        .unwrap();
        node.run();
        assert_eq!(list_entry_names(&node), expected);
    }
    let spec = NodeSpec { friends, entries: vec![4], ..NodeSpec::default() };
    assert!(provision_node(&node.resolve_path("other"), &spec).is_err());
}

#[test]
fn refused_entry_fills_no_vacancy_when_its_second_link_connects() {
    let [anna, boris, vera] = [(); 3].map(|()| TestNode::start());
    connect((&anna, "Anna"), (&boris, "Boris"));
    let safety_number = boris.get_friend("Anna").safety_number.unwrap();
    anna.verify_friend("Boris".into(), safety_number, Some(false)).wait().unwrap();

    // Like the second of two mutual invites, this proves a fingerprint that another record has.
    let code = anna.create_invite("Borya".into()).wait().unwrap().code;
    boris.remove_friend("Anna".into()).wait().unwrap();
    boris.accept_invite("Anna".into(), code).wait().unwrap();
    wait_until(|| anna.get_friend("Borya").online);
    assert_eq!(list_entry_names(&anna), Vec::<String>::new());

    connect((&anna, "Anna"), (&vera, "Vera"));
    assert_eq!(list_entry_names(&anna), ["Vera"]);
}
