//! Random sequences of commands, file operations and faults, checked against a model.
//!
//! After each step, nothing is offered that the user did not offer, and all else is. Delete and
//! the final wipe leave no download that they do not report.
//!
//! | Variable | Default | Meaning |
//! | --- | --- | --- |
//! | `MODEL_SEEDS` | `0..4` | One sequence runs for each seed. |
//! | `MODEL_STEPS` | 60 | The length of a sequence |
//! | `MODEL_ROUNDS` | 12 | The length of a sequence of [`deposits`] |
//! | `MODEL_MOUNTS` | unset | If set, disks are real mounts. Run as root, under `unshare --mount`. |

mod deposits;
mod disks;
mod expectation;
mod steps;

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Mutex;
use std::{env, thread};

use self::deposits::DepositSequence;
use self::steps::Sequence;

const THREAD_COUNT: usize = 4;

fn read_seeds() -> Option<Range<u64>> {
    let seeds = env::var("MODEL_SEEDS").ok()?;
    let (start, end) = seeds.split_once("..").expect("MODEL_SEEDS must be START..END");
    Some(start.parse().unwrap()..end.parse().unwrap())
}

/// Calls `run` with what `create` returns for each seed. `get_history` describes a failed sequence.
fn run_sequences<T>(
    create: fn(u64) -> T,
    run: impl Fn(&mut T) + Sync,
    get_history: fn(&T) -> &[String],
) {
    let (seeds, failed_seeds) = (Mutex::new(read_seeds().unwrap_or(0..4)), Mutex::new(Vec::new()));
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

#[test]
fn library_and_downloads_agree_with_the_model() {
    let step_count = env::var("MODEL_STEPS").map_or(60, |count| count.parse().unwrap());
    let run = |sequence: &mut Sequence| sequence.run_steps(step_count);
    run_sequences(Sequence::new, run, |sequence| &sequence.history);
}

#[test]
fn deposits_agree_with_the_model() {
    let round_count = env::var("MODEL_ROUNDS").map_or(12, |count| count.parse().unwrap());
    let run = |sequence: &mut DepositSequence| sequence.run_rounds(round_count);
    run_sequences(DepositSequence::new, run, |sequence| &sequence.history);
}
