//! `publish`: accepts one file and signs the edition of its programme, at a given time.
//!
//! The command commits one [`Publication`]. The acceptance and the signature follow from that row,
//! also after a crash. A node that serves its own library takes both steps at the row's time, so
//! nothing else needs to know of it. With a custodian it takes them at once, and the custodian waits.

mod embargo;
mod review;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use vesna_proto::ContentHash;

pub(super) use self::embargo::NetworkTime;
pub(super) use self::review::erase_accepted_values;
use super::acceptance::{HashedFile, ShareDevices};
use super::hashing::Progress;
use super::hidden_names::HiddenNameGuard;
use super::paths::{restore_case, serialize_path_lossily};
use super::rules::Rules;
use super::state::Publication;
use super::status::Observation;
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

    fn is_auto_share(&self, path: &Path) -> bool {
        self.find_share(path).is_some_and(|share| share.is_auto)
    }
}

impl Library {
    /// Publishes the file at `path` in the signed collection that is nearest above it. It accepts no
    /// other file. After an error, nothing is public, unless only the signature has failed.
    pub fn publish_file(
        &self,
        path: &Path,
        options: PublishOptions,
    ) -> Result<PublishOutcome, Error> {
        let _guard = self.publication_retry_time.lock();
        let path = self.resolve_episode(path)?;
        let (directory, title, is_new) = self.find_programme(&path, options.title.as_deref())?;
        let review = self.review_file(&path, &directory)?;
        let (hash, now_unix_s) = (review.hash, self.get_unix_time());
        if !(review.disclosures.is_empty()
            || options.accepts_flagged
            || options.reviewed_hash == Some(hash))
        {
            return Ok(PublishOutcome::Unreviewed { hash, disclosures: review.disclosures });
        }
        let link = self.check_programme(&directory, &title, &path)?;
        let unix_s = options.release_unix_s.unwrap_or(now_unix_s);
        if now_unix_s < unix_s {
            self.check_clock(unix_s)?;
        }
        let publication = Publication {
            path: path.clone(),
            hash,
            directory,
            title,
            is_new,
            unix_s,
            has_time: options.release_unix_s.is_some(),
            is_due: unix_s <= now_unix_s,
            is_signed: false,
            is_restored: false,
        };
        self.store_publication(&publication, review)?;
        self.index_path(&path, &Progress::new(&|_| {}))?;
        // The row stays, and keeps other commands from accepting the finished file.
        if self.find_hashed_file(&publication).is_none() {
            return Err(PublicationError::PublicationChanged { path }.into());
        }
        if let Err(error) = self.check_hidden_names(&self.get_rules(), &path) {
            return self.update_publication(&publication, |_| false).and(Err(error));
        }
        let mut status = self.describe_publication(&publication);
        if publication.is_due || self.has_custodian() {
            self.complete_publication(&publication)?;
            status.stage = PublicationStage::Signed;
        }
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
            if !(publication.is_signed || publication.is_restored)
                && (is_due || self.has_custodian())
                && self.find_hashed_file(&publication).is_some()
            {
                result = result.and_then(|()| self.complete_publication(&publication));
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

    /// Commits `publication` in place of those of its path and its content, with the accepted values.
    fn store_publication(
        &self,
        publication: &Publication,
        review: review::Review,
    ) -> Result<(), Error> {
        let Publication { path, hash, .. } = publication;
        let mut transaction = self.begin_transaction();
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
        self.store_accepted_values(review, &mut transaction.other_changes)?;
        transaction.rules.set_withdrawn(path, false);
        transaction.rules.publications.retain(|old| old.path != *path && old.hash != *hash);
        transaction.rules.publications.push(publication.clone());
        transaction.changed_roots.push(path.clone());
        transaction.commit()
    }

    /// Accepts the file of `publication`, and signs the edition of its programme.
    fn complete_publication(&self, publication: &Publication) -> Result<(), Error> {
        let Publication { path, hash, directory, title, .. } = publication;
        let mut transaction = self.begin_transaction();
        let file = self.find_hashed_file(publication);
        let Some(file) =
            file.filter(|_| transaction.rules.publications.iter().any(|own| own.path == *path))
        else {
            return Err(PublicationError::PublicationChanged { path: path.clone() }.into());
        };
        // A withdrawal erases the row, so any exclusion is older than the command.
        if transaction.find_exclusion(hash).is_some() {
            transaction.exclusions.insert(*hash, None);
        }
        let programme = self.find_programme(path, Some(title))?;
        if !publication.is_new && programme != (directory.clone(), title.clone(), false) {
            // The user has removed the collection, or revoked its key.
            drop(transaction);
            return self.update_publication(publication, |_| false);
        }
        self.check_hidden_names(&transaction.rules, path)?;
        transaction.effect.named.push(*hash);
        transaction.insert_entry(&file, &mut ShareDevices::default());
        transaction.commit()?;
        self.describe_accepted_files(path);
        self.publish_collection(directory, Some(title), true)?;
        let mut transaction = self.begin_transaction();
        for own in
            transaction.rules.publications.iter_mut().filter(|own| own.directory == *directory)
        {
            own.is_new = false;
            own.is_signed = own.is_signed || own.path == *path;
        }
        transaction.commit()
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
    fn find_hashed_file(&self, publication: &Publication) -> Option<HashedFile> {
        let table = self.table.read();
        let facts = &table.find_by_path(publication.path.as_os_str())?.facts;
        let file = facts.scanned.as_ref().filter(|_| facts.observation == Observation::Current)?;
        (file.hash() == publication.hash).then(|| file.into())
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
