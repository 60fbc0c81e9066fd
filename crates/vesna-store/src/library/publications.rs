//! `publish`: accepts one file and signs the edition of its programme, at a given time.
//!
//! The acceptance and the edition are one transaction. A node that serves its own library commits
//! it at the time of the stored [`Publication`], so nothing else needs to know of that row. With a
//! custodian it commits it at once, and the custodian waits.

mod embargo;
mod review;

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use vesna_proto::ContentHash;

pub(super) use self::embargo::NetworkTime;
pub(super) use self::review::erase_accepted_values;
use super::acceptance::{HashedFile, ShareDevices};
use super::cache::ScannedFile;
use super::hidden_names::HiddenNameGuard;
use super::paths::{restore_case, serialize_path_lossily};
use super::rules::Rules;
use super::schedule::CommandScope;
use super::state::Publication;
use super::status::Observation;
use super::transaction::Transaction;
use super::walk::find_walk_root;
use super::{Disclosure, Library, names};
use crate::error::PublicationError;
use crate::{Error, Event, StableLink};

/// For how long after its time a row stays: for the deposit to read, or to show a failure.
const RETENTION_S: u64 = 24 * 3600;

/// The wait before a failed publication is repeated.
const RETRY_DELAY: Duration = Duration::from_secs(30);

/// The arguments of [`Library::publish_file`].
#[derive(Clone, Debug, Default)]
pub struct PublishOptions {
    /// When the file becomes public, in seconds since the Unix epoch. Without a time, that is now, or
    /// at its turn in a custodian's schedule.
    pub release_unix_s: Option<u64>,
    /// Whether the user has typed its date in full. No wrong clock has then made it too early.
    pub has_full_date: bool,
    /// The title of the programme, which makes one of the file's directory if there is none.
    pub title: Option<String>,
    /// Whether any flagged metadata is accepted.
    pub accepts_flagged: bool,
    /// The content whose flagged metadata the user has seen and accepts.
    pub reviewed_hash: Option<ContentHash>,
}

/// The result of [`Library::publish_file`].
#[derive(Clone, Debug)]
pub enum PublishOutcome {
    /// Nothing has changed, since the file has metadata that was not accepted for its programme.
    Unreviewed {
        /// The value for [`PublishOptions::reviewed_hash`].
        hash: ContentHash,
        /// That metadata.
        disclosures: Vec<Disclosure>,
    },
    /// The publication is stored.
    Stored(PublicationStatus, StableLink),
}

/// A file that `publish` has named.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublicationStatus {
    /// The file.
    #[serde(serialize_with = "serialize_path_lossily")]
    pub path: PathBuf,
    /// The content that was named.
    pub hash: ContentHash,
    /// The title of its programme.
    pub title: String,
    /// See [`PublishOptions::release_unix_s`].
    pub release_unix_s: Option<u64>,
    /// How far it is.
    pub stage: PublicationStage,
    /// Whether its share has `--auto`, and so may accept the next episode before `publish` names it.
    pub is_auto_share: bool,
}

/// How far a publication is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PublicationStage {
    /// This node accepts and signs it at its time.
    Waiting,
    /// It is in the newest edition, which a custodian releases if there is one.
    Signed,
    /// The file is edited, renamed or deleted, and is not published until it returns.
    Changed,
    /// Its time has come, and the edition is not signed yet.
    Overdue,
    /// Its time has come by this node's clock, and no friend is online or their clocks disagree.
    Unconfirmed,
    /// A backup has brought it. It is published only if a command names it again.
    Restored,
}

impl Rules {
    /// Returns whether only its publication may accept the file at `path` with `hash`.
    pub(super) fn is_scheduled(&self, path: &Path, hash: Option<ContentHash>) -> bool {
        self.publications
            .iter()
            .any(|own| !own.is_due && (own.path == path || Some(own.hash) == hash))
    }

    /// Returns whether `hash` has publications, and the time of none has come.
    pub(super) fn is_embargoed(&self, hash: &ContentHash) -> bool {
        let publications = self.publications.iter().filter(|own| own.hash == *hash);
        publications.map(|own| own.is_due).max() == Some(false)
    }

    fn is_auto_share(&self, path: &Path) -> bool {
        self.find_share(path).is_some_and(|share| share.is_auto)
    }
}

impl Library {
    /// Publishes the file at `path` in the signed collection that is nearest above it. It accepts no
    /// other file. After an error, nothing has changed.
    pub fn publish_file(
        &self,
        path: &Path,
        options: PublishOptions,
    ) -> Result<PublishOutcome, Error> {
        let _guard = self.publication_retry_time.lock();
        self.apply_former_restrictions(path)?;
        let path = self.resolve_episode(path)?;
        let scope = CommandScope { root: path.clone(), named_paths: HashSet::new() };
        let _command = self.schedule.start_command(scope);
        self.prune_collections()?;
        let programme = self.find_programme(&path, options.title.as_deref())?;
        let _trees = self.cache.retain_trees();
        let review = self.review_file(&path, &programme.0)?;
        let hash = review.file.hash();
        let result = self.publish_reviewed_file(review, programme, options);
        self.delete_tree_if_unused(&hash);
        result
    }

    /// Publishes the file of `review` in `programme`, which is a result of [`Self::find_programme`].
    fn publish_reviewed_file(
        &self,
        review: review::Review,
        programme: (PathBuf, String, bool),
        options: PublishOptions,
    ) -> Result<PublishOutcome, Error> {
        let ((directory, title, is_new), path) = (programme, review.file.path().to_owned());
        let (hash, now_unix_s) = (review.file.hash(), self.get_unix_time());
        if !(review.disclosures.is_empty()
            || options.accepts_flagged
            || options.reviewed_hash == Some(hash))
        {
            return Ok(PublishOutcome::Unreviewed { hash, disclosures: review.disclosures });
        }
        let link = self.check_programme(&directory, &title, &path)?;
        let unix_s = options.release_unix_s.unwrap_or(now_unix_s);
        if now_unix_s < unix_s && !options.has_full_date {
            self.check_clock(unix_s)?;
        }
        let publication = Publication {
            path: path.clone(),
            hash,
            directory,
            title,
            key: Some(link.key),
            is_new,
            unix_s,
            has_time: options.release_unix_s.is_some(),
            is_due: unix_s <= now_unix_s,
            is_signed: false,
            is_restored: false,
        };
        // No deposit ends before the commit, so nothing is accepted for a custodian that has gone.
        let custodian_guard = self.custodian_lock.lock();
        let is_signed = publication.is_due || self.has_custodian();
        if is_signed {
            self.sign_publication(&publication, |transaction| {
                self.insert_publication(transaction, &publication, review)
            })?;
        } else {
            let mut transaction = self.begin_transaction();
            self.insert_publication(&mut transaction, &publication, review)?;
            transaction.commit()?;
        }
        drop(custodian_guard);
        let status = self.describe_publication(&Publication { is_signed, ..publication });
        self.events.push(Event::LibraryChanged);
        Ok(PublishOutcome::Stored(status, link))
    }

    /// Returns the publications that are not due or not signed, the earliest first.
    pub fn list_publications(&self) -> Vec<PublicationStatus> {
        let mut publications = self.get_rules().publications.clone();
        publications.retain(|own| !(own.is_due && own.is_signed));
        publications.sort_by_key(|own| own.unix_s);
        publications.iter().map(|own| self.describe_publication(own)).collect()
    }

    /// Completes the publications that are due, and erases the old ones.
    pub(super) fn advance_publications(&self) {
        let Some(mut retry_time) = self.publication_retry_time.try_lock() else { return };
        if self.get_rules().publications.is_empty()
            || retry_time.is_some_and(|time| Instant::now() < time)
        {
            return;
        }
        let now_unix_s = self.get_unix_time();
        let mut publications = self.get_rules().publications.clone();
        publications.sort_by_key(|own| own.unix_s);
        for publication in publications {
            let is_due = publication.unix_s <= now_unix_s
                && (publication.is_due || Some(publication.unix_s) <= self.get_network_time());
            let stage = self.describe_publication(&publication).stage;
            let is_expired = is_due
                && publication.unix_s + RETENTION_S < now_unix_s
                && matches!(
                    stage,
                    PublicationStage::Signed
                        | PublicationStage::Changed
                        | PublicationStage::Restored
                );
            let mut result = Ok(());
            if is_expired || is_due != publication.is_due {
                result = self.update_publication(&publication, |own| {
                    own.is_due = is_due;
                    !is_expired
                });
            }
            if !(publication.is_signed || publication.is_restored) {
                result = result.and_then(|()| self.complete_publication(&publication, is_due));
            }
            if let Err(error) = result {
                tracing::warn!(cause = ?error.kind(), "cannot complete a publication");
                *retry_time = Some(Instant::now() + RETRY_DELAY);
            }
        }
    }

    /// Returns the canonical `path`, if a shared directory has that file. It may be withdrawn itself.
    fn resolve_episode(&self, path: &Path) -> Result<PathBuf, Error> {
        let file = names::check_share(path)?;
        let file = self.respell_path(&file).unwrap_or_else(|| restore_case(&file));
        let mut rules = Rules::clone(&self.get_rules());
        rules.set_withdrawn(&file, false);
        let is_taken = |share: &super::ShareRule| !share.is_file && share.takes_path(&file);
        if file.is_file()
            && rules.find_share(&file).is_some_and(is_taken)
            && find_walk_root(&rules, &file) == file
        {
            Ok(file)
        } else {
            Err(PublicationError::PublicationNotInShare { path: path.to_owned() }.into())
        }
    }

    /// Adds `publication` and the accepted values to `transaction`, and returns the reviewed file.
    /// It replaces the publication of its path, and those of its content that no longer wait.
    fn insert_publication(
        &self,
        transaction: &mut Transaction<'_>,
        publication: &Publication,
        review: review::Review,
    ) -> Result<ScannedFile, Error> {
        let Publication { path, hash, .. } = publication;
        // A custodian may have the earlier time, and may not get the new one before that.
        let is_accepted =
            self.find_entry(hash).is_some() && transaction.find_exclusion(hash).is_none();
        let release_unix_s = self.find_release_time(hash).map(|time| time.unix_s);
        if is_accepted
            && release_unix_s != Some(publication.unix_s)
            && (!publication.is_due || release_unix_s > Some(publication.unix_s))
        {
            let path = path.clone();
            return Err(if release_unix_s.is_none() && transaction.rules.is_auto_share(&path) {
                PublicationError::PublicationAutoAccepted { path }.into()
            } else {
                PublicationError::PublicationAccepted { path }.into()
            });
        }
        // Its directory may have been withdrawn while the file was read.
        self.resolve_episode(path)?;
        let file = review.file.clone();
        self.store_accepted_values(review, &mut transaction.other_changes)?;
        transaction.rules.set_withdrawn(path, false);
        self.check_hidden_names(&transaction.rules, path)?;
        let is_replaced = |old: &mut Publication| {
            let is_waiting = !(old.is_restored || (old.is_due && old.is_signed));
            old.path == *path || (old.hash == *hash && !(is_waiting && old.path.exists()))
        };
        let replaced = transaction.rules.publications.extract_if(.., is_replaced);
        let earlier_versions = replaced.filter(|old| old.hash != *hash && !old.is_signed);
        transaction.corrected_contents.extend(earlier_versions.map(|old| (old.hash, None, *hash)));
        transaction.rules.publications.push(publication.clone());
        transaction.changed_roots.push(path.clone());
        transaction.scanned_file = Some(file.clone());
        Ok(file)
    }

    /// Signs the stored `publication` if a scan has found its file, and if it `is_due` or a
    /// custodian keeps its time.
    fn complete_publication(&self, publication: &Publication, is_due: bool) -> Result<(), Error> {
        let Publication { path, hash, directory, title, .. } = publication;
        // A deposit that is ending holds the lock. The next poll tries again.
        let Some(_guard) = self.custodian_lock.try_lock() else { return Ok(()) };
        // A custodian has one time for each content, so a rerun is signed here at its own time.
        let is_first =
            self.find_release_time(hash).is_none_or(|it| it.unix_s >= publication.unix_s);
        if !(is_due || (is_first && self.has_custodian())) {
            return Ok(());
        }
        let Some(mut file) = self.find_hashed_file(publication) else { return Ok(()) };
        let programme = self.find_programme(path, Some(title))?;
        if !publication.is_new && programme != (directory.clone(), title.clone(), false) {
            // The user has removed the collection, or revoked its key. The embargo holds.
            return if is_due { self.update_publication(publication, |_| false) } else { Ok(()) };
        }
        if !file.has_current_tags() {
            file = self.review_file(path, directory)?.file;
        }
        self.prune_collections()?;
        self.check_programme_key(publication.key, title)?;
        self.check_programme(directory, title, path)?;
        self.sign_publication(publication, |transaction| {
            let is_stored = transaction.rules.publications.iter().any(|own| own.path == *path);
            if !is_stored || file.hash() != *hash || !file.is_unchanged_on_disk() {
                return Err(PublicationError::PublicationChanged { path: path.clone() }.into());
            }
            self.check_hidden_names(&transaction.rules, path)?;
            transaction.scanned_file = Some(file.clone());
            Ok(file)
        })
    }

    /// Accepts the file that `prepare` returns, and signs the edition of the programme of
    /// `publication`, in the transaction that `prepare` gets.
    fn sign_publication(
        &self,
        publication: &Publication,
        prepare: impl FnOnce(&mut Transaction<'_>) -> Result<ScannedFile, Error>,
    ) -> Result<(), Error> {
        let Publication { path, hash, directory, title, .. } = publication;
        self.publish_episode(directory, title, |transaction| {
            let file = prepare(transaction)?;
            // A withdrawal erases the row, so any exclusion is older than the command.
            if transaction.find_exclusion(hash).is_some() {
                transaction.exclusions.insert(*hash, None);
            }
            transaction.effect.named.push(*hash);
            transaction.insert_entry(&HashedFile::from(&file), &mut ShareDevices::default());
            let publications = transaction.rules.publications.iter_mut();
            for own in publications.filter(|own| own.directory == *directory) {
                own.is_new = false;
                own.is_signed = own.is_signed || own.path == *path;
            }
            Ok(file)
        })
    }

    /// Fails if the file at `path` may be in a renamed directory whose name a share hides.
    fn check_hidden_names(&self, rules: &Rules, path: &Path) -> Result<(), Error> {
        let Some(share) = rules.iter_enclosing_shares(path).last() else { return Ok(()) };
        let moved_path =
            HiddenNameGuard::new(self, rules, &share.path).find_moved_share(rules, path);
        moved_path.map_or(Ok(()), |path| Err(Error::UnnamedShareMissing { path }))
    }

    /// Durably applies `update` to the row of `publication`, and erases it unless that returns `true`.
    fn update_publication(
        &self,
        publication: &Publication,
        mut update: impl FnMut(&mut Publication) -> bool,
    ) -> Result<(), Error> {
        let mut transaction = self.begin_transaction();
        transaction
            .rules
            .publications
            .retain_mut(|own| own.path != publication.path || update(own));
        transaction.changed_roots.push(publication.path.clone());
        transaction.commit()
    }

    /// Returns the file of `publication`, if a scan has found its content at its path.
    fn find_hashed_file(&self, publication: &Publication) -> Option<ScannedFile> {
        let table = self.table.read();
        let facts = &table.find_by_path(publication.path.as_os_str())?.facts;
        let file = facts.scanned.as_ref().filter(|_| facts.observation == Observation::Current)?;
        (file.hash() == publication.hash).then(|| file.clone())
    }

    fn describe_publication(&self, publication: &Publication) -> PublicationStatus {
        let stage = match publication {
            Publication { is_restored: true, .. } => PublicationStage::Restored,
            _ if self.find_hashed_file(publication).is_none() && !self.is_indexing() => {
                PublicationStage::Changed
            }
            Publication { is_signed: true, .. } => PublicationStage::Signed,
            Publication { is_due: true, .. } => PublicationStage::Overdue,
            _ if publication.unix_s <= self.get_unix_time() => PublicationStage::Unconfirmed,
            _ => PublicationStage::Waiting,
        };
        PublicationStatus {
            path: publication.path.clone(),
            hash: publication.hash,
            title: publication.title.clone(),
            release_unix_s: publication.has_time.then_some(publication.unix_s),
            stage,
            is_auto_share: self.get_rules().is_auto_share(&publication.path),
        }
    }
}
