//! A damaged `config.toml`, and the login entry across upgrades.

use std::fs;
use std::process::{Command, Stdio};

use serde_json::{Value, json};
use vesna::api::Endpoint;

use crate::downloads::connect_client;
use crate::harness::{TestNode, get_binary_path, wait_until};

/// Like [`TestNode::expect_failure`] for `run`, but fails instead of hanging if the node starts.
pub(crate) fn expect_refusal(node: &TestNode, expected: &str) {
    let mut process = node.build_command(&["run"]).stderr(Stdio::piped()).spawn().unwrap();
    let data_directory = node.resolve_path("data");
    wait_until(|| process.try_wait().unwrap().is_some() || Endpoint::read(&data_directory).is_ok());
    process.kill().unwrap();
    let stderr = String::from_utf8(process.wait_with_output().unwrap().stderr).unwrap();
    assert!(stderr.contains(expected), "expected {expected:?} in {stderr:?}");
}

#[test]
fn node_does_not_start_without_the_proxy_that_it_had() {
    let mut node = TestNode::new();
    node.init(&[]);
    let proxy = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let listen = "listen = '127.0.0.1:0'\n";
    let config = format!("{listen}proxy = '{}'\n", proxy.local_addr().unwrap());
    node.write_file("data/config.toml", config.as_bytes());
    node.run(&[]);
    node.kill();
    for (text, expected) in
        [(listen, "has lost its proxy"), ("", "empty"), ("\u{feff}# The\n", "empty")]
    {
        node.write_file("data/config.toml", text.as_bytes());
        expect_refusal(&node, expected);
    }
    node.write_file("data/config.toml", format!("{listen}proxy = ''").as_bytes());
    node.run(&[]);
    node.expect_success(&["status"]);
}

#[test]
fn backslashes_in_double_quotes_are_refused_with_the_remedy() {
    let node = TestNode::new();
    node.init(&[]);
    for path in [r"D:\radio\new", r"D:\music"] {
        let config = format!("listen = '127.0.0.1:0'\ndownload_directory = \"{path}\"");
        node.write_file("data/config.toml", config.as_bytes());
        expect_refusal(&node, "in single quotes");
    }
}

#[cfg(target_os = "linux")]
#[test]
fn login_entry_follows_the_program_unless_the_desktop_has_disabled_it() {
    let node = TestNode::new();
    node.init(&[]);
    let data_directory = node.resolve_path("data");
    let hash = blake3::hash(data_directory.to_str().unwrap().as_bytes()).to_hex();
    let entry_path = format!(".config/autostart/vesna-{hash:.8}.desktop");
    let link_path = node.resolve_path("vesna");
    std::os::unix::fs::symlink(get_binary_path(), &link_path).unwrap();
    let run_once = || {
        let mut command = Command::new("vesna");
        command.arg("--data-dir").arg(&data_directory).arg("run").stderr(Stdio::null());
        let mut process = command
            .envs(["HOME", "PATH"].map(|name| (name, node.resolve_path(""))))
            .env_remove("XDG_CONFIG_HOME")
            .spawn()
            .unwrap();
        wait_until(|| Endpoint::read(&data_directory).is_ok());
        node.expect_success(&["stop"]);
        process.wait().unwrap();
        fs::read_to_string(node.resolve_path(&entry_path)).ok()
    };
    assert_eq!(run_once(), None);

    let old_entry = "[Desktop Entry]\nExec=/opt/vesna-0.1.0/vesna start --at-login\n";
    node.write_file(&entry_path, old_entry.as_bytes());
    let entry = run_once().unwrap();
    assert!(entry.contains(&format!("Exec={} ", link_path.display())), "{entry}");

    for line in ["Hidden=true", "Hidden = true", "X-MATE-Autostart-enabled=false"] {
        let disabled_entry = format!("{old_entry}{line}\n");
        node.write_file(&entry_path, disabled_entry.as_bytes());
        assert_eq!(run_once(), Some(disabled_entry));
    }
    node.write_file(&entry_path, format!("{old_entry}NotShowIn=Old;\n").as_bytes());
    assert_eq!(run_once(), Some(format!("{entry}NotShowIn=Old;\n")));
}

#[test]
fn login_waits_for_the_disk_of_the_data_directory() {
    let node = TestNode::new();
    node.init(&[]);
    let [data_directory, absent_directory] = ["data", "absent"].map(|name| node.resolve_path(name));
    fs::rename(&data_directory, &absent_directory).unwrap();
    let mut command = node.build_command(&["start", "--at-login"]);
    let mut process = command.env("BROWSER", "true").spawn().unwrap();
    std::thread::sleep(std::time::Duration::from_secs(3));
    let has_second_directory = data_directory.exists();
    if !has_second_directory {
        fs::rename(&absent_directory, &data_directory).unwrap();
    }
    let status = process.wait().unwrap();
    node.expect_success(&["stop"]);
    assert!(!has_second_directory, "a data directory was created below the mount point");
    assert!(status.success());
}

#[cfg(target_os = "linux")]
#[test]
fn login_entry_is_in_the_desktops_directory_and_is_never_truncated() {
    let node = TestNode::new();
    node.init(&[]);
    let run_once = || {
        let mut command = node.build_command(&["run"]);
        let mut process = command.env("XDG_CONFIG_HOME", node.resolve_path("etc")).spawn().unwrap();
        wait_until(|| Endpoint::read(&node.resolve_path("data")).is_ok());
        let request = json!({ "is_enabled": true });
        let _: Value =
            connect_client(&node).call(ureq::http::Method::PUT, "autostart", &request).unwrap();
        node.expect_success(&["stop"]);
        process.wait().unwrap();
    };
    run_once();
    let entries = fs::read_dir(node.resolve_path("etc/autostart"));
    let path = entries.expect("XDG_CONFIG_HOME has no entry").next().unwrap().unwrap().path();

    // A write in place, which a full disk would leave empty, also changes the hard link.
    fs::write(&path, "old").unwrap();
    fs::hard_link(&path, node.resolve_path("link")).unwrap();
    run_once();
    assert!(fs::read_to_string(&path).unwrap().contains("--at-login"));
    assert_eq!(node.read_file("link"), b"old");
}

#[test]
fn path_that_was_copied_with_quotes_is_accepted() {
    let node = TestNode::start();
    let path = node.resolve_path("my episode.mp3");
    let output = format!("\"{}\"", path.display());
    let request = json!({ "hash": blake3::hash(b"episode").to_string(), "output": output });
    let download: Value = connect_client(&node).post("downloads", &request).unwrap();
    assert_eq!(download["path"], json!(path));
}

#[cfg(unix)]
#[test]
#[should_panic(expected = "known issue: a second data directory")]
fn known_issue_start_offers_a_set_up_below_an_unmounted_disk() {
    let node = TestNode::new();
    node.init(&[]);
    fs::rename(node.resolve_path("data"), node.resolve_path("absent")).unwrap();
    node.build_command(&["start"]).env("BROWSER", "true").status().unwrap();
    let has_second_directory = node.resolve_path("data").exists();
    node.build_command(&["stop"]).output().unwrap();
    assert!(!has_second_directory, "known issue: a second data directory was created");
}
