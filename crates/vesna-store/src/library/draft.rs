//! Turns a command into changes of the shares and the restrictions.
//!
//! A draft works on copies, so it may read the disk without a lock, and a preview is simply a
//! draft that is never committed.

use std::collections::{BTreeSet, HashMap};
use std::path::{Path, PathBuf};

use walkdir::WalkDir;

use super::entry::Stamp;
use super::fingerprint::Subject;
use super::index::Index;
use super::policy::{Policy, Rules, ShareRule};
use super::preview::PreviewedFiles;
use super::restrictions::{DecisionId, Grant, Restrictions, Verdict};
use super::suspected_directories::read_directory_hint;
use super::walk::{Item, Walk, walk_tree};
use super::{Library, OmissionReason, ShareOptions, rules};
use crate::platform;

pub(super) struct Draft {
    pub(super) rules: Rules,
    pub(super) restrictions: Restrictions,
}

impl Library {
    pub(super) fn create_draft(&self) -> Draft {
        let rules = self.get_policy().rules().clone();
        Draft { rules, restrictions: self.index.restrictions.read().clone() }
    }
}

impl Draft {
    pub(super) fn build_policy(&self) -> Policy {
        Policy::new(self.rules.clone(), &self.restrictions)
    }

    /// Shares the canonical `root`, and returns the share that then covers it.
    ///
    /// With `shown_files`, the command grants nothing for any other file.
    pub(super) fn add_share(
        &mut self,
        index: &Index,
        root: &Path,
        options: &ShareOptions,
        shown_files: Option<&PreviewedFiles>,
    ) -> ShareRule {
        let old_shares = self.rules.shares.iter().map(|share| share.path.clone());
        let old_roots: Vec<PathBuf> = old_shares.filter(|path| path.starts_with(root)).collect();
        let mut named_paths: HashMap<&Path, Vec<Grant>> = HashMap::new();
        let withdrawal_ids = self.restore_path(root);
        let share = self.insert_rule(root, options, !withdrawal_ids.is_empty());
        let grants = withdrawal_ids.into_iter().map(Grant::Directory);
        let grants = grants.chain(root.is_file().then_some(Grant::File));
        named_paths
            .insert(root, grants.chain(options.downloads.then_some(Grant::Download)).collect());
        for path in &options.include {
            let (ids, grants) = (self.restore_path(path), named_paths.entry(path).or_default());
            grants.extend((ids.is_empty() || path.is_file()).then_some(Grant::File));
            grants.extend(ids.into_iter().map(Grant::Directory));
        }
        self.insert_moved_shares(self.build_policy().list_moves(root));
        self.restore_inner_shares(root);
        let known_files = shown_files.map(PreviewedFiles::list_files).unwrap_or_default();
        self.withdraw_paths(index, &options.exclude, known_files);
        self.record_grants(root, &old_roots, &named_paths, shown_files);
        self.record_withdrawn_downloads(index, &options.include);
        share
    }

    /// Marks the shares that have a download whose content was withdrawn under any path, other than
    /// at `included_paths`.
    fn record_withdrawn_downloads(&mut self, index: &Index, included_paths: &[PathBuf]) {
        for (path, _) in self.restrictions.list_downloads() {
            let content = index.get_entry(&path).map(|entry| Subject::Content(entry.hash()));
            if !self.restrictions.find_ids(Verdict::Withdrawn, content).is_empty()
                && !included_paths.contains(&PathBuf::from(&*path))
            {
                self.rules.record_withdrawal(Path::new(&path));
            }
        }
    }

    /// Ends the withdrawal of exactly `path`, and returns the decisions that made it. Their marks
    /// on content remain until a grant removes them.
    fn restore_path(&mut self, path: &Path) -> BTreeSet<DecisionId> {
        let subjects = Vec::from_iter(Subject::iter_identifiers(path, read_file_id(path)));
        let ids = self.restrictions.find_ids(Verdict::Withdrawn, subjects.clone());
        let suspected = Vec::from_iter(
            read_directory_hint(path).into_iter().chain([Subject::SuspectedDirectory(path)]),
        );
        for id in self.restrictions.find_ids(Verdict::Withdrawn, suspected.clone()) {
            suspected.iter().for_each(|&subject| self.restrictions.remove_mark(id, subject));
        }
        let link_stamp = (!ids.is_empty()).then(|| self.find_withdrawn_link(path)).flatten();
        for &id in &ids {
            if let Some(stamp) = link_stamp
                && let Some(file_id) = stamp.file_id()
            {
                self.restrictions.remove_mark(id, Subject::from_path(path));
                self.restrictions.add_mark(id, Subject::SharedLink(path, file_id));
                // Otherwise the next scan would withdraw the content through the other link.
                self.restrictions.add_mark(id, Subject::State(stamp));
                continue;
            }
            subjects.iter().for_each(|&subject| self.restrictions.remove_mark(id, subject));
            (read_file_id_hint(path).into_iter().chain([Subject::Name(path)]))
                .for_each(|subject| self.restrictions.remove_mark(id, subject));
            self.restrictions
                .remove_mark(id, Subject::PrivateParent(path.parent().unwrap_or(path)));
            if path.is_dir() {
                self.restrictions.remove_member_marks(id);
            }
        }
        ids
    }

    /// Returns the stamp of the file at `path`, if another hard link to it is itself withdrawn.
    fn find_withdrawn_link(&self, path: &Path) -> Option<Stamp> {
        let metadata = path.symlink_metadata().ok().filter(platform::has_hard_links)?;
        let (file_id, policy) = (Stamp::new(&metadata).file_id()?, self.build_policy());
        let mut items = (0..policy.shares().len()).flat_map(|index| Walk::new(&policy, index));
        items.find_map(|item| match item {
            Item::Withdrawn(other_path, stamp)
                if other_path != path && stamp.file_id() == Some(file_id) =>
            {
                Some(stamp)
            }
            _ => None,
        })
    }

    /// Makes `root` a share, unless one above it takes it as `options` ask.
    fn insert_rule(
        &mut self,
        root: &Path,
        options: &ShareOptions,
        was_withdrawn: bool,
    ) -> ShareRule {
        let (policy, is_file) = (self.build_policy(), root.is_file());
        let current = policy.find_share(root).map(|index| policy.shares()[index].clone());
        let is_share = current.as_ref().is_some_and(|share| share.path == root);
        let former = self.find_former_share(&policy, root).filter(|_| !is_share);
        let has_options =
            options.all_files.is_some() || options.directory_names.is_some() || former.is_some();
        if let Some(outer) = current.as_ref().filter(|_| !has_options)
            && match is_file {
                true => policy.is_shared(root),
                false => was_withdrawn && rules::is_visible_below(&outer.path, root),
            }
        {
            return outer.clone();
        }
        let replaced = current.clone().filter(|share| is_share && !share.is_file);
        let previous = former.or(current);
        let sends_names =
            |path| self.find_former_share(&policy, path).is_none_or(|share| share.directory_names);
        let mut share = ShareRule {
            path: root.to_owned(),
            file_id: replaced.as_ref().and_then(|share| share.file_id),
            has_withdrawal: replaced.as_ref().is_some_and(|share| share.has_withdrawal),
            former_ids: replaced.map(|share| share.former_ids).unwrap_or_default(),
            is_file,
            // Naming a file asks for it, whatever its extension.
            all_files: options.all_files.unwrap_or(
                is_file || previous.as_ref().is_some_and(|share| share.all_files && !share.is_file),
            ),
            directory_names: (options.directory_names)
                .or(previous.map(|share| share.directory_names))
                .unwrap_or_else(|| root.ancestors().all(sends_names)),
        };
        share.set_file_id(share.read_file_id());
        match self.rules.shares.iter_mut().find(|existing| existing.path == root) {
            Some(existing) => *existing = share.clone(),
            None => self.rules.shares.push(share.clone()),
        }
        share
    }

    /// The record stays until that share is removed again. The restrictions are stored before the
    /// shares, so a command that fails in between would otherwise lose it.
    ///
    /// Of a share that had another path, only hidden directory names apply.
    fn find_former_share(&self, policy: &Policy, path: &Path) -> Option<ShareRule> {
        let find_options = |subject| {
            self.restrictions.find_decisions(subject).into_iter().find_map(|(_, verdict)| {
                match verdict {
                    Verdict::FormerShare { all_files, directory_names } => {
                        Some((all_files, directory_names))
                    }
                    _ => None,
                }
            })
        };
        let find_renamed = || {
            let stamp = Stamp::new(&path.symlink_metadata().ok()?);
            let directory_names = match policy.find_displaced_share(stamp) {
                Some(share) => share.directory_names,
                None => find_options(Subject::ShareId(stamp.file_id()?))?.1,
            };
            (!directory_names).then_some((false, false))
        };
        let (all_files, directory_names) =
            find_options(Subject::Share(path)).or_else(find_renamed)?;
        Some(ShareRule {
            path: path.into(),
            all_files,
            directory_names,
            is_file: false,
            file_id: None,
            former_ids: BTreeSet::new(),
            has_withdrawal: false,
        })
    }

    /// Restores the removed shares below `root` that hid their directory names.
    fn restore_inner_shares(&mut self, root: &Path) {
        if !self.restrictions.has_former_shares() {
            return;
        }
        let policy = self.build_policy();
        let is_entered = |entry: &walkdir::DirEntry| {
            entry.file_type().is_dir()
                && rules::is_visible_below(root, entry.path())
                && policy.find_share(entry.path()).is_some()
        };
        for entry in WalkDir::new(root).min_depth(1).into_iter().filter_entry(is_entered).flatten()
        {
            if let Some(share) = self.find_former_share(&policy, entry.path())
                && !share.directory_names
                && policy.get_rule(entry.path().as_os_str()).is_none()
            {
                self.rules.shares.push(ShareRule { file_id: share.read_file_id(), ..share });
            }
        }
    }

    /// Records what the command allows for each file that is now at or below `root`.
    ///
    /// Outside `old_roots`, which were shares before, that includes the files' metadata.
    fn record_grants(
        &mut self,
        root: &Path,
        old_roots: &[PathBuf],
        named_paths: &HashMap<&Path, Vec<Grant>>,
        shown_files: Option<&PreviewedFiles>,
    ) {
        let (policy, mut ids) = (self.build_policy(), HashMap::new());
        for item in walk_tree(&policy, root) {
            if let Item::Withdrawn(path, _) = &item {
                self.rules.record_withdrawal(path);
            }
            let Item::File(path, stamp) = item else { continue };
            if shown_files.is_some_and(|files| !files.contains(stamp)) {
                continue;
            }
            let named = path.ancestors().filter_map(|ancestor| named_paths.get(ancestor));
            let mut grants: Vec<Grant> = named.flatten().copied().collect();
            if !old_roots.iter().any(|old_root| path.starts_with(old_root)) {
                // A directory that came with a download, such as a collection's, stands for it.
                let directory_count = (self.restrictions.get_download(path.as_os_str()))
                    .map_or(0, |record| record.directory_count);
                let is_named = path.ancestors().take(1 + directory_count).any(|own| own == root);
                grants.push(if is_named { Grant::Download } else { Grant::Metadata });
            }
            for grant in grants {
                let create_decision = || self.restrictions.create_decision(Verdict::Grant(grant));
                let id = *ids.entry(grant).or_insert_with(create_decision);
                self.restrictions.add_mark(id, Subject::State(stamp));
            }
        }
    }

    /// Stops offering everything at and below `paths`. A scan marks the content of the files that
    /// are not in `index`. `known_files` that were seen there are withdrawn under any path.
    pub(super) fn withdraw_paths(
        &mut self,
        index: &Index,
        paths: &[PathBuf],
        known_files: Vec<(PathBuf, Stamp)>,
    ) {
        if paths.is_empty() {
            return;
        }
        let ids: HashMap<&Path, Option<DecisionId>> =
            paths.iter().map(|path| (path.as_path(), self.withdraw_path(path))).collect();
        for (path, _) in self.restrictions.list_downloads() {
            if Path::new(&path).ancestors().any(|ancestor| ids.contains_key(ancestor)) {
                self.restrictions
                    .update_download(&path, |record| record.offered_until_unix_s = None);
            }
        }
        let list_ids = |path: &Path| -> Vec<DecisionId> {
            path.ancestors().filter_map(|ancestor| *ids.get(ancestor)?).collect()
        };
        let mut ids_by_file_id = HashMap::new();
        for (path, stamp) in known_files {
            for id in list_ids(&path) {
                self.restrictions.mark_withdrawn_file(id, stamp);
                ids_by_file_id.extend(stamp.file_id().map(|file_id| (file_id, id)));
            }
        }
        let mut unreviewed_files = Vec::new();
        index.visit_slots(&[], |slot, _| {
            let moved_id = slot.entry.stamp.file_id().and_then(|id| ids_by_file_id.get(&id));
            for id in list_ids(slot.entry.path()).into_iter().chain(moved_id.copied()) {
                self.restrictions.withdraw_content(id, slot.entry.hash(), slot.entry.stamp);
                if slot.reason == Some(OmissionReason::Unreviewed) {
                    unreviewed_files.push((slot.entry.path.clone(), slot.entry.stamp.state()));
                }
            }
        });
        for (path, state) in unreviewed_files {
            if let Some(stamp) = Stamp::read(Path::new(&path)).filter(|new| new.state() != state) {
                self.restrictions.mark_unreviewed_edit(stamp);
            }
        }
        self.record_withdrawn_downloads(index, &[]);
    }

    /// Removes the shares at and below `path`. Returns the decision that withdraws it, if it is a
    /// shared file or lies in another share.
    fn withdraw_path(&mut self, path: &Path) -> Option<DecisionId> {
        let Self { rules, restrictions } = self;
        let mut is_shared_file = false;
        for share in rules.shares.extract_if(.., |share| share.path.starts_with(path)) {
            let ShareRule { all_files, directory_names, is_file, .. } = share;
            is_shared_file |= is_file && share.path == path;
            for subject in share.iter_subjects() {
                for (id, verdict) in restrictions.find_decisions(subject) {
                    if matches!(verdict, Verdict::FormerShare { .. }) {
                        restrictions.remove_mark(id, subject);
                    }
                }
            }
            if !is_file && (all_files || !directory_names) {
                let verdict = Verdict::FormerShare { all_files, directory_names };
                let id = restrictions.create_decision(verdict);
                share.iter_subjects().for_each(|subject| restrictions.add_mark(id, subject));
            }
        }
        rules.record_withdrawal(path);
        let outer_shares = rules.shares.iter().filter(|share| path.starts_with(&share.path));
        if !is_shared_file && outer_shares.clone().next().is_none() {
            return None;
        }
        let id =
            (restrictions.find_ids(Verdict::Withdrawn, [Subject::from_path(path)]).pop_first())
                .unwrap_or_else(|| restrictions.create_decision(Verdict::Withdrawn));
        (Subject::iter_identifiers(path, read_file_id(path)))
            .chain(read_file_id_hint(path))
            .chain(read_directory_hint(path))
            .chain(outer_shares.map(|share| Subject::Share(&share.path)))
            .for_each(|subject| restrictions.add_mark(id, subject));
        Some(id)
    }
}

pub(super) fn read_file_id(path: &Path) -> Option<u64> {
    Stamp::new(&path.symlink_metadata().ok()?).file_id()
}

fn read_file_id_hint(path: &Path) -> Option<Subject<'static>> {
    Stamp::new(&path.symlink_metadata().ok()?).file_id_hint().map(Subject::FileIdHint)
}
