//! Applies every rule of `vesna-checker` to simulated histories, whose times no busy machine changes.

use std::time::Duration;

use vesna_checker::{Rule, check_history};
use vesna_proto::Tuning;
use vesna_scenario::Scenario;
use vesna_scenario::generate::{build_busy_relay, build_line_faults, build_route_age};
use vesna_sim::Network;

/// Fails if `scenario` violates any rule, or has no case for one of `expected_rules`.
fn check_scenario(scenario: &Scenario, expected_rules: &[Rule]) {
    let tuning = Tuning { filter_bucket_count: 1024, ..Tuning::default() };
    let mut network = Network::new(scenario, &tuning, 1);
    network.run_until(Duration::from_secs_f64(scenario.header.duration_s));
    let verdict = check_history(scenario, &network.collect_history());
    let has_cases = expected_rules.iter().all(|&rule| verdict.get_outcome(rule).case_count > 0);
    let is_valid = verdict.list_violated_rules().is_empty();
    assert!(has_cases && is_valid, "\n{}", verdict.format_table(5));
}

#[test]
fn each_fault_on_a_line_is_reported_in_time_and_with_its_reason() {
    let rules = [Rule::ValidRoutes, Rule::ReportedBreaks, Rule::NoFailure, Rule::NoStall];
    check_scenario(&build_line_faults(), &rules);
}

#[test]
fn route_is_valid_after_599_s_of_rotations_and_restarts() {
    check_scenario(&build_route_age(), &[Rule::ValidRoutes, Rule::NoFailure, Rule::Recall]);
}

#[test]
fn downloads_advance_soon_after_a_relays_restart() {
    check_scenario(&build_busy_relay(400), &[Rule::QuickRestart, Rule::Recall]);
}
