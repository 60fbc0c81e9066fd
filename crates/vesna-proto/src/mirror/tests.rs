//! One mirror and its catalog's maintainer, in virtual time.

mod backlog;
mod disk_faults;
mod edition_routes;
mod index_nodes;
mod omissions;
mod preservation;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use proptest::prelude::{any, prop, proptest};
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::*;
use crate::mirror::catalog::ShardEntry;
use crate::mirror::placement::Placement;
use crate::mirror::removal::GRACE_PERIOD;
use crate::{CHUNK_LEN, ContentHash, FileInfo, Resume, Time};

const FILE_SIZE: u64 = 40 * CHUNK_LEN as u64;
const FOOTPRINT: u64 = 713_821;
const MINUTE: Duration = Duration::from_mins(1);
const HOUR: Duration = Duration::from_hours(1);
const DAY: Duration = Duration::from_hours(24);
const PEAK: Load = Load { search_rate: 400.0, locator_share: 1.0, is_user_downloading: false };

fn describe_file(number: u32) -> FileInfo {
    let hash = ContentHash::from_content(&number.to_be_bytes());
    FileInfo { name: format!("{number}.mp3"), ..FileInfo::new_unnamed(hash, FILE_SIZE) }
}

struct Testbed {
    now: Time,
    rng: StdRng,
    editor: CatalogEditor,
    catalog: MemoryCatalog,
    storage: MemoryMirror,
    policy: Policy,
    load: Load,
    downloads: BTreeMap<ContentHash, Resume>,
    /// The chunks that a download gets in each step, unless its hash is `unavailable`.
    chunks_per_step: u32,
    unavailable: BTreeSet<ContentHash>,
    /// The hits for a probe of each hash, where they are not 5.
    hit_counts: BTreeMap<ContentHash, u32>,
    start_count: usize,
    /// The list whose routes each started copy may use.
    route_lists: Vec<ContentHash>,
    /// Identifies the key of the editions. If it is empty, each edition has another key.
    signer: &'static str,
}

impl Testbed {
    /// Creates a mirror with space for `quota_count` files, of a catalog for `planned_count`.
    fn new(quota_count: u64, planned_count: u64) -> Self {
        let (mut rng, mut storage) = (StdRng::seed_from_u64(1), MemoryMirror::default());
        storage.quota_bytes = quota_count * FOOTPRINT;
        Self {
            now: Time::ZERO,
            policy: Policy::new(Time::ZERO, &mut storage, &mut rng),
            rng,
            editor: CatalogEditor::new(planned_count * FOOTPRINT),
            catalog: MemoryCatalog::default(),
            storage,
            load: Load::default(),
            downloads: BTreeMap::new(),
            chunks_per_step: u32::MAX,
            unavailable: BTreeSet::new(),
            hit_counts: BTreeMap::new(),
            start_count: 0,
            route_lists: Vec::new(),
            signer: "",
        }
    }

    /// Creates a mirror that has copied the files `0..file_count`, and has as much space left.
    fn with_copies(file_count: u32) -> Self {
        let mut testbed = Self::new(2 * u64::from(file_count), 2 * u64::from(file_count));
        testbed.add_files(0..file_count);
        testbed.run_for(10 * MINUTE);
        assert_eq!(testbed.count_offered(0..file_count), file_count as usize);
        testbed
    }

    fn publish_edition(&mut self) {
        self.catalog.publish_edition(&mut self.editor);
        self.catalog.publication.edition.as_mut().unwrap().tags.title = self.signer.into();
        self.storage.catalog = Arc::new(self.catalog.clone());
        self.policy.set_publication(self.catalog.publication.clone());
    }

    /// Publishes what no editor would, as a seized key can.
    fn publish_content(&mut self, content: Vec<u8>) {
        let file = FileInfo::new_unnamed(ContentHash::from_content(&content), content.len() as u64);
        Arc::make_mut(&mut self.storage.catalog).contents.insert(file.hash, content);
        let edition = Some(FileInfo { name: "catalog".into(), ..file });
        self.policy.set_publication(Publication { edition, ..Publication::default() });
    }

    fn add_files(&mut self, numbers: Range<u32>) {
        self.editor.add_files(&self.catalog, numbers.map(describe_file).collect()).unwrap();
        self.publish_edition();
    }

    fn remove_files(&mut self, numbers: Range<u32>, is_withdrawn: bool) {
        for file in numbers.map(describe_file) {
            let removed = self.editor.remove_file(&self.catalog, &file.hash, is_withdrawn);
            assert_eq!(removed.unwrap(), Some(file));
        }
        self.publish_edition();
    }

    fn restart_mirror(&mut self) {
        self.downloads.clear();
        self.policy = Policy::new(self.now, &mut self.storage, &mut self.rng);
        self.policy.set_publication(self.catalog.publication.clone());
    }

    fn run_for(&mut self, duration: Duration) {
        let (end, step) = (self.now + duration, (duration / 2000).min(5 * MINUTE));
        while self.now < end {
            self.now = self.now + step;
            self.run_step();
        }
    }

    fn run_step(&mut self) {
        let Self { now, rng, storage, policy, load, .. } = self;
        let mut actions = Vec::new();
        let environment = &mut Environment {
            has_route: &|_| false,
            is_queued: &|_| false,
            now: *now,
            storage,
            is_online: true,
            load: *load,
            rng,
            actions: &mut actions,
        };
        self.downloads.retain(|hash, Resume { size, verified }| {
            let run = verified.find_absent_run(0, self.chunks_per_step);
            for index in run.filter(|_| !self.unavailable.contains(hash)).into_iter().flatten() {
                verified.insert(index);
                environment.storage.write_copy_chunk(hash, *size, index, &[]).ok();
            }
            if verified.count_absent() == 0 {
                policy.handle_verified(environment, hash);
            }
            verified.count_absent() > 0
        });
        policy.handle_timeout(environment);
        for action in actions {
            match action {
                Action::StartCopy(hash, resume, entry) => {
                    self.start_count += 1;
                    self.route_lists.extend(entry.map(|entry| entry.list));
                    assert!(self.downloads.insert(hash, resume).is_none());
                }
                Action::ExpediteCopy(_) => {}
                Action::StopCopy(hash) => drop(self.downloads.remove(&hash)),
                Action::Probe(hash) => {
                    let hit_count = self.hit_counts.get(&hash).copied().unwrap_or(5);
                    (0..hit_count).for_each(|_| policy.handle_hit(&hash));
                }
            }
        }
    }

    /// Counts those of the files `numbers` that are offered under their first description.
    fn count_offered(&self, numbers: Range<u32>) -> usize {
        let files = numbers.map(describe_file);
        files.filter(|file| self.storage.find_offered(&file.hash) == Some(file)).count()
    }

    fn count_stored(&self, numbers: Range<u32>) -> usize {
        let states =
            numbers.filter_map(|number| self.storage.get_state(&describe_file(number).hash));
        states.filter(|&state| state != CopyState::Partial).count()
    }

    fn get_progress(&self) -> MirrorProgress {
        self.policy.get_progress(&self.storage)
    }
}

#[test]
fn mirror_with_the_planned_size_stores_everything_and_announces_only_the_newest_edition() {
    assert_eq!(FOOTPRINT, CopyState::Offered.compute_footprint(FILE_SIZE));
    let mut testbed = Testbed::with_copies(50);
    let first_edition = testbed.catalog.publication.edition.clone().unwrap();
    testbed.add_files(50..60);
    assert!(!testbed.get_progress().is_idle);
    testbed.run_for(MINUTE);
    let edition = testbed.catalog.publication.edition.clone().unwrap();
    assert_eq!(testbed.storage.find_offered(&edition.hash), Some(&edition));
    assert_eq!(testbed.storage.find_offered(&first_edition.hash).unwrap().name, "");
    let expected = MirrorProgress { copy_count: 60, is_idle: true, ..MirrorProgress::default() };
    assert_eq!(testbed.get_progress(), expected);
    testbed.run_for(GRACE_PERIOD + DAY);
    assert_eq!(testbed.storage.get_state(&first_edition.hash), None);
    assert_eq!(testbed.get_progress(), expected);
}

#[test]
fn weights_spread_shards_and_give_priority_shards_more_copies() {
    let mut testbed = Testbed::new(0, 10_000);
    testbed.add_files(0..5000);
    for file in (0..50).map(describe_file) {
        assert!(testbed.editor.prioritize_file(&testbed.catalog, &file.hash).unwrap());
    }
    testbed.publish_edition();
    let (catalog, quota_bytes) = (testbed.editor.catalog(), 200 * FOOTPRINT);
    let placements: Vec<_> = (0..1000)
        .map(|number| {
            Placement::new(catalog, &describe_file(number).hash.0, quota_bytes, &BTreeSet::new())
        })
        .collect();
    // The quotas hold 20 copies of the planned size.
    for (is_priority, expected) in [(false, 11.5..12.5), (true, 280.0..320.0)] {
        let entries = placements.iter().flat_map(|placement| &placement.shards);
        let entries = entries.filter(|(_, entry)| entry.is_priority == is_priority);
        let stored_bytes: u64 = entries.map(|(_, entry)| entry.footprint).sum();
        let copy_count = stored_bytes as f64 / catalog.sum_footprints(is_priority) as f64;
        assert!(expected.contains(&copy_count), "{copy_count} copies");
    }
    let offer_count = placements.iter().filter(|placement| placement.offers_catalog).count();
    assert!((160..240).contains(&offer_count), "{offer_count} mirrors offer the catalog");
}

#[test]
fn oldest_priority_shards_expire_and_their_files_stay_listed() {
    let mut testbed = Testbed::new(0, 10_000);
    testbed.add_files(0..300);
    for file in (0..300).map(describe_file) {
        testbed.editor.prioritize_file(&testbed.catalog, &file.hash).unwrap();
        testbed.catalog.publish_edition(&mut testbed.editor);
    }
    let catalog = Catalog::decode(&testbed.editor.catalog().encode()).unwrap();
    assert!((85..=100).contains(&(catalog.sum_footprints(true) / FOOTPRINT)));
    let reopened = CatalogEditor::open(catalog, &testbed.catalog, |_| {}).unwrap();
    assert_eq!(reopened.totals(), CatalogTotals { file_count: 300, total_size: 300 * FILE_SIZE });
}

#[test]
fn repair_adds_the_rarest_shards_and_no_count_removes_a_copy() {
    let mut testbed = Testbed::new(100, 210);
    testbed.add_files(0..200);
    testbed.run_for(10 * MINUTE);
    let base_copies = testbed.storage.list_copies();
    let mut absent = (testbed.editor.catalog().iter_shard_hashes())
        .filter(|hash| testbed.storage.get_state(hash).is_none());
    let (rare, lost) = (absent.next().unwrap(), absent.next().unwrap());
    drop(absent);
    testbed.hit_counts = testbed.catalog.contents.keys().map(|&hash| (hash, 255)).collect();
    testbed.hit_counts.extend([(rare, 1), (lost, 0)]);
    for _ in 0..6 {
        testbed.run_for(DAY);
        testbed.restart_mirror();
    }
    testbed.run_for(2 * GRACE_PERIOD);
    let copies = testbed.storage.list_copies();
    assert!(base_copies.iter().all(|copy| copies.contains(copy)));
    assert!(
        testbed.storage.get_state(&rare).is_some() && testbed.storage.get_state(&lost).is_none()
    );
    assert!((79..=82).contains(&testbed.count_offered(0..200)));
}

#[test]
fn withdrawn_file_is_hidden_at_once_and_returns_without_a_holder() {
    let mut testbed = Testbed::with_copies(3);
    testbed.unavailable.insert(describe_file(0).hash);
    testbed.remove_files(0..1, true);
    testbed.run_for(MINUTE);
    assert_eq!((testbed.count_offered(0..3), testbed.get_progress().hidden_count), (2, 1));
    testbed.run_for(GRACE_PERIOD - DAY);
    testbed.add_files(0..1);
    testbed.run_for(2 * DAY);
    assert_eq!(testbed.count_offered(0..3), 3);
    // The file is in its former slot, and the only new slot is the list of withdrawals.
    let slots = &testbed.editor.catalog().slots;
    let kinds = slots.iter().map(|slot| slot.map(|entry| entry.is_withdrawal_list()));
    assert_eq!(Vec::from_iter(kinds), [Some(false), Some(false), Some(false), Some(true)]);
}

#[test]
fn withdrawal_goes_before_files_that_are_only_no_longer_needed() {
    let mut testbed = Testbed::with_copies(40);
    testbed.remove_files(1..20, false);
    testbed.run_for(DAY);
    testbed.remove_files(0..1, true);
    testbed.run_for(MINUTE);
    assert_eq!((testbed.count_offered(0..1), testbed.count_offered(0..40)), (0, 38));
}

#[test]
fn seized_key_hides_a_twentieth_and_erases_that_much_in_each_grace_period() {
    let mut testbed = Testbed::with_copies(100);
    testbed.editor = CatalogEditor::new(0);
    testbed.publish_edition();
    testbed.run_for(GRACE_PERIOD - DAY);
    assert_eq!((testbed.count_offered(0..100), testbed.count_stored(0..100)), (95, 100));

    // Time for which the mirror was not running does not count.
    testbed.restart_mirror();
    testbed.now = testbed.now + 365 * DAY;
    testbed.run_for(HOUR);
    assert_eq!(testbed.count_stored(0..100), 100);
    testbed.run_for(2 * DAY);
    assert_eq!((testbed.count_offered(0..100), testbed.count_stored(0..100)), (91, 95));

    testbed.policy.set_publication(Publication { is_revoked: true, ..Publication::default() });
    testbed.run_for(2 * GRACE_PERIOD);
    assert_eq!(testbed.count_offered(0..100), 95);
}

#[test]
fn seized_key_renames_and_hides_a_twentieth_together() {
    let mut testbed = Testbed::with_copies(100);
    testbed.remove_files(0..100, true);
    let rename = |file| FileInfo { name: "forged.mp3".into(), ..file };
    let forged = (2..100).map(describe_file).map(rename).collect();
    testbed.editor.add_files(&testbed.catalog, forged).unwrap();
    testbed.publish_edition();
    for _ in 0..3 {
        testbed.run_for(DAY);
        assert_eq!((testbed.count_offered(0..2), testbed.count_offered(0..100)), (0, 95));
        testbed.restart_mirror();
    }
}

#[test]
fn seized_key_hides_no_further_file_by_naming_it_as_a_shard() {
    let mut testbed = Testbed::with_copies(100);
    let mut catalog = Catalog::default();
    for _ in 0..5 {
        testbed.publish_content(catalog.encode());
        testbed.run_for(HOUR);
        assert_eq!(testbed.count_offered(0..100), 95);
        let copies = testbed.storage.list_copies();
        catalog.slots.extend(copies.iter().filter(|copy| !copy.state.is_offered()).map(|copy| {
            let size = copy.file.size as u32;
            Some(ShardEntry { hash: copy.file.hash, size, footprint: 1, is_priority: false })
        }));
    }
}

#[test]
fn seized_key_fills_only_free_space_and_its_successor_takes_over() {
    let mut testbed = Testbed::with_copies(100);
    let (first_catalog, first_publication) =
        (testbed.editor.catalog().clone(), testbed.catalog.publication.clone());
    testbed.add_files(100..2000);
    let mut understated = testbed.editor.catalog().clone();
    understated.slots.iter_mut().flatten().for_each(|entry| entry.footprint = 1);
    understated.slots[..first_catalog.slots.len()].fill(None);
    testbed.publish_content(understated.encode());
    testbed.run_for(HOUR);
    let space = testbed.storage.get_space().unwrap();
    assert!((space.quota_bytes * 98 / 100..=space.quota_bytes).contains(&space.used_bytes));
    assert_eq!(testbed.count_stored(0..100), 100);

    testbed.policy.set_publication(first_publication);
    testbed.run_for(MINUTE);
    assert_eq!(testbed.count_offered(0..100), 100);
    assert!(testbed.policy.purge_unlisted(&mut testbed.storage) > Some(0));
    assert_eq!((testbed.count_stored(0..100), testbed.count_stored(100..2000)), (100, 0));
}

#[test]
fn partial_copy_beyond_its_listed_size_evicts_nothing() {
    let mut testbed = Testbed::with_copies(10);
    testbed.unavailable.insert(describe_file(10).hash);
    testbed.add_files(10..11);
    testbed.run_for(MINUTE);
    let oversized = FileInfo::new_unnamed(describe_file(10).hash, 100 * FILE_SIZE);
    testbed.storage.insert_copy(oversized, CopyState::Partial);
    testbed.unavailable.extend((0..10).map(|number| describe_file(number).hash));
    testbed.restart_mirror();
    testbed.run_for(MINUTE);
    assert_eq!(testbed.count_offered(0..10), 10);
}

#[test]
fn lower_quota_evicts_no_complete_copy_for_a_partial_one() {
    let mut testbed = Testbed::new(100, 70);
    for file in (0..30).map(describe_file) {
        testbed.storage.insert_copy(file, CopyState::Legacy);
    }
    let large_file @ FileInfo { hash, size, .. } =
        FileInfo { size: 60 * FILE_SIZE, ..describe_file(30) };
    testbed.unavailable.insert(hash);
    testbed.editor.add_files(&testbed.catalog, vec![large_file]).unwrap();
    testbed.publish_edition();
    testbed.run_for(HOUR);
    testbed.storage.start_copy(hash, size);
    assert_eq!(testbed.storage.write_next_chunks(&hash, 1), 1);
    testbed.storage.quota_bytes = 70 * FOOTPRINT;
    testbed.run_for(HOUR);
    assert_eq!(testbed.count_offered(0..30), 30);
}

#[test]
fn lower_quota_evicts_legacy_copies_after_those_that_other_mirrors_list() {
    let mut testbed = Testbed::with_copies(100);
    for file in (100..110).map(describe_file) {
        testbed.storage.insert_copy(file, CopyState::Legacy);
    }
    testbed.storage.quota_bytes = 50 * FOOTPRINT;
    testbed.run_for(HOUR);
    assert!(testbed.count_stored(0..110) <= 50);
    assert_eq!(testbed.count_offered(100..110), 10);
}

#[test]
fn every_mirror_offers_a_revocation_but_not_the_redirect_to_the_revoked_key() {
    let mut testbed = Testbed::with_copies(3);
    let statements = vec![describe_file(3), describe_file(4)];
    testbed.policy.set_publication(Publication { edition: None, statements, is_revoked: true });
    testbed.run_for(HOUR);
    assert_eq!((testbed.count_offered(3..4), testbed.count_offered(4..5)), (0, 1));
}

#[test]
fn editions_of_a_seized_key_do_not_displace_the_last_good_one() {
    let mut testbed = Testbed::new(1000, 1000);
    testbed.add_files(0..20);
    testbed.run_for(MINUTE);
    let good_hashes = Vec::from_iter(testbed.catalog.contents.keys().copied());
    for file in (100..1072).map(describe_file) {
        testbed.storage.insert_copy(file, CopyState::Offered);
    }
    for planned_bytes in 0..500 {
        testbed.publish_content(Catalog { planned_bytes, ..Catalog::default() }.encode());
        testbed.run_for(MINUTE / 6);
    }
    assert!(testbed.storage.get_space().unwrap().used_bytes <= 1000 * FOOTPRINT);
    assert!(good_hashes.iter().all(|hash| testbed.storage.find_offered(hash).is_some()));
}

#[test]
fn expired_priority_copies_leave_space_for_the_growth_of_the_catalog() {
    let mut testbed = Testbed::new(2000, 20_000);
    let describe_file = |number| FileInfo { size: 21 * FILE_SIZE, ..describe_file(number) };
    for start in (0..400).step_by(10) {
        let files = (start..start + 10).map(describe_file).collect();
        for hash in testbed.editor.add_files(&testbed.catalog, files).unwrap() {
            testbed.editor.prioritize_file(&testbed.catalog, &hash).unwrap();
        }
        testbed.publish_edition();
        testbed.run_for(DAY / 4);
    }
    let progress = testbed.get_progress();
    // Ordinary shards can take 85 files, and half of that is reserved.
    assert!(progress.copy_count - progress.unlisted_count >= 42, "{progress:?}");
    assert!(progress.unlisted_count >= 15, "{progress:?}");
}

#[test]
fn withheld_or_malformed_listing_removes_nothing() {
    let mut testbed = Testbed::with_copies(10);
    testbed.publish_content(b"\x02 a later format".to_vec());
    testbed.run_for(DAY);
    assert!(testbed.get_progress().has_unreadable_edition);
    assert_eq!(testbed.count_offered(0..10), 10);

    testbed.remove_files(0..10, true);
    testbed.unavailable.extend(testbed.editor.catalog().iter_shard_hashes());
    testbed.run_for(DAY);
    testbed.restart_mirror();
    testbed.run_for(DAY);
    assert_eq!(testbed.policy.purge_unlisted(&mut testbed.storage), None);
    assert_eq!(testbed.count_offered(0..10), 10);
}

#[test]
fn copy_resumes_across_days_and_restarts() {
    let mut testbed = Testbed::new(10, 10);
    testbed.chunks_per_step = 1;
    testbed.add_files(0..1);
    let hash = describe_file(0).hash;
    for chunk_count in [10, 20, 30] {
        let end = testbed.now + HOUR;
        while testbed.storage.count_partial_chunks(&hash) < chunk_count {
            assert!(testbed.now < end, "the copy did not resume within the holder's hour");
            testbed.now = testbed.now + Duration::from_secs(1);
            testbed.run_step();
        }
        testbed.unavailable.insert(hash);
        testbed.restart_mirror();
        testbed.run_for(DAY);
        testbed.unavailable.clear();
    }
    testbed.run_for(HOUR);
    assert_eq!(testbed.count_offered(0..1), 1);
}

#[test]
fn copying_stops_for_the_user_and_keeps_a_minimum_at_the_peak() {
    let mut testbed = Testbed::new(1000, 1000);
    testbed.unavailable.extend((0..500).map(|number| describe_file(number).hash));
    testbed.add_files(0..500);
    for load in [PEAK, Load { is_user_downloading: true, ..Load::default() }] {
        testbed.load = Load::default();
        testbed.run_for(MINUTE / 2);
        assert_eq!(testbed.downloads.len(), 16);
        testbed.load = load;
        testbed.run_for(MINUTE / 60);
        assert!(testbed.downloads.is_empty());
    }
    testbed.unavailable.clear();
    (testbed.load, testbed.start_count) = (PEAK, 0);
    testbed.run_for(10 * HOUR);
    assert!((50..70).contains(&testbed.start_count), "{} starts", testbed.start_count);
}

#[test]
fn purged_file_is_not_copied_again() {
    let mut testbed = Testbed::with_copies(3);
    let hashes = [0, 0, 7].map(|number| describe_file(number).hash);
    assert_eq!(testbed.policy.purge_files(&mut testbed.storage, &hashes), 1);
    // The process ends before the deletion reaches the disk.
    testbed.storage.insert_copy(describe_file(0), CopyState::Offered);
    testbed.restart_mirror();
    testbed.run_for(DAY);
    assert_eq!((testbed.count_stored(0..1), testbed.count_offered(1..3)), (0, 2));
    assert!(testbed.get_progress().is_idle);
}

#[test]
fn legacy_copies_stay_until_the_quota_is_lowered() {
    let mut testbed = Testbed::new(30, 30);
    testbed.unavailable.extend((0..20).map(|number| describe_file(number).hash));
    for file in (0..10).map(describe_file) {
        testbed
            .storage
            .insert_copy(FileInfo { name: "voted.mp3".into(), ..file }, CopyState::Legacy);
    }
    (10..20)
        .for_each(|number| testbed.storage.insert_copy(describe_file(number), CopyState::Legacy));
    testbed.add_files(0..10);
    testbed.run_for(3 * GRACE_PERIOD);
    assert_eq!((testbed.count_offered(0..20), testbed.get_progress().unlisted_count), (20, 10));

    testbed.storage.quota_bytes = 15 * FOOTPRINT;
    testbed.run_for(MINUTE);
    assert!((14..=15).contains(&testbed.count_stored(0..20)));
}

#[test]
fn shard_keeps_descriptions_and_makes_them_fit() {
    let mut file = describe_file(1);
    file.tags.title = "Сахаров".into();
    let long_name = format!("{}\n.mp3", "я".repeat(200));
    let files = vec![file.clone(), FileInfo { name: long_name, ..describe_file(2) }];
    let shard = Shard { files, withdrawals: [(&describe_file(3).hash).into()].into() };
    let decoded = Shard::decode(&shard.encode()).unwrap();
    assert_eq!((&decoded.files[0], &decoded.withdrawals), (&file, &shard.withdrawals));
    assert!(decoded.files[1].name.ends_with("я….mp3"));
}

proptest! {
    #[test]
    fn altered_catalog_or_shard_causes_no_panic(
        changes in prop::collection::vec((any::<prop::sample::Index>(), any::<u8>()), 1..8),
    ) {
        let catalog = MemoryCatalog::from_files((0..2).map(describe_file).collect()).unwrap();
        for mut content in catalog.contents.into_values() {
            changes.iter().for_each(|(index, byte)| *index.get_mut(&mut content) = *byte);
            Shard::decode(&content).ok();
            if let Ok(catalog) = Catalog::decode(&content) {
                Placement::new(&catalog, &[0; 32], 1 << 50, &BTreeSet::new());
            }
        }
    }
}
