//! The rule of a collection, as pure functions: its work is *listed ∩ selected − saved − declined*.
//!
//! Files are identified by their index in the [`Listing`].

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::path::Path;

use serde::{Deserialize, Serialize};
use vesna_proto::ContentHash;

use crate::{DownloadFailure, DownloadState, FileRecord, Label, Presence, Selection};

/// The limit of [`Choices::unlisted_declined`]: the files of one whole edition.
const MAX_UNLISTED_DECLINED_COUNT: usize = 10_000;

/// The content of a valid collection. Its text is untrusted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    /// The title.
    pub title: String,
    /// The key whose signature is valid, if the collection is signed.
    pub publisher_key: Option<String>,
    /// Orders the editions that have one key and one title.
    pub serial: u64,
    /// The files, in order.
    pub files: Vec<ListedFile>,
    /// The number of further files, if the list was imported without the collection's content, or
    /// its names are erased.
    #[serde(default)]
    pub unknown_file_count: usize,
    /// Those of them whose names went with the collection's last download.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub erased_files: Vec<ErasedFile>,
}

/// What the next edition needs of a file of a [`Listing`], so that it keeps that file's choice.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErasedFile {
    hash: ContentHash,
    /// The hash of its path, by which a correction is recognized.
    path_hash: ContentHash,
    is_declined: bool,
    is_never_selected: bool,
}

/// One file of a [`Listing`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedFile {
    /// The content.
    pub hash: ContentHash,
    /// The path in the collection, joined by `/`.
    pub path: String,
    /// The size in bytes.
    pub size: u64,
    /// The path under which it is saved, if `path` is not valid on every system.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sanitized_path: Option<String>,
}

/// Work that was asked for and is not done.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pending {
    /// Running, paused, cancelled or failed.
    pub state: DownloadState,
    /// What is displayed until a transfer has counted the stored chunks.
    pub verified_bytes: u64,
    /// Why it has failed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub failure: Option<Box<DownloadFailure>>,
}

/// What commands have decided about the files of a [`Listing`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Choices {
    /// The files that a command has selected. One leaves when it is saved, so that neither a
    /// restart nor the next edition fetches a file that was deleted by hand.
    pub selected: BTreeMap<usize, Pending>,
    /// The files that a command has deleted, cancelled or left out.
    pub declined: BTreeSet<usize>,
    /// The declined content that earlier editions have listed and this one does not, the most
    /// recently dropped first. It is declined if it returns.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unlisted_declined: Vec<ContentHash>,
    /// The files that a prefetch may select. They were left out, or arrived with a prefetch's edition.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub never_selected: BTreeSet<usize>,
    /// The content that a prefetch has selected, and that no command has named since.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub prefetched: BTreeSet<ContentHash>,
}

impl Listing {
    /// Returns the listing without the name of any file. Each of them keeps its part of `choices`.
    pub(crate) fn erase_names(&self, choices: &Choices) -> Self {
        let erased_files = self.files.iter().enumerate().map(|(index, file)| ErasedFile {
            hash: file.hash,
            path_hash: file.hash_path(),
            is_declined: choices.declined.contains(&index),
            is_never_selected: choices.never_selected.contains(&index),
        });
        Self {
            title: self.title.clone(),
            publisher_key: self.publisher_key.clone(),
            serial: self.serial,
            files: Vec::new(),
            unknown_file_count: self.unknown_file_count + self.files.len(),
            erased_files: self.erased_files.iter().cloned().chain(erased_files).collect(),
        }
    }

    /// Like [`Self::find_predecessors`], among the erased files of `earlier`.
    fn find_erased_predecessors<'a>(&self, earlier: &'a Self) -> Vec<Option<&'a ErasedFile>> {
        let hashes: HashSet<ContentHash> = self.files.iter().map(|file| file.hash).collect();
        let iter_erased = || earlier.erased_files.iter();
        let by_hash: HashMap<_, _> = iter_erased().map(|file| (file.hash, file)).collect();
        let by_path: HashMap<_, _> = (iter_erased().filter(|file| !hashes.contains(&file.hash)))
            .map(|file| (file.path_hash, file))
            .collect();
        let find_predecessor = |file: &ListedFile| {
            by_hash.get(&file.hash).or_else(|| by_path.get(&file.hash_path())).copied()
        };
        self.files.iter().map(find_predecessor).collect()
    }

    pub(crate) fn find_unmatched_path<'a>(&self, selection: &'a Selection) -> Option<&'a str> {
        selection.find_unmatched_path(self.files.iter().map(|file| (&*file.path, file.hash)))
    }

    /// Returns the files that `selection` names.
    pub(crate) fn list_named_files(&self, selection: &Selection) -> Vec<usize> {
        let is_named =
            |&index: &usize| selection.names_file(&self.files[index].path, self.files[index].hash);
        (0..self.files.len()).filter(is_named).collect()
    }

    /// Returns the index of the file that each of `records`, all below `directory`, is the copy of.
    ///
    /// A file is saved if a record has its hash. Paths decide only between files with one hash.
    pub(crate) fn match_records(
        &self,
        directory: &Path,
        records: &[FileRecord],
    ) -> Vec<Option<usize>> {
        let mut unsaved_indexes: HashMap<ContentHash, Vec<usize>> = HashMap::new();
        for (index, file) in self.files.iter().enumerate() {
            unsaved_indexes.entry(file.hash).or_default().push(index);
        }
        let mut matches = vec![None; records.len()];
        for (is_present, needs_path) in [(true, true), (true, false), (false, true), (false, false)]
        {
            for (record, matched_index) in records.iter().zip(&mut matches) {
                if matched_index.is_some() || (record.presence == Presence::Present) != is_present {
                    continue;
                }
                let Some(indexes) = unsaved_indexes.get_mut(&record.hash) else { continue };
                let position = indexes.iter().position(|&index| {
                    !needs_path || self.files[index].is_saved_as(directory, &record.file.path)
                });
                *matched_index = position.map(|position| indexes.remove(position));
            }
        }
        matches
    }

    /// Returns, for each file, the index of the file of `earlier` that it repeats, renames or corrects.
    ///
    /// The author of an unsigned collection must not learn from corrections what was declined.
    fn find_predecessors(&self, earlier: &Self, declined: &BTreeSet<usize>) -> Vec<Option<usize>> {
        let (mut indexes_by_path, mut indexes_by_hash) = (HashMap::new(), HashMap::new());
        for (index, file) in earlier.files.iter().enumerate() {
            indexes_by_path.insert(&file.path, index);
            // Content is declined only if each of its copies is.
            if !declined.contains(&index) || !indexes_by_hash.contains_key(&file.hash) {
                indexes_by_hash.insert(file.hash, index);
            }
        }
        let is_repeated = |file: &&ListedFile| {
            indexes_by_path
                .get(&file.path)
                .is_some_and(|&index| earlier.files[index].hash == file.hash)
        };
        // Other content under the former path of one of these is a new file.
        let moved_hashes: HashSet<ContentHash> =
            self.files.iter().filter(|file| !is_repeated(file)).map(|file| file.hash).collect();
        let find_predecessor = |file: &ListedFile| {
            let same_path = indexes_by_path.get(&file.path).copied();
            let repeated = same_path.filter(|_| is_repeated(&file));
            let renamed = indexes_by_hash.get(&file.hash).copied();
            let corrected = same_path.filter(|&index| {
                self.publisher_key.is_some() && !moved_hashes.contains(&earlier.files[index].hash)
            });
            repeated.or(renamed).or(corrected)
        };
        self.files.iter().map(find_predecessor).collect()
    }
}

impl ListedFile {
    fn hash_path(&self) -> ContentHash {
        ContentHash::from_content(self.path.as_bytes())
    }

    pub(crate) fn to_label(&self) -> Label {
        let (directory, name) = self.path.rsplit_once('/').unwrap_or(("", &self.path));
        Label { name: name.into(), directory: directory.into(), size: Some(self.size) }
    }

    /// Returns whether `path` is the path that the file has in the collection's `directory`.
    pub(crate) fn is_saved_as(&self, directory: &Path, path: &Path) -> bool {
        path.strip_prefix(directory) == Ok(self.get_relative_path())
    }

    /// Returns the path of the file relative to the collection's directory.
    pub fn get_relative_path(&self) -> &Path {
        Path::new(self.get_saved_path())
    }

    pub(crate) fn get_saved_path(&self) -> &str {
        self.sanitized_path.as_ref().unwrap_or(&self.path)
    }
}

impl Pending {
    pub(crate) const RUNNING: Self =
        Self { state: DownloadState::Running, verified_bytes: 0, failure: None };
}

/// What the node has of the edition that a new one follows.
pub(crate) struct EarlierEdition<'a> {
    pub(crate) listing: &'a Listing,
    pub(crate) choices: Choices,
    /// Of the files that have a record.
    pub(crate) presences: BTreeMap<usize, Presence>,
}

impl Choices {
    /// Returns the choices for `listing` before `selections` name any file. A file keeps the choice
    /// of its predecessor. A new file is selected, or declined if all `selections` are paths or
    /// it was declined before an edition dropped it. A prefetch, which has no `selections`, and an
    /// import add no work.
    pub(crate) fn for_edition(
        listing: &Listing,
        earlier: Option<&EarlierEdition>,
        selections: &[Selection],
    ) -> Self {
        let selections = Vec::from_iter(selections.iter().filter(|own| !own.is_import()));
        let selects_new_files =
            selections.iter().any(|selection| !matches!(selection, Selection::Paths(_)));
        let predecessors = earlier
            .map(|earlier| listing.find_predecessors(earlier.listing, &earlier.choices.declined));
        let erased_predecessors =
            earlier.map(|earlier| listing.find_erased_predecessors(earlier.listing));
        let mut choices = Self::default();
        let mut declined_hashes = HashSet::new();
        if let Some(earlier) = earlier {
            choices.unlisted_declined = earlier.list_unlisted_declined(listing);
            choices.prefetched = earlier.choices.prefetched.clone();
            declined_hashes.extend(earlier.choices.unlisted_declined.iter().copied());
        }
        for (index, file) in listing.files.iter().enumerate() {
            let predecessor = predecessors.as_ref().and_then(|indexes| indexes[index]);
            let erased = erased_predecessors.as_ref().and_then(|files| files[index]);
            let (is_declined, is_never_selected, pending) = match earlier.zip(predecessor) {
                Some((earlier, predecessor)) => {
                    let is_declined = earlier.choices.declined.contains(&predecessor);
                    let pending = earlier.find_work(predecessor, file).filter(|_| !is_declined);
                    let is_deferred = pending.is_some()
                        && !earlier.is_work_requested(predecessor, file, !selections.is_empty());
                    (
                        is_declined,
                        is_deferred || earlier.choices.never_selected.contains(&predecessor),
                        pending.filter(|_| !is_deferred),
                    )
                }
                None if let Some(file) = erased => (file.is_declined, file.is_never_selected, None),
                None if declined_hashes.contains(&file.hash) => (true, false, None),
                None if selects_new_files => (false, false, Some(Pending::RUNNING)),
                None => (!selections.is_empty(), true, None),
            };
            choices.declined.extend(is_declined.then_some(index));
            choices.never_selected.extend(is_never_selected.then_some(index));
            choices.selected.extend(pending.map(|pending| (index, pending)));
        }
        choices
    }
}

impl EarlierEdition<'_> {
    /// Returns the [`Choices::unlisted_declined`] of the edition `listing`, which follows this one.
    fn list_unlisted_declined(&self, listing: &Listing) -> Vec<ContentHash> {
        // Content is declined only if each of its copies is.
        let kept_files = (self.listing.files.iter().enumerate())
            .filter(|(index, _)| !self.choices.declined.contains(index))
            .map(|(_, file)| file);
        let mut skipped_hashes: HashSet<ContentHash> =
            kept_files.chain(&listing.files).map(|file| file.hash).collect();
        let erased_files = self.listing.erased_files.iter().filter(|file| file.is_declined);
        (self.listing.files.iter().map(|file| file.hash))
            .chain(erased_files.map(|file| file.hash))
            .chain(self.choices.unlisted_declined.iter().copied())
            .filter(|&hash| skipped_hashes.insert(hash))
            .take(MAX_UNLISTED_DECLINED_COUNT)
            .collect()
    }

    /// Returns whether the work for `successor` of the file `index` is a command's, or goes on with
    /// a prefetch. Any other could exceed the limits of a prefetch.
    fn is_work_requested(&self, index: usize, successor: &ListedFile, is_command: bool) -> bool {
        let file = &self.listing.files[index];
        let is_selected = self.choices.selected.contains_key(&index);
        if self.choices.prefetched.contains(&file.hash) {
            is_selected && file == successor
        } else {
            is_selected || is_command
        }
    }

    /// Returns the work for `successor`, which repeats, renames, copies or corrects the file `index`.
    fn find_work(&self, index: usize, successor: &ListedFile) -> Option<Pending> {
        let is_correction = self.listing.files[index].hash != successor.hash;
        match (self.presences.get(&index), self.choices.selected.get(&index)) {
            // It is no work if a record has its hash.
            (Some(Presence::Present), _) => Some(Pending::RUNNING),
            (_, Some(pending)) if is_correction => {
                Some(Pending { verified_bytes: 0, ..pending.clone() })
            }
            (_, Some(pending)) => Some(pending.clone()),
            (Some(Presence::Altered | Presence::DiskAbsent), None) if is_correction => {
                Some(Pending::RUNNING)
            }
            _ => None,
        }
    }
}

/// Identifies the editions that have one key, or none, and one title.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SeriesId([u8; 16]);

impl SeriesId {
    /// Returns the series of the collections with `publisher_key` and `title`.
    pub fn new(publisher_key: Option<&str>, title: &str) -> Self {
        let mut hasher = blake3::Hasher::new_derive_key("vesna series ID");
        let key = publisher_key.unwrap_or_default();
        hasher.update(&(key.len() as u64).to_le_bytes());
        hasher.update(key.as_bytes()).update(title.as_bytes());
        let mut id = [0; 16];
        hasher.finalize_xof().fill(&mut id);
        Self(id)
    }
}

impl Listing {
    /// Returns the series of which this is an edition.
    pub fn compute_series_id(&self) -> SeriesId {
        SeriesId::new(self.publisher_key.as_deref(), &self.title)
    }
}
