//! All of a node's links, behind one socket.

use std::io;
use std::net::SocketAddr;
use std::time::{Instant, SystemTime};

use vesna_proto::{Beacon, Lane, LinkId};

use crate::{Event, Friend, Identity, LinkStatus, RateLimits, Socket, Stats};

/// Gives the next message on a lane, for one of the links that the predicate accepts.
pub type MessageSource<'a> =
    dyn FnMut(Lane, &dyn Fn(LinkId) -> bool) -> Option<(LinkId, Vec<u8>)> + 'a;

/// The connections to all friends. It owns no socket and reads no clock.
pub struct Links;

#[expect(unused_variables)]
impl Links {
    /// Creates a set of links with no friends. `wall_time` is the wall clock at `now`.
    pub fn new(identity: &Identity, seed: [u8; 32], now: Instant, wall_time: SystemTime) -> Self {
        todo!()
    }
    /// Adds a friend or an open invite and dials at once. For a known link, only
    /// [`Friend::addresses`] is taken over.
    pub fn add_friend(&mut self, now: Instant, friend: Friend) {
        todo!()
    }
    /// Closes the connection and forgets the friend. No further event names `link`.
    pub fn remove_friend(&mut self, now: Instant, link: LinkId) {
        todo!()
    }
    /// Closes the connection after a malformed message. The friend is dialed again with backoff.
    pub fn reject_message(&mut self, now: Instant, link: LinkId) {
        todo!()
    }
    /// Tells all friends that the node is stopping.
    pub fn close(&mut self, now: Instant, socket: &mut impl Socket) {
        todo!()
    }
    /// Applies the owner's limits.
    pub fn set_rate_limits(&mut self, limits: RateLimits) {
        todo!()
    }
    /// Sets the addresses of this node's interfaces and port mappings, which friends are told.
    pub fn set_local_addresses(&mut self, addresses: Vec<SocketAddr>) {
        todo!()
    }
    /// Returns this node's addresses: those that friends observe, then the local ones.
    pub fn get_own_addresses(&self) -> Vec<SocketAddr> {
        todo!()
    }
    /// Adds addresses at which to dial `link`, without storing them, and dials new ones at once.
    pub fn add_candidates(&mut self, now: Instant, link: LinkId, addresses: &[SocketAddr]) {
        todo!()
    }
    /// Seals this node's addresses for one friend. Works for open and accepted invites too.
    pub fn seal_beacon(&mut self, now: Instant, link: LinkId) -> Option<Beacon> {
        todo!()
    }
    /// If `beacon` is fresh and from a friend who is offline, dials its addresses and returns the
    /// link. Answer with a beacon of our own, so that both ends dial.
    pub fn handle_beacon(&mut self, now: Instant, beacon: &Beacon) -> Option<LinkId> {
        todo!()
    }
    /// Blocks until the next turn of the loop is due. `deadline` is the caller's own timer, which
    /// a busy node serves up to one tick late.
    pub fn wait(
        &mut self,
        now: Instant,
        socket: &mut impl Socket,
        deadline: Option<Instant>,
    ) -> io::Result<()> {
        todo!()
    }
    /// Reads the socket and runs the timers. Follow it with [`Links::poll_event`].
    pub fn receive(&mut self, now: Instant, socket: &mut impl Socket) -> io::Result<()> {
        todo!()
    }
    /// Returns the next event.
    pub fn poll_event(&mut self) -> Option<Event> {
        todo!()
    }
    /// Pulls as many messages from `source` as the lines can take now, and sends them.
    pub fn transmit(
        &mut self,
        now: Instant,
        socket: &mut impl Socket,
        source: &mut MessageSource<'_>,
    ) {
        todo!()
    }
    /// Returns the state of `link`, or `None` if it is unknown.
    pub fn get_status(&self, link: LinkId) -> Option<LinkStatus> {
        todo!()
    }
    /// Returns the totals over all links.
    pub fn get_stats(&self) -> Stats {
        todo!()
    }
}
