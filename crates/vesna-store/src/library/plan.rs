//! What a command would do, for its preview. It changes nothing.

mod read_ahead;

use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use vesna_proto::{ContentHash, FileInfo};
use walkdir::WalkDir;

use self::read_ahead::read_ahead;
use super::cache::describe_path;
use super::file_stat::{FileStat, StatKey};
use super::paths::resolve_path;
use super::request::{Candidate, Request, RequestKind};
use super::rules::Rules;
use super::state::ShareRule;
use super::tags::{AudioSearch, TagReader};
use super::walk::{Item, walk_tree};
use super::{
    Disclosure, Library, OmissionReason, ShareOptions, Visibility, compute_file_hash, names,
};
use crate::Error;
use crate::cipher::generate_bytes;
use crate::error::IoResultExt;
use crate::regular_file::open_regular_file;

/// The files that a preview has shown, in the states in which it read them.
#[derive(Default)]
pub(super) struct PreviewedFiles {
    pub(super) id: u64,
    root: PathBuf,
    states: Mutex<HashMap<PathBuf, StatKey>>,
}

impl PreviewedFiles {
    pub(super) fn contains(&self, path: &Path, stat: FileStat) -> bool {
        self.states.lock().get(path) == Some(&stat.state())
    }

    /// Returns the files below `root` that were shown below one of `excluded_paths` and have left
    /// it, each after that path.
    pub(super) fn find_moved_files(
        &self,
        root: &Path,
        excluded_paths: &[PathBuf],
    ) -> Vec<(PathBuf, PathBuf)> {
        if excluded_paths.is_empty() {
            return Vec::new();
        }
        let mut excluded_by_identity = HashMap::new();
        for (path, (identity, _)) in self.states.lock().iter() {
            if let Some(excluded) = excluded_paths.iter().find(|root| path.starts_with(root)) {
                excluded_by_identity.insert(*identity, excluded);
            }
        }
        let find_excluded_path = |path: PathBuf| {
            let excluded = *excluded_by_identity.get(&FileStat::read(&path)?.identity())?;
            (!path.starts_with(excluded)).then(|| (excluded.clone(), path))
        };
        let paths = WalkDir::new(root).into_iter().flatten().map(|entry| entry.into_path());
        paths.filter_map(find_excluded_path).collect()
    }
}

/// A command of [`Library::add_share`] that has not been run.
pub(super) struct SharePlan {
    /// The value for [`ShareOptions::preview_id`].
    pub(super) id: u64,
    pub(super) root: PathBuf,
    /// The share that would take `root`.
    pub(super) share: ShareRule,
    request: Request,
    rules: Rules,
    shown_files: Arc<PreviewedFiles>,
}

/// What would become of one path.
pub(super) struct PlannedFile {
    pub(super) path: PathBuf,
    /// Why it would not be offered.
    pub(super) reason: Option<OmissionReason>,
    /// Whether it is offered already.
    pub(super) is_offered: bool,
    /// Present for a readable file that a command could accept.
    pub(super) file: Option<PlannedContent>,
}

pub(super) struct PlannedContent {
    /// Its hash is zero unless the decision needed it.
    pub(super) info: FileInfo,
    pub(super) disclosures: Vec<Disclosure>,
    pub(super) stat: FileStat,
}

/// The contents that a plan's own options exclude or name, by size. `None` is not hashed yet.
type ContentsBySize = HashMap<u64, Vec<(PathBuf, Option<ContentHash>)>>;

impl Library {
    /// Prepares the preview of [`Self::add_share`], and refuses the paths that it refuses.
    pub(super) fn preview_files(
        &self,
        path: &Path,
        options: ShareOptions,
    ) -> Result<SharePlan, Error> {
        let request = self.resolve_request(RequestKind::Share, path, options)?;
        let mut rules = Rules::clone(&self.get_rules());
        let mut share = request.update_rules(&mut rules)?;
        share.is_auto |= request.options.auto == Some(true) && !share.is_file;
        for path in &request.options.exclude {
            rules.remove_shares(|share| share.path.starts_with(path));
            rules.set_withdrawn(path, true);
        }
        // JavaScript's numbers have 53 bits.
        let id = u64::from_le_bytes(generate_bytes().add_context("preview", path)?) >> 11;
        let root = request.root.clone();
        let shown_files =
            Arc::new(PreviewedFiles { id, root: root.clone(), states: Mutex::default() });
        *self.previewed_files.lock() = shown_files.clone();
        Ok(SharePlan { id, root, share, request, rules, shown_files })
    }

    /// Ends the last preview if its root is at or below one of `withdrawn_paths`, since confirming
    /// it would name that root, and so undo the withdrawal.
    pub(super) fn expire_preview(&self, withdrawn_paths: &[PathBuf]) {
        let mut shown_files = self.previewed_files.lock();
        if withdrawn_paths.iter().any(|path| shown_files.root.starts_with(path)) {
            *shown_files = Arc::default();
        }
    }

    /// Reads the tags of every file of `plan`, and passes each path to `visit` until that breaks.
    pub(super) fn visit_plan(
        &self,
        plan: &SharePlan,
        mut visit: impl FnMut(PlannedFile) -> ControlFlow<()>,
    ) -> ControlFlow<()> {
        let mut excluded_contents = self.list_contents(&plan.request.options.exclude);
        let mut named_contents = self.list_contents(&plan.request.named_paths);
        let is_requested =
            |path: &Path| plan.request.named_paths.contains(path) || self.is_requested_file(path);
        let read_item = |item, tag_reader: &mut TagReader| {
            let file = match &item {
                Item::File(path, stat) => self.read_planned_content(plan, path, *stat, tag_reader),
                Item::Omitted(path, OmissionReason::Withdrawn) => FileStat::read(path)
                    .and_then(|stat| self.read_planned_content(plan, path, stat, tag_reader)),
                Item::Omitted(..) | Item::Unreadable { .. } => None,
            };
            (item, file)
        };
        for (item, mut file) in
            read_ahead(walk_tree(&plan.rules, &plan.root, &is_requested), read_item)
        {
            let (path, reason) = match (item, &mut file) {
                (Item::File(path, _), Some(file)) => {
                    let result = self.check_planned_file(
                        plan,
                        &path,
                        file,
                        &mut excluded_contents,
                        &mut named_contents,
                    );
                    (path, result.err())
                }
                (Item::Omitted(path, reason), _) => (path, Some(reason)),
                (Item::File(path, _), None) | (Item::Unreadable { path, .. }, _) => {
                    (path, Some(OmissionReason::Unreadable))
                }
            };
            // A file that was only read ahead has not been shown, so confirming must not accept it.
            if let Some(file) = &file {
                plan.shown_files.states.lock().insert(path.clone(), file.stat.state());
            }
            let table = self.table.read();
            let is_offered = table
                .find_by_path(path.as_os_str())
                .is_some_and(|slot| slot.status.offer == Visibility::ByName);
            drop(table);
            visit(PlannedFile { path, reason, is_offered, file })?;
        }
        ControlFlow::Continue(())
    }

    fn list_contents<'a>(&self, roots: impl IntoIterator<Item = &'a PathBuf>) -> ContentsBySize {
        let mut contents = ContentsBySize::new();
        for root in roots {
            for path in self.list_unread_files(root, &mut BTreeSet::new()) {
                if let Some(stat) = FileStat::read(&path) {
                    contents.entry(stat.size).or_default().push((path, None));
                }
            }
        }
        contents
    }

    fn read_planned_content(
        &self,
        plan: &SharePlan,
        path: &Path,
        stat: FileStat,
        tag_reader: &mut TagReader,
    ) -> Option<PlannedContent> {
        // A preview may be of a whole library, so it reads little audio. Hashing reads the rest
        // before anything is accepted, and the next preview shows what that has flagged.
        let is_flagged = (self.table.read().find_by_path(path.as_os_str()))
            .is_some_and(|slot| slot.facts.scanned.as_ref().is_some_and(|file| file.needs_review));
        let search = match is_flagged || plan.request.named_paths.contains(path) {
            true => AudioSearch::Whole,
            false => AudioSearch::Unannounced,
        };
        let is_stopping = || self.schedule.is_stopping();
        let (tags, disclosures) = tag_reader.read_metadata(path, stat, search, is_stopping).ok()?;
        let depth = plan.rules.get_directory_depth(path);
        let mut info = describe_path(path, depth, ContentHash([0; 32]), stat.size);
        info.tags = tags.map(|tags| *tags).unwrap_or_default();
        Some(PlannedContent { info, disclosures, stat })
    }

    /// Hashes only a file whose content may matter, since a new share may be a whole library.
    fn check_planned_file(
        &self,
        plan: &SharePlan,
        path: &Path,
        file: &mut PlannedContent,
        excluded_contents: &mut ContentsBySize,
        named_contents: &mut ContentsBySize,
    ) -> Result<(), OmissionReason> {
        let size = file.stat.size;
        let table = self.table.read();
        let facts = table.find_by_path(path.as_os_str()).map(|slot| &slot.facts);
        let entry = facts.and_then(|facts| facts.entry);
        let scanned = facts.and_then(|facts| facts.scanned.as_ref());
        let mut hash =
            scanned.filter(|old| old.stat.state() == file.stat.state()).map(|old| old.hash());
        let accepted_content = table.find_known_path(path).and_then(|known| known.accepted_content);
        let may_be_known =
            entry.is_some() || accepted_content.is_some() || table.has_excluded_size(size);
        drop(table);
        if hash.is_none()
            && (may_be_known
                || excluded_contents.contains_key(&size)
                || self.has_download_size(size))
        {
            hash = Some(self.hash_planned_file(path).ok_or(OmissionReason::Unreadable)?);
        }
        let mut exclusion = None;
        if let Some(hash) = hash {
            file.info.hash = hash;
            if self.has_content(excluded_contents, size, hash) {
                return Err(OmissionReason::WithdrawnCopy);
            }
            exclusion = self.table.read().find_exclusion(&hash).cloned();
            exclusion.take_if(|_| self.has_content(named_contents, size, hash));
        }
        plan.request.check_candidate(&Candidate {
            path,
            stat: file.stat,
            hash,
            entry,
            exclusion,
            was_accepted: hash
                .is_some_and(|hash| accepted_content == Some(plan.rules.key.hash_content(&hash))),
            has_shared_type: plan
                .rules
                .find_share(path)
                .is_some_and(|share| share.takes_path(path)),
            is_scheduled: plan.rules.is_scheduled(path, hash),
            is_download: self.is_download(path, hash.as_ref()),
            is_flagged: file.disclosures.iter().any(Disclosure::needs_review),
        })
    }

    fn has_content(&self, contents: &mut ContentsBySize, size: u64, hash: ContentHash) -> bool {
        contents.get_mut(&size).into_iter().flatten().any(|(path, own_hash)| {
            *own_hash = own_hash.or_else(|| self.hash_planned_file(path));
            *own_hash == Some(hash)
        })
    }

    fn hash_planned_file(&self, path: &Path) -> Option<ContentHash> {
        compute_file_hash(path, || self.schedule.is_stopping()).ok()
    }

    /// Opens a recording that the last preview showed, so that the user can listen to it.
    pub fn open_previewed_file(&self, path: &Path) -> Option<File> {
        let path = resolve_path(path);
        let file = open_regular_file(&path).ok().filter(|_| names::is_recording(&path))?;
        let stat = FileStat::new(&file.metadata().ok()?);
        self.previewed_files.lock().contains(&path, stat).then_some(file)
    }
}
