//! What one ticket opens in each store.

use std::task::Poll;

use vesna_proto::mirror::Catalog;
use vesna_proto::{ContentHash, FileInfo, GroupClaim, Storage, terms};
use vesna_store::{Edition, ShareOptions};

use crate::fixture::{Fixture, Recording};

impl Fixture {
    /// Returns the indexes of the `recordings` that the ticket of a hit for `anchor` opens.
    fn list_opened(&mut self, anchor: ContentHash, recordings: &[Recording]) -> Option<Vec<usize>> {
        let file = self.store.find_by_locator(&anchor.to_locator()).unwrap();
        let group = self.store.find_group(&file)?;
        let is_opened = |&index: &usize| {
            self.wait_for_membership(GroupClaim {
                group,
                anchor,
                hash: recordings[index].info.hash,
            })
        };
        Some((0..recordings.len()).filter(is_opened).collect())
    }

    fn wait_for_membership(&mut self, claim: GroupClaim) -> bool {
        loop {
            match self.store.poll_membership(&claim) {
                Poll::Ready(is_member) => return is_member,
                Poll::Pending => std::thread::yield_now(),
            }
        }
    }

    /// Writes a recording of a distinct size at each of `paths`.
    fn write_recordings(&self, paths: &[&str]) -> Vec<Recording> {
        paths.iter().zip(10..).map(|(path, size)| self.write_recording(path, size)).collect()
    }
}

#[test]
fn directory_has_its_own_offered_files_and_no_root_or_hidden_directory_is_a_group() {
    let mut fixture = Fixture::new();
    let recordings = fixture.write_recordings(&[
        "public/1991/talk 1.ogg",
        "public/1991/talk 2.ogg",
        "public/1991/news.ogg",
        "public/1991/spring/talk 3.ogg",
        "public/talk 4.ogg",
        "anonymous/1991/talk 5.ogg",
        "hidden/1991/talk 6.ogg",
    ]);
    let hashes = Vec::from_iter(recordings.iter().map(|recording| recording.info.hash));
    fixture.index_share("public");
    fixture.index_share("anonymous");
    let options = ShareOptions { directory_names: Some(false), ..ShareOptions::default() };
    fixture.index_share_with("hidden", options);
    let opened = Vec::from_iter(hashes.iter().map(|&hash| fixture.list_opened(hash, &recordings)));
    let first = Some(vec![0, 1, 2]);
    let expected = [first.clone(), first.clone(), first, Some(vec![3]), None, Some(vec![5]), None];
    assert_eq!(opened, expected);

    let file = fixture.store.find_by_locator(&hashes[0].to_locator()).unwrap();
    let group = fixture.store.find_group(&file).unwrap();
    let list_names = |fixture: &mut Fixture, anchor, limit| {
        let terms = terms::extract_terms("talk");
        let matches = fixture.store.find_in_group(group, anchor, &terms, limit).matches;
        (Vec::from_iter(matches.files.into_iter().map(|file| file.name)), matches.is_truncated)
    };
    let names = ["talk 1.ogg", "talk 2.ogg"].map(String::from);
    assert_eq!(list_names(&mut fixture, &hashes[2], 9), (names.to_vec(), false));
    assert_eq!(list_names(&mut fixture, &hashes[2], 1), (names[..1].to_vec(), true));
    assert_eq!(list_names(&mut fixture, &hashes[5], 9), (Vec::new(), false));
    let found = fixture.store.find_in_group(group, &hashes[2], &terms::extract_terms("absent"), 9);
    assert!(found.matches.files.is_empty() && found.visited_count >= names.len(), "{found:?}");

    fixture.library().remove_share(&fixture.get_path("public/1991/talk 2.ogg")).unwrap();
    let mut fixture = fixture.restart(|_| {});
    let claims = [0, 1].map(|index| GroupClaim { group, anchor: hashes[0], hash: hashes[index] });
    assert_eq!(claims.map(|claim| fixture.wait_for_membership(claim)), [true, false]);
}

#[test]
fn collection_has_the_listed_files_that_its_own_directory_offers() {
    let mut fixture = Fixture::new();
    let paths = ["share/book/1.ogg", "share/book/extra/2.ogg", "share/book/3.ogg", "share/4.ogg"];
    let mut recordings = fixture.write_recordings(&paths);
    fixture.index_share("share");
    let directory = fixture.get_path("share/book");
    let list = fixture.library().create_collection(&directory, None, true).unwrap().hash;
    recordings.push(fixture.write_recording("share/book/unlisted.ogg", 99));
    fixture.rename("share/book/3.ogg", "share/3.ogg");
    fixture.index_share("share");
    assert!(fixture.store.find_by_locator(&recordings[2].info.hash.to_locator()).is_some());
    assert_eq!(fixture.list_opened(list, &recordings), Some(vec![0, 1]));

    let file = fixture.store.find_by_locator(&list.to_locator()).unwrap();
    let group = fixture.store.find_group(&file).unwrap();
    fixture.library().remove_collection(&directory).unwrap();
    let hash = recordings[0].info.hash;
    assert!(!fixture.wait_for_membership(GroupClaim { group, anchor: list, hash }));
}

#[test]
fn served_download_is_in_no_group() {
    let mut fixture = Fixture::new();
    let own = fixture.write_recording("share/1991/own.ogg", 10);
    fixture.index_share("share");
    fixture.store.set_share_downloads(true);
    let download = Recording::new("download.ogg", 20);
    fixture.write_chunks(&download, 0..1);
    fixture.publish(&download, fixture.get_path("share/1991/")).unwrap();
    let recordings = [own, download];
    assert_eq!(fixture.list_opened(recordings[0].info.hash, &recordings), Some(vec![0]));
    assert_eq!(fixture.list_opened(recordings[1].info.hash, &recordings), None);
}

#[test]
fn shard_opens_the_library_at_its_maintainer_and_only_the_copies_at_a_mirror() {
    let mut maintainer = Fixture::new();
    let recordings = maintainer.write_recordings(&["share/1.ogg", "share/2.ogg", "share/3.ogg"]);
    maintainer.index_share("share");
    maintainer.store.catalogs().create_catalog("Archive", 1 << 40).unwrap();
    maintainer.add_to_catalog(recordings[..2].iter().map(|it| it.info.clone()).collect());
    let (_, edition) = maintainer.library().list_collection_files().remove(0);
    let catalog = Catalog::decode(Edition::split_catalog(&edition).unwrap().1).unwrap();
    let shard = catalog.iter_shard_hashes().next().unwrap();
    assert_eq!(maintainer.list_opened(shard, &recordings), Some(vec![0, 1]));

    // This node has the first file as a copy, the second in its library, and the third unlisted.
    let mut mirror = Fixture::new().start_mirror();
    mirror.write_recording("share/2.ogg", 11);
    mirror.index_share("share");
    let mut content = Vec::new();
    maintainer.read_chunk(&shard, 0, &mut content).unwrap();
    for recording in [&Recording::from_content("", content), &recordings[0], &recordings[2]] {
        mirror.store_copy(recording);
    }
    assert!(mirror.store.find_by_locator(&recordings[1].info.hash.to_locator()).is_some());
    assert_eq!(mirror.list_opened(shard, &recordings), Some(vec![0]));
}

#[test]
fn catalog_opens_its_shards_only_in_a_store_that_has_all_of_them() {
    let mut maintainer = Fixture::new();
    let mut recordings = maintainer.write_recordings(&["share/1.ogg", "share/2.ogg"]);
    maintainer.index_share("share");
    // Each of these files fills a shard.
    maintainer.store.catalogs().create_catalog("Archive", 1 << 40).unwrap();
    let files = recordings.iter().map(|it| FileInfo { size: 1 << 31, ..it.info.clone() });
    maintainer.add_to_catalog(files.collect());
    let (file, content) = maintainer.library().list_collection_files().remove(0);
    let catalog = Catalog::decode(Edition::split_catalog(&content).unwrap().1).unwrap();
    for hash in catalog.iter_shard_hashes() {
        let content = maintainer.store.catalogs().read_part(&hash).unwrap();
        recordings.push(Recording::from_content("", content));
    }
    let mut edition = Recording::from_content("", content.to_vec());
    edition.info = file.clone();
    recordings.push(edition);
    let node = catalog.iter_index_nodes().next().unwrap();
    let content = maintainer.store.catalogs().read_part(&node.hash).unwrap();
    recordings.push(Recording::from_content("", content));
    assert_eq!(maintainer.list_opened(file.hash, &recordings), Some(vec![2, 3, 4, 5]));

    for (stored, expected) in [(&[0, 2, 4, 5][..], vec![4]), (&[0, 2, 3, 4], vec![2, 3, 4])] {
        let mut mirror = Fixture::new().start_mirror();
        stored.iter().for_each(|&index| mirror.store_copy(&recordings[index]));
        assert_eq!(mirror.list_opened(file.hash, &recordings), Some(expected));
    }

    // A mirror that was asked while it had all shards hides or evicts one.
    for is_deleted in [false, true] {
        let mut mirror = Fixture::new().start_mirror();
        recordings[2..].iter().for_each(|recording| mirror.store_copy(recording));
        assert_eq!(mirror.list_opened(file.hash, &recordings), Some(vec![2, 3, 4, 5]));
        let shard = recordings[3].info.clone();
        match is_deleted {
            true => mirror.store.mirror().delete_copy(&shard.hash),
            false => mirror.store.mirror().commit_copy(shard, false),
        }
        mirror.wait_for_mirror();
        assert_eq!(mirror.list_opened(file.hash, &recordings), Some(vec![4]));
    }
}

#[test]
fn directory_of_the_library_and_that_of_the_mirror_open_nothing_of_each_other() {
    let mut fixture = Fixture::new().start_mirror();
    let mut recordings = fixture.write_recordings(&["share/1991/1.ogg"]);
    fixture.index_share("share");
    for (size, directory) in [(20, "1991"), (21, "1991"), (22, "1992")] {
        let mut copy = Recording::new("copy.ogg", size);
        copy.info.directory = directory.into();
        fixture.store_copy(&copy);
        recordings.push(copy);
    }
    assert_eq!(fixture.list_opened(recordings[0].info.hash, &recordings), Some(vec![0]));
    assert_eq!(fixture.list_opened(recordings[1].info.hash, &recordings), Some(vec![1, 2]));
}
