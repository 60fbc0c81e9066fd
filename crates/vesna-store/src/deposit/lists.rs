//! The collections, catalogs, shards and statements of the user's deposit.
//!
//! A released list is served until its successor is, so a new or empty custodian needs its content.
//! The library keeps the user's earlier editions. Any list but an own collection is also retained
//! here, since a statement or a fetched collection has no history, and a catalog's shards must stay.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io;
use std::path::PathBuf;

use vesna_deposit::{Depositor, FileKind, FileState, LibraryFile, LibraryState};
use vesna_proto::mirror::{IndexNode, Shard};
use vesna_proto::tree::Tree;
use vesna_proto::{ContentHash, FileInfo};

use super::sources::Sources;
use super::tables::{RETAINED_LISTS, RetainedList};
use super::{DepositStore, Location};
use crate::library::{DepositList, EntryState, ListState};
use crate::library_state::KeyedHash;
use crate::{Announcement, Changeset, DataDirectory, EditionKind, Error};

#[derive(Default)]
pub(super) struct Lists {
    /// What the library had at the last reading.
    current: HashMap<ContentHash, DepositList>,
    /// The hashes of `current`, in the library's order.
    order: Vec<ContentHash>,
    /// The oldest and the newest edition of each series in `current`.
    histories: HashMap<Series, History>,
    /// The shards of the catalogs in `current`, and whether a newest edition names each.
    shards: BTreeMap<ContentHash, bool>,
    /// The excluded contents that the user keeps listed. No shard waits for them.
    kept_contents: Vec<KeyedHash>,
    /// The rows of [`RETAINED_LISTS`].
    retained: BTreeMap<ContentHash, RetainedList>,
    /// The tree and the content of the list whose chunk was last read.
    cached_list: Option<(Tree, Vec<u8>)>,
}

/// What the editions that succeed each other have in common.
#[derive(PartialEq, Eq, Hash)]
enum Series {
    Directory(PathBuf),
    Catalog(String),
    Statement(ContentHash),
}

#[derive(Clone, Copy)]
struct History {
    oldest: ContentHash,
    newest: ContentHash,
}

impl From<&DepositList> for Series {
    fn from(list: &DepositList) -> Self {
        match &list.directory {
            Some(directory) => Self::Directory(directory.clone()),
            None if is_catalog(&list.file) => Self::Catalog(list.file.name.clone()),
            None => Self::Statement(list.file.hash),
        }
    }
}

impl Lists {
    pub(super) fn load(directory: &DataDirectory) -> Result<Self, Error> {
        let retained = directory.load_rows(RETAINED_LISTS)?.into_iter().collect();
        Ok(Self { retained, ..Self::default() })
    }

    /// Returns the current shards, and then the current lists.
    pub(super) fn list_hashes(&self) -> Vec<ContentHash> {
        let mut hashes: Vec<_> = self.shards.keys().copied().collect();
        hashes.extend(&self.order);
        hashes
    }

    /// Returns whether the library had the list `hash` at the last reading.
    pub(super) fn contains(&self, hash: &ContentHash) -> bool {
        self.current.contains_key(hash)
    }

    /// Returns whether the current collection `hash` names a file in a subdirectory.
    pub(super) fn has_directory_names(&self, hash: &ContentHash) -> bool {
        let listed = self.current.get(hash).and_then(DepositList::parse_collection);
        listed.is_some_and(|listed| listed.members.iter().any(|member| member.path.contains('/')))
    }

    /// Returns whether the current list `hash` names a file by a path that the library has replaced.
    pub(super) fn has_moved_member(&self, sources: &Sources, hash: &ContentHash) -> bool {
        self.current.get(hash).is_some_and(|list| {
            if is_catalog(&list.file) {
                Announcement::from_file(&list.file)
                    .is_some_and(|edition| sources.catalogs.has_outdated_name(&edition.title))
            } else {
                sources.library.has_moved_member(list)
            }
        })
    }

    /// Returns the encoded chunk `index` of the current or retained list `hash`.
    pub(super) fn read_chunk(&mut self, hash: &ContentHash, index: u32) -> Option<Vec<u8>> {
        if !self.current.contains_key(hash) && !self.retained.contains_key(hash) {
            return None;
        }
        self.cached_list.take_if(|(tree, _)| tree.hash() != *hash);
        let (tree, content) = self.cached_list.get_or_insert_with(|| {
            let current = self.current.get(hash).map(|list| list.content.to_vec());
            let content = current.unwrap_or_else(|| self.retained[hash].content.clone());
            (Tree::build(&content), content)
        });
        let mut encoded_chunk = Vec::new();
        tree.append_chunk(content, index, &mut encoded_chunk);
        Some(encoded_chunk)
    }

    fn is_newest(&self, hash: &ContentHash) -> bool {
        self.current.get(hash).is_some_and(|list| self.histories[&list.into()].newest == *hash)
    }

    /// Returns whether `list` has the files of the oldest edition of its series, which is the served one.
    fn repeats_oldest(&self, list: &DepositList) -> bool {
        let oldest = &self.current[&self.histories[&list.into()].oldest];
        oldest.file.hash != list.file.hash && oldest.list_members() == list.list_members()
    }

    /// Returns the first edition of each title that the target of the redirect `file` has signed.
    /// Without them, the redirect would break the stable links. It skips an earlier edition that the
    /// custodian would never release.
    fn list_redirect_targets(&self, file: &FileInfo) -> Vec<ContentHash> {
        let Some(Announcement { kind: EditionKind::Redirect { target }, .. }) =
            Announcement::from_file(file)
        else {
            return Vec::new();
        };
        let mut titles = HashSet::new();
        let mut hashes = Vec::new();
        for list in self.order.iter().map(|hash| &self.current[hash]) {
            if let Some(edition) = Announcement::from_file(&list.file)
                && edition.key == target
                && !edition.kind.is_statement()
                && (list.state == ListState::Complete
                    || !list.replaces.is_empty()
                    || (list.state == ListState::Incomplete && self.repeats_oldest(list))
                    || self.is_newest(&edition.hash))
                && titles.insert(edition.title)
            {
                hashes.push(edition.hash);
            }
        }
        hashes
    }
}

impl DepositStore {
    /// Reads the library's lists. Returns the hashes whose look-up may differ now, in release order.
    pub(super) fn read_lists(&mut self) -> Vec<ContentHash> {
        self.sources.catalogs.load_shards();
        let mut old = std::mem::take(&mut self.lists);
        self.lists.retained = std::mem::take(&mut old.retained);
        let mut changes = Changeset::default();
        for list in self.sources.library.list_deposit_lists() {
            let hash = list.file.hash;
            let history = History { oldest: hash, newest: hash };
            self.lists.histories.entry((&list).into()).or_insert(history).newest = hash;
            if !list.is_own_collection() && !self.lists.retained.contains_key(&hash) {
                let members = list.list_members();
                let retained = RetainedList {
                    file: list.file.clone(),
                    content: list.content.to_vec(),
                    location: self.locate_list(&list, &members),
                    members,
                };
                changes.put(RETAINED_LISTS, &hash, &retained);
                self.lists.retained.insert(hash, retained);
            }
            if self.lists.current.insert(hash, list).is_none() {
                self.lists.order.push(hash);
            }
        }
        for (hash, list) in self.lists.current.iter().filter(|(_, list)| is_catalog(&list.file)) {
            let is_newest = self.lists.is_newest(hash);
            for shard in list.list_members() {
                *self.lists.shards.entry(shard).or_default() |= is_newest;
            }
        }
        // After a failure and a restart, only the custodian has a list that was replaced meanwhile.
        let _ = self.commit(changes);
        self.retain_shards();

        self.lists.kept_contents = self.sources.library.list_kept_contents();
        let have_members_changed = self.lists.kept_contents != old.kept_contents;
        let mut hashes = self.lists.list_hashes();
        hashes.retain(|hash| {
            have_members_changed
                || self
                    .lists
                    .shards
                    .get(hash)
                    .is_none_or(|is_new| old.shards.get(hash) != Some(is_new))
        });
        hashes.extend(old.shards.keys().filter(|hash| !self.lists.shards.contains_key(hash)));
        hashes.extend(old.order.iter().filter(|hash| !self.lists.current.contains_key(hash)));
        hashes
    }

    /// Returns the state of `hash`, if the library has it as a list or as the shard of one.
    pub(super) fn look_up_current_list(&self, hash: &ContentHash) -> Option<LibraryState> {
        match self.lists.shards.get(hash) {
            Some(true) => return self.describe_shard(hash).map(LibraryState::Offered),
            Some(false) => return self.describe_shard(hash).map(LibraryState::Superseded),
            None => {}
        }
        let list = self.lists.current.get(hash)?;
        if list.state == ListState::Hidden {
            return Some(LibraryState::Excluded);
        }
        let kind = FileKind::from_name(&list.file.name);
        let members = match kind {
            FileKind::Statement => self.lists.list_redirect_targets(&list.file),
            _ => list.list_members(),
        };
        let mut replaces = list.replaces.clone();
        if kind == FileKind::Statement {
            // A withdrawal has ended the old key's editions, so their links need this redirect.
            replaces.extend(members.iter().flat_map(|target| &self.lists.current[target].replaces));
        }
        let file = LibraryFile {
            file: list.file.clone(),
            kind,
            location: self.locate_list(list, &members),
            members,
            replaces,
        };
        if !self.lists.is_newest(hash) {
            return Some(LibraryState::Superseded(file));
        }
        Some(LibraryState::Offered(file))
    }

    /// Returns the list or the shard `hash`, which the library has replaced.
    pub(super) fn find_retained_list(&self, hash: &ContentHash) -> Option<LibraryFile> {
        let Some(list) = self.lists.retained.get(hash) else { return self.describe_shard(hash) };
        Some(LibraryFile {
            file: list.file.clone(),
            kind: FileKind::from_name(&list.file.name),
            location: list.location.clone(),
            members: list.members.clone(),
            replaces: Vec::new(),
        })
    }

    fn locate_list(&self, list: &DepositList, members: &[ContentHash]) -> Vec<u8> {
        let Some(directory) = &list.directory else { return Vec::new() };
        let entries = members.iter().filter_map(|hash| self.sources.library.find_entry(hash));
        Location::encode(directory, entries.map(|entry| entry.file))
    }

    fn describe_shard(&self, hash: &ContentHash) -> Option<LibraryFile> {
        let shards = self.sources.catalogs.shards()?;
        let content = shards.read_content(hash).ok()?;
        // A node of the index is deposited as a shard, and so is released only with its members.
        let mut members: Vec<_> = if IndexNode::has_prefix(&content) {
            IndexNode::decode(&content).ok()?.list_members()
        } else {
            Shard::decode(&content).ok()?.files().iter().map(|file| file.hash).collect()
        };
        members.retain(|member| !self.sources.library.is_kept_listed(member));
        Some(LibraryFile {
            file: shards.get_description(hash)?.file,
            kind: FileKind::Shard,
            location: Vec::new(),
            members,
            replaces: Vec::new(),
        })
    }

    /// Gives the library the user's earlier collections that an import has retained, so that a
    /// withdrawal signs them again.
    pub(super) fn return_retained_editions(&self, depositor: &Depositor) {
        for (hash, list) in &self.lists.retained {
            if let Some(Location { path, .. }) = Location::decode(&list.location)
                && !list.members.is_empty()
                && depositor.get_file(hash).is_some()
            {
                // The next start tries again.
                let _ = self.sources.library.import_earlier_edition(
                    &path,
                    list.file.clone(),
                    &list.content,
                );
            }
        }
    }

    /// Erases the lists and the shards that the deposit no longer needs.
    pub(super) fn prune_lists(&mut self, depositor: &Depositor) {
        let is_released =
            |hash| depositor.get_file(hash).is_some_and(|found| found.state == FileState::Released);
        for (hash, list) in &self.lists.current {
            if self.lists.histories[&list.into()].oldest != *hash
                && is_released(hash)
                && !depositor.has_waiting_redirect()
            {
                // The next call tries again.
                let _ = self.sources.library.discard_editions_before(hash);
            }
        }
        let mut unneeded: Vec<_> = self.lists.retained.keys().copied().collect();
        unneeded.retain(|hash| {
            !self.lists.current.contains_key(hash) && depositor.get_file(hash).is_none()
        });
        let mut changes = Changeset::default();
        unneeded.iter().for_each(|hash| changes.delete(RETAINED_LISTS, hash));
        if !unneeded.is_empty() && self.commit(changes).is_ok() {
            self.lists.retained.retain(|hash, _| !unneeded.contains(hash));
            self.retain_shards();
        }
    }

    /// Withdraws the deleted files among `hashes` that a collection names, so that the library signs
    /// that again without them. Returns whether that is saved.
    pub fn withdraw_deleted_members(&self, hashes: &[ContentHash]) -> Result<bool, Error> {
        let library = &self.sources.library;
        let members: HashSet<_> =
            self.lists.current.values().flat_map(DepositList::list_members).collect();
        let mut is_saved = true;
        for hash in hashes.iter().filter(|hash| members.contains(*hash)) {
            if library.find_entry(hash).is_some_and(|entry| entry.state == EntryState::Missing) {
                is_saved &= library.withdraw_content(hash)?.is_saved;
            }
        }
        Ok(is_saved)
    }

    /// Has the custodian delete the unreleased editions of the catalog `title` that the library has
    /// replaced, since the newest one takes back a file that they list.
    pub fn remove_waiting_catalogs(
        &mut self,
        depositor: &mut Depositor,
        title: &str,
    ) -> io::Result<()> {
        self.update_depositor(depositor);
        let mut hashes = Vec::new();
        for edition in depositor.list_editions() {
            let is_target = Announcement::from_file(&edition.file)
                .is_some_and(|found| found.kind == EditionKind::Catalog && found.title == title);
            if is_target
                && edition.state != FileState::Released
                && !self.lists.is_newest(&edition.file.hash)
            {
                hashes.push(edition.file.hash);
            }
        }
        // The library keeps them until the next release, and a new custodian must not get them.
        depositor.withdraw_files(self, &hashes)
    }

    /// Keeps the shards of the retained catalogs from being deleted with their editions.
    pub(super) fn retain_shards(&self) {
        let mut hashes = HashSet::new();
        for list in self.lists.retained.values() {
            if is_catalog(&list.file) {
                hashes.extend(&list.members);
            }
        }
        self.sources.catalogs.set_deposited_shards(hashes);
    }
}

fn is_catalog(file: &FileInfo) -> bool {
    FileKind::from_name(&file.name) == FileKind::Catalog
}

/// Returns whether `new` replaces `old`. Each is an edition or a statement, and its location.
pub(super) fn is_successor(
    (new_file, new_location): (&FileInfo, &[u8]),
    (old_file, old_location): (&FileInfo, &[u8]),
) -> bool {
    let decode_path = |location| Location::decode(location).map(|location| location.path);
    let old_directory = decode_path(old_location);
    let has_same_directory = old_directory.is_some() && old_directory == decode_path(new_location);
    // This saves the verification of nearly all pairs of signatures.
    let may_be_related = has_same_directory
        || new_file.name == old_file.name
        || new_file.tags.title == old_file.tags.title
        || new_location.is_empty();
    let announcements = may_be_related
        .then(|| Announcement::from_file(new_file).zip(Announcement::from_file(old_file)));
    let Some((new, old)) = announcements.flatten() else { return has_same_directory };
    match (new.kind, old.kind) {
        (_, EditionKind::Revocation) => false,
        (EditionKind::Revocation, _) => new.key == old.key,
        (EditionKind::Redirect { .. }, EditionKind::Redirect { .. }) => {
            new.key == old.key && new.serial > old.serial
        }
        (EditionKind::Redirect { .. }, _) | (_, EditionKind::Redirect { .. }) => false,
        _ if new.to_stable_link() == old.to_stable_link() => new.serial > old.serial,
        // A new key signs the catalog again.
        (EditionKind::Catalog, EditionKind::Catalog) => {
            new.title == old.title && new.serial > old.serial
        }
        _ => has_same_directory,
    }
}
