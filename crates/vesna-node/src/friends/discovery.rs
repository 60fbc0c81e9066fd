//! Whether, where and until when this node exchanges beacons by broadcast.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant, SystemTime};

use serde::{Deserialize, Serialize};
use vesna_proto::Beacon;

use super::Friends;
use crate::LocalNetwork;
use crate::context::Context;

const RUN_DURATION: Duration = Duration::from_secs(10 * 60);

/// What the discovery of friends on the local network is doing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DiscoveryState {
    /// `lan_discovery` is off.
    #[default]
    Off,
    /// Its last run has ended.
    Idle,
    /// It sends and receives beacons.
    Running,
    /// It would run, but this machine is not on the network where it was turned on.
    OtherNetwork,
}

#[derive(Default)]
pub(crate) struct Discovery {
    pub(crate) is_enabled: bool,
    /// The networks on which it was turned on, once they are identified. They are stored.
    pub(crate) networks: Option<Vec<LocalNetwork>>,
    /// The run's thread ends when this is dropped.
    run: Option<Arc<DiscoveryRun>>,
    pub(crate) is_on_network: bool,
}

/// The time after a start or a request.
pub(crate) struct DiscoveryRun {
    start_time: Instant,
    /// The monotonic clock stands still while the machine sleeps.
    start_wall_time: SystemTime,
}

impl DiscoveryRun {
    pub(crate) fn is_active(run: &Weak<Self>) -> bool {
        run.upgrade().is_some_and(|run| {
            let wall_duration = run.start_wall_time.elapsed().unwrap_or_default();
            run.start_time.elapsed().max(wall_duration) < RUN_DURATION
        })
    }
}

impl Discovery {
    pub(super) fn new(networks: Option<Vec<LocalNetwork>>) -> Self {
        Self { networks, ..Self::default() }
    }

    /// Turning it off erases its networks.
    pub(crate) fn set_enabled(&mut self, context: &mut Context, is_enabled: bool) {
        self.is_enabled = is_enabled;
        if !is_enabled {
            self.run = None;
            if self.networks.take().is_some() {
                Friends::save_now(context);
            }
        }
    }

    /// Ends the last run, and starts another.
    pub(crate) fn start_run(&mut self, now: Instant) -> Weak<DiscoveryRun> {
        let run = DiscoveryRun { start_time: now, start_wall_time: SystemTime::now() };
        Arc::downgrade(self.run.insert(run.into()))
    }

    pub(crate) fn get_state(&self) -> DiscoveryState {
        match self.run.as_ref().is_some_and(|run| DiscoveryRun::is_active(&Arc::downgrade(run))) {
            true if self.is_on_network => DiscoveryState::Running,
            true => DiscoveryState::OtherNetwork,
            false if self.is_enabled => DiscoveryState::Idle,
            false => DiscoveryState::Off,
        }
    }
}

impl Friends {
    /// Seals the address `own_ip` with `port` for each offline friend.
    pub(crate) fn seal_local_beacons(
        &self,
        context: &mut Context,
        own_ip: Ipv4Addr,
        port: u16,
    ) -> Vec<Beacon> {
        let address = SocketAddr::from((own_ip, port));
        let links = self.states.iter().filter(|state| state.needs_beacon());
        let seal_beacon = |link| context.links.seal_local_beacon(context.now, link, address);
        links.map(|state| state.get_link()).filter_map(seal_beacon).collect()
    }
}
