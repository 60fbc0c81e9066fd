//! What is stored about invites that expire, and about mutual ones.

use serde_json::{Value, json};
use vesna_node::{ConnectionProblem, FriendName, OpenedBackup};
use vesna_store::{DataDirectory, DocumentFormat, FRIENDS, Replacement};

use crate::harness::{TestNode, wait_until};

const FORMAT: DocumentFormat = DocumentFormat::new(FRIENDS, &[|_| None]);

/// Stops `node`, lets `edit` change its stored records, and returns them.
fn edit_records(node: &mut TestNode, edit: impl FnOnce(&mut Value)) -> Value {
    node.stop();
    let directory = DataDirectory::open(&node.resolve_path("data"), None).unwrap();
    let mut document: Value = directory.load(FORMAT).unwrap().unwrap();
    edit(&mut document["records"]);
    directory.save(FORMAT, &document).unwrap();
    document["records"].take()
}

#[test]
fn redeemed_invite_connects_after_its_expiry() {
    let (mut anna, boris) = (TestNode::start(), TestNode::start());
    let code = anna.create_invite("Boris".into()).wait().unwrap().code;
    let open_records = edit_records(&mut anna, |_| {});
    anna.run();
    boris.accept_invite("Anna".into(), code).wait().unwrap();
    anna.wait_for_friends();
    // This is the record of an inviter that was killed before the acceptor's `Hello` arrived.
    edit_records(&mut anna, |records| {
        for key in ["invite_secret", "invite_key"] {
            records[0]["link"][key] = open_records[0]["link"][key].clone();
        }
        records[0]["link"]["invite_expiry_time"] = json!(60);
    });
    let path = anna.resolve_path("data");
    let (mut backup, spool) =
        (Vec::new(), vesna_node::export_backup(&path, None, "passphrase", None));
    std::io::copy(&mut spool.unwrap(), &mut backup).unwrap();
    let copy = Replacement::begin(&anna.resolve_path("copy"), "passphrase").unwrap();
    let friend_count =
        OpenedBackup::open(&backup, &path, "passphrase").unwrap().restore(&copy).unwrap();
    assert_eq!(friend_count, 1);

    // Another test may have taken the port meanwhile.
    anna.config.listen.set_port(0);
    anna.run();
    assert_ne!(anna.get_friend("Boris").problem, Some(ConnectionProblem::InviteExpired));
    anna.wait_for_friends();
    assert_eq!(anna.get_friend("Boris").invite_expires_at_unix_s, None);
}

#[test]
fn both_of_two_mutual_inviters_keep_the_host_name_of_the_other() {
    let mut nodes = [(); 2].map(|()| {
        TestNode::start_with(|config| config.advertised_addresses = vec!["localhost".into()])
    });
    let codes =
        nodes.each_ref().map(|node| node.create_invite("Friend".into()).wait().unwrap().code);
    let name = FriendName { is_same_person: true, .."Friend".into() };
    nodes[1].stop();
    nodes[0].accept_invite(name.clone(), codes[1].clone()).wait().unwrap();
    nodes[0].stop();
    nodes[1].run();
    nodes[1].accept_invite(name, codes[0].clone()).wait().unwrap();
    nodes[0].run();
    for index in 0..2 {
        let mut records = Value::Null;
        wait_until(|| {
            nodes[index].wait_for_friends();
            records = edit_records(&mut nodes[index], |_| {});
            nodes[index].run();
            records.as_array().unwrap().len() == 1
        });
        let expected = format!("localhost:{}", nodes[1 - index].config.listen.port());
        assert_eq!(records[0]["link"]["addresses"][0], expected);
    }
}

#[test]
fn address_that_a_provider_shares_is_not_public() {
    for (address, expected) in
        [("100.64.3.4", false), ("100.127.0.1", false), ("100.128.0.1", true)]
    {
        let node =
            TestNode::start_with(|config| config.advertised_addresses = vec![address.into()]);
        let invite = node.create_invite("Boris".into()).wait().unwrap();
        assert_eq!(invite.has_public_address, expected, "{:?}", invite.addresses);
    }
}
