//! `vesna demo`. A node deletes its directory as it exits, so no directory means no process.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use tempfile::TempDir;

use crate::harness::{build_binary_command, wait_until};

fn count_entries(directory: &TempDir) -> usize {
    directory.path().read_dir().unwrap().count()
}

#[test]
fn demo_verifies_its_download_and_cleans_up() {
    let directory = TempDir::new().unwrap();
    let output =
        build_binary_command().arg("demo").env("TMPDIR", directory.path()).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let stdout = String::from_utf8(output.stdout).unwrap();
    assert!(stdout.contains("across 7 hops") && stdout.contains("Verified"), "{stdout}");
    assert_eq!(count_entries(&directory), 0);
}

#[cfg(unix)]
#[test]
fn interrupted_demo_cleans_up() {
    for signal in ["INT", "KILL"] {
        let directory = TempDir::new().unwrap();
        let mut command = build_binary_command();
        command.arg("demo").env("TMPDIR", directory.path());
        let mut process = command.stdout(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
        let mut lines = BufReader::new(process.stdout.take().unwrap()).lines();
        assert!(lines.any(|line| line.unwrap().contains("searches")));
        assert_eq!(count_entries(&directory), 8);

        crate::harness::send_signal(signal, process.id());
        assert!(!process.wait().unwrap().success());
        wait_until(|| count_entries(&directory) == 0);
    }
}
