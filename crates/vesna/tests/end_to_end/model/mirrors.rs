//! Sequences for a catalog's maintainer and a mirror, as a listener sees them.
//!
//! Each round changes the catalog, under one fault of each node. Afterwards the mirror has every
//! copy that no command purged, and offers exactly the listed ones under their signed names. The
//! listener is also the holder of new recordings, and deletes them once the mirror has the only copy.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::process::Command;
use std::thread;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use serde_json::json;

use super::{replace_by_backup, search_recordings, wait_for_agreement};
use crate::catalogs::{create_catalog, start_mirror, wait_for_mirror};
use crate::harness::{TestNode, generate_content, start_line, wait_until};
use crate::mirror::get_mirror_status;
use crate::mirror_faults::find_largest_file;

const INITIAL_FILE_COUNT: usize = 6;

/// A mirror hides or renames 5% of its bytes. A file of this size makes that more than
/// [`MAX_REMOVAL_COUNT`] recordings.
const LARGE_FILE_SIZE: usize = 8_000_000;
const MAX_REMOVAL_COUNT: usize = 8;

/// The first is the mirror's quota. With the second, it offers the catalog but selects few shards.
const PLANNED_GB: [&str; 2] = ["0.1", "0.9"];

const READ_ONLY_DURATION: Duration = Duration::from_secs(4);

struct Recording {
    content: Vec<u8>,
    name: String,
    is_listed: bool,
    is_purged: bool,
    /// Whether the mirror has a copy that a check has confirmed.
    has_copy: bool,
}

pub(super) struct MirrorSequence {
    pub(super) history: Vec<String>,
    seed: usize,
    rng: StdRng,
    recordings: Vec<Recording>,
    link: String,
    has_grown: bool,
    removal_count: usize,
    maintainer: TestNode,
    _relay: TestNode,
    mirror: TestNode,
    listener: TestNode,
    maintainer_options: &'static [&'static str],
    mirror_options: &'static [&'static str],
}

/// A step, which returns `None` if it has nothing to act on.
type Step = fn(&mut MirrorSequence) -> Option<()>;

const CATALOG_STEPS: [Step; 6] = [
    MirrorSequence::add_file,
    MirrorSequence::withdraw_file,
    MirrorSequence::withdraw_file,
    MirrorSequence::undo_withdrawal,
    MirrorSequence::rename_file,
    MirrorSequence::change_planned_size,
];

const MAINTAINER_FAULTS: [fn(&mut MirrorSequence); 8] = [
    MirrorSequence::step_maintainer_clock,
    MirrorSequence::step_maintainer_clock,
    MirrorSequence::restore_maintainer_backup,
    MirrorSequence::step_maintainer_clock,
    MirrorSequence::restore_maintainer_image,
    MirrorSequence::restore_maintainer_image,
    MirrorSequence::withdraw_on_a_full_disk,
    MirrorSequence::lose_shards,
];

/// Each calls [`MirrorSequence::change_catalog`].
const MIRROR_FAULTS: [fn(&mut MirrorSequence); 10] = [
    MirrorSequence::purge_on_a_full_disk,
    MirrorSequence::lose_state,
    MirrorSequence::step_mirror_clock,
    MirrorSequence::restore_mirror_backup,
    MirrorSequence::truncate_copy,
    MirrorSequence::lose_key_or_purges,
    MirrorSequence::restart_without_the_disk,
    MirrorSequence::purge_unlisted_copies,
    MirrorSequence::follow_on_a_read_only_disk,
    MirrorSequence::lose_both_states,
];

impl Recording {
    fn get_hash(&self) -> String {
        blake3::hash(&self.content).to_string()
    }

    fn format_line(&self) -> String {
        let size = self.content.len();
        format!("{}\n", json!({ "hash": self.get_hash(), "name": self.name, "size": size }))
    }

    fn is_offered(&self) -> bool {
        self.is_listed && !self.is_purged
    }
}

impl MirrorSequence {
    pub(super) fn new(seed: u64) -> Self {
        let [maintainer, _relay, mirror, listener] = start_line();
        Self {
            history: Vec::new(),
            seed: seed as usize,
            rng: StdRng::seed_from_u64(seed),
            recordings: Vec::new(),
            link: String::new(),
            has_grown: false,
            removal_count: 0,
            maintainer,
            _relay,
            mirror,
            listener,
            maintainer_options: &[],
            mirror_options: &[],
        }
    }

    pub(super) fn run_rounds(&mut self, round_count: usize) {
        self.start_catalog();
        self.check_round();
        for round in 0..round_count {
            // A round takes many seconds, so the first seeds cover every fault in order.
            for faults in [&MAINTAINER_FAULTS[..], &MIRROR_FAULTS] {
                let ordered_fault = faults.get(self.seed * round_count + round);
                ordered_fault.or(faults.choose(&mut self.rng)).unwrap()(self);
            }
            assert_eq!(get_mirror_status(&self.mirror)["catalog"]["link"], self.link);
            self.share_uncopied_files();
            self.mirror.wait_for_friends();
            // This is faster than the next poll.
            self.mirror.expect_success(&["mirror", "follow", &self.link]);
            self.check_round();
        }
        self.maintainer.kill();
        for recording in self.recordings.iter().filter(|recording| recording.is_offered()) {
            let hash = recording.get_hash();
            self.listener.expect_success(&["get", &hash, "--output", &hash]);
            assert!(self.listener.read_file(&hash) == recording.content, "{}", recording.name);
        }
    }

    fn start_catalog(&mut self) {
        // `known_issue_wrong_clock_finds_nothing_through_a_leaf_entry` has the other case.
        self.mirror.expect_success(&["entry", "remove", "next"]);
        let hash = self.listener.share_file("large.mp3", &generate_content(LARGE_FILE_SIZE));
        let mut lines = String::new();
        for _ in 0..INITIAL_FILE_COUNT {
            let index = self.create_recording();
            lines += &self.recordings[index].format_line();
        }
        lines += &json!({ "hash": hash, "name": "large.mp3", "size": LARGE_FILE_SIZE }).to_string();
        self.share_uncopied_files();
        self.maintainer.write_file("initial.jsonl", lines.as_bytes());
        self.link = create_catalog(&self.maintainer);
        self.maintainer.expect_success(&["catalog", "add", "--files", "initial.jsonl"]);
        start_mirror(&self.mirror, &self.link);
    }

    fn share_uncopied_files(&self) {
        for recording in self.recordings.iter().filter(|recording| !recording.has_copy) {
            let path = format!("radio/new/{}.mp3", recording.get_hash());
            self.listener.write_file(&path, &recording.content);
        }
        self.listener.expect_success(&["share", "add", "radio"]);
    }

    fn check_round(&mut self) {
        self.recordings.iter_mut().for_each(|found| found.has_copy |= found.is_offered());
        wait_for_agreement(|| self.find_status_difference());
        let _ = fs::remove_dir_all(self.listener.resolve_path("radio/new"));
        self.listener.expect_success(&["share", "add", "radio"]);
        let offered = self.recordings.iter().filter(|recording| recording.is_offered());
        let expected =
            BTreeMap::from_iter(offered.map(|found| (found.get_hash(), found.name.clone())));
        wait_for_agreement(|| {
            let served = search_recordings(&self.listener);
            (served.as_ref() != Some(&expected))
                .then(|| format!("served: {served:?}, expected: {expected:?}"))
        });
        self.history.push("checked".into());
    }

    fn find_status_difference(&self) -> Option<String> {
        let count_recordings =
            |predicate: fn(&&Recording) -> bool| self.recordings.iter().filter(predicate).count();
        let hidden_count = count_recordings(|found| found.has_copy && !found.is_listed);
        let expected = json!({
            "/catalog/file_count": 1 + count_recordings(|found| found.is_listed),
            "/copy_count": 1 + count_recordings(|found| found.has_copy),
            "/unlisted_count": hidden_count,
            "/hidden_count": hidden_count,
            "/missing_count": 0,
            "/is_idle": true,
        });
        let status = get_mirror_status(&self.mirror);
        let mut fields = expected.as_object().unwrap().iter();
        (fields.any(|(pointer, value)| status.pointer(pointer) != Some(value)))
            .then(|| format!("status: {status}, expected: {expected}"))
    }

    fn change_catalog(&mut self) {
        for _ in 0..self.rng.random_range(2..=4) {
            CATALOG_STEPS.choose(&mut self.rng).unwrap()(self);
        }
        // A nightly script repeats its additions, which must undo no withdrawal and no rename.
        let update = self.maintainer.query_json(&["catalog", "add", "--files", "initial.jsonl"]);
        assert_eq!(update[0]["added_count"], 0);
        self.restart_maintainer("kill", |_| ());
        assert_eq!(self.maintainer.query_json(&["catalog", "list"])[0]["hash"], update[0]["hash"]);
    }

    /// Kills the maintainer, calls `change`, and starts it again.
    fn restart_maintainer(&mut self, description: &str, change: impl FnOnce(&mut TestNode)) {
        self.history.push(format!("maintainer: {description}"));
        restart_node(&mut self.maintainer, self.maintainer_options, change);
    }

    fn restart_mirror(&mut self, description: &str, change: impl FnOnce(&mut TestNode)) {
        self.history.push(format!("mirror: {description}"));
        restart_node(&mut self.mirror, self.mirror_options, change);
        wait_for_mirror(&self.mirror, "is_loading", false);
    }

    /// Gives one of the two nodes a wrong clock. Two would outvote the relay between them.
    fn step_clock(&mut self, is_mirror_wrong: bool) {
        let offset_days = *[-400, -2, 40, 400].choose(&mut self.rng).unwrap();
        let [maintainer_days, mirror_days] =
            if is_mirror_wrong { [0, offset_days] } else { [offset_days, 0] };
        let format_offset = |days| format!("clock {days:+} days");
        self.restart_maintainer(&format_offset(maintainer_days), |node| {
            node.set_clock_offset(maintainer_days)
        });
        self.restart_mirror(&format_offset(mirror_days), |node| node.set_clock_offset(mirror_days));
    }

    fn step_maintainer_clock(&mut self) {
        self.step_clock(false);
    }

    /// A withdrawal that is confirmed must survive the kill.
    fn withdraw_on_a_full_disk(&mut self) {
        let Some(index) = self.choose_removable_recording() else { return };
        let command = ["catalog", "remove", &self.recordings[index].get_hash()];
        self.history.push(format!("full disk: withdraw {}", self.recordings[index].name));
        self.recordings[index].is_listed =
            !run_on_a_full_disk(&mut self.maintainer, self.maintainer_options, &command);
    }

    fn lose_shards(&mut self) {
        self.restart_maintainer("lose the shards", |node| {
            fs::remove_dir_all(node.resolve_path("data/catalogs")).unwrap();
        });
        self.restore_catalog();
    }

    fn restore_maintainer_backup(&mut self) {
        self.history.push("maintainer: restore a backup".into());
        // The image has no passphrase.
        let _ = fs::remove_dir_all(self.maintainer.resolve_path("image"));
        replace_by_backup(&mut self.maintainer, &mut self.maintainer_options);
        self.maintainer.wait_for_friends();
        self.restore_catalog();
    }

    /// Takes an image of the data directory, or returns to the one that an earlier round took.
    fn restore_maintainer_image(&mut self) {
        let [path, image_path] = ["data", "image"].map(|name| self.maintainer.resolve_path(name));
        if !image_path.exists() {
            return self.restart_maintainer("take an image", |_| {
                let status = Command::new("cp").arg("-a").args([path, image_path]).status();
                assert!(status.unwrap().success());
            });
        }
        self.restart_maintainer("restore the image", |_| {
            fs::remove_dir_all(&path).unwrap();
            fs::rename(image_path, path).unwrap();
        });
        self.restore_catalog();
    }

    fn restore_catalog(&self) {
        self.maintainer.expect_success(&["catalog", "restore", &self.link]);
    }

    fn step_mirror_clock(&mut self) {
        self.step_clock(true);
        self.change_catalog();
    }

    /// A purge that is confirmed must survive the kill. One that fails is repeated.
    fn purge_on_a_full_disk(&mut self) {
        let Some(index) = self.choose_recording(Recording::is_offered) else { return };
        let command = ["mirror", "purge", &self.recordings[index].get_hash()];
        self.history.push(format!("full disk: purge {}", self.recordings[index].name));
        if !run_on_a_full_disk(&mut self.mirror, self.mirror_options, &command) {
            // The copy may be deleted, and the hash is unknown until the catalog has been read.
            wait_until(|| {
                let status = get_mirror_status(&self.mirror);
                status["is_idle"] == true || status["missing_count"] != 0
            });
            self.mirror.expect_success(&command);
        }
        (self.recordings[index].is_purged, self.recordings[index].has_copy) = (true, false);
        self.change_catalog();
    }

    fn purge_unlisted_copies(&mut self) {
        self.history.push("purge the unlisted copies".into());
        let command = ["mirror", "purge", "--unlisted"];
        // It is refused while a review is due.
        wait_until(|| self.mirror.build_command(&command).output().unwrap().status.success());
        self.recordings.iter_mut().for_each(|found| found.has_copy &= found.is_listed);
        self.restart_mirror("kill", |_| ());
        self.change_catalog();
    }

    fn lose_state(&mut self) {
        // Only the state then says which shards the mirror has, and the edition changes them.
        if !self.has_grown {
            self.change_planned_size();
        }
        self.mirror.kill();
        self.change_catalog();
        self.lose_document("mirror-state");
    }

    fn lose_both_states(&mut self) {
        self.mirror.kill();
        self.change_catalog();
        // Otherwise the new secret weights decide which copies are listed.
        if self.has_grown {
            self.change_planned_size();
        }
        self.mirror.write_file("data/mirror-state-copy.vesna", b"damaged");
        self.lose_document("mirror-state");
    }

    /// Writes fail from a random time while an edition is applied, and work again without a restart.
    fn follow_on_a_read_only_disk(&mut self) {
        self.mirror.kill();
        self.change_catalog();
        self.mirror.run_with_faulty_disk_and_options(self.mirror_options);
        self.mirror.wait_for_friends();
        self.mirror.expect_success(&["mirror", "follow", &self.link]);
        let delay = Duration::from_millis(self.rng.random_range(0..2500));
        self.history.push(format!("mirror: read-only disk after {delay:?}"));
        thread::sleep(delay);
        self.mirror.set_writes_failing(true);
        thread::sleep(READ_ONLY_DURATION);
        self.mirror.set_writes_failing(false);
    }

    fn lose_key_or_purges(&mut self) {
        let name = ["mirror-key", "mirror-key", "mirror-purges"].choose(&mut self.rng).unwrap();
        self.lose_document(name);
        self.change_catalog();
    }

    fn lose_document(&mut self, name: &str) {
        let (path, is_deleted) = (format!("data/{name}.vesna"), self.rng.random());
        self.restart_mirror(&format!("lose {name}, is_deleted: {is_deleted}"), |node| {
            node.write_file(&path, b"damaged");
            if is_deleted {
                fs::remove_file(node.resolve_path(&path)).unwrap();
            }
        });
    }

    fn restore_mirror_backup(&mut self) {
        self.change_catalog();
        if self.has_grown {
            self.change_planned_size();
        }
        self.history.push("mirror: restore a backup".into());
        self.recordings.iter_mut().for_each(|recording| recording.has_copy = false);
        self.share_uncopied_files();
        replace_by_backup(&mut self.mirror, &mut self.mirror_options);
    }

    fn truncate_copy(&mut self) {
        self.restart_mirror("truncate the large file", |node| {
            let path = find_largest_file(node.resolve_path("data/mirror"));
            let file = File::options().write(true).open(path).unwrap();
            file.set_len(LARGE_FILE_SIZE as u64 / 2).unwrap();
        });
        self.change_catalog();
        wait_until(|| {
            let entries = fs::read_dir(self.mirror.resolve_path("data/mirror")).unwrap().flatten();
            let mut sizes = entries.filter_map(|entry| Some(entry.metadata().ok()?.len()));
            sizes.any(|size| size > LARGE_FILE_SIZE as u64)
        });
    }

    /// The mirror writes to the empty mount point, until the disk covers that.
    fn restart_without_the_disk(&mut self) {
        self.change_catalog();
        let [path, absent_path] =
            ["data/mirror", "absent"].map(|name| self.mirror.resolve_path(name));
        self.restart_mirror("unmount", |_| {
            fs::rename(&path, &absent_path).unwrap();
            fs::create_dir(&path).unwrap();
        });
        wait_until(|| fs::read_dir(&path).unwrap().count() > 0);
        wait_until(|| {
            let _ = fs::remove_dir_all(&path);
            fs::rename(&absent_path, &path).is_ok()
        });
    }

    fn choose_recording(&mut self, predicate: fn(&Recording) -> bool) -> Option<usize> {
        let indexes = 0..self.recordings.len();
        indexes.filter(|&index| predicate(&self.recordings[index])).choose(&mut self.rng)
    }

    fn choose_removable_recording(&mut self) -> Option<usize> {
        self.removal_count += 1;
        (self.removal_count <= MAX_REMOVAL_COUNT)
            .then(|| self.choose_recording(|recording| recording.is_listed))?
    }

    fn create_recording(&mut self) -> usize {
        let index = self.recordings.len();
        self.recordings.push(Recording {
            content: format!("recording {index:04}").into_bytes(),
            name: format!("Эфир {index}.mp3"),
            is_listed: true,
            is_purged: false,
            has_copy: false,
        });
        index
    }

    fn list_recording(&mut self, index: usize) {
        let mut command = vec!["catalog", "add", "--withdrawn", "--files", "file.jsonl"];
        command.extend(self.rng.random_bool(0.3).then_some("--priority"));
        let recording = &mut self.recordings[index];
        self.history.push(format!("list {} {:?}", recording.name, &command[5..]));
        self.maintainer.write_file("file.jsonl", recording.format_line().as_bytes());
        assert_eq!(self.maintainer.query_json(&command)[0]["added_count"], 1);
        recording.is_listed = true;
    }

    fn withdraw_recording(&mut self) -> Option<usize> {
        let index = self.choose_removable_recording()?;
        self.history.push(format!("withdraw {}", self.recordings[index].name));
        self.maintainer.expect_success(&["catalog", "remove", &self.recordings[index].get_hash()]);
        self.recordings[index].is_listed = false;
        Some(index)
    }

    fn add_file(&mut self) -> Option<()> {
        // Otherwise the mirror's secret weights decide whether it copies the file.
        let index = (!self.has_grown).then(|| self.create_recording())?;
        self.list_recording(index);
        Some(())
    }

    fn withdraw_file(&mut self) -> Option<()> {
        self.withdraw_recording().map(drop)
    }

    fn undo_withdrawal(&mut self) -> Option<()> {
        let index = self.choose_recording(|found| !found.is_listed && found.has_copy)?;
        self.list_recording(index);
        Some(())
    }

    /// Gives a recording the name of any one, which may be listed too.
    fn rename_file(&mut self) -> Option<()> {
        let index = self.withdraw_recording()?;
        self.recordings[index].name = self.recordings.choose(&mut self.rng)?.name.clone();
        self.list_recording(index);
        Some(())
    }

    fn change_planned_size(&mut self) -> Option<()> {
        let is_copied = |recording: &Recording| recording.has_copy || !recording.is_offered();
        self.has_grown = self.recordings.iter().all(is_copied).then_some(!self.has_grown)?;
        let planned_gb = PLANNED_GB[usize::from(self.has_grown)];
        self.history.push(format!("plan {planned_gb} GB"));
        self.maintainer.expect_success(&["catalog", "create", "Архив", "--planned-gb", planned_gb]);
        Some(())
    }
}

fn restart_node(node: &mut TestNode, options: &[&str], change: impl FnOnce(&mut TestNode)) {
    node.kill();
    change(node);
    node.run(options);
    node.wait_for_friends();
}

/// Runs `command` while every write of `node` fails, restarts it, and returns whether it succeeded.
fn run_on_a_full_disk(node: &mut TestNode, options: &[&str], command: &[&str]) -> bool {
    node.kill();
    node.run_with_faulty_disk_and_options(options);
    node.wait_for_friends();
    wait_for_mirror(node, "is_loading", false);
    node.set_writes_failing(true);
    let is_confirmed = node.build_command(command).output().unwrap().status.success();
    restart_node(node, options, |_| ());
    is_confirmed
}
