//! The lists that the user sees.

use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;
use vesna_proto::{ContentHash, FileInfo, terms};

use super::entry::Entry;
use super::file_table::{Slot, State};
use super::paths::{resolve_path, serialize_path_lossily};
use super::{Library, Offer, Omission, OmissionPage, Totals};

/// A complete file on this node's disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LocalFile {
    /// Its description. Other nodes get all of it only if `offer` is [`Offer::ByName`].
    #[serde(flatten)]
    pub file: FileInfo,
    /// Where it is. This need not be valid Unicode.
    #[serde(serialize_with = "serialize_path_lossily")]
    pub path: PathBuf,
    /// How other nodes can get it.
    pub offer: Offer,
}

impl LocalFile {
    pub(super) fn new(entry: &Entry, offer: Offer) -> Self {
        Self { file: entry.to_file_info(), path: entry.path().to_owned(), offer }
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
        self.index.table.read().totals()
    }

    /// Returns a number that changes whenever the list of offered files does, except by the clock.
    pub fn get_revision(&self) -> u64 {
        self.index.table.read().revision()
    }

    /// Returns up to `limit` offered files from `offset` on, recent downloads included.
    ///
    /// A file matches `filter` as it would match a search, or if its text contains every word.
    pub fn list_files(&self, filter: &str, offset: usize, limit: usize) -> Page {
        let (terms, folded_filter) = (terms::extract_terms(filter), fold_text(filter));
        let fragments: Vec<&str> = folded_filter.split_whitespace().collect();
        let contains_fragments = |entry: &Entry| {
            let FileInfo { name, directory, tags, .. } = entry.to_file_info();
            let fields = [directory, name, tags.title, tags.artist, tags.album, tags.date];
            let text = fold_text(&fields.join("/"));
            fragments.iter().all(|fragment| contains_fragment(&text, fragment))
        };
        let mut page = Page::default();
        self.index.visit_slots(&terms, |slot, has_terms| {
            let offer = self.resolve_offer(slot.current_offer());
            if offer != Offer::None
                && (fragments.is_empty() || has_terms || contains_fragments(&slot.entry))
            {
                if page.total_count >= offset as u64 && page.files.len() < limit {
                    page.files.push(LocalFile::new(&slot.entry, offer));
                }
                page.total_count += 1;
            }
        });
        page
    }

    /// Returns up to `limit` omissions from `offset` on, among those at and below `path`.
    pub fn list_omissions(&self, path: Option<&Path>, offset: usize, limit: usize) -> OmissionPage {
        let path = path.map(resolve_path);
        let mut omissions: Vec<Omission> = (self.schedule.lock().shares.iter())
            .flat_map(|share| &share.omissions.listed)
            .filter(|omission| path.as_ref().is_none_or(|path| omission.path.starts_with(path)))
            .cloned()
            .collect();
        omissions.sort_unstable();
        let total_count = omissions.len() as u64;
        OmissionPage {
            total_count,
            omissions: omissions.into_iter().skip(offset).take(limit).collect(),
        }
    }

    /// Returns an offered file or a completed download with `hash`. Never a partial download.
    pub fn find_file(&self, hash: &ContentHash) -> Option<LocalFile> {
        self.find_held_copy(hash).map(|(entry, offer)| LocalFile::new(&entry, offer))
    }

    pub(super) fn find_held_copy(&self, hash: &ContentHash) -> Option<(Entry, Offer)> {
        self.find_copy(hash.to_locator(), is_held, Entry::is_unchanged_on_disk)
    }

    /// Returns whether the index has a file for [`Self::find_file`]. It does not read the disk.
    pub fn has_file(&self, hash: &ContentHash) -> bool {
        (self.index.table.read().find_by_hash(hash)).any(|slot| {
            slot.state == State::Present && is_held(slot, self.resolve_offer(slot.offer))
        })
    }
}

fn is_held(slot: &Slot, offer: Offer) -> bool {
    offer != Offer::None || slot.is_download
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
