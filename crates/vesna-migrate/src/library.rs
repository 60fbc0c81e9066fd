//! Imports the library by its result: what the old index offered by name becomes an entry.
//!
//! All else is pending, so a lost mark publishes nothing. No share gets `--auto`. The index itself
//! stays, as the scan's cache.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ffi::OsString;
use std::fs::File;
use std::path::{Path, PathBuf};

use serde::Deserialize;
use serde_json::{Value, json};
use vesna_proto::ContentHash;
use vesna_store::library_state::{
    AcceptedFile, ENTRIES, EXCLUSIONS, EntryPath, Exclusion, HashKey, KEY, KeyedHash, SHARES,
    ShareRule, UNNAMED_DIRECTORIES, WITHDRAWN_PATHS,
};
use vesna_store::{Changeset, DataDirectory, DocumentFormat, Error, write_scan_cache};
use walkdir::WalkDir;

use crate::old::index::{self, Index, IndexEntry};
use crate::old::restrictions::{self, CONTENT_TAG, DecisionId, Restrictions, Verdict};

const SHARES_NAME: &str = "shares";

/// The files that this module replaces.
pub(crate) const FILES: &[&str] = &[SHARES_NAME, restrictions::NAME];

const SHARES_FORMAT: DocumentFormat =
    DocumentFormat::new(SHARES_NAME, &[migrate_list_of_paths, Some]);

const PATH_TAG: u8 = b'p';
const SHARE_TAG: u8 = b'r';

/// Marks a content that was withheld as a probable edit of a private file.
const SUSPECTED_CONTENT_TAG: u8 = b'q';

#[derive(Default, Deserialize)]
struct OldRules {
    shares: Vec<OldShare>,
    /// Present until the restrictions were first stored, which then took these over.
    withdrawals: Option<Vec<OldWithdrawal>>,
}

#[derive(Deserialize)]
struct OldShare {
    path: PathBuf,
    all_files: bool,
    directory_names: bool,
    #[serde(default)]
    is_file: bool,
}

#[derive(Deserialize)]
struct OldWithdrawal {
    path: OsString,
}

/// Version 1 of the shares was a list of paths. Its user never agreed to send directory names, and
/// was never asked about files that are not recordings.
fn migrate_list_of_paths(paths: Value) -> Option<Value> {
    let build_rule = |path| json!({ "path": path, "all_files": false, "directory_names": false });
    let shares: Vec<Value> = paths.as_array()?.iter().map(build_rule).collect();
    Some(json!({ "shares": shares, "withdrawals": [] }))
}

/// What the old marks exclude, under their own key.
struct Exclusions {
    key: HashKey,
    withdrawn_paths: BTreeSet<KeyedHash>,
    unnamed_directories: BTreeSet<KeyedHash>,
    contents: BTreeMap<KeyedHash, Exclusion>,
}

pub(crate) fn import(directory: &DataDirectory, changes: &mut Changeset) -> Result<(), Error> {
    let rules: Option<OldRules> = directory.load(SHARES_FORMAT)?;
    let restrictions = Restrictions::read(directory)?;
    if rules.is_none() && restrictions.is_none() {
        return Ok(());
    }
    let mut rules = rules.unwrap_or_default();
    let (restrictions, mut exclusions) = match restrictions {
        Some(restrictions) => {
            let exclusions = Exclusions::from_marks(&restrictions);
            (restrictions, exclusions)
        }
        None => {
            if rules.withdrawals.is_none() && !rules.shares.is_empty() {
                tracing::warn!(
                    "the record of what was left out is lost, so all shares are removed"
                );
                rules.shares.clear();
            }
            let path = directory.path().to_owned();
            let key = HashKey::generate().map_err(|cause| Error::Io {
                action: "create a key in",
                path,
                cause,
            })?;
            let restrictions = Restrictions::default();
            let exclusions = Exclusions { key, ..Exclusions::from_marks(&restrictions) };
            (restrictions, exclusions)
        }
    };
    let index = Index::read(directory);
    for withdrawal in rules.withdrawals.iter().flatten() {
        exclusions.withdraw_path(Path::new(&withdrawal.path));
    }
    let mut shares = HashMap::new();
    for (id, old) in (0..).zip(rules.shares) {
        let is_file =
            old.is_file || index.entries.contains_key(old.path.as_os_str()) || old.path.is_file();
        let OldShare { path, all_files, directory_names, .. } = old;
        let fingerprint = exclusions.key.hash_path(&path);
        // The record of a removed share outlasted a new share at its path.
        if directory_names {
            exclusions.unnamed_directories.remove(&fingerprint);
        } else if !is_file {
            exclusions.unnamed_directories.insert(fingerprint);
        }
        let share = ShareRule {
            id,
            path,
            is_file,
            all_files,
            directory_names,
            is_auto: false,
            directory_id: None,
            mount_point: None,
            disk_id: None,
            was_replaced: false,
        };
        changes.put(SHARES, &id, &share);
        shares.insert(share.path.clone(), share);
    }
    let library = OldLibrary { shares, restrictions, exclusions };
    library.import_entries(&index, changes);
    library.exclusions.write_rows(changes);
    Ok(())
}

/// Converts an index of version 1 or 2 into the scan's cache, once no module needs it any more.
/// After a failure, the files are hashed again.
pub(crate) fn convert_index(directory: &DataDirectory) {
    if index::read_version(directory.path()).is_some_and(|version| version < 3) {
        let entries = Index::read(directory).entries.into_iter();
        let files = (entries.filter(|(_, entry)| !entry.is_withheld))
            .map(|(path, entry)| (path, entry.hash, entry.stamp.size, entry.stamp.modified_ns));
        if let Err(error) = write_scan_cache(directory, files) {
            tracing::warn!(cause = %error.kind(), "cannot convert the library index");
        }
    }
}

/// Returns the rows for the member `library.restrictions` of an old backup, or `None` if that is
/// malformed.
pub fn import_backup_exclusions(restrictions: &Value) -> Option<Changeset> {
    let mut changes = Changeset::default();
    Exclusions::from_marks(&Restrictions::from_backup(restrictions)?).write_rows(&mut changes);
    Some(changes)
}

impl Exclusions {
    /// A damaged or suspected content is excluded too. As a pending file, it would be accepted by
    /// the next command on its directory, which the old release did not do.
    fn from_marks(restrictions: &Restrictions) -> Self {
        let mut exclusions = Self {
            key: HashKey(restrictions.key.0),
            withdrawn_paths: BTreeSet::new(),
            unnamed_directories: BTreeSet::new(),
            contents: BTreeMap::new(),
        };
        let marks = restrictions.marks.iter().filter_map(|&(mark, id)| {
            Some((mark.0[0], KeyedHash(mark.to_digest()), id, *restrictions.decisions.get(&id)?))
        });
        let mut paths_by_decision: HashMap<DecisionId, Vec<KeyedHash>> = HashMap::new();
        let mut accepted_contents = HashSet::new();
        for (tag, fingerprint, id, verdict) in marks.clone() {
            match (tag, verdict) {
                (PATH_TAG, Verdict::Withdrawn) => {
                    exclusions.withdrawn_paths.insert(fingerprint);
                    paths_by_decision.entry(id).or_default().push(fingerprint);
                }
                (SHARE_TAG, Verdict::FormerShare { directory_names: false, .. }) => {
                    exclusions.unnamed_directories.insert(fingerprint);
                }
                (CONTENT_TAG, Verdict::Accepted) => _ = accepted_contents.insert(fingerprint),
                _ => {}
            }
        }
        for (tag, content, id, verdict) in marks {
            // No path has the fingerprint of a content, so only naming a file ends such an exclusion.
            let paths = match (tag, verdict) {
                (CONTENT_TAG, Verdict::Withdrawn) => paths_by_decision.get(&id).cloned(),
                (CONTENT_TAG, Verdict::Changed) => None,
                (SUSPECTED_CONTENT_TAG, _) if !accepted_contents.contains(&content) => None,
                _ => continue,
            };
            exclusions
                .contents
                .entry(content)
                .or_default()
                .paths
                .extend(paths.unwrap_or(vec![content]));
        }
        exclusions
    }

    /// Adds a withdrawal of version 2 of the shares, which knew no contents. So it hashes the files.
    fn withdraw_path(&mut self, path: &Path) {
        let fingerprint = self.key.hash_path(path);
        self.withdrawn_paths.insert(fingerprint);
        let entries = WalkDir::new(path).follow_root_links(false).into_iter().flatten();
        for entry in entries.filter(|entry| entry.file_type().is_file()) {
            let mut hasher = blake3::Hasher::new();
            let result =
                File::open(entry.path()).and_then(|file| hasher.update_reader(file).map(drop));
            if result.is_ok() && hasher.count() > 0 {
                let content = self.key.hash_content(&ContentHash(hasher.finalize().into()));
                self.contents.entry(content).or_default().paths.push(fingerprint);
            }
        }
    }

    fn write_rows(&self, changes: &mut Changeset) {
        changes.put(KEY, &(), &self.key);
        self.withdrawn_paths.iter().for_each(|path| changes.put(WITHDRAWN_PATHS, path, &()));
        self.unnamed_directories
            .iter()
            .for_each(|path| changes.put(UNNAMED_DIRECTORIES, path, &()));
        self.contents.iter().for_each(|(content, value)| changes.put(EXCLUSIONS, content, value));
    }
}

struct OldLibrary {
    shares: HashMap<PathBuf, ShareRule>,
    restrictions: Restrictions,
    exclusions: Exclusions,
}

impl OldLibrary {
    fn import_entries(&self, index: &Index, changes: &mut Changeset) {
        let mut offered = Vec::new();
        let mut device_counts: HashMap<u32, HashMap<u64, usize>> = HashMap::new();
        for (path, entry) in &index.entries {
            let path = Path::new(path);
            if let Some(share) = self.iter_shares(path).next()
                && share.takes_path(path)
                && !self.is_restricted(path, entry)
            {
                *device_counts
                    .entry(share.id)
                    .or_default()
                    .entry(entry.stamp.device)
                    .or_default() += 1;
                offered.push((path, entry, share));
            }
        }
        for (path, entry, share) in offered {
            // Device numbers change, so those of the index are compared only with each other.
            let is_on_inner_disk = share.is_on_inner_disk(path).unwrap_or_else(|| {
                let counts = &device_counts[&share.id];
                counts.values().any(|&count| count > counts[&entry.stamp.device])
            });
            let accepted = AcceptedFile {
                hash: entry.hash,
                size: entry.stamp.size,
                modified_ns: entry.stamp.modified_ns,
                directory_depth: self.get_directory_depth(path),
                is_on_inner_disk,
                directory_id: None,
            };
            changes.put(ENTRIES, &EntryPath(path.to_owned()), &accepted);
        }
    }

    /// Returns the shares at and above `path`, the innermost first, up to the first withdrawal.
    fn iter_shares<'a>(&'a self, path: &'a Path) -> impl Iterator<Item = &'a ShareRule> {
        let Exclusions { key, withdrawn_paths, .. } = &self.exclusions;
        let is_withdrawn = |path: &Path| {
            !withdrawn_paths.is_empty() && withdrawn_paths.contains(&key.hash_path(path))
        };
        let ancestors = path.ancestors().take_while(move |ancestor| !is_withdrawn(ancestor));
        ancestors.filter_map(|ancestor| self.shares.get(ancestor))
    }

    /// The old `find_reason`. A file that version 2 withheld as damaged has the hash of its intact
    /// content, which its entry then waits for.
    fn is_restricted(&self, path: &Path, entry: &IndexEntry) -> bool {
        let Restrictions { key, marks, decisions, downloads, .. } = &self.restrictions;
        let content = key.compute_fingerprint(CONTENT_TAG, &entry.hash.0);
        let has_verdict = |verdict| {
            let mut own_marks = marks.range((content, 0)..=(content, DecisionId::MAX));
            own_marks.any(|(_, id)| decisions.get(id) == Some(&verdict))
        };
        let is_download = entry.offered_until_unix_s.is_some()
            || downloads.get(path.as_os_str()).is_some_and(|record| !record.is_shared);
        is_download
            || [Verdict::Withdrawn, Verdict::Changed, Verdict::Downloaded]
                .into_iter()
                .any(has_verdict)
            || (entry.needs_review && !has_verdict(Verdict::Accepted))
    }

    /// A share inside another continued the names of the outer one, if both sent them.
    fn get_directory_depth(&self, path: &Path) -> u16 {
        let is_named = |share: &&ShareRule| {
            share.directory_names
                && ShareRule { all_files: true, ..(*share).clone() }.takes_path(path)
        };
        let root = self.iter_shares(path).take_while(is_named).last();
        let name_count = root.map_or(0, |share| path.iter().count() - share.path.iter().count());
        name_count.saturating_sub(1).try_into().unwrap_or(u16::MAX)
    }
}
