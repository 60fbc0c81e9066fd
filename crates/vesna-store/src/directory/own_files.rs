//! Tells the node's files in a data directory from the user's, such as a backup named `my.vesna`.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use super::database_file::JOURNAL_FILE;
use super::document_copies::COPY_SUFFIX;
use super::{DAMAGED_STATE, EXTENSION, IRREPLACEABLE};
use crate::Error;
use crate::error::IoResultExt;
use crate::file_format::{Format, HEADER_LEN};

/// The names that the node uses besides [`IRREPLACEABLE`]. They identify a file whose header is
/// damaged.
const FILE_NAMES: &[&str] = &[
    DAMAGED_STATE,
    "accounts-reserve",
    "catalogs",
    "collections",
    "custodian-copy",
    "deposit-key",
    "deposit-key-copy",
    "deposit-originals",
    "deposit-recovery",
    "deposit-retractions",
    "deposit-substitutes",
    "devices",
    "editions",
    "index",
    "keys",
    "ledger",
    "mirror-buffers",
    "mirror-key",
    "mirror-key-copy",
    "mirror-purges",
    "mirror-retractions",
    "mirror-state",
    "mirror-state-copy",
    "pending-withdrawals",
    "reserve",
    "serial-marker",
    "uplink",
    "usage",
];

/// Returns the node's files directly in `directory`.
pub(crate) fn list_files(directory: &Path) -> Result<Vec<PathBuf>, Error> {
    let paths: io::Result<Vec<PathBuf>> = fs::read_dir(directory)
        .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    let mut paths = paths.add_context("list", directory)?;
    paths.retain(|path| {
        let has_extension = path.extension().is_some_and(|found| found == EXTENSION);
        path.is_file() && (path.ends_with(JOURNAL_FILE) || (has_extension && is_own_file(path)))
    });
    Ok(paths)
}

fn is_own_file(path: &Path) -> bool {
    let mut header = Vec::new();
    let read_result =
        File::open(path).and_then(|file| file.take(HEADER_LEN as u64).read_to_end(&mut header));
    if let Some(is_archive) = Format::ARCHIVE.has_kind(&header) {
        return !is_archive;
    }
    let stem = path.file_stem().unwrap_or_default().to_string_lossy();
    let name = stem.strip_suffix(".new").unwrap_or(&stem);
    let name = name.strip_suffix(COPY_SUFFIX).unwrap_or(name);
    // A marker is empty, and a wipe first fills each file with zeros.
    (read_result.is_ok() && header.iter().all(|&byte| byte == 0))
        || IRREPLACEABLE.iter().chain(FILE_NAMES).any(|&known| known == name)
}
