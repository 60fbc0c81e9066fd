//! The loop. One iteration waits, reads the socket, runs commands and timers, and sends.
//!
//! Only this module sees every component. A component owns its state and its methods, and is lent
//! the [`Context`] for each call.
//!
//! The link layer decides when an iteration is due, and its wait is the loop's only sleep. Periodic
//! maintenance has no timer of its own: it runs in iterations that happen anyway.

mod commands;
mod events;
mod persistence;

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use vesna_link::Socket;
use vesna_proto::{LinkId, Time};
use vesna_store::{DataDirectory, EventQueue, JobQueue};

use crate::breaks::RecentBreaks;
use crate::clock::{ProtocolClock, convert_deadline, has_slept};
use crate::command::Command;
use crate::context::{Context, get_unix_time};
use crate::deposits::DepositThread;
use crate::documents::Document;
use crate::downloads::DownloadDriver;
use crate::editions::Editions;
use crate::error::system::SystemError;
use crate::friends::{Friends, LinkUpdate};
use crate::library::Library;
use crate::mirror::Mirror;
use crate::quota::{Quota, QuotaState};
use crate::reachability::Reachability;
use crate::route_keys::RouteKeys;
use crate::searches::Searches;
use crate::traffic::TrafficHistory;
use crate::{Config, Error, TrafficSample};

/// The least time between two checks of the interfaces' addresses and of expiry times.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(10);

/// The commands of one iteration, so that a busy client cannot starve the links.
const MAX_COMMAND_COUNT: usize = 64;

pub(crate) struct EventLoop {
    context: Context,
    directory: DataDirectory,
    config: Config,
    config_jobs: JobQueue,
    commands: Arc<EventQueue<Command>>,

    friends: Friends,
    /// The friendships whose new keys have been written, and whether that succeeded.
    saved_links: Arc<EventQueue<(LinkId, LinkUpdate, bool)>>,
    reachability: Reachability,
    library: Library,
    mirror: Mirror,
    searches: Searches,
    downloads: DownloadDriver,
    deposits: DepositThread,
    editions: Editions,
    /// The API's records of devices, which the node only stores.
    devices: serde_json::Value,
    traffic: TrafficHistory,
    quota: Quota,
    route_keys: RouteKeys,
    recent_breaks: RecentBreaks,

    started_at: Instant,
    clock: ProtocolClock,
    /// The wall clock at the end of the previous run.
    previous_unix_s: u64,
    database_damage: Option<crate::DatabaseDamage>,
    maintenance_time: Instant,
    /// The stored uplink rate, and when it was stored.
    saved_uplink: (u64, Instant),
    iteration_count: u64,
    /// When the loop ends, once it has been told to.
    stop_time: Option<Instant>,
}

impl EventLoop {
    /// Runs until a shutdown or a failure of `socket`, and then saves the state.
    pub(crate) fn run(mut self, mut socket: impl Socket) -> Result<(), Error> {
        let loop_result = self
            .run_iterations(&mut socket)
            .map_err(|error| SystemError::from_failure("use the UDP socket", error).into());
        self.context.links.close(self.context.now, &mut socket);
        self.handle_link_events();
        let save_result = self.save_state();
        self.reachability.stop_port_mapping();
        loop_result.and(save_result)
    }

    fn run_iterations(&mut self, socket: &mut impl Socket) -> io::Result<()> {
        loop {
            self.run_iteration(socket)?;
            if self.stop_time.is_some_and(|time| time <= self.context.now) {
                return Ok(());
            }
            let deadline = self.poll_timeout();
            self.context.links.wait(Instant::now(), socket, deadline)?;
        }
    }

    fn run_iteration(&mut self, socket: &mut impl Socket) -> io::Result<()> {
        self.advance_clock(Instant::now());
        let Context { now, time, .. } = self.context;
        if self.maintenance_time <= now {
            self.run_maintenance();
        }
        self.resume_saved_links();
        self.context.links.receive(now, socket)?;
        self.reachability.has_tcp_port_failed = socket.has_tcp_port_failed();
        self.handle_link_events();
        // A command must not find a download running that the protocol has just ended.
        self.handle_protocol_events();
        self.handle_store_events();
        self.reachability.handle_reports(&mut self.context, &mut self.friends);
        self.run_commands();
        self.run_friend_actions();

        self.reachability.send_due_beacons(&mut self.context, &self.friends);
        self.editions.handle_timeout(&mut self.context);
        self.mirror.handle_timeout(&mut self.context);
        self.downloads.handle_timeout(&mut self.context);
        self.deposits.exchange_messages(&mut self.context);
        self.context.protocol.handle_timeout(time);
        self.handle_protocol_events();
        let Context { links, protocol, .. } = &mut self.context;
        links.set_active_entry(protocol.get_active_entry());
        links.transmit(now, socket, &mut |lane, is_ready| {
            protocol.poll_message(time, lane, is_ready)
        });
        self.handle_link_events();
        self.handle_protocol_events();

        self.downloads.advance_streams(&mut self.context);
        self.route_keys.advance_rotations(&mut self.context);
        self.searches.handle_timeout(&mut self.context);
        self.recent_breaks.remove_hashes(&self.downloads.take_removed_hashes());
        self.count_traffic();
        self.save_due_documents();
        Ok(())
    }

    fn advance_clock(&mut self, now: Instant) {
        let uptime = now - self.started_at;
        let previous = (self.context.now, self.context.time);
        (self.context.now, self.context.time) = (now, self.clock.get_time());
        if has_slept(previous, (now, self.context.time)) {
            // These expire on the monotonic clock, which has stood still.
            self.searches.remove_ended(&mut self.context);
            self.recent_breaks = RecentBreaks::default();
            self.maintenance_time = now;
            self.reachability.handle_resume(now, &self.friends);
        }
        self.iteration_count += 1;
        self.traffic.advance(uptime.as_secs(), || {
            let stats = self.context.links.get_stats();
            TrafficSample { sent_bytes: stats.sent_bytes, received_bytes: stats.received_bytes }
        });
    }

    fn run_maintenance(&mut self) {
        self.maintenance_time = self.context.now + MAINTENANCE_INTERVAL;
        self.context.protocol.set_wall_clock(self.context.time, get_unix_time());
        let network_unix_s = self.context.protocol.get_network_time(self.context.time);
        self.context.protocol.storage().library().set_network_time(network_unix_s);
        self.quota.set_wall_clock(get_unix_time());
        self.apply_quota();
        self.friends.sync_links(&mut self.context);
        self.recent_breaks.expire_breaks(self.context.now);
        self.reachability.refresh_local_addresses(&mut self.context, &self.friends);
        self.context.protocol.storage_mut().check_mirror_disk();
        self.save_changed_uplink_rate();
    }

    fn count_traffic(&mut self) {
        let (stats, previous_state) = (self.context.links.get_stats(), self.quota.get_state());
        if self.quota.count_traffic(self.context.now, stats.sent_bytes + stats.received_bytes) {
            self.context.save_later(Document::Usage);
        }
        if self.quota.get_state() != previous_state {
            tracing::warn!(state = ?self.quota.get_state(), "the traffic has reached a limit of the monthly quota");
            self.apply_quota();
            self.commands.wake_loop();
        }
    }

    fn apply_quota(&mut self) {
        let (context, state) = (&mut self.context, self.quota.get_state());
        let is_relaying = self.config.relay && state == QuotaState::Available;
        context.protocol.set_relaying(context.time, is_relaying);
        self.deposits.set_metered(!is_relaying);
        self.friends.set_over_quota(context, state == QuotaState::Exhausted);
    }

    fn run_commands(&mut self) {
        for _ in 0..MAX_COMMAND_COUNT {
            let Some(command) = self.commands.pop() else { return };
            self.run_command(command);
        }
        self.commands.wake_loop();
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let to_instant = |time: Time| convert_deadline(self.context.now, self.context.time, time);
        let (query_deadline, download_time) = self.downloads.poll_timeouts();
        let deadlines = [
            self.context.protocol.poll_timeout().map(to_instant),
            self.context.resolver.poll_timeout().map(to_instant),
            // With no link, nothing else ends the wait when a new month begins or a save may work.
            self.friends.has_suspended_link().then_some(self.maintenance_time),
            self.stop_time,
            self.context.documents.poll_timeout(),
            self.reachability.poll_timeout(),
            self.mirror.poll_timeout(&self.context).map(to_instant),
            self.searches.poll_timeout(),
            query_deadline,
            download_time.map(to_instant),
        ];
        deadlines.into_iter().flatten().min()
    }
}
