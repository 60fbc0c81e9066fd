//! Decides the settings of a restored node, and creates its data directory.
//!
//! A backup cannot know which consent was withdrawn after it was made. So it turns on no serving
//! by itself, and of two limits the stricter one holds.

use std::net::{Ipv6Addr, SocketAddr};
use std::path::Path;

use anyhow::{Context, Result};
use vesna_node::{Config, Handle, OpenedBackup};
use vesna_store::WipeMarkers;

use super::{ListenRequest, StartupError, create_directory, propose_config};
use crate::config;

/// A restore that has changed nothing yet.
pub(crate) struct RestorePlan {
    backup: OpenedBackup,
    /// The text from which the file is derived: the backup's, or else this computer's.
    base_text: Option<String>,
    base: Config,
    new: Config,
    is_mirror_resumed: bool,
    /// Those of the replaced node, whose files may remain on an absent disk.
    wipe_markers: WipeMarkers,
}

impl RestorePlan {
    /// Combines the settings of `backup` with those in `data_directory`, and with `listen`.
    pub(crate) fn new(
        data_directory: &Path,
        backup: OpenedBackup,
        listen: Option<ListenRequest>,
    ) -> Result<Self> {
        let local_text = config::read_text(data_directory)?;
        let (stored, local) = propose_config(data_directory, listen)?;
        config::check_proxy_line(data_directory, local_text.as_deref().unwrap_or_default())?;
        let wipe_markers = WipeMarkers::read(data_directory);
        let Some(text) = backup.get_settings().map(str::to_owned) else {
            return Ok(Self {
                backup,
                base_text: local_text,
                base: stored,
                new: local,
                is_mirror_resumed: false,
                wipe_markers,
            });
        };
        let base = config::load_text(data_directory, &text).context("the backup's settings")?;
        // The backup's port may be taken on this computer.
        let text = config::replace_api_port(&text, config::load_api_port(data_directory)?)?;
        let mut new = Config {
            upload_limit_kbit: choose_limit(base.upload_limit_kbit, local.upload_limit_kbit),
            download_limit_kbit: choose_limit(base.download_limit_kbit, local.download_limit_kbit),
            monthly_quota_bytes: choose_limit(
                config::convert_limit(base.monthly_quota_bytes),
                config::convert_limit(local.monthly_quota_bytes),
            )
            .unwrap_or(0),
            relay: base.relay && local.relay,
            port_mapping: base.port_mapping && (local.port_mapping || local_text.is_none()),
            share_downloads: base.share_downloads && local.share_downloads,
            mirror_quota_bytes: local.mirror_quota_bytes,
            ..base.clone()
        };
        if listen.is_some() {
            new.listen.set_port(local.listen.port());
        }
        // The narrower address holds: it may confine the node to a VPN, or keep it off IPv6.
        if listen.is_some_and(|listen| listen.ip.is_some())
            || !local.listen.ip().is_unspecified()
            || base.listen.ip() == Ipv6Addr::UNSPECIFIED
        {
            new.listen.set_ip(local.listen.ip());
        }
        // The user may have removed an address since, to hide it behind a proxy or a VPN.
        if local_text.is_some() {
            new.advertised_addresses = local.advertised_addresses;
        }
        if !local.proxy.is_empty() {
            new.proxy = local.proxy;
        }
        // The path may be one of another computer.
        if !base.download_directory.is_dir() {
            new.download_directory = local.download_directory;
        }
        Ok(Self {
            backup,
            base_text: Some(text),
            base,
            new,
            is_mirror_resumed: false,
            wipe_markers,
        })
    }

    pub(crate) fn get_listen_address(&self) -> SocketAddr {
        self.new.listen
    }

    /// Returns the quota of the backup's mirror, in bytes, if it has one. That needs consent.
    pub(crate) fn get_pending_mirror_quota(&self) -> Option<u64> {
        let quota_bytes = self.base.mirror_quota_bytes;
        (quota_bytes > 0 && self.backup.get_settings().is_some()).then_some(quota_bytes)
    }

    /// Records the user's consent to run the backup's mirror again, and to follow its catalog.
    pub(crate) fn resume_mirror(&mut self) {
        self.is_mirror_resumed = true;
        if self.new.mirror_quota_bytes == 0 {
            self.new.mirror_quota_bytes = self.get_pending_mirror_quota().unwrap_or(0);
        }
    }

    /// Fails if replacing the running `node` would destroy deposits, or a publishing key's only copy.
    pub(crate) fn check_replaced_node(&self, node: &Handle) -> Result<(), vesna_node::Error> {
        // A deposit without files counts too, since its disk may be absent.
        if !node.get_deposit_status().wait()?.stored.is_empty() {
            return Err(StartupError::RestoreDestroysDeposits.into());
        }
        if node.has_only_key_copy(&self.backup).wait()? {
            return Err(StartupError::RestoreDestroysKey.into());
        }
        Ok(())
    }

    /// Stops the running `node`, and keeps its downloads known to the restored one.
    pub(crate) fn stop_replaced_node(&mut self, node: &Handle) -> Result<(), vesna_node::Error> {
        let is_own_backup = node.is_own_backup(&self.backup).wait()?;
        let records = node.get_download_records().wait()?;
        node.copy_proxies(&mut self.backup)?;
        node.shut_down().wait()?;
        self.backup.merge_downloads(records.export_inventory(), is_own_backup);
        Ok(())
    }

    /// Returns whether the backup has `share_downloads` on, and the restored node has it off.
    pub(crate) fn omits_share_downloads(&self) -> bool {
        self.base.share_downloads && !self.new.share_downloads
    }

    /// Creates `data_directory`, encrypted under `passphrase`, and returns the number of friends.
    pub(crate) fn apply(self, data_directory: &Path, passphrase: &str) -> Result<usize> {
        let directory = create_directory(data_directory, Some(passphrase))?;
        let Self { mut backup, base_text, base, new, is_mirror_resumed, wipe_markers } = self;
        wipe_markers.save(&directory)?;
        if (base.mirror_quota_bytes > 0 || new.mirror_quota_bytes > 0) && !is_mirror_resumed {
            backup.remove_catalog();
        }
        config::save_changed_text(data_directory, base_text.as_deref(), &base, &new, &[])?;
        Ok(backup.restore(&directory)?)
    }
}

/// Returns the stricter of two limits, of which `None` is no limit.
fn choose_limit(first: Option<u64>, second: Option<u64>) -> Option<u64> {
    first.into_iter().chain(second).min()
}
