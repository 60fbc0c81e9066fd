//! Checks the rule of requests against a model, under random commands and faults.
//!
//! The model knows episodes by their number, and nothing of paths, indexes or entries. After each
//! step, the machine's work must be *listed ∩ selected − saved − declined*, its list must be true
//! of the disk, and no file may have gone that the step did not name. A completed collection has no
//! other content under a listed name, and in the end each intact download has its listed path.

mod expectation;
mod world;

use rand::RngExt;
use rand::seq::IteratorRandom;
use vesna_downloads::{Download, DownloadState, Presence, Removal, Selection};

use self::expectation::Work;
use self::world::{EDITION_COUNT, World};

const SEED_COUNT: u64 = 1500;
const STEP_COUNT: usize = 60;

#[test]
fn work_is_what_is_listed_and_selected_and_neither_saved_nor_declined() {
    let (mut fetched_count, mut renamed_count) = (0, 0);
    for seed in 0..SEED_COUNT {
        let mut world = World::new(seed);
        for _ in 0..STEP_COUNT {
            run_step(&mut world);
            // The next command sometimes finds the storage busy.
            if world.rng.random_bool(0.8) {
                world.answer_storage();
                world.check_list();
            }
        }
        world.finish_work();
        fetched_count += world.fetched_count;
        renamed_count += world.renamed_count;
    }
    assert!(fetched_count > 5 * SEED_COUNT, "only {fetched_count} files were fetched");
    assert!(renamed_count > SEED_COUNT / 2, "only {renamed_count} files were renamed");
}

fn run_step(world: &mut World) {
    match world.rng.random_range(0..24) {
        0..5 => request_edition(world),
        5..11 => world.deliver_file(),
        11 => pause_collection(world),
        12 => resume_collection(world),
        13 => cancel_collection(world),
        14 | 15 => remove_file(world),
        16 => world.change_file_by_hand(),
        17 => world.toggle_disk_presence(),
        18 => world.toggle_disk_space(),
        19 => world.rename_directory(),
        20 => world.commit(),
        21 | 22 => world.restart(),
        _ => world.replace_database(),
    }
}

fn request_edition(world: &mut World) {
    let current = world.expected.edition.unwrap_or(0);
    let edition = (current + usize::from(world.rng.random_bool(0.4))).min(EDITION_COUNT - 1);
    let episodes = world.editions[edition].clone();
    let mut named = Vec::new();
    let selection = match world.rng.random_range(0..6) {
        0 => None,
        1 | 2 => Some(Selection::Added),
        3 => {
            named.extend(episodes.keys());
            Some(Selection::All)
        }
        _ => {
            let path = &episodes.values().choose(&mut world.rng).unwrap().path;
            let (directory, _) = path.split_once('/').unwrap();
            let name = if world.rng.random() { directory } else { path };
            let matches = episodes.iter().filter(|(_, file)| file.path.starts_with(name));
            named.extend(matches.map(|(&number, _)| number));
            Some(Selection::Paths([name.to_owned()].into()))
        }
    };
    world.log(format!("get edition {edition}, {selection:?}"));
    let is_repeated = world.expected.edition == Some(edition);
    let earlier = world.expected.edition.map(|index| world.editions[index].clone());
    let numbers = world.list_episodes();
    let [saved, kept] = [World::is_saved, World::has_file].map(|predicate| {
        Vec::from_iter(numbers.iter().copied().filter(|&number| predicate(world, number)))
    });
    let expected = &mut world.expected;
    expected.edition = Some(edition);
    expected.is_listed = true;
    expected.selected.retain(|number, _| episodes.contains_key(number));
    expected.declined.retain(|number| episodes.contains_key(number));
    if !is_repeated {
        for (&number, file) in &episodes {
            let is_added = earlier.as_ref().is_none_or(|earlier| !earlier.contains_key(&number));
            if expected.deleted_hashes.remove(&file.hash) && is_added {
                expected.declined.insert(number);
            }
        }
        world.deselect_saved_episodes();
    }
    for (&number, file) in &episodes {
        let earlier_file = earlier.as_ref().and_then(|earlier| earlier.get(&number));
        let is_corrected = earlier_file.is_some_and(|earlier| earlier.hash != file.hash);
        let is_unfinished = world.expected.selected.contains_key(&number);
        let is_selected = match &selection {
            _ if named.contains(&number) => true,
            _ if world.expected.declined.contains(&number) => false,
            _ if is_corrected
                && (saved.contains(&number) || (kept.contains(&number) && !is_unfinished)) =>
            {
                true
            }
            Some(Selection::Paths(_)) => {
                world.expected.declined.extend(earlier_file.is_none().then_some(number));
                false
            }
            None if is_repeated => true,
            _ => earlier_file.is_none() || is_unfinished || world.is_altered(number),
        };
        // After an old database, the directory may have the files of this edition already.
        let is_found = !is_repeated && !named.contains(&number) && world.is_saved(number);
        if is_selected && !is_found {
            world.expected.select(number);
        }
    }
    world.request_edition(edition, selection);
    world.commit();
}

fn pause_collection(world: &mut World) {
    let Some(collection) = world.find_collection() else { return };
    world.log("pause".into());
    world.harness.downloads.pause_requests(world.harness.now, &[collection.id]).unwrap();
    for work in world.expected.selected.values_mut().filter(|work| **work == Work::Running) {
        *work = Work::Stopped;
    }
    world.commit();
}

fn resume_collection(world: &mut World) {
    world.answer_storage();
    let Some(collection) = world.find_collection() else { return };
    world.log("resume".into());
    // After a name conflict, it only checks the names again.
    let is_finished = world.expected.selected.is_empty() && collection.failure.is_none();
    for number in world.list_episodes() {
        if collection.state == DownloadState::Missing && world.expected.declined.contains(&number) {
            continue;
        }
        let is_missing = !world.is_saved(number) && (is_finished || world.has_record(number));
        if is_missing || world.expected.selected.contains_key(&number) {
            if is_finished || !world.expected.declined.contains(&number) {
                world.expected.select(number);
            }
        } else if is_finished {
            world.expected.declined.remove(&number);
        }
    }
    world.harness.downloads.resume_requests(world.harness.now, &[collection.id]).unwrap();
    world.commit();
}

fn cancel_collection(world: &mut World) {
    world.answer_storage();
    let Some(collection) = world.find_collection() else { return };
    let is_deletion = world.rng.random_bool(0.2);
    world.log(format!("remove the collection, is_deletion: {is_deletion}"));
    let is_unfinished = world.expected.selected.values().any(|&work| work != Work::Cancelled);
    let mut removal = Removal::KeepFile;
    if is_deletion {
        removal = Removal::ForceDelete;
        world.deletable_paths = world.list_recorded_paths();
    }
    if !is_deletion && is_unfinished && world.has_any_file() {
        for number in world.list_episodes() {
            if world.has_file(number) {
                world.expected.selected.remove(&number);
            }
        }
        world.expected.selected.values_mut().for_each(|work| *work = Work::Cancelled);
    } else {
        world.expected.selected.retain(|_, work| *work == Work::Cancelled && !is_deletion);
        world.expected.is_listed = false;
    }
    world.harness.downloads.remove_requests(world.harness.now, &[collection.id], removal).unwrap();
    world.answer_storage();
    world.assert_deleted();
    world.commit();
}

/// Deletes or cancels one file of the collection, listed or cleared.
fn remove_file(world: &mut World) {
    world.answer_storage();
    let downloads = &world.harness.downloads;
    let files = downloads.list_downloads().into_iter().chain(downloads.list_cleared_downloads());
    let Some(file) = files.filter(|file| file.collection.is_none()).choose(&mut world.rng) else {
        return;
    };
    let is_deletion = file.is_retracted || file.is_cleared || world.rng.random();
    world.log(format!("remove {:?} {:?}, is_deletion: {is_deletion}", file.name, file.path));
    if let Some(number) = world.find_episode(&file) {
        world.expected.selected.remove(&number);
        world.expected.declined.insert(number);
    }
    if file.is_retracted {
        world.expected.deleted_hashes.insert(file.hash);
    }
    let mut removal = Removal::KeepFile;
    if is_deletion {
        removal = Removal::ForceDelete;
        world.deletable_paths =
            world.harness.downloads.iter_saved_paths(file.id).map(Into::into).collect();
    }
    world.harness.downloads.remove_requests(world.harness.now, &[file.id], removal).unwrap();
    world.answer_storage();
    world.assert_deleted();
    world.commit();
}

/// Returns what the state of `download` says of its work.
fn find_work(download: &Download) -> Option<Work> {
    match download.state {
        DownloadState::Running => Some(Work::Running),
        DownloadState::Paused | DownloadState::Failed => Some(Work::Stopped),
        DownloadState::Cancelled => Some(Work::Cancelled),
        DownloadState::Completed | DownloadState::Missing => None,
    }
}

fn has_file(presence: Presence) -> bool {
    presence != Presence::Gone
}
