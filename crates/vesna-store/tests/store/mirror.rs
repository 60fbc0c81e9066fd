use std::fs;
use std::path::{Path, PathBuf};
use std::sync::mpsc;

use vesna_proto::mirror::{Catalog, Shard};
use vesna_proto::{ContentHash, FileInfo, MAX_FILE_SIZE, ReadError, Storage, terms};
use vesna_store::{Announcement, CatalogChange, CollectionMember, Edition, SigningKey};

use crate::fixture::{Fixture, LARGE_SIZE, Recording, list_files};

const QUOTA_BYTES: u64 = 100_000_000;

impl Fixture {
    pub(crate) fn start_mirror(mut self) -> Self {
        self.store.set_mirror_quota(QUOTA_BYTES);
        self.wait_for_mirror();
        self
    }

    pub(crate) fn wait_for_mirror(&mut self) {
        let (sender, receiver) = mpsc::channel();
        self.store.notify_after_mirror_changes(move || sender.send(()).unwrap());
        receiver.recv().unwrap();
        assert!(!self.store.mirror().is_busy());
    }

    fn add_copy(&mut self, name: &str, size: usize) -> Recording {
        let recording = Recording::new(name, size);
        self.store_copy(&recording);
        recording
    }

    pub(crate) fn store_copy(&mut self, recording: &Recording) {
        let mirror = self.store.mirror();
        let FileInfo { hash, size, .. } = recording.info;
        mirror.start_copy(hash, size).unwrap();
        for index in 0..recording.count_chunks() {
            mirror.write_copy_chunk(&hash, size, index, &recording.encode_chunk(index)).unwrap();
        }
        mirror.commit_copy(recording.info.clone(), true);
        self.wait_for_mirror();
    }

    pub(crate) fn add_to_catalog(&self, mut added: Vec<FileInfo>) -> u64 {
        let announcements = added.iter().filter_map(Announcement::from_file).collect();
        added.retain(|file| Announcement::from_file(file).is_none());
        let change = CatalogChange { added, announcements, ..CatalogChange::default() };
        self.store.catalogs().update_catalog(None, change).unwrap().catalog.totals.file_count
    }

    /// Copies the shard `hash` of the own catalog into the mirror, and reads it from there.
    fn read_shard(&mut self, hash: ContentHash) -> Shard {
        let file = self.store.find_by_locator(&hash.to_locator()).unwrap();
        assert_eq!(self.store.mirror().start_copy(hash, file.size), None);
        self.store.mirror().commit_copy(file, true);
        let (sender, receiver) = mpsc::channel();
        (self.store.mirror())
            .submit_task(Box::new(move |copies| sender.send(copies.read_shard(&hash)).unwrap()));
        receiver.recv().unwrap().unwrap()
    }
}

fn list_copy_files(root: &Path) -> Vec<PathBuf> {
    list_files(&root.join("data/mirror"))
}

#[test]
fn copy_is_served_after_a_restart_but_is_not_in_the_library() {
    let mut fixture = Fixture::new().start_mirror();
    assert!(!fixture.store.has_files());
    let recording = fixture.add_copy("broadcast.mp3", LARGE_SIZE);
    let mut fixture = fixture.restart(|_| {}).start_mirror();
    assert!(fixture.store.has_files());
    assert_eq!(fixture.search("broadcast"), ["broadcast.mp3"]);
    assert_eq!(fixture.serve(&recording), Ok(()));
    assert!(fixture.store.find_file(&recording.info.hash).is_none());
    assert_eq!(fixture.store.get_totals().file_count, 0);

    fixture.store.mirror().commit_copy(recording.info.clone(), false);
    fixture.wait_for_mirror();
    assert_eq!(fixture.serve(&recording), Err(ReadError::Unavailable));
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
    let matches = fixture.store.find_by_terms(&terms::extract_terms("episode"), 2, 0);
    assert_eq!((matches.files.len(), matches.is_truncated), (2, true));
}

#[test]
fn zero_quota_destroys_the_copies_and_their_key_and_nothing_of_the_user() {
    let mut fixture = Fixture::new().start_mirror();
    let own = fixture.write_recording("share/own.mp3", 100);
    fixture.index_share("share");
    fixture.add_copy("copy.mp3", 100);
    fs::write(fixture.get_path("data/mirror/notes.txt"), "the user's").unwrap();
    fixture.store.set_mirror_quota(0);
    assert_eq!(fixture.search("mp3"), ["own.mp3"]);
    fixture.wait_for_mirror();
    assert!(!fixture.get_path("data/mirror-key.vesna").exists());
    assert_eq!(fixture.serve(&own), Ok(()));
    fixture.restart(|root| assert_eq!(list_copy_files(root), [root.join("data/mirror/notes.txt")]));
}

#[test]
fn chunks_that_have_not_arrived_add_nothing_to_the_capacity_of_the_disk() {
    let mut fixture = Fixture::new();
    fixture.store.set_mirror_quota(u64::MAX);
    fixture.wait_for_mirror();
    let initial_space = fixture.store.mirror().get_space().unwrap();
    for number in 0..100 {
        fixture.store.mirror().start_copy(ContentHash([number; 32]), MAX_FILE_SIZE).unwrap();
    }
    fixture.store.check_mirror_disk();
    fixture.wait_for_mirror();
    let space = fixture.store.mirror().get_space().unwrap();
    // Other processes change the free space too.
    assert!(space.capacity_bytes.abs_diff(initial_space.capacity_bytes) < space.used_bytes / 2);
}

#[test]
fn copies_outlast_a_lost_key_and_return_with_it() {
    let mut fixture = Fixture::new().start_mirror();
    fixture.add_copy("copy.mp3", 100);
    let mut fixture = fixture
        .restart(|root| fs::write(root.join("data/mirror-key.vesna"), "damaged").unwrap())
        .start_mirror();
    assert_eq!(fixture.search("mp3"), ["copy.mp3"]);

    let key_path = fixture.get_path("data/mirror-key.vesna");
    let mut fixture = fixture
        .restart(|root| {
            fs::rename(&key_path, root.join("key")).unwrap();
            fs::remove_file(root.join("data/mirror-key-copy.vesna")).unwrap();
        })
        .start_mirror();
    assert!(fixture.store.get_mirror_load_failure().unwrap().contains("restore it"));
    fs::rename(fixture.get_path("key"), key_path).unwrap();
    fixture.store.check_mirror_disk();
    fixture.wait_for_mirror();
    assert_eq!(fixture.search("mp3"), ["copy.mp3"]);
}

#[test]
fn catalog_lists_the_two_newest_editions_of_a_link_and_keeps_no_replaced_shard() {
    let mut fixture = Fixture::new();
    fixture.store.catalogs().create_catalog("Archive", 1 << 40).unwrap();
    let members = [CollectionMember {
        path: "1.mp3".into(),
        size: 1,
        hash: ContentHash([1; 32]),
        tags: Default::default(),
    }];
    let editions = [2, 3, 4, 1].map(|serial| {
        let edition =
            Edition::sign_files(&SigningKey::from_seed(&[2; 32]), serial, "News", &members, None);
        edition.unwrap().announcement.to_file_info()
    });
    for (edition, expected_count) in editions.iter().zip([1, 2, 2, 2]) {
        fixture = fixture.restart(|_| {});
        assert_eq!(fixture.add_to_catalog(vec![edition.clone()]), expected_count);
    }
    assert_eq!(list_files(&fixture.get_path("data/catalogs")).len(), 2, "a shard and a root");
    let catalog =
        Catalog::decode(fixture.store.catalogs().find_edition(None).unwrap().body()).unwrap();
    let shard = fixture.start_mirror().read_shard(catalog.iter_shard_hashes().next().unwrap());
    assert_eq!(shard.files(), &editions[1..3]);
}

#[test]
fn announcement_replaces_a_description_that_was_listed_to_suppress_it() {
    let fixture = Fixture::new();
    fixture.store.catalogs().create_catalog("Archive", 1 << 40).unwrap();
    let revocation = Edition::sign_revocation(&SigningKey::from_seed(&[2; 32])).announcement;
    // The public key determines this hash.
    let unnamed = FileInfo::new_unnamed(revocation.hash, revocation.size);
    let forged = FileInfo { name: "1.mp3".into(), ..unnamed };
    for files in
        [vec![forged.clone()], vec![forged.clone(), revocation.to_file_info()], vec![forged]]
    {
        assert_eq!(fixture.add_to_catalog(files), 1);
    }
    let catalog =
        Catalog::decode(fixture.store.catalogs().find_edition(None).unwrap().body()).unwrap();
    let shard = fixture.start_mirror().read_shard(catalog.iter_shard_hashes().next().unwrap());
    assert_eq!(shard.files(), [revocation.to_file_info()]);
}

#[test]
fn copy_that_the_disk_refused_to_hide_or_delete_is_not_offered_after_a_restart() {
    for is_deleted in [false, true] {
        let mut fixture = Fixture::new().start_mirror();
        let recording = fixture.add_copy("withdrawn.mp3", 100);
        let path = list_copy_files(&fixture.get_path("")).remove(0);
        let content = fs::read(&path).unwrap();
        fixture.add_copy("listed.mp3", 100);
        // A directory under the name of the copy fails each write and unlink, also for root.
        fs::remove_file(&path).unwrap();
        fs::create_dir(&path).unwrap();
        match is_deleted {
            true => fixture.store.mirror().delete_copy(&recording.info.hash),
            false => fixture.store.mirror().commit_copy(recording.info.clone(), false),
        }
        fixture.wait_for_mirror();
        assert_eq!(fixture.store.mirror().get_failed_write_count(), 1);
        // The file is unreadable at the first restart, and intact at the second.
        let fixture = fixture.restart(|_| {}).start_mirror();
        let mut fixture = fixture
            .restart(|_| fs::remove_dir(&path).and_then(|()| fs::write(&path, &content)).unwrap())
            .start_mirror();
        assert_eq!(fixture.search("mp3"), ["listed.mp3"], "is_deleted: {is_deleted}");
        assert_eq!(fixture.serve(&recording), Err(ReadError::Unavailable));

        // The disk has taken the change by now, so the record is erased.
        let name = vesna_store::MIRROR_PENDING_HIDES.name();
        let snapshot = vesna_store::SealedSnapshot::read(&fixture.get_path("data"), &[name]);
        let snapshot = snapshot.unwrap().open(None).unwrap();
        assert_eq!(snapshot.load_rows(vesna_store::MIRROR_PENDING_HIDES).unwrap(), []);
        let mut fixture = fixture.restart(|_| {}).start_mirror();
        assert_eq!(fixture.search("mp3"), ["listed.mp3"]);
        fixture.store.mirror().commit_copy(recording.info.clone(), true);
        fixture.wait_for_mirror();
        assert_eq!(fixture.restart(|_| {}).start_mirror().serve(&recording), Ok(()));
    }
}
