//! The cell: every message that follows a route.
//!
//! ```text
//! kind (1) | label (8) | counter (4) | forward (202) | reverse (202) | marks (3) | body
//! kind (1) | label (8) | counter (4) | forward (202) | error code (1)
//! ```
//!
//! A relay rewrites the routes and marks in the received buffer, and never reads the body.

use crate::route::{Purpose, Route};
use crate::wire::{DecodeError, Marks, Reader};
use crate::{BreakReason, Lane, MAX_MESSAGE_LEN};

const ERROR_LEN: usize = 13 + Route::LEN + 1;
const HEADER_LEN: usize = 13 + 2 * Route::LEN + Marks::LEN;

/// The longest cell on the control lane.
const MAX_CONTROL_LEN: usize = 1100;

/// The errors that a relay reports, in the order of their codes.
const RELAY_ERRORS: [BreakReason; 3] =
    [BreakReason::LinkDown, BreakReason::Congested, BreakReason::InvalidRoute];

/// Groups the cells of one circuit, or the hits of one query, in queues. Random.
pub(crate) type Label = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    /// From a source to a searcher.
    Hit,
    /// From a downloader that has had no reply yet, with the ticket.
    Open,
    /// From a downloader.
    Request,
    /// From a source, without a chunk.
    Status,
    /// From a source, with a chunk.
    Data,
}

impl Kind {
    const ALL: [Self; 5] = [Self::Hit, Self::Open, Self::Request, Self::Status, Self::Data];
    const ERROR_CODE: u8 = Self::ALL.len() as u8;

    pub(crate) fn to_lane(self) -> Lane {
        if self == Self::Data { Lane::Bulk } else { Lane::Control }
    }

    /// Returns what the layers of the forward route were sealed for.
    pub(crate) fn to_purpose(self) -> Purpose {
        if self == Self::Hit { Purpose::Hit } else { Purpose::Circuit }
    }

    pub(crate) fn is_from_downloader(self) -> bool {
        matches!(self, Self::Open | Self::Request)
    }
}

/// A message of the control or bulk lane.
#[derive(Debug, PartialEq, Eq)]
#[expect(clippy::large_enum_variant, reason = "matched at once, never stored")]
pub(crate) enum Routed {
    Cell(Cell),
    Error(RouteError),
}

impl Routed {
    pub(crate) fn decode(lane: Lane, buffer: Vec<u8>) -> Result<Self, DecodeError> {
        let max_len = if lane == Lane::Bulk { MAX_MESSAGE_LEN } else { MAX_CONTROL_LEN };
        if buffer.len() > max_len {
            return Err(DecodeError::InvalidField("length"));
        }
        let mut reader = Reader::new(&buffer);
        let code = reader.read_u8()?;
        let (label, counter) = (reader.read_u64()?, reader.read_u32()?);
        let forward = Route(reader.read_array()?);

        if (code, lane) == (Kind::ERROR_CODE, Lane::Control) {
            let reason = RELAY_ERRORS.get(usize::from(reader.read_u8()?));
            let reason = *reason.ok_or(DecodeError::InvalidField("error_code"))?;
            reader.finish()?;
            return Ok(Self::Error(RouteError { label, counter, forward, reason }));
        }
        let kind = Kind::ALL.get(usize::from(code)).filter(|kind| kind.to_lane() == lane);
        let kind = *kind.ok_or(DecodeError::InvalidField("kind"))?;
        let reverse = Route(reader.read_array()?);
        let marks = Marks::decode(&mut reader)?;
        let body = Body(buffer);
        Ok(Self::Cell(Cell { kind, label, counter, forward, reverse, marks, body }))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Cell {
    pub(crate) kind: Kind,
    pub(crate) label: Label,
    /// Counts the cells of one direction of a circuit.
    pub(crate) counter: u32,
    /// The route to the receiver. Each relay pops it.
    pub(crate) forward: Route,
    /// The route back to the sender. Each relay pushes onto it.
    pub(crate) reverse: Route,
    pub(crate) marks: Marks,
    pub(crate) body: Body,
}

impl Cell {
    pub(crate) const HEADER_LEN: usize = HEADER_LEN;

    pub(crate) fn get_encoded_len(&self) -> usize {
        self.body.0.len()
    }

    pub(crate) fn encode(self) -> Vec<u8> {
        let mut buffer = self.body.0;
        let mut header = &mut buffer[..HEADER_LEN];
        for field in [
            &[self.kind as u8][..],
            &self.label.to_be_bytes(),
            &self.counter.to_be_bytes(),
            &self.forward.0,
            &self.reverse.0,
            &self.marks.encode(),
        ] {
            let (target, rest) = header.split_at_mut(field.len());
            target.copy_from_slice(field);
            header = rest;
        }
        buffer
    }

    /// Turns the cell around. Its reverse route must be as it arrived.
    pub(crate) fn into_error(self, reason: BreakReason) -> RouteError {
        RouteError { label: self.label, counter: self.counter, forward: self.reverse, reason }
    }
}

/// The end-to-end part of a cell, in a buffer that has room for the header in front.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Body(Vec<u8>);

impl Body {
    pub(crate) fn with_capacity(capacity: usize) -> Self {
        let mut buffer = Vec::with_capacity(HEADER_LEN + capacity);
        buffer.resize(HEADER_LEN, 0);
        Self(buffer)
    }

    pub(crate) fn as_mut_slice(&mut self) -> &mut [u8] {
        &mut self.0[HEADER_LEN..]
    }

    /// Returns the whole buffer, for appending only.
    pub(crate) fn as_output(&mut self) -> &mut Vec<u8> {
        &mut self.0
    }
}

/// A relay's unauthenticated report that it could not forward a cell. It never names the relay.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct RouteError {
    /// The label of that cell.
    pub(crate) label: Label,
    /// The counter of that cell.
    pub(crate) counter: u32,
    pub(crate) forward: Route,
    /// One of [`RELAY_ERRORS`].
    pub(crate) reason: BreakReason,
}

impl RouteError {
    pub(crate) fn encode(&self) -> Vec<u8> {
        let mut buffer = Vec::with_capacity(ERROR_LEN);
        buffer.push(Kind::ERROR_CODE);
        buffer.extend(self.label.to_be_bytes());
        buffer.extend(self.counter.to_be_bytes());
        buffer.extend(self.forward.0);
        buffer.push(RELAY_ERRORS.iter().take_while(|&&other| other != self.reason).count() as u8);
        buffer
    }
}
