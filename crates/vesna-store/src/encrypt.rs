//! Gives a data directory its first master key or a new one, by staging an encrypted copy of each file.

use std::collections::HashMap;
use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::{fs, io};

use vesna_proto::ContentHash;

use crate::cipher::Cipher;
use crate::content_file::PLAINTEXT_EXTENSION;
use crate::directory::staging::{CONTENT_DIRECTORIES, STAGED, STAGING, resolve_interrupted};
use crate::directory::{
    COPIED_DOCUMENTS, DAMAGED_STATE, DataDirectory, IRREPLACEABLE, PARTIAL_DIRECTORY, PASSPHRASE,
    STATE, TREE_DIRECTORY, build_label, check_not_wiped, check_passphrase, has_outdated_master_key,
    has_passphrase, list_content_files, list_files, lock_passphrase, parse_file_stem, read_file,
};
use crate::error::{IoResultExt, is_damage};
use crate::file_format::{Format, HEADER_LEN};
use crate::library_state::ENTRIES;
use crate::tree_file::TreeFile;
use crate::{DOWNLOADS, Error, WipeMarkers, content_file, platform};

/// Encrypts the data directory of a stopped node. Its disk needs space for a second copy of the
/// unfinished downloads.
pub fn add_passphrase(path: &Path, passphrase: &str) -> Result<(), Error> {
    if has_passphrase(path) {
        return Err(Error::PassphraseRequired);
    }
    replace_master_key(&DataDirectory::open(path, None)?, passphrase)
}

/// Encrypts `directory`, which nothing else uses yet, under a new master key if its passphrase has
/// changed since it got the present one. Returns the directory, opened with `passphrase`.
///
/// If the copy cannot be made, as on a full disk, the directory stays as it is until the next call.
pub fn renew_master_key(
    directory: DataDirectory,
    passphrase: &str,
) -> Result<DataDirectory, Error> {
    let path = directory.path().to_owned();
    if !has_outdated_master_key(&path) {
        return Ok(directory);
    }
    // Another process may have changed the passphrase again since `directory` was opened.
    let result = lock_passphrase(&path).and_then(|_lock_file| {
        check_passphrase(&path, Some(passphrase))?;
        replace_master_key(&directory, passphrase)
    });
    if let Err(error) = result {
        tracing::warn!(cause = ?error.kind(), "cannot replace the key of the former passphrase");
    }
    drop(directory);
    DataDirectory::open(&path, Some(passphrase))
}

/// Replaces every file of `source` by a copy under a new master key. `source` is unusable afterwards.
fn replace_master_key(source: &DataDirectory, passphrase: &str) -> Result<(), Error> {
    let path = source.path();
    // The copy has no marker for a file that is lost, so its loss would go unnoticed.
    IRREPLACEABLE.iter().try_for_each(|name| read_file(path, name).map(drop))?;
    // A key with one damaged bit can be found again, unless its plaintext is overwritten.
    source.load_redundant::<serde_json::Value>(crate::mirror::KEY_DOCUMENTS)?;
    CONTENT_DIRECTORIES.into_iter().try_for_each(|name| check_disk_mounted(source, name))?;
    let result = stage_copy(source, passphrase);
    // Windows cannot replace a file that SQLite has open.
    source.lock_database().close();
    let result = resolve_interrupted(path).and(result);
    check_not_wiped(path).and(result)
}

/// Fails if the disk of the subdirectory `name` is absent, since its files would stay plaintext.
fn check_disk_mounted(directory: &DataDirectory, name: &str) -> Result<(), Error> {
    if !directory.is_disk_unmounted(name) {
        return Ok(());
    }
    let message = format!(
        "its disk is not mounted; mount it, or delete {name}.mounted.vesna if that disk is gone for good"
    );
    Err(io::Error::other(message)).add_context("encrypt", &directory.path().join(name))
}

pub(crate) fn stage_copy(source: &DataDirectory, passphrase: &str) -> Result<(), Error> {
    let target = DataDirectory::create(&source.get_file_path(STAGING), Some(passphrase))?;
    check_not_wiped(source.path())?;
    for path in list_files(source.path())? {
        copy_record_file(&path, source.cipher(), &target)?;
    }
    source.copy_database(&target)?;
    // Each stands for a withdrawal that the database lacks.
    crate::library::copy_markers(source.path(), target.path())
        .add_context("write in", target.path())?;
    if source.get_file_path(DAMAGED_STATE).exists() {
        // Its plaintext is destroyed, but the user may not have seen its warning.
        let result = target.replace_with(DAMAGED_STATE, true, |_| Ok(()));
        result.add_context("write in", target.path())?;
    }
    WipeMarkers::read(source.path()).save(&target)?;
    crate::collection::keep_signing_directory(source, &target)?;
    if let Some(keys) = source.load_keys()? {
        target.save_keys(&keys).add_context("write in", target.path())?;
    }
    copy_content_files(source, &target)?;
    for name in CONTENT_DIRECTORIES {
        let path = source.path().join(name);
        check_target_disk(&target.path().join(name), &path).add_context("write in", &path)?;
    }
    let (staging_path, staged_path) = (target.path().to_owned(), source.get_file_path(STAGED));
    drop(target);
    check_not_wiped(source.path())?;
    fs::rename(&staging_path, &staged_path)
        .and_then(|()| platform::sync_parent(&staged_path))
        .add_context("rename", &staging_path)
}

/// Seals a document or the index again. Markers, copies and leftovers of interrupted writes are
/// dropped. Of a damaged document that the node can do without, only the header stays.
fn copy_record_file(path: &Path, cipher: &Cipher, target: &DataDirectory) -> Result<(), Error> {
    let name = path.file_stem().unwrap_or_default().to_string_lossy();
    if name.contains('.') || name == STATE || name == PASSPHRASE {
        return Ok(());
    }
    let content = zeroize::Zeroizing::new(fs::read(path).add_context("read", path)?);
    let damaged = || Error::Damaged { path: path.to_owned() };
    let is_required = IRREPLACEABLE.iter().chain(&COPIED_DOCUMENTS).any(|&known| known == name);
    let sealed = if Format::INDEX.split_header(&content, path).is_ok() {
        seal_batches(&name, &content[HEADER_LEN..], cipher, target.cipher())
    } else if let Ok((version, body)) = Format::ANY_DOCUMENT.split_header(&content, path) {
        let label = build_label(&name, version);
        match cipher.open(&label, body) {
            Some(json) => target.cipher().seal(&label, &json),
            None if is_required => return Err(damaged()),
            None => Ok(Vec::new()),
        }
    } else if is_required {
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
fn seal_batches(
    label: &str,
    mut log: &[u8],
    source_cipher: &Cipher,
    cipher: &Cipher,
) -> io::Result<Vec<u8>> {
    let mut output = Vec::new();
    while let Some((len, rest)) = log.split_first_chunk()
        && let Some((batch, rest)) = rest.split_at_checked(u32::from_le_bytes(*len) as usize)
        && let Some(records) = source_cipher.open(label, batch)
    {
        let sealed = cipher.seal(label, &records)?;
        output.extend((sealed.len() as u32).to_le_bytes());
        output.extend(sealed);
        log = rest;
    }
    Ok(output)
}

/// Copies the trees and the unfinished downloads. Under a master key, their names are keyed hashes,
/// so the database supplies the hashes. A tree that it does not name is computed again.
fn copy_content_files(source: &DataDirectory, target: &DataDirectory) -> Result<(), Error> {
    let copy_file = |path: &Path, subdirectory, hash: &ContentHash| {
        // A wipe waits for the directory's lock before it deletes the files.
        check_not_wiped(source.path())?;
        copy_content_file(path, source.cipher(), subdirectory, hash, target)
            .add_context("encrypt", path)
    };
    let list_paths = |name| list_content_files(&source.path().join(name));
    if source.cipher().master_key().is_none() {
        for name in CONTENT_DIRECTORIES {
            for path in list_paths(name) {
                parse_file_stem(&path).map_or(Ok(()), |hash| copy_file(&path, name, &hash))?;
            }
        }
        return Ok(());
    }
    let requests = source.load_requests()?;
    let members = requests.listings.values().flat_map(|listing| &listing.files);
    let hashes = requests.rows.values().map(|row| row.hash).chain(members.map(|file| file.hash));
    let mut partial_paths = HashMap::<_, Vec<_>>::new();
    for path in list_paths(PARTIAL_DIRECTORY) {
        partial_paths.entry(path.with_extension("")).or_default().push(path);
    }
    for hash in hashes {
        let paths = partial_paths.remove(&source.get_content_path(PARTIAL_DIRECTORY, &hash));
        paths.iter().flatten().try_for_each(|path| copy_file(path, PARTIAL_DIRECTORY, &hash))?;
    }
    // A start deletes it, unless it waits for its request to be repeated.
    if let Some(path) = partial_paths.keys().next() {
        return Err(io::Error::other("no request has this download")).add_context("encrypt", path);
    }
    let mut result = Ok(());
    let mut copy_tree = |hash: ContentHash| {
        let [path, target_path] =
            [source, target].map(|it| it.get_content_path(TREE_DIRECTORY, &hash));
        if result.is_ok() && path.exists() && !target_path.exists() {
            result = copy_file(&path, TREE_DIRECTORY, &hash);
        }
    };
    source.visit_rows(ENTRIES, |_, entry| copy_tree(entry.hash))?;
    source.visit_rows(DOWNLOADS, |_, record| copy_tree(record.hash))?;
    result
}

fn copy_content_file(
    path: &Path,
    cipher: &Cipher,
    subdirectory: &str,
    hash: &ContentHash,
    target: &DataDirectory,
) -> io::Result<()> {
    let extension = path.extension().unwrap_or_default();
    let target_path = target.get_content_path(subdirectory, hash).with_extension(extension);
    platform::create_durable_directory(&target.path().join(subdirectory))?;
    if extension == PLAINTEXT_EXTENSION || content_file::is_encrypted(path) {
        return content_file::write_encrypted_copy(path, cipher, &target_path, target.cipher());
    }
    match TreeFile::open(path, cipher) {
        // A complete tree is computed again if a power loss damages it.
        Ok(mut tree) => tree.copy_to(&target_path, target.cipher(), subdirectory != TREE_DIRECTORY),
        Err(error) if is_damage(&error) => Ok(()),
        Err(error) => Err(error),
    }
}

/// Fails if `target` is on another disk than `source`, and that is absent or too small for the
/// files of `source`. After the commit, that failure would keep the node from starting.
pub(crate) fn check_target_disk(source: &Path, target: &Path) -> io::Result<()> {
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::directory::build_file_path;
    use crate::directory::staging::list_directories;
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
    fn replacement_keeps_the_passphrase_locked() {
        let root = tempfile::tempdir().unwrap();
        let directory = DataDirectory::create(root.path(), Some("first")).unwrap();
        directory.save(IDENTITY, &1).unwrap();
        let _lock_file = lock_passphrase(root.path()).unwrap();
        replace_master_key(&directory, "first").unwrap();
        let second_file = File::create(directory.get_file_path("passphrase.lock")).unwrap();
        assert!(matches!(second_file.try_lock(), Err(fs::TryLockError::WouldBlock)));
    }

    #[test]
    fn passphrase_does_not_change_until_a_committed_copy_is_in_place() {
        let root = tempfile::tempdir().unwrap();
        let directory = DataDirectory::create(root.path(), Some("first")).unwrap();
        directory.save(IDENTITY, &1).unwrap();
        stage_copy(&directory, "first").unwrap();
        drop(directory);
        let result = crate::change_passphrase(root.path(), "first", "second");
        assert!(matches!(result, Err(Error::Locked { .. })), "{result:?}");
        crate::finish_replacement(root.path()).unwrap();
        crate::change_passphrase(root.path(), "first", "second").unwrap();
        let directory = DataDirectory::open(root.path(), Some("second")).unwrap();
        assert_eq!(directory.load(IDENTITY).unwrap(), Some(1));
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
