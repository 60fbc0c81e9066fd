//! The deposits of a simulated node. A released file is offered like its other files.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use vesna_proto::deposit::{
    Absence, AbsentFile, Accounts, Choice, Custodian, CustodianStorage, DepositId, Deposits,
    FileOrigin, Ledger, LibraryFile, Publisher, PublisherStorage, Removal, StoredFile,
};
use vesna_proto::{ChunkSet, ContentHash, FileInfo, tree};

use super::Disk;
use crate::catalog::FileIndex;

#[derive(Clone, Default)]
pub(crate) struct DepositDisk {
    /// The limit on all stored deposits together.
    pub(crate) quota_bytes: u64,
    /// The node's own files, while it has a custodian.
    library: Vec<FileIndex>,
    choice: Choice,
    ledger: Ledger,
    accounts: Accounts,
    stored: BTreeMap<DepositId, StoredDeposit>,
}

#[derive(Clone, Default)]
struct StoredDeposit {
    files: BTreeMap<ContentHash, (StoredFile, bool)>,
    partial: Option<(ContentHash, ChunkSet)>,
}

impl DepositDisk {
    pub(crate) fn load_deposits(&self, seed: [u8; 32]) -> Deposits {
        let mut custodian = Custodian::new(self.accounts.clone());
        custodian.set_mirror_quota(self.quota_bytes);
        Deposits::new(custodian, Publisher::new(self.choice.clone(), self.ledger.clone(), seed))
    }

    /// Erases all but the users' decisions.
    pub(super) fn wipe(&mut self) {
        self.ledger = Ledger::default();
        self.stored.clear();
    }

    fn open_stored(&mut self, id: DepositId) -> &mut StoredDeposit {
        self.stored.entry(id).or_default()
    }
}

impl Disk {
    /// Takes the files that `is_copy` accepts out of the library, as if a friend had deposited them.
    pub(crate) fn treat_as_copies(&mut self, is_copy: impl Fn(FileIndex) -> bool) {
        self.copies.values_mut().for_each(|copy| copy.is_downloaded |= is_copy(copy.file_index));
    }
}

impl CustodianStorage for Disk {
    fn save_accounts(&mut self, accounts: &Accounts) -> io::Result<()> {
        self.deposits.accounts.clone_from(accounts);
        Ok(())
    }

    fn open_deposit(&mut self, id: DepositId) -> io::Result<Vec<(StoredFile, bool)>> {
        Ok(self.deposits.open_stored(id).files.values().cloned().collect())
    }

    fn count_files(&self, id: DepositId) -> usize {
        self.deposits.stored.get(&id).map_or(0, |deposit| deposit.files.len())
    }

    fn start_file(&mut self, id: DepositId, hash: &ContentHash, size: u64) -> io::Result<ChunkSet> {
        let partial = &mut self.deposits.open_stored(id).partial;
        partial.take_if(|(other_hash, _)| other_hash != hash);
        Ok(partial.get_or_insert((*hash, ChunkSet::new(tree::count_chunks(size)))).1.clone())
    }

    fn write_file_chunk(
        &mut self,
        id: DepositId,
        _hash: &ContentHash,
        _size: u64,
        index: u32,
        _encoded_chunk: &[u8],
    ) -> io::Result<()> {
        if self.is_full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let (_, chunks) =
            self.deposits.open_stored(id).partial.as_mut().expect("a file is started");
        assert!(chunks.insert(index), "chunk {index} of a deposited file is stored twice");
        Ok(())
    }

    fn read_file_chunk(
        &mut self,
        _id: DepositId,
        hash: &ContentHash,
        index: u32,
    ) -> io::Result<Vec<u8>> {
        self.read_library_chunk(hash, index).ok_or(io::ErrorKind::NotFound.into())
    }

    fn commit_files(
        &mut self,
        id: DepositId,
        files: &[StoredFile],
        is_offered: bool,
    ) -> io::Result<()> {
        let deposit = self.deposits.open_stored(id);
        for stored in files {
            deposit.partial.take_if(|(hash, _)| *hash == stored.file.hash);
            deposit.files.insert(stored.file.hash, (stored.clone(), is_offered));
        }
        if is_offered {
            let file_indexes =
                files.iter().filter_map(|stored| self.catalog.find_index(&stored.file.hash));
            self.share_files(&Vec::from_iter(file_indexes), true);
        }
        Ok(())
    }

    fn delete_files(&mut self, id: DepositId, hashes: &[ContentHash]) -> io::Result<()> {
        let deposit = self.deposits.open_stored(id);
        deposit.partial.take_if(|(hash, _)| hashes.contains(hash));
        deposit.files.retain(|hash, _| !hashes.contains(hash));
        let file_indexes =
            Vec::from_iter(hashes.iter().filter_map(|hash| self.catalog.find_index(hash)));
        self.unshare_files(|copy| copy.is_downloaded && file_indexes.contains(&copy.file_index));
        Ok(())
    }

    fn delete_deposit(&mut self, id: DepositId) -> io::Result<()> {
        let hashes = Vec::from_iter(self.deposits.open_stored(id).files.keys().copied());
        self.delete_files(id, &hashes)?;
        self.deposits.stored.remove(&id);
        Ok(())
    }
}

impl PublisherStorage for Disk {
    fn save_choice(&mut self, choice: &Choice) -> io::Result<()> {
        self.deposits.choice.clone_from(choice);
        let mut library = std::mem::take(&mut self.deposits.library);
        if choice.custodian.is_none() {
            self.share_files(&library, false);
            return Ok(());
        }
        let own_copies = self.copies.values().filter(|copy| !copy.is_downloaded);
        library.extend(own_copies.map(|copy| copy.file_index));
        library.sort_unstable();
        self.deposits.library = library;
        self.unshare_files(|copy| !copy.is_downloaded);
        Ok(())
    }

    fn save_ledger(&mut self, ledger: &Ledger) -> io::Result<()> {
        self.deposits.ledger.clone_from(ledger);
        Ok(())
    }

    fn is_indexing(&self) -> bool {
        false
    }

    fn list_library(&self) -> Vec<LibraryFile> {
        let entries = self.deposits.library.iter().map(|&index| self.catalog.get_entry(index));
        let files = entries.map(|entry| {
            LibraryFile::new(entry.info.clone(), FileOrigin::Path(entry.content.id.to_string()))
        });
        files.collect()
    }

    /// A scenario has no withdrawals and no editions.
    fn take_removals(&mut self) -> Vec<Removal> {
        Vec::new()
    }

    fn is_withdrawn(&self, _hash: &ContentHash) -> bool {
        false
    }

    fn explain_absences(&self, files: &[AbsentFile]) -> Vec<Absence> {
        vec![Absence::Unknown; files.len()]
    }

    fn get_directory_depth(&self, _path: &Path) -> Option<usize> {
        None
    }

    fn is_successor(
        &self,
        _new: (&FileInfo, Option<&FileOrigin>),
        _old: (&FileInfo, Option<&FileOrigin>),
    ) -> bool {
        false
    }

    fn has_file(&self, hash: &ContentHash) -> bool {
        self.catalog.find_index(hash).is_some_and(|index| self.deposits.library.contains(&index))
    }

    fn read_library_chunk(&mut self, hash: &ContentHash, index: u32) -> Option<Vec<u8>> {
        let mut encoded_chunk = Vec::new();
        self.catalog
            .get_entry(self.catalog.find_index(hash)?)
            .append_chunk(index, &mut encoded_chunk);
        Some(encoded_chunk)
    }
}
