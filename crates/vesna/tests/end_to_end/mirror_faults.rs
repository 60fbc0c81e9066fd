//! Mirrors, catalogs and custodians whose settings, disks or maintainers go wrong.

use std::fs;
use std::io::Write;
use std::path::PathBuf;
use std::process::{Command, Stdio};

use serde_json::{Value, json};

use crate::backup::{export_to_new_home, import_and_run};
use crate::catalog_review::expect_undecided;
use crate::catalogs::{create_catalog, remove_node, start_mirror, wait_for_mirror};
use crate::deposits::{get_status, search_names, start_deposit, wait_for_deposit};
use crate::editions::{export_key, import_key};
use crate::harness::{TestNode, generate_content, start_line, wait_until};
use crate::mirror::get_mirror_status;
use crate::upgrade::PASSPHRASE_OPTIONS;
use crate::upgrade_fb2d487::Fixture;

/// Lets `mirror` copy one file of `maintainer` for each of `names`. Returns the catalog's link.
fn mirror_files(maintainer: &TestNode, mirror: &TestNode, names: &[&str]) -> String {
    let hashes =
        Vec::from_iter(names.iter().map(|name| maintainer.share_file(name, name.as_bytes())));
    let link = create_catalog(maintainer);
    let hashes = Vec::from_iter(hashes.iter().map(String::as_str));
    maintainer.expect_success(&[&["catalog", "add"], &hashes[..]].concat());
    start_mirror(mirror, &link);
    wait_for_mirror(mirror, "copy_count", names.len());
    link
}

/// Makes `custodian` store a deposit for each of its two neighbours in a line.
fn accept_neighbours(previous: &TestNode, custodian: &TestNode, next: &TestNode) {
    custodian.expect_success(&["mirror", "quota", "1"]);
    let depositors = [(previous, "previous", "next"), (next, "next", "previous")];
    for (depositor, name, custodian_name) in depositors {
        depositor.expect_success(&["deposit", "request", custodian_name]);
        wait_until(|| get_status(custodian)["requests"] == json!([name]));
        custodian.expect_success(&["deposit", "accept", name, "--quota-gb", "0.1"]);
    }
}

pub(crate) fn find_largest_file(directory: PathBuf) -> PathBuf {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.max_by_key(|path| path.metadata().unwrap().len()).unwrap()
}

/// Replaces the line of `mirror_quota_gb` in the configuration of a stopped node by `line`.
fn replace_quota_line(node: &TestNode, line: &str) {
    let text = String::from_utf8(node.read_file("data/config.toml")).unwrap();
    let lines = text.lines().filter(|other| !other.starts_with("mirror_quota_gb"));
    node.write_file("data/config.toml", Vec::from_iter(lines.chain([line])).join("\n").as_bytes());
}

#[test]
fn quota_of_zero_at_a_start_forgets_the_catalog_but_no_purge() {
    let [maintainer, mut mirror] = start_line();
    let link = mirror_files(&maintainer, &mirror, &["Эфир 1.mp3", "Эфир 2.mp3"]);
    mirror.expect_success(&["mirror", "purge", &blake3::hash("Эфир 1.mp3".as_bytes()).to_hex()]);
    mirror.stop_process();
    replace_quota_line(&mirror, "mirror_quota_gb = 0");
    mirror.run(&[]);
    assert_eq!(get_mirror_status(&mirror)["catalog"], Value::Null);

    // A link that is chosen before the quota lasts until there is one.
    mirror.expect_success(&["mirror", "follow", &link]);
    mirror.kill();
    mirror.run(&[]);
    mirror.expect_success(&["mirror", "quota", "0.1"]);
    wait_for_settled_mirror(&mirror);
    assert_eq!(get_mirror_status(&mirror)["copy_count"], 1);
}

#[test]
fn configuration_without_a_quota_starts_no_node_and_deletes_no_copy() {
    let [mut maintainer, mut mirror] = start_line();
    mirror_files(&maintainer, &mirror, &["1.mp3"]);
    maintainer.kill();
    mirror.stop_process();
    replace_quota_line(&mirror, "");
    let mut process = mirror.build_command(&["run"]).stderr(Stdio::piped()).spawn().unwrap();
    let key_path = mirror.resolve_path("data/mirror-key.vesna");
    wait_until(|| process.try_wait().unwrap().is_some() || !key_path.exists());
    let _ = process.kill();
    let stderr = String::from_utf8(process.wait_with_output().unwrap().stderr).unwrap();
    assert!(stderr.contains("mirror_quota_gb"), "{stderr}");
    replace_quota_line(&mirror, "mirror_quota_gb = 0.1");
    mirror.run(&[]);
    wait_for_mirror(&mirror, "copy_count", 1);
}

#[test]
fn purge_outlasts_a_damaged_state_and_a_restore() {
    let [maintainer, mut mirror] = start_line();
    let link = mirror_files(&maintainer, &mirror, &["1.mp3", "2.mp3"]);
    mirror.expect_success(&["mirror", "purge", &blake3::hash(b"1.mp3").to_hex()]);
    let mut restored = export_to_new_home(&mirror);
    mirror.kill();
    mirror.write_file("data/mirror-state.vesna", b"damaged");
    mirror.write_file("data/mirror-state-copy.vesna", b"damaged");
    mirror.run(&[]);
    wait_for_settled_mirror(&mirror);
    assert_eq!(get_mirror_status(&mirror)["copy_count"], 1);

    mirror.kill();
    import_and_run(&mut restored);
    restored.expect_success(&["friend", "restore", "--direct", "previous"]);
    restored.wait_for_friends();
    start_mirror(&restored, &link);
    wait_for_settled_mirror(&restored);
    assert_eq!(get_mirror_status(&restored)["copy_count"], 1);
}

#[test]
fn purge_of_a_hash_that_is_not_listed_yet_is_reported_and_lasts() {
    let [maintainer, mirror] = &start_line();
    let link = mirror_files(maintainer, mirror, &["1.mp3"]);
    let hashes = ["1.mp3", "2.mp3"].map(|name| maintainer.share_file(name, name.as_bytes()));
    mirror.expect_failure(&["mirror", "purge", &hashes[0], &hashes[1]], "only 1 of the 2");
    maintainer.expect_success(&["catalog", "add", &hashes[1]]);
    mirror.expect_success(&["mirror", "follow", &link]);
    wait_until(|| get_mirror_status(mirror)["catalog"]["file_count"] == 2);
    wait_for_settled_mirror(mirror);
    assert_eq!(get_mirror_status(mirror)["copy_count"], 0);
}

fn wait_for_settled_mirror(mirror: &TestNode) {
    wait_until(|| {
        let status = get_mirror_status(mirror);
        status["is_idle"] == true && status["missing_count"] == 0
    });
}

#[cfg(target_os = "linux")]
#[test]
fn purge_fails_until_it_is_saved() {
    let [maintainer, mut mirror] = start_line();
    mirror.stop_process();
    mirror.run_with_faulty_disk();
    mirror_files(&maintainer, &mirror, &["1.mp3"]);
    let arguments = ["mirror", "purge", &blake3::hash(b"1.mp3").to_string()];
    mirror.set_writes_failing(true);
    (0..2).for_each(|_| mirror.expect_failure(&arguments, "cannot write"));
    mirror.set_writes_failing(false);
    mirror.expect_success(&arguments);
    mirror.kill();
    mirror.run(&[]);
    wait_for_settled_mirror(&mirror);
    assert_eq!(get_mirror_status(&mirror)["copy_count"], 0);
}

#[test]
fn deletion_of_all_copies_fails_if_the_purge_is_not_saved() {
    let [maintainer, mirror] = &start_line();
    mirror_files(maintainer, mirror, &["1.mp3"]);
    mirror.expect_success(&["get", &blake3::hash(b"1.mp3").to_hex()]);
    // No file can replace a directory.
    wait_until(|| {
        let _ = fs::remove_file(mirror.resolve_path("data/mirror-state.vesna"));
        fs::create_dir(mirror.resolve_path("data/mirror-state.vesna")).is_ok()
    });
    mirror.expect_failure(&["download", "delete", "1", "--all-copies"], "cannot write");
}

#[test]
fn mirror_and_custodian_replace_a_truncated_copy_without_a_fetch() {
    let [publisher, custodian] = &start_line();
    start_deposit(publisher, custodian);
    let hash = publisher.share_file("Эфир.mp3", &generate_content(400_000));
    wait_for_deposit(publisher, "complete", [0, 0, 1, 0]);
    let link = create_catalog(custodian);
    let line = json!({ "hash": hash, "name": "Эфир.mp3", "size": 400_000 }).to_string();
    custodian.write_file("files.jsonl", line.as_bytes());
    custodian.expect_success(&["catalog", "add", "--files", "files.jsonl"]);
    custodian.expect_success(&["mirror", "follow", &link]);
    wait_for_mirror(custodian, "copy_count", 1);

    let deposit_path = find_largest_file(custodian.resolve_path("data/deposits"));
    for directory in [deposit_path, custodian.resolve_path("data/mirror")] {
        let path = find_largest_file(directory.clone());
        let len = path.metadata().unwrap().len();
        fs::File::options().write(true).open(path).unwrap().set_len(65_536).unwrap();
        wait_until(|| {
            let mut entries = fs::read_dir(&directory).unwrap().flatten();
            entries.any(|entry| entry.metadata().is_ok_and(|metadata| metadata.len() == len))
        });
        wait_for_deposit(publisher, "complete", [0, 0, 1, 0]);
    }
}

#[test]
fn copy_that_is_fetched_again_still_counts_toward_the_limit_of_its_generation() {
    let [maintainer, mut mirror] = start_line();
    let names = ["Эфир 1.mp3", "Эфир 2.mp3"];
    let hashes = names.map(|name| maintainer.share_file(name, name.as_bytes()));
    let large_hash = maintainer.share_file("large.mp3", &generate_content(2_000_000));
    let link = create_catalog(&maintainer);
    maintainer.expect_success(&["catalog", "add", &hashes[0], &hashes[1], &large_hash]);
    start_mirror(&mirror, &link);
    wait_for_mirror(&mirror, "copy_count", 3);
    for is_absent in [false, true] {
        mirror.stop_process();
        let path = find_largest_file(mirror.resolve_path("data/mirror"));
        let content = fs::read(&path).unwrap();
        match is_absent {
            true => fs::remove_file(&path).unwrap(),
            false => fs::write(&path, &content[..1_000_000]).unwrap(),
        }
        mirror.run(&[]);
        wait_for_mirror(&mirror, "copy_count", 3);
        if is_absent {
            mirror.stop_process();
            fs::write(path, content).unwrap();
            mirror.run(&[]);
        }
    }

    maintainer.wait_for_friends();
    expect_undecided(&maintainer, &["share", "remove", "radio"]);
    maintainer.expect_success(&["catalog", "remove", &hashes[0], &hashes[1]]);
    let lines = hashes.map(|hash| {
        json!({ "hash": hash, "name": "Эфир renamed.mp3", "size": names[0].len() }).to_string()
    });
    maintainer.write_file("files.jsonl", lines.join("\n").as_bytes());
    maintainer.expect_success(&["catalog", "add", "--withdrawn", "--files", "files.jsonl"]);
    mirror.expect_success(&["mirror", "follow", &link]);
    wait_until(|| search_names(&maintainer) == ["Эфир renamed.mp3"; 2]);
}

/// Lets `node` share, list and follow one file, and waits for the end of an attempt to copy it.
fn follow_own_file(node: &TestNode) {
    let hash = node.share_file("Эфир 1.mp3", b"1");
    let link = create_catalog(node);
    node.expect_success(&["catalog", "add", &hash]);
    start_mirror(node, &link);
    wait_until(|| {
        let status = get_mirror_status(node);
        status["copy_count"] != 0 || status["failed_count"] != 0
    });
}

#[test]
fn mirror_imports_a_listed_file_that_only_its_own_library_has() {
    let [node, listener] = start_line();
    follow_own_file(&node);
    node.share_file("Эфир unlisted.mp3", b"2");
    let status = &node.query_json(&["mirror", "import", "--library"])[0];
    assert_eq!((&status["imported_count"], &status["skipped_count"]), (&json!(1), &json!(1)));
    assert_eq!(get_mirror_status(&node)["copy_count"], 1, "the mirror has no copy");
    wait_for_mirror(&node, "missing_count", 0);
    let output = node.build_command(&["share", "remove", "radio"]).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("mirror purge"));
    assert_eq!(search_names(&listener), ["Эфир 1.mp3"]);
}

#[test]
fn own_mirror_does_not_offer_a_withdrawn_file_of_the_library() {
    let [node, listener] = start_line();
    follow_own_file(&node);
    assert_eq!(search_names(&listener), ["Эфир 1.mp3"]);
    expect_undecided(&node, &["share", "remove", "radio/Эфир 1.mp3"]);
    assert_eq!(search_names(&listener), [""; 0]);
}

#[test]
fn share_removal_reports_the_copy_in_the_own_mirror() {
    let [maintainer, mirror] = start_line();
    let name = "Эфир 1.mp3";
    mirror_files(&maintainer, &mirror, &[name]);
    expect_undecided(&maintainer, &["share", "remove", "radio"]);
    mirror.share_file(name, name.as_bytes());
    let output = mirror.build_command(&["share", "remove", "radio/Эфир 1.mp3"]).output().unwrap();
    assert!(output.status.success());
    assert!(
        String::from_utf8_lossy(&output.stderr).contains("mirror purge")
            || search_names(&maintainer).is_empty(),
        "the copy is offered without a notice"
    );
}

#[test]
fn mirror_repairs_a_damaged_chunk_that_its_own_user_has_read() {
    let [maintainer, mirror] = &start_line();
    // The next pass that reads every chunk is a week after the one for this file.
    let link = mirror_files(maintainer, mirror, &["1.mp3"]);
    let hash = maintainer.share_file("2.mp3", &generate_content(400_000));
    std::thread::sleep(std::time::Duration::from_secs(6));
    maintainer.expect_success(&["catalog", "add", &hash]);
    mirror.expect_success(&["mirror", "follow", &link]);
    wait_for_mirror(mirror, "copy_count", 2);
    let path = find_largest_file(mirror.resolve_path("data/mirror"));
    let (mut content, range) = (fs::read(&path).unwrap(), 200_000..200_064);
    content[range.clone()].fill(0);
    fs::File::options().write(true).open(&path).unwrap().write_all(&content).unwrap();
    mirror.expect_success(&["get", &hash]);
    wait_until(|| fs::read(&path).unwrap()[range.clone()] != [0; 64]);
}

#[test]
fn mirror_of_a_depositor_offers_neither_her_recording_nor_a_gap_that_names_it() {
    let [mut maintainer, publisher, custodian] = start_line();
    publisher.share_file("Эфир 1.mp3", "Эфир 1.mp3".as_bytes());
    mirror_files(&maintainer, &publisher, &["Эфир 1.mp3", "Эфир 2.mp3"]);
    remove_node(&mut maintainer, &publisher);
    publisher.expect_success(&["deposit", "request", "next"]);
    assert_eq!(search_names(&custodian), [""; 0]);
    assert!(publisher.expect_success(&["mirror", "status"]).contains("offers none"));
    publisher.expect_success(&["deposit", "stop", "--yes"]);
    assert_eq!(search_names(&custodian), ["Эфир 1.mp3", "Эфир 2.mp3"]);
}

#[test]
fn later_depositor_does_not_rename_a_file_at_a_common_custodian() {
    let [previous, custodian, next] = &start_line();
    accept_neighbours(previous, custodian, next);
    // Each is first once, so the order of the deposits' IDs does not matter.
    for (number, order) in [(1, [previous, next]), (2, [next, previous])] {
        for (depositor, label) in order.into_iter().zip(["true", "forged"]) {
            depositor.share_file(&format!("Эфир {number} {label}.mp3"), &[number]);
            wait_until(|| {
                depositor.build_command(&["deposit", "release"]).output().unwrap();
                get_status(depositor)["own"]["released"]["file_count"] == number
            });
        }
    }
    assert_eq!(search_names(previous), ["Эфир 1 true.mp3", "Эфир 2 true.mp3"]);
}

#[test]
fn maintainer_with_an_outdated_catalog_signs_nothing_until_it_has_restored_the_newest() {
    let [mut outdated, mut current] = start_line();
    let link = create_catalog(&outdated);
    import_key(&current, &export_key(&outdated));
    current.expect_success(&["catalog", "restore", &link]);
    current.expect_success(&["catalog", "add", &current.share_file("1.mp3", b"first")]);

    // Nothing on its disk differs from an image of that time.
    let arguments = ["catalog", "add", &outdated.share_file("2.mp3", b"second")];
    current.stop_process();
    outdated.stop_process();
    outdated.run(&[]);
    outdated.expect_failure(&arguments, "is online");
    current.run(&[]);
    outdated.wait_for_friends();
    outdated.expect_failure(&arguments, "catalog restore");
    outdated.expect_success(&["catalog", "restore", &link]);
    assert_eq!(outdated.query_json(&arguments)[0]["file_count"], 2);
    current.expect_failure(&["catalog", "create", "Архив", "--planned-gb", "1"], "catalog restore");
}

#[test]
fn mirror_keeps_a_file_that_an_outdated_maintainer_omits_but_not_one_that_is_rolled_back() {
    let [mut maintainer, listener, mut mirror] = start_line();
    let link = mirror_files(&maintainer, &mirror, &["0.mp3"]);
    let first_edition = maintainer.query_json(&["catalog", "list"]).remove(0);
    let [path, image_path] = ["data", "image"].map(|name| maintainer.resolve_path(name));
    maintainer.stop_process();
    assert!(Command::new("cp").arg("-a").args([&path, &image_path]).status().unwrap().success());
    maintainer.run(&[]);
    maintainer.wait_for_friends();
    maintainer.expect_success(&["catalog", "add", &maintainer.share_file("Эфир 1.mp3", b"1")]);
    mirror.expect_success(&["mirror", "follow", &link]);
    wait_for_mirror(&mirror, "copy_count", 2);

    mirror.stop_process();
    maintainer.kill();
    fs::remove_file(maintainer.resolve_path("radio/Эфир 1.mp3")).unwrap();
    fs::remove_dir_all(&path).unwrap();
    fs::rename(image_path, path).unwrap();
    maintainer.run(&[]);
    maintainer.wait_for_friends();
    let hashes = ["2.mp3", "3.mp3"].map(|name| maintainer.share_file(name, name.as_bytes()));
    maintainer.expect_failure(&["catalog", "add", &hashes[0]], "restored or copied");
    maintainer.expect_success(&["catalog", "restore", &link]);
    maintainer.expect_success(&["catalog", "add", &hashes[0], &hashes[1]]);
    mirror.run(&[]);
    mirror.wait_for_friends();
    mirror.expect_success(&["mirror", "follow", &link]);
    wait_for_mirror(&mirror, "copy_count", 4);
    wait_for_settled_mirror(&mirror);
    assert_eq!(search_names(&listener), ["Эфир 1.mp3"]);

    maintainer.expect_success(&["catalog", "restore", first_edition["hash"].as_str().unwrap()]);
    mirror.expect_success(&["mirror", "follow", &link]);
    wait_for_mirror(&mirror, "hidden_count", 1);
    assert_eq!(search_names(&listener), ["Эфир 1.mp3"]);
}

#[test]
fn mirror_of_the_planned_size_offers_every_copy_after_the_catalog_has_outgrown_it() {
    let [mut maintainer, mirror, listener] = start_line();
    let link = maintainer.expect_success(&["catalog", "create", "Архив", "--planned-gb", "0.05"]);
    // These are 90% of the planned size, and then 97.5%.
    let names = Vec::from_iter((0..39).map(|number| format!("Эфир {number:02}.mp3")));
    let hashes = Vec::from_iter(
        (names.iter().zip(1_250_000..))
            .map(|(name, len)| maintainer.share_file(name, &generate_content(len))),
    );
    let hashes = Vec::from_iter(hashes.iter().map(String::as_str));
    maintainer.expect_success(&[&["catalog", "add"], &hashes[..36]].concat());
    mirror.expect_success(&["mirror", "quota", "0.05"]);
    mirror.expect_success(&["mirror", "follow", link.trim()]);
    wait_for_mirror(&mirror, "copy_count", 36);

    maintainer.expect_success(&[&["catalog", "add"], &hashes[36..]].concat());
    mirror.expect_success(&["mirror", "follow", link.trim()]);
    wait_until(|| {
        let status = get_mirror_status(&mirror);
        status["catalog"]["file_count"] == 39 && status["is_idle"] == true
    });
    assert_eq!(get_mirror_status(&mirror)["unlisted_count"], 0);
    remove_node(&mut maintainer, &mirror);
    assert_eq!(search_names(&listener).get(..36), Some(&names[..36]));
}

#[test]
fn restore_without_the_shard_of_an_offline_mirror_hides_only_withdrawn_files() {
    let [mut maintainer, listener, mut mirror] = start_line();
    let names = ["Эфир 1.mp3", "Эфир 2.mp3"];
    let link = mirror_files(&maintainer, &mirror, &names);
    mirror.stop_process();
    maintainer.kill();
    fs::remove_dir_all(maintainer.resolve_path("data/catalogs")).unwrap();
    maintainer.run(&[]);
    maintainer.wait_for_friends();
    let output = maintainer.build_command(&["share", "remove", "radio"]).output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert_eq!(output.status.code(), Some(1), "{stderr}");
    assert!(stderr.starts_with("Stopped offering 2 files.\nerror: cannot compare"), "{stderr}");
    let restored = maintainer.query_json(&["catalog", "restore", &link, "--drop-missing"]);
    assert_eq!(restored[0]["file_count"], 0);

    mirror.run(&[]);
    mirror.wait_for_friends();
    mirror.expect_success(&["mirror", "follow", &link]);
    wait_until(|| get_mirror_status(&mirror)["catalog"]["file_count"] == 0);
    wait_for_settled_mirror(&mirror);
    assert_eq!(search_names(&listener), names);
    maintainer.expect_success(&["catalog", "remove", &blake3::hash(names[1].as_bytes()).to_hex()]);
    mirror.expect_success(&["mirror", "follow", &link]);
    wait_for_mirror(&mirror, "hidden_count", 1);
    assert_eq!(search_names(&listener), names[..1]);
}

#[test]
fn restored_maintainer_continues_from_the_edition_that_waits_at_its_custodian() {
    let [mut maintainer, custodian] = start_line();
    let link = create_catalog(&maintainer);
    start_deposit(&maintainer, &custodian);
    wait_for_deposit(&maintainer, "complete", [0, 0, 1, 0]);
    maintainer.expect_success(&["catalog", "add", &maintainer.share_file("1.mp3", b"first")]);
    wait_for_deposit(&maintainer, "complete", [0, 4, 1, 0]);
    let mut restored = export_to_new_home(&maintainer);
    maintainer.kill();
    import_and_run(&mut restored);
    let early_output = restored.build_command(&["catalog", "restore", &link]).output().unwrap();
    restored.expect_success(&["friend", "restore", "--direct", "next"]);
    wait_for_deposit(&restored, "complete", [0, 4, 1, 3]);
    assert_eq!(restored.query_json(&["catalog", "restore", &link])[0]["file_count"], 1);
    assert!(String::from_utf8_lossy(&early_output.stderr).contains("custodian is online"));
}

#[test]
fn upgrade_keeps_a_link_only_if_it_was_chosen_while_the_mirror_was_off() {
    for was_mirror_on in [false, true] {
        let mut fixture = Fixture::extract();
        let mirror = &mut fixture.custodian;
        replace_quota_line(mirror, "mirror_quota_gb = 0");
        if !was_mirror_on {
            fs::remove_dir_all(mirror.resolve_path("data/mirror")).unwrap();
            fs::remove_file(mirror.resolve_path("data/mirror-key.vesna")).unwrap();
        }
        for _ in 0..2 {
            mirror.run(PASSPHRASE_OPTIONS);
            assert_eq!(get_mirror_status(mirror)["catalog"].is_null(), was_mirror_on);
            mirror.stop_process();
        }
    }
}

#[cfg(target_os = "linux")]
#[test]
fn mirror_that_cannot_write_offers_nothing_until_it_has_stored_a_withdrawal() {
    let [maintainer, mut mirror] = start_line();
    mirror.stop_process();
    mirror.run_with_faulty_disk();
    mirror.wait_for_friends();
    let names = ["Эфир 1.mp3", "Эфир 2.mp3"];
    let link = mirror_files(&maintainer, &mirror, &names);
    wait_for_settled_mirror(&mirror);
    mirror.set_writes_failing(true);
    expect_undecided(&maintainer, &["share", "remove", "radio"]);
    maintainer.expect_success(&["catalog", "remove", &blake3::hash(names[0].as_bytes()).to_hex()]);
    // This command starts a lookup, and may fail to store its result.
    mirror.build_command(&["mirror", "follow", &link]).output().unwrap();
    wait_until(|| mirror.expect_success(&["mirror", "status"]).contains("offers nothing"));
    assert_eq!(search_names(&maintainer), [""; 0]);

    mirror.set_writes_failing(false);
    wait_for_mirror(&mirror, "hidden_count", 1);
    wait_until(|| get_mirror_status(&mirror)["write_failure"].is_null());
    wait_for_settled_mirror(&mirror);
    assert_eq!(search_names(&maintainer), names[1..]);
    drop(maintainer);
    mirror.stop_process();
    mirror.run(&[]);
    wait_for_mirror(&mirror, "hidden_count", 1);
}

#[test]
fn refused_link_changes_no_quota_and_refused_quota_no_link() {
    let [maintainer, mirror] = &start_line();
    maintainer.write_file("radio/Серия/1.mp3", b"episode");
    maintainer.expect_success(&["share", "add", "radio"]);
    let edition = maintainer.query_json(&["collection", "create", "radio/Серия", "--sign"]);
    let link = json!(create_catalog(maintainer));
    let follow_link = |link: &Value, quota_gb: f64| {
        let request = json!({ "link": link, "settings": { "mirror_quota_gb": quota_gb } });
        crate::downloads::connect_client(mirror).post::<Value>("mirror/follow", &request)
    };
    assert!(follow_link(&edition[0]["stable_link"], 0.5).is_err());
    assert!(follow_link(&link, -1.0).is_err());
    let status = get_mirror_status(mirror);
    assert_eq!((&status["quota_bytes"], &status["catalog"]), (&json!(0), &Value::Null));
    let status = follow_link(&link, 0.5).unwrap();
    assert_eq!((&status["quota_bytes"], &status["catalog"]["link"]), (&json!(500_000_000), &link));
}

#[test]
fn quota_of_zero_deletes_only_the_copies_of_this_mirror() {
    let [maintainer, mirror] = start_line();
    let hash = blake3::hash(b"own").to_hex();
    let paths = [format!("data/mirror/{hash}"), format!("data/mirror/{hash}.mp3")];
    mirror_files(&maintainer, &mirror, &["1.mp3"]);
    let copy_path = find_largest_file(mirror.resolve_path("data/mirror"));
    let other_path = format!("data/mirror/{}", copy_path.file_name().unwrap().display());
    let mut other = maintainer;
    other.stop_process();
    other.write_file(&other_path, &fs::read(&copy_path).unwrap());
    replace_quota_line(&other, "mirror_quota_gb = 0");
    other.run(&[]);
    other.expect_success(&["mirror", "quota", "0"]);
    assert!(other.resolve_path(&other_path).exists(), "another node's copy is deleted");

    paths.iter().for_each(|path| mirror.write_file(path, b"own"));
    mirror.expect_success(&["mirror", "quota", "0"]);
    assert!(!copy_path.exists());
    mirror.expect_success(&["wipe", "--yes"]);
    assert!(paths.iter().all(|path| mirror.read_file(path) == b"own"));
}
