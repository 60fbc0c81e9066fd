//! The urgent commands, each beside each long one that is stalled.

use std::fs::{self, File};
use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Child, Command, Stdio};
use std::thread;

use serde_json::{Value, json};
use vesna::api::Endpoint;
use vesna_node::MAX_LOOKUP_COUNT;

use crate::backup::export_to_new_home;
use crate::downloads::connect_client;
use crate::harness::{TestNode, WAIT_TIMEOUT, send_signal, start_line, wait_until};
use crate::operator::restore_from_page;

const ENDLESS_FILE_COUNT: usize = 40;

/// Starts a long command, and returns the connections that keep it running.
type Stall = fn(&TestNode) -> Vec<TcpStream>;

fn open_request(node: &TestNode, route: &str, body: &Value) -> TcpStream {
    let Endpoint { address, token, .. } = Endpoint::read(&node.resolve_path("data")).unwrap();
    let (mut stream, body) = (TcpStream::connect(address).unwrap(), body.to_string());
    stream.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
    let head =
        format!("POST /api/{route} HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {token}");
    let request = format!("{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    stream.write_all(request.as_bytes()).unwrap();
    stream
}

/// Reads `stream` until it has had `expected`.
fn wait_for_text(mut stream: &TcpStream, expected: &str) {
    let mut text = Vec::new();
    while !text.ends_with(expected.as_bytes()) {
        let mut byte = [0];
        stream.read_exact(&mut byte).unwrap();
        text.extend(byte);
    }
}

fn read_status(mut stream: &TcpStream) -> u16 {
    let mut line = [0; 12];
    stream.read_exact(&mut line).unwrap();
    str::from_utf8(&line[9..]).unwrap().parse().unwrap()
}

fn count_threads(node: &TestNode) -> usize {
    fs::read_dir(format!("/proc/{}/task", node.get_process_id())).unwrap().count()
}

/// Creates 2.5 TiB of sparse files with one content, which no machine hashes within [`WAIT_TIMEOUT`].
fn create_endless_files(node: &TestNode) -> Value {
    fs::create_dir(node.resolve_path("archive")).unwrap();
    for index in 0..ENDLESS_FILE_COUNT {
        let file = File::create(node.resolve_path(format!("archive/{index}.mp3"))).unwrap();
        file.set_len(vesna_proto::MAX_FILE_SIZE).unwrap();
    }
    json!({ "path": node.resolve_path("archive") })
}

fn start_comparing_preview(node: &TestNode) -> Vec<TcpStream> {
    let stream = open_request(node, "shares/preview", &create_endless_files(node));
    (0..ENDLESS_FILE_COUNT).for_each(|_| wait_for_text(&stream, r#""is_offered""#));
    vec![stream]
}

/// Each response is larger than the buffers of its socket.
fn start_unread_previews(node: &TestNode) -> Vec<TcpStream> {
    let directory = format!("archive/{}", vec!["d".repeat(250); 12].join("/"));
    (0..4000).for_each(|index| node.write_file(&format!("{directory}/{index}.txt"), b""));
    let request = json!({ "path": node.resolve_path("archive") });
    let streams = Vec::from_iter((0..4).map(|_| open_request(node, "shares/preview", &request)));
    streams.iter().for_each(|stream| wait_for_text(stream, "preview_id"));
    streams
}

fn start_acceptance(node: &TestNode) -> Vec<TcpStream> {
    let stream = open_request(node, "shares/add", &create_endless_files(node));
    assert_eq!(read_status(&stream), 200);
    vec![stream]
}

fn start_lookups(node: &TestNode) -> Vec<TcpStream> {
    let client = connect_client(node);
    let key = vesna_store::Edition::sign_revocation(&vesna_store::SigningKey::from_seed(&[1; 32]))
        .announcement
        .key;
    let items = (0..600).map(|index| json!({ "hash": format!("vesna:{key}/programme{index}") }));
    let stream = open_request(node, "downloads/batch", &json!({ "items": Vec::from_iter(items) }));
    wait_until(|| count_threads(node) > MAX_LOOKUP_COUNT);
    // The API has one thread, so this follows the start of the whole batch.
    client.get::<Value>("status").unwrap();
    assert!(count_threads(node) < 2 * MAX_LOOKUP_COUNT);
    vec![stream]
}

/// Runs each urgent command on a node of its own, while `stall` is running there.
fn check_urgent_commands(stall: Stall) {
    let commands: [fn(&mut TestNode); 6] = [
        |node| {
            node.expect_success(&["share", "remove", "radio/interview.mp3"]);
            assert!(!node.expect_success(&["share", "files"]).contains("interview.mp3"));
        },
        |node| {
            connect_client(node).post::<Value>("wipe", &json!({})).unwrap();
            node.expect_clean_exit();
            assert!(!node.resolve_path("data").exists());
        },
        |node| {
            node.expect_success(&["wipe", "--yes"]);
            assert!(!node.resolve_path("data").exists());
        },
        |node| {
            connect_client(node)
                .post::<()>("passphrase", &json!({ "new": "пять слов для узла" }))
                .unwrap();
            let state: Value = connect_client(node).get("passphrase").unwrap();
            assert_eq!(state["has_passphrase"], true);
        },
        |node| {
            let mut source = TestNode::start();
            source.stop_process();
            restore_from_page(node, &export_to_new_home(&source), json!({})).unwrap();
            assert!(node.query_json(&["friend", "list"]).is_empty());
        },
        TestNode::stop_process,
    ];
    thread::scope(|scope| {
        for run_command in commands {
            scope.spawn(move || {
                let [mut node, _friend] = start_line();
                node.share_file("interview.mp3", b"interview");
                let _streams = stall(&node);
                run_command(&mut node);
            });
        }
    });
}

#[test]
fn preview_that_compares_copies_blocks_no_urgent_command() {
    check_urgent_commands(start_comparing_preview);
}

#[test]
fn previews_that_are_not_read_block_no_urgent_command() {
    check_urgent_commands(start_unread_previews);
}

#[test]
fn acceptance_blocks_no_urgent_command() {
    check_urgent_commands(start_acceptance);
}

#[test]
fn batch_of_lookups_is_bounded_and_blocks_no_urgent_command() {
    check_urgent_commands(start_lookups);
}

#[test]
fn connections_beyond_the_limit_carry_only_urgent_requests() {
    let [mut node, _friend] = start_line();
    node.share_file("interview.mp3", b"interview");
    let request = json!({ "path": node.resolve_path("radio") });
    // A request whose body never comes keeps its connection, and costs nothing else.
    let Endpoint { address, token, .. } = Endpoint::read(&node.resolve_path("data")).unwrap();
    let head = format!(
        "POST /api/search HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {token}\r\n\
         Content-Length: 1\r\nExpect: 100-continue\r\n\r\n"
    );
    let open_search = |_| {
        let mut stream = TcpStream::connect(address).unwrap();
        stream.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
        stream.write_all(head.as_bytes()).unwrap();
        (read_status(&stream) == 100).then_some(stream)
    };
    let streams = Vec::from_iter((0..1100).filter_map(open_search));
    assert!(streams.len() > 900);
    assert_eq!(read_status(&open_request(&node, "shares/preview", &request)), 429);
    node.expect_success(&["status"]);
    node.expect_success(&["share", "remove", "radio/interview.mp3"]);
    connect_client(&node).post::<Value>("wipe", &json!({})).unwrap();
    node.expect_clean_exit();
}

/// Holds the database's lock as a node does during a commit, until its standard input is closed.
fn lock_database(node: &TestNode) -> Child {
    let script = "import sqlite3, sys; database = sqlite3.connect(sys.argv[1], timeout=100); \
        database.execute('BEGIN EXCLUSIVE'); print(flush=True); sys.stdin.read()";
    let mut command = Command::new("python3");
    command.args(["-c", script]).arg(node.resolve_path("data/state.vesna"));
    let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    process.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    process
}

/// A connection waits 60 s for the database.
#[test]
fn wipe_does_not_wait_for_a_database_transaction() {
    let wipes: [fn(&TestNode); 2] = [
        |node| _ = connect_client(node).post::<Value>("wipe", &json!({})).unwrap(),
        |node| {
            send_signal("STOP", node.get_process_id());
            node.expect_success(&["wipe", "--yes", "--downloads"]);
        },
    ];
    for wipe in wipes {
        let [mut node, holder] = start_line();
        node.expect_success(&["get", &holder.share_file("a.mp3", b"a"), "--output", "a.mp3"]);
        let mut lock_holder = lock_database(&node);
        let start_time = std::time::Instant::now();
        wipe(&node);
        assert!(start_time.elapsed().as_secs() < 60);
        node.wait_for_exit();
        assert!(!node.resolve_path("data").exists());
        drop(lock_holder.stdin.take());
        lock_holder.wait().unwrap();
    }
}
