//! The decisions of one mirror.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::{IteratorRandom, SliceRandom};

use super::demand::Demand;
use super::eviction::select_victims;
use super::pace::Pace;
use super::placement::{Candidate, Need, assess_deficit};
use super::survey::{Purpose, Survey};
use super::{
    Answer, CopyCounts, Limits, MAX_ANSWERED_FILE_COUNT, Position, Region, Report, StoredCopy,
    SurveyId, Traffic, compute_footprint,
};
use crate::rate::MBIT;
use crate::{ContentHash, FileInfo, Storage, Time};

/// The most surveys that wait for answers.
const MAX_SURVEY_COUNT: usize = 8;

/// The most copies that run at once.
const MAX_RUNNING_COUNT: usize = 128;

/// A copy is *long* if it takes more than this at its route's spare capacity.
const LONG_COPY_DURATION: Duration = Duration::from_secs(2);

/// The most long copies that one survey starts. Its hits do not show which share a source, and
/// only the next survey sees the load that they add.
const MAX_LONG_START_COUNT: usize = 4;

/// A mirror runs one long copy for each such part of its uplink, and fewer toward the peak.
const RATE_PER_LONG_COPY: f64 = 4.0 * MBIT;
const MIN_LONG_COPY_LIMIT: usize = 2;
const MAX_LONG_COPY_LIMIT: usize = 24;

/// A survey that finds work is reported only if the last report is this old.
const REPORT_INTERVAL: Duration = Duration::from_secs(120);

/// The longest time for which copies exceed a lowered quota, or fill a disk that the user needs.
const SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(4);

/// A mirror is idle after this many surveys in a row without work, or fewer that cover everything.
const IDLE_SURVEY_COUNT: f64 = 8.0;

/// The mirrors that volunteer for a file in demand, for each mirror that holds an average file.
const VOLUNTEERS_PER_COPY: f64 = 2.0;

/// The weight of the previous surveys in a mirror's estimate of its share of all files.
const SHARE_DECAY: f64 = 0.9;

/// What the policy knows about its node, borrowed for one call.
pub struct Environment<'a> {
    /// The current time.
    pub now: Time,
    /// The node's files and copies.
    pub storage: &'a mut dyn Storage,
    /// The reported counts of those.
    pub counts: &'a mut CopyCounts,
    /// The rate at which the node can send, in bytes per second.
    pub uplink_rate: f64,
    /// Whether the node can reach the network.
    pub is_online: bool,
    /// Whether the node's user is downloading a file.
    pub is_user_downloading: bool,
    /// The node's generator.
    pub rng: &'a mut StdRng,
}

impl Environment<'_> {
    /// The uplink from which a line counts as fast, in bytes per second.
    pub const FAST_UPLINK_RATE: f64 = 25.0 * MBIT;

    fn is_available(&self) -> bool {
        self.is_online && !self.is_user_downloading
    }

    fn is_fast(&self) -> bool {
        self.uplink_rate >= Self::FAST_UPLINK_RATE
    }
}

/// What the policy asks its caller to do.
#[derive(Debug)]
pub enum Action<S> {
    /// Flood a survey of the region, and pass its answers to [`Policy::handle_answer`].
    Survey(SurveyId, Region),
    /// Flood a report.
    Report(Report),
    /// Start a copy, or add sources to it, and call [`Policy::finish_copy`] when it ends.
    Copy {
        /// The description under which the copy is offered.
        file: FileInfo,
        /// The sources, all of which claim the size of `file`.
        sources: Vec<S>,
    },
    /// End a running copy for users' downloads, unless too much of it would be lost.
    Yield(ContentHash),
}

struct RunningCopy {
    file: FileInfo,
    is_long: bool,
    /// One that started at the peak is an audit's or in demand, and does not yield to that peak.
    has_started_at_peak: bool,
    was_asked_to_yield: bool,
}

/// Decides what one mirror surveys, copies and evicts. `S` is the caller's handle of a source.
pub struct Policy<S> {
    pace: Pace,
    demand: Demand,
    /// Oldest first.
    surveys: VecDeque<Survey<S>>,
    survey_count: u64,
    running: BTreeMap<Position, RunningCopy>,
    actions: VecDeque<Action<S>>,
    report_at: Time,
    space_check_at: Time,
    /// Grows with each survey that finds no work. The mirror is idle from 1 on.
    idle_progress: f64,
    /// The estimated number of files in the network.
    network_file_count: Option<f64>,
    copy_count: u64,
}

impl<S> Policy<S> {
    /// Creates the policy of a mirror that has just been turned on.
    pub fn new(now: Time, limits: Limits, rng: &mut StdRng) -> Self {
        Self {
            pace: Pace::new(now, limits, rng),
            demand: Demand::default(),
            surveys: VecDeque::new(),
            survey_count: 0,
            running: BTreeMap::new(),
            actions: VecDeque::new(),
            report_at: now,
            space_check_at: now,
            idle_progress: 0.0,
            network_file_count: None,
            copy_count: 0,
        }
    }

    /// Handles the summary of another node's query.
    pub fn handle_traffic(&mut self, now: Time, traffic: Traffic, rng: &mut StdRng) {
        self.pace.record_traffic(now, traffic);
        // A mirror's share of all files is about 3 divided by the number of mirrors.
        if let Traffic::Locator(position) = traffic
            && self.demand.record_locator(now, position, rng)
            && let Some(file_count) = self.network_file_count
            && rng.random::<f64>() * file_count < VOLUNTEERS_PER_COPY * self.copy_count as f64
        {
            self.start_survey(now, position, Region::MAX_DEPTH, Purpose::Demand);
        }
    }

    /// Handles an answer to one of this mirror's surveys.
    pub fn handle_answer(&mut self, id: SurveyId, answer: Answer<S>) {
        if let Some(survey) = self.surveys.iter_mut().find(|survey| survey.id == id) {
            survey.add_answer(answer);
        }
    }

    /// Searches for new sources of the running copy at `position`.
    pub fn request_sources(&mut self, now: Time, position: Position) {
        self.start_survey(now, position, Region::MAX_DEPTH, Purpose::Resume);
    }

    /// Ends the running copy at `position`, which succeeded or failed, and returns its description.
    pub fn finish_copy(&mut self, position: Position) -> Option<FileInfo> {
        self.running.remove(&position).map(|copy| copy.file)
    }

    /// Returns the running copies in `region`, for which this node answers as pending.
    pub fn iter_running(&self, region: Region) -> impl Iterator<Item = &FileInfo> {
        self.running.range(region.to_range()).map(|(_, copy)| &copy.file)
    }

    /// Returns whether nothing is being copied, and the recent surveys found nothing to copy.
    pub fn is_idle(&self) -> bool {
        self.running.is_empty() && self.idle_progress >= 1.0
    }

    /// Runs the timers that are due.
    pub fn handle_timeout(&mut self, environment: &mut Environment<'_>) {
        let now = environment.now;
        self.yield_copies(environment);
        if now < self.poll_timeout() {
            return;
        }
        self.demand.handle_timeout(now);
        self.space_check_at = now + SPACE_CHECK_INTERVAL;
        if let Some(space) = environment.storage.mirror().get_space() {
            self.copy_count = space.copy_count;
            if space.used_bytes > space.capacity_bytes {
                let copies = environment.storage.mirror().list_copies(Region::ALL);
                evict_copies(environment, copies, space.used_bytes - space.capacity_bytes);
            }
        }
        while let Some(survey) = self.surveys.pop_front_if(|survey| survey.ends_at <= now) {
            self.finish_survey(environment, survey);
        }
        let is_ready = environment.is_available()
            && self.running.len() <= MAX_RUNNING_COUNT / 2
            && self.count_free_long_slots(environment) > 0;
        let own_regions = self.surveys.iter().map(|survey| survey.region);
        if let Some((center, depth, purpose)) =
            self.pace.poll_survey(now, is_ready, own_regions, environment.rng)
        {
            self.start_survey(now, center, depth, purpose);
        }
    }

    /// Returns when [`Self::handle_timeout`] is next due.
    pub fn poll_timeout(&self) -> Time {
        let ends_at = self.surveys.front().map(|survey| survey.ends_at);
        ends_at
            .into_iter()
            .chain(self.demand.poll_timeout())
            .fold(self.pace.poll_timeout().min(self.space_check_at), Time::min)
    }

    /// Returns the next action.
    pub fn poll_action(&mut self) -> Option<Action<S>> {
        self.actions.pop_front()
    }

    /// A low weight is not enough: many copies still fill lines, and leave no spare capacity to
    /// steer routes by.
    fn yield_copies(&mut self, environment: &Environment<'_>) {
        let is_peak = !self.running.is_empty() && self.pace.get_headroom(environment.now) == 0.0;
        if !is_peak && !environment.is_user_downloading {
            return;
        }
        for copy in self.running.values_mut().filter(|it| it.is_long && !it.was_asked_to_yield) {
            if environment.is_user_downloading || !copy.has_started_at_peak {
                copy.was_asked_to_yield = true;
                self.actions.push_back(Action::Yield(copy.file.hash));
            }
        }
    }

    fn start_survey(&mut self, now: Time, center: Position, depth: u8, purpose: Purpose) {
        if self.surveys.len() < MAX_SURVEY_COUNT {
            self.survey_count += 1;
            let survey = Survey::new(now, SurveyId(self.survey_count), center, depth, purpose);
            self.actions.push_back(Action::Survey(survey.id, survey.region));
            self.surveys.push_back(survey);
        }
    }

    fn finish_survey(&mut self, environment: &mut Environment<'_>, survey: Survey<S>) {
        let (now, region) = (environment.now, survey.region);
        if survey.purpose == Purpose::Resume {
            return self.resume_copies(survey);
        }
        let held_files = environment.storage.find_in_region(region, MAX_ANSWERED_FILE_COUNT);
        let held: Vec<_> = held_files.iter().map(|file| Position::from(&file.hash)).collect();
        if survey.purpose == Purpose::Demand {
            let candidates = self.list_candidates(environment, survey, &held);
            self.start_copies(environment, candidates);
            return;
        }

        self.pace.set_depth(survey.estimate_depth());
        let is_calibrated = self.pace.depth().abs_diff(region.depth()) <= 1;
        let file_count = survey.answers.len() as f64 / region.get_share();
        let previous_count =
            self.network_file_count.filter(|_| is_calibrated).unwrap_or(file_count);
        self.network_file_count = Some(file_count + SHARE_DECAY * (previous_count - file_count));

        let mut counts: BTreeMap<_, _> =
            survey.answers.iter().map(|(&at, it)| (at, it.len())).collect();
        held.iter().for_each(|&position| *counts.entry(position).or_default() += 1);
        let report = Report::new(region, counts);

        let candidates = self.list_candidates(environment, survey, &held);
        let has_work = self.start_copies(environment, candidates);
        if has_work || !is_calibrated {
            self.pace.record_work(now);
            self.idle_progress = 0.0;
        } else {
            self.idle_progress += region.get_share().max(1.0 / IDLE_SURVEY_COUNT);
        }
        if is_calibrated && !report.encode().is_empty() && (!has_work || now >= self.report_at) {
            self.report_at = now + REPORT_INTERVAL;
            environment.counts.apply_report(&report, held);
            self.actions.push_back(Action::Report(report));
        }
    }

    fn resume_copies(&mut self, survey: Survey<S>) {
        for (position, answers) in survey.answers {
            let Some(RunningCopy { file, .. }) = self.running.get(&position) else { continue };
            let sources = (answers.into_iter())
                .filter(|it| {
                    !it.is_pending && (it.file.hash, it.file.size) == (file.hash, file.size)
                })
                .map(|answer| answer.source);
            self.actions.push_back(Action::Copy { file: file.clone(), sources: sources.collect() });
        }
    }

    /// Returns the files of `survey` that this node should copy, the most urgent first.
    fn list_candidates(
        &self,
        environment: &mut Environment<'_>,
        mut survey: Survey<S>,
        held: &[Position],
    ) -> Vec<Candidate<S>> {
        let (purpose, is_fast) = (survey.purpose, environment.is_fast());
        survey.answers.retain(|at, _| !held.contains(at) && !self.running.contains_key(at));
        let audited = survey.answers.keys().copied().choose(environment.rng);
        let mut candidates: Vec<_> = (survey.answers.into_iter())
            .filter_map(|(position, answers)| {
                let need = match purpose {
                    Purpose::Demand => is_fast.then_some(Need::Demand),
                    Purpose::Audit if Some(position) == audited => Some(Need::Audit),
                    _ => assess_deficit(&answers, is_fast),
                };
                Candidate::new(position, need?, answers, environment.rng)
            })
            .collect();
        // Both sides of a collision leave a slow holder's upload and a last copy to a later survey,
        // so that neither happens twice.
        let collisions = self.pace.list_collisions(environment.now, survey.region);
        for candidate in candidates.iter_mut().filter(|it| it.need.is_deficit()) {
            if collisions.iter().any(|region| region.contains(candidate.position)) {
                let is_last_copy = candidate.need == Need::Normal;
                candidate.sources.retain(|answer| answer.is_fast && !is_last_copy);
            }
        }
        candidates.shuffle(environment.rng);
        // False deficits must not take the slot of the audit.
        candidates.sort_by_key(|candidate| (candidate.need != Need::Audit, candidate.need));
        candidates
    }

    /// Starts as many copies as the limits allow. Returns whether any deficit has room here.
    fn start_copies(
        &mut self,
        environment: &mut Environment<'_>,
        candidates: Vec<Candidate<S>>,
    ) -> bool {
        let headroom = self.pace.get_headroom(environment.now);
        let mut long_slot_count = (self.count_free_long_slots(environment))
            .min(1 + (headroom * (MAX_LONG_START_COUNT - 1) as f64).round() as usize);
        let mut has_work = false;
        for candidate in candidates {
            let is_long = candidate.takes_longer_than(LONG_COPY_DURATION);
            let can_start = environment.is_available()
                && !candidate.sources.is_empty()
                && self.running.len() < MAX_RUNNING_COUNT
                && (!is_long || long_slot_count > 0);
            let Candidate { position, need, file, sources } = candidate;
            if self.get_missing_space(environment, file.size, need) > 0 {
                continue;
            }
            has_work |= need.is_deficit();
            if can_start {
                long_slot_count -= usize::from(is_long);
                self.running.insert(
                    position,
                    RunningCopy {
                        file: file.clone(),
                        is_long,
                        has_started_at_peak: headroom == 0.0,
                        was_asked_to_yield: false,
                    },
                );
                let sources = sources.into_iter().map(|answer| answer.source).collect();
                self.actions.push_back(Action::Copy { file, sources });
            }
        }
        has_work
    }

    /// Returns the bytes that are missing for a copy of `size` bytes.
    fn get_missing_space(&self, environment: &mut Environment<'_>, size: u64, need: Need) -> u64 {
        let space = environment.storage.mirror().get_space().unwrap_or_default();
        let running_bytes: u64 =
            self.running.values().map(|it| compute_footprint(it.file.size)).sum();
        let limit = (space.capacity_bytes as f64 * need.get_fill_limit()) as u64;
        compute_footprint(size)
            .saturating_sub(limit.saturating_sub(space.used_bytes + running_bytes))
    }

    fn count_free_long_slots(&self, environment: &Environment<'_>) -> usize {
        let rate = environment.uplink_rate * self.pace.get_headroom(environment.now);
        let limit = (rate / RATE_PER_LONG_COPY) as usize;
        let running_count = self.running.values().filter(|copy| copy.is_long).count();
        limit.clamp(MIN_LONG_COPY_LIMIT, MAX_LONG_COPY_LIMIT).saturating_sub(running_count)
    }
}

/// Frees `required_bytes` by evicting some of `copies`, or evicts nothing and returns false.
fn evict_copies(
    environment: &mut Environment<'_>,
    copies: Vec<StoredCopy>,
    required_bytes: u64,
) -> bool {
    let Some(victims) = select_victims(copies, environment.counts, required_bytes) else {
        return false;
    };
    for victim in victims {
        environment.storage.mirror().delete_copy(victim.position);
        environment.counts.remove(victim.position);
    }
    true
}
