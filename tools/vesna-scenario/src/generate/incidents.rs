//! Events that hit the whole network during a benchmark.

use std::collections::HashSet;
use std::ops::Range;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::{draw_arrivals, get_file, round_to_thousandths};
use crate::{
    Action, Fault, FaultAction, Fetch, File, Id, LineClass, NodeId, SEARCH_TIMEOUT_S, Scenario,
    Search,
};

const NEWS_FILE_NAME: &str = "Срочный выпуск - прямое включение.mp3";
const NEWS_FILE_SIZE: u64 = 25_000_000;
const NEWS_QUERIES: [&str; 4] = ["срочный выпуск", "прямое включение", "срочный", "включение"];
const NEWS_GROUP: &str = "news";

/// The searches during breaking news, as a multiple of those before.
const NEWS_SEARCH_FACTOR: f64 = 4.0;

/// The share of those that are for the news.
const NEWS_SEARCH_SHARE: f64 = 0.9;

/// The share of the users that fetch the news, and the time within which they start.
const CROWD_SHARE: f64 = 0.4;
const CROWD_ARRIVAL_S: f64 = 20.0;

/// One in this many users of the crowd shares its downloads in [`Incident::SharedBreakingNews`].
const USERS_PER_SHARER: usize = 5;

/// The time from the end of the warm-up to the shutdown, and its length.
const SHUTDOWN_DELAY_S: f64 = 20.0;
const SHUTDOWN_S: f64 = 90.0;

/// The share of its uplink that a line other than a mobile one keeps during the shutdown.
const SHUTDOWN_UPLINK_SHARE: f64 = 0.25;

/// The time after the shutdown within which the network should be normal again.
const RECOVERY_S: f64 = 30.0;

/// An event that hits the whole network.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Incident {
    /// From the end of the warm-up, there are four times the searches, nine in ten of them for a
    /// new recording with one holder. 40% of the users fetch it.
    BreakingNews,
    /// The crowd of [`Self::BreakingNews`], of which a fifth shares its downloads. The other searches
    /// stay as they were, so a download learns of new holders only by its own locators.
    SharedBreakingNews,
    /// 20 s after the warm-up, mobile lines are cut and other uplinks fall to a quarter, for 90 s.
    MobileShutdown,
}

impl Incident {
    /// `users` are the nodes that have an online entry.
    pub(super) fn apply(
        self,
        rng: &mut StdRng,
        scenario: &mut Scenario,
        users: &[NodeId],
        searches_per_s: f64,
    ) {
        match self {
            Self::BreakingNews => add_breaking_news(rng, scenario, users, searches_per_s),
            Self::SharedBreakingNews => add_shared_news(rng, scenario, users, searches_per_s),
            Self::MobileShutdown => add_mobile_shutdown(rng, scenario, users),
        }
    }
}

fn add_breaking_news(
    rng: &mut StdRng,
    scenario: &mut Scenario,
    users: &[NodeId],
    searches_per_s: f64,
) {
    let (from_s, duration_s) = (scenario.header.measure_from_s, scenario.header.duration_s);
    // The holder is a newsroom: it and its fastest entry are on fiber, if any user's are.
    let is_fiber = |node: NodeId| scenario.lines[node as usize].classify() == LineClass::Fiber;
    let entries = scenario.list_fastest_entries();
    let mut users = users.to_vec();
    users.shuffle(rng);
    let has_fiber = |&node: &NodeId| is_fiber(node) && entries[node as usize].is_some_and(is_fiber);
    if users.len() < 2 {
        return;
    }
    let holder = users.swap_remove(users.iter().position(has_fiber).unwrap_or(0));
    let file = Id::from(scenario.files.len());
    scenario.files.push(File {
        id: file.clone(),
        name: NEWS_FILE_NAME.to_owned(),
        size: NEWS_FILE_SIZE,
        holders: vec![holder],
    });

    let ordinary_share = NEWS_SEARCH_FACTOR * (1.0 - NEWS_SEARCH_SHARE);
    scenario.actions.retain(|action| match action {
        Action::Search(search) if search.at_s >= from_s => rng.random_bool(ordinary_share),
        _ => true,
    });
    let group = Some(NEWS_GROUP.to_owned());
    let draw_query = |rng: &mut StdRng| NEWS_QUERIES[rng.random_range(0..NEWS_QUERIES.len())];
    let news_per_s = NEWS_SEARCH_FACTOR * NEWS_SEARCH_SHARE * searches_per_s;
    for at_s in draw_arrivals(rng, news_per_s, from_s, duration_s) {
        let (node, query) = (users[rng.random_range(0..users.len())], draw_query(rng).to_owned());
        let search = Search::new(Id::Number(0), at_s, node, query, vec![file.clone()]);
        scenario.actions.push(Action::Search(Search { group: group.clone(), ..search }));
    }
    let arrival_s = CROWD_ARRIVAL_S.min(duration_s - from_s);
    for &node in &users[..(CROWD_SHARE * users.len() as f64).round() as usize] {
        let at_s = round_to_thousandths(from_s + arrival_s * rng.random::<f64>());
        let fetch = Fetch::new(Id::Number(0), at_s, node, draw_query(rng).to_owned(), file.clone());
        scenario.actions.push(Action::Fetch(Fetch { group: group.clone(), ..fetch }));
    }
}

fn add_shared_news(
    rng: &mut StdRng,
    scenario: &mut Scenario,
    users: &[NodeId],
    searches_per_s: f64,
) {
    let ordinary_actions = scenario.actions.clone();
    add_breaking_news(rng, scenario, users, searches_per_s);
    let crowd = scenario.fetches().filter(|fetch| fetch.group.as_deref() == Some(NEWS_GROUP));
    let crowd = Vec::from_iter(crowd.cloned());
    // The crowd is in random order, so the sharers have any lines and any times.
    let sharers = crowd.iter().step_by(USERS_PER_SHARER);
    scenario.download_sharers.extend(sharers.map(|fetch| fetch.node));
    scenario.actions = ordinary_actions;
    scenario.actions.extend(crowd.into_iter().map(Action::Fetch));
}

fn add_mobile_shutdown(rng: &mut StdRng, scenario: &mut Scenario, users: &[NodeId]) {
    let from_s = scenario.header.measure_from_s + SHUTDOWN_DELAY_S;
    let shutdown = from_s..from_s + SHUTDOWN_S;
    let online_nodes: Vec<NodeId> = scenario.list_online_nodes().collect();
    let Scenario { header, lines, files, actions, offline_nodes, .. } = scenario;
    let is_mobile = |node: NodeId| lines[node as usize].classify() == LineClass::Mobile;
    let mut other_users = users.to_vec();
    other_users.retain(|&node| !is_mobile(node));
    let is_remaining = |&node: &NodeId| !is_mobile(node) && !offline_nodes.contains(&node);
    let remaining_files: HashSet<&Id> = (files.iter())
        .filter(|file| file.holders.iter().any(is_remaining))
        .map(|file| &file.id)
        .collect();

    for action in actions.iter_mut() {
        match action {
            Action::Search(search) => {
                // The searches that overlap the shutdown are by the other users, for their files.
                if (from_s - SEARCH_TIMEOUT_S..shutdown.end).contains(&search.at_s) {
                    if is_mobile(search.node) {
                        search.node = other_users.choose(rng).copied().unwrap_or(search.node);
                    }
                    search.expect.retain(|id| {
                        remaining_files.contains(id)
                            && !get_file(files, id).holders.contains(&search.node)
                    });
                }
                let is_interrupted = (from_s - SEARCH_TIMEOUT_S..from_s).contains(&search.at_s);
                if search.group.is_none() && !is_interrupted {
                    search.group = Some(get_phase(&shutdown, search.at_s).to_owned());
                }
            }
            Action::Fetch(fetch) => fetch.group = Some(get_phase(&shutdown, fetch.at_s).to_owned()),
            Action::Fault(_) => {}
        }
    }
    if from_s >= header.duration_s {
        return;
    }
    for node in online_nodes {
        let mut fault = Fault::new(from_s, FaultAction::Cut, node);
        fault.for_s = Some(SHUTDOWN_S);
        if !is_mobile(node) {
            fault.action = FaultAction::Throttle;
            fault.up_kbit = Some(SHUTDOWN_UPLINK_SHARE * lines[node as usize].up_kbit);
        }
        actions.push(Action::Fault(fault));
    }
}

/// Returns the `group` of an operation at `at_s`. The names sort by time.
fn get_phase(shutdown: &Range<f64>, at_s: f64) -> &'static str {
    if at_s < shutdown.start {
        "1-before"
    } else if at_s < shutdown.end {
        "2-shutdown"
    } else if at_s < shutdown.end + RECOVERY_S {
        "3-recovery"
    } else {
        "4-after"
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::generate::benchmark::tests::build_benchmark;
    use crate::generate::{Benchmark, Peak};

    fn generate(incident: Incident) -> Scenario {
        let peak = Peak { node_count: 300, duration_s: 190.0, ..Peak::default() };
        Benchmark { incident: Some(incident), ..build_benchmark(peak) }.generate()
    }

    #[test]
    fn breaking_news_is_nine_in_ten_of_1600_searches_a_second() {
        let scenario = generate(Incident::BreakingNews);
        let file = scenario.files.last().unwrap();
        let is_news = |group: &Option<String>| group.as_deref() == Some("news");
        let (news, other): (Vec<_>, Vec<_>) = (scenario.searches())
            .filter(|search| search.at_s >= 30.0)
            .partition(|search| is_news(&search.group));
        assert!((1420..1460).contains(&(news.len() / 160)));
        assert!((155..165).contains(&(other.len() / 160)));
        for search in news {
            assert!(search.expect == [file.id.clone()] && file.holders != [search.node]);
            assert!(file.name.to_lowercase().contains(&search.query));
        }
        let crowd = scenario.fetches().filter(|fetch| is_news(&fetch.group));
        assert_eq!(crowd.map(|fetch| fetch.node).collect::<HashSet<_>>().len(), 120);
    }

    #[test]
    fn shared_breaking_news_has_the_same_crowd_of_which_a_fifth_shares() {
        let list_crowd = |scenario: &Scenario| {
            let crowd = scenario.fetches().filter(|fetch| fetch.group.as_deref() == Some("news"));
            Vec::from_iter(crowd.map(|fetch| (fetch.node, fetch.at_s)))
        };
        let scenario = generate(Incident::SharedBreakingNews);
        let (crowd, sharers) = (list_crowd(&scenario), &scenario.download_sharers);
        assert_eq!(crowd, list_crowd(&generate(Incident::BreakingNews)));
        assert_eq!(crowd.iter().filter(|(node, _)| sharers.contains(node)).count(), 24);
        assert_eq!(sharers.len(), 24);
        assert!((385..400).contains(&(scenario.searches().count() / 190)));
    }

    #[test]
    fn shutdown_cuts_mobile_lines_and_expects_only_the_files_of_the_others() {
        let scenario = generate(Incident::MobileShutdown);
        let is_mobile =
            |node: NodeId| scenario.lines[node as usize].classify() == LineClass::Mobile;
        assert_eq!(scenario.faults().count(), 300);
        assert_eq!(scenario.faults().filter(|fault| fault.action == FaultAction::Cut).count(), 54);
        for fault in scenario.faults() {
            let quarter_kbit = scenario.lines[fault.node as usize].up_kbit / 4.0;
            assert_eq!(fault.up_kbit, (!is_mobile(fault.node)).then_some(quarter_kbit));
            assert_eq!((fault.at_s, fault.for_s), (50.0, Some(90.0)));
        }
        let phases = [
            ("1-before", 0.0..40.0, true),
            ("2-shutdown", 50.0..140.0, false),
            ("3-recovery", 140.0..170.0, true),
            ("4-after", 170.0..190.1, true),
        ];
        for (group, span, has_mobile_nodes) in phases {
            let searches: Vec<_> = scenario
                .searches()
                .filter(|search| search.group.as_deref() == Some(group))
                .collect();
            assert!(searches.iter().all(|search| span.contains(&search.at_s)), "{group}");
            assert_eq!(searches.iter().any(|search| is_mobile(search.node)), has_mobile_nodes);
            let has_only_mobile_holders = |id: &Id| {
                get_file(&scenario.files, id).holders.iter().all(|&holder| is_mobile(holder))
            };
            let expects_mobile_file =
                searches.iter().any(|search| search.expect.iter().any(has_only_mobile_holders));
            assert_eq!(expects_mobile_file, has_mobile_nodes, "{group}");
        }
    }
}
