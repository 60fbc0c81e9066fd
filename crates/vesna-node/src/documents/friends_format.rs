//! The versions of the stored list of friends.

use serde_json::{Value, json};
use vesna_store::DocumentFormat;

/// Version 1 was only the array of records.
pub(crate) const FRIENDS_FORMAT: DocumentFormat =
    DocumentFormat::new(vesna_store::FRIENDS, &[migrate_version_1]);

/// Makes the first two friends that have connected the entries.
fn migrate_version_1(records: Value) -> Option<Value> {
    let links = records.as_array()?.iter().map(|record| &record["link"]);
    let entries: Vec<&Value> = links
        .filter(|link| link["invite_expiry_time"].is_null())
        .map(|link| &link["fingerprint"])
        .take(2)
        .collect();
    let trust = json!({ "entries": entries, "entry_vacancy_count": 2 - entries.len() });
    Some(json!({ "records": records, "trust": trust }))
}
