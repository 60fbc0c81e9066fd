//! The commands behind the access of the user's other devices.

use serde_json::Value;

use crate::command::Command;
use crate::documents::Document;
use crate::{Error, Handle, Link, Reply, StableLink};

impl Handle {
    /// Returns what [`Self::set_device_records`] has stored, or `null`.
    pub fn get_device_records(&self) -> Reply<Value> {
        self.call(Command::Devices, |records, _| Ok(records.clone()))
    }

    /// Stores `records`, sealed. No backup has them, so no restore revives a revoked device.
    pub fn set_device_records(&self, records: Value) -> Reply<()> {
        self.call_and_save(Command::Devices, Document::Devices, |stored, _| {
            *stored = records;
            Ok(())
        })
    }

    /// Returns whether one of `links` names an own collection or catalog, or a shared file that is no
    /// download. It follows the redirects that the node knows.
    pub async fn has_own_content(&self, links: Vec<Link>) -> Result<bool, Error> {
        let has_stable_link = links.iter().any(|link| matches!(link, Link::Stable(_)));
        let catalogs = if has_stable_link { self.list_catalogs().await? } else { Vec::new() };
        let reply = self.query_library(move |library| {
            let collections = library.list_collections();
            let resolve = |link: &StableLink| {
                (library.get_resolution(link.clone()).get_last_key(), link.title.clone())
            };
            let own_links = collections.iter().filter_map(|own| own.claim.stable_link.as_ref());
            let own_links = Vec::from_iter(
                own_links.chain(catalogs.iter().map(|own| &own.stable_link)).map(resolve),
            );
            let has_own_collection = links.iter().any(|link| match link {
                Link::Content(link) => collections.iter().any(|own| own.hash == link.hash),
                Link::Stable(link) => own_links.contains(&resolve(link)),
            });
            let held_hashes = links.into_iter().filter_map(|link| match link {
                Link::Content(link) => library.has_file(&link.hash).then_some(link.hash),
                Link::Stable(_) => None,
            });
            Ok((has_own_collection, Vec::from_iter(held_hashes)))
        });
        let (has_own_collection, held_hashes) = reply.await?;
        let reply = self.call(Command::Downloads, move |downloads, _| {
            Ok(held_hashes.into_iter().any(|hash| downloads.find_playable_download(hash).is_none()))
        });
        Ok(has_own_collection || reply.await?)
    }
}
