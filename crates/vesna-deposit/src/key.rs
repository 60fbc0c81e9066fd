//! The secrets of a deposit, and the name under which a custodian stores it.

use std::fmt;

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};
use vesna_proto::{ContentHash, LinkId};
use zeroize::Zeroizing;

use crate::encoding::{encode_value, truncate_digest};
use crate::manifest::{Head, Row, RowKey, Tag};

/// A sealed location is padded to a multiple of this many bytes.
const LOCATION_BLOCK_LEN: usize = 128;

/// Whoever presents it can add to a deposit, list it and withdraw from it.
///
/// A depositor derives one for each custodian, so that no custodian can present it to another.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct DepositKey(#[serde(with = "hex")] pub [u8; 32]);

impl DepositKey {
    /// Returns the name of the deposit.
    pub fn to_id(self) -> DepositId {
        DepositId(truncate_digest(blake3::derive_key("vesna 3 deposit id", &self.0)))
    }
}

impl fmt::Debug for DepositKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("DepositKey(..)")
    }
}

/// A one-way hash of a [`DepositKey`]. It names no friend, and gives no access.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DepositId(#[serde(with = "hex")] pub [u8; 16]);

impl fmt::Display for DepositId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

/// A friend, and the key of the deposit that it stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CustodianLink {
    #[serde(with = "hex")]
    link: [u8; LinkId::LEN],
    pub(crate) key: DepositKey,
}

impl CustodianLink {
    /// Pairs the friend at `link` with `key`.
    pub fn new(link: LinkId, key: DepositKey) -> Self {
        Self { link: link.to_bytes(), key }
    }

    /// Returns the friend's link.
    pub fn link(self) -> LinkId {
        LinkId::from_bytes(self.link)
    }
}

/// The secret under which a depositor writes its manifests. No custodian gets it.
pub struct ManifestSecret(pub [u8; 32]);

/// The keys that a [`ManifestSecret`] yields for one deposit.
#[derive(Clone)]
pub(crate) struct ManifestKeys {
    row_key: Zeroizing<[u8; 32]>,
    row_tag: Zeroizing<[u8; 32]>,
    head_tag: Zeroizing<[u8; 32]>,
    directory_tag: Zeroizing<[u8; 32]>,
    location_nonce: Zeroizing<[u8; 32]>,
    location: LessSafeKey,
}

impl ManifestKeys {
    pub(crate) fn derive(secret: &ManifestSecret, id: DepositId) -> Self {
        let material = Zeroizing::new([&secret.0[..], &id.0].concat());
        let derive_key = |context| Zeroizing::new(blake3::derive_key(context, &material));
        let location = UnboundKey::new(&CHACHA20_POLY1305, &*derive_key("vesna 4 location key"));
        Self {
            // It is the same for all deposits, so that tombstones move to a new custodian.
            row_key: Zeroizing::new(blake3::derive_key("vesna 4 row key", &secret.0)),
            row_tag: derive_key("vesna 4 row tag"),
            head_tag: derive_key("vesna 4 head tag"),
            directory_tag: derive_key("vesna 4 directory tag"),
            location_nonce: derive_key("vesna 4 location nonce"),
            location: LessSafeKey::new(location.expect("the key has 32 bytes")),
        }
    }

    pub(crate) fn compute_row_key(&self, hash: &ContentHash) -> RowKey {
        RowKey(compute_keyed_hash(&self.row_key, &hash.0))
    }

    pub(crate) fn compute_directory_tag(&self, directory: &[u8]) -> u64 {
        u64::from_be_bytes(compute_keyed_hash(&self.directory_tag, directory))
    }

    pub(crate) fn compute_row_tag(&self, row: &Row) -> Tag {
        Tag(compute_keyed_hash(&self.row_tag, &encode_value(row)))
    }

    pub(crate) fn compute_head_tag(&self, head: &Head) -> Tag {
        Tag(compute_keyed_hash(&self.head_tag, &encode_value(head)))
    }

    /// Encrypts `location` under a nonce that is its keyed hash, so equal ones have equal results.
    pub(crate) fn seal_location(&self, location: &[u8]) -> Vec<u8> {
        if location.is_empty() {
            return Vec::new();
        }
        let nonce: [u8; NONCE_LEN] = compute_keyed_hash(&self.location_nonce, location);
        let mut content = encode_value(&location);
        content.resize(content.len().next_multiple_of(LOCATION_BLOCK_LEN), 0);
        self.location
            .seal_in_place_append_tag(
                Nonce::assume_unique_for_key(nonce),
                Aad::empty(),
                &mut content,
            )
            .expect("a location is within the cipher's limit");
        [&nonce[..], &content].concat()
    }

    /// Returns the location, or an empty one unless `sealed` is from [`Self::seal_location`].
    pub(crate) fn open_location(&self, sealed: &[u8]) -> Vec<u8> {
        let Some((nonce, content)) = sealed.split_first_chunk() else { return Vec::new() };
        let mut content = content.to_vec();
        let nonce = Nonce::assume_unique_for_key(*nonce);
        match self.location.open_in_place(nonce, Aad::empty(), &mut content) {
            Ok(padded) => postcard::from_bytes(padded).unwrap_or_default(),
            Err(_) => Vec::new(),
        }
    }
}

fn compute_keyed_hash<const LEN: usize>(key: &[u8; 32], bytes: &[u8]) -> [u8; LEN] {
    truncate_digest(blake3::keyed_hash(key, bytes).into())
}
