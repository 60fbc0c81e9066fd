//! Routes what the links, the protocol, the store and the components report.

use super::EventLoop;
use crate::context::get_unix_time;
use crate::documents::Document;
use crate::friends::{FriendAction, Friends};
use crate::{CircuitBreak, Event};

impl EventLoop {
    pub(super) fn handle_link_events(&mut self) {
        while let Some(event) = self.context.links.poll_event() {
            self.handle_link_event(event);
            self.run_friend_actions();
        }
    }

    pub(super) fn resume_saved_links(&mut self) {
        while let Some((link, update, is_saved)) = self.saved_links.pop() {
            self.friends.finish_update(&mut self.context, update, is_saved);
            self.context.links.set_paused(link, false);
        }
    }

    fn handle_link_event(&mut self, event: vesna_link::Event) {
        use vesna_link::Event as LinkEvent;
        let Self { context, friends, reachability, .. } = self;
        match event {
            LinkEvent::Message { link, lane, message } => {
                if let Err(error) =
                    context.protocol.handle_message(context.time, link, lane, message)
                {
                    tracing::warn!(%error, "closing a link after a malformed message");
                    context.links.reject_message(context.now, link);
                }
            }
            LinkEvent::Up(link) => {
                context.protocol.handle_link_up(context.time, link);
                friends.set_online(context, link, true);
                reachability.handle_link_up(context, friends, link);
                self.deposits.handle_link_up(link, &friends.list_deposit_friends(context));
            }
            LinkEvent::Down(link) => {
                context.protocol.handle_link_down(context.time, link);
                friends.set_online(context, link, false);
                reachability.handle_link_down(context, link);
            }
            LinkEvent::UplinkRate(bits_per_s) => context.protocol.set_uplink_rate(bits_per_s),
            LinkEvent::LinkRate { link, bits_per_s } => {
                context.protocol.set_link_rate(link, bits_per_s);
            }
            LinkEvent::RoundTrip { link, duration } => {
                context.protocol.set_round_trip(link, duration);
            }
            LinkEvent::ReceiveRate { link, bits_per_s } => {
                context.protocol.set_receive_rate(context.time, link, bits_per_s);
            }
            LinkEvent::FriendChanged { friend, is_urgent } => {
                let link = friend.get_link();
                let Some(update) = friends.update_link(*friend) else { return };
                // New keys must be stored before they are sent, which is once per friendship.
                if is_urgent {
                    context.links.set_paused(link, true);
                    let saved_links = self.saved_links.clone();
                    context.documents.run_after_save(
                        context.now,
                        Document::Friends,
                        move |result| {
                            saved_links.push((link, update, result.is_ok()));
                        },
                    );
                } else {
                    // Until it is stored, a restart would answer the friend's last dial again.
                    Friends::save_now(context);
                }
            }
            LinkEvent::FriendDialed(friend) => drop(friends.update_link(*friend)),
            LinkEvent::ResolveHost { link, host, port } => {
                reachability.resolve_host(link, host, port);
            }
        }
    }

    pub(super) fn handle_protocol_events(&mut self) {
        use vesna_proto::Event as ProtocolEvent;
        let context = &mut self.context;
        while let Some(event) = context.protocol.poll_event() {
            match event {
                ProtocolEvent::Beacon(beacon) => self.reachability.handle_beacon(context, &beacon),
                ProtocolEvent::KeySaveFailed(cause) => {
                    self.route_keys.handle_failure(context.now, cause)
                }
                ProtocolEvent::SearchProgress { search, state } => {
                    context.resolver.handle_search_progress(search, state);
                    self.searches.handle_search_progress(context, search, state);
                }
                ProtocolEvent::SearchResult { search, file, source_count } => {
                    context.resolver.handle_search_result(search, &file);
                    self.searches.handle_search_result(context, search, file, source_count);
                }
                ProtocolEvent::DownloadStarted { file } => {
                    self.downloads.handle_started(context, &file);
                }
                ProtocolEvent::DownloadVerified { hash } => {
                    self.downloads.handle_verified(context, hash);
                }
                ProtocolEvent::ContentFetched { hash, content } => {
                    self.editions.finish_fetch(hash, &Ok(content));
                }
                // The download goes on, and its status has the stall.
                ProtocolEvent::DownloadUnavailable { .. } => {}
                ProtocolEvent::CircuitBroken { hash, role, reason } => {
                    let report = CircuitBreak { hash, role, reason, at_unix_s: get_unix_time() };
                    self.recent_breaks.record_break(context.now, report.clone());
                    context.events.publish(Event::CircuitBroken(report));
                }
            }
        }
    }

    pub(super) fn handle_store_events(&mut self) {
        use vesna_store::Event as StoreEvent;
        let context = &mut self.context;
        while let Some(event) = context.protocol.storage_mut().poll_event() {
            match event {
                StoreEvent::LibraryChanged => {
                    self.deposits.handle_library_change();
                    self.downloads.handle_library_change(context.now);
                    context.events.publish(Event::LibraryChanged);
                }
                StoreEvent::Download(event) => self.downloads.handle_store_event(context, event),
            }
        }
    }

    pub(super) fn run_friend_actions(&mut self) {
        while let Some(action) = self.friends.poll_action() {
            match action {
                FriendAction::SendBeacon(link) => {
                    self.reachability.look_for_waiting_friend(self.context.now, link);
                }
                FriendAction::CancelBeacon(link) => self.reachability.cancel_beacon(link),
            }
        }
    }
}
