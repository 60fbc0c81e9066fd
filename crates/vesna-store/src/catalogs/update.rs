//! Applies one change to a catalog, and keeps the records and the stored collections in step.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;

use vesna_proto::{ContentHash, FileInfo};

use super::collections::{find_successors, list_members};
use super::comparison::{Comparison, Context, get_title};
use super::paths::{compute_digest, format_listed_path, iter_title_splits, replace_path};
use super::records::{Decision, Finding, Findings, Removal};
use super::session::{CatalogChange, CatalogUpdate, EditingSession, convert_result};
use super::{Catalogs, MAX_REMOVED_COUNT, decode_catalog};
use crate::{Collection, Error};

impl Catalogs {
    /// Applies `change` to the catalog `title`, or to the only one, and signs the next edition.
    /// After an error, nothing has changed.
    pub fn update_catalog(
        &self,
        title: Option<&str>,
        mut change: CatalogChange,
    ) -> Result<CatalogUpdate, Error> {
        let mut cached_session = self.session.lock();
        let (edition, shards) = (self.find_edition(title)?, self.open_shards()?);
        let (title, catalog) = (&edition.announcement.title, decode_catalog(edition.body())?);
        let mut session = EditingSession::resume(cached_session.take(), &catalog, shards)?;
        let postponed = change.embargoed.iter().filter(|_| !change.removed.is_empty());
        let postponed_count = postponed
            .filter(|it| session.editor.is_listed(it) && !change.removed.contains(it))
            .count();
        let context = Context::read(&self.library, self.records.get_snapshot(), [].iter());
        let (skipped_count, disclosed_hashes) = self.skip_excluded(&session, &context, &mut change);
        self.rename_retitled_files(title, &context, &mut change)?;
        let chosen_hashes = HashSet::<_>::from_iter(std::mem::take(&mut change.chosen));
        let mut chosen_files = Vec::from_iter(
            (change.added.iter().chain(&change.named))
                .filter(|it| {
                    chosen_hashes.contains(&it.hash) && !session.editor.is_listed(&it.hash)
                })
                .filter(|file| self.library.find_entry(&file.hash).is_some())
                .cloned(),
        );
        for (hash, path) in &change.renamed {
            let rename = |file: &FileInfo| Some(replace_path(file.clone(), path));
            let file = convert_result(session.editor.replace_file(shards, hash, rename), shards)?;
            chosen_files.extend(file.filter(|_| chosen_hashes.contains(hash)));
        }
        let mut successors =
            find_successors(session.announcements.values().chain(&change.announcements));
        if change.removed.is_empty() && change.renamed.is_empty() {
            successors.retain(|_, new| change.announcements.iter().any(|it| it.hash == *new));
        }
        successors.retain(|_, new| !change.embargoed.contains(new));
        let renamed_hashes = change.renamed.iter().map(|(hash, _)| *hash).collect();
        let contents = std::mem::take(&mut change.collections);
        self.store_collections(&contents)?;

        let (added_count, mut removed) = session.apply_change(shards, change)?;
        let (retracted_hashes, superseded) =
            self.compare_editions(&session, &successors, &renamed_hashes);
        let withdrawal = CatalogChange { removed: superseded, ..CatalogChange::default() };
        removed.extend(session.apply_change(shards, withdrawal)?.1);
        self.finish_session(shards, &mut session, &catalog)?;
        self.document.update(|document| {
            document.removed.retain(|file| !session.editor.is_listed(&file.hash));
            // A collection is added from its content, and its title may never have been released.
            document.removed.extend(removed.iter().filter(|it| get_title(it).is_none()).cloned());
            document.removed.drain(..document.removed.len().saturating_sub(MAX_REMOVED_COUNT));
            Ok(())
        })?;
        self.record_additions(title, &context, chosen_files, retracted_hashes)?;
        let catalog = match *session.editor.catalog() == catalog {
            true => self.describe_catalog(&edition)?,
            false => self.publish_session(title, &session, &disclosed_hashes)?,
        };
        self.prune_records(title, &session);
        *cached_session = Some(session);
        self.record_change(&catalog.title);
        let removed_count = removed.len();
        Ok(CatalogUpdate { catalog, added_count, removed_count, postponed_count, skipped_count })
    }

    /// Returns those of `hashes` that the library has withdrawn or replaced.
    pub fn select_excluded(&self, hashes: impl Iterator<Item = ContentHash>) -> Vec<ContentHash> {
        hashes.filter(|hash| self.library.is_content_excluded(hash)).collect()
    }

    /// Stores the `contents` of collections that the catalog `title` lists, as after a restore.
    pub fn complete_collections(&self, title: &str, contents: &[Vec<u8>]) -> Result<(), Error> {
        let mut cached_session = self.session.lock();
        let catalog = decode_catalog(self.find_edition(Some(title))?.body())?;
        let session = EditingSession::resume(cached_session.take(), &catalog, self.open_shards()?)?;
        self.store_collections(contents)?;
        let hashes =
            HashSet::<_>::from_iter(contents.iter().map(|it| ContentHash::from_content(it)));
        let mut successors = find_successors(session.announcements.values());
        successors.retain(|old, new| hashes.contains(old) || hashes.contains(new));
        let (retracted_hashes, _) = self.compare_editions(&session, &successors, &HashSet::new());
        self.record_additions(title, &Context::default(), Vec::new(), retracted_hashes)?;
        self.prune_records(title, cached_session.insert(session));
        Ok(())
    }

    /// Takes out of `change` the new files that the library excludes, and the user's collections that
    /// name one. Returns their number, and the hashes that must still be allowed at the signature.
    fn skip_excluded(
        &self,
        session: &EditingSession,
        context: &Context,
        change: &mut CatalogChange,
    ) -> (usize, Vec<ContentHash>) {
        let relisted = HashSet::<_>::from_iter(&change.relisted);
        let is_new =
            |hash: &ContentHash| !session.editor.is_listed(hash) && !relisted.contains(hash);
        let is_excluded = |hash: &ContentHash| self.library.is_content_excluded(hash);
        let (mut skipped, mut disclosed) = (HashSet::new(), Vec::new());
        for content in &change.collections {
            let hash = ContentHash::from_content(content);
            let announcement = change.announcements.iter().find(|it| it.hash == hash);
            if is_new(&hash)
                && context.may_be_own(announcement.map(|it| it.key))
                && let Ok(collection) = Collection::parse(content)
            {
                let members = list_members(&collection).into_iter().map(|(hash, _)| hash);
                let hashes = Vec::from_iter(members.filter(is_new).chain([hash]));
                match hashes.iter().any(is_excluded) {
                    true => _ = skipped.insert(hash),
                    false => disclosed.extend(hashes),
                }
            }
        }
        for FileInfo { hash, .. } in change.added.iter().chain(&change.named) {
            match is_new(hash).then(|| is_excluded(hash)) {
                Some(true) => _ = skipped.insert(*hash),
                Some(false) => disclosed.push(*hash),
                None => {}
            }
        }
        change.added.retain(|file| !skipped.contains(&file.hash));
        change.named.retain(|file| !skipped.contains(&file.hash));
        change.announcements.retain(|edition| !skipped.contains(&edition.hash));
        // The user has unlisted those on purpose, and a nightly script must not report them again.
        skipped.retain(|hash| !session.editor.is_withdrawn(hash));
        (skipped.len(), disclosed)
    }

    /// Adds to `change` the new paths of the recordings below the removed title of a collection that
    /// it withdraws. The user has named the title's removal.
    fn rename_retitled_files(
        &self,
        title: &str,
        context: &Context,
        change: &mut CatalogChange,
    ) -> Result<(), Error> {
        if change.removed.is_empty() {
            return Ok(());
        }
        // Another catalog may lack its shards, and must not hold up this withdrawal.
        let Ok(scan) = self.scan_catalogs() else { return Ok(()) };
        let removed_hashes = HashSet::<_>::from_iter(&change.removed);
        let removed_titles = HashSet::<_>::from_iter(
            (scan.iter_collections())
                .filter(|&(catalog, file)| catalog == title && removed_hashes.contains(&file.hash))
                .filter_map(|(_, file)| get_title(file))
                .filter(|title| context.find_title_removal(title).is_some()),
        );
        let comparison = Comparison { library: &self.library, context: &scan.context, title };
        for entry in scan.iter_undecided().filter(|entry| entry.catalog == title) {
            let path = format_listed_path(&entry.file);
            if iter_title_splits(&path).any(|(title, _)| removed_titles.contains(&*title)) {
                let new_path = comparison.find_new_path(&entry.file, &entry.findings);
                change.renamed.extend(new_path.map(|path| (entry.file.hash, path)));
            }
        }
        Ok(())
    }

    /// Compares each superseded edition in `successors` with the listed current one. Returns the
    /// listed files that it has lost, and the listed editions that still publish a name which both
    /// the catalog and the current edition have given up.
    fn compare_editions(
        &self,
        session: &EditingSession,
        successors: &BTreeMap<ContentHash, ContentHash>,
        renamed_hashes: &HashSet<ContentHash>,
    ) -> (Vec<ContentHash>, Vec<ContentHash>) {
        let (records, editor) = (self.records.get_snapshot(), &session.editor);
        let (mut retracted_hashes, mut superseded) = (Vec::new(), Vec::new());
        for (old, new) in successors.iter().filter(|(_, new)| editor.is_listed(new)) {
            let (Some(old_members), Some(collection)) =
                (self.read_members(&records, old), self.read_collection(new))
            else {
                continue;
            };
            let mut digests = HashMap::<_, Vec<_>>::new();
            for (hash, digest) in list_members(&collection) {
                digests.entry(hash).or_default().push(digest);
            }
            let mut has_outdated_name = false;
            for (hash, digest) in old_members {
                match digests.get(&hash) {
                    None if editor.is_listed(&hash) => retracted_hashes.push(hash),
                    None => has_outdated_name |= editor.is_withdrawn(&hash),
                    Some(new) => {
                        has_outdated_name |=
                            renamed_hashes.contains(&hash) && !new.contains(&digest)
                    }
                }
            }
            superseded.extend((has_outdated_name && editor.is_listed(old)).then_some(*old));
        }
        (retracted_hashes, superseded)
    }

    /// Stores the retractions, and the paths that the user has chosen for files of the library. It
    /// precedes the signature, and the rows of an edition that is not signed after all mean nothing.
    fn record_additions(
        &self,
        title: &str,
        context: &Context,
        mut chosen_files: Vec<FileInfo>,
        retracted_hashes: Vec<ContentHash>,
    ) -> Result<(), Error> {
        // A path that the library has too is not chosen, so a rename there outdates it.
        let comparison = Comparison { library: &self.library, context, title };
        chosen_files.retain(|file| comparison.has_other_path(file));
        self.records.update_records(|records| {
            // The first description of a file is listed.
            for file in chosen_files.iter().rev() {
                let decision = Decision {
                    listed_digest: Some(compute_digest(&format_listed_path(file))),
                    title: None,
                    findings: Findings::from([(file.hash, Finding::AnyPath)]),
                };
                Arc::make_mut(&mut records.decisions)
                    .insert((title.to_owned(), file.hash), decision);
            }
            for hash in retracted_hashes {
                Arc::make_mut(&mut records.retractions).insert((title.to_owned(), hash), ());
            }
        })
    }

    /// Erases the rows and the collections of what `session`, which is the signed catalog `title`,
    /// no longer lists. After a failure, the next change does.
    pub(super) fn prune_records(&self, title: &str, session: &EditingSession) {
        let editor = &session.editor;
        let removals = self.records.get_snapshot().removals;
        let deleted = Vec::from_iter(removals.keys().filter_map(|removal| match removal {
            Removal::Content(hash) => Some(*hash),
            Removal::Title(_) => None,
        }));
        let listed = self.scan_catalogs().ok().map(|scan| {
            let collections =
                HashSet::from_iter(scan.iter_collections().map(|(_, file)| file.hash));
            (collections, HashSet::<_>::from_iter(scan.select_listed(&deleted)))
        });
        let _ = self.records.update_records(|records| {
            Arc::make_mut(&mut records.decisions).retain(|(catalog, hash), decision| {
                if catalog == title && !editor.is_listed(hash) {
                    decision
                        .findings
                        .retain(|it| it.1 == Finding::Unlisted && editor.is_withdrawn(hash));
                    (decision.listed_digest, decision.title) = (None, None);
                    return !decision.findings.is_empty();
                }
                if catalog == title {
                    decision.findings.remove(&(*hash, Finding::Unlisted));
                }
                true
            });
            Arc::make_mut(&mut records.retractions)
                .retain(|(catalog, hash), ()| catalog != title || editor.is_listed(hash));
            if let Some((collections, listed_hashes)) = &listed {
                Arc::make_mut(&mut records.members).retain(|hash, _| collections.contains(hash));
                for hash in deleted.iter().filter(|hash| !listed_hashes.contains(hash)) {
                    Arc::make_mut(&mut records.removals).remove(&Removal::Content(*hash));
                }
            }
        });
        listed.iter().for_each(|(collections, _)| self.delete_collections(collections));
        self.library.announce_catalog_change();
    }
}
