//! Times what a node does beside relaying: `cargo bench -p vesna-node [-- CASE...]`.
//!
//! Nodes run in this process, on loopback. CPU time is that of the first node's loop thread, which
//! is read from `/proc`, so this runs on Linux only.
#![expect(clippy::unwrap_used, reason = "a failure ends the benchmark")]

use std::net::{SocketAddr, UdpSocket};
use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{fs, thread};

use tempfile::TempDir;
use vesna_node::provision::{NodeSpec, provision_node};
use vesna_node::{Config, Handle, Node, SearchOptions, Status};

const MEASURE_DURATION: Duration = Duration::from_secs(20);
const SEARCHES_PER_S: u32 = 400;

fn main() {
    let cases: [(&str, fn()); 4] = [
        ("provision", measure_provisioning),
        ("friends-9", || measure_friends(9)),
        ("friends-50", || measure_friends(50)),
        ("library", measure_library),
    ];
    let filters: Vec<String> = std::env::args().skip(1).filter(|arg| arg != "--bench").collect();
    for (name, run_case) in cases {
        if filters.is_empty() || filters.iter().any(|filter| name.contains(filter)) {
            println!("{name}");
            run_case();
        }
    }
}

/// Node 0 and its friends, which are not friends of each other. Each shares a directory.
struct Star {
    root: TempDir,
    addresses: Vec<SocketAddr>,
}

impl Star {
    /// Node 0 shares `file_count` files. They precede its data directory, which accepts them.
    fn provision(friend_count: u32, file_count: u32) -> Self {
        let sockets: Vec<_> =
            (0..=friend_count).map(|_| UdpSocket::bind("127.0.0.1:0").unwrap()).collect();
        let addresses = sockets.iter().map(|socket| socket.local_addr().unwrap()).collect();
        let star = Self { root: TempDir::new().unwrap(), addresses };
        for index in 0..file_count {
            let directory = star.resolve_path(0, "share").join((index / 1000).to_string());
            fs::create_dir_all(&directory).unwrap();
            let name = format!("radio {} {}.bin", format_word(index), format_word(index % 300));
            fs::write(directory.join(&name), &name).unwrap();
        }
        for index in 0..=friend_count {
            let friend_indexes = if index == 0 { 1..=friend_count } else { 0..=0 };
            let friends =
                friend_indexes.map(|other| (other, star.addresses[other as usize])).collect();
            let share = star.resolve_path(index, "share");
            fs::create_dir_all(&share).unwrap();
            let spec = NodeSpec {
                network_seed: [1; 32],
                index,
                friends,
                entries: Vec::new(),
                shares: vec![share],
            };
            provision_node(&star.resolve_path(index, "data"), &spec).unwrap();
        }
        star
    }

    fn resolve_path(&self, index: u32, name: &str) -> PathBuf {
        self.root.path().join(index.to_string()).join(name)
    }

    fn start_node(&self, index: u32) -> Node {
        let mut config = Config::new(self.resolve_path(index, "downloads"));
        config.listen = self.addresses[index as usize];
        Node::start(&self.resolve_path(index, "data"), None, config).unwrap()
    }

    fn start_friends(&self) -> Vec<Node> {
        (1..self.addresses.len() as u32).map(|index| self.start_node(index)).collect()
    }

    /// Starts node 0, and prints how long it takes to answer, to index and to connect.
    fn start_center(&self, label: &str) -> Center {
        let (earlier_threads, start) = (list_loop_threads(), Instant::now());
        let node = self.start_node(0);
        let answer_time = start.elapsed();
        wait_for_status(node.handle(), |status| status.online_friend_count == status.friend_count);
        let connect_time = start.elapsed();
        wait_for_status(node.handle(), |status| !status.is_indexing);
        println!(
            "  {label}: answers after {answer_time:.1?}, all friends online after \
             {connect_time:.1?}, shares scanned after {:.1?}",
            start.elapsed()
        );
        let mut threads = list_loop_threads().into_iter();
        Center { node, thread: threads.find(|path| !earlier_threads.contains(path)).unwrap() }
    }
}

struct Center {
    node: Node,
    /// The loop thread's directory in `/proc`.
    thread: PathBuf,
}

impl Center {
    /// Runs `load`, and prints what it costs the loop.
    fn measure(&self, label: &str, load: impl FnOnce()) {
        let take_sample = || {
            let schedstat = fs::read_to_string(self.thread.join("schedstat")).unwrap();
            let cpu_ns: f64 = schedstat.split(' ').next().unwrap().parse().unwrap();
            let status = self.node.handle().get_status().wait().unwrap();
            let [iteration_count, query_count] =
                ["iteration_count", "seen_query_count"].map(|name| status.counters[name] as f64);
            [cpu_ns / 1e7, iteration_count, query_count, status.sent_bytes as f64 / 125.0]
        };
        let (before, start) = (take_sample(), Instant::now());
        load();
        let (after, elapsed) = (take_sample(), start.elapsed());
        let [cpu_percent, iteration_rate, query_rate, sent_kbit] =
            std::array::from_fn(|index| (after[index] - before[index]) / elapsed.as_secs_f64());
        println!(
            "  {label}: {elapsed:.2?}, {cpu_percent:.2}% of a core, {iteration_rate:.1} iterations/s, \
             {query_rate:.0} queries/s, sends {sent_kbit:.0} kbit/s"
        );
    }
}

/// Returns the threads that are named as a loop. Some are a loop's short-lived children.
fn list_loop_threads() -> Vec<PathBuf> {
    let is_loop = |path: &PathBuf| fs::read(path.join("comm")).is_ok_and(|name| name == b"loop\n");
    let threads = fs::read_dir("/proc/self/task").unwrap().map(|entry| entry.unwrap().path());
    threads.filter(is_loop).collect()
}

fn wait_for_status(handle: &Handle, is_done: impl Fn(&Status) -> bool) {
    while !is_done(&handle.get_status().wait().unwrap()) {
        thread::sleep(Duration::from_millis(5));
    }
}

fn format_word(index: u32) -> String {
    let digest = blake3::hash(&index.to_le_bytes());
    digest.as_bytes()[..8]
        .iter()
        .map(|byte| char::from(b"bdgklmnprst"[*byte as usize % 11]))
        .collect()
}

/// Issues searches from `nodes` in turn. `format_query` gets the index of the search.
fn issue_searches(nodes: &[Node], format_query: impl Fn(u32) -> String) {
    let start = Instant::now();
    for index in 0..SEARCHES_PER_S * MEASURE_DURATION.as_secs() as u32 {
        let due_time = start + Duration::from_secs(index.into()) / SEARCHES_PER_S;
        thread::sleep(due_time.saturating_duration_since(Instant::now()));
        let handle = nodes[index as usize % nodes.len()].handle();
        drop(handle.start_search(
            format_query(index),
            SearchOptions { timeout: Some(Duration::ZERO), ..SearchOptions::default() },
        ));
    }
}

fn measure_provisioning() {
    const NODE_COUNT: u32 = 1000;
    let (root, start) = (TempDir::new().unwrap(), Instant::now());
    for index in 0..NODE_COUNT {
        let friends = (1..=9).map(|step| (index + step, ([127, 0, 0, 1], 9).into())).collect();
        let spec = NodeSpec { index, friends, ..NodeSpec::default() };
        provision_node(&root.path().join(index.to_string()), &spec).unwrap();
    }
    println!("  a node with 9 friends: {:.2?}", start.elapsed() / NODE_COUNT);
}

fn measure_friends(friend_count: u32) {
    let star = Star::provision(friend_count, 0);
    let friends = star.start_friends();
    let center = star.start_center("start");
    thread::sleep(Duration::from_secs(10));
    center.measure("idle", || thread::sleep(MEASURE_DURATION));
    center.measure("searches", || issue_searches(&friends, format_word));
    drop(friends);
    thread::sleep(Duration::from_secs(10));
    center.measure("all friends offline", || thread::sleep(MEASURE_DURATION));
}

fn measure_library() {
    const FILE_COUNT: u32 = 100_000;
    let star = Star::provision(9, FILE_COUNT);
    let friends = star.start_friends();
    let center = star.start_center("first start");
    wait_for_status(center.node.handle(), |status| {
        status.shared_file_count == u64::from(FILE_COUNT)
    });
    drop(center);
    let center = star.start_center("restart");
    // The node holds a thirtieth of the reference network's 3 million files.
    center.measure("searches, 1 in 30 matches", || {
        issue_searches(&friends, |index| format_word(index + FILE_COUNT * (index % 30)));
    });
    center
        .measure("searches, all match every file", || issue_searches(&friends, |_| "radio".into()));
    center.measure("100 pages", || {
        let list_page =
            |index: usize| center.node.handle().list_library(String::new(), index * 1000, 100);
        (0..100).for_each(|index| drop(list_page(index).wait().unwrap()));
    });
}
