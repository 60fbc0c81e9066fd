//! The loop. One turn waits, reads the socket, runs commands and timers, and sends.
//!
//! The link layer decides when a turn is due, and its wait is the loop's only sleep. Periodic
//! housekeeping has no timer of its own: it runs on turns that happen anyway.

use std::io;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use vesna_link::Socket;

use crate::documents::Document;
use crate::mailbox::Command;
use crate::state::{NodeState, create_key_error};
use crate::{Error, ErrorKind, Event, TrafficSample};

/// The least time between two checks of the interfaces' addresses and of expiry times.
const HOUSEKEEPING_INTERVAL: Duration = Duration::from_secs(10);

/// The least time between two saves of the uplink rate, which matter only after a crash.
const UPLINK_SAVE_INTERVAL: Duration = Duration::from_secs(60);

/// The uplink rate is saved when it has changed by more than one part in this many.
const UPLINK_SAVE_DIVISOR: u64 = 4;

/// The commands of one turn, so that a busy client cannot starve the links.
const MAX_COMMAND_COUNT: usize = 64;

pub(crate) struct EventLoop<S> {
    state: NodeState,
    socket: S,
    commands: mpsc::Receiver<Command>,
    housekeeping_time: Instant,
    /// The stored uplink rate, and when it was stored.
    saved_uplink: (u64, Instant),
}

impl<S: Socket> EventLoop<S> {
    pub(crate) fn new(state: NodeState, socket: S, commands: mpsc::Receiver<Command>) -> Self {
        let saved_uplink = (state.links.get_stats().uplink_bits_per_s, state.now);
        Self { housekeeping_time: state.now, saved_uplink, state, socket, commands }
    }

    /// Runs until a shutdown or a failure of the socket, and then saves the state.
    pub(crate) fn run(mut self) -> Result<(), Error> {
        let loop_result = self
            .run_turns()
            .map_err(|error| Error::new(ErrorKind::Io, format!("the UDP socket failed: {error}")));
        let state = &mut self.state;
        state.links.close(state.now, &mut self.socket);
        state.handle_link_events();
        state.save_uplink_rate();
        if state.downloads.poll_timeout().is_some() {
            state.save_later(Document::Downloads);
        }
        state.flush_documents();
        if let Some(port_mapper) = state.reachability.port_mapper.take() {
            port_mapper.stop();
        }
        loop_result.and(state.protocol.save_keys(state.time).map_err(create_key_error))
    }

    fn run_turns(&mut self) -> io::Result<()> {
        while !self.state.is_stopping {
            self.run_turn()?;
            let deadline = self.state.poll_timeout();
            if !self.state.is_stopping {
                self.state.links.wait(Instant::now(), &mut self.socket, deadline)?;
            }
        }
        Ok(())
    }

    fn run_turn(&mut self) -> io::Result<()> {
        self.state.begin_turn(Instant::now());
        if self.housekeeping_time <= self.state.now {
            self.run_housekeeping();
        }
        let state = &mut self.state;
        state.links.receive(state.now, &mut self.socket)?;
        state.handle_link_events();
        // A command must not find a download running that the protocol has just ended.
        state.handle_protocol_events();

        let commands = self.commands.try_iter().take(MAX_COMMAND_COUNT);
        if commands.map(|command| command(state)).count() == MAX_COMMAND_COUNT {
            state.mailbox.post(|_| {});
        }

        state.send_due_beacons();
        state.protocol.handle_timeout(state.time);
        state.handle_protocol_events();
        let (protocol, time) = (&mut state.protocol, state.time);
        state.links.transmit(state.now, &mut self.socket, &mut |lane, is_ready| {
            protocol.poll_message(time, lane, is_ready)
        });
        state.handle_link_events();
        state.handle_protocol_events();

        state.expire_searches();
        state.report_progress();
        state.run_deferred_queries();
        state.save_due_documents();
        Ok(())
    }

    fn run_housekeeping(&mut self) {
        let state = &mut self.state;
        self.housekeeping_time = state.now + HOUSEKEEPING_INTERVAL;
        state.expire_invites();
        state.expire_breaks();
        state.refresh_local_addresses();

        let (saved_rate, save_time) = self.saved_uplink;
        let rate = state.links.get_stats().uplink_bits_per_s;
        if rate.abs_diff(saved_rate) > saved_rate / UPLINK_SAVE_DIVISOR
            && save_time + UPLINK_SAVE_INTERVAL <= state.now
        {
            self.saved_uplink = (rate, state.now);
            state.save_uplink_rate();
        }
    }
}

impl NodeState {
    fn begin_turn(&mut self, now: Instant) {
        let uptime = now - self.start.0;
        (self.now, self.time) = (now, self.start.1 + uptime);
        self.turn_count += 1;
        self.traffic.advance(uptime.as_secs(), || {
            let stats = self.links.get_stats();
            TrafficSample { sent_bytes: stats.sent_bytes, received_bytes: stats.received_bytes }
        });
    }

    /// Under the owner's limit, the pacer's rate says nothing about the line.
    fn save_uplink_rate(&mut self) {
        if self.config.upload_limit_kbit.is_none_or(|kbit| kbit == 0) {
            self.save_later(Document::UplinkRate);
        }
    }

    fn poll_timeout(&self) -> Option<Instant> {
        let deadlines = [
            self.protocol.poll_timeout().map(|time| self.start.0 + (time - self.start.1)),
            self.reachability.beacons.poll_timeout(),
            self.searches.poll_timeout(),
            self.downloads.poll_timeout(),
            self.documents.poll_timeout(),
        ];
        deadlines.into_iter().flatten().min()
    }

    fn handle_link_events(&mut self) {
        use vesna_link::Event as LinkEvent;
        while let Some(event) = self.links.poll_event() {
            match event {
                LinkEvent::Message { link, lane, message } => {
                    if let Err(error) = self.protocol.handle_message(self.time, link, lane, message)
                    {
                        tracing::warn!(%error, "closing a link after a malformed message");
                        self.links.reject_message(self.now, link);
                    }
                }
                LinkEvent::Up(link) => self.handle_link_up(link),
                LinkEvent::Down(link) => self.handle_link_down(link),
                LinkEvent::UplinkRate(bits_per_s) => self.protocol.set_uplink_rate(bits_per_s),
                LinkEvent::LinkRate { link, bits_per_s } => {
                    self.protocol.set_link_rate(link, bits_per_s);
                }
                LinkEvent::FriendChanged { friend, is_urgent } => {
                    self.update_friend(*friend);
                    // New keys must be stored before they are sent, which is once per friendship.
                    if is_urgent {
                        self.save_blocking(Document::Friends);
                    } else {
                        self.save_later(Document::Friends);
                    }
                }
                LinkEvent::ResolveHost { link, host, port } => self.resolve_host(link, host, port),
            }
        }
    }

    fn handle_protocol_events(&mut self) {
        use vesna_proto::Event as ProtocolEvent;
        while let Some(event) = self.protocol.poll_event() {
            match event {
                ProtocolEvent::Beacon(beacon) => self.handle_beacon(&beacon),
                ProtocolEvent::SearchResult { search, file } => {
                    self.handle_search_result(search, file);
                }
                ProtocolEvent::DownloadStarted { file } => self.handle_download_started(file),
                ProtocolEvent::DownloadVerified { hash } => self.handle_download_verified(hash),
                ProtocolEvent::DownloadFailed { hash, error } => {
                    self.handle_download_failed(hash, error);
                }
                ProtocolEvent::CircuitBroken { hash, role, reason } => {
                    self.report_break(hash, role, reason);
                }
            }
        }
    }

    pub(crate) fn handle_store_events(&mut self) {
        use vesna_store::Event as StoreEvent;
        while let Some(event) = self.protocol.storage_mut().poll_event() {
            match event {
                StoreEvent::ShareProgress { path, progress, is_done } => {
                    self.handle_share_progress(&path, progress, is_done);
                }
                StoreEvent::LibraryChanged => self.events.publish(Event::LibraryChanged),
                StoreEvent::Recovered { hash, resume } => self.handle_recovered(hash, resume),
                StoreEvent::Published { request, result } => self.handle_published(request, result),
            }
        }
    }
}
