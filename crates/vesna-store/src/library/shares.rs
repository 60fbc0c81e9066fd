//! The commands that change what is offered.

use std::collections::{BTreeMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::entry::{Download, Entry};
use super::paths::resolve_path;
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
        let (root, options) = self.check_request(path, options)?;
        let mut share_path = PathBuf::new();
        self.update_rules(|policy, rules| {
            (*rules, share_path) = policy.add_share(&root, &options)
        })?;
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
        // A mistyped name inside a share must not look like a success.
        let is_known = (target.exists() && policy.find_rule(&target).is_some())
            || policy.shares().iter().any(|share| share.path.starts_with(&target))
            || has_entries;
        if !is_known {
            return Err(Error::NotShared { path: path.to_owned() });
        }

        self.update_rules(|_, rules| rules.withdraw(&target))?;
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
        match self.get_policy().get_rule(literal.as_os_str()) {
            Some(_) => literal,
            None => resolve_path(path),
        }
    }

    /// Returns the canonical form of `path` and of the paths that `options` exclude from it.
    pub(super) fn check_request(
        &self,
        path: &Path,
        options: ShareOptions,
    ) -> Result<(PathBuf, ShareOptions), Error> {
        let root =
            rules::check_share(&if path.exists() { path.to_owned() } else { resolve_path(path) })?;
        let check_excluded_path = |path: PathBuf| {
            let resolved = resolve_path(&path);
            let is_valid = resolved.exists() && resolved.starts_with(&root) && resolved != root;
            if is_valid { Ok(resolved) } else { Err(Error::ExclusionNotInShare { path }) }
        };
        let exclude =
            options.exclude.into_iter().map(check_excluded_path).collect::<Result<_, _>>()?;
        let options = ShareOptions { exclude, ..options };
        // A share's own path is stored as text. A path in another share can be offered again.
        if self.get_policy().add_share(&root, &options).1.to_str().is_none() {
            return Err(Error::ShareNotUnicode { path: path.to_owned() });
        }
        Ok((root, options))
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
        let policy = control.policy.clone();
        drop((catalog, control));
        for (share, rule) in shares.iter_mut().zip(policy.shares()) {
            share.is_missing |= !rule.is_present();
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
