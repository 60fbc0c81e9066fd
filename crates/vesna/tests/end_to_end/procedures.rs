//! The procedures of the manual, from start to finish, with the commands that it prints.
//!
//! Each ends with what listeners get: every link resolves, and no withdrawn, replaced or scheduled
//! recording can be fetched or found.

mod manual;
mod network;

use std::fs;

use serde_json::json;

use self::manual::{PASSPHRASE, Procedure};
use self::network::{Network, PROGRAMME, compute_link, connect_friends, list_directory};
use crate::catalogs::wait_for_mirror;
use crate::deposits::get_status;
use crate::harness::{TestNode, generate_content, wait_until};

const CREATE_COLLECTION: &str =
    r#"vesna collection create ~/radio/evening --sign --title "Evening news""#;
const PUBLISH_EPISODE: &str =
    r#"vesna publish ~/radio/evening/2027-01-08.mp3 --at "tomorrow 18:00""#;

const FIRST: (&str, &str) = ("2027-01-05.mp3", "first episode");
const SECOND: (&str, &str) = ("2027-01-06.mp3", "second episode, with a source's name");
const CORRECTED: (&str, &str) = ("2027-01-06.mp3", "second episode, cut");
const THIRD: (&str, &str) = ("2027-01-07.mp3", "third episode");
const SCHEDULED: (&str, &str) = ("2027-01-08.mp3", "scheduled episode");

/// Where `vesna get LINK --output ~/radio` saves the programme.
const FETCHED_PROGRAMME: &str = "radio/Evening news";

fn write_episodes(node: &TestNode, episodes: &[(&str, &str)]) {
    for (name, content) in episodes {
        node.write_file(&format!("{PROGRAMME}/{name}"), content.as_bytes());
    }
}

/// Gives the first commands of "Publish through a friend", and returns the others.
fn request_deposit(network: &Network) -> Procedure {
    let mut procedure = Procedure::read("publishing.md", "Publish through a friend");
    procedure.run_declining(&network.boris, "vesna mirror quota 100");
    procedure.run(&network.anna, "vesna deposit request Boris");
    procedure
}

/// Publishes the first three episodes as "Sharing recordings" says, and returns the stable link.
fn create_programme(network: &Network, has_custodian: bool) -> String {
    write_episodes(&network.anna, &[FIRST, SECOND, THIRD]);
    if has_custodian {
        request_deposit(network).abandon();
    }
    Procedure::read("sharing.md", "Share a directory")
        .run(&network.anna, "vesna share add ~/radio");
    let output = Procedure::read("sharing.md", "Give a directory one link")
        .run(&network.anna, CREATE_COLLECTION);
    if has_custodian {
        network.boris.expect_success(&["deposit", "accept", "Anna", "--quota-gb", "20"]);
    }
    network.wait_for_release();
    find_stable_link(&output)
}

fn find_stable_link(output: &str) -> String {
    let link = output.split_whitespace().find(|word| word.starts_with("vesna:vesna-key-"));
    link.unwrap_or_else(|| panic!("no stable link in {output}")).to_owned()
}

fn schedule_episode(network: &Network) {
    write_episodes(&network.anna, &[SCHEDULED]);
    let mut procedure = Procedure::read("publishing.md", "Publish a daily programme");
    procedure.run(&network.anna, PUBLISH_EPISODE);
    assert!(procedure.run(&network.anna, "vesna publish --list").contains(SCHEDULED.0));
    network.wait_for_deposit();
}

fn correct_episode(network: &Network) {
    write_episodes(&network.anna, &[CORRECTED]);
    Procedure::read("sharing.md", "Give a directory one link")
        .run(&network.anna, CREATE_COLLECTION);
    network.wait_for_deposit();
}

fn withdraw_episode(network: &Network, name: &str) {
    let mut procedure = Procedure::read("sharing.md", "Withdraw a recording");
    procedure.substitute("1991/interview.m4a", &format!("evening/{name}"));
    procedure.run(&network.anna, "vesna share remove ~/radio/1991/interview.m4a");
    network.wait_for_deposit();
}

fn save_backup(network: &Network) -> Vec<u8> {
    let mut procedure = Procedure::read("seizure.md", "Save a backup");
    procedure.substitute("FILE", "backup");
    procedure.run(&network.anna, "vesna backup export FILE");
    network.anna.read_file("backup")
}

/// Replaces Anna's computer by an empty one, and follows "Restore a backup".
fn restore_backup(network: &mut Network, backup: &[u8]) {
    network.anna = network.create_home();
    network.anna.write_file("backup", backup);
    let mut procedure = Procedure::read("seizure.md", "Restore a backup");
    procedure.substitute("FILE", "backup");
    procedure.substitute("NAME", "Boris");
    procedure.run(&network.anna, "vesna backup import FILE");
    // That command would leave a process that the test does not own.
    procedure.skip("vesna start");
    network.anna.write_file("passphrase", PASSPHRASE.as_bytes());
    network.anna.run(&["--passphrase-file", "passphrase"]);
    procedure.run(&network.anna, "vesna friend restore NAME --direct");
    procedure.skip("vesna --data-dir DATA_DIRECTORY/replaced-1.vesna backup export FILE");
    network.anna.wait_for_friends();
}

#[test]
fn publishing_through_a_friend() {
    let mut network = Network::start();
    write_episodes(&network.anna, &[FIRST, SECOND]);
    let mut procedure = request_deposit(&network);
    procedure.run(&network.anna, "vesna share add ~/radio");
    let output = procedure.run(&network.anna, "vesna collection create ~/radio --sign");
    let link = find_stable_link(&output);
    procedure.run(&network.boris, "vesna deposit accept Anna --quota-gb 20");
    procedure.run(&network.anna, "vesna deposit status");
    network.wait_for_release();
    procedure.run(&network.anna, "vesna deposit schedule --daily 18:00 --count 1");

    write_episodes(&network.anna, &[THIRD, SCHEDULED]);
    for (name, _) in [THIRD, SCHEDULED] {
        network.anna.expect_success(&["publish", &format!("{PROGRAMME}/{name}")]);
    }
    network.wait_for_deposit();
    network.anna.stop_process();
    network.assert_programme(&link, &[FIRST, SECOND]);
    network.assert_unreachable(&link, &[THIRD, SCHEDULED]);
    network.advance_days(1);
    network.assert_programme(&link, &[FIRST, SECOND, THIRD]);
    network.assert_unreachable(&link, &[SCHEDULED]);
}

#[test]
fn managing_deposited_files() {
    let network = Network::start();
    let link = create_programme(&network, true);
    let (anna, hash) = (&network.anna, blake3::hash(SECOND.1.as_bytes()).to_string());
    let mut procedure = Procedure::read("publishing.md", "The rule of deposits");
    procedure.substitute("HASH", &hash);
    assert!(procedure.run(anna, "vesna deposit files").contains(&hash));
    procedure.run(anna, "vesna deposit pin HASH");
    fs::remove_file(anna.resolve_path(PROGRAMME).join(SECOND.0)).unwrap();
    wait_until(|| get_status(anna)["own"]["missing"]["file_count"] == 1);
    network.wait_for_deposit();
    network.assert_programme(&link, &[FIRST, SECOND, THIRD]);
    procedure.run(anna, "vesna deposit recover HASH interview.mp3");
    assert_eq!(anna.read_file("interview.mp3"), SECOND.1.as_bytes());
    procedure.run(anna, "vesna deposit withdraw HASH");
    network.wait_for_deposit();
    network.assert_programme(&link, &[FIRST, THIRD]);
    procedure.run(anna, "vesna deposit stop");
    wait_until(|| get_status(&network.boris)["stored"] == json!([]));
    network.assert_programme(&link, &[FIRST, THIRD]);
    network.assert_unreachable(&link, &[SECOND]);
}

fn publish_daily_programme(has_custodian: bool) {
    let mut network = Network::start();
    let link = create_programme(&network, has_custodian);
    let mut procedure = Procedure::read("listening.md", "Follow a programme");
    procedure.substitute("LINK", &link);
    procedure.run(&network.listener, r#"vesna publisher add "Evening news" LINK"#);
    procedure.run(&network.listener, "vesna follow add LINK --keep 3");

    schedule_episode(&network);
    if has_custodian {
        network.anna.stop_process();
    }
    network.assert_programme(&link, &[FIRST, SECOND, THIRD]);
    network.assert_unreachable(&link, &[SCHEDULED]);
    network.advance_days(2);
    network.assert_programme(&link, &[FIRST, SECOND, THIRD, SCHEDULED]);
    let follow = network.listener.query_json(&["follow", "refresh"]).remove(0);
    assert_eq!(follow["publisher"], "Evening news", "{follow}");
}

#[test]
fn daily_programme_with_a_custodian() {
    publish_daily_programme(true);
}

#[test]
fn daily_programme_without_a_custodian() {
    publish_daily_programme(false);
}

fn correct_daily_programme(has_custodian: bool) {
    let mut network = Network::start();
    let link = create_programme(&network, has_custodian);
    network.assert_programme(&link, &[FIRST, SECOND, THIRD]);
    schedule_episode(&network);
    correct_episode(&network);
    network.assert_unreachable(&link, &[("", SECOND.1), SCHEDULED]);
    network.advance_days(2);
    let directory = network.assert_programme(&link, &[FIRST, CORRECTED, THIRD, SCHEDULED]);
    let retracted = list_directory(format!("{directory} (retracted)").as_ref());
    assert_eq!(retracted, [(SECOND.0.to_owned(), SECOND.1.to_owned())]);
    network.assert_unreachable(&link, &[("", SECOND.1)]);
}

#[test]
fn correction_with_a_custodian() {
    correct_daily_programme(true);
}

#[test]
fn correction_without_a_custodian() {
    correct_daily_programme(false);
}

fn withdraw_from_daily_programme(has_custodian: bool) {
    let mut network = Network::start();
    let link = create_programme(&network, has_custodian);
    network.assert_programme(&link, &[FIRST, SECOND, THIRD]);
    schedule_episode(&network);
    withdraw_episode(&network, SECOND.0);
    network.assert_programme(&link, &[FIRST, THIRD]);
    network.assert_unreachable(&link, &[SECOND, SCHEDULED]);
    withdraw_episode(&network, SCHEDULED.0);
    network.advance_days(8);
    network.assert_programme(&link, &[FIRST, THIRD]);
    network.assert_unreachable(&link, &[SECOND, SCHEDULED]);
}

#[test]
fn withdrawal_with_a_custodian() {
    withdraw_from_daily_programme(true);
}

#[test]
fn withdrawal_without_a_custodian() {
    withdraw_from_daily_programme(false);
}

/// Gives the last commands of "After a lost disk", once the recordings are back.
fn publish_again(network: &Network, has_custodian: bool) -> String {
    let mut procedure = Procedure::read("lost-disk.md", "Publish them again");
    let directory = if has_custodian { PROGRAMME } else { FETCHED_PROGRAMME };
    procedure.substitute(PROGRAMME, &directory.replace(' ', "\\ "));
    procedure.run(&network.anna, "vesna share add ~/radio --downloads");
    let link = find_stable_link(&procedure.run(&network.anna, CREATE_COLLECTION));
    let listing = procedure.run(&network.anna, "vesna publish --list");
    assert_eq!(listing.contains(SCHEDULED.0), has_custodian, "{listing}");
    network.anna.write_file(&format!("{directory}/{}", SCHEDULED.0), SCHEDULED.1.as_bytes());
    procedure.run(&network.anna, PUBLISH_EPISODE);
    network.wait_for_deposit();
    link
}

/// Loses Anna's disk after a correction, a withdrawal and a release time that her backup lacks.
fn lose_disk_with_a_custodian(network: &mut Network) -> String {
    network.anna.write_file("radio/1991/interview.mp3", b"interview");
    let link = create_programme(network, true);
    let backup = save_backup(network);
    correct_episode(network);
    network.advance_days(7);
    network.wait_for_release();
    withdraw_episode(network, THIRD.0);
    schedule_episode(network);
    restore_backup(network, &backup);
    wait_until(|| network.anna.expect_success(&["deposit", "files"]).contains(SCHEDULED.0));
    link
}

fn assert_recovered_programme(network: &mut Network, link: &str) {
    network.assert_programme(link, &[FIRST, CORRECTED]);
    network.assert_unreachable(link, &[("", SECOND.1), THIRD, SCHEDULED]);
    network.anna.stop_process();
    network.advance_days(2);
    network.assert_programme(link, &[FIRST, CORRECTED, SCHEDULED]);
    network.assert_unreachable(link, &[("", SECOND.1), THIRD]);
    network.listener.expect_success(&["get", &compute_link("interview")]);
}

#[test]
fn lost_disk_with_a_custodian() {
    let mut network = Network::start();
    let link = lose_disk_with_a_custodian(&mut network);
    let mut procedure = Procedure::read("lost-disk.md", "From your custodian");
    let listing = procedure.run(&network.anna, "vesna deposit files");
    assert!(listing.contains("1991/interview.mp3"), "{listing}");
    procedure.substitute("HASH", blake3::hash(SCHEDULED.1.as_bytes()).to_hex().as_str());
    procedure.run(&network.anna, "vesna deposit recover HASH 2027-01-08.mp3");
    assert_eq!(network.anna.read_file(SCHEDULED.0), SCHEDULED.1.as_bytes());
    procedure.run_script(&network.anna, "vesna deposit files --json |");
    let expected = [FIRST, CORRECTED, SCHEDULED].map(|(name, text)| (name.into(), text.into()));
    assert_eq!(list_directory(&network.anna.resolve_path(PROGRAMME)), expected);
    assert_eq!(publish_again(&network, true), link);
    assert_recovered_programme(&mut network, &link);
}

#[test]
fn lost_disk_with_a_custodian_and_an_old_copy_of_the_recordings() {
    let mut network = Network::start();
    let link = lose_disk_with_a_custodian(&mut network);
    network.anna.write_file("radio/1991/interview.mp3", b"interview");
    write_episodes(&network.anna, &[FIRST, SECOND, THIRD, SCHEDULED]);
    let output = network.anna.build_command(&["share", "add", "radio"]).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    network.wait_for_deposit();
    network.assert_unreachable(&link, &[("", SECOND.1), THIRD, SCHEDULED]);

    write_episodes(&network.anna, &[CORRECTED]);
    assert_eq!(publish_again(&network, true), link);
    assert_recovered_programme(&mut network, &link);
}

/// Lets the colleague list `link` in a catalog that Boris mirrors, and returns the catalog's link.
fn create_catalog(network: &Network, link: &str, copy_count: u64) -> (String, Procedure) {
    let mut procedure = Procedure::read("publishing.md", "Maintain a catalog");
    procedure.substitute("LINK", link);
    let command = r#"vesna catalog create "Radio archive" --planned-gb 1000"#;
    let catalog_link = find_stable_link(&procedure.run(&network.colleague, command));
    procedure.run(&network.colleague, "vesna catalog add LINK --priority");
    network.boris.expect_success(&["mirror", "quota", "2000"]);
    network.boris.expect_success(&["mirror", "follow", &catalog_link]);
    wait_for_mirror(&network.boris, "copy_count", copy_count);
    (catalog_link, procedure)
}

#[test]
fn lost_disk_without_a_custodian() {
    let mut network = Network::start();
    let link = create_programme(&network, false);
    let backup = save_backup(&network);
    withdraw_episode(&network, THIRD.0);
    // Two episodes and their edition.
    create_catalog(&network, &link, 3).1.abandon();
    restore_backup(&mut network, &backup);
    let mut procedure = Procedure::read("lost-disk.md", "From mirrors and listeners");
    procedure.substitute("LINK", &link);
    procedure.run(&network.anna, "vesna get LINK --output ~/radio/");
    assert_eq!(publish_again(&network, false), link);
    network.assert_programme(&link, &[FIRST, SECOND]);
    network.assert_unreachable(&link, &[THIRD, SCHEDULED]);
    network.advance_days(2);
    network.assert_programme(&link, &[FIRST, SECOND, SCHEDULED]);
}

fn take_over_after_arrest(has_custodian: bool) {
    let mut network = Network::start();
    let link = create_programme(&network, has_custodian);
    network.listener.expect_success(&["publisher", "add", "Evening news", &link]);
    network.listener.expect_success(&["follow", "add", &link]);
    let mut procedure = Procedure::read("publishing.md", "Prepare for an arrest");
    procedure.run(&network.anna, "vesna publisher export root.key");
    procedure.run(&network.anna, "vesna publisher revoke --root --output root.revocation");
    procedure.run(&network.anna, "vesna publisher redirect");
    procedure.run(&network.anna, "vesna publisher revoke --output working.revocation");
    for name in ["root.key", "root.revocation", "working.revocation"] {
        let [source, destination] =
            [&network.anna, &network.colleague].map(|node| node.resolve_path(name));
        fs::rename(source, destination).unwrap();
    }
    network.wait_for_deposit();
    network.assert_programme(&link, &[FIRST, SECOND, THIRD]);
    withdraw_episode(&network, THIRD.0);
    network.assert_programme(&link, &[FIRST, SECOND]);
    network.colleague.expect_success(&["get", &link, "--output", "radio/"]);

    // Whoever has the computer signs a false episode, and leaves the node running.
    let forged = ("2027-01-09.mp3", "false episode");
    write_episodes(&network.anna, &[forged]);
    network.anna.expect_success(&["publish", &format!("{PROGRAMME}/{}", forged.0), "--at", "now"]);
    network.assert_programme(&link, &[FIRST, SECOND, forged]);

    procedure.substitute(PROGRAMME, &FETCHED_PROGRAMME.replace(' ', "\\ "));
    procedure.substitute("share add ~/radio", "share add ~/radio --downloads");
    procedure.run(&network.colleague, "vesna publisher revoke --from working.revocation");
    procedure.run(&network.colleague, "vesna publisher import root.key");
    procedure.run(&network.colleague, "vesna publisher redirect");
    procedure.run(&network.colleague, "vesna share add ~/radio");
    assert_eq!(find_stable_link(&procedure.run(&network.colleague, CREATE_COLLECTION)), link);
    network.assert_programme(&link, &[FIRST, SECOND]);
    network.anna.kill();
    let path = format!("{FETCHED_PROGRAMME}/{}", SCHEDULED.0);
    network.colleague.write_file(&path, SCHEDULED.1.as_bytes());
    network.colleague.expect_success(&["publish", &path]);
    network.assert_programme(&link, &[FIRST, SECOND, SCHEDULED]);
    network.assert_unreachable(&link, &[THIRD]);

    procedure.run_inline(&network.colleague, "vesna publisher revoke --from root.revocation");
    network.listener.expect_failure(&["get", &link], "is revoked");
}

#[test]
fn arrest_with_a_custodian() {
    take_over_after_arrest(true);
}

#[test]
fn arrest_without_a_custodian() {
    take_over_after_arrest(false);
}

#[test]
fn maintaining_a_catalog() {
    let mut network = Network::start();
    let link = create_programme(&network, false);
    // Three episodes and their edition.
    let (catalog_link, mut procedure) = create_catalog(&network, &link, 4);
    // A mirror hides at most 5% of its bytes, so the archive needs more than the episodes.
    let hash = network.colleague.share_file("concert.mp3", &generate_content(4_000_000));
    network.colleague.expect_success(&["catalog", "add", &hash]);
    network.boris.expect_success(&["mirror", "follow", &catalog_link]);
    wait_for_mirror(&network.boris, "copy_count", 5);
    withdraw_episode(&network, THIRD.0);
    procedure.substitute("HASH", &compute_link(THIRD.1));
    procedure.run(&network.colleague, "vesna catalog remove HASH");
    network.colleague.expect_success(&["catalog", "add", &link, "--priority"]);
    procedure.run(&network.colleague, "vesna catalog health");
    procedure.run(&network.colleague, "vesna catalog list --json");
    network.boris.expect_success(&["mirror", "follow", &catalog_link]);
    wait_for_mirror(&network.boris, "hidden_count", 2);
    wait_for_mirror(&network.boris, "missing_count", 0);
    network.anna.kill();
    network.assert_programme(&link, &[FIRST, SECOND]);
    network.assert_unreachable(&link, &[THIRD]);
    let listing = network.listener.expect_success(&["browse", &catalog_link, "Evening news/2027"]);
    let is_listed = [FIRST, SECOND, THIRD].map(|(name, _)| listing.contains(name));
    assert_eq!(is_listed, [true, true, false], "{listing}");
}

#[test]
fn shutdown_with_a_usb_stick() {
    let mut network = Network::start();
    let link = create_programme(&network, false);
    schedule_episode(&network);
    correct_episode(&network);
    withdraw_episode(&network, THIRD.0);
    network.boris.kill();

    // The stick goes from the publisher to a listener, and from that listener to another.
    for (exporter, importer) in
        [(&network.anna, &network.listener), (&network.listener, &network.stranger)]
    {
        let stick = tempfile::tempdir().unwrap();
        let mut procedure = Procedure::read("blocked.md", "A collection on a USB stick");
        procedure.substitute("LINK", &link);
        for mount_point in ["/media/anna/STICK", "/media/boris/STICK"] {
            procedure.substitute(mount_point, stick.path().to_str().unwrap());
        }
        procedure.run(exporter, "vesna collection export LINK /media/anna/STICK");
        let output = procedure.run(importer, "vesna collection import /media/boris/STICK");
        assert!(output.contains(&link), "{output}");
        let expected = [FIRST, CORRECTED].map(|(name, text)| (name.into(), text.into()));
        let directory = importer.resolve_path("data/downloads/Evening news");
        assert_eq!(list_directory(&directory), expected);
        for text in [SECOND.1, THIRD.0, THIRD.1, SCHEDULED.0, SCHEDULED.1] {
            assert!(!crate::downloads::has_trace(stick.path(), text), "the stick has {text}");
        }
    }

    // Once the network is back, the imported directory continues with the next edition.
    connect_friends([(&network.anna, "Anna"), (&network.listener, "Dina")]);
    network.advance_days(2);
    let directory = network.assert_programme(&link, &[FIRST, CORRECTED, SCHEDULED]);
    assert!(directory.ends_with("downloads/Evening news"), "{directory}");
}

#[test]
fn russian_pages_print_the_same_commands() {
    for page in ["blocked", "box", "listening", "lost-disk"] {
        let [english, russian] =
            ["md", "ru.md"].map(|suffix| manual::list_command_words(&format!("{page}.{suffix}")));
        assert_eq!(english, russian, "{page}");
    }
}
