//! The entries that are no longer usable although their links are up.
//!
//! Dropping such a link at once would break its circuits without an error. It gets no query and no
//! hit, and no download continues on it.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::route::ROUTE_LIFETIME;
use crate::{LinkId, Time};

/// How long a source serves the routes that it has issued through a fallback entry: until no
/// sender uses them.
const SERVING_TIME: Duration = ROUTE_LIFETIME.saturating_add(Duration::from_secs(30));

/// The time that the last `Close` frames need to pass the virtual hops and the queue.
const CLOSING_TIME: Duration = Duration::from_secs(5);

/// What the link of a former entry still carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Retirement {
    /// The uploads on the routes that were issued through it.
    Serving,
    /// Nothing while it is down. It serves again if it returns in time.
    Suspended,
    /// The `Close` frames of its circuits.
    Closing,
}

#[derive(Default)]
pub(crate) struct RetiredEntries(BTreeMap<LinkId, (Retirement, Time)>);

impl RetiredEntries {
    /// Returns the state of `link`, unless it is down.
    pub(crate) fn get(&self, link: LinkId) -> Option<Retirement> {
        let &(retirement, _) = self.0.get(&link)?;
        (retirement != Retirement::Suspended).then_some(retirement)
    }

    pub(crate) fn set(&mut self, now: Time, link: LinkId, retirement: Option<Retirement>) {
        match retirement {
            Some(retirement @ (Retirement::Serving | Retirement::Suspended)) => {
                let ends_at = self.0.get(&link).map_or(now + SERVING_TIME, |&(_, ends_at)| ends_at);
                self.0.insert(link, (retirement, ends_at))
            }
            Some(Retirement::Closing) => {
                self.0.insert(link, (Retirement::Closing, now + CLOSING_TIME))
            }
            None => self.0.remove(&link),
        };
    }

    /// Lists each link with its state, and when that ends.
    pub(crate) fn list(&self) -> Vec<(LinkId, (Retirement, Time))> {
        self.0.iter().map(|(&link, &state)| (link, state)).collect()
    }

    pub(crate) fn poll_timeout(&self) -> Option<Time> {
        self.0.values().map(|&(_, ends_at)| ends_at).min()
    }
}
