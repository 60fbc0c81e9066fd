//! Files that have a release time of their own.

use super::*;

impl Network {
    /// Adds a recording that is to be released in `delay_s`.
    pub(super) fn add_timed_recording(&mut self, path: &str, delay_s: i64) -> ContentHash {
        let unix_s = self.get_unix_time(CUSTODIAN) + delay_s as u64;
        let hash = self.library_mut().add_file(FileKind::Recording, path, 100, &[]);
        self.library_mut().release_times.insert(hash, unix_s);
        self.run_command(|it, disk| it.update_files(disk, &[hash]));
        hash
    }
}

#[test]
fn neither_the_backlog_nor_the_schedule_nor_a_command_releases_a_file_before_its_time() {
    let mut network = Network::with_backlog();
    let timed = network.add_timed_recording("timed", 2 * DAY_S + 100);
    let first = network.add_recording("first", 100);
    let list = network.add_list(FileKind::Collection, &[first, timed]);
    network.run_for(30.0);
    network.assert_served(&[first]);
    network.run_command(|it, disk| it.set_schedule(disk, DAILY)).unwrap();
    network.run_command(|it, disk| it.release_files(disk)).unwrap();
    // The time stays in the manifest when the library has lost it, and takes no slot of the count.
    network.library_mut().release_times.clear();
    network.run_command(|it, disk| it.update_all_files(disk));
    let second = network.add_recording("second", 100);
    network.pass_day();
    network.assert_served(&[first, second]);
    network.set_connected(CUSTODIAN, false);
    network.restart_node(CUSTODIAN);
    network.pass_day();
    network.run_for(40.0);
    network.assert_served(&[first, second]);
    network.run_for(15.0);
    network.assert_served(&[first, second, timed, list]);
}

#[test]
fn edition_that_replaces_a_waiting_one_keeps_the_time_of_its_file() {
    let (mut network, [first, second]) = Network::with_waiting_files();
    network.run_command(|it, disk| it.release_files(disk)).unwrap();
    let timed = network.add_timed_recording("timed", 100);
    let list = network.add_list(FileKind::Collection, &[first, second, timed]);
    network.run_for(5.0);
    network.withdraw_file(second);
    let replacement = network.add_replacement(list, &[first, timed]);
    network.run_for(85.0);
    network.assert_served(&[first]);
    network.run_for(25.0);
    network.assert_served(&[first, timed, replacement]);
}

#[test]
fn new_time_ends_the_release_of_a_copy_that_was_kept() {
    let (mut network, [withheld, missing]) = Network::with_waiting_files();
    network.run_command(|it, disk| it.release_files(disk)).unwrap();
    network.run_for(5.0);
    network.run_command(|it, disk| it.withhold_files(disk, &[withheld])).unwrap();
    network.set_condition(missing, Condition::Deleted);
    network.assert_served(&[]);

    let unix_s = network.get_unix_time(CUSTODIAN) + 100;
    network.library_mut().release_times.extend([(withheld, unix_s), (missing, unix_s)]);
    network.run_command(|it, disk| it.readmit_files(disk, &[withheld])).unwrap();
    network.set_condition(missing, Condition::Intact);
    network.run_for(85.0);
    network.assert_served(&[]);
    network.run_for(30.0);
    network.assert_served(&[withheld, missing]);
}

#[test]
fn withdrawal_of_a_kept_copy_lets_it_get_an_earlier_time() {
    let (mut network, []) = Network::with_waiting_files();
    let timed = network.add_timed_recording("timed", DAY_S);
    network.run_for(5.0);
    network.run_command(|it, disk| it.withhold_files(disk, &[timed])).unwrap();
    let unix_s = network.get_unix_time(CUSTODIAN) + 50;
    network.library_mut().release_times.insert(timed, unix_s);
    network.run_command(|it, disk| it.readmit_files(disk, &[timed])).unwrap();
    network.run_for(40.0);
    network.assert_served(&[]);
    network.run_for(25.0);
    network.assert_served(&[timed]);
}

#[test]
fn custodian_whose_clock_is_ahead_waits_for_that_of_its_friends() {
    let (mut network, []) = Network::with_waiting_files();
    let timed = network.add_timed_recording("timed", 100);
    network.set_clock_error(400);
    network.run_for(75.0);
    network.assert_served(&[]);
    network.run_for(25.0);
    network.assert_served(&[timed]);
}
