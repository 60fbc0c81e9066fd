//! The commands that change what is offered.

use std::collections::{BTreeMap, HashSet};
use std::fs;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::entry::{Download, Entry, Stamp};
use super::listing::decode_path;
use super::policy::{Policy, Rules};
use super::schedule::Consent;
use super::{Library, LocalFile, Offer, OmissionReason, ShareOptions, rules};
use crate::error::IoResultExt;
use crate::{Error, Event};

/// The most copies that a [`ShareRemoval`] lists.
const MAX_LISTED_COPY_COUNT: usize = 100;

/// A shared directory or file. The counts include the shares inside it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Share {
    /// The canonical path.
    pub path: PathBuf,
    /// Whether files that are not recordings are offered.
    pub all_files: bool,
    /// Whether the names of the directories below the share are sent.
    pub directory_names: bool,
    /// The number of files that are offered by name.
    pub file_count: u64,
    /// Their size, in bytes.
    pub size: u64,
    /// The number of files and directories that are left out, for each reason.
    pub omitted: BTreeMap<OmissionReason, u64>,
    /// Whether the share is being indexed.
    pub is_indexing: bool,
    /// Whether the path is absent, leads elsewhere, or is the empty mount point of an absent disk.
    pub is_missing: bool,
}

/// The result of [`Library::remove_share`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShareRemoval {
    /// The number of files that were offered at or below the path.
    pub file_count: u64,
    /// The number of files elsewhere that have the same content, and are still offered.
    pub copy_count: u64,
    /// The first 100 of those.
    pub copies: Vec<LocalFile>,
}

impl Library {
    /// Shares a directory or a file durably, or scans it again. Downloads in it join the library.
    ///
    /// Returns the canonical path of the share that covers `path`. [`Event::ShareProgress`] follows
    /// for it until it is indexed or removed.
    pub fn add_share(&self, path: &Path, options: ShareOptions) -> Result<PathBuf, Error> {
        let root = rules::check_share(path)?;
        let mut share_path = PathBuf::new();
        self.update_rules(|policy, rules| (*rules, share_path) = policy.add_share(&root, options))?;
        self.request_scan(&share_path, Consent::ShareDownloads(root));
        Ok(share_path)
    }

    /// Offers the withheld files at and below `path` with their new content.
    ///
    /// Returns the path of the share, as [`Self::add_share`] does.
    pub fn accept_changes(&self, path: &Path) -> Result<PathBuf, Error> {
        let target = self.resolve_known_path(path);
        let mut is_withheld = false;
        self.index.visit_slots(&[], |slot, _| {
            is_withheld |= slot.entry.is_withheld && slot.entry.path().starts_with(&target);
        });
        let policy = self.get_policy();
        let share_index = (policy.find_share(&target).filter(|_| is_withheld))
            .ok_or_else(|| Error::NotWithheld { path: path.to_owned() })?;
        let share_path = policy.shares()[share_index].path.clone();
        self.request_scan(&share_path, Consent::AcceptChanges(target));
        Ok(share_path)
    }

    fn request_scan(&self, share_path: &Path, consent: Consent) {
        self.schedule.restart_scan(|control| {
            control.consents.push(consent);
            if let Some(share) = control.shares.iter_mut().find(|share| share.root == share_path) {
                share.is_pending = true;
            }
            // The caller must not take the end of an earlier scan for the end of this one.
            self.events.retain(
                |event| !matches!(event, Event::ShareProgress { path, .. } if path == share_path),
            );
        });
    }

    /// Stops offering everything at and below `path`, durably and at once. The files stay on disk.
    pub fn remove_share(&self, path: &Path) -> Result<ShareRemoval, Error> {
        let target = self.resolve_known_path(path);
        let (mut removal, mut hashes, mut downloads) =
            (ShareRemoval::default(), HashSet::new(), Vec::new());
        let (policy, mut has_entries) = (self.get_policy(), false);
        self.index.visit_slots(&[], |slot, _| {
            if slot.entry.path().starts_with(&target) {
                has_entries |= slot.entry.download.is_some() || policy.is_shared(slot.entry.path());
                downloads.extend(slot.entry.download.map(|_| slot.entry.path.clone()));
                if self.resolve_offer(slot.current_offer()) != Offer::None {
                    removal.file_count += 1;
                    hashes.insert(slot.entry.hash);
                }
            }
        });
        let metadata = fs::symlink_metadata(&target).ok();
        // A mistyped name inside a share must not look like a success.
        let is_known = (metadata.is_some() && policy.find_rule(&target).is_some())
            || policy.shares().iter().any(|share| share.path.starts_with(&target))
            || has_entries;
        if !is_known {
            return Err(Error::NotShared { path: path.to_owned() });
        }

        let file_id = metadata.map(|data| Stamp::new(&data).file_id()).filter(|&id| id != 0);
        self.update_rules(|_, rules| rules.withdraw(&target, file_id))?;
        self.schedule.restart_scan(|control| {
            control.is_purge_requested = true;
            control.consents.retain(|consent| !consent.path().starts_with(&target));
        });
        if !downloads.is_empty() {
            let end_offer = |entry: &mut Entry| entry.download = Some(Download::NOT_OFFERED);
            downloads.iter().for_each(|path| self.index.update_entry(path, end_offer));
            self.index.flush().add_context("write", self.index.directory.path())?;
        }
        self.events.push(Event::LibraryChanged);

        self.index.visit_slots(&[], |slot, _| {
            let offer = self.resolve_offer(slot.current_offer());
            if offer != Offer::None && hashes.contains(&slot.entry.hash) {
                removal.copy_count += 1;
                if removal.copies.len() < MAX_LISTED_COPY_COUNT {
                    removal.copies.push(LocalFile::new(&slot.entry, offer));
                }
            }
        });
        Ok(removal)
    }

    /// Returns the path that the rules and the index use for what the user calls `path`.
    pub(super) fn resolve_known_path(&self, path: &Path) -> PathBuf {
        // A share that was replaced by a link is still named by its own path.
        let literal: PathBuf = path.components().collect();
        if self.get_policy().get_rule(literal.as_os_str()).is_some() {
            return literal;
        }
        let resolved = resolve_path(path);
        if resolved.exists() {
            return resolved;
        }
        // A name that is not valid Unicode comes back from the API in its decoded form.
        let mut original = None;
        self.index.visit_slots(&[], |slot, _| {
            if original.is_none() && slot.entry.path.to_str().is_none() {
                let mut ancestors = slot.entry.path().ancestors();
                original = ancestors.find(|path| decode_path(path) == resolved).map(Path::to_owned);
            }
        });
        original.unwrap_or(resolved)
    }

    pub(super) fn get_policy(&self) -> Arc<Policy> {
        self.schedule.lock().policy.clone()
    }

    /// Saves what `change` makes of the current rules, and then applies it.
    pub(super) fn update_rules(
        &self,
        change: impl FnOnce(&Policy, &mut Rules),
    ) -> Result<(), Error> {
        let _guard = self.policy_lock.lock();
        let current = self.get_policy();
        let mut rules = current.rules().clone();
        change(&current, &mut rules);
        if rules == *current.rules() {
            return Ok(());
        }
        let policy = Arc::new(Policy::new(rules));
        policy.save(&self.index.directory)?;
        self.schedule.restart_scan(|control| {
            self.index.catalog.write().set_policy(policy.clone());
            control.set_policy(policy);
        });
        self.events.push(Event::LibraryChanged);
        Ok(())
    }

    /// Returns the shares, in the order in which they were added.
    pub fn list_shares(&self) -> Vec<Share> {
        let control = self.schedule.lock();
        let catalog = self.index.catalog.read();
        let states = control.policy.shares().iter().zip(&control.shares).enumerate();
        let mut shares: Vec<Share> = states
            .map(|(index, (rule, state))| Share {
                path: rule.path.clone(),
                all_files: rule.all_files,
                directory_names: rule.directory_names,
                file_count: catalog.get_share_totals(index).file_count,
                size: catalog.get_share_totals(index).size,
                omitted: BTreeMap::new(),
                is_indexing: state.is_indexing(),
                is_missing: state.is_missing,
            })
            .collect();
        for state in &control.shares {
            for index in control.policy.iter_shares(&state.root) {
                for (&reason, count) in &state.omissions.counts {
                    *shares[index].omitted.entry(reason).or_default() += count;
                }
            }
        }
        drop((catalog, control));
        for share in &mut shares {
            share.is_missing |= !rules::is_canonical(&share.path);
        }
        shares
    }

    /// Returns whether a share is being hashed, or has not been scanned since it was added or loaded.
    pub fn is_indexing(&self) -> bool {
        self.schedule.lock().shares.iter().any(|share| share.is_indexing())
    }

    /// Returns whether the user has yet to be told that an upgrade narrowed what is offered.
    pub fn has_upgrade_notice(&self) -> bool {
        self.get_policy().rules().has_upgrade_notice
    }

    /// Records that the user has seen the notice of [`Self::has_upgrade_notice`].
    pub fn dismiss_upgrade_notice(&self) -> Result<(), Error> {
        self.update_rules(|_, rules| rules.has_upgrade_notice = false)
    }
}

/// Returns the canonical form of the absolute `path`, whose last names need not exist.
pub(super) fn resolve_path(path: &Path) -> PathBuf {
    let resolved = path.ancestors().find_map(|ancestor| {
        let rest = path.strip_prefix(ancestor).ok()?.components();
        let mut resolved = ancestor.canonicalize().ok()?;
        resolved.extend(rest.filter(|component| *component != Component::CurDir));
        Some(resolved)
    });
    resolved.unwrap_or_else(|| path.to_owned())
}
