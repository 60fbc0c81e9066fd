//! A catalog's review depends on its entries and on the library, and not on the order of the commands.

use std::fs;

use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use super::list_outdated_paths;
use crate::harness::TestNode;

/// A change of one file in the library.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Share,
    Rename,
    Edit,
    Withdraw,
    /// Keeps the file's entry, if that is outdated. A later step always changes the file again.
    Keep,
}

use Step::{Edit, Keep, Rename, Share, Withdraw};

/// What happens to a file after it is first shared.
const HISTORIES: [&[Step]; 11] = [
    &[],
    &[Rename],
    &[Edit],
    &[Withdraw],
    &[Edit, Rename],
    &[Withdraw, Share],
    &[Rename, Keep, Rename],
    &[Rename, Keep, Edit],
    &[Withdraw, Keep, Share, Rename],
    &[Withdraw, Keep, Share, Edit],
    &[Withdraw, Keep, Share, Withdraw],
];

/// One file of one node.
#[derive(Clone)]
struct File {
    index: usize,
    /// The steps that are left, the next one last.
    steps: Vec<Step>,
    path: String,
    is_current: bool,
}

impl File {
    fn new(index: usize) -> Self {
        let steps = HISTORIES[index].iter().rev().chain(&[Share]).copied().collect();
        Self { index, steps, path: format!("{index:02}.mp3"), is_current: true }
    }

    fn compute_hash(&self) -> String {
        blake3::hash(self.index.to_string().as_bytes()).to_string()
    }

    fn run_step(&mut self, node: &TestNode) {
        let old_path = format!("radio/{}", self.path);
        match self.steps.pop().unwrap() {
            Share => {
                node.write_file(&old_path, self.index.to_string().as_bytes());
                node.expect_success(&["share", "add", "radio", "--include", &old_path, "--yes"]);
                self.is_current = true;
            }
            Rename => {
                self.path = format!("renamed {}", self.path);
                let new_path = node.resolve_path(format!("radio/{}", self.path));
                fs::rename(node.resolve_path(old_path), new_path).unwrap();
                node.expect_success(&["share", "add", "radio"]);
            }
            Edit => {
                node.share_file(&self.path, format!("edited {}", self.index).as_bytes());
                self.is_current = false;
            }
            Withdraw => {
                node.build_command(&["share", "remove", &old_path]).output().unwrap();
                self.is_current = false;
            }
            Keep => {
                let hash = self.compute_hash();
                if node.expect_success(&["catalog", "review"]).contains(&hash) {
                    node.expect_success(&["catalog", "review", "--keep", &hash]);
                }
            }
        }
    }

    /// Returns the line of the review that the present state of the file gives.
    fn predict_entry(&self) -> Option<String> {
        let listed_path = format!("{:02}.mp3", self.index);
        match self.is_current {
            true if self.path == listed_path => None,
            true => Some(format!("{listed_path} > {}", self.path)),
            false => Some(listed_path),
        }
    }
}

/// Returns the files, and the index of the file of each step in a random order.
fn plan_steps(node: &TestNode, rng: &mut StdRng) -> (Vec<File>, Vec<usize>) {
    node.share_file("other.mp3", b"other");
    let files = Vec::from_iter((0..HISTORIES.len()).map(File::new));
    let mut order =
        Vec::from_iter(files.iter().flat_map(|file| vec![file.index; file.steps.len()]));
    order.shuffle(rng);
    (files, order)
}

fn compare_orders(seed: u64) {
    let rng = &mut StdRng::seed_from_u64(seed);
    let [mut maintainer, successor] = std::array::from_fn(|_| TestNode::start());
    let link =
        maintainer.expect_success(&["catalog", "create", "Radio/Archive", "--planned-gb", "1"]);
    let (mut files, order) = plan_steps(&maintainer, rng);
    for index in order {
        let file = &mut files[index];
        let is_first_step = file.steps.len() > HISTORIES[index].len();
        let is_listed_first = is_first_step && rng.random();
        if is_listed_first {
            let size = index.to_string().len();
            let line =
                serde_json::json!({ "hash": file.compute_hash(), "name": file.path, "size": size });
            maintainer.write_file("files.jsonl", line.to_string().as_bytes());
            maintainer.expect_success(&["catalog", "add", "--files", "files.jsonl"]);
        }
        file.run_step(&maintainer);
        if is_first_step && !is_listed_first {
            maintainer.expect_success(&["catalog", "add", &file.compute_hash()]);
        }
    }
    let expected = Vec::from_iter(files.iter().filter_map(File::predict_entry));
    let cached_review = list_outdated_paths(&maintainer);
    maintainer.kill();
    maintainer.run(&[]);
    assert_eq!([cached_review, list_outdated_paths(&maintainer)], [&expected[..]; 2]);

    let code = maintainer.expect_success(&["friend", "invite", "successor"]);
    successor.expect_success(&["friend", "accept", "maintainer", code.trim()]);
    [&maintainer, &successor].into_iter().for_each(TestNode::wait_for_friends);
    let (mut files, order) = plan_steps(&successor, rng);
    let restore_index = rng.random_range(0..order.len());
    for (step_index, index) in order.into_iter().enumerate() {
        if step_index == restore_index {
            successor.expect_success(&["catalog", "restore", link.trim()]);
        }
        files[index].run_step(&successor);
    }
    assert_eq!(list_outdated_paths(&successor), expected);
}

#[test]
fn review_is_the_same_after_any_order_of_commands() {
    std::thread::scope(|scope| {
        (0..4).for_each(|seed| _ = scope.spawn(move || compare_orders(seed)))
    });
}
