//! The one place that decides how a file is offered.
//!
//! The user's choices are rules on paths, and the rule with the longest path decides. A completed
//! download is offered by hash only, wherever it lies, until the user shares it.

use std::collections::{BTreeSet, HashMap};
use std::ffi::{OsStr, OsString};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf, is_separator};

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::entry::{Entry, Stamp};
use super::rules;
use crate::{DataDirectory, DocumentFormat, Error, SHARES};

/// For how long a completed download is offered, in seconds. The time is drawn at random, so that
/// the end of the offer does not give away when the download completed.
pub(super) const DOWNLOAD_OFFER_DURATION_S: RangeInclusive<u64> = 20 * 60..=60 * 60;

const FORMAT: DocumentFormat = DocumentFormat::new(SHARES, &[migrate_list_of_paths]);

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
    pub exclude: Vec<PathBuf>,
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ShareRule {
    pub(super) path: PathBuf,
    pub(super) all_files: bool,
    pub(super) directory_names: bool,
    /// Whether the user named one file. A directory that takes its place is not shared.
    #[serde(default)]
    pub(super) is_file: bool,
}

impl ShareRule {
    /// Returns whether the path still leads to what was shared.
    pub(super) fn is_present(&self) -> bool {
        rules::is_canonical(&self.path) && !(self.is_file && self.path.is_dir())
    }
}

/// A file or directory inside a share that is not offered.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Withdrawal {
    /// An `OsString` serializes when it is not valid Unicode.
    pub(super) path: OsString,
    /// Identifies it after a rename, which must not offer it again.
    pub(super) file_id: Option<u64>,
}

/// The user's choices, as they are stored.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Rules {
    /// In the order in which they were added.
    pub(super) shares: Vec<ShareRule>,
    pub(super) withdrawals: Vec<Withdrawal>,
    /// Whether the user has yet to be told that an upgrade narrowed what is offered.
    pub(super) has_upgrade_notice: bool,
}

/// What a rule says about the paths at and below its own.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Rule {
    /// The index is into [`Rules::shares`].
    Share(usize),
    Withdrawn,
}

#[derive(Default)]
pub(super) struct Policy {
    rules: Rules,
    by_path: HashMap<Vec<u8>, Rule>,
    /// The distinct lengths of those paths, the longest first.
    path_lens: Vec<usize>,
}

impl Policy {
    pub(super) fn new(rules: Rules) -> Self {
        let shares = (rules.shares.iter().enumerate())
            .map(|(index, share)| (share.path.as_os_str(), Rule::Share(index)));
        let withdrawals = rules.withdrawals.iter().map(|rule| (&*rule.path, Rule::Withdrawn));
        let by_path: HashMap<Vec<u8>, Rule> = shares
            .chain(withdrawals)
            .map(|(path, rule)| (path.as_encoded_bytes().to_vec(), rule))
            .collect();
        let path_lens: BTreeSet<usize> = by_path.keys().map(Vec::len).collect();
        Self { rules, by_path, path_lens: path_lens.into_iter().rev().collect() }
    }

    pub(super) fn load(directory: &DataDirectory) -> Result<Self, Error> {
        Ok(Self::new(directory.load(FORMAT)?.unwrap_or_default()))
    }

    pub(super) fn save(&self, directory: &DataDirectory) -> Result<(), Error> {
        directory.save(FORMAT, &self.rules)
    }

    pub(super) fn rules(&self) -> &Rules {
        &self.rules
    }

    pub(super) fn shares(&self) -> &[ShareRule] {
        &self.rules.shares
    }

    /// Returns how `entry` is offered while its file is unchanged.
    pub(super) fn decide_offer(&self, entry: &Entry) -> Offer {
        let path = entry.path();
        if entry.is_withheld || self.find_rule(path) == Some(Rule::Withdrawn) {
            return Offer::None;
        }
        match entry.download {
            Some(_) if path.file_name().is_some_and(rules::is_hidden) => Offer::None,
            Some(download) => Offer::ByHash { until_unix_s: download.offered_until_unix_s },
            // A description that another rule or version produced may say too much.
            None if self.is_shared(path)
                && entry.has_current_tags()
                && entry.directory_depth == self.get_directory_depth(path) =>
            {
                Offer::ByName
            }
            None => Offer::None,
        }
    }

    /// Returns the rule for exactly `path`.
    pub(super) fn get_rule(&self, path: &OsStr) -> Option<Rule> {
        self.by_path.get(path.as_encoded_bytes()).copied()
    }

    /// Returns the rules at and above `path`, the deciding one first.
    ///
    /// This runs for every file at start, so it looks up only the ancestors that a rule is as long as.
    fn iter_rules<'a>(&'a self, path: &'a Path) -> impl Iterator<Item = Rule> + 'a {
        let bytes = path.as_os_str().as_encoded_bytes();
        self.path_lens.iter().filter_map(move |&len| {
            let (ancestor, rest) = bytes.split_at_checked(len)?;
            let is_separator = |byte: &u8| is_separator(char::from(*byte));
            let is_boundary =
                rest.first().is_none_or(is_separator) || ancestor.last().is_some_and(is_separator);
            is_boundary.then(|| self.by_path.get(ancestor).copied())?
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

    /// Returns the indexes of all shares at and above `path`.
    pub(super) fn iter_shares<'a>(&'a self, path: &'a Path) -> impl Iterator<Item = usize> + 'a {
        self.iter_rules(path).filter_map(|rule| match rule {
            Rule::Share(index) => Some(index),
            Rule::Withdrawn => None,
        })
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

    /// Returns a policy that decides as [`Self::add_share`] would, and has a share at `root`.
    pub(super) fn preview_share(&self, root: &Path, options: ShareOptions) -> Self {
        let (rules, share_path) = self.add_share(root, &options);
        let share = rules.shares.iter().find(|share| share.path == share_path);
        let options = ShareOptions {
            all_files: share.map(|share| share.all_files),
            directory_names: share.map(|share| share.directory_names),
            ..options
        };
        Self::new(self.add_share(root, &options).0)
    }

    /// Returns the rules with `root` shared, and the path of the share that then covers it.
    pub(super) fn add_share(&self, root: &Path, options: &ShareOptions) -> (Rules, PathBuf) {
        let is_file = root.is_file();
        let mut rules = self.rules.clone();
        rules.withdrawals.retain(|withdrawal| withdrawal.path != root);
        let was_withdrawn = rules.withdrawals.len() < self.rules.withdrawals.len();
        let restored = Self::new(rules);
        let current = restored.find_share(root).map(|index| restored.shares()[index].clone());
        let share = ShareRule {
            path: root.to_owned(),
            is_file,
            // Naming a file asks for it, whatever its extension.
            all_files: (options.all_files).unwrap_or(
                is_file || current.as_ref().is_some_and(|share| share.all_files && !share.is_file),
            ),
            directory_names: (options.directory_names)
                .unwrap_or(current.as_ref().is_none_or(|share| share.directory_names)),
        };
        let is_covered = match is_file {
            true => restored.is_shared(root),
            false => was_withdrawn,
        };
        let mut rules = restored.rules;
        let has_options = options.all_files.is_some() || options.directory_names.is_some();
        let outer = current.filter(|_| is_covered && !has_options);
        match rules.shares.iter_mut().find(|existing| existing.path == root) {
            _ if outer.is_some() => {}
            Some(existing) => *existing = share,
            None => rules.shares.push(share),
        }
        options.exclude.iter().for_each(|path| rules.withdraw(path));
        (rules, outer.map_or_else(|| root.to_owned(), |outer| outer.path))
    }
}

impl Rules {
    /// Removes the shares at and below `path`, and withdraws it from any share above it.
    pub(super) fn withdraw(&mut self, path: &Path) {
        self.shares.retain(|share| !share.path.starts_with(path));
        let is_in_share = self.shares.iter().any(|share| path.starts_with(&share.path));
        // What was withdrawn from a directory stays withdrawn when the directory is offered again.
        self.withdrawals.retain(|old| {
            old.path != path && (is_in_share || !Path::new(&old.path).starts_with(path))
        });
        if is_in_share {
            let stamp = path.symlink_metadata().ok().as_ref().map(Stamp::new);
            self.withdrawals.push(Withdrawal {
                path: path.into(),
                file_id: stamp.and_then(|stamp| stamp.file_id()),
            });
        }
    }
}

/// Stores the canonical `paths` as the shares of a test node, with all files and without a flush.
pub fn provision_shares(directory: &DataDirectory, paths: Vec<PathBuf>) -> Result<(), Error> {
    let build_rule =
        |path| ShareRule { path, all_files: true, directory_names: true, is_file: false };
    let rules = Rules { shares: paths.into_iter().map(build_rule).collect(), ..Rules::default() };
    directory.save_unsynced(FORMAT, &rules)
}

/// Version 1 was a list of paths. Its user never agreed to send directory names, and was never
/// asked about files that are not recordings.
fn migrate_list_of_paths(paths: Value) -> Option<Value> {
    let build_rule = |path| json!({ "path": path, "all_files": false, "directory_names": false });
    let shares: Vec<Value> = paths.as_array()?.iter().map(build_rule).collect();
    Some(json!({ "has_upgrade_notice": !shares.is_empty(), "shares": shares, "withdrawals": [] }))
}
