//! The shares and the withdrawn paths. Of those at and above a path, the longest decides.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ffi::OsString;
use std::fs;
use std::io::ErrorKind;
use std::ops::Bound;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use super::file_stat::FileStat;
use super::keyed_hash::{HashKey, KeyedHash};
use super::names;
use super::state::{
    DIRECTORY_MOVES, DirectoryMove, FORMER_KEYS, KEY, PUBLICATIONS, Publication, REPLACED_CONTENTS,
    SHARES, ShareRule, UNNAMED_DIRECTORIES, WITHDRAWN_PATHS,
};
use crate::error::IoResultExt;
use crate::regular_file::is_canonical;
use crate::{Changeset, DataDirectory, Error, platform};

/// Its size grows with the number of commands and of [`REPLACED_CONTENTS`], and not with the library.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) struct Rules {
    /// The key of every new keyed hash.
    pub(super) key: HashKey,
    /// The other keys under which a restriction may be stored.
    pub(super) former_keys: Vec<HashKey>,
    shares: HashMap<OsString, ShareRule>,
    /// The keys of `shares`, in which a directory is followed by all that is below it.
    share_paths: BTreeSet<PathBuf>,
    withdrawn_paths: BTreeSet<KeyedHash>,
    unnamed_directories: BTreeSet<KeyedHash>,
    pub(super) replaced_contents: BTreeMap<KeyedHash, u32>,
    pub(super) publications: Vec<Publication>,
    pub(super) moves: Vec<DirectoryMove>,
}

/// What the rules say about a path.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Coverage {
    /// No share is at or above it.
    Outside,
    /// It is itself withdrawn, in a share.
    Withdrawn,
    /// A directory between it and its share is withdrawn.
    BelowWithdrawn,
    Shared,
}

impl Rules {
    pub(super) fn load(directory: &DataDirectory) -> Result<Self, Error> {
        let key = match directory.get_row(KEY, &())? {
            Some(key) => key,
            None => HashKey::generate().add_context("create a key in", directory.path())?,
        };
        let mut rules = Self { key, ..Self::default() };
        directory.visit_rows(FORMER_KEYS, |key, ()| rules.former_keys.push(key))?;
        // A later restore can make a former key the current one again.
        rules.former_keys.retain(|former_key| *former_key != key);
        directory.visit_rows(SHARES, |_, share| {
            rules.share_paths.insert(share.path.clone());
            rules.shares.insert(share.path.clone().into(), share);
        })?;
        directory.visit_rows(WITHDRAWN_PATHS, |path, ()| _ = rules.withdrawn_paths.insert(path))?;
        directory.visit_rows(UNNAMED_DIRECTORIES, |path, ()| {
            _ = rules.unnamed_directories.insert(path)
        })?;
        rules.replaced_contents.extend(directory.load_rows(REPLACED_CONTENTS)?);
        rules.publications = directory.get_row(PUBLICATIONS, &())?.unwrap_or_default();
        rules.moves = directory.get_row(DIRECTORY_MOVES, &())?.unwrap_or_default();
        Ok(rules)
    }

    /// Adds the rows by which `self` differs from `stored` to `changes`.
    pub(super) fn write_difference(&self, stored: &Self, changes: &mut Changeset) {
        for share in stored.iter_shares().filter(|old| self.get_share(&old.path) != Some(old)) {
            changes.delete(SHARES, &share.id);
        }
        for share in self.iter_shares().filter(|new| stored.get_share(&new.path) != Some(new)) {
            changes.put(SHARES, &share.id, share);
        }
        for (table, new, old) in [
            (WITHDRAWN_PATHS, &self.withdrawn_paths, &stored.withdrawn_paths),
            (UNNAMED_DIRECTORIES, &self.unnamed_directories, &stored.unnamed_directories),
        ] {
            old.difference(new).for_each(|path| changes.delete(table, path));
            new.difference(old).for_each(|path| changes.put(table, path, &()));
        }
        if self.publications != stored.publications {
            changes.set(PUBLICATIONS, &(), Some(&self.publications).filter(|all| !all.is_empty()));
        }
        if self.moves != stored.moves {
            changes.set(DIRECTORY_MOVES, &(), Some(&self.moves).filter(|all| !all.is_empty()));
        }
        for key in stored.replaced_contents.keys().chain(self.replaced_contents.keys()) {
            let share_id = self.replaced_contents.get(key);
            if share_id != stored.replaced_contents.get(key) {
                changes.set(REPLACED_CONTENTS, key, share_id);
            }
        }
    }

    /// Returns the shares, in no particular order.
    pub(super) fn iter_shares(&self) -> impl Iterator<Item = &ShareRule> {
        self.shares.values()
    }

    /// Returns the share at exactly `path`.
    pub(super) fn get_share(&self, path: &Path) -> Option<&ShareRule> {
        self.shares.get(path.as_os_str())
    }

    /// Returns the shares at and above `path`, the innermost first.
    pub(super) fn iter_enclosing_shares(&self, path: &Path) -> impl Iterator<Item = &ShareRule> {
        path.ancestors().filter_map(|ancestor| self.get_share(ancestor))
    }

    /// Returns the shares below `path`, but not one at it.
    pub(super) fn iter_inner_shares<'a>(
        &'a self,
        path: &'a Path,
    ) -> impl Iterator<Item = &'a ShareRule> {
        let later_paths =
            self.share_paths.range::<Path, _>((Bound::Excluded(path), Bound::Unbounded));
        later_paths
            .take_while(move |inner| inner.starts_with(path))
            .filter_map(|inner| self.get_share(inner))
    }

    /// Returns whether exactly `path` is withdrawn.
    pub(super) fn is_withdrawn(&self, path: &Path) -> bool {
        self.is_in_set(&self.withdrawn_paths, path)
    }

    fn is_in_set(&self, set: &BTreeSet<KeyedHash>, path: &Path) -> bool {
        !set.is_empty() && self.iter_keys().any(|key| set.contains(&key.hash_path(path)))
    }

    /// Returns the keys under which a restriction may be stored, the current one first.
    pub(super) fn iter_keys(&self) -> impl Iterator<Item = &HashKey> {
        std::iter::once(&self.key).chain(&self.former_keys)
    }

    /// Returns the keyed hash of `path` under each key.
    pub(super) fn list_path_hashes(&self, path: &Path) -> Vec<KeyedHash> {
        self.iter_keys().map(|key| key.hash_path(path)).collect()
    }

    /// Returns the coverage of `path`, and the innermost share at or above it.
    pub(super) fn classify_path(&self, path: &Path) -> (Coverage, Option<&ShareRule>) {
        let Some(share) = self.iter_enclosing_shares(path).next() else {
            return (Coverage::Outside, None);
        };
        let root_len = share.path.as_os_str().len();
        let inner_paths = path.ancestors().take_while(|inner| inner.as_os_str().len() > root_len);
        let coverage = match inner_paths.filter(|inner| self.is_withdrawn(inner)).last() {
            None => Coverage::Shared,
            Some(withdrawn) if withdrawn == path => Coverage::Withdrawn,
            Some(_) => Coverage::BelowWithdrawn,
        };
        (coverage, Some(share))
    }

    /// Returns the share that decides on `path`, unless a withdrawal does.
    pub(super) fn find_share(&self, path: &Path) -> Option<&ShareRule> {
        let (coverage, share) = self.classify_path(path);
        share.filter(|_| coverage == Coverage::Shared)
    }

    /// Returns how many of the directories above the file at `path` are named to other nodes.
    ///
    /// A share inside another continues the names of the outer one, if both send them.
    pub(super) fn get_directory_depth(&self, path: &Path) -> u16 {
        let mut depth = 0;
        for (index, ancestor) in path.ancestors().enumerate() {
            if self.is_withdrawn(ancestor) || self.is_in_set(&self.unnamed_directories, ancestor) {
                break;
            }
            if let Some(share) = self.get_share(ancestor) {
                if !share.directory_names || !names::is_visible_below(ancestor, path) {
                    break;
                }
                depth = index.saturating_sub(1);
            }
        }
        depth.try_into().unwrap_or(u16::MAX)
    }

    /// Returns whether a new share at `path` sends directory names if the user does not say.
    pub(super) fn inherits_directory_names(&self, path: &Path) -> bool {
        for ancestor in path.ancestors() {
            if self.is_in_set(&self.unnamed_directories, ancestor) {
                return false;
            }
            if let Some(share) = self.get_share(ancestor) {
                return share.directory_names;
            }
        }
        true
    }

    pub(super) fn allocate_share_id(&self) -> u32 {
        self.iter_shares().map(|share| share.id + 1).max().unwrap_or(0)
    }

    /// Adds `share`, or replaces the one at its path.
    pub(super) fn insert_share(&mut self, share: ShareRule) {
        if share.directory_names {
            for fingerprint in self.list_path_hashes(&share.path) {
                self.unnamed_directories.remove(&fingerprint);
            }
        } else if !share.is_file {
            self.unnamed_directories.insert(self.key.hash_path(&share.path));
        }
        self.set_withdrawn(&share.path, false);
        self.share_paths.insert(share.path.clone());
        self.shares.insert(share.path.clone().into(), share);
    }

    /// Turns each option that is on in `old` and off in `new` off in the directory shares below `new`.
    pub(super) fn restrict_inner_shares(&mut self, old: &ShareRule, new: &ShareRule) {
        let inner_shares = self.iter_inner_shares(&new.path).filter(|inner| !inner.is_file);
        for mut inner in inner_shares.cloned().collect::<Vec<_>>() {
            inner.is_auto &= new.is_auto || !old.is_auto;
            inner.all_files &= new.all_files || !old.all_files;
            inner.directory_names &= new.directory_names || !old.directory_names;
            self.insert_share(inner);
        }
    }

    pub(super) fn remove_shares(&mut self, is_removed: impl Fn(&ShareRule) -> bool) {
        for (_, share) in self.shares.extract_if(|_, share| is_removed(share)) {
            self.share_paths.remove(&share.path);
            self.replaced_contents.retain(|_, id| *id != share.id);
        }
    }

    pub(super) fn set_withdrawn(&mut self, path: &Path, is_withdrawn: bool) {
        if is_withdrawn {
            self.withdrawn_paths.insert(self.key.hash_path(path));
        } else {
            for fingerprint in self.list_path_hashes(path) {
                self.withdrawn_paths.remove(&fingerprint);
            }
        }
    }
}

impl ShareRule {
    /// Returns whether a command on a directory takes the file at `path`, going by names alone.
    pub fn takes_path(&self, path: &Path) -> bool {
        names::is_visible_below(&self.path, path)
            && names::check_file_name(path, self.all_files).is_ok()
    }

    /// Returns whether the file at `path` is on another disk than the share, if both are present.
    pub fn is_on_inner_disk(&self, path: &Path) -> Option<bool> {
        Some(FileStat::read(path)?.device != FileStat::new(&self.path.metadata().ok()?).device)
    }

    /// Returns whether the path still leads to what was shared.
    pub(super) fn is_present(&self) -> bool {
        is_canonical(&self.path) && !(self.is_file && self.path.is_dir())
    }

    /// Returns the value for [`Self::directory_id`] of a share at `path`.
    pub(super) fn read_directory_id(path: &Path) -> Option<u64> {
        FileStat::new(&path.symlink_metadata().ok().filter(fs::Metadata::is_dir)?).get_exact_id()
    }

    /// Returns the device of the share's disk, unless that may be absent. The mount point of an
    /// absent disk is an empty directory, which is a file's parent if the share is a file.
    pub(super) fn read_device(&self) -> Option<u64> {
        let directory = if self.is_file { self.path.parent()? } else { &self.path };
        let is_deleted = |path: &&Path| {
            path.symlink_metadata().is_err_and(|error| error.kind() == ErrorKind::NotFound)
        };
        let nearest = directory.ancestors().find(|path| !is_deleted(path))?;
        let is_empty = fs::read_dir(nearest).ok()?.next().is_none();
        let is_on_own_disk = || {
            let (mount_point, disk_id) = identify_disk(nearest);
            // No other disk takes the place of the system's.
            let is_system_disk = mount_point.as_deref() == Some(Path::new("/"));
            mount_point == self.mount_point
                && (is_system_disk || (disk_id.is_some() && disk_id == self.disk_id))
        };
        let is_present = if nearest != directory {
            is_on_own_disk()
        } else {
            // Another empty directory at the path may be where the disk is mounted in future.
            !is_empty
                || (is_on_own_disk()
                    && (self.is_file || self.directory_id == Self::read_directory_id(directory)))
        };
        let metadata =
            fs::metadata(nearest).ok().filter(|_| is_present && is_canonical(nearest))?;
        Some(platform::get_device_and_inode(&metadata).0)
    }
}

/// Returns the values for [`ShareRule::mount_point`] and [`ShareRule::disk_id`] of the canonical `path`.
pub(super) fn identify_disk(path: &Path) -> (Option<PathBuf>, Option<u64>) {
    // A file system without that time reports 1970 or 1980.
    const MIN_CREATION_TIME: Duration = Duration::from_hours(20 * 365 * 24);
    let mount_point = find_mount_point(path);
    let created = fs::metadata(mount_point).and_then(|metadata| metadata.created()).ok();
    let created = created.and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    let disk_id =
        created.filter(|time| *time > MIN_CREATION_TIME).map(|time| time.as_nanos() as u64);
    (Some(mount_point.to_owned()), disk_id)
}

/// Returns where the disk of the canonical `path` is mounted, which may be the root.
fn find_mount_point(path: &Path) -> &Path {
    let is_mount_point = |path: &&Path| {
        path.parent().is_none() || platform::is_mount_point(path) || platform::is_mount_root(path)
    };
    path.ancestors().find(is_mount_point).unwrap_or(path)
}
