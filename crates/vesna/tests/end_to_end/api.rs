//! The API's guards and limits, seen through raw HTTP.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;

use serde_json::{Value, json};
use vesna::api::Endpoint;

use crate::downloads::list_downloads;
use crate::harness::{TestNode, WAIT_TIMEOUT, allocate_port, start_line, wait_until};

pub(crate) struct Response {
    status: u16,
    /// The status line and the headers, in lower case.
    head: String,
    pub(crate) body: String,
}

impl Response {
    fn parse_json(&self) -> Value {
        serde_json::from_str(&self.body).unwrap()
    }
}

fn read_endpoint(node: &TestNode) -> Endpoint {
    Endpoint::read(&node.resolve_path("data")).unwrap()
}

/// Sends `request`, such as `GET /`, with the right `Host` unless `headers` has one.
fn send_request(node: &TestNode, request: &str, headers: &[&str], body: &str) -> Response {
    let address = read_endpoint(node).address;
    let mut lines = vec![format!("{request} HTTP/1.1"), "Connection: close".to_owned()];
    lines.push(format!("Content-Length: {}", body.len()));
    lines.extend(headers.iter().map(|&header| header.to_owned()));
    if !headers.iter().any(|header| header.starts_with("Host:")) {
        lines.push(format!("Host: {address}"));
    }
    let mut stream = TcpStream::connect(address).unwrap();
    stream.write_all(format!("{}\r\n\r\n{body}", lines.join("\r\n")).as_bytes()).unwrap();
    let mut text = String::new();
    stream.read_to_string(&mut text).unwrap();
    let (head, body) = text.split_once("\r\n\r\n").unwrap();
    Response { status: head[9..12].parse().unwrap(), head: head.to_lowercase(), body: body.into() }
}

pub(crate) fn send_as_owner(
    node: &TestNode,
    request: &str,
    headers: &[&str],
    body: &str,
) -> Response {
    let authorization = format!("Authorization: Bearer {}", read_endpoint(node).token);
    send_request(node, request, &[headers, &[&authorization]].concat(), body)
}

/// Logs in as the page does, and returns the request's body and the response.
fn log_in(node: &TestNode, link: &[&str]) -> (String, Value) {
    let url = node.expect_success(&[&["web"], link].concat());
    let body = json!({ "code": url.trim().split_once("/#login=").unwrap().1 }).to_string();
    let login = send_request(node, "POST /login", &[], &body).parse_json();
    (body, login)
}

fn build_authorization(login: &Value) -> String {
    format!("Authorization: Bearer {}", login["token"].as_str().unwrap())
}

#[test]
fn only_the_owner_passes_the_guard() {
    let node = TestNode::start();
    let Endpoint { address, token, .. } = read_endpoint(&node);
    assert!(address.ip().is_loopback());
    #[cfg(unix)]
    {
        use std::os::unix::fs::MetadataExt;
        assert_eq!(node.resolve_path("data/api.json").metadata().unwrap().mode() & 0o077, 0);
    }

    for header in ["Accept: */*", "Authorization: Bearer ", "Authorization: Bearer 00"] {
        let response = send_request(&node, "GET /api/status", &[header], "");
        assert_eq!(
            (response.status, &response.parse_json()["code"]),
            (401, &json!("unauthorized"))
        );
    }
    assert_eq!(send_request(&node, &format!("GET /api/status?token={token}"), &[], "").status, 401);
    assert_eq!(send_request(&node, "GET /", &[], "").status, 200);

    let port = address.port();
    for (header, expected) in [
        (format!("Host: localhost:{port}"), 200),
        (format!("Origin: http://{address}"), 200),
        (format!("Host: rebound.example:{port}"), 403),
        // An SSH forward may have another port, and also listens on IPv6.
        ("Host: 127.0.0.1:8080".to_owned(), 200),
        ("Host: [::1]:8080".to_owned(), 200),
        ("Host: localhost".to_owned(), 200),
        ("Host: 127.0.0.1.rebound.example:8080".to_owned(), 403),
        ("Host: localhost:8080@rebound.example".to_owned(), 403),
        (format!("Origin: http://127.0.0.1:{}", port - 1), 403),
        ("Origin: null".to_owned(), 403),
    ] {
        for request in ["GET /api/status", "GET /"] {
            let status = send_as_owner(&node, request, &[&header], "").status;
            assert_eq!(status, expected, "{request} with {header}");
        }
    }
}

#[test]
fn login_code_works_once_and_carries_the_link() {
    let node = TestNode::start();
    let link = format!("vesna:{}", "ab".repeat(32));
    let (request_body, login) = log_in(&node, &[&link]);
    assert_eq!(login["link"], link);
    assert_eq!(
        send_request(&node, "GET /api/status", &[&build_authorization(&login)], "").status,
        200
    );
    assert_eq!(send_request(&node, "POST /login", &[], &request_body).status, 401);
}

#[test]
fn lock_revokes_every_token_code_and_stream_of_the_page() {
    let node = TestNode::start();
    let hash = node.share_file("a.mp3", b"abc");
    let [first, second] = [(); 2].map(|()| log_in(&node, &[]).1);
    let unused_url = node.expect_success(&["web"]);
    let address = read_endpoint(&node).address;
    let mut events = TcpStream::connect(address).unwrap();
    let authorization = build_authorization(&second);
    write!(events, "GET /api/events HTTP/1.0\r\nHost: {address}\r\n{authorization}\r\n\r\n")
        .unwrap();
    let mut status_line = [0; 12];
    events.read_exact(&mut status_line).unwrap();
    assert_eq!(&status_line[9..], b"200");

    assert_eq!(
        send_request(&node, "POST /api/lock", &[&build_authorization(&first)], "").status,
        200
    );
    assert_eq!(send_request(&node, "GET /api/status", &[&authorization], "").status, 401);
    let request =
        format!("GET /api/content/{hash}?token={}", second["content_token"].as_str().unwrap());
    assert_eq!(send_request(&node, &request, &[], "").status, 401);
    let body = json!({ "code": unused_url.trim().split_once("=").unwrap().1 }).to_string();
    assert_eq!(send_request(&node, "POST /login", &[], &body).status, 401);
    events.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
    events.read_to_end(&mut Vec::new()).unwrap();
    assert_eq!(send_as_owner(&node, "GET /api/status", &[], "").status, 200);
}

#[test]
fn url_of_listen_opens_one_file_and_ends_no_lock() {
    let node = TestNode::start();
    let [hash, other_hash] = ["a.mp3", "b.mp3"].map(|name| node.share_file(name, name.as_bytes()));
    node.write_file("drafts/uncut.mp3", b"uncut");
    let directory = node.resolve_path("drafts");
    send_as_owner(
        &node,
        "POST /api/shares/preview",
        &[],
        &json!({ "path": directory }).to_string(),
    );
    let preview_path = format!("content/preview?path={}", directory.join("uncut.mp3").display());
    assert_eq!(send_as_owner(&node, &format!("GET /api/{preview_path}"), &[], "").body, "uncut");
    node.expect_success(&["device", "listen", &format!("127.0.0.1:{}", allocate_port())]);
    assert_eq!(send_as_owner(&node, "POST /api/lock", &[], "").status, 200);

    let url = node.expect_success(&["listen", "--url", &hash]);
    let (_, token) = url.trim().split_once("?token=").unwrap();
    let get_status = |prefix: &str| {
        send_request(&node, &format!("GET /api/{prefix}token={token}"), &[], "").status
    };
    let own_prefix = format!("content/stream/{hash}?");
    let prefixes = [
        own_prefix.clone(),
        format!("content/stream/{other_hash}?"),
        format!("content/{other_hash}?"),
        format!("{preview_path}&"),
    ];
    assert_eq!(prefixes.map(|prefix| get_status(&prefix)), [200, 401, 401, 401]);
    assert_eq!(node.query_json(&["device", "list"])[0]["state"], "locked");
    for path in ["content/preview", "friends", ""] {
        let body = json!({ "path": path }).to_string();
        assert_eq!(send_as_owner(&node, "POST /api/content-tokens", &[], &body).status, 400);
    }
    assert_eq!(send_as_owner(&node, "POST /api/lock", &[], "").status, 200);
    assert_eq!(get_status(&own_prefix), 401);
}

#[test]
fn other_sites_get_the_same_refusal_for_every_path() {
    let node = TestNode::start();
    for request in ["GET /", "GET /assets/icon.svg", "GET /api/status", "GET /absent"] {
        for (headers, is_refused) in [
            (&[][..], false),
            (&["Host: other.example"], true),
            (&["Sec-Fetch-Site: cross-site", "Sec-Fetch-Dest: image"], true),
            (&["Sec-Fetch-Site: same-site", "Sec-Fetch-Dest: iframe"], true),
            (&["Sec-Fetch-Site: cross-site", "Sec-Fetch-Dest: document"], request != "GET /"),
        ] {
            let response = send_request(&node, request, headers, "");
            assert_eq!(response.status == 403, is_refused, "{request} with {headers:?}");
            assert!(response.head.contains("cross-origin-resource-policy: same-origin"));
        }
    }
}

#[test]
fn idle_connections_are_closed_and_do_not_lock_the_owner_out() {
    let node = TestNode::start();
    let address = read_endpoint(&node).address;
    let mut connections: Vec<_> = (0..600).map(|_| TcpStream::connect(address).unwrap()).collect();
    node.expect_success(&["status"]);
    let count_open = |connections: &[TcpStream]| {
        let is_open = |connection: &&TcpStream| {
            connection.set_nonblocking(true).unwrap();
            connection.peek(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
        };
        connections.iter().filter(is_open).count()
    };
    assert!(count_open(&connections) <= 256);

    connections.push(TcpStream::connect(address).unwrap());
    connections[600].write_all(b"GET / HTTP/1.1\r\n").unwrap();
    wait_until(|| count_open(&connections) == 0);
}

#[test]
fn bad_requests_get_a_json_error_that_names_the_cause() {
    let node = TestNode::start();
    let oversized_body = " ".repeat(64 * 1024 + 1);
    for (request, body, expected_status, expected_text) in [
        ("POST /api/search", "{", 400, "EOF"),
        ("POST /api/search", "{}", 400, "query"),
        ("POST /api/search", r#"{"query":"a","timeout_s":1e300}"#, 400, "timeout"),
        ("POST /api/search", &oversized_body, 413, "limit"),
        ("POST /api/downloads", r#"{"hash":"abc"}"#, 400, "hash"),
        ("POST /api/shares/add", r#"{"path":"radio"}"#, 400, "absolute"),
        ("GET /api/downloads/x", "", 400, "x"),
        ("GET /api/library?limit=10001", "", 400, "10000"),
        ("PATCH /api/settings", r#"{"upload_limit":1}"#, 400, "upload_limit"),
        ("PATCH /api/settings", r#"{"port_mapping":"yes"}"#, 400, "port_mapping"),
        ("GET /api/absent", "", 404, "Not Found"),
    ] {
        let response = send_as_owner(&node, request, &[], body);
        assert_eq!(response.status, expected_status, "{request}: {}", response.body);
        let error = response.parse_json();
        assert!(error["message"].as_str().unwrap().contains(expected_text), "{request}: {error}");
    }
}

#[test]
fn routes_accept_long_lists() {
    let node = TestNode::start();
    let names: Vec<_> = (0..1000).map(|index| format!("{index:0200}.mp3")).collect();
    let directory = node.resolve_path("radio");
    for name in &names {
        node.write_file(&format!("radio/{name}"), name.as_bytes());
    }
    let paths: Vec<_> = names[1..].iter().map(|name| directory.join(name)).collect();
    let share = json!({"path": directory, "exclude": paths});
    let hashes: Vec<_> = (0..10_000).map(|index| format!("{index:064}")).collect();
    let members: Vec<_> = (0..10_000).map(|index| format!("{index:0800}")).collect();
    // An error is the handler's own, which shows that it has received the body.
    for (request, body, expected_text) in [
        ("POST /api/shares/preview", &share, r#""item":"end""#),
        ("POST /api/shares/add", &share, r#""is_done":true"#),
        ("POST /api/downloads", &json!({"hash": hashes[1], "members": members}), r#""id":"#),
        ("POST /api/mirror/purge", &json!({"hashes": hashes}), "purged_count"),
        ("POST /api/catalogs/remove", &json!({"hashes": hashes}), "catalog"),
        ("DELETE /api/deposits/own/missing", &json!({"confirmed_hashes": hashes}), "no_custodian"),
    ] {
        let response = send_as_owner(&node, request, &[], &body.to_string());
        assert!(response.body.contains(expected_text), "{request}: {}", response.body);
    }
    assert_eq!(send_as_owner(&node, "GET /api/library", &[], "").parse_json()["total_count"], 1);
}

#[test]
fn content_is_seekable_and_cannot_run() {
    let node = TestNode::start();
    let token = log_in(&node, &[]).1["content_token"].as_str().unwrap().to_owned();
    for (name, content, expected_type) in [
        ("talk.MP3", "0123456789", "audio/mpeg"),
        ("page.html", "<script>alert(1)</script>", "application/octet-stream"),
    ] {
        let hash = node.share_file(name, content.as_bytes());
        let request = format!("GET /api/content/{hash}?token={token}");
        let response = send_request(&node, &request, &["Range: bytes=2-4"], "");
        assert_eq!((response.status, response.body.as_str()), (206, &content[2..=4]));
        for header in [
            &format!("content-type: {expected_type}"),
            "content-disposition: attachment",
            "content-security-policy: sandbox",
            "x-content-type-options: nosniff",
            "cache-control: no-store",
        ] {
            assert!(response.head.contains(header), "{}", response.head);
        }
        assert_eq!(send_request(&node, &request, &["Range: bytes=99-"], "").status, 416);
    }
    let request = format!("GET /api/content/{}?token={token}", "00".repeat(32));
    assert_eq!(send_request(&node, &request, &[], "").status, 404);
    assert_eq!(
        send_request(&node, &format!("GET /api/friends?token={token}"), &[], "").status,
        401
    );
}

#[test]
fn range_in_an_unknown_unit_is_ignored() {
    let node = TestNode::start();
    let request = format!("GET /api/content/{}", node.share_file("talk.mp3", b"0123456789"));
    for (range, expected) in [("items=2-4", (200, "0123456789")), ("BYTES=2-4", (206, "234"))] {
        let response = send_as_owner(&node, &request, &[&format!("Range: {range}")], "");
        assert_eq!((response.status, response.body.as_str()), expected, "{range}");
    }
}

#[cfg(target_os = "linux")]
#[test]
fn head_request_reads_no_content() {
    const SIZE: usize = 20_000_000;
    let node = TestNode::start();
    let request = format!("HEAD /api/content/{}", node.share_file("talk.mp3", &vec![1; SIZE]));
    let count_read_bytes = || {
        let counters = std::fs::read_to_string(format!("/proc/{}/io", node.get_process_id()));
        counters.unwrap().split_whitespace().nth(1).unwrap().parse::<usize>().unwrap()
    };
    let initial_bytes = count_read_bytes();
    let response = send_as_owner(&node, &request, &[], "");
    assert!(response.status == 200 && response.head.contains(&format!("content-length: {SIZE}")));
    assert!(count_read_bytes() - initial_bytes < SIZE / 10);
}

#[test]
fn download_that_has_changed_on_disk_is_not_served_and_is_fetched_again() {
    for (len, headers) in [(1000, &[][..]), (3_000_000, &[]), (3_000_000, &["Range: bytes=0-"])] {
        let [downloader, source] = &crate::harness::start_line();
        let mut content = vec![b'a'; len];
        let hash = source.share_file("talk.mp3", &content);
        downloader.expect_success(&["get", &hash, "--output", "talk.mp3"]);
        let request = format!("GET /api/content/{hash}");
        assert!(send_as_owner(downloader, &request, headers, "").body.as_bytes() == content);

        let file = std::fs::File::options().write(true).open(downloader.resolve_path("talk.mp3"));
        let mut file = file.unwrap();
        let modification_time = file.metadata().unwrap().modified().unwrap();
        content[len * 3 / 4] = b'b';
        file.write_all(&content).unwrap();
        file.set_modified(modification_time).unwrap();
        let response = send_as_owner(downloader, &request, headers, "");
        assert!(matches!(response.status, 404 | 500), "{}", response.head);

        crate::harness::wait_until(|| list_downloads(downloader)[0]["state"] == "missing");
        let path = downloader.expect_success(&["get", &hash]);
        assert!(downloader.read_file(path.trim_end()) == vec![b'a'; len]);
        assert_eq!(list_downloads(downloader).last().unwrap()["state"], "completed");
    }
}

#[test]
fn settings_survive_a_crash_and_keep_the_comments() {
    let mut node = TestNode::start();
    let original = String::from_utf8(node.read_file("data/config.toml")).unwrap();
    let changed = send_as_owner(&node, "PATCH /api/settings", &[], r#"{"upload_limit_kbit":900}"#);
    assert_eq!(changed.parse_json()["upload_limit_kbit"], 900);

    node.kill();
    node.run(&[]);
    assert_eq!(send_as_owner(&node, "GET /api/settings", &[], "").body, changed.body);
    let expected = original.replace("upload_limit_kbit = 0", "upload_limit_kbit = 900");
    assert_eq!(String::from_utf8(node.read_file("data/config.toml")).unwrap(), expected);
}

#[test]
fn routes_with_an_id_act_on_that_download_alone() {
    let [node, holder] = start_line();
    let call_route = |request: String| {
        let response = send_as_owner(&node, &request, &[], "");
        assert_eq!(response.status, 200, "{request}: {}", response.body);
        response.parse_json()
    };
    for name in ["kept.mp3", "deleted.mp3"] {
        node.expect_success(&["get", &holder.share_file(name, name.as_bytes()), "--output", name]);
    }
    let body = json!({ "hash": "1".repeat(64) }).to_string();
    assert_eq!(send_as_owner(&node, "POST /api/downloads", &[], &body).status, 200);
    let list_ids = || Vec::from_iter(list_downloads(&node).iter().map(|row| row["id"].clone()));
    let [kept_id, deleted_id, waiting_id] = &list_ids()[..] else { panic!("expected 3 downloads") };

    assert_eq!(call_route(format!("POST /api/downloads/{waiting_id}/pause"))["state"], "paused");
    assert_eq!(call_route(format!("GET /api/downloads/{waiting_id}"))["state"], "paused");
    assert_eq!(call_route(format!("GET /api/downloads/{kept_id}"))["state"], "completed");
    assert_eq!(call_route(format!("POST /api/downloads/{waiting_id}/resume"))["state"], "running");

    call_route(format!("DELETE /api/downloads/{kept_id}"));
    assert_eq!(call_route(format!("POST /api/downloads/{deleted_id}/delete"))["copies"], json!([]));
    assert_eq!(node.read_file("kept.mp3"), b"kept.mp3");
    assert!(!node.resolve_path("deleted.mp3").exists());
    assert!(list_ids().iter().eq([waiting_id]));
    assert_eq!(send_as_owner(&node, &format!("GET /api/downloads/{kept_id}"), &[], "").status, 404);
}

#[test]
fn all_paths_of_a_share_expand_the_home_directory_and_must_be_absolute() {
    let node = TestNode::start();
    node.write_file("radio/notes.txt", b"notes");
    for field in ["exclude", "include"] {
        for (path, expected_status) in [("~/radio/notes.txt", 200), ("radio/notes.txt", 400)] {
            let body = json!({ "path": "~/radio", field: [path] }).to_string();
            let response = send_as_owner(&node, "POST /api/shares/preview", &[], &body);
            assert_eq!(response.status, expected_status, "{body}: {}", response.body);
        }
    }
}

/// Returns the memory of the node's heap and stacks, which leaves out the program's own pages.
#[cfg(target_os = "linux")]
fn read_anonymous_bytes(node: &TestNode) -> usize {
    let status = std::fs::read_to_string(format!("/proc/{}/status", node.get_process_id()));
    let status = status.unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
    1024 * line.trim_end_matches("kB").trim().parse::<usize>().unwrap()
}

#[cfg(target_os = "linux")]
#[test]
fn many_open_searches_stay_within_the_memory_bound() {
    const FILE_COUNT: usize = 1000;
    const MAX_BYTES: usize = 50_000_000 + 750 * FILE_COUNT;
    let node = TestNode::start();
    for index in 0..FILE_COUNT {
        let path = format!("radio/interview {index} {}.mp3", "with somebody ".repeat(12));
        node.write_file(&path, &index.to_be_bytes());
    }
    node.expect_success(&["share", "add", "radio"]);
    assert!(read_anonymous_bytes(&node) < MAX_BYTES / 2);

    let Endpoint { address, token, .. } = read_endpoint(&node);
    let body = json!({ "query": "interview", "timeout_s": 60 }).to_string();
    let head =
        format!("POST /api/search HTTP/1.0\r\nHost: {address}\r\nAuthorization: Bearer {token}");
    let request = format!("{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    let (mut connections, mut max_bytes) = (Vec::new(), 0);
    while connections.len() < 900 && max_bytes <= MAX_BYTES {
        let mut connection = TcpStream::connect(address).unwrap();
        connection.write_all(request.as_bytes()).unwrap();
        let mut status_line = [0; 12];
        connection.read_exact(&mut status_line).unwrap();
        assert_eq!(&status_line[9..], b"200");
        connections.push(connection);
        max_bytes = max_bytes.max(read_anonymous_bytes(&node));
    }
    let count = connections.len();
    assert!(max_bytes <= MAX_BYTES, "{count} open searches take {max_bytes} bytes");
}
