//! Kills or fails each change of the file system by `init`, `backup import` and the page's restore.
//! It needs strace.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{fs, thread};

use serde_json::json;
use vesna::api::Endpoint;

use super::{PASSPHRASE, export_to_new_home};
use crate::deposits::{get_status, start_deposit, wait_for_deposit};
use crate::harness::{TestNode, allocate_port, get_binary_path, start_line, wait_until};
use crate::operator::restore_from_page;

/// Each system call with its fault, in strace's syntax. A kill before each change of a name reaches
/// every state that a kill can leave. `?` skips a call that the architecture lacks.
const FAULTS: [(&str, &str); 6] = [
    ("?rename,?renameat,renameat2", "signal=KILL"),
    ("?unlink", "signal=KILL"),
    ("unlinkat", "signal=KILL"),
    ("?rename,?renameat,renameat2", "error=EIO"),
    ("?unlink,unlinkat", "error=EIO"),
    ("fsync", "error=EIO"),
];

const COPY_DIRECTORIES: [&str; 3] = ["deposits", "mirror", "catalogs"];

/// The `index`-th call of a kind in a thread, from 1.
#[derive(Clone, Copy, Debug)]
struct Fault {
    calls: &'static str,
    effect: &'static str,
    index: usize,
}

impl Fault {
    fn build_command(self, node: &TestNode, arguments: &[&str]) -> Command {
        let Self { calls, effect, index } = self;
        let mut command = Command::new("strace");
        command.args(["-f", "-o", "trace", "-e", &format!("trace={calls}")]);
        command.args(["-e", &format!("inject={calls}:{effect}:when={index}")]);
        command.arg(get_binary_path()).args(["--data-dir", "data"]).args(arguments);
        command.current_dir(node.resolve_path("")).env("HOME", node.resolve_path(""));
        command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
        command
    }
}

/// Calls `run_case` with each of `faults`, until a case ends before its call. `run_case` gets a copy of
/// `template`, in which it runs one command of [`Fault::build_command`].
fn inject_faults(
    template: &TestNode,
    faults: &[(&'static str, &'static str)],
    run_case: impl Fn(&mut TestNode, Fault) + Sync,
) {
    let copies = &read_copies(template);
    assert_eq!(copies.len(), COPY_DIRECTORIES.len(), "{:?}", copies.keys());
    let run_case = &run_case;
    thread::scope(|scope| {
        for &(calls, effect) in faults {
            scope.spawn(move || {
                for index in 1.. {
                    let (mut node, fault) = (TestNode::new(), Fault { calls, effect, index });
                    copy_directory(&template.resolve_path(""), &node.resolve_path(""));
                    run_case(&mut node, fault);
                    assert!(read_copies(&node) == *copies, "{fault:?} has changed a copy");
                    if !has_injected_fault(&node) {
                        break;
                    }
                }
            });
        }
    });
}

/// Returns whether the command of [`Fault::build_command`] has reached its fault.
fn has_injected_fault(node: &TestNode) -> bool {
    let trace = String::from_utf8(node.read_file("trace")).unwrap();
    trace.contains("INJECTED") || trace.contains("killed by SIGKILL")
}

fn copy_directory(source: &Path, target: &Path) {
    let status = Command::new("cp").arg("-a").arg(source.join(".")).arg(target).status();
    assert!(status.unwrap().success());
}

/// Returns the content of each file in the [`COPY_DIRECTORIES`].
fn read_copies(node: &TestNode) -> BTreeMap<PathBuf, Vec<u8>> {
    let (root, mut copies) = (node.resolve_path("data"), BTreeMap::new());
    let mut paths = Vec::from(COPY_DIRECTORIES.map(|name| root.join(name)));
    while let Some(path) = paths.pop() {
        if path.is_file() {
            copies.insert(path.strip_prefix(&root).unwrap().to_owned(), fs::read(&path).unwrap());
        }
        paths.extend(fs::read_dir(&path).into_iter().flatten().map(|entry| entry.unwrap().path()));
    }
    copies
}

/// Returns a stopped custodian with one file in each of the [`COPY_DIRECTORIES`], and with its backup.
/// It has the friend `previous`, and a share that the backup lacks.
fn create_custodian() -> TestNode {
    let [publisher, mut custodian] = start_line();
    publisher.share_file("Эфир.mp3", b"only copy");
    start_deposit(&publisher, &custodian);
    wait_for_deposit(&publisher, "complete", [0, 0, 1, 0]);
    custodian.share_file("own.mp3", b"own");
    custodian.stop_process();
    for name in ["mirror", "catalogs"] {
        custodian.write_file(&format!("data/{name}/{}", "7".repeat(64)), b"copy");
    }
    // The cases run at the same time.
    custodian.write_file("data/config.toml", b"listen = '127.0.0.1:0'\nmirror_quota_gb = 1\n");
    export_to_new_home(&custodian);
    custodian
}

/// Returns [`create_custodian`] after the loss of all but its copies and its backup.
fn create_surviving_copies() -> TestNode {
    let node = create_custodian();
    for entry in fs::read_dir(node.resolve_path("data")).unwrap().map(Result::unwrap) {
        if !COPY_DIRECTORIES.iter().any(|name| entry.file_name() == *name) {
            fs::remove_file(entry.path()).or_else(|_| fs::remove_dir_all(entry.path())).unwrap();
        }
    }
    node
}

/// Runs `arguments` with `fault`, and again unless that has succeeded.
fn run_and_repeat(node: &TestNode, fault: Fault, arguments: &[&str]) {
    if !fault.build_command(node, arguments).status().unwrap().success() {
        let output = node.build_command(arguments).output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() || stderr.contains("already has"), "{fault:?}: {stderr}");
    }
}

/// Checks that the running `node` is the custodian, and returns whether it is the restored one.
fn check_custodian(node: &TestNode, fault: Fault) -> bool {
    let [friend] = &node.query_json(&["friend", "list"])[..] else { panic!("{fault:?}") };
    let is_restored = friend["problem"] == "held";
    assert_eq!(node.query_json(&["share", "list"]).is_empty(), is_restored, "{fault:?}");
    assert_eq!(get_status(node)["stored"].as_array().unwrap().len(), 1, "{fault:?}");
    is_restored
}

#[test]
fn interrupted_init_keeps_the_copies_and_can_be_repeated() {
    inject_faults(&create_surviving_copies(), &FAULTS, |node, fault| {
        let listen = format!("127.0.0.1:{}", allocate_port());
        run_and_repeat(node, fault, &["init", "--listen", &listen]);
        node.run(&[]);
        node.stop_process();
    });
}

#[test]
fn interrupted_import_keeps_the_copies_and_can_be_repeated() {
    inject_faults(&create_surviving_copies(), &FAULTS, |node, fault| {
        run_and_repeat(node, fault, &[&["backup", "import", "backup"][..], &PASSPHRASE].concat());
        node.run(&PASSPHRASE);
        assert!(check_custodian(node, fault), "{fault:?}");
        node.stop_process();
    });
}

/// Restores the backup in the page of a node that waits for the passphrase in `old_passphrase_path`.
fn interrupt_page_restore(old_passphrase_path: &str) {
    let template = create_custodian();
    template.write_file("forgotten.txt", b"forgotten words");
    template.expect_success(&["passphrase", "--new-passphrase-file", old_passphrase_path]);
    // The import's test fails each flush of the same code.
    inject_faults(&template, &FAULTS[..4], |node, fault| {
        let mut process = fault.build_command(node, &["start", "--background"]).spawn().unwrap();
        let is_serving = || Endpoint::read(&node.resolve_path("data")).is_ok();
        wait_until(|| is_serving() || process.try_wait().unwrap().is_some());
        let is_confirmed =
            is_serving() && restore_from_page(node, node, json!({ "resume_mirror": true })).is_ok();
        wait_until(|| {
            node.build_command(&["stop"]).output().unwrap();
            process.try_wait().unwrap().is_some()
        });

        assert!(is_confirmed || has_injected_fault(node), "{fault:?}: the restore is refused");

        let has_old_passphrase = old_passphrase_path != PASSPHRASE[1] && {
            let command = ["backup", "export", "old", "--backup-passphrase-file", "passphrase.txt"];
            let mut command = node.build_command(&command);
            command
                .args(["--passphrase-file", old_passphrase_path])
                .output()
                .unwrap()
                .status
                .success()
        };
        node.run(&[
            PASSPHRASE[0],
            if has_old_passphrase { old_passphrase_path } else { PASSPHRASE[1] },
        ]);
        let is_restored = check_custodian(node, fault);
        assert!(is_restored || !is_confirmed, "{fault:?}");
        node.stop_process();
        if old_passphrase_path != PASSPHRASE[1] && is_restored {
            for name in ["passphrase", "identity", "friends", "state"] {
                let [expected, actual] = [(&template, "data"), (&*node, "data/replaced-1.vesna")]
                    .map(|(home, path)| home.read_file(&format!("{path}/{name}.vesna")));
                assert!(actual == expected, "{fault:?} has not retained {name}.vesna");
            }
        }
    });
}

#[test]
fn interrupted_page_restore_leaves_the_old_state_or_the_new_one() {
    interrupt_page_restore(PASSPHRASE[1]);
}

#[test]
fn interrupted_page_restore_retains_a_state_whose_passphrase_is_forgotten() {
    interrupt_page_restore("forgotten.txt");
}
