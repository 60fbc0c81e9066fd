//! A deposit across simulated lines.

use vesna_scenario::FaultAction;
use vesna_sim::MessageKind;

use crate::support::*;

#[test]
fn deposit_survives_faults_and_is_fetched_without_its_publisher() {
    const CUSTODIAN: u32 = 6;
    const PUBLISHER: u32 = 7;
    check_seeds(8, |rng| {
        let mut scenario = build_chain(rng, PUBLISHER, 1_000_000);
        scenario.lines[PUBLISHER as usize].up_kbit = 1000.0;
        scenario.actions = vec![
            create_search(100, 3.0, 0, QUERY),
            create_fault(8.0, FaultAction::Wipe, CUSTODIAN, 2.0),
            create_fault(20.0, FaultAction::Kill, PUBLISHER, 2.0),
            create_fault(30.0, FaultAction::Cut, PUBLISHER, 20.0),
        ];
        let mut network = start_network(rng, &scenario);
        network.start_deposit(PUBLISHER, CUSTODIAN, u64::MAX);
        wait_until(&mut network, 120.0, "the deposit is complete", |network| {
            network.node(PUBLISHER).is_deposit_complete()
        });
        assert_eq!(network.node(PUBLISHER).traffic().count_messages(MessageKind::Hit), 0);
        network.node_mut(PUBLISHER).stop();
        network.run_for(to_duration(2.0));
        start_fetch(&mut network, 0);
        wait_for_completion(&mut network, 0, 120.0);
    });
}
