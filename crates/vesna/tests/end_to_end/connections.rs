//! What the user is told when the node cannot connect.

use std::io::{self, Write};
use std::net::TcpListener;
use std::thread;

use serde_json::json;

use crate::downloads::connect_client;
use crate::harness::{TestNode, start_line, wait_until};
use crate::operator::change_settings;

#[test]
fn used_up_quota_is_named_as_the_cause() {
    let [mut node, _friend] = start_line();
    node.expect_success(&["stop"]);
    let config = String::from_utf8(node.read_file("data/config.toml")).unwrap();
    let config = config.replace("monthly_quota_gb = 0", "monthly_quota_gb = 0.000001 #");
    node.write_file("data/config.toml", config.as_bytes());
    node.run(&[]);
    assert_eq!(node.query_json(&["status"])[0]["quota_state"], "exhausted");
    let stderr = node.build_command(&["search", "interview"]).output().unwrap().stderr;
    assert!(String::from_utf8(stderr).unwrap().contains("raise `monthly_quota_gb`"));
}

#[test]
fn taken_tcp_port_is_named_in_the_status() {
    let mut node = TestNode::start();
    assert!(node.expect_success(&["status"]).contains("(UDP and TCP)"));
    let address = node.query_json(&["status"])[0]["listen"].as_str().unwrap().to_owned();
    node.stop_process();
    let _listener = TcpListener::bind(address).unwrap();
    node.run(&[]);
    let status = node.expect_success(&["status"]);
    assert!(status.contains("another program has the TCP port"), "{status}");
}

#[test]
fn refusal_of_the_proxy_is_named_as_the_cause() {
    let cases: [(&[u8], _); 3] = [
        (&[5, 0xff], "proxy_needs_password"),
        (&[5, 0, 5, 2, 0, 1], "proxy_refused"),
        (b"HTTP/1.1 400 Bad Request\r\n\r\n", "proxy_not_socks5"),
    ];
    for (replies, expected_problem) in cases {
        let proxy = TcpListener::bind("127.0.0.1:0").unwrap();
        let changes = json!({ "proxy": proxy.local_addr().unwrap() });
        thread::spawn(move || {
            for mut stream in proxy.incoming().flatten() {
                let _ = stream.write_all(replies);
                let _ = io::copy(&mut stream, &mut io::sink());
            }
        });
        let [node, _friend] = start_line();
        change_settings(&connect_client(&node), &changes).unwrap();
        let get_problem = || node.query_json(&["friend", "list"])[0]["problem"].clone();
        wait_until(|| get_problem().as_str().is_some_and(|problem| problem != "connecting"));
        assert_eq!(get_problem(), expected_problem);
        assert!(!node.expect_success(&["status"]).contains("UDP and TCP"));
    }
}

#[test]
fn revoked_invite_is_named_as_a_possible_cause() {
    let (inviter, acceptor) = (TestNode::start(), TestNode::start());
    let code = inviter.expect_success(&["friend", "invite", "Boris"]);
    inviter.expect_success(&["friend", "remove", "Boris"]);
    acceptor.expect_success(&["friend", "accept", "Anna", code.trim()]);
    wait_until(|| acceptor.query_json(&["friend", "list"])[0]["problem"] == "inviter_unreachable");
    assert!(acceptor.expect_success(&["friend", "list"]).contains("revoked"));
}
