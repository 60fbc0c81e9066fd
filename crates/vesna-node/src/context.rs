//! What the loop lends to a component for the duration of one call.

use std::time::{Instant, SystemTime};

use rand::SeedableRng;
use rand::rngs::{StdRng, SysRng};
use vesna_link::Links;
use vesna_proto::{Protocol, Time};
use vesna_store::Store;

use crate::channel::Subscribers;
use crate::documents::{Document, Documents};
use crate::error::system::SystemError;
use crate::resolver::Resolver;
use crate::{Error, Event};

/// The clock, the layers below the node, and the node's outputs. It holds no component.
pub(crate) struct Context {
    /// The time of the current iteration, on the monotonic clock and on the protocol's.
    pub(crate) now: Instant,
    pub(crate) time: Time,
    pub(crate) rng: StdRng,
    pub(crate) protocol: Protocol<Store>,
    pub(crate) resolver: Resolver,
    pub(crate) links: Links,
    pub(crate) documents: Documents,
    pub(crate) events: Subscribers<Event>,
}

impl Context {
    /// Schedules a write of `document` that no command waits for.
    pub(crate) fn save_later(&mut self, document: Document) {
        self.documents.save_later(self.now, document);
    }
}

/// Returns a generator seeded by the operating system.
pub(crate) fn create_rng() -> Result<StdRng, Error> {
    StdRng::try_from_rng(&mut SysRng)
        .map_err(|error| SystemError::from_failure("read random bytes", error).into())
}

/// Returns the seconds since the Unix epoch.
pub fn get_unix_time() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
