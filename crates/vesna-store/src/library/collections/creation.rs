//! Makes the collection of a shared directory.

use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use super::OwnCollection;
use super::offering::{Offering, Record, decode_name, name_member};
use crate::collection::{MAX_TITLE_LEN, Signer, describe_unsigned, normalize_title};
use crate::library::policy::Rule;
use crate::library::{Library, Offer};
use crate::{Collection, CollectionMember, Edition, EditionStatus, Error, StableLink};

/// How long one call waits for the directory to be indexed. A client of the API waits for 60 s.
const INDEXING_TIMEOUT: Duration = Duration::from_secs(45);
const INDEXING_POLL_INTERVAL: Duration = Duration::from_millis(10);

impl Library {
    /// Scans the directory `path`, and then makes and offers the collection of its offered files,
    /// durably. It replaces any earlier one of that directory, and is signed if that was.
    /// A signed one keeps its title, since another would end its stable link.
    ///
    /// The default `title` is that of [`Self::get_default_title`].
    pub fn create_collection(
        &self,
        path: &Path,
        title: Option<&str>,
        is_signed: bool,
    ) -> Result<OwnCollection, Error> {
        let root = self.resolve_known_path(path);
        self.scan_and_wait(&root)?;
        self.migrate_title_approvals()?;
        let has_title = title.is_some();
        let title = title.map_or_else(|| self.get_default_title(&root), normalize_title);
        let created = self.update_offerings(|offerings| {
            let members = self.list_members(&root)?;
            let content = Collection::encode(&title, &members)?;
            let previous =
                offerings.extract_if(.., |offering| offering.path() == Some(&root)).last();
            // Another disk may be mounted at the same path.
            if !has_title && previous.as_ref().is_some_and(|old| old.record.was_unshared) {
                return Err(Error::CollectionFilesChanged { title: title.clone() });
            }
            let is_title_approved = self.has_hidden_names(&root, &title);
            let was_approved =
                previous.as_ref().is_some_and(|old| old.record.is_title_approved == Some(true));
            if is_title_approved && !has_title && !was_approved {
                return Err(Error::CollectionNeedsTitle { title: title.clone() });
            }
            let was_signed = (previous.iter())
                .any(|previous| previous.announcement.is_some() && !previous.record.is_fetched);
            if let Some(old) = previous.as_ref().and_then(|previous| previous.get_own())
                && Some(old.key) == self.publishers().get_own_key()
                && old.to_stable_link() != StableLink::new(old.key, &title)
            {
                return Err(Error::CollectionTitleChanged { title: old.title.clone() });
            }
            let mut created = if is_signed || was_signed {
                self.release_title(offerings, &title)?;
                self.restore_redirects(offerings);
                self.sign_collection(&root, &title, &members, previous)?
            } else {
                let file = describe_unsigned(&Collection::parse(&content)?, &content);
                Arc::new(Record::new(Some(&root), &title, file, &content).into())
            };
            let is_title_approved = Some(is_title_approved);
            if created.record.is_title_approved != is_title_approved {
                created = Arc::new(Record { is_title_approved, ..created.record.clone() }.into());
            }
            offerings.push(created.clone());
            Ok(created)
        })?;
        self.describe_collection(&created).ok_or(Error::NotShared { path: root })
    }

    /// Approves each title with hidden names that an earlier version has offered. It must succeed
    /// before more names are hidden, since a title counts as approved until then.
    pub(in crate::library) fn migrate_title_approvals(&self) -> Result<(), Error> {
        self.collections.offerings.update(|offerings| {
            for offering in offerings {
                let record = &offering.record;
                if let (None, Some(root)) = (record.is_title_approved, offering.path()) {
                    let is_title_approved = Some(
                        !record.content.is_empty()
                            && !record.is_fetched
                            && self.has_hidden_names(root, &record.title),
                    );
                    *offering = Arc::new(Record { is_title_approved, ..record.clone() }.into());
                }
            }
            Ok(())
        })
    }

    /// Returns the title of the collection of the directory `path`. Without one, that is made of
    /// the directory names that its files are sent with, or else is its own name.
    pub fn get_default_title(&self, path: &Path) -> String {
        let root = self.resolve_known_path(path);
        let offerings = self.collections.offerings.get_snapshot();
        if let Some(previous) = offerings.iter().find(|offering| offering.path() == Some(&root)) {
            return previous.record.title.clone();
        }
        let depth = self.get_policy().get_directory_depth(&root.join("file")).max(1);
        derive_title(&root, depth.into())
    }

    /// Returns whether `title` consists of the last names of the directory `root`, and a share
    /// hides one of those. The name of the outermost share is never sent, so it is not hidden.
    pub(super) fn has_hidden_names(&self, root: &Path, title: &str) -> bool {
        let policy = self.get_policy();
        let shares = Vec::from_iter(policy.iter_shares(root).map(|index| &policy.shares()[index]));
        let sent_count = usize::from(policy.get_directory_depth(&root.join("file")));
        let name_count =
            shares.last().map_or(0, |share| root.iter().count() - share.path.iter().count());
        shares.iter().any(|share| !share.directory_names)
            && (1..=name_count)
                .find(|&count| derive_title(root, count) == title)
                .is_some_and(|count| count > sent_count)
    }

    /// Returns the next edition, or `previous` if that says the same and is known to be the newest.
    fn sign_collection(
        &self,
        root: &Path,
        title: &str,
        members: &[CollectionMember],
        previous: Option<Arc<Offering>>,
    ) -> Result<Arc<Offering>, Error> {
        let own_key = self.publishers().get_own_key();
        let listed = previous.as_ref().and_then(|previous| previous.collection.as_ref());
        if let Some(((previous, listed), key)) = previous.as_ref().zip(listed).zip(own_key)
            && (listed.publisher_key, &*listed.title, &*listed.members) == (own_key, title, members)
            && !previous.record.is_fetched
            && !self.publishers().has_key_moved()
            && self.get_edition_status(&StableLink::new(key, title), listed.serial)
                == EditionStatus::Current
        {
            return Ok(previous.clone());
        }
        let Signer { key, serial } = self.reserve_edition(title)?;
        let Edition { announcement, content } =
            Edition::sign_files(&key, serial, title, members, listed)?;
        Ok(Arc::new(Record::new(Some(root), title, announcement.to_file_info(), &content).into()))
    }

    /// Returns when the files that are in `root` now have been indexed, without a quiet period.
    fn scan_and_wait(&self, root: &Path) -> Result<(), Error> {
        let (path, deadline) = (root.to_owned(), Instant::now() + INDEXING_TIMEOUT);
        if self.get_policy().find_share(root).is_none() || !root.is_dir() {
            return Err(Error::CollectionNotInShare { path });
        }
        let wait_until_indexed = || {
            while (self.schedule.lock().shares.iter())
                .any(|share| root.starts_with(&share.root) && share.is_indexing())
            {
                if self.schedule.lock().is_stopping || deadline <= Instant::now() {
                    return Err(Error::ShareIsIndexing { path: path.clone() });
                }
                thread::sleep(INDEXING_POLL_INTERVAL);
            }
            Ok(())
        };
        // A restart would discard what the running scan has hashed of a large file.
        wait_until_indexed()?;
        self.schedule.restart_scan(|control| {
            let shares = control.shares.iter_mut().filter(|share| root.starts_with(&share.root));
            shares.for_each(|share| share.request_scan(root));
        });
        wait_until_indexed()
    }

    /// Returns whether the symbolic link `path` leads to an indexed or withdrawn file below `root`.
    /// That file is a member or has its own omission, so the link adds no recording.
    pub(super) fn is_internal_link(&self, root: &Path, path: &Path) -> bool {
        let (Ok(target), policy) = (path.canonicalize(), self.get_policy()) else { return false };
        let is_withdrawn = |path: &Path| policy.get_rule(path.as_os_str()) == Some(Rule::Withdrawn);
        target.starts_with(root)
            && (self.index.get_entry(target.as_os_str()).is_some()
                || target.ancestors().take_while(|&path| path != root).any(is_withdrawn))
    }

    /// Returns the offered files below `root`, with the numbers in their names in order.
    pub(super) fn list_members(&self, root: &Path) -> Result<Vec<CollectionMember>, Error> {
        let (mut members, mut names_private_directory) = (Vec::new(), false);
        self.index.visit_slots(&[], |slot, _| {
            if slot.current_offer() == Offer::ByName
                && let Some(path) = name_member(root, slot.entry.path())
            {
                names_private_directory |=
                    path.matches('/').count() > slot.entry.directory_depth.into();
                members.push(CollectionMember {
                    path,
                    size: slot.entry.stamp.size,
                    hash: slot.entry.hash(),
                });
            }
        });
        if names_private_directory {
            return Err(Error::CollectionNeedsDirectoryNames { path: root.to_owned() });
        }
        members.sort_by(|left, right| natord::compare_ignore_case(&left.path, &right.path));
        Ok(members)
    }
}

/// Returns the title that consists of the last `name_count` names of `root`.
fn derive_title(root: &Path, name_count: usize) -> String {
    let mut names: Vec<String> = root.iter().rev().take(name_count).map(decode_name).collect();
    names.reverse();
    let title = names.join(" - ");
    let start = title.ceil_char_boundary(title.len().saturating_sub(MAX_TITLE_LEN));
    normalize_title(&title[start..])
}
