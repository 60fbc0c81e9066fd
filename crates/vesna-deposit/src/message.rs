//! The messages of the deposit channel: one byte with the channel and the type 32, then postcard.
//!
//! A depositor has one request in flight. Requests and responses travel in parts, each of which the
//! receiver asks for. Chunks and padding travel beside them, in a window.

use std::collections::VecDeque;
use std::io;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use vesna_proto::wire::Channel;
use vesna_proto::{CHUNK_LEN, ContentHash, Lane, tree};

use crate::DepositKey;
use crate::encoding::{bytes, encode_value};
use crate::manifest::{CopyStatus, Digest, Row, RowKey, Tag, TaggedHead};

/// The type in the first byte. The protocol before 0.3.0 used only lower ones.
const MESSAGE_TYPE: u8 = 32;

/// An upper bound on the encoding of a [`Chunk`] beside its bytes.
pub(crate) const CHUNK_HEADER_LEN: usize = 32;

/// The most content of one message: the longest encoded chunk.
pub(crate) const MAX_PAYLOAD_LEN: usize = CHUNK_HEADER_LEN + CHUNK_LEN + tree::MAX_PROOF_LEN;

/// The length of all chunk messages, of padding, and of each other message that is not short.
const BULK_MESSAGE_LEN: usize = MAX_PAYLOAD_LEN + 16;

/// The longest message on the control lane.
const MAX_SHORT_MESSAGE_LEN: usize = 1024;

/// The longest request or response, which holds the row of a catalog with 180,000 shards.
const MAX_EXCHANGE_LEN: usize = 4 << 20;

/// The most files of one [`Request::Start`].
pub(crate) const MAX_BATCH_FILE_COUNT: usize = 256;

#[derive(Serialize, Deserialize)]
pub(crate) enum Message {
    ToCustodian(ToCustodian),
    ToDepositor(ToDepositor),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum ToCustodian {
    Request(Part),
    /// Asks for the next part of the response.
    Continue,
    /// Chunks of started files. Without any, this is padding.
    Data(Vec<Chunk>),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum ToDepositor {
    /// Tells a friend whether it may ask for a deposit, and a depositor that its deposit has changed.
    Notice {
        has_mirror: bool,
        is_metered: bool,
    },
    Response(Part),
    /// Asks for the next part of the request.
    Continue,
    /// Answers one [`ToCustodian::Data`]. That for padding is as long as that for chunks.
    Acknowledgement {
        has_chunks: bool,
        refusal: Option<Refusal>,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Part {
    #[serde(with = "bytes")]
    pub(crate) bytes: Vec<u8>,
    pub(crate) is_last: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Chunk {
    pub(crate) key: RowKey,
    pub(crate) index: u32,
    #[serde(with = "bytes")]
    pub(crate) encoded_chunk: Vec<u8>,
}

/// All but `Hello` concern the deposit of the connection's last `Hello`.
#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    Hello {
        key: DepositKey,
        purpose: Purpose,
    },
    /// Asks for the next rows, in the order of their keys.
    List {
        after: Option<RowKey>,
    },
    Update(Update),
    /// Starts or resumes the copies of entries, and discards the partial ones that are hidden or do not fit.
    Start(Vec<RowKey>),
    /// Completes started copies.
    Commit(Vec<RowKey>),
    /// Asks for a chunk of a stored file, served or not.
    Read {
        hash: ContentHash,
        index: u32,
    },
    /// Deletes the account of a deposit that has no copy left.
    End,
}

/// Decides whether a deposit that is not accepted is shown to the custodian's user as a request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Purpose {
    /// It is shown unless that user has declined or deleted it.
    #[default]
    Resume,
    /// A command has just asked for it, so it is shown.
    Request,
    /// It is closed, and not shown.
    Close,
}

/// A delta of the manifest, which applies only to the state `base`.
#[derive(Serialize, Deserialize)]
pub(crate) struct Update {
    pub(crate) base: Version,
    pub(crate) head: TaggedHead,
    pub(crate) rows: Vec<(Row, Tag)>,
    /// The copies that have a tombstone, and had no entry through which the custodian could tell.
    pub(crate) deleted_hashes: Vec<ContentHash>,
    /// The unlisted copies that the depositor has no record of sending, and that are to be hidden.
    pub(crate) hidden_hashes: Vec<ContentHash>,
    /// Whether the custodian has every withdrawal and hiding, and so needs no row suspended.
    pub(crate) ends_suspension: bool,
}

/// Identifies the state of a deposit at its custodian.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Version {
    /// `None` before the first update.
    pub(crate) head: Option<TaggedHead>,
    pub(crate) digest: Digest,
    /// The number of copies that the manifest does not list.
    pub(crate) unlisted_count: usize,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Response {
    Refused(Refusal),
    /// The state of the deposit, and the rows whose status has changed since the last report.
    Report(Report, Vec<(RowKey, CopyStatus)>),
    /// The base of an update is not the current state.
    Conflict,
    /// An empty page is the last.
    Page(Vec<ListedRow>),
    /// For each file to start, the index of its first absent chunk.
    Started(Vec<Result<u32, Refusal>>),
    Chunk(#[serde(with = "bytes")] Vec<u8>),
    Ended,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Report {
    pub(crate) version: Version,
    pub(crate) quota_bytes: u64,
    pub(crate) used_bytes: u64,
    /// Why the custodian accepts no file now, if so. `DiskError` says that it cannot reach its copies.
    pub(crate) obstacle: Option<Refusal>,
    /// Whether it may hide rows because of an update that it could not save.
    pub(crate) has_suspended_rows: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ListedRow {
    pub(crate) row: Row,
    /// `None` for the custodian's own description of an unlisted copy.
    pub(crate) tag: Option<Tag>,
    pub(crate) status: CopyStatus,
}

/// Why a custodian did not do what it was asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    /// It runs no mirror.
    NoMirror,
    /// Its user has not accepted the deposit.
    NotAccepted,
    /// Its user has declined or deleted the deposit since its node started.
    Declined,
    /// The file exceeds the deposit's quota or the mirror's.
    QuotaExceeded,
    /// Its disk is full.
    DiskFull,
    /// Its disk fails or is absent.
    DiskError,
    /// The request or the response does not follow the protocol.
    InvalidRequest,
}

impl From<io::Error> for Refusal {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::DiskFull,
            _ => Self::DiskError,
        }
    }
}

/// Why a message was not decoded.
pub(crate) enum Unreadable {
    /// It belongs to the protocol before 0.3.0.
    Outdated,
    /// It is malformed, or a later version defines it.
    Unknown,
}

impl Message {
    pub(crate) fn encode(&self) -> (Lane, Vec<u8>) {
        let mut bytes = vec![MESSAGE_TYPE];
        Channel::Deposit.write(&mut bytes);
        bytes.extend(encode_value(self));
        let is_data = matches!(self, Self::ToCustodian(ToCustodian::Data(_)));
        if !is_data && bytes.len() <= MAX_SHORT_MESSAGE_LEN {
            return (Lane::Control, bytes);
        }
        assert!(bytes.len() <= BULK_MESSAGE_LEN, "a message has {} bytes", bytes.len());
        bytes.resize(BULK_MESSAGE_LEN, 0);
        (Lane::Bulk, bytes)
    }

    pub(crate) fn decode(bytes: &[u8]) -> Result<Self, Unreadable> {
        let (&first_byte, body) = bytes.split_first().ok_or(Unreadable::Unknown)?;
        match vesna_proto::wire::strip_channel(first_byte) {
            ..MESSAGE_TYPE => Err(Unreadable::Outdated),
            MESSAGE_TYPE => postcard::from_bytes(body).or(Err(Unreadable::Unknown)),
            _ => Err(Unreadable::Unknown),
        }
    }
}

/// One side's buffers for the request and the response in flight.
#[derive(Default)]
pub(crate) struct Exchange {
    unsent_parts: VecDeque<Vec<u8>>,
    received_bytes: Vec<u8>,
}

impl Exchange {
    /// Starts to send `value`, and returns its first part.
    pub(crate) fn send_value(&mut self, value: &impl Serialize) -> Part {
        self.unsent_parts = encode_value(value).chunks(MAX_PAYLOAD_LEN).map(Vec::from).collect();
        self.take_next_part().expect("an enum's encoding is not empty")
    }

    pub(crate) fn take_next_part(&mut self) -> Option<Part> {
        let bytes = self.unsent_parts.pop_front()?;
        Some(Part { bytes, is_last: self.unsent_parts.is_empty() })
    }

    /// Appends `part`. Returns `None` if more parts follow, or else the value.
    pub(crate) fn receive_part<T: DeserializeOwned>(
        &mut self,
        part: Part,
    ) -> Option<Result<T, Refusal>> {
        self.received_bytes.extend(part.bytes);
        if !part.is_last && self.received_bytes.len() < MAX_EXCHANGE_LEN {
            return None;
        }
        let bytes = std::mem::take(&mut self.received_bytes);
        Some(postcard::from_bytes(&bytes).or(Err(Refusal::InvalidRequest)))
    }
}

/// Returns the first of `items` that fit into one part beside the other fields, and at least one.
pub(crate) fn collect_page<T: Serialize>(items: impl Iterator<Item = T>) -> Vec<T> {
    let mut page = Vec::new();
    let mut len = 0;
    for item in items {
        len += encode_value(&item).len();
        if len > CHUNK_LEN && !page.is_empty() {
            break;
        }
        page.push(item);
    }
    page
}
