//! Finds the directories that may be private although the user has not withdrawn them.
//!
//! Such a directory lies below a share and offers no file, and either has a file of a withdrawn
//! directory, or had only withdrawn files and their copies. Its new files wait for a review. This
//! is decided before any of them is hashed, so none is offered in the meantime.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};

use positioned_io::ReadAt;

use super::entry::{Entry, Stamp};
use super::fingerprint::Subject;
use super::open::open_regular_file;
use super::policy::Policy;
use super::restrictions::{DecisionId, Restrictions, Verdict};

const SAMPLE_LEN: u64 = 4096;

pub(super) struct PrivateDirectories<'a> {
    policy: &'a Policy,
    restrictions: &'a Restrictions,
    /// Each directory that may be private, with the withdrawal that suggests it.
    candidates: HashMap<PathBuf, DecisionId>,
    /// The directories with an unrestricted file at any depth.
    public_directories: HashSet<PathBuf>,
    /// The directories into which a withdrawn one is being copied, even if they offer files.
    copy_targets: HashSet<PathBuf>,
}

impl<'a> PrivateDirectories<'a> {
    pub(super) fn new(policy: &'a Policy, restrictions: &'a Restrictions) -> Self {
        Self {
            policy,
            restrictions,
            candidates: HashMap::new(),
            public_directories: HashSet::new(),
            copy_targets: HashSet::new(),
        }
    }

    pub(super) fn add_entry(&mut self, entry: &Entry) {
        let directories = self.policy.iter_inner_directories(entry.path());
        if self.restrictions.find_reason(entry).is_none() {
            self.public_directories.extend(directories.map(Path::to_owned));
        } else if let Some(id) = self.find_decision(Subject::Content(entry.hash())) {
            self.candidates.extend(directories.map(|directory| (directory.to_owned(), id)));
        }
    }

    /// Adds a file whose content may be unknown.
    pub(super) fn add_file(&mut self, path: &Path, size: u64) {
        for directory in self.policy.iter_inner_directories(path) {
            if self.public_directories.contains(directory) {
                break;
            }
            // With a constant bit rate, different recordings have the same name and size.
            let find_original = || {
                // A renamed file does not show how many of the directories above it were copied.
                self.find_decision(Subject::Member { directory, path, size }).or_else(|| {
                    path.parent().filter(|&parent| parent == directory)?;
                    self.find_decision(Subject::Size(size))
                })?;
                self.find_decision(Subject::Sample(&read_sample(path, size)?))
            };
            if let Some(id) =
                self.find_decision(Subject::PrivateParent(directory)).or_else(find_original)
            {
                self.candidates.insert(directory.to_owned(), id);
            }
        }
    }

    /// Adds a file that has no entry. It has come with a withdrawn directory if it has the relative
    /// path, the size and the sample of a member.
    pub(super) fn add_unindexed_file(&mut self, path: &Path, stamp: Stamp) -> Option<()> {
        let (size, depth) = (stamp.size, self.policy.iter_inner_directories(path).count());
        let mut directories = path.ancestors().skip(1).take(depth + 1);
        let root_index = directories.position(|directory| {
            self.find_decision(Subject::Member { directory, path, size }).is_some()
        })?;
        self.find_decision(Subject::Sample(&read_sample(path, size)?))?;
        if !self.restrictions.has_grant(stamp) {
            self.copy_targets
                .extend(path.ancestors().skip(1).take(root_index + 1).map(Path::to_owned));
        }
        Some(())
    }

    /// Returns whether the file at `path`, which has no entry, has appeared together with a member
    /// of a withdrawn directory. A subdirectory that offers files and has no member is no target.
    pub(super) fn is_in_copy_target(&self, path: &Path, stamp: Stamp) -> bool {
        let is_target = |directory: &Path| self.copy_targets.contains(directory);
        (path.ancestors().skip(1))
            .find(|&directory| is_target(directory) || self.public_directories.contains(directory))
            .is_some_and(is_target)
            && !self.restrictions.has_grant(stamp)
    }

    /// Returns the withdrawal because of which a new file at `path` needs a review.
    pub(super) fn find_withdrawal(&self, path: &Path) -> Option<DecisionId> {
        (self.policy.iter_inner_directories(path))
            .take_while(|&directory| !self.public_directories.contains(directory))
            .find_map(|directory| self.candidates.get(directory).copied())
    }

    /// Returns the restriction of the file that the new one at `path` with `stamp` may be an edit
    /// of, or whose directory it may be in, where no exact identifier shows that.
    pub(super) fn find_by_hint(&self, path: &Path, stamp: Stamp) -> Option<DecisionId> {
        let find_restriction = |stamp: Stamp| {
            self.restrictions.find_restrictions(Subject::FileIdHint(stamp.file_id_hint()?)).pop()
        };
        let suspected = Subject::from_suspected_file(stamp);
        let review_id = self.restrictions.find_ids(Verdict::Unreviewed, suspected).pop_first();
        let find_directory = || {
            (self.policy.iter_inner_directories(path))
                .find_map(|directory| self.find_decision(Subject::SuspectedDirectory(directory)))
        };
        review_id.or_else(|| find_restriction(stamp)).or_else(find_directory).or_else(|| {
            stamp.file_id_hint()?;
            self.policy.has_withdrawals().then_some(())?;
            let mut namesakes =
                self.restrictions.find_ids(Verdict::Withdrawn, [Subject::Name(path)]).into_iter();
            let has_parent = |id: &DecisionId| {
                read_parent_id(path).is_some_and(|parent| self.restrictions.has_mark(*id, parent))
            };
            namesakes.find(has_parent).or_else(|| {
                let mut directories = self.policy.iter_inner_directories(path);
                directories.find_map(|path| find_restriction(Stamp::new(&path.metadata().ok()?)))
            })
        })
    }

    fn find_decision(&self, subject: Subject<'_>) -> Option<DecisionId> {
        self.restrictions.find_ids(Verdict::Withdrawn, [subject]).pop_first()
    }
}

/// Returns the [`Subject::ParentId`] of `path`, which may be only a hint.
pub(super) fn read_parent_id(path: &Path) -> Option<Subject<'static>> {
    let stamp = Stamp::new(&path.parent()?.symlink_metadata().ok()?);
    stamp.get_any_id().map(Subject::ParentId)
}

/// Returns the bytes of a [`Subject::Sample`] of the file at `path`, which has `size`.
pub(super) fn read_sample(path: &Path, size: u64) -> Option<Vec<u8>> {
    let mut sample = vec![0; size.min(SAMPLE_LEN) as usize];
    let offset = size.saturating_sub(SAMPLE_LEN) / 2;
    open_regular_file(path).ok()?.read_exact_at(offset, &mut sample).ok().map(|()| sample)
}
