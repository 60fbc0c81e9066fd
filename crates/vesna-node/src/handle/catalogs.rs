//! The commands on the catalogs that the user maintains.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use vesna_deposit::{DepositedFile, FileKind, FileState};
use vesna_proto::tree;
use vesna_store::{
    COLLECTION_SUFFIX, CatalogChange, CatalogHealth, Catalogs, Collection, CollectionError,
    Edition, describe_unsigned,
};

use crate::command::Command;
use crate::error::catalogs::CatalogCommandError;
use crate::mirror::find_catalog;
use crate::{
    Announcement, CatalogUpdate, ContentHash, ContentLink, Error, FileInfo, Handle, Link,
    OwnCatalog, Reply, Resolution, Resolved, StableLink,
};

/// The time for which the hits for a file's link are collected.
const LOOKUP_DURATION: Duration = Duration::from_secs(6);

/// The links that are looked up at once, and the shards that are fetched at once.
const MAX_PARALLEL_COUNT: usize = 64;

impl Handle {
    /// Returns the user's catalogs.
    pub fn list_catalogs(&self) -> Reply<Vec<OwnCatalog>> {
        self.run_procedure(|handle| Ok(handle.get_catalogs()?.list_catalogs()))
    }

    /// Starts the catalog `title`, or changes its planned size if it exists.
    pub fn create_catalog(&self, title: String, planned_bytes: u64) -> Reply<OwnCatalog> {
        self.run_procedure(move |handle| {
            let catalogs = handle.get_catalogs()?;
            handle.check_own_edition(&catalogs, &title)?;
            Ok(catalogs.create_catalog(&title, planned_bytes)?)
        })
    }

    /// Applies `change` to the catalog `title`, or to the only one, and lists what `links` name. If
    /// a link cannot be looked up, nothing changes.
    pub fn update_catalog(
        &self,
        title: Option<String>,
        links: Vec<Link>,
        mut change: CatalogChange,
    ) -> Reply<CatalogUpdate> {
        self.run_procedure(move |handle| {
            let catalogs = handle.get_catalogs()?;
            let title = catalogs.find_edition(title.as_deref())?.announcement.title;
            // A file that is withdrawn during the searches below was not named as a withdrawn one.
            let linked_hashes = links.iter().filter_map(|link| match link {
                Link::Content(link) => Some(link.hash),
                Link::Stable(_) => None,
            });
            let named_hashes = change.named.iter().map(|file| file.hash).chain(linked_hashes);
            change.relisted = catalogs.select_excluded(named_hashes);
            handle.check_own_edition(&catalogs, &title)?;
            let listed: Arc<[Announcement]> = catalogs.list_announcements(&title)?.into();
            for links in links.chunks(MAX_PARALLEL_COUNT) {
                let start_lookup = |link: Link| {
                    let listed = listed.clone();
                    handle.run_procedure(move |handle| handle.look_up_link(link, &listed))
                };
                for reply in Vec::from_iter(links.iter().cloned().map(start_lookup)) {
                    let CatalogChange { added, named, announcements, collections, .. } =
                        reply.wait()?;
                    change.added.extend(added);
                    change.named.extend(named);
                    change.announcements.extend(announcements);
                    change.collections.extend(collections);
                }
            }
            if !change.announcements.is_empty() {
                // A new edition is compared with its predecessors, which 0.3.0 has not stored.
                let names = HashSet::<_>::from_iter(
                    change.announcements.iter().map(|it| it.to_file_info().name),
                );
                let mut unread = catalogs.list_unread_collections(&title).unwrap_or_default();
                unread.retain(|file| {
                    names.contains(&file.name)
                        && change.announcements.iter().all(|it| it.hash != file.hash)
                });
                handle.fetch_collections(&catalogs, &title, &unread)?;
            }
            // The edition waits for each file that it lists, and a withdrawal may be urgent.
            if !change.removed.is_empty() {
                let name = catalogs.find_edition(Some(&title))?.announcement.to_file_info().name;
                change.embargoed = handle.list_postponed_hashes(name).wait()?;
            } else if !change.announcements.is_empty() {
                change.embargoed = handle.list_embargoed_hashes().wait()?;
            }
            let has_renames = !change.renamed.is_empty();
            let update = catalogs.update_catalog(Some(&title), change)?;
            if update.removed_count > 0 || has_renames {
                handle.remove_waiting_catalogs(title).wait()?;
            }
            Ok(update)
        })
    }

    /// Fetches the edition of a catalog that `link` names, with its shards, and signs it as the
    /// user's next edition of that title. With `drops_missing`, it loses the shards that nobody has.
    pub fn restore_catalog(&self, link: Link, drops_missing: bool) -> Reply<OwnCatalog> {
        self.run_procedure(move |handle| {
            let is_resolved = matches!(link, Link::Stable(_));
            let hash = match link {
                Link::Content(link) => link.hash,
                Link::Stable(link) => handle.find_restorable_edition(link)?,
            };
            let deposited = handle.list_deposited_parts()?;
            let fetch_part = |hash| handle.fetch_catalog_part(hash, deposited.get(&hash).cloned());
            let content = fetch_part(hash).wait()?;
            let (title, body) =
                Edition::split_catalog(&content).ok_or(CatalogCommandError::NotACatalog)?;
            let catalogs = handle.get_catalogs()?;
            // The next serial is above that of the newest edition which the node knows.
            if let Some(own_link) = catalogs.find_unconfirmed_link(&title).filter(|_| !is_resolved)
            {
                handle.resolve_link(own_link).wait()?;
            }
            let catalog =
                catalogs.restore_catalog(&title, body, drops_missing, !is_resolved, |hashes| {
                    let replies = hashes.iter().copied().take(MAX_PARALLEL_COUNT).map(fetch_part);
                    Vec::from_iter(replies).into_iter().map(|reply| reply.wait().ok()).collect()
                })?;
            if !is_resolved {
                handle.remove_waiting_catalogs(catalog.title.clone()).wait()?;
            }
            let unread = catalogs.list_unread_collections(&catalog.title).unwrap_or_default();
            handle.fetch_collections(&catalogs, &catalog.title, &unread)?;
            Ok(catalog)
        })
    }

    /// Starts to count the online copies of up to `file_count` files of the catalog `title`, or of the
    /// only one, in place of an earlier check.
    pub fn start_health_check(&self, title: Option<String>, file_count: usize) -> Reply<()> {
        self.run_procedure(move |handle| {
            let is_released = handle.read_release_states()?;
            let sample =
                handle.get_catalogs()?.sample_files(title.as_deref(), file_count, is_released)?;
            let hashes = sample.list_hashes();
            let replaced = handle.call(Command::Mirror, |mirror, context| {
                context.protocol.start_survey(hashes);
                Ok(mirror.sample.replace(sample.into()))
            });
            replaced.wait().map(drop)
        })
    }

    /// Ends the floods of the running check. Its counts stay.
    pub fn stop_health_check(&self) -> Reply<()> {
        self.call(Command::Mirror, |_, context| {
            context.protocol.stop_survey();
            Ok(())
        })
    }

    /// Returns the result so far of the last check since the start.
    pub fn get_catalog_health(&self) -> Reply<Option<CatalogHealth>> {
        self.run_procedure(|handle| {
            let survey = handle.call(Command::Mirror, |mirror, context| {
                let (counts, is_running) = context.protocol.get_survey_counts();
                Ok((mirror.sample.clone(), counts.to_vec(), is_running))
            });
            let (sample, counts, is_running) = survey.wait()?;
            Ok(sample.map(|sample| sample.estimate_health(&counts, is_running)))
        })
    }

    pub(super) fn get_catalogs(&self) -> Result<Arc<Catalogs>, Error> {
        self.call(Command::Mirror, |_, context| Ok(context.protocol.storage().catalogs().clone()))
            .wait()
    }

    /// Refuses to go on with the catalog `title` if the user's key has signed a newer edition
    /// elsewhere. The next one would win, and mirrors would drop what it lacks.
    fn check_own_edition(&self, catalogs: &Catalogs, title: &str) -> Result<(), Error> {
        let Some(link) = catalogs.find_unconfirmed_link(title) else { return Ok(()) };
        let is_restored = catalogs.is_restored(&link.title)?;
        let has_friends = self.get_status().wait()?.friend_count > 0;
        if !has_friends && !is_restored && !catalogs.has_key_moved() {
            return Ok(());
        }
        let resolved = self.resolve_catalog_link(link.clone())?;
        let own = catalogs.find_edition(Some(title)).ok().map(|edition| edition.announcement);
        // Signing refuses a key that redirects to another, with the reason.
        let newest = find_catalog(&resolved.resolution).filter(|newest| newest.key == link.key);
        if newest.is_some_and(|newest| Some(newest) != own.as_ref()) {
            return Err(CatalogCommandError::CatalogExistsElsewhere { link }.into());
        }
        if !resolved.is_online {
            return Err(CatalogCommandError::CatalogOffline.into());
        }
        // Silence does not show that an old disk is current: the holders may all be offline.
        if let Some(edition) = newest.filter(|_| is_restored) {
            if !self.read_release_states()?(&edition.hash)
                || self.list_hits(edition.hash)?.is_empty()
            {
                return Err(CatalogCommandError::CatalogUnconfirmed { link }.into());
            }
            catalogs.confirm_edition(&link.title)?;
        }
        Ok(())
    }

    /// Returns the hash of the newest edition of `link`. After the user's redirect has replaced a lost
    /// working key, that key's last edition counts until the new key has signed one.
    fn find_restorable_edition(&self, link: StableLink) -> Result<ContentHash, Error> {
        let former_link = self.get_catalogs()?.find_former_link(&link);
        let mut resolved = self.resolve_catalog_link(link)?;
        if resolved.resolution.edition.is_none()
            && resolved.resolution.find_revoked_key().is_none()
            && let Some(former_link) = former_link
        {
            // A revoked former key may have been seized, so its editions need their hash.
            let former = self.resolve_catalog_link(former_link)?;
            resolved = if former.resolution.edition.is_some() { former } else { resolved };
        }
        Ok(resolved.require_edition()?.hash)
    }

    /// Resolves `link`, also among the editions that wait at the custodian, which no search finds.
    fn resolve_catalog_link(&self, link: StableLink) -> Result<Resolved, Error> {
        let mut resolved = self.resolve_link(link).wait()?;
        if self.get_deposit_status().wait()?.own.is_some_and(|own| own.progress.is_list_lost) {
            return Err(CatalogCommandError::CatalogDepositUnknown.into());
        }
        let parts = self.list_deposited_parts()?;
        let announcements = parts.values().filter_map(|part| Announcement::from_file(&part.file));
        resolved.resolution.merge(&Vec::from_iter(announcements));
        Ok(resolved)
    }

    /// Returns whether a part of a catalog may be searched for. A locator for one that the custodian
    /// has not released would show that its sender knew the hash early.
    fn read_release_states(&self) -> Result<impl Fn(&ContentHash) -> bool, Error> {
        let has_custodian =
            self.call(Command::Mirror, |_, context| Ok(context.protocol.storage().has_custodian()));
        let parts = has_custodian.wait()?.then(|| self.list_deposited_parts()).transpose()?;
        Ok(move |hash: &ContentHash| {
            parts.as_ref().is_none_or(|parts| {
                parts.get(hash).is_some_and(|part| part.state == FileState::Released)
            })
        })
    }

    /// Gives the review the contents of those `files` of the catalog `title` that a node has.
    fn fetch_collections(
        &self,
        catalogs: &Catalogs,
        title: &str,
        files: &[FileInfo],
    ) -> Result<(), Error> {
        if files.is_empty() {
            return Ok(());
        }
        let deposited = self.list_deposited_parts()?;
        for files in files.chunks(MAX_PARALLEL_COUNT) {
            let fetch_file = |file: &FileInfo| {
                self.fetch_catalog_part(file.hash, deposited.get(&file.hash).cloned())
            };
            let replies = Vec::from_iter(files.iter().map(fetch_file));
            let contents =
                Vec::from_iter(replies.into_iter().filter_map(|reply| reply.wait().ok()));
            catalogs.complete_collections(title, &contents)?;
        }
        Ok(())
    }

    /// Returns the editions, shards and statements that the custodian has.
    fn list_deposited_parts(&self) -> Result<HashMap<ContentHash, DepositedFile>, Error> {
        let files = self.list_deposited_files(0, usize::MAX).wait()?.files;
        let parts = files.into_iter().filter(|DepositedFile { file, state, .. }| {
            *state != FileState::Queued && FileKind::from_name(&file.name) != FileKind::Recording
        });
        Ok(parts.map(|part| (part.file.hash, part)).collect())
    }

    /// Returns the content of the deposited `file`.
    fn recover_content(&self, file: &FileInfo) -> Result<Vec<u8>, Error> {
        Collection::check_size(file.size).map_err(vesna_store::Error::from)?;
        let indexes = 0..tree::count_chunks(file.size);
        let chunks = indexes.map(|index| self.recover_deposited_chunk(file.hash, index).wait());
        Ok(chunks.collect::<Result<Vec<_>, _>>()?.concat())
    }

    /// A node's own queries never reach its mirror, nor an unreleased `deposited` file. Either may
    /// be the only copy.
    fn fetch_catalog_part(
        &self,
        hash: ContentHash,
        deposited: Option<DepositedFile>,
    ) -> Reply<Vec<u8>> {
        self.run_procedure(move |handle| {
            let is_unreleased = |part: &DepositedFile| part.state != FileState::Released;
            if let Some(part) = deposited.filter(is_unreleased)
                && let Ok(content) = handle.recover_content(&part.file)
            {
                return Ok(content);
            }
            let copies = handle.call(Command::Mirror, |_, context| {
                Ok(context.protocol.storage().get_mirror_copies())
            });
            let content = copies.wait()?.and_then(|copies| {
                Collection::check_size(copies.get_description(&hash)?.file.size).ok()?;
                copies.read_content(&hash).ok()
            });
            content.map_or_else(|| handle.fetch_content(hash).wait(), Ok)
        })
    }

    /// Returns the change that lists what `link` names, in a catalog with the announcements `listed`.
    fn look_up_link(&self, link: Link, listed: &[Announcement]) -> Result<CatalogChange, Error> {
        // A replayed edition or redirect must not outrank what the catalog has.
        let resolve_link = |link| -> Result<Resolved, Error> {
            let mut resolved = self.resolve_link(link).wait()?;
            resolved.resolution.merge(listed);
            Ok(resolved)
        };
        let (hash, hits, mut resolution) = match link {
            Link::Stable(link) => match resolve_link(link)? {
                Resolved { resolution, .. } if resolution.find_revoked_key().is_some() => {
                    return Ok(describe_statements(&resolution));
                }
                resolved => {
                    (resolved.require_collection()?.hash, Vec::new(), Some(resolved.resolution))
                }
            },
            Link::Content(link) => {
                let hits = self.list_descriptions(link.hash)?;
                let file = select_description(&link, hits.clone())?;
                if !file.name.ends_with(COLLECTION_SUFFIX) {
                    return Ok(CatalogChange { named: vec![file], ..CatalogChange::default() });
                }
                (link.hash, hits, None)
            }
        };
        let content = self.fetch_content(hash).wait()?;
        let collection = Collection::parse(&content).map_err(vesna_store::Error::from)?;
        let requires_signature = resolution.is_some();
        if let Some(link) = collection.to_stable_link().filter(|_| resolution.is_none()) {
            resolution = Some(resolve_link(link)?.resolution);
        }
        let mut change = resolution.as_ref().map(describe_statements).unwrap_or_default();
        if resolution.as_ref().and_then(Resolution::find_revoked_key).is_some() {
            return Ok(change);
        }
        let announcement = (resolution.and_then(|resolution| resolution.edition).into_iter())
            .chain(hits.iter().filter_map(Announcement::from_file))
            .find_map(|found| found.confirm_collection(&collection, &content));
        match announcement {
            Some(announcement) => change.announcements.push(announcement),
            None if requires_signature => {
                return Err(vesna_store::Error::from(CollectionError::CollectionForged).into());
            }
            None => change.added.push(describe_unsigned(&collection, &content)),
        }
        let catalogs = self.get_catalogs()?;
        change.added.extend(collection.describe_members().map(|mut file| {
            // An unsigned collection has no tags.
            if let Some(own) = catalogs.find_own_description(&file.hash) {
                file.tags = own.tags;
            }
            file
        }));
        change.collections.push(content);
        Ok(change)
    }

    /// Returns this node's description of the file `hash`, or else those of the hits for it.
    fn list_descriptions(&self, hash: ContentHash) -> Result<Vec<FileInfo>, Error> {
        if let Some(file) = self.get_catalogs()?.find_own_description(&hash) {
            return Ok(vec![file]);
        }
        self.list_hits(hash)
    }

    /// Returns the descriptions of the file `hash` with which other nodes answer.
    fn list_hits(&self, hash: ContentHash) -> Result<Vec<FileInfo>, Error> {
        (self.call(Command::Mirror, move |_, context| {
            context.protocol.send_locator(context.time, hash);
            Ok(())
        }))
        .wait()?;
        thread::sleep(LOOKUP_DURATION);
        self.call(Command::Mirror, move |_, context| Ok(context.protocol.list_recent_hits(hash)))
            .wait()
    }
}

/// Returns the description of the file of `link` on which `files` agree. There is no vote, since
/// one member can send any number of hits.
fn select_description(link: &ContentLink, mut files: Vec<FileInfo>) -> Result<FileInfo, Error> {
    let hash = link.hash;
    if files.iter().any(|file| Some(&file.name) == link.name.as_ref()) {
        files.retain(|file| Some(&file.name) == link.name.as_ref());
    }
    let file = files.pop().ok_or(CatalogCommandError::CatalogFileNotFound { hash })?;
    if files.iter().any(|other| (&other.name, other.size) != (&file.name, file.size)) {
        return Err(CatalogCommandError::CatalogFileAmbiguous { hash }.into());
    }
    Ok(if files.iter().all(|other| *other == file) {
        file
    } else {
        FileInfo { name: file.name, ..FileInfo::new_unnamed(hash, file.size) }
    })
}

/// Mirrors that serve a key's editions must serve its redirects and its revocation too.
fn describe_statements(resolution: &Resolution) -> CatalogChange {
    CatalogChange { announcements: resolution.statements.clone(), ..CatalogChange::default() }
}
