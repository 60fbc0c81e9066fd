//! Counts the friends that a test of their lines flags as publishers.

use std::collections::BTreeMap;
use std::fmt;

use vesna_scenario::LineClass;

use super::testbed::Testbed;
use super::trial::Trial;

/// The pairs of windows, one with the stimulus and one without, that a test compares.
pub(super) const WINDOW_PAIR_COUNT: usize = 8;

/// The paired t statistic above which a friend is flagged: 1% false positives for 8 pairs.
const MIN_T_STATISTIC: f64 = 3.0;

/// How many of some friends were flagged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FlagCount {
    /// The flagged friends.
    pub flagged: u32,
    /// All of them.
    pub total: u32,
}

/// For each response and class of line, the counts for publishers and for controls. It displays as a
/// Markdown table.
#[derive(Clone, Debug, Default)]
pub struct Flags(pub BTreeMap<(&'static str, &'static str), [FlagCount; 2]>);

impl Flags {
    pub(super) fn record_trial(
        &mut self,
        testbed: &Testbed,
        trial: &Trial,
        response: &'static str,
        is_flagged: bool,
    ) {
        let (line, is_publisher) =
            (testbed.get_line(trial.friend), trial.friend == trial.publisher);
        let class = if line.classify() == LineClass::Fiber { "Fiber" } else { "Other" };
        let count = &mut self.0.entry((response, class)).or_default()[usize::from(!is_publisher)];
        count.flagged += u32::from(is_flagged);
        count.total += 1;
    }
}

impl fmt::Display for Flags {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "| Response | Line | Publishers flagged | Controls flagged |")?;
        write!(formatter, "|{}", " --- |".repeat(4))?;
        for ((response, class), counts) in &self.0 {
            write!(formatter, "\n| {response} | {class} |")?;
            for FlagCount { flagged, total } in counts {
                write!(formatter, " {flagged} of {total} |")?;
            }
        }
        Ok(())
    }
}

/// Returns whether the `differences` between paired windows are significantly above zero.
pub(super) fn is_significant(differences: &[f32; WINDOW_PAIR_COUNT]) -> bool {
    let (values, count) = (differences.map(f64::from), WINDOW_PAIR_COUNT as f64);
    let mean = values.iter().sum::<f64>() / count;
    let variance = values.iter().map(|value| (value - mean).powi(2)).sum::<f64>() / (count - 1.0);
    mean / (variance / count).sqrt() > MIN_T_STATISTIC
}
