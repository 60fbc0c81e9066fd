//! The commands on the catalogs that the user maintains.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use vesna_store::{
    COLLECTION_SUFFIX, CatalogChange, Catalogs, Collection, CollectionMember, Edition,
    describe_unsigned,
};

use crate::command::Command;
use crate::error::catalogs::CatalogCommandError;
use crate::mirror::find_catalog;
use crate::{
    Announcement, CatalogUpdate, ContentHash, ContentLink, Error, FileInfo, Handle, Link,
    OwnCatalog, Reply, Resolution,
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
            // A node that was restored from a backup has the key, and not the catalog.
            if let Some(link) = catalogs.find_unused_link(&title)
                && find_catalog(&handle.resolve_link(link.clone()).wait()?.resolution).is_some()
            {
                return Err(CatalogCommandError::CatalogExistsElsewhere { link }.into());
            }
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
            catalogs.find_edition(title.as_deref())?;
            for links in links.chunks(MAX_PARALLEL_COUNT) {
                let start_lookup =
                    |link: Link| handle.run_procedure(|handle| handle.look_up_link(link));
                for reply in Vec::from_iter(links.iter().cloned().map(start_lookup)) {
                    let CatalogChange { added, named, .. } = reply.wait()?;
                    change.added.extend(added);
                    change.named.extend(named);
                }
            }
            Ok(catalogs.update_catalog(title.as_deref(), change)?)
        })
    }

    /// Fetches the edition of a catalog that `link` names, with its shards, and signs it as the
    /// user's next edition of that title. With `drops_missing`, it loses the shards that nobody has.
    pub fn restore_catalog(&self, link: Link, drops_missing: bool) -> Reply<OwnCatalog> {
        self.run_procedure(move |handle| {
            let hash = match link {
                Link::Content(link) => link.hash,
                Link::Stable(link) => handle.resolve_link(link).wait()?.require_edition()?.hash,
            };
            let content = handle.fetch_catalog_part(hash).wait()?;
            let (title, body) =
                Edition::split_catalog(&content).ok_or(CatalogCommandError::NotACatalog)?;
            Ok(handle.get_catalogs()?.restore_catalog(&title, body, drops_missing, |hashes| {
                let replies = hashes
                    .iter()
                    .take(MAX_PARALLEL_COUNT)
                    .map(|&hash| handle.fetch_catalog_part(hash));
                Vec::from_iter(replies).into_iter().map(|reply| reply.wait().ok()).collect()
            })?)
        })
    }

    fn get_catalogs(&self) -> Result<Arc<Catalogs>, Error> {
        self.call(Command::Mirror, |_, context| Ok(context.protocol.storage().catalogs().clone()))
            .wait()
    }

    /// A node's own queries never reach its mirror, which may have the only copy.
    fn fetch_catalog_part(&self, hash: ContentHash) -> Reply<Vec<u8>> {
        self.run_procedure(move |handle| {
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

    /// Returns the change that lists what `link` names.
    fn look_up_link(&self, link: Link) -> Result<CatalogChange, Error> {
        let mut change = CatalogChange::default();
        match link {
            Link::Stable(link) => {
                let resolved = self.resolve_link(link).wait()?;
                // Mirrors that serve a key's editions must serve its revocation too.
                change.added = describe_announcements(&resolved.resolution.statements);
                if resolved.resolution.find_revoked_key().is_none() {
                    let edition = resolved.require_collection()?;
                    let content = self.fetch_content(edition.hash).wait()?;
                    let collection =
                        Collection::parse(&content).map_err(vesna_store::Error::from)?;
                    change
                        .added
                        .extend(describe_members(&collection).chain([edition.to_file_info()]));
                }
            }
            Link::Content(link) => match self.describe_file(&link)? {
                file if file.name.ends_with(COLLECTION_SUFFIX) => {
                    let fetched = self.fetch_collection(Link::Content(link)).wait()?;
                    change.added = match fetched.resolution {
                        Some(Resolution { statements, edition: Some(edition), .. })
                            if edition.hash == file.hash =>
                        {
                            describe_announcements(&[statements, vec![edition]].concat())
                        }
                        _ => vec![describe_unsigned(&fetched.collection, &fetched.content)],
                    };
                    change.added.extend(describe_members(&fetched.collection));
                }
                file => change.named.push(file),
            },
        }
        Ok(change)
    }

    /// Returns this node's description of the file of `link`, or else the one on which the hits
    /// agree. There is no vote, since one member can send any number of hits.
    fn describe_file(&self, link: &ContentLink) -> Result<FileInfo, Error> {
        let hash = link.hash;
        if let Some(file) = self.get_catalogs()?.find_own_description(&hash) {
            return Ok(file);
        }
        (self.call(Command::Mirror, move |_, context| {
            context.protocol.send_locator(context.time, hash);
            Ok(())
        }))
        .wait()?;
        thread::sleep(LOOKUP_DURATION);
        let hits = self
            .call(Command::Mirror, move |_, context| Ok(context.protocol.list_recent_hits(hash)));
        let mut files = hits.wait()?;
        if files.iter().any(|file| Some(&file.name) == link.name.as_ref()) {
            files.retain(|file| Some(&file.name) == link.name.as_ref());
        }
        let file = files.pop().ok_or(CatalogCommandError::CatalogFileNotFound { hash })?;
        if files.iter().any(|other| (&other.name, other.size) != (&file.name, file.size)) {
            return Err(CatalogCommandError::CatalogFileAmbiguous { hash }.into());
        }
        Ok(match files.iter().all(|other| *other == file) {
            true => file,
            false => FileInfo { name: file.name, ..FileInfo::new_unnamed(hash, file.size) },
        })
    }
}

fn describe_announcements(announcements: &[Announcement]) -> Vec<FileInfo> {
    announcements.iter().map(Announcement::to_file_info).collect()
}

/// Describes the files of `collection` as lying in a directory that is named after it.
fn describe_members(collection: &Collection) -> impl Iterator<Item = FileInfo> {
    collection.members.iter().map(|CollectionMember { path, size, hash }| {
        let (directory, name) = match path.rsplit_once('/') {
            Some((directory, name)) => (format!("{}/{directory}", collection.title), name),
            None => (collection.title.clone(), path.as_str()),
        };
        FileInfo { name: name.to_owned(), directory, ..FileInfo::new_unnamed(*hash, *size) }
    })
}
