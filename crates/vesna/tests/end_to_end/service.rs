//! An always-on box: `service`, `unlock` and `api_port`. `systemctl` and `loginctl` are mocks.

use std::fs::{self, File};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::PathBuf;
use std::process::{Command, Output};
use std::{env, thread};

use serde_json::{Value, json};
use vesna::api::{Client, ClientError, Endpoint};

use crate::harness::{TestNode, allocate_port, wait_until};

const UNIT_DIRECTORY: &str = ".config/systemd/user";
const PASSPHRASE: &str = "пять случайных слов через пробел";

/// A manager of one unit, which has files in `$HOME` for its state and its faults.
const SYSTEMCTL_MOCK: &str = r#"#!/bin/sh
[ "$1" = --user ] && [ ! -e "$HOME/no-manager" ] || { echo "Failed to connect to bus" >&2; exit 1; }
echo "$2" >> "$HOME/calls"
cd "$HOME/.config/systemd/user" 2> /dev/null
case $2 in
enable) mkdir -p default.target.wants && ln -sf "$PWD/$3" default.target.wants ;;
restart)
    eval "set -- $(sed -n 's/^ExecStart=//p' "$3")"
    "$@" < /dev/null > /dev/null 2>&1 &
    echo $! > "$HOME/pid" ;;
stop) kill "$(cat "$HOME/pid")" ;;
esac
"#;

const LOGINCTL_MOCK: &str = r#"#!/bin/sh
case $* in
show-user*) [ -e "$HOME/linger" ] && echo Linger=yes || echo Linger=no ;;
*enable-linger*) [ ! -e "$HOME/no-polkit" ] && touch "$HOME/linger" || { echo "Access denied" >&2; exit 1; } ;;
esac
"#;

/// A node whose commands find the mocks. Dropping it stops the process that the mock has started.
struct Machine(TestNode);

impl Machine {
    fn new(init_options: &[&str]) -> Self {
        let node = TestNode::new();
        node.write_file("passphrase", PASSPHRASE.as_bytes());
        node.init(init_options);
        for (name, script) in [("systemctl", SYSTEMCTL_MOCK), ("loginctl", LOGINCTL_MOCK)] {
            // A file that this process writes could be open in a child of another test, and so busy.
            node.write_file("script", script.as_bytes());
            let mut install = Command::new("install");
            install.args(["-D", "script", &format!("bin/{name}")]);
            assert!(install.current_dir(node.resolve_path("")).status().unwrap().success());
        }
        Self(node)
    }

    fn apply_environment<'a>(&self, command: &'a mut Command) -> &'a mut Command {
        let search_path =
            format!("{}:{}", self.0.resolve_path("bin").display(), env::var("PATH").unwrap());
        command.env("PATH", search_path).env("HOME", self.0.resolve_path(""))
    }

    /// Runs a command, checks its status, and returns its stderr.
    fn run_command(&self, arguments: &[&str], is_success_expected: bool) -> String {
        let Output { status, stderr, .. } =
            self.apply_environment(&mut self.0.build_command(arguments)).output().unwrap();
        let stderr = String::from_utf8(stderr).unwrap();
        assert_eq!(status.success(), is_success_expected, "{arguments:?}: {stderr}");
        stderr
    }

    /// Starts the enabled units, as a lingering manager does.
    fn boot(&self) {
        assert!(self.0.resolve_path("linger").exists());
        for link in self.list_units("default.target.wants") {
            let mut command = Command::new(self.0.resolve_path("bin/systemctl"));
            command.args(["--user", "restart"]).arg(link);
            assert!(self.apply_environment(&mut command).status().unwrap().success());
        }
        wait_until(|| self.read_endpoint().is_some());
    }

    fn list_units(&self, subdirectory: &str) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.0.resolve_path(UNIT_DIRECTORY).join(subdirectory));
        (entries.into_iter().flatten().map(|entry| entry.unwrap().path()))
            .filter(|path| path.extension().is_some_and(|extension| extension == "service"))
            .collect()
    }

    fn has_unit(&self) -> bool {
        !(self.list_units("").is_empty() && self.list_units("default.target.wants").is_empty())
    }

    fn read_endpoint(&self) -> Option<Endpoint> {
        Endpoint::read(&self.0.resolve_path("data")).ok()
    }
}

impl Drop for Machine {
    fn drop(&mut self) {
        if self.read_endpoint().is_some() {
            let _ = self.0.build_command(&["stop"]).output();
        }
    }
}

#[test]
fn service_waits_for_unlock_on_its_port_after_each_boot() {
    let machine = Machine::new(&["--passphrase-file", "passphrase"]);
    let (node, port) = (&machine.0, allocate_port());
    let notice =
        machine.run_command(&["service", "install", "--api-port", &port.to_string()], true);
    assert!(notice.contains("vesna unlock"), "{notice}");
    node.write_file("wrong", b"wrong");
    for _ in 0..2 {
        assert_eq!(machine.read_endpoint().unwrap().address.port(), port);
        node.expect_failure(&["status"], "vesna unlock");
        node.expect_failure(&["unlock"], "--passphrase-file");
        node.expect_failure(&["unlock", "--passphrase-file", "wrong"], "wrong");
        node.expect_success(&["unlock", "--passphrase-file", "passphrase"]);
        node.expect_success(&["status"]);
        node.expect_success(&["unlock"]);
        node.expect_success(&["stop"]);
        machine.boot();
    }

    machine.run_command(&["service", "remove"], true);
    wait_until(|| machine.read_endpoint().is_none());
    assert!(!machine.has_unit());
    assert!(machine.run_command(&["service", "remove"], true).contains("No service"));
    assert!(node.resolve_path("data/identity.vesna").exists());
}

#[test]
fn service_replaces_a_node_of_the_login_and_can_be_installed_again() {
    let mut machine = Machine::new(&[]);
    machine.0.run(&[]);
    for _ in 0..2 {
        let old_token = machine.read_endpoint().unwrap().token;
        assert!(machine.run_command(&["service", "install"], true).contains("is running"));
        assert_ne!(machine.read_endpoint().unwrap().token, old_token);
    }
    machine.0.expect_clean_exit();
    assert_eq!(machine.list_units("").len(), 1);
    let client = Client::new(machine.read_endpoint().unwrap());
    assert_eq!(client.get::<Value>("autostart").unwrap()["has_service"], true);
}

#[test]
fn each_wipe_removes_the_service() {
    for fault in [None, Some("no-manager")] {
        let machine = Machine::new(&[]);
        machine.run_command(&["service", "install"], true);
        fault.inspect(|name| machine.0.write_file(name, b""));
        machine.run_command(&["wipe", "--yes"], true);
        assert!(!machine.has_unit());
        assert_eq!(machine.0.read_file("calls").ends_with(b"daemon-reload\n"), fault.is_none());
    }
    // The page's wipe runs in the service's own process, which a `systemctl stop` would end.
    let machine = Machine::new(&["--passphrase-file", "passphrase"]);
    machine.run_command(&["service", "install"], true);
    let _ = Client::new(machine.read_endpoint().unwrap()).post::<Value>("wipe", &());
    wait_until(|| !machine.has_unit() && !machine.0.resolve_path("data").exists());
    assert!(!String::from_utf8(machine.0.read_file("calls")).unwrap().contains("stop"));
}

#[test]
fn service_is_found_after_its_directory_has_moved_behind_a_link() {
    let machine = Machine::new(&[]);
    machine.run_command(&["service", "install"], true);
    machine.0.expect_success(&["stop"]);
    let [link, target] = ["data", "disk"].map(|name| machine.0.resolve_path(name));
    fs::rename(&link, &target).unwrap();
    std::os::unix::fs::symlink(target, link).unwrap();
    machine.run_command(&["service", "install"], true);
    assert_eq!(machine.list_units("").len(), 1);
    machine.run_command(&["wipe", "--yes"], true);
    assert!(!machine.has_unit());
}

#[test]
fn refused_installation_changes_nothing() {
    let mut machine = Machine::new(&[]);
    machine.0.run(&[]);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let taken_port = listener.local_addr().unwrap().port().to_string();
    let free_port = allocate_port().to_string();
    let settings = machine.0.read_file("data/config.toml");
    for (fault, port, expected) in [
        ("no-manager", &free_port, "--wait-for-unlock"),
        ("no-polkit", &free_port, "sudo loginctl enable-linger"),
        ("no-fault", &taken_port, "cannot use api_port"),
    ] {
        machine.0.write_file(fault, b"");
        let error = machine.run_command(&["service", "install", "--api-port", port], false);
        assert!(error.contains(expected), "{error}");
        assert!(!machine.has_unit());
        assert_eq!(machine.0.read_file("data/config.toml"), settings);
        machine.0.expect_success(&["status"]);
        fs::remove_file(machine.0.resolve_path(fault)).unwrap();
    }
    machine.0.stop_process();
    let settings = String::from_utf8(settings).unwrap();
    let settings = settings.replace("api_port = 0", &format!("api_port = {taken_port}"));
    machine.0.write_file("data/config.toml", settings.as_bytes());
    machine.0.expect_failure(&["run"], "cannot use api_port");
}

#[test]
fn unlock_opens_a_node_that_the_page_has_locked() {
    let mut machine = Machine::new(&["--passphrase-file", "passphrase"]);
    machine.0.run(&["--wait-for-unlock", "--passphrase-file", "passphrase"]);
    Client::new(machine.read_endpoint().unwrap()).post::<()>("lock", &()).unwrap();
    machine.0.expect_failure(&["status"], "vesna unlock");
    machine.0.expect_success(&["unlock", "--passphrase-file", "passphrase"]);
    machine.0.expect_success(&["status"]);
}

#[test]
fn restore_keeps_the_api_port_of_this_computer() {
    let source = TestNode::new();
    source.init(&[]);
    let settings = String::from_utf8(source.read_file("data/config.toml")).unwrap();
    source.write_file(
        "data/config.toml",
        settings.replace("api_port = 0", "api_port = 7").as_bytes(),
    );
    source.write_file("passphrase", PASSPHRASE.as_bytes());
    source.expect_success(&[
        "backup",
        "export",
        "backup",
        "--backup-passphrase-file",
        "passphrase",
    ]);
    let destination = TestNode::new();
    let [backup, passphrase] =
        ["backup", "passphrase"].map(|name| source.resolve_path(name).display().to_string());
    destination.expect_success(&["backup", "import", &backup, "--passphrase-file", &passphrase]);
    let settings = String::from_utf8(destination.read_file("data/config.toml")).unwrap();
    assert!(settings.contains("api_port = 0"), "{settings}");
}

/// Returns the head and the body of the next request on `stream`, or `None` at its end.
fn read_request(stream: &TcpStream) -> Option<(String, Vec<u8>)> {
    let (mut reader, mut head) = (BufReader::new(stream), String::new());
    while !head.ends_with("\r\n\r\n") {
        reader.read_line(&mut head).ok().filter(|&len| len > 0)?;
    }
    let len = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; len.unwrap_or(0)];
    reader.read_exact(&mut body).ok()?;
    Some((head, body))
}

fn write_response(mut stream: &TcpStream, headers: &str, body: &Value) {
    let body = body.to_string();
    write!(stream, "HTTP/1.1 200 OK\r\n{headers}content-length: {}\r\n\r\n{body}", body.len())
        .unwrap();
}

#[test]
fn passphrase_is_not_sent_to_a_program_that_has_taken_the_port() {
    let mut machine = Machine::new(&["--passphrase-file", "passphrase"]);
    let settings = String::from_utf8(machine.0.read_file("data/config.toml")).unwrap();
    let settings = settings.replace("api_port = 0", &format!("api_port = {}", allocate_port()));
    machine.0.write_file("data/config.toml", settings.as_bytes());
    machine.0.run(&["--wait-for-unlock"]);
    let address = machine.read_endpoint().unwrap().address;

    // The pipe stands for a user who is slow to type. Opening it waits until `unlock` reads it.
    let pipe_path = machine.0.resolve_path("pipe");
    assert!(Command::new("mkfifo").arg(&pipe_path).status().unwrap().success());
    let mut command = machine.0.build_command(&["unlock", "--passphrase-file", "pipe"]);
    let unlock = thread::spawn(move || command.output().unwrap());
    let mut pipe = File::options().write(true).open(pipe_path).unwrap();
    machine.0.kill();
    let listener = TcpListener::bind(address).unwrap();
    writeln!(pipe, "{PASSPHRASE}").unwrap();

    let (stream, _) = listener.accept().unwrap();
    while let Some((head, body)) = read_request(&stream) {
        assert!(!String::from_utf8_lossy(&body).contains(PASSPHRASE), "{head}");
        write_response(&stream, "", &json!({ "proof": "00".repeat(32) }));
    }
    let Output { status, stderr, .. } = unlock.join().unwrap();
    assert!(!status.success() && String::from_utf8_lossy(&stderr).contains("was not sent"));
}

#[test]
fn passphrase_is_sent_only_on_the_authenticated_connection() {
    let node = TestNode::start();
    let endpoint = Endpoint::read(&node.resolve_path("data")).unwrap();
    let proof_url = format!("http://{}/proof", endpoint.address);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let client = Client::new(Endpoint { address: listener.local_addr().unwrap(), ..endpoint });
    let request = thread::spawn(move || client.post_secret::<()>("startup", &PASSPHRASE));

    // This stands for a node that answers the challenge, and then stops.
    let (stream, _) = listener.accept().unwrap();
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let mut response = agent.post(proof_url).send(read_request(&stream).unwrap().1).unwrap();
    let proof = serde_json::from_reader(response.body_mut().as_reader()).unwrap();
    write_response(&stream, "connection: close\r\n", &proof);

    assert!(matches!(request.join().unwrap(), Err(ClientError::Transport(_))));
    listener.set_nonblocking(true).unwrap();
    assert!(listener.accept().is_err());
}
