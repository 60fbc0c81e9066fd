//! Recognizes the files of a series in a directory that no collection has, and records them.

use std::collections::{HashMap, HashSet};
use std::path::Path;

use vesna_downloads::{FileRecord, Listing, SavedFile, SeriesId};
use vesna_proto::ContentHash;
use walkdir::WalkDir;

use super::DownloadRecords;
use super::download_stat::ObservedFile;
use super::state::Edit;
use crate::Error;
use crate::error::IoResultExt;
use crate::library_state::{HashKey, KeyedHash};
use crate::saved_download::SavedDownload;

/// The content that the user has requested for one series.
pub struct SeriesContent {
    id: SeriesId,
    sizes: HashSet<u64>,
    hashes: HashSet<ContentHash>,
    /// Of the content that only a tombstone describes.
    fingerprints: HashMap<HashKey, HashSet<KeyedHash>>,
}

impl SeriesContent {
    /// Adds the files of `listing`, an edition that the user has opened.
    pub fn add_listing(&mut self, listing: &Listing) {
        self.sizes.extend(listing.files.iter().map(|file| file.size));
        self.hashes.extend(listing.files.iter().map(|file| file.hash));
    }

    /// Returns whether `hash` is that of one of its files.
    pub fn contains(&self, hash: &ContentHash) -> bool {
        self.hashes.contains(hash)
            || self.fingerprints.iter().any(|(key, own)| own.contains(&key.hash_content(hash)))
    }
}

impl DownloadRecords {
    /// Returns the content of the records and the tombstones of the series `id`, and of
    /// `former_ids`, which are those of its keys before a redirect.
    pub fn collect_series_content(&self, id: SeriesId, former_ids: &[SeriesId]) -> SeriesContent {
        let is_included =
            |own: Option<SeriesId>| own.is_some_and(|own| own == id || former_ids.contains(&own));
        let (sizes, hashes, fingerprints) = Default::default();
        let mut content = SeriesContent { id, sizes, hashes, fingerprints };
        let state = self.state.read();
        for (_, entry) in state.iter_entries().filter(|(_, own)| is_included(own.record.series_id))
        {
            content.sizes.insert(entry.record.size);
            content.hashes.insert(entry.record.hash);
        }
        for (tombstone, _) in state.iter_tombstones() {
            if is_included(tombstone.get_series_id()) {
                content.sizes.insert(tombstone.size);
                content.fingerprints.entry(tombstone.key).or_default().insert(tombstone.content);
            }
        }
        content
    }

    /// Returns the downloads of the series `ids`.
    pub fn list_series_downloads(&self, ids: &HashSet<SeriesId>) -> Vec<SavedDownload> {
        let state = self.state.read();
        let entries = state.iter_entries().filter(|(_, entry)| {
            entry.is_saved() && entry.record.series_id.is_some_and(|id| ids.contains(&id))
        });
        entries.map(|(path, entry)| self.describe_download(path, entry)).collect()
    }

    /// Returns whether a recording below `directory` has none of `content`. It reads the disk.
    pub fn has_other_recordings(&self, directory: &Path, content: &SeriesContent) -> bool {
        let has_content = |path: &Path| {
            let state = ObservedFile::read(path).ok().flatten();
            let state = state.filter(|state| content.sizes.contains(&state.stat.size));
            let hash = state.and_then(|own| own.compute_hash(path, || self.is_stopping()).ok()?);
            hash.is_some_and(|hash| content.contains(&hash))
        };
        let mut entries = WalkDir::new(directory).into_iter().flatten();
        entries.any(|entry| {
            entry.file_type().is_file()
                && crate::is_recording(entry.path())
                && !has_content(entry.path())
        })
    }

    /// Records each file below `directory` that has some of `content`, and returns them. It erases
    /// the records of those hashes below `old_directory` that lack their files. It reads the disk.
    pub fn import_files(
        &self,
        old_directory: Option<&Path>,
        directory: &Path,
        content: &SeriesContent,
    ) -> Result<Vec<SavedDownload>, Error> {
        let mut downloads = Vec::new();
        for entry in WalkDir::new(directory).sort_by_file_name().into_iter().flatten() {
            let (directory_count, path) = (entry.depth(), entry.into_path());
            if let Ok(Some(state)) = ObservedFile::read(&path)
                && content.sizes.contains(&state.stat.size)
                && let Some(hash) =
                    state.compute_hash(&path, || self.is_stopping()).add_context("read", &path)?
                && content.contains(&hash)
            {
                if let Some(old_directory) = old_directory {
                    self.erase_missing_records(old_directory, &hash)?;
                }
                let file = SavedFile { path, size: state.stat.size, directory_count };
                let file = self.complete_file(&file, hash, Some(content.id), None, None)?;
                downloads.extend(self.get_download(&file.path));
            }
        }
        Ok(downloads)
    }

    /// Renames the download `record` to `path`, and returns it. Returns `None` if it is the user's
    /// own or edited, or if `path` is taken or not below its output directory. It reads the disk.
    pub fn move_download(&self, record: &FileRecord, path: &Path) -> Option<SavedDownload> {
        let is_renamed = self.rename_file(&record.file.path, &record.hash, None, path).ok()?;
        self.get_download(path).filter(|_| is_renamed)
    }

    /// Replaces each record of `hash` below `directory` by a tombstone, if it has no file.
    fn erase_missing_records(&self, directory: &Path, hash: &ContentHash) -> Result<(), Error> {
        let paths = self.state.read().list_paths(hash);
        for path in paths.iter().filter(|path| path.starts_with(directory) && !path.exists()) {
            let writer = self.writer.write();
            let Some(entry) = self.get_entry(path) else { continue };
            let edits = self.create_tombstone(path, &entry).into_iter();
            self.commit_edits(&writer, edits.chain([Edit::Remove(path.to_path_buf())]).collect())?;
            self.update_held_file(Some((path, &entry)), None);
            self.report_erasure(path, *hash);
        }
        Ok(())
    }
}
