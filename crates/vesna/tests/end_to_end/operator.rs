//! What `init`, a restore, a new passphrase and a change of settings may destroy or turn on.

use std::fs;
use std::net::UdpSocket;
use std::process::Stdio;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use ureq::http::Method;
use vesna::api::Client;

use crate::backup::{export_to_new_home, import_and_run};
use crate::deposits;
use crate::downloads::connect_client;
use crate::harness::{TestNode, WAIT_TIMEOUT, generate_content, start_line, wait_until};

const PASSPHRASE: [&str; 2] = ["--passphrase-file", "passphrase.txt"];

pub(crate) fn change_settings(client: &Client, changes: &Value) -> anyhow::Result<Value> {
    Ok(client.call(Method::PATCH, "settings", changes)?)
}

/// Replaces the identity of the running `node` as the page does, with the backup in `source`.
pub(crate) fn restore_from_page(
    node: &TestNode,
    source: &TestNode,
    options: Value,
) -> anyhow::Result<()> {
    let mut backup = options;
    backup["name"] = "backup".into();
    backup["content"] = hex::encode(source.read_file("backup")).into();
    backup["replace_identity"] = true.into();
    let passphrase = String::from_utf8(source.read_file("passphrase.txt")).unwrap();
    Ok(connect_client(node)
        .post("startup", &json!({ "passphrase": passphrase.trim_end(), "backup": backup }))?)
}

#[test]
fn page_restore_of_another_identity_is_refused_while_the_node_stores_a_deposit() {
    let [publisher, custodian] = &start_line();
    let hash = publisher.share_file("Эфир.mp3", b"only copy");
    deposits::start_deposit(publisher, custodian);
    deposits::wait_for_deposit(publisher, "complete", [0, 0, 1, 0]);
    let copy = export_to_new_home(&TestNode::start());
    let error = restore_from_page(custodian, &copy, json!({ "resume_mirror": true }))
        .expect_err("the restore destroyed the deposit");
    assert!(error.to_string().contains("vesna deposit delete"), "{error}");
    publisher.expect_success(&["deposit", "recover", &hash, "recovered.mp3"]);
    assert_eq!(publisher.read_file("recovered.mp3"), b"only copy");

    let status = deposits::get_status(custodian);
    custodian.expect_success(&["deposit", "delete", status["stored"][0]["id"].as_str().unwrap()]);
    restore_from_page(custodian, &copy, json!({})).unwrap();
}

#[test]
fn page_restore_keeps_a_proxy_that_is_newer_than_the_backup() {
    let [node, _friend] = &start_line();
    let copy = export_to_new_home(node);
    let get_friend = || node.query_json(&["friend", "list"])[0].clone();
    let name = get_friend()["name"].as_str().unwrap().to_owned();
    let proxy = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = proxy.local_addr().unwrap().to_string();
    node.expect_success(&["proxy", "set", &address, "--friend", &name]);
    restore_from_page(node, &copy, json!({})).unwrap();
    wait_until(|| connect_client(node).get::<Value>("friends").is_ok());
    assert_eq!(get_friend()["problem"], "held");
    assert_eq!(get_friend()["proxy"]["address"], address);
}

#[test]
fn page_restore_before_the_passphrase_keeps_a_deposit() {
    let [publisher, mut custodian] = start_line();
    publisher.share_file("Эфир.mp3", b"only copy");
    deposits::start_deposit(&publisher, &custodian);
    deposits::wait_for_deposit(&publisher, "complete", [0, 0, 1, 0]);
    let copy = export_to_new_home(&custodian);
    custodian.stop_process();
    custodian.expect_success(&["passphrase", "--new-passphrase-file", "passphrase.txt"]);
    custodian.run_from_page();
    let startup: Value = connect_client(&custodian).get("startup").unwrap();
    assert_eq!(startup["state"], "locked");
    restore_from_page(&custodian, &copy, json!({ "resume_mirror": true })).unwrap();
    custodian.stop_process();
    custodian.run(&["--passphrase-file", "passphrase.txt"]);
    wait_until(|| deposits::get_status(&custodian)["stored"][0]["file_count"] == 1);
}

#[test]
fn page_restore_never_loses_the_only_copy_of_a_publishing_key() {
    let node = TestNode::start();
    let early_copy = export_to_new_home(&node);
    let other_copy = export_to_new_home(&TestNode::start());
    node.share_file("Эфир.mp3", b"episode");
    node.expect_success(&["collection", "create", "radio", "--sign"]);
    let key = node.query_json(&["publisher", "key"]);
    restore_from_page(&node, &early_copy, json!({})).unwrap();
    assert_eq!(node.query_json(&["publisher", "key"]), key);

    let error = restore_from_page(&node, &other_copy, json!({}))
        .expect_err("the restore destroyed the key");
    assert!(error.to_string().contains("vesna publisher export"), "{error}");
    assert_eq!(node.query_json(&["publisher", "key"]), key);
    let export = ["publisher", "export", "key", "--key-passphrase-file", "passphrase.txt"];
    node.expect_success(&[&export[..], &PASSPHRASE].concat());
    restore_from_page(&node, &other_copy, json!({})).unwrap();
    assert!(!node.build_command(&["publisher", "key"]).output().unwrap().status.success());
}

#[test]
fn damaged_lock_file_is_no_wipe() {
    let [_friend, mut node] = start_line();
    node.stop_process();
    for content in [&b"garbage\n"[..], b"\n", &[0; 4096]] {
        node.write_file("data/vesna.lock", content);
        let init = node.build_command(&["init", "--listen", "127.0.0.1"]).output().unwrap();
        assert!(!init.status.success(), "init replaced the identity after {content:?}");
        node.run(&[]);
        assert_eq!(node.query_json(&["friend", "list"]).len(), 1);
        node.stop_process();
    }
    node.expect_success(&["wipe", "--yes"]);
    assert!(!node.resolve_path("data").exists());
}

#[test]
fn new_identity_does_not_replace_data_that_has_lost_its_identity() {
    let [_friend, mut node] = start_line();
    let _copy = export_to_new_home(&node);
    node.stop_process();
    let identity = node.read_file("data/identity.vesna");
    for path in ["data/identity.vesna", "data/identity.required.vesna"] {
        fs::remove_file(node.resolve_path(path)).unwrap();
    }
    let expected = "not its identity.vesna";
    node.expect_failure(&["init", "--listen", "127.0.0.1"], expected);
    let import = node.build_command(&["backup", "import", "backup"]).args(PASSPHRASE).output();
    assert!(String::from_utf8(import.unwrap().stderr).unwrap().contains(expected));

    node.write_file("data/identity.vesna", &identity);
    node.run(&[]);
    node.wait_for_friends();
    assert_eq!(node.query_json(&["friend", "list"]).len(), 1);
}

#[test]
fn files_of_the_user_in_a_data_directory_are_never_deleted() {
    let node = export_to_new_home(&TestNode::start());
    let files = [
        ("data/my-backup.vesna", node.read_file("backup")),
        ("data/editions.old.vesna", b"notes".to_vec()),
    ];
    files.iter().for_each(|(path, content)| node.write_file(path, content));
    let import = [&["backup", "import", "data/my-backup.vesna"][..], &PASSPHRASE].concat();
    let commands: [&[&str]; 5] = [
        &import,
        &["wipe", "--yes"],
        &["init", "--listen", "127.0.0.1"],
        &["passphrase", "--new-passphrase-file", "passphrase.txt"],
        &["wipe", "--yes"],
    ];
    for command in commands {
        node.expect_success(command);
        for (path, content) in &files {
            let actual = fs::read(node.resolve_path(path)).ok();
            assert!(actual.as_ref() == Some(content), "{command:?} destroyed {path}");
        }
    }
    assert_eq!(fs::read_dir(node.resolve_path("data")).unwrap().count(), files.len());
}

#[test]
fn failed_set_up_leaves_no_identity_and_can_be_repeated() {
    let mut node = export_to_new_home(&TestNode::start());
    // The settings cannot be written while a directory has the name of their temporary copy.
    let obstacle = node.resolve_path("data/config.toml.new");
    fs::create_dir_all(&obstacle).unwrap();
    node.expect_failure(&["init", "--listen", "127.0.0.1"], "config.toml");
    node.expect_failure(
        &[&["backup", "import", "backup"][..], &PASSPHRASE].concat(),
        "config.toml",
    );
    fs::remove_dir(obstacle).unwrap();
    import_and_run(&mut node);
    node.expect_success(&["status"]);
}

#[test]
fn restore_gives_back_no_consent_and_lifts_no_limit() {
    let node = TestNode::start();
    let client = connect_client(&node);
    change_settings(&client, &json!({ "mirror_quota_gb": 1, "share_downloads": true })).unwrap();
    let mut copy = export_to_new_home(&node);
    let expected = json!({
        "mirror_quota_gb": 0, "share_downloads": false, "monthly_quota_gb": 5, "relay": false,
        "upload_limit_kbit": 800,
    });
    change_settings(&client, &expected).unwrap();

    restore_from_page(&node, &copy, json!({})).unwrap();
    let settings: Value = connect_client(&node).get("settings").unwrap();
    for (name, value) in expected.as_object().unwrap() {
        assert_eq!(&settings[name], value, "{name}");
    }

    restore_from_page(&node, &copy, json!({ "resume_mirror": true })).unwrap();
    import_and_run(&mut copy);
    for restored in [&node, &copy] {
        let settings: Value = connect_client(restored).get("settings").unwrap();
        assert_eq!(settings["mirror_quota_gb"], 1);
        assert_eq!(settings["share_downloads"], false);
    }
}

#[test]
fn restore_that_cannot_start_destroys_nothing() {
    let [_friend, node] = start_line();
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let other = TestNode::new();
    other.init(&[]);
    let settings = format!("listen = '{}'\n", socket.local_addr().unwrap());
    other.write_file("data/config.toml", settings.as_bytes());
    let copy = export_to_new_home(&other);

    let error = restore_from_page(&node, &copy, json!({})).unwrap_err();
    assert!(error.to_string().contains("another program uses it"), "{error}");
    assert_eq!(node.query_json(&["friend", "list"]).len(), 1);
}

#[test]
fn setting_that_cannot_be_saved_is_never_applied() {
    let mut node = TestNode::new();
    node.init(&["--mirror-quota-gb", "1"]);
    node.run(&[]);
    let key_path = node.resolve_path("data/mirror-key.vesna");
    wait_until(|| key_path.exists());
    let key = fs::read(&key_path).unwrap();

    // A file that the user has left with a syntax error is not overwritten.
    let path = node.resolve_path("data/config.toml");
    let text = node.read_file("data/config.toml");
    fs::write(&path, "relay = ").unwrap();
    change_settings(&connect_client(&node), &json!({ "mirror_quota_gb": 0 })).unwrap_err();
    fs::write(&path, text).unwrap();
    node.stop_process();
    assert!(fs::read(&key_path).ok() == Some(key), "the mirror was destroyed");
}

#[test]
fn confirmed_setting_replaces_an_edit_of_the_file() {
    let mut node = TestNode::start();
    let text = String::from_utf8(node.read_file("data/config.toml")).unwrap();
    let edited = text
        .replace("mirror_quota_gb = 0", "mirror_quota_gb = 50")
        .replace("monthly_quota_gb = 0", "monthly_quota_gb = 7");
    node.write_file("data/config.toml", edited.as_bytes());
    node.expect_success(&["mirror", "quota", "0"]);
    node.stop_process();
    node.run(&[]);
    let settings: Value = connect_client(&node).get("settings").unwrap();
    assert_eq!(settings["mirror_quota_gb"], 0);
    assert_eq!(settings["monthly_quota_gb"], 7, "an edit of another setting is lost");
}

#[cfg(target_os = "linux")]
#[test]
fn wipe_removes_the_login_entry_however_the_directory_is_spelled() {
    for spelling in ["data/", "link", "data/../data"] {
        let node = TestNode::start();
        std::os::unix::fs::symlink("data", node.resolve_path("link")).unwrap();
        let request = json!({ "is_enabled": true });
        connect_client(&node).call::<Value>(Method::PUT, "autostart", &request).unwrap();
        let count_entries =
            || fs::read_dir(node.resolve_path(".config/autostart")).unwrap().count();
        assert_eq!(count_entries(), 1);
        node.expect_success(&["wipe", "--yes", "--data-dir", spelling]);
        assert_eq!(count_entries(), 0, "{spelling}");
    }
}

#[test]
fn stop_lets_the_hits_of_running_searches_pass() {
    let [searcher, mut relay, _other] = start_line();
    let is_done = AtomicBool::new(false);
    let stop_duration = thread::scope(|scope| {
        scope.spawn(|| {
            let client = connect_client(&searcher);
            let deadline = Instant::now() + WAIT_TIMEOUT;
            while !is_done.load(Ordering::Relaxed) && Instant::now() < deadline {
                let request = json!({ "query": format!("word{}", rand::random::<u32>()) });
                let stream = client.open_stream::<Value>(Method::POST, "search", &request).unwrap();
                // Five times the rate at which a relay drains.
                thread::sleep(Duration::from_millis(20));
                drop(stream);
            }
        });
        thread::sleep(Duration::from_secs(6));
        let start_time = Instant::now();
        relay.stop_process();
        is_done.store(true, Ordering::Relaxed);
        start_time.elapsed()
    });
    assert!(stop_duration >= Duration::from_secs(2), "the relay did not drain: {stop_duration:?}");
}

#[test]
fn new_passphrase_does_not_hide_the_loss_of_a_file() {
    let [_friend, mut node] = start_line();
    node.stop_process();
    node.write_file("passphrase.txt", b"five words for a test");
    fs::remove_file(node.resolve_path("data/friends.vesna")).unwrap();
    node.expect_failure(
        &["passphrase", "--new-passphrase-file", "passphrase.txt"],
        "friends.vesna",
    );
}

#[test]
fn only_one_of_concurrent_changes_of_the_passphrase_is_confirmed() {
    let node = TestNode::new();
    node.write_file("passphrase.txt", b"five words for a test");
    node.init(&PASSPHRASE);
    let changes = ["a", "b", "c", "d"].map(|name| {
        node.write_file(name, name.repeat(20).as_bytes());
        let mut command = node.build_command(&["passphrase", "--new-passphrase-file", name]);
        (name, command.args(PASSPHRASE).stderr(Stdio::null()).spawn().unwrap())
    });
    let confirmed_names = Vec::from_iter(
        (changes.into_iter())
            .filter_map(|(name, mut process)| process.wait().unwrap().success().then_some(name)),
    );
    let [name] = confirmed_names[..] else { panic!("confirmed: {confirmed_names:?}") };
    node.expect_success(&["passphrase", "--passphrase-file", name, "--new-passphrase-file", name]);
}

#[test]
fn restore_keeps_the_address_to_which_this_computer_is_confined() {
    let node = TestNode::new();
    node.expect_success(&["init", "--listen", "20471"]);
    let copy = export_to_new_home(&node);
    copy.write_file("data/config.toml", b"listen = '127.0.0.2:30000'");
    copy.expect_success(&[&["backup", "import", "backup"][..], &PASSPHRASE].concat());
    let text = String::from_utf8(copy.read_file("data/config.toml")).unwrap();
    assert!(text.contains(r#"listen = "127.0.0.2:20471""#), "{text}");
}

#[test]
fn port_alone_keeps_the_address_to_which_a_node_is_confined() {
    let node = TestNode::new();
    node.write_file("data/config.toml", b"listen = '127.0.0.2:30000'");
    node.expect_success(&["init", "--listen", "20471"]);
    for (listen, expected) in [("20472", "127.0.0.2:20472"), ("[::]:20473", "[::]:20473")] {
        fs::remove_file(node.resolve_path("backup")).ok();
        let copy = export_to_new_home(&node);
        let import = ["backup", "import", "backup", "--listen", listen];
        copy.expect_success(&[&import[..], &PASSPHRASE].concat());
        let text = String::from_utf8(copy.read_file("data/config.toml")).unwrap();
        assert!(text.contains(&format!(r#"listen = "{expected}""#)), "{text}");
    }
}

#[test]
fn port_alone_does_not_enable_ipv6() {
    let node = TestNode::new();
    node.expect_success(&["init", "--listen", "0.0.0.0:20471"]);
    let copy = export_to_new_home(&node);
    let import = ["backup", "import", "backup", "--listen", "20472"];
    copy.expect_success(&[&import[..], &PASSPHRASE].concat());
    let text = String::from_utf8(copy.read_file("data/config.toml")).unwrap();
    assert!(text.contains(r#"listen = "0.0.0.0:20472""#), "{text}");
}

#[test]
fn neither_a_backup_nor_a_restore_hides_a_lost_proxy() {
    let node = TestNode::start();
    let copy = export_to_new_home(&node);
    change_settings(&connect_client(&node), &json!({ "proxy": "127.0.0.1:9" })).unwrap();
    let text = String::from_utf8(node.read_file("data/config.toml")).unwrap();
    let export = ["backup", "export", "second", "--backup-passphrase-file", "passphrase.txt"];
    let damaged_text = text.replace(r#"proxy = "127.0.0.1:9""#, "");
    for (text, expected) in [(&*damaged_text, "has lost its proxy"), ("", "missing or empty")] {
        node.write_file("data/config.toml", text.as_bytes());
        node.expect_failure(&export, expected);
        let error = restore_from_page(&node, &copy, json!({})).unwrap_err();
        assert!(error.to_string().contains("has lost its proxy"), "{error}");
    }
}

#[test]
#[cfg(target_os = "linux")]
fn passphrase_is_added_while_a_subdirectory_is_on_another_disk() {
    let mut node = TestNode::new();
    node.init(&[]);
    let other_disk = tempfile::tempdir_in("/dev/shm").unwrap();
    std::os::unix::fs::symlink(other_disk.path(), node.resolve_path("data/trees")).unwrap();
    node.run(&[]);
    let hash = node.share_file("long.mp3", &generate_content(20_000_000));
    node.stop_process();
    node.write_file("passphrase.txt", b"five words for a test");
    let command = ["passphrase", "--new-passphrase-file", "passphrase.txt"];
    let absent_path = other_disk.path().with_extension("absent");
    fs::rename(&other_disk, &absent_path).unwrap();
    let status = node.build_command(&command).status().unwrap();
    fs::rename(&absent_path, &other_disk).unwrap();
    assert!(!status.success(), "the plaintext on the absent disk was left");
    node.expect_success(&command);
    assert_eq!(fs::read_dir(other_disk.path()).unwrap().count(), 1);
    node.run(&PASSPHRASE);
    node.expect_success(&["get", &hash]);
}

#[test]
fn saving_another_setting_does_not_hide_a_lost_proxy() {
    let mut node = TestNode::start();
    let client = connect_client(&node);
    change_settings(&client, &json!({ "proxy": "127.0.0.1:9" })).unwrap();
    let text = String::from_utf8(node.read_file("data/config.toml")).unwrap();
    node.write_file("data/config.toml", text.replace(r#"proxy = "127.0.0.1:9""#, "").as_bytes());
    change_settings(&client, &json!({ "upload_limit_kbit": 800 })).unwrap();
    node.stop_process();
    crate::settings::expect_refusal(&node, "has lost its proxy");
}

#[test]
fn restore_returns_to_no_abandoned_address_or_catalog() {
    let node = TestNode::start();
    let client = connect_client(&node);
    let settings = json!({ "mirror_quota_gb": 1, "advertised_addresses": ["127.0.0.7:7000"] });
    change_settings(&client, &settings).unwrap();
    let link = node.expect_success(&["catalog", "create", "Abandoned", "--planned-gb", "1"]);
    node.expect_success(&["mirror", "follow", link.trim()]);
    let copy = export_to_new_home(&node);
    change_settings(&client, &json!({ "advertised_addresses": [], "mirror_quota_gb": 0 })).unwrap();
    change_settings(&client, &json!({ "mirror_quota_gb": 1 })).unwrap();

    restore_from_page(&node, &copy, json!({})).unwrap();
    let settings: Value = connect_client(&node).get("settings").unwrap();
    let catalog = node.query_json(&["mirror", "status"])[0]["catalog"].take();
    assert_eq!((&settings["advertised_addresses"], catalog), (&json!([]), Value::Null));
    restore_from_page(&node, &copy, json!({ "resume_mirror": true })).unwrap();
    assert_eq!(node.query_json(&["mirror", "status"])[0]["catalog"]["title"], "Abandoned");
}

#[test]
fn lock_does_not_open_with_other_passphrase_files() {
    let [mut node, other] = [TestNode::new(), TestNode::new()];
    for (home, passphrase) in [(&node, "five words for a test"), (&other, "other words")] {
        home.write_file("passphrase.txt", passphrase.as_bytes());
        home.init(&PASSPHRASE);
    }
    node.run(&PASSPHRASE);
    let client = connect_client(&node);
    let unlock = |passphrase: Option<&str>| {
        client.post::<()>("startup", &json!({ "passphrase": passphrase })).is_ok()
    };
    // The endpoint is published before the node reads the files, and it answers only afterwards.
    node.expect_success(&["status"]);
    let original = node.read_file("data/passphrase.vesna");
    for path in ["data/passphrase.vesna", "data/passphrase.required.vesna"] {
        fs::remove_file(node.resolve_path(path)).unwrap();
    }
    client.post::<()>("lock", &()).unwrap();
    assert!(!unlock(None), "it opened without the files");
    node.write_file("data/passphrase.vesna", &other.read_file("data/passphrase.vesna"));
    assert!(!unlock(Some("other words")), "it opened with another node's file");
    node.expect_failure(&["friend", "list"], "locked");
    node.write_file("data/passphrase.vesna", &original);
    assert!(unlock(Some("five words for a test")));
}
