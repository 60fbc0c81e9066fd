//! A publisher and its custodian in virtual time, with disks in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;
use std::time::Duration;

use crate::deposit::message::{Message, Response};
use crate::deposit::*;
use crate::tree::{self, Tree};
use crate::{CHUNK_LEN, ChunkSet, ContentHash, FileInfo, Lane, LinkId, Tags, Time};

pub(super) const LINK: LinkId = LinkId::from_bytes([2; 6]);
pub(super) const KEY: DepositKey = DepositKey([7; 32]);
pub(super) const LINE_RATE: f64 = 1e6;
pub(super) const AMPLE_QUOTA: u64 = 1 << 30;
pub(super) const DAY_S: u64 = 24 * 3600;

/// Friday, 8 January 2027, 00:00 UTC.
pub(super) const START_UNIX_S: u64 = 1_799_366_400;

pub(super) const EDITION: &str = "series.vesna-collection";

/// The length of a report of release 0.2.0.
const LEGACY_REPORT_LEN: usize = 41;

const STEP: Duration = Duration::from_millis(10);

#[derive(Clone, Default)]
pub(super) struct Disk {
    pub(super) is_full: bool,
    /// Whether only the write of the accounts fails, as it does when the process is killed there.
    pub(super) rejects_accounts: bool,
    pub(super) is_library_unmounted: bool,
    pub(super) may_lack_disk: bool,
    /// Whether the custodian's reports lack the flags that release 0.2.0 does not send.
    pub(super) has_legacy_reports: bool,
    /// The directory of each recording in `library`.
    pub(super) directory: String,
    /// Whether the share of `library` sends no directory names.
    pub(super) hides_directory_names: bool,
    /// The arguments of [`CustodianStorage::withhold_absent_files`].
    pub(super) absent_hashes: Vec<ContentHash>,
    pub(super) library: BTreeMap<String, Vec<u8>>,
    /// The files of `library` that are gone from the disk without a withdrawal.
    pub(super) deleted_names: BTreeSet<String>,
    /// The files of `library` that fail verification, while their metadata is unchanged.
    pub(super) damaged_hashes: BTreeSet<ContentHash>,
    pub(super) withdrawn_hashes: BTreeSet<ContentHash>,
    pub(super) removals: Vec<Removal>,
    /// The members of each collection.
    pub(super) members: BTreeMap<ContentHash, Vec<Member>>,
    pub(super) removal_count: u64,
    pub(super) ledger: Ledger,
    pub(super) choice: Choice,
    pub(super) accounts: Accounts,
    pub(super) copies: BTreeMap<(DepositId, ContentHash), (StoredFile, bool)>,
    pub(super) partials: BTreeMap<DepositId, (ContentHash, u64, ChunkSet)>,
}

impl Disk {
    /// Does what `share remove` does.
    pub(super) fn withdraw_file(&mut self, name: &str) {
        let hash = self.library.get(name).map(|content| ContentHash::from_content(content));
        let hashes = Vec::from_iter(hash.filter(|hash| self.has_file(hash)));
        self.removals.push(Removal { path: name.into(), hashes, has_files: true });
        self.library.remove(name);
        self.withdrawn_hashes.extend(hash);
    }

    fn check_space(&self) -> io::Result<()> {
        if self.is_full { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }
}

impl CustodianStorage for Disk {
    fn save_accounts(&mut self, accounts: &Accounts) -> io::Result<()> {
        if self.rejects_accounts {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.check_space().map(|()| self.accounts = accounts.clone())
    }

    fn open_deposit(&mut self, id: DepositId) -> io::Result<Vec<(StoredFile, bool)>> {
        Ok(self
            .copies
            .iter()
            .filter(|(key, _)| key.0 == id)
            .map(|(_, copy)| copy.clone())
            .collect())
    }

    fn may_lack_disk(&self, _id: DepositId) -> bool {
        self.may_lack_disk
    }

    fn withhold_absent_files(&mut self, _id: DepositId, hashes: &[ContentHash]) -> io::Result<()> {
        self.absent_hashes.extend(hashes);
        Ok(())
    }

    fn count_files(&self, id: DepositId) -> usize {
        self.copies.keys().filter(|key| key.0 == id).count()
    }

    fn start_file(&mut self, id: DepositId, hash: &ContentHash, size: u64) -> io::Result<ChunkSet> {
        self.partials
            .retain(|&other, partial| other != id || (partial.0, partial.1) == (*hash, size));
        let new_partial = (*hash, size, ChunkSet::new(tree::count_chunks(size)));
        Ok(self.partials.entry(id).or_insert(new_partial).2.clone())
    }

    fn write_file_chunk(
        &mut self,
        id: DepositId,
        _: &ContentHash,
        _: u64,
        index: u32,
        _: &[u8],
    ) -> io::Result<()> {
        self.check_space().map(|()| assert!(self.partials.get_mut(&id).unwrap().2.insert(index)))
    }

    /// The content is what [`Testbed::add_file`] has made of the name.
    fn read_file_chunk(
        &mut self,
        id: DepositId,
        hash: &ContentHash,
        index: u32,
    ) -> io::Result<Vec<u8>> {
        let FileInfo { name, size, .. } = &self.copies[&(id, *hash)].0.file;
        Ok(encode_chunk(&Vec::from_iter(name.bytes().cycle().take(*size as usize)), index))
    }

    fn commit_files(
        &mut self,
        id: DepositId,
        files: &[StoredFile],
        is_offered: bool,
    ) -> io::Result<()> {
        for stored in files {
            self.check_space()?;
            if self.copies.insert((id, stored.file.hash), (stored.clone(), is_offered)).is_none() {
                let (hash, size, chunks) = self.partials.remove(&id).unwrap();
                assert_eq!(
                    (hash, size, chunks.count_absent()),
                    (stored.file.hash, stored.file.size, 0)
                );
            }
        }
        Ok(())
    }

    fn delete_files(&mut self, id: DepositId, hashes: &[ContentHash]) -> io::Result<()> {
        self.copies.retain(|key, _| key.0 != id || !hashes.contains(&key.1));
        self.partials.retain(|&other, partial| other != id || !hashes.contains(&partial.0));
        Ok(())
    }

    fn delete_deposit(&mut self, id: DepositId) -> io::Result<()> {
        self.copies.retain(|key, _| key.0 != id);
        self.partials.remove(&id);
        Ok(())
    }
}

impl PublisherStorage for Disk {
    fn save_choice(&mut self, choice: &Choice) -> io::Result<()> {
        self.check_space().map(|()| self.choice = choice.clone())
    }

    fn save_ledger(&mut self, ledger: &Ledger) -> io::Result<()> {
        self.check_space().map(|()| self.ledger = ledger.clone())
    }

    fn is_indexing(&self) -> bool {
        false
    }

    fn list_library(&self) -> Vec<LibraryFile> {
        let files = self.library.iter().filter(|_| !self.is_library_unmounted);
        let files = files.filter(|(name, _)| !self.deleted_names.contains(*name));
        let files = files.map(|(name, content)| match name.contains(".vesna-") {
            true => LibraryFile {
                members: self
                    .members
                    .get(&ContentHash::from_content(content))
                    .cloned()
                    .unwrap_or_default(),
                removal_count: self.removal_count,
                content: Some(content[..].into()),
                ..LibraryFile::new(
                    describe_file(name, content),
                    FileOrigin::Collection { name: name.clone(), directory: Some(String::new()) },
                )
            },
            false => LibraryFile::new(
                FileInfo { directory: self.directory.clone(), ..describe_file(name, content) },
                FileOrigin::Path(name.clone()),
            ),
        });
        files.collect()
    }

    fn take_removals(&mut self) -> Vec<Removal> {
        std::mem::take(&mut self.removals)
    }

    fn is_withdrawn(&self, hash: &ContentHash) -> bool {
        self.withdrawn_hashes.contains(hash)
    }

    fn explain_absences(&self, files: &[AbsentFile]) -> Vec<Absence> {
        let explain_absence = |file: &AbsentFile| {
            let name = file.path.as_ref().and_then(|path| path.to_str());
            match name.filter(|name| self.library.contains_key(*name)) {
                _ if self.is_withdrawn(&file.hash) => Absence::Withdrawn,
                None => Absence::Unknown,
                Some(_) if self.is_library_unmounted => Absence::DiskAbsent,
                Some(name) if self.deleted_names.contains(name) => Absence::Deleted,
                Some(_) => Absence::Overwritten,
            }
        };
        files.iter().map(explain_absence).collect()
    }

    fn get_directory_depth(&self, _path: &Path) -> Option<usize> {
        None
    }

    fn has_hidden_directory(&self, _path: &Path) -> bool {
        self.hides_directory_names
    }

    fn examine_members<'a>(
        &self,
        _directory: Option<&Path>,
        content: &[u8],
        _get_last_path: impl Fn(&ContentHash) -> Option<&'a Path>,
    ) -> Option<Vec<(ContentHash, MemberPathState)>> {
        let examine_member = |member: &Member| {
            let mut files = (self.library.iter())
                .filter(|(_, content)| ContentHash::from_content(content) == member.hash)
                .peekable();
            let state = match files.peek().is_some() {
                false => MemberPathState::Unknown,
                true if files.any(|(name, _)| Member::new(member.hash, name) == *member) => {
                    MemberPathState::Published
                }
                true => MemberPathState::Renamed,
            };
            (member.hash, state)
        };
        Some(
            self.members
                .get(&ContentHash::from_content(content))?
                .iter()
                .map(examine_member)
                .collect(),
        )
    }

    fn parse_members(&self, content: &[u8]) -> Option<Vec<Member>> {
        self.members.get(&ContentHash::from_content(content)).cloned()
    }

    fn is_successor(
        &self,
        (new, _): (&FileInfo, Option<&FileOrigin>),
        (old, _): (&FileInfo, Option<&FileOrigin>),
    ) -> bool {
        new.name == old.name
    }

    fn has_file(&self, hash: &ContentHash) -> bool {
        self.list_library().iter().any(|listed| listed.file.hash == *hash)
    }

    fn read_library_chunk(&mut self, hash: &ContentHash, index: u32) -> Option<Vec<u8>> {
        let is_readable = !self.is_library_unmounted && !self.damaged_hashes.contains(hash);
        let mut contents = self.library.values().filter(|_| is_readable);
        Some(encode_chunk(contents.find(|content| blake3::hash(content) == hash.0)?, index))
    }
}

pub(super) fn describe_file(name: &str, content: &[u8]) -> FileInfo {
    let (hash, size) = (ContentHash::from_content(content), content.len() as u64);
    FileInfo { hash, name: name.into(), directory: String::new(), size, tags: Tags::default() }
}

pub(super) fn encode_chunk(content: &[u8], index: u32) -> Vec<u8> {
    let mut encoded_chunk = Vec::new();
    Tree::build(content).append_chunk(content, index, &mut encoded_chunk);
    encoded_chunk
}

pub(super) struct Node {
    pub(super) deposits: Deposits,
    pub(super) disk: Disk,
    pub(super) queues: Queues,
}

impl Node {
    fn start(disk: Disk) -> Self {
        let mut custodian = Custodian::new(disk.accounts.clone());
        custodian.set_mirror_quota(AMPLE_QUOTA);
        let publisher = Publisher::new(disk.choice.clone(), disk.ledger.clone(), [1; 32]);
        let mut queues = Queues::default();
        queues.set_entries([LINK].into());
        Self { deposits: Deposits::new(custodian, publisher), disk, queues }
    }

    fn run_iteration(&mut self, now: Time, unix_s: u64) {
        let Self { deposits, disk, queues } = self;
        deposits.set_wall_clock(now, unix_s);
        deposits.handle_timeout(now, disk);
        while let Some(input) = queues.poll_input() {
            deposits.handle_input(now, disk, input);
        }
        while let Some(output) = deposits.poll_output(now, disk) {
            queues.push_output(output);
        }
    }

    /// Delivers the queued messages, the bulk ones in reverse order. Returns the numbers of chunks
    /// and of padding messages.
    fn deliver_messages(&mut self, receiver: &mut Self) -> (usize, usize) {
        let [control, bulk] = [Lane::Control, Lane::Bulk].map(|lane| {
            Vec::from_iter(std::iter::from_fn(|| self.queues.poll_message(lane, |_| true)))
        });
        for (link, bytes) in control.iter().chain(bulk.iter().rev()) {
            assert!(bytes.len() <= crate::MAX_MESSAGE_LEN);
            let is_legacy_report = self.disk.has_legacy_reports
                && matches!(
                    Message::decode(bytes),
                    Ok(Some(Message::Response(Ok(Response::Report(_)))))
                );
            let len = if is_legacy_report { LEGACY_REPORT_LEN } else { bytes.len() };
            receiver.queues.handle_message(*link, &bytes[..len], LINE_RATE).unwrap();
        }
        let messages = bulk.iter().map(|(_, bytes)| Message::decode(bytes).unwrap());
        let padding_count = messages.filter(|message| *message == Some(Message::Padding)).count();
        (bulk.len() - padding_count, padding_count)
    }
}

pub(super) struct Testbed {
    pub(super) publisher: Node,
    pub(super) custodian: Node,
    pub(super) unix_s: u64,
    pub(super) sent_chunk_count: usize,
    pub(super) sent_padding_count: usize,
    now: Time,
}

impl Testbed {
    /// Connects two nodes, of which one has asked the other for a deposit.
    pub(super) fn request_deposit() -> Self {
        let [publisher, custodian] = [(); 2].map(|()| Node::start(Disk::default()));
        let mut testbed = Self {
            publisher,
            custodian,
            unix_s: START_UNIX_S,
            sent_chunk_count: 0,
            sent_padding_count: 0,
            now: Time::ZERO,
        };
        testbed.set_custodian(Some(CustodianLink::new(LINK, KEY))).unwrap();
        testbed.connect();
        testbed
    }

    pub(super) fn start_deposit() -> Self {
        let mut testbed = Self::request_deposit();
        testbed.accept_deposit(AMPLE_QUOTA);
        testbed
    }

    pub(super) fn set_custodian(
        &mut self,
        custodian: Option<CustodianLink>,
    ) -> Result<(), ChoiceError> {
        self.publisher.deposits.publisher.set_custodian(&mut self.publisher.disk, custodian)
    }

    pub(super) fn accept_deposit(&mut self, quota_bytes: u64) {
        let Node { deposits, disk, .. } = &mut self.custodian;
        deposits.custodian.accept_deposit(disk, KEY.to_id(), quota_bytes).unwrap();
    }

    pub(super) fn connect(&mut self) {
        self.disconnect();
        self.publisher.queues.handle_link_up(LINK);
        self.custodian.queues.handle_link_up(LINK);
    }

    pub(super) fn disconnect(&mut self) {
        self.publisher.queues.handle_link_down(LINK);
        self.custodian.queues.handle_link_down(LINK);
    }

    pub(super) fn restart_publisher(&mut self) {
        self.publisher = Node::start(self.publisher.disk.clone());
        self.connect();
    }

    pub(super) fn restart_custodian(&mut self) {
        self.custodian = Node::start(self.custodian.disk.clone());
        self.connect();
    }

    pub(super) fn change_library(&mut self) -> &mut Disk {
        self.publisher.deposits.publisher.handle_library_change();
        &mut self.publisher.disk
    }

    pub(super) fn add_file(&mut self, name: &str, chunk_count: usize) {
        let content = Vec::from_iter(name.bytes().cycle().take(chunk_count * CHUNK_LEN));
        let disk = self.change_library();
        disk.withdrawn_hashes.remove(&ContentHash::from_content(&content));
        disk.library.insert(name.into(), content);
    }

    /// Makes the edition of `chunk_count` chunks, which names the files `names`.
    pub(super) fn add_edition(&mut self, names: &[&str], chunk_count: usize) {
        self.add_file(EDITION, chunk_count);
        let disk = self.change_library();
        let get_hash = |name: &str| ContentHash::from_content(&disk.library[name]);
        let members = names.iter().map(|name| Member::new(get_hash(name), name)).collect();
        disk.members.insert(get_hash(EDITION), members);
    }

    pub(super) fn run_steps(&mut self, step_count: u32) {
        (0..step_count).for_each(|_| self.run_step(STEP));
    }

    pub(super) fn run_step(&mut self, duration: Duration) {
        self.now = self.now + duration;
        let (chunk_count, padding_count) = self.publisher.deliver_messages(&mut self.custodian);
        self.sent_chunk_count += chunk_count;
        self.sent_padding_count += padding_count;
        self.custodian.deliver_messages(&mut self.publisher);
        for node in [&mut self.publisher, &mut self.custodian] {
            node.run_iteration(self.now, self.unix_s);
            node.run_iteration(self.now, self.unix_s);
            assert!(node.deposits.poll_timeout().is_none_or(|time| time > self.now), "busy loop");
        }
    }

    /// Runs for longer than any retry takes.
    pub(super) fn run_until_idle(&mut self) {
        self.run_steps(4500);
    }

    pub(super) fn get_progress(&self) -> DepositProgress {
        self.publisher.deposits.publisher.get_progress()
    }

    /// Returns the sorted names of the files that the custodian offers, joined by spaces.
    pub(super) fn list_offered(&self) -> String {
        let copies = self.custodian.disk.copies.values().filter(|(_, is_offered)| *is_offered);
        let names: BTreeSet<_> = copies.map(|(stored, _)| stored.file.name.as_str()).collect();
        Vec::from_iter(names).join(" ")
    }
}
