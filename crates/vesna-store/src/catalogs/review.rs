//! Finds what the user's catalogs still list although the library or a publisher has taken it back.
//!
//! The result is a function of the shards, the library and the [records](super::records), whatever
//! the order of the commands. Nothing changes by itself: an unlisted recording is deleted by every
//! mirror, and a rename uses up the same budget there. The user decides, and until then a custodian
//! releases no catalog that has a name which the library has taken back.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vesna_proto::{ContentHash, FileInfo};

use super::comparison::{Comparison, Context, get_title};
use super::paths::{compute_digest, format_listed_path};
use super::records::{Decision, EntryKey, Finding, Findings, Removal};
use super::retractions::Retraction;
use super::scan::UndecidedEntry;
use super::session::CatalogChange;
use super::{Catalogs, collections};
use crate::error::CatalogError;
use crate::library::{CommandEffect, CommandListener, DepositList, ListState};
use crate::{Announcement, Changeset, Collection, Error};

/// An entry of a catalog that was withdrawn, replaced or renamed after it was listed.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct OutdatedEntry {
    /// The title of the catalog.
    pub catalog: String,
    /// The hash of the recording or the collection.
    pub hash: ContentHash,
    /// The listed directory and name.
    pub path: String,
    /// The path that it has now. Without one, the entry can only be withdrawn or kept.
    pub new_path: Option<String>,
    /// The user's edition that is listed in place of this one, so that its link stays online.
    #[serde(default)]
    pub successor: Option<ContentHash>,
    /// What has outdated it.
    #[serde(default)]
    cause: OutdatedCause,
}

/// What has outdated an [`OutdatedEntry`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum OutdatedCause {
    /// The user has withdrawn, replaced or renamed it, or a file that it names.
    #[default]
    Library,
    /// Another file has taken its name, and a share has it under a name that is not accepted.
    Pending,
    /// The current edition of its collection has retracted or renamed it.
    Publisher,
    /// It is a collection that names a file which the catalog has withdrawn.
    Catalog,
}

/// The last result of [`Catalogs::find_retractions`], which reads every shard.
#[derive(Default)]
pub(super) struct CachedRetractions {
    /// The editions, and the context.
    inputs: Option<(Vec<ContentHash>, Context)>,
    retractions: Vec<Retraction>,
}

impl CachedRetractions {
    pub(super) fn invalidate(&mut self) {
        self.inputs = None;
    }
}

/// The outdated entries, each with the findings that a decision to keep it accepts.
type Review = BTreeMap<EntryKey, (OutdatedEntry, Findings)>;

impl Catalogs {
    /// Returns the outdated entries that the user has not chosen to keep, by catalog and path.
    pub fn list_outdated_entries(&self) -> Result<Vec<OutdatedEntry>, Error> {
        let mut entries = Vec::from_iter(self.review_catalogs()?.0.into_values().map(|it| it.0));
        entries
            .sort_by(|left, right| (&left.catalog, &left.path).cmp(&(&right.catalog, &right.path)));
        Ok(entries)
    }

    /// Returns the entries that a command has last shown, and that were not decided since.
    pub fn list_shown_entries(&self) -> BTreeSet<OutdatedEntry> {
        self.shown_entries.lock().clone()
    }

    /// Records in memory that a command has shown `entries`.
    pub fn set_shown_entries(&self, entries: BTreeSet<OutdatedEntry>) {
        *self.shown_entries.lock() = entries;
    }

    /// Records that the catalogs go on listing `entries` as they are, unless one has changed.
    pub fn keep_entries(&self, entries: &BTreeSet<OutdatedEntry>) -> Result<(), Error> {
        let (review, context) = self.review_entries(entries)?;
        self.records.update_records(|records| {
            for (key, (entry, findings)) in &review {
                let old = records.find_decision(&key.0, key.1, &entry.path).cloned();
                let mut accepted = old.map(|old| old.findings).unwrap_or_default();
                let decisions = Arc::make_mut(&mut records.decisions);
                for &finding @ (hash, kind) in findings {
                    if kind == Finding::Unlisted {
                        decisions
                            .entry((key.0.clone(), hash))
                            .or_default()
                            .findings
                            .insert(finding);
                    } else {
                        accepted.insert(finding);
                    }
                }
                let listed_digest = Some(compute_digest(&entry.path));
                let title = context.find_own_title(&entry.path);
                decisions
                    .insert(key.clone(), Decision { listed_digest, title, findings: accepted });
            }
        })?;
        let excluded = review.iter().filter(|(key, it)| it.1.contains(&(key.1, Finding::Excluded)));
        self.library.keep_contents_listed(excluded.map(|(key, _)| key.1))?;
        self.shown_entries.lock().retain(|entry| !entries.contains(entry));
        self.library.announce_catalog_change();
        Ok(())
    }

    /// Returns the title of each catalog with one of `entries`, and the change that carries them
    /// out. It fails if one has changed.
    pub fn plan_changes(
        &self,
        entries: &BTreeSet<OutdatedEntry>,
    ) -> Result<BTreeMap<String, CatalogChange>, Error> {
        self.review_entries(entries)?;
        let has_successor = entries.iter().any(|entry| entry.successor.is_some());
        let lists = if has_successor { self.library.list_deposit_lists() } else { Vec::new() };
        let mut changes = BTreeMap::<_, CatalogChange>::new();
        for entry in entries {
            let change = changes.entry(entry.catalog.clone()).or_default();
            match &entry.new_path {
                Some(path) => change.renamed.push((entry.hash, path.clone())),
                None => change.removed.push(entry.hash),
            }
            // Otherwise the user's own copy would propose the name that the publisher has replaced.
            change.chosen.extend((entry.cause == OutdatedCause::Publisher).then_some(entry.hash));
            if let Some(list) = lists.iter().find(|list| Some(list.file.hash) == entry.successor) {
                change.announcements.extend(Announcement::from_file(&list.file));
                change.collections.push(list.content.to_vec());
            }
        }
        self.shown_entries.lock().retain(|entry| !entries.contains(entry));
        Ok(changes)
    }

    /// Returns whether the catalog `title` has a name that the library has taken back, or may have.
    pub(crate) fn has_outdated_name(&self, title: &str) -> bool {
        let scan = self.scan_catalogs();
        scan.map_or(true, |scan| scan.iter_undecided().any(|entry| entry.catalog == title))
    }

    /// Returns the part of the review that is `entries`, unless one of them is not in it.
    fn review_entries(
        &self,
        entries: &BTreeSet<OutdatedEntry>,
    ) -> Result<(Review, Context), Error> {
        let (mut review, context) = self.review_catalogs()?;
        review.retain(|_, (entry, _)| entries.contains(entry));
        let is_current = |entry: &&OutdatedEntry| {
            review.get(&(entry.catalog.clone(), entry.hash)).is_some_and(|it| it.0 == **entry)
        };
        match entries.iter().find(|entry| !is_current(entry)) {
            Some(entry) => Err(CatalogError::CatalogEntryNotOutdated { hash: entry.hash }.into()),
            None => Ok((review, context)),
        }
    }

    fn review_catalogs(&self) -> Result<(Review, Context), Error> {
        let (undecided, retractions, context) = self.read_editions(|editions| {
            let mut cached = self.retractions.lock();
            let scan = self.scan_catalogs()?;
            let undecided = Vec::from_iter(scan.iter_undecided().cloned());
            let mut listed = BTreeMap::<_, Vec<_>>::new();
            for (title, file) in scan.iter_collections() {
                listed.entry(title.to_owned()).or_default().push(file.clone());
            }
            let (statements, context) = (scan.list_statements(), scan.context.clone());
            // The deposit's thread must not wait for the rest.
            drop(scan);
            let hashes = editions.iter().map(|edition| edition.announcement.hash).collect();
            let inputs = Some((hashes, context.clone()));
            if cached.inputs != inputs {
                let mut retractions = Vec::new();
                for edition in editions {
                    let files = listed.remove(&edition.announcement.title).unwrap_or_default();
                    retractions.extend(self.find_retractions(
                        edition,
                        &files,
                        &statements,
                        &context,
                    )?);
                }
                *cached = CachedRetractions { inputs, retractions };
            }
            Ok((undecided, cached.retractions.clone(), context))
        })?;
        let lists = std::cell::LazyCell::new(|| self.library.list_deposit_lists());
        let mut review = Review::new();
        for UndecidedEntry { catalog, file, findings } in undecided {
            let comparison =
                Comparison { library: &self.library, context: &context, title: &catalog };
            let mut entry = OutdatedEntry::new(&catalog, &file, OutdatedCause::Library);
            if get_title(&file).is_some() {
                entry.successor = find_successor(&comparison, &file, &lists);
            } else if self.library.has_pending_copy(&file.hash) {
                entry.cause = OutdatedCause::Pending;
            } else {
                entry.new_path = comparison.find_new_path(&file, &findings);
            }
            review.insert((catalog, file.hash), (entry, findings));
        }
        for Retraction { entry: UndecidedEntry { catalog, file, findings }, new_path, is_own } in
            retractions
        {
            let comparison =
                Comparison { library: &self.library, context: &context, title: &catalog };
            // The comparison with the library finds nothing for a file that is only missing.
            if is_own && comparison.is_known(&file.hash) && !comparison.is_missing(&file.hash) {
                continue;
            }
            let entry = match get_title(&file) {
                Some(_) => OutdatedEntry {
                    successor: find_successor(&comparison, &file, &lists),
                    ..OutdatedEntry::new(&catalog, &file, OutdatedCause::Catalog)
                },
                None => OutdatedEntry {
                    new_path,
                    ..OutdatedEntry::new(&catalog, &file, OutdatedCause::Publisher)
                },
            };
            review
                .entry((catalog, file.hash))
                .or_insert((entry, Findings::new()))
                .1
                .extend(findings);
        }
        Ok((review, context))
    }
}

impl OutdatedEntry {
    /// Returns whether a publisher's edition has outdated it, and nothing that the user did.
    pub fn is_changed_by_publisher(&self) -> bool {
        self.cause == OutdatedCause::Publisher
    }

    /// Returns whether a command should change it only if the user names its hash.
    pub fn needs_hash(&self) -> bool {
        matches!(self.cause, OutdatedCause::Pending | OutdatedCause::Publisher)
    }

    /// Returns its cause in English, unless that is a change of the library.
    pub fn describe_cause(&self) -> Option<&'static str> {
        Some(match self.cause {
            OutdatedCause::Library => return None,
            OutdatedCause::Pending => {
                "another file has its name; accept its new name to rename it instead"
            }
            OutdatedCause::Publisher if self.new_path.is_some() => "renamed by its publisher",
            OutdatedCause::Publisher => "retracted by its publisher",
            OutdatedCause::Catalog => "it names a file that the catalog has withdrawn",
        })
    }

    fn new(catalog: &str, file: &FileInfo, cause: OutdatedCause) -> Self {
        let (catalog, path) = (catalog.to_owned(), format_listed_path(file));
        Self { catalog, hash: file.hash, path, new_path: None, successor: None, cause }
    }
}

/// Returns the edition among the user's `lists` that follows the listed edition `file`, and is not
/// outdated itself. A later one than that may wait for its release.
fn find_successor(
    comparison: &Comparison<'_>,
    file: &FileInfo,
    lists: &[DepositList],
) -> Option<ContentHash> {
    let listed = Announcement::from_file(file)?;
    let successors = lists.iter().filter(|list| {
        let is_newer = |edition: Announcement| {
            edition.to_stable_link() == listed.to_stable_link() && edition.serial > listed.serial
        };
        let is_current = |collection: Collection| {
            let members = collections::list_members(&collection);
            comparison.compare_collection(&list.file, true, Some(&members)).is_empty()
        };
        list.file.name == file.name
            && list.is_own_collection()
            && list.state != ListState::Hidden
            && Announcement::from_file(&list.file).is_some_and(is_newer)
            && list.parse_collection().is_some_and(is_current)
    });
    successors.min_by_key(|list| !list.replaces.contains(&file.hash)).map(|list| list.file.hash)
}

impl CommandListener for Catalogs {
    fn prepare(&self, effect: &CommandEffect, changes: &mut Changeset) {
        let mut removals =
            Vec::from_iter(effect.removed_titles.iter().map(|it| Removal::from_title(it)));
        if !effect.deleted.is_empty() {
            // Delete erases every record of a download, unless a catalog publishes it or may do so.
            let scan = self.scan_catalogs();
            let listed =
                scan.map_or(effect.deleted.clone(), |scan| scan.select_listed(&effect.deleted));
            removals.extend(listed.into_iter().map(Removal::Content));
        }
        self.records.add_removals(removals, changes);
    }
}
