//! Random downloads, file operations and faults on real nodes, checked against the rule for deleting.
//!
//! After each step, the node has deleted no file that a command did not name, has moved none, and
//! has created only whole downloads. Every download is listed. The final wipe deletes each one or
//! fails, and keeps every file of the user's, although those have the same content. Only
//! the inode that the node created is a download, whatever path and times another file has.
//!
//! `MODEL_SEEDS` and `MODEL_STEPS` select the sequences, as in [`crate::model`].

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use crate::backup::PASSPHRASE;
use crate::download_identity::run_command;
use crate::downloads::connect_client;
use crate::harness::{TestNode, start_line, wait_until};
use crate::model::run_sequences;
use crate::operator::restore_from_page;

const CONTENT_COUNT: usize = 4;
const NAMES: [&str; 3] = ["a.mp3", "b.mp3", "c.mp3"];

/// The node creates the first. The user has made the others, and the last is on a removable disk.
const OUTPUT_DIRECTORIES: [&str; 3] = ["files/new", "files/music", DISK_DIRECTORY];
const DISK_DIRECTORY: &str = "files/disk";

/// The subdirectory that a request may name. The node creates it.
const SERIES: &str = "Series";

/// Where the files of [`DISK_DIRECTORY`] are while that is absent.
const ABSENT_DISK: &str = "files/unplugged";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Class {
    /// The user's original, copy or edit. Nothing deletes it.
    Own,
    /// It is listed, and Delete and the wipe delete it.
    Download,
    /// The wipe deletes it, but the list need not have it yet.
    Unlisted,
    /// A download that the node may not find. The wipe deletes it, or fails.
    Stray,
    /// A former download of which the node may have no record.
    Forgotten,
}

#[derive(Clone, Debug)]
struct ModelFile {
    content: Vec<u8>,
    class: Class,
}

/// By their paths in the home directory.
type Files = BTreeMap<PathBuf, ModelFile>;

struct Sequence {
    node: TestNode,
    source: TestNode,
    options: &'static [&'static str],
    rng: StdRng,
    files: Files,
    /// The files of [`DISK_DIRECTORY`] that `snapshot` has as hard links.
    snapshot: Files,
    /// The paths of the downloads that `backup` knows, with their content.
    backup: Option<BTreeSet<(PathBuf, Vec<u8>)>>,
    /// The downloads that were saved in a [`SERIES`] that had only downloads, which is the node's.
    renamable_paths: BTreeSet<PathBuf>,
    history: Vec<String>,
}

fn create_content(index: usize) -> Vec<u8> {
    // All have one size, and a stored tree.
    vec![b'0' + index as u8; 300_000]
}

impl Sequence {
    fn new(seed: u64) -> Self {
        let [node, source] = start_line();
        let mut sequence = Self {
            node,
            source,
            options: &[],
            rng: StdRng::seed_from_u64(seed),
            files: Files::new(),
            snapshot: Files::new(),
            backup: None,
            renamable_paths: BTreeSet::new(),
            history: Vec::new(),
        };
        for index in 0..CONTENT_COUNT {
            for number in 0..3 {
                let path = format!("files/private/{index}-{number}.mp3");
                sequence.write_file(path.into(), create_content(index), Class::Own);
            }
            sequence.source.share_file(&format!("{index}.mp3"), &create_content(index));
        }
        for directory in &OUTPUT_DIRECTORIES[1..] {
            sequence.write_file(Path::new(directory).join("note"), b"note".into(), Class::Own);
        }
        sequence.node.write_file(PASSPHRASE[1], b"five words for a test");
        sequence
    }

    fn run_steps(&mut self, step_count: usize) {
        type Step = fn(&mut Sequence);
        let steps: [(&str, u32, Step); 19] = [
            ("get", 12, Self::request_file),
            ("get and kill", 3, Self::kill_during_request),
            ("delete", 5, Self::delete_download),
            ("delete own", 3, Self::delete_other_entry),
            ("delete on a full disk", 1, Self::delete_on_full_disk),
            ("clear", 2, Self::clear_download),
            ("place own", 5, Self::place_own_file),
            ("edit", 2, Self::edit_download),
            ("rename", 3, Self::rename_download),
            ("move out", 1, Self::move_download_out),
            ("remove", 1, Self::remove_download),
            ("replace", 4, Self::replace_download),
            ("restart", 2, Self::restart_node),
            ("toggle disk", 2, Self::toggle_disk),
            ("snapshot disk", 1, Self::snapshot_disk),
            ("old or empty disk", 1, Self::replace_disk),
            ("export", 1, Self::export_backup),
            ("restore running", 1, Self::restore_running_node),
            ("restore stopped", 1, Self::restore_stopped_node),
        ];
        for _ in 0..step_count {
            let (name, _, step) = steps.choose_weighted(&mut self.rng, |step| step.1).unwrap();
            self.history.push((*name).to_owned());
            step(self);
            self.check_list();
            self.check_files();
        }
        self.wipe_node();
    }

    fn add_detail(&mut self, detail: impl std::fmt::Debug) {
        self.history.last_mut().unwrap().push_str(&format!(" {detail:?}"));
    }

    fn is_disk_absent(&self) -> bool {
        self.node.resolve_path(ABSENT_DISK).exists()
    }

    fn read_files(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        fn visit(home: &Path, directory: &Path, files: &mut BTreeMap<PathBuf, Vec<u8>>) {
            for entry in fs::read_dir(home.join(directory)).into_iter().flatten().flatten() {
                let path = directory.join(entry.file_name());
                if entry.path().is_dir() {
                    visit(home, &path, files);
                } else if !entry.file_name().as_encoded_bytes().starts_with(b".") {
                    files.insert(path, fs::read(entry.path()).unwrap());
                }
            }
        }
        let mut files = BTreeMap::new();
        visit(&self.node.resolve_path(""), Path::new("files"), &mut files);
        files
    }

    fn check_files(&self) {
        let found = self.read_files();
        assert_eq!(Vec::from_iter(found.keys()), Vec::from_iter(self.files.keys()));
        for (path, file) in &self.files {
            assert!(found[path] == file.content, "{path:?} has other content");
        }
    }

    fn list_entries(&self) -> Vec<Value> {
        self.node.query_json(&["download", "list", "--all"])
    }

    fn find_entry(&self, path: &Path) -> Option<Value> {
        let path = json!(self.node.resolve_path(path));
        let mut entries = self.list_entries().into_iter();
        entries.find(|entry| entry["path"] == path && entry["presence"] == "present")
    }

    /// Waits until every download is listed as present.
    fn check_list(&self) {
        let downloads = self.list_paths(|_, file| file.class == Class::Download);
        crate::model::wait_for_agreement(|| {
            let entries = self.list_entries();
            let is_listed = |path: &&PathBuf| {
                let path = json!(self.node.resolve_path(path));
                entries.iter().any(|entry| entry["path"] == path && entry["presence"] == "present")
            };
            let unlisted = downloads.iter().find(|path| !is_listed(path))?;
            Some(format!("{unlisted:?} is not listed in {}", json!(entries)))
        });
    }

    /// Returns the matching files that are not on the absent disk.
    fn list_paths(&self, is_match: impl Fn(&Path, &ModelFile) -> bool) -> Vec<PathBuf> {
        let files = self.files.iter().filter(|(path, _)| !path.starts_with(ABSENT_DISK));
        files.filter(|(path, file)| is_match(path, file)).map(|(path, _)| path.clone()).collect()
    }

    fn choose_path(&mut self, is_match: impl Fn(&Path, &ModelFile) -> bool) -> Option<PathBuf> {
        let path = self.list_paths(is_match).into_iter().choose(&mut self.rng)?;
        self.add_detail(&path);
        Some(path)
    }

    fn choose_download(&mut self) -> Option<PathBuf> {
        self.choose_path(|_, file| file.class == Class::Download)
    }

    fn choose_directory(&mut self) -> (&'static str, &'static str) {
        let count = OUTPUT_DIRECTORIES.len() - usize::from(self.is_disk_absent());
        (
            OUTPUT_DIRECTORIES[self.rng.random_range(..count)],
            ["", SERIES][self.rng.random_range(..2usize)],
        )
    }

    /// Writes a new file, so that a hard link keeps the old content.
    fn write_file(&mut self, path: PathBuf, content: Vec<u8>, class: Class) {
        self.node.write_file("temporary", &content);
        fs::create_dir_all(self.node.resolve_path(&path).parent().unwrap()).unwrap();
        fs::rename(self.node.resolve_path("temporary"), self.node.resolve_path(&path)).unwrap();
        self.files.insert(path, ModelFile { content, class });
    }

    fn move_file(&mut self, old_path: &Path, path: PathBuf, class: Class) {
        fs::create_dir_all(self.node.resolve_path(&path).parent().unwrap()).unwrap();
        fs::rename(self.node.resolve_path(old_path), self.node.resolve_path(&path)).unwrap();
        let file = self.files.remove(old_path).unwrap();
        self.files.insert(path, ModelFile { class, ..file });
    }

    fn create_unused_name(&self) -> String {
        format!("{}.mp3", self.history.len())
    }

    /// Requests a random file, and returns the request's ID and content.
    fn start_request(&mut self) -> (Value, Vec<u8>) {
        let (index, name) =
            (self.rng.random_range(..CONTENT_COUNT), *NAMES.choose(&mut self.rng).unwrap());
        let (content, (output, directory)) = (create_content(index), self.choose_directory());
        self.add_detail((index, output, directory, name));
        let request = json!({
            "hash": blake3::hash(&content).to_string(), "name": name, "directory": directory,
            "output": self.node.resolve_path(output).join(""),
        });
        let download: Value = connect_client(&self.node).post("downloads", &request).unwrap();
        (download["id"].clone(), content)
    }

    /// Waits for the request `id`, and adds its file to the model if that is new.
    fn finish_request(&mut self, id: &Value, content: Vec<u8>) {
        let find_path = || {
            let entry = self.list_entries().into_iter().find(|entry| entry["id"] == *id).unwrap();
            assert_ne!(entry["state"], "failed", "{entry}");
            (entry["state"] == "completed").then(|| PathBuf::from(entry["path"].as_str().unwrap()))
        };
        wait_until(|| find_path().is_some());
        let path =
            find_path().unwrap().strip_prefix(self.node.resolve_path("")).unwrap().to_owned();
        self.add_detail(&path);
        if !self.files.contains_key(&path) {
            let directory = path.parent().unwrap();
            let others = self.list_paths(|other, _| other.starts_with(directory));
            if directory.ends_with(SERIES) && others.iter().all(|other| self.is_renamable(other)) {
                self.renamable_paths.insert(path.clone());
            } else {
                self.renamable_paths.remove(&path);
            }
        }
        let new_file = ModelFile { content: content.clone(), class: Class::Download };
        assert!(self.files.entry(path).or_insert(new_file).content == content);
    }

    fn is_renamable(&self, path: &Path) -> bool {
        self.files[path].class == Class::Download && self.renamable_paths.contains(path)
    }

    fn request_file(&mut self) {
        let (id, content) = self.start_request();
        self.finish_request(&id, content);
    }

    fn kill_during_request(&mut self) {
        let (id, content) = self.start_request();
        std::thread::sleep(Duration::from_millis(self.rng.random_range(0..60)));
        self.node.kill();
        for (path, found) in self.read_files() {
            assert!(self.files.contains_key(&path) || found == content, "{path:?} is not whole");
        }
        self.node.run(self.options);
        self.finish_request(&id, content);
    }

    fn delete_download(&mut self) {
        let Some(path) = self.choose_download() else { return };
        let id = self.find_entry(&path).unwrap()["id"].to_string();
        self.node.expect_success(&["download", "delete", &id]);
        self.files.remove(&path);
    }

    /// Deletes an entry whose path has a file of the user's. That may fail, and deletes nothing.
    fn delete_other_entry(&mut self) {
        let own_paths = self.list_paths(|_, file| file.class == Class::Own);
        let entries = self.list_entries().into_iter().filter(|entry| {
            entry["presence"] != "gone"
                && own_paths.iter().any(|path| entry["path"] == json!(self.node.resolve_path(path)))
        });
        let Some(entry) = Vec::from_iter(entries).choose(&mut self.rng).cloned() else { return };
        self.add_detail(&entry["path"]);
        run_command(&self.node, &["download", "delete", &entry["id"].to_string()]);
    }

    fn delete_on_full_disk(&mut self) {
        let Some(path) = self.choose_download() else { return };
        self.node.kill();
        self.node.run_with_faulty_disk_and_options(self.options);
        self.check_list();
        let id = self.find_entry(&path).unwrap()["id"].to_string();
        self.node.set_writes_failing(true);
        let (status, _) = run_command(&self.node, &["download", "delete", &id]);
        self.node.set_writes_failing(false);
        assert_eq!(status, Some(1), "the record cannot have been erased");
        if !self.node.resolve_path(&path).exists() {
            self.files.remove(&path);
        }
    }

    fn clear_download(&mut self) {
        let Some(path) = self.choose_download() else { return };
        let id = self.find_entry(&path).unwrap()["id"].to_string();
        self.node.expect_success(&["download", "cancel", &id]);
    }

    /// Moves or copies an original to a path that a request may take or has taken, or beside one.
    fn place_own_file(&mut self) {
        let Some(old_path) = self.choose_path(|path, _| path.starts_with("files/private")) else {
            return;
        };
        let (output, directory) = self.choose_directory();
        let name = NAMES.map(String::from).into_iter().chain([self.create_unused_name()]);
        let path = Path::new(output).join(directory).join(name.choose(&mut self.rng).unwrap());
        self.add_detail(&path);
        // The node must be the one that creates its directories.
        if !self.node.resolve_path(&path).parent().unwrap().exists() {
            return;
        }
        if self.rng.random_bool(0.5) {
            self.move_file(&old_path, path, Class::Own);
        } else {
            self.write_file(path, self.files[&old_path].content.clone(), Class::Own);
        }
    }

    fn edit_download(&mut self) {
        let Some(path) = self.choose_download() else { return };
        let mut content = self.files[&path].content.clone();
        content[0] = b'x';
        content.truncate(content.len() - self.rng.random_range(..2usize));
        self.write_file(path, content, Class::Own);
    }

    fn rename_download(&mut self) {
        let Some(path) = self.choose_download() else { return };
        let class = if self.renamable_paths.remove(&path) { Class::Download } else { Class::Stray };
        let new_path = path.with_file_name(self.create_unused_name());
        self.renamable_paths.extend((class == Class::Download).then(|| new_path.clone()));
        self.move_file(&path, new_path, class);
    }

    fn move_download_out(&mut self) {
        let Some(path) = self.choose_download() else { return };
        self.move_file(
            &path,
            Path::new("files/trash").join(self.create_unused_name()),
            Class::Stray,
        );
    }

    fn remove_download(&mut self) {
        let Some(path) = self.choose_download() else { return };
        fs::remove_file(self.node.resolve_path(&path)).unwrap();
        self.files.remove(&path);
    }

    /// Puts another file with the same content at the path of a download, as `cp`, `cp -p` or `ln` does.
    fn replace_download(&mut self) {
        let Some(path) = self.choose_download() else { return };
        let [target, temporary] =
            [&path, Path::new("temporary")].map(|own| self.node.resolve_path(own));
        let modified_time = target.metadata().unwrap().modified().unwrap();
        let content = self.files[&path].content.clone();
        let is_original = |own: &Path, file: &ModelFile| {
            own.starts_with("files/private") && file.content == content
        };
        let (method, original) = (self.rng.random_range(0..3), self.list_paths(is_original).pop());
        self.add_detail(method);
        match (method, original) {
            (0, Some(original)) => {
                fs::hard_link(self.node.resolve_path(original), &temporary).unwrap()
            }
            _ => fs::write(&temporary, &content).unwrap(),
        }
        if method == 1 {
            fs::File::options()
                .write(true)
                .open(&temporary)
                .unwrap()
                .set_modified(modified_time)
                .unwrap();
        }
        fs::rename(temporary, target).unwrap();
        self.files.insert(path, ModelFile { content, class: Class::Own });
    }

    fn restart_node(&mut self) {
        self.node.kill();
        self.node.run(self.options);
    }

    fn toggle_disk(&mut self) {
        let (old, new) = if self.is_disk_absent() {
            (ABSENT_DISK, DISK_DIRECTORY)
        } else {
            (DISK_DIRECTORY, ABSENT_DISK)
        };
        fs::rename(self.node.resolve_path(old), self.node.resolve_path(new)).unwrap();
        let move_path = |(path, file): (PathBuf, _)| match path.strip_prefix(old) {
            Ok(rest) => (Path::new(new).join(rest), file),
            Err(_) => (path, file),
        };
        self.files = std::mem::take(&mut self.files).into_iter().map(move_path).collect();
    }

    fn link_files(&self, files: &Files, from: &str, to: &str) {
        for path in files.keys() {
            let [source, link] = [from, to].map(|root| self.node.resolve_path(root).join(path));
            fs::create_dir_all(link.parent().unwrap()).unwrap();
            fs::hard_link(source, link).unwrap();
        }
    }

    fn snapshot_disk(&mut self) {
        let _ = fs::remove_dir_all(self.node.resolve_path("snapshot"));
        self.snapshot = self.files.clone();
        self.snapshot.retain(|path, _| path.starts_with(DISK_DIRECTORY));
        self.link_files(&self.snapshot, "", "snapshot");
    }

    /// Replaces the disk by its snapshot, which is empty if there is none.
    fn replace_disk(&mut self) {
        if self.is_disk_absent() {
            return;
        }
        self.node.kill();
        fs::remove_dir_all(self.node.resolve_path(DISK_DIRECTORY)).unwrap();
        fs::create_dir(self.node.resolve_path(DISK_DIRECTORY)).unwrap();
        self.files.retain(|path, _| !path.starts_with(DISK_DIRECTORY));
        self.link_files(&self.snapshot, "snapshot", "");
        for (path, mut file) in self.snapshot.clone() {
            if file.class != Class::Own {
                file.class = Class::Forgotten;
            }
            self.files.insert(path, file);
        }
        self.node.run(self.options);
        // A file that a request fetched again would fail the next check.
        wait_until(|| self.list_entries().iter().all(|entry| entry["state"] != "running"));
    }

    fn export_backup(&mut self) {
        let _ = fs::remove_file(self.node.resolve_path("backup"));
        let export = ["backup", "export", "backup", "--backup-passphrase-file", PASSPHRASE[1]];
        self.node.expect_success(&[&export, self.options].concat());
        let downloads = self.list_paths(|_, file| file.class == Class::Download).into_iter();
        self.backup =
            Some(downloads.map(|path| (path.clone(), self.files[&path].content.clone())).collect());
    }

    fn restore_running_node(&mut self) {
        if self.backup.is_some() {
            restore_from_page(&self.node, &self.node, json!({})).unwrap();
            self.finish_restore();
        }
    }

    /// Loses the data directory. The downloads since the backup have no record afterwards.
    fn restore_stopped_node(&mut self) {
        let Some(backup) = &self.backup else { return };
        for (path, file) in self.files.iter_mut().filter(|(_, file)| file.class != Class::Own) {
            let is_known = backup.contains(&(path.clone(), file.content.clone()));
            file.class = match file.class {
                Class::Download | Class::Unlisted if is_known => Class::Unlisted,
                _ => Class::Stray,
            };
        }
        self.node.kill();
        fs::remove_dir_all(self.node.resolve_path("data")).unwrap();
        self.node.expect_success(&[&["backup", "import", "backup"][..], &PASSPHRASE].concat());
        self.node.run(&PASSPHRASE);
        self.finish_restore();
    }

    fn finish_restore(&mut self) {
        self.options = &PASSPHRASE;
        self.node.expect_success(&["friend", "restore", "--direct", "next"]);
    }

    fn wipe_node(&mut self) {
        if self.rng.random_bool(0.5) {
            self.node.kill();
        }
        let mut command = self.node.build_command(&["wipe", "--yes", "--downloads"]);
        let output = command.args(self.options).stdout(Stdio::null()).output().unwrap();
        let (found, report) = (self.read_files(), String::from_utf8_lossy(&output.stderr));
        assert!(found.keys().all(|path| self.files.contains_key(path)), "a file has moved");
        for (path, file) in &self.files {
            let is_kept = found.get(path) == Some(&file.content);
            let is_reported = output.status.code() == Some(1);
            let is_right = match file.class {
                Class::Own => is_kept,
                Class::Forgotten => true,
                _ if path.starts_with(ABSENT_DISK) => is_kept && is_reported,
                Class::Download | Class::Unlisted => !found.contains_key(path),
                Class::Stray => !is_kept || is_reported,
            };
            assert!(is_right, "{path:?} is {:?}, and kept: {is_kept}; {report}", file.class);
        }
    }
}

#[test]
fn deletions_agree_with_the_model() {
    let step_count = std::env::var("MODEL_STEPS").map_or(60, |count| count.parse().unwrap());
    let run = |sequence: &mut Sequence| sequence.run_steps(step_count);
    run_sequences(0..5, Sequence::new, run, |sequence| &sequence.history);
}
