//! A listener walks a catalog's index.

use serde_json::json;

use crate::catalogs::{create_catalog, get_text, remove_node, start_mirror, wait_for_mirror};
use crate::harness::{TestNode, start_line, wait_until};

pub(crate) fn list_names(node: &TestNode, arguments: &[&str]) -> Vec<String> {
    let rows = node.query_json(&[&["browse"], arguments].concat());
    rows.iter().map(|row| get_text(row, "name")).collect()
}

fn get_counter(node: &TestNode, name: &str) -> u64 {
    node.query_json(&["status"])[0]["counters"][name].as_u64().unwrap()
}

/// Returns a maintainer, a listener that has opened the root, and the link. The catalog has 1,200
/// files in each of `A/1991` and `B/1991`, which nobody has.
fn open_large_catalog(planned_gb: &str) -> ([TestNode; 2], String) {
    let [maintainer, listener] = start_line();
    let link =
        maintainer.expect_success(&["catalog", "create", "Архив", "--planned-gb", planned_gb]);
    let format_line = |number: usize| {
        let hash = blake3::hash(&number.to_be_bytes()).to_string();
        let name = format!("{number} {}01.02.1991.mp3", "эфир ".repeat(20));
        let directory = ["A", "B"][number % 2];
        format!("{}\n", json!({ "hash": hash, "name": name, "directory": directory, "size": 1 }))
    };
    maintainer.write_file("files.jsonl", String::from_iter((0..2400).map(format_line)).as_bytes());
    maintainer.expect_success(&["catalog", "add", "--files", "files.jsonl"]);
    assert_eq!(list_names(&listener, &[link.trim()]), ["A", "B"]);
    ([maintainer, listener], link.trim().to_owned())
}

#[test]
#[should_panic(expected = "known issue: the total")]
fn known_issue_browse_total_omits_unknown_durations() {
    let [maintainer, listener] = start_line();
    let link = create_catalog(&maintainer);
    let lines = [60_u8, 0].map(|duration_s| {
        let (hash, name) = (blake3::hash(&[duration_s]).to_string(), format!("{duration_s}.mp3"));
        json!({ "hash": hash, "name": name, "directory": "A", "size": 1, "duration_s": duration_s })
    });
    maintainer.write_file("files.jsonl", format!("{}\n{}\n", lines[0], lines[1]).as_bytes());
    maintainer.expect_success(&["catalog", "add", "--files", "files.jsonl"]);
    let row = listener.query_json(&["browse", &link]).remove(0);
    assert_eq!(row["file_count"], 2);
    assert_ne!(row["duration_s"], 60, "known issue: the total of two files is that of one");
}

#[test]
fn mirror_serves_the_index_and_a_withdrawn_name_leaves_it() {
    let [mut maintainer, mirror, listener] = start_line();
    let link = create_catalog(&maintainer);
    let paths = ["Маяк/Вечер/09.05.1974.mp3", "Маяк/Вечер/Guest 10.05.1974.mp3", "Маяк/Утро.mp3"];
    let hashes = paths.map(|path| maintainer.share_file(path, path.as_bytes()));
    maintainer.expect_success(&["catalog", "add", &hashes[0], &hashes[1], &hashes[2]]);
    start_mirror(&mirror, &link);
    assert_eq!(list_names(&listener, &[&link, "Маяк"]), ["Вечер", "Утро.mp3"]);
    let year = listener.query_json(&["browse", &link, "Маяк/Вечер"]).remove(0);
    assert_eq!((&year["name"], &year["file_count"]), (&json!("1974"), &json!(2)));
    listener.expect_failure(&["browse", &link, "Маяк/Ночь"], "no such directory");
    wait_for_mirror(&mirror, "copy_count", 3);

    maintainer.expect_success(&["catalog", "remove", &hashes[1]]);
    wait_for_mirror(&mirror, "hidden_count", 1);
    wait_for_mirror(&mirror, "missing_count", 0);
    remove_node(&mut maintainer, &mirror);
    let rows = listener.query_json(&["browse", &link, "Маяк/Вечер/1974", "--refresh"]);
    assert_eq!(rows.len(), 1);
    assert!(listener.query_json(&["browse"]).is_empty());
    assert!(listener.query_json(&["download", "list"]).is_empty());
    assert_eq!(listener.expect_success(&["listen", &get_text(&rows[0], "link")]), paths[0]);
}

#[test]
fn each_step_floods_at_most_once() {
    // Such small shards make an edition of two chunks.
    let ([_maintainer, listener], link) = &open_large_catalog("0.04");
    for (arguments, expected_count) in
        [(&["A"][..], 1), (&["A/1991"], 1), (&["A/1991", "--part", "2"], 1), (&["A"], 0)]
    {
        let query_count = get_counter(listener, "own_query_count");
        let start = std::time::Instant::now();
        assert!(!listener.query_json(&[&["browse", link][..], arguments].concat()).is_empty());
        // A locator is repeated if the machine is too slow to answer it in time.
        let repeat_count = start.elapsed().as_secs() / 3;
        let flood_count = get_counter(listener, "own_query_count") - query_count;
        assert!((expected_count..=expected_count + repeat_count).contains(&flood_count));
    }
}

#[test]
fn node_that_is_replaced_while_browsing_leads_to_the_new_edition() {
    let ([maintainer, listener], link) = &open_large_catalog("10");
    let hash = blake3::hash(&1usize.to_be_bytes()).to_string();
    maintainer.expect_success(&["catalog", "remove", &hash]);
    assert_eq!(listener.query_json(&["browse", link, "B"])[0]["file_count"], 1199);
}

#[test]
fn directory_that_the_cached_edition_lacks_leads_to_the_new_edition() {
    let [maintainer, listener] = &start_line();
    let link = create_catalog(maintainer);
    assert!(list_names(listener, &[&link]).is_empty());
    maintainer.expect_success(&["catalog", "add", &maintainer.share_file("New/1.mp3", b"first")]);
    assert_eq!(list_names(listener, &[&link, "New"]), ["1.mp3"]);
}

#[test]
fn custodian_serves_an_index_of_released_files_only() {
    let [mut maintainer, custodian, listener] = start_line();
    let link = create_catalog(&maintainer);
    let hash = maintainer.share_file("Old.mp3", b"old");
    maintainer.expect_success(&["catalog", "add", &hash]);
    custodian.expect_success(&["mirror", "quota", "0.1"]);
    maintainer.expect_success(&["deposit", "request", "next"]);
    wait_until(|| custodian.query_json(&["status"])[0]["deposit_request_count"] == 1);
    custodian.expect_success(&["deposit", "accept", "previous", "--quota-gb", "0.01"]);
    let wait_for_count = |maintainer: &TestNode, state: &str, expected: u64| {
        let get_status = || maintainer.query_json(&["deposit", "status"]).remove(0);
        wait_until(|| get_status()["own"][state]["file_count"] == expected);
    };
    // The recording, its shard, the root and the edition.
    wait_for_count(&maintainer, "released", 4);

    let hash = maintainer.share_file("Embargoed.mp3", b"embargoed");
    maintainer.expect_success(&["catalog", "add", &hash]);
    wait_for_count(&maintainer, "waiting", 4);
    assert_eq!(list_names(&listener, &[&link]), ["Old.mp3"]);
    assert_eq!(list_names(&maintainer, &[&link]), ["Embargoed.mp3", "Old.mp3"]);
    assert_eq!(get_counter(&maintainer, "own_locator_count"), 0);
    maintainer.expect_success(&["deposit", "release"]);
    wait_for_count(&maintainer, "waiting", 0);
    wait_for_count(&maintainer, "released", 5);
    remove_node(&mut maintainer, &custodian);
    assert_eq!(list_names(&listener, &[&link, "--refresh"]), ["Embargoed.mp3", "Old.mp3"]);
}

#[test]
fn suggested_catalog_waits_for_its_confirmation_and_its_revocation_is_remembered() {
    let (mut maintainer, mut listener) = (TestNode::start(), TestNode::start());
    let link = create_catalog(&maintainer);
    maintainer.expect_failure(&["friend", "invite", "Boris", "--catalog", "archive"], "link");
    let code = maintainer.expect_success(&["friend", "invite", "Boris", "--catalog", &link]);
    let output = listener.build_command(&["friend", "accept", "Anna", code.trim()]).output();
    let notices = String::from_utf8(output.unwrap().stderr).unwrap();
    assert!(notices.contains(&format!("`vesna browse {link} --save`")), "{notices}");
    listener.wait_for_friends();
    let expected = json!({ "link": link, "title": "Архив", "is_confirmed": false });
    assert_eq!(listener.query_json(&["browse"]), [expected]);
    assert_eq!(get_counter(&listener, "own_query_count"), 0);
    listener.expect_success(&["browse", &link, "--save"]);
    assert_eq!(listener.query_json(&["browse"])[0]["is_confirmed"], true);
    assert!(list_names(&listener, &[&link]).is_empty());

    maintainer.expect_success(&["publisher", "revoke", "--yes"]);
    listener.expect_failure(&["browse", &link, "--refresh"], "revoked");
    maintainer.kill();
    listener.kill();
    listener.run(&[]);
    let output = listener.build_command(&["browse", &link]).output().unwrap();
    assert!(String::from_utf8(output.stderr).unwrap().contains("revoked"));
    listener.expect_success(&["browse", &link, "--remove"]);
    listener.expect_failure(&["browse", &link, "--remove"], "neither saved nor suggested");
}

#[test]
fn other_signer_cannot_tell_that_the_listener_has_a_node_of_its_index() {
    let [signer, listener] = &start_line();
    // Both indexes have the same root, which the listener's mirror has too.
    let [link, own_link] = [signer, listener].map(|node| {
        let link = create_catalog(node);
        node.expect_success(&["catalog", "add", &node.share_file("1.mp3", b"first")]);
        link
    });
    start_mirror(listener, &own_link);
    wait_for_mirror(listener, "copy_count", 1);
    wait_for_mirror(listener, "missing_count", 0);
    let locator_count = get_counter(listener, "own_locator_count");
    assert_eq!(list_names(listener, &[&link]), ["1.mp3"]);
    assert!(get_counter(listener, "own_locator_count") > locator_count);
}

#[test]
fn mirror_browses_the_index_that_only_it_has() {
    let [mut maintainer, mirror, _relay] = start_line();
    let link = create_catalog(&maintainer);
    maintainer.expect_success(&["catalog", "add", &maintainer.share_file("1.mp3", b"first")]);
    start_mirror(&mirror, &link);
    wait_for_mirror(&mirror, "copy_count", 1);
    wait_for_mirror(&mirror, "missing_count", 0);
    remove_node(&mut maintainer, &mirror);
    assert_eq!(list_names(&mirror, &[&link]), ["1.mp3"]);
}

#[test]
fn node_that_is_lost_on_the_maintainers_disk_is_built_again() {
    let mut maintainer = TestNode::start();
    let link = create_catalog(&maintainer);
    let hash = maintainer.share_file("1.mp3", b"first");
    let first_edition = maintainer.query_json(&["catalog", "add", &hash]).remove(0);
    maintainer.stop_process();
    // Nothing tells the root from the shard, so each is removed in turn.
    let paths = std::fs::read_dir(maintainer.resolve_path("data/catalogs")).unwrap();
    for path in Vec::from_iter(paths.map(|entry| entry.unwrap().path())) {
        let moved_path = maintainer.resolve_path("moved");
        std::fs::rename(&path, &moved_path).unwrap();
        maintainer.run(&[]);
        if maintainer
            .build_command(&["catalog", "add", "--files", "-"])
            .output()
            .unwrap()
            .status
            .success()
        {
            assert_eq!(
                maintainer.query_json(&["catalog", "list"])[0]["hash"],
                first_edition["hash"]
            );
            return assert_eq!(list_names(&maintainer, &[&link]), ["1.mp3"]);
        }
        maintainer.stop_process();
        std::fs::rename(&moved_path, &path).unwrap();
    }
    panic!("no change succeeds without the root");
}

#[test]
fn catalog_of_an_earlier_release_gets_an_index_with_its_next_change() {
    let mut fixture = crate::upgrade_fb2d487::Fixture::extract();
    fixture.run();
    let (maintainer, listener) = (&fixture.maintainer, &fixture.listener);
    let link = get_text(&maintainer.query_json(&["catalog", "list"])[0], "stable_link");
    listener.expect_failure(&["browse", &link], "has no index");
    maintainer.write_file("empty.jsonl", b"");
    maintainer.expect_success(&["catalog", "add", "--files", "empty.jsonl"]);
    let rows = listener.query_json(&["browse", &link, "--refresh"]);
    let counts = rows.iter().map(|row| row["file_count"].as_u64().unwrap_or(1));
    assert_eq!(counts.sum::<u64>(), 2);
}
