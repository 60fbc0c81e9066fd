//! A stable link opens the newest released edition at every moment.

use super::*;

impl Network {
    /// Returns a network that serves two recordings and an edition of them.
    fn with_programme() -> (Self, [ContentHash; 3]) {
        let (mut network, [first, second]) = Self::with_waiting_files();
        let edition = network.add_list(FileKind::Collection, &[first, second]);
        network.run_command(|it, disk| it.release_files(disk)).unwrap();
        network.run_for(5.0);
        (network, [first, second, edition])
    }

    fn add_redirect(&mut self, targets: &[ContentHash]) -> ContentHash {
        let hash = self.library_mut().add_file(FileKind::Statement, "key", 100, targets);
        self.library_mut().get_file_mut(&hash).described.file.name = "key.vesna-redirect".into();
        self.run_command(|it, disk| it.update_all_files(disk));
        hash
    }

    fn is_served(&self, hash: &ContentHash) -> bool {
        self.nodes[CUSTODIAN].disk.served.contains_key(hash)
    }
}

#[test]
fn edition_with_a_time_takes_its_correction_and_no_other_file_with_it() {
    let (mut network, [first, second, edition]) = Network::with_programme();
    let timed = network.add_timed_recording("timed", 100);
    network.set_condition(first, Condition::Deleted);
    let correction = network.add_recording("0", 100);
    network.add_recording("other", 100);
    let next = network.add_list(FileKind::Collection, &[correction, second, timed]);
    network.run_for(80.0);
    network.assert_served(&[second, edition]);
    network.set_connected(CUSTODIAN, false);
    network.run_for(30.0);
    network.assert_served(&[second, edition, timed, correction, next]);
}

#[test]
fn edition_with_a_time_takes_the_redirect_and_the_other_programmes_with_it() {
    let (mut network, [first, second, _]) = Network::with_programme();
    let add_edition = |network: &mut Network, path, members: &[_]| {
        let hash = network.library_mut().add_file(FileKind::Collection, path, 100, members);
        network.run_command(|it, disk| it.update_all_files(disk));
        hash
    };
    add_edition(&mut network, "music", &[second]);
    network.run_command(|it, disk| it.release_files(disk)).unwrap();
    network.run_for(5.0);
    let late = network.add_timed_recording("late", 30 * DAY_S);
    let unstarted = add_edition(&mut network, "unstarted", &[late]);
    let news = network.add_list(FileKind::Collection, &[first, second]);
    let music = add_edition(&mut network, "music", &[second]);
    let redirect = network.add_redirect(&[news, music, unstarted]);
    let timed = network.add_timed_recording("timed", 100);
    let next = network.add_list(FileKind::Collection, &[first, second, timed]);
    network.run_for(80.0);
    assert!(!network.is_served(&redirect) && !network.is_served(&music));
    network.run_for(30.0);
    network.assert_served(&[first, second, timed, next, music, redirect]);
}

#[test]
fn edition_of_the_old_key_stays_until_the_redirect_is_served() {
    let (mut network, [first, second, edition]) = Network::with_programme();
    let next = network.add_list(FileKind::Collection, &[first, second]);
    network.run_for(5.0);
    network.set_connected(CUSTODIAN, false);
    let redirect = network.add_redirect(&[next]);
    network.pass_day();
    network.set_connected(CUSTODIAN, true);
    network.run_for(5.0);
    network.assert_served(&[first, second, edition, next]);
    network.pass_day();
    network.assert_served(&[first, second, next, redirect]);
}

#[test]
fn withdrawal_is_pending_until_its_edition_is_served_even_on_a_full_disk() {
    for is_disk_full in [false, true] {
        let (mut network, [first, second, edition]) = Network::with_programme();
        network.nodes[CUSTODIAN].disk.has_only_reserve = is_disk_full;
        network.add_recording("refused", 10);
        network.run_for(1.0);
        network.withdraw_file(first);
        let library = network.library_mut();
        let next = library.add_file(FileKind::Collection, "Collection", 20 * CHUNK_LEN, &[second]);
        library.get_file_mut(&next).described.replaces = vec![edition];
        network.run_command(|it, disk| it.update_all_files(disk));
        let started_at = network.now;
        network.run_until(|network| {
            let progress = network.depositor().get_progress();
            progress.withdrawal_count + progress.pending_change_count == 0
        });
        network.assert_served(&[second, next]);
        assert!(network.now - started_at < Duration::from_secs(10));
    }
}

#[test]
fn withdrawal_is_pending_while_a_former_custodian_serves_the_file() {
    let (mut network, hash) = Network::with_released_backlog();
    network.set_connected(CUSTODIAN, false);
    network.set_custodian(Some(2)).unwrap();
    network.accept_deposit(2, u64::MAX);
    network.set_connected(2, true);
    network.run_for(20.0);
    network.withdraw_file(hash);
    for (is_connected, expected_count) in [(false, 1), (true, 0)] {
        network.set_connected(CUSTODIAN, is_connected);
        network.run_for(20.0);
        assert_eq!(network.count_served_files(), expected_count);
        assert_eq!(network.depositor().get_progress().withdrawal_count, expected_count);
    }
}

#[test]
fn status_has_the_time_at_which_a_link_starts_to_work() {
    let (mut network, hashes) = Network::with_waiting_files::<5>();
    let edition = network.add_list(FileKind::Collection, &hashes[..4]);
    let editions = network.depositor().list_waiting_editions(network.get_unix_time(DEPOSITOR));
    assert!(editions.len() == 1 && editions[0].is_first);
    while network.get_unix_time(DEPOSITOR) < editions[0].release_unix_s {
        assert!(!network.is_served(&edition));
        network.pass_day();
    }
    assert!(network.is_served(&edition));
    assert_eq!(network.depositor().list_waiting_editions(0), []);
}
