//! No sequence of messages from three friends, one of which is the entry, makes a node panic.

#![no_main]

use std::io;
use std::ops::Range;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use vesna_proto::mirror::{MemoryMirror, MirrorStorage};
use vesna_proto::{
    ContentHash, FileInfo, KeyRing, Lane, LinkId, Locator, MAX_MESSAGE_LEN, Matches, Protocol,
    ReadError, Storage, Tags, Term, Time, Tuning, WriteError,
};

/// Has one file, which matches every query and cannot be read.
#[derive(Default)]
struct Library(MemoryMirror);

fn describe_file() -> FileInfo {
    let (hash, name, directory) = (ContentHash([1; 32]), "news.mp3".to_owned(), String::new());
    FileInfo { hash, name, directory, size: 1, tags: Tags::default() }
}

impl Storage for Library {
    fn find_by_terms(&mut self, _: &[Term], _: usize, _: u64) -> Matches {
        Matches { files: vec![describe_file()], is_truncated: true }
    }

    fn find_by_locator(&mut self, _: &Locator) -> Option<FileInfo> {
        Some(describe_file())
    }

    fn mirror(&mut self) -> &mut dyn MirrorStorage {
        &mut self.0
    }

    fn prefetch_chunks(&mut self, _: &ContentHash, _: Range<u32>) {}

    fn read_chunk(&mut self, _: &ContentHash, _: u32, _: &mut Vec<u8>) -> Result<(), ReadError> {
        Err(ReadError::Unavailable)
    }

    fn write_chunk(&mut self, _: &ContentHash, _: u64, _: u32, _: &[u8]) -> Result<(), WriteError> {
        unreachable!("no download is running")
    }

    fn save_keys(&mut self, _: &[u8]) -> io::Result<()> {
        Ok(())
    }
}

// A step is a friend and a lane, the milliseconds before the message, and the message.
libfuzzer_sys::fuzz_target!(|steps: Vec<(u8, u8, &[u8])>| {
    let keys = KeyRing::generate(&mut StdRng::seed_from_u64(0));
    let tuning = Tuning { filter_bucket_count: 16, ..Tuning::default() };
    let mut protocol = Protocol::new(keys, Library::default(), [0; 32], tuning).unwrap();
    let (mut now, links) = (Time::ZERO, [2, 4, 6].map(|byte| LinkId::from_bytes([byte; 6])));
    links.iter().for_each(|&link| protocol.handle_link_up(now, link));
    protocol.set_entries(now, &links[..1], &[]);

    for (selector, delay_ms, message) in steps {
        now = now + Duration::from_millis(delay_ms.into());
        let (link, lane) =
            (links[usize::from(selector % 3)], Lane::ALL[usize::from(selector / 3 % 3)]);
        if protocol.handle_message(now, link, lane, message.to_vec()).is_err() {
            protocol.handle_link_up(now, link);
        }
        protocol.handle_timeout(now);
        for lane in Lane::ALL {
            while let Some((_, message)) = protocol.poll_message(now, lane, |_| true) {
                assert!(message.len() <= MAX_MESSAGE_LEN);
            }
        }
    }
});
