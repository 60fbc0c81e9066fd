//! The nodes of the manual's examples, and the checks of what their listeners get.

use std::fs;
use std::path::Path;
use std::process::Stdio;
use std::time::{SystemTime, UNIX_EPOCH};

use super::manual::PASSPHRASE;
use crate::deposit_withdrawals::wait_until_complete;
use crate::deposits::get_status;
use crate::harness::{TestNode, wait_until};

pub(super) const PROGRAMME: &str = "radio/evening";

const DAY_S: i64 = 86_400;

/// Anna publishes. Boris is the friend of all others.
pub(super) struct Network {
    pub(super) anna: TestNode,
    pub(super) boris: TestNode,
    pub(super) colleague: TestNode,
    /// It downloads every edition.
    pub(super) listener: TestNode,
    /// It has no recording, so only the network can answer it.
    pub(super) stranger: TestNode,
    clock_offset_s: i64,
}

/// Makes two nodes friends. Each comes with the name that the other gives it.
pub(super) fn connect_friends([inviter, invitee]: [(&TestNode, &str); 2]) {
    let code = inviter.0.expect_success(&["friend", "invite", invitee.1]);
    invitee.0.expect_success(&["friend", "accept", inviter.1, code.trim()]);
    wait_until(|| count_online_friends(invitee.0) > 0);
}

fn count_online_friends(node: &TestNode) -> u64 {
    node.query_json(&["status"])[0]["online_friend_count"].as_u64().unwrap()
}

pub(super) fn compute_link(content: &str) -> String {
    format!("vesna:{}", blake3::hash(content.as_bytes()))
}

/// Returns the sorted names and the contents of the files in `directory` and below it.
pub(super) fn list_directory(directory: &Path) -> Vec<(String, String)> {
    let mut files = Vec::new();
    for path in fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()) {
        let name = path.file_name().unwrap().to_str().unwrap().to_owned();
        if path.is_dir() {
            files.extend(list_directory(&path));
        } else if !name.starts_with('.') {
            files.push((name, fs::read_to_string(&path).unwrap()));
        }
    }
    files.sort();
    files
}

impl Network {
    /// Starts all nodes with their clocks at 09:00 UTC on a Tuesday, hours from any release time.
    pub(super) fn start() -> Self {
        let unix_s = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs() as i64;
        // The epoch was a Thursday.
        let clock_offset_s = (5 * DAY_S + 9 * 3600 - unix_s).rem_euclid(7 * DAY_S) + 7 * DAY_S;
        let [anna, boris, colleague, listener, stranger] = std::array::from_fn(|_| {
            let mut node = TestNode::new();
            node.set_clock_offset_s(clock_offset_s);
            node.init(&[]);
            node.run(&[]);
            node
        });
        let friends =
            [(&listener, "Dina"), (&colleague, "Vera"), (&anna, "Anna"), (&stranger, "Ivan")];
        for friend in friends {
            connect_friends([(&boris, "Boris"), friend]);
        }
        Self { anna, boris, colleague, listener, stranger, clock_offset_s }
    }

    /// Returns an empty home directory, whose commands have the network's clock.
    pub(super) fn create_home(&self) -> TestNode {
        let mut node = TestNode::new();
        node.set_clock_offset_s(self.clock_offset_s);
        node
    }

    /// Restarts the running nodes with their clocks `day_count` days later.
    pub(super) fn advance_days(&mut self, day_count: i64) {
        self.clock_offset_s += day_count * DAY_S;
        let Self { anna, boris, colleague, listener, stranger, clock_offset_s } = self;
        let has_hub = boris.is_running();
        let mut nodes = Vec::from([boris, anna, colleague, listener, stranger]);
        nodes.iter_mut().for_each(|node| node.set_clock_offset_s(*clock_offset_s));
        nodes.retain(|node| node.is_running());
        nodes.iter_mut().for_each(|node| node.stop_process());
        for node in &mut nodes {
            let has_passphrase = fs::read(node.resolve_path("passphrase"))
                .is_ok_and(|text| text == PASSPHRASE.as_bytes());
            node.run(if has_passphrase { &["--passphrase-file", "passphrase"] } else { &[] });
        }
        if has_hub {
            wait_until(|| nodes.iter().all(|node| count_online_friends(node) > 0));
        }
    }

    /// Waits until Anna's custodian, if she has one, has all of her files and changes.
    pub(super) fn wait_for_deposit(&self) {
        if !get_status(&self.anna)["own"].is_null() {
            wait_until_complete(&self.anna);
        }
    }

    /// Waits as the manual says: "until nothing is queued or waiting".
    pub(super) fn wait_for_release(&self) {
        self.wait_for_deposit();
        wait_until(|| {
            let own = &get_status(&self.anna)["own"];
            own.is_null() || ["queued", "waiting"].iter().all(|stage| own[stage]["file_count"] == 0)
        });
    }

    /// Asserts that `get` of `link` gives the listener exactly `expected`, as names and contents,
    /// and returns their directory.
    #[track_caller]
    pub(super) fn assert_programme(&self, link: &str, expected: &[(&str, &str)]) -> String {
        // A release takes up to a minute after its node has started.
        wait_until(|| {
            let files = self.listener.query_json(&["collection", "show", link]);
            let listed = Vec::from_iter(files.iter().filter(|file| file["is_retracted"] != true));
            println!("listed: {:?}", Vec::from_iter(listed.iter().map(|file| &file["path"])));
            listed.len() == expected.len()
                && expected.iter().all(|(_, content)| {
                    let hash = blake3::hash(content.as_bytes()).to_string();
                    listed.iter().any(|file| file["hash"] == hash)
                })
        });
        let directory = self.listener.expect_success(&["get", link]).trim().to_owned();
        let expected = expected.iter().map(|&(name, text)| (name.to_owned(), text.to_owned()));
        assert_eq!(list_directory(directory.as_ref()), Vec::from_iter(expected));
        directory
    }

    /// Asserts that a stranger can fetch none of the `hidden` contents, and that neither a search
    /// nor `link` shows their names. A name is empty if another version has it.
    #[track_caller]
    pub(super) fn assert_unreachable(&self, link: &str, hidden: &[(&str, &str)]) {
        let links = Vec::from_iter(hidden.iter().map(|(_, content)| compute_link(content)));
        let mut fetch = self.stranger.build_command(&["get"]);
        let fetch = fetch.args(&links).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn();
        let results = self.stranger.expect_success(&["search", "2027", "--json"]);
        assert!(results.contains("2027-01-05.mp3"), "the search has reached no holder: {results}");
        let listing = self.stranger.expect_success(&["collection", "show", link]);
        for (name, content) in hidden {
            assert!(!results.contains(blake3::hash(content.as_bytes()).to_hex().as_str()));
            assert!(name.is_empty() || !results.contains(name), "{results}");
            assert!(name.is_empty() || !listing.contains(name), "{listing}");
        }
        let output = fetch.unwrap().wait_with_output().unwrap();
        assert!(!output.status.success() && output.stdout.is_empty(), "{output:?}");
        let downloads = self.stranger.query_json(&["download", "list"]);
        assert_eq!(downloads.len(), hidden.len(), "{downloads:?}");
        for download in downloads {
            assert_eq!(download["state"], "running", "{download}");
            self.stranger.expect_success(&["download", "cancel", &download["id"].to_string()]);
        }
    }
}
