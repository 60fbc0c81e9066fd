//! Messages as an observer on a link sees them. [`vesna_proto::wire`] defines their formats.

use std::hash::BuildHasher;

use foldhash::quality::FixedState;
use serde::Serialize;
use vesna_proto::Lane;
use vesna_proto::wire::{CellHeader, Channel, Kind, Query, Route, SearchMessage};

use crate::NodeId;

/// The bytes of the reverse route and the marks, which change at every hop.
const BODY_OFFSET: usize = Route::LEN + 3;

/// A message on a link, with ground truth that no real node has.
#[derive(Clone, Debug)]
pub struct Message {
    /// The lane that carries it.
    pub lane: Lane,
    /// The encoded message.
    pub bytes: Vec<u8>,
    /// The node that created this cell. On the Search lane, the node that sent the message.
    pub origin: NodeId,
    /// The number of links that it has crossed, including this one.
    pub hop_count: u8,
}

/// The type of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the variants are named after the messages")]
pub enum MessageKind {
    Hit,
    Open,
    Request,
    Status,
    Data,
    /// A request for a page of a list, or that page.
    List,
    Error,
    /// A message of the Search lane between two relays.
    Batch,
    /// A message of the Search lane on a client link.
    Client,
    /// Any message of the deposit channel.
    Deposit,
}

impl MessageKind {
    /// Every kind.
    pub const ALL: [Self; 10] = [
        Self::Hit,
        Self::Open,
        Self::Request,
        Self::Status,
        Self::Data,
        Self::List,
        Self::Error,
        Self::Batch,
        Self::Client,
        Self::Deposit,
    ];
}

impl Message {
    /// Returns the channel of the message.
    pub fn get_channel(&self) -> Option<Channel> {
        Channel::read(&self.bytes)
    }

    /// Returns the type of the message. An unknown cell counts as an error.
    pub fn get_kind(&self) -> MessageKind {
        match (self.lane, Kind::read(&self.bytes)) {
            _ if self.get_channel() == Some(Channel::Deposit) => MessageKind::Deposit,
            (Lane::Search, _) if self.get_channel() == Some(Channel::Relay) => MessageKind::Batch,
            (Lane::Search, _) => MessageKind::Client,
            (_, Some(Kind::Hit | Kind::PackedHit)) => MessageKind::Hit,
            (_, Some(Kind::Open)) => MessageKind::Open,
            (_, Some(Kind::Request)) => MessageKind::Request,
            (_, Some(Kind::Status)) => MessageKind::Status,
            (_, Some(Kind::Data)) => MessageKind::Data,
            (_, Some(Kind::ListRequest | Kind::ShortListPage | Kind::ListPage)) => {
                MessageKind::List
            }
            (_, Some(Kind::Unknown(_)) | None) => MessageKind::Error,
        }
    }

    /// Decodes the start of a cell or an error.
    pub fn parse_header(&self) -> Option<CellHeader<'_>> {
        CellHeader::decode(&self.bytes).ok().filter(|_| self.get_kind() < MessageKind::Batch)
    }

    /// Returns the label of a cell or an error: its circuit, or the ID of the query that it answers.
    pub fn get_label(&self) -> Option<u64> {
        self.parse_header().map(|header| header.label)
    }

    /// Returns a value that identifies a cell or an error at every hop.
    pub fn get_fingerprint(&self) -> Option<u64> {
        let CellHeader { kind, label, counter, rest, .. } = self.parse_header()?;
        // The hits of a query differ only in their bodies, which start with a key.
        let body_start = kind.and(rest.get(BODY_OFFSET..BODY_OFFSET + 8));
        Some(FixedState::default().hash_one((self.get_kind(), label, counter, body_start)))
    }

    /// Decodes a message of the Search lane.
    pub fn parse_search(&self) -> Option<SearchMessage> {
        (self.lane == Lane::Search).then(|| SearchMessage::decode(&self.bytes).ok()?)?
    }

    /// Returns the whole queries in the message, on whichever channel.
    pub fn list_queries(&self) -> Vec<Query> {
        match self.parse_search() {
            Some(SearchMessage::Batch(batch)) => batch.queries,
            Some(SearchMessage::Query(query)) => vec![query],
            _ => Vec::new(),
        }
    }
}
