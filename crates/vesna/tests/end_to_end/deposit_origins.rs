//! A command reaches the deposited files that the library no longer has under their paths.

use std::fs;

use serde_json::json;
use vesna_proto::mirror::IndexNode;

use crate::api::send_as_owner;
use crate::backup::{export_to_new_home, import_and_run};
use crate::catalog_review::expect_undecided;
use crate::deposit_withdrawals::{count_stored_files, restore_backup, wait_until_complete};
use crate::deposits::{get_status, search_names, start_deposit, wait_for_deposit};
use crate::harness::{TestNode, start_line, wait_until};

/// Returns the state and the directory of the deposited file with `content`.
fn get_description(publisher: &TestNode, content: &str) -> [String; 2] {
    let hash = blake3::hash(content.as_bytes()).to_string();
    let files = publisher.query_json(&["deposit", "files"]);
    let file = files.iter().find(|file| file["hash"] == hash).expect("the deposit has the file");
    ["state", "directory"].map(|key| file[key].as_str().unwrap_or_default().to_owned())
}

fn create_edition(publisher: &TestNode, directory: &str) -> String {
    let arguments = ["collection", "create", directory, "--sign", "--title", "Серия"];
    publisher.query_json(&arguments)[0]["stable_link"].as_str().unwrap().to_owned()
}

/// Renames and accepts a directory, and waits until the deposit has the file `present` in `directory`.
fn rename_directory(publisher: &TestNode, old_path: &str, new_path: &str, directory: &str) {
    fs::rename(publisher.resolve_path(old_path), publisher.resolve_path(new_path)).unwrap();
    publisher.expect_success(&["share", "accept"]);
    wait_until(|| get_description(publisher, "present")[1] == directory);
    wait_until_complete(publisher);
}

/// Releases two files in each of two directories, and pins and deletes one file of each.
fn deposit_missing_files(publisher: &TestNode, custodian: &TestNode) {
    let files =
        [("ivanov", "deleted"), ("ivanov", "present"), ("other", "older"), ("other", "newer")];
    for (directory, name) in files {
        publisher.share_file(&format!("{directory}/Эфир {name}.mp3"), name.as_bytes());
    }
    start_deposit(publisher, custodian);
    wait_for_deposit(publisher, "complete", [0, 0, 4, 0]);
    for (directory, name) in [("ivanov", "deleted"), ("other", "older")] {
        publisher.expect_success(&["deposit", "pin", &blake3::hash(name.as_bytes()).to_hex()]);
        fs::remove_file(publisher.resolve_path(format!("radio/{directory}/Эфир {name}.mp3")))
            .unwrap();
    }
    wait_for_deposit(publisher, "complete", [0, 0, 4, 2]);
}

/// Restores a backup of `publisher` beside its share, and returns the path of that.
fn restore_publisher(publisher: &mut TestNode) -> (TestNode, String) {
    let path = publisher.resolve_path("radio").to_str().unwrap().to_owned();
    publisher.stop_process();
    let mut restored = export_to_new_home(publisher);
    import_and_run(&mut restored);
    restored.expect_success(&["friend", "restore", "--direct", "next"]);
    (std::mem::replace(publisher, restored), path)
}

#[test]
fn removal_of_a_collection_deletes_the_edition_from_before_a_rename() {
    for withdraws_successor in [false, true] {
        let [publisher, custodian] = &start_line();
        publisher.share_file("evening/Эфир 1.mp3", b"present");
        create_edition(publisher, "radio/evening");
        start_deposit(publisher, custodian);
        wait_for_deposit(publisher, "complete", [0, 0, 2, 0]);
        rename_directory(publisher, "radio/evening", "radio/night", "night");
        publisher.share_file("night/Эфир 2.mp3", b"second");
        create_edition(publisher, "radio/night");
        wait_for_deposit(publisher, "complete", [0, 2, 2, 0]);
        if withdraws_successor {
            publisher.expect_success(&["share", "remove", "radio/night/Эфир 2.mp3"]);
        }
        publisher.expect_success(&["collection", "remove", "radio/night"]);
        wait_until_complete(publisher);
        assert_eq!(count_stored_files(custodian), if withdraws_successor { 1 } else { 2 });
    }
}

#[test]
fn deleted_file_stays_hidden_whatever_happens_to_its_directory() {
    let [mut publisher, custodian, stranger] = start_line();
    for name in ["deleted", "present"] {
        publisher.share_file(&format!("ivanov/Эфир {name}.mp3"), name.as_bytes());
    }
    start_deposit(&publisher, &custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 2, 0]);
    fs::remove_file(publisher.resolve_path("radio/ivanov/Эфир deleted.mp3")).unwrap();
    rename_directory(&publisher, "radio/ivanov", "radio/misc", "misc");
    assert_eq!(search_names(&stranger), ["Эфир present.mp3"]);

    fs::rename(publisher.resolve_path("radio"), publisher.resolve_path("archive")).unwrap();
    publisher.expect_success(&["share", "add", "archive", "--no-directory-names"]);
    wait_until_complete(&publisher);
    assert_eq!(get_description(&publisher, "present"), ["released", ""]);
    assert_eq!(get_description(&publisher, "deleted")[0], "withheld");

    restore_backup(&mut publisher);
    wait_for_deposit(&publisher, "complete", [0, 0, 1, 2]);
    assert_eq!(search_names(&stranger), ["Эфир present.mp3"]);
}

#[test]
fn removal_of_a_moved_file_keeps_the_missing_files_of_its_former_directory() {
    let [publisher, custodian] = &start_line();
    deposit_missing_files(publisher, custodian);
    fs::create_dir(publisher.resolve_path("radio/private")).unwrap();
    let [old_path, new_path] =
        ["ivanov", "private"].map(|name| format!("radio/{name}/Эфир present.mp3"));
    rename_directory(publisher, &old_path, &new_path, "private");
    publisher.expect_success(&["share", "remove", "radio/private"]);
    wait_until_complete(publisher);
    assert_eq!(get_description(publisher, "deleted"), ["released", "ivanov"]);
}

#[test]
fn removal_of_a_directory_that_changed_after_a_move_keeps_the_pinned_files_of_another() {
    let [publisher, custodian] = &start_line();
    deposit_missing_files(publisher, custodian);
    fs::create_dir(publisher.resolve_path("radio/private")).unwrap();
    let [old_path, new_path] = ["ivanov", "private"]
        .map(|name| publisher.resolve_path(format!("radio/{name}/Эфир present.mp3")));
    fs::rename(old_path, new_path).unwrap();
    fs::remove_dir(publisher.resolve_path("radio/ivanov")).unwrap();
    // Change times advance in ticks of up to 10 ms.
    std::thread::sleep(std::time::Duration::from_millis(20));
    fs::write(publisher.resolve_path("radio/private/Эфир later.mp3"), "later").unwrap();
    publisher.expect_success(&["share", "remove", "radio/private"]);
    wait_until_complete(publisher);
    assert_eq!(get_description(publisher, "deleted"), ["released", "ivanov"]);
}

#[test]
fn removal_of_a_new_directory_that_was_renamed_keeps_the_pinned_files_of_another() {
    let [publisher, custodian] = &start_line();
    deposit_missing_files(publisher, custodian);
    let [old_path, new_path, private_path] =
        ["ivanov", "new", "private"].map(|name| publisher.resolve_path("radio").join(name));
    fs::create_dir(&new_path).unwrap();
    fs::rename(old_path.join("Эфир present.mp3"), new_path.join("Эфир present.mp3")).unwrap();
    fs::remove_dir(old_path).unwrap();
    // Change times advance in ticks of up to 10 ms.
    std::thread::sleep(std::time::Duration::from_millis(20));
    fs::rename(new_path, private_path).unwrap();
    publisher.expect_success(&["share", "remove", "radio/private"]);
    wait_until_complete(publisher);
    assert_eq!(get_description(publisher, "deleted"), ["released", "ivanov"]);
}

#[test]
fn removal_of_a_renamed_directory_withholds_its_pinned_file_and_leaves_its_former_path_usable() {
    let [publisher, custodian] = &start_line();
    deposit_missing_files(publisher, custodian);
    fs::rename(publisher.resolve_path("radio/ivanov"), publisher.resolve_path("radio/private"))
        .unwrap();
    fs::write(publisher.resolve_path("radio/private/Эфир later.mp3"), "later").unwrap();
    wait_until(|| get_description(publisher, "present")[0] == "withheld");
    publisher.expect_success(&["share", "remove", "radio/private"]);
    wait_until_complete(publisher);
    assert_eq!(get_description(publisher, "deleted")[0], "withheld");

    fs::create_dir(publisher.resolve_path("radio/ivanov")).unwrap();
    fs::write(publisher.resolve_path("radio/ivanov/Эфир new.mp3"), "new").unwrap();
    publisher.expect_success(&["share", "add", "radio"]);
    let omissions = publisher.expect_success(&["share", "omitted"]);
    assert!(!omissions.contains("ivanov"), "{omissions}");
    wait_until_complete(publisher);
    assert_eq!(get_description(publisher, "deleted")[0], "withheld");
}

#[test]
fn removal_of_a_renamed_directory_withholds_its_pinned_file_after_changes_and_a_restart() {
    for change in ["accepted", "emptied", "replaced"] {
        let [mut publisher, custodian] = start_line();
        deposit_missing_files(&publisher, &custodian);
        publisher.stop_process();
        let [old_path, new_path] =
            ["ivanov", "private"].map(|name| publisher.resolve_path("radio").join(name));
        fs::rename(&old_path, &new_path).unwrap();
        publisher.write_file("radio/private/Эфир later.mp3", b"later");
        match change {
            "emptied" => fs::remove_file(new_path.join("Эфир present.mp3")).unwrap(),
            "replaced" => publisher.write_file("radio/ivanov/Эфир new.mp3", b"new"),
            _ => {}
        }
        publisher.run(&[]);
        publisher.wait_for_indexing();
        publisher.stop_process();
        publisher.run(&[]);
        publisher.expect_success(&["share", "accept"]);
        publisher.expect_success(&["share", "remove", "radio/private"]);
        wait_until_complete(&publisher);
        assert_eq!(get_description(&publisher, "deleted")[0], "withheld", "{change}");
        assert_eq!(get_description(&publisher, "older")[0], "released", "{change}");
    }
}

#[test]
fn removal_of_a_renamed_directory_withholds_the_pinned_file_of_a_deleted_subdirectory() {
    for is_accepted in [false, true] {
        let [mut publisher, custodian] = start_line();
        let hash = publisher.share_file("ivanov/2019/Эфир 1.mp3", b"deleted");
        publisher.share_file("ivanov/2020/Эфир 2.mp3", b"present");
        start_deposit(&publisher, &custodian);
        wait_for_deposit(&publisher, "complete", [0, 0, 2, 0]);
        publisher.expect_success(&["deposit", "pin", &hash]);
        let [old_path, new_path] =
            ["ivanov", "private"].map(|name| publisher.resolve_path("radio").join(name));
        fs::remove_dir_all(old_path.join("2019")).unwrap();
        fs::rename(old_path, &new_path).unwrap();
        fs::create_dir(new_path.join("2021")).unwrap();
        wait_until(|| get_description(&publisher, "present")[0] == "withheld");
        publisher.stop_process();
        publisher.run(&[]);
        if is_accepted {
            publisher.expect_success(&["share", "accept"]);
        }
        publisher.expect_success(&["share", "remove", "radio/private"]);
        wait_until_complete(&publisher);
        assert_eq!(get_description(&publisher, "deleted")[0], "withheld", "{is_accepted}");
    }
}

#[test]
fn pinned_file_that_only_a_former_custodian_has_is_not_lost_and_returns_with_it() {
    let [current, publisher, former] = &start_line();
    let hash = publisher.share_file("Эфир 1.mp3", b"pinned");
    publisher.share_file("Эфир 2.mp3", b"present");
    start_deposit(publisher, former);
    wait_for_deposit(publisher, "complete", [0, 0, 2, 0]);
    publisher.expect_success(&["deposit", "pin", &hash]);
    current.expect_success(&["mirror", "quota", "1"]);
    publisher.expect_success(&["deposit", "request", "previous"]);
    wait_until(|| get_status(current)["requests"] == json!(["next"]));
    fs::remove_file(publisher.resolve_path("radio/Эфир 1.mp3")).unwrap();
    wait_until(|| get_status(publisher)["own"]["missing"]["file_count"] == 1);
    current.expect_success(&["deposit", "accept", "next", "--quota-gb", "0.5"]);
    wait_for_deposit(publisher, "complete", [0, 0, 1, 1]);
    assert_eq!(get_status(publisher)["own"]["lost"]["file_count"], 0);
    assert_eq!(get_description(publisher, "pinned")[0], "withheld");

    publisher.expect_success(&["deposit", "request", "next"]);
    wait_for_deposit(publisher, "complete", [0, 0, 2, 1]);
    assert_eq!(search_names(current), ["Эфир 1.mp3", "Эфир 2.mp3"]);
}

#[test]
fn restored_custodian_resumes_a_deposit_whose_copies_return_after_its_start() {
    let [publisher, mut custodian, listener] = start_line();
    publisher.share_file("Эфир.mp3", b"stored");
    start_deposit(&publisher, &custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 1, 0]);
    let mut copy = export_to_new_home(&custodian);
    custodian.stop_process();
    import_and_run(&mut copy);
    for name in ["previous", "next"] {
        copy.expect_success(&["friend", "restore", "--direct", name]);
    }
    wait_for_deposit(&publisher, "deleted", [1, 0, 0, 0]);
    for entry in fs::read_dir(custodian.resolve_path("data/deposits")).unwrap().flatten() {
        fs::rename(entry.path(), copy.resolve_path("data/deposits").join(entry.file_name()))
            .unwrap();
    }
    wait_for_deposit(&publisher, "complete", [0, 0, 1, 0]);
    assert_eq!(search_names(&listener), ["Эфир.mp3"]);
}

#[test]
fn restored_custodian_resumes_no_declined_deposit_when_its_copies_return() {
    let [publisher, mut custodian, listener] = start_line();
    publisher.share_file("Эфир.mp3", b"stored");
    start_deposit(&publisher, &custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 1, 0]);
    let mut copy = export_to_new_home(&custodian);
    custodian.stop_process();
    import_and_run(&mut copy);
    for name in ["previous", "next"] {
        copy.expect_success(&["friend", "restore", "--direct", name]);
    }
    wait_until(|| get_status(&copy)["requests"] == json!(["previous"]));
    copy.expect_success(&["deposit", "decline", "previous"]);
    copy.stop_process();
    for entry in fs::read_dir(custodian.resolve_path("data/deposits")).unwrap().flatten() {
        fs::rename(entry.path(), copy.resolve_path("data/deposits").join(entry.file_name()))
            .unwrap();
    }
    copy.run(&crate::backup::PASSPHRASE);
    copy.wait_for_friends();
    assert!(search_names(&listener).is_empty());
    assert_eq!(get_status(&copy)["stored"], json!([]));
    wait_until(|| get_status(&copy)["requests"] == json!(["previous"]));
    copy.expect_success(&["deposit", "accept", "previous", "--quota-gb", "0.5"]);
    wait_until(|| search_names(&listener) == ["Эфир.mp3"]);
}

#[test]
fn restored_custodian_resumes_no_deposit_without_its_copies_until_it_is_accepted() {
    let [publisher, mut custodian, listener] = start_line();
    publisher.share_file("Эфир.mp3", b"refused");
    start_deposit(&publisher, &custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 1, 0]);
    let mut copy = export_to_new_home(&custodian);
    let id = get_status(&custodian)["stored"][0]["id"].take();
    custodian.expect_success(&["deposit", "delete", id.as_str().unwrap(), "--yes"]);
    custodian.kill();
    import_and_run(&mut copy);
    assert_eq!(get_status(&copy)["stored"], json!([]));
    for name in ["previous", "next"] {
        copy.expect_success(&["friend", "restore", "--direct", name]);
    }
    wait_until(|| get_status(&copy)["requests"] == json!(["previous"]));
    wait_for_deposit(&publisher, "deleted", [1, 0, 0, 0]);
    copy.expect_success(&["deposit", "accept", "previous", "--quota-gb", "0.5"]);
    wait_until(|| search_names(&listener) == ["Эфир.mp3"]);
}

#[test]
fn edition_drops_the_old_name_of_a_pinned_file_that_has_moved() {
    let [publisher, custodian] = &start_line();
    publisher.share_file("news/Иванов.mp3", b"present");
    publisher.share_file("news/Эфир.mp3", b"other");
    let link = create_edition(publisher, "radio/news");
    start_deposit(publisher, custodian);
    wait_for_deposit(publisher, "complete", [0, 0, 3, 0]);
    publisher.expect_success(&["deposit", "pin", &blake3::hash(b"present").to_hex()]);
    fs::create_dir(publisher.resolve_path("radio/misc")).unwrap();
    rename_directory(publisher, "radio/news/Иванов.mp3", "radio/misc/Аноним.mp3", "misc");
    publisher.share_file("news/Эфир 2.mp3", b"second");
    let arguments = ["collection", "create", "radio/news", "--sign", "--title", "Серия"];
    let edition = &publisher.query_json(&arguments)[0];
    assert_eq!(edition["stable_link"], link);
    assert_eq!(edition["file_count"], 2, "{edition}");
}

#[test]
fn removal_after_a_restore_withholds_the_pinned_files_of_its_directory() {
    let [mut publisher, custodian] = start_line();
    deposit_missing_files(&publisher, &custodian);
    let (_old_home, path) = restore_publisher(&mut publisher);
    wait_for_deposit(&publisher, "complete", [0, 0, 4, 4]);
    publisher.expect_success(&["share", "add", &path]);
    wait_for_deposit(&publisher, "complete", [0, 0, 4, 2]);
    publisher.expect_success(&["share", "remove", &format!("{path}/ivanov")]);
    wait_until_complete(&publisher);
    assert_eq!(get_description(&publisher, "older")[0], "released");
    assert_eq!(get_description(&publisher, "deleted")[0], "withheld", "the missing file is served");
}

#[test]
fn restored_share_that_hides_directory_names_withholds_its_pinned_file() {
    let [mut publisher, mut custodian] = start_line();
    deposit_missing_files(&publisher, &custodian);
    custodian.stop_process();
    let (_old_home, path) = restore_publisher(&mut publisher);
    publisher.expect_success(&["share", "add", &path, "--no-directory-names"]);
    custodian.run(&[]);
    wait_for_deposit(&publisher, "complete", [0, 0, 2, 2]);
    assert_eq!(get_description(&publisher, "present"), ["released", ""]);
    assert_eq!(get_description(&publisher, "deleted")[0], "withheld");
}

/// Moves the file `present` to `directory` in the share, and deletes its former directory. The node
/// is stopped meanwhile, so that one scan finds both changes.
fn move_file_and_delete_directory(publisher: &mut TestNode, directory: &str) {
    publisher.stop_process();
    let [old_directory, new_directory] =
        ["ivanov", directory].map(|name| publisher.resolve_path("radio").join(name));
    fs::create_dir_all(&new_directory).unwrap();
    let name = "Эфир present.mp3";
    fs::rename(old_directory.join(name), new_directory.join(name)).unwrap();
    fs::remove_dir(old_directory).unwrap();
    publisher.run(&[]);
    publisher.expect_success(&["share", "accept"]);
    wait_until(|| get_description(publisher, "present")[1] == directory);
    wait_until_complete(publisher);
}

#[test]
fn removal_of_another_directory_keeps_the_files_of_a_deleted_directory_served() {
    let [mut publisher, custodian] = start_line();
    deposit_missing_files(&publisher, &custodian);
    move_file_and_delete_directory(&mut publisher, "inbox");
    publisher.expect_success(&["share", "remove", "radio/inbox"]);
    wait_until_complete(&publisher);
    assert_eq!(get_description(&publisher, "deleted"), ["released", "ivanov"]);
}

#[test]
fn move_of_one_file_keeps_the_descriptions_in_its_deleted_directory() {
    let [mut publisher, custodian] = start_line();
    deposit_missing_files(&publisher, &custodian);
    move_file_and_delete_directory(&mut publisher, "");
    assert_eq!(get_description(&publisher, "deleted"), ["released", "ivanov"]);
}

#[test]
fn commands_on_a_restored_share_keep_the_files_of_a_lost_share() {
    let [mut publisher, custodian] = start_line();
    publisher.write_file("usb/sakharov/Эфир lost.mp3", b"lost");
    publisher.expect_success(&["share", "add", "usb", "--all-files"]);
    for name in ["older", "newer"] {
        publisher.share_file(&format!("Эфир {name}.mp3"), name.as_bytes());
    }
    start_deposit(&publisher, &custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 3, 0]);
    let (_old_home, path) = restore_publisher(&mut publisher);
    publisher.expect_success(&["share", "add", &path]);
    wait_for_deposit(&publisher, "complete", [0, 0, 3, 1]);
    for arguments in
        [&["share", "add", &path, "--no-directory-names"][..], &["share", "remove", &path]]
    {
        publisher.expect_success(arguments);
        wait_until_complete(&publisher);
        assert_eq!(get_description(&publisher, "lost"), ["released", "sakharov"], "{arguments:?}");
    }
}

#[test]
fn removal_after_a_restore_reaches_only_the_files_from_its_path() {
    let [mut publisher, custodian] = start_line();
    for name in ["present", "older", "newer"] {
        publisher.share_file(&format!("Эфир {name}.mp3"), name.as_bytes());
    }
    start_deposit(&publisher, &custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 3, 0]);
    let (_old_home, path) = restore_publisher(&mut publisher);
    publisher.share_file("Эфир present.mp3", b"present");
    wait_for_deposit(&publisher, "complete", [0, 0, 3, 2]);
    publisher.expect_success(&["share", "remove", "radio"]);
    wait_for_deposit(&publisher, "complete", [0, 0, 2, 2]);

    // No share has this path any more, and only the manifest knows it.
    publisher.expect_success(&["share", "remove", &path]);
    wait_for_deposit(&publisher, "complete", [0, 0, 0, 2]);
    assert_eq!(count_stored_files(&custodian), 2, "an only copy is deleted");
}

#[test]
fn withdrawn_file_does_not_return_with_its_share() {
    let [mut publisher, custodian] = start_line();
    deposit_missing_files(&publisher, &custodian);
    let [path, absent_path] = ["radio", "absent"].map(|name| publisher.resolve_path(name));
    publisher.stop_process();
    publisher.unplug_disk("radio", "absent");
    publisher.run(&[]);
    wait_for_deposit(&publisher, "complete", [0, 0, 4, 4]);
    publisher.expect_success(&["deposit", "withdraw", &blake3::hash(b"present").to_string()]);
    publisher.stop_process();
    fs::rename(&absent_path, &path).unwrap();
    publisher.run(&[]);
    wait_until(|| get_status(&publisher)["own"]["missing"]["file_count"] == 2);
    wait_until_complete(&publisher);
    let file_count = publisher.query_json(&["deposit", "files"]).len();
    assert_eq!(file_count, 3, "the withdrawn file is deposited again");
    publisher.expect_success(&["share", "add", "radio/ivanov/Эфир present.mp3"]);
    wait_for_deposit(&publisher, "complete", [0, 1, 3, 2]);
}

/// Counts the shards and index nodes of `publisher` that `stranger` can fetch and that have `name`.
fn count_parts_with_name(publisher: &TestNode, stranger: &TestNode, name: &str) -> usize {
    let files = publisher.query_json(&["deposit", "files"]);
    let parts = files.iter().filter(|file| file["name"] == "" && file["state"] == "released");
    let read_text = |part: &serde_json::Value| {
        let hash = part["hash"].as_str().unwrap();
        stranger.expect_success(&["get", hash, "--output", hash]);
        let content = stranger.read_file(hash);
        // A node is compressed.
        match IndexNode::has_prefix(&content) {
            true => format!("{:?}", IndexNode::decode(&content).unwrap()),
            false => String::from_utf8_lossy(&content).into_owned(),
        }
    };
    parts.map(read_text).filter(|text| text.contains(name)).count()
}

#[test]
fn catalog_that_names_a_file_withdrawn_before_its_release_is_withheld() {
    let [publisher, custodian, stranger] = &start_line();
    let add_file = |name: &str| {
        let hash = publisher.share_file(&format!("{name}.mp3"), name.as_bytes());
        publisher.expect_success(&["catalog", "add", &hash]);
        wait_until_complete(publisher);
        hash
    };
    let release_files = || {
        wait_until_complete(publisher);
        publisher.expect_success(&["deposit", "release"]);
        wait_until(|| get_status(publisher)["own"]["waiting"]["file_count"] == 0);
        wait_until_complete(publisher);
    };
    publisher.expect_success(&["catalog", "create", "Архив", "--planned-gb", "0.1"]);
    let public_hash = publisher.share_file("public.mp3", b"public");
    publisher.expect_success(&["catalog", "add", &public_hash]);
    start_deposit(publisher, custodian);
    wait_for_deposit(publisher, "complete", [0, 0, 4, 0]);

    let hash = add_file("witness");
    expect_undecided(publisher, &["share", "remove", "radio/witness.mp3"]);
    release_files();
    assert_eq!(count_parts_with_name(publisher, stranger, "witness"), 0, "the name is released");
    add_file("later");
    release_files();
    assert_eq!(
        get_status(publisher)["own"]["withheld"]["file_count"],
        6,
        "two editions, shards and roots"
    );

    publisher.expect_success(&["catalog", "remove", &hash]);
    release_files();
    assert_eq!(get_status(publisher)["own"]["withheld"]["file_count"], 0);
    assert_eq!(count_parts_with_name(publisher, stranger, "later"), 2, "a shard and a root");
}

/// Releases a catalog, and returns the hash of `witness.mp3`, which waits with the next edition.
fn deposit_waiting_catalog(publisher: &TestNode, custodian: &TestNode) -> String {
    publisher.expect_success(&["catalog", "create", "Архив", "--planned-gb", "0.1"]);
    publisher.expect_success(&["catalog", "add", &publisher.share_file("public.mp3", b"public")]);
    start_deposit(publisher, custodian);
    wait_for_deposit(publisher, "complete", [0, 0, 4, 0]);
    let hash = publisher.share_file("witness.mp3", b"witness");
    publisher.expect_success(&["catalog", "add", &hash]);
    wait_for_deposit(publisher, "complete", [0, 4, 4, 0]);
    hash
}

#[test]
fn withdrawal_of_a_missing_file_withholds_its_catalog_at_once() {
    for has_confirmed_hashes in [false, true] {
        let [publisher, custodian] = &start_line();
        let hash = deposit_waiting_catalog(publisher, custodian);
        fs::remove_file(publisher.resolve_path("radio/witness.mp3")).unwrap();
        wait_for_deposit(publisher, "complete", [0, 0, 4, 1]);
        if has_confirmed_hashes {
            let body = serde_json::json!({"confirmed_hashes": [hash]}).to_string();
            send_as_owner(publisher, "DELETE /api/deposits/own/missing", &[], &body);
        } else {
            expect_undecided(publisher, &["deposit", "withdraw", &hash]);
        }
        wait_until_complete(publisher);
        let withheld_count = get_status(publisher)["own"]["withheld"]["file_count"].take();
        assert_eq!(withheld_count, 3, "the catalog, its shard and its index are not withheld");
    }
}

#[test]
fn removal_of_a_deleted_file_withholds_its_catalog() {
    let [publisher, custodian, stranger] = &start_line();
    deposit_waiting_catalog(publisher, custodian);
    fs::remove_file(publisher.resolve_path("radio/witness.mp3")).unwrap();
    wait_for_deposit(publisher, "complete", [0, 0, 4, 1]);
    expect_undecided(publisher, &["share", "remove", "radio/witness.mp3"]);
    wait_until_complete(publisher);
    publisher.expect_success(&["deposit", "release"]);
    wait_until(|| get_status(publisher)["own"]["waiting"]["file_count"] == 0);
    assert_eq!(count_parts_with_name(publisher, stranger, "witness"), 0, "the name is released");
}

#[test]
fn stop_is_refused_while_a_catalog_is_withheld() {
    let [publisher, custodian] = &start_line();
    let hash = deposit_waiting_catalog(publisher, custodian);
    expect_undecided(publisher, &["share", "remove", "radio/witness.mp3"]);
    let output = publisher.build_command(&["deposit", "stop"]).output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && stderr.contains("vesna catalog remove"), "{stderr}");
    assert!(stderr.contains(&hash), "{stderr}");
    publisher.expect_success(&["catalog", "remove", &hash]);
    publisher.expect_success(&["deposit", "stop"]);
}

#[test]
fn catalog_that_names_a_file_deleted_before_its_release_is_withheld() {
    let [publisher, custodian, stranger] = &start_line();
    deposit_waiting_catalog(publisher, custodian);
    fs::remove_file(publisher.resolve_path("radio/witness.mp3")).unwrap();
    wait_until(|| get_status(publisher)["own"]["withheld"]["file_count"] != 0);
    publisher.expect_success(&["deposit", "release"]);
    wait_until(|| get_status(publisher)["own"]["waiting"]["file_count"] == 0);
    assert_eq!(count_parts_with_name(publisher, stranger, "witness"), 0, "the name is released");
}
