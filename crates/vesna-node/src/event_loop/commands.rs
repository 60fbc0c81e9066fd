//! Dispatches commands, and runs those that concern several components.

use std::collections::BTreeMap;
use std::path::Path;

use vesna_link::RateLimits;

use super::EventLoop;
use crate::channel::Responder;
use crate::clock::is_clock_wrong;
use crate::command::{Command, CommandSender};
use crate::context::get_unix_time;
use crate::documents::Document;
use crate::error::check_path;
use crate::error::deposits::DepositError;
use crate::friends::Friends;
use crate::{Config, Error, Status};

impl EventLoop {
    pub(super) fn run_command(&mut self, command: Command) {
        let context = &mut self.context;
        match command {
            Command::Friends(call) => call(&mut self.friends, context),
            Command::Library(call) => call(&mut self.library, context),
            Command::Mirror(call) => call(&mut self.mirror, context),
            Command::Searches(call) => call(&mut self.searches, context),
            Command::Deposits(call) => {
                // The command must see every earlier change of the entries.
                self.deposits.exchange_messages(context);
                self.deposits.run_command(call, self.friends.list_deposit_friends(context));
            }
            Command::Downloads(call) => call(&mut self.downloads, context),
            Command::Editions(call) => call(&mut self.editions, context),
            Command::Devices(call) => call(&mut self.devices, context),
            Command::CreateInvite(name, responder) => {
                self.reachability.refresh_local_addresses(context, &self.friends);
                let addresses = self.reachability.list_invite_addresses(&context.links);
                let result = addresses
                    .and_then(|addresses| self.friends.create_invite(context, &name, addresses));
                context.documents.reply_after_save(
                    context.now,
                    Document::Friends,
                    responder,
                    result,
                );
            }
            Command::StartDownloads(mut requests, responder) => {
                requests.iter_mut().for_each(|request| self.searches.describe_request(request));
                self.downloads.start_downloads(context, requests, responder);
            }
            Command::GetStatus(responder) => responder.send(Ok(self.get_status())),
            Command::GetTraffic(responder) => responder.send(Ok(self.traffic.get_samples())),
            Command::GetConfig(responder) => responder.send(Ok(self.config.clone())),
            Command::CheckConfig(config, responder) => {
                self.check_config(config, responder, |_, responder| responder.send(Ok(())));
            }
            Command::SetConfig(config, responder) => {
                let commands = CommandSender::new(&self.commands);
                self.check_config(config, responder, move |config, responder| {
                    commands.send(Command::ApplyConfig(config, responder));
                });
            }
            Command::ApplyConfig(config, responder) => responder.send(self.set_config(config)),
            Command::RotateKey(responder) => self.route_keys.request_rotation(responder),
            Command::Subscribe(publisher) => context.events.add(publisher),
            Command::ShutDown => self.stop_time = Some(self.context.now),
            Command::Drain => {
                let drain_time = self.context.protocol.start_draining(self.context.time);
                self.stop_time.get_or_insert(self.context.now + drain_time);
            }
        }
    }

    /// Calls `accept` once `config` is valid, and a job has checked its download directory if that
    /// is new.
    fn check_config(
        &mut self,
        config: Config,
        responder: Responder<()>,
        accept: impl FnOnce(Config, Responder<()>) + Send + 'static,
    ) {
        if let Err(error) = self.check_values(&config) {
            return responder.send(Err(error));
        }
        // A directory whose disk is absent must not prevent changes of other settings.
        let is_new = config.download_directory != self.config.download_directory;
        let directory = self.directory.clone();
        let check_directory = move |path: &Path| -> Result<(), Error> {
            check_path(path, "download directory")?;
            Ok(vesna_store::check_download_directory(&directory, path)?)
        };
        self.config_jobs.submit((), move || {
            match is_new.then(|| check_directory(&config.download_directory)) {
                Some(Err(error)) => responder.send(Err(error)),
                _ => accept(config, responder),
            }
        });
    }

    fn check_values(&self, config: &Config) -> Result<(), Error> {
        if config.mirror_quota_bytes == 0 && self.context.protocol.storage().has_deposits() {
            return Err(DepositError::MirrorHasDeposits.into());
        }
        config.check_values()
    }

    pub(super) fn set_config(&mut self, config: Config) -> Result<(), Error> {
        self.check_values(&config)?;
        let context = &mut self.context;
        self.reachability.set_addresses(context, &mut self.friends, &config)?;
        self.mirror.set_quota(context, config.mirror_quota_bytes);
        self.deposits.set_mirror_quota(config.mirror_quota_bytes);
        let to_bits_per_s = |limit: Option<u64>| {
            limit.filter(|&kbit| kbit > 0).map(|kbit| kbit.saturating_mul(1000))
        };
        let download_bits_per_s = to_bits_per_s(config.download_limit_kbit);
        context.links.set_rate_limits(RateLimits {
            upload_bits_per_s: to_bits_per_s(config.upload_limit_kbit),
            download_bits_per_s,
        });
        context.protocol.set_download_limit(context.time, download_bits_per_s);
        context.protocol.storage_mut().set_share_downloads(config.share_downloads);
        context.protocol.storage_mut().set_download_directory(&config.download_directory);
        self.friends.discovery.set_enabled(context, config.lan_discovery);
        self.reachability.set_port_mapping_enabled(config.port_mapping);
        self.reachability.refresh_local_addresses(context, &self.friends);
        context.links.set_metered(!config.relay || config.monthly_quota_bytes > 0);
        self.quota.set_quota(config.monthly_quota_bytes);
        self.config = config;
        self.apply_quota();
        Ok(())
    }

    fn get_status(&self) -> Status {
        let Self { context, friends, reachability, .. } = self;
        let (store, link_stats) = (context.protocol.storage(), context.links.get_stats());
        let (totals, protocol_stats) = (store.get_totals(), context.protocol.get_stats());
        let mut counters: BTreeMap<String, u64> = serde_json::to_value(protocol_stats)
            .and_then(serde_json::from_value)
            .unwrap_or_default();
        counters.insert("link_down_count".into(), link_stats.down_count);
        counters.insert("sent_beacon_count".into(), reachability.sent_beacon_count());
        counters.insert("iteration_count".into(), self.iteration_count);
        let addresses = reachability.list_own_addresses(&context.links);
        let deposits = self.deposits.get_summary();
        Status {
            listen: reachability.listen(),
            listen_state: reachability.get_listen_state(),
            addresses: addresses.iter().map(ToString::to_string).collect(),
            port_mapping: reachability.port_mapping().clone(),
            discovery_state: friends.discovery.get_state(),
            uptime_s: (context.now - self.started_at).as_secs(),
            friend_count: friends.count_friends(),
            online_friend_count: friends.count_online_friends(),
            friends: friends.get_summary(context, &self.config),
            shared_file_count: totals.file_count,
            shared_bytes: totals.size,
            is_indexing: store.is_indexing(),
            deposit_state: deposits.get_state(|link| Friends::is_link_outdated(context, link)),
            unavailable_deposit_count: deposits.unavailable_count,
            deposit_request_count: (friends.iter_states())
                .filter(|state| deposits.requesting_links.contains(&state.get_link()))
                .count(),
            active_download_count: self.downloads.count_running(),
            new_episode_count: store.library().count_new_episodes(),
            upload_count: protocol_stats.upload_count,
            uplink_kbit: link_stats.uplink_bits_per_s / 1000,
            sent_bytes: link_stats.sent_bytes,
            received_bytes: link_stats.received_bytes,
            month_bytes: self.quota.used_bytes(),
            quota_state: self.quota.get_state(),
            is_key_save_failing: self.route_keys.is_save_failing(context.now),
            has_unsaved_withdrawal: store.library().has_unsaved_withdrawal(),
            has_unsaved_publishing_key: store.library().publishers().has_unsaved_key(),
            is_clock_wrong: is_clock_wrong(
                get_unix_time(),
                context.protocol.get_network_time(context.time),
                self.previous_unix_s,
            ),
            database_damage: self.database_damage.clone(),
            recent_breaks: self.recent_breaks.list_breaks(),
            counters,
        }
    }
}
