//! The file that holds the master key, sealed under the passphrase.
//!
//! Version 2 ends with a checksum, which tells a damaged file from a wrong passphrase. A file of
//! version 1 is replaced when it is first unlocked. A second file has the same bytes, and stands in
//! for a damaged one. It never outlasts a change of the passphrase.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use zeroize::Zeroizing;

use super::{
    DataDirectory, PASSPHRASE, build_file_path, build_marker_path, has_unfinished_replacement,
    read_file, replace_file_with,
};
use crate::atomic_file::overwrite_file;
use crate::cipher::Cipher;
use crate::error::IoResultExt;
use crate::file_format::Format;
use crate::{Error, platform};

/// The name of an empty file that is locked while the passphrase is changed.
pub(super) const PASSPHRASE_LOCK: &str = "passphrase.lock";

/// The name of the second file with the master key.
pub(super) const PASSPHRASE_COPY: &str = "passphrase.copy";

/// The name of an empty file that exists from a change of the passphrase until the master key, which
/// the old passphrase and an old copy of its file reveal, is replaced too.
const CHANGE_MARKER: &str = "passphrase.changed";

const MASTER_KEY_LABEL: &str = "master key";
const ARCHIVE_LABEL: &str = "archive";

/// The length of version 1 after its header: a salt, a nonce, the key and a tag.
const VERSION_1_BODY_LEN: usize = 16 + 12 + 32 + 16;

/// Returns whether the data directory at `path` is encrypted.
pub fn has_passphrase(path: &Path) -> bool {
    build_file_path(path, PASSPHRASE).exists() || build_marker_path(path, PASSPHRASE).exists()
}

/// Fails unless `passphrase` would open the data directory at `path`.
pub fn check_passphrase(path: &Path, passphrase: Option<&str>) -> Result<(), Error> {
    unlock(path, passphrase).map(drop)
}

/// Checks a passphrase against the key of a running node, whatever has happened to its files.
pub struct PassphraseVerifier {
    path: PathBuf,
    key_digest: Option<blake3::Hash>,
}

impl PassphraseVerifier {
    /// Returns a verifier for `directory`, which holds neither its lock nor its key.
    pub fn new(directory: &DataDirectory) -> Self {
        Self { path: directory.path().into(), key_digest: compute_key_digest(directory.cipher()) }
    }

    /// Returns whether the directory was opened with a passphrase.
    pub fn has_passphrase(&self) -> bool {
        self.key_digest.is_some()
    }

    /// Fails unless `passphrase` gives the key with which the directory was opened.
    pub fn verify(&self, passphrase: Option<&str>) -> Result<(), Error> {
        let is_same_key = compute_key_digest(&unlock(&self.path, passphrase)?) == self.key_digest;
        let path = build_file_path(&self.path, PASSPHRASE);
        is_same_key.then_some(()).ok_or(Error::Damaged { path })
    }
}

fn compute_key_digest(cipher: &Cipher) -> Option<blake3::Hash> {
    cipher.master_key().map(|key| blake3::derive_key("vesna passphrase verifier", key).into())
}

/// Replaces the passphrase of the data directory at `path`, whose node may be running. The master
/// key stays until [`crate::renew_master_key`].
pub fn change_passphrase(path: &Path, current: &str, new: &str) -> Result<(), Error> {
    let _lock_file = lock_passphrase(path)?;
    // The master key in `path` may be that of the replaced state.
    if has_unfinished_replacement(path) {
        return Err(Error::Locked { path: path.to_owned() });
    }
    let cipher = unlock(path, Some(current))?;
    if new.is_empty() {
        return Err(Error::EmptyPassphrase);
    }
    let marker_path = build_file_path(path, CHANGE_MARKER);
    (platform::build_private_options().open(&marker_path))
        .and_then(|_| platform::sync_parent(&marker_path))
        .add_context("create", &marker_path)?;
    let result = save_master_key(path, &cipher, new);
    // A wipe that has begun meanwhile may have overwritten only the former files.
    if super::lock::has_wipe_mark(path) {
        for name in [PASSPHRASE, PASSPHRASE_COPY] {
            let _ = replace_key_file(path, name, || Ok(()));
        }
        return Err(Error::NotInitialized { path: path.to_owned() });
    }
    result
}

/// Returns whether an earlier passphrase of `directory` has protected its present master key.
pub(crate) fn has_outdated_master_key(directory: &Path) -> bool {
    build_file_path(directory, CHANGE_MARKER).exists()
}

/// Returns the lock for a write of the master key's files. Two changes at once would share a
/// temporary file, and overwrite each other's only key.
pub(crate) fn lock_passphrase(directory: &Path) -> Result<File, Error> {
    let path = build_file_path(directory, PASSPHRASE_LOCK);
    let file = platform::build_private_options().open(&path);
    file.and_then(|file| file.lock().map(|()| file)).add_context("lock", &path)
}

/// Returns the content of the master key's file, or that of its copy if only that is intact.
fn read_key_file(directory: &Path) -> Result<Option<Zeroizing<Vec<u8>>>, Error> {
    match read_file(directory, PASSPHRASE) {
        // A missing file may have been moved away by the user.
        result @ (Ok(None) | Err(Error::Missing { .. })) => result,
        Ok(Some(content)) if is_intact(&content) => Ok(Some(content)),
        result => read_intact_copy(directory).map_or(result, |copy| Ok(Some(copy))),
    }
}

fn read_intact_copy(directory: &Path) -> Option<Zeroizing<Vec<u8>>> {
    read_file(directory, PASSPHRASE_COPY).ok().flatten().filter(|copy| is_intact(copy))
}

/// A file of another version counts as intact, so that no copy replaces what a release has written.
fn is_intact(content: &[u8]) -> bool {
    match Format::PASSPHRASE.split_header(content, Path::new("")) {
        Ok((1, body)) => body.len() == VERSION_1_BODY_LEN,
        Ok((_, body)) => Cipher::PLAINTEXT.open(MASTER_KEY_LABEL, body).is_some(),
        Err(error) => matches!(error, Error::UnsupportedVersion { .. }),
    }
}

impl DataDirectory {
    /// Restores a damaged file of the master key from the other, and writes a copy that is absent or
    /// outdated. After a failure, the next start tries again.
    pub(super) fn repair_key_files(&self) {
        let directory = self.path();
        let list_outdated_names = || {
            let content = read_key_file(directory).ok().flatten().filter(|it| is_intact(it))?;
            let mut names = vec![PASSPHRASE, PASSPHRASE_COPY];
            names.retain(|name| {
                read_file(directory, name).ok().flatten().as_ref() != Some(&content)
            });
            (!names.is_empty()).then_some((names, content))
        };
        if list_outdated_names().is_some()
            && let Ok(_lock_file) = lock_passphrase(directory)
            && let Some((names, content)) = list_outdated_names()
        {
            for name in names {
                let _ = replace_key_file(directory, name, || {
                    self.replace_with(name, true, |file| file.write_all(&content))
                });
            }
        }
    }
}

/// Encrypts `plaintext` under `passphrase`, as a file that is kept outside a data directory.
pub fn seal_archive(plaintext: &[u8], passphrase: &str, path: &Path) -> Result<Vec<u8>, Error> {
    seal_file(Format::ARCHIVE, ARCHIVE_LABEL, plaintext, passphrase, path)
}

/// Returns whether `content` starts as a result of [`seal_archive`] or a backup does.
pub fn is_archive(content: &[u8]) -> bool {
    Format::ARCHIVE.has_kind(content) == Some(true)
}

/// Reverses [`seal_archive`] for the `content` that was read from `path`. A backup up to version 3
/// has the same form.
pub fn unseal_archive(
    content: &[u8],
    passphrase: &str,
    path: &Path,
) -> Result<Zeroizing<Vec<u8>>, Error> {
    let (_, body) = Format::BACKUP.split_header(content, path)?;
    let sealed = verify_checksum(ARCHIVE_LABEL, body, path)?;
    Cipher::open_with_passphrase(ARCHIVE_LABEL, &sealed, passphrase, path)
}

pub(super) fn create_master_key(directory: &Path, passphrase: &str) -> Result<Cipher, Error> {
    let cipher = Cipher::generate().add_context("encrypt", directory)?;
    save_master_key(directory, &cipher, passphrase)?;
    Ok(cipher)
}

/// Returns the cipher of `directory`.
pub(super) fn unlock(directory: &Path, passphrase: Option<&str>) -> Result<Cipher, Error> {
    let content = read_key_file(directory)?;
    let content = content.as_deref().map(Vec::as_slice);
    let cipher = decode_master_key(directory, content, passphrase)?;
    if let Some((content, passphrase)) = content.zip(passphrase)
        && !content.starts_with(&Format::PASSPHRASE.build_header())
    {
        // On a full or read-only disk, version 1 stays usable.
        let _ = save_master_key(directory, &cipher, passphrase);
    }
    Ok(cipher)
}

/// The content of a directory's passphrase file, if it has one.
pub(crate) struct SealedMasterKey {
    directory: PathBuf,
    content: Option<Zeroizing<Vec<u8>>>,
}

impl SealedMasterKey {
    pub(crate) fn read(directory: &Path) -> Result<Self, Error> {
        Ok(Self { directory: directory.to_owned(), content: read_key_file(directory)? })
    }

    pub(crate) fn open(&self, passphrase: Option<&str>) -> Result<Cipher, Error> {
        decode_master_key(&self.directory, self.content.as_deref().map(Vec::as_slice), passphrase)
    }
}

/// Returns the cipher of `directory`, whose passphrase file has `content`, if it has one.
fn decode_master_key(
    directory: &Path,
    content: Option<&[u8]>,
    passphrase: Option<&str>,
) -> Result<Cipher, Error> {
    let Some(content) = content else {
        return match passphrase {
            Some(_) => Err(Error::NotEncrypted { path: directory.to_owned() }),
            None => Ok(Cipher::PLAINTEXT),
        };
    };
    let path = build_file_path(directory, PASSPHRASE);
    let damaged = || Error::Damaged { path: path.clone() };
    let sealed = match Format::PASSPHRASE.split_header(content, &path)? {
        (1, body) if body.len() == VERSION_1_BODY_LEN => Zeroizing::new(body.to_vec()),
        (_, body) => verify_checksum(MASTER_KEY_LABEL, body, &path)?,
    };
    let passphrase = passphrase.ok_or(Error::PassphraseRequired)?;
    let key = Cipher::open_with_passphrase(MASTER_KEY_LABEL, &sealed, passphrase, &path)?;
    Ok(Cipher::from_key(Zeroizing::new(key[..].try_into().map_err(|_| damaged())?)))
}

fn save_master_key(directory: &Path, cipher: &Cipher, passphrase: &str) -> Result<(), Error> {
    let path = build_file_path(directory, PASSPHRASE);
    let key = cipher.master_key().ok_or(Error::NotEncrypted { path: directory.to_owned() })?;
    let content = seal_file(Format::PASSPHRASE, MASTER_KEY_LABEL, key, passphrase, &path)?;
    let write_file = |name| {
        replace_key_file(directory, name, || {
            replace_file_with(directory, name, true, |file| file.write_all(&content))
        })
    };
    // The copy goes first, unless it is the only intact file, so that no crash leaves the old
    // passphrase in it.
    let copy_path = build_file_path(directory, PASSPHRASE_COPY);
    let destroy_copy = || {
        let result = replace_key_file(directory, PASSPHRASE_COPY, || fs::remove_file(&copy_path));
        result.allow_missing().add_context("delete", &copy_path)
    };
    if read_file(directory, PASSPHRASE).is_ok_and(|old| old.is_none_or(|old| is_intact(&old))) {
        destroy_copy()?;
    }
    write_file(PASSPHRASE).add_context("write", &path)?;
    if write_file(PASSPHRASE_COPY).is_err() {
        // The new passphrase is in effect, and the next start writes the copy.
        let _ = destroy_copy();
    }
    Ok(())
}

/// Calls `replace`, which unlinks the file `name`, and then overwrites the blocks of that file. They
/// would still open with the old passphrase.
fn replace_key_file(
    directory: &Path,
    name: &str,
    replace: impl FnOnce() -> io::Result<()>,
) -> io::Result<()> {
    let old_file = File::options().write(true).open(build_file_path(directory, name)).ok();
    replace()?;
    let _ = old_file.map(overwrite_file);
    Ok(())
}

fn seal_file(
    format: Format,
    label: &str,
    plaintext: &[u8],
    passphrase: &str,
    path: &Path,
) -> Result<Vec<u8>, Error> {
    if passphrase.is_empty() {
        return Err(Error::EmptyPassphrase);
    }
    let body = Cipher::seal_with_passphrase(label, plaintext, passphrase)
        .and_then(|sealed| Cipher::PLAINTEXT.seal(label, &sealed))
        .add_context("encrypt", path)?;
    Ok([&format.build_header()[..], &body].concat())
}

fn verify_checksum(label: &str, body: &[u8], path: &Path) -> Result<Zeroizing<Vec<u8>>, Error> {
    Cipher::PLAINTEXT.open(label, body).ok_or_else(|| Error::Damaged { path: path.to_owned() })
}
