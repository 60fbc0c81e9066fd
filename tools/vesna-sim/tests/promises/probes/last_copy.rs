//! Whether a friend of an entry can single out that entry's clients by giving it a new query last.
//!
//! The entry then passes the copy to no relay, so the hits that return on it are its clients'.

use std::sync::atomic::{AtomicUsize, Ordering};

use super::holders::{list_hits, replace_route, run_script, set_up_holders};
use super::*;
use crate::support::QUERY;

const QUERY_COUNT: u32 = 16;

/// Below the timeout after which the entry asks another friend.
const DELIVERY_DELAY: Duration = Duration::from_millis(100);

/// Returns whether more hits of the user than of any other entry's holder arrive from its entry.
fn is_user_ranked_first(rng: &mut StdRng, has_two_routes: bool) -> bool {
    let mut setup = set_up_holders(rng, Position::FriendOfEntry);
    let mut copies = Vec::new();
    for index in 0..QUERY_COUNT {
        let (at_s, query) = (START_S + f64::from(index), build_query(rng, QUERY));
        setup.flood_elsewhere(at_s, &query);
        let copy = if has_two_routes { replace_route(&query) } else { query };
        setup.relay.offer_query(to_duration(at_s), setup.target, &copy, DELIVERY_DELAY);
        copies.push(copy);
    }
    let mut log = run_script(rng, &mut setup, &build_tuning(), 24.0);
    // A second route shows no more than the link on which a hit arrives.
    log.cells.retain(|&(_, friend, _)| has_two_routes || friend == setup.target);
    let hits = Vec::from_iter(copies.iter().flat_map(|copy| list_hits(&log, copy, 24.0)));
    let count_hits = |holder| hits.iter().filter(|hit| hit.origin == holder).count();
    let holders = setup.scenario.files[0].holders.iter();
    let mut others =
        holders.filter(|holder| !setup.scenario.entries[holder].contains(&setup.target));
    others.all(|&holder| count_hits(holder) < count_hits(setup.user))
}

fn count_ranked_seeds(has_two_routes: bool) -> usize {
    let seed_count = AtomicUsize::new(0);
    check_seeds(8, |rng| {
        let is_first = is_user_ranked_first(rng, has_two_routes);
        seed_count.fetch_add(is_first.into(), Ordering::Relaxed);
    });
    seed_count.into_inner()
}

#[test]
#[should_panic(expected = "known issue: the last copy ranks the user first")]
fn known_issue_last_copy_of_a_query_singles_out_the_clients_of_an_entry() {
    let [one_route, two_routes] = [false, true].map(count_ranked_seeds);
    assert_eq!(one_route, two_routes);
    assert!(one_route <= 2, "known issue: the last copy ranks the user first on {one_route} seeds");
}
