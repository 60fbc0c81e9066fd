//! Adds a passphrase to a data directory that has none.
//!
//! Encrypted copies of all files are written to [`STAGING`]. Renaming that to [`STAGED`] is the
//! commit: before it the directory opens without the passphrase, and after it the next open
//! finishes the replacement.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use super::wipe::{delete_content_files, overwrite_file};
use super::{
    Cipher, DataDirectory, Format, HEADER_LEN, PARTIAL_DIRECTORY, PASSPHRASE, TREE_DIRECTORY,
    build_file_path, document, has_passphrase, list_content_files, list_files, parse_file_stem,
};
use crate::atomic_file::{self, WriteMode};
use crate::database::STATE;
use crate::download::content_file::{self, PLAINTEXT_EXTENSION};
use crate::error::{IoResultExt, is_damage};
use crate::tree_file::TreeFile;
use crate::{Error, platform};

const STAGING: &str = "staging";
const STAGED: &str = "staged";

/// The subdirectories whose files are named after a content hash, and encrypted by the master key.
const CONTENT_DIRECTORIES: [&str; 2] = [TREE_DIRECTORY, PARTIAL_DIRECTORY];

/// Encrypts the data directory of a stopped node. Its disk needs space for a second copy of the
/// unfinished downloads.
pub fn add_passphrase(path: &Path, passphrase: &str) -> Result<(), Error> {
    if has_passphrase(path) {
        return Err(Error::PassphraseRequired);
    }
    let source = DataDirectory::open(path, None)?;
    // The copy has no marker for a file that is lost, so its loss would go unnoticed.
    super::IRREPLACEABLE.iter().try_for_each(|name| super::read_file(path, name).map(drop))?;
    let result = stage_copy(&source, passphrase);
    // Windows cannot replace a file that SQLite has open.
    source.lock_database().close();
    resolve_interrupted(path).and(result)
}

fn stage_copy(source: &DataDirectory, passphrase: &str) -> Result<(), Error> {
    let target = DataDirectory::create(&source.get_file_path(STAGING), Some(passphrase))?;
    for path in list_files(source.path())? {
        copy_record_file(&path, &target)?;
    }
    source.copy_database(&target)?;
    super::WipeMarkers::read(source.path()).save(&target)?;
    crate::collection::keep_signing_directory(source, &target)?;
    if let Some(keys) = source.load_keys()? {
        target.save_keys(&keys).add_context("write in", target.path())?;
    }
    for name in CONTENT_DIRECTORIES {
        for path in list_content_files(&source.path().join(name)) {
            copy_content_file(&path, name, &target).add_context("encrypt", &path)?;
        }
        let path = source.path().join(name);
        check_target_disk(&target.path().join(name), &path).add_context("write in", &path)?;
    }
    let (staging_path, staged_path) = (target.path().to_owned(), source.get_file_path(STAGED));
    drop(target);
    fs::rename(&staging_path, &staged_path)
        .and_then(|()| platform::sync_parent(&staged_path))
        .add_context("rename", &staging_path)
}

/// Seals a document or the index again. Markers and leftovers of interrupted writes are dropped.
fn copy_record_file(path: &Path, target: &DataDirectory) -> Result<(), Error> {
    let name = path.file_stem().unwrap_or_default().to_string_lossy();
    if name.contains('.') || name == STATE {
        return Ok(());
    }
    let content = zeroize::Zeroizing::new(fs::read(path).add_context("read", path)?);
    let damaged = || Error::Damaged { path: path.to_owned() };
    let sealed = if Format::INDEX.split_header(&content, path).is_ok() {
        seal_batches(&name, &content[HEADER_LEN..], target.cipher())
    } else if let Ok((version, body)) = Format::ANY_DOCUMENT.split_header(&content, path) {
        let label = document::build_label(&name, version);
        target.cipher().seal(&label, &Cipher::PLAINTEXT.open(&label, body).ok_or_else(damaged)?)
    } else if super::IRREPLACEABLE.contains(&&*name) {
        return Err(damaged());
    } else {
        return Ok(());
    };
    let sealed = sealed.add_context("encrypt", path)?;
    let write_content =
        |file: &mut File| file.write_all(&[&content[..HEADER_LEN], &sealed].concat());
    target.replace_with(&name, true, write_content).add_context("write in", target.path())
}

/// Seals each batch of a log again, up to the first damaged one.
fn seal_batches(label: &str, mut log: &[u8], cipher: &Cipher) -> io::Result<Vec<u8>> {
    let mut output = Vec::new();
    while let Some((len, rest)) = log.split_first_chunk()
        && let Some((batch, rest)) = rest.split_at_checked(u32::from_le_bytes(*len) as usize)
        && let Some(records) = Cipher::PLAINTEXT.open(label, batch)
    {
        let sealed = cipher.seal(label, &records)?;
        output.extend((sealed.len() as u32).to_le_bytes());
        output.extend(sealed);
        log = rest;
    }
    Ok(output)
}

fn copy_content_file(path: &Path, subdirectory: &str, target: &DataDirectory) -> io::Result<()> {
    let Some(hash) = parse_file_stem(path) else { return Ok(()) };
    let extension = path.extension().unwrap_or_default();
    let target_path = target.get_content_path(subdirectory, &hash).with_extension(extension);
    platform::create_durable_directory(&target.path().join(subdirectory))?;
    if extension == PLAINTEXT_EXTENSION {
        return content_file::write_encrypted_copy(path, &target_path, target.cipher());
    }
    match TreeFile::open(path, &Cipher::PLAINTEXT) {
        // A complete tree is computed again if a power loss damages it.
        Ok(mut tree) => tree.copy_to(&target_path, target.cipher(), subdirectory != TREE_DIRECTORY),
        Err(error) if is_damage(&error) => Ok(()),
        Err(error) => Err(error),
    }
}

/// Discards an uncommitted copy, or puts a committed one in place. Each step can be repeated.
pub(super) fn resolve_interrupted(directory: &Path) -> Result<(), Error> {
    let [staging, staged] = [STAGING, STAGED].map(|name| build_file_path(directory, name));
    fs::remove_dir_all(&staging).allow_missing().add_context("delete", &staging)?;
    if !staged.is_dir() {
        return Ok(());
    }
    let move_file = |path: &Path| {
        let target = directory.join(path.strip_prefix(&staged).unwrap_or(path));
        (target.parent().map_or(Ok(()), platform::create_durable_directory))
            .and_then(|()| move_across_disks(path, &target))
            .add_context("rename", path)
    };
    let flush =
        |path: &Path| platform::sync_directory(path).allow_missing().add_context("flush", path);
    // Until the master key has moved, every file outside `staged` is plaintext.
    let staged_key_path = build_file_path(&staged, PASSPHRASE);
    if staged_key_path.exists() {
        for path in list_files(directory)? {
            let file = File::options().write(true).open(&path);
            file.and_then(overwrite_file).add_context("overwrite", &path)?;
            if !staged.join(path.file_name().unwrap_or_default()).exists() {
                fs::remove_file(&path).add_context("delete", &path)?;
            }
        }
        for name in CONTENT_DIRECTORIES {
            delete_content_files(&directory.join(name))?;
        }
        move_file(&staged_key_path)?;
        flush(directory)?;
    }
    for name in CONTENT_DIRECTORIES {
        list_content_files(&staged.join(name)).try_for_each(|path| move_file(&path))?;
        flush(&directory.join(name))?;
    }
    list_files(&staged)?.iter().try_for_each(|path| move_file(path))?;
    flush(directory)?;
    fs::remove_dir_all(&staged).add_context("delete", &staged)
}

/// Fails if `target` is on another disk than `source`, and that is absent or too small for the
/// files of `source`. After the commit, that failure would keep the node from starting.
fn check_target_disk(source: &Path, target: &Path) -> io::Result<()> {
    if target.is_symlink() {
        fs::metadata(target)?;
    }
    let mut needed_bytes = 0;
    for path in list_content_files(source) {
        let (file, directory) = (fs::metadata(path)?, fs::metadata(target)?);
        if platform::get_device_and_inode(&file).0 != platform::get_device_and_inode(&directory).0 {
            // A copy fills the holes of a sparse file.
            needed_bytes += file.len().max(platform::get_allocated_len(&file));
        }
    }
    match platform::get_free_space(target) {
        Some(free_bytes) if free_bytes < needed_bytes => Err(io::ErrorKind::StorageFull.into()),
        _ => Ok(()),
    }
}

/// Renames `source`, or copies it if `target` is in a subdirectory on another disk.
fn move_across_disks(source: &Path, target: &Path) -> io::Result<()> {
    match fs::rename(source, target) {
        Err(error) if error.kind() == io::ErrorKind::CrossesDevices => {
            let copy_content = |file: &mut File| io::copy(&mut File::open(source)?, file).map(drop);
            let temporary_path = target.with_extension("new");
            atomic_file::write_file(target, &temporary_path, WriteMode::Replace, copy_content)?;
            fs::remove_file(source)
        }
        result => result,
    }
}

/// Returns the directories that an interrupted [`add_passphrase`] has left in `directory`.
pub(super) fn list_directories(directory: &Path) -> impl Iterator<Item = PathBuf> {
    let paths = [STAGING, STAGED].map(|name| build_file_path(directory, name));
    paths.into_iter().filter(|path| path.is_dir())
}

/// Encrypts the unfinished downloads that release 0.1.0 left as plaintext in spite of a passphrase.
/// One that cannot be copied, as on a full disk, stays usable and is tried again at the next start.
pub(super) fn encrypt_old_partials(directory: &DataDirectory) {
    let cipher = directory.cipher();
    let encrypt_partial = |path: &Path| {
        let (tree_path, copy_path) = (path.with_extension("tree"), path.with_extension("new"));
        TreeFile::open(&tree_path, cipher)?.copy_to(&copy_path, cipher, true)?;
        fs::rename(&copy_path, &tree_path)?;
        content_file::write_encrypted_copy(path, path, cipher)?;
        fs::remove_file(path)
    };
    for path in list_content_files(&directory.path().join(PARTIAL_DIRECTORY)) {
        if cipher.master_key().is_some()
            && path.extension().is_some_and(|extension| extension == PLAINTEXT_EXTENSION)
            && let Err(error) = encrypt_partial(&path)
        {
            tracing::warn!(cause = %error.kind(), "cannot encrypt an unfinished download");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{FRIENDS, IDENTITY};

    #[test]
    fn interruption_leaves_the_directory_whole_with_or_without_the_passphrase() {
        let root = tempfile::tempdir().unwrap();
        let [staging, staged] = [STAGING, STAGED].map(|name| build_file_path(root.path(), name));
        let open_whole = |passphrase| {
            let directory = DataDirectory::open(root.path(), passphrase).unwrap();
            let documents = [IDENTITY, FRIENDS].map(|name| directory.load(name).unwrap());
            assert_eq!(documents, [Some(1), Some(2)]);
            assert_eq!(list_directories(root.path()).count(), 0);
            directory
        };
        let directory = DataDirectory::create(root.path(), None).unwrap();
        directory.save(IDENTITY, &1).unwrap();
        directory.save(FRIENDS, &2).unwrap();

        // Before the commit.
        stage_copy(&directory, "passphrase").unwrap();
        fs::rename(&staged, &staging).unwrap();
        drop(directory);
        let directory = open_whole(None);

        // After the commit, with one plaintext file overwritten.
        stage_copy(&directory, "passphrase").unwrap();
        fs::write(directory.get_file_path(FRIENDS), [0; 40]).unwrap();
        drop(directory);
        drop(open_whole(Some("passphrase")));

        // After the master key has moved, with one file left to move.
        fs::create_dir(&staged).unwrap();
        let [moved_path, staged_path] =
            [root.path(), &staged].map(|path| build_file_path(path, FRIENDS));
        fs::rename(moved_path, staged_path).unwrap();
        open_whole(Some("passphrase"));
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn sparse_file_needs_its_whole_length_on_another_disk() -> io::Result<()> {
        let (source, target) = (tempfile::tempdir_in("/dev/shm")?, tempfile::tempdir()?);
        File::create(source.path().join("0".repeat(64)))?.set_len(1 << 50)?;
        check_target_disk(source.path(), source.path())?;
        let result = check_target_disk(source.path(), target.path());
        assert_eq!(result.map_err(|error| error.kind()), Err(io::ErrorKind::StorageFull));
        Ok(())
    }
}
