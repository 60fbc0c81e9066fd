//! What two friends know about each other: keys, invites, addresses and beacons.

pub(crate) mod address;
pub(crate) mod beacon;
pub(crate) mod identity;
pub(crate) mod invite;
pub(crate) mod own_addresses;
pub(crate) mod proxy;
pub(crate) mod record;
pub(crate) mod serials;
