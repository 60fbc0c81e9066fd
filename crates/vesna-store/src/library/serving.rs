//! Answers queries, and reads the chunks that other nodes fetch.

use std::collections::{BTreeSet, HashSet};
use std::path::Path;
use std::time::Duration;

use vesna_proto::{ContentHash, FileInfo, Locator, Matches, ReadError, Term};

use super::cache::ScannedFile;
use super::file_table::{FileTable, Slot};
use super::reader::OpenFile;
use super::status::Observation;
use super::{Library, Visibility};

/// The most changed files that one query or read handles. The next scan finds the others.
const MAX_CHANGED_FILE_COUNT: usize = 16;

/// For how long a query waits to mark a changed file, which the next scan does anyway.
const SUSPENSION_TIMEOUT: Duration = Duration::from_millis(2);

impl Library {
    /// Returns whether any file may be offered. It can stay `true` for an hour after the last was.
    pub fn has_files(&self) -> bool {
        let offer_end_unix_s = self.table.read().last_offer_end_unix_s();
        self.get_totals().file_count > 0
            || self.has_standalone_editions()
            || offer_end_unix_s > self.get_unix_time()
    }

    pub(crate) fn find_by_locator(&self, locator: &Locator) -> Option<FileInfo> {
        let is_unchanged =
            |scanned: &ScannedFile| self.find_changed_files(vec![scanned.clone()]).is_empty();
        let Some(copy) = self.find_copy(*locator, is_offered, is_unchanged) else {
            return self.find_collections(|candidate, _| candidate == locator).pop();
        };
        Some(match copy {
            (scanned, Visibility::ByName) => scanned.to_file_info(),
            (scanned, _) => FileInfo::new_unnamed(scanned.hash(), scanned.stat.size),
        })
    }

    pub(crate) fn find_by_terms(&self, terms: &[Term], limit: usize, seed: u64) -> Matches {
        let collections = self.find_collections_by_terms(terms);
        let mut changed_count = 0;
        loop {
            let table = self.table.read();
            let (mut matches, files) =
                select_files(&table, collections.clone(), table.find_by_terms(terms, seed), limit);
            drop(table);
            let changed_files = self.find_changed_files(files);
            if changed_files.is_empty() {
                return matches;
            }
            changed_files.iter().for_each(|scanned| self.suspend_file(scanned));
            changed_count += changed_files.len();
            if changed_count >= MAX_CHANGED_FILE_COUNT {
                let hashes: HashSet<_> = changed_files.iter().map(ScannedFile::hash).collect();
                matches.files.retain(|file| !hashes.contains(&file.hash));
                return Matches { is_truncated: true, ..matches };
            }
        }
    }

    /// Adds the hashes of the files with all of `terms` to `hashes`, until that has `max_count`.
    /// It does not check their stats.
    pub(crate) fn collect_hashes(
        &self,
        terms: &[Term],
        max_count: usize,
        hashes: &mut BTreeSet<ContentHash>,
    ) {
        hashes.extend(self.find_collections_by_terms(terms).iter().map(|file| file.hash));
        let table = self.table.read();
        let mut files = table.find_by_terms(terms, 0);
        while hashes.len() < max_count
            && let Some(scanned) = files.next()
        {
            hashes.insert(scanned.hash());
        }
    }

    fn find_collections_by_terms(&self, terms: &[Term]) -> Vec<FileInfo> {
        self.find_collections(|_, own_terms| {
            !terms.is_empty() && terms.iter().all(|term| own_terms.contains(term))
        })
    }

    /// Returns those of `files` whose files have changed, as far as the disk tells in time.
    fn find_changed_files(&self, mut files: Vec<ScannedFile>) -> Vec<ScannedFile> {
        if files.is_empty() {
            return files;
        }
        let schedule = self.schedule.clone();
        let check = move || {
            files.retain(|scanned| !scanned.is_unchanged_on_disk());
            files.iter().for_each(|scanned| schedule.report_change(scanned.path()));
            files
        };
        self.stat_checker.run_check(check).unwrap_or_default()
    }

    fn find_offered_copy(&self, locator: Locator) -> Option<(ScannedFile, Visibility)> {
        self.find_copy(locator, is_offered, ScannedFile::is_unchanged_on_disk)
    }

    /// Returns an unchanged copy that `is_eligible` accepts, and prefers the widest offer.
    pub(super) fn find_copy(
        &self,
        locator: Locator,
        is_eligible: fn(&Slot, Visibility) -> bool,
        is_unchanged: impl Fn(&ScannedFile) -> bool,
    ) -> Option<(ScannedFile, Visibility)> {
        let mut changed_paths = Vec::new();
        while changed_paths.len() < MAX_CHANGED_FILE_COUNT {
            let table = self.table.read();
            let copies = table.find_by_locator(locator).filter_map(|slot| {
                let file =
                    slot.facts.get_content().filter(|file| file.hash().to_locator() == locator)?;
                let offer = self.resolve_served_offer(&table, slot);
                (is_eligible(slot, offer) && !changed_paths.contains(&file.path))
                    .then_some((file, offer))
            });
            let (file, offer) = copies.min_by_key(|&(_, offer)| {
                (offer != Visibility::ByName, offer == Visibility::None)
            })?;
            let file = file.clone();
            drop(table);
            if is_unchanged(&file) {
                return Some((file, offer));
            }
            self.suspend_file(&file);
            changed_paths.push(file.path);
        }
        None
    }

    /// Stops offering `file` until a scan has examined it.
    fn suspend_file(&self, file: &ScannedFile) {
        if let Some(mut table) = self.table.try_write_for(SUSPENSION_TIMEOUT) {
            table.update_slot(&file.path, |facts| {
                if facts.get_content().is_some_and(|own| own.stat == file.stat) {
                    facts.observation = Observation::Outdated;
                }
            });
        }
        self.schedule.report_change(file.path());
    }

    /// Stops offering the file at `path`, which was found not to match its hash, and hashes it again.
    pub(crate) fn report_corruption(&self, path: &Path) {
        self.table.write().update_slot(&path.as_os_str().into(), |facts| {
            facts.scanned = None;
            facts.observation = Observation::Outdated;
        });
        self.schedule.report_change(path);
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
                Ok(file) if self.has_offer_ended(&file.scanned) => None,
                Ok(mut file) => match operation(&mut file) {
                    Ok(value) => return Ok(value),
                    Err(error) => Some((Box::new(ScannedFile::clone(&file.scanned)), error)),
                },
                Err(None) => break,
                Err(failure) => failure,
            };
            self.close_file(hash);
            if let Some((scanned, error)) = failure {
                // If the size and the time are the same, only hashing can tell what is wrong.
                self.report_corruption(scanned.path());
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
    ) -> Result<OpenFile, Option<(Box<ScannedFile>, ReadError)>> {
        let mut cache = self.open_files.lock();
        let revision = self.table.read().revision();
        if std::mem::replace(&mut cache.1, revision) != revision {
            cache.0.clear();
        }
        if let Ok(file) = cache.0.get_or_open(hash, || Err(())) {
            return Ok(file.clone());
        }
        drop(cache);
        let (scanned, _) = self.find_offered_copy(hash.to_locator()).ok_or(None)?;
        let file = OpenFile::open(scanned.clone(), &self.cache)
            .map_err(|error| Some((Box::new(scanned), error)))?;
        let (files, cached_revision) = &mut *self.open_files.lock();
        // After a change of the library, the copy may no longer be offered, and must not stay open.
        match *cached_revision == revision && self.table.read().revision() == revision {
            true => files.get_or_open(hash, || Ok(file)).cloned(),
            false => Ok(file),
        }
    }

    /// Returns whether the offer of `scanned` ended while it was open, as a download's does.
    fn has_offer_ended(&self, scanned: &ScannedFile) -> bool {
        let table = self.table.read();
        let slot = table.find_by_path(&scanned.path);
        slot.is_none_or(|slot| self.resolve_served_offer(&table, slot) == Visibility::None)
    }

    pub(super) fn resolve_served_offer(&self, table: &FileTable, slot: &Slot) -> Visibility {
        match &slot.facts.scanned {
            Some(file) if table.is_suspended(file) => Visibility::None,
            _ => self.resolve_offer(slot.status.offer),
        }
    }

    /// Makes the next read of `hash` come from the file, and not from a small file's cached content.
    pub(crate) fn close_file(&self, hash: &ContentHash) {
        self.open_files.lock().0.remove(hash);
    }

    pub(super) fn close_files(&self) {
        self.open_files.lock().0.clear();
    }
}

fn is_offered(_: &Slot, offer: Visibility) -> bool {
    offer != Visibility::None
}

/// Returns up to `limit` distinct files, first from `collections` and then from `files`, and
/// the files among them. A suspended file counts toward `limit`, which bounds the time.
fn select_files<'a>(
    table: &FileTable,
    mut collections: Vec<FileInfo>,
    files: impl Iterator<Item = &'a ScannedFile>,
    limit: usize,
) -> (Matches, Vec<ScannedFile>) {
    let is_truncated = collections.len() > limit;
    collections.truncate(limit);
    let mut matches = Matches { files: collections, is_truncated };
    let max_file_count = limit - matches.files.len();
    let (mut hashes, mut selected_files) = (HashSet::new(), Vec::new());
    for scanned in files {
        if hashes.contains(&scanned.hash) {
            continue;
        }
        if hashes.len() == max_file_count {
            matches.is_truncated = true;
            break;
        }
        hashes.insert(scanned.hash);
        if !table.is_suspended(scanned) {
            matches.files.push(scanned.to_file_info());
            selected_files.push(scanned.clone());
        }
    }
    (matches, selected_files)
}
