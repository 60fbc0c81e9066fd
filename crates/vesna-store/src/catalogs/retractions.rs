//! Compares the entries of a catalog with the collections that it lists.
//!
//! It finds the recordings that a publisher's current edition has retracted or renamed, and the
//! collections that name a file which the catalog has withdrawn. It reads nothing of the library.

use std::collections::{HashMap, HashSet};

use vesna_proto::FileInfo;
use vesna_proto::mirror::CatalogEditor;

use super::collections::find_successors;
use super::comparison::{Context, get_title};
use super::paths::{
    compute_digest, format_listed_path, iter_title_splits, to_title_stem, truncate_hash,
};
use super::records::{Finding, Findings};
use super::scan::UndecidedEntry;
use super::session::convert_result;
use super::{Catalogs, decode_catalog};
use crate::{Announcement, Edition, Error};

/// An entry that differs from what the listed collections say.
#[derive(Clone)]
pub(super) struct Retraction {
    pub(super) entry: UndecidedEntry,
    /// The recording's path in the publisher's current edition, if that has it.
    pub(super) new_path: Option<String>,
    /// Whether that edition is the user's, so that the library knows better if it has the file.
    pub(super) is_own: bool,
}

/// A listed recording that no current collection has under its listed path.
struct Candidate {
    file: FileInfo,
    path: String,
    /// Whether a current collection has its content, and whether one has another at its path.
    is_named: bool,
    is_path_taken: bool,
    new_path: Option<String>,
}

impl Catalogs {
    /// Returns the undecided retractions in the catalog `edition`, which lists `collections`.
    pub(super) fn find_retractions(
        &self,
        edition: &Edition,
        collections: &[FileInfo],
        statements: &[Announcement],
        context: &Context,
    ) -> Result<Vec<Retraction>, Error> {
        if collections.is_empty() {
            return Ok(Vec::new());
        }
        let (title, records) = (&edition.announcement.title, &context.records);
        let announcements = Vec::from_iter(collections.iter().filter_map(Announcement::from_file));
        let successors = find_successors(announcements.iter().chain(statements));
        let current =
            Vec::from_iter(collections.iter().filter(|it| !successors.contains_key(&it.hash)));
        let compute_entry_digest = |hash, path: &str| truncate_hash(&hash) ^ compute_digest(path);

        // Each title of a signed edition, and whether that is the user's.
        let (mut titles, mut unread_titles) = (HashMap::new(), HashSet::new());
        let mut entry_digests = HashSet::new();
        for file in &current {
            let Some(collection) = self.read_collection(&file.hash) else {
                unread_titles.extend(get_title(file));
                continue;
            };
            entry_digests.extend(
                collection
                    .describe_members()
                    .map(|member| compute_entry_digest(member.hash, &format_listed_path(&member))),
            );
            if collection.publisher_key.is_some() {
                titles.insert(
                    to_title_stem(&collection.title),
                    context.may_be_own(collection.publisher_key),
                );
            }
        }
        titles.retain(|title, _| !unread_titles.contains(&**title));
        let find_title =
            |path: &str| iter_title_splits(path).find_map(|it| titles.get_key_value(&it.0));

        let (shards, mut candidates) = (self.open_shards()?, HashMap::new());
        let is_retracted = |hash| records.retractions.contains_key(&(title.clone(), hash));
        let editor = CatalogEditor::open(decode_catalog(edition.body())?, shards, |file| {
            let path = format_listed_path(file);
            if get_title(file).is_none()
                && !entry_digests.contains(&compute_entry_digest(file.hash, &path))
                && (find_title(&path).is_some() || is_retracted(file.hash))
            {
                let (file, is_named, is_path_taken) = (file.clone(), false, false);
                let candidate = Candidate { file, path, is_named, is_path_taken, new_path: None };
                candidates.insert(candidate.file.hash, candidate);
            }
        });
        let editor = convert_result(editor, shards)?;
        let mut by_path = HashMap::<_, Vec<_>>::new();
        for (hash, candidate) in &candidates {
            by_path.entry(candidate.path.clone()).or_default().push(*hash);
        }
        for file in current.iter().filter(|_| !by_path.is_empty()) {
            let Some(collection) = self.read_collection(&file.hash) else { continue };
            let stem = collection.publisher_key.map(|_| to_title_stem(&collection.title));
            for member in collection.describe_members() {
                let path = format_listed_path(&member);
                for hash in by_path.get(&path).into_iter().flatten().filter(|_| stem.is_some()) {
                    candidates.entry(*hash).and_modify(|candidate| candidate.is_path_taken = true);
                }
                if let Some(candidate) = candidates.get_mut(&member.hash) {
                    candidate.is_named = true;
                    if stem.is_some() && find_title(&candidate.path).map(|it| it.0) == stem.as_ref()
                    {
                        candidate.new_path.get_or_insert(path);
                    }
                }
            }
        }

        let mut retractions = Vec::new();
        let mut add_retraction = |file: &FileInfo, findings: Findings, new_path, is_own| {
            if !findings.is_empty() {
                let entry = UndecidedEntry { catalog: title.clone(), file: file.clone(), findings };
                retractions.push(Retraction { entry, new_path, is_own });
            }
        };
        for (hash, Candidate { file, path, is_named, is_path_taken, new_path }) in candidates {
            let finding = match &new_path {
                Some(new_path) => Finding::Renamed(compute_digest(new_path)),
                None if !is_named && (is_path_taken || is_retracted(hash)) => Finding::Retracted,
                None => continue,
            };
            let decision = records.find_decision(title, hash, &path);
            if decision.is_none_or(|it| !it.findings.contains(&(hash, finding))) {
                let is_own = find_title(&path).is_some_and(|(_, is_own)| *is_own);
                add_retraction(&file, Findings::from([(hash, finding)]), new_path, is_own);
            }
        }
        for file in collections {
            // The decision is stored for the named file, so that it holds for the next edition too.
            let is_decided = |hash| {
                let decision = records.decisions.get(&(title.clone(), hash));
                decision.is_some_and(|it| it.findings.contains(&(hash, Finding::Unlisted)))
            };
            let findings = (self.read_members(records, &file.hash).into_iter().flatten())
                .filter(|&(hash, _)| editor.is_withdrawn(&hash) && !is_decided(hash))
                .map(|(hash, _)| (hash, Finding::Unlisted));
            add_retraction(file, findings.collect(), None, false);
        }
        Ok(retractions)
    }
}
