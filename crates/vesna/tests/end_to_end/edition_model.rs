//! Compares a follower's directory with a model, through seeded editions, deletions and crashes.
//!
//! `SEED` adds an offset to the seeds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};
use std::{fs, thread};

use rand::rngs::StdRng;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::download_identity::read_directory;
use crate::downloads::{connect_client, list_downloads};
use crate::edition_files::{DIRECTORY, publish_edition};
use crate::harness::{TestNode, start_line, wait_until};

const SEED_COUNT: u64 = 6;
/// Each edition after the first waits about 11 s for the lookup of its stable link.
const EDITION_COUNT: usize = 5;
const NAME_COUNT: usize = 16;

/// The content of each file by its name. No two files of an edition have the same content.
type Files = BTreeMap<String, String>;

struct Model {
    follower: TestNode,
    publisher: TestNode,
    rng: StdRng,
    edition: Files,
    /// What the follower's directory must hold.
    expected_files: Files,
    /// The contents that the follower has fetched, and its user has not deleted.
    kept_contents: BTreeSet<String>,
    content_count: usize,
    steps: Vec<String>,
}

impl Model {
    fn start(seed: u64) -> Self {
        let [follower, publisher] = start_line();
        Self {
            follower,
            publisher,
            rng: StdRng::seed_from_u64(seed),
            edition: Files::new(),
            expected_files: Files::new(),
            kept_contents: BTreeSet::new(),
            content_count: 0,
            steps: vec![format!("seed {seed}")],
        }
    }

    /// Drops some files, permutes the names of others, and adds new contents of the same size.
    fn generate_edition(&mut self) -> Files {
        let mut names = Vec::from_iter((0..NAME_COUNT).map(|index| format!("{index:02}.mp3")));
        names.shuffle(&mut self.rng);
        let mut contents = Vec::from_iter(names.iter().map(|name| self.edition.get(name).cloned()));
        contents[..2].fill(None);
        contents.swap(2, 3);
        contents[4..10].shuffle(&mut self.rng);
        for content in contents.iter_mut().filter(|content| content.is_none()) {
            self.content_count += 1;
            *content = self.rng.random_bool(0.7).then(|| format!("take {:03}", self.content_count));
        }
        names
            .into_iter()
            .zip(contents)
            .filter_map(|(name, content)| Some((name, content?)))
            .collect()
    }

    /// Applies the rule of editions in docs/internals/downloads.md.
    fn predict_files(&self, edition: &Files) -> Files {
        let contains =
            |files: &Files, content: &String| files.values().any(|other| other == content);
        let is_deleted = |content: &String| {
            contains(&self.edition, content) && !contains(&self.expected_files, content)
        };
        let mut files = edition.clone();
        files.retain(|name, content| {
            let corrected = self.edition.get(name).filter(|old| !contains(edition, old));
            contains(&self.expected_files, content)
                || !(is_deleted(content) || corrected.is_some_and(is_deleted))
        });
        // A file keeps the name that the user gave it, unless the edition renames it or lists that name.
        for (name, content) in
            self.expected_files.iter().filter(|(name, _)| !edition.contains_key(*name))
        {
            let is_unmoved = |listed_name: &String, listed: &mut String| {
                listed == content && self.edition.get(listed_name) == Some(content)
            };
            if files.extract_if(.., is_unmoved).count() > 0 {
                files.insert(name.clone(), content.clone());
            }
        }
        files
    }

    fn fetch_next_edition(&mut self) {
        let edition = self.generate_edition();
        let files = Vec::from_iter(edition.iter().map(|(name, content)| (&**name, &**content)));
        let link = publish_edition(&self.publisher, &files);
        self.steps.push(format!("edition {edition:?}"));
        let expected_files = self.predict_files(&edition);
        if self.rng.random_bool(0.6) {
            self.kill_during_request(&link, &expected_files);
        }
        let item = json!({ "hash": link, "members": "added" });
        let download: Value = connect_client(&self.follower).post("downloads", &item).unwrap();
        let is_running = |row: &Value| row["id"] == download["id"] && row["state"] == "running";
        wait_until(|| !list_downloads(&self.follower).iter().any(is_running));
        self.kept_contents.extend(expected_files.values().cloned());
        (self.edition, self.expected_files) = (edition, expected_files);
        self.assert_files();
        self.assert_list();
    }

    /// Kills the follower when a seeded number of names in its directory have changed.
    fn kill_during_request(&mut self, link: &str, final_files: &Files) {
        let count_changes = |files: &Files| {
            let names = BTreeSet::from_iter(files.keys().chain(self.expected_files.keys()));
            names
                .into_iter()
                .filter(|&name| files.get(name) != self.expected_files.get(name))
                .count()
        };
        let change_count = self.rng.random_range(0..=count_changes(final_files));
        self.steps.push(format!("kill after {change_count} changes"));
        connect_client(&self.follower)
            .post::<Value>("downloads", &json!({ "hash": link }))
            .unwrap();
        let deadline = Instant::now() + Duration::from_secs(60);
        while count_changes(&self.read_files()) < change_count {
            assert!(Instant::now() < deadline, "the directory has not changed: {:#?}", self.steps);
            thread::sleep(Duration::from_millis(2));
        }
        self.follower.kill();
        self.assert_no_loss();
        self.follower.run(&[]);
    }

    /// Executes one action of the user's.
    fn run_user_action(&mut self) {
        // The last two files stay, so that the collection does.
        let names = self.expected_files.keys().cloned().sample(&mut self.rng, 3);
        let [name, _, _] = &names[..] else { return };
        let directory = self.follower.resolve_path(DIRECTORY);
        let content = self.expected_files[name].clone();
        let step = match self.rng.random_range(0..6) {
            kind @ (0 | 1) => {
                if kind == 0 {
                    let hash = blake3::hash(content.as_bytes()).to_string();
                    let id = self.find_id(|row| row["hash"] == hash);
                    self.follower.expect_success(&["download", "delete", &id]);
                } else {
                    fs::remove_file(directory.join(name)).unwrap();
                }
                self.expected_files.remove(name);
                self.kept_contents.remove(&content);
                format!("{} {name}", if kind == 0 { "delete" } else { "unlink" })
            }
            2 | 3 => {
                let is_stopped = self.rng.random_bool(0.5);
                if is_stopped {
                    self.follower.stop_process();
                }
                let new_name = format!("heard {}.mp3", self.steps.len());
                fs::rename(directory.join(name), directory.join(&new_name)).unwrap();
                if is_stopped {
                    self.follower.run(&[]);
                }
                self.expected_files.remove(name);
                self.expected_files.insert(new_name, content);
                format!("rename {name}, is_stopped: {is_stopped}")
            }
            4 => {
                self.follower.stop_process();
                self.follower.run(&[]);
                "restart".to_owned()
            }
            _ => {
                self.follower.kill();
                self.follower.run(&[]);
                "kill".to_owned()
            }
        };
        self.steps.push(step);
        self.assert_files();
    }

    fn find_id(&self, predicate: impl Fn(&Value) -> bool) -> String {
        let row = list_downloads(&self.follower).into_iter().find(predicate);
        row.unwrap_or_else(|| panic!("a file is not listed: {:#?}", self.steps))["id"].to_string()
    }

    fn read_files(&self) -> Files {
        read_directory(self.follower.resolve_path(DIRECTORY))
    }

    fn assert_no_loss(&self) {
        let retracted =
            read_directory(self.follower.resolve_path(format!("{DIRECTORY} (retracted)")));
        let contents = self.read_files().into_values().chain(retracted.into_values()).collect();
        let lost = Vec::from_iter(self.kept_contents.difference(&contents));
        assert!(lost.is_empty(), "no file has {lost:?}: {:#?}", self.steps);
    }

    fn assert_files(&self) {
        self.assert_no_loss();
        assert_eq!(self.read_files(), self.expected_files, "{:#?}", self.steps);
    }

    /// Asserts that each kept content has one completed download, whose path has it.
    fn assert_list(&self) {
        let mut contents = Vec::new();
        for row in list_downloads(&self.follower).iter().filter(|row| row["presence"] != "gone") {
            assert_eq!(row["state"], "completed", "{row}: {:#?}", self.steps);
            if row["collection"].is_null() {
                let content = fs::read_to_string(row["path"].as_str().unwrap()).unwrap_or_default();
                let hash = blake3::hash(content.as_bytes()).to_string();
                assert_eq!(row["hash"], hash, "{row}: {:#?}", self.steps);
                contents.push(content);
            }
        }
        contents.sort();
        assert_eq!(contents, Vec::from_iter(self.kept_contents.clone()), "{:#?}", self.steps);
    }
}

#[test]
fn follower_matches_the_model_through_random_editions() {
    let first_seed = std::env::var("SEED").map_or(0, |seed| seed.parse().unwrap());
    thread::scope(|scope| {
        for seed in first_seed..first_seed + SEED_COUNT {
            scope.spawn(move || {
                let mut model = Model::start(seed);
                model.fetch_next_edition();
                for _ in 1..EDITION_COUNT {
                    (0..3).for_each(|_| model.run_user_action());
                    model.fetch_next_edition();
                }
            });
        }
    });
}

#[test]
fn crash_after_a_request_fetches_no_deleted_file_again() {
    let [mut follower, publisher] = start_line();
    let link = publish_edition(&publisher, &[("01.mp3", "take 1"), ("02.mp3", "take 2")]);
    let path = follower.resolve_path(DIRECTORY).join("02.mp3");
    // On a busy machine, the list may be stored before the kill.
    for _ in 0..5 {
        (0..2).for_each(|_| _ = follower.expect_success(&["get", &link, "--all"]));
        follower.kill();
        fs::remove_file(&path).unwrap();
        follower.run(&[]);
        wait_until(|| list_downloads(&follower).iter().all(|row| row["state"] != "running"));
        assert!(!path.exists(), "the deleted file has returned");
    }
}

#[test]
fn kill_after_a_completion_fetches_no_deleted_file_again() {
    let [mut node, source] = start_line();
    // On a busy machine, the request may be stored before the kill.
    for name in ["1.mp3", "2.mp3", "3.mp3"] {
        let link = source.share_file(name, name.as_bytes());
        let output = node.expect_success(&["get", &link, "--wait"]);
        node.kill();
        fs::remove_file(output.trim_end()).unwrap();
        node.run(&[]);
        node.wait_for_friends();
        wait_until(|| list_downloads(&node).iter().all(|row| row["state"] != "running"));
        assert!(!fs::exists(output.trim_end()).unwrap(), "the deleted file has returned");
    }
}

#[test]
fn kill_after_a_completion_leaves_the_request_completed() {
    let [mut node, source] = start_line();
    let output = node.expect_success(&["get", &source.share_file("1.mp3", b"1"), "--wait"]);
    node.kill();
    node.run(&[]);
    let [download] = &list_downloads(&node)[..] else { panic!("expected one download") };
    assert_eq!([&download["state"], &download["path"]], ["completed", output.trim_end()]);
}
