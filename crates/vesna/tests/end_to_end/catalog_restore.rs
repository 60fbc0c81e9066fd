//! `catalog restore` beside other commands.

use std::fs;
use std::process::Stdio;

use crate::deposit_withdrawals::wait_until_complete;
use crate::deposits::{get_status, start_deposit, wait_for_deposit};
use crate::harness::{send_signal, start_line, wait_until};

#[test]
fn withdrawal_does_not_wait_for_a_restore_that_waits_for_the_custodian() {
    let [mut maintainer, custodian] = start_line();
    maintainer.share_file("witness.mp3", b"witness");
    start_deposit(&maintainer, &custodian);
    wait_for_deposit(&maintainer, "complete", [0, 0, 1, 0]);
    let link = maintainer.expect_success(&["catalog", "create", "Archive", "--planned-gb", "1000"]);
    let lines = (0..300).map(|index: u32| {
        let (hash, name) = (blake3::hash(&index.to_be_bytes()).to_string(), format!("{index}.mp3"));
        serde_json::json!({ "hash": hash, "name": name, "size": 2_000_000_000 }).to_string()
    });
    maintainer.write_file("files.jsonl", Vec::from_iter(lines).join("\n").as_bytes());
    maintainer.expect_success(&["catalog", "add", "--files", "files.jsonl"]);
    wait_until(|| get_status(&maintainer)["own"]["waiting"]["file_count"].as_u64() > Some(300));
    wait_until_complete(&maintainer);
    maintainer.stop_process();
    let shard_directory = maintainer.resolve_path("data/catalogs");
    fs::remove_dir_all(&shard_directory).unwrap();
    maintainer.run(&[]);
    wait_until_complete(&maintainer);

    let mut command = maintainer.build_command(&["catalog", "restore", link.trim()]);
    let mut restore = command.stdout(Stdio::null()).spawn().unwrap();
    wait_until(|| fs::read_dir(&shard_directory).is_ok_and(|mut files| files.next().is_some()));
    send_signal("STOP", custodian.get_process_id());
    let mut withdrawal = maintainer.build_command(&["share", "remove", "radio"]).spawn().unwrap();
    wait_for_exit(&mut withdrawal);
    send_signal("CONT", custodian.get_process_id());
    wait_for_exit(&mut restore);
    assert_eq!(maintainer.query_json(&["status"])[0]["shared_file_count"], 0);
    assert_eq!(maintainer.query_json(&["catalog", "restore", link.trim()])[0]["file_count"], 300);
}

fn wait_for_exit(child: &mut std::process::Child) {
    wait_until(|| child.try_wait().unwrap().is_some());
}
