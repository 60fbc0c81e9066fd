//! Messages on unidirectional QUIC streams.
//!
//! Each end first opens three ordered streams, for [`Signal`](crate::transport::signal::Signal)s,
//! control messages and search messages, on which each message follows a big-endian 16-bit
//! length. Every later stream is one bulk message, so a lost packet delays that message and no
//! other.

use std::collections::VecDeque;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use quinn_proto::{Connection, Dir, ReadError, StreamId};
use vesna_proto::wire::Channel;
use vesna_proto::{Lane, MAX_MESSAGE_LEN};

pub(crate) const SIGNAL_STREAM: usize = 0;
pub(crate) const ORDERED_STREAM_COUNT: usize = 3;

/// Twice the bulk messages that fit the largest window.
pub(crate) const MAX_STREAM_COUNT: u32 = 256;

const PREFIX_LEN: usize = 2;

/// What the end of a bulk message counts as: about the next stream frame's header.
const END_LEN: usize = 6;

/// Returns the index of a lane's ordered stream, if it has one.
pub(crate) const fn get_stream_index(lane: Lane) -> Option<usize> {
    match lane {
        Lane::Control => Some(1),
        Lane::Search => Some(2),
        Lane::Bulk => None,
    }
}

/// The friend broke the framing, or ended a stream.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Malformed;

/// Both directions of all streams.
#[derive(Default)]
pub(crate) struct Streams {
    /// Framed bytes that QUIC has not been given yet.
    outboxes: [BytesMut; ORDERED_STREAM_COUNT],
    decoders: [Decoder; ORDERED_STREAM_COUNT],
    /// How many incoming streams the friend has opened.
    accepted_count: usize,
    /// Bulk messages that QUIC has not been given yet. The first may have been started.
    bulk_outbox: VecDeque<Bytes>,
    bulk_outbox_len: usize,
    started_bulk_stream: Option<StreamId>,
    /// The streams of the latest cells, which include all that are not acknowledged yet.
    cell_streams: VecDeque<StreamId>,
    /// Incoming bulk messages that are incomplete.
    bulk_inbox: Vec<(StreamId, Vec<u8>)>,
}

impl Streams {
    /// Opens the outgoing streams, which fails if the friend allows too few.
    pub(crate) fn open(connection: &mut Connection) -> Result<(), Malformed> {
        for index in 0..ORDERED_STREAM_COUNT {
            let id = connection.streams().open(Dir::Uni).ok_or(Malformed)?;
            let priority = (ORDERED_STREAM_COUNT - index) as i32;
            connection.send_stream(id).set_priority(priority).map_err(|_| Malformed)?;
        }
        Ok(())
    }

    pub(crate) fn push(&mut self, index: usize, message: &[u8]) {
        assert!(message.len() <= MAX_MESSAGE_LEN, "message of {} bytes", message.len());
        let outbox = &mut self.outboxes[index];
        outbox.reserve(PREFIX_LEN + message.len());
        outbox.put_u16(message.len() as u16);
        outbox.put_slice(message);
    }

    pub(crate) fn get_outbox_len(&self, index: usize) -> usize {
        self.outboxes[index].len()
    }

    /// Gives QUIC the bytes of an outbox for which it has credit, and returns how many those are.
    pub(crate) fn write(&mut self, connection: &mut Connection, index: usize) -> usize {
        let outbox = &mut self.outboxes[index];
        if outbox.is_empty() {
            return 0;
        }
        let id = StreamId::new(connection.side(), Dir::Uni, index as u64);
        // QUIC gets a copy, since a slice would keep the whole outbox until it is acknowledged.
        let written_len = connection.send_stream(id).write(outbox).unwrap_or(0);
        outbox.advance(written_len);
        if outbox.is_empty() {
            *outbox = BytesMut::new();
        }
        written_len
    }

    /// Passes each message that has become complete on an incoming stream to `deliver`, and
    /// returns the bytes read.
    pub(crate) fn read(
        &mut self,
        connection: &mut Connection,
        index: usize,
        mut deliver: impl FnMut(Vec<u8>),
    ) -> Result<usize, Malformed> {
        while self.accepted_count <= index {
            if connection.streams().accept(Dir::Uni).is_none() {
                return Ok(0);
            }
            self.accepted_count += 1;
        }
        let id = StreamId::new(!connection.side(), Dir::Uni, index as u64);
        let mut stream = connection.recv_stream(id);
        let mut chunks = stream.read(true).map_err(|_| Malformed)?;
        let mut read_len = 0;
        loop {
            match chunks.next(usize::MAX) {
                Ok(Some(chunk)) => {
                    read_len += chunk.bytes.len();
                    self.decoders[index].decode(&chunk.bytes, &mut deliver)?;
                }
                Err(ReadError::Blocked) => return Ok(read_len),
                Ok(None) | Err(ReadError::Reset(_)) => return Err(Malformed),
            }
        }
    }

    pub(crate) fn push_bulk(&mut self, message: Vec<u8>) {
        assert!(message.len() <= MAX_MESSAGE_LEN, "message of {} bytes", message.len());
        self.bulk_outbox_len += message.len() + END_LEN;
        self.bulk_outbox.push_back(message.into());
    }

    /// Returns the number of incomplete bulk messages, and the capacity of their buffers.
    #[cfg(test)]
    pub(crate) fn measure_bulk_inbox(&self) -> (usize, usize) {
        (self.bulk_inbox.len(), self.bulk_inbox.iter().map(|(_, message)| message.capacity()).sum())
    }

    #[cfg(test)]
    pub(crate) fn get_outbox(&self, index: usize) -> &[u8] {
        &self.outboxes[index]
    }

    pub(crate) fn get_bulk_outbox_len(&self) -> usize {
        self.bulk_outbox_len
    }

    /// Gives QUIC at most `max_len` bytes of bulk messages, and returns how many it took.
    pub(crate) fn write_bulk(&mut self, connection: &mut Connection, max_len: usize) -> usize {
        let mut written_len = 0;
        while written_len < max_len
            && let Some(message) = self.bulk_outbox.front_mut()
            && let Some(id) =
                self.started_bulk_stream.or_else(|| connection.streams().open(Dir::Uni))
        {
            if self.started_bulk_stream.replace(id).is_none()
                && Channel::read(message) != Some(Channel::Deposit)
            {
                let is_full = self.cell_streams.len() >= MAX_STREAM_COUNT as usize;
                self.cell_streams.pop_front_if(|_| is_full);
                self.cell_streams.push_back(id);
            }
            let mut stream = connection.send_stream(id);
            let mut chunks = [message.slice(..message.len().min(max_len - written_len))];
            let len = stream.write_chunks(&mut chunks).map_or(0, |written| written.bytes);
            message.advance(len);
            written_len += len;
            if !message.is_empty() || stream.finish().is_err() {
                break;
            }
            written_len += END_LEN;
            self.started_bulk_stream = None;
            self.bulk_outbox.pop_front();
        }
        self.bulk_outbox_len -= written_len;
        written_len
    }

    /// Gives up the cells that QUIC has been given in full. Their circuits request them again, which
    /// nobody does for the messages of deposits.
    pub(crate) fn abandon_bulk(&mut self, connection: &mut Connection) {
        for id in self.cell_streams.drain(..).filter(|&id| Some(id) != self.started_bulk_stream) {
            // This fails for a stream that has been acknowledged.
            let _ = connection.send_stream(id).reset(0u32.into());
        }
    }

    /// Passes each bulk message that has become complete to `deliver`, and returns the bytes read.
    pub(crate) fn read_bulk(
        &mut self,
        connection: &mut Connection,
        mut deliver: impl FnMut(Vec<u8>),
    ) -> Result<usize, Malformed> {
        while let Some(id) = connection.streams().accept(Dir::Uni) {
            if self.accepted_count >= ORDERED_STREAM_COUNT {
                // After a loss, one packet opens all earlier streams, which have no data yet.
                self.bulk_inbox.push((id, Vec::new()));
            }
            self.accepted_count += 1;
        }
        let mut read_len = 0;
        for (id, mut message) in std::mem::take(&mut self.bulk_inbox) {
            let mut stream = connection.recv_stream(id);
            let mut chunks = stream.read(true).map_err(|_| Malformed)?;
            loop {
                match chunks.next(usize::MAX) {
                    Ok(Some(chunk)) if message.len() + chunk.bytes.len() <= MAX_MESSAGE_LEN => {
                        read_len += chunk.bytes.len();
                        message.reserve_exact(MAX_MESSAGE_LEN - message.len());
                        message.extend_from_slice(&chunk.bytes);
                    }
                    Ok(None) => {
                        // The receiver counts a message's length, not its capacity.
                        message.shrink_to(message.len() * 9 / 8);
                        break deliver(message);
                    }
                    Err(ReadError::Blocked) => break self.bulk_inbox.push((id, message)),
                    Err(ReadError::Reset(_)) => break,
                    Ok(Some(_)) => return Err(Malformed),
                }
            }
        }
        Ok(read_len)
    }
}

#[derive(Default)]
pub(crate) enum Decoder {
    #[default]
    Start,
    HalfPrefix(u8),
    Body(Vec<u8>, usize),
}

impl Decoder {
    pub(crate) fn decode(
        &mut self,
        mut input: &[u8],
        deliver: &mut impl FnMut(Vec<u8>),
    ) -> Result<(), Malformed> {
        while let [byte, rest @ ..] = input {
            match self {
                Self::Start => (*self, input) = (Self::HalfPrefix(*byte), rest),
                Self::HalfPrefix(high) => {
                    let len = usize::from(u16::from_be_bytes([*high, *byte]));
                    if len > MAX_MESSAGE_LEN {
                        return Err(Malformed);
                    }
                    *self = Self::Body(Vec::with_capacity(len), len);
                    input = rest;
                }
                Self::Body(message, len) => {
                    let (head, tail) = input.split_at(input.len().min(*len - message.len()));
                    message.extend_from_slice(head);
                    input = tail;
                }
            }
            if let Self::Body(message, len) = self
                && message.len() == *len
            {
                deliver(std::mem::take(message));
                *self = Self::Start;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_survive_any_segmentation() {
        let expected = [vec![], vec![7], vec![9; MAX_MESSAGE_LEN], vec![], vec![1, 2, 3]];
        let mut streams = Streams::default();
        expected.iter().for_each(|message| streams.push(0, message));
        for segment_len in [1, 2, 3, 1400, usize::MAX] {
            let (mut decoder, mut messages) = (Decoder::default(), Vec::new());
            for segment in streams.outboxes[0].chunks(segment_len) {
                decoder.decode(segment, &mut |message| messages.push(message)).unwrap();
            }
            assert_eq!(messages, expected);
        }
    }

    #[test]
    fn oversized_length_is_rejected_before_its_body() {
        let prefix = (MAX_MESSAGE_LEN as u16 + 1).to_be_bytes();
        assert_eq!(Decoder::default().decode(&prefix, &mut drop), Err(Malformed));
    }
}
