//! Where the depositor's library has a file, sealed so that the custodian cannot read it.
//!
//! A sealed location is the largest part of an entry. Its seal is deterministic, and its plaintext
//! differs from those of the same directory only in the file's name. So a depositor keeps one
//! template for each directory in memory, and seals a location again when it needs the bytes.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, Weak};

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use zeroize::Zeroizing;

use crate::description::Description;
use crate::encoding::{bytes, encode_value, truncate_digest};

/// A sealed location is padded to a multiple of this many bytes.
const BLOCK_LEN: usize = 128;

/// The keys of the locations of one deposit.
pub(crate) struct LocationKey {
    nonce_key: Zeroizing<[u8; 32]>,
    key: LessSafeKey,
}

impl LocationKey {
    pub(crate) fn new(nonce_key: Zeroizing<[u8; 32]>, key: &[u8; 32]) -> Self {
        let key = UnboundKey::new(&CHACHA20_POLY1305, key).expect("the key has 32 bytes");
        Self { nonce_key, key: LessSafeKey::new(key) }
    }

    /// Encrypts `location` under a nonce that is its keyed hash, so equal ones have equal results.
    pub(crate) fn seal(&self, location: &[u8]) -> Vec<u8> {
        if location.is_empty() {
            return Vec::new();
        }
        let nonce: [u8; NONCE_LEN] =
            truncate_digest(blake3::keyed_hash(&self.nonce_key, location).into());
        let mut content = encode_value(&location);
        content.resize(content.len().next_multiple_of(BLOCK_LEN), 0);
        self.key
            .seal_in_place_append_tag(
                Nonce::assume_unique_for_key(nonce),
                Aad::empty(),
                &mut content,
            )
            .expect("a location is within the cipher's limit");
        [&nonce[..], &content].concat()
    }

    /// Returns the location, or an empty one unless `sealed` is from [`Self::seal`].
    pub(crate) fn open(&self, sealed: &[u8]) -> Vec<u8> {
        let Some((nonce, content)) = sealed.split_first_chunk() else { return Vec::new() };
        let mut content = content.to_vec();
        let nonce = Nonce::assume_unique_for_key(*nonce);
        match self.key.open_in_place(nonce, Aad::empty(), &mut content) {
            Ok(padded) => postcard::from_bytes(padded).unwrap_or_default(),
            Err(_) => Vec::new(),
        }
    }
}

/// The result of [`LocationKey::seal`]. Its representation changes neither its encoding nor equality.
#[derive(Clone)]
pub(crate) enum SealedLocation {
    Bytes(Box<[u8]>),
    /// The first `name_len` bytes of `texts` complete `template`.
    Derived {
        template: Arc<Template>,
        texts: Arc<str>,
        name_len: u16,
    },
}

/// The plaintext of a location before and after the file's name.
pub(crate) struct Template {
    key: Arc<LocationKey>,
    prefix: Box<[u8]>,
    suffix: Box<[u8]>,
}

impl SealedLocation {
    pub(crate) fn to_bytes(&self) -> Cow<'_, [u8]> {
        match self {
            Self::Bytes(bytes) => Cow::Borrowed(bytes),
            Self::Derived { template, texts, name_len } => {
                let Template { key, prefix, suffix } = &**template;
                let name = &texts.as_bytes()[..usize::from(*name_len)];
                key.seal(&[prefix, name, suffix].concat()).into()
            }
        }
    }

    /// Returns the keyed hash of the location, unless that is empty.
    pub(crate) fn get_nonce(&self) -> Option<[u8; NONCE_LEN]> {
        self.to_bytes().first_chunk().copied()
    }
}

impl From<Vec<u8>> for SealedLocation {
    fn from(bytes: Vec<u8>) -> Self {
        Self::Bytes(bytes.into())
    }
}

impl PartialEq for SealedLocation {
    fn eq(&self, other: &Self) -> bool {
        self.to_bytes() == other.to_bytes()
    }
}

impl Eq for SealedLocation {}

impl fmt::Debug for SealedLocation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_bytes().fmt(formatter)
    }
}

impl Serialize for SealedLocation {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        bytes::serialize(&self.to_bytes(), serializer)
    }
}

impl<'de> Deserialize<'de> for SealedLocation {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        bytes::deserialize(deserializer)
    }
}

/// The templates of one deposit, by the hash of their plaintext.
#[derive(Clone, Default)]
pub(crate) struct Templates {
    by_digest: BTreeMap<[u8; 16], Weak<Template>>,
    /// The number of templates that were in use when the others were last removed.
    live_count: usize,
}

impl Templates {
    /// Derives `sealed` from a template and the name of `file`, if that yields the same bytes.
    pub(crate) fn compact_location(
        &mut self,
        key: &Arc<LocationKey>,
        sealed: &mut SealedLocation,
        file: &Description,
    ) {
        let SealedLocation::Bytes(bytes) = sealed else { return };
        let (location, name) = (key.open(bytes), file.name().as_bytes());
        let Ok(name_len @ 1..) = u16::try_from(name.len()) else { return };
        let Some(index) = location.windows(name.len()).rposition(|part| part == name) else {
            return;
        };
        let template =
            self.intern_template(key, &location[..index], &location[index + name.len()..]);
        let derived = SealedLocation::Derived { template, texts: file.share_texts(), name_len };
        if derived == *sealed {
            *sealed = derived;
        }
    }

    fn intern_template(
        &mut self,
        key: &Arc<LocationKey>,
        prefix: &[u8],
        suffix: &[u8],
    ) -> Arc<Template> {
        if self.by_digest.len() > 2 * self.live_count {
            self.by_digest.retain(|_, template| template.strong_count() > 0);
            self.live_count = self.by_digest.len();
        }
        let digest = truncate_digest(blake3::hash(&encode_value(&(prefix, suffix))).into());
        let entry = self.by_digest.entry(digest).or_default();
        entry.upgrade().unwrap_or_else(|| {
            let template =
                Template { key: key.clone(), prefix: prefix.into(), suffix: suffix.into() };
            let template = Arc::new(template);
            *entry = Arc::downgrade(&template);
            template
        })
    }
}

#[cfg(test)]
mod tests {
    use vesna_proto::{ContentHash, FileInfo, Tags};

    use super::*;

    #[test]
    fn location_keeps_its_bytes_whether_or_not_a_template_fits() {
        let [key, other_key] =
            [1, 2].map(|seed| Arc::new(LocationKey::new([seed; 32].into(), &[seed; 32])));
        let mut templates = Templates::default();
        let mut derived_locations = Vec::new();
        for (sealing_key, location, name, is_derived) in [
            (&key, "/радио/1.mp3 depth 1", "1.mp3", true),
            (&key, "/радио/эфир.mp3 depth 1", "эфир.mp3", true),
            (&key, "/радио/\\\"1.mp3 depth 1", "\"2.mp3", false),
            (&key, "/радио/1.mp3 depth 1", "", false),
            (&key, "", "1.mp3", false),
            (&other_key, "/радио/1.mp3 depth 1", "1.mp3", false),
        ] {
            let (name, directory) = (name.to_owned(), "радио".to_owned());
            let file = FileInfo {
                hash: ContentHash([0; 32]),
                name,
                directory,
                size: 1,
                tags: Tags::default(),
            };
            let bytes = sealing_key.seal(location.as_bytes());
            let mut sealed = SealedLocation::from(bytes.clone());
            templates.compact_location(&key, &mut sealed, &(&file).into());
            assert_eq!(matches!(sealed, SealedLocation::Derived { .. }), is_derived, "{location}");
            assert_eq!(encode_value(&sealed), encode_value(&bytes));
            derived_locations.push(sealed);
        }
        assert_eq!(templates.by_digest.len(), 1);
    }
}
