//! The description under which a collection is found.
//!
//! A searcher must tell the original from a forgery before it fetches either. So the description
//! has a signature of its own, which binds the name and the totals to the collection's hash. It
//! travels in the album tag, and relays and mirrors pass it on like any other file's.

use data_encoding::BASE64_NOPAD;
use serde::{Deserialize, Serialize};
use vesna_proto::wire::Reader;
use vesna_proto::{ContentHash, FileInfo, Tags};

use super::{COLLECTION_SUFFIX, Collection, PublisherKey, SigningKey};

/// Keeps this signature and that of a collection's content apart.
const SIGNATURE_CONTEXT: &[u8] = b"vesna 1 collection announcement";

/// What a search result says about the collection that it names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CollectionClaim {
    /// The number of files.
    pub file_count: u32,
    /// Their size, in bytes.
    pub total_size: u64,
    /// The key that has signed the name, the hash and these totals, if one has.
    pub publisher_key: Option<PublisherKey>,
}

impl CollectionClaim {
    /// Takes the claim out of `file`, if that describes a collection. An invalid signature counts
    /// as none.
    pub fn extract(file: &mut FileInfo) -> Option<Self> {
        if !file.name.ends_with(COLLECTION_SUFFIX) {
            return None;
        }
        let bytes = BASE64_NOPAD.decode(file.tags.album.as_bytes()).ok()?;
        let mut reader = Reader::new(&bytes);
        let (file_count, total_size) = (reader.read_u32().ok()?, reader.read_u64().ok()?);
        let message = build_message(&file.hash, &file.name, &encode_totals(file_count, total_size));
        let signed = reader.read_array().ok().map(PublisherKey).zip(reader.read_array().ok());
        let signed = signed.filter(|(key, signature)| key.verify(&message, signature));
        // Nothing else is signed, so nothing else may be shown beside the publisher's name.
        (file.tags, file.directory) = Default::default();
        Some(Self { file_count, total_size, publisher_key: signed.map(|(key, _)| key) })
    }
}

/// Returns the description of `collection`, whose encoding is `content`.
pub(crate) fn build_announcement(
    collection: &Collection,
    content: &[u8],
    signing_key: Option<&SigningKey>,
) -> FileInfo {
    let hash = ContentHash(blake3::hash(content).into());
    let name = collection.title.replace('/', "-") + COLLECTION_SUFFIX;
    let mut claim = encode_totals(collection.members.len() as u32, collection.total_size());
    if let Some(key) = signing_key {
        let signature = key.sign(&build_message(&hash, &name, &claim));
        claim.extend(key.public_key().0.into_iter().chain(signature));
    }
    let tags = Tags { album: BASE64_NOPAD.encode(&claim), ..Tags::default() };
    FileInfo { hash, name, directory: String::new(), size: content.len() as u64, tags }
}

fn encode_totals(file_count: u32, total_size: u64) -> Vec<u8> {
    [&file_count.to_be_bytes()[..], &total_size.to_be_bytes()].concat()
}

fn build_message(hash: &ContentHash, name: &str, totals: &[u8]) -> Vec<u8> {
    [SIGNATURE_CONTEXT, &hash.0, totals, name.as_bytes()].concat()
}
