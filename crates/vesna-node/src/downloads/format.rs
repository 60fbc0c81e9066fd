//! The versions of the stored list of requests.

use serde_json::{Value, json};
use vesna_store::{DocumentFormat, PublisherKey};

/// The format of the document that holds [`vesna_downloads::StoredRequests`].
pub const REQUESTS: DocumentFormat =
    DocumentFormat::new(vesna_store::REQUESTS, &[migrate_version_1, migrate_version_2]);

/// Version 1 had an object of requests by ID, each with the API's download in it.
fn migrate_version_1(document: Value) -> Option<Value> {
    let requests = document["requests"].as_object()?.values().map(|request| {
        let download = &request["download"];
        // A request no longer fails for lack of a holder. The user decides whether it waits.
        let (state, failure) = match download["failure"]["reason"].as_str() {
            Some("not_found") => (json!("paused"), Value::Null),
            _ => (download["state"].clone(), download["failure"].clone()),
        };
        let file = (state == "completed").then(|| {
            json!({ "path": download["path"], "size": download["verified_bytes"], "directory_count": 0 })
        });
        let name = download["name"].as_str().unwrap_or_default();
        json!({
            "id": download["id"],
            "hash": download["hash"],
            "output_path": request["output_path"],
            "label": { "name": name, "directory": "", "size": download["size"] },
            "state": state,
            "verified_bytes": download["verified_bytes"],
            "failure": failure,
            "file": file,
        })
    });
    Some(json!({ "last_id": document["last_id"], "requests": requests.collect::<Value>() }))
}

/// In version 2, corrupt chunks failed a request. The user decides whether it waits.
fn migrate_version_2(mut document: Value) -> Option<Value> {
    for request in document.get_mut("requests")?.as_array_mut()? {
        if request["failure"]["reason"] == "corrupt_data" {
            request["state"] = json!("paused");
            request["failure"] = Value::Null;
        }
        // Editions are matched by the text of their key, which had no checksum.
        if let Some(Value::String(key)) = request.pointer_mut("/collection/publisher_key") {
            *key = key.parse::<PublisherKey>().ok()?.to_string();
        }
    }
    Some(document)
}

#[cfg(test)]
mod tests {
    use vesna_downloads::{DownloadFailure, DownloadState, Downloads, FailureCause};
    use vesna_proto::Time;

    use super::*;

    #[test]
    fn failed_requests_of_version_1_keep_their_data() {
        let create_request = |id: u64, failure: Value| {
            let download = json!({
                "id": id, "hash": "ab".repeat(32), "name": null, "size": null, "path": "/a.mp3",
                "state": "failed", "verified_bytes": 16384, "failure": failure,
            });
            json!({ "download": download, "output_path": "/a.mp3", "file": null })
        };
        let document = json!({ "last_id": 12, "requests": {
            "9": create_request(9, json!({ "reason": "not_found" })),
            "10": create_request(10, json!({ "reason": "save_failed", "message": "read-only" })),
            "11": create_request(11, json!({ "reason": "corrupt_data" })),
        }});
        let document = migrate_version_1(document).and_then(migrate_version_2).unwrap();
        let stored = serde_json::from_value(document).unwrap();
        let downloads = Downloads::new(Time::ZERO, stored).list_downloads();

        let cause = FailureCause { message: "read-only".into(), ..FailureCause::default() };
        let expected = [
            (9, DownloadState::Paused, None),
            (10, DownloadState::Failed, Some(DownloadFailure::SaveFailed(cause))),
            (11, DownloadState::Paused, None),
        ];
        assert_eq!(downloads.len(), expected.len());
        for (download, expected) in downloads.into_iter().zip(expected) {
            assert_eq!((download.verified_bytes, download.path), (16384, Some("/a.mp3".into())));
            assert_eq!((download.id, download.state, download.failure), expected);
        }
    }
}
