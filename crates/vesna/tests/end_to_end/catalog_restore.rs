//! `catalog restore` beside other commands, and after the loss of a working key.

use std::fs;
use std::process::{Command, Stdio};

use crate::browse::list_names;
use crate::catalogs::{create_catalog, get_text, remove_node, start_mirror, wait_for_mirror};
use crate::deposit_withdrawals::wait_until_complete;
use crate::deposits::{get_status, start_deposit, wait_for_deposit};
use crate::harness::{TestNode, start_line, wait_until};
use crate::mirror::get_mirror_status;

/// Runs `publisher ACTION` for the file `key`.
fn transfer_key(node: &TestNode, action: &str) {
    node.write_file("secret", b"a passphrase for the key");
    node.expect_success(&["publisher", action, "key", "--key-passphrase-file", "secret"]);
}

#[test]
fn root_key_restores_the_catalog_of_a_lost_working_key_by_its_link() {
    let [mut maintainer, mirror, successor] = start_line();
    let link = create_catalog(&maintainer);
    transfer_key(&maintainer, "export");
    maintainer.expect_success(&["publisher", "redirect"]);
    maintainer.expect_success(&["catalog", "add", &maintainer.share_file("1.mp3", b"1")]);
    start_mirror(&mirror, &link);
    // The recording and the redirect.
    wait_for_mirror(&mirror, "copy_count", 2);
    wait_for_mirror(&mirror, "is_idle", true);
    remove_node(&mut maintainer, &mirror);

    successor.write_file("key", &maintainer.read_file("key"));
    transfer_key(&successor, "import");
    successor.expect_success(&["publisher", "redirect"]);
    mirror.expect_success(&["mirror", "follow", &link]);
    wait_until(|| get_mirror_status(&mirror)["unlisted_count"] != 0);
    let catalog = successor.query_json(&["catalog", "restore", &link]).remove(0);
    assert_eq!(get_text(&catalog, "stable_link"), link);
    assert_eq!(list_names(&mirror, &[&link]), ["1.mp3"]);
}

#[test]
#[cfg(unix)]
fn withdrawal_does_not_wait_for_a_restore_that_waits_for_the_custodian() {
    let [mut maintainer, custodian] = start_line();
    maintainer.share_file("witness.mp3", b"witness");
    start_deposit(&maintainer, &custodian);
    wait_for_deposit(&maintainer, "complete", [0, 0, 1, 0]);
    let link = maintainer.expect_success(&["catalog", "create", "Archive", "--planned-gb", "1000"]);
    let lines = (0..300).map(|index: u32| {
        let (hash, name) = (blake3::hash(&index.to_be_bytes()).to_string(), format!("{index}.mp3"));
        serde_json::json!({ "hash": hash, "name": name, "size": 2_000_000_000 }).to_string()
    });
    maintainer.write_file("files.jsonl", Vec::from_iter(lines).join("\n").as_bytes());
    maintainer.expect_success(&["catalog", "add", "--files", "files.jsonl"]);
    wait_until(|| get_status(&maintainer)["own"]["waiting"]["file_count"].as_u64() > Some(300));
    wait_until_complete(&maintainer);
    maintainer.stop_process();
    let shard_directory = maintainer.resolve_path("data/catalogs");
    fs::remove_dir_all(&shard_directory).unwrap();
    maintainer.run(&[]);
    wait_until_complete(&maintainer);

    let mut command = maintainer.build_command(&["catalog", "restore", link.trim()]);
    let mut restore = command.stdout(Stdio::null()).spawn().unwrap();
    wait_until(|| fs::read_dir(&shard_directory).is_ok_and(|mut files| files.next().is_some()));
    crate::harness::send_signal("STOP", custodian.get_process_id());
    let mut withdrawal = maintainer.build_command(&["share", "remove", "radio"]).spawn().unwrap();
    wait_for_exit(&mut withdrawal);
    crate::harness::send_signal("CONT", custodian.get_process_id());
    wait_for_exit(&mut restore);
    assert_eq!(maintainer.query_json(&["status"])[0]["shared_file_count"], 0);
    assert_eq!(maintainer.query_json(&["catalog", "restore", link.trim()])[0]["file_count"], 300);
}

fn wait_for_exit(child: &mut std::process::Child) {
    wait_until(|| child.try_wait().unwrap().is_some());
}

#[test]
fn copied_directory_signs_no_catalog_until_a_mirror_confirms_it() {
    let [mut maintainer, _entry, mut mirror] = start_line();
    let link = create_catalog(&maintainer);
    maintainer.expect_success(&["catalog", "add", &maintainer.share_file("1.mp3", b"1")]);
    start_mirror(&mirror, &link);
    wait_for_mirror(&mirror, "copy_count", 1);
    mirror.stop_process();
    maintainer.stop_process();
    let [path, copy_path] = ["data", "copy"].map(|name| maintainer.resolve_path(name));
    assert!(Command::new("cp").arg("-a").args([&path, &copy_path]).status().unwrap().success());
    fs::remove_dir_all(&path).unwrap();
    fs::rename(copy_path, path).unwrap();
    maintainer.run(&[]);
    maintainer.wait_for_friends();

    // Another signature does not show that the catalog is current.
    let hash = maintainer.share_file("News/2.mp3", b"2");
    maintainer.expect_success(&["collection", "create", "radio/News", "--sign"]);
    maintainer.expect_failure(&["catalog", "add", &hash], "restored or copied");
    mirror.run(&[]);
    let mut addition = maintainer.build_command(&["catalog", "add", &hash]);
    wait_until(|| addition.output().unwrap().status.success());
    mirror.stop_process();
    maintainer.expect_success(&["catalog", "remove", &hash]);
}

#[test]
#[should_panic(expected = "known issue: the outdated catalog is signed")]
fn known_issue_outdated_maintainer_signs_while_the_newer_edition_is_offline() {
    let [outdated, _entry, mut current] = start_line();
    let link = create_catalog(&outdated);
    transfer_key(&outdated, "export");
    current.write_file("key", &outdated.read_file("key"));
    transfer_key(&current, "import");
    current.expect_success(&["catalog", "restore", &link]);
    current.expect_success(&["catalog", "add", &current.share_file("1.mp3", b"1")]);
    current.stop_process();
    // Nothing on its disk differs from a snapshot of that time.
    let hash = outdated.share_file("2.mp3", b"2");
    let output = outdated.build_command(&["catalog", "add", &hash]).output().unwrap();
    assert!(!output.status.success(), "known issue: the outdated catalog is signed");
}

#[test]
#[should_panic(expected = "known issue: the removed file is listed")]
fn known_issue_restore_undoes_a_removal_that_reached_no_mirror() {
    let [mut maintainer, _entry, successor, mut mirror] = start_line();
    let (link, hash) = (create_catalog(&maintainer), maintainer.share_file("1.mp3", b"1"));
    maintainer.expect_success(&["catalog", "add", &hash]);
    start_mirror(&mirror, &link);
    wait_for_mirror(&mirror, "copy_count", 1);
    mirror.stop_process();
    maintainer.expect_success(&["catalog", "remove", &hash]);
    maintainer.stop_process();
    mirror.run(&[]);
    let mut restore = successor.build_command(&["catalog", "restore", &link]);
    wait_until(|| restore.output().unwrap().status.success());
    let file_count = &successor.query_json(&["catalog", "list"])[0]["file_count"];
    assert_eq!(file_count, 0, "known issue: the removed file is listed");
}

#[test]
fn new_catalog_keeps_the_shards_that_have_outlasted_the_restore_of_a_backup() {
    let [mut maintainer, _entry] = start_line();
    create_catalog(&maintainer);
    maintainer.expect_success(&["catalog", "add", &maintainer.share_file("1.mp3", b"1")]);
    // A stop saves the entry's address.
    maintainer.stop_process();
    let mut restored = crate::backup::export_to_new_home(&maintainer);
    let shard_directory = restored.resolve_path("data/catalogs");
    fs::create_dir_all(&shard_directory).unwrap();
    let mut expected_paths = Vec::new();
    for entry in fs::read_dir(maintainer.resolve_path("data/catalogs")).unwrap().flatten() {
        let path = shard_directory.join(entry.file_name());
        fs::copy(entry.path(), &path).unwrap();
        expected_paths.push(path);
    }
    assert!(!expected_paths.is_empty());
    crate::backup::import_and_run(&mut restored);
    restored.expect_success(&["friend", "restore", "--direct", "next"]);
    restored.wait_for_friends();
    restored.expect_success(&["catalog", "create", "Second", "--planned-gb", "0.1"]);
    restored.expect_success(&["catalog", "add", &restored.share_file("2.mp3", b"2")]);
    assert!(expected_paths.iter().all(|path| path.exists()), "a shard is deleted");
}
