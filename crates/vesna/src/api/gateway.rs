//! Decides which device's request is answered.
//!
//! The API runs on one thread, so a connection that is reset here sends no further byte.

mod error;
mod records;

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use anyhow::Result;
use axum::http::StatusCode;
use tokio::task::JoinSet;
use vesna_node::{Handle, Reply};

pub(super) use self::error::DeviceError;
pub(super) use self::records::{Device, Grant, Site};
use self::records::{Records, SecretHash, hash_secret};
use super::connections::Authentication;
use super::error::ApiError;
use super::guard::{Guard, generate_secret};

/// The connections of one device. A further one resets the oldest.
const MAX_DEVICE_CONNECTION_COUNT: usize = 32;

pub(in crate::api) struct Gateway {
    pub(super) guard: Arc<Guard>,
    records: Mutex<Records>,
    /// The connections that have shown a device's token, oldest first.
    connections: Mutex<Vec<(SecretHash, Authentication)>>,
    /// For TLS, and for plain HTTP.
    pub(super) listeners: tokio::sync::Mutex<[Listener; 2]>,
}

/// A port, which is open while it has a task.
#[derive(Default)]
pub(super) struct Listener {
    pub(super) site: Option<Site>,
    pub(super) task: JoinSet<()>,
}

impl Gateway {
    /// Reads the records that `node` has stored. If it has stopped, there are none.
    pub(in crate::api) async fn load(node: &Handle, guard: Arc<Guard>) -> Self {
        let records = node.get_device_records().await.unwrap_or_default();
        Self {
            guard,
            records: Mutex::new(serde_json::from_value(records).unwrap_or_default()),
            connections: Mutex::default(),
            listeners: Default::default(),
        }
    }

    pub(super) fn get_records(&self) -> MutexGuard<'_, Records> {
        self.records.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Applies `change` at once, to open connections too. The reply tells when it is saved.
    pub(super) fn change_records(
        &self,
        node: &Handle,
        change: impl FnOnce(&mut Records) -> Result<(), ApiError>,
    ) -> Result<Reply<()>, ApiError> {
        let mut records = self.get_records();
        let old_site = records.site.clone();
        change(&mut records)?;
        self.reset_connections(|hash| {
            records.site != old_site
                || records.devices.iter().all(|device| device.secret_hash != *hash)
        });
        Ok(node.set_device_records(serde_json::to_value(&*records).map_err(ApiError::io)?))
    }

    /// Ends all access at once, since a wipe may take long to stop the node. It saves nothing.
    pub(in crate::api) async fn remove_all(&self) {
        *self.get_records() = Records::default();
        self.close_listeners().await;
    }

    /// Ends every device's connections, and every pairing code, for a lock.
    pub(in crate::api) fn end_sessions(&self, node: &Handle) {
        self.reset_connections(|_| true);
        let is_pairing = |grant: &Grant| matches!(grant, Grant::Pairing { .. });
        if self.get_records().devices.iter().any(|device| is_pairing(&device.grant)) {
            // After a failed write, the node keeps trying.
            let _ = self.change_records(node, |records| {
                records.devices.retain(|device| !is_pairing(&device.grant));
                Ok(())
            });
        }
    }

    /// Returns the result of `select` for the grant of `secret`, and ties `connection` to its device.
    pub(super) fn authenticate<T>(
        &self,
        secret: &str,
        connection: &Authentication,
        select: impl FnOnce(&Grant) -> Option<T>,
    ) -> Result<T, ApiError> {
        let mut records = self.get_records();
        let is_open = records.get_active_site().is_some() && !self.guard.are_devices_locked();
        let device = records.find_device(secret).filter(|_| is_open).ok_or_else(refuse_secret)?;
        let selected = select(&device.grant).ok_or_else(refuse_secret)?;
        let hash = device.secret_hash;
        let mut connections = self.connections.lock().unwrap_or_else(PoisonError::into_inner);
        connections.retain(|(own_hash, own)| {
            own.is_open() && !(*own_hash == hash && own.is_same_connection(connection))
        });
        let older = connections.iter().rev().filter(|(own_hash, _)| *own_hash == hash);
        older.skip(MAX_DEVICE_CONNECTION_COUNT - 1).for_each(|(_, own)| own.reset_connection());
        connections.push((hash, connection.clone()));
        connection.confirm();
        Ok(selected)
    }

    /// Exchanges the pairing code `code` for the device's token.
    pub(super) async fn redeem_code(&self, node: &Handle, code: &str) -> Result<String, ApiError> {
        let token = generate_secret();
        let saved = self.change_records(node, |records| {
            let is_open = records.get_active_site().is_some() && !self.guard.are_devices_locked();
            let device = (records.find_device(code))
                .filter(|device| is_open && device.grant.is_open_pairing())
                .ok_or_else(refuse_secret)?;
            device.secret_hash = hash_secret(&token);
            device.grant = Grant::Paired;
            Ok(())
        })?;
        saved.await?;
        Ok(token)
    }

    /// Resets every device's connections, and closes the ports.
    pub(in crate::api) async fn close_listeners(&self) {
        self.reset_connections(|_| true);
        for listener in &mut *self.listeners.lock().await {
            listener.close().await;
        }
    }

    pub(super) fn reset_connections(&self, is_revoked: impl Fn(&SecretHash) -> bool) {
        let mut connections = self.connections.lock().unwrap_or_else(PoisonError::into_inner);
        for (_, connection) in connections.extract_if(.., |(hash, _)| is_revoked(hash)) {
            connection.reset_connection();
        }
    }
}

impl Listener {
    pub(super) async fn close(&mut self) {
        self.site = None;
        self.task.shutdown().await;
    }
}

/// An unknown, a used and a revoked secret get the same answer.
fn refuse_secret() -> ApiError {
    ApiError::new(StatusCode::UNAUTHORIZED, "the token is missing or wrong")
}
