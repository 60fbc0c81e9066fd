//! `listen` and the route of streams, while a download advances, stops and is deleted.

use std::fs;
use std::io::Read;
use std::process::{Child, Stdio};

use serde_json::{Value, json};
use ureq::http::Method;
use vesna::api::{Client, ClientError};

use crate::harness::{TestNode, generate_content, start_line, wait_until};

/// At [`SLOW_LIMIT_KBIT`], it takes over 5 minutes.
const LARGE_SIZE: usize = 20_000_000;
const SLOW_LIMIT_KBIT: u64 = 500;

/// A node on a slow line, and its friend, which has one large file.
struct Fixture {
    listener: TestNode,
    holder: TestNode,
    content: Vec<u8>,
    hash: String,
}

impl Fixture {
    fn new(has_passphrase: bool) -> Self {
        let (mut listener, holder) = (TestNode::new(), TestNode::start());
        listener.write_file("passphrase.txt", b"five random words");
        let options = ["--passphrase-file", "passphrase.txt"];
        let options = if has_passphrase { &options[..] } else { &[] };
        listener.init(options);
        listener.run(options);
        let code = holder.expect_success(&["friend", "invite", "Boris"]);
        listener.expect_success(&["friend", "accept", "Anna", code.trim()]);
        listener.wait_for_friends();
        let content = generate_content(LARGE_SIZE);
        let hash = holder.share_file("Concert.mp3", &content);
        let fixture = Self { listener, holder, content, hash };
        fixture.set_download_limit(Some(SLOW_LIMIT_KBIT));
        fixture
    }

    fn connect(&self) -> Client {
        Client::connect(&self.listener.resolve_path("data")).unwrap().without_timeout()
    }

    fn set_download_limit(&self, limit_kbit: Option<u64>) {
        let body = json!({ "download_limit_kbit": limit_kbit });
        self.connect().call::<Value>(Method::PATCH, "settings", &body).unwrap();
    }

    fn get_download(&self) -> Value {
        self.listener.query_json(&["download", "list"]).remove(0)
    }

    fn run_download_command(&self, name: &str) {
        self.listener.expect_success(&["download", name, &self.get_download()["id"].to_string()]);
    }

    /// Starts `listen`, and reads its first byte.
    fn start_listening(&self) -> Child {
        let mut command = self.listener.build_command(&["listen", &self.hash]);
        let mut process = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let mut first_byte = [0];
        process.stdout.as_mut().unwrap().read_exact(&mut first_byte).unwrap();
        assert_eq!(first_byte[0], self.content[0]);
        process
    }

    /// Asserts that `process` has written a part of the content, and fails with `expected`.
    fn expect_error(&self, process: Child, expected: &str) {
        let output = process.wait_with_output().unwrap();
        let stderr = String::from_utf8(output.stderr).unwrap();
        assert!(output.status.code() == Some(1) && stderr.contains(expected), "{stderr}");
        assert!(
            output.stdout.len() < LARGE_SIZE - 1 && self.content[1..].starts_with(&output.stdout)
        );
    }

    fn expect_whole_file(&self, process: Child) {
        let output = process.wait_with_output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        assert!(output.stdout == self.content[1..]);
    }

    fn read_stream(&self, offset: usize, len: usize) -> Result<Vec<u8>, ClientError> {
        let path = format!("content/stream/{}", self.hash);
        let (mut body, body_len) = self.connect().open_bytes(&path, offset as u64)?;
        assert_eq!(body_len as usize, LARGE_SIZE - offset);
        let mut bytes = vec![0; len];
        body.read_exact(&mut bytes).unwrap();
        Ok(bytes)
    }
}

fn get_reason<T>(result: Result<T, ClientError>) -> String {
    match result.map(drop) {
        Err(ClientError::Rejected(body)) => body.reason,
        other => panic!("the request is not rejected: {other:?}"),
    }
}

#[test]
fn stream_seeks_in_an_unfinished_download_and_outlasts_its_completion() {
    for has_passphrase in [false, true] {
        let fixture = Fixture::new(has_passphrase);
        assert_eq!(get_reason(fixture.read_stream(0, 1)), "stream_absent");
        assert_eq!(fixture.listener.expect_success(&["download", "list"]), "");
        let process = fixture.start_listening();
        for offset in [LARGE_SIZE - 40_000, 18_000_001] {
            assert!(
                fixture.read_stream(offset, 40_000).unwrap() == fixture.content[offset..][..40_000]
            );
        }
        assert!(fixture.get_download()["verified_bytes"].as_u64().unwrap() < 17_000_000);
        let whole_file = fixture.connect().open_bytes(&format!("content/{}", fixture.hash), 0);
        assert_eq!(get_reason(whole_file), "file_not_held");
        assert!(!fixture.listener.resolve_path("data/downloads/Concert.mp3").exists());

        fixture.set_download_limit(None);
        // The first reader is behind the completion, since its pipe is full. This one keeps up.
        fixture.expect_whole_file(fixture.start_listening());
        wait_until(|| fixture.get_download()["state"] == "completed");
        fixture.expect_whole_file(process);
        assert!(fixture.listener.read_file("data/downloads/Concert.mp3") == fixture.content);
    }
}

#[test]
fn stream_goes_on_after_a_crash_of_the_holder() {
    let mut fixture = Fixture::new(false);
    let process = fixture.start_listening();
    fixture.holder.kill();
    fixture.holder.run(&[]);
    fixture.set_download_limit(None);
    fixture.expect_whole_file(process);
}

#[test]
fn pause_and_cancellation_end_a_stream_with_an_error() {
    let fixture = Fixture::new(false);
    let process = fixture.start_listening();
    fixture.run_download_command("pause");
    fixture.expect_error(process, "is paused");
    assert_eq!(fixture.read_stream(0, 100).unwrap(), fixture.content[..100]);

    let process = fixture.start_listening();
    assert_eq!(fixture.get_download()["state"], "running");
    fixture.run_download_command("cancel");
    fixture.expect_error(process, "no download");
    assert_eq!(fixture.listener.expect_success(&["download", "list"]), "");
}

#[test]
fn deletion_ends_the_stream_of_a_completed_download_and_erases_its_position() {
    let mut fixture = Fixture::new(false);
    fixture.set_download_limit(None);
    fixture.listener.expect_success(&["get", &fixture.hash]);
    let (path, position) = (format!("playback/{}", fixture.hash), json!({ "position_s": 2821 }));
    fixture.connect().call::<()>(Method::PUT, &path, &position).unwrap();
    fixture.listener.kill();
    fixture.listener.run(&[]);
    assert_eq!(fixture.get_download()["playback"]["position_s"], 2821);

    let process = fixture.start_listening();
    fixture.run_download_command("delete");
    fixture.expect_error(process, "no download");
    assert_eq!(
        get_reason(fixture.connect().call::<()>(Method::PUT, &path, &position)),
        "stream_absent"
    );
    fixture.listener.kill();
    let directory = vesna_store::DataDirectory::open(&fixture.listener.resolve_path("data"), None);
    assert!(directory.unwrap().load_requests().unwrap().playbacks.is_empty());
}

#[test]
fn lock_and_wipe_end_a_stream_with_an_error() {
    let mut fixture = Fixture::new(true);
    let process = fixture.start_listening();
    fixture.connect().post::<()>("lock", &()).unwrap();
    fixture.expect_error(process, "the node is locked");
    fixture.connect().post::<()>("startup", &json!({ "passphrase": "five random words" })).unwrap();

    let process = fixture.start_listening();
    fixture.listener.expect_success(&["wipe", "--yes", "--downloads"]);
    fixture.expect_error(process, "the node has stopped");
    fixture.listener.wait_for_exit();
    assert!(!fixture.listener.resolve_path("data").exists());
}

#[test]
fn damaged_partial_download_gives_no_wrong_byte() {
    let fixture = Fixture::new(false);
    fixture.start_listening().kill().unwrap();
    fixture.read_stream(0, 40_000).unwrap();
    fixture.run_download_command("pause");
    let entries = fs::read_dir(fixture.listener.resolve_path("data/partial")).unwrap();
    let mut paths = entries.map(|entry| entry.unwrap().path());
    let path = paths.find(|path| path.extension().unwrap() == "part").unwrap();
    let mut file = fs::File::options().write(true).open(path).unwrap();
    std::io::Write::write_all(&mut file, b"damage").unwrap();
    assert_eq!(get_reason(fixture.read_stream(0, 1)), "stream_stopped");

    fixture.set_download_limit(None);
    fixture.expect_whole_file(fixture.start_listening());
}

#[test]
fn listen_takes_one_file_of_any_size_and_no_collection() {
    let [listener, holder] = &start_line();
    let hash = holder.share_file("silence.wav", b"");
    assert_eq!(listener.expect_success(&["listen", &hash]), "");
    let other_hash = holder.share_file("word.wav", b"a");
    assert_eq!(listener.expect_success(&["listen", &format!("Listen: vesna:{other_hash}")]), "a");
    assert_eq!(holder.expect_success(&["listen", &other_hash]), "a");
    assert_eq!(holder.expect_success(&["download", "list"]), "");

    listener.expect_failure(&["listen", &format!("vesna:{hash} vesna:{other_hash}")], "2 links");
    let link = holder.expect_success(&["collection", "create", "radio"]);
    listener.expect_failure(&["listen", link.trim()], "is a collection");
}
