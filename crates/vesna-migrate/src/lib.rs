//! Imports the files of releases up to 0.2.1 into the state database, once.
//!
//! Only this crate reads those formats. Each module is frozen: it reads files that no release
//! writes any more, and changes nothing but the [`Changeset`] that it is given.

mod collections;
mod deposits;
mod downloads;
mod housekeeping;
mod inventory;
mod library;
mod old;
mod requests;

use std::path::Path;

use vesna_store::{Changeset, DataDirectory, Error, IDENTITY, IDENTITY_FORMAT, Table};

pub use self::downloads::read_backup_downloads;
pub use self::inventory::SealedInventory;
pub use self::library::import_backup_exclusions;

/// Has a row from the transaction of the import on, so that leftover files are not read again.
const IMPORTED: Table<(), ()> = Table::new("imported");

/// The names of the files that each module replaces, without `.vesna`.
const REPLACED_FILES: &[&[&str]] = &[
    collections::FILES,
    deposits::FILES,
    housekeeping::FILES,
    library::FILES,
    requests::REPLACED_FILES,
];

/// Imports the old files of `directory` in one transaction, and then erases them. After an error
/// or a kill, either the old files or the new rows are whole, and the next call goes on.
pub fn import(directory: &DataDirectory) -> Result<(), Error> {
    if !has_old_files(directory.path()) {
        upgrade_identity(directory)?;
        return deposits::import_returned_disks(directory);
    }
    // Either may have withdrawals or keys that the other lacks, so only the user can choose.
    if has_old_identity(directory)? && directory.has_old_file("state") {
        let file_names = Vec::from_iter(iter_old_names().flat_map(|name| {
            let file_names = [format!("{name}.vesna"), format!("{name}.required.vesna")];
            file_names.into_iter().filter(|file_name| directory.path().join(file_name).exists())
        }));
        let path = directory.path().to_owned();
        return Err(Error::MixedReleases { path, file_names: file_names.join(", ") });
    }
    if directory.get_row(IMPORTED, &())?.is_none() {
        let mut changes = Changeset::default();
        collections::import(directory, &mut changes)?;
        deposits::import(directory, &mut changes)?;
        downloads::import(directory, &mut changes)?;
        library::import(directory, &mut changes)?;
        requests::import(directory, &mut changes)?;
        housekeeping::import(directory, &mut changes)?;
        changes.put(IMPORTED, &(), &());
        upgrade_identity(directory)?;
        directory.commit(changes)?;
    }
    library::convert_index(directory);
    iter_old_names().try_for_each(|name| directory.erase_old_file(name))
}

/// Returns whether [`import`] has work to do in the data directory at `path`.
pub fn has_old_files(path: &Path) -> bool {
    iter_old_names().any(|name| vesna_store::has_old_file(path, name))
}

/// Keeps earlier releases from starting. It precedes the first transaction, since the database
/// would miss whatever such a release did afterwards.
fn upgrade_identity(directory: &DataDirectory) -> Result<(), Error> {
    if has_old_identity(directory)?
        && let Some(identity) = directory.load::<serde_json::Value>(IDENTITY_FORMAT)?
    {
        directory.save(IDENTITY_FORMAT, &identity)?;
    }
    Ok(())
}

fn has_old_identity(directory: &DataDirectory) -> Result<bool, Error> {
    let content = directory.read_old_file(IDENTITY)?.unwrap_or_default();
    Ok(matches!(old::split_header(&content, b'D'), Some((1, _))))
}

fn iter_old_names() -> impl Iterator<Item = &'static str> {
    REPLACED_FILES.iter().copied().flatten().copied()
}
