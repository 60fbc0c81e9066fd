//! What a searcher can see of a source, from the bytes that reach it.

use std::collections::HashSet;
use std::time::{Duration, Instant, SystemTime};

use rand::SeedableRng;
use rand::rngs::StdRng;
use tempfile::TempDir;
use vesna_link::{Event as LinkEvent, Friend, Identity, Links, UdpSocket};
use vesna_proto::wire::Channel;
use vesna_proto::{Event, FileInfo, KeyRing, Lane, Protocol, Time, Tuning};
use vesna_store::{DataDirectory, Store};

use crate::harness::{TestNode, WAIT_TIMEOUT};

const HIT_COUNT: usize = 24;

/// Befriends `source`, repeats a search, and returns each hit as it arrived and as it was opened.
fn record_hits(source: &TestNode, text: &str) -> (Vec<Vec<u8>>, Vec<FileInfo>) {
    let (home, start, mut rng) =
        (TempDir::new().unwrap(), Instant::now(), StdRng::seed_from_u64(1));
    let store = Store::open(DataDirectory::create(home.path(), None).unwrap(), false, || {});
    let keys = KeyRing::generate(&mut rng);
    let mut protocol = Protocol::new(keys, store.unwrap(), [1; 32], Tuning::default()).unwrap();
    let identity = Identity::generate(&mut rng);
    let mut links = Links::new(&identity, [2; 32], start, SystemTime::now());
    let mut socket = UdpSocket::bind(([127, 0, 0, 1], 0).into()).unwrap();
    let invite = source.create_invite("Observer".into()).wait().unwrap().code.parse().unwrap();
    links.add_friend(start, Friend::accept_invite(&identity, &invite, 0, &mut rng).unwrap());

    let (mut messages, mut files, mut search_time) = (Vec::new(), Vec::new(), start);
    while files.len() < HIT_COUNT {
        assert!(start.elapsed() < WAIT_TIMEOUT, "{} hits arrived", files.len());
        let now = Instant::now();
        let time = Time::ZERO + (now - start);
        links.receive(now, &mut socket).unwrap();
        while let Some(event) = links.poll_event() {
            match event {
                LinkEvent::Up(link) => {
                    protocol.handle_link_up(time, link);
                    protocol.set_entries(time, &[link], &[]);
                }
                LinkEvent::Message { link, lane, message } => {
                    let is_hit =
                        lane == Lane::Control && Channel::read(&message) == Some(Channel::ToClient);
                    messages.extend(is_hit.then(|| message.clone()));
                    // Any relay can repeat a hit.
                    for _ in 0..if is_hit { 2 } else { 1 } {
                        protocol.handle_message(time, link, lane, message.clone()).unwrap();
                    }
                }
                _ => {}
            }
        }
        if now >= search_time {
            search_time = now + Duration::from_millis(200);
            protocol.start_search(time, text).unwrap();
        }
        protocol.handle_timeout(time);
        while let Some(event) = protocol.poll_event() {
            if let Event::SearchResult { file, source_count, .. } = event {
                assert_eq!((source_count, files.len() < messages.len()), (1, true));
                files.push(file);
            }
        }
        links.transmit(now, &mut socket, &mut |lane, ready| {
            protocol.poll_message(time, lane, ready)
        });
        links.wait(now, &mut socket, Some(now + Duration::from_millis(20))).unwrap();
    }
    (messages, files)
}

#[test]
fn hits_of_one_source_have_nothing_in_common_but_the_file() {
    let sources = [(); 2].map(|()| TestNode::start());
    let [(first_messages, first_files), (second_messages, second_files)] =
        sources.each_ref().map(|source| {
            source.share_file("interview.mp3", 5000);
            record_hits(source, "interview")
        });
    assert!(first_files.iter().chain(&second_files).all(|file| *file == first_files[0]));

    // A byte that one source always sends must be the same from the other: it names the protocol.
    let find_constant_bytes = |messages: &[Vec<u8>]| -> (usize, Vec<(usize, u8)>) {
        assert!(messages.iter().all(|message| message.len() == messages[0].len()));
        let is_constant = |&(index, byte): &_| messages.iter().all(|other| other[index] == byte);
        (messages[0].len(), messages[0].iter().copied().enumerate().filter(is_constant).collect())
    };
    assert_eq!(find_constant_bytes(&first_messages), find_constant_bytes(&second_messages));

    // An identifier that moves within the hit, such as a link number, would repeat as a substring.
    let mut substrings = HashSet::new();
    for substring in first_messages.iter().flat_map(|message| message.windows(8)) {
        assert!(substrings.insert(substring), "{substring:02x?} is in two hits");
    }
}
