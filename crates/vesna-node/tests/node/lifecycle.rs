//! Starting, stopping, settings and provisioning.

use std::net::{SocketAddr, UdpSocket};

use tempfile::TempDir;
use vesna_node::provision::{NodeSpec, discard_volatile_state, provision_node};
use vesna_node::{Config, ContentHash, ErrorKind, Handle, Node};

use crate::harness::{TestNode, wait_until};

#[test]
fn data_directory_serves_one_node_at_a_time() {
    let mut anna = TestNode::start();
    let get_start_error =
        |path| Node::start(&anna.resolve_path(path), None, anna.config.clone()).err().unwrap().kind;
    assert_eq!(get_start_error("data"), ErrorKind::Conflict);
    assert_eq!(get_start_error("absent"), ErrorKind::NotFound);

    let handle = Handle::clone(&anna);
    anna.stop();
    assert_eq!(handle.get_status().wait().unwrap_err().kind, ErrorKind::Stopped);
    handle.wait_until_stopped().wait().unwrap();
    let error = vesna_node::init(&anna.resolve_path("data"), None).unwrap_err();
    assert_eq!(error.kind, ErrorKind::Conflict);
}

#[test]
fn invalid_settings_change_nothing() {
    let anna = TestNode::start();
    let before = anna.get_config().wait().unwrap();
    for config in [
        Config {
            advertised_addresses: vec!["a b".into()],
            share_downloads: true,
            ..before.clone()
        },
        Config { download_directory: "relative".into(), ..before.clone() },
    ] {
        assert_eq!(anna.set_config(config).wait().unwrap_err().kind, ErrorKind::InvalidInput);
    }
    assert_eq!(anna.get_config().wait().unwrap(), before);
}

#[test]
fn provisioned_nodes_connect_and_keep_friends_and_shares_without_their_volatile_state() {
    let root = TempDir::new().unwrap();
    let share = root.path().join("share");
    std::fs::create_dir(&share).unwrap();
    std::fs::write(share.join("interview.mp3"), "content").unwrap();
    let addresses: [SocketAddr; 2] = [(); 2]
        .map(|()| UdpSocket::bind("127.0.0.1:0").unwrap())
        .map(|socket| socket.local_addr().unwrap());
    let get_directory = |index: u32| root.path().join(index.to_string());
    let start_node = |index: u32| {
        let config = Config { listen: addresses[index as usize], ..Config::new(root.path()) };
        Node::start(&get_directory(index), None, config).unwrap()
    };
    for index in 0..2 {
        let friends = vec![(1 - index, addresses[1 - index as usize])];
        let spec = NodeSpec {
            network_seed: [7; 32],
            index,
            friends,
            entries: Vec::new(),
            shares: vec![share.clone()],
        };
        provision_node(&get_directory(index), &spec).unwrap();
    }

    let _first = start_node(0);
    for _ in 0..2 {
        let second = start_node(1);
        wait_until(|| {
            let status = second.handle().get_status().wait().unwrap();
            (status.online_friend_count, status.shared_file_count) == (1, 1)
        });
        assert_eq!(second.handle().list_downloads().wait().unwrap(), []);
        second.handle().start_download(ContentHash([1; 32]), None).wait().unwrap();
        drop(second);
        discard_volatile_state(&get_directory(1)).unwrap();
    }
}
