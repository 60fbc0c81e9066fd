//! The description under which a collection or an edition is found.
//!
//! A searcher must tell the original from a forgery, and the newest edition from a replayed one,
//! before it fetches any. So the description has a signature of its own. It travels in the album
//! tag, and the words that a stable link searches for are in the title tag. A node that stores the
//! description and the content like any other file's therefore serves the link, without the key.
//!
//! ```text
//! album, in Base64: file count (4) | total size (8) | key (32) | signature (64) | serial (8) | kind
//! ```
//!
//! An unsigned collection's ends after the total size, and one of format 1 after the signature.

use data_encoding::BASE64_NOPAD;
use serde::{Deserialize, Serialize};
use vesna_proto::wire::Reader;
use vesna_proto::{ContentHash, FileInfo, Tags};

use super::header::Header;
use super::stable_link::to_file_stem;
use super::{COLLECTION_SUFFIX, Collection, EditionKind, EditionTotals, StableLink, check_title};
use crate::error::CollectionError;
use crate::publisher_key::{PublisherKey, SIGNATURE_LEN, SigningKey};

/// These keep an announcement's signature and that of a collection's content apart.
const SIGNATURE_CONTEXT: &[u8] = b"vesna 2 edition announcement";
const FORMAT_1_SIGNATURE_CONTEXT: &[u8] = b"vesna 1 collection announcement";

/// The description of an edition, whose signature is verified. Serialized as its [`FileInfo`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "FileInfo", try_from = "FileInfo")]
pub struct Announcement {
    /// The hash of the edition's content.
    pub hash: ContentHash,
    /// The length of that content, in bytes.
    pub size: u64,
    /// The key that has signed it.
    pub key: PublisherKey,
    /// The title, with `-` for `/`. Untrusted text.
    pub title: String,
    /// The greatest one wins among the editions of a link, and among the redirects of a key.
    pub serial: u64,
    /// What the edition says.
    pub kind: EditionKind,
    /// The files that it lists.
    pub totals: EditionTotals,
    is_format_1: bool,
    signature: [u8; SIGNATURE_LEN],
}

/// What a search result says about the collection that it names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CollectionClaim {
    /// The number of files.
    pub file_count: u32,
    /// Their size, in bytes.
    pub total_size: u64,
    /// The key that has signed the name, the hash, the serial and these totals, if one has.
    pub publisher_key: Option<PublisherKey>,
    /// The link that names the newest edition, if this one is signed.
    pub stable_link: Option<StableLink>,
    /// The serial of this edition, or 0.
    pub serial: u64,
    /// Whether this node knows of a newer edition or of a revocation.
    pub edition_status: EditionStatus,
}

impl Announcement {
    /// Returns the announcement in `file`, if it has one with a valid signature and a possible
    /// content. A seized key must not outrank its revocation with one that no node can serve.
    pub fn from_file(file: &FileInfo) -> Option<Self> {
        let bytes = BASE64_NOPAD.decode(file.tags.album.as_bytes()).ok()?;
        let mut reader = Reader::new(&bytes);
        let totals = EditionTotals::decode(&mut reader).ok()?;
        let (key, signature) = (PublisherKey(reader.read_array().ok()?), reader.read_array().ok()?);
        let rest = reader.into_rest();
        let (is_format_1, mut reader) = (rest.is_empty(), Reader::new(rest));
        let (serial, kind) = if is_format_1 {
            (0, EditionKind::Files)
        } else {
            (reader.read_u64().ok()?, EditionKind::decode(&mut reader).ok()?)
        };
        let title = file.name.strip_suffix(get_suffix(kind))?.to_owned();
        check_title(&title).ok()?;
        let FileInfo { hash, size, .. } = *file;
        let announcement =
            Self { hash, size, key, title, serial, kind, totals, is_format_1, signature };
        (announcement.has_possible_content()
            && key.verify(&announcement.build_message(), &signature))
        .then_some(announcement)
    }

    /// Returns this announcement if it is the publisher's own for `collection`, which is parsed
    /// from `content`. Any key can announce another's hash, and format 1 does not sign the size.
    pub fn confirm_collection(self, collection: &Collection, content: &[u8]) -> Option<Self> {
        let size = content.len() as u64;
        let is_authentic = ContentHash::from_content(content) == self.hash
            && (self.is_format_1 || self.size == size)
            && collection.serial == self.serial
            && collection.to_stable_link() == Some(self.to_stable_link());
        is_authentic.then_some(Self { size, ..self })
    }

    /// Returns the description under which the edition is offered.
    pub fn to_file_info(&self) -> FileInfo {
        let mut bytes = [&self.totals.encode()[..], &self.key.0, &self.signature].concat();
        if !self.is_format_1 {
            bytes.extend(self.serial.to_be_bytes());
            self.kind.encode(&mut bytes);
        }
        let search_text = if self.kind.is_statement() {
            self.key.to_search_text()
        } else {
            self.to_stable_link().to_search_text()
        };
        FileInfo {
            hash: self.hash,
            name: self.build_name(),
            directory: String::new(),
            size: self.size,
            tags: Tags {
                title: search_text,
                album: BASE64_NOPAD.encode(&bytes),
                ..Tags::default()
            },
        }
    }

    /// Returns the link of this edition's key and title.
    pub fn to_stable_link(&self) -> StableLink {
        StableLink::new(self.key, &self.title)
    }

    pub(super) fn sign(signing_key: &SigningKey, header: Header, content: &[u8]) -> Self {
        let unsigned = Self {
            hash: ContentHash::from_content(content),
            size: content.len() as u64,
            key: header.key,
            title: to_file_stem(&header.title),
            serial: header.serial,
            kind: header.kind,
            totals: header.totals,
            is_format_1: false,
            signature: [0; SIGNATURE_LEN],
        };
        Self { signature: signing_key.sign(&unsigned.build_message()), ..unsigned }
    }

    pub(super) fn to_header(&self) -> Header {
        let Self { kind, serial, key, totals, .. } = *self;
        Header { kind, serial, key, totals, title: self.title.clone() }
    }

    fn has_possible_content(&self) -> bool {
        if !self.kind.is_statement() {
            return Collection::check_size(self.size).is_ok();
        }
        let content = self.to_header().encode();
        self.size == content.len() as u64 && ContentHash::from_content(&content) == self.hash
    }

    fn build_name(&self) -> String {
        self.title.clone() + get_suffix(self.kind)
    }

    fn build_message(&self) -> Vec<u8> {
        if self.is_format_1 {
            let (totals, name) = (self.totals.encode(), self.build_name());
            return [FORMAT_1_SIGNATURE_CONTEXT, &self.hash.0, &totals, name.as_bytes()].concat();
        }
        let header = self.to_header().encode();
        [SIGNATURE_CONTEXT, &self.hash.0, &self.size.to_be_bytes(), &header].concat()
    }
}

impl From<Announcement> for FileInfo {
    fn from(announcement: Announcement) -> Self {
        announcement.to_file_info()
    }
}

impl TryFrom<FileInfo> for Announcement {
    type Error = CollectionError;

    fn try_from(file: FileInfo) -> Result<Self, CollectionError> {
        Self::from_file(&file).ok_or(CollectionError::CollectionForged)
    }
}

impl CollectionClaim {
    /// Takes the claim out of `file`, if that describes a collection. An invalid signature counts
    /// as none.
    pub fn extract(file: &mut FileInfo) -> Option<Self> {
        if !file.name.ends_with(COLLECTION_SUFFIX) {
            return None;
        }
        let bytes = BASE64_NOPAD.decode(file.tags.album.as_bytes()).ok()?;
        let totals = EditionTotals::decode(&mut Reader::new(&bytes)).ok()?;
        let announcement = Announcement::from_file(file);
        // Nothing else is signed, so nothing else may be shown beside the publisher's name.
        (file.tags, file.directory) = Default::default();
        Some(Self {
            file_count: totals.file_count,
            total_size: totals.total_size,
            publisher_key: announcement.as_ref().map(|announcement| announcement.key),
            stable_link: announcement.as_ref().map(Announcement::to_stable_link),
            serial: announcement.map_or(0, |announcement| announcement.serial),
            edition_status: EditionStatus::Current,
        })
    }
}

/// Returns a description without a signature of `collection`, whose encoding is `content`.
pub fn describe_unsigned(collection: &Collection, content: &[u8]) -> FileInfo {
    let totals = EditionTotals::from_members(&collection.members);
    FileInfo {
        hash: ContentHash::from_content(content),
        name: to_file_stem(&collection.title) + COLLECTION_SUFFIX,
        directory: String::new(),
        size: content.len() as u64,
        tags: Tags { album: BASE64_NOPAD.encode(&totals.encode()), ..Tags::default() },
    }
}

fn get_suffix(kind: EditionKind) -> &'static str {
    match kind {
        EditionKind::Files => COLLECTION_SUFFIX,
        EditionKind::Catalog => ".vesna-catalog",
        EditionKind::Redirect { .. } => ".vesna-redirect",
        EditionKind::Revocation => ".vesna-revocation",
    }
}

/// Whether an edition is the one that its link names, as far as this node knows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EditionStatus {
    /// No newer one is known.
    #[default]
    Current,
    /// There is a newer edition, or the key is redirected.
    Superseded,
    /// The key is revoked, so anyone may have signed the edition.
    Revoked,
}
