//! The two ends of circuits, joined by one link without queues.

use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;

use crate::endpoint::transfer::Owner;
use crate::endpoint::transfer::{DownloadTable, Source, Uploads};
use crate::endpoint::{Context, Path, Resources, Transit};
use crate::route::{Domain, NextHop, Router, VirtualHops};
use crate::stats::DropReason;
use crate::testing::MemoryStorage;
use crate::tree::Tree;
use crate::wire::frame::AccessToken;
use crate::wire::route::ForwardRoute;
use crate::wire::{Cell, Marks};
use crate::{ContentHash, Event, FileInfo, KeyRing, LinkId, Tags, Time, Tuning};

pub(super) const LINK: LinkId = LinkId::from_bytes([1; LinkId::LEN]);

const STEP: Duration = Duration::from_millis(50);

/// An endpoint's resources, with its clock.
pub(crate) struct Node {
    pub(super) now: Time,
    /// That of the whole network.
    pub(super) locator_rate: f64,
    pub(crate) resources: Resources<MemoryStorage>,
}

impl Node {
    pub(crate) fn new(seed: u64) -> Self {
        let (mut rng, tuning) = (StdRng::seed_from_u64(seed), Tuning::default());
        let mut router = Router::new(KeyRing::generate(&mut rng), Domain::Endpoint, &tuning);
        router.add_link(LINK);
        let mut resources = Resources::new(router, MemoryStorage::default(), tuning, rng);
        resources.scheduler.add_link(LINK, seed.into());
        resources.scheduler.set_uplink_rate(2.5e6);
        Self { now: Time::ZERO, locator_rate: 0.0, resources }
    }

    pub(crate) fn borrow_context(&mut self) -> Context<'_> {
        let mut context = self.resources.borrow_context(self.now);
        context.network.locator_rate = self.locator_rate;
        context
    }

    fn poll_cell(&mut self) -> Option<Cell> {
        let Transit { arrival, next, mut cell, .. } = self.resources.outbox.pop_due(self.now)?;
        self.resources.router.push(&mut cell.reverse, arrival, next);
        Some(cell)
    }

    fn pop_route(&mut self, cell: &mut Cell) -> NextHop {
        let Resources { router, rng, .. } = &mut self.resources;
        let ForwardRoute::Circuit(route) = &mut cell.forward else { return NextHop::Invalid };
        router.pop(self.now, route, LINK, rng)
    }
}

pub(super) struct Testbed {
    pub(super) downloader: Node,
    pub(super) downloads: DownloadTable,
    pub(super) holder: Node,
    pub(super) uploads: Uploads,
    /// Cells for which this returns `false` are lost.
    pub(super) is_delivered: fn(&Cell) -> bool,
    /// The error with which a relay answers each cell of the downloader.
    pub(super) refusal: Option<crate::BreakReason>,
    /// The queueing delay with which a relay marks each cell of the holder.
    pub(super) marked_delay: Duration,
    /// Whether the cells of the holder are kept in `replies`.
    pub(super) is_recording: bool,
    pub(super) replies: Vec<Cell>,
    /// Why the holder discarded cells.
    pub(super) drop_reasons: Vec<DropReason>,
    pub(super) locators: Vec<(Time, ContentHash)>,
}

impl Testbed {
    pub(super) fn new(seed: u64) -> Self {
        Self {
            downloader: Node::new(2 * seed),
            downloads: DownloadTable::new(),
            holder: Node::new(2 * seed + 1),
            uploads: Uploads::new(),
            is_delivered: |_| true,
            refusal: None,
            marked_delay: Duration::ZERO,
            is_recording: false,
            replies: Vec::new(),
            drop_reasons: Vec::new(),
            locators: Vec::new(),
        }
    }

    pub(super) fn now(&self) -> Time {
        self.downloader.now
    }

    /// Makes the holder share `size` bytes that depend on `id`.
    pub(super) fn share_file(&mut self, id: u32, size: usize) -> FileInfo {
        let content: Vec<u8> = id.to_be_bytes().into_iter().cycle().take(size).collect();
        let tree = Tree::build(&content);
        let (hash, size) = (tree.hash(), tree.size());
        self.holder.resources.storage.files.insert(hash, (tree, content));
        FileInfo {
            hash,
            name: id.to_string(),
            directory: String::new(),
            size,
            tags: Tags::default(),
        }
    }

    /// Returns the access token and the path of a new hit of the holder.
    pub(super) fn issue_hit(&mut self, hash: &ContentHash) -> (AccessToken, Path) {
        let context = &mut self.holder.borrow_context();
        let group = context.find_group(&FileInfo::new_unnamed(*hash, 0));
        let token = AccessToken::issue(context, group);
        let Node { now, resources: Resources { router, rng, .. }, .. } = &mut self.holder;
        let hops = VirtualHops::default();
        let (mut route, arrival) = router.start_route(*now, token.ticket(), &hops, rng);
        router.push(&mut route, arrival, LINK);
        (token, Path { link: LINK, route: route.into(), hops })
    }

    /// Returns a source for `file` whose route has `spare_rate`, in bytes per second.
    pub(super) fn create_source(&mut self, file: &FileInfo, spare_rate: f64) -> Source {
        let (token, path) = self.issue_hit(&file.hash);
        let mut marks = Marks::new(1.0);
        marks.record_hop(spare_rate, Duration::ZERO);
        Source::new(self.now(), file.clone(), token, path, marks)
    }

    pub(super) fn start_download(&mut self, hash: ContentHash) {
        self.downloads.start(&mut self.downloader.borrow_context(), (Owner::User, hash), None);
    }

    pub(super) fn is_verified(&self, hash: ContentHash) -> bool {
        self.downloader.resources.events.contains(&Event::DownloadVerified { hash })
    }

    pub(super) fn run_for(&mut self, seconds: f64) {
        let end = self.now() + Duration::from_secs_f64(seconds);
        while self.now() < end {
            self.step();
        }
    }

    /// Runs until `condition` holds, and returns the seconds that passed. Panics after `timeout_s`.
    #[track_caller]
    pub(super) fn wait_until(&mut self, timeout_s: f64, condition: impl Fn(&Self) -> bool) -> f64 {
        let started_at = self.now();
        while !condition(self) {
            assert!(
                (self.now() - started_at).as_secs_f64() < timeout_s,
                "not within {timeout_s} s"
            );
            self.step();
        }
        (self.now() - started_at).as_secs_f64()
    }

    fn step(&mut self) {
        let now = self.now() + STEP;
        (self.downloader.now, self.holder.now) = (now, now);
        let hashes = self.downloads.handle_timeout(&mut self.downloader.borrow_context());
        self.locators.extend(hashes.into_iter().map(|hash| (now, hash)));
        while let Some(mut cell) = self.downloader.poll_cell() {
            if let Some(reason) = self.refusal {
                let context = &mut self.downloader.borrow_context();
                self.downloads.handle_error(context, None, &cell.into_error(reason)).ok();
            } else if (self.is_delivered)(&cell)
                && let NextHop::Local(origin) = self.holder.pop_route(&mut cell)
            {
                let context = &mut self.holder.borrow_context();
                self.drop_reasons
                    .extend(self.uploads.handle_cell(context, LINK, &origin, cell).err());
            }
        }
        self.uploads.retry_reads(now);
        while self.uploads.apply_next_input(&mut self.holder.borrow_context()) {}
        while let Some(mut cell) = self.holder.poll_cell() {
            cell.marks.record_hop(f64::MAX, self.marked_delay);
            self.replies.extend(self.is_recording.then(|| cell.clone()));
            if (self.is_delivered)(&cell)
                && let NextHop::Local(origin) = self.downloader.pop_route(&mut cell)
            {
                let context = &mut self.downloader.borrow_context();
                self.downloads.handle_cell(context, LINK, &origin, cell).ok();
            }
        }
    }
}
