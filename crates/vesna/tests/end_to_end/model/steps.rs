//! One random sequence of commands, file operations and faults on a real node.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};

use super::disks::Disks;
use super::expectation::{COLLECTION, Content, Decisions, Files};
use super::{replace_by_backup, search_recordings, wait_for_agreement};
use crate::catalogs::get_text;
use crate::harness::{TestNode, generate_content, wait_until};
use crate::privacy::TAGGED_MP3;

/// The first share is a removable disk, and the second may have `--auto`.
const SHARES: [&str; 2] = ["radio", "inbox"];
const SUBDIRECTORIES: [&str; 3] = ["radio/news", "radio/news/1991", "radio/voices"];
const NAME_COUNT: usize = 3;

/// Stays in each share, so that the share is never taken for an absent disk.
const CONSTANT_NAME: &str = "эфир jingle.mp3";

pub(super) struct Sequence {
    pub(super) history: Vec<String>,
    random: StdRng,
    /// Whether `publish` is among the commands.
    has_publications: bool,
    node: TestNode,
    /// The node's friend, which searches.
    listener: TestNode,
    disks: Disks,
    run_options: &'static [&'static str],
    files: Files,
    decisions: Decisions,
    /// What was accepted before the changes of `--auto` that the node may not have made yet.
    earlier_accepted: Files,
    /// The content of each hash that was ever written.
    contents: BTreeMap<String, Content>,
    /// The decisions in the copy `old-data` of the data directory, if there is one.
    old_decisions: Option<Decisions>,
    /// An earlier state of the shared disks.
    old_files: Files,
}

fn build_bytes(content: Content) -> Vec<u8> {
    let header = if content.is_flagged { TAGGED_MP3 } else { b"plain" };
    [header, &generate_content(100 + content.number)].concat()
}

fn convert_path(path: &Path) -> &str {
    path.to_str().unwrap()
}

impl Sequence {
    pub(super) fn new(seed: u64) -> Self {
        let mut node = TestNode::new();
        let disks = Disks::new(&node, &["data", SHARES[0]]);
        node.init(&[]);
        node.run_with_faulty_disk();
        let listener = TestNode::start();
        let code = listener.expect_success(&["friend", "invite", "holder"]);
        node.expect_success(&["friend", "accept", "listener", code.trim()]);
        node.wait_for_friends();
        Self {
            history: Vec::new(),
            random: StdRng::seed_from_u64(seed),
            has_publications: false,
            node,
            listener,
            disks,
            run_options: &[],
            files: Files::new(),
            decisions: Decisions::default(),
            earlier_accepted: Files::new(),
            contents: BTreeMap::new(),
            old_decisions: None,
            old_files: Files::new(),
        }
    }

    pub(super) fn with_publications(seed: u64) -> Self {
        Self { has_publications: true, ..Self::new(seed) }
    }

    pub(super) fn run_steps(&mut self, step_count: usize) {
        for share in SHARES {
            let content = self.create_content(false);
            self.write_file(Path::new(share).join(CONSTANT_NAME), content);
        }
        (0..12).for_each(|_| self.create_file());
        self.add_shares();
        for _ in 0..step_count {
            let first_number = self.contents.len();
            match self.random.random_range(0..20) {
                0..3 if self.has_publications => self.publish_file(),
                0..7 => self.change_file(),
                7..16 => self.run_command(),
                _ => self.inject_fault(),
            }
            self.earlier_accepted = self.decisions.list_accepted();
            for path in self.decisions.accept_automatically(&self.files, first_number) {
                self.expect_success(&["share", "add", convert_path(&path)]);
                self.decisions.add_file(&path, &self.files);
            }
            self.check_node(&self.files);
            self.earlier_accepted.clear();
        }
        self.check_network();
    }

    fn add_shares(&mut self) {
        for share in SHARES {
            self.expect_success(&["share", "add", share, "--no-auto"]);
            self.decisions.shares.insert(share.into(), false);
            self.decisions.add_directory(share.as_ref(), &self.files);
        }
        self.create_collection();
    }

    fn expect_success(&mut self, arguments: &[&str]) {
        self.history.push(arguments.join(" "));
        self.node.expect_success(arguments);
    }

    /// Runs a command whose status depends on what it leaves out, and returns whether it was 0.
    fn try_command(&mut self, arguments: &[&str]) -> bool {
        self.history.push(arguments.join(" "));
        self.node.build_command(arguments).output().unwrap().status.success()
    }

    fn start_node(&mut self) {
        self.node.run_with_faulty_disk_and_options(self.run_options);
    }

    fn create_content(&mut self, is_flagged: bool) -> Content {
        let content = Content { number: self.contents.len(), is_flagged };
        self.contents.insert(blake3::hash(&build_bytes(content)).to_string(), content);
        content
    }

    fn choose_path(&mut self) -> PathBuf {
        let directory = SHARES.iter().chain(&SUBDIRECTORIES).choose(&mut self.random).unwrap();
        let number = self.random.random_range(0..NAME_COUNT);
        Path::new(directory).join(format!("эфир {number}.mp3"))
    }

    fn choose_file(&mut self) -> Option<PathBuf> {
        let paths = self.files.keys().filter(|path| !path.ends_with(CONSTANT_NAME));
        paths.choose(&mut self.random).cloned()
    }

    fn write_file(&mut self, path: PathBuf, content: Content) {
        self.history.push(format!("write {path:?} {content:?}"));
        self.node.write_file(convert_path(&path), &build_bytes(content));
        self.files.insert(path, content);
    }

    fn delete_file(&mut self, path: &Path) {
        self.history.push(format!("delete {path:?}"));
        fs::remove_file(self.node.resolve_path(path)).unwrap();
        self.files.remove(path);
    }

    /// Creates a file, or edits the one that has the chosen path.
    fn create_file(&mut self) {
        let is_flagged = self.random.random_bool(0.25);
        let (path, content) = (self.choose_path(), self.create_content(is_flagged));
        self.write_file(path, content);
    }

    fn change_file(&mut self) {
        let Some(source) = self.choose_file() else { return self.create_file() };
        let (destination, content) = (self.choose_path(), self.files[&source]);
        match self.random.random_range(0..6) {
            0 => self.delete_file(&source),
            1 if destination != source => self.write_file(destination, content),
            2 if destination != source => {
                self.history.push(format!("rename {source:?} {destination:?}"));
                let [from, to] = [&source, &destination].map(|path| self.node.resolve_path(path));
                fs::create_dir_all(to.parent().unwrap()).unwrap();
                // A rename fails between two disks.
                if fs::rename(&from, &to).is_err() {
                    fs::copy(&from, &to).unwrap();
                    fs::remove_file(&from).unwrap();
                }
                self.files.remove(&source);
                self.decisions.renamed_paths.insert(destination.clone());
                self.files.insert(destination, content);
            }
            _ => self.create_file(),
        }
    }

    /// Returns a subdirectory that has a file, and that no withdrawn directory contains.
    fn choose_subdirectory(&mut self) -> Option<&'static str> {
        let is_usable = |directory: &&&str| {
            let directory = Path::new(directory);
            self.files.keys().any(|path| path.starts_with(directory))
                && !self.decisions.is_path_withdrawn(directory.parent().unwrap())
        };
        SUBDIRECTORIES.iter().filter(is_usable).choose(&mut self.random).copied()
    }

    fn run_command(&mut self) {
        let share = *SHARES.choose(&mut self.random).unwrap();
        let (file, directory) = (self.choose_file(), self.choose_subdirectory());
        match (self.random.random_range(0..11), file, directory) {
            (0, Some(path), _) if self.decisions.is_scheduled(&path, self.files[&path]) => {
                self.try_command(&["share", "accept", convert_path(&path)]);
            }
            (0, Some(path), _) => {
                self.expect_success(&["share", "add", convert_path(&path)]);
                self.decisions.add_file(&path, &self.files);
            }
            (1, Some(path), _) => {
                self.expect_success(&["share", "remove", convert_path(&path)]);
                self.decisions.withdraw_path(&path, &self.files);
            }
            (2, _, Some(directory)) => {
                self.expect_success(&["share", "remove", directory]);
                self.decisions.withdraw_path(directory.as_ref(), &self.files);
            }
            (3 | 4, _, Some(directory)) => {
                self.expect_success(&["share", "add", directory]);
                self.decisions.add_directory(directory.as_ref(), &self.files);
            }
            (5, ..) => {
                let is_auto = self.random.random_bool(0.6);
                let option = if is_auto { "--auto" } else { "--no-auto" };
                self.expect_success(&["share", "add", SHARES[1], option]);
                self.decisions.shares.insert(SHARES[1].into(), is_auto);
                self.decisions.add_directory(SHARES[1].as_ref(), &self.files);
            }
            (6 | 7, ..) => self.create_collection(),
            (9, ..) if !self.decisions.listed.is_empty() => {
                let path = self.decisions.listed.keys().choose(&mut self.random).unwrap().clone();
                self.expect_success(&["share", "remove", convert_path(&path)]);
                self.decisions.withdraw_path(&path, &self.files);
            }
            (8, ..) => {
                self.expect_success(&["share", "accept", share, "--flagged"]);
                self.decisions.accept_directory(share.as_ref(), &self.files, true);
            }
            _ => {
                self.expect_success(&["share", "accept", share]);
                self.decisions.accept_directory(share.as_ref(), &self.files, false);
            }
        }
    }

    fn create_collection(&mut self) {
        if self.decisions.is_path_withdrawn(COLLECTION.as_ref()) {
            return;
        }
        self.try_command(&["collection", "create", COLLECTION, "--sign", "--title", "News"]);
        self.decisions.accept_directory(COLLECTION.as_ref(), &self.files, false);
        let mut listed = self.decisions.list_offered(&self.files);
        listed.retain(|path, _| path.starts_with(COLLECTION));
        // A list cannot name a withdrawn directory.
        let has_hidden_name =
            |path: &PathBuf| self.decisions.is_path_withdrawn(path.parent().unwrap());
        if !listed.is_empty() && !listed.keys().any(has_hidden_name) {
            self.decisions.listed = listed;
        }
    }

    /// Publishes a new episode or a correction, now or later. A refused command changes nothing.
    fn publish_file(&mut self) {
        let directory = SUBDIRECTORIES[..2].choose(&mut self.random).unwrap();
        let number = self.random.random_range(0..2 * NAME_COUNT);
        let path = Path::new(directory).join(format!("эфир {number}.mp3"));
        let (content, is_later) = (self.create_content(false), self.random.random_bool(0.6));
        self.write_file(path.clone(), content);
        self.node.wait_for_friends();
        let time = if is_later { "in 30 days" } else { "now" };
        if self.try_command(&["publish", convert_path(&path), "--at", time]) {
            self.decisions.publish_file(&path, COLLECTION.as_ref(), is_later, &self.files);
        } else {
            assert!(
                self.decisions.listed.is_empty()
                    || self.decisions.is_path_withdrawn(directory.as_ref())
                    || self.decisions.has_named_file(COLLECTION.as_ref()),
                "publish has failed"
            );
        }
    }

    fn inject_fault(&mut self) {
        match self.random.random_range(0..8) {
            0 => {
                self.history.push("kill".into());
                self.node.kill();
                (0..self.random.random_range(0..4)).for_each(|_| self.change_file());
                self.start_node();
            }
            1 => self.kill_during_acceptance(),
            2 => self.unplug_disk(),
            3 => self.fill_data_disk(),
            4 => self.swap_shared_disks(),
            5 | 6 => self.swap_data_directory(),
            _ => self.lose_data_directory(),
        }
    }

    /// The command has either accepted all its files or none, and no withdrawal is lost.
    fn kill_during_acceptance(&mut self) {
        self.history.push("kill during share accept radio".into());
        let mut command = self.node.build_command(&["share", "accept", SHARES[0]]);
        let mut process = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        std::thread::sleep(Duration::from_millis(self.random.random_range(0..60)));
        self.node.kill();
        let is_confirmed = process.wait().unwrap().success();
        self.start_node();
        self.node.wait_for_indexing();
        let mut accepted = self.decisions.clone();
        accepted.accept_directory(SHARES[0].as_ref(), &self.files, false);
        if is_confirmed || self.read_offered() == accepted.list_offered(&self.files) {
            self.decisions = accepted;
        }
    }

    /// An absent disk offers nothing and changes no decision.
    fn unplug_disk(&mut self) {
        self.history.push("unplug, restart, plug in".into());
        let [mount_point, elsewhere] =
            [SHARES[0], "unplugged"].map(|path| self.node.resolve_path(path));
        self.disks.move_disk(&mount_point, &elsewhere);
        fs::create_dir_all(&mount_point).unwrap();
        self.node.kill();
        self.start_node();
        let mut files = self.files.clone();
        files.retain(|path, _| !path.starts_with(SHARES[0]));
        self.check_node(&files);
        self.node.kill();
        self.disks.move_disk(&elsewhere, &mount_point);
        self.start_node();
    }

    /// An acceptance that cannot be stored offers nothing, and a withdrawal applies anyway.
    fn fill_data_disk(&mut self) {
        self.history.push("fill the data disk".into());
        self.disks.set_data_disk_full(&self.node, true);
        // On a real disk, the reserve lets a command succeed.
        if !self.disks.has_mounts() {
            self.try_command(&["share", "accept", SHARES[0]]);
        }
        if let Some(path) = self.choose_file() {
            self.try_command(&["share", "remove", convert_path(&path)]);
            self.decisions.withdraw_path(&path, &self.files);
        }
        self.check_safety();
        self.disks.set_data_disk_full(&self.node, false);
        self.node.stop_process();
        self.start_node();
    }

    /// Replaces the shared files with those of an earlier time.
    fn swap_shared_disks(&mut self) {
        let old_files = std::mem::replace(&mut self.old_files, self.files.clone());
        if old_files.is_empty() {
            return;
        }
        self.history.push("restore the shared disks".into());
        self.node.stop_process();
        Vec::from_iter(self.files.keys().cloned()).iter().for_each(|path| self.delete_file(path));
        old_files.into_iter().for_each(|(path, content)| self.write_file(path, content));
        self.start_node();
    }

    /// Copies the data directory, or goes back to that copy. It then offers what it had accepted.
    fn swap_data_directory(&mut self) {
        self.node.stop_process();
        let script = match self.old_decisions.take() {
            Some(decisions) => {
                self.decisions = decisions;
                "find data -mindepth 1 -delete && cp -a old-data/. data"
            }
            None => {
                self.old_decisions = Some(self.decisions.clone());
                "rm -rf old-data && cp -a data old-data"
            }
        };
        self.history.push(script.into());
        let mut command = Command::new("sh");
        command.args(["-c", script]).current_dir(self.node.resolve_path(""));
        assert!(command.status().unwrap().success());
        self.start_node();
    }

    /// A node that is restored from a backup offers nothing, and keeps the withdrawals.
    fn lose_data_directory(&mut self) {
        if self.disks.has_mounts() {
            return;
        }
        self.history.push("restore from a backup".into());
        replace_by_backup(&mut self.node, &mut self.run_options);
        self.node.stop_process();
        self.start_node();
        self.old_decisions = None;
        self.decisions = self.decisions.to_backup();
        self.node.wait_for_indexing();
        assert_eq!(self.read_offered(), Files::new());
        self.add_shares();
    }

    fn read_offered(&self) -> Files {
        let home = self.node.resolve_path("");
        let convert_row = |row| {
            let path = PathBuf::from(get_text(&row, "path"));
            (path.strip_prefix(&home).unwrap().to_owned(), self.contents[&get_text(&row, "hash")])
        };
        self.node.query_json(&["share", "files"]).into_iter().map(convert_row).collect()
    }

    /// Asserts that only accepted files are offered at this moment, and returns those.
    fn check_safety(&self) -> Files {
        let (offered, accepted) = (self.read_offered(), self.decisions.list_accepted());
        for (path, content) in &offered {
            let is_accepted = [&accepted, &self.earlier_accepted]
                .iter()
                .any(|files| files.get(path) == Some(content));
            assert!(is_accepted, "{path:?} is offered with {content:?}");
        }
        offered
    }

    /// Waits until the node offers each accepted one of `files`, and gives a reason for the others.
    fn check_node(&self, files: &Files) {
        let expected = self.decisions.list_offered(files);
        wait_for_agreement(|| {
            let offered = self.check_safety();
            if offered != expected {
                let omitted = self.node.expect_success(&["share", "omitted"]);
                return Some(format!(
                    "expected {expected:?}, got {offered:?}; omitted:\n{omitted}"
                ));
            }
            let omissions = self.node.query_json(&["share", "omitted"]);
            let is_explained = |path: &Path| {
                let path = self.node.resolve_path(path);
                omissions.iter().any(|row| path.starts_with(get_text(row, "path")))
            };
            let path =
                files.keys().find(|path| !offered.contains_key(*path) && !is_explained(path));
            path.map(|path| format!("{path:?} is neither offered nor omitted"))
                .or_else(|| self.check_collection())
        });
    }

    /// Each content has its own size, so the totals identify the list.
    fn check_collection(&self) -> Option<String> {
        let collections = self.node.query_json(&["collection", "list"]);
        let totals =
            collections.iter().find(|row| row["state"] != "outdated").map_or([0, 0], |row| {
                ["file_count", "total_size"].map(|field| row[field].as_u64().unwrap() as usize)
            });
        let listed = &self.decisions.listed;
        let size = listed.values().map(|&content| build_bytes(content).len()).sum();
        (totals != [listed.len(), size])
            .then(|| format!("expected {listed:?}, got {collections:?}"))
    }

    /// Checks that another node finds exactly the offered contents.
    fn check_network(&self) {
        wait_until(|| self.listener.query_json(&["status"])[0]["online_friend_count"] == 1);
        let expected = BTreeSet::from_iter(self.decisions.list_offered(&self.files).into_values());
        wait_for_agreement(|| {
            let hashes = search_recordings(&self.listener).unwrap_or_default().into_keys();
            let found = BTreeSet::from_iter(hashes.map(|hash| self.contents[&hash]));
            assert!(found.is_subset(&expected), "a search finds {found:?}, not {expected:?}");
            (found != expected).then(|| format!("a search finds {found:?}, not {expected:?}"))
        });
    }
}
