//! A node's disks in memory. State passes through JSON, as in the state database.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::rc::Rc;

use serde::Serialize;
use vesna_deposit::{
    Account, Custodian, CustodianStorage, DepositId, Depositor, DepositorHeader, DepositorStorage,
    Deposits, FileKind, HeldRow, IncomingFile, LibraryFile, LibraryState, ManifestSecret, OpenCopy,
    Record, RowKey,
};
use vesna_proto::tree::{self, Tree};
use vesna_proto::{ChunkSet, ContentHash, FileInfo, Tags};

pub(crate) const SECRET: ManifestSecret = ManifestSecret([7; 32]);

/// The start of every location, which no message and no custodian's state may contain.
pub(crate) const HOME_DIRECTORY: &str = "/home/anna/";

/// A file of the depositor's.
#[derive(Clone)]
pub(crate) struct File {
    pub(crate) described: LibraryFile,
    content: Rc<(Vec<u8>, Tree)>,
    pub(crate) condition: Condition,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Condition {
    Intact,
    Deleted,
    /// Its last chunk is wrong, and no scan has noticed.
    Damaged,
}

/// What the library's own state says about a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Decision {
    Accepted,
    Superseded,
    Excluded,
}

/// The depositor's state database.
#[derive(Clone, Default)]
pub(crate) struct DepositorState {
    pub(crate) header: DepositorHeader,
    pub(crate) records: BTreeMap<(DepositId, RowKey), String>,
    pub(crate) decisions: BTreeMap<ContentHash, Decision>,
}

/// A custodian's state database. It has one deposit at most.
#[derive(Clone, Default)]
pub(crate) struct CustodianState {
    pub(crate) account: Option<(DepositId, String)>,
    pub(crate) rows: BTreeMap<RowKey, String>,
}

#[derive(Clone)]
pub(crate) struct StoredCopy {
    pub(crate) file: FileInfo,
    chunks: BTreeMap<u32, Vec<u8>>,
    hidden_generation: u64,
}

#[derive(Default)]
pub(crate) struct Disk {
    /// The depositor's files, in the order of their creation.
    pub(crate) files: Vec<File>,
    indexes: BTreeMap<ContentHash, usize>,
    pub(crate) is_share_absent: bool,
    /// The collections that have a moved member.
    pub(crate) outdated_lists: BTreeSet<ContentHash>,
    pub(crate) release_times: BTreeMap<ContentHash, u64>,
    pub(crate) depositor: DepositorState,
    pub(crate) custodian: CustodianState,
    pub(crate) copies: BTreeMap<ContentHash, StoredCopy>,
    partial_copies: BTreeMap<ContentHash, BTreeMap<u32, Vec<u8>>>,
    partial_sizes: BTreeMap<ContentHash, u64>,
    pub(crate) are_copies_absent: bool,
    pub(crate) have_copies_changed: bool,
    pub(crate) is_full: bool,
    /// Whether only the space that deposits leave to the user is free.
    pub(crate) has_only_reserve: bool,
    /// Whether the last write of the custodian's state has failed, which stops all serving.
    pub(crate) has_failed_save: bool,
    pub(crate) served: BTreeMap<ContentHash, FileInfo>,
    /// The complete copies that were deleted, until the test takes them.
    pub(crate) deleted_hashes: Vec<ContentHash>,
    pub(crate) written_row_count: usize,
    pub(crate) written_chunk_count: usize,
}

impl File {
    pub(crate) fn get_hash(&self) -> ContentHash {
        self.described.file.hash
    }

    fn read_chunk(&self, index: u32) -> Vec<u8> {
        let (content, tree) = &*self.content;
        let mut chunk = Vec::new();
        tree.append_chunk(content, index, &mut chunk);
        chunk
    }

    pub(crate) fn to_copy(&self) -> StoredCopy {
        let file = self.described.file.clone();
        let chunks =
            (0..tree::count_chunks(file.size)).map(|it| (it, self.read_chunk(it))).collect();
        StoredCopy { file, chunks, hidden_generation: 0 }
    }
}

impl Disk {
    pub(crate) fn load_deposits(&mut self) -> Deposits {
        self.served.clear();
        let account = self.custodian.account.as_ref();
        let accounts = account.map(|(id, text)| (*id, serde_json::from_str(text).unwrap()));
        let rows = self.custodian.rows.values();
        let rows = rows.map(|text| (account.unwrap().0, serde_json::from_str(text).unwrap()));
        let mut custodian = Custodian::new(accounts.into_iter().collect(), rows.collect());
        custodian.set_mirror_quota(1 << 50);
        let header = serde_json::from_str(&encode_json(&self.depositor.header)).unwrap();
        let records = self.depositor.records.iter();
        let records = records.map(|((id, _), text)| (*id, serde_json::from_str(text).unwrap()));
        Deposits::new(custodian, Depositor::new(SECRET, header, records.collect(), [1; 32]))
    }

    /// Creates and accepts a file with new content of at least `size` bytes. Its title tag is its index.
    /// An edition replaces each earlier one with the same `path`.
    pub(crate) fn add_file(
        &mut self,
        kind: FileKind,
        path: &str,
        size: usize,
        members: &[ContentHash],
    ) -> ContentHash {
        let index = self.files.len();
        let mut content = index.to_le_bytes().to_vec();
        content.resize(size.max(content.len()), 1);
        let tree = Tree::build(&content);
        let hash = tree.hash();
        let name = match kind {
            FileKind::Recording => format!("{index:06}.mp3"),
            FileKind::Shard => String::new(),
            _ => "programme.vesna-collection".into(),
        };
        let directory = if kind == FileKind::Recording { "radio" } else { "" }.into();
        let tags = Tags { title: format!("{index:06}"), ..Tags::default() };
        let file = FileInfo { hash, name, directory, size: tree.size(), tags };
        let location = format!("{HOME_DIRECTORY}{path}").into_bytes();
        if matches!(kind, FileKind::Collection | FileKind::Catalog) {
            for old in self.files.iter().filter(|old| old.described.location == location) {
                self.depositor
                    .decisions
                    .entry(old.get_hash())
                    .and_modify(|it| *it = Decision::Superseded);
            }
        }
        let described =
            LibraryFile { file, kind, location, members: members.into(), replaces: Vec::new() };
        self.files.push(File {
            described,
            content: Rc::new((content, tree)),
            condition: Condition::Intact,
        });
        self.indexes.insert(hash, index);
        self.depositor.decisions.insert(hash, Decision::Accepted);
        hash
    }

    pub(crate) fn get_file(&self, hash: &ContentHash) -> &File {
        &self.files[self.indexes[hash]]
    }

    pub(crate) fn get_file_mut(&mut self, hash: &ContentHash) -> &mut File {
        &mut self.files[self.indexes[hash]]
    }

    pub(crate) fn list_served_hashes(&self) -> BTreeSet<ContentHash> {
        self.served.keys().copied().collect()
    }

    fn check_space(&self) -> io::Result<()> {
        if self.is_full { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn check_presence(&self) -> io::Result<()> {
        if self.are_copies_absent { Err(io::ErrorKind::NotFound.into()) } else { Ok(()) }
    }
}

impl DepositorStorage for Disk {
    fn save_depositor(
        &mut self,
        header: &DepositorHeader,
        records: &[(DepositId, &Record)],
    ) -> io::Result<()> {
        self.check_space()?;
        self.depositor.header = header.clone();
        for (id, record) in records {
            self.depositor.records.insert((*id, record.key()), encode_json(record));
        }
        self.written_row_count += records.len();
        Ok(())
    }

    fn is_indexing(&self) -> bool {
        false
    }

    fn list_offered_hashes(&self) -> Vec<ContentHash> {
        let is_offered = |hash: &ContentHash| {
            matches!(
                self.look_up_file(hash, &[]),
                LibraryState::Offered(_) | LibraryState::Superseded(_)
            )
        };
        let mut files = Vec::from_iter(&self.files);
        files.sort_by_key(|file| file.described.kind != FileKind::Recording);
        files.into_iter().map(File::get_hash).filter(is_offered).collect()
    }

    fn look_up_file(&self, hash: &ContentHash, _location: &[u8]) -> LibraryState {
        let Some(decision) = self.depositor.decisions.get(hash) else {
            return LibraryState::Unknown;
        };
        let file = self.get_file(hash);
        match decision {
            Decision::Excluded => LibraryState::Excluded,
            Decision::Superseded => LibraryState::Superseded(file.described.clone()),
            _ if self.is_share_absent && file.described.kind == FileKind::Recording => {
                LibraryState::Unknown
            }
            _ if file.condition == Condition::Deleted => LibraryState::Missing,
            Decision::Accepted => LibraryState::Offered(file.described.clone()),
        }
    }

    fn find_release_time(&self, file: &LibraryFile) -> Option<vesna_deposit::ReleaseTime> {
        let unix_s = *self.release_times.get(&file.file.hash)?;
        Some(vesna_deposit::ReleaseTime { unix_s, is_due: false })
    }

    fn has_hidden_directory(&self, file: &LibraryFile) -> bool {
        file.file.directory.is_empty()
    }

    fn has_directory_names(&self, _hash: &ContentHash) -> bool {
        false
    }

    fn can_sign_again(&self, _file: &FileInfo) -> bool {
        false
    }

    fn has_moved_member(&self, hash: &ContentHash) -> bool {
        self.outdated_lists.contains(hash)
    }

    fn is_successor(&self, new: (&FileInfo, &[u8]), old: (&FileInfo, &[u8])) -> bool {
        new.1 == old.1 && new.0.tags.title > old.0.tags.title
    }

    fn read_library_chunk(&mut self, hash: &ContentHash, index: u32) -> Option<Vec<u8>> {
        let file = self.get_file(hash);
        if file.condition == Condition::Deleted
            || (self.is_share_absent && file.described.kind == FileKind::Recording)
        {
            return None;
        }
        let mut chunk = file.read_chunk(index);
        if file.condition == Condition::Damaged
            && index + 1 == tree::count_chunks(file.described.file.size)
        {
            *chunk.last_mut()? ^= 1;
        }
        Some(chunk)
    }
}

impl CustodianStorage for Disk {
    fn save_account(
        &mut self,
        id: DepositId,
        account: &Account,
        rows: &[(RowKey, Option<&HeldRow>)],
    ) -> io::Result<()> {
        self.has_failed_save = self.is_full;
        self.check_space()?;
        self.custodian.account = Some((id, encode_json(account)));
        for (key, row) in rows {
            match row {
                Some(row) => self.custodian.rows.insert(*key, encode_json(row)),
                None => self.custodian.rows.remove(key),
            };
        }
        self.written_row_count += rows.len();
        Ok(())
    }

    fn open_copies(&mut self, _id: DepositId) -> io::Result<Vec<OpenCopy>> {
        self.served.clear();
        self.have_copies_changed = false;
        self.check_presence()?;
        let open_copy = |copy: &StoredCopy| OpenCopy {
            file: copy.file.clone(),
            hidden_generation: copy.hidden_generation,
        };
        Ok(self.copies.values().map(open_copy).collect())
    }

    fn mark_copies(
        &mut self,
        _id: DepositId,
        hashes: &[ContentHash],
        generation: u64,
    ) -> io::Result<()> {
        self.check_presence()?;
        for hash in hashes {
            self.served.remove(hash);
            self.copies.entry(*hash).and_modify(|copy| copy.hidden_generation = generation);
        }
        Ok(())
    }

    fn list_partial_copies(&self, _id: DepositId) -> Vec<(ContentHash, u64)> {
        self.partial_copies.keys().map(|hash| (*hash, self.partial_sizes[hash])).collect()
    }

    fn delete_partial_copy(&mut self, _id: DepositId, hash: &ContentHash) -> io::Result<()> {
        self.partial_copies.remove(hash);
        Ok(())
    }

    fn check_copies(&mut self, _id: DepositId) -> bool {
        self.have_copies_changed
    }

    fn serve_file(
        &mut self,
        _id: DepositId,
        hash: &ContentHash,
        description: Option<(&FileInfo, u64)>,
    ) {
        match description {
            Some((file, _)) => self.served.insert(*hash, file.clone()),
            None => self.served.remove(hash),
        };
    }

    fn start_files(&mut self, _id: DepositId, files: &[IncomingFile]) -> io::Result<Vec<ChunkSet>> {
        self.check_presence()?;
        self.check_space()?;
        let mut chunk_sets = Vec::new();
        for &IncomingFile { hash, size, may_use_reserve } in files {
            if self.has_only_reserve && !may_use_reserve {
                break;
            }
            self.partial_sizes.insert(hash, size);
            let chunks = self.partial_copies.remove(&hash).unwrap_or_default();
            let mut chunk_set = ChunkSet::new(tree::count_chunks(size));
            chunks.keys().for_each(|&index| _ = chunk_set.insert(index));
            chunk_sets.push(chunk_set);
            self.partial_copies.insert(hash, chunks);
        }
        Ok(chunk_sets)
    }

    fn write_file_chunk(
        &mut self,
        _id: DepositId,
        IncomingFile { hash, .. }: &IncomingFile,
        index: u32,
        encoded_chunk: &[u8],
    ) -> io::Result<()> {
        self.check_presence()?;
        self.check_space()?;
        let chunks = self.partial_copies.get_mut(hash).ok_or(io::ErrorKind::NotFound)?;
        chunks.insert(index, encoded_chunk.into());
        self.written_chunk_count += 1;
        Ok(())
    }

    fn read_file_chunk(
        &mut self,
        _id: DepositId,
        hash: &ContentHash,
        index: u32,
    ) -> io::Result<Vec<u8>> {
        self.check_presence()?;
        Ok(self.copies.get(hash).ok_or(io::ErrorKind::NotFound)?.chunks[&index].clone())
    }

    fn commit_files(&mut self, _id: DepositId, files: &[FileInfo]) -> io::Result<()> {
        self.check_presence()?;
        for file in files {
            let chunks = self.partial_copies.remove(&file.hash).ok_or(io::ErrorKind::NotFound)?;
            assert_eq!(
                chunks.len() as u32,
                tree::count_chunks(file.size),
                "{} is incomplete",
                file.name
            );
            self.copies
                .insert(file.hash, StoredCopy { file: file.clone(), chunks, hidden_generation: 0 });
        }
        Ok(())
    }

    fn delete_files(&mut self, _id: DepositId, hashes: &[ContentHash]) -> io::Result<()> {
        self.check_presence()?;
        for hash in hashes {
            self.partial_copies.remove(hash);
            self.deleted_hashes.extend(self.copies.remove(hash).map(|_| *hash));
        }
        Ok(())
    }

    fn delete_deposit(&mut self, id: DepositId) -> io::Result<()> {
        self.delete_files(id, &Vec::from_iter(self.copies.keys().copied()))?;
        self.partial_copies.clear();
        self.custodian = CustodianState::default();
        Ok(())
    }
}

pub(crate) fn encode_json(value: &impl Serialize) -> String {
    serde_json::to_string(value).unwrap()
}
