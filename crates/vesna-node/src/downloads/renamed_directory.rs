//! Finds the files of a missing collection at the output path of a new request for it.
//!
//! Only the list that the user has opened before is compared with the disk. A new one could be a
//! stranger's test of which files are there.

use std::fs::File;
use std::path::{Path, PathBuf};

use vesna_downloads::{ListedFile, NewRequest, get_retracted_directory};
use vesna_proto::ContentHash;

use super::DownloadDriver;
use super::collections::ReadCollection;
use super::jobs::JobKind;
use super::queries::to_record;
use crate::context::Context;

impl DownloadDriver {
    /// Moves a missing edition that `read` follows to the directory that has its files, if the
    /// request names that or its parent. Then opens `read`.
    pub(super) fn adopt_renamed_directory(&mut self, context: &mut Context, read: ReadCollection) {
        let edition = self.build_edition(context, &read, None);
        let target = self.machine.list_targets(read.hash).into_iter().find(|own| own.id == read.id);
        let Some(((id, old_directory), target)) =
            self.machine.find_missing_edition(read.id, &edition).zip(target)
        else {
            return self.open_collection(context, read);
        };
        let name = vesna_store::sanitize_path("", &edition.listing.title);
        let candidates =
            [edition.vacant_directory.with_file_name(name)].into_iter().chain(target.output_path);
        let candidates: Vec<PathBuf> = candidates
            .filter(|path| self.machine.can_move_collection(id, path))
            .map(|path| path.components().collect())
            .collect();
        let files = self
            .machine
            .find_listing(id)
            .map(|(_, listing)| listing.files.clone())
            .unwrap_or_default();
        let retracted_files = self.machine.get_retracted_files(id).to_vec();
        let records = context.protocol.storage().download_records().clone();
        let adopt_files = move || {
            let has_listed_file = |path: &PathBuf| files.iter().any(|file| has_file(path, file));
            let directory = candidates.into_iter().find(has_listed_file)?;
            let sizes = Vec::from_iter(files.iter().map(|file| (file.hash, file.size)));
            let adopted =
                records.adopt_files(&old_directory, &directory, &sizes).and_then(|mut adopted| {
                    let [old_path, path] =
                        [&old_directory, &directory].map(|path| get_retracted_directory(path));
                    if path.symlink_metadata().is_ok_and(|metadata| metadata.is_dir()) {
                        adopted.extend(records.adopt_files(&old_path, &path, &retracted_files)?);
                    }
                    Ok(adopted)
                });
            let adopted = adopted.inspect_err(|error| {
                tracing::warn!(cause = ?error.kind(), "cannot record the files of a renamed directory");
            });
            Some((directory, adopted.ok()?))
        };
        self.jobs.submit(JobKind::Directories, adopt_files, move |downloads, context, found| {
            if let Some((directory, adopted)) = found {
                let records = adopted
                    .into_iter()
                    .map(|saved| (saved.file.path.clone(), Some(to_record(saved))));
                downloads.machine.handle_record_changes(context.time, records.collect());
                downloads.machine.move_collection(context.time, id, directory, target.mount_point);
            }
            downloads.open_collection(context, read);
        });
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

/// Returns whether `directory` has the content of `file` under its listed path.
fn has_file(directory: &Path, file: &ListedFile) -> bool {
    let path = directory.join(file.get_relative_path());
    let compute_hash = || {
        let mut hasher = blake3::Hasher::new();
        Some(ContentHash(
            *hasher.update_reader(File::open(&path).ok()?).ok()?.finalize().as_bytes(),
        ))
    };
    path.symlink_metadata().is_ok_and(|metadata| metadata.is_file() && metadata.len() == file.size)
        && compute_hash() == Some(file.hash)
}
