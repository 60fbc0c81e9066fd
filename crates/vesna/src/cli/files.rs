//! The small files that commands export and import: backups, keys and revocations.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use super::make_absolute;
use crate::paths::stage_file;

/// Above the size of a backup with the most friends, and with half a million withdrawn files.
const MAX_FILE_LEN: u64 = 128 * 1024 * 1024;

/// A file that appears under its name only when it is complete, and replaces no other.
pub(super) struct NewFile(PathBuf);

impl NewFile {
    /// Fails if `path` exists or cannot be written, before the command has changed anything.
    pub(super) fn create(path: &Path) -> Result<Self> {
        let file = Self(make_absolute(path)?);
        ensure!(!file.0.exists(), "{} already exists; name a new file", file.0.display());
        stage_file(file.0.parent().unwrap_or(&file.0), &[])
            .with_context(|| file.describe_failure())?;
        Ok(file)
    }

    /// Returns when `content` is on disk under the file's name.
    pub(super) fn save(self, content: &[u8]) -> Result<()> {
        vesna_store::create_file(&self.0, content).with_context(|| self.describe_failure())
    }

    fn describe_failure(&self) -> String {
        format!("cannot write {}", self.0.display())
    }
}

pub(super) fn read_small_file(path: &Path) -> Result<Vec<u8>> {
    let (path, mut content) = (make_absolute(path)?, Vec::new());
    File::open(&path)
        .and_then(|file| file.take(MAX_FILE_LEN).read_to_end(&mut content))
        .with_context(|| format!("cannot read {}", path.display()))?;
    Ok(content)
}
