//! Deposits on disk: the copies that a custodian stores, and what a depositor reads and records.
//!
//! The rules are in `vesna-deposit`. This module stores their state in [`tables`], and answers
//! their questions from the library. Nothing on the disk says which friend has which deposit.

mod adoption;
mod backup;
mod catch_up;
mod commands;
mod copies;
mod feed;
mod lists;
mod location;
mod look_up;
mod recovery;
mod served_editions;
mod sources;
pub mod tables;
mod verification;

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use vesna_deposit::{Custodian, DepositId, Depositor, Deposits, ManifestSecret};

use self::adoption::Adoption;
pub use self::backup::DepositBackup;
use self::catch_up::DetachedRecordings;
use self::commands::CommandLog;
use self::copies::DirectoryVersions;
pub use self::copies::get_deposit_path;
use self::feed::Feed;
use self::lists::Lists;
pub use self::location::Location;
use self::served_editions::ServedEditions;
pub(crate) use self::sources::Sources;
use crate::event::EventQueue;
use crate::library::CommandListener;
use crate::{Changeset, DataDirectory, Error};

/// The storage of [`Deposits`]. Its methods wait for the disk, and are not for the event loop.
pub struct DepositStore {
    directory: DataDirectory,
    sources: Arc<Sources>,
    directory_versions: DirectoryVersions,
    served_editions: BTreeMap<DepositId, ServedEditions>,
    commands: Arc<CommandLog>,
    lists: Lists,
    feed: Feed,
    adoption: Adoption,
    detached_recordings: DetachedRecordings,
}

impl DepositStore {
    /// Loads the state of both sides. Call it before the library's first command. `seed` must be
    /// secret and random.
    pub(crate) fn open(
        directory: DataDirectory,
        sources: Arc<Sources>,
        events: Arc<EventQueue>,
        secret: ManifestSecret,
        seed: [u8; 32],
    ) -> Result<(Self, Deposits), Error> {
        recovery::restore_rows(&directory)?;
        recovery::update_document(&directory);
        let header = directory.get_row(tables::DEPOSITOR, &())?;
        let commands = Arc::new(CommandLog::load(&directory, header.is_some(), events)?);
        let listener: Arc<dyn CommandListener> = commands.clone();
        sources.library.add_listener(Arc::downgrade(&listener));
        sources.library.resume_withdrawals()?;

        let mut depositor = Depositor::new(secret, header.unwrap_or_default(), Vec::new(), seed);
        directory
            .visit_rows(tables::RECORDS, |(id, _), record| depositor.load_record(id, record))?;
        let mut rows = Vec::new();
        let keys = BTreeMap::from_iter(directory.load_rows(tables::COPY_KEYS)?);
        directory.visit_rows(tables::HELD_ROWS, |(id, _), sealed| {
            rows.extend(keys.get(&id).and_then(|key| key.open_row(&sealed)).map(|row| (id, row)));
        })?;
        let custodian = Custodian::new(directory.load_rows(tables::ACCOUNTS)?, rows);

        let store = Self {
            directory_versions: DirectoryVersions::new(),
            served_editions: BTreeMap::new(),
            lists: Lists::load(&directory)?,
            feed: Feed::load(&directory)?,
            adoption: Adoption::default(),
            detached_recordings: DetachedRecordings::default(),
            directory,
            sources,
            commands,
        };
        store.retain_shards();
        Ok((store, Deposits::new(custodian, depositor)))
    }

    /// Returns the library that is deposited.
    pub fn library(&self) -> &Arc<crate::Library> {
        &self.sources.library
    }

    /// Returns the path of the data directory.
    pub fn data_path(&self) -> &Path {
        self.directory.path()
    }

    fn commit(&self, changes: Changeset) -> io::Result<()> {
        self.directory.commit(changes).map_err(convert_error)
    }
}

/// Returns whether the node in `directory` has a custodian, and so must not serve its library.
pub(crate) fn load_has_custodian(directory: &DataDirectory) -> Result<bool, Error> {
    recovery::restore_rows(directory)?;
    let header = directory.get_row(tables::DEPOSITOR, &())?;
    Ok(header.is_some_and(|header| header.custodian().is_some()))
}

fn convert_error(error: Error) -> io::Error {
    match error {
        Error::Io { cause, .. } => cause,
        _ => io::Error::other(error),
    }
}
