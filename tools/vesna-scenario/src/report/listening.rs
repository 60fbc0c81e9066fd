//! How soon a recording is heard, and how long its playback then waits for data.

use serde::Serialize;

use super::run::Run;
use super::{Distribution, Ratio};

/// A player starts, and goes on after a stall, when it has this much audio.
const BUFFER_S: f64 = 2.0;

/// The measured fetches that can reach an online copy, in scenarios with `listen_kbit`.
#[derive(Clone, Debug, Serialize)]
pub struct ListeningReport {
    /// From `issued` to the start of the playback, or else to the end of the run.
    pub first_audio_s: Distribution,
    /// The fetches whose playback started.
    pub started: Ratio,
    /// Those of them that stalled at least once.
    pub stalled: Ratio,
    /// The time in stalls as a share of the time from the first audio to the end of the recording
    /// or the run, summed over all playbacks.
    pub stalled_share: f64,
}

#[derive(Debug, PartialEq)]
struct Playback {
    started_s: f64,
    played_s: f64,
    stalled_s: f64,
}

impl ListeningReport {
    /// Returns `None` if no run has playbacks.
    pub(super) fn build(runs: &[Run<'_>]) -> Option<Self> {
        let (mut delays_s, mut playbacks) = (Vec::new(), Vec::new());
        for run in runs {
            let Some(listen_kbit) = run.scenario.header.listen_kbit else { continue };
            let to_seconds = |bytes: u64| bytes as f64 / (125.0 * listen_kbit);
            let end_s = run.scenario.header.duration_s;
            for (fetch, operation) in run.get_reachable_fetches() {
                if !run.is_measured(fetch) {
                    continue;
                }
                let arrivals =
                    operation.streamed.iter().map(|&(t_s, bytes)| (t_s, to_seconds(bytes)));
                let playback =
                    simulate_player(arrivals, to_seconds(run.files[&fetch.file].size), end_s);
                delays_s.push(
                    playback.as_ref().map_or(end_s, |own| own.started_s) - operation.issued_s,
                );
                playbacks.extend(playback);
            }
        }
        let stalled_s: f64 = playbacks.iter().map(|playback| playback.stalled_s).sum();
        let played_s: f64 = playbacks.iter().map(|playback| playback.played_s).sum();
        (!delays_s.is_empty()).then(|| Self {
            started: Ratio::new(playbacks.len(), delays_s.len()),
            first_audio_s: delays_s.into_iter().collect(),
            stalled: playbacks.iter().map(|playback| playback.stalled_s > 0.0).collect(),
            stalled_share: stalled_s / (stalled_s + played_s).max(f64::MIN_POSITIVE),
        })
    }
}

/// Plays a recording of `length_s` until `end_s`. Each of `arrivals` is a time and the seconds of
/// audio that are readable from then on. Returns `None` if the playback never starts.
fn simulate_player(
    arrivals: impl Iterator<Item = (f64, f64)>,
    length_s: f64,
    end_s: f64,
) -> Option<Playback> {
    let mut arrivals = arrivals.filter(|&(t_s, _)| t_s <= end_s);
    let (started_s, mut readable_s) =
        arrivals.find(|&(_, readable_s)| readable_s >= BUFFER_S.min(length_s))?;
    let (mut played_s, mut stalled_s, mut last_s, mut is_stalled) = (0.0, 0.0, started_s, false);
    for (t_s, next_readable_s) in arrivals.chain([(end_s, 0.0)]) {
        let elapsed_s = (t_s - last_s).max(0.0);
        let step_s = if is_stalled { 0.0 } else { elapsed_s.min(readable_s - played_s) };
        played_s += step_s;
        if step_s < elapsed_s && (is_stalled || readable_s < length_s) {
            stalled_s += elapsed_s - step_s;
            is_stalled = true;
        }
        (last_s, readable_s) = (t_s, readable_s.max(next_readable_s));
        is_stalled &= readable_s < length_s.min(played_s + BUFFER_S);
    }
    Some(Playback { started_s, played_s, stalled_s })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn player_waits_for_its_buffer_at_the_start_and_after_a_stall() {
        let arrivals = [(3.0, 1.0), (4.0, 2.0), (7.0, 3.0), (9.0, 10.0)];
        let expected = Playback { started_s: 4.0, played_s: 10.0, stalled_s: 3.0 };
        assert_eq!(simulate_player(arrivals.into_iter(), 10.0, 100.0), Some(expected));
    }

    #[test]
    fn stream_that_stops_is_stalled_until_the_end_of_the_run() {
        let expected = Playback { started_s: 4.0, played_s: 5.0, stalled_s: 11.0 };
        assert_eq!(simulate_player([(4.0, 5.0)].into_iter(), 60.0, 20.0), Some(expected));
        assert_eq!(simulate_player([(4.0, 1.0), (21.0, 5.0)].into_iter(), 60.0, 20.0), None);
    }
}
