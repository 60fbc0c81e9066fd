//! What a mirror's policy reads, and what it asks of its caller.

use rand::rngs::StdRng;

use crate::mirror::{Load, MirrorStorage};
use crate::{ContentHash, FileInfo, ListEntry, Resume, Time};

/// What the signatures behind the followed link say. The default is that there is no catalog.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Publication {
    /// The announcement of the newest edition. Without one, nothing is copied or removed.
    pub edition: Option<FileInfo>,
    /// The announcements of the redirects that lead to it, and of a revocation.
    pub statements: Vec<FileInfo>,
    /// Whether a key is revoked, so that its removals are undone.
    pub is_revoked: bool,
}

/// What the policy knows about its node, borrowed for one call.
pub struct Environment<'a> {
    /// The current time.
    pub now: Time,
    /// The mirror's copies.
    pub storage: &'a mut dyn MirrorStorage,
    /// Whether the node can reach the network.
    pub is_online: bool,
    /// What copying competes with.
    pub load: Load,
    /// Returns whether the node has a route that has delivered other files like this one.
    pub has_route: &'a dyn Fn(&ListEntry) -> bool,
    /// Returns whether a started copy waits for its turn on such a route.
    pub is_queued: &'a dyn Fn(ContentHash) -> bool,
    /// The node's generator.
    pub rng: &'a mut StdRng,
    /// Receives what the caller is to do, in order.
    pub actions: &'a mut Vec<Action>,
}

/// What the policy asks its caller to do.
#[derive(Debug)]
pub enum Action {
    /// Download the missing chunks into the storage, and then call [`super::Policy::handle_verified`].
    /// With an entry, the download shares its routes with the other files of that shard.
    StartCopy(ContentHash, Resume, Option<ListEntry>),
    /// Give that download the weight of a user's, and precedence at its source.
    ExpediteCopy(ContentHash),
    /// End that download, if it is running.
    StopCopy(ContentHash),
    /// Flood a locator, and pass each of its hits to [`super::Policy::handle_hit`].
    Probe(ContentHash),
}
