//! The commands that change what is offered.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vesna_proto::ContentHash;
use walkdir::WalkDir;

use super::draft::Draft;
use super::entry::{Entry, Stamp};
use super::expected_content::compute_file_hash;
use super::fingerprint::Subject;
use super::paths::{decode_path, resolve_path, respell_below, restore_case};
use super::policy::{Policy, ShareRule};
use super::preview::PreviewedFiles;
use super::private_directories::read_sample;
use super::restrictions::{Grant, Verdict};
use super::similarity::UnsketchedFile;
use super::walk::{Item, walk_tree};
use super::{Library, LocalFile, Offer, OmissionReason, ShareOptions, rules};
use crate::{Error, IndexProgress};

/// The most consecutive unknown items for which a withdrawal waits. The next scan finds the others.
const MAX_UNINDEXED_ITEM_COUNT: usize = 1000;

/// A shared directory or file. The counts include the shares inside it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    /// The canonical path.
    pub path: PathBuf,
    /// Whether files that are not recordings are offered.
    pub all_files: bool,
    /// Whether the names of the directories below the share are sent.
    pub directory_names: bool,
    /// The number of files that are offered by name.
    pub file_count: u64,
    /// Their size, in bytes.
    pub size: u64,
    /// The number of files and directories that are left out, for each reason.
    pub omitted: BTreeMap<OmissionReason, u64>,
    /// Whether the share is being indexed.
    pub is_indexing: bool,
    /// Whether the path is absent, leads elsewhere, or is the empty mount point of an absent disk.
    pub is_missing: bool,
}

/// The result of [`Library::remove_share`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShareRemoval {
    /// The number of files that were offered at or below the path.
    pub file_count: u64,
    /// The number of files elsewhere that have the same content, and are still offered.
    pub copy_count: u64,
    /// The files that `copy_count` counts, ordered by path.
    pub copies: Vec<LocalFile>,
    /// The number of files elsewhere that have the same content, and were withdrawn with it.
    pub withdrawn_copy_count: u64,
    /// The contents of the files at or below the path.
    #[serde(skip)]
    pub hashes: BTreeSet<ContentHash>,
    /// Those of `hashes` that the node's mirror still offers. The library leaves it empty.
    #[serde(default)]
    pub mirror_hashes: Vec<ContentHash>,
    /// The argument for [`Library::store_sketches`].
    #[serde(skip)]
    pub unsketched_files: Vec<UnsketchedFile>,
    /// The result of [`Library::store_sketches`]. [`Library::remove_share`] leaves it 0.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub unread_count: u64,
    /// Whether the removal survives a restart. If not, it is stored as soon as the disk allows.
    pub is_saved: bool,
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

impl Library {
    /// Shares a directory or a file durably, or scans it again.
    ///
    /// Returns the canonical path of the share that covers `path`, for [`Self::observe_share`].
    pub fn add_share(&self, path: &Path, options: ShareOptions) -> Result<PathBuf, Error> {
        if options.directory_names == Some(false) {
            self.migrate_title_approvals()?;
        }
        // The indexer may not have seen the last removal yet. It repeats this after a failure.
        let _ = self.prune_collections();
        let mut transaction = self.begin_transaction();
        let shown_files = options.previewed.then(|| self.previewed_files.lock().clone());
        let (draft, root, share) = self.draft_share(path, options, shown_files.as_deref())?;
        transaction.commit_draft(draft)?;
        *self.previewed_files.lock() = Arc::default();
        self.request_scan(&share.path, &root);
        Ok(share.path)
    }

    /// Returns the draft that shares `path`, the canonical path, and the share that covers it.
    pub(super) fn draft_share(
        &self,
        path: &Path,
        mut options: ShareOptions,
        shown_files: Option<&PreviewedFiles>,
    ) -> Result<(Draft, PathBuf, ShareRule), Error> {
        let root =
            rules::check_share(&if path.exists() { path.to_owned() } else { resolve_path(path) })?;
        let root = self.respell_path(&root).unwrap_or_else(|| restore_case(&root));
        let resolve_inner_path = |path: &Path| {
            respell_below(&root, &resolve_path(path)).filter(|resolved| resolved.exists())
        };
        for path in &mut options.exclude {
            *path = (resolve_inner_path(path).filter(|resolved| *resolved != root))
                .ok_or_else(|| Error::ExclusionNotInShare { path: path.clone() })?;
        }
        for path in &mut options.include {
            *path = resolve_inner_path(path)
                .ok_or_else(|| Error::InclusionNotInShare { path: path.clone() })?;
        }
        let mut draft = self.create_draft();
        let share = draft.add_share(&self.index, &root, &options, shown_files);
        // A share's own path is stored as text. A path in another share can be offered again.
        match share.path.to_str() {
            Some(_) => Ok((draft, root, share)),
            None => Err(Error::ShareNotUnicode { path: path.to_owned() }),
        }
    }

    /// Offers the files at and below `path` that are withheld as changed or unreviewed.
    ///
    /// Returns the path of the share, as [`Self::add_share`] does.
    pub fn accept_changes(&self, path: &Path) -> Result<PathBuf, Error> {
        let target = self.resolve_known_path(path);
        let mut transaction = self.begin_transaction();
        let (mut draft, mut is_withheld) = (self.create_draft(), false);
        let id = draft.restrictions.create_decision(Verdict::Grant(Grant::Change));
        self.index.visit_slots(&[], |slot, _| {
            if matches!(slot.reason, Some(OmissionReason::Changed | OmissionReason::Unreviewed))
                && slot.entry.path().starts_with(&target)
            {
                draft.restrictions.add_mark(id, Subject::State(slot.entry.stamp));
                is_withheld = true;
            }
        });
        let policy = self.get_policy();
        let share_index = (policy.find_share(&target).filter(|_| is_withheld))
            .ok_or_else(|| Error::NotWithheld { path: path.to_owned() })?;
        let share_path = policy.shares()[share_index].path.clone();
        transaction.commit_draft(draft)?;
        self.request_scan(&share_path, &target);
        Ok(share_path)
    }

    /// Scans the share at `share_path`, in which the user waits for `path`.
    fn request_scan(&self, share_path: &Path, path: &Path) {
        self.schedule.restart_scan(|control| {
            if let Some(share) = control.shares.iter_mut().find(|share| share.root == share_path) {
                share.request_scan(path);
            }
        });
    }

    /// Passes `observer` the progress of the share that was last added or loaded at `share_path`,
    /// and whether it is indexed. It is dropped then, when it returns `false`, or with the share.
    pub fn observe_share(
        &self,
        share_path: &Path,
        observer: impl FnMut(IndexProgress, bool) -> bool + Send + 'static,
    ) {
        let mut control = self.schedule.lock();
        if !control.is_stopping
            && let Some(share) = control.shares.iter_mut().find(|share| share.root == share_path)
        {
            share.add_observer(Box::new(observer));
        }
    }

    /// Stops offering everything at and below `path` at once, even if the disk is full. The files
    /// stay on disk.
    pub fn remove_share(&self, path: &Path) -> Result<ShareRemoval, Error> {
        let target = self.resolve_known_path(path);
        // Only the shares are watched, so a download may have moved to `target` unnoticed.
        if self.get_policy().find_rule(&target).is_none() {
            self.apply_download_moves();
        }
        let unindexed_files = self.list_unindexed_files(&target);
        let moved_paths: HashMap<u64, Arc<OsStr>> = (unindexed_files.iter())
            .filter_map(|(path, stamp)| Some((stamp.file_id()?, path.as_os_str().into())))
            .collect();
        let find_moved_path = |entry: &Entry| moved_paths.get(&entry.stamp.file_id()?);
        let is_target =
            |entry: &Entry| entry.path().starts_with(&target) || find_moved_path(entry).is_some();
        let approved_files = self.list_approved_originals(&target);
        let target_entry = self.index.get_entry(target.as_os_str());
        let mut transaction = self.begin_transaction();
        let mut removed_paths = HashSet::new();
        let (mut removal, mut hashes) = (ShareRemoval::default(), HashSet::new());
        let (policy, mut has_entries) = (self.get_policy(), false);
        self.index.visit_slots(&[], |slot, _| {
            if is_target(&slot.entry) {
                removed_paths.insert(slot.entry.path.clone());
                removal.hashes.insert(slot.entry.hash());
                removal.unsketched_files.push(UnsketchedFile {
                    path: find_moved_path(&slot.entry).unwrap_or(&slot.entry.path).clone(),
                    hash: slot.entry.hash(),
                    version: slot.entry.stamp.version(),
                });
                has_entries |= slot.is_download || policy.is_shared(slot.entry.path());
                if self.resolve_offer(slot.current_offer()) != Offer::None {
                    removal.file_count += 1;
                    hashes.insert(slot.entry.hash());
                }
            }
        });
        // A mistyped name inside a share must not look like a success.
        let is_known = (target.exists() && policy.iter_shares(&target).next().is_some())
            || policy.shares().iter().any(|share| share.path.starts_with(&target))
            || has_entries;
        if !is_known {
            return Err(Error::NotShared { path: path.to_owned() });
        }
        hashes.extend(approved_files.iter().map(|&(hash, _)| hash));
        removal.hashes.extend(&hashes);
        let list_offered_copies = || -> Vec<LocalFile> {
            (hashes.iter().flat_map(|hash| self.list_copies(hash)))
                .filter(|copy| {
                    copy.offer != Offer::None && !removed_paths.contains(copy.path.as_os_str())
                })
                .collect()
        };
        let old_copy_count = list_offered_copies().len();

        let (mut draft, deposit_removal) =
            (self.create_draft(), self.describe_share_removal(&target, &unindexed_files));
        draft.withdraw_paths(&self.index, std::slice::from_ref(&target), unindexed_files);
        for id in draft.restrictions.find_ids(Verdict::Withdrawn, [Subject::from_path(&target)]) {
            for &(hash, stamp) in &approved_files {
                draft.restrictions.withdraw_content(id, hash, stamp);
            }
        }
        transaction.apply_draft(draft);
        self.schedule.restart_scan(|control| control.is_purge_requested = true);
        self.record_removal(deposit_removal);
        removal.is_saved = transaction.save_choices().is_ok();

        removal.copies = list_offered_copies();
        removal.copy_count = removal.copies.len() as u64;
        removal.withdrawn_copy_count = old_copy_count.saturating_sub(removal.copies.len()) as u64;
        removal.copies.sort_unstable_by(|left, right| left.path.cmp(&right.path));
        drop(transaction);
        // No scan finds a withdrawn file outside all shares.
        let is_in_share = self.get_policy().iter_shares(&target).next().is_some();
        if let Some(entry) = target_entry.filter(|_| !is_in_share) {
            self.try_storing_sketch(&entry);
            // After a failure, the sketch stays queued for the end of the next scan.
            let _ = self.index.flush();
        }
        removal.unsketched_files.retain(|file| {
            !self.index.restrictions.read().list_unsketched_ids(file.hash).is_empty()
        });
        Ok(removal)
    }

    /// Returns the files without an entry at and below `path` whose content was withdrawn, and then
    /// approved for another file. Only files with the size of such content are read.
    fn list_approved_originals(&self, path: &Path) -> Vec<(ContentHash, Stamp)> {
        let is_approved = |hash| {
            let restrictions = self.index.restrictions.read();
            let is_marked =
                |subject| !restrictions.find_ids(Verdict::Withdrawn, [subject]).is_empty();
            is_marked(Subject::OriginalContent(hash)) && !is_marked(Subject::Content(hash))
        };
        let mut paths_by_size = HashMap::<_, Vec<_>>::new();
        for entry in self.index.iter_entries().filter(|entry| is_approved(entry.hash())) {
            paths_by_size.entry(entry.stamp.size).or_default().push(entry.path);
        }
        let is_in_share = path
            .parent()
            .is_some_and(|parent| self.get_policy().iter_shares(parent).next().is_some());
        if paths_by_size.is_empty() || !is_in_share {
            return Vec::new();
        }
        let read_file = |path: &Path| {
            let stamp = Stamp::read(path)?;
            let (copy_paths, sample) =
                (paths_by_size.get(&stamp.size)?, read_sample(path, stamp.size)?);
            // With a constant bit rate, many recordings have the same size.
            copy_paths.iter().find(|copy_path| {
                read_sample(Path::new(copy_path), stamp.size).is_none_or(|other| other == sample)
            })?;
            let hash = compute_file_hash(path, || self.schedule.lock().is_stopping).ok()?;
            is_approved(hash).then_some((hash, stamp))
        };
        (WalkDir::new(path).follow_root_links(false).into_iter().flatten())
            .filter(|file| self.index.get_entry(file.path().as_os_str()).is_none())
            .filter_map(|file| read_file(file.path()))
            .collect()
    }

    /// Like [`Self::remove_share`], but also for each offered path in a legacy encoding that is
    /// displayed as `path`, since the user cannot tell those apart.
    pub fn remove_displayed_path(&self, path: &Path) -> Result<ShareRemoval, Error> {
        let (target, mut encoded_paths) = (self.resolve_known_path(path), Vec::new());
        let mut removal = self.remove_share(path)?;
        self.index.visit_slots(&[], |slot, _| {
            if slot.entry.path().to_str().is_none() && slot.current_offer() != Offer::None {
                encoded_paths.push(slot.entry.path.clone());
            }
        });
        let namesakes: HashSet<PathBuf> = (encoded_paths.iter().map(Path::new))
            .filter(|encoded| decode_path(encoded).starts_with(&target))
            .map(|encoded| encoded.iter().take(target.iter().count()).collect())
            .collect();
        for namesake in namesakes {
            let other = self.remove_share(&namesake)?;
            removal.file_count += other.file_count;
            removal.withdrawn_copy_count += other.withdrawn_copy_count;
            removal.is_saved &= other.is_saved;
            removal.unsketched_files.extend(other.unsketched_files);
            removal.hashes.extend(&other.hashes);
            removal
                .copies
                .retain(|copy| !(copy.path.starts_with(&namesake) || other.copies.contains(copy)));
            removal.copies.extend(other.copies);
            removal.copy_count = removal.copies.len() as u64;
        }
        Ok(removal)
    }

    /// Returns the shared files at and below `path` if the index has none of them, as after a rename.
    fn list_unindexed_files(&self, path: &Path) -> Vec<(PathBuf, Stamp)> {
        let (policy, mut has_entries) = (self.get_policy(), false);
        self.index.visit_slots(&[], |slot, _| has_entries |= slot.entry.path().starts_with(path));
        if has_entries || policy.get_rule(path.as_os_str()).is_some() {
            return Vec::new();
        }
        let select_file = |item| match item {
            Item::File(path, stamp) => Some((path, stamp)),
            _ => None,
        };
        let mut indexed_ids = HashSet::new();
        self.index.visit_slots(&[], |slot, _| indexed_ids.extend(slot.entry.stamp.file_id()));
        let mut unknown_count = 0;
        let is_within_limit = |item: &Item| {
            let is_moved = matches!(item, Item::File(_, stamp)
                if stamp.file_id().is_some_and(|id| indexed_ids.contains(&id)));
            unknown_count = if is_moved { 0 } else { unknown_count + 1 };
            unknown_count <= MAX_UNINDEXED_ITEM_COUNT
        };
        walk_tree(&policy, path).take_while(is_within_limit).filter_map(select_file).collect()
    }

    /// Returns whether a share takes the canonical `path`, and the user has not withdrawn `hash`.
    /// The file may be absent or changed. It does not read the disk.
    pub fn is_still_shared(&self, path: &Path, hash: &ContentHash) -> bool {
        self.get_policy().is_shared(path) && !self.has_content_withdrawal(hash)
    }

    /// Returns the path that the rules and the index use for what the user calls `path`.
    pub(super) fn resolve_known_path(&self, path: &Path) -> PathBuf {
        // A share that was replaced by a link is still named by its own path.
        let literal: PathBuf = path.components().collect();
        match self.get_policy().get_rule(literal.as_os_str()) {
            Some(_) => literal,
            None => {
                let resolved = resolve_path(path);
                self.respell_path(&resolved).unwrap_or(resolved)
            }
        }
    }

    /// Returns the canonical `path` as the walk of the innermost share that has it spells it.
    fn respell_path(&self, path: &Path) -> Option<PathBuf> {
        let policy = self.get_policy();
        let spellings = (policy.shares().iter()).filter_map(|share| {
            Some((share.path.iter().count(), respell_below(&share.path, path)?))
        });
        spellings.max().map(|(_, path)| path)
    }

    pub(super) fn get_policy(&self) -> Arc<Policy> {
        self.schedule.lock().policy.clone()
    }

    /// Returns the shares, in the order in which they were added.
    pub fn list_shares(&self) -> Vec<Share> {
        let control = self.schedule.lock();
        let table = self.index.table.read();
        let states = control.policy.shares().iter().zip(&control.shares).enumerate();
        let mut shares: Vec<Share> = states
            .map(|(index, (rule, state))| Share {
                path: rule.path.clone(),
                all_files: rule.all_files,
                directory_names: rule.directory_names,
                file_count: table.get_share_totals(index).file_count,
                size: table.get_share_totals(index).size,
                omitted: BTreeMap::new(),
                is_indexing: state.is_indexing(),
                is_missing: state.is_missing,
            })
            .collect();
        for state in &control.shares {
            for index in control.policy.iter_shares(&state.root) {
                for (&reason, count) in &state.omissions.counts {
                    *shares[index].omitted.entry(reason).or_default() += count;
                }
            }
        }
        let policy = control.policy.clone();
        drop((table, control));
        for (share, rule) in shares.iter_mut().zip(policy.shares()) {
            share.is_missing |= !rule.is_present();
        }
        shares
    }

    /// Returns whether a share is being hashed, or has not been scanned since it was added or loaded.
    pub fn is_indexing(&self) -> bool {
        self.schedule.lock().shares.iter().any(|share| share.is_indexing())
    }
}
