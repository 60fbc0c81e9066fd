//! The versions of the stored list of requests.

use std::collections::HashMap;
use std::path::PathBuf;

use serde_json::{Value, json};
use vesna_store::DocumentFormat;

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
    let requests = document.get_mut("requests")?.as_array_mut()?;
    restore_signed_names(requests);
    for request in requests {
        if request["failure"]["reason"] == "corrupt_data" {
            request["state"] = json!("paused");
            request["failure"] = Value::Null;
        }
    }
    Some(document)
}

/// In version 2, a forgery or an earlier edition's file could keep the name of a signed member.
/// Makes each such file a retracted member, and marks both to be moved.
fn restore_signed_names(requests: &mut [Value]) {
    let get_path = |value: &Value| value.as_str().map(PathBuf::from);
    let signed_directories: HashMap<u64, PathBuf> = (requests.iter())
        .filter(|request| request["collection"]["publisher_key"].is_string())
        .filter_map(|request| {
            request["id"].as_u64().zip(get_path(&request["collection"]["directory"]))
        })
        .collect();
    let indexes_by_path: HashMap<PathBuf, usize> = (requests.iter().enumerate())
        .filter_map(|(index, request)| Some((get_path(&request["file"]["path"])?, index)))
        .collect();
    let find_occupant = |member: &Value| {
        let directory = signed_directories.get(&member["member_of"]["id"].as_u64()?)?;
        let [subdirectory, name] = ["directory", "name"].map(|key| get_path(&member["label"][key]));
        indexes_by_path.get(&directory.join(subdirectory?).join(name?)).copied()
    };
    for index in 0..requests.len() {
        if let Some(occupant_index) = find_occupant(&requests[index])
            && let Ok([member, occupant]) = requests.get_disjoint_mut([index, occupant_index])
            && occupant["hash"] != member["hash"]
            && occupant["member_of"]["id"].as_u64() < member["member_of"]["id"].as_u64()
        {
            member["needs_move"] = json!(member["file"].is_object());
            occupant["member_of"] = member["member_of"].clone();
            occupant["output_path"] = member["output_path"].clone();
            occupant["state"] = json!("completed");
            occupant["is_retracted"] = json!(true);
            occupant["needs_move"] = json!(true);
        }
    }
}

#[cfg(test)]
mod tests {
    use vesna_downloads::{Action, DownloadFailure, DownloadState, Downloads, FailureCause};
    use vesna_proto::Time;

    use super::*;

    #[test]
    fn forgery_that_version_2_saved_under_a_signed_name_is_moved_out() {
        let create_request = |id: u64, name: &str, file_name: Option<&str>| {
            let file = file_name.map(
                |name| json!({ "path": format!("/Archive/{name}"), "size": 1, "directory_count": 1 }),
            );
            json!({
                "id": id, "hash": format!("{id:064}"), "output_path": null, "state": "completed",
                "label": { "name": name, "directory": "", "size": 1 }, "verified_bytes": 1, "file": file,
            })
        };
        let forgery = create_request(1, "01.mp3", Some("01.mp3"));
        let mut collection = create_request(2, "Archive", None);
        let key = vesna_store::SigningKey::from_seed(&[1; 32]).public_key().to_string();
        collection["collection"] = json!({ "directory": "/Archive", "publisher_key": key });
        let mut member = create_request(3, "01.mp3", Some("01 (2).mp3"));
        member["member_of"] = json!({ "id": 2, "index": 0 });
        let document = json!({ "last_id": 3, "requests": [forgery, collection, member] });
        let stored = serde_json::from_value(migrate_version_2(document).unwrap()).unwrap();

        let mut downloads = Downloads::new(Time::ZERO, stored);
        let mut actions = std::iter::from_fn(|| downloads.poll_action());
        let action = actions.find(|action| matches!(action, Action::MoveFiles(_)));
        let Some(Action::MoveFiles(moves)) = action else { panic!("expected moves") };
        let stays = moves
            .iter()
            .map(|file_move| (file_move.retracted_target.id, file_move.target.is_some()));
        assert!(stays.eq([(1, false), (3, true)]));
    }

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
