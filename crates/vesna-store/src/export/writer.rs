//! Writes an export, or completes and updates one.
//!
//! It replaces only the manifest, and deletes only its own temporary files, since the disk may have
//! the last copy of a recording. A file gets its name when it is verified and flushed.

use std::cmp::Ordering;
use std::collections::HashSet;
use std::fs::{self, File, FileTimes};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use tempfile::TempPath;

use super::manifest::MANIFEST_NAME;
use super::scan::{MeteredReader, scan_directory};
use super::{CopyStage, MAX_NAMED_COUNT, Manifest, ProgressListener, split_member_path};
use crate::cipher::generate_bytes;
use crate::error::{ExportError, IoResultExt};
use crate::file_name::NameLimit;
use crate::{CollectionMember, Error, Resolution, StableLink, file_name, platform};

const TEMPORARY_PREFIX: &str = ".vesna-export-";

/// The time of every exported file, since the Unix epoch: 2000-01-01, which FAT can store.
const FILE_TIME: Duration = Duration::from_secs(946_684_800);

/// An edition, and where this node has its files.
pub struct ExportPlan {
    pub(crate) manifest: Manifest,
    /// One element for each member.
    pub(crate) sources: Vec<FileSource>,
    pub(crate) is_superseded: bool,
}

#[derive(PartialEq, Eq)]
pub(crate) enum FileSource {
    Path(PathBuf),
    /// The export has the file only if it is on the removable disk already.
    Absent,
    /// The publisher has retracted the file, or the user has withdrawn it.
    Excluded,
}

/// What an export has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportSummary {
    /// Its directory.
    #[serde(serialize_with = "crate::library::serialize_path_lossily")]
    pub path: PathBuf,
    /// The stable link of its edition.
    pub stable_link: StableLink,
    /// The number of its files.
    pub file_count: usize,
    /// Their size, in bytes.
    pub total_size: u64,
    /// The number of listed files that it lacks: not downloaded, missing, withdrawn or retracted.
    pub omitted_count: usize,
    /// Whether this node knows of a newer edition.
    pub is_superseded: bool,
    /// The number of files in the directory that are not part of it, as those of an earlier edition.
    pub other_count: usize,
    /// The first of those, relative to `path`.
    pub other_paths: Vec<String>,
}

impl ExportPlan {
    /// Writes the export into a directory in `parent`, which is named after the title.
    pub fn write(self, parent: &Path, listener: ProgressListener) -> Result<ExportSummary, Error> {
        let parent = parent.canonicalize().add_context("write in", parent)?;
        let (directory, has_manifest) = self.select_directory(&parent, listener)?;
        let Self { mut manifest, sources, is_superseded } = self;
        let members = manifest.collection.members.clone();
        let mut scan = scan_directory(&directory, members.iter(), listener)?;
        let mut copies = Vec::new();
        for (index, (member, source)) in members.iter().zip(sources).enumerate() {
            let paths = scan.paths.get_mut(&member.hash).filter(|_| source != FileSource::Excluded);
            match (paths.and_then(Vec::pop), source) {
                (Some(_), _) => {}
                (None, FileSource::Path(path)) => copies.push((index, member, path)),
                (None, _) => _ = manifest.omitted_indexes.insert(index),
            }
        }
        delete_temporary_files(&directory);
        let total_bytes = copies.iter().map(|(_, member, _)| member.size).sum();
        check_free_space(&parent, total_bytes + manifest.encode().len() as u64)?;

        platform::create_durable_directory(&directory).add_context("create", &directory)?;
        let mut writer = FileWriter::new(&directory);
        // After an interruption, a new export names its missing files, and an updated one is still valid.
        if !has_manifest {
            writer.write_manifest(&manifest)?;
        }
        // On FAT, a file `a` would keep the directory `A` from being created.
        copies.iter().try_for_each(|(_, member, _)| writer.create_parent(member).map(drop))?;
        let mut reader = MeteredReader::new(CopyStage::Copying, total_bytes, listener);
        let mut changed_path = None;
        for (index, member, source) in copies {
            if !writer.write_member(&mut reader, member, &source)? {
                manifest.omitted_indexes.insert(index);
                changed_path.get_or_insert(source);
            }
        }
        writer.write_manifest(&manifest)?;
        if let Some(path) = changed_path {
            return Err(ExportError::ExportSourceChanged { path }.into());
        }
        let mut other_paths = scan.other_paths;
        other_paths.extend(scan.paths.into_values().flatten());
        other_paths.sort();
        let to_relative =
            |path: &PathBuf| Some(path.strip_prefix(&directory).ok()?.display().to_string());
        Ok(ExportSummary {
            file_count: manifest.iter_members().count(),
            total_size: manifest.iter_members().map(|member| member.size).sum(),
            omitted_count: manifest.omitted_indexes.len(),
            stable_link: manifest.resolution.link,
            is_superseded,
            other_count: other_paths.len(),
            other_paths: other_paths.iter().take(MAX_NAMED_COUNT).filter_map(to_relative).collect(),
            path: directory,
        })
    }

    /// Returns the first directory in `parent` that is unused or has an export of the same programme,
    /// and whether it has a valid manifest. If `parent` has such an export itself, that is the result.
    fn select_directory(
        &self,
        parent: &Path,
        listener: ProgressListener,
    ) -> Result<(PathBuf, bool), Error> {
        let collection = &self.manifest.collection;
        let title = file_name::sanitize_name(&collection.title);
        let names = file_name::iter_directory_candidates(title, NameLimit::probe(parent));
        for path in [parent.to_owned()].into_iter().chain(names.map(|name| parent.join(name))) {
            match Manifest::read(&path) {
                Ok(old) => match self.compare_editions(&old) {
                    None => {}
                    Some(Ordering::Less) => return Err(ExportError::ExportIsNewer { path }.into()),
                    Some(_) => return Ok((path, true)),
                },
                // Only its files tell whose export a directory with a damaged manifest is.
                Err(Error::Export(ExportError::ExportDamaged { .. })) => {
                    let scan = scan_directory(&path, collection.members.iter(), listener)?;
                    if collection.members.iter().any(|member| scan.paths.contains_key(&member.hash))
                    {
                        return Ok((path, false));
                    }
                }
                Err(_) if path != parent && is_unused(&path) => return Ok((path, false)),
                Err(_) => {}
            }
        }
        Err(Error::DestinationExists { path: parent.to_owned() })
    }

    /// Orders this edition after or before that of `old`, if both are of one programme: they have one
    /// title, and one key or keys that redirects connect.
    fn compare_editions(&self, old: &Manifest) -> Option<Ordering> {
        let new = &self.manifest;
        let (link, old_link) = (new.collection.to_stable_link()?, old.collection.to_stable_link()?);
        if link == old_link {
            return Some(new.collection.serial.cmp(&old.collection.serial));
        }
        let old_keys = old.resolution.list_keys();
        let common_key = new.resolution.list_keys().into_iter().find(|key| old_keys.contains(key));
        let key = common_key.filter(|_| link.title == old_link.title)?;
        let mut resolution = Resolution::new(StableLink { key, title: link.title });
        resolution.merge(old.resolution.statements.iter().chain(&new.resolution.statements));
        Some(if resolution.get_last_key() == old_link.key {
            Ordering::Less
        } else {
            Ordering::Greater
        })
    }
}

/// Writes the files of one export.
struct FileWriter<'a> {
    directory: &'a Path,
    name_limit: NameLimit,
    /// In lower case, so that the export can be copied to a file system that ignores case.
    written_paths: HashSet<String>,
}

impl<'a> FileWriter<'a> {
    fn new(directory: &'a Path) -> Self {
        Self { directory, name_limit: NameLimit::probe(directory), written_paths: HashSet::new() }
    }

    fn write_manifest(&self, manifest: &Manifest) -> Result<(), Error> {
        let path = self.directory.join(MANIFEST_NAME);
        let write = || {
            let (mut file, temporary_path) = self.create_temporary_file()?;
            file.write_all(&manifest.encode())?;
            finish_file(file)?;
            temporary_path.persist(&path)?;
            platform::sync_parent(&path)
        };
        write().add_context("write", &path)
    }

    /// Returns the directory for `member`. It leaves the export through no symbolic link.
    fn create_parent(&self, member: &CollectionMember) -> Result<PathBuf, Error> {
        let mut path = self.directory.to_owned();
        for name in file_name::sanitize_directory(split_member_path(member).0) {
            let mut names = file_name::iter_directory_candidates(name, self.name_limit);
            let is_usable = |name: &String| {
                path.join(name).symlink_metadata().ok().is_none_or(|metadata| metadata.is_dir())
            };
            path.extend(names.find(is_usable));
            platform::create_durable_directory(&path).add_context("create", &path)?;
        }
        Ok(path)
    }

    /// Copies `source`, and returns whether that had the content of `member`.
    fn write_member(
        &mut self,
        reader: &mut MeteredReader,
        member: &CollectionMember,
        source: &Path,
    ) -> Result<bool, Error> {
        let parent = self.create_parent(member)?;
        let name = file_name::sanitize_name(split_member_path(member).1);
        let mut paths =
            file_name::iter_candidates(&name, self.name_limit).map(|name| parent.join(name));
        let is_free = |path: &PathBuf| {
            path.symlink_metadata().is_err()
                && self.written_paths.insert(path.to_string_lossy().to_lowercase())
        };
        let path = paths.find(is_free).ok_or(Error::DestinationExists { path: parent.clone() })?;
        let mut write = || {
            let (file, temporary_path) = self.create_temporary_file()?;
            if reader.copy_file(source, member.size, &file)? != Some(member.hash) {
                return Ok(false);
            }
            finish_file(file)?;
            platform::rename_without_replacing(&temporary_path, &path)?;
            platform::sync_parent(&path).map(|()| true)
        };
        write().add_context("write", &path)
    }

    /// The file has the default permissions, since another user reads it.
    fn create_temporary_file(&self) -> io::Result<(File, TempPath)> {
        let name = format!("{TEMPORARY_PREFIX}{}", hex::encode(generate_bytes::<8>()?));
        let path = self.directory.join(name);
        Ok((File::create_new(&path)?, TempPath::try_from_path(path)?))
    }
}

/// Hides when `file` was written, if its file system allows that, and flushes it.
fn finish_file(file: File) -> io::Result<()> {
    let time = SystemTime::UNIX_EPOCH + FILE_TIME;
    let _ = file.set_times(FileTimes::new().set_accessed(time).set_modified(time));
    file.sync_all()
}

fn is_temporary(entry: &fs::DirEntry) -> bool {
    entry.file_name().as_encoded_bytes().starts_with(TEMPORARY_PREFIX.as_bytes())
}

/// Returns whether `path` is absent, or a directory with nothing but temporary files.
fn is_unused(path: &Path) -> bool {
    path.symlink_metadata().ok().is_none_or(|metadata| {
        metadata.is_dir()
            && fs::read_dir(path)
                .is_ok_and(|mut all| all.all(|it| it.is_ok_and(|it| is_temporary(&it))))
    })
}

fn delete_temporary_files(directory: &Path) {
    for entry in fs::read_dir(directory).into_iter().flatten().flatten().filter(is_temporary) {
        let _ = fs::remove_file(entry.path());
    }
}

fn check_free_space(directory: &Path, size: u64) -> Result<(), ExportError> {
    match size.saturating_sub(platform::get_free_space(directory).unwrap_or(u64::MAX)) {
        0 => Ok(()),
        missing_bytes => Err(ExportError::ExportTooLarge {
            path: directory.to_owned(),
            missing_mb: missing_bytes.div_ceil(1_000_000),
        }),
    }
}
