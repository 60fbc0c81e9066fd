//! Carries out the policies' actions: floods, answers and downloads.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use vesna_proto::Time;
use vesna_proto::mirror::{
    Action, Answer, CopyCounts, Environment, Limits, MemoryMirror, MirrorStorage, Policy, Region,
    SurveyId, Traffic,
};
use vesna_scenario::{NodeId, Scenario};

use super::Arguments;
use super::archive::Archive;
use super::flows::{Flow, Flows};
use super::host::{DiskView, Host, Mirror};

/// One step is also the time that a flood takes to reach the other nodes.
const STEP: Duration = Duration::from_secs(2);

const LOST_SHARE: f64 = 0.3;
const NODES_PER_ATTACKER: usize = 100;
const ATTACKER_UP_RATE: f64 = 100.0 * 125_000.0;
const FALSE_CLAIM_COUNT: usize = 4;

pub(super) struct World {
    arguments: Arguments,
    now: Time,
    rng: StdRng,
    pub(super) hosts: Vec<Host>,
    pub(super) mirrors: Vec<Mirror>,
    pub(super) archive: Archive,
    flows: Flows,
    /// The floods of the last step, with the index of the mirror that sent each.
    floods: Vec<(usize, Traffic, Option<SurveyId>)>,
    pub(super) flood_count: u64,
}

impl World {
    pub(super) fn new(scenario: &Scenario, arguments: Arguments) -> Self {
        let mut rng = StdRng::seed_from_u64(arguments.seed);
        let mut hosts: Vec<_> = scenario.lines.iter().map(Host::new).collect();
        let attacker_count =
            arguments.junk_hour.map_or(0, |_| hosts.len().div_ceil(NODES_PER_ATTACKER));
        let attackers: Vec<_> = (hosts.len() as NodeId..).take(attacker_count).collect();
        hosts.extend(attackers.iter().map(|_| Host {
            up_rate: ATTACKER_UP_RATE,
            is_online: false,
            ..Host::new(&scenario.lines[0])
        }));

        let (defaults, scale) = (Limits::default(), arguments.get_scale());
        let limits = Limits {
            max_flood_rate: defaults.max_flood_rate * scale,
            max_depth: defaults.max_depth.saturating_add_signed(scale.log2().round() as i8),
        };
        let create_mirror = |&node| {
            let mut copies = MemoryMirror::default();
            copies.quota_bytes = (arguments.quota_gb * 1e9) as u64;
            let policy = Policy::new(Time::ZERO, limits, &mut rng);
            Mirror { node, policy, copies, counts: CopyCounts::default() }
        };
        Self {
            now: Time::ZERO,
            mirrors: scenario.mirror_bytes.keys().map(create_mirror).collect(),
            archive: Archive::new(scenario, &attackers, arguments.claimed_share, &mut rng),
            flows: Flows::new(hosts.len()),
            floods: Vec::new(),
            flood_count: 0,
            arguments,
            rng,
            hosts,
        }
    }

    pub(super) fn run_until(&mut self, end_hour: f64) {
        let to_time = |hour: f64| Time::ZERO + Duration::from_secs_f64(hour * 3600.0);
        while self.now < to_time(end_hour) {
            let now = self.now;
            if self.arguments.loss_hour.take_if(|hour| to_time(*hour) <= now).is_some() {
                self.hosts
                    .iter_mut()
                    .for_each(|host| host.is_online &= !self.rng.random_bool(LOST_SHARE));
            }
            if self.arguments.junk_hour.take_if(|hour| to_time(*hour) <= now).is_some() {
                self.hosts[self.arguments.nodes as usize..]
                    .iter_mut()
                    .for_each(|host| host.is_online = true);
            }
            self.now = now + STEP;
            self.deliver_floods();
            for flow in self.flows.advance(&self.hosts, STEP.as_secs_f64()) {
                self.finish_copy(&flow);
            }
            for index in 0..self.mirrors.len() {
                self.run_policy(index);
            }
        }
    }

    fn deliver_floods(&mut self) {
        let floods = std::mem::take(&mut self.floods);
        self.flood_count += floods.len() as u64;
        for (index, mirror) in self.mirrors.iter_mut().enumerate() {
            for &(_, traffic, _) in floods.iter().filter(|flood| flood.0 != index) {
                mirror.policy.handle_traffic(self.now, traffic, &mut self.rng);
            }
        }
        for flood in floods {
            if let (mirror_index, Traffic::Survey(region), Some(id)) = flood {
                self.answer_survey(mirror_index, id, region);
            }
        }
    }

    fn answer_survey(&mut self, mirror_index: usize, id: SurveyId, region: Region) {
        let mirror = &mut self.mirrors[mirror_index];
        for file in &self.archive.0[self.archive.find_indexes(region)] {
            let create_answer = |source, is_fast, is_pending, spare_rate| Answer {
                file: file.to_file_info(),
                is_fast,
                is_pending,
                spare_rate,
                source,
            };
            let holders = file.holders.iter().map(|&node| (node, false));
            for (node, is_pending) in holders.chain(file.pending.iter().map(|&node| (node, true))) {
                let host = &self.hosts[node as usize];
                if host.is_online
                    && node != mirror.node
                    && !self.rng.random_bool(self.arguments.answer_loss)
                {
                    let spare_rate = self.flows.get_spare_rate(&self.hosts, node);
                    mirror.policy.handle_answer(
                        id,
                        create_answer(Some(node), host.is_fast(), is_pending, spare_rate),
                    );
                }
            }
            for _ in 0..FALSE_CLAIM_COUNT * usize::from(file.is_claimed) {
                mirror.policy.handle_answer(id, create_answer(None, true, false, ATTACKER_UP_RATE));
            }
        }
    }

    fn run_policy(&mut self, mirror_index: usize) {
        let Mirror { node, policy, copies, counts } = &mut self.mirrors[mirror_index];
        let (node, host) = (*node, &self.hosts[*node as usize]);
        if !host.is_online {
            return;
        }
        policy.handle_timeout(&mut Environment {
            now: self.now,
            storage: &mut DiskView { node, archive: &self.archive, copies },
            counts,
            uplink_rate: host.up_rate,
            is_online: true,
            is_user_downloading: false,
            rng: &mut self.rng,
        });
        while let Some(action) = policy.poll_action() {
            match action {
                Action::Survey(id, region) => {
                    self.floods.push((mirror_index, Traffic::Survey(region), Some(id)))
                }
                Action::Yield(_) => unreachable!("the model has no users"),
                Action::Report(_) => self.floods.push((mirror_index, Traffic::Report, None)),
                Action::Copy { file, sources } => {
                    let file_index = self.archive.find_index(&file.hash);
                    self.archive.0[file_index].pending.push(node);
                    let senders: Vec<NodeId> = sources.into_iter().flatten().collect();
                    let get_up_rate = |&node: &NodeId| self.hosts[node as usize].up_rate;
                    self.flows.push(Flow {
                        file_index,
                        mirror_index,
                        receiver: node,
                        sender: senders.choose_weighted(&mut self.rng, get_up_rate).ok().copied(),
                        received_bytes: 0.0,
                        size: file.size as f64,
                        stalled_s: 0.0,
                    });
                }
            }
        }
    }

    fn finish_copy(&mut self, flow: &Flow) {
        let (file, mirror) =
            (&mut self.archive.0[flow.file_index], &mut self.mirrors[flow.mirror_index]);
        file.pending.retain(|&node| node != flow.receiver);
        if flow.sender.is_some_and(|sender| file.first_holders().contains(&sender)) {
            file.uploaded_bytes += flow.received_bytes;
        }
        if let Some(description) =
            mirror.policy.finish_copy(file.position).filter(|_| flow.is_complete())
        {
            mirror.copies.commit_copy(description);
            file.holders.push(flow.receiver);
        }
    }
}
