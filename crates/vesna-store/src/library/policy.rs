//! The one place that decides how a file is offered.
//!
//! Shares and withdrawals are rules on paths, and the rule with the longest path decides. A file
//! that a share takes is offered unless its content is restricted.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::ffi::OsStr;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf, is_separator};

use serde::{Deserialize, Serialize};
use vesna_downloads::get_retracted_directory;

use super::entry::{Entry, is_exact_id};
use super::fingerprint::{Fingerprint, FingerprintKey, Subject};
use super::migration::{WithdrawalV2, migrate_list_of_paths};
use super::restrictions::Restrictions;
use super::{OmissionReason, rules};
use crate::{DataDirectory, DocumentFormat, Error, SHARES};

/// For how long a completed download is offered, in seconds. The time is drawn at random, so that
/// the end of the offer does not give away when the download completed.
pub(super) const DOWNLOAD_OFFER_DURATION_S: RangeInclusive<u64> = 20 * 60..=60 * 60;

pub(super) const FORMAT: DocumentFormat =
    DocumentFormat::new(SHARES, &[migrate_list_of_paths, Some]);

/// How other nodes can get a file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Offer {
    /// They cannot.
    #[default]
    None,
    /// Only a node that knows the hash can, and it gets no name, directory or tags.
    ByHash {
        /// The end of the offer, in seconds since the Unix epoch.
        until_unix_s: u64,
    },
    /// It is found by its words and by its hash.
    ByName,
}

impl Offer {
    /// Ends an offer whose time has passed, or that a clock which was set back would prolong.
    pub(super) fn expire(self, now_unix_s: u64) -> Self {
        let valid_ends = now_unix_s + 1..=now_unix_s + DOWNLOAD_OFFER_DURATION_S.end();
        match self {
            Self::ByHash { until_unix_s } if !valid_ends.contains(&until_unix_s) => Self::None,
            offer => offer,
        }
    }
}

/// The options of a share. An absent one keeps the value that applies to the path now.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ShareOptions {
    /// Whether files that are not recordings are offered. A new directory's default is `false`.
    pub all_files: Option<bool>,
    /// Whether the names of the directories below the share are sent. The default is `true`.
    pub directory_names: Option<bool>,
    /// Files and directories in the share that are withdrawn before anything is offered.
    #[serde(with = "crate::path_format::list")]
    pub exclude: Vec<PathBuf>,
    /// Files and directories in the share that are offered although they were left out, withdrawn,
    /// downloaded or not yet accepted.
    #[serde(with = "crate::path_format::list")]
    pub include: Vec<PathBuf>,
    /// Whether the downloads that are now in the share join the library.
    pub downloads: bool,
    /// Whether a new share accepts the metadata of only those files that the last preview showed.
    pub previewed: bool,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ShareRule {
    pub(super) path: PathBuf,
    pub(super) all_files: bool,
    pub(super) directory_names: bool,
    /// Whether the user named one file. A directory that takes its place is not shared.
    #[serde(default)]
    pub(super) is_file: bool,
    /// Recognizes the directory or the file after a rename: see [`Self::read_file_id`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(super) file_id: Option<u64>,
    /// The exact identifiers of the directories that had `path` before, and that no walk has found.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub(super) former_ids: BTreeSet<u64>,
    /// Whether the user has withdrawn something in it. A later edition of its collection may have
    /// that recording under another name and hash, so none joins the library.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub(super) has_withdrawal: bool,
}

impl ShareRule {
    /// Returns the subjects by which its options are found after its removal.
    pub(super) fn iter_subjects(&self) -> impl Iterator<Item = Subject<'_>> {
        let file_ids = self.iter_file_ids().filter(|&id| is_exact_id(id)).map(Subject::ShareId);
        std::iter::once(Subject::Share(&self.path)).chain(file_ids)
    }

    /// Returns [`Self::file_id`] and [`Self::former_ids`].
    pub(super) fn iter_file_ids(&self) -> impl Iterator<Item = u64> {
        self.file_id.iter().chain(&self.former_ids).copied()
    }

    /// Returns whether the path still leads to what was shared.
    pub(super) fn is_present(&self) -> bool {
        rules::is_canonical(&self.path) && !(self.is_file && self.path.is_dir())
    }
}

/// The shares, as they are stored.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Rules {
    /// In the order in which they were added.
    pub(super) shares: Vec<ShareRule>,
    /// Present until the restrictions are first stored, which then take these over.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub(super) withdrawals: Option<Vec<WithdrawalV2>>,
    /// Whether the user has yet to be told that an upgrade narrowed what is offered.
    pub(super) has_upgrade_notice: bool,
}

impl Default for Rules {
    fn default() -> Self {
        Self { shares: Vec::new(), withdrawals: Some(Vec::new()), has_upgrade_notice: false }
    }
}

impl Rules {
    /// Sets [`ShareRule::has_withdrawal`] in the shares that contain `path`, or did before its retraction.
    pub(super) fn record_withdrawal(&mut self, path: &Path) {
        for share in &mut self.shares {
            share.has_withdrawal |= path.starts_with(&share.path)
                || path.starts_with(get_retracted_directory(&share.path));
        }
    }

    pub(super) fn load(directory: &DataDirectory) -> Result<Self, Error> {
        Ok(directory.load(FORMAT)?.unwrap_or_default())
    }

    pub(super) fn save(&self, directory: &DataDirectory) -> Result<(), Error> {
        directory.save(FORMAT, self)
    }
}

/// What a rule says about the paths at and below its own.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Rule {
    /// The index is into [`Rules::shares`].
    Share(usize),
    Withdrawn,
}

#[derive(Default, PartialEq, Eq)]
pub(super) struct Policy {
    rules: Rules,
    share_indexes: HashMap<Vec<u8>, usize>,
    /// The index of the shared directory with each [`ShareRule::file_id`], or else former one.
    indexes_by_id: HashMap<u64, usize>,
    /// The lengths of the shares' paths, sorted.
    path_lens: Vec<usize>,
    key: FingerprintKey,
    /// The withdrawn paths and file identifiers, and the hard links that are exempt from those.
    withdrawn: HashSet<Fingerprint>,
}

impl Policy {
    pub(super) fn new(rules: Rules, restrictions: &Restrictions) -> Self {
        let paths = rules.shares.iter().map(|share| share.path.as_os_str().as_encoded_bytes());
        let share_indexes: HashMap<Vec<u8>, usize> = paths.map(Vec::from).zip(0..).collect();
        let mut path_lens: Vec<usize> = share_indexes.keys().map(Vec::len).collect();
        path_lens.sort_unstable();
        let (key, withdrawn) = (restrictions.key(), restrictions.list_withdrawn_identifiers());
        let directories = rules.shares.iter().zip(0..).filter(|(share, _)| !share.is_file);
        let former_ids = (directories.clone())
            .flat_map(|(share, index)| share.former_ids.iter().map(move |&id| (id, index)));
        let current_ids = directories.filter_map(|(share, index)| Some((share.file_id?, index)));
        let indexes_by_id = former_ids.chain(current_ids).collect();
        Self { rules, share_indexes, indexes_by_id, path_lens, key, withdrawn }
    }

    pub(super) fn rules(&self) -> &Rules {
        &self.rules
    }

    pub(super) fn shares(&self) -> &[ShareRule] {
        &self.rules.shares
    }

    /// Returns how `entry` is offered while its file is unchanged. `reason` is its restriction.
    pub(super) fn decide_offer(
        &self,
        entry: &Entry,
        reason: Option<OmissionReason>,
        restrictions: &Restrictions,
    ) -> Offer {
        let path = entry.path();
        match reason {
            Some(OmissionReason::Download)
                if self.find_rule(path) != Some(Rule::Withdrawn)
                    && !path.file_name().is_some_and(rules::is_hidden) =>
            {
                let content = restrictions.compute_fingerprint(Subject::Content(entry.hash()));
                (restrictions.get_download(&entry.path))
                    .filter(|record| record.content == content)
                    .and_then(|record| record.offered_until_unix_s)
                    .map_or(Offer::None, |until_unix_s| Offer::ByHash { until_unix_s })
            }
            // A description that another rule or version produced may say too much.
            None if self.is_shared(path)
                && entry.has_current_tags()
                && entry.directory_depth == self.get_directory_depth(path) =>
            {
                Offer::ByName
            }
            _ => Offer::None,
        }
    }

    /// Returns the rule for exactly `path`.
    pub(super) fn get_rule(&self, path: &OsStr) -> Option<Rule> {
        self.get_rule_by_bytes(path.as_encoded_bytes())
    }

    /// This runs for every ancestor of every file at start, so it hashes `path` only if it must.
    fn get_rule_by_bytes(&self, path: &[u8]) -> Option<Rule> {
        if self.is_withdrawn(Subject::Path(path)) {
            return Some(Rule::Withdrawn);
        }
        self.path_lens.binary_search(&path.len()).ok()?;
        self.share_indexes.get(path).copied().map(Rule::Share)
    }

    /// Returns whether `subject`, a path or a file identifier, is itself withdrawn.
    pub(super) fn is_withdrawn(&self, subject: Subject<'_>) -> bool {
        self.has_withdrawals() && self.withdrawn.contains(&self.key.compute_fingerprint(subject))
    }

    /// See [`Subject::SharedLink`].
    pub(super) fn is_shared_link(&self, path: &Path, file_id: u64) -> bool {
        self.withdrawn.contains(&self.key.compute_fingerprint(Subject::SharedLink(path, file_id)))
    }

    /// Returns the rules at and above `path`, the deciding one first.
    fn iter_rules<'a>(&'a self, path: &'a Path) -> impl Iterator<Item = Rule> + 'a {
        let bytes = path.as_os_str().as_encoded_bytes();
        (1..=bytes.len()).rev().filter_map(move |len| {
            let (ancestor, rest) = bytes.split_at(len);
            let is_separator = |byte: &u8| is_separator(char::from(*byte));
            // Only the root of a drive ends in a separator.
            let is_boundary = rest.first().is_none_or(is_separator)
                || (ancestor.last().is_some_and(is_separator) && self.path_lens.contains(&len));
            is_boundary.then(|| self.get_rule_by_bytes(ancestor))?
        })
    }

    pub(super) fn find_rule(&self, path: &Path) -> Option<Rule> {
        self.iter_rules(path).next()
    }

    /// Returns the index of the share that decides on `path`.
    pub(super) fn find_share(&self, path: &Path) -> Option<usize> {
        match self.find_rule(path)? {
            Rule::Share(index) => Some(index),
            Rule::Withdrawn => None,
        }
    }

    pub(super) fn find_share_by_id(&self, file_id: u64) -> Option<&ShareRule> {
        Some(&self.shares()[*self.indexes_by_id.get(&file_id)?])
    }

    /// Returns the indexes of all shares at and above `path`.
    pub(super) fn iter_shares<'a>(&'a self, path: &'a Path) -> impl Iterator<Item = usize> + 'a {
        self.iter_rules(path).filter_map(|rule| match rule {
            Rule::Share(index) => Some(index),
            Rule::Withdrawn => None,
        })
    }

    /// Returns the directories above `path` and below the share that decides on it, innermost first.
    pub(super) fn iter_inner_directories<'a>(
        &self,
        path: &'a Path,
    ) -> impl Iterator<Item = &'a Path> + use<'a> {
        let root = self.find_share(path).map_or(path, |index| &self.shares()[index].path);
        let root_len = root.as_os_str().len();
        path.ancestors().skip(1).take_while(move |path| path.as_os_str().len() > root_len)
    }

    pub(super) fn has_withdrawals(&self) -> bool {
        !self.withdrawn.is_empty()
    }

    /// Returns whether a share takes the file at `path`, going by names alone.
    pub(super) fn is_shared(&self, path: &Path) -> bool {
        self.find_share(path).map(|index| &self.shares()[index]).is_some_and(|share| {
            rules::is_visible_below(&share.path, path)
                && rules::check_file_name(path, share.all_files).is_ok()
        })
    }

    /// Returns how many of the directories above the file at `path` are named to other nodes.
    ///
    /// A share inside another continues the names of the outer one, if both send them.
    pub(super) fn get_directory_depth(&self, path: &Path) -> u16 {
        let roots = self.iter_rules(path).map_while(|rule| match rule {
            Rule::Share(index) => Some(&self.shares()[index]).filter(|share| share.directory_names),
            Rule::Withdrawn => None,
        });
        let root = roots.take_while(|share| rules::is_visible_below(&share.path, path)).last();
        let name_count = root.map_or(0, |share| rules::iter_names_below(&share.path, path).count());
        name_count.saturating_sub(1).try_into().unwrap_or(u16::MAX)
    }
}

/// Stores the canonical `paths` as the shares of a test node, with all files and without a flush.
pub fn provision_shares(directory: &DataDirectory, paths: Vec<PathBuf>) -> Result<(), Error> {
    let build_rule = |path| ShareRule {
        path,
        all_files: true,
        directory_names: true,
        is_file: false,
        file_id: None,
        former_ids: BTreeSet::new(),
        has_withdrawal: false,
    };
    let rules = Rules { shares: paths.into_iter().map(build_rule).collect(), ..Rules::default() };
    directory.save_unsynced(FORMAT, &rules)
}
