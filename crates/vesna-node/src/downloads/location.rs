//! Finds the files of a collection in the directory that a request for it names.
//!
//! Only content that the user has requested for that series before is compared with the disk.
//! A new list could be a stranger's test of which files are there.

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use vesna_downloads::{
    FileRecord, FoundDirectory, ListedFile, Listing, NewRequest, Predecessor, SeriesId,
    get_retracted_directory,
};
use vesna_proto::ContentHash;
use vesna_store::{DownloadRecords, SeriesContent};

use super::DownloadDriver;
use super::jobs::JobKind;
use super::lookups::ReadCollection;
use super::queries::to_record;
use crate::context::Context;

/// A search of the disk for the files of `listing`.
struct DirectorySearch {
    records: Arc<DownloadRecords>,
    listing: Arc<Listing>,
    predecessors: Vec<Predecessor>,
    /// The series of the keys that are redirected to the key of `listing`.
    former_series_ids: Vec<SeriesId>,
    /// Whether the request has an output path.
    is_output_named: bool,
}

/// A directory that the request names.
struct Candidate {
    /// With the hashes of the downloads that it has now.
    directory: FoundDirectory,
    /// Whether the edition takes it even if no predecessor moves there.
    allows_new_collection: bool,
}

struct SearchResult {
    directory: FoundDirectory,
    /// The predecessor that moves there.
    moved_id: Option<u64>,
    /// For [`vesna_downloads::Downloads::handle_record_changes`].
    changes: Vec<(PathBuf, Option<FileRecord>)>,
}

impl DownloadDriver {
    /// Looks for the files of `read` in the directory that its request names, and then opens it.
    pub(super) fn locate_collection(&mut self, context: &mut Context, mut read: ReadCollection) {
        let edition = self.build_edition(context, &read, None);
        let target = self.machine.list_targets(read.hash).into_iter().find(|own| own.id == read.id);
        let Some(target) = target else { return self.open_collection(context, read) };
        let predecessors = self.machine.describe_predecessors(read.id, &edition);
        let name = vesna_store::sanitize_path("", &edition.listing.title);
        let follows_none = self.machine.find_earlier_edition(read.id, &edition).is_none();
        let is_output_named = target.output_path.is_some();
        // An output directory may only have a copy of an episode, or one that was moved out.
        let paths = [(edition.vacant_directory.with_file_name(name), follows_none)]
            .into_iter()
            .chain(target.output_path.map(|path| (path, predecessors.is_empty())));
        let candidates = Vec::from_iter(paths.filter_map(|(path, allows_new_collection)| {
            let hashes = self.machine.list_unrequested_hashes(&path)?;
            let directory = FoundDirectory { path: path.components().collect(), hashes };
            Some(Candidate { directory, allows_new_collection })
        }));
        if candidates.is_empty() {
            return self.open_collection(context, read);
        }
        let records = context.protocol.storage().download_records().clone();
        let lookup = (read.collection.to_stable_link())
            .and_then(|link| context.resolver.find_recent(&read.hash, &link));
        let former_series_ids = (lookup.iter().flat_map(|lookup| &lookup.statements))
            .map(|redirect| SeriesId::new(Some(&redirect.key.to_string()), &edition.listing.title))
            .collect();
        let listing = edition.listing;
        let search =
            DirectorySearch { records, listing, predecessors, former_series_ids, is_output_named };
        let find_directory = move || search.find_directory(candidates);
        self.jobs.submit(
            JobKind::Directories,
            find_directory,
            move |downloads, context, result| {
                if let Some(SearchResult { directory, moved_id, changes }) = result {
                    let (machine, now) = (&mut downloads.machine, context.time);
                    machine.handle_record_changes(now, changes);
                    match moved_id.filter(|_| machine.can_take_directory(&directory)) {
                        Some(id) => {
                            machine.move_collection(now, id, directory.path, target.mount_point)
                        }
                        None => read.found_directory = Some(directory),
                    }
                }
                downloads.open_collection(context, read);
            },
        );
    }

    /// Gives `request` the output path of a collection, if it names that collection and its directory.
    pub(super) fn resolve_collection_directory(&self, request: &mut NewRequest) {
        let found =
            request.output_path.as_deref().and_then(|path| self.machine.find_collection_in(path));
        let Some((id, output_path)) = found else { return };
        let has_same_hash =
            self.machine.find_listing(id).is_some_and(|(hash, _)| hash == request.hash);
        let link = self.find_edition(id).map(|(_, link, _)| link.to_string());
        if has_same_hash || (link.is_some() && link == request.stable_link) {
            request.output_path = output_path.map(Into::into);
        }
    }
}

impl DirectorySearch {
    /// Records the files of the first of `candidates` that has a file of the series under its
    /// listed path, and no other download.
    fn find_directory(&self, candidates: Vec<Candidate>) -> Option<SearchResult> {
        let mut content = self
            .records
            .collect_series_content(self.listing.compute_series_id(), &self.former_series_ids);
        self.predecessors.iter().for_each(|earlier| content.add_listing(&earlier.listing));
        let (directory, moved) = candidates.into_iter().find_map(|candidate| {
            let FoundDirectory { path, hashes } = &candidate.directory;
            if !hashes.iter().all(|hash| content.contains(hash)) {
                return None;
            }
            let moved = (self.predecessors.iter())
                .filter(|earlier| self.is_renamed_to(earlier, path, &content))
                .max_by_key(|own| (own.saved_files.is_empty(), own.listing.serial, own.id));
            let has_files = || self.iter_files(&self.listing, path, &content, |_| true).next();
            (moved.is_some() || (candidate.allows_new_collection && has_files().is_some()))
                .then_some((candidate.directory, moved))
        })?;
        let result = self.record_files(directory, moved, &content).inspect_err(|error| {
            tracing::warn!(cause = ?error.kind(), "cannot record the files of a found directory");
        });
        result.ok()
    }

    /// Returns whether `directory` has a file that `earlier` has lost, and that is older than all
    /// that `earlier` still has. Those were then saved after the rename.
    ///
    /// That is also true of a directory of the user's with a copy of the oldest episode. So a
    /// directory with any other recording counts only if the request names it and `earlier` has no
    /// file left, and one that the request does not name only if `earlier` has none.
    fn is_renamed_to(
        &self,
        earlier: &Predecessor,
        directory: &Path,
        content: &SeriesContent,
    ) -> bool {
        let saved_hashes: HashSet<_> = earlier.saved_files.iter().map(|own| own.hash).collect();
        let saved_times = earlier.saved_files.iter().map(|own| read_modified_time(&own.file.path));
        let oldest_time = saved_times.flatten().min();
        let is_lost = |file: &ListedFile| {
            let time = read_modified_time(&directory.join(file.get_relative_path()));
            !saved_hashes.contains(&file.hash)
                && oldest_time.is_none_or(|oldest| time.is_some_and(|time| time < oldest))
        };
        self.iter_files(&earlier.listing, directory, content, is_lost).next().is_some()
            && match (self.is_output_named, earlier.saved_files.is_empty()) {
                (true, true) => true,
                (false, false) => false,
                _ => !self.records.has_other_recordings(directory, content),
            }
    }

    /// Returns the files of `listing` that satisfy `predicate`, are among `content`, and are in
    /// `directory` under their listed paths.
    fn iter_files<'a>(
        &self,
        listing: &'a Listing,
        directory: &Path,
        content: &SeriesContent,
        predicate: impl Fn(&ListedFile) -> bool,
    ) -> impl Iterator<Item = &'a ListedFile> {
        listing.files.iter().filter(move |file| {
            let path = directory.join(file.get_relative_path());
            content.contains(&file.hash)
                && predicate(file)
                && self.records.has_content(&path, &file.hash, file.size)
        })
    }

    /// Records the files in `directory`, and moves there those that only `moved` has.
    fn record_files(
        &self,
        mut directory: FoundDirectory,
        moved: Option<&Predecessor>,
        content: &SeriesContent,
    ) -> Result<SearchResult, vesna_store::Error> {
        let old_directory = moved.map(|earlier| earlier.directory.as_path());
        let mut adopted = self.records.import_files(old_directory, &directory.path, content)?;
        // The records that a restore has found have canonical paths.
        if !adopted.iter().any(|saved| saved.file.path.starts_with(&directory.path)) {
            directory.path = directory.path.canonicalize().unwrap_or(directory.path);
        }
        let path = get_retracted_directory(&directory.path);
        if self.listing.publisher_key.is_some()
            && path.symlink_metadata().is_ok_and(|metadata| metadata.is_dir())
        {
            let old_path = old_directory.map(get_retracted_directory);
            adopted.extend(self.records.import_files(old_path.as_deref(), &path, content)?);
        }
        let adopted_hashes: HashSet<ContentHash> = adopted.iter().map(|own| own.hash).collect();
        let mut changes =
            Vec::from_iter(adopted.into_iter().map(|saved| (saved.file.path.clone(), saved)));
        if let Some(earlier) = moved {
            let files = earlier.saved_files.iter();
            let remaining = files.filter(|record| !adopted_hashes.contains(&record.hash));
            changes.extend(remaining.filter_map(|record| {
                let old_path = &record.file.path;
                let path = directory.path.join(old_path.strip_prefix(&earlier.directory).ok()?);
                Some((old_path.clone(), self.records.move_download(record, &path)?))
            }));
        }
        directory.hashes.extend(changes.iter().map(|(_, saved)| saved.hash));
        let changes = changes.into_iter().map(|(path, saved)| (path, Some(to_record(saved))));
        Ok(SearchResult {
            directory,
            moved_id: moved.map(|own| own.id),
            changes: changes.collect(),
        })
    }
}

fn read_modified_time(path: &Path) -> Option<SystemTime> {
    path.symlink_metadata().ok()?.modified().ok()
}
