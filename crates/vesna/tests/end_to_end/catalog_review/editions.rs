//! A catalog lists no name through a collection's edition that it has given up otherwise.

use std::fs;

use super::{
    count_listed_files, expect_undecided, list_outdated_paths, rename_file, sign_collection,
};
use crate::browse::list_names;
use crate::catalogs::{create_catalog, get_text, remove_node, start_mirror, wait_for_mirror};
use crate::harness::{TestNode, start_line, wait_until};

/// Shares `News/1.mp3` and `News/Ivanov.mp3`. Returns the link of their programme, and the second hash.
fn share_programme(publisher: &TestNode) -> [String; 2] {
    publisher.share_file("News/1.mp3", b"first");
    let hash = publisher.share_file("News/Ivanov.mp3", b"testimony");
    [sign_collection(publisher, "Evening"), hash]
}

/// Returns a publisher and a maintainer whose catalog lists its programme, and what [`share_programme`] does.
fn list_other_programme() -> ([TestNode; 2], [String; 2]) {
    let [publisher, maintainer] = start_line();
    let [link, hash] = share_programme(&publisher);
    create_catalog(&maintainer);
    maintainer.expect_success(&["catalog", "add", &link]);
    assert!(list_outdated_paths(&maintainer).is_empty());
    ([publisher, maintainer], [link, hash])
}

#[test]
fn episode_that_its_publisher_has_corrected_is_outdated_and_needs_its_hash() {
    let ([publisher, maintainer], [link, hash]) = &list_other_programme();
    publisher.share_file("News/Ivanov.mp3", b"redacted");
    sign_collection(publisher, "Evening");
    maintainer.expect_success(&["catalog", "add", link]);
    assert_eq!(list_outdated_paths(maintainer), ["Evening/Ivanov.mp3"]);
    maintainer.expect_success(&["catalog", "review", "--apply"]);
    assert_eq!(count_listed_files(maintainer), 5);
    maintainer.expect_success(&["catalog", "review", "--apply", hash]);
    // The first edition has left with the old version.
    assert_eq!(count_listed_files(maintainer), 3);
    assert!(list_outdated_paths(maintainer).is_empty());
}

#[test]
fn retraction_and_rename_by_the_publisher_outlast_the_edition_that_had_the_file() {
    let ([publisher, maintainer], [link, hash]) = &list_other_programme();
    publisher.expect_success(&["share", "remove", "radio/News/Ivanov.mp3"]);
    maintainer.expect_success(&["catalog", "add", link]);
    rename_file(publisher, "radio/News/1.mp3", "radio/News/one.mp3");
    sign_collection(publisher, "Evening");
    maintainer.expect_success(&["catalog", "add", link]);
    assert_eq!(
        list_outdated_paths(maintainer),
        ["Evening/1.mp3 > Evening/one.mp3", "Evening/Ivanov.mp3"]
    );
    maintainer.expect_success(&["catalog", "review", "--keep", hash]);
    let renamed_hash = blake3::hash(b"first").to_string();
    maintainer.expect_success(&["catalog", "review", "--apply", &renamed_hash]);
    assert!(list_outdated_paths(maintainer).is_empty());
    // The two recordings, and only the edition with the new name.
    assert_eq!(count_listed_files(maintainer), 3);
}

#[test]
fn file_that_leaves_a_directory_whose_name_is_a_title_is_outdated() {
    let node = TestNode::start();
    let hash = node.share_file("Ivanov/talk.mp3", b"testimony");
    node.share_file("Ivanov/other.mp3", b"other");
    node.expect_success(&["collection", "create", "radio/Ivanov"]);
    create_catalog(&node);
    node.expect_success(&["catalog", "add", &hash]);
    assert!(list_outdated_paths(&node).is_empty());
    fs::create_dir(node.resolve_path("radio/Anonymous")).unwrap();
    rename_file(&node, "radio/Ivanov/talk.mp3", "radio/Anonymous/talk.mp3");
    assert_eq!(list_outdated_paths(&node), ["Ivanov/talk.mp3 > Anonymous/talk.mp3"]);
}

#[test]
fn deleted_episode_that_the_own_edition_retracts_is_outdated() {
    let node = TestNode::start();
    let [link, _] = share_programme(&node);
    create_catalog(&node);
    node.expect_success(&["catalog", "add", &link]);
    fs::remove_file(node.resolve_path("radio/News/Ivanov.mp3")).unwrap();
    node.share_file("News/Anonymous.mp3", b"redacted");
    sign_collection(&node, "Evening");
    node.expect_success(&["catalog", "add", &link]);
    assert_eq!(list_outdated_paths(&node), ["Evening/Ivanov.mp3"]);
}

#[test]
fn edition_that_names_a_removed_file_is_outdated_and_leaves_with_its_successor() {
    let ([publisher, maintainer], [link, hash]) = &list_other_programme();
    maintainer.expect_success(&["catalog", "remove", hash]);
    assert_eq!(list_outdated_paths(maintainer), ["Evening.vesna-collection"]);
    publisher.expect_success(&["share", "remove", "radio/News/Ivanov.mp3"]);
    maintainer.expect_success(&["catalog", "add", link]);
    assert!(list_outdated_paths(maintainer).is_empty());
    assert_eq!(count_listed_files(maintainer), 2);
}

#[test]
fn decision_to_keep_an_edition_that_names_a_removed_file_holds_for_the_next() {
    let ([publisher, maintainer], [link, hash]) = &list_other_programme();
    maintainer.expect_success(&["catalog", "remove", hash]);
    maintainer.expect_success(&["catalog", "review", "--keep"]);
    publisher.share_file("News/2.mp3", b"second");
    sign_collection(publisher, "Evening");
    maintainer.expect_success(&["catalog", "add", link]);
    assert!(list_outdated_paths(maintainer).is_empty());
    assert_eq!(count_listed_files(maintainer), 4);
}

#[test]
fn link_opens_from_a_mirror_after_the_review_has_unlisted_its_edition() {
    let [mut maintainer, mirror, listener] = start_line();
    let [link, _] = share_programme(&maintainer);
    let catalog_link = create_catalog(&maintainer);
    maintainer.expect_success(&["catalog", "add", &link]);
    expect_undecided(&maintainer, &["share", "remove", "radio/News/Ivanov.mp3"]);
    maintainer.expect_success(&["catalog", "review", "--apply"]);
    assert_eq!(count_listed_files(&maintainer), 2);
    start_mirror(&mirror, &catalog_link);
    wait_for_mirror(&mirror, "copy_count", 2);
    remove_node(&mut maintainer, &mirror);
    let listing = listener.expect_success(&["collection", "show", &link]);
    assert!(listing.contains("1.mp3") && !listing.contains("Ivanov"), "{listing}");
}

#[test]
fn collection_that_predates_an_edit_and_a_rename_does_not_list_the_old_version() {
    let node = TestNode::start();
    let [link, _] = share_programme(&node);
    node.share_file("News/Ivanov.mp3", b"redacted");
    rename_file(&node, "radio/News/Ivanov.mp3", "radio/News/Anonymous.mp3");
    create_catalog(&node);
    let update = node.query_json(&["catalog", "add", &link]).remove(0);
    assert_eq!(update["file_count"], 1);
    assert_eq!(update["skipped_count"], 2);
}

#[test]
fn addition_skips_a_file_that_is_withdrawn_while_it_looks_up_its_links() {
    let [maintainer, holder] = &start_line();
    let [link, hash] = share_programme(maintainer);
    let catalog_link = create_catalog(maintainer);
    // Only a search describes that file, and it takes 6 s after `link` is resolved with the others.
    let other_hash = holder.share_file("music.mp3", b"music");
    let mut arguments = vec!["catalog", "add", &link];
    arguments.extend([&*other_hash; 64 * 3]);
    let mut addition = maintainer.build_command(&arguments).spawn().unwrap();
    std::thread::sleep(std::time::Duration::from_secs(18));
    let removal = maintainer.build_command(&["share", "remove", "radio/News/Ivanov.mp3"]).output();
    wait_until(|| addition.try_wait().unwrap().is_some());
    // If the addition has come first, the withdrawal asks.
    match removal.unwrap().status.success() {
        true => assert_eq!(list_names(holder, &[&catalog_link, "Evening"]), ["1.mp3"]),
        false => assert!(maintainer.expect_success(&["catalog", "review"]).contains(&hash)),
    }
}

#[test]
fn restored_catalog_keeps_a_title_that_the_library_does_not_know_and_reviews_its_edition() {
    let [publisher, restored] = &start_line();
    let [link, _] = share_programme(publisher);
    let catalog_link = create_catalog(publisher);
    publisher.expect_success(&["catalog", "add", &link]);
    restored.share_file("News/1.mp3", b"first");
    restored.expect_success(&["catalog", "restore", &catalog_link]);
    assert!(list_outdated_paths(restored).is_empty());
    let hash = restored.share_file("News/Anonymous.mp3", b"testimony");
    assert_eq!(list_outdated_paths(restored), ["Evening/Ivanov.mp3 > Evening/Anonymous.mp3"]);
    restored.expect_success(&["catalog", "remove", &hash]);
    assert_eq!(list_outdated_paths(restored), ["Evening.vesna-collection"]);
}

#[test]
fn withdrawal_asks_after_the_loss_of_the_catalogs_document() {
    let mut node = TestNode::start();
    let [link, _] = share_programme(&node);
    create_catalog(&node);
    let title = get_text(&node.query_json(&["catalog", "add", &link])[0], "title");
    node.stop_process();
    fs::remove_file(node.resolve_path("data/catalogs.vesna")).unwrap();
    node.run(&[]);
    let output =
        node.build_command(&["share", "remove", "radio/News/Ivanov.mp3"]).output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(!output.status.success() && stderr.contains("vesna catalog restore"), "{stderr}");
    assert_eq!(get_text(&node.query_json(&["catalog", "list"])[0], "title"), title);
}
