//! The file that makes a directory an export.
//!
//! | Field | Bytes |
//! | --- | --- |
//! | [`MAGIC`], then the version, 1 | 12 + 1 |
//! | the BLAKE3 hash of the rest | 32 |
//! | the length of the [`Header`], and that in JSON | 4 + length |
//! | the signed collection | the rest |
//!
//! It has no time, nonce or key of the writer's, so the same files give the same bytes on any node.

use std::collections::BTreeSet;
use std::io::Read;
use std::path::Path;

use serde::{Deserialize, Serialize};
use vesna_proto::wire::Reader;

use crate::error::{ExportError, IoResultExt};
use crate::regular_file::open_regular_file;
use crate::{
    Announcement, Collection, CollectionError, CollectionMember, Error, MAX_COLLECTION_SIZE,
    PublisherKey, Resolution, StableLink,
};

pub(super) const MANIFEST_NAME: &str = "edition.vesna-export";

const MAGIC: &[u8; 12] = b"vesna-export";
const VERSION: u8 = 1;

/// In bytes. The indexes of all files of the largest collection take 49 kB.
const MAX_HEADER_LEN: usize = 64 << 10;

/// A signed edition, and which of its files an export has.
pub struct Manifest {
    /// The stable link, the redirects from its key to the edition's, and the edition's announcement.
    pub resolution: Resolution,
    /// The bytes of the collection's own file.
    pub content: Vec<u8>,
    /// What they say.
    pub collection: Collection,
    /// The key that has signed them.
    pub key: PublisherKey,
    /// The indexes of the files that the export lacks.
    pub(crate) omitted_indexes: BTreeSet<usize>,
}

#[derive(Serialize, Deserialize)]
struct Header {
    link: StableLink,
    announcements: Vec<Announcement>,
    omitted_indexes: BTreeSet<usize>,
}

impl Manifest {
    /// Returns the files that the export has.
    pub fn iter_members(&self) -> impl Iterator<Item = &CollectionMember> {
        let members = self.collection.members.iter().enumerate();
        members.filter(|(index, _)| !self.omitted_indexes.contains(index)).map(|(_, member)| member)
    }

    /// Reads and verifies the manifest in the canonical `directory`.
    pub(super) fn read(directory: &Path) -> Result<Self, Error> {
        let (path, mut bytes) = (directory.join(MANIFEST_NAME), Vec::new());
        let max_len = MAX_COLLECTION_SIZE + 2 * MAX_HEADER_LEN as u64;
        (open_regular_file(&path).and_then(|file| file.take(max_len).read_to_end(&mut bytes)))
            .add_context("read", &path)?;
        Self::decode(&bytes).map_err(|error| match error {
            CollectionError::CollectionTooNew { version } => {
                Error::UnsupportedVersion { path, version }
            }
            _ => ExportError::ExportDamaged { path }.into(),
        })
    }

    fn decode(bytes: &[u8]) -> Result<Self, CollectionError> {
        use CollectionError::{CollectionForged, CollectionMalformed, CollectionTooNew};
        let mut reader = Reader::new(bytes);
        let (magic, version) = (reader.read_array()?, reader.read_u8()?);
        let (checksum, body) = (reader.read_array::<32>()?, reader.into_rest());
        if magic != *MAGIC || blake3::hash(body) != checksum {
            return Err(CollectionMalformed);
        }
        if version != VERSION {
            return Err(CollectionTooNew { version });
        }
        let mut reader = Reader::new(body);
        let header_len = (reader.read_u32()? as usize).min(MAX_HEADER_LEN);
        let Header { link, announcements, omitted_indexes } =
            serde_json::from_slice(reader.read_slice(header_len)?).or(Err(CollectionMalformed))?;
        let content = reader.into_rest().to_vec();
        let collection = Collection::parse(&content)?;
        let signed_link = collection.to_stable_link().ok_or(CollectionForged)?;
        let mut resolution = Resolution::new(link);
        resolution.merge(&announcements);
        let is_confirmed = |edition: &Announcement| {
            edition.clone().confirm_collection(&collection, &content).is_some()
        };
        let key = resolution.get_last_key();
        let is_authentic = signed_link == StableLink::new(key, &resolution.link.title)
            && resolution.edition.iter().all(is_confirmed);
        let manifest = Self { resolution, content, collection, key, omitted_indexes };
        let has_file = manifest.iter_members().next().is_some();
        (is_authentic && has_file).then_some(manifest).ok_or(CollectionForged)
    }

    pub(super) fn encode(&self) -> Vec<u8> {
        let header = Header {
            link: self.resolution.link.clone(),
            announcements: self.resolution.iter_announcements().cloned().collect(),
            omitted_indexes: self.omitted_indexes.clone(),
        };
        let header = serde_json::to_vec(&header).expect("a header has only strings and numbers");
        let body = [&(header.len() as u32).to_be_bytes()[..], &header, &self.content].concat();
        [&MAGIC[..], &[VERSION], blake3::hash(&body).as_bytes(), &body].concat()
    }
}

#[cfg(test)]
mod tests {
    use vesna_proto::ContentHash;

    use super::*;
    use crate::{Edition, SigningKey};

    fn sign_edition(key: &SigningKey, serial: u64) -> Edition {
        let (path, hash) = ("1.mp3".into(), ContentHash::from_content(b"1"));
        let member = CollectionMember { path, size: 1, hash, tags: Default::default() };
        Edition::sign_files(key, serial, "News", &[member], None).unwrap()
    }

    /// The checksum is valid whatever the arguments, as a forger's is.
    fn encode_manifest(link_key: &SigningKey, content: &[u8], editions: &[&Edition]) -> Vec<u8> {
        let genuine = sign_edition(link_key, 1);
        let manifest = Manifest {
            resolution: Resolution {
                link: StableLink::new(link_key.public_key(), "News"),
                statements: editions.iter().map(|edition| edition.announcement.clone()).collect(),
                edition: None,
            },
            content: content.to_vec(),
            collection: Collection::parse(&genuine.content).unwrap(),
            key: link_key.public_key(),
            omitted_indexes: BTreeSet::new(),
        };
        manifest.encode()
    }

    #[test]
    fn every_changed_or_cut_byte_is_refused() {
        let key = SigningKey::from_seed(&[1; 32]);
        let edition = sign_edition(&key, 1);
        let bytes = encode_manifest(&key, &edition.content, &[&edition]);
        assert_eq!(
            Manifest::decode(&bytes).unwrap().resolution.edition,
            Some(edition.announcement)
        );
        for index in 0..bytes.len() {
            let mut changed = bytes.clone();
            changed[index] ^= 1;
            assert!(Manifest::decode(&changed).is_err(), "byte {index}");
            assert!(Manifest::decode(&bytes[..index]).is_err(), "length {index}");
        }
    }

    #[test]
    fn edition_needs_the_key_of_its_link_or_a_redirect_from_that() {
        let [key, other_key] = [1, 2].map(|seed| SigningKey::from_seed(&[seed; 32]));
        let (edition, other_edition) = (sign_edition(&key, 1), sign_edition(&other_key, 1));
        let mut altered = edition.content.to_vec();
        altered[90] ^= 1;
        let members = Collection::parse(&edition.content).unwrap().members;
        let unsigned = Collection::encode("News", &members).unwrap();
        let redirect = Edition::sign_redirect(&key, 1, other_key.public_key());
        let false_redirect = Edition::sign_redirect(&other_key, 1, other_key.public_key());
        for (content, editions, expected) in [
            (&other_edition.content[..], &[&redirect, &other_edition][..], true),
            (&other_edition.content, &[&false_redirect, &other_edition], false),
            (&edition.content, &[&sign_edition(&key, 2)], false),
            (&altered, &[], false),
            (&unsigned, &[], false),
        ] {
            assert_eq!(
                Manifest::decode(&encode_manifest(&key, content, editions)).is_ok(),
                expected
            );
        }
    }
}
