//! The plaintext of a sealed datagram: version (1 byte), kind (1), dial serial (8), then a body.
//!
//! QUIC's handshake datagrams have well-known lengths. Each is therefore cut in two at a random
//! offset, and each fragment is padded to a random length. The same fragments carry a long masked
//! datagram over a path that drops it.

use rand::{Rng, RngExt};
use vesna_proto::wire::{DecodeError, Reader};

use super::mask::{SEAL_OVERHEAD, SealKeys};
use crate::congestion::capacity_probe::Probe;
use crate::transport::datagram::MAX_SEALED_LEN;

/// The first wire version with this envelope. It never changes: later versions are negotiated
/// inside TLS, and may add kinds of envelope, which this version ignores.
const ENVELOPE_VERSION: u8 = 2;

const FRAGMENT_OVERHEAD: usize = SEAL_OVERHEAD + 14;

/// On a path with a small MTU, a masked datagram above this length is split. Neither sealed half of
/// the longest one is longer.
pub(crate) const MAX_UNSPLIT_LEN: usize = 832;

/// Bounds the offset of a split from the middle, and the padding of each half.
const MAX_SPLIT_JITTER_LEN: usize = 32;

/// A dial whose datagram indexes start here asks for an answer that fits a small MTU.
const FIRST_SHORT_INDEX: u8 = 128;

const FROM_DIALER: u8 = 0;
const FROM_LISTENER: u8 = 1;
const PROBE: u8 = 2;

/// A decoded plaintext. `serial` names the dial that started the session.
pub(crate) enum Envelope<'a> {
    Handshake(HandshakePacket<'a>),
    Probe { serial: u64, probe: Probe },
}

#[derive(Clone, Copy)]
pub(crate) struct HandshakePacket<'a> {
    pub(crate) serial: u64,
    pub(crate) is_from_dialer: bool,
    pub(crate) fragment: Fragment<'a>,
}

/// Half of a handshake datagram.
#[derive(Clone, Copy)]
pub(crate) struct Fragment<'a> {
    datagram_index: u8,
    is_tail: bool,
    contents: &'a [u8],
    sealed_len: usize,
}

impl<'a> Envelope<'a> {
    pub(crate) fn decode(plaintext: &'a [u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(plaintext);
        match reader.read_u8()? {
            ENVELOPE_VERSION => {}
            version => return Err(DecodeError::UnsupportedVersion(version)),
        }
        let (kind, serial) = (reader.read_u8()?, reader.read_u64()?);
        match kind {
            FROM_DIALER | FROM_LISTENER => {
                let (datagram_index, is_tail) = (reader.read_u8()?, reader.read_u8()? != 0);
                let len = reader.read_u16()?.into();
                let contents = reader.read_slice(len)?;
                let sealed_len = plaintext.len() + SEAL_OVERHEAD;
                let fragment = Fragment { datagram_index, is_tail, contents, sealed_len };
                let is_from_dialer = kind == FROM_DIALER;
                Ok(Self::Handshake(HandshakePacket { serial, is_from_dialer, fragment }))
            }
            PROBE => {
                let (probe_index, packet_count) = (reader.read_u16()?, reader.read_u16()?);
                Ok(Self::Probe { serial, probe: Probe { probe_index, packet_count } })
            }
            _ => Err(DecodeError::InvalidField("envelope kind")),
        }
    }
}

/// Seals one session's handshake datagrams and probes, and reassembles the friend's.
pub(crate) struct Sealer {
    pub(crate) keys: SealKeys,
    serial: u64,
    is_dialer: bool,
    /// Whether no half of a handshake datagram exceeds [`MAX_UNSPLIT_LEN`]. The dialer chooses that,
    /// and the listener follows the dial.
    is_short: bool,
    next_datagram_index: u8,
    /// Fragments that wait for their other half, by `datagram_index` modulo the length.
    halves: [Option<Half>; 4],
}

struct Half {
    datagram_index: u8,
    is_tail: bool,
    contents: Vec<u8>,
    sealed_len: usize,
}

impl Sealer {
    pub(crate) fn new(keys: SealKeys, serial: u64, is_dialer: bool) -> Self {
        Self {
            keys,
            serial,
            is_dialer,
            is_short: false,
            next_datagram_index: 0,
            halves: Default::default(),
        }
    }

    /// Makes both directions of a dial that has not been sent yet fit a small MTU.
    pub(crate) fn shorten_handshake(&mut self) {
        self.is_short = true;
        self.next_datagram_index = FIRST_SHORT_INDEX;
    }

    /// Returns whether `packet` belongs to this session.
    pub(crate) fn is_addressee(&self, packet: &HandshakePacket<'_>) -> bool {
        self.serial == packet.serial && self.is_dialer != packet.is_from_dialer
    }

    pub(crate) fn get_serial(&self) -> u64 {
        self.serial
    }

    /// Returns the two sealed datagrams that carry the QUIC `datagram`.
    pub(crate) fn seal_handshake(&mut self, datagram: &[u8], rng: &mut impl Rng) -> [Vec<u8>; 2] {
        let max_len = if self.is_short { MAX_UNSPLIT_LEN } else { MAX_SEALED_LEN };
        // Only TCP has datagrams whose halves exceed `max_len`.
        let max_head_len =
            datagram.len().min(max_len - FRAGMENT_OVERHEAD).max(datagram.len().div_ceil(2));
        let offset = rng.random_range(datagram.len() - max_head_len..=max_head_len);
        self.seal_halves(datagram.split_at(offset), |len| max_len.clamp(len, len + 400), rng)
    }

    /// Returns the two sealed datagrams that carry a masked `datagram` above [`MAX_UNSPLIT_LEN`].
    pub(crate) fn seal_masked(&mut self, datagram: &[u8], rng: &mut impl Rng) -> [Vec<u8>; 2] {
        let offset = datagram.len() / 2 + rng.random_range(0..MAX_SPLIT_JITTER_LEN);
        self.seal_halves(datagram.split_at(offset), |len| len + MAX_SPLIT_JITTER_LEN, rng)
    }

    /// `get_max_len` maps the length of a sealed half to the most that padding may make of it.
    fn seal_halves(
        &mut self,
        (head, tail): (&[u8], &[u8]),
        get_max_len: impl Fn(usize) -> usize,
        rng: &mut impl Rng,
    ) -> [Vec<u8>; 2] {
        let index = self.next_datagram_index;
        self.next_datagram_index = index.wrapping_add(1);
        [(head, 0), (tail, 1)].map(|(contents, is_tail)| {
            let mut plaintext =
                self.encode_header(if self.is_dialer { FROM_DIALER } else { FROM_LISTENER });
            plaintext.extend([index, is_tail]);
            plaintext.extend((contents.len() as u16).to_be_bytes());
            plaintext.extend(contents);
            let min_len = contents.len() + FRAGMENT_OVERHEAD;
            let len = rng.random_range(min_len..=get_max_len(min_len));
            let mut sealed = Vec::with_capacity(len);
            self.keys.seal(&plaintext, len, rng, &mut sealed);
            sealed
        })
    }

    /// Appends a probe of `len` bytes to `output`.
    pub(crate) fn seal_probe(
        &self,
        probe: Probe,
        len: usize,
        rng: &mut impl Rng,
        output: &mut Vec<u8>,
    ) {
        let mut plaintext = self.encode_header(PROBE);
        plaintext.extend([probe.probe_index, probe.packet_count].map(u16::to_be_bytes).concat());
        self.keys.seal(&plaintext, len, rng, output);
    }

    /// Returns the datagram that `fragment` completes, and the length of both sealed halves.
    pub(crate) fn reassemble(&mut self, fragment: Fragment<'_>) -> Option<(Vec<u8>, usize)> {
        let Fragment { datagram_index, is_tail, contents, sealed_len } = fragment;
        if !self.is_dialer && self.next_datagram_index == 0 {
            self.is_short = datagram_index >= FIRST_SHORT_INDEX;
        }
        let slot = &mut self.halves[usize::from(datagram_index) % 4];
        let Some(other) =
            slot.take_if(|half| half.datagram_index == datagram_index && half.is_tail != is_tail)
        else {
            *slot = Some(Half { datagram_index, is_tail, contents: contents.to_vec(), sealed_len });
            return None;
        };
        let halves =
            if is_tail { [&other.contents, contents] } else { [contents, &other.contents] };
        Some((halves.concat(), sealed_len + other.sealed_len))
    }

    fn encode_header(&self, kind: u8) -> Vec<u8> {
        [&[ENVELOPE_VERSION, kind][..], &self.serial.to_be_bytes()].concat()
    }
}
