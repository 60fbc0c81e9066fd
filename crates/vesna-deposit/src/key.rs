//! The secrets of a deposit, and the name under which a custodian stores it.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vesna_proto::{ContentHash, LinkId};
use zeroize::Zeroizing;

use crate::encoding::{encode_value, truncate_digest};
use crate::location::{LocationKey, SealedLocation};
use crate::manifest::{Head, Row, RowKey, Tag};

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
    pub(crate) location: Arc<LocationKey>,
}

impl ManifestKeys {
    pub(crate) fn derive(secret: &ManifestSecret, id: DepositId) -> Self {
        let material = Zeroizing::new([&secret.0[..], &id.0].concat());
        let derive_key = |context| Zeroizing::new(blake3::derive_key(context, &material));
        let location = LocationKey::new(
            derive_key("vesna 4 location nonce"),
            &derive_key("vesna 4 location key"),
        );
        Self {
            // It is the same for all deposits, so that tombstones move to a new custodian.
            row_key: Zeroizing::new(blake3::derive_key("vesna 4 row key", &secret.0)),
            row_tag: derive_key("vesna 4 row tag"),
            head_tag: derive_key("vesna 4 head tag"),
            directory_tag: derive_key("vesna 4 directory tag"),
            location: Arc::new(location),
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

    pub(crate) fn seal_location(&self, location: &[u8]) -> SealedLocation {
        self.location.seal(location).into()
    }

    /// Returns the location, or an empty one unless `sealed` is from [`Self::seal_location`].
    pub(crate) fn open_location(&self, sealed: &SealedLocation) -> Vec<u8> {
        self.location.open(&sealed.to_bytes())
    }
}

fn compute_keyed_hash<const LEN: usize>(key: &[u8; 32], bytes: &[u8]) -> [u8; LEN] {
    truncate_digest(blake3::keyed_hash(key, bytes).into())
}
