//! The encrypted messages between the two ends of a circuit.
//!
//! ```text
//! open body:            ticket (60) | downloader's nonce (16) | sealed frame | tag (16)
//! request body:                                                 sealed frame | tag (16)
//! status or data body:                    source's nonce (16) | sealed frame | tag (16)
//! frame:                newest counter received (4) | type (1) | fields
//! ```

use std::ops::Range;

use ring::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};

use crate::BreakReason;
use crate::endpoint::transfer::Grant;
use crate::wire::{Body, Kind, Label};
use crate::wire::{DecodeError, Reader};

/// The most chunks in one request.
pub(crate) const MAX_REQUEST_LEN: u32 = 64;

/// The reasons that an end gives for closing, in the order of their codes. `None` is success.
const CLOSE_REASONS: [Option<BreakReason>; 5] = [
    None,
    Some(BreakReason::Congested),
    Some(BreakReason::SourceBusy),
    Some(BreakReason::SourceUnavailable),
    Some(BreakReason::CorruptData),
];

/// One end's fresh contribution to a circuit's keys.
pub(crate) type CircuitNonce = [u8; 16];

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Frame<'a> {
    /// Asks for chunks, in this order. An empty request is the downloader's keepalive.
    Request(Vec<Range<u32>>),
    /// The source's keepalive. The grant replaces the one that opened the circuit.
    Status(Grant),
    /// A chunk. The counter that this frame acknowledges is that of its request.
    Data { index: u32, encoded_chunk: &'a [u8] },
    /// Ends the circuit. The reason is one of [`CLOSE_REASONS`].
    Close(Option<BreakReason>),
}

impl<'a> Frame<'a> {
    pub(crate) fn encode(&self, ack: u32, output: &mut Vec<u8>) {
        output.extend(ack.to_be_bytes());
        match self {
            Self::Request(runs) => {
                output.extend([0, runs.len() as u8]);
                for run in runs {
                    output.extend(run.start.to_be_bytes());
                    output.push(run.len() as u8);
                }
            }
            Self::Status(grant) => {
                output.push(1);
                grant.encode(output);
            }
            Self::Data { index, encoded_chunk } => {
                output.push(2);
                output.extend(index.to_be_bytes());
                output.extend_from_slice(encoded_chunk);
            }
            Self::Close(reason) => {
                let code = CLOSE_REASONS.iter().take_while(|&other| other != reason).count();
                output.extend([3, code as u8]);
            }
        }
    }

    /// Returns the acknowledged counter and the frame.
    pub(crate) fn decode(bytes: &'a [u8]) -> Result<(u32, Self), DecodeError> {
        let mut reader = Reader::new(bytes);
        let ack = reader.read_u32()?;
        let frame = match reader.read_u8()? {
            0 => {
                let runs = reader.read_list(|reader| {
                    let start = reader.read_u32()?;
                    Ok(start..start.saturating_add(reader.read_u8()?.into()))
                })?;
                if runs.iter().map(Range::len).sum::<usize>() > MAX_REQUEST_LEN as usize {
                    return Err(DecodeError::InvalidField("chunk_count"));
                }
                Self::Request(runs)
            }
            1 => Self::Status(Grant::decode(&mut reader)?),
            2 => {
                let index = reader.read_u32()?;
                return Ok((ack, Self::Data { index, encoded_chunk: reader.into_rest() }));
            }
            3 => {
                let reason = CLOSE_REASONS.get(usize::from(reader.read_u8()?));
                Self::Close(*reason.ok_or(DecodeError::InvalidField("close_reason"))?)
            }
            _ => return Err(DecodeError::InvalidField("frame_type")),
        };
        reader.finish()?;
        Ok((ack, frame))
    }
}

/// The key of one circuit at one stage. The cell's kind and counter are the nonce.
pub(crate) struct FrameKey(LessSafeKey);

impl FrameKey {
    /// Derives the key of open cells from the downloader's nonce, or that of all other cells from
    /// both nonces. A replayed open gets a new nonce from the source, and so never repeats a key.
    pub(crate) fn derive(grant: &Grant, label: Label, nonces: &[CircuitNonce]) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("vesna 1 circuit key");
        hasher.update(&grant.secret).update(&label.to_be_bytes()).update(nonces.as_flattened());
        let key = UnboundKey::new(&AES_128_GCM, &hasher.finalize().as_bytes()[..16]);
        Self(LessSafeKey::new(key.expect("the key has 16 bytes")))
    }

    /// Encrypts the part of `body` from `offset` on, and appends the tag.
    pub(crate) fn seal(&self, kind: Kind, counter: u32, body: &mut Body, offset: usize) {
        let plaintext = &mut body.as_mut_slice()[offset..];
        let tag =
            self.0.seal_in_place_separate_tag(to_nonce(kind, counter), Aad::empty(), plaintext);
        body.as_output().extend(tag.expect("a cell is within the cipher's limit").as_ref());
    }

    /// Decrypts and decodes a frame in place. Returns the acknowledged counter with it.
    pub(crate) fn open<'a>(
        &self,
        kind: Kind,
        counter: u32,
        sealed: &'a mut [u8],
    ) -> Option<(u32, Frame<'a>)> {
        let plaintext = self.0.open_in_place(to_nonce(kind, counter), Aad::empty(), sealed).ok()?;
        Frame::decode(plaintext).ok()
    }
}

fn to_nonce(kind: Kind, counter: u32) -> Nonce {
    let mut nonce = [kind as u8; 12];
    nonce[8..].copy_from_slice(&counter.to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}
