//! Everything that the loop's thread owns, and the commands that concern all of it.
//!
//! The other modules add their commands and event handlers to [`NodeState`].

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use rand::rngs::{StdRng, SysRng};
use rand::{RngExt, SeedableRng};
use vesna_link::{Identity, Links, RateLimits};
use vesna_proto::{BreakReason, ContentHash, KeyRing, Protocol, Role, Time, Tuning};
use vesna_store::{DataDirectory, Store};

use crate::channel::{Publisher, Publishers};
use crate::documents::{Document, Documents};
use crate::downloads::Downloads;
use crate::error::check_path;
use crate::friends::{FriendEntry, FriendRecord};
use crate::mailbox::Mailbox;
use crate::reachability::{Reachability, parse_advertised_address};
use crate::searches::Searches;
use crate::traffic::TrafficHistory;
use crate::{CircuitBreak, Config, DownloadState, Error, ErrorKind, Event, ShareProgress, Status};

/// The circuit breaks that the status shows, and for how long.
const MAX_BREAK_COUNT: usize = 32;
const BREAK_LIFETIME: Duration = Duration::from_secs(10 * 60);

pub(crate) struct NodeState {
    /// The time of the current turn, on the monotonic clock and on the protocol's.
    pub(crate) now: Instant,
    pub(crate) time: Time,
    /// The same two clocks when the node started.
    pub(crate) start: (Instant, Time),
    pub(crate) is_stopping: bool,
    pub(crate) config: Config,
    pub(crate) identity: Identity,
    pub(crate) rng: StdRng,
    pub(crate) mailbox: Mailbox,
    pub(crate) protocol: Protocol<Store>,
    pub(crate) links: Links,
    pub(crate) documents: Documents,
    pub(crate) friends: Vec<FriendEntry>,
    pub(crate) reachability: Reachability,
    pub(crate) searches: Searches,
    pub(crate) downloads: Downloads,
    pub(crate) events: Publishers<Event>,
    pub(crate) share_publishers: Vec<(PathBuf, Publisher<ShareProgress>)>,
    pub(crate) traffic: TrafficHistory,
    pub(crate) sent_beacon_count: u64,
    pub(crate) turn_count: u64,
    recent_breaks: VecDeque<(Instant, CircuitBreak)>,
}

impl NodeState {
    /// Loads the stored state, starts dialing the friends and resumes the downloads.
    pub(crate) fn load(
        directory: DataDirectory,
        config: Config,
        listen: SocketAddr,
        mailbox: Mailbox,
    ) -> Result<Self, Error> {
        let mut rng = create_rng()?;
        let identity: Identity = directory
            .load(vesna_store::IDENTITY)?
            .ok_or_else(|| vesna_store::Error::NotInitialized(directory.path().to_owned()))?;
        let friends: Vec<FriendRecord> =
            directory.load(Document::Friends.get_name())?.unwrap_or_default();
        let requests = directory.load(Document::Downloads.get_name())?.unwrap_or_default();
        // The rate is a hint, and lost route keys cost routes only, so neither stops the node.
        let uplink_rate: Option<u64> =
            directory.load(Document::UplinkRate.get_name()).ok().flatten();
        let stored_keys = directory.load_keys()?.and_then(|bytes| KeyRing::decode(&bytes).ok());
        let keys = stored_keys.unwrap_or_else(|| KeyRing::generate(&mut rng));

        let store_mailbox = mailbox.clone();
        let wake = move || store_mailbox.post(Self::handle_store_events);
        let store = Store::open(directory.clone(), config.share_downloads, wake)?;
        let (now, time) = (Instant::now(), keys.uptime());
        let protocol = Protocol::new(keys, store, rng.random(), Tuning::default())
            .map_err(create_key_error)?;
        let mut links = Links::new(&identity, rng.random(), now, SystemTime::now());
        if let Some(bits_per_s) = uplink_rate {
            links.set_initial_uplink_rate(bits_per_s);
        }

        let mut state = Self {
            now,
            time,
            start: (now, time),
            is_stopping: false,
            config: config.clone(),
            identity,
            rng,
            mailbox,
            protocol,
            links,
            documents: Documents::new(directory),
            friends: Vec::new(),
            reachability: Reachability::new(listen),
            searches: Searches::default(),
            downloads: Downloads::new(requests),
            events: Publishers::new(),
            share_publishers: Vec::new(),
            traffic: TrafficHistory::new(),
            sent_beacon_count: 0,
            turn_count: 0,
            recent_breaks: VecDeque::new(),
        };
        state.set_config(config)?;
        state.protocol.set_uplink_rate(state.links.get_stats().uplink_bits_per_s);
        friends.into_iter().for_each(|record| state.insert_friend(record));
        state.resume_stored_downloads();
        Ok(state)
    }

    pub(crate) fn set_config(&mut self, config: Config) -> Result<(), Error> {
        check_path(&config.download_directory, "download directory")?;
        let port = self.reachability.listen.port();
        let texts = config.advertised_addresses.iter();
        self.reachability.advertised_addresses =
            texts.map(|text| parse_advertised_address(text, port)).collect::<Result<_, _>>()?;
        let to_bits_per_s = |limit: Option<u64>| {
            limit.filter(|&kbit| kbit > 0).map(|kbit| kbit.saturating_mul(1000))
        };
        self.links.set_rate_limits(RateLimits {
            upload_bits_per_s: to_bits_per_s(config.upload_limit_kbit),
            download_bits_per_s: to_bits_per_s(config.download_limit_kbit),
        });
        self.protocol.storage_mut().set_share_downloads(config.share_downloads);
        self.set_port_mapping_enabled(config.port_mapping);
        self.refresh_local_addresses();
        self.config = config;
        Ok(())
    }

    pub(crate) fn rotate_key(&mut self) -> Result<(), Error> {
        self.protocol.rotate_key(self.time).map_err(create_key_error)
    }

    pub(crate) fn get_status(&self) -> Status {
        let (store, link_stats) = (self.protocol.storage(), self.links.get_stats());
        let (totals, protocol_stats) = (store.get_totals(), self.protocol.get_stats());
        let mut counters: BTreeMap<String, u64> = serde_json::to_value(protocol_stats)
            .and_then(serde_json::from_value)
            .unwrap_or_default();
        counters.insert("link_down_count".into(), link_stats.down_count);
        counters.insert("sent_beacon_count".into(), self.sent_beacon_count);
        counters.insert("turn_count".into(), self.turn_count);
        Status {
            listen: self.reachability.listen,
            addresses: self.list_own_addresses().iter().map(ToString::to_string).collect(),
            port_mapping: self.reachability.port_mapping.clone(),
            uptime_s: (self.now - self.start.0).as_secs(),
            friend_count: self.count_friends(),
            online_friend_count: self.count_online_friends(),
            shared_file_count: totals.file_count,
            shared_bytes: totals.size,
            is_indexing: store.is_indexing(),
            active_download_count: self.downloads.count_in_state(DownloadState::Running),
            upload_count: protocol_stats.upload_count,
            uplink_kbit: link_stats.uplink_bits_per_s / 1000,
            sent_bytes: link_stats.sent_bytes,
            received_bytes: link_stats.received_bytes,
            recent_breaks: self.recent_breaks.iter().map(|(_, report)| report.clone()).collect(),
            counters,
        }
    }

    pub(crate) fn report_break(&mut self, hash: ContentHash, role: Role, reason: BreakReason) {
        let report = CircuitBreak { hash, role, reason, at_unix_s: get_unix_time() };
        if self.recent_breaks.len() == MAX_BREAK_COUNT {
            self.recent_breaks.pop_front();
        }
        self.recent_breaks.push_back((self.now + BREAK_LIFETIME, report.clone()));
        self.events.publish(Event::CircuitBroken(report));
    }

    pub(crate) fn expire_breaks(&mut self) {
        self.recent_breaks.retain(|(expiry_time, _)| self.now < *expiry_time);
    }
}

/// Returns a generator seeded by the operating system.
pub(crate) fn create_rng() -> Result<StdRng, Error> {
    StdRng::try_from_rng(&mut SysRng)
        .map_err(|error| Error::new(ErrorKind::Io, format!("cannot read random bytes: {error}")))
}

pub(crate) fn create_key_error(error: std::io::Error) -> Error {
    Error::new(ErrorKind::Io, format!("cannot save the route keys: {error}"))
}

/// Returns the seconds since the Unix epoch.
pub(crate) fn get_unix_time() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}
