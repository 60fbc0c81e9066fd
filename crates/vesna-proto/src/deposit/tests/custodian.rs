//! Friends that do not follow the protocol.

use proptest::prelude::*;

use super::testbed::*;
use crate::deposit::message::{Message, Request, Response};
use crate::deposit::*;
use crate::mirror::CopyState;
use crate::{CHUNK_LEN, FileInfo, LinkId, Time};

const OTHER_LINK: LinkId = LinkId::from_bytes([4; 6]);
const OTHER_KEY: DepositKey = DepositKey([8; 32]);
const CONTENT: &[u8] = &[1; 1000];

/// A custodian that has accepted two friends.
struct Fixture {
    custodian: Custodian,
    disk: Disk,
}

impl Fixture {
    fn new(quota_bytes: u64) -> Self {
        let mut fixture =
            Self { custodian: Custodian::new(Accounts::new()), disk: Disk::default() };
        fixture.custodian.set_mirror_quota(AMPLE_QUOTA);
        for (link, key) in [(LINK, KEY), (OTHER_LINK, OTHER_KEY)] {
            fixture.custodian.accept_deposit(&mut fixture.disk, key.to_id(), quota_bytes).unwrap();
            fixture.custodian.handle_timeout(Time::ZERO, START_UNIX_S, &mut fixture.disk);
            fixture.send_request(link, Request::Hello { key, schedule: Schedule::WEEKLY }).unwrap();
        }
        fixture
    }

    fn send_request(&mut self, link: LinkId, request: Request) -> Result<Response, Refusal> {
        self.custodian.handle_request(START_UNIX_S, &mut self.disk, link, request);
        match self.custodian.poll_message() {
            Some((_, Message::Response(response))) => response,
            other => panic!("expected a response, and got {other:?}"),
        }
    }

    fn send_file(
        &mut self,
        link: LinkId,
        file: FileInfo,
        content: &[u8],
    ) -> Result<Response, Refusal> {
        self.send_request(link, Request::Start { hash: file.hash, size: file.size })?;
        self.send_request(
            link,
            Request::Chunk { index: 0, encoded_chunk: encode_chunk(content, 0) },
        )?;
        self.send_request(link, create_commit(file))
    }
}

fn create_commit(file: FileInfo) -> Request {
    Request::Commit(StoredFile { file, serial: 1 }.into())
}

#[test]
fn friend_exceeds_neither_its_quota_nor_the_mirrors() {
    let footprint = CopyState::Offered.compute_footprint(CONTENT.len() as u64);
    let (mut fixture, file) = (Fixture::new(footprint), describe_file("a", CONTENT));
    fixture.custodian.set_mirror_quota(footprint);
    fixture.send_request(LINK, Request::Start { hash: file.hash, size: file.size }).unwrap();
    assert_eq!(fixture.send_file(OTHER_LINK, file.clone(), CONTENT), Err(Refusal::QuotaExceeded));

    fixture.custodian.set_mirror_quota(AMPLE_QUOTA);
    fixture.send_file(LINK, file, CONTENT).unwrap();
    assert_eq!(
        fixture.send_file(LINK, describe_file("empty", b""), b""),
        Err(Refusal::QuotaExceeded)
    );
}

#[test]
fn file_is_stored_only_with_all_of_its_content_and_its_true_size() {
    let (mut fixture, file) = (Fixture::new(AMPLE_QUOTA), describe_file("a", CONTENT));
    let (long_content, smaller_file) = ([2; 2 * CHUNK_LEN], FileInfo { size: 1, ..file.clone() });
    for (file, content) in [
        (file.clone(), &[2; 1000][..]),
        (smaller_file.clone(), CONTENT),
        (describe_file("long", &long_content), &long_content),
    ] {
        assert_eq!(fixture.send_file(LINK, file.clone(), content), Err(Refusal::InvalidRequest));
        assert_eq!(fixture.send_request(LINK, create_commit(file)), Err(Refusal::InvalidRequest));
    }
    assert!(fixture.disk.copies.is_empty());
    fixture.send_file(LINK, file, CONTENT).unwrap();
    assert_eq!(
        fixture.send_request(LINK, create_commit(smaller_file)),
        Err(Refusal::InvalidRequest)
    );
}

#[test]
fn friend_neither_sees_nor_changes_another_deposit() {
    let (mut fixture, file) = (Fixture::new(AMPLE_QUOTA), describe_file("a", CONTENT));
    fixture.send_file(LINK, file.clone(), CONTENT).unwrap();
    let expected_copies = fixture.disk.copies.clone();

    let renamed_file = describe_file("forged", CONTENT);
    let mut send_request = |request| fixture.send_request(OTHER_LINK, request);
    assert_eq!(send_request(Request::List { after: None }), Ok(Response::Page(Vec::new())));
    assert_eq!(send_request(create_commit(renamed_file.clone())), Err(Refusal::InvalidRequest));
    let start = Request::Start { hash: file.hash, size: file.size };
    assert_eq!(send_request(start), Ok(Response::Ready { next_index: 0 }));
    fixture.send_file(OTHER_LINK, renamed_file, CONTENT).unwrap();

    let mut send_request = |request| fixture.send_request(OTHER_LINK, request);
    send_request(Request::Release { serial: u64::MAX }).unwrap();
    send_request(Request::Withdraw(vec![file.hash])).unwrap();
    // The ID is what the custodian's disk and its user's screen show.
    let key = DepositKey(std::array::from_fn(|index| KEY.to_id().0[index % 16]));
    let hello = Request::Hello { key, schedule: Schedule::WEEKLY };
    assert_eq!(send_request(hello), Err(Refusal::NotAccepted));
    assert_eq!(send_request(Request::Withdraw(vec![file.hash])), Err(Refusal::NotAccepted));
    send_request(Request::End { key }).unwrap();
    send_request(Request::End { key: OTHER_KEY }).unwrap();
    assert_eq!(fixture.disk.copies, expected_copies);
}

#[test]
fn friend_that_ignores_the_window_loses_its_connection() {
    let mut queues = Queues::default();
    queues.handle_link_up(LINK);
    queues.handle_link_up(OTHER_LINK);
    let bytes = Message::Request(Request::List { after: None }).encode();
    let accepted_count =
        (0..1000).take_while(|_| queues.handle_message(LINK, &bytes, LINE_RATE).is_ok()).count();
    assert!((2 * WINDOW..1000).contains(&accepted_count));
    assert_eq!(queues.handle_message(OTHER_LINK, &bytes, LINE_RATE), Ok(()));
}

proptest! {
    #[test]
    fn any_decoded_message_survives_a_round_trip(
        code in 0u8..24,
        fields in prop::collection::vec(prop_oneof![9 => Just(0u8), 1 => any::<u8>()], 0..120),
    ) {
        if let Ok(Some(message)) = Message::decode(&[&[code], &fields[..]].concat()) {
            let extended = [&message.encode()[..], b"a later field"].concat();
            prop_assert_eq!(Message::decode(&extended), Ok(Some(message)));
        }
    }
}

#[test]
#[should_panic(expected = "known issue: the deposit cuts")]
fn known_issue_deposit_cuts_a_text_at_512_bytes() {
    let (mut testbed, name) = (Testbed::start_deposit(), "Архив ".repeat(50) + "Довлатов");
    testbed.add_file(&name, 1);
    testbed.run_until_idle();
    assert_eq!(testbed.get_progress().released.file_count, 1);
    assert_eq!(testbed.list_offered(), name, "known issue: the deposit cuts the text");
}
