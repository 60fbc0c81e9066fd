//! The experiment in which observers know a file's custodian, and look for its publisher.
//!
//! An observer downloads the file from a custodian that is its friend, and times the custodian's
//! other friends. Meanwhile, the publisher deposits a further file.

use super::ScriptedRelay;
use super::case::{Act, Evidence, Role};
use super::circuit_log::CircuitLog;
use super::holders::{FILE_SIZE, draw_observers};
use super::testbed::Testbed;
use super::transfers::{Observer, measure_transfers};

pub(super) fn run(testbed: &mut Testbed) -> (Vec<Evidence>, String) {
    let observers = draw_observers(testbed, super::holders::MAX_OBSERVER_COUNT);
    let (mut cases, mut watched_acts) = (Vec::new(), Vec::new());
    for &observer in &observers {
        for friend in testbed.graph.friends(observer).to_vec() {
            watched_acts.push((Act { index: friend as usize, user: friend }, observer));
            let clients = testbed.iter_clients(friend).filter(|client| !observers.contains(client));
            for user in Vec::from_iter(clients) {
                let act = Act { index: testbed.add_file(None, friend, FILE_SIZE), user };
                cases.push(testbed.create_case(act, observer, friend));
            }
        }
    }
    testbed.add_queued_file(cases.iter().map(|case| case.act.user));
    let mut network = testbed.create_network(&observers);
    for &observer in &observers {
        let interceptor =
            Observer { relay: ScriptedRelay::default(), circuits: CircuitLog::for_endpoint() };
        network.node_mut(observer).set_interceptor(interceptor);
    }
    testbed.start_network(&mut network);
    testbed.treat_custodians_as_active_entries();
    let role = Role::Depositor;
    measure_transfers(testbed, &mut network, role, &mut cases, |case| {
        (case.observer, case.act.index)
    });
    let evidence = Evidence { role, cases, watched_acts, coverage: observers.len() as f64 };
    (vec![evidence], format!("{} observers.", observers.len()))
}
