//! The header of an edition: the fields that its announcement repeats.

use vesna_proto::wire::{DecodeError, Reader};

use super::{COLLECTION_MAGIC, CollectionMember, read_text, write_text};
use crate::error::CollectionError;
use crate::publisher_key::{PublisherKey, SigningKey};

pub(super) const VERSION: u8 = 2;

pub(super) const TAGGED_VERSION: u8 = 3;

/// What an [`crate::Edition`] says.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EditionKind {
    /// The content is a [`crate::Collection`].
    Files,
    /// The body lists the shards that mirrors store.
    Catalog,
    /// The links of the signing key now name the editions of another.
    Redirect {
        /// That key. The signing key itself cancels an earlier redirect.
        target: PublisherKey,
    },
    /// Nothing that the key has signed, or will sign, is valid.
    Revocation,
}

/// The number and the size of the files that an edition lists.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct EditionTotals {
    /// The number of files.
    pub file_count: u32,
    /// Their size, in bytes.
    pub total_size: u64,
}

/// The fields between the version and the body.
pub(super) struct Header {
    pub(super) kind: EditionKind,
    pub(super) serial: u64,
    pub(super) key: PublisherKey,
    pub(super) totals: EditionTotals,
    pub(super) title: String,
}

impl EditionKind {
    /// Returns whether this is a redirect or a revocation.
    pub(crate) fn is_statement(self) -> bool {
        matches!(self, Self::Redirect { .. } | Self::Revocation)
    }

    pub(super) fn encode(self, output: &mut Vec<u8>) {
        match self {
            Self::Files => output.push(0),
            Self::Catalog => output.push(1),
            Self::Redirect { target } => output.extend([2].into_iter().chain(target.0)),
            Self::Revocation => output.push(3),
        }
    }

    pub(super) fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        match reader.read_u8()? {
            0 => Ok(Self::Files),
            1 => Ok(Self::Catalog),
            2 => Ok(Self::Redirect { target: PublisherKey(reader.read_array()?) }),
            3 => Ok(Self::Revocation),
            _ => Err(DecodeError::InvalidField("kind")),
        }
    }
}

impl EditionTotals {
    pub(super) fn from_members(members: &[CollectionMember]) -> Self {
        let total_size = members.iter().map(|member| member.size).sum();
        Self { file_count: members.len() as u32, total_size }
    }

    pub(super) fn encode(self) -> Vec<u8> {
        [&self.file_count.to_be_bytes()[..], &self.total_size.to_be_bytes()].concat()
    }

    pub(super) fn decode(reader: &mut Reader<'_>) -> Result<Self, DecodeError> {
        Ok(Self { file_count: reader.read_u32()?, total_size: reader.read_u64()? })
    }
}

impl Header {
    pub(super) fn new(
        key: &SigningKey,
        kind: EditionKind,
        serial: u64,
        title: &str,
        totals: EditionTotals,
    ) -> Self {
        Self { kind, serial, key: key.public_key(), totals, title: title.to_owned() }
    }

    /// Returns the bytes before the body, from the magic on.
    pub(super) fn encode(&self) -> Vec<u8> {
        self.encode_version(VERSION)
    }

    pub(super) fn encode_version(&self, version: u8) -> Vec<u8> {
        let mut output = [&COLLECTION_MAGIC[..], &[version]].concat();
        self.kind.encode(&mut output);
        output.extend(self.serial.to_be_bytes());
        output.extend(self.key.0);
        output.extend(self.totals.encode());
        write_text(&self.title, &mut output);
        output
    }

    pub(super) fn decode(reader: &mut Reader<'_>) -> Result<Self, CollectionError> {
        Ok(Self {
            kind: EditionKind::decode(reader)?,
            serial: reader.read_u64()?,
            key: PublisherKey(reader.read_array()?),
            totals: EditionTotals::decode(reader)?,
            title: read_text(reader)?,
        })
    }
}
