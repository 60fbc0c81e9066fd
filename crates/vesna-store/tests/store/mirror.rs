use std::fs::{self, File};
use std::path::Path;
use std::time::{Duration, SystemTime};

use vesna_proto::mirror::{Region, compute_footprint};
use vesna_proto::{CHUNK_LEN, FileInfo, ReadError, Storage, terms};

use crate::fixture::{Fixture, LARGE_SIZE, Recording, damage_file, list_files};

const QUOTA_BYTES: u64 = 100_000_000;
const WEEK: Duration = Duration::from_secs(7 * 24 * 60 * 60);

impl Fixture {
    fn start_mirror(mut self) -> Self {
        self.store.set_mirror_quota(QUOTA_BYTES).unwrap();
        while self.store.get_mirror_space().is_none() {
            std::thread::sleep(Duration::from_millis(1));
        }
        self
    }

    fn write_copy(&mut self, recording: &Recording) {
        let FileInfo { hash, size, .. } = recording.info;
        for index in (0..recording.count_chunks()).rev() {
            let encoded_chunk = recording.encode_chunk(index);
            self.store.mirror().write_copy_chunk(&hash, size, index, &encoded_chunk).unwrap();
        }
    }

    fn add_copy(&mut self, name: &str, size: usize) -> Recording {
        let recording = Recording::new(name, size);
        self.write_copy(&recording);
        self.store.mirror().commit_copy(recording.info.clone());
        recording
    }
}

fn list_copy_files(root: &Path) -> Vec<std::path::PathBuf> {
    list_files(&root.join("data/mirror"))
}

#[test]
fn copy_is_found_and_served_after_a_restart_but_never_listed() {
    let mut fixture = Fixture::new().start_mirror();
    let sizes = [0, 1, CHUNK_LEN, 3 * CHUNK_LEN + 1, LARGE_SIZE];
    let recordings = sizes.map(|size| fixture.add_copy(&format!("broadcast {size}.mp3"), size));
    for _ in 0..2 {
        assert_eq!(fixture.search("broadcast").len(), sizes.len());
        assert_eq!(fixture.store.find_in_region(Region::ALL, 100).len(), sizes.len());
        for recording in &recordings {
            let FileInfo { hash, .. } = recording.info;
            assert_eq!(
                fixture.store.find_by_locator(&hash.to_locator()).as_ref(),
                Some(&recording.info)
            );
            assert_eq!(fixture.serve(recording), Ok(()));
            let past_end = fixture.read_chunk(&hash, recording.count_chunks(), &mut Vec::new());
            assert_eq!(past_end, Err(ReadError::Unavailable));
            assert!(fixture.store.find_file(&hash).is_none());
        }
        assert_eq!(fixture.store.get_totals().file_count, 0);
        let expected_bytes: u64 = sizes.iter().map(|&size| compute_footprint(size as u64)).sum();
        assert_eq!(fixture.store.get_mirror_space().unwrap().used_bytes, expected_bytes);
        fixture = fixture.restart(|_| {}).start_mirror();
    }
}

#[test]
fn stored_copy_shows_no_name_hash_or_content_and_fits_its_footprint() {
    let mut fixture = Fixture::new().start_mirror();
    let recording = fixture.add_copy("forbidden.mp3", LARGE_SIZE);
    let hash_text = recording.info.hash.to_string();
    fixture.restart(|root| {
        let [path] = &list_copy_files(root)[..] else { panic!("expected one file") };
        assert!(!path.to_str().unwrap().contains(&hash_text));
        let stored = fs::read(path).unwrap();
        assert!(
            (stored.len() as u64).next_multiple_of(4096) <= compute_footprint(LARGE_SIZE as u64)
        );
        for secret in [b"forbidden", hash_text.as_bytes(), &recording.content[..16]] {
            assert!(!stored.windows(secret.len()).any(|window| window == secret));
        }
    });
}

#[test]
fn incomplete_copy_is_never_offered_and_a_restart_deletes_it() {
    let mut fixture = Fixture::new().start_mirror();
    let recording = Recording::new("partial.mp3", LARGE_SIZE);
    fixture.write_copy(&recording);
    assert_eq!(fixture.serve(&recording), Err(ReadError::Unavailable));
    fixture.add_copy("unflushed.mp3", LARGE_SIZE);
    // A power loss before the flush leaves a copy without its header.
    let mut fixture = fixture
        .restart(|root| {
            list_copy_files(root)
                .iter()
                .for_each(|path| damage_file(path, |bytes| bytes[..8].fill(0)))
        })
        .start_mirror();
    assert!(fixture.store.find_in_region(Region::ALL, 10).is_empty());
    assert!(list_copy_files(&fixture.get_path("")).is_empty());
}

#[test]
fn damaged_copy_is_withdrawn_and_one_of_a_newer_version_is_kept() {
    let mut fixture = Fixture::new().start_mirror();
    let recording = fixture.add_copy("damaged.mp3", LARGE_SIZE);
    fixture.add_copy("newer.mp3", 10);
    let mut fixture = fixture
        .restart(|root| {
            for path in list_copy_files(root) {
                damage_file(&path, |bytes| match bytes.len() > LARGE_SIZE {
                    true => bytes[LARGE_SIZE / 2] ^= 1,
                    false => bytes[7] += 1,
                });
            }
        })
        .start_mirror();
    assert_eq!(fixture.serve(&recording), Err(ReadError::Corrupt));
    assert!(fixture.search("mp3").is_empty());
    fixture.restart(|root| assert_eq!(list_copy_files(root).len(), 1));
}

#[test]
fn library_and_mirror_answer_as_one_set() {
    let mut fixture = Fixture::new().start_mirror();
    fixture.write_recording("share/episode both.mp3", 100);
    fixture.write_recording("share/episode own.mp3", 100);
    fixture.index_share("share");
    fixture.add_copy("episode both.mp3", 100);
    fixture.add_copy("episode copy.mp3", 100);
    assert_eq!(
        fixture.search("episode"),
        ["episode both.mp3", "episode copy.mp3", "episode own.mp3"]
    );
    assert_eq!(fixture.store.find_in_region(Region::ALL, 10).len(), 3);
    let matches = fixture.store.find_by_terms(&terms::extract_terms("episode"), 2, 0);
    assert_eq!((matches.files.len(), matches.is_truncated), (2, true));
}

#[test]
fn deleted_copies_leave_the_others_searchable() {
    let mut fixture = Fixture::new().start_mirror();
    let recordings: Vec<_> =
        (100..120).map(|number| fixture.add_copy(&format!("part {number}.mp3"), 10)).collect();
    recordings[..18]
        .iter()
        .for_each(|it| fixture.store.mirror().delete_copy((&it.info.hash).into()));
    assert_eq!(fixture.search("part"), ["part 118.mp3", "part 119.mp3"]);
    assert_eq!(fixture.serve(&recordings[19]), Ok(()));
    assert_eq!(fixture.serve(&recordings[0]), Err(ReadError::Unavailable));
    fixture.restart(|root| assert_eq!(list_copy_files(root).len(), 2));
}

#[test]
fn lease_is_renewed_only_by_serving_the_whole_size() {
    let mut fixture = Fixture::new().start_mirror();
    let recording = fixture.add_copy("leased.mp3", LARGE_SIZE);
    let age_copy = |root: &Path| {
        let file = File::options().write(true).open(&list_copy_files(root)[0]).unwrap();
        file.set_modified(SystemTime::now() - 2 * WEEK).unwrap();
    };
    let mut fixture = fixture.restart(age_copy).start_mirror();
    let get_idle_time =
        |fixture: &mut Fixture| fixture.store.mirror().list_copies(Region::ALL)[0].idle_time;
    fixture.read_chunk(&recording.info.hash, 0, &mut Vec::new()).unwrap();
    assert!(get_idle_time(&mut fixture) > WEEK);
    fixture.serve(&recording).unwrap();
    assert!(get_idle_time(&mut fixture.restart(|_| {}).start_mirror()) < WEEK);
}

#[test]
fn zero_quota_destroys_the_copies_and_their_key_and_nothing_of_the_user() {
    let mut fixture = Fixture::new().start_mirror();
    let own = fixture.write_recording("share/own.mp3", 100);
    fixture.index_share("share");
    fixture.add_copy("copy.mp3", 100);
    fs::write(fixture.get_path("data/mirror/notes.txt"), "the user's").unwrap();
    fixture.store.set_mirror_quota(0).unwrap();
    assert!(!fixture.get_path("data/mirror-key.vesna").exists());
    assert_eq!(fixture.search("mp3"), ["own.mp3"]);
    assert_eq!(fixture.serve(&own), Ok(()));
    fixture.restart(|root| assert_eq!(list_copy_files(root), [root.join("data/mirror/notes.txt")]));
}

#[test]
fn copies_under_a_lost_key_are_deleted() {
    let mut fixture = Fixture::new().start_mirror();
    fixture.add_copy("copy.mp3", 100);
    let fixture = fixture
        .restart(|root| fs::write(root.join("data/mirror-key.vesna"), "damaged").unwrap())
        .start_mirror();
    assert_eq!(fixture.store.get_mirror_space().unwrap().copy_count, 0);
    assert!(list_copy_files(&fixture.get_path("")).is_empty());
}
