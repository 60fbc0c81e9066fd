//! What a command asks for, and which files it therefore accepts. A preview shares both.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use vesna_proto::ContentHash;

use super::file_stat::FileStat;
use super::keyed_hash::KeyedHash;
use super::paths::{resolve_path, respell_below, restore_case};
use super::rules::{Coverage, Rules, identify_disk};
use super::state::{AcceptedFile, Exclusion, ShareRule};
use super::walk::find_walk_root;
use super::{Library, OmissionReason, names};
use crate::Error;

/// The options of a command. An absent one keeps the value that applies to the path now.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ShareOptions {
    /// Whether files that are not recordings are accepted. A new directory's default is `false`.
    pub all_files: Option<bool>,
    /// Whether the names of the directories below the share are sent. The default is `true`.
    pub directory_names: Option<bool>,
    /// Whether new recordings are accepted without a command. A new share's default is `false`.
    pub auto: Option<bool>,
    /// Files and directories in the share that are withdrawn before anything is offered.
    #[serde(with = "crate::path_format::list")]
    pub exclude: Vec<PathBuf>,
    /// Files and directories in the share that the command names too. A directory that is not
    /// withdrawn stands for each file in it.
    #[serde(with = "crate::path_format::list")]
    pub include: Vec<PathBuf>,
    /// Whether the downloads that are now in the share are accepted.
    pub downloads: bool,
    /// Whether files with flagged metadata are accepted.
    pub accepts_flagged: bool,
    /// The preview whose files alone are accepted, under the paths and in the states that it showed.
    /// It must be the last one.
    pub preview_id: Option<u64>,
    /// Whether nothing is accepted if the client has disconnected by the end of the hashing.
    pub cancels_on_disconnect: bool,
    /// The [`super::Acceptance::command_id`] of the first part of a command that accepts several
    /// paths. A content that an earlier part has replaced may have moved here, and is accepted.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub command_id: Option<u64>,
    /// The collection of the directory that gets the accepted files. They are accepted in the
    /// transaction that stores its edition, or not at all.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub collection: Option<CollectionOptions>,
}

/// The arguments of [`Library::publish_collection`] beside the directory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct CollectionOptions {
    /// The default is that of [`Library::get_default_title`].
    pub title: Option<String>,
    /// Whether the user's key signs it.
    pub sign: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RequestKind {
    /// It may create a share, change its options and end withdrawals.
    Share,
    /// It only accepts files in a share.
    Accept,
}

/// A command with canonical paths.
pub(super) struct Request {
    pub(super) kind: RequestKind,
    pub(super) root: PathBuf,
    pub(super) options: ShareOptions,
    /// The files that are named, and the directories that stand for their files.
    pub(super) named_paths: HashSet<PathBuf>,
    /// The withdrawals that end for the files below `root`.
    readmitted_paths: HashSet<KeyedHash>,
    /// It does not end an exclusion from this transaction or a later one.
    pub(super) first_serial: u64,
}

/// A file below the root of a [`Request`].
pub(super) struct Candidate<'a> {
    pub(super) path: &'a Path,
    pub(super) stat: FileStat,
    /// `None` if a preview has not hashed the file.
    pub(super) hash: Option<ContentHash>,
    pub(super) entry: Option<AcceptedFile>,
    pub(super) exclusion: Option<Exclusion>,
    /// Whether the path had an entry with this content until a withdrawal.
    pub(super) was_accepted: bool,
    /// Whether the share takes files with its name extension.
    pub(super) has_shared_type: bool,
    pub(super) is_download: bool,
    pub(super) is_flagged: bool,
    /// Whether it waits for the time of a publication.
    pub(super) is_scheduled: bool,
}

impl Library {
    /// Validates a command, and resolves its paths.
    pub(super) fn resolve_request(
        &self,
        kind: RequestKind,
        path: &Path,
        mut options: ShareOptions,
    ) -> Result<Request, Error> {
        let existing_path = if path.exists() { path.to_owned() } else { resolve_path(path) };
        let root = names::check_share(&existing_path)?;
        let root = self.respell_path(&root).unwrap_or_else(|| restore_case(&root));
        let resolve_inner_path = |path: &Path| {
            respell_below(&root, &resolve_path(path)).filter(|resolved| resolved.exists())
        };
        for path in &mut options.exclude {
            *path = (resolve_inner_path(path).filter(|resolved| *resolved != root))
                .ok_or_else(|| Error::ExclusionNotInShare { path: path.clone() })?;
        }
        for path in &mut options.include {
            *path = resolve_inner_path(path)
                .ok_or_else(|| Error::InclusionNotInShare { path: path.clone() })?;
        }
        let rules = self.get_rules();
        let mut named_paths: HashSet<PathBuf> = (options.include.iter())
            .filter(|path| path.is_file() || !rules.is_withdrawn(path))
            .cloned()
            .collect();
        if root.is_file() {
            named_paths.insert(root.clone());
        }
        let mut readmitted_paths: HashSet<KeyedHash> =
            options.include.iter().flat_map(|path| rules.list_path_hashes(path)).collect();
        if kind == RequestKind::Share {
            readmitted_paths.extend(rules.list_path_hashes(&root));
            // A withdrawal above the root may have ended while these files were still withdrawn.
            let is_below_withdrawn = rules.classify_path(&root).0 == Coverage::BelowWithdrawn;
            let ancestors =
                root.ancestors().filter(|path| is_below_withdrawn || !rules.is_withdrawn(path));
            readmitted_paths.extend(ancestors.flat_map(|path| rules.list_path_hashes(path)));
            // Only a new share stands for them, so that a repeated command accepts no later download.
            options.downloads |=
                rules.get_share(&root).is_none() && self.is_download_directory(&root);
        } else if rules.find_share(&root).is_none() || find_walk_root(&rules, &root) != root {
            return Err(Error::NotShared { path: path.to_owned() });
        }
        Ok(Request { kind, root, options, named_paths, readmitted_paths, first_serial: u64::MAX })
    }
}

impl Request {
    /// Applies the command to `rules`, but for its exclusions and `--auto`. Returns the share that
    /// then takes the root.
    pub(super) fn update_rules(&self, rules: &mut Rules) -> Result<ShareRule, Error> {
        let Self { root, options, .. } = self;
        let was_withdrawn = rules.is_withdrawn(root);
        options.include.iter().for_each(|path| rules.set_withdrawn(path, false));
        if self.kind == RequestKind::Accept {
            return rules.find_share(root).cloned().ok_or(Error::NotShared { path: root.clone() });
        }
        rules.set_withdrawn(root, false);
        let is_file = root.is_file();
        let current = rules.find_share(root).cloned();
        let has_options = options.all_files.is_some()
            || options.directory_names.is_some()
            || options.auto.is_some();
        let has_names_of =
            |outer: &ShareRule| rules.inherits_directory_names(root) == outer.directory_names;
        if let Some(outer) = current.as_ref().filter(|share| share.path != *root && !has_options)
            && names::is_visible_below(&outer.path, root)
            && find_walk_root(rules, root) == root
            && (is_file || root.to_str().is_none() || (was_withdrawn && has_names_of(outer)))
        {
            return Ok(outer.clone());
        }
        if root.to_str().is_none() {
            return Err(Error::ShareNotUnicode { path: root.clone() });
        }
        let existing = rules.get_share(root);
        // The empty mount point of an absent disk must not take that disk's place, unless the user
        // asks for the recordings that appear in it.
        let absent_share =
            existing.filter(|share| options.auto != Some(true) && share.read_device().is_none());
        let current = current.filter(|share| !share.is_file);
        let was_auto = current.as_ref().is_some_and(|share| share.is_auto);
        let had_all_files = current.as_ref().is_some_and(|share| share.all_files);
        let (mount_point, disk_id) = match existing.filter(|share| share.read_device().is_none()) {
            Some(share) => (share.mount_point.clone(), share.disk_id),
            None => identify_disk(root),
        };
        let share = ShareRule {
            id: existing.map_or_else(|| rules.allocate_share_id(), |share| share.id),
            path: root.clone(),
            is_file,
            // Naming a file asks for it, whatever its extension.
            all_files: is_file || options.all_files.unwrap_or(had_all_files),
            directory_names: (options.directory_names)
                .unwrap_or_else(|| rules.inherits_directory_names(root)),
            is_auto: was_auto && !is_file && options.auto != Some(false),
            directory_id: match absent_share {
                Some(share) => share.directory_id,
                None => ShareRule::read_directory_id(root),
            },
            mount_point,
            disk_id,
            was_replaced: options.directory_names != Some(true)
                && existing.is_some_and(|share| share.was_replaced),
        };
        if let Some(old) = current {
            rules.restrict_inner_shares(&old, &share);
        }
        rules.insert_share(share.clone());
        Ok(share)
    }

    /// Returns the exclusion that remains for the content of a file at `path` after the command.
    pub(super) fn reduce_exclusion(&self, path: &Path, exclusion: &Exclusion) -> Option<Exclusion> {
        if exclusion.serial >= self.first_serial {
            return Some(exclusion.clone());
        }
        let mut exclusion = exclusion.clone();
        exclusion.paths.retain(|path| !self.readmitted_paths.contains(path));
        exclusion.is_replaced &=
            self.options.command_id.is_none_or(|id| exclusion.serial < id.max(1));
        (exclusion.covers_copies() && !self.is_named(path)).then_some(exclusion)
    }

    pub(super) fn is_named(&self, path: &Path) -> bool {
        !self.named_paths.is_empty() && path.ancestors().any(|path| self.named_paths.contains(path))
    }

    /// Returns why the command does not accept `file`.
    pub(super) fn check_candidate(&self, file: &Candidate<'_>) -> Result<(), OmissionReason> {
        let has_entry = file.hash.is_some() && file.hash == file.entry.map(|entry| entry.hash);
        if file.is_scheduled && !has_entry {
            return Err(OmissionReason::Scheduled);
        }
        let is_known = has_entry || file.was_accepted;
        if !(file.has_shared_type
            || is_known
            || file.entry.is_some()
            || self.named_paths.contains(file.path))
        {
            return Err(OmissionReason::NotRecording);
        }
        if file.exclusion.as_ref().and_then(|old| self.reduce_exclusion(file.path, old)).is_some() {
            return Err(OmissionReason::WithdrawnCopy);
        }
        if is_known || self.is_named(file.path) {
            return Ok(());
        }
        if file
            .entry
            .zip(file.hash)
            .is_some_and(|(entry, hash)| entry.is_damaged_by(hash, file.stat))
        {
            return Err(OmissionReason::Changed);
        }
        if file.is_download {
            return if self.options.downloads { Ok(()) } else { Err(OmissionReason::Download) };
        }
        if file.is_flagged && !self.options.accepts_flagged {
            return Err(OmissionReason::Unreviewed);
        }
        Ok(())
    }
}
