//! The bytes of version 3. A change that fails here needs a new version.

use rand::SeedableRng;
use rand::rngs::StdRng;

use super::frame::AccessToken;
use super::hit::{Description, Hit, HitFlags, compute_file_tag};
use super::page::PageRequest;
use super::*;
use crate::route::{Domain, Router};
use crate::{BreakReason, ContentHash, FileInfo, KeyRing, LinkId, Role, Tags, Tuning};

const HASH: ContentHash = ContentHash([0xaa; 32]);

/// Compares `bytes` with hexadecimal fields, in which `ab*3` stands for `ababab`.
#[track_caller]
fn check(bytes: &[u8], fields: &str) {
    let expand = |field: &str| match field.split_once('*') {
        Some((byte, count)) => byte.repeat(count.parse().unwrap()),
        None => field.to_owned(),
    };
    assert_eq!(hex::encode(bytes), fields.split_whitespace().map(expand).collect::<String>());
}

fn create_query() -> Query {
    let body = QueryBody::new(Scope::PAGE, [0x11; 32], Target([0x22; 24]));
    let body = QueryBody { epoch: 0x0102, nonce: 0x03040506, extension: [7, 8].into(), ..body };
    Query { body, route: QueryRoute([0x33; QueryRoute::LEN]) }
}

#[test]
fn search_messages() {
    let query = "01 0102 11*32 18 22*24 03040506 02 0708 33*46";
    let answers = vec![Answer::Send, Answer::Drop, Answer::Later];
    let batch = Batch {
        offers: vec![0x0102030405],
        answers,
        queries: vec![create_query()],
        requests: vec![6],
    };
    let target = Target(std::array::from_fn(|index| u8::from(index < 3)));
    let relay_status = RelayStatus { unix_s: 1, sample_bits: 4, attainable_kbit: 2 };
    let entry_status = EntryStatus {
        unix_s: 1,
        uplink_kbit: 2,
        max_id: 3,
        query_rate: 4,
        locator_rate: 5,
        is_draining: true,
        is_leaf: true,
        holds_replays: true,
        sample_bits: 4,
    };
    for (message, channel, fields) in [
        (
            SearchMessage::Batch(batch),
            Channel::Relay,
            &*format!("00 01 0102030405 03 21 01 {query} 01 0000000006"),
        ),
        (SearchMessage::RelayStatus(relay_status), Channel::Relay, "01 0000000001 04 00000002"),
        (
            SearchMessage::EntryStatus(entry_status),
            Channel::ToClient,
            "82 0000000001 00000002 0000000003 0004 0005 47",
        ),
        (
            SearchMessage::Attach([Scope::SAMPLE, Scope::LOCATOR].into_iter().collect()),
            Channel::ToEntry,
            "43 00000005",
        ),
        (SearchMessage::Detach, Channel::ToEntry, "44"),
        (SearchMessage::BeaconSubscription(true), Channel::Relay, "08 01"),
        (
            SearchMessage::Beacons(vec![[7; 55]]),
            Channel::Relay,
            &format!("09 01 {}", "07".repeat(55)),
        ),
        (
            SearchMessage::Summaries(vec![Summary { serial: 9, scope: Scope::LOCATOR, target }]),
            Channel::ToClient,
            "85 01 0009 02 03 010101",
        ),
        (SearchMessage::Requests(vec![9, 10]), Channel::ToEntry, "46 02 0009 000a"),
        (SearchMessage::Query(create_query()), Channel::ToEntry, &format!("47 {query}")),
    ] {
        let mut bytes = message.encode();
        channel.write(&mut bytes);
        check(&bytes, fields);
    }
}

#[test]
fn query_with_two_terms_has_95_bytes_and_a_long_extension_has_two_of_length() {
    let mut query = create_query();
    query.body.target.0[8..].fill(0);
    query.body.extension = [].into();
    assert_eq!(SearchMessage::Query(query.clone()).encode().len(), 1 + 95);
    query.body.extension = [7; 128].into();
    check(
        &SearchMessage::Query(query).encode(),
        "07 01 0102 11*32 08 22*8 03040506 8080 07*128 33*46",
    );
}

#[test]
fn cells_and_errors() {
    let kinds = [Kind::Hit, Kind::PackedHit, Kind::Open, Kind::Request, Kind::Status, Kind::Data];
    check(&kinds.map(Kind::to_code), "00 01 08 09 10 18");
    check(&[Kind::ListRequest, Kind::ShortListPage, Kind::ListPage].map(Kind::to_code), "0a 11 19");
    let (forward, reverse) = (Route([0x11; Route::LEN]).into(), Route([0x22; Route::LEN]));
    let (marks, body) = (Marks::new(0.5), Body::with_capacity(0));
    let cell = Cell { kind: Kind::Open, label: 1, counter: 2, forward, reverse, marks, body };
    let bytes = cell.clone().encode();
    check(&bytes[..bytes.len() - 2], "08 0000000000000001 00000002 11*166 22*166 01");
    let forward = QueryRoute([0x11; QueryRoute::LEN]).into();
    let bytes = Cell { kind: Kind::Hit, forward, ..cell.clone() }.encode();
    check(&bytes[..bytes.len() - 2], "00 0000000000000001 00000002 11*46 22*166 01");
    check(
        &cell.into_error(BreakReason::Congested).encode(),
        "20 0000000000000001 00000002 22*166 01",
    );
}

#[test]
fn hit_plaintext() {
    let tags = Tags { title: "t".into(), date: "1968".into(), duration_s: 3, ..Tags::default() };
    let file = FileInfo { hash: HASH, name: "n".into(), directory: "d".into(), size: 2, tags };
    let token = AccessToken::decode(&mut Reader::new(&[0x11; 44])).unwrap();
    let flags = HitFlags { has_more: true, ..HitFlags::default() };
    let (list, _) = list::List::encode(std::slice::from_ref(&file));
    let hit = Hit { description: Description::Inline(file), token, flags };
    assert_eq!(hit.encode(), [&[0x11; 44][..], &[1], &list.0].concat());
    check(
        &lz4_flex::block::decompress(&list.0, 100).unwrap(),
        "aa*32 c000000002 00000003 6eff 64ff 74ff ff ff 31393638ff",
    );
    let description = Description::Listed(HASH, list::List(vec![7; 300]).compute_id(2));
    check(
        &Hit { description, ..hit }.encode(),
        "11*44 03 aa*32 4f8ddc66197f7d62171f627e5fb74f8e 00012c 0002",
    );
}

#[test]
fn derived_values() {
    let body = create_query().body;
    let plain_body = QueryBody { extension: [].into(), ..body.clone() };
    check(
        &[body.compute_id(), plain_body.compute_id()].map(u64::to_be_bytes).concat(),
        "00026e37c255d8e8000142965df69601",
    );
    check(&HASH.to_locator().0, "717ee413193656334c104e3ce4c9fc301d38e7d5a03b2926");
    check(&compute_file_tag(&body.public_key, &HASH).to_be_bytes(), "0000402b");
    check(
        &PageRequest::encode(Some(600.0 / 65_535.0), &body.public_key, [HASH].iter()),
        "02580000008000000000000000000000000008008030000000100008008000000000",
    );

    let stored_keys = [&[1][..], &[0x44; 32], &[0; 8], &[1], &[0x55; 32], &[0; 8]].concat();
    let (ring, tuning) = (KeyRing::decode(&stored_keys).unwrap(), Tuning::default());
    let mut router = Router::new(ring, Domain::Relay, &tuning);
    let [from, to] = [[1; LinkId::LEN], [2; LinkId::LEN]].map(LinkId::from_bytes);
    [from, to].into_iter().for_each(|link| router.add_link(link));
    let mut route = Route([0x33; Route::LEN]);
    router.push(&mut route, from, to);
    check(&route.0[..24], "b94b3211fdc0a98e9ddd442fe0879c08d3bec89dec87a6fe");
    router.pop(crate::Time::ZERO, &mut route, to, &mut StdRng::seed_from_u64(0));
    check(&route.0[..Route::LEN - Route::SLOT_LEN], "33*161");

    // Redrawing a node's hops would give its entry's friends a second sample to average.
    let tuning =
        Tuning { virtual_hop_weights: vec![1; 8], source_hop_weights: vec![1; 8], ..tuning };
    let count_hops = |subject: u8| router.derive_hops(Role::Source, &[subject], &tuning).count;
    check(&[0, 1, 2, 3].map(count_hops), "070a0806");
}
