//! The results of an experiment, and their table.

use std::fmt;

use super::Flags;

/// The shares of the nodes that collude, for the last columns.
const COLLUDING_SHARES: [f64; 2] = [0.01, 0.05];

/// The guesses that were made with a posterior above 50%.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Guesses {
    /// The number of right ones.
    pub right: f64,
    /// The number of wrong ones, scaled up where cases were sampled.
    pub wrong: f64,
    /// The number of occasions for a right one.
    pub total: f64,
}

impl Guesses {
    /// Returns the share of the occasions that were guessed right.
    pub fn compute_recall(&self) -> f64 {
        self.right / self.total
    }

    pub(super) fn record(&mut self, is_right: bool, weight: f64) {
        *(if is_right { &mut self.right } else { &mut self.wrong }) += weight;
    }
}

/// How often users are named.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Outcome {
    /// The guesses of observers about their own friends. An occasion is one act of a user, and one
    /// friend of that user that is not its entry.
    pub by_friends: Guesses,
    /// The share of those friendships on which guesses were wrong at least as often as right.
    pub passing_share: f64,
    /// The mean number of nodes, friends or not, that could name the user of one act.
    pub naming_nodes_per_act: f64,
}

impl Outcome {
    /// Returns the share of the acts that a random `share` of the nodes attributes, because one of
    /// them is the active entry or can name the user. Pooling their logs could only add to that.
    pub fn compute_collusion_exposure(&self, share: f64) -> f64 {
        1.0 - (1.0 - share) * (-share * self.naming_nodes_per_act).exp()
    }
}

/// The success of one guesser.
#[derive(Clone, Debug, PartialEq)]
pub struct Row {
    /// The role that is attributed, and from what.
    pub guesser: String,
    /// The guesses that a neighbour is the user's entry. An occasion is a case in which it is.
    pub entry: Guesses,
    /// For an observer that knows the graph, and the lines of its own friends.
    pub graph_known: Outcome,
    /// For one that also knows every node's active entry.
    pub choices_known: Outcome,
    /// The guesses of `graph_known` by those friends that are also friends of the active entry.
    pub by_mutual_friends: Guesses,
    /// Those by the active entry's friends that are not the user's. An occasion is one act of which
    /// such an observer has a case.
    pub by_strangers: Guesses,
}

/// The results of one experiment in one setting. It displays as a Markdown table.
#[derive(Clone, Debug, Default)]
pub struct Findings {
    /// The results of an experiment that tests lines.
    pub flags: Option<Flags>,
    /// One for each guesser.
    pub rows: Vec<Row>,
    /// The workload and its speed, or the results of an experiment that has no guessers.
    pub notes: String,
}

impl From<Flags> for Findings {
    fn from(flags: Flags) -> Self {
        Self { flags: Some(flags), ..Self::default() }
    }
}

impl fmt::Display for Findings {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(flags) = &self.flags {
            return flags.fmt(formatter);
        }
        if self.rows.is_empty() {
            return formatter.write_str(&self.notes);
        }
        let titles = [
            "Entry found, %",
            "Named by a friend, %",
            "By a mutual friend, %",
            "By another friend of the entry, %",
            "Links passing, %",
            "Named, choices known, %",
            "1% collude, %",
            "5% collude, %",
        ];
        writeln!(
            formatter,
            "| Guesser | {} |\n|{}",
            titles.join(" | "),
            " --- |".repeat(titles.len() + 1)
        )?;
        for row in &self.rows {
            let Row { guesser, entry, graph_known, choices_known, .. } = row;
            let (named, passing) = (graph_known.by_friends, 100.0 * graph_known.passing_share);
            write!(formatter, "| {guesser} | {entry} | {named} |")?;
            write!(formatter, " {} | {} |", row.by_mutual_friends, row.by_strangers)?;
            write!(formatter, " {passing:.2} | {} |", choices_known.by_friends)?;
            for share in COLLUDING_SHARES {
                let [unknown, known] = [graph_known, choices_known]
                    .map(|outcome| 100.0 * outcome.compute_collusion_exposure(share));
                write!(formatter, " {unknown:.1} / {known:.1} |")?;
            }
            writeln!(formatter)?;
        }
        write!(formatter, "\n{}", self.notes)
    }
}

impl fmt::Display for Guesses {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (percent, Self { right, wrong, total }) = (100.0 * self.compute_recall(), self);
        write!(formatter, "{percent:.2} ({right:.0} of {total:.0}, {wrong:.0} wrong)")
    }
}
