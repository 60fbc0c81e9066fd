//! Runs the `vesna-testnet` binary on small networks of real processes.
#![allow(clippy::unwrap_used)]

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant, SystemTime};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use vesna_scenario::{Content, FaultAction, FaultPhase, HistoryEvent, Id, read_history};

const FILE_SIZE: u64 = 300_000;

/// Writes a scenario on a line of `node_count` nodes, in which node 2 holds the file `news`.
fn write_scenario(directory: &Path, node_count: u32, duration_s: u32, records: &[Value]) {
    let header = json!({"type": "scenario", "name": "test", "duration_s": duration_s});
    let nodes = (0..node_count).map(|id| {
        json!({"type": "node", "id": id, "up_kbit": 20_000, "down_kbit": 20_000, "delay_ms": 5,
               "jitter_ms": 1, "loss_percent": 0.1, "buffer_ms": 100})
    });
    let links = (1..node_count).map(|b| json!({"type": "link", "a": b - 1, "b": b}));
    let file = json!({"type": "file", "id": "news", "name": "Вечерние новости.mp3",
                      "size": FILE_SIZE, "holders": [2]});
    let lines =
        [header].into_iter().chain(nodes).chain(links).chain([file]).chain(records.to_vec());
    let text: String = lines.map(|record| format!("{record}\n")).collect();
    fs::write(directory.join("input.jsonl"), text).unwrap();
}

fn build_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_vesna-testnet"));
    command.current_dir(directory).args(arguments.split(' '));
    command
}

fn spawn_harness(directory: &Path, arguments: &str) -> Child {
    build_command(directory, arguments).stdout(Stdio::null()).spawn().unwrap()
}

fn spawn_run(directory: &Path) -> Child {
    spawn_harness(directory, "run input.jsonl --output-directory out --work-directory work")
}

fn load_history(directory: &Path) -> Vec<HistoryEvent> {
    read_history(&fs::read(directory.join("out/history.jsonl")).unwrap()[..]).unwrap()
}

fn build_fetch(at_s: u32) -> Value {
    json!({"type": "fetch", "id": "f", "at_s": at_s, "node": 0, "query": "новости", "file": "news"})
}

fn assert_delivered(history: &[HistoryEvent]) {
    let file = Id::Text("news".into());
    let content = Content { id: file.clone(), size: FILE_SIZE, sparse_stride: None };
    let expected = blake3::Hash::from(content.compute_hash()).to_string();
    let has_event = |predicate: &dyn Fn(&HistoryEvent) -> bool| history.iter().any(predicate);
    assert!(has_event(
        &|event| matches!(event, HistoryEvent::Result { file: Some(id), .. } if *id == file)
    ));
    assert!(
        has_event(
            &|event| matches!(event, HistoryEvent::Completed { blake3, .. } if *blake3 == expected)
        ),
        "{history:#?}"
    );
}

/// Returns the number of live processes whose command line names `directory`.
fn count_node_processes(directory: &Path) -> usize {
    let needle = directory.canonicalize().unwrap().join("work").display().to_string();
    (fs::read_dir("/proc").unwrap())
        .filter_map(|entry| fs::read_to_string(entry.ok()?.path().join("cmdline")).ok())
        .filter(|command_line| command_line.contains(&needle))
        .count()
}

fn wait_until(condition: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "the condition did not hold within 60 s");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn run_injects_every_fault_and_delivers_file() {
    let directory = tempfile::tempdir().unwrap();
    let other_file =
        json!({"type": "file", "id": 9, "name": "x.mp3", "size": 99, "holders": [2, 3]});
    let faults = FaultAction::ALL.map(|action| {
        json!({"type": "fault", "at_s": 1, "action": action, "node": 3, "for_s": 2, "up_kbit": 100,
               "file": 9})
    });
    write_scenario(directory.path(), 4, 30, &[&[other_file, build_fetch(0)], &faults[..]].concat());
    assert!(spawn_run(directory.path()).wait().unwrap().success());

    let history = load_history(directory.path());
    assert_delivered(&history);
    for expected in FaultAction::ALL {
        let phases = history.iter().filter_map(|event| match *event {
            HistoryEvent::Fault { action, phase, .. } => (action == expected).then_some(phase),
            _ => None,
        });
        assert!(phases.eq([FaultPhase::Begin, FaultPhase::End]), "{expected:?}");
    }
    let sent_bytes: Vec<_> = (history.iter())
        .filter_map(|event| match event {
            HistoryEvent::NodeStats(stats) => Some(stats.sent_bytes),
            _ => None,
        })
        .collect();
    assert_eq!(sent_bytes.len(), 4);
    assert_eq!(sent_bytes.iter().filter(|&&bytes| bytes > FILE_SIZE).count(), 2);
    let report = fs::read(directory.path().join("out/report.json")).unwrap();
    let report: Value = serde_json::from_slice(&report).unwrap();
    assert_eq!(report["fetch"]["completion"]["count"], 1);
    assert!(!report["warnings"].to_string().contains("node"), "{}", report["warnings"]);
    assert_eq!(fs::read_dir(directory.path().join("work")).unwrap().count(), 0);
}

#[test]
fn shards_merge_into_one_history() {
    let directory = tempfile::tempdir().unwrap();
    write_scenario(directory.path(), 3, 30, &[build_fetch(0)]);
    let [.., high, low] = std::process::id().to_be_bytes();
    let launch_time = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 3;
    let mut shards = [0, 1].map(|index| {
        let arguments = format!(
            "shard input.jsonl --output-directory out --work-directory work --index {index} \
             --hosts 127.200.{high}.{low},127.201.{high}.{low} --launch-time {launch_time}"
        );
        let mut command = build_command(directory.path(), &arguments);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap()
    });
    for shard in &mut shards {
        let mut lines = BufReader::new(shard.stdout.as_mut().unwrap()).lines();
        assert_eq!(lines.next().unwrap().unwrap(), "ready");
    }
    let start_time = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 1;
    assert!(start_time > launch_time);
    for shard in &mut shards {
        writeln!(shard.stdin.as_mut().unwrap(), "{start_time}").unwrap();
    }
    assert!(shards.map(|mut shard| shard.wait().unwrap()).iter().all(|status| status.success()));
    let arguments = "merge input.jsonl out/shard-0.jsonl out/shard-1.jsonl --output-directory out";
    assert!(spawn_harness(directory.path(), arguments).wait().unwrap().success());
    assert_delivered(&load_history(directory.path()));
}

#[test]
fn dilated_run_takes_longer_and_no_timed_wait_spins() {
    let directory = tempfile::tempdir().unwrap();
    write_scenario(directory.path(), 3, 15, &[build_fetch(0)]);
    let path = directory.path().join("input.jsonl");
    let text = fs::read_to_string(&path).unwrap();
    fs::write(path, text.replace(r#""down_kbit":20000"#, r#""down_kbit":600"#)).unwrap();
    let began = Instant::now();
    let arguments = "run input.jsonl --output-directory out --work-directory work --dilation 3";
    assert!(spawn_harness(directory.path(), arguments).wait().unwrap().success());
    assert!(began.elapsed() > Duration::from_secs(45));
    let history = load_history(directory.path());
    assert_delivered(&history);
    // A deadline that is not converted has passed on the real clock, so its thread never blocks.
    let is_spinning = |event| matches!(event, HistoryEvent::NodeStats(stats) if stats.cpu_s > 5.0);
    assert!(!history.iter().cloned().any(is_spinning));
    // A line that ran on the real clock would appear three times as fast.
    let completion = history.iter().find(|event| matches!(event, HistoryEvent::Completed { .. }));
    let completed_s = completion.unwrap().t_s();
    assert!(completed_s > FILE_SIZE as f64 * 8.0 / 600e3, "completed after {completed_s} s");
}

#[test]
fn no_node_outlives_harness() {
    for signal in [Signal::INT, Signal::KILL] {
        let directory = tempfile::tempdir().unwrap();
        write_scenario(directory.path(), 3, 600, &[]);
        let mut harness = spawn_run(directory.path());
        wait_until(|| count_node_processes(directory.path()) == 3);
        kill_process(Pid::from_child(&harness), signal).unwrap();
        assert!(!harness.wait().unwrap().success());
        wait_until(|| count_node_processes(directory.path()) == 0);
    }
}

#[test]
fn unlisted_file_of_an_offline_holder_is_fetched_from_its_custodian() {
    let directory = tempfile::tempdir().unwrap();
    write_scenario(directory.path(), 3, 15, &[build_fetch(0)]);
    let path = directory.path().join("input.jsonl");
    let text = fs::read_to_string(&path).unwrap();
    let mut records: Vec<Value> = text.lines().map(|line| line.parse().unwrap()).collect();
    let [header, _, custodian, holder, .., file, _] = &mut records[..] else { unreachable!() };
    (header["settle_s"], custodian["mirror_bytes"]) = (json!(120), json!(10 * FILE_SIZE));
    (holder["is_offline"], file["is_listed"]) = (json!(true), json!(false));
    fs::write(path, String::from_iter(records.iter().map(|record| format!("{record}\n")))).unwrap();
    assert!(spawn_run(directory.path()).wait().unwrap().success());
    assert_delivered(&load_history(directory.path()));
}

/// Kills a shard before it issues a fetch at time 0, appends `earlier_records` to its output, and
/// resumes it. Returns the events of that fetch.
fn run_resumed_shard(host_prefix: &str, earlier_records: &[Value]) -> Vec<HistoryEvent> {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path();
    write_scenario(path, 3, 12, &[build_fetch(0)]);
    let get_unix_s = || SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let start_time = get_unix_s() + 20;
    let [.., high, low] = std::process::id().to_be_bytes();
    let arguments = format!(
        "shard input.jsonl --hosts {host_prefix}.{high}.{low} --index 0 --start-time {start_time} \
         --output-directory out --work-directory work"
    );
    let mut shard = spawn_harness(path, &arguments);
    wait_until(|| count_node_processes(path) == 3);
    shard.kill().unwrap();
    shard.wait().unwrap();
    wait_until(|| count_node_processes(path) == 0 && get_unix_s() > start_time);
    let mut output = fs::File::options().append(true).open(path.join("out/shard-0.jsonl")).unwrap();
    for record in earlier_records {
        writeln!(output, "{record}").unwrap();
    }
    for arguments in [
        &format!("{arguments} --resume"),
        "merge input.jsonl out/shard-0.jsonl --output-directory out",
    ] {
        assert!(spawn_harness(path, arguments).wait().unwrap().success());
    }
    let mut history = load_history(path);
    history.retain(|event| event.op().is_some());
    history
}

#[test]
fn resumed_shard_does_not_record_an_operation_that_was_due_before_its_outage() {
    let records = [(0.4, FaultPhase::Begin), (0.5, FaultPhase::End)].map(|(t_s, phase)| {
        json!({"event": HistoryEvent::Fault { t_s, action: FaultAction::Kill, node: 1, phase }})
    });
    let history = run_resumed_shard("127.203", &records);
    assert!(history.is_empty(), "{history:?}");
}

#[test]
fn resumed_shard_records_the_operations_of_its_outage_as_failed() {
    let history = run_resumed_shard("127.202", &[]);
    assert!(
        matches!(history[..], [HistoryEvent::Issued { .. }, HistoryEvent::Failed { .. }]),
        "{history:?}"
    );
}
