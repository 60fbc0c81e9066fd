//! Random sequences of commands, file operations and faults, checked against a model.
//!
//! [`steps`] checks the rule of sharing: nothing is ever offered that the user did not accept, and
//! after each step all else is, or is listed with a reason.
//!
//! | Variable | Default | Meaning |
//! | --- | --- | --- |
//! | `MODEL_SEEDS` | `0..4`, or `0..5` for mirrors | One sequence runs for each seed. |
//! | `MODEL_STEPS` | 60 | The length of a sequence |
//! | `MODEL_ROUNDS` | 12 | The length of a sequence of [`deposits`] |
//! | `MODEL_MIRROR_ROUNDS` | 2 | The length of a sequence of [`mirrors`] |
//! | `MODEL_MOUNTS` | unset | If set, disks are real mounts. Run as root, under `unshare --mount`. |

mod deposits;
mod disks;
mod expectation;
mod mirrors;
mod steps;

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use self::deposits::DepositSequence;
use self::mirrors::MirrorSequence;
use self::steps::Sequence;
use crate::catalogs::get_text;
use crate::harness::{TestNode, WAIT_TIMEOUT};

const THREAD_COUNT: usize = 5;
const PASSPHRASE: [&str; 2] = ["--passphrase-file", "passphrase.txt"];

fn read_seeds() -> Option<Range<u64>> {
    let seeds = env::var("MODEL_SEEDS").ok()?;
    let (start, end) = seeds.split_once("..").expect("MODEL_SEEDS must be START..END");
    Some(start.parse().unwrap()..end.parse().unwrap())
}

fn read_round_count() -> usize {
    env::var("MODEL_ROUNDS").map_or(12, |count| count.parse().unwrap())
}

/// Calls `run` with what `create` returns for each seed. `get_history` describes a failed sequence.
pub(crate) fn run_sequences<T>(
    default_seeds: Range<u64>,
    create: fn(u64) -> T,
    run: impl Fn(&mut T) + Sync,
    get_history: fn(&T) -> &[String],
) {
    let (seeds, failed_seeds) =
        (Mutex::new(read_seeds().unwrap_or(default_seeds)), Mutex::new(Vec::new()));
    let run_seeds = || {
        for seed in std::iter::from_fn(|| seeds.lock().unwrap().next()) {
            let mut sequence = create(seed);
            if let Err(cause) = catch_unwind(AssertUnwindSafe(|| run(&mut sequence))) {
                let cause = cause.downcast_ref::<String>().map_or("", String::as_str);
                eprintln!("seed {seed}: {cause}\n  after: {}", get_history(&sequence).join("; "));
                failed_seeds.lock().unwrap().push(seed);
            }
        }
    };
    thread::scope(|scope| (0..THREAD_COUNT).for_each(|_| _ = scope.spawn(run_seeds)));
    assert_eq!(failed_seeds.into_inner().unwrap(), [0_u64; 0]);
}

/// Calls `find_difference` until it returns `None`.
pub(crate) fn wait_for_agreement(find_difference: impl Fn() -> Option<String>) {
    let deadline = Instant::now() + WAIT_TIMEOUT;
    while let Some(difference) = find_difference() {
        assert!(Instant::now() < deadline, "{difference}");
        thread::sleep(Duration::from_millis(100));
    }
}

/// Returns the name of each hash that `node` finds, or `None` if the search is incomplete.
fn search_recordings(node: &TestNode) -> Option<BTreeMap<String, String>> {
    let results = node.query_json(&["search", "эфир"]);
    let names = results.iter().map(|result| (get_text(result, "hash"), get_text(result, "name")));
    results.iter().all(|result| result["is_complete"] == true).then(|| names.collect())
}

/// Restores `node` from a new backup, and updates the `options` with which it starts.
pub(crate) fn replace_by_backup(node: &mut TestNode, options: &mut &[&str]) {
    node.write_file("passphrase.txt", b"five words for a test");
    let export = ["backup", "export", "backup", "--backup-passphrase-file", "passphrase.txt"];
    node.expect_success(&[&export, *options].concat());
    *options = &PASSPHRASE;
    node.kill();
    fs::remove_dir_all(node.resolve_path("data")).unwrap();
    node.expect_success(&[&["backup", "import", "backup"], *options].concat());
    fs::remove_file(node.resolve_path("backup")).unwrap();
    node.run(options);
    for friend in node.query_json(&["friend", "list"]) {
        node.expect_success(&["friend", "restore", "--direct", &get_text(&friend, "name")]);
    }
}

#[test]
fn library_agrees_with_the_model() {
    let step_count = env::var("MODEL_STEPS").map_or(60, |count| count.parse().unwrap());
    let run = |sequence: &mut Sequence| sequence.run_steps(step_count);
    run_sequences(0..4, Sequence::new, run, |sequence| &sequence.history);
}

#[test]
fn library_with_publications_agrees_with_the_model() {
    let step_count = env::var("MODEL_STEPS").map_or(60, |count| count.parse().unwrap());
    let run = |sequence: &mut Sequence| sequence.run_steps(step_count);
    run_sequences(0..4, Sequence::with_publications, run, |sequence| &sequence.history);
}

#[test]
fn deposits_agree_with_the_model() {
    let run = |sequence: &mut DepositSequence| sequence.run_rounds(read_round_count());
    run_sequences(0..4, DepositSequence::new, run, |sequence| &sequence.history);
}

#[cfg(target_os = "linux")]
#[test]
fn deposits_agree_with_the_model_under_shifted_clocks() {
    let run = |sequence: &mut DepositSequence| sequence.run_rounds_with_clocks(read_round_count());
    run_sequences(0..4, DepositSequence::new, run, |sequence| &sequence.history);
}

#[test]
fn mirrors_and_catalogs_agree_with_the_model() {
    let round_count = env::var("MODEL_MIRROR_ROUNDS").map_or(2, |count| count.parse().unwrap());
    let run = |sequence: &mut MirrorSequence| sequence.run_rounds(round_count);
    run_sequences(0..5, MirrorSequence::new, run, |sequence| &sequence.history);
}
