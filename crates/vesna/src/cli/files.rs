//! The small files that commands export and import: backups, keys and revocations.

use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use super::make_absolute;
use crate::paths::stage_file;

/// Far above the size of a key or a revocation.
const MAX_FILE_LEN: u64 = 16 * 1024 * 1024;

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

    /// Returns when `content` is on disk under the file's name, and has been read back.
    pub(super) fn save(self, content: &[u8]) -> Result<()> {
        vesna_store::create_file(&self.0, content).with_context(|| self.describe_failure())?;
        let stored = fs::read(&self.0).with_context(|| self.describe_failure())?;
        ensure!(stored == content, "{}: the disk returns other content", self.describe_failure());
        Ok(())
    }

    /// Like [`Self::save`], for content that authenticates itself. The caller reads the result back.
    pub(super) fn save_stream(self, content: impl Read) -> Result<File> {
        let result = vesna_store::create_file_from(&self.0, content);
        result.and_then(|()| File::open(&self.0)).with_context(|| self.describe_failure())
    }

    fn describe_failure(&self) -> String {
        format!("cannot write {}", self.0.display())
    }
}

pub(super) fn read_small_file(path: &Path) -> Result<Vec<u8>> {
    let (path, mut content) = (make_absolute(path)?, Vec::new());
    File::open(&path)
        .and_then(|file| file.take(MAX_FILE_LEN + 1).read_to_end(&mut content))
        .with_context(|| format!("cannot read {}", path.display()))?;
    let is_complete = content.len() as u64 <= MAX_FILE_LEN;
    ensure!(is_complete, "cannot read {}: it has over {MAX_FILE_LEN} bytes", path.display());
    Ok(content)
}

/// Reads a backup, whose size has no limit. Of any other file it reads only the start.
pub(super) fn read_backup_file(path: &Path) -> Result<Vec<u8>> {
    let read_content = || {
        let (mut file, mut content) = (File::open(path)?, Vec::new());
        file.by_ref().take(4096).read_to_end(&mut content)?;
        if vesna_store::is_archive(&content) {
            file.read_to_end(&mut content)?;
        }
        std::io::Result::Ok(content)
    };
    read_content().with_context(|| format!("cannot read {}", path.display()))
}
