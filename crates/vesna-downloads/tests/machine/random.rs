//! Random commands on the editions of one collection, while the storage answers in random order.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use vesna_downloads::{
    Action, CollectionListing, DownloadState, FileMove, NewRequest, Removal, SavedFile, Selection,
    Target, TargetKind,
};
use vesna_proto::ContentHash;

use crate::collections::{EPISODE_SIZE, create_listing, reserve_vacant_directory};
use crate::harness::{Harness, create_hash, create_request};

/// The hash of edition `index` is that of this number plus `index`. Those of files are below it.
const FIRST_EDITION_NUMBER: usize = 100;
const EDITION_COUNT: usize = 3;

struct World {
    harness: Harness,
    rng: StdRng,
    editions: [CollectionListing; EDITION_COUNT],
    disk: BTreeMap<PathBuf, ContentHash>,
}

impl World {
    fn new(seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let editions = std::array::from_fn(|index| {
            let mut listing = create_listing(0..rng.random_range(1..7), Some("key"));
            listing
                .members
                .iter_mut()
                .for_each(|member| member.hash = create_hash(rng.random_range(0..6)));
            CollectionListing { serial: index as u64, ..listing }
        });
        Self { harness: Harness::new(), rng, editions, disk: BTreeMap::new() }
    }

    fn request_edition(&mut self, index: usize, selection: Option<Selection>) -> u64 {
        let request = create_request(FIRST_EDITION_NUMBER + index, "series");
        self.harness.start(NewRequest { selection, ..request })
    }

    fn run_random_command(&mut self) {
        let Self { harness: Harness { downloads, now, .. }, rng, .. } = self;
        let ids =
            Vec::from_iter(downloads.list_downloads().choose(rng).map(|download| download.id));
        match rng.random_range(0..5) {
            0 => downloads.pause_requests(*now, &ids).unwrap(),
            1 => downloads.resume_requests(*now, &ids).unwrap(),
            2 => {
                let removals = [Removal::KeepFile, Removal::DeleteIfNew, Removal::DeleteFile];
                downloads.remove_requests(*now, &ids, *removals.choose(rng).unwrap()).unwrap();
            }
            _ => {
                let paths = Selection::Paths(["0.mp3".to_owned()].into());
                let selection = [None, Some(Selection::Added), Some(paths)].into_iter().choose(rng);
                let index = rng.random_range(0..EDITION_COUNT);
                self.request_edition(index, selection.unwrap());
            }
        }
        self.harness.advance_clock(1);
    }

    /// Completes one transfer or action, and returns whether there was any.
    fn answer_random_action(&mut self) -> bool {
        let Harness { transfers, pending, .. } = &mut self.harness;
        let Some(index) = (0..pending.len() + transfers.len()).choose(&mut self.rng) else {
            return false;
        };
        match index.checked_sub(pending.len()).and_then(|index| transfers.keys().nth(index)) {
            Some(&hash) => self.harness.receive_file(hash.0[7].into(), EPISODE_SIZE),
            None => {
                let action = pending.remove(index);
                self.execute_action(action);
            }
        }
        self.harness.advance_clock(1);
        true
    }

    fn execute_action(&mut self, action: Action) {
        let now = self.harness.now;
        match action {
            Action::Publish {
                target: target @ Target { kind: TargetKind::Member(_), .. }, ..
            } => {
                let path = build_path(&target);
                let is_new = self.disk.get(&path) != Some(&target.hash);
                let file = if is_new { self.create_file(&target) } else { describe_file(path) };
                self.harness.downloads.handle_published(now, target.id, Ok((file, is_new)));
            }
            Action::Publish { target, .. } => {
                let listing = &self.editions[usize::from(target.hash.0[7]) - FIRST_EDITION_NUMBER];
                let directory = reserve_vacant_directory(&mut self.harness);
                self.harness.downloads.handle_collection(
                    now,
                    target.id,
                    listing.clone(),
                    directory,
                );
            }
            Action::Remove { id, file, deletion, .. } => {
                self.disk.retain(|path, _| {
                    deletion.and(file.as_ref()).is_none_or(|deleted| deleted.path != *path)
                });
                self.harness.downloads.handle_removed(now, id, true);
            }
            Action::MoveFiles(mut moves) => {
                for FileMove { file, retracted_target, .. } in &mut moves {
                    self.move_file(file, retracted_target);
                }
                for FileMove { file, target, .. } in &mut moves {
                    target.iter().for_each(|target| self.move_file(file, target));
                }
                let results = moves.into_iter().map(|file_move| (file_move, Ok(())));
                self.harness.downloads.handle_moved(now, results.collect());
            }
            _ => {}
        }
    }

    fn move_file(&mut self, file: &mut SavedFile, target: &Target) {
        assert_eq!(self.disk.remove(&file.path), Some(target.hash), "{file:?}");
        *file = self.create_file(target);
    }

    /// Like the storage, it overwrites nothing.
    fn create_file(&mut self, target: &Target) -> SavedFile {
        let mut path = build_path(target);
        while self.disk.contains_key(&path) {
            path.as_mut_os_string().push("~");
        }
        self.disk.insert(path.clone(), target.hash);
        describe_file(path)
    }
}

fn build_path(target: &Target) -> PathBuf {
    target.output_path.as_ref().unwrap().join(&target.directory).join(&target.name)
}

fn describe_file(path: PathBuf) -> SavedFile {
    SavedFile { path, size: EPISODE_SIZE, directory_count: 1 }
}

#[test]
fn directory_ends_as_the_newest_edition_and_deleting_everything_leaves_nothing() {
    for seed in 0..5000 {
        println!("seed {seed}");
        let mut world = World::new(seed);
        for _ in 0..12 {
            world.run_random_command();
            (0..world.rng.random_range(0..12)).for_each(|_| _ = world.answer_random_action());
        }
        while world.answer_random_action() {}
        let id = world.request_edition(EDITION_COUNT - 1, Some(Selection::All));
        while world.answer_random_action() {}

        assert_eq!(world.harness.get_state(id), DownloadState::Completed);
        let directory = world.harness.get(id).path.unwrap();
        let mut files = world.disk.clone();
        files.retain(|path, _| path.parent() == Some(Path::new(&directory)));
        let members = world.editions[EDITION_COUNT - 1].members.iter();
        assert_eq!(
            files,
            members.map(|member| (directory.join(&member.label.name), member.hash)).collect()
        );

        for index in 0..EDITION_COUNT {
            let id = world.request_edition(index, None);
            let Harness { downloads, now, .. } = &mut world.harness;
            downloads.remove_requests(*now, &[id], Removal::DeleteFile).unwrap();
            world.harness.run_actions();
            while world.answer_random_action() {}
        }
        assert_eq!(world.disk, BTreeMap::new());
        assert!(world.harness.serialize_list().contains(r#""requests":[]"#));
        assert!(world.harness.reserved_directories.is_empty());
    }
}
