//! The commands behind the access of the user's other devices.

use serde_json::Value;

use crate::command::Command;
use crate::documents::Document;
use crate::{Handle, Reply};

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

    /// Returns a handle whose searches, lookups, requests and streams have only the network and the
    /// downloads as sources. They ignore the shares, the own editions, the deposits and the mirror.
    pub fn restrict_to_network(&self) -> Self {
        Self { is_network_only: true, ..self.clone() }
    }
}
