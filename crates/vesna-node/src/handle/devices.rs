//! The commands behind the access of the user's other devices.

use serde_json::Value;

use crate::command::Command;
use crate::documents::Document;
use crate::{ContentHash, Error, Handle, Reply};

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

    /// Returns whether one of `hashes` is an own collection, or a shared file that is no download.
    pub async fn has_own_content(&self, mut hashes: Vec<ContentHash>) -> Result<bool, Error> {
        let reply = self.query_library(move |library| {
            let collections = library.list_collections();
            let has_own_collection = collections.iter().any(|own| hashes.contains(&own.hash));
            hashes.retain(|hash| library.has_file(hash));
            Ok((has_own_collection, hashes))
        });
        let (has_own_collection, held_hashes) = reply.await?;
        let reply = self.call(Command::Downloads, move |downloads, _| {
            Ok(held_hashes.into_iter().any(|hash| downloads.find_playable_download(hash).is_none()))
        });
        Ok(has_own_collection || reply.await?)
    }
}
