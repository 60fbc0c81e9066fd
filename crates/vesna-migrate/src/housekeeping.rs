//! The month's traffic, the mirror's unwritten withdrawals, and the markers of covered mount points.

use serde_json::Value;
use vesna_proto::ContentHash;
use vesna_store::{Changeset, DataDirectory, Error, MIRROR_PENDING_HIDES, Table};

/// The mirror fetches again what `mirror-buffers` has.
pub(crate) const FILES: &[&str] = &[
    "usage",
    "mirror-retractions",
    "mirror-buffers",
    "mounts.checked",
    "catalogs.unmounted",
    "deposits.unmounted",
    "mirror.unmounted",
    "partial.unmounted",
    "trees.unmounted",
    "catalogs.target.unmounted",
    "deposits.target.unmounted",
    "mirror.target.unmounted",
    "partial.target.unmounted",
    "trees.target.unmounted",
];

/// The row has the JSON of the document.
const USAGE: Table<(), Value> = Table::new("usage");

pub(crate) fn import(directory: &DataDirectory, changes: &mut Changeset) -> Result<(), Error> {
    if let Some(usage) = directory.load("usage")? {
        changes.put(USAGE, &(), &usage);
    }
    let hashes: Option<Vec<ContentHash>> = directory.load_replaceable("mirror-retractions")?;
    for hash in hashes.unwrap_or_default() {
        changes.put(MIRROR_PENDING_HIDES, &hash, &());
    }
    Ok(())
}
