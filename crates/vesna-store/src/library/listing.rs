//! The lists that the user sees.

use std::ops::Bound;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;
use vesna_proto::{ContentHash, FileInfo, terms};

use super::cache::ScannedFile;
use super::file_table::Slot;
use super::log::MAX_BATCH_LEN;
use super::paths::serialize_path_lossily;
use super::{Library, Omission, OmissionPage, Totals, Visibility};

/// A complete file on this node's disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LocalFile {
    /// Its description. Other nodes get all of it only if `offer` is [`Visibility::ByName`].
    #[serde(flatten)]
    pub file: FileInfo,
    /// Where it is. This need not be valid Unicode.
    #[serde(serialize_with = "serialize_path_lossily")]
    pub path: PathBuf,
    /// How other nodes can get it.
    pub offer: Visibility,
}

impl LocalFile {
    pub(super) fn new(file: &ScannedFile, offer: Visibility) -> Self {
        Self { file: file.to_file_info(), path: file.path().to_owned(), offer }
    }
}

/// A part of the list of offered files.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// The number of files that match the filter, on all pages.
    pub total_count: u64,
    /// The files of this page, in the order of their paths, with numbers in that of their values.
    pub files: Vec<LocalFile>,
}

impl Library {
    /// Returns the number and the size of the files that are offered by name.
    pub fn get_totals(&self) -> Totals {
        self.table.read().counts().offered
    }

    /// Returns a number that changes whenever any list does, except by the clock.
    pub fn get_revision(&self) -> u64 {
        self.table.read().revision()
    }

    /// Returns up to `limit` offered files from `offset` on, recent downloads included.
    ///
    /// A file matches `filter` as it would match a search, or if its text contains every word.
    pub fn list_files(&self, filter: &str, offset: usize, limit: usize) -> Page {
        let (terms, folded_filter) = (terms::extract_terms(filter), fold_text(filter));
        let fragments: Vec<&str> = folded_filter.split_whitespace().collect();
        let contains_fragments = |file: &ScannedFile| {
            let FileInfo { name, directory, tags, .. } = file.to_file_info();
            let fields = [directory, name, tags.title, tags.artist, tags.album, tags.date];
            let text = fold_text(&fields.join("/"));
            fragments.iter().all(|fragment| contains_fragment(&text, fragment))
        };
        let mut total_count = 0;
        let files = self.iter_table(None, |table, slot| {
            let offer = self.resolve_offer(slot.status.offer);
            let file = slot.facts.scanned.as_ref().filter(|_| offer != Visibility::None)?;
            if !(fragments.is_empty()
                || table.has_terms(&slot.path, &terms)
                || contains_fragments(file))
            {
                return None;
            }
            total_count += 1;
            (total_count > offset && total_count - offset <= limit)
                .then(|| LocalFile::new(file, offer))
        });
        let files = files.collect();
        Page { total_count: total_count as u64, files }
    }

    /// Returns the files that are offered by name at and below the canonical `root`, by path.
    pub fn list_offered_files(&self, root: &Path) -> Vec<LocalFile> {
        let files = self.iter_slots(Some(root), |slot| {
            let file =
                slot.facts.scanned.as_ref().filter(|_| slot.status.offer == Visibility::ByName)?;
            Some(LocalFile::new(file, Visibility::ByName))
        });
        files.collect()
    }

    /// Returns up to `limit` omissions from `offset` on, among those at and below `path`.
    pub fn list_omissions(&self, path: Option<&Path>, offset: usize, limit: usize) -> OmissionPage {
        if let Some(path) = path {
            let root = self.resolve_known_path(path);
            let omissions =
                self.iter_slots(Some(&root), |slot| Some((slot.status.reason?, slot.path.clone())));
            let mut omissions: Vec<_> = omissions.collect();
            omissions.sort_by_key(|omission| omission.0);
            let page = omissions.iter().skip(offset).take(limit);
            return OmissionPage {
                total_count: omissions.len() as u64,
                omissions: page
                    .map(|(reason, path)| Omission { reason: *reason, path: path.into() })
                    .collect(),
            };
        }
        let total_count = self.table.read().counts().omitted.values().sum();
        let mut start = Bound::Unbounded;
        let batches = std::iter::from_fn(|| {
            let table = self.table.read();
            let batch: Vec<_> =
                table.iter_omissions(start.clone()).take(MAX_BATCH_LEN).cloned().collect();
            start = Bound::Excluded(batch.last()?.clone());
            Some(batch)
        });
        let page = batches.flatten().skip(offset).take(limit);
        let omissions = page.map(|(reason, path)| Omission { reason, path: (&*path.0).into() });
        OmissionPage { total_count, omissions: omissions.collect() }
    }

    /// Returns an offered file or a held one with `hash`. Never a partial download.
    pub fn find_file(&self, hash: &ContentHash) -> Option<LocalFile> {
        self.find_held_copy(hash).map(|(file, offer)| LocalFile::new(&file, offer))
    }

    pub(super) fn find_held_copy(&self, hash: &ContentHash) -> Option<(ScannedFile, Visibility)> {
        self.find_copy(hash.to_locator(), is_held, ScannedFile::is_unchanged_on_disk)
    }

    /// Returns whether the cache has a file for [`Self::find_file`]. It does not read the disk.
    pub fn has_file(&self, hash: &ContentHash) -> bool {
        self.table.read().find_by_hash(hash).any(|slot| {
            slot.facts.get_content().is_some_and(|file| file.hash() == *hash)
                && is_held(slot, self.resolve_offer(slot.status.offer))
        })
    }

    /// Returns every file that the cache has with `hash`, offered or not. It does not read the disk.
    pub fn list_copies(&self, hash: &ContentHash) -> Vec<LocalFile> {
        let table = self.table.read();
        let copies = table.find_by_hash(hash).filter_map(|slot| {
            let file = slot.facts.scanned.as_ref().filter(|file| file.hash() == *hash)?;
            Some(LocalFile::new(file, self.resolve_offer(slot.status.offer)))
        });
        copies.collect()
    }

    /// Returns the paths of [`Self::list_copies`].
    pub(crate) fn list_scanned_paths(&self, hash: &ContentHash) -> Vec<PathBuf> {
        self.list_copies(hash).into_iter().map(|copy| copy.path).collect()
    }
}

fn is_held(slot: &Slot, offer: Visibility) -> bool {
    let content = slot.facts.held.as_ref().zip(slot.facts.scanned.as_ref());
    offer != Visibility::None || content.is_some_and(|(held, file)| held.hash == file.hash())
}

/// Removes the differences of case, of Unicode composition and between `ё` and `е`.
fn fold_text(text: &str) -> String {
    let fold_letter = |letter| if letter == 'ё' { 'е' } else { letter };
    text.nfc().flat_map(char::to_lowercase).map(fold_letter).collect()
}

/// Returns whether `text` contains `fragment`. Digits count only from the start of a number.
fn contains_fragment(text: &str, fragment: &str) -> bool {
    let is_digit = |character: char| character.is_ascii_digit();
    let mut indexes = text.match_indices(fragment).map(|(index, _)| index);
    indexes.any(|index| !(fragment.starts_with(is_digit) && text[..index].ends_with(is_digit)))
}
