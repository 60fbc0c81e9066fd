//! Answers queries on the event loop, and reads chunks on the reader's thread.

use std::collections::{BTreeSet, HashSet};
use std::path::Path;

use vesna_proto::{ContentHash, FileInfo, Locator, Matches, ReadError, Term};

use super::entry::Entry;
use super::file_table::{Slot, State};
use super::reader::OpenFile;
use super::{Library, Offer};

/// The most files that one query may find changed on disk before it gives up. This bounds its time
/// when a large share has just been unmounted.
const MAX_CHANGED_FILE_COUNT: usize = 16;

impl Library {
    /// Returns whether any file may be offered. It can stay `true` for an hour after the last was.
    pub fn has_files(&self) -> bool {
        let table = self.index.table.read();
        table.totals().file_count > 0
            || self.has_standalone_editions()
            || table.last_offer_end_unix_s() > self.get_unix_time()
    }

    pub(crate) fn find_by_locator(&self, locator: &Locator) -> Option<FileInfo> {
        let is_unchanged =
            |entry: &Entry| self.find_changed_entries(vec![entry.clone()]).is_empty();
        let Some(copy) = self.find_copy(*locator, is_offered, is_unchanged) else {
            return self.find_collections(|candidate, _| candidate == locator).pop();
        };
        Some(match copy {
            (entry, Offer::ByName) => entry.to_file_info(),
            (entry, _) => FileInfo::new_unnamed(entry.hash(), entry.stamp.size),
        })
    }

    pub(crate) fn find_by_terms(&self, terms: &[Term], limit: usize, seed: u64) -> Matches {
        let collections = self.find_collections_by_terms(terms);
        let mut changed_count = 0;
        loop {
            let table = self.index.table.read();
            let (mut matches, entries) =
                select_files(collections.clone(), table.find_by_terms(terms, seed), limit);
            drop(table);
            let changed_entries = self.find_changed_entries(entries);
            if changed_entries.is_empty() {
                return matches;
            }
            changed_entries.iter().for_each(|entry| self.suspend_entry(entry, State::Missing));
            changed_count += changed_entries.len();
            if changed_count >= MAX_CHANGED_FILE_COUNT {
                let hashes: HashSet<_> = changed_entries.iter().map(Entry::hash).collect();
                matches.files.retain(|file| !hashes.contains(&file.hash));
                return Matches { is_truncated: true, ..matches };
            }
        }
    }

    /// Adds the hashes of the files with all of `terms` to `hashes`, until that has `max_count`.
    /// It does not check their stamps.
    pub(crate) fn collect_hashes(
        &self,
        terms: &[Term],
        max_count: usize,
        hashes: &mut BTreeSet<ContentHash>,
    ) {
        hashes.extend(self.find_collections_by_terms(terms).iter().map(|file| file.hash));
        let table = self.index.table.read();
        let mut entries = table.find_by_terms(terms, 0);
        while hashes.len() < max_count
            && let Some(entry) = entries.next()
        {
            hashes.insert(entry.hash());
        }
    }

    fn find_collections_by_terms(&self, terms: &[Term]) -> Vec<FileInfo> {
        self.find_collections(|_, own_terms| {
            !terms.is_empty() && terms.iter().all(|term| own_terms.contains(term))
        })
    }

    /// Returns those of `entries` whose files have changed, as far as the disk tells in time.
    fn find_changed_entries(&self, mut entries: Vec<Entry>) -> Vec<Entry> {
        if entries.is_empty() {
            return entries;
        }
        let schedule = self.schedule.clone();
        let check = move || {
            entries.retain(|entry| !entry.is_unchanged_on_disk());
            if !entries.is_empty() {
                schedule.report_change();
            }
            entries
        };
        self.stamp_checker.run_check(check).unwrap_or_default()
    }

    fn find_offered_copy(&self, locator: Locator) -> Option<(Entry, Offer)> {
        self.find_copy(locator, is_offered, Entry::is_unchanged_on_disk)
    }

    /// Returns an unchanged copy that `is_eligible` accepts, and prefers the widest offer.
    pub(super) fn find_copy(
        &self,
        locator: Locator,
        is_eligible: fn(&Slot, Offer) -> bool,
        is_unchanged: impl Fn(&Entry) -> bool,
    ) -> Option<(Entry, Offer)> {
        let find_next = || {
            let table = self.index.table.read();
            (table.find_by_locator(locator))
                .filter(|slot| slot.state == State::Present)
                .map(|slot| (slot, self.resolve_offer(slot.offer)))
                .filter(|&(slot, offer)| is_eligible(slot, offer))
                .min_by_key(|&(_, offer)| (offer != Offer::ByName, offer == Offer::None))
                .map(|(slot, offer)| (slot.entry.clone(), offer))
        };
        std::iter::from_fn(find_next).take(MAX_CHANGED_FILE_COUNT).find(|(entry, _)| {
            let is_unchanged = is_unchanged(entry);
            if !is_unchanged {
                self.suspend_entry(entry, State::Missing);
            }
            is_unchanged
        })
    }

    /// Stops offering `entry` until a scan has examined its file.
    pub(super) fn suspend_entry(&self, entry: &Entry, state: State) {
        self.index.set_state(entry, state);
        self.schedule.report_change();
    }

    /// Stops offering the file at `path`, which was found not to match its hash.
    pub(crate) fn report_corruption(&self, path: &Path) {
        if let Some(entry) = self.index.get_entry(path.as_os_str()) {
            self.suspend_entry(&entry, State::Unverified);
        }
    }

    pub(crate) fn read_chunk(
        &self,
        hash: &ContentHash,
        index: u32,
        output: &mut Vec<u8>,
    ) -> Result<(), ReadError> {
        if let Some(result) = self.read_collection_chunk(hash, index, output) {
            return result;
        }
        // An index out of range is the peer's error, and must not suspend the file.
        self.use_file(hash, |file| {
            file.has_chunk(index).then(|| file.read_chunk(index, output)).transpose()
        })?
        .ok_or(ReadError::Unavailable)
    }

    /// Applies `operation` to each offered copy of `hash` until it succeeds, and suspends the
    /// copies for which it fails.
    fn use_file<T>(
        &self,
        hash: &ContentHash,
        mut operation: impl FnMut(&mut OpenFile) -> Result<T, ReadError>,
    ) -> Result<T, ReadError> {
        let mut last_error = ReadError::Unavailable;
        for _ in 0..MAX_CHANGED_FILE_COUNT {
            let failure = match self.open_offered_file(hash) {
                Ok(file) if self.has_offer_ended(&file.entry) => None,
                Ok(mut file) => match operation(&mut file) {
                    Ok(value) => return Ok(value),
                    Err(error) => Some((Box::new(Entry::clone(&file.entry)), error)),
                },
                Err(None) => break,
                Err(failure) => failure,
            };
            self.open_files.lock().0.remove(hash);
            if let Some((entry, error)) = failure {
                // If the size and the time are the same, only hashing can tell what is wrong.
                self.suspend_entry(&entry, State::Unverified);
                last_error = error;
            }
        }
        Err(last_error)
    }

    /// Returns an offered copy of `hash`, or fails with the copy that cannot be opened, if any.
    ///
    /// The cache is not locked while a file is opened or read, so that a slow one blocks no other.
    fn open_offered_file(
        &self,
        hash: &ContentHash,
    ) -> Result<OpenFile, Option<(Box<Entry>, ReadError)>> {
        let mut cache = self.open_files.lock();
        let revision = self.index.table.read().revision();
        if std::mem::replace(&mut cache.1, revision) != revision {
            cache.0.clear();
        }
        if let Ok(file) = cache.0.get_or_open(hash, || Err(())) {
            return Ok(file.clone());
        }
        drop(cache);
        let (entry, _) = self.find_offered_copy(hash.to_locator()).ok_or(None)?;
        let file = OpenFile::open(entry.clone(), &self.index)
            .map_err(|error| Some((Box::new(entry), error)))?;
        let (files, cached_revision) = &mut *self.open_files.lock();
        // After a change of the library, the copy may no longer be offered, and must not stay open.
        match *cached_revision == revision && self.index.table.read().revision() == revision {
            true => files.get_or_open(hash, || Ok(file)).cloned(),
            false => Ok(file),
        }
    }

    /// Returns whether the offer of `entry` ended while it was open, as a download's does.
    fn has_offer_ended(&self, entry: &Entry) -> bool {
        let offer = self.index.table.read().find_by_path(&entry.path).map(|(_, slot)| slot.offer);
        self.resolve_offer(offer.unwrap_or_default()) == Offer::None
    }

    pub(super) fn close_files(&self) {
        self.open_files.lock().0.clear();
    }
}

fn is_offered(_: &Slot, offer: Offer) -> bool {
    offer != Offer::None
}

/// Returns up to `limit` distinct files, first from `collections` and then from `entries`, and
/// the entries among them.
fn select_files<'a>(
    mut collections: Vec<FileInfo>,
    entries: impl Iterator<Item = &'a Entry>,
    limit: usize,
) -> (Matches, Vec<Entry>) {
    let is_truncated = collections.len() > limit;
    collections.truncate(limit);
    let mut matches = Matches { files: collections, is_truncated };
    let (mut hashes, mut selected_entries) = (HashSet::new(), Vec::new());
    for entry in entries {
        if hashes.contains(&entry.hash) {
            continue;
        }
        if matches.files.len() == limit {
            matches.is_truncated = true;
            break;
        }
        hashes.insert(entry.hash);
        matches.files.push(entry.to_file_info());
        selected_entries.push(entry.clone());
    }
    (matches, selected_entries)
}
