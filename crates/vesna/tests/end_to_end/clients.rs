//! Several clients of one node at once.

use serde_json::{Value, json};
use ureq::http::Method;
use vesna::api::ClientError;

use crate::downloads::connect_client;
use crate::harness::{TestNode, start_line, wait_until};

#[test]
fn continuation_takes_no_search_from_another_client() {
    let [searcher, holder] = start_line();
    for number in 0..1300 {
        holder.write_file(&format!("radio/chronicle {number}.mp3"), number.to_string().as_bytes());
    }
    holder.expect_success(&["share", "add", "radio"]);
    let client = connect_client(&searcher);
    let open_search =
        |request: &Value| client.open_stream::<Value>(Method::POST, "search", request);
    let mut request = json!({ "query": "chronicle", "progress": true, "timeout_s": 60 });
    let mut stream = open_search(&request).unwrap().map(Result::unwrap);
    let progress = stream.find(|line| line["can_continue"] == true).unwrap();

    request["more"] = true.into();
    assert!(open_search(&request).is_err(), "a search was taken from its open stream");
    request["search_id"] = progress["search_id"].clone();
    let mut continuation = open_search(&request).unwrap().map(Result::unwrap);
    assert!(continuation.any(|line| line.get("hash").is_some()));
}

#[test]
fn waiting_clients_lock_nobody_out() {
    let node = TestNode::start();
    let client = connect_client(&node);
    let open_stream = || client.open_stream::<Value>(Method::GET, "events", &());
    let mut streams = Vec::new();
    let error = loop {
        match open_stream() {
            Ok(stream) => streams.push(stream),
            Err(error) => break error,
        }
    };
    assert!(matches!(&error, ClientError::Rejected(body) if body.code == "busy"), "{error}");
    assert_eq!(streams.len(), 384);
    node.expect_success(&["status"]);
    streams.pop();
    wait_until(|| open_stream().is_ok());
}

#[test]
fn get_includes_a_result_whose_description_exceeds_a_hit() {
    let [searcher, holder] = start_line();
    holder.share_file("Сахаров.mp3", b"interview");
    let directory = ["длинное название передачи"; 4].join(" ");
    let name = format!("{0}/{0}/{0}/{0}/{0} Сахаров/{0}/стол 12.mp3", directory);
    holder.share_file(&name, b"round table");
    let results = searcher.query_json(&["search", "Сахаров"]);
    let has_whole_path = |result: &serde_json::Value| {
        result["rank"] == "exact" && result["directory"] == name.rsplit_once('/').unwrap().0
    };
    assert!(results.iter().any(has_whole_path), "{results:?}");
    let stdout = searcher.expect_success(&["get", "--search", "Сахаров"]);
    assert!(stdout.lines().count() == 2 && stdout.contains("/стол 12.mp3\n"), "{stdout}");
}
