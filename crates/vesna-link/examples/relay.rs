//! Measures what the link layer costs a relay, unshaped: three threads on the loopback interface.
//!
//! `cargo run --release -p vesna-link --example relay`

use std::collections::VecDeque;
use std::io;
use std::time::{Duration, Instant, SystemTime};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustix::time::{ClockId, clock_gettime};
use vesna_link::{Event, Friend, Identity, Links, Socket, UdpSocket};
use vesna_proto::{Lane, LinkId};

const MESSAGE_LEN: usize = 17_000;
const WARM_UP: Duration = Duration::from_secs(3);
const DURATION: Duration = Duration::from_secs(4);

/// The relay drops messages beyond this many, since the source is not flow-controlled.
const MAX_QUEUE_LEN: usize = 256;

struct Node {
    socket: UdpSocket,
    identity: Identity,
    links: Links,
    downstream: Option<LinkId>,
}

fn main() -> io::Result<()> {
    let mut rng = StdRng::seed_from_u64(1);
    let mut nodes = Vec::<Node>::new();
    for _ in 0..3 {
        let socket = UdpSocket::bind(([127, 0, 0, 1], 0).into())?;
        let identity = Identity::generate(&mut rng);
        let links = Links::new(&identity, rng.random(), Instant::now(), SystemTime::now());
        let mut node = Node { socket, identity, links, downstream: None };
        if let Some(previous) = nodes.last_mut() {
            let [first, second] = [&*previous, &node].map(|node| {
                (node.identity.get_fingerprint(), vec![node.socket.get_local_address().into()])
            });
            let (first, second) = Friend::create_pair(first, second, &mut rng);
            previous.downstream = Some(first.get_link());
            previous.links.add_friend(Instant::now(), first);
            node.links.add_friend(Instant::now(), second);
        }
        nodes.push(node);
    }
    let spawn = |(index, node)| std::thread::spawn(move || run_node(node, index == 0));
    let threads: Vec<_> = nodes.into_iter().enumerate().map(spawn).collect();
    let results = threads.into_iter().map(|thread| thread.join().expect("a node panicked"));
    let results = results.collect::<io::Result<Vec<_>>>()?;
    let [received_gbit, delivered_gbit] = [1, 2].map(|index| results[index].0);
    println!(
        "received {:.2} Gbit/s, delivered {:.2} Gbit/s, {:.2} Gbit/s per core of the relay",
        received_gbit / DURATION.as_secs_f64(),
        delivered_gbit / DURATION.as_secs_f64(),
        delivered_gbit / results[1].1,
    );
    Ok(())
}

/// Returns the gigabits received and the processor seconds used after the warm-up.
fn run_node(mut node: Node, is_source: bool) -> io::Result<(f64, f64)> {
    let start_time = Instant::now() + WARM_UP;
    let (mut queue, mut message_count, mut start_cpu_seconds) = (VecDeque::new(), 0, 0.0);
    while Instant::now() < start_time + DURATION {
        node.links.wait(Instant::now(), &mut node.socket, Some(start_time + DURATION))?;
        let now = Instant::now();
        if now < start_time {
            (message_count, start_cpu_seconds) = (0, get_cpu_seconds());
        }
        node.links.receive(now, &mut node.socket)?;
        while let Some(event) = node.links.poll_event() {
            if let Event::Message { message, .. } = event {
                message_count += 1;
                if node.downstream.is_some() && queue.len() < MAX_QUEUE_LEN {
                    queue.push_back(message);
                }
            }
        }
        node.links.transmit(now, &mut node.socket, &mut |lane, is_ready| {
            let link = node.downstream.filter(|&link| lane == Lane::Bulk && is_ready(link))?;
            Some((link, if is_source { vec![0; MESSAGE_LEN] } else { queue.pop_front()? }))
        });
    }
    Ok(((message_count * MESSAGE_LEN) as f64 * 8e-9, get_cpu_seconds() - start_cpu_seconds))
}

fn get_cpu_seconds() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 * 1e-9
}
