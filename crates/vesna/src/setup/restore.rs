//! Decides the settings of a restored node, and commits its state.
//!
//! A backup cannot know which consent was withdrawn after it was made. So it turns on no serving
//! by itself, and of two limits the stricter one holds.

use std::net::{Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use vesna_node::{Config, OpenedBackup, RestoreLoss};
use vesna_store::{LibraryBackup, Replacement, RestrictionLoss, StateReader};

use super::{ListenRequest, StartupError, check_no_identity, propose_config};
use crate::config;

/// The state that a restore finds in the data directory.
#[derive(Clone, Copy)]
pub(crate) enum ReplacedState<'a> {
    Absent,
    /// Its keys and restrictions join those of the backup.
    Readable(&'a StateReader),
    /// The user cannot open it, and it may have the only copy of a key, so it moves to a subdirectory.
    Encrypted,
}

/// A restore that has changed nothing yet.
pub(crate) struct RestorePlan {
    backup: OpenedBackup,
    /// The text from which the file is derived: the backup's, or else this computer's.
    base_text: Option<String>,
    base: Config,
    new: Config,
    is_mirror_resumed: bool,
    /// In place of a download directory of the backup's that this computer cannot use.
    local_download_directory: PathBuf,
    /// Those of the replaced node, if it was running.
    running_restrictions: Option<LibraryBackup>,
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
        let local_download_directory = local.download_directory.clone();
        let Some(text) = backup.get_settings().map(str::to_owned) else {
            return Ok(Self {
                backup,
                base_text: local_text,
                base: stored,
                new: local,
                is_mirror_resumed: false,
                local_download_directory,
                running_restrictions: None,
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
            lan_discovery: base.lan_discovery && local.lan_discovery,
            mirror_quota_bytes: local.mirror_quota_bytes,
            // Every field is named, so that a new setting needs a rule.
            listen: base.listen,
            advertised_addresses: base.advertised_addresses.clone(),
            proxy: base.proxy.clone(),
            download_directory: base.download_directory.clone(),
            language: base.language.clone(),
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
        new.lan_discovery &= new.proxy.trim().is_empty();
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
            local_download_directory,
            running_restrictions: None,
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

    /// Keeps `restrictions` of the running node, even if its database has lost their rows.
    pub(crate) fn set_running_restrictions(&mut self, restrictions: LibraryBackup) {
        self.running_restrictions = Some(restrictions);
    }

    /// Fails if the restore would lose a deposit or the only copy of a publishing key of `replaced`.
    pub(crate) fn check_replaced_state(
        &self,
        replaced: &StateReader,
    ) -> Result<(), vesna_node::Error> {
        match self.backup.find_loss(replaced)? {
            None => Ok(()),
            Some(RestoreLoss::Deposit) => Err(StartupError::RestoreDestroysDeposits.into()),
            Some(RestoreLoss::PublishingKey) => Err(StartupError::RestoreDestroysKey.into()),
        }
    }

    /// Fails if the restored node would refuse its settings.
    pub(crate) fn check_settings(&self) -> Result<(), vesna_node::Error> {
        self.new.check_values()
    }

    /// Returns whether the backup has `share_downloads` on, and the restored node has it off.
    pub(crate) fn omits_share_downloads(&self) -> bool {
        self.base.share_downloads && !self.new.share_downloads
    }

    /// Gives `data_directory` the restored state, encrypted under `passphrase`, and returns the
    /// number of friends. A failure or a crash leaves either that state or `replaced` whole.
    pub(crate) fn apply(
        mut self,
        data_directory: &Path,
        passphrase: &str,
        replaced: ReplacedState<'_>,
    ) -> Result<usize> {
        self.check_settings()?;
        let loss = match replaced {
            ReplacedState::Readable(reader) => {
                self.repair_database(reader).map_err(vesna_node::Error::from)?
            }
            ReplacedState::Absent | ReplacedState::Encrypted => None,
        };
        let replacement =
            Replacement::begin(data_directory, passphrase).map_err(vesna_node::Error::from)?;
        if self.new.mirror_quota_bytes == 0 {
            self.backup.remove_mirror_key();
        }
        // Only the backup's catalog needs consent. The merge adds the one that this computer follows.
        if (self.base.mirror_quota_bytes > 0 || self.new.mirror_quota_bytes > 0)
            && !self.is_mirror_resumed
        {
            self.backup.remove_catalog();
        }
        match replaced {
            // Another process may have created one before the lock was taken.
            ReplacedState::Absent => check_no_identity(data_directory)?,
            ReplacedState::Readable(reader) => {
                self.check_replaced_state(reader)?;
                self.backup.merge(reader, self.running_restrictions.take())?;
            }
            ReplacedState::Encrypted => {
                let path = replacement.retain_replaced_state().map_err(vesna_node::Error::from)?;
                if let Some(text) = config::read_text(data_directory)? {
                    config::save_text(&path, &text)?;
                }
            }
        }
        let Self { backup, base_text, base, mut new, local_download_directory, .. } = self;
        let check_directory = |path: &Path| match path.exists() {
            true => vesna_store::check_download_directory(replacement.current(), path),
            false => Ok(()),
        };
        if check_directory(&new.download_directory).is_err() {
            new.download_directory = local_download_directory;
            check_directory(&new.download_directory).map_err(vesna_node::Error::from)?;
        }
        let text =
            config::build_changed_text(data_directory, base_text.as_deref(), &base, &new, &[])?;
        config::check_writable(data_directory)?;
        config::save_text(replacement.staged().path(), &text)?;
        let friend_count = backup.restore(&replacement)?;
        if let Some(loss) = loss {
            loss.restore(replacement.staged()).map_err(vesna_node::Error::from)?;
        }
        replacement.commit().map_err(vesna_node::Error::from)?;
        Ok(friend_count)
    }

    /// Salvages the database of `replaced`, and returns its report if the restored node may lack a
    /// restriction. A running node has lost none since its start.
    fn repair_database(
        &self,
        replaced: &StateReader,
    ) -> Result<Option<RestrictionLoss>, vesna_store::Error> {
        if self.running_restrictions.is_some() {
            let earlier_loss = RestrictionLoss::read(replaced)?;
            return replaced.repair_database().map(|()| earlier_loss);
        }
        replaced.repair_database()?;
        RestrictionLoss::read(replaced)
    }
}

/// Returns the stricter of two limits, of which `None` is no limit.
fn choose_limit(first: Option<u64>, second: Option<u64>) -> Option<u64> {
    first.into_iter().chain(second).min()
}
