//! Imports the download requests. The records of their files are imported separately.
//!
//! The old list had a request for each chosen file of a collection, and not the collection's list.
//! That is taken from `collections.vesna`. Releases up to 0.2.0 did not keep it there, so their
//! collections list only the chosen files until the request is repeated.

pub(crate) mod document;

use std::collections::{BTreeMap, HashMap};
use std::time::UNIX_EPOCH;

use serde::Deserialize;
use vesna_downloads::{
    Choices, DownloadFailure, DownloadState, Listing, Pending, Request, RequestChanges, RequestRow,
    RowContent, SavedCollection, Selection,
};
use vesna_proto::ContentHash;
use vesna_store::{
    Changeset, Collection, CollectionMember, DataDirectory, DocumentFormat, Error, StableLink,
};

use self::document::{OldCollection, OldRequest};

pub(crate) const REPLACED_FILES: &[&str] = &["requests"];

const COLLECTIONS: DocumentFormat = DocumentFormat::new("collections", &[Some]);

/// An element of `collections.vesna`.
#[derive(Deserialize)]
struct StoredCollection {
    #[serde(with = "hex")]
    content: Vec<u8>,
}

pub(crate) fn import(directory: &DataDirectory, changeset: &mut Changeset) -> Result<(), Error> {
    let document = document::read(directory)?;
    if document.last_id == 0 {
        return Ok(());
    }
    let contents: Vec<StoredCollection> = directory.load(COLLECTIONS)?.unwrap_or_default();
    let contents = contents
        .into_iter()
        .map(|stored| (ContentHash::from_content(&stored.content), stored.content));
    let changes = convert_requests(document.last_id, &document.requests, &contents.collect());
    changeset.append(directory.encode_request_changes(changes));
    Ok(())
}

fn convert_requests(
    last_id: u64,
    requests: &[OldRequest],
    contents: &HashMap<ContentHash, Vec<u8>>,
) -> RequestChanges {
    let mut members: HashMap<u64, BTreeMap<usize, &OldRequest>> = HashMap::new();
    // Release 0.2.0 may have several editions in one directory. The last takes all of their files.
    let mut ids_by_directory = HashMap::new();
    for request in requests {
        if let Some(membership) = request.member_of.filter(|_| !request.is_retracted) {
            members.entry(membership.id).or_default().insert(membership.index, request);
        }
        if let Some(collection) = &request.collection {
            let id = ids_by_directory.entry(&collection.directory).or_insert(request.id);
            *id = request.id.max(*id);
        }
    }
    let mut changes = RequestChanges { last_id, ..RequestChanges::default() };
    for old in requests.iter().filter(|request| request.member_of.is_none()) {
        let mut request = convert_request(old);
        let content = match &old.collection {
            None => RowContent::File {
                pending: convert_state(old),
                record_path: old.file.as_ref().map(|file| file.path.clone()),
            },
            Some(collection) if ids_by_directory[&collection.directory] != old.id => continue,
            Some(collection) => {
                let members =
                    Vec::from_iter(members.remove(&old.id).unwrap_or_default().into_values());
                let parsed =
                    contents.get(&old.hash).and_then(|content| Collection::parse(content).ok());
                let listing = match parsed {
                    Some(parsed) => parsed.to_listing(),
                    None => list_members(old, collection, &members),
                };
                let selections = std::mem::take(&mut request.selections);
                let saved = SavedCollection {
                    directory: collection.directory.clone(),
                    first_member_id: allocate_member_ids(&mut changes.last_id, &listing, &members),
                    origin: collection.origin,
                    choices: convert_choices(old, collection, &listing, &members, &selections),
                    is_superseded: collection.is_superseded,
                    needs_lookup: collection.needs_lookup,
                    is_cleared: old.is_hidden,
                    ..SavedCollection::default()
                };
                changes.listings.push((old.id, listing.into()));
                RowContent::Collection(saved.into())
            }
        };
        let row = RequestRow {
            hash: old.hash,
            label: old.label.clone(),
            request: request.into(),
            content,
        };
        changes.rows.push((old.id, Some(row)));
    }
    changes
}

fn convert_request(old: &OldRequest) -> Request {
    let now_unix_s = UNIX_EPOCH.elapsed().map_or(0, |elapsed| elapsed.as_secs());
    // Without its rank, a request could fall back to an older edition, so it keeps its hash.
    let link = old.fallbacks.first().filter(|_| old.edition_rank.is_some()).and_then(|fallback| {
        serde_json::from_value::<StableLink>(fallback.link.as_str().into()).ok()
    });
    Request {
        stable_link: link.map(|link| link.to_string().into()),
        edition_rank: old.edition_rank.clone().map(|mut rank| {
            rank.is_ahead_of_clock = rank.serial / 1000 > now_unix_s;
            rank
        }),
        output_path: old.output_path.clone(),
        mount_point: old.mount_point.clone(),
        tags: old.tags.clone(),
        series: None,
        selections: old.selection.iter().chain(&old.other_selection).cloned().collect(),
        is_network_only: false,
    }
}

/// A request that has failed for a reason that now only delays one is paused.
fn convert_state(old: &OldRequest) -> Option<Pending> {
    let failure = old
        .failure
        .clone()
        .and_then(|failure| serde_json::from_value::<DownloadFailure>(failure).ok());
    let state = match old.state {
        DownloadState::Completed | DownloadState::Missing => return None,
        DownloadState::Failed if failure.is_none() => DownloadState::Paused,
        state => state,
    };
    Some(Pending { state, verified_bytes: old.verified_bytes, failure: failure.map(Box::new) })
}

fn list_members(old: &OldRequest, collection: &OldCollection, members: &[&OldRequest]) -> Listing {
    let to_file = |member: &&OldRequest| {
        let size = member.label.size.unwrap_or(0);
        CollectionMember {
            path: member.label.to_path(),
            size,
            hash: member.hash,
            tags: Default::default(),
        }
        .to_listed_file()
    };
    Listing {
        title: old.label.name.clone(),
        publisher_key: collection.publisher_key.clone(),
        serial: collection.serial,
        files: members.iter().map(to_file).collect(),
        unknown_file_count: collection.listed_file_count.saturating_sub(members.len()),
        erased_files: Vec::new(),
    }
}

/// Returns the ID of the first listed file. The members keep their IDs if those are consecutive.
fn allocate_member_ids(last_id: &mut u64, listing: &Listing, members: &[&OldRequest]) -> u64 {
    if let Some(first) = members.first()
        && members.len() == listing.files.len()
        && members.iter().zip(first.id..).all(|(member, id)| member.id == id)
    {
        return first.id;
    }
    let first_id = *last_id + 1;
    *last_id += listing.files.len() as u64;
    first_id
}

fn convert_choices(
    old: &OldRequest,
    collection: &OldCollection,
    listing: &Listing,
    members: &[&OldRequest],
    selections: &[Selection],
) -> Choices {
    let members: HashMap<String, &OldRequest> =
        members.iter().map(|member| (member.label.to_path(), *member)).collect();
    let declines_others = !collection.is_directory_deleted && !collection.lacks_only_lost_files;
    let mut choices = Choices::default();
    for (index, file) in listing.files.iter().enumerate() {
        let is_named = collection.is_reloading
            && selections.iter().any(|own| own.names_file(&file.path, file.hash));
        let fingerprint = compute_fingerprint(&file.path);
        match members.get(&file.path) {
            Some(member) if member.is_hidden && !old.is_hidden => {
                _ = choices.declined.insert(index)
            }
            Some(member) => {
                choices.selected.extend(convert_state(member).map(|pending| (index, pending)))
            }
            None if is_named
                && matches!(old.state, DownloadState::Running | DownloadState::Paused) =>
            {
                choices
                    .selected
                    .insert(index, Pending { state: old.state, verified_bytes: 0, failure: None });
            }
            None if collection.cancelled_fingerprints.contains(&fingerprint) => {
                let state = DownloadState::Cancelled;
                choices.selected.insert(index, Pending { state, verified_bytes: 0, failure: None });
            }
            None if declines_others && !collection.lost_paths.contains(&fingerprint) => {
                choices.declined.insert(index);
            }
            None => {}
        }
    }
    choices
}

fn compute_fingerprint(path: &str) -> u64 {
    let mut prefix = [0; size_of::<u64>()];
    blake3::Hasher::new().update(path.as_bytes()).finalize_xof().fill(&mut prefix);
    u64::from_le_bytes(prefix)
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn parse_request(id: u64, path: &str, state: &str, fields: Value) -> OldRequest {
        let mut request = json!({
            "id": id, "hash": ContentHash::from_content(path.as_bytes()), "state": state,
            "label": { "name": path, "directory": "", "size": 1 }, "verified_bytes": 7,
        });
        request.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
        serde_json::from_value(request).unwrap()
    }

    #[test]
    fn failure_that_no_longer_exists_pauses_its_request_and_keeps_its_data() {
        for (failure, expected_state) in [
            (json!({ "reason": "not_found" }), DownloadState::Paused),
            (json!({ "reason": "corrupt_data" }), DownloadState::Paused),
            (json!({ "reason": "save_failed", "message": "read-only" }), DownloadState::Failed),
        ] {
            let old = parse_request(1, "a.mp3", "failed", json!({ "failure": failure }));
            let pending = convert_state(&old).unwrap();
            assert_eq!((pending.state, pending.verified_bytes), (expected_state, 7));
        }
    }

    #[test]
    fn file_without_a_request_is_declined_unless_it_was_lost_or_is_being_selected() {
        let paths = ["saved", "paused", "deleted", "lost", "named"];
        let members = paths.map(|path| parse_request(0, path, "completed", json!({})));
        let listing = list_members(&members[0], &OldCollection::default(), &members.each_ref());
        let collection =
            json!({ "lost_paths": [compute_fingerprint("lost")], "is_reloading": true });
        let old = parse_request(1, "News", "running", json!({ "collection": collection }));
        let paused = parse_request(3, "paused", "paused", json!({}));
        let selections = [Selection::Paths(["named".to_owned()].into())];

        let collection = old.collection.as_ref().unwrap();
        let choices =
            convert_choices(&old, collection, &listing, &[&members[0], &paused], &selections);

        let states = choices.selected.iter().map(|(&index, pending)| (paths[index], pending.state));
        assert!(states.eq([("paused", DownloadState::Paused), ("named", DownloadState::Running)]));
        assert!(choices.declined.iter().map(|&index| paths[index]).eq(["deleted"]));
    }
}
