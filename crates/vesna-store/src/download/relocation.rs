//! Follows the downloads inside a data directory that the user has renamed, moved or copied.

use std::path::{Path, PathBuf};

use vesna_downloads::StoredRequests;

/// A change of the data directory's path.
pub struct Relocation {
    old_directory: PathBuf,
    directory: PathBuf,
}

impl Relocation {
    /// Returns the change from the data directory of `requests` to the canonical `directory`, if any.
    pub fn from_requests(requests: &StoredRequests, directory: &Path) -> Option<Self> {
        // Release 0.2.0 stored no path, but a missing download that is now in `directory` shows it.
        let infer_directory = |path| {
            Path::ancestors(path)
                .skip(2)
                .take_while(|old| !old.exists())
                .find(|old| path.strip_prefix(old).is_ok_and(|rest| directory.join(rest).is_file()))
        };
        let paths = || requests.iter_saved_files().map(|(file, _)| file.path.as_path());
        let old_directory = requests.environment.data_directory.as_deref().or_else(|| {
            let is_inside =
                |path: &Path| path.canonicalize().is_ok_and(|path| path.starts_with(directory));
            paths().find_map(infer_directory).filter(|_| !paths().any(is_inside))
        });
        Self::new(old_directory, directory)
    }

    /// Returns the change from `old_directory` to `directory`, if there is one. Both are canonical.
    pub(crate) fn new(old_directory: Option<&Path>, directory: &Path) -> Option<Self> {
        let old_directory = old_directory.filter(|old| *old != directory)?.to_owned();
        Some(Self { old_directory, directory: directory.to_owned() })
    }

    /// Returns where `path` is now, unless it was outside the data directory or was left behind.
    pub fn find_new_path(&self, path: &Path) -> Option<PathBuf> {
        let mut new_path = self.directory.join(path.strip_prefix(&self.old_directory).ok()?);
        if path.to_string_lossy().ends_with(std::path::is_separator) {
            new_path.push("");
        }
        (new_path.exists() || !path.exists()).then_some(new_path)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn list_without_a_data_directory_is_relocated() {
        let root = tempfile::tempdir().unwrap();
        let [old_path, path] =
            ["old", "new"].map(|name| root.path().join(name).join("downloads/a.mp3"));
        let request = serde_json::json!({
            "id": 1, "hash": "ab".repeat(32), "state": "completed", "verified_bytes": 1,
            "label": { "name": "a.mp3", "directory": "", "size": 1 },
            "file": { "path": old_path, "size": 1, "directory_count": 0 },
        });
        let requests =
            serde_json::from_value(serde_json::json!({ "last_id": 1, "requests": [request] }))
                .unwrap();
        let find_path = || {
            Relocation::from_requests(&requests, &root.path().join("new"))?.find_new_path(&old_path)
        };
        assert_eq!(find_path(), None);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(&path, "a").unwrap();
        assert_eq!(find_path(), Some(path));
    }
}
