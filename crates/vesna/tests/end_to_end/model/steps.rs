//! The steps of a sequence. Each acts on the node or on its files, and updates the model.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Instant;

use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use serde_json::Value;

use super::disks::Disks;
use super::expectation::{Model, ModelFile, Privacy};
use crate::harness::{TestNode, WAIT_TIMEOUT, generate_content};

const TAGGED_MP3: &[u8] =
    include_bytes!("../../../../vesna-store/tests/samples/disclosures/full.mp3");

const SHARE_ROOTS: [&str; 2] = ["radio", "archive/talks"];
const DOWNLOAD_DIRECTORY: &str = "disk/saved";
const REMOVABLE_DISKS: [&str; 2] = ["archive", "disk"];

/// A share that no step touches. Adding it again scans all shares, and asks nothing of the others.
const SCAN_TRIGGER: &str = "constant";

pub(super) struct Sequence {
    pub(super) history: Vec<String>,
    rng: StdRng,
    model: Model,
    disks: Disks,
    node: TestNode,
    source: TestNode,
    /// Makes each name and each content unique.
    serial: usize,
    /// The path that a step has last written or renamed to.
    changed_path: PathBuf,
    /// The result of the next [`Self::choose_path`], if it is eligible.
    next_path: Option<PathBuf>,
}

/// A step, which returns `None` if it has nothing to act on.
type Step = fn(&mut Sequence) -> Option<()>;

const FILE_STEPS: [Step; 7] = [
    Sequence::create_file,
    Sequence::copy_path,
    Sequence::rename_path,
    Sequence::rename_path,
    Sequence::edit_file,
    Sequence::resave_file,
    Sequence::remove_path,
];

const COMMAND_STEPS: [Step; 14] = [
    Sequence::add_share,
    Sequence::add_share,
    Sequence::stop_share,
    Sequence::withdraw_path,
    Sequence::name_file,
    Sequence::download_file,
    Sequence::download_file,
    Sequence::clear_download,
    Sequence::delete_download,
    Sequence::fill_disk,
    Sequence::unmount_disk,
    Sequence::restart_node,
    Sequence::make_two_changes,
    Sequence::make_two_changes,
];

fn convert_path(path: &Path) -> &str {
    path.to_str().unwrap()
}

impl Sequence {
    pub(super) fn new(seed: u64) -> Self {
        let (mut node, source) = (TestNode::new(), TestNode::start());
        let disks = Disks::new(&node, &[&["data"][..], &REMOVABLE_DISKS].concat());
        for path in SHARE_ROOTS.iter().chain(&[DOWNLOAD_DIRECTORY]) {
            fs::create_dir(node.resolve_path(path)).unwrap();
        }
        node.init(&[]);
        node.run_with_faulty_disk();
        let code = source.expect_success(&["friend", "invite", "node"]);
        node.expect_success(&["friend", "accept", "source", code.trim()]);
        node.write_file(&format!("{SCAN_TRIGGER}/notes.txt"), b"not a recording");
        let (rng, model) = (StdRng::seed_from_u64(seed), Model::default());
        Self {
            history: Vec::new(),
            rng,
            model,
            disks,
            node,
            source,
            serial: 0,
            changed_path: PathBuf::new(),
            next_path: None,
        }
    }

    pub(super) fn run_steps(&mut self, step_count: usize) {
        // Each seed omits some kinds of steps, so that a frequent fault does not mask a rare one.
        let mut steps = Vec::from_iter(FILE_STEPS.into_iter().chain(COMMAND_STEPS));
        steps.retain(|_| self.rng.random_bool(0.7));
        (0..6).for_each(|_| _ = self.create_file());
        for _ in 0..step_count {
            if self.choose_item(&steps).and_then(|step| step(self)).is_some() {
                self.scan_and_check();
            }
        }
        self.wipe_node();
    }

    fn scan_and_check(&mut self) {
        self.node.expect_success(&["share", "add", SCAN_TRIGGER]);
        // Only a command on its own share spares a new file the quiet period.
        for share in self.node.query_json(&["share", "list"]) {
            if !share["omitted"]["being_written"].is_null() {
                self.node.expect_success(&["share", "add", share["path"].as_str().unwrap()]);
            }
        }
        self.model.handle_scan();
        let offered_paths = self.list_offered_paths();
        self.model.check_safety(&offered_paths);
        self.model.check_liveness(&offered_paths);
        self.model.resolve_privacies(offered_paths);
    }

    fn list_offered_paths(&self) -> BTreeSet<PathBuf> {
        let (files, home) = (self.node.query_json(&["share", "files"]), self.node.resolve_path(""));
        (files.iter().filter(|file| file["offer"]["kind"] == "by_name"))
            .map(|file| {
                Path::new(file["path"].as_str().unwrap()).strip_prefix(&home).unwrap().into()
            })
            .collect()
    }

    /// Runs a command, and returns whether it succeeded and all that it printed.
    fn run_command(&mut self, arguments: &[&str]) -> (bool, String) {
        self.history.push(arguments.join(" "));
        let output = self.node.build_command(arguments).output().unwrap();
        (
            output.status.success(),
            String::from_utf8([output.stdout, output.stderr].concat()).unwrap(),
        )
    }

    fn expect_success(&mut self, arguments: &[&str]) {
        let (is_success, output) = self.run_command(arguments);
        assert!(is_success, "a command failed: {output}");
    }

    fn choose_item<T>(&mut self, items: impl IntoIterator<Item = T>) -> Option<T> {
        items.into_iter().choose(&mut self.rng)
    }

    /// Chooses a file, or a directory that a step has created, for which `is_eligible` holds.
    fn choose_path(&mut self, is_eligible: impl Fn(&Model, &Path) -> bool) -> Option<PathBuf> {
        let paths = self.model.files.keys().flat_map(|path| path.ancestors().take(2));
        let paths = paths.filter(|path| convert_path(path).contains(char::is_numeric));
        let paths: BTreeSet<&Path> = paths.filter(|path| is_eligible(&self.model, path)).collect();
        let next_path = self.next_path.take().filter(|path| paths.contains(path.as_path()));
        next_path.or_else(|| paths.into_iter().choose(&mut self.rng).map(Path::to_owned))
    }

    /// Chooses an unused path for a file or, unless `is_file`, for a directory.
    fn choose_destination(&mut self, is_file: bool) -> PathBuf {
        self.serial += 1;
        let roots = SHARE_ROOTS.repeat(3).into_iter().chain(["trash"]);
        let directory =
            Path::new(self.choose_item(roots).unwrap()).join(format!("d{}", self.serial));
        if !is_file {
            return directory;
        }
        let existing = self.choose_path(|_, path| path.extension().is_none());
        let parent = existing.filter(|_| self.rng.random_bool(0.7)).unwrap_or(directory);
        parent.join(format!("{}.mp3", self.serial))
    }

    /// Returns new content, which sometimes is large enough for a stored tree.
    fn generate_content(&mut self) -> Vec<u8> {
        self.serial += 1;
        generate_content(self.serial + if self.rng.random_bool(0.2) { 270_000 } else { 1000 })
    }

    fn write_file(&mut self, path: &Path, content: &[u8], privacy: Privacy) {
        self.node.write_file(convert_path(path), content);
        let hash = blake3::hash(content).to_string();
        let file = self.model.files.entry(path.into()).or_default();
        (file.hash, file.has_location) = (hash, content.starts_with(TAGGED_MP3));
        self.changed_path = path.into();
        self.model.set_privacy(path, privacy);
    }

    fn create_file(&mut self) -> Option<()> {
        let (path, content) = (self.choose_destination(true), self.generate_content());
        match self.rng.random_bool(0.2) {
            true => self.write_file(&path, &[TAGGED_MP3, &content].concat(), Privacy::Unreviewed),
            false => self.write_file(&path, &content, Privacy::Public),
        }
        self.history.push(format!("create {:?} {path:?}", self.model.get_privacy(&path)));
        Some(())
    }

    fn edit_file(&mut self) -> Option<()> {
        let path = self.choose_path(|model, path| model.files.contains_key(path))?;
        self.history.push(format!("edit {path:?}"));
        self.append_content(&path)?;
        // Both changes come within one scan.
        if self.model.files[&path].is_withdrawn && self.rng.random() {
            self.rename_source(path)?;
        }
        Some(())
    }

    fn append_content(&mut self, path: &Path) -> Option<()> {
        let content = [self.node.read_file(convert_path(path)), self.generate_content()].concat();
        let privacy = match self.model.get_privacy(path) {
            Privacy::Public if self.model.files[path].has_location => Privacy::Unreviewed,
            privacy => privacy,
        };
        self.write_file(path, &content, privacy);
        let file = self.model.files.get_mut(path)?;
        file.is_edited = true;
        self.model.edited_hashes.insert(file.hash.clone());
        Some(())
    }

    /// Edits a file through a temporary one, and may change its name or its directory.
    fn resave_file(&mut self) -> Option<()> {
        let path = self.choose_path(|model, path| model.files.contains_key(path))?;
        self.history.push(format!("resave {path:?}"));
        let absolute_path = self.node.resolve_path(&path);
        fs::copy(&absolute_path, absolute_path.with_extension("tmp")).unwrap();
        fs::rename(absolute_path.with_extension("tmp"), &absolute_path).unwrap();
        self.append_content(&path)?;
        let file = self.model.files.get_mut(&path)?;
        (file.is_withdrawn, file.is_replaced) = (false, true);
        let destination = self.choose_destination(true);
        match self.rng.random_range(0..3) {
            0 => self.move_source(path.clone(), path.with_file_name(destination.file_name()?)),
            1 => self.move_source(path.clone(), destination.with_file_name(path.file_name()?)),
            _ => Some(()),
        }
    }

    fn copy_path(&mut self) -> Option<()> {
        let source = self.choose_path(|_, _| true)?;
        let destination = self.choose_destination(source.extension().is_some());
        self.history.push(format!("copy {source:?} {destination:?}"));
        for path in self.model.list_files(&source) {
            let copy =
                destination.iter().chain(path.strip_prefix(&source).unwrap()).collect::<PathBuf>();
            let content = self.node.read_file(convert_path(&path));
            self.write_file(&copy, &content, self.model.get_privacy(&path));
            self.model.files.get_mut(&copy)?.origin = self.model.files[&path].origin.clone();
        }
        if self.rng.random_bool(0.3) {
            self.remove_files(&source);
        }
        Some(())
    }

    fn rename_path(&mut self) -> Option<()> {
        self.choose_path(|_, _| true).and_then(|source| self.rename_source(source))
    }

    fn rename_source(&mut self, source: PathBuf) -> Option<()> {
        let destination = self.choose_destination(source.extension().is_some());
        self.move_source(source, destination)
    }

    fn move_source(&mut self, source: PathBuf, mut destination: PathBuf) -> Option<()> {
        let find_disk =
            |path: &Path| REMOVABLE_DISKS.iter().position(|disk| path.starts_with(disk));
        if find_disk(&source) != find_disk(&destination) {
            destination = source.with_file_name(destination.file_name()?);
        }
        if self.model.files.contains_key(&destination) {
            return Some(());
        }
        self.changed_path.clone_from(&destination);
        self.history.push(format!("rename {source:?} {destination:?}"));
        fs::create_dir_all(self.node.resolve_path(destination.parent()?)).unwrap();
        fs::rename(self.node.resolve_path(&source), self.node.resolve_path(&destination)).unwrap();

        let model = &mut self.model;
        let move_path = |path: &PathBuf| {
            Some(destination.iter().chain(path.strip_prefix(&source).ok()?).collect())
        };
        let moved_paths: Vec<PathBuf> =
            model.uncertain_paths.iter().filter_map(move_path).collect();
        model.uncertain_paths.extend(moved_paths);
        for old_path in model.list_files(&source) {
            let (mut file, path): (_, PathBuf) =
                (model.files.remove(&old_path)?, move_path(&old_path)?);
            file.download
                .take_if(|_| !model.is_in_share(&path) && path.parent() != old_path.parent());
            model.files.insert(path, file);
        }
        Some(())
    }

    fn remove_path(&mut self) -> Option<()> {
        self.choose_path(|_, _| true).map(|path| self.remove_files(&path))
    }

    fn remove_files(&mut self, path: &Path) {
        self.history.push(format!("remove {path:?}"));
        let absolute_path = self.node.resolve_path(path);
        fs::remove_file(&absolute_path).or_else(|_| fs::remove_dir_all(&absolute_path)).unwrap();
        self.model.files.retain(|file_path, _| !file_path.starts_with(path));
    }

    fn add_share(&mut self) -> Option<()> {
        let root = self.choose_item(SHARE_ROOTS)?;
        let excluded =
            self.choose_path(|_, path| path.starts_with(root)).filter(|_| self.rng.random());
        let options = excluded.iter().flat_map(|path| ["--exclude", convert_path(path)]);
        self.expect_success(&Vec::from_iter(["share", "add", root].into_iter().chain(options)));
        if self.model.shares.insert(root.into()) {
            for path in self.model.list_files(Path::new(root)) {
                if self.model.get_privacy(&path) == Privacy::Unreviewed
                    && !self.model.withheld_hashes.contains(&self.model.files[&path].hash)
                {
                    self.model.set_privacy(&path, Privacy::Unspecified);
                }
            }
        }
        excluded.inspect(|path| self.model.withdraw_path(path));
        Some(())
    }

    fn stop_share(&mut self) -> Option<()> {
        let root = self.choose_item(self.model.shares.clone())?;
        self.run_command(&["share", "remove", convert_path(&root)]);
        self.model.shares.remove(&root);
        Some(())
    }

    fn withdraw_path(&mut self) -> Option<()> {
        let path = self.choose_path(Model::is_in_share)?;
        self.run_command(&["share", "remove", convert_path(&path)]);
        self.model.withdraw_path(&path);
        Some(())
    }

    fn name_file(&mut self) -> Option<()> {
        let path = self.choose_path(|model, path| {
            model.files.contains_key(path) && model.is_in_share(path.parent().unwrap())
        })?;
        self.expect_success(&["share", "add", convert_path(&path)]);
        assert!(self.list_offered_paths().contains(&path), "a named file is withheld: {path:?}");
        self.model.withdrawn_paths.remove(&path);
        self.model.files.get_mut(&path)?.is_withdrawn = false;
        self.model.uncertain_paths.remove(&path);
        self.model.set_privacy(&path, Privacy::Unspecified);
        Some(())
    }

    fn download_file(&mut self) -> Option<()> {
        let content = self.generate_content();
        let name = format!("{}.mp3", self.serial);
        let hash = self.source.share_file(&name, &content);
        let directory = self.choose_item(SHARE_ROOTS.into_iter().chain([DOWNLOAD_DIRECTORY; 2]))?;
        let path = Path::new(directory).join(name);
        let arguments = ["get", &hash, "--output", directory];
        if self.rng.random_bool(0.3) {
            self.history.push("kill as the next download appears".into());
            let mut command = self.node.build_command(&arguments);
            let mut process = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
            let (absolute_path, started_at) = (self.node.resolve_path(&path), Instant::now());
            while !absolute_path.exists() && started_at.elapsed() < WAIT_TIMEOUT {
                std::thread::sleep(std::time::Duration::from_micros(50));
            }
            self.node.kill();
            process.wait().unwrap();
            self.start_node();
            self.node.wait_for_indexing();
            assert!(
                !self.list_offered_paths().contains(&path),
                "a kill published a download: {path:?}"
            );
        }
        self.expect_success(&arguments);
        assert!(self.node.read_file(convert_path(&path)) == content);
        self.model.files.insert(
            path.clone(),
            ModelFile {
                download: Some(hash.clone()),
                origin: Some(hash.clone()),
                hash,
                ..ModelFile::default()
            },
        );
        self.model.set_privacy(&path, Privacy::Downloaded);
        Some(())
    }

    fn choose_download(&mut self) -> Option<Value> {
        self.choose_item(self.node.query_json(&["download", "list"]))
    }

    fn clear_download(&mut self) -> Option<()> {
        let id = self.choose_download()?["id"].to_string();
        self.expect_success(&["download", "cancel", &id]);
        Some(())
    }

    fn delete_download(&mut self) -> Option<()> {
        let row = self.choose_download()?;
        let (id, hash) = (row["id"].to_string(), row["hash"].as_str()?.to_owned());
        let (_, mut output) = self.run_command(&["download", "delete", &id]);
        if output.contains("--force") && self.rng.random() {
            (_, output) = self.run_command(&["download", "delete", &id, "--force"]);
        }
        let offered_paths = self.list_offered_paths();
        self.check_deletion("Delete", &output, |path, file| {
            file.download.as_ref() == Some(&hash)
                || (file.hash == hash && offered_paths.contains(path))
        });
        self.model.erase_download(&hash);
        Some(())
    }

    fn wipe_node(&mut self) {
        if self.rng.random() {
            self.stop_node();
        }
        let (_, output) = self.run_command(&["wipe", "--yes", "--downloads"]);
        self.check_deletion("the wipe", &output, |_, file| file.download.is_some());
        assert!(!self.node.resolve_path("data/restrictions.vesna").exists());
    }

    /// Asserts that each file for which `is_target` holds is gone or is named in `output`, and that
    /// no file of the user's own is gone.
    fn check_deletion(
        &mut self,
        command: &str,
        output: &str,
        is_target: impl Fn(&Path, &ModelFile) -> bool,
    ) {
        for (path, file) in self.model.files.clone() {
            if self.node.resolve_path(&path).exists() {
                let is_reported = output.contains(convert_path(&path));
                assert!(
                    is_reported || !is_target(&path, &file),
                    "{command} left an unreported file: {path:?}: {output:?}"
                );
            } else {
                assert!(
                    self.model.files.remove(&path).unwrap().origin.is_some(),
                    "{command} deleted an own file: {path:?}"
                );
            }
        }
    }

    fn fill_disk(&mut self) -> Option<()> {
        self.history.push("fill the data disk".into());
        self.disks.set_data_disk_full(&self.node, true);
        let step: Step =
            if self.rng.random_bool(0.7) { Self::withdraw_path } else { Self::stop_share };
        step(self);
        self.model.check_safety(&self.list_offered_paths());
        // Only on a real disk does the node's reserve make room.
        let is_killed = self.disks.has_mounts() && self.rng.random();
        if is_killed {
            self.history.push("kill".into());
            self.node.kill();
        }
        self.disks.set_data_disk_full(&self.node, false);
        if is_killed {
            self.start_node();
        }
        Some(())
    }

    fn unmount_disk(&mut self) -> Option<()> {
        let disk = self.choose_item(REMOVABLE_DISKS)?;
        self.history.push(format!("unmount {disk}"));
        let [path, absent_path] = [disk, "unmounted"].map(|path| self.node.resolve_path(path));
        self.disks.move_disk(&path, &absent_path);
        if self.rng.random() {
            self.stop_node();
            self.start_node();
        }
        self.node.expect_success(&["share", "add", SCAN_TRIGGER]);
        self.node.expect_success(&["download", "list"]);
        let is_restarted = self.rng.random();
        if is_restarted {
            self.stop_node();
        }
        self.history.push(format!("mount {disk}"));
        self.disks.move_disk(&absent_path, &path);
        if is_restarted {
            self.start_node();
        }
        Some(())
    }

    fn start_node(&mut self) {
        self.history.push("start".into());
        self.node.run_with_faulty_disk();
    }

    fn stop_node(&mut self) {
        if self.rng.random() {
            self.history.push("kill".into());
            self.node.kill();
        } else {
            self.expect_success(&["stop"]);
            self.node.wait_for_exit();
        }
    }

    /// Makes two changes that one scan sees, mostly to the same file.
    fn make_two_changes(&mut self) -> Option<()> {
        self.stop_node();
        self.choose_item(FILE_STEPS)?(self);
        self.next_path = self.rng.random_bool(0.7).then(|| self.changed_path.clone());
        self.choose_item(FILE_STEPS)?(self);
        self.start_node();
        Some(())
    }

    fn restart_node(&mut self) -> Option<()> {
        self.stop_node();
        if self.rng.random_bool(0.3) {
            self.history.push("lose the index".into());
            self.model.offered_paths.clear();
            let _ = fs::remove_file(self.node.resolve_path("data/index.vesna"));
        } else {
            self.choose_item(FILE_STEPS)?(self);
        }
        self.start_node();
        Some(())
    }
}
