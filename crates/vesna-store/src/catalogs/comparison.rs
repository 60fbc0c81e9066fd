//! Compares one entry of a catalog with the library. It reads no history, and writes nothing.
//!
//! A file that the library does not know is somebody else's, and one that is only missing from its
//! disk is not outdated.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use vesna_proto::{ContentHash, FileInfo};

use super::paths::{
    compute_digest, format_listed_path, has_suffix_digest, iter_title_splits, join_path,
    to_listed_path, to_title_stem,
};
use super::records::{Decision, Finding, Findings, Members, Records, Removal};
use crate::library::{EntryState, LibraryEntry};
use crate::{COLLECTION_SUFFIX, Library, PublisherKey};

/// All that a comparison depends on, apart from the library's entries and exclusions.
#[derive(Clone, Default, PartialEq)]
pub(super) struct Context {
    pub(super) records: Records,
    /// The stems of the titles of the user's collections, without and with hidden directory names.
    own_titles: BTreeSet<String>,
    hidden_titles: BTreeSet<String>,
    /// The directories of the collections with each of `own_titles`.
    title_directories: BTreeMap<String, BTreeSet<PathBuf>>,
    /// The stems of the titles of the listed collections.
    listed_titles: BTreeSet<String>,
    own_keys: Vec<PublisherKey>,
}

impl Context {
    pub(super) fn read<'a>(
        library: &Library,
        records: Records,
        collections: impl Iterator<Item = &'a FileInfo>,
    ) -> Self {
        let to_stems =
            |titles: BTreeSet<String>| titles.iter().map(|it| to_title_stem(it)).collect();
        let mut title_directories = BTreeMap::<_, BTreeSet<_>>::new();
        for (title, directory) in library.list_own_title_directories() {
            title_directories.entry(to_title_stem(&title)).or_default().insert(directory);
        }
        Self {
            records,
            title_directories,
            own_titles: to_stems(library.list_own_titles()),
            hidden_titles: to_stems(library.list_hidden_titles()),
            listed_titles: collections.filter_map(get_title).map(str::to_owned).collect(),
            own_keys: library.list_own_keys(),
        }
    }

    /// Returns whether a collection that `key` has signed, or an unsigned one, may be the user's.
    pub(super) fn may_be_own(&self, key: Option<PublisherKey>) -> bool {
        key.is_none_or(|key| self.own_keys.contains(&key))
    }

    /// Returns the stem of the user's title with which `path` starts.
    pub(super) fn find_own_title(&self, path: &str) -> Option<String> {
        iter_title_splits(path).map(|(title, _)| title).find(|it| self.own_titles.contains(it))
    }

    /// Returns whether the user's `title` is the name of a directory that does not contain `path`.
    fn is_other_directory_name(&self, title: &str, path: &Path) -> bool {
        self.title_directories.get(title).is_some_and(|directories| {
            let mut names = directories.iter().filter_map(|it| it.file_name()?.to_str());
            names.any(|name| to_title_stem(name) == title)
                && !directories.iter().any(|directory| path.starts_with(directory))
        })
    }

    /// Returns the number of the removal of `title`, if the user has removed or hidden it.
    pub(super) fn find_title_removal(&self, title: &str) -> Option<u64> {
        let number = self.records.removals.get(&Removal::from_title(title)).copied();
        (number.or(self.hidden_titles.contains(title).then_some(0)))
            .filter(|_| !self.own_titles.contains(title))
    }
}

/// The library, as the entries of the catalog `title` are compared with it.
pub(super) struct Comparison<'a> {
    pub(super) library: &'a Library,
    pub(super) context: &'a Context,
    pub(super) title: &'a str,
}

impl Comparison<'_> {
    /// Returns whether the library has, or has had, the file `hash`.
    pub(super) fn is_known(&self, hash: &ContentHash) -> bool {
        self.library.find_entry(hash).is_some()
            || self.library.is_content_excluded(hash)
            || self.context.records.removals.contains_key(&Removal::Content(*hash))
    }

    /// Returns whether the file `hash` is accepted, and only missing from its disk.
    pub(super) fn is_missing(&self, hash: &ContentHash) -> bool {
        self.list_current_entries(hash).first().is_some_and(|it| it.state == EntryState::Missing)
    }

    /// Returns whether the library has the recording `file`, but not under the path that it lists.
    pub(super) fn has_other_path(&self, file: &FileInfo) -> bool {
        let (entries, path) = (self.list_current_entries(&file.hash), format_listed_path(file));
        !entries.is_empty() && !entries.iter().any(|entry| self.has_listed_path(entry, &path))
    }

    /// Returns the undecided findings of the listed recording `file`.
    pub(super) fn compare_recording(&self, file: &FileInfo) -> Findings {
        let (hash, path) = (file.hash, format_listed_path(file));
        let entries = self.list_current_entries(&hash);
        if entries.iter().any(|entry| self.has_listed_path(entry, &path)) {
            return Findings::new();
        }
        let decision = self.context.records.find_decision(self.title, hash, &path);
        let title_removal =
            decision.and_then(|it| self.context.find_title_removal(it.title.as_ref()?));
        let findings = match self.find_difference(&hash, &entries) {
            Some(Finding::Excluded) => {
                self.find_successor_move(&hash, |entry| self.has_listed_path(entry, &path))
            }
            finding => finding,
        };
        let findings = findings.into_iter().chain(title_removal.map(Finding::TitleRemoved));
        self.select_undecided(hash, findings.map(|finding| (hash, finding)), decision)
    }

    /// Returns the undecided findings of the listed collection `file`. Only one that may be the
    /// user's publishes anything of the library. `members` is `None` if its content is unknown.
    pub(super) fn compare_collection(
        &self,
        file: &FileInfo,
        is_own: bool,
        members: Option<&Members>,
    ) -> Findings {
        let mut findings = Vec::new();
        let has_own_files = is_own
            && members.is_none_or(|it| it.is_empty() || it.iter().any(|it| self.is_known(&it.0)));
        if has_own_files {
            let number = get_title(file).and_then(|it| self.context.find_title_removal(it));
            findings.extend(number.map(|number| (file.hash, Finding::TitleRemoved(number))));
            for (hash, digest) in members.into_iter().flatten() {
                let entries = self.list_current_entries(hash);
                let has_path = |entry: &_| has_suffix_digest(&format_path(entry), *digest);
                if !entries.iter().any(has_path) {
                    let difference = self.find_difference(hash, &entries);
                    let successor_move = self.find_successor_move(hash, has_path);
                    findings
                        .extend(difference.into_iter().chain(successor_move).map(|it| (*hash, it)));
                }
            }
        }
        let decision = self.context.records.find_decision(self.title, file.hash, &file.name);
        self.select_undecided(file.hash, findings.into_iter(), decision)
    }

    /// Returns the path that replaces that of the listed recording `file`, unless its `findings`
    /// need it unlisted.
    pub(super) fn find_new_path(&self, file: &FileInfo, findings: &Findings) -> Option<String> {
        if findings.iter().any(|(_, it)| matches!(it, Finding::Excluded | Finding::Deleted(_))) {
            return None;
        }
        let (context, path) = (self.context, format_listed_path(file));
        let Some(entry) = self.list_current_entries(&file.hash).into_iter().next() else {
            // The user has kept this file, and only its title is outdated.
            let mut splits = iter_title_splits(&path);
            return Some(
                splits.find(|it| context.find_title_removal(&it.0).is_some())?.1.to_owned(),
            );
        };
        let own_path = format_path(&entry);
        let listed_title = iter_title_splits(&path).find(|(title, _)| {
            context.own_titles.contains(title)
                || context.listed_titles.contains(title)
                || context.find_title_removal(title).is_some()
        });
        let Some((title, rest)) = listed_title else { return Some(own_path) };
        let member_paths = self.library.list_member_paths(&entry);
        if !context.own_titles.contains(&title) && self.may_have_title(&entry, &title) {
            // The library has no such collection, so the file keeps its title and its depth below it.
            let starts = own_path.rmatch_indices('/').map(|(index, _)| index + 1);
            let start = starts.into_iter().nth(rest.matches('/').count()).unwrap_or(0);
            return Some(format!("{}{}", &path[..path.len() - rest.len()], &own_path[start..]));
        }
        let member = member_paths.iter().max_by_key(|(other, _)| to_title_stem(other) == title);
        Some(member.map_or(own_path, |(title, path)| join_path(title, path)))
    }

    /// Returns the entries whose paths are public, the offered ones first. A missing copy counts
    /// only if no other is left, and a withdrawn one may have a name that was never public.
    fn list_current_entries(&self, hash: &ContentHash) -> Vec<LibraryEntry> {
        let mut entries = self.library.list_entries(hash);
        entries.retain(|entry| entry.state != EntryState::Withdrawn);
        if entries.iter().any(|entry| entry.state != EntryState::Missing) {
            entries.retain(|entry| entry.state != EntryState::Missing);
        }
        entries.sort_by(|left, right| (left.state, &left.path).cmp(&(right.state, &right.path)));
        entries
    }

    /// Returns the public paths of the last version of the replaced file `hash`.
    pub(super) fn list_successor_paths(&self, hash: &ContentHash) -> Vec<String> {
        self.list_successor_entries(hash).iter().map(format_path).collect()
    }

    fn list_successor_entries(&self, hash: &ContentHash) -> Vec<LibraryEntry> {
        let successor = self.library.find_last_successor(hash);
        successor.map_or_else(Vec::new, |successor| self.list_current_entries(&successor))
    }

    /// Returns the move of the last version of the replaced file `hash`, unless one of its entries
    /// `has_path`. An earlier version that stays listed would keep the name that the user has ended.
    fn find_successor_move(
        &self,
        hash: &ContentHash,
        has_path: impl Fn(&LibraryEntry) -> bool,
    ) -> Option<Finding> {
        let entries = self.list_successor_entries(hash);
        let entry = entries.first().filter(|_| !entries.iter().any(has_path))?;
        Some(Finding::Moved(compute_digest(&format_path(entry))))
    }

    /// Returns what has become of the file `hash`, none of whose `entries` has its listed path.
    fn find_difference(&self, hash: &ContentHash, entries: &[LibraryEntry]) -> Option<Finding> {
        match entries.first() {
            Some(entry) => Some(Finding::Moved(compute_digest(&format_path(entry)))),
            None if self.library.is_content_excluded(hash) => Some(Finding::Excluded),
            None => {
                let number = self.context.records.removals.get(&Removal::Content(*hash));
                number.copied().map(Finding::Deleted)
            }
        }
    }

    /// Returns whether the listed `path` says no more than the library sends with `entry`, apart
    /// from a collection's title.
    fn has_listed_path(&self, entry: &LibraryEntry, path: &str) -> bool {
        let own_path = format_path(entry);
        let is_suffix = |rest| has_suffix_digest(&own_path, compute_digest(rest));
        is_suffix(path)
            || iter_title_splits(path)
                .any(|(title, rest)| is_suffix(rest) && self.may_have_title(entry, &title))
            // A shard cuts a long path.
            || to_listed_path(&own_path) == path
            || (self.library.list_member_paths(entry).iter())
                .any(|(title, rest)| to_listed_path(&join_path(title, rest)) == path)
    }

    /// The library may not know a listed collection, which is another publisher's or from before a
    /// lost disk. Its title is outdated only once the user has removed or hidden it.
    fn may_have_title(&self, entry: &LibraryEntry, title: &str) -> bool {
        if self.context.is_other_directory_name(title, &entry.path) {
            return false;
        }
        self.context.own_titles.contains(title)
            || (self.context.listed_titles.contains(title)
                && self.context.find_title_removal(title).is_none()
                && !self.library.is_title_hidden(&entry.path, title))
    }

    /// Returns the `findings` of the entry `hash` that `decision` lacks. The decision to keep an
    /// excluded entry is part of the exclusion, so that it ends with that.
    fn select_undecided(
        &self,
        hash: ContentHash,
        findings: impl Iterator<Item = (ContentHash, Finding)>,
        decision: Option<&Decision>,
    ) -> Findings {
        let is_decided = |&(hash, finding): &(ContentHash, Finding)| {
            let range = (hash, Finding::Excluded)..=(hash, Finding::Unlisted);
            let mut accepted = decision.into_iter().flat_map(|it| it.findings.range(range.clone()));
            accepted.any(|&(_, accepted)| match (accepted, finding) {
                (Finding::AnyPath, Finding::Moved(_)) => true,
                (Finding::Moved(digest), Finding::Moved(_)) => (self.list_current_entries(&hash))
                    .iter()
                    .chain(&self.list_successor_entries(&hash))
                    .any(|entry| has_suffix_digest(&format_path(entry), digest)),
                _ => accepted == finding,
            })
        };
        let exclusion = self.library.needs_unlisting(&hash).then_some((hash, Finding::Excluded));
        findings.filter(|finding| !is_decided(finding)).chain(exclusion).collect()
    }
}

/// Returns the stem of the title of `file`, if that is a collection.
pub(super) fn get_title(file: &FileInfo) -> Option<&str> {
    file.name.strip_suffix(COLLECTION_SUFFIX)
}

fn format_path(entry: &LibraryEntry) -> String {
    join_path(&entry.file.directory, &entry.file.name)
}
