//! Groups: the files that one ticket opens.
//!
//! A ticket shows its holder which files one node serves together. So a group has only files that a
//! visible directory or a list links already, and only those of one store.

use crate::{ContentHash, FileInfo, FileKind};

/// Identifies a group within its node, across restarts too. It leaves the node only in a ticket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct GroupId([u8; Self::LEN]);

impl GroupId {
    pub(crate) const LEN: usize = 12;

    /// Returns the ID of the files directly in one visible `directory` of `store`.
    pub fn for_directory(store: &[u8], directory: &[u8]) -> Self {
        Self::derive("vesna 3 directory group", store, directory)
    }

    /// Returns the ID of an edition or a shard, together with its members in `store`.
    pub fn for_list(store: &[u8], list: &ContentHash) -> Self {
        Self::derive("vesna 3 list group", store, &list.0)
    }

    /// Returns the ID of a file that is in no group.
    pub(crate) fn for_file(hash: &ContentHash) -> Self {
        Self::derive("vesna 3 file group", &[], &hash.0)
    }

    pub(crate) fn from_bytes(bytes: [u8; Self::LEN]) -> Self {
        Self(bytes)
    }

    pub(crate) fn as_bytes(&self) -> &[u8; Self::LEN] {
        &self.0
    }

    fn derive(purpose: &str, store: &[u8], name: &[u8]) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key(purpose);
        hasher.update(&(store.len() as u64).to_be_bytes()).update(store).update(name);
        let mut bytes = [0; Self::LEN];
        hasher.finalize_xof().fill(&mut bytes);
        Self(bytes)
    }
}

/// What a hit's ticket opens besides the hit's file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GroupKind {
    /// The members of that file, which is an edition of a collection or of a catalog, or a shard.
    /// A catalog's are its shards and index nodes, and only in a store that offers all of them.
    List,
    /// The other files of its directory.
    Directory,
}

impl GroupKind {
    /// Returns the kind of group that a file with this description can have.
    pub fn from_file(file: &FileInfo) -> Option<Self> {
        match FileKind::from_name(&file.name) {
            _ if !file.directory.is_empty() => Some(Self::Directory),
            FileKind::Collection | FileKind::Catalog | FileKind::Shard => Some(Self::List),
            FileKind::Recording | FileKind::Statement => None,
        }
    }
}

/// What the holder of a ticket asks to open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GroupClaim {
    /// The group that the ticket fixes.
    pub group: GroupId,
    /// The file of the ticket's hit, as its holder claims. A storage finds a list by it.
    pub anchor: ContentHash,
    /// The file that is asked for.
    pub hash: ContentHash,
}
