//! The keys, counters and route at the downloader's end of a circuit.
//!
//! Everything that it sends waits for the round trip of its virtual hops, so no reaction reaches
//! a relay sooner than that of a distant node would.

use std::time::Duration;

use rand::RngExt;

use super::source::Source;
use crate::endpoint::transfer::liveness::{KEEPALIVE_INTERVAL, Liveness};
use crate::endpoint::{Context, Path, Payload};
use crate::stats::DropReason;
use crate::wire::frame::{AccessToken, CircuitId, CircuitNonce, Frame, FrameKey};
use crate::wire::{Body, Cell, Kind, Label, Marks};
use crate::{ContentHash, LinkId, Time};

/// After this silence a keepalive of the source is missing, and a link may be about to time out.
const SUSPECT_SILENCE: Duration = Duration::from_secs(4);

/// The interval of keepalives from then on. Only a cell brings the error from a link that is down.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Channel {
    pub(super) liveness: Liveness,
    pub(super) path: Path,
    /// When the newest cell arrived.
    pub(super) last_received_at: Option<Time>,
    pub(super) is_closed_by_source: bool,
    id: CircuitId,
    token: AccessToken,
    /// The file of the ticket's hit, and the file to open.
    hashes: [ContentHash; 2],
    nonce: CircuitNonce,
    /// Known from the source's first reply.
    key: Option<FrameKey>,
    /// The newest counters of status and of data cells, which overtake each other.
    received_counters: [u32; 2],
    sent_at: Time,
    release_at: Time,
}

impl Channel {
    pub(super) fn new(context: &mut Context<'_>, source: &Source) -> Self {
        let nonce = context.rng.random();
        Self {
            liveness: Liveness::new(context.now),
            path: source.path.clone(),
            last_received_at: None,
            is_closed_by_source: false,
            id: CircuitId::derive(&source.token.ticket, &nonce),
            token: source.token.clone(),
            hashes: [source.anchor, source.file.hash],
            nonce,
            key: None,
            received_counters: [0; 2],
            sent_at: context.now,
            release_at: context.now,
        }
    }

    pub(super) fn label(&self) -> Label {
        self.id.label
    }

    /// Decrypts a status or data cell, and returns the counter that it acknowledges and its frame.
    ///
    /// Data cells are reordered, so a late one is accepted if `is_pending(ack, index)`.
    pub(super) fn open_cell<'a>(
        &mut self,
        context: &mut Context<'_>,
        link: LinkId,
        cell: &'a mut Cell,
        is_pending: impl Fn(u32, u32) -> bool,
    ) -> Result<(u32, Frame<'a>), DropReason> {
        let Cell { kind, counter, .. } = *cell;
        let lane_index = usize::from(kind == Kind::Data);
        let (source_nonce, sealed) =
            cell.body.as_mut_slice().split_first_chunk_mut().ok_or(DropReason::Malformed)?;
        let open = |key: &FrameKey, sealed| {
            key.open(kind, counter, sealed).ok_or(DropReason::Unauthenticated)
        };
        let plaintext = match &self.key {
            Some(key) => open(key, sealed)?,
            None => {
                let key = FrameKey::derive(&self.token.secret, &[self.nonce, *source_nonce]);
                let plaintext = open(&key, sealed)?;
                self.key = Some(key);
                plaintext
            }
        };
        let (ack, frame) = Frame::decode(plaintext)?;
        if counter <= self.received_counters[lane_index]
            && !matches!(frame, Frame::Data { index, .. } if is_pending(ack, index))
        {
            return Err(DropReason::Replayed);
        }
        if counter > self.get_ack() && !matches!(frame, Frame::Renewal(_)) {
            self.path = Path::from_reverse(link, cell.reverse.clone(), self.path.hops, context.rng);
        }
        self.received_counters[lane_index] = self.received_counters[lane_index].max(counter);
        self.liveness.record_ack(ack);
        self.last_received_at = Some(context.now);
        self.is_closed_by_source |= matches!(frame, Frame::Close(_));
        Ok((ack, frame))
    }

    /// Returns whether cells have passed in both directions as recently as on a working route.
    pub(super) fn is_alive(&self, now: Time) -> bool {
        self.last_received_at
            .is_some_and(|last_received_at| now - last_received_at < SUSPECT_SILENCE)
            && self.liveness.has_recent_ack(now)
    }

    pub(super) fn is_keepalive_due(&self, now: Time) -> bool {
        let is_suspect = self
            .last_received_at
            .is_some_and(|last_received_at| now - last_received_at >= SUSPECT_SILENCE);
        now - self.sent_at >= if is_suspect { PROBE_INTERVAL } else { KEEPALIVE_INTERVAL }
    }

    /// Returns the cell's counter.
    pub(super) fn send_frame(
        &mut self,
        context: &mut Context<'_>,
        frame: &Frame<'_>,
        weight: f64,
    ) -> u32 {
        let now = context.now;
        let mut body = Body::with_capacity(160);
        let open_key;
        let (kind, key) = match &self.key {
            Some(key) => {
                body.as_output().extend(self.id.suffix.to_be_bytes());
                (Kind::Request, key)
            }
            None => {
                body.as_output().extend(self.token.ticket);
                body.as_output().extend(self.nonce);
                open_key = FrameKey::derive(&self.token.secret, &[self.nonce]);
                (Kind::Open, &open_key)
            }
        };
        let offset = body.as_mut_slice().len();
        if kind == Kind::Open {
            body.as_output().extend(self.hashes.iter().flat_map(|hash| hash.0));
        }
        frame.encode(self.get_ack(), body.as_output());
        let counter = self.liveness.record_sent(now);
        key.seal(kind, counter, &mut body, offset);

        self.sent_at = now;
        self.release_at = self.release_at.max(now + self.path.hops.sample_round_trip(context.rng));
        let label = self.label();
        let payload = Payload { kind, label, counter, marks: Marks::new(weight), body };
        context.send(&self.path, &label.to_be_bytes(), self.release_at - now, payload);
        counter
    }

    fn get_ack(&self) -> u32 {
        self.received_counters[0].max(self.received_counters[1])
    }
}
