//! Writes data directories for a test network, with no running node and no flush.
//!
//! Keys are derived from a network seed and node indexes, so each machine provisions its own nodes
//! without talking to the others. Anyone who knows the seed knows every key.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use rand::SeedableRng;
use rand::rngs::StdRng;
use vesna_link::Identity;
use vesna_store::DataDirectory;

use crate::Error;
use crate::documents::FRIENDS_FORMAT;
use crate::error::friends::FriendError;
use crate::error::system::SystemError;
use crate::friends::format::{self, FriendRecord, StoredFriends, Trust};

/// Gives the provisioned node at `path` the publishing key of `seed`.
pub fn provision_publishing_key(path: &Path, seed: [u8; 32]) -> Result<(), Error> {
    Ok(vesna_store::provision_signing_key(&DataDirectory::open(path, None)?, seed)?)
}

/// Returns the public half of the publishing key of `seed`.
pub fn derive_publisher_key(seed: [u8; 32]) -> crate::PublisherKey {
    vesna_store::SigningKey::from_seed(&seed).public_key()
}

/// The contents of one node's data directory.
#[derive(Clone, Debug, Default)]
pub struct NodeSpec {
    /// The secret that all nodes of the network have in common.
    pub network_seed: [u8; 32],
    /// This node's index in the network.
    pub index: u32,
    /// The index and the address of each friend, whose name will be its index in decimal.
    pub friends: Vec<(u32, SocketAddr)>,
    /// The indexes of the entries, all among `friends`. If empty, the first two friends.
    pub entries: Vec<u32>,
    /// The directories to share. The node indexes them when it starts: see `Status::is_indexing`.
    pub shares: Vec<PathBuf>,
}

impl NodeSpec {
    fn build_trust(&self) -> Result<Trust, FriendError> {
        let friend_indexes = || self.friends.iter().map(|&(index, _)| index);
        let get_fingerprint = |index| self.derive_identity(index).get_fingerprint();
        if self.entries.is_empty() {
            let mut trust = Trust::default();
            friend_indexes()
                .take(format::DEFAULT_ENTRY_COUNT)
                .for_each(|index| trust.add_friend(get_fingerprint(index)));
            return Ok(trust);
        }
        match self.entries.iter().find(|&&entry| friend_indexes().all(|index| index != entry)) {
            Some(entry) => Err(FriendError::UnknownFriend { name: entry.to_string() }),
            None => {
                Ok(Trust::with_entries(self.entries.iter().copied().map(get_fingerprint).collect()))
            }
        }
    }

    fn derive_identity(&self, index: u32) -> Identity {
        Identity::generate(&mut self.derive_rng(&[index]))
    }

    fn derive_rng(&self, indexes: &[u32]) -> StdRng {
        let bytes: Vec<u8> = indexes.iter().flat_map(|index| index.to_le_bytes()).collect();
        StdRng::from_seed(blake3::keyed_hash(&self.network_seed, &bytes).into())
    }
}

/// Creates `data_directory` from `spec`.
pub fn provision_node(data_directory: &Path, spec: &NodeSpec) -> Result<(), Error> {
    let identity = spec.derive_identity(spec.index);
    let fingerprint = identity.get_fingerprint();
    let create_record = |&(index, address): &(u32, SocketAddr)| {
        let own = (fingerprint, Vec::new());
        let other = (spec.derive_identity(index).get_fingerprint(), vec![address.into()]);
        let mut rng = spec.derive_rng(&[spec.index.min(index), spec.index.max(index)]);
        let is_inviter = spec.index < index;
        let link = if is_inviter {
            vesna_link::Friend::create_pair(own, other, &mut rng).0
        } else {
            vesna_link::Friend::create_pair(other, own, &mut rng).1
        };
        FriendRecord::new(index.to_string(), is_inviter, link)
    };
    let records = spec.friends.iter().map(create_record).collect();
    let friends = StoredFriends { records, trust: spec.build_trust()?, ..StoredFriends::default() };
    let canonicalize = |path: &PathBuf| {
        (path.canonicalize())
            .map_err(|error| SystemError::from_failure(format!("share {path:?}"), error))
    };
    let shares = spec.shares.iter().map(canonicalize).collect::<Result<Vec<_>, _>>()?;

    let directory = DataDirectory::create(data_directory, None)?;
    directory.save_unsynced(FRIENDS_FORMAT, &friends)?;
    vesna_store::provision_shares(&directory, shares)?;
    Ok(directory.save_unsynced(vesna_store::IDENTITY_FORMAT, &identity)?)
}

/// Deletes all of a stopped node's state but its identity, its friends and its list of shares.
///
/// Files that the node did not create, such as a configuration file, are left alone.
pub fn discard_volatile_state(data_directory: &Path) -> Result<(), Error> {
    Ok(vesna_store::discard_volatile_state(data_directory)?)
}
