//! The experiment in which observers ping a friend while a backlog is deposited.
//!
//! An observer is granted the time of the release, which it could find by searching. It flags the
//! friend if its pings differ between the windows before that time and those after it.

use super::ScriptedRelay;
use super::flags::{Flags, WINDOW_PAIR_COUNT, is_significant};
use super::testbed::{START_TIME, Testbed};
use super::trial::{PING_INTERVAL, PING_RESPONSES, Trial};

const PINGS_PER_WINDOW: u32 = 180;
const WINDOW_COUNT: usize = 3 * WINDOW_PAIR_COUNT;

/// The time in which a whole uplink would send the backlog. The deposit takes about 11 windows.
const BACKLOG_S: f64 = 10.0;

pub(super) fn run(testbed: &mut Testbed, has_padding: bool) -> Flags {
    let (observers, mut trials) = Trial::draw_all(testbed);
    for trial in &trials {
        let size = testbed.get_line(trial.publisher).up_kbit * 125.0 * BACKLOG_S;
        testbed.add_file(None, trial.publisher, size as u64);
    }
    let mut network = testbed.create_network(&observers);
    network.run_until(START_TIME);
    for trial in &trials {
        network.node_mut(trial.observer).set_interceptor(ScriptedRelay::default());
        testbed.start_deposit(&mut network, trial.publisher);
        if !has_padding {
            network.node_mut(trial.publisher).disable_deposit_padding();
        }
    }
    // For each trial, the means of the windows that ended before the release, and of the others.
    let mut windows = vec![[Vec::new(), Vec::new()]; trials.len()];
    for _ in 0..WINDOW_COUNT {
        for _ in 0..PINGS_PER_WINDOW {
            trials.iter_mut().for_each(|trial| trial.send_ping(testbed, &mut network));
            network.run_for(PING_INTERVAL);
        }
        for (trial, windows) in trials.iter_mut().zip(&mut windows) {
            let is_released = network.node(trial.publisher).is_deposit_complete();
            windows[usize::from(is_released)].push(trial.take_ping_means(&mut network));
        }
    }

    let mut flags = Flags::default();
    for (trial, [before, after]) in trials.iter().zip(&windows) {
        let after = after.get(1..).and_then(<[_]>::first_chunk::<WINDOW_PAIR_COUNT>);
        let Some((before, after)) = before.last_chunk::<WINDOW_PAIR_COUNT>().zip(after) else {
            continue;
        };
        for (index, response) in PING_RESPONSES.into_iter().enumerate() {
            let differences = std::array::from_fn(|pair| before[pair][index] - after[pair][index]);
            flags.record_trial(testbed, trial, response, is_significant(&differences));
        }
    }
    flags
}
