//! An identity, its friends and its publishing key as one encrypted file.
//!
//! A backup cannot know whom the user removed after it was made. So an import contacts no friend
//! until the user has confirmed that friend, and drops the open invites.

use std::path::Path;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use vesna_link::Identity;
use vesna_proto::deposit::{Accounts, Choice};
use vesna_store::{
    ACCOUNTS, CUSTODIAN, DataDirectory, DetachedDocument, DocumentFormat, IDENTITY, PUBLISHERS,
};
use zeroize::Zeroizing;

use crate::Error;
use crate::error::system::SystemError;
use crate::friends::format::{self, StoredFriends};

/// The content of a backup of version 1. `friends` is version 2 of that document.
#[derive(Serialize, Deserialize)]
struct Backup {
    identity: Identity,
    friends: StoredFriends,
    /// The publishing key and the known publishers, as any version of that document.
    publishers: Option<serde_json::Value>,
    /// Without it, a restored publisher would serve its library itself.
    custodian: Option<Choice>,
    /// The accepted deposits, which their publishers fill again.
    accounts: Option<Accounts>,
}

/// Returns a backup of `data_directory`, whose node may be running, encrypted under
/// `backup_passphrase`. `passphrase` is the directory's own.
pub fn export_backup(
    data_directory: &Path,
    passphrase: Option<&str>,
    backup_passphrase: &str,
) -> Result<Vec<u8>, Error> {
    let identity = read_document(data_directory, IDENTITY.into(), passphrase)?
        .ok_or_else(|| vesna_store::Error::NotInitialized { path: data_directory.to_owned() })?;
    let friends = read_document(data_directory, format::FORMAT, passphrase)?.unwrap_or_default();
    let publishers = read_document(data_directory, PUBLISHERS, passphrase)?;
    let custodian = read_document(data_directory, CUSTODIAN.into(), passphrase)?;
    let accounts = read_document(data_directory, ACCOUNTS.into(), passphrase)?;
    let json = serde_json::to_vec(&Backup { identity, friends, publishers, custodian, accounts })
        .map_err(|error| SystemError::from_failure("encode the backup", error))?;
    Ok(vesna_store::seal_archive(&Zeroizing::new(json), backup_passphrase, data_directory)?)
}

/// Creates `data_directory` from the backup `content`, which was read from `path`, and returns the
/// names of its friends. The directory is encrypted under the backup's `passphrase`.
pub fn import_backup(
    data_directory: &Path,
    content: &[u8],
    path: &Path,
    passphrase: &str,
) -> Result<Vec<String>, Error> {
    let json = vesna_store::unseal_archive(content, passphrase, path)?;
    let Backup { identity, mut friends, publishers, custodian, accounts } =
        serde_json::from_slice(&json)
            .map_err(|_| vesna_store::Error::Damaged { path: path.to_owned() })?;
    friends.records.retain(|record| record.link.get_invite_expiry_time().is_none());
    friends.records.iter_mut().for_each(|record| record.is_held = true);
    // The vacancies of that time may have been filled since.
    if !friends.records.is_empty() {
        friends.trust.entry_vacancy_count = 0;
    }

    let directory = DataDirectory::create(data_directory, Some(passphrase))?;
    directory.save(format::FORMAT, &friends)?;
    publishers.map_or(Ok(()), |document| directory.save(PUBLISHERS, &document))?;
    custodian.map_or(Ok(()), |document| directory.save(CUSTODIAN, &document))?;
    accounts.map_or(Ok(()), |document| directory.save(ACCOUNTS, &document))?;
    directory.save(IDENTITY, &identity)?;
    Ok(friends.records.into_iter().map(|record| record.name).collect())
}

fn read_document<T: DeserializeOwned>(
    data_directory: &Path,
    format: DocumentFormat,
    passphrase: Option<&str>,
) -> Result<Option<T>, vesna_store::Error> {
    let document = DetachedDocument::read(data_directory, format)?;
    document.map(|document| document.decode(passphrase)).transpose()
}
