//! A listener's programme is its root link, with one newest edition, one directory and one set of
//! choices, through redirects and restarts.

use std::collections::HashMap;
use std::fs;
use std::process::Stdio;

use serde_json::json;
use ureq::http::Method;
use vesna_node::Event;

use crate::devices::{add_feed, fetch_url};
use crate::download_identity::{read_directory, to_map};
use crate::downloads::{connect_client, list_downloads};
use crate::edition_files::{
    DIRECTORY, FIRST_EDITION, assert_directory, expect_name_conflict, fetch_first_edition, find_id,
    get_stable_link, publish_edition,
};
use crate::editions::{self, export_key, import_key, publish_episode, show_files};
use crate::harness::{TestNode, generate_content, start_line, wait_until};
use crate::operator::change_settings;

fn list_names(node: &TestNode, directory: &str) -> Vec<String> {
    let entries = fs::read_dir(node.resolve_path("data/downloads").join(directory)).unwrap();
    let mut names =
        Vec::from_iter(entries.map(|own| own.unwrap().file_name().into_string().unwrap()));
    names.retain(|name| !name.starts_with('.'));
    names.sort();
    names
}

#[test]
fn redirects_keep_the_directory_and_the_deleted_episodes() {
    for link_field in ["stable_link", "link"] {
        let [publisher, listener, colleague] = &start_line();
        publish_episode(publisher, "1.mp3");
        publish_episode(publisher, "2.mp3");
        let edition = publish_episode(publisher, "3.mp3");
        let link = editions::get_stable_link(&edition);
        listener.expect_success(&["get", edition[link_field].as_str().unwrap()]);
        listener.expect_success(&["download", "delete", &find_id(listener, "1.mp3")]);

        let root_path = export_key(publisher);
        publisher.expect_success(&["publisher", "redirect"]);
        publisher.expect_success(&["share", "remove", "radio/Эфир/2.mp3"]);
        publish_episode(publisher, "false.mp3");
        listener.expect_success(&["get", &link]);
        assert_eq!(list_names(listener, ""), ["Эфир", "Эфир (retracted)"]);
        assert_eq!(list_names(listener, "Эфир"), ["3.mp3", "false.mp3"]);

        // The root key replaces the working key, which no statement then names.
        import_key(colleague, &root_path);
        colleague.expect_success(&["publisher", "redirect"]);
        publish_episode(colleague, "1.mp3");
        publish_episode(colleague, "3.mp3");
        listener.expect_success(&["get", &link]);
        assert_eq!(list_names(listener, ""), ["Эфир", "Эфир (retracted)"]);
        assert_eq!(list_names(listener, "Эфир"), ["3.mp3"]);
        assert_eq!(list_names(listener, "Эфир (retracted)"), ["2.mp3", "false.mp3"]);
    }
}

#[test]
fn directory_follows_the_followed_link_and_not_one_that_a_stranger_has_redirected_to_it() {
    for is_followed in [false, true] {
        let [publisher, listener, other] = &start_line();
        let link = editions::get_stable_link(&publish_episode(publisher, "1.mp3"));
        let root_path = export_key(publisher);
        publisher.expect_success(&["publisher", "redirect"]);
        if is_followed {
            listener.expect_success(&["publisher", "add", "Radio", &link]);
            listener.expect_success(&["follow", "add", &link]);
        }
        let edition = publish_episode(publisher, "2.mp3");
        listener.expect_success(&["get", edition["link"].as_str().unwrap()]);
        // Without a follow, nothing tells `link` from a stranger's that leads to the same key.
        publish_episode(publisher, "3.mp3");
        listener.expect_success(&["get", &link]);

        import_key(other, &root_path);
        other.expect_success(&["publisher", "redirect"]);
        publish_episode(other, "4.mp3");
        listener.expect_success(&["get", &link]);
        let expected: &[&str] = if is_followed { &["4.mp3"] } else { &["1.mp3", "2.mp3", "3.mp3"] };
        assert_eq!(list_names(listener, "Эфир"), expected);
    }
}

#[test]
fn stranger_who_redirects_to_a_publisher_and_away_again_retracts_none_of_its_episodes() {
    for is_redirect_fetched in [false, true] {
        let [publisher, listener, stranger, accomplice] = &start_line();
        let genuine = publish_episode(publisher, "genuine.mp3");
        let forged = publish_episode(accomplice, "forged.mp3");
        let link = editions::get_stable_link(&publish_episode(stranger, "other.mp3"));
        let redirect_to = |edition: &serde_json::Value| {
            let key = edition["publisher_key"].as_str().unwrap();
            stranger.expect_success(&["publisher", "redirect", key]);
        };
        listener.expect_success(&["get", &link]);
        redirect_to(&genuine);
        let command: &[&str] = if is_redirect_fetched { &["get"] } else { &["follow", "add"] };
        listener.expect_success(&[command, &[&link]].concat());
        let directory = listener.expect_success(&["get", &editions::get_stable_link(&genuine)]);
        redirect_to(&forged);
        listener.expect_success(&["get", &link]);
        assert_eq!(read_directory(directory.trim_end()), to_map(&[("genuine.mp3", "genuine.mp3")]));
    }
}

#[test]
fn stranger_redirect_retracts_no_verified_episode_that_was_fetched_by_its_hash_link() {
    let [publisher, listener, stranger, accomplice] = &start_line();
    let key = publish_episode(publisher, "1.mp3")["publisher_key"].as_str().unwrap().to_owned();
    let forged = publish_episode(accomplice, "forged.mp3");
    let link = editions::get_stable_link(&publish_episode(stranger, "other.mp3"));
    listener.expect_success(&["publisher", "add", "Radio", &key]);
    stranger.expect_success(&["publisher", "redirect", &key]);
    listener.expect_success(&["get", &link]);
    let edition = publish_episode(publisher, "2.mp3");
    listener.expect_success(&["get", edition["link"].as_str().unwrap()]);
    stranger.expect_success(&["publisher", "redirect", forged["publisher_key"].as_str().unwrap()]);
    listener.expect_success(&["get", &link]);
    assert_eq!(list_names(listener, "Эфир"), ["1.mp3", "2.mp3"]);
}

#[test]
fn stranger_redirect_retracts_no_verified_episode_after_its_publisher_has_changed_keys() {
    let [publisher, listener, stranger, accomplice] = &start_line();
    let root_link = editions::get_stable_link(&publish_episode(publisher, "1.mp3"));
    let root_path = editions::export_key(publisher);
    let key = publisher.expect_success(&["publisher", "redirect"]);
    let forged = publish_episode(accomplice, "forged.mp3");
    let link = editions::get_stable_link(&publish_episode(stranger, "other.mp3"));
    listener.expect_success(&["publisher", "add", "Radio", &root_link]);
    listener.expect_success(&["collection", "show", &root_link]);
    stranger.expect_success(&["publisher", "redirect", key.trim()]);
    listener.expect_success(&["get", &link]);
    let edition = publish_episode(publisher, "2.mp3");
    listener.expect_success(&["get", edition["link"].as_str().unwrap()]);
    let import = ["publisher", "import", &root_path, "--replace"];
    publisher.expect_success(&[&import[..], &editions::KEY_OPTIONS].concat());
    publisher.expect_success(&["publisher", "redirect"]);
    listener.expect_success(&["collection", "show", &root_link]);
    stranger.expect_success(&["publisher", "redirect", forged["publisher_key"].as_str().unwrap()]);
    listener.expect_success(&["get", &link]);
    assert_eq!(list_names(listener, "Эфир"), ["1.mp3", "2.mp3"]);
}

#[test]
fn restart_keeps_the_intact_copy_of_an_edited_episode() {
    let [mut listener, publisher] = fetch_first_edition(&FIRST_EDITION[..2]);
    listener.write_file(&format!("{DIRECTORY}/01.mp3"), b"take 1, retagged");
    // In a share, the edited episode keeps its name.
    listener.expect_success(&["share", "add", DIRECTORY, "--downloads"]);
    let link = get_stable_link(&publisher);
    expect_name_conflict(&listener, &[&link], "01.mp3");
    let expected = [("01.mp3", "take 1, retagged"), ("01 (2).mp3", "take 1"), FIRST_EDITION[1]];
    listener.stop_process();
    listener.run(&[]);
    wait_until(|| list_downloads(&listener)[0]["state"] != "running");
    assert_directory(&listener, &expected);
    assert_eq!(list_names(&listener, ""), ["News"]);
    let mut downloads = list_downloads(&listener);
    downloads.retain(|own| own["path"].as_str().is_some_and(|path| path.ends_with("01 (2).mp3")));
    assert_eq!(downloads[0]["is_retracted"], false);

    fs::remove_file(listener.resolve_path(DIRECTORY).join("01.mp3")).unwrap();
    listener.wait_for_friends();
    listener.expect_success(&["get", &link]);
    assert_directory(&listener, &FIRST_EDITION[..2]);
}

#[test]
fn own_directory_with_the_title_and_a_lost_episode_gets_no_edition() {
    for own_files in [&FIRST_EDITION[..1], &[FIRST_EDITION[0], ("02.mp3", "mine")]] {
        let [listener, publisher] = &start_line();
        for (name, content) in own_files {
            listener.write_file(&format!("{DIRECTORY}/{name}"), content.as_bytes());
        }
        listener.expect_success(&["get", &publish_edition(publisher, &FIRST_EDITION[..2])]);
        let directory = listener.resolve_path(format!("{DIRECTORY} (2)"));
        fs::remove_file(directory.join("01.mp3")).unwrap();
        listener.expect_success(&["get", &publish_edition(publisher, FIRST_EDITION)]);
        assert_directory(listener, own_files);
        assert_eq!(read_directory(directory), to_map(&FIRST_EDITION[1..]));
    }
}

#[test]
fn output_directory_with_the_oldest_episode_among_other_recordings_gets_a_copy() {
    let [listener, publisher] = &fetch_first_edition(&FIRST_EDITION[..1]);
    let link = publish_edition(publisher, FIRST_EDITION);
    listener.expect_success(&["get", &link]);
    listener.write_file("music/song.mp3", b"song");
    let episode_path = listener.resolve_path(DIRECTORY).join("01.mp3");
    fs::rename(episode_path, listener.resolve_path("music/01.mp3")).unwrap();
    let printed = listener.expect_success(&["get", &link, "-o", "music"]);
    assert!(printed.trim_end().ends_with("music/News"), "{printed}");
    assert_directory(listener, &FIRST_EDITION[1..]);
}

#[test]
fn feed_has_the_edition_that_get_has_opened() {
    let [listener, publisher] = &fetch_first_edition(&FIRST_EDITION[..2]);
    let link = get_stable_link(publisher);
    listener.expect_success(&["follow", "add", &link]);
    let url = add_feed(listener, "app", &link);
    let fetch_status = |content: &str| {
        fetch_url(&format!("{url}/{}.mp3", blake3::hash(content.as_bytes()))).unwrap().0
    };
    assert_eq!(fetch_status("take 1"), 200);
    publish_edition(publisher, &FIRST_EDITION[1..]);
    listener.expect_success(&["get", &link]);
    wait_until(|| fetch_status("take 1") == 404);
    assert_eq!(fetch_status("take 3"), 200);
}

#[test]
fn episodes_of_one_edition_are_listed_by_their_dates() {
    let names = ["02.01.2027.mp3", "01.01.2027.mp3", "31.12.2026.mp3", "30.12.2026.mp3"];
    let publisher = TestNode::start();
    let link = publish_edition(&publisher, &names.map(|name| (name, name)));
    assert_eq!(show_files(&publisher, &link), names);
}

#[test]
fn episode_of_two_programmes_is_received_once() {
    let [listener, holder] = &start_line();
    let content = generate_content(2_000_000);
    change_settings(&connect_client(holder), &json!({ "upload_limit_kbit": 2000 })).unwrap();
    let links = ["News", "Best"].map(|title| {
        holder.share_file(&format!("{title}/interview.mp3"), &content);
        holder.expect_success(&["collection", "create", &format!("radio/{title}")])
    });
    let client = connect_client(listener);
    let events = client.open_stream::<Event>(Method::GET, "events", &()).unwrap();
    listener.expect_success(&["get", links[0].trim(), links[1].trim()]);
    for title in ["News", "Best"] {
        assert!(listener.read_file(&format!("data/downloads/{title}/interview.mp3")) == content);
    }
    // The stop ends the stream of events.
    listener.expect_success(&["stop"]);
    let mut verified_bytes = HashMap::new();
    for event in events.map_while(Result::ok) {
        if let Event::DownloadProgress(download) = event
            && download.member_of.is_some()
        {
            let earlier_bytes = verified_bytes.insert(download.id, download.verified_bytes);
            assert!(earlier_bytes <= Some(download.verified_bytes), "it is fetched again");
        }
    }
    assert!(!verified_bytes.is_empty());
}

#[test]
fn link_opens_the_edition_that_is_signed_during_its_lookup() {
    for command in [["collection", "show"], ["follow", "add"]] {
        let [publisher, _relay, listener] = &start_line();
        let link = editions::get_stable_link(&publish_episode(publisher, "1.mp3"));
        let mut command = listener.build_command(&[&command[..], &[&link, "--json"]].concat());
        let process = command.stdout(Stdio::piped()).spawn().unwrap();
        // The lookup takes 11 s. A slow machine may miss it, and then shows less.
        std::thread::sleep(std::time::Duration::from_secs(4));
        publish_episode(publisher, "2.mp3");
        let output = process.wait_with_output().unwrap();
        assert!(output.status.success());
        assert!(!String::from_utf8(output.stdout).unwrap().contains(r#""file_count":0"#));
    }
}
