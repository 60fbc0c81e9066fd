//! The state of a line that the harness and the node's process share, in a mapped file.
//!
//! Faults reach the node without a system call, and both faults and counters survive a SIGKILL.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use memmap2::MmapRaw;

/// A sum that the node's process adds to. Its value is the index of its word.
#[derive(Clone, Copy)]
pub(crate) enum Counter {
    SentBytes,
    ReceivedBytes,
    /// The packets read from the real socket.
    TransitCount,
    /// Their transit time above the usual, in microseconds.
    TransitExcessUs,
    /// The part of that which exceeded their remaining delay, and so made them late.
    TransitLatenessUs,
}

const UP_KBIT: usize = Counter::TransitLatenessUs as usize + 1;
const FULL_CUT_COUNT: usize = UP_KBIT + 1;
/// The first of the words that count the cuts to each friend.
const FRIEND_CUT_COUNTS: usize = FULL_CUT_COUNT + 1;

/// A handle to the shared state. Friends are identified by their index in the node's list.
pub(crate) struct LineControl {
    mapping: MmapRaw,
}

impl LineControl {
    /// Maps the file at `path`. A new file has all counters at 0.
    pub(crate) fn open(path: &Path, friend_count: usize) -> io::Result<Self> {
        let file =
            File::options().read(true).write(true).create(true).truncate(false).open(path)?;
        file.set_len(((FRIEND_CUT_COUNTS + friend_count) * size_of::<AtomicU64>()) as u64)?;
        Ok(Self { mapping: MmapRaw::map_raw(&file)? })
    }

    pub(crate) fn add(&self, counter: Counter, amount: u64) {
        self.get_words()[counter as usize].fetch_add(amount, Relaxed);
    }

    pub(crate) fn get(&self, counter: Counter) -> u64 {
        self.get_words()[counter as usize].load(Relaxed)
    }

    pub(crate) fn reset_counters(&self) {
        self.get_words()[..UP_KBIT].iter().for_each(|word| word.store(0, Relaxed));
    }

    pub(crate) fn get_up_kbit(&self) -> f64 {
        f64::from_bits(self.get_words()[UP_KBIT].load(Relaxed))
    }

    pub(crate) fn set_up_kbit(&self, up_kbit: f64) {
        self.get_words()[UP_KBIT].store(up_kbit.to_bits(), Relaxed);
    }

    /// Returns the number of active cuts to one friend or, for `None`, to all of them.
    pub(crate) fn get_cut_count(&self, friend_index: Option<usize>) -> &AtomicU64 {
        &self.get_words()[friend_index.map_or(FULL_CUT_COUNT, |index| FRIEND_CUT_COUNTS + index)]
    }

    /// Returns whether packets to and from this friend, or for `None` a stranger, are dropped.
    pub(crate) fn is_cut(&self, friend_index: Option<usize>) -> bool {
        self.get_cut_count(None).load(Relaxed) + self.get_cut_count(friend_index).load(Relaxed) > 0
    }

    /// Ends every cut.
    pub(crate) fn clear_cuts(&self) {
        self.get_words()[FULL_CUT_COUNT..].iter().for_each(|word| word.store(0, Relaxed));
    }

    #[expect(unsafe_code, reason = "shared memory has no safe interface")]
    fn get_words(&self) -> &[AtomicU64] {
        let word_count = self.mapping.len() / size_of::<AtomicU64>();
        // SAFETY: the mapping is page-aligned, writable and lives as long as `self`. Every process
        // accesses it through these atomics only, and none shortens the file.
        unsafe { std::slice::from_raw_parts(self.mapping.as_mut_ptr().cast(), word_count) }
    }
}
